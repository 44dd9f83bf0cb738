//! The planner against a model of the query nodes, which join, load, leave and die as a test tells them to.

use std::sync::Arc;

use proptest::prelude::*;
use silt_core::catalog::{Catalog, Edit, Member};
use silt_core::settings::GIB;
use silt_core::{Epoch, Lsn};

use super::*;

const TICK: Duration = Duration::from_millis(500);
const NODE_BYTES: u64 = 5 * GIB;

struct Model {
    now: Duration,
    catalog: Catalog,
    planner: RosterPlanner,
    settings: RosterSettings,
    working_set_bytes: u64,
    /// The version of the rosters that each running node has loaded.
    loaded: BTreeMap<NodeName, u64>,
    /// The nodes that do not finish loading.
    stuck: BTreeSet<NodeName>,
    is_filling: bool,
    zones: BTreeMap<NodeName, String>,
}

fn name(number: u32) -> NodeName {
    format!("query-{number:03}").as_str().into()
}

impl Model {
    /// A fleet of this many nodes that has settled, beside four delta nodes.
    fn new(nodes: u32, working_set_gib: u64) -> Self {
        let mut model = Self {
            now: Duration::ZERO,
            catalog: Catalog::new(Epoch(1)),
            planner: RosterPlanner::default(),
            settings: RosterSettings::default(),
            working_set_bytes: working_set_gib * GIB,
            loaded: BTreeMap::new(),
            stuck: BTreeSet::new(),
            is_filling: false,
            zones: BTreeMap::new(),
        };
        (0..4).for_each(|number| model.put(format!("delta-{number}").as_str().into(), Role::Delta, MemberState::Up));
        model.start(0..nodes);
        model.settle();
        model
    }

    fn put(&mut self, name: NodeName, role: Role, state: MemberState) {
        let zone = self.zones.get(&name).cloned();
        let member = Member {
            name,
            role,
            state,
            rpc: String::new(),
            http: String::new(),
            sql: None,
            zone,
            pool: <_>::default(),
        };
        self.catalog.apply(Lsn(1), &Edit::PutMember(Arc::new(member)));
    }

    fn start(&mut self, numbers: impl IntoIterator<Item = u32>) {
        for node in numbers.into_iter().map(name) {
            self.loaded.insert(node.clone(), 0);
            self.put(node, Role::Query, MemberState::Starting);
        }
    }

    fn stop(&mut self, numbers: impl IntoIterator<Item = u32>) {
        for node in numbers.into_iter().map(name).filter(|node| self.loaded.contains_key(node)).collect_vec() {
            self.put(node, Role::Query, MemberState::Draining);
        }
    }

    fn kill(&mut self, numbers: impl IntoIterator<Item = u32>) {
        for node in numbers.into_iter().map(name) {
            if self.loaded.remove(&node).is_some() {
                self.put(node, Role::Query, MemberState::Down);
            }
        }
    }

    fn state(&self, node: &NodeName) -> MemberState {
        self.catalog.members.get(node).map_or(MemberState::Down, |member| member.state)
    }

    /// Takes one step of the planner and checks it. Then each node does what it would have done.
    fn tick(&mut self) {
        self.now += TICK;
        let report = |loaded| CacheReport {
            memory_bytes: NODE_BYTES,
            working_set_bytes: self.working_set_bytes,
            loaded,
            is_filling: self.is_filling,
        };
        let reports = self.loaded.iter().map(|(node, &loaded)| (node.clone(), report(loaded))).collect();
        let changing_since = self.planner.changing_since.clone();
        if let Some(rosters) = self.planner.step(self.now, self.catalog.default_pool(), &reports, &self.settings) {
            let is_any_overdue = changing_since.values().any(|&since| self.now >= since + self.settings.load_timeout);
            if !is_any_overdue {
                self.check_make_before_break(&rosters);
            }
            assert!(rosters.groups.iter().flat_map(|group| &group.latest().nodes).all_unique());
            self.catalog.apply(Lsn(1), &Edit::SetRosters(Arc::new(rosters)));
        }
        let rosters = self.catalog.rosters.clone();
        for node in self.loaded.keys().cloned().collect_vec() {
            if self.state(&node) == MemberState::Draining {
                if !rosters.serves(&node) {
                    self.loaded.remove(&node);
                    self.catalog.apply(Lsn(1), &Edit::RemoveMember { name: node });
                }
            } else if rosters.duty_of(&node).is_some() && !self.stuck.contains(&node) {
                self.loaded.insert(node.clone(), rosters.version);
                self.put(node, Role::Query, MemberState::Up);
            }
        }
    }

