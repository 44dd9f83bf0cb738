//! The pool of threads that apply events. Mailboxes with work wait in one run queue, and each runs for a quantum.
//!
//! A worker goes on until the run queue is empty. So a stretch of the log that touches a hundred small tables costs one
//! hand-over to a thread, and not a hundred.
//!
//! A mailbox with only a few deferred writes is kept in a separate list. A reader that needs it moves it to the front
//! of the run queue. Otherwise it becomes due after [`FLUSH_INTERVAL`], and runs when the run queue is empty.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use silt_core::{Lsn, Result};
use silt_host::{ByteBudget, Cores};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use super::backlogs::Backlogs;
use super::mailbox::{Mailbox, Stop};
use crate::settings::DOWNLOAD_CHECK_INTERVAL;

/// Less work than this is not worth waking another thread for.
const BYTES_PER_WORKER: usize = 256 << 10;
/// How many foreground threads a delta node should have. Apply always leaves some of them to readers and the disk.
pub const FOREGROUND_THREADS: usize = 16;
const MAX_WORKERS: usize = FOREGROUND_THREADS - 6;
/// A reader waits for at most this many tablets in a row, unless it needs more than there are workers for.
const MAILBOXES_PER_WOKEN_WORKER: usize = 2;
const FLUSH_INTERVAL: Duration = Duration::from_millis(200);

/// The queues are bounded by the number of mailboxes: each is at most once in `ready` or `stalled`, and at most once in
/// `deferred` or `due`.
pub struct Workers {
    ready: Mutex<VecDeque<Arc<Mailbox>>>,
    work_came: Notify,
    deferred: Mutex<Vec<Arc<Mailbox>>>,
    deferral_began: Notify,
    due: Mutex<VecDeque<Arc<Mailbox>>>,
    stalled: Mutex<Vec<(Arc<Mailbox>, futures::future::BoxFuture<'static, ()>)>>,
    mailbox_stalled: Notify,
    /// Counts the mailboxes that are waiting for an index.
    waiting: ByteBudget,
    /// A permit for each KiB that may be queued.
    room: Arc<Semaphore>,
    room_kib: u32,
    /// Workers pass through this before each quantum.
    gate: RwLock<()>,
    pub backlogs: Backlogs,
}

impl Workers {
    pub fn new(queue_bytes: u64) -> Self {
        let room_kib = (queue_bytes >> 10).clamp(1, 1 << 28) as u32;
        Self {
            ready: Mutex::default(),
            work_came: Notify::new(),
            deferred: Mutex::default(),
            deferral_began: Notify::new(),
            due: Mutex::default(),
            stalled: Mutex::default(),
            mailbox_stalled: Notify::new(),
            waiting: ByteBudget::default(),
            room: Arc::new(Semaphore::new(room_kib as usize)),
            room_kib,
            gate: RwLock::default(),
            backlogs: Backlogs::default(),
        }
    }

    /// Waits until this much more may be queued.
    pub async fn make_room(&self, bytes: usize) -> OwnedSemaphorePermit {
        let kib = bytes.div_ceil(1 << 10).min(self.room_kib as usize) as u32;
        if self.room.available_permits() < kib as usize {
            self.release_deferred();
        }
        self.room.clone().acquire_many_owned(kib).await.expect("it is never closed")
    }

    pub fn is_waiting_for_an_index(&self) -> bool {
        self.waiting.used_bytes() > 0
    }

    /// No worker begins another quantum until the guard is dropped.
    pub fn pause(&self) -> RwLockWriteGuard<'_, ()> {
        self.gate.write()
    }

    /// `bytes` is roughly how much work they have.
    pub fn schedule(&self, mailboxes: Vec<Arc<Mailbox>>, bytes: usize) {
        let workers = mailboxes.len().min(1 + bytes / BYTES_PER_WORKER).min(MAX_WORKERS);
        self.ready.lock().extend(mailboxes);
        (0..workers).for_each(|_| self.work_came.notify_one());
    }

