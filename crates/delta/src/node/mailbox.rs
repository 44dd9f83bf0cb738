//! One tablet, its lock, and the work that is waiting for it.
//!
//! Each tablet has its own queue, so a big commit or a missing index holds up only the tablets that it touches. An
//! empty queue means "as far as the follower has got": an idle tablet is never told that time has passed.
//!
//! A change costs several times less among hundreds than among a few, and an entry brings most tablets only a few. So
//! writes *rest* in the queue until a reader needs them, or enough have gathered, or the workers come round.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use silt_core::catalog::Job;
use silt_core::change::Batch;
use silt_core::{Error, ErrorKind, HashRange, JobId, Lsn, Result, Schema, TableId, TabletId, UnixMillis};
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::Instant;

use super::indexes::Download;
use super::staged::StagedBatch;
use crate::tablet::{BatchContext, DeltaTablet, TabletUsage, Write};

/// A worker gives other tablets a turn after this many bytes of work.
const QUANTUM_BYTES: usize = 1 << 20;
/// So many changes are worth a turn. A reader waits for fewer, which take a fraction of a millisecond.
const MIN_BATCH_CHANGES: usize = 512;
const LONG_HOLD: Duration = Duration::from_millis(1);

pub struct QueuedEvent {
    pub lsn: Lsn,
    pub at: UnixMillis,
    pub event: Event,
    /// Its feed's share of the bound on what is queued.
    pub _room: Arc<OwnedSemaphorePermit>,
}

/// A step of the log, as it concerns one tablet.
#[derive(Clone)]
pub enum Event {
    /// With about how many of the batch's changes are this tablet's.
    Write(Arc<(Batch, BatchContext)>, usize),
    WriteStaged(Arc<(StagedBatch, BatchContext)>),
    Alter(Arc<Schema>),
    BeginJob(Arc<Job>),
    AbortJob(JobId),
    Swap {
        job: Arc<Job>,
        indexes: Vec<Arc<Download>>,
    },
    BeginSplit(Vec<HashRange>),
    FinishSplit {
        children: Vec<Arc<Mailbox>>,
    },
    Cut,
    Retire,
}

impl Event {
    fn name(&self) -> &'static str {
        match self {
            Self::Write(..) | Self::WriteStaged(_) => "write",
            Self::BeginJob(_) => "begin",
            Self::Swap { .. } => "swap",
            _ => "other",
        }
    }

    /// Roughly how much work it is.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Write(write, _) => write.0.size_bytes(),
            Self::WriteStaged(write) => write.0.size_bytes(),
            Self::BeginJob(_) | Self::Swap { .. } | Self::FinishSplit { .. } => QUANTUM_BYTES,
            _ => 64,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Following,
    /// It stands still at a pin's LSN. The horizon does not concern it, and nor does the budget.
    Rehydrated,
}

pub struct Mailbox {
    pub id: TabletId,
    pub table: TableId,
    pub purpose: Purpose,
    pub serial: u64,
    this: Weak<Mailbox>,
    dirty: Arc<DirtySet>,
    tablet: RwLock<Option<DeltaTablet>>,
    state: Mutex<MailboxState>,
    progress: Notify,
}

struct MailboxState {
    queue: VecDeque<QueuedEvent>,
    /// The first LSN of the work that a worker has taken off the queue.
    applying: Option<Lsn>,
    /// Whether someone will run it, or is doing so. Whoever sets this must see to that.
    scheduled: bool,
    /// Whether it is in the workers' list of mailboxes to come round to, and the changes that it got while unscheduled.
    listed: bool,
    deferred_changes: usize,
    failed: Option<Error>,
    /// The LSN of its last work, cuts aside, and the last horizon that it was told of.
    changed_at: Lsn,
    released_to: Lsn,
    /// Whether upkeep has been told to look at it.
    is_dirty: bool,
}

/// What the giver of some work must see to.
#[must_use]
pub enum Wakeup {
    None,
    /// That the workers come round to the mailbox before long.
    List,
    Schedule,
}

/// Why a worker has stopped running a mailbox.
pub enum Stop {
    Idle,
    /// It has more to do, after the others have had a turn.
    Yield,
    AwaitIndex(Arc<Download>),
    /// These have now got their tablets, and need running.
    Split(Vec<Arc<Mailbox>>),
}

