//! Accepting connections, and draining them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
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

/// The connections from each address that have not logged in yet, oldest first. They give way to newer ones, or anyone could keep
/// all clients out. The address that has the most gives way, so a flood from elsewhere does not cut a slow login short.
#[derive(Default)]
struct Strangers {
    by_address: BTreeMap<IpAddr, VecDeque<Stranger>>,
    added: u64,
    /// Those that have logged in or gone are swept out when this many have been added.
    sweep_at: u64,
}

struct Stranger {
    number: u64,
    close: oneshot::Sender<()>,
}

impl Strangers {
    /// The connection must close when it hears from this, and drops it once it has logged in.
    fn add(&mut self, address: IpAddr) -> oneshot::Receiver<()> {
        self.added += 1;
        if self.added >= self.sweep_at {
            self.sweep();
        }
        let (close, closed) = oneshot::channel();
        self.by_address.entry(address).or_default().push_back(Stranger { number: self.added, close });
        closed
    }

    fn sweep(&mut self) {
        self.by_address.values_mut().for_each(|queue| queue.retain(|stranger| !stranger.close.is_closed()));
        self.by_address.retain(|_, queue| !queue.is_empty());
        self.sweep_at = self.added + self.by_address.values().map(VecDeque::len).sum::<usize>() as u64;
    }

    /// Says whether there was one.
    fn close_one(&mut self) -> bool {
        self.sweep();
        let longest = self.by_address.values_mut().max_by_key(|queue| (queue.len(), Reverse(queue[0].number)));
        let Some(oldest) = longest.and_then(VecDeque::pop_front) else { return false };
        oldest.close.send(()).is_ok() || self.close_one()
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
                                let closed = strangers.add(client.address.ip());
            sessions.spawn(session::run(NewConnection::Relayed(client), Arc::clone(&server), closed));
                            }
                            accepted = listener.accept(), if has_room => match accepted {
                                Ok((socket, address)) => {
                                    if sessions.len() + 1 >= 2 * server.settings.max_connections {
                                        strangers.close_one();
                                    }
                                    sessions.spawn(session::run(NewConnection::Direct(socket), Arc::clone(&server), strangers.add(address.ip())));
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
