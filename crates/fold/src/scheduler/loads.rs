//! Aborts the loads that nobody is running any more, and deletes what a load leaves behind when it closes.
//!
//! The sweep of the whole bucket would find those objects too, but a load's are as large as its table.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::catalog::Catalog;
use silt_core::{JobId, ObjectName, Result};
use silt_log::LoadCommand;
use tokio::time::{Instant, sleep};

use super::collector::Collector;
use super::note_failure;
use crate::Context;

/// The bulk loads that this leader has seen open, and that no checkpoint has passed. It misses a few, such as the briefest.
#[derive(Clone, Default)]
pub(super) struct SeenLoads(Arc<Mutex<BTreeSet<JobId>>>);

impl SeenLoads {
    pub fn contains(&self, id: JobId) -> bool {
        self.0.lock().contains(&id)
    }

    pub fn forget_closed_in(&self, catalog: &Catalog) {
        self.0.lock().retain(|id| *id >= catalog.next.job || catalog.loads.contains_key(id));
    }
}

pub(super) async fn run(context: &Context, collector: &Collector<'_>, seen: &SeenLoads) {
    futures::join!(abort_abandoned(context, seen), sweep_closed(context, collector));
}

async fn abort_abandoned(context: &Context, seen: &SeenLoads) {
    let mut last_heard = BTreeMap::new();
    loop {
        sleep(context.settings.scheduler_interval).await;
        let catalog = context.log.latest().catalog;
        seen.0.lock().extend(catalog.loads.keys());
        if let Err(error) = review(context, &catalog, &mut last_heard).await {
            note_failure("loads", &error);
        }
    }
}

/// Aborts each load that its coordinator has given up, or of which no heartbeat has spoken for a long time.
async fn review(context: &Context, catalog: &Catalog, last_heard: &mut BTreeMap<JobId, Instant>) -> Result<()> {
    last_heard.retain(|load, _| catalog.loads.contains_key(load));
    if catalog.loads.is_empty() {
        return Ok(());
    }
    let reports = context.log.reports().await?.members;
    last_heard.extend(reports.iter().flat_map(|report| &report.loads).map(|&(load, _)| (load, Instant::now())));
    for &load in catalog.loads.keys() {
        let silence = last_heard.entry(load).or_insert_with(Instant::now).elapsed();
        if silence > context.settings.lost_after || reports.iter().any(|report| report.ended_loads.contains(&load)) {
            tracing::info!(%load, "aborting a load");
            context.log.advance_load(LoadCommand::Abort { load }).await?;
        }
    }
    Ok(())
}

async fn sweep_closed(context: &Context, collector: &Collector<'_>) {
    let mut catalogs = context.log.watch();
    let mut unswept = BTreeSet::new();
    loop {
        let catalog = catalogs.borrow_and_update().clone();
        unswept.extend(catalog.loads.keys().copied());
        let closed = Vec::from_iter(unswept.extract_if(.., |load| !catalog.loads.contains_key(load)));
        if closed.is_empty() {
            if catalogs.changed().await.is_err() {
                return;
            }
            continue;
        }
        let sweeps = async {
            // The uploads of cancelled tasks may still be on their way.
            sleep(context.settings.gc_interval).await;
            for &load in &closed {
                if let Err(error) = collector.sweep(&ObjectName::job_prefix(catalog.epoch, load), None).await {
                    note_failure("loads", &error);
                }
            }
        };
        // Other loads may come and go meanwhile.
        let watching = async {
            while catalogs.changed().await.is_ok() {
                unswept.extend(catalogs.borrow().loads.keys().copied());
            }
        };
        tokio::select! {
            biased;
            () = sweeps => {}
            () = watching => return,
        }
    }
}
