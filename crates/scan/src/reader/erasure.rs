//! Bounds how long an erased row stays in this node's cache.
//!
//! `VACUUM FULL` retires every part that has the row. But a query of an older snapshot can bring those back for as long as it is
//! kept, so the cache is scrubbed again and again. A cluster that has never had a `VACUUM FULL` does none of this.

use std::collections::HashSet;
use std::convert::Infallible;
use std::time::Duration;

use silt_core::{Lsn, PartId};
use tokio::time::sleep;

use super::TableReader;
use super::entry::PartCacheKey;

/// A node that restarts often must scrub too, but not while it is warming.
const FIRST_SCRUB_AFTER: Duration = Duration::from_secs(300);

impl TableReader {
    pub(super) async fn keep_scrubbing(&self) -> Infallible {
        sleep(FIRST_SCRUB_AFTER.min(self.0.settings.scrub_interval)).await;
        loop {
            let next = sleep(self.0.settings.scrub_interval);
            if self.latest_catalog().history.vacuumed_at > Lsn::ZERO {
                self.0.cache.scrub(PartCacheKey::decode, self.clone().keys_in_use()).await;
            }
            next.await;
        }
    }

    fn keys_in_use(self) -> impl Fn(&PartCacheKey) -> bool {
        let catalog = self.latest_catalog();
        let files: HashSet<_> = catalog.tablets.values().flat_map(|tablet| tablet.files.keys().copied()).collect();
        move |key| match key.part {
            _ if key.epoch != catalog.epoch => false,
            PartId::File(file) => {
                files.contains(&file) || file.job >= catalog.next.job || catalog.jobs.contains_key(&file.job)
            }
            PartId::Chunk(_) => self.has_read(key.part),
        }
    }
}
