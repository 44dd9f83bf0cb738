//! Keeps work that grows with the data off the threads that carry heartbeats and logins.
//!
//! A task of its own is not enough. A node of one core has one async thread. With more, the thread that was watching the sockets
//! and timers may be the one that runs the long task, and then the others sleep on.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// As much as the runtime's own threads have.
const STACK_BYTES: usize = 32 << 20;

/// Polls `work` on a new thread, until it ends or this future is dropped. Its sockets, its timers and the tasks that it spawns
/// are still the caller's runtime's.
pub(crate) async fn on_own_thread<T: Send + 'static>(name: &str, work: impl Future<Output = T> + Send + 'static) -> T {
    let (runtime, work) = (Handle::current(), Box::pin(work));
    let (mut done, outcome) = oneshot::channel();
    let run = move || {
        let until_dropped = async {
            tokio::select! {
                biased;
                () = done.closed() => None,
                value = work => Some(value),
            }
        };
        if let Some(outcome) = catch_unwind(AssertUnwindSafe(|| runtime.block_on(until_dropped))).transpose() {
            done.send(outcome).ok();
        }
    };
    std::thread::Builder::new()
        .name(name.to_owned())
        .stack_size(STACK_BYTES)
        .spawn(run)
        .expect("a node can start threads");
    outcome.await.expect("the thread answers whoever still waits").unwrap_or_else(|panic| resume_unwind(panic))
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn heartbeats_go_on_while_the_work_does_not_yield() {
        let (beat, beats) = mpsc::channel();
        let work = async move { (0..10).take_while(|_| beats.recv_timeout(Duration::from_secs(60)).is_ok()).count() };
        let beating = async {
            loop {
                tokio::time::sleep(Duration::from_millis(1)).await;
                beat.send(()).ok();
            }
        };
        tokio::select! {
            heard = on_own_thread("work", work) => assert_eq!(heard, 10),
            never = beating => never,
        }
    }

    #[tokio::test]
    async fn the_work_is_dropped_with_its_future() {
        let (held, dropped) = oneshot::channel::<()>();
        let work = async move { (std::future::pending::<()>().await, held) };
        tokio::time::timeout(Duration::from_millis(10), on_own_thread("work", work)).await.unwrap_err();
        dropped.await.unwrap_err();
    }

    #[tokio::test]
    #[should_panic(expected = "broken")]
    async fn a_panic_reaches_the_caller() {
        on_own_thread("work", async { panic!("broken") }).await
    }
}
