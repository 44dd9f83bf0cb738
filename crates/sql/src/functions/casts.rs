//! Casts, as functions, for where PostgreSQL's differ from Arrow's. [`crate::types::convert`] does the work.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, Int32Array, ListArray, StringViewArray};
use datafusion::arrow::compute::and_kleene;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use datafusion::logical_expr::{Operator, ScalarUDF};
use datafusion::physical_expr_common::datum::apply_cmp;
use silt_core::{ColumnType, Error, Result};

use super::array_order::with_one_zero;
use super::unbounded::MIN_SHOWN_DIGITS;
use super::{Call, Function, LazyUdf, Nulls};
use crate::error::from_datafusion;
use crate::types::convert::{array_items, output_text, plain};
use crate::types::declared::PLAIN_SCALE;
use crate::types::{NUMERIC, PgType, TimeZone, convert, input};

/// `pg_cast(value, NULL::target)`. A further argument only tells one call from another.
pub static PG_CAST: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| types.get(1).copied().cloned();
    Function::udf("pg_cast", Nulls::IfFirstArgumentIs, returns, cast_to_result)
});

/// `named_cast(CAST(value AS type), 'type')`. DataFusion leaves casts out of an expression's name, and so takes
/// `max(t::date)` and `max(t)` for one column. This tells them apart, and is removed before the plan is optimised.
/// It then serves to hide from the optimiser what it would misjudge.
pub static NAMED_CAST: LazyUdf = LazyUdf::new(|| {
    Function::udf("named_cast", Nulls::IfFirstArgumentIs, |types| types.first().copied().cloned(), |call| call.array(0))
});

/// `typed_case(CASE … END, NULL::type)` tells DataFusion the type of a `CASE` while the plan is built.
pub static TYPED_CASE: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| (types.len() == 2).then(|| types[1].clone());
    Function::udf("typed_case", Nulls::IfFirstArgumentIs, returns, cast_to_result)
});

/// `is_between(value, low, high)` is `BETWEEN`, with its value computed exactly once.
pub static IS_BETWEEN: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| (types.len() == 3).then_some(DataType::Boolean);
    Function::udf("is_between", Nulls::IfAnyArgumentIs, returns, |call| {
        let key = |values: ArrayRef| if *values.data_type() == NUMERIC { with_one_zero(&values) } else { Ok(values) };
        let value = key(call.array(0)?)?;
        let compare = |op, end| {
            let end = key(call.array_as(end, value.data_type())?)?;
            let holds = apply_cmp(op, &Arc::clone(&value).into(), &end.into());
            holds.and_then(|holds| holds.into_array(call.rows)).map_err(from_datafusion)
        };
        let (is_above, is_below) = (compare(Operator::GtEq, 1)?, compare(Operator::LtEq, 2)?);
        Ok(Arc::new(and_kleene(is_above.as_boolean(), is_below.as_boolean()).map_err(Error::internal)?))
    })
});

/// `value::numeric`, with no digits declared.
pub static TO_NUMERIC: LazyUdf =
    LazyUdf::new(|| Function::udf("numeric", Nulls::IfFirstArgumentIs, any_numeric, cast_to_result));

/// `unrounded(value)` is its argument, and fails if a cast to a plain `NUMERIC`, or to an array of them, would round it.
///
/// `unrounded(value, only_floats, constants…)` lets a number be rounded, unless that takes it onto one of the constants or its negative.
/// With `only_floats`, it must also be spelled as a float is.
pub static UNROUNDED: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| types.first().copied().cloned();
    Function::udf("unrounded", Nulls::IfFirstArgumentIs, returns, |call| {
        let values = call.array(0)?;
        if call.argument_count() == 1 {
            return check_unrounded(&values, &|_| false).map(|()| values);
        }
        let only_floats = constant(call, 1, &DataType::Boolean)?.as_boolean().true_count() > 0;
        let avoids_bounds = avoids_bounds(call, 2)?;
        let may_round =
            |digits: &str| avoids_bounds(digits) && (!only_floats || input::is_printed_float(digits.as_bytes()));
        check_unrounded(&values, &may_round).map(|()| values)
    })
});

/// `is_clear(quotient, constants…)` is true, and fails if a quotient, given in full, is rounded onto one of the constants or its
/// negative. It lets one pass that then has many digits, since such a constant is itself a rounded quotient, as `2 / 3.0` is.
pub static IS_CLEAR: LazyUdf = LazyUdf::new(|| {
    Function::udf(
        "is_clear",
        Nulls::Whenever,
        |_| Some(DataType::Boolean),
        |call| {
            let is_long =
                |unscaled: i128| unscaled % 10_000 != 0 && unscaled.abs() >= 10_i128.pow(MIN_SHOWN_DIGITS - 1);
            let avoids_bounds = avoids_bounds(call, 1)?;
            let may_round = |digits: &str| {
                avoids_bounds(digits) || input::rounded_decimal(digits.as_bytes(), 38, PLAIN_SCALE).is_ok_and(is_long)
            };
            check_unrounded(&call.array(0)?, &may_round)?;
            Ok(Arc::new(BooleanArray::from(vec![true; call.rows])))
        },
    )
});

fn constant(call: &Call, index: usize, ty: &DataType) -> Result<ArrayRef> {
    plain(&call.arguments.args[index].to_array(1).map_err(from_datafusion)?, ty)
}

