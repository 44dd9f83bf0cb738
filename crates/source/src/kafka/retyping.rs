//! A column that needs a type to which it cannot be widened, as when an `INT` has become `TEXT`, gets that by a new copy.
//!
//! Until the copy is in, the mirror keeps its old types, and only the source's description of the table has the new ones.
//! The copy converts the older values, but the database may have done that otherwise, so it holds the column.

use silt_core::catalog::{MirrorState, OriginTable};
use silt_core::{Result, Value};
use silt_log::Alteration;
use silt_txn::Transaction;

use super::cluster::{EARLIEST, KafkaCluster};
use super::partition::PartitionReader;
use super::shapes;
use crate::run::{SourceRun, cannot_follow, table_in};
use crate::{columns, install};

/// Whether only a copy can make the reader's table into `grown`. Fails if that copy might lose rows.
pub(super) async fn needs_copy(
    run: &SourceRun,
    cluster: &mut KafkaCluster,
    reader: &PartitionReader,
    grown: &OriginTable,
) -> Result<bool> {
    let table = &run.source.tables[reader.place];
    let mut trial = run.begin().await?;
    let mirror = table_in(trial.workspace(), table.mirror).await?;
    let mut changed = table.origin.columns.iter().zip(&grown.columns).filter(|(old, new)| old.held_as != new.held_as);
    let retyped = changed.find(|(old, new)| {
        let widens = |from: silt_core::ColumnType| {
            from.widens_to(new.held_as) && (new.key_place.is_none() || from.is_held_like(new.held_as))
        };
        let is_shard = run.source.options.shard_column.is_some();
        !widens(old.held_as) || (!is_shard && mirror.schema.column_named(&new.name).is_some_and(|it| !widens(it.ty)))
    });
    let Some((old, new)) = retyped else { return Ok(false) };
    if run.source.options.shard_column.is_some() {
        return Err(shapes::misfit(grown, &new.name, old.held_as, new.held_as));
    }
    let is_whole = cluster.offsets_at(&reader.topic, EARLIEST).await?.values().all(|&first| first == 0);
    if table.state != MirrorState::Stale && !(is_whole && grown.topic.has_all_rows) {
        return Err(cannot_follow(format!(
            "{}.{} must change from {} to {}, which takes a new copy, and the topic may lack rows. If it has them all, run \
             ALTER SOURCE with RECOPY TABLE. Otherwise {}",
            grown.name,
            new.name,
            old.held_as,
            new.held_as,
            reader.remedy()
        )));
    }
    // This is never committed. It finds a view that stands in the way before the copy, and not after it.
    retype_mirror(run, &mut trial, reader.place, grown).await.map(|()| true)
}

/// The table with the types of `grown`. Its copy finds the new columns for itself.
pub(super) fn for_copy(known: &OriginTable, grown: &OriginTable) -> Box<OriginTable> {
    let mut table = Box::new(grown.clone());
    table.columns.truncate(known.columns.len());
    table.topic.columns.truncate(known.columns.len());
    // An upgrade may not have learned which types were sent, and the copy must still see this change.
    let senders = table.topic.senders.iter_mut().flat_map(|it| &mut it.senders);
    for sent in senders.flat_map(|sender| &mut sender.columns) {
        let [old, new] = [known, grown].map(|it| it.columns[usize::from(sent.place)].held_as);
        sent.ty = sent.ty.or((old != new).then_some(old));
    }
    table
}

/// Gives a mirror that is about to be replaced the types of its copy, so that its views follow.
pub(super) async fn retype_mirror(
    run: &SourceRun,
    transaction: &mut Transaction,
    place: usize,
    copy: &OriginTable,
) -> Result<()> {
    let mirror = table_in(transaction.workspace(), run.source.tables[place].mirror).await?;
    let both = copy.columns.iter().filter_map(|new| Some((mirror.schema.column_named(&new.name)?, new)));
    // No view can use an unshown column.
    let retyped = both.filter(|(old, new)| old.ty != new.held_as && !mirror.schema.is_unshown(old.id));
    let drops = retyped.clone().map(|(old, _)| Alteration::DropColumn { name: old.name.clone(), if_exists: false });
    let alterations = drops.chain(retyped.map(|(_, new)| columns::addition(new, Value::Null))).collect();
    install::alter_emptied(run, transaction, mirror.id, alterations).await
}
