//! The part of a query's filters that can be tested without reading rows.
//!
//! A [`Condition`] is weaker than the filters that it came from: every row that passes them meets it. So it can safely
//! prune parts and blocks by their [`ZoneMap`]s, or list the only primary keys that can match. The filters themselves
//! still run on the rows that are read.

use std::cmp::Ordering;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use bytes::Bytes;
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use datafusion::scalar::ScalarValue;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{ColumnStats, File};
use silt_core::{Column, ColumnId, ColumnType, Datum, Schema, Value, key};
use silt_part::Bounds;

use crate::reader::PartView;

/// The most keys that are looked up, in a table of any size.
pub const MAX_KEYS: usize = 1 << 14;
/// Finding a row by its key costs about as much as scanning this many.
pub const SCANS_PER_LOOK_UP: u64 = 1 << 10;
/// The function that the planner puts around a plain `NUMERIC` to compare it.
const NUMERIC_KEY: &str = "numeric_key";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    /// A conjunction. With no members, it is always met.
    All(Vec<Condition>),
    Any(Vec<Condition>),
    /// The value is not null, and lies between these.
    Within(ColumnId, Bound<Value>, Bound<Value>),
    IsNull(ColumnId),
}

const ALWAYS: Condition = Condition::All(Vec::new());

/// The minimum and maximum of one column of a part or a block, in the column's present type. They cover dead rows too.
/// A null bound means that it is unknown.
#[derive(Clone, Copy, Debug)]
pub struct ZoneMap<'a> {
    pub min: Datum<'a>,
    pub max: Datum<'a>,
    pub has_nulls: bool,
    pub has_values: bool,
}

impl<'a> ZoneMap<'a> {
    pub fn of_part(column: &'a Column, part: PartView<'a>) -> Option<Self> {
        if part.predates(column.id) {
            return Some(Self::of_backfill(column));
        }
        let stats = part.stats(column.id)?;
        let has_values = part.is_open() || stats.nulls < part.rows();
        Some(Self::widened(column, stats.ty, [&stats.min, &stats.max], stats.nulls > 0, has_values))
    }

    /// Returns `None` for a column that the file lacks, or has no bounds for.
    pub fn of_file(column: &Column, file: &'a File) -> Option<Self> {
        let stats = file.columns.get(column.id)?;
        Some(Self::widened(column, stats.ty, [&stats.min, &stats.max], stats.nulls > 0, stats.nulls < file.rows))
    }

    /// From bounds that cover several files.
    pub fn of_files(column: &Column, bounds: &'a ColumnStats) -> Self {
        Self::widened(column, bounds.ty, [&bounds.min, &bounds.max], bounds.nulls > 0, true)
    }

    pub fn of_block(column: &Column, written_as: ColumnType, bounds: &'a Bounds) -> Self {
        Self::widened(column, written_as, [&bounds.min, &bounds.max], bounds.nulls > 0, bounds.nulls < bounds.rows)
    }

    fn of_backfill(column: &'a Column) -> Self {
        let value = column.backfill.as_datum();
        Self { min: value, max: value, has_nulls: value.is_null(), has_values: !value.is_null() }
    }

    fn widened(column: &Column, from: ColumnType, bounds: [&'a Value; 2], has_nulls: bool, has_values: bool) -> Self {
        let [min, max] = bounds.map(|bound| column.widen(from, bound.as_datum()));
        Self { min, max, has_nulls, has_values }
    }
}

impl Condition {
    pub fn from_filters(filters: &[Expr], schema: &Schema) -> Self {
        let known = filters.iter().map(|filter| Self::from_expr(filter, schema)).filter(|known| *known != ALWAYS);
        Self::All(known.collect())
    }

    fn from_expr(expr: &Expr, schema: &Schema) -> Self {
        let translated = || match expr {
            Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
                Operator::And => Some(Self::All(vec![Self::from_expr(left, schema), Self::from_expr(right, schema)])),
                Operator::Or => Some(Self::Any(vec![Self::from_expr(left, schema), Self::from_expr(right, schema)])),
                _ => Self::compare(left, *op, right, schema).or_else(|| Self::compare(right, op.swap()?, left, schema)),
            },
            Expr::InList(list) if !list.negated => {
                let equals = list.list.iter().map(|item| Self::compare(&list.expr, Operator::Eq, item, schema));
                equals.collect::<Option<_>>().map(Self::Any)
            }
            Expr::Literal(ScalarValue::Boolean(Some(false)), _) => Some(Self::Any(Vec::new())),
            Expr::IsNull(inner) => Some(Self::IsNull(column_of(inner, schema)?.id)),
            Expr::IsNotNull(inner) => Some(Self::Within(column_of(inner, schema)?.id, Unbounded, Unbounded)),
            _ => None,
        };
        translated().unwrap_or(ALWAYS)
    }

