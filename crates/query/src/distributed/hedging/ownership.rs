//! Which of several runners of the same work supplies its rows.
//!
//! Each runner would produce all of the rows, but in an order and in pages of its own. So the rows of two runners can
//! never be combined, and one must supply them all. A runner *claims* the work before it passes on its first row, and the
//! first to claim is the *owner* for good:
//!
//! ```text
//! primary   enter ─────────────────────────── claim: refused
//! hedge              enter ──── claim: granted ── page ── page ── end
//! ```
//!
//! The invariants are these.
//!
//! 1. At most one runner is ever granted a claim, even if that runner later fails.
//! 2. A runner that has failed is granted none. Stopping a task takes a moment, and it may still try.
//! 3. Once [`AfterFailure::NobodyLeft`] has been returned, no claim has been granted or ever will be. Only then may the
//!    caller start the work afresh.

/// One runner of the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Runner(usize);

#[derive(Clone, Debug, Default)]
pub struct Ownership {
    entered: usize,
    state: State,
}

#[derive(Clone, Debug)]
enum State {
    /// Any of these runners may still claim the work.
    Open(Vec<Runner>),
    Owned(Runner),
    /// Every runner failed before it had claimed the work.
    Abandoned,
}

impl Default for State {
    fn default() -> Self {
        Self::Open(Vec::new())
    }
}

/// What a runner's failure means for the work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AfterFailure {
    /// Another runner owns the work or may yet claim it, so the outcome of that one counts instead.
    OthersGoOn,
    /// No row has been passed on, and none will be. The work may be started afresh.
    NobodyLeft,
    /// Some rows may have been passed on. Whoever has them must discard them all, or fail.
    OwnerFailed,
}

impl Ownership {
    /// Adds a runner. Returns `None` if it is too late for one.
    pub fn enter(&mut self) -> Option<Runner> {
        let State::Open(running) = &mut self.state else { return None };
        let runner = Runner(self.entered);
        self.entered += 1;
        running.push(runner);
        Some(runner)
    }

    /// Whether `runner` may pass on its rows. The answer never changes, however often it asks.
    #[must_use]
    pub fn claim(&mut self, runner: Runner) -> bool {
        if matches!(&self.state, State::Open(running) if running.contains(&runner)) {
            self.state = State::Owned(runner);
        }
        self.owner() == Some(runner)
    }

    /// Records that `runner` has failed. Call it at most once for each runner.
    #[must_use]
    pub fn fail(&mut self, runner: Runner) -> AfterFailure {
        match &mut self.state {
            State::Owned(owner) if *owner == runner => AfterFailure::OwnerFailed,
            State::Owned(_) => AfterFailure::OthersGoOn,
            State::Open(running) => {
                running.retain(|other| *other != runner);
                if !running.is_empty() {
                    return AfterFailure::OthersGoOn;
                }
                self.state = State::Abandoned;
                AfterFailure::NobodyLeft
            }
            State::Abandoned => unreachable!("every runner has already failed once"),
        }
    }

    pub fn owner(&self) -> Option<Runner> {
        match self.state {
            State::Owned(owner) => Some(owner),
            State::Open(_) | State::Abandoned => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RUNNERS: usize = 3;
    const PAGES: usize = 2;

    /// Runners that use an [`Ownership`] as the real ones do, and the consumer of their pages.
    #[derive(Clone, Debug, Default)]
    struct World {
        ownership: Ownership,
        runners: Vec<ModelRunner>,
        /// Each page that was passed on, as its runner and its number.
        delivered: Vec<(Runner, usize)>,
        /// Each outcome that was reported as that of the whole work.
        outcomes: Vec<Outcome>,
    }

    #[derive(Clone, Debug)]
    struct ModelRunner {
        runner: Runner,
        pages_made: usize,
        has_failed: bool,
    }

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Outcome {
        Complete,
        StartAfresh,
        Failed,
    }

    /// How a runner decides whether to pass on a page.
    type MayDeliver = fn(&mut Ownership, Runner) -> bool;

    impl World {
        /// Every world that one more step leads to. A runner that has failed goes on making pages, like a task that has
        /// not noticed yet that it was stopped.
        fn successors(&self, may_deliver: MayDeliver) -> Vec<Self> {
            let mut successors = Vec::new();
            let mut world = self.clone();
            if self.runners.len() < RUNNERS
                && let Some(runner) = world.ownership.enter()
            {
                world.runners.push(ModelRunner { runner, pages_made: 0, has_failed: false });
                successors.push(world);
            }
            for (index, model) in self.runners.iter().enumerate().filter(|(_, model)| model.pages_made < PAGES) {
                successors.push(self.after_page(index, may_deliver));
                if !model.has_failed {
                    successors.push(self.after_failure(index));
                }
            }
            successors
        }

        fn after_page(&self, index: usize, may_deliver: MayDeliver) -> Self {
            let mut world = self.clone();
            let model = &mut world.runners[index];
            model.pages_made += 1;
            if may_deliver(&mut world.ownership, model.runner) {
                world.delivered.push((model.runner, model.pages_made));
                if model.pages_made == PAGES && !model.has_failed {
                    world.outcomes.push(Outcome::Complete);
                }
            }
            world
        }

        fn after_failure(&self, index: usize) -> Self {
            let mut world = self.clone();
            world.runners[index].has_failed = true;
            match world.ownership.fail(world.runners[index].runner) {
                AfterFailure::OthersGoOn => {}
                AfterFailure::NobodyLeft => world.outcomes.push(Outcome::StartAfresh),
                AfterFailure::OwnerFailed => world.outcomes.push(Outcome::Failed),
            }
            world
        }

        /// Whether the consumer was told exactly one outcome, and has the pages that go with it.
        fn has_ended_well(&self) -> bool {
            let all_of = |runner| Vec::from_iter((1..=PAGES).map(|page| (runner, page)));
            match self.outcomes[..] {
                [Outcome::Complete] => self.delivered == all_of(self.delivered[0].0),
                [Outcome::StartAfresh] => self.delivered.is_empty(),
                [Outcome::Failed] => all_of(self.delivered[0].0).starts_with(&self.delivered),
                _ => false,
            }
        }

        /// Counts the orders in which the remaining steps can happen, or returns the end of one that goes wrong.
        fn explore(&self, may_deliver: MayDeliver) -> Result<usize, Box<Self>> {
            let successors = self.successors(may_deliver);
            if successors.is_empty() {
                return if self.has_ended_well() { Ok(1) } else { Err(Box::new(self.clone())) };
            }
            successors.iter().map(|world| world.explore(may_deliver)).sum()
        }
    }

    #[test]
    fn in_any_interleaving_the_consumer_gets_the_pages_of_one_runner_and_one_outcome() {
        let interleavings = World::default().explore(Ownership::claim).unwrap();
        assert!(interleavings > 10_000, "only {interleavings} were explored");
    }

    #[test]
    fn the_exploration_catches_a_runner_that_delivers_out_of_turn() {
        let ignores_the_answer: MayDeliver = |ownership, runner| ownership.claim(runner) || ownership.owner().is_some();
        let takes_over_from_the_owner: MayDeliver = |ownership, runner| {
            if ownership.owner().is_some() {
                ownership.state = State::Owned(runner);
            }
            ownership.claim(runner)
        };
        let claims_after_failing: MayDeliver =
            |ownership, runner| ownership.claim(runner) || ownership.owner().is_none();
        for planted in [ignores_the_answer, takes_over_from_the_owner, claims_after_failing] {
            assert!(World::default().explore(planted).is_err());
        }
    }
}
