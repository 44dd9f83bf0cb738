//! The node's budget for messages that do not fit in a connection's usual buffer.
//!
//! A long message is left in the socket until there is room for it, and holds that room until it has been answered. Its
//! client must send it promptly, because others may be waiting.

use std::sync::Arc;
use std::time::Duration;

use silt_host::stall::waiting_for;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// The buffer grows by doubling, and the message is then copied out of it.
const COPIES: usize = 3;
/// A client has this long to send a message, and a second more for each [`MIN_BYTES_PER_SECOND`].
const SEND_TIME: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_SECOND: usize = 128 << 10;

/// Clones share one budget.
#[derive(Clone)]
pub(crate) struct LongMessages {
    /// Each permit is one KiB.
    free: Arc<Semaphore>,
    limit_kib: usize,
}

/// Room for one message, which is given back when this is dropped.
pub(super) struct MessageRoom {
    /// When the whole message must have arrived.
    pub deadline: Instant,
    _held: Option<OwnedSemaphorePermit>,
}

impl LongMessages {
    pub fn new(limit_bytes: u64) -> Self {
        let limit_kib = (limit_bytes >> 10).min(u32::MAX.into()) as usize;
        Self { free: Arc::new(Semaphore::new(limit_kib)), limit_kib }
    }

    /// A message that needs more than the whole budget waits until it is alone.
    pub(super) async fn reserve(&self, message_bytes: usize) -> MessageRoom {
        let kib = ((COPIES * message_bytes) >> 10).min(self.limit_kib) as u32;
        let held = waiting_for(|| "memory for a message".to_owned(), self.free.clone().acquire_many_owned(kib)).await;
        let allowed = SEND_TIME + Duration::from_secs((message_bytes / MIN_BYTES_PER_SECOND) as u64);
        MessageRoom { deadline: Instant::now() + allowed, _held: held.ok() }
    }
}
