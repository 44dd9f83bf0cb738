//! A node's rollups.
//!
//! A query uses one only if its definition fits the query's own snapshot of the table. So no answer depends on whether the
//! registry has yet heard of some DDL.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::{Result, TableId};

use crate::definition::RollupDefinition;
use crate::rollup::{Rollup, RollupStatus};

/// A view's id and name, and its rollups' definitions or the reason why it can no longer have any.
pub type DeclaredView = (u64, Arc<str>, Result<Vec<RollupDefinition>>);

struct ViewRollups {
    name: Arc<str>,
    rollups: Result<Vec<Arc<Rollup>>>,
}

pub struct Rollups {
    by_view: Mutex<BTreeMap<u64, ViewRollups>>,
    max_bytes: u64,
}

impl Rollups {
    /// The budget is divided evenly among the rollups.
    pub fn new(max_bytes: u64) -> Self {
        Self { by_view: Mutex::default(), max_bytes }
    }

    /// Makes these the node's views, and returns the rollups that the caller must [follow](Rollup::follow). A view whose
    /// definitions are unchanged keeps its rollups.
    pub fn declare(&self, views: Vec<DeclaredView>) -> Vec<Arc<Rollup>> {
        let mut by_view = self.by_view.lock();
        let mut old = std::mem::take(&mut *by_view);
        for (id, name, definitions) in views {
            let old = old.remove(&id).and_then(|view| view.rollups.ok()).unwrap_or_default();
            let rollup = |definition| match old.iter().find(|old| old.definition.is_same_as(&definition)) {
                Some(old) => Arc::clone(old),
                None => Arc::new(Rollup::new(definition)),
            };
            by_view.insert(
                id,
                ViewRollups { name, rollups: definitions.map(|all| all.into_iter().map(rollup).collect()) },
            );
        }
        let rollups = by_view.values().flat_map(|view| &view.rollups).flatten().cloned().collect_vec();
        rollups.iter().for_each(|rollup| rollup.max_bytes.store(self.max_bytes / rollups.len() as u64, Relaxed));
        rollups
    }

    /// Each with the name of its view.
    pub fn of_table(&self, table: TableId) -> Vec<(Arc<str>, Arc<Rollup>)> {
        let mut found = Vec::new();
        for ViewRollups { name, rollups } in self.by_view.lock().values() {
            let own = rollups.iter().flatten().filter(|rollup| rollup.definition.table == table);
            found.extend(own.map(|rollup| (Arc::clone(name), Arc::clone(rollup))));
        }
        found
    }

    pub fn status_of(&self, view: u64) -> RollupStatus {
        let together = |a: RollupStatus, b: RollupStatus| {
            let (bytes, uses) = (a.bytes + b.bytes, a.uses + b.uses);
            RollupStatus { bytes, uses, ..if a.state == "ready" || b.reason.is_some() { b } else { a } }
        };
        match self.by_view.lock().get(&view).map(|view| &view.rollups) {
            None => RollupStatus::BUILDING,
            Some(Ok(all)) => all.iter().map(|it| it.status()).reduce(together).unwrap_or(RollupStatus::BUILDING),
            Some(Err(error)) => RollupStatus::suspended(error.message.clone()),
        }
    }
}
