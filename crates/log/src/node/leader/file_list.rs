//! The size of the catalog's list of files, which every node holds in memory, and the leader several times over.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::{Catalog, File, Tablet};
use silt_core::{JobId, TableId, TabletId};
use tokio::time::Instant;

/// Counting walks every file, so a count is used for this long.
const MAX_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct FileListSize(Mutex<Option<Count>>);

struct Count {
    catalog: Weak<Catalog>,
    at: Instant,
    /// It changes when a load's files become a table's.
    next_tablet: TabletId,
    of_tablets: u64,
    of_loads: u64,
}

impl FileListSize {
    pub fn bytes(&self, catalog: &Arc<Catalog>) -> u64 {
        let mut last = self.0.lock();
        let count = recount(&mut last, catalog);
        count.of_tablets + count.of_loads
    }

    /// What it would be if a load announced these files too. The loads are counted afresh, since each announces its files in quick pieces.
    pub fn bytes_with(&self, catalog: &Arc<Catalog>, load: JobId, files: &[Arc<File>]) -> u64 {
        let mut last = self.0.lock();
        last.take_if(|count| count.next_tablet != catalog.next.tablet);
        recount(&mut last, catalog).of_tablets + bytes_of_loads(catalog, Some((load, bytes_of(files))))
    }
}

fn recount<'a>(last: &'a mut Option<Count>, catalog: &Arc<Catalog>) -> &'a Count {
    last.take_if(|count| count.at.elapsed() > MAX_AGE && count.catalog.as_ptr() != Arc::as_ptr(catalog));
    last.get_or_insert_with(|| {
        let (of_tablets, of_loads) = (bytes_of_tablets(catalog.tablets.values()), bytes_of_loads(catalog, None));
        metrics::gauge!("silt_log_file_list_bytes").set((of_tablets + of_loads) as f64);
        let next_tablet = catalog.next.tablet;
        Count { catalog: Arc::downgrade(catalog), at: Instant::now(), next_tablet, of_tablets, of_loads }
    })
}

/// A restore counts only for what it has beyond the files that it replaces.
fn bytes_of_loads(catalog: &Catalog, more: Option<(JobId, u64)>) -> u64 {
    let mut by_replaced = BTreeMap::<Option<TableId>, u64>::new();
    for load in catalog.loads.values() {
        let more_bytes = more.filter(|(id, _)| *id == load.id).map_or(0, |(_, bytes)| bytes);
        let replaced = load.copy.as_ref().and_then(|copy| copy.replaces);
        *by_replaced.entry(replaced).or_default() += bytes_of(load.files.values()) + more_bytes;
    }
    let freed = |table: Option<TableId>| Some(bytes_of_tablets(catalog.tablets_of(catalog.tables.get(&table?)?)));
    by_replaced.into_iter().map(|(table, bytes)| bytes.saturating_sub(freed(table).unwrap_or(0))).sum()
}

fn bytes_of_tablets<'a>(tablets: impl Iterator<Item = &'a Arc<Tablet>>) -> u64 {
    bytes_of(tablets.flat_map(|tablet| tablet.files.values()))
}

fn bytes_of<'a>(files: impl IntoIterator<Item = &'a Arc<File>>) -> u64 {
    files.into_iter().map(|file| file.entry_bytes()).sum()
}
