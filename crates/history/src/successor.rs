//! What a restored cluster keeps of a checkpoint's catalog: the data and its definitions, and nothing of the old nodes.

use std::sync::Arc;

use silt_core::catalog::{Catalog, Checkpoint, Role, Table};
use silt_core::{Column, Epoch};

/// Values that were handed out after the checkpoint may be known outside. So a sequence skips this share of what it has left.
const SKIPPED_ONE_IN: u64 = 16;
const MAX_SKIPPED: u64 = 1 << 30;

/// Drops the loads, and the output of the jobs, whose objects the store need not have. The jobs stay open, because the tablets'
/// images know of them. The scheduler aborts them, as it does after any change of leader.
pub fn drop_unpublished(catalog: &mut Catalog) {
    catalog.loads.clear();
    for id in Vec::from_iter(catalog.jobs.keys().copied()) {
        Arc::make_mut(&mut catalog.jobs[&id]).output = None;
    }
}

/// Turns the catalog at a checkpoint into the first of a new cluster.
pub fn begin(catalog: &mut Catalog, epoch: Epoch, ancestors: Vec<Epoch>, checkpoint: Checkpoint) {
    let Catalog { rosters, pins, open_checkpoint, line, unwitnessed_marks, objectors, retired, .. } =
        Catalog::new(epoch);
    // A tablet's replicas must be members. New nodes take their names, or are given their tablets.
    let replicas = catalog.members_with(Role::Delta).map(|it| (it.name.clone(), Arc::new(it.without_address())));
    *catalog = Catalog {
        epoch,
        ancestors,
        checkpoint: Some(checkpoint),
        members: replicas.collect(),
        tables: catalog.tables.values().map(|table| (table.id, Arc::new(with_values_skipped(table)))).collect(),
        rosters,
        pins,
        open_checkpoint,
        line,
        unwitnessed_marks,
        objectors,
        // The old log may have deleted some of them. The sweep finds the rest.
        retired,
        ..catalog.clone()
    };
}

fn with_values_skipped(table: &Table) -> Table {
    let mut reserved = table.reserved.clone();
    for sequence in table.schema.columns.iter().filter_map(Column::sequence) {
        let count = reserved.entry(sequence.id).or_default();
        *count = count.saturating_add((sequence.values_after(*count) / SKIPPED_ONE_IN).min(MAX_SKIPPED));
    }
    Table { reserved, ..table.clone() }
}
