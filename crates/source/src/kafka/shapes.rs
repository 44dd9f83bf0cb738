//! The columns of a topic's table, and how they grow.
//!
//! A copy reads records from before and after each `ALTER TABLE`. The table therefore has every column that any record has had, by name,
//! in a type that holds the values of them all.

use std::collections::HashMap;
use std::sync::Arc;

use silt_core::catalog::{OriginColumn, OriginTable, SentColumn, TopicColumn};
use silt_core::{Class, ColumnType, Result};
use silt_log::ddl::SourceEvent;

use super::batches::KafkaRecord;
use super::json::{ConnectSchema, unwrapped};
use super::values::SentSpelling;
use crate::apply::ToldDefault;
use crate::postgres::describe::{FoundTable, in_key};
use crate::run::{SourceRun, cannot_follow};

pub(super) const KEY_REMEDY: &str = "give the database's table a primary key, or set Debezium's message.key.columns";

pub(super) struct DeclaredColumn {
    pub name: String,
    pub spelling: SentSpelling,
    pub ty: ColumnType,
    pub default: ToldDefault,
}

impl DeclaredColumn {
    pub fn of_record(record: &KafkaRecord) -> Option<Vec<Self>> {
        let (schema, _) = unwrapped(record.value.as_deref()?).ok()?;
        Self::of_envelope(ConnectSchema::read(schema).ok()??).ok()
    }

    pub fn of_key(key: ConnectSchema) -> Vec<Self> {
        key.fields.into_iter().map(Self::new).collect()
    }

    pub fn of_envelope(envelope: ConnectSchema) -> Result<Vec<Self>> {
        let is_mysql =
            envelope.fields.iter().any(|it| it.name.ends_with(".mysql.Source") || it.name.ends_with(".mariadb.Source"));
        let mut columns = Vec::from_iter(envelope.into_columns()?.into_iter().map(Self::new));
        // MySQL's may be negative, or longer than a day.
        columns
            .iter_mut()
            .filter(|it| is_mysql && it.ty == ColumnType::Time)
            .for_each(|time| time.ty = ColumnType::Interval);
        Ok(columns)
    }

    fn new(schema: ConnectSchema) -> Self {
        let (spelling, ty) = SentSpelling::declared(&schema);
        let mut text = Vec::new();
        let default = match schema.default {
            None if schema.optional == Some(false) => ToldDefault::Unusable,
            None => ToldDefault::Null,
            Some(json) => {
                let text =
                    spelling.write_default(json.get(), &mut text).ok().and_then(|()| String::from_utf8(text).ok());
                text.filter(|text| !stands_for_function(ty, text)).map_or(ToldDefault::Unusable, ToldDefault::Text)
            }
        };
        Self { name: schema.field, spelling, ty, default }
    }
}

/// Those of the declared columns that the table has.
pub(super) fn sent_columns(table: &OriginTable, declared: &[DeclaredColumn]) -> Arc<[SentColumn]> {
    let places = HashMap::<_, _>::from_iter(table.columns.iter().map(|column| &column.name).zip(0..));
    let sent = |it: &DeclaredColumn| {
        Some(SentColumn { place: *places.get(&it.name)?, ty: Some(it.ty), is_in_millis: it.spelling.is_in_millis() })
    };
    declared.iter().filter_map(sent).collect()
}

/// Debezium gives a default such as `now()` as the zero of its type.
fn stands_for_function(ty: ColumnType, default: &str) -> bool {
    match ty {
        ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz => {
            default.strip_prefix("1970-01-01").is_some_and(|time| time.bytes().all(|byte| b" T0:.Z".contains(&byte)))
        }
        ColumnType::Uuid => default.bytes().all(|byte| b"0-".contains(&byte)),
        ColumnType::Text => ["CURRENT_USER", "SESSION_USER", "CURRENT_ROLE", "CURRENT_SCHEMA"].contains(&default),
        _ => false,
    }
}

pub(super) fn add_column(
    table: &mut OriginTable,
    name: &str,
    held_as: ColumnType,
    key_place: Option<usize>,
    second_digits: Option<u8>,
) {
    table.columns.push(OriginColumn {
        number: (table.columns.len() + 1) as i16,
        name: name.to_owned(),
        type_oid: 0,
        type_modifier: second_digits.map_or(-1, i32::from),
        held_as,
        key_place: key_place.map(|place| place as u16),
    });
}

pub(super) fn add_first_columns(table: &mut OriginTable, columns: &[DeclaredColumn], key: &[&str]) {
    for column in columns {
        let key_place = key.iter().position(|name| *name == column.name);
        add_column(
            table,
            &column.name,
            if key_place.is_some() { in_key(column.ty) } else { column.ty },
            key_place,
            None,
        );
    }
    note_types(table, columns);
}

