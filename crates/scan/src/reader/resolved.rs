//! What scans have found out about the vectors of one file, so that each later scan need not.
//!
//! A warm scan wants every vector's size and its place in the cache, for thousands of blocks. Each is a chain of misses in the
//! processor's cache: through Parquet's metadata, or through a hash table and its lock. So a file's footer remembers both, in an
//! array for each column that has been scanned. It holds the vectors weakly, and so keeps none in memory.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::ColumnId;
use silt_part::{FileLayout, Vector};
use tokio::time::Instant;

/// After this long a vector is sought in the cache again, so that the cache knows it to be in use.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);

/// For each column of the file, one for each block.
pub(super) struct ResolvedVectors(Box<[OnceLock<Box<[ResolvedVector]>>]>);

pub(super) struct ResolvedVector {
    /// An estimate of the memory that the vector takes.
    pub size_bytes: u64,
    found: Mutex<Option<(Weak<Vector>, Instant)>>,
}

impl ResolvedVectors {
    pub fn new(layout: &FileLayout) -> Self {
        Self((0..layout.column_count()).map(|_| OnceLock::new()).collect())
    }

    /// Returns `None` for a column that the file lacks. The layout must be the one that it was made for.
    pub fn get(&self, layout: &FileLayout, block: u32, column: ColumnId) -> Option<&ResolvedVector> {
        let resolve = |block| {
            let stored_bytes = layout.byte_range(block, column).map_or(0, |bytes| bytes.end - bytes.start);
            let size_bytes = layout.uncompressed_bytes(block, column).unwrap_or(0).max(2 * stored_bytes);
            ResolvedVector { size_bytes, found: Mutex::default() }
        };
        self.0[layout.index_of(column)?].get_or_init(|| (0..layout.blocks()).map(resolve).collect()).get(block as usize)
    }
}

impl ResolvedVector {
    /// The vector, if it is in memory. `seek` looks in the cache.
    pub fn in_memory(&self, now: Instant, seek: impl FnOnce() -> Option<Arc<Vector>>) -> Option<Arc<Vector>> {
        let is_recent = |(_, since): &&(_, Instant)| now.saturating_duration_since(*since) < REMEMBERED_FOR;
        let remembered = self.found.lock().as_ref().filter(is_recent).and_then(|(vector, _)| vector.upgrade());
        remembered.or_else(|| {
            let vector = seek();
            *self.found.lock() = vector.as_ref().map(|vector| (Arc::downgrade(vector), now));
            vector
        })
    }
}

#[cfg(test)]
mod tests {
    use silt_core::{Class, Datum};

    use super::*;

    #[test]
    fn the_cache_is_asked_again_after_a_while_and_once_it_has_dropped_the_vector() {
        let (resolved, now) = (ResolvedVector { size_bytes: 0, found: Mutex::default() }, Instant::now());
        let cached = Arc::new(Vector::constant(Class::Int, Datum::Int(7), 1));
        assert!(resolved.in_memory(now, || Some(cached.clone())).is_some());
        assert!(resolved.in_memory(now + REMEMBERED_FOR / 2, || unreachable!("it is remembered")).is_some());
        assert!(resolved.in_memory(now + REMEMBERED_FOR, || None).is_none());
        assert!(resolved.in_memory(now, || Some(cached)).is_some());
        assert!(resolved.in_memory(now, || None).is_none());
    }
}
