//! Which query nodes share the work of which queries. This steers traffic; no answer depends on it.
//!
//! The query nodes are divided into *replica groups*. The nodes of one group cache one copy of the working set between
//! them, and a query runs in one group. A *roster* lists a group's nodes, and so says which of them reads each block.
//!
//! A group has two rosters while it changes. Queries follow `serving`, while the nodes load their caches by `next`. Once
//! they all have, `next` takes the place of `serving`. So work never moves to a node that is still cold.

use serde::{Deserialize, Serialize};

use crate::NodeName;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rosters {
    /// It rises by one with each change.
    pub version: u64,
    /// The oldest group is first.
    pub groups: Vec<ReplicaGroup>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaGroup {
    /// No two groups have the same number at the same time.
    pub number: u32,
    /// It is empty until a new group has loaded its caches.
    pub serving: Roster,
    pub next: Option<NextRoster>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// In the order in which they joined. The order does not affect which node reads a block.
    pub nodes: Vec<NodeName>,
    /// Whether each block is also cached by its *second holder*, the node that would read it if its owner were gone.
    pub has_second_holders: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextRoster {
    pub roster: Roster,
    /// The version of the rosters that introduced it. A node that has loaded that version, or a later one, is ready.
    pub since: u64,
}

/// What the rosters ask of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Duty {
    /// Queries are routed to it.
    Serving,
    /// It is filling its cache, and no queries are routed to it yet.
    Loading,
}

impl Duty {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Serving => "serving",
            Self::Loading => "loading",
        }
    }
}

impl Rosters {
    /// Whether queries are routed to this node. That may still be so while it is draining.
    pub fn serves(&self, node: &NodeName) -> bool {
        self.groups.iter().any(|group| group.serving.has(node))
    }

    /// The number of the node's group, and its duty there. A node that moves between groups counts in the one that it
    /// serves.
    pub fn duty_of(&self, node: &NodeName) -> Option<(u32, Duty)> {
        let serving = self.groups.iter().find(|group| group.serving.has(node));
        let loading = || self.groups.iter().find(|group| group.latest().has(node));
        serving.map(|group| (group.number, Duty::Serving)).or_else(|| Some((loading()?.number, Duty::Loading)))
    }

    /// Every roster that has this node, whether it is serving or next.
    pub fn listing<'a>(&'a self, node: &'a NodeName) -> impl Iterator<Item = &'a Roster> {
        let both = |group: &'a ReplicaGroup| [Some(&group.serving), group.next.as_ref().map(|next| &next.roster)];
        self.groups.iter().flat_map(both).flatten().filter(|roster| roster.has(node))
    }
}

impl ReplicaGroup {
    /// The next roster if there is one, and otherwise the serving one.
    pub fn latest(&self) -> &Roster {
        self.next.as_ref().map_or(&self.serving, |next| &next.roster)
    }
}

impl Roster {
    pub fn has(&self, node: &NodeName) -> bool {
        self.nodes.contains(node)
    }

    /// Whether a node that has loaded its share under this roster has thereby loaded its share under `other`. Adding
    /// nodes only takes blocks away from those that were there.
    pub fn covers(&self, other: &Self) -> bool {
        self.has_second_holders >= other.has_second_holders && self.nodes.iter().all(|node| other.has(node))
    }
}
