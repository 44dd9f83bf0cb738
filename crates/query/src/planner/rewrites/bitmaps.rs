//! `count(DISTINCT integer)`, as the bits that are set in a bitmap.
//!
//! DataFusion makes a group of each distinct value, and then counts the groups. Here a group is 64 neighbouring values,
//! and has a bit for each. So ids that lie close together make up to 64 times fewer groups to keep and to shuffle, and
//! others make no more. The groups are ordinary ones, which spill and spread over nodes like any.
//!
//! ```text
//! SELECT k, count(DISTINCT x), max(y) FROM t GROUP BY k
//!
//! SELECT k, sum(bitmap_count(bits)), max(most)
//! FROM (SELECT k, bit_or(bitmap_bit(x)) AS bits, max(y) AS most FROM t GROUP BY k, bitmap_word(x)) GROUP BY k
//! ```

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::registry::FunctionRegistry;
use datafusion::logical_expr::{Aggregate, Expr, ExprSchemable, LogicalPlan, ident};
use itertools::Itertools;
use silt_sql::functions::bitmaps::{BITMAP_BIT, BITMAP_COUNT, BITMAP_WORD};

use super::results::{as_count, in_place_of, simple_calls};

/// `None` unless it counts the distinct values of one integer, and its other aggregates can be taken in two steps.
pub(super) fn by_bitmaps(totals: &Aggregate, functions: &dyn FunctionRegistry) -> Result<Option<LogicalPlan>> {
    let Some(calls) = simple_calls(totals).filter(|calls| calls.iter().copied().all(has_two_steps)) else {
        return Ok(None);
    };
    let counted = calls.iter().filter(|call| call.params.distinct).map(|call| counted_value(call).0).all_equal_value();
    let Ok(counted) = counted else { return Ok(None) };
    if counted.is_volatile() || !counted.get_type(totals.input.schema())?.is_signed_integer() {
        return Ok(None);
    }

    let name = |index: usize| format!("__distinct{index}");
    let keys = totals.group_expr.iter().cloned().map(Expr::unalias).chain([BITMAP_WORD.call(vec![counted.clone()])]);
    let keys = keys.enumerate().map(|(index, key)| key.alias(name(index))).collect_vec();
    let outer_keys = (0..keys.len() - 1).map(|index| ident(name(index))).collect_vec();
    let (mut inner, mut outer, mut results) = (Vec::new(), Vec::new(), outer_keys.clone());
    for (name, call) in (keys.len()..).map(name).zip(calls.iter().copied()) {
        let (mut first, mut partial, counts) = (call.clone(), ident(&name), call.func.name() == "count");
        if std::mem::take(&mut first.params.distinct) {
            (first.func, first.params.args) = (functions.udaf("bit_or")?, vec![BITMAP_BIT.call(vec![counted.clone()])]);
            if let (_, Some(condition)) = counted_value(call) {
                first.params.filter = Some(condition.clone().into());
            }
            partial = BITMAP_COUNT.call(vec![partial]);
        }
        let second = if counts { functions.udaf("sum")? } else { call.func.clone() };
        let total = ident(format!("{name}_total"));
        inner.push(Expr::AggregateFunction(first).alias(&name));
        outer.push(second.call(vec![partial]).alias(format!("{name}_total")));
        results.push(if counts { as_count(total)? } else { total });
    }
    let words = LogicalPlan::Aggregate(Aggregate::try_new(totals.input.clone(), keys, inner)?);
    in_place_of(totals, Aggregate::try_new(words.into(), outer_keys, outer)?, results).map(Some)
}

/// What a call counts. `CASE WHEN condition THEN column END` is that column with a filter, so the steps of a funnel share their groups.
fn counted_value(call: &AggregateFunction) -> (&Expr, Option<&Expr>) {
    let value = &call.params.args[0];
    if let (Expr::Case(case), None) = (value, &call.params.filter)
        && let (None, [(condition, result)]) = (&case.expr, &case.when_then_expr[..])
        && result.try_as_col().is_some()
        && case.else_expr.as_deref().is_none_or(|other| other.as_literal().is_some_and(ScalarValue::is_null))
    {
        return (result, Some(condition));
    }
    (value, None)
}

/// Whether the call can be computed for subgroups first, and then combined. That is not so for a sum, because a partial sum
/// may overflow where the whole does not.
fn has_two_steps(call: &AggregateFunction) -> bool {
    call.func.name() == "count" || matches!(call.func.name(), "min" | "max") && !call.params.distinct
}
