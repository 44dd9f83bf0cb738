//! DDL, from its syntax to the log's [`Ddl`]. The log decides what is allowed; what it has no word for is refused here,
//! never ignored.

pub(crate) mod access;
mod alter;
mod check;
mod column_uses;
mod constraints;
pub(crate) mod counters;
mod create;
mod fill;
mod identity;
mod index;
mod instants;
mod naming;
mod not_null;
mod old_truncation;
mod past_counters;
pub(crate) mod past_table;
pub(crate) mod past_view;
mod policy;
pub(crate) mod policy_columns;
mod policy_condition;
mod policy_reshaping;
mod rekey;
mod reshaping;
pub(crate) mod sequence;
mod sequence_names;
mod snapshot;
mod source;
mod table;
pub(crate) mod table_options;
mod temporary;
mod tokens;
mod view;
mod with_scopes;

use std::cmp::Reverse;

use datafusion::sql::sqlparser::ast::{self, ObjectType, Statement};
use futures::future::BoxFuture;
use itertools::Itertools;
use silt_core::catalog::Catalog;
use silt_core::names::{WrittenName, no_such_relation};
use silt_core::{RelationName, Result};
use silt_log::Ddl;
use silt_txn::overlay::with_all_read;
use silt_txn::values::literal::Bindings;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

use self::tokens::Tokens;

/// What the client is told of a DDL statement.
pub(crate) struct Defined {
    pub verb: &'static str,
    /// How many rows a query put in a new table.
    pub rows: Option<u64>,
    pub notice: Option<String>,
}

impl Defined {
    fn noting(verb: &'static str, notice: Option<String>) -> Self {
        Self { verb, rows: None, notice }
    }
}

fn already_exists(name: &RelationName) -> String {
    format!("relation \"{name}\" already exists, skipping")
}

fn does_not_exist(name: &WrittenName) -> String {
    format!("relation \"{name}\" does not exist, skipping")
}

/// Runs a DDL statement that the general SQL parser has read.
pub(crate) async fn define(workspace: &mut Workspace, statement: &Statement, bindings: &Bindings) -> Result<Defined> {
    let catalog = workspace.fresh_catalog().await?;
    let mut not_null = Vec::new();
    let mut rekeying = None;
    let mut checks = None;
    let mut notice = None;
    let mut find = |workspace: &mut Workspace, names: &[&ast::ObjectName], if_exists| {
        let mut found = Vec::new();
        for name in names {
            let written = syntax::written(name)?;
            match bindings.find(&catalog, &written)? {
                Some(name) => found.push(name),
                None if if_exists => {
                    workspace.rely_on_absence(&catalog, &written)?;
                    notice = Some(does_not_exist(&written));
                }
                None => return Err(no_such_relation(written)),
            }
        }
        Ok(found)
    };
    let (verb, ddls) = match statement {
        Statement::CreateTable(create) => return create::create_table(workspace, create, bindings).await,
        Statement::Query(query) if let Some(create) = create::of_select_into(query) => {
            return create::create_table(workspace, &create, bindings).await;
        }
        Statement::CreateView(create) => return view::create_view(workspace, create, bindings).await,
        Statement::CreateIndex(create) => {
            let (told, ddl) = index::create_index(&catalog, create, bindings)?;
            notice = Some(told);
            ("CREATE INDEX", Vec::from_iter(ddl))
        }
        Statement::AlterTable(alter) => {
            let mut ddls = Vec::new();
            if let Some(name) = find(workspace, &[&alter.name], alter.if_exists)?.pop() {
                let before = catalog.table_named(&name);
                let plan = alter::alter_table(workspace, name, alter, bindings).await?;
                notice = constraints::notice(&plan.ddl);
                ddls.push(plan.ddl);
                (not_null, rekeying) = (plan.not_null, plan.rekeying);
                checks = before.map(|before| (before, plan.checks));
            }
            ("ALTER TABLE", ddls)
        }
        Statement::Truncate(truncate) => {
            // No foreign key is enforced, so CASCADE has nothing more to do.
            syntax::refuse(truncate.partitions.is_some() || truncate.on_cluster.is_some(), "this TRUNCATE")?;
            let names = Vec::from_iter(truncate.table_names.iter().map(|target| &target.name));
            let names = Vec::from_iter(find(workspace, &names, truncate.if_exists)?.into_iter().unique());
            let restarted = names.iter().filter(|_| truncate.identity == Some(ast::TruncateIdentityOption::Restart));
            let restarted = restarted.filter_map(|name| catalog.table_named(name));
            let mut restarts = Vec::new();
            for table in restarted {
                restarts.extend(counters::restarts(workspace, &catalog, table, &mut notice)?);
            }
            ("TRUNCATE TABLE", names.into_iter().map(|name| Ddl::Truncate { name }).chain(restarts).collect())
        }
        Statement::Drop {
            object_type: kind @ (ObjectType::Table | ObjectType::View | ObjectType::MaterializedView),
            if_exists,
            names,
            cascade,
            temporary: false,
            ..
        } => {
            let names = find(workspace, &Vec::from_iter(names), *if_exists)?;
            let verb = match kind {
                ObjectType::Table => "DROP TABLE",
                ObjectType::View => "DROP VIEW",
                _ => "DROP MATERIALIZED VIEW",
            };
            // The log tells a table from a view, but not one kind of view from the other.
            let is_view = |name: &&RelationName| catalog.view_named(name).is_some();
            for name in names
                .iter()
                .filter(|name| *kind == ObjectType::MaterializedView || (*kind == ObjectType::View && is_view(name)))
            {
                view::check_kind(&catalog, name, *kind)?;
            }
            (verb, drops(&catalog, *kind, names, *if_exists, *cascade))
        }
        _ => {
            let text = statement.to_string().replacen(" OR REPLACE", "", 1);
            return Err(syntax::unsupported(text.split(' ').take(2).collect::<Vec<_>>().join(" ")));
        }
    };
    for ddl in ddls {
        apply(workspace, ddl, &not_null, bindings).await?;
    }
    if let Some(rekeying) = rekeying {
        Box::pin(rekey::rekey(workspace, rekeying, bindings)).await?;
    }
    if let Some((before, changes)) = checks {
        Box::pin(check::alter_checks(workspace, before, changes, bindings)).await?;
        sequence_names::tell_apart(workspace, &before.name).await?;
    }
    Ok(Defined::noting(verb, notice))
}

