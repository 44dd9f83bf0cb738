//! What comes before following: checking that Kafka is the one that the offsets are of, beginning copies, and finding where to read.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use silt_core::catalog::{MirrorState, OriginTable, QuestionKind, SenderProgress, TopicAnswer, UnmarkedRows};
use silt_core::{ColumnDefault, Result, Schema, UnixMillis, Value};
use silt_log::ddl::SourceEvent;

use super::batches::KafkaRecord;
use super::cluster::{EARLIEST, KafkaCluster, LATEST};
use super::partition::PartitionReader;
use super::position::PartitionPosition;
use super::repeats::{TakenChanges, TopicFacts};
use super::{own_rows, samples, shapes, upgrade};
use crate::rewrite;
use crate::run::{SourceRun, cannot_follow, table_in};

/// Debezium's batches have 16 kB by default.
const MIN_SHARE_BYTES: usize = 32 << 10;
/// A source keeps one recent key for so many of the bytes that it may gather.
const BYTES_PER_RECENT_KEY: usize = 40;
const MIN_RECENT_KEYS: usize = 400;

pub(super) fn topic_names(run: &SourceRun) -> Vec<String> {
    run.source.tables.iter().map(|table| &table.origin.topic.name).chain(&run.source.awaited_topics).cloned().collect()
}

pub(super) async fn connect(run: &SourceRun) -> Result<KafkaCluster> {
    let cluster = KafkaCluster::open(&run.address()?, &topic_names(run)).await?;
    run.check_identity(&cluster.layout.identity)?;
    for table in &run.source.tables {
        let known = &table.origin.topic;
        let is_begun = matches!(table.state, MirrorState::Following | MirrorState::CatchingUp) || table.copy.is_some();
        if cluster.layout.topic(&known.name)?.id() != known.id && is_begun {
            return Err(cannot_follow(format!(
                "topic '{}' has been deleted and made again: once it has a snapshot by Debezium, run ALTER SOURCE with RECOPY TABLE",
                known.name
            )));
        }
    }
    Ok(cluster)
}

/// Reads each partition's last record again. It must be the same, unless Kafka has removed it.
async fn check_witnesses(cluster: &mut KafkaCluster, table: &OriginTable, readers: &[PartitionReader]) -> Result<()> {
    let witnesses = readers.iter().filter_map(|reader| Some((reader, reader.committed.witness?)));
    let witnesses = Vec::from_iter(witnesses.filter(|(reader, (offset, _))| *offset < reader.backlog_end));
    let ranges = witnesses
        .iter()
        .map(|&(reader, (offset, _))| samples::RecordRange {
            partition: reader.number,
            offsets: offset..offset + 1,
            leader_epoch: if reader.committed.next_offset == offset + 1 { reader.committed.leader_epoch } else { -1 },
        })
        .collect();
    let mut outcome = Ok(());
    let compare = |at: usize, record: &KafkaRecord| {
        let (reader, (offset, digest)) = witnesses[at];
        if record.digest() == digest {
            return ControlFlow::Continue(());
        }
        outcome = Err(cannot_follow(format!(
            "{}: Kafka has lost records that Silt had read, and has another at offset {offset}. To go on, {}",
            reader.place_text(),
            reader.remedy()
        )));
        ControlFlow::Break(())
    };
    samples::visit(cluster, table, ranges, compare).await?;
    outcome
}