    fn check_make_before_break(&self, new: &Rosters) {
        let old = &self.catalog.rosters;
        let serving = |rosters: &Rosters| self.loaded.keys().filter(|node| rosters.serves(node)).collect_vec();
        if serving(old).iter().all(|node| self.state(node) == MemberState::Starting) {
            return;
        }
        let is_staying = |node: &&NodeName| self.state(node) != MemberState::Draining;
        assert!(serving(old).into_iter().filter(is_staying).all(|node| new.serves(node)), "a warm node was dropped");
        assert!(
            !serving(new).is_empty()
                || !self.planner.staying.iter().all(|node| self.loaded.contains_key(node))
                || self.planner.staying.is_empty(),
            "nothing serves"
        );
        for group in &new.groups {
            let before = old.groups.iter().find(|it| it.number == group.number);
            if before.map_or(group.serving.nodes.is_empty(), |before| before.serving == group.serving) {
                continue;
            }
            for node in group.serving.nodes.iter().filter(|node| self.loaded.contains_key(node)) {
                let next = before.and_then(|before| before.next.as_ref()).expect("it was never announced");
                assert!(next.roster == group.serving && self.loaded[node] >= next.since, "{node} is cold");
            }
        }
    }

    fn run_for(&mut self, time: Duration) {
        (0..time.as_millis() / TICK.as_millis()).for_each(|_| self.tick());
    }

    /// Runs for longer than a silent node keeps its place, but not until any load is overdue.
    fn settle(&mut self) {
        self.run_for(self.settings.lost_after * 2);
        assert!(self.planner.is_idle(), "{:?}", self.catalog.rosters);
    }

    fn sizes(&self) -> Vec<usize> {
        self.catalog.rosters.groups.iter().map(|group| group.serving.nodes.len()).collect()
    }

    fn serves(&self, number: u32) -> bool {
        self.catalog.rosters.serves(&name(number))
    }
}

#[test]
fn a_morning_adds_groups_and_a_night_drops_them() {
    let mut model = Model::new(8, 28);
    let first = model.catalog.rosters.groups[0].clone();
    // The first nodes would hold up any change that needed them to load something.
    model.stuck.extend((0..8).map(name));
    for (joiners, sizes) in [(8..58, vec![8, 25, 25]), (58..200, vec![8, 25, 25, 29, 29, 28, 28, 28])] {
        model.start(joiners);
        model.settle();
        assert_eq!(model.sizes(), sizes);
    }
    // The leavers have the only other copies, until the first nodes report that they have their second ones.
    model.stop(8..200);
    model.run_for(model.settings.lost_after);
    assert_eq!((model.sizes().len(), &model.catalog.rosters.groups[0]), (8, &first));
    model.stuck.clear();
    model.settle();
    assert_eq!(model.catalog.rosters.groups, [first]);
}

#[test]
fn with_enough_joiners_each_new_group_is_of_one_zone() {
    let mut model = Model::new(0, 28);
    model.zones = (0..200).map(|number| (name(number), format!("zone-{}", number % 3))).collect();
    // Each group's nodes and zones.
    for (joiners, groups) in [
        (0..8, vec![(8, 3)]),
        (8..58, vec![(8, 3), (17, 1), (16, 1), (17, 1)]),
        (58..60, vec![(8, 3), (17, 1), (17, 1), (18, 1)]),
        (60..200, vec![(8, 3), (22, 1), (32, 1), (32, 1), (21, 1), (32, 1), (32, 1), (21, 1)]),
    ] {
        model.start(joiners);
        model.settle();
        let zones = |roster: &Roster| roster.nodes.iter().map(|node| &model.zones[node]).unique().count();
        let found = model.catalog.rosters.groups.iter().map(|group| (group.serving.nodes.len(), zones(&group.serving)));
        assert_eq!(found.collect_vec(), groups);
    }
    model.stop(8..200);
    model.settle();
    assert_eq!(model.sizes(), [8]);
}

