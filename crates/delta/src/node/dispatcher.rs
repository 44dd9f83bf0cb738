//! Follows the log for a set of tablets, and dispatches each step to the mailboxes that it concerns.
//!
//! A dispatcher keeps its own catalog, as of the last record that it read. It never decodes a row.

use std::collections::BTreeMap;
use std::sync::Arc;

use silt_core::catalog::{self, Catalog, Checkpoint, Edit, Job, Load};
use silt_core::change::Batch;
use silt_core::envelope::encoded_bytes;
use silt_core::row_columns::ColumnBatch;
use silt_core::{HashRange, JobId, Lsn, Result, TableId, TabletId, UnixMillis};
use silt_log::{Record, StagingId, Step};
use tokio::sync::OwnedSemaphorePermit;

use super::indexes::Download;
use super::mailbox::{Event, Mailbox, Purpose, QueuedEvent, Wakeup};
use super::restore::{fetch_bitmaps, restore};
use super::staged::StagedBatch;
use super::workers::Workers;
use super::{DeltaState, LogFeed};
use crate::tablet::{BatchContext, DeltaTablet};

/// Which tablets a dispatcher holds.
#[derive(Clone)]
pub enum DispatcherScope {
    /// Those that the catalog places on this node.
    Placed,
    /// Those that overlap these ranges: some wanted tablets, and their ancestors and descendants.
    Ranges(BTreeMap<TableId, Vec<HashRange>>),
}

impl DispatcherScope {
    pub fn around<'a>(tablets: impl Iterator<Item = &'a Arc<catalog::Tablet>>) -> Self {
        let mut ranges = BTreeMap::<_, Vec<_>>::new();
        tablets.for_each(|tablet| ranges.entry(tablet.table).or_default().push(tablet.hashes));
        Self::Ranges(ranges)
    }

    fn holds(&self, node: &DeltaState, tablet: &catalog::Tablet) -> bool {
        let overlaps = |range: &HashRange| range.overlaps(tablet.hashes);
        match self {
            Self::Placed => tablet.replicas.contains(&node.name),
            Self::Ranges(ranges) => ranges.get(&tablet.table).is_some_and(|ranges| ranges.iter().any(overlaps)),
        }
    }
}

pub struct Dispatcher {
    node: Arc<DeltaState>,
    scope: DispatcherScope,
    pub purpose: Purpose,
    pub catalog: Catalog,
    pub through: Lsn,
    /// The mailboxes of the tablets that are in its catalog.
    pub mailboxes: BTreeMap<TabletId, Arc<Mailbox>>,
    /// Mailboxes that readers have yet to be shown.
    pub unpublished: Vec<Arc<Mailbox>>,
    /// Whether a tablet may have come into scope that has no mailbox.
    pub placement_changed: bool,
    /// The staged batches of every table, because a tablet may be adopted between the staging and the commit.
    staged: BTreeMap<StagingId, Vec<StagedBatch>>,
    /// Keeps indexes from being swept before their swap, or before their load commits.
    announced: BTreeMap<JobId, Vec<Arc<Download>>>,
}

/// The entry that is being dispatched, and the mailboxes that must be handed to the workers afterwards.
struct Dispatch {
    lsn: Lsn,
    at: UnixMillis,
    is_bounded: bool,
    room: Arc<OwnedSemaphorePermit>,
    ready: Vec<Arc<Mailbox>>,
    deferred: Vec<Arc<Mailbox>>,
    bytes: usize,
}

impl Dispatch {
    fn give(&mut self, mailbox: &Arc<Mailbox>, event: Event) {
        match mailbox.push(QueuedEvent { lsn: self.lsn, at: self.at, event, _room: self.room.clone() }) {
            Wakeup::None => {}
            Wakeup::List => self.deferred.push(mailbox.clone()),
            Wakeup::Schedule => self.ready.push(mailbox.clone()),
        }
    }
}

/// A dispatcher may be dropped in the middle of a feed, and mailboxes that it marked as scheduled must still be run.
struct ScheduleOnDrop<'a> {
    workers: &'a Workers,
    dispatch: Dispatch,
}

