//! Hedging: work that is late is run again on other nodes while the first try goes on, so that no one worker sets a
//! query's wait.
//!
//! Two things are hedged. One is an assignment of a [gather](super::gather), which is run again on its worker's
//! *standby*: the other nodes that hold the same blocks. The other is a whole [attempt](super::attempt) at a query,
//! because a stage cannot be run again by itself. Either way the *hedge* reads the same rows at the same snapshot as the
//! *primary*, so it does not matter which of them answers, as long as only one does.
//!
//! - [`race`] decides whose rows are used. It is the only part that an answer depends on.
//! - [`lateness`] says when an assignment is late, from what the query's other assignments took.
//! - [`health`] remembers which workers are silent, slow or lost, and [`probes`] asks them.
//! - [`budget`] bounds the work that is done twice.

mod budget;
mod health;
mod lateness;
pub(super) mod probes;
mod race;

use std::time::Duration;

pub(super) use self::budget::HedgeBudget;
pub(super) use self::health::{QUIET, WorkerCondition};
pub(super) use self::lateness::{Pace, Timeliness};
pub(super) use self::probes::FailureDetector;
pub(super) use self::race::{AfterFailure, Race, Racer};

const SHORTEST_CHECK_INTERVAL: Duration = Duration::from_millis(10);
const LONGEST_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Waits until it is time to look again at work that has run for `elapsed`. Long work is looked at less often, since a
/// short delay means little to it.
pub(super) async fn next_check(elapsed: Duration) {
    tokio::time::sleep((elapsed / 16).clamp(SHORTEST_CHECK_INTERVAL, LONGEST_CHECK_INTERVAL)).await;
}

/// Waits for a few milliseconds at random. Under `silt.hedge = always` this lets either racer win.
pub(super) async fn random_handicap(random: &silt_host::Random) {
    tokio::time::sleep(Duration::from_millis(random.next_u64() % 6)).await;
}
