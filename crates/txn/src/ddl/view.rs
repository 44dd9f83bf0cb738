//! Views are kept as SQL, and planned again by each query. PostgreSQL binds one to its columns when it is created.
//! To behave the same, a view's text is rewritten when a table under it gains or renames a column:
//!
//! ```text
//! SELECT * FROM t      after RENAME a TO b and ADD c      SELECT * FROM (SELECT "id", "b" AS "a" FROM t) AS t
//! ```
//!
//! The names of its tables need no rewriting, because the [`View`] records what each of them means.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, CreateTableOptions, Expr, SelectItem, SetExpr, TableAlias, TableFactor, VisitorMut,
};
use itertools::Itertools;
use silt_core::access::Privileges;
use silt_core::catalog::{Catalog, Table, View};
use silt_core::error::SqlState;
use silt_core::names::WrittenName;
use silt_core::{Error, ErrorKind, RelationName, Result};
use silt_log::Ddl;
use silt_query::{QueryDescription, ResultColumn};
use silt_sql::walk::{walk_expressions, walk_mut};

use super::{Defined, temporary};
use crate::values::literal::{self, Bindings};
use crate::values::stored;
use crate::values::syntax::{self, quoted, refuse};
use crate::workspace::Workspace;

pub(super) async fn create_view(
    workspace: &mut Workspace,
    create: &ast::CreateView,
    bindings: &Bindings,
) -> Result<Defined> {
    refuse(create.materialized, "a materialized view")?;
    refuse(create.if_not_exists || create.options != CreateTableOptions::None, "this CREATE VIEW")?;
    refuse(!literal::parameters_in(&create.query).is_empty(), "a parameter in a view")?;
    let mut query = (*create.query).clone();
    let described = describe_view(workspace, query.clone(), bindings).await?;
    let catalog = workspace.catalog().await?;
    for used in described.relations.values() {
        // Queries of the view check only the privileges on the tables themselves.
        catalog.access.check_schema(workspace.role(), used.schema(), Privileges::USAGE)?;
    }
    let reads_temporary = described.relations.values().any(RelationName::is_temporary);
    let name = temporary::place(workspace, &create.name, create.temporary || reads_temporary, bindings).await?;
    if !create.columns.is_empty() {
        if create.columns.len() > described.columns.len() {
            return Err(syntax::syntax_error("CREATE VIEW has more column names than columns"));
        }
        let given = create.columns.iter().map(|column| syntax::name(&column.name));
        let names = given.chain(described.columns[create.columns.len()..].iter().map(|column| column.name.clone()));
        let columns = names.map(|name| ast::TableAliasColumnDef { name: quoted(&name), data_type: None }).collect();
        let relation = derived(query, TableAlias { columns, ..syntax::alias(name.name()) });
        query = syntax::select_all(ast::TableWithJoins { relation, joins: Vec::new() });
    }
    let columns = describe_view(workspace, query.clone(), bindings).await?.columns;
    if create.or_replace {
        check_replacement(workspace, &name, &columns, bindings).await?;
    }
    if let Some(column) = columns.iter().map(|column| &column.name).duplicates().next() {
        return Err(Error::invalid(
            SqlState::DUPLICATE_COLUMN,
            format!("view \"{name}\" has two columns named \"{column}\""),
        ));
    }
    let notice = (reads_temporary && !create.temporary).then(|| format!("view \"{name}\" will be a temporary view"));
    let view = stored::view(query, described.relations)?;
    workspace.push_ddl(Ddl::CreateView { name, view, or_replace: create.or_replace }).await?;
    Ok(Defined::noting("CREATE VIEW", notice))
}

/// `(query) AS alias`.
fn derived(query: ast::Query, alias: TableAlias) -> TableFactor {
    TableFactor::Derived { lateral: false, subquery: query.into(), alias: Some(alias), sample: None }
}

