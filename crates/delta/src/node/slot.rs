//! One tablet, its lock, and the work that is waiting for it.
//!
//! Each tablet has its own queue, so a big commit or a missing index holds up only the tablets that it touches. An
//! empty queue means "as far as the follower has got": an idle tablet is never told that time has passed.
//!
//! A change costs several times less among hundreds than among a few, and an entry brings most tablets only a few. So
//! writes *rest* in the queue until a reader needs them, or enough have gathered, or the workers come round.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use silt_core::catalog::Job;
use silt_core::change::Batch;
use silt_core::{Error, ErrorKind, HashRange, JobId, Lsn, Result, Schema, TableId, TabletId, UnixMillis};
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::Instant;

use super::accounts::Stirred;
use super::indexes::Download;
use super::staged::StagedBatch;
use crate::tablet::{Shared, Tablet, Usage, Write};

/// A worker gives other tablets a turn after this many bytes of work.
const TURN_BYTES: usize = 1 << 20;
/// So many changes are worth a turn. A reader waits for fewer, which take a fraction of a millisecond.
const WORTH_A_TURN: usize = 512;
const LONG_HOLD: Duration = Duration::from_millis(1);

pub struct Work {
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
    Write(Arc<(Batch, Shared)>, usize),
    WriteStaged(Arc<(StagedBatch, Shared)>),
    Alter(Arc<Schema>),
    BeginJob(Arc<Job>),
    AbortJob(JobId),
    Swap {
        job: Arc<Job>,
        indexes: Vec<Arc<Download>>,
    },
    BeginSplit(Vec<HashRange>),
    FinishSplit {
        children: Vec<Arc<Slot>>,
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
            Self::BeginJob(_) | Self::Swap { .. } | Self::FinishSplit { .. } => TURN_BYTES,
            _ => 64,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Following,
    /// It stands still at a pin's LSN. The horizon does not concern it, and nor does the budget.
    Revived,
}

pub struct Slot {
    pub id: TabletId,
    pub table: TableId,
    pub purpose: Purpose,
    pub serial: u64,
    this: Weak<Slot>,
    stirred: Arc<Stirred>,
    tablet: RwLock<Option<Tablet>>,
    inbox: Mutex<Inbox>,
    progress: Notify,
}

struct Inbox {
    queue: VecDeque<Work>,
    /// The first LSN of the work that a worker has taken off the queue.
    applying: Option<Lsn>,
    /// Whether someone will run it, or is doing so. Whoever sets this must see to that.
    scheduled: bool,
    /// Whether it is in the workers' list of slots to come round to, and the changes that it got while unscheduled.
    listed: bool,
    resting_changes: usize,
    failed: Option<Error>,
    /// The LSN of its last work, cuts aside, and the last horizon that it was told of.
    changed_at: Lsn,
    released_to: Lsn,
    /// Whether upkeep has been told to look at it.
    is_stirred: bool,
}

/// What the giver of some work must see to.
#[must_use]
pub enum Duty {
    None,
    /// That the workers come round to the slot before long.
    List,
    Schedule,
}

/// Why a worker has stopped running a slot.
pub enum Stop {
    Idle,
    /// It has more to do, after the others have had a turn.
    Yield,
    AwaitIndex(Arc<Download>),
    /// These have now got their tablets, and need running.
    Split(Vec<Arc<Slot>>),
}

impl Slot {
    pub fn new(
        id: TabletId,
        table: TableId,
        tablet: Option<Tablet>,
        purpose: Purpose,
        stirred: Arc<Stirred>,
    ) -> Arc<Self> {
        let inbox = Inbox {
            queue: VecDeque::new(),
            applying: tablet.is_none().then_some(Lsn::ZERO),
            scheduled: tablet.is_none(),
            listed: false,
            resting_changes: 0,
            failed: None,
            changed_at: Lsn::ZERO,
            released_to: Lsn::ZERO,
            is_stirred: false,
        };
        let (serial, tablet, inbox, progress) =
            (stirred.new_serial(), RwLock::new(tablet), Mutex::new(inbox), Notify::new());
        let slot = Arc::new_cyclic(|this| Self {
            id,
            table,
            purpose,
            serial,
            this: this.clone(),
            stirred,
            tablet,
            inbox,
            progress,
        });
        slot.stir();
        slot
    }

