//! DDL, from its syntax to the log's [`Ddl`]. The log decides what is allowed; what it has no word for is refused here,
//! never ignored.

pub(crate) mod access;
mod not_null;
mod table;
mod view;

use datafusion::sql::sqlparser::ast::{self, ObjectType, Statement};
use silt_core::Result;
use silt_core::catalog::Catalog;
use silt_log::Ddl;

use crate::values::literal::Bindings;
use crate::values::syntax;
use crate::workspace::Workspace;

/// Runs a DDL statement. Returns its command tag, and a notice if it was skipped.
pub(crate) async fn define(
    workspace: &mut Workspace,
    statement: &Statement,
    bindings: &Bindings,
) -> Result<(&'static str, Option<String>)> {
    let catalog = workspace.fresh_catalog().await?;
    let mut not_null = Vec::new();
    let (verb, ddls) = match statement {
        Statement::CreateTable(create) => {
            ("CREATE TABLE", vec![table::create_table(workspace, create, bindings).await?])
        }
        Statement::AlterTable(alter) => {
            let (ddl, columns) = table::alter_table(workspace, alter, bindings).await?;
            not_null = columns;
            ("ALTER TABLE", vec![ddl])
        }
        Statement::CreateView(create) => ("CREATE VIEW", vec![view::create_view(workspace, create, bindings).await?]),
        Statement::Truncate(truncate) => ("TRUNCATE TABLE", truncates(truncate, &catalog)?),
        Statement::Drop {
            object_type: kind @ (ObjectType::Table | ObjectType::View),
            if_exists,
            names,
            cascade,
            temporary: false,
            ..
        } => {
            let mut ddls = Vec::new();
            let if_exists = *if_exists;
            let cascade = *cascade;
            for name in view::users_first(names.iter().map(syntax::relation).collect::<Result<_>>()?, &catalog) {
                ddls.push(match kind {
                    ObjectType::Table => Ddl::DropTable { name, if_exists, cascade },
                    _ => Ddl::DropView { name, if_exists, cascade },
                });
            }
            (if *kind == ObjectType::Table { "DROP TABLE" } else { "DROP VIEW" }, ddls)
        }
        _ => {
            let text = statement.to_string();
            return Err(syntax::unsupported(text.split(' ').take(2).collect::<Vec<_>>().join(" ")));
        }
    };
    let mut notice = None;
    for ddl in ddls {
        let skipped = match &ddl {
            Ddl::CreateTable { name, .. } | Ddl::CreateView { name, .. } => {
                format!("relation \"{name}\" already exists, skipping")
            }
            Ddl::AlterTable { name, .. }
            | Ddl::Truncate { name }
            | Ddl::DropTable { name, .. }
            | Ddl::DropView { name, .. } => format!("relation \"{name}\" does not exist, skipping"),
            Ddl::Access(_) | Ddl::RewriteView { .. } => unreachable!("no statement above makes these"),
        };
        if !apply(workspace, ddl, &not_null, bindings).await? {
            notice = Some(skipped);
        }
    }
    Ok((verb, notice))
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
    let altered = if let Ddl::AlterTable { name, .. } = &ddl { catalog.table_named(name) } else { None };
    let Some(table) = altered else { return workspace.push_ddl(ddl).await };
    let has_effect = view::alter_under_views(workspace, ddl, table, bindings).await?;
    let new_name = workspace.catalog().await?.tables[&table.id].name.clone();
    for column in not_null {
        not_null::set_not_null(workspace, &new_name, column, bindings).await?;
    }
    Ok(has_effect)
}

fn truncates(truncate: &ast::Truncate, catalog: &Catalog) -> Result<Vec<Ddl>> {
    // With no sequences or foreign keys, RESTART IDENTITY and CASCADE have nothing more to do.
    syntax::refuse(truncate.partitions.is_some() || truncate.on_cluster.is_some(), "this TRUNCATE")?;
    let mut names =
        truncate.table_names.iter().map(|target| syntax::relation(&target.name)).collect::<Result<Vec<_>>>()?;
    names.retain(|name| !truncate.if_exists || catalog.names.contains_key(name));
    Ok(names.into_iter().map(|name| Ddl::Truncate { name }).collect())
}
