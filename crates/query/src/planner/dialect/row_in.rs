//! `WHERE (a, b) IN (SELECT …)`, the usual way to pick rows by a composite key. DataFusion's `IN` takes one column.
//!
//! ```text
//! (a, b) IN (q)        EXISTS (SELECT 1 FROM (q) AS r(x, y) WHERE x = a AND y = b)
//! (a, b) NOT IN (q)    NOT EXISTS (SELECT 1 FROM (q) AS r(x, y) WHERE (x = a AND y = b) IS NOT FALSE)
//! ```
//!
//! `EXISTS` is false where `IN` would be null. So this is done only under a filter's `AND`s and `OR`s, where the two
//! come to the same.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, SelectItem, SetExpr};
use itertools::Itertools;
use silt_core::Result;

use super::rows::{MAX_COMPARED_FIELDS, fields_of};
use crate::planner::tree::syntax::{binary, derived, number, quoted, select_from, take};

pub(crate) fn respell(filter: &mut Expr) -> Result<()> {
    let (fields, rows, negated) = match filter {
        Expr::Nested(inner) => return respell(inner),
        Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
            return respell(left).and_then(|()| respell(right));
        }
        Expr::InSubquery { expr, subquery, negated } => match fields_of(expr) {
            Some(fields) if (1..=MAX_COMPARED_FIELDS).contains(&fields.len()) => {
                (fields.into_iter().map(take).collect_vec(), subquery.clone(), *negated)
            }
            _ => return Ok(()),
        },
        _ => return Ok(()),
    };
    let name = |index: usize| quoted(format!("row field {index}"));
    let listed = derived(rows, "listed rows", (0..fields.len()).map(name));
    let mut query = select_from(vec![SelectItem::UnnamedExpr(number(1))], listed)?;

    let equal = |(index, field)| binary(Expr::Identifier(name(index)), BinaryOperator::Eq, field);
    let same = fields.into_iter().enumerate().map(equal).reduce(|left, right| binary(left, BinaryOperator::And, right));
    if let SetExpr::Select(select) = &mut *query.body {
        select.selection = same.map(|same| if negated { Expr::IsNotFalse(Box::new(same)) } else { same });
    }
    *filter = Expr::Exists { subquery: query, negated };
    Ok(())
}
