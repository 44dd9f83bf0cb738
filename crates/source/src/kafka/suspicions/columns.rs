//! Follows which columns the records have. Some ways of coming and going leave rows with values that the database lacks.
//!
//! Several of the database's tables may share a topic. Each is followed by itself, since shards are altered one by one. But
//! PostgreSQL alters a table's partitions all at once, so there the *siblings* in one schema also bear witness for each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use silt_core::TableId;
use silt_core::catalog::{ChangeVersion, OriginTable};

use super::StoredNumbers;
use crate::kafka::stamp::{RecordStamp, is_postgres};

/// What is known of a column. These are stored.
mod sign {
    pub const SEEN: u64 = 1;
    pub const SEEN_IN_CHANGES: u64 = 2;
    pub const GONE: u64 = 4;
    pub const ONLY_IN_SNAPSHOTS: u64 = 8;
    pub const DOUBTFUL_IN_OLDER_ROWS: u64 = 16;
    /// It has gone, and rows may still have its values.
    pub const DROPPED: u64 = 32;
}

/// A column is stored as its signs, below its place.
const SIGN_BITS: usize = 7;
const COLUMN_BITS: usize = 21;
const COLUMNS_PER_NUMBER: usize = 64 / COLUMN_BITS;

/// It stands for the table of the next record, if Kafka had none of the earlier ones at the upgrade.
const UNKNOWN_TABLE: u32 = 0;

/// One of the database's tables.
#[derive(Default)]
struct SendingTable {
    /// See [`RecordStamp::schema`].
    schema: u32,
    signs: Vec<u64>,
    /// Where each column stood in the last record, from one on.
    places: Vec<u64>,
    /// When the columns of changes were last new, and where in the log. A late change from before that says nothing.
    changed_at: [u64; 2],
    /// The columns of the last record, and whether it was from a snapshot.
    last: Option<(Arc<[usize]>, bool)>,
}

pub(in crate::kafka) struct ColumnSuspicions {
    stored: StoredNumbers,
    /// By [`RecordStamp::table`].
    tables: BTreeMap<u32, SendingTable>,
    has_news: bool,
    /// It is set when a column becomes doubtful, for the follower to clear.
    pub has_new_doubt: bool,
}

/// All the changes of a transaction have one time, and so have those of a second in MySQL.
fn moment(version: &ChangeVersion) -> [u64; 2] {
    [version.changed_at_micros, if is_postgres(version) { version.step } else { version.position }]
}

impl ColumnSuspicions {
    pub fn take_from(stored: &mut BTreeMap<String, u64>, table: TableId) -> Self {
        let stored = StoredNumbers::take_from(stored, format!("{} columns ", table.0));
        let mut numbers = stored.committed.iter().copied().peekable();
        let mut tables = BTreeMap::new();
        while numbers.peek().is_some() {
            let [name, schema, columns, changed_at @ ..] = [(); 5].map(|()| numbers.next().unwrap_or(0));
            let packed = Vec::from_iter(numbers.by_ref().take((columns as usize).div_ceil(COLUMNS_PER_NUMBER)));
            let unpack = |column: usize| {
                let number = packed.get(column / COLUMNS_PER_NUMBER).unwrap_or(&0);
                let both = (number >> (column % COLUMNS_PER_NUMBER * COLUMN_BITS)) % (1 << COLUMN_BITS);
                (both % (1 << SIGN_BITS), both >> SIGN_BITS)
            };
            let (signs, places) = (0..columns as usize).map(unpack).unzip();
            tables.insert(name as u32, SendingTable { schema: schema as u32, signs, places, changed_at, last: None });
        }
        Self { stored, tables, has_news: false, has_new_doubt: false }
    }

