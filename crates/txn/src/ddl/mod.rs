//! DDL, from its syntax to the log's [`Ddl`]. The log decides what is allowed; what it has no word for is refused here,
//! never ignored.

mod not_null;
mod table;
mod view;

use datafusion::sql::sqlparser::ast::{self, ObjectType, Statement};
use silt_core::Result;
use silt_core::catalog::Catalog;
use silt_log::Ddl;

pub(super) use self::table::column_type;
use super::literal::Bindings;
use super::transaction::Done;
use super::{Transaction, syntax};

impl Transaction {
    pub(super) async fn define(&mut self, statement: &Statement, bindings: &Bindings) -> Result<Done> {
        let catalog = self.fresh_catalog().await?;
        let mut not_null = None;
        let (verb, ddls) = match statement {
            Statement::CreateTable(create) => ("CREATE TABLE", vec![self.create_table(create, bindings).await?]),
            Statement::AlterTable(alter) => {
                let (ddl, columns) = self.alter_table(alter, bindings).await?;
                let name = syntax::relation(&alter.name)?;
                not_null = catalog.table_named(&name).map(|table| (table.id, columns));
                ("ALTER TABLE", vec![ddl])
            }
            Statement::CreateView(create) => ("CREATE VIEW", vec![self.create_view(create, bindings).await?]),
            Statement::Truncate(truncate) => ("TRUNCATE TABLE", truncates(truncate, &catalog)?),
            Statement::Drop {
                object_type: kind @ (ObjectType::Table | ObjectType::View),
                if_exists,
                names,
                cascade,
                temporary: false,
                ..
            } => {
                let (mut ddls, if_exists, cascade) = (Vec::new(), *if_exists, *cascade);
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
                | Ddl::DropView { name, .. } => {
                    format!("relation \"{name}\" does not exist, skipping")
                }
            };
            let altered = if let Ddl::AlterTable { name, .. } = &ddl { catalog.table_named(name) } else { None };
            let has_effect = match altered {
                Some(table) => self.alter_under_views(ddl, table, bindings).await?,
                None => self.push_ddl(ddl).await?,
            };
            if !has_effect {
                notice = Some(skipped);
            }
        }
        if let Some((table, columns)) = not_null {
            let table = self.catalog().await?.tables[&table].name.clone();
            for column in columns {
                self.set_not_null(&table, &column, bindings).await?;
            }
        }
        Ok(Done { verb, rows: None, notice, returned: None })
    }
}

fn truncates(truncate: &ast::Truncate, catalog: &Catalog) -> Result<Vec<Ddl>> {
    // With no sequences or foreign keys, RESTART IDENTITY and CASCADE have nothing more to do.
    syntax::refuse(truncate.partitions.is_some() || truncate.on_cluster.is_some(), "this TRUNCATE")?;
    let mut names =
        truncate.table_names.iter().map(|target| syntax::relation(&target.name)).collect::<Result<Vec<_>>>()?;
    names.retain(|name| !truncate.if_exists || catalog.names.contains_key(name));
    Ok(names.into_iter().map(|name| Ddl::Truncate { name }).collect())
}
