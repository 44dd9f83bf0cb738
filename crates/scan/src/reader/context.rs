//! Reads footers and vectors at one snapshot, from the cache, the object store or the delta.
//!
//! Each call takes many blocks and columns, and batches them into few requests. Whatever comes back is checked against
//! the snapshot's counts, so data that is missing or short fails the read and is never taken for empty (I7).

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use datafusion::physical_plan::metrics::{Count, Time};
use futures::FutureExt;
use futures::future::{ready, try_join, try_join_all};
use itertools::{Either, Itertools};
use metrics::counter;
use silt_core::catalog::Member;
use silt_core::error::SqlState;
use silt_core::{Column, ColumnId, ColumnType, Error, ErrorKind, Extent, Lsn, Result, TabletId};
use silt_delta::{Fetched, Want};
use silt_host::stall::{note_progress, waiting_for};
use silt_host::{Reservation, memory};
use silt_part::Vector;
use silt_store::{DiskQueue, Store};
use tokio::time::Instant;

use super::TableReader;
use super::entry::{CacheEntry, CacheItem, Footer, PartCacheKey};
use super::in_flight::{FetchPermit, ReadPriority};
use super::parts::{Part, PartOrigin};

/// A file of up to this size is fetched whole with its footer, which costs more bytes but saves a round trip.
pub(super) const SMALL_FILE_BYTES: u64 = 2 << 20;
/// A scan fetches the footers, or the bitmaps, of at most this many files at once.
pub(crate) const FILES_AT_ONCE: usize = 1024;

/// Counts where a scan's data came from. A vector that another query was already fetching counts as a cache hit.
#[derive(Clone, Default)]
pub struct ReadCounters {
    pub cache_hits: Count,
    pub cache_misses: Count,
    pub store_bytes: Count,
    pub delta_bytes: Count,
    /// How long the requests took, added up. Many are under way at once.
    pub store_time: Time,
    pub delta_time: Time,
}

/// One block of a part, with what it takes to fetch it.
#[derive(Clone)]
pub struct BlockId {
    pub part: Arc<Part>,
    pub block: u32,
    pub rows: u32,
    /// The file's footer. A chunk has none, and a scan of no columns does not fetch it.
    pub footer: Option<Arc<Footer>>,
}

impl BlockId {
    /// A chunk's only block.
    pub fn of_chunk(part: &Arc<Part>) -> Self {
        Self { part: part.clone(), block: 0, rows: part.rows, footer: None }
    }

    /// The type that the column had when the part was written, or `None` if the column was added later.
    pub(super) fn written_as(&self, column: ColumnId) -> Option<ColumnType> {
        match &self.part.origin {
            PartOrigin::Chunk { columns, .. } => columns.iter().find(|&&(id, _)| id == column).map(|&(_, ty)| ty),
            PartOrigin::File { .. } => self.footer().layout.column_type(column),
        }
    }

    /// The column in its present type. `stored` gives it as it was written, and is not called if it was added later.
    pub(super) fn present(&self, column: &Column, stored: impl FnOnce() -> Option<CacheEntry>) -> Option<Arc<Vector>> {
        let Some(written_as) = self.written_as(column.id) else {
            return Some(Arc::new(Vector::constant(column.ty.class(), column.backfill.as_datum(), self.rows as usize)));
        };
        let vector = stored()?.into_vector();
        Some(if written_as.is_held_like(column.ty) { vector } else { Arc::new(vector.widen(written_as, column)) })
    }

    /// An estimate of the memory that one of its vectors takes.
    pub fn estimated_bytes(&self, column: ColumnId) -> u64 {
        let rows = u64::from(self.rows);
        let guess = match (&self.footer, self.written_as(column), &self.part.origin) {
            (Some(footer), ..) => footer.resolved(self.block, column).map_or(0, |resolved| resolved.size_bytes),
            (None, Some(ty), PartOrigin::Chunk { widest_bytes, .. }) if ty.class().has_any_length() => *widest_bytes,
            (None, ..) => 0,
        };
        guess.max(2 * rows)
    }

    /// How many bytes one of its vectors takes in its file.
    fn stored_bytes(&self, column: ColumnId) -> u64 {
        let range = self.footer.as_ref().and_then(|footer| footer.layout.byte_range(self.block, column));
        range.map_or(0, |bytes| bytes.end - bytes.start)
    }

