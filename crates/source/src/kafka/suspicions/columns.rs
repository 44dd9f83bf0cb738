//! Follows which columns the records have. Some ways of coming and going leave rows with values that the database lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use silt_core::TableId;
use silt_core::catalog::OriginTable;

use crate::kafka::stamp::{RecordStamp, is_postgres};

/// What is known of a column. These are stored.
mod sign {
    pub const SEEN: u64 = 1;
    pub const SEEN_IN_CHANGES: u64 = 2;
    pub const GONE: u64 = 4;
    pub const ONLY_IN_SNAPSHOTS: u64 = 8;
    pub const DOUBTFUL_IN_OLDER_ROWS: u64 = 16;
}

pub(in crate::kafka) struct ColumnSuspicions {
    table: TableId,
    signs: Vec<u64>,
    /// Where each column stood in the last record, from one on.
    places: Vec<u64>,
    /// When the columns of changes were last new, and where in the log. A late change from before that says nothing.
    changed_at: [u64; 2],
    /// The columns of the last record, and whether it was from a snapshot.
    last: Option<(Arc<[usize]>, bool)>,
    has_news: bool,
}

impl ColumnSuspicions {
    pub fn take_from(stored: &mut BTreeMap<String, u64>, table: TableId, columns: usize) -> Self {
        let mut numbers = Self::names(table, columns).map(|name| stored.remove(&name).unwrap_or(0));
        let changed_at = std::array::from_fn(|_| numbers.next().unwrap_or(0));
        let signs = numbers.by_ref().take(columns).collect();
        Self { table, changed_at, signs, places: numbers.collect(), last: None, has_news: false }
    }

    fn names(table: TableId, columns: usize) -> impl Iterator<Item = String> {
        let signs = (0..columns).map(move |column| format!("{} column {column}", table.0));
        let places = (0..columns).map(move |column| format!("{} column {column} place", table.0));
        ["at", "step"].map(|part| format!("{} columns {part}", table.0)).into_iter().chain(signs).chain(places)
    }

    pub fn take_uncommitted(&mut self) -> Vec<(String, u64)> {
        if !std::mem::take(&mut self.has_news) {
            return Vec::new();
        }
        let numbers = self.changed_at.iter().chain(&self.signs).chain(&self.places).copied();
        Self::names(self.table, self.signs.len()).zip(numbers).collect()
    }

    /// A record has been written whose schema has these of the table's columns, in this order.
    pub fn note(&mut self, table: &OriginTable, sent: &Arc<[usize]>, stamp: &RecordStamp) {
        let version = &stamp.version;
        // An incremental snapshot does not tell its end.
        if stamp.ends_snapshot || (version.is_snapshot && !stamp.is_of_one_read) {
            self.trust_older_rows();
        }
        let is_as_before = self.last.as_ref().is_some_and(|last| (&last.0, last.1) == (sent, version.is_snapshot));
        // All the changes of a transaction have one time, and so have those of a second in MySQL.
        let changed_at =
            [version.changed_at_micros, if is_postgres(version) { version.step } else { version.position }];
        let is_late = !version.is_snapshot && changed_at < self.changed_at;
        if sent.is_empty() || is_as_before || is_late {
            return;
        }
        self.last = Some((sent.clone(), version.is_snapshot));
        self.has_news = true;
        self.signs.resize(table.columns.len(), 0);
        if !version.is_snapshot && is_postgres(version) {
            self.suspect_moved_columns(sent);
        }
        self.places = vec![0; self.signs.len()];
        sent.iter().zip(1..).for_each(|(&column, place)| self.places[column] = place);
        if !version.is_snapshot {
            self.changed_at = changed_at;
            self.suspect_new_columns(table, sent, is_postgres(version));
        }
        for (column, (signs, &place)) in self.signs.iter_mut().zip(&self.places).enumerate() {
            let is_renamed = || table.topic.columns.iter().any(|it| it.renamed_from == Some(column));
            *signs = match (place > 0, version.is_snapshot) {
                (false, _) if *signs == 0 => 0,
                (false, true) => sign::SEEN | sign::GONE,
                (false, false) if *signs == sign::SEEN && is_postgres(version) && !is_renamed() => {
                    sign::SEEN | sign::GONE | sign::ONLY_IN_SNAPSHOTS
                }
                (false, false) => (*signs | sign::GONE) & !sign::DOUBTFUL_IN_OLDER_ROWS,
                (true, true) => (*signs | sign::SEEN) & !sign::GONE,
                (true, false) if *signs & sign::GONE != 0 => {
                    sign::SEEN | sign::SEEN_IN_CHANGES | sign::DOUBTFUL_IN_OLDER_ROWS
                }
                (true, false) => (*signs | sign::SEEN | sign::SEEN_IN_CHANGES) & !sign::ONLY_IN_SNAPSHOTS,
            };
        }
    }