    /// Has upkeep look at it again.
    pub fn stir(&self) {
        self.stir_with(&mut self.inbox.lock());
    }

    fn stir_with(&self, inbox: &mut Inbox) {
        if !std::mem::replace(&mut inbox.is_stirred, true) {
            self.stirred.add(self.serial, self.this.clone());
        }
    }

    pub fn push(&self, work: Work) -> Duty {
        let mut inbox = self.inbox.lock();
        if let Some(error) = inbox.failed.clone() {
            drop(inbox);
            work.abandon(&error);
            return Duty::None;
        }
        inbox.resting_changes += match work.event {
            Event::Write(_, changes) => changes,
            // Every tablet gets it at once, and no reader should have to queue behind them all.
            Event::Cut => 0,
            _ => WORTH_A_TURN,
        };
        inbox.queue.push_back(work);
        self.stir_with(&mut inbox);
        if inbox.scheduled {
            Duty::None
        } else if inbox.resting_changes >= WORTH_A_TURN {
            inbox.scheduled = true;
            Duty::Schedule
        } else if std::mem::replace(&mut inbox.listed, true) {
            Duty::None
        } else {
            Duty::List
        }
    }

    /// Ends its rest, if it has work up to `at`. Says whether the caller must now schedule it.
    #[must_use]
    pub fn rouse(&self, at: Lsn) -> bool {
        let mut inbox = self.inbox.lock();
        inbox.queue.front().is_some_and(|work| work.lsn <= at) && !std::mem::replace(&mut inbox.scheduled, true)
    }

    /// The same for all its work, as it leaves the workers' list.
    #[must_use]
    pub fn come_round(&self) -> bool {
        self.inbox.lock().listed = false;
        self.rouse(Lsn(u64::MAX))
    }