    fn footer(&self) -> &Footer {
        self.footer.as_ref().expect("a file's columns are read through its footer")
    }
}

/// Pairs each block with those of `columns` that it stores.
pub(super) fn written<'a>(
    blocks: &'a [BlockId],
    columns: &'a [Column],
) -> impl Iterator<Item = (&'a BlockId, &'a Column)> {
    blocks.iter().cartesian_product(columns).filter(|(block, column)| block.written_as(column.id).is_some())
}

/// One column of one block.
pub(crate) type VectorId = (BlockId, ColumnId);

fn extent_of((block, column): &VectorId) -> Extent {
    let PartOrigin::File { footer, .. } = &block.part.origin else { unreachable!("only files are in the store") };
    let bytes = block.footer().layout.byte_range(block.block, *column).expect("it was written");
    Extent { object: footer.object.clone(), bytes }
}

/// `fetched` has the bytes of each vector for which `whole_file` gives no file.
fn decode_vectors(
    ids: &[VectorId],
    fetched: Vec<Bytes>,
    whole_file: fn(&Footer) -> Option<&Bytes>,
) -> Result<Vec<CacheEntry>> {
    let mut fetched = fetched.into_iter();
    let decode = |id: &VectorId| {
        let (block, column) = id;
        let bytes = match whole_file(block.footer()) {
            Some(whole) => {
                let clamp = |offset: u64| whole.len().min(offset as usize);
                let range = extent_of(id).bytes;
                whole.slice(clamp(range.start)..clamp(range.end))
            }
            None => fetched.next().expect("there is one result for each request"),
        };
        let vector = block.footer().layout.decode(block.block, *column, bytes);
        Ok(CacheEntry::of_file_vector(vector.map_err(|error| error.context(block.part.id))?))
    };
    ids.iter().map(decode).collect()
}

/// This runs for each block, so the counters are found only once.
fn count_look_ups(wanted: usize, missed: usize) {
    static HITS: LazyLock<metrics::Counter> = LazyLock::new(|| metrics::counter!("silt_scan_cache_hits_total"));
    static MISSES: LazyLock<metrics::Counter> = LazyLock::new(|| metrics::counter!("silt_scan_cache_misses_total"));
    HITS.increment((wanted - missed) as u64);
    MISSES.increment(missed as u64);
}

/// The reader, together with the snapshot and the counters of one scan. It is cheap to clone.
#[derive(Clone)]
pub struct ReadContext {
    pub(super) reader: TableReader,
    pub(super) store: Store,
    pub(super) priority: ReadPriority,
    pub(super) disk_queue: DiskQueue,
    pub(super) at: Lsn,
    pub(super) counters: ReadCounters,
}

impl ReadContext {
    /// The same context, whose fetches wait for memory and for the object store at this priority.
    #[must_use]
    pub fn with_priority(self, priority: ReadPriority) -> Self {
        let store = &self.reader.0.store;
        let store = if priority <= ReadPriority::Query { store.clone() } else { store.background() };
        Self { store, priority, ..self }
    }

    /// Waits for room to fetch this many bytes. The caller must go on being polled until it drops the permit.
    pub async fn reserve_fetch(&self, bytes: u64) -> FetchPermit {
        self.reader.0.in_flight.reserve_fetch(self.priority, bytes).await
    }

    /// Waits for room to fetch and decode those of these vectors that are not in memory, if there are any.
    ///
    /// It comes before their keys are claimed in the cache. Otherwise a query could find them claimed by a load that is
    /// still waiting at a lower priority.
    pub(super) async fn reserve_vectors(&self, ids: &[VectorId]) -> Result<Option<FetchPermit>> {
        let mut bytes = 0;
        let mut largest_bytes = 0;
        for (block, column) in ids.iter().filter(|id| !self.reader.0.cache.is_in_memory(&self.vector_key(id))) {
            bytes += block.stored_bytes(*column) + block.estimated_bytes(*column);
            largest_bytes = largest_bytes.max(block.estimated_bytes(*column));
        }
        if bytes == 0 {
            return Ok(None);
        }
        // Vectors are decoded one at a time, each by way of a temporary copy.
        self.admit_fetch(bytes + largest_bytes).await.map(Some)
    }

