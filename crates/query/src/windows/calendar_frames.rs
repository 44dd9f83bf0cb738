//! Finds the `RANGE` frames whose bounds depend on the calendar.
//!
//! DataFusion has Arrow add an interval to a timestamp. That fails if the sum is a local time that the zone skips or repeats, and
//! the frame is then taken for unbounded. DataFusion also panics if a frame ends before it starts, as one from `'1 month'` to
//! `'30 days' PRECEDING` does in March. So such frames are found here, in a whole window partition at once.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::{DataType, FieldRef, Schema, TimestampMicrosecondType};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::{Accumulator, LimitEffect, PartitionEvaluator, WindowFrame, WindowFrameBound};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::window::{
    PlainAggregateWindowExpr, SlidingAggregateWindowExpr, StandardWindowExpr, StandardWindowFunctionExpr, WindowExpr,
};
use itertools::Itertools;
use silt_sql::error::to_datafusion;
use silt_sql::functions::time::operators::instant_plus;
use silt_sql::types::TimeZone;
use silt_sql::types::interval::Interval;

/// The zone in which a call's offsets count, if its frames must be found here. The planner names that zone in the type of the key.
pub(super) fn zone_of(call: &dyn WindowExpr, input: &Schema) -> Option<TimeZone> {
    let WindowFrame { start_bound, end_bound, .. } = &**call.get_window_frame();
    let (start, end) = (offset_of(start_bound), offset_of(end_bound));
    start.or(end)?;
    let DataType::Timestamp(_, name) = call.order_by().first()?.expr.data_type(input).ok()? else { return None };
    let zone = name.map_or(Ok(TimeZone::utc()), |name| TimeZone::parse(&name)).ok()?;
    let may_cross = start.zip(end).is_some_and(|(start, end)| {
        let is_on_one_side = std::mem::discriminant(start_bound) == std::mem::discriminant(end_bound);
        is_on_one_side && (start.months != 0 || end.months != 0 || start.length_micros() > end.length_micros())
    });
    (may_cross || !zone.is_utc()).then_some(zone)
}

/// The same call, but one that finds its own frames if it must. It then needs a whole window partition.
pub(super) fn with_own_frames(call: Arc<dyn WindowExpr>, input: &Schema) -> Result<Arc<dyn WindowExpr>> {
    let Some(zone) = zone_of(&*call, input) else { return Ok(call) };
    if let Some(standard) = call.as_any().downcast_ref::<StandardWindowExpr>()
        && !standard.get_standard_func_expr().create_evaluator()?.uses_window_frame()
    {
        return Ok(call);
    }
    let function = Arc::new(CalendarCall { call: call.clone(), zone });
    Ok(Arc::new(StandardWindowExpr::new(
        function,
        call.partition_by(),
        call.order_by(),
        call.get_window_frame().clone(),
    )))
}

/// How far a bound is from the current row, in the direction of the sort.
fn offset_of(bound: &WindowFrameBound) -> Option<Interval> {
    match bound {
        WindowFrameBound::Preceding(ScalarValue::IntervalMonthDayNano(Some(it))) => Some(Interval::from(*it).negated()),
        WindowFrameBound::Following(ScalarValue::IntervalMonthDayNano(Some(it))) => Some(Interval::from(*it)),
        _ => None,
    }
}

/// A function of the call's arguments and then its key.
#[derive(Clone, Debug)]
struct CalendarCall {
    call: Arc<dyn WindowExpr>,
    zone: TimeZone,
}

