//! What the scheduler, the runners and the leader itself ask of the log.
//!
//! The state machine checks every command against the current catalog, so a proposer that is stale, duplicated or long
//! paused can do no harm. A command that is refused fails with SQLSTATE `55000`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::catalog::{
    AutoRollupEdit, BulkLoad, Checkpoint, Edit, File, FoldScope, HeatMap, Job, JobOutput, Member, PoolEdit, PoolName,
    Rosters, TableCopy, TaskClaim,
};
use silt_core::{
    ClusterTaskId, FileId, ForeignKeys, HashRange, JobId, Lsn, NodeName, SequenceId, TableId, TabletId, UnixMillis,
};
use silt_host::rpc::Request;

use crate::{DeltaUse, StagingId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Maintenance {
    /// Begins those of the jobs that are still possible, and skips the rest.
    BeginJobs(Vec<JobPlan>),
    /// Records the files that a job has written. A job announces once, and its delete bitmaps must be as of its start.
    AnnounceOutput {
        job: JobId,
        output: Arc<JobOutput>,
    },
    Swap {
        job: JobId,
    },
    AbortJob {
        job: JobId,
    },
    BeginSplit {
        tablet: TabletId,
        split_ranges: Vec<HashRange>,
    },
    FinishSplit {
        tablet: TabletId,
    },
    PlaceTablet {
        tablet: TabletId,
        replicas: Vec<NodeName>,
    },
    /// Begins a checkpoint, whose LSN is that of this entry. The leader first waits for the open stagings to end.
    BeginCheckpoint,
    /// Publishes the open checkpoint. It is refused until every pin that is older than the checkpoint has been saved.
    FinishCheckpoint(Checkpoint),
    /// Raises the horizon as far towards `to` as the open jobs and unsaved pins allow.
    RaiseHorizon {
        to: Lsn,
    },
    ForgetRetired {
        through: Lsn,
    },
    /// Makes a durable pin. It is refused if the horizon or the last checkpoint has passed `at`.
    Pin {
        at: Lsn,
        holder: NodeName,
    },
    /// Publishes a checkpoint at a pinned LSN. Its objects are named for `open_checkpoint`, and become garbage unless
    /// they are published while that checkpoint is open.
    SavePin {
        saved: Checkpoint,
        open_checkpoint: Lsn,
    },
    /// Removes durable pins, each named by the LSN of the entry that made it.
    Unpin(Vec<Lsn>),
    PutMember(Member),
    RemoveMember {
        name: NodeName,
    },
    SetFolding(bool),
    AbortStaging(StagingId),
    /// This and the next are for the default pool, in entries from before [`Self::Pool`].
    SetRosters(Arc<Rosters>),
    AddHeat(HeatMap),
    /// Drops these temporary schemas and their tables, because their sessions are over. Other names are passed over.
    DropTemporarySchemas(Vec<String>),
    /// What [`Self::ReserveCounter`] was before data version 18.
    ReserveValues {
        table: TableId,
        sequence: SequenceId,
        count: u32,
    },
    Load(LoadCommand),
    /// Makes the next mark of the bucket's line. It does nothing unless the last mark has the number `after`.
    ExtendLine {
        after: u64,
        token: u64,
    },
    /// Saves a delta node's budgets, and what it uses of them. Only admission control reads that.
    SaveDeltaUse {
        name: NodeName,
        usage: DeltaUse,
    },
    /// As [`Self::ExtendLine`], but no store becomes an old copy by lacking the marks up to this one.
    ExtendLineUnwitnessed {
        after: u64,
        token: u64,
    },
    /// Says that the cluster's store has the mark with this number, so that one which is further behind is an old copy.
    WitnessMark(u64),
    /// Says which nodes disagree about the store, so that the next leader knows it too. The state machine cannot tell a stale
    /// list from a fresh one, so it is [proposed only by the leader](crate::LogClient::propose_as_leader).
    SetObjectors(BTreeSet<NodeName>),
    Task(TaskCommand),
    /// `ALTER SYSTEM SET silt.foreign_keys`.
    SetForeignKeys(ForeignKeys),
    /// The head of the bucket's line has named the checkpoint at this LSN, so a restore would have all that it has.
    NoteMarked(Lsn),
    History(HistoryCommand),
    /// Makes, renews or drops one of Silt's own rollups. It does nothing if another node was first.
    AutoRollup(AutoRollupEdit),
    Pool(PoolName, PoolEdit),
    /// `VACUUM FULL` is about to begin on this table.
    NoteErasure(TableId),
    SetBacklogged(BTreeSet<TabletId>),
    /// The entry at this LSN, of data version 16, truncated the table and left it empty. It does nothing if the table has been written since.
    NoteLeftEmpty(TableId, Lsn),
    /// Reserves values for the proposer.
    ReserveCounter(crate::CounterValues),
    /// Turns the sequences of older data versions into counters, unless that has been done.
    JoinSequences,
    Expiry(ExpiryCommand),
}

/// A step of [`Expiry`](silt_core::catalog::Expiry).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ExpiryCommand {
    /// A majority of the log nodes have passed this time. Rows may expire by it if this leaves expiry running.
    Read { time: UnixMillis, max_jump_ms: u64 },
    /// Forgets the clocks' last reading, if no table has a `ttl`.
    Rest,
    /// `ALTER SYSTEM SET expiry`.
    Switch(bool),
}

