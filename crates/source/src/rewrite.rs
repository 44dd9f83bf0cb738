//! Takes a shard's [rewrites](ShardRewrite) through their stages.
//!
//! All that is left to do can be told from the catalog and the table, and none of it needs the source's server. So any run can
//! carry on where another has ended, even that of a source which has been dropped or has let go of the table.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use datafusion::arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use futures::{FutureExt, TryStreamExt};
use silt_core::catalog::{MirrorState, RewriteStage, ShardRewrite, Table};
use silt_core::error::SqlState;
use silt_core::{Error, Result, TableId};
use silt_log::ddl::SourceEvent;
use silt_txn::{Transaction, WriteMode};

use crate::run::{RESEND_PAUSE, SourceRun, commit_patiently, table_in};
use crate::shards;

const PIECE_BYTES: usize = 2 << 20;
const PIECES_AT_ONCE: usize = 4;

/// Adds these rewrites of the source's own shard to the transaction.
pub(crate) async fn begin(
    run: &mut SourceRun,
    transaction: &mut Transaction,
    tables: Vec<(TableId, RewriteStage, Vec<String>)>,
) -> Result<()> {
    let mut rewrites = run.source.rewrites.clone();
    let own = |(table, stage, columns)| ShardRewrite { table, shard: run.source.name.clone(), stage, columns };
    rewrites.extend(tables.into_iter().map(own));
    run.add_event(transaction, SourceEvent::Rewrites(rewrites.clone())).await?;
    Arc::make_mut(&mut run.source).rewrites = rewrites;
    Ok(())
}

/// From this transaction on, the shard's changes to the table make a new copy, which takes the place of its rows at `Copied`.
pub(crate) async fn begin_beside(run: &mut SourceRun, transaction: &mut Transaction, table: TableId) -> Result<()> {
    begin(run, transaction, vec![(table, RewriteStage::Beside, Vec::new())]).await
}

/// Empties the shard in the transaction, and returns about how many bytes that has added to it.
pub(crate) async fn truncate(run: &mut SourceRun, transaction: &mut Transaction, mirror: &Arc<Table>) -> Result<u64> {
    let bytes = shards::deletion_bytes(run, transaction.workspace(), mirror, shards::room_bytes(run)).await?;
    match run.source.rewrite_of(mirror.id).cloned() {
        None if bytes.is_none() => {
            return begin(run, transaction, vec![(mirror.id, RewriteStage::Replacing, Vec::new())]).await.map(|()| 0);
        }
        // A copy from Kafka has met it, and has committed all before it. Nobody sees those rows, and a later run would begin here.
        Some(copy) if bytes.is_none() && copy.stage == RewriteStage::Beside => {
            clear(run, &copy).await?;
            // Beginning anew shuts out any deletion whose commit was in doubt.
            Arc::make_mut(&mut run.source).rewrites.retain(|it| *it != copy);
            begin(run, transaction, Vec::new()).await?;
            return begin_beside(run, transaction, mirror.id).await.map(|()| 0);
        }
        _ => shards::delete_shard(run, transaction.workspace(), mirror).await?,
    }
    Ok(bytes.unwrap_or(shards::room_bytes(run)))
}

/// Finishes the rewrites that queries already see, and removes the copies that cannot go on. No copy may begin before this.
pub(crate) async fn settle(run: &mut SourceRun) -> Result<()> {
    if run.source.options.shard_column.is_none() {
        return Ok(());
    }
    if run.node.log().snapshot().await?.catalog.sources.has_unowned_parts(&run.source) {
        run.note(SourceEvent::PartsAdopted).await?;
    }
    run.reread().await?;
    finish(run).await?;
    let source = run.source.clone();
    // A copy from Kafka goes on from its offsets.
    let goes_on = |table| source.tables.iter().any(|it| it.mirror == table && it.state == MirrorState::CatchingUp);
    let is_interrupted = |it: &ShardRewrite| {
        (it.stage != RewriteStage::Beside || !goes_on(it.table))
            && (it.shard != source.name || source.partial_table_in(it.table).is_none())
    };
    advance(run, is_interrupted, None).boxed().await
}

/// An earlier source of this name may still be at work on the shard's rows.
pub(crate) async fn wait_for_namesakes(run: &SourceRun) -> Result<()> {
    let source = &run.source;
    while source.options.shard_column.is_some() {
        let catalog = run.node.log().snapshot().await?.catalog;
        if !source.tables.iter().any(|it| catalog.sources.is_rewritten_by_another(source, it.mirror)) {
            break;
        }
        drop(catalog);
        tokio::time::sleep(RESEND_PAUSE).await;
    }
    Ok(())
}

