//! The operators and functions of plain `NUMERIC`, in which each value has a scale of its own.
//!
//! A kernel reads integers, decimals and plain numbers alike, so no operand is cast on its way in. The arithmetic itself is
//! that of [`Numeric`].

mod division;
pub(super) mod exact;
mod operands;
pub(super) mod powers;
mod quotient_totals;
mod quotients;
mod reals;
pub(super) mod totals;

use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::logical_expr::ScalarUDF;
use silt_core::numeric::{Small, small};
use silt_core::{Numeric, Result};

pub(super) use self::operands::Numbers;
pub use self::quotient_totals::{AVG_OF_QUOTIENTS, SUM_OF_QUOTIENTS};
pub use self::quotients::QUOTIENT_ORDER;
use super::array_order::{first, with_one_zero};
use super::{Function, LazyUdf, Nulls};
use crate::types::NUMERIC;

pub static NUMERIC_ADD: LazyUdf = LazyUdf::new(|| operator("numeric_add", small::add, Numeric::add));
pub static NUMERIC_SUB: LazyUdf = LazyUdf::new(|| operator("numeric_sub", small::sub, Numeric::sub));
pub static NUMERIC_MUL: LazyUdf = LazyUdf::new(|| operator("numeric_mul", small::mul, Numeric::mul));
pub static NUMERIC_DIV: LazyUdf =
    LazyUdf::new(|| Function::udf("numeric_div", Nulls::IfAnyArgumentIs, of_exact::<2>, division::divide));
pub static NUMERIC_MOD: LazyUdf = LazyUdf::new(|| operator("numeric_mod", small::rem, Numeric::rem));

pub static NUMERIC_NEG: LazyUdf = LazyUdf::new(|| {
    Function::udf("numeric_neg", Nulls::IfAnyArgumentIs, of_exact::<1>, |call| call.map_numbers(|[it]| Ok(it.neg())))
});

/// `numeric_key(value)` has the same bytes for equal numbers, whatever their scales. It also takes an array or a row.
pub static NUMERIC_KEY: LazyUdf = LazyUdf::new(|| {
    Function::udf("numeric_key", Nulls::IfFirstArgumentIs, first, |call| with_one_zero(&call.array(0)?))
});

/// `numeric_fit(value, precision, scale)` is the cast to a `NUMERIC(precision, scale)` that no decimal holds.
pub static NUMERIC_FIT: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| (types.len() == 3).then_some(NUMERIC);
    Function::udf("numeric_fit", Nulls::IfAnyArgumentIs, returns, |call| call.map_numbers(exact::fit))
});

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    let operators = [&NUMERIC_ADD, &NUMERIC_SUB, &NUMERIC_MUL, &NUMERIC_DIV, &NUMERIC_MOD, &NUMERIC_NEG];
    operators.into_iter().chain([&NUMERIC_KEY, &NUMERIC_FIT, &QUOTIENT_ORDER]).map(|it| Arc::clone(it)).collect()
}

/// Whether it is an integer, a decimal or a plain `NUMERIC`.
pub fn is_exact(ty: &DataType) -> bool {
    ty.is_integer() || ty.is_decimal() || *ty == NUMERIC
}

fn of_exact<const N: usize>(types: &[&DataType]) -> Option<DataType> {
    (types.len() == N && types.iter().all(|ty| is_exact(ty) || ty.is_null())).then_some(NUMERIC)
}

fn operator(
    name: &'static str,
    quick: impl Fn(Small, Small) -> Option<Small> + Send + Sync + 'static,
    operate: impl Fn(&Numeric, &Numeric) -> Result<Numeric> + Send + Sync + 'static,
) -> Arc<ScalarUDF> {
    Function::udf(name, Nulls::IfAnyArgumentIs, of_exact::<2>, move |call| {
        call.map_small_numbers(|[left, right]| quick(left, right), |[left, right]| operate(&left, &right))
    })
}
