//! Gives a topic its table: the one of its name if that exists, and otherwise one made from its first record's schema.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use silt_core::catalog::{DatabaseSource, OriginTable, OriginTopic, Table};
use silt_core::error::SqlState;
use silt_core::{ColumnDefault, ColumnType, Error, RelationName, Result};
use silt_log::Ddl;
use silt_log::ddl::{SourceAlteration, SourceDdl};
use silt_txn::workspace::Workspace;
use tokio::time::{Instant, sleep};

use super::batches::KafkaRecord;
use super::cluster::{EARLIEST, KafkaCluster};
use super::json::{ConnectSchema, JsonMembers, parse, unwrapped};
use super::samples::{self, RecordRange};
use super::shapes::{self, DeclaredColumn, KEY_REMEDY};
use crate::address::OriginAddress;
use crate::columns::create_mirror;
use crate::run::cannot_follow;

/// A topic that has just been made takes a moment to reach every broker, and longer to get its leaders.
const TOPIC_PATIENCE: Duration = Duration::from_secs(2);
const LEADER_PATIENCE: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Debezium calls a topic `prefix.schema.table`.
pub fn table_of_topic(topic: &str) -> &str {
    topic.rsplit('.').find(|part| !part.is_empty()).unwrap_or(topic)
}

/// The topic that a table has if it is named as the source's others are.
pub(crate) fn topic_of_table(source: &DatabaseSource, [schema, name]: [String; 2]) -> String {
    let other = source.tables.iter().map(|table| &table.origin.topic.name).chain(&source.awaited_topics).next();
    let own = Vec::from_iter([&*schema, &*name].into_iter().filter(|part| !part.is_empty()));
    let mut parts = Vec::from_iter(other.filter(|_| !name.contains('.')).iter().flat_map(|other| other.split('.')));
    parts.truncate(parts.len().saturating_sub(own.len()));
    [parts, own].concat().join(".")
}

pub(crate) async fn identify(address: &OriginAddress) -> Result<String> {
    Ok(KafkaCluster::open(address, &[]).await?.layout.identity)
}

struct TopicBeginning {
    first_change: Option<KafkaRecord>,
    has_lost_records: bool,
}

/// It tries again for a while after Kafka's passing errors, but not if it cannot get in.
async fn beginnings(address: &OriginAddress, topics: &[String]) -> Result<Vec<Result<TopicBeginning>>> {
    let began = Instant::now();
    loop {
        let mut cluster = KafkaCluster::open(address, &[]).await?;
        let outcome = read_beginnings(&mut cluster, topics).await;
        let patience = match &outcome {
            Err(error) if error.is_retry() => LEADER_PATIENCE,
            Ok(_) if topics.iter().any(|topic| cluster.layout.topic(topic).is_err()) => TOPIC_PATIENCE,
            _ => Duration::ZERO,
        };
        if began.elapsed() >= patience {
            return outcome;
        }
        sleep(RETRY_PAUSE).await;
    }
}

async fn read_beginnings(cluster: &mut KafkaCluster, topics: &[String]) -> Result<Vec<Result<TopicBeginning>>> {
    cluster.layout = cluster.ask_layout(topics).await?;
    let mut beginnings = Vec::new();
    for topic in topics {
        match read_beginning(cluster, topic).await {
            Err(error) if error.is_retry() => return Err(error),
            beginning => beginnings.push(beginning),
        }
    }
    Ok(beginnings)
}

async fn read_beginning(cluster: &mut KafkaCluster, topic: &str) -> Result<TopicBeginning> {
    if cluster.layout.topic(topic).is_err() {
        return Err(cannot_follow("it does not exist. Debezium makes a table's topic when that has a row"));
    }
    // The record would otherwise keep the whole of its reply in memory.
    let copy = |bytes: Option<Bytes>| bytes.as_deref().map(Bytes::copy_from_slice);
    let first = first_change(cluster, topic).await?;
    Ok(TopicBeginning {
        first_change: first.map(|it| KafkaRecord { key: copy(it.key), value: copy(it.value), ..it }),
        has_lost_records: cluster.offsets_at(topic, EARLIEST).await?.values().any(|&earliest| earliest > 0),
    })
}

/// Fails with one list of all that is wrong, or returns a notice.
pub(crate) async fn add_topics(
    workspace: &mut Workspace,
    source: &DatabaseSource,
    address: &OriginAddress,
    topics: Vec<String>,
) -> Result<Option<String>> {
    let (mut obstacles, mut notices) = (Vec::new(), Vec::new());
    let mut known = Vec::from_iter(source.tables.iter().map(|table| &table.origin.topic.name));
    known.extend(source.awaited_topics.iter().filter(|awaited| !topics.contains(awaited)));
    for (topic, beginning) in topics.iter().zip(beginnings(address, &topics).await?) {
        let outcome = match (known.iter().find(|other| table_of_topic(other) == table_of_topic(topic)), beginning) {
            (Some(other), _) => {
                Err(cannot_follow(format!("its table would be that of '{other}': give each its own source")))
            }
            (None, Err(error)) => Err(error),
            (None, Ok(beginning)) => add_topic(workspace, source, topic, beginning).await,
        };
        known.push(topic);
        match outcome {
            Ok(notice) => notices.extend(notice.map(|notice| format!("topic '{topic}' {notice}"))),
            Err(error) if error.is_retry() => return Err(error),
            Err(error) => obstacles.push(format!("\n- topic '{topic}': {error}")),
        }
    }
    if !obstacles.is_empty() {
        return Err(Error::invalid(
            SqlState::OUT_OF_SEQUENCE,
            format!("source \"{}\" cannot follow:{}", source.name, obstacles.concat()),
        ));
    }
    Ok((!notices.is_empty()).then(|| notices.join("; ")))
}

