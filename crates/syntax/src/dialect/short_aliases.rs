//! An alias that renames only the first few columns, as in `FROM t AS s (a)`. DataFusion wants a name for each, so the others
//! are listed under the names that they have.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Query, TableAlias, TableAliasColumnDef, TableFactor, VisitorMut};
use silt_sql::walk::walk_mut;

use super::row_in::LISTED_ROWS;
use crate::tree::columns::{NameLookup, VisibleColumns};
use crate::tree::names::repeated;
use crate::tree::syntax::{name_of, quoted};

/// An alias is left as it is if its table's columns cannot be listed.
pub fn complete(query: &mut Query, is_view: bool, relations: &dyn NameLookup) {
    let _ = walk_mut(query, &mut AliasCompleter { columns: VisibleColumns::new(relations), is_view });
}

struct AliasCompleter<'a> {
    columns: VisibleColumns<'a>,
    /// A stored view may have a row before an `IN` whose subquery has more columns, and must stay usable.
    is_view: bool,
}

impl VisitorMut for AliasCompleter<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<()> {
        if self.columns.enter(query).is_err() {
            return ControlFlow::Break(());
        }
        let tables = query.with.iter_mut().flat_map(|with| &mut with.cte_tables);
        for (table, names) in tables.zip(self.columns.of_innermost_with()) {
            add_missing(&mut table.alias, names.iter().cloned());
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<()> {
        self.columns.leave();
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if alias_of(factor)
            .is_some_and(|alias| !alias.columns.is_empty() && (self.is_view || alias.name.value != LISTED_ROWS))
            && let Ok(columns) = self.columns.of_factor(factor)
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
