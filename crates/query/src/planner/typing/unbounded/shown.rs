//! The columns of a result that a client is shown with all their digits.
//!
//! One is a number that a page is sorted by, ahead of another key. Rows whose numbers round alike are not in the order of that key, so
//! the client can ask for the next page only if it has all the digits. The other is a [wide] number.

use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use silt_sql::functions::unbounded::IN_FULL;

use super::is_long;
use super::trace::{TracePass, Tracer, project, step, wide};
use crate::request::ResultColumn;

/// The indexes of the columns that a page is sorted by, but for its last key.
pub(super) fn keys_of_page(plan: &LogicalPlan) -> Vec<usize> {
    fn is_key(plan: &LogicalPlan, index: usize, is_limited: bool) -> bool {
        let index_in = |input: &LogicalPlan, expr: &Expr| {
            input.schema().maybe_index_of_column(expr.clone().unalias_nested().data.try_as_col()?)
        };
        match plan {
            LogicalPlan::Limit(it) => is_key(&it.input, index, true),
            LogicalPlan::SubqueryAlias(it) => is_key(&it.input, index, is_limited),
            LogicalPlan::Projection(it) => {
                index_in(&it.input, &it.expr[index]).is_some_and(|index| is_key(&it.input, index, is_limited))
            }
            LogicalPlan::Sort(it) => {
                is_limited && it.expr.iter().rev().skip(1).any(|key| index_in(&it.input, &key.expr) == Some(index))
            }
            _ => false,
        }
    }
    (0..plan.schema().fields().len()).filter(|&index| is_key(plan, index, false)).collect()
}

/// Returns `None` if no column changes.
pub(super) fn apply(
    plan: &LogicalPlan,
    keys: &[usize],
    pass: &TracePass,
    columns: &mut [ResultColumn],
) -> Option<LogicalPlan> {
    let mut tracer = Tracer::new(&[plan], pass);
    let mut in_full = |(index, column): (usize, &Column)| {
        let number = Some(Expr::Column(column.clone())).filter(|number| is_long(number, plan.schema()))?;
        let text = match wide::recompute([&number], &mut tracer) {
            // A key has lost the zeros at its end.
            Some(mut traced) => step(
                "+",
                [traced.pop()?.value, lit(ScalarValue::new_zero(plan.schema().field(index).data_type()).ok()?)],
            ),
            None if keys.contains(&index) => IN_FULL.call(vec![tracer.recompute([&number])?.pop()?.value, number]),
            None => return None,
        };
        Some(text.alias_qualified(column.relation.clone(), &column.name))
    };
    let own = plan.schema().columns();
    let texts = Vec::from_iter(own.iter().enumerate().map(&mut in_full));
    texts.iter().flatten().next()?;
    let items = texts.iter().zip(own).map(|(text, column)| text.clone().unwrap_or_else(|| column.into()));
    let plan = project(items.collect(), tracer.inputs.pop()?)?;
    columns.iter_mut().zip(texts).for_each(|(column, text)| column.is_unbounded = text.is_some());
    Some(plan)
}
