//! Reads the rows of a copy, over several connections that share one snapshot.
//!
//! The tables are divided into ranges of their pages, which the readers take from one queue. A reader holds only the batch that it
//! is filling and the one that it is committing, so a copy of any size takes a few megabytes.

use std::collections::VecDeque;
use std::sync::Arc;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use silt_core::catalog::{OriginTable, Table};
use silt_core::change::Batch;
use silt_core::{Error, Result};
use silt_txn::table_write::TableWrite;
use silt_txn::{Transaction, checks};
use tokio::sync::Mutex;
use tokio::task::JoinSet;

use crate::changes::MirrorRows;
use crate::postgres::connection::{OriginConnection, number};
use crate::postgres::describe::{FoundLeaf, FoundTable, quoted_name};
use crate::postgres::slot::ExportedSnapshot;
use crate::run::{SourceRun, commit_patiently, table_in};

const MAX_CONNECTIONS: u64 = 4;
/// 32 MiB, with PostgreSQL's usual pages.
const RANGE_PAGES: u64 = 4096;

#[derive(Clone)]
pub(crate) struct TableToCopy {
    /// Among the source's tables.
    pub place: usize,
    pub found: FoundTable,
}

struct PageRange {
    /// Among the tables to copy.
    table: usize,
    leaf: FoundLeaf,
    first_page: u64,
}

#[derive(Clone, Default)]
pub(crate) struct EstimatedSize {
    pub rows: u64,
    pub bytes: u64,
}

pub(crate) struct RowCopy {
    tables: Vec<TableToCopy>,
    pub sizes: Vec<EstimatedSize>,
    ranges: VecDeque<PageRange>,
    connections: Vec<OriginConnection>,
}

/// What the readers of a copy share.
struct CopyReaders {
    run: SourceRun,
    targets: Vec<CopyTargetTable>,
    ranges: parking_lot::Mutex<VecDeque<PageRange>>,
    transaction: Mutex<Transaction>,
}

struct CopyTargetTable {
    origin: OriginTable,
    table: Arc<Table>,
    /// Whether each batch is a commit, and not a part of the copy's own transaction.
    is_in_pieces: bool,
}

pub(crate) async fn import(origin: &mut OriginConnection, snapshot: &ExportedSnapshot) -> Result<()> {
    let name = escape_literal(&snapshot.name);
    let sql = format!("BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT {name}");
    origin.execute(&sql).await
}

impl RowCopy {
    /// `first` has imported the snapshot. Once this returns, all the other connections have too.
    pub async fn plan(
        run: &SourceRun,
        mut first: OriginConnection,
        snapshot: &ExportedSnapshot,
        tables: &[TableToCopy],
    ) -> Result<Self> {
        let leaves = Vec::from_iter(
            tables.iter().enumerate().flat_map(|(at, it)| it.found.leaves.iter().map(move |leaf| (at, leaf))),
        );
        let oids = Vec::from_iter(leaves.iter().map(|(_, leaf)| leaf.oid.to_string())).join(",");
        let sql = format!(
            "SELECT pages, (pages * CASE WHEN reltuples > 0 AND relpages > 0 THEN reltuples / relpages ELSE 50 END)::bigint, coalesce(pg_table_size(oid), 0)
            FROM unnest('{{{oids}}}'::oid[]) WITH ORDINALITY w (oid, place) JOIN pg_class USING (oid),
                coalesce(pg_relation_size(oid) / current_setting('block_size')::int, 0) AS pages ORDER BY place"
        );
        let (mut ranges, mut sizes, mut all_pages) = (VecDeque::new(), vec![EstimatedSize::default(); tables.len()], 0);
        for ((table, leaf), [pages, rows, bytes]) in leaves.into_iter().zip(first.query(&sql).await?) {
            let pages: u64 = number(&pages)?;
            all_pages += pages;
            sizes[table].rows += number::<u64>(&rows)?;
            sizes[table].bytes += number::<u64>(&bytes)?;
            // Even one that seems empty is read, since that may be the work of a later TRUNCATE.
            let starts = (0..pages.max(1)).step_by(RANGE_PAGES as usize);
            ranges.extend(starts.map(|first_page| PageRange { table, leaf: leaf.clone(), first_page }));
        }
        let mut connections = vec![first];
        for _ in 1..all_pages.div_ceil(RANGE_PAGES).min(MAX_CONNECTIONS) {
            // A server that has no more connections to give is read over fewer.
            let Ok(mut connection) = OriginConnection::for_sql(&run.address()?).await else { break };
            import(&mut connection, snapshot).await?;
            connections.push(connection);
        }
        Ok(Self { tables: tables.to_vec(), sizes, ranges, connections })
    }

