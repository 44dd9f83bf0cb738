//! Keeps the snapshots that this node is reading from being garbage collected. There are two strengths of pin.
//!
//! An ordinary statement's pin is counted in this node's memory, and heartbeats report the oldest. That is best effort:
//! if the horizon passes the snapshot anyway, reads at it fail, and are never wrong.
//!
//! A `REPEATABLE READ` transaction needs a guarantee, and so does an `UPDATE` outside a transaction. Their snapshots
//! get a durable pin, which is recorded in the log ([`DeferredPin`]). A snapshot has exactly one of the two, apart from
//! the moment at which the durable pin takes over.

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

/// How long a durable pin is put off. Most transactions end sooner, and so write no pin to the log. The horizon and
/// checkpoints wait twice as long.
const LOGGED_AFTER: Duration = Duration::from_millis(500);

/// The in-memory pins: how many snapshots are open at each LSN.
#[derive(Clone, Default)]
pub(super) struct Pins(Arc<Mutex<BTreeMap<Lsn, usize>>>);

impl Pins {
    pub fn pin(&self, snapshot: Snapshot) -> ReadSnapshot {
        *self.0.lock().entry(snapshot.lsn).or_default() += 1;
        ReadSnapshot(Arc::new(Pinned {
            snapshot,
            pins: self.clone(),
            logged: OnceLock::new(),
            first_table: OnceLock::new(),
        }))
    }

    pub fn kept(&self, snapshot: Snapshot, log: LogClient) -> ReadSnapshot {
        ReadSnapshot(Arc::new(Pinned {
            snapshot,
            pins: self.clone(),
            logged: (None, log).into(),
            first_table: OnceLock::new(),
        }))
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
    /// Set once the pin is durable. From then on the snapshot is no longer counted in `pins`.
    /// A kept checkpoint has it from the start, and needs no pin.
    logged: OnceLock<(Option<DurablePin>, LogClient)>,
    first_table: OnceLock<TableId>,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        if self.logged.get().is_none() {
            self.pins.unpin(self.snapshot.lsn);
        }
    }
}

/// A durable pin that is written to the log after [`LOGGED_AFTER`], or sooner if [`Self::wait_until_durable`] is
/// called.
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
            let pin = Some(pin.inspect_err(|error| tracing::warn!(%error, "a snapshot could not be pinned"))?);
            pinned.logged.get_or_init(|| (pin, log));
            pinned.pins.unpin(pinned.snapshot.lsn);
            Ok(())
        });
        Self { hurry, task: Some(AbortOnDropHandle::new(task)) }
    }

    /// Writes the pin now, if that has not been done, and waits for it. Call it before a client comes to rely on the
    /// snapshot. It fails if the log can no longer keep the snapshot, as when this node was paused for too long.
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

    /// The catalog by which requests to the delta are routed. A durably pinned snapshot can outlive its replicas, so it
    /// gets its own tables together with the present placement of tablets.
    pub fn catalog_for_delta(&self) -> Arc<Catalog> {
        let Some((_, log)) = self.0.logged.get() else { return self.catalog().clone() };
        Arc::new(Catalog { tables: self.catalog().tables.clone(), ..Catalog::clone(&log.latest().catalog) })
    }

    /// Notes that a table is being read. Returns the first one that was, unless this is the first call.
    pub(super) fn note_read(&self, table: TableId) -> Option<TableId> {
        self.0.first_table.set(table).err().and(self.0.first_table.get().copied())
    }

    pub fn table(&self, id: TableId) -> Result<&Arc<Table>> {
        let missing = || Error::invalid(SqlState::UNDEFINED_TABLE, format!("table {id} does not exist"));
        self.catalog().tables.get(&id).ok_or_else(missing)
    }

    /// An LSN such that no later write, up to the snapshot, touched the table.
    pub fn last_write(&self, table: TableId) -> Lsn {
        self.0.snapshot.last_write(table)
    }
}

impl std::fmt::Debug for ReadSnapshot {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "snapshot {}", self.lsn())
    }
}
