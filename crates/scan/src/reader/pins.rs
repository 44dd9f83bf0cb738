//! The snapshots that this node is reading, which the horizon should not pass.
//!
//! A pin here is a request, not a promise: if the horizon passes it anyway, reads are refused and never wrong. A
//! `REPEATABLE READ` transaction does have a promise, and so does a lone `UPDATE`. Their snapshots are
//! [pinned in the log](DeferredPin) instead.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Table};
use silt_core::error::SqlState;
use silt_core::{Error, Lsn, Result, TableId};
use silt_log::{DurablePin, LogClient, Snapshot};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

/// Most transactions are over by then, and cost the log nothing. The horizon and checkpoints wait twice as long.
const LOGGED_AFTER: Duration = Duration::from_millis(500);

/// How many readers each LSN has.
#[derive(Clone, Default)]
pub(super) struct Pins(Arc<Mutex<BTreeMap<Lsn, usize>>>);

impl Pins {
    pub fn pin(&self, snapshot: Snapshot) -> ReadSnapshot {
        *self.0.lock().entry(snapshot.lsn).or_default() += 1;
        ReadSnapshot(Arc::new(Pinned { snapshot, pins: self.clone(), logged: OnceLock::new() }))
    }

    pub fn oldest(&self) -> Option<Lsn> {
        self.0.lock().keys().next().copied()
    }

    fn unpin(&self, lsn: Lsn) {
        let mut pins = self.0.lock();
        let readers = pins.get_mut(&lsn).expect("a pin is counted until it is dropped or logged");
        *readers -= 1;
        if *readers == 0 {
            pins.remove(&lsn);
        }
    }
}

struct Pinned {
    snapshot: Snapshot,
    pins: Pins,
    logged: OnceLock<(DurablePin, LogClient)>,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        if self.logged.get().is_none() {
            self.pins.unpin(self.snapshot.lsn);
        }
    }
}

/// Pins a snapshot in the log if it is still open after a moment, or as soon as a client is to rely on it.
pub struct DeferredPin {
    hurry: CancellationToken,
    task: Option<AbortOnDropHandle<Result<()>>>,
}

impl DeferredPin {
    pub(super) fn new(ReadSnapshot(pinned): ReadSnapshot, log: LogClient) -> Self {
        let hurry = CancellationToken::new();
        let hurried = hurry.clone().cancelled_owned();
        let task = tokio::spawn(async move {
            tokio::time::timeout(LOGGED_AFTER, hurried).await.ok();
            let pin = log.pin(pinned.snapshot.lsn).await;
            let pin = pin.inspect_err(|error| tracing::warn!(%error, "a snapshot could not be pinned"))?;
            pinned.logged.get_or_init(|| (pin, log));
            pinned.pins.unpin(pinned.snapshot.lsn);
            Ok(())
        });
        Self { hurry, task: Some(AbortOnDropHandle::new(task)) }
    }

    /// Fails if the snapshot cannot be promised, as when this node was paused before it could ask.
    pub async fn wait_until_durable(&mut self) -> Result<()> {
        self.hurry.cancel();
        let Some(task) = self.task.take() else { return Ok(()) };
        let pinned = task.await.map_err(Error::retry)?;
        pinned.map_err(|error| Error::retry(error).context("the transaction's snapshot could not be kept"))
    }
}

/// The whole database at one LSN, kept readable until the last clone is dropped.
#[derive(Clone)]
pub struct ReadSnapshot(Arc<Pinned>);

impl ReadSnapshot {
    pub fn lsn(&self) -> Lsn {
        self.0.snapshot.lsn
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.0.snapshot.catalog
    }

    /// For asking the delta: its own tables, but for a lasting one, the replicas that there are now.
    pub(super) fn catalog_for_delta(&self) -> Arc<Catalog> {
        let Some((_, log)) = self.0.logged.get() else { return self.catalog().clone() };
        Arc::new(Catalog { tables: self.catalog().tables.clone(), ..Catalog::clone(&log.latest().catalog) })
    }

    pub fn table(&self, id: TableId) -> Result<&Arc<Table>> {
        let missing = || Error::invalid(SqlState::UNDEFINED_TABLE, format!("table {id} does not exist"));
        self.catalog().tables.get(&id).ok_or_else(missing)
    }

    /// No write after this LSN, and up to the snapshot, touched the table.
    pub fn last_write(&self, table: TableId) -> Lsn {
        self.0.snapshot.last_write(table)
    }
}

impl std::fmt::Debug for ReadSnapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "snapshot {}", self.lsn())
    }
}
