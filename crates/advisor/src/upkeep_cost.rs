//! What one more rollup of a table would cost each query node, in rows scanned a second. journal/serving-rollups.md has the measurements.

use std::collections::{BTreeMap, VecDeque};

use silt_core::TableId;
use silt_core::catalog::Catalog;

/// A row that is born or dies costs a rollup's two homes this much together. Any other node has a copy only while that saves it more.
pub(crate) const CHANGE_COST: f64 = 100.0;
/// To list such a row and send it costs the cluster this much, once for all of a table's rollups. Each column that any of them reads adds the second.
const FEED_COST: f64 = 180.0;
const FED_COLUMN_COST: f64 = 50.0;
const RATES_KEPT: usize = 6;

/// What a rollup would cost, by how many columns it adds to those that its table's rollups read.
#[derive(Clone, Copy)]
pub(crate) struct UpkeepRate {
    fixed: f64,
    per_column: f64,
}

impl UpkeepRate {
    pub fn with_new_columns(self, columns: usize) -> f64 {
        self.fixed + self.per_column * columns as f64
    }
}

/// The last few measurements of how many rows a second are born or die in each table.
#[derive(Default)]
pub(crate) struct ChangeRates(BTreeMap<TableId, VecDeque<f64>>);

impl ChangeRates {
    pub fn note(&mut self, table: TableId, rate: f64) {
        let rates = self.0.entry(table).or_default();
        rates.push_front(rate);
        rates.truncate(RATES_KEPT);
    }

    pub fn forget_dropped(&mut self, catalog: &Catalog) {
        self.0.retain(|table, _| catalog.tables.contains_key(table));
    }

    /// A measurement may fall in a pause of the writers. So the highest counts, and one alone does not price a table's first rollup.
    /// This node is to pay `share` of the cluster's cost.
    pub fn upkeep_rate(&self, table: TableId, has_rollups: bool, share: f64) -> Option<UpkeepRate> {
        let rates = self.0.get(&table).filter(|rates| has_rollups || rates.len() > 1)?;
        let feed_cost = if has_rollups { 0.0 } else { FEED_COST };
        let rate = rates.iter().copied().fold(0.0, f64::max) * share;
        Some(UpkeepRate { fixed: rate * (CHANGE_COST + feed_cost), per_column: rate * FED_COLUMN_COST })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: TableId = TableId(1);

    #[test]
    fn the_first_rollup_pays_for_the_feed_and_a_pause_does_not_make_it_cheap() {
        let cores = |rates: &ChangeRates, has_rollups| {
            Some(rates.upkeep_rate(TABLE, has_rollups, 1.0)?.with_new_columns(if has_rollups { 0 } else { 6 }) * 3e-9)
        };
        let mut rates = ChangeRates::default();
        rates.note(TABLE, 0.0);
        assert_eq!(cores(&rates, false), None);
        rates.note(TABLE, 650_000.0);
        rates.note(TABLE, 0.0);
        assert!((Some(1.0)..Some(1.2)).contains(&cores(&rates, false)) && cores(&rates, true) < Some(0.2));
        let later = rates.upkeep_rate(TABLE, true, 1.0).unwrap();
        assert!(later.with_new_columns(2) >= 2.0 * later.with_new_columns(0), "a wider feed is not free");
        (1..RATES_KEPT).for_each(|_| rates.note(TABLE, 0.0));
        assert_eq!(cores(&rates, false), Some(0.0), "a table that stays quiet is cheap");
    }
}
