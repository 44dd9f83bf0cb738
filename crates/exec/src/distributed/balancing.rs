//! Chooses the replica group for each query.
//!
//! Clients may be connected to every node or to only a few, so a coordinator does not favour its own group. It draws a
//! group at random, in proportion to the groups' sizes, which spreads the load without any messages between
//! coordinators. It then draws a second one, and takes that if the query would clearly finish sooner there (the power
//! of two choices). It judges this by its own unfinished queries, which pile up in a group that is slow or busy.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::placement::{Placement, ServingGroup};
use super::routing::Router;

/// The second group must be this much better. Otherwise groups that are slightly larger would take most of the work.
const CLEARLY_BETTER: f64 = 1.5;
/// A group that lacks some blocks borrows nodes of another, so a query there has about this many times the tasks.
const BORROWING_COST: f64 = 2.0;
/// A query that would give each node of the largest group more rows than this uses all groups, if it runs alone.
const HUGE_ROWS_PER_NODE: u64 = 1 << 26;

/// How many rows this coordinator's unfinished queries scan in each group.
#[derive(Clone, Default)]
pub struct Balancer(Arc<Mutex<BTreeMap<u32, u64>>>);

/// Counts a query's rows against its groups until it is dropped.
pub struct GroupLoad {
    balancer: Balancer,
    rows_by_group: Vec<(u32, u64)>,
}

impl Balancer {
    /// Chooses the nodes for a query that scans this many rows. `random` is called only if there is a choice.
    pub fn route(&self, placement: &Placement, rows: u64, mut random: impl FnMut() -> u64) -> (Router, GroupLoad) {
        let groups = placement.groups();
        let nodes: usize = groups.iter().map(ServingGroup::size).sum();
        let largest = groups.iter().map(ServingGroup::size).max().unwrap_or(0);
        let mut unfinished = self.0.lock();
        let is_huge_and_alone = rows > largest as u64 * HUGE_ROWS_PER_NODE && unfinished.values().all(|&it| it == 0);
        let (router, rows_by_group) = if groups.len() < 2 || is_huge_and_alone {
            let portion = |group: &ServingGroup| (group.number, rows / nodes as u64 * group.size() as u64);
            (placement.router_of_all(), groups.iter().map(portion).collect())
        } else {
            let mut draw = || group_of_node(groups, random() as usize % nodes);
            let (first, second) = (draw(), draw());
            let rows_per_node = |group: &ServingGroup| {
                let rows = (rows + unfinished.get(&group.number).unwrap_or(&0)) as f64;
                rows / group.size() as f64 * if group.has_every_block() { 1.0 } else { BORROWING_COST }
            };
            let group = if rows_per_node(second) * CLEARLY_BETTER < rows_per_node(first) { second } else { first };
            (placement.router(group), vec![(group.number, rows)])
        };
        for &(group, rows) in &rows_by_group {
            *unfinished.entry(group).or_default() += rows;
        }
        (router, GroupLoad { balancer: self.clone(), rows_by_group })
    }
}

/// The group of the node at this index, when the groups' nodes are counted one group after another.
fn group_of_node(groups: &[ServingGroup], index: usize) -> &ServingGroup {
    let mut nodes = groups.iter().flat_map(|group| std::iter::repeat_n(group, group.size()));
    nodes.nth(index).expect("the index is below the number of nodes")
}

impl Drop for GroupLoad {
    fn drop(&mut self) {
        let mut unfinished = self.balancer.0.lock();
        for &(group, rows) in &self.rows_by_group {
            *unfinished.entry(group).or_default() -= rows;
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use xxhash_rust::xxh3::xxh3_64;

    use super::super::placement::tests::of_groups;
    use super::*;

    fn random() -> impl FnMut() -> u64 {
        let mut counter = 0_u64..;
        move || xxh3_64(&counter.next().unwrap().to_le_bytes())
    }

    #[test]
    fn one_coordinator_loads_the_groups_by_their_sizes() {
        let placement = of_groups(&[0..8, 8..32, 32..60]);
        let (balancer, mut random) = (Balancer::default(), random());
        let running = (0..600).map(|_| balancer.route(&placement, 1000, &mut random)).collect_vec();
        for (size, queries) in running.iter().map(|(router, _)| router.members().len()).counts() {
            assert!((7 * size..13 * size).contains(&queries), "{queries} queries on {size} nodes");
        }
        drop(running);
        assert!(balancer.0.lock().values().all(|&rows| rows == 0));
    }

    #[test]
    fn a_huge_query_uses_every_group_only_when_it_is_alone() {
        let placement = of_groups(&[0..4, 4..8]);
        let balancer = Balancer::default();
        let (first, _load) = balancer.route(&placement, 1 << 30, random());
        let (second, _) = balancer.route(&placement, 1 << 30, random());
        assert_eq!((first.members().len(), second.members().len()), (8, 4));
    }
}
