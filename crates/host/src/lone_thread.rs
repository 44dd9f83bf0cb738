//! A runtime with one async thread, which no long piece of work may hold up.
//!
//! Tasks that wake one another in a chain, as Raft's do, cost far less on one thread than on several. But that thread also
//! answers heartbeats. So whatever may take long, or wait for a lock that such work holds, is wrapped in [`step_aside`]: another
//! thread then takes over all the other tasks, and becomes the async one.

use std::cell::Cell;

thread_local! {
    static IS_OF_LONE_RUNTIME: Cell<bool> = const { Cell::new(false) };
}

/// Each thread of a multi-threaded runtime that has only one worker calls this when it starts.
pub fn adopt() {
    IS_OF_LONE_RUNTIME.set(true);
}

/// Runs `work` on this thread. In any other runtime it does no more than that.
pub fn step_aside<T>(work: impl FnOnce() -> T) -> T {
    if IS_OF_LONE_RUNTIME.get() { tokio::task::block_in_place(work) } else { work() }
}

/// The same, but only if the work is long. Stepping aside costs about as much as waking a thread.
pub fn step_aside_if<T>(is_long: bool, work: impl FnOnce() -> T) -> T {
    if is_long { step_aside(work) } else { work() }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use super::*;

    #[test]
    fn other_tasks_and_their_timers_run_while_one_has_stepped_aside() {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).on_thread_start(adopt).enable_time().build().unwrap();
        let long_work = runtime.spawn(async {
            let (beat, heard) = mpsc::channel();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(1)).await;
                beat.send(())
            });
            step_aside(|| heard.recv_timeout(Duration::from_secs(60)))
        });
        assert_eq!(runtime.block_on(long_work).unwrap(), Ok(()));
    }
}
