//! Processes that can be frozen, or killed outright.
//!
//! Tasks on one runtime cannot be told apart, so here each process has a runtime and a clock of its own. They take
//! turns on one thread, a tick each:
//!
//! ```text
//! test  ▪ ▪ ▪ ▪ ▪ ▪ ▪ ▪
//! a     ▪ ▪ ▪ ▪ ▪ ▪ ▪ ▪
//! b     ▪ ▪         ▪ ▪     paused: when it wakes, its overdue timers race the messages that have piled up
//! c     ▪ ▪ ▪               dropped: none of its tasks is ever polled again
//! ```
//!
//! An `Instant` means nothing in another process, just as on real machines.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::time::{advance, sleep, timeout};

/// Clones share one set of processes.
#[derive(Clone, Default)]
pub struct Lockstep {
    newly_started: Rc<RefCell<Vec<ProcessRuntime>>>,
    elapsed_ms: Arc<AtomicU64>,
}

/// Dropping it kills every task that it has.
pub struct Process {
    pub runtime: Handle,
    is_paused: Rc<Cell<bool>>,
}

struct ProcessRuntime {
    runtime: Runtime,
    is_paused: Weak<Cell<bool>>,
    missed: Duration,
}

impl Lockstep {
    /// Runs `test`, and the processes that it starts. A message may take a tick longer than the network says.
    pub fn run<T>(tick: Duration, test: impl AsyncFnOnce(Self) -> T) -> T {
        let lockstep = Self::default();
        let own = paused_runtime("test");
        let mut runtimes = Vec::new();
        let mut test = pin!(test(lockstep.clone()));
        loop {
            if let Ok(outcome) = own.block_on(async { timeout(tick, &mut test).await }) {
                return outcome;
            }
            runtimes.append(&mut lockstep.newly_started.borrow_mut());
            runtimes.retain(|scheduled| scheduled.is_paused.strong_count() > 0);
            runtimes.iter_mut().for_each(|scheduled| scheduled.run_tick(tick));
            lockstep.elapsed_ms.fetch_add(tick.as_millis() as u64, Ordering::Relaxed);
        }
    }

    pub fn process(&self, name: &str) -> Process {
        let runtime = paused_runtime(name);
        let process = Process { runtime: runtime.handle().clone(), is_paused: Rc::default() };
        let scheduled =
            ProcessRuntime { runtime, is_paused: Rc::downgrade(&process.is_paused), missed: Duration::ZERO };
        self.newly_started.borrow_mut().push(scheduled);
        process
    }

    /// The time since the run began, which is the same in every process.
    pub fn stopwatch(&self) -> impl Fn() -> Duration + Send + Sync + use<> {
        let elapsed_ms = self.elapsed_ms.clone();
        move || Duration::from_millis(elapsed_ms.load(Ordering::Relaxed))
    }
}

impl Process {
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.set(is_paused);
    }
}

impl ProcessRuntime {
    fn run_tick(&mut self, tick: Duration) {
        if self.is_paused.upgrade().is_some_and(|is_paused| is_paused.get()) {
            self.missed += tick;
            return;
        }
        let missed = std::mem::take(&mut self.missed);
        self.runtime.block_on(async {
            if !missed.is_zero() {
                advance(missed).await;
            }
            sleep(tick).await;
        });
    }
}

fn paused_runtime(name: &str) -> Runtime {
    Builder::new_current_thread()
        .name(name)
        .enable_time()
        .start_paused(true)
        .build()
        .expect("it has no threads to start")
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[test]
    fn a_paused_process_misses_its_timers_and_a_dropped_one_ends() {
        let seconds = Lockstep::run(Duration::from_millis(10), async |lockstep| {
            let (process, (note, mut notes)) = (lockstep.process("counter"), tokio::sync::mpsc::unbounded_channel());
            let count = async move {
                let began = Instant::now();
                while note.send(began.elapsed().as_secs()).is_ok() {
                    sleep(Duration::from_secs(1)).await;
                }
            };
            process.runtime.spawn(async { drop(tokio::spawn(count)) });
            for is_paused in [false, true, false] {
                process.set_paused(is_paused);
                sleep(Duration::from_millis(2600)).await;
            }
            drop(process);
            futures::StreamExt::collect::<Vec<_>>(futures::stream::poll_fn(|cx| notes.poll_recv(cx))).await
        });
        assert_eq!(seconds, [0, 1, 2, 5, 6, 7]);
    }
}
