//! Whether the node can apply the log. One that cannot still sends heartbeats, so it must say so itself.
//!
//! Standing still is not enough to tell, because one large commit may take minutes. So the node looks for the cause too:
//!
//! | for [`STALL_TIME`] | it reports | until |
//! |---|---|---|
//! | it has applied nothing, and the store has sent no byte of an index that a tablet waits for | `starting` | it has caught up |
//! | it has applied nothing, and its disk refuses an index | `down` | its disk takes writes |
//! | its disk refuses chunks, and they are well past the budget of what cannot spill | `down` | the same |
//! | one call to its disk has not returned | `down` | the same |
//!
//! In either state readers ask it last, and its budgets bind writers only if it has a tablet with no replica up. Only a node that is down loses
//! its tablets, since any other node would have to wait for the same store.
//!
//! This runs on the async threads, and takes no lock that is held across a call to the disk, because a hung disk takes
//! every other thread in the end.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use silt_core::{Error, Lsn, Result};
use tokio::time::sleep;

use super::{DeltaState, DeltaStatus, LogFeed, Purpose};
use crate::DeltaSettings;

const STALL_TIME: Duration = Duration::from_secs(10);
/// Time is counted in checks, so that a pause of the whole process is not taken for a stall.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const STALL_CHECKS: u32 = STALL_TIME.div_duration_f32(CHECK_INTERVAL) as u32;
/// On a node that is down, a read has this long to find its tablets ready. Some of them may still be applying the log.
const READ_PATIENCE: Duration = Duration::from_secs(1);
const PROBE_NAME: &str = "probe";
const PROBE_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeltaHealth {
    /// It may be up once it has applied this much, which is where the log ended when its last stall did.
    Working(Lsn),
    Stalled,
    DiskFailed,
}

/// What one check sees.
#[derive(Clone, Copy, Default)]
struct Signs {
    /// How far it has applied the log, unless it has nothing more to do.
    busy_at: Option<Lsn>,
    /// The bytes of indexes that it has received, if a tablet is waiting for one.
    waiting_at: Option<u64>,
    is_disk_refusing: bool,
    is_out_of_memory: bool,
    oldest_disk_call: Option<u64>,
}

/// For how many checks in a row each sign has stayed the same.
#[derive(Default)]
struct Judge {
    last: Signs,
    still: u32,
    starved: u32,
    refused: u32,
    hung: u32,
    out_of_memory: u32,
}

impl Judge {
    fn note(&mut self, now: Signs) {
        let last = std::mem::replace(&mut self.last, now);
        let count = |checks: &mut u32, holds: bool| *checks = if holds { checks.saturating_add(1) } else { 0 };
        count(&mut self.still, now.busy_at.is_some() && now.busy_at == last.busy_at);
        count(&mut self.starved, now.waiting_at.is_some() && now.waiting_at == last.waiting_at);
        count(&mut self.refused, now.is_disk_refusing);
        count(&mut self.out_of_memory, now.is_out_of_memory);
        count(&mut self.hung, now.oldest_disk_call.is_some() && now.oldest_disk_call == last.oldest_disk_call);
    }

    fn has_disk_failed(&self) -> bool {
        self.hung.max(self.out_of_memory).max(self.still.min(self.refused)) >= STALL_CHECKS
    }

    fn is_stalled(&self) -> bool {
        self.still.min(self.starved) >= STALL_CHECKS
    }

    async fn check(&mut self, node: &DeltaState) {
        sleep(CHECK_INTERVAL).await;
        let (is_up, applied) = {
            let status = node.status.lock();
            (status.is_up, status.report.applied)
        };
        let progress = node.progress(applied);
        self.note(Signs {
            busy_at: (!is_up || progress.needs_after < progress.read_through).then_some(progress.needs_after),
            waiting_at: node.workers.is_waiting_for_an_index().then(|| node.indexes.received_bytes()),
            is_disk_refusing: node.indexes.is_disk_refusing(),
            is_out_of_memory: node.is_out_of_memory(),
            oldest_disk_call: node.disk_calls.oldest(),
        });
    }
}

pub async fn run(node: &DeltaState, log: &impl LogFeed) -> Infallible {
    let mut judge = Judge::default();
    loop {
        judge.check(node).await;
        if judge.has_disk_failed() {
            tracing::error!("this node's disk is full, broken or hung, so the node is down until that is mended");
            node.set_health(DeltaHealth::DiskFailed);
            // The node may lose all its tablets meanwhile, and then only a probe can tell that the disk is no better.
            while !(takes_writes(node).await && [judge.hung, judge.refused, judge.out_of_memory] == [0; 3]) {
                judge.check(node).await;
            }
            tracing::info!("this node's disk works again");
            node.set_health(DeltaHealth::Stalled);
        } else if judge.is_stalled() {
            if node.set_health(DeltaHealth::Stalled) != DeltaHealth::Stalled {
                tracing::warn!("this node is not up, because it waits for the store to send a key index");
            }
        } else if node.health() == DeltaHealth::Stalled
            && let Ok(end) = log.end().await
        {
            node.set_health(DeltaHealth::Working(end));
        }
    }
}

