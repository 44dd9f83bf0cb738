//! The [wide] numbers of a result, which a client is shown with all their digits.

use datafusion::common::Column;
use datafusion::logical_expr::{Expr, LogicalPlan};

use super::is_long;
use super::trace::{TracePass, Tracer, project, wide};
use crate::request::ResultColumn;

/// Returns `None` if no column changes.
pub(super) fn apply(plan: &LogicalPlan, pass: &TracePass, columns: &mut [ResultColumn]) -> Option<LogicalPlan> {
    let mut tracer = Tracer::new(&[plan], pass);
    let mut in_full = |column: &Column| {
        let number = Some(Expr::Column(column.clone())).filter(|number| is_long(number, plan.schema()))?;
        let text = wide::with_places(wide::recompute([&number], &mut tracer)?.pop()?.value, &number, plan.schema())?;
        Some(text.alias_qualified(column.relation.clone(), &column.name))
    };
    let own = plan.schema().columns();
    let texts = Vec::from_iter(own.iter().map(&mut in_full));
    texts.iter().flatten().next()?;
    let items = texts.iter().zip(own).map(|(text, column)| text.clone().unwrap_or_else(|| column.into()));
    let plan = project(items.collect(), tracer.inputs.pop()?)?;
    columns.iter_mut().zip(texts).for_each(|(column, text)| column.is_unbounded = text.is_some());
    Some(plan)
}
