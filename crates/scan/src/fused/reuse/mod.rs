//! Partial aggregates that each node keeps for its own share of a table, so that a query which comes again costs what changed
//! and not what is stored.
//!
//! ```text
//!                 ┌▶ summary ± the rows that differ ─▶ filter, join, group ─┬▶ partial states
//! a query ─▶ plan ┼▶ the rest are scanned as usual ─────────────────────────┘
//!                 └▶ what it wanted and saw ─▶ upkeep ─▶ the next summary
//! ```
//!
//! | what | where |
//! |---|---|
//! | Which aggregates can be corrected | [`measures`] |
//! | Which queries share a summary | [`definition`], [`window`] |
//! | What a summary is, and how it differs from what is wanted | [`rows`], [`summary`] |
//! | Summing rows, merging runs and answering from them | [`reading`], [`recipe`] |
//! | Finding an extreme whose row has been taken back | [`repair`] |
//! | Whether that pays, file by file | [`cost`] |
//! | One query's part | [`plan`], [`worker`] |
//! | What queries and upkeep tell each other | [`demands`] |
//! | Making summaries and moving them on | [`upkeep`], [`share`], [`round`] |
//!
//! **Nothing here fails a query.** A summary may cover rows that the query would have filtered out, or has since lost,
//! and an expression may fail on those. So after any such error its rows are scanned, and the scan has the last word.

mod cost;
mod definition;
mod demands;
mod measures;
mod plan;
mod reading;
mod recipe;
mod repair;
mod round;
mod rows;
mod share;
mod summary;
mod upkeep;
mod window;
mod worker;

use std::sync::{Arc, OnceLock};

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryPool, MemoryReservation};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, Time};
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt};
use serde::{Deserialize, Serialize};
use silt_host::Flight;
use silt_part::BLOCK_ROWS;
use silt_sql::error::to_datafusion;

use self::definition::is_of_scan;
use self::measures::Measures;
use self::plan::ReusePlan;
pub use self::upkeep::SummaryCache;
use self::worker::{ReuseCounters, ReuseWorker, SummaryOutcome};
use super::chain::{Chain, RunningChain};
use super::grouping::Grouping;
use super::partial_states::PartialStates;

/// Scanning fewer rows than this takes about as long as naming a definition.
const LEAST_ROWS: u64 = 2 * BLOCK_ROWS as u64;

/// The setting `silt.reuse_aggregates`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reuse {
    Off,
    #[default]
    On,
    // Off by default, because it keeps aggregates even where that costs more than it saves. Turn it on only to test
    // reuse. No gain was measured for it: the figures in journal/reusing-aggregates.md compare `on` with `off`.
    /// Whatever it costs, and the first query waits for its summary. It is for testing with tiny tables.
    Always,
}

/// One partial aggregate on one node.
struct ReusableAggregate {
    chain: Arc<Chain>,
    grouping: Arc<Grouping>,
    measures: Arc<Measures>,
    time_zone: Option<String>,
    mode: Reuse,
    cache: Arc<SummaryCache>,
    pool: Arc<dyn MemoryPool>,
}

/// What the partitions of a [`super::FusedExec`] share.
pub struct Reusing {
    query: Arc<ReusableAggregate>,
    plan: Flight<Arc<ReusePlan>>,
    outcome: Arc<OnceLock<Flight<SummaryOutcome>>>,
    counters: ReuseCounters,
}

impl Reusing {
    /// `None` if the aggregate is not one that could be reused.
    pub fn start(
        running: &RunningChain,
        grouping: &Arc<Grouping>,
        context: &TaskContext,
        metrics: &ExecutionPlanMetricsSet,
    ) -> Option<Self> {
        let chain = running.chain();
        let config = context.session_config();
        let aggregates = &grouping.asked.aggregates;
        let mode = *config.get_extension::<Reuse>()?;
        let spec = chain.scan().spec();
        let is_wanted = mode == Reuse::Always || mode == Reuse::On && spec.rows_visited() >= LEAST_ROWS;
        let mut arguments = aggregates.iter().flat_map(|it| it.arguments.iter().chain(&it.filter));
        // The keys that filter a scan are those of another table, at this snapshot.
        let is_whole = !spec.is_lookup() && spec.key_filters.is_empty();
        if !is_wanted || !is_whole || !arguments.all(|argument| is_of_scan(chain, argument)) {
            return None;
        }
        let query = Arc::new(ReusableAggregate {
            chain: chain.clone(),
            grouping: grouping.clone(),
            measures: Arc::new(Measures::of(aggregates, &chain.scan().schema())?),
            time_zone: Some(silt_sql::TimeZone::of_session(config.options()).ok()?.spelled()),
            mode,
            cache: config.get_extension()?,
            pool: context.memory_pool().clone(),
        });
        let plan = {
            let query = query.clone();
            async move { ReusePlan::new(&query).await.map(Arc::new) }
        };
        Some(Self {
            query,
            plan: Flight::new(plan),
            outcome: Arc::default(),
            counters: ReuseCounters::register(metrics),
        })
    }

    /// One partition's partial states.
    pub fn groups(
        &self,
        partition: usize,
        running: &RunningChain,
        schema: SchemaRef,
        memory: MemoryReservation,
        time: Time,
    ) -> BoxStream<'static, Result<PartialStates>> {
        let query = self.query.clone();
        let (counters, outcome) = (self.counters.clone(), self.outcome.clone());
        let ready = futures::future::try_join(self.plan.clone().wait().map_err(to_datafusion), running.block_filter());
        let work = move |(plan, block_filter)| {
            Arc::new(ReuseWorker { query, plan, outcome, block_filter, schema, memory, time, counters }).run(partition)
        };
        ready.map_ok(work).try_flatten_stream().boxed()
    }
}
