//! What this node's queries have paid for want of each rollup, in rows scanned.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::TableId;
use silt_matching::{BUCKET_UNITS, Expense, WantedRollup};
use tokio::time::Instant;

const MAX_DEMANDS: usize = 1024;
/// A demand that was declined is weighed again once it has paid this many times as much.
const REWEIGHED_GROWTH: u64 = 4;
/// A demand is counted afresh after this long, so that its rate is a recent one.
const MAX_AGE: Duration = Duration::from_secs(4 * 3600);

/// A table, and the hash of what is wanted of it.
pub(crate) type DemandKey = (TableId, u64);

#[derive(Clone)]
pub(crate) struct UnmetDemand {
    pub wanted: Arc<WantedRollup>,
    /// A smaller rollup that would do, while all the queries have had the same values.
    pub for_its_values: Option<Arc<WantedRollup>>,
    pub queries: u64,
    /// What their edges would have cost, with each unit of bucket.
    pub edges: [u64; BUCKET_UNITS.len()],
    /// What the bins that their ranges cut would have cost.
    pub cuts: u64,
    /// Where the earliest of their windows began.
    pub since: Option<i64>,
    /// The rows in their windows, and what they cost, each added up.
    pub rows: u64,
    pub paid: u64,
    pub used_rollups: bool,
    pub first_seen: Instant,
    pub last_seen: Instant,
    /// Until when it has been found not to be worth a rollup, and what it had paid by then.
    pub declined: Option<(Instant, u64)>,
}

impl UnmetDemand {
    pub fn decline(&mut self, pause: Duration) {
        self.declined = Some((Instant::now() + pause, self.paid));
    }

    /// A demand may grow suddenly, as when a fleet that it swamps has been relieved of another.
    pub fn is_declined(&self) -> bool {
        self.declined.is_some_and(|(until, paid)| self.last_seen <= until && self.paid / REWEIGHED_GROWTH < paid)
    }
}

#[derive(Default)]
pub struct Demands(pub(crate) Mutex<BTreeMap<DemandKey, UnmetDemand>>);

impl Demands {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    pub fn record(&self, table: TableId, expense: Expense) {
        let Expense { wanted, for_its_values, rows, paid, used_rollups, edges, cuts, since } = expense;
        let key = (table, BuildHasherDefault::<DefaultHasher>::new().hash_one(&wanted));
        let now = Instant::now();
        let for_its_values = for_its_values.map(Arc::new);
        let new = UnmetDemand {
            wanted,
            queries: 0,
            for_its_values: for_its_values.clone(),
            edges: Default::default(),
            cuts: 0,
            since,
            rows: 0,
            paid: 0,
            used_rollups,
            first_seen: now,
            last_seen: now,
            declined: None,
        };
        let mut demands = self.0.lock();
        if demands.len() >= MAX_DEMANDS
            && !demands.contains_key(&key)
            && let Some((&stalest, _)) = demands.iter().min_by_key(|(_, demand)| (demand.queries > 1, demand.last_seen))
        {
            demands.remove(&stalest);
        }
        let demand = demands.entry(key).or_insert_with(|| new.clone());
        if demand.used_rollups != used_rollups || now - demand.first_seen > MAX_AGE {
            *demand = new;
        }
        demand.queries += 1;
        demand.edges.iter_mut().zip(edges).for_each(|(all, own)| *all = all.saturating_add(own));
        if demand.for_its_values != for_its_values {
            demand.for_its_values = None;
        }
        demand.cuts = demand.cuts.saturating_add(cuts);
        demand.since = demand.since.min(since);
        demand.rows = demand.rows.saturating_add(rows);
        demand.paid = demand.paid.saturating_add(paid);
        demand.last_seen = now;
    }
}

/// The share of a count of queries that is left after one standard deviation. Every node weighs every demand again and again, so some
/// would otherwise earn a rollup by luck.
pub(crate) fn share_beyond_luck(queries: u64) -> f64 {
    1.0 - 1.0 / (queries.max(2) as f64).sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_declined_demand_is_weighed_again_once_it_has_grown() {
        let demands = Demands::default();
        let is_declined_after = |paid| {
            let (wanted, for_its_values, used_rollups, edges, cuts, since) = Default::default();
            demands.record(
                TableId(1),
                Expense { wanted, for_its_values, rows: paid, paid, used_rollups, edges, cuts, since },
            );
            demands.0.lock().values().all(UnmetDemand::is_declined)
        };
        assert!(!is_declined_after(1000));
        demands.0.lock().values_mut().for_each(|demand| demand.decline(Duration::from_secs(600)));
        assert!(is_declined_after(1000));
        assert!(!is_declined_after(5000));
    }

    #[test]
    fn a_few_queries_count_for_less_than_half_and_many_nearly_in_full() {
        assert!(share_beyond_luck(1) > 0.0 && share_beyond_luck(3) < 0.5 && share_beyond_luck(1000) > 0.95);
    }
}
