//! Which delta nodes hold which tablets.
//!
//! A replica moves in two steps, so that a tablet is never short of one because of us:
//!
//! ```text
//! [a, b]  ── add ──▶  [a, b, c]  ── c has caught up ──▶  [b, c]
//! ```
//!
//! Nothing is remembered between the steps. A list that is too long *is* a move in progress, for any steward to finish.

use std::collections::{BTreeMap, BTreeSet};

use silt_core::catalog::{Catalog, Tablet};
use silt_core::{NodeName, TabletId};

use crate::Settings;

pub const REPLICAS: usize = 2;

/// The delta nodes that tablets may stay on. Any other is draining or lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fleet {
    pub up: BTreeSet<NodeName>,
    /// Starting, or down for too short a time to give up on.
    pub expected: BTreeSet<NodeName>,
}

/// New lists of replicas for the tablets that need them.
pub fn moves(
    catalog: &Catalog,
    fleet: &Fleet,
    has_caught_up: impl Fn(TabletId, &NodeName) -> bool,
    settings: &Settings,
) -> Vec<(TabletId, Vec<NodeName>)> {
    // Tablets of tables that have split carry most of the work, so they are spread apart from the many quiet ones.
    let is_heavy = |tablet: &Tablet| catalog.tables[&tablet.table].tablets.len() > 1;
    let mut moves = Vec::new();
    for heavy in [true, false] {
        let tablets = || catalog.tablets.values().filter(|tablet| is_heavy(tablet) == heavy);
        let mut loads = Loads(fleet.up.iter().map(|node| (node, Load::default())).collect());
        for (tablet, node) in tablets().flat_map(|tablet| tablet.replicas.iter().map(move |node| (tablet, node))) {
            loads.change(node, 1, usize::from(!has_caught_up(tablet.id, node)));
        }
        // Loads count a moving replica twice, so balance is judged only when none is moving.
        let may_balance = fleet.expected.is_empty() && tablets().all(|tablet| tablet.replicas.len() <= REPLICAS);

        for tablet in tablets() {
            let stays = |node: &&NodeName| fleet.up.contains(node) || fleet.expected.contains(node);
            let staying: Vec<_> = tablet.replicas.iter().filter(stays).collect();
            let is_ready = |node: &NodeName| fleet.up.contains(node) && has_caught_up(tablet.id, node);
            let newcomer = loads.lightest_without(tablet, settings);
            let with = |node: &NodeName| (tablet.id, tablet.replicas.iter().chain([node]).cloned().collect());

            if staying.len() < REPLICAS {
                let Some(newcomer) = newcomer else { continue };
                loads.change(newcomer, 1, 1);
                moves.push(with(newcomer));
            } else if tablet.replicas.len() > REPLICAS && staying.iter().all(|node| is_ready(node)) {
                let mut kept = staying;
                while kept.len() > REPLICAS {
                    // The last is the one that was added to relieve another.
                    let heaviest = (0..kept.len() - 1).max_by_key(|&index| loads.tablets(kept[index])).unwrap_or(0);
                    loads.change(kept.remove(heaviest), -1, 0);
                }
                moves.push((tablet.id, kept.into_iter().cloned().collect()));
            } else if may_balance
                && let Some(newcomer) = newcomer
                && let Some(heaviest) = staying.into_iter().max_by_key(|node| loads.tablets(node))
                && loads.tablets(heaviest) > loads.tablets(newcomer) + 1 + loads.tablets(newcomer) / 10
            {
                loads.change(heaviest, -1, 0);
                loads.change(newcomer, 1, 1);
                moves.push(with(newcomer));
            }
        }
    }
    moves
}

#[derive(Default)]
struct Load {
    tablets: isize,
    catching_up: usize,
}

/// Of the nodes that are up.
struct Loads<'a>(BTreeMap<&'a NodeName, Load>);

impl<'a> Loads<'a> {
    fn tablets(&self, node: &NodeName) -> isize {
        self.0.get(node).map_or(0, |load| load.tablets)
    }

    fn change(&mut self, node: &NodeName, tablets: isize, catching_up: usize) {
        if let Some(load) = self.0.get_mut(node) {
            load.tablets += tablets;
            load.catching_up += catching_up;
        }
    }

    fn lightest_without(&self, tablet: &Tablet, settings: &Settings) -> Option<&'a NodeName> {
        let others = self.0.iter().filter(|(node, _)| !tablet.replicas.contains(node));
        let (node, load) = others.min_by_key(|(_, load)| load.tablets)?;
        (load.catching_up < settings.moves_per_node).then_some(node)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use itertools::Itertools;
    use silt_core::catalog::Edit;
    use silt_core::{ColumnType, Epoch, Lsn, Schema, TableId};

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
            catalog.apply(Lsn(1), &Edit::CreateTable { table: TableId(id), name: id.to_string(), schema, replicas });
        }
        catalog
    }

    /// Plans until nothing moves, and counts each node's replicas.
    fn settle(catalog: &mut Catalog, fleet: &Fleet, caught_up: &str) -> Vec<(String, usize)> {
        let has_caught_up = |_, node: &NodeName| caught_up.contains(node.as_str());
        for _ in 0..20 {
            let moves = moves(catalog, fleet, has_caught_up, &Settings::default());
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
        let counts = settle(&mut catalog(), &Fleet { up: nodes("a b c d"), ..Fleet::default() }, "abcd");
        assert!(counts.len() == 4 && counts.iter().all(|(_, count)| (48..=60).contains(count)), "{counts:?}");
    }

    #[test]
    fn a_lost_node_is_dropped_only_once_its_heir_has_caught_up() {
        let (mut catalog, fleet) = (catalog(), Fleet { up: nodes("b c"), ..Fleet::default() });
        assert_eq!(settle(&mut catalog, &fleet, "b"), [("a".into(), 108), ("b".into(), 108), ("c".into(), 108)]);
        assert_eq!(settle(&mut catalog, &fleet, "bc"), [("b".into(), 108), ("c".into(), 108)]);
    }

    #[test]
    fn nothing_moves_for_a_restart_or_with_nowhere_to_go() {
        let unmoved = [("a".into(), 108), ("b".into(), 108)];
        assert_eq!(settle(&mut catalog(), &Fleet { up: nodes("b c"), expected: nodes("a") }, "bc"), unmoved);
        assert_eq!(settle(&mut catalog(), &Fleet { up: nodes("b"), ..Fleet::default() }, "b"), unmoved);
    }
}
