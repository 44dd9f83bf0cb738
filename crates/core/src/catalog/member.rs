//! The nodes of a cluster, as the log last heard of them. This steers traffic; no answer depends on it.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::NodeName;

const DEFAULT_POOL: &str = "default";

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
    /// It means something only for a query node.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub pool: PoolName,
}

/// The name of a [pool](super::Pool).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PoolName(Arc<str>);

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

impl PoolName {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn is_default(&self) -> bool {
        self.as_str() == DEFAULT_POOL
    }
}

impl Default for PoolName {
    fn default() -> Self {
        Self(DEFAULT_POOL.into())
    }
}

/// A local cluster names its nodes and their folders after their pool, so only plain names are taken.
impl FromStr for PoolName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_plain = text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_' | b'-'));
        let name = (is_plain && (1..=32).contains(&text.len())).then(|| Self(text.into()));
        name.ok_or("expected 1 to 32 small letters, digits, hyphens or underscores, such as etl")
    }
}

impl fmt::Display for PoolName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
