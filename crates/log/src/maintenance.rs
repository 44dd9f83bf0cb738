//! What the scheduler, the runners and the leader itself ask of the log.
//!
//! The ledger checks every command against the catalog of the moment, so a proposer that is stale, duplicated or long
//! paused can do no harm. One that is refused fails with `55000`.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::catalog::{Checkpoint, Edit, Job, JobOutput, Member};
use silt_core::{FileId, HashRange, JobId, Lsn, NodeName, TabletId};
use silt_host::rpc::Request;

use crate::StagingId;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Maintenance {
    /// Begins those that are still possible, and skips the rest.
    BeginJobs(Vec<JobPlan>),
    /// Once for each job. Bitmaps must have been cut at the job's start.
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
    /// The cut is the LSN at which this is accepted. The leader first lets open stagings end.
    BeginCheckpoint,
    /// Only once the pins before its cut are saved.
    FinishCheckpoint(Checkpoint),
    /// Raises it as far towards `to` as the open jobs and unsaved pins allow.
    RaiseHorizon {
        to: Lsn,
    },
    ForgetRetired {
        through: Lsn,
    },
    /// Refused if the horizon or the last checkpoint has passed `at`.
    Pin {
        at: Lsn,
        holder: NodeName,
    },
    /// Its objects are named for `open_checkpoint`, and are garbage unless they are published while that is open.
    SavePin {
        saved: Checkpoint,
        open_checkpoint: Lsn,
    },
    /// By the entries that made them.
    Unpin(Vec<Lsn>),
    PutMember(Member),
    RemoveMember {
        name: NodeName,
    },
    SetFolding(bool),
    AbortStaging(StagingId),
}

impl Maintenance {
    /// Whether the bucket is as good without it. So nodes can come and go, and nothing is uploaded.
    pub(crate) fn is_routine(&self) -> bool {
        use Maintenance::*;
        matches!(
            self,
            PutMember(_)
                | RemoveMember { .. }
                | BeginCheckpoint
                | FinishCheckpoint(_)
                | RaiseHorizon { .. }
                | ForgetRetired { .. }
        ) || matches!(self, Pin { .. } | SavePin { .. } | Unpin(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobPlan {
    pub tablet: TabletId,
    pub folds_delta: bool,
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
/// It replies within [`Self::MAX_WAIT`] whether that is done, and is asked again until it is.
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

/// Asks a query node to fetch its share of a job's output. It replies once its usual queries would find it cached.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WarmOutput {
    pub job: Arc<Job>,
    pub output: Arc<JobOutput>,
}

impl Request for WarmOutput {
    const METHOD: &'static str = "query.warm_output";
    type Reply = ();
}
