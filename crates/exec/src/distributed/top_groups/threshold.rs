//! The coordinator's side of [top-k over groups](super): it reads each node's head, and decides whether the tails are needed.
//!
//! A group is *known* if it is in every head that has a tail, because its score is then exact. The *threshold*
//! is the k-th highest score of the known groups. If no other group can reach it, then the known groups that do reach it
//! include the whole result, ties and all, and only their rows are passed on. In any other case every row is.

use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use datafusion::arrow::buffer::ScalarBuffer;
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::future::try_join_all;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use metrics::counter;
use parking_lot::Mutex;
use silt_host::Flight;
use silt_sql::error::{from_datafusion, to_datafusion};

use super::{Ranking, Rows, scores_of};
use crate::Plan;

/// What each partition is to pass on. Each takes its own.
type Outputs = Arc<[Mutex<Option<Rows>>]>;

pub struct ThresholdExec {
    /// It has a partition for each assignment, with the output of that node's [`super::HeadsExec`].
    input: Plan,
    ranking: Ranking,
    /// How many rows each assignment visits.
    rows_visited: Arc<[u64]>,
    properties: Arc<PlanProperties>,
    /// The first partition to execute starts the decision, for all of them.
    outputs: OnceLock<Flight<Outputs>>,
}

impl ThresholdExec {
    pub fn over(input: Plan, ranking: Ranking, rows_visited: Arc<[u64]>) -> Result<Plan> {
        assert_eq!(
            input.properties().partitioning.partition_count(),
            rows_visited.len(),
            "no two nodes' rows are mixed"
        );
        let unmarked = input.schema().project(&(0..input.schema().fields().len() - 1).collect_vec())?;
        let equivalences = EquivalenceProperties::new(Arc::new(unmarked));
        let properties = Arc::new(PlanProperties::clone(input.properties()).with_eq_properties(equivalences));
        Ok(Arc::new(Self { input, ranking, rows_visited, properties, outputs: OnceLock::new() }))
    }

    /// Reads the heads of every partition, and then makes each one's output.
    fn decide(&self, context: Arc<TaskContext>) -> impl Future<Output = Result<Vec<Rows>>> + use<> {
        let input = self.input.clone();
        let ranking = self.ranking;
        let rows_visited = self.rows_visited.clone();
        async move {
            let read = |(partition, &rows)| StartedRows::read(input.execute(partition, context.clone()), rows);
            let started = try_join_all(rows_visited.iter().enumerate().map(read).collect_vec()).await?;
            let heads = started.iter().flat_map(|rows| &rows.batches).collect_vec();
            let top = if started.iter().all(|rows| rows.has_every_head) { top_rows(&heads, ranking)? } else { None };
            let Some(mut top) = top else {
                counter!("silt_query_top_groups_unsettled_total").increment(1);
                return Ok(started.into_iter().map(StartedRows::into_all).collect());
            };
            counter!("silt_query_top_groups_settled_total").increment(1);
            // So few rows are left that the first partition can take them all.
            Ok(started.iter().map(|_| stream::iter(std::mem::take(&mut top)).map(Ok).boxed()).collect())
        }
    }
}

/// One assignment's rows, of which the first batches have been read.
struct StartedRows {
    batches: Vec<RecordBatch>,
    /// Whether those are all heads, and speak for the whole assignment.
    has_every_head: bool,
    rest: Rows,
}

impl StartedRows {
    /// If a hedge has divided the assignment, then each portion has its own heads, and the portions come in any order.
    async fn read(rows: Result<SendableRecordBatchStream>, rows_visited: u64) -> Result<Self> {
        let mut started = Self { batches: Vec::new(), has_every_head: true, rest: rows?.fuse().boxed() };
        let mut rows_spoken_for = 0;
        // A portion with no groups has no head. If the rows end, then nothing is hidden.
        while let Some(batch) = started.rest.try_next().await? {
            if batch.num_rows() == 0 {
                continue;
            }
            let rows_of_head = rows_spoken_for_by(&batch);
            started.batches.push(batch);
            started.has_every_head = rows_of_head.is_some();
            rows_spoken_for += rows_of_head.unwrap_or(0);
            if !started.has_every_head || rows_spoken_for == rows_visited {
                break;
            }
        }
        Ok(started)
    }

    fn into_all(self) -> Rows {
        stream::iter(self.batches).map(Ok).chain(self.rest).boxed()
    }
}

/// If the batch is a head, returns its mark, which is zero unless it is its node's last. The batch must not be empty.
fn rows_spoken_for_by(batch: &RecordBatch) -> Option<u64> {
    let marks = batch.columns().last()?.as_primitive_opt::<Int64Type>()?;
    marks.is_valid(0).then(|| marks.value(0).unsigned_abs())
}

/// The rows of each head that may be part of the result, or `None` if rows of the tails may be too.
fn top_rows(heads: &[&RecordBatch], ranking: Ranking) -> Result<Option<Vec<RecordBatch>>> {
    let Some(first) = heads.first() else { return Ok(Some(Vec::new())) };
    let keys = first.schema().project(&(0..ranking.keys).collect_vec())?;
    let mut numbers = new_group_values(Arc::new(keys), &GroupOrdering::None)?;
    let mut lists = Vec::new();
    for head in heads {
        let mut groups = Vec::new();
        numbers.intern(&head.columns()[..ranking.keys], &mut groups)?;
        let Some(scores) = scores_of(head.column(ranking.score)) else { return Ok(None) };
        lists.push(HeadScores { groups, scores, has_tail: head.num_rows() == ranking.head_rows() });
    }
    let Some(is_top) = top_groups(&lists, numbers.len(), ranking.limit) else { return Ok(None) };
    let keep = |(head, list): (&&RecordBatch, &HeadScores)| {
        let is_kept = BooleanArray::from(list.groups.iter().map(|&group| is_top[group]).collect_vec());
        filter_record_batch(head, &is_kept)
    };
    Ok(Some(heads.iter().zip(&lists).map(keep).try_collect()?))
}

