//! A snapshot of one reading, from a sender that has rows already.
//!
//! Debezium sends the same records when it has lost its position, and so some deletes, as when a signal asks it for some of the rows.
//! An operator says which it is. An incremental snapshot is only more changes.

use std::ops::ControlFlow;

use futures::FutureExt;
use silt_core::Result;
use silt_core::catalog::{
    ChangeVersion, GivenAnswer, OriginTopic, QuestionKind, SnapshotReading, TopicAnswer, TopicQuestion, UnmarkedRows,
};

use super::questions::Meaning;
use super::{FollowedTopic, TopicFollower, Turn};
use crate::kafka::batches::KafkaRecord;
use crate::kafka::partition::PartitionReader;
use crate::kafka::samples;
use crate::kafka::stamp::{RecordKind, RecordStamp, is_postgres};

/// So many of a table's first rows may have gone between two tries at its snapshot.
const EARLY_OFFSETS: i64 = 1000;

/// The first rows of the snapshots that an operator has declared whole. Nothing that their connectors sent before them counts.
pub(super) struct FreshStarts(Vec<TopicQuestion>);

impl FreshStarts {
    pub fn of(topic: &OriginTopic) -> Self {
        let whole = topic
            .answers
            .iter()
            .filter(|it| (it.question.kind, it.answer) == (QuestionKind::Snapshot, TopicAnswer::Recopy));
        Self(whole.map(|it| it.question.clone()).collect())
    }

    pub fn has_any(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn first_rows(&self) -> impl Iterator<Item = &ChangeVersion> {
        self.0.iter().map(|it| &it.version)
    }

    /// Whether the reader's next record is from before one of them.
    pub fn leave_out(&self, reader: &PartitionReader) -> bool {
        self.0.iter().any(|start| {
            let Some((record, RecordStamp { kind, version, connector, .. })) = reader.first() else { return false };
            let is_earlier = version.sent_at_micros < start.version.sent_at_micros
                || (reader.number == start.partition && record.offset < start.offset);
            !matches!(kind, RecordKind::Tombstone | RecordKind::Unreadable)
                && start.connector == *connector
                && is_earlier
                && !is_same_reading(version, &start.version)
        })
    }
}

fn is_same_reading(row: &ChangeVersion, other: &ChangeVersion) -> bool {
    row.is_snapshot && row.log != 0 && (row.log, row.position) == (other.log, other.position)
}

/// A row of an earlier try may be late.
fn is_after(row: &ChangeVersion, reading: &SnapshotReading) -> bool {
    match row.log {
        0 => reading.ended_at_micros.is_some_and(|end| end < row.sent_at_micros),
        _ => !is_same_reading(row, &reading.first_row) && row.sent_at_micros >= reading.first_row.sent_at_micros,
    }
}

impl TopicFollower<'_> {
    /// `may_restart` is whether the only records so far are of a first snapshot that has not ended.
    pub(super) async fn take_row_of_reading(
        &mut self,
        index: usize,
        stamp: &RecordStamp,
        may_restart: bool,
    ) -> Result<Turn> {
        let place = self.readers[index].place;
        let known = self.topics[place].senders.progress(stamp.table).reading.filter(|it| !is_after(&stamp.version, it));
        let mut reading = match known {
            Some(reading) => reading,
            None => match self.begin_reading(index, stamp, may_restart).boxed().await? {
                ControlFlow::Continue(reading) => reading,
                ControlFlow::Break(turn) => return Ok(turn),
            },
        };
        if stamp.ends_snapshot {
            reading.ended_at_micros = Some(stamp.version.sent_at_micros);
            // The other partitions may still have rows of it.
            for reader in self.readers[self.topics[place].readers.clone()].iter_mut().filter(|it| it.is_copying) {
                reader.backlog_end = reader.backlog_end.max(reader.fetched.next_offset);
            }
        }
        let topic = &mut self.topics[place];
        if known != Some(reading) {
            topic.senders.progress_mut(stamp.table).reading = Some(reading);
        }
        if reading.is_skipped {
            return self.skip_record(index).boxed().await;
        }
        if reading.may_be_blocking {
            topic.taken.note_reading(&stamp.version);
        }
        self.take(index).await
    }