/// Other views may use the old columns, so a replacement can only add more at the end.
async fn check_replacement(
    workspace: &mut Workspace,
    name: &RelationName,
    columns: &[ResultColumn],
    bindings: &Bindings,
) -> Result<()> {
    if workspace.catalog().await?.view_named(name).is_none() {
        return Ok(());
    }
    let old = match columns_of(workspace, name, bindings).await {
        // Replacing it is the way to mend it.
        Err(Error { kind: ErrorKind::Invalid(_), .. }) => return Ok(()),
        columns => columns?,
    };
    let is_kept =
        |at: usize| columns.get(at).is_some_and(|new| new.name == old[at].name && new.ty.oid() == old[at].ty.oid());
    (0..old.len()).find(|&at| !is_kept(at)).map_or(Ok(()), |at| {
        let message = format!("view \"{name}\" must keep the name, type and place of column \"{}\"", old[at].name);
        Err(Error::invalid(SqlState::INVALID_TABLE_DEFINITION, message))
    })
}

async fn describe_view(workspace: &mut Workspace, query: ast::Query, bindings: &Bindings) -> Result<QueryDescription> {
    let scope = workspace.scope_to_describe(&query, bindings).await?;
    workspace.resources().engine.describe(bindings.query(query, &scope)).await
}

/// The columns of a view that is in the transaction's catalog.
pub(super) async fn columns_of(
    workspace: &mut Workspace,
    name: &RelationName,
    bindings: &Bindings,
) -> Result<Vec<ResultColumn>> {
    Ok(describe_view(workspace, syntax::select_all(syntax::from(name, "view")), bindings).await?.columns)
}

