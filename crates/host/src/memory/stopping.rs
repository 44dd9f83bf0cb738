//! Stopping work that never yields, and that builds trees out of small blocks.
//!
//! A planner's passes copy operands, so a short statement can double in size at each level of its nesting. They run inside
//! walks that have no way to report an error, many of them a library's. So a stop point unwinds the stack.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use silt_core::{Error, Result};

use super::account::MemoryAccount;

thread_local! {
    static PRESENT: Cell<Option<StoppableWork>> = const { Cell::new(None) };
}

#[derive(Clone, Copy)]
struct StoppableWork {
    /// The account's count of small blocks when it began.
    small_bytes_before: i64,
    is_wanted: fn() -> Result<()>,
}

/// Runs `work`, which ends at its next [`stop_point`] if `is_wanted` or the present account fails. Its small blocks count against
/// the account's limit too, since they are all allocated and freed on this thread.
pub fn stoppable<T>(is_wanted: fn() -> Result<()>, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let small_bytes_before = MemoryAccount::with_current(|account| account.0.small_bytes.load(Relaxed)).unwrap_or(0);
    let outermost = PRESENT.get().or(Some(StoppableWork { small_bytes_before, is_wanted }));
    let outcome = catch_unwind(AssertUnwindSafe(|| run_as(outermost, work)));
    outcome.unwrap_or_else(|payload| Err(*payload.downcast::<Error>().unwrap_or_else(|panic| resume_unwind(panic))))
}

/// Makes each poll of `work` [`stoppable`].
pub async fn stoppable_polls<T>(is_wanted: fn() -> Result<()>, work: impl Future<Output = T>) -> Result<T> {
    let mut work = pin!(work);
    poll_fn(|context| match stoppable(is_wanted, || Ok(work.as_mut().poll(context))) {
        Ok(polled) => polled.map(Ok),
        Err(error) => Poll::Ready(Err(error)),
    })
    .await
}

/// Runs `work` to its end, whatever becomes of the present query. It is for work that others depend on too.
pub fn uninterrupted<T>(work: impl FnOnce() -> T) -> T {
    run_as(None, work)
}

fn run_as<T>(stoppable: Option<StoppableWork>, work: impl FnOnce() -> T) -> T {
    struct OuterWork(Option<StoppableWork>);

    impl Drop for OuterWork {
        fn drop(&mut self) {
            PRESENT.set(self.0);
        }
    }

    let _restore = OuterWork(PRESENT.replace(stoppable));
    work()
}

/// Ends the present [`stoppable`] work if it is no longer wanted, or if its account has no room for what it has built.
#[inline]
pub fn stop_point() {
    let Some(StoppableWork { small_bytes_before, is_wanted }) = PRESENT.get() else { return };
    let built = MemoryAccount::with_current(|account| account.0.small_bytes.load(Relaxed) - small_bytes_before);
    if let Err(error) = MemoryAccount::check_room(built.unwrap_or(0).max(0) as u64).and_then(|()| is_wanted())
        && !std::thread::panicking()
    {
        resume_unwind(Box::new(error));
    }
}

#[cfg(test)]
mod tests {
    use silt_core::error::SqlState;

    use super::*;

    #[test]
    fn work_stops_once_its_small_blocks_pass_the_limit_or_it_is_not_wanted() {
        let account = MemoryAccount::new(1000);
        let mut steps = 0;
        let mut grow = || {
            for _ in 0..100 {
                account.0.small_bytes.fetch_add(100, Relaxed);
                stop_point();
                steps += 1;
            }
            Ok(())
        };
        assert_eq!(stoppable(|| Err(Error::retry("stop")), &mut grow), Err(Error::retry("stop")));
        assert_eq!(
            account.charge(|| stoppable(|| Ok(()), &mut grow)).unwrap_err().sql_state(),
            SqlState::OUT_OF_MEMORY
        );
        assert_eq!(steps, 10);
        // Outside such work, it does nothing.
        account.charge(stop_point);
    }
}
