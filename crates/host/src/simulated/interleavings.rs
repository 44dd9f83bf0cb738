//! A small model checker for code in which several waiters share a load.
//!
//! It runs a scenario once for every order of these steps, up to a bound on faults and preemptions:
//!
//! - a waiter that has been woken is polled;
//! - a fetch completes;
//! - the tasks that have been spawned or woken run;
//! - a waiter is cancelled, or is abandoned: it stays alive but is never polled again, like a stream under backpressure.
//!
//! Steps also happen in the middle of a poll, just after a fetch has stored its waker. That stands for a second thread.
//! When no step is left, every other waiter must have finished. Time hardly passes, so no timer can hide a lost wake-up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

/// How many steps of one schedule may happen in the middle of a poll.
const MOST_PREEMPTIONS: usize = 2;

/// A schedule after which some waiter sleeps for ever.
#[derive(Debug)]
pub struct Hang {
    pub schedules_passed: usize,
    pub steps: Vec<ScheduleStep>,
}

/// Waiters and fetches are numbered from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScheduleStep {
    Poll(usize),
    Complete(usize),
    RunTasks,
    Cancel(usize),
    Abandon(usize),
    /// The poll that the steps before this one interrupted goes on.
    Resume,
}

/// Runs the waiters that `scenario` makes under every schedule with up to `faults` cancelled or abandoned waiters.
/// Returns how many schedules there were.
pub fn explore(faults: usize, scenario: impl Fn(&Schedule) -> Vec<BoxFuture<'static, ()>>) -> Result<usize, Hang> {
    let (mut choices, mut schedules_passed) = (Vec::new(), 0);
    loop {
        // A runtime counts its polls to decide which queue comes next, so a schedule replays only on a new one.
        let runtime =
            Builder::new_current_thread().enable_time().start_paused(true).build().expect("it has no threads");
        let _entered = runtime.enter();
        let state = ScheduleState {
            choices,
            faults_left: faults,
            preemptions_left: MOST_PREEMPTIONS,
            ..ScheduleState::default()
        };
        let schedule = Schedule(Arc::new(Mutex::new(state)));
        let waiters = scenario(&schedule).into_iter().map(Waiter::new).collect();
        schedule.0.lock().waiters = waiters;
        while let Some(step) = schedule.choose(false) {
            if step == ScheduleStep::RunTasks { run_tasks(&runtime) } else { schedule.take(step) }
        }
        let ended = std::mem::take(&mut *schedule.0.lock());
        if ended.waiters.iter().any(Waiter::is_waiting) {
            return Err(Hang { schedules_passed, steps: ended.steps });
        }
        schedules_passed += 1;

        // The search is depth first: the next schedule differs in the last choice that has an untried option.
        choices = ended.choices;
        while choices.pop_if(|choice| choice.taken + 1 == choice.options).is_some() {}
        let Some(last) = choices.last_mut() else { return Ok(schedules_passed) };
        last.taken += 1;
    }
}

/// A paused clock advances only once every task is waiting.
fn run_tasks(runtime: &Runtime) {
    runtime.block_on(async { tokio::time::sleep(Duration::from_millis(1)).await });
}

/// One run of a scenario.
#[derive(Clone)]
pub struct Schedule(Arc<Mutex<ScheduleState>>);

#[derive(Default)]
struct ScheduleState {
    /// The choices to replay. Past their end, the first option is taken and noted.
    choices: Vec<Choice>,
    steps: Vec<ScheduleStep>,
    waiters: Vec<Waiter>,
    /// The waker of each fetch, until it completes.
    fetches: Vec<Option<Waker>>,
    faults_left: usize,
    preemptions_left: usize,
}

struct Choice {
    taken: usize,
    options: usize,
}

struct Waiter {
    /// Absent while it is being polled, and once it has finished or been cancelled.
    future: Option<BoxFuture<'static, ()>>,
    woken: Arc<Woken>,
    has_started: bool,
    is_abandoned: bool,
}

struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::SeqCst);
    }
}

impl Waiter {
    fn new(future: BoxFuture<'static, ()>) -> Self {
        Self { future: Some(future), woken: Arc::new(Woken(true.into())), has_started: false, is_abandoned: false }
    }

    fn is_waiting(&self) -> bool {
        self.future.is_some() && !self.is_abandoned
    }
}

