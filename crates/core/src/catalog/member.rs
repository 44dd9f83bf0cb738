//! The nodes of a cluster, as the log last heard of them. This steers traffic; no answer depends on it.

use serde::{Deserialize, Serialize};

use crate::NodeName;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Log,
    Delta,
    Query,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MemberState {
    /// Running, but still catching up or warming.
    Starting,
    /// Caught up: another node of its role may now be lost.
    Up,
    Draining,
    Down,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: NodeName,
    pub role: Role,
    pub state: MemberState,
    /// Addresses, as `host:port`.
    pub rpc: String,
    pub http: String,
    pub sql: Option<String>,
    /// Nodes of one zone may fail together. A node with none is taken to fail alone.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub zone: Option<String>,
}

impl Member {
    /// Every connection to this address is refused.
    pub const NOWHERE: &str = "0.0.0.0:0";

    /// The same member, down and with no address, until it registers again.
    pub fn without_address(&self) -> Self {
        let (rpc, http) = (Self::NOWHERE.to_owned(), Self::NOWHERE.to_owned());
        Self { state: MemberState::Down, rpc, http, sql: None, ..self.clone() }
    }
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Delta => "delta",
            Self::Query => "query",
        }
    }
}

impl MemberState {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Up => "up",
            Self::Draining => "draining",
            Self::Down => "down",
        }
    }
}
