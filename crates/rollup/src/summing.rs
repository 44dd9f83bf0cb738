//! Sums changed rows of a table into runs of one rollup's cells.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use silt_cells::{CellLayout, CellRun, RollupCells, RowChange};
use silt_core::Result;
use silt_host::ByteBudget;
use silt_sql::error::from_datafusion;
use tokio::task::yield_now;

use crate::definition::RollupDefinition;

/// This many rows, or bytes of them, are summed together.
const RUN_ROWS: usize = 1 << 16;
const RUN_BYTES: usize = 32 << 20;

/// What it takes to make one rollup's cells on this node.
#[derive(Clone)]
pub struct CellRecipe {
    pub definition: Arc<RollupDefinition>,
    pub layout: CellLayout,
    pub budget: ByteBudget,
}

impl CellRecipe {
    pub fn no_cells(&self) -> RollupCells {
        RollupCells::new(self.layout.clone(), self.budget.clone())
    }

    pub fn decode(&self, run: &[u8]) -> Result<CellRun> {
        CellRun::from_bytes(&self.layout, run, &self.budget)
    }
}

pub struct ChangeSum<'a> {
    recipe: &'a CellRecipe,
    pending: Vec<(RowChange, RecordBatch)>,
    pending_rows: usize,
    pending_bytes: usize,
    cells: RollupCells,
}

impl<'a> ChangeSum<'a> {
    pub fn new(recipe: &'a CellRecipe) -> Self {
        Self { recipe, pending: Vec::new(), pending_rows: 0, pending_bytes: 0, cells: recipe.no_cells() }
    }

    /// Adds rows of the definition's columns, or takes them back.
    pub async fn add(&mut self, change: RowChange, rows: BoxStream<'static, Result<RecordBatch>>) -> Result<()> {
        let mut inputs = self.recipe.definition.inputs(rows).map_err(from_datafusion)?;
        while let Some(batch) = inputs.try_next().await.map_err(from_datafusion)? {
            if batch.num_rows() == 0 {
                continue;
            }
            self.pending_rows += batch.num_rows();
            self.pending_bytes += batch.get_array_memory_size();
            self.pending.push((change, batch));
            if self.pending_rows >= RUN_ROWS || self.pending_bytes >= RUN_BYTES {
                self.sum_pending()?;
                merge_due(&mut self.cells).await?;
            }
        }
        Ok(())
    }

    fn sum_pending(&mut self) -> Result<()> {
        if !self.pending.is_empty() {
            self.cells.push(CellRun::sum(
                &self.recipe.layout,
                &std::mem::take(&mut self.pending),
                &self.recipe.budget,
            )?);
        }
        self.pending_rows = 0;
        self.pending_bytes = 0;
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<CellRun>> {
        self.sum_pending()?;
        Ok(self.cells.runs().cloned().collect())
    }
}

/// Does all the merging that is due, and gives way to other tasks meanwhile.
pub(crate) async fn merge_due(cells: &mut RollupCells) -> Result<()> {
    yield_now().await;
    while cells.merge_step()? {
        yield_now().await;
    }
    Ok(())
}
