//! A bound on the bytes that many tasks hold together, in memory or on disk.
//!
//! Each holder has a [`Reservation`]. A [`ByteBudget`]'s usage is always the sum of its live reservations, because dropping
//! one gives its bytes back. What to do when there is no room (wait, spill or fail) is for the holder to decide.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Clones share one total.
#[derive(Clone, Debug)]
pub struct ByteBudget {
    limit_bytes: u64,
    used_bytes: Arc<AtomicU64>,
}

impl ByteBudget {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, used_bytes: Arc::default() }
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// Another task may take the room at once. [`Reservation::try_grow`] checks and takes it in one step.
    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.used_bytes().saturating_add(bytes) <= self.limit_bytes
    }

    /// Reserves the bytes, even if that exceeds the limit.
    pub fn reserve(&self, bytes: u64) -> Reservation {
        self.used_bytes.fetch_add(bytes, Relaxed);
        Reservation { budget: self.clone(), bytes: bytes.into() }
    }
}

/// A budget with no limit, which only counts.
impl Default for ByteBudget {
    fn default() -> Self {
        Self::new(u64::MAX)
    }
}

/// Bytes of a [`ByteBudget`], which are given back when this is dropped.
#[derive(Debug)]
pub struct Reservation {
    budget: ByteBudget,
    bytes: AtomicU64,
}

impl Reservation {
    pub fn budget(&self) -> &ByteBudget {
        &self.budget
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Takes more bytes if the budget has room for them, and returns whether it did.
    #[must_use]
    pub fn try_grow(&self, bytes: u64) -> bool {
        let grown = |used: u64| used.checked_add(bytes).filter(|&used| used <= self.budget.limit_bytes);
        let has_room = self.budget.used_bytes.fetch_update(Relaxed, Relaxed, grown).is_ok();
        if has_room {
            self.bytes.fetch_add(bytes, Relaxed);
        }
        has_room
    }

    /// Takes more bytes, even if that exceeds the limit.
    pub fn grow(&self, bytes: u64) {
        self.bytes.fetch_add(bytes, Relaxed);
        self.budget.used_bytes.fetch_add(bytes, Relaxed);
    }

    /// Gives back some of the bytes that it holds.
    pub fn shrink(&self, bytes: u64) {
        self.bytes.fetch_sub(bytes, Relaxed);
        self.budget.used_bytes.fetch_sub(bytes, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.bytes(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usage_is_the_sum_of_the_live_reservations() {
        let budget = ByteBudget::new(10);
        let first = budget.reserve(4);
        let second = budget.reserve(0);
        assert!(!second.try_grow(7));
        assert!(second.try_grow(6));
        first.grow(3);
        second.shrink(1);
        assert_eq!((first.bytes(), second.bytes(), budget.used_bytes()), (7, 5, 12));
        drop(first);
        assert!(budget.has_room_for(5) && !budget.has_room_for(6));
    }
}
