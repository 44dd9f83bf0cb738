//! The size of the catalog's list of files, which every node holds in memory, and the leader several times over.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::Catalog;
use tokio::time::Instant;

/// Counting walks every file, so a count is used for this long.
const MAX_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct FileListSize(Mutex<Option<Count>>);

struct Count {
    catalog: Weak<Catalog>,
    at: Instant,
    bytes: u64,
}

impl FileListSize {
    pub fn bytes(&self, catalog: &Arc<Catalog>) -> u64 {
        let mut last = self.0.lock();
        last.take_if(|count| count.at.elapsed() > MAX_AGE && count.catalog.as_ptr() != Arc::as_ptr(catalog));
        let count = || {
            let of_tablets = catalog.tablets.values().flat_map(|tablet| tablet.files.values());
            let files = of_tablets.chain(catalog.loads.values().flat_map(|load| load.files.values()));
            let bytes = files.map(|file| file.entry_bytes()).sum();
            metrics::gauge!("silt_log_file_list_bytes").set(bytes as f64);
            Count { catalog: Arc::downgrade(catalog), at: Instant::now(), bytes }
        };
        last.get_or_insert_with(count).bytes
    }
}
