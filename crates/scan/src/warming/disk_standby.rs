//! The second copy of a fleet that has memory for only one.
//!
//! When such a fleet loses a node, every scan needs the lost blocks, and the store may take a minute to give them. So each block's
//! second holder, which is the node that would then read it, keeps it on its disk. It also lends it back when the owner returns.
//!
//! These copies come before those of the node's own memory, since they serve after the loss of a disk as well as after a restart.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use itertools::Itertools;
use silt_core::Result;
use tokio::time::{Instant, sleep};

use super::hot::HotTable;
use super::plan::{HotFile, missing_runs};
use super::sources::Fetcher;
use super::{Holders, Loader, PARTS_AT_ONCE, files_of};
use crate::reader::Part;

/// A pass writes at most this much, since the disk may be the log's too. The oldest files come first, because they will last longest.
const PASS_BYTES: u64 = 256 << 20;
const DISK_POLL: Duration = Duration::from_millis(500);

/// This node's second copies, as a pass found them.
struct SecondCopies {
    wanted_bytes: u64,
    held_bytes: u64,
    /// Of those that the disk has room for.
    missing_bytes: u64,
}

impl SecondCopies {
    fn are_mostly_held(&self) -> bool {
        self.held_bytes > self.wanted_bytes / 4 * 3
    }
}

impl Loader {
    /// Brings this node's second copies nearer to date. Returns whether it had most of them already.
    pub async fn top_up_disk_standby(&self, holders: &dyn Holders) -> Result<bool> {
        Ok(self.load_second_copies(holders).await?.are_mostly_held())
    }

    /// Loads second copies until it has them all, or a pass has gained nothing. Returns whether it has most of them.
    pub async fn fill_disk_standby(&self, holders: &dyn Holders) -> Result<bool> {
        let mut missing_bytes = u64::MAX;
        loop {
            let found = self.load_second_copies(holders).await?;
            if found.missing_bytes > 0 && silt_host::disk::is_behind() {
                sleep(DISK_POLL).await;
            } else if (1..missing_bytes).contains(&found.missing_bytes) {
                missing_bytes = found.missing_bytes;
            } else {
                return Ok(found.are_mostly_held());
            }
        }
    }

    /// One pass, for the hottest copies that the disk has room for.
    async fn load_second_copies(&self, holders: &dyn Holders) -> Result<SecondCopies> {
        let (catalog, share_bytes) = (self.reader.latest_catalog(), self.share_bytes.load(Ordering::Relaxed));
        let fetcher = Fetcher::new(self, holders, self.reader.paced_context(catalog.horizon)).onto_disk();
        let tables = HotTable::all(self.reader.pool(&catalog));
        let is_own = |part: &Part, block| holders.includes_this_disk(part, block);
        let mut files = Vec::new();
        for table in tables.iter().filter(|table| table.is_big && self.reader.spare_disk_bytes(share_bytes) > 0) {
            files.extend(files_of(&catalog, table).filter_map(|(id, it)| HotFile::with_blocks(table, id, it, is_own)));
        }
        files.retain(|file| !file.own_blocks.is_empty());
        fetcher.context.touch(files.iter().map(|file| &*file.part));
        let footers = files.iter().map(|file| fetcher.footer_onto_disk(&file.part, file.own_blocks[0])).collect_vec();
        let footers: Vec<_> = stream::iter(footers).buffered(PARTS_AT_ONCE).collect().await;
        let blocks = files.iter().zip(footers).filter_map(|(file, footer)| Some(file.hot_blocks(&footer?)));
        let blocks = blocks.flatten().collect_vec();

        let wanted_bytes = blocks.iter().map(|block| block.size_bytes).sum();
        let room_bytes = self.reader.set_disk_aside(wanted_bytes, share_bytes);
        let runs = missing_runs(blocks, room_bytes, &fetcher.context, &self.random);
        let missing_bytes = runs.iter().flatten().map(|block| block.size_bytes).sum();
        let held_bytes = room_bytes - missing_bytes;
        metrics::gauge!("silt_cache_standby_bytes").set(held_bytes as f64);
        let mut left_bytes = if silt_host::disk::is_behind() { 0 } else { PASS_BYTES };
        let runs = runs.into_iter().sorted_by_key(|run| run[0].id.part.id).take_while(|run| {
            let has_any_left = left_bytes > 0;
            left_bytes = left_bytes.saturating_sub(run.iter().map(|block| block.size_bytes).sum());
            has_any_left
        });
        fetcher.runs(runs.collect(), Instant::now()).await?;
        Ok(SecondCopies { wanted_bytes, held_bytes, missing_bytes })
    }
}
