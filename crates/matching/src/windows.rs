//! A query's windows: the columns of times or of numbers that its conditions bound. A **region** has a span of each.
//!
//! A rollup answers the whole buckets of each span. What is left is more regions, which are cut off one window at a time:
//!
//! ```text
//!   cents ▲      │
//!         │ edge │   whole hours and whole bins
//!    1300 ┤      ├─────────────────────────────
//!         │      │   the bin that is cut
//!    1234 ┼──────┴─────────────────────────────▶ at
//!       09:41  10:00
//! ```

use std::ops::Bound::{Excluded, Included, Unbounded};

use chrono::DateTime;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use itertools::Itertools;
use silt_cells::ValueSet;
use silt_core::{Numeric, Value};
use silt_scan::leaf::value_of;
use silt_sql::TimeZone;

use crate::bins::{Bins, digits_around, number_of, precision_and_scale};
use crate::buckets::{Bucketing, Grid, ValueSpan, micros_of};
use crate::conditions::{Comparison, is_value, value_in};

/// The search for the cheapest pieces grows quickly with the windows. Any more are ordinary conditions.
const MAX_WINDOWS: usize = 4;

/// A span for each of an aggregate's windows.
pub(crate) type Region = Vec<ValueSpan>;

/// The conditions that bound one column, or its buckets of time.
pub(crate) struct Window {
    pub column: Column,
    pub ty: DataType,
    /// Their places among all the conditions.
    pub conditions: Vec<usize>,
    bounds: Vec<WindowBound>,
}

struct WindowBound {
    /// A number has none.
    grid: Option<Grid>,
    op: Operator,
    value: Expr,
}

impl Window {
    /// Those of times come first.
    pub fn all_in(conditions: &[Expr], schema: &DFSchema, zone: &TimeZone) -> Vec<Self> {
        let mut windows: Vec<Self> = Vec::new();
        for (at, condition) in conditions.iter().enumerate() {
            if let Some((column, ty, bound)) =
                bound_of_time(condition, schema, zone).or_else(|| bound_of_number(condition, schema))
            {
                let place = windows.iter().position(|window| window.column == column).unwrap_or(windows.len());
                if place == windows.len() {
                    windows.push(Self { column, ty, conditions: Vec::new(), bounds: Vec::new() });
                }
                windows[place].conditions.push(at);
                windows[place].bounds.push(bound);
            }
        }
        windows.into_iter().sorted_by_key(|window| !window.is_of_times()).take(MAX_WINDOWS).collect()
    }

    pub fn is_of_times(&self) -> bool {
        self.ty.is_temporal()
    }

    /// `None` if some bound is null, infinite or very remote.
    pub fn span(&self, values: &[ScalarValue]) -> Option<ValueSpan> {
        self.bounds.iter().try_fold(ValueSpan::default(), |span, WindowBound { grid, op, value }| {
            let [at, after] = match (grid, value) {
                (Some(grid), _) => {
                    micros_of(value_in(value, values)?).map(|time| [grid.ceil(time), grid.ceil(time + 1)])
                }
                (None, Expr::Cast(it)) => {
                    digits_around(&value_in(&it.expr, values)?.cast_to(it.field.data_type()).ok()?, &self.ty)
                }
                (None, _) => digits_around(value_in(value, values)?, &self.ty),
            }?
            .map(Some);
            Some(span.within(match op {
                Operator::Eq => ValueSpan { from: at, until: after },
                Operator::Lt => ValueSpan { from: None, until: at },
                Operator::LtEq => ValueSpan { from: None, until: after },
                Operator::Gt => ValueSpan { from: after, until: None },
                _ => ValueSpan { from: at, until: None },
            }))
        })
    }

    /// The first and last values of the column in a span, where it has them.
    pub fn ends(&self, span: ValueSpan) -> [Option<ScalarValue>; 2] {
        let value = |end| match &self.ty {
            DataType::Timestamp(_, zone) => ScalarValue::TimestampMicrosecond(Some(end), zone.clone()),
            DataType::Date32 => ScalarValue::Date32(Some(end as i32)),
            ty => number_of(end, ty),
        };
        let [first, last] = span.stored_ends(&self.ty);
        [span.from.map(|_| value(first)), span.until.map(|_| value(last))]
    }

