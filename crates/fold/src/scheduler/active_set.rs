//! The set of tablets that the scheduler looks at in each round.
//!
//! An idle tablet *sleeps*: it leaves the set, and costs nothing until it changes or its delta is old enough to fold.

use std::collections::{BTreeMap, BTreeSet};

use silt_core::{TableId, TabletId, UnixMillis};
use silt_log::Snapshot;

#[derive(Default)]
pub(super) struct ActiveSet {
    /// The snapshot of the last round.
    pub seen: Option<Snapshot>,
    pub awake: BTreeSet<TabletId>,
    /// For each sleeping tablet that has anything to fold, the time at which to wake it.
    alarms: BTreeMap<TabletId, UnixMillis>,
    alarms_in_order: BTreeSet<(UnixMillis, TabletId)>,
}

impl ActiveSet {
    /// The tablets that were written or given a new sort key, or have come, gone or changed, since the last round.
    pub fn changed(&self, snapshot: &Snapshot) -> Vec<TabletId> {
        let catalog = &snapshot.catalog;
        let Some(seen) = &self.seen else { return catalog.tablets.keys().copied().collect() };
        let is_reordered = |table: &TableId| {
            let [old, new] = [&seen.catalog, catalog].map(|it| it.tables.get(table).map(|it| &it.schema.order_by));
            old != new
        };
        let tables = snapshot.written_since(seen).chain(snapshot.tables_changed_since(seen).filter(is_reordered));
        let written = tables.filter_map(|table| catalog.tables.get(&table));
        let tablets = written.flat_map(|table| table.tablets.values().copied());
        tablets.chain(snapshot.tablets_changed_since(seen)).collect()
    }

    pub fn alarms_until(&self, now: UnixMillis) -> impl Iterator<Item = TabletId> {
        self.alarms_in_order.iter().take_while(move |(at, _)| *at <= now).map(|(_, tablet)| *tablet)
    }

    /// Says whether it was asleep, or is new.
    pub fn wake(&mut self, tablet: TabletId) -> bool {
        if let Some(at) = self.alarms.remove(&tablet) {
            self.alarms_in_order.remove(&(at, tablet));
        }
        self.awake.insert(tablet)
    }

    pub fn put_to_sleep(&mut self, tablet: TabletId, alarm: Option<UnixMillis>) {
        self.awake.remove(&tablet);
        self.alarms.extend(alarm.map(|at| (tablet, at)));
        self.alarms_in_order.extend(alarm.map(|at| (at, tablet)));
    }
}