    /// As [`Self::reserve_fetch`], but it also waits while the node is full, and fails if that lasts.
    pub(super) async fn admit_fetch(&self, bytes: u64) -> Result<FetchPermit> {
        loop {
            let permit = self.reserve_fetch(bytes).await;
            if !memory::is_full() {
                return Ok(permit);
            }
            // Scans that are stalled may each be holding a block, so a full node must stop fetching.
            drop(permit);
            memory::admit().await?;
        }
    }

    /// An empty reservation, for a batch of blocks that a scan holds before it needs them.
    pub fn read_ahead_reservation(&self) -> Reservation {
        self.reader.0.in_flight.read_ahead()
    }

    /// Whether [`Self::vectors`] would find all of these in memory just now.
    pub fn is_in_memory(&self, block: &BlockId, columns: &[Column]) -> bool {
        written(std::slice::from_ref(block), columns).all(|(_, column)| {
            let item = CacheItem::Vector { block: block.block, column: column.id };
            self.reader.0.cache.is_in_memory(&self.key(&block.part, item, block.rows))
        })
    }

    /// What [`Self::vectors`] would return for one block, if it is in memory. The caller must [count](Self::count_hits) it.
    pub fn vectors_in_memory(&self, block: &BlockId, columns: &[Column]) -> Option<Vec<Arc<Vector>>> {
        let now = Instant::now();
        let cached = |column: &Column| {
            let key = self.key(&block.part, CacheItem::Vector { block: block.block, column: column.id }, block.rows);
            match block.part.origin {
                PartOrigin::File { .. } => {
                    let seek = || self.reader.0.cache.get(&key).map(CacheEntry::into_vector);
                    block.footer().resolved(block.block, column.id)?.in_memory(now, seek).map(CacheEntry::Vector)
                }
                PartOrigin::Chunk { .. } => self.reader.0.prefixes.peek(&key),
            }
        };
        columns.iter().map(|column| block.present(column, || cached(column))).collect()
    }

    pub fn count_hits(&self, block: &BlockId, columns: &[Column]) {
        note_progress();
        let hits = columns.iter().filter(|column| block.written_as(column.id).is_some()).count();
        self.counters.cache_hits.add(hits);
        count_look_ups(hits, 0);
    }

    /// Returns a file's footer, or `None` for a chunk.
    pub async fn footer(&self, part: &Part) -> Result<Option<Arc<Footer>>> {
        let PartOrigin::File { footer, checksum, .. } = &part.origin else { return Ok(None) };
        let key = self.key(part, CacheItem::Footer, 0);
        if let Some(entry) = self.reader.0.cache.get(&key) {
            return Ok(Some(entry.into_footer()));
        }
        // A scan has one of these futures for each file, and that of a fetch takes tens of kilobytes.
        self.fetch_footer(part, footer.clone(), *checksum).boxed().await.map(Some)
    }

    async fn fetch_footer(&self, part: &Part, mut extent: Extent, checksum: u32) -> Result<Arc<Footer>> {
        let key = self.key(part, CacheItem::Footer, 0);
        let this = self.clone();
        let rows = part.rows;
        let mut start = 0;
        let whole_file = self.reader.0.in_flight.whole_file();
        if extent.bytes.end <= SMALL_FILE_BYTES && whole_file.try_grow(extent.bytes.end) {
            start = extent.bytes.start;
            extent.bytes.start = 0;
        }
        let _permit = self.admit_fetch(extent.size_bytes()).await?;
        let file = part.clone();
        let read = async move {
            let extents = [extent];
            let parse = |mut bytes: Vec<Bytes>| ready(Footer::parse(bytes.remove(0), start as usize, checksum));
            let footer =
                this.read_files(&[&file], &extents, this.read_store(&extents), parse).await?.holding(whole_file);
            if (0..footer.layout.blocks()).map(|block| footer.layout.block_rows(block)).sum::<u32>() != rows {
                return Err(Error::corrupt("its footer and the catalog disagree on its rows"));
            }
            Ok(vec![CacheEntry::Footer(Arc::new(footer))])
        };
        let context = self.clone();
        let lenders = vec![self.lenders_of_file(part, 0)];
        let fetch = async move || Ok(context.read_or_borrow(&[key], lenders, read).await?.remove(0));
        let entry = waiting_for(|| self.describe_parts([part]), self.reader.0.cache.get_or_fetch(key, fetch)).await;
        Ok(entry.map_err(|error| error.context(part.id))?.into_footer())
    }

