//! What the leader has heard from each member, and what follows from it. A new leader starts with nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use silt_core::NodeName;
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use tokio::time::Instant;

use crate::{DeltaReport, DeltaUse, Maintenance, Report, StateMachine};

/// A node that has been silent for this long is forgotten, unless it is a voter or still has tablets.
const FORGET_AFTER: Duration = Duration::from_secs(600);
/// The temporary tables of a node that has been silent for this long are dropped. It is longer than it takes to mark a node
/// as down, so that a short pause does not cost the node's sessions their tables.
const DROP_TEMPORARY_AFTER: Duration = Duration::from_secs(10);

pub(super) struct Members {
    /// Silence counts only from here.
    listening_since: Instant,
    last_review: Instant,
    heard: BTreeMap<NodeName, (Instant, Report)>,
    /// The replicas of the tablets for which none was serving, at the last review.
    indispensable: BTreeSet<NodeName>,
}

impl Members {
    pub fn new() -> Self {
        Self {
            listening_since: Instant::now(),
            last_review: Instant::now(),
            heard: BTreeMap::new(),
            indispensable: BTreeSet::new(),
        }
    }

    pub fn hear(&mut self, report: Report) {
        self.heard.insert(report.member.name.clone(), (Instant::now(), report));
    }

    /// Whether a process at another address has this member's name, and is still reporting. A new leader gives the one that the
    /// catalog knows the time to be heard.
    pub fn has_twin(&self, catalog: &Catalog, member: &Member, down_after: Duration) -> bool {
        match self.heard.get(&member.name) {
            Some((at, it)) => it.member.rpc != member.rpc && at.elapsed() < down_after,
            None => catalog.members.get(&member.name).is_some_and(|known| {
                known.rpc != member.rpc && known.state != MemberState::Down && self.silence(known) < down_after
            }),
        }
    }

    /// The latest report of each member that is not down, and whether there is one from them all.
    pub fn reports(&self, catalog: &Catalog) -> (Vec<Report>, bool) {
        let live = catalog.members.values().filter(|member| member.state != MemberState::Down);
        let reports: Vec<_> = live.map(|member| Some(self.heard.get(&member.name)?.1.clone())).collect();
        let complete = reports.iter().all(Option::is_some);
        (reports.into_iter().flatten().collect(), complete)
    }

    /// If no query node reaches this leader: the log nodes that clients do reach.
    pub fn better_placed(&self, catalog: &Catalog, down_after: Duration) -> Vec<NodeName> {
        let mut queries = catalog.members_with(Role::Query).peekable();
        let is_deserted = queries.peek().is_some() && queries.all(|member| self.silence(member) > down_after);
        let heard = self
            .heard
            .values()
            .filter(|(at, report)| is_deserted && report.hears_stranded && at.elapsed() < down_after);
        heard.map(|(_, report)| report.member.name.clone()).collect()
    }

    fn silence(&self, member: &Member) -> Duration {
        self.heard.get(&member.name).map_or(self.listening_since, |(at, _)| self.listening_since.max(*at)).elapsed()
    }

    /// The last figures of the delta nodes whose budgets bind writers.
    pub fn deltas(&self, down_after: Duration) -> impl Iterator<Item = (&NodeName, &DeltaReport)> {
        let binds = self.binding(down_after);
        let binding = self.heard.iter().filter(move |(name, _)| binds(name));
        binding.filter_map(|(name, (_, report))| Some((name, report.delta.as_ref()?)))
    }

    /// The same, but one that has given this leader no figures binds writers by those that the log has saved.
    pub fn delta_uses(&self, state: &StateMachine, down_after: Duration) -> Vec<DeltaUse> {
        let binds = self.binding(down_after);
        let saved =
            state.delta_uses.iter().filter(|(name, _)| state.catalog().members.contains_key(*name) && binds(name));
        let mut uses = BTreeMap::from_iter(saved.map(|(name, usage)| (name, *usage)));
        uses.extend(self.deltas(down_after).map(|(name, delta)| (name, delta.usage())));
        uses.into_values().collect()
    }

