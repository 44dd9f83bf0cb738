//! Counts the rows of a table for which no record has come since some point, though a snapshot has.
//!
//! A snapshot of only some rows looks like a whole one, so the rows that it lacks can be neither removed nor trusted. A table has two
//! such counts. One is from the snapshot with which Debezium may have begun anew, and sent no deletes from before. The other is from
//! the last doubt about a column.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap};
use std::ops::ControlFlow;

use silt_core::catalog::{ChangeVersion, OriginTable};
use silt_core::{Result, TableId};

use super::StoredNumbers;
use crate::kafka::batches::KafkaRecord;
use crate::kafka::cluster::{EARLIEST, KafkaCluster};
use crate::kafka::envelope::{TopicChange, TopicReader};
use crate::kafka::partition::PartitionReader;
use crate::kafka::samples::{self, RecordRange};
use crate::kafka::stamp::{
    READING_MICROS, RecordKind, RecordStamp, SLOW_READING_MICROS, compare_at_best, read_at_micros,
};
use crate::postgres::pgoutput::SentValue;

/// So many keys can be told apart.
const MAX_KEYS: u64 = 100_000;
/// Rows that are read further apart are of different incremental snapshots.
const CHUNK_INTERVAL_MICROS: u64 = 60_000_000;
/// The same if Connect has started again between them, since it then goes on with its snapshot.
const OUTAGE_MICROS: u64 = 3_600_000_000;

#[derive(Default)]
pub(in crate::kafka) struct RowCensus {
    stored: StoredNumbers,
    /// For each partition, one more than the offset at which it began. It is empty unless rows are being counted.
    starts: Vec<u64>,
    /// That of its latest snapshot that reads all its rows at once.
    position: u64,
    /// When that was read, or the latest row of an incremental one.
    reading_micros: u64,
    rows: u64,
    /// Changes, and the rows of other snapshots.
    other_records: u64,
    has_ended: bool,
    /// The rows of the latest snapshot of one reading, less the deletes since. It is not stored, so it may be too low.
    sure_rows: u64,
    /// Whether that snapshot may have more.
    is_reading: bool,
    /// Whether `unsent_rows` may have changed since they were counted.
    pub is_due: bool,
    pub unsent_rows: u64,
    /// The run of Debezium's task that sent the last record, or zero. For a doubt, only a snapshot's rows count.
    pub task_run: u64,
}

impl RowCensus {
    pub fn take_from(stored: &mut BTreeMap<String, u64>, table: TableId, name: &str) -> Self {
        let stored = StoredNumbers::take_from(stored, format!("{} {name} ", table.0));
        let mut numbers = stored.committed.iter().copied();
        let [position, reading_micros, rows, other_records, ended, due, unsent_rows, task_run] =
            std::array::from_fn(|_| numbers.next().unwrap_or(0));
        Self {
            starts: numbers.collect(),
            stored,
            position,
            reading_micros,
            rows,
            other_records,
            has_ended: ended > 0,
            sure_rows: 0,
            is_reading: false,
            is_due: due > 0,
            unsent_rows,
            task_run,
        }
    }

    pub fn take_uncommitted(&mut self) -> Vec<(String, u64)> {
        let Self { position, reading_micros, rows, other_records, has_ended, is_due, unsent_rows, task_run, .. } =
            *self;
        let numbers =
            [position, reading_micros, rows, other_records, has_ended.into(), is_due.into(), unsent_rows, task_run];
        self.stored.replace([&numbers, &self.starts[..]].concat())
    }

    pub fn has_begun(&self) -> bool {
        !self.starts.is_empty()
    }

    /// Counts from the next records of the topic's readers on. The last result stands until there is another.
    pub fn begin(&mut self, readers: &[PartitionReader]) {
        let unsent_rows = self.unsent_rows;
        self.end();
        self.unsent_rows = unsent_rows;
        self.starts = readers.iter().map(|reader| reader.taken.next_offset as u64 + 1).collect();
    }

    pub fn end(&mut self) {
        *self = Self { stored: std::mem::take(&mut self.stored), task_run: self.task_run, ..Self::default() };
    }

    pub fn conclude(&mut self, unsent_rows: u64) {
        self.unsent_rows = unsent_rows;
        self.is_due = false;
        if unsent_rows == 0 {
            self.end();
        }
    }

    /// Whether this is a row of its snapshot.
    pub fn has(&self, stamp: &RecordStamp) -> bool {
        stamp.version.is_snapshot && stamp.is_of_one_read && self.rows > 0 && stamp.version.position == self.position
    }

    /// Whether this row of a snapshot is not of the one that it had last.
    pub fn is_of_another_snapshot(&self, stamp: &RecordStamp, task_run: u64) -> bool {
        let has_restarted = self.task_run != 0 && self.task_run != task_run;
        let longest_micros = if has_restarted { OUTAGE_MICROS } else { CHUNK_INTERVAL_MICROS };
        match stamp.is_of_one_read {
            true => !self.has(stamp),
            false => read_at_micros(&stamp.version).abs_diff(self.reading_micros) > longest_micros,
        }
    }

    /// Whether all its keys can be told apart.
    pub fn is_small(&self) -> bool {
        self.records() <= MAX_KEYS
    }

