//! The snapshots that this node is reading, which the horizon should not pass.
//!
//! A pin is a request, not a promise: if the horizon passes it anyway, reads are refused and never wrong.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Table};
use silt_core::error::SqlState;
use silt_core::{Error, Lsn, Result, TableId};
use silt_log::Snapshot;

/// How many readers each LSN has. A node has two of these: for statements, and for `REPEATABLE READ` transactions.
#[derive(Clone, Default)]
pub(super) struct Pins(Arc<Mutex<BTreeMap<Lsn, usize>>>);

impl Pins {
    pub fn pin(&self, snapshot: Snapshot) -> ReadSnapshot {
        *self.0.lock().entry(snapshot.lsn).or_default() += 1;
        ReadSnapshot(Arc::new(Pinned { snapshot, pins: self.clone() }))
    }

    pub fn oldest(&self) -> Option<Lsn> {
        self.0.lock().keys().next().copied()
    }
}

struct Pinned {
    snapshot: Snapshot,
    pins: Pins,
}

impl Drop for Pinned {
    fn drop(&mut self) {
        let mut pins = self.pins.0.lock();
        let readers = pins.get_mut(&self.snapshot.lsn).expect("a pin is counted until it is dropped");
        *readers -= 1;
        if *readers == 0 {
            pins.remove(&self.snapshot.lsn);
        }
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
