//! The sessions of all the query nodes. Each node knows only its own, and asks the others when someone wants to know.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join_all, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::access::{RoleId, denied};
use silt_core::catalog::{Member, MemberState, Role};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_host::Host;
use silt_host::rpc::{Lane, Request, Routes};
use silt_log::LogClient;
use silt_query::{RowSource, SuppliedTable, SystemRow, row};
use tokio::runtime::Handle;

use crate::session::{SessionReport, SessionSignal, TrackedSession};

const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks for a node's sessions, or for those with these numbers.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListSessions(Option<BTreeSet<i32>>);

impl Request for ListSessions {
    const METHOD: &'static str = "activity.list";
    const LANE: Lane = Lane::Bulk;
    type Reply = Vec<SessionReport>;
}

/// Its sender has checked the rights.
#[derive(Serialize, Deserialize)]
pub(crate) struct SignalSessions(Vec<(i32, SessionSignal)>);

impl Request for SignalSessions {
    const METHOD: &'static str = "activity.signal";
    type Reply = ();
}

/// Cheap to clone.
#[derive(Clone)]
pub struct ClusterSessions(pub(crate) Arc<NodeSessions>);

pub(crate) struct NodeSessions {
    pub me: Arc<Member>,
    pub host: Host,
    pub log: LogClient,
    /// A connection is driven by the runtime that opens it, so calls are made on this one, and not on a query's.
    network: Handle,
    pub by_pid: Mutex<HashMap<i32, Arc<TrackedSession>>>,
}

impl ClusterSessions {
    /// Call it on the runtime that serves the network.
    pub fn serve(host: Host, me: Member, log: LogClient, routes: &mut Routes) -> Self {
        let (me, network) = (Arc::new(me), Handle::current());
        let sessions = Self(Arc::new(NodeSessions { me, host, log, network, by_pid: Mutex::default() }));
        routes.on(&sessions, |sessions, request: ListSessions| async move { Ok(sessions.list_own(&request).await) });
        routes.on(&sessions, |sessions, request: SignalSessions| async move {
            sessions.signal_own(&request);
            Ok(())
        });
        sessions
    }

    async fn list_own(&self, ListSessions(wanted): &ListSessions) -> Vec<SessionReport> {
        let mut sessions = Vec::from_iter(self.0.by_pid.lock().values().cloned());
        sessions.retain(|session| !session.termination.is_cancelled());
        sessions.retain(|session| wanted.as_ref().is_none_or(|wanted| wanted.contains(&session.identity.pid)));
        let mut reports = Vec::new();
        for session in sessions {
            reports.push(session.report());
            tokio::task::consume_budget().await;
        }
        reports
    }

    fn signal_own(&self, SignalSessions(signals): &SignalSessions) {
        let sessions = self.0.by_pid.lock();
        for (pid, signal) in signals {
            if let Some(session) = sessions.get(pid) {
                session.signal(*signal);
            }
        }
    }

    async fn call<R: Request>(&self, node: &Member, request: R) -> Result<R::Reply> {
        let (rpc, address) = (self.0.host.rpc.clone(), node.rpc.clone());
        let reply = self.0.network.spawn(async move { rpc.call(&address, &request, REPLY_TIMEOUT).await });
        reply.await.map_err(Error::internal)?.map_err(|error| Error::from(error).context(&node.name))
    }

    /// The answer of each query node that is not known to be down. It needs no log.
    async fn list(&self, request: ListSessions) -> Vec<(Arc<Member>, Result<Vec<SessionReport>>)> {
        let (catalog, request) = (self.0.log.latest().catalog, &request);
        let mut peers = Vec::from_iter(catalog.members_with(Role::Query).cloned());
        peers.retain(|peer| peer.name != self.0.me.name && peer.state != MemberState::Down);
        let replies = join_all(Vec::from_iter(peers.iter().map(|peer| self.call(peer, request.clone())))).await;
        let own = (self.0.me.clone(), Ok(self.list_own(request).await));
        peers.into_iter().zip(replies).chain([own]).collect()
    }

