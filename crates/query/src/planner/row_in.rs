//! `WHERE (a, b) IN (SELECT …)`, the usual way to pick rows by a composite key. DataFusion's `IN` takes one column.
//!
//! ```text
//! (a, b) IN (q)        EXISTS (SELECT 1 FROM (q) AS r(x, y) WHERE x = a AND y = b)
//! (a, b) NOT IN (q)    NOT EXISTS (SELECT 1 FROM (q) AS r(x, y) WHERE (x = a AND y = b) IS NOT FALSE)
//! ```
//!
//! `EXISTS` is false where `IN` would be null. So this is done only under a filter's `AND`s and `OR`s, where the two
//! come to the same.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, SetExpr, Statement, TableFactor};
use itertools::Itertools;
use silt_core::{Error, Result};

use super::syntax::quoted;

/// Each field makes the tree deeper.
const MAX_FIELDS: usize = 32;

pub(super) fn respell(filter: &mut Expr) -> Result<()> {
    let (fields, rows, negated) = match filter {
        Expr::Nested(inner) => return respell(inner),
        Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
            return respell(left).and_then(|()| respell(right));
        }
        Expr::InSubquery { expr, subquery, negated } => match &mut **expr {
            Expr::Tuple(fields) if fields.len() <= MAX_FIELDS => (std::mem::take(fields), subquery, *negated),
            _ => return Ok(()),
        },
        _ => return Ok(()),
    };
    let name = |index: usize| quoted(format!("row field {index}"));
    let shape = format!(r#"SELECT 1 FROM (SELECT 1) AS "listed rows"({})"#, (0..fields.len()).map(name).join(", "));
    let broken = || Error::internal(format!("{shape} is parsed wrongly"));
    let Statement::Query(mut query) = crate::parse(&shape)? else { return Err(broken()) };
    let SetExpr::Select(select) = &mut *query.body else { return Err(broken()) };
    let TableFactor::Derived { subquery, .. } = &mut select.from[0].relation else { return Err(broken()) };
    std::mem::swap(subquery, rows);

    let both = |left, op, right| Expr::BinaryOp { left: Box::new(left), op, right: Box::new(right) };
    let equal = |(index, field)| both(Expr::Identifier(name(index)), BinaryOperator::Eq, field);
    let same = fields.into_iter().enumerate().map(equal).reduce(|left, right| both(left, BinaryOperator::And, right));
    select.selection = same.map(|same| if negated { Expr::IsNotFalse(Box::new(same)) } else { same });
    *filter = Expr::Exists { subquery: query, negated };
    Ok(())
}
