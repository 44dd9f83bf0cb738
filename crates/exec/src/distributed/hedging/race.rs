//! Which of several racers of the same work supplies its rows.
//!
//! Each racer would produce all of the rows, but in an order and in pages of its own. So the rows of two racers can
//! never be combined, and one must supply them all. A racer *claims* the work before it passes on its first row, and the
//! first to claim is the *winner* for good:
//!
//! ```text
//! primary   enter ─────────────────────────── claim: refused
//! hedge              enter ──── claim: granted ── page ── page ── end
//! ```
//!
//! The invariants are these.
//!
//! 1. At most one racer is ever granted a claim, even if that racer later fails.
//! 2. A racer that has failed is granted none. Stopping a task takes a moment, and it may still try.
//! 3. Once [`AfterFailure::NobodyLeft`] has been returned, no claim has been granted or ever will be. Only then may the
//!    caller start the work afresh.

/// One racer of the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Racer(usize);

#[derive(Clone, Debug, Default)]
pub struct Race {
    entered: usize,
    state: State,
}

#[derive(Clone, Debug)]
enum State {
    /// Any of these racers may still claim the work.
    Open(Vec<Racer>),
    Won(Racer),
    /// Every racer failed before it had claimed the work.
    Abandoned,
}

impl Default for State {
    fn default() -> Self {
        Self::Open(Vec::new())
    }
}

/// What a racer's failure means for the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AfterFailure {
    /// Another racer has won the work or may yet claim it, so the outcome of that one counts instead.
    OthersGoOn,
    /// No row has been passed on, and none will be. The work may be started afresh.
    NobodyLeft,
    /// Some rows may have been passed on. Whoever has them must discard them all, or fail.
    WinnerFailed,
}

impl Race {
    /// Adds a racer. Returns `None` if it is too late for one.
    pub fn enter(&mut self) -> Option<Racer> {
        let State::Open(running) = &mut self.state else { return None };
        let racer = Racer(self.entered);
        self.entered += 1;
        running.push(racer);
        Some(racer)
    }

    /// Whether `racer` may pass on its rows. The answer never changes, however often it asks.
    #[must_use]
    pub fn claim(&mut self, racer: Racer) -> bool {
        if matches!(&self.state, State::Open(running) if running.contains(&racer)) {
            self.state = State::Won(racer);
        }
        self.winner() == Some(racer)
    }

    /// Records that `racer` has failed. Call it at most once for each racer.
    #[must_use]
    pub fn fail(&mut self, racer: Racer) -> AfterFailure {
        match &mut self.state {
            State::Won(winner) if *winner == racer => AfterFailure::WinnerFailed,
            State::Won(_) => AfterFailure::OthersGoOn,
            State::Open(running) => {
                running.retain(|other| *other != racer);
                if !running.is_empty() {
                    return AfterFailure::OthersGoOn;
                }
                self.state = State::Abandoned;
                AfterFailure::NobodyLeft
            }
            State::Abandoned => unreachable!("every racer has already failed once"),
        }
    }

    pub fn winner(&self) -> Option<Racer> {
        match self.state {
            State::Won(winner) => Some(winner),
            State::Open(_) | State::Abandoned => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RACERS: usize = 3;
    const PAGES: usize = 2;

    /// Racers that use a [`Race`] as the real ones do, and the consumer of their pages.
    #[derive(Clone, Debug, Default)]
    struct RaceModel {
        race: Race,
        racers: Vec<RacerState>,
        /// Each page that was passed on, as its racer and its number.
        delivered: Vec<(Racer, usize)>,
        /// Each outcome that was reported as that of the whole work.
        outcomes: Vec<Reported>,
    }

    #[derive(Clone, Debug)]
    struct RacerState {
        racer: Racer,
        pages_made: usize,
        has_failed: bool,
    }

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Reported {
        Complete,
        StartAfresh,
        Failed,
    }

    /// How a racer decides whether to pass on a page.
    type MayDeliver = fn(&mut Race, Racer) -> bool;

    impl RaceModel {
        /// Every model that one more step leads to. A racer that has failed goes on making pages, like a task that has
        /// not noticed yet that it was stopped.
        fn successors(&self, may_deliver: MayDeliver) -> Vec<Self> {
            let mut successors = Vec::new();
            let mut model = self.clone();
            if self.racers.len() < RACERS
                && let Some(racer) = model.race.enter()
            {
                model.racers.push(RacerState { racer, pages_made: 0, has_failed: false });
                successors.push(model);
            }
            for (index, state) in self.racers.iter().enumerate().filter(|(_, state)| state.pages_made < PAGES) {
                successors.push(self.after_page(index, may_deliver));
                if !state.has_failed {
                    successors.push(self.after_failure(index));
                }
            }
            successors
        }

        fn after_page(&self, index: usize, may_deliver: MayDeliver) -> Self {
            let mut model = self.clone();
            let state = &mut model.racers[index];
            state.pages_made += 1;
            if may_deliver(&mut model.race, state.racer) {
                model.delivered.push((state.racer, state.pages_made));
                if state.pages_made == PAGES && !state.has_failed {
                    model.outcomes.push(Reported::Complete);
                }
            }
            model
        }

        fn after_failure(&self, index: usize) -> Self {
            let mut model = self.clone();
            model.racers[index].has_failed = true;
            match model.race.fail(model.racers[index].racer) {
                AfterFailure::OthersGoOn => {}
                AfterFailure::NobodyLeft => model.outcomes.push(Reported::StartAfresh),
                AfterFailure::WinnerFailed => model.outcomes.push(Reported::Failed),
            }
            model
        }

        /// Whether the consumer was told exactly one outcome, and has the pages that go with it.
        fn has_ended_well(&self) -> bool {
            let all_of = |racer| Vec::from_iter((1..=PAGES).map(|page| (racer, page)));
            match self.outcomes[..] {
                [Reported::Complete] => self.delivered == all_of(self.delivered[0].0),
                [Reported::StartAfresh] => self.delivered.is_empty(),
                [Reported::Failed] => all_of(self.delivered[0].0).starts_with(&self.delivered),
                _ => false,
            }
        }

        /// Counts the orders in which the remaining steps can happen, or returns the end of one that goes wrong.
        fn explore(&self, may_deliver: MayDeliver) -> Result<usize, Box<Self>> {
            let successors = self.successors(may_deliver);
            if successors.is_empty() {
                return if self.has_ended_well() { Ok(1) } else { Err(Box::new(self.clone())) };
            }
            successors.iter().map(|model| model.explore(may_deliver)).sum()
        }
    }

    #[test]
    fn in_any_interleaving_the_consumer_gets_the_pages_of_one_racer_and_one_outcome() {
        let interleavings = RaceModel::default().explore(Race::claim).unwrap();
        assert!(interleavings > 10_000, "only {interleavings} were explored");
    }

    #[test]
    fn the_exploration_catches_a_racer_that_delivers_out_of_turn() {
        let ignores_the_answer: MayDeliver = |race, racer| race.claim(racer) || race.winner().is_some();
        let takes_over_from_the_owner: MayDeliver = |race, racer| {
            if race.winner().is_some() {
                race.state = State::Won(racer);
            }
            race.claim(racer)
        };
        let claims_after_failing: MayDeliver = |race, racer| race.claim(racer) || race.winner().is_none();
        for planted in [ignores_the_answer, takes_over_from_the_owner, claims_after_failing] {
            assert!(RaceModel::default().explore(planted).is_err());
        }
    }
}
