//! One pass over this node's share of the files: it visits those that the [ledger](super::ledger) calls for, and fetches what
//! they lack.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_core::catalog::{Catalog, File};
use silt_core::{PartId, Result};
use tokio::time::Instant;

use super::hot::HotTable;
use super::ledger::{Ledger, RecheckTurn, Visit, WantedOfFile, fitting_bytes};
use super::plan::{HotBlock, HotFile, missing_runs};
use super::sources::{Fetcher, unless_corrupt};
use super::{Holders, Loader, PARTS_AT_ONCE, WhenFull, files_of};
use crate::reader::Part;

/// If the rechecked files lack one part in this many, the others are taken to lack as much, and all are visited.
const WIDESPREAD_LOSS: u64 = 32;

/// A file that may have hot rows.
pub(super) struct ListedFile<'a> {
    pub table: &'a HotTable,
    pub file: &'a File,
    pub heat: u64,
    pub wanted: WantedOfFile,
    /// Its last visit, if the same was wanted of it then.
    pub visit: Option<Visit>,
}

impl Loader {
    /// Loads the footers and vectors of this node's share of the files. They never change, so it pins no snapshot. This is
    /// one pass of a load that may have several.
    pub async fn load_files(&self, holders: &dyn Holders, when_full: WhenFull, load_began: Instant) -> Result<()> {
        if when_full == WhenFull::EvictOthers {
            self.forget_files();
        }
        if self.visit_files(holders, when_full, load_began).await? {
            self.forget_files();
            self.visit_files(holders, when_full, load_began).await?;
        }
        Ok(())
    }

    fn forget_files(&self) {
        *self.visits.lock() = Arc::default();
        self.followed.lock().clear();
    }

    /// Returns whether the files that it has passed over are likely to lack much.
    async fn visit_files(&self, holders: &dyn Holders, when_full: WhenFull, load_began: Instant) -> Result<bool> {
        let (catalog, ledger) = (self.reader.latest_catalog(), self.visits.lock().clone());
        let fetcher = Fetcher::new(self, holders, self.reader.paced_context(catalog.horizon));
        let tables = HotTable::all(self.reader.pool(&catalog));
        let (mut listed, turn) = self.list_files(&catalog, &tables, &ledger, holders);
        let due = listed.iter().enumerate().filter(|(_, it)| it.visit.is_none() || turn.includes(it.file.id));
        let due = due.filter_map(|(at, it)| Some((at, HotFile::new(it.table, it.wanted.tablet, it.file, holders)?)));
        let (places, files): (Vec<_>, Vec<_>) = due.unzip();
        fetcher.context.touch(files.iter().filter(|file| !file.own_blocks.is_empty()).map(|file| &*file.part));
        let make_room = |size_bytes| {
            if when_full == WhenFull::EvictOthers && !self.reader.has_room_for(size_bytes) {
                self.evict_others(&catalog, &tables, holders);
            }
        };

        make_room(0);
        let blocks = files.iter().map(|file| self.hot_blocks(&fetcher, file)).collect_vec();
        let blocks: Vec<_> = stream::iter(blocks).buffered(PARTS_AT_ONCE).try_collect().await?;
        let mut rechecked = HashMap::new();
        for (&at, file, blocks) in itertools::izip!(&places, &files, &blocks) {
            let own_rows = if blocks.is_some() { file.own_rows() } else { 0 };
            let visit = Visit::new(listed[at].wanted, file.heat, own_rows, blocks.as_deref().unwrap_or_default());
            metrics::counter!("silt_scan_vectors_checked_total").increment(visit.vectors);
            if listed[at].visit.replace(visit).is_some() {
                rechecked.insert(file.part.id, at);
            }
        }
        let fitting = self.measure_share(&listed);

        let vectors_of = |blocks: &Vec<HotBlock>| blocks.iter().flat_map(|it| &it.vectors).cloned().collect_vec();
        let vectors = blocks.iter().map(|blocks| blocks.as_ref().map(vectors_of)).collect_vec();
        let blocks = blocks.into_iter().flatten().flatten().collect_vec();
        let runs = missing_runs(blocks, places.iter().map(|&at| fitting[at]).sum(), &fetcher.context, &self.random);
        let missing_bytes = |is_counted: &dyn Fn(&PartId) -> bool| -> u64 {
            runs.iter().flatten().filter(|block| is_counted(&block.id.part.id)).map(|block| block.size_bytes).sum()
        };
        make_room(missing_bytes(&|_| true));
        let lost_bytes = missing_bytes(&|part| rechecked.contains_key(part));
        fetcher.runs(runs, load_began).await?;

        for (&at, file, vectors) in itertools::izip!(&places, &files, vectors) {
            if let Some((visit, vectors)) = listed[at].visit.as_mut().zip(vectors) {
                visit.cached_bytes = self.reader.cached_bytes(&file.part, &vectors);
            }
        }
        let visits: HashMap<_, _> = listed.into_iter().filter_map(|it| Some((it.file.id, it.visit?))).collect();
        metrics::gauge!("silt_cache_share_bytes").set(visits.values().map(|it| it.cached_bytes).sum::<u64>() as f64);
        metrics::gauge!("silt_cache_working_set_bytes").set(self.working_set_bytes() as f64);
        metrics::counter!("silt_scan_warming_passes_total").increment(1);
        *self.visits.lock() = ledger.followed_by(holders.version(), visits);
        let is_widespread = lost_bytes * WIDESPREAD_LOSS > rechecked.values().map(|&at| fitting[at]).sum();
        Ok(is_widespread && !turn.includes_all() && self.reader.has_room_for(lost_bytes))
    }

