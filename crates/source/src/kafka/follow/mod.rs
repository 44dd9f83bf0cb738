//! Follows a source's partitions. Each commit has all the records that have arrived since the one before, and the offsets after them.

mod census;
mod order;
mod pairs;
mod replays;
mod warnings;

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use futures::FutureExt;
use silt_core::catalog::{MirrorState, OriginTable, SourceSlot, SourceState};
use silt_core::{Error, Result, UnixMillis};
use silt_log::ddl::SourceEvent;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use self::order::{SEARCH_INTERVAL, TurnReason};
use self::warnings::CHECKED_UPDATES;
use super::batches::KafkaRecord;
use super::cluster::KafkaCluster;
use super::envelope::{TopicChange, TopicReader};
use super::fetches::{BrokerFetches, FetchTerms, SHORT_WAIT_MS};
use super::key_changes::WaitingHalves;
use super::log_ends::LogEnds;
use super::partition::PartitionReader;
use super::position::PartitionPosition;
use super::prepare::TopicMemory;
use super::repeats::{PartitionTail, RecordVerdict, TakenChanges};
use super::rewinds::TopicRewinds;
use super::shapes::{DeclaredColumn, Forerunner};
use super::stamp::{RecordKind, RecordStamp};
use super::suspicions::columns::ColumnSuspicions;
use super::suspicions::snapshots::RowCensus;
use super::{lookups, retyping, samples};
use crate::apply::ChangeApplier;
use crate::changes::SentChange;
use crate::postgres::describe::FoundTable;
use crate::postgres::pgoutput::SentValue;
use crate::run::{SourceRun, cannot_follow, is_lasting};

/// So many of a table's first rows may have gone between two tries at its snapshot.
const EARLY_OFFSETS: i64 = 1000;

/// Why a follower has ended, other than by an error.
pub(super) enum FollowerEnding {
    /// It has reached its limits, the partitions or their leaders have changed, or older rows must be filled in.
    Outdated,
    /// These awaited topics have records now.
    TopicsBegun(Vec<String>),
    /// Only a new copy can make the table into this.
    NeedsCopy { place: usize, table: Box<OriginTable> },
    /// The positions of the table's database have begun anew. If that may have undone changes, the source stops once, and says so.
    Reset { place: usize, at_micros: u64, doubt: Option<String> },
}

/// By the place of the table and the number of the partition.
pub(super) type OffsetLimits = BTreeMap<(usize, i32), i64>;

/// What has come of a reader's turn.
enum Turn {
    /// It has moved, or may try its record again.
    Done,
    /// It has moved, and so has this other reader, which had the other half.
    Met(usize),
    Waits,
    /// Changes have been put off, so other records may now be first.
    Uncovered,
    Ends(FollowerEnding),
}

struct FollowedTopic {
    records: TopicReader,
    taken: TakenChanges,
    columns: ColumnSuspicions,
    /// From the snapshot with which Debezium may have begun anew.
    since_restart: RowCensus,
    /// From the last doubt about a column.
    since_doubt: RowCensus,
    /// See [`TopicMemory::had_rows`].
    had_rows: bool,
    updates_to_check: usize,
    rewinds: TopicRewinds,
    /// Whether its records tell where they stand in their database's log.
    has_positions: bool,
    readers: Range<usize>,
    partitions_counted_at: Option<Instant>,
    /// It is set if its last change is open, and is part of a [replay](replays).
    replay_deadline: Option<Instant>,
}

pub(super) struct TopicFollower<'a> {
    applier: ChangeApplier<'a>,
    cluster: KafkaCluster,
    fetches: BrokerFetches,
    readers: Vec<PartitionReader>,
    /// By the places of their tables.
    topics: Vec<FollowedTopic>,
    waiting: WaitingHalves,
    log_ends: LogEnds,
    /// That of the last commit that was begun. It grows by one for each offset that is passed.
    position: u64,
    changes_per_commit: Option<usize>,
    open_changes: usize,
    open_bytes: u64,
    /// Those of the open changes that belong to a copy.
    copied_rows: u64,
    /// The reader and the offset of the record that is being written.
    suspect: Option<(usize, i64)>,
    /// What [`super::older_rows::lacking_values`] last said.
    lacking_values: Option<String>,
    /// When tables may next be queried for the sake of a warning.
    next_search: Instant,
}

