//! Whether the reads of one rollup have paid for its upkeep, as one node sees it. Costs are in rows scanned.
//!
//! Every node can count the table's changes, but knows only its own reads. So a renewal of the lease is how a node tells the others that the
//! upkeep so far has been paid for. From each renewal on, a rollup has an **allowance** of upkeep, which is what building it again would cost:
//!
//! ```text
//! renewed                      half                        all of it
//!    |──────── not due ─────────|── a node whose reads have ──|── any node drops it
//!                                   saved as much renews it
//! ```
//!
//! It takes changed rows to use up an allowance, so time alone never does, however slow a node is.

use std::time::Duration;

use silt_core::UnixMillis;
use tokio::time::Instant;

/// This is about ten seconds of one core. Less is not worth the scans that it takes to learn a rollup again.
const MIN_ALLOWANCE: f64 = 4e9;
const DUE_SHARE: f64 = 0.5;
/// No round uses up more than this. So neither one large commit nor a node that was paused drops a rollup before its readers can renew it.
const MAX_SHARE_PER_ROUND: f64 = 0.25;
/// What reads have saved beyond the upkeep pays for at most this many more renewals, so that a rollup outlasts a pause of its readers.
const MAX_PREPAID_RENEWALS: f64 = 8.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UpkeepState {
    NotDue,
    Paid,
    Unpaid,
    Overdue,
}

/// What has happened since the last round, in the whole cluster as far as this node can tell.
#[derive(Clone, Copy)]
pub(crate) struct RoundCosts {
    pub upkeep: f64,
    pub saved: f64,
    /// What a build would cost now.
    pub build: f64,
}

pub(crate) struct RollupBalance {
    /// An allowance lasts at least this long.
    min_time: Duration,
    renewed: UnixMillis,
    /// The upkeep since then, and the share of the allowance that it has used up.
    upkeep: f64,
    used_share: f64,
    /// What reads have saved, less the upkeep from before `renewed`.
    credit: f64,
    counted_at: Instant,
    read_at: Instant,
}

impl RollupBalance {
    pub fn new(renewed: UnixMillis, min_time: Duration) -> Self {
        let now = Instant::now();
        Self { min_time, renewed, upkeep: 0.0, used_share: 0.0, credit: 0.0, counted_at: now, read_at: now }
    }

    /// `renewed` is that of the lease as it is now.
    pub fn add_round(&mut self, renewed: UnixMillis, costs: RoundCosts) {
        if self.renewed != renewed {
            self.credit = (self.credit - self.upkeep).min(MAX_PREPAID_RENEWALS * self.upkeep).max(0.0);
            self.renewed = renewed;
            self.upkeep = 0.0;
            self.used_share = 0.0;
        }
        let now = Instant::now();
        let max_share = (now - self.counted_at).div_duration_f64(self.min_time).min(MAX_SHARE_PER_ROUND);
        self.used_share += (costs.upkeep / costs.build.max(MIN_ALLOWANCE)).min(max_share);
        self.upkeep += costs.upkeep;
        self.credit += costs.saved;
        self.counted_at = now;
        if costs.saved > 0.0 {
            self.read_at = now;
        }
    }

    pub fn state(&self) -> UpkeepState {
        if self.used_share < DUE_SHARE {
            UpkeepState::NotDue
        } else if self.credit >= self.upkeep {
            UpkeepState::Paid
        } else if self.used_share < 1.0 {
            UpkeepState::Unpaid
        } else {
            UpkeepState::Overdue
        }
    }

    /// For how long no read on this node has saved anything.
    pub fn idle_time(&self) -> Duration {
        self.read_at.elapsed()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const ROUND: Duration = Duration::from_secs(5);
    const MIN_TIME: Duration = Duration::from_secs(120);
    const DAY: u64 = 24 * 3600;
    /// A table of a billion rows, of which 650,000 are born or die each second.
    const BUILD: f64 = 16e9;
    const BUSY: f64 = 650_000.0 * 550.0 * 5.0;

    /// After how many seconds a rollup is dropped, if within a day. One node reads it and another does not. Both functions
    /// give the costs of the round that ends at that second.
    async fn dropped_after(upkeep: impl Fn(u64) -> f64, saved: impl Fn(u64) -> f64) -> Option<u64> {
        let mut renewed = UnixMillis(0);
        let mut nodes = [false, true].map(|reads| (reads, RollupBalance::new(renewed, MIN_TIME)));
        for second in (1..=DAY / ROUND.as_secs()).map(|round| round * ROUND.as_secs()) {
            sleep(ROUND).await;
            for (reads, balance) in &mut nodes {
                let saved = if *reads { saved(second) } else { 0.0 };
                balance.add_round(renewed, RoundCosts { upkeep: upkeep(second), saved, build: BUILD });
                match balance.state() {
                    UpkeepState::Paid => renewed = UnixMillis(second * 1000),
                    UpkeepState::Overdue => return Some(second),
                    UpkeepState::NotDue | UpkeepState::Unpaid => {}
                }
            }
        }
        None
    }

    fn assert_near(dropped_after: Option<u64>, seconds: u64) {
        assert!(dropped_after.is_some_and(|it| it.abs_diff(seconds) <= seconds / 10), "{dropped_after:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_nobody_reads_goes_once_its_upkeep_has_cost_a_build() {
        assert_near(dropped_after(|_| BUSY, |_| 0.0).await, MIN_TIME.as_secs());
        assert_near(dropped_after(|_| BUILD / 100.0, |_| 0.0).await, 100 * ROUND.as_secs());
        assert_eq!(dropped_after(|_| 0.0, |_| 0.0).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_begins_after_the_last_read_counts_too() {
        let dropped = dropped_after(|at| if at > 3600 { BUSY } else { 0.0 }, |_| 0.0).await;
        assert_near(dropped.map(|at| at - 3600), MIN_TIME.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn one_that_is_read_stays_only_if_that_saves_more_than_its_upkeep() {
        assert_eq!(dropped_after(|_| BUSY, |_| 1.1 * BUSY).await, None);
        assert_near(dropped_after(|_| BUSY, |_| 0.9 * BUSY).await, MIN_TIME.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn what_was_saved_pays_for_a_pause_of_some_minutes() {
        let every_five_minutes = |at| if at % 300 == 5 { 100.0 * BUSY } else { 0.0 };
        assert_eq!(dropped_after(|_| BUSY, every_five_minutes).await, None);
        let dropped = dropped_after(|_| BUSY, |at| if at <= 3600 { 100.0 * BUSY } else { 0.0 }).await;
        assert!((Some(3600 + 480)..Some(3600 + 720)).contains(&dropped), "{dropped:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn neither_one_large_commit_nor_a_few_changes_on_a_slow_node_make_it_due() {
        let once = RoundCosts { upkeep: 100.0 * BUILD, saved: 0.0, build: BUILD };
        // Three million changes in all, to a tiny table.
        let often = RoundCosts { upkeep: 3000.0 * 550.0, saved: 0.0, build: 1.0 };
        for (costs, rounds) in [(once, 1), (often, 1000)] {
            let mut balance = RollupBalance::new(UnixMillis(0), MIN_TIME);
            for _ in 0..rounds {
                sleep(10 * MIN_TIME).await;
                balance.add_round(UnixMillis(0), costs);
            }
            assert_eq!(balance.state(), UpkeepState::NotDue);
        }
    }
}
