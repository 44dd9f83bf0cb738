//! Reads the rows of a copy, over several connections that share one snapshot.
//!
//! The tables are divided into ranges, which the readers take from one queue. A reader holds only the batch that it
//! is filling and the one that it is committing, so a copy of any size takes a few megabytes.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::FutureExt;
use silt_core::catalog::{OriginTable, PartialCopy, PartialTable, Table};
use silt_core::change::Batch;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_txn::table_write::TableWrite;
use silt_txn::{Transaction, checks};
use tokio::sync::{Mutex, SemaphorePermit};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::changes::MirrorRows;
use crate::lease::{LeasedReader, RENEWAL_INTERVAL, Renewable};
use crate::postgres::describe::{FoundTable, quoted_name};
use crate::resume::{CopyNotes, description_digest};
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
pub(crate) trait RangeReader: Renewable {
    type Range: Send + Sync;

    /// Returns the query that reads the range.
    fn prepare(&mut self, table: &OriginTable, range: &Self::Range) -> impl Future<Output = Result<String>> + Send;

    fn ask(&mut self, sql: &str) -> impl Future<Output = Result<()>> + Send;

    /// Sets the values of the query's next row, and returns whether there was one.
    fn read_row(&mut self, table: &OriginTable, rows: &mut MirrorRows) -> impl Future<Output = Result<bool>> + Send;

    /// A condition that the last row meets, and all that follow it in this range or a later one. There is none if they have no order.
    fn rest(&self) -> Option<String> {
        None
    }

    fn finish(self) -> impl Future<Output = Result<()>> + Send;
}

#[derive(Clone, Default)]
pub(crate) struct EstimatedSize {
    pub rows: u64,
    pub bytes: u64,
}

pub(crate) struct TableRange<T> {
    /// Its index among the copy's.
    pub table: usize,
    /// It is above zero, grows from each range of a table to the next, and means the same in every snapshot.
    pub end: u64,
    pub range: T,
}

pub(crate) struct RowCopy<R: RangeReader> {
    pub tables: Vec<TableToCopy>,
    pub sizes: Vec<EstimatedSize>,
    pub ranges: VecDeque<TableRange<R::Range>>,
    pub connections: Vec<LeasedReader<R>>,
}

/// What the readers of a copy share.
struct CopyReaders<R: RangeReader> {
    run: SourceRun,
    targets: Vec<CopyTargetTable>,
    ranges: parking_lot::Mutex<VecDeque<TableRange<R::Range>>>,
    progress: Mutex<RangeProgress>,
    transaction: Mutex<Transaction>,
    /// How much they have added to that.
    transaction_bytes: AtomicU64,
}

struct RangeProgress {
    /// Its tables are in the copy's order.
    notes: CopyNotes,
    /// For each, the ranges beyond its `read_to`, by their ends.
    ahead: Vec<BTreeMap<u64, CommittedPart>>,
}

/// What has been committed of a range, and is not in the notes yet.
#[derive(Clone, Default)]
struct CommittedPart {
    rows: u64,
    /// As [`RangeReader::rest`] gave it.
    rest: Option<String>,
    is_last: bool,
}

impl RangeProgress {
    /// A range counts only once all before it have been committed.
    fn note_committed(&mut self, table: usize, end: u64, part: CommittedPart) {
        let known = self.ahead[table].entry(end).or_default();
        *known = CommittedPart { rows: known.rows + part.rows, ..part };
        let partial = &mut self.notes.partial.tables[table];
        while let Some(mut first) = self.ahead[table].first_entry() {
            let CommittedPart { rows, rest, is_last } = std::mem::take(first.get_mut());
            partial.rows += rows;
            partial.rest = rest.or(partial.rest.take());
            if !is_last {
                break;
            }
            partial.read_to = first.remove_entry().0;
        }
    }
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
    /// Leaves out the ranges that earlier tries have read.
    pub fn skip_read_ranges(&mut self, run: &SourceRun) {
        let read_to = |table: &TableToCopy| run.source.partial_table(table.place).map_or(0, |it| it.read_to);
        let read_to = Vec::from_iter(self.tables.iter().map(read_to));
        self.ranges.retain(|range| range.end > read_to[range.table]);
    }

