//! How long a reader waits for a rollup that is behind its snapshot, before it scans.
//!
//! It waits for as long as the scans of all who wait on its node would take, so it loses at most about that much either way. A few readers
//! therefore soon scan. Thousands go on waiting, since their scans would swamp the fleet.

use std::sync::Arc;
use std::time::Duration;

use silt_cells::SliceRequest;
use tokio::time::{Instant, sleep, timeout};

use super::{RollupStanding, Upkeep};
use crate::feed::TableAt;

/// A rollup that is well takes a fraction of this.
const MIN_PATIENCE: Duration = Duration::from_millis(40);
pub(super) const MAX_PATIENCE: Duration = Duration::from_secs(10);
/// The CPU that a scan takes to start, and for each row. The first is high because a table that rollups serve has few of its chunks cached.
const SCAN_START: Duration = Duration::from_millis(20);
const SCAN_NANOS_PER_ROW: u64 = 4;
/// A view's rollup of a table with so few rows in files is always used, so that it can be tried on a sample.
const FEW_ROWS: u64 = 1 << 20;

impl Upkeep {
    pub(super) async fn until_scan_is_quicker(&self, table: &TableAt, request: &SliceRequest) {
        timeout(MAX_PATIENCE, self.weigh_waiting(table, request)).await.ok();
    }

    async fn weigh_waiting(&self, table: &TableAt, request: &SliceRequest) {
        let waiting = self.context.waiting_readers.clone();
        let mut began = Instant::now();
        sleep(MIN_PATIENCE).await;
        let stored_rows = self.context.stored_rows(self.recipe.definition.table);
        if stored_rows <= FEW_ROWS && !self.key.is_automatic() {
            return std::future::pending().await;
        }
        let rows = (stored_rows as f64 * self.share_scanned(request).unwrap_or(1.0)) as u64;
        loop {
            let readers = Arc::strong_count(&waiting) - 1;
            if let Some(left) = patience(rows, readers, self.context.sums_at_once).checked_sub(began.elapsed()) {
                sleep(left + MIN_PATIENCE / 8).await;
                continue;
            }
            // If it is the delta that lags, a scan would wait for it too.
            let asked = Instant::now();
            table.until_applied(&self.context.reader).await;
            if asked.elapsed() < MIN_PATIENCE {
                return metrics::counter!("silt_rollup_overtaken_reads_total").increment(1);
            }
            began = Instant::now();
        }
    }

    /// The share of the cells that lie in the request's window, if the table is sorted so that a scan would skip the rest.
    fn share_scanned(&self, request: &SliceRequest) -> Option<f64> {
        let definition = &self.recipe.definition;
        let (time, _) = definition.shape().period?;
        let catalog = self.context.reader.latest_catalog();
        let schema = &catalog.tables.get(&definition.table)?.schema;
        let sorted_by = &schema.column(*schema.order_by.first()?)?.name;
        definition.shape().keys[time].column_refs().into_iter().find(|column| column.name == *sorted_by)?;
        let RollupStanding::Held { versions, .. } = self.standing() else { return None };
        let mut window = request.clone();
        window.conditions.retain(|&(key, _)| key == time);
        let cells = versions.newest();
        (cells.cells() > 0).then(|| cells.cells_visited(&window) as f64 / cells.cells() as f64)
    }
}

fn patience(scanned_rows: u64, readers: usize, cores: usize) -> Duration {
    let scan = SCAN_START + Duration::from_nanos(scanned_rows.saturating_mul(SCAN_NANOS_PER_ROW));
    MIN_PATIENCE + scan.saturating_mul(readers as u32) / cores as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_readers_soon_scan_but_a_crowd_or_a_huge_table_waits() {
        assert!(patience(40_000_000, 2, 8) < Duration::from_millis(100));
        assert!(patience(40_000_000_000, 1, 8) > MAX_PATIENCE);
        // Two readers come each millisecond, so their scans grow faster than their wait.
        assert!((1..10_000).all(|ms| patience(1_000_000, 2 * ms, 8) > Duration::from_millis(ms as u64)));
    }
}
