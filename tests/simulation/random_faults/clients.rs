//! The clients of a query node that do without SQL: they use the log and the delta as the transaction manager and the
//! scan do.
//!
//! They all work on the same few keys. They learn what a table holds only by reading it, never from the oracle.

use std::sync::Arc;
use std::time::Duration;

use futures::stream;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use silt_core::catalog::{Catalog, Table};
use silt_core::{ColumnId, Error, ErrorKind, KeyHash, Result, Schema, TableId, Value};
use silt_fold::Context;
use silt_log::{CommitRequest, Ddl, LockId, Op, Outcome, ReadSet, ReadSetKind, Snapshot, SourcePosition};
use tokio::time::sleep;

use super::oracle::{Intent, Oracle, Premise, RECEIPTS};
use crate::harness::{
    Pins, Rows, Write, batch, encode_key, first_schema, is_passing, key_of, random_alteration, random_write, read_table,
};

pub const TABLES: [(&str, bool); 2] = [("plain", false), ("versioned", true)];
pub const QUERY_NODES: [&str; 2] = ["query-2", "query-3"];
/// Query nodes that only read materialized views, in the seeds that have any.
pub const VIEWER_NODES: [&str; 2] = ["query-4", "query-5"];
pub const WRITERS: usize = 2;

/// What all clients share.
#[derive(Clone)]
pub struct Workload {
    pub oracle: Arc<Mutex<Oracle>>,
    pub keys: i64,
    /// The longest that a client rests between statements.
    pub rest: Duration,
    /// Whether each query node also runs a real engine and transaction manager, for the [`sql`](super::sql) clients.
    pub has_sql: bool,
    /// Whether there are also clients of [rollups](super::rollups).
    pub has_rollups: bool,
    /// Whether the SQL clients that read ask for [summaries](super::summaries).
    pub has_summaries: bool,
    /// Whether the SQL clients write [versions](super::versions).
    pub has_versions: bool,
    /// Whether each query node also runs bulk loads.
    pub has_loads: bool,
    /// Whether those also append to tables that have rows.
    pub has_appends: bool,
    /// Whether each query node also uses the [`history`](super::history).
    pub has_history: bool,
    /// Whether each node's first writer locks whole tables. The other always locks keys.
    pub locks_tables: bool,
}

impl Workload {
    pub fn query_nodes(&self) -> Vec<&'static str> {
        QUERY_NODES.into_iter().chain(VIEWER_NODES.into_iter().filter(|_| self.has_rollups)).collect()
    }

    /// Which of the [`TABLES`] the writers are leaving to the loads for now.
    pub fn quiet_table(&self) -> usize {
        // An append needs a fold and a checkpoint, with no write between.
        let period = if self.has_appends { 400 } else { 40 };
        self.oracle.lock().next_number() / period % TABLES.len()
    }
}

pub struct Client {
    pub workload: Workload,
    pub node: Context,
    pub pins: Pins,
    pub random: StdRng,
}

/// A transaction in the making: what is sent, and what it means.
#[derive(Default)]
pub struct Draft {
    pub transaction: CommitRequest,
    pub intent: Intent,
}

/// Writer 0 of each node is a source. It has nothing in memory, so it carries on after a crash.
pub fn source_of(node: &str) -> String {
    format!("source on {node}")
}

impl Client {
    pub async fn rest(&mut self) {
        sleep(self.workload.rest.mul_f64(self.random.random())).await;
    }

    pub async fn snapshot(&self) -> Result<Snapshot> {
        let before = self.workload.oracle.lock().known.clone();
        self.node.log.snapshot().await.inspect(|snapshot| self.workload.oracle.lock().took(snapshot, before))
    }

    /// Nothing else that it does can keep it waiting, so it is there to catch an old leader out.
    pub async fn keep_taking_snapshots(mut self) {
        loop {
            self.snapshot().await.inspect_err(assert_passing).ok();
            self.rest().await;
        }
    }

    /// Each snapshot is read up to `longest` after it was taken.
    pub async fn keep_reading(mut self, longest: Duration) {
        loop {
            if let Ok(snapshot) = self.snapshot().await {
                let _pin = self.random.random_bool(0.7).then(|| self.pins.pin(snapshot.lsn));
                sleep(longest.mul_f64(self.random.random())).await;
                let table = *Vec::from_iter(snapshot.catalog.tables.keys()).choose(&mut self.random).unwrap();
                if self.read(&snapshot, *table).await.inspect_err(assert_passing).is_ok() {
                    self.workload.oracle.lock().note("queries", ());
                }
            }
            self.rest().await;
        }
    }

