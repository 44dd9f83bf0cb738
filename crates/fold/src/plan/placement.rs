//! Which delta nodes hold which tablets.
//!
//! A replica moves in two steps, so that a tablet is never short of one because of us:
//!
//! ```text
//! [a, b]  ── add ──▶  [a, b, c]  ── c has caught up ──▶  [b, c]
//! ```
//!
//! Nothing is remembered between the steps. A list that is too long *is* a move in progress, for any scheduler to
//! finish. The replica that is to go is put first in it. [`balance`](super::balance) says which moves are worth making.
//!
//! A move waits until the new node has [room for the tablet's keys](super::key_room) in memory, and for its key indexes
//! on disk. A tablet would rather have one replica than stop a node that serves others. If the disk refuses them all the same, the move is
//! taken back.
//!
//! Zones come before balance: a tablet's replicas are in one zone only while no node of another is up.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use silt_core::catalog::{Catalog, Tablet};
use silt_core::{NodeName, TabletId};

use super::balance::{Scale, Weight};
use super::key_room::{KeyMemory, KeyRoom, TabletKeys};
use crate::FoldSettings;

pub const REPLICAS: usize = 2;
/// Moves leave the rest of a node's room for key indexes to folds.
const MOST_FILLED_DISK_RATIO: f64 = 0.9;

/// The delta nodes that tablets may stay on. Any other is draining or lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DeltaNodes {
    pub up: BTreeSet<NodeName>,
    /// Starting, or down for too short a time to give up on.
    pub expected: BTreeSet<NodeName>,
}

/// What the scheduler has seen of the tablets, beyond the catalog.
#[derive(Clone, Debug, Default)]
pub struct TabletActivity {
    /// A tablet that is not listed has none.
    pub changes_per_second: BTreeMap<TabletId, f64>,
    /// Those that must not be moved merely for balance.
    pub resting: BTreeSet<TabletId>,
    pub keys: KeyMemory,
    /// How many bytes of key indexes each node's disk can hold. One that is not listed has no limit.
    pub index_room_bytes: BTreeMap<NodeName, u64>,
    /// The nodes whose disks are refusing key indexes.
    pub overfull: BTreeSet<NodeName>,
}

/// New lists of replicas for the tablets that need them.
pub fn moves(
    catalog: &Catalog,
    delta_nodes: &DeltaNodes,
    activity: &TabletActivity,
    has_caught_up: impl Fn(TabletId, &NodeName) -> bool,
    settings: &FoldSettings,
) -> Vec<(TabletId, Vec<NodeName>)> {
    let weigh = |tablet: &Tablet| Weight::of(tablet, activity.changes_per_second.get(&tablet.id).map_or(0.0, |it| *it));
    let mut tablets = catalog.tablets.values().map(|tablet| (&**tablet, weigh(tablet))).collect_vec();
    let fraction_of_nodes = REPLICAS as f64 / delta_nodes.up.len().max(REPLICAS) as f64;
    let scale = Scale::new(tablets.iter().map(|(_, weight)| *weight), fraction_of_nodes, settings);
    // The heaviest are placed first, and the light ones fill the gaps that they leave.
    tablets.sort_by(|(_, a), (_, b)| scale.overlap(*b, *b).total_cmp(&scale.overlap(*a, *a)));

    let keys = &activity.keys;
    let empty = |node| NodeLoad {
        room: keys.nodes.get(node).copied(),
        spare_disk_bytes: activity
            .index_room_bytes
            .get(node)
            .map_or(u64::MAX, |&room| (room as f64 * MOST_FILLED_DISK_RATIO) as u64),
        ..NodeLoad::default()
    };
    let mut loads =
        Loads { nodes: delta_nodes.up.iter().map(|node| (node, empty(node))).collect(), scale, catalog, keys };
    for &(tablet, weight) in &tablets {
        let keepers = delta_nodes.keepers(tablet);
        for node in &tablet.replicas {
            if keepers.contains(&node) {
                loads.add(node, tablet, weight, !has_caught_up(tablet.id, node));
            } else {
                loads.take_disk(node, tablet);
            }
        }
    }
    // Balance is judged only when the last moves have ended, and every node that is to stay can take its share.
    let is_in_place =
        |tablet: &Tablet| tablet.replicas.len() == REPLICAS && delta_nodes.keepers(tablet).len() == REPLICAS;
    let may_balance = delta_nodes.expected.is_empty() && tablets.iter().all(|(tablet, _)| is_in_place(tablet));

    let mut moves = Vec::new();
    for (tablet, weight) in tablets {
        let keepers = delta_nodes.keepers(tablet);
        let is_ready = |node: &&NodeName| delta_nodes.up.contains(*node) && has_caught_up(tablet.id, node);
        if let Some((newcomer, earlier)) = tablet.replicas.split_last()
            && earlier.len() >= REPLICAS
            && activity.overfull.contains(newcomer)
            && !has_caught_up(tablet.id, newcomer)
        {
            moves.push((tablet.id, earlier.to_vec()));
        } else if keepers.len() < REPLICAS {
            let Some(newcomer) = loads.newcomer(tablet, &keepers, weight, settings) else { continue };
            loads.add(newcomer, tablet, weight, true);
            let leavers = tablet.replicas.iter().filter(|node| !keepers.contains(node));
            moves.push((tablet.id, leavers.chain(keepers.iter().copied()).chain([newcomer]).cloned().collect()));
        } else if tablet.replicas.len() > REPLICAS && keepers.iter().all(is_ready) {
            moves.push((tablet.id, keepers.into_iter().cloned().collect()));
        } else if (may_balance && !activity.resting.contains(&tablet.id)
            || is_in_place(tablet) && loads.can_part(tablet))
            && let Some((leaver, newcomer)) = loads.relieve(tablet, weight, settings)
        {
            let others = keepers.into_iter().filter(|node| *node != leaver);
            moves.push((tablet.id, [leaver].into_iter().chain(others).chain([newcomer]).cloned().collect()));
        }
    }
    moves
}

