//! What comes before following: checking that Kafka is the one that the offsets are of, beginning copies, and finding where to read.

use std::collections::BTreeMap;
use std::sync::Arc;

use silt_core::Result;
use silt_core::catalog::{MirrorState, OriginTable};
use silt_log::ddl::SourceEvent;

use super::cluster::{EARLIEST, KafkaCluster, LATEST};
use super::partition::{PartitionPosition, PartitionReader};
use crate::rewrite;
use crate::run::{SourceRun, cannot_follow, table_in};

/// A record's time may be by the broker's clock, and its envelope's is by Debezium's.
const CLOCK_SLACK_MILLIS: i64 = 600_000;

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

/// Returns a reader for each partition, at its committed position.
pub(super) async fn readers(run: &mut SourceRun, cluster: &mut KafkaCluster) -> Result<Vec<PartitionReader>> {
    begin_copies(run, cluster).await?;
    let mut stored = BTreeMap::from_iter(run.node.log().offsets(run.claim.task).await?);
    let (mut readers, mut changes) = (Vec::new(), Vec::new());
    for (place, table) in run.source.tables.iter().enumerate() {
        let topic = &table.origin.topic;
        let earliest = cluster.offsets_at(&topic.name, EARLIEST).await?;
        let latest = cluster.offsets_at(&topic.name, LATEST).await?;
        let is_begun = stored.contains_key(&PartitionPosition::names(table.target(), 0)[0]);
        let starts = match topic.truncated_at_micros {
            // A partition that is new since then must be read whole.
            _ if is_begun => earliest.keys().map(|&number| (number, 0)).collect(),
            Some(micros) => cluster.offsets_at(&topic.name, (micros / 1000 - CLOCK_SLACK_MILLIS).max(0)).await?,
            None => earliest.clone(),
        };
        for (number, start) in starts {
            let names = PartitionPosition::names(table.target(), number);
            let known = PartitionPosition::take_from(&mut stored, &names);
            let position = known.unwrap_or(PartitionPosition::at(if start < 0 { latest[&number] } else { start }));
            if known.is_none() {
                changes.extend(names.into_iter().zip(position.stored()));
            }
            let mut reader = PartitionReader::new(&table.origin, place, number, position);
            reader.check_no_gap(earliest[&number])?;
            if reader.fetched.next_offset == earliest[&number] {
                // The broker may have forgotten the epoch along with the record.
                reader.fetched.leader_epoch = -1;
            }
            reader.backlog_end = latest[&number];
            readers.push(reader);
        }
    }
    // The rest belong to tables that have left the source, or have been replaced.
    changes.extend(stored.into_keys().map(|name| (name, 0)));
    if !changes.is_empty() {
        let mut transaction = run.begin().await?;
        transaction.workspace().offsets = changes;
        run.commit_ddl(transaction, run.position + 1).await?;
    }
    Ok(readers)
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
            origin.topic.truncated_at_micros = None;
        }
        origin.topic.id = id;
        described.push((place, Arc::new(origin)));
        if table.state == MirrorState::Stale && source.options.shard_column.is_none() {
            let mirror = table_in(transaction.workspace(), table.mirror).await?;
            let tablets = transaction.workspace().catalog().await?.tablets_of(&mirror).count();
            hidden.push((place, mirror.schema.clone(), tablets as u32));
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
