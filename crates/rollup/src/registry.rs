//! A node's materialized views, and their rollups.
//!
//! A rollup is used only for a table with the id and the columns that it was defined on, and at the reader's own snapshot. So no answer depends on
//! whether the registry has yet heard of some DDL.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use parking_lot::RwLock;
use silt_core::{Result, TableId};
use silt_host::rpc::Routes;

use crate::context::RollupContext;
use crate::definition::RollupDefinition;
use crate::key::RollupKey;
use crate::rollup::Rollup;
use crate::service::RollupService;
use crate::upkeep::Readiness;

#[derive(Default)]
pub struct Rollups {
    service: OnceLock<Arc<RollupService>>,
    declared: RwLock<DeclaredViews>,
}

/// A rollup, with the name of its view.
type ViewRollup = (Arc<str>, Arc<Rollup>);

#[derive(Default)]
struct DeclaredViews {
    by_id: BTreeMap<u64, DeclaredView>,
    by_table: BTreeMap<TableId, Vec<ViewRollup>>,
}

struct DeclaredView {
    /// An error says why it can no longer have any.
    rollups: Result<Vec<Arc<Rollup>>>,
    uses: Arc<AtomicU64>,
}

/// What `silt.rollups` shows.
pub struct RollupStatus {
    /// The table that it aggregates, once the view has been planned.
    pub table: Option<TableId>,
    pub state: &'static str,
    pub bytes: u64,
    pub uses: u64,
    /// Why it is suspended.
    pub reason: Option<String>,
}

impl Rollups {
    /// Lets this node keep rollups, and take part in those of others. Until then it has none.
    pub fn start(&self, context: RollupContext, routes: &mut Routes) {
        self.service.get_or_init(|| RollupService::start(context, routes));
    }

    /// Makes these the node's views. Each has an id, a name and its definitions. A rollup whose meaning is unchanged keeps its cells.
    pub fn declare(&self, views: Vec<(u64, Arc<str>, Result<Vec<RollupDefinition>>)>) {
        let Some(service) = self.service.get() else { return };
        let keyed = |id, all: Vec<_>| all.into_iter().map(|it| (RollupKey::new(id, &it), Arc::new(it))).collect_vec();
        let views = views.into_iter().map(|(id, name, all)| (id, name, all.map(|all| keyed(id, all)))).collect_vec();
        let mut declared = self.declared.write();
        service.keep_only(&views.iter().flat_map(|(.., definitions)| definitions).flatten().cloned().collect());
        let old = std::mem::take(&mut *declared);
        for (id, name, definitions) in views {
            let uses = old.by_id.get(&id).map(|view| view.uses.clone()).unwrap_or_default();
            let rollup =
                |(key, definition)| Ok(Arc::new(Rollup { definition, upkeep: service.find(key)?, uses: uses.clone() }));
            let rollups: Result<Vec<_>> = definitions.and_then(|all| all.into_iter().map(rollup).collect());
            for rollup in rollups.iter().flatten() {
                declared.by_table.entry(rollup.definition.table).or_default().push((name.clone(), rollup.clone()));
            }
            declared.by_id.insert(id, DeclaredView { rollups, uses });
        }
    }

    pub fn of_table(&self, table: TableId) -> Vec<ViewRollup> {
        self.declared.read().by_table.get(&table).cloned().unwrap_or_default()
    }

    /// A view is in the worst state of its rollups.
    pub fn status_of(&self, view: u64) -> RollupStatus {
        let mut status = RollupStatus { table: None, state: "building", bytes: 0, uses: 0, reason: None };
        let declared = self.declared.read();
        let Some(DeclaredView { rollups, uses }) = declared.by_id.get(&view) else { return status };
        status.state = "ready";
        status.uses = uses.load(Relaxed);
        status.reason = rollups.as_ref().err().map(|error| error.message.clone());
        for rollup in rollups.iter().flatten() {
            status.table = Some(rollup.definition.table);
            match rollup.upkeep.readiness() {
                Readiness::Building => status.state = "building",
                Readiness::Ready { bytes } => status.bytes += bytes,
                Readiness::Suspended(reason) => status.reason = Some(reason),
            }
        }
        if status.reason.is_some() {
            status.state = "suspended";
        }
        status
    }
}
