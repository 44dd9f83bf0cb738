//! Partial aggregates that are kept for each part and corrected by what has changed, so that a query which comes again
//! costs what changed and not what is stored.
//!
//! ```text
//! blocks that the scan wants ─▶ plan ───┬▶ summary ± the rows that differ ─▶ filter, join, group ─┬▶ partial states
//!                                       └▶ the rest are scanned as usual ─────────────────────────┘
//! ```
//!
//! | what | where |
//! |---|---|
//! | Which aggregates can be corrected | [`measures`] |
//! | Which queries share a summary | [`definition`] |
//! | What a summary is, and how it differs from what is wanted | [`summary`] |
//! | Making, correcting and reading one | [`recipe`], driven by [`worker`] |
//! | Whether that pays, part by part | [`plan`], [`cost`] |
//! | What is remembered, within a bound | [`cache`] |
//!
//! **Nothing here fails a query.** A summary may cover rows that the query would have filtered out, or has since lost,
//! and an expression may fail on those. So after any such error the part is scanned, and the scan has the last word.

mod cache;
mod cost;
mod definition;
mod measures;
mod plan;
mod recipe;
mod summary;
mod worker;

use std::sync::Arc;

use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, Time};
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt};
use serde::{Deserialize, Serialize};
use silt_host::Flight;
use silt_part::BLOCK_ROWS;
use silt_sql::error::to_datafusion;

pub use self::cache::SummaryCache;
use self::definition::is_of_scan;
use self::measures::Measures;
use self::plan::ReusePlan;
use self::worker::{ReuseCounters, ReuseWorker};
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
    /// Whatever it costs. It is for testing with tiny tables.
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
}

/// What the partitions of a [`super::FusedExec`] share.
pub struct Reusing {
    query: Arc<ReusableAggregate>,
    plan: Flight<Arc<ReusePlan>>,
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
        });
        let plan = {
            let query = query.clone();
            chain.scan().plan_blocks().map_ok(move |by_partition| Arc::new(ReusePlan::new(&query, &by_partition)))
        };
        Some(Self { query, plan: Flight::new(plan), counters: ReuseCounters::register(metrics) })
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
        let counters = self.counters.clone();
        let ready = futures::future::try_join(self.plan.clone().wait().map_err(to_datafusion), running.block_filter());
        let work = move |(plan, block_filter)| {
            Arc::new(ReuseWorker { query, plan, block_filter, schema, memory, time, counters }).run(partition)
        };
        ready.map_ok(work).try_flatten_stream().boxed()
    }
}
