//! Writes `silt.query_history`, and trims it.
//!
//! It is a table like any other, which the first node with something to record creates. Each row has a random key, so a batch
//! whose commit is in doubt can be written again. A node with nothing to record writes nothing.
//!
//! The record of DDL must outlive its node once that DDL is acknowledged, even while the cluster takes no rows. So one that is slow to be
//! written is *parked* in the catalog, from which another node may write it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use silt_core::access::RoleId;
use silt_core::catalog::{MemberState, Role, Table};
use silt_core::{ColumnType, ErrorKind, NodeName, RelationName, Result, Schema, Value};
use silt_log::{Alteration, CommitDelay, Ddl, HistoryCommand, LogClient, Maintenance};
use silt_query::QuerySettings;
use silt_sql::{Parameter, PgType};
use silt_statements::{SqlWriter, apply_ddl};
use silt_txn::{TransactionManager, WriteMode};
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use crate::QueryHistorySettings;
use crate::buffer::{RecordReason, RecordedStatement, StatementBuffer, new_id};
use crate::fingerprint::fingerprint;

/// The system table declares the same, for while this one does not exist.
const COLUMNS: [(&str, ColumnType); 22] = [
    ("id", ColumnType::BigInt),
    ("started_at", ColumnType::TimestampTz),
    ("role", ColumnType::Text),
    ("node", ColumnType::Text),
    ("query", ColumnType::Text),
    ("duration_ms", ColumnType::Double),
    ("rows", ColumnType::BigInt),
    ("sqlstate", ColumnType::Text),
    ("error", ColumnType::Text),
    ("command", ColumnType::Text),
    ("reason", ColumnType::Text),
    ("weight", ColumnType::BigInt),
    ("pid", ColumnType::Int),
    ("login", ColumnType::Text),
    ("application_name", ColumnType::Text),
    ("client_addr", ColumnType::Text),
    ("role_oid", ColumnType::BigInt),
    ("login_oid", ColumnType::BigInt),
    ("cpu_ms", ColumnType::Double),
    ("bytes_read", ColumnType::BigInt),
    ("peak_bytes", ColumnType::BigInt),
    ("fingerprint", ColumnType::BigInt),
];
/// The `reason` of the row that stands for the statements which did not fit.
const DROPPED: &str = "dropped";
/// How long the reply to DDL waits for its record before that is parked. An operator must be able to mend a cluster that takes no rows.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
const UNPARK_INTERVAL: Duration = Duration::from_secs(5);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

const TRIM_BY_AGE: &str = "DELETE FROM silt.query_history WHERE started_at < now() - $1::float8 * INTERVAL '1 second'";
const TRIM_BY_COUNT: &str = "DELETE FROM silt.query_history WHERE reason = $1 AND started_at <= (
    SELECT started_at FROM silt.query_history WHERE reason = $1 ORDER BY started_at DESC OFFSET $2::int8 LIMIT 1)";

type HistoryRow = [Value; COLUMNS.len()];

/// Cheap to clone.
#[derive(Clone)]
pub struct QueryHistory(Arc<HistoryWriter>);

struct HistoryWriter {
    node: NodeName,
    settings: QueryHistorySettings,
    transactions: TransactionManager,
    buffer: Mutex<StatementBuffer>,
    has_begun_to_fill: Notify,
    is_filling_up: Notify,
    /// What has left the buffer, until it is known to be committed.
    unwritten: tokio::sync::Mutex<Vec<HistoryRow>>,
    /// The rows of DDL that are neither committed nor parked, by their ids.
    unsaved_ddl: Mutex<BTreeMap<i64, HistoryRow>>,
    /// The sessions that wait for what is in the buffer to be committed.
    waiting: Mutex<Vec<oneshot::Sender<()>>>,
    /// Whether one has waited in vain, and nothing has been written since.
    is_behind: AtomicBool,
    /// The size of the statements that open transactions hold back.
    held_bytes: AtomicUsize,
}

fn text(text: Option<&str>) -> Value {
    text.map_or(Value::Null, |text| Value::Bytes(text.replace('\0', " ").into()))
}

fn is_outdated(table: &Table) -> bool {
    COLUMNS.iter().any(|(name, _)| table.schema.column_named(name).is_none())
}

