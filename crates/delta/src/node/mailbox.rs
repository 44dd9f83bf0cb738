//! A tablet's mailbox: the tablet, its lock, and the queue of events that it has yet to apply.
//!
//! Each tablet has its own queue, so a big commit or a missing index delays only the tablets that it touches. An empty
//! queue means that the tablet is as current as the dispatcher, so an idle tablet costs nothing as the log advances.
//!
//! A change is several times cheaper to apply in a batch of hundreds, and one log entry brings most tablets only a few.
//! So writes are *deferred*: they stay in the queue until a reader needs them, enough have gathered, or a timer fires.
//!
//! At most one worker runs a mailbox at a time, and it applies the events in log order.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard, RwLock, RwLockUpgradableReadGuard, RwLockWriteGuard};
use silt_core::catalog::{File, FoldScope, Job, Tablet};
use silt_core::change::Batch;
use silt_core::{Error, ErrorKind, HashRange, JobId, Lsn, Result, Schema, TableId, TabletId, UnixMillis};
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::Instant;

use super::bitmaps::BitmapDownload;
use super::indexes::Download;
use super::spilled_runs::ResidentChunks;
use super::staged::StagedBatch;
use crate::tablet::{BatchContext, DeltaTablet, TabletUsage, Write};

/// A worker lets other tablets run after it has applied this many bytes to one.
const QUANTUM_BYTES: usize = 1 << 20;
/// A mailbox is scheduled once it has this many changes. Applying fewer delays a reader by well under a millisecond.
const MIN_BATCH_CHANGES: usize = 512;
/// A write keeps readers out for about this long at a time, or for as long as they have kept it waiting.
const TURN: Duration = Duration::from_micros(200);
const LONG_HOLD: Duration = Duration::from_millis(1);

pub struct QueuedEvent {
    pub lsn: Lsn,
    pub at: UnixMillis,
    pub event: Event,
    /// Counts against the bound on queued bytes until the event has been applied. This is the backpressure on the
    /// dispatcher.
    pub _room: Arc<OwnedSemaphorePermit>,
}

/// A step of the log, as it concerns one tablet.
#[derive(Clone)]
pub enum Event {
    /// The number is an estimate of how many of the batch's changes belong to this tablet.
    Write(Arc<(Batch, BatchContext)>, usize),
    WriteStaged(Arc<(StagedBatch, BatchContext)>),
    Alter(Arc<Schema>),
    BeginJob(Arc<Job>),
    AbortJob(JobId),
    Swap {
        job: Arc<Job>,
        indexes: Vec<Arc<Download>>,
    },
    Load {
        files: Vec<Arc<File>>,
        indexes: Vec<Arc<Download>>,
        dead: Arc<BitmapDownload>,
    },
    BeginSplit(Vec<HashRange>),
    FinishSplit {
        children: Vec<Arc<Mailbox>>,
    },
    Checkpoint,
    Retire,
    /// As `Retire`, but the next checkpoint is to save what the tablet holds.
    Depart,
}

impl Event {
    fn lacks_an_object(&self) -> bool {
        if matches!(self, Self::Load { dead, .. } if dead.outcome().is_some_and(Result::is_err)) {
            return true;
        }
        let (Self::Swap { indexes, .. } | Self::Load { indexes, .. }) = self else { return false };
        indexes.iter().any(|index| matches!(index.outcome(), Some(Err(_))))
    }

    /// Roughly how much work it is.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Write(write, _) => write.0.size_bytes() + write.1.column_bytes,
            Self::WriteStaged(write) => write.0.size_bytes(),
            Self::BeginJob(_) | Self::Swap { .. } | Self::FinishSplit { .. } => QUANTUM_BYTES,
            _ => 64,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Following,
    /// The tablet stays at a pin's LSN. The horizon does not affect it, and it does not count against the delta's
    /// budget.
    Rehydrated,
}

pub struct Mailbox {
    pub id: TabletId,
    pub table: TableId,
    pub hashes: HashRange,
    pub purpose: Purpose,
    pub serial: u64,
    this: Weak<Mailbox>,
    dirty: Arc<DirtySet>,
    memory: Arc<ResidentChunks>,
    tablet: RwLock<Option<DeltaTablet>>,
    state: Mutex<MailboxState>,
    progress: Notify,
}

