//! The workers' side of [top-k over groups](super): it puts a node's highest groups first.
//!
//! A node's groups are in a few *lists*, in each of which a key comes once. A large array or hash table that the scan has
//! filled is a list as it stands, and whatever else the scan emits is merged into one more. Usually there is only one.
//!
//! Each list has a head, which is one batch, and the heads come before all other rows. The rest of a list is its tail, in which no
//! score is higher than the head's lowest. A head has exactly [`Ranking::head_rows`] groups, unless it has all of its list's. If the
//! node cannot promise that, because a score is null or memory is short, it sends no heads.
//!
//! One more column tells a head from the rest. In the node's last head it has the number of rows that the node's scan visited, in
//! any other head it is zero, and elsewhere it is null. By those numbers the coordinator knows when it has all the heads of an
//! assignment, even one that a hedge has divided.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, BooleanArray, Int64Array, RecordBatch};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::metrics::Time;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use silt_scan::fused::{FusedExec, Merged, PartialStates, merge_by_hashing, merge_in_arrays};
use silt_scan::leaf::ScanExec;

use super::{Ranking, Rows, scores_of};
use crate::Plan;

/// A list with up to this many times a head's groups is sent whole. Its sums are of so few rows each that a group which is
/// high overall could well be missing from its head.
const WHOLE_HEADS: usize = 4;
/// The most lists that a node keeps unmerged, beyond one for each partition. Each further head makes it less likely that the heads settle the answer.
const MAX_FURTHER_LISTS: usize = 3;

#[derive(Debug)]
pub struct HeadsExec {
    /// A partial aggregate's states, in one partition.
    input: Plan,
    pub ranking: Ranking,
    properties: Arc<PlanProperties>,
}

impl HeadsExec {
    pub fn over(input: Plan, ranking: Ranking) -> Plan {
        let mut fields = input.schema().fields().to_vec();
        fields.push(Arc::new(Field::new("rows_visited", DataType::Int64, true)));
        let equivalences = EquivalenceProperties::new(Arc::new(Schema::new(fields)));
        let properties = Arc::new(PlanProperties::clone(input.properties()).with_eq_properties(equivalences));
        Arc::new(Self { input, ranking, properties })
    }
}

/// The first operator of this kind on the way from `plan` to the divided scan, which is on the probe side of any joins.
fn find<T: ExecutionPlan>(plan: &Plan) -> Result<&T> {
    match (plan.downcast_ref(), plan.children().last()) {
        (Some(found), _) => Ok(found),
        (None, Some(child)) => find(child),
        (None, None) => Err(internal_datafusion_err!("heads are taken only of a partial aggregate of a scan")),
    }
}

/// All that the partial aggregate emits. A fused one is asked for its groups as they are, without making batches of them.
fn partial_states(input: &Plan, context: &Arc<TaskContext>) -> Result<BoxStream<'static, Result<PartialStates>>> {
    let partial = input.children()[0];
    let execute = |partition| partial.downcast_ref::<FusedExec>()?.partial_states(partition, context);
    let partitions = (0..partial.properties().partitioning.partition_count()).map(execute);
    let Some(mut partitions) = partitions.collect::<Option<Result<Vec<_>>>>().transpose()? else {
        return Ok(input.execute(0, context.clone())?.map_ok(|batch| PartialStates::of_batch(batch, false)).boxed());
    };
    if partitions.len() == 1 {
        return Ok(partitions.remove(0));
    }
    let on_own_task = |partition: BoxStream<'static, Result<PartialStates>>| {
        let states = stream::try_unfold(partition, async |partition| {
            let next = SpawnedTask::spawn(partition.into_future()).join_unwind().await;
            let (states, rest) = next.map_err(|error| DataFusionError::ExecutionJoin(error.into()))?;
            Ok(states.transpose()?.map(|states| (states, rest)))
        });
        states.boxed()
    };
    Ok(stream::select_all(partitions.into_iter().map(on_own_task)).boxed())
}