    /// A span, for `EXPLAIN`.
    pub fn describe(&self, span: ValueSpan) -> String {
        let shown = |end: i64| match precision_and_scale(&self.ty) {
            Some((_, scale)) => Some(Numeric::new(end.into(), scale.into()).to_string()),
            None => Some(DateTime::from_timestamp_micros(end)?.naive_utc().to_string()),
        };
        let ends = [("from", span.from), ("before", span.until)].into_iter();
        ends.filter_map(|(word, end)| Some(format!(" {word} {}", shown(end?)?))).collect()
    }
}

fn bound_of_time(condition: &Expr, schema: &DFSchema, zone: &TimeZone) -> Option<(Column, DataType, WindowBound)> {
    let Comparison { subject, any_of } = Comparison::of(condition, schema)?;
    let [(op, value)] = <[_; 1]>::try_from(any_of).ok()?;
    let buckets = Bucketing::of(&subject, schema).filter(|it| it.is_start && (zone.is_utc() || !it.is_local))?;
    Some((buckets.column, buckets.column_type, WindowBound { grid: Some(buckets.grid), op, value }))
}

/// Either side may have been cast to a type that holds them both.
fn bound_of_number(condition: &Expr, schema: &DFSchema) -> Option<(Column, DataType, WindowBound)> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    fn uncast(expr: &Expr) -> &Expr {
        if let Expr::Cast(cast) = expr { &cast.expr } else { expr }
    }
    let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Lt | LtEq | Gt | GtEq), right }) = condition else { return None };
    let (subject, op, value) = if is_value(uncast(left)) { (right, op.swap()?, left) } else { (left, *op, right) };
    let (column, ty) = (uncast(subject).try_as_col()?, uncast(subject).get_type(schema).ok()?);
    let (precision, scale) = precision_and_scale(&ty)?;
    let (wide_precision, wide_scale) = precision_and_scale(&subject.get_type(schema).ok()?)?;
    let loses_nothing = wide_scale >= scale && wide_precision + scale >= precision + wide_scale;
    let bound = WindowBound { grid: None, op, value: Expr::clone(value) };
    (loses_nothing && is_value(uncast(value))).then(|| (column.clone(), ty, bound))
}

/// The key by which a rollup answers a window.
pub(crate) struct WindowKey {
    /// Its place among the aggregate's windows.
    pub window: usize,
    pub key: usize,
    pub buckets: KeyBuckets,
    /// The part of the column whose rows the rollup has.
    pub covers: ValueSpan,
}

pub(crate) enum KeyBuckets {
    /// The key, of this type, is the start of a bucket.
    Times(Grid, DataType),
    /// The key is the column itself, of this type.
    Numbers(DataType),
    Bins(Bins),
}

impl WindowKey {
    /// The rollup's buckets that lie wholly inside a span, if any do.
    pub fn whole_buckets(&self, span: ValueSpan) -> Option<ValueSpan> {
        let span = span.within(self.covers);
        match &self.buckets {
            KeyBuckets::Times(grid, _) => span.whole_buckets(*grid),
            KeyBuckets::Numbers(_) => span.narrowed(Some, Some),
            KeyBuckets::Bins(bins) => span.narrowed(|from| bins.ceil(from), |until| bins.floor(until)),
        }
    }

    /// The key's values in some whole buckets.
    pub fn values_in(&self, buckets: ValueSpan) -> Option<ValueSet> {
        let between = |key_at: &dyn Fn(i64) -> Option<Value>| {
            let low = buckets.from.map_or(Some(Unbounded), |from| key_at(from).map(Included))?;
            Some((low, buckets.until.map_or(Some(Unbounded), |until| key_at(until).map(Excluded))?))
        };
        let range = match &self.buckets {
            KeyBuckets::Times(_, ty) => buckets.stored_ends(ty).map(|end| Included(Value::Int(end))).into(),
            KeyBuckets::Numbers(ty) => between(&|digits| value_of(&number_of(digits, ty)))?,
            KeyBuckets::Bins(bins) => between(&|digits| bins.key_at(digits))?,
        };
        Some(ValueSet { has_null: false, ranges: vec![range] })
    }
}
