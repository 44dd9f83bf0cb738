//! Divides the query nodes into replica groups, moving as few of them as it can.
//!
//! Nodes that join in numbers form groups of their own, and the others' caches stay as they are. With the default
//! settings, a morning and a night go like this:
//!
//! ```text
//!   8 nodes    [8]
//!  58 nodes    [8] [25] [25]
//! 200 nodes    [8] [25] [25] [29] [29] [28] [28] [28]
//!   8 nodes    [8]
//! ```
//!
//! If every zone has enough joiners, each new group is of one zone, and later joiners keep it so. Whichever zone is lost, some group
//! then still has every block, and the queries of such a group cross no zones.
//!
//! The oldest group is left alone for as long as it can hold the working set, because it is the one that usually stays.
//! Each threshold for undoing something is looser than that for doing it, so a plan that has been carried out is stable.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use silt_core::NodeName;
use silt_core::catalog::{Roster, Rosters};

use crate::RosterSettings;

/// A group is made large enough that the working set fills at most this much of its caches.
const COMFORTABLE_FILL: f64 = 0.75;
/// A group gives up its second holders, or takes more nodes, or is dissolved, when its caches would be fuller than this.
const TIGHT_FILL: f64 = 0.95;

/// The query nodes that are to be in some group, and what limits the groups.
pub struct GroupingInput {
    pub nodes: BTreeSet<NodeName>,
    /// The size of a typical node's cache, and that of each node that has reported it.
    pub node_bytes: u64,
    pub bytes_by_node: BTreeMap<NodeName, u64>,
    /// It is zero until queries have shown what they read.
    pub working_set_bytes: u64,
    pub most_groups: usize,
    /// It has only the nodes that are in a zone.
    pub zones: BTreeMap<NodeName, String>,
}

impl GroupingInput {
    /// The zone that all of these nodes are in, if there is one.
    fn zone_of(&self, nodes: &[NodeName]) -> Option<&String> {
        nodes.iter().map(|node| self.zones.get(node)).all_equal_value().ok()?
    }

    /// How many nodes like those of `group` hold so many copies of the working set, with their caches this full. No node
    /// counts as smaller than a typical one, or a group of small nodes would be formed and dissolved for ever.
    fn nodes_for(&self, group: &[NodeName], copies: u32, fill: f64) -> usize {
        let smallest = group.iter().filter_map(|node| self.bytes_by_node.get(node)).min();
        let node_bytes = self.node_bytes.max(smallest.copied().unwrap_or(0));
        (f64::from(copies) * self.working_set_bytes as f64 / (fill * node_bytes as f64)).ceil() as usize
    }
}

struct Draft {
    /// A new group has no number yet.
    number: Option<u32>,
    nodes: Vec<NodeName>,
}

struct Division<'a> {
    rosters: &'a Rosters,
    fleet: &'a GroupingInput,
    settings: &'a RosterSettings,
    /// The oldest is first.
    groups: Vec<Draft>,
    /// The nodes that are in no group yet.
    free: Vec<NodeName>,
}

/// The roster that each group should have, by its number. A group that is left out is to be dissolved. Every node of
/// the fleet is in exactly one of these.
pub fn divide(rosters: &Rosters, fleet: &GroupingInput, settings: &RosterSettings) -> Vec<(u32, Roster)> {
    let groups = rosters.groups.iter().map(|group| Draft {
        number: Some(group.number),
        nodes: group.latest().nodes.iter().filter(|node| fleet.nodes.contains(node)).cloned().collect(),
    });
    let groups = groups.filter(|group| !group.nodes.is_empty()).collect_vec();
    let placed: BTreeSet<_> = groups.iter().flat_map(|group| &group.nodes).collect();
    let free = fleet.nodes.iter().filter(|node| !placed.contains(node)).cloned().collect();
    let mut division = Division { rosters, fleet, settings, groups, free };
    division.take_back_early_joiners();
    division.top_up_or_dissolve();
    division.form_groups_of_one_zone();
    division.join_groups_of_one_zone();
    division.form_groups();
    division.place_the_rest();
    division.split_large_groups();
    division.finish()
}

