//! Waits for the folds and compactions that a load has called for.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::fleet::Fleet;
use crate::plan::{Plan, Size};

/// Returns whether a time came, within `patience`, at which no job had been open for ten seconds.
pub async fn until_no_job_is_left(plan: &Plan, fleet: &Fleet, patience: Duration) -> anyhow::Result<bool> {
    let quiet = Duration::from_secs(if plan.size == Size::Smoke { 2 } else { 10 });
    let (began, mut last_job) = (Instant::now(), Instant::now());
    while last_job.elapsed() < quiet && began.elapsed() < patience {
        sleep(Duration::from_millis(250)).await;
        if !fleet.query("SELECT 1 FROM silt.jobs").await?.is_empty() {
            last_job = Instant::now();
        }
    }
    Ok(last_job.elapsed() >= quiet)
}