impl QueryHistory {
    pub fn new(node: NodeName, transactions: TransactionManager, settings: QueryHistorySettings) -> Self {
        let (buffer, has_begun_to_fill, is_filling_up, unwritten, unsaved_ddl, waiting, is_behind, held_bytes) =
            Default::default();
        Self(Arc::new(HistoryWriter {
            node,
            settings,
            transactions,
            buffer,
            has_begun_to_fill,
            is_filling_up,
            unwritten,
            unsaved_ddl,
            waiting,
            is_behind,
            held_bytes,
        }))
    }

    pub(crate) fn settings(&self) -> &QueryHistorySettings {
        &self.0.settings
    }

    /// Under overload every statement is slow or fails, so one that does not fit must cost next to nothing.
    pub(crate) fn record(&self, reason: RecordReason, statement: impl FnOnce() -> RecordedStatement) {
        let HistoryWriter { settings, buffer, .. } = &*self.0;
        if settings.retention.is_zero() {
            return;
        }
        let (used_bytes, share_bytes) = (buffer.lock().size_bytes, reason.share_of(settings.buffer_bytes));
        if used_bytes < share_bytes {
            let statement = statement();
            if reason == RecordReason::Ddl {
                self.0.unsaved_ddl.lock().insert(statement.id, self.0.row_of(&statement));
            }
            buffer.lock().push(statement);
        } else {
            self.count_dropped();
        }
        self.0.has_begun_to_fill.notify_one();
        // Only an audit's statements bring a write forward. Those of an overloaded cluster must not add to its load.
        if reason == RecordReason::Sample && used_bytes > share_bytes / 4 {
            self.0.is_filling_up.notify_one();
        }
    }

    pub(crate) fn count_dropped(&self) {
        self.0.buffer.lock().dropped += 1;
        metrics::counter!("silt_query_history_dropped_total").increment(1);
    }

    pub(crate) fn held_bytes(&self) -> &AtomicUsize {
        &self.0.held_bytes
    }

    /// Has what is recorded written now, and waits a short while for that. Then it parks the DDL that is left.
    pub(crate) async fn save(&self) {
        if self.0.settings.retention.is_zero() {
            return;
        }
        let (sender, written) = oneshot::channel();
        self.0.waiting.lock().extend((!self.0.is_behind.load(Ordering::Relaxed)).then_some(sender));
        self.0.has_begun_to_fill.notify_one();
        self.0.is_filling_up.notify_one();
        if timeout(LONGEST_WAIT, written).await.is_err() {
            self.0.is_behind.store(true, Ordering::Relaxed);
        }
        if let Err(error) = self.0.park().await {
            tracing::warn!(%error, "the record of some DDL is only in this node's memory");
        }
    }

    pub fn keep_writing(&self) -> BoxFuture<'_, Infallible> {
        let writing = async {
            loop {
                self.0.has_begun_to_fill.notified().await;
                timeout(self.0.settings.write_interval, self.0.is_filling_up.notified()).await.ok();
                let waiting = std::mem::take(&mut *self.0.waiting.lock());
                self.0.write_until_done().await;
                self.0.is_behind.store(false, Ordering::Relaxed);
                waiting.into_iter().for_each(|session| _ = session.send(()));
            }
        };
        let trimming = async {
            loop {
                sleep(self.0.settings.trim_interval).await;
                if let Err(error) = self.0.trim().await {
                    tracing::warn!(%error, "could not trim the history of queries");
                }
            }
        };
        let unparking = async {
            loop {
                sleep(UNPARK_INTERVAL).await;
                if let Err(error) = self.0.unpark().await {
                    tracing::debug!(%error, "could not write the parked records of DDL, and will try again");
                }
            }
        };
        Box::pin(async {
            tokio::select! {
                never = writing => never,
                never = unparking => never,
                never = trimming => never,
            }
        })
    }

    /// Writes what is left, for a node that is stopping. It tries for as long as it is polled.
    pub fn finish(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {
            // The first may only repeat a batch that had failed.
            self.0.write_until_done().await;
            self.0.write_until_done().await;
        })
    }
}

