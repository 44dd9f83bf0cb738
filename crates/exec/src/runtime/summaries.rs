//! Runs the upkeep of this node's summaries, on a thread and within bounds of its own.

use std::convert::Infallible;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::Schema;
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryPool};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{TryStreamExt, stream};
use silt_core::Result;
use silt_scan::fused::SummaryCache;
use silt_sql::batch_rows::BatchRowLimit;
use silt_sql::error::{from_datafusion, from_join};
use silt_sql::scratch;
use tokio_util::task::AbortOnDropHandle;

use super::{QueryMemory, Threads};

/// The groups that a round is summing, and what its functions build, may take a quarter of the summaries' memory, or this much.
const MIN_WORKING_BYTES: usize = 16 << 20;

pub async fn keep_summaries(memory: QueryMemory, threads: Arc<Threads>) -> Infallible {
    let (thread, threads) = (threads.for_summaries(), threads.for_tasks());
    loop {
        memory.summary_cache.until_round_is_due().await;
        let (cache, account) = (memory.summary_cache.clone(), memory.new_account());
        let round = threads.metered(async move { account.run(Box::pin(run_round(cache))).await });
        let outcome = AbortOnDropHandle::new(thread.spawn(round)).await;
        if let Err(error) = outcome.unwrap_or_else(|error| Err(from_join(&error))) {
            tracing::info!(error = error.without_values(), "this node's summaries are given up");
            memory.summary_cache.give_up_all();
        }
    }
}

async fn run_round(cache: Arc<SummaryCache>) -> Result<()> {
    let working_bytes = (cache.limit_bytes() as usize / 4).max(MIN_WORKING_BYTES);
    let pool: Arc<dyn MemoryPool> = Arc::new(GreedyMemoryPool::new(working_bytes));
    let (schema, own_pool) = (Arc::new(Schema::empty()), pool.clone());
    let done = RecordBatch::new_empty(schema.clone());
    // Functions find their pool only while a stream is polled.
    let round = stream::once(async move {
        cache.run_round(&own_pool).await;
        Ok(done)
    });
    let round = || Ok(Box::pin(RecordBatchStreamAdapter::new(schema, round)) as _);
    let round = scratch::counted_in(&pool, Arc::new(BatchRowLimit::new(working_bytes, 1)), round);
    round.map_err(from_datafusion)?.try_next().await.map(drop).map_err(from_datafusion)
}
