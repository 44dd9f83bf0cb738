//! Keeps the cached rows and tombstones of busy parts nearly current between queries.
//!
//! Otherwise a query must first bring all that was written since the last one, which under a heavy stream is megabytes. So once a
//! query has had to fetch that much, the node *follows* those values: at short intervals it asks, in one call, for whatever
//! they have gained. That needs no snapshot, since a longer prefix serves every shorter one.
//!
//! A value is followed until it stops growing, or queries stop needing it. No answer depends on any of this.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::{ColumnId, Lsn, PartId};
use silt_delta::{Fetched, Want};
use silt_host::memory;
use silt_host::stall::waiting_for;
use silt_part::{BLOCK_ROWS, Vector};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::TableReader;
use super::call_budget::RoundWants;
use super::entry::{CacheEntry, CacheItem, PartCacheKey};
use super::parts::Part;

const INTERVAL: Duration = Duration::from_millis(25);
const TIMEOUT: Duration = Duration::from_secs(1);
/// A value is followed for this long after a query last lacked some of it.
const INTEREST_LASTS: Duration = Duration::from_secs(5);
/// A query's call of this many values starts following.
const LARGE_CALL_VALUES: usize = 1 << 13;
/// The delta defers writes until it has a batch, so a value that grows slowly gains nothing in this many rounds, and is given up.
const MAX_IDLE_ROUNDS: u8 = 3;
/// The most that one value may gain in a round.
const MAX_STEP: u32 = 1 << 14;
const MAX_VALUES: usize = 1 << 11;
/// Adding this much to the cache takes about as long as handing it to another thread.
const BRIEF_BYTES: usize = 64 << 10;

/// A chunk's column, or without one a part's tombstones.
pub(super) type GrowingValue<'a> = (&'a Arc<Part>, Option<ColumnId>);

#[derive(Default)]
pub(super) struct Followed {
    values: Mutex<BTreeMap<(PartId, Option<ColumnId>), Interest>>,
    began: Notify,
}

/// The last query that lacked some of a value.
struct Interest {
    part: Arc<Part>,
    at: Lsn,
    asked_at: Instant,
    /// For how many rounds in a row the value has gained nothing.
    idle_rounds: u8,
}

/// A followed value, as much of it as is cached.
struct HeldValue {
    part: Arc<Part>,
    key: PartCacheKey,
    entry: CacheEntry,
}

impl Followed {
    /// Notes that a query at this snapshot has fetched so many `values` to extend these.
    pub fn note<'a>(&self, at: Lsn, values: usize, extended: impl Iterator<Item = GrowingValue<'a>> + Clone) {
        let mut followed = self.values.lock();
        if values < LARGE_CALL_VALUES
            && !extended.clone().any(|(part, column)| followed.contains_key(&(part.id, column)))
        {
            return;
        }
        if followed.is_empty() {
            self.began.notify_one();
        }
        let asked_at = Instant::now();
        for (part, column) in extended {
            if followed.len() < MAX_VALUES || followed.contains_key(&(part.id, column)) {
                followed.insert((part.id, column), Interest { part: part.clone(), at, asked_at, idle_rounds: 0 });
            }
        }
    }
}

impl HeldValue {
    fn column(&self) -> Option<ColumnId> {
        if let CacheItem::Vector { column, .. } = self.key.item { Some(column) } else { None }
    }

    fn is_asked_for_with(&self, other: &Self) -> bool {
        self.column().is_some() && (self.key.part, self.key.length) == (other.key.part, other.key.length)
    }

    fn longer_by(&self, gained: usize, entry: CacheEntry) -> (PartCacheKey, CacheEntry) {
        (PartCacheKey { length: self.key.length + gained as u32, ..self.key }, entry)
    }
}

impl TableReader {
    /// Runs until the future is dropped.
    pub async fn keep_following(&self) -> Infallible {
        let followed = &self.0.followed;
        loop {
            followed.began.notified().await;
            while !followed.values.lock().is_empty() {
                sleep(INTERVAL).await;
                if memory::is_full() || timeout(TIMEOUT, self.follow_once()).await.is_err() {
                    followed.values.lock().clear();
                }
            }
        }
    }

    async fn follow_once(&self) {
        let mut at = Lsn::ZERO;
        let mut held = Vec::new();
        self.0.followed.values.lock().retain(|&(_, column), interest| {
            let age = interest.asked_at.elapsed();
            // Where queries come more often than rounds, they keep the value current themselves.
            if age >= INTERVAL
                && let Some(value) = self.held_value((&interest.part, column))
            {
                at = at.max(interest.at);
                held.push(value);
            }
            age < INTEREST_LASTS && interest.idle_rounds < MAX_IDLE_ROUNDS
        });
        if !held.is_empty() && self.0.call_budget.take_spare_turn(self.turn_interval()) {
            self.fetch_growth(at, held).await;
        }
    }

