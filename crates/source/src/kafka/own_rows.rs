//! Finds and removes the rows that a source has in a table, which other shards may share.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Expr};
use futures::{FutureExt, TryStreamExt};
use silt_core::catalog::Table;
use silt_core::{Result, TableId};
use silt_query::RowStream;
use silt_txn::Transaction;
use silt_txn::values::syntax;

use crate::run::{SourceRun, commit_patiently, table_in};
use crate::{held, shards};

/// A generous guess of what the delete of one row takes, besides its key.
const DELETE_BYTES: usize = 64;
const PIECE_ROWS: usize = 1024;

/// The keys of the rows with these marks, or of all.
async fn search(
    run: &SourceRun,
    search: &mut Transaction,
    table: TableId,
    marks: Option<&BTreeSet<u32>>,
) -> Result<(Arc<Table>, RowStream)> {
    let mirror = table_in(search.workspace(), table).await?;
    let mut filter = match marks {
        Some(marks) => held::has_mark_among(&mirror, marks),
        None => Expr::value(ast::Value::Boolean(true)),
    };
    if let Some(shard) = run.source.shard_value(mirror.id) {
        filter = shards::binary(shards::is_of_shard(&mirror, &shard), BinaryOperator::And, filter);
    }
    let key = mirror.schema.key.iter().filter_map(|&id| mirror.schema.column(id));
    let outputs = key.map(|column| syntax::field("shared", column)).collect();
    let keys = shards::search(search.workspace(), &mirror, outputs, filter).boxed().await?;
    Ok((mirror, keys))
}

pub(super) async fn has_any(run: &SourceRun, table: TableId, marks: Option<&BTreeSet<u32>>) -> Result<bool> {
    let mut transaction = run.begin().await?;
    let (_, keys) = search(run, &mut transaction, table, marks).await?;
    keys.try_any(|batch| std::future::ready(batch.num_rows() > 0)).await
}

/// It takes several commits if there are many. Nothing else may be written meanwhile, so it can start over after a crash.
pub(super) async fn remove(run: &mut SourceRun, table: TableId, marks: &BTreeSet<u32>) -> Result<()> {
    let mut transaction = run.begin().await?;
    let (mirror, mut keys) = search(run, &mut transaction, table, Some(marks)).await?;
    let mut piece = run.begin().await?;
    let mut piece_bytes = 0;
    while let Some(batch) = keys.try_next().await? {
        let row_bytes = DELETE_BYTES + batch.get_array_memory_size() / batch.num_rows().max(1);
        for first in (0..batch.num_rows()).step_by(PIECE_ROWS) {
            if piece_bytes > shards::room_bytes(run) / 2 {
                let next = run.begin().await?;
                commit(run, std::mem::replace(&mut piece, next)).await?;
                piece_bytes = 0;
            }
            let some = batch.slice(first, PIECE_ROWS.min(batch.num_rows() - first));
            shards::delete(piece.workspace(), &mirror, &some).await?;
            piece_bytes += (some.num_rows() * row_bytes) as u64;
        }
    }
    commit(run, piece).await
}

/// With a position, it cannot be committed late, over newer rows.
async fn commit(run: &mut SourceRun, mut piece: Transaction) -> Result<()> {
    run.set_position(&mut piece, run.position + 1);
    commit_patiently(piece).await?;
    run.position += 1;
    Ok(())
}
