#![allow(unused)]
use crate::DeltaClient;
use silt_core::catalog::Checkpoint;
use silt_core::{ObjectName, Result};
use silt_log::LedgerAtCut;
use silt_store::Store;

/// Has the replicas write packs for an open cut, and writes the manifest. The caller then proposes `FinishCheckpoint`.
pub async fn write(delta: &DeltaClient, store: &Store, ledger: LedgerAtCut) -> Result<Checkpoint> {
    todo!()
}

pub struct Manifest {
    pub ledger: LedgerAtCut,
}

impl Manifest {
    pub async fn read(store: &Store, checkpoint: &Checkpoint) -> Result<Self> {
        todo!()
    }
    /// Every object that recovery from it needs, but for the manifest itself: packs, and the catalog's files.
    pub fn objects(&self) -> std::collections::BTreeSet<ObjectName> {
        todo!()
    }
}
