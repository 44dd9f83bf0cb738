//! Accepting connections, and draining them.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use silt_activity::{ClusterSessions, QueryHistory};
use silt_core::NodeName;
use silt_host::strangers::first_to_close;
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

/// How many of the oldest strangers are compared, so that a flood does not slow the accepting of connections.
const COMPARED_STRANGERS: usize = 512;

/// The connections that have not logged in yet, oldest first. They give way to newer ones, or anyone could keep all clients out.
#[derive(Default)]
struct Strangers {
    oldest: Vec<(IpAddr, oneshot::Sender<()>)>,
    rest: VecDeque<(IpAddr, oneshot::Sender<()>)>,
}

impl Strangers {
    /// The connection must close when it hears from this, and drops it once it has logged in.
    fn add(&mut self, caller: SocketAddr) -> oneshot::Receiver<()> {
        if self.rest.len() == self.rest.capacity() {
            self.rest.retain(|(_, close)| !close.is_closed());
        }
        let (close, closed) = oneshot::channel();
        self.rest.push_back((caller.ip(), close));
        closed
    }

    /// Says whether there was one.
    fn close_one(&mut self) -> bool {
        loop {
            self.oldest.retain(|(_, close)| !close.is_closed());
            let later = std::iter::from_fn(|| self.rest.pop_front()).filter(|(_, close)| !close.is_closed());
            self.oldest.extend(later.take(COMPARED_STRANGERS - self.oldest.len()));
            let callers = self.oldest.iter().map(|(caller, _)| *caller);
            let Some(chosen) = first_to_close(callers.zip(0..)) else { return false };
            if self.oldest.remove(chosen).1.send(()).is_ok() {
                return true;
            }
        }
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
            past_catalogs: Default::default(),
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
                    let closed = strangers.add(client.address);
                    sessions.spawn(session::run(NewConnection::Relayed(client), Arc::clone(&server), closed));
                }
                accepted = listener.accept(), if has_room => match accepted {
                    Ok((socket, caller)) => {
                        if sessions.len() + 1 >= 2 * server.settings.max_connections {
                            strangers.close_one();
                        }
                        sessions.spawn(session::run(NewConnection::Direct(socket), Arc::clone(&server), strangers.add(caller)));
                    }
                    Err(error) => {
                        // Usually the process is out of file descriptors, which trying again at once will not cure.
                        tracing::warn!(%error, "could not accept a connection");
                        if strangers.close_one() {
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
