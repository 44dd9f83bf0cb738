//! Follows a source's partitions. Each commit has all the records that have arrived since the one before, and the offsets after them.
//!
//! Rows are written and checked in bulk, so an error does not tell which record caused it. The same records are then taken again, in ever
//! smaller commits. That names the record, and leaves the table with all those before it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use silt_core::catalog::{MirrorState, OriginTable, SourceSlot, SourceState};
use silt_core::{Error, Result, UnixMillis};
use silt_log::ddl::SourceEvent;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::batches::{KafkaRecord, KeyChangeHalf};
use super::cluster::KafkaCluster;
use super::envelope::{TopicChange, TopicEvent, TopicReader};
use super::fetches::{BrokerFetches, FetchTerms};
use super::key_changes::{PAIR_RECORDS, WaitingHalf, WaitingHalves};
use super::partition::{PartitionPosition, PartitionReader};
use super::{prepare, topics};
use crate::apply::ChangeApplier;
use crate::changes::SentChange;
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::run::{SourceRun, cannot_follow, is_lasting};

const SURVEY_INTERVAL: Duration = Duration::from_secs(2);
const CHANGES_PER_COMMIT_AFTER_AN_ERROR: [usize; 3] = [512, 16, 1];

/// Why a follower has ended, other than by an error.
enum FollowerEnding {
    /// It has reached its limits, or the partitions or their leaders have changed.
    Outdated,
    /// These awaited topics have records now.
    TopicsBegun(Vec<String>),
    /// The other partitions do not tell where this `TRUNCATE` falls among their records, so the table is copied again from its time on.
    Truncated { place: usize, at_micros: i64 },
}

/// By the place of the table and the number of the partition.
type OffsetLimits = BTreeMap<(usize, i32), i64>;

/// Follows until the source must be looked at anew.
pub(crate) async fn mirror(run: &mut SourceRun) -> Result<()> {
    let mut tried = OffsetLimits::new();
    let mut error = match follow(run, &mut tried, None).await {
        Err(error) if is_lasting(&error) && !tried.is_empty() => error,
        outcome => return outcome,
    };
    for changes_per_commit in CHANGES_PER_COMMIT_AFTER_AN_ERROR {
        run.reread().await?;
        match follow(run, &mut tried, Some(changes_per_commit)).await {
            Err(again) if is_lasting(&again) => error = again,
            Err(other) => return Err(other),
            Ok(()) => break,
        }
    }
    Err(error)
}

/// With `changes_per_commit`, it goes only as far as `tried`. It leaves there how far it has itself tried to go.
async fn follow(run: &mut SourceRun, tried: &mut OffsetLimits, changes_per_commit: Option<usize>) -> Result<()> {
    let mut cluster = prepare::connect(run).boxed().await?;
    let mut readers = prepare::readers(run, &mut cluster).boxed().await?;
    for reader in readers.iter_mut().filter(|_| changes_per_commit.is_some()) {
        reader.limit = tried.get(&(reader.place, reader.number)).copied().unwrap_or(0);
    }
    let survey = keep_surveying(cluster.fork(), prepare::topic_names(run), run.source.awaited_topics.clone());
    let mut follower = TopicFollower {
        topics: run.source.tables.iter().map(|table| TopicReader::new(&table.origin, &run.source.options)).collect(),
        position: run.position,
        applier: ChangeApplier::new(run),
        cluster,
        readers,
        fetches: BrokerFetches::default(),
        waiting: WaitingHalves::default(),
        changes_per_commit,
        open_changes: 0,
        copied_rows: 0,
        suspect: None,
    };
    let outcome = follower.run(AbortOnDropHandle::new(tokio::spawn(survey))).boxed().await;
    let ending = follower.conclude(outcome, tried).await?;
    match ending {
        FollowerEnding::Outdated => Ok(()),
        FollowerEnding::TopicsBegun(begun) => {
            let mut transaction = run.begin().await?;
            topics::add_topics(transaction.workspace(), &run.source, &run.address()?, begun).boxed().await?;
            // Like any ALTER SOURCE, this ends the run.
            run.commit_ddl(transaction, run.position).await
        }
        FollowerEnding::Truncated { place, at_micros } => {
            let mut origin = OriginTable::clone(&run.source.tables[place].origin);
            origin.topic.truncated_at_micros = Some(at_micros);
            let mut transaction = run.begin().await?;
            let drop_copies = SourceEvent::CopyBegun(Vec::new());
            for event in
                [SourceEvent::Described(vec![(place, Arc::new(origin))]), SourceEvent::Stale(vec![place]), drop_copies]
            {
                run.add_event(&mut transaction, event).await?;
            }
            metrics::counter!("silt_source_recopies_total").increment(1);
            run.commit_ddl(transaction, run.position).await
        }
    }
}

