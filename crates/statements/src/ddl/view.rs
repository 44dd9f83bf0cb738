//! Views are kept as SQL, and planned again by each query. PostgreSQL binds one to its columns when it is created.
//! To behave the same, a view's text is [rewritten](super::reshaping) when a relation under it gains or renames a column
//! that it might otherwise notice. A column that it uses cannot be dropped, become another kind of number, or change its padding.
//!
//! The names of its tables need no rewriting, because the [`View`] records what each of them means.
//!
//! A view runs with its owner's rights, so **no name in it may come to mean another column**. Three rules see to that:
//!
//! 1. A change is planned before and after, and each view directly above it must keep its columns, by the names that the planner
//!    has for them. The lowest is checked first. Those further up notice nothing.
//! 2. If a view cannot be planned, or its columns are not what they seem, the change is [blind](check_blind_change), and no view of
//!    another role may be above it.
//! 3. A commit relies on whatever decided the columns that were planned, at any depth. So it conflicts with a blind change under
//!    it, and the first two rules hold in the order of the commits.

use std::cmp::Reverse;
use std::slice;

use datafusion::sql::sqlparser::ast::{self, CreateTableOptions, Expr, ObjectType, TableAlias};
use itertools::Itertools;
use silt_core::access::{Object, Privileges, RoleId};
use silt_core::catalog::{Catalog, Table, View};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Datum, Error, ErrorKind, RelationName, Result};
use silt_log::ddl::{views_over, wrong_kind};
use silt_log::{Ddl, Premise};
use silt_query::{Naming, QueryDescription, ResultColumn, narrow_aggregated, pin_names, visit_regclass_names};
use silt_sql::stored_dates::check_stored_dates;
use silt_sql::types::{PgType, TimeZone, input};
use silt_txn::overlay::with_all_under;
use silt_txn::values::literal::{self, Bindings};
use silt_txn::values::stored;
use silt_txn::values::syntax::{self, derived, quoted, refuse};
use silt_txn::workspace::Workspace;

use super::reshaping::{Effect, Reshaping, rewritten};
use super::{Defined, already_exists, instants, policy_reshaping, sequence_names, temporary};

const OTHER_OPTIONS: &str = "an option of a view other than security_barrier and security_invoker";

fn costly_reads(view: &RelationName, columns: &[String]) -> String {
    let columns = columns.iter().map(|name| format!("\"{name}\"")).join(", ");
    format!(
        "a read of \"{view}\" visits each value of {columns} in each of its groups, and scans the table if those are nearly as many as its rows"
    )
}

