//! The first-come, first-served queue behind locks on keys and on tables.
//!
//! It works like a fair reader-writer lock for each key, in which a write is shared and a lock is exclusive. A write
//! proceeds when no earlier lock has a key in common with it. A lock is granted when no earlier lock or write has. So
//! writes never wait for one another, and neither kind can starve the other.

use std::collections::BTreeMap;
use std::sync::Arc;

use hashbrown::HashSet;
use parking_lot::Mutex;
use silt_core::change::KeyHashes;
use silt_core::{KeyHash, TableId};
use tokio::sync::SetOnce;

/// Some keys of a table, or else all of them.
pub(super) type TableKeys = (TableId, Option<KeyHashes>);

#[derive(Clone, Default)]
pub(super) struct LockQueue(Arc<Mutex<Waiters>>);

/// Both maps are by the tickets' numbers.
#[derive(Default)]
struct Waiters {
    next: u64,
    writes: BTreeMap<u64, Arc<LockWaiter>>,
    locks: BTreeMap<u64, Arc<LockWaiter>>,
}

struct LockWaiter {
    keys: Vec<TableKeys>,
    /// Only a lock has them in this form, so a write costs nothing for each of its keys while there are no locks.
    locked: Option<LockedKeys>,
    gone: SetOnce<()>,
}

struct LockedKeys(BTreeMap<TableId, Option<HashSet<KeyHash>>>);

/// A place in the queue, which is given up when this is dropped.
pub(super) struct LockTicket {
    lock_queue: LockQueue,
    number: u64,
    waiter: Arc<LockWaiter>,
}

impl LockedKeys {
    fn of(keys: &[TableKeys]) -> Self {
        let mut tables = BTreeMap::new();
        for (table, hashes) in keys {
            match (tables.entry(*table).or_insert_with(|| Some(HashSet::new())), hashes) {
                (Some(locked), Some(hashes)) => locked.extend(hashes.iter()),
                (locked, _) => *locked = None,
            }
        }
        Self(tables)
    }

    fn overlap(&self, keys: &[TableKeys]) -> bool {
        keys.iter().any(|(table, hashes)| match (self.0.get(table), hashes) {
            (Some(Some(locked)), Some(hashes)) => hashes.iter().any(|hash| locked.contains(&hash)),
            (locked, _) => locked.is_some(),
        })
    }
}

impl LockWaiter {
    fn locks_any(&self, keys: &[TableKeys]) -> bool {
        self.locked.as_ref().is_some_and(|locked| locked.overlap(keys))
    }
}

impl Waiters {
    fn like(&mut self, waiter: &LockWaiter) -> &mut BTreeMap<u64, Arc<LockWaiter>> {
        if waiter.locked.is_some() { &mut self.locks } else { &mut self.writes }
    }
}

impl LockQueue {
    pub fn write(&self, keys: Vec<TableKeys>) -> LockTicket {
        self.enqueue(None, keys)
    }

    pub fn lock(&self, keys: Vec<TableKeys>) -> LockTicket {
        self.enqueue(Some(LockedKeys::of(&keys)), keys)
    }

    fn enqueue(&self, locked: Option<LockedKeys>, keys: Vec<TableKeys>) -> LockTicket {
        let waiter = Arc::new(LockWaiter { keys, locked, gone: SetOnce::new() });
        let mut waiters = self.0.lock();
        waiters.next += 1;
        let number = waiters.next;
        waiters.like(&waiter).insert(number, waiter.clone());
        LockTicket { lock_queue: self.clone(), number, waiter }
    }
}

impl LockTicket {
    /// The latest of the earlier tickets that block this one. Waiting for that one wakes a queue one ticket at a time.
    fn blocker(&self) -> Option<Arc<LockWaiter>> {
        let waiters = self.lock_queue.0.lock();
        let lock = waiters.locks.range(..self.number).rfind(|(_, lock)| lock.locks_any(&self.waiter.keys));
        let mut writes = waiters.writes.range(..if self.waiter.locked.is_some() { self.number } else { 0 });
        lock.or_else(|| writes.rfind(|(_, write)| self.waiter.locks_any(&write.keys))).map(|(_, it)| it.clone())
    }

    pub fn is_blocked(&self) -> bool {
        self.blocker().is_some()
    }

    /// Whether an earlier lock has any of these keys.
    pub fn is_blocked_at(&self, keys: &[TableKeys]) -> bool {
        self.lock_queue.0.lock().locks.range(..self.number).any(|(_, lock)| lock.locks_any(keys))
    }

    pub async fn granted(&self) {
        while let Some(blocker) = self.blocker() {
            blocker.gone.wait().await;
        }
    }
}

impl Drop for LockTicket {
    fn drop(&mut self) {
        self.lock_queue.0.lock().like(&self.waiter).remove(&self.number);
        self.waiter.gone.set(()).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: TableId = TableId(1);
    const B: TableId = TableId(2);

    fn whole(tables: &[TableId]) -> Vec<TableKeys> {
        tables.iter().map(|&table| (table, None)).collect()
    }

    fn blocked_at(ticket: &LockTicket) -> Vec<TableId> {
        let blocked = ticket.waiter.keys.chunks(1).filter(|keys| ticket.is_blocked_at(keys));
        blocked.map(|keys| keys[0].0).collect()
    }

    #[test]
    fn neither_writes_nor_locks_jump_the_queue() {
        let lock_queue = LockQueue::default();
        let in_flight = lock_queue.write(whole(&[A]));
        let lock = lock_queue.lock(whole(&[A]));
        let parked = lock_queue.write(whole(&[B, A]));
        let second_lock = lock_queue.lock(whole(&[B]));
        assert_eq!((in_flight.is_blocked(), lock.is_blocked(), blocked_at(&parked)), (false, true, vec![A]));
        drop(in_flight);
        assert_eq!((lock.is_blocked(), blocked_at(&parked)), (false, vec![A]));
        drop(lock);
        assert_eq!((parked.is_blocked(), second_lock.is_blocked()), (false, true));
    }

    #[test]
    fn a_lock_on_keys_blocks_only_what_may_have_them() {
        let lock_queue = LockQueue::default();
        let keys = |table, hashes: &[u64]| vec![(table, Some(hashes.iter().copied().map(KeyHash).collect()))];
        let _in_flight = lock_queue.write(keys(A, &[1]));
        let locks = [2, 3, 2, 1].map(|hash| lock_queue.lock(keys(A, &[hash])));
        assert_eq!(locks.each_ref().map(LockTicket::is_blocked), [false, false, true, true]);
        let writes = [keys(A, &[4, 5]), keys(B, &[2]), keys(A, &[4, 3]), whole(&[A])];
        assert_eq!(writes.map(|keys| lock_queue.write(keys).is_blocked()), [false, false, true, true]);
    }
}
