//! Spaces out the requests of cache warming, so that many nodes together stay near the rate that the store allows.
//!
//! A limit on requests in flight cannot do that. One request in flight is still twenty a second, and forty nodes then
//! ask for five times what a store of 160 a second will give. Their retries take every free slot, and queries are
//! refused as often as they are. So warming has a rate of its own, which each node finds much as TCP does. It rises
//! quickly until the store first throttles. After that it halves whenever the store throttles any of the node's
//! requests, and rises by about a tenth each second, or faster once several seconds have passed without throttling.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A wave of nodes starts together, and each hears of the store's limit only by being refused. So they start slowly.
const FIRST_RATE: f64 = 2.0;
const LOWEST_RATE: f64 = 0.5;
const HIGHEST_RATE: f64 = 500.0;
/// Requests that were in flight together are refused together, and count as one signal.
const SHRINK_INTERVAL: Duration = Duration::from_millis(200);
/// The rate rises slowly for this long after the store has throttled, and then ever faster. Otherwise one refusal at the very
/// start, when the rate is low, would hold the node far below the store's limit for twenty seconds.
const CAUTIOUS_FOR: Duration = Duration::from_secs(4);
/// After this long without a request, or without throttling, what was learnt of the store is out of date.
const FORGET_AFTER: Duration = Duration::from_secs(20);

pub(crate) struct Pacer {
    /// Held by the request that goes next, so that the others follow in order.
    turn: tokio::sync::Mutex<()>,
    state: Mutex<PacerState>,
}

struct PacerState {
    per_second: f64,
    sent_at: Option<Instant>,
    throttled_at: Option<Instant>,
}

impl Pacer {
    pub fn new() -> Self {
        let state = PacerState { per_second: FIRST_RATE, sent_at: None, throttled_at: None };
        Self { turn: tokio::sync::Mutex::default(), state: Mutex::new(state) }
    }

    /// Returns when one more request may be sent.
    pub async fn wait_for_turn(&self) {
        let _turn = self.turn.lock().await;
        let due = self.state.lock().next_due();
        // The rate rises only while it is what holds requests back. Otherwise a trickle would earn a burst.
        if let Some(due) = due.filter(|due| *due > Instant::now()) {
            sleep_until(due).await;
            self.state.lock().speed_up();
        }
        self.state.lock().sent_at = Some(Instant::now());
    }

    pub fn was_throttled_lately(&self) -> bool {
        is_within(self.state.lock().throttled_at, FORGET_AFTER)
    }

    pub fn throttled(&self) {
        let mut state = self.state.lock();
        if !is_within(state.throttled_at, SHRINK_INTERVAL) {
            state.per_second = LOWEST_RATE.max(state.per_second / 2.0);
            state.throttled_at = Some(Instant::now());
        }
    }
}

impl PacerState {
    fn next_due(&mut self) -> Option<Instant> {
        if !is_within(self.sent_at, FORGET_AFTER) && !is_within(self.throttled_at, FORGET_AFTER) {
            self.per_second = FIRST_RATE;
        }
        Some(self.sent_at? + Duration::from_secs_f64(1.0 / self.per_second))
    }

    /// This is called once for each request, so a constant step grows the rate by a constant factor each second. The
    /// second term is a constant step each second, which brings slow nodes level with fast ones.
    fn speed_up(&mut self) {
        let quiet = self.throttled_at.map_or(f64::INFINITY, |at| at.elapsed().div_duration_f64(CAUTIOUS_FOR));
        let step = (0.1 * quiet.max(1.0).powi(2) + 0.2 / self.per_second).min(1.0);
        self.per_second = HIGHEST_RATE.min(self.per_second + step);
    }
}

fn is_within(event: Option<Instant>, period: Duration) -> bool {
    event.is_some_and(|at| at.elapsed() < period)
}
