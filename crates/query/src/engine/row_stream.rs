//! A running query, as its client holds it.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use datafusion::arrow::array::RecordBatch;
use futures::future::BoxFuture;
use futures::{FutureExt, Stream};
use silt_core::{Error, Result};
use tokio::sync::{mpsc, oneshot};

use crate::request::ResultColumn;
use crate::runtime::Threads;

/// How far a query may run ahead of its client.
const BATCHES_AHEAD: usize = 2;

/// Dropping it stops the query. It ends only once the query has: rows that were cut short end in an error.
pub struct RowStream {
    columns: Vec<ResultColumn>,
    batches: mpsc::Receiver<RecordBatch>,
    task: Option<BoxFuture<'static, Result<()>>>,
}

/// The query's end of its [`RowStream`].
pub(super) struct RowSender {
    columns: oneshot::Sender<Vec<ResultColumn>>,
    batches: mpsc::Sender<RecordBatch>,
}

impl RowSender {
    pub(super) fn begin(self, columns: Vec<ResultColumn>) -> mpsc::Sender<RecordBatch> {
        self.columns.send(columns).ok();
        self.batches
    }
}

impl RowStream {
    pub(super) async fn from_task<F>(threads: &Threads, query: impl FnOnce(RowSender) -> F) -> Result<Self>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let ((columns, planned), (sender, batches)) = (oneshot::channel(), mpsc::channel(BATCHES_AHEAD));
        let task = threads.spawn_small(query(RowSender { columns, batches: sender })).boxed();
        match planned.await {
            Ok(columns) => Ok(Self { columns, batches, task: Some(task) }),
            Err(_) => Err(task.await.err().unwrap_or_else(|| Error::internal("the query ended without a result"))),
        }
    }

    pub fn columns(&self) -> &[ResultColumn] {
        &self.columns
    }
}

impl Stream for RowStream {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Some(batch) = ready!(self.batches.poll_recv(context)) {
            return Poll::Ready(Some(Ok(batch)));
        }
        let Some(task) = &mut self.task else { return Poll::Ready(None) };
        let outcome = ready!(task.poll_unpin(context));
        self.task = None;
        Poll::Ready(outcome.err().map(Err))
    }
}
