//! Does one partition's share of an [`Agenda`]: brings its summaries to the query's snapshot, answers from them, and
//! scans the rest.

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

use super::Question;
use super::agenda::{Agenda, Candidate, Task};
use super::cost::{Laps, is_worth_flattening};
use super::recipe::{Layer, Recipe, Sign};
use super::summary::{Difference, Summary};
use crate::fused::chain::Sifter;
use crate::fused::groups::Groups;
use crate::leaf::{Block, Wanted, rows_of};

/// How many summaries a partition holds at once, besides the shelf's.
const SUMMARIES_AT_ONCE: usize = 64;
/// Groups that take more than this will not fit in a layer, so there is no point in going on.
const MOST_TALLY_BYTES: usize = 8 << 20;

type Batches = BoxStream<'static, Result<RecordBatch>>;
type Blocks = BoxStream<'static, silt_core::Result<Block>>;

pub struct Worker {
    pub question: Arc<Question>,
    pub agenda: Arc<Agenda>,
    pub sifter: Sifter,
    pub schema: SchemaRef,
    pub memory: MemoryReservation,
    pub time: Time,
    pub counters: Counters,
}

impl Worker {
    pub fn run(self: Arc<Self>, partition: usize) -> Batches {
        let (share, mut batches) = (&self.agenda.shares[partition], Vec::new());
        for (candidate, tasks) in share.tasks.iter().cloned().into_group_map_by(|task| task.candidate) {
            for tasks in tasks.chunks(SUMMARIES_AT_ONCE) {
                batches.push(self.clone().summarise(candidate, tasks.to_vec()).try_flatten_stream().boxed());
            }
        }
        batches.push(self.clone().scan(share.scanned.clone()));
        stream::iter(batches).flatten().boxed()
    }

    /// As if there were no reuse, but timed.
    fn scan(self: Arc<Self>, wanted: Vec<Wanted>) -> Batches {
        if wanted.is_empty() {
            return stream::empty().boxed();
        }
        let groups = Groups::new(self.question.grouping.clone(), self.schema.clone(), self.memory.new_empty());
        let (time, mut blocks) = (self.time.clone(), self.question.chain.scan().read(wanted).map_err(to_datafusion));
        let (mut laps, mut lap) = (Laps::default(), None);
        // A block has been summed by the time that the next is asked for.
        let timed = stream::poll_fn(move |task| {
            lap.take().into_iter().for_each(|(start, rows)| laps.push(start, rows));
            let Some(block) = ready!(blocks.poll_next_unpin(task)) else {
                self.agenda.candidates.iter().for_each(|it| laps.teach(&mut it.habit.rates.lock().scan_ns));
                return Poll::Ready(None);
            };
            lap = block.as_ref().ok().map(|block| (Instant::now(), block.id.rows));
            Poll::Ready(Some(block.map(|block| self.sifter.sift(block))))
        });
        future::ready(groups.map(|groups| groups.consume(timed.boxed(), time))).try_flatten_stream().boxed()
    }

    async fn summarise(self: Arc<Self>, candidate: usize, tasks: Vec<Task>) -> Result<Batches> {
        let candidate = &self.agenda.candidates[candidate];
        let Some(recipe) = Recipe::new(&candidate.shape, &self.question.grouping.asked.keys, &self.sifter) else {
            return Ok(self.scan(tasks.into_iter().flat_map(|task| task.blocks).collect()));
        };
        let nothing = Summary::default();
        let difference = |task: &Task| task.from.as_deref().unwrap_or(&nothing).difference(&task.blocks);
        let differences = tasks.iter().map(difference).collect_vec();
        let changed = differences.iter().flat_map(|it| it.added.iter().chain(&it.taken_back));
        let mut blocks = self.question.chain.scan().read(changed.cloned().collect());

        let (mut current, mut failed) = (Vec::new(), Vec::new());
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
        Ok(stream::iter(batches).map(Ok).chain(scanned).boxed())
    }

    /// The summary of just the task's rows, if one can be had. It takes the blocks of the difference from `blocks`.
    async fn update(
        &self,
        Candidate { habit, .. }: &Candidate,
        recipe: &Recipe,
        task: &Task,
        difference: &Difference,
        blocks: &mut Blocks,
    ) -> Result<Option<Arc<Summary>>> {
        if difference.added.is_empty() && difference.taken_back.is_empty() {
            return Ok(task.from.clone());
        }
        let (mut laps, id, rows) = (Laps::default(), &task.blocks[0].id, rows_of(&task.blocks));
        let added = self.tally(recipe, blocks, difference.added.len(), &mut laps).await?;
        let taken_back = self.tally(recipe, blocks, difference.taken_back.len(), &mut laps).await?;
        let groups = added.as_ref().map_or(rows as usize, |added| added.as_ref().map_or(0, RecordBatch::num_rows));

        let timer = self.time.timer();
        let layers = || -> Result<Vec<Layer>> {
            let mut layers = task.from.as_ref().map_or(Vec::new(), |from| from.layers.clone());
            for (tallied, sign) in [(added?, Sign::Added), (taken_back?, Sign::TakenBack)] {
                layers.extend(tallied.map(|tallied| recipe.layer(&tallied, sign)).transpose()?);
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
            let mut rates = habit.rates.lock();
            laps.teach(&mut rates.tally_ns);
            rates.groups.observe(groups as f64, rows);
        }
        self.question.shelf.amend(habit, id.part.id, |account| match &summary {
            Some(summary) => account.keep(summary.clone()),
            None => account.summaries.clear(),
        });
        Ok(summary)
    }

    /// The groups of the next `count` blocks, if they have any. Only a failure to read them is the outer error.
    async fn tally(
        &self,
        recipe: &Recipe,
        blocks: &mut Blocks,
        count: usize,
        laps: &mut Laps,
    ) -> Result<Result<Option<RecordBatch>>> {
        if count == 0 {
            return Ok(Ok(None));
        }
        let (mut groups, mut blocks) = (recipe.tally.start(&self.memory), blocks.take(count));
        while let Some(block) = blocks.try_next().await.map_err(to_datafusion)? {
            let (_timer, start, rows) = (self.time.timer(), Instant::now(), block.id.rows);
            groups = groups.and_then(|mut groups| {
                recipe.tally.add(&mut groups, block)?;
                laps.push(start, rows);
                if groups.is_full() || groups.size_bytes() > MOST_TALLY_BYTES {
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
pub struct Counters {
    made: Count,
    reused: Count,
    given_up: Count,
    /// The live rows that reused summaries stood for, and how many rows were read to correct them.
    rows_reused: Count,
    rows_corrected: Count,
}

impl Counters {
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

    fn count(&self, task: &Task, difference: &Difference) {
        let add = |count: &Count, name: &'static str, amount: usize| {
            count.add(amount);
            counter!(name).increment(amount as u64);
        };
        let live_rows = |blocks: &[Wanted]| blocks.iter().map(|block| block.live_rows as usize).sum::<usize>();
        if task.from.is_none() {
            return add(&self.made, "silt_reuse_summaries_made_total", 1);
        }
        let corrected = live_rows(&difference.added) + live_rows(&difference.taken_back);
        add(&self.reused, "silt_reuse_summaries_reused_total", 1);
        add(&self.rows_reused, "silt_reuse_rows_reused_total", live_rows(&task.blocks));
        add(&self.rows_corrected, "silt_reuse_rows_corrected_total", corrected);
    }
}
