//! What nodes tell the leader in their heartbeats. It steers admission control and scheduling, but no query's answer
//! depends on it.

use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, DatabaseSource, Member};
use silt_core::{ClusterTaskId, JobId, Lsn, NodeName, TableId, TabletId, UnixMillis};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The leader copies this into the catalog whenever it differs.
    pub member: Member,
    /// The oldest snapshot that the node is still reading, and has not pinned in the log.
    pub oldest_pinned: Option<Lsn>,
    /// Those of its pins in the log that it no longer wants, by the entries that made them.
    pub ended_pins: Vec<Lsn>,
    /// From a log node: a client that reaches it has just said that it cannot reach the leader.
    pub hears_stranded: bool,
    /// From a log node: a number that its process has drawn, which is on no disk. So no image of the node has it.
    pub run: Option<u64>,
    /// From a log node: its wall clock.
    pub clock: Option<UnixMillis>,
    /// Queries that are waiting for a core.
    pub load: u32,
    /// The few tables for which its open transactions hold the most changes, and how many.
    pub incoming: Vec<(TableId, u64)>,
    /// The loads that it coordinates.
    pub loads: Vec<(JobId, LoadProgress)>,
    /// Those of its loads in the catalog that it has given up, or that it began before a restart.
    pub ended_loads: Vec<JobId>,
    /// The sources that it runs.
    pub mirrors: Vec<(ClusterTaskId, MirrorProgress)>,
    /// From a delta node, once it has drawn level with the log after its start or its last full rebuild.
    pub delta: Option<DeltaReport>,
    /// From a delta node, always.
    pub progress: Option<Progress>,
    /// From a delta node: the tablets that have lately been given changes faster than they apply them.
    pub backlogs: Vec<TabletBacklog>,
    /// From a delta node: the store has not answered it for some seconds.
    pub lacks_store: bool,
    /// From a delta node, always.
    pub disk: Option<DiskReport>,
    /// From a query node, always.
    pub cache: Option<CacheReport>,
}

impl Report {
    pub fn new(member: Member) -> Self {
        Self {
            member,
            oldest_pinned: None,
            ended_pins: Vec::new(),
            hears_stranded: false,
            run: None,
            clock: None,
            load: 0,
            incoming: Vec::new(),
            loads: Vec::new(),
            ended_loads: Vec::new(),
            mirrors: Vec::new(),
            delta: None,
            progress: None,
            backlogs: Vec::new(),
            lacks_store: false,
            disk: None,
            cache: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeltaReport {
    pub applied: Lsn,
    pub budget_bytes: u64,
    /// As of `applied`. The leader adds what the node has yet to apply.
    pub used_bytes: u64,
    /// The few tables that use the most of it.
    pub heaviest: Vec<(TableId, u64)>,
    /// The part of `used_bytes` that cannot spill to disk, and the memory that the node has for that.
    pub unspillable_bytes: u64,
    pub unspillable_budget_bytes: u64,
    /// The memory that it has for folds and compactions.
    pub job_memory_bytes: u64,
}

impl DeltaReport {
    /// About what a new row adds to `unspillable_bytes`: a short key, and its entry in the key index.
    pub const UNSPILLABLE_ROW_BYTES: u64 = 40;

    /// What so many changes add to it, given their [`Footprint`](silt_core::change::Footprint)'s `extra_key_bytes`.
    pub fn unspillable_bytes_of(changes: usize, extra_key_bytes: u64) -> u64 {
        changes as u64 * Self::UNSPILLABLE_ROW_BYTES + extra_key_bytes
    }

    pub(crate) fn usage(&self) -> DeltaUse {
        let Self { applied, budget_bytes, used_bytes, unspillable_bytes, unspillable_budget_bytes, .. } = *self;
        DeltaUse { applied, budget_bytes, used_bytes, unspillable_bytes, unspillable_budget_bytes }
    }
}

/// The figures of a [`DeltaReport`] that bind writers. The log keeps a copy for each delta node, so that its budgets hold
/// under a leader that has never heard from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeltaUse {
    pub applied: Lsn,
    pub budget_bytes: u64,
    pub used_bytes: u64,
    pub unspillable_bytes: u64,
    pub unspillable_budget_bytes: u64,
}

impl DeltaUse {
    /// Whether it should replace the log's copy. The log can add up only the entries after its last checkpoint, so the copy
    /// must keep up with that.
    pub(crate) fn supersedes(&self, saved: Option<&Self>, checkpoint_lsn: Lsn) -> bool {
        let budgets = |it: &Self| (it.budget_bytes, it.unspillable_budget_bytes);
        saved.is_none_or(|saved| {
            budgets(saved) != budgets(self) || (saved.applied < checkpoint_lsn && checkpoint_lsn <= self.applied)
        })
    }
}

/// What the scheduler must know of a delta node's disk, so as to give it only tablets that fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskReport {
    /// How many bytes of key indexes it could hold, with those that it has.
    pub index_room_bytes: u64,
    /// Whether it is refusing some key index now.
    pub is_refusing: bool,
}

/// What one replica of a tablet has yet to apply. A batch counts whole for each tablet that it concerns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TabletBacklog {
    pub tablet: TabletId,
    pub queued_bytes: u64,
    /// How fast it goes while it has a queue.
    pub bytes_per_second: u64,
}

