//! A query of a mirror says when that is stale: by a notice if a source has stopped, or with `silt.max_source_lag` by an error.
//!
//! How far each source has got is in the heartbeats that the log's leader hears, and a node asks for those at most ten times a second. A
//! query learns of them *before* it takes its snapshot, so the snapshot has all that they promise.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use silt_core::catalog::{Catalog, DatabaseSource, SourceState, Table};
use silt_core::error::SqlState;
use silt_core::{ClusterTaskId, Error, Result, UnixMillis};
use silt_exec::receipt::StatementReceipt;
use silt_exec::settings::QuerySettings;
use silt_log::{LogClient, MirrorProgress};
use tokio::sync::Mutex;
use tokio::time::Instant;

/// An older answer only makes a source seem further behind.
const MAX_AGE: Duration = Duration::from_millis(100);

/// For each source, a time before which Silt has all that its database committed.
type CurrentTimes = Arc<BTreeMap<ClusterTaskId, UnixMillis>>;

#[derive(Default)]
pub(crate) struct HeardProgress(Mutex<Option<(Instant, CurrentTimes)>>);

impl HeardProgress {
    async fn latest(&self, log: &LogClient) -> Result<CurrentTimes> {
        let mut heard = self.0.lock().await;
        if let Some((_, times)) = heard.as_ref().filter(|(at, _)| at.elapsed() < MAX_AGE) {
            return Ok(Arc::clone(times));
        }
        let (reports, catalog) = (log.reports().await?, log.latest().catalog);
        let time_of =
            |source: &Arc<DatabaseSource>| Some((source.task, reports.progress_of(source, &catalog).current_at?));
        let times = Arc::new(catalog.sources.by_task.values().filter_map(time_of).collect());
        Ok(Arc::clone(&heard.insert((Instant::now(), times)).1))
    }
}

/// What one query asks of the sources of the tables that it reads.
#[derive(Default)]
pub(crate) struct LagCheck {
    limit: Option<(Duration, CurrentTimes)>,
    receipt: Option<Arc<StatementReceipt>>,
}

impl LagCheck {
    pub async fn of(settings: &QuerySettings, heard: &HeardProgress, log: &LogClient) -> Result<Self> {
        let limit = match settings.max_source_lag {
            Some(limit) => Some((limit, Box::pin(heard.latest(log)).await?)),
            None => None,
        };
        Ok(Self { limit, receipt: settings.receipt.clone() })
    }

    pub fn check(&self, table: &Table, catalog: &Catalog) -> Result<()> {
        for source in catalog.sources.feeders(table.id) {
            let about =
                |what: &str| format!("table \"{}\" is fed by source \"{}\", which {what}", table.name, source.name);
            let stopped = match source.state {
                SourceState::Paused => Some("is paused"),
                SourceState::Failed => Some("has failed"),
                SourceState::Running | SourceState::Dropping => None,
            };
            let Some((limit, times)) = &self.limit else {
                if let Some((stopped, receipt)) = stopped.zip(self.receipt.as_ref()) {
                    receipt.notify(about(stopped) + ", so its rows may be stale");
                }
                continue;
            };
            let progress = MirrorProgress { current_at: times.get(&source.task).copied(), rows_copied: 0 };
            let why = match (stopped, progress.lag_seconds(chrono::Utc::now().timestamp_micros())) {
                (Some(stopped), _) => stopped.to_owned(),
                (None, None) => "does not know yet how far it is behind".to_owned(),
                (None, Some(seconds)) if seconds > limit.as_secs_f64() => format!("is {seconds:.1} s behind"),
                (None, Some(_)) => continue,
            };
            let refusal = Error::invalid(SqlState::OUT_OF_SEQUENCE, about(&why) + ": see silt.sources");
            return Err(refusal.with_hint("To read it anyway, raise or reset silt.max_source_lag."));
        }
        Ok(())
    }
}
