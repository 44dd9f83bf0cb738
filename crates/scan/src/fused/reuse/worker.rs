//! Does one partition's assignment in a [`ReusePlan`]: brings its summaries to the query's snapshot, answers
//! from them, and scans the rest.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Instant;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::{Result, exec_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::metrics::{Count, ExecutionPlanMetricsSet, MetricBuilder, Time};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future};
use itertools::Itertools;
use metrics::counter;
use silt_sql::error::to_datafusion;

use super::ReusableAggregate;
use super::cost::{BlockTimings, is_worth_flattening};
use super::plan::{CandidateDefinition, ReusePlan, SummaryTask};
use super::recipe::{Layer, Recipe, Sign};
use super::summary::{Difference, Summary};
use crate::fused::chain::BlockFilter;
use crate::fused::groups::PartialGroups;
use crate::fused::partial_states::PartialStates;
use crate::leaf::{PlannedBlock, ScanBlock, rows_of};

/// How many summaries a partition holds at once, besides the cache's.
const SUMMARIES_AT_ONCE: usize = 64;
/// Groups that take more than this will not fit in a layer, so there is no point in going on.
const MAX_AGGREGATE_BYTES: usize = 8 << 20;

type StateBatches = BoxStream<'static, Result<PartialStates>>;
type Blocks = BoxStream<'static, silt_core::Result<ScanBlock>>;

pub struct ReuseWorker {
    pub query: Arc<ReusableAggregate>,
    pub plan: Arc<ReusePlan>,
    pub block_filter: BlockFilter,
    pub schema: SchemaRef,
    pub memory: MemoryReservation,
    pub time: Time,
    pub counters: ReuseCounters,
}

impl ReuseWorker {
    pub fn run(self: Arc<Self>, partition: usize) -> StateBatches {
        let assigned = &self.plan.work_by_partition[partition];
        let mut batches = Vec::new();
        for (candidate, tasks) in assigned.tasks.iter().cloned().into_group_map_by(|task| task.candidate) {
            for tasks in tasks.chunks(SUMMARIES_AT_ONCE) {
                batches.push(self.clone().summarise(candidate, tasks.to_vec()).try_flatten_stream().boxed());
            }
        }
        batches.push(self.clone().scan(assigned.scanned.clone()));
        stream::iter(batches).flatten().boxed()
    }

    /// As if there were no reuse, but timed.
    fn scan(self: Arc<Self>, wanted: Vec<PlannedBlock>) -> StateBatches {
        if wanted.is_empty() {
            return stream::empty().boxed();
        }
        let groups = PartialGroups::new(self.query.grouping.clone(), self.schema.clone(), self.memory.new_empty());
        let time = self.time.clone();
        let mut blocks = self.query.chain.scan().read(wanted).map_err(to_datafusion);
        let mut timings = BlockTimings::default();
        let mut lap = None;
        // A block has been summed by the time that the next is asked for.
        let timed = stream::poll_fn(move |task| {
            lap.take().into_iter().for_each(|(start, rows)| timings.push(start, rows));
            let Some(block) = ready!(blocks.poll_next_unpin(task)) else {
                self.plan.candidates.iter().for_each(|it| timings.update(&mut it.stats.rates.lock().scan_ns));
                return Poll::Ready(None);
            };
            lap = block.as_ref().ok().map(|block| (Instant::now(), block.id.rows));
            Poll::Ready(Some(block.map(|block| self.block_filter.apply(block))))
        });
        future::ready(groups.map(|groups| groups.consume(timed.boxed(), time))).try_flatten_stream().boxed()
    }

    async fn summarise(self: Arc<Self>, candidate: usize, tasks: Vec<SummaryTask>) -> Result<StateBatches> {
        let candidate = &self.plan.candidates[candidate];
        let Some(recipe) = Recipe::new(&candidate.definition, &self.query.grouping.asked.keys, &self.block_filter)
        else {
            return Ok(self.scan(tasks.into_iter().flat_map(|task| task.blocks).collect()));
        };
        let nothing = Summary::default();
        let difference = |task: &SummaryTask| task.from.as_deref().unwrap_or(&nothing).difference(&task.blocks);
        let differences = tasks.iter().map(difference).collect_vec();
        let changed = differences.iter().flat_map(|it| it.added.iter().chain(&it.taken_back));
        let mut blocks = self.query.chain.scan().read(changed.cloned().collect());

        let mut current = Vec::new();
        let mut failed = Vec::new();
        for (task, difference) in tasks.iter().zip(&differences) {
            match self.update(candidate, &recipe, task, difference, &mut blocks).await? {
                Some(summary) => current.push((task, difference, summary)),
                None => failed.push(task),
            }
        }

        let timer = self.time.timer();
        let summaries = current.iter().map(|(task, _, summary)| (&summary.layers[..], &task.blocks[0].id));
        let batches = recipe.answer(summaries, &self.schema, &self.memory).unwrap_or_else(|_| {
            failed.extend(current.drain(..).map(|(task, ..)| task));
            Vec::new()
        });
        timer.done();
        current.iter().for_each(|(task, difference, _)| self.counters.count(task, difference));
        self.counters.given_up.add(failed.len());
        let scanned = self.clone().scan(failed.into_iter().flat_map(|task| task.blocks.clone()).collect());
        Ok(stream::iter(batches).map(|batch| Ok(PartialStates::of_batch(batch, false))).chain(scanned).boxed())
    }

