//! The log's steps as they concern tablets, in the form in which a checkpoint saves them for a tablet that nobody can rebuild.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::Job;
use silt_core::change::Batch;
use silt_core::{HashRange, JobId, Lsn, Schema, TabletId, UnixMillis};
use silt_log::StagingId;

#[derive(Debug, Serialize, Deserialize)]
pub struct SavedStep {
    pub lsn: Lsn,
    pub at: UnixMillis,
    /// As in its [record](silt_log::Record).
    pub is_bounded: bool,
    /// The tablets that must apply it. A staging has none until it commits.
    pub tablets: Vec<TabletId>,
    pub step: TabletStep,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum TabletStep {
    Write(Batch),
    Stage {
        id: StagingId,
        batch: Batch,
    },
    CommitStaged {
        id: StagingId,
        void: Vec<Bytes>,
    },
    Alter(Arc<Schema>),
    BeginJob(Arc<Job>),
    AbortJob(JobId),
    /// The job has its output.
    Swap(Arc<Job>),
    BeginSplit(Vec<HashRange>),
    FinishSplit {
        children: Vec<(TabletId, HashRange)>,
    },
}
