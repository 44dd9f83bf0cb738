//! How a node is doing, as its HTTP port reports it.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use silt_core::NodeName;
use silt_core::catalog::{Duty, MemberState};
use silt_store::Store;

/// What `/status` answers.
#[derive(Serialize, Deserialize)]
pub struct Health {
    pub name: NodeName,
    pub pid: i32,
    #[serde(flatten)]
    pub status: NodeStatus,
    /// Why its latest requests to the object store failed, if they did.
    pub store_problem: Option<String>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct NodeStatus {
    pub state: MemberState,
    /// Whether it leads the log.
    pub leader: bool,
    /// The number of a query node's replica group, and its duty there.
    pub group: Option<(u32, Duty)>,
}

impl From<MemberState> for NodeStatus {
    fn from(state: MemberState) -> Self {
        Self { state, leader: false, group: None }
    }
}

impl NodeStatus {
    /// A node that was up is starting again while it is cut off from the log, or far behind it.
    pub(crate) fn provided(self, is_caught_up: bool) -> Self {
        if self.state == MemberState::Up && !is_caught_up {
            Self { state: MemberState::Starting, ..self }
        } else {
            self
        }
    }
}

type StateProbe = Box<dyn Fn() -> NodeStatus + Send + Sync>;

/// The node is starting until its role says how to ask.
#[derive(Clone)]
pub struct Vitals {
    name: NodeName,
    store: Option<Store>,
    probe: Arc<OnceLock<StateProbe>>,
}

impl Vitals {
    pub fn new(name: NodeName, store: Option<Store>) -> Self {
        Self { name, store, probe: Arc::default() }
    }

    pub fn follow(&self, probe: impl Fn() -> NodeStatus + Send + Sync + 'static) {
        assert!(self.probe.set(Box::new(probe)).is_ok(), "a node has one role");
    }

    pub fn health(&self) -> Health {
        let status = self.probe.get().map_or(MemberState::Starting.into(), |probe| probe());
        let store_problem = self.store.as_ref().and_then(Store::problem).map(|problem| problem.to_string());
        Health { name: self.name.clone(), pid: std::process::id() as i32, status, store_problem }
    }
}
