//! What a snapshot means to a table that has taken other records: whether it begins anew, and which changes it may have had already.

use silt_core::catalog::ChangeVersion;

use super::{LATER_SNAPSHOTS, Mark, RecordVerdict, SNAPSHOT_ENDS, SNAPSHOTS, TRUNCATES, TakenChanges};
use crate::kafka::stamp::{READING_MICROS, RecordStamp, SLOW_READING_MICROS, is_postgres, precedes, read_at_micros};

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

    /// Whether this may be the first row of a snapshot that Debezium makes because it has no position, or cannot go on from it.
    pub fn may_begin_anew(&self, stamp: &RecordStamp, is_of_new_task_run: bool) -> bool {
        let has_changes = self.latest_micros.contains_key(&stamp.version.log);
        let lacks_position = if is_postgres(&stamp.version) { stamp.is_understated } else { !has_changes };
        // Kafka may have deleted the earlier snapshot before the upgrade.
        let follows_unknown_one = self.may_have_older_rows && self.marks_of(SNAPSHOTS).next().is_none();
        stamp.is_of_one_read
            && (is_of_new_task_run
                || (stamp.is_understated && follows_unknown_one)
                || (lacks_position && self.marks_of(SNAPSHOTS).any(|earlier| precedes(earlier, &stamp.version))))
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

    pub(super) fn note_reading(&mut self, stamp: &RecordStamp) {
        let row = &stamp.version;
        let of = (LATER_SNAPSHOTS, row.log);
        // The first transaction after a first snapshot may have a lower position, and so be taken before some of its rows.
        let is_overtaken =
            || stamp.is_understated && self.marks_in(row.log).all(|mark| mark.sent_at_micros > row.sent_at_micros);
        let is_later = self.marks.contains_key(&of)
            || (self.latest_micros.contains_key(&row.log) && !is_overtaken())
            || self.mark(SNAPSHOTS, row.log).is_some_and(|earlier| earlier.position != row.position);
        if is_later && row.log != 0 && read_at_micros(row) > 0 {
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

    /// Whether this is a change that an earlier snapshot is likely to have had already.
    pub fn is_replayed(&self, version: &ChangeVersion) -> bool {
        let reading = self.reading_before(version);
        reading.is_some_and(|it| version.changed_at_micros <= it.latest_micros.saturating_add(READING_MICROS))
    }

    /// A snapshot has the time at which its transaction began. If Debezium stalled then, only its first row shows that it had read.
    pub fn may_be_replayed(&self, version: &ChangeVersion) -> bool {
        let first_row_micros =
            |it: &Mark| it.version.sent_at_micros.min(it.latest_micros.saturating_add(SLOW_READING_MICROS));
        self.is_replayed(version)
            || self.reading_before(version).is_some_and(|it| version.changed_at_micros <= first_row_micros(it))
    }

    /// If so, the table may already have what this change does.
    pub fn has_snapshot_after(&self, version: &ChangeVersion) -> bool {
        self.may_be_replayed(version) || self.marks_of(SNAPSHOTS).any(|snapshot| precedes(version, snapshot))
    }
}
