//! A snapshot of MySQL's tables, and the ranges in which it is read.
//!
//! MySQL cannot say which transactions a snapshot has, nor share one among connections. So each connection begins its own, and
//! [patches](super::patch) from the log bring them to one position. Where that fails, the tables' writers are held up for as long as it
//! takes to begin them again. That comes second, because a lock on several tables can make a writer the victim of a deadlock.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use silt_core::catalog::{MirrorState, OriginColumn, OriginTable};
use silt_core::{ColumnType, Error, Result};

use super::binlog::LogStart;
use super::connection::{LONGEST_IDLE, MysqlConnection, MysqlPacket, is_one_too_many};
use super::describe::{describe, identifier, is_of};
use super::gtids::GtidSet;
use super::key_order::KeyOrder;
use super::patch::{TablePatch, read_patches};
use super::server::{ServerState, executed, log_end};
use super::values::{kind, spelled};
use super::witness::LogProbe;
use crate::changes::MirrorRows;
use crate::copy_rows::{EstimatedSize, MAX_CONNECTIONS, RangeReader, RowCopy, TableRange, TableToCopy};
use crate::lease::{LeasedReader, Renewable};
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::run::{SourceRun, cannot_follow};
use crate::socket::LEASE;

const RANGE_BYTES: u64 = 32 << 20;
/// A table's lock holds up its writers, and is needed for only a few round trips. So its [lease](crate::lease) is short.
const LOCK_LEASE: Duration = Duration::from_secs(2);

fn name_of(table: &OriginTable) -> String {
    format!("{}.{}", identifier(&table.schema), identifier(&table.name))
}

pub(super) async fn snapshot(
    run: &SourceRun,
    origin: &mut MysqlConnection,
    server: ServerState,
) -> Result<(GtidSet, RowCopy<SnapshotReader>)> {
    let mut copy = RowCopy::default();
    for (place, name) in run.names().into_iter().enumerate() {
        if run.source.tables[place].state != MirrorState::Following {
            let found = describe(origin, name).await?;
            if !found.obstacles.is_empty() {
                return Err(cannot_follow(found.obstacles.join("; ")));
            }
            divide(origin, &found.table, &mut copy).await?;
            copy.tables.push(TableToCopy { place, found });
        }
    }
    let bytes: u64 = copy.sizes.iter().map(|size| size.bytes).sum();
    for _ in 0..bytes.div_ceil(RANGE_BYTES).clamp(1, MAX_CONNECTIONS) {
        let reader = match server.connect(&run.address()?).await {
            Err(error) if is_one_too_many(&error) && !copy.connections.is_empty() => break,
            reader => reader?,
        };
        copy.connections.push(LeasedReader::new(run, SnapshotReader::new(reader).await?));
    }
    let tables = Vec::from_iter(copy.tables.iter().map(|table| &table.found.table));
    let (gtids, patches) =
        match begin_with_patches(LogProbe { run, server }, origin, &tables, &copy.connections).await? {
            Some(patched) => patched,
            None => {
                lock(origin, &tables).await?;
                begin(&tables, &copy.connections).await?;
                let gtids = executed(origin).await?;
                unlock(origin).await?;
                (gtids, Vec::new())
            }
        };
    let mut orders = Vec::new();
    for (at, TableToCopy { found, .. }) in copy.tables.iter().enumerate() {
        if describe(origin, [found.table.schema.clone(), found.table.name.clone()]).await? != *found {
            return Err(Error::retry(format!("table \"{}\" was changed as its copy began", found.table.name)));
        }
        let order = KeyOrder::read(origin, &found.table).await?;
        // A table's ranges ascend, so its rows must too if it has several.
        let is_divided = copy.ranges.iter().any(|range| range.table == at && range.end < u64::MAX);
        orders.push(Arc::new(if is_divided && order.descends() { KeyOrder::default() } else { order }));
    }
    let patches = Vec::from_iter(patches.into_iter().map(Arc::new));
    copy.skip_read_ranges(run);
    let mut patched = BTreeSet::new();
    for TableRange { table, range, .. } in &mut copy.ranges {
        range.gives_patch = patched.insert(*table);
        range.patch = patches.get(*table).cloned().unwrap_or_default();
        range.order = orders[*table].clone();
        if let Some(rest) = run.source.partial_table(copy.tables[*table].place).and_then(|it| it.rest.as_ref()) {
            range.condition += &format!(" AND {rest}");
        }
    }
    Ok((gtids, copy))
}

