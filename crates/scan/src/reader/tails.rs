//! Fetches what the delta has gained since this node last read a part: more rows of a chunk, and more tombstones.
//!
//! A file's older tombstones are in its delete bitmap in the object store, and only the later ones are in the delta. So
//! a file's tombstones are read as the bitmap followed by a tail.

use std::ops::Range;
use std::sync::Arc;

use datafusion::physical_plan::metrics::Count;
use futures::future::{try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_core::{ColumnId, Error, PartId, Result, TabletId};
use silt_delta::{Fetched, Want};
use silt_host::stall::waiting_for;
use silt_part::{DeleteBitmap, Vector};

use super::context::{FILES_AT_ONCE, ReadContext, VectorId};
use super::entry::{CacheEntry, CacheItem};
use super::in_flight::ReadPriority;
use super::parts::Part;
use super::prefixes::{Gap, Prefix};
use super::tombstones::TombstonePrefix;

/// The least memory that one value of a chunk takes while it is fetched, encoded and decoded together.
const FETCHED_VALUE_BYTES: u64 = 8;
/// Nearly every query fetches a few new rows. So little is not reserved, or a warm query would queue behind cold ones.
const SMALL_TAILS_BYTES: u64 = 256 << 10;

impl ReadContext {
    /// Returns these vectors of chunks. One may have more rows than its block, if a later snapshot has extended it.
    pub(super) async fn chunk_vectors(&self, ids: Vec<VectorId>, missed: &Count) -> Result<Vec<CacheEntry>> {
        let keys = ids.iter().map(|id| self.vector_key(id)).collect_vec();
        let fill = |gaps: Vec<Gap>| {
            missed.add(gaps.len());
            self.clone().extend_vectors(gaps.into_iter().map(|gap| (ids[gap.want].clone(), gap.before)).collect())
        };
        self.reader.0.prefixes.get(&keys, fill).await
    }

    async fn extend_vectors(self, gaps: Vec<(VectorId, Option<Prefix>)>) -> Result<Vec<CacheEntry>> {
        let lacking = |((block, column), before): &(VectorId, Option<Prefix>)| {
            (block.part.clone(), *column, before.as_ref().map_or(0, |before| before.length)..block.rows)
        };
        let lacking = gaps.iter().map(lacking).collect_vec();
        let tails = {
            let value_bytes = |(block, column): &VectorId| {
                FETCHED_VALUE_BYTES.max(2 * block.estimated_bytes(*column) / u64::from(block.rows))
            };
            let bytes =
                gaps.iter().zip(&lacking).map(|((id, _), (.., rows))| rows.len() as u64 * value_bytes(id)).sum();
            // Queries share these loads, so none may wait at a lower priority than theirs.
            let priority = self.priority.min(ReadPriority::Query);
            let context = self.clone().with_priority(priority);
            let _permit = if bytes > SMALL_TAILS_BYTES { Some(context.admit_fetch(bytes).await?) } else { None };
            self.fetch_rows(lacking).await?
        };
        let mut extended = Vec::with_capacity(gaps.len());
        for ((_, before), tail) in gaps.into_iter().zip(tails) {
            extended.push(CacheEntry::Vector(Arc::new(match before {
                Some(before) => Vector::concat(&[&*before.entry().await?.into_vector(), &tail]),
                None => tail,
            })));
        }
        Ok(extended)
    }

    /// Fetches each range of rows of a chunk's column from the delta. Adjacent ranges that differ only in their column
    /// are sent as one request.
    pub(super) async fn fetch_rows(&self, ranges: Vec<(Arc<Part>, ColumnId, Range<u32>)>) -> Result<Vec<Vector>> {
        let want = |group: &[(Arc<Part>, ColumnId, Range<u32>)]| {
            let (part, _, rows) = &group[0];
            let PartId::Chunk(chunk) = part.id else { unreachable!("only chunks have rows in the delta") };
            (
                part.tablet,
                Want::Rows { chunk, columns: group.iter().map(|range| range.1).collect(), rows: rows.clone() },
            )
        };
        let wants = ranges.chunk_by(|a, b| (a.0.id, &a.2) == (b.0.id, &b.2)).map(want).collect();
        let fetched = waiting_for(|| self.describe_parts(ranges.iter().map(|range| &*range.0)), self.read_delta(wants));
        let mut encoded = fetched.await?.into_iter().flat_map(|fetched| match fetched {
            Fetched::Rows(vectors) => vectors,
            Fetched::Tombstones(_) | Fetched::Gone | Fetched::PageDirectory(_) => Vec::new(),
        });
        let decode =
            |(part, _, rows): (Arc<Part>, _, Range<u32>)| match encoded.next().map(|bytes| Vector::decode(&bytes)) {
                Some(Ok(vector)) if vector.len() == rows.len() => Ok(vector),
                Some(Err(error)) => Err(error.context(part.id)),
                _ => Err(Error::corrupt(format!("the delta did not send rows {rows:?} of {}", part.id))),
            };
        ranges.into_iter().map(decode).collect()
    }

    /// Returns exactly the first `dead` tombstones of each part.
    pub async fn tombstones(&self, parts: &[Arc<Part>]) -> Result<Vec<TombstonePrefix>> {
        let with_dead = parts.iter().filter(|part| part.dead > 0).collect_vec();
        let found = self.cached_tombstones(&with_dead, |_| CacheItem::Tombstones).await?;
        // Where the cached tombstones start from a bitmap that is newer than this snapshot, they cannot be wound back to
        // it. The snapshot's own are cached too, or queries that have queued would each read the store, and so keep the
        // queue long.
        let too_new = with_dead.iter().zip(&found).filter(|(_, found)| found.is_none()).map(|(part, _)| *part);
        let item = |part: &Part| CacheItem::OlderTombstones { published: published(part) };
        let mut older = self.cached_tombstones(&too_new.collect_vec(), item).await?.into_iter();
        let mut found = found.into_iter();
        let of_part = |part: &Arc<Part>| match part.dead {
            0 => Ok(TombstonePrefix::none()),
            _ => (found.next().flatten().or_else(|| older.next().flatten()))
                .ok_or_else(|| Error::internal(format!("{} has fewer tombstones than its bitmap", part.id))),
        };
        parts.iter().map(of_part).collect()
    }

    /// Extends each part's `item` as far as this snapshot. The result is `None` where the item starts after it.
    async fn cached_tombstones(
        &self,
        parts: &[&Arc<Part>],
        item: fn(&Part) -> CacheItem,
    ) -> Result<Vec<Option<TombstonePrefix>>> {
        let keys = parts.iter().map(|part| self.key(part, item(part), part.dead)).collect_vec();
        let fill = |gaps: Vec<Gap>| {
            self.clone().extend_tombstones(gaps.into_iter().map(|gap| (parts[gap.want].clone(), gap.before)).collect())
        };
        let kept = self.reader.0.prefixes.get(&keys, fill).await?;
        Ok(kept.into_iter().zip(parts).map(|(kept, part)| kept.into_tombstones().first(part.dead)).collect())
    }

    async fn extend_tombstones(self, gaps: Vec<(Arc<Part>, Option<Prefix>)>) -> Result<Vec<CacheEntry>> {
        let from = |(part, before): &(Arc<Part>, Option<Prefix>)| {
            before.as_ref().map_or(published(part), |before| before.length)
        };
        let lacking = gaps.iter().map(|gap| (&*gap.0, from(gap))).collect_vec();
        let start = async |(part, before): &(Arc<Part>, Option<Prefix>)| match before {
            Some(before) => Ok(before.clone().entry().await?.into_tombstones()),
            None => self.published_tombstones(part).boxed().await,
        };
        let starts = stream::iter(gaps.iter().map(start).collect_vec()).buffered(FILES_AT_ONCE).try_collect::<Vec<_>>();
        let (starts, tails) = try_join(starts, self.fetch_tombstones(&lacking)).await?;
        let finish = async |part: &Part, start: TombstonePrefix, tail: Option<Vec<u32>>| {
            let tombstones = match tail {
                Some(tail) => start.extended(&tail, part.rows).map_err(|error| error.context(part.id))?,
                None => self.tombstones_from_bitmap(part).boxed().await?,
            };
            Ok(CacheEntry::Tombstones(tombstones))
        };
        let finished = itertools::izip!(&gaps, starts, tails).map(|((part, _), start, tail)| finish(part, start, tail));
        try_join_all(finished.collect_vec()).await
    }

    /// Reads a part's tombstones from the bitmap that this snapshot names, whatever the cache holds.
    async fn tombstones_from_bitmap(&self, part: &Part) -> Result<TombstonePrefix> {
        let lacking = [(part, published(part))];
        let (start, mut tail) = try_join(self.published_tombstones(part), self.fetch_tombstones(&lacking)).await?;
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

    /// Fetches each part's tombstones from the given count up to the snapshot's. The result is `None` where the delta
    /// has already dropped the first of them, because a newer bitmap holds them.
    async fn fetch_tombstones(&self, lacking: &[(&Part, u32)]) -> Result<Vec<Option<Vec<u32>>>> {
        let want = |&(part, from): &(&Part, u32)| -> Option<(TabletId, Want)> {
            (from < part.dead).then_some((part.tablet, Want::Tombstones { part: part.id, dead: from..part.dead }))
        };
        let fetched = self.read_delta(lacking.iter().filter_map(want).collect());
        let describe = || self.describe_parts(lacking.iter().map(|&(part, _)| part));
        let mut fetched = waiting_for(describe, fetched).await?.into_iter();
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
                _ => Err(Error::corrupt(format!(
                    "the delta did not send tombstones {from}..{} of {}",
                    part.dead, part.id
                ))),
            }
        };
        lacking.iter().map(tail).collect()
    }
}

/// How many of the part's tombstones are in its delete bitmap.
fn published(part: &Part) -> u32 {
    part.bitmap().map_or(0, |bitmap| bitmap.dead)
}
