//! How fast each tablet has been changing over the last minute or so, for balancing the delta nodes.
//!
//! The loop that plans jobs notes the changes that it sees, and the one that places tablets reads the rates. A new
//! scheduler starts from nothing, so its rates are at first too low, but all by the same factor.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::TabletId;
use tokio::time::Instant;

/// A change counts for 1/e as much after this long.
const DECAY_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Traffic(Mutex<BTreeMap<TabletId, DecayingCount>>);

struct DecayingCount {
    count: f64,
    at: Instant,
}

impl DecayingCount {
    fn now(&self) -> f64 {
        self.count * (-self.at.elapsed().div_duration_f64(DECAY_TIME)).exp()
    }
}

impl Traffic {
    pub fn note(&self, tablet: TabletId, changes: u64) {
        let mut counts = self.0.lock();
        let count = counts.get(&tablet).map_or(0.0, DecayingCount::now) + changes as f64;
        counts.insert(tablet, DecayingCount { count, at: Instant::now() });
    }

    /// It forgets the tablets that have long been quiet or gone.
    pub fn changes_per_second(&self) -> BTreeMap<TabletId, f64> {
        let mut counts = self.0.lock();
        counts.retain(|_, count| count.now() >= 0.5);
        counts.iter().map(|(&tablet, count)| (tablet, count.now() / DECAY_TIME.as_secs_f64())).collect()
    }
}
