//! A query's aggregates, taken apart into measures from which rows can be taken back.
//!
//! | aggregate | measures | a dead row |
//! |---|---|---|
//! | `count` | a count | is subtracted |
//! | `sum` and `avg` of integers and decimals | a sum, and a count that says when it is null again | is subtracted |
//! | `min`, `max`, `bool_and`, `bool_or` | an extreme | changes nothing, unless it held the extreme, which is then [sought again](super::repair) |
//!
//! The first measure is always `count(*)`, which says when a group is gone. A query with any other aggregate is not
//! reused: a sum of floats, for one, would drift with every correction, and one of plain `NUMERIC`s would keep the places of a dead row.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, Decimal128Array, RecordBatch, Scalar};
use datafusion::arrow::compute::kernels::cmp::eq;
use datafusion::arrow::compute::{CastOptions, cast_with_options, filter_record_batch, not, nullif};
use datafusion::arrow::datatypes::{DataType, FieldRef, Float64Type, Schema, SchemaRef, TimeUnit};
use datafusion::common::Result;
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::AggregateUDF;
use datafusion::physical_expr::expressions::{Column, lit};
use itertools::Itertools;
use silt_core::ColumnType;
use silt_part::arrow_type;
use silt_sql::functions::sum::EXACT_SUM;
use silt_sql::types::{NUMERIC, PgType};

use crate::fused::Expr;
use crate::fused::grouping::Aggregate;

const EXTREMES: [&str; 6] = ["min", "max", "float_min", "float_max", "bool_and", "bool_or"];

#[derive(PartialEq)]
pub struct Measure {
    pub function: Arc<AggregateUDF>,
    pub arguments: Vec<Expr>,
    pub filter: Option<Expr>,
    pub ty: ColumnType,
}

impl Measure {
    pub fn is_extreme(&self) -> bool {
        EXTREMES.contains(&self.function.name())
    }

    /// If it is the minimum or the maximum of a column of exact numbers or of times: that column of the scan, and whether it is the maximum.
    pub fn ranked_column(&self) -> Option<(usize, bool)> {
        let (name, ty) = (self.function.name(), arrow_type(self.ty));
        let column = self.arguments.first()?.downcast_ref::<Column>()?;
        (matches!(name, "min" | "max") && ty.is_primitive() && !ty.is_floating())
            .then(|| (column.index(), name == "max"))
    }

    /// Whether the summary is of no more use once a row that held it has been taken back.
    pub fn is_fragile(&self) -> bool {
        self.is_extreme() && self.ranked_column().is_none()
    }

    /// The function that makes one value of it from those of several sets of rows.
    pub fn combiner(&self) -> Arc<AggregateUDF> {
        Arc::clone(if self.is_extreme() { &self.function } else { &EXACT_SUM })
    }
}

pub struct Measures {
    pub all: Vec<Measure>,
    /// One for each column of the aggregates' partial states.
    states: Vec<StateColumn>,
}

struct StateColumn {
    measure: usize,
    /// The state is null wherever this measure is zero.
    count: Option<usize>,
}

impl Measures {
    /// The aggregates may use only the columns in `schema`.
    pub fn of(aggregates: &[Aggregate], schema: &Schema) -> Option<Self> {
        let mut measures = Self { all: Vec::new(), states: Vec::new() };
        measures.count(&[], None, schema)?;
        for Aggregate { function, arguments, filter } in aggregates {
            let ty = stored_as(function.state_fields().ok()?.first()?.data_type())?;
            let by = |function| Measure { function, arguments: arguments.clone(), filter: filter.clone(), ty };
            let states = match (function.fun().name(), ty) {
                // Two of these may be equal though their bytes differ, so it could not be told that an extreme has died.
                (_, ColumnType::Interval | ColumnType::Jsonb | ColumnType::Array(_)) => return None,
                (name, _) if EXTREMES.contains(&name) => {
                    vec![StateColumn { measure: measures.add(by(Arc::new(function.fun().clone()))), count: None }]
                }
                _ if function.is_distinct() => return None,
                ("count", _) => {
                    vec![StateColumn { measure: measures.count(arguments, filter.clone(), schema)?, count: None }]
                }
                (name @ ("sum" | "avg"), ColumnType::Numeric { .. }) => {
                    let count = measures.count(arguments, filter.clone(), schema)?;
                    let sum = StateColumn { measure: measures.add(by(EXACT_SUM.clone())), count: Some(count) };
                    std::iter::once(sum)
                        .chain((name == "avg").then_some(StateColumn { measure: count, count: None }))
                        .collect()
                }
                _ => return None,
            };
            measures.states.extend(states);
        }
        Some(measures)
    }

