//! How far one partition has been fetched, taken and committed.
//!
//! ```text
//! ──────┬─────────────────────┬───────────────────────┬──────────▶ offsets
//!   committed   in the open  taken   `records`, and  fetched
//!               transaction          then `batches`
//! ```
//!
//! Only committed records get as far as `batches`. A fetch stops before the first open transaction, and names the aborted ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_response::PartitionData;
use silt_core::catalog::{OriginTable, SkippedRecords};
use silt_core::{Error, Result, TableId, UnixMillis};

use super::batches::{KafkaBatch, KafkaRecord};
use super::connection::check;
use crate::run::cannot_follow;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct PartitionPosition {
    pub next_offset: i64,
    /// That of the record before, or -1. By this, the broker tells whether it still has that record.
    pub leader_epoch: i32,
    /// The greatest position in PostgreSQL's log of any delete so far. A change from before it may be one that Debezium has sent again.
    pub deleted_lsn: u64,
}

impl PartitionPosition {
    pub fn at(next_offset: i64) -> Self {
        Self { next_offset, leader_epoch: -1, deleted_lsn: 0 }
    }

    /// The log keeps a position as three numbers. They belong to the table, so a new copy has its own.
    pub fn names(table: TableId, partition: i32) -> [String; 3] {
        ["", " epoch", " deleted"].map(|part| format!("{} {partition}{part}", table.0))
    }

    pub fn take_from(stored: &mut BTreeMap<String, u64>, names: &[String; 3]) -> Option<Self> {
        let [offset, epoch, deleted_lsn] = names.each_ref().map(|name| stored.remove(name).unwrap_or(0));
        (offset > 0).then(|| Self {
            next_offset: (offset - 1) as i64,
            leader_epoch: (epoch as i64 - 1) as i32,
            deleted_lsn,
        })
    }

    pub fn stored(self) -> [u64; 3] {
        [self.next_offset as u64 + 1, (i64::from(self.leader_epoch.max(-1)) + 1) as u64, self.deleted_lsn]
    }
}

pub(super) struct PartitionReader {
    pub topic: String,
    pub number: i32,
    table: String,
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
    /// The key of the last record, if that was a delete.
    pub deleted_key: Option<Bytes>,
}

impl PartitionReader {
    pub fn new(origin: &OriginTable, place: usize, number: i32, committed: PartitionPosition) -> Self {
        let mut skipped = Vec::from_iter(origin.topic.skipped.iter().copied().filter(|it| it.partition == number));
        skipped.sort_by_key(|range| range.first);
        let mut fetched = committed;
        for range in &skipped {
            if (range.first..=range.last).contains(&fetched.next_offset) {
                fetched = PartitionPosition::at(range.last + 1);
            }
        }
        Self {
            topic: origin.topic.name.clone(),
            number,
            table: postgres_protocol::escape::escape_identifier(&origin.name),
            place,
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
            deleted_key: None,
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

    pub fn check_no_gap(&self, earliest: i64) -> Result<()> {
        if earliest <= self.fetched.next_offset {
            return Ok(());
        }
        let why = "Kafka deleted these records before they were read. A new snapshot by Debezium, and then RECOPY TABLE, makes up for them";
        Err(self.blame(self.fetched.next_offset, earliest - 1, &cannot_follow(why)))
    }

    pub fn gone_back(&self, end: i64) -> Error {
        cannot_follow(format!(
            "Kafka has lost its records from offset {end} on, which Silt had read up to {}. Have Debezium make a new snapshot, \
             and run ALTER SOURCE with RECOPY TABLE {}",
            self.fetched.next_offset, self.table
        ))
    }

    /// Takes the reply to a fetch from [`Self::fetched`].
    pub fn accept(&mut self, reply: PartitionData, asked_at: UnixMillis) -> Result<()> {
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
        while let Some(mut batch) = KafkaBatch::split_from(&mut bytes)? {
            while let Some(begun) = aborted.pop_if(|transaction| transaction.first_offset <= batch.last_offset) {
                aborting.insert(begun.producer_id.0);
            }
            if batch.last_offset < self.fetched.next_offset {
                continue;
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
            self.drained_at = Some(asked_at);
        }
        Ok(())
    }

    /// The record that is so many after the next one, if it has been fetched.
    pub fn peek(&mut self, ahead: usize) -> Result<Option<&KafkaRecord>> {
        let is_skipped = |first, last| self.skipped.iter().any(|range| range.first <= first && last <= range.last);
        while self.records.len() <= ahead
            && let Some(batch) = self.batches.front_mut()
        {
            let KafkaBatch { first_offset, last_offset, .. } = *batch;
            let record = if is_skipped(first_offset, last_offset) { Ok(None) } else { batch.next_record() };
            match record.map_err(|error| self.blame(first_offset, last_offset, &error))? {
                Some(record) if record.offset < self.taken.next_offset || is_skipped(record.offset, record.offset) => {}
                Some(record) => self.records.push_back(record),
                None => drop(self.batches.pop_front()),
            }
        }
        if self.records.is_empty() {
            self.taken = PartitionPosition { deleted_lsn: self.taken.deleted_lsn, ..self.fetched };
            self.current_at = self.current_at.max(self.drained_at);
        }
        Ok(self.records.get(ahead))
    }

    /// Moves past the next record, which must have been seen.
    pub fn advance(&mut self) {
        let record = self.records.pop_front().expect("a record is seen before it is passed");
        self.taken.next_offset = record.offset + 1;
        self.taken.leader_epoch = record.leader_epoch;
        self.tried = self.taken.next_offset;
        self.current_at = self.current_at.max(u64::try_from(record.unix_millis).ok().map(UnixMillis));
    }

    pub fn records_seen(&self) -> usize {
        self.records.len()
    }

    pub fn is_at_limit(&self) -> bool {
        self.records.front().map_or(self.taken.next_offset, |next| next.offset) >= self.limit
    }
}
