//! The workers' side of [top-k over groups](super): it puts a node's highest groups first.
//!
//! The head is the first batch. No other row has a key that is in it, or a higher score than its lowest. It has exactly
//! [`Ranking::head_rows`] groups, unless it has them all. If the node cannot promise that, because a score is null or
//! memory is short, it sends no head.
//!
//! One more column tells a head from the rest. In a head it has the number of rows that the node's scan visited, and
//! elsewhere it is null. By those numbers the coordinator knows when it has all the heads of an assignment that a hedge has
//! divided.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, BooleanArray, Int64Array, RecordBatch};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::metrics::Time;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::stream::BoxStream;
use futures::{StreamExt, TryFutureExt, stream};
use silt_scan::fused::{Merged, merge_by_hashing, merge_in_arrays, stream_of};
use silt_scan::leaf::ScanExec;

use super::{Ranking, scores_of};
use crate::Plan;

/// A node with up to this many times a head's groups sends them all. Its sums are of so few rows each that a group which is
/// high overall could well be missing from its head.
const WHOLE_HEADS: usize = 4;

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

async fn head_then_tail(
    input: Plan,
    ranking: Ranking,
    schema: SchemaRef,
    context: Arc<TaskContext>,
) -> Result<BoxStream<'static, Result<RecordBatch>>> {
    let aggregate = find::<AggregateExec>(&input)?;
    let rows_visited = find::<ScanExec>(&input)?.spec().rows_visited() as i64;
    let marked = move |batch: RecordBatch, is_head: bool| {
        let rows = batch.num_rows();
        let mark = if is_head { Int64Array::from_value(rows_visited, rows) } else { Int64Array::new_null(rows) };
        let columns = batch.columns().iter().cloned().chain([Arc::new(mark) as ArrayRef]).collect();
        Ok(RecordBatch::try_new(schema.clone(), columns)?)
    };

    // A partial aggregate may emit a key several times, and the bounds hold only if it comes once.
    let time = Time::new();
    let merged = match merge_in_arrays(aggregate, input.execute(0, context.clone())?, &context, &time).await? {
        Merged::Unfinished(states) => merge_by_hashing(aggregate, states, &context, &time).await?,
        whole => whole,
    };
    let (groups, memory) = match merged {
        Merged::Whole(groups, memory) => (groups, memory),
        Merged::Unfinished(states) => return Ok(states.map(move |batch| marked(batch?, false)).boxed()),
    };
    let Some(scores) = scores_of(groups.column(ranking.score)).filter(|scores| !scores.is_empty()) else {
        return Ok(stream_of(groups, memory).map(move |batch| marked(batch?, false)).boxed());
    };
    if scores.len() <= WHOLE_HEADS * ranking.head_rows() {
        return Ok(stream::iter([marked(groups, true)]).boxed());
    }

    let is_in_head = highest(&scores, ranking.head_rows());
    let head = marked(filter_record_batch(&groups, &BooleanArray::from(is_in_head.clone()))?, true)?;
    // An empty batch ends the page, so that the tail is sent only if it is asked for.
    let end_of_page = head.slice(0, 0);
    let is_in_tail = BooleanArray::from(!&is_in_head);
    let mut start = 0;
    let tail = stream_of(groups, memory).map(move |batch| {
        let batch = batch?;
        let is_kept = is_in_tail.slice(start, batch.num_rows());
        start += batch.num_rows();
        marked(filter_record_batch(&batch, &is_kept)?, false)
    });
    Ok(stream::iter([Ok(head), Ok(end_of_page)]).chain(tail).boxed())
}

/// Marks exactly `count` of the scores, so that none of the others is higher. There must be that many.
fn highest(scores: &[i128], count: usize) -> BooleanBuffer {
    // The candidates are cut back to the best `count` whenever there are twice as many, so most scores are compared once.
    let mut candidates = Vec::with_capacity(2 * count);
    let mut lowest_kept = None;
    let cut_back = |candidates: &mut Vec<(i128, usize)>| {
        let lowest = candidates.select_nth_unstable_by(count - 1, |a, b| b.cmp(a)).1.0;
        candidates.truncate(count);
        lowest
    };
    for (row, &score) in scores.iter().enumerate() {
        if lowest_kept.is_none_or(|lowest| score > lowest) {
            candidates.push((score, row));
            if candidates.len() == 2 * count {
                lowest_kept = Some(cut_back(&mut candidates));
            }
        }
    }
    cut_back(&mut candidates);
    let mut words = vec![0_u64; scores.len().div_ceil(64)];
    candidates.into_iter().for_each(|(_, row)| words[row / 64] |= 1 << (row % 64));
    BooleanBuffer::new(words.into(), 0, scores.len())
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
        let rows = head_then_tail(self.input.clone(), self.ranking, self.schema(), context).try_flatten_stream();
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
            let head = highest(&scores, count).set_indices().map(|row| scores[row]).sorted().collect_vec();
            prop_assert_eq!(head, scores.iter().copied().sorted().tail(count).collect_vec());
        }
    }
}
