//! Clients that speak SQL to a real query node: they write through its transaction manager, and read through its engine
//! and caches.
//!
//! They write to one table, `accounts`, and read every table. Any statement may be cancelled at any moment, and a
//! reader may stop polling for a while, as one under backpressure does.
//!
//! The transaction manager does not say at which LSN it committed, so every transaction writes a receipt for the
//! oracle. A statement that commits by itself cannot write a second row, so it updates a receipt and nothing else.

use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use futures::TryStreamExt;
use itertools::Itertools;
use parking_lot::MutexGuard;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use silt_core::access::RoleId;
use silt_core::catalog::Table;
use silt_core::{ColumnId, Error, ErrorKind, Lsn, Result, Value};
use silt_host::rpc::Routes;
use silt_log::{CommitDelay, LogClient, SourcePosition};
use silt_node::settings::Settings;
use silt_node::{Node, QueryResources, QueryRole};
use silt_query::{Engine, Query, QueryScope, QuerySettings};
use silt_scan::reader::{OwnBlocks, Part, ReadSnapshot, TableReader};
use silt_statements::SqlWriter;
use silt_store::ExternalStores;
use silt_txn::{Transaction, TransactionManager};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::clients::{VIEWER_NODES, Workload};
use super::oracle::{Effect, Intent, Oracle};
use crate::harness::{Model, Row, Rows, Write, encode_key, is_passing, key_of};

pub const ACCOUNTS: &str = "accounts";
/// The clients of each node. The first two write, and the others read.
const CLIENTS: Range<usize> = 0..5;
const WRITERS: usize = 2;
const VIEWERS: usize = 2;
/// The key of the receipt that statements which commit by themselves compete for.
const COUNTER: i64 = 100;

const K: ColumnId = ColumnId(1);
const A: ColumnId = ColumnId(2);
const B: ColumnId = ColumnId(3);

/// Opens a reader, an engine and a transaction manager with small settings drawn at random, and starts their clients.
pub async fn start(
    mut node: Node,
    log: LogClient,
    workload: &Workload,
    routes: &mut Routes,
    tasks: &mut JoinSet<()>,
) -> TableReader {
    let mut random = StdRng::seed_from_u64(node.host.random.next_u64());
    let Settings { cache, engine, txn, .. } = &mut node.settings;
    cache.memory_bytes = *[0, 8000, 1 << 24, 1 << 24].choose(&mut random).unwrap();
    engine.small_query_rows = *[10, 1 << 20].choose(&mut random).unwrap();
    // With more threads DataFusion repartitions, and then wakes its outputs in the order of a randomly seeded hash map.
    engine.threads = 1;
    // A query that hangs must fail its seed, and not be retried.
    engine.stall_timeout = Duration::ZERO;
    txn.batch_bytes = *[200, txn.batch_bytes].choose(&mut random).unwrap();
    txn.buffer_bytes = *[2000, txn.buffer_bytes].choose(&mut random).unwrap();
    txn.min_staged_bytes = *[400, txn.min_staged_bytes].choose(&mut random).unwrap();
    txn.max_read_set_keys = *[2, txn.max_read_set_keys].choose(&mut random).unwrap();
    if workload.has_rollups {
        // A node without room must read through the others.
        engine.rollup_bytes =
            *[1, engine.rollup_bytes, engine.rollup_bytes, engine.rollup_bytes].choose(&mut random).unwrap();
        engine.max_rollup_lag = *[Duration::from_secs(2), engine.max_rollup_lag].choose(&mut random).unwrap();
        // One node that divides a rollup makes all of them do so.
        if random.random_bool(0.15) {
            engine.max_rollup_shard_bytes = 1;
        }
        engine.max_rollup_round_time = *[Duration::ZERO, engine.max_rollup_round_time].choose(&mut random).unwrap();
    }

    let reader = node.open_reader(log.clone(), Path::new("")).await;
    reader.lend_to_peers(routes, u64::MAX, || 0.0);
    // Its files have one block each, so the rosters are made up: each sweep drops the tombstones of some, read or not.
    let draws = node.host.random.clone();
    reader.keep_tombstones_of(move |_| {
        let version = draws.next_u64();
        let includes = Box::new(move |part: &Part, _| version >> (part.rows % 64) & 1 == 1);
        OwnBlocks { version, includes, whole_tablets: <_>::default(), idle_sweeps: 0 }
    });
    let external_stores = Arc::new(ExternalStores::new(Vec::new(), "", node.settings.store.clone()).unwrap());
    let resources =
        QueryResources { spill_folder: None, external_stores, load_cores: 1, source_keys: Default::default() };
    let QueryRole { engine, transactions, running, .. } =
        node.start_query(log, reader.clone(), resources, routes).unwrap();
    for index in clients_of(node.member.name.as_str(), workload.has_rollups) {
        let client = Client {
            name: client_name(node.member.name.as_str(), index),
            index,
            workload: workload.clone(),
            engine: engine.clone(),
            transactions: transactions.clone(),
            sql_writer: SqlWriter::default(),
            random: StdRng::seed_from_u64(random.random()),
        };
        tasks.spawn(client.run());
    }
    tasks.spawn(async move { match running.await {} });
    reader
}

