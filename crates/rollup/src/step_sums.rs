//! Sums an interval of a feed's steps into runs of one rollup's cells.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::SchemaRef;
use futures::{StreamExt, stream};
use itertools::Itertools;
use silt_cells::{CellRun, RowChange};
use silt_core::{ColumnType, Error, Lsn, Result};

use crate::context::RollupContext;
use crate::feed::{ChangeFeed, ColumnSet, FeedStep};
use crate::summing::{CellRecipe, ChangeSum};

const BATCH_ROWS: usize = 4096;
/// More changes than this gather only for a rollup that nobody reads, or that is behind. They give way to writers and to small queries.
const MAX_URGENT_ROWS: u64 = 1 << 15;

/// How many changed rows a rollup has summed, and how many it has skipped because they left its columns alone.
#[derive(Clone, Copy, Default)]
pub(crate) struct ChangeCounts {
    pub summed: u64,
    pub skipped: u64,
}

/// Some rows of each of a few steps. Steps may be small, and each batch has a fixed cost.
type PickedBatch = Vec<(Arc<FeedStep>, Vec<u32>)>;

/// Steps that follow one another, and the interval of them that is wanted.
pub(crate) struct StepInterval<'a> {
    pub feed: &'a ChangeFeed,
    pub steps: &'a [Arc<FeedStep>],
    pub after: Lsn,
    pub until: Lsn,
}

impl StepInterval<'_> {
    /// The runs of its changes, or of their undoing. `schema` has the columns that the rollup reads.
    pub async fn sum(
        &self,
        context: &RollupContext,
        recipe: &CellRecipe,
        schema: &SchemaRef,
        is_undone: bool,
    ) -> Result<(Vec<CellRun>, ChangeCounts)> {
        let place = |column| (self.feed.index_of(column).expect("the feed was chosen for these columns"), column.ty);
        let columns: Arc<[_]> = recipe.definition.columns.iter().map(place).collect();
        let read = ColumnSet::of(columns.iter().map(|&(place, _)| place));
        let mut counts = ChangeCounts::default();
        let died = self.pick(RowChange::Died, read, &mut counts)?;
        let born = self.pick(RowChange::Born, read, &mut counts)?;
        let (taken, added) = if is_undone { (born, died) } else { (died, born) };
        let recipe = recipe.clone();
        let schema = schema.clone();
        let summing = async move {
            let mut sum = ChangeSum::new(&recipe);
            for (change, picked) in [(RowChange::Died, taken), (RowChange::Born, added)] {
                if !picked.is_empty() {
                    let columns = columns.clone();
                    let schema = schema.clone();
                    sum.add(change, stream::iter(picked).map(move |it| decode(&it, &columns, &schema)).boxed()).await?;
                }
            }
            sum.finish()
        };
        let runs = if counts.summed <= MAX_URGENT_ROWS {
            let _permit = context.stream_permits.acquire().await;
            summing.await?
        } else {
            let _permit = context.backlog_permits.acquire().await;
            context.spawn_large(summing).await?
        };
        metrics::counter!("silt_rollup_changed_rows_total").increment(counts.summed);
        Ok((runs, counts))
    }

    fn pick(&self, change: RowChange, read: ColumnSet, counts: &mut ChangeCounts) -> Result<Vec<PickedBatch>> {
        let mut batches = Vec::<PickedBatch>::new();
        let (mut after, mut room) = (self.after, 0);
        for step in self.steps {
            let end = self.until.min(step.until);
            if after < step.after || end <= after {
                continue;
            }
            let (rows, skipped) = step.select(change, after, end, read)?;
            counts.summed += rows.len() as u64;
            counts.skipped += skipped;
            for rows in rows.chunks(BATCH_ROWS) {
                if rows.len() > room {
                    batches.push(Vec::new());
                    room = BATCH_ROWS;
                }
                room -= rows.len();
                batches.last_mut().expect("one has room").push((step.clone(), rows.to_vec()));
            }
            after = end;
        }
        if after != self.until {
            return Err(Error::internal(format!("the changes from {after} to {} are missing", self.until)));
        }
        Ok(batches)
    }
}

fn decode(picked: &PickedBatch, columns: &[(usize, ColumnType)], schema: &SchemaRef) -> Result<RecordBatch> {
    let mut batches: Vec<_> = picked.iter().map(|(step, rows)| step.batch(rows, columns, schema)).try_collect()?;
    if batches.len() == 1 { Ok(batches.remove(0)) } else { concat_batches(schema, &batches).map_err(Error::retry) }
}
