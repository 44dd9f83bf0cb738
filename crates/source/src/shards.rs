//! Tables that many sources feed. Each has the rows whose `shard_column` is its name, and changes no others.
//!
//! Such a table has every column that any of its shards has, by name, in the widest of their types.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr};
use futures::{FutureExt, TryStreamExt};
use silt_core::catalog::{Catalog, MirrorState, OriginTable, Table};
use silt_core::error::SqlState;
use silt_core::{Column, Error, Result, Schema, Value};
use silt_log::Alteration;
use silt_query::RowStream;
use silt_txn::WriteMode;
use silt_txn::table_write::KeySelection;
use silt_txn::table_writer::TableWriter;
use silt_txn::values::syntax;
use silt_txn::workspace::Workspace;

use crate::columns::{addition, schema_of};
use crate::postgres::describe::quoted_name;

fn key_names(schema: &Schema) -> Vec<&str> {
    schema.key.iter().filter_map(|&id| Some(&*schema.column(id)?.name)).collect()
}

/// What a shared table needs in order to hold one shard's rows.
pub(crate) fn additions(mirror: &Table, table: &OriginTable, shard_column: &str) -> Result<Vec<Alteration>> {
    let misfit = |why: String| {
        let message =
            format!("table {} does not fit {}, which other shards may feed: {why}", quoted_name(table), mirror.name);
        Err(Error::invalid(SqlState::DATATYPE_MISMATCH, message))
    };
    if key_names(&schema_of(table, Some(shard_column))) != key_names(&mirror.schema) {
        return misfit(format!("its key must be ({})", key_names(&mirror.schema)[1..].join(", ")));
    }
    let mut alterations = Vec::new();
    for column in &table.columns {
        let (name, ty) = (&column.name, column.held_as);
        match mirror.schema.column_named(name) {
            _ if name == shard_column => {
                return misfit(format!("its column \"{name}\" has the name of the shard_column"));
            }
            None => alterations.push(addition(column, Value::Null)),
            Some(shared) if ty.widens_to(shared.ty) && ty.is_held_like(shared.ty) => {}
            Some(shared) if shared.ty.widens_to(ty) && ty.is_held_like(shared.ty) => {
                alterations.push(Alteration::WidenColumn { name: name.clone(), to: ty });
            }
            Some(shared) => return misfit(format!("its column \"{name}\" is {ty}, and must be {}", shared.ty)),
        }
    }
    Ok(alterations)
}

/// The columns of a shared table that no shard has any more.
pub(crate) fn unused_columns(catalog: &Catalog, mirror: &Table) -> Vec<String> {
    let tables = catalog.sources.feeders(mirror.id).flat_map(|source| &source.tables);
    let tables =
        Vec::from_iter(tables.filter(|table| table.mirror == mirror.id && table.state != MirrorState::Uncopied));
    let is_used = |name: &str| tables.iter().flat_map(|table| &table.origin.columns).any(|column| column.name == name);
    let unused = mirror.schema.columns.iter().filter(|it| !mirror.schema.key.contains(&it.id) && !is_used(&it.name));
    unused.map(|column| column.name.clone()).collect()
}

/// A column, as a [`search`] names it.
pub(crate) fn field(column: &Column) -> Expr {
    syntax::field("shared", column)
}

/// Queries the table as the transaction has it, with the rows of its hidden shards too.
pub(crate) async fn search(
    workspace: &mut Workspace,
    mirror: &Arc<Table>,
    outputs: Vec<Expr>,
    filter: Expr,
) -> Result<RowStream> {
    let name = syntax::private_name("all shards");
    let query = syntax::select(outputs, vec![syntax::from(&name, "shared")], Some(filter));
    let bindings = workspace.begin_statement(&[], &Arc::default());
    let mut scope = workspace.scope_without_noting(&query, &KeySelection::All).await?;
    // Another shard may have altered it.
    let mirror = scope.catalog.tables.get(&mirror.id).unwrap_or(mirror).clone();
    scope.substitutes.push((name, workspace.table_without_noting(&mirror).await?));
    workspace.resources().engine.run(bindings.query(query, &scope)).await
}

/// Whether any row has a value in the column, as those of a shard that has been dropped may.
pub(crate) async fn has_values(workspace: &mut Workspace, mirror: &Arc<Table>, column: &str) -> Result<bool> {
    let field = field(&mirror.schema.columns[syntax::column(mirror, column)?]);
    let rows = search(workspace, mirror, vec![field.clone()], Expr::IsNotNull(field.into())).await;
    // Another shard may have dropped it just now.
    rows.map_err(Error::retry)?.try_any(|batch| std::future::ready(batch.num_rows() > 0)).await
}

pub(crate) async fn keys_of_shard(workspace: &mut Workspace, mirror: &Arc<Table>, shard: &str) -> Result<RowStream> {
    let key = mirror.schema.key.iter().filter_map(|&id| mirror.schema.column(id));
    let fields = Vec::from_iter(key.map(field));
    let name = Expr::value(ast::Value::SingleQuotedString(shard.to_owned()));
    let filter = Expr::BinaryOp { left: fields[0].clone().into(), op: BinaryOperator::Eq, right: name.into() };
    search(workspace, mirror, fields, filter).boxed().await
}

/// No read set is needed, since nobody else may write a shard's rows.
pub(crate) async fn delete(workspace: &mut Workspace, mirror: &Table, keys: &RecordBatch) -> Result<()> {
    let mut writer = TableWriter::begin(workspace, &mirror.name, WriteMode::Delete, &key_names(&mirror.schema)).await?;
    writer.write_batch(keys).boxed().await?;
    writer.finish().boxed().await.map(drop)
}

pub(crate) async fn delete_shard(workspace: &mut Workspace, mirror: &Arc<Table>, shard: &str) -> Result<()> {
    let mut keys = keys_of_shard(workspace, mirror, shard).await?;
    while let Some(batch) = keys.try_next().await? {
        delete(workspace, mirror, &batch).await?;
    }
    Ok(())
}
