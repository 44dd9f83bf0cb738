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

use super::guard::network_failure;

/// One connection to each worker, with the host's keep-alives and `TCP_NODELAY`. Cheap to clone.
#[derive(Clone)]
pub struct Channels {
    open: Arc<Mutex<HashMap<Url, Channel>>>,
    /// Connections are driven there, and not by threads that are busy scanning.
    network: Handle,
    undelivered: Arc<SetOnce<Error>>,
}

impl Channels {
    pub fn new(network: Handle) -> Self {
        Self { open: Arc::default(), network, undelivered: Arc::default() }
    }

    /// The same connections, which say so if a stage does not reach its worker. The library would leave the query
    /// waiting ten seconds for that stage.
    pub fn reporting_to(&self, undelivered: Arc<SetOnce<Error>>) -> Self {
        Self { undelivered, ..self.clone() }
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
            let _driven_there = self.network.enter();
            open.insert(url.clone(), silt_host::grpc::channel(url.authority()).map_err(to_datafusion)?);
        }
        let client = create_worker_client(BoxCloneSyncChannel::new(open[url].clone()));
        Ok(Box::new(Reporting { client, undelivered: self.undelivered.clone() }))
    }
}

struct Reporting {
    client: Box<dyn WorkerChannel>,
    undelivered: Arc<SetOnce<Error>>,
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
            self.undelivered.set(network_failure(error).unwrap_or_else(|| Error::unsupported(error))).ok();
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
