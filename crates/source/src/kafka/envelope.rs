//! Reads the records of one topic as changes to its table.
//!
//! A schema is most of a record's bytes, and is nearly always the last one's. So it is only compared, and parsed when it is new.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use silt_core::catalog::{ChangeVersion, OriginTable, SentColumn, SourceOptions};
use silt_core::{ColumnType, Result};

use super::batches::{KafkaRecord, KeyChangeHalf};
use super::json::{ConnectSchema, JsonMembers, no_envelope, parse, text_of, unwrapped};
use super::shapes::{self, DeclaredColumn, KEY_REMEDY};
use super::stamp::{RecordStamp, hash_of, is_postgres};
use super::values::{SentSpelling, is_blank, is_respelled, is_rough_interval, is_unavailable, may_lack_stand_in};
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::run::cannot_follow;

const MAX_KNOWN_SCHEMAS: usize = 8;
const SCHEMA_OPENING: &[u8] = br#"{"schema":"#;

/// The payload of a key or a value, if it has this schema.
fn payload_under<'a>(schema: &[u8], bytes: &'a [u8]) -> Option<&'a [u8]> {
    bytes.strip_prefix(SCHEMA_OPENING)?.strip_prefix(schema)?.strip_prefix(br#","payload":"#)?.strip_suffix(b"}")
}

#[derive(Deserialize)]
struct ChangeEnvelope<'a> {
    op: Option<&'a str>,
    #[serde(borrow)]
    before: Option<&'a RawValue>,
    #[serde(borrow)]
    after: Option<JsonMembers<'a>>,
}

pub(super) enum TopicChange {
    Upsert(SentRow),
    /// The row has only its key.
    Delete(SentRow),
    Truncate,
    /// It is a tombstone with no key.
    Nothing,
    /// The record can be read once the table has [grown](shapes::grown) for these columns.
    Outgrown(Vec<DeclaredColumn>),
}

struct KnownSchema {
    json: Box<[u8]>,
    /// For each of the table's columns.
    spellings: Arc<[SentSpelling]>,
    columns: Arc<[SentColumn]>,
}

enum SpelledValue {
    Absent,
    Other(SentValue),
    Text(Range<usize>),
}

pub(super) struct TopicReader {
    table: Arc<OriginTable>,
    options: SourceOptions,
    columns: HashMap<String, usize>,
    schemas: Vec<KnownSchema>,
    /// That of the last key, so that the next need not be parsed.
    key_schema: Vec<u8>,
    text: Vec<u8>,
    values: Vec<SpelledValue>,
    /// Those of the last row or delete. A delete without a schema tells none.
    pub sent_columns: Arc<[SentColumn]>,
    /// The members of the last object that was read as a row, and those of the last new row without a schema.
    members: Vec<SentColumn>,
    usual_members: Arc<[SentColumn]>,
}

impl TopicReader {
    pub fn new(table: &Arc<OriginTable>, options: &SourceOptions) -> Self {
        let columns = table.columns.iter().map(|column| column.name.clone()).zip(0..).collect();
        Self {
            key_schema: Vec::new(),
            table: table.clone(),
            options: options.clone(),
            columns,
            schemas: Vec::new(),
            text: Vec::new(),
            values: Vec::new(),
            sent_columns: Arc::default(),
            members: Vec::new(),
            usual_members: Arc::default(),
        }
    }

    pub fn stamp(&mut self, record: &KafkaRecord) -> RecordStamp {
        let key = record.key.as_deref().and_then(|key| self.key_hash(key));
        let payload = self.divide(record.value.as_deref().unwrap_or(b"null")).ok();
        let topic = &self.table.topic;
        payload.and_then(|(_, it)| RecordStamp::read(it, key, &topic.name, &topic.resets_at_micros)).unwrap_or_default()
    }

    /// It leaves out the schema, which changes when a key is widened.
    fn key_hash(&mut self, key: &[u8]) -> Option<u64> {
        let payload = payload_under(&self.key_schema, key).or_else(|| {
            let (schema, payload) = unwrapped(key).ok()?;
            schema.as_bytes().clone_into(&mut self.key_schema);
            Some(payload.as_bytes())
        });
        payload.filter(|it| *it != b"null").map(hash_of)
    }

