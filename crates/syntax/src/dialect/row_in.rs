//! `(a, b) IN (SELECT …)`, the usual way to pick rows by a composite key. DataFusion's `IN` takes one column.
//!
//! ```text
//! (a, b) IN (q)        EXISTS (SELECT 1 FROM (q) AS r(x, y) WHERE x = a AND y = b)
//! (a, b) NOT IN (q)    NOT EXISTS (SELECT 1 FROM (q) AS r(x, y) WHERE (x = a AND y = b) IS NOT FALSE)
//! ```
//!
//! `EXISTS` is false where `IN` would be null. So this is done only under a filter's `AND`s and `OR`s, where the two
//! come to the same. Anywhere else a slower form keeps the null:
//!
//! ```text
//! (a, b) IN (q)        true IN (SELECT x = a AND y = b FROM (q) AS r(x, y) WHERE (x = a AND y = b) IS NOT FALSE)
//! ```

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Function, Query, SelectItem, SetExpr, Value};
use silt_core::{Error, Result};
use silt_sql::functions::lists::LISTS;
use silt_sql::walk::walk_expressions;

use super::rows::{MAX_COMPARED_FIELDS, fields_of};
use crate::tree::names;
use crate::tree::parse::too_complex;
use crate::tree::syntax::{
    MAX_COPIED_BYTES, binary, derived, is_volatile, last_name, number, quoted, select_from, take,
};

/// The alias of the subquery. It must have just the columns that the row has.
pub(super) const LISTED_ROWS: &str = "listed rows";

pub fn respell(filter: &mut Expr) -> Result<()> {
    match filter {
        Expr::Nested(inner) => respell(inner)?,
        Expr::BinaryOp { left, op: BinaryOperator::And | BinaryOperator::Or, right } => {
            respell(left).and_then(|()| respell(right))?;
        }
        Expr::InSubquery { expr, subquery, negated } => {
            let Some((same, width)) = take_comparison(expr) else { return Ok(()) };
            let condition = if *negated { Expr::IsNotFalse(same.into()) } else { same };
            *filter = Expr::Exists { subquery: matches(number(1), subquery, width, condition)?, negated: *negated };
        }
        _ => {}
    }
    Ok(())
}

/// The same for an expression whose null may show.
pub(crate) fn respell_value(value: &mut Expr) -> Result<()> {
    let Expr::InSubquery { expr, subquery, .. } = value else { return Ok(()) };
    // A stored view may compare the row with a column of rows, which DataFusion does by itself.
    let items = subquery.body.as_select().map(|select| &select.projection[..]);
    if matches!(items, Some([item]) if names::of_item(item).is_some()) && fields_of(expr).is_some_and(|it| it.len() > 1)
    {
        return Ok(());
    }
    let Some((same, width)) = take_comparison(expr) else { return Ok(()) };
    if is_volatile(&same) || has_aggregate(&same) {
        return Err(Error::unsupported("a row before this IN cannot have a random value, an aggregate or a window"));
    }
    if same.to_string().len() > MAX_COPIED_BYTES {
        return Err(too_complex());
    }
    *subquery = matches(same.clone(), subquery, width, Expr::IsNotFalse(same.into()))?;
    **expr = Expr::value(Value::Boolean(true));
    Ok(())
}

/// In the subquery, such a call would be taken for the subquery's own. It would then fail in `WHERE` with a puzzling message.
fn has_aggregate(value: &Expr) -> bool {
    let found = walk_expressions(value, |expr| match expr {
        Expr::Function(call) if is_aggregate(call) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

/// Whether it calls an aggregate or a window function.
pub fn is_aggregate(call: &Function) -> bool {
    names_aggregate(&last_name(&call.name))
}

pub fn names_aggregate(name: &str) -> bool {
    let mut entries = LISTS.families.iter().filter(|list| list.family == "aggregates").flat_map(|list| &list.entries);
    // Those that build JSON are listed with its other functions.
    entries.any(|entry| entry.names.contains(&name)) || (name.starts_with("json") && name.ends_with("_agg"))
}

fn field_name(index: usize) -> String {
    format!("row field {index}")
}

/// If this is a row that is written out: the test that a listed row equals it, and the number of its fields.
fn take_comparison(row: &mut Expr) -> Option<(Expr, usize)> {
    let fields = fields_of(row).filter(|fields| fields.len() <= MAX_COMPARED_FIELDS)?;
    let width = fields.len();
    let equal = |(index, field)| binary(Expr::Identifier(quoted(field_name(index))), BinaryOperator::Eq, take(field));
    let same = fields.into_iter().enumerate().map(equal).reduce(|left, right| binary(left, BinaryOperator::And, right));
    Some((same?, width))
}

fn matches(item: Expr, rows: &Query, width: usize, condition: Expr) -> Result<Box<Query>> {
    let listed = derived(rows.clone().into(), LISTED_ROWS, (0..width).map(field_name).map(quoted));
    let mut query = select_from(vec![SelectItem::UnnamedExpr(item)], listed)?;
    if let SetExpr::Select(select) = &mut *query.body {
        select.selection = Some(condition);
    }
    Ok(query)
}