/// The names of a view's columns, or `None` if it no longer makes sense.
async fn column_names(
    workspace: &mut Workspace,
    name: &RelationName,
    bindings: &Bindings,
) -> Result<Option<Vec<String>>> {
    match columns_of(workspace, name, bindings).await {
        Ok(columns) => Ok(Some(columns.into_iter().map(|column| column.name).collect())),
        Err(Error { kind: ErrorKind::Invalid(_), .. }) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Adds an `ALTER` of a table, and makes its views give the columns that they gave before, or fails.
pub(super) async fn alter_under_views(
    workspace: &mut Workspace,
    alter: Ddl,
    before: &Table,
    bindings: &Bindings,
) -> Result<bool> {
    let catalog = workspace.catalog().await?;
    let users = catalog.views().filter(|(_, view)| view.depends_on.contains(&before.name));
    let users = users.map(|(name, _)| name.clone()).collect_vec();
    let mut views = Vec::new();
    // A view can only be planned once those under it have been rewritten.
    for name in users_first(users, &catalog).into_iter().rev() {
        let bindings = &bindings.able_to_name(&name);
        views.extend(column_names(workspace, &name, bindings).await?.map(|columns| (name, columns)));
    }
    let has_effect = workspace.push_ddl(alter).await?;
    let after = workspace.catalog().await?.tables[&before.id].clone();
    for (name, columns) in views {
        let bindings = &bindings.able_to_name(&name);
        if column_names(workspace, &name, bindings).await?.as_ref() == Some(&columns) {
            continue;
        }
        let owner = catalog.access.relation(&name).owner;
        let view = catalog.view_named(&name).expect("it was found in this catalog");
        // The rewritten table goes by an alias, so a column's schema could no longer tell it from a namesake.
        let bound_names = view.bindings();
        let spellings = bound_names
            .iter()
            .filter(|(_, meant)| **meant == before.name)
            .map(|(written, _)| &written.name)
            .collect_vec();
        if bound_names.iter().any(|(written, meant)| *meant != before.name && spellings.contains(&&written.name))
            && has_column_with_schema(view)?
        {
            return Err(in_the_way(&name, &before.name));
        }
        let mut query = stored::query_of(view)?;
        let mut as_created = AsCreated { before, after: &after, bound_names };
        if let ControlFlow::Break(error) = walk_mut(&mut query, &mut as_created) {
            return Err(error);
        }
        let view = stored::view(query, as_created.bound_names)?;
        workspace.push_ddl(Ddl::RewriteView { name: name.clone(), view, owner }).await?;
        if column_names(workspace, &name, bindings).await? != Some(columns) {
            return Err(in_the_way(&name, &before.name));
        }
    }
    Ok(has_effect)
}

fn has_column_with_schema(view: &View) -> Result<bool> {
    let found = walk_expressions(&stored::query_of(view)?, |expr| match expr {
        Expr::CompoundIdentifier(path) if path.len() > 2 => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    Ok(found.is_break())
}

fn in_the_way(view: &RelationName, table: &RelationName) -> Error {
    let message = format!("cannot alter \"{table}\" in this way, because view \"{view}\" depends on it");
    Error::invalid(SqlState::DEPENDENT_OBJECTS, message)
}

/// Shows a table to a query with the columns that it had, as far as they still exist.
struct AsCreated<'a> {
    before: &'a Table,
    after: &'a Table,
    bound_names: BTreeMap<WrittenName, RelationName>,
}

impl AsCreated<'_> {
    /// The alias by which a rewritten table is recognised, so that rewrites do not pile up.
    const MARK: &'static str = "as altered";

    /// The name that the view has for the table, and its alias, if this is the table.
    fn alias_in<'a>(&self, factor: &'a TableFactor) -> Option<(&'a ast::ObjectName, Option<&'a TableAlias>)> {
        match factor {
            TableFactor::Table { name, alias, .. }
                if syntax::written(name).is_ok_and(|name| self.bound_names.get(&name) == Some(&self.before.name)) =>
            {
                Some((name, alias.as_ref()))
            }
            _ => None,
        }
    }

    fn is_marked(&self, factor: &TableFactor) -> bool {
        self.alias_in(factor).and_then(|(_, alias)| alias).is_some_and(|alias| alias.name.value == Self::MARK)
    }

    fn rewrite(&self, factor: &mut TableFactor) -> Result<()> {
        if let Some((table, alias)) = self.alias_in(factor).filter(|_| !self.is_marked(factor)) {
            let mut columns =
                syntax::select_all(silt_query::table_named(table.clone(), Some(syntax::alias(Self::MARK))));
            let item =
                |name: &str| SelectItem::ExprWithAlias { expr: Expr::Identifier(quoted(name)), alias: quoted(name) };
            syntax::select_of(&mut columns).projection =
                self.before.schema.visible_columns().iter().map(|column| item(&column.name)).collect();
            let bare = syntax::alias(&syntax::written(table)?.name);
            *factor = derived(columns, alias.cloned().unwrap_or(bare));
        }
        if let TableFactor::Derived { subquery, .. } = factor
            && let SetExpr::Select(select) = &mut *subquery.body
            && select.from.first().is_some_and(|from| self.is_marked(&from.relation))
        {
            select.projection.retain_mut(|item| {
                let SelectItem::ExprWithAlias { expr: Expr::Identifier(name), .. } = item else { return true };
                let column =
                    self.before.schema.column_named(&name.value).and_then(|old| self.after.schema.column(old.id));
                column.map(|column| *name = quoted(&column.name)).is_some()
            });
        }
        Ok(())
    }
}

impl VisitorMut for AsCreated<'_> {
    type Break = Error;

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.rewrite(factor).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }
}

/// Puts each view before those that it uses, so that one `DROP VIEW` may name a view and the views over it.
pub(super) fn users_first(mut names: Vec<RelationName>, catalog: &Catalog) -> Vec<RelationName> {
    let uses = |user: &RelationName, used: &RelationName| {
        catalog.view_named(user).is_some_and(|view| view.depends_on.contains(used))
    };
    let mut ordered = Vec::new();
    while let Some(unused) = names.iter().position(|name| !names.iter().any(|user| uses(user, name))) {
        ordered.push(names.remove(unused));
    }
    ordered.into_iter().chain(names).unique().collect()
}
