//! Keeps a reader's expressions from the rows that a `security_barrier` view hides, since an error can quote its operand.
//!
//! The plan of such a view is put under a *barrier*, which is a limit with no count. No rule moves an expression below a
//! limit. Only the conditions that cannot fail [pass](pass), so that they still prune the scans:
//!
//! ```text
//! Filter: id = 7 AND note::int = 1         Filter: note::int = 1
//!   Barrier                                  Barrier
//!     the view                                 Filter: id = 7
//!                                                the view
//! ```
//!
//! Only the logical optimiser moves expressions. A barrier over one table's rows is [released](release) after that, so that its scan can be
//! narrowed by a join or become a look-up. Any other lasts for as long as the plan is logical.

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::{Expr, Filter, Limit, LogicalPlan};
use silt_sql::plan_walk::Walk;

use super::filters::may_fail;

pub(crate) fn around(view: LogicalPlan) -> LogicalPlan {
    LogicalPlan::Limit(Limit { skip: None, fetch: None, input: Arc::new(view) })
}

/// The plan of the view, if this node is its barrier.
pub(crate) fn behind(node: &LogicalPlan) -> Option<&Arc<LogicalPlan>> {
    if let LogicalPlan::Limit(Limit { skip: None, fetch: None, input }) = node { Some(input) } else { None }
}

/// Moves the harmless conditions of a filter through the barrier below it, if there is one.
pub(super) fn pass(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = &node else { return Ok(Transformed::no(node)) };
    let Some(view) = behind(&filter.input) else { return Ok(Transformed::no(node)) };
    let conditions = split_conjunction_owned(filter.predicate.clone()).into_iter();
    let (passed, held): (Vec<_>, Vec<_>) = conditions.partition(|it| is_leakproof(it, view.schema()));
    let Some(passed) = conjunction(passed) else { return Ok(Transformed::no(node)) };
    let barrier = around(LogicalPlan::Filter(Filter::try_new(passed, Arc::clone(view))?));
    Ok(Transformed::yes(match conjunction(held) {
        Some(held) => LogicalPlan::Filter(Filter::try_new(held, Arc::new(barrier))?),
        None => barrier,
    }))
}

/// Whether it only compares columns and values.
fn is_leakproof(condition: &Expr, schema: &DFSchema) -> bool {
    use Expr::*;
    let is_plain = |part: &Expr| match part {
        BinaryExpr(it) => it.op.supports_propagation() || it.op.is_logic_operator(),
        Column(_) | Literal(..) | Placeholder(_) | Cast(_) => true,
        _ => matches!(part, Not(_) | IsNull(_) | IsNotNull(_) | InList(_) | Between(_)),
    };
    !may_fail(condition, schema) && condition.exists(|part| Ok(!is_plain(part))).is_ok_and(|has_other| !has_other)
}

/// Removes the barriers over single tables, from a plan that will not be optimised again.
pub(crate) fn release(plan: LogicalPlan) -> Result<LogicalPlan> {
    fn is_of_one_table(plan: &LogicalPlan) -> bool {
        match plan {
            LogicalPlan::Filter(_) | LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
                is_of_one_table(plan.inputs()[0])
            }
            _ => matches!(plan, LogicalPlan::TableScan(_)),
        }
    }
    Ok(without(&plan, is_of_one_table)?.unwrap_or(plan))
}

/// A physical limit would send all the view's rows through one thread.
pub(crate) fn removed(plan: &LogicalPlan) -> Result<Cow<'_, LogicalPlan>> {
    Ok(without(plan, |_| true)?.map_or(Cow::Borrowed(plan), Cow::Owned))
}

/// `None` if the plan has no barrier.
fn without(plan: &LogicalPlan, is_freed: fn(&LogicalPlan) -> bool) -> Result<Option<LogicalPlan>> {
    if !plan.exists(|node| Ok(behind(node).is_some()))? {
        return Ok(None);
    }
    let remove = |node| {
        let freed = behind(&node).filter(|view| is_freed(view)).map(|view| LogicalPlan::clone(view));
        Ok(freed.map_or(Transformed::no(node), Transformed::yes))
    };
    Ok(Some(plan.clone().transform_up(remove)?.data))
}
