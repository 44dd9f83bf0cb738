//! Fetches a small table's new rows and tombstones together with its listing, and not after it.
//!
//! A scan learns what it lacks from the listing, so the two are round trips in a row. But a small table is read whole, and
//! mostly for the same columns as last time. So a node remembers the growing values of its last scan of each, and asks for
//! whatever they have gained at the moment that it asks for the listing:
//!
//! ```text
//! the first scan    listing ──────▶ tails ──▶ rows
//! a later one       listing ──────▶ rows
//!                   growth  ──────▶
//! ```
//!
//! The scan still checks its counts, and fetches whatever it lacks. No answer depends on any of this.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, select};
use itertools::Itertools;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use silt_core::{Column, ColumnId, Lsn, PartId, TableId};
use silt_part::BLOCK_ROWS;
use tokio::time::{Instant, timeout};

use super::TableReader;
use super::parts::Part;

const MAX_TABLES_REMEMBERED: usize = 1024;
/// A scan with more growing values than this is not remembered.
const MAX_VALUES: usize = 128;
/// After this long, the chunks that a scan read may well have been folded.
const REMEMBER_FOR: Duration = Duration::from_secs(10);
/// A listing that has arrived waits no longer than this for the growth.
const MAX_LATENESS: Duration = Duration::from_millis(25);

/// Concurrent listings would each fetch the same growth, so only this many may for each scan.
const LISTINGS_PER_SCAN: u8 = 4;

/// Columns of chunks, and without a column a part's tombstones, which come before its columns.
type GrowingValues = Arc<[(Arc<Part>, Option<ColumnId>)]>;

pub(super) struct LastScans(Mutex<Cache<TableId, LastScan>>);

struct LastScan {
    began: Instant,
    values: GrowingValues,
    listings_left: u8,
}

impl LastScans {
    pub fn new() -> Self {
        Self(Mutex::new(Cache::new(MAX_TABLES_REMEMBERED)))
    }

    fn take_for_listing(&self, table: TableId) -> Option<GrowingValues> {
        let mut scans = self.0.lock();
        let mut scan = scans.get_mut(&table).filter(|scan| scan.began.elapsed() < REMEMBER_FOR)?;
        scan.listings_left = scan.listings_left.checked_sub(1)?;
        Some(scan.values.clone())
    }
}

impl TableReader {
    /// Notes a scan of a small table.
    pub(crate) fn expect_reread<'a>(
        &self,
        table: TableId,
        parts: impl Iterator<Item = &'a Arc<Part>>,
        columns: &[Column],
    ) {
        let of_part = |part: &'a Arc<Part>| {
            let may_grow = matches!(part.id, PartId::Chunk(_)) && part.rows < BLOCK_ROWS;
            let columns = columns.iter().filter(move |_| may_grow).map(|column| Some(column.id));
            (part.dead > 0).then_some(None).into_iter().chain(columns).map(|column| (part.clone(), column))
        };
        let values = parts.flat_map(of_part).take(MAX_VALUES + 1).collect_vec();
        let mut scans = self.0.last_scans.0.lock();
        if (1..=MAX_VALUES).contains(&values.len()) {
            scans.insert(
                table,
                LastScan { began: Instant::now(), values: values.into(), listings_left: LISTINGS_PER_SCAN },
            );
        } else {
            scans.remove(&table);
        }
    }

    /// Waits for a listing of the table at `at`, and meanwhile extends what the table's last scan read.
    pub(super) async fn with_growth<T>(&self, table: TableId, at: Lsn, listing: impl Future<Output = T>) -> T {
        let Some(values) = self.0.last_scans.take_for_listing(table) else { return listing.await };
        let growth = self.extend_ahead(at, values.iter().map(|(part, column)| (part, *column)).collect());
        match select(pin!(listing), Box::pin(growth)).await {
            Either::Left((listed, growth)) => {
                timeout(MAX_LATENESS, growth).await.ok();
                listed
            }
            Either::Right(((), listing)) => listing.await,
        }
    }
}
