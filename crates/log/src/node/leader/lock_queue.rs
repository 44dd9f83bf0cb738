//! The first-come, first-served queue behind table locks.
//!
//! It works like a fair reader-writer lock for each table, in which a write is shared and a table lock is exclusive. A
//! write proceeds when no earlier lock has a table in common with it. A lock is granted when no earlier lock or write
//! has. So writes never wait for one another, and neither kind can starve the other.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::TableId;
use tokio::sync::Notify;

#[derive(Clone, Default)]
pub(super) struct LockQueue(Arc<LockQueueState>);

#[derive(Default)]
struct LockQueueState {
    waiters: Mutex<Waiters>,
    moved: Notify,
}

#[derive(Default)]
struct Waiters {
    next: u64,
    /// Both maps go from a ticket's number to its sorted tables.
    writes: BTreeMap<u64, Arc<[TableId]>>,
    locks: BTreeMap<u64, Arc<[TableId]>>,
}

/// A place in the queue, which is given up when this is dropped.
pub(super) struct LockTicket {
    lock_queue: LockQueue,
    number: u64,
    tables: Arc<[TableId]>,
    is_lock: bool,
}

impl Waiters {
    fn of_kind(&mut self, is_lock: bool) -> &mut BTreeMap<u64, Arc<[TableId]>> {
        if is_lock { &mut self.locks } else { &mut self.writes }
    }
}

impl LockQueue {
    pub fn write(&self, tables: Vec<TableId>) -> LockTicket {
        self.enqueue(tables, false)
    }

    pub fn lock(&self, tables: Vec<TableId>) -> LockTicket {
        self.enqueue(tables, true)
    }

    fn enqueue(&self, mut tables: Vec<TableId>, is_lock: bool) -> LockTicket {
        tables.sort_unstable();
        tables.dedup();
        let tables = Arc::<[TableId]>::from(tables);
        let mut waiters = self.0.waiters.lock();
        waiters.next += 1;
        let number = waiters.next;
        waiters.of_kind(is_lock).insert(number, tables.clone());
        LockTicket { lock_queue: self.clone(), number, tables, is_lock }
    }
}

impl LockTicket {
    /// The tables for which an earlier ticket still blocks this one.
    pub fn blocked_at(&self) -> Vec<TableId> {
        let waiters = self.lock_queue.0.waiters.lock();
        let writes = waiters.writes.range(..if self.is_lock { self.number } else { 0 });
        let ahead = waiters.locks.range(..self.number).chain(writes).flat_map(|(_, tables)| tables.iter());
        ahead.filter(|table| self.tables.binary_search(table).is_ok()).copied().collect()
    }

    pub async fn granted(&self) {
        loop {
            let moved = self.lock_queue.0.moved.notified();
            if self.blocked_at().is_empty() {
                return;
            }
            moved.await;
        }
    }
}

impl Drop for LockTicket {
    fn drop(&mut self) {
        let mut waiters = self.lock_queue.0.waiters.lock();
        waiters.of_kind(self.is_lock).remove(&self.number);
        self.lock_queue.0.moved.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_writes_nor_locks_jump_the_queue() {
        let (lock_queue, a, b) = (LockQueue::default(), TableId(1), TableId(2));
        let in_flight = lock_queue.write(vec![a]);
        let lock = lock_queue.lock(vec![a]);
        let parked = lock_queue.write(vec![b, a]);
        let second_lock = lock_queue.lock(vec![b]);
        assert_eq!((in_flight.blocked_at(), lock.blocked_at(), parked.blocked_at()), (vec![], vec![a], vec![a]));
        drop(in_flight);
        assert_eq!((lock.blocked_at(), parked.blocked_at()), (vec![], vec![a]));
        drop(lock);
        assert_eq!((parked.blocked_at(), second_lock.blocked_at()), (vec![], vec![b]));
    }
}
