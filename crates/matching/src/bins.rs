//! The expressions that put a number in bins, such as `cents / 100`.
//!
//! A number is an integer or a decimal, and stands here as its *digits*, without the point. An expression makes bins if it never
//! falls as the number rises. Where its bins begin is found by evaluating it, so nothing here repeats how a function rounds.

use std::cmp::Ordering;
use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::common::{Column, DFSchema, ExprSchema, ScalarValue};
use datafusion::logical_expr::execution_props::ExecutionProps;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator};
use datafusion::physical_expr::{PhysicalExpr, create_physical_expr};
use silt_core::numeric::POWERS_OF_TEN;
use silt_core::{Numeric, Value};
use silt_scan::leaf::value_of;
use silt_sql::functions::bins::has_digits;
use silt_sql::types::NUMERIC;

use crate::buckets::{MAX_BOUND, cast_operand};

/// A quotient is rounded to sixteen digits or more, by its size. That keeps the order of numbers that have no more than this many.
const MAX_DIVIDED_DIGITS: u8 = 14;

/// How many digits a type has in all, and how many of them come after the point.
pub(crate) fn precision_and_scale(ty: &DataType) -> Option<(u8, u8)> {
    match *ty {
        DataType::Int16 => Some((5, 0)),
        DataType::Int32 => Some((10, 0)),
        DataType::Int64 => Some((19, 0)),
        DataType::Decimal128(precision, scale) => Some((precision, scale.try_into().ok()?)),
        _ => None,
    }
}

/// The digits at which a span of this type may begin or end. The type has the value before each of them, too.
fn bounds_of(ty: &DataType) -> RangeInclusive<i64> {
    let most = match *ty {
        DataType::Int16 => i16::MAX.into(),
        DataType::Int32 => i32::MAX.into(),
        DataType::Decimal128(precision, _) => (POWERS_OF_TEN[usize::from(precision)] - 1).min(MAX_BOUND.into()) as i64,
        _ => MAX_BOUND as i64,
    };
    1 - most..=most
}

pub(crate) fn number_of(digits: i64, ty: &DataType) -> ScalarValue {
    match *ty {
        DataType::Int16 => ScalarValue::from(digits as i16),
        DataType::Int32 => ScalarValue::from(digits as i32),
        DataType::Decimal128(precision, scale) => ScalarValue::Decimal128(Some(digits.into()), precision, scale),
        _ => ScalarValue::from(digits),
    }
}

/// The first digits of a type that are not below a number, and the first that are above it. `None` if it is null or too remote.
pub(crate) fn digits_around(number: &ScalarValue, ty: &DataType) -> Option<[i64; 2]> {
    let digits = match value_of(number)? {
        Value::Int(digits) => digits.into(),
        Value::Decimal(digits) => digits,
        _ => return None,
    };
    let (own, wanted) = (precision_and_scale(&number.data_type())?.1, precision_and_scale(ty)?.1);
    let digits = digits.checked_mul(POWERS_OF_TEN[usize::from(wanted.saturating_sub(own))])?;
    let unit = POWERS_OF_TEN[usize::from(own.saturating_sub(wanted))];
    let after = |digits: i128| i64::try_from(digits.div_euclid(unit) + 1).ok().filter(|it| bounds_of(ty).contains(it));
    Some([after(digits - 1)?, after(digits)?])
}

/// An expression of one column, which can be evaluated for any of its values.
pub(crate) struct OfOneColumn {
    compiled: Arc<dyn PhysicalExpr>,
    column: SchemaRef,
}

impl OfOneColumn {
    pub fn new(expr: &Expr, column: &Column, schema: &DFSchema, properties: &ExecutionProps) -> Option<Self> {
        let column = Arc::new(Schema::new([Arc::clone(schema.field(schema.index_of_column(column).ok()?))]));
        let alone = DFSchema::try_from(Arc::clone(&column)).ok()?;
        Some(Self { compiled: create_physical_expr(expr, &alone, properties, &Default::default()).ok()?, column })
    }

    pub fn at(&self, value: &ScalarValue) -> Option<ScalarValue> {
        let row = RecordBatch::try_new(Arc::clone(&self.column), vec![value.to_array().ok()?]).ok()?;
        ScalarValue::try_from_array(&self.compiled.evaluate(&row).ok()?.into_array(1).ok()?, 0).ok()
    }
}

/// The bins of one column. Each method returns `None` if the expression fails.
pub(crate) struct Bins(OfOneColumn);

impl Bins {
    pub fn of(key: &Expr, column: &Column, schema: &DFSchema, properties: &ExecutionProps) -> Option<Self> {
        let makes_bins = key.column_refs().into_iter().eq([column]) && never_falls(key, schema);
        OfOneColumn::new(Some(key).filter(|_| makes_bins)?, column, schema, properties).map(Self)
    }

    pub fn key_at(&self, digits: i64) -> Option<Value> {
        value_of(&self.0.at(&number_of(digits, self.0.column.field(0).data_type()))?)
    }

    /// The start of the first bin that begins at these digits or later, if there is one.
    pub fn ceil(&self, digits: i64) -> Option<i64> {
        self.nearest_in_another_bin(digits - 1, *bounds_of(self.0.column.field(0).data_type()).end())
    }

    /// The start of the bin that has these digits, unless that is the lowest.
    pub fn floor(&self, digits: i64) -> Option<i64> {
        Some(self.nearest_in_another_bin(digits, bounds_of(self.0.column.field(0).data_type()).start() - 1)? + 1)
    }