pub(super) async fn create_view(
    workspace: &mut Workspace,
    create: &ast::CreateView,
    bindings: &Bindings,
) -> Result<Defined> {
    let is_materialized = create.materialized;
    let verb = if is_materialized { "CREATE MATERIALIZED VIEW" } else { "CREATE VIEW" };
    refuse(create.if_not_exists && !is_materialized, "this CREATE VIEW")?;
    refuse(create.or_replace && is_materialized, "CREATE OR REPLACE MATERIALIZED VIEW")?;
    let option = |option: &ast::SqlOption| match option {
        ast::SqlOption::KeyValue { key, value } => {
            ViewOption::of(&syntax::name(key), value.to_string().trim_matches('\''))
        }
        _ => Err(syntax::unsupported(OTHER_OPTIONS)),
    };
    let options: Vec<_> = match &create.options {
        CreateTableOptions::None => Vec::new(),
        CreateTableOptions::With(options) => options.iter().map(option).try_collect()?,
        _ => return Err(syntax::unsupported(OTHER_OPTIONS)),
    };
    refuse(!literal::parameters_in(&create.query).is_empty(), "a parameter in a view")?;
    check_stored_dates(&*create.query, bindings.zone())?;
    let mut query = (*create.query).clone();
    pin_names(&mut query, Naming::Postgres);
    narrow_aggregated(&mut query);
    let described = describe_view(workspace, query.clone(), bindings).await?;
    instants::add_offsets(workspace, &mut query, bindings).await?;
    let catalog = workspace.catalog().await?;
    for used in described.relations.values() {
        // Queries of the view check only the privileges on the tables themselves.
        catalog.access.check_schema(workspace.role(), used.schema(), Privileges::USAGE)?;
    }
    let reads_temporary = described.relations.values().any(RelationName::is_temporary);
    let name = temporary::place(workspace, &create.name, create.temporary || reads_temporary, bindings).await?;
    if create.if_not_exists
        && (catalog.names.contains_key(&name) || sequence_names::rely_on_taken(workspace, &catalog, &name))
    {
        workspace.rely_on([Premise::identity(&catalog, &name)]);
        return Ok(Defined::noting(verb, Some(already_exists(&name))));
    }
    sequence_names::check_free(&catalog, &name)?;
    let mut itemized = Vec::new();
    if is_materialized {
        refuse(name.is_temporary(), "a materialized view that is temporary, or reads what is temporary,")?;
        let scope = workspace.scope_to_describe(&query, bindings).await?;
        itemized = workspace.resources().engine.check_materialized(bindings.query(query.clone(), &scope)).await?;
    } else if create.or_replace && catalog.view_named(&name).is_some() {
        check_kind(&catalog, &name, ObjectType::View)?;
    }
    // In a stored text, `(SELECT * FROM t)` has no name. So a view that has one lists the names of its columns.
    let written = query.clone();
    pin_names(&mut query, Naming::Stored);
    // So does one with a column that could not be found by its name. Two columns of one name are refused below.
    let hides_a_name = has_suffix(&described.columns) && described.columns.iter().map(|it| &it.name).all_unique();
    if !create.columns.is_empty() || query != written || hides_a_name {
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
    let kept = if create.or_replace { check_replacement(workspace, &name, &columns, bindings).await? } else { None };
    if let Some(column) = columns.iter().map(|column| &column.name).duplicates().next() {
        return Err(Error::invalid(
            SqlState::DUPLICATE_COLUMN,
            format!("view \"{name}\" has two columns named \"{column}\""),
        ));
    }
    let notice = (reads_temporary && !create.temporary).then(|| format!("view \"{name}\" will be a temporary view"));
    let notice = notice.or_else(|| (!itemized.is_empty()).then(|| costly_reads(&name, &itemized)));
    let mut bound_names = described.relations;
    let mut regclass_names = Vec::new();
    visit_regclass_names(&mut query, |written| {
        regclass_names.push(written);
        None
    });
    for written in regclass_names {
        // A view keeps its relations from being dropped, so this needs the use of their schema.
        let found = bindings.find(&catalog, &written)?;
        // It can depend neither on itself nor on what will soon be gone.
        let is_above = |found: &RelationName| *found == name || views_over(&catalog, [&name]).contains(&found);
        let may_bind = |found: &RelationName| {
            catalog.names.contains_key(found) && !is_above(found) && (name.is_temporary() || !found.is_temporary())
        };
        let found = found.filter(may_bind).ok_or_else(|| {
            let message =
                format!("\"{written}\" is no table or view that view \"{name}\" can be bound to as a regclass");
            Error::unsupported(message).with_hint("Cast the name to text first, so that each reader looks it up.")
        })?;
        bound_names.entry(written).or_insert(found);
    }
    let view = with_options(View { is_materialized, ..stored::view(query, bound_names)? }, &options)?;
    if catalog.view_named(&name).is_some() {
        // The old columns were planned as well as the new ones.
        workspace.rely_on(definitions(&catalog, [&view.depends_on[..], slice::from_ref(&name)].concat(), None));
    } else {
        // Nothing is above a new view, so only its own role could suffer from what that role changes.
        workspace.rely_on(definitions(&catalog, view.depends_on.clone(), Some(workspace.role())));
    }
    // Its types may change, so those of the views above it that make sense must still do so afterwards.
    let mut above_placeholder = Vec::new();
    if kept.is_some() && catalog.view_named(&name).is_some_and(|old| is_placeholder(old)) {
        for user in views_over(&catalog, [&name]) {
            above_placeholder.extend(column_names(workspace, user, bindings).await?.map(|_| user));
        }
    }
    let ddl = Ddl::CreateView { name: name.clone(), view, or_replace: create.or_replace };
    match kept.filter(|&kept| kept < columns.len()) {
        Some(kept) => {
            workspace.rely_on([Premise::views_over(&catalog, &name)]);
            let reshaping = Reshaping::of_view(&name, &columns, kept);
            reshape_under_views(workspace, ddl, &name, |_| reshaping, bindings).await?
        }
        None => workspace.push_ddl(ddl).await?,
    };
    for user in above_placeholder {
        if column_names(workspace, user, bindings).await?.is_none() {
            let message = format!("view \"{name}\" must keep the types of the columns that \"{user}\" uses");
            return Err(Error::invalid(SqlState::INVALID_TABLE_DEFINITION, message));
        }
    }
    // A stored text is planned by slightly different rules than a client's.
    let expected = Vec::from_iter(columns.into_iter().map(|column| column.name));
    if kept.is_some() && column_names(workspace, &name, bindings).await? != Some(expected) {
        check_blind_change(workspace, &name, &name).await?;
    }
    Ok(Defined::noting(verb, notice))
}

/// Fails unless the relation is of this kind, which is a view or a materialized view.
pub(super) fn check_kind(catalog: &Catalog, name: &RelationName, kind: ObjectType) -> Result<()> {
    let is_materialized = kind == ObjectType::MaterializedView;
    match catalog.view_named(name) {
        Some(view) if view.is_materialized == is_materialized => Ok(()),
        _ => Err(wrong_kind(name, if is_materialized { "materialized view" } else { "view" })),
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) enum ViewOption {
    Barrier(bool),
    Invoker(bool),
}

pub(super) fn with_options(mut view: View, options: &[ViewOption]) -> Result<View> {
    for &option in options {
        match option {
            ViewOption::Barrier(is_on) => view.is_barrier = is_on,
            ViewOption::Invoker(is_on) => view.is_invoker = is_on,
        }
    }
    refuse(view.is_materialized && view.is_invoker, "security_invoker for a materialized view").map(|()| view)
}

impl ViewOption {
    pub fn of(name: &str, value: &str) -> Result<Self> {
        let option = match name {
            "security_barrier" => Self::Barrier,
            "security_invoker" => Self::Invoker,
            _ => return Err(syntax::unsupported(OTHER_OPTIONS)),
        };
        let value =
            input::text(ColumnType::Boolean, value.as_bytes(), &TimeZone::utc(), &mut Vec::new()).map(Datum::to_value);
        let value =
            value.map_err(|_| Error::invalid(SqlState::INVALID_PARAMETER, format!("{name} must be a boolean")))?;
        Ok(option(value.as_datum() == Datum::Int(1)))
    }
}

fn has_suffix(columns: &[ResultColumn]) -> bool {
    columns.iter().any(|column| !column.suffix.is_empty())
}

/// That these relations and all under them stay as they are, but for those of an `excused` owner.
fn definitions(catalog: &Catalog, names: Vec<RelationName>, excused: Option<RoleId>) -> Vec<Premise> {
    let under = with_all_under(names, catalog).into_iter().map(|(name, _)| name);
    let under = under.filter(|name| Some(catalog.access.relation(name).owner) != excused);
    under.map(|name| Premise::definition(catalog, &name)).collect()
}

/// Whether its columns may depend on the names in two relations at once. Otherwise, a change to one of them does the same to
/// the view whatever columns the other has, and so need not conflict with a change to that.
fn matches_by_name(view: &View) -> bool {
    ["NATURAL ", " BY NAME"].iter().any(|words| view.query.contains(words))
}

/// Other views may use the old columns, so a replacement can only add more at the end. Returns how many there were,
/// if there was a view that made sense.
async fn check_replacement(
    workspace: &mut Workspace,
    name: &RelationName,
    columns: &[ResultColumn],
    bindings: &Bindings,
) -> Result<Option<usize>> {
    let catalog = workspace.catalog().await?;
    let Some(view) = catalog.view_named(name) else { return Ok(None) };
    let (is_of_old_rules, is_placeholder) = (has_old_rules(view), is_placeholder(view));
    let old = match columns_of(workspace, name, &bindings.able_to_describe(name)).await {
        // Replacing it is the way to mend it.
        Err(Error { kind: ErrorKind::Invalid(_), .. }) => {
            return check_blind_change(workspace, name, name).await.map(|()| None);
        }
        columns => columns?,
    };
    if has_suffix(&old) {
        check_blind_change(workspace, name, name).await?;
    }
    let is_narrowed = |old: &ResultColumn, new: &ResultColumn| {
        is_of_old_rules && [old.ty, new.ty] == [ColumnType::BigInt, ColumnType::Int].map(PgType::from)
    };
    // The placeholder has the types of the server that was dumped. To keep it would leave a view that answers with nulls.
    let is_retyped = is_placeholder && old.iter().zip(columns).any(|(old, new)| old.ty.oid() != new.ty.oid());
    if is_retyped {
        check_blind_change(workspace, name, name).await?;
    }
    let is_kept = |at: usize| {
        let old = &old[at];
        columns.get(at).is_some_and(|new| {
            new.name == old.name && (new.ty.oid() == old.ty.oid() || is_narrowed(old, new) || is_retyped)
        })
    };
    (0..old.len()).find(|&at| !is_kept(at)).map_or(Ok(Some(old.len())), |at| {
        let message = format!("view \"{name}\" must keep the name, type and place of column \"{}\"", old[at].name);
        Err(Error::invalid(SqlState::INVALID_TABLE_DEFINITION, message))
    })
}

/// Whether it is the `SELECT NULL::type AS name, …` that a dump puts in the place of a view until the keys that it needs exist.
fn is_placeholder(view: &View) -> bool {
    let is_null = |item: &ast::SelectItem| match item {
        ast::SelectItem::ExprWithAlias { expr, .. } => {
            let value = if let Expr::Collate { expr, .. } = expr { expr } else { expr };
            matches!(value, Expr::Cast { expr, .. } if **expr == Expr::value(ast::Value::Null))
        }
        _ => false,
    };
    let has_only_nulls = |select: &ast::Select| select.from.is_empty() && select.projection.iter().all(is_null);
    stored::query_of(view).is_ok_and(|query| query.body.as_select().is_some_and(has_only_nulls))
}

/// Whether its text would mean something else in a new view, as `mod(a, 2)` does, which was a `BIGINT` in data version 12.
fn has_old_rules(view: &View) -> bool {
    stored::query_in(&view.query).is_ok_and(|query| {
        let mut pinned = query.clone();
        pin_names(&mut pinned, Naming::Stored);
        pinned != query
    })
}

/// Checks a change to `altered` that may change the columns of a view which cannot be planned. Nothing then says which columns
/// the view gains or loses, and a name in a view above it could come to mean another. That one runs with its owner's rights.
async fn check_blind_change(workspace: &mut Workspace, view: &RelationName, altered: &RelationName) -> Result<()> {
    let catalog = workspace.catalog().await?;
    let (access, above) = (&catalog.access, views_over(&catalog, [view]));
    workspace.rely_on(above.iter().copied().chain([view]).map(|used| Premise::views_over(&catalog, used)));
    let owner = |name: &RelationName| Premise::owner(&catalog, Object::Relation(name.clone()));
    workspace.rely_on(above.iter().copied().chain([view]).map(owner));
    let is_anothers = |user: &RelationName| {
        access.relation(user).owner != access.relation(view).owner
            && access.check_owner(workspace.role(), &Object::Relation(user.clone())).is_err()
    };
    above.into_iter().find(|user| is_anothers(user)).map_or(Ok(()), |user| Err(in_the_way(user, altered)))
}

pub(super) async fn describe_view(
    workspace: &mut Workspace,
    query: ast::Query,
    bindings: &Bindings,
) -> Result<QueryDescription> {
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

/// The names by which other views find a view's columns, or `None` if it cannot be planned.
async fn column_names(
    workspace: &mut Workspace,
    name: &RelationName,
    bindings: &Bindings,
) -> Result<Option<Vec<String>>> {
    match columns_of(workspace, name, &bindings.able_to_describe(name)).await {
        Ok(columns) => Ok(Some(columns.into_iter().map(|column| column.name + &column.suffix).collect())),
        Err(Error { kind: ErrorKind::Invalid(_), .. }) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Adds an `ALTER` of a table, and makes its views mean what they meant before, or fails.
pub(super) async fn alter_under_views(
    workspace: &mut Workspace,
    alter: Ddl,
    before: &Table,
    bindings: &Bindings,
) -> Result<bool> {
    let reshaping = |altered: &Catalog| match altered.sources.feeding(before.id) {
        Some(_) => Reshaping::of_mirror(before, &altered.tables[&before.id]),
        None => Reshaping::of_table(before, &altered.tables[&before.id]),
    };
    reshape_under_views(workspace, alter, &before.name, reshaping, bindings).await
}

/// The same for any DDL that changes a relation's columns. `reshaping` is given the catalog as that leaves it.
async fn reshape_under_views(
    workspace: &mut Workspace,
    ddl: Ddl,
    relation: &RelationName,
    reshaping: impl FnOnce(&Catalog) -> Reshaping,
    bindings: &Bindings,
) -> Result<bool> {
    let catalog = workspace.catalog().await?;
    let users =
        catalog.views().filter(|(_, view)| view.depends_on.contains(relation) && stored::query_of(view).is_ok());
    let users = users.map(|(name, _)| name.clone()).collect_vec();
    let mut views = Vec::new();
    // A view can only be planned once those under it have been rewritten.
    for name in users_first(users, &catalog).into_iter().rev() {
        views.push((column_names(workspace, &name, bindings).await?, name));
    }
    let has_effect = workspace.push_ddl(ddl).await?;
    let reshaping = reshaping(&*workspace.catalog().await?);
    for (columns, name) in views {
        if columns.is_none() && reshaping.changes_names() {
            check_blind_change(workspace, &name, relation).await?;
        }
        let owner = catalog.access.relation(&name).owner;
        let view = catalog.view_named(&name).expect("it was found in this catalog");
        if reshaping.changes_names() && matches_by_name(view) {
            let premises = definitions(&*workspace.catalog().await?, vec![name.clone()], None);
            workspace.rely_on(premises);
        }
        match reshaping.effect_on(view, &catalog)? {
            Effect::Breaks => return Err(in_the_way(&name, relation)),
            // One that cannot be planned now may be later, and must then mean what it did. So it is always rewritten.
            Effect::None if columns.is_some() && column_names(workspace, &name, bindings).await? == columns => continue,
            Effect::None | Effect::Rebinds => {}
        }
        let view = rewritten(view, &reshaping, relation)?.ok_or_else(|| in_the_way(&name, relation))?;
        workspace.push_ddl(Ddl::RewriteView { name: name.clone(), view, owner }).await?;
        if columns.is_some() && column_names(workspace, &name, bindings).await? != columns {
            return Err(in_the_way(&name, relation));
        }
    }
    Box::pin(policy_reshaping::follow_reshaping(workspace, &reshaping, relation, &catalog)).await?;
    Ok(has_effect)
}

fn in_the_way(view: &RelationName, table: &RelationName) -> Error {
    let message = format!("cannot alter \"{table}\" in this way, because view \"{view}\" depends on it");
    Error::invalid(SqlState::DEPENDENT_OBJECTS, message)
}

/// Puts each view before those that it uses, however indirectly, so that one `DROP VIEW` may name a view and the views over it.
pub(super) fn users_first(names: Vec<RelationName>, catalog: &Catalog) -> Vec<RelationName> {
    // A view has more under it than any that it uses.
    let weight = |name: &RelationName| Reverse(with_all_under(vec![name.clone()], catalog).len());
    names.into_iter().unique().sorted_by_cached_key(weight).collect()
}