impl<'a> TopicFollower<'a> {
    pub fn new(
        run: &'a mut SourceRun,
        cluster: KafkaCluster,
        readers: Vec<PartitionReader>,
        memories: Vec<TopicMemory>,
        changes_per_commit: Option<usize>,
    ) -> Self {
        let resets = run.source.tables.iter().flat_map(|table| &table.origin.topic.resets_at_micros);
        let has_namesakes = memories.iter().any(|memory| memory.taken.has_namesakes());
        let mut log_ends = LogEnds::new(resets.copied().max().unwrap_or(0), has_namesakes);
        memories.iter().flat_map(|memory| memory.taken.latest_changes()).for_each(|change| log_ends.note(change));
        let first_reader = |place| readers.partition_point(|reader| reader.place < place);
        let topics = memories.into_iter().enumerate().map(|(place, memory)| FollowedTopic {
            records: TopicReader::new(&run.source.tables[place].origin, &run.source.options),
            rewinds: TopicRewinds::default(),
            has_positions: memory.taken.has_positions(),
            taken: memory.taken,
            columns: memory.columns,
            since_restart: memory.since_restart,
            since_doubt: memory.since_doubt,
            had_rows: memory.had_rows,
            updates_to_check: CHECKED_UPDATES,
            partitions_counted_at: None,
            replay_deadline: None,
            readers: first_reader(place)..first_reader(place + 1),
        });
        Self {
            topics: topics.collect(),
            position: run.position,
            applier: ChangeApplier::new(run),
            cluster,
            readers,
            fetches: BrokerFetches::default(),
            waiting: WaitingHalves::default(),
            log_ends,
            changes_per_commit,
            open_changes: 0,
            open_bytes: 0,
            copied_rows: 0,
            suspect: None,
            lacking_values: None,
            next_search: Instant::now(),
        }
    }

    pub async fn run(&mut self, mut survey: AbortOnDropHandle<Result<FollowerEnding>>) -> Result<FollowerEnding> {
        loop {
            self.fetch().await?;
            for place in 0..self.topics.len() {
                if let Some(ending) = self.take_arrived(place).await? {
                    return Ok(ending);
                }
            }
            if self.changes_per_commit.is_some() && self.readers.iter().all(PartitionReader::is_at_limit) {
                return self.commit().await.map(|()| FollowerEnding::Outdated);
            }
            self.fetch().await?;
            self.report().boxed().await?;
            let is_idle = !self.applier.is_committing();
            let has_news = self.readers.iter().any(PartitionReader::has_news);
            let next_commit = self.applier.last_commit + self.applier.run.node.commit_interval();
            let next_commit = self.replay_deadline().unwrap_or(next_commit);
            if is_idle && !has_news {
                self.applier.run.note_current(self.current_at());
            } else if is_idle && next_commit <= Instant::now() {
                self.commit().await?;
                continue;
            }
            tokio::select! {
                biased;
                outcome = self.applier.settle(), if !is_idle => outcome?,
                ending = &mut survey, if self.changes_per_commit.is_none() => return ending.map_err(Error::internal)?,
                outcome = self.fetches.receive(&mut self.cluster, &mut self.readers) => outcome?,
                () = sleep_until(next_commit), if is_idle && has_news => {}
                () = sleep(SEARCH_INTERVAL), if !self.waiting.0.is_empty() => {}
            }
        }
    }

    pub async fn conclude(
        mut self,
        outcome: Result<FollowerEnding>,
        tried: &mut OffsetLimits,
    ) -> Result<FollowerEnding> {
        let moved = self.readers.iter().filter(|reader| reader.tried > 0);
        *tried = moved.map(|reader| ((reader.place, reader.number), reader.tried)).collect();
        // The run may go on, so it must know its position.
        self.applier.settle().await?;
        match (outcome, self.suspect) {
            (Err(error), Some((reader, offset))) if is_lasting(&error) && self.changes_per_commit == Some(1) => {
                Err(self.readers[reader].blame(offset, offset, &error))
            }
            (outcome, _) => outcome,
        }
    }