    pub async fn read(&mut self, snapshot: &Snapshot, table: TableId) -> Result<Rows> {
        let found = match read_table(&self.node, &snapshot.catalog, table, snapshot.lsn).await {
            Err(error) if error.kind == ErrorKind::Corrupt => {
                let horizon = self.snapshot().await?.catalog.horizon;
                assert!(horizon > snapshot.lsn, "the horizon is {horizon}, but at {}: {error}", snapshot.lsn);
                return Err(Error::retry("the snapshot is too old"));
            }
            found => found?,
        };
        let rows = found.into_iter().map(|(_, row)| (key_of(&row), row)).collect();
        self.workload.oracle.lock().read(table, snapshot.lsn, &rows);
        Ok(rows)
    }

    pub async fn keep_writing(mut self, writer: usize) {
        loop {
            self.write_once(writer).await.inspect_err(assert_passing).ok();
            self.rest().await;
        }
    }

    async fn write_once(&mut self, writer: usize) -> Result<()> {
        let mut draft = match self.random.random_range(0..100) {
            0..45 => self.blind(1..12),
            45..50 => self.blind(40..120),
            50..70 => self.merges().await?,
            70..85 => return self.read_modify_write(writer).await,
            85..92 => return self.staged(writer).await,
            // One writer is enough, and then none fails for a column that another has dropped.
            _ if writer == 0 && self.node.name.as_str() == QUERY_NODES[0] => self.ddl().await?,
            _ => self.blind(1..3),
        };
        draft.intent.source = self.source(writer);
        self.commit(writer, draft).await.map(drop)
    }

    /// Now and then, a sequence that has already been acknowledged.
    fn source(&mut self, writer: usize) -> Option<SourcePosition> {
        let name = source_of(self.node.name.as_str());
        let last = self.workload.oracle.lock().sequence_of(&name);
        let sequence = if last > 0 && self.random.random_bool(0.1) { last } else { last + 1 };
        (writer == 0).then_some(SourcePosition { name, sequence, previous: None })
    }

    pub async fn commit(&mut self, writer: usize, Draft { mut transaction, mut intent }: Draft) -> Result<Outcome> {
        let number = self.workload.oracle.lock().next_number();
        let receipt = [(ColumnId(1), Value::Int(writer as i64)), (ColumnId(2), Value::Int(number as i64))];
        let receipt = vec![Write::Upsert(receipt.into())];
        transaction.ops.push(Op::Write(batch(RECEIPTS, &first_schema(false), &receipt, None)));
        intent.writes.push(("receipts".into(), receipt));
        transaction.source = intent.source.clone();
        self.workload.oracle.lock().intend(intent);
        let outcome = self.node.log.commit(transaction).await;
        self.workload.oracle.lock().told(number, &outcome);
        outcome
    }