/// There are no patches if nothing was logged meanwhile.
async fn begin_with_patches(
    probe: LogProbe<'_>,
    origin: &mut MysqlConnection,
    tables: &[&OriginTable],
    readers: &[LeasedReader<SnapshotReader>],
) -> Result<Option<(GtidSet, Vec<TablePatch>)>> {
    let start = executed(origin).await?;
    let end_before = log_end(origin).await?;
    // A transaction is logged before snapshots can see it, and keeps its locks until they can.
    for table in tables {
        lock(origin, &[table]).await?;
        unlock(origin).await?;
    }
    begin(tables, readers).await?;
    let gtids = executed(origin).await?;
    let end = log_end(origin).await?;
    if end == end_before {
        return Ok(Some((gtids, Vec::new())));
    }
    // MySQL tells its log's length before it has synced and can send that much. Within a file, only transactions add to it.
    let awaits_end = !origin.is_mariadb && end.0 == end_before.0;
    // The user may have no connection to spare.
    origin.quit().await?;
    let log = probe.read(if awaits_end { LogStart::After(&start) } else { LogStart::Near(&start) }).await?;
    let patched = read_patches(log, start, &end, tables).await?;
    *origin = probe.server.connect(&probe.run.address()?).await?;
    Ok(patched)
}

/// Waits for the tables' writers, and gives up after two seconds.
async fn lock(origin: &mut MysqlConnection, tables: &[&OriginTable]) -> Result<()> {
    let names = Vec::from_iter(tables.iter().map(|table| name_of(table)));
    if names.is_empty() {
        return Ok(());
    }
    // With these, InnoDB locks the tables too, and so waits for a prepared XA transaction that has lost its session.
    let settings = "autocommit = 0, innodb_table_locks = 1, innodb_lock_wait_timeout = 1";
    origin.execute(&format!("SET {settings}, wait_timeout = {}", LOCK_LEASE.as_secs())).await?;
    let locked = origin.execute(&format!("LOCK TABLES {} READ", names.join(" READ, "))).await;
    locked.map_err(|error| error.context("waiting for the open or prepared transactions on its tables"))
}

/// It fails if the lock's lease has run out, since the connection has then ended.
async fn unlock(origin: &mut MysqlConnection) -> Result<()> {
    origin.execute("UNLOCK TABLES").await?;
    origin.execute(&format!("SET autocommit = 1, wait_timeout = {}", LONGEST_IDLE.as_secs())).await
}

async fn begin(tables: &[&OriginTable], readers: &[LeasedReader<SnapshotReader>]) -> Result<()> {
    let reads = Vec::from_iter(tables.iter().map(|table| format!("SELECT 1 FROM {} WHERE false", name_of(table))));
    let read_all = &reads.join(" UNION ALL ");
    let begun = readers.iter().filter(|_| !tables.is_empty()).map(|reader| async move {
        let mut reader = reader.lock().await?;
        reader.begin().await?;
        // From here on, DDL waits for the copy.
        reader.origin.execute(read_all).await
    });
    try_join_all(begun).await.map(drop)
}

/// A table whose key begins with an integer is divided evenly by that. The first and last ranges have no outer bound.
async fn divide(origin: &mut MysqlConnection, table: &OriginTable, copy: &mut RowCopy<SnapshotReader>) -> Result<()> {
    let sizes = origin
        .query_one(&format!("SELECT table_rows, data_length FROM information_schema.tables WHERE {}", is_of(table)))
        .await?;
    let [rows, bytes] = sizes.map(|size| size.parse().unwrap_or(0));
    let key = table.columns.iter().find(|column| column.key_place == Some(0)).expect("a usable table has a key");
    let key = identifier(&key.name);
    let ends = origin.query_one(&format!("SELECT min({key}), max({key}) FROM {}", name_of(table))).await?;
    let mut from = "true".to_owned();
    let is_integer =
        |it: &OriginColumn| it.key_place == Some(0) && it.type_oid <= kind::UNSIGNED && it.held_as != ColumnType::Text;
    if let ([Ok(least), Ok(greatest)], true) =
        (ends.map(|end: String| end.parse::<i64>().map(i128::from)), table.columns.iter().any(is_integer))
    {
        let count = i128::from(bytes / RANGE_BYTES + 1);
        let bounds = BTreeSet::from_iter((1..count).map(|range| least + (greatest - least) * range / count));
        for bound in bounds.into_iter().filter(|&bound| bound > least) {
            let range = KeyRange { condition: format!("{from} AND {key} < {bound}"), ..KeyRange::default() };
            let end = (bound - i128::from(i64::MIN)) as u64;
            copy.ranges.push_back(TableRange { table: copy.tables.len(), end, range });
            from = format!("{key} >= {bound}");
        }
    }
    let range = KeyRange { condition: from, ..KeyRange::default() };
    copy.ranges.push_back(TableRange { table: copy.tables.len(), end: u64::MAX, range });
    copy.sizes.push(EstimatedSize { rows, bytes });
    Ok(())
}

