//! Lets a join yield although it finds no rows.
//!
//! DataFusion's hash and nested-loop joins return only once they have a batch, which can be hours later if few pairs pass.
//! The only code of ours that they call meanwhile is their condition, once for each batch of pairs. So when its time is up, the
//! condition *interrupts* the join with an error. The operator above takes that error back, yields, and polls the join again.
//!
//! - Both joins evaluate the condition before they record anything about those pairs, so they then repeat just that step. The
//!   test below holds each kind of join to that, and so will show if an upgrade changes it.
//! - A condition interrupts only while its own join is being polled by [`in_steps`], so no other operator sees the error.
//! - It lets the first evaluation of each poll through, so the join always advances.

use std::cell::Cell;
use std::fmt;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{FieldRef, Schema};
use datafusion::common::{DataFusionError, JoinType, Result};
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{Literal, lit};
use datafusion::physical_expr_common::physical_expr::proto_encode::PhysicalExprEncodeCtx;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, NestedLoopJoinExecBuilder};
use datafusion_proto::protobuf::PhysicalExprNode;
use futures::{Stream, StreamExt, stream};
use tokio::time::Instant;

use crate::Batches;

thread_local! {
    /// The innermost poll of a join that this thread is in.
    static CURRENT: Cell<Option<JoinPoll>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct JoinPoll {
    /// The address of the join's condition.
    condition: usize,
    time_slice: Duration,
    first_evaluation: Option<Instant>,
}

#[derive(Debug)]
struct Interrupted;

/// A join's condition, which has the same values as the expression inside it.
#[derive(Debug, Eq)]
pub struct JoinCondition(Arc<dyn PhysicalExpr>);

impl JoinCondition {
    fn around(condition: Arc<dyn PhysicalExpr>) -> Arc<dyn PhysicalExpr> {
        Arc::new(Self(condition))
    }

    /// The expression without this wrapper, if it has one.
    pub fn inside(condition: &Arc<dyn PhysicalExpr>) -> &Arc<dyn PhysicalExpr> {
        condition.downcast_ref::<Self>().map_or(condition, |wrapper| &wrapper.0)
    }
}

/// Gives a join a [`JoinCondition`], if it could otherwise run for long between two batches.
pub(super) fn make_interruptible(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    if let Some(join) = plan.downcast_ref::<HashJoinExec>() {
        join.builder().with_filter(interruptible(join.filter(), *join.join_type())).build_exec()
    } else if let Some(join) = plan.downcast_ref::<NestedLoopJoinExec>() {
        let filter = interruptible(join.filter(), *join.join_type());
        Ok(Arc::new(NestedLoopJoinExecBuilder::from(join).with_filter(filter).build()?))
    } else {
        Ok(plan)
    }
}

fn interruptible(filter: Option<&JoinFilter>, kind: JoinType) -> Option<JoinFilter> {
    let (condition, columns, schema) = match filter {
        Some(filter) => (filter.expression().clone(), filter.column_indices().to_vec(), filter.schema().clone()),
        // These make a row of each pair.
        None if matches!(kind, JoinType::Inner | JoinType::Left | JoinType::Right | JoinType::Full) => return None,
        // The others go through every pair of equal keys too, but only to note that it exists.
        None => (lit(true), Vec::new(), Arc::new(Schema::empty())),
    };
    Some(JoinFilter::new(JoinCondition::around(condition), columns, schema))
}

/// Whether the condition is the same for all pairs of rows, as it is if the query wrote none.
pub(super) fn is_constant(filter: &JoinFilter) -> bool {
    JoinCondition::inside(filter.expression()).is::<Literal>()
}

/// The batches of one partition of `join`, with a `None` wherever it has run for `time_slice` without finding one.
pub(super) fn in_steps(
    join: &dyn ExecutionPlan,
    mut batches: Batches,
    time_slice: Duration,
) -> impl Stream<Item = Option<Result<RecordBatch>>> + Unpin + use<> {
    /// Restores the outer join's poll, after a panic too.
    struct OuterPoll(Option<JoinPoll>);

    impl Drop for OuterPoll {
        fn drop(&mut self) {
            CURRENT.set(self.0);
        }
    }

    let of_hash_join = join.downcast_ref::<HashJoinExec>().and_then(HashJoinExec::filter);
    let filter = of_hash_join.or_else(|| join.downcast_ref::<NestedLoopJoinExec>()?.filter());
    let condition = filter.map(|filter| filter.expression().clone());
    stream::poll_fn(move |context| {
        let poll = condition.as_ref().map(|condition| JoinPoll {
            condition: Arc::as_ptr(condition).addr(),
            time_slice,
            first_evaluation: None,
        });
        let _restore = OuterPoll(CURRENT.replace(poll));
        match batches.poll_next_unpin(context) {
            Poll::Ready(Some(Err(DataFusionError::External(error)))) if error.is::<Interrupted>() => {
                Poll::Ready(Some(None))
            }
            polled => polled.map(|batch| batch.map(Some)),
        }
    })
}

impl PhysicalExpr for JoinCondition {
    fn evaluate(&self, pairs: &RecordBatch) -> Result<ColumnarValue> {
        if let Some(poll) = CURRENT.get().filter(|poll| poll.condition == std::ptr::from_ref(self).addr()) {
            match poll.first_evaluation {
                None => CURRENT.set(Some(JoinPoll { first_evaluation: Some(Instant::now()), ..poll })),
                Some(first) if first.elapsed() >= poll.time_slice => {
                    return Err(DataFusionError::External(Box::new(Interrupted)));
                }
                Some(_) => {}
            }
        }
        self.0.evaluate(pairs)
    }

    fn return_field(&self, schema: &Schema) -> Result<FieldRef> {
        self.0.return_field(schema)
    }

    fn children(&self) -> Vec<&Arc<dyn PhysicalExpr>> {
        vec![&self.0]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Arc<dyn PhysicalExpr>>) -> Result<Arc<dyn PhysicalExpr>> {
        Ok(Self::around(children.remove(0)))
    }

    /// Only the expression is sent to a worker, which wraps it again.
    fn try_to_proto(&self, context: &PhysicalExprEncodeCtx) -> Result<Option<PhysicalExprNode>> {
        context.encode_child(&self.0).map(Some)
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt_sql(f)
    }
}

impl PartialEq for JoinCondition {
    fn eq(&self, other: &Self) -> bool {
        self.0.eq(&other.0)
    }
}

impl std::hash::Hash for JoinCondition {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl fmt::Display for JoinCondition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, f)
    }
}

