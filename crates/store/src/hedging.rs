//! Decides when a request is slow enough to hedge, which means sending it again while the first attempt still runs.
//!
//! The threshold is the 95th percentile of recent similar requests. Hedges are paid for from a token bucket that
//! successes fill, so they add only a bounded fraction to the load.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const SAMPLES: usize = 200;
const FEWEST_SAMPLES: usize = 10;
/// Below this, a request is more likely waiting for a core than for the store.
const SOONEST_HEDGE: Duration = Duration::from_millis(20);
/// Savings are capped, so that a store that slows down all at once is not sent everything twice.
const MOST_SAVED_HEDGES: u32 = 20;

/// Requests whose times can be compared: of one kind, and within a factor of two in size.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LatencyClass(&'static str, u32);

impl LatencyClass {
    pub fn of(kind: &'static str, size_bytes: u64) -> Self {
        Self(kind, (size_bytes >> 18).checked_ilog2().unwrap_or(0))
    }

    fn first_guess(self) -> Duration {
        Duration::from_millis(200 + (20 << self.1.min(16)))
    }
}

/// A request is slow when it has taken longer than 19 in 20 of the last of its class.
pub(crate) struct Hedging {
    recent: BTreeMap<LatencyClass, VecDeque<Duration>>,
    /// The hedges that may be sent, in hundredths of a hedge. Every success adds `percent`.
    credit: u32,
    percent: u32,
}

impl Hedging {
    pub fn new(percent: u32) -> Self {
        Self { recent: BTreeMap::new(), credit: if percent == 0 { 0 } else { MOST_SAVED_HEDGES * 100 }, percent }
    }

    pub fn slow_after(&self, class: LatencyClass) -> Duration {
        let Some(recent) = self.recent.get(&class).filter(|recent| recent.len() >= FEWEST_SAMPLES) else {
            return class.first_guess();
        };
        let mut times = Vec::from_iter(recent.iter().copied());
        SOONEST_HEDGE.max(*times.select_nth_unstable((recent.len() - 1) * 19 / 20).1)
    }

    /// `took` runs from the first attempt, so that requests saved by a hedge still count as slow.
    pub fn record(&mut self, class: LatencyClass, took: Duration) {
        let recent = self.recent.entry(class).or_default();
        if recent.len() == SAMPLES {
            recent.pop_front();
        }
        recent.push_back(took);
        self.credit = (self.credit + self.percent).min(MOST_SAVED_HEDGES * 100);
    }

    /// Takes the credit for one hedge, and returns whether there was enough.
    pub fn spend(&mut self) -> bool {
        let Some(left) = self.credit.checked_sub(100) else { return false };
        self.credit = left;
        true
    }

    /// A store that is throttling needs fewer requests, not more.
    pub fn throttled(&mut self) {
        self.credit = 0;
    }
}
