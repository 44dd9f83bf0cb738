//! Bounds how often a node calls the delta for the tails that its queries lack.
//!
//! Under a stream, nearly every task lacks a few rows and tombstones. One call for each would make the delta's work follow the
//! queries times the size of a replica group, and the delta does not grow with the fleet. So the fleet has a budget of calls, of which
//! each node has an equal share. Within its share a task calls at once. Past it, tasks wait for the node's next turn, and that **round**
//! extends all of their values in one call, as [following](super::following) does:
//!
//! ```text
//! turns      ▼                        ▼                        ▼
//! tasks      A calls   B    C    D    one call for B to D   E  one call for E
//! ```
//!
//! A task then fetches for itself whatever it still lacks. So a round that fails costs only time, and no answer depends on any of this.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::{ColumnId, Lsn, PartId};
use silt_host::{Flight, WeakFlight};
use tokio::time::{Instant, sleep_until, timeout};

use super::parts::Part;

/// A node that has been quiet may make this many calls at once, as for the tiles of a dashboard.
const BURST_CALLS: u32 = 16;
/// A round mixes tables, so one that is far behind with its writes must not hold up the readers of the others for long.
const ROUND_TIMEOUT: Duration = Duration::from_millis(250);

/// The values that a round is to extend, and the latest snapshot that needs any.
pub(super) struct RoundWants {
    pub at: Lsn,
    pub values: BTreeMap<(PartId, Option<ColumnId>), Arc<Part>>,
}

impl Default for RoundWants {
    fn default() -> Self {
        Self { at: Lsn::ZERO, values: BTreeMap::new() }
    }
}

#[derive(Default)]
pub(super) struct CallBudget {
    turns: Mutex<CallTurns>,
    /// Two rounds at once would fetch the same bytes.
    running_round: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct CallTurns {
    next_turn: Option<Instant>,
    /// The round that has not begun yet.
    next_round: Option<(WeakFlight<()>, RoundWants)>,
}

impl CallTurns {
    /// When the next call may be made, if turns are `interval` apart.
    fn next(&self, interval: Duration) -> Instant {
        let now = Instant::now();
        let earliest = now.checked_sub(interval * (BURST_CALLS - 1)).unwrap_or(now);
        self.next_turn.map_or(earliest, |turn| turn.max(earliest))
    }
}

impl CallBudget {
    /// Takes a turn for a call that no query is waiting for, if that leaves them half of a burst.
    pub fn take_spare_turn(&self, interval: Duration) -> bool {
        let mut turns = self.turns.lock();
        let turn = turns.next(interval);
        let is_spare = turn + interval * (BURST_CALLS / 2) <= Instant::now();
        if is_spare {
            turns.next_turn = Some(turn + interval);
        }
        is_spare
    }

    /// Returns `None` if the caller may call at once. Otherwise it has added its wants to a round, which it should wait for.
    pub fn turn_or_round<F: Future<Output = ()> + Send>(
        self: &Arc<Self>,
        interval: Duration,
        add_wants: impl FnOnce(&mut RoundWants),
        fetch: impl FnOnce(RoundWants) -> F + Send + 'static,
    ) -> Option<Flight<()>> {
        let mut turns = self.turns.lock();
        if let Some((round, wants)) = &mut turns.next_round
            && let Some(round) = round.upgrade()
        {
            add_wants(wants);
            return Some(round);
        }
        let (turn, now) = (turns.next(interval), Instant::now());
        // A round whose tasks were cancelled has used no turn.
        if turn <= now {
            turns.next_turn = Some(turn + interval);
            return None;
        }
        let this = self.clone();
        let round = Flight::new(async move {
            sleep_until(turn).await;
            let _running = this.running_round.lock().await;
            let begun = {
                let mut turns = this.turns.lock();
                turns.next_turn = Some(turns.next(interval) + interval);
                turns.next_round.take()
            };
            if let Some((_, wants)) = begun {
                timeout(ROUND_TIMEOUT, fetch(wants)).await.ok();
            }
            Ok(())
        });
        add_wants(&mut turns.next_round.insert((round.downgrade(), RoundWants::default())).1);
        Some(round)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(40);
    const CALL_TIME: Duration = Duration::from_millis(2);

    /// Tasks come evenly for ten seconds, each with a later snapshot. Returns how many calls they made, and the longest wait.
    async fn calls_for(tasks: u32) -> (u64, Duration) {
        let budget = Arc::new(CallBudget::default());
        let (calls, fetched_through) = (Arc::new(AtomicU64::new(0)), Arc::new(AtomicU64::new(0)));
        let task = async |number: u32| {
            sleep(Duration::from_secs(10) * number / tasks).await;
            let (began, at, calls, through) =
                (Instant::now(), Lsn(number.into()), calls.clone(), fetched_through.clone());
            let fetch = async move |wants: RoundWants| {
                calls.fetch_add(1, Relaxed);
                sleep(CALL_TIME).await;
                through.fetch_max(wants.at.0, Relaxed);
            };
            match budget.turn_or_round(INTERVAL, |wants| wants.at = wants.at.max(at), fetch.clone()) {
                Some(round) => round.wait().await.unwrap(),
                None => fetch(RoundWants { at, ..<_>::default() }).await,
            }
            assert!(fetched_through.load(Relaxed) >= at.0);
            began.elapsed()
        };
        let waits = join_all((1..=tasks).map(task)).await;
        (calls.load(Relaxed), waits.into_iter().max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn within_its_share_no_task_waits_and_past_it_the_calls_stop_growing() {
        assert_eq!(calls_for(200).await, (200, CALL_TIME));
        for tasks in [500, 5000] {
            let (calls, longest) = calls_for(tasks).await;
            assert!((240..=251 + u64::from(BURST_CALLS)).contains(&calls), "{calls}");
            assert!(longest <= INTERVAL + 2 * CALL_TIME, "{longest:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn following_leaves_turns_for_queries_and_a_round_that_hangs_is_given_up() {
        let budget = Arc::new(CallBudget::default());
        while budget.take_spare_turn(INTERVAL) {}
        let ask = || budget.turn_or_round(INTERVAL, |_| {}, |_| std::future::pending());
        assert!((0..BURST_CALLS / 2).all(|_| ask().is_none()));
        let began = Instant::now();
        ask().unwrap().wait().await.unwrap();
        assert_eq!(began.elapsed(), INTERVAL + ROUND_TIMEOUT);
    }
}
