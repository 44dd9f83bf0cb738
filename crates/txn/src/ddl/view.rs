//! Views are kept as SQL, and planned again by each query. PostgreSQL binds one to its columns when it is created.
//! To behave the same, a view's text is rewritten when a table under it is renamed, or gains or renames a column:
//!
//! ```text
//! SELECT * FROM t      after RENAME a TO b and ADD c      SELECT * FROM (SELECT "id", "b" AS "a" FROM t) AS t
//! ```

use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{
    self, CreateTableOptions, Expr, SelectItem, SetExpr, TableAlias, TableFactor, VisitorMut,
};
use itertools::Itertools;
use silt_core::catalog::{Catalog, Relation, Table, View};
use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, Result};
use silt_log::{Alteration, Ddl};
use silt_query::{QueryDescription, ResultColumn};
use silt_sql::walk::walk_mut;

use crate::values::literal::{self, Bindings};
use crate::values::syntax::{self, quoted, refuse};
use crate::workspace::Workspace;

pub(super) async fn create_view(
    workspace: &mut Workspace,
    create: &ast::CreateView,
    bindings: &Bindings,
) -> Result<Ddl> {
    let name = syntax::relation(&create.name)?;
    refuse(create.materialized, "a materialized view")?;
    refuse(create.temporary, "a temporary view")?;
    refuse(create.if_not_exists || create.options != CreateTableOptions::None, "this CREATE VIEW")?;
    refuse(!literal::parameters_in(&create.query).is_empty(), "a parameter in a view")?;
    let mut query = syntax::to_sql(create.query.clone());
    let described = describe_view(workspace, &query, bindings).await?;
    if !create.columns.is_empty() {
        if create.columns.len() > described.columns.len() {
            return Err(syntax::syntax_error("CREATE VIEW has more column names than columns"));
        }
        let given = create.columns.iter().map(|column| syntax::name(&column.name));
        let names: Vec<_> =
            given.chain(described.columns[create.columns.len()..].iter().map(|column| column.name.clone())).collect();
        query = format!(
            "SELECT * FROM ({query}) AS {}({})",
            quoted(&name),
            names.iter().map(|name| quoted(name)).join(", ")
        );
    }
    let columns = describe_view(workspace, &query, bindings).await?.columns;
    if create.or_replace {
        check_replacement(workspace, &name, &columns, bindings).await?;
    }
    if let Some(column) = columns.iter().map(|column| &column.name).duplicates().next() {
        return Err(Error::invalid(
            SqlState::DUPLICATE_COLUMN,
            format!("view \"{name}\" has two columns named \"{column}\""),
        ));
    }
    let view = View { query, depends_on: described.relations.into_iter().collect() };
    Ok(Ddl::CreateView { name, view, or_replace: create.or_replace })
}

/// Other views may use the old columns, so a replacement can only add more at the end.
async fn check_replacement(
    workspace: &mut Workspace,
    name: &str,
    columns: &[ResultColumn],
    bindings: &Bindings,
) -> Result<()> {
    let Some(Relation::View(view)) = workspace.catalog().await?.names.get(name).cloned() else { return Ok(()) };
    let old = match describe_view(workspace, &view.query, bindings).await {
        // Replacing it is the way to mend it.
        Err(Error { kind: ErrorKind::Invalid(_), .. }) => return Ok(()),
        described => described?.columns,
    };
    let is_kept =
        |at: usize| columns.get(at).is_some_and(|new| new.name == old[at].name && new.ty.oid() == old[at].ty.oid());
    (0..old.len()).find(|&at| !is_kept(at)).map_or(Ok(()), |at| {
        let message = format!("view \"{name}\" must keep the name, type and place of column \"{}\"", old[at].name);
        Err(Error::invalid(SqlState::INVALID_TABLE_DEFINITION, message))
    })
}

async fn describe_view(workspace: &mut Workspace, query: &str, bindings: &Bindings) -> Result<QueryDescription> {
    let query = syntax::query(query)?;
    let scope = workspace.scope_of(&query).await?;
    workspace.resources().engine.describe(bindings.query(query, &scope)).await
}

