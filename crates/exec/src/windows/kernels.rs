//! The window functions that are computed [a column at a time](super::columnar).
//!
//! | calls | frames |
//! |---|---|
//! | `row_number`, `rank`, `dense_rank`, and `lag` and `lead` by a constant | any |
//! | `count`, `sum`, `avg`, `min`, `max`, `first_value`, `last_value` | from the partition's start to the row, its last peer, or the end |
//! | most aggregates of one number | the whole partition, or a few `ROWS` |

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, BooleanArray, Int32Array, UInt64Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{interleave, take};
use datafusion::arrow::datatypes::{DataType, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{EmitTo, LimitEffect, WindowFrame, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::Literal;
use datafusion::physical_expr::window::{
    PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr, StandardWindowFunctionExpr, WindowExpr,
};
use datafusion::physical_plan::windows::WindowUDFExpr;
use itertools::Itertools;
use silt_sql::functions::running::{RunningAggregate, RunningStep};

/// The rows that `lag` and `lead` reach over are copied once for each batch.
const MAX_SHIFT: i64 = 1024;
/// A moving frame is added up afresh for each row, so it may reach only this far either way.
const MAX_MOVING_ROWS: u64 = 64;

/// What starts at a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RowEdge {
    None,
    Peers,
    Partition,
}

/// The rows that a row's result depends on: so many either way, and all up to the next such edge.
#[derive(Clone, Copy)]
pub(super) struct KernelReach {
    pub behind: usize,
    pub ahead: usize,
    pub until: RowEdge,
}

impl KernelReach {
    pub fn union(self, other: Self) -> Self {
        Self {
            behind: self.behind.max(other.behind),
            ahead: self.ahead.max(other.ahead),
            until: self.until.max(other.until),
        }
    }
}

/// Some rows to compute, which follow those of the kernel's last call. All that is within their reach is here.
pub(super) struct KernelRows<'a> {
    pub edges: &'a [RowEdge],
    /// The place of each in its partition, counted from 0, and then those of the rows ahead.
    pub positions: &'a [usize],
    /// The call's argument, in which these rows start at `first`.
    pub values: &'a ArrayRef,
    pub first: usize,
}