    /// Tells whether a delta node's budgets bind writers. They do if it is serving, and also if no replica of one of its
    /// tablets is, because nothing that is written meanwhile can be folded before it has held it all.
    ///
    /// A node that takes on a tablet is not serving until it has it, but goes on applying and folding the others. While such a
    /// node gives figures, those stand in for the figures of an absent one, which can only grow.
    fn binding(&self, down_after: Duration) -> impl Fn(&NodeName) -> bool {
        let any_serving = self.heard.values().any(|heard| is_serving(heard, down_after));
        let any_in_step = self.heard.values().any(|heard| is_in_step(heard, down_after));
        let stands_in = move |name: &NodeName| !any_serving && (!any_in_step || self.is_in_step(name, down_after));
        move |name| stands_in(name) || self.indispensable.contains(name) || self.serves(name, down_after)
    }

    pub fn serves(&self, name: &NodeName, down_after: Duration) -> bool {
        self.heard.get(name).is_some_and(|heard| is_serving(heard, down_after))
    }

    fn is_in_step(&self, name: &NodeName, down_after: Duration) -> bool {
        self.heard.get(name).is_some_and(|heard| is_in_step(heard, down_after))
    }

    fn find_indispensable(&self, catalog: &Catalog, down_after: Duration) -> BTreeSet<NodeName> {
        let names = catalog.members_with(Role::Delta).map(|member| &member.name);
        let away = BTreeSet::from_iter(names.filter(|name| !self.serves(name, down_after)));
        if away.is_empty() {
            return BTreeSet::new();
        }
        let unserved = catalog.tablets.values().filter(|tablet| tablet.replicas.iter().all(|name| away.contains(name)));
        let binding = unserved.flat_map(|tablet| {
            let any_in_step = tablet.replicas.iter().any(|name| self.is_in_step(name, down_after));
            tablet.replicas.iter().filter(move |name| !any_in_step || self.is_in_step(name, down_after))
        });
        binding.cloned().collect()
    }

    /// What the catalog should be told of members that have fallen silent.
    pub fn review(&mut self, catalog: &Catalog, down_after: Duration) -> Vec<Maintenance> {
        if std::mem::replace(&mut self.last_review, Instant::now()).elapsed() > down_after / 2 {
            // This node was paused itself, so the silence says nothing about the others.
            self.listening_since = Instant::now();
        }
        // A member is forgotten only once its removal has been applied. Any sooner, it would seem to be silent, and
        // marking it as down would bring it back.
        self.heard.retain(|name, (at, _)| catalog.members.contains_key(name) || at.elapsed() < down_after);
        self.indispensable = self.find_indispensable(catalog, down_after);
        let review = |member: &Member| {
            let silence = self.silence(member);
            if member.state != MemberState::Down {
                (silence > down_after)
                    .then(|| Maintenance::PutMember(Member { state: MemberState::Down, ..member.clone() }))
            } else {
                let has_tablets = || catalog.tablets.values().any(|tablet| tablet.replicas.contains(&member.name));
                let forgotten = silence > FORGET_AFTER && member.role != Role::Log && !has_tablets();
                forgotten.then(|| Maintenance::RemoveMember { name: member.name.clone() })
            }
        };
        let mut chores = Vec::from_iter(catalog.members.values().map(|member| &**member).filter_map(review));
        let is_lost = |node| {
            let silence = |member: &Arc<Member>| (member.state == MemberState::Down).then(|| self.silence(member));
            catalog.members.get(node).map_or(Some(self.listening_since.elapsed()), silence) > Some(DROP_TEMPORARY_AFTER)
        };
        let abandoned = catalog.namespaces.temporary().filter(|(_, node)| is_lost(*node));
        let abandoned = Vec::from_iter(abandoned.map(|(name, _)| name.clone()));
        chores.extend((!abandoned.is_empty()).then_some(Maintenance::DropTemporarySchemas(abandoned)));
        chores
    }
}

fn is_serving(heard: &(Instant, Report), down_after: Duration) -> bool {
    is_in_step(heard, down_after) && matches!(heard.1.member.state, MemberState::Up | MemberState::Draining)
}

/// A delta node gives figures only once it has caught up with the log since it started.
fn is_in_step((at, report): &(Instant, Report), down_after: Duration) -> bool {
    report.delta.is_some() && report.member.state != MemberState::Down && at.elapsed() < down_after
}
