//! Where each block is cached, as a pool's [rosters](silt_core::catalog::Rosters) say. This is a pure value.
//!
//! A query runs in one replica group, and follows that group's serving roster. A node that is down, or that this node
//! cannot reach, is *absent*. It keeps its place in the roster, so no other node's stripes move, and its own go to a
//! *standby* that has them cached: their second holders, or else their owners in another group.
//!
//! Whatever the rosters say, every row goes to exactly one node, and a query can run. With no usable group it runs on
//! the nodes that are up, and with none of those it runs on its coordinator.

use std::sync::Arc;

use itertools::Itertools;
use silt_core::NodeName;
use silt_core::catalog::{Member, MemberState, Pool, Roster};
use silt_scan::reader::Part;

use super::routing::{Owners, Router};

/// Each lender that lacks a block delays its read from the store by a round trip.
const MAX_LENDERS: usize = 3;

#[derive(Clone, Debug)]
pub struct Placement {
    /// The groups that can run a query. Each has at least one node that is present.
    groups: Vec<ServingGroup>,
}

/// A replica group, as its serving roster stands.
#[derive(Clone, Debug)]
pub struct ServingGroup {
    pub number: u32,
    owners: Arc<Owners>,
    has_second_holders: bool,
    /// The nodes of the roster that can be given work.
    present: Arc<Router>,
}

/// The nodes among which a late node's slices can be divided again.
pub struct Standby {
    pub router: Router,
    /// Whether they are expected to have those slices cached.
    pub is_warm: bool,
}

/// The blocks that one node should have cached.
#[derive(Clone, Debug)]
pub struct Share {
    node: NodeName,
    /// Each roster that has the node, and how many nodes cache each block under it.
    rosters: Vec<(Owners, usize)>,
}

impl Placement {
    pub fn new(pool: Pool<'_>) -> Self {
        Self::doing_without_loaders_if(ServingGroup::has_every_block, pool)
    }

    /// The same for a fleet in which each block's second holder has it on its disk, if not in memory.
    pub fn with_disk_standby(pool: Pool<'_>) -> Self {
        Self::doing_without_loaders_if(ServingGroup::has_a_holder_of_every_block, pool)
    }

    fn doing_without_loaders_if(is_enough: fn(&ServingGroup) -> bool, pool: Pool<'_>) -> Self {
        let is_lone = pool.rosters.groups.iter().filter(|group| !group.serving.nodes.is_empty()).count() == 1;
        let group_of = |number, roster: &Roster, is_present: &dyn Fn(MemberState) -> bool| {
            let members = roster.nodes.iter().filter_map(|name| pool.member(name));
            let present = members.filter(|member| is_present(member.state));
            let owners = Owners::new(roster, pool.catalog);
            let owners = Arc::new(if is_lone { owners.of_lone_group() } else { owners });
            let preferred = Vec::from_iter(owners.has_holders_apart().then(|| owners.clone()));
            ServingGroup {
                number,
                owners,
                has_second_holders: roster.has_second_holders,
                present: Arc::new(Router::new(present.cloned()).preferring(preferred)),
            }
        };
        let serving = |is_present: &dyn Fn(MemberState) -> bool| {
            pool.rosters.groups.iter().map(|group| group_of(group.number, &group.serving, is_present)).collect_vec()
        };
        // A node that has restarted is cold, so a standby does its work while it loads. Without a standby it does that
        // work itself, because any other node would fetch the same blocks only to drop them again.
        let mut groups = serving(&|state| matches!(state, MemberState::Up | MemberState::Draining));
        if !groups.iter().any(is_enough) {
            groups = serving(&|state| state != MemberState::Down);
        }
        if groups.iter().all(|group| group.size() == 0) {
            let up = pool.members().filter(|member| member.state == MemberState::Up);
            let roster = Roster { nodes: up.map(|member| member.name.clone()).collect(), has_second_holders: false };
            groups = vec![group_of(0, &roster, &|_| true)];
        }
        Self::of_usable(groups)
    }

    /// Leaves out the groups that have lost half of their nodes, unless all have.
    fn of_usable(mut groups: Vec<ServingGroup>) -> Self {
        let is_usable = |group: &ServingGroup| group.size() > group.absent() || group.has_every_block();
        let is_any_usable = groups.iter().any(is_usable);
        groups.retain(|group| if is_any_usable { is_usable(group) } else { group.size() > 0 });
        Self { groups }
    }

    /// The same placement, with this node absent too.
    pub fn without(&self, node: &NodeName) -> Self {
        let others = |group: &ServingGroup| {
            if !group.owners.has(node) {
                return group.clone();
            }
            let members = group.present.members().iter().filter(|member| member.name != *node);
            ServingGroup { present: Arc::new(group.present.among(members.cloned())), ..group.clone() }
        };
        Self::of_usable(self.groups.iter().map(others).collect())
    }

    pub fn groups(&self) -> &[ServingGroup] {
        &self.groups
    }

