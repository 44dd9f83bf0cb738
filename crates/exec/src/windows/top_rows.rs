//! Spares a window the rows that a filter on their rank is sure to drop, as in "the latest order of each customer".
//!
//! ```text
//! Filter: place <= 3 ◀─ Window ◀─ Sort ◀─ TopRows ◀─ Hash by the partition's keys ◀─ TopRows ◀─ Scan
//! ```
//!
//! [`TopRowsExec`] gives each row a *score*: 64 bits that sort as its first `ORDER BY` key does, but may tie where the keys do not.
//! It keeps the best few scores of each window partition, and drops a row only if that many are strictly better. So every row that
//! passes the filter is kept, with all that rank before it, and the sort, the window and the filter still decide the answer.
//!
//! It may therefore stop at any time, and pass the rest on. It does so when it is short of memory, or turns out to drop little.

use std::fmt;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{cast, filter_record_batch};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Column, Literal};
use datafusion::physical_expr::{PhysicalExpr, split_conjunction};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet, RecordOutput, Time};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use datafusion::physical_plan::{
    ChildrenPropertiesMode, DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties, ReplaceChildrenOptions,
};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_join::compact_strings;
use silt_scan::known_order::KnownOrderExec;
use silt_sql::plan_walk::Walk;

use super::WindowOutput;
use super::kernels::RankKind;
use crate::Plan;

/// A better score is put in its place among this many at most.
const MAX_PLACES: i64 = 128;
/// After how many rows it stops if it has kept most of them. Before the exchange it sees only a part of each window partition, and
/// another will follow it, so it is less patient there.
const TRIAL_ROWS_BEFORE_EXCHANGE: usize = 1 << 16;
const TRIAL_ROWS: usize = 1 << 20;
/// The rows that it holds are tested again once they have doubled, and grown by this many.
const MIN_NEW_ROWS: usize = 1 << 16;
/// It leaves the rest of its partition's share of the query's memory to the sort.
const SHARE_DIVISOR: usize = 4;

/// Puts [`TopRowsExec`]s below each window whose ranks are filtered.
pub fn drop_outranked(plan: Plan) -> Result<Plan> {
    let narrow = |plan: Plan| {
        let Some(filter) = plan.downcast_ref::<FilterExec>() else { return Ok(Transformed::no(plan)) };
        let mut bounds = split_conjunction(filter.predicate()).into_iter().filter_map(upper_bound);
        match bounds.find_map(|(column, places)| below_window(filter.input(), column, places)) {
            Some(input) => with_input(&plan, input).map(Transformed::yes),
            None => Ok(Transformed::no(plan)),
        }
    };
    plan.transform_up(narrow).data()
}

/// A column, and the greatest value in it that meets the condition.
fn upper_bound(condition: &Arc<dyn PhysicalExpr>) -> Option<(usize, usize)> {
    let test = condition.downcast_ref::<BinaryExpr>()?;
    let (value, operator, bound) = match test.right().downcast_ref::<Literal>() {
        Some(bound) => (test.left(), *test.op(), bound),
        None => (test.right(), test.op().swap()?, test.left().downcast_ref()?),
    };
    let integer = bound.value().data_type().is_integer().then(|| bound.value().cast_to(&DataType::Int64))?;
    let places = match (operator, integer.ok()?) {
        (Operator::Eq | Operator::LtEq, ScalarValue::Int64(bound)) => bound?,
        (Operator::Lt, ScalarValue::Int64(bound)) => bound?.checked_sub(1)?,
        _ => return None,
    };
    (1..=MAX_PLACES).contains(&places).then_some((rank_column(value)?, places as usize))
}

/// A rank is unsigned until it has been cast.
fn rank_column(value: &Arc<dyn PhysicalExpr>) -> Option<usize> {
    match value.downcast_ref::<CastExpr>() {
        Some(cast) if cast.cast_type().is_integer() => rank_column(cast.expr()),
        _ => value.downcast_ref().map(Column::index),
    }
}

/// `None` unless this column of the plan is a rank.
fn below_window(plan: &Plan, column: usize, places: usize) -> Option<Result<Plan>> {
    let input = if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        below_window(projection.input(), rank_column(&projection.expr()[column].expr)?, places)?
    } else {
        let window = plan.downcast_ref::<BoundedWindowAggExec>()?;
        below_sort(window.input(), TopRows::of(window, column, places)?)?
    };
    Some(with_input(plan, input))
}

fn below_sort(plan: &Plan, top: TopRows) -> Option<Result<Plan>> {
    let rows = plan.children().into_iter().exactly_one().ok().filter(|_| plan.fetch().is_none())?;
    let input = if plan.is::<KnownOrderExec>() || plan.is::<SortPreservingMergeExec>() {
        below_sort(rows, top)?
    } else if !plan.is::<SortExec>() {
        return None;
    } else if let Some(exchange) = rows.downcast_ref::<RepartitionExec>() {
        let early = TopRows { trial_rows: TRIAL_ROWS_BEFORE_EXCHANGE, ..top.clone() };
        with_input(rows, Ok(TopRowsExec::over(exchange.input().clone(), early))).map(|it| TopRowsExec::over(it, top))
    } else {
        Ok(TopRowsExec::over(rows.clone(), top))
    };
    Some(with_input(plan, input))
}