    /// A load commits only if nobody writes its table meanwhile. So with loads, writers mostly keep to one table at a time.
    fn table_name(&mut self) -> &'static str {
        if self.workload.has_loads && self.random.random_bool(if self.workload.has_appends { 0.995 } else { 0.9 }) {
            return TABLES[1 - self.workload.quiet_table()].0;
        }
        TABLES.choose(&mut self.random).unwrap().0
    }

    fn table(&mut self, catalog: &Catalog) -> Arc<Table> {
        catalog.table_named(self.table_name()).unwrap().clone()
    }

    fn writes(&mut self, schema: &Schema, count: std::ops::Range<usize>) -> Vec<Write> {
        let step = self.workload.oracle.lock().next_number() as u32;
        let count = self.random.random_range(count);
        (0..count).map(|_| random_write(&mut self.random, schema, self.workload.keys, step)).collect()
    }

    /// Upserts and deletes.
    pub fn whole_writes(&mut self, schema: &Schema, count: std::ops::Range<usize>) -> Vec<Write> {
        let whole = |write| if let Write::Merge(values) = write { Write::Upsert(values) } else { write };
        self.writes(schema, count).into_iter().map(whole).collect()
    }

    /// To one table or two, under a schema that may be stale. The log's client stages the large ones.
    fn blind(&mut self, count: std::ops::Range<usize>) -> Draft {
        let (mut draft, catalog) = (Draft::default(), self.node.log.latest().catalog);
        for _ in 0..self.random.random_range(1..=2) {
            let table = self.table(&catalog);
            draft.write(&table, self.whole_writes(&table.schema, count.clone()), None);
        }
        draft
    }

    /// Partial updates, whose hints may be slow enough for a fold to overtake them.
    async fn merges(&mut self) -> Result<Draft> {
        let (mut draft, snapshot) = (Draft::default(), self.snapshot().await?);
        let table = self.table(&snapshot.catalog);
        let (rows, writes) = (self.read(&snapshot, table.id).await?, self.writes(&table.schema, 1..12));
        draft.transaction.read_sets.push(read_set(&table, &snapshot, Some(&writes), ReadSetKind::HintsFresh));
        draft.write(&table, writes, Some(&rows));
        self.rest().await;
        Ok(draft)
    }

    /// After a conflict it locks the table or the keys, as the transaction manager does, and tries once more.
    async fn read_modify_write(&mut self, writer: usize) -> Result<()> {
        let mut lock: Option<LockId> = None;
        let scope = if self.workload.locks_tables && writer == 0 {
            silt_log::LockScope::Tables
        } else {
            silt_log::LockScope::Keys
        };
        let name = self.table_name();
        loop {
            let (mut draft, snapshot) = (Draft::default(), self.snapshot().await?);
            let table = snapshot.catalog.table_named(name).unwrap();
            let (rows, writes) = (self.read(&snapshot, table.id).await?, self.writes(&table.schema, 1..6));
            let is_whole = self.random.random_bool(0.2);
            let read_sets = vec![read_set(table, &snapshot, (!is_whole).then_some(&writes), ReadSetKind::Unchanged)];
            let premise = |write: &Write| Premise::Row(table.id, write.key(), rows.get(&write.key()).cloned());
            draft.intent.premises = writes.iter().map(premise).collect();
            draft.write(table, writes, Some(&rows));
            draft.intent.premises.extend(is_whole.then_some(Premise::Table(table.id, rows)));
            (draft.transaction.read_sets, draft.transaction.lock) = (read_sets.clone(), lock);
            if !matches!(self.commit(writer, draft).await?, Outcome::Conflict { .. }) || lock.is_some() {
                return Ok(());
            }
            lock = Some(self.node.log.lock(read_sets, scope, Duration::from_millis(500)).await?.id);
        }
    }

    /// Stages rows, dawdles, and then redoes some of their keys or gives up.
    async fn staged(&mut self, writer: usize) -> Result<()> {
        let (mut draft, table) = (Draft::default(), self.table(&self.node.log.latest().catalog));
        let (mut early, late) = (self.whole_writes(&table.schema, 10..80), self.whole_writes(&table.schema, 1..6));
        let batches = Vec::from_iter(early.chunks(15).map(|writes| Ok(batch(table.id, &table.schema, writes, None))));
        draft.intent.source = self.source(writer);
        let mut stager = self.node.log.stager(30 * early.len() as u64, draft.intent.source.clone());
        let id = stager.stage(stream::iter(batches)).await?;
        self.rest().await;
        if self.random.random_bool(0.1) {
            return Ok(());
        }
        draft.transaction.ops.push(Op::Staged { id, void: late.iter().map(|it| encode_key(it.key())).collect() });
        early.retain(|write| late.iter().all(|redone| redone.key() != write.key()));
        draft.intent.writes.push((table.name.to_string(), early));
        draft.write(&table, late, None);
        self.commit(writer, draft).await.map(drop)
    }

    /// With rows in the same transaction, where that makes sense.
    async fn ddl(&mut self) -> Result<Draft> {
        let (mut draft, catalog) = (Draft::default(), self.snapshot().await?.catalog);
        let mut table = Table::clone(&self.table(&catalog));
        let (name, step) = (table.name.clone(), self.workload.oracle.lock().next_number() as u32);
        let ddl = match self.random.random_range(0..10) {
            0 => vec![Ddl::Truncate { name }],
            1 => {
                (table.id, table.schema) = (Ddl::alias(0), first_schema(table.schema.version_column.is_some()).into());
                let create =
                    Ddl::create_table(name.name(), Schema::clone(&table.schema), self.random.random_range(1..4));
                vec![Ddl::DropTable { name, if_exists: false, cascade: self.workload.has_rollups }, create]
            }
            _ => {
                // A write under this schema goes first. So the alteration is refused if an earlier one lands late.
                draft.transaction.ops.push(Op::Write(batch(table.id, &table.schema, &[], None)));
                let alterations = vec![random_alteration(&mut self.random, &table.schema, step)];
                draft.transaction.ops.push(Ddl::AlterTable { name, if_exists: false, alterations }.into());
                return Ok(draft);
            }
        };
        draft.transaction.ops.extend(ddl.into_iter().map(Op::from));
        draft.write(&table, self.whole_writes(&table.schema, 1..80), None);
        Ok(draft)
    }
}

impl Draft {
    pub fn write(&mut self, table: &Table, writes: Vec<Write>, hints: Option<&Rows>) {
        self.transaction.ops.push(Op::Write(batch(table.id, &table.schema, &writes, hints)));
        self.intent.writes.push((table.name.to_string(), writes));
    }
}

/// Of the keys of `writes`, or else of the whole table.
fn read_set(table: &Table, read: &Snapshot, writes: Option<&[Write]>, kind: ReadSetKind) -> ReadSet {
    let keys = writes.map(|writes| writes.iter().map(|write| KeyHash::of(&encode_key(write.key()))).collect());
    ReadSet { table: table.id, since: read.lsn, keys, kind }
}

pub fn assert_passing(error: &Error) {
    assert!(is_passing(error), "a client got {:?}: {error}", error.kind);
}