struct MailboxState {
    queue: VecDeque<QueuedEvent>,
    queued_bytes: usize,
    /// The work that a worker has taken off the queue, and its first LSN.
    in_hand: Option<Arc<Vec<QueuedEvent>>>,
    applying: Option<Lsn>,
    /// How many events came before those.
    finished: u64,
    /// Whether a worker is running the mailbox or is going to. Whoever sets this must hand the mailbox to the workers.
    scheduled: bool,
    /// Whether the mailbox is in the workers' list of those with deferred writes.
    listed: bool,
    deferred_changes: usize,
    failed: Option<Error>,
    /// The LSN of its last event other than a checkpoint, and the last horizon to which it has released memory.
    changed_at: Lsn,
    released_to: Lsn,
    departed_at: Option<Lsn>,
    /// Whether upkeep has been told to look at it.
    is_dirty: bool,
}

/// What the caller of [`Mailbox::push`] must do so that the event gets applied.
#[must_use]
pub enum Wakeup {
    None,
    /// Add the mailbox to the workers' list of those with deferred writes.
    List,
    Schedule,
}

/// Why a worker has stopped running a mailbox.
pub enum Stop {
    Idle,
    /// It has more to do, after the others have had a turn.
    Yield,
    /// Its next event needs a key index or a bitmap, which has arrived once this resolves.
    AwaitDownload(BoxFuture<'static, ()>),
    /// The tablet has split. Its children now have their tablets, and must be scheduled.
    Split(Vec<Arc<Mailbox>>),
}

impl Mailbox {
    pub fn new(
        entry: &Tablet,
        tablet: Option<DeltaTablet>,
        purpose: Purpose,
        dirty: Arc<DirtySet>,
        memory: Arc<ResidentChunks>,
    ) -> Arc<Self> {
        let state = MailboxState {
            queue: VecDeque::new(),
            queued_bytes: 0,
            in_hand: None,
            finished: 0,
            applying: tablet.is_none().then_some(Lsn::ZERO),
            scheduled: tablet.is_none(),
            listed: false,
            deferred_changes: 0,
            failed: None,
            changed_at: Lsn::ZERO,
            released_to: Lsn::ZERO,
            departed_at: None,
            is_dirty: false,
        };
        let mailbox = Arc::new_cyclic(|this| Self {
            id: entry.id,
            table: entry.table,
            hashes: entry.hashes,
            purpose,
            serial: dirty.new_serial(),
            this: this.clone(),
            dirty,
            memory,
            tablet: RwLock::new(tablet),
            state: Mutex::new(state),
            progress: Notify::new(),
        });
        mailbox.mark_dirty();
        mailbox
    }

    /// Has upkeep look at it again.
    pub fn mark_dirty(&self) {
        self.mark_dirty_locked(&mut self.state.lock());
    }

    fn mark_dirty_locked(&self, state: &mut MailboxState) {
        if !state.is_dirty {
            state.is_dirty = true;
            self.dirty.add(self.serial, self.this.clone());
        }
    }

    pub fn push(&self, work: QueuedEvent) -> Wakeup {
        let mut state = self.state.lock();
        if let Some(error) = state.failed.clone() {
            drop(state);
            work.abandon(&error);
            return Wakeup::None;
        }
        state.deferred_changes += match work.event {
            Event::Write(_, changes) => changes,
            // Every tablet gets it at once, and no reader should have to queue behind them all.
            Event::Checkpoint => 0,
            _ => MIN_BATCH_CHANGES,
        };
        if matches!(work.event, Event::Depart) {
            state.departed_at = Some(work.lsn);
        }
        state.queued_bytes += work.event.size_bytes();
        state.queue.push_back(work);
        self.mark_dirty_locked(&mut state);
        if state.scheduled {
            Wakeup::None
        } else if state.deferred_changes >= MIN_BATCH_CHANGES {
            state.scheduled = true;
            Wakeup::Schedule
        } else if state.listed {
            Wakeup::None
        } else {
            state.listed = true;
            Wakeup::List
        }
    }