    /// Applies queued work for one turn.
    pub fn run(&self) -> Stop {
        let (mut spent, mut works) = (0, Vec::new());
        let stop = loop {
            if let Err(stop) = self.next_works(&mut spent, &mut works) {
                break stop;
            }
            let outcome = holding(works[0].event.name(), || self.apply(&works));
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
    fn next_works(&self, spent: &mut usize, works: &mut Vec<Work>) -> Result<(), Stop> {
        let mut inbox = self.inbox.lock();
        if let Some(done) = inbox.applying.take() {
            self.stir_with(&mut inbox);
            // It may have been told of a horizon that it had yet to reach.
            inbox.released_to = inbox.released_to.min(done);
        }
        let Some(next) = inbox.queue.front() else {
            (inbox.scheduled, inbox.resting_changes) = (false, 0);
            return Err(Stop::Idle);
        };
        if let Event::Swap { indexes, .. } = &next.event
            && let Some(missing) = indexes.iter().find(|index| index.outcome().is_none())
        {
            return Err(Stop::AwaitIndex(missing.clone()));
        } else if *spent >= TURN_BYTES {
            return Err(Stop::Yield);
        }
        inbox.applying = Some(next.lsn);
        let is_write = |work: &Work| matches!(work.event, Event::Write(..));
        while let Some(work) = inbox.queue.pop_front_if(|next| {
            works.last().is_none_or(|last| is_write(last) && is_write(next) && *spent < TURN_BYTES)
        }) {
            *spent += work.event.size_bytes();
            if !matches!(work.event, Event::Cut) {
                inbox.changed_at = work.lsn;
            }
            works.push(work);
        }
        Ok(())
    }

    fn apply(&self, works: &[Work]) -> Result<()> {
        let Work { lsn, at, ref event, .. } = works[0];
        let always =
            |change: &dyn Fn(&mut Tablet)| self.tablet.write().as_mut().map(change).ok_or_else(|| self.being_rebuilt());
        match event {
            Event::Write(..) => {
                let writes = Vec::from_iter(works.iter().filter_map(Work::as_write));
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
            Event::BeginSplit(cells) => always(&|tablet| tablet.begin_split(cells)),
            Event::FinishSplit { children } => {
                let ids = Vec::from_iter(children.iter().map(|child| child.id));
                let tablets = self.lock_for(|tablet| tablet.finish_split(lsn, &ids))?;
                for (child, tablet) in children.iter().zip(tablets) {
                    *child.tablet.write() = Some(tablet);
                    let mut inbox = child.inbox.lock();
                    (inbox.applying, inbox.changed_at) = (Some(lsn), lsn);
                }
                Ok(())
            }
            Event::Cut => always(&|tablet| tablet.cut(lsn)),
            Event::Retire => always(&|tablet| tablet.retire(lsn)),
        }
    }

    /// A tablet that is left half changed is taken away before any reader can see it.
    fn lock_for<T>(&self, change: impl FnOnce(&mut Tablet) -> Result<T>) -> Result<T> {
        let mut tablet = self.tablet.write();
        change(tablet.as_mut().ok_or_else(|| self.being_rebuilt())?).inspect_err(|_| *tablet = None)
    }

    /// Changes the tablet apart from the log's steps. It blocks.
    pub fn update<T>(&self, change: impl FnOnce(&mut Tablet) -> Result<T>) -> Result<T> {
        let outcome = self.lock_for(change);
        self.stir();
        outcome
    }

    /// The same, for a change that cannot fail. A tablet that has been given up is left alone.
    pub fn change(&self, change: impl FnOnce(&mut Tablet)) {
        if let Some(tablet) = &mut *self.tablet.write() {
            change(tablet);
        }
        self.stir();
    }

    /// It blocks, for as long as one piece of work may take.
    pub fn read<T>(&self, read: impl FnOnce(&Tablet) -> Result<T>) -> Result<T> {
        let outcome = self.tablet.read().as_ref().map(|tablet| holding("read", || read(tablet)));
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
            let mut inbox = self.inbox.lock();
            if inbox.failed.is_some() {
                return;
            }
            inbox.failed = Some(error.clone());
            self.stir_with(&mut inbox);
            std::mem::take(&mut inbox.queue)
        };
        tracing::error!(tablet = %self.id, %error, "giving up a tablet, to rebuild it");
        metrics::counter!("silt_delta_tablet_failures_total").increment(1);
        abandoned.iter().for_each(|work| work.abandon(&error));
        self.progress.notify_waiters();
    }

    pub fn has_failed(&self) -> bool {
        self.inbox.lock().failed.is_some()
    }

    /// The first LSN that it has been given but has not wholly applied.
    pub fn pending(&self) -> Result<Option<Lsn>> {
        let inbox = self.inbox.lock();
        match &inbox.failed {
            Some(error) => Err(Error::retry(format!("{}: {error}", self.being_rebuilt()))),
            None => Ok(inbox.applying.or_else(|| Some(inbox.queue.front()?.lsn))),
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
    pub fn tidy(&self, horizon: Lsn) -> Option<Usage> {
        let must_release = {
            let mut inbox = self.inbox.lock();
            // Any change from here on stirs it again, and work that is waiting does so now: it holds `applied` back.
            inbox.is_stirred = false;
            if inbox.applying.is_some() || !inbox.queue.is_empty() {
                self.stir_with(&mut inbox);
            }
            let must_release = inbox.released_to < horizon && inbox.released_to <= inbox.changed_at;
            if must_release {
                inbox.released_to = horizon;
            }
            must_release
        };
        let count = |tablet: &Tablet| (!tablet.is_spent()).then(|| tablet.usage());
        let usage = if must_release {
            let release = |tablet: &mut Tablet| Ok((tablet.release(horizon), count(tablet)));
            self.lock_for(|tablet| holding("release", || release(tablet))).map(|(_litter, usage)| usage)
        } else {
            self.read(|tablet| Ok(count(tablet)))
        };
        usage.unwrap_or(Some(Usage::default()))
    }

    /// The horizon at which it should be tidied again, unless it keeps nothing more for older snapshots.
    pub fn release_due(&self) -> Option<Lsn> {
        let inbox = self.inbox.lock();
        (inbox.released_to <= inbox.changed_at).then(|| inbox.released_to.next())
    }

    fn being_rebuilt(&self) -> Error {
        Error::retry(format!("tablet {} is being rebuilt", self.id))
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.stirred.add(self.serial, Weak::new());
    }
}

/// Runs something that others may be waiting behind, and counts it if it takes long.
fn holding<T>(what: &'static str, work: impl FnOnce() -> T) -> T {
    let (began, outcome) = (Instant::now(), work());
    if let Some(took) = Some(began.elapsed()).filter(|&took| took >= LONG_HOLD) {
        metrics::histogram!("silt_delta_long_hold_seconds", "for" => what).record(took);
    }
    outcome
}

impl Work {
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
