//! Which nodes always hold a rollup: the one for which its key hashes highest, and the highest of another zone.
//!
//! These *homes* are chosen among the nodes that serve. But the first node of a new fleet would then be the home of every rollup, and load them
//! all. So for a large table they are chosen among at least half of the nodes that the pool is to have:
//!
//! | at least half of the pool | the homes are chosen among |
//! |---|---|
//! | serves | those that serve |
//! | serves or loads | those that serve or load |
//! | does neither | all, and a home that is awaited has no stand-in |
//!
//! No node then has more than about twice its share. A node that stays down loses its place in the rosters, and is awaited no longer.

use std::sync::Arc;

use itertools::Itertools;
use silt_core::catalog::{Member, MemberState};
use silt_exec::distributed::Attendance;

use super::Upkeep;

pub(super) const HOMES: usize = 2;

impl Upkeep {
    pub(super) fn homes(&self) -> Vec<Arc<Member>> {
        let ranked = self.context.fleet.ranked(self.key.hash());
        let least = if self.has_large_table() { median_attendance(&ranked) } else { Attendance::Serving };
        homes_among(ranked, least)
    }

    pub(super) fn is_first_home(&self) -> bool {
        self.homes().first().is_some_and(|home| self.context.fleet.is_me(home))
    }

    pub(super) fn is_home(&self) -> bool {
        self.homes().iter().any(|home| self.context.fleet.is_me(home))
    }
}

fn median_attendance(nodes: &[(Arc<Member>, Attendance)]) -> Attendance {
    nodes.iter().map(|&(_, attendance)| attendance).sorted().nth(nodes.len() / 2).unwrap_or(Attendance::Serving)
}

/// A node that is leaving is no home, so its heir takes a copy while it still serves.
fn homes_among(mut ranked: Vec<(Arc<Member>, Attendance)>, least: Attendance) -> Vec<Arc<Member>> {
    let is_leaving = |node: &Member| node.state == MemberState::Draining;
    ranked.retain(|&(_, attendance)| attendance >= least);
    ranked.sort_by_key(|(node, _)| is_leaving(node));
    if let Some(((first, _), others)) = ranked.split_first_mut() {
        others.sort_by_key(|(node, _)| (is_leaving(node), node.zone.is_some() && node.zone == first.zone));
    }
    ranked.truncate(HOMES);
    ranked.into_iter().filter(|&(_, attendance)| attendance > Attendance::Awaited).map(|(node, _)| node).collect()
}

#[cfg(test)]
mod tests {
    use silt_core::catalog::Role;
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::*;

    const NODES: usize = 40;
    const ROLLUPS: usize = 1000;
    const SHARE: usize = HOMES * ROLLUPS / NODES;

    /// A capital zone is that of a node that is leaving, and a dot is none.
    fn member(number: usize, zone: char) -> Arc<Member> {
        Arc::new(Member {
            name: number.to_string().as_str().into(),
            role: Role::Query,
            state: if zone.is_uppercase() { MemberState::Draining } else { MemberState::Up },
            rpc: String::new(),
            http: String::new(),
            sql: None,
            zone: (zone != '.').then(|| zone.to_lowercase().to_string()),
            pool: <_>::default(),
        })
    }

    /// Each letter is a node's zone, in the order of their ranks.
    fn homes(zones: &str) -> String {
        let ranked = zones.chars().enumerate().map(|(rank, zone)| (member(rank, zone), Attendance::Serving));
        homes_among(ranked.collect(), Attendance::Serving).iter().map(|it| &it.name).join("")
    }

    #[test]
    fn the_homes_are_in_two_zones_if_two_have_nodes_that_stay() {
        assert_eq!(["aabc", "aaa", "...", "aaB", "Abbc", "a", ""].map(homes), ["02", "01", "01", "01", "13", "0", ""]);
    }

    /// Of how many rollups each node is a home, while the first ones serve.
    fn homes_by_node(serving: usize, others: Attendance) -> [usize; NODES] {
        let attendance = |node| if node < serving { Attendance::Serving } else { others };
        let nodes = Vec::from_iter((0..NODES).map(|node| (member(node, ['a', 'b', 'c'][node % 3]), attendance(node))));
        let mut counts = [0; NODES];
        for rollup in 0..ROLLUPS as u64 {
            let mut ranked = nodes.clone();
            ranked.sort_by_cached_key(|(node, _)| xxh3_64_with_seed(node.name.as_str().as_bytes(), rollup));
            for home in homes_among(ranked, median_attendance(&nodes)) {
                counts[home.name.as_str().parse::<usize>().unwrap()] += 1;
            }
        }
        counts
    }

    #[test]
    fn the_first_nodes_of_a_fleet_are_homes_only_of_what_they_will_keep() {
        let settled = homes_by_node(NODES, Attendance::Serving);
        for serving in [1, 2, NODES / 2 - 1] {
            let (early, among_loaders) =
                (homes_by_node(serving, Attendance::Awaited), homes_by_node(serving, Attendance::Loading));
            assert_eq!(early[..serving], settled[..serving]);
            assert_eq!(early[serving..].iter().sum::<usize>(), 0);
            assert_eq!(among_loaders, settled);
        }
    }

    #[test]
    fn half_of_a_fleet_waits_for_no_other_node() {
        for others in [Attendance::Awaited, Attendance::Loading] {
            for serving in [NODES / 2, NODES - 1] {
                let counts = homes_by_node(serving, others);
                assert_eq!(counts[..serving].iter().sum::<usize>(), HOMES * ROLLUPS);
                assert!(counts.iter().all(|&count| count < 3 * SHARE), "{counts:?}");
            }
        }
    }
}