/// Those after [`CLIENTS`] read materialized views.
pub fn clients_of(node: &str, has_rollups: bool) -> Range<usize> {
    let first = if VIEWER_NODES.contains(&node) { CLIENTS.end } else { CLIENTS.start };
    first..CLIENTS.end + if has_rollups { VIEWERS } else { 0 }
}

pub fn client_name(node: &str, index: usize) -> String {
    format!("SQL client {index} of {node}")
}

pub(super) struct Client {
    name: String,
    index: usize,
    pub workload: Workload,
    pub engine: Engine,
    pub transactions: TransactionManager,
    pub sql_writer: SqlWriter,
    pub random: StdRng,
}

/// A write, and what it means.
struct Statement {
    sql: String,
    /// The client rolls back unless this many rows are affected. So it knows which rows those were.
    rows: usize,
    effect: Effect,
}

impl Client {
    async fn run(mut self) {
        let mut has_failed = false;
        loop {
            let since = self.oracle().known.lsn;
            let outcome = match self.random.random_range(0..10) {
                _ if self.index >= CLIENTS.end => self.view().await,
                // Every open write may rightly be refused, so a read after each refusal shows that the client does not hang.
                _ if self.workload.has_versions && has_failed => self.read().await,
                _ if self.workload.has_versions => self.write_versions(self.index >= WRITERS).await,
                _ if self.index >= WRITERS && self.workload.has_summaries => self.summarise().await,
                _ if self.index >= WRITERS => self.read().await,
                0..3 => self.count().await,
                _ => self.transact().await,
            };
            has_failed = outcome.is_err();
            match outcome {
                Ok(()) => *self.oracle().finished.entry(self.name.clone()).or_default() += 1,
                Err(error) => self.excuse(&error, since).await,
            }
            self.rest().await;
        }
    }