    /// The summary of just the task's rows, if one can be had. It takes the blocks of the difference from `blocks`.
    async fn update(
        &self,
        CandidateDefinition { stats, .. }: &CandidateDefinition,
        recipe: &Recipe,
        task: &SummaryTask,
        difference: &Difference,
        blocks: &mut Blocks,
    ) -> Result<Option<Arc<Summary>>> {
        if difference.added.is_empty() && difference.taken_back.is_empty() {
            return Ok(task.from.clone());
        }
        let mut timings = BlockTimings::default();
        let id = &task.blocks[0].id;
        let rows = rows_of(&task.blocks);
        let added = self.aggregate(recipe, blocks, difference.added.len(), &mut timings).await?;
        let taken_back = self.aggregate(recipe, blocks, difference.taken_back.len(), &mut timings).await?;
        let groups = added.as_ref().map_or(rows as usize, |added| added.as_ref().map_or(0, RecordBatch::num_rows));

        let timer = self.time.timer();
        let layers = || -> Result<Vec<Layer>> {
            let mut layers = task.from.as_ref().map_or(Vec::new(), |from| from.layers.clone());
            for (aggregated, sign) in [(added?, Sign::Added), (taken_back?, Sign::TakenBack)] {
                layers.extend(aggregated.map(|aggregated| recipe.layer(&aggregated, sign)).transpose()?);
            }
            if is_worth_flattening(&layers.iter().map(Layer::groups).collect_vec())
                || recipe.has_extremes() && layers.len() > 1
            {
                layers = vec![recipe.flatten(&layers, id, &self.memory)?];
            }
            Ok(layers)
        };
        let summary = layers().ok().map(|layers| Arc::new(Summary::new(&task.blocks, layers)));
        timer.done();

        if task.from.is_none() {
            let mut rates = stats.rates.lock();
            timings.update(&mut rates.aggregate_ns);
            rates.groups.observe(groups as f64, rows);
        }
        self.query.cache.amend(stats, id.part.id, |account| match &summary {
            Some(summary) => account.keep(summary.clone()),
            None => account.summaries.clear(),
        });
        Ok(summary)
    }

    /// The groups of the next `count` blocks, if they have any. Only a failure to read them is the outer error.
    async fn aggregate(
        &self,
        recipe: &Recipe,
        blocks: &mut Blocks,
        count: usize,
        timings: &mut BlockTimings,
    ) -> Result<Result<Option<RecordBatch>>> {
        if count == 0 {
            return Ok(Ok(None));
        }
        let mut groups = recipe.aggregate.start(&self.memory);
        let mut blocks = blocks.take(count);
        while let Some(block) = blocks.try_next().await.map_err(to_datafusion)? {
            let _timer = self.time.timer();
            let start = Instant::now();
            let rows = block.id.rows;
            groups = groups.and_then(|mut groups| {
                recipe.aggregate.add(&mut groups, block)?;
                timings.push(start, rows);
                if groups.is_full() || groups.size_bytes() > MAX_AGGREGATE_BYTES {
                    exec_err!("too many groups")
                } else {
                    Ok(groups)
                }
            });
        }
        let _timer = self.time.timer();
        Ok(groups.and_then(|mut groups| groups.finish()).map(|batch| (batch.num_rows() > 0).then_some(batch)))
    }
}

/// What `EXPLAIN ANALYZE` says of reuse on one node.
#[derive(Clone)]
pub struct ReuseCounters {
    made: Count,
    reused: Count,
    given_up: Count,
    /// The live rows that reused summaries stood for, and how many rows were read to correct them.
    rows_reused: Count,
    rows_corrected: Count,
}

impl ReuseCounters {
    pub fn register(metrics: &ExecutionPlanMetricsSet) -> Self {
        let counter = |name: &'static str| MetricBuilder::new(metrics).global_counter(name);
        Self {
            made: counter("summaries_made"),
            reused: counter("summaries_reused"),
            given_up: counter("summaries_given_up"),
            rows_reused: counter("rows_reused"),
            rows_corrected: counter("rows_corrected"),
        }
    }

    fn count(&self, task: &SummaryTask, difference: &Difference) {
        let add = |count: &Count, name: &'static str, amount: usize| {
            count.add(amount);
            counter!(name).increment(amount as u64);
        };
        let live_rows = |blocks: &[PlannedBlock]| blocks.iter().map(|block| block.live_rows as usize).sum::<usize>();
        if task.from.is_none() {
            return add(&self.made, "silt_reuse_summaries_made_total", 1);
        }
        let corrected = live_rows(&difference.added) + live_rows(&difference.taken_back);
        add(&self.reused, "silt_reuse_summaries_reused_total", 1);
        add(&self.rows_reused, "silt_reuse_rows_reused_total", live_rows(&task.blocks));
        add(&self.rows_corrected, "silt_reuse_rows_corrected_total", corrected);
    }
}
