//! Aggregates over a frame that only grows, with the results for many rows at a time.
//!
//! The frame takes in its rows by [`RunningStep`]s, and there is one result after each. A sum or an average only collects its partial
//! state after each step. The aggregate's own accumulator turns those into results, so the types, rounding and errors are its own.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, Float64Array, Int64Array, UInt64Array, make_comparator,
};
use datafusion::arrow::buffer::{BooleanBuffer, NullBuffer};
use datafusion::arrow::compute::{SortOptions, concat, take};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int32Type, Int64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::EmitTo;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;
use silt_core::Numeric;

use super::arithmetic::overflow;
use super::float_sum::{checked_add, empty_total};
use super::numeric::Numbers;
use super::rowwise::Output;
use crate::error::to_datafusion;
use crate::types::NUMERIC;

/// Rows that enter a frame together.
pub struct RunningStep {
    pub rows: Range<usize>,
    /// Whether the frame is emptied first.
    pub restarts: bool,
}

/// An aggregate, and what it knows of its frame so far.
pub struct RunningAggregate(RunningState);

enum RunningState {
    Count(i64),
    Exact(AggregateFunctionExpr, (i128, u64)),
    Float(AggregateFunctionExpr, (f64, u64)),
    Plain(AggregateFunctionExpr, (Numeric, u64)),
    Chosen(ValueChoice, Option<ScalarValue>),
}

/// Which of a frame's values is its result.
#[derive(Clone, Copy)]
enum ValueChoice {
    First,
    Last,
    Extreme(Ordering),
}

impl RunningAggregate {
    /// `None` if this aggregate, of values of this type, must be computed in another way.
    pub fn of(aggregate: &AggregateFunctionExpr, ty: &DataType) -> Option<Self> {
        Some(Self(match (aggregate.fun().name(), ty) {
            ("count", _) => RunningState::Count(0),
            ("sum" | "avg", DataType::Int32 | DataType::Int64 | DataType::Decimal128(..)) => {
                RunningState::Exact(aggregate.clone(), (0, 0))
            }
            ("sum" | "avg", DataType::Float64) => RunningState::Float(aggregate.clone(), (0.0, 0)),
            ("sum" | "avg", &NUMERIC) => RunningState::Plain(aggregate.clone(), (Numeric::ZERO, 0)),
            ("min", _) => RunningState::Chosen(ValueChoice::Extreme(Ordering::Less), None),
            ("max", _) => RunningState::Chosen(ValueChoice::Extreme(Ordering::Greater), None),
            _ => return None,
        }))
    }

    /// `first_value` or `last_value`, which may give a null.
    pub fn choosing(function: &str) -> Option<Self> {
        match function {
            "first_value" => Some(Self(RunningState::Chosen(ValueChoice::First, None))),
            "last_value" => Some(Self(RunningState::Chosen(ValueChoice::Last, None))),
            _ => None,
        }
    }

    /// The result after each step. The first step of all must restart.
    pub fn advance(&mut self, values: &ArrayRef, steps: impl Iterator<Item = RunningStep>) -> Result<ArrayRef> {
        match &mut self.0 {
            RunningState::Count(count) => {
                let nulls = values.nulls();
                let counts = steps.map(|RunningStep { rows, restarts }| {
                    let more = nulls.map_or(rows.len(), |nulls| rows.filter(|&row| nulls.is_valid(row)).count());
                    *count = more as i64 + if restarts { 0 } else { *count };
                    *count
                });
                Ok(Arc::new(Int64Array::from_iter_values(counts)))
            }
            RunningState::Exact(aggregate, total) => {
                let terms = match values.data_type() {
                    DataType::Int32 => values.as_primitive::<Int32Type>().unary(i128::from),
                    DataType::Int64 => values.as_primitive::<Int64Type>().unary(i128::from),
                    _ => values.as_primitive::<Decimal128Type>().clone(),
                };
                let add = |sum: i128, row| sum.checked_add(terms.value(row)).ok_or_else(|| to_datafusion(overflow()));
                let (sums, counts) = totals(values, steps, total, 0, add)?;
                finish(aggregate, Arc::new(Decimal128Array::new(sums.into(), counts.nulls().cloned())), counts)
            }
            RunningState::Float(aggregate, total) => {
                let terms = values.as_primitive::<Float64Type>();
                let add = |sum, row| checked_add(sum, terms.value(row));
                let (sums, counts) = totals(values, steps, total, empty_total(averages(aggregate)), add)?;
                finish(aggregate, Arc::new(Float64Array::new(sums.into(), counts.nulls().cloned())), counts)
            }
            RunningState::Plain(aggregate, total) => {
                let terms = Numbers::of(values).map_err(to_datafusion)?;
                let add = |sum: Numeric, row| terms.get(row).and_then(|term| sum.add(&term)).map_err(to_datafusion);
                let (sums, counts) = totals(values, steps, total, Numeric::ZERO, add)?;
                let sums = sums.into_iter().zip(&counts).map(|(sum, count)| Ok(count.map(|_| sum)));
                finish(aggregate, Numeric::collect(sums, &NUMERIC).map_err(to_datafusion)?, counts)
            }
            RunningState::Chosen(choice, so_far) => choose(values, steps, *choice, so_far),
        }
    }
}

