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
use super::cost::{BlockTimings, MAX_STALE_ROWS, is_worth_flattening};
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
        let mut batches = Vec::new();
        let tasks = self.plan.tasks_by_partition[partition].iter().cloned();
        for (candidate, tasks) in tasks.into_group_map_by(|task| task.candidate) {
            for tasks in &tasks.into_iter().chunks(SUMMARIES_AT_ONCE) {
                batches.push(self.clone().summarise(candidate, tasks.collect()).try_flatten_stream().boxed());
            }
        }
        if !self.plan.scanned[partition].is_empty() {
            batches.push(self.clone().scan(self.query.chain.scan().read_any(self.plan.scanned.clone(), partition)));
        }
        stream::iter(batches).flatten().boxed()
    }

    fn scan_instead<'a>(self: &Arc<Self>, tasks: impl IntoIterator<Item = &'a SummaryTask>) -> StateBatches {
        let wanted = tasks.into_iter().flat_map(|task| task.blocks.clone()).collect_vec();
        if wanted.is_empty() {
            stream::empty().boxed()
        } else {
            self.clone().scan(self.query.chain.scan().read(wanted))
        }
    }

    /// As if there were no reuse, but timed.
    fn scan(self: Arc<Self>, blocks: Blocks) -> StateBatches {
        let groups = PartialGroups::new(self.query.grouping.clone(), self.schema.clone(), self.memory.new_empty());
        let time = self.time.clone();
        let mut blocks = blocks.map_err(to_datafusion);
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
        future::ready(groups.map(|groups| groups.consume(timed.boxed(), false, time))).try_flatten_stream().boxed()
    }

    async fn summarise(self: Arc<Self>, candidate: usize, tasks: Vec<SummaryTask>) -> Result<StateBatches> {
        let candidate = &self.plan.candidates[candidate];
        let Some(recipe) = Recipe::new(&candidate.definition, &self.query.grouping.asked.keys, &self.block_filter)
        else {
            return Ok(self.scan_instead(&tasks));
        };
        let nothing = Summary::default();
        let difference = |task: &SummaryTask| task.from.as_deref().unwrap_or(&nothing).difference(&task.blocks);
        let differences = tasks.iter().map(|task| (task, difference(task))).collect_vec();
        let (mut stale, mut renewed): (Vec<_>, Vec<_>) = differences.iter().partition(|(task, difference)| {
            task.is_changing && task.from.is_some() && (1..=MAX_STALE_ROWS).contains(&difference.rows())
        });
        // An extreme cannot be taken back, so its summary has to be checked against each row that dies.
        if recipe.has_extremes() || stale.len() == 1 {
            renewed.append(&mut stale);
        }
        let changed = renewed.iter().flat_map(|(_, difference)| difference.blocks());
        let mut blocks = self.query.chain.scan().read(changed.cloned().collect());

        let (mut answered, mut failed, mut summaries) = (Vec::new(), Vec::new(), Vec::new());
        for pair @ (task, difference) in renewed {
            let summary = self.update(candidate, &recipe, task, difference, &mut blocks).await?;
            if summary.is_some() { &mut answered } else { &mut failed }.push(pair);
            summaries.extend(summary);
        }
        let corrected = self.correct_together(&recipe, &stale).await?;
        if corrected.is_some() { &mut answered } else { &mut failed }.extend(stale);

        let timer = self.time.timer();
        let layers = summaries.iter().map(|summary| &summary.layers[..]).chain(corrected.as_deref());
        let batches = recipe.answer(layers, &tasks[0].blocks[0].id, &self.schema, &self.memory).unwrap_or_else(|_| {
            failed.append(&mut answered);
            Vec::new()
        });
        timer.done();
        answered.iter().for_each(|(task, difference)| self.counters.count(task, difference));
        self.counters.given_up.add(failed.len());
        let scanned = self.scan_instead(failed.into_iter().map(|(task, _)| *task));
        Ok(stream::iter(batches).map(|batch| Ok(PartialStates::of_batch(batch, false))).chain(scanned).boxed())
    }

    /// The layers of summaries that are left as they are, and one correction for all of them, which is not kept.
    async fn correct_together(
        &self,
        recipe: &Recipe,
        stale: &[&(&SummaryTask, Difference)],
    ) -> Result<Option<Vec<Layer>>> {
        let mut layers = Vec::new();
        let mut all = Difference::default();
        for (task, difference) in stale {
            layers.extend(task.from.iter().flat_map(|summary| summary.layers.iter().cloned()));
            all.added.extend_from_slice(&difference.added);
            all.taken_back.extend_from_slice(&difference.taken_back);
        }
        for (changed, sign) in [(all.added, Sign::Added), (all.taken_back, Sign::TakenBack)] {
            let count = changed.len();
            let mut blocks = self.query.chain.scan().read(changed);
            let groups = self.aggregate(recipe, &mut blocks, count, &mut BlockTimings::default()).await?;
            let layer = groups.and_then(|groups| groups.map(|groups| recipe.layer(&groups, sign)).transpose());
            let Ok(layer) = layer else { return Ok(None) };
            layers.extend(layer);
        }
        Ok(Some(layers))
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
        let corrected = difference.rows();
        add(&self.reused, "silt_reuse_summaries_reused_total", 1);
        add(&self.rows_reused, "silt_reuse_rows_reused_total", live_rows(&task.blocks));
        add(&self.rows_corrected, "silt_reuse_rows_corrected_total", corrected);
    }
}
