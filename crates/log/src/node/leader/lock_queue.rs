//! Whose turn it is at each table: the queue behind holds.
//!
//! Writes and holds line up in order of arrival. A write goes when no earlier *hold* shares a table with it, and a hold
//! when no earlier *anything* does. So writes do not wait for one another, and neither kind can starve the other.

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
    /// By ticket, each with its sorted tables.
    writes: BTreeMap<u64, Arc<[TableId]>>,
    locks: BTreeMap<u64, Arc<[TableId]>>,
}

/// A place in the line, given up when it is dropped.
pub(super) struct LockTicket {
    lock_queue: LockQueue,
    number: u64,
    tables: Arc<[TableId]>,
    is_lock: bool,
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
        let (tables, mut waiters) = (Arc::<[TableId]>::from(tables), self.0.waiters.lock());
        waiters.next += 1;
        let number = waiters.next;
        if is_lock { &mut waiters.locks } else { &mut waiters.writes }.insert(number, tables.clone());
        LockTicket { lock_queue: self.clone(), number, tables, is_lock }
    }
}

impl LockTicket {
    /// The tables at which someone is still ahead.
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
        if self.is_lock { &mut waiters.locks } else { &mut waiters.writes }.remove(&self.number);
        self.lock_queue.0.moved.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_writes_nor_holds_jump_the_line() {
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