fn averages(aggregate: &AggregateFunctionExpr) -> bool {
    aggregate.fun().name() == "avg"
}

/// The sum and the count after each step. A count of no values is null. `add` adds the value of a row.
fn totals<S: Clone>(
    values: &ArrayRef,
    steps: impl Iterator<Item = RunningStep>,
    total: &mut (S, u64),
    zero: S,
    add: impl Fn(S, usize) -> Result<S>,
) -> Result<(Vec<S>, UInt64Array)> {
    let (mut sums, mut counts) = (Vec::new(), Vec::new());
    let (mut sum, mut count) = total.clone();
    let nulls = values.nulls();
    for step in steps {
        if step.restarts {
            (sum, count) = (zero.clone(), 0);
        }
        for row in step.rows.filter(|&row| nulls.is_none_or(|nulls| nulls.is_valid(row))) {
            sum = add(sum, row)?;
            count += 1;
        }
        sums.push(sum.clone());
        counts.push(count);
    }
    *total = (sum, count);
    let has_values = NullBuffer::new(BooleanBuffer::collect_bool(counts.len(), |step| counts[step] > 0));
    Ok((sums, UInt64Array::new(counts.into(), Some(has_values))))
}

/// The result of each total. [`sum`](super::sum) and [`float_sum`](super::float_sum) lay out their partial states differently.
fn finish(aggregate: &AggregateFunctionExpr, sums: ArrayRef, counts: UInt64Array) -> Result<ArrayRef> {
    let groups = Vec::from_iter(0..sums.len());
    let states = match averages(aggregate) {
        false => vec![sums],
        true if sums.data_type().is_floating() => vec![Arc::new(counts), sums],
        true => vec![sums, Arc::new(counts)],
    };
    let mut accumulator = aggregate.create_groups_accumulator()?;
    accumulator.merge_batch(&states, &groups, groups.len())?;
    accumulator.evaluate(EmitTo::All)
}

fn choose(
    values: &ArrayRef,
    steps: impl Iterator<Item = RunningStep>,
    choice: ValueChoice,
    so_far: &mut Option<ScalarValue>,
) -> Result<ArrayRef> {
    // The earlier choice goes after the new values.
    let candidates = match so_far {
        Some(value) => concat(&[values, &value.to_array()?])?,
        None => values.clone(),
    };
    let compare = make_comparator(&candidates, &candidates, SortOptions::default())?;
    let nulls = candidates.nulls();
    let is_null = |row| nulls.is_some_and(|nulls| nulls.is_null(row));
    let mut best = values.len();
    let picks = steps.map(|RunningStep { rows, restarts }| {
        let start = if restarts { rows.start } else { best };
        best = match choice {
            ValueChoice::First => start,
            ValueChoice::Last => rows.end - 1,
            ValueChoice::Extreme(beyond) => rows.fold(start, |best, row| {
                if !is_null(row) && (is_null(best) || compare(row, best) == beyond) { row } else { best }
            }),
        };
        best as u64
    });
    let results = take(&candidates, &UInt64Array::from_iter_values(picks), None)?;
    *so_far = Some(ScalarValue::try_from_array(&candidates, best)?);
    Ok(results)
}