/// Returns a reader for each partition, at its committed position, and what each table has taken.
pub(super) async fn readers(
    run: &mut SourceRun,
    cluster: &mut KafkaCluster,
) -> Result<(Vec<PartitionReader>, Vec<TakenChanges>)> {
    begin_copies(run, cluster).await?;
    let mut stored = BTreeMap::from_iter(run.node.log().offsets(run.claim.task).await?);
    let (mut readers, mut taken, mut changes) = (Vec::<PartitionReader>::new(), Vec::new(), Vec::new());
    let source = run.source.clone();
    let all_partitions: usize = cluster.layout.topics.values().map(|topic| topic.leaders.len()).sum();
    for (place, table) in source.tables.iter().enumerate() {
        let topic = &table.origin.topic;
        let earliest = cluster.offsets_at(&topic.name, EARLIEST).await?;
        let latest = cluster.offsets_at(&topic.name, LATEST).await?;
        let compaction = cluster.compaction_of(&topic.name).await?;
        let is_begun = stored.contains_key(&PartitionPosition::names(table.target(), 0)[0]);
        let first_reader = readers.len();
        for (&number, &first) in &earliest {
            let names = PartitionPosition::names(table.target(), number);
            let known = PartitionPosition::take_from(&mut stored, &names);
            // A partition that is new since the table was begun must be read whole.
            let mut start = if is_begun || topic.was_awaited { 0 } else { first };
            // A copy that nobody asked for may lack nothing that its mirror had yet to read, however often it starts over.
            if topic.truncation.is_some()
                && let Some(old) =
                    PartitionPosition::take_from(&mut stored, &PartitionPosition::names(table.mirror, number))
            {
                start = start.min(old.next_offset);
            }
            let whole_at = readers.get(first_reader).map_or(run.now(), |sibling| sibling.committed.whole_at);
            let holes_until = if start > 0 { start + 1 } else { 0 };
            let mut position =
                known.unwrap_or(PartitionPosition { whole_at, holes_until, ..PartitionPosition::at(start) });
            if position.whole_at == UnixMillis(0) {
                position.whole_at = source.current_at.unwrap_or(UnixMillis(0));
            }
            if known != Some(position) {
                changes.extend(names.into_iter().zip(position.stored()));
            }
            let mut reader = PartitionReader::new(&table.origin, place, number, position);
            reader.check_no_gap(first)?;
            if reader.fetched.next_offset == first {
                // The broker may have forgotten the epoch along with the record.
                reader.fetched.leader_epoch = -1;
            }
            reader.backlog_end = latest[&number];
            reader.is_copying = table.state != MirrorState::Following;
            reader.compaction = Some(compaction);
            reader.may_lack_records |= compaction.is_compacted == Some(true) || (first > 0 && reader.is_copying);
            reader.share_bytes =
                (earliest.len() > 1).then(|| (run.node.gathered_bytes() / all_partitions).max(MIN_SHARE_BYTES));
            readers.push(reader);
        }
        let own = &mut readers[first_reader..];
        let has_passed_records = is_begun && own.iter().any(|reader| reader.committed.next_offset > 0);
        if has_passed_records {
            check_witnesses(cluster, &table.origin, own).await?;
        }
        let senders = topic.senders.as_ref();
        if has_passed_records && senders.is_some_and(upgrade::has_taken_nothing) {
            upgrade::learn_from_records(run, cluster, own).await?;
        }
        if has_passed_records && own.iter().any(|it| it.committed.whole_at == UnixMillis(0)) {
            upgrade::learn_times(cluster, &table.origin, own, run.now()).await?;
        }
        let recent_keys = (run.node.gathered_bytes() / BYTES_PER_RECENT_KEY / source.tables.len()).max(MIN_RECENT_KEYS);
        let facts = TopicFacts {
            partitions: own.len(),
            has_passed_records,
            has_all_rows: topic.has_all_rows && topic.skipped.is_empty(),
            truncations: senders
                .iter()
                .flat_map(|it| &it.senders)
                .filter_map(|it| Some((it.id, it.taken.truncation?)))
                .collect(),
            truncation: topic.truncation,
            recent_keys,
        };
        taken.push(TakenChanges::take_from(&mut stored, table.target(), facts));
    }
    // The rest belong to tables that have left the source, or have been replaced.
    changes.extend(stored.into_keys().map(|name| (name, 0)));
    if !changes.is_empty() {
        let mut transaction = run.begin().await?;
        transaction.workspace().offsets = changes;
        run.commit_ddl(transaction, run.position + 1).await?;
    }
    Ok((readers, taken))
}

