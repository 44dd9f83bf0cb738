//! Fetches what the delta has gained since this node last read a part: more rows of a chunk, and more tombstones.
//!
//! A file's older tombstones are in its delete bitmap in the object store, and only the later ones are in the delta. So
//! a file's tombstones are read as the bitmap followed by a tail.
//!
//! A warm scan lacks a little of each kind, and gets all of it in one call.

use std::ops::Range;
use std::sync::Arc;

use datafusion::physical_plan::metrics::Count;
use futures::future::{BoxFuture, try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::{Either, Itertools, izip};
use silt_core::{Column, ColumnId, Error, PartId, Result, TabletId};
use silt_delta::{Fetched, Want};
use silt_host::stall::waiting_for;
use silt_part::{BLOCK_ROWS, DeleteBitmap, Vector};

use super::context::{BlockId, FILES_AT_ONCE, ReadContext, VectorId, written};
use super::entry::{CacheEntry, CacheItem, PartCacheKey};
use super::following::GrowingValue;
use super::in_flight::ReadPriority;
use super::parts::Part;
use super::prefixes::{Gap, Prefix};
use super::tombstones::TombstonePrefix;

/// The least memory that one value of a chunk takes while it is fetched, encoded and decoded together.
const FETCHED_VALUE_BYTES: u64 = 8;
/// Nearly every query fetches a few new rows. So little is not reserved, or a warm query would queue behind cold ones. Every
/// text counts as the chunk's widest, so the true size is usually far less.
const SMALL_TAILS_BYTES: u64 = 2 << 20;
/// How many values of chunks may come in the same call as a scan's tombstones. Other queries may be waiting for those.
const VALUES_BESIDE_TOMBSTONES: u64 = 1 << 16;
/// Adding this many values to the cache takes about a millisecond.
const BRIEF_VALUES: u64 = 1 << 17;

/// A value to extend, and as much of it as is cached or on its way.
type VectorGap = (VectorId, Option<Prefix>);
type TombstoneGap = (Arc<Part>, Option<Prefix>);
/// Some rows of one column of a chunk.
type ColumnRange = (Arc<Part>, ColumnId, Range<u32>);

/// Which of the two cached forms of a part's tombstones is wanted.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TombstoneUse {
    /// The one that is followed and trimmed.
    Usual,
    /// One for when that will not do. It has every block, from the snapshot's own bitmap on.
    Spare,
}

impl TombstoneUse {
    fn item(self, part: &Part) -> CacheItem {
        match self {
            Self::Usual => CacheItem::Tombstones,
            Self::Spare => CacheItem::OlderTombstones { published: published(part) },
        }
    }
}

