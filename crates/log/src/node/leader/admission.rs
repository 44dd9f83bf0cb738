//! Admission control: whether there is room for a write, and how long it must wait. This is the backpressure on writers.
//!
//! ```text
//! fraction of a budget    0 ─────────── 0.7 ────────── 0.9 ────────── 1
//! heavy writes             pass          slowed          refused
//! all others               pass          pass            slowed         refused
//! ```
//!
//! A write is heavy if it is large, or if its table holds much of the fullest delta. So a runaway table stops short of
//! the budget, and leaves the last tenth to the rest.
//!
//! **The way in is a slope.** A delay for each write would not slow a thousand writers, because they all wait at once. So
//! slowed writes also take turns in a [`WriteQueue`], at a rate that falls with the room that is left. Their wait grows
//! steadily to the longest that is allowed, and only then is the room used up.
//!
//! **So is the way out.** Folding a full delta frees nothing until the swaps are done and the horizon has passed them,
//! which can take a minute. While such folds are under way, heavy writes are slowed up to 0.95 instead of being refused.

use std::time::Duration;

use silt_core::error::SqlState;
use silt_core::{Error, TableId};
use tokio::time::Instant;

use crate::proposal::{BatchHeader, Commit};

pub(super) const SLOW_HEAVY_FROM: f64 = 0.7;
const REFUSE_HEAVY_FROM: f64 = crate::Reports::AT_BUDGET;
const REFUSE_HEAVY_WHILE_FOLDING_FROM: f64 = 0.95;
/// Dropping a table may be what lets the next checkpoint finish, so a little room is kept for that beyond the log's budget.
const REFUSE_DROPS_FROM: f64 = 1.1;
/// A table is heavy from this fraction of what a node uses, and a write from this fraction of a budget.
pub(super) const HEAVY_TABLE_FRACTION: f64 = 0.25;
const HEAVY_WRITE_FRACTION: f64 = 1.0 / 64.0;
/// Nothing empties a delta entirely. Below this share it counts as empty, or the largest writes would never pass.
const AS_GOOD_AS_EMPTY: f64 = 0.25;
/// At its slowest, a write takes this long, and as long again for each of these many bytes.
const SLOWEST: Duration = Duration::from_millis(5);
const SLOWEST_BYTES: f64 = 10_000.0;
/// Slowed writes together go at about the rate at which the room that is left would last this long.
const ROOM_LASTS: Duration = Duration::from_secs(30);

/// Something that fills up: one delta node, or the log.
#[derive(Clone, Copy, Debug)]
pub(super) struct BudgetUse {
    pub used: u64,
    pub limit: u64,
}

#[derive(Debug)]
pub(super) struct Pressure {
    pub deltas: Vec<BudgetUse>,
    /// For each delta node, the memory for the part of its delta that cannot spill to disk.
    pub unspillable: Vec<BudgetUse>,
    pub log_bytes: BudgetUse,
    pub log_entries: BudgetUse,
    pub file_list: BudgetUse,
    pub heavy_tables: Vec<TableId>,
    /// Whether a heavy table has folds that are about to make room.
    pub is_folding: bool,
}

/// What a write takes of the budgets.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct WriteCost {
    /// What it certainly takes.
    pub size_bytes: u64,
    /// What it will probably take in a delta, and how much of that cannot spill.
    pub delta_bytes: u64,
    pub unspillable_bytes: u64,
}

#[derive(Debug, PartialEq)]
pub(super) enum Admission {
    Pass,
    Slow(Slowdown),
    Refuse(Error),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Slowdown {
    /// The least that the write waits.
    delay: Duration,
    /// How long it keeps the next write in its queue waiting.
    turn: Duration,
    is_heavy: bool,
}

/// When the next slowed write may go. Light writes never queue behind heavy ones.
pub(super) struct WriteQueue {
    next_heavy: Instant,
    next_light: Instant,
}

impl BudgetUse {
    pub fn fraction_with(self, more: u64) -> f64 {
        self.used.saturating_add(more) as f64 / self.limit.max(1) as f64
    }
}

impl WriteCost {
    pub fn of<'a>(batches: impl IntoIterator<Item = &'a BatchHeader>) -> Self {
        batches.into_iter().fold(Self::default(), |sum, batch| Self {
            size_bytes: sum.size_bytes + batch.size_bytes(),
            delta_bytes: sum.delta_bytes + batch.cost_bytes(),
            unspillable_bytes: sum.unspillable_bytes + batch.unspillable_bytes(),
        })
    }

    /// The cost of these commits, apart from their stagings.
    pub fn of_commits(commits: &[Commit]) -> Self {
        let carried = Self::of(commits.iter().flat_map(Commit::batch_headers));
        commits.iter().fold(carried, |sum, Commit { growth, .. }| Self {
            size_bytes: sum.size_bytes + growth.bytes,
            delta_bytes: sum.delta_bytes + growth.bytes,
            unspillable_bytes: sum.unspillable_bytes + growth.unspillable_bytes,
        })
    }

