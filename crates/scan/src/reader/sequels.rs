//! Predicts which table a transaction will read next, so that its parts can be listed ahead.
//!
//! Applications run the same transactions again and again, and each further table would cost them a wait for the delta to apply
//! and list it. So a node remembers each table's *sequel*: the one that nearly always follows when it is read first. That is
//! found by a majority vote (Boyer and Moore), in which a transaction that lacks the sequel counts against it.

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use silt_core::TableId;

const MAX_TABLES_REMEMBERED: usize = 1024;
const LEAD_TO_PREDICT: u8 = 4;
/// A sequel that stops coming is listed in vain only until this lead has been used up.
const MAX_LEAD: u8 = 12;

pub(super) struct Sequels(Mutex<Cache<TableId, Sequel>>);

struct Sequel {
    table: TableId,
    lead: u8,
}

impl Sequels {
    pub fn new() -> Self {
        Self(Mutex::new(Cache::new(MAX_TABLES_REMEMBERED)))
    }

    /// Notes that a transaction has begun with this table, and returns the one that is likely to follow.
    pub fn begin(&self, first: TableId) -> Option<TableId> {
        let mut sequels = self.0.lock();
        let mut sequel = sequels.get_mut(&first)?;
        sequel.lead = sequel.lead.saturating_sub(1);
        (sequel.lead >= LEAD_TO_PREDICT).then_some(sequel.table)
    }

    /// Notes that such a transaction has gone on to another table.
    pub fn follow(&self, first: TableId, table: TableId) {
        let mut sequels = self.0.lock();
        match sequels.get_mut(&first) {
            Some(mut sequel) if sequel.table == table => return sequel.lead = MAX_LEAD.min(sequel.lead + 2),
            Some(sequel) if sequel.lead > 0 => return,
            _ => {}
        }
        sequels.insert(first, Sequel { table, lead: 2 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these transactions, which begin with table 0, have a sequel predicted.
    fn predictions(seconds: impl Iterator<Item = Option<u32>>) -> usize {
        let sequels = Sequels::new();
        let run = |second: Option<u32>| {
            let predicted = sequels.begin(TableId(0));
            second.into_iter().for_each(|table| sequels.follow(TableId(0), TableId(table)));
            predicted
        };
        seconds.filter_map(run).count()
    }

    #[test]
    fn only_a_table_that_usually_follows_is_predicted() {
        assert!(predictions((0..1000).map(|turn| Some(if turn % 10 == 0 { 2 + turn } else { 1 }))) > 990);
        assert_eq!(predictions((0..1000).map(|turn| Some(1 + turn % 3))), 0);
        assert_eq!(predictions((0..1000).map(|turn| (turn % 3 == 0).then_some(1))), 0);
        assert!(predictions((0..1000).map(|turn| (turn < 100).then_some(1))) < 110);
    }
}