impl DeltaNodes {
    /// The replicas that a tablet will have once its move, if any, has ended.
    pub fn keepers<'a>(&self, tablet: &'a Tablet) -> Vec<&'a NodeName> {
        let staying = tablet.replicas.iter().filter(|node| self.up.contains(*node) || self.expected.contains(*node));
        staying.tail(REPLICAS).collect()
    }
}

#[derive(Default)]
struct NodeLoad {
    weight: Weight,
    catching_up: usize,
    room: Option<KeyRoom>,
    spare_disk_bytes: u64,
}

/// Of the nodes that are up, as they will be when every move has ended.
struct Loads<'a> {
    nodes: BTreeMap<&'a NodeName, NodeLoad>,
    scale: Scale,
    catalog: &'a Catalog,
    keys: &'a KeyMemory,
}

impl<'a> Loads<'a> {
    fn keys_of(&self, tablet: &Tablet) -> TabletKeys {
        self.keys.tablets.get(&tablet.id).copied().unwrap_or_default()
    }

    fn take_disk(&mut self, node: &NodeName, tablet: &Tablet) {
        if let Some(load) = self.nodes.get_mut(node) {
            load.spare_disk_bytes = load.spare_disk_bytes.saturating_sub(tablet.index_bytes());
        }
    }

    fn add(&mut self, node: &NodeName, tablet: &Tablet, weight: Weight, is_catching_up: bool) {
        self.take_disk(node, tablet);
        let keys = self.keys_of(tablet);
        if let Some(load) = self.nodes.get_mut(node) {
            load.room.iter_mut().for_each(|room| room.add(keys, is_catching_up));
            load.weight += weight;
            load.catching_up += usize::from(is_catching_up);
        }
    }

    /// From the node that has the least of what this tablet brings, to the one that has the most.
    fn ranked_for(&self, weight: Weight) -> impl DoubleEndedIterator<Item = &'a NodeName> + use<'a> {
        let overlap = |node: &NodeName| self.scale.overlap(weight, self.nodes[node].weight);
        self.nodes.keys().copied().sorted_by(|a, b| overlap(a).total_cmp(&overlap(b)))
    }

    /// Whether the tablet's replicas are in one zone, although a node outside it is up.
    fn can_part(&self, tablet: &Tablet) -> bool {
        let is_beside_first = |node: &NodeName| self.catalog.are_in_one_zone(&tablet.replicas[0], node);
        tablet.replicas.iter().all(is_beside_first) && !self.nodes.keys().copied().all(is_beside_first)
    }

    fn shares_a_zone(&self, node: &NodeName, others: &[&NodeName]) -> bool {
        others.iter().any(|other| self.catalog.are_in_one_zone(node, other))
    }