    pub fn take_uncommitted(&mut self) -> Vec<(String, u64)> {
        if !std::mem::take(&mut self.has_news) {
            return Vec::new();
        }
        let mut numbers = Vec::new();
        for (&name, table) in &self.tables {
            numbers.extend([name.into(), table.schema.into(), table.signs.len() as u64]);
            numbers.extend(table.changed_at);
            let columns =
                Vec::from_iter(table.signs.iter().zip(&table.places).map(|(signs, place)| place << SIGN_BITS | signs));
            let pack = |some: &[u64]| some.iter().rev().fold(0, |number, column| number << COLUMN_BITS | column);
            numbers.extend(columns.chunks(COLUMNS_PER_NUMBER).map(pack));
        }
        self.stored.replace(numbers)
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    /// Begins without doubts, from each table's last record and its columns. Rows have values in the `former` columns too.
    pub fn go_on_from(&mut self, table: &OriginTable, last_records: Vec<(&RecordStamp, Vec<usize>)>, former: &[usize]) {
        let with_former_columns = || {
            let mut own = SendingTable::default();
            own.widen(table.columns.len());
            former.iter().for_each(|&column| own.signs[column] = sign::SEEN | sign::GONE);
            own
        };
        if last_records.is_empty() {
            self.tables.insert(UNKNOWN_TABLE, with_former_columns());
        }
        for (RecordStamp { table: name, schema, version, .. }, sent) in last_records {
            let changed_at = if version.is_snapshot { [0; 2] } else { moment(version) };
            let mut own = SendingTable { schema: *schema, changed_at, ..with_former_columns() };
            own.take_columns(table, &sent, version);
            self.tables.insert(*name, own);
        }
        self.has_news = true;
    }

    /// A change from before the table's last record, or that itself, had the column.
    pub fn note_earlier_change(&mut self, table: u32, column: usize) {
        let signs = self.tables.get_mut(&table).and_then(|it| it.signs.get_mut(column));
        if let Some(signs) = signs.filter(|it| **it != 0) {
            *signs |= sign::SEEN_IN_CHANGES | if *signs & sign::GONE != 0 { sign::DROPPED } else { 0 };
        }
    }

    /// The columns of its first record may have been there all along.
    fn take_unknown_table(&mut self, sent: &[usize]) -> Option<SendingTable> {
        let mut own = self.tables.remove(&UNKNOWN_TABLE)?;
        own.signs.iter_mut().enumerate().filter(|(column, _)| sent.contains(column)).for_each(|(_, signs)| *signs = 0);
        Some(own)
    }

    /// A record has been written whose schema has these of the table's columns, in this order.
    pub fn note(&mut self, table: &OriginTable, sent: &Arc<[usize]>, stamp: &RecordStamp) {
        let version = &stamp.version;
        let tells_nothing = |own: &SendingTable| {
            own.last.as_ref().is_some_and(|last| (&last.0, last.1) == (sent, version.is_snapshot))
                || (!version.is_snapshot && moment(version) < own.changed_at)
        };
        if sent.is_empty() || self.tables.get(&stamp.table).is_some_and(tells_nothing) {
            return;
        }
        self.has_news = true;
        let mut own = self.tables.remove(&stamp.table).or_else(|| self.take_unknown_table(sent)).unwrap_or_default();
        let is_newcomer = own.signs.is_empty() && !self.tables.is_empty();
        self.tables.values_mut().chain([&mut own]).for_each(|it| it.widen(table.columns.len()));
        let former_signs = own.signs.clone();
        own.schema = stamp.schema;
        own.last = Some((sent.clone(), version.is_snapshot));
        if !version.is_snapshot {
            own.changed_at = moment(version);
        }
        if !version.is_snapshot && !is_newcomer {
            own.suspect_moved_columns(sent, is_postgres(version));
            own.suspect_new_columns(table, sent, is_postgres(version));
        }
        own.take_columns(table, sent, version);
        if !version.is_snapshot && is_postgres(version) {
            own.compare_with(table, self.tables.values().filter(|it| it.schema == stamp.schema), is_newcomer);
        }
        let gained = own.signs.iter().zip(former_signs).fold(0, |gained, (new, old)| gained | (new & !old));
        self.has_new_doubt |= gained & sign::DOUBTFUL_IN_OLDER_ROWS != 0;
        for other in self.tables.values_mut() {
            if gained & sign::DROPPED != 0 {
                other.last = None;
            }
            // The other may have no rows left for the snapshot to send.
            for (signs, _) in other.signs.iter_mut().zip(&own.places).filter(|(_, at)| version.is_snapshot && **at == 0)
            {
                *signs &= !sign::ONLY_IN_SNAPSHOTS;
            }
        }
        self.tables.insert(stamp.table, own);
    }

    /// Those that any table has for the column.
    fn signs(&self, column: usize) -> u64 {
        self.tables.values().filter_map(|it| it.signs.get(column)).fold(0, |all, signs| all | signs)
    }

    fn columns_with(&self, stamp: &RecordStamp, are_right: impl Fn(u64) -> bool) -> Vec<usize> {
        let signs = self.tables.get(&stamp.table).into_iter().flat_map(|it| &it.signs);
        signs.enumerate().filter(|(_, signs)| are_right(**signs)).map(|(column, _)| column).collect()
    }

    /// The columns that the changes of the record's table have at present, though some may once have been gone.
    pub fn present(&self, stamp: &RecordStamp) -> Vec<usize> {
        self.columns_with(stamp, |signs| signs & (sign::SEEN_IN_CHANGES | sign::GONE) == sign::SEEN_IN_CHANGES)
    }

    pub fn dropped(&self, stamp: &RecordStamp) -> Vec<usize> {
        self.columns_with(stamp, |signs| signs & sign::DROPPED != 0)
    }

    /// Whether a row that was last changed then is known to have the columns that its table has now.
    pub fn is_in_last_shape(&self, stamp: &RecordStamp, last_change: Option<ChangeVersion>) -> bool {
        last_change.zip(self.tables.get(&stamp.table)).is_some_and(|(last, own)| moment(&last) >= own.changed_at)
    }

    pub fn doubts_older_rows(&self, column: usize) -> bool {
        self.signs(column) & sign::DOUBTFUL_IN_OLDER_ROWS != 0
    }

    pub fn suspect_older_rows(&mut self, stamp: &RecordStamp, column: usize) {
        self.has_new_doubt |= !self.doubts_older_rows(column);
        self.has_news = true;
        let own = self.tables.entry(stamp.table).or_default();
        own.widen(column + 1);
        own.signs[column] |= sign::DOUBTFUL_IN_OLDER_ROWS;
    }

    /// Every row has been written since the last doubt.
    pub fn trust_older_rows(&mut self) {
        for signs in self.tables.values_mut().flat_map(|it| &mut it.signs) {
            *signs &= !(sign::DOUBTFUL_IN_OLDER_ROWS | sign::DROPPED);
        }
        self.has_news = true;
        self.has_new_doubt = false;
    }

    pub fn warning(&self, table: &OriginTable) -> Option<String> {
        table.columns.iter().enumerate().find_map(|(at, column)| {
            let signs = self.signs(at);
            let what = if signs & sign::DOUBTFUL_IN_OLDER_ROWS != 0 {
                "may be wrong in older rows, since Debezium did not send their values: have it make a new snapshot"
            } else if signs & (sign::ONLY_IN_SNAPSHOTS | sign::SEEN_IN_CHANGES) == sign::ONLY_IN_SNAPSHOTS {
                "has come only in snapshots, and is null in the rows that have changed: put it in Debezium's column.exclude.list \
                 if it is generated, and have that make a new snapshot"
            } else {
                return None;
            };
            Some(format!("{}.{} {what}", table.name, column.name))
        })
    }
}

impl SendingTable {
    fn widen(&mut self, columns: usize) {
        self.signs.resize(self.signs.len().max(columns), 0);
        self.places.resize(self.signs.len(), 0);
    }