/// Kafka keeps the order only of records with the same key, so the table's must be that.
pub(super) fn check_key<'a>(table: &OriginTable, key: impl Iterator<Item = &'a str> + Clone) -> Result<()> {
    let own = table.columns.iter().filter(|column| column.key_place.is_some()).map(|column| &*column.name);
    if own.clone().count() == key.clone().count() && own.clone().all(|name| key.clone().any(|other| other == name)) {
        return Ok(());
    }
    Err(cannot_follow(format!(
        "the record's key is ({}), but the primary key of table \"{}\" is ({})",
        Vec::from_iter(key).join(", "),
        table.name,
        Vec::from_iter(own).join(", ")
    )))
}

/// Commits a change to what is known of a table, and these events with it.
pub(super) async fn redescribe<const N: usize>(
    run: &mut SourceRun,
    place: usize,
    change: impl FnOnce(&mut OriginTable),
    events: [SourceEvent; N],
) -> Result<()> {
    let mut origin = OriginTable::clone(&run.source.tables[place].origin);
    change(&mut origin);
    let mut transaction = run.begin().await?;
    run.add_event(&mut transaction, SourceEvent::Described(vec![(place, Arc::new(origin))])).await?;
    for event in events {
        run.add_event(&mut transaction, event).await?;
    }
    run.commit_ddl(transaction, run.position).await
}

/// Notes the columns whose types hold the declared ones.
pub(super) fn note_types(table: &mut OriginTable, declared: &[DeclaredColumn]) {
    table.topic.columns.resize_with(table.columns.len(), TopicColumn::default);
    for (column, history) in table.columns.iter().zip(&mut table.topic.columns) {
        history.follows_type |= declared.iter().any(|it| it.name == column.name && it.ty.widens_to(column.held_as));
    }
}

/// The table as it must be to take a record with these columns, if it is not so already.
///
/// A new column's older rows get the default that Debezium tells. Nothing reads that unless an operator confirms it.
pub(super) fn grown(known: &OriginTable, declared: &[DeclaredColumn], is_shard: bool) -> Result<Option<FoundTable>> {
    let mut table = known.clone();
    let mut backfills = vec![None; known.columns.len()];
    for new in declared.iter().filter(|it| known.columns.iter().all(|column| column.name != it.name)) {
        backfills.push(match &new.default {
            // A shard's would reach the others' rows.
            ToldDefault::Text(text) if !is_shard => Some(text.clone()),
            _ => None,
        });
        add_column(&mut table, &new.name, new.ty, None, None);
    }
    note_types(&mut table, declared);
    for (column, history) in table.columns.iter_mut().zip(&table.topic.columns) {
        let Some(&DeclaredColumn { ty, .. }) = declared.iter().find(|it| it.name == column.name) else { continue };
        if history.follows_type || !converts(ty, column.held_as) {
            let held = column.held_as;
            column.held_as = holder(held, ty).ok_or_else(|| misfit(known, &column.name, held, ty))?;
        }
    }
    Ok((table != *known).then(|| FoundTable { table, backfills, ..FoundTable::default() }))
}

pub(super) fn misfit(table: &OriginTable, column: &str, held: ColumnType, sent: ColumnType) -> silt_core::Error {
    cannot_follow(format!(
        "{}.{column} is {held}, and cannot hold the record's {sent}: take the table out by ALTER SOURCE with DROP TABLE, make it anew \
         with a type that holds both, and ADD it again",
        table.name
    ))
}

/// Whether a user who has chosen a column's type can have meant it for such values.
fn converts(sent: ColumnType, chosen: ColumnType) -> bool {
    use ColumnType::*;
    match (chosen, sent) {
        (Array(_), Array(_)) => converts(sent.item(), chosen.item()),
        (_, Text) | (Boolean, SmallInt) | (Time, Interval) => true,
        (Numeric { .. }, _) => sent.class() == Class::Float,
        _ => false,
    }
}

fn is_number(ty: ColumnType) -> bool {
    matches!(ty, ColumnType::Real | ColumnType::Double) || ty.widens_to(ColumnType::AnyNumeric)
}

/// A type that holds the values of both, or else refuses them, and changes none.
fn holder(held: ColumnType, sent: ColumnType) -> Option<ColumnType> {
    use ColumnType::*;
    match (held, sent) {
        (Array(_), Array(_)) => holder(held.item(), sent.item()).map(ColumnType::array),
        _ if sent.widens_to(held) => Some(held),
        (Text | Varchar { .. } | Char { .. }, _) | (Jsonb, Json) | (Interval, Time) => Some(held),
        (Timestamp | TimestampTz, Date | Timestamp) => Some(held),
        (_, Text) | (Date, Timestamp) | (Time, Interval) => Some(sent),
        _ if held.widens_to(sent) => Some(sent),
        _ => (is_number(held) && is_number(sent)).then_some(AnyNumeric),
    }
}