    /// Stops deferring its writes if it has any event up to `at`. Returns whether the caller must now schedule it.
    #[must_use]
    pub fn wake(&self, at: Lsn) -> bool {
        let mut state = self.state.lock();
        let must_schedule = !state.scheduled && state.queue.front().is_some_and(|work| work.lsn <= at);
        state.scheduled |= must_schedule;
        must_schedule
    }

    /// Like [`Self::wake`], but for all its events, when it leaves the workers' list.
    #[must_use]
    pub fn wake_from_list(&self) -> bool {
        self.state.lock().listed = false;
        self.wake(Lsn(u64::MAX))
    }

    /// Applies queued events for one quantum, and returns their size too.
    pub fn run(&self) -> (Stop, usize) {
        let mut spent_bytes = 0;
        // The last events are freed here, and not under the lock.
        let mut last_works = None;
        let stop = loop {
            let works = match self.dequeue(&mut spent_bytes) {
                ControlFlow::Continue(works) => works,
                ControlFlow::Break(stop) => break stop,
            };
            // A reader that waits for the last events need not wait for these too.
            if last_works.replace(works.clone()).is_some() {
                self.progress.notify_waiters();
            }
            let work = &works[0];
            if let Err(error) = self.apply(&works) {
                let error = if work.event.lacks_an_object() { error } else { Error::internal(error) };
                work.abandon(&error);
                self.fail(error.context(format_args!("applying the log from LSN {}", work.lsn)));
            } else if let Event::FinishSplit { children } = &work.event {
                break Stop::Split(children.clone());
            }
        };
        self.progress.notify_waiters();
        (stop, spent_bytes)
    }

    pub fn queued_bytes(&self) -> u64 {
        self.state.lock().queued_bytes as u64
    }

    /// Takes as many writes as the quantum allows, or one event of another kind. If there is nothing to apply now, it returns
    /// the reason.
    fn dequeue(&self, spent: &mut usize) -> ControlFlow<Stop, Arc<Vec<QueuedEvent>>> {
        let mut state = self.state.lock();
        let done = state.in_hand.take().map_or(0, |works| works.len() as u64);
        state.finished += done;
        if let Some(done) = state.applying.take() {
            self.mark_dirty_locked(&mut state);
            // It may have been told of a horizon that it had yet to reach.
            state.released_to = state.released_to.min(done);
        }
        let Some(next) = state.queue.front() else {
            state.scheduled = false;
            state.deferred_changes = 0;
            return ControlFlow::Break(Stop::Idle);
        };
        if let Event::Swap { indexes, .. } | Event::Load { indexes, .. } = &next.event
            && let Some(missing) = indexes.iter().find(|index| index.outcome().is_none())
        {
            let missing = missing.clone();
            return ControlFlow::Break(Stop::AwaitDownload(async move { drop(missing.finished().await) }.boxed()));
        } else if let Event::Load { dead, .. } = &next.event
            && dead.outcome().is_none()
        {
            let missing = dead.clone();
            return ControlFlow::Break(Stop::AwaitDownload(async move { missing.finished().await }.boxed()));
        } else if *spent >= QUANTUM_BYTES {
            return ControlFlow::Break(Stop::Yield);
        }
        state.applying = Some(next.lsn);
        let mut works = Vec::<QueuedEvent>::new();
        let is_write = |work: &QueuedEvent| matches!(work.event, Event::Write(..));
        while let Some(work) = state.queue.pop_front_if(|next| {
            works.last().is_none_or(|last| is_write(last) && is_write(next) && *spent < QUANTUM_BYTES)
        }) {
            *spent += work.event.size_bytes();
            state.queued_bytes -= work.event.size_bytes();
            if !matches!(work.event, Event::Checkpoint) {
                state.changed_at = work.lsn;
            }
            works.push(work);
        }
        ControlFlow::Continue(state.in_hand.insert(Arc::new(works)).clone())
    }