    pub fn read(&mut self, record: &KafkaRecord, version: &ChangeVersion) -> Result<TopicChange> {
        let (schema, payload) = self.divide(record.value.as_deref().unwrap_or(b"null"))?;
        let Some(envelope) = parse::<Option<ChangeEnvelope>>(payload)? else {
            // Compaction may have left only this of a delete.
            return Ok(self.key_row(record, None)?.map_or(TopicChange::Nothing, TopicChange::Delete));
        };
        let op = envelope.op.ok_or_else(no_envelope)?;
        if op == "t" {
            return Ok(TopicChange::Truncate);
        }
        let known = match self.schemas.iter().position(|known| *known.json == *schema) {
            Some(place) => &self.schemas[place],
            None if let Some(declared) = ConnectSchema::read(text_of(schema)?)? => {
                let columns = DeclaredColumn::of_envelope(declared)?;
                match shapes::grown(&self.table, &columns, self.options.shard_column.is_some())? {
                    Some(_) => return Ok(TopicChange::Outgrown(columns)),
                    None => self.learn(schema, columns),
                }
            }
            None => self.learn(schema, Vec::new()),
        };
        let (spellings, columns) = (known.spellings.clone(), known.columns.clone());
        self.sent_columns = columns;
        match (op, envelope.before, envelope.after) {
            ("d", ..) if let Some(key) = self.key_row(record, Some(&spellings))? => Ok(TopicChange::Delete(key)),
            ("d", Some(before), _) => self.row(&parse(before.get())?, &spellings, false, None).map(TopicChange::Delete),
            ("c" | "r" | "u", before, Some(after)) => {
                // Nothing would keep such a row's changes in order, or remove it when its key changes.
                self.key(record)?.ok_or_else(|| cannot_follow(format!("it has no key: {KEY_REMEDY}. Then delete the topic's records, have Debezium make a new snapshot, and run \
                         ALTER SOURCE with RECOPY TABLE")))?;
                let is_update = op == "u" || record.half == Some(KeyChangeHalf::Create);
                let mut row = self.row(&after, &spellings, is_update, Some(version))?;
                if self.sent_columns.is_empty() {
                    if *self.usual_members != self.members {
                        self.usual_members = self.members.as_slice().into();
                    }
                    self.sent_columns = self.usual_members.clone();
                }
                if is_update && (version.log == 0 || is_postgres(version)) {
                    self.doubt_nulls(&mut row, &spellings, before)?;
                }
                Ok(TopicChange::Upsert(row))
            }
            ("c" | "r" | "u" | "d", ..) => Err(cannot_follow("the change has no row")),
            _ => Err(cannot_follow(format!("its operation \"{op:.20}\" is unknown"))),
        }
    }

    /// A null may stand for a large value, unless the old row has the column's value: Debezium would have filled it in from there.
    /// An old row may have only the columns of the replica identity.
    fn doubt_nulls(&self, row: &mut SentRow, spellings: &[SentSpelling], before: Option<&RawValue>) -> Result<()> {
        let columns = row.iter_mut().zip(&self.table.columns).zip(spellings);
        let nulls =
            Vec::from_iter(columns.filter(|((value, it), spelling)| {
                **value == SentValue::Null && may_lack_stand_in(it.held_as, spelling)
            }));
        if nulls.is_empty() {
            return Ok(());
        }
        let JsonMembers(before) = parse(before.map_or("{}", RawValue::get))?;
        for ((value, column), _) in nulls {
            if !before.iter().any(|(name, json)| *name == column.name && !matches!(*json, "null" | "[]")) {
                *value = SentValue::NullOrUnchanged;
            }
        }
        Ok(())
    }

    /// What a delete tells of its row, if that is more than its key. Also returns whether the key may be made up.
    pub fn deleted_row(&mut self, record: &KafkaRecord) -> Result<Option<(SentRow, bool)>> {
        let Some((mut before, spellings)) = self.before(record)? else { return Ok(None) };
        let is_key = |name: &str| self.columns.get(name).is_some_and(|&at| self.table.columns[at].key_place.is_some());
        before.0.retain(|(name, json)| is_key(name) || !is_blank(json));
        if before.0.iter().all(|(name, _)| is_key(name)) {
            return Ok(None);
        }
        let has_blank_key = before.0.iter().filter(|(name, _)| is_key(name)).all(|(_, json)| is_blank(json));
        Ok(Some((self.row(&before, &spellings, false, None)?, has_blank_key)))
    }

