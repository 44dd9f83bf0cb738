//! An alias that renames only the first few columns, as in `FROM t AS s (a)`. DataFusion wants a name for each, so the others
//! are listed under the names that they have.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Query, TableAlias, TableAliasColumnDef, TableFactor, VisitorMut};
use silt_sql::walk::walk_mut;

use crate::planner::tree::columns::{NameLookup, VisibleColumns};
use crate::planner::tree::names::repeated;
use crate::planner::tree::syntax::{name_of, quoted};

/// An alias is left as it is if its table's columns cannot be listed.
pub(crate) fn complete(query: &mut Query, relations: &dyn NameLookup) {
    let _ = walk_mut(query, &mut AliasCompleter(VisibleColumns::new(relations)));
}

struct AliasCompleter<'a>(VisibleColumns<'a>);

impl VisitorMut for AliasCompleter<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if self.0.enter(query).is_err() {
            return ControlFlow::Break(());
        }
        let tables = query.with.iter_mut().flat_map(|with| &mut with.cte_tables);
        for (table, names) in tables.zip(self.0.of_innermost_with()) {
            add_missing(&mut table.alias, names.iter().cloned());
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.0.leave();
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if alias_of(factor).is_some_and(|alias| !alias.columns.is_empty())
            && let Ok(columns) = self.0.of_factor(factor)
            && let Some(alias) = alias_of(factor)
        {
            add_missing(alias, columns.into_iter().map(|column| column.name));
        }
        ControlFlow::Continue(())
    }
}

fn alias_of(factor: &mut TableFactor) -> Option<&mut TableAlias> {
    match factor {
        TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. } => alias.as_mut(),
        _ => None,
    }
}

fn add_missing(alias: &mut TableAlias, names: impl Iterator<Item = String>) {
    if !alias.columns.is_empty() {
        let given = Vec::from_iter(alias.columns.iter().map(|column| name_of(&column.name)));
        for (index, name) in names.enumerate().skip(given.len()) {
            let name = quoted(if given.contains(&name) { repeated(&name, index) } else { name });
            alias.columns.push(TableAliasColumnDef { name, data_type: None });
        }
    }
}
