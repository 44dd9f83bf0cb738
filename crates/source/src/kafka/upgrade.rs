//! A release before data version 17 noted little but its offsets. The rest is learned from the records that it took.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use silt_core::catalog::OriginTable;
use silt_core::{ColumnType, Result, UnixMillis};

use super::batches::KafkaRecord;
use super::cluster::{EARLIEST, KafkaCluster};
use super::envelope::TopicReader;
use super::partition::PartitionReader;
use super::shapes::{self, DeclaredColumn, redescribe};
use super::stamp::{RecordKind, RecordStamp, compare_at_best};
use super::suspicions::columns::ColumnSuspicions;
use super::suspicions::snapshots::RowCensus;
use super::{older_rows, samples};
use crate::run::SourceRun;

/// Compaction may have removed most of their records.
const SAMPLED_OFFSETS: i64 = 200;

/// A release before data version 17 did not note which types a user had chosen. The first and last records that it took tell that.
/// A table that `is_new` has only begun after the records that Kafka has deleted.
pub(super) async fn learn_types(
    run: &mut SourceRun,
    cluster: &mut KafkaCluster,
    readers: &[PartitionReader],
    is_new: bool,
) -> Result<()> {
    let place = readers[0].place;
    let known = run.source.tables[place].origin.clone();
    let mut learned = OriginTable::clone(&known);
    let mut has_records = false;
    let mut learn = |_, record: &KafkaRecord| {
        has_records = true;
        if let Some(declared) = DeclaredColumn::of_record(record) {
            shapes::note_types(&mut learned, &declared);
        }
        ControlFlow::Continue(())
    };
    let earliest = cluster.offsets_at(&known.topic.name, EARLIEST).await?;
    let heads = readers.iter().map(|it| {
        let first = earliest[&it.number];
        samples::RecordRange::new(it.number, first..it.taken.next_offset.min(first + SAMPLED_OFFSETS))
    });
    samples::visit(cluster, &known, heads.collect(), &mut learn).await?;
    samples::visit(cluster, &known, samples::tails(readers, SAMPLED_OFFSETS), learn).await?;
    if !has_records && !is_new {
        // Other types are often chosen for what Debezium sends as text, but an integer hardly ever is.
        shapes::note_types(&mut learned, &[]);
        for (column, history) in learned.columns.iter().zip(&mut learned.topic.columns) {
            history.follows_type |= column.held_as.widens_to(ColumnType::BigInt);
        }
    }
    if learned == *known { Ok(()) } else { redescribe(run, place, |origin| *origin = learned, []).await }
}

/// Nor did it note when it had read all. But whatever it has not read was written after the records that it has.
pub(super) async fn learn_times(
    cluster: &mut KafkaCluster,
    table: &OriginTable,
    readers: &mut [PartitionReader],
    now: UnixMillis,
) -> Result<()> {
    let tails = samples::tails(readers, SAMPLED_OFFSETS);
    let learn = |at: usize, record: &KafkaRecord| {
        let whole_at = &mut readers[at].fetched.whole_at;
        *whole_at = now.min(UnixMillis(record.unix_millis.max(0) as u64)).max(*whole_at);
        ControlFlow::Continue(())
    };
    samples::visit(cluster, table, tails, learn).await
}

/// Nor did it note the columns of its last records, or the run of Debezium that sent them. Without those, the next record could
/// show neither a change of columns nor a new beginning.
pub(super) async fn learn_last_records(
    run: &SourceRun,
    cluster: &mut KafkaCluster,
    readers: &[PartitionReader],
    columns: &mut ColumnSuspicions,
    since_restart: &mut RowCensus,
) -> Result<()> {
    let place = readers[0].place;
    let table = &run.source.tables[place].origin;
    let mut records = TopicReader::new(table, &run.source.options);
    let mut latest = BTreeMap::<u32, (RecordStamp, Vec<DeclaredColumn>)>::new();
    let mut last_sent = (0, 0);
    let mut in_changes = BTreeSet::new();
    let place_of = |sent: &DeclaredColumn| table.columns.iter().position(|it| it.name == sent.name);
    let keep_latest = |_, record: &KafkaRecord| {
        let stamp = records.stamp(record);
        if matches!(stamp.kind, RecordKind::Upsert | RecordKind::Delete) {
            last_sent = last_sent.max((record.unix_millis, record.task_run.unwrap_or(0)));
            let declared = DeclaredColumn::of_record(record).unwrap_or_default();
            if !stamp.version.is_snapshot {
                in_changes.extend(declared.iter().filter_map(place_of).map(|column| (stamp.table, column)));
            }
            let last = latest.get(&stamp.table);
            if last.is_none_or(|(last, _)| compare_at_best(&stamp.version, &last.version) != Ordering::Less) {
                latest.insert(stamp.table, (stamp, declared));
            }
        }
        ControlFlow::Continue(())
    };
    samples::visit(cluster, table, samples::tails(readers, SAMPLED_OFFSETS), keep_latest).await?;
    (_, since_restart.task_run) = last_sent;
    if !latest.is_empty() && latest.values().all(|(_, declared)| declared.is_empty()) {
        // Records without schemas tell nothing of columns.
        return Ok(());
    }
    let mut former = Vec::new();
    for (at, column) in table.columns.iter().enumerate() {
        let is_sent = latest.values().flat_map(|(_, declared)| declared).any(|it| it.name == column.name);
        if !is_sent && older_rows::has_values(run, place, at).await? {
            former.push(at);
        }
    }
    let last_records = latest.values().map(|(stamp, declared)| (stamp, declared.iter().filter_map(place_of).collect()));
    columns.go_on_from(table, last_records.collect(), &former);
    in_changes.into_iter().for_each(|(table, column)| columns.note_earlier_change(table, column));
    Ok(())
}
