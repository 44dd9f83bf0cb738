//! What a snapshot means to a table that has taken other records: whether it begins anew, and which changes it may have had already.

use silt_core::catalog::ChangeVersion;

use super::{
    INCREMENTAL_ROWS, LATER_SNAPSHOTS, Mark, RecordVerdict, SNAPSHOT_ENDS, SNAPSHOTS, TRUNCATES, TakenChanges,
};
use crate::kafka::partition::PartitionReader;
use crate::kafka::stamp::{READING_MICROS, RecordStamp, SLOW_READING_MICROS, precedes, read_at_micros};

/// A snapshot has the time at which its transaction began. If Debezium stalled then, only its first row shows that it had read.
fn read_by_micros(reading: &Mark) -> u64 {
    let first_row_micros =
        reading.version.sent_at_micros.min(reading.latest_micros.saturating_add(SLOW_READING_MICROS));
    first_row_micros.max(reading.latest_micros.saturating_add(READING_MICROS))
}

impl TakenChanges {
    /// A snapshot that a signal asks for looks the same, and may have only some of the rows. So the earlier one must be unfinished.
    pub(super) fn restarts_snapshot(&self, stamp: &RecordStamp) -> bool {
        stamp.is_of_one_read
            && !self.marks.contains_key(&(SNAPSHOT_ENDS, 0))
            && self.has_all_rows
            && self.marks.range((TRUNCATES, 0)..).next().is_none()
            && !self.has_other_tables(stamp)
            && self.marks_of(SNAPSHOTS).any(|earlier| precedes(earlier, &stamp.version))
    }

    /// Whether this is a row of the last snapshot so far.
    pub fn continues_snapshot(&self, row: &ChangeVersion) -> bool {
        self.mark(SNAPSHOTS, row.log).is_some_and(|last| last.position == row.position)
    }

    /// Connect's producer may send a batch twice. The changes in it are dropped as repeats, so the rows before them must be too.
    pub(super) fn judge_snapshot_row(
        &self,
        key: u64,
        version: &ChangeVersion,
        own: Option<&ChangeVersion>,
    ) -> RecordVerdict {
        let was_sent_later = |it: &ChangeVersion| it.log == version.log && it.sent_at_micros > version.sent_at_micros;
        match self.recent.get(key) {
            Some(last) if was_sent_later(last) => RecordVerdict::Outdated,
            None if self.may_recall && !self.recent.has_forgotten && own.is_some_and(was_sent_later) => {
                RecordVerdict::NeedsRecall
            }
            _ => RecordVerdict::New,
        }
    }

    pub(super) fn note_incremental_row(&mut self, RecordStamp { key, version, is_of_one_read, .. }: &RecordStamp) {
        let Some(key) =
            key.filter(|_| version.is_snapshot && !is_of_one_read && version.log != 0 && self.partitions > 1)
        else {
            return;
        };
        self.recent_rows.insert(key, version.sent_at_micros, self.recent.capacity);
        let last_micros = &mut self.marks.entry((INCREMENTAL_ROWS, version.log)).or_default().latest_micros;
        *last_micros = version.sent_at_micros.max(*last_micros);
        self.uncommitted.insert((INCREMENTAL_ROWS, version.log));
    }

    /// A row of an incremental snapshot has every change that Debezium sent before it. If its key has moved to another partition,
    /// such a change may come after it. Half of a change of key is still needed for the other half.
    pub(super) fn judge_beside_rows(
        &self,
        key: u64,
        change: &ChangeVersion,
        reader: &PartitionReader,
    ) -> Option<RecordVerdict> {
        self.marks.get(&(INCREMENTAL_ROWS, change.log)).filter(|last| change.sent_at_micros < last.latest_micros)?;
        reader.first().filter(|(record, _)| record.half.is_none())?;
        match self.recent_rows.sent_at_micros(key) {
            Some(row_micros) => (change.sent_at_micros < row_micros).then_some(RecordVerdict::Outdated),
            None => (self.may_recall && !self.recent.has_forgotten).then_some(RecordVerdict::NeedsRecall),
        }
    }