/// Runs one of the statements that are read from their tokens.
pub(crate) fn define_from_text<'a>(
    workspace: &'a mut Workspace,
    sql: &'a str,
    bindings: &'a Bindings,
) -> BoxFuture<'a, Result<Defined>> {
    Box::pin(async move {
        let mut tokens = Tokens::of(sql)?;
        if let Some(request) = snapshot::parse(&mut tokens)? {
            return Box::pin(snapshot::perform(workspace, request, bindings)).await;
        }
        if let Some(request) = past_table::parse(&mut tokens)? {
            return Box::pin(past_table::perform(workspace, request, bindings)).await;
        }
        if let Some(request) = sequence::parse(&mut tokens)? {
            return sequence::perform(workspace, request, bindings).await;
        }
        if let Some(request) = source::parse(&mut tokens)? {
            return source::perform(workspace, request, bindings).await;
        }
        if let Some(request) = fill::parse(&mut tokens)? {
            return Box::pin(fill::fill_table(workspace, request, bindings)).await;
        }
        if let Some(request) = policy::parse(&mut tokens)? {
            return Box::pin(policy::perform(workspace, request, bindings)).await;
        }
        if let Some(request) = table_options::parse(&mut tokens)? {
            return Box::pin(table_options::perform(workspace, request, bindings)).await;
        }
        match naming::parse(&mut tokens)? {
            Some(request) => naming::perform(workspace, request, bindings).await,
            None => access::define(workspace, tokens, bindings).await,
        }
    })
}

/// Reads a statement as [`define_from_text`] does, but looks up none of its names.
pub(crate) fn check_syntax(sql: &str) -> Result<()> {
    let mut tokens = Tokens::of(sql)?;
    if sequence::parse(&mut tokens)?.is_none()
        && snapshot::parse(&mut tokens)?.is_none()
        && past_table::parse(&mut tokens)?.is_none()
        && source::parse(&mut tokens)?.is_none()
        && fill::parse(&mut tokens)?.is_none()
        && policy::parse(&mut tokens)?.is_none()
        && table_options::parse(&mut tokens)?.is_none()
        && naming::parse(&mut tokens)?.is_none()
    {
        access::parser::parse(tokens, None)?;
    }
    Ok(())
}

/// The query whose result a statement makes into a table.
pub(crate) fn query_in(statement: &Statement) -> Option<ast::Query> {
    match statement {
        Statement::CreateTable(create) => create.query.as_deref().cloned(),
        Statement::Query(query) => create::of_select_into(query)?.query.map(|query| *query),
        _ => None,
    }
}

/// Adds DDL to the write set, with whatever the views over an altered table need, and then makes the columns in
/// `not_null` of that table `NOT NULL`. Returns false if `IF [NOT] EXISTS` left nothing to do.
pub(crate) async fn apply(
    workspace: &mut Workspace,
    mut ddl: Ddl,
    not_null: &[String],
    bindings: &Bindings,
) -> Result<bool> {
    let catalog = workspace.fresh_catalog().await?;
    if let Ddl::Access(change) = ddl {
        return access::apply(workspace, change).await;
    }
    // The log checks this too, but an ALTER rewrites views before it gets that far.
    ddl.authorize(&catalog, workspace.role())?;
    if let Ddl::CreateTable { alias, .. } = &mut ddl {
        *alias = workspace.writes().next_alias();
    }
    if let Ddl::Truncate { name } | Ddl::DropTable { name, .. } = &ddl {
        Box::pin(old_truncation::note_if_left_empty(workspace, &catalog, name)).await?;
    }
    let altered = if let Ddl::AlterTable { name, .. } = &ddl { catalog.table_named(name) } else { None };
    let Some(table) = altered else { return workspace.push_ddl(ddl).await };
    let has_effect = view::alter_under_views(workspace, ddl, table, bindings).await?;
    let new_name = workspace.catalog().await?.tables[&table.id].name.clone();
    for column in not_null {
        not_null::set_not_null(workspace, &new_name, column, bindings).await?;
    }
    Ok(has_effect)
}

fn drops(catalog: &Catalog, kind: ObjectType, names: Vec<RelationName>, if_exists: bool, cascade: bool) -> Vec<Ddl> {
    let drop = |name| match kind {
        ObjectType::Table => Ddl::DropTable { name, if_exists, cascade },
        _ => Ddl::DropView { name, if_exists, cascade },
    };
    let mut names = view::users_first(names, catalog);
    if kind == ObjectType::Table {
        // A table goes before those that its policies read.
        names.sort_by_cached_key(|name| Reverse(with_all_read(vec![name.clone()], catalog).len()));
    }
    names.into_iter().map(drop).collect()
}
