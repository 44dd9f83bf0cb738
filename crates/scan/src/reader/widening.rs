//! While the store throttles, a scan that misses a block fetches all of that block's hot columns.
//!
//! Requests are then what is scarce, and the loader, which gives way to queries, gets next to none. If each scan fetched only its own
//! few columns, a block would take several times the requests that its hot columns need together.

use itertools::Itertools;
use silt_core::catalog::Pool;

use super::{BlockId, ReadContext, ReadPriority, TableReader, VectorId};

/// A scan of one narrow column must not wait for many wide ones.
const MAX_COMPANION_BYTES: u64 = 32 << 20;

/// Lists the hot vectors of some blocks of one table.
pub(super) type FindHotVectors = fn(Pool<'_>, &[&BlockId]) -> Vec<VectorId>;

impl TableReader {
    pub(crate) fn widen_misses_to(&self, find: FindHotVectors) {
        assert!(self.0.find_hot_vectors.set(find).is_ok(), "a reader serves one node");
    }
}

impl ReadContext {
    /// The vectors that are worth fetching along with these.
    pub(super) fn companions_of(&self, ids: &[VectorId]) -> Vec<VectorId> {
        let is_scarce = self.priority == ReadPriority::Query && self.store.is_throttling();
        let Some(find) = self.reader.0.find_hot_vectors.get().filter(|_| is_scarce) else { return Vec::new() };
        let needs_store = |block: &&BlockId| block.footer.as_ref().is_some_and(|it| it.whole_file().is_none());
        let missed = ids.iter().filter(|id| !self.has_vector(id)).map(|(block, _)| block).filter(needs_store);
        let missed = missed.unique_by(|block| (block.part.id, block.block)).collect_vec();
        let wanted = ids.iter().map(|id| self.vector_key(id)).collect_vec();
        let mut companions = find(self.reader.pool(&self.reader.latest_catalog()), &missed);
        companions.retain(|id| !self.has_vector(id) && !wanted.contains(&self.vector_key(id)));
        let mut size_bytes = 0;
        companions.retain(|(block, column)| {
            size_bytes += block.estimated_bytes(*column);
            size_bytes <= MAX_COMPANION_BYTES && self.reader.has_room_for(size_bytes)
        });
        companions
    }
}
