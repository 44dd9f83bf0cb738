//! Reads the records of one topic as changes to its table.
//!
//! A schema is most of a record's bytes, and is nearly always the last one's. So it is only compared, and parsed when it is new.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use serde_json::value::RawValue;
use silt_core::catalog::{MirroredTable, OriginTable, SourceOptions};
use silt_core::{ColumnDefault, Result, Value};

use super::batches::{KafkaRecord, KeyChangeHalf};
use super::exactness::{LossyConversion, check_not_rounded};
use super::json::{ConnectSchema, JsonMembers, no_envelope, parse, text_of, unwrapped};
use super::shapes::{self, DeclaredColumn};
use super::values::{SentSpelling, is_unavailable, lacks_stand_in};
use crate::postgres::describe::FoundTable;
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::run::{SourceRun, cannot_follow};

const MAX_KNOWN_SCHEMAS: usize = 8;

#[derive(Deserialize)]
struct ChangeEnvelope<'a> {
    op: Option<&'a str>,
    #[serde(borrow)]
    before: Option<&'a RawValue>,
    #[serde(borrow)]
    after: Option<JsonMembers<'a>>,
    #[serde(borrow)]
    source: Option<EnvelopeSource<'a>>,
    /// When Debezium made it. Older versions have only the first.
    ts_ms: Option<i64>,
    ts_us: Option<i64>,
}

#[derive(Deserialize)]
struct EnvelopeSource<'a> {
    #[serde(borrow)]
    lsn: Option<&'a RawValue>,
    #[serde(borrow)]
    snapshot: Option<&'a RawValue>,
}

pub(super) enum TopicChange {
    Upsert(SentRow),
    /// The row has only its key.
    Delete(SentRow),
    Truncate {
        at_micros: Option<i64>,
    },
    /// A later `TRUNCATE` has undone it.
    Undone,
    /// The record can be read once the table has become this.
    Outgrown(Box<FoundTable>),
}

pub(super) struct TopicEvent {
    pub change: TopicChange,
    /// Its position in PostgreSQL's log, or zero if it is from another database.
    pub lsn: u64,
}

struct KnownSchema {
    json: Box<[u8]>,
    /// For each of the table's columns.
    readings: Arc<[ColumnReading]>,
}

struct ColumnReading {
    spelling: SentSpelling,
    conversion: Option<LossyConversion>,
    is_nullable_with_default: bool,
}

impl ColumnReading {
    fn check_unchanged(&self, json: &str, is_from_postgres: bool) -> Result<()> {
        // With no schema, such a number is exact only if it is a `TIME` of MySQL's.
        if is_from_postgres && self.spelling == SentSpelling::Duration && !json.starts_with('"') {
            return Err(LossyConversion::IntervalToMicros.refusal());
        }
        self.conversion.map_or(Ok(()), |conversion| conversion.check(json))
    }
}

/// What an envelope tells about its row.
#[derive(Clone, Copy, Default)]
struct RowContext {
    is_update: bool,
    is_from_postgres: bool,
    at_micros: Option<i64>,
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
    /// The columns that may be null and to which the user has given defaults. Without a schema, nothing else tells the database's.
    nullable_with_defaults: Vec<String>,
    schemas: Vec<KnownSchema>,
    text: Vec<u8>,
    values: Vec<SpelledValue>,
}

impl TopicReader {
    pub fn new(run: &SourceRun, MirroredTable { origin: table, mirror, .. }: &MirroredTable) -> Self {
        let catalog = run.node.log().latest().catalog;
        let own = catalog.tables.get(mirror).into_iter().flat_map(|mirror| &mirror.schema.columns);
        let defaulted = own.filter(|it| it.nullable && !matches!(it.default, ColumnDefault::Constant(Value::Null)));
        let columns = table.columns.iter().map(|column| column.name.clone()).zip(0..).collect();
        Self {
            table: table.clone(),
            options: run.source.options.clone(),
            nullable_with_defaults: defaulted.map(|column| column.name.clone()).collect(),
            columns,
            schemas: Vec::new(),
            text: Vec::new(),
            values: Vec::new(),
        }
    }

