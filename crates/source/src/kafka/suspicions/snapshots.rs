//! Counts the rows of a snapshot with which Debezium has begun anew.
//!
//! It does so if Connect crashes before it has saved a position, and then sends no deletes from before. But a snapshot of only some rows
//! looks the same, so the rows that it lacks cannot be removed.

use std::collections::BTreeMap;

use silt_core::TableId;

use crate::kafka::stamp::RecordStamp;

const PARTS: [&str; 5] = ["position", "rows", "ended", "due", "surplus"];

pub(in crate::kafka) struct RepeatedSnapshot {
    table: TableId,
    /// It is zero if there has been none.
    position: u64,
    rows: u64,
    pub has_ended: bool,
    /// Whether it has got rows since the table's were counted.
    pub is_due: bool,
    /// How many more the table had.
    pub surplus_rows: u64,
    committed: [u64; PARTS.len()],
}

impl RepeatedSnapshot {
    pub fn take_from(stored: &mut BTreeMap<String, u64>, table: TableId) -> Self {
        let committed = Self::names(table).map(|name| stored.remove(&name).unwrap_or(0));
        let [position, rows, ended, due, surplus_rows] = committed;
        Self { table, position, rows, has_ended: ended > 0, is_due: due > 0, surplus_rows, committed }
    }

    fn names(table: TableId) -> [String; PARTS.len()] {
        PARTS.map(|part| format!("{} snapshot {part}", table.0))
    }

    pub fn take_uncommitted(&mut self) -> Vec<(String, u64)> {
        let numbers = [self.position, self.rows, self.has_ended.into(), self.is_due.into(), self.surplus_rows];
        if std::mem::replace(&mut self.committed, numbers) == numbers {
            return Vec::new();
        }
        Self::names(self.table).into_iter().zip(numbers).collect()
    }

    pub fn has(&self, stamp: &RecordStamp) -> bool {
        stamp.version.is_snapshot
            && stamp.is_of_one_read
            && self.position != 0
            && stamp.version.position == self.position
    }

    pub fn begin(&mut self, first: &RecordStamp) {
        self.position = first.version.position;
        self.rows = 0;
        self.has_ended = false;
    }

    pub fn note(&mut self, stamp: &RecordStamp) {
        if self.has(stamp) {
            self.rows += 1;
            self.has_ended |= stamp.ends_snapshot;
            self.is_due = true;
        }
    }

    pub fn compare_with(&mut self, table_rows: u64) {
        self.surplus_rows = table_rows.saturating_sub(self.rows);
        self.is_due = false;
    }
}