    /// Commits the rows of the tables whose places are `in_pieces`, and adds those of the others to the transaction.
    pub async fn read(
        self,
        run: &SourceRun,
        mut transaction: Transaction,
        in_pieces: &[usize],
        mut partial: PartialCopy,
    ) -> Result<Transaction> {
        let mut targets = Vec::new();
        for TableToCopy { place, found } in self.tables {
            let known = &run.source.tables[place];
            let table = table_in(transaction.workspace(), known.target()).await?;
            let description = description_digest(&found.table);
            let unread = PartialTable { target: table.id, description, read_to: 0, rest: None, rows: 0 };
            partial.tables.push(run.source.partial_table(place).cloned().unwrap_or(unread));
            targets.push(CopyTargetTable { origin: found.table, table, is_in_pieces: in_pieces.contains(&place) });
        }
        let mut ahead = vec![BTreeMap::new(); targets.len()];
        for range in &self.ranges {
            ahead[range.table].insert(range.end, CommittedPart::default());
        }
        let transaction = Mutex::new(transaction);
        let shared = Arc::new(CopyReaders {
            run: run.clone(),
            targets,
            ranges: self.ranges.into(),
            progress: Mutex::new(RangeProgress { notes: CopyNotes::new(partial), ahead }),
            transaction,
            transaction_bytes: AtomicU64::new(0),
        });
        let mut readers =
            JoinSet::from_iter(self.connections.into_iter().map(|origin| shared.clone().read_all(origin).boxed()));
        while let Some(outcome) = readers.join_next().await {
            if let Err(error) = outcome.map_err(Error::internal)? {
                // With this held, no reader is cut short in a note of its own.
                let mut progress = shared.progress.lock().await;
                readers.shutdown().await;
                progress.notes.commit(run).await?;
                return Err(error);
            }
        }
        Ok(Arc::into_inner(shared).expect("every reader has ended").transaction.into_inner())
    }
}

impl<R: RangeReader> CopyReaders<R> {
    async fn read_all(self: Arc<Self>, origin: LeasedReader<R>) -> Result<()> {
        let next = || self.ranges.lock().pop_front();
        while let Some(range) = next() {
            let place = format!("copying {}", quoted_name(&self.targets[range.table].origin));
            let rows = self.read_range(&origin, &range).await.map_err(|error| error.context(place))?;
            self.note(&range, CommittedPart { rows, rest: None, is_last: true }).await?;
        }
        origin.into_inner().await?.finish().await
    }

    async fn note(&self, range: &TableRange<R::Range>, part: CommittedPart) -> Result<()> {
        if !self.targets[range.table].is_in_pieces {
            return Ok(());
        }
        let mut progress = self.progress.lock().await;
        progress.note_committed(range.table, range.end, part);
        if progress.notes.is_due() { progress.notes.commit(&self.run).await } else { Ok(()) }
    }

    /// The reader's lease is renewed meanwhile only for as long as those that have turns get anywhere.
    async fn wait_for_turn(&self, origin: &mut R) -> Result<SemaphorePermit<'_>> {
        let copied_rows = || self.run.node.copied_rows.load(Ordering::Relaxed);
        let (mut turn, mut seen_rows) = (pin!(self.run.node.copy_readers.acquire()), copied_rows());
        loop {
            if let Ok(turn) = timeout(RENEWAL_INTERVAL, &mut turn).await {
                return turn.map_err(Error::internal);
            }
            let rows = copied_rows();
            if std::mem::replace(&mut seen_rows, rows) != rows {
                origin.renew().await?;
            }
        }
    }

    /// Returns how many of its rows it has not noted.
    async fn read_range(&self, origin: &LeasedReader<R>, range: &TableRange<R::Range>) -> Result<u64> {
        let target = &self.targets[range.table];
        let origin = &mut *origin.lock().await?;
        let sql = origin.prepare(&target.origin, &range.range).await?;
        // A reader that waits there for a lock must not keep out the one that holds it.
        let _turn = self.wait_for_turn(origin).await?;
        origin.ask(&sql).await?;
        let mut table = target.table.clone();
        let mut rows = MirrorRows::new(&self.run, &table, &target.origin)?;
        let mut last = None;
        let mut count = 0;
        let mut rest = None;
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
            // That is where the batch ended which has just been written. Its last row would be read again.
            if let Some(rest) = std::mem::replace(&mut rest, origin.rest()) {
                let rows = std::mem::replace(&mut count, 1) - 1;
                self.note(range, CommittedPart { rows, rest: Some(rest), is_last: false }).await?;
            }
            let batch = rows.take_batch();
            count += batch.len() as u64;
            last = Some((table.clone(), batch));
            if is_done {
                return self.write(target, last).await.map(|()| count);
            }
        }
    }

    /// A batch comes with the table as it was when the rows were encoded.
    async fn write(&self, target: &CopyTargetTable, batch: Option<(Arc<Table>, Batch)>) -> Result<()> {
        let Some((table, batch)) = batch.filter(|(_, batch)| !batch.is_empty()) else { return Ok(()) };
        let rows = batch.len() as u64;
        if target.is_in_pieces {
            commit_batch(&self.run, &table, batch).await?;
        } else {
            // The server's size is a guess, or that of compressed values.
            let bytes = batch.size_bytes() as u64;
            if self.transaction_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes > 2 * shards::room_bytes(&self.run) {
                return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "the shard is too large for one commit"));
            }
            add_batch(&mut *self.transaction.lock().await, &table, batch).await?;
        }
        self.run.progress(|progress| progress.rows_copied += rows);
        self.run.node.copied_rows.fetch_add(rows, Ordering::Relaxed);
        metrics::counter!("silt_source_rows_copied_total").increment(rows);
        Ok(())
    }
}

pub(crate) async fn commit_batch(run: &SourceRun, table: &Arc<Table>, batch: Batch) -> Result<()> {
    if batch.is_empty() {
        return Ok(());
    }
    let mut transaction = run.begin().await?;
    add_batch(&mut transaction, table, batch).await?;
    commit_patiently(transaction).await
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
