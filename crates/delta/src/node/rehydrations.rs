//! Serves a pinned snapshot, or a kept checkpoint, that the live tablets no longer have.
//!
//! Once a pin has been saved, the horizon may pass it, and a replica that restarts begins after it. A tablet that is
//! then asked about it is *rehydrated*: a read-only copy is restored from the pin's own manifest. Any node can do that
//! for any tablet. Before the pin is saved, the copy is made from the last checkpoint and the log instead, which is
//! needed only if every replica has been lost.
//!
//! Rehydrated tablets are a cache with a bound of its own, so an old snapshot never causes backpressure on writers. They
//! keep no keys, which could not spill. Their tombstones get the memory that the live tablets' keys leave free. They are filled
//! one at a time, and only the snapshot that was read last may pass the bound.
//!
//! Their chunks and key indexes share the disk with the live tablets', so they all give way when it refuses anything.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use silt_core::catalog::{self, Catalog, Checkpoint, Pin};
use silt_core::{Error, ErrorKind, Lsn, Result, TabletId};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, sleep, timeout};

use super::catch_up::run_to;
use super::dispatcher::{Dispatcher, DispatcherScope};
use super::restore::restore;
use super::{DeltaState, LogFeed, Mailbox, Purpose};
use crate::settings::UPKEEP_INTERVAL;

/// A checkpoint may be kept for good, so its tablets are dropped once nobody has read them for this long.
const MAX_IDLE: Duration = Duration::from_secs(300);
/// While chunks cannot spill, only those tablets stay that a query is still reading.
const MAX_IDLE_WITHOUT_ROOM: Duration = Duration::from_secs(1);
/// A rehydration fails once the disk has refused key indexes for this long, although the others have been dropped.
const MAX_REFUSAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Rehydrations {
    state: Mutex<RehydrationState>,
    wanted: Notify,
}

#[derive(Default)]
struct RehydrationState {
    /// For each pinned or kept LSN, the checkpoint that is nearest to it: its own once it is saved.
    pinned: BTreeMap<Lsn, Option<Checkpoint>>,
    /// The least recently used comes first.
    all: Vec<Arc<Rehydration>>,
    unstarted: Vec<Arc<Rehydration>>,
}

/// The tablets that one request lacked.
struct Rehydration {
    at: Lsn,
    from: Option<Checkpoint>,
    tablets: BTreeSet<TabletId>,
    outcome: SetOnce<Result<Rehydrated>>,
    last_read: Mutex<Instant>,
}

struct Rehydrated {
    mailboxes: BTreeMap<TabletId, Arc<Mailbox>>,
    size_bytes: u64,
    unspillable_bytes: u64,
}

impl DeltaState {
    /// These tablets as they were at `at`, if that is pinned.
    pub async fn rehydrate(
        &self,
        at: Lsn,
        may_replay: bool,
        tablets: &[TabletId],
    ) -> Option<Vec<Result<Arc<Mailbox>>>> {
        let rehydrations = self.rehydrations.state.lock().find_or_add(at, may_replay, tablets)?;
        self.rehydrations.wanted.notify_one();
        let reaching = async {
            let mut mailboxes = Vec::new();
            for id in tablets {
                let rehydration =
                    rehydrations.iter().find(|it| it.tablets.contains(id)).expect("the missing ones were added");
                let absent = || Error::retry(format!("there was no tablet {id} at {at}"));
                let rehydrated = rehydration.outcome.wait().await.as_ref().map_err(Error::clone);
                mailboxes
                    .push(rehydrated.and_then(|rehydrated| rehydrated.mailboxes.get(id).cloned().ok_or_else(absent)));
            }
            mailboxes
        };
        timeout(self.settings.read_timeout, reaching).await.ok()
    }
}

impl Rehydrations {
    /// The manifest of a saved pin or a kept checkpoint.
    pub fn saved_at(&self, at: Lsn) -> Option<Checkpoint> {
        self.state.lock().pinned.get(&at)?.clone().filter(|saved| saved.lsn == at)
    }
}

