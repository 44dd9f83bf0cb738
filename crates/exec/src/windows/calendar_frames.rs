//! Finds the `RANGE` frames whose bounds depend on the calendar.
//!
//! DataFusion has Arrow add an interval to a timestamp. That fails if the sum is a local time that the zone skips or repeats, or the
//! timestamp is infinite, and the frame is then taken for unbounded. DataFusion also panics if a frame ends before it starts, as one from `'1 month'` to
//! `'30 days' PRECEDING` does in March. So every frame with an offset from a timestamp is found here.
//!
//! DataFusion is given a wider frame, in plain microseconds, which holds the current row and both of the true bounds. That tells it
//! how far to read ahead and which rows it may drop, so the window still streams.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, FieldRef, Int64Type, Schema, TimeUnit};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::{Accumulator, LimitEffect, PartitionEvaluator, WindowFrame, WindowFrameBound};
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use datafusion::physical_expr::expressions::CastExpr;
use datafusion::physical_expr::window::{
    PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr, StandardWindowFunctionExpr, WindowExpr,
};
use datafusion::physical_expr::{PhysicalExpr, PhysicalSortExpr};
use itertools::Itertools;
use silt_sql::error::to_datafusion;
use silt_sql::functions::time::operators::instant_plus;
use silt_sql::types::TimeZone;
use silt_sql::types::interval::Interval;

/// The zone in which a call's offsets count, if its frames must be found here. The planner names that zone in the type of the key.
fn zone_of(call: &dyn WindowExpr, input: &Schema) -> Option<TimeZone> {
    let WindowFrame { start_bound, end_bound, .. } = &**call.get_window_frame();
    offset_of(start_bound).or(offset_of(end_bound))?;
    let DataType::Timestamp(TimeUnit::Microsecond, name) = call.order_by().first()?.expr.data_type(input).ok()? else {
        return None;
    };
    name.map_or(Ok(TimeZone::utc()), |name| TimeZone::parse(&name)).ok()
}

/// Whether a call that finds its own frames can drop no row of a window partition, as `first_value` from its start cannot.
pub(super) fn needs_whole_partition(call: &dyn WindowExpr, input: &Schema) -> bool {
    keeps_first_row(call) && zone_of(call, input).is_some()
}

/// An aggregate needs no row again that never leaves its frame.
fn keeps_first_row(call: &dyn WindowExpr) -> bool {
    call.get_window_frame().start_bound.is_unbounded() && call.as_any().is::<StandardWindowExpr>()
}

/// The same call, but one that finds its own frames if it must.
pub(super) fn with_own_frames(call: Arc<dyn WindowExpr>, input: &Schema) -> Result<Arc<dyn WindowExpr>> {
    let Some(zone) = zone_of(&*call, input) else { return Ok(call) };
    if let Some(standard) = call.as_any().downcast_ref::<StandardWindowExpr>()
        && !standard.get_standard_func_expr().create_evaluator()?.uses_window_frame()
    {
        return Ok(call);
    }
    let PhysicalSortExpr { expr, options } = call.order_by()[0].clone();
    let key = PhysicalSortExpr::new(Arc::new(CastExpr::new(expr, DataType::Int64, None)), options);
    let function = Arc::new(CalendarCall { call: call.clone(), zone });
    Ok(Arc::new(StandardWindowExpr::new(function, call.partition_by(), &[key], Arc::new(wider_frame(&*call)))))
}

