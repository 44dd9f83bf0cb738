//! The loads that this node coordinates.
//!
//! A load stays open in the log for as long as its [`OpenLoad`] lives. Heartbeats carry the progress of those that live, and
//! name the others, which the scheduler then aborts. So a statement that fails or is cancelled need only drop its handle,
//! and a node that restarts gives up its old loads in the same way.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::catalog::{BulkLoad, Catalog, Edit, Load, TableCopy};
use silt_core::{Error, ErrorKind, JobId, NodeName, Result, TableId};

use super::LogClient;
use crate::{Accepted, LoadCommand, LoadProgress, Maintenance};

#[derive(Default)]
pub(super) struct HeldLoads(Mutex<HeldLoadsState>);

#[derive(Default)]
struct HeldLoadsState {
    running: BTreeMap<JobId, LoadProgress>,
    /// How many loads are being begun. Any load in the catalog may be one of them.
    beginning: usize,
}

impl HeldLoads {
    pub fn running(&self) -> Vec<(JobId, LoadProgress)> {
        self.0.lock().running.iter().map(|(&id, &progress)| (id, progress)).collect()
    }

    pub fn ended(&self, me: &NodeName, catalog: &Catalog) -> Vec<JobId> {
        let state = self.0.lock();
        let ours = catalog.loads.values().filter(|load| load.coordinator == *me).map(|load| load.id);
        ours.filter(|id| state.beginning == 0 && !state.running.contains_key(id)).collect()
    }
}

/// Counts a load as beginning, until it is dropped.
struct Beginning<'a>(&'a HeldLoads);

impl<'a> Beginning<'a> {
    fn new(held: &'a HeldLoads) -> Self {
        held.0.lock().beginning += 1;
        Self(held)
    }
}

impl Drop for Beginning<'_> {
    fn drop(&mut self) {
        self.0.0.lock().beginning -= 1;
    }
}

/// Dropping it aborts the load within a second or so, unless it has committed.
pub struct OpenLoad {
    /// The load as it began.
    pub load: Arc<Load>,
    held: Arc<HeldLoads>,
}

impl OpenLoad {
    pub fn note_progress(&self, change: impl FnOnce(&mut LoadProgress)) {
        self.held.0.lock().running.entry(self.load.id).and_modify(change);
    }
}

impl Drop for OpenLoad {
    fn drop(&mut self) {
        self.held.0.lock().running.remove(&self.load.id);
    }
}

impl LogClient {
    /// Registers a load. `coordinator` is the name under which this client sends its heartbeats.
    pub async fn begin_load(&self, coordinator: NodeName, table: TableId, bulk: Option<BulkLoad>) -> Result<OpenLoad> {
        self.open_load(LoadCommand::Begin { table, coordinator, bulk }).await
    }

    /// The same for a copy of a table of the past.
    pub async fn begin_copy(&self, coordinator: NodeName, table: TableId, copy: TableCopy) -> Result<OpenLoad> {
        self.open_load(LoadCommand::BeginCopy { table, coordinator, copy }).await
    }

    pub async fn begin_append(&self, coordinator: NodeName, table: TableId, bulk: BulkLoad) -> Result<OpenLoad> {
        self.open_load(LoadCommand::BeginAppend { table, coordinator, bulk }).await
    }

    async fn open_load(&self, begin: LoadCommand) -> Result<OpenLoad> {
        let held = &self.0.loads;
        let _beginning = Beginning::new(held);
        let accepted = self.advance_load(begin).await?;
        let [Edit::BeginLoad(load)] = &accepted.edits[..] else {
            return Err(Error::internal("the log began no load"));
        };
        held.0.lock().running.insert(load.id, LoadProgress::default());
        Ok(OpenLoad { load: load.clone(), held: held.clone() })
    }

    /// Proposes one step of a load. Whether or not a step that got no reply has landed, no row has been written.
    pub async fn advance_load(&self, command: LoadCommand) -> Result<Accepted> {
        match self.propose(Maintenance::Load(command)).await {
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => Err(Error::retry(error)),
            outcome => outcome,
        }
    }
}