impl KernelRows<'_> {
    /// Whether the row that is so far from this one is in the same partition.
    #[inline]
    fn has_neighbour(&self, row: usize, shift: isize) -> bool {
        let later = row + shift.max(0) as usize;
        self.positions.get(later).is_some_and(|&position| position >= shift.unsigned_abs())
    }

    /// For each row, the number of its run, where such edges divide the runs.
    fn run_numbers(&self, edge: RowEdge) -> impl Iterator<Item = usize> {
        let mut run = 0;
        self.edges.iter().enumerate().map(move |(row, &own)| {
            run += usize::from(own >= edge && row > 0);
            run
        })
    }

    /// Gives each row the result of its run.
    fn spread(&self, results: ArrayRef, edge: RowEdge) -> Result<ArrayRef> {
        if results.len() == self.edges.len() {
            return Ok(results);
        }
        Ok(take(&results, &UInt64Array::from_iter_values(self.run_numbers(edge).map(|run| run as u64)), None)?)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum RankKind {
    RowNumber,
    Rank,
    DenseRank,
}

impl RankKind {
    pub fn of(call: &dyn WindowExpr) -> Option<Self> {
        match function_of(call)?.fun().name() {
            "row_number" => Some(Self::RowNumber),
            "rank" => Some(Self::Rank),
            "dense_rank" => Some(Self::DenseRank),
            _ => None,
        }
    }
}

pub(super) enum WindowKernel {
    Rank { kind: RankKind, last: u64 },
    Shift { by: isize, default: ArrayRef },
    Running { aggregate: Box<RunningAggregate>, until: RowEdge },
    Whole(Box<AggregateFunctionExpr>),
    Moving { aggregate: Box<AggregateFunctionExpr>, shifts: RangeInclusive<isize> },
}

impl WindowKernel {
    pub fn of(call: &dyn WindowExpr, schema: &Schema) -> Option<Self> {
        if let Some(kind) = RankKind::of(call) {
            return Some(Self::Rank { kind, last: 0 });
        }
        // Results of any other type would each be a copy of a value that may be large.
        let ty = call.expressions().first()?.data_type(schema).ok()?;
        if !ty.is_primitive() && !matches!(ty, DataType::Boolean | DataType::Utf8View | DataType::BinaryView) {
            return None;
        }
        let frame = call.get_window_frame();
        let running = |aggregate| Some(Self::Running { aggregate: Box::new(aggregate), until: running_end(frame)? });
        if let Some(function) = function_of(call) {
            return match function.fun().name() {
                "lag" => Self::shift(function, -1, &ty),
                "lead" => Self::shift(function, 1, &ty),
                name => RunningAggregate::choosing(name).filter(|_| respects_nulls(function)).and_then(running),
            };
        }
        let aggregate = aggregate_of(call).filter(|it| !it.is_distinct() && it.expressions().len() == 1)?;
        if let Some(kernel) = RunningAggregate::of(aggregate, &ty).and_then(running) {
            return Some(kernel);
        }
        let aggregate = may_run_in_groups(aggregate, &ty).then(|| Box::new(aggregate.clone()))?;
        if running_end(frame) == Some(RowEdge::Partition) {
            return Some(Self::Whole(aggregate));
        }
        let shifts = shift_of(&frame.start_bound)?..=shift_of(&frame.end_bound)?;
        (frame.units == WindowFrameUnits::Rows && !shifts.is_empty()).then_some(Self::Moving { aggregate, shifts })
    }

    fn shift(function: &WindowUDFExpr, direction: isize, ty: &DataType) -> Option<Self> {
        // Nothing else tells whether it has `IGNORE NULLS`, with which its reach is unknown.
        let LimitEffect::Relative(_) = function.limit_effect() else { return None };
        let constant = |index: usize, default| match function.args().get(index) {
            Some(argument) => argument.downcast_ref::<Literal>().map(|literal| literal.value().clone()),
            None => Some(default),
        };
        let ScalarValue::Int64(Some(rows @ 1..=MAX_SHIFT)) = constant(1, 1_i64.into())? else { return None };
        let default = constant(2, ScalarValue::try_new_null(ty).ok()?)?.to_array().ok()?;
        (default.data_type() == ty).then_some(Self::Shift { by: direction * rows as isize, default })
    }

    pub fn reach(&self) -> KernelReach {
        let (shifts, until) = match self {
            Self::Rank { .. } => (0..=0, RowEdge::None),
            Self::Shift { by, .. } => (*by..=*by, RowEdge::None),
            Self::Running { until, .. } => (0..=0, *until),
            Self::Whole(_) => (0..=0, RowEdge::Partition),
            Self::Moving { shifts, .. } => (shifts.clone(), RowEdge::None),
        };
        let (first, last) = shifts.into_inner();
        KernelReach { behind: first.min(0).unsigned_abs(), ahead: last.max(0) as usize, until }
    }

    pub fn minds_peers(&self) -> bool {
        matches!(self, Self::Rank { kind: RankKind::Rank | RankKind::DenseRank, .. })
            || self.reach().until == RowEdge::Peers
    }

    pub fn compute(&mut self, rows: &KernelRows) -> Result<ArrayRef> {
        let count = rows.edges.len();
        match self {
            Self::Rank { kind, last } => {
                let ranks = rows.edges.iter().zip(rows.positions).map(|(edge, &position)| {
                    *last = match (*kind, edge) {
                        (RankKind::Rank | RankKind::DenseRank, RowEdge::None) => *last,
                        (RankKind::DenseRank, RowEdge::Peers) => *last + 1,
                        _ => position as u64 + 1,
                    };
                    *last
                });
                Ok(Arc::new(UInt64Array::from(ranks.collect_vec())))
            }
            Self::Shift { by, default } => {
                let pick = |row| match rows.has_neighbour(row, *by) {
                    true => (0, (rows.first + row).wrapping_add_signed(*by)),
                    false => (1, 0),
                };
                Ok(interleave(&[rows.values, default], &(0..count).map(pick).collect_vec())?)
            }
            Self::Running { aggregate, until } => {
                let starts = rows.edges.iter().positions(|edge| edge >= until).chain([count]);
                let step = |(start, end)| RunningStep { rows: start..end, restarts: rows.positions[start] == 0 };
                let results =
                    aggregate.advance(&rows.values.slice(rows.first, count), starts.tuple_windows().map(step));
                rows.spread(results?, *until)
            }
            Self::Whole(aggregate) => {
                let groups = rows.run_numbers(RowEdge::Partition).collect_vec();
                let mut totals = aggregate.create_groups_accumulator()?;
                totals.update_batch(&[rows.values.slice(rows.first, count)], &groups, None, groups[count - 1] + 1)?;
                rows.spread(totals.evaluate(EmitTo::All)?, RowEdge::Partition)
            }
            Self::Moving { aggregate, shifts } => moving(aggregate, shifts.clone(), rows),
        }
    }
}

/// Each row's frame is a group, which is given its first value by the first shift, and so on.
fn moving(aggregate: &AggregateFunctionExpr, shifts: RangeInclusive<isize>, rows: &KernelRows) -> Result<ArrayRef> {
    let groups = (0..rows.edges.len()).collect_vec();
    let mut totals = aggregate.create_groups_accumulator()?;
    for shift in shifts {
        // The value for row 0 would be here, and only some rows have one at all.
        let origin = rows.first as isize + shift;
        let [start, end] = [0, rows.values.len() as isize].map(|at| (at - origin).clamp(0, groups.len() as isize));
        let values =
            rows.values.slice((origin + start).clamp(0, rows.values.len() as isize) as usize, (end - start) as usize);
        let groups_reached = &groups[start as usize..end as usize];
        let in_frame = BooleanBuffer::collect_bool(values.len(), |at| rows.has_neighbour(start as usize + at, shift));
        totals.update_batch(&[values], groups_reached, Some(&BooleanArray::new(in_frame, None)), groups.len())?;
    }
    totals.evaluate(EmitTo::All)
}

fn function_of(call: &dyn WindowExpr) -> Option<&WindowUDFExpr> {
    call.as_any().downcast_ref::<StandardWindowExpr>()?.get_standard_func_expr().as_any().downcast_ref()
}

pub(super) fn aggregate_of(call: &dyn WindowExpr) -> Option<&AggregateFunctionExpr> {
    let plain = call.as_any().downcast_ref().map(PlainAggregateWindowExpr::get_aggregate_expr);
    plain.or_else(|| call.as_any().downcast_ref().map(SlidingAggregateWindowExpr::get_aggregate_expr))
}

/// DataFusion does not say whether `first_value` or `last_value` has `IGNORE NULLS`, so it is tried on a value between two nulls.
fn respects_nulls(function: &WindowUDFExpr) -> bool {
    let values: ArrayRef = Arc::new(Int32Array::from(vec![None, Some(1), None]));
    function.create_evaluator().and_then(|mut it| it.evaluate(&[values], &(0..3))).is_ok_and(|value| value.is_null())
}

/// Whether the aggregate gives a group the same result as a frame. With groups, DataFusion's `min` and `max` mistake a NaN.
fn may_run_in_groups(aggregate: &AggregateFunctionExpr, ty: &DataType) -> bool {
    let is_alike = match aggregate.fun().name() {
        "min" | "max" => ty.is_primitive() && !ty.is_floating(),
        "count" | "sum" | "avg" => true,
        name => name.starts_with("stddev") || name.starts_with("var"),
    };
    is_alike && aggregate.groups_accumulator_supported()
}

/// The edge before which a frame ends, if it starts with its partition.
fn running_end(frame: &WindowFrame) -> Option<RowEdge> {
    match (&frame.end_bound, frame.units) {
        _ if !frame.start_bound.is_unbounded() => None,
        (WindowFrameBound::CurrentRow, WindowFrameUnits::Rows) => Some(RowEdge::None),
        (WindowFrameBound::CurrentRow, _) => Some(RowEdge::Peers),
        (end, _) => end.is_unbounded().then_some(RowEdge::Partition),
    }
}

fn shift_of(bound: &WindowFrameBound) -> Option<isize> {
    match *bound {
        WindowFrameBound::Preceding(ScalarValue::UInt64(Some(rows @ ..=MAX_MOVING_ROWS))) => Some(-(rows as isize)),
        WindowFrameBound::CurrentRow => Some(0),
        WindowFrameBound::Following(ScalarValue::UInt64(Some(rows @ ..=MAX_MOVING_ROWS))) => Some(rows as isize),
        _ => None,
    }
}