impl Schedule {
    /// Stands for a request to another machine. It completes at a step of its own.
    pub fn fetch(&self) -> impl Future<Output = ()> + Send + use<> {
        let (schedule, mut number) = (self.clone(), None);
        std::future::poll_fn(move |context| {
            let mut state = schedule.0.lock();
            let number = *number.get_or_insert_with(|| {
                state.fetches.push(Some(Waker::noop().clone()));
                state.fetches.len() - 1
            });
            let Some(Some(waker)) = state.fetches.get_mut(number) else { return Poll::Ready(()) };
            waker.clone_from(context.waker());
            drop(state);
            while let Some(step) = schedule.choose(true).filter(|step| *step != ScheduleStep::Resume) {
                schedule.0.lock().preemptions_left -= 1;
                schedule.take(step);
            }
            Poll::Pending
        })
    }

    /// The next step, or `None` if nothing can make progress.
    fn choose(&self, is_mid_poll: bool) -> Option<ScheduleStep> {
        let state = &mut *self.0.lock();
        if is_mid_poll && state.preemptions_left == 0 {
            return None;
        }
        let waiting = || state.waiters.iter().enumerate().filter(|(_, waiter)| waiter.is_waiting());
        let mut options = Vec::new();
        if is_mid_poll {
            options.push(ScheduleStep::Resume);
        } else if Handle::current().metrics().global_queue_depth() > 0 {
            options.push(ScheduleStep::RunTasks);
        }
        options.extend(
            waiting().filter(|(_, it)| it.woken.0.load(Ordering::SeqCst)).map(|(at, _)| ScheduleStep::Poll(at)),
        );
        options.extend((0..state.fetches.len()).filter(|&at| state.fetches[at].is_some()).map(ScheduleStep::Complete));
        if options.is_empty() {
            return None;
        }
        if state.faults_left > 0 {
            let started = waiting().filter(|(_, waiter)| waiter.has_started);
            options.extend(started.flat_map(|(at, _)| [ScheduleStep::Cancel(at), ScheduleStep::Abandon(at)]));
        }
        if state.steps.len() == state.choices.len() {
            state.choices.push(Choice { taken: 0, options: options.len() });
        }
        let choice = &state.choices[state.steps.len()];
        assert_eq!(choice.options, options.len(), "the scenario is not deterministic after {:?}", state.steps);
        state.steps.push(options[choice.taken]);
        Some(options[choice.taken])
    }

    /// The lock is released before any code under test runs, because that code may reach [`Self::fetch`].
    fn take(&self, step: ScheduleStep) {
        let mut state = self.0.lock();
        match step {
            ScheduleStep::Poll(at) => {
                let waiter = &mut state.waiters[at];
                waiter.has_started = true;
                waiter.woken.0.store(false, Ordering::SeqCst);
                let waker = Waker::from(waiter.woken.clone());
                let mut future = waiter.future.take().expect("it is waiting");
                drop(state);
                if future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
                    self.0.lock().waiters[at].future = Some(future);
                }
            }
            ScheduleStep::Complete(at) => {
                let waker = state.fetches[at].take().expect("it is under way");
                drop(state);
                waker.wake();
            }
            ScheduleStep::Cancel(at) => {
                state.faults_left -= 1;
                let future = state.waiters[at].future.take();
                drop(state);
                drop(future);
            }
            ScheduleStep::Abandon(at) => {
                state.faults_left -= 1;
                state.waiters[at].is_abandoned = true;
            }
            ScheduleStep::RunTasks | ScheduleStep::Resume => unreachable!("the caller takes these"),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// This is why Silt does not use `Shared`, and it shows that the checker can fail.
    #[test]
    #[expect(clippy::disallowed_methods, reason = "it is what is being tested")]
    fn a_shared_future_loses_a_wake_up_when_its_poller_is_cancelled() {
        let scenario = |schedule: &Schedule| {
            let load = schedule.fetch().boxed().shared();
            vec![load.clone().boxed(), load.boxed()]
        };
        explore(0, scenario).unwrap();
        let hang = explore(1, scenario).unwrap_err();
        assert!(hang.steps.iter().any(|step| matches!(step, ScheduleStep::Cancel(_))), "{hang:?}");
    }
}
