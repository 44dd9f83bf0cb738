//! An alias for a whole join hides the tables in it, just as a subquery does:
//!
//! ```text
//! (a JOIN b ON …) AS j        (SELECT * FROM a JOIN b ON …) AS j
//! ```

use datafusion::sql::sqlparser::ast::{SelectItem, SetExpr, TableFactor, TableWithJoins};
use silt_core::Result;

use crate::tree::syntax::select_of;

pub(super) fn respell(factor: &mut TableFactor) -> Result<()> {
    let TableFactor::NestedJoin { table_with_joins: join, alias: alias @ Some(_) } = factor else { return Ok(()) };
    let mut subquery = select_of(vec![SelectItem::Wildcard(Default::default())])?;
    if let SetExpr::Select(select) = &mut *subquery.body {
        select.from.push((**join).clone());
    }
    *factor = TableFactor::Derived { lateral: may_be_lateral(join), subquery, alias: alias.take(), sample: None };
    Ok(())
}

/// Whether one of its items may refer to those before the join.
fn may_be_lateral(join: &TableWithJoins) -> bool {
    [&join.relation].into_iter().chain(join.joins.iter().map(|join| &join.relation)).any(|item| match item {
        TableFactor::Table { args, .. } => args.is_some(),
        TableFactor::Derived { lateral, .. } => *lateral,
        TableFactor::NestedJoin { table_with_joins, .. } => may_be_lateral(table_with_joins),
        _ => true,
    })
}
