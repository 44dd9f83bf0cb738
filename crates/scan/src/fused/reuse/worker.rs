//! Does one partition's part of a [`ReusePlan`]. All of them scan what the summary lacks, while other tasks correct the summary, and one
//! answers from it.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::compute::concat_batches;
use datafusion::arrow::datatypes::SchemaRef;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::{Result, exec_err};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_plan::metrics::{Count, ExecutionPlanMetricsSet, MetricBuilder, Time};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future};
use metrics::counter;
use silt_core::Error;
use silt_host::Flight;
use silt_part::BLOCK_ROWS;
use silt_sql::error::to_datafusion;

use super::cost::timed;
use super::demands::DefinitionStats;
use super::plan::{ReusePlan, Reused};
use super::reading::{FileRows, RowBatch, died_between};
use super::recipe::{GroupRun, Recipe, Sign, SignedSum, query_groups};
use super::repair::ExtremeRepair;
use super::summary::SharedRows;
use super::{ReusableAggregate, Reuse};
use crate::fused::chain::BlockFilter;
use crate::fused::groups::PartialGroups;
use crate::fused::partial_states::PartialStates;
use crate::leaf::{BlocksByPartition, ScanBlock};
use crate::reader::ReadPriority;

/// Taking back this many dead rows takes nearly a millisecond, which is worth a task.
const TASK_CHANGES: u64 = 4096;

type StateBatches = BoxStream<'static, Result<PartialStates>>;
type Blocks = BoxStream<'static, silt_core::Result<ScanBlock>>;

/// What has come of a summary.
#[derive(Clone)]
pub enum SummaryOutcome {
    Groups(RecordBatch),
    /// It was given up, so these must be scanned too.
    Blocks(BlocksByPartition),
}

pub struct ReuseWorker {
    pub query: Arc<ReusableAggregate>,
    pub plan: Arc<ReusePlan>,
    /// The partitions share it.
    pub outcome: Arc<OnceLock<Flight<SummaryOutcome>>>,
    pub block_filter: BlockFilter,
    pub schema: SchemaRef,
    pub memory: MemoryReservation,
    pub time: Time,
    pub counters: ReuseCounters,
}

impl ReuseWorker {
    pub fn run(self: Arc<Self>, partition: usize) -> StateBatches {
        let ReusePlan { scanned, timed, reused } = &*self.plan;
        let scanned = match scanned[partition].is_empty() {
            true => stream::empty().boxed(),
            false => self.scan(self.query.chain.scan().any_of(scanned.clone(), partition), timed.clone()),
        };
        let Some(reused) = reused.clone() else { return scanned };
        // The work must not own the cell that holds it. As a task of the query's, it has the query's limits.
        let (time, counters, memory) = (self.time.clone(), self.counters.clone(), self.memory.new_empty());
        let (query, block_filter, schema) = (self.query.clone(), self.block_filter.clone(), self.schema.clone());
        let answering = SummaryReading { query, reused, block_filter, schema, memory, time, counters };
        let work = async { SpawnedTask::spawn(answering.run()).join_unwind().await.map_err(Error::retry)? };
        let outcome = self.outcome.get_or_init(|| Flight::new(work)).clone();
        outcome.start();
        let rest = outcome.wait().map_err(to_datafusion).map_ok(move |outcome| match outcome {
            SummaryOutcome::Groups(groups) if partition == 0 => {
                stream::iter([Ok(PartialStates::of_batch(groups, false))]).boxed()
            }
            SummaryOutcome::Groups(_) => stream::empty().boxed(),
            SummaryOutcome::Blocks(blocks) => self.scan(self.query.chain.scan().read(blocks[partition].clone()), None),
        });
        scanned.chain(rest.try_flatten_stream()).boxed()
    }