    async fn fetch(&mut self) -> Result<()> {
        let readers = &self.readers;
        // A reader that is left out may soon want more, and cannot ask until this fetch is back.
        let max_wait_ms = if readers.iter().all(PartitionReader::has_room) { 500 } else { SHORT_WAIT_MS };
        let terms =
            FetchTerms { now: self.applier.run.now(), max_bytes: self.applier.run.node.gathered_bytes(), max_wait_ms };
        self.fetches
            .start(
                &mut self.cluster,
                readers,
                |index| readers[index].has_room() && !readers[index].is_at_limit(),
                terms,
            )
            .await
    }

    /// Ends the copies once they are in, and clears an old error once every partition has been heard from.
    async fn report(&mut self) -> Result<()> {
        let source = &self.applier.run.source;
        let is_in = |reader: &PartitionReader| {
            (reader.taken.next_offset >= reader.backlog_end
                && self.topics[reader.place].taken.has_made_up_for(&reader.taken.put_off))
                || source.tables[reader.place].state == MirrorState::Following
        };
        if source.needs_copy() && self.readers.iter().all(is_in) {
            self.end_copies().boxed().await?;
        }
        if self.readers.iter().any(|reader| reader.current_at.or(reader.drained_at).is_none()) {
            return Ok(());
        }
        let warning = self.warning().await?;
        self.applier.run.report(SourceState::Running, warning).await
    }

    async fn end_copies(&mut self) -> Result<()> {
        self.commit().await?;
        let mut transaction = self.applier.take_settled().await?;
        let run = &*self.applier.run;
        for (place, table) in run.source.tables.iter().enumerate() {
            if table.copy.is_some() {
                retyping::retype_mirror(run, &mut transaction, place, &table.origin).await?;
            }
            let mut origin = OriginTable::clone(&table.origin);
            if origin.topic.truncation.take().is_some() {
                run.add_event(&mut transaction, SourceEvent::Described(vec![(place, Arc::new(origin))])).await?;
            }
        }
        self.applier.put_back(transaction);
        self.readers.iter_mut().for_each(|reader| reader.is_copying = false);
        let slot = SourceSlot { name: String::new(), timeline: String::new() };
        let rows = self.applier.run.progress(|progress| std::mem::take(&mut progress.rows_copied));
        self.applier.add_event(SourceEvent::Copied { slot, rows, keeps_identity: true }).await?;
        self.commit().await
    }

    fn current_at(&self) -> Option<UnixMillis> {
        self.readers.iter().map(|reader| reader.current_at).fold(Some(self.applier.run.now()), Option::min)
    }

    async fn commit(&mut self) -> Result<()> {
        let mut offsets = Vec::from_iter(self.topics.iter_mut().flat_map(|topic| {
            [
                topic.taken.take_uncommitted(),
                topic.columns.take_uncommitted(),
                topic.since_restart.take_uncommitted(),
                topic.since_doubt.take_uncommitted(),
            ]
            .into_iter()
            .flatten()
        }));
        for reader in self.readers.iter_mut().filter(|reader| reader.has_news()) {
            let names = PartitionPosition::names(self.applier.run.source.tables[reader.place].target(), reader.number);
            let numbers = names.into_iter().zip(reader.taken.stored()).zip(reader.committed.stored());
            offsets.extend(numbers.filter(|((_, new), old)| new != old).map(|(changed, _)| changed));
            self.position += (reader.taken.next_offset - reader.committed.next_offset).min(i32::MAX.into()) as u64;
            reader.committed = reader.taken;
        }
        self.applier.set_offsets(offsets).await?;
        self.applier.commit(self.position, self.current_at()).boxed().await?;
        if self.changes_per_commit.is_some() {
            self.applier.settle().await?;
        }
        self.open_changes = 0;
        self.open_bytes = 0;
        self.topics.iter_mut().for_each(|topic| topic.replay_deadline = None);
        let rows = std::mem::take(&mut self.copied_rows);
        self.applier.run.progress(|progress| progress.rows_copied += rows);
        metrics::counter!("silt_source_rows_copied_total").increment(rows);
        Ok(())
    }

    /// Returns the stamp of the reader's next record, which is blamed for any error.
    fn suspect_first(&mut self, index: usize) -> RecordStamp {
        let reader = &mut self.readers[index];
        let (&KafkaRecord { offset, .. }, &stamp) = reader.first().expect("a record is stamped before its turn");
        reader.tried = offset + 1;
        self.suspect = Some((index, offset));
        stamp
    }