    /// A node's own group, or else the newest.
    pub fn group_of(&self, node: &NodeName) -> Option<&ServingGroup> {
        self.groups.iter().find(|group| group.owners.has(node)).or(self.groups.last())
    }

    /// Routes a query that runs in one of [`Self::groups`].
    pub fn router(&self, group: &ServingGroup) -> Router {
        if group.has_every_block() {
            return Router::clone(&group.present);
        }
        let twins = self.twins_of(group.number).take_while_inclusive(|twin| twin.absent() > 0);
        let groups = std::iter::once(group).chain(twins).collect_vec();
        let members = groups.iter().flat_map(|group| group.present.members()).cloned();
        Router::new(members).preferring(groups.iter().map(|group| group.owners.clone()).collect())
    }

    /// Routes a query that uses every group at once. Each stripe still goes to a node that has it cached.
    pub fn router_of_all(&self) -> Router {
        if let [only] = &self.groups[..] {
            return self.router(only);
        }
        let members = self.groups.iter().flat_map(|group| group.present.members()).cloned();
        Router::new(members).spreading_over(self.groups.iter().map(|group| group.owners.clone()).collect())
    }

    /// The nodes that can do a late node's work. It is `None` only if there is no other node.
    pub fn standby(&self, late: &NodeName) -> Option<Standby> {
        let rest = self.without(late);
        let own = rest.groups.iter().find(|group| group.owners.has(late));
        let number = self.groups.iter().find(|group| group.owners.has(late)).map_or(0, |group| group.number);
        let group =
            own.filter(|own| own.has_every_block()).or_else(|| rest.twins_of(number).next()).or(rest.groups.first())?;
        Some(Standby { router: rest.router(group), is_warm: group.has_every_block() || rest.groups.len() > 1 })
    }

    /// The node that `asker` should read one block from. That is its owner in the asker's own group, if it has one.
    pub fn holder(&self, part: &Part, block: u32, asker: &NodeName) -> Option<Arc<Member>> {
        let group = self.group_of(asker)?;
        if group.has_every_block() {
            return group.present.owner_of(part, block).cloned();
        }
        self.router(group).owner_of(part, block).cloned()
    }

    /// The other nodes that may have a block cached which `asker` lacks: its holders in the asker's own group, and then in
    /// the oldest groups, which have seen the most queries.
    pub fn lenders(&self, part: &Part, block: u32, asker: &NodeName) -> Vec<Arc<Member>> {
        let groups = self.groups.iter().sorted_by_key(|group| !group.owners.has(asker));
        let holders = groups.flat_map(|group| {
            // The second holders of a lone group have their copies on disk, if not in memory.
            let names =
                group.owners.holders(part, block).take(copies(group.has_second_holders || self.groups.len() == 1));
            names.filter_map(|name| group.present.members().iter().find(|member| member.name == *name))
        });
        holders.filter(|member| member.name != *asker).take(MAX_LENDERS).cloned().collect()
    }

    /// The groups that stand in for the one with this number, the best first. They follow it in a circle, so that no one
    /// group stands in for all, but those that lack nothing come before the others.
    fn twins_of(&self, number: u32) -> impl Iterator<Item = &ServingGroup> {
        let others = self.groups.iter().filter(|group| group.number != number);
        others.sorted_by_key(|group| (!group.has_every_block(), group.number.wrapping_sub(number)))
    }
}

impl ServingGroup {
    /// How many of its nodes are present.
    pub fn size(&self) -> usize {
        self.present.members().len()
    }

    pub fn members(&self) -> &[Arc<Member>] {
        self.present.members()
    }

    fn absent(&self) -> usize {
        self.owners.len() - self.size()
    }

    /// Whether the nodes that are present have every block cached between them.
    pub fn has_every_block(&self) -> bool {
        (self.has_second_holders || self.absent() == 0) && self.has_a_holder_of_every_block()
    }

    /// Whether each block's owner or second holder is present.
    fn has_a_holder_of_every_block(&self) -> bool {
        let is_absent = |node: &NodeName| self.present.members().iter().all(|member| member.name != *node);
        self.size() > 0 && (self.absent() <= 1 || self.owners.can_lose(is_absent))
    }
}

impl Share {
    /// What a node should cache, under the serving and the next rosters together. It depends on the rosters and zones, and
    /// not on who is present, so nodes that join together agree on their shares.
    pub fn of(node: &NodeName, pool: Pool<'_>) -> Self {
        let rosters =
            pool.rosters.listing(node).map(|it| (Owners::new(it, pool.catalog), copies(it.has_second_holders)));
        Self { node: node.clone(), rosters: rosters.collect() }
    }

    pub fn holds(&self, part: &Part, block: u32) -> bool {
        self.rosters.iter().any(|(owners, copies)| owners.holders(part, block).take(*copies).contains(&self.node))
    }
}

/// How many nodes of a roster cache each block.
fn copies(has_second_holders: bool) -> usize {
    if has_second_holders { 2 } else { 1 }
}

#[cfg(test)]
pub(super) mod tests;