impl HistoryWriter {
    async fn write_until_done(&self) {
        let mut pause = FIRST_PAUSE;
        while let Err(error) = self.write_batch().await {
            tracing::debug!(%error, "could not write the history of queries, and will try again");
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 2);
        }
    }

    async fn write_batch(&self) -> Result<()> {
        let mut rows = self.unwritten.lock().await;
        if rows.is_empty() {
            let StatementBuffer { statements, dropped, .. } = std::mem::take(&mut *self.buffer.lock());
            rows.extend((dropped > 0).then(|| self.row_of_dropped(dropped)));
            for statement in statements {
                rows.push(self.row_of(&statement));
                tokio::task::consume_budget().await;
            }
        }
        if rows.is_empty() {
            return Ok(());
        }
        match self.commit(&rows).await {
            Ok(()) => metrics::counter!("silt_query_history_rows_total").increment(rows.len() as u64),
            Err(error) if matches!(error.kind, ErrorKind::Invalid(_)) => {
                tracing::warn!(%error, "could not write the history of queries");
                metrics::counter!("silt_query_history_dropped_total").increment(rows.len() as u64);
                self.buffer.lock().dropped += rows.len() as u64;
            }
            Err(error) => return Err(error),
        }
        let mut unsaved_ddl = self.unsaved_ddl.lock();
        for row in std::mem::take(&mut *rows) {
            if let Value::Int(id) = row[0] {
                unsaved_ddl.remove(&id);
            }
        }
        Ok(())
    }

    fn log(&self) -> &LogClient {
        self.transactions.resources().engine.log()
    }

    /// Whether this is the node that tidies up. If two think that they are that one, they only repeat each other.
    fn is_first(&self) -> bool {
        let catalog = self.log().latest().catalog;
        let first = catalog.members_with(Role::Query).find(|node| node.state == MemberState::Up);
        first.is_some_and(|first| first.name == self.node)
    }

    async fn park(&self) -> Result<()> {
        let records = Vec::from_iter(self.unsaved_ddl.lock().iter().map(|(&id, row)| (id, row.to_vec())));
        if records.is_empty() {
            return Ok(());
        }
        let ids = Vec::from_iter(records.iter().map(|&(id, _)| id));
        self.log().propose(Maintenance::History(HistoryCommand::Park(records))).await?;
        self.unsaved_ddl.lock().retain(|id, _| ids.binary_search(id).is_err());
        Ok(())
    }

    async fn unpark(&self) -> Result<()> {
        if self.log().latest().catalog.table_named(RelationName::query_history()).is_some_and(|it| is_outdated(it)) {
            self.prepare_table().await?;
        }
        let parked = self.log().latest().catalog.history.parked_records.clone();
        if parked.is_empty() || !self.is_first() {
            return Ok(());
        }
        // An earlier build may have had fewer columns.
        let whole = |row: &Arc<Vec<Value>>| std::array::from_fn(|place| row.get(place).cloned().unwrap_or(Value::Null));
        self.commit(&Vec::from_iter(parked.values().map(whole))).await?;
        self.log()
            .propose(Maintenance::History(HistoryCommand::Unpark(parked.keys().copied().collect())))
            .await
            .map(drop)
    }

    /// Creates the table, or gives it the columns that an earlier build lacked.
    async fn prepare_table(&self) -> Result<()> {
        let mut transaction = self.transactions.begin(RoleId::ADMIN, CommitDelay::Off);
        let (name, mut schema) = (RelationName::query_history(), Schema::new(&COLUMNS, 1));
        let ddl = match transaction.catalog().await?.table_named(&name) {
            Some(table) if !is_outdated(table) => return Ok(()),
            Some(table) => {
                let missing = schema.columns.into_iter().filter(|it| table.schema.column_named(&it.name).is_none());
                let alterations = missing.map(|column| Alteration::AddColumn { column, if_not_exists: true }).collect();
                Ddl::AlterTable { name, if_exists: false, alterations }
            }
            None => {
                schema.order_by = schema.column_named("started_at").map(|column| column.id).into_iter().collect();
                let alias = Ddl::alias(0);
                Ddl::CreateTable { name, schema, tablets: None, if_not_exists: true, alias, is_from_the_past: false }
            }
        };
        apply_ddl(&mut transaction, ddl).await?;
        transaction.commit().await
    }

    async fn commit(&self, rows: &[HistoryRow]) -> Result<()> {
        self.prepare_table().await?;
        let mut transaction = self.transactions.begin(RoleId::ADMIN, CommitDelay::Off);
        transaction
            .write_rows(RelationName::query_history(), WriteMode::Upsert, &COLUMNS.map(|(name, _)| name), rows)
            .await?;
        transaction.commit().await
    }

    /// The columns that are not given are null.
    fn row(&self, id: i64, values: impl IntoIterator<Item = (&'static str, Value)>) -> HistoryRow {
        let mut row = [const { Value::Null }; COLUMNS.len()];
        let own = [("id", Value::Int(id)), ("node", text(Some(self.node.as_str())))];
        for (name, value) in own.into_iter().chain(values) {
            row[COLUMNS.iter().position(|(column, _)| *column == name).expect("the table has this column")] = value;
        }
        row
    }

    fn row_of_dropped(&self, count: u64) -> HistoryRow {
        let now = Value::Int(self.transactions.now_micros());
        self.row(new_id(), [("started_at", now), ("reason", text(Some(DROPPED))), ("weight", Value::Int(count as i64))])
    }

    fn row_of(&self, statement: &RecordedStatement) -> HistoryRow {
        let RecordedStatement { id, reason, session, role, login, took, receipt, tag, sql_state, error } = statement;
        let tag = tag.as_deref().filter(|tag| !tag.is_empty());
        let rows = tag.and_then(|tag| tag.rsplit(' ').next()?.parse().ok());
        let cost = receipt.cost();
        let share = if *reason == RecordReason::Sample { self.settings.sample_ratio.min(1.0) } else { 1.0 };
        self.row(
            *id,
            [
                ("started_at", Value::Int(session.work.status_changed_at)),
                ("role", text(role.as_deref())),
                ("query", text(Some(&session.work.text))),
                ("duration_ms", Value::Float(took.as_micros() as f64 / 1000.0)),
                ("rows", rows.map_or(Value::Null, Value::Int)),
                ("sqlstate", text(sql_state.as_ref().map(|code| code.as_str()))),
                ("error", text(error.as_deref())),
                ("command", text(tag.map(|tag| tag.trim_end_matches(|it: char| it == ' ' || it.is_ascii_digit())))),
                ("reason", text(Some(reason.as_str()))),
                ("weight", Value::Int(share.recip().round() as i64)),
                ("pid", Value::Int(session.pid.into())),
                ("login", text(login.as_deref())),
                ("application_name", text(Some(&session.work.application))),
                ("client_addr", text(Some(&session.client_address))),
                ("role_oid", Value::Int(session.work.role.0.into())),
                ("login_oid", Value::Int(session.login.0.into())),
                ("cpu_ms", Value::Float(cost.cpu.as_micros() as f64 / 1000.0)),
                ("bytes_read", Value::Int(cost.bytes_read as i64)),
                ("peak_bytes", Value::Int(cost.peak_bytes as i64)),
                ("fingerprint", Value::Int(fingerprint(&session.work.text))),
            ],
        )
    }

    async fn trim(&self) -> Result<()> {
        let catalog = self.log().latest().catalog;
        if !self.is_first()
            || self.settings.retention.is_zero()
            || catalog.table_named(RelationName::query_history()).is_none()
        {
            return Ok(());
        }
        self.delete(TRIM_BY_AGE, vec![self.settings.retention.as_secs_f64().to_string()]).await?;
        for reason in RecordReason::ALL.map(RecordReason::as_str).into_iter().chain([DROPPED]) {
            self.delete(TRIM_BY_COUNT, vec![reason.to_owned(), self.settings.max_rows.to_string()]).await?;
        }
        Ok(())
    }

    async fn delete(&self, sql: &str, values: Vec<String>) -> Result<()> {
        let parameter =
            |value: String| Parameter { bytes: Some(value.into()), ..Parameter::unbound(Some(PgType::TEXT)) };
        let parameters = Vec::from_iter(values.into_iter().map(parameter));
        let settings = Arc::<QuerySettings>::default().with_role(RoleId::ADMIN);
        let transaction = self.transactions.begin(RoleId::ADMIN, CommitDelay::On);
        SqlWriter::default().execute_and_commit(transaction, sql, &parameters, &settings).await.map(drop)
    }
}
