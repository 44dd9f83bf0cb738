//! The second copy of a fleet that has memory for only one.
//!
//! When such a fleet loses a node, every scan needs the lost blocks, and the store may take a minute to give them. So each block's
//! second holder, which is the node that would then read it, keeps it on its disk. It also lends it back when the owner returns.
//!
//! These copies come before those of the node's own memory, since they serve after the loss of a disk as well as after a restart.

use std::sync::atomic::Ordering;

use futures::{StreamExt, stream};
use itertools::Itertools;
use silt_core::Result;
use tokio::time::Instant;

use super::hot::HotTable;
use super::plan::{HotFile, missing_runs};
use super::sources::Fetcher;
use super::{Holders, Loader, PARTS_AT_ONCE, files_of};
use crate::reader::Part;

/// A pass writes at most this much, since the disk may be the log's too. The oldest files come first, because they will last longest.
const PASS_BYTES: u64 = 256 << 20;

/// A node's second copies, as a pass found them when it began.
#[derive(Clone, Copy)]
pub struct DiskStandby {
    pub held_bytes: u64,
    /// What it lacked of those that its disk has room for.
    pub missing_bytes: u64,
    wanted_bytes: u64,
}

impl DiskStandby {
    pub fn is_mostly_loaded(self) -> bool {
        self.held_bytes > self.wanted_bytes / 4 * 3
    }
}

impl Loader {
    pub(super) fn stands_by_for(&self, holders: &dyn Holders, part: &Part, block: u32) -> bool {
        holders.on_disk(part, block).is_some_and(|holder| holder.name == self.node)
    }

    /// Brings this node's second copies nearer to date: the hottest that its disk has room for.
    pub async fn load_disk_standby(&self, holders: &dyn Holders) -> Result<DiskStandby> {
        let (catalog, share_bytes) = (self.reader.latest_catalog(), self.share_bytes.load(Ordering::Relaxed));
        let fetcher = Fetcher::new(self, holders, self.reader.paced_context(catalog.horizon)).onto_disk();
        let tables = HotTable::all(self.reader.pool(&catalog));
        let is_own = |part: &Part, block| self.stands_by_for(holders, part, block);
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
        let held_bytes = room_bytes - runs.iter().flatten().map(|block| block.size_bytes).sum::<u64>();
        metrics::gauge!("silt_cache_standby_bytes").set(held_bytes as f64);
        let mut left_bytes = if silt_host::disk::is_behind() { 0 } else { PASS_BYTES };
        let runs = runs.into_iter().sorted_by_key(|run| run[0].id.part.id).take_while(|run| {
            let has_any_left = left_bytes > 0;
            left_bytes = left_bytes.saturating_sub(run.iter().map(|block| block.size_bytes).sum());
            has_any_left
        });
        fetcher.runs(runs.collect(), Instant::now()).await?;
        Ok(DiskStandby { held_bytes, missing_bytes: room_bytes - held_bytes, wanted_bytes })
    }
}