fn with_input(plan: &Plan, input: Result<Plan>) -> Result<Plan> {
    plan.clone().replace_children(vec![input?], ReplaceChildrenOptions::new(ChildrenPropertiesMode::Keep))
}

/// Which rows are wanted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TopRows {
    /// The columns of `PARTITION BY`.
    keys: Vec<usize>,
    /// The first column of `ORDER BY`.
    scored: usize,
    descends: bool,
    nulls_first: bool,
    places: usize,
    /// Whether equal scores share one place, as they must for `dense_rank`.
    is_dense: bool,
    trial_rows: usize,
}

impl TopRows {
    fn of(window: &BoundedWindowAggExec, column: usize, places: usize) -> Option<Self> {
        let (calls, schema) = (window.window_expr(), window.input().schema());
        // Any other call might look at the rows that come later.
        let kinds: Vec<_> = calls.iter().map(|call| RankKind::of(&**call)).collect::<Option<_>>()?;
        let is_dense = kinds[column.checked_sub(schema.fields().len())?] == RankKind::DenseRank;
        let (keys, order) = calls.iter().map(|call| (call.partition_by(), call.order_by())).all_equal_value().ok()?;
        let keys: Vec<_> = keys.iter().map(|key| key.downcast_ref().map(Column::index)).collect::<Option<_>>()?;
        let (scored, options) =
            order.first().and_then(|key| Some((key.expr.downcast_ref::<Column>()?.index(), key.options)))?;
        let ty = |column: usize| schema.field(column).data_type();
        let is_flat = |&key: &usize| !ty(key).is_nested() && !ty(key).is_null();
        (has_scores(ty(scored)) && keys.iter().all(is_flat)).then_some(Self {
            keys,
            scored,
            descends: options.descending,
            nulls_first: options.nulls_first,
            places,
            is_dense,
            trial_rows: TRIAL_ROWS,
        })
    }

    /// The lower a score, the better.
    fn scores(&self, values: &ArrayRef) -> Result<Vec<u64>> {
        let of_integer = |integer: i64| integer as u64 ^ 1 << 63;
        let of_bytes = |bytes: Option<&[u8]>| {
            u64::from_be_bytes(std::array::from_fn(|at| bytes.and_then(|bytes| bytes.get(at)).copied().unwrap_or(0)))
        };
        let mut scores = match values.data_type() {
            DataType::Utf8View | DataType::BinaryView => {
                cast(values, &DataType::BinaryView)?.as_binary_view().iter().map(of_bytes).collect_vec()
            }
            DataType::Decimal128(..) => {
                let decimals = values.as_primitive::<Decimal128Type>().values().iter();
                decimals.map(|&decimal| of_integer(decimal.clamp(i64::MIN.into(), i64::MAX.into()) as i64)).collect()
            }
            DataType::Float64 => {
                // The two zeros get one score.
                let of_bits = |bits: i64| of_integer(if bits < 0 { -(bits & i64::MAX) } else { bits });
                values.as_primitive::<Float64Type>().values().iter().map(|it| of_bits(it.to_bits() as i64)).collect()
            }
            _ => {
                let integers = cast(values, &DataType::Int64)?;
                integers.as_primitive::<Int64Type>().values().iter().copied().map(of_integer).collect()
            }
        };
        if self.descends {
            scores.iter_mut().for_each(|score| *score = !*score);
        }
        if let Some(nulls) = values.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| scores[row] = if self.nulls_first { 0 } else { u64::MAX });
        }
        Ok(scores)
    }
}

fn has_scores(ty: &DataType) -> bool {
    use DataType::*;
    ty.is_signed_integer() || matches!(ty, Utf8View | BinaryView | Decimal128(..) | Float64 | Date32 | Timestamp(..))
}

/// Rows that may yet be wanted, and the window partition and the score of each.
struct Contenders {
    rows: RecordBatch,
    scores: Vec<(usize, u64)>,
}

impl Contenders {
    fn size_bytes(&self) -> usize {
        self.rows.get_array_memory_size() + size_of_val(&self.scores[..])
    }
}

/// One partition of a [`TopRowsExec`].
struct Leaderboard {
    top: TopRows,
    /// `None` if there is no `PARTITION BY`.
    groups: Option<Box<dyn GroupValues>>,
    /// For each window partition, its best scores in order. A place that is not taken has the worst.
    best: Vec<u64>,
    held: Vec<Contenders>,
    held_rows: usize,
    held_bytes: usize,
    max_bytes: usize,
    memory: MemoryReservation,
}

