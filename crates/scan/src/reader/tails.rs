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
use super::entry::{CacheEntry, CacheItem};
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

impl ReadContext {
    /// Returns these vectors of chunks. One may have more rows than its block, if a later snapshot has extended it.
    pub(super) async fn chunk_vectors(&self, ids: Vec<VectorId>, missed: &Count) -> Result<Vec<CacheEntry>> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let keys = ids.iter().map(|id| self.vector_key(id)).collect_vec();
        let fill = |gaps: Vec<Gap>| {
            missed.add(gaps.len());
            self.clone().extend(Vec::new(), gaps.into_iter().map(|gap| (ids[gap.want].clone(), gap.before)).collect())
        };
        self.reader.0.prefixes.get(&keys, fill).await
    }

    /// Fetches each range of rows of a chunk's column from the delta, without caching it.
    pub(super) async fn fetch_rows(&self, ranges: Vec<ColumnRange>) -> Result<Vec<Vector>> {
        Ok(self.fetch_tails(&[], &ranges).await?.1)
    }

    /// Returns exactly the first `dead` tombstones of each part.
    pub async fn tombstones(&self, parts: &[Arc<Part>]) -> Result<Vec<TombstonePrefix>> {
        self.catch_up(parts, &[]).await
    }

    /// As [`Self::tombstones`]. The same call brings these columns of the chunks up to date, where they lack few rows.
    pub async fn catch_up(&self, parts: &[Arc<Part>], columns: &[Column]) -> Result<Vec<TombstonePrefix>> {
        let with_dead = parts.iter().filter(|part| part.dead > 0).collect_vec();
        let vectors = self.nearly_cached(parts, columns);
        let found = self.cached_tombstones(&with_dead, |_| CacheItem::Tombstones, vectors).await?;
        // Where the cached tombstones start from a bitmap that is newer than this snapshot, they cannot be wound back to
        // it. The snapshot's own are cached too, or queries that have queued would each read the store, and so keep the
        // queue long.
        let too_new = with_dead.iter().zip(&found).filter(|(_, found)| found.is_none()).map(|(part, _)| *part);
        let item = |part: &Part| CacheItem::OlderTombstones { published: published(part) };
        let mut older = self.cached_tombstones(&too_new.collect_vec(), item, Vec::new()).await?.into_iter();
        let mut found = found.into_iter();
        let of_part = |part: &Arc<Part>| match part.dead {
            0 => Ok(TombstonePrefix::none()),
            _ => (found.next().flatten().or_else(|| older.next().flatten()))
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

    /// Extends each part's `item` as far as this snapshot, and the `vectors` too. The result is `None` where the item starts
    /// after the snapshot.
    async fn cached_tombstones(
        &self,
        parts: &[&Arc<Part>],
        item: fn(&Part) -> CacheItem,
        vectors: Vec<VectorId>,
    ) -> Result<Vec<Option<TombstonePrefix>>> {
        if parts.is_empty() && vectors.is_empty() {
            return Ok(Vec::new());
        }
        let keys = parts.iter().map(|part| self.key(part, item(part), part.dead));
        let keys = keys.chain(vectors.iter().map(|id| self.vector_key(id))).collect_vec();
        let fill = |gaps: Vec<Gap>| {
            let (tombstones, vectors): (Vec<_>, Vec<_>) =
                gaps.into_iter().partition_map(|Gap { want, before }| match want.checked_sub(parts.len()) {
                    None => Either::Left((parts[want].clone(), before)),
                    Some(index) => Either::Right((vectors[index].clone(), before)),
                });
            self.counters.cache_misses.add(vectors.len());
            self.clone().extend(tombstones, vectors)
        };
        let prefixes = &self.reader.0.prefixes;
        // Many queries wait for a brief load, so it must not wait for a core behind their scans.
        let is_brief =
            prefixes.shortfalls(keys.iter().copied()).into_iter().map(u64::from).sum::<u64>() <= BRIEF_VALUES;
        let kept = prefixes.get_on(is_brief.then_some(&self.reader.0.network), &keys, fill).await?;
        Ok(kept.into_iter().zip(parts).map(|(kept, part)| kept.into_tombstones().first(part.dead)).collect())
    }

    /// Returns the whole of each value at this snapshot, the tombstones first.
    fn extend(
        self,
        tombstones: Vec<TombstoneGap>,
        vectors: Vec<VectorGap>,
    ) -> BoxFuture<'static, Result<Vec<CacheEntry>>> {
        Box::pin(async move {
            let start = async |(part, before): &TombstoneGap| match before {
                Some(before) => Ok(before.clone().entry().await?.into_tombstones()),
                None => self.published_tombstones(part).boxed().await,
            };
            let starts = stream::iter(tombstones.iter().map(start).collect_vec()).buffered(FILES_AT_ONCE);
            let (starts, (dead, rows)) =
                try_join(starts.try_collect::<Vec<_>>(), self.fetch_gaps(&tombstones, &vectors)).await?;
            if self.priority == ReadPriority::Query {
                let values = dead.iter().flatten().map(Vec::len).chain(rows.iter().map(Vector::len)).sum();
                let columns = vectors.iter().map(|((block, column), _)| (&block.part, Some(*column)));
                let growing = tombstones.iter().map(|(part, _)| (part, None));
                let growing = growing.chain(columns.filter(|(part, _)| part.rows < BLOCK_ROWS));
                self.reader.0.followed.note(self.at, values, growing);
            }
            let finish = async |part: &Part, start: TombstonePrefix, tail: Option<Vec<u32>>| {
                let tombstones = match tail {
                    Some(tail) => start.extended(&tail, part.rows).map_err(|error| error.context(part.id))?,
                    None => self.tombstones_from_bitmap(part).boxed().await?,
                };
                Ok::<_, Error>(CacheEntry::Tombstones(tombstones))
            };
            let finished = izip!(&tombstones, starts, dead).map(|((part, _), start, tail)| finish(part, start, tail));
            let mut extended = try_join_all(finished.collect_vec()).await?;
            for ((_, before), tail) in vectors.into_iter().zip(rows) {
                extended.push(CacheEntry::Vector(Arc::new(match before {
                    Some(before) => Vector::concat(&[&*before.entry().await?.into_vector(), &tail]),
                    None => tail,
                })));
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
    async fn tombstones_from_bitmap(&self, part: &Part) -> Result<TombstonePrefix> {
        let lacking = [(part, published(part))];
        let (start, (mut tail, _)) = try_join(self.published_tombstones(part), self.fetch_tails(&lacking, &[])).await?;
        let tail = tail.remove(0).ok_or_else(|| self.too_old())?;
        start.extended(&tail, part.rows).map_err(|error| error.context(part.id))
    }

    /// Reads the tombstones in the part's delete bitmap, if it has one.
    async fn published_tombstones(&self, part: &Part) -> Result<TombstonePrefix> {
        let Some((bitmap, key)) = part.bitmap().zip(self.bitmap_key(part)) else { return Ok(TombstonePrefix::none()) };
        if let Some(saved) = self.reader.0.cache.get_without_fetching(&key).await {
            return Ok(saved.into_tombstones());
        }
        let read = async {
            let bytes = self.read_store(std::slice::from_ref(&bitmap.extent)).await?.remove(0);
            let tombstones =
                TombstonePrefix::from_bitmap(DeleteBitmap::decode(&bytes, part.id, bitmap)?.dead, part.rows)?;
            Ok(vec![CacheEntry::Tombstones(tombstones)])
        };
        let keys = [self.key(part, CacheItem::Tombstones, bitmap.dead)];
        let read = self.read_or_borrow(&keys, vec![self.lenders(part, 0)], read);
        let mut entries = waiting_for(|| self.describe_parts([part]), read).await?;
        Ok(entries.remove(0).into_tombstones())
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

/// The memory that one of a vector's values may take while it is fetched.
fn value_bytes((block, column): &VectorId) -> u64 {
    FETCHED_VALUE_BYTES.max(2 * block.estimated_bytes(*column) / u64::from(block.rows))
}

/// How many of the part's tombstones are in its delete bitmap.
fn published(part: &Part) -> u32 {
    part.bitmap().map_or(0, |bitmap| bitmap.dead)
}