    async fn begin_reading(
        &mut self,
        index: usize,
        stamp: &RecordStamp,
        may_restart: bool,
    ) -> Result<ControlFlow<Turn, SnapshotReading>> {
        let (place, row) = (self.readers[index].place, &stamp.version);
        let FollowedTopic { senders, taken, .. } = &self.topics[place];
        let progress = senders.progress(stamp.table);
        let is_upgraded = senders.stored().unmarked == UnmarkedRows::Upgraded;
        // The first transaction after a first snapshot may be taken before some of its rows.
        let has_rows = (is_upgraded || progress.first_sent_micros.is_some_and(|at| at <= row.sent_at_micros))
            && !(is_upgraded && progress.reading.is_none() && taken.continues_snapshot(row));
        let asked = self.question(index, QuestionKind::Snapshot);
        let is_same = |it: &GivenAnswer| it.question == asked || is_same_reading(row, &it.question.version);
        let answer = self.answer(place, asked.kind, is_same).map(|it| it.answer);
        // Kafka may have deleted them. Debezium knows no commit of PostgreSQL before its first snapshot.
        let is_earlier = |it: &ChangeVersion| it.sent_at_micros < row.sent_at_micros && !is_same_reading(it, row);
        let follows_changes = match is_postgres(row) {
            true => !stamp.is_understated,
            false => {
                senders.sender(stamp.table).is_some_and(|it| !it.columns.is_empty() && is_earlier(&it.since.version))
            }
        };
        let mut reading = SnapshotReading {
            first_row: *row,
            ended_at_micros: None,
            is_skipped: answer == Some(TopicAnswer::SkipSnapshot),
            may_be_blocking: answer.is_some() || follows_changes,
        };
        if has_rows && answer == Some(TopicAnswer::Recopy) {
            self.remove_rows_of(place, stamp.table, false).await?;
        } else if has_rows && answer.is_none() {
            if !(may_restart && self.starts_over(index).await?) {
                let choices = [
                    ("If no change has been lost", Meaning::Answer(TopicAnswer::SkipSnapshot)),
                    (
                        "If no delete has been lost, and its rows are wanted",
                        Meaning::Answer(TopicAnswer::MergeSnapshot),
                    ),
                    ("If it has every row that this connector has for the topic", Meaning::Answer(TopicAnswer::Recopy)),
                ];
                let what = "another snapshot begins. Debezium may have lost its position and some deletes, or been asked for only some rows";
                return Ok(ControlFlow::Break(Turn::Ends(self.ask(index, asked, what, &choices).await?)));
            }
            self.remove_rows_of(place, stamp.table, true).await?;
            reading.may_be_blocking = false;
        }
        Ok(ControlFlow::Continue(reading))
    }

    /// Whether the reader's next row was among the first of an earlier try at the snapshot, of which no record has been missed.
    /// A filter can make a new try go on from where the last one ended, and then it brings none of the earlier rows.
    async fn starts_over(&mut self, index: usize) -> Result<bool> {
        let reader = &self.readers[index];
        let FollowedTopic { records, readers, .. } = &mut self.topics[reader.place];
        if self.readers[readers.clone()].iter().any(|it| it.taken.holes_until > 0) {
            return Ok(false);
        }
        let mut is_early = false;
        let find = |_, record: &KafkaRecord| {
            is_early |= reader.stamp.is_some_and(|next| next.key == records.stamp(record).key);
            ControlFlow::Continue(())
        };
        let first = samples::RecordRange::new(reader.number, 0..(reader.taken.next_offset / 2).min(EARLY_OFFSETS));
        samples::visit(&mut self.cluster, &self.applier.run.source.tables[reader.place].origin, vec![first], find)
            .await?;
        Ok(is_early)
    }

    /// Whether the table's copy is of a snapshot that Debezium is still sending. Compaction may have replaced its last row by a change.
    pub(super) fn awaits_end_of_snapshot(&self, place: usize) -> bool {
        let FollowedTopic { starts, senders, taken, .. } = &self.topics[place];
        let mut readings = senders.stored().senders.iter().filter_map(|it| it.taken.reading);
        starts.has_any()
            && readings.any(|it| {
                it.ended_at_micros.is_none()
                    && starts.0.iter().any(|start| is_same_reading(&it.first_row, &start.version))
                    && taken.latest_changes().all(|change| change.sent_at_micros <= it.first_row.sent_at_micros)
            })
    }
}