/// Returns the end of a notice.
async fn add_topic(
    workspace: &mut Workspace,
    source: &DatabaseSource,
    topic: &str,
    TopicBeginning { first_change, has_lost_records }: TopicBeginning,
) -> Result<Option<&'static str>> {
    let alter = |alteration| Ddl::Source(SourceDdl::Alter(source.name.clone(), alteration));
    let mut table = bare_table(topic);
    table.schema.clone_from(&source.options.schema);
    table.topic.was_awaited = source.awaited_topics.iter().any(|awaited| awaited == topic);
    let name = RelationName::new(&table.schema, &table.name);
    let catalog = workspace.fresh_catalog().await?;
    match (catalog.table_named(&name), first_change) {
        (Some(mirror), record) => {
            if source.options.shard_column.is_none() {
                catalog.check_not_fed(mirror.id, None)?;
            }
            adopt(&mut table, mirror, source.options.shard_column.as_deref())?;
            // A record that cannot be read stops the source later, where it can be skipped.
            if let Some(Ok(key)) = record.as_ref().map(key_of) {
                shapes::check_key(&table, key.0.iter().map(|(name, _)| &**name))?;
            }
        }
        (None, Some(record)) => {
            let schema = ConnectSchema::read(unwrapped(record.value.as_deref().unwrap_or_default())?.0)?;
            let schema = schema
                .ok_or_else(|| cannot_follow(format!("its records have no schemas: create the table {name} first")))?;
            let (columns, key) = (DeclaredColumn::of_envelope(schema)?, key_of(&record)?);
            let key = Vec::from_iter(key.0.iter().map(|(name, _)| &**name));
            shapes::add_first_columns(&mut table, &columns, &key);
            shapes::check_key(&table, key.into_iter())?;
            table.topic.has_all_rows = true;
            create_mirror(workspace, &table, &source.options).await?;
        }
        (None, None) => {
            workspace
                .push_ddl(alter(SourceAlteration::AwaitTopic { topic: topic.to_owned(), is_awaited: true }))
                .await?;
            return Ok(Some("is empty, so its table will be made when it has a record"));
        }
    }
    workspace.push_ddl(alter(SourceAlteration::AddTables(vec![(Arc::new(table), name)]))).await?;
    Ok(has_lost_records
        .then_some("no longer has its first records, so its table may lack rows until Debezium makes a new snapshot"))
}

fn bare_table(topic: &str) -> OriginTable {
    let name = table_of_topic(topic).to_owned();
    OriginTable {
        name,
        topic: OriginTopic { name: topic.to_owned(), ..OriginTopic::default() },
        ..OriginTable::default()
    }
}

fn key_of(record: &KafkaRecord) -> Result<JsonMembers<'_>> {
    let key: Option<JsonMembers> = parse(unwrapped(record.key.as_deref().unwrap_or(b"null"))?.1)?;
    key.filter(|key| !key.0.is_empty())
        .ok_or_else(|| cannot_follow(format!("its records have no usable key: {KEY_REMEDY}")))
}

fn adopt(table: &mut OriginTable, mirror: &Table, shard_column: Option<&str>) -> Result<()> {
    let schema = &mirror.schema;
    let refuse = |why: &str| Err(cannot_follow(format!("table {} {why}", mirror.name)));
    if schema.has_hidden_key() || schema.version_column.is_some() {
        return refuse("must have a primary key, and no version_column");
    }
    if let Some(name) = shard_column {
        let first = &schema.columns[0];
        if first.name != name || first.ty != ColumnType::Text || schema.key[0] != first.id {
            return refuse(&format!("must have \"{name}\" TEXT as the first of its columns, and of its key"));
        }
        if schema
            .columns
            .iter()
            .any(|it| !matches!(it.default, ColumnDefault::Constant(_)) && !schema.key.contains(&it.id))
        {
            return refuse("may have only constants as its defaults, since shards share it");
        }
    }
    let shard_columns = usize::from(shard_column.is_some());
    for column in schema.visible_columns()[shard_columns..].iter().chain(schema.unshown_columns()) {
        let key_place = schema.key[shard_columns..].iter().position(|&id| id == column.id);
        shapes::add_column(table, &column.name, column.ty, key_place, column.second_digits);
    }
    Ok(())
}

/// A committed record from the topic's beginning that is neither a tombstone nor a `TRUNCATE`.
pub(super) async fn first_change(cluster: &mut KafkaCluster, topic: &str) -> Result<Option<KafkaRecord>> {
    let is_truncate = |value: &[u8]| {
        let envelope = unwrapped(value).and_then(|(_, payload)| parse::<JsonMembers>(payload));
        envelope.is_ok_and(|envelope| envelope.0.contains(&("op".into(), "\"t\"")))
    };
    let everything =
        cluster.layout.topic(topic)?.leaders.keys().map(|&number| RecordRange::new(number, 0..i64::MAX)).collect();
    let mut first = None;
    let take_first = |_, record: &KafkaRecord| {
        if record.value.as_deref().is_none_or(is_truncate) {
            return ControlFlow::Continue(());
        }
        first = Some(record.clone());
        ControlFlow::Break(())
    };
    samples::visit(cluster, &bare_table(topic), everything, take_first).await?;
    Ok(first)
}
