//! A copy of the tables that are new to a source, or stale. It reads them in one snapshot.
//!
//! ```text
//! the server's log   ──────┬───────────────────┬────────────▶
//!                   the source's position    the snapshot
//! tables to copy                               read here, into hidden tables
//! the other tables         followed to there ─▶
//! ```
//!
//! One commit then has the other tables' last changes, puts the hidden tables in place, and moves the position. So no snapshot of
//! Silt's shows a mixture, and a copy that is interrupted leaves only hidden tables, with which the next [may go on](crate::resume).
//!
//! A shard cannot replace a table that others feed, so it [has its own way](crate::shard_copy) to that one commit.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use silt_core::catalog::{MirroredTable, PartialCopy, SourceSlot};
use silt_core::error::SqlState;
use silt_core::{Result, TableId, UnixMillis};
use silt_log::ddl::SourceEvent;
use silt_log::{Alteration, Ddl};
use silt_txn::Transaction;

use crate::apply::{StreamBytes, copy_if_too_large};
use crate::copy_rows::{EstimatedSize, RangeReader, RowCopy, TableToCopy};
use crate::run::{SourceRun, SourceSetback, table_in};
use crate::{columns, rewrite, shard_copy};

/// The `snapshot` lists no tables. What earlier tries have read must have been brought up to it.
/// It has all that the server had committed by `taken_at`.
/// `catch_up` follows the other tables to there, and returns the open transaction that has the last of their changes.
pub(crate) async fn install(
    run: &mut SourceRun,
    rows: RowCopy<impl RangeReader>,
    snapshot: PartialCopy,
    taken_at: UnixMillis,
    catch_up: impl FnOnce(&mut SourceRun) -> BoxFuture<'_, Result<Transaction, SourceSetback>>,
) -> Result<(), SourceSetback> {
    let PartialCopy { slot, position, .. } = snapshot.clone();
    let tables = rows.tables.clone();
    let is_new = |(table, _): &(TableToCopy, _)| run.source.partial_table(table.place).is_none();
    let (new, sizes): (Vec<_>, Vec<_>) = tables.iter().cloned().zip(rows.sizes.clone()).filter(is_new).unzip();
    let rows_read = run.source.partial_copy.iter().flat_map(|it| &it.tables).map(|it| it.rows).sum();
    run.progress(|progress| progress.rows_copied = rows_read);
    let is_shard = run.source.options.shard_column.is_some();
    let mut in_pieces = Vec::from_iter(tables.iter().map(|table| table.place));
    let (held, filled);
    if is_shard {
        in_pieces.retain(|&place| run.source.partial_table(place).is_some());
        in_pieces.extend(shard_copy::begin(run, &new, &sizes).boxed().await?);
        let mut transaction = catch_up(run).await?;
        held = held_bytes(run, &mut transaction);
        filled = shard_copy::read(run, rows, transaction, &in_pieces, snapshot).boxed().await;
    } else {
        make_hidden_tables(run, &new, &sizes).await?;
        rows.read(run, run.begin().await?, &in_pieces, snapshot).boxed().await?;
        let mut transaction = catch_up(run).await?;
        held = held_bytes(run, &mut transaction);
        for table in &tables {
            reshape(run, &mut transaction, table).await?;
        }
        filled = Ok(transaction);
    }
    let has_rows_in_commit = in_pieces.len() < tables.len();
    let was_filled = filled.is_ok();
    match async { commit(run, filled?, tables, slot, position).await }.await {
        Ok(()) => run.needs_pieces = false,
        Err(error) if error.sql_state() == SqlState::LIMIT_EXCEEDED && has_rows_in_commit => {
            // The tables still need their copy, so the caller comes back.
            run.needs_pieces = true;
            return Ok(run.reread().await?);
        }
        Err(error) if was_filled => return Err(copy_if_too_large(error.into(), &held)),
        Err(error) => return Err(error.into()),
    }
    run.note_current(Some(taken_at));
    if is_shard {
        rewrite::finish(run).await?;
        shard_copy::drop_unused_columns(run).boxed().await?;
    }
    Ok(())
}

/// How much the transaction has for each of the tables that have been followed to the snapshot.
fn held_bytes(run: &SourceRun, transaction: &mut Transaction) -> StreamBytes {
    let places = BTreeMap::from_iter(run.source.tables.iter().enumerate().map(|(place, it)| (it.mirror, place)));
    let mut bytes = StreamBytes::new();
    for write in transaction.workspace().writes_mut().table_writes_mut() {
        if let Some(&place) = places.get(&write.table.id) {
            *bytes.entry(place).or_default() += write.size_bytes() as usize;
        }
    }
    bytes
}

async fn commit(
    run: &mut SourceRun,
    mut transaction: Transaction,
    tables: Vec<TableToCopy>,
    slot: SourceSlot,
    position: u64,
) -> Result<()> {
    let described = tables.into_iter().map(|table| (table.place, Arc::new(table.found.table)));
    run.add_event(&mut transaction, SourceEvent::Described(described.collect())).await?;
    let rows = run.progress(|progress| std::mem::take(&mut progress.rows_copied));
    run.add_event(&mut transaction, SourceEvent::Copied { slot, rows, keeps_identity: true }).await?;
    run.commit_ddl(transaction, position).await
}

async fn make_hidden_tables(run: &mut SourceRun, tables: &[TableToCopy], sizes: &[EstimatedSize]) -> Result<()> {
    // This is never committed. It finds a view that stands in the way before the copy, and not after it.
    let mut trial = run.begin().await?;
    let resources = run.node.manager.resources().clone();
    let mut hidden = Vec::new();
    for (table, size) in tables.iter().zip(sizes) {
        reshape(run, &mut trial, table).await?;
        let altered = table_in(trial.workspace(), run.source.tables[table.place].mirror).await?;
        let terms =
            resources.objects.get().map(|it| it.loader.bulk_terms(&run.node.log().latest(), &altered, size.rows));
        let schema = columns::schema_like(&table.found.table, &altered.schema);
        hidden.push((table.place, Arc::new(schema), terms.map_or(1, |terms| terms.tablets)));
    }
    run.note(SourceEvent::CopyBegun(hidden)).await
}

/// Gives a mirror that is about to be replaced the columns of its successor, so that its views follow as they would any `ALTER TABLE`.
async fn reshape(run: &SourceRun, transaction: &mut Transaction, table: &TableToCopy) -> Result<()> {
    let MirroredTable { origin, mirror, .. } = &run.source.tables[table.place];
    alter_emptied(run, transaction, *mirror, columns::alterations(origin, &table.found, false)?).await
}

pub(crate) async fn alter_emptied(
    run: &SourceRun,
    transaction: &mut Transaction,
    mirror: TableId,
    alterations: Vec<Alteration>,
) -> Result<()> {
    if !alterations.is_empty() {
        let workspace = transaction.workspace();
        workspace.expire_snapshot();
        let name = table_in(workspace, mirror).await?.name.clone();
        let without_key = vec![Alteration::SetKey { table: mirror, columns: Vec::new() }];
        workspace.push_ddl(Ddl::AlterTable { name, if_exists: false, alterations: without_key }).await?;
    }
    run.alter(transaction, mirror, alterations).await
}
