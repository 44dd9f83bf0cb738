//! Puts entries into the cache ahead of any query, from a chosen source. [`crate::warming`] decides which, and from where.
//!
//! Vectors are not claimed while they are on their way, as a query's are. A query that needs one meanwhile fetches it
//! too, rather than wait behind a request of the lowest priority. Footers and tombstones are claimed, so a loader waits for
//! its turn at the store before it claims them: a paced request may wait for many seconds, and a query must not.

use std::collections::HashMap;
use std::sync::Arc;

use futures::future::ready;
use itertools::Itertools;
use silt_core::catalog::Member;
use silt_core::{PartId, Result};
use silt_part::BLOCK_ROWS;

use super::context::{ReadContext, VectorId};
use super::entry::{CacheEntry, CacheItem, Footer, PartCacheKey};
use super::parts::Part;
use super::peers::Urgency;
use super::{TableReader, prefixes};

/// What came of asking a peer for some entries. The best outcome is the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Loan {
    /// It lacks some of them.
    Lacking,
    /// It is lending as fast as it may, or did not answer. It may be worth asking again.
    Busy,
    /// They are all cached here now.
    Copied,
}

/// Where preloaded entries go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CacheTier {
    Memory,
    Disk,
}

impl ReadContext {
    /// Waits until this paced context may send the store one request, and returns a context that sends it at once.
    pub(crate) async fn after_turn(&self) -> Self {
        self.store.wait_for_turn().await;
        self.unpaced()
    }

    pub(crate) fn unpaced(&self) -> Self {
        self.clone().with_priority(self.priority)
    }

    pub(crate) fn has_footer(&self, part: &Part) -> bool {
        self.reader.0.cache.contains(&self.key(part, CacheItem::Footer, 0))
    }

    /// Whether it has this vector of a file.
    pub(crate) fn has_vector(&self, id: &VectorId) -> bool {
        self.reader.0.cache.contains(&self.vector_key(id))
    }

    /// Whether reading the part's tombstones would take a request to the store, because none of them are cached.
    pub(crate) fn lacks_bitmap(&self, part: &Part) -> bool {
        let Some(key) = self.bitmap_key(part) else { return false };
        self.reader.0.prefixes.peek(&self.key(part, CacheItem::Tombstones, 0)).is_none()
            && !self.reader.0.cache.contains(&key)
    }

    /// Saves the tombstones of the part's bitmap for the next process. A node that follows the delta never reads the bitmap.
    pub(crate) fn save_bitmap(&self, part: &Part) {
        let Some(key) = self.bitmap_key(part) else { return };
        self.reader.0.cache.save(key, || self.reader.as_bitmap(&self.key(part, CacheItem::Tombstones, key.length)));
    }

    /// Reads those of these vectors of files that are not cached from the store.
    pub(crate) async fn preload_from_store(&self, ids: &[VectorId], tier: CacheTier) -> Result<()> {
        let ids = ids.iter().filter(|id| !self.has_vector(id)).cloned().collect_vec();
        let keys = ids.iter().map(|id| self.vector_key(id)).collect_vec();
        let _permit = self.reserve_vectors(&ids).await?;
        for (key, entry) in keys.into_iter().zip(self.decode_from_store(ids).await?) {
            self.keep(key, entry, tier);
        }
        Ok(())
    }

    /// Moves this vector from the disk into memory, if that has room to spare.
    pub(crate) async fn read_back(&self, id: &VectorId) {
        self.reader.0.cache.read_back(self.vector_key(id)).await;
    }

    /// Copies those of these vectors of files that are not cached from a peer.
    pub(crate) async fn copy_vectors(
        &self,
        peer: &Member,
        ids: &[VectorId],
        urgency: Urgency,
        tier: CacheTier,
    ) -> Loan {
        let keys = ids.iter().filter(|id| !self.has_vector(id)).map(|id| self.vector_key(id)).collect_vec();
        let Ok(_permit) = self.reserve_vectors(ids).await else { return Loan::Busy };
        if keys.is_empty() { Loan::Copied } else { self.copy(peer, keys, urgency, tier).await }
    }

    /// A footer that is cached. If that is on the disk, it stays there.
    pub(crate) async fn peek_footer(&self, part: &Part) -> Option<Arc<Footer>> {
        Some(self.reader.0.cache.get_without_fetching(&self.key(part, CacheItem::Footer, 0)).await?.into_footer())
    }

    pub(crate) async fn copy_footer(&self, peer: &Member, part: &Part, urgency: Urgency, tier: CacheTier) -> Loan {
        self.copy(peer, vec![self.key(part, CacheItem::Footer, 0)], urgency, tier).await
    }

    /// Copies the tombstones that are in the part's delete bitmap. The later ones always come from the delta.
    pub(crate) async fn copy_bitmap(&self, peer: &Member, part: &Part) -> Loan {
        let Some(bitmap) = part.bitmap() else { return Loan::Copied };
        let keys = [self.key(part, CacheItem::Tombstones, bitmap.dead)];
        let Some(mut lent) = self.reader.borrow_from(peer, keys.to_vec(), Urgency::CanWait).await else {
            return Loan::Busy;
        };
        let Some(entry) = lent.pop().flatten() else { return Loan::Lacking };
        let kept = self.reader.0.prefixes.get(&keys, |_: Vec<prefixes::Gap>| ready(Ok(vec![entry]))).await;
        if kept.is_ok() { Loan::Copied } else { Loan::Lacking }
    }

    fn keep(&self, key: PartCacheKey, entry: CacheEntry, tier: CacheTier) {
        match tier {
            CacheTier::Memory => self.reader.0.cache.insert_fetched(key, entry),
            CacheTier::Disk => self.reader.0.cache.save(key, || Some(entry)),
        }
    }

    async fn copy(&self, peer: &Member, keys: Vec<PartCacheKey>, urgency: Urgency, tier: CacheTier) -> Loan {
        let Some(lent) = self.reader.borrow_from(peer, keys.clone(), urgency).await else { return Loan::Busy };
        let is_complete = lent.iter().all(Option::is_some);
        for (key, entry) in keys.into_iter().zip(lent).filter_map(|(key, entry)| Some((key, entry?))) {
            self.keep(key, entry, tier);
        }
        if is_complete { Loan::Copied } else { Loan::Lacking }
    }
}

impl TableReader {
    /// Whether this many more bytes can be cached without losing anything that is cached now.
    pub(crate) fn has_room_for(&self, size_bytes: u64) -> bool {
        self.0.cache.has_room_for(size_bytes)
    }

    /// Sets aside as much of `wanted_bytes` as the disk cache can spare beside a share of this size, and returns that.
    pub(crate) fn set_disk_aside(&self, wanted_bytes: u64, share_bytes: u64) -> u64 {
        let granted_bytes = wanted_bytes.min(self.spare_disk_bytes(share_bytes));
        self.0.cache.set_disk_aside(granted_bytes);
        granted_bytes
    }

    pub(crate) fn spare_disk_bytes(&self, share_bytes: u64) -> u64 {
        self.0.cache.spare_disk_bytes(share_bytes)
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
