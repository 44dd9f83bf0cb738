//! The tables for which a `VACUUM FULL` is waiting.
//!
//! Each of their tablets is folded, which publishes every tombstone, and then each older file with a dead row is rewritten. The
//! statement asks again every few seconds, so the next leader learns of it, and one that is cancelled is soon forgotten.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Tablet};
use silt_core::{Result, TableId, TabletId};
use silt_log::VacuumTable;
use tokio::time::Instant;

use super::monitor::TabletMonitor;
use crate::plan::jobs::may_hold_erased;

#[derive(Clone, Default)]
pub(super) struct Vacuums(Arc<Mutex<BTreeMap<TableId, Vacuum>>>);

struct Vacuum {
    request: VacuumTable,
    asked: Instant,
    /// As of the last round.
    steps_left: Result<u64>,
}

impl Vacuums {
    /// A later request for the same table does all that an earlier one would.
    pub fn ask(&self, request: VacuumTable) -> Result<u64> {
        let mut vacuums = self.0.lock();
        let new = || Vacuum { request, asked: Instant::now(), steps_left: Ok(u64::MAX) };
        let vacuum = vacuums.entry(request.table).or_insert_with(new);
        if vacuum.request.through < request.through {
            *vacuum = new();
        }
        vacuum.asked = Instant::now();
        vacuum.steps_left.clone()
    }

    /// Notes how far each has got, and returns the request of every tablet that has something left to do.
    pub fn review(
        &self,
        snapshot: &silt_log::Snapshot,
        monitors: &BTreeMap<TabletId, TabletMonitor>,
    ) -> BTreeMap<TabletId, VacuumTable> {
        let catalog: &Catalog = &snapshot.catalog;
        let mut vacuums = self.0.lock();
        vacuums.retain(|_, vacuum| vacuum.asked.elapsed() < VacuumTable::FORGOTTEN_AFTER);
        let mut unfinished = BTreeMap::new();
        for Vacuum { request, steps_left, .. } in vacuums.values_mut().filter(|it| it.request.through <= snapshot.lsn) {
            let tablets = catalog.tables.get(&request.table).into_iter().flat_map(|table| catalog.tablets_of(table));
            let steps = Vec::from_iter(tablets.map(|it| (it.id, steps_of(it, monitors.get(&it.id), request))));
            unfinished.extend(steps.iter().filter(|(_, steps)| *steps != Ok(0)).map(|(id, _)| (*id, *request)));
            *steps_left = steps.into_iter().map(|(_, steps)| steps).sum();
        }
        unfinished
    }
}

fn steps_of(tablet: &Tablet, monitor: Option<&TabletMonitor>, request: &VacuumTable) -> Result<u64> {
    let needs_fold = monitor.is_none_or(|monitor| monitor.clean_through < Some(request.through));
    let files = tablet.files.values().filter(|file| may_hold_erased(file, request.next_job)).count();
    match (u64::from(needs_fold) + files as u64, monitor.and_then(TabletMonitor::lasting_error)) {
        (1.., Some(error)) => Err(error.clone()),
        (steps, _) => Ok(steps),
    }
}
