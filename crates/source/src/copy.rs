//! A copy of the tables that are new to a source, or stale. It reads them in the snapshot of a new slot.
//!
//! ```text
//! PostgreSQL's log   ──────┬───────────────────┬────────────▶
//!                   the source's position    the snapshot
//! tables to copy                               read here, into hidden tables
//! the other tables         followed to there ─▶
//! ```
//!
//! One commit then has the other tables' last changes, puts the hidden tables in place, and moves the position. So no snapshot of
//! Silt's shows a mixture, and a copy that is interrupted leaves only hidden tables, which the next one drops.
//!
//! A shard cannot replace a table that others feed. Its old rows are deleted, and its new ones written, in that one commit.

use std::sync::Arc;

use silt_core::catalog::{MirrorState, MirroredTable, SourceSlot};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_log::ddl::SourceEvent;
use silt_log::{Alteration, Ddl};
use silt_txn::Transaction;

use crate::copy_rows::{RowCopy, TableToCopy, import};
use crate::follow::catch_up;
use crate::look::look;
use crate::postgres::connection::OriginConnection;
use crate::postgres::describe::{FoundTable, describe};
use crate::run::{SourceRun, SourceSetback, cannot_follow, table_in};
use crate::{columns, shards, verdict};

pub(crate) async fn copy(
    run: &mut SourceRun,
    mut exporter: OriginConnection,
    timeline: String,
) -> Result<(), SourceSetback> {
    let mut reader = OriginConnection::for_sql(&run.address()?).await?;
    run.progress(|progress| progress.rows_copied = 0);
    publish(run, &mut reader).await?;
    let snapshot = run.slots().create(&mut exporter, run.source.slot.is_some()).await?;
    let taken_at = run.now();
    import(&mut reader, &snapshot).await?;
    let mut tables = Vec::new();
    for (place, found) in describe(&mut reader, &run.names(), &run.source.publication).await?.into_iter().enumerate() {
        if is_followed(&run.source.tables[place]) {
            continue;
        }
        if !found.obstacles.is_empty() || found.table.publication_version.is_empty() {
            return Err(Error::retry(format!("table \"{}\" was changed as its copy began", found.table.name)).into());
        }
        tables.push(TableToCopy { place, found });
    }
    let rows = RowCopy::plan(run, reader, &snapshot, &tables).await?;
    drop(exporter);

    let mut transaction;
    if let Some(shard_column) = run.source.options.shard_column.clone() {
        transaction = catch_up(run, snapshot.position).await?;
        for TableToCopy { place, found } in &tables {
            clear_shard(run, &mut transaction, *place, found, &shard_column).await?;
        }
        transaction = rows.add_to(run, transaction).await?;
    } else {
        make_hidden_tables(run, &tables, &rows).await?;
        rows.commit_in_pieces(run).await?;
        transaction = catch_up(run, snapshot.position).await?;
        for table in &tables {
            reshape(run, &mut transaction, table).await?;
        }
    }
    let described = tables.into_iter().map(|table| (table.place, Arc::new(table.found.table)));
    run.add_event(&mut transaction, SourceEvent::Described(described.collect())).await?;
    let slot = run.source.slot.clone().unwrap_or_else(|| SourceSlot { name: run.slots().own(), timeline });
    let rows = run.progress(|progress| std::mem::take(&mut progress.rows_copied));
    run.add_event(&mut transaction, SourceEvent::Copied { slot, rows }).await?;
    run.commit_ddl(transaction, snapshot.position).await?;
    run.note_current(Some(taken_at));
    if run.source.options.shard_column.is_some() {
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

fn is_followed(table: &MirroredTable) -> bool {
    table.state == MirrorState::Following
}

/// Publishes the tables to copy. Any other that has gone stale joins them now, and not after a copy that it would spoil.
async fn publish(run: &mut SourceRun, origin: &mut OriginConnection) -> Result<()> {
    let found = look(run, origin, None).await?.tables;
    // Publishing a table that has lost its key would make its own updates fail.
    if let Some(unusable) = found.iter().find(|found| !found.obstacles.is_empty()) {
        return Err(cannot_follow(unusable.obstacles.join("; ")));
    }
    let has_gone_stale = |&place: &usize| {
        let known = &run.source.tables[place];
        is_followed(known) && verdict::staleness(&known.origin, &found[place], &run.source.options).is_some()
    };
    let stale = Vec::from_iter((0..found.len()).filter(has_gone_stale));
    if !stale.is_empty() {
        run.note(SourceEvent::Stale(stale)).await?;
    }
    let (mut added, mut kept) = (Vec::new(), Vec::new());
    for (known, FoundTable { table, .. }) in run.source.tables.iter().zip(&found) {
        if is_followed(known) { kept.push(table.oid) } else { added.push(table) }
    }
    run.slots().publish(origin, &added, &kept).await
}

async fn make_hidden_tables(run: &mut SourceRun, tables: &[TableToCopy], rows: &RowCopy) -> Result<()> {
    // This is never committed. It finds a view that stands in the way before the copy, and not after it.
    let mut trial = run.begin().await?;
    let resources = run.node.manager.resources().clone();
    let mut hidden = Vec::new();
    for (table, &rows) in tables.iter().zip(&rows.estimated_rows) {
        reshape(run, &mut trial, table).await?;
        let altered = table_in(trial.workspace(), run.source.tables[table.place].mirror).await?;
        let terms = resources.objects.get().map(|it| it.loader.bulk_terms(&run.node.log().latest(), &altered, rows));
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

async fn clear_shard(
    run: &SourceRun,
    transaction: &mut Transaction,
    place: usize,
    found: &FoundTable,
    shard_column: &str,
) -> Result<()> {
    let id = run.source.tables[place].mirror;
    // Even a first copy may find rows, those of an earlier source of this name.
    let may_have_rows = transaction.catalog().await?.check_copied(id).is_ok();
    let mirror = table_in(transaction.workspace(), id).await?;
    if may_have_rows {
        shards::delete_own_rows(transaction.workspace(), &mirror, &run.source).await?;
    }
    run.alter_shared(transaction, id, &found.table, shard_column).await
}