impl Division<'_> {
    /// The fewest nodes that make a new group.
    fn smallest_size(&self) -> usize {
        self.fleet.nodes_for(&[], 1, COMFORTABLE_FILL).max(self.settings.group_nodes / 2).max(1)
    }

    fn usual_size(&self) -> usize {
        self.smallest_size().max(self.settings.group_nodes)
    }

    /// How many groups can be added. None is while nobody knows how large it would have to be.
    fn room(&self) -> usize {
        let most = if self.fleet.working_set_bytes == 0 { 1 } else { self.fleet.most_groups.max(1) };
        most.saturating_sub(self.groups.len())
    }

    /// The first few nodes of a large wave may have been added to a group that is serving. If they are still loading
    /// when the rest arrive, they form new groups with the rest instead.
    fn take_back_early_joiners(&mut self) {
        let Self { rosters, .. } = *self;
        let is_serving = |group: &Draft| group.nodes.iter().any(|node| rosters.serves(node));
        let early = self.groups.iter().filter(|group| is_serving(group)).flat_map(|group| &group.nodes);
        let early = early.filter(|node| !rosters.serves(node)).cloned().collect_vec();
        if !self.free.is_empty() && self.room() > 0 && self.free.len() + early.len() >= self.smallest_size() {
            self.groups.iter_mut().for_each(|group| group.nodes.retain(|node| !early.contains(node)));
            self.free.extend(early);
        }
    }

    /// Gives free nodes to the groups that cannot hold the working set, and dissolves those for which there are too few.
    /// It also dissolves groups that are too small to be worth a copy, and those past the limit on their number.
    fn top_up_or_dissolve(&mut self) {
        let fleet = self.fleet;
        let is_too_small = |group: &Draft| group.nodes.len() < fleet.nodes_for(&group.nodes, 1, TIGHT_FILL);
        let tight = fleet.nodes_for(&[], 1, TIGHT_FILL);
        let comfortable = fleet.nodes_for(&[], 1, COMFORTABLE_FILL);
        loop {
            for group in &mut self.groups {
                if is_too_small(group) && group.nodes.len() + self.free.len() >= tight {
                    let taken = (comfortable - group.nodes.len()).min(self.free.len());
                    group.nodes.extend(self.free.drain(..taken));
                }
            }
            let is_surplus = |&index: &usize| {
                let size = self.groups[index].nodes.len();
                let is_unwanted = size < self.settings.group_nodes / 4 || self.groups.len() > self.fleet.most_groups;
                self.groups.len() > 1 && (is_too_small(&self.groups[index]) || index > 0 && is_unwanted)
            };
            let surplus = (0..self.groups.len()).rev().filter(is_surplus);
            let Some(smallest) = surplus.min_by_key(|&index| self.groups[index].nodes.len()) else { return };
            self.free.extend(self.groups.remove(smallest).nodes);
        }
    }

    /// How many groups so many free nodes should form.
    fn groups_for(&self, nodes: usize) -> usize {
        ((nodes + self.usual_size() / 2) / self.usual_size()).max(1).min(nodes / self.smallest_size())
    }

    /// It forms none unless every free node's zone will then have a group. The zones take turns, in case the room runs out.
    fn form_groups_of_one_zone(&mut self) {
        let fleet = self.fleet;
        let zone_of = |node: &NodeName| fleet.zones.get(node);
        let Some(zones) = self.free.iter().map(zone_of).collect::<Option<Vec<_>>>() else { return };
        let has_group = |zone| self.groups.iter().any(|group| fleet.zone_of(&group.nodes) == Some(zone));
        let counts = zones.into_iter().sorted().dedup_with_count().collect_vec();
        let wanted = counts.iter().flat_map(|&(nodes, zone)| (0..self.groups_for(nodes)).map(move |turn| (turn, zone)));
        let wanted = wanted.sorted_by_key(|&(turn, zone)| (turn, has_group(zone)));
        let formed = wanted.take(self.room()).map(|(_, zone)| zone).collect_vec();
        if !counts.iter().all(|&(_, zone)| has_group(zone) || formed.contains(&zone)) {
            return;
        }
        let smallest = self.smallest_size();
        for zone in formed {
            let nodes = self.free.extract_if(.., |node| zone_of(node) == Some(zone)).take(smallest).collect();
            self.groups.push(Draft { number: None, nodes });
        }
    }

    /// Adds each free node to the smallest group that is wholly in its zone, but to the oldest only if there is no other.
    fn join_groups_of_one_zone(&mut self) {
        let Self { fleet, groups, free, .. } = self;
        free.retain(|node| {
            let zone = fleet.zones.get(node);
            let own =
                groups.iter_mut().enumerate().filter(|(_, it)| zone.is_some() && fleet.zone_of(&it.nodes) == zone);
            let best = own.min_by_key(|(index, group)| (*index == 0 && group.number.is_some(), group.nodes.len()));
            let Some((_, group)) = best else { return true };
            group.nodes.push(node.clone());
            false
        });
    }

    fn form_groups(&mut self) {
        let (smallest, wanted) = (self.smallest_size(), self.groups_for(self.free.len()));
        let is_first = self.groups.is_empty() && !self.free.is_empty();
        for _ in 0..wanted.min(self.room()).max(is_first.into()) {
            let nodes = self.free.drain(..smallest.min(self.free.len())).collect();
            self.groups.push(Draft { number: None, nodes });
        }
    }

    /// Adds each remaining node to the smallest of the new groups, unless that would make them half as large again as
    /// usual. Otherwise it goes to the smallest of any group, but to the oldest only if there is no other.
    fn place_the_rest(&mut self) {
        let old = self.groups.iter().filter(|group| group.number.is_some()).count();
        let room_in_new = (self.groups.len() - old) * (self.usual_size() * 3 / 2 - self.smallest_size());
        let spared = if self.free.len() <= room_in_new { old } else { usize::from(old > 0 && self.groups.len() > 1) };
        for node in self.free.drain(..) {
            let smallest = self.groups[spared..].iter_mut().min_by_key(|group| group.nodes.len());
            smallest.expect("a group has been formed").nodes.push(node);
        }
    }

    /// Splits a group that has grown, a few nodes at a time, to twice the usual size. The nodes of a zone stay together, and
    /// after that the oldest.
    fn split_large_groups(&mut self) {
        for index in 0..self.groups.len() {
            let size = self.groups[index].nodes.len();
            let parts = (size / self.usual_size()).min(self.room() + 1);
            if parts > 1 {
                self.groups[index].nodes.sort_by_key(|node| self.fleet.zones.get(node));
            }
            for part in (1..parts).rev() {
                let nodes = self.groups[index].nodes.split_off(size * part / parts);
                self.groups.push(Draft { number: None, nodes });
            }
        }
    }

    /// Numbers the new groups, and decides whether the oldest has second holders. The others need none, since they stand
    /// in for each other. While the working set is not known, as after a restart, a group stays as it is.
    fn finish(self) -> Vec<(u32, Roster)> {
        let old = |number: u32| self.rosters.groups.iter().find(|group| group.number == number);
        let mut unused = (1..).filter(|&number| old(number).is_none());
        let finish = |(index, Draft { number, nodes }): (usize, Draft)| {
            let has_room = match number.and_then(old).map(|group| group.latest().has_second_holders) {
                _ if self.settings.second_copy_ratio <= 0.0 => false,
                Some(had_room) if self.fleet.working_set_bytes == 0 => had_room,
                Some(true) => nodes.len() >= self.fleet.nodes_for(&nodes, 2, TIGHT_FILL),
                Some(false) | None => nodes.len() >= self.fleet.nodes_for(&nodes, 2, self.settings.second_copy_ratio),
            };
            let number = number.or_else(|| unused.next()).expect("the numbers do not run out");
            (number, Roster { nodes, has_second_holders: index == 0 && has_room })
        };
        self.groups.into_iter().enumerate().map(finish).collect()
    }
}