impl ReadContext {
    /// Returns these vectors of chunks. One may have more rows than its block, if a later snapshot has extended it.
    pub(super) async fn chunk_vectors(&self, ids: Vec<VectorId>, missed: &Count) -> Result<Vec<CacheEntry>> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let keys = ids.iter().map(|id| self.vector_key(id)).collect_vec();
        if self.priority == ReadPriority::Query {
            let shortfalls = self.reader.0.prefixes.shortfalls(keys.iter().copied());
            self.reader.wait_for_turn_or_round(self.at, ids.iter().map(growing_vector), &keys, &shortfalls).await;
        }
        let fill = |gaps: Vec<Gap>| {
            missed.add(gaps.len());
            let gaps = gaps.into_iter().map(|gap| (ids[gap.want].clone(), gap.before)).collect();
            self.clone().extend(Vec::new(), TombstoneUse::Usual, gaps)
        };
        let tablets = || ids.iter().map(|(block, _)| block.part.tablet).collect();
        self.reader.despite_outage(self.at, tablets, || self.reader.0.prefixes.get(&keys, fill)).await
    }

    /// Fetches each range of rows of a chunk's column from the delta, without caching it.
    pub(super) async fn fetch_rows(&self, ranges: Vec<ColumnRange>) -> Result<Vec<Vector>> {
        let tablets = || ranges.iter().map(|(part, ..)| part.tablet).collect();
        Ok(self.reader.despite_outage(self.at, tablets, || self.fetch_tails(&[], &ranges)).await?.1)
    }

    /// Brings the tombstones of each part up to this snapshot, for whichever of its blocks this node keeps.
    pub async fn follow_tombstones(&self, parts: &[Arc<Part>]) -> Result<()> {
        self.catch_up(parts, &|_, _| true, &[]).await.map(drop)
    }

    /// Returns exactly the first `dead` tombstones of each part. They may lack blocks, but only if they are `enough` for the part at
    /// that index. The same call brings these columns of the chunks up to date, where they lack few rows.
    pub async fn catch_up(
        &self,
        parts: &[Arc<Part>],
        is_enough: &(dyn Fn(usize, &TombstonePrefix) -> bool + Sync),
        columns: &[Column],
    ) -> Result<Vec<TombstonePrefix>> {
        let (indexes, with_dead): (Vec<_>, Vec<_>) = parts.iter().enumerate().filter(|(_, part)| part.dead > 0).unzip();
        let vectors = self.nearly_cached(parts, columns);
        let mut found = self.cached_tombstones(&with_dead, TombstoneUse::Usual, vectors).await?;
        // Where the cached tombstones start after this snapshot, they cannot be wound back to it. The snapshot's own are cached
        // too, or queries that have queued would each read the store, and so keep the queue long.
        let is_short = |&at: &usize| !found[at].as_ref().is_some_and(|found| is_enough(indexes[at], found));
        let short = (0..found.len()).filter(is_short).collect_vec();
        let short_parts = short.iter().map(|&at| with_dead[at]).collect_vec();
        for (at, whole) in
            short.into_iter().zip(self.cached_tombstones(&short_parts, TombstoneUse::Spare, Vec::new()).await?)
        {
            // Blocks that were lacking are likely to be read again, and should not need each later bitmap.
            if let (Some(_), Some(whole)) = (&found[at], &whole) {
                let key = self.key(with_dead[at], CacheItem::Tombstones, with_dead[at].dead);
                self.reader.0.prefixes.replace(key, CacheEntry::Tombstones(whole.clone()));
                metrics::counter!("silt_scan_tombstone_refills_total").increment(1);
            }
            found[at] = whole;
        }
        let mut found = found.into_iter();
        let of_part = |part: &Arc<Part>| match part.dead {
            0 => Ok(TombstonePrefix::none()),
            _ => (found.next().flatten())
                .ok_or_else(|| Error::internal(format!("{} has fewer tombstones than its bitmap", part.id))),
        };
        parts.iter().map(of_part).collect()
    }

    /// The chunks' vectors that lack some rows, as many of them as one small call can complete.
    fn nearly_cached(&self, parts: &[Arc<Part>], columns: &[Column]) -> Vec<VectorId> {
        let chunks = parts.iter().filter(|part| matches!(part.id, PartId::Chunk(_)) && !columns.is_empty());
        let chunks = chunks.map(BlockId::of_chunk).collect_vec();
        let ids = written(&chunks, columns).map(|(block, column)| (block.clone(), column.id)).collect_vec();
        let shortfalls = self.reader.0.prefixes.shortfalls(ids.iter().map(|id| self.vector_key(id)));
        let (mut values, mut bytes) = (0, 0);
        let mut chosen = Vec::new();
        for (id, rows) in ids.into_iter().zip(shortfalls).filter(|(_, rows)| *rows > 0) {
            let more = (values + u64::from(rows), bytes + u64::from(rows) * value_bytes(&id));
            if more.0 <= VALUES_BESIDE_TOMBSTONES && more.1 <= SMALL_TAILS_BYTES {
                (values, bytes) = more;
                chosen.push(id);
            }
        }
        chosen
    }

    /// Extends each part's tombstones as far as this snapshot, and the `vectors` too. The result is `None` where they start
    /// after the snapshot.
    async fn cached_tombstones(
        &self,
        parts: &[&Arc<Part>],
        usage: TombstoneUse,
        vectors: Vec<VectorId>,
    ) -> Result<Vec<Option<TombstonePrefix>>> {
        if parts.is_empty() && vectors.is_empty() {
            return Ok(Vec::new());
        }
        let keys = parts.iter().map(|part| self.key(part, usage.item(part), part.dead));
        let keys = keys.chain(vectors.iter().map(|id| self.vector_key(id))).collect_vec();
        let fill = |gaps: Vec<Gap>| {
            let (tombstones, vectors): (Vec<_>, Vec<_>) =
                gaps.into_iter().partition_map(|Gap { want, before }| match want.checked_sub(parts.len()) {
                    None => Either::Left((parts[want].clone(), before)),
                    Some(index) => Either::Right((vectors[index].clone(), before)),
                });
            self.counters.cache_misses.add(vectors.len());
            self.clone().extend(tombstones, usage, vectors)
        };
        let prefixes = &self.reader.0.prefixes;
        // Many queries wait for a brief load, so it must not wait for a core behind their scans.
        let shortfalls = prefixes.shortfalls(keys.iter().copied());
        let is_brief = shortfalls.iter().copied().map(u64::from).sum::<u64>() <= BRIEF_VALUES;
        if self.priority == ReadPriority::Query && usage == TombstoneUse::Usual {
            let values = parts.iter().copied().map(growing_tombstones).chain(vectors.iter().map(growing_vector));
            self.reader.wait_for_turn_or_round(self.at, values, &keys, &shortfalls).await;
        }
        let get = || prefixes.get_on(is_brief.then_some(&self.reader.0.network), &keys, fill);
        let all_parts = || parts.iter().copied().chain(vectors.iter().map(|(block, _)| &block.part));
        let kept = self.reader.despite_outage(self.at, || all_parts().map(|part| part.tablet).collect(), get).await?;
        Ok(kept.into_iter().zip(parts).map(|(kept, part)| kept.into_tombstones().first(part.dead)).collect())
    }

    /// Returns the whole of each value at this snapshot, the tombstones first.
    fn extend(
        self,
        tombstones: Vec<TombstoneGap>,
        usage: TombstoneUse,
        vectors: Vec<VectorGap>,
    ) -> BoxFuture<'static, Result<Vec<CacheEntry>>> {
        Box::pin(async move {
            let start = async |(part, before): &TombstoneGap| match before {
                Some(before) => Ok(before.clone().entry().await?.into_tombstones()),
                None => self.published_tombstones(part, usage).boxed().await,
            };
            let starts = stream::iter(tombstones.iter().map(start).collect_vec()).buffered(FILES_AT_ONCE);
            let (starts, (dead, rows)) =
                try_join(starts.try_collect::<Vec<_>>(), self.fetch_gaps(&tombstones, &vectors)).await?;
            if self.priority == ReadPriority::Query {
                let values = dead.iter().flatten().map(Vec::len).chain(rows.iter().map(Vector::len)).sum();
                let columns = vectors.iter().map(|(id, _)| growing_vector(id));
                let growing = tombstones.iter().map(|(part, _)| (part, None));
                let growing = growing.chain(columns.filter(|(part, _)| part.rows < BLOCK_ROWS));
                self.reader.0.followed.note(self.at, values, growing);
            }
            let finish = async |part: &Part, start: TombstonePrefix, tail: Option<Vec<u32>>| {
                let tombstones = match tail {
                    Some(tail) => start.extended(&tail, part.rows).map_err(|error| error.context(part.id))?,
                    None => self.tombstones_from_bitmap(part, usage).boxed().await?,
                };
                Ok::<_, Error>(CacheEntry::Tombstones(tombstones))
            };
            let finished = izip!(&tombstones, starts, dead).map(|((part, _), start, tail)| finish(part, start, tail));
            let mut extended = try_join_all(finished.collect_vec()).await?;
            for ((_, before), tail) in vectors.into_iter().zip(rows) {
                extended.push(CacheEntry::of_chunk_vector(match before {
                    Some(before) => before.entry().await?.into_vector().extended(&tail),
                    None => tail,
                }));
            }
            Ok(extended)
        })
    }

    async fn fetch_gaps(&self, tombstones: &[TombstoneGap], vectors: &[VectorGap]) -> Result<FetchedTails> {
        let from = |(part, before): &TombstoneGap| before.as_ref().map_or(published(part), |before| before.length);
        let dead = tombstones.iter().map(|gap| (&*gap.0, from(gap))).collect_vec();
        let range = |((block, column), before): &VectorGap| {
            (block.part.clone(), *column, before.as_ref().map_or(0, |before| before.length)..block.rows)
        };
        let ranges = vectors.iter().map(range).collect_vec();
        let bytes = vectors.iter().zip(&ranges).map(|((id, _), (.., rows))| rows.len() as u64 * value_bytes(id)).sum();
        // Queries share these loads, so none may wait at a lower priority than theirs.
        let context = self.clone().with_priority(self.priority.min(ReadPriority::Query));
        let _permit = if bytes > SMALL_TAILS_BYTES { Some(context.admit_fetch(bytes).await?) } else { None };
        self.fetch_tails(&dead, &ranges).await
    }

    /// Reads a part's tombstones from the bitmap that this snapshot names, whatever the cache holds.
    async fn tombstones_from_bitmap(&self, part: &Part, usage: TombstoneUse) -> Result<TombstonePrefix> {
        let lacking = [(part, published(part))];
        let (start, (mut tail, _)) =
            try_join(self.published_tombstones(part, usage), self.fetch_tails(&lacking, &[])).await?;
        let tail = tail.remove(0).ok_or_else(|| self.too_old())?;
        start.extended(&tail, part.rows).map_err(|error| error.context(part.id))
    }

    /// Reads the tombstones in the part's delete bitmap, if it has one.
    async fn published_tombstones(&self, part: &Part, usage: TombstoneUse) -> Result<TombstonePrefix> {
        let Some((bitmap, key)) = part.bitmap().zip(self.bitmap_key(part)) else { return Ok(TombstonePrefix::none()) };
        let saved = self.reader.0.cache.get_without_fetching(&key).await.map(CacheEntry::into_tombstones);
        if let Some(saved) = saved.clone().filter(|saved| usage == TombstoneUse::Usual || saved.is_whole()) {
            return Ok(saved);
        }
        // No one node need have every block, so each is sought here and then with its own holders.
        let mut pieces = Vec::from_iter(saved.into_iter().chain(self.bitmap_in_memory(part)));
        let is_lacking = |&block: &u32| !pieces.iter().any(|piece| piece.has([block]));
        let lacking = (0..part.rows.div_ceil(BLOCK_ROWS)).filter(is_lacking).collect_vec();
        let read = async {
            let bytes = self.read_store(std::slice::from_ref(&bitmap.extent)).await?.remove(0);
            let tombstones =
                TombstonePrefix::from_bitmap(DeleteBitmap::decode(&bytes, part.id, bitmap)?.dead, part.rows)?;
            Ok(vec![CacheEntry::Tombstones(tombstones)])
        };
        if !lacking.is_empty() {
            let keys = self.keys_of_bitmap(part, &lacking);
            let read = self.read_or_borrow(&keys, lacking.iter().map(|&it| self.lenders(part, it)).collect(), read);
            let entries = waiting_for(|| self.describe_parts([part]), read).await?;
            pieces.extend(entries.into_iter().map(CacheEntry::into_tombstones));
        }
        TombstonePrefix::joined(&pieces, bitmap.dead, part.rows).map_err(|error| error.context(part.id))
    }

    /// The tombstones in the part's delete bitmap, for those of its blocks that are in memory.
    pub(super) fn bitmap_in_memory(&self, part: &Part) -> Option<TombstonePrefix> {
        self.reader.as_bitmap(&self.key(part, CacheItem::Tombstones, published(part)), |_| true)
    }

    /// The keys by which peers are asked for these blocks of it.
    pub(super) fn keys_of_bitmap(&self, part: &Part, blocks: &[u32]) -> Vec<PartCacheKey> {
        blocks.iter().map(|&block| self.key(part, CacheItem::BlockTombstones { block }, published(part))).collect()
    }

    /// Fetches each part's tombstones from the given count up to the snapshot's, and each range of rows. Adjacent ranges that
    /// differ only in their column are sent as one request.
    async fn fetch_tails(&self, dead: &[(&Part, u32)], ranges: &[ColumnRange]) -> Result<FetchedTails> {
        let of_tombstones = |&(part, from): &(&Part, u32)| -> Option<(TabletId, Want)> {
            (from < part.dead).then_some((part.tablet, Want::Tombstones { part: part.id, dead: from..part.dead }))
        };
        let of_rows = |group: &[ColumnRange]| {
            let (part, _, rows) = &group[0];
            let PartId::Chunk(chunk) = part.id else { unreachable!("only chunks have rows in the delta") };
            let columns = group.iter().map(|range| range.1).collect();
            (part.tablet, Want::Rows { chunk, columns, rows: rows.clone() })
        };
        let mut wants = dead.iter().filter_map(of_tombstones).collect_vec();
        let tombstone_wants = wants.len();
        wants.extend(ranges.chunk_by(|a, b| (a.0.id, &a.2) == (b.0.id, &b.2)).map(of_rows));
        let describe = || self.describe_parts(dead.iter().map(|it| it.0).chain(ranges.iter().map(|it| &*it.0)));
        let mut fetched = waiting_for(describe, self.read_delta(wants)).await?;
        let rows = fetched.split_off(tombstone_wants.min(fetched.len()));
        Ok((tombstone_tails(dead, fetched)?, row_tails(ranges, rows)?))
    }
}