/// A node's lists, which are held until the coordinator has decided whether it needs their tails.
struct GroupLists {
    lists: Mutex<Vec<PartialStates>>,
    memory: MemoryReservation,
    ranking: Ranking,
    most_lists: usize,
}

impl GroupLists {
    /// Keeps these states if they can be a list as they stand. Otherwise it returns their batches, to be merged.
    fn keep_or_pass(&self, states: PartialStates) -> Rows {
        let mut lists = self.lists.lock();
        let is_fit = states.has_unique_keys && states.num_rows() > WHOLE_HEADS * self.ranking.head_rows();
        if is_fit && lists.len() < self.most_lists && self.memory.try_grow(states.size_bytes()).is_ok() {
            lists.push(states);
            return stream::empty().boxed();
        }
        stream::iter(states.into_batches()).boxed()
    }

    /// The rows of each list's head, or `None` if some score is null.
    fn heads(&self) -> Result<Option<Vec<BooleanBuffer>>> {
        self.lists.lock().iter().map(|list| self.head_of(list)).collect()
    }

    fn head_of(&self, list: &PartialStates) -> Result<Option<BooleanBuffer>> {
        let is_whole = list.num_rows() <= WHOLE_HEADS * self.ranking.head_rows();
        let mut highest = Highest::new(if is_whole { list.num_rows() } else { self.ranking.head_rows() });
        if let Some(totals) = list.ordered_totals(self.ranking.score) {
            highest.extend(totals.map(i128::from));
            return Ok(Some(highest.into_marks()));
        }
        for rows in list.ranges() {
            let Some(scores) = scores_of(&list.state_column(self.ranking.score, rows)?) else { return Ok(None) };
            highest.extend(scores.iter().copied());
        }
        Ok(Some(highest.into_marks()))
    }

    /// The rows of the lists that are not in these heads, which may be none. The lists are taken only once it is polled.
    fn into_tails(self: Arc<Self>, heads: Vec<BooleanBuffer>) -> Rows {
        let lists = stream::once(async move {
            let mut heads = heads.into_iter();
            let lists = std::mem::take(&mut *self.lists.lock());
            let batches = lists.into_iter().flat_map(move |list| tail_of(list, heads.next()));
            stream::iter(batches.inspect(move |_| {
                let _held = &self.memory;
            }))
        });
        lists.flatten().try_filter(|batch| std::future::ready(batch.num_rows() > 0)).boxed()
    }
}

fn tail_of(list: PartialStates, head: Option<BooleanBuffer>) -> impl Iterator<Item = Result<RecordBatch>> {
    list.ranges().map(move |rows| {
        let batch = list.slice(rows.clone())?;
        let Some(head) = &head else { return Ok(batch) };
        Ok(filter_record_batch(&batch, &BooleanArray::from(!&head.slice(rows.start, rows.len())))?)
    })
}