#[test]
fn a_group_is_as_large_as_the_working_set_needs_and_has_second_holders_if_there_is_room() {
    assert_eq!(Model::new(200, 240).sizes(), [67, 67, 66]);
    assert_eq!(Model::new(200, 2000).sizes(), [200]);
    assert_eq!(Model::new(400, 1).sizes(), [50; 8], "four delta nodes feed at most eight groups");
    let mut model = Model::new(4, 5);
    for (working_set_gib, has_second_holders) in [(5, true), (8, true), (10, false), (8, false), (5, true)] {
        model.working_set_bytes = working_set_gib * GIB;
        model.settle();
        assert_eq!(model.catalog.rosters.groups[0].serving.has_second_holders, has_second_holders);
    }
}

#[test]
fn a_group_of_large_nodes_is_not_judged_by_the_small_ones_that_join() {
    let model = Model::new(4, 5);
    let nodes = BTreeSet::from_iter((0..44).map(name));
    let size = |number| (name(number), if number < 4 { NODE_BYTES } else { GIB });
    let bytes_by_node = (0..44).map(size).collect();
    let fleet = GroupingInput {
        nodes,
        node_bytes: GIB,
        bytes_by_node,
        working_set_bytes: 5 * GIB,
        most_groups: 8,
        zones: BTreeMap::new(),
    };
    let groups = groups::divide(&model.catalog.rosters, &fleet, &model.settings);
    assert_eq!(groups[0].1, model.catalog.rosters.groups[0].serving);
}

#[test]
fn nodes_that_start_within_seconds_make_one_change() {
    let mut model = Model::new(4, 5);
    let version = model.catalog.rosters.version;
    for joiner in 4..10 {
        model.start([joiner]);
        model.run_for(Duration::from_secs(1));
    }
    model.settle();
    assert_eq!((model.sizes(), model.catalog.rosters.version), (vec![10], version + 2));
}

#[test]
fn the_first_of_a_slow_wave_join_the_rest() {
    let mut model = Model::new(8, 28);
    model.stuck.insert(name(8));
    model.start(8..12);
    model.run_for(Duration::from_secs(5));
    model.start(12..58);
    model.run_for(Duration::from_secs(5));
    model.stuck.clear();
    model.settle();
    assert_eq!(model.sizes(), [8, 25, 25]);
}

#[test]
fn a_large_joiner_gets_no_work_while_its_memory_is_filling() {
    let mut model = Model::new(6, 10);
    model.stuck.insert(name(6));
    model.is_filling = true;
    model.start([6]);
    model.run_for(3 * model.settings.load_timeout);
    assert!(!model.serves(6));
    model.is_filling = false;
    model.run_for(Duration::from_secs(1));
    assert!(model.serves(6));
}

#[test]
fn work_waits_for_a_slow_heir_until_the_deadline() {
    let mut model = Model::new(6, 10);
    model.stuck.insert(name(0));
    model.stop([5]);
    model.run_for(model.settings.load_timeout);
    assert!(model.serves(5));
    model.run_for(Duration::from_secs(5));
    assert_eq!(model.sizes(), [5]);
}

#[test]
fn a_silent_node_keeps_its_place_for_a_while() {
    let mut model = Model::new(4, 5);
    let before = model.catalog.rosters.clone();
    model.kill([2]);
    model.run_for(model.settings.lost_after - TICK);
    model.start([2]);
    model.settle();
    assert_eq!(model.catalog.rosters, before);
    model.kill([2]);
    model.settle();
    assert_eq!(model.sizes(), [3]);
}

#[test]
fn a_joiner_or_a_leaver_that_dies_holds_up_nobody() {
    let mut model = Model::new(4, 5);
    model.stuck.insert(name(7));
    model.start(4..8);
    model.run_for(Duration::from_secs(5));
    assert_eq!(model.sizes(), [4]);
    model.kill([7]);
    model.stop([3]);
    model.tick();
    model.kill([3]);
    model.run_for(Duration::from_secs(4));
    assert_eq!((model.sizes(), model.serves(3)), (vec![6], false));
}

