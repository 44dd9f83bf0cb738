//! An exhaustive model of Raft with Silt's rule for recovery and its pledges. It shares no code with the log.
//!
//! It tries every order of [`steps`] within a budget of elections, writes, restarts, pledges and replacements. No term may have two
//! leaders, no index two acknowledged writes, and no leader may lack a write that was acknowledged in an earlier term.
//!
//! `SILT_MODEL=3,2,2,1,1,1,0 cargo test --test model -- --nocapture no_order` searches with so many voters, and that [`Budget`].

mod state;
mod steps;
mod sudden_restart;

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use state::{Budget, State};
use steps::{Mistake, Step, Violation, candidates, take};

/// The number of voters, and then the budget.
type Size = [u8; 7];

#[derive(Default)]
struct Search {
    mistake: Option<Mistake>,
    seen: HashSet<u64>,
    path: Vec<Step>,
    recoveries_by_pledge: u64,
}

/// Gathers the bytes first, because hashing them one at a time would be most of the search.
#[derive(Default)]
struct Fingerprint(Vec<u8>);

impl Hasher for Fingerprint {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    /// Lengths and discriminants are all small.
    fn write_usize(&mut self, number: usize) {
        self.0.push(number as u8);
    }

    fn finish(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        hasher.write(&self.0);
        hasher.finish()
    }
}

impl Search {
    /// After a violation, `path` leads to it.
    fn run(
        &mut self,
        [voters, elections, writes, restarts, other_restarts, pledges, replacements]: Size,
    ) -> Result<(), Violation> {
        self.visit(&State::first(
            voters.into(),
            Budget { elections, writes, restarts, other_restarts, pledges, replacements },
        ))
    }

    fn visit(&mut self, state: &State) -> Result<(), Violation> {
        let mut fingerprint = Fingerprint(Vec::with_capacity(512));
        state.hash(&mut fingerprint);
        if !self.seen.insert(fingerprint.finish()) {
            return Ok(());
        }
        for step in candidates(state) {
            let Some(next) = take(state, step, self.mistake).filter(|next| next.as_ref() != Ok(state)) else {
                continue;
            };
            self.recoveries_by_pledge += u64::from(matches!(step, Step::RecoverByPledge { .. }));
            self.path.push(step);
            self.visit(&next?)?;
            self.path.pop();
        }
        Ok(())
    }
}

#[test]
fn no_order_of_steps_loses_an_acknowledged_write() {
    let parse = |size: String| Vec::from_iter(size.split(',').map(|it| it.parse().unwrap())).try_into().unwrap();
    let usual = vec![[3, 1, 1, 2, 2, 1, 0], [3, 2, 1, 1, 0, 1, 0], [3, 1, 1, 1, 0, 1, 1]];
    for size in std::env::var("SILT_MODEL").map_or(usual, |size| vec![parse(size)]) {
        let mut search = Search::default();
        assert_eq!(search.run(size), Ok(()), "{size:?}, after {:#?}", search.path);
        assert!(search.recoveries_by_pledge > 0);
        println!("{size:?}: {} states", search.seen.len());
    }
}

#[test]
fn every_planted_mistake_is_caught() {
    for (mistake, size) in [
        (Mistake::NeedsNoPledge, [3, 1, 1, 1, 0, 1, 0]),
        (Mistake::TrustsThePledgeOnItsDisk, [3, 1, 1, 1, 0, 1, 0]),
        (Mistake::KeeperMayBeBehind, [3, 1, 1, 1, 0, 1, 0]),
        (Mistake::KeeperMayHaveALowerTerm, [3, 2, 0, 1, 0, 1, 0]),
        (Mistake::SkipsTheBucket, [3, 1, 1, 1, 0, 1, 0]),
        (Mistake::TakesAnUnansweredPutForDone, [3, 1, 1, 1, 0, 1, 0]),
        (Mistake::InheritsNoPledge, [3, 1, 1, 2, 0, 1, 0]),
        (Mistake::KeepsAnOfferFromBeforeAWithdrawal, [3, 1, 1, 1, 0, 1, 0]),
        (Mistake::KeepsAnOfferFromBeforeARestart, [3, 1, 1, 2, 0, 1, 0]),
        (Mistake::AnswersAPartnersReplacement, [3, 1, 1, 1, 0, 1, 1]),
        (Mistake::ReplacementUsesThePledge, [3, 1, 1, 0, 0, 1, 1]),
    ] {
        assert_is_caught(mistake, size);
    }
}

#[test]
#[ignore = "it takes over a minute"]
fn so_are_those_that_need_five_voters() {
    for mistake in [Mistake::OneReturnIsEnough, Mistake::OnlyTheKeeperNeedAnswer] {
        assert_is_caught(mistake, [5, 1, 1, 1, 0, 1, 0]);
    }
}

fn assert_is_caught(mistake: Mistake, size: Size) {
    let mut search = Search { mistake: Some(mistake), ..Search::default() };
    let violation = search.run(size).expect_err(&format!("{mistake:?} went unnoticed"));
    println!("{mistake:?}, after {} states: {violation}\n    {:?}", search.seen.len(), search.path);
}
