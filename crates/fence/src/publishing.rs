//! The steps that tell the log of new objects. Each takes a [`Confirmed`], so none can be taken without the fence.
//!
//! No other crate proposes these commands, which `tests/repository` checks. A bulk load is published by its transaction's commit,
//! so there it is the write set that asks for the [`Confirmed`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use silt_core::catalog::{Checkpoint, File, JobOutput};
use silt_core::{JobId, Lsn, ObjectName, Result, TableId};
use silt_delta::checkpoint::Manifest;
use silt_log::{HistoryCommand, Maintenance};

use crate::Fence;
use crate::confirmation::{Confirmed, NewObjects};

/// What a job has announced.
pub struct JobFiles {
    pub job: JobId,
    pub output: Arc<JobOutput>,
}

impl NewObjects for JobFiles {
    fn names(&self) -> BTreeSet<&ObjectName> {
        self.output.objects().collect()
    }
}

/// What a bulk load or a copy has announced.
pub struct LoadFiles {
    pub load: JobId,
    pub files: Vec<Arc<File>>,
}

impl NewObjects for LoadFiles {
    fn names(&self) -> BTreeSet<&ObjectName> {
        self.files.iter().flat_map(|file| file.own_objects()).collect()
    }
}

impl Fence {
    /// Puts a job's output in place of its inputs.
    pub async fn swap(&self, files: Confirmed<JobFiles>) -> Result<()> {
        // The others may have agreed on another store while this node was away.
        self.store.until_writable().await?;
        self.log.propose(Maintenance::Swap { job: files.job }).await.map(drop)
    }

    /// Records the manifest of a pin. Nothing but that snapshot depends on it, so the checkpoint's confirmation stands for it too.
    pub async fn save_pin(&self, saved: Checkpoint, open: &Confirmed<Checkpoint>) -> Result<()> {
        self.log.propose(Maintenance::SavePin { saved, open_checkpoint: open.lsn }).await.map(drop)
    }

    /// Confirms and records the manifest of some departed tables, and the packs that were written for it. It carries the `damaged` ones.
    pub async fn save_departed(
        &self,
        saved: Checkpoint,
        manifest: &Manifest,
        damaged: BTreeMap<TableId, String>,
    ) -> Result<()> {
        let is_own = |name: &&ObjectName| name.publisher() == saved.manifest.publisher();
        let own = BTreeSet::from_iter(manifest.packs().filter(is_own).chain([&saved.manifest]).cloned());
        self.confirm_as_leader(&Vec::from_iter(own)).await?;
        let tables = manifest.state.catalog.tables.keys().copied().collect();
        self.log.propose(Maintenance::History(HistoryCommand::SaveDeparted { saved, tables, damaged })).await.map(drop)
    }

    /// Lets the log be truncated. Returns the LSN of the entry that does so.
    pub async fn finish_checkpoint(&self, checkpoint: Confirmed<Checkpoint>) -> Result<Lsn> {
        Ok(self.log.propose(Maintenance::FinishCheckpoint(checkpoint.clone())).await?.lsn)
    }
}
