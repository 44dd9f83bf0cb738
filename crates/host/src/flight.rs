//! Single-flight: one load, whose result any number of waiters share.
//!
//! The load runs as a task of its own, and waiters only wait for its result:
//!
//! ```text
//! waiter A ──┐
//! waiter B ──┼── wait for ──▶ outcome ◀── sets, once ── the load's task
//! waiter C ──┘
//! ```
//!
//! - No waiter has any duty to another. So one that is cancelled, or is no longer polled, cannot hold up the rest.
//! - The outcome is always set, even if the load panics or its runtime shuts down.
//! - The load starts when somebody first waits, and is cancelled when the last [`Flight`] is dropped.
//!
//! Use this in place of `futures::future::Shared`, whose waiters take turns to poll the load. If that load is woken
//! while a waiter is polling it, and that waiter is then cancelled, the others sleep for ever.

use std::panic::AssertUnwindSafe;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Waker};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use silt_core::{Error, Result};
use tokio::sync::SetOnce;
use tokio_util::task::AbortOnDropHandle;

use crate::stall::Wait;

/// A handle on one load. Every waiter gets a clone of the result, so `T` should be cheap to clone.
pub struct Flight<T>(Arc<SharedLoad<T>>);

/// Finds a flight again without keeping its load running. A cache keeps one for each key that is being loaded.
pub struct WeakFlight<T>(Weak<SharedLoad<T>>);

struct SharedLoad<T> {
    outcome: Arc<SetOnce<Result<T>>>,
    /// The work, until the first waiter takes it.
    unstarted: Mutex<Option<BoxFuture<'static, ()>>>,
    task: OnceLock<AbortOnDropHandle<()>>,
    /// What the load is waiting for, which every waiter is then waiting for too.
    waits: Arc<Wait>,
}

impl<T: Clone + Send + Sync + 'static> Flight<T> {
    /// Nothing runs yet, so this may be called under a lock that the load takes too.
    pub fn new(load: impl Future<Output = Result<T>> + Send + 'static) -> Self {
        let outcome = Arc::new(SetOnce::new());
        let promise = Promise(outcome.clone());
        let waits = Wait::of_shared_load();
        let work = AssertUnwindSafe(waits.clone().enclose(load)).catch_unwind().map(move |caught| {
            promise.keep(caught.unwrap_or_else(|_| Err(Error::internal("a shared load panicked"))));
        });
        Self(Arc::new(SharedLoad { outcome, unstarted: Mutex::new(Some(work.boxed())), task: OnceLock::new(), waits }))
    }

    pub async fn wait(self) -> Result<T> {
        if let Some(outcome) = self.peek() {
            return outcome.clone();
        }
        self.start();
        let _joined = self.0.waits.join();
        self.0.outcome.wait().await.clone()
    }

    /// The result, if the load has ended.
    pub fn peek(&self) -> Option<&Result<T>> {
        self.0.outcome.get()
    }

    pub fn downgrade(&self) -> WeakFlight<T> {
        WeakFlight(Arc::downgrade(&self.0))
    }

    /// Starts the load before anyone waits. This does not await, so a waiter cannot be cancelled between taking the work and
    /// handing it to a task.
    pub fn start(&self) {
        let Some(mut work) = self.0.unstarted.lock().take() else { return };
        // Many loads find all that they need in memory, and then need no task. A wake-up that goes to this waker is
        // not lost, because a new task is always polled once.
        if crate::memory::uninterrupted(|| work.poll_unpin(&mut Context::from_waker(Waker::noop()))).is_pending() {
            self.0.task.get_or_init(|| AbortOnDropHandle::new(tokio::spawn(work)));
        }
    }
}

impl<T> Clone for Flight<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> WeakFlight<T> {
    /// `None` if every waiter has gone, so that the load has been cancelled or its result dropped.
    pub fn upgrade(&self) -> Option<Flight<T>> {
        self.0.upgrade().map(Flight)
    }
}

/// Sets the outcome to an error if the load is dropped before it ends.
struct Promise<T>(Arc<SetOnce<Result<T>>>);

impl<T> Promise<T> {
    fn keep(&self, outcome: Result<T>) {
        self.0.set(outcome).ok();
    }
}

impl<T> Drop for Promise<T> {
    fn drop(&mut self) {
        if !self.0.initialized() {
            self.keep(Err(Error::retry("the node is shutting down")));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::sync::oneshot;
    use tokio::time::{sleep, timeout};

    use super::*;
    use crate::simulated::explore;

    #[test]
    fn no_waiter_hangs_under_any_interleaving() {
        let schedules = explore(2, |schedule| {
            let flight = Flight::new(schedule.fetch().map(|()| Ok(7)));
            Vec::from_iter((0..3).map(|_| flight.clone().wait().map(|outcome| assert_eq!(outcome, Ok(7))).boxed()))
        });
        println!("{} schedules", schedules.unwrap());
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_goes_on_unpolled_and_ends_with_its_last_waiter() {
        let (finish, finished) = oneshot::channel();
        let flight = Flight::new(sleep(Duration::from_secs(1)).map(|()| Ok(finish.send(()).is_ok())));
        let mut unpolled = Box::pin(flight.wait());
        assert!((&mut unpolled).now_or_never().is_none());
        timeout(Duration::from_secs(2), finished).await.unwrap().unwrap();

        let (held, dropped) = oneshot::channel::<()>();
        let flight = Flight::new(std::future::pending().map(move |()| Ok(held.is_closed())));
        let weak = flight.downgrade();
        assert!(flight.wait().now_or_never().is_none());
        assert!(weak.upgrade().is_none());
        timeout(Duration::from_secs(2), dropped).await.unwrap().unwrap_err();
    }

    #[tokio::test]
    async fn a_panic_fails_every_waiter() {
        let flight = Flight::<()>::new(tokio::task::yield_now().map(|()| panic!("on purpose")));
        let (one, other) = tokio::join!(flight.clone().wait(), flight.wait());
        assert!(one.is_err() && one == other);
    }

    #[test]
    fn a_waiter_outlives_the_runtime_of_its_load() {
        let flight = Flight::<()>::new(std::future::pending());
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        assert!(runtime.block_on(async { flight.clone().wait().now_or_never() }).is_none());
        drop(runtime);
        assert!(flight.wait().now_or_never().unwrap().unwrap_err().is_retry());
    }
}
