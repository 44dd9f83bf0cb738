//! The threads that apply. Slots with work wait in one line, and each worker takes the next for a turn.
//!
//! A worker goes on until the line is empty. So a feed that touches a hundred small tables costs one hand-over to a
//! thread, not a hundred.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use silt_host::Cores;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use super::indexes::Download;
use super::slot::{Slot, Stop};

/// Less work than this is not worth waking another thread for.
const BYTES_PER_WORKER: usize = 256 << 10;
const MAX_WORKERS: usize = 16;

/// A slot is in at most one of these lists, once, which bounds them.
pub struct Workers {
    ready: Mutex<VecDeque<Arc<Slot>>>,
    work_came: Notify,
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
            stalled: Mutex::default(),
            slot_stalled: Notify::new(),
            room: Arc::new(Semaphore::new(room_kib as usize)),
            room_kib,
        }
    }

    /// Waits until this much more may be queued.
    pub async fn make_room(&self, bytes: usize) -> OwnedSemaphorePermit {
        let kib = bytes.div_ceil(1 << 10).min(self.room_kib as usize) as u32;
        self.room.clone().acquire_many_owned(kib).await.expect("it is never closed")
    }

    /// `bytes` is roughly how much work they have.
    pub fn schedule(&self, slots: Vec<Arc<Slot>>, bytes: usize) {
        let workers = slots.len().min(1 + bytes / BYTES_PER_WORKER).min(MAX_WORKERS);
        self.ready.lock().extend(slots);
        (0..workers).for_each(|_| self.work_came.notify_one());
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
            _ = workers => unreachable!("workers never end"),
        }
    }

    fn drain(&self) {
        for slot in std::iter::from_fn(|| self.ready.lock().pop_front()) {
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
