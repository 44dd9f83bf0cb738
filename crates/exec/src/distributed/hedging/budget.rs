//! The bound on work that is done twice.
//!
//! In a saturated fleet much of the work is late, and hedging it all would only make the fleet slower. So a coordinator
//! hedges at most a fiftieth of the rows that it has assigned lately, and a twentieth of its attempts.
//!
//! The budgets count only guesses. One stopped node in a group of four has a quarter of all the rows, far more than the
//! budget. But it is doing no work, so running its assignments elsewhere doubles nothing. The same holds for the few
//! assignments that are still given to a worker known to be slow. The hedge of a whole attempt also repeats the work of
//! the healthy workers, so it is a guess until its worker has been silent for longer than overload could explain.

use std::time::Duration;

use tokio::time::Instant;

/// Old work counts for less and less, so that a quiet hour does not save up for a storm of hedges.
const HALF_LIFE: Duration = Duration::from_secs(10);

pub struct HedgeBudget {
    hedged_share: f64,
    /// The work that may still be hedged. One hedge may overdraw it.
    balance: f64,
    updated: Instant,
}

impl HedgeBudget {
    /// A budget for the assignments of gathers, whose work is counted in rows.
    pub fn of_rows(now: Instant) -> Self {
        Self { hedged_share: 0.02, balance: 0.0, updated: now }
    }

    /// A budget for whole attempts, each of which counts as one. It is the larger, because one worker that stops holds
    /// up every attempt that is running.
    pub fn of_attempts(now: Instant) -> Self {
        Self { hedged_share: 0.05, balance: 0.0, updated: now }
    }

    /// Records that this much work has been started.
    pub fn earn(&mut self, work: u64, now: Instant) {
        let half_lives = now.saturating_duration_since(self.updated).div_duration_f64(HALF_LIFE);
        self.balance = self.balance * 0.5_f64.powf(half_lives) + work as f64 * self.hedged_share;
        self.updated = now;
    }

    /// Whether this much work may be hedged. If so, it is paid for.
    pub fn try_spend(&mut self, work: u64) -> bool {
        let is_allowed = self.balance > 0.0;
        if is_allowed {
            self.balance -= work as f64;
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
    fn a_fleet_in_which_everything_is_late_hedges_a_few_percent() {
        let now = Instant::now();
        assert_eq!(hedged(&mut HedgeBudget::of_attempts(now), now), 50);
        assert_eq!(hedged(&mut HedgeBudget::of_rows(now), now), 20);
    }

    #[test]
    fn what_is_not_spent_is_soon_forgotten() {
        let start = Instant::now();
        let mut budget = HedgeBudget::of_rows(start);
        budget.earn(100_000_000, start);
        assert!(hedged(&mut budget, start + 15 * HALF_LIFE) <= 21);
    }
}
