//! The changes that follow a blocking snapshot, though they were made before it was read.
//!
//! ```text
//! the database   n = 1   n = 2   the reading   n = 3
//! the topic                      n = 2   n = 1   n = 2   n = 3
//! ```
//!
//! They cannot be dropped: the snapshot may lack their keys, and a commit becomes visible some time after its own time. Only a later
//! change shows that this *replay* is over. So a copy may take it, but is not shown before that change, and a table that is being
//! served stops before it. An operator can say that the table was still, and so that there is no replay.
//!
//! A later change speaks only for its own partition, since the others' records may still be on their way. A copy therefore waits for
//! one in each. An idle partition has none, so silence must do there. If its replay comes after all, the served table stops.
//!
//! Changes that were [put off](crate::kafka::rewinds) may return after an incremental snapshot. They go into one commit.

use std::collections::BTreeMap;
use std::time::Duration;

use silt_core::catalog::{ChangeVersion, QuestionKind, TopicAnswer, TopicQuestion};
use silt_core::{Result, UnixMillis};
use tokio::time::Instant;

use super::questions::Meaning;
use super::{FollowedTopic, FollowerEnding, TopicFollower};
use crate::kafka::repeats::TakenChanges;
use crate::kafka::stamp::{RecordStamp, sort_key};
use crate::shards;

/// Only a later change tells that a replay is over, and an idle table has none.
const PATIENCE: Duration = Duration::from_secs(10);
const FRESH_RECORD_AGE: Duration = Duration::from_secs(60);

/// Whether Debezium has only just sent a record, so that those around it may not have reached the topic yet.
fn is_fresh(sent_at_micros: u64, now: UnixMillis) -> bool {
    u128::from((now.0 * 1000).saturating_sub(sent_at_micros)) < FRESH_RECORD_AGE.as_micros()
}

/// By log, until when a copy waits for more of a replay.
pub(super) struct AwaitedReplays(BTreeMap<u32, UnixMillis>);

impl AwaitedReplays {
    /// A follower may begin in the middle of one.
    pub fn after(taken: &TakenChanges, now: UnixMillis) -> Self {
        let mut awaited = Self(BTreeMap::new());
        for last in taken.records_since_readings().filter(|it| is_fresh(it.sent_at_micros, now)) {
            awaited.prolong(last.log, now);
        }
        awaited
    }

    fn prolong(&mut self, log: u32, now: UnixMillis) {
        self.0.insert(log, UnixMillis(now.0 + PATIENCE.as_millis() as u64));
    }
}

impl TopicFollower<'_> {
    /// The snapshot that this change may be older than, as a question has it.
    fn doubted_reading(&self, place: usize, change: &ChangeVersion) -> Option<ChangeVersion> {
        let changed_at_micros = self.topics[place].taken.replays_reading_of(change)?;
        let reading = ChangeVersion { log: change.log, changed_at_micros, ..ChangeVersion::default() };
        let still = self.answer(place, QuestionKind::Replay, |it| {
            it.answer == TopicAnswer::Still && it.question.version == reading
        });
        still.is_none().then_some(reading)
    }

    /// The same, unless that snapshot had only other senders' rows.
    pub(super) fn replayed_reading(&self, place: usize, stamp: &RecordStamp) -> Option<ChangeVersion> {
        let reading = self.doubted_reading(place, &stamp.version)?;
        self.topics[place].senders.progress(stamp.table).reading.filter(|it| it.may_be_blocking).map(|_| reading)
    }

    /// In a partition that has none of the rows of the snapshot that a copy starts from, a replay may be taken before them.
    pub(super) fn overtakes_start(&self, place: usize, stamp: &RecordStamp) -> bool {
        let FollowedTopic { starts, taken, .. } = &self.topics[place];
        starts.first_rows().any(|row| taken.may_be_replayed_early(&stamp.version, row))
    }

    pub(super) async fn ask_about_replay(&mut self, index: usize, version: ChangeVersion) -> Result<FollowerEnding> {
        let choices = [
            (
                "If the table was still while that was read, or Debezium had only just started",
                Meaning::Answer(TopicAnswer::Still),
            ),
            ("Otherwise wait until the topic has a later change, and run", Meaning::Answer(TopicAnswer::Recopy)),
        ];
        let what = "a change may be older than the snapshot before it, and would then make its row go back";
        self.ask(index, TopicQuestion { version, ..self.question(index, QuestionKind::Replay) }, what, &choices).await
    }

    /// A reader and a snapshot, if the table's copy has ended in what may be a replay.
    pub(super) fn unfinished_replay(&self, place: usize) -> Option<(usize, ChangeVersion)> {
        let topic = &self.topics[place];
        topic.taken.unfinished_replays().find_map(|(partition, last)| {
            let index = topic.readers.clone().find(|&index| self.readers[index].number == partition)?;
            Some((index, self.doubted_reading(place, last)?))
        })
    }

    /// Whether more of it may be about to come. Only a partition's own silence counts, and not the time that the follower was busy.
    pub(super) fn is_amid_replay(&self, place: usize) -> bool {
        let FollowedTopic { awaited_replays, taken, readers, .. } = &self.topics[place];
        let now = self.applier.run.now();
        awaited_replays.0.iter().any(|(&log, &deadline)| {
            self.readers[readers.clone()].iter().any(|reader| {
                !taken.is_past_replay(reader.number, log) && reader.current_at.min(Some(now)) < Some(deadline)
            })
        })
    }

    /// The reader's next record, a row or a delete, has been written.
    pub(super) fn note_replay(&mut self, index: usize, stamp: &RecordStamp) {
        let reader = &self.readers[index];
        if reader.is_copying {
            let (place, now) = (reader.place, self.applier.run.now());
            let is_fresh = is_fresh(stamp.version.sent_at_micros, now);
            let is_fresh_row = is_fresh && stamp.is_of_one_read && self.topics[place].starts.has_any();
            if is_fresh_row || self.replayed_reading(place, stamp).is_some() {
                self.topics[place].awaited_replays.prolong(stamp.version.log, now);
            } else if !is_fresh {
                self.topics[place].awaited_replays.0.remove(&stamp.version.log);
            }
        } else {
            self.topics[reader.place].replay_deadline =
                self.returns_late(reader.place, stamp).then(|| Instant::now() + PATIENCE);
        }
    }

    /// Whether this change may have been put off while a later snapshot's rows were taken.
    pub(super) fn returns_late(&self, place: usize, RecordStamp { version, .. }: &RecordStamp) -> bool {
        let topic = &self.topics[place];
        let mut put_off = self.readers[topic.readers.clone()].iter().map(|reader| reader.taken.put_off);
        !version.is_snapshot
            && topic.taken.has_snapshot_after(version)
            && put_off.any(|it| it.log == version.log && sort_key(version) <= it.latest)
    }

    /// Until when the open transaction waits for the rest of the changes that were put off, if it does.
    pub(super) fn replay_deadline(&self) -> Option<Instant> {
        let deadline = self.topics.iter().filter_map(|topic| topic.replay_deadline).max()?;
        (deadline > Instant::now() && self.open_bytes < shards::room_bytes(self.applier.run) / 2).then_some(deadline)
    }
}
