//! Sends the whole catalog to the nodes that are starting.
//!
//! Hundreds may start at once, and the link that they share also carries the log. So they are served one at a time, at a
//! bounded rate, and all those that are waiting get the same compressed copy.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::Voting;
use crate::snapshot::PackedSnapshot;

const BYTES_PER_SECOND: f64 = (16 << 20) as f64;

/// The lock is the queue. It guards the last copy that was sent.
#[derive(Default)]
pub(super) struct Downloads(tokio::sync::Mutex<Option<SentCopy>>);

struct SentCopy {
    snapshot: PackedSnapshot,
    /// It has everything that this node had applied before this time.
    taken: Instant,
    /// When the next download may begin.
    next_due: Instant,
}

impl Voting {
    pub(super) async fn download(&self) -> PackedSnapshot {
        let asked = Instant::now();
        let mut last = self.downloads.0.lock().await;
        sleep_until(last.as_ref().map_or(asked, |copy| copy.next_due)).await;
        let (snapshot, taken) = match last.take().filter(|copy| copy.taken > asked) {
            Some(copy) => (copy.snapshot, copy.taken),
            None => {
                let taken = Instant::now();
                let whole = self.applier.applied().update(None);
                (self.host.cores.foreground(move || PackedSnapshot::pack(&whole)).await, taken)
            }
        };
        let next_due = Instant::now() + Duration::from_secs_f64(snapshot.size_bytes() as f64 / BYTES_PER_SECOND);
        *last = Some(SentCopy { snapshot: snapshot.clone(), taken, next_due });
        snapshot
    }
}