/// Gives the rows that are shown under an alias their shard's name. Until then, no later commit may change the shard's rows.
pub(crate) async fn finish(run: &mut SourceRun) -> Result<()> {
    advance(run, |it| it.stage == RewriteStage::Replacing, Some(RewriteStage::Moving)).boxed().await?;
    advance(run, |it| it.stage == RewriteStage::Moving, None).boxed().await
}

/// Does the work of the chosen rewrites, and then gives them the `next` stage, or ends them.
async fn advance(
    run: &mut SourceRun,
    is_chosen: impl Fn(&ShardRewrite) -> bool,
    next: Option<RewriteStage>,
) -> Result<()> {
    let (chosen, mut rewrites): (Vec<_>, Vec<_>) = run.source.rewrites.iter().cloned().partition(is_chosen);
    if chosen.is_empty() {
        return Ok(());
    }
    for rewrite in chosen.into_iter().filter(ShardRewrite::is_in_pieces) {
        // No `ALTER SOURCE` would help, so no error here stops the source.
        let place = format!("rewriting the rows of shard \"{}\"", rewrite.shard);
        clear(run, &rewrite).await.map_err(|error| Error::retry(error).context(place))?;
        rewrites.extend(next.map(|stage| ShardRewrite { stage, ..rewrite }));
    }
    run.note(SourceEvent::Rewrites(rewrites)).await
}

/// Deletes the rows that are hidden, or if none are, moves those of the alias.
async fn clear(run: &SourceRun, rewrite: &ShardRewrite) -> Result<()> {
    let _turn = run.node.rewriters.acquire().await.map_err(Error::internal)?;
    loop {
        let has_progressed = AtomicBool::new(false);
        match clear_in_one_scan(run, rewrite, &has_progressed).boxed().await {
            // A long scan loses its snapshot as the delta fills. The next one finds only what is left.
            Err(_) if has_progressed.into_inner() => {}
            outcome => return outcome,
        }
    }
}

async fn clear_in_one_scan(run: &SourceRun, rewrite: &ShardRewrite, has_progressed: &AtomicBool) -> Result<()> {
    let mut search = run.begin().await?;
    search.workspace().fresh_catalog().await?;
    let mirror = &table_in(search.workspace(), rewrite.table).await?;
    let rows = match rewrite.hidden_value() {
        Some(hidden) => shards::keys_of_shard(search.workspace(), mirror, &hidden).await?,
        None => shards::rows_of_shard(search.workspace(), mirror, &rewrite.alias()).await?,
    };
    let commit_all = |batch: RecordBatch| async move {
        let mut piece_rows = batch.num_rows().div_ceil(batch.get_array_memory_size().div_ceil(PIECE_BYTES).max(1));
        let mut done = 0;
        while done < batch.num_rows() {
            let piece = batch.slice(done, piece_rows.min(batch.num_rows() - done));
            match commit_piece(run, rewrite, mirror, &piece).boxed().await {
                Ok(()) => {
                    done += piece.num_rows();
                    has_progressed.store(true, Ordering::Relaxed);
                }
                Err(error) if error.sql_state() == SqlState::LIMIT_EXCEEDED && piece_rows > 1 => piece_rows /= 2,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    };
    rows.try_for_each_concurrent(PIECES_AT_ONCE, commit_all).await
}

async fn commit_piece(run: &SourceRun, rewrite: &ShardRewrite, mirror: &Table, rows: &RecordBatch) -> Result<()> {
    let mut transaction = run.begin().await?;
    let (workspace, schema) = (transaction.workspace(), &mirror.schema);
    if rewrite.stage == RewriteStage::Moving {
        let key = Vec::from_iter(schema.key.iter().filter_map(|&id| schema.index_of(id)));
        shards::delete(workspace, mirror, &rows.project(&key).map_err(Error::internal)?).await?;
        let mut values = rows.columns().to_vec();
        let name = StringViewArray::from_iter_values(std::iter::repeat_n(&rewrite.shard, rows.num_rows()));
        values[0] = Arc::new(name) as ArrayRef;
        let names = Vec::from_iter(schema.columns.iter().map(|column| &*column.name));
        let named = RecordBatch::try_from_iter(names.iter().zip(values)).map_err(Error::internal)?;
        shards::write(workspace, mirror, WriteMode::Upsert, &names, &named).await?;
        if table_in(workspace, mirror.id).await?.schema.columns != schema.columns {
            return Err(Error::retry(format!("another source has altered {} meanwhile", mirror.name)));
        }
    } else {
        shards::delete(workspace, mirror, rows).await?;
    }
    commit_patiently(transaction).await
}
