//! Takes a statement that does not yield out of the pool for small queries, so that it keeps no thread from other sessions.
//!
//! Planning is one poll of its task, and may take minutes. Once a poll has lasted for [`LONG`], its thread leaves the pool at its next
//! stop point, and a new thread takes its place. Such threads are few. While there is none to spare, a poll that lasts for
//! [`TOO_LONG`] fails its statement, unless that is `silt`'s.

use std::cell::RefCell;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use silt_core::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const LONG: Duration = Duration::from_millis(250);
const TOO_LONG: Duration = Duration::from_secs(1);
/// How long a thread's place in the pool is on offer at a time.
const OFFER: Duration = Duration::from_millis(2);

thread_local! {
    static PRESENT: RefCell<Option<WatchedPoll>> = const { RefCell::new(None) };
}

struct WatchedPoll {
    began: Instant,
    next_step: Instant,
    spare_threads: Arc<Semaphore>,
    place: ThreadPlace,
}

enum ThreadPlace {
    /// With the turn that all roles but `silt` need there.
    InPool(Option<OwnedSemaphorePermit>),
    Outside {
        _spare_thread: OwnedSemaphorePermit,
    },
    Refused,
}

/// Makes one poll of a task of a pool that has threads of its own.
pub(super) fn watch<T>(
    turn: Option<OwnedSemaphorePermit>,
    spare_threads: &Arc<Semaphore>,
    poll: impl FnOnce() -> Poll<Result<T>>,
) -> Poll<Result<T>> {
    /// Gives the permits back after a panic too.
    struct End;

    impl Drop for End {
        fn drop(&mut self) {
            PRESENT.take();
        }
    }

    let began = Instant::now();
    let spare_threads = spare_threads.clone();
    PRESENT.set(Some(WatchedPoll { began, next_step: began + LONG, spare_threads, place: ThreadPlace::InPool(turn) }));
    let _end = End;
    let polled = poll();
    match PRESENT.take().map(|watched| watched.place) {
        Some(ThreadPlace::Refused) => {
            Poll::Ready(Err(Error::over_budget("a node has too many statements that are slow to plan")))
        }
        _ => polled,
    }
}

/// Moves this thread out of its pool if it has been in one poll for long. Returns whether the poll must end instead.
pub(super) fn make_way() -> bool {
    PRESENT.with_borrow_mut(|watched| watched.as_mut().is_some_and(WatchedPoll::make_way))
}

impl WatchedPoll {
    fn make_way(&mut self) -> bool {
        let now = Instant::now();
        if now >= self.next_step {
            self.next_step = now + LONG;
            if let ThreadPlace::InPool(turn) = &self.place {
                match self.spare_threads.clone().try_acquire_owned() {
                    Ok(_spare_thread) => self.place = ThreadPlace::Outside { _spare_thread },
                    Err(_) if turn.is_some() && now >= self.began + TOO_LONG => self.place = ThreadPlace::Refused,
                    Err(_) => {}
                }
            }
            if let ThreadPlace::Outside { .. } = self.place {
                // Tokio offers this thread's place to a new one, and takes it back if that has not started in time. So the offer is repeated.
                tokio::task::block_in_place(|| std::thread::sleep(OFFER));
            }
        }
        matches!(self.place, ThreadPlace::Refused)
    }
}