/// Tells whether rounding takes a number onto none of the arguments from `first` on, nor onto their negatives.
fn avoids_bounds(call: &Call, first: usize) -> Result<impl Fn(&str) -> bool> {
    let mut bounds = Vec::new();
    for index in first..call.argument_count() {
        bounds
            .extend(constant(call, index, &DataType::Float64)?.as_primitive::<Float64Type>().iter().take(1).flatten());
    }
    Ok(move |digits: &str| {
        let Ok(number) = digits.trim_ascii().parse::<f64>() else { return false };
        // This allows for the last place of a plain `NUMERIC`, and for the errors of both floats.
        let margin = f64::EPSILON * (0.5 + 2.0 * number.abs());
        bounds.iter().all(|bound| (bound.abs() - number.abs()).abs() > margin)
    })
}

fn check_unrounded(values: &ArrayRef, may_round: &dyn Fn(&str) -> bool) -> Result<()> {
    let check = |digits: &str| match input::is_rounded_at(digits.as_bytes(), PLAIN_SCALE) && !may_round(digits) {
        true => Err(input::too_many_places(format_args!("{digits:.64}, which decides the row that is written,"))),
        false => Ok(()),
    };
    match values.data_type() {
        DataType::List(_) => {
            values.as_list::<i32>().iter().flatten().try_for_each(|items| check_unrounded(&items, may_round))
        }
        ty if ty.is_floating() => {
            let places = if *ty == DataType::Float64 { f64::DIGITS } else { f32::DIGITS } as usize - 1;
            let floats = plain(values, &DataType::Float64)?;
            floats.as_primitive::<Float64Type>().iter().flatten().try_for_each(|it| check(&format!("{it:.places$e}")))
        }
        _ => output_text(values, &TimeZone::utc())?.iter().flatten().try_for_each(|text| match text.contains('{') {
            true => array_items(text)?.iter().flatten().try_for_each(|item| check(item)),
            false => check(text),
        }),
    }
}

/// `compare_number(text, decimal)` is -1, 0 or 1 if the number that the text spells is less, equal or greater.
pub static COMPARE_NUMBER: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| matches!(types, [_, DataType::Decimal128(..)]).then_some(DataType::Int32);
    Function::udf("compare_number", Nulls::IfAnyArgumentIs, returns, |call| {
        let (texts, decimals) = (call.array_as(0, &DataType::Utf8View)?, call.array(1)?);
        let decimals = decimals.as_primitive::<Decimal128Type>();
        let compare = |(text, unscaled): (&str, i128)| {
            let decimal = input::Decimal { unscaled, scale: decimals.scale() as u8 };
            decimal.compare_text(text.as_bytes()).map(|order| order as i32)
        };
        let pairs = texts.as_string_view().iter().zip(decimals).map(|(text, decimal)| text.zip(decimal));
        Ok(Arc::new(pairs.map(|pair| pair.map(compare).transpose()).collect::<Result<Int32Array>>()?))
    })
});

pub static TO_JSON: LazyUdf = LazyUdf::new(|| to_json("json", ColumnType::Json));
pub static TO_JSONB: LazyUdf = LazyUdf::new(|| to_json("jsonb", ColumnType::Jsonb));

fn to_json(name: &'static str, ty: ColumnType) -> Arc<ScalarUDF> {
    let returns = |types: &[&DataType]| match types {
        [texts @ DataType::List(item)] if *item.data_type() == DataType::Utf8View => Some((*texts).clone()),
        [ty] if ty.is_string() || ty.is_null() => Some(DataType::Utf8View),
        _ => None,
    };
    Function::udf(name, Nulls::IfFirstArgumentIs, returns, move |call| {
        let (values, zone) = (call.array(0)?, call.zone()?);
        let Some(arrays) = values.as_list_opt::<i32>() else { return convert(&values, ty.into(), &zone) };
        let (field, offsets, items, nulls) = arrays.clone().into_parts();
        Ok(Arc::new(ListArray::new(field, offsets, convert(&items, ty.into(), &zone)?, nulls)))
    })
}

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    let text = |types: &[&DataType]| (types.len() == 1).then_some(DataType::Utf8View);
    vec![
        Arc::clone(&PG_CAST),
        Arc::clone(&NAMED_CAST),
        Arc::clone(&TYPED_CASE),
        Arc::clone(&IS_BETWEEN),
        Arc::clone(&TO_JSON),
        Arc::clone(&TO_JSONB),
        Arc::clone(&TO_NUMERIC),
        Arc::clone(&UNROUNDED),
        Arc::clone(&IS_CLEAR),
        Arc::clone(&COMPARE_NUMBER),
        Function::udf("pg_typeof", Nulls::Whenever, text, |call| {
            let name = PgType::of(call.arguments.arg_fields[0].data_type()).to_string();
            Ok(Arc::new(StringViewArray::from_iter_values(std::iter::repeat_n(name, call.rows))))
        }),
    ]
}

fn cast_to_result(call: &Call) -> Result<ArrayRef> {
    call.array_as(0, call.result_type())
}

/// `::numeric` gives a decimal if every value has the same scale.
fn any_numeric(types: &[&DataType]) -> Option<DataType> {
    match types {
        [ty @ DataType::Decimal128(..)] => Some((*ty).clone()),
        [ty] if ty.is_integer() => Some(DataType::Decimal128(20, 0)),
        [ty] if **ty == NUMERIC || ty.is_floating() || ty.is_string() || ty.is_null() => Some(NUMERIC),
        _ => None,
    }
}