/// How far a source has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorProgress {
    /// Silt has all that the source's database committed before this time.
    pub current_at: Option<UnixMillis>,
    /// By the copy that is under way.
    pub rows_copied: u64,
}

impl Reports {
    /// How far a source has got, as the node that runs it last said.
    pub fn progress_of(&self, source: &DatabaseSource, catalog: &Catalog) -> MirrorProgress {
        let node = catalog.tasks.by_id.get(&source.task).and_then(|task| task.node.as_ref());
        let mut told = self.members.iter().filter(|it| Some(&it.member.name) == node).flat_map(|it| &it.mirrors);
        let told = told.find(|(task, _)| *task == source.task).map(|(_, told)| *told).unwrap_or_default();
        MirrorProgress { current_at: told.current_at.max(source.current_at), ..told }
    }
}

impl MirrorProgress {
    pub fn lag_seconds(&self, now_micros: i64) -> Option<f64> {
        self.current_at.map(|at| (now_micros / 1000 - at.0 as i64).max(0) as f64 / 1000.0)
    }
}

/// How far a load has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadProgress {
    pub phase: LoadPhase,
    /// How many of this phase's tasks have finished, and how many it has.
    pub tasks_done: u64,
    pub tasks: u64,
    pub rows_read: u64,
}

/// The phases of a load, in order. It skips those that it does not need.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadPhase {
    /// Finding where the rows of large text objects begin.
    #[default]
    Dividing,
    Reading,
    Writing,
    FindingDuplicates,
    RemovingDuplicates,
    /// The replicas are fetching the key indexes.
    Indexing,
    Committing,
}

impl LoadPhase {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Dividing => "dividing",
            Self::Reading => "reading",
            Self::Writing => "writing",
            Self::FindingDuplicates => "finding duplicates",
            Self::RemovingDuplicates => "removing duplicates",
            Self::Indexing => "indexing",
            Self::Committing => "committing",
        }
    }
}

/// What the scheduler needs to know of a query node in order to plan the rosters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheReport {
    /// The size of its cache in memory.
    pub memory_bytes: u64,
    /// Its estimate of one whole copy of all that the cluster's queries read, as cached.
    pub working_set_bytes: u64,
    /// The latest version of the rosters under which it has loaded its share.
    pub loaded: u64,
    /// Whether it is loading a share, and the hottest blocks of that are still filling its memory at a fair speed.
    pub is_filling: bool,
}

/// How far a delta node has got with the log, and whether it is getting anywhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// It still needs the objects that the entries after this name. During a rebuild this is the LSN of the checkpoint
    /// that it started from, whose packs it needs too.
    pub needs_after: Lsn,
    /// It holds the log up to here, in memory or on its disk. During a rebuild this runs ahead of `needs_after`.
    pub read_through: Lsn,
    /// Whether it has put off a rebuild because it was given up, and reads the log only to show its speed.
    pub is_resting: bool,
    /// The changes, packs and key indexes that have reached it since it started, including copies that it did not use.
    pub received_bytes: u64,
    pub budget_bytes: u64,
}

/// The cluster as the leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reports {
    /// The latest of each member that is not down, by name.
    pub members: Vec<Report>,
    /// The oldest snapshot that any of them is reading, but for those pinned in the log.
    pub oldest_pin: Option<Lsn>,
    /// False while a new leader has yet to hear from some member that is not down, and so may be missing a pin.
    pub complete: bool,
    pub lsn: Lsn,
    /// The last entry that is worth a checkpoint. Later ones only tidied up, or changed the list of members.
    pub last_change: Lsn,
    /// The fraction of its budget that the fullest delta node has used, or soon will. Backpressure begins at 0.7.
    pub delta_pressure: f64,
    /// The same fraction for the log's own budget. Only a finished checkpoint lowers it, so the scheduler begins one
    /// early, from about 0.25.
    pub log_pressure: f64,
    /// The size of the log after the last finished checkpoint.
    pub untruncated_bytes: u64,
    /// The least [`Progress::read_through`] of the delta nodes that are worth waiting for. Finishing a checkpoint at a
    /// later LSN would truncate entries that such a node has yet to read.
    pub read_through: Option<Lsn>,
    /// The least [`Progress::needs_after`] of the same nodes. No object that was in use after it may be deleted.
    pub needs_after: Option<Lsn>,
    /// The delta nodes that have fallen far behind, and need all of their links to catch up.
    pub lagging: Vec<NodeName>,
    /// Those of them that are too slow to be waited for. Checkpoints would overtake a rebuild that they began now.
    pub given_up: Vec<NodeName>,
}

impl Reports {
    /// The pressure from which heavy writes are refused.
    pub const AT_BUDGET: f64 = 0.9;
}