    /// Goes towards `limit` in growing steps, and then bisects the last one.
    fn nearest_in_another_bin(&self, start: i64, limit: i64) -> Option<i64> {
        let own = self.key_at(start)?;
        let is_inside = |digits| Some(self.key_at(digits)?.as_datum().total_cmp(own.as_datum()).is_eq());
        let mut inside = start;
        let mut outside = loop {
            let step = (inside.abs_diff(start) as i64).saturating_mul(15).max(1).min(inside.abs_diff(limit) as i64);
            match inside + step * (limit - start).signum() {
                _ if step == 0 => return None,
                next if is_inside(next)? => inside = next,
                next => break next,
            }
        };
        while inside.abs_diff(outside) > 1 {
            let middle = inside.midpoint(outside);
            if is_inside(middle)? { inside = middle } else { outside = middle }
        }
        Some(outside)
    }
}

/// Whether a number that is computed from one column never falls as that rises, and is null only if that is.
fn never_falls(expr: &Expr, schema: &DFSchema) -> bool {
    let is_number =
        |expr: &Expr| expr.get_type(schema).is_ok_and(|ty| has_digits(&ty) || ty.is_floating() || ty == NUMERIC);
    let all = |parts: &[Expr]| parts.iter().all(|part| never_falls(part, schema));
    let is_short = |column: &Column| {
        let ty = Expr::Column(column.clone()).get_type(schema).ok();
        ty.and_then(|ty| precision_and_scale(&ty)).is_some_and(|(digits, _)| digits <= MAX_DIVIDED_DIGITS)
    };
    let has_no_nulls = |column: &Column| schema.field_from_column(column).is_ok_and(|field| !field.is_nullable());
    match expr {
        _ if !is_number(expr) => false,
        Expr::Column(_) => true,
        Expr::Literal(value, _) => sign_of(value).is_some(),
        _ if let Some(operand) = cast_operand(expr) => never_falls(operand, schema),
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Divide, right }) => {
            never_falls(left, schema) && is_positive(right)
        }
        Expr::ScalarFunction(call) => match (call.name().split('(').next().unwrap_or_default(), &call.args[..]) {
            // These would put a null in the bin of their constant.
            ("least" | "greatest", parts) => {
                all(parts)
                    && (parts.iter().all(Expr::any_column_refs) || expr.column_refs().into_iter().all(has_no_nulls))
            }
            ("checked_add" | "numeric_add", parts) => all(parts),
            ("checked_mul" | "numeric_mul", parts) => all(parts) && parts.iter().any(is_positive),
            (_, [first, rest @ ..])
                if !never_falls(first, schema) || rest.iter().any(|it| it.as_literal().is_none()) =>
            {
                false
            }
            ("checked_sub" | "numeric_sub", parts) => all(&parts[1..]),
            ("numeric_div", [first, by]) => is_positive(by) && first.column_refs().into_iter().all(is_short),
            ("width_bucket", [_, low, high, _]) => low.as_literal() < high.as_literal(),
            ("floor" | "ceil" | "ceiling" | "round" | "trunc" | "numeric_key" | "bin_of", _) => true,
            _ => false,
        },
        _ => false,
    }
}

fn is_positive(expr: &Expr) -> bool {
    expr.as_literal().and_then(sign_of) == Some(Ordering::Greater)
}

/// `None` unless it is a finite number.
fn sign_of(number: &ScalarValue) -> Option<Ordering> {
    match value_of(number)? {
        Value::Int(digits) => Some(digits.cmp(&0)),
        Value::Decimal(digits) => Some(digits.cmp(&0)),
        Value::Numeric(bytes) => Some(Numeric::decode(&bytes).ok()?.small()?.0.cmp(&0)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::datatypes::Field;
    use datafusion::functions::core::expr_fn::least;
    use datafusion::logical_expr::{ident, lit};

    use super::*;

    fn bins(key: Expr, is_nullable: bool) -> Option<Bins> {
        let schema = DFSchema::try_from(Schema::new(vec![Field::new("x", DataType::Int32, is_nullable)])).unwrap();
        Bins::of(&key, &Column::from_name("x"), &schema, &ExecutionProps::new())
    }

    #[test]
    fn the_starts_of_bins_are_found_by_evaluating_them() {
        let capped = bins(least(vec![ident("x") / lit(100), lit(7)]), false).unwrap();
        // A quotient is cut towards zero, so the bin of zero is twice as wide.
        assert_eq!([-199, -99, -98, 100, 101, 700].map(|at| capped.ceil(at).unwrap()), [-199, -99, 100, 100, 200, 700]);
        assert_eq!([-100, 99, 100, i32::MAX.into()].map(|at| capped.floor(at).unwrap()), [-199, -99, 100, 700]);
        assert_eq!(capped.ceil(701), None);
        assert_eq!(capped.floor((i32::MIN + 2).into()), None);
    }

    #[test]
    fn an_expression_that_may_fall_makes_no_bins() {
        for key in [ident("x") % lit(100), ident("x") / lit(-100), lit(100) / ident("x"), ident("x") * lit(100)] {
            assert!(bins(key.clone(), false).is_none(), "{key}");
        }
        assert!(bins(least(vec![ident("x"), lit(7)]), true).is_none(), "nulls would be in the last bin");
    }

    #[test]
    fn a_number_lies_at_or_between_the_digits_of_another_type() {
        let cents = DataType::Decimal128(6, 2);
        let thousandths = |digits| ScalarValue::Decimal128(Some(digits), 20, 3);
        assert_eq!(digits_around(&ScalarValue::from(7), &cents), Some([700, 701]));
        assert_eq!(digits_around(&thousandths(1230), &cents), Some([123, 124]));
        assert_eq!(digits_around(&thousandths(-1235), &cents), Some([-123, -123]));
        assert_eq!(digits_around(&ScalarValue::from(10_000), &cents), None);
        assert_eq!(digits_around(&ScalarValue::from(32_767), &DataType::Int16), None);
    }
}
