//! What this node's queries have paid for want of each rollup, and what those that there are have saved them, in rows scanned.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::TableId;
use silt_matching::{BUCKET_UNITS, ChosenPieces, Expense, WantedRollup};
use tokio::time::Instant;

const MAX_DEMANDS: usize = 1024;
/// For the expressions of all of them. An ordinary demand takes a few kilobytes.
const MAX_BYTES: usize = 16 << 20;
/// A larger demand is not recorded, since it would push out many others.
const MAX_DEMAND_BYTES: usize = MAX_BYTES / 8;
/// A demand is counted afresh after this long, so that its rate is a recent one.
const MAX_AGE: Duration = Duration::from_secs(4 * 3600);

/// A table, and the hash of what is wanted of it.
pub(crate) type DemandKey = (TableId, u64);

#[derive(Clone)]
pub(crate) struct UnmetDemand {
    pub wanted: Arc<WantedRollup>,
    /// A smaller rollup that would do, while all the queries have had the same values.
    pub for_its_values: Option<Arc<WantedRollup>>,
    /// What those two took when it was first seen.
    pub size_bytes: usize,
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
    /// It was found not to be worth a rollup, and is weighed again if it comes after this.
    pub declined_until: Option<Instant>,
}

impl UnmetDemand {
    /// Whether it has come this often, and over this long. A query that is refused and sent again comes often, but not for long.
    pub fn has_recurred(&self, queries: u64, period: Duration) -> bool {
        self.queries >= queries && self.last_seen - self.first_seen >= period
    }
}

#[derive(Default)]
pub struct Demands {
    pub(crate) unmet: Mutex<BTreeMap<DemandKey, UnmetDemand>>,
    /// What each of Silt's own rollups has saved since the advisor last looked, by its name.
    pub(crate) saved: Mutex<BTreeMap<Arc<str>, u64>>,
}

impl Demands {
    pub fn is_empty(&self) -> bool {
        self.unmet.lock().is_empty()
    }

    /// Notes that a query has been answered from these pieces. If it needed several rollups, each has saved it all.
    pub fn record_use(&self, choice: &ChosenPieces) {
        for name in choice.automatic_rollups().sorted().dedup() {
            let mut saved = self.saved.lock();
            let saved = saved.entry(Arc::clone(name)).or_default();
            *saved = saved.saturating_add(choice.saved);
        }
    }

    pub fn record(&self, table: TableId, expense: Expense) {
        let Expense { wanted, for_its_values, rows, paid, used_rollups, edges, cuts, since } = expense;
        let for_its_values = for_its_values.filter(|narrow| narrow.size_bytes() <= MAX_DEMAND_BYTES);
        let size_bytes = wanted.size_bytes() + for_its_values.as_ref().map_or(0, WantedRollup::size_bytes);
        if size_bytes > MAX_DEMAND_BYTES {
            return;
        }
        let key = (table, BuildHasherDefault::<DefaultHasher>::new().hash_one(&wanted));
        let now = Instant::now();
        let for_its_values = for_its_values.map(Arc::new);
        let new = UnmetDemand {
            wanted,
            size_bytes,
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
            declined_until: None,
        };
        let mut demands = self.unmet.lock();
        let is_outdated = |old: &UnmetDemand| old.used_rollups != used_rollups || now - old.first_seen > MAX_AGE;
        if demands.get(&key).is_none_or(is_outdated) {
            demands.remove(&key);
            make_room(&mut demands, size_bytes);
        }
        let demand = demands.entry(key).or_insert(new);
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

/// Forgets the stalest demands, first those of only one query, until one more of this size fits.
fn make_room(demands: &mut BTreeMap<DemandKey, UnmetDemand>, size_bytes: usize) {
    let mut bytes = size_bytes + demands.values().map(|demand| demand.size_bytes).sum::<usize>();
    while (demands.len() >= MAX_DEMANDS || bytes > MAX_BYTES)
        && let Some((&stalest, _)) = demands.iter().min_by_key(|(_, demand)| (demand.queries > 1, demand.last_seen))
    {
        bytes -= demands.remove(&stalest).map_or(0, |demand| demand.size_bytes);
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

    #[test]
    fn a_few_queries_count_for_less_than_half_and_many_nearly_in_full() {
        assert!(share_beyond_luck(1) > 0.0 && share_beyond_luck(3) < 0.5 && share_beyond_luck(1000) > 0.95);
    }
}
