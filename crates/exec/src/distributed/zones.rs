//! Notices a zone that has fallen silent, even while no query is waiting for it.
//!
//! Workers are otherwise probed only by the queries that wait for them. If a zone takes the log's leader with it, queries first wait a
//! second for a snapshot, and would only then begin to wait for its workers. So a node that is in a zone keeps probing one worker of
//! each other zone, and all of that zone's while any of them is silent. The two waits then pass together.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use tokio::time::sleep;

use super::fleet::Fleet;
use super::routing::rank;

const PROBE_INTERVAL: Duration = Duration::from_millis(100);

impl Fleet {
    pub async fn watch_other_zones(self) -> Infallible {
        let me = self.me();
        if me.zone.is_none() {
            return pending().await;
        }
        let own_key = rank(0, &me.name);
        loop {
            sleep(PROBE_INTERVAL).await;
            let (placement, mut zones) = (self.placement(), BTreeMap::<_, Vec<_>>::new());
            let workers = placement.groups().iter().flat_map(|group| group.members());
            for worker in workers.filter(|worker| worker.zone.is_some() && worker.zone != me.zone) {
                zones.entry(&worker.zone).or_default().push(worker);
            }
            for mut workers in zones.into_values() {
                if workers.iter().all(|worker| self.answers(worker)) {
                    workers = Vec::from_iter(workers.into_iter().max_by_key(|worker| rank(own_key, &worker.name)));
                }
                workers.into_iter().for_each(|worker| self.detector().probe(worker, Duration::ZERO));
            }
        }
    }
}
