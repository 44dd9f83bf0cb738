//! How far one partition has been fetched, taken and committed.
//!
//! ```text
//! ──────┬─────────────────────┬───────────────────────┬──────────▶ offsets
//!   committed   in the open  taken   `records`, and  fetched
//!               transaction          then `batches`
//! ```
//!
//! Only committed records get as far as `batches`. A fetch stops before the first open transaction, and names the aborted ones.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_response::PartitionData;
use silt_core::catalog::{OriginTable, SkippedRecords};
use silt_core::{Error, Result, UnixMillis};
use tokio::time::Instant;

use super::batches::{KafkaBatch, KafkaRecord, RecordArrival};
use super::cluster::Compaction;
use super::connection::check;
use super::position::{PartitionPosition, PutOffChanges};
use super::stamp::{RecordKind, RecordStamp, sort_key};
use crate::run::cannot_follow;

/// When a fetch was sent.
#[derive(Clone, Copy)]
pub(super) struct FetchTime {
    pub unix_millis: UnixMillis,
    pub instant: Instant,
}

pub(super) struct PartitionReader {
    pub topic: String,
    pub number: i32,
    /// Quoted, as a statement needs it.
    pub table: String,
    /// That of its table, among the source's.
    pub place: usize,
    skipped: Vec<SkippedRecords>,
    pub committed: PartitionPosition,
    pub taken: PartitionPosition,
    pub fetched: PartitionPosition,
    records: VecDeque<KafkaRecord>,
    batches: VecDeque<KafkaBatch>,
    /// Where the partition ended when this reader began. A copy is in once it has got that far.
    pub backlog_end: i64,
    /// No record is taken from this offset on.
    pub limit: i64,
    /// The offset after the last record that has been tried.
    pub tried: i64,
    /// When a fetch began that reached the partition's end.
    pub drained_at: Option<UnixMillis>,
    /// Every record that was committed before this has been taken.
    pub current_at: Option<UnixMillis>,
    /// The same fetch as `drained_at`, by a clock that never goes back.
    pub drained_since: Option<Instant>,
    /// When a fetch began that left nothing, not even behind an open transaction.
    emptied_at: Option<UnixMillis>,
    /// That of the next record, once it has been read.
    pub stamp: Option<RecordStamp>,
    /// If its records may have to wait for other partitions, it is given only so many bytes at a time.
    pub share_bytes: Option<usize>,
    pub is_copying: bool,
    /// Whether some that Debezium sent may never be read.
    pub may_lack_records: bool,
    /// Without it, a delete that has been forgotten does not matter.
    pub compaction: Option<Compaction>,
    /// An end that the partition has had, and when, until fetches have reached that.
    goal: Option<(i64, UnixMillis)>,
}

impl PartitionReader {
    pub fn new(origin: &OriginTable, place: usize, number: i32, committed: PartitionPosition) -> Self {
        let mut skipped = Vec::from_iter(origin.topic.skipped.iter().copied().filter(|it| it.partition == number));
        skipped.sort_by_key(|range| range.first);
        let mut fetched = committed;
        for range in &skipped {
            if (range.first..=range.last).contains(&fetched.next_offset) {
                fetched = PartitionPosition { next_offset: range.last + 1, leader_epoch: -1, ..fetched };
            }
        }
        Self {
            topic: origin.topic.name.clone(),
            number,
            table: postgres_protocol::escape::escape_identifier(&origin.name),
            place,
            may_lack_records: !skipped.is_empty(),
            skipped,
            committed,
            taken: committed,
            fetched,
            records: VecDeque::new(),
            batches: VecDeque::new(),
            backlog_end: 0,
            limit: i64::MAX,
            tried: 0,
            drained_at: None,
            current_at: None,
            drained_since: None,
            stamp: None,
            is_copying: false,
            emptied_at: None,
            share_bytes: None,
            compaction: None,
            goal: None,
        }
    }

    pub fn place_text(&self) -> String {
        format!("topic '{}', partition {}", self.topic, self.number)
    }

    /// Says which records an error is about, and what can be done.
    pub fn blame(&self, first: i64, last: i64, error: &Error) -> Error {
        let offsets = if first == last { first.to_string() } else { format!("{first} TO {last}") };
        cannot_follow(format!(
            "{}, offset {}: {error}. Put that right and run ALTER SOURCE with RESUME, or do without what is there by \
             SKIP TABLE {} PARTITION {} OFFSET {offsets}",
            self.place_text(),
            offsets.to_lowercase(),
            self.table,
            self.number
        ))
    }

    /// Older records would bring back the rows whose deletes are lost, so the topic must have only the snapshot.
    pub fn remedy(&self) -> String {
        format!(
            "delete the topic's records, have Debezium make a new snapshot, and run ALTER SOURCE with RECOPY TABLE {}",
            self.table
        )
    }

