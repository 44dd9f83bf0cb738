//! Writes `silt.query_history`, and trims it.
//!
//! It is a table like any other, which the first node with something to record creates. Each row has a random key, so a batch
//! whose commit is in doubt can be written again. A node with nothing to record writes nothing.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use silt_core::access::RoleId;
use silt_core::catalog::{MemberState, Role};
use silt_core::{ColumnType, ErrorKind, NodeName, RelationName, Result, Schema, Value};
use silt_log::{CommitDelay, Ddl};
use silt_query::QuerySettings;
use silt_sql::{Parameter, PgType};
use silt_statements::{SqlWriter, apply_ddl};
use silt_txn::{TransactionManager, WriteMode};
use tokio::sync::{Notify, oneshot};
use tokio::time::{sleep, timeout};

use crate::QueryHistorySettings;
use crate::buffer::{RecordReason, RecordedStatement, StatementBuffer};

/// The system table declares the same, for while this one does not exist.
const COLUMNS: [(&str, ColumnType); 18] = [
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
];
/// The `reason` of the row that stands for the statements which did not fit.
const DROPPED: &str = "dropped";
/// How long the reply to DDL waits for its record. An operator must be able to mend a cluster that takes no rows.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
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

impl QueryHistory {
    pub fn new(node: NodeName, transactions: TransactionManager, settings: QueryHistorySettings) -> Self {
        let (buffer, has_begun_to_fill, is_filling_up, unwritten, waiting, is_behind, held_bytes) = Default::default();
        Self(Arc::new(HistoryWriter {
            node,
            settings,
            transactions,
            buffer,
            has_begun_to_fill,
            is_filling_up,
            unwritten,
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

    /// Has what is recorded written now, and waits a short while for that.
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
        Box::pin(async {
            tokio::select! {
                never = writing => never,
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
        *rows = Vec::new();
        Ok(())
    }

    async fn commit(&self, rows: &[HistoryRow]) -> Result<()> {
        let (name, begin) =
            (RelationName::query_history(), || self.transactions.begin(RoleId::ADMIN, CommitDelay::Off));
        let mut creation = begin();
        if creation.catalog().await?.table_named(&name).is_none() {
            let mut schema = Schema::new(&COLUMNS, 1);
            schema.order_by = schema.column_named("started_at").map(|column| column.id).into_iter().collect();
            let (name, alias) = (name.clone(), Ddl::alias(0));
            apply_ddl(
                &mut creation,
                Ddl::CreateTable { name, schema, tablets: None, if_not_exists: true, alias, is_from_the_past: false },
            )
            .await?;
            creation.commit().await?;
        }
        let mut transaction = begin();
        transaction.write_rows(name, WriteMode::Upsert, &COLUMNS.map(|(name, _)| name), rows).await?;
        transaction.commit().await
    }

    /// The columns that are not given are null.
    fn row(&self, values: impl IntoIterator<Item = (&'static str, Value)>) -> HistoryRow {
        let mut row = [const { Value::Null }; COLUMNS.len()];
        let own = [("id", Value::Int(rand::random_range(1..i64::MAX))), ("node", text(Some(self.node.as_str())))];
        for (name, value) in own.into_iter().chain(values) {
            row[COLUMNS.iter().position(|(column, _)| *column == name).expect("the table has this column")] = value;
        }
        row
    }

    fn row_of_dropped(&self, count: u64) -> HistoryRow {
        let now = Value::Int(self.transactions.now_micros());
        self.row([("started_at", now), ("reason", text(Some(DROPPED))), ("weight", Value::Int(count as i64))])
    }

    fn row_of(&self, statement: &RecordedStatement) -> HistoryRow {
        let RecordedStatement { reason, session, role, login, took, tag, sql_state, error } = statement;
        let tag = tag.as_deref().filter(|tag| !tag.is_empty());
        let rows = tag.and_then(|tag| tag.rsplit(' ').next()?.parse().ok());
        let share = if *reason == RecordReason::Sample { self.settings.sample_ratio.min(1.0) } else { 1.0 };
        self.row([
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
        ])
    }

    /// One node does this. If two think that they are that one, they only repeat each other.
    async fn trim(&self) -> Result<()> {
        let catalog = self.transactions.resources().engine.log().latest().catalog;
        let first = catalog.members_with(Role::Query).find(|node| node.state == MemberState::Up);
        let is_first = first.is_some_and(|first| first.name == self.node);
        if !is_first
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