async fn keep_surveying(
    mut cluster: KafkaCluster,
    topics: Vec<String>,
    awaited: Vec<String>,
) -> Result<FollowerEnding> {
    loop {
        sleep(SURVEY_INTERVAL).await;
        if cluster.has_changed(&topics).await? {
            return Ok(FollowerEnding::Outdated);
        }
        let mut begun = Vec::new();
        for topic in &awaited {
            if cluster.layout.topic(topic).is_ok() && topics::first_change(&mut cluster, topic).await?.is_some() {
                begun.push(topic.clone());
            }
        }
        if !begun.is_empty() {
            return Ok(FollowerEnding::TopicsBegun(begun));
        }
    }
}

struct TopicFollower<'a> {
    applier: ChangeApplier<'a>,
    cluster: KafkaCluster,
    fetches: BrokerFetches,
    readers: Vec<PartitionReader>,
    /// By the places of their tables.
    topics: Vec<TopicReader>,
    waiting: WaitingHalves,
    /// That of the last commit that was begun. It grows by one for each offset that is passed.
    position: u64,
    changes_per_commit: Option<usize>,
    open_changes: usize,
    /// Those of the open changes that belong to a copy.
    copied_rows: u64,
    /// The reader and the offset of the record that is being written.
    suspect: Option<(usize, i64)>,
}