    fn take_columns(&mut self, table: &OriginTable, sent: &[usize], version: &ChangeVersion) {
        self.places.fill(0);
        sent.iter().zip(1..).for_each(|(&column, place)| self.places[column] = place);
        for (column, (signs, &place)) in self.signs.iter_mut().zip(&self.places).enumerate() {
            let is_renamed = || table.topic.columns.iter().any(|it| it.renamed_from == Some(column));
            *signs = match (place > 0, version.is_snapshot) {
                (false, _) if *signs == 0 => 0,
                // The snapshot may be of only some rows, and the others keep their values.
                (false, true)
                    if *signs & sign::GONE == 0
                        || *signs & (sign::DROPPED | sign::ONLY_IN_SNAPSHOTS) == sign::DROPPED =>
                {
                    sign::SEEN | sign::GONE | sign::DROPPED
                }
                (false, true) => sign::SEEN | sign::GONE,
                (false, false) if *signs & sign::GONE != 0 => *signs,
                (false, false) if *signs == sign::SEEN && is_postgres(version) && !is_renamed() => {
                    sign::SEEN | sign::GONE | sign::DROPPED | sign::ONLY_IN_SNAPSHOTS
                }
                (false, false) => (*signs | sign::GONE | sign::DROPPED) & !sign::DOUBTFUL_IN_OLDER_ROWS,
                (true, true) if *signs & (sign::DROPPED | sign::ONLY_IN_SNAPSHOTS) == sign::DROPPED => {
                    sign::SEEN | sign::SEEN_IN_CHANGES | sign::DOUBTFUL_IN_OLDER_ROWS
                }
                (true, true) => (*signs | sign::SEEN) & !(sign::GONE | sign::DROPPED),
                (true, false) if *signs & sign::GONE != 0 => {
                    sign::SEEN | sign::SEEN_IN_CHANGES | sign::DOUBTFUL_IN_OLDER_ROWS
                }
                (true, false) => (*signs | sign::SEEN | sign::SEEN_IN_CHANGES) & !sign::ONLY_IN_SNAPSHOTS,
            };
        }
    }

