//! How long a reader waits for a rollup that is behind its snapshot, before it scans.
//!
//! It waits for as long as the scans of all who wait on its node would [take](super::scan_cost), so it loses at most about that much either way. A few readers
//! of rows that are in memory therefore soon scan. Thousands go on waiting, since their scans would swamp the fleet. So do a few whose rows are on the disk or in the
//! store, since their scans would take those from the rollup, and keep it behind.

use std::sync::Arc;
use std::time::Duration;

use silt_cells::SliceRequest;
use tokio::time::{Instant, sleep, timeout};

use super::Upkeep;
use super::scan_cost::ScanCost;
use crate::feed::TableAt;

/// A rollup that is well takes a fraction of this.
const MIN_PATIENCE: Duration = Duration::from_millis(40);
pub(super) const MAX_PATIENCE: Duration = Duration::from_secs(10);
/// A view's rollup of a table with so few rows in files is always used, so that it can be tried on a sample.
const FEW_ROWS: u64 = 1 << 20;

impl Upkeep {
    pub(super) async fn until_scan_is_quicker(&self, table: &TableAt, request: &SliceRequest) {
        timeout(MAX_PATIENCE, self.weigh_waiting(table, request)).await.ok();
    }

    async fn weigh_waiting(&self, table: &TableAt, request: &SliceRequest) {
        let waiting = self.context.waiting_readers.clone();
        let began = Instant::now();
        sleep(MIN_PATIENCE).await;
        let stored_rows = self.context.stored_rows(self.recipe.definition.table);
        if stored_rows <= FEW_ROWS && !self.key.is_automatic() {
            return std::future::pending().await;
        }
        let rows = (stored_rows as f64 * self.share_scanned(request).unwrap_or(1.0)) as u64;
        let patience = |scan| patience(scan, Arc::strong_count(&waiting) - 1, self.context.sums_at_once);
        // No scan is quicker than that, so a crowd never looks in the cache.
        wait_out(began, || patience(ScanCost::in_memory(rows))).await;
        let scan = self.cost_of_scan(rows, request, table.lsn);
        run_out(began, || patience(scan), || table.is_applied(&self.context.reader)).await;
        metrics::counter!("silt_rollup_overtaken_reads_total").increment(1);
    }
}

async fn wait_out(began: Instant, patience: impl Fn() -> Duration) {
    while let Some(left) = patience().checked_sub(began.elapsed()) {
        sleep(left + MIN_PATIENCE / 8).await;
    }
}

/// Ends once a reader has waited for as long as `patience` says. If it is the delta that lags, a scan would wait for it too, so the time
/// counts from when the delta has the snapshot. It then has it for good, so a slow answer is not taken for lag again.
async fn run_out<F: Future<Output = bool>>(
    mut began: Instant,
    patience: impl Fn() -> Duration,
    ask_delta: impl Fn() -> F,
) {
    let mut is_applied = false;
    loop {
        wait_out(began, &patience).await;
        if is_applied {
            return;
        }
        let asked = Instant::now();
        is_applied = ask_delta().await;
        if asked.elapsed() < MIN_PATIENCE {
            return;
        }
        began = Instant::now();
    }
}

fn patience(scan: ScanCost, readers: usize, cores: usize) -> Duration {
    MIN_PATIENCE + scan.wait() + scan.cpu().saturating_mul(readers as u32) / cores as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_readers_soon_scan_but_a_crowd_or_a_huge_table_waits() {
        let patience = |rows, readers, cores| patience(ScanCost::in_memory(rows), readers, cores);
        assert!(patience(40_000_000, 2, 8) < Duration::from_millis(100));
        assert!(patience(40_000_000_000, 1, 8) > MAX_PATIENCE);
        // Two readers come each millisecond, so their scans grow faster than their wait.
        assert!((1..10_000).all(|ms| patience(1_000_000, 2 * ms, 8) > Duration::from_millis(ms as u64)));
    }

    /// How many of twenty lone readers scan, if their steps take 10, 20 and so on to 200 ms.
    async fn scans(scan: ScanCost) -> usize {
        let mut scans = 0;
        for step in (1..=20).map(|tens| Duration::from_millis(10 * tens)) {
            let waiting = run_out(Instant::now(), || patience(scan, 1, 1), || std::future::ready(true));
            scans += usize::from(timeout(step, waiting).await.is_ok());
        }
        scans
    }

    #[tokio::test(start_paused = true)]
    async fn a_step_that_waits_for_the_store_sends_no_reader_to_rows_that_are_not_in_memory() {
        let in_memory = ScanCost::in_memory(5_000_000);
        assert_eq!(scans(in_memory).await, 12);
        assert_eq!(scans(ScanCost { disk_bytes: 65_000_000, ..in_memory }).await, 0);
        assert_eq!(scans(ScanCost { store_bytes: 10_000_000, ..in_memory }).await, 0);
    }

    /// How long a reader with 100 ms of patience waits, if the delta takes `answer_ms` to answer, and has its snapshot after `lag_ms`.
    async fn waited_ms(answer_ms: u64, lag_ms: u64) -> u128 {
        let began = Instant::now();
        let ask_delta = || async move {
            sleep(Duration::from_millis(answer_ms)).await;
            began.elapsed() >= Duration::from_millis(lag_ms)
        };
        timeout(MAX_PATIENCE, run_out(began, || Duration::from_millis(100), ask_delta)).await.ok();
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn a_reader_waits_for_a_delta_that_lags_but_not_for_one_that_is_far_away() {
        assert!((100..120).contains(&waited_ms(1, 0).await));
        assert!((260..290).contains(&waited_ms(60, 0).await));
        assert!((2100..2800).contains(&waited_ms(500, 2000).await));
    }
}