impl Mailbox {
    pub fn new(
        id: TabletId,
        table: TableId,
        tablet: Option<DeltaTablet>,
        purpose: Purpose,
        dirty: Arc<DirtySet>,
    ) -> Arc<Self> {
        let state = MailboxState {
            queue: VecDeque::new(),
            applying: tablet.is_none().then_some(Lsn::ZERO),
            scheduled: tablet.is_none(),
            listed: false,
            deferred_changes: 0,
            failed: None,
            changed_at: Lsn::ZERO,
            released_to: Lsn::ZERO,
            is_dirty: false,
        };
        let (serial, tablet, state, progress) =
            (dirty.new_serial(), RwLock::new(tablet), Mutex::new(state), Notify::new());
        let mailbox = Arc::new_cyclic(|this| Self {
            id,
            table,
            purpose,
            serial,
            this: this.clone(),
            dirty,
            tablet,
            state,
            progress,
        });
        mailbox.mark_dirty();
        mailbox
    }

    /// Has upkeep look at it again.
    pub fn mark_dirty(&self) {
        self.mark_dirty_locked(&mut self.state.lock());
    }

    fn mark_dirty_locked(&self, state: &mut MailboxState) {
        if !std::mem::replace(&mut state.is_dirty, true) {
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
            Event::Cut => 0,
            _ => MIN_BATCH_CHANGES,
        };
        state.queue.push_back(work);
        self.mark_dirty_locked(&mut state);
        if state.scheduled {
            Wakeup::None
        } else if state.deferred_changes >= MIN_BATCH_CHANGES {
            state.scheduled = true;
            Wakeup::Schedule
        } else if std::mem::replace(&mut state.listed, true) {
            Wakeup::None
        } else {
            Wakeup::List
        }
    }

    /// Ends its rest, if it has work up to `at`. Says whether the caller must now schedule it.
    #[must_use]
    pub fn wake(&self, at: Lsn) -> bool {
        let mut state = self.state.lock();
        state.queue.front().is_some_and(|work| work.lsn <= at) && !std::mem::replace(&mut state.scheduled, true)
    }

    /// The same for all its work, as it leaves the workers' list.
    #[must_use]
    pub fn wake_from_list(&self) -> bool {
        self.state.lock().listed = false;
        self.wake(Lsn(u64::MAX))
    }

    /// Applies queued work for one turn.
    pub fn run(&self) -> Stop {
        let (mut spent, mut works) = (0, Vec::new());
        let stop = loop {
            if let Err(stop) = self.next_works(&mut spent, &mut works) {
                break stop;
            }
            let outcome = timed(works[0].event.name(), || self.apply(&works));
            let work = works.swap_remove(0);
            works.clear();
            if let Err(error) = outcome {
                work.abandon(&error);
                self.fail(error.context(format_args!("applying the log from LSN {}", work.lsn)));
            } else if let Event::FinishSplit { children } = work.event {
                break Stop::Split(children);
            }
        };
        self.progress.notify_waiters();
        stop
    }

    /// Takes as many writes as the turn has time for, or one event of another kind.
    fn next_works(&self, spent: &mut usize, works: &mut Vec<QueuedEvent>) -> Result<(), Stop> {
        let mut state = self.state.lock();
        if let Some(done) = state.applying.take() {
            self.mark_dirty_locked(&mut state);
            // It may have been told of a horizon that it had yet to reach.
            state.released_to = state.released_to.min(done);
        }
        let Some(next) = state.queue.front() else {
            (state.scheduled, state.deferred_changes) = (false, 0);
            return Err(Stop::Idle);
        };
        if let Event::Swap { indexes, .. } = &next.event
            && let Some(missing) = indexes.iter().find(|index| index.outcome().is_none())
        {
            return Err(Stop::AwaitIndex(missing.clone()));
        } else if *spent >= QUANTUM_BYTES {
            return Err(Stop::Yield);
        }
        state.applying = Some(next.lsn);
        let is_write = |work: &QueuedEvent| matches!(work.event, Event::Write(..));
        while let Some(work) = state.queue.pop_front_if(|next| {
            works.last().is_none_or(|last| is_write(last) && is_write(next) && *spent < QUANTUM_BYTES)
        }) {
            *spent += work.event.size_bytes();
            if !matches!(work.event, Event::Cut) {
                state.changed_at = work.lsn;
            }
            works.push(work);
        }
        Ok(())
    }