/// A change to what is [kept of the past](silt_core::catalog::KeptHistory).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum HistoryCommand {
    /// Sets the retention, and forgets what has expired.
    Review {
        retention_ms: u64,
    },
    /// Asks for a checkpoint, and keeps it under this name.
    Name {
        name: String,
        lifetime_ms: Option<u64>,
    },
    /// Gives a name a new lifetime, from now.
    Renew {
        name: String,
        lifetime_ms: Option<u64>,
    },
    Unname {
        name: String,
    },
    /// As `Unname`, but only if the name is still waiting for its checkpoint.
    Withdraw {
        name: String,
    },
    /// Publishes a manifest of departed tables, while the checkpoint at its LSN is open.
    SaveDeparted {
        saved: Checkpoint,
        tables: BTreeSet<TableId>,
        /// Those of them that it has only as steps of the log, each with the reason.
        #[serde(deserialize_with = "silt_core::version::since::<18, _, _>")]
        damaged: BTreeMap<TableId, String>,
    },
    /// Says that the table's files have no erased rows any more, and asks for a checkpoint that has none either.
    NoteVacuum(TableId),
    /// Says that a backup has this snapshot.
    NoteBackup {
        name: String,
    },
    /// Lets checkpoints finish without the departed tables that have these stand-ins, unless their rows have been saved.
    GiveUp {
        tables: BTreeSet<TableId>,
        why: String,
    },
    /// Says that a backup is about to add this snapshot.
    Offer {
        name: String,
    },
    /// Forgets those checkpoints that are closest to others, if there are too many.
    Thin,
    /// Comes before an upgraded cluster's first checkpoint.
    NoteUpgrade,
    /// Says why the departed table with this stand-in cannot be saved, for whoever asks for its rows.
    NoteDamage {
        table: TableId,
        damage: String,
    },
    /// Keeps rows of `silt.query_history` in the catalog, by their ids. It is refused if there would be too many.
    Park(Vec<(i64, Vec<silt_core::Value>)>),
    /// Says that these rows are now in their table.
    Unpark(Vec<i64>),
}

/// A step of a [cluster task](silt_core::catalog::ClusterTask).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TaskCommand {
    Create {
        kind: String,
    },
    /// Moves each task that is still in the given generation to a query node, and skips the rest.
    Assign(Vec<(TaskClaim, NodeName)>),
    /// Begins a generation for the process at `rpc`, which must be the node that the task is assigned to.
    Claim {
        task: ClusterTaskId,
        node: NodeName,
        rpc: String,
    },
    /// Removes a task whose latest run has succeeded.
    Finish(TaskClaim),
    /// Removes a task in any generation. It does nothing if the task has ended.
    Cancel(ClusterTaskId),
}

