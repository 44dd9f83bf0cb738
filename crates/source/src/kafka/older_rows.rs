//! The rows that are older than a column. Debezium sends nothing for them.
//!
//! A column that Silt adds gives them its default at no cost. If the table already has the column, or other shards share it, they
//! are written again, as they are for a rename. If the records do not tell their values, only a new snapshot can bring those.

use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr};
use futures::{FutureExt, TryStreamExt};
use silt_core::catalog::{OriginTable, Table};
use silt_core::{Result, TableId};
use silt_query::RowStream;
use silt_txn::WriteMode;
use silt_txn::table_writer::TableWriter;
use silt_txn::values::{stored, syntax};
use silt_txn::workspace::Workspace;

use super::shapes::redescribe;
use crate::run::{SourceRun, commit_patiently, table_in};
use crate::shards;

const PIECE_ROWS: usize = 1024;

fn text(text: &str) -> Expr {
    Expr::value(ast::Value::SingleQuotedString(text.to_owned()))
}

fn and(left: Expr, right: Expr) -> Expr {
    shards::binary(left, BinaryOperator::And, right)
}

fn field(mirror: &Table, table: &OriginTable, column: usize) -> Result<Expr> {
    Ok(syntax::field("shared", &mirror.schema.columns[syntax::column(mirror, &table.columns[column].name)?]))
}

/// Queries the source's rows that lack a value in the column.
async fn search_nulls(
    run: &SourceRun,
    workspace: &mut Workspace,
    mirror: &Arc<Table>,
    table: &OriginTable,
    column: usize,
    outputs: Vec<Expr>,
) -> Result<RowStream> {
    let mut filter = Expr::IsNull(field(mirror, table, column)?.into());
    let history = &table.topic.columns[column];
    if let (Some(old), None) = (history.renamed_from, &history.backfill) {
        filter = and(filter, Expr::IsNotNull(field(mirror, table, old)?.into()));
    }
    search_own(run, workspace, mirror, outputs, filter).await
}

pub(super) async fn has_rows(run: &SourceRun, table: TableId) -> Result<bool> {
    let mut search = run.begin().await?;
    is_any(search_all(run, search.workspace(), table).await?).await
}

pub(super) async fn count(run: &SourceRun, table: TableId) -> Result<u64> {
    let mut search = run.begin().await?;
    let rows = search_all(run, search.workspace(), table).await?;
    rows.try_fold(0, |count, batch| std::future::ready(Ok(count + batch.num_rows() as u64))).await
}

async fn search_all(run: &SourceRun, workspace: &mut Workspace, table: TableId) -> Result<RowStream> {
    let mirror = table_in(workspace, table).await?;
    let outputs = vec![syntax::field("shared", &mirror.schema.columns[0])];
    search_own(run, workspace, &mirror, outputs, Expr::value(ast::Value::Boolean(true))).await
}

async fn is_any(rows: RowStream) -> Result<bool> {
    rows.try_any(|batch| std::future::ready(batch.num_rows() > 0)).await
}

async fn search_own(
    run: &SourceRun,
    workspace: &mut Workspace,
    mirror: &Arc<Table>,
    outputs: Vec<Expr>,
    mut filter: Expr,
) -> Result<RowStream> {
    if let Some(shard) = run.source.shard_value(mirror.id) {
        filter = and(shards::is_of_shard(mirror, &shard), filter);
    }
    shards::search(workspace, mirror, outputs, filter).boxed().await
}

/// Gives older rows the values that they wait for. No record with those columns is taken until then, so it may start over.
pub(super) async fn fill(run: &mut SourceRun) -> Result<()> {
    for (place, table) in run.source.clone().tables.iter().enumerate() {
        for (at, history) in table.origin.topic.columns.iter().enumerate().filter(|(_, it)| it.needs_fill) {
            let mut search = run.begin().await?;
            let mirror = table_in(search.workspace(), table.target()).await?;
            let own = &table.origin.columns[at];
            let column = &mirror.schema.columns[syntax::column(&mirror, &own.name)?];
            let mut value = stored::expression(&format!("NULL::{}", own.held_as))?;
            if let Expr::Cast { expr, .. } = &mut value {
                match (history.renamed_from, &history.backfill) {
                    (Some(old), None) => **expr = field(&mirror, &table.origin, old)?,
                    (_, Some(backfill)) => **expr = text(backfill),
                    (None, None) => {}
                }
            }
            let key = Vec::from_iter(mirror.schema.key.iter().filter_map(|&id| mirror.schema.column(id)));
            let names = Vec::from_iter(key.iter().chain([&column]).map(|it| &*it.name));
            let outputs = key.iter().map(|it| syntax::field("shared", it)).chain([value]).collect();
            let mut rows = search_nulls(run, search.workspace(), &mirror, &table.origin, at, outputs).await?;
            while let Some(batch) = rows.try_next().await? {
                for first in (0..batch.num_rows()).step_by(PIECE_ROWS) {
                    let mut piece = run.begin().await?;
                    let mut writer =
                        TableWriter::begin(piece.workspace(), &mirror.name, WriteMode::PartialUpdate, &names).await?;
                    writer.write_batch(&batch.slice(first, PIECE_ROWS.min(batch.num_rows() - first))).boxed().await?;
                    writer.finish().boxed().await?;
                    // With a position, it cannot be committed late, over newer rows.
                    run.set_position(&mut piece, run.position + 1);
                    commit_patiently(piece).await?;
                    run.position += 1;
                }
            }
            redescribe(run, place, |origin| origin.topic.columns[at].needs_fill = false, []).await?;
        }
    }
    Ok(())
}

pub(super) async fn lacks_values(run: &SourceRun, place: usize, column: usize) -> Result<bool> {
    let table = &run.source.tables[place];
    let mut search = run.begin().await?;
    let mirror = table_in(search.workspace(), table.target()).await?;
    let outputs = vec![field(&mirror, &table.origin, column)?];
    is_any(search_nulls(run, search.workspace(), &mirror, &table.origin, column, outputs).await?).await
}

pub(super) async fn has_values(run: &SourceRun, place: usize, column: usize) -> Result<bool> {
    let table = &run.source.tables[place];
    let mut search = run.begin().await?;
    let mirror = table_in(search.workspace(), table.target()).await?;
    let value = field(&mirror, &table.origin, column)?;
    let filter = Expr::IsNotNull(value.clone().into());
    is_any(search_own(run, search.workspace(), &mirror, vec![value], filter).await?).await
}

/// Says which column has nulls that its database may not have, if any does.
pub(super) async fn lacking_values(run: &mut SourceRun) -> Result<Option<String>> {
    for (place, table) in run.source.clone().tables.iter().enumerate() {
        for (at, _) in table.origin.topic.columns.iter().enumerate().filter(|(_, it)| it.may_lack_values) {
            if lacks_values(run, place, at).await? {
                return Ok(Some(format!(
                    "{}.{} is null in older rows, since Debezium did not send their values: have it make a new snapshot",
                    table.origin.name, table.origin.columns[at].name
                )));
            }
            redescribe(run, place, |origin| origin.topic.columns[at].may_lack_values = false, []).await?;
        }
    }
    Ok(None)
}

pub(super) fn may_lack_values(table: &OriginTable) -> bool {
    table.topic.columns.iter().any(|column| column.may_lack_values)
}
