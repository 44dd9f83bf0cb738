#![allow(unused)]
use crate::*;
use serde::{Deserialize, Serialize};
use silt_core::{catalog::Catalog, change::Batch, *};
use std::sync::Arc;

/// What a checkpoint's manifest needs of the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerAtCut {
    pub cut: Lsn,
    pub catalog: Arc<Catalog>,
    pub sources: Vec<(String, u64)>,
}

#[derive(Clone)]
pub struct Ledger {}

/// A log with no network, for scripted tests: each call is the next entry.
impl Ledger {
    pub fn new(epoch: Epoch) -> Self {
        todo!()
    }
    pub fn lsn(&self) -> Lsn {
        todo!()
    }
    pub fn catalog(&self) -> &Arc<Catalog> {
        todo!()
    }
    pub fn snapshot(&self) -> Snapshot {
        todo!()
    }
    pub fn at_cut(&self) -> LedgerAtCut {
        todo!()
    }
    pub fn set_clock(&mut self, now: UnixMillis) {
        todo!()
    }
    pub fn commit(&mut self, transaction: Transaction) -> (Result<Outcome>, Record) {
        todo!()
    }
    pub fn stage(&mut self, id: StagingId, batch: Batch) -> (Result<()>, Record) {
        todo!()
    }
    pub fn propose(&mut self, command: Maintenance) -> (Result<Accepted>, Record) {
        todo!()
    }
}
