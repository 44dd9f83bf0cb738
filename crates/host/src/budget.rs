//! A bound on the bytes that many tasks hold together, in memory or on disk.
//!
//! Each holder has a [`Reservation`]. A [`ByteBudget`]'s usage is always the sum of its live reservations, because dropping
//! one gives its bytes back. What to do when there is no room (wait, spill or fail) is for the holder to decide.
//!
//! What a client can hold for as long as it likes is divided into [`RoleShares`], so that no role can take it from the others.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::access::RoleId;

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Clones share one total.
#[derive(Clone, Debug)]
pub struct ByteBudget {
    limit_bytes: u64,
    used_bytes: Arc<AtomicU64>,
    /// Present if this is one role's view of the budget.
    share: Option<Arc<RoleUsage>>,
}

/// Gives each role its view of one budget. Any role but `silt` may hold at most seven eighths of what the others have left.
#[derive(Clone)]
pub struct RoleShares {
    whole: ByteBudget,
    shares: Arc<Mutex<BTreeMap<RoleId, Weak<RoleUsage>>>>,
}

#[derive(Debug, Default)]
struct RoleUsage {
    is_bounded: bool,
    used_bytes: AtomicU64,
    queue: tokio::sync::Mutex<()>,
}

impl RoleShares {
    pub fn new(whole: ByteBudget) -> Self {
        Self { whole, shares: Arc::default() }
    }

    pub fn of(&self, role: RoleId) -> ByteBudget {
        let mut shares = self.shares.lock();
        let share = shares.get(&role).and_then(Weak::upgrade).unwrap_or_else(|| {
            shares.retain(|_, share| share.strong_count() > 0);
            let share = Arc::new(RoleUsage { is_bounded: role != RoleId::ADMIN, ..RoleUsage::default() });
            shares.insert(role, Arc::downgrade(&share));
            share
        });
        ByteBudget { share: Some(share), ..self.whole.clone() }
    }
}

impl ByteBudget {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, used_bytes: Arc::default(), share: None }
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes.load(Relaxed)
    }

    /// What this view's role holds, unless it may take the whole budget.
    pub fn role_bytes(&self) -> Option<u64> {
        self.bounded_share().map(|share| share.used_bytes.load(Relaxed))
    }

    fn bounded_share(&self) -> Option<&RoleUsage> {
        self.share.as_deref().filter(|share| share.is_bounded)
    }

    /// The most that this view may hold while other roles hold so much.
    pub fn room_beside(&self, others_bytes: u64) -> u64 {
        let left_bytes = self.limit_bytes.saturating_sub(others_bytes);
        if self.bounded_share().is_some() { left_bytes / 8 * 7 } else { left_bytes }
    }

    /// Waits until there is room. Each role has a queue of its own, so that none waits behind another's large request.
    pub async fn wait_for(&self, bytes: u64) -> Reservation {
        let _turn = match &self.share {
            Some(share) => Some(share.queue.lock().await),
            None => None,
        };
        let reservation = self.reserve(0);
        while !reservation.try_grow(bytes) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        reservation
    }

    /// Another task may take the room at once. [`Reservation::try_grow`] checks and takes it in one step.
    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.used_bytes().saturating_add(bytes) <= self.limit_bytes
    }

    /// Reserves the bytes, even if that exceeds the limit.
    pub fn reserve(&self, bytes: u64) -> Reservation {
        let reservation = Reservation { budget: self.clone(), bytes: 0.into() };
        reservation.grow(bytes);
        reservation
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
        let grown = |used: u64| {
            let own = self.budget.role_bytes().map_or(used, |own| own.min(used));
            // Asking for nothing succeeds even if others have since taken some of the room that the role had.
            let room = if bytes == 0 { self.budget.limit_bytes } else { self.budget.room_beside(used - own) };
            (own.checked_add(bytes)? <= room).then_some(used.saturating_add(bytes))
        };
        let has_room = self.budget.used_bytes.fetch_update(Relaxed, Relaxed, grown).is_ok();
        if has_room {
            self.note_growth(bytes);
        }
        has_room
    }

    /// Takes more bytes, even if that exceeds the limit.
    pub fn grow(&self, bytes: u64) {
        self.budget.used_bytes.fetch_add(bytes, Relaxed);
        self.note_growth(bytes);
    }

    fn note_growth(&self, bytes: u64) {
        self.bytes.fetch_add(bytes, Relaxed);
        if let Some(share) = self.budget.bounded_share() {
            share.used_bytes.fetch_add(bytes, Relaxed);
        }
    }

    /// Gives back some of the bytes that it holds.
    pub fn shrink(&self, bytes: u64) {
        self.bytes.fetch_sub(bytes, Relaxed);
        if let Some(share) = self.budget.bounded_share() {
            share.used_bytes.fetch_sub(bytes, Relaxed);
        }
        self.budget.used_bytes.fetch_sub(bytes, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink(self.bytes());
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

    #[test]
    fn a_role_leaves_an_eighth_of_what_it_finds() {
        let shares = RoleShares::new(ByteBudget::new(64));
        let take = |role, bytes| Some(shares.of(role).reserve(0)).filter(|held| held.try_grow(bytes));
        let (greedy, other) = (RoleId(100), RoleId(101));
        let first = take(greedy, 56).unwrap();
        assert!(take(greedy, 1).is_none() && take(other, 8).is_none());
        assert!(take(other, 7).is_some() && take(RoleId::ADMIN, 8).is_some());
        drop(first);
        assert!(take(greedy, 56).is_some() && take(RoleId::ADMIN, 64).is_some());
    }
}