    fn apply(&self, works: &[QueuedEvent]) -> Result<()> {
        let QueuedEvent { lsn, at, ref event, .. } = works[0];
        let always = |change: &dyn Fn(&mut DeltaTablet)| {
            timed("other", || self.tablet.write().as_mut().map(change).ok_or_else(|| self.being_rebuilt()))
        };
        match event {
            Event::Write(..) => self.write(&Vec::from_iter(works.iter().filter_map(QueuedEvent::as_write))),
            Event::WriteStaged(write) => {
                let (batch, shared) = (&write.0.load()?, &write.1);
                self.write(&[Write { lsn, at, batch, shared }])
            }
            Event::Alter(schema) => always(&|tablet| tablet.alter(schema.clone())),
            Event::BeginJob(job) => {
                let will_seal = job.folds_delta && job.scope == FoldScope::All;
                let finish = |tablet: &DeltaTablet| Ok(if will_seal { tablet.finish_runs() } else { Vec::new() });
                self.turn("begin", finish, |tablet, runs, _| {
                    tablet.end_runs_as(runs);
                    tablet.begin_job(job);
                    Ok(())
                })
            }
            Event::AbortJob(job) => always(&|tablet| tablet.abort_job(*job)),
            Event::Swap { job, indexes } => {
                let indexes = indexes.iter().filter_map(|index| index.outcome()).collect::<Result<_>>()?;
                timed("swap", || self.lock_for(|tablet| tablet.swap(lsn, job, indexes)))
            }
            Event::Load { files, indexes, dead } => {
                let indexes = indexes.iter().filter_map(|index| index.outcome()).collect::<Result<Vec<_>>>()?;
                let dead = dead.outcome().cloned().expect("the event has waited for them")?;
                always(&|tablet| tablet.add_loaded(lsn, files, indexes.clone(), dead.clone()))
            }
            Event::BeginSplit(split_ranges) => always(&|tablet| tablet.begin_split(split_ranges)),
            Event::FinishSplit { children } => {
                let ids = Vec::from_iter(children.iter().map(|child| child.id));
                let tablets = timed("other", || self.lock_for(|tablet| tablet.finish_split(lsn, &ids)))?;
                for (child, tablet) in children.iter().zip(tablets) {
                    *child.tablet.write() = Some(tablet);
                    let mut state = child.state.lock();
                    state.applying = Some(lsn);
                    state.changed_at = lsn;
                }
                Ok(())
            }
            Event::Checkpoint => always(&|tablet| tablet.capture_image(lsn)),
            Event::Retire => always(&|tablet| tablet.retire(lsn)),
            Event::Depart => always(&|tablet| tablet.depart(lsn)),
        }
    }