#[test]
fn the_first_node_of_a_cold_fleet_does_not_load_everything() {
    let mut model = Model::new(0, 28);
    model.stuck.extend((0..8).map(name));
    model.start([0]);
    model.run_for(Duration::from_secs(3));
    model.start(1..8);
    model.run_for(Duration::from_secs(3));
    assert_eq!(model.sizes(), [8]);
}

#[derive(Clone, Debug)]
enum FleetEvent {
    Start(u32, u32),
    Stop(u32, u32),
    Kill(u32, u32),
    Stick(u32),
    WorkingSet(u64),
    NewLeader,
}

fn event() -> impl Strategy<Value = FleetEvent> {
    let nodes = || (0..80_u32, prop_oneof![1..4_u32, 1..80_u32]);
    prop_oneof![
        3 => nodes().prop_map(|(first, count)| FleetEvent::Start(first, count)),
        2 => nodes().prop_map(|(first, count)| FleetEvent::Stop(first, count)),
        2 => nodes().prop_map(|(first, count)| FleetEvent::Kill(first, count)),
        1 => (0..80_u32).prop_map(FleetEvent::Stick),
        1 => prop_oneof![0..3_u64, 0..200_u64].prop_map(FleetEvent::WorkingSet),
        1 => Just(FleetEvent::NewLeader),
    ]
}

#[test]
fn the_last_warm_node_does_not_hand_over_to_nodes_that_are_down() {
    let mut model = Model::new(0, 20);
    model.settings.group_nodes = 1;
    model.start(3..8);
    model.run_for(TICK * 5);
    model.start([75]);
    model.run_for(TICK);
    model.kill(3..8);
    model.run_for(TICK * 4);
    model.stop([75]);
    model.start(8..14);
    // Each step checks that no work moves to a cold node.
    model.settle();
    assert!(!model.serves(75) && (8..14).all(|number| model.serves(number)));
}

#[test]
fn groups_that_exchange_nodes_do_not_wait_for_each_other() {
    let mut model = Model::new(0, 20);
    model.settings.group_nodes = 24;
    model.start(10..70);
    model.stuck.extend([name(22), name(34)]);
    model.run_for(TICK * 5);
    model.stop(52..55);
    model.run_for(TICK * 5);
    model.start(8..55);
    model.stuck.clear();
    model.settle();
    assert!((8..70).all(|number| model.serves(number)));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    /// [`Model::tick`] checks make before break at every step.
    #[test]
    fn any_history_ends_with_every_node_serving_in_one_group(
        group_nodes in prop_oneof![1..6_usize, Just(24)],
        history in prop::collection::vec((event(), 0..9_u32), 1..14),
    ) {
        let mut model = Model::new(0, 20);
        model.settings.group_nodes = group_nodes;
        for (event, ticks) in history {
            match event {
                FleetEvent::Start(first, count) => model.start(first..first + count),
                FleetEvent::Stop(first, count) => model.stop(first..first + count),
                FleetEvent::Kill(first, count) => model.kill(first..first + count),
                FleetEvent::Stick(node) => model.stuck.extend([name(node)]),
                FleetEvent::WorkingSet(gib) => model.working_set_bytes = gib * GIB,
                FleetEvent::NewLeader => model.planner = RosterPlanner::default(),
            }
            model.run_for(TICK * ticks);
        }
        model.stuck.clear();
        model.settle();
        let rosters = model.catalog.rosters.clone();
        let serving = rosters.groups.iter().flat_map(|group| &group.serving.nodes).sorted().collect_vec();
        prop_assert_eq!(serving, model.loaded.keys().collect_vec());
        prop_assert!(rosters.groups.len() <= 8);
        let holds_a_copy = |size: usize| size as u64 * NODE_BYTES >= model.working_set_bytes;
        prop_assert!(rosters.groups.len() < 2 || model.sizes().into_iter().all(holds_a_copy));
        model.planner = RosterPlanner::default();
        model.run_for(Duration::from_secs(5));
        prop_assert_eq!(&model.catalog.rosters, &rosters);
    }
}