impl Drop for ScheduleOnDrop<'_> {
    fn drop(&mut self) {
        self.workers.list(std::mem::take(&mut self.dispatch.deferred));
        self.workers.schedule(std::mem::take(&mut self.dispatch.ready), self.dispatch.bytes);
    }
}

impl Dispatcher {
    /// Starts from a checkpoint, or without one from the log's beginning.
    pub async fn start(
        node: &Arc<DeltaState>,
        log: &impl LogFeed,
        scope: DispatcherScope,
        purpose: Purpose,
        checkpoint: Option<&Checkpoint>,
    ) -> Result<Self> {
        node.indexes.note_retired(&log.catalog());
        let (catalog, mailboxes) = match checkpoint {
            Some(checkpoint) => {
                restore(node, log, checkpoint, purpose, true, |tablet| scope.holds(node, tablet)).await?
            }
            None => (node.genesis.clone(), BTreeMap::new()),
        };
        let mut dispatcher = Self {
            node: node.clone(),
            scope,
            purpose,
            catalog,
            through: checkpoint.map_or(Lsn::ZERO, |checkpoint| checkpoint.lsn),
            unpublished: mailboxes.values().cloned().collect(),
            mailboxes,
            placement_changed: false,
            staged: BTreeMap::new(),
            announced: BTreeMap::new(),
        };
        dispatcher.fetch_announced();
        Ok(dispatcher)
    }

    /// Nothing older is needed, by a snapshot or by the open checkpoint.
    pub fn horizon(&self) -> Lsn {
        self.catalog
            .open_checkpoint
            .map_or(self.catalog.horizon, |checkpoint_lsn| checkpoint_lsn.min(self.catalog.horizon))
    }

    /// Those in scope that have no working mailbox.
    pub fn missing(&self) -> impl Iterator<Item = &Arc<catalog::Tablet>> {
        let in_scope = self.catalog.tablets.values().filter(|tablet| self.scope.holds(&self.node, tablet));
        in_scope.filter(|tablet| self.mailboxes.get(&tablet.id).is_none_or(|mailbox| mailbox.has_failed()))
    }

    /// Takes the tablets that it lacks from a dispatcher that is at the same LSN.
    pub fn adopt(&mut self, mut other: Self) {
        assert_eq!(self.through, other.through, "a tablet must not miss or repeat a step");
        for mailbox in Vec::from_iter(self.missing().filter_map(|tablet| other.mailboxes.remove(&tablet.id))) {
            self.unpublished.push(mailbox.clone());
            self.mailboxes.insert(mailbox.id, mailbox);
        }
        self.fetch_announced();
    }

    /// Dispatches the records up to `through`. They must be all those that follow the dispatcher's own LSN.
    pub async fn advance(&mut self, records: Vec<Record>, through: Lsn) {
        let steps = records.iter().flat_map(|record| &record.steps);
        let size_bytes = |step: &Step| match step {
            Step::Write(batch) => batch.size_bytes(),
            Step::WriteColumns(batch) => batch.size_bytes,
            Step::Edit(edit) => encoded_bytes(edit).max(64) as usize,
            _ => 64,
        };
        let bytes = steps.map(size_bytes).sum();
        let node = self.node.clone();
        let room = Arc::new(node.workers.make_room(bytes).await);
        let dispatch = Dispatch {
            lsn: self.through,
            at: UnixMillis::ZERO,
            is_bounded: true,
            room,
            ready: vec![],
            deferred: vec![],
            bytes,
        };
        let mut scheduling = ScheduleOnDrop { workers: &node.workers, dispatch };
        let dispatch = &mut scheduling.dispatch;
        for Record { lsn, at, steps, is_bounded } in records.into_iter().take_while(|record| record.lsn <= through) {
            dispatch.lsn = lsn;
            dispatch.at = at;
            dispatch.is_bounded = is_bounded;
            for step in steps {
                self.step(dispatch, step).await;
            }
        }
        self.through = self.through.max(through);
    }