    /// The cost of a transaction of `total_bytes` whose rows are like those of this sample.
    pub fn extrapolated(sample: Self, total_bytes: u64) -> Self {
        let samples = total_bytes as f64 / sample.size_bytes.max(1) as f64;
        let unspillable_bytes = (sample.unspillable_bytes as f64 * samples) as u64;
        Self { size_bytes: total_bytes, delta_bytes: total_bytes, unspillable_bytes }
    }
}

/// Rows that are in the log must be folded whatever that adds to the list of files, so it is new rows that are refused.
pub(super) fn check_file_list(BudgetUse { used, limit }: BudgetUse) -> Result<(), Error> {
    if used <= limit {
        return Ok(());
    }
    let why = format!(
        "the cluster has too many files: their list would take {used} bytes, and log.file_list_bytes is {limit}; \
         drop or truncate tables, or give the log nodes more --memory"
    );
    Err(Error::over_budget(why))
}

impl Pressure {
    /// Whether the log has room for a commit with no rows. It may use the room that heavy writes leave.
    pub fn has_room_without_rows(&self, only_drops: bool) -> bool {
        let refuse = if only_drops { REFUSE_DROPS_FROM } else { 1.0 };
        [self.log_bytes, self.log_entries].iter().all(|budget| budget.fraction_with(0) <= refuse)
    }

    pub fn admit(&self, tables: &[TableId], write: WriteCost) -> Admission {
        if let Err(error) = check_file_list(self.file_list) {
            return Admission::Refuse(error);
        }
        let WriteCost { size_bytes, delta_bytes, unspillable_bytes } = write;
        let for_deltas = if self.is_folding { REFUSE_HEAVY_WHILE_FOLDING_FROM } else { REFUSE_HEAVY_FROM };
        let deltas = self.deltas.iter().map(|&budget| ("delta", budget, size_bytes, delta_bytes, for_deltas));
        let memories = self
            .unspillable
            .iter()
            .map(|&budget| ("delta's memory", budget, unspillable_bytes, unspillable_bytes, for_deltas));
        let log = [
            ("log", self.log_bytes, size_bytes, size_bytes, REFUSE_HEAVY_FROM),
            ("log", self.log_entries, 0, 0, REFUSE_HEAVY_FROM),
        ];
        let is_heavy_table = tables.iter().any(|table| self.heavy_tables.contains(table));
        let mut slowdown: Option<Slowdown> = None;
        let mut full = None;
        for (name, budget, size, cost, refuse_heavy_from) in deltas.chain(memories).chain(log) {
            if size > budget.limit {
                let why =
                    format!("a transaction of {size} bytes can never fit the {name}, whose budget is {}", budget.limit);
                return Admission::Refuse(Error::invalid(SqlState::LIMIT_EXCEEDED, why));
            }
            let is_heavy = is_heavy_table || cost as f64 >= HEAVY_WRITE_FRACTION * budget.limit as f64;
            let (slow, refuse) = if is_heavy { (SLOW_HEAVY_FROM, refuse_heavy_from) } else { (REFUSE_HEAVY_FROM, 1.0) };
            let fraction = budget.fraction_with(cost);
            if fraction > refuse && budget.fraction_with(0) > AS_GOOD_AS_EMPTY {
                full = Some(name);
            }
            let slowness = ((fraction - slow) / (refuse - slow)).min(1.0);
            if slowness > 0.0 {
                let room_bytes = ((refuse - fraction) * budget.limit as f64).max(1.0);
                // However little room is left, the queue is no slower than one writer alone. So a small budget fills soon.
                let turn = f64::min(ROOM_LASTS.as_secs_f64() / room_bytes, SLOWEST.as_secs_f64() / SLOWEST_BYTES);
                let slowdown = slowdown.get_or_insert_default();
                slowdown.delay =
                    slowdown.delay.max(SLOWEST.mul_f64(slowness * (1.0 + delta_bytes as f64 / SLOWEST_BYTES)));
                slowdown.turn = slowdown.turn.max(Duration::from_secs_f64(slowness * turn * cost as f64));
                slowdown.is_heavy |= is_heavy;
            }
        }
        match full {
            Some(name) => Admission::Refuse(Error::over_budget(format!(
                "the {name} is at its budget; nothing was written, so wait and resend"
            ))),
            None => slowdown.map_or(Admission::Pass, Admission::Slow),
        }
    }
}

impl WriteQueue {
    pub fn new() -> Self {
        Self { next_heavy: Instant::now(), next_light: Instant::now() }
    }

