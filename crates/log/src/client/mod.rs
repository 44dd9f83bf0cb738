#![allow(unused)]
use crate::*;
use silt_core::{catalog::Catalog, change::Batch, *};
use silt_host::Host;
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;

/// Cheap to clone. Its tasks end with the last clone.
#[derive(Clone)]
pub struct LogClient {}

pub struct Stager {}
impl Stager {
    pub async fn stage(&mut self, batches: impl futures::Stream<Item = Result<Batch>> + Send) -> Result<StagingId> {
        todo!()
    }
}
impl LogClient {
    /// Waits until one of the log nodes at `join` answers, and enters its epoch.
    pub async fn connect(host: &Host, join: &[String], settings: Settings) -> Self {
        todo!()
    }
    /// Sees everything that was acknowledged, or seen by anyone, before this call.
    pub async fn snapshot(&self) -> Result<Snapshot> {
        todo!()
    }
    /// The latest that this node has heard of. It may be stale.
    pub fn latest(&self) -> Snapshot {
        todo!()
    }
    /// The latest catalog that this node has heard of, within milliseconds of each edit.
    pub fn watch(&self) -> watch::Receiver<Arc<Catalog>> {
        todo!()
    }
    /// The leader's name, as far as this node knows.
    pub fn leader(&self) -> Option<NodeName> {
        todo!()
    }
    /// What comes after `after`. Waits a little if there is nothing yet.
    pub async fn follow(&self, after: Lsn) -> Result<Feed> {
        todo!()
    }
    /// Stages by itself whatever is too large for one entry.
    pub async fn commit(&self, transaction: Transaction) -> Result<Outcome> {
        todo!()
    }
    /// For a transaction that stages about `total_bytes` in all. With its `source`, a resend is never refused.
    pub fn stager(&self, total_bytes: u64, source: Option<Source>) -> Stager {
        todo!()
    }
    pub async fn hold(&self, guards: Vec<Guard>, duration: Duration) -> Result<Hold> {
        todo!()
    }
    /// Ends a hold that no commit will present.
    pub async fn release(&self, hold: HoldId) {
        todo!()
    }
    pub async fn propose(&self, command: Maintenance) -> Result<Accepted> {
        todo!()
    }
    /// Each source's last committed sequence, by name.
    pub async fn sources(&self) -> Result<Vec<(String, u64)>> {
        todo!()
    }
    /// Only for the open cut.
    pub async fn ledger_at_cut(&self, cut: Lsn) -> Result<LedgerAtCut> {
        todo!()
    }
    pub async fn heartbeat(&self, report: Report) -> Result<()> {
        todo!()
    }
    /// Sends heartbeats until it is dropped.
    pub async fn keep_reporting(&self, report: impl FnMut() -> Report + Send) -> std::convert::Infallible {
        todo!()
    }
    pub async fn reports(&self) -> Result<Reports> {
        todo!()
    }
    /// `CHECKPOINT`.
    pub async fn fold_everything(&self) -> Result<()> {
        todo!()
    }
}
