//! What one more rollup of a table would cost each query node, in rows scanned a second. journal/serving-rollups.md has the measurements.

use std::collections::{BTreeMap, VecDeque};

use silt_core::TableId;
use silt_core::catalog::Catalog;

/// A row that is born or dies costs a rollup's two homes this much together. Any other node has a copy only while that saves it more.
pub(crate) const CHANGE_COST: f64 = 100.0;
/// That is for this many counts and sums. Each further one adds the second of these (journal/automatic-rollups.md).
const USUAL_MEASURES: usize = 4;
const MEASURE_COST: f64 = 16.0;
/// To list such a row, fetch its values and send it costs the cluster this much, once for all of a table's rollups.
const FEED_COST: f64 = 450.0;
const RATES_KEPT: usize = 6;

/// What a rollup of one table would cost, by its counts and sums.
#[derive(Clone, Copy)]
pub(crate) struct UpkeepPrice {
    usual_rate: f64,
    measure_rate: f64,
}

impl UpkeepPrice {
    /// For one change a second, in the whole cluster. `shares_feed` says that the table has other rollups, for which it is fed anyway.
    pub fn of_one_change(shares_feed: bool) -> Self {
        let feed_cost = if shares_feed { 0.0 } else { FEED_COST };
        Self { usual_rate: CHANGE_COST + feed_cost, measure_rate: MEASURE_COST }
    }

    pub fn rate_for(self, measures: usize) -> f64 {
        self.usual_rate + self.measure_rate * measures.saturating_sub(USUAL_MEASURES) as f64
    }

    pub fn times(self, ratio: f64) -> Self {
        Self { usual_rate: self.usual_rate * ratio, measure_rate: self.measure_rate * ratio }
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
    pub fn price(&self, table: TableId, has_rollups: bool, nodes: u64) -> Option<UpkeepPrice> {
        let rates = self.0.get(&table).filter(|rates| has_rollups || rates.len() > 1)?;
        Some(UpkeepPrice::of_one_change(has_rollups).times(rates.iter().copied().fold(0.0, f64::max) / nodes as f64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: TableId = TableId(1);

    #[test]
    fn the_first_rollup_pays_for_the_feed_and_a_pause_does_not_make_it_cheap() {
        let cores =
            |rates: &ChangeRates, has_rollups| Some(4.0 * rates.price(TABLE, has_rollups, 4)?.rate_for(2) * 3e-9);
        let mut rates = ChangeRates::default();
        rates.note(TABLE, 0.0);
        assert_eq!(cores(&rates, false), None);
        rates.note(TABLE, 650_000.0);
        rates.note(TABLE, 0.0);
        assert!((Some(1.0)..Some(1.2)).contains(&cores(&rates, false)) && cores(&rates, true) < Some(0.2));
        (1..RATES_KEPT).for_each(|_| rates.note(TABLE, 0.0));
        assert_eq!(cores(&rates, false), Some(0.0), "a table that stays quiet is cheap");
    }

    #[test]
    fn a_rollup_of_many_sums_costs_several_of_a_few() {
        let mut rates = ChangeRates::default();
        rates.note(TABLE, 1000.0);
        let price = rates.price(TABLE, true, 1).unwrap();
        assert!(price.rate_for(60) > 3.0 * price.rate_for(USUAL_MEASURES));
    }
}
