//! A view's definition as it is shown to a session.
//!
//! The stored text has the names that the view was made with. Its tables may have been renamed since, and the reader may
//! have another search path. So the names that would now mean something else are replaced, and keep their old selves as
//! aliases.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, Ident, Statement, TableAlias, TableFactor, VisitorMut};
use silt_core::catalog::{Catalog, View};
use silt_core::names::WrittenName;
use silt_core::{Error, RelationName, Result};
use silt_sql::print::print;
use silt_sql::walk::walk_mut;

use super::names::NameContext;
use super::regclass::visit_regclass_names;

/// The planner's parser of stored text. Any other may take a name for a keyword, and stop there.
#[derive(Clone, Copy)]
pub(crate) struct StoredParser {
    /// It is given the view's bindings, so that it can tell renamed tables from their namesakes.
    pub parse: fn(&str, &BTreeMap<WrittenName, RelationName>) -> Result<Statement>,
    /// Another text for a view that needs a primary key, since a dump adds keys last.
    pub without_keys: fn(&View, &Catalog) -> Option<String>,
}

/// As in PostgreSQL, it ends with a semicolon. `pg_dump` removes the last character without looking at it.
pub(super) fn view_definition(view: &View, context: &NameContext, parser: StoredParser) -> String {
    let completed = (parser.without_keys)(view, &context.catalog).map(|query| View { query, ..view.clone() });
    query_text(completed.as_ref().unwrap_or(view), context, parser) + ";"
}

fn query_text(view: &View, context: &NameContext, parser: StoredParser) -> String {
    let mut misleading = view.bindings();
    misleading.retain(|written, meant| context.find(written).as_ref() != Some(meant));
    let unquoted = view.query.replace('"', "").to_lowercase();
    let follows_schema = |written: &WrittenName| unquoted.contains(&format!(".{}.", written.name.to_lowercase()));
    let may_have_old_schema = view.bindings().keys().any(|written| written.schema.is_none() && follows_schema(written));
    // The parser also respells the `(t.*)` of an older view.
    if misleading.is_empty() && !may_have_old_schema && !view.query.contains(".*)") {
        return view.query.clone();
    }
    let parse = |sql: &str, bindings| match (parser.parse)(sql, &bindings)? {
        Statement::Query(query) => Ok(query),
        _ => Err(Error::internal("a view is not a query")),
    };
    let printed = parse(&view.query, view.bindings()).and_then(|mut query| {
        visit_regclass_names(&mut query, |written| misleading.get(&written).cloned());
        give_present_names(&mut query, view, misleading);
        print(query, |sql: &str| parse(sql, BTreeMap::new()))
    });
    printed.unwrap_or_else(|_| view.query.clone())
}

/// Writes the full names of the relations that these names of a view's query mean.
pub(super) fn give_present_names(query: &mut ast::Query, view: &View, misleading: BTreeMap<WrittenName, RelationName>) {
    let _ = walk_mut(query, &mut PresentNames { misleading, bindings: view.bindings(), with_clauses: Vec::new() });
}

struct PresentNames {
    misleading: BTreeMap<WrittenName, RelationName>,
    bindings: BTreeMap<WrittenName, RelationName>,
    /// One for each query that the walk is inside, outermost first.
    with_clauses: Vec<WithScope>,
}

#[derive(Default)]
struct WithScope {
    names: Vec<String>,
    /// How many of them the walk has left behind. Unless the clause is recursive, only those hide tables.
    defined: usize,
}

impl PresentNames {
    fn meaning(&self, parts: &[Ident]) -> Option<&RelationName> {
        let written = WrittenName::from_parts(&Vec::from_iter(parts.iter().map(name_of))).ok()?;
        let mut hiding = self.with_clauses.iter().flat_map(|with| with.names.iter().take(with.defined));
        let is_hidden = written.schema.is_none() && hiding.any(|name| *name == written.name);
        self.misleading.get(&written).filter(|_| !is_hidden)
    }

    /// Whether a qualifier would no longer find its table. It may have a schema that `FROM` leaves out.
    fn is_stale(&self, qualifier: &[Ident]) -> bool {
        let Ok(written) = WrittenName::from_parts(&Vec::from_iter(qualifier.iter().map(name_of))) else { return false };
        let bare = self.bindings.get(&WrittenName { schema: None, name: written.name.clone() });
        self.meaning(qualifier).is_some()
            || !self.bindings.contains_key(&written) && bare.is_some_and(|meant| WrittenName::from(meant) != written)
    }
}

impl VisitorMut for PresentNames {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        let scope = query.with.as_ref().map(|with| WithScope {
            names: with.cte_tables.iter().map(|cte| name_of(&cte.alias.name)).collect(),
            defined: if with.recursive { with.cte_tables.len() } else { 0 },
        });
        self.with_clauses.push(scope.unwrap_or_default());
        ControlFlow::Continue(())
    }

    /// The first queries that are visited inside another are those of its `WITH` clause, in order.
    fn post_visit_query(&mut self, _: &mut ast::Query) -> ControlFlow<()> {
        self.with_clauses.pop();
        if let Some(outer) = self.with_clauses.last_mut() {
            outer.defined += 1;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, alias, args: None, .. } = factor
            && let parts = Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident().cloned()))
            && let Some((meant, old)) = self.meaning(&parts).zip(parts.last())
        {
            *name = Vec::from([meant.schema(), meant.name()].map(|part| Ident::with_quote('"', part))).into();
            if name_of(old) != meant.name() {
                alias.get_or_insert_with(|| TableAlias {
                    explicit: true,
                    name: old.clone(),
                    columns: vec![],
                    at: None,
                });
            }
        }
        ControlFlow::Continue(())
    }

    /// A column that was written with its table's schema loses that schema.
    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::CompoundIdentifier(path) = expr
            && path.len() > 2
            && self.is_stale(&path[..path.len() - 1])
        {
            path.drain(..path.len() - 2);
        }
        ControlFlow::Continue(())
    }

    /// So does a wildcard.
    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        for item in &mut select.projection {
            if let ast::SelectItem::QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(table), _) = item
                && let parts = Vec::from_iter(table.0.iter().filter_map(|part| part.as_ident().cloned()))
                && self.is_stale(&parts)
            {
                table.0.drain(..parts.len() - 1);
            }
        }
        ControlFlow::Continue(())
    }
}

fn name_of(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}
