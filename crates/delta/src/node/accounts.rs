//! What each tablet uses, and the sums. Upkeep is told which slots to look at, so an idle one costs it nothing.
//!
//! A slot is *stirred* when it is made, given work, changed or dropped. After that it is looked at when the horizon
//! rises, until that has passed its last change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silt_core::{Lsn, TableId};

use super::{Purpose, Slot};
use crate::tablet::Usage;

/// Slots by their serials. A tablet may have several.
pub type Slots = BTreeMap<u64, Weak<Slot>>;

#[derive(Default)]
pub struct Stirred {
    slots: Mutex<Slots>,
    next_serial: AtomicU64,
}

impl Stirred {
    pub fn new_serial(&self) -> u64 {
        self.next_serial.fetch_add(1, Ordering::Relaxed)
    }

    pub fn add(&self, serial: u64, slot: Weak<Slot>) {
        self.slots.lock().insert(serial, slot);
    }

    pub fn take(&self) -> Slots {
        std::mem::take(&mut self.slots.lock())
    }
}

#[derive(Default)]
pub struct Accounts {
    all: BTreeMap<u64, Account>,
    pub sum: Usage,
    tables: BTreeMap<TableId, u64>,
    tables_by_size: BTreeSet<(u64, TableId)>,
    /// By the horizon at which there may be something to free.
    waiting: BTreeSet<(Lsn, u64)>,
}

struct Account {
    slot: Weak<Slot>,
    table: TableId,
    usage: Usage,
    due: Option<Lsn>,
}

impl Accounts {
    pub fn due(&self, horizon: Lsn) -> impl Iterator<Item = (u64, Weak<Slot>)> {
        self.waiting.range(..=(horizon, u64::MAX)).map(|(_, serial)| (*serial, self.all[serial].slot.clone()))
    }

    /// Returns what the slot used before.
    pub fn close(&mut self, serial: u64) -> Usage {
        let Some(Account { table, usage, due, .. }) = self.all.remove(&serial) else { return Usage::default() };
        due.inspect(|&due| _ = self.waiting.remove(&(due, serial)));
        self.count(table, usage, |sum, less| sum - less);
        usage
    }

    pub fn open(&mut self, slot: &Arc<Slot>, mut usage: Usage, due: Option<Lsn>) {
        if slot.purpose == Purpose::Revived {
            (usage.delta_bytes, usage.retained_bytes) = (0, 0);
        }
        self.waiting.extend(due.map(|due| (due, slot.serial)));
        self.count(slot.table, usage, |sum, more| sum + more);
        self.all.insert(slot.serial, Account { slot: Arc::downgrade(slot), table: slot.table, usage, due });
    }

    fn count(&mut self, table: TableId, usage: Usage, by: fn(u64, u64) -> u64) {
        let Usage { delta_bytes, retained_bytes, spillable_bytes, dead_set_bytes, .. } = &mut self.sum;
        (*delta_bytes, *retained_bytes) =
            (by(*delta_bytes, usage.delta_bytes), by(*retained_bytes, usage.retained_bytes));
        *spillable_bytes = by(*spillable_bytes, usage.spillable_bytes);
        *dead_set_bytes = by(*dead_set_bytes, usage.dead_set_bytes);

        let before = self.tables.remove(&table).unwrap_or(0);
        self.tables_by_size.remove(&(before, table));
        let after = by(before, usage.delta_bytes + usage.retained_bytes);
        if after > 0 {
            self.tables.insert(table, after);
            self.tables_by_size.insert((after, table));
        }
    }

    pub fn heaviest(&self, count: usize) -> Vec<(TableId, u64)> {
        self.tables_by_size.iter().rev().take(count).map(|&(bytes, table)| (table, bytes)).collect()
    }

    /// The slots that have any of something, which is asked only when there is too much of it.
    pub fn with(&self, bytes_of: fn(&Usage) -> u64) -> Vec<Arc<Slot>> {
        self.all.values().filter(|account| bytes_of(&account.usage) > 0).filter_map(|it| it.slot.upgrade()).collect()
    }
}
