//! Puts entries into the cache ahead of any query, from a chosen source. [`crate::warming`] decides which, and from where.
//!
//! Vectors are not claimed while they are on their way, as a query's are. A query that needs one meanwhile fetches it
//! too, rather than wait behind a request of the lowest priority.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::ready;
use itertools::Itertools;
use silt_core::catalog::Member;
use silt_core::{PartId, Result};
use silt_part::BLOCK_ROWS;

use super::context::{ReadContext, VectorId};
use super::entry::{CacheItem, PartCacheKey};
use super::parts::Part;
use super::peers::Urgency;
use super::{TableReader, prefixes};

impl ReadContext {
    pub(crate) fn has_footer(&self, part: &Part) -> bool {
        self.reader.0.cache.contains(&self.key(part, CacheItem::Footer, 0))
    }

    /// Whether it has this vector of a file.
    pub(crate) fn has_vector(&self, id: &VectorId) -> bool {
        self.reader.0.cache.contains(&self.vector_key(id))
    }

    /// Whether reading the part's tombstones would take a request to the store, because none of them are cached.
    pub(crate) fn lacks_bitmap(&self, part: &Part) -> bool {
        part.bitmap().is_some() && self.reader.0.prefixes.peek(&self.key(part, CacheItem::Tombstones, 0)).is_none()
    }

    /// Reads those of these vectors of files that are not cached from the store.
    pub(crate) async fn preload_from_store(&self, ids: &[VectorId]) -> Result<()> {
        let ids = ids.iter().filter(|id| !self.has_vector(id)).cloned().collect_vec();
        let keys = ids.iter().map(|id| self.vector_key(id)).collect_vec();
        let _permit = self.reserve_vectors(&ids).await?;
        for (key, entry) in keys.into_iter().zip(self.decode_from_store(ids).await?) {
            self.reader.0.cache.insert_fetched(key, entry);
        }
        Ok(())
    }

    /// Copies those of these vectors of files that are not cached from a peer. Returns whether they all are now.
    pub(crate) async fn copy_vectors(&self, peer: &Member, ids: &[VectorId], urgency: Urgency) -> bool {
        let keys = ids.iter().filter(|id| !self.has_vector(id)).map(|id| self.vector_key(id)).collect_vec();
        let Ok(_permit) = self.reserve_vectors(ids).await else { return false };
        keys.is_empty() || self.copy(peer, keys, urgency).await
    }

    pub(crate) async fn copy_footer(&self, peer: &Member, part: &Part, urgency: Urgency) -> bool {
        self.copy(peer, vec![self.key(part, CacheItem::Footer, 0)], urgency).await
    }

    /// Copies the tombstones that are in the part's delete bitmap. The later ones always come from the delta.
    pub(crate) async fn copy_bitmap(&self, peer: &Member, part: &Part) -> bool {
        let Some(bitmap) = part.bitmap() else { return true };
        let keys = [self.key(part, CacheItem::Tombstones, bitmap.dead)];
        let Some(Some(entry)) = self.reader.borrow_from(peer, keys.to_vec(), Urgency::CanWait).await.pop() else {
            return false;
        };
        self.reader.0.prefixes.get(&keys, |_: Vec<prefixes::Gap>| ready(Ok(vec![entry]))).await.is_ok()
    }

    async fn copy(&self, peer: &Member, keys: Vec<PartCacheKey>, urgency: Urgency) -> bool {
        let lent = self.reader.borrow_from(peer, keys.clone(), urgency).await;
        let is_complete = lent.iter().all(Option::is_some);
        for (key, entry) in keys.into_iter().zip(lent).filter_map(|(key, entry)| Some((key, entry?))) {
            self.reader.0.cache.insert_fetched(key, entry);
        }
        is_complete
    }
}

impl TableReader {
    /// Whether this many more bytes can be cached without losing anything that is cached now.
    pub(crate) fn has_room_for(&self, size_bytes: u64) -> bool {
        self.0.cache.has_room_for(size_bytes)
    }

    /// Evicts the vectors of those blocks of these files for which `keep` is false.
    pub(crate) fn evict_blocks(&self, files: &HashMap<PartId, Arc<Part>>, keep: impl Fn(&Part, u32) -> bool) {
        self.0.cache.retain(|key| match (key.item, files.get(&key.part)) {
            // A query may read a file of one block on any node, so no node is the wrong one for it.
            (CacheItem::Vector { block, .. }, Some(part)) if part.rows > BLOCK_ROWS => keep(part, block),
            _ => true,
        });
    }

    /// The memory that this file's footer and these of its vectors take. What is not in memory counts as nothing.
    pub(crate) fn cached_bytes(&self, part: &Part, vectors: &[VectorId]) -> u64 {
        let context = self.prefetch_context(silt_core::Lsn::ZERO);
        let keys = vectors.iter().map(|id| context.vector_key(id)).chain([context.key(part, CacheItem::Footer, 0)]);
        keys.filter_map(|key| self.0.cache.weight_bytes(&key)).sum()
    }
}