    pub fn read(&mut self, record: &KafkaRecord) -> Result<TopicEvent> {
        let (schema, payload) = self.divide(record.value.as_deref().unwrap_or(b"null"))?;
        let Some(envelope) = parse::<Option<ChangeEnvelope>>(payload)? else {
            // Compaction may have left only this of a delete.
            let change = self.key_row(record)?.map_or(TopicChange::Undone, TopicChange::Delete);
            return Ok(TopicEvent { change, lsn: 0 });
        };
        let lsn = envelope.source.as_ref().and_then(|source| source.lsn?.get().parse().ok()).unwrap_or(0);
        Ok(TopicEvent { change: self.change(record, schema, envelope)?, lsn })
    }

    fn change(&mut self, record: &KafkaRecord, schema: &[u8], envelope: ChangeEnvelope) -> Result<TopicChange> {
        let op = envelope.op.ok_or_else(no_envelope)?;
        let at_micros = envelope.ts_us.or(envelope.ts_ms.map(|millis| millis.saturating_mul(1000)));
        match (self.table.topic.truncated_at_micros, at_micros) {
            (Some(truncated), Some(at)) if at < truncated || (at == truncated && op == "t") => {
                return Ok(TopicChange::Undone);
            }
            (Some(truncated), at) if at.is_none_or(|at| at == truncated) => {
                return Err(cannot_follow(
                    "its time does not tell whether it came before a TRUNCATE in another partition",
                ));
            }
            _ if op == "t" => return Ok(TopicChange::Truncate { at_micros }),
            _ => {}
        }
        let readings = match self.known(schema) {
            Some(readings) => readings,
            None => {
                let columns =
                    ConnectSchema::read(text_of(schema)?)?.map_or(Ok(Vec::new()), DeclaredColumn::of_envelope)?;
                match shapes::grown(&self.table, &columns, &self.options, at_micros)? {
                    Some(grown) => return Ok(TopicChange::Outgrown(grown.into())),
                    None => self.learn(schema, columns),
                }
            }
        };
        let source = envelope.source.as_ref();
        let replaces_nulls = source.and_then(|source| source.snapshot).is_some_and(|it| it.get() == r#""false""#);
        if replaces_nulls
            && !self.options.allows_inexact_values
            && let Some(column) = readings.iter().position(|reading| reading.is_nullable_with_default)
        {
            let place = format!("{}.{}", self.table.name, self.table.columns[column].name);
            return Err(LossyConversion::NullToDefault.refusal().context(place));
        }
        let is_from_postgres = source.is_some_and(|source| source.lsn.is_some());
        match (op, envelope.before, envelope.after) {
            ("d", ..) if let Some(key) = self.key_row(record)? => Ok(TopicChange::Delete(key)),
            ("d", Some(before), _) => {
                self.row(&parse(before.get())?, &readings, RowContext::default()).map(TopicChange::Delete)
            }
            ("c" | "r" | "u", before, Some(after)) => {
                self.key(record)?;
                let is_update = op == "u" || record.half == Some(KeyChangeHalf::Create);
                let mut row = self.row(&after, &readings, RowContext { is_update, is_from_postgres, at_micros })?;
                // With REPLICA IDENTITY FULL there is an old row, and Debezium has filled in the large values from that.
                for (value, column) in row.iter_mut().zip(&self.table.columns).filter(|_| is_update && before.is_none())
                {
                    if *value == SentValue::Null && lacks_stand_in(column.held_as) {
                        *value = SentValue::NullOrUnchanged;
                    }
                }
                Ok(TopicChange::Upsert(row))
            }
            ("c" | "r" | "u" | "d", ..) => Err(cannot_follow("the change has no row")),
            _ => Err(cannot_follow(format!("its operation \"{op:.20}\" is unknown"))),
        }
    }

    /// Returns the schema and the payload.
    fn divide<'a>(&self, bytes: &'a [u8]) -> Result<(&'a [u8], &'a str)> {
        if let Some(inner) = bytes.strip_prefix(br#"{"schema":"#).and_then(|rest| rest.strip_suffix(b"}")) {
            for KnownSchema { json, .. } in &self.schemas {
                if let Some((schema, rest)) = inner.split_at_checked(json.len())
                    && let Some(payload) = rest.strip_prefix(br#","payload":"#)
                    && *schema == **json
                {
                    return Ok((schema, text_of(payload)?));
                }
            }
        }
        unwrapped(bytes).map(|(schema, payload)| (schema.as_bytes(), payload))
    }

    fn known(&self, schema: &[u8]) -> Option<Arc<[ColumnReading]>> {
        self.schemas.iter().find(|known| *known.json == *schema).map(|known| known.readings.clone())
    }

    fn learn(&mut self, schema: &[u8], declared: Vec<DeclaredColumn>) -> Arc<[ColumnReading]> {
        let mut declared = HashMap::<_, _>::from_iter(declared.into_iter().map(|column| (column.name.clone(), column)));
        let readings = Arc::from_iter(self.table.columns.iter().map(|column| match declared.remove(&column.name) {
            Some(declared) => ColumnReading {
                conversion: declared.conversion.filter(|conversion| conversion.can_harm(column)),
                is_nullable_with_default: declared.is_nullable_with_default(),
                spelling: declared.spelling,
            },
            None => ColumnReading {
                spelling: SentSpelling::assumed(column, self.options.has_binary_decimals),
                conversion: None,
                is_nullable_with_default: schema == b"null" && self.nullable_with_defaults.contains(&column.name),
            },
        }));
        self.schemas.truncate(MAX_KNOWN_SCHEMAS - 1);
        self.schemas.insert(0, KnownSchema { json: schema.into(), readings: readings.clone() });
        readings
    }

    /// Checks the record's key, if it has one, and returns it with its schema.
    fn key<'a>(&self, record: &'a KafkaRecord) -> Result<Option<(&'a [u8], JsonMembers<'a>)>> {
        let (schema, payload) =
            self.divide(record.key.as_deref().unwrap_or(b"null")).map_err(|error| error.context("its key"))?;
        let Some(members) = parse::<Option<JsonMembers>>(payload)? else { return Ok(None) };
        shapes::check_key(&self.table, members.0.iter().map(|(name, _)| &**name))?;
        Ok(Some((schema, members)))
    }

