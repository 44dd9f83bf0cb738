//! Reads the rows of a copy, over several connections that share one snapshot.
//!
//! The tables are divided into ranges, which the readers take from one queue. A reader holds only the batch that it
//! is filling and the one that it is committing, so a copy of any size takes a few megabytes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use silt_core::catalog::{OriginTable, Table};
use silt_core::change::Batch;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_txn::table_write::TableWrite;
use silt_txn::{Transaction, checks};
use tokio::sync::Mutex;
use tokio::task::JoinSet;

use crate::changes::MirrorRows;
use crate::postgres::describe::{FoundTable, quoted_name};
use crate::run::{SourceRun, commit_patiently, table_in};
use crate::shards;

pub(crate) const MAX_CONNECTIONS: u64 = 4;

#[derive(Clone)]
pub(crate) struct TableToCopy {
    /// Among the source's tables.
    pub place: usize,
    pub found: FoundTable,
}

/// A connection that has the copy's snapshot.
pub(crate) trait RangeReader: Send + 'static {
    type Range: Send + Sync;

    /// Returns the query that reads the range.
    fn prepare(&mut self, table: &OriginTable, range: &Self::Range) -> impl Future<Output = Result<String>> + Send;

    fn ask(&mut self, sql: &str) -> impl Future<Output = Result<()>> + Send;

    /// Sets the values of the query's next row, and returns whether there was one.
    fn read_row(&mut self, table: &OriginTable, rows: &mut MirrorRows) -> impl Future<Output = Result<bool>> + Send;

    fn finish(self) -> impl Future<Output = Result<()>> + Send;
}

#[derive(Clone, Default)]
pub(crate) struct EstimatedSize {
    pub rows: u64,
    pub bytes: u64,
}

pub(crate) struct RowCopy<R: RangeReader> {
    pub tables: Vec<TableToCopy>,
    pub sizes: Vec<EstimatedSize>,
    /// Each with the index of its table.
    pub ranges: VecDeque<(usize, R::Range)>,
    pub connections: Vec<R>,
}

/// What the readers of a copy share.
struct CopyReaders<R: RangeReader> {
    run: SourceRun,
    targets: Vec<CopyTargetTable>,
    ranges: parking_lot::Mutex<VecDeque<(usize, R::Range)>>,
    transaction: Mutex<Transaction>,
    /// How much they have added to that.
    transaction_bytes: AtomicU64,
}

struct CopyTargetTable {
    origin: OriginTable,
    table: Arc<Table>,
    /// Whether each batch is a commit, and not a part of the copy's own transaction.
    is_in_pieces: bool,
}

impl<R: RangeReader> Default for RowCopy<R> {
    fn default() -> Self {
        Self { tables: Vec::new(), sizes: Vec::new(), ranges: VecDeque::new(), connections: Vec::new() }
    }
}

impl<R: RangeReader> RowCopy<R> {
    /// Commits the rows of the tables whose places are `in_pieces`, and adds those of the others to the transaction.
    pub async fn read(self, run: &SourceRun, mut transaction: Transaction, in_pieces: &[usize]) -> Result<Transaction> {
        let mut targets = Vec::new();
        for TableToCopy { place, found } in self.tables {
            let known = &run.source.tables[place];
            let table = table_in(transaction.workspace(), known.target()).await?;
            targets.push(CopyTargetTable { origin: found.table, table, is_in_pieces: in_pieces.contains(&place) });
        }
        let transaction = Mutex::new(transaction);
        let shared = Arc::new(CopyReaders {
            run: run.clone(),
            targets,
            ranges: self.ranges.into(),
            transaction,
            transaction_bytes: AtomicU64::new(0),
        });
        let mut readers =
            JoinSet::from_iter(self.connections.into_iter().map(|origin| shared.clone().read_all(origin).boxed()));
        while let Some(outcome) = readers.join_next().await {
            outcome.map_err(Error::internal)??;
        }
        Ok(Arc::into_inner(shared).expect("every reader has ended").transaction.into_inner())
    }
}

impl<R: RangeReader> CopyReaders<R> {
    async fn read_all(self: Arc<Self>, mut origin: R) -> Result<()> {
        let next = || self.ranges.lock().pop_front();
        while let Some((table, range)) = next() {
            let target = &self.targets[table];
            let place = format!("copying {}", quoted_name(&target.origin));
            self.read_range(&mut origin, target, &range).await.map_err(|error| error.context(place))?;
        }
        origin.finish().await
    }

    async fn read_range(&self, origin: &mut R, target: &CopyTargetTable, range: &R::Range) -> Result<()> {
        let sql = origin.prepare(&target.origin, range).await?;
        // A reader that waits there for a lock must not keep out the one that holds it.
        let _turn = self.run.node.copy_readers.acquire().await.map_err(Error::internal)?;
        origin.ask(&sql).await?;
        let mut table = target.table.clone();
        let mut rows = MirrorRows::new(&self.run, &table, &target.origin)?;
        let mut last = None;
        loop {
            // Once another shard has altered the table, each piece would be refused, converted and sent again.
            if target.is_in_pieces
                && let Some(latest) = self.run.node.log().latest().catalog.tables.get(&table.id)
                && latest.schema.version > table.schema.version
            {
                table = latest.clone();
                rows = MirrorRows::new(&self.run, &table, &target.origin)?;
            }
            let (is_done, ()) = tokio::try_join!(fill(origin, &target.origin, &mut rows), self.write(target, last))?;
            last = Some((table.clone(), rows.take_batch()));
            if is_done {
                return self.write(target, last).await;
            }
        }
    }

    /// A batch comes with the table as it was when the rows were encoded.
    async fn write(&self, target: &CopyTargetTable, batch: Option<(Arc<Table>, Batch)>) -> Result<()> {
        let Some((table, batch)) = batch.filter(|(_, batch)| !batch.is_empty()) else { return Ok(()) };
        let rows = batch.len() as u64;
        if target.is_in_pieces {
            let mut own = self.run.begin().await?;
            add_batch(&mut own, &table, batch).await?;
            commit_patiently(own).await?;
        } else {
            // The server's size is a guess, or that of compressed values.
            let bytes = batch.size_bytes() as u64;
            if self.transaction_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes > 2 * shards::room_bytes(&self.run) {
                return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the shard is too large for one commit"));
            }
            add_batch(&mut *self.transaction.lock().await, &table, batch).await?;
        }
        self.run.progress(|progress| progress.rows_copied += rows);
        metrics::counter!("silt_source_rows_copied_total").increment(rows);
        Ok(())
    }
}

async fn add_batch(transaction: &mut Transaction, table: &Arc<Table>, batch: Batch) -> Result<()> {
    let mut write = TableWrite::new(table, None);
    transaction.workspace().keep(&mut write, batch).await?;
    checks::push(transaction.workspace(), write).await.map(drop)
}

/// Reads one batch, and returns whether it is the last.
pub(crate) async fn fill(origin: &mut impl RangeReader, table: &OriginTable, rows: &mut MirrorRows) -> Result<bool> {
    while !rows.is_full() {
        if !origin.read_row(table, rows).await? {
            return Ok(true);
        }
        rows.upsert()?;
    }
    Ok(false)
}