impl RehydrationState {
    fn find_or_add(&mut self, at: Lsn, may_replay: bool, tablets: &[TabletId]) -> Option<Vec<Arc<Rehydration>>> {
        let from =
            self.pinned.get(&at).filter(|from| may_replay || from.as_ref().is_some_and(|it| it.lsn == at))?.clone();
        self.all.retain(|rehydration| rehydration.is_sound());
        let is_wanted = |it: &mut Arc<Rehydration>| it.at == at && tablets.iter().any(|id| it.tablets.contains(id));
        let mut found = Vec::from_iter(self.all.extract_if(.., is_wanted));
        let missing = tablets.iter().filter(|id| !found.iter().any(|rehydration| rehydration.tablets.contains(id)));
        let tablets = BTreeSet::from_iter(missing.copied());
        if !tablets.is_empty() {
            found.push(Arc::new(Rehydration {
                at,
                from,
                tablets,
                outcome: SetOnce::new(),
                last_read: Mutex::new(Instant::now()),
            }));
            self.unstarted.extend(found.last().cloned());
        }
        found.iter().for_each(|rehydration| *rehydration.last_read.lock() = Instant::now());
        self.all.extend(found.iter().cloned());
        Some(found)
    }

    fn drop_idle(&mut self, max_idle: Duration) {
        self.all.retain(|it| it.filled().is_none() || it.last_read.lock().elapsed() < max_idle);
    }

    /// Drops those whose pins have ended, and then the coldest while there is too much.
    fn review(&mut self, catalog: &Catalog, most_bytes: u64, most_unspillable_bytes: u64) {
        let nearest = |pin: &Pin| pin.saved.clone().or_else(|| catalog.checkpoint.clone());
        self.pinned = catalog.pins.values().map(|pin| (pin.at, nearest(pin))).collect();
        self.all.retain(|it| self.pinned.contains_key(&it.at) || it.last_read.lock().elapsed() < MAX_IDLE);
        self.pinned.extend(catalog.history.checkpoints.iter().map(|(&at, kept)| (at, Some(kept.checkpoint.clone()))));
        self.all.retain(|rehydration| self.pinned.contains_key(&rehydration.at));
        let sum = |all: &[Arc<Rehydration>], bytes: fn(&Rehydrated) -> u64| {
            all.iter().filter_map(|rehydration| rehydration.filled()).map(bytes).sum::<u64>()
        };
        let latest = self.all.last().map(|rehydration| rehydration.at);
        while (sum(&self.all, |it| it.size_bytes) > most_bytes
            || sum(&self.all, |it| it.unspillable_bytes) > most_unspillable_bytes)
            && let Some(coldest) = self.all.iter().position(|it| Some(it.at) != latest && it.filled().is_some())
        {
            self.all.remove(coldest);
        }
        metrics::gauge!("silt_delta_rehydrated_bytes").set(sum(&self.all, |it| it.size_bytes) as f64);
    }
}

impl Rehydration {
    async fn fill(self: Arc<Self>, node: &Arc<DeltaState>, log: &impl LogFeed) {
        let outcome = match self.rehydrate(node, log).await {
            Err(damage) if damage.kind == ErrorKind::Corrupt && self.is_origin_kept(log).await => Err(damage),
            outcome => outcome.map_err(Error::retry),
        };
        self.outcome.set(outcome).ok();
    }

    /// Otherwise its objects are rightly gone.
    async fn is_origin_kept(&self, log: &impl LogFeed) -> bool {
        let is_current = log.end().await.is_ok();
        let catalog = log.catalog();
        is_current && catalog.checkpoints().chain(catalog.history.manifests()).any(|it| Some(it) == self.from.as_ref())
    }