/// The frame that DataFusion is given.
fn wider_frame(call: &dyn WindowExpr) -> WindowFrame {
    let WindowFrame { units, start_bound, end_bound, .. } = &**call.get_window_frame();
    let longest = |Interval { months, days, micros }| {
        // The clocks of a zone have never been moved by as much as two days in all.
        let days = months.abs() * 31 + days.abs() + if months == 0 && days == 0 { 0 } else { 2 };
        i64::try_from(Interval { months: 0, days, micros: micros.abs() }.length_micros()).ok()
    };
    let reach = |is_before: bool| {
        let bounds = [start_bound, end_bound].into_iter();
        let on_this_side = bounds.filter(|bound| matches!(bound, WindowFrameBound::Preceding(_)) == is_before);
        let lengths = on_this_side.filter_map(offset_of).map(longest);
        ScalarValue::Int64(lengths.collect::<Option<Vec<_>>>().map(|all| all.into_iter().max().unwrap_or(0)))
    };
    let before = if keeps_first_row(call) { ScalarValue::Int64(None) } else { reach(true) };
    let after = if end_bound.is_unbounded() { ScalarValue::Int64(None) } else { reach(false) };
    WindowFrame::new_bounds(*units, WindowFrameBound::Preceding(before), WindowFrameBound::Following(after))
}

/// How far a bound is from the current row, in the direction of the sort.
fn offset_of(bound: &WindowFrameBound) -> Option<Interval> {
    match bound {
        WindowFrameBound::Preceding(ScalarValue::IntervalMonthDayNano(Some(it))) => Some(Interval::from(*it).negated()),
        WindowFrameBound::Following(ScalarValue::IntervalMonthDayNano(Some(it))) => Some(Interval::from(*it)),
        _ => None,
    }
}

#[derive(Clone, Debug)]
struct CalendarCall {
    call: Arc<dyn WindowExpr>,
    zone: TimeZone,
}

impl CalendarCall {
    /// A number that grows with a key in the order of the sort.
    fn place(&self, key: Option<i64>) -> i128 {
        let SortOptions { descending, nulls_first } = self.call.order_by()[0].options;
        match key {
            Some(micros) if descending => -i128::from(micros),
            Some(micros) => i128::from(micros),
            None if nulls_first => i128::MIN,
            None => i128::MAX,
        }
    }

    fn place_of_bound(&self, bound: &WindowFrameBound, key: Option<i64>) -> Result<i128> {
        match (bound, key.zip(offset_of(bound))) {
            (_, Some((micros, offset))) => {
                let offset = if self.call.order_by()[0].options.descending { offset.negated() } else { offset };
                instant_plus(micros, offset, &self.zone).map(|moved| self.place(Some(moved))).map_err(to_datafusion)
            }
            (WindowFrameBound::Preceding(_), _) if bound.is_unbounded() => Ok(i128::MIN),
            (WindowFrameBound::Following(_), _) if bound.is_unbounded() => Ok(i128::MAX),
            _ => Ok(self.place(key)),
        }
    }

    /// The first row whose place is not one that is `skipped`.
    fn search(&self, keys: &Int64Array, skipped: impl Fn(i128) -> bool) -> usize {
        let mut rows = 0..keys.len();
        while !rows.is_empty() {
            let middle = rows.start.midpoint(rows.end);
            rows = if skipped(self.place(key_at(keys, middle))) { middle + 1..rows.end } else { rows.start..middle };
        }
        rows.start
    }
}

fn key_at(keys: &Int64Array, row: usize) -> Option<i64> {
    keys.is_valid(row).then(|| keys.value(row))
}

impl StandardWindowFunctionExpr for CalendarCall {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn field(&self) -> Result<FieldRef> {
        self.call.field()
    }

    fn expressions(&self) -> Vec<Arc<dyn PhysicalExpr>> {
        self.call.expressions()
    }

    fn name(&self) -> &str {
        self.call.name()
    }

    fn create_evaluator(&self) -> Result<Box<dyn PartitionEvaluator>> {
        let call = self.call.as_any();
        let of_no_rows = |it: &AggregateFunctionExpr| it.default_value(it.field().data_type());
        let function = if let Some(standard) = call.downcast_ref::<StandardWindowExpr>() {
            OverFrame::Standard(standard.get_standard_func_expr().create_evaluator()?)
        } else if let Some(plain) = call.downcast_ref::<PlainAggregateWindowExpr>() {
            let aggregate = plain.get_aggregate_expr();
            OverFrame::Aggregate(aggregate.create_accumulator()?, of_no_rows(aggregate)?)
        } else if let Some(sliding) = call.downcast_ref::<SlidingAggregateWindowExpr>() {
            let aggregate = sliding.get_aggregate_expr();
            OverFrame::Aggregate(aggregate.create_sliding_accumulator()?, of_no_rows(aggregate)?)
        } else {
            return internal_err!("{} is an unknown kind of window function", self.call.name());
        };
        Ok(Box::new(CalendarEvaluator { call: self.clone(), function, peers: None, frame: 0..0, frame_rows: 0 }))
    }

