//! Admission control: whether there is room for a write. This is the backpressure on writers, and it is a pure function
//! of the pressure and the write.
//!
//! ```text
//! fraction of a budget    0 ─────────── 0.7 ────────── 0.9 ────────── 1
//! heavy writes             pass          slowed          refused
//! all others               pass          pass            slowed         refused
//! ```
//!
//! A write is heavy if it is large, or if its table holds much of the fullest delta. So a runaway table stops short of
//! the budget, and leaves the last tenth to the rest. Nothing here has a memory: once folds and checkpoints have made
//! room, writes pass again.

use std::time::Duration;

use silt_core::error::SqlState;
use silt_core::{Error, TableId};

const SLOW_HEAVY_FROM: f64 = 0.7;
const REFUSE_HEAVY_FROM: f64 = crate::Reports::AT_BUDGET;
/// A table is heavy from this fraction of what a node uses, and a write from this fraction of a budget.
pub(super) const HEAVY_TABLE_FRACTION: f64 = 0.25;
const HEAVY_WRITE_FRACTION: f64 = 1.0 / 64.0;
/// Nothing empties a delta entirely. Below this share it counts as empty, or the largest writes would never pass.
const AS_GOOD_AS_EMPTY: f64 = 0.25;
/// At its slowest, a write takes this long, and as long again for each of these many bytes.
const SLOWEST: Duration = Duration::from_millis(5);
const SLOWEST_BYTES: f64 = 10_000.0;

/// Something that fills up: one delta node, or the log.
#[derive(Clone, Copy, Debug)]
pub(super) struct BudgetUse {
    pub used: u64,
    pub limit: u64,
}

#[derive(Debug)]
pub(super) struct Pressure {
    pub deltas: Vec<BudgetUse>,
    pub log_bytes: BudgetUse,
    pub log_entries: BudgetUse,
    pub heavy_tables: Vec<TableId>,
}

#[derive(Debug, PartialEq)]
pub(super) enum Admission {
    Pass,
    Slow(Duration),
    Refuse(Error),
}

impl BudgetUse {
    pub fn fraction_with(self, more: u64) -> f64 {
        self.used.saturating_add(more) as f64 / self.limit.max(1) as f64
    }
}

impl Pressure {
    /// `size_bytes` is what the write certainly takes, and `cost_bytes` what it probably will.
    pub fn admit(&self, tables: &[TableId], size_bytes: u64, cost_bytes: u64) -> Admission {
        let deltas = self.deltas.iter().map(|&budget| ("delta", budget, size_bytes, cost_bytes));
        let log = [("log", self.log_bytes, size_bytes, size_bytes), ("log", self.log_entries, 0, 0)];
        let heavy_table = tables.iter().any(|table| self.heavy_tables.contains(table));
        let mut slowness = 0.0_f64;
        let mut full = None;
        for (name, budget, size, cost) in deltas.chain(log) {
            if size > budget.limit {
                let why =
                    format!("a transaction of {size} bytes can never fit the {name}'s budget of {}", budget.limit);
                return Admission::Refuse(Error::invalid(SqlState::LIMIT_EXCEEDED, why));
            }
            let heavy = heavy_table || cost as f64 >= HEAVY_WRITE_FRACTION * budget.limit as f64;
            let (slow, refuse) = if heavy { (SLOW_HEAVY_FROM, REFUSE_HEAVY_FROM) } else { (REFUSE_HEAVY_FROM, 1.0) };
            let fraction = budget.fraction_with(cost);
            if fraction > refuse && budget.fraction_with(0) > AS_GOOD_AS_EMPTY {
                full = Some(name);
            }
            slowness = slowness.max(((fraction - slow) / (refuse - slow)).min(1.0));
        }
        match full {
            Some(name) => Admission::Refuse(Error::over_budget(format!(
                "the {name} is at its budget; nothing was written, so wait and resend"
            ))),
            None if slowness > 0.0 => {
                Admission::Slow(SLOWEST.mul_f64(slowness * (1.0 + cost_bytes as f64 / SLOWEST_BYTES)))
            }
            None => Admission::Pass,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUNAWAY: TableId = TableId(1);
    const QUIET: TableId = TableId(2);

    fn verdict(limit: u64, used_percent: u64, table: TableId, size_bytes: u64) -> String {
        let roomy = BudgetUse { used: 0, limit: u64::MAX };
        let deltas = vec![roomy, BudgetUse { used: limit / 100 * used_percent, limit }];
        let pressure = Pressure { deltas, log_bytes: roomy, log_entries: roomy, heavy_tables: vec![RUNAWAY] };
        match pressure.admit(&[table], size_bytes, size_bytes) {
            Admission::Pass => "pass".into(),
            Admission::Slow(_) => "slow".into(),
            Admission::Refuse(error) => error.sql_state().as_str().into(),
        }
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