/// The new tombstones of some parts, and the new rows of some vectors. The first is `None` where the delta has already
/// dropped some of them, because a newer bitmap holds them.
type FetchedTails = (Vec<Option<Vec<u32>>>, Vec<Vector>);

fn tombstone_tails(wanted: &[(&Part, u32)], fetched: Vec<Fetched>) -> Result<Vec<Option<Vec<u32>>>> {
    let mut fetched = fetched.into_iter();
    let tail = |&(part, from): &(&Part, u32)| {
        if from == part.dead {
            return Ok(Some(Vec::new()));
        }
        let reply = if from < part.dead { fetched.next() } else { None };
        match reply {
            Some(Fetched::Tombstones(positions)) if positions.len() == (from..part.dead).len() => {
                Ok(Some(positions.into_iter().map(|position| position.0).collect()))
            }
            Some(Fetched::Gone) => Ok(None),
            _ => Err(Error::corrupt(format!("the delta did not send tombstones {from}..{} of {}", part.dead, part.id))),
        }
    };
    wanted.iter().map(tail).collect()
}

fn row_tails(wanted: &[ColumnRange], fetched: Vec<Fetched>) -> Result<Vec<Vector>> {
    let mut encoded = fetched.into_iter().flat_map(|fetched| match fetched {
        Fetched::Rows(vectors) => vectors,
        Fetched::Tombstones(_) | Fetched::Gone | Fetched::PageDirectory(_) => Vec::new(),
    });
    let decode = |(part, _, rows): &ColumnRange| match encoded.next().map(|bytes| Vector::decode(&bytes)) {
        Some(Ok(vector)) if vector.len() == rows.len() => Ok(vector),
        Some(Err(error)) => Err(error.context(part.id)),
        _ => Err(Error::corrupt(format!("the delta did not send rows {rows:?} of {}", part.id))),
    };
    wanted.iter().map(decode).collect()
}

fn growing_tombstones(part: &Arc<Part>) -> GrowingValue<'_> {
    (part, None)
}

fn growing_vector((block, column): &VectorId) -> GrowingValue<'_> {
    (&block.part, Some(*column))
}

/// The memory that one of a vector's values may take while it is fetched.
fn value_bytes((block, column): &VectorId) -> u64 {
    FETCHED_VALUE_BYTES.max(2 * block.estimated_bytes(*column) / u64::from(block.rows))
}

/// How many of the part's tombstones are in its delete bitmap.
fn published(part: &Part) -> u32 {
    part.bitmap().map_or(0, |bitmap| bitmap.dead)
}