    /// Returns how long the write must wait. One whose turn is further off than `longest` goes after that long anyway.
    pub fn join(&mut self, slowdown: Slowdown, longest: Duration) -> Duration {
        let next = if slowdown.is_heavy { &mut self.next_heavy } else { &mut self.next_light };
        let now = Instant::now();
        let wait = next.saturating_duration_since(now);
        if wait < longest {
            *next = now + wait + slowdown.turn.min(longest);
        }
        wait.max(slowdown.delay).min(longest)
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use super::*;

    const RUNAWAY: TableId = TableId(1);
    const QUIET: TableId = TableId(2);

    fn pressure(used: u64, limit: u64) -> Pressure {
        let roomy = BudgetUse { used: 0, limit: u64::MAX };
        Pressure {
            deltas: vec![roomy, BudgetUse { used, limit }],
            unspillable: vec![roomy],
            log_bytes: roomy,
            log_entries: roomy,
            file_list: roomy,
            heavy_tables: vec![RUNAWAY],
            is_folding: false,
        }
    }

    fn write(size_bytes: u64) -> WriteCost {
        WriteCost { size_bytes, delta_bytes: size_bytes, unspillable_bytes: size_bytes / 4 }
    }

    fn name(admission: Admission) -> String {
        match admission {
            Admission::Pass => "pass".into(),
            Admission::Slow(_) => "slow".into(),
            Admission::Refuse(error) => error.sql_state().as_str().into(),
        }
    }

    fn verdict(limit: u64, used_percent: u64, table: TableId, size_bytes: u64) -> String {
        name(pressure(limit / 100 * used_percent, limit).admit(&[table], write(size_bytes)))
    }

    #[test]
    fn folds_that_are_under_way_let_a_refused_table_go_on_slowly() {
        let folding = |used| name(Pressure { is_folding: true, ..pressure(used, 1000) }.admit(&[RUNAWAY], write(1)));
        assert_eq!([verdict(1000, 91, RUNAWAY, 1), folding(910), folding(960)], ["53000", "slow", "53000"]);
    }

    #[test]
    fn memory_for_keys_is_a_budget_like_the_others() {
        let verdict = |used, size_bytes| {
            let pressure = Pressure { unspillable: vec![BudgetUse { used, limit: 1000 }], ..pressure(0, u64::MAX) };
            name(pressure.admit(&[RUNAWAY], write(size_bytes)))
        };
        assert_eq!(
            [verdict(0, 4), verdict(800, 4), verdict(950, 4), verdict(0, 5000)],
            ["pass", "slow", "53000", "54000"]
        );
    }

    /// Each of 800 sources has a write of 16 kB due four times a second, and one in flight. Nothing is folded.
    #[tokio::test(start_paused = true)]
    async fn many_writers_are_slowed_gradually_before_any_is_refused() {
        let (limit, period, longest) = (30 << 30, Duration::from_millis(250), Duration::from_secs(1));
        let (mut used, mut queue, began) = (limit / 10 * 7, WriteQueue::new(), Instant::now());
        let mut due = BinaryHeap::from_iter((0..800).map(|source| Reverse(began + period * source / 800)));
        let mut first_waits_of = [100, 400, 900].map(|ms| (Duration::from_millis(ms), None));
        loop {
            let Reverse(at) = due.pop().unwrap();
            tokio::time::advance(at.saturating_duration_since(Instant::now())).await;
            let wait = match pressure(used, limit).admit(&[RUNAWAY], write(16_000)) {
                Admission::Pass => Duration::ZERO,
                Admission::Slow(slowdown) => queue.join(slowdown, longest),
                Admission::Refuse(_) => break,
            };
            used += 16_000;
            due.push(Reverse(at + wait.max(period)));
            for (_, first) in first_waits_of.iter_mut().filter(|(least, _)| wait >= *least) {
                first.get_or_insert(at);
            }
        }
        let moments = Vec::from_iter(first_waits_of.iter().map(|(_, first)| first.unwrap()).chain([Instant::now()]));
        assert!(moments.windows(2).all(|pair| pair[1] - pair[0] > Duration::from_secs(5)), "{moments:?}");
    }

    #[test]
    fn a_runaway_table_is_stopped_while_the_rest_go_on() {
        for limit in [64_000_000, 16 << 30] {
            let verdicts = |table| [50, 80, 95, 101].map(|used| verdict(limit, used, table, 1000));
            assert_eq!(verdicts(RUNAWAY), ["pass", "slow", "53000", "53000"]);
            assert_eq!(verdicts(QUIET), ["pass", "pass", "slow", "53000"]);
        }
    }

    #[test]
    fn whatever_could_fit_passes_once_there_is_room() {
        assert_eq!(verdict(1000, 50, QUIET, 1000), "53000");
        assert_eq!(verdict(1000, 10, QUIET, 1000), "slow");
        assert_eq!(verdict(1000, 0, QUIET, 1001), "54000");
    }
}