    pub fn oracle(&self) -> MutexGuard<'_, Oracle> {
        self.workload.oracle.lock()
    }

    async fn rest(&mut self) {
        sleep(self.workload.rest.mul_f64(self.random.random())).await;
    }

    /// An object may be missing only if the horizon has passed the statement's snapshots, which are not before `since`.
    async fn excuse(&self, error: &Error, since: Lsn) {
        if error.kind == ErrorKind::Corrupt && error.message.contains("is not in the object store") {
            let Ok(now) = self.engine.log().snapshot().await else { return };
            assert!(now.catalog.horizon > since, "the horizon is {}, but after {since}: {error}", now.catalog.horizon);
        } else {
            let is_disk = error.message.contains("the simulated disk failed");
            assert!(is_passing(error) || is_disk, "{} got {:?}: {error}", self.name, error.kind);
        }
    }

    /// How long the next statement may run before it is cancelled. Most are never cancelled, so that a hang shows.
    pub fn patience(&mut self) -> Duration {
        match self.random.random_bool(0.2) {
            true => Duration::from_millis(300).mul_f64(self.random.random::<f64>().powi(2)),
            false => Duration::MAX,
        }
    }

    /// Runs a few statements in one transaction. Later ones see the rows of earlier ones.
    async fn transact(&mut self) -> Result<()> {
        let (mut transaction, mut intent) =
            (self.transactions.begin(RoleId::ADMIN, CommitDelay::Off), Intent::default());
        for _ in 0..self.random.random_range(1..4) {
            let (Statement { sql, rows, effect }, settings) = (self.statement(), Arc::default());
            let done = timeout(self.patience(), self.sql_writer.execute(&mut transaction, &sql, &[], &settings)).await;
            if done.map_err(|_| self.cancelled())??.rows != Some(rows as u64) {
                return Ok(());
            }
            intent.effects.push((ACCOUNTS, effect));
        }
        if self.random.random_bool(0.2) {
            self.rest().await;
        }
        if self.index == 0 {
            let sequence = self.oracle().sequence_of(&self.name) + 1;
            intent.source = Some(SourcePosition { name: self.name.clone(), sequence, previous: None });
            transaction.set_source(intent.source.clone().unwrap());
        }
        self.commit_with_a_receipt(transaction, intent).await
    }

    pub async fn commit_with_a_receipt(&mut self, transaction: Transaction, mut intent: Intent) -> Result<()> {
        let (number, key) = (self.oracle().next_number(), 10 + self.index as i64);
        intent.writes.push(("receipts".into(), vec![Write::Upsert(row(key, number as i64))]));
        self.oracle().intend(intent);
        self.commit(transaction, number, &format!("INSERT INTO receipts VALUES ({key}, {number}, '{number}')")).await
    }

    /// Adds one to a counter in a statement that commits by itself, and that the transaction manager must repair after
    /// a conflict.
    async fn count(&mut self) -> Result<()> {
        let number = self.oracle().next_number();
        let set = format!("SET a = {number}, b = CAST(CAST(receipts.b AS BIGINT) + 1 AS TEXT)");
        let sql = match self.random.random_range(0..3) {
            0 => format!("INSERT INTO receipts VALUES ({COUNTER}, {number}, '1') ON CONFLICT (k) DO UPDATE {set}"),
            1 => format!("UPDATE receipts {set} WHERE k = {COUNTER}"),
            _ => format!("UPDATE receipts {set} WHERE k >= {COUNTER}"),
        };
        let effect: Effect = Box::new(move |model| {
            let count = model.rows.get(&COUNTER).map_or(0, |row| match &row[&B] {
                Value::Bytes(text) => str::from_utf8(text).unwrap().parse().unwrap(),
                other => panic!("the counter is {other:?}"),
            });
            let mut counted = row(COUNTER, count + 1);
            counted.insert(A, Value::Int(number as i64));
            model.write(&Write::Upsert(counted));
        });
        self.oracle().intend(Intent { effects: vec![("receipts", effect)], ..Intent::default() });
        self.commit(self.transactions.begin(RoleId::ADMIN, CommitDelay::Off), number, &sql).await
    }

    /// Runs the statement that writes the receipt, commits, and tells the oracle what the client may conclude.
    async fn commit(&mut self, transaction: Transaction, number: usize, sql: &str) -> Result<()> {
        let (in_flight, settings) = (transaction.in_flight(), Arc::default());
        let done = match timeout(self.patience(), self.sql_writer.execute_and_commit(transaction, sql, &[], &settings))
            .await
        {
            Ok(done) => done,
            Err(_) if in_flight.may_have_written() => Err(Error::outcome_unknown(self.cancelled())),
            Err(_) => Err(self.cancelled()),
        };
        match &done {
            Ok(done) if done.rows == Some(1) => self.oracle().acknowledged(number),
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => self.oracle().note("SQL unknown", number),
            _ => self.oracle().refused(number),
        }
        done.map(drop)
    }

    pub fn cancelled(&self) -> Error {
        self.oracle().note("SQL cancellations", &self.name);
        Error::retry("the client cancelled the statement")
    }

    fn statement(&mut self) -> Statement {
        let (key, amount) = (self.random.random_range(0..self.workload.keys), self.random.random_range(1..20));
        let add = move |model: &mut Model, keys: Range<i64>| {
            for (_, row) in model.rows.range_mut(keys) {
                let Value::Int(a) = row[&A] else { panic!("an account has no amount") };
                row.insert(A, Value::Int(a + amount));
            }
        };
        let most_rows = *[3, 10, 60].choose(&mut self.random).unwrap();
        let keys = Vec::from_iter((0..most_rows).map(|_| self.random.random_range(0..self.workload.keys)).unique());
        let values = keys.iter().map(|key| format!("({key}, {amount}, '{amount}')")).join(", ");
        let insert = format!("INSERT INTO {ACCOUNTS} VALUES {values}");
        let (sql, rows, effect): (_, _, Effect) = match self.random.random_range(0..7) {
            0 | 1 => {
                let rows = keys.len();
                let upsert = move |model: &mut Model| {
                    keys.iter().for_each(|&key| model.write(&Write::Upsert(row(key, amount))));
                };
                (insert, rows, Box::new(upsert))
            }
            2 => {
                let rows = keys.len();
                let merge = move |model: &mut Model| {
                    for &key in &keys {
                        let new = row(key, amount);
                        model.rows.entry(key).or_insert(new.clone()).insert(B, new[&B].clone());
                    }
                };
                (insert + " ON CONFLICT (k) DO UPDATE SET b = EXCLUDED.b", rows, Box::new(merge))
            }
            3 => {
                let delete = move |model: &mut Model| drop(model.rows.remove(&key));
                (format!("DELETE FROM {ACCOUNTS} WHERE k = {key}"), 1, Box::new(delete))
            }
            4 => {
                let sql = format!("UPDATE {ACCOUNTS} SET a = a + {amount} WHERE k >= {key} AND k < {key} + 3");
                (sql, 3, Box::new(move |model| add(model, key..key + 3)))
            }
            _ => {
                let sql = format!("UPDATE {ACCOUNTS} SET a = a + {amount} WHERE k = {key}");
                (sql, 1, Box::new(move |model| add(model, key..key + 1)))
            }
        };
        Statement { sql, rows, effect }
    }

    /// Reads a table in one of several ways, perhaps at a snapshot that has grown old.
    async fn read(&mut self) -> Result<()> {
        let before = self.oracle().known.clone();
        let snapshot = self.engine.log().snapshot().await?;
        self.oracle().took(&snapshot, before);
        let table = Arc::clone(snapshot.catalog.tables.values().collect_vec().choose(&mut self.random).unwrap());
        let snapshot = self.engine.reader().pin(snapshot);
        if self.random.random_bool(0.2) {
            sleep(Duration::from_secs(3).mul_f64(self.random.random())).await;
        }

        let (kind, key) = (self.random.random_range(0..6), self.random.random_range(0..self.workload.keys));
        let (patience, pause) = (self.patience(), self.random.random_range(0..5000));
        let (polled_for, pauses) = (self.random.random_range(0..40), self.random.random_bool(0.15));
        let mut read = pin!(async {
            match kind {
                0 => self.select(&snapshot, &table, key..key + 1, &format!("k = {key}")).await,
                1 => self.select(&snapshot, &table, i64::MIN..key, &format!("k < {key}")).await,
                2 => self.aggregate(&snapshot, &table).await,
                3 => self.look_up(&snapshot, &table, key..key + 12).await,
                _ => self.select(&snapshot, &table, i64::MIN..i64::MAX, "true").await,
            }
        });
        if pauses {
            if let Ok(outcome) = timeout(Duration::from_millis(polled_for), &mut read).await {
                return outcome;
            }
            self.oracle().note("SQL reads left unpolled", pause);
            sleep(Duration::from_millis(pause)).await;
        }
        timeout(patience, read).await.map_err(|_| self.cancelled())?
    }

    async fn select(&self, snapshot: &ReadSnapshot, table: &Table, keys: Range<i64>, condition: &str) -> Result<()> {
        let found = self.query(snapshot, &format!("SELECT * FROM {} WHERE {condition}", table.name)).await?;
        self.check_rows(snapshot, table, keys, found);
        Ok(())
    }

    /// Reads rows as the transaction manager does. No task stands between the client and the caches here.
    async fn look_up(&self, snapshot: &ReadSnapshot, table: &Table, keys: Range<i64>) -> Result<()> {
        let encoded = keys.clone().map(encode_key).collect_vec();
        let found = self.engine.reader().rows_by_key(snapshot, table.id, &encoded, u64::MAX).await?;
        self.check_rows(snapshot, table, keys, found.into_iter().flatten().collect());
        Ok(())
    }

    /// The join and the aggregate run inside the scan.
    async fn aggregate(&self, snapshot: &ReadSnapshot, table: &Table) -> Result<()> {
        let sql = format!("SELECT count(*), max(x.k) FROM {0} x JOIN {0} y ON x.k = y.k", table.name);
        let found = self.query(snapshot, &sql).await?;
        self.oracle().read_by_sql(table.id, snapshot.lsn(), move |model, at| {
            let largest = model.rows.keys().next_back().map_or(Value::Null, |&key| Value::Int(key));
            assert_eq!(found, [[Value::Int(model.rows.len() as i64), largest]], "{sql} at LSN {at}");
        });
        Ok(())
    }

    fn check_rows(&self, snapshot: &ReadSnapshot, table: &Table, keys: Range<i64>, found: Vec<Vec<Value>>) {
        let (count, ids) = (found.len(), || table.schema.columns.iter().map(|column| column.id));
        let rows = found.into_iter().map(|values| Row::from_iter(ids().zip_eq(values)));
        let (rows, name) = (Rows::from_iter(rows.map(|row| (key_of(&row), row))), table.name.clone());
        assert_eq!(rows.len(), count, "a key of {name} was read twice at {snapshot:?}");
        self.oracle().read_by_sql(table.id, snapshot.lsn(), move |model, at| {
            for key in rows.keys().chain(model.rows.range(keys.clone()).map(|(key, _)| key)) {
                let expected = model.rows.get(key).filter(|_| keys.contains(key));
                assert_eq!(rows.get(key), expected, "key {key} of {name} at LSN {at}, read by SQL");
            }
        });
    }

    pub async fn query(&self, snapshot: &ReadSnapshot, sql: &str) -> Result<Vec<Vec<Value>>> {
        self.query_with(QuerySettings::default(), snapshot, sql).await
    }

    pub async fn query_with(
        &self,
        settings: QuerySettings,
        snapshot: &ReadSnapshot,
        sql: &str,
    ) -> Result<Vec<Vec<Value>>> {
        let scope = Some(QueryScope::at(snapshot.clone()));
        let query = Query {
            sql: sql.into(),
            parameters: Vec::new(),
            settings: Arc::new(QuerySettings { role: RoleId::ADMIN, ..settings }),
            scope,
        };
        let batches: Vec<RecordBatch> = self.engine.run(query).await?.try_collect().await?;
        Ok(batches.iter().flat_map(|batch| (0..batch.num_rows()).map(|row| values_at(batch, row))).collect())
    }
}

/// A row whose other columns both hold `number`, as an integer and as text.
pub fn row(key: i64, number: i64) -> Row {
    Row::from([(K, Value::Int(key)), (A, Value::Int(number)), (B, Value::Bytes(number.to_string().into()))])
}

fn values_at(batch: &RecordBatch, row: usize) -> Vec<Value> {
    let value = |column| match ScalarValue::try_from_array(column, row).unwrap() {
        scalar if scalar.is_null() => Value::Null,
        ScalarValue::Int32(Some(int)) => Value::Int(int.into()),
        ScalarValue::Int64(Some(int)) => Value::Int(int),
        ScalarValue::Float64(Some(float)) => Value::Float(float),
        ScalarValue::Decimal128(Some(unscaled), ..) => Value::Decimal(unscaled),
        ScalarValue::Utf8View(Some(text)) | ScalarValue::Utf8(Some(text)) => Value::Bytes(text.into()),
        other => panic!("no table has a value like {other:?}"),
    };
    batch.columns().iter().map(|column| value(column.as_ref())).collect()
}
