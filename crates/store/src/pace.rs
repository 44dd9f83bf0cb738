//! How many requests may be in flight, and when one has taken long enough to be sent again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// Requests that were in flight together are refused together, and count as one signal.
const SHRINK_INTERVAL: Duration = Duration::from_millis(100);
const SUCCESSES_PER_SLOT: u32 = 16;

/// A bound on requests in flight, first come first served. It halves when the store throttles, and creeps back.
pub(crate) struct Window {
    free: Semaphore,
    max: usize,
    state: Mutex<WindowState>,
}

struct WindowState {
    size: usize,
    /// Slots that are in use but no longer exist. They are not handed on.
    owed: usize,
    successes: u32,
    shrunk_at: Option<Instant>,
}

pub(crate) struct Slot<'a> {
    window: &'a Window,
    permit: Option<SemaphorePermit<'a>>,
}

impl Window {
    pub fn new(max: usize) -> Self {
        let max = max.max(1);
        let state = WindowState { size: max, owed: 0, successes: 0, shrunk_at: None };
        Self { free: Semaphore::new(max), max, state: Mutex::new(state) }
    }

    pub async fn enter(&self) -> Slot<'_> {
        Slot { window: self, permit: self.free.acquire().await.ok() }
    }

    pub fn throttled(&self) {
        let mut state = self.state.lock();
        if state.shrunk_at.is_some_and(|at| at.elapsed() < SHRINK_INTERVAL) {
            return;
        }
        let lost = state.size - (state.size / 2).max(self.max.div_ceil(64));
        state.size -= lost;
        state.owed += lost - self.free.forget_permits(lost);
        state.shrunk_at = Some(Instant::now());
    }

    pub fn succeeded(&self) {
        let mut state = self.state.lock();
        state.successes = (state.successes + 1) % SUCCESSES_PER_SLOT;
        if state.successes == 0 && state.size < self.max {
            state.size += 1;
            self.free.add_permits(1);
        }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        if let Some(permit) = self.permit.take_if(|_| state.owed > 0) {
            state.owed -= 1;
            permit.forget();
        }
    }
}

const SAMPLES: usize = 200;
const FEWEST_SAMPLES: usize = 10;
/// Below this, a request is more likely waiting for a core than for the store.
const SOONEST_HEDGE: Duration = Duration::from_millis(20);
/// Savings are capped, so that a store that slows down all at once is not sent everything twice.
const MOST_SAVED_HEDGES: u32 = 20;

/// Requests whose times can be compared: of one kind, and within a factor of two in size.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Class(&'static str, u32);

impl Class {
    pub fn of(kind: &'static str, size_bytes: u64) -> Self {
        Self(kind, (size_bytes >> 18).checked_ilog2().unwrap_or(0))
    }

    fn first_guess(self) -> Duration {
        Duration::from_millis(200 + (20 << self.1.min(16)))
    }
}

/// A request is slow when it has taken longer than 19 in 20 of the last of its class.
pub(crate) struct Hedging {
    recent: BTreeMap<Class, VecDeque<Duration>>,
    /// In hundredths of a hedge. Every success earns `percent`.
    credit: u32,
    percent: u32,
}

impl Hedging {
    pub fn new(percent: u32) -> Self {
        Self { recent: BTreeMap::new(), credit: if percent == 0 { 0 } else { MOST_SAVED_HEDGES * 100 }, percent }
    }

    pub fn slow_after(&self, class: Class) -> Duration {
        let Some(recent) = self.recent.get(&class).filter(|recent| recent.len() >= FEWEST_SAMPLES) else {
            return class.first_guess();
        };
        let mut times = Vec::from_iter(recent.iter().copied());
        SOONEST_HEDGE.max(*times.select_nth_unstable((recent.len() - 1) * 19 / 20).1)
    }

    /// `took` runs from the first attempt, so that requests saved by a hedge still count as slow.
    pub fn record(&mut self, class: Class, took: Duration) {
        let recent = self.recent.entry(class).or_default();
        if recent.len() == SAMPLES {
            recent.pop_front();
        }
        recent.push_back(took);
        self.credit = (self.credit + self.percent).min(MOST_SAVED_HEDGES * 100);
    }

    pub fn spend(&mut self) -> bool {
        self.credit.checked_sub(100).map(|left| self.credit = left).is_some()
    }

    /// A store that is throttling needs fewer requests, not more.
    pub fn throttled(&mut self) {
        self.credit = 0;
    }
}