    fn limit_effect(&self) -> LimitEffect {
        LimitEffect::Unknown
    }
}

#[derive(Debug)]
enum OverFrame {
    Standard(Box<dyn PartitionEvaluator>),
    /// With its value for no rows. The planner has moved its `FILTER` into an argument.
    Aggregate(Box<dyn Accumulator>, ScalarValue),
}

/// It is called once for each row of a window partition, in their order. Its rows are numbered as they were in the last call.
#[derive(Debug)]
struct CalendarEvaluator {
    call: CalendarCall,
    function: OverFrame,
    /// The place of the last row, and the rows so far that share it.
    peers: Option<(i128, Range<usize>)>,
    /// The frame of the last row.
    frame: Range<usize>,
    /// How many rows that had, with any that have been dropped.
    frame_rows: usize,
}

impl CalendarEvaluator {
    /// Moves on to the next row, and returns its key. DataFusion does not say how many rows it has dropped, but it keeps the last
    /// row's peers, so the first of those shows that.
    fn advance(&mut self, keys: &Int64Array) -> Option<i64> {
        let (mut first_peer, mut row) = (0, 0);
        if let Some((place, peers)) = &self.peers {
            first_peer = self.call.search(keys, |other| other < *place);
            let dropped = peers.start - first_peer;
            row = peers.end - dropped;
            // Only a frame that starts with the window partition can have lost rows.
            self.frame = self.frame.start.saturating_sub(dropped)..self.frame.end - dropped;
        }
        let key = key_at(keys, row);
        let place = self.call.place(key);
        let is_peer = self.peers.as_ref().is_some_and(|(last, _)| *last == place);
        self.peers = Some((place, if is_peer { first_peer } else { row }..row + 1));
        key
    }
}

impl PartitionEvaluator for CalendarEvaluator {
    fn uses_window_frame(&self) -> bool {
        true
    }

    fn supports_bounded_execution(&self) -> bool {
        true
    }

    fn evaluate(&mut self, columns: &[ArrayRef], _: &Range<usize>) -> Result<ScalarValue> {
        let (keys, arguments) = columns.split_last().expect("the key comes last");
        let keys = keys.as_primitive::<Int64Type>();
        let key = self.advance(keys);
        let (bounds, held) = (self.call.call.get_window_frame(), self.frame.clone());
        let (first, last) =
            (self.call.place_of_bound(&bounds.start_bound, key)?, self.call.place_of_bound(&bounds.end_bound, key)?);
        // As in PostgreSQL, neither end of the frame ever moves back, even where a later row's bound is the earlier time.
        let start = self.call.search(keys, |place| place < first).max(held.start);
        let end = self.call.search(keys, |place| place <= last).max(held.end).max(start);
        self.frame = start..end;
        self.frame_rows = self.frame_rows + (end - held.end) - (start - held.start);
        match &mut self.function {
            OverFrame::Standard(evaluator) => evaluator.evaluate(arguments, &self.frame),
            OverFrame::Aggregate(accumulator, of_no_rows) => {
                let slice = |from, to| arguments.iter().map(|column| column.slice(from, to - from)).collect_vec();
                if end > held.end {
                    accumulator.update_batch(&slice(held.end, end))?;
                }
                if start > held.start {
                    accumulator.retract_batch(&slice(held.start, start))?;
                }
                if self.frame_rows == 0 { Ok(of_no_rows.clone()) } else { accumulator.evaluate() }
            }
        }
    }
}
