//! A running query, as its client holds it.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use datafusion::arrow::array::RecordBatch;
use datafusion::execution::TaskContext;
use futures::future::BoxFuture;
use futures::{FutureExt, Stream};
use silt_core::{Error, Result};
use silt_exec::receipt::QueryCost;
use silt_exec::runtime::{CpuAccount, QueryProgress, Threads, Watchdog};
use silt_exec::settings::QuerySettings;
use silt_host::memory::{MemoryAccount, stoppable_polls};
use tokio::sync::{mpsc, oneshot};

use crate::request::ResultColumn;

/// How many batches a query may produce ahead of its client before backpressure stops it.
const BATCHES_AHEAD: usize = 2;

/// The result of a running query. Dropping it stops the query. The stream ends only when the query's task has, so a
/// result that is incomplete always ends in an error.
pub struct RowStream {
    columns: Vec<ResultColumn>,
    batches: mpsc::Receiver<RecordBatch>,
    task: Option<BoxFuture<'static, Result<()>>>,
    watchdog: Arc<Watchdog>,
}

/// The query's end of its [`RowStream`].
pub(super) struct RowSender {
    columns: oneshot::Sender<Vec<ResultColumn>>,
    batches: mpsc::Sender<RecordBatch>,
    watchdog: Arc<Watchdog>,
}

impl RowSender {
    /// Shows the watchdog where the query's work is counted.
    pub(super) fn watch(&self, context: &TaskContext) {
        if let Some(cpu) = CpuAccount::of(context) {
            self.watchdog.cpu.get_or_init(|| cpu);
        }
        self.watchdog.progress.get_or_init(|| QueryProgress::of(context));
    }

    /// Announces the result's columns, and returns the sender for its rows.
    pub(super) fn begin(self, columns: Vec<ResultColumn>) -> mpsc::Sender<RecordBatch> {
        self.columns.send(columns).ok();
        self.batches
    }
}

/// Adds what a query has cost on this node to its receipt, however it ends.
struct CostMeter {
    settings: Arc<QuerySettings>,
    watchdog: Arc<Watchdog>,
    /// The time of its own task, apart from the operators that ran there.
    planning: Duration,
}

impl CostMeter {
    fn add_planning(&mut self, time: Duration) {
        self.planning += time;
    }
}

impl Drop for CostMeter {
    fn drop(&mut self) {
        let run = self.watchdog.progress.get().map(|progress| progress.take_cost()).unwrap_or_default();
        self.settings.note_cost(QueryCost { cpu: run.cpu + self.planning, ..run });
    }
}

impl RowStream {
    /// Spawns `query` on `account`, and waits until it has announced its columns or has failed.
    pub(super) async fn from_task<F>(
        threads: &Threads,
        settings: Arc<QuerySettings>,
        account: MemoryAccount,
        query: impl FnOnce(RowSender) -> F,
    ) -> Result<Self>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (columns, planned) = oneshot::channel();
        let (sender, batches) = mpsc::channel(BATCHES_AHEAD);
        let watchdog = Arc::<Watchdog>::default();
        let (watching, watched) = (Arc::clone(&watchdog), sender.downgrade());
        let query = Box::pin(query(RowSender { columns, batches: sender, watchdog: Arc::clone(&watchdog) }));
        let mut query = Box::pin(async move {
            tokio::select! {
                biased;
                outcome = stoppable_polls(silt_sql::cancel::check, query) => outcome?,
                error = watching.overrun(watched) => Err(error),
            }
        });
        let (role, ledger) = (settings.role, Arc::clone(threads.ledger()));
        let mut meter = CostMeter { settings, watchdog: Arc::clone(&watchdog), planning: Duration::ZERO };
        let query = poll_fn(move |context| {
            let (polled, time) = ledger.uncharged_time_of(|| query.as_mut().poll(context));
            meter.add_planning(time);
            polled
        });
        let task = threads.spawn_small(role, async move { account.run(query).await }).boxed();
        match planned.await {
            Ok(columns) => Ok(Self { columns, batches, task: Some(task), watchdog }),
            Err(_) => {
                // The task ended before it had a plan, so it has the error.
                task.await?;
                Err(Error::internal("the query ended without a result"))
            }
        }
    }

    /// A stream for a query that ends before its rows are read. The sender has room for its one batch.
    pub(super) fn for_one_batch(columns: Vec<ResultColumn>) -> (mpsc::Sender<RecordBatch>, Self) {
        let (sender, batches) = mpsc::channel(BATCHES_AHEAD);
        (sender, Self { columns, batches, task: None, watchdog: Arc::default() })
    }

    /// Stops the query if it ever works for this long while nobody asks for its rows.
    pub fn limit_unattended_work(&self, limit: Duration) {
        self.watchdog.limit.set(limit).ok();
    }

    pub fn columns(&self) -> &[ResultColumn] {
        &self.columns
    }
}

impl Stream for RowStream {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.watchdog.note_request();
        if let Some(batch) = ready!(self.batches.poll_recv(context)) {
            return Poll::Ready(Some(Ok(batch)));
        }
        let Some(task) = &mut self.task else { return Poll::Ready(None) };
        let outcome = ready!(task.poll_unpin(context));
        self.task = None;
        Poll::Ready(outcome.err().map(Err))
    }
}
