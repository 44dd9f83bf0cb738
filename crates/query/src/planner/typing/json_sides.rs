//! In `SELECT doc FROM t UNION SELECT '{}'`, the quoted literal is JSON because the other side is.

use std::sync::Arc;

use datafusion::common::{DFSchemaRef, NullEquality, Result, ScalarValue};
use datafusion::logical_expr::{Distinct, Expr, Join, JoinType, Limit, LogicalPlan, SubqueryAlias};

use super::nominal::Nominal;

/// If the node is a set operation, reads each such literal as JSON, and notes that among the types of its side.
pub(super) fn read_literals(
    node: &mut LogicalPlan,
    types: &mut [(DFSchemaRef, Vec<Option<Nominal>>)],
    read: impl Fn(&mut Expr, Nominal) -> Result<()>,
) -> Result<()> {
    let mut sides = match node {
        LogicalPlan::Union(union) => Vec::from_iter(&mut union.inputs),
        LogicalPlan::RecursiveQuery(query) => {
            let [(_, first), (_, later)] = types else { return Ok(()) };
            for (index, (first, later)) in first.iter().zip(later).enumerate() {
                if let (Some(json @ (Nominal::Json | Nominal::Jsonb)), None) = (*first, *later)
                    && let Some(literal) = literal_of_rounds(&mut query.recursive_term, index)
                {
                    read(literal, json)?;
                    *later = Some(json);
                }
            }
            return Ok(());
        }
        // These are `INTERSECT` and `EXCEPT`.
        LogicalPlan::Join(Join {
            left,
            right,
            join_type: JoinType::LeftSemi | JoinType::LeftAnti,
            null_equality: NullEquality::NullEqualsNull,
            ..
        }) => vec![left, right],
        _ => return Ok(()),
    };
    for index in 0..types.iter().map(|(_, types)| types.len()).min().unwrap_or(0) {
        let Some(json) =
            types.iter().find_map(|(_, types)| types[index].filter(|ty| matches!(ty, Nominal::Json | Nominal::Jsonb)))
        else {
            continue;
        };
        for (side, (_, types)) in sides.iter_mut().zip(&mut *types).filter(|(_, it)| it.1[index].is_none()) {
            if let Some(literal) = quoted_item(side, index) {
                read(literal, json)?;
                types[index] = Some(json);
            }
        }
    }
    Ok(())
}

/// A null or a quoted literal of a recursive term, which DataFusion has cast to the Arrow type of the first term.
fn literal_of_rounds(term: &mut Arc<LogicalPlan>, index: usize) -> Option<&mut Expr> {
    let LogicalPlan::Projection(list) = Arc::make_mut(term) else { return None };
    let mut item = &mut list.expr[index];
    while let Expr::Alias(alias) = item {
        item = &mut alias.expr;
    }
    let Expr::Cast(cast) = item else { return None };
    let value = cast.expr.as_literal()?;
    let is_text = matches!(value, ScalarValue::Utf8(_)) && cast.field.data_type().is_string();
    (value.is_null() || is_text).then_some(&mut *cast.expr)
}

fn quoted_item(side: &mut Arc<LogicalPlan>, index: usize) -> Option<&mut Expr> {
    match Arc::make_mut(side) {
        LogicalPlan::SubqueryAlias(SubqueryAlias { input, .. })
        | LogicalPlan::Limit(Limit { input, .. })
        | LogicalPlan::Distinct(Distinct::All(input)) => quoted_item(input, index),
        LogicalPlan::Projection(list) => match &mut list.expr[index] {
            Expr::Alias(item) if matches!(item.expr.as_literal(), Some(ScalarValue::Utf8(_))) => Some(&mut item.expr),
            _ => None,
        },
        _ => None,
    }
}
