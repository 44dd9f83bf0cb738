//! A copy of a shard, from a snapshot of its server.
//!
//! A first commit gives the shared tables the copy's columns, and keeps other shards from dropping them. A small table's old rows
//! are then deleted, and its new ones written, in the copy's last commit. A large one is [rewritten](crate::rewrite) in pieces, which
//! that same commit shows.

use silt_core::Result;
use silt_core::catalog::{PartialCopy, RewriteStage};
use silt_core::error::SqlState;
use silt_log::Alteration;
use silt_log::ddl::SourceEvent;
use silt_txn::Transaction;

use crate::copy_rows::{EstimatedSize, RangeReader, RowCopy, TableToCopy};
use crate::run::{SourceRun, table_in};
use crate::{rewrite, shards};

/// How often a change of columns is tried, if other shards keep altering the table first.
const MAX_RACES: usize = 20;

/// Returns the places of the tables that are to be committed in pieces.
pub(crate) async fn begin(run: &mut SourceRun, tables: &[TableToCopy], sizes: &[EstimatedSize]) -> Result<Vec<usize>> {
    // An interrupted copy may have been given up since this try began.
    rewrite::settle(run).await?;
    if tables.is_empty() {
        return Ok(Vec::new());
    }
    let stages = choose_stages(run, tables, sizes).await?;
    let mut races = 1..MAX_RACES;
    while let Err(error) = announce(run, tables, &stages).await {
        if !error.is_retry() || races.next().is_none() {
            return Err(error);
        }
        rewrite::settle(run).await?;
    }
    let in_pieces = tables.iter().zip(stages).filter(|(_, stage)| *stage != RewriteStage::InOneCommit);
    Ok(in_pieces.map(|(table, _)| table.place).collect())
}

async fn choose_stages(run: &SourceRun, tables: &[TableToCopy], sizes: &[EstimatedSize]) -> Result<Vec<RewriteStage>> {
    let mut room_bytes = shards::room_bytes(run);
    let mut stages = Vec::new();
    for (table, size) in tables.iter().zip(sizes) {
        let mut search = run.begin().await?;
        let mirror = table_in(search.workspace(), run.source.tables[table.place].mirror).await?;
        // Even a first copy may find rows, those of an earlier source of this name.
        stages.push(match shards::deletion_bytes(run, search.workspace(), &mirror, room_bytes).await? {
            Some(old_bytes) if !run.needs_pieces && size.bytes <= room_bytes - old_bytes => {
                room_bytes -= old_bytes + size.bytes;
                RewriteStage::InOneCommit
            }
            Some(0) => RewriteStage::Hidden,
            _ => RewriteStage::Beside,
        });
    }
    Ok(stages)
}

async fn announce(run: &mut SourceRun, tables: &[TableToCopy], stages: &[RewriteStage]) -> Result<()> {
    let shard_column = run.source.options.shard_column.as_deref().expect("the source is a shard");
    let mut transaction = run.begin().await?;
    let mut rewrites = Vec::new();
    for (TableToCopy { place, found }, &stage) in tables.iter().zip(stages) {
        let known = &run.source.tables[*place];
        shards::alter(run, &mut transaction, known, &found.table, shard_column).await?;
        rewrites.push((known.mirror, stage, found.table.columns.iter().map(|it| it.name.clone()).collect()));
    }
    rewrite::begin(run, &mut transaction, rewrites).await?;
    run.commit_ddl(transaction, run.position).await
}

/// Returns the transaction with the tables that are not `in_pieces` replaced in it.
pub(crate) async fn read(
    run: &SourceRun,
    rows: RowCopy<impl RangeReader>,
    mut transaction: Transaction,
    in_pieces: &[usize],
    snapshot: PartialCopy,
) -> Result<Transaction> {
    let places = Vec::from_iter(rows.tables.iter().map(|table| table.place).filter(|it| !in_pieces.contains(it)));
    for place in places {
        let mirror = table_in(transaction.workspace(), run.source.tables[place].mirror).await?;
        shards::delete_shard(run, transaction.workspace(), &mirror).await?;
    }
    rows.read(run, transaction, in_pieces, snapshot).await
}

/// A column of a shared table goes once no shard, row or view has it.
pub(crate) async fn drop_unused_columns(run: &mut SourceRun) -> Result<()> {
    for place in 0..run.source.tables.len() {
        let mut races = 1..MAX_RACES;
        while let Err(error) = drop_unused_columns_of(run, place).await {
            if !error.is_retry() || races.next().is_none() {
                return Err(error);
            }
        }
    }
    Ok(())
}

async fn drop_unused_columns_of(run: &mut SourceRun, place: usize) -> Result<()> {
    let table = run.source.tables[place].clone();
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
    Ok(())
}
