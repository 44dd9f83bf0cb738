//! Refuses a parameter with no declared type that is joined to bytes in one place, and to something else in another.
//!
//! Each place reads it as a quoted literal of its own, and PostgreSQL gives it the type of the first.

use std::ops::ControlFlow;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Operator};
use datafusion::sql::sqlparser::ast;
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_sql::error::from_datafusion;
use silt_sql::plan_walk::{Walk, WalkPlan};
use silt_sql::types::Parameter;
use silt_sql::walk::walk_expressions;

use super::checks::allow;
use super::parameter_places::index_of;

/// The index and the value of each open parameter that is an operand of `||` more than once.
pub(super) fn joined_twice<'a>(query: &ast::Query, parameters: &'a [Parameter]) -> Vec<(usize, &'a [u8])> {
    let mut joined = Vec::new();
    if parameters.iter().any(Parameter::is_open) {
        let _ = walk_expressions(query, |expr| {
            if let ast::Expr::BinaryOp { left, op: ast::BinaryOperator::StringConcat, right } = expr {
                joined.extend([left, right].into_iter().filter_map(|operand| index_of(operand)));
            }
            ControlFlow::<()>::Continue(())
        });
    }
    let with_value = |index: usize| Some((index, parameters.get(index).filter(|it| it.is_open())?.bytes.as_deref()?));
    joined.into_iter().duplicates().filter_map(with_value).collect()
}

/// In the plan, those parameters are known only by their values.
pub(super) fn check(plan: &LogicalPlan, joined_twice: &[(usize, &[u8])]) -> Result<()> {
    if joined_twice.is_empty() {
        return Ok(());
    }
    allow::check(plan)?;
    let mut places = Vec::new();
    let walked = plan.apply_throughout(|node| {
        let schema = merge_schema(&node.inputs());
        let mut note = |value: &Expr, other: &Expr| {
            let Some(Some(text)) = value.as_literal().and_then(|it| it.try_as_str()) else { return };
            let found = joined_twice.iter().find(|(_, value)| *value == text.as_bytes());
            places.extend(found.map(|&(index, _)| (index, matches!(other.get_type(&schema), Ok(DataType::Binary)))));
        };
        node.apply_exprs(|root| {
            root.apply(|expr| {
                let (left, right) = match expr {
                    Expr::BinaryExpr(it) if it.op == Operator::StringConcat => (&*it.left, &*it.right),
                    Expr::ScalarFunction(call) if let ("||", [left, right]) = (call.name(), &call.args[..]) => {
                        (left, right)
                    }
                    _ => return Ok(TreeNodeRecursion::Continue),
                };
                note(left, right);
                note(right, left);
                Ok(TreeNodeRecursion::Continue)
            })
        })
    });
    walked.map_err(from_datafusion)?;
    let Some(index) = places.into_iter().unique().map(|(index, _)| index).duplicates().next() else { return Ok(()) };
    let message =
        format!("inconsistent types deduced for parameter ${}: it is joined to bytes and to a text", index + 1);
    Err(Error::invalid(SqlState::AMBIGUOUS_PARAMETER, message).with_hint("Use two parameters."))
}