    /// PostgreSQL never reorders columns, so a name that has fallen behind another belongs to another column now.
    /// MySQL can, so there a name must have moved to the very place of a column that has gone.
    fn suspect_moved_columns(&mut self, sent: &[usize], is_postgres: bool) {
        let known = Vec::from_iter(sent.iter().map(|&it| (it, self.places[it])).filter(|&(_, place)| place > 0));
        let end = self.places.iter().max().map_or(0, |last| last + 1);
        let mut furthest = 0;
        for (at, &(column, place)) in known.iter().enumerate() {
            let gap = known[..at].last().map_or(1, |left| left.1 + 1)..known.get(at + 1).map_or(end, |right| right.1);
            let has_moved = match is_postgres {
                true => place < furthest,
                false => !gap.is_empty() && !gap.contains(&place) && !known.iter().any(|(_, it)| gap.contains(it)),
            };
            if has_moved {
                self.signs[column] |= sign::DOUBTFUL_IN_OLDER_ROWS;
            }
            furthest = furthest.max(place);
        }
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
                self.signs[column] |= sign::DOUBTFUL_IN_OLDER_ROWS;
            }
        }
    }

    /// A column that a sibling has dropped may have been added again, unless it stands before one that the sibling has kept.
    fn compare_with<'a>(
        &mut self,
        table: &OriginTable,
        siblings: impl Iterator<Item = &'a Self> + Clone,
        is_newcomer: bool,
    ) {
        for sibling in siblings.clone() {
            let shared = self.places.iter().zip(&sibling.places).filter(|(_, other)| **other > 0);
            let last_shared = shared.map(|(&own, _)| own).max().unwrap_or(0);
            for column in (0..self.places.len()).filter(|&it| sibling.signs[it] & sign::DROPPED != 0) {
                if self.changed_at < sibling.changed_at {
                    // This change is from before the drop, but the next may not be.
                    self.last = None;
                } else if self.places[column] > last_shared {
                    self.signs[column] |= sign::DOUBTFUL_IN_OLDER_ROWS;
                }
            }
        }
        // A new partition may be the first to show a drop. But a shard may have yet to get a column that was added.
        if let Some(latest) = siblings.filter(|_| is_newcomer).max_by_key(|it| it.changed_at) {
            let mut columns = table.columns.iter().zip(&table.topic.columns);
            let first_record = columns.find(|(it, _)| it.key_place.is_some()).map(|(_, key)| key.added_by);
            for ((signs, &place), history) in self.signs.iter_mut().zip(&latest.places).zip(&table.topic.columns) {
                if *signs == 0 && place > 0 && Some(history.added_by) == first_record {
                    *signs = sign::SEEN | sign::GONE;
                }
            }
        }
    }
}