impl Leaderboard {
    async fn run(mut self, input: SendableRecordBatchStream, busy: Time) -> Result<WindowOutput> {
        let mut input = input.fuse();
        let (mut rows_seen, mut next_test) = (0, MIN_NEW_ROWS);
        while let Some(batch) = input.try_next().await? {
            let _timer = busy.timer();
            rows_seen += batch.num_rows();
            self.add(batch)?;
            if self.held_rows >= next_test || !self.has_room(1) {
                self.test_again()?;
                next_test = 2 * self.held_rows + MIN_NEW_ROWS;
                let drops_little = rows_seen >= self.top.trial_rows && self.held_rows > rows_seen / 5 * 4;
                if drops_little || !self.has_room(2) {
                    break;
                }
            }
        }
        self.test_again()?;
        Ok(stream::iter(self.held).map(|held| Ok(held.rows)).chain(input).boxed())
    }

    /// Whether it may hold so many times the rows that it does.
    fn has_room(&self, times: usize) -> bool {
        let groups_bytes = self.groups.as_ref().map_or(0, |it| it.size()) + self.best.capacity() * size_of::<u64>();
        let bytes = groups_bytes + times * self.held_bytes;
        bytes <= self.max_bytes && self.memory.try_resize(bytes).is_ok()
    }

    fn add(&mut self, rows: RecordBatch) -> Result<()> {
        let TopRows { places, is_dense, .. } = self.top;
        let mut numbers = vec![0; rows.num_rows()];
        if let Some(groups) = &mut self.groups {
            groups.intern(rows.project(&self.top.keys)?.columns(), &mut numbers)?;
        }
        self.best.resize(places * self.groups.as_ref().map_or(1, |groups| groups.len()), u64::MAX);
        let scores = numbers.into_iter().zip(self.top.scores(rows.column(self.top.scored))?).collect_vec();
        for &(group, score) in &scores {
            let best = &mut self.best[group * places..][..places];
            if let [only] = best {
                *only = score.min(*only);
            } else if score < best[places - 1] {
                let place = best.partition_point(|&other| other < score);
                if !is_dense || best[place] != score {
                    best.copy_within(place..places - 1, place + 1);
                    best[place] = score;
                }
            }
        }
        self.hold(Contenders { rows, scores })
    }

    /// Holds those of the rows that are not outranked.
    fn hold(&mut self, mut held: Contenders) -> Result<()> {
        let is_kept = |(group, score): (usize, u64)| score <= self.best[(group + 1) * self.top.places - 1];
        let kept = BooleanBuffer::collect_bool(held.scores.len(), |row| is_kept(held.scores[row]));
        if !kept.has_true() {
            return Ok(());
        } else if kept.count_set_bits() < kept.len() {
            held.scores = kept.set_indices().map(|row| held.scores[row]).collect();
            held.rows = filter_record_batch(&held.rows, &BooleanArray::new(kept, None))?;
        }
        held.rows = compact_strings(held.rows)?;
        self.held_rows += held.scores.len();
        self.held_bytes += held.size_bytes();
        self.held.push(held);
        Ok(())
    }

    fn test_again(&mut self) -> Result<()> {
        (self.held_rows, self.held_bytes) = (0, 0);
        std::mem::take(&mut self.held).into_iter().try_for_each(|held| self.hold(held))
    }
}

/// Returns at least the rows of each partition that [`TopRows`] wants, in the order in which they came.
#[derive(Debug)]
pub struct TopRowsExec {
    input: Plan,
    pub top: TopRows,
    metrics: ExecutionPlanMetricsSet,
}

impl TopRowsExec {
    pub fn over(input: Plan, top: TopRows) -> Plan {
        Arc::new(Self { input, top, metrics: ExecutionPlanMetricsSet::new() })
    }
}

impl ExecutionPlan for TopRowsExec {
    fn name(&self) -> &str {
        "TopRowsExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::over(children.remove(0), self.top.clone()))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let keys = Arc::new(self.schema().project(&self.top.keys)?);
        let max_bytes = match context.memory_pool().memory_limit() {
            MemoryLimit::Finite(bytes) => bytes / self.properties().partitioning.partition_count() / SHARE_DIVISOR,
            _ => usize::MAX,
        };
        let board = Leaderboard {
            top: self.top.clone(),
            groups: (!self.top.keys.is_empty()).then(|| new_group_values(keys, &GroupOrdering::None)).transpose()?,
            best: Vec::new(),
            held: Vec::new(),
            held_rows: 0,
            held_bytes: 0,
            max_bytes,
            memory: MemoryConsumer::new(self.name()).with_can_spill(true).register(context.memory_pool()),
        };
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let rows = board.run(self.input.execute(partition, context)?, metrics.elapsed_compute().clone());
        let rows = rows.try_flatten_stream().map_ok(move |batch| batch.record_output(&metrics));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), rows)))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}

impl DisplayAs for TopRowsExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let schema = self.schema();
        let keys = self.top.keys.iter().map(|&key| schema.field(key).name()).format(", ");
        write!(f, "TopRowsExec: {} by {} of each [{keys}]", self.top.places, schema.field(self.top.scored).name())
    }
}