    async fn step(&mut self, dispatch: &mut Dispatch, step: Step) {
        match step {
            Step::Write(batch) => self.write(dispatch, batch.into()),
            Step::WriteColumns(batch) => self.write(dispatch, batch),
            Step::Stage { id, batch } => {
                let batch = self.node.staging.keep(&self.node.host.cores, batch).await;
                self.staged.entry(id).or_default().push(batch);
            }
            Step::CommitStaged { id, table, void } => {
                let void = Arc::new(void.into_iter().collect());
                for batch in self.staged.remove(&id).unwrap_or_default() {
                    dispatch.bytes += batch.size_bytes();
                    let context = BatchContext::new(dispatch.is_bounded).skipping(&void);
                    self.give_table(dispatch, table, &Event::WriteStaged(Arc::new((batch, context))));
                }
            }
            Step::AbortStaged { id } => drop(self.staged.remove(&id)),
            Step::Edit(edit) => self.edit(dispatch, &edit),
        }
    }

    fn write(&self, dispatch: &mut Dispatch, mut batch: ColumnBatch) {
        let table = &self.catalog.tables[&batch.outline.table];
        // The writer's catalog decided how its rows were divided, and the log has not checked that.
        if batch.columns.as_ref().is_some_and(|columns| !columns.fit(&table.schema)) {
            batch = Batch::from(batch).into();
        }
        let write = Arc::new(BatchContext::of(batch, dispatch.is_bounded));
        // Most batches are a row or two, which concern few of the table's tablets.
        let is_few = write.0.len() < table.tablets.len();
        let changes_per_tablet = write.0.len().div_ceil(table.tablets.len());
        for (id, mailbox) in table.tablets.values().filter_map(|id| self.mailboxes.get_key_value(id)) {
            if !is_few || write.0.hashes.iter().any(|hash| table.tablet_of(hash) == *id) {
                dispatch.give(mailbox, Event::Write(write.clone(), changes_per_tablet));
            }
        }
    }

    fn edit(&mut self, dispatch: &mut Dispatch, edit: &Edit) {
        let before = self.catalog.clone();
        self.catalog.apply(dispatch.lsn, edit);
        match edit {
            Edit::CreateTable { table, .. }
            | Edit::TruncateTable { table }
            | Edit::DropTable { table }
            | Edit::CommitLoad { table, .. } => {
                let old = before.tables.get(table).into_iter().flat_map(|table| table.tablets.values());
                // A later edit of the commit may keep tablets that this one does not. Those are found by a replay.
                let departs = matches!(edit, Edit::TruncateTable { .. } | Edit::DropTable { .. })
                    && (self.purpose == Purpose::Rehydrated || before.would_keep(dispatch.lsn, &before.tables[table]));
                old.for_each(|&tablet| {
                    self.retire(dispatch, tablet, if departs { Event::Depart } else { Event::Retire })
                });
                self.create_tablets(dispatch, *table);
            }
            Edit::AlterTable { table, schema, .. } => self.give_table(dispatch, *table, &Event::Alter(schema.clone())),
            Edit::BeginJob(job) => self.give(dispatch, job.tablet, Event::BeginJob(job.clone())),
            Edit::AbortJob { job } => self.give(dispatch, before.jobs[job].tablet, Event::AbortJob(*job)),
            Edit::Swap { job } => {
                let job = before.jobs[job].clone();
                self.give(dispatch, job.tablet, Event::Swap { indexes: self.indexes_of(&job), job });
            }
            Edit::BeginSplit { tablet, split_ranges } => {
                self.give(dispatch, *tablet, Event::BeginSplit(split_ranges.clone()))
            }
            Edit::FinishSplit { tablet } if self.mailboxes.contains_key(tablet) => {
                let children = self.catalog.tablets.range(before.next.tablet..);
                let children =
                    Vec::from_iter(children.map(|(_, child)| self.node.new_mailbox(child, None, self.purpose)));
                children.iter().for_each(|child| self.add(child.clone()));
                self.retire(dispatch, *tablet, Event::FinishSplit { children });
            }
            Edit::PlaceTablet { tablet, .. } => {
                self.placement_changed = true;
                if !self.scope.holds(&self.node, &self.catalog.tablets[tablet]) {
                    self.retire(dispatch, *tablet, Event::Retire);
                }
            }
            Edit::BeginCheckpoint => {
                self.mailboxes.values().for_each(|mailbox| dispatch.give(mailbox, Event::Checkpoint))
            }
            Edit::AnnounceOutput { job, .. } => {
                self.announced.insert(*job, self.indexes_of(&self.catalog.jobs[job]));
            }
            Edit::PlaceLoad { load, .. } => {
                self.announced.insert(*load, self.indexes_of_load(&self.catalog.loads[load]));
            }
            _ => {}
        }
        let Catalog { jobs, loads, .. } = &self.catalog;
        if jobs.len() < before.jobs.len() || loads.len() < before.loads.len() {
            self.announced.retain(|id, _| jobs.contains_key(id) || loads.contains_key(id));
        }
    }

