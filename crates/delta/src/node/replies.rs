//! Bounds the memory of the rows that the node has read for other nodes, and has yet to send.
//!
//! A reply's size is known only once it is built. So a few are built at a time, and each keeps its place among those until
//! there is room for it among the unsent. A reply larger than all of that room is sent alone.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::FOREGROUND_THREADS;
use crate::DeltaSettings;

/// About the most that a reader asks for at once.
const LARGE_REPLY_BYTES: u64 = 32 << 20;
const LEAST_BUILDERS: usize = 3;

pub struct ReplyMemory {
    builders: Arc<Semaphore>,
    unsent_kib: Arc<Semaphore>,
    total_kib: u32,
}

impl ReplyMemory {
    pub fn new(settings: &DeltaSettings) -> Self {
        let total_bytes = settings.job_memory_bytes / 2;
        let builders = ((total_bytes / LARGE_REPLY_BYTES) as usize).clamp(LEAST_BUILDERS, FOREGROUND_THREADS);
        let total_kib = (total_bytes >> 10).clamp(1, 1 << 28) as u32;
        Self {
            builders: Arc::new(Semaphore::new(builders)),
            unsent_kib: Arc::new(Semaphore::new(total_kib as usize)),
            total_kib,
        }
    }

    pub async fn turn_to_build(&self) -> OwnedSemaphorePermit {
        self.builders.clone().acquire_owned().await.expect("it is never closed")
    }

    /// The caller must hold no other room, or it could wait for itself.
    pub async fn room_to_send(&self, size_bytes: usize) -> OwnedSemaphorePermit {
        let kib = (size_bytes >> 10).min(self.total_kib as usize) as u32;
        self.unsent_kib.clone().acquire_many_owned(kib).await.expect("it is never closed")
    }
}
