//! Keeps look-ups by key from filling the cache.
//!
//! Reading one row of a file means reading a page of each column, or even its whole block, which no scan may use. One
//! random look-up a second would soon take more memory than all the dashboards. So a block that has had only one
//! look-up is on probation, and all such blocks together get a small fraction of the cache, first in, first out. A
//! second look-up promotes the block to an ordinary cache entry.

use std::collections::VecDeque;

use parking_lot::Mutex;
use silt_core::PartId;

use super::entry::PartCacheKey;

/// Blocks on probation may take one part in this many of the cache's memory.
const CACHE_FRACTION: u64 = 16;
const BLOCKS_REMEMBERED: usize = 1 << 14;

type BlockName = (PartId, u32);

pub(super) struct Probation {
    max_bytes: u64,
    state: Mutex<ProbationState>,
}

struct ProbationState {
    /// Whether each block has had a second look-up. This is remembered even after the block has been evicted.
    seen_again: quick_cache::unsync::Cache<BlockName, bool>,
    /// The blocks on probation, oldest first, each with its cache keys and its size in bytes.
    on_probation: VecDeque<(BlockName, Vec<PartCacheKey>, u64)>,
    size_bytes: u64,
}

impl Probation {
    pub fn new(cache_memory_bytes: u64) -> Self {
        let seen_again = quick_cache::unsync::Cache::new(BLOCKS_REMEMBERED);
        let state = Mutex::new(ProbationState { seen_again, on_probation: VecDeque::new(), size_bytes: 0 });
        Self { max_bytes: cache_memory_bytes / CACHE_FRACTION, state }
    }

    /// Records that a look-up has read these vectors of one block. Returns the keys that the caller should now evict.
    pub fn note(&self, block: BlockName, vectors: Vec<PartCacheKey>, size_bytes: u64) -> Vec<PartCacheKey> {
        let state = &mut *self.state.lock();
        let is_again = state.seen_again.contains_key(&block);
        state.seen_again.insert(block, is_again);
        let mut leaving = Vec::new();
        if is_again || vectors.is_empty() {
            return leaving;
        }
        while state.size_bytes + size_bytes > self.max_bytes
            && let Some((oldest, vectors, size_bytes)) = state.on_probation.pop_front()
        {
            state.size_bytes -= size_bytes;
            if state.seen_again.peek(&oldest) != Some(&true) {
                leaving.extend(vectors);
            }
        }
        state.size_bytes += size_bytes;
        state.on_probation.push_back((block, vectors, size_bytes));
        leaving
    }
}

#[cfg(test)]
mod tests {
    use silt_core::{ColumnId, Epoch};

    use super::*;
    use crate::reader::Part;
    use crate::reader::entry::CacheItem;

    #[test]
    fn a_block_leaves_unless_it_is_looked_into_again() {
        let (probation, part) = (Probation::new(2 * CACHE_FRACTION), Part::made_up(1, 1).id);
        let look_into = |block: u32| {
            let key = PartCacheKey {
                epoch: Epoch(1),
                part,
                stamp: 0,
                item: CacheItem::Vector { block, column: ColumnId(1) },
                length: block,
            };
            Vec::from_iter(probation.note((part, block), vec![key], 1).iter().map(|key| key.length))
        };
        let left = [1, 2, 2, 3, 4, 1, 5, 6, 7].map(look_into);
        assert_eq!(left, [&[][..], &[], &[], &[1], &[], &[], &[3], &[4], &[5]]);
    }
}