    fn count(&mut self, arguments: &[Expr], filter: Option<Expr>, schema: &Schema) -> Option<usize> {
        let nullable: Vec<_> = arguments.iter().map(|argument| argument.nullable(schema)).try_collect().ok()?;
        let arguments = if nullable.contains(&true) { arguments.to_vec() } else { vec![lit(1_i64)] };
        Some(self.add(Measure { function: count_udaf(), arguments, filter, ty: ColumnType::BigInt }))
    }

    fn add(&mut self, measure: Measure) -> usize {
        self.all.iter().position(|known| *known == measure).unwrap_or_else(|| {
            self.all.push(measure);
            self.all.len() - 1
        })
    }

    /// What a run holds: every measure, and then each extreme again, of the rows that were taken back.
    pub fn held(&self) -> impl Iterator<Item = &Measure> {
        self.all.iter().chain(self.all.iter().filter(|it| it.is_extreme()))
    }

    /// Takes groups of so many keys and the [combined](Measure::combiner) measures that are [held](Self::held). An extreme is known only if it is beyond
    /// all that were taken back. Returns each measure that some groups no longer know, and which those are.
    pub fn lost_extremes(&self, groups: &RecordBatch, keys: usize) -> Result<Vec<(usize, BooleanArray)>> {
        let measures = &groups.columns()[keys..];
        let extremes = self.all.iter().positions(Measure::is_extreme).zip(&measures[self.all.len()..]);
        let ties = extremes.map(|(extreme, taken_back)| Ok((extreme, ties(&measures[extreme], taken_back)?)));
        ties.filter_ok(|(_, ties)| ties.true_count() > 0).collect()
    }

    /// From such groups, of which none has lost an extreme, to the partial aggregate's own rows.
    pub fn states(&self, groups: &RecordBatch, keys: usize, schema: &SchemaRef) -> Result<RecordBatch> {
        let (keys, measures) = groups.columns().split_at(keys);
        let state = |&StateColumn { measure, count }: &StateColumn| match count {
            Some(count) => Ok(nullif(&measures[measure], &is_zero(&measures[count])?)?),
            None => Ok(measures[measure].clone()),
        };
        let columns = keys.iter().cloned().map(Ok).chain(self.states.iter().map(state));
        let typed = |(column, field): (Result<ArrayRef>, &FieldRef)| exactly(&column?, field.data_type());
        Ok(RecordBatch::try_new(schema.clone(), columns.zip(schema.fields()).map(typed).try_collect()?)?)
    }
}

/// The rows in which they are equal. Floats may be equal though their bits differ.
fn ties(a: &ArrayRef, b: &ArrayRef) -> Result<BooleanArray> {
    if !a.data_type().is_floating() {
        return Ok(eq(a, b)?);
    }
    let (a, b) = (exactly(a, &DataType::Float64)?, exactly(b, &DataType::Float64)?);
    let pairs = a.as_primitive::<Float64Type>().iter().zip(b.as_primitive::<Float64Type>());
    Ok(pairs.map(|(a, b)| a.zip(b).map(|(a, b)| a == b || a.is_nan() && b.is_nan())).collect())
}

/// Drops the groups all of whose rows were taken back. Their combined `count(*)` follows this many keys.
pub fn without_empty(groups: &RecordBatch, keys: usize) -> Result<RecordBatch> {
    Ok(filter_record_batch(groups, &not(&is_zero(groups.column(keys))?)?)?)
}

fn is_zero(counts: &ArrayRef) -> Result<BooleanArray> {
    let zero = Decimal128Array::from(vec![0]).with_data_type(counts.data_type().clone());
    Ok(eq(counts, &Scalar::new(zero))?)
}

/// A cast that fails rather than make a null.
pub fn exactly(array: &ArrayRef, ty: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(array, ty, &CastOptions { safe: false, ..CastOptions::default() })?)
}

/// The type of a vector that can hold such values and give the same ones back.
pub fn stored_as(ty: &DataType) -> Option<ColumnType> {
    // A vector would give the key of a plain `NUMERIC` back as a value, with a scale.
    let stored = PgType::of(ty).as_column().filter(|_| *ty != NUMERIC)?;
    let is_relabelled = matches!(ty, DataType::Utf8 | DataType::Timestamp(TimeUnit::Microsecond, _));
    (is_relabelled || arrow_type(stored) == *ty).then_some(stored)
}
