//! What a restored cluster keeps of a checkpoint's catalog: the data and its definitions, and nothing of the old nodes.

use std::collections::BTreeSet;
use std::sync::Arc;

use silt_core::catalog::{
    Catalog, Checkpoint, DepartedRows, DepartedTable, HistoryEdit, KeptHistory, LogTime, Role, SnapshotName, Table,
};
use silt_core::{Column, Epoch, ObjectName, Sequence};

use crate::snapshots::Borrower;

/// Values that were handed out after the checkpoint may be known outside. So a sequence skips this share of what it has left.
const SKIPPED_ONE_IN: u64 = 16;
const MAX_SKIPPED: u64 = 1 << 30;
/// No restore knows of another from the same backup. So each skips a random part of that share again.
const MAX_SKIPPED_AT_RANDOM: u64 = 1 << 40;

/// Forgets the history that is not in these manifests, and the names that were only lent to commands of the old cluster.
pub fn keep_only(history: &mut KeptHistory, whole: &BTreeSet<ObjectName>) {
    let is_whole = |kept: &Checkpoint| whole.contains(&kept.manifest);
    let old = history.clone();
    // A backup that was still copying may have committed since, and its offer is lost with the log.
    for (text, name) in old.names.iter().filter(|(text, _)| Borrower::has_named(text)) {
        if let Some(kept) = old.kept_by(name).filter(|kept| !history.offered.contains_key(&kept.checkpoint.lsn)) {
            history.offer(&format!("{text}, unfinished"), &kept.checkpoint);
        }
    }
    // A name without a checkpoint is waiting for the one that is being restored.
    let stays = |(text, name): &(String, SnapshotName)| {
        let is_lent = name.expiry.is_some() && Borrower::has_named(text);
        !is_lent && old.kept_by(name).is_none_or(|kept| is_whole(&kept.checkpoint))
    };
    history.names = old.names.clone().into_iter().filter(stays).collect();
    history.checkpoints = old.checkpoints.into_iter().filter(|(_, kept)| is_whole(&kept.checkpoint)).collect();
    for (key, departed) in old.departed {
        if departed.unsaved().is_some() || departed.saved().is_some_and(|saved| !is_whole(saved)) {
            let rows = DepartedRows::GivenUp("they were not in what this cluster was restored from".into());
            history.departed.insert(key, Arc::new(DepartedTable { rows, ..DepartedTable::clone(&departed) }));
        }
    }
}

/// Turns the catalog at a checkpoint into the first of a new cluster.
pub fn begin(catalog: &mut Catalog, epoch: Epoch, ancestors: Vec<Epoch>, checkpoint: Checkpoint, taken: LogTime) {
    catalog
        .history
        .apply(checkpoint.lsn, &HistoryEdit::Keep { checkpoint: checkpoint.clone(), taken, next: catalog.next });
    let Catalog { pins, open_checkpoint, line, unwitnessed_marks, objectors, retired, .. } = Catalog::new(epoch);
    // A tablet's replicas must be members. New nodes take their names, or are given their tablets.
    let replicas = catalog.members_with(Role::Delta).map(|it| (it.name.clone(), Arc::new(it.without_address())));
    *catalog = Catalog {
        epoch,
        ancestors,
        checkpoint: Some(checkpoint),
        members: replicas.collect(),
        tables: catalog
            .tables
            .values()
            .map(|table| (table.id, Arc::new(with_values_skipped(table, epoch.0))))
            .collect(),
        pins,
        open_checkpoint,
        line,
        unwitnessed_marks,
        objectors,
        // The old log may have deleted some of them. The sweep finds the rest.
        retired,
        ..catalog.without_rosters()
    };
}

fn with_values_skipped(table: &Table, random: u64) -> Table {
    let mut reserved = table.reserved.clone();
    for sequence in table.schema.columns.iter().filter_map(Column::sequence) {
        let count = reserved.entry(sequence.id).or_default();
        *count = count.saturating_add(skipped_values(sequence, *count, random));
    }
    Table { reserved, ..table.clone() }
}

/// How many values a restored cluster skips of a sequence that had given `count`.
pub fn skipped_values(sequence: &Sequence, count: u64, random: u64) -> u64 {
    let share = sequence.values_after(count) / SKIPPED_ONE_IN;
    share.min(MAX_SKIPPED) + random % share.clamp(1, MAX_SKIPPED_AT_RANDOM)
}
