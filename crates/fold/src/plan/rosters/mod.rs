//! Plans the [rosters](silt_core::catalog::Rosters) of one pool's query nodes, from their heartbeats.
//!
//! A change takes three steps:
//!
//! 1. Nodes that join, leave or are lost are *gathered* for a few seconds, so that one wave makes one change.
//! 2. [`groups`] decides each group's next roster. The nodes see it in the catalog, and load their new shares.
//! 3. Once they have all reported that, the next roster is *promoted* to be the serving one. A group that is to be
//!    dissolved has an empty next roster, and promoting that drops the group.
//!
//! The invariant is make before break: while a live node has a block loaded, its work does not move to a node that has
//! not. The wait has a deadline, after which the work moves cold. It is put off while a node's memory is still filling.
//!
//! The planner remembers only when things began. A new leader starts those clocks again, which merely delays a change.

mod groups;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use itertools::Itertools;
use silt_core::NodeName;
use silt_core::catalog::{MemberState, NextRoster, Pool, ReplicaGroup, Role, Roster, Rosters};
use silt_log::CacheReport;

use self::groups::GroupingInput;
use crate::RosterSettings;

#[derive(Default)]
pub struct RosterPlanner {
    /// When each node that is down, but has a place in a serving roster, was first seen to be down.
    silent_since: BTreeMap<NodeName, Duration>,
    /// The nodes that were to be in some group at the last step.
    staying: BTreeSet<NodeName>,
    /// When `staying` first and last changed, since the groups were last divided.
    gathering: Option<(Duration, Duration)>,
    /// Since when each group has had a next roster without a break.
    changing_since: BTreeMap<u32, Duration>,
}

/// The query nodes at one step.
struct Nodes<'a> {
    pool: Pool<'a>,
    reports: &'a BTreeMap<NodeName, CacheReport>,
    staying: &'a BTreeSet<NodeName>,
}

impl RosterPlanner {
    /// Returns the rosters that should replace the pool's, if any. `reports` has each of its nodes that is not down.
    pub fn step(
        &mut self,
        now: Duration,
        pool: Pool<'_>,
        reports: &BTreeMap<NodeName, CacheReport>,
        settings: &RosterSettings,
    ) -> Option<Rosters> {
        self.observe(now, pool, reports, settings);
        let fleet = GroupingInput {
            nodes: self.staying.clone(),
            node_bytes: median(reports.values().map(|report| report.memory_bytes)).max(1),
            bytes_by_node: reports.iter().map(|(node, report)| (node.clone(), report.memory_bytes)).collect(),
            working_set_bytes: median(reports.values().map(|report| report.working_set_bytes)),
            // Those that are down count too, or restarting a delta node would dissolve groups.
            most_groups: pool.catalog.members_with(Role::Delta).count() * settings.groups_per_delta_node,
            zones: self
                .staying
                .iter()
                .filter_map(|it| Some((it.clone(), pool.catalog.zone_of(it)?.to_owned())))
                .collect(),
        };
        let mut rosters = Rosters { version: pool.rosters.version + 1, groups: pool.rosters.groups.clone() };

        let has_had_no_query = fleet.working_set_bytes == 0 && pool.heat.tables.is_empty();
        let has_nothing_to_load = has_had_no_query || fleet.nodes.is_empty();
        let is_gathered = |&mut (first, last): &mut (Duration, Duration)| {
            has_nothing_to_load || now >= last + settings.gather_quiet || now >= first + settings.gather_timeout
        };
        self.gathering.take_if(is_gathered);
        if self.gathering.is_none() {
            set_next(&mut rosters, groups::divide(pool.rosters, &fleet, settings));
        }

        let nodes = Nodes { pool, reports, staying: &self.staying };
        let ready = nodes.ready_groups(&rosters);
        for index in 0..rosters.groups.len() {
            let group = &rosters.groups[index];
            let Some(next) = &group.next else { continue };
            let is_overdue = now >= *self.changing_since.entry(group.number).or_insert(now) + settings.load_timeout;
            let is_filling = next.roster.nodes.iter().filter_map(|node| reports.get(node)).any(|it| it.is_filling);
            if nodes.may_promote(&rosters, group, next, is_overdue && !is_filling || ready.contains(&group.number)) {
                let group = &mut rosters.groups[index];
                group.serving = group.next.take().expect("it has a next roster").roster;
            }
        }
        rosters.groups.retain(|group| !group.serving.nodes.is_empty() || group.next.is_some());
        let is_changing = |number: u32| rosters.groups.iter().any(|it| it.number == number && it.next.is_some());
        self.changing_since.retain(|&number, _| is_changing(number));
        (rosters.groups != pool.rosters.groups).then_some(rosters)
    }

    /// Whether it is waiting for nothing but a change of the members or of the working set.
    pub fn is_idle(&self) -> bool {
        self.gathering.is_none() && self.changing_since.is_empty()
    }