    /// Returns a file's footer if it is in memory. Otherwise it starts to fetch the footer for a later call, unless many
    /// such fetches are under way.
    pub fn footer_if_cached(&self, part: &Arc<Part>) -> Option<Arc<Footer>> {
        if let Some(entry) = self.reader.0.cache.get(&self.key(part, CacheItem::Footer, 0)) {
            return Some(entry.into_footer());
        }
        let permit = self.reader.0.footer_prefetches.clone().try_acquire_owned().ok()?;
        self.touch([&**part].into_iter());
        let this = self.clone();
        let part = part.clone();
        // This task outlives the query on purpose. The store's timeouts bound it, and whoever needs the file reports its errors.
        tokio::spawn(async move {
            this.footer(&part).await.ok();
            drop(permit);
        });
        None
    }

    /// Returns, for each block, a vector of each column in the column's present type. A column that was added after the
    /// part was written is filled with its backfill value.
    pub async fn vectors(&self, blocks: &[BlockId], columns: &[Column]) -> Result<Vec<Vec<Arc<Vector>>>> {
        let ids = written(blocks, columns);
        let (in_files, in_chunks): (Vec<_>, Vec<_>) = ids.partition_map(|(block, column)| match block.part.origin {
            PartOrigin::File { .. } => Either::Left((block.clone(), column.id)),
            PartOrigin::Chunk { .. } => Either::Right((block.clone(), column.id)),
        });
        let wanted = in_files.len() + in_chunks.len();
        let missed = Count::new();
        let (in_files, in_chunks) =
            try_join(self.file_vectors(in_files, missed.clone()), self.chunk_vectors(in_chunks, &missed)).await?;
        note_progress();
        self.counters.cache_hits.add(wanted - missed.value());
        self.counters.cache_misses.add(missed.value());
        count_look_ups(wanted, missed.value());

        let mut in_files = in_files.into_iter();
        let mut in_chunks = in_chunks.into_iter();
        let mut present = |block: &BlockId, column: &Column| {
            let found = || if block.footer.is_some() { in_files.next() } else { in_chunks.next() };
            block.present(column, found).expect("there is one result for each request")
        };
        Ok(blocks.iter().map(|block| columns.iter().map(|column| present(block, column)).collect()).collect())
    }

    /// Whether reading these columns of a block would go to the store. A small file is cached with its footer.
    pub fn needs_store(&self, block: &BlockId, columns: &[Column]) -> bool {
        let is_large_file =
            matches!(&block.part.origin, PartOrigin::File { footer, .. } if footer.bytes.end > SMALL_FILE_BYTES);
        let is_cached = |column: &Column| self.reader.0.cache.contains(&self.vector_key(&(block.clone(), column.id)));
        is_large_file && !written(std::slice::from_ref(block), columns).all(|(_, column)| is_cached(column))
    }

    /// Brings these columns of these chunks into the cache, without returning them.
    pub async fn fetch_chunks(&self, chunks: &[BlockId], columns: &[Column]) -> Result<()> {
        const BYTES_PER_CALL: u64 = 32 << 20;
        let (mut ids, mut bytes) = (Vec::new(), 0);
        for (block, column) in written(chunks, columns).collect_vec() {
            if bytes >= BYTES_PER_CALL {
                self.chunk_vectors(std::mem::take(&mut ids), &self.counters.cache_misses).await?;
                bytes = 0;
            }
            bytes += block.estimated_bytes(column.id);
            ids.push((block.clone(), column.id));
        }
        self.chunk_vectors(ids, &self.counters.cache_misses).await.map(drop)
    }