/// One head, with each group replaced by a number that is the same on every node.
struct HeadScores {
    groups: Vec<usize>,
    scores: ScalarBuffer<i128>,
    has_tail: bool,
}

/// Says for each group whether it reaches the threshold. Returns `None` if the heads do not settle that.
fn top_groups(heads: &[HeadScores], groups: usize, limit: usize) -> Option<Vec<bool>> {
    // The most that a tail can add to a group. It is never below zero, because the group may not be on that node at all.
    let tail_bound = |head: &HeadScores| head.scores.iter().min().filter(|_| head.has_tail).map_or(0, |&it| it.max(0));
    let unseen_bound = heads.iter().map(tail_bound).try_fold(0, i128::checked_add)?;
    let tails = heads.iter().filter(|head| head.has_tail).count();

    // Each group starts as if it were unseen. Where a head has its score, that takes the place of the tail's bound.
    let mut bounds = vec![unseen_bound; groups];
    let mut unread_tails = vec![tails; groups];
    for head in heads {
        let replaced = tail_bound(head);
        for (&group, &score) in head.groups.iter().zip(&head.scores) {
            bounds[group] = bounds[group].checked_sub(replaced)?.checked_add(score)?;
            unread_tails[group] -= usize::from(head.has_tail);
        }
    }
    let is_known = |group: &usize| unread_tails[*group] == 0;
    let Some(threshold) = (0..groups).filter(is_known).map(|group| bounds[group]).k_largest(limit).nth(limit - 1)
    else {
        return (tails == 0).then(|| vec![true; groups]);
    };
    let others = (0..groups).filter(|group| !is_known(group)).map(|group| bounds[group]);
    let is_settled = others.chain((tails > 0).then_some(unseen_bound)).all(|bound| bound < threshold);
    is_settled.then(|| bounds.into_iter().map(|bound| bound >= threshold).collect())
}

impl ExecutionPlan for ThresholdExec {
    fn name(&self) -> &str {
        "ThresholdExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Self::over(children.remove(0), self.ranking, self.rows_visited.clone())
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let outputs = self.outputs.get_or_init(|| {
            let outputs = self.decide(context).map_ok(|all| all.into_iter().map(Some).map(Mutex::new).collect());
            Flight::new(outputs.map_err(from_datafusion))
        });
        let own = outputs.clone().wait().map_err(to_datafusion);
        let own = own.map_ok(move |outputs| outputs[partition].lock().take().expect("a partition is run once"));
        let schema = self.schema();
        let unmarked = own.try_flatten_stream().map(move |batch| {
            Ok(RecordBatch::try_new(schema.clone(), batch?.columns()[..schema.fields().len()].to_vec())?)
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), unmarked)))
    }
}

impl DisplayAs for ThresholdExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ThresholdExec: limit={}", self.ranking.limit)
    }
}

impl fmt::Debug for ThresholdExec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    const GROUPS: usize = 8;
    const HEAD_ROWS: usize = 4;

    /// What [`top_groups`] makes of these nodes' scores, as the groups that it keeps.
    fn kept(nodes: &[BTreeMap<usize, i128>], limit: usize) -> Option<Vec<usize>> {
        let mut seen = Vec::new();
        let mut number = |group: usize| {
            seen.iter().position(|&it| it == group).unwrap_or_else(|| {
                seen.push(group);
                seen.len() - 1
            })
        };
        let head = |node: &BTreeMap<usize, i128>| {
            let best = node.iter().sorted_by_key(|&(_, score)| Reverse(score)).take(HEAD_ROWS);
            let (groups, scores): (Vec<_>, Vec<_>) = best.map(|(&group, &score)| (number(group), score)).unzip();
            HeadScores { groups, scores: scores.into(), has_tail: node.len() > HEAD_ROWS }
        };
        let heads = nodes.iter().map(head).collect_vec();
        let is_top = top_groups(&heads, seen.len(), limit)?;
        Some(seen.into_iter().zip(is_top).filter(|&(_, is_top)| is_top).map(|(group, _)| group).sorted().collect())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn the_groups_that_are_kept_are_exactly_the_top_ones_and_their_ties(
            nodes in prop::collection::vec(prop::collection::btree_map(0..GROUPS, -5..9_i128, 0..=GROUPS), 1..4),
            limit in 1..4_usize,
        ) {
            let totals = nodes.iter().flatten().map(|(&group, &score)| (group, score)).into_grouping_map().sum();
            let threshold = totals.values().k_largest(limit).min();
            let top = totals.iter().filter(|&(_, total)| Some(total) >= threshold).map(|(&group, _)| group).sorted();
            if let Some(kept) = kept(&nodes, limit) {
                prop_assert_eq!(kept, top.collect_vec());
            }
        }
    }

    #[test]
    fn groups_that_stand_out_are_settled_by_the_heads() {
        let node = |scores: [i128; 6]| BTreeMap::from_iter(scores.into_iter().enumerate());
        assert_eq!(kept(&[node([90, 70, 9, 1, 2, 3]), node([60, 80, 1, 8, 3, 2])], 2), Some(vec![0, 1]));
        assert_eq!(kept(&[node([9, 9, 9, 9, 8, 1]), node([1, 1, 9, 9, 9, 9])], 3), None);
    }
}