    fn apply(&self, works: &[QueuedEvent]) -> Result<()> {
        let QueuedEvent { lsn, at, ref event, .. } = works[0];
        let always = |change: &dyn Fn(&mut DeltaTablet)| {
            self.tablet.write().as_mut().map(change).ok_or_else(|| self.being_rebuilt())
        };
        match event {
            Event::Write(..) => {
                let writes = Vec::from_iter(works.iter().filter_map(QueuedEvent::as_write));
                self.lock_for(|tablet| tablet.write(&writes))
            }
            Event::WriteStaged(write) => {
                let (batch, shared) = (&write.0.load()?, &write.1);
                self.lock_for(|tablet| tablet.write(&[Write { lsn, at, batch, shared }]))
            }
            Event::Alter(schema) => always(&|tablet| tablet.alter(schema.clone())),
            Event::BeginJob(job) => always(&|tablet| tablet.begin_job(job)),
            Event::AbortJob(job) => always(&|tablet| tablet.abort_job(*job)),
            Event::Swap { job, indexes } => {
                let indexes = indexes.iter().filter_map(|index| index.outcome()).collect::<Result<_>>()?;
                self.lock_for(|tablet| tablet.swap(lsn, job, indexes))
            }
            Event::BeginSplit(split_ranges) => always(&|tablet| tablet.begin_split(split_ranges)),
            Event::FinishSplit { children } => {
                let ids = Vec::from_iter(children.iter().map(|child| child.id));
                let tablets = self.lock_for(|tablet| tablet.finish_split(lsn, &ids))?;
                for (child, tablet) in children.iter().zip(tablets) {
                    *child.tablet.write() = Some(tablet);
                    let mut state = child.state.lock();
                    (state.applying, state.changed_at) = (Some(lsn), lsn);
                }
                Ok(())
            }
            Event::Cut => always(&|tablet| tablet.cut(lsn)),
            Event::Retire => always(&|tablet| tablet.retire(lsn)),
        }
    }

    /// A tablet that is left half changed is taken away before any reader can see it.
    fn lock_for<T>(&self, change: impl FnOnce(&mut DeltaTablet) -> Result<T>) -> Result<T> {
        let mut tablet = self.tablet.write();
        change(tablet.as_mut().ok_or_else(|| self.being_rebuilt())?).inspect_err(|_| *tablet = None)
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

    /// It blocks, for as long as one piece of work may take.
    pub fn read<T>(&self, read: impl FnOnce(&DeltaTablet) -> Result<T>) -> Result<T> {
        let outcome = self.tablet.read().as_ref().map(|tablet| timed("read", || read(tablet)));
        self.check_disk(outcome.unwrap_or_else(|| Err(self.being_rebuilt())))
    }

    /// If a read met a damaged local file, gives the tablet up. The other replica can answer meanwhile.
    pub fn check_disk<T>(&self, outcome: Result<T>) -> Result<T> {
        match outcome {
            Err(error) if error.kind == ErrorKind::Corrupt => {
                self.fail(error);
                Err(self.being_rebuilt())
            }
            outcome => outcome,
        }
    }

    fn fail(&self, error: Error) {
        let abandoned = {
            let mut state = self.state.lock();
            if state.failed.is_some() {
                return;
            }
            state.failed = Some(error.clone());
            self.mark_dirty_locked(&mut state);
            std::mem::take(&mut state.queue)
        };
        tracing::error!(tablet = %self.id, %error, "giving up a tablet, to rebuild it");
        metrics::counter!("silt_delta_tablet_failures_total").increment(1);
        abandoned.iter().for_each(|work| work.abandon(&error));
        self.progress.notify_waiters();
    }

    pub fn has_failed(&self) -> bool {
        self.state.lock().failed.is_some()
    }

    /// The first LSN that it has been given but has not wholly applied.
    pub fn pending(&self) -> Result<Option<Lsn>> {
        let state = self.state.lock();
        match &state.failed {
            Some(error) => Err(Error::retry(format!("{}: {error}", self.being_rebuilt()))),
            None => Ok(state.applying.or_else(|| Some(state.queue.front()?.lsn))),
        }
    }

    /// It must have been given all its work up to `at`, and then [roused](Self::rouse).
    pub async fn reach(&self, at: Lsn) -> Result<()> {
        loop {
            let progress = self.progress.notified();
            if self.pending()?.is_none_or(|pending| pending > at) {
                return Ok(());
            }
            progress.await;
        }
    }

    /// Frees what the horizon has passed, and counts what is left. Nothing is returned once the tablet is spent.
    pub fn tidy(&self, horizon: Lsn) -> Option<TabletUsage> {
        let must_release = {
            let mut state = self.state.lock();
            // Any change from here on stirs it again, and work that is waiting does so now: it holds `applied` back.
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
        usage.unwrap_or(Some(TabletUsage::default()))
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
    let (began, outcome) = (Instant::now(), work());
    if let Some(took) = Some(began.elapsed()).filter(|&took| took >= LONG_HOLD) {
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