/// The schema with the types that the table is to have. It keeps what a user has chosen otherwise, such as an `order_by`.
fn retyped(schema: &Schema, table: &OriginTable) -> Schema {
    let mut schema = schema.clone();
    for column in &mut schema.columns {
        let Some(new) = table.columns.iter().find(|it| it.name == column.name && it.held_as != column.ty) else {
            continue;
        };
        column.ty = new.held_as;
        column.backfill = Value::Null;
        column.default = ColumnDefault::Constant(Value::Null);
        column.second_digits = None;
    }
    schema
}

/// The columns of which an operator has said that they have become texts follow their records' types from now on.
fn take_texts(table: &mut OriginTable) {
    shapes::note_types(table, &[]);
    let answers = table
        .topic
        .answers
        .iter()
        .filter(|it| (it.question.kind, it.answer) == (QuestionKind::Text, TopicAnswer::Recopy));
    let names = Vec::from_iter(answers.flat_map(|it| &it.question.columns));
    for (column, history) in table.columns.iter().zip(&mut table.topic.columns) {
        history.follows_type |= names.contains(&&column.name);
    }
}

/// A first copy goes straight to its table. A later one goes to a hidden table, or if it is a shard's, beside its old rows.
async fn begin_copies(run: &mut SourceRun, cluster: &KafkaCluster) -> Result<()> {
    let source = run.source.clone();
    let is_due = |state| matches!(state, MirrorState::Uncopied | MirrorState::Stale);
    if !source.tables.iter().any(|table| is_due(table.state) && table.copy.is_none()) {
        return Ok(());
    }
    let stored = run.node.log().offsets(run.claim.task).await?;
    let mut transaction = run.begin().await?;
    let (mut described, mut hidden, mut in_place) = (Vec::new(), Vec::new(), Vec::new());
    for (place, table) in source.tables.iter().enumerate().filter(|(_, table)| is_due(table.state)) {
        let mut origin = OriginTable::clone(&table.origin);
        let id = cluster.layout.topic(&origin.topic.name)?.id();
        if origin.topic.id != id && !origin.topic.id.is_empty() {
            origin.topic.skipped.clear();
            // The others are about offsets, or about snapshots that the topic no longer has.
            origin
                .topic
                .answers
                .retain(|it| it.question.kind == QuestionKind::Text || it.answer == TopicAnswer::AlwaysNull);
            origin.topic.truncation = None;
        }
        origin.topic.id = id;
        if table.state == MirrorState::Stale {
            origin.topic.was_awaited = false;
            origin.topic.has_all_rows = true;
            take_texts(&mut origin);
        } else if !origin.topic.has_all_rows {
            origin.topic.has_all_rows = !own_rows::has_any(run, table.mirror, None).await?;
        }
        let senders = origin.topic.senders.get_or_insert_default();
        senders.unmarked = if origin.topic.has_all_rows { UnmarkedRows::None } else { UnmarkedRows::Given };
        senders.senders.iter_mut().for_each(|sender| sender.taken = SenderProgress::default());
        described.push((place, Arc::new(origin)));
        if table.state == MirrorState::Stale && source.options.shard_column.is_none() {
            let mirror = table_in(transaction.workspace(), table.mirror).await?;
            let tablets = transaction.workspace().catalog().await?.tablets_of(&mirror).count();
            hidden.push((place, Arc::new(retyped(&mirror.schema, &table.origin)), tablets as u32));
            continue;
        }
        if table.state == MirrorState::Stale {
            rewrite::begin_beside(run, &mut transaction, table.mirror).await?;
        }
        let prefix = format!("{} ", table.mirror.0);
        let own = stored.iter().filter(|(name, _)| name.starts_with(&prefix));
        transaction.workspace().offsets.extend(own.map(|(name, _)| (name.clone(), 0)));
        in_place.push(place);
    }
    for event in
        [SourceEvent::Described(described), SourceEvent::CopyBegun(hidden), SourceEvent::CatchUpBegun(in_place)]
    {
        run.add_event(&mut transaction, event).await?;
    }
    run.commit_ddl(transaction, run.position + 1).await
}