    pub fn check_no_gap(&self, earliest: i64) -> Result<()> {
        if earliest <= self.fetched.next_offset {
            return Ok(());
        }
        let why = format!("Kafka deleted these records before they were read. To make up for them, {}", self.remedy());
        Err(self.blame(self.fetched.next_offset, earliest - 1, &cannot_follow(why)))
    }

    pub fn gone_back(&self, end: i64) -> Error {
        cannot_follow(format!(
            "Kafka has lost its records from offset {end} on, which Silt had read up to {}. To go on, {}",
            self.fetched.next_offset,
            self.remedy()
        ))
    }

    fn is_skipped(&self, first: i64, last: i64) -> bool {
        self.skipped.iter().any(|range| range.first <= first && last <= range.last)
    }

    fn follows_hole(&self, batch: &KafkaBatch) -> bool {
        let next = self.fetched.next_offset;
        (next < batch.first_offset && !self.is_skipped(next, batch.first_offset - 1))
            || (batch.is_thinned() && !self.is_skipped(next.max(batch.first_offset), batch.last_offset))
    }

    /// Compaction keeps each key's last record, but a delete only for a while. Any that is missing here was written after `whole_at`.
    fn check_no_delete_forgotten(&self, asked: FetchTime) -> Result<()> {
        let Some(compaction) = self.compaction else { return Ok(()) };
        let now_millis = asked.unix_millis.0 + asked.instant.elapsed().as_millis() as u64;
        if now_millis.saturating_sub(self.fetched.whole_at.0) < compaction.keeps_deletes_millis {
            return Ok(());
        }
        let next = self.fetched.next_offset;
        let limit = match compaction.is_compacted {
            Some(_) => "the topic's delete.retention.ms",
            None => "all that Silt allows unless its user has DESCRIBE_CONFIGS on the topic",
        };
        Err(cannot_follow(format!(
            "Kafka has compacted records from offset {next} on before they were read, and may have forgotten deletes: the source \
             was behind for over {} ms, {limit}. If the topic has a record of every row, run ALTER SOURCE with RECOPY TABLE {}. \
             Otherwise {}",
            compaction.keeps_deletes_millis,
            self.table,
            self.remedy()
        )))
    }

    /// Even an idle partition's position is committed now and then, so that a later run knows how long it has been away.
    pub fn has_news(&self) -> bool {
        let idle_millis = self.taken.whole_at.0.saturating_sub(self.committed.whole_at.0);
        self.taken.next_offset > self.committed.next_offset
            || self.compaction.is_some_and(|it| idle_millis > (it.keeps_deletes_millis / 16).max(500))
    }

    /// Takes the reply to a fetch from [`Self::fetched`].
    pub fn accept(&mut self, reply: PartitionData, asked: FetchTime) -> Result<()> {
        if reply.diverging_epoch.end_offset >= 0 {
            return Err(self.gone_back(reply.diverging_epoch.end_offset));
        }
        if reply.error_code == ResponseError::OffsetOutOfRange.code() {
            // The next run looks at both ends, and so can say more.
            let offset = self.fetched.next_offset;
            return Err(Error::retry(format!(
                "Kafka cannot go on from offset {offset}: if that lasts, use RECOPY TABLE"
            )));
        }
        check(reply.error_code)?;
        let mut aborted = reply.aborted_transactions.unwrap_or_default();
        aborted.sort_by_key(|transaction| std::cmp::Reverse(transaction.first_offset));
        let mut aborting = BTreeSet::new();
        let mut bytes = reply.records.unwrap_or_default();
        if self.share_bytes.is_some() {
            // Records that wait would otherwise keep the whole of their reply in memory.
            bytes = Bytes::copy_from_slice(&bytes);
        }
        // Compaction that is ahead of a copy removes all of a key's older records. But it may have overtaken those of an earlier reply.
        let has_older_records =
            !self.is_copying || self.taken.witness.is_some() || !self.records.is_empty() || !self.batches.is_empty();
        let arrival = RecordArrival { at: Instant::now(), whole_at: self.fetched.whole_at };
        while let Some(mut batch) = KafkaBatch::split_from(&mut bytes, arrival)? {
            while let Some(begun) = aborted.pop_if(|transaction| transaction.first_offset <= batch.last_offset) {
                aborting.insert(begun.producer_id.0);
            }
            if batch.last_offset < self.fetched.next_offset {
                continue;
            }
            if self.follows_hole(&batch) {
                self.check_no_delete_forgotten(asked)?;
                self.fetched.holes_until = reply.last_stable_offset;
                self.taken.holes_until = reply.last_stable_offset;
                if has_older_records {
                    self.fetched.thinned_until = reply.last_stable_offset;
                    self.taken.thinned_until = reply.last_stable_offset;
                }
            }
            self.fetched.next_offset = batch.last_offset + 1;
            self.fetched.leader_epoch = batch.leader_epoch;
            if batch.is_control() {
                let marker = batch.next_record()?.and_then(|marker| marker.key);
                if let Some([_, _, 0, 0]) = marker.as_deref() {
                    aborting.remove(&batch.producer);
                }
            } else if !(batch.is_transactional() && aborting.contains(&batch.producer)) {
                self.batches.push_back(batch);
            }
        }
        if self.fetched.next_offset >= reply.last_stable_offset {
            self.drained_at = Some(asked.unix_millis);
            self.drained_since = Some(asked.instant);
            self.goal = None;
        }
        if self.fetched.next_offset >= reply.high_watermark {
            self.emptied_at = Some(asked.unix_millis);
        }
        self.goal.get_or_insert((reply.last_stable_offset, asked.unix_millis));
        if let Some((_, at)) = self.goal.take_if(|(end, _)| *end <= self.fetched.next_offset) {
            self.fetched.whole_at = at;
        }
        Ok(())
    }

