//! The node's budget for messages that do not fit in a connection's usual buffer.
//!
//! A long message is left in the socket until there is room for it, and holds that room until it has been answered. Its
//! client must send it promptly, because others may be waiting. No role can hold the whole budget, and its further messages
//! wait in a queue of its own.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::access::RoleId;
use silt_host::stall::waiting_for;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// The message is copied out of its buffer.
const COPIES: usize = 2;
/// A client has this long to send a message, and a second more for each [`MIN_BYTES_PER_SECOND`].
const SEND_TIME: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_SECOND: usize = 128 << 10;

/// Clones share one budget.
#[derive(Clone)]
pub(crate) struct LongMessages {
    /// Each permit is one KiB.
    free: Arc<Semaphore>,
    /// How much of it one role may hold.
    share_kib: usize,
    /// What is left of the share of each role that has a session.
    shares: Arc<Mutex<HashMap<RoleId, Weak<Semaphore>>>>,
    own_share: Arc<Semaphore>,
}

/// Room for one message, which is given back when this is dropped.
pub(super) struct MessageRoom {
    /// When the whole message must have arrived.
    pub deadline: Instant,
    _held: [Option<OwnedSemaphorePermit>; 2],
}

impl LongMessages {
    pub fn new(limit_bytes: u64) -> Self {
        let limit_kib = (limit_bytes >> 10).min(u32::MAX.into()) as usize;
        let share_kib = limit_kib * 2 / 3;
        let own_share = Arc::new(Semaphore::new(share_kib));
        Self { free: Arc::new(Semaphore::new(limit_kib)), share_kib, shares: Arc::default(), own_share }
    }

    /// From now on, this clone draws on the share of a role.
    pub fn charge_to(&mut self, role: RoleId) {
        let mut shares = self.shares.lock();
        self.own_share = shares.get(&role).and_then(Weak::upgrade).unwrap_or_else(|| {
            shares.retain(|_, share| share.strong_count() > 0);
            let share = Arc::new(Semaphore::new(self.share_kib));
            shares.insert(role, Arc::downgrade(&share));
            share
        });
    }

    /// A message that needs more than a whole share waits until it is its role's only one.
    pub(super) async fn reserve(&self, message_bytes: usize) -> MessageRoom {
        let kib = ((COPIES * message_bytes) >> 10).min(self.share_kib) as u32;
        let (share, free) = (Arc::clone(&self.own_share), Arc::clone(&self.free));
        let both = async { [share.acquire_many_owned(kib).await.ok(), free.acquire_many_owned(kib).await.ok()] };
        let held = waiting_for(|| "memory for a message".to_owned(), both).await;
        let allowed = SEND_TIME + Duration::from_secs((message_bytes / MIN_BYTES_PER_SECOND) as u64);
        MessageRoom { deadline: Instant::now() + allowed, _held: held }
    }
}
