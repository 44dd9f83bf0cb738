//! Accepting connections, and draining them.

use std::sync::Arc;
use std::time::Duration;

use silt_core::NodeName;
use silt_query::Engine;
use silt_txn::{SqlWriter, TransactionManager};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::PostgresSettings;
use crate::session::{self, ClientSecurity, Server, SessionList};
use crate::wire::LongMessages;

/// Serves SQL until `drain` is cancelled. Then each session is closed as soon as it is between transactions, and this
/// returns when none is left or their time is up.
pub async fn serve(
    listener: TcpListener,
    node: NodeName,
    engine: Engine,
    transactions: TransactionManager,
    settings: PostgresSettings,
    security: ClientSecurity,
    drain: CancellationToken,
) {
    let server = Arc::new(Server {
        node,
        engine,
        transactions,
        sql_writer: SqlWriter::default(),
        long_messages: LongMessages::new(settings.message_buffer_bytes),
        settings,
        security,
        sessions: SessionList::default(),
        drain,
    });
    let mut sessions = JoinSet::new();
    let mut sweeping = std::pin::pin!(server.keep_dropping_abandoned_tables());
    loop {
        // Past the limit, newcomers are told so. Far past it, they wait in the kernel's queue.
        let has_room = sessions.len() < 2 * server.settings.max_connections;
        tokio::select! {
            biased;
            () = server.drain.cancelled() => break,
            never = &mut sweeping => never,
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
    let all_ended = async {
        while sessions.join_next().await.is_some() {}
        server.drop_abandoned_tables().await;
    };
    tokio::time::timeout(server.settings.drain_timeout, all_ended).await.ok();
}