impl TopicFollower<'_> {
    async fn run(&mut self, mut survey: AbortOnDropHandle<Result<FollowerEnding>>) -> Result<FollowerEnding> {
        loop {
            self.fetch().await?;
            if let Some(ending) = self.take_arrived().await? {
                return Ok(ending);
            }
            if self.changes_per_commit.is_some() && self.readers.iter().all(PartitionReader::is_at_limit) {
                return self.commit().await.map(|()| FollowerEnding::Outdated);
            }
            self.fetch().await?;
            self.report().boxed().await?;
            let is_idle = !self.applier.is_committing();
            let has_news = self.readers.iter().any(|reader| reader.taken.next_offset > reader.committed.next_offset);
            let next_commit = self.applier.last_commit + self.applier.run.node.commit_interval();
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
            }
        }
    }

    async fn conclude(mut self, outcome: Result<FollowerEnding>, tried: &mut OffsetLimits) -> Result<FollowerEnding> {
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
        let Self { readers, waiting, .. } = self;
        let has_enough = |index: usize| waiting.0.contains_key(&index) && readers[index].records_seen() >= PAIR_RECORDS;
        // A reader that is left out may soon want more, and cannot ask until this fetch is back.
        let max_wait_ms = if waiting.0.is_empty() { 500 } else { 10 };
        let terms =
            FetchTerms { now: self.applier.run.now(), max_bytes: self.applier.run.node.gathered_bytes(), max_wait_ms };
        self.fetches
            .start(&mut self.cluster, readers, |index| !has_enough(index) && !readers[index].is_at_limit(), terms)
            .await
    }

    /// Ends the copies once they are in, and clears an old error once every partition has been heard from.
    async fn report(&mut self) -> Result<()> {
        let source = &self.applier.run.source;
        let is_in = |reader: &PartitionReader| {
            reader.taken.next_offset >= reader.backlog_end
                || source.tables[reader.place].state == MirrorState::Following
        };
        if source.needs_copy() && self.readers.iter().all(is_in) {
            self.commit().await?;
            let slot = SourceSlot { name: String::new(), timeline: String::new() };
            let rows = self.applier.run.progress(|progress| std::mem::take(&mut progress.rows_copied));
            self.applier.add_event(SourceEvent::Copied { slot, rows }).await?;
            self.commit().await?;
        }
        if self.readers.iter().all(|reader| reader.current_at.is_some()) {
            self.applier.run.report(SourceState::Running, None).await?;
        }
        Ok(())
    }

    fn current_at(&self) -> Option<UnixMillis> {
        self.readers.iter().map(|reader| reader.current_at).fold(Some(self.applier.run.now()), Option::min)
    }

    async fn commit(&mut self) -> Result<()> {
        let mut offsets = Vec::new();
        for reader in self.readers.iter_mut().filter(|reader| reader.taken.next_offset > reader.committed.next_offset) {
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
        let rows = std::mem::take(&mut self.copied_rows);
        self.applier.run.progress(|progress| progress.rows_copied += rows);
        metrics::counter!("silt_source_rows_copied_total").increment(rows);
        Ok(())
    }

    /// Takes every record that has been fetched, but for those behind a half that waits.
    async fn take_arrived(&mut self) -> Result<Option<FollowerEnding>> {
        let mut ready = Vec::from_iter(0..self.readers.len());
        loop {
            let (index, may_wait) = match ready.pop() {
                Some(index) => (index, true),
                None if let Some(index) = self.waiting.take_forsaken(&self.readers) => (index, false),
                None => return Ok(None),
            };
            let Some(record) = self.readers[index].peek(0)?.cloned() else { continue };
            if self.readers[index].is_at_limit() {
                continue;
            }
            let event = self.read(index, &record)?;
            let is_pairable =
                may_wait && event.lsn > 0 && matches!(event.change, TopicChange::Upsert(_) | TopicChange::Delete(_));
            if let Some(half) = record.half.filter(|_| is_pairable) {
                // A record that has only just come may be far older than that, as after a long transaction.
                let is_backlog = record.offset < self.readers[index].backlog_end;
                let now = self.applier.run.now();
                let sent_at = if is_backlog { now.min(UnixMillis(record.unix_millis as u64)) } else { now };
                let Some(partner) = self.meet(index, WaitingHalf { half, lsn: event.lsn, sent_at }).boxed().await?
                else {
                    continue;
                };
                ready.extend((partner != index).then_some(partner));
            } else if let Some(ending) = self.take(index, record, event).await? {
                return Ok(Some(ending));
            }
            ready.push(index);
            if self.applier.is_full || self.changes_per_commit.is_some_and(|most| self.open_changes >= most) {
                self.commit().boxed().await?;
            }
            self.suspect = None;
            tokio::task::consume_budget().await;
        }
    }

    fn read(&mut self, index: usize, record: &KafkaRecord) -> Result<TopicEvent> {
        let reader = &self.readers[index];
        if record.value.is_none() && record.key == reader.deleted_key {
            return Ok(TopicEvent { change: TopicChange::Undone, lsn: 0 });
        }
        let event = self.topics[reader.place].read(record);
        if event.is_err() {
            self.suspect(index, record);
        }
        event
    }

    fn suspect(&mut self, index: usize, record: &KafkaRecord) {
        self.readers[index].tried = record.offset + 1;
        self.suspect = Some((index, record.offset));
    }

    async fn take(
        &mut self,
        index: usize,
        record: KafkaRecord,
        TopicEvent { change, lsn }: TopicEvent,
    ) -> Result<Option<FollowerEnding>> {
        self.suspect(index, &record);
        let place = self.readers[index].place;
        match change {
            TopicChange::Upsert(row) => {
                let may_be_repeat = (1..=self.readers[index].taken.deleted_lsn).contains(&lsn);
                self.write(place, SentChange { old: None, new: Some(row), may_be_repeat }).await?;
                self.readers[index].deleted_key = None;
            }
            TopicChange::Delete(key) => {
                self.write(place, SentChange::new(Some(key), None)).await?;
                self.note_delete(index, &record, lsn);
            }
            TopicChange::Truncate { at_micros } if self.readers.iter().filter(|it| it.place == place).count() > 1 => {
                let at_micros = at_micros
                    .ok_or_else(|| cannot_follow("a TRUNCATE needs a time, since its topic has several partitions"))?;
                return Ok(Some(FollowerEnding::Truncated { place, at_micros }));
            }
            TopicChange::Truncate { .. } => {
                self.commit().boxed().await?;
                self.applier.truncate(place).boxed().await?;
                self.applier.is_full = true;
                self.note_delete(index, &record, lsn);
            }
            TopicChange::Outgrown(found) => {
                self.commit().boxed().await?;
                self.applier.describe(vec![(place, *found)]).boxed().await?;
                self.commit().boxed().await?;
                let source = &self.applier.run.source;
                self.topics[place] = TopicReader::new(&source.tables[place].origin, &source.options);
                return Ok(None);
            }
            TopicChange::Undone => {}
        }
        self.readers[index].advance();
        Ok(None)
    }

    fn note_delete(&mut self, index: usize, record: &KafkaRecord, lsn: u64) {
        let reader = &mut self.readers[index];
        // The record's own bytes would keep the whole of its reply in memory.
        reader.deleted_key = record.key.as_deref().map(bytes::Bytes::copy_from_slice);
        reader.taken.deleted_lsn = reader.taken.deleted_lsn.max(lsn);
    }

    async fn write(&mut self, place: usize, change: SentChange) -> Result<()> {
        let size = |value: &SentValue| 8 + if let SentValue::Text(text) = value { text.len() } else { 0 };
        let bytes = change.old.iter().chain(&change.new).flatten().map(size).sum();
        self.open_changes += 1;
        self.copied_rows += u64::from(self.applier.run.source.tables[place].state != MirrorState::Following);
        self.applier.change(place, change, bytes).await
    }

    /// Writes a change of key if its other half has been reached, and returns the reader of that. Otherwise this reader waits.
    async fn meet(&mut self, index: usize, own: WaitingHalf) -> Result<Option<usize>> {
        let place = self.readers[index].place;
        let partner = match self.is_followed_by_create(index, own)? {
            true => Some(index),
            false => self.waiting.take_partner(&self.readers, place, own),
        };
        let Some(partner) = partner else {
            self.waiting.0.entry(index).or_insert(own);
            return Ok(None);
        };
        self.waiting.0.remove(&index);
        let [deleting, creating] = if own.half == KeyChangeHalf::Delete { [index, partner] } else { [partner, index] };
        let may_be_repeat = own.lsn <= self.readers[deleting].taken.deleted_lsn;
        let old = self.take_half(deleting)?;
        let new = self.take_half(creating)?;
        // If Debezium has sent the pair before, the large values have already moved.
        if may_be_repeat && new.contains(&SentValue::Unchanged) && self.applier.has_row(place, &new).await? {
            self.write(place, SentChange::new(Some(old), None)).await?;
            self.write(place, SentChange::new(None, Some(new))).await?;
        } else {
            self.write(place, SentChange::new(Some(old), Some(new))).await?;
        }
        Ok(Some(partner))
    }

    fn is_followed_by_create(&mut self, index: usize, own: WaitingHalf) -> Result<bool> {
        let reader = &mut self.readers[index];
        reader.peek(PAIR_RECORDS - 1)?;
        let tombstones = usize::from(reader.peek(1)?.is_some_and(|next| next.value.is_none()));
        match reader.peek(1 + tombstones)?.cloned() {
            Some(next) if own.half == KeyChangeHalf::Delete && next.half == Some(KeyChangeHalf::Create) => Ok(self
                .topics[reader.place]
                .read(&next)
                .is_ok_and(|it| it.lsn == own.lsn && matches!(it.change, TopicChange::Upsert(_)))),
            _ => Ok(false),
        }
    }

    /// Moves past a reader's half, and any tombstone before it, and returns its row.
    fn take_half(&mut self, index: usize) -> Result<SentRow> {
        loop {
            let record = self.readers[index].peek(0)?.cloned().expect("the half has been seen");
            let TopicEvent { change, lsn } = self.read(index, &record)?;
            self.suspect(index, &record);
            self.readers[index].advance();
            match change {
                TopicChange::Delete(key) if record.value.is_some() => {
                    self.note_delete(index, &record, lsn);
                    return Ok(key);
                }
                TopicChange::Upsert(row) => {
                    self.readers[index].deleted_key = None;
                    return Ok(row);
                }
                _ => {}
            }
        }
    }
}
