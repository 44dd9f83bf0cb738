//! Metrics of the whole cluster. Every query node has them from its catalog, so that no one node is needed for an alert.

use std::convert::Infallible;
use std::time::Duration;

use metrics::gauge;
use silt_core::NodeName;
use silt_core::catalog::{MemberState, Role, Tablet};
use silt_log::LogClient;

const INTERVAL: Duration = Duration::from_secs(5);

pub(crate) async fn keep_measuring(log: &LogClient) -> Infallible {
    use MemberState::{Down, Draining, Starting, Up};
    loop {
        let catalog = log.latest().catalog;
        for role in [Role::Log, Role::Delta, Role::Query] {
            for state in [Up, Starting, Draining, Down] {
                let nodes = catalog.members_with(role).filter(|node| catalog.shown_state(node) == state).count();
                gauge!("silt_cluster_nodes", "role" => role.as_str(), "state" => state.as_str()).set(nodes as f64);
            }
        }
        let serves = |name: &&NodeName| catalog.members.get(*name).is_some_and(|it| matches!(it.state, Up | Draining));
        let lacks_one = |tablet: &Tablet| tablet.replicas.iter().filter(serves).count() < 2;
        let lacking = catalog.tablets.values().filter(|tablet| lacks_one(tablet)).count();
        gauge!("silt_cluster_tablets_lacking_replicas").set(lacking as f64);
        gauge!("silt_cluster_backup_timestamp_seconds").set(catalog.history.backed_up_to.0 as f64 / 1000.0);
        let is_unplaced = |tablet: &Tablet| tablet.replicas.iter().all(|name| catalog.is_inherited(name));
        let unplaced = catalog.tablets.values().filter(|tablet| is_unplaced(tablet)).count();
        gauge!("silt_cluster_tablets_unplaced").set(unplaced as f64);
        drop(catalog);
        // `silt restore` is waiting for those.
        tokio::time::sleep(if unplaced > 0 { INTERVAL / 20 } else { INTERVAL }).await;
    }
}
