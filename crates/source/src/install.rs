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
//! Silt's shows a mixture, and a copy that is interrupted leaves only hidden tables, which the next one drops.
//!
//! A shard cannot replace a table that others feed. Its old rows are deleted, and its new ones written, in that one commit. Only a
//! large first copy is committed in pieces, and queries leave out the shard until then.

use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::BoxFuture;
use silt_core::catalog::{MirrorState, MirroredTable, SourceSlot};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_log::ddl::SourceEvent;
use silt_log::{Alteration, Ddl};
use silt_txn::Transaction;

use crate::copy_rows::{EstimatedSize, RangeReader, RowCopy, TableToCopy};
use crate::run::{SourceRun, SourceSetback, commit_patiently, table_in};
use crate::{columns, shards};

/// So much of a shard, as its server stores it, is copied in one commit.
const WHOLE_SHARD_BYTES: u64 = 32 << 20;

/// `catch_up` follows the other tables to the snapshot's `position`, and returns the open transaction that has the last of their changes.
pub(crate) async fn install(
    run: &mut SourceRun,
    rows: RowCopy<impl RangeReader>,
    slot: SourceSlot,
    position: u64,
    catch_up: impl FnOnce(&mut SourceRun) -> BoxFuture<'_, Result<Transaction, SourceSetback>>,
) -> Result<(), SourceSetback> {
    let (tables, sizes) = (rows.tables.clone(), rows.sizes.clone());
    let taken_at = run.now();
    run.progress(|progress| progress.rows_copied = 0);
    let is_shard = run.source.options.shard_column.is_some();
    let advise = |error: Error| match error.sql_state() {
        SqlState::LIMIT_EXCEEDED if is_shard => {
            error.context("a shard's later copy must fit in one commit; DROP TABLE and ADD TABLE make a first one")
        }
        _ => error,
    };
    let mut transaction;
    if let Some(shard_column) = run.source.options.shard_column.clone() {
        let in_pieces = hide_large_shards(run, &tables, &sizes, &shard_column).await?;
        transaction = catch_up(run).await?;
        let whole = async {
            for TableToCopy { place, found } in tables.iter().filter(|table| !in_pieces.contains(&table.place)) {
                let id = run.source.tables[*place].mirror;
                // Even a first copy may find rows, those of an earlier source of this name.
                let mirror = table_in(transaction.workspace(), id).await?;
                shards::delete_shard(transaction.workspace(), &mirror, &run.source.name).await?;
                run.alter_shared(&mut transaction, id, &found.table, &shard_column).await?;
            }
            rows.read(run, transaction, &in_pieces).await
        };
        transaction = whole.await.map_err(advise)?;
    } else {
        make_hidden_tables(run, &tables, &sizes).await?;
        rows.read(run, run.begin().await?, &Vec::from_iter(tables.iter().map(|table| table.place))).await?;
        transaction = catch_up(run).await?;
        for table in &tables {
            reshape(run, &mut transaction, table).await?;
        }
    }
    let described = tables.into_iter().map(|table| (table.place, Arc::new(table.found.table)));
    run.add_event(&mut transaction, SourceEvent::Described(described.collect())).await?;
    let rows = run.progress(|progress| std::mem::take(&mut progress.rows_copied));
    run.add_event(&mut transaction, SourceEvent::Copied { slot, rows }).await?;
    run.commit_ddl(transaction, position).await.map_err(advise)?;
    run.note_current(Some(taken_at));
    if is_shard {
        drop_unused_columns(run).await?;
    }
    Ok(())
}

/// A column of a shared table goes once no shard, row or view has it.
async fn drop_unused_columns(run: &mut SourceRun) -> Result<()> {
    for (place, table) in run.source.clone().tables.iter().enumerate() {
        let mut search = run.begin().await?;
        let mirror = table_in(search.workspace(), table.mirror).await?;
        for name in shards::unused_columns(&*search.workspace().catalog().await?, &mirror) {
            if shards::has_values(search.workspace(), &mirror, &name).await? {
                continue;
            }
            let mut transaction = run.begin().await?;
            match run.alter(&mut transaction, mirror.id, vec![Alteration::DropColumn { name, if_exists: true }]).await {
                Err(error) if error.sql_state() == SqlState::DEPENDENT_OBJECTS => continue,
                altered => altered?,
            }
            // With this, the log checks that no shard has begun to use it meanwhile.
            run.add_event(&mut transaction, SourceEvent::Described(vec![(place, table.origin.clone())])).await?;
            run.commit_ddl(transaction, run.position).await?;
        }
    }
    Ok(())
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
    let alterations = columns::alterations(origin, &table.found, false)?;
    if !alterations.is_empty() {
        let workspace = transaction.workspace();
        workspace.expire_snapshot();
        let name = table_in(workspace, *mirror).await?.name.clone();
        let without_key = vec![Alteration::SetKey { table: *mirror, columns: Vec::new() }];
        workspace.push_ddl(Ddl::AlterTable { name, if_exists: false, alterations: without_key }).await?;
    }
    run.alter(transaction, *mirror, alterations).await
}

/// Makes ready for the copies that are to be committed in pieces, and returns the places of their tables. A small one is not, since
/// hiding a shard and showing it each cost the table its rollups.
async fn hide_large_shards(
    run: &mut SourceRun,
    tables: &[TableToCopy],
    sizes: &[EstimatedSize],
    shard_column: &str,
) -> Result<Vec<usize>> {
    let mut room_bytes = WHOLE_SHARD_BYTES.min(run.node.manager.resources().settings.max_transaction_bytes / 4);
    let (mut large, mut transaction) = (Vec::new(), run.begin().await?);
    for (TableToCopy { place, found }, size) in tables.iter().zip(sizes) {
        let MirroredTable { mirror, state: MirrorState::Uncopied, .. } = run.source.tables[*place] else { continue };
        match room_bytes.checked_sub(size.bytes) {
            Some(left) => room_bytes = left,
            None => {
                run.alter_shared(&mut transaction, mirror, &found.table, shard_column).await?;
                large.push(*place);
            }
        }
    }
    if !large.is_empty() {
        run.add_event(&mut transaction, SourceEvent::ShardHidden(large.clone())).await?;
        run.commit_ddl(transaction, run.position).await?;
    }
    for &place in &large {
        let mut search = run.begin().await?;
        let mirror = table_in(search.workspace(), run.source.tables[place].mirror).await?;
        let mut leftovers = shards::keys_of_shard(search.workspace(), &mirror, &run.source.name).await?;
        while let Some(keys) = leftovers.try_next().await? {
            let mut deletion = run.begin().await?;
            shards::delete(deletion.workspace(), &mirror, &keys).await?;
            commit_patiently(deletion).await?;
        }
    }
    if !large.is_empty() {
        // This shuts out any deletion whose commit was in doubt.
        run.note(SourceEvent::ShardHidden(large.clone())).await?;
    }
    Ok(large)
}
