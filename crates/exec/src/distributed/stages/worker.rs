//! A worker's side of a query in stages: it receives tasks over gRPC, and gives each a session and threads to run on.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use datafusion::error::Result as DataFusionResult;
use datafusion::execution::SessionState;
use datafusion_distributed::{
    DistributedExt, ExecuteTaskRequest, ProducerHead, TaskKey, Worker, WorkerQueryContext, WorkerSessionBuilder,
};
use futures::future::BoxFuture;
use http::{HeaderMap, HeaderValue};
use serde::{Deserialize, Serialize};
use silt_core::{Epoch, Error, Result};
use silt_host::rpc;
use silt_scan::reader::TableReader;
use silt_sql::error::to_datafusion;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::channels::Channels;
use crate::distributed::Distribution;
use crate::distributed::codec::{Codec, DividedScan};
use crate::distributed::lease::{AttemptId, Leases};
use crate::runtime::{QueryId, Sessions, TaskThreads};
use crate::settings::QuerySettings;

const HEADER: &str = "silt-attempt";
/// Tasks do not travel as [`rpc`] calls, so they carry the versions of their formats in a header.
const VERSIONS_HEADER: &str = "silt-versions";
/// The library's table of tasks tidies itself at most every 300 ms.
const TIDY_INTERVAL: Duration = Duration::from_millis(350);

/// What a worker is told about the query, in an HTTP header beside each task.
#[derive(Serialize, Deserialize)]
pub struct TaskHeader {
    pub epoch: Epoch,
    pub query: QueryId,
    pub attempt: AttemptId,
    pub settings: Arc<QuerySettings>,
}

impl TaskHeader {
    pub fn to_headers(&self) -> Result<HeaderMap> {
        let json = serde_json::to_vec(self).map_err(Error::internal)?;
        let value = HeaderValue::from_bytes(&json).map_err(Error::internal)?;
        let versions = HeaderValue::try_from(rpc::Versions::OURS.to_string()).map_err(Error::internal)?;
        let name = http::HeaderName::from_static;
        Ok(HeaderMap::from_iter([(name(HEADER), value), (name(VERSIONS_HEADER), versions)]))
    }

    fn from_headers(headers: &HeaderMap) -> Result<Self> {
        let theirs = headers.get(VERSIONS_HEADER).and_then(|value| value.to_str().ok());
        let theirs = theirs.map_or_else(|| rpc::Versions::FIRST.to_string(), str::to_owned);
        if theirs != rpc::Versions::OURS.to_string() {
            return Err(rpc::incompatible("the query's coordinator", theirs));
        }
        let json = headers.get(HEADER).map_or(&[][..], HeaderValue::as_bytes);
        serde_json::from_slice(json).map_err(|error| Error::corrupt(error).context(HEADER))
    }
}

/// Gives each task the session that its query has on the coordinator, and the query's memory on this node.
pub struct TaskSessions {
    pub sessions: Sessions,
    pub reader: TableReader,
    pub leases: Arc<Leases>,
    pub channels: Channels,
}

impl TaskSessions {
    fn session_of(&self, mut task: WorkerQueryContext) -> BoxFuture<'_, DataFusionResult<SessionState>> {
        Box::pin(async move {
            let header = TaskHeader::from_headers(&task.headers).map_err(to_datafusion)?;
            if header.epoch != self.reader.latest_catalog().epoch {
                return Err(to_datafusion(Error::retry("a query of another epoch")));
            }
            silt_host::memory::admit().await.map_err(to_datafusion)?;
            metrics::counter!("silt_query_tasks_total").increment(1);
            let mut config = task.builder.config().take().unwrap_or_default();
            config.set_extension(self.leases.acquire(header.attempt));
            config.set_distributed_user_codec(Codec {
                reader: self.reader.clone(),
                functions: self.sessions.functions().clone(),
                divided: DividedScan::None,
            });
            config.set_distributed_channel_resolver(self.channels.clone());
            Ok(self.sessions.for_task(header.query, config, &header.settings))
        })
    }
}

// `silt_scan::scan_by` says why this only forwards.
impl WorkerSessionBuilder for TaskSessions {
    fn build_session_state<'a: 'f, 'f>(
        &'a self,
        task: WorkerQueryContext,
    ) -> BoxFuture<'f, DataFusionResult<SessionState>> {
        self.session_of(task)
    }
}

impl Distribution {
    /// Frees the memory of the tasks that have ended, until the future is dropped. It sleeps while there are none.
    ///
    /// The library removes an ended task from its table, but drops it only at some later use of that table. Until the next
    /// query in stages, the task would keep its plan, and with it the hash tables of its joins. So the table is asked for a
    /// task that does not exist, for as long as anything holds a lease.
    pub async fn release_ended_tasks(&self) -> Infallible {
        let node = &self.0;
        loop {
            node.leases.until_any_is_held().await;
            sleep(TIDY_INTERVAL).await;
            let request = ExecuteTaskRequest {
                task_key: TaskKey { query_id: Default::default(), stage_id: 0, task_number: 0 },
                target_partition_start: 0,
                target_partition_end: 0,
                producer_head: ProducerHead::None,
            };
            let worker = node.stage_worker.clone();
            // Dropping a plan can take long, so it is kept off the threads that serve the network.
            let ask = async move { timeout(TIDY_INTERVAL / 4, worker.execute_task(request)).await.is_ok() };
            AbortOnDropHandle::new(node.threads.planning.spawn(ask)).await.ok();
        }
    }
}

pub fn service(worker: Worker, threads: TaskThreads) -> tonic::service::Routes {
    let router = tonic::service::Routes::new(worker.into_worker_server()).into_axum_router();
    router.route_layer(from_fn_with_state(threads, move_off_the_network)).into()
}

/// Runs a request's handler on the query threads. Whatever the handler spawns then runs there too.
async fn move_off_the_network(State(threads): State<TaskThreads>, request: Request, next: Next) -> Response {
    let threads = if request.uri().path().ends_with("/ExecuteTask") { threads.running } else { threads.planning };
    let handled = AbortOnDropHandle::new(threads.spawn(next.run(request))).await;
    handled.unwrap_or_else(|error| {
        tonic::Status::internal(error.to_string()).into_http::<axum::body::Body>().into_response()
    })
}