    fn before<'a>(&self, record: &'a KafkaRecord) -> Result<Option<(JsonMembers<'a>, Arc<[SentSpelling]>)>> {
        let (schema, payload) = self.divide(record.value.as_deref().unwrap_or(b"null"))?;
        let before = parse::<Option<ChangeEnvelope>>(payload)?.and_then(|envelope| envelope.before);
        Ok(before.map(|before| parse(before.get())).transpose()?.zip(self.known(schema)))
    }

    /// Returns the schema and the payload.
    fn divide<'a>(&self, bytes: &'a [u8]) -> Result<(&'a [u8], &'a str)> {
        for KnownSchema { json, .. } in &self.schemas {
            if let Some(payload) = payload_under(json, bytes) {
                return Ok((&bytes[SCHEMA_OPENING.len()..][..json.len()], text_of(payload)?));
            }
        }
        unwrapped(bytes).map(|(schema, payload)| (schema.as_bytes(), payload))
    }

    fn known(&self, schema: &[u8]) -> Option<Arc<[SentSpelling]>> {
        self.schemas.iter().find(|known| *known.json == *schema).map(|known| known.spellings.clone())
    }

    fn learn(&mut self, schema: &[u8], declared: Vec<DeclaredColumn>) -> &KnownSchema {
        let columns = shapes::sent_columns(&self.table, &declared);
        let mut declared = HashMap::<_, _>::from_iter(declared.into_iter().map(|column| (column.name.clone(), column)));
        let follows_type = |at: usize| self.table.topic.columns.get(at).is_some_and(|it| it.follows_type);
        let spellings =
            Arc::from_iter(self.table.columns.iter().enumerate().map(
                |(at, column)| match declared.remove(&column.name) {
                    Some(it) if follows_type(at) && is_respelled(it.ty, column.held_as) => {
                        SentSpelling::Cast { sent: it.spelling.into(), from: it.ty, to: column.held_as }
                    }
                    Some(it) if (it.ty, column.held_as) == (ColumnType::Real, ColumnType::Double) => {
                        SentSpelling::WidenedReal
                    }
                    Some(it) => it.spelling,
                    None => SentSpelling::assumed(column, self.options.has_binary_decimals),
                },
            ));
        self.schemas.truncate(MAX_KNOWN_SCHEMAS - 1);
        self.schemas.insert(0, KnownSchema { json: schema.into(), spellings, columns });
        &self.schemas[0]
    }

    /// Checks the record's key, if it has one, and returns it with its schema.
    fn key<'a>(&self, record: &'a KafkaRecord) -> Result<Option<(&'a [u8], JsonMembers<'a>)>> {
        let (schema, payload) =
            self.divide(record.key.as_deref().unwrap_or(b"null")).map_err(|error| error.context("its key"))?;
        let Some(members) = parse::<Option<JsonMembers>>(payload)? else { return Ok(None) };
        shapes::check_key(&self.table, members.0.iter().map(|(name, _)| &**name))?;
        Ok(Some((schema, members)))
    }

    /// A key with no schema is spelled as its value is.
    fn key_row(&mut self, record: &KafkaRecord, of_value: Option<&Arc<[SentSpelling]>>) -> Result<Option<SentRow>> {
        let Some((schema, members)) = self.key(record)? else { return Ok(None) };
        let spellings = match of_value.filter(|_| schema == b"null").cloned().or_else(|| self.known(schema)) {
            Some(spellings) => spellings,
            None => self
                .learn(schema, ConnectSchema::read(text_of(schema)?)?.map_or(Vec::new(), DeclaredColumn::of_key))
                .spellings
                .clone(),
        };
        self.row(&members, &spellings, false, None).map(Some)
    }

    fn row(
        &mut self,
        members: &JsonMembers,
        spellings: &[SentSpelling],
        is_update: bool,
        version: Option<&ChangeVersion>,
    ) -> Result<SentRow> {
        let Self { table, columns, text, values, members: places, .. } = self;
        places.clear();
        text.clear();
        values.clear();
        values.resize_with(table.columns.len(), || SpelledValue::Absent);
        for (usual, (name, json)) in members.0.iter().enumerate() {
            let is_in_order = table.columns.get(usual).is_some_and(|column| column.name == *name);
            let column = if is_in_order { Some(usual) } else { columns.get(&**name).copied() };
            places.extend(column.map(|place| SentColumn { place: place as u16, ty: None, is_in_millis: false }));
            match (column, *json) {
                (None, "null") => {}
                (None, _) => {
                    return Err(cannot_follow(format!("table \"{}\" has no column \"{name:.100}\"", table.name)));
                }
                (Some(column), "null") => values[column] = SpelledValue::Other(SentValue::Null),
                (Some(column), _) if is_update && is_unavailable(json) => {
                    values[column] = SpelledValue::Other(SentValue::Unchanged)
                }
                (Some(column), _)
                    if *spellings[column].before_cast() == SentSpelling::Duration
                        && version.is_some_and(is_postgres)
                        && is_rough_interval(json) =>
                {
                    return Err(cannot_follow(format!(
                        "Debezium may have turned months or days into hours in {}.{name}: give it interval.handling.mode=string, and have \
                         it make a new snapshot",
                        table.name
                    )));
                }
                (Some(column), _) => {
                    let start = text.len();
                    spellings[column]
                        .write(json, text)
                        .map_err(|error| error.context(format!("{}.{name}", table.name)))?;
                    values[column] = SpelledValue::Text(start..text.len());
                }
            }
        }
        let text = Bytes::copy_from_slice(text);
        let sent = |value| match value {
            SpelledValue::Absent => SentValue::Null,
            SpelledValue::Other(value) => value,
            SpelledValue::Text(range) => SentValue::Text(text.slice(range)),
        };
        Ok(values.drain(..).map(sent).collect())
    }
}