    /// This row of a snapshot that may be a blocking one has been written.
    pub fn note_reading(&mut self, row: &ChangeVersion) {
        let of = (LATER_SNAPSHOTS, row.log);
        if row.log != 0 && read_at_micros(row) > 0 {
            let reading = self.marks.entry(of).or_default();
            if reading.latest_micros != read_at_micros(row) {
                reading.version.sent_at_micros = row.sent_at_micros;
            }
            reading.latest_micros = read_at_micros(row);
            self.uncommitted.insert(of);
        }
    }

    fn reading_before(&self, change: &ChangeVersion) -> Option<&Mark> {
        self.marks.get(&(LATER_SNAPSHOTS, change.log)).filter(|_| !change.is_snapshot)
    }

    /// Whether this is a change that an earlier snapshot may have had already.
    fn may_be_replayed(&self, version: &ChangeVersion) -> bool {
        self.reading_before(version).is_some_and(|reading| version.changed_at_micros <= read_by_micros(reading))
    }

    /// The same for the snapshot that begins with this row, if none of that has been taken yet.
    pub fn may_be_replayed_early(&self, change: &ChangeVersion, first_row: &ChangeVersion) -> bool {
        let coming = Mark { version: *first_row, latest_micros: read_at_micros(first_row) };
        change.log != 0
            && change.log == first_row.log
            && !change.is_snapshot
            && change.changed_at_micros <= read_by_micros(&coming)
            && self.reading_before(change).map_or(0, |it| it.latest_micros) < coming.latest_micros
    }

    /// Whether the partition has had a change that was made after its log's last snapshot had been read.
    pub fn is_past_replay(&self, partition: i32, log: u32) -> bool {
        self.marks.get(&(partition, log)).is_some_and(|mark| {
            self.marks.get(&(LATER_SNAPSHOTS, log)).is_none_or(|reading| {
                read_by_micros(reading) < mark.latest_micros
                    && reading.version.sent_at_micros <= mark.version.sent_at_micros
            })
        })
    }

    /// The last changes of all such partitions.
    fn marks_past_replay(&self, log: u32) -> impl Iterator<Item = &ChangeVersion> {
        let marks = self.marks.range((0, 0)..);
        marks.filter(move |(of, _)| of.1 == log && self.is_past_replay(of.0, log)).map(|(_, mark)| &mark.version)
    }

    /// Whether it was committed after a change that the snapshot cannot have had. Its own time may be earlier: MySQL gives that of
    /// the statement's start, and PostgreSQL reads its clock before it logs a commit. A position may be too low, so Connect must agree.
    pub fn follows_replay(&self, change: &ChangeVersion) -> bool {
        self.marks_past_replay(change.log).any(|it| !precedes(change, it) && it.sent_at_micros <= change.sent_at_micros)
    }

    /// For each log that may have had a blocking snapshot, the last row of a snapshot and the last change of each partition.
    pub fn records_since_readings(&self) -> impl Iterator<Item = &ChangeVersion> {
        let lasts = self.marks_of(SNAPSHOTS).chain(self.latest_changes());
        lasts.filter(|it| self.marks.contains_key(&(LATER_SNAPSHOTS, it.log)))
    }

    /// When the snapshot was read that this change follows, if it may have been made before that.
    pub fn replays_reading_of(&self, change: &ChangeVersion) -> Option<u64> {
        let reading = self.reading_before(change)?;
        self.may_be_replayed(change).then_some(reading.latest_micros)
    }

    /// The last change of a log in which every change since the last snapshot may be older than that, with its partition.
    pub fn unfinished_replays(&self) -> impl Iterator<Item = (i32, &ChangeVersion)> {
        let lasts = self.marks.range((0, 0)..).map(|(&(partition, _), mark)| (partition, &mark.version));
        lasts.filter(|(_, last)| {
            self.reading_before(last).is_some_and(|it| it.version.sent_at_micros <= last.sent_at_micros)
                && self.marks_past_replay(last.log).next().is_none()
        })
    }

    /// If so, the table may already have what this change does.
    pub fn has_snapshot_after(&self, version: &ChangeVersion) -> bool {
        self.may_be_replayed(version) || self.marks_of(SNAPSHOTS).any(|snapshot| precedes(version, snapshot))
    }
}
