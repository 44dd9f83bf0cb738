//! Which demands one rollup could serve together. A *group* is a leader, and all the demands whose keys the leader has.

use itertools::Itertools;
use tokio::time::Instant;

use crate::demand::{DemandKey, UnmetDemand};

/// Each takes a few samples of its table.
const MAX_WEIGHED_PER_ROUND: usize = 4;
/// A leader's further keys must bring in this fraction of what its group has paid. Otherwise a rare query would bloat the rollup of a frequent one.
const MIN_OWN_DIVISOR: u64 = 16;
/// A new rollup has met a demand that has since been silent for this many of its usual gaps.
const SILENT_GAPS: f64 = 8.0;

type DemandGroup<'a> = (&'a DemandKey, &'a UnmetDemand, Vec<&'a UnmetDemand>);

pub(crate) fn paid(demands: &[&UnmetDemand]) -> u64 {
    demands.iter().fold(0, |paid, demand| paid.saturating_add(demand.paid))
}

/// `settled` is when the newest rollup was first seen to be built.
pub(crate) fn dearest_groups(
    all: &[(DemandKey, UnmetDemand)],
    may_lead: impl Fn(&UnmetDemand) -> bool,
    settled: Instant,
) -> Vec<DemandGroup<'_>> {
    let is_met = |demand: &UnmetDemand| {
        let usual_gap = (demand.last_seen - demand.first_seen).div_f64(demand.queries as f64);
        demand.last_seen <= settled && demand.last_seen.elapsed() > usual_gap.mul_f64(SILENT_GAPS)
    };
    let unmet = all.iter().filter(|(_, demand)| !is_met(demand)).collect_vec();
    let groups = unmet.iter().filter(|(_, demand)| may_lead(demand)).map(|(key, leader)| {
        let served = unmet.iter().filter(|(other, it)| other.0 == key.0 && leader.wanted.has_keys_of(&it.wanted));
        let served = served.map(|(_, demand)| demand).collect_vec();
        (paid(&served), (key, leader, served))
    });
    let groups = groups.sorted_by_key(|&(paid, _)| std::cmp::Reverse(paid)).collect_vec();
    let earns_its_keys = |(paid, (key, leader, served)): &&(u64, DemandGroup)| {
        let mut nearly_as_dear = groups.iter().take_while(|(other, _)| *other > paid - paid / MIN_OWN_DIVISOR);
        !nearly_as_dear.any(|(_, (other_key, other, fewer))| {
            other_key.0 == key.0 && fewer.len() < served.len() && leader.wanted.has_keys_of(&other.wanted)
        })
    };
    groups.iter().filter(earns_its_keys).take(MAX_WEIGHED_PER_ROUND).map(|(_, group)| group.clone()).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use silt_core::TableId;
    use silt_matching::{Expense, WantedRollup};
    use tokio::time::sleep;

    use super::*;
    use crate::demand::Demands;

    /// Each query costs one row.
    fn ask(demands: &Demands, by_time: bool, queries: usize) {
        let mut wanted = WantedRollup::default();
        wanted.time = by_time.then(|| ("at".into(), 0));
        for _ in 0..queries {
            let (for_its_values, used_rollups, edges, cuts, since) = Default::default();
            let wanted = wanted.clone().into();
            demands.record(
                TableId(1),
                Expense { wanted, for_its_values, rows: 1, paid: 1, used_rollups, edges, cuts, since },
            );
        }
    }

    /// Whether each group's leader is by time, and what the group has paid.
    fn groups(demands: &Demands, settled: Instant) -> Vec<(bool, u64)> {
        let all = demands.0.lock().clone().into_iter().collect_vec();
        let groups = dearest_groups(&all, |_| true, settled);
        groups.iter().map(|(_, leader, served)| (leader.wanted.time.is_some(), paid(served))).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_rare_demand_neither_leads_a_crowd_nor_lives_off_one_that_has_been_met() {
        let demands = Demands::default();
        let began = Instant::now();
        sleep(Duration::from_secs(1)).await;
        ask(&demands, false, 1000);
        ask(&demands, true, 3);
        assert_eq!(groups(&demands, began), [(false, 1000)]);
        ask(&demands, true, 200);
        assert_eq!(groups(&demands, began), [(true, 1203), (false, 1000)]);

        let settled = Instant::now();
        sleep(Duration::from_secs(1)).await;
        ask(&demands, true, 1);
        assert_eq!(groups(&demands, settled), [(true, 204)]);
    }
}