async fn takes_writes(node: &DeltaState) -> bool {
    let disk = node.host.disk.clone();
    let probe = move || -> io::Result<()> {
        let written = disk.create(PROBE_NAME)?.write_at(0, &vec![1; PROBE_BYTES]);
        disk.remove(PROBE_NAME).and(written)
    };
    node.host.cores.foreground(probe).await.is_ok()
}

impl DeltaState {
    pub(super) fn health(&self) -> DeltaHealth {
        *self.health.borrow()
    }

    /// Returns what it was before.
    fn set_health(&self, health: DeltaHealth) -> DeltaHealth {
        metrics::gauge!("silt_delta_disk_failed").set(u8::from(health == DeltaHealth::DiskFailed));
        self.health.send_replace(health)
    }

    /// Resolves when a read should wait no longer for this node's tablets.
    pub(super) async fn until_hopeless(&self) {
        self.health.subscribe().wait_for(|&health| health == DeltaHealth::DiskFailed).await.ok();
        sleep(READ_PATIENCE).await;
    }

    /// Whether a rebuild must take in no more for now. A restore can fill the memory between two rounds of upkeep, so this
    /// also asks the chunks themselves.
    pub(super) fn lacks_room(&self) -> bool {
        let DeltaSettings { chunk_memory_bytes, unspillable_bytes, .. } = self.settings;
        let excess_bytes = (self.resident_chunks.size_bytes().max(0) as u64).saturating_sub(chunk_memory_bytes);
        excess_bytes / 3 > unspillable_bytes / 2 || self.is_out_of_memory()
    }

    /// Holds up a rebuild that has got as far as `from`. The node's own chunks may be what fills its disk, so
    /// one that is down gives up as soon as there is a later checkpoint, which may be without them.
    ///
    /// An old snapshot fails instead, because the memory that it held meanwhile would stop the writers.
    pub(super) async fn until_room(&self, log: &impl LogFeed, purpose: Purpose, from: Lsn) -> Result<()> {
        while self.lacks_room() {
            if purpose == Purpose::Rehydrated && self.is_out_of_memory() {
                return Err(Error::retry(format!("{} has no room on its disk for an old snapshot", self.name)));
            } else if self.is_down_and_overtaken(log, from) {
                return Err(Error::retry("there is no room to spill, and a later checkpoint may need less"));
            }
            self.pause().await;
        }
        Ok(())
    }

    pub(super) fn is_down_and_overtaken(&self, log: &impl LogFeed, through: Lsn) -> bool {
        self.health() == DeltaHealth::DiskFailed
            && log.catalog().checkpoint.as_ref().is_some_and(|last| last.lsn > through)
    }

    /// Writers stop short of this while they wait for the node, so it is one that is catching up.
    pub(super) fn is_out_of_memory(&self) -> bool {
        let DeltaStatus { cannot_spill, report, .. } = &*self.status.lock();
        *cannot_spill && report.unspillable_bytes / 5 > report.unspillable_budget_bytes / 4
    }

    /// Writers do not wait for a node that has stalled, so it keeps within its budgets by reading no more of the log.
    pub(super) fn has_stalled_at_its_budget(&self) -> bool {
        let is_at_budget = {
            let report = &self.status.lock().report;
            report.used_bytes >= report.budget_bytes || report.unspillable_bytes >= report.unspillable_budget_bytes
        };
        is_at_budget && (!matches!(self.health(), DeltaHealth::Working(_)) || self.is_out_of_memory())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the node has stalled and whether its disk has failed, after a long run of checks.
    fn verdict(signs: impl Fn(u64) -> Signs) -> (bool, bool) {
        let mut judge = Judge::default();
        (0..=STALL_CHECKS.into()).for_each(|check| judge.note(signs(check)));
        (judge.is_stalled(), judge.has_disk_failed())
    }

    #[test]
    fn only_a_standstill_with_a_cause_is_a_stall() {
        let still = Signs { busy_at: Some(Lsn(7)), ..Signs::default() };
        assert_eq!(verdict(|_| still), (false, false), "a large commit");
        assert_eq!(verdict(|check| Signs { waiting_at: Some(check), ..still }), (false, false), "a large index");
        assert_eq!(verdict(|check| Signs { oldest_disk_call: Some(check / 9), ..still }), (false, false), "slow");
        assert_eq!(verdict(|_| Signs { waiting_at: Some(0), ..still }), (true, false), "the store is away");
        assert_eq!(verdict(|_| Signs { is_disk_refusing: true, ..still }), (false, true), "full");
        assert_eq!(verdict(|_| Signs { oldest_disk_call: Some(3), ..Signs::default() }), (false, true), "hung");
    }
}