#[derive(Default)]
pub(super) struct KeyRange {
    condition: String,
    order: Arc<KeyOrder>,
    /// That of its whole table.
    patch: Arc<TablePatch>,
    /// The first that is read of a table gives the patch's rows too, since no other is whole without them.
    gives_patch: bool,
}

impl KeyRange {
    pub fn whole(patch: TablePatch) -> Self {
        Self { condition: "true".into(), order: Arc::default(), patch: Arc::new(patch), gives_patch: true }
    }
}

pub(super) struct SnapshotReader {
    pub origin: MysqlConnection,
    patch: Arc<TablePatch>,
    /// Those that it has yet to give.
    patched_rows: Vec<SentRow>,
    row: SentRow,
    order: Arc<KeyOrder>,
    /// The last row of its query, as it came. The patch's rows are given before any.
    last_sent: Option<MysqlPacket>,
}

impl SnapshotReader {
    pub async fn new(mut origin: MysqlConnection) -> Result<Self> {
        origin.execute("SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ").await?;
        // Should the server sort after all, it must be by the whole of each key.
        origin.execute("SET max_sort_length = 65535").await?;
        origin.execute(&format!("SET wait_timeout = {0}, net_write_timeout = {0}", LEASE.as_secs())).await?;
        Ok(Self {
            origin,
            patch: Arc::default(),
            patched_rows: Vec::new(),
            row: Vec::new(),
            order: Arc::default(),
            last_sent: None,
        })
    }

    pub async fn begin(&mut self) -> Result<()> {
        self.origin.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY").await
    }

    /// Returns whether there is another row.
    async fn advance(&mut self, table: &OriginTable) -> Result<bool> {
        if let Some(row) = self.patched_rows.pop() {
            self.row = row;
            return Ok(true);
        }
        while let Some(mut packet) = self.origin.next_row().await? {
            self.last_sent = Some(packet.clone());
            self.row.clear();
            for column in 0..table.columns.len() {
                let text = packet.value()?.map(|text| spelled(table, column, text)).transpose()?;
                self.row.push(text.map_or(SentValue::Null, SentValue::Text));
            }
            if !self.patch.replaces(table, &self.row)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Renewable for SnapshotReader {
    async fn renew(&mut self) -> Result<()> {
        self.origin.execute("DO 0").await
    }
}

impl RangeReader for SnapshotReader {
    type Range = KeyRange;

    async fn prepare(&mut self, table: &OriginTable, range: &KeyRange) -> Result<String> {
        self.order = range.order.clone();
        self.last_sent = None;
        self.patch = range.patch.clone();
        self.patched_rows = if range.gives_patch { range.patch.rows() } else { Vec::new() };
        let columns = table.columns.iter().map(|column| match (column.type_oid, identifier(&column.name)) {
            // A float is shown with only six digits.
            (kind::FLOAT, name) => format!("{name} * 1e0"),
            (kind::BITS | kind::ENUM | kind::SET, name) => format!("CAST({name} AS UNSIGNED)"),
            (kind::UUID | kind::INET, name) => format!("CAST({name} AS BINARY)"),
            (_, name) => name,
        });
        let clauses = range.order.clauses(&range.condition);
        Ok(format!("SELECT {} FROM {} {clauses}", Vec::from_iter(columns).join(", "), name_of(table)))
    }

    async fn ask(&mut self, sql: &str) -> Result<()> {
        self.origin.start(sql).await.map(drop)
    }

    async fn read_row(&mut self, table: &OriginTable, rows: &mut MirrorRows) -> Result<bool> {
        if !self.advance(table).await? {
            return Ok(false);
        }
        rows.set_all(&self.row)?;
        Ok(true)
    }

    fn rest(&self) -> Option<String> {
        self.order.condition_from(self.last_sent.clone()?)
    }

    async fn finish(mut self) -> Result<()> {
        self.origin.quit().await
    }
}
