//! A rollup, as queries see it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use datafusion::arrow::array::RecordBatch;
use futures::future::BoxFuture;
use silt_cells::SliceRequest;
use silt_core::Result;
use silt_scan::leaf::SiltTable;

use crate::definition::RollupDefinition;
use crate::feed::TableAt;
use crate::upkeep::Upkeep;

pub struct Rollup {
    /// It may be newer than that of its upkeep, which outlives any DDL that leaves the cells' meaning alone.
    pub(crate) definition: Arc<RollupDefinition>,
    pub(crate) upkeep: Arc<Upkeep>,
    /// All of a view's rollups count together.
    pub(crate) uses: Arc<AtomicU64>,
}

impl Rollup {
    pub fn definition(&self) -> &Arc<RollupDefinition> {
        &self.definition
    }

    /// Whether Silt made it by itself.
    pub fn is_automatic(&self) -> bool {
        self.upkeep.key.is_automatic()
    }

    /// About how many cells a slice must visit, or `None` if the rollup cannot be used now. It does no I/O.
    pub fn cells_visited(&self, request: &SliceRequest) -> Option<u64> {
        self.upkeep.cells_visited(request)
    }

    /// A slice of the cells at the snapshot of `table`, from this node or from a holder. `None` says to scan. A group may come more than once.
    pub fn slice<'a>(
        &'a self,
        table: Arc<SiltTable>,
        request: &'a SliceRequest,
    ) -> BoxFuture<'a, Result<Option<Vec<RecordBatch>>>> {
        Box::pin(async move {
            if !self.definition.fits(&table) {
                return Ok(None);
            }
            let batches = self.upkeep.slice(TableAt::new(table.snapshot(), table.id())?, request).await?;
            self.uses.fetch_add(batches.is_some().into(), Relaxed);
            Ok(batches)
        })
    }
}
