//! Spaces out the requests of cache warming, so that many nodes together stay near the rate that the store allows.
//!
//! A limit on requests in flight cannot do that. One request in flight is still twenty a second, and forty nodes then
//! ask for five times what a store of 160 a second will give. Their retries take every free slot, and queries are
//! refused as often as they are. So warming has a rate of its own, which each node finds much as TCP does. It rises
//! quickly until the store first throttles. After that it halves whenever the store throttles any of the node's
//! requests, and rises by about a tenth each second, or faster once several seconds have passed without throttling.
//!
//! A throttled store serves whoever asks most often, and queries that lack their blocks ask without end. Giving way to those would
//! starve the loading that cures them. So a loader that throttling holds at its lowest rates *insists* for a while: it asks
//! at a fixed rate, whatever the store says. The nodes of a pool divide that rate, so together they cannot swamp the store.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A wave of nodes starts together, and each hears of the store's limit only by being refused. So they start slowly.
const FIRST_RATE: f64 = 2.0;
const LOWEST_RATE: f64 = 0.5;
/// The rate rises only while it holds the lanes back, so it is their number that bounds a small node.
const HIGHEST_RATE: f64 = 4000.0;
/// A sleep may end this much late, which must not lower the rate.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// Requests that were in flight together are refused together, and count as one signal.
const SHRINK_INTERVAL: Duration = Duration::from_millis(200);
/// The rate rises slowly for this long after the store has throttled, and then ever faster. Otherwise one refusal at the very
/// start, when the rate is low, would hold the node far below the store's limit for twenty seconds.
const CAUTIOUS_FOR: Duration = Duration::from_secs(4);
/// After this long without a request, or without throttling, what was learnt of the store is out of date.
const FORGET_AFTER: Duration = Duration::from_secs(20);
/// A loader insists once throttling has kept it from passing its first rate for this long. It is not the one that asks too much.
const PATIENCE: Duration = Duration::from_secs(5);
/// After this long it gives way again, to see whether the queries have calmed down.
const INSISTS_FOR: Duration = Duration::from_secs(10);
/// The requests a second of all the nodes of a pool, if all insist.
const INSISTING_RATE: f64 = 200.0;

pub(crate) struct Pacer {
    /// Held by the request that goes next, so that the others follow in order.
    turn: tokio::sync::Mutex<()>,
    state: Mutex<PacerState>,
}

struct PacerState {
    per_second: f64,
    sent_at: Option<Instant>,
    throttled_at: Option<Instant>,
    nodes: usize,
    /// Since when throttling has kept its rate down.
    held_since: Option<Instant>,
    began_insisting: Option<Instant>,
}

impl Pacer {
    pub fn new() -> Self {
        let (sent_at, throttled_at, held_since, began_insisting) = Default::default();
        let state = PacerState { per_second: FIRST_RATE, sent_at, throttled_at, nodes: 1, held_since, began_insisting };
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
        let is_on_time = |due: &Instant| due.elapsed() <= TIMER_SLACK;
        self.state.lock().sent_at = Some(due.filter(is_on_time).unwrap_or_else(Instant::now));
    }

    /// Says how many nodes may be loading, with this one.
    pub fn set_nodes(&self, nodes: usize) {
        self.state.lock().nodes = nodes.max(1);
    }

    pub fn is_insisting(&self) -> bool {
        self.state.lock().is_insisting()
    }

    pub fn was_lately_throttled(&self) -> bool {
        is_within(self.state.lock().throttled_at, FORGET_AFTER)
    }

    /// The store has throttled any request of this node.
    pub fn throttled(&self) {
        let mut state = self.state.lock();
        if !is_within(state.throttled_at, SHRINK_INTERVAL) {
            state.insist_if_starved();
            state.per_second = LOWEST_RATE.max(state.per_second / 2.0);
            state.throttled_at = Some(Instant::now());
        }
    }
}

impl PacerState {
    fn is_insisting(&self) -> bool {
        is_within(self.began_insisting, INSISTS_FOR)
    }

    fn insist_if_starved(&mut self) {
        let is_held = self.per_second <= FIRST_RATE && is_within(self.throttled_at, PATIENCE);
        if !is_held || !is_within(self.sent_at, FORGET_AFTER) || self.is_insisting() {
            self.held_since = None;
        } else if self.held_since.get_or_insert_with(Instant::now).elapsed() >= PATIENCE {
            self.began_insisting = Some(Instant::now());
        }
    }

    fn next_due(&mut self) -> Option<Instant> {
        if !is_within(self.sent_at, FORGET_AFTER) && !is_within(self.throttled_at, FORGET_AFTER) {
            self.per_second = FIRST_RATE;
        }
        let least_rate = if self.is_insisting() { INSISTING_RATE / self.nodes as f64 } else { 0.0 };
        Some(self.sent_at? + Duration::from_secs_f64(1.0 / self.per_second.max(least_rate)))
    }

    /// This is called once for each request, so a constant step grows the rate by a constant factor each second. The
    /// second term is a constant step each second, which brings slow nodes level with fast ones.
    fn speed_up(&mut self) {
        if self.is_insisting() {
            return;
        }
        let quiet = self.throttled_at.map_or(f64::INFINITY, |at| at.elapsed().div_duration_f64(CAUTIOUS_FOR));
        let step = (0.1 * quiet.max(1.0).powi(2) + 0.2 / self.per_second).min(1.0);
        self.per_second = HIGHEST_RATE.min(self.per_second + step);
    }
}

fn is_within(event: Option<Instant>, period: Duration) -> bool {
    event.is_some_and(|at| at.elapsed() < period)
}