    /// As if there were no reuse. What it costs is noted in `stats`.
    fn scan(&self, blocks: Blocks, stats: Option<Arc<DefinitionStats>>) -> StateBatches {
        let (block_filter, rows, time) = (self.block_filter.clone(), Count::new(), self.time.clone());
        let filtered = blocks.map_err(to_datafusion).map_ok({
            let rows = rows.clone();
            move |block| {
                rows.add(block.id.rows as usize);
                block_filter.apply(block)
            }
        });
        let groups = PartialGroups::new(self.query.grouping.clone(), self.schema.clone(), self.memory.new_empty());
        let states = future::ready(groups.map(|it| it.consume(filtered.boxed(), time))).try_flatten_stream().boxed();
        let Some(stats) = stats else { return states };
        let timed = stream::unfold((states, 0.0, stats, rows), async |(mut states, spent_ns, stats, rows)| {
            let (next, more_ns) = timed(states.next()).await;
            if next.is_none() && rows.value() > 0 {
                stats.scan_ns.lock().observe(spent_ns + more_ns, rows.value() as u64);
            }
            Some((next?, (states, spent_ns + more_ns, stats, rows)))
        });
        timed.fuse().boxed()
    }
}

struct SummaryReading {
    query: Arc<ReusableAggregate>,
    reused: Arc<Reused>,
    block_filter: BlockFilter,
    schema: SchemaRef,
    memory: MemoryReservation,
    time: Time,
    counters: ReuseCounters,
}

impl SummaryReading {
    async fn run(self) -> silt_core::Result<SummaryOutcome> {
        let Reused { demand, difference, slices, saved_ns, .. } = &*self.reused;
        let timer = self.time.timer();
        let answered = self.answer().await;
        timer.done();
        match answered {
            Ok(Some((groups, corrected_rows))) => {
                // Nothing about a forced summary depends on timings, so that a simulation can be replayed.
                if self.query.mode != Reuse::Always {
                    demand.state.lock().ledger.note_saving(*saved_ns);
                }
                let rows = difference.shared.iter().map(|it| it.wanted.live_rows_in(&it.ranges)).sum();
                self.counters.count(rows, corrected_rows);
                return Ok(SummaryOutcome::Groups(groups));
            }
            Ok(None) => {}
            Err(error) => {
                tracing::debug!(%error, "a query scans, though it has a summary");
                demand.state.lock().spoil();
            }
        }
        self.counters.given_up.add(1);
        counter!("silt_reuse_summaries_given_up_total").increment(1);
        self.query.chain.scan().plan_slices(slices, usize::MAX).map(SummaryOutcome::Blocks)
    }

    /// Also says how many rows were read to correct it. It is `None` if an extreme has been lost.
    async fn answer(&self) -> Result<Option<(RecordBatch, u64)>> {
        let Reused { definition, summary, .. } = &*self.reused;
        let scan = self.query.chain.scan();
        let reader =
            FileRows { reader: scan.reader().clone(), scan: scan.spec().clone(), priority: ReadPriority::Query };
        let (corrections, rows) = self.corrections(&reader).await?;
        let runs = [&summary.runs[..], &corrections[..]].concat();
        let keys = &self.query.grouping.asked.keys;
        let groups = query_groups(definition, keys, &self.block_filter, &runs, &self.memory).await?;
        let Some(groups) = self.with_extremes(groups, &reader).await? else { return Ok(None) };
        Ok(Some((definition.measures.states(&groups, keys.len(), &self.schema)?, rows)))
    }

    async fn with_extremes(&self, mut groups: RecordBatch, reader: &FileRows) -> Result<Option<RecordBatch>> {
        let Reused { definition, demand, difference, .. } = &*self.reused;
        let (keys, block_filter) = (&self.query.grouping.asked.keys[..], &self.block_filter);
        let lost = definition.measures.lost_extremes(&groups, keys.len())?;
        if lost.is_empty() {
            return Ok(Some(groups));
        }
        let pieces = difference.shared.iter().map(|it| (it.wanted.clone(), it.ranges.clone())).collect();
        let repair = ExtremeRepair { definition, keys, block_filter, reader, pieces, memory: &self.memory };
        let mut found = Vec::new();
        for (measure, lost) in &lost {
            let Some([known, peaks]) = Box::pin(repair.run(&groups, *measure, lost)).await? else { break };
            groups = known;
            found.push(peaks);
        }
        let is_found = found.len() == lost.len();
        let mut state = demand.state.lock();
        if state.ledger.note_repair(is_found) {
            state.spoil();
        }
        drop(state);
        self.counters.repaired.add(is_found.into());
        counter!("silt_reuse_summaries_repaired_total").increment(is_found.into());
        Ok(is_found.then(|| concat_batches(&groups.schema(), found.iter().chain([&groups]))).transpose()?)
    }

