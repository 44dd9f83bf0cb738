//! The changes that follow a blocking snapshot, though they were made before it was read.
//!
//! ```text
//! the database   n = 1   n = 2   the reading   n = 3
//! the topic                      n = 2   n = 1   n = 2   n = 3
//! ```
//!
//! They cannot be dropped: the snapshot may lack their keys, and a commit becomes visible some time after its own time. So this
//! *replay* goes into one commit, which leaves each row as the snapshot had it.

use std::time::Duration;

use tokio::time::Instant;

use super::TopicFollower;
use crate::kafka::stamp::{RecordStamp, sort_key};
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::shards;

/// Only a later change tells that a replay is over, and an idle table has none.
const PATIENCE: Duration = Duration::from_secs(10);

impl TopicFollower<'_> {
    /// The reader's next record, a row or a delete, has been written.
    pub(super) fn note_replay(&mut self, index: usize, stamp: &RecordStamp) {
        let reader = &self.readers[index];
        let is_replayed = !reader.is_copying
            && (self.topics[reader.place].taken.is_replayed(&stamp.version) || self.returns_late(reader.place, stamp));
        self.topics[reader.place].replay_deadline = is_replayed.then(|| Instant::now() + PATIENCE);
    }

    /// Whether this change may have been [put off](crate::kafka::rewinds) while a later snapshot's rows were taken.
    fn returns_late(&self, place: usize, RecordStamp { version, .. }: &RecordStamp) -> bool {
        let topic = &self.topics[place];
        let mut put_off = self.readers[topic.readers.clone()].iter().map(|reader| reader.taken.put_off);
        !version.is_snapshot
            && topic.taken.has_snapshot_after(version)
            && put_off.any(|it| it.log == version.log && sort_key(version) <= it.latest)
    }

    /// Until when the open transaction waits for the rest of a replay, if it does.
    pub(super) fn replay_deadline(&self) -> Option<Instant> {
        let deadline = self.topics.iter().filter_map(|topic| topic.replay_deadline).max()?;
        (deadline > Instant::now() && self.open_bytes < shards::room_bytes(self.applier.run) / 2).then_some(deadline)
    }

    /// A replayed change of key takes its large values from the old key, which the snapshot may have given to another row.
    pub(super) fn doubt_moved_values(&mut self, place: usize, stamp: &RecordStamp, new: &SentRow) {
        if self.topics[place].taken.may_be_replayed(&stamp.version) || self.returns_late(place, stamp) {
            let topic = &mut self.topics[place];
            for (column, _) in new.iter().enumerate().filter(|(_, value)| **value == SentValue::Unchanged) {
                topic.columns.suspect_older_rows(stamp, column);
                // This very row is in doubt, so its record must not count.
                topic.since_doubt.begin(&self.readers[topic.readers.clone()]);
            }
        }
    }
}
