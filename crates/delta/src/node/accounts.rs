//! Tracks how many bytes each tablet uses, and the totals, at no cost for an idle tablet.
//!
//! A mailbox joins the dirty set when it is created, given work, changed or dropped, and upkeep then recounts it. After
//! that it is visited only when the horizon rises, until the horizon has passed its last change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use silt_core::{Lsn, TableId};

use super::{Mailbox, Purpose};
use crate::tablet::TabletUsage;

#[derive(Default)]
pub struct Accounts {
    all: BTreeMap<u64, MailboxAccount>,
    pub sum: TabletUsage,
    tables: BTreeMap<TableId, u64>,
    tables_by_size: BTreeSet<(u64, TableId)>,
    /// By the horizon at which there may be something to free.
    waiting: BTreeSet<(Lsn, u64)>,
}

struct MailboxAccount {
    mailbox: Weak<Mailbox>,
    table: TableId,
    usage: TabletUsage,
    due: Option<Lsn>,
}

impl Accounts {
    pub fn due(&self, horizon: Lsn) -> impl Iterator<Item = (u64, Weak<Mailbox>)> {
        self.waiting.range(..=(horizon, u64::MAX)).map(|(_, serial)| (*serial, self.all[serial].mailbox.clone()))
    }

    /// Returns what the mailbox used before.
    pub fn close(&mut self, serial: u64) -> TabletUsage {
        let Some(MailboxAccount { table, usage, due, .. }) = self.all.remove(&serial) else {
            return TabletUsage::default();
        };
        if let Some(due) = due {
            self.waiting.remove(&(due, serial));
        }
        self.count(table, usage, |sum, less| sum - less);
        usage
    }

    pub fn open(&mut self, mailbox: &Arc<Mailbox>, mut usage: TabletUsage, due: Option<Lsn>) {
        if mailbox.purpose == Purpose::Rehydrated {
            (usage.delta_bytes, usage.retained_bytes, usage.column_bytes) = (0, 0, 0);
        }
        self.waiting.extend(due.map(|due| (due, mailbox.serial)));
        self.count(mailbox.table, usage, |sum, more| sum + more);
        self.all.insert(
            mailbox.serial,
            MailboxAccount { mailbox: Arc::downgrade(mailbox), table: mailbox.table, usage, due },
        );
    }

    fn count(&mut self, table: TableId, usage: TabletUsage, by: fn(u64, u64) -> u64) {
        let TabletUsage { delta_bytes, retained_bytes, column_bytes, spillable_bytes, dead_set_bytes, .. } =
            &mut self.sum;
        *delta_bytes = by(*delta_bytes, usage.delta_bytes);
        *retained_bytes = by(*retained_bytes, usage.retained_bytes);
        *column_bytes = by(*column_bytes, usage.column_bytes);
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

    /// The mailboxes that have any of something, which is asked only when there is too much of it.
    pub fn with(&self, bytes_of: fn(&TabletUsage) -> u64) -> Vec<Arc<Mailbox>> {
        self.all.values().filter(|account| bytes_of(&account.usage) > 0).filter_map(|it| it.mailbox.upgrade()).collect()
    }
}