    /// Called before a query fetches the tails of these values, each with its key at the snapshot. If the node has used up its
    /// [budget of calls](super::call_budget), it waits for a round that is likely to bring them.
    pub(super) async fn wait_for_turn_or_round<'a>(
        &self,
        at: Lsn,
        values: impl Iterator<Item = GrowingValue<'a>>,
        keys: &[PartCacheKey],
        shortfalls: &[u32],
    ) {
        // A round only extends what is cached, and by a bounded step. The other calls follow the stream, and not the queries.
        let suits_a_round = |(key, &short): (&PartCacheKey, &u32)| short < key.length && short <= MAX_STEP;
        if shortfalls.iter().all(|&short| short == 0) || !keys.iter().zip(shortfalls).all(suits_a_round) {
            return;
        }
        let add_wants = |wants: &mut RoundWants| {
            wants.at = wants.at.max(at);
            let lacking = values.zip(shortfalls).filter(|(_, short)| **short > 0);
            wants.values.extend(lacking.map(|((part, column), _)| ((part.id, column), part.clone())));
        };
        let this = self.clone();
        let fetch = move |RoundWants { at, values }| async move {
            let held = values.iter().filter_map(|((_, column), part)| this.held_value((part, *column))).collect();
            this.fetch_growth(at, held).await;
        };
        let Some(round) = self.0.call_budget.turn_or_round(self.turn_interval(), add_wants, fetch) else { return };
        metrics::counter!("silt_scan_shared_tail_calls_total").increment(1);
        {
            // Many queries wait for it, so it must not wait for a core behind their scans.
            let _entered = self.0.network.enter();
            round.start();
        }
        waiting_for(|| "this node's turn to call the delta".to_owned(), round.wait()).await.ok();
    }

    fn turn_interval(&self) -> Duration {
        self.0.delta.tail_call_interval(&self.latest_catalog())
    }

    fn held_value(&self, (part, column): GrowingValue<'_>) -> Option<HeldValue> {
        let item = column.map_or(CacheItem::Tombstones, |column| CacheItem::Vector { block: 0, column });
        let (key, entry) = self.0.prefixes.at_rest(part.id, item)?;
        Some(HeldValue { part: part.clone(), key, entry })
    }

    async fn fetch_growth(&self, at: Lsn, held: Vec<HeldValue>) {
        let wants = held.chunk_by(HeldValue::is_asked_for_with).map(|values| (values[0].part.tablet, want_of(values)));
        let answers = self.0.delta.growth(&self.latest_catalog(), at, wants.collect()).await;
        let size_bytes: usize = answers.iter().flatten().map(Fetched::size_bytes).sum();
        metrics::counter!("silt_scan_followed_bytes_total").increment(size_bytes as u64);
        if size_bytes <= BRIEF_BYTES {
            return self.add_growth(&held, answers);
        }
        let this = self.clone();
        self.compute(false, move || this.add_growth(&held, answers)).await;
    }

    /// Extends those of these values that are cached, at least as far as `at`, unless they have gained too much for one call.
    pub(super) async fn extend_ahead(&self, at: Lsn, values: Vec<GrowingValue<'_>>) {
        let held = values.into_iter().filter_map(|value| self.held_value(value)).collect_vec();
        if !held.is_empty() && !memory::is_full() && self.0.call_budget.take_spare_turn(self.turn_interval()) {
            self.fetch_growth(at, held).await;
        }
    }

    fn add_growth(&self, held: &[HeldValue], answers: Vec<Option<Fetched>>) {
        for (values, answer) in held.chunk_by(HeldValue::is_asked_for_with).zip(answers) {
            let longer = answer.and_then(|answer| extended(values, answer)).unwrap_or_default();
            let (keys, entries): (Vec<_>, Vec<_>) = longer.into_iter().unzip();
            self.0.prefixes.insert(&keys, &entries);
            let mut followed = self.0.followed.values.lock();
            for value in values {
                if let Some(interest) = followed.get_mut(&(value.key.part, value.column())) {
                    interest.idle_rounds = if keys.is_empty() { interest.idle_rounds + 1 } else { 0 };
                }
            }
        }
    }
}

fn want_of(values: &[HeldValue]) -> Want {
    let PartCacheKey { part, length, .. } = values[0].key;
    let next = length..length.saturating_add(MAX_STEP);
    match (part, values.iter().filter_map(HeldValue::column).collect_vec()) {
        (PartId::Chunk(chunk), columns) if !columns.is_empty() => Want::Rows { chunk, columns, rows: next },
        _ => Want::Tombstones { part, dead: next },
    }
}

/// Returns `None` if the answer makes no sense. A query that needs it will report that.
fn extended(values: &[HeldValue], answer: Fetched) -> Option<Vec<(PartCacheKey, CacheEntry)>> {
    match (answer, values) {
        (Fetched::Tombstones(positions), [value @ HeldValue { part, entry: CacheEntry::Tombstones(before), .. }]) => {
            // A chunk may have grown since its part was listed.
            let rows = if let PartId::Chunk(_) = part.id { BLOCK_ROWS } else { part.rows };
            let longer = before.extended(&positions.iter().map(|position| position.0).collect_vec(), rows).ok()?;
            Some(vec![value.longer_by(positions.len(), CacheEntry::Tombstones(longer))])
        }
        (Fetched::Rows(tails), _) if tails.len() == values.len() => {
            let extend = |(value, tail): (&HeldValue, bytes::Bytes)| {
                let CacheEntry::Vector(before) = &value.entry else { return None };
                let tail = Vector::decode(&tail).ok()?;
                Some(value.longer_by(tail.len(), CacheEntry::of_chunk_vector(before.extended(&tail))))
            };
            values.iter().zip(tails).map(extend).collect()
        }
        _ => None,
    }
}
