//! Answers the queries of those PostgreSQL catalogs that are always empty in Silt, without planning them.

use datafusion::sql::sqlparser::ast::{Expr, GroupByExpr, JoinOperator, Select, SelectItem, TableFactor, Value};

use crate::planner::tree::names;
use crate::planner::tree::syntax::{last_name, name_of, null, quoted};

/// PostgreSQL's catalogs of things that Silt never has.
const EMPTY: [&str; 17] = [
    "pg_collation",
    "pg_depend",
    "pg_enum",
    "pg_event_trigger",
    "pg_extension",
    "pg_foreign_table",
    "pg_inherits",
    "pg_matviews",
    "pg_partitioned_table",
    "pg_policy",
    "pg_proc",
    "pg_publication",
    "pg_range",
    "pg_rewrite",
    "pg_sequence",
    "pg_statistic_ext",
    "pg_trigger",
];

/// Replaces a `SELECT` from a catalog that is always empty with one that plainly has no rows.
///
/// psql asks about triggers, policies and the like in SQL that DataFusion cannot plan, and in different words in
/// each version. The answer is known without planning it. Says whether it did.
pub(crate) fn skip_if_empty(select: &mut Select) -> bool {
    let is_empty = |factor: &TableFactor| {
        let TableFactor::Table { name, args, .. } = factor else { return false };
        if args.is_some() {
            // The options of a table's TOAST table.
            return factor.to_string().starts_with("pg_catalog.unnest(tc.reloptions)");
        }
        let schema = name.0.first().and_then(|schema| schema.as_ident()).map(name_of);
        schema.as_deref() == Some("pg_catalog") && EMPTY.contains(&&*last_name(name))
    };
    let has_no_rows = select.from.iter().any(|from| {
        from.joins.iter().fold(is_empty(&from.relation), |empty, join| match join.join_operator {
            JoinOperator::Join(_) | JoinOperator::Inner(_) => empty || is_empty(&join.relation),
            JoinOperator::Left(_) | JoinOperator::LeftOuter(_) => empty,
            _ => false,
        })
    });
    // `count(*)` has a row even then.
    let counts = |item: &SelectItem| item.to_string().to_lowercase().contains("count(");
    if !has_no_rows || select.projection.iter().any(counts) {
        return false;
    }
    for (index, item) in select.projection.iter_mut().enumerate() {
        let alias = quoted(names::of_item(item).unwrap_or(index.to_string()));
        *item = SelectItem::ExprWithAlias { expr: null(), alias };
    }
    (select.from, select.having) = (Vec::new(), None);
    select.group_by = GroupByExpr::Expressions(Vec::new(), Vec::new());
    select.selection = Some(Expr::value(Value::Boolean(false)));
    true
}

pub(crate) fn was_skipped(select: &Select) -> bool {
    select.from.is_empty() && select.selection == Some(Expr::value(Value::Boolean(false)))
}
