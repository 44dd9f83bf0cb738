//! Takes a restored tablet through the part of the log that checkpoints saved while it was damaged.

use std::collections::BTreeMap;
use std::sync::Arc;

use silt_core::catalog::Tablet;
use silt_core::error::SqlState;
use silt_core::{Error, Lsn, Result};
use silt_log::StagingId;

use super::mailbox::{Event, QueuedEvent, Wakeup};
use super::staged::StagedBatch;
use super::{DeltaState, Mailbox};
use crate::tablet::BatchContext;
use crate::tablet::steps::{SavedStep, TabletStep};

pub struct StepReplay<'a> {
    node: &'a Arc<DeltaState>,
    wanted: &'a Tablet,
    /// That of the wanted tablet, or of one that it is yet to be split from.
    mailbox: Arc<Mailbox>,
    /// The tablet has every step before this. The commit that it is born in may have staged its writes earlier.
    start: Lsn,
    staged: BTreeMap<StagingId, Vec<StagedBatch>>,
}

impl<'a> StepReplay<'a> {
    pub fn new(node: &'a Arc<DeltaState>, wanted: &'a Tablet, mailbox: Arc<Mailbox>, start: Lsn) -> Self {
        Self { node, wanted, mailbox, start, staged: BTreeMap::new() }
    }

    /// Returns once the tablet has applied those that are its own.
    pub async fn apply(&mut self, steps: Vec<SavedStep>, size_bytes: usize) -> Result<()> {
        let Some(through) = steps.last().map(|step| step.lsn) else { return Ok(()) };
        let workers = &self.node.workers;
        let room = Arc::new(workers.make_room(size_bytes).await);
        for saved @ SavedStep { lsn, at, .. } in steps {
            let mailbox = self.mailbox.clone();
            for event in self.events_of(saved).await {
                match mailbox.push(QueuedEvent { lsn, at, event, _room: room.clone() }) {
                    Wakeup::None => {}
                    Wakeup::List => workers.list(vec![mailbox.clone()]),
                    Wakeup::Schedule => workers.schedule(vec![mailbox.clone()], 0),
                }
            }
        }
        self.reach(through).await
    }

    /// Keys never spill, and nothing folds the tablet meanwhile.
    pub async fn check_keys_fit(&self) -> Result<()> {
        let mailbox = self.mailbox.clone();
        let usage = self.node.host.cores.foreground(move || mailbox.read(|tablet| Ok(tablet.usage()))).await?;
        if usage.delta_bytes.saturating_sub(usage.column_bytes) > self.node.settings.unspillable_bytes {
            let message =
                format!("{} lacks the memory for the writes that the table took while it was damaged", self.node.name);
            return Err(Error::invalid(SqlState::OUT_OF_MEMORY, message)
                .with_hint("Give the delta nodes more --memory, and try again."));
        }
        silt_host::memory::admit().await
    }

    /// Gives the tablet as a checkpoint at `end` would have had it.
    pub async fn finish(self, end: Lsn) -> Result<Arc<Mailbox>> {
        self.reach(end).await?;
        if self.mailbox.id != self.wanted.id {
            return Err(Error::corrupt(format!("the saved log does not lead to tablet {}", self.wanted.id)));
        }
        Ok(self.mailbox)
    }

    /// No snapshot reads it earlier, so it keeps nothing for one.
    pub async fn reach(&self, at: Lsn) -> Result<()> {
        let mailbox = self.mailbox.clone();
        self.node.apply_through(&mailbox, at).await?;
        self.node.host.cores.foreground(move || mailbox.change(|tablet| drop(tablet.release(at)))).await;
        Ok(())
    }

    /// After a split, it goes on with the child.
    async fn events_of(&mut self, SavedStep { lsn, is_bounded, tablets, step, .. }: SavedStep) -> Vec<Event> {
        let node = self.node;
        let is_own = lsn >= self.start && tablets.contains(&self.mailbox.id);
        let event = match step {
            TabletStep::Stage { id, batch } => {
                let batch = node.staging.keep(&node.host.cores, batch).await;
                self.staged.entry(id).or_default().push(batch);
                return Vec::new();
            }
            TabletStep::CommitStaged { id, void } => {
                let void = Arc::new(void.into_iter().collect());
                let write =
                    |batch| Event::WriteStaged(Arc::new((batch, BatchContext::new(is_bounded).skipping(&void))));
                return self.staged.remove(&id).filter(|_| is_own).into_iter().flatten().map(write).collect();
            }
            _ if !is_own => return Vec::new(),
            TabletStep::Write(batch) => {
                let changes = batch.len();
                Event::Write(Arc::new((batch, BatchContext::new(is_bounded))), changes)
            }
            TabletStep::Alter(schema) => Event::Alter(schema),
            TabletStep::BeginJob(job) => Event::BeginJob(job),
            TabletStep::AbortJob(job) => Event::AbortJob(job),
            TabletStep::Swap(job) => {
                let files = job.output.iter().flat_map(|output| &output.files);
                Event::Swap { indexes: files.map(|file| node.indexes.want_for(file, &job.schema)).collect(), job }
            }
            TabletStep::BeginSplit(split_ranges) => Event::BeginSplit(split_ranges),
            TabletStep::FinishSplit { children } => {
                let mut mailboxes = Vec::new();
                for (id, hashes) in children {
                    let child = node.new_mailbox(&Tablet { id, ..self.wanted.clone() }, None, self.mailbox.purpose);
                    if hashes.covers(self.wanted.hashes) {
                        self.mailbox = child.clone();
                    }
                    mailboxes.push(child);
                }
                Event::FinishSplit { children: mailboxes }
            }
        };
        vec![event]
    }
}