    /// Runs these mailboxes ahead of all others, because a reader is about to wait until they have applied `at`.
    pub fn prioritize<'a>(&self, mailboxes: impl Iterator<Item = &'a Arc<Mailbox>>, at: Lsn) {
        let mut woken = Vec::new();
        for mailbox in mailboxes {
            if mailbox.wake(at) {
                woken.push(mailbox.clone());
            }
        }
        let waiting = {
            let mut ready = self.ready.lock();
            woken.into_iter().rev().for_each(|mailbox| ready.push_front(mailbox));
            ready.len()
        };
        (0..waiting.div_ceil(MAILBOXES_PER_WOKEN_WORKER).min(MAX_WORKERS)).for_each(|_| self.work_came.notify_one());
    }

    /// Adds mailboxes with deferred writes to the list, and starts the flush timer if the list was empty.
    pub fn list(&self, mailboxes: Vec<Arc<Mailbox>>) {
        let mut deferred = self.deferred.lock();
        if deferred.is_empty() && !mailboxes.is_empty() {
            self.deferral_began.notify_one();
        }
        deferred.extend(mailboxes);
    }

    fn release_deferred(&self) {
        let deferred = std::mem::take(&mut *self.deferred.lock());
        self.due.lock().extend(deferred);
        self.work_came.notify_one();
    }

    async fn run_flush_timer(&self) -> Infallible {
        loop {
            self.deferral_began.notified().await;
            tokio::time::sleep(FLUSH_INTERVAL).await;
            self.release_deferred();
        }
    }

    /// A mailbox that waits for a download is given up if `check_wait` fails for it.
    pub async fn run(self: &Arc<Self>, cores: &Cores, check_wait: impl Fn(&Mailbox) -> Result<()>) -> Infallible {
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
            never = self.resume_stalled(&check_wait) => never,
            never = self.run_flush_timer() => never,
            _ = workers => unreachable!("workers never end"),
        }
    }

    fn next_mailbox(&self) -> Option<Arc<Mailbox>> {
        if let Some(mailbox) = self.ready.lock().pop_front() {
            return Some(mailbox);
        }
        loop {
            let mailbox = self.due.lock().pop_front()?;
            if mailbox.wake_from_list() {
                return Some(mailbox);
            }
        }
    }

    fn drain(&self) {
        while let Some(mailbox) = self.next_mailbox() {
            drop(self.gate.read());
            match self.backlogs.run(&mailbox) {
                Stop::Idle => {}
                Stop::Yield => {
                    let mut ready = self.ready.lock();
                    if !ready.is_empty() {
                        self.work_came.notify_one();
                    }
                    ready.push_back(mailbox);
                }
                Stop::Split(children) => self.schedule([vec![mailbox], children].concat(), usize::MAX),
                Stop::AwaitDownload(download) => {
                    metrics::counter!("silt_delta_index_stalls_total").increment(1);
                    self.stalled.lock().push((mailbox, download));
                    self.mailbox_stalled.notify_one();
                }
            }
        }
    }

    async fn resume_stalled(&self, check_wait: &impl Fn(&Mailbox) -> Result<()>) -> Infallible {
        let mut waits = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(mailbox) = waits.next() => self.schedule(vec![mailbox], 0),
                () = self.mailbox_stalled.notified() => {
                    waits.extend(self.stalled.lock().drain(..).map(|(mailbox, mut download)| async move {
                        let _waiting = self.waiting.reserve(1);
                        // The swap itself meets any error.
                        while tokio::time::timeout(DOWNLOAD_CHECK_INTERVAL, &mut download).await.is_err() {
                            if let Err(error) = check_wait(&mailbox) {
                                mailbox.fail(error);
                                break;
                            }
                        }
                        mailbox
                    }));
                }
            }
        }
    }
}
