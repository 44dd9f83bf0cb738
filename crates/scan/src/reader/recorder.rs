//! Records the scans that this node coordinates, and adds them to its pool's [heat map](silt_core::catalog::HeatMap).
//!
//! All nodes see when the map last changed, and each waits until it has been still for a while. So the log takes about
//! one entry a second while queries read things that the map lacks, and two a minute otherwise, however many nodes there
//! are. What a node has not yet published is lost if it dies, which only makes the map a little colder.

use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::catalog::{Heat, HeatMap, PoolEdit, SCAN_HEAT, SortKeyRange};
use silt_core::{ColumnId, TableId, UnixMillis};
use silt_log::Maintenance;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::TableReader;

const NEWS_INTERVAL: Duration = Duration::from_secs(1);
const USUAL_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct HeatRecorder {
    unpublished: Mutex<HeatMap>,
    has_recorded: Notify,
    /// The time of the last addition to the catalog's map, and when this node first saw it. Only the second is compared
    /// with the present, so the nodes' clocks need not agree.
    last_addition: Mutex<Option<(UnixMillis, Instant)>>,
}

impl TableReader {
    pub(crate) fn record_heat(
        &self,
        table: TableId,
        range: &SortKeyRange,
        columns: impl IntoIterator<Item = ColumnId>,
    ) {
        self.0.recorder.unpublished.lock().record(table, range, &Heat::of_scan(columns));
        self.0.recorder.has_recorded.notify_one();
    }

    /// Look-ups are recorded only for the sake of the [copies](super::copies).
    pub(super) fn record_lookup(&self, table: TableId) {
        if self.copies().is_some() {
            self.0.recorder.unpublished.lock().record_lookups(table, SCAN_HEAT);
            self.0.recorder.has_recorded.notify_one();
        }
    }

    /// Whether some node of the pool has run a query in the last minute or two.
    pub fn has_pool_been_queried(&self) -> bool {
        self.heat_still_for() < 3 * USUAL_INTERVAL
    }

    /// Publishes what is recorded, until the future is dropped. It sleeps while there is nothing.
    pub async fn publish_heat(&self) -> Infallible {
        let recorder = &self.0.recorder;
        loop {
            recorder.has_recorded.notified().await;
            while !recorder.unpublished.lock().tables.is_empty() {
                let catalog = self.latest_catalog();
                let pool = self.pool(&catalog);
                let is_news = is_news(&recorder.unpublished.lock(), pool.heat);
                if self.heat_still_for() >= if is_news { NEWS_INTERVAL } else { USUAL_INTERVAL } {
                    let mut recorded = std::mem::take(&mut *recorder.unpublished.lock());
                    recorded.forget_erasable_bounds(&catalog);
                    let edit = PoolEdit::AddHeat(recorded);
                    if let Err(error) = self.0.log.propose(Maintenance::Pool(pool.name.clone(), edit)).await {
                        tracing::debug!(%error, "dropped some heat");
                    }
                }
                sleep(self.0.random.jitter(NEWS_INTERVAL)).await;
            }
        }
    }

    fn heat_still_for(&self) -> Duration {
        let added_at = self.pool(&self.latest_catalog()).heat.added_at;
        let mut last = self.0.recorder.last_addition.lock();
        last.take_if(|(known, _)| *known != added_at);
        last.get_or_insert((added_at, Instant::now())).1.elapsed()
    }
}

/// Whether `recorded` has a range or a column that, as far as the catalog knows, has not been scanned more than once,
/// or look-ups of a table that has had few.
fn is_news(recorded: &HeatMap, known: &HeatMap) -> bool {
    recorded.tables.iter().any(|(table, heat)| {
        let has_new_lookups = heat.lookups > 0 && !known.tables.get(table).is_some_and(|it| it.has_many_lookups());
        has_new_lookups
            || heat.ranges.iter().any(|(range, heat)| {
                let Some(known) = known.tables.get(table).and_then(|known| known.of(range)) else { return true };
                known.rows <= SCAN_HEAT || heat.columns.keys().any(|it| known.columns.get(it) <= Some(&SCAN_HEAT))
            })
    })
}