    pub(super) async fn file_vectors(&self, ids: Vec<VectorId>, missed: Count) -> Result<Vec<CacheEntry>> {
        let keys = ids.iter().map(|id| self.vector_key(id)).collect_vec();
        if let Some(entries) = keys.iter().map(|key| self.reader.0.cache.get(key)).collect() {
            return Ok(entries);
        }
        let _permit = self.reserve_vectors(&ids).await?;
        let this = self.clone();
        let fetch = async move |absent: Vec<PartCacheKey>| {
            missed.add(absent.len());
            // `absent` is a subsequence of the keys, so one pass finds the vector that each stands for.
            let mut absent_keys = absent.iter().copied().peekable();
            let mut missing = Vec::with_capacity(absent.len());
            for id in ids {
                if absent_keys.next_if_eq(&this.vector_key(&id)).is_some() {
                    missing.push(id);
                }
            }
            let ids = missing;
            let parts = this.describe_parts(ids.iter().map(|(block, _)| &*block.part));
            let lenders = ids.iter().map(|(block, _)| this.lenders_of_vectors(block)).collect();
            waiting_for(|| parts, this.read_or_borrow(&absent, lenders, this.decode_from_store(ids))).await
        };
        self.reader.0.cache.get_or_fetch_by(self.disk_queue, &keys, fetch).await
    }

    /// There are none for a small file that came whole with its footer, since decoding it is quicker than any call.
    fn lenders_of_vectors(&self, block: &BlockId) -> Vec<Arc<Member>> {
        if block.footer().whole_file().is_some() { Vec::new() } else { self.lenders_of_file(&block.part, block.block) }
    }

    /// A small file is cached with its footer before its vectors are checked. So that copy may be damaged, though the object has
    /// since been put right, and only the store's own bytes can fail a read.
    pub(super) async fn decode_from_store(&self, ids: Vec<VectorId>) -> Result<Vec<CacheEntry>> {
        if ids.iter().any(|(block, _)| block.footer().whole_file().is_some()) {
            match self.decode(ids.clone(), Footer::whole_file).await {
                Err(error) if error.kind == ErrorKind::Corrupt => {
                    for (block, _) in &ids {
                        self.reader.0.cache.discard(&self.key(&block.part, CacheItem::Footer, 0));
                    }
                }
                outcome => return outcome,
            }
        }
        self.decode(ids, |_| None).await
    }

    /// Reads from the store, unless `whole_file` gives the whole file.
    async fn decode(&self, ids: Vec<VectorId>, whole_file: fn(&Footer) -> Option<&Bytes>) -> Result<Vec<CacheEntry>> {
        let remote = ids.iter().filter(|(block, _)| whole_file(block.footer()).is_none());
        let (parts, extents): (Vec<_>, Vec<_>) = remote.map(|id| (&*id.0.part, extent_of(id))).unzip();
        let decode = |fetched: Vec<Bytes>| {
            let ids = ids.clone();
            self.reader
                .compute(self.priority == ReadPriority::Warming, move || decode_vectors(&ids, fetched, whole_file))
        };
        self.read_files(&parts, &extents, self.read_store(&extents), decode).await
    }

    pub(super) async fn read_store(&self, extents: &[Extent]) -> Result<Vec<Bytes>> {
        self.await_store(extents, self.store.get_extents(extents)).await
    }

    /// Counts a read of these extents, and waits for it.
    pub(super) async fn await_store(
        &self,
        extents: &[Extent],
        read: impl Future<Output = Result<Vec<Bytes>>>,
    ) -> Result<Vec<Bytes>> {
        let size_bytes: u64 = extents.iter().map(Extent::size_bytes).sum();
        self.counters.store_bytes.add(size_bytes as usize);
        counter!("silt_scan_store_bytes_total").increment(size_bytes);
        if self.priority <= ReadPriority::Query
            && let Some(extent) = extents.first()
        {
            tracing::debug!(object = %extent.object, size_bytes, "a query waits for the store");
            counter!("silt_scan_store_waits_total").increment(1);
        }
        let _timer = self.counters.store_time.timer();
        let error = match read.await {
            Ok(bytes) => return Ok(bytes),
            Err(error) => error,
        };
        Err(match error.kind {
            ErrorKind::Corrupt if self.may_have_been_collected(extents).await => self.too_old(),
            ErrorKind::Internal => Error::invalid(SqlState::IO_ERROR, error.message),
            _ => error,
        })
    }