    /// Returns the numbers that belong to a session. Unless the role may send all the signals, it sends none.
    /// With `since`, a session counts only if that is when its status last changed.
    pub(crate) async fn signal(
        &self,
        role: RoleId,
        signals: BTreeMap<i32, SessionSignal>,
        since: Option<i64>,
    ) -> Result<BTreeSet<i32>> {
        let answers = self.list(ListSessions(Some(signals.keys().copied().collect()))).await;
        let log = &self.0.log;
        // `silt` cannot lose its rights, so it can end a session even while the log has no leader.
        let access = &*if role == RoleId::ADMIN { log.latest() } else { log.snapshot().await? }.catalog.access.clone();
        let (mut found, mut requests, mut silence) = (BTreeSet::new(), Vec::new(), None);
        for (node, sessions) in answers {
            let sessions = sessions.unwrap_or_else(|error| {
                silence = Some(error);
                Vec::new()
            });
            for &SessionReport { pid, login, .. } in &sessions {
                if !access.has_rights_of(role, login) || (access.is_superuser(login) && !access.is_superuser(role)) {
                    return Err(denied(format!("permission denied for session {pid}: it is another role's")));
                }
                if !found.insert(pid) {
                    return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, format!("two nodes have a session {pid}")));
                }
            }
            if !sessions.is_empty() {
                requests.push((node, SignalSessions(sessions.iter().map(|it| (it.pid, signals[&it.pid])).collect())));
            }
        }
        if let Some(error) = silence.filter(|_| found.len() < signals.len()) {
            return Err(error.context("the session may be on a node that does not answer"));
        }
        let sent = try_join_all(requests.into_iter().map(|(node, request)| self.send(node, request, since))).await?;
        Ok(sent.into_iter().flatten().collect())
    }

    /// Returns the numbers that were signalled.
    async fn send(&self, node: Arc<Member>, mut request: SignalSessions, since: Option<i64>) -> Result<Vec<i32>> {
        let is_own = node.name == self.0.me.name;
        if let Some(since) = since {
            // The first list may have waited seconds for a silent node, so the sessions' own node is asked again.
            let again = ListSessions(Some(request.0.iter().map(|&(pid, _)| pid).collect()));
            let now = if is_own { self.list_own(&again).await } else { self.call(&node, again).await? };
            request.0.retain(|&(pid, _)| now.iter().any(|it| it.pid == pid && it.work.status_changed_at == since));
        }
        let pids = request.0.iter().map(|&(pid, _)| pid).collect();
        if is_own {
            self.signal_own(&request);
        } else {
            self.call(&node, request).await?;
        }
        Ok(pids)
    }
}

/// `silt.sessions`. It lacks those of a node that does not answer, and its reader is warned of that.
impl SuppliedTable for ClusterSessions {
    fn rows<'a>(&'a self, source: &'a RowSource) -> BoxFuture<'a, Result<Vec<SystemRow>>> {
        Box::pin(async move {
            let mut rows = Vec::new();
            for (node, sessions) in self.list(ListSessions(None)).await {
                if sessions.is_err()
                    && let Some(reader) = self.0.by_pid.lock().get(&source.settings.connection)
                {
                    reader
                        .warnings
                        .lock()
                        .insert(format!("{} did not answer, so its sessions are left out", node.name));
                }
                for SessionReport { pid, login, client_address, client_port, work } in sessions.unwrap_or_default() {
                    if source.sees_work_of(login) || (pid == source.settings.connection && node.name == self.0.me.name)
                    {
                        rows.push(row![
                            pid,
                            node.name.as_str(),
                            source.access().name_of(login),
                            source.access().name_of(work.role),
                            work.application,
                            client_address,
                            u32::from(client_port),
                            work.status.as_str(),
                            work.text,
                            work.connected_at,
                            work.transaction_began_at,
                            work.statement_began_at,
                            work.status_changed_at,
                            login.0
                        ]);
                    }
                }
            }
            Ok(rows)
        })
    }
}
