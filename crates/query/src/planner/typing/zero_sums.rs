//! `sum(CASE WHEN paid THEN amount ELSE 0 END)` and `sum(coalesce(amount, 0))`, as sums of decimals.
//!
//! The zero has fewer places than the amount, so the argument is a plain `NUMERIC`, which is slower to add. But its places show only if
//! every term is that zero. So the zero is given the amount's type, and a count of the amounts says whether to drop the places again.

use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions_aggregate::count::count_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, cast, lit, when};
use itertools::Itertools;
use silt_sql::types::NUMERIC;
use silt_syntax::numbers::written_integer;

/// What to compute in place of a call, if it is such a `sum` or `avg`.
pub(super) fn as_decimals(call: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let Expr::AggregateFunction(total) = call else { return Ok(None) };
    let ("sum" | "avg", [argument], false) = (total.func.name(), &total.params.args[..], total.params.distinct) else {
        return Ok(None);
    };
    let Some(DataType::Decimal128(precision, scale)) = amount_type(argument, schema).filter(|_| !call.is_volatile())
    else {
        return Ok(None);
    };
    let with_zero = |zero: Option<i128>| {
        let mut total = total.clone();
        for choice in choices(&mut total.params.args[0]) {
            let Expr::Cast(widened) = std::mem::take(choice) else { unreachable!("each was checked for its type") };
            *choice = match written_integer(&widened.expr) {
                Some(_) => lit(ScalarValue::Decimal128(zero, precision, scale)),
                None => *widened.expr,
            };
        }
        total
    };
    let result = Expr::AggregateFunction(with_zero(Some(0)));
    // An average has more places than its terms.
    if total.func.name() == "avg" {
        return Ok((scale <= 16).then_some(result));
    }
    let amounts = Expr::AggregateFunction(AggregateFunction { func: count_udaf(), ..with_zero(None) });
    let whole = cast(result.clone(), DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0));
    when(amounts.eq(lit(0_i64)), cast(whole, NUMERIC)).otherwise(cast(result, NUMERIC)).map(Some)
}

/// The one type of the choices that are not a written 0, if all have been cast to a plain `NUMERIC`.
fn amount_type(argument: &Expr, schema: &DFSchema) -> Option<DataType> {
    let (mut argument, mut types) = (argument.clone(), Vec::new());
    let is_coalesce = matches!(argument, Expr::ScalarFunction(_));
    for (position, choice) in choices(&mut argument).into_iter().with_position() {
        let Expr::Cast(widened) = choice else { return None };
        match written_integer(&widened.expr) {
            _ if *widened.field.data_type() != NUMERIC => return None,
            // A null in its place would let a later choice be taken.
            Some(0) if !is_coalesce || position == itertools::Position::Last => {}
            _ => types.push(widened.expr.get_type(schema).ok()?),
        }
    }
    types.into_iter().all_equal_value().ok()
}

fn choices(argument: &mut Expr) -> Vec<&mut Expr> {
    match argument {
        Expr::Case(case) => {
            case.when_then_expr.iter_mut().map(|(_, then)| &mut **then).chain(case.else_expr.as_deref_mut()).collect()
        }
        Expr::ScalarFunction(call) if call.name() == "coalesce" => call.args.iter_mut().collect(),
        _ => Vec::new(),
    }
}
