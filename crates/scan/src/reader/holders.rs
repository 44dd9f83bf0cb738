//! Reading a few rows from the cache of the node that holds their block.
//!
//! Scans keep some columns of each block cached on one node. That node can answer a look-up of those columns in a
//! fraction of the time that the store takes. It gives only what it has in memory, and never fetches anything for the
//! asker. A cache key means the same value on every node (I7), so the choice of node affects only the cost.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::Member;
use silt_host::rpc::{Request, Routes};
use silt_part::Vector;

use super::entry::{CacheEntry, PartCacheKey};
use super::{Part, TableReader};

/// A holder that takes longer than this is no quicker than the store.
const HOLDER_TIMEOUT: Duration = Duration::from_millis(20);

/// Says which other node should have a block cached, if any.
pub(super) type FindHolder = Box<dyn Fn(&Part, u32) -> Option<Arc<Member>> + Send + Sync>;

/// Asks for these rows of whichever of these vectors the node has in memory.
#[derive(Serialize, Deserialize)]
pub(super) struct PickRows {
    vectors: Vec<PartCacheKey>,
    rows: Vec<u32>,
}

impl Request for PickRows {
    const METHOD: &'static str = "query.pick_rows";
    type Reply = Vec<Option<Bytes>>;
}

impl TableReader {
    /// From now on, this node answers other nodes' look-ups, and sends its own to the node that `find_holder` names.
    pub fn share_lookups(
        &self,
        routes: &mut Routes,
        find_holder: impl Fn(&Part, u32) -> Option<Arc<Member>> + Send + Sync + 'static,
    ) {
        assert!(self.0.find_holder.set(Box::new(find_holder)).is_ok(), "a reader serves one node");
        self.serve_copies(routes);
        routes.on(self, |reader, PickRows { vectors, rows }| async move {
            let pick = |key| match reader.0.cache.get(key)? {
                CacheEntry::Vector(vector) if rows.iter().all(|&row| (row as usize) < vector.len()) => {
                    Some(vector.copy_rows(&rows).to_bytes())
                }
                _ => None,
            };
            Ok(vectors.iter().map(pick).collect())
        });
    }

    /// Returns these rows of each vector, if the block's holder has it and answers soon.
    pub(super) async fn ask_holder(
        &self,
        part: &Part,
        block: u32,
        vectors: Vec<PartCacheKey>,
        rows: &[u32],
    ) -> Vec<Option<Vector>> {
        let mut found = vec![None; vectors.len()];
        let Some(holder) = self.0.find_holder.get().and_then(|find| find(part, block)) else { return found };
        let request = PickRows { vectors, rows: rows.to_vec() };
        let reply = self.0.rpc.call(&holder.rpc, &request, HOLDER_TIMEOUT).await.unwrap_or_default();
        for (found, bytes) in found.iter_mut().zip(reply) {
            *found = bytes.and_then(|bytes| Vector::decode(&bytes).ok()).filter(|vector| vector.len() == rows.len());
        }
        metrics::counter!("silt_scan_columns_from_holders_total").increment(found.iter().flatten().count() as u64);
        found
    }
}