/// The names of a view's columns, or why it no longer makes sense.
async fn view_columns(
    workspace: &mut Workspace,
    query: &str,
    bindings: &Bindings,
) -> Result<Result<Vec<String>, String>> {
    match describe_view(workspace, query, bindings).await {
        Ok(described) => Ok(Ok(described.columns.into_iter().map(|column| column.name).collect())),
        Err(Error { kind: ErrorKind::Invalid(_), message }) => Ok(Err(message)),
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
    let mut views = Vec::new();
    for (name, relation) in &workspace.catalog().await?.names {
        if let Relation::View(view) = relation
            && view.depends_on.contains(&before.name)
            && let Ok(columns) = view_columns(workspace, &view.query, bindings).await?
        {
            views.push((name.clone(), view.clone(), Ok(columns)));
        }
    }
    // The log renames nothing that a view uses, so those that are about to follow the table let go of it first.
    let renames = matches!(&alter, Ddl::AlterTable { alterations, .. }
            if alterations.iter().any(|alteration| matches!(alteration, Alteration::RenameTable { .. })));
    for (name, view, _) in views.iter().filter(|_| renames) {
        let view = View { query: view.query.clone(), depends_on: Default::default() };
        rewrite_view(workspace, name, view).await?;
    }
    let has_effect = workspace.push_ddl(alter).await?;
    let after = workspace.catalog().await?.tables[&before.id].clone();
    let (old_name, before) = (&before.name, &Table { name: after.name.clone(), ..before.clone() });
    for (name, mut view, columns) in views {
        // Names are about to be printed into SQL that runs with the view's rights, and the parser's printer does not always
        // escape a quote. So another role must not be able to put one there.
        let has_quote = |table: &Table| table.schema.columns.iter().any(|column| column.name.contains('"'));
        let has_quote = has_quote(before) || has_quote(&after) || old_name.contains('"') || after.name.contains('"');
        let access = workspace.catalog().await?.access.clone();
        if has_quote && !access.has_rights_of(workspace.role(), access.relation(&name).owner) {
            return Err(in_the_way(&name, old_name));
        }
        if renames {
            view = Arc::new(renamed(&name, &view, old_name, &after.name)?);
            rewrite_view(workspace, &name, View::clone(&view)).await?;
        }
        if view_columns(workspace, &view.query, bindings).await? == columns {
            continue;
        }
        let mut query = syntax::query(&view.query)?;
        if let ControlFlow::Break(error) = walk_mut(&mut query, &mut AsCreated { before, after: &after }) {
            return Err(error);
        }
        let view = View { query: query.to_string(), depends_on: view.depends_on.clone() };
        if view_columns(workspace, &view.query, bindings).await? != columns {
            return Err(in_the_way(&name, old_name));
        }
        rewrite_view(workspace, &name, view).await?;
    }
    Ok(has_effect)
}

async fn rewrite_view(workspace: &mut Workspace, name: &str, view: View) -> Result<()> {
    let owner = workspace.catalog().await?.access.relation(name).owner;
    workspace.push_ddl(Ddl::RewriteView { name: name.to_owned(), view, owner }).await.map(drop)
}

fn in_the_way(view: &str, table: &str) -> Error {
    let message = format!("cannot alter \"{table}\" in this way, because view \"{view}\" depends on it");
    Error::invalid(SqlState::DEPENDENT_OBJECTS, message)
}

fn renamed(name: &str, view: &View, from: &str, to: &str) -> Result<View> {
    let mut query = syntax::query(&view.query)?;
    if walk_mut(&mut query, &mut Renamed { from, to }).is_break() {
        return Err(in_the_way(name, from));
    }
    let depends_on = view.depends_on.iter().map(|used| if used == from { to } else { used }.to_owned()).collect();
    Ok(View { query: query.to_string(), depends_on })
}

/// Makes a query follow a table to its new name. The old one stays, as an alias.
struct Renamed<'a> {
    from: &'a str,
    to: &'a str,
}

impl VisitorMut for Renamed<'_> {
    type Break = ();

    /// Gives up if the name could mean a `WITH` query instead.
    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        let mut named = query.with.iter().flat_map(|with| &with.cte_tables).map(|cte| syntax::name(&cte.alias.name));
        if named.any(|name| name == self.from || name == self.to) {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Table { name, alias, args: None, .. } = factor
            && syntax::relation(name).is_ok_and(|name| name == self.from)
        {
            *name = vec![quoted(self.to)].into();
            alias.get_or_insert_with(|| TableAlias {
                explicit: true,
                name: quoted(self.from),
                columns: vec![],
                at: None,
            });
        }
        ControlFlow::Continue(())
    }
}

/// Shows a table to a query with the columns that it had, as far as they still exist.
struct AsCreated<'a> {
    before: &'a Table,
    after: &'a Table,
}

impl AsCreated<'_> {
    /// The alias by which a rewritten table is recognised, so that rewrites do not pile up.
    const MARK: &'static str = "as altered";

    /// The table's alias, if this is the table.
    fn alias_in<'a>(&self, factor: &'a TableFactor) -> Option<Option<&'a TableAlias>> {
        match factor {
            TableFactor::Table { name, alias, .. }
                if syntax::relation(name).is_ok_and(|name| name == self.before.name) =>
            {
                Some(alias.as_ref())
            }
            _ => None,
        }
    }

    fn is_marked(&self, factor: &TableFactor) -> bool {
        self.alias_in(factor).flatten().is_some_and(|alias| alias.name.value == Self::MARK)
    }

    fn rewrite(&self, factor: &mut TableFactor) -> Result<()> {
        if let Some(alias) = self.alias_in(factor).filter(|_| !self.is_marked(factor)) {
            let names = self
                .before
                .schema
                .visible_columns()
                .iter()
                .map(|column| format!("{0} AS {0}", quoted(&column.name)))
                .join(", ");
            let table = quoted(&self.before.name);
            let mark = quoted(Self::MARK);
            let alias = alias.map_or_else(|| format!("AS {table}"), ToString::to_string);
            let mut wrapped = syntax::query(&format!("SELECT 1 FROM (SELECT {names} FROM {table} AS {mark}) {alias}"))?;
            *factor = syntax::select_of(&mut wrapped).from.remove(0).relation;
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

/// So that one `DROP VIEW` may name a view and the views over it.
pub(super) fn users_first(mut names: Vec<String>, catalog: &Catalog) -> Vec<String> {
    let uses = |user: &String, used: &String| matches!(catalog.names.get(user), Some(Relation::View(view)) if view.depends_on.contains(used));
    let mut ordered = Vec::new();
    while let Some(unused) = names.iter().position(|name| !names.iter().any(|user| uses(user, name))) {
        ordered.push(names.remove(unused));
    }
    ordered.into_iter().chain(names).unique().collect()
}
