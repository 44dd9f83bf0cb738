//! The connections that carry stages and their rows.
//!
//! A partition may be left unread for any time: a merge wants another one first, or the query's client is idle. So nothing
//! that an unread partition fills may be shared with another.
//!
//! - Each partition has a stream of its own. The library would send all of a task's partitions over one, and stop reading
//!   it once those that nobody wanted yet had filled its buffer.
//! - A connection is given only as many streams as its window has room for, and is then replaced. It closes when the last
//!   of them ends.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::physical_plan::metrics::ExecutionPlanMetricsSet;
use datafusion_distributed::grpc::{BoxCloneSyncChannel, create_worker_client};
use datafusion_distributed::{
    ChannelResolver, CoordinatorToWorkerMsg, ExecuteTaskRequest, GetWorkerInfoRequest, GetWorkerInfoResponse,
    SetPlanRequest, WorkerChannel, WorkerToCoordinatorMsg,
};
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use http::HeaderMap;
use parking_lot::Mutex;
use silt_core::Error;
use silt_host::grpc::{MAX_UNREAD_STREAMS, channel_for_unread_streams};
use silt_sql::error::to_datafusion;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tonic::transport::Channel;
use url::Url;

use crate::distributed::task_root::network_failure;

const MAX_BUFFER_BYTES: usize = 1 << 20;
/// The streams of one shuffle may together take this fraction of a query's memory on the node that reads them.
const BUFFERS_FRACTION: usize = 16;

/// How much of each of this many streams is read from the network ahead of its consumer. One message always is.
pub fn buffer_bytes(memory: MemoryLimit, streams: usize) -> usize {
    match memory {
        MemoryLimit::Finite(bytes) => (bytes / BUFFERS_FRACTION / streams).clamp(1, MAX_BUFFER_BYTES),
        _ => MAX_BUFFER_BYTES,
    }
}

/// The newest connection to each worker, with the host's keep-alives and `TCP_NODELAY`. Cheap to clone.
#[derive(Clone)]
pub struct Channels {
    open: Arc<Mutex<HashMap<Url, Connection>>>,
    /// This runtime drives the connections, so that they do not wait for threads that are busy scanning.
    network: Handle,
    delivery_error: Arc<SetOnce<Error>>,
}

struct Connection {
    channel: Channel,
    streams_left: u32,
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

    /// A client that may open one stream.
    fn client_for_stream(&self, url: &Url) -> Result<Box<dyn WorkerChannel>> {
        let mut open = self.open.lock();
        if open.get(url).is_none_or(|connection| connection.streams_left == 0) {
            let _on_network_runtime = self.network.enter();
            let channel = channel_for_unread_streams(url.authority()).map_err(to_datafusion)?;
            open.insert(url.clone(), Connection { channel, streams_left: MAX_UNREAD_STREAMS });
        }
        let connection = open.get_mut(url).expect("it was just opened");
        connection.streams_left -= 1;
        Ok(create_worker_client(BoxCloneSyncChannel::new(connection.channel.clone())))
    }
}

impl Channels {
    fn worker_client<'a>(&'a self, url: &'a Url) -> BoxFuture<'a, Result<Box<dyn WorkerChannel>>> {
        Box::pin(async move { Ok(Box::new(WorkerClient { channels: self.clone(), url: url.clone() }) as _) })
    }
}

// `silt_scan::scan_by` says why this only forwards.
impl ChannelResolver for Channels {
    fn get_worker_client_for_url<'a: 'f, 'b: 'f, 'f>(
        &'a self,
        url: &'b Url,
    ) -> BoxFuture<'f, Result<Box<dyn WorkerChannel>>> {
        self.worker_client(url)
    }
}

/// Calls one worker, and reports a task that it could not deliver.
struct WorkerClient {
    channels: Channels,
    url: Url,
}

impl WorkerClient {
    fn send_plan<'a>(
        &'a mut self,
        headers: HeaderMap,
        request: SetPlanRequest,
        messages: BoxStream<'static, CoordinatorToWorkerMsg>,
        metrics: ExecutionPlanMetricsSet,
        context: &'a Arc<TaskContext>,
    ) -> BoxFuture<'a, Result<BoxStream<'static, Result<WorkerToCoordinatorMsg>>>> {
        Box::pin(async move {
            let mut client = self.channels.client_for_stream(&self.url)?;
            let replies = client.coordinator_channel(headers, request, messages, metrics, context).await;
            if let Err(error) = &replies {
                let cause = network_failure(error).unwrap_or_else(|| Error::unsupported(error));
                self.channels.delivery_error.set(cause).ok();
            }
            replies
        })
    }

    fn open_partitions<'a>(
        &'a mut self,
        headers: HeaderMap,
        request: ExecuteTaskRequest,
        metrics: ExecutionPlanMetricsSet,
        context: &'a Arc<TaskContext>,
    ) -> BoxFuture<'a, Result<Vec<BoxStream<'static, Result<RecordBatch>>>>> {
        Box::pin(async move {
            let mut streams = Vec::new();
            for partition in request.target_partition_start..request.target_partition_end {
                let request = ExecuteTaskRequest {
                    task_key: request.task_key,
                    target_partition_start: partition,
                    target_partition_end: partition + 1,
                    producer_head: request.producer_head.clone(),
                };
                // This does not wait for the worker. The request is sent when its stream is first read.
                let mut client = self.channels.client_for_stream(&self.url)?;
                streams.extend(client.execute_task(headers.clone(), request, metrics.clone(), context).await?);
            }
            Ok(streams)
        })
    }

    fn ask_for_info(&mut self, request: GetWorkerInfoRequest) -> BoxFuture<'_, Result<GetWorkerInfoResponse>> {
        Box::pin(async move { self.channels.client_for_stream(&self.url)?.get_worker_info(request).await })
    }
}

// `silt_scan::scan_by` says why this only forwards.
impl WorkerChannel for WorkerClient {
    fn coordinator_channel<'a: 'f, 'b: 'f, 'f>(
        &'a mut self,
        headers: HeaderMap,
        request: SetPlanRequest,
        messages: BoxStream<'static, CoordinatorToWorkerMsg>,
        metrics: ExecutionPlanMetricsSet,
        context: &'b Arc<TaskContext>,
    ) -> BoxFuture<'f, Result<BoxStream<'static, Result<WorkerToCoordinatorMsg>>>> {
        self.send_plan(headers, request, messages, metrics, context)
    }

    fn execute_task<'a: 'f, 'b: 'f, 'f>(
        &'a mut self,
        headers: HeaderMap,
        request: ExecuteTaskRequest,
        metrics: ExecutionPlanMetricsSet,
        context: &'b Arc<TaskContext>,
    ) -> BoxFuture<'f, Result<Vec<BoxStream<'static, Result<RecordBatch>>>>> {
        self.open_partitions(headers, request, metrics, context)
    }

    fn get_worker_info<'a: 'f, 'f>(
        &'a mut self,
        request: GetWorkerInfoRequest,
    ) -> BoxFuture<'f, Result<GetWorkerInfoResponse>> {
        self.ask_for_info(request)
    }
}