    /// PostgreSQL never reorders columns, so a name that has fallen behind another belongs to another column now.
    fn suspect_moved_columns(&mut self, sent: &[usize]) {
        let mut furthest = 0;
        for &column in sent {
            let place = self.places.get(column).copied().unwrap_or(0);
            if (1..furthest).contains(&place) {
                self.suspect_older_rows(column);
            }
            furthest = furthest.max(place);
        }
    }

    /// The columns that changes have at present, though some may once have been gone.
    pub fn present(&self) -> Vec<usize> {
        let is_present = |signs: u64| signs & (sign::SEEN_IN_CHANGES | sign::GONE) == sign::SEEN_IN_CHANGES;
        (0..self.signs.len()).filter(|&column| is_present(self.signs[column])).collect()
    }

    pub fn doubts_older_rows(&self, column: usize) -> bool {
        self.signs.get(column).is_some_and(|signs| signs & sign::DOUBTFUL_IN_OLDER_ROWS != 0)
    }

    /// PostgreSQL adds columns only at the end, so one that appears amid others was there before, unless it is known to be renamed.
    /// One that took another's place and got its default may have been renamed too.
    fn suspect_new_columns(&mut self, table: &OriginTable, sent: &[usize], is_postgres: bool) {
        let last_known = sent.iter().rposition(|&column| self.signs[column] & (sign::SEEN | sign::GONE) == sign::SEEN);
        for (place, &column) in sent.iter().enumerate() {
            let Some(history) = table.topic.columns.get(column).filter(|_| self.signs[column] == 0) else { continue };
            let has_its_default = history.renamed_from.is_some() && history.backfill.is_some();
            let is_renamed = history.renamed_from.is_some() && !history.may_lack_values;
            if has_its_default || (is_postgres && Some(place) < last_known && !is_renamed) {
                self.suspect_older_rows(column);
            }
        }
    }

    pub fn suspect_older_rows(&mut self, column: usize) {
        self.signs.resize(self.signs.len().max(column + 1), 0);
        self.signs[column] |= sign::DOUBTFUL_IN_OLDER_ROWS;
        self.has_news = true;
    }

    pub fn trust_older_rows(&mut self) {
        for signs in self.signs.iter_mut().filter(|signs| **signs & sign::DOUBTFUL_IN_OLDER_ROWS != 0) {
            *signs &= !sign::DOUBTFUL_IN_OLDER_ROWS;
            self.has_news = true;
        }
    }

    pub fn warning(&self, table: &OriginTable) -> Option<String> {
        self.signs.iter().zip(&table.columns).find_map(|(signs, column)| {
            let what = if signs & sign::DOUBTFUL_IN_OLDER_ROWS != 0 {
                "may be wrong in older rows, since Debezium did not send their values: have it make a new snapshot"
            } else if signs & sign::ONLY_IN_SNAPSHOTS != 0 {
                "has come only in snapshots, and is null in the rows that have changed: put it in Debezium's column.exclude.list \
                 if it is generated, and have that make a new snapshot"
            } else {
                return None;
            };
            Some(format!("{}.{} {what}", table.name, column.name))
        })
    }
}
