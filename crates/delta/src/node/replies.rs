//! Bounds the memory of the rows that the node has read for other nodes, and has yet to send.
//!
//! A reply's size is known only once it is built. So a few are built at a time, and each keeps its turn among those until
//! there is room for it among the unsent.
//!
//! A caller that is paused, cut off or slow keeps what it has been given. So each has a *share* of about half of the turns and
//! half of the room, and waits for that first. A larger reply counts as a whole share, and thus fits beside any one other caller's.
//! Two such callers can have it all. So while anyone waits for the whole, the node hangs up on the callers that have fallen silent.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_host::callers::Caller;
use silt_host::grpc::BULK_PING_INTERVAL;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use super::FOREGROUND_THREADS;
use crate::DeltaSettings;

/// About the most that a reader asks for at once.
const LARGE_REPLY_BYTES: u64 = 32 << 20;
const LEAST_BUILDERS: usize = 3;
const SILENCE: Duration = BULK_PING_INTERVAL.saturating_mul(4);
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

pub struct ReplyMemory {
    whole: ReplyLimits,
    shares: Mutex<BTreeMap<Option<SocketAddr>, CallerShare>>,
    share_builders: usize,
    share_kib: usize,
}

#[derive(Clone)]
struct ReplyLimits {
    builders: Arc<Semaphore>,
    unsent_kib: Arc<Semaphore>,
}

type CallerShare = (ReplyLimits, Option<Caller>);

/// The right to build one reply.
pub struct TurnToBuild {
    share: ReplyLimits,
    _permits: [OwnedSemaphorePermit; 2],
}

pub type RoomToSend = [OwnedSemaphorePermit; 2];

impl ReplyLimits {
    fn new(builders: usize, unsent_kib: usize) -> Self {
        Self { builders: Arc::new(Semaphore::new(builders)), unsent_kib: Arc::new(Semaphore::new(unsent_kib)) }
    }

    /// Whatever holds a turn or room, or waits for either, has a reference to this.
    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.unsent_kib) > 1
    }
}

impl ReplyMemory {
    pub fn new(settings: &DeltaSettings) -> Self {
        let total_bytes = settings.job_memory_bytes / 2;
        let builders = ((total_bytes / LARGE_REPLY_BYTES) as usize).clamp(LEAST_BUILDERS, FOREGROUND_THREADS);
        let share_kib = ((total_bytes / 2) >> 10).clamp(1, 1 << 27) as usize;
        Self {
            whole: ReplyLimits::new(builders, 2 * share_kib),
            shares: Mutex::default(),
            share_builders: builders.div_ceil(2),
            share_kib,
        }
    }

    pub async fn turn_to_build(&self, caller: Option<Caller>) -> TurnToBuild {
        let share = {
            let mut shares = self.shares.lock();
            shares.retain(|_, (share, _)| share.is_in_use());
            let share = shares.entry(caller.as_ref().and_then(|caller| caller.address));
            share.or_insert_with(|| (ReplyLimits::new(self.share_builders, self.share_kib), caller)).0.clone()
        };
        TurnToBuild {
            _permits: [take(&share.builders, 1).await, self.take_shared(&self.whole.builders, 1).await],
            share,
        }
    }

    /// The request must hold no other room, or it could wait for itself.
    pub async fn room_to_send(&self, turn: TurnToBuild, size_bytes: usize) -> RoomToSend {
        let kib = (size_bytes >> 10).min(self.share_kib) as u32;
        [take(&turn.share.unsent_kib, kib).await, self.take_shared(&self.whole.unsent_kib, kib).await]
    }

    async fn take_shared(&self, semaphore: &Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
        tokio::select! {
            biased;
            permit = take(semaphore, count) => permit,
            never = self.hang_up_on_the_silent() => match never {},
        }
    }

    async fn hang_up_on_the_silent(&self) -> Infallible {
        let is_silent = |caller: &Caller| caller.silence() > SILENCE && !caller.is_hung_up();
        loop {
            let suspects = Vec::from_iter(self.shares.lock().values().filter_map(|it| it.1.clone()).filter(is_silent));
            // It may be this node that has been paused, and has yet to read their pings.
            sleep(LOOK_INTERVAL).await;
            for caller in suspects.into_iter().filter(is_silent) {
                tracing::warn!(caller = ?caller.address, "hanging up on a silent reader, because others need its room");
                caller.hang_up();
            }
        }
    }
}

async fn take(semaphore: &Arc<Semaphore>, count: u32) -> OwnedSemaphorePermit {
    semaphore.clone().acquire_many_owned(count).await.expect("it is never closed")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn caller(port: u16) -> Caller {
        Caller::new(Some(([127, 0, 0, 1], port).into()))
    }

    #[tokio::test(start_paused = true)]
    async fn silent_callers_keep_their_room_only_until_another_needs_it() {
        let memory = ReplyMemory::new(&DeltaSettings::default());
        let reply = async |caller| memory.room_to_send(memory.turn_to_build(Some(caller)).await, usize::MAX).await;
        let silent = [1, 2].map(caller);
        let _held = [reply(silent[0].clone()).await, reply(silent[1].clone()).await];
        sleep(10 * SILENCE).await;
        assert!(!silent.iter().any(Caller::is_hung_up));

        let third = caller(3);
        tokio::time::timeout(2 * LOOK_INTERVAL, reply(third.clone())).await.unwrap_err();
        assert!(silent.iter().all(Caller::is_hung_up) && !third.is_hung_up());
    }

    #[tokio::test]
    async fn a_caller_that_reads_no_reply_holds_up_only_itself() {
        let memory = ReplyMemory::new(&DeltaSettings { job_memory_bytes: 200 << 20, ..DeltaSettings::default() });
        let reply = async |port: u16, size_bytes: usize| {
            let turn = memory.turn_to_build(Some(caller(port))).await;
            memory.room_to_send(turn, size_bytes).await
        };
        let mut unread = Vec::from_iter((0..20).map(|_| Box::pin(reply(1, 20 << 20))));
        let held = Vec::from_iter(unread.iter_mut().filter_map(|reply| reply.now_or_never()));
        assert_eq!(held.len(), 2);
        assert!(reply(2, 500 << 20).now_or_never().is_some());

        let _second = reply(2, 50 << 20).now_or_never().unwrap();
        assert!(reply(3, 20 << 20).now_or_never().is_none(), "the sum is still bounded");
    }
}