    /// Notes which nodes are staying. A serving node that falls silent keeps its place for a while, since it may only
    /// be paused or restarting.
    fn observe(
        &mut self,
        now: Duration,
        pool: Pool<'_>,
        reports: &BTreeMap<NodeName, CacheReport>,
        settings: &RosterSettings,
    ) {
        let was_silent_since = std::mem::take(&mut self.silent_since);
        let mut staying = BTreeSet::new();
        for member in pool.members() {
            let name = &member.name;
            let stays = match member.state {
                MemberState::Starting | MemberState::Up => reports.contains_key(name),
                MemberState::Draining => false,
                MemberState::Down if self.had_a_place(pool.rosters, name) => {
                    let since = was_silent_since.get(name).copied().unwrap_or(now);
                    self.silent_since.insert(name.clone(), since);
                    now < since + settings.lost_after
                }
                MemberState::Down => false,
            };
            staying.extend(stays.then(|| name.clone()));
        }
        if staying != self.staying {
            self.staying = staying;
            self.gathering = Some((self.gathering.map_or(now, |(first, _)| first), now));
        }
    }

    /// Whether a node was serving, and was not about to leave. A new planner can tell that only from the rosters.
    fn had_a_place(&self, rosters: &Rosters, node: &NodeName) -> bool {
        let is_wanted = rosters.groups.iter().any(|group| group.latest().has(node));
        rosters.serves(node) && is_wanted && (self.staying.is_empty() || self.staying.contains(node))
    }
}

impl Nodes<'_> {
    fn state(&self, node: &NodeName) -> MemberState {
        self.pool.member(node).map_or(MemberState::Down, |member| member.state)
    }

    /// Whether the group has a node that is running and has loaded its share.
    fn has_warm_node(&self, group: &ReplicaGroup) -> bool {
        group.serving.nodes.iter().any(|node| matches!(self.state(node), MemberState::Up | MemberState::Draining))
    }

    fn may_promote(&self, rosters: &Rosters, group: &ReplicaGroup, next: &NextRoster, is_due: bool) -> bool {
        let others = || rosters.groups.iter().filter(|other| other.number != group.number);
        let is_warm = |group: &ReplicaGroup| self.has_warm_node(group);
        if !rosters.groups.iter().any(is_warm) {
            // No cache is in use, so there is nothing to wait for.
            return true;
        }
        // The last warm group is not dissolved, nor handed to nodes that are all down, while others have yet to load.
        let would_serve_nothing = next.roster.nodes.iter().all(|node| self.state(node) == MemberState::Down);
        let is_last_warm = is_warm(group) && !others().any(is_warm);
        let must_stay = would_serve_nothing && is_last_warm && !self.staying.is_empty();
        is_due && !must_stay
    }

    /// A group that is dissolved has nothing to load. But if only one will be left, it waits until that has its second copies.
    fn has_loaded(&self, rosters: &Rosters, next: &NextRoster) -> bool {
        let left = rosters.groups.iter().map(ReplicaGroup::latest).filter(|roster| !roster.nodes.is_empty());
        left.exactly_one().unwrap_or(&next.roster).nodes.iter().all(|node| match self.state(node) {
            MemberState::Up => self.reports.get(node).is_some_and(|report| report.loaded >= next.since),
            MemberState::Down => self.staying.contains(node),
            MemberState::Starting | MemberState::Draining => false,
        })
    }

    /// The numbers of the groups that need wait for nothing more. A node that moves to another group serves its old one
    /// until it serves that, so groups that exchange nodes are ready only together.
    fn ready_groups(&self, rosters: &Rosters) -> BTreeSet<u32> {
        let loaded = rosters
            .groups
            .iter()
            .filter(|group| group.next.as_ref().is_some_and(|next| self.has_loaded(rosters, next)));
        let mut ready: BTreeSet<_> = loaded.map(|group| group.number).collect();
        loop {
            let would_serve = |node: &NodeName| {
                let has_it = |group: &ReplicaGroup| match ready.contains(&group.number) {
                    true => group.latest().has(node),
                    false => group.serving.has(node),
                };
                rosters.groups.iter().any(has_it)
            };
            let would_drop_a_node = |group: &&ReplicaGroup| {
                ready.contains(&group.number)
                    && group.serving.nodes.iter().any(|node| self.staying.contains(node) && !would_serve(node))
            };
            let Some(waiting) = rosters.groups.iter().find(would_drop_a_node) else { return ready };
            ready.remove(&waiting.number);
        }
    }
}

/// Gives each group the next roster that leads to `wanted`. One that is already right keeps its progress.
fn set_next(rosters: &mut Rosters, wanted: Vec<(u32, Roster)>) {
    for &(number, _) in &wanted {
        if rosters.groups.iter().all(|group| group.number != number) {
            rosters.groups.push(ReplicaGroup { number, serving: Roster::default(), next: None });
        }
    }
    let mut wanted = BTreeMap::from_iter(wanted);
    for group in &mut rosters.groups {
        let roster = wanted.remove(&group.number).unwrap_or_default();
        if roster == group.serving {
            group.next = None;
        } else if roster != *group.latest() {
            group.next = Some(NextRoster { roster, since: rosters.version });
        }
    }
}

/// The median of the values that are not zero, or zero if there are none.
fn median(values: impl Iterator<Item = u64>) -> u64 {
    let sorted = values.filter(|&value| value > 0).sorted().collect_vec();
    sorted.get(sorted.len() / 2).copied().unwrap_or(0)
}
