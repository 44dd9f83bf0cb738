//! The second copy of a fleet that has memory for only one.
//!
//! When such a fleet loses a node, every scan needs the lost blocks, and the store may take a minute to give them. So each block's
//! second holder, which is the node that would then read it, keeps it on its disk. It also lends it back when the owner returns.
//!
//! These copies come before those of the node's own memory, since they serve after the loss of a disk as well as after a restart.
//! Like a [pass over the share](super::share), it keeps a [ledger](super::ledger), and visits only the files that call for it.

use std::collections::HashMap;
use std::sync::atomic::Ordering;

use futures::{StreamExt, stream};
use itertools::Itertools;
use silt_core::{FileId, Result};
use tokio::time::Instant;

use super::hot::HotTable;
use super::ledger::{Ledger, Visit, fitting_bytes};
use super::plan::{HotBlock, HotFile, missing_runs};
use super::share::ListedFile;
use super::sources::Fetcher;
use super::{Holders, Loader, PARTS_AT_ONCE};
use crate::reader::Part;

/// A pass writes about this much at most, since the disk may be the log's too. The oldest files come first, because they will last longest.
const PASS_BYTES: u64 = 256 << 20;
/// A large disk takes more, so that this many passes would fill it.
const PASSES_TO_FILL: u64 = 100;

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

    /// Brings this node's second copies nearer to date: the hottest that its disk has room for. Of [young](super::ages) files it
    /// writes only a trickle.
    pub async fn load_disk_standby(&self, holders: &dyn Holders) -> Result<DiskStandby> {
        let (ledger, first_young) =
            (self.standby_visits.lock().clone(), self.first_young_job(&self.reader.latest_catalog()));
        let may_write =
            |file: FileId, size_bytes| file.job < first_young || self.young_standby_writes.try_take(size_bytes);
        let (found, visits) = self.stand_by(holders, &ledger, &may_write).await?;
        *self.standby_visits.lock() = ledger.followed_by(holders.version(), visits);
        Ok(found)
    }

    /// The same under rosters that do not serve yet. Their leavers can lend young files only now, so it takes those too.
    pub async fn load_next_disk_standby(&self, holders: &dyn Holders) -> Result<DiskStandby> {
        Ok(self.stand_by(holders, &Ledger::default(), &|_, _| true).await?.0)
    }

    async fn stand_by(
        &self,
        holders: &dyn Holders,
        ledger: &Ledger<Visit>,
        may_write: &(dyn Fn(FileId, u64) -> bool + Sync),
    ) -> Result<(DiskStandby, HashMap<FileId, Visit>)> {
        let (catalog, share_bytes) = (self.reader.latest_catalog(), self.share_bytes.load(Ordering::Relaxed));
        let fetcher = Fetcher::new(self, holders, self.reader.paced_context(catalog.horizon)).onto_disk();
        let mut tables = HotTable::all(self.reader.pool(&catalog));
        tables.retain(|table| table.is_big && self.reader.spare_disk_bytes(share_bytes) > 0);
        let (mut listed, turn) = self.list_files(&catalog, &tables, ledger, holders);
        let due = listed.iter_mut().filter(|it| it.visit.is_none() || turn.includes(it.file.id));
        let visits = due.map(|it| self.visit_second_copy(&fetcher, holders, it)).collect_vec();
        stream::iter(visits).buffer_unordered(PARTS_AT_ONCE).count().await;
        listed.retain(|it| it.visit.is_some());
        listed.sort_by_key(|it| it.file.id);

        let visits = listed.iter().filter_map(|it| Some((it.heat, it.visit.as_ref()?))).collect_vec();
        let wanted_bytes = visits.iter().map(|(_, visit)| visit.size_bytes()).sum();
        let room_bytes = self.reader.set_disk_aside(wanted_bytes, share_bytes);
        let fitting = fitting_bytes(&visits, room_bytes);
        let held =
            visits.iter().zip(&fitting).map(|((_, visit), &fitting)| visit.cached_bytes.min(fitting)).collect_vec();
        let held_bytes = held.iter().sum();
        metrics::gauge!("silt_cache_standby_bytes").set(held_bytes as f64);

        let pass_bytes = PASS_BYTES.max(self.reader.cache_settings().disk_bytes / PASSES_TO_FILL);
        let mut left_bytes = if silt_host::disk::is_behind() { 0 } else { pass_bytes };
        let (mut runs, mut written) = (Vec::new(), Vec::new());
        for (it, fitting, _) in itertools::izip!(&mut listed, fitting, held).filter(|(_, fitting, held)| held < fitting)
        {
            if left_bytes == 0 {
                break;
            }
            let blocks = self.visit_second_copy(&fetcher, holders, it).await;
            let missing = missing_runs(blocks, fitting, &fetcher.context, &self.random);
            let size_bytes = missing.iter().flatten().map(|block| block.size_bytes).sum();
            if !may_write(it.file.id, size_bytes) {
                break;
            }
            left_bytes = left_bytes.saturating_sub(size_bytes);
            runs.extend(missing);
            written.push(it);
        }
        fetcher.runs(runs, Instant::now()).await?;
        for it in written {
            self.visit_second_copy(&fetcher, holders, it).await;
        }
        let found = DiskStandby { held_bytes, missing_bytes: room_bytes - held_bytes, wanted_bytes };
        Ok((found, listed.into_iter().filter_map(|it| Some((it.file.id, it.visit?))).collect()))
    }

    /// Returns the file's hot blocks of which this node is the second holder, and notes how much of them it has. If no holder
    /// lends the footer, the file is left without a visit.
    async fn visit_second_copy(
        &self,
        fetcher: &Fetcher<'_>,
        holders: &dyn Holders,
        listed: &mut ListedFile<'_>,
    ) -> Vec<HotBlock> {
        let is_own = |part: &Part, block| self.stands_by_for(holders, part, block);
        let mut blocks = Vec::new();
        listed.visit = None;
        if let Some(file) = HotFile::with_blocks(listed.table, listed.wanted.tablet, listed.file, is_own)
            && let Some(&first) = file.own_blocks.first()
        {
            fetcher.context.touch([&*file.part].into_iter());
            let Some(footer) = fetcher.footer_onto_disk(&file.part, first).await else { return blocks };
            blocks = file.hot_blocks(&footer);
        }
        let held = blocks.iter().filter(|block| block.vectors.iter().all(|id| fetcher.context.has_vector(id)));
        let visit = listed.visit.insert(Visit::new(listed.wanted, listed.heat, 0, &blocks));
        visit.cached_bytes = held.map(|block| block.size_bytes).sum();
        metrics::counter!("silt_scan_standby_vectors_checked_total").increment(visit.vectors);
        blocks
    }
}
