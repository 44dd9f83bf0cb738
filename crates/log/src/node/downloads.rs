//! Sends the catalog to the nodes that are starting, and its edits to those that are far behind.
//!
//! Hundreds may ask at once, and the link that they share also carries the log. So they are served one at a time, at a
//! bounded rate, and all those that are waiting get the same compressed copy if it will do for them.

use std::sync::Arc;
use std::time::Duration;

use silt_core::{Error, Lsn, Result};
use silt_host::lone_thread::step_aside;
use tokio::time::{Instant, sleep_until, timeout};

use super::Voting;
use crate::messages::DownloadCatalog;
use crate::settings::POLL_WAIT;
use crate::snapshot::{CatalogDownload, PackedDownload};

const BYTES_PER_SECOND: f64 = (16 << 20) as f64;

/// The lock is the queue. It guards the last copy that was sent.
#[derive(Default)]
pub(super) struct Downloads(tokio::sync::Mutex<Option<SentCopy>>);

struct SentCopy {
    packed: PackedDownload,
    /// It has only the edits after this, or else the whole catalog.
    after: Option<Lsn>,
    /// It has everything that this node had applied before this time.
    taken: Instant,
    /// When the next download may begin.
    next_due: Instant,
}

impl Voting {
    pub(super) async fn download(
        self: Arc<Self>,
        DownloadCatalog { known, wanted }: DownloadCatalog,
    ) -> Result<PackedDownload> {
        let mut applied = self.applier.last_applied();
        if timeout(POLL_WAIT, applied.wait_for(|applied| applied.index >= wanted.0)).await.is_err() {
            return Err(Error::retry(format!("this node has not reached {wanted}")));
        }
        let asked = Instant::now();
        let mut last = self.downloads.0.lock().await;
        sleep_until(last.as_ref().map_or(asked, |copy| copy.next_due)).await;
        let mut copy = match last.take().filter(|copy| copy.taken > asked && copy.after <= known) {
            Some(copy) => copy,
            None => {
                let taken = Instant::now();
                let download = step_aside(|| self.applier.applied().download(known));
                let after = known.filter(|_| matches!(download, CatalogDownload::Edits(_)));
                let packed = self.host.cores.foreground(move || PackedDownload::pack(&download)).await;
                SentCopy { packed, after, taken, next_due: taken }
            }
        };
        copy.next_due = Instant::now() + Duration::from_secs_f64(copy.packed.size_bytes() as f64 / BYTES_PER_SECOND);
        Ok(last.insert(copy).packed.clone())
    }
}
