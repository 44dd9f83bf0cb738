//! The bound on work that is done twice.
//!
//! In a saturated fleet many assignments are late, and hedging them all would only make it slower. So a coordinator hedges
//! at most a fiftieth of the rows that it has assigned lately.
//!
//! The budget counts only guesses, which are the hedges against a worker that seems healthy. One stopped node in a group
//! of four has a quarter of all the rows, far more than the budget. But it is doing no work, so running its assignments
//! elsewhere doubles nothing. The same holds for the few assignments that are still given to a worker known to be slow.

use std::time::Duration;

use tokio::time::Instant;

const HEDGED_SHARE: f64 = 0.02;
/// Old work counts for less and less, so that a quiet hour does not save up for a storm of hedges.
const HALF_LIFE: Duration = Duration::from_secs(10);

pub struct HedgeBudget {
    /// The rows that may still be hedged. One large hedge may overdraw it.
    balance_rows: f64,
    updated: Instant,
}

impl HedgeBudget {
    pub fn new(now: Instant) -> Self {
        Self { balance_rows: 0.0, updated: now }
    }

    /// Records that an assignment of this many rows has been started.
    pub fn earn(&mut self, rows: u64, now: Instant) {
        let half_lives = now.saturating_duration_since(self.updated).div_duration_f64(HALF_LIFE);
        self.balance_rows = self.balance_rows * 0.5_f64.powf(half_lives) + rows as f64 * HEDGED_SHARE;
        self.updated = now;
    }

    /// Whether an assignment of this many rows may be hedged. If so, it is paid for.
    pub fn try_spend(&mut self, rows: u64) -> bool {
        let is_allowed = self.balance_rows > 0.0;
        if is_allowed {
            self.balance_rows -= rows as f64;
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 assignments, which are all late, are hedged.
    fn hedged(budget: &mut HedgeBudget, now: Instant) -> usize {
        let is_hedged = |_: &u32| {
            budget.earn(1000, now);
            budget.try_spend(1000)
        };
        (0..1000).filter(is_hedged).count()
    }

    #[test]
    fn a_fleet_in_which_everything_is_late_hedges_a_fiftieth() {
        let now = Instant::now();
        assert_eq!(hedged(&mut HedgeBudget::new(now), now), 20);
    }

    #[test]
    fn what_is_not_spent_is_soon_forgotten() {
        let start = Instant::now();
        let mut budget = HedgeBudget::new(start);
        budget.earn(100_000_000, start);
        assert!(hedged(&mut budget, start + 15 * HALF_LIFE) <= 21);
    }
}
