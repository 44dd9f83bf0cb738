//! What a follower does with one record, once it is that one's turn.

use std::ops::ControlFlow;

use futures::FutureExt;
use silt_core::Result;
use silt_core::catalog::MirrorState;

use super::order::TurnReason;
use super::{FollowedTopic, FollowerEnding, TopicFollower, Turn};
use crate::changes::SentChange;
use crate::kafka::batches::KafkaRecord;
use crate::kafka::envelope::TopicChange;
use crate::kafka::partition::PartitionReader;
use crate::kafka::repeats::{PartitionTail, RecordVerdict};
use crate::kafka::stamp::{RecordKind, RecordStamp};
use crate::kafka::{lookups, samples};
use crate::postgres::pgoutput::SentValue;
use crate::run::cannot_follow;

impl TopicFollower<'_> {
    /// Returns the stamp of the reader's next record, which is blamed for any error.
    fn suspect_first(&mut self, index: usize) -> RecordStamp {
        let reader = &mut self.readers[index];
        let (&KafkaRecord { offset, .. }, &stamp) = reader.first().expect("a record is stamped before its turn");
        reader.tried = offset + 1;
        self.suspect = Some((index, offset));
        stamp
    }

    pub(super) async fn take_turn(&mut self, index: usize, reason: TurnReason) -> Result<Turn> {
        let PartitionReader { place, tried, .. } = self.readers[index];
        let stamp = self.suspect_first(index);
        if self.topics[place].starts.leave_out(&self.readers[index]) {
            self.readers[index].advance();
            return Ok(Turn::Done);
        }
        let task_run = self.readers[index].first().and_then(|(record, _)| record.task_run);
        self.log_ends.note_task_run(task_run, &stamp.version);
        let verdict = match self.topics[place].taken.judge(&self.readers[index], &stamp)? {
            RecordVerdict::New if self.log_ends.has_gone_back(&stamp) => {
                RecordVerdict::Reset { has_lost_nothing: false }
            }
            verdict => verdict,
        };
        if verdict == RecordVerdict::New && reason == TurnReason::SentLate {
            let arrived_at = self.readers[index].first().map(|(record, _)| record.arrival.at);
            if self.uncover(index, stamp.version.sent_at_micros, |at| Some(at.instant) > arrived_at).boxed().await? {
                self.readers[index].tried = tried;
                self.suspect = None;
                return Ok(Turn::Uncovered);
            }
        }
        let at_micros = stamp.version.changed_at_micros;
        match verdict {
            RecordVerdict::New | RecordVerdict::SnapshotRestarts
                if stamp.version.is_snapshot && stamp.is_of_one_read =>
            {
                return self.take_row_of_reading(index, &stamp, verdict != RecordVerdict::New).await;
            }
            RecordVerdict::New
                if !self.readers[index].is_copying
                    && let Some(reading) = self.replayed_reading(place, &stamp)
                    && !self.topics[place].taken.follows_replay(&stamp.version) =>
            {
                return self.ask_about_replay(index, reading).boxed().await.map(Turn::Ends);
            }
            RecordVerdict::New if let Some(half) = self.half_of(index) => {
                return match self.meet(index, half).boxed().await? {
                    Turn::Waits if reason != TurnReason::Forsaken => {
                        self.readers[index].tried = tried;
                        self.suspect = None;
                        self.waiting.0.entry(index).or_insert(half);
                        Ok(Turn::Waits)
                    }
                    Turn::Waits if self.may_lack_partition(index).boxed().await? => {
                        Ok(Turn::Ends(FollowerEnding::Outdated))
                    }
                    Turn::Waits => self.take(index).boxed().await,
                    turn => Ok(turn),
                };
            }
            RecordVerdict::New | RecordVerdict::SnapshotRestarts => return self.take(index).await,
            RecordVerdict::Outdated if self.shows_overtaken_ddl(index, &stamp) => {
                return self.skip_record(index).boxed().await;
            }
            RecordVerdict::Outdated => self.readers[index].advance(),
            RecordVerdict::NeedsRecall => self.recall(place).boxed().await?,
            RecordVerdict::NeedsLookup => self.look_up(place, &stamp).boxed().await?,
            RecordVerdict::LateTruncate => {
                return self.copy_for_late_truncate(index, &stamp).boxed().await.map(Turn::Ends);
            }
            // MySQL's times are whole seconds, so they may not tell the two logs apart.
            RecordVerdict::Reset { .. }
                if self.applier.run.source.tables[place].origin.topic.resets_at_micros.contains(&at_micros) =>
            {
                self.topics[place].taken.forget(stamp.version.log)
            }
            RecordVerdict::Reset { has_lost_nothing: true } => {
                self.commit().boxed().await?;
                return Ok(Turn::Ends(FollowerEnding::Reset { place, at_micros }));
            }
            RecordVerdict::Reset { .. } => return self.ask_about_rewind(index).boxed().await.map(Turn::Ends),
        }
        Ok(Turn::Done)
    }

    async fn recall(&mut self, place: usize) -> Result<()> {
        let FollowedTopic { records, taken, readers, has_positions, .. } = &mut self.topics[place];
        let readers = &self.readers[readers.clone()];
        let ranges = samples::tails(readers, taken.records_to_recall());
        let mut tails = Vec::from_iter(ranges.iter().map(|range| PartitionTail {
            partition: range.partition,
            is_whole: false,
            stamps: Vec::new(),
        }));
        let keep_stamp = |at: usize, record: &KafkaRecord| {
            tails[at].is_whole |= record.offset == 0;
            let stamp = records.stamp(record);
            if !readers[at].passes_over(record.offset, &stamp, *has_positions) {
                tails[at].stamps.push(stamp);
            }
            ControlFlow::Continue(())
        };
        samples::visit(&mut self.cluster, &self.applier.run.source.tables[place].origin, ranges, keep_stamp).await?;
        taken.recall(tails);
        Ok(())
    }

    async fn look_up(&mut self, place: usize, next: &RecordStamp) -> Result<()> {
        let FollowedTopic { records, taken, readers, .. } = &mut self.topics[place];
        let (table, readers) = (&self.applier.run.source.tables[place].origin, &self.readers[readers.clone()]);
        let found = lookups::find_keys(&mut self.cluster, table, records, readers, taken, next).await?;
        taken.learn(found);
        Ok(())
    }

    pub(super) fn read_first(&mut self, index: usize) -> Result<TopicChange> {
        self.suspect_first(index);
        let reader = &self.readers[index];
        let (record, stamp) = reader.first().expect("it has just been seen");
        let topic = &mut self.topics[reader.place];
        match topic.records.read(record, &stamp.version)? {
            TopicChange::Upsert(row)
                if record.offset < reader.taken.thinned_until && row.contains(&SentValue::Unchanged) =>
            {
                Err(cannot_follow(format!(
                    "it lacks a large value, which a record that compaction has removed may have changed. Give the table \
                     REPLICA IDENTITY FULL, {}",
                    reader.remedy()
                )))
            }
            TopicChange::Upsert(mut row) => {
                topic.true_nulls.confirm(reader.number, record.offset, &mut row);
                Ok(TopicChange::Upsert(row))
            }
            change => Ok(change),
        }
    }

    /// Moves past a record that has been written.
    pub(super) fn pass(&mut self, index: usize) {
        let PartitionReader { place, number, stamp, .. } = self.readers[index];
        let stamp = stamp.expect("it has been read");
        if matches!(stamp.kind, RecordKind::Upsert | RecordKind::Delete) {
            self.note_replay(index, &stamp);
        }
        self.topics[place].taken.note(number, &stamp);
        self.log_ends.note(&stamp.version, Some(stamp.connector));
        if self.log_ends.has_namesakes {
            self.topics[place].taken.note_namesakes();
        }
        self.readers[index].advance();
    }

    pub(super) async fn take(&mut self, index: usize) -> Result<Turn> {
        let place = self.readers[index].place;
        let change = self.read_first(index)?;
        let stamp = self.readers[index].stamp.expect("it has been read");
        let columns = self.topics[place].records.sent_columns.clone();
        let has_columns =
            stamp.kind != RecordKind::Tombstone && matches!(change, TopicChange::Upsert(_) | TopicChange::Delete(_));
        let usual_mark = self.usual_mark(index, &columns);
        if has_columns
            && usual_mark.is_none()
            && let Some(ending) = self.follow_columns(index, &columns, None).boxed().await?
        {
            return Ok(Turn::Ends(ending));
        }
        match change {
            TopicChange::Upsert(row) => {
                let change = match usual_mark.filter(|_| !row.contains(&SentValue::Unchanged)) {
                    Some(mark) => SentChange::new(None, Some(row)).marked(mark),
                    None => self.marking(index, &columns, None, &row).boxed().await?.change(None, row),
                };
                self.write(place, change).await?;
            }
            TopicChange::Delete(key) => {
                self.check_delete(index, None).await?;
                self.write(place, SentChange::new(Some(key), None)).await?;
            }
            TopicChange::Truncate if let Some(ending) = self.take_truncate(index, &stamp).boxed().await? => {
                return Ok(Turn::Ends(ending));
            }
            TopicChange::Outgrown(declared) => return self.grow(index, declared).boxed().await,
            TopicChange::Truncate | TopicChange::Nothing => {}
        }
        self.pass(index);
        Ok(Turn::Done)
    }

    pub(super) async fn write(&mut self, place: usize, change: SentChange) -> Result<()> {
        let size = |value: &SentValue| 8 + value.text_bytes();
        let bytes: usize = change.old.iter().chain(&change.new).flatten().map(size).sum();
        self.open_changes += 1;
        self.open_bytes += bytes as u64;
        self.copied_rows += u64::from(self.applier.run.source.tables[place].state != MirrorState::Following);
        self.applier.change(place, change, bytes).await
    }
}