    /// The files that may have hot rows, the hottest first, and which of those that the ledger knows are to be rechecked.
    pub(super) fn list_files<'a>(
        &self,
        catalog: &'a Catalog,
        tables: &'a [HotTable],
        ledger: &Ledger<Visit>,
        holders: &dyn Holders,
    ) -> (Vec<ListedFile<'a>>, RecheckTurn) {
        let mut listed = hot_files(catalog, tables);
        for it in &mut listed {
            it.visit = ledger.get(holders.version(), it.file.id).filter(|visit| visit.wanted == it.wanted).cloned();
        }
        let known_vectors = listed.iter().flat_map(|it| &it.visit).map(|visit| visit.vectors.max(1)).sum();
        (listed, ledger.turn(known_vectors, self.settings.max_rechecked_vectors))
    }

    /// Notes the sizes of the share and of the working set, and returns how many bytes of each file the cache has room for.
    fn measure_share(&self, listed: &[ListedFile<'_>]) -> Vec<u64> {
        let visits = listed.iter().map(|it| (it.heat, it.visit.as_ref().expect("every new file was visited")));
        let visits = visits.collect_vec();
        self.vector_bytes.store(estimate_working_set(listed), Ordering::Relaxed);
        self.share_bytes.store(visits.iter().map(|(_, visit)| visit.size_bytes()).sum(), Ordering::Relaxed);
        fitting_bytes(&visits, self.budget_bytes())
    }

    /// Returns `None` if this node has no block of the file, or cannot have its footer.
    async fn hot_blocks(&self, fetcher: &Fetcher<'_>, file: &HotFile<'_>) -> Result<Option<Vec<HotBlock>>> {
        let is_affordable = || fetcher.context.has_footer(&file.part) || self.reader.has_room_for(0);
        let Some(&first) = file.own_blocks.first().filter(|_| is_affordable()) else { return Ok(None) };
        let footer = unless_corrupt(fetcher.footer(&file.part, first, file.table.is_big).await)?;
        Ok(footer.map(|footer| file.hot_blocks(&footer)))
    }

    fn evict_others(&self, catalog: &Catalog, tables: &[HotTable], holders: &dyn Holders) {
        let files = tables.iter().filter(|table| table.is_big).flat_map(|table| files_of(catalog, table));
        let parts = files.filter_map(|(tablet, file)| Part::of_file(tablet, file, 0));
        let parts = parts.map(|part| (part.id, Arc::new(part))).collect();
        self.reader.evict_blocks(&parts, |part, block| holders.includes_this_node(part, block));
    }
}

/// The hottest come first. [`HotFile::new`] takes every one of them.
fn hot_files<'a>(catalog: &'a Catalog, tables: &'a [HotTable]) -> Vec<ListedFile<'a>> {
    let files = tables.iter().flat_map(|table| files_of(catalog, table).map(move |file| (table, file)));
    let listed = files.filter_map(|(table, (tablet, file))| {
        let hot =
            table.of_file(file).filter(|hot| !hot.columns.is_empty() && file.rows > 0 && file.footer.is_some())?;
        let wanted = WantedOfFile { tablet, is_of_big_table: table.is_big, columns: hot.hash_of_columns };
        Some(ListedFile { table, file, heat: hot.heat, wanted, visit: None })
    });
    listed.sorted_by_key(|it| Reverse(it.heat)).collect()
}

/// This node's blocks are a random sample of each table's, so their hot bytes for each row are taken to hold for all.
fn estimate_working_set(listed: &[ListedFile<'_>]) -> u64 {
    let of_table = |files: Vec<&ListedFile<'_>>| {
        let rows: u64 = files.iter().map(|it| u64::from(it.file.rows)).sum();
        let sampled_rows: u64 = files.iter().flat_map(|it| &it.visit).map(|visit| visit.own_rows).sum();
        let sampled_bytes: u64 = files.iter().flat_map(|it| &it.visit).map(Visit::size_bytes).sum();
        (sampled_bytes as f64 * rows as f64 / sampled_rows.max(1) as f64) as u64
    };
    listed.iter().into_group_map_by(|it| it.table.table.id).into_values().map(of_table).sum()
}