    async fn corrections(&self, reader: &FileRows) -> Result<(Vec<GroupRun>, u64)> {
        let Reused { definition, difference, .. } = &*self.reused;
        let Some(recipe) = Recipe::of_query(definition, &self.query.chain, None).map(Arc::new) else {
            return exec_err!("the query's corrections cannot be planned");
        };
        let partitions = self.query.chain.scan().spec().partitions;
        let portions = difference.portions((difference.changed_rows() / TASK_CHANGES).clamp(1, partitions as u64));
        let spawn = |portion: Range<usize>| {
            let (reused, recipe, reader) = (self.reused.clone(), recipe.clone(), reader.clone());
            let memory = self.memory.new_empty();
            SpawnedTask::spawn(async move {
                changes_in(&reused.difference.shared[portion], &recipe, &reader, &memory).await
            })
        };
        let others = Vec::from_iter(portions[1..].iter().cloned().map(spawn));

        let mut surplus = recipe.start(Sign::TakenBack, &self.memory);
        let mut rows = reader.add_live(&difference.surplus, &mut surplus).await?;
        let mut runs = vec![surplus.finish()?];
        let mut changes =
            vec![changes_in(&difference.shared[portions[0].clone()], &recipe, reader, &self.memory).await?];
        for task in others {
            changes.push(task.join_unwind().await.map_err(|error| to_datafusion(Error::retry(error)))??);
        }
        for (own_runs, own_rows) in changes {
            runs.extend(own_runs);
            rows += own_rows;
        }
        Ok((runs, rows))
    }
}

/// The runs of the rows that are live in only the summary or only the query, and how many those are.
async fn changes_in(
    shared: &[SharedRows],
    recipe: &Recipe,
    reader: &FileRows,
    memory: &MemoryReservation,
) -> Result<([GroupRun; 2], u64)> {
    let mut sums = [Sign::Added, Sign::TakenBack].map(|sign| recipe.start(sign, memory));
    let (mut batches, mut rows) = ([RowBatch::default(), RowBatch::default()], 0);
    for SharedRows { ranges, counted, wanted, .. } in shared {
        // A query may be older than the summary, and then wants rows that have since died.
        let (side, changed) = match counted.part.dead <= wanted.part.dead {
            true => (1, died_between(counted, wanted, ranges)?),
            false => (0, died_between(wanted, counted, ranges)?),
        };
        rows += changed.len() as u64;
        for positions in changed.chunks(BLOCK_ROWS as usize) {
            if let Some(full) = batches[side].push(&wanted.part, positions) {
                add_batch(reader, &full, &mut sums[side]).await?;
                tokio::task::yield_now().await;
            }
        }
    }
    for (batch, sum) in batches.iter().zip(&mut sums) {
        add_batch(reader, batch, sum).await?;
    }
    let [added, taken_back] = sums;
    Ok(([added.finish()?, taken_back.finish()?], rows))
}

async fn add_batch(reader: &FileRows, batch: &RowBatch, sum: &mut SignedSum<'_>) -> Result<()> {
    if batch.rows == 0 {
        return Ok(());
    }
    let vectors = reader.gather(batch, sum.columns()).await?;
    sum.add(batch.rows, None, vectors)
}

/// What `EXPLAIN ANALYZE` says of reuse on one node.
#[derive(Clone)]
pub struct ReuseCounters {
    reused: Count,
    given_up: Count,
    repaired: Count,
    /// About how many live rows the summary stood for, and how many rows were read to correct it.
    rows_reused: Count,
    rows_corrected: Count,
}

impl ReuseCounters {
    pub fn register(metrics: &ExecutionPlanMetricsSet) -> Self {
        let counter = |name: &'static str| MetricBuilder::new(metrics).global_counter(name);
        Self {
            reused: counter("summaries_reused"),
            given_up: counter("summaries_given_up"),
            repaired: counter("summaries_repaired"),
            rows_reused: counter("rows_reused"),
            rows_corrected: counter("rows_corrected"),
        }
    }

    fn count(&self, rows: u64, corrected_rows: u64) {
        let add = |count: &Count, name: &'static str, amount: u64| {
            count.add(amount as usize);
            counter!(name).increment(amount);
        };
        add(&self.reused, "silt_reuse_summaries_reused_total", 1);
        add(&self.rows_reused, "silt_reuse_rows_reused_total", rows);
        add(&self.rows_corrected, "silt_reuse_rows_corrected_total", corrected_rows);
    }
}