    /// The record that is so many after the next one, if it has been fetched.
    pub fn peek(&mut self, ahead: usize) -> Result<Option<&KafkaRecord>> {
        while self.records.len() <= ahead
            && let Some(&KafkaBatch { first_offset, last_offset, .. }) = self.batches.front()
        {
            let record =
                if self.is_skipped(first_offset, last_offset) { Ok(None) } else { self.batches[0].next_record() };
            match record.map_err(|error| self.blame(first_offset, last_offset, &error))? {
                Some(record)
                    if record.offset < self.taken.next_offset || self.is_skipped(record.offset, record.offset) => {}
                Some(record) => self.records.push_back(record),
                None => drop(self.batches.pop_front()),
            }
        }
        if self.records.is_empty() {
            self.taken =
                PartitionPosition { witness: self.taken.witness, deleted_key: self.taken.deleted_key, ..self.fetched };
            self.current_at = self.current_at.max(self.emptied_at);
        }
        Ok(self.records.get(ahead))
    }

    /// Moves past the next record, which must have been seen.
    pub fn advance(&mut self) {
        let record = self.records.pop_front().expect("a record is seen before it is passed");
        self.taken.next_offset = record.offset + 1;
        self.taken.leader_epoch = record.leader_epoch;
        self.taken.witness = Some((record.offset, record.digest()));
        let is_delete = self.stamp.take().is_some_and(|stamp| stamp.kind == RecordKind::Delete);
        self.taken.deleted_key = if is_delete { record.key_digest() } else { 0 };
        self.taken.whole_at = record.arrival.whole_at;
        self.tried = self.taken.next_offset;
        self.current_at = self.current_at.max(u64::try_from(record.unix_millis).ok().map(UnixMillis));
    }

    pub fn put_off(&mut self, log: u32, offsets: Range<i64>) {
        let latest = if self.taken.put_off.log == log { self.taken.put_off.latest } else { [0; 3] };
        self.taken.put_off = PutOffChanges { log, from: offsets.start, until: offsets.end, latest };
        self.fetched.put_off = self.taken.put_off;
    }

    /// Moves past the next record, which is a tombstone or is put off.
    pub fn pass_over(&mut self) {
        if let Some(stamp) = self.stamp.filter(|stamp| stamp.kind != RecordKind::Tombstone) {
            self.taken.put_off.latest = self.taken.put_off.latest.max(sort_key(&stamp.version));
            self.fetched.put_off = self.taken.put_off;
        }
        self.advance();
    }

    /// Whether another record does this one's work.
    ///
    /// A retry or a new partition can part a tombstone from its delete. It has no position, so nothing would tell whether it is late.
    /// Where the other records have one, it therefore counts only if its delete may be missing.
    pub fn passes_over(&self, offset: i64, stamp: &RecordStamp, has_positions: bool) -> bool {
        if stamp.kind == RecordKind::Tombstone {
            return has_positions && offset >= self.taken.holes_until && !self.is_skipped(offset - 1, offset - 1);
        }
        let PutOffChanges { log, from, until, .. } = self.taken.put_off;
        (from..until).contains(&offset) && stamp.version.log == log && !stamp.version.is_snapshot
    }

    /// The next record, if it has been given its stamp.
    pub fn first(&self) -> Option<(&KafkaRecord, &RecordStamp)> {
        self.records.front().zip(self.stamp.as_ref())
    }

    pub fn has_room(&self) -> bool {
        self.share_bytes.is_none_or(|share| self.batches.iter().map(KafkaBatch::packed_bytes).sum::<usize>() <= share)
    }

    pub fn records_seen(&self) -> usize {
        self.records.len()
    }

    pub fn is_at_limit(&self) -> bool {
        self.records.front().map_or(self.taken.next_offset, |next| next.offset) >= self.limit
    }
}