/// A step of a load, other than its commit. That is an [`Op::Load`](crate::Op::Load) of a transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LoadCommand {
    Begin {
        table: TableId,
        coordinator: NodeName,
        bulk: Option<BulkLoad>,
    },
    /// Adds some files to a bulk load that has not been placed.
    Announce {
        load: JobId,
        files: Vec<Arc<File>>,
    },
    /// Chooses the replicas of a bulk load's tablets, which then fetch its key indexes. It may be repeated.
    Place {
        load: JobId,
    },
    /// Does nothing if the load is closed.
    Abort {
        load: JobId,
    },
    /// Begins a copy. Its commit is a [`Ddl::Adopt`](crate::Ddl::Adopt).
    BeginCopy {
        table: TableId,
        coordinator: NodeName,
        copy: TableCopy,
    },
    /// Begins a bulk load that keeps the table's files. The number of tablets in its terms must be the table's.
    BeginAppend {
        table: TableId,
        coordinator: NodeName,
        bulk: BulkLoad,
    },
}

impl Maintenance {
    /// Whether the command is not worth a checkpoint. An idle cluster takes none, even while nodes come and go.
    pub(crate) fn is_routine(&self) -> bool {
        use Maintenance::*;
        matches!(
            self,
            PutMember(_)
                | RemoveMember { .. }
                | SetRosters(_)
                | Pool(..)
                | BeginCheckpoint
                | FinishCheckpoint(_)
                | RaiseHorizon { .. }
                | ForgetRetired { .. }
                | SetBacklogged(_)
        ) || matches!(
            self,
            Pin { .. } | SavePin { .. } | Unpin(_) | AddHeat(_) | ExtendLine { .. } | SaveDeltaUse { .. }
        ) || matches!(self, ExtendLineUnwitnessed { .. } | WitnessMark(_) | SetObjectors(_) | NoteMarked(_))
            || matches!(self, AutoRollup(_) | NoteErasure(_) | Task(TaskCommand::Assign(_) | TaskCommand::Claim { .. }))
            || matches!(self, History(HistoryCommand::Review { .. } | HistoryCommand::Renew { .. }))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobPlan {
    pub tablet: TabletId,
    pub folds_delta: bool,
    #[serde(deserialize_with = "silt_core::version::since::<16, _, _>")]
    pub scope: FoldScope,
    pub files: Vec<FileId>,
    pub runner: NodeName,
}

/// What a command did.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Accepted {
    pub lsn: Lsn,
    pub edits: Vec<Edit>,
}

impl Accepted {
    /// The jobs that it began.
    pub fn jobs(&self) -> impl Iterator<Item = &Arc<Job>> {
        self.edits.iter().filter_map(|edit| if let Edit::BeginJob(job) = edit { Some(job) } else { None })
    }
}

/// `CHECKPOINT`: asks the scheduler, in the leader's process, to fold every write up to `through`.
///
/// The reply comes within [`Self::MAX_WAIT`] and says whether the fold is done. The client asks again until it is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FoldEverything {
    pub through: Lsn,
}

impl FoldEverything {
    pub const MAX_WAIT: std::time::Duration = std::time::Duration::from_secs(2);
}

impl Request for FoldEverything {
    const METHOD: &'static str = "fold.everything";
    type Reply = bool;
}

/// `VACUUM FULL`: asks the scheduler to rewrite whatever holds a row of the table that was dead at `through`.
///
/// The reply comes at once, and says how many steps are left. The client asks again until there are none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VacuumTable {
    pub table: TableId,
    pub through: Lsn,
    /// The first job to begin after `through`. It and later ones copy no such row.
    pub next_job: JobId,
}

impl VacuumTable {
    pub const FORGOTTEN_AFTER: std::time::Duration = std::time::Duration::from_secs(10);
}

impl Request for VacuumTable {
    const METHOD: &'static str = "fold.vacuum";
    type Reply = u64;
}

/// Asks the scheduler to renew its lease on the bucket now. The reply does not wait for that.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RenewLease;

impl Request for RenewLease {
    const METHOD: &'static str = "fence.renew_lease";
    type Reply = ();
}

/// Asks a query node to fetch the blocks of a job's output that are routed to it. It replies once its usual queries
/// would find them cached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WarmOutput {
    pub job: Arc<Job>,
    pub output: Arc<JobOutput>,
}

impl Request for WarmOutput {
    const METHOD: &'static str = "query.warm_output";
    type Reply = ();
}
