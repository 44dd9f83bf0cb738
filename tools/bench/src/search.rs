//! The search for the highest rate that passes: double until a run fails, then halve the gap.
//!
//! Each step is a whole run on a fresh cluster, so that no rate inherits another's backlog or its larger table.

/// The search ends once the highest pass is within this factor of the lowest failure.
const PRECISION: f64 = 1.15;
const MOST_RUNS: usize = 10;

#[derive(Default)]
pub struct Search {
    pub highest_pass: Option<f64>,
    lowest_failure: Option<f64>,
    runs: usize,
}

impl Search {
    /// Takes the outcome at one rate, and gives the next to try.
    pub fn next(&mut self, rate: f64, passed: bool) -> Option<f64> {
        *(if passed { &mut self.highest_pass } else { &mut self.lowest_failure }) = Some(rate);
        self.runs += 1;
        let next = match (self.highest_pass, self.lowest_failure) {
            (Some(pass), Some(failure)) if failure / pass <= PRECISION => return None,
            (Some(pass), Some(failure)) => (pass * failure).sqrt(),
            (Some(pass), None) => pass * 2.0,
            (None, _) => rate / 2.0,
        };
        (self.runs < MOST_RUNS).then_some(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search(capacity: f64) -> Option<f64> {
        let (mut search, mut next) = (Search::default(), Some(5.0));
        while let Some(rate) = next {
            next = search.next(rate, rate <= capacity);
        }
        search.highest_pass
    }

    #[test]
    fn it_ends_just_under_the_capacity_from_either_side() {
        for capacity in [0.7, 5.0, 33.0] {
            assert!((capacity / PRECISION..=capacity).contains(&search(capacity).unwrap()));
        }
        assert_eq!(search(0.0), None);
    }
}
