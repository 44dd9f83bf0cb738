//! Tables that many sources feed. Each has the rows whose `shard_column` is its name, and changes no others.
//!
//! Such a table has every column that any of its shards has, by name, in the widest of their types.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr};
use futures::{FutureExt, TryStreamExt};
use silt_core::catalog::{Catalog, MirrorState, MirroredTable, OriginTable, Table};
use silt_core::error::SqlState;
use silt_core::{Column, ColumnDefault, ColumnType, ConstraintKind, Error, Result, Schema, Value};
use silt_log::Alteration;
use silt_log::ddl::{Premise, own_column};
use silt_query::RowStream;
use silt_txn::table_write::KeySelection;
use silt_txn::table_writer::TableWriter;
use silt_txn::values::{stored, syntax};
use silt_txn::workspace::Workspace;
use silt_txn::{Transaction, WriteMode};

use crate::columns::{addition, schema_of};
use crate::postgres::describe::quoted_name;
use crate::run::{SourceRun, table_in};

/// So much of a shard is replaced in one commit. Pieces would cost the table its rollups.
const ONE_COMMIT_BYTES: u64 = 32 << 20;
/// A generous guess of what the delete of one row takes.
const DELETE_BYTES: u64 = 128;

pub(crate) fn room_bytes(run: &SourceRun) -> u64 {
    ONE_COMMIT_BYTES.min(run.node.manager.resources().settings.max_transaction_bytes / 4)
}

/// Whether a shard may join a table that exists: one that shards feed, or one that is still as its last shard left it.
pub(crate) fn may_join(catalog: &Catalog, mirror: &Table, shard_column: &str) -> bool {
    if let Some(source) = catalog.sources.feeding(mirror.id) {
        return source.options.shard_column.as_deref() == Some(shard_column);
    }
    let (schema, first) = (&mirror.schema, &mirror.schema.columns[0]);
    let is_plain = |it: &Column| {
        (it.nullable || schema.key.contains(&it.id))
            && it.default == ColumnDefault::Constant(Value::Null)
            && it.second_digits.is_none()
    };
    // Otherwise any user could make a table of that name, and be given the source's rows.
    catalog.access.is_superuser(catalog.access.relation(&mirror.name).owner)
        && (&*first.name, first.ty, first.id) == (shard_column, ColumnType::Text, schema.key[0])
        && schema.visible_columns().iter().all(is_plain)
        && schema.version_column.is_none()
        && schema.constraints.iter().all(|it| matches!(it.kind, ConstraintKind::PrimaryKey))
}

fn key_names(schema: &Schema) -> Vec<&str> {
    schema.key.iter().filter_map(|&id| Some(&*schema.column(id)?.name)).collect()
}

/// What a shared table needs in order to hold one shard's rows.
pub(crate) fn additions(mirror: &Table, table: &OriginTable, shard_column: &str) -> Result<Vec<Alteration>> {
    let misfit = |why: String| {
        let message = format!(
            "table {} does not fit {}, which other shards may feed: {why}. If all shards are to change so, take the table out of \
             each by ALTER SOURCE with DROP TABLE, drop the column in Silt, or for a key the table, and run ADD TABLE in each",
            quoted_name(table),
            mirror.name
        );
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
            Some(shared) => match common_type(shared.ty, ty, column.key_place.is_some()) {
                Some(to) if to == shared.ty => {}
                Some(to) => alterations.push(Alteration::WidenColumn { name: name.clone(), to }),
                None => return misfit(format!("its column \"{name}\" is {ty}, and must be {}", shared.ty)),
            },
        }
    }
    Ok(alterations)
}

/// A type that holds every value of both exactly. A stored key cannot be converted, so its type must keep the same bits.
fn common_type(shared: ColumnType, own: ColumnType, is_key: bool) -> Option<ColumnType> {
    let holds = |wider: ColumnType, ty: ColumnType| ty.widens_to(wider) && (!is_key || ty.is_held_like(wider));
    let candidates = [shared, own, ColumnType::AnyNumeric, ColumnType::Double, ColumnType::Text];
    candidates.into_iter().find(|&wider| holds(wider, shared) && holds(wider, own))
}

