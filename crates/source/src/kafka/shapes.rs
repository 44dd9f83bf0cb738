//! The columns of a topic's table, and how they grow.
//!
//! Partitions are not in step, so records from before an `ALTER TABLE` may come after those from behind it. The table therefore has every
//! column that any record has had, by name, in the widest of their types.

use silt_core::catalog::{OriginColumn, OriginTable, SourceOptions, TopicBackfill};
use silt_core::{Class, ColumnType, Result};

use super::exactness::{LossyConversion, inexact};
use super::json::ConnectSchema;
use super::values::SentSpelling;
use crate::postgres::describe::{FoundTable, in_key};
use crate::run::cannot_follow;

pub(super) struct DeclaredColumn {
    pub name: String,
    pub spelling: SentSpelling,
    ty: ColumnType,
    pub conversion: Option<LossyConversion>,
    is_required: bool,
    has_default: bool,
    /// Absent too if it is a function.
    default: Option<String>,
}

impl DeclaredColumn {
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
        let conversion = LossyConversion::behind(&schema, ty);
        let is_required = schema.optional == Some(false);
        let has_default = schema.default.is_some();
        let default = schema.default.and_then(|json| spelling.write(json.get(), &mut text).ok());
        let default = default.and_then(|()| String::from_utf8(text).ok()).filter(|text| !stands_for_function(ty, text));
        Self { name: schema.field, spelling, ty, conversion, is_required, has_default, default }
    }

    pub fn is_nullable_with_default(&self) -> bool {
        self.has_default && !self.is_required
    }
}

/// Debezium gives a default such as `now()` as the zero of its type.
fn stands_for_function(ty: ColumnType, default: &str) -> bool {
    match ty {
        ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz => default.starts_with("1970-01-01"),
        ColumnType::Uuid => default.bytes().all(|byte| b"0-".contains(&byte)),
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

/// The table as it must be to hold such rows, if it is not so already. A shard's defaults are left out, since they would reach the
/// others' rows.
pub(super) fn grown(
    known: &OriginTable,
    columns: &[DeclaredColumn],
    options: &SourceOptions,
    now_micros: Option<i64>,
) -> Result<Option<FoundTable>> {
    let mut table = known.clone();
    let mut backfills = vec![None; known.columns.len()];
    let is_shard = options.shard_column.is_some();
    for (at, DeclaredColumn { name, ty, default, .. }) in columns.iter().enumerate() {
        if let Some(column) = table.columns.iter_mut().find(|column| column.name == *name) {
            let misfit = || {
                cannot_follow(format!("{}.{name} is {}, and cannot hold the record's {ty}", known.name, column.held_as))
            };
            column.held_as = holder(column.held_as, *ty).ok_or_else(misfit)?;
            continue;
        }
        if let Some(why) = why_old_rows_lack(known, columns, at, is_shard).filter(|_| !options.allows_inexact_values) {
            return Err(inexact(&format!(
                "{}.{name} is new and {why}, so no record tells its value in the older rows. Use the source's DROP TABLE, add the \
                 column by ALTER TABLE, use ADD TABLE, and have Debezium make a new snapshot",
                known.name
            )));
        }
        let default = default.clone().filter(|_| !is_shard);
        let backfill = |text| TopicBackfill { column: backfills.len(), text, added_by_micros: now_micros };
        table.topic.backfills.extend(default.clone().map(backfill));
        backfills.push(default);
        add_column(&mut table, name, *ty, None, None);
    }
    Ok((table != *known).then(|| FoundTable { table, backfills, ..FoundTable::default() }))
}

/// Why the rows that the table has would not get the database's values in the new column `columns[at]`, if they would not.
fn why_old_rows_lack(known: &OriginTable, columns: &[DeclaredColumn], at: usize, is_shard: bool) -> Option<String> {
    let place_of = |column: &DeclaredColumn| known.columns.iter().position(|known| known.name == column.name);
    let place = columns[..at].iter().rev().find_map(place_of).map_or(0, |before| before + 1);
    let displaced = known.columns.get(place).filter(|old| columns.iter().all(|column| column.name != old.name));
    match &columns[at] {
        _ if let Some(old) = displaced => Some(format!("may be \"{}\" renamed", old.name)),
        DeclaredColumn { has_default: true, default: None, .. } => Some("has a function as its default".into()),
        DeclaredColumn { has_default: true, .. } => is_shard.then(|| "has a default that is only this shard's".into()),
        DeclaredColumn { is_required, .. } => is_required.then(|| "is NOT NULL with no default".into()),
    }
}

/// The type that a column needs in order to take values of another as well. A user may have chosen it, so it is kept where it can be.
fn holder(held: ColumnType, sent: ColumnType) -> Option<ColumnType> {
    use ColumnType::*;
    match (held, sent) {
        (Array(_), Array(_)) => {
            holder(held.item(), sent.item()).map(ColumnType::array).filter(|it| held.widens_to(*it))
        }
        _ if sent.widens_to(held) => Some(held),
        (Text | Varchar { .. } | Char { .. }, _) | (_, Text) | (Jsonb, Json) | (Boolean, SmallInt) => Some(held),
        (Timestamp | TimestampTz, Date | Timestamp) | (Time | Interval, Time | Interval) => Some(held),
        (Numeric { .. } | AnyNumeric, _) if matches!(sent.class(), Class::Float) => Some(held),
        _ if held.widens_to(sent) => Some(sent),
        _ => Some(AnyNumeric).filter(|&any| held.widens_to(any) && sent.widens_to(any)),
    }
}
