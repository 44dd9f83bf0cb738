//! Answering for a pinned snapshot that the tablets have left behind.
//!
//! Once a pin is saved, the horizon may pass it, and a replica that restarts begins after it. A tablet that is then
//! asked about it is *revived*: rebuilt from the pin's own checkpoint, beside the live one, and never fed the log. Any
//! node can do that for any tablet. Before the pin is saved, the last checkpoint and the log serve instead, though that
//! is needed only if every replica has been lost.
//!
//! Revived tablets are a cache. They have a bound of their own, so an old snapshot never slows a writer.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use silt_core::catalog::{self, Catalog, Checkpoint, Pin};
use silt_core::{Error, Lsn, Result, TabletId};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{sleep, timeout};

use super::catch_up::run_to;
use super::follower::{Follower, Scope};
use super::{LogFeed, Node, Purpose, Slot};
use crate::checkpoint::rebuild::rebuild;

#[derive(Default)]
pub struct Revivals {
    state: Mutex<State>,
    wanted: Notify,
}

#[derive(Default)]
struct State {
    /// For each pinned LSN, the checkpoint that is nearest to it: its own once it is saved.
    pinned: BTreeMap<Lsn, Option<Checkpoint>>,
    /// The least recently used comes first.
    all: Vec<Arc<Revival>>,
    unstarted: Vec<Arc<Revival>>,
}

/// The tablets that one request lacked.
struct Revival {
    at: Lsn,
    from: Option<Checkpoint>,
    tablets: BTreeSet<TabletId>,
    outcome: SetOnce<Result<Revived>>,
}

struct Revived {
    slots: BTreeMap<TabletId, Arc<Slot>>,
    size_bytes: u64,
}

impl Node {
    /// These tablets as they were at `at`, if that is pinned.
    pub async fn revive(&self, at: Lsn, may_replay: bool, tablets: &[TabletId]) -> Option<Vec<Result<Arc<Slot>>>> {
        let revivals = self.revivals.state.lock().find_or_add(at, may_replay, tablets)?;
        self.revivals.wanted.notify_one();
        let reaching = async {
            let mut slots = Vec::new();
            for id in tablets {
                let revival = revivals.iter().find(|it| it.tablets.contains(id)).expect("the missing ones were added");
                let absent = || Error::retry(format!("there was no tablet {id} at {at}"));
                let revived = revival.outcome.wait().await.as_ref().map_err(Error::clone);
                slots.push(revived.and_then(|revived| revived.slots.get(id).cloned().ok_or_else(absent)));
            }
            slots
        };
        timeout(Duration::from_millis(self.settings.read_wait_ms), reaching).await.ok()
    }
}

impl State {
    fn find_or_add(&mut self, at: Lsn, may_replay: bool, tablets: &[TabletId]) -> Option<Vec<Arc<Revival>>> {
        let from =
            self.pinned.get(&at).filter(|from| may_replay || from.as_ref().is_some_and(|it| it.cut == at))?.clone();
        self.all.retain(|revival| revival.is_sound());
        let is_wanted = |it: &mut Arc<Revival>| it.at == at && tablets.iter().any(|id| it.tablets.contains(id));
        let mut found = Vec::from_iter(self.all.extract_if(.., is_wanted));
        let missing = tablets.iter().filter(|id| !found.iter().any(|revival| revival.tablets.contains(id)));
        let tablets = BTreeSet::from_iter(missing.copied());
        if !tablets.is_empty() {
            found.push(Arc::new(Revival { at, from, tablets, outcome: SetOnce::new() }));
            self.unstarted.extend(found.last().cloned());
        }
        self.all.extend(found.iter().cloned());
        Some(found)
    }

    /// Drops those whose pins have ended, and then the coldest while there is too much.
    fn review(&mut self, catalog: &Catalog, most_bytes: u64) {
        let nearest = |pin: &Pin| pin.saved.clone().or_else(|| catalog.checkpoint.clone());
        self.pinned = catalog.pins.values().map(|pin| (pin.at, nearest(pin))).collect();
        self.all.retain(|revival| self.pinned.contains_key(&revival.at));
        let size_bytes = |all: &[Arc<Revival>]| all.iter().map(|revival| revival.size_bytes()).sum::<u64>();
        while self.all.len() > 1 && size_bytes(&self.all) > most_bytes {
            self.all.remove(0);
        }
        metrics::gauge!("silt_delta_revived_bytes").set(size_bytes(&self.all) as f64);
    }
}

impl Revival {
    async fn fill(self: Arc<Self>, node: &Arc<Node>, log: &impl LogFeed) {
        // If its pin has ended meanwhile, the objects are rightly gone.
        self.outcome.set(self.revive(node, log).await.map_err(Error::retry)).ok();
    }

    async fn revive(&self, node: &Arc<Node>, log: &impl LogFeed) -> Result<Revived> {
        let (at, is_wanted) = (self.at, |tablet: &catalog::Tablet| self.tablets.contains(&tablet.id));
        let slots = match &self.from {
            Some(saved) if saved.cut == at => rebuild(node, saved, Purpose::Revived, is_wanted).await?.1,
            earlier => {
                let scope = Scope::around(log.catalog_at(at).await?.tablets.values().filter(|it| is_wanted(it)));
                run_to(node, log, Follower::start(node, scope, Purpose::Revived, earlier.as_ref()).await?, at)
                    .await?
                    .slots
            }
        };
        node.workers.hurry(slots.values(), at);
        let mut size_bytes = 0;
        for slot in slots.values() {
            slot.reach(at).await?;
            size_bytes += slot.update(|tablet| Ok((tablet.release(at), tablet.usage())))?.1.delta_bytes;
        }
        metrics::counter!("silt_delta_revivals_total").increment(slots.len() as u64);
        Ok(Revived { slots, size_bytes })
    }

    fn is_sound(&self) -> bool {
        self.outcome.get().is_none_or(|it| it.as_ref().is_ok_and(|it| !it.slots.values().any(|slot| slot.has_failed())))
    }

    fn size_bytes(&self) -> u64 {
        self.outcome.get().and_then(|outcome| outcome.as_ref().ok()).map_or(0, |revived| revived.size_bytes)
    }
}

/// Revivals run here, and not in the requests that want them, which are often hedged and dropped.
pub async fn run(node: &Arc<Node>, log: &impl LogFeed) -> Infallible {
    const AT_ONCE: usize = 4;
    let (Revivals { state, wanted }, mut filling) = (&node.revivals, FuturesUnordered::new());
    loop {
        {
            // The follower may be far from having read that a pin is saved, so this is the latest catalog.
            let mut state = state.lock();
            state.review(&log.catalog(), node.settings.budget_bytes);
            let count = state.unstarted.len().min(AT_ONCE - filling.len());
            filling.extend(state.unstarted.drain(..count).map(|revival| revival.fill(node, log)));
        }
        tokio::select! {
            biased;
            Some(()) = filling.next() => {}
            () = wanted.notified() => {}
            () = sleep(Duration::from_millis(node.settings.upkeep_interval_ms)) => {}
        }
    }
}
