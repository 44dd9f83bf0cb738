//! A disk cache of Parquet, which `cache.parquet_on_disk` puts in place of the disk cache of vectors.
//!
//! A column chunk goes to the disk when it arrives from the store, because memory keeps only its vector. That vector is
//! simply dropped when it is evicted, and is decoded again from the chunk when it is next wanted. Footers, tombstones and
//! the delta's vectors have no Parquet form, so they still go to the disk on eviction.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use silt_core::PartId;

use super::context::{ReadContext, VectorId};
use super::entry::{CacheEntry, CacheItem, Footer, PartCacheKey};
use super::{ReadPriority, TableReader};

/// If this is the key of a file's vector, returns the key of the same values in Parquet.
pub(super) fn column_chunk_key(key: &PartCacheKey) -> Option<PartCacheKey> {
    let (PartId::File(_), CacheItem::Vector { block, column }) = (key.part, key.item) else { return None };
    Some(PartCacheKey { item: CacheItem::ColumnChunk { block, column }, ..*key })
}

/// A chunk that does not decode is a miss.
fn decode(footer: &Footer, key: &PartCacheKey, chunk: Bytes) -> Option<CacheEntry> {
    let CacheItem::Vector { block, column } = key.item else { return None };
    Some(CacheEntry::Vector(Arc::new(footer.layout.decode(block, column, chunk).ok()?)))
}

impl TableReader {
    fn key_on_disk(&self, vector: &PartCacheKey) -> Option<PartCacheKey> {
        column_chunk_key(vector).filter(|_| self.0.parquet_on_disk)
    }

    pub(super) fn has_in_any_form(&self, vector: &PartCacheKey) -> bool {
        self.0.cache.contains(vector) || self.key_on_disk(vector).is_some_and(|key| self.0.cache.contains(&key))
    }

    /// The bytes are copied, so that a chunk in the disk's queue does not keep a whole reply of the store alive.
    pub(super) fn keep_column_chunk(&self, vector: &PartCacheKey, chunk: &[u8]) {
        if let Some(key) = self.key_on_disk(vector) {
            self.0.cache.write_to_disk(&key, || CacheEntry::ColumnChunk(Bytes::copy_from_slice(chunk)));
        }
    }

    async fn column_chunk(&self, vector: &PartCacheKey) -> Option<Bytes> {
        let entry = self.0.cache.get_without_fetching(&self.key_on_disk(vector)?).await?;
        let CacheEntry::ColumnChunk(chunk) = entry else { unreachable!("a column chunk's key holds a column chunk") };
        Some(chunk)
    }

    /// Peers borrow vectors, so a lender decodes what it has only on its disk.
    pub(super) async fn decode_for_peer(&self, vector: &PartCacheKey) -> Option<CacheEntry> {
        let chunk = self.column_chunk(vector).await?;
        let key = *vector;
        let footer = PartCacheKey { item: CacheItem::Footer, length: 0, ..key };
        let footer = self.0.cache.get_without_fetching(&footer).await?.into_footer();
        self.compute(true, move || decode(&footer, &key, chunk)).await
    }
}

impl ReadContext {
    /// Returns each of these vectors of files whose column chunk is on the disk.
    pub(super) async fn decode_from_disk(&self, ids: &[VectorId]) -> Vec<Option<CacheEntry>> {
        let keys = ids.iter().map(|id| self.vector_key(id)).collect_vec();
        let chunks = join_all(keys.iter().map(|key| self.reader.column_chunk(key))).await;
        let hits = chunks.iter().flatten().count();
        if hits == 0 {
            return vec![None; ids.len()];
        }
        metrics::counter!("silt_cache_parquet_hits_total").increment(hits as u64);
        let footers = ids.iter().map(|(block, _)| block.footer.clone()).collect_vec();
        let decode_all = move || {
            let found = itertools::izip!(footers, keys, chunks);
            found.map(|(footer, key, chunk)| decode(&*footer?, &key, chunk?)).collect()
        };
        self.reader.compute(self.priority == ReadPriority::Warming, decode_all).await
    }
}