impl fmt::Display for Interrupted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a join was interrupted, and was not resumed")
    }
}

impl std::error::Error for Interrupted {}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{ArrayRef, Int64Array};
    use datafusion::arrow::datatypes::{DataType, Field};
    use datafusion::arrow::util::pretty::pretty_format_batches;
    use datafusion::common::NullEquality;
    use datafusion::datasource::memory::MemorySourceConfig;
    use datafusion::execution::TaskContext;
    use datafusion::logical_expr::Operator;
    use datafusion::physical_expr::expressions::{BinaryExpr, Column};
    use datafusion::physical_plan::joins::PartitionMode;
    use datafusion::prelude::SessionConfig;
    use itertools::{Itertools, iproduct};

    use super::*;

    type Plan = Arc<dyn ExecutionPlan>;

    /// Rows of a key `k` with few values, some null, and a number `n`. The batches are long and short, since a
    /// nested-loop join has a path for each.
    fn table(keys: i64, key_step: i64) -> Plan {
        let batch = |rows: std::ops::Range<i64>| {
            let k = Int64Array::from_iter(rows.clone().map(|n| (n % 11 != 0).then_some(n % keys * key_step)));
            let n = Int64Array::from_iter_values(rows.map(|n| n * 37 % (90 + keys)));
            let columns = [("k", Arc::new(k) as ArrayRef, true), ("n", Arc::new(n) as ArrayRef, true)];
            RecordBatch::try_from_iter_with_nullable(columns).unwrap()
        };
        let batches = vec![batch(0..60), batch(60..62), batch(62..150)];
        MemorySourceConfig::try_new_exec(std::slice::from_ref(&batches), batches[0].schema(), None).unwrap()
    }

    /// Keys that are far apart go in a hash table, and others in an array. Without keys it is a nested-loop join.
    fn join(kind: JoinType, key_step: Option<i64>, has_filter: bool) -> Plan {
        let column = |name, index| Arc::new(Column::new(name, index)) as Arc<dyn PhysicalExpr>;
        let sum = Arc::new(BinaryExpr::new(column("a", 0), Operator::Plus, column("b", 1)));
        let schema = Schema::new(["a", "b"].map(|name| Field::new(name, DataType::Int64, true)).to_vec());
        let condition = Arc::new(BinaryExpr::new(sum, Operator::Lt, lit(40_i64)));
        let filter = JoinFilter::new(condition, JoinFilter::build_column_indices(vec![1], vec![1]), Arc::new(schema));
        let filter = has_filter.then_some(filter);
        let Some(step) = key_step else {
            return Arc::new(NestedLoopJoinExec::try_new(table(3, 1), table(4, 1), filter, &kind, None).unwrap());
        };
        let on = vec![(column("k", 0), column("k", 0))];
        let (mode, nulls) = (PartitionMode::CollectLeft, NullEquality::NullEqualsNothing);
        let join = HashJoinExec::try_new(table(3, step), table(4, step), on, filter, &kind, None, mode, nulls, false);
        Arc::new(join.unwrap())
    }

    /// The join's rows, and how often it was interrupted.
    async fn run(join: Plan) -> (Vec<String>, usize) {
        let context = TaskContext::default().with_session_config(SessionConfig::new().with_batch_size(64));
        let steps: Vec<_> =
            in_steps(&*join, join.execute(0, Arc::new(context)).unwrap().boxed(), Duration::ZERO).collect().await;
        let interruptions = steps.iter().filter(|step| step.is_none()).count();
        let batches: Vec<_> = steps.into_iter().flatten().try_collect().unwrap();
        (pretty_format_batches(&batches).unwrap().to_string().lines().map(str::to_owned).collect(), interruptions)
    }

    #[tokio::test]
    async fn a_join_that_is_interrupted_at_every_step_gives_the_same_rows() {
        use JoinType::*;
        let kinds = [Inner, Left, Right, Full, LeftSemi, RightSemi, LeftAnti, RightAnti, LeftMark, RightMark];
        for (kind, key_step, has_filter) in iproduct!(kinds, [None, Some(1), Some(1 << 40)], [true, false]) {
            let (expected, _) = run(join(kind, key_step, has_filter)).await;
            let (rows, interruptions) = run(make_interruptible(join(kind, key_step, has_filter)).unwrap()).await;
            assert_eq!(rows, expected, "{kind}, {key_step:?}, {has_filter}");
            let makes_every_pair = !has_filter && [Inner, Left, Right, Full].contains(&kind);
            assert_eq!(interruptions == 0, makes_every_pair, "{kind}, {key_step:?}, {has_filter}");
        }
    }
}
