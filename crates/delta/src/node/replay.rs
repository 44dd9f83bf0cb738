//! Makes private copies of some tablets from the last checkpoint, and takes them through the log.
//!
//! Until the next checkpoint finishes, the store and the log have every state that a tablet has been in since the last. So any delta
//! node can find again what the replicas have let go or lost: the rows of a [departed](super::departures) tablet, and the inputs of
//! a job whose output the store has lost.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use silt_core::catalog::{Catalog, Checkpoint, Edit, Job, Tablet};
use silt_core::{Lsn, Result, TabletId};
use silt_log::{Feed, Record, Step};

use super::dispatcher::{Dispatcher, DispatcherScope};
use super::progress::FeedScope;
use super::tail::truncated;
use super::{DeltaState, LogFeed, Mailbox, Purpose};
use crate::{Fetched, JobInput, Want};

pub struct Replay {
    node: Arc<DeltaState>,
    dispatcher: Dispatcher,
    /// The tablets that were asked for. Each has a mailbox from its birth on.
    wanted: BTreeMap<TabletId, Option<Arc<Mailbox>>>,
    /// What has been read of the log, up to `read_through`, and not yet dispatched.
    pending: VecDeque<Record>,
    read_through: Lsn,
    /// The last swap that [`Self::next_swap`] stopped at.
    shown: Lsn,
    end: Lsn,
}

/// A job just before its swap.
#[derive(Clone)]
pub struct ReplayedJob {
    pub job: Arc<Job>,
    pub catalog: Arc<Catalog>,
    node: Arc<DeltaState>,
    mailbox: Arc<Mailbox>,
    at: Lsn,
}

impl Replay {
    pub(super) async fn start(
        node: &Arc<DeltaState>,
        log: &impl LogFeed,
        tablets: &[Arc<Tablet>],
        from: Option<&Checkpoint>,
        end: Lsn,
    ) -> Result<Self> {
        let scope = DispatcherScope::around(tablets.iter());
        let dispatcher = Dispatcher::start(node, log, scope, Purpose::Rehydrated, from).await?;
        let wanted = tablets.iter().map(|tablet| (tablet.id, None)).collect();
        let read_through = dispatcher.through;
        Ok(Self {
            node: node.clone(),
            dispatcher,
            wanted,
            pending: VecDeque::new(),
            read_through,
            shown: Lsn::ZERO,
            end,
        })
    }

    /// Goes on until just before the next swap in one of its tablets, or else to its end.
    pub async fn next_swap(&mut self, log: &impl LogFeed) -> Result<Option<ReplayedJob>> {
        let shown = self.shown;
        let swapped_by = |record: &Record| match &record.steps[..] {
            [Step::Edit(Edit::Swap { job })] if record.lsn > shown => Some(*job),
            _ => None,
        };
        loop {
            let Some(next) = self.pending.front() else {
                if self.read_through >= self.end {
                    return Ok(None);
                }
                self.read_on(log).await?;
                continue;
            };
            let Dispatcher { catalog, mailboxes, through, .. } = &self.dispatcher;
            if let Some(job) = swapped_by(next).map(|job| catalog.jobs[&job].clone())
                && let Some(mailbox) = mailboxes.get(&job.tablet).cloned()
            {
                self.shown = next.lsn;
                let catalog = Arc::new(catalog.clone());
                return Ok(Some(ReplayedJob { job, catalog, node: self.node.clone(), mailbox, at: *through }));
            }
            let count = 1 + self.pending.iter().skip(1).take_while(|record| swapped_by(record).is_none()).count();
            let through = self.pending[count - 1].lsn;
            self.dispatcher.advance(self.pending.drain(..count).collect(), through).await;
            for mailbox in self.dispatcher.unpublished.drain(..) {
                self.wanted.entry(mailbox.id).and_modify(|born| *born = Some(mailbox));
            }
        }
    }

    /// Goes on to its end, and gives the tablets that were asked for.
    pub(super) async fn finish(mut self, log: &impl LogFeed) -> Result<BTreeMap<TabletId, Result<Arc<Mailbox>>>> {
        while self.next_swap(log).await?.is_some() {}
        let mut tablets = BTreeMap::new();
        for mailbox in self.wanted.into_values().flatten() {
            tablets.insert(mailbox.id, self.node.apply_through(&mailbox, self.end).await.map(|()| mailbox));
        }
        Ok(tablets)
    }

    async fn read_on(&mut self, log: &impl LogFeed) -> Result<()> {
        self.release().await;
        self.node.until_room(log, Purpose::Rehydrated, self.read_through).await?;
        match self.node.read_log(log, self.read_through, FeedScope::Whole).await? {
            Feed::Records { records, through, .. } => {
                self.pending.extend(records.into_iter().take_while(|record| record.lsn <= self.end));
                self.read_through = self.read_through.max(through);
                Ok(())
            }
            Feed::Truncated => Err(truncated(self.read_through)),
        }
    }

    /// Frees what the replicas had freed by this point, so that it takes no more memory than they did.
    async fn release(&self) {
        let mailboxes = Vec::from_iter(self.dispatcher.mailboxes.values().cloned());
        for mailbox in &mailboxes {
            // A failure is told to whoever reads the tablet.
            self.node.apply_through(mailbox, self.dispatcher.through).await.ok();
        }
        let horizon = self.dispatcher.catalog.horizon;
        let release = move |mailbox: Arc<Mailbox>| mailbox.change(|tablet| drop(tablet.release(horizon)));
        self.node.host.cores.foreground(move || mailboxes.into_iter().for_each(release)).await;
    }
}

impl ReplayedJob {
    /// As [`DeltaClient::job_input`](crate::DeltaClient::job_input).
    pub async fn input(&self) -> Result<JobInput> {
        self.node.apply_through(&self.mailbox, self.at).await?;
        let (mailbox, job) = (self.mailbox.clone(), self.job.id);
        let read = move || {
            mailbox.read(|tablet| {
                let (view, numbers) = tablet.job_input(job)?;
                let mut markers = Vec::new();
                while let start = numbers.start + markers.len() as u64
                    && start < numbers.end
                {
                    markers.extend(tablet.markers(start..numbers.end)?);
                }
                Ok(JobInput { view, markers })
            })
        };
        self.node.host.cores.foreground(read).await
    }

    /// Rows or tombstones of its [input](Self::input).
    pub async fn fetch(&self, want: Want) -> Result<Fetched> {
        let (mailbox, at) = (self.mailbox.clone(), self.at);
        let fetch = move || mailbox.check_disk(mailbox.read(|tablet| tablet.fetch(at, &want))?.load());
        self.node.host.cores.foreground(fetch).await
    }
}