    /// Makes the table's tablets, which have just been born. They are empty unless they have a bulk load's files.
    fn create_tablets(&mut self, dispatch: &mut Dispatch, table: TableId) {
        let lsn = dispatch.lsn;
        let Some(table) = self.catalog.tables.get(&table).cloned() else { return };
        for id in table.tablets.values() {
            let entry = &self.catalog.tablets[id];
            if self.scope.holds(&self.node, entry) {
                let tablet = DeltaTablet::new(*id, entry.hashes, lsn, table.schema.clone(), self.catalog.rules);
                let mailbox = self.node.new_mailbox(entry, Some(tablet), self.purpose);
                if !entry.files.is_empty() {
                    let files = Vec::from_iter(entry.files.values().cloned());
                    let indexes = files.iter().map(|file| self.node.indexes.want_for(file, &table.schema)).collect();
                    let dead = Arc::new(fetch_bitmaps(&self.node, files.clone()));
                    dispatch.give(&mailbox, Event::Load { files, indexes, dead });
                }
                self.add(mailbox);
            }
        }
    }

    fn add(&mut self, mailbox: Arc<Mailbox>) {
        self.unpublished.push(mailbox.clone());
        self.mailboxes.insert(mailbox.id, mailbox);
    }

    fn retire(&mut self, dispatch: &mut Dispatch, tablet: TabletId, last: Event) {
        if let Some(mailbox) = self.mailboxes.remove(&tablet) {
            dispatch.give(&mailbox, last);
        }
    }

    fn give(&self, dispatch: &mut Dispatch, tablet: TabletId, event: Event) {
        if let Some(mailbox) = self.mailboxes.get(&tablet) {
            dispatch.give(mailbox, event);
        }
    }

    fn give_table(&self, dispatch: &mut Dispatch, table: TableId, event: &Event) {
        self.catalog.tables[&table].tablets.values().for_each(|&tablet| self.give(dispatch, tablet, event.clone()));
    }

    fn fetch_announced(&mut self) {
        let of_jobs = self.catalog.jobs.values().map(|job| (job.id, self.indexes_of(job)));
        let of_loads = self.catalog.loads.values().map(|load| (load.id, self.indexes_of_load(load)));
        self.announced = of_jobs.chain(of_loads).collect();
    }

    /// Starts fetching the indexes of the tablets that a bulk load will place on this node.
    fn indexes_of_load(&self, load: &Load) -> Vec<Arc<Download>> {
        let files = if self.purpose == Purpose::Following { load.files_for(&self.node.name) } else { Vec::new() };
        let Some(table) = self.catalog.tables.get(&load.table).filter(|_| load.copy.is_none()) else {
            return files.iter().map(|file| self.node.indexes.want(&file.index)).collect();
        };
        files.iter().map(|file| self.node.indexes.want_for(file, &table.schema)).collect()
    }

    /// Starts fetching the indexes of a job's output, if it is for one of this dispatcher's tablets.
    fn indexes_of(&self, job: &Job) -> Vec<Arc<Download>> {
        let output = job.output.iter().filter(|_| self.mailboxes.contains_key(&job.tablet));
        output.flat_map(|output| &output.files).map(|file| self.node.indexes.want_for(file, &job.schema)).collect()
    }
}