    pub fn can_be_read_back(&self) -> bool {
        self.other_records <= MAX_KEYS
    }

    /// Whether it must be counted before this record is taken, since it will be dear or impossible afterwards.
    pub fn is_due_before(&self, stamp: &RecordStamp) -> bool {
        self.is_due
            && !self.has(stamp)
            && (self.other_records == MAX_KEYS || (self.other_records == 0 && !self.is_small()))
    }

    /// A count in the middle of a snapshot would say nothing.
    pub fn is_ready(&self) -> bool {
        self.is_due && (self.has_ended || self.other_records > 0)
    }

    /// A row or a delete has been written.
    pub fn note(&mut self, stamp: &RecordStamp) {
        let version = &stamp.version;
        if !self.has_begun() {
            return;
        }
        if version.is_snapshot && stamp.is_of_one_read {
            self.sure_rows = if self.is_reading && self.has(stamp) { self.sure_rows + 1 } else { 1 };
            self.is_reading = !stamp.ends_snapshot;
        } else if stamp.kind != RecordKind::Upsert {
            self.sure_rows = self.sure_rows.saturating_sub(1);
        }
        if version.is_snapshot && !self.has(stamp) {
            self.reading_micros = read_at_micros(version);
        }
        if self.has(stamp) {
            self.rows += 1;
        } else if version.is_snapshot && stamp.is_of_one_read {
            self.position = version.position;
            self.other_records += std::mem::replace(&mut self.rows, 1);
        } else {
            self.other_records += 1;
        }
        self.has_ended |= stamp.ends_snapshot;
        self.is_due |= version.is_snapshot;
        // A delete comes after a snapshot that lacks its row only if it was made before that was read.
        let micros_after_reading = version.changed_at_micros.saturating_sub(self.reading_micros);
        if stamp.kind == RecordKind::Delete && micros_after_reading <= SLOW_READING_MICROS && self.can_be_read_back() {
            self.is_due = true;
            self.unsent_rows = self.unsent_rows.saturating_sub((micros_after_reading <= READING_MICROS).into());
        }
    }

    /// No more of the table's rows than this have had a record.
    pub fn records(&self) -> u64 {
        self.rows + self.other_records
    }

    /// How many of the table's rows have had a record with the values of these columns, if that can be told.
    pub async fn sent_rows(
        &self,
        cluster: &mut KafkaCluster,
        table: &OriginTable,
        records: &mut TopicReader,
        readers: &[PartitionReader],
        columns: &[usize],
    ) -> Result<Option<u64>> {
        let start = |reader: &PartitionReader| self.starts.get(reader.number as usize).map_or(0, |&it| it as i64 - 1);
        let earliest = cluster.offsets_at(&table.topic.name, EARLIEST).await?;
        let is_kept = readers.iter().all(|reader| earliest[&reader.number] <= start(reader));
        if self.other_records == 0 && !(self.is_small() && is_kept) {
            return Ok(Some(self.rows));
        }
        // A column stays in doubt for the rows whose records are gone, since a new snapshot ends that.
        if !self.can_be_read_back() || (!is_kept && columns.is_empty()) {
            return Ok(None);
        }
        let ranges = || readers.iter().map(|it| RecordRange::new(it.number, start(it)..it.taken.next_offset)).collect();
        let is_only_counted = |stamp: &RecordStamp| self.has(stamp) && !self.is_small();
        let mut latest = HashMap::<u64, (ChangeVersion, RecordKind)>::new();
        let mut rows = 0;
        let keep_latest = |_, record: &KafkaRecord| {
            let stamp = records.stamp(record);
            let lacks_value = !columns.is_empty()
                && match records.read(record, &stamp.version) {
                    Ok(TopicChange::Upsert(row)) => columns.iter().any(|&column| row[column] == SentValue::Unchanged),
                    _ => false,
                };
            match (stamp.kind, stamp.key) {
                _ if lacks_value || is_only_counted(&stamp) => {}
                (RecordKind::Upsert | RecordKind::Delete, Some(key))
                    if latest.get(&key).is_none_or(|(last, _)| supersedes(&stamp.version, last)) =>
                {
                    latest.insert(key, (stamp.version, stamp.kind));
                }
                (RecordKind::Upsert, None) => rows += 1,
                _ => {}
            }
            ControlFlow::Continue(())
        };
        samples::visit(cluster, table, ranges(), keep_latest).await?;
        if !self.is_small() {
            let count_unchanged = |_, record: &KafkaRecord| {
                let stamp = records.stamp(record);
                rows += u64::from(is_only_counted(&stamp) && stamp.key.is_none_or(|key| !latest.contains_key(&key)));
                ControlFlow::Continue(())
            };
            samples::visit(cluster, table, ranges(), count_unchanged).await?;
        }
        rows += latest.values().filter(|(_, kind)| *kind == RecordKind::Upsert).count() as u64;
        Ok(Some(if is_kept { rows } else { rows.max(self.sure_rows) }))
    }
}

/// A snapshot's position does not tell which changes it has, but all that were sent before it are in it.
fn supersedes(next: &ChangeVersion, last: &ChangeVersion) -> bool {
    match next.is_snapshot || last.is_snapshot {
        true => next.sent_at_micros >= last.sent_at_micros,
        false => compare_at_best(next, last) != Ordering::Less,
    }
}