    async fn take_turn(&mut self, index: usize, reason: TurnReason) -> Result<Turn> {
        let PartitionReader { place, tried, .. } = self.readers[index];
        let stamp = self.suspect_first(index);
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
        if verdict == RecordVerdict::New && self.topics[place].since_restart.is_due_before(&stamp) {
            self.count_unsent_rows(place).boxed().await?;
        }
        if verdict == RecordVerdict::New && stamp.kind == RecordKind::Upsert {
            while let Some(column) = self.renamed_since(place, &stamp) {
                self.expect_nulls(place, column).boxed().await?;
            }
        }
        let topic = &self.applier.run.source.tables[place].origin.topic;
        let at_micros = stamp.version.changed_at_micros;
        match verdict {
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
            RecordVerdict::New => return self.take(index).await,
            RecordVerdict::SnapshotRestarts => {
                if self.starts_over(index).boxed().await? {
                    self.truncate(place).boxed().await?;
                }
                return self.take(index).boxed().await;
            }
            RecordVerdict::Outdated => self.readers[index].advance(),
            RecordVerdict::PartialTruncate => {
                self.topics[place].taken.note_partial_truncate(&stamp);
                self.readers[index].advance();
            }
            RecordVerdict::NeedsRecall => self.recall(place).boxed().await?,
            RecordVerdict::NeedsLookup => self.look_up(place, &stamp).boxed().await?,
            RecordVerdict::LateTruncate => {
                let mut table = Box::new(OriginTable::clone(&self.applier.run.source.tables[place].origin));
                table.topic.truncation = Some(stamp.version);
                return Ok(Turn::Ends(FollowerEnding::NeedsCopy { place, table }));
            }
            // MySQL's times are whole seconds, so they may not tell the two logs apart.
            RecordVerdict::Reset { .. } if topic.resets_at_micros.contains(&at_micros) => {
                self.topics[place].taken.forget(stamp.version.log)
            }
            RecordVerdict::Reset { has_lost_nothing } => {
                self.commit().boxed().await?;
                let reader = &self.readers[index];
                let doubt = (!has_lost_nothing).then(|| {
                    format!(
                        "{}, offset {}: the database's log has gone back, as after a restore or a move to another server. If that \
                         has lost no change, run ALTER SOURCE with RESUME. Otherwise {}, and do so for every table of that \
                         database",
                        reader.place_text(),
                        reader.tried - 1,
                        reader.remedy()
                    )
                });
                return Ok(Turn::Ends(FollowerEnding::Reset { place, at_micros, doubt }));
            }
        }
        Ok(Turn::Done)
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

    fn read_first(&mut self, index: usize) -> Result<TopicChange> {
        self.suspect_first(index);
        let reader = &self.readers[index];
        let (record, stamp) = reader.first().expect("it has just been seen");
        match self.topics[reader.place].records.read(record, &stamp.version)? {
            TopicChange::Upsert(row)
                if record.offset < reader.taken.thinned_until && row.contains(&SentValue::Unchanged) =>
            {
                Err(cannot_follow(format!(
                    "it lacks a large value, which a record that compaction has removed may have changed. Give the table \
                     REPLICA IDENTITY FULL, {}",
                    reader.remedy()
                )))
            }
            change => Ok(change),
        }
    }

    /// Moves past a record that has been written.
    fn pass(&mut self, index: usize) {
        let PartitionReader { place, number, stamp, .. } = self.readers[index];
        let stamp = stamp.expect("it has been read");
        self.note_signs(index, &stamp);
        self.topics[place].taken.note(number, &stamp);
        self.log_ends.note(&stamp.version);
        if self.log_ends.has_namesakes {
            self.topics[place].taken.note_namesakes();
        }
        self.readers[index].advance();
    }

    async fn take(&mut self, index: usize) -> Result<Turn> {
        let place = self.readers[index].place;
        match self.read_first(index)? {
            TopicChange::Upsert(row) => {
                if self.topics[place].updates_to_check > 0 {
                    self.check_older_row(index, &row).boxed().await?;
                }
                self.write(place, SentChange::new(None, Some(row))).await?;
            }
            TopicChange::Delete(key) => {
                self.check_delete(index, None).await?;
                self.write(place, SentChange::new(Some(key), None)).await?;
            }
            TopicChange::Truncate
                if self.readers[index].stamp.is_some_and(|it| self.topics[place].taken.starts_from(&it.version)) => {}
            TopicChange::Truncate => {
                self.truncate(place).boxed().await?;
            }
            TopicChange::Outgrown(found) => return self.grow(index, *found).boxed().await,
            TopicChange::Nothing => {}
        }
        self.pass(index);
        Ok(Turn::Done)
    }

    async fn truncate(&mut self, place: usize) -> Result<()> {
        self.commit().await?;
        self.applier.truncate(place).await?;
        self.applier.is_full = true;
        self.topics[place].since_restart.end();
        self.topics[place].since_doubt.end();
        self.topics[place].columns.trust_older_rows();
        Ok(())
    }

    async fn find_forerunner(&mut self, index: usize) -> Result<Forerunner> {
        let reader = &self.readers[index];
        let (next, next_stamp) = reader.first().expect("it has just been read");
        let FollowedTopic { records, readers, .. } = &mut self.topics[reader.place];
        let mut last: Option<(u64, KafkaRecord)> = None;
        let keep_last = |_, record: &KafkaRecord| {
            let RecordStamp { kind, table, version, .. } = records.stamp(record);
            if matches!(kind, RecordKind::Upsert | RecordKind::Delete)
                && table == next_stamp.table
                && last.as_ref().is_none_or(|(sent_at_micros, _)| *sent_at_micros <= version.sent_at_micros)
            {
                last = Some((version.sent_at_micros, record.clone()));
            }
            ControlFlow::Continue(())
        };
        let tails = samples::tails(&self.readers[readers.clone()], 4);
        samples::visit(&mut self.cluster, &self.applier.run.source.tables[reader.place].origin, tails, keep_last)
            .await?;
        let FollowedTopic { taken, columns, .. } = &self.topics[reader.place];
        let is_topic_shared = taken.has_other_tables(next_stamp);
        let present = if is_topic_shared { Vec::new() } else { columns.present(next_stamp) };
        let Some((_, last)) = last else { return Ok(Forerunner { present, ..Forerunner::default() }) };
        Ok(Forerunner {
            columns: DeclaredColumn::of_record(&last).unwrap_or_default(),
            is_of_same_task_run: last.task_run.is_some() && last.task_run == next.task_run,
            is_topic_shared,
            present,
        })
    }

    async fn grow(&mut self, index: usize, found: FoundTable) -> Result<Turn> {
        let place = self.readers[index].place;
        let has_new_column = found.table.topic.columns.iter().any(|it| it.has_older_rows && it.added_by.is_some());
        if has_new_column && self.topics[place].records.forerunner.is_none() {
            self.topics[place].records.forerunner = Some(self.find_forerunner(index).await?);
            return Ok(Turn::Done);
        }
        self.topics[place].updates_to_check = CHECKED_UPDATES;
        self.hand_down_doubts(index, &found.table).await?;
        self.commit().await?;
        if retyping::needs_copy(self.applier.run, &mut self.cluster, &self.readers[index], &found.table).await? {
            return Ok(Turn::Ends(FollowerEnding::NeedsCopy { place, table: found.table.into() }));
        }
        self.applier.describe(vec![(place, found)]).boxed().await?;
        self.commit().await?;
        self.applier.settle().await?;
        let source = &self.applier.run.source;
        let origin = &source.tables[place].origin;
        self.topics[place].records = TopicReader::new(origin, &source.options);
        let needs_fill = origin.topic.columns.iter().any(|column| column.needs_fill);
        Ok(if needs_fill { Turn::Ends(FollowerEnding::Outdated) } else { Turn::Done })
    }

    async fn write(&mut self, place: usize, change: SentChange) -> Result<()> {
        let size = |value: &SentValue| 8 + value.text_bytes();
        let bytes: usize = change.old.iter().chain(&change.new).flatten().map(size).sum();
        self.open_changes += 1;
        self.open_bytes += bytes as u64;
        self.copied_rows += u64::from(self.applier.run.source.tables[place].state != MirrorState::Following);
        self.applier.change(place, change, bytes).await
    }
}