    fn compare(left: &Expr, op: Operator, right: &Expr, schema: &Schema) -> Option<Self> {
        let (column, is_key) = match left {
            Expr::ScalarFunction(call) if call.name() == NUMERIC_KEY => (column_of(call.args.first()?, schema)?, true),
            _ => (column_of(left, schema)?, false),
        };
        // A plain `NUMERIC` is compared by its key. Its bare bytes would tell `1.0` from `1.00`, which no bound does.
        (is_key == (column.ty == ColumnType::AnyNumeric)).then(|| Self::comparing(column, op, right.as_literal()?))?
    }

    /// The condition that is met by exactly the rows for which `column op literal` is true, if there is one.
    pub fn comparing(column: &Column, op: Operator, literal: &ScalarValue) -> Option<Self> {
        if literal.data_type() != silt_part::arrow_type(column.ty) {
            return None;
        }
        let value = value_of(literal)?;
        let (low, high) = match op {
            Operator::Eq => (Included(value.clone()), Included(value)),
            Operator::Lt => (Unbounded, Excluded(value)),
            Operator::LtEq => (Unbounded, Included(value)),
            Operator::Gt => (Excluded(value), Unbounded),
            Operator::GtEq => (Included(value), Unbounded),
            _ => return None,
        };
        Some(Self::Within(column.id, low, high))
    }

    /// Whether any row within these zone maps could meet the condition. `zone_map` returns `None` for a column that has
    /// none.
    pub fn may_hold<'a>(&self, zone_map: &impl Fn(ColumnId) -> Option<ZoneMap<'a>>) -> bool {
        match self {
            Self::All(all) => all.iter().all(|member| member.may_hold(zone_map)),
            Self::Any(any) => any.iter().any(|member| member.may_hold(zone_map)),
            Self::IsNull(column) => zone_map(*column).is_none_or(|zone_map| zone_map.has_nulls),
            Self::Within(column, low, high) => zone_map(*column).is_none_or(|zone_map| {
                zone_map.has_values
                    && reaches(zone_map.max, low, Ordering::Greater)
                    && reaches(zone_map.min, high, Ordering::Less)
            }),
        }
    }

    /// Whether every row within these zone maps is sure to meet the condition.
    pub fn must_hold<'a>(&self, zone_map: &impl Fn(ColumnId) -> Option<ZoneMap<'a>>) -> bool {
        match self {
            Self::All(all) => all.iter().all(|member| member.must_hold(zone_map)),
            Self::Any(any) => any.iter().any(|member| member.must_hold(zone_map)),
            Self::IsNull(column) => zone_map(*column).is_some_and(|zone_map| !zone_map.has_values),
            Self::Within(column, low, high) => {
                zone_map(*column).is_some_and(|ZoneMap { min, max, has_nulls, .. }| {
                    let is_known = !has_nulls && !min.is_null() && !max.is_null();
                    is_known && reaches(min, low, Ordering::Greater) && reaches(max, high, Ordering::Less)
                })
            }
        }
    }

    /// What it demands of one column, whatever the others hold.
    pub fn on(&self, column: ColumnId) -> Self {
        match self {
            Self::All(all) => Self::All(all.iter().map(|member| member.on(column)).collect()),
            Self::Any(any) => Self::Any(any.iter().map(|member| member.on(column)).collect()),
            Self::Within(id, ..) | Self::IsNull(id) if *id == column => self.clone(),
            Self::Within(..) | Self::IsNull(_) => ALWAYS,
        }
    }

    pub fn is_always_met(&self) -> bool {
        *self == ALWAYS
    }

    /// The columns that the condition refers to.
    pub fn columns(&self) -> Vec<ColumnId> {
        match self {
            Self::All(members) | Self::Any(members) => {
                members.iter().flat_map(Self::columns).sorted().dedup().collect()
            }
            Self::Within(column, ..) | Self::IsNull(column) => vec![*column],
        }
    }

    /// The lowest and highest values that it may allow in `column`. A null is no bound.
    pub fn range_of(&self, column: ColumnId) -> (Value, Value) {
        let order = |a: &Value, b: &Value| a.as_datum().total_cmp(b.as_datum());
        let ranges = |members: &[Self]| -> (Vec<_>, Vec<_>) { members.iter().map(|it| it.range_of(column)).unzip() };
        let is_bound = |value: &Value| *value != Value::Null;
        let (low, high) = match self {
            Self::All(all) => {
                let (lows, highs) = ranges(all);
                (lows.into_iter().filter(is_bound).max_by(order), highs.into_iter().min_by(order))
            }
            Self::Any(any) => {
                let (lows, highs) = ranges(any);
                let is_bounded = lows.iter().all(is_bound);
                (lows.into_iter().min_by(order).filter(|_| is_bounded), highs.into_iter().max_by(order))
            }
            Self::Within(id, low, high) if *id == column => {
                let value = |bound: &Bound<Value>| match bound {
                    Included(value) | Excluded(value) => Some(value.clone()),
                    Unbounded => None,
                };
                (value(low), value(high))
            }
            Self::Within(..) | Self::IsNull(_) => (None, None),
        };
        (low.unwrap_or(Value::Null), high.unwrap_or(Value::Null))
    }

    /// The encoded primary keys of all rows that can meet the condition, if it fixes every key column and allows at
    /// most [`MAX_KEYS`] of them.
    pub fn keys(&self, schema: &Schema) -> Option<Vec<Bytes>> {
        // A list of whole keys of several columns is far shorter than all the combinations of their values.
        let listed = match self {
            _ if schema.key.len() == 1 => None,
            Self::All(all) => all.iter().filter_map(|member| member.keys(schema)).min_by_key(Vec::len),
            Self::Any(any) => any
                .iter()
                .map(|member| member.keys(schema))
                .collect::<Option<Vec<_>>>()
                .map(|lists| lists.concat().into_iter().sorted().dedup().collect_vec()),
            Self::Within(..) | Self::IsNull(_) => None,
        };
        let listed = listed.filter(|keys| keys.len() <= MAX_KEYS);
        listed.into_iter().chain(self.combined_keys(schema)).min_by_key(Vec::len)
    }

    /// Every combination of the values that it allows in the key columns.
    fn combined_keys(&self, schema: &Schema) -> Option<Vec<Bytes>> {
        let choices: Vec<_> = schema.key.iter().map(|&column| self.values_of(column)).collect::<Option<_>>()?;
        let count = choices.iter().try_fold(1_usize, |count, values| count.checked_mul(values.len()))?;
        let encode = |values: Vec<&Value>| {
            let mut key = Vec::new();
            key::encode(values.iter().map(|value| value.as_datum()), &mut key);
            Bytes::from(key)
        };
        (count <= MAX_KEYS)
            .then(|| choices.into_iter().multi_cartesian_product().map(encode).sorted().dedup().collect())
    }

    /// The only values that it allows in `column`, if it lists them.
    fn values_of(&self, column: ColumnId) -> Option<Vec<&Value>> {
        match self {
            Self::All(all) => all.iter().filter_map(|member| member.values_of(column)).min_by_key(Vec::len),
            Self::Any(any) => {
                Some(any.iter().map(|member| member.values_of(column)).collect::<Option<Vec<_>>>()?.concat())
            }
            Self::Within(id, Included(low), Included(high)) if *id == column && low == high => Some(vec![low]),
            Self::Within(..) | Self::IsNull(_) => None,
        }
    }
}

