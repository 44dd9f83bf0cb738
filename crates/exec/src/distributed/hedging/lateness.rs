//! When an assignment is late, judged by what the other assignments of the same gather took.
//!
//! They run the same operators over the same columns at the same moment, so they are a better measure than any history.
//! If the whole fleet is busy, or the query is heavy, then they are all slow and none is late.

use std::time::Duration;

use itertools::Itertools;

/// Assignments differ by this much for reasons that a hedge would not avoid, such as a queue or a call to the delta.
const SLACK: Duration = Duration::from_millis(25);
/// The same allowance for an assignment that is to count in its worker's favour.
const PROMPT_SLACK: Duration = Duration::from_millis(2);

/// How long the assignments of one gather took to return their first pages.
pub struct Pace {
    assignments: usize,
    /// The rows and the time of each that has answered.
    answered: Vec<(u64, Duration)>,
}

/// How the time that an assignment has taken compares with what was expected of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timeliness {
    /// Fewer than half of the others have answered, or it has taken no longer than they did.
    Ahead,
    /// It has taken only a little longer than the others.
    Prompt,
    Behind,
    /// It is worth a hedge.
    Late,
    /// It counts against its worker even if no hedge beats it.
    VeryLate,
}

impl Pace {
    pub fn new(assignments: usize) -> Self {
        Self { assignments, answered: Vec::new() }
    }

    pub fn record(&mut self, rows: u64, took: Duration) {
        self.answered.push((rows, took));
    }

    /// Judges an assignment that has not been recorded yet. Returns `None` if there are no others to compare it with.
    pub fn judge(&self, rows: u64, elapsed: Duration) -> Option<Timeliness> {
        let others = self.assignments - 1;
        if others == 0 {
            return None;
        }
        if self.answered.len() < others.div_ceil(2) {
            return Some(Timeliness::Ahead);
        }
        // More rows may take longer in proportion. Fewer need not be quicker, because part of the cost is fixed.
        let scaled = |&(their_rows, took): &(u64, Duration)| {
            took.as_secs_f64() * (rows as f64 / their_rows.max(1) as f64).max(1.0)
        };
        let mut times = self.answered.iter().map(scaled).collect_vec();
        let (_, &mut median, _) = times.select_nth_unstable_by(self.answered.len() / 2, f64::total_cmp);
        let exceeds = |factor: f64, slack: Duration| elapsed.as_secs_f64() > factor * median + slack.as_secs_f64();
        Some(if exceeds(4.0, 2 * SLACK) {
            Timeliness::VeryLate
        } else if exceeds(1.5, SLACK) {
            Timeliness::Late
        } else if exceeds(1.5, PROMPT_SLACK) {
            Timeliness::Behind
        } else if exceeds(1.0, Duration::ZERO) {
            Timeliness::Prompt
        } else {
            Timeliness::Ahead
        })
    }
}

#[cfg(test)]
mod tests {
    use super::Timeliness::*;
    use super::*;

    fn pace(assignments: usize, answered_ms: &[u64]) -> Pace {
        let mut pace = Pace::new(assignments);
        answered_ms.iter().for_each(|&ms| pace.record(1000, Duration::from_millis(ms)));
        pace
    }

    #[test]
    fn an_assignment_is_measured_against_the_median_of_the_others() {
        let pace = pace(4, &[1, 100, 900]);
        let found = [100, 150, 170, 180, 460].map(|ms| pace.judge(1000, Duration::from_millis(ms)).unwrap());
        assert_eq!(found, [Ahead, Prompt, Behind, Late, VeryLate]);
    }

    #[test]
    fn none_is_late_until_half_of_the_others_have_answered() {
        assert_eq!(pace(6, &[1, 1]).judge(1000, Duration::from_secs(60)), Some(Ahead));
        assert_eq!(pace(1, &[]).judge(1000, Duration::from_secs(60)), None);
    }

    #[test]
    fn more_rows_are_given_longer_but_fewer_are_not_given_less() {
        let pace = pace(2, &[100]);
        assert_eq!(pace.judge(10_000, Duration::from_millis(900)), Some(Ahead));
        assert_eq!(pace.judge(1, Duration::from_millis(90)), Some(Ahead));
    }
}
