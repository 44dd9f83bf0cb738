//! An adaptive limit on the requests in flight, by additive increase and multiplicative decrease (AIMD).

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

/// Requests that were in flight together are refused together, and count as one signal.
const SHRINK_INTERVAL: Duration = Duration::from_millis(100);
const SUCCESSES_PER_PERMIT: u32 = 16;
/// The limit doubles for each such period in which the store has not throttled.
const DOUBLING_INTERVAL: Duration = Duration::from_secs(1);

/// A bound on requests in flight, first come first served. It halves when the store throttles, and grows by
/// one permit for every few successes. It also recovers with time alone, or a process that was throttled once would
/// meet its next burst of work, however much later, with the lowest limit.
pub(crate) struct ConcurrencyLimit {
    free: Semaphore,
    max: usize,
    state: Mutex<LimitState>,
}

struct LimitState {
    size: usize,
    /// How many permits in use exceed the limit, because it has shrunk. These are discarded when they are released.
    owed: usize,
    successes: u32,
    shrunk_at: Option<Instant>,
    /// How often the limit has doubled since it shrank.
    doublings: u32,
}

pub(crate) struct RequestPermit<'a> {
    limit: &'a ConcurrencyLimit,
    permit: Option<SemaphorePermit<'a>>,
}

impl ConcurrencyLimit {
    pub fn new(max: usize) -> Self {
        let max = max.max(1);
        let state = LimitState { size: max, owed: 0, successes: 0, shrunk_at: None, doublings: 0 };
        Self { free: Semaphore::new(max), max, state: Mutex::new(state) }
    }

    pub async fn acquire(&self) -> RequestPermit<'_> {
        self.recover(&mut self.state.lock());
        RequestPermit { limit: self, permit: self.free.acquire().await.ok() }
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
        state.doublings = 0;
    }

    pub fn succeeded(&self) {
        let mut state = self.state.lock();
        state.successes = (state.successes + 1) % SUCCESSES_PER_PERMIT;
        if state.successes == 0 {
            self.grow(&mut state, 1);
        }
        self.recover(&mut state);
    }

    fn recover(&self, state: &mut LimitState) {
        let Some(shrunk_at) = state.shrunk_at else { return };
        while state.size < self.max && shrunk_at.elapsed() >= DOUBLING_INTERVAL * (state.doublings + 1) {
            state.doublings += 1;
            self.grow(state, state.size);
        }
    }

    fn grow(&self, state: &mut LimitState, permits: usize) {
        let permits = permits.min(self.max - state.size);
        state.size += permits;
        self.free.add_permits(permits);
    }
}

impl Drop for RequestPermit<'_> {
    fn drop(&mut self) {
        let mut state = self.limit.state.lock();
        if let Some(permit) = self.permit.take_if(|_| state.owed > 0) {
            state.owed -= 1;
            permit.forget();
        }
    }
}
