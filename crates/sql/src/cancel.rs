//! Lets a function stop in the middle of a call, once nobody wants its result.
//!
//! Dropping a query stops its tasks only when they next yield, and one call of a function can take hours. So each task of a query
//! runs in a [`Scope`], which says whether it is still wanted. A loop that can be more than linear in its input calls [`check`].

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, ThreadId};

use parking_lot::Mutex;
use silt_core::{Error, Result};
use tokio::task::futures::TaskLocalFuture;

tokio::task_local! {
    static CURRENT: Scope;
}

/// Says whether some work has been cancelled. The default one never is. Cheap to clone.
#[derive(Clone, Default)]
pub struct Scope {
    is_cancelled: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
    /// What lives as long as the work does, oldest first. Only a [guarded](Self::guarded) scope and those within it have this.
    held: Option<Arc<Mutex<Vec<HeldForThread>>>>,
}

type HeldForThread = (ThreadId, Arc<dyn Any + Send + Sync>);

/// Cancels its scope when it is dropped.
pub struct CancelOnDrop(Arc<AtomicBool>);

/// Fails if the present task has been cancelled. No client sees that error, unless a worker has lost touch with its query.
pub fn check() -> Result<()> {
    match CURRENT.try_with(Scope::is_cancelled) {
        Ok(true) => Err(Error::retry("a task was stopped before its query had ended")),
        Ok(false) | Err(_) => Ok(()),
    }
}

/// Keeps a value until the present work has ended, or this thread has given it `most` newer ones. False if there is no such work.
pub(crate) fn hold(value: Arc<dyn Any + Send + Sync>, most: usize) -> bool {
    let Some(held) = Scope::current().held else { return false };
    let (mut held, thread) = (held.lock(), thread::current().id());
    held.push((thread, value));
    let own = Vec::from_iter((0..held.len()).filter(|&at| held[at].0 == thread));
    if own.len() > most {
        held.remove(own[0]);
    }
    true
}

/// As [`check`], but only at one in thousands of the steps of a loop. It is for short steps through a value that may be huge.
pub(crate) fn check_at(step: usize) -> Result<()> {
    if (step + 1).is_multiple_of(4096) { check() } else { Ok(()) }
}

/// Asserts that work which otherwise succeeds fails if it is cancelled just after it has first asked.
#[cfg(test)]
pub(crate) fn assert_stops_midway<T>(work: impl Fn() -> Result<T>) {
    assert!(work().is_ok());
    let has_asked = AtomicBool::new(false);
    let scope = Scope::default().or_when(move || has_asked.swap(true, Relaxed));
    assert!(scope.enter(work).is_err(), "it has run to its end");
}

impl Scope {
    /// That of the present task. A task that it spawns should run in it too.
    pub fn current() -> Self {
        CURRENT.try_with(Self::clone).unwrap_or_default()
    }

    /// A scope that is cancelled with this one, and also whenever `is_cancelled` says so.
    pub fn or_when(self, is_cancelled: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { held: self.held.clone(), is_cancelled: Some(Arc::new(move || is_cancelled() || self.is_cancelled())) }
    }

    /// A scope that is cancelled with this one, and also when its guard is dropped.
    pub fn guarded(mut self) -> (Self, CancelOnDrop) {
        self.held.get_or_insert_default();
        let is_dropped = Arc::new(AtomicBool::new(false));
        let guard = CancelOnDrop(is_dropped.clone());
        (self.or_when(move || is_dropped.load(Relaxed)), guard)
    }

    pub fn enclose<F: Future>(self, future: F) -> TaskLocalFuture<Self, F> {
        CURRENT.scope(self, future)
    }

    pub fn enter<T>(&self, work: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self.clone(), work)
    }

    fn is_cancelled(&self) -> bool {
        self.is_cancelled.as_ref().is_some_and(|is_cancelled| is_cancelled())
    }
}

impl Drop for CancelOnDrop {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}
