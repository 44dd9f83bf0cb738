//! The threads that apply. Slots with work wait in one line, and each worker takes the next for a turn.
//!
//! A worker goes on until the line is empty. So a feed that touches a hundred small tables costs one hand-over to a
//! thread, not a hundred.
//!
//! Slots whose few writes are resting are only listed. A reader that needs one puts it at the head of the line. The
//! others have their turn a few times a second, whenever the line is empty.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use silt_core::Lsn;
use silt_host::Cores;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use super::indexes::Download;
use super::slot::{Slot, Stop};

/// Less work than this is not worth waking another thread for.
const BYTES_PER_WORKER: usize = 256 << 10;
/// How many foreground threads a delta node should have. Apply always leaves some of them to readers and the disk.
pub const FOREGROUND_THREADS: usize = 16;
const MAX_WORKERS: usize = FOREGROUND_THREADS - 6;
/// A reader waits for at most this many tablets in a row, unless it needs more than there are workers for.
const SLOTS_PER_HURRIED_WORKER: usize = 2;
const LONGEST_REST: Duration = Duration::from_millis(200);

/// A slot is in at most one of `ready` and `stalled`, and one of `resting` and `rested`, once. That bounds them.
pub struct Workers {
    ready: Mutex<VecDeque<Arc<Slot>>>,
    work_came: Notify,
    resting: Mutex<Vec<Arc<Slot>>>,
    rest_began: Notify,
    rested: Mutex<VecDeque<Arc<Slot>>>,
    stalled: Mutex<Vec<(Arc<Slot>, Arc<Download>)>>,
    slot_stalled: Notify,
    /// A permit for each KiB that may be queued.
    room: Arc<Semaphore>,
    room_kib: u32,
}

impl Workers {
    pub fn new(queue_bytes: u64) -> Self {
        let room_kib = (queue_bytes >> 10).clamp(1, 1 << 28) as u32;
        Self {
            ready: Mutex::default(),
            work_came: Notify::new(),
            resting: Mutex::default(),
            rest_began: Notify::new(),
            rested: Mutex::default(),
            stalled: Mutex::default(),
            slot_stalled: Notify::new(),
            room: Arc::new(Semaphore::new(room_kib as usize)),
            room_kib,
        }
    }

    /// Waits until this much more may be queued.
    pub async fn make_room(&self, bytes: usize) -> OwnedSemaphorePermit {
        let kib = bytes.div_ceil(1 << 10).min(self.room_kib as usize) as u32;
        if self.room.available_permits() < kib as usize {
            self.end_rest();
        }
        self.room.clone().acquire_many_owned(kib).await.expect("it is never closed")
    }

    /// `bytes` is roughly how much work they have.
    pub fn schedule(&self, slots: Vec<Arc<Slot>>, bytes: usize) {
        let workers = slots.len().min(1 + bytes / BYTES_PER_WORKER).min(MAX_WORKERS);
        self.ready.lock().extend(slots);
        (0..workers).for_each(|_| self.work_came.notify_one());
    }

    /// For a reader that is about to wait until these have applied `at`.
    pub fn hurry<'a>(&self, slots: impl Iterator<Item = &'a Arc<Slot>>, at: Lsn) {
        let roused = Vec::from_iter(slots.filter(|slot| slot.rouse(at)).cloned());
        let waiting = {
            let mut ready = self.ready.lock();
            roused.into_iter().rev().for_each(|slot| ready.push_front(slot));
            ready.len()
        };
        (0..waiting.div_ceil(SLOTS_PER_HURRIED_WORKER).min(MAX_WORKERS)).for_each(|_| self.work_came.notify_one());
    }

    /// These have work that can rest.
    pub fn list(&self, slots: Vec<Arc<Slot>>) {
        let mut resting = self.resting.lock();
        if resting.is_empty() && !slots.is_empty() {
            self.rest_began.notify_one();
        }
        resting.extend(slots);
    }

    fn end_rest(&self) {
        let resting = std::mem::take(&mut *self.resting.lock());
        self.rested.lock().extend(resting);
        self.work_came.notify_one();
    }

    async fn time_rests(&self) -> Infallible {
        loop {
            self.rest_began.notified().await;
            tokio::time::sleep(LONGEST_REST).await;
            self.end_rest();
        }
    }

    pub async fn run(self: &Arc<Self>, cores: &Cores) -> Infallible {
        let worker = |_| async move {
            loop {
                self.work_came.notified().await;
                let workers = self.clone();
                cores.foreground(move || workers.drain()).await;
            }
        };
        let workers = join_all((0..(2 * cores.background_threads()).min(MAX_WORKERS)).map(worker));
        tokio::select! {
            biased;
            never = self.resume_stalled() => never,
            never = self.time_rests() => never,
            _ = workers => unreachable!("workers never end"),
        }
    }

    fn next_slot(&self) -> Option<Arc<Slot>> {
        let ready = self.ready.lock().pop_front();
        ready.or_else(|| std::iter::from_fn(|| self.rested.lock().pop_front()).find(|slot| slot.come_round()))
    }

    fn drain(&self) {
        while let Some(slot) = self.next_slot() {
            match slot.run() {
                Stop::Idle => {}
                Stop::Yield => {
                    let mut ready = self.ready.lock();
                    if !ready.is_empty() {
                        self.work_came.notify_one();
                    }
                    ready.push_back(slot);
                }
                Stop::Split(children) => self.schedule([vec![slot], children].concat(), usize::MAX),
                Stop::AwaitIndex(download) => {
                    metrics::counter!("silt_delta_index_stalls_total").increment(1);
                    self.stalled.lock().push((slot, download));
                    self.slot_stalled.notify_one();
                }
            }
        }
    }

    async fn resume_stalled(&self) -> Infallible {
        let mut waits = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(slot) = waits.next() => self.schedule(vec![slot], 0),
                () = self.slot_stalled.notified() => {
                    waits.extend(self.stalled.lock().drain(..).map(|(slot, download)| async move {
                        // The swap itself meets any error.
                        drop(download.finished().await);
                        slot
                    }));
                }
            }
        }
    }
}
