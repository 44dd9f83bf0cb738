//! Computes and checks the counts of `LIMIT` and `OFFSET` as PostgreSQL does.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use silt_core::Error;
use silt_core::error::SqlState;
use silt_sql::error::to_datafusion;
use silt_sql::plan_walk::Walk;
use silt_sql::types::TimeZone;

/// Casts the counts of `LIMIT` and `OFFSET` to `BIGINT`, and computes those that are constant. A parameter without a
/// type arrives as text, and the passes that follow recognise a count only as a literal.
pub(crate) fn resolve_counts(node: LogicalPlan) -> Result<LogicalPlan> {
    let LogicalPlan::Limit(mut limit) = node else { return Ok(node) };
    let counts =
        [(&mut limit.fetch, "LIMIT", SqlState::INVALID_LIMIT), (&mut limit.skip, "OFFSET", SqlState::INVALID_OFFSET)];
    for (count, clause, code) in counts {
        let Some(count) = count else { continue };
        **count = as_bigint(std::mem::take(count))?;
        if matches!(**count, Expr::Literal(ScalarValue::Int64(Some(..0)), _)) {
            return Err(to_datafusion(Error::invalid(code, format!("{clause} must not be negative"))));
        }
    }
    Ok(LogicalPlan::Limit(limit))
}

fn as_bigint(count: Expr) -> Result<Expr> {
    let nothing = DFSchema::empty();
    let is_countable = |ty: DataType| silt_syntax::numbers::is_number(&ty) || ty.is_string() || ty.is_null();
    if matches!(count, Expr::Literal(ScalarValue::Int64(_), _)) || !count.get_type(&nothing).is_ok_and(is_countable) {
        return Ok(count);
    }
    let count = cast(count, DataType::Int64);
    let is_unknown = |expr: &Expr| {
        Ok(matches!(expr, Expr::Placeholder(_) | Expr::ScalarSubquery(_) | Expr::OuterReferenceColumn(..)))
    };
    if count.exists(is_unknown)? {
        return Ok(count);
    }
    let simplifier = ExprSimplifier::new(SimplifyContext::builder().build());
    simplifier.simplify(super::strict::apply_to(simplifier.coerce(count, &nothing)?, &nothing, &TimeZone::utc())?)
}