    fn write(&self, writes: &[Write<'_>]) -> Result<()> {
        let mut applying =
            self.tablet.upgradable_read().as_ref().ok_or_else(|| self.being_rebuilt())?.begin_applying(writes)?;
        while !applying.is_done() {
            let applying = &mut applying;
            let prepare = move |tablet: &DeltaTablet| tablet.prepare_turn(applying).map(|()| applying);
            self.turn("write", prepare, |tablet, applying, until| {
                tablet.take_turn(applying, &*self.memory, || Instant::now() < until)
            })?;
        }
        Ok(())
    }

    /// Prepares a change while readers go on, and then makes it as [`Self::lock_for`] does. `change` is told when it should end.
    fn turn<T>(
        &self,
        what: &'static str,
        prepare: impl FnOnce(&DeltaTablet) -> Result<T>,
        change: impl FnOnce(&mut DeltaTablet, T, Instant) -> Result<()>,
    ) -> Result<()> {
        // With a plain read lock, upkeep could queue for the tablet meanwhile, and readers would queue behind that.
        let shared = self.tablet.upgradable_read();
        let (prepared, asked) = (prepare(shared.as_ref().ok_or_else(|| self.being_rebuilt())?), Instant::now());
        let (mut tablet, now) = (RwLockUpgradableReadGuard::upgrade(shared), Instant::now());
        let until = now + TURN.max(now - asked);
        let outcome = prepared.and_then(|it| timed(what, || change(tablet.as_mut().expect("it was there"), it, until)));
        if outcome.is_err() {
            *tablet = None;
        }
        RwLockWriteGuard::unlock_fair(tablet);
        outcome
    }

    /// Changes the tablet under its lock. A change that fails may be half done, so the tablet is then dropped before
    /// any reader can see it.
    fn lock_for<T>(&self, change: impl FnOnce(&mut DeltaTablet) -> Result<T>) -> Result<T> {
        let mut tablet = self.tablet.write();
        let outcome = change(tablet.as_mut().ok_or_else(|| self.being_rebuilt())?);
        if outcome.is_err() {
            *tablet = None;
        }
        outcome
    }

    /// Changes the tablet apart from the log's steps. It blocks.
    pub fn update<T>(&self, change: impl FnOnce(&mut DeltaTablet) -> Result<T>) -> Result<T> {
        let outcome = self.lock_for(change);
        self.mark_dirty();
        outcome
    }

    /// The same, for a change that cannot fail. A tablet that has been given up is left alone.
    pub fn change(&self, change: impl FnOnce(&mut DeltaTablet)) {
        if let Some(tablet) = &mut *self.tablet.write() {
            change(tablet);
        }
        self.mark_dirty();
    }

    /// As [`DeltaTablet::forget_indexes`]. It blocks.
    pub fn forget_indexes(&self) {
        self.tablet.write().iter_mut().for_each(DeltaTablet::forget_indexes);
    }

    /// It blocks, for as long as one span of work may take.
    pub fn read<T>(&self, read: impl FnOnce(&DeltaTablet) -> Result<T>) -> Result<T> {
        let outcome = self.tablet.read().as_ref().map(|tablet| timed("read", || read(tablet)));
        self.check_disk(outcome.unwrap_or_else(|| Err(self.being_rebuilt())))
    }

    /// Reads the tablet, unless that would have to wait for its lock. `read` must not use the disk.
    pub fn try_read<T>(&self, read: impl FnOnce(&DeltaTablet) -> Option<T>) -> Option<T> {
        read(self.tablet.try_read()?.as_ref()?)
    }

    /// If a read met a damaged local file, gives the tablet up. The other replica can answer meanwhile.
    pub fn check_disk<T>(&self, outcome: Result<T>) -> Result<T> {
        match outcome {
            Err(error) if error.kind == ErrorKind::Corrupt => {
                self.fail(Error::internal(error));
                Err(self.being_rebuilt())
            }
            outcome => outcome,
        }
    }

    /// Gives the tablet up. The error is `Corrupt` only if the damage is in the store, where a rebuild would meet it again.
    pub fn fail(&self, error: Error) {
        let abandoned = {
            let mut state = self.state.lock();
            if state.failed.is_some() {
                return;
            }
            state.failed = Some(error.clone());
            self.mark_dirty_locked(&mut state);
            state.queued_bytes = 0;
            std::mem::take(&mut state.queue)
        };
        if error.is_retry() {
            tracing::warn!(tablet = %self.id, %error, "a tablet waits no longer for its key indexes");
        } else {
            tracing::error!(tablet = %self.id, %error, "giving up a tablet, to rebuild it");
        }
        metrics::counter!("silt_delta_tablet_failures_total").increment(1);
        abandoned.iter().for_each(|work| work.abandon(&error));
        self.progress.notify_waiters();
    }

    pub fn has_failed(&self) -> bool {
        self.state.lock().failed.is_some()
    }

    pub fn damage_in_store(&self) -> Option<Error> {
        self.state.lock().failed.clone().filter(|error| error.kind == ErrorKind::Corrupt)
    }

    /// The first LSN that it has been given but has not wholly applied.
    pub fn pending(&self) -> Result<Option<Lsn>> {
        let state = self.sound_state()?;
        Ok(state.applying.or_else(|| Some(state.queue.front()?.lsn)))
    }

    /// Its events up to `at` that it has not wholly applied, and the number of the first. Events are numbered in order.
    pub fn unfinished(&self, at: Lsn) -> Result<(u64, Vec<Event>)> {
        let state = self.sound_state()?;
        let works = state.in_hand.iter().flat_map(|works| works.iter()).chain(&state.queue);
        Ok((state.finished, works.take_while(|work| work.lsn <= at).map(|work| work.event.clone()).collect()))
    }

    pub fn first_unfinished(&self) -> Result<u64> {
        Ok(self.sound_state()?.finished)
    }

    fn sound_state(&self) -> Result<MutexGuard<'_, MailboxState>> {
        let state = self.state.lock();
        match &state.failed {
            Some(error) => Err(Error::retry(format!("{}: {error}", self.being_rebuilt()))),
            None => Ok(state),
        }
    }

