//! The changes that this node's open transactions hold, by table.
//!
//! A bulk load spends seconds in the transaction manager before it reaches the log. Heartbeats report it meanwhile, so
//! that its table can be split while it is still empty and a split costs nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::TableId;

const REPORTED_TABLES: usize = 8;

#[derive(Default)]
pub(super) struct IncomingTotals(Mutex<BTreeMap<TableId, u64>>);

impl IncomingTotals {
    pub fn largest(&self) -> Vec<(TableId, u64)> {
        let totals = self.0.lock();
        totals.iter().map(|(&table, &sum)| (table, sum)).k_largest_by_key(REPORTED_TABLES, |&(_, sum)| sum).collect()
    }
}

/// One transaction's part of the totals, until it is dropped.
pub struct Incoming {
    totals: Arc<IncomingTotals>,
    own: BTreeMap<TableId, u64>,
}

impl Incoming {
    pub(super) fn new(totals: Arc<IncomingTotals>) -> Self {
        Self { totals, own: BTreeMap::new() }
    }

    pub fn add(&mut self, table: TableId, changes: u64) {
        *self.own.entry(table).or_default() += changes;
        *self.totals.0.lock().entry(table).or_default() += changes;
    }
}

impl Drop for Incoming {
    fn drop(&mut self) {
        for (&table, own) in &self.own {
            let mut totals = self.totals.0.lock();
            if let Some(left) = totals.remove(&table).map(|sum| sum - own).filter(|&left| left > 0) {
                totals.insert(table, left);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_transaction_takes_its_changes_with_it() {
        let totals = Arc::<IncomingTotals>::default();
        let (mut first, mut second) = (Incoming::new(totals.clone()), Incoming::new(totals.clone()));
        first.add(TableId(1), 5);
        first.add(TableId(2), 6);
        second.add(TableId(1), 2);
        assert_eq!(totals.largest(), [(TableId(1), 7), (TableId(2), 6)]);
        drop(first);
        assert_eq!(totals.largest(), [(TableId(1), 2)]);
    }
}
