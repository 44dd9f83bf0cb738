//! Casts, as functions, for where PostgreSQL's differ from Arrow's. [`crate::types::convert`] does the work.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, ListArray, StringViewArray};
use datafusion::arrow::compute::and_kleene;
use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::{Operator, ScalarUDF};
use datafusion::physical_expr_common::datum::apply_cmp;
use silt_core::{ColumnType, Error, Result};

use super::array_order::with_one_zero;
use super::{Call, Function, LazyUdf, Nulls};
use crate::error::from_datafusion;
use crate::types::{NUMERIC, PgType, convert};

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
