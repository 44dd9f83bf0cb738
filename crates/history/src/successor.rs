//! What a restored cluster keeps of a checkpoint's catalog: the data and its definitions, and nothing of the old nodes.

use std::collections::BTreeSet;
use std::sync::Arc;

use silt_core::catalog::{
    Catalog, Checkpoint, Counter, DepartedRows, DepartedTable, HistoryEdit, KeptHistory, LogTime, Role, SnapshotName,
};
use silt_core::{CounterId, Epoch, ObjectName};

use crate::snapshots::Borrower;

/// Values that were handed out after the checkpoint may be known outside. So a counter skips this share of what it has left.
const SKIPPED_ONE_IN: u64 = 16;
const MAX_SKIPPED: u64 = 1 << 30;
/// No restore knows of another from the same backup. So each skips a random part of that share again.
const MAX_SKIPPED_AT_RANDOM: u64 = 1 << 40;

/// Forgets the history that is not in these manifests, and the names that were only lent to commands of the old cluster.
pub fn keep_only(history: &mut KeptHistory, manifests: &BTreeSet<ObjectName>) {
    let is_kept = |kept: &Checkpoint| manifests.contains(&kept.manifest);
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
        !is_lent && old.kept_by(name).is_none_or(|kept| is_kept(&kept.checkpoint))
    };
    history.names = old.names.clone().into_iter().filter(stays).collect();
    history.checkpoints = old.checkpoints.into_iter().filter(|(_, kept)| is_kept(&kept.checkpoint)).collect();
    for (key, departed) in old.departed {
        if departed.unsaved().is_some() || departed.saved().is_some_and(|saved| !is_kept(saved)) {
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
    catalog.join_sequences();
    let skipped = |(&id, &counter)| (id, with_values_skipped(as_used_now(catalog, id, counter), epoch));
    catalog.counters.by_id = catalog.counters.by_id.iter().map(skipped).collect();
    let Catalog { pins, open_checkpoint, line, unwitnessed_marks, objectors, retired, .. } = Catalog::new(epoch);
    // A tablet's replicas must be members. New nodes take their names, or are given their tablets.
    let replicas = catalog.members_with(Role::Delta).map(|it| (it.name.clone(), Arc::new(it.without_address())));
    *catalog = Catalog {
        epoch,
        ancestors,
        checkpoint: Some(checkpoint),
        members: replicas.collect(),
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

/// A counter with the type of its widest live user. The share of a wider one that is gone would be all that the others have left.
fn as_used_now(catalog: &Catalog, id: CounterId, mut counter: Counter) -> Counter {
    let types = catalog.users_of_counter(id).filter_map(|(table, column, _)| Some(table.schema.column(column)?.ty));
    counter.ty = types.reduce(|one, other| if one.widens_to(other) { other } else { one }).unwrap_or(counter.ty);
    counter
}

/// Where a counter goes on in the restored cluster that has this epoch.
pub fn with_values_skipped(mut counter: Counter, epoch: Epoch) -> Counter {
    let share = counter.values_left() / SKIPPED_ONE_IN;
    let skipped = share.min(MAX_SKIPPED) + epoch.0 % share.clamp(1, MAX_SKIPPED_AT_RANDOM);
    counter.advance(counter.after(counter.next, skipped));
    counter
}
