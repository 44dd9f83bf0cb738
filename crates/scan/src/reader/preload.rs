//! Puts entries into the cache ahead of any query, from a chosen source. [`crate::warming`] decides which, and from where.
//!
//! Vectors are not claimed while they are on their way, as a query's are. A query that needs one meanwhile fetches it
//! too, rather than wait behind a request of the lowest priority. Footers and tombstones are claimed, so a loader waits for
//! its turn at the store before it claims them: a paced request may wait for many seconds, and a query must not.

use std::collections::HashMap;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::Member;
use silt_core::{PartId, Result};
use silt_part::BLOCK_ROWS;

use super::context::{ReadContext, VectorId};
use super::entry::{CacheEntry, CacheItem, Footer, PartCacheKey};
use super::parts::Part;
use super::peers::Urgency;
use super::{ReadPriority, TableReader, TombstonePrefix};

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

/// The tombstones in a part's delete bitmap, as they come from the holders of its blocks. The later ones always come from the delta.
pub(crate) struct BitmapPieces<'a> {
    context: &'a ReadContext,
    part: &'a Part,
    blocks: &'a [u32],
    pieces: Mutex<Vec<TombstonePrefix>>,
}

impl BitmapPieces<'_> {
    pub fn lacking(&self) -> Vec<u32> {
        let pieces = self.pieces.lock();
        self.blocks.iter().copied().filter(|&block| !pieces.iter().any(|piece| piece.has([block]))).collect()
    }

    /// Asks a peer for every block that is lacking. The outcome is that of `block`.
    pub async fn copy(&self, peer: &Member, block: u32) -> Loan {
        let keys = self.context.keys_of_bitmap(self.part, &self.lacking());
        let Some(lent) = self.context.reader.borrow_from(peer, keys, Urgency::CanWait).await else { return Loan::Busy };
        self.pieces.lock().extend(lent.into_iter().flatten().map(CacheEntry::into_tombstones));
        if self.lacking().contains(&block) { Loan::Lacking } else { Loan::Copied }
    }

    /// Caches them, unless a query has been quicker. Returns whether the pieces fitted together.
    pub fn keep(self) -> bool {
        let Self { context, part, blocks, pieces } = self;
        let Some(bitmap) = part.bitmap().filter(|_| context.lacks_bitmap(part, blocks)) else { return true };
        let key = context.key(part, CacheItem::Tombstones, bitmap.dead);
        let joined = TombstonePrefix::joined(&pieces.into_inner(), bitmap.dead, part.rows);
        joined.map(|joined| context.reader.0.prefixes.replace(key, CacheEntry::Tombstones(joined))).is_ok()
    }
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

    /// Whether reading the tombstones of these blocks of a part would take a request to the store.
    pub(crate) fn lacks_bitmap(&self, part: &Part, blocks: &[u32]) -> bool {
        let Some(key) = self.bitmap_key(part) else { return false };
        match self.reader.0.prefixes.peek(&self.key(part, CacheItem::Tombstones, 0)) {
            Some(held) => !held.into_tombstones().has(blocks.iter().copied()),
            None => !self.reader.0.cache.contains(&key),
        }
    }

    /// Saves the tombstones of the part's bitmap for the next process. A node that follows the delta never reads the bitmap.
    pub(crate) fn save_bitmap(&self, part: &Part) {
        let Some(key) = self.bitmap_key(part) else { return };
        self.reader.0.cache.offer(key, || self.bitmap_in_memory(part).map(CacheEntry::Tombstones));
    }

    /// Begins to put some blocks of the part's delete bitmap together, from those that this node has.
    pub(crate) fn bitmap_pieces<'a>(&'a self, part: &'a Part, blocks: &'a [u32]) -> BitmapPieces<'a> {
        BitmapPieces { context: self, part, blocks, pieces: Mutex::new(Vec::from_iter(self.bitmap_in_memory(part))) }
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

    fn keep(&self, key: PartCacheKey, entry: CacheEntry, tier: CacheTier) {
        match tier {
            CacheTier::Memory => {
                self.reader.0.cache.insert_fetched(key, entry);
                // A new file counts as used. A full cache would otherwise write it out at once, and keep old blocks that nobody reads.
                if self.priority == ReadPriority::NewFile {
                    self.reader.0.cache.get(&key);
                }
            }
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