    /// Commits the rows of the tables whose places are `in_pieces`, and adds those of the others to the transaction.
    pub async fn read(self, run: &SourceRun, mut transaction: Transaction, in_pieces: &[usize]) -> Result<Transaction> {
        let mut targets = Vec::new();
        for TableToCopy { place, found } in self.tables {
            let known = &run.source.tables[place];
            let table = table_in(transaction.workspace(), known.copy.unwrap_or(known.mirror)).await?;
            targets.push(CopyTargetTable { origin: found.table, table, is_in_pieces: in_pieces.contains(&place) });
        }
        let transaction = Mutex::new(transaction);
        let shared = Arc::new(CopyReaders { run: run.clone(), targets, ranges: self.ranges.into(), transaction });
        let mut readers =
            JoinSet::from_iter(self.connections.into_iter().map(|origin| shared.clone().read_all(origin)));
        while let Some(outcome) = readers.join_next().await {
            outcome.map_err(Error::internal)??;
        }
        Ok(Arc::into_inner(shared).expect("every reader has ended").transaction.into_inner())
    }
}

impl CopyReaders {
    async fn read_all(self: Arc<Self>, mut origin: OriginConnection) -> Result<()> {
        origin.execute("SET LOCAL enable_seqscan = off").await?;
        let next = || self.ranges.lock().pop_front();
        while let Some(range) = next() {
            let place = format!("copying {}", quoted_name(&self.targets[range.table].origin));
            self.read_range(&mut origin, &range).await.map_err(|error| error.context(place))?;
        }
        origin.execute("COMMIT").await
    }

    async fn read_range(&self, origin: &mut OriginConnection, range: &PageRange) -> Result<()> {
        let target = &self.targets[range.table];
        lock_unchanged(origin, &range.leaf).await?;
        // A reader that waits for that lock must not keep out the one that holds it.
        let _turn = self.run.node.copy_readers.acquire().await.map_err(Error::internal)?;
        let columns =
            Vec::from_iter(target.origin.columns.iter().map(|column| escape_identifier(&column.name))).join(", ");
        let (first, end) = (range.first_page, range.first_page + RANGE_PAGES);
        let pages = format!("ctid >= '({first},0)' AND ctid < '({end},0)'");
        origin.start(&format!("SELECT {columns} FROM ONLY {} WHERE {pages}", range.leaf.quoted_name)).await?;
        let mut rows = MirrorRows::new(&self.run, &target.table, &target.origin)?;
        let mut last = None;
        loop {
            let (is_done, ()) = tokio::try_join!(fill(origin, &mut rows), self.write(target, last))?;
            last = Some(rows.take_batch());
            if is_done {
                return self.write(target, last).await;
            }
        }
    }

    async fn write(&self, target: &CopyTargetTable, batch: Option<Batch>) -> Result<()> {
        let Some(batch) = batch.filter(|batch| !batch.is_empty()) else { return Ok(()) };
        let rows = batch.len() as u64;
        if target.is_in_pieces {
            let mut own = self.run.begin().await?;
            add_batch(&mut own, &target.table, batch).await?;
            commit_patiently(own).await?;
        } else {
            add_batch(&mut *self.transaction.lock().await, &target.table, batch).await?;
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
async fn fill(origin: &mut OriginConnection, rows: &mut MirrorRows) -> Result<bool> {
    while !rows.is_full() {
        let Some(mut row) = origin.next_row().await? else { return Ok(true) };
        (0..rows.width()).try_for_each(|column| rows.set(column, row.value()?.as_deref()))?;
        rows.upsert()?;
    }
    Ok(false)
}

/// A query finds its table and columns by their present names, and a table that was rewritten after the snapshot reads as empty in it.
async fn lock_unchanged(origin: &mut OriginConnection, leaf: &FoundLeaf) -> Result<()> {
    let FoundLeaf { quoted_name, oid, file } = leaf;
    let sql = format!(
        "LOCK TABLE ONLY {quoted_name} IN ACCESS SHARE MODE;
        SELECT pg_relation_filenode({}) = {file} AND bool_and(attname::text IS NOT DISTINCT FROM
            (pg_identify_object_as_address('pg_class'::regclass, attrelid, attnum)).object_names[3])
        FROM pg_attribute WHERE attrelid = {oid} AND attnum > 0 AND NOT attisdropped",
        escape_literal(quoted_name)
    );
    let [is_unchanged] = origin.query_one(&sql).await?;
    if is_unchanged == "t" { Ok(()) } else { Err(Error::retry("the table was altered after its copy began")) }
}