    fn key_row(&mut self, record: &KafkaRecord) -> Result<Option<SentRow>> {
        let Some((schema, members)) = self.key(record)? else { return Ok(None) };
        let readings = match self.known(schema) {
            Some(readings) => readings,
            None => {
                self.learn(schema, ConnectSchema::read(text_of(schema)?)?.map_or(Vec::new(), DeclaredColumn::of_key))
            }
        };
        self.row(&members, &readings, RowContext::default()).map(Some)
    }

    fn row(
        &mut self,
        members: &JsonMembers,
        readings: &[ColumnReading],
        RowContext { is_update, is_from_postgres, at_micros }: RowContext,
    ) -> Result<SentRow> {
        let Self { table, options, columns, text, values, .. } = self;
        text.clear();
        values.clear();
        values.resize_with(table.columns.len(), || SpelledValue::Absent);
        for (usual, (name, json)) in members.0.iter().enumerate() {
            let is_in_order = table.columns.get(usual).is_some_and(|column| column.name == *name);
            let column = if is_in_order { Some(usual) } else { columns.get(&**name).copied() };
            match (column, *json) {
                (None, "null") => {}
                (None, _) => {
                    return Err(cannot_follow(format!("table \"{}\" has no column \"{name:.100}\"", table.name)));
                }
                (Some(column), "null") => values[column] = SpelledValue::Other(SentValue::Null),
                (Some(column), _) if is_update && is_unavailable(json) => {
                    values[column] = SpelledValue::Other(SentValue::Unchanged)
                }
                (Some(column), _) => {
                    let start = text.len();
                    let reading = &readings[column];
                    let mut outcome = reading.spelling.write(json, text);
                    if outcome.is_ok() && !options.allows_inexact_values {
                        outcome = reading.check_unchanged(json, is_from_postgres);
                        outcome = outcome.and_then(|()| check_not_rounded(&table.columns[column], &text[start..]));
                    }
                    outcome.map_err(|error| error.context(format!("{}.{name}", table.name)))?;
                    values[column] = SpelledValue::Text(start..text.len());
                }
            }
        }
        for backfill in table.topic.backfills.iter().filter(|backfill| at_micros <= backfill.added_by_micros) {
            if let absent @ SpelledValue::Absent = &mut values[backfill.column] {
                *absent = SpelledValue::Other(SentValue::Text(backfill.text.clone().into()));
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
