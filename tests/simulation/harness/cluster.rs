//! Three log nodes, some delta nodes and one client.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{Error, Lsn, NodeName, ObjectName};
use silt_fold::Context;
use silt_log::{Report, Snapshot};
use silt_scan::reader::TableReader;
use tokio_util::task::AbortOnDropHandle;

use super::nodes::{LOG_NODES, member};
use super::{ClusterSettings, Machines, eventually};

pub struct Cluster {
    /// The client's view of it.
    pub client: Context,
    pub machines: Machines,
    pub pins: Pins,
    _reporting: AbortOnDropHandle<()>,
}

impl Cluster {
    /// Returns once two delta nodes are up.
    pub async fn start(seed: u64, settings: ClusterSettings) -> Self {
        Self::on(Machines::new(seed, settings, None)).await
    }

    pub async fn on(mut machines: Machines) -> Self {
        LOG_NODES.into_iter().chain(["delta-1", "delta-2"]).for_each(|name| machines.start(name));
        let (client, pins) = (machines.equip("query-1").connect().await, Pins::default());
        let _reporting = AbortOnDropHandle::new(tokio::spawn(pins.clone().keep_reporting(client.clone(), None)));
        let cluster = Self { client, machines, pins, _reporting };
        cluster.await_up().await;
        cluster
    }

    pub async fn snapshot(&self) -> Snapshot {
        eventually("a snapshot", async || self.client.log.snapshot().await).await
    }

    pub async fn until(&self, what: &str, holds: impl Fn(&Catalog) -> bool) -> Arc<Catalog> {
        let check = async || {
            let catalog = self.client.log.snapshot().await?.catalog;
            if holds(&catalog) { Ok(catalog) } else { Err(Error::retry("it never happened")) }
        };
        eventually(what, check).await
    }

    /// Waits until every running node is up, and is known to be by news from after its start.
    pub async fn await_up(&self) {
        tokio::time::sleep(Duration::from_secs(2)).await;
        let is_up = |catalog: &Catalog, name: &String| {
            catalog.members.get(&NodeName::from(name.as_str())).is_some_and(|member| member.state == MemberState::Up)
        };
        self.until("every node is up", |catalog| self.machines.running("").iter().all(|name| is_up(catalog, name)))
            .await;
    }

    pub async fn leader(&self) -> String {
        self.snapshot().await;
        self.client.log.leader().expect("it has just answered").to_string()
    }

    /// `CHECKPOINT`.
    pub async fn fold_everything(&self) {
        eventually("CHECKPOINT", async || self.client.log.fold_everything().await).await;
    }

    /// Every object of this epoch.
    pub async fn objects(&self) -> BTreeSet<ObjectName> {
        let prefix = ObjectName::epoch_prefix(self.client.log.latest().catalog.epoch);
        self.client.store.list(&prefix).await.unwrap().into_iter().map(|listed| listed.name).collect()
    }
}

/// The snapshots that one client is reading.
#[derive(Clone, Default)]
pub struct Pins(Arc<Mutex<Vec<Weak<Lsn>>>>);

impl Pins {
    /// The pin lasts until the last clone is dropped.
    pub fn pin(&self, lsn: Lsn) -> Arc<Lsn> {
        let (pin, mut pins) = (Arc::new(lsn), self.0.lock());
        pins.retain(|pin| pin.strong_count() > 0);
        pins.push(Arc::downgrade(&pin));
        pin
    }

    /// Reports the oldest of these and of the reader's, as a query node does.
    pub async fn keep_reporting(self, client: Context, reader: Option<TableReader>) {
        let me = Member { state: MemberState::Up, ..member(client.name.as_str(), Role::Query) };
        let oldest_pin = move || {
            let of_reader = reader.as_ref().and_then(TableReader::oldest_pin);
            self.0.lock().iter().filter_map(|pin| Some(*pin.upgrade()?)).chain(of_reader).min()
        };
        match client.log.keep_reporting(|| Report { oldest_pinned: oldest_pin(), ..Report::new(me.clone()) }).await {}
    }
}
