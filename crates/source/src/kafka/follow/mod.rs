//! Follows a source's partitions. Each commit has all the records that have arrived since the one before, and the offsets after them.

mod columns;
mod marking;
mod order;
mod pairs;
mod questions;
mod replays;
mod snapshots;
mod truncates;
mod turns;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use silt_core::catalog::{MirrorState, OriginTable, SourceSlot, SourceState, TopicQuestion};
use silt_core::error::SqlState;
use silt_core::{Error, Result, UnixMillis};
use silt_log::ddl::SourceEvent;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use self::marking::KnownMarks;
use self::order::SEARCH_INTERVAL;
use self::questions::TrueNulls;
use self::replays::AwaitedReplays;
use self::snapshots::FreshStarts;
use super::cluster::KafkaCluster;
use super::envelope::TopicReader;
use super::fetches::{BrokerFetches, FetchTerms, SHORT_WAIT_MS};
use super::key_changes::WaitingHalves;
use super::log_ends::LogEnds;
use super::partition::PartitionReader;
use super::position::PartitionPosition;
use super::repeats::TakenChanges;
use super::retyping;
use super::rewinds::TopicRewinds;
use super::senders::SenderHistory;
use crate::apply::ChangeApplier;
use crate::held;
use crate::run::{SourceRun, is_lasting};

/// Why a follower has ended, other than by an error.
pub(super) enum FollowerEnding {
    /// It has reached its limits, the partitions or their leaders have changed, or a held column needs work.
    Outdated,
    /// These awaited topics have records now.
    TopicsBegun(Vec<String>),
    /// Only a new copy can make the table into this.
    NeedsCopy { place: usize, table: Box<OriginTable> },
    /// The positions of the table's database have begun anew, and no change is lost.
    Reset { place: usize, at_micros: u64 },
    /// Every record before one with two meanings has been committed.
    Asked { place: usize, question: Box<TopicQuestion>, message: String },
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
    senders: SenderHistory,
    marks: KnownMarks,
    starts: FreshStarts,
    true_nulls: TrueNulls,
    rewinds: TopicRewinds,
    /// Whether its records tell where they stand in their database's log.
    has_positions: bool,
    readers: Range<usize>,
    partitions_counted_at: Option<Instant>,
    /// It is set if its last change is open, and had been [put off](replays).
    replay_deadline: Option<Instant>,
    awaited_replays: AwaitedReplays,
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
}

impl<'a> TopicFollower<'a> {
    pub fn new(
        run: &'a mut SourceRun,
        cluster: KafkaCluster,
        readers: Vec<PartitionReader>,
        taken: Vec<TakenChanges>,
        changes_per_commit: Option<usize>,
    ) -> Self {
        let resets = run.source.tables.iter().flat_map(|table| &table.origin.topic.resets_at_micros);
        let has_namesakes = taken.iter().any(TakenChanges::has_namesakes);
        let mut log_ends = LogEnds::new(resets.copied().max().unwrap_or(0), has_namesakes);
        for (taken, table) in taken.iter().zip(&run.source.tables) {
            let senders = table.origin.topic.senders.iter().flat_map(|it| &it.senders);
            let connector = senders.map(|it| it.connector).reduce(|one, other| if one == other { one } else { 0 });
            taken.latest_changes().for_each(|change| log_ends.note(change, connector.filter(|&it| it != 0)));
        }
        let first_reader = |place| readers.partition_point(|reader| reader.place < place);
        let origins = run.source.tables.iter().map(|table| &table.origin);
        let topics = taken.into_iter().zip(origins).enumerate().map(|(place, (taken, origin))| FollowedTopic {
            records: TopicReader::new(origin, &run.source.options),
            rewinds: TopicRewinds::default(),
            has_positions: taken.has_positions(),
            awaited_replays: AwaitedReplays::after(&taken, run.now()),
            taken,
            senders: SenderHistory::new(origin.topic.senders.clone().unwrap_or_default()),
            marks: KnownMarks::default(),
            starts: FreshStarts::of(&origin.topic),
            true_nulls: TrueNulls::of(origin),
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
        }
    }

    pub async fn run(&mut self, mut survey: AbortOnDropHandle<Result<FollowerEnding>>) -> Result<FollowerEnding> {
        for place in 0..self.topics.len() {
            self.release_renamed_columns(place).boxed().await?;
            if let Some(ending) = self.ask_about_deleted_rows(place).boxed().await? {
                return Ok(ending);
            }
        }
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
            if let Some(ending) = self.report().boxed().await? {
                return Ok(ending);
            }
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
                match error.sql_state() {
                    SqlState::NULL_NOT_ALLOWED => Ok(self.ask_about_null(reader, offset, &error.message)),
                    _ => Err(self.readers[reader].blame(offset, offset, &error)),
                }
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
    async fn report(&mut self) -> Result<Option<FollowerEnding>> {
        let source = &self.applier.run.source;
        let is_in = |reader: &PartitionReader| {
            (reader.taken.next_offset >= reader.backlog_end
                && self.topics[reader.place].taken.has_made_up_for(&reader.taken.put_off))
                || source.tables[reader.place].state == MirrorState::Following
        };
        if source.needs_copy() && self.readers.iter().all(is_in) {
            let copies =
                Vec::from_iter((0..self.topics.len()).filter(|&it| source.tables[it].state != MirrorState::Following));
            if !copies.iter().any(|&place| self.awaits_end_of_snapshot(place) || self.is_amid_replay(place)) {
                if let Some((index, reading)) = copies.iter().find_map(|&place| self.unfinished_replay(place)) {
                    return self.ask_about_replay(index, reading).await.map(Some);
                }
                // A new copy's topic may have no record left that shows a column going.
                let stale =
                    Vec::from_iter(copies.into_iter().filter(|&it| source.tables[it].state == MirrorState::Stale));
                for place in stale {
                    let unsent = Vec::from_iter(self.topics[place].senders.unsent_columns());
                    self.check_policies(place, &unsent).await?;
                }
                self.end_copies().boxed().await?;
            }
        }
        if self.readers.iter().all(|reader| reader.current_at.or(reader.drained_at).is_some()) {
            self.applier.run.report(SourceState::Running, None).await?;
        }
        Ok(None)
    }

    async fn end_copies(&mut self) -> Result<()> {
        self.commit().await?;
        self.applier.settle().await?;
        held::settle(self.applier.run).boxed().await?;
        self.position = self.applier.run.position;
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
        self.describe_senders().await?;
        let mut offsets = Vec::from_iter(self.topics.iter_mut().flat_map(|topic| topic.taken.take_uncommitted()));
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

    /// Adds what is new about the senders to the open transaction.
    async fn describe_senders(&mut self) -> Result<()> {
        let mut described = Vec::new();
        for (place, FollowedTopic { senders, .. }) in self.topics.iter_mut().enumerate() {
            if std::mem::take(&mut senders.has_news) {
                let origin = &mut Arc::make_mut(&mut self.applier.run.source).tables[place].origin;
                Arc::make_mut(origin).topic.senders = Some(senders.stored().clone());
                described.push((place, origin.clone()));
            }
        }
        if described.is_empty() {
            Ok(())
        } else {
            self.applier.add_event(SourceEvent::Described(described)).boxed().await
        }
    }
}