impl CalendarCall {
    /// As in PostgreSQL, neither end of the frame ever moves back, even where a later row's bound is the earlier time.
    fn frames(&self, keys: &ArrayRef) -> Result<Vec<Range<usize>>> {
        let SortOptions { descending, nulls_first } = self.call.order_by()[0].options;
        let keys = Vec::from_iter(keys.as_primitive::<TimestampMicrosecondType>());
        let place = |key: Option<i64>| match key {
            Some(micros) if descending => -i128::from(micros),
            Some(micros) => i128::from(micros),
            None if nulls_first => i128::MIN,
            None => i128::MAX,
        };
        let place_of_bound = |bound: &WindowFrameBound, key: Option<i64>| match (bound, key.zip(offset_of(bound))) {
            (_, Some((micros, offset))) => {
                let offset = if descending { offset.negated() } else { offset };
                instant_plus(micros, offset, &self.zone).map(|moved| place(Some(moved))).map_err(to_datafusion)
            }
            (WindowFrameBound::Preceding(_), _) if bound.is_unbounded() => Ok(i128::MIN),
            (WindowFrameBound::Following(_), _) if bound.is_unbounded() => Ok(i128::MAX),
            _ => Ok(place(key)),
        };
        let (bounds, mut frame) = (self.call.get_window_frame(), 0..0);
        let frames = keys.iter().map(|&key| {
            let (first, last) = (place_of_bound(&bounds.start_bound, key)?, place_of_bound(&bounds.end_bound, key)?);
            frame.start += keys[frame.start..].iter().take_while(|&&other| place(other) < first).count();
            frame.end += keys[frame.end..].iter().take_while(|&&other| place(other) <= last).count();
            Ok(frame.start..frame.end.max(frame.start))
        });
        frames.collect()
    }
}

impl StandardWindowFunctionExpr for CalendarCall {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn field(&self) -> Result<FieldRef> {
        self.call.field()
    }

    fn expressions(&self) -> Vec<Arc<dyn PhysicalExpr>> {
        self.call.expressions().into_iter().chain([self.call.order_by()[0].expr.clone()]).collect()
    }

    fn name(&self) -> &str {
        self.call.name()
    }

    fn create_evaluator(&self) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(self.clone()))
    }

    fn limit_effect(&self) -> LimitEffect {
        LimitEffect::Unknown
    }
}

impl PartitionEvaluator for CalendarCall {
    fn evaluate_all(&mut self, columns: &[ArrayRef], _: usize) -> Result<ArrayRef> {
        let (keys, arguments) = columns.split_last().expect("the key comes last");
        let (frames, call) = (self.frames(keys)?, self.call.as_any());
        let results = if let Some(standard) = call.downcast_ref::<StandardWindowExpr>() {
            let mut evaluator = standard.get_standard_func_expr().create_evaluator()?;
            frames.iter().map(|frame| evaluator.evaluate(arguments, frame)).try_collect()?
        } else {
            let (aggregate, accumulator) = if let Some(plain) = call.downcast_ref::<PlainAggregateWindowExpr>() {
                (plain.get_aggregate_expr(), plain.get_aggregate_expr().create_accumulator()?)
            } else if let Some(sliding) = call.downcast_ref::<SlidingAggregateWindowExpr>() {
                (sliding.get_aggregate_expr(), sliding.get_aggregate_expr().create_sliding_accumulator()?)
            } else {
                return internal_err!("{} is an unknown kind of window function", self.call.name());
            };
            accumulate(accumulator, &aggregate.default_value(aggregate.field().data_type())?, arguments, frames)?
        };
        ScalarValue::iter_to_array(results)
    }
}

/// The aggregate of each frame. The planner has moved its `FILTER` into an argument.
fn accumulate(
    mut accumulator: Box<dyn Accumulator>,
    of_no_rows: &ScalarValue,
    arguments: &[ArrayRef],
    frames: Vec<Range<usize>>,
) -> Result<Vec<ScalarValue>> {
    let slice = |rows: Range<usize>| arguments.iter().map(|column| column.slice(rows.start, rows.len())).collect_vec();
    let mut held = 0..0;
    let results = frames.into_iter().map(|frame| {
        if frame.end > held.end {
            accumulator.update_batch(&slice(held.end..frame.end))?;
        }
        if frame.start > held.start {
            accumulator.retract_batch(&slice(held.start..frame.start))?;
        }
        held = frame;
        if held.is_empty() { Ok(of_no_rows.clone()) } else { accumulator.evaluate() }
    });
    results.collect()
}
