//! An S3 server that is as slow and unreliable as the real one, and as durable as its disk.
//!
//! ```text
//! HTTP ─▶ front ─▶ s3s (signatures, XML) ─▶ api ─▶ buckets, uploads ─▶ disk
//!           │
//!           ├─ fault_model: how long this request takes, and whether it fails
//!           └─ spread: the machine that has its object, if the bucket is on several
//! ```
//!
//! It shares no code with the rest of Silt, which reaches it only over HTTP.

mod api;
mod buckets;
mod fault_model;
mod front;
mod listing;
mod spread;
mod uploads;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

pub use self::fault_model::FaultModel;
use self::front::Front;
pub use self::spread::Spread;

/// The bucket that always exists.
pub const BUCKET: &str = "silt";
/// Both the access key and the secret.
pub const KEY: &str = "silt";

pub struct Emulator(Arc<Front>);

impl Emulator {
    /// Serves what an earlier run left in `folder`. The same seed gives the same latencies and faults, in order of arrival.
    pub fn open(folder: &Path, model: FaultModel, seed: u64) -> io::Result<Self> {
        Self::open_spread(folder, model, seed, Spread::default())
    }

    /// One of several machines. Each enforces its share of the throttle.
    pub fn open_spread(folder: &Path, model: FaultModel, seed: u64, spread: Spread) -> io::Result<Self> {
        let buckets = Arc::new(buckets::Buckets::open(folder)?);
        buckets.create_bucket(BUCKET)?;
        uploads::prepare(&buckets).map_err(io::Error::other)?;
        let injector = fault_model::Injector::new(model, seed, spread.machines());
        Ok(Self(Arc::new(Front::new(buckets, injector, spread))))
    }

    /// Answers until it is dropped.
    pub fn serve(self, listener: TcpListener) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let mut connections = JoinSet::new();
            loop {
                while connections.try_join_next().is_some() {}
                let socket = match listener.accept().await {
                    Ok((socket, _)) => socket,
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                        continue;
                    }
                };
                socket.set_nodelay(true).ok();
                let front = self.0.clone();
                let service = tower::service_fn(move |request: http::Request<_>| {
                    front.clone().answer(request.map(s3s::Body::http_body))
                });
                connections.spawn(async move {
                    let server = Builder::new(TokioExecutor::new());
                    server.serve_connection(TokioIo::new(socket), TowerToHyperService::new(service)).await.ok();
                });
            }
        })
    }
}
