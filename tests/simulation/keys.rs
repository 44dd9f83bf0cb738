//! Hidden keys, sequences, `MERGE` and changes of key, while messages are lost and log nodes crash.
//!
//! Each writer is a query node of its own. It sends numbered transactions until they are acknowledged, and now and then
//! forgets its reserved values, as a restart would make it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use futures::future::join_all;
use silt_core::access::RoleId;
use silt_core::{Lsn, Result};
use silt_fold::Context;
use silt_log::{CommitDelay, ReadSet, ReadSetKind, SourcePosition};
use silt_query::{Engine, EngineSettings, Query, QuerySettings};
use silt_scan::reader::TableReader;
use silt_statements::SqlWriter;
use silt_txn::TransactionManager;
use tokio::time::sleep;

use crate::harness::{Cluster, LOG_NODES, eventually, simulate};

const WRITERS: u64 = 3;
const TRANSACTIONS: u64 = 12;

const MERGE: &str = "MERGE INTO totals t USING (VALUES (1)) s (k) ON t.k = s.k
    WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (k, 1)";

struct QueryNode {
    context: Context,
    engine: Engine,
    transactions: TransactionManager,
    /// Every value that `RETURNING` has shown it, whether or not its transaction was then committed.
    given: RefCell<Vec<i64>>,
}

impl QueryNode {
    async fn start(cluster: &mut Cluster, name: &str) -> Self {
        let context = cluster.machines.equip(name).connect().await;
        let Context { host, store, log, delta, .. } = context.clone();
        let reader =
            TableReader::open(&host, store, log.clone(), delta.clone(), Path::new(""), Default::default()).await;
        let engine =
            Engine::new(reader, log, delta, EngineSettings { threads: 1, ..Default::default() }, None).unwrap();
        let transactions = TransactionManager::new(engine.clone(), host, Default::default());
        Self { context, engine, transactions, given: RefCell::default() }
    }

    fn forget_reserved_values(&mut self) {
        self.transactions = TransactionManager::new(self.engine.clone(), self.context.host.clone(), Default::default());
    }

    /// Sends a numbered transaction until it is acknowledged.
    async fn commit(&self, sequence: u64, statements: &[&str]) {
        let source = SourcePosition { name: self.context.name.to_string(), sequence, previous: None };
        let send = async || -> Result<()> {
            if self.transactions.is_resend(RoleId::ADMIN, source.clone()).await? {
                return Ok(());
            }
            let mut transaction = self.transactions.begin(RoleId::ADMIN, CommitDelay::Off);
            transaction.set_source(source.clone());
            for sql in statements {
                let done = SqlWriter::default().execute(&mut transaction, sql, &[], &Arc::default()).await?;
                let batch = done.returned.and_then(|mut rows| rows.next_batch());
                self.given
                    .borrow_mut()
                    .extend(batch.iter().flat_map(|it| it.column(0).as_primitive::<Int64Type>().values()));
            }
            transaction.commit().await
        };
        eventually("an acknowledgment", send).await;
    }

    async fn numbers(&self, sql: &str) -> Vec<u64> {
        let read = async || {
            let settings = Arc::new(QuerySettings { role: RoleId::ADMIN, ..QuerySettings::default() });
            let query = Query { sql: sql.into(), parameters: Vec::new(), settings, scope: None };
            self.engine.run(query).await?.try_collect::<Vec<RecordBatch>>().await
        };
        let batches = eventually("an answer", read).await;
        batches[0].columns().iter().map(|column| column.as_primitive::<Int64Type>().value(0) as u64).collect()
    }
}

async fn run(seed: u64) {
    let mut cluster = Cluster::start(seed, Default::default()).await;
    let mut writers = Vec::new();
    for index in 0..WRITERS {
        writers.push(QueryNode::start(&mut cluster, &format!("writer-{index}")).await);
    }
    let admin = QueryNode::start(&mut cluster, "admin").await;
    admin
        .commit(1, &["CREATE TABLE t (id BIGSERIAL, v INT)", "CREATE TABLE totals (k INT PRIMARY KEY, n BIGINT)"])
        .await;

    let network = cluster.machines.world.network.clone();
    network.set_loss(0.01);
    let finished = Cell::new(0);
    let write = async |writer: &mut QueryNode| {
        for sequence in 1..=TRANSACTIONS {
            writer.commit(sequence, &["INSERT INTO t (v) VALUES (1), (1) RETURNING id", MERGE]).await;
            if writer.context.host.random.next_u64().is_multiple_of(4) {
                writer.forget_reserved_values();
            }
            sleep(writer.context.host.random.jitter(Duration::from_secs(1))).await;
        }
        finished.set(finished.get() + 1);
    };
    let change_keys = async {
        let changes = ["ALTER TABLE t ADD PRIMARY KEY (id)", "ALTER TABLE t DROP CONSTRAINT t_pkey"];
        for (sequence, change) in (2..8).zip(changes.iter().cycle()) {
            sleep(Duration::from_secs(1)).await;
            admin.commit(sequence, &[change]).await;
        }
    };
    let crash = async {
        for victim in LOG_NODES.into_iter().cycle().take_while(|_| finished.get() < WRITERS) {
            sleep(admin.context.host.random.jitter(Duration::from_secs(3))).await;
            cluster.machines.kill(victim).await;
            cluster.machines.start(victim);
        }
    };
    futures::join!(join_all(writers.iter_mut().map(write)), change_keys, crash);
    network.set_loss(0.0);

    let mut seen = BTreeSet::new();
    for value in writers.iter().flat_map(|writer| writer.given.take()) {
        assert!(seen.insert(value), "seed {seed}: {value} was given twice");
    }
    let commits = WRITERS * TRANSACTIONS;
    let found = admin.numbers("SELECT count(*), count(DISTINCT id), (SELECT n FROM totals) FROM t").await;
    assert_eq!(found, [2 * commits, 2 * commits, commits], "seed {seed}");
}

#[test]
fn every_insert_adds_its_rows_once_and_no_value_is_given_twice() {
    (0..8).for_each(|seed| simulate(run(seed)));
}

/// The lock lasts longer than any one proposal waits, and than `txn.retry_timeout`.
#[test]
fn a_lone_upsert_of_every_column_outwaits_a_lock() {
    simulate(async {
        let mut cluster = Cluster::start(0, Default::default()).await;
        let node = QueryNode::start(&mut cluster, "writer").await;
        node.commit(1, &["CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT)"]).await;
        let log = &node.context.log;
        let table = *log.snapshot().await.unwrap().catalog.tables.keys().next().unwrap();
        let whole = ReadSet { table, since: Lsn::ZERO, keys: None, kind: ReadSetKind::Unchanged };
        let _lock = log.lock_tables(vec![whole], Duration::from_secs(200)).await.unwrap();

        let began = tokio::time::Instant::now();
        let transaction = node.transactions.begin(RoleId::ADMIN, CommitDelay::Off);
        let upsert = "INSERT INTO t VALUES (1, 5) ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n";
        SqlWriter::default().execute_and_commit(transaction, upsert, &[], &Arc::default()).await.unwrap();
        assert!(began.elapsed() >= Duration::from_secs(200), "the lock did not hold it");
        assert_eq!(node.numbers("SELECT k, n FROM t").await, [1, 5]);
    });
}
