//! What runs in each role, wired as the binary wires it.

use std::convert::Infallible;
use std::sync::Arc;

use object_store::ObjectStore;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{Lsn, NodeName, Result};
use silt_delta::{DeltaClient, DeltaNode, LogFeed};
use silt_fold::listing::Listings;
use silt_fold::witness::{LookFor, Sighting};
use silt_fold::{Context, Scheduler};
use silt_host::Host;
use silt_host::simulated::MemoryNetwork;
use silt_log::{Feed, LogClient, LogNode, Report};
use silt_store::Store;

pub const LOG_NODES: [&str; 3] = ["log-1", "log-2", "log-3"];

/// Is shown all that a delta node reads of the log, and the LSN that it follows.
pub type Tap = Arc<dyn Fn(Lsn, &Feed) + Send + Sync>;

#[derive(Clone, Default)]
pub struct ClusterSettings {
    pub log: silt_log::LogSettings,
    pub delta: silt_delta::DeltaSettings,
    pub fold: silt_fold::FoldSettings,
    /// Leaves every job, checkpoint and collection to the test.
    pub has_no_scheduler: bool,
    pub tap: Option<Tap>,
}

/// All nodes have one store here, so a witness does not read its line.
async fn look_for(store: Store, LookFor(names): LookFor) -> Result<Sighting> {
    let is_found = store.first_missing(&names).await?.is_none();
    Ok(Sighting { is_found, is_writer: false, has_had_a_leader: false, last_mark: 0 })
}

/// What one incarnation of a node is given.
pub struct Equipment {
    pub name: String,
    pub host: Host,
    pub network: MemoryNetwork,
    pub objects: Arc<dyn ObjectStore>,
    pub settings: ClusterSettings,
}

impl Equipment {
    /// Ends only if its disk fails.
    pub async fn log_node(self, started: impl FnOnce(LogNode)) {
        let Self { name, host, settings, .. } = &self;
        let (me, mut routes) = (member(name, Role::Log), host.rpc.routes());
        let (node, run) = LogNode::start(host.clone(), self.store(), me, join(), settings.log.clone(), &mut routes);
        let scheduler = Scheduler::new(node.leading(), &mut routes);
        routes.on(&self.store(), look_for);
        started(node);
        let _serving = self.network.serve(name, routes);
        let scheduling = async {
            if !settings.has_no_scheduler {
                scheduler.run(self.connect().await, Default::default()).await.expect("the bucket is this log's");
            }
            std::future::pending::<Infallible>().await
        };
        let error = tokio::select! {
            biased;
            outcome = run => outcome.expect_err("a log node runs for ever"),
            never = scheduling => match never {},
        };
        assert!(error.message.contains("disk"), "{name} stopped by itself: {error}");
    }

    pub async fn delta_node(self, started: impl FnOnce(DeltaNode)) {
        let (me, mut routes) = (member(&self.name, Role::Delta), self.host.rpc.routes());
        let context = self.connect().await;
        let (store, log) = (context.store.clone(), Tapped(context.log.clone(), self.settings.tap));
        let (node, run) = DeltaNode::start(&self.host, store, log, me, self.settings.delta, &mut routes);
        started(node.clone());
        routes.on(&context.store, look_for);
        silt_fold::serve_jobs(&context, node, &mut routes);
        let _serving = self.network.serve(&self.name, routes);
        run.await;
    }

    pub async fn connect(&self) -> Context {
        let (name, host, settings) = (self.name.as_str().into(), self.host.clone(), self.settings.fold.clone());
        let log = LogClient::connect(&host, &join(), self.settings.log.clone()).await;
        let delta = DeltaClient::new(&host, Default::default());
        Context {
            name,
            host,
            log,
            delta,
            local: None,
            store: self.store(),
            settings: Arc::new(settings),
            objectors: Default::default(),
            listings: Listings::new(self.store()),
        }
    }

    fn store(&self) -> Store {
        Store::new(self.objects.clone(), self.host.random.clone())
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
    Member { name: name.into(), role, state: MemberState::Starting, rpc: name.into(), http: String::new(), sql: None }
}
