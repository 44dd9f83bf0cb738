//! Accepting connections, and draining them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use silt_activity::{ClusterSessions, QueryHistory};
use silt_core::NodeName;
use silt_query::Engine;
use silt_statements::SqlWriter;
use silt_txn::TransactionManager;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::PostgresSettings;
use crate::session::{self, ClientSecurity, Server, SessionList};
use crate::wire::{NewConnection, RelayedClient, SessionBudgets};

const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// The connections that have not logged in yet, oldest first. They give way to newer ones, or anyone could keep all clients out.
#[derive(Default)]
struct Strangers(VecDeque<oneshot::Sender<()>>);

impl Strangers {
    /// The connection must close when it hears from this, and drops it once it has logged in.
    fn add(&mut self) -> oneshot::Receiver<()> {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|stranger| !stranger.is_closed());
        }
        let (close, closed) = oneshot::channel();
        self.0.push_back(close);
        closed
    }

    /// Says whether there was one.
    fn close_oldest(&mut self) -> bool {
        std::iter::from_fn(|| self.0.pop_front()).any(|stranger| stranger.send(()).is_ok())
    }
}

/// What sessions use of their node.
pub struct SessionServices {
    pub node: NodeName,
    pub engine: Engine,
    pub transactions: TransactionManager,
    pub cluster_sessions: ClusterSessions,
    pub query_history: QueryHistory,
}

/// Serves SQL until `drain` is cancelled. Then each session is closed as soon as it is between transactions, and this
/// returns when none is left or their time is up.
pub fn serve(
    listener: TcpListener,
    mut relayed: mpsc::Receiver<RelayedClient>,
    SessionServices { node, engine, transactions, cluster_sessions, query_history }: SessionServices,
    settings: PostgresSettings,
    security: ClientSecurity,
    drain: CancellationToken,
) -> BoxFuture<'static, ()> {
    Box::pin(async move {
        let server = Arc::new(Server {
            node,
            engine,
            transactions,
            cluster_sessions,
            query_history,
            past_catalogs: silt_history::PastCatalogs::new(settings.session_bytes / 4),
            sql_writer: SqlWriter::default(),
            budgets: SessionBudgets::new(&settings),
            settings,
            security,
            sessions: SessionList::default(),
            drain,
        });
        let mut sessions = JoinSet::new();
        let mut strangers = Strangers::default();
        let mut sweeping = std::pin::pin!(server.keep_dropping_abandoned_tables());
        loop {
            // Past the limit, newcomers are told so. Far past it, they wait in the kernel's queue for a stranger to go.
            let has_room = sessions.len() < 2 * server.settings.max_connections;
            tokio::select! {
                biased;
                () = server.drain.cancelled() => break,
                never = &mut sweeping => never,
                Some(_) = sessions.join_next() => {}
                Some(client) = relayed.recv() => {
                    sessions.spawn(session::run(NewConnection::Relayed(client), Arc::clone(&server), strangers.add()));
                }
                accepted = listener.accept(), if has_room => match accepted {
                    Ok((socket, _)) => {
                        if sessions.len() + 1 >= 2 * server.settings.max_connections {
                            strangers.close_oldest();
                        }
                        sessions.spawn(session::run(NewConnection::Direct(socket), Arc::clone(&server), strangers.add()));
                    }
                    Err(error) => {
                        // Usually the process is out of file descriptors, which trying again at once will not cure.
                        tracing::warn!(%error, "could not accept a connection");
                        if strangers.close_oldest() {
                            tokio::time::timeout(ACCEPT_PAUSE, sessions.join_next()).await.ok();
                        } else {
                            tokio::time::sleep(ACCEPT_PAUSE).await;
                        }
                    }
                },
            }
            metrics::gauge!("silt_connections").set(sessions.len() as f64);
        }
        drop((listener, relayed));
        let all_ended = async {
            while sessions.join_next().await.is_some() {}
            server.drop_abandoned_tables().await;
        };
        tokio::time::timeout(server.settings.drain_timeout, all_ended).await.ok();
    })
}