    /// Whether a missing object may be garbage rather than lost: the horizon has passed the snapshot, which history does not
    /// keep, and no table has it now.
    async fn may_have_been_collected(&self, extents: &[Extent]) -> bool {
        // This node's own catalog may be from before the collection.
        let catalog = match self.reader.0.log.snapshot().await {
            Ok(snapshot) => snapshot.catalog,
            Err(_) => self.reader.latest_catalog(),
        };
        let live = || catalog.tablets.values().flat_map(|tablet| tablet.files.values()).flat_map(|file| file.objects());
        let mut objects = extents.iter().map(|extent| &extent.object).dedup();
        catalog.horizon > self.at
            && !catalog.history.checkpoints.contains_key(&self.at)
            && objects.any(|object| !live().contains(&object))
    }

    pub(super) async fn read_delta(&self, wants: Vec<(TabletId, Want)>) -> Result<Vec<Fetched>> {
        const WANTS_PER_CALL: usize = 256;
        /// A warm scan wants a few tombstones of each of many files, and those may all go together.
        const SMALL_CALL_VALUES: u64 = 1 << 17;
        let log = &self.reader.0.log;
        let mut latest = log.latest();
        // A worker's catalog may be older than its coordinator's, and lack a new tablet.
        if latest.lsn < self.at && wants.iter().any(|(tablet, _)| !latest.catalog.tablets.contains_key(tablet)) {
            latest = log.snapshot().await?;
        }
        let catalog = latest.catalog;
        let is_small = wants.iter().map(|(_, want)| want.values()).sum::<u64>() <= SMALL_CALL_VALUES;
        let calls = wants.chunks(if is_small { usize::MAX } else { WANTS_PER_CALL });
        let calls = calls.map(|wants| self.reader.0.delta.fetch_for_query(&catalog, self.at, wants.to_vec()));
        let _timer = (!wants.is_empty()).then(|| self.counters.delta_time.timer());
        let fetched = try_join_all(calls).await?.into_iter().flatten().collect_vec();
        let size_bytes: usize = fetched.iter().map(Fetched::size_bytes).sum();
        self.counters.delta_bytes.add(size_bytes);
        counter!("silt_scan_delta_bytes_total").increment(size_bytes as u64);
        Ok(fetched)
    }

    /// Names the first of some parts and its table, for the log of a statement that has stalled.
    pub(super) fn describe_parts<'a>(&self, parts: impl IntoIterator<Item = &'a Part>) -> String {
        let mut parts = parts.into_iter().dedup_by(|one, other| one.id == other.id);
        let Some(first) = parts.next() else { return String::new() };
        let catalog = self.reader.latest_catalog();
        let table = catalog.tablets.get(&first.tablet).and_then(|tablet| catalog.tables.get(&tablet.table));
        let owner = table.map_or_else(|| format!("tablet {}", first.tablet), |table| format!("table {}", table.name));
        match parts.count() {
            0 => format!("part {} of {owner}", first.id),
            more => format!("part {} and {more} more of {owner}", first.id),
        }
    }

    pub(super) fn too_old(&self) -> Error {
        Error::retry(format!("the snapshot at {} is too old", self.at))
    }

    pub(super) fn key(&self, part: &Part, item: CacheItem, length: u32) -> PartCacheKey {
        let stamp = if let PartOrigin::File { checksum, .. } = part.origin { checksum } else { 0 };
        PartCacheKey { epoch: self.reader.0.epoch, part: part.id, stamp, item, length }
    }

    pub(super) fn bitmap_key(&self, part: &Part) -> Option<PartCacheKey> {
        let bitmap = part.bitmap()?;
        let object = xxhash_rust::xxh3::xxh3_64(bitmap.extent.object.as_str().as_bytes());
        Some(self.key(part, CacheItem::Bitmap { object }, bitmap.dead))
    }

    pub(super) fn vector_key(&self, (block, column): &VectorId) -> PartCacheKey {
        self.key(&block.part, CacheItem::Vector { block: block.block, column: *column }, block.rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_can_afford_the_future_of_a_footer_for_each_file() {
        fn size_of_future<F>(_: impl Fn(&'static ReadContext, &'static Part) -> F) -> usize {
            size_of::<F>()
        }
        assert!(size_of_future(ReadContext::footer) <= 256);
    }
}