/// Whether a zone map's minimum or maximum may satisfy `bound`. `inside` is how a satisfying value compares with the
/// bound.
fn reaches(extreme: Datum<'_>, bound: &Bound<Value>, inside: Ordering) -> bool {
    match bound {
        _ if extreme.is_null() => true,
        Included(value) => extreme.total_cmp(value.as_datum()) != inside.reverse(),
        Excluded(value) => extreme.total_cmp(value.as_datum()) == inside,
        Unbounded => true,
    }
}

fn column_of<'a>(expr: &Expr, schema: &'a Schema) -> Option<&'a Column> {
    schema.column_named(&expr.try_as_col()?.name)
}

/// A literal as it is stored. `None` for a null, and for a value that SQL does not compare as the store does.
pub fn value_of(literal: &ScalarValue) -> Option<Value> {
    use ScalarValue::*;
    // SQL and the total order of the bounds disagree about zeros and NaNs.
    let float = |float: f64| (float != 0.0 && !float.is_nan()).then_some(Value::Float(float));
    let bytes = |bytes: &[u8]| Some(Value::Bytes(Bytes::copy_from_slice(bytes)));
    match literal {
        Boolean(Some(boolean)) => Some(Value::Int(i64::from(*boolean))),
        Int16(Some(int)) => Some(Value::Int(i64::from(*int))),
        Int32(Some(int)) | Date32(Some(int)) => Some(Value::Int(i64::from(*int))),
        Int64(Some(int)) | TimestampMicrosecond(Some(int), _) | Time64Nanosecond(Some(int)) => Some(Value::Int(*int)),
        Float32(Some(real)) => float(f64::from(*real)),
        Float64(Some(double)) => float(*double),
        Decimal128(Some(decimal), ..) => Some(Value::Decimal(*decimal)),
        Utf8(Some(text)) | Utf8View(Some(text)) => bytes(text.as_bytes()),
        Binary(Some(binary)) | FixedSizeBinary(_, Some(binary)) => bytes(binary),
        BinaryView(Some(number)) => Some(Value::Numeric(Bytes::copy_from_slice(number))),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use datafusion::logical_expr::{binary_expr, col, lit};
    use proptest::prelude::*;

    use super::*;

    fn schema() -> Schema {
        Schema::new(&[("a", ColumnType::BigInt), ("b", ColumnType::BigInt), ("v", ColumnType::BigInt)], 2)
    }

    fn key_of(a: i64, b: i64) -> Bytes {
        let mut key = Vec::new();
        key::encode([Datum::Int(a), Datum::Int(b)].into_iter(), &mut key);
        key.into()
    }

    proptest! {
        /// Over bounds with no gaps, a comparison is ruled out exactly when no value passes it.
        #[test]
        fn a_comparison_prunes_all_that_it_may_and_no_more(
            min in -3_i64..3, width in 0_i64..3, literal in -4_i64..6, op in 0_usize..5, swapped: bool,
        ) {
            use Operator::*;
            let (op, passes): (_, fn(Ordering) -> bool) = [
                (Eq, Ordering::is_eq as fn(_) -> _),
                (Lt, Ordering::is_lt),
                (LtEq, Ordering::is_le),
                (Gt, Ordering::is_gt),
                (GtEq, Ordering::is_ge),
            ][op];
            let (left, right) = if swapped { (lit(literal), col("v")) } else { (col("v"), lit(literal)) };
            let order = |value: i64| if swapped { literal.cmp(&value) } else { value.cmp(&literal) };
            let zone_map =
                ZoneMap { min: Datum::Int(min), max: Datum::Int(min + width), has_nulls: true, has_values: true };
            let condition = Condition::from_filters(&[binary_expr(left, op, right)], &schema());
            prop_assert_eq!(condition.may_hold(&|_| Some(zone_map)), (min..=min + width).map(order).any(passes));
            prop_assert!(!condition.must_hold(&|_| Some(zone_map)));
            let zone_map = ZoneMap { has_nulls: false, ..zone_map };
            prop_assert_eq!(condition.must_hold(&|_| Some(zone_map)), (min..=min + width).map(order).all(passes));
        }
    }

    #[test]
    fn bounds_are_read_under_the_present_schema() {
        let mut column = Column::new(ColumnId(1), "v", ColumnType::Numeric { precision: 12, scale: 2 });
        let at_least = |cents| Condition::Within(ColumnId(1), Included(Value::Decimal(cents)), Unbounded);
        let bounds = Bounds { min: Value::Null, max: Value::Int(7), nulls: 0, rows: 10 };
        let widened = ZoneMap::of_block(&column, ColumnType::Int, &bounds);
        assert!(at_least(700).may_hold(&|_| Some(widened)) && !at_least(701).may_hold(&|_| Some(widened)));

        column.backfill = Value::Decimal(900);
        let added_later = ZoneMap::of_backfill(&column);
        assert!(at_least(900).may_hold(&|_| Some(added_later)));
        assert!(!Condition::IsNull(ColumnId(1)).may_hold(&|_| Some(added_later)));
    }

    #[test]
    fn a_range_covers_every_branch() {
        let range = |filter: Expr| Condition::from_filters(&[filter], &schema()).range_of(ColumnId(1));
        let between = |low: i64, high: i64| col("a").gt_eq(lit(low)).and(col("a").lt(lit(high)));
        assert_eq!(
            range(between(1, 9).and(between(3, 12)).and(col("v").eq(lit(0_i64)))),
            (Value::Int(3), Value::Int(9))
        );
        assert_eq!(range(between(1, 2).or(between(5, 6))), (Value::Int(1), Value::Int(6)));
        assert_eq!(range(between(1, 2).or(col("a").gt(lit(7_i64)))), (Value::Int(1), Value::Null));
        assert_eq!(range(between(1, 2).or(col("v").eq(lit(0_i64)))), (Value::Null, Value::Null));
    }

    #[test]
    fn keys_are_listed_only_when_every_key_column_is() {
        let keys = |filter: Expr| Condition::from_filters(&[filter], &schema()).keys(&schema());
        let a_in = || col("a").in_list(vec![lit(2_i64), lit(1_i64), lit(2_i64)], false);
        assert_eq!(keys(a_in().and(col("b").eq(lit(5_i64)))), Some(vec![key_of(1, 5), key_of(2, 5)]));
        assert_eq!(keys(a_in()), None);
        let pair = |a: i64, b: i64| col("a").eq(lit(a)).and(col("b").eq(lit(b)));
        assert_eq!(keys(pair(1, 2).or(pair(3, 4))), Some(vec![key_of(1, 2), key_of(3, 4)]));
        assert_eq!(keys(a_in().and(col("b").eq(lit(5_i64)).or(col("v").eq(lit(5_i64))))), None);
        assert_eq!(keys(a_in().and(col("b").eq(lit(5_i64)).or(col("b").eq(col("v"))))), None);
    }
}