async fn heads_then_tails(input: Plan, ranking: Ranking, schema: SchemaRef, context: Arc<TaskContext>) -> Result<Rows> {
    let aggregate = find::<AggregateExec>(&input)?;
    let rows_visited = find::<ScanExec>(&input)?.spec().rows_visited() as i64;
    let marked = move |batch: RecordBatch, mark: Option<i64>| {
        let rows = batch.num_rows();
        let marks = mark.map_or_else(|| Int64Array::new_null(rows), |mark| Int64Array::from_value(mark, rows));
        let columns = batch.columns().iter().cloned().chain([Arc::new(marks) as ArrayRef]).collect();
        Ok(RecordBatch::try_new(schema.clone(), columns)?)
    };
    let unmarked = |rows: Rows| {
        let marked = marked.clone();
        rows.map(move |batch| marked(batch?, None)).boxed()
    };

    let memory = MemoryConsumer::new("Heads").with_can_spill(true).register(context.memory_pool());
    let most_lists = aggregate.properties().partitioning.partition_count() + MAX_FURTHER_LISTS;
    let lists = Arc::new(GroupLists { lists: Mutex::default(), memory, ranking, most_lists });
    let keeper = lists.clone();
    let others = partial_states(&input, &context)?.map_ok(move |states| keeper.keep_or_pass(states)).try_flatten();
    let others = Box::pin(RecordBatchStreamAdapter::new(input.schema(), others));
    let time = Time::new();
    let merged = match merge_in_arrays(aggregate, others, &context, &time).await? {
        Merged::Unfinished(states) => merge_by_hashing(aggregate, states, &context, &time).await?,
        whole => whole,
    };
    match merged {
        Merged::Whole(groups, memory) => {
            lists.memory.grow(memory.free());
            lists.lists.lock().extend((groups.num_rows() > 0).then(|| PartialStates::of_batch(groups, true)));
        }
        Merged::Unfinished(states) => return Ok(unmarked(states.chain(lists.into_tails(Vec::new())).boxed())),
    }

    let Some(heads) = lists.heads()? else { return Ok(unmarked(lists.into_tails(Vec::new()))) };
    let mut batches = Vec::new();
    for (index, (list, head)) in lists.lists.lock().iter().zip(&heads).enumerate() {
        let mark = if index + 1 == heads.len() { rows_visited } else { 0 };
        batches.push(marked(list.take(head.set_indices_u32().collect())?, Some(mark))?);
    }
    if heads.iter().all(|head| head.count_set_bits() == head.len()) {
        return Ok(stream::iter(batches).map(Ok).boxed());
    }
    // An empty batch ends the page, so that the tails are sent only if they are asked for.
    batches.push(batches[0].slice(0, 0));
    Ok(stream::iter(batches).map(Ok).chain(unmarked(lists.into_tails(heads))).boxed())
}

/// Finds the highest `count` of a sequence of scores, which must have at least that many.
struct Highest {
    count: usize,
    /// They are cut back to the best `count` whenever there are twice as many, so most scores are compared once.
    candidates: Vec<(i128, usize)>,
    lowest_kept: Option<i128>,
    scores_seen: usize,
}

impl Highest {
    fn new(count: usize) -> Self {
        Self { count, candidates: Vec::with_capacity(2 * count), lowest_kept: None, scores_seen: 0 }
    }

    fn extend(&mut self, scores: impl Iterator<Item = i128>) {
        let (mut row, mut lowest_kept) = (self.scores_seen, self.lowest_kept);
        for score in scores {
            if lowest_kept.is_none_or(|lowest| score > lowest) {
                self.candidates.push((score, row));
                if self.candidates.len() == 2 * self.count {
                    self.cut_back();
                    lowest_kept = self.lowest_kept;
                }
            }
            row += 1;
        }
        self.scores_seen = row;
    }

    fn cut_back(&mut self) {
        self.lowest_kept = Some(self.candidates.select_nth_unstable_by(self.count - 1, |a, b| b.cmp(a)).1.0);
        self.candidates.truncate(self.count);
    }

    /// Marks exactly `count` of the scores, so that none of the others is higher.
    fn into_marks(mut self) -> BooleanBuffer {
        self.cut_back();
        let mut words = vec![0_u64; self.scores_seen.div_ceil(64)];
        self.candidates.into_iter().for_each(|(_, row)| words[row / 64] |= 1 << (row % 64));
        BooleanBuffer::new(words.into(), 0, self.scores_seen)
    }
}

impl ExecutionPlan for HeadsExec {
    fn name(&self) -> &str {
        "HeadsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::over(children.remove(0), self.ranking))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, _: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let rows = heads_then_tails(self.input.clone(), self.ranking, self.schema(), context).try_flatten_stream();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows)))
    }
}

impl DisplayAs for HeadsExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "HeadsExec: groups={}", self.ranking.head_rows())
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_score_outside_a_head_is_higher_than_one_in_it(
            scores in prop::collection::vec(-9..9_i128, 8..200), count in 1..8_usize,
        ) {
            let mut highest = Highest::new(count);
            scores.chunks(7).for_each(|scores| highest.extend(scores.iter().copied()));
            let head = highest.into_marks().set_indices().map(|row| scores[row]).sorted().collect_vec();
            prop_assert_eq!(head, scores.iter().copied().sorted().tail(count).collect_vec());
        }
    }
}