    async fn rehydrate(&self, node: &Arc<DeltaState>, log: &impl LogFeed) -> Result<Rehydrated> {
        let (at, is_wanted) = (self.at, |tablet: &catalog::Tablet| self.tablets.contains(&tablet.id));
        let mailboxes = match &self.from {
            Some(saved) if saved.lsn == at => restore(node, log, saved, Purpose::Rehydrated, false, is_wanted).await?.1,
            earlier => {
                let scope =
                    DispatcherScope::around(log.catalog_at(at).await?.tablets.values().filter(|it| is_wanted(it)));
                run_to(node, log, Dispatcher::start(node, log, scope, Purpose::Rehydrated, earlier.as_ref()).await?, at)
                    .await?
                    .mailboxes
            }
        };
        node.workers.prioritize(mailboxes.values(), at);
        let (mut size_bytes, mut unspillable_bytes) = (0, 0);
        for mailbox in mailboxes.values() {
            mailbox.reach(at).await.map_err(|error| mailbox.damage_in_store().unwrap_or(error))?;
            let (_dropped, usage) = mailbox.update(|tablet| {
                let dropped = tablet.release(at);
                tablet.forget_keys();
                Ok((dropped, tablet.usage()))
            })?;
            size_bytes += usage.delta_bytes;
            unspillable_bytes += usage.delta_bytes.saturating_sub(usage.column_bytes);
        }
        metrics::counter!("silt_delta_rehydrations_total").increment(mailboxes.len() as u64);
        Ok(Rehydrated { mailboxes, size_bytes, unspillable_bytes })
    }

    async fn fill_unless_refused(self: Arc<Self>, node: &Arc<DeltaState>, log: &impl LogFeed) {
        let refused = async {
            let mut had_room_at = Instant::now();
            while had_room_at.elapsed() < MAX_REFUSAL {
                sleep(MAX_REFUSAL / 8).await;
                if !node.indexes.is_disk_refusing() {
                    had_room_at = Instant::now();
                }
            }
            Error::retry(format!("{} has no room on its disk for an old snapshot's key indexes", node.name))
        };
        tokio::select! {
            biased;
            () = self.clone().fill(node, log) => *self.last_read.lock() = Instant::now(),
            error = refused => drop(self.outcome.set(Err(error))),
        }
    }

    fn is_sound(&self) -> bool {
        self.outcome
            .get()
            .is_none_or(|it| it.as_ref().is_ok_and(|it| !it.mailboxes.values().any(|mailbox| mailbox.has_failed())))
    }

    fn filled(&self) -> Option<&Rehydrated> {
        self.outcome.get()?.as_ref().ok()
    }
}

/// Rehydrations run here, and not in the requests that want them, which are often hedged and dropped.
pub async fn run(node: &Arc<DeltaState>, log: &impl LogFeed) -> Infallible {
    let (Rehydrations { state, wanted }, mut filling) = (&node.rehydrations, FuturesUnordered::new());
    loop {
        {
            // Half of the room is left for the one that is being filled.
            let room_bytes =
                node.settings.unspillable_bytes.saturating_sub(node.status.lock().report.unspillable_bytes);
            let is_disk_needed = node.indexes.is_disk_refusing() || node.is_out_of_memory();
            let cannot_spill = node.status.lock().cannot_spill;
            // The dispatcher may be far from having read that a pin is saved, so this is the latest catalog.
            let mut state = state.lock();
            if is_disk_needed {
                state.drop_idle(Duration::ZERO);
            } else if cannot_spill {
                state.drop_idle(MAX_IDLE_WITHOUT_ROOM);
            }
            state.review(&log.catalog(), node.settings.budget_bytes, room_bytes / 2);
            let count = state.unstarted.len().min(1 - filling.len());
            filling
                .extend(state.unstarted.drain(..count).map(|rehydration| rehydration.fill_unless_refused(node, log)));
        }
        tokio::select! {
            biased;
            Some(()) = filling.next() => {}
            () = wanted.notified() => {}
            () = sleep(UPKEEP_INTERVAL) => {}
        }
    }
}
