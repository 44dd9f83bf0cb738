//! The connections that carry stages and their rows.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::physical_plan::metrics::ExecutionPlanMetricsSet;
use datafusion_distributed::grpc::{BoxCloneSyncChannel, create_worker_client};
use datafusion_distributed::{
    ChannelResolver, CoordinatorToWorkerMsg, ExecuteTaskRequest, GetWorkerInfoRequest, GetWorkerInfoResponse,
    SetPlanRequest, WorkerChannel, WorkerToCoordinatorMsg,
};
use futures::stream::BoxStream;
use http::HeaderMap;
use parking_lot::Mutex;
use silt_core::Error;
use silt_sql::error::to_datafusion;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tonic::transport::Channel;
use url::Url;

use crate::distributed::task_root::network_failure;

/// One connection to each worker, with the host's keep-alives and `TCP_NODELAY`. Cheap to clone.
#[derive(Clone)]
pub struct Channels {
    open: Arc<Mutex<HashMap<Url, Channel>>>,
    /// This runtime drives the connections, so that they do not wait for threads that are busy scanning.
    network: Handle,
    delivery_error: Arc<SetOnce<Error>>,
}

impl Channels {
    pub fn new(network: Handle) -> Self {
        Self { open: Arc::default(), network, delivery_error: Arc::default() }
    }

    /// Returns the same connections, which set `delivery_error` if a task does not reach its worker. The library would
    /// leave the query waiting ten seconds for that task.
    pub fn reporting_to(&self, delivery_error: Arc<SetOnce<Error>>) -> Self {
        Self { delivery_error, ..self.clone() }
    }

    pub fn retain(&self, keep: impl Fn(&Url) -> bool) {
        self.open.lock().retain(|url, _| keep(url));
    }
}

#[async_trait]
impl ChannelResolver for Channels {
    async fn get_worker_client_for_url(&self, url: &Url) -> Result<Box<dyn WorkerChannel>> {
        let mut open = self.open.lock();
        if !open.contains_key(url) {
            let _on_network_runtime = self.network.enter();
            open.insert(url.clone(), silt_host::grpc::channel(url.authority()).map_err(to_datafusion)?);
        }
        let client = create_worker_client(BoxCloneSyncChannel::new(open[url].clone()));
        Ok(Box::new(Reporting { client, delivery_error: self.delivery_error.clone() }))
    }
}

/// A connection that reports a task that it could not deliver.
struct Reporting {
    client: Box<dyn WorkerChannel>,
    delivery_error: Arc<SetOnce<Error>>,
}

#[async_trait]
impl WorkerChannel for Reporting {
    async fn coordinator_channel(
        &mut self,
        headers: HeaderMap,
        request: SetPlanRequest,
        messages: BoxStream<'static, CoordinatorToWorkerMsg>,
        metrics: ExecutionPlanMetricsSet,
        context: &Arc<TaskContext>,
    ) -> Result<BoxStream<'static, Result<WorkerToCoordinatorMsg>>> {
        let replies = self.client.coordinator_channel(headers, request, messages, metrics, context).await;
        if let Err(error) = &replies {
            self.delivery_error.set(network_failure(error).unwrap_or_else(|| Error::unsupported(error))).ok();
        }
        replies
    }

    async fn execute_task(
        &mut self,
        headers: HeaderMap,
        request: ExecuteTaskRequest,
        metrics: ExecutionPlanMetricsSet,
        context: &Arc<TaskContext>,
    ) -> Result<Vec<BoxStream<'static, Result<RecordBatch>>>> {
        self.client.execute_task(headers, request, metrics, context).await
    }

    async fn get_worker_info(&mut self, request: GetWorkerInfoRequest) -> Result<GetWorkerInfoResponse> {
        self.client.get_worker_info(request).await
    }
}
