//! Runs the binary's own [roles](silt_node::Node) on a simulated machine.

use std::convert::Infallible;
use std::sync::Arc;

use futures::FutureExt;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{Error, Lsn, NodeName, Result};
use silt_delta::{DeltaNode, LogFeed};
use silt_fold::Context;
use silt_host::Host;
use silt_host::simulated::MemoryNetwork;
use silt_log::{Feed, FilteredFeed, LogClient, LogNode, Report};
use silt_node::settings::Settings;
use silt_node::{DeltaRole, LogRole, Node};
use silt_store::Store;

pub const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];

/// Is shown all that a delta node reads of the log, and the LSN that it follows.
pub type Tap = Arc<dyn Fn(Lsn, &Feed) + Send + Sync>;

#[derive(Clone, Default)]
pub struct ClusterSettings {
    pub log: silt_log::LogSettings,
    pub delta: silt_delta::DeltaSettings,
    pub delta_client: silt_delta::DeltaClientSettings,
    pub fold: silt_fold::FoldSettings,
    /// `history.retention`, which is nothing unless a test asks for some.
    pub retention: std::time::Duration,
    /// Leaves every job, checkpoint and collection to the test. Nobody then holds the lease, so nodes write without a permit.
    pub has_no_scheduler: bool,
    /// Without this, a node that refuses its store fails the test.
    pub has_wrong_stores: bool,
    pub tap: Option<Tap>,
}

/// What one incarnation of a node is given.
pub struct Equipment {
    pub name: String,
    pub host: Host,
    pub network: MemoryNetwork,
    pub store: Store,
    pub settings: ClusterSettings,
}

impl Equipment {
    pub fn node(&self, role: Role) -> Node {
        let ClusterSettings { log, delta, delta_client, fold, retention, has_no_scheduler, .. } = self.settings.clone();
        let history = silt_fold::HistorySettings { retention };
        let settings = Settings { log, delta, delta_client, fold, history, ..Settings::default() };
        let mut node = Node::new(self.host.clone(), member(&self.name, role), join(), settings, self.store.clone());
        if has_no_scheduler {
            node.store = self.store.clone();
        }
        node
    }

    /// Ends with the reason why the node has refused its store, or with nothing if its disk has failed.
    pub async fn log_node(self, started: impl FnOnce(LogNode)) -> Option<Error> {
        let (node, mut routes) = (self.node(Role::Log), self.host.rpc.routes());
        let LogRole { node: log_node, running, scheduling } = node.start_log(&mut routes);
        started(log_node);
        let _serving = self.network.serve(&self.name, routes);
        let scheduling = match self.settings.has_no_scheduler {
            true => node.connect().then(|_| std::future::pending()).boxed(),
            false => scheduling,
        };
        let error = tokio::select! {
            biased;
            outcome = running => outcome.expect_err("a log node runs for ever"),
            refusal = scheduling => return Some(refusal),
            refusal = node.check_store() => return Some(refusal),
        };
        assert!(error.message.contains("disk"), "{} stopped by itself: {error}", self.name);
        None
    }

    /// Ends with the reason why the node has refused its store.
    pub async fn delta_node(self, started: impl FnOnce(DeltaNode)) -> Option<Error> {
        let node = self.node(Role::Delta);
        let running = async {
            let (log, mut routes) = (node.connect().await, self.host.rpc.routes());
            let feed = Tapped(log.clone(), self.settings.tap.clone());
            let DeltaRole { node, running } = node.start_delta(log, feed, &mut routes);
            started(node);
            let _serving = self.network.serve(&self.name, routes);
            running.await
        };
        tokio::select! {
            biased;
            never = running => match never {},
            refusal = node.check_store() => Some(refusal),
        }
    }

    /// For the test itself, which looks into the store and changes it at will.
    pub async fn connect(&self) -> Context {
        let log = LogClient::connect(&self.host, &join(), self.settings.log.clone()).await;
        Context { store: self.store.clone(), ..self.node(Role::Query).fold_context(log) }
    }
}

struct Tapped(LogClient, Option<Tap>);

impl LogFeed for Tapped {
    fn catalog(&self) -> Arc<Catalog> {
        self.0.catalog()
    }

    async fn end(&self) -> Result<Lsn> {
        self.0.end().await
    }

    async fn catalog_at(&self, at: Lsn) -> Result<Arc<Catalog>> {
        self.0.catalog_at(at).await
    }

    async fn follow(&self, after: Lsn) -> Result<Feed> {
        self.0.follow(after).await.inspect(|feed| self.1.iter().for_each(|tap| tap(after, feed)))
    }

    async fn follow_for(&self, node: &NodeName, after: Lsn) -> Result<FilteredFeed> {
        let page = self.0.follow_for(node, after).await?;
        let Some(tap) = &self.1 else { return Ok(page) };
        match page.feed {
            // The tap must hear every write before any node has applied it.
            Feed::Records { through: end, .. } if page.omitted_bytes > 0 => {
                let mut heard = after;
                while heard < end {
                    let Feed::Records { through, .. } = self.follow(heard).await? else {
                        return Ok(Feed::Truncated.into());
                    };
                    heard = through;
                }
            }
            _ => tap(after, &page.feed),
        }
        Ok(page)
    }

    async fn given_up(&self) -> Result<Vec<NodeName>> {
        self.0.given_up().await
    }

    async fn keep_reporting(&self, report: impl FnMut() -> Report + Send) -> Infallible {
        self.0.keep_reporting(report).await
    }
}

fn join() -> Vec<String> {
    LOG_NODES.map(String::from).into()
}

/// A node's address is its name.
pub fn member(name: &str, role: Role) -> Member {
    Member {
        name: name.into(),
        role,
        state: MemberState::Starting,
        rpc: name.into(),
        http: String::new(),
        sql: None,
        zone: None,
        pool: <_>::default(),
    }
}
