//! Casts, as functions, for where PostgreSQL's differ from Arrow's. [`crate::types::convert`] does the work.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array, StringViewArray, TimestampMicrosecondArray};
use datafusion::arrow::datatypes::{DataType, Int64Type, TimestampMicrosecondType};
use datafusion::logical_expr::ScalarUDF;
use silt_core::{ColumnType, Result};
use silt_part::arrow_type;

use super::arithmetic::QUOTIENT_SCALE;
use super::{Call, Function, Nulls, Shared};
use crate::types::{PgType, TimeZone, convert};

/// `pg_cast(value, NULL::target)`.
pub(crate) static PG_CAST: Shared = Shared::new(|| {
    let returns = |types: &[&DataType]| (types.len() == 2).then(|| types[1].clone());
    Function::udf("pg_cast", Nulls::IfFirstArgumentIs, returns, cast_to_result)
});

/// `named_cast(CAST(value AS type), 'type')`. DataFusion leaves casts out of an expression's name, and so takes
/// `max(t::date)` and `max(t)` for one column. This tells them apart, and is removed before the plan is optimised.
/// It then serves to hide from the optimiser what it would misjudge.
pub(crate) static NAMED_CAST: Shared = Shared::new(|| {
    Function::udf("named_cast", Nulls::IfFirstArgumentIs, |types| types.first().copied().cloned(), |call| call.array(0))
});

/// `typed_case(CASE … END, NULL::type)` tells DataFusion the type of a `CASE` while the plan is built.
pub(crate) static TYPED_CASE: Shared = Shared::new(|| {
    let returns = |types: &[&DataType]| (types.len() == 2).then(|| types[1].clone());
    Function::udf("typed_case", Nulls::IfFirstArgumentIs, returns, cast_to_result)
});

/// Marks the argument of `date_trunc`, so that a date has the type of an instant while the plan is built.
pub(crate) static AS_TIME: Shared = Shared::new(|| {
    let returns = |types: &[&DataType]| match types {
        [DataType::Date32] => Some(arrow_type(ColumnType::TimestampTz)),
        [other] => Some((*other).clone()),
        _ => None,
    };
    Function::udf("as_time", Nulls::IfFirstArgumentIs, returns, cast_to_result)
});

pub(crate) static TO_JSON: Shared = Shared::new(|| to_json("json", ColumnType::Json));
pub(crate) static TO_JSONB: Shared = Shared::new(|| to_json("jsonb", ColumnType::Jsonb));

fn to_json(name: &'static str, ty: ColumnType) -> Arc<ScalarUDF> {
    let returns =
        |types: &[&DataType]| matches!(types, [ty] if ty.is_string() || ty.is_null()).then_some(DataType::Utf8View);
    Function::udf(name, Nulls::IfFirstArgumentIs, returns, move |call| {
        convert(&call.array(0)?, ty.into(), &call.zone()?)
    })
}

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    let text = |types: &[&DataType]| (types.len() == 1).then_some(DataType::Utf8View);
    vec![
        Arc::clone(&PG_CAST),
        Arc::clone(&NAMED_CAST),
        Arc::clone(&TYPED_CASE),
        Arc::clone(&AS_TIME),
        Arc::clone(&TO_JSON),
        Arc::clone(&TO_JSONB),
        Function::udf("numeric", Nulls::IfFirstArgumentIs, any_numeric, cast_to_result),
        Function::udf("timezone", Nulls::IfAnyArgumentIs, other_timestamp, at_time_zone),
        Function::udf(
            "round_time",
            Nulls::IfAnyArgumentIs,
            |types| matches!(types, [DataType::Timestamp(..), _]).then(|| types[0].clone()),
            round_time,
        ),
        Function::udf("pg_typeof", Nulls::Whenever, text, |call| {
            let name = PgType::of(call.arguments.arg_fields[0].data_type()).to_string();
            Ok(Arc::new(StringViewArray::from_iter_values(std::iter::repeat_n(name, call.rows))))
        }),
    ]
}

fn cast_to_result(call: &Call) -> Result<ArrayRef> {
    call.array_as(0, call.result_type())
}

/// `::numeric` keeps the scale of an exact number. All values of a column share one scale, so others get a fixed one.
fn any_numeric(types: &[&DataType]) -> Option<DataType> {
    match types {
        [ty @ DataType::Decimal128(..)] => Some((*ty).clone()),
        [ty] if ty.is_integer() => Some(DataType::Decimal128(20, 0)),
        [ty] if ty.is_floating() || ty.is_string() || ty.is_null() => Some(DataType::Decimal128(38, QUOTIENT_SCALE)),
        _ => None,
    }
}

/// To a multiple of so many microseconds, for `::timestamp(0)`. Halves go away from PostgreSQL's epoch, the year 2000.
fn round_time(call: &Call) -> Result<ArrayRef> {
    const EPOCH_MICROS: i64 = 946_684_800_000_000;
    let (times, units) = (call.array_as(0, &DataType::Int64)?, call.array_as(1, &DataType::Int64)?);
    let rounded =
        times.as_primitive::<Int64Type>().iter().zip(units.as_primitive::<Int64Type>()).map(|(time, unit)| {
            let (since, unit) = (time?.checked_sub(EPOCH_MICROS)?, unit?.max(1));
            (since.checked_add(unit / 2 * since.signum())? / unit * unit).checked_add(EPOCH_MICROS)
        });
    convert::plain(&(Arc::new(rounded.collect::<Int64Array>()) as ArrayRef), call.result_type())
}

/// `AT TIME ZONE` turns a local time into an instant, and an instant into a local time.
fn other_timestamp(types: &[&DataType]) -> Option<DataType> {
    match types {
        [_, DataType::Timestamp(_, None)] => Some(arrow_type(ColumnType::TimestampTz)),
        [_, _] => Some(arrow_type(ColumnType::Timestamp)),
        _ => None,
    }
}

fn at_time_zone(call: &Call) -> Result<ArrayRef> {
    let to_local = matches!(call.result_type(), DataType::Timestamp(_, None));
    let times =
        call.array_as(1, &arrow_type(if to_local { ColumnType::TimestampTz } else { ColumnType::Timestamp }))?;
    let names = call.array_as(0, &DataType::Utf8View)?;
    let mut last = ("UTC", TimeZone::utc());
    let moved = names.as_string_view().iter().zip(times.as_primitive::<TimestampMicrosecondType>()).map(|pair| {
        let (Some(name), Some(micros)) = pair else { return Ok(None) };
        if name != last.0 {
            last = (name, TimeZone::parse(name)?);
        }
        Ok(Some(if to_local { last.1.to_local(micros) } else { last.1.from_local(micros) }))
    });
    Ok(Arc::new(moved.collect::<Result<TimestampMicrosecondArray>>()?.with_data_type(call.result_type().clone())))
}
