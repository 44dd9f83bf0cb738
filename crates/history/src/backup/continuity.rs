//! Whether the cluster that adds a snapshot is the very one that added the last.
//!
//! An image of a cluster's disks is, once started, exactly that cluster after a restart. Only memory is not in the image. So each log
//! process draws a *run id*, and a snapshot records those of its time. Two snapshots that share one are by the same cluster.
//!
//! ```text
//! original    1 {a,b,c} ── 2 {a,b,d} ────────────── 4 {b,d,e}    4 is let in, since it shares a run with 2.
//! image                    └─────────── 3 {x,y,z} ─────────── ✗
//! ```
//!
//! A snapshot whose successor shares none is *unlinked*: its author may be alive elsewhere, so `--keep` spares it for a while.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use silt_core::UnixMillis;
use silt_core::catalog::{Checkpoint, KeptHistory};

/// Long enough for someone to notice that the original's backups are refused.
pub const DAYS_SPARED: u64 = 30;

pub type RunIds = BTreeSet<u64>;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct UnlinkedSnapshot {
    number: u64,
    checkpoint: Checkpoint,
    /// A cluster that has one of these may go on from it.
    runs: RunIds,
    spared_until: UnixMillis,
}

/// Each entry has it. An entry from before data version 18 has no runs, and so shares none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Continuity {
    runs: RunIds,
    unlinked: Vec<UnlinkedSnapshot>,
}

impl Continuity {
    pub fn first(runs: &RunIds) -> Self {
        Self { runs: runs.clone(), unlinked: Vec::new() }
    }

    pub fn spares(&self, number: u64) -> bool {
        self.unlinked.iter().any(|it| it.number == number)
    }

    /// The unlinked snapshot that this cluster is proved to have made, if any.
    pub fn made_by(&self, runs: &RunIds, history: &KeptHistory) -> Option<u64> {
        let is_its_own = |it: &&UnlinkedSnapshot| !it.runs.is_disjoint(runs) && history.remembers(&it.checkpoint);
        self.unlinked.iter().rfind(is_its_own).map(|it| it.number)
    }

    /// That of the entry after this one, which has `number` and `checkpoint`. The new one goes on from the snapshot `continued`.
    pub fn next(&self, number: u64, checkpoint: &Checkpoint, continued: u64, runs: &RunIds, at: UnixMillis) -> Self {
        let spared_until = UnixMillis(at.0.saturating_add(DAYS_SPARED * 24 * 3_600_000));
        let last = UnlinkedSnapshot { number, checkpoint: checkpoint.clone(), runs: self.runs.clone(), spared_until };
        let mut unlinked = self.unlinked.clone();
        unlinked.push(last);
        unlinked.retain(|it| it.runs.is_disjoint(runs) && it.spared_until > at);
        // Their authors lack what the new snapshot has, and would otherwise take turns with its author.
        unlinked.iter_mut().filter(|it| it.number > continued).for_each(|it| it.runs.clear());
        Self { runs: runs.clone(), unlinked }
    }
}

#[cfg(test)]
mod tests {
    use silt_core::Lsn;

    use super::*;

    fn after(last: &Continuity, number: u64, runs: &[u64], day: u64) -> Continuity {
        let checkpoint = Checkpoint { lsn: Lsn(number), manifest: "manifest".into() };
        last.next(number, &checkpoint, number, &runs.iter().copied().collect(), UnixMillis(day * 24 * 3_600_000))
    }

    #[test]
    fn only_a_restart_of_every_log_node_spares_a_snapshot_and_only_for_thirty_days() {
        let second = after(&Continuity::first(&[1, 2, 3].into()), 1, &[3, 4, 5], 1);
        let third = after(&second, 2, &[6, 7, 8], 2);
        let fourth = after(&third, 3, &[6, 7, 8], 31);
        let fifth = after(&fourth, 4, &[6, 7, 8], 32);
        let spared = |it: &Continuity| Vec::from_iter((1..=4).filter(|&number| it.spares(number)));
        assert_eq!([&second, &third, &fourth, &fifth].map(spared), [vec![], vec![2], vec![2], vec![]]);
    }
}