    /// Waits until the tablet has applied `at`. It must have been given all its events up to there, and been
    /// [woken](Self::wake).
    pub async fn reach(&self, at: Lsn) -> Result<()> {
        loop {
            let progress = self.progress.notified();
            if self.pending()?.is_none_or(|pending| pending > at) {
                return Ok(());
            }
            progress.await;
        }
    }

    /// A departed tablet alone is held back from the horizon, until a checkpoint has had the chance to save it.
    pub fn own_horizon(&self, horizon: Lsn, last_checkpoint: Lsn) -> Lsn {
        let unsaved = self.state.lock().departed_at.filter(|&at| at > last_checkpoint);
        unsaved.map_or(horizon, |at| horizon.min(Lsn(at.0 - 1)))
    }

    /// Frees what the horizon has passed, and counts what is left. Nothing is returned once the tablet is spent.
    pub fn tidy(&self, horizon: Lsn) -> Option<TabletUsage> {
        let must_release = {
            let mut state = self.state.lock();
            // Any later change marks it dirty again. While it has events waiting it stays dirty, as they hold `applied`
            // back.
            state.is_dirty = false;
            if state.applying.is_some() || !state.queue.is_empty() {
                self.mark_dirty_locked(&mut state);
            }
            let must_release = state.released_to < horizon && state.released_to <= state.changed_at;
            if must_release {
                state.released_to = horizon;
            }
            must_release
        };
        let count = |tablet: &DeltaTablet| (!tablet.is_expired()).then(|| tablet.usage());
        let usage = if must_release {
            let release = |tablet: &mut DeltaTablet| Ok((tablet.release(horizon), count(tablet)));
            self.lock_for(|tablet| timed("release", || release(tablet))).map(|(_deferred_drops, usage)| usage)
        } else {
            self.read(|tablet| Ok(count(tablet)))
        };
        let usage = usage.unwrap_or(Some(TabletUsage::default()))?;
        if usage.needs_sweeping {
            let _deferred_drops = self.update(|tablet| Ok(timed("sweep", || tablet.sweep())));
        }
        Some(usage)
    }

    /// The horizon at which it should be tidied again, unless it keeps nothing more for older snapshots.
    pub fn release_due(&self) -> Option<Lsn> {
        let state = self.state.lock();
        (state.released_to <= state.changed_at).then(|| state.released_to.next())
    }

    fn being_rebuilt(&self) -> Error {
        Error::retry(format!("tablet {} is being rebuilt", self.id))
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        self.dirty.add(self.serial, Weak::new());
    }
}

/// Runs something that others may be waiting behind, and counts it if it takes long.
fn timed<T>(what: &'static str, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let outcome = work();
    let took = began.elapsed();
    if took >= LONG_HOLD {
        metrics::histogram!("silt_delta_long_hold_seconds", "for" => what).record(took);
    }
    outcome
}

impl QueuedEvent {
    fn as_write(&self) -> Option<Write<'_>> {
        let Event::Write(write, _) = &self.event else { return None };
        Some(Write { lsn: self.lsn, at: self.at, batch: &write.0, shared: &write.1 })
    }

    /// The children of a split that will never be applied must not wait for it.
    fn abandon(&self, error: &Error) {
        if let Event::FinishSplit { children } = &self.event {
            children.iter().for_each(|child| child.fail(error.clone()));
        }
    }
}

/// Mailboxes by their serials. A tablet may have several.
pub type Mailboxes = BTreeMap<u64, Weak<Mailbox>>;

/// The mailboxes that upkeep must look at in its next round.
#[derive(Default)]
pub struct DirtySet {
    mailboxes: Mutex<Mailboxes>,
    next_serial: AtomicU64,
}

impl DirtySet {
    pub fn new_serial(&self) -> u64 {
        self.next_serial.fetch_add(1, Ordering::Relaxed)
    }

    pub fn add(&self, serial: u64, mailbox: Weak<Mailbox>) {
        self.mailboxes.lock().insert(serial, mailbox);
    }

    pub fn take(&self) -> Mailboxes {
        std::mem::take(&mut self.mailboxes.lock())
    }
}