    /// The lightest node that lacks the tablet and has room for it, and if possible one outside the zones of the replicas that are `staying`.
    fn newcomer(
        &self,
        tablet: &Tablet,
        staying: &[&NodeName],
        weight: Weight,
        settings: &FoldSettings,
    ) -> Option<&'a NodeName> {
        let candidates = self.ranked_for(weight).filter(|node| !tablet.replicas.contains(node));
        let (keys, pressure_ratio) = (self.keys_of(tablet), self.catalog.folding.then_some(settings.pressure_ratio));
        let index_bytes = tablet.index_bytes();
        let has_room = |node: &NodeName| {
            let NodeLoad { room, spare_disk_bytes, .. } = self.nodes[node];
            index_bytes <= spare_disk_bytes && room.is_none_or(|room| room.fits(keys, pressure_ratio))
        };
        let lightest = candidates.min_by_key(|node| (self.shares_a_zone(node, staying), !has_room(node)))?;
        (has_room(lightest) && self.nodes[lightest].catching_up < settings.max_moves_per_node).then_some(lightest)
    }

    /// If the tablet is worth moving, counts it as moved, and says from which node to which.
    fn relieve(
        &mut self,
        tablet: &Tablet,
        weight: Weight,
        settings: &FoldSettings,
    ) -> Option<(&'a NodeName, &'a NodeName)> {
        let move_from = |from: &'a NodeName| {
            let staying = tablet.replicas.iter().filter(|node| *node != from).collect_vec();
            let to = self.newcomer(tablet, &staying, weight, settings)?;
            let is_worth_it = match (self.shares_a_zone(from, &staying), self.shares_a_zone(to, &staying)) {
                (true, false) => true,
                (false, true) => false,
                _ => self.scale.is_worth_moving(weight, self.nodes[from].weight, self.nodes[to].weight),
            };
            is_worth_it.then_some((from, to))
        };
        let (from, to) =
            self.ranked_for(weight).rev().filter(|node| tablet.replicas.contains(node)).find_map(move_from)?;
        self.nodes.get_mut(from)?.weight -= weight;
        self.add(to, tablet, weight, true);
        Some((from, to))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use silt_core::catalog::{Edit, File, KeyIndex, Member, MemberState, Role};
    use silt_core::{ColumnType, Epoch, FileId, HashRange, JobId, Lsn, Schema, TableId};

    use super::*;

    fn nodes<C: FromIterator<NodeName>>(names: &str) -> C {
        names.split_whitespace().map(NodeName::from).collect()
    }

    /// Eight tablets of one table, and a hundred tables of one, all on `a` and `b`.
    fn catalog() -> Catalog {
        let mut catalog = Catalog::new(Epoch(1));
        for id in 1..=101 {
            let schema = Arc::new(Schema::new(&[("k", ColumnType::Int)], 1));
            let replicas = vec![nodes("a b"); if id == 1 { 8 } else { 1 }];
            catalog.apply(
                Lsn(1),
                &Edit::CreateTable { table: TableId(id), name: id.to_string().as_str().into(), schema, replicas },
            );
        }
        catalog
    }

    /// Plans until nothing moves, and counts each node's replicas.
    fn settle(catalog: &mut Catalog, delta_nodes: &DeltaNodes, caught_up: &str) -> Vec<(String, usize)> {
        let has_caught_up = |_, node: &NodeName| caught_up.contains(node.as_str());
        for _ in 0..20 {
            let moves =
                moves(catalog, delta_nodes, &TabletActivity::default(), has_caught_up, &FoldSettings::default());
            if moves.is_empty() {
                let replicas = catalog.tablets.values().flat_map(|tablet| &tablet.replicas);
                return replicas.map(NodeName::to_string).counts().into_iter().sorted().collect();
            }
            for (tablet, replicas) in moves {
                catalog.apply(Lsn(2), &Edit::PlaceTablet { tablet, replicas });
            }
        }
        panic!("tablets keep moving");
    }

    #[test]
    fn new_nodes_take_their_share() {
        let counts = settle(&mut catalog(), &DeltaNodes { up: nodes("a b c d"), ..DeltaNodes::default() }, "abcd");
        assert!(counts.len() == 4 && counts.iter().all(|(_, count)| (48..=60).contains(count)), "{counts:?}");
    }

    #[test]
    fn a_lost_node_is_dropped_only_once_its_heir_has_caught_up() {
        let (mut catalog, delta_nodes) = (catalog(), DeltaNodes { up: nodes("b c"), ..DeltaNodes::default() });
        assert_eq!(settle(&mut catalog, &delta_nodes, "b"), [("a".into(), 108), ("b".into(), 108), ("c".into(), 108)]);
        assert_eq!(settle(&mut catalog, &delta_nodes, "bc"), [("b".into(), 108), ("c".into(), 108)]);
    }

    #[test]
    fn nothing_moves_for_a_restart_or_with_nowhere_to_go() {
        let unmoved = [("a".into(), 108), ("b".into(), 108)];
        assert_eq!(settle(&mut catalog(), &DeltaNodes { up: nodes("b c"), expected: nodes("a") }, "bc"), unmoved);
        assert_eq!(settle(&mut catalog(), &DeltaNodes { up: nodes("b"), ..DeltaNodes::default() }, "b"), unmoved);
    }

    #[test]
    fn replicas_are_in_one_zone_only_while_no_other_is_up() {
        let mut catalog = catalog();
        for (name, zone) in [("a", "east"), ("b", "east"), ("c", "east"), ("d", "west")] {
            let (rpc, http, sql) = Default::default();
            let zone = Some(zone.to_owned());
            let member = Member {
                name: name.into(),
                role: Role::Delta,
                state: MemberState::Up,
                rpc,
                http,
                sql,
                zone,
                pool: <_>::default(),
            };
            catalog.members.insert(name.into(), Arc::new(member));
        }
        for up in ["a b c d", "a b c", "a b c d", "a b d"] {
            let counts = settle(&mut catalog, &DeltaNodes { up: nodes(up), ..DeltaNodes::default() }, up);
            assert_eq!(counts.iter().map(|(name, _)| name).join(" "), up);
            let is_right = |(name, count): &(String, usize)| if name == "d" { *count == 108 } else { *count <= 80 };
            assert!(counts.iter().all(is_right), "{counts:?}");
        }
    }

    const ONLY_FILE: FileId = FileId { job: JobId(1), serial: 0 };

    /// A delta_nodes that is all up, with tablets of given sizes and rates.
    struct Weighted {
        catalog: Catalog,
        delta_nodes: DeltaNodes,
        activity: TabletActivity,
    }

    impl Weighted {
        /// Each tablet is given as its replicas, its GiB and its thousands of changes a second.
        fn new(up: &str, tablets: &[(&str, u64, u64)]) -> Self {
            let (mut catalog, mut activity) = (Catalog::new(Epoch(1)), TabletActivity::default());
            let schema = Arc::new(Schema::new(&[("k", ColumnType::Int)], 1));
            let replicas = tablets.iter().map(|(replicas, ..)| nodes(replicas)).collect();
            catalog.apply(Lsn(1), &Edit::CreateTable { table: TableId(1), name: "t".into(), schema, replicas });
            for (id, &(_, gib, thousands)) in catalog.tablets.keys().copied().collect_vec().into_iter().zip(tablets) {
                Arc::make_mut(&mut catalog.tablets[&id]).files.insert(ONLY_FILE, Arc::new(file_of(gib << 30)));
                activity.changes_per_second.insert(id, thousands as f64 * 1000.0);
            }
            Self { catalog, delta_nodes: DeltaNodes { up: nodes(up), ..DeltaNodes::default() }, activity }
        }

        /// Plans until nothing moves, and says how many replicas were copied.
        fn settle(&mut self) -> usize {
            let mut copies = 0;
            for _ in 0..40 {
                let moves =
                    moves(&self.catalog, &self.delta_nodes, &self.activity, |_, _| true, &FoldSettings::default());
                if moves.is_empty() {
                    return copies;
                }
                for (tablet, replicas) in moves {
                    copies += usize::from(replicas.len() > REPLICAS);
                    self.catalog.apply(Lsn(2), &Edit::PlaceTablet { tablet, replicas });
                }
            }
            panic!("tablets keep moving");
        }

        fn sums(&self, measure: impl Fn(&Tablet) -> u64) -> Vec<u64> {
            let on = |node| self.catalog.tablets.values().filter(move |tablet| tablet.replicas.contains(node));
            self.delta_nodes.up.iter().map(|node| on(node).map(|tablet| measure(tablet)).sum()).collect()
        }

        fn gib(&self) -> Vec<u64> {
            self.sums(|tablet| tablet.files[&ONLY_FILE].index.size_bytes >> 30)
        }

        fn thousands(&self) -> Vec<u64> {
            self.sums(|tablet| self.activity.changes_per_second[&tablet.id] as u64 / 1000)
        }
    }

    fn file_of(size_bytes: u64) -> File {
        let (first_key, last_key) = Default::default();
        File {
            id: ONLY_FILE,
            hashes: HashRange::ALL,
            rows: 0,
            block_bytes: 0,
            footer: None,
            footer_checksum: 0,
            index: KeyIndex { object: "index".into(), size_bytes, markers: 0, first_key, last_key, digest: None },
            columns: Vec::new().into(),
            bitmap: None,
            sorted_by: Vec::new(),
        }
    }

    #[test]
    fn equal_counts_of_unequal_tablets_are_evened_out() {
        let mut big = Weighted::new("a b c d", &[[("a b", 10, 0); 8], [("c d", 1, 0); 8]].concat());
        big.settle();
        // What is left of the gap is less than one big tablet and the margin.
        assert_eq!(big.gib(), [50, 50, 38, 38]);

        let mut busy = Weighted::new("a b c d", &[[("a b", 1, 100); 8], [("c d", 1, 0); 8]].concat());
        busy.settle();
        assert_eq!((busy.thousands(), busy.gib()), (vec![400; 4], vec![8; 4]));
    }

    #[test]
    fn bytes_do_not_make_up_for_changes() {
        let mut delta_nodes = Weighted::new("a b c d", &[[("a b", 10, 0); 4], [("c d", 0, 100); 4]].concat());
        delta_nodes.settle();
        assert_eq!((delta_nodes.gib(), delta_nodes.thousands()), (vec![20; 4], vec![200; 4]));
    }

    #[test]
    fn one_giant_is_not_passed_around_and_its_nodes_are_spared_the_rest() {
        let mut delta_nodes = Weighted::new("a b c d", &[&[("a b", 100, 0)][..], &[("a c", 5, 0); 10]].concat());
        assert_eq!((delta_nodes.settle(), delta_nodes.gib()), (1, vec![50, 100, 50, 100]));
    }

    #[test]
    fn a_resting_tablet_moves_only_if_its_node_is_lost() {
        let mut delta_nodes = Weighted::new("a b c", &[("a b", 10, 10); 6]);
        delta_nodes.activity.resting = delta_nodes.catalog.tablets.keys().copied().collect();
        assert_eq!(delta_nodes.settle(), 0);
        delta_nodes.delta_nodes.up = nodes("b c");
        assert_eq!(delta_nodes.settle(), 6);
    }

    #[test]
    fn a_lost_nodes_tablets_move_only_while_their_key_indexes_fit() {
        let mut fleet = Weighted::new("b c", &[("a b", 10, 0); 6]);
        fleet.activity.index_room_bytes.insert("c".into(), 40 << 30);
        assert_eq!((fleet.settle(), fleet.gib()), (3, vec![60, 30]));
    }

    #[test]
    fn a_move_is_taken_back_if_the_disk_refuses_a_tablet_that_has_yet_to_arrive() {
        let Weighted { catalog, delta_nodes, mut activity } = Weighted::new("b c", &[("a b c", 10, 0), ("b c", 10, 0)]);
        activity.overfull = nodes("c");
        for (has_arrived, replicas) in [(false, "a b"), (true, "b c")] {
            let moves = moves(&catalog, &delta_nodes, &activity, |_, _| has_arrived, &FoldSettings::default());
            assert_eq!(moves.into_iter().map(|(_, to)| to).collect_vec(), [nodes::<Vec<_>>(replicas)]);
        }
    }

    /// No tablet rests here, so only the margin keeps them still.
    #[test]
    fn random_fleets_end_nearly_even_and_noise_moves_little() {
        let (mut copies_for_noise, mut replicas) = (0, 0);
        for seed in 0..100 {
            let mut random = StdRng::seed_from_u64(seed);
            let up = ["a", "b", "c", "d", "e", "f"][..random.random_range(3..=6)].join(" ");
            let count = random.random_range(40..100);
            let tablets = (0..count).map(|_| ("a b", random.random_range(0..20), random.random_range(0..50)));
            let mut delta_nodes = Weighted::new(&up, &tablets.collect_vec());
            assert!(delta_nodes.settle() <= REPLICAS * count, "seed {seed}");
            for sums in [delta_nodes.gib(), delta_nodes.thousands()] {
                let average = sums.iter().sum::<u64>() as f64 / sums.len() as f64;
                assert!(sums.iter().all(|&sum| (sum as f64) < 1.2 * average), "seed {seed}: {sums:?}");
            }

            let true_rates = delta_nodes.activity.changes_per_second.clone();
            for _ in 0..20 {
                let measured = true_rates.iter().map(|(&id, rate)| (id, rate * random.random_range(0.9..1.1)));
                delta_nodes.activity.changes_per_second = measured.collect();
                copies_for_noise += delta_nodes.settle();
            }
            replicas += REPLICAS * count;
        }
        assert!(copies_for_noise * 50 < replicas, "{copies_for_noise} of {replicas} replicas moved");
    }
}