/// Whether a text gives another value when it is read as the `shared` type, than when it is read as its `own` and then widened.
pub(crate) fn reads_otherwise(own: ColumnType, shared: ColumnType) -> bool {
    use ColumnType::{Char, Double, Real, Text, Varchar};
    matches!((own.item(), shared.item()), (Char { .. }, Text | Varchar { .. }) | (Real, Double))
}

/// The places of the tables in which a release before data version 17 has stored such values as the shared type reads them.
pub(crate) async fn misread_tables(run: &SourceRun) -> Result<Vec<usize>> {
    let cast = |value: Expr, ty: ColumnType| {
        let mut cast = stored::expression(&format!("NULL::{ty}"))?;
        if let Expr::Cast { expr, .. } = &mut cast {
            **expr = value;
        }
        Ok::<_, Error>(cast)
    };
    let mut places = Vec::new();
    for (place, table) in run.source.tables.iter().enumerate().filter(|(_, it)| it.state == MirrorState::Following) {
        let mut transaction = run.begin().await?;
        let mirror = table_in(transaction.workspace(), table.mirror).await?;
        for own in &table.origin.columns {
            let shared = mirror.schema.column_named(&own.name).filter(|it| reads_otherwise(own.held_as, it.ty));
            let Some(shared) = shared else { continue };
            let field = syntax::field("shared", shared);
            let differs = binary(cast(cast(field.clone(), own.held_as)?, shared.ty)?, BinaryOperator::NotEq, field);
            let filter = binary(is_of_shard(&mirror, &run.source.name), BinaryOperator::And, differs);
            if has_any(transaction.workspace(), &mirror, filter).await? {
                places.push(place);
                break;
            }
        }
    }
    Ok(places)
}

/// Gives the shared table of `known` the columns that the shard has `now`.
pub(crate) async fn alter(
    run: &SourceRun,
    transaction: &mut Transaction,
    known: &MirroredTable,
    now: &OriginTable,
    shard_column: &str,
) -> Result<()> {
    let catalog = transaction.catalog().await?;
    let mirror = table_in(transaction.workspace(), known.mirror).await?;
    if now.columns.iter().any(|new| known.origin.columns.iter().all(|old| old.name != new.name)) {
        // Until this commits, one shard could drop the column and another add a namesake, which would lack this one's values.
        transaction.workspace().rely_on([Premise::definition(&catalog, &mirror.name)]);
    }
    let altered = run.alter(transaction, mirror.id, additions(&mirror, now, shard_column)?).await;
    // Another shard may have added or widened the same column just now.
    let version_in = |catalog: &Catalog| catalog.tables.get(&mirror.id).map(|table| table.schema.version);
    let has_lost_race = version_in(&run.node.log().latest().catalog) > version_in(&catalog);
    altered
        .map_err(|it| if has_lost_race || it.sql_state() == SqlState::DUPLICATE_COLUMN { Error::retry(it) } else { it })
}

/// The columns of a shared table that no shard has any more, and no copy that is under way.
pub(crate) fn unused_columns(catalog: &Catalog, mirror: &Table) -> Vec<String> {
    let tables = catalog.sources.feeders(mirror.id).flat_map(|source| &source.tables);
    let followed = tables.filter(|table| table.mirror == mirror.id).flat_map(|table| &table.origin.columns);
    let copied = catalog.sources.rewrites(mirror.id).flat_map(|rewrite| &rewrite.columns);
    let used = BTreeSet::from_iter(followed.map(|column| &column.name).chain(copied));
    let is_unused = |it: &&Column| !mirror.schema.key.contains(&it.id) && !used.contains(&it.name);
    mirror.schema.visible_columns().iter().filter(is_unused).map(|column| column.name.clone()).collect()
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
    let field = syntax::field("shared", own_column(&mirror.name, &mirror.schema, column)?);
    has_any(workspace, mirror, Expr::IsNotNull(field.into())).await
}

