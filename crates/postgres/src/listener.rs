//! Accepting connections, and draining them.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_host::Host;
use silt_query::Engine;
use silt_txn::Gateway;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::session::{self, Cancels};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub max_connections: usize,
    /// The longest statement or set of parameters. `COPY` data is streamed, and has no such limit.
    pub max_message_bytes: usize,
    /// How long a new connection has to introduce itself.
    pub startup_ms: u64,
    /// A client that reads none of its results for this long is disconnected, which frees its query.
    pub stalled_ms: u64,
    /// How long open transactions get to finish when the node is leaving.
    pub drain_ms: u64,
    pub gateway: silt_txn::Settings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_connections: 10_000,
            max_message_bytes: 64 << 20,
            startup_ms: 30_000,
            stalled_ms: 600_000,
            drain_ms: 20_000,
            gateway: silt_txn::Settings::default(),
        }
    }
}

/// What all sessions share.
pub(crate) struct Server {
    pub engine: Engine,
    pub gateway: Gateway,
    pub settings: Settings,
    pub cancels: Cancels,
    pub drain: CancellationToken,
}

/// Serves SQL until `drain` is cancelled. Then each session is closed as soon as it is between transactions, and this
/// returns when none is left or their time is up.
pub async fn serve(listener: TcpListener, engine: Engine, host: Host, settings: Settings, drain: CancellationToken) {
    let gateway = Gateway::new(engine.clone(), host, settings.gateway.clone());
    let server = Arc::new(Server { engine, gateway, settings, cancels: Cancels::default(), drain });
    let mut sessions = JoinSet::new();
    loop {
        // Past the limit, newcomers are told so. Far past it, they wait in the kernel's queue.
        let has_room = sessions.len() < 2 * server.settings.max_connections;
        tokio::select! {
            biased;
            () = server.drain.cancelled() => break,
            Some(_) = sessions.join_next() => {}
            accepted = listener.accept(), if has_room => match accepted {
                Ok((socket, _)) => drop(sessions.spawn(session::run(socket, Arc::clone(&server)))),
                Err(error) => {
                    // Usually the process is out of file descriptors, which trying again at once will not cure.
                    tracing::warn!(%error, "could not accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            },
        }
        metrics::gauge!("silt_connections").set(sessions.len() as f64);
    }
    drop(listener);
    let all_ended = async { while sessions.join_next().await.is_some() {} };
    tokio::time::timeout(Duration::from_millis(server.settings.drain_ms), all_ended).await.ok();
}
