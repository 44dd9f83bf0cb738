//! Folds, compactions, checkpoints, garbage collection, tablet placement and the rosters of the query nodes: the
//! cluster's background maintenance.
//!
//! ```text
//! scheduler (in the log's leader)                  runner (on a delta node)
//!   plan ── BeginJobs at a ──── "run this job" ──▶   read the rows that are live at a
//!   checkpoint, raise the horizon,                   sort, write files, indexes and bitmaps
//!   collect garbage, place tablets  ◀── done ─────   AnnounceOutput, wait for replicas, Swap at b
//! ```
//!
//! Neither has durable state. All of that is in the catalog, and the log's state machine checks every step, so either
//! may crash, pause or run twice. Read [`plan`] for the decisions, [`runner`] for a job, and [`rewrite`] for its inner
//! loop. A bulk [`load`] writes base files with that same loop. The [`Fence`] keeps all of this out of a store that
//! is not the cluster's.

#[cfg(test)]
mod formats;
pub mod load;
pub mod plan;
pub mod rewrite;
pub mod runner;
pub mod scheduler;
mod settings;
pub mod soundness;

use std::sync::Arc;

use silt_core::NodeName;
use silt_delta::{DeltaClient, DeltaNode};
use silt_fence::{Fence, FenceMemory, FenceSettings};
use silt_host::Host;
use silt_log::LogClient;
use silt_store::Store;

pub use self::runner::serve_jobs;
pub use self::scheduler::Scheduler;
pub use self::settings::{FoldSettings, HistorySettings, LoadSettings, RosterSettings};

/// All that a scheduler or a runner can reach. Cheap to clone.
#[derive(Clone)]
pub struct Context {
    pub name: NodeName,
    pub host: Host,
    pub log: LogClient,
    pub delta: DeltaClient,
    /// The delta node in this process, if any.
    pub local: Option<DeltaNode>,
    pub store: Store,
    pub settings: Arc<FoldSettings>,
    pub fence_memory: FenceMemory,
}

impl Context {
    /// It uses this context's store, and so waits for that store's permit.
    pub fn fence(&self) -> Fence {
        let Self { name, host, log, store, fence_memory, .. } = self.clone();
        let FoldSettings { scheduler_interval, reply_timeout, lease_interval, .. } = *self.settings;
        let settings = FenceSettings { scheduler_interval, reply_timeout, lease_interval };
        Fence { name, host, log, store, settings, memory: fence_memory }
    }
}