pub(crate) async fn has_any(workspace: &mut Workspace, mirror: &Arc<Table>, filter: Expr) -> Result<bool> {
    let rows = search(workspace, mirror, vec![syntax::field("shared", &mirror.schema.columns[0])], filter).await;
    // Another shard may have dropped it just now.
    rows.map_err(Error::retry)?.try_any(|batch| std::future::ready(batch.num_rows() > 0)).await
}

pub(crate) fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: left.into(), op, right: right.into() }
}

pub(crate) fn is_of_shard(mirror: &Table, shard: &str) -> Expr {
    let name = Expr::value(ast::Value::SingleQuotedString(shard.to_owned()));
    binary(syntax::field("shared", &mirror.schema.columns[0]), BinaryOperator::Eq, name)
}

async fn search_shard(
    workspace: &mut Workspace,
    mirror: &Arc<Table>,
    columns: Vec<&Column>,
    shard: &str,
) -> Result<RowStream> {
    let fields = Vec::from_iter(columns.into_iter().map(|column| syntax::field("shared", column)));
    search(workspace, mirror, fields, is_of_shard(mirror, shard)).boxed().await
}

pub(crate) async fn keys_of_shard(workspace: &mut Workspace, mirror: &Arc<Table>, shard: &str) -> Result<RowStream> {
    let key = mirror.schema.key.iter().filter_map(|&id| mirror.schema.column(id)).collect();
    search_shard(workspace, mirror, key, shard).await
}

pub(crate) async fn rows_of_shard(workspace: &mut Workspace, mirror: &Arc<Table>, shard: &str) -> Result<RowStream> {
    search_shard(workspace, mirror, mirror.schema.columns.iter().collect(), shard).await
}

async fn own_keys(run: &SourceRun, workspace: &mut Workspace, mirror: &Arc<Table>) -> Result<RowStream> {
    keys_of_shard(workspace, mirror, &run.source.shard_value(mirror.id).expect("the source is a shard")).await
}

/// About what it takes to delete the shard's rows, unless that is over `max_bytes`. It is zero only if there are none.
pub(crate) async fn deletion_bytes(
    run: &SourceRun,
    workspace: &mut Workspace,
    mirror: &Arc<Table>,
    max_bytes: u64,
) -> Result<Option<u64>> {
    let mut keys = own_keys(run, workspace, mirror).await?;
    let mut bytes = 0;
    while let Some(batch) = keys.try_next().await? {
        bytes += batch.num_rows() as u64 * DELETE_BYTES;
        if bytes > max_bytes {
            return Ok(None);
        }
    }
    Ok(Some(bytes))
}

/// No read set is needed, since nobody else may write a shard's rows.
pub(crate) async fn write(
    workspace: &mut Workspace,
    mirror: &Table,
    mode: WriteMode,
    columns: &[&str],
    rows: &RecordBatch,
) -> Result<()> {
    let mut writer = TableWriter::begin(workspace, &mirror.name, mode, columns).await?;
    writer.write_batch(rows).boxed().await?;
    writer.finish().boxed().await.map(drop)
}

pub(crate) async fn delete(workspace: &mut Workspace, mirror: &Table, keys: &RecordBatch) -> Result<()> {
    write(workspace, mirror, WriteMode::Delete, &key_names(&mirror.schema), keys).await
}

pub(crate) async fn delete_shard(run: &SourceRun, workspace: &mut Workspace, mirror: &Arc<Table>) -> Result<()> {
    let mut keys = own_keys(run, workspace, mirror).await?;
    while let Some(batch) = keys.try_next().await? {
        delete(workspace, mirror, &batch).await?;
    }
    Ok(())
}
