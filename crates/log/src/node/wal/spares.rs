//! Spent segments, kept to be written over.
//!
//! To sync a file that has grown, a file system must find blocks and store its own records too, often behind other
//! files'. To sync one that was overwritten, it only writes the data. Nor is there a burst of freeing at each
//! checkpoint.
//!
//! A new segment is made only when there is no spare, so the log's files never take more room than they did at its
//! longest. Spares that go unused are removed, slowly.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::Result;
use silt_host::Host;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use super::segment_file::Segment;

pub(super) const PREFIX: &str = "spare-";
/// Longer than from one checkpoint to the next.
const KEPT_FOR: Duration = Duration::from_secs(60);
const REMOVAL_PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Spares {
    spent: Mutex<Vec<Arc<Segment>>>,
    has_spent: Notify,
    /// Oldest first, each by the index that its segment began with.
    ready: Mutex<VecDeque<(Instant, u64)>>,
    first_reusable: AtomicU64,
}

fn spare_name(first: u64) -> String {
    format!("{PREFIX}{first}")
}

impl Spares {
    /// No entry of theirs may be in the log any longer.
    pub fn add(&self, spent: Vec<Arc<Segment>>) {
        self.spent.lock().extend(spent);
        self.has_spent.notify_one();
    }

    /// The newest, so that those which are not needed grow old.
    pub fn take(&self) -> Option<String> {
        let newest = self.ready.lock().pop_back_if(|(_, first)| *first >= self.first_reusable.load(Relaxed));
        newest.map(|(_, first)| spare_name(first))
    }

    /// Segments that began before this index may hold an erased row, so they are left to grow old.
    pub fn reuse_from(&self, index: u64) {
        self.first_reusable.store(index, Relaxed);
    }

    /// Turns spent segments into spares, and removes unused spares. It runs apart from syncing, because removing a
    /// large file takes a while.
    pub async fn recycle(&self, host: &Host) -> Result<()> {
        loop {
            if self.ready.lock().is_empty() {
                self.has_spent.notified().await;
            } else {
                timeout(REMOVAL_PAUSE, self.has_spent.notified()).await.ok();
            }
            let disk = host.disk.clone();
            let spent = std::mem::take(&mut *self.spent.lock());
            let unused = self.ready.lock().pop_front_if(|(since, _)| since.elapsed() > KEPT_FOR);
            if spent.is_empty() && unused.is_none() {
                continue;
            }
            let set_aside = move || {
                unused.iter().try_for_each(|&(_, first)| disk.remove(&spare_name(first)))?;
                // A read that began before the purge still holds its file, and must find there what it expects.
                let (free, held): (Vec<_>, _) = spent.into_iter().partition(|it| Arc::strong_count(it) == 1);
                held.iter().try_for_each(|segment| disk.remove(&segment.name()))?;
                let rename = |segment: Arc<Segment>| {
                    disk.rename(&segment.name(), &spare_name(segment.first)).map(|()| segment.first)
                };
                free.into_iter().map(rename).collect::<std::io::Result<Vec<_>>>()
            };
            let firsts = host.cores.foreground(set_aside).await?;
            self.ready.lock().extend(firsts.into_iter().map(|first| (Instant::now(), first)));
        }
    }
}
