//! The columns of a topic's table, and how they grow.
//!
//! A copy reads records from before and after each `ALTER TABLE`. The table therefore has every column that any record has had, by name,
//! in a type that holds the values of them all.

use std::cmp::Ordering;
use std::collections::HashMap;
use std::sync::Arc;

use silt_core::catalog::{ChangeVersion, OriginColumn, OriginTable, TopicColumn};
use silt_core::{Class, ColumnType, Result};
use silt_log::ddl::SourceEvent;

use super::batches::KafkaRecord;
use super::json::{ConnectSchema, unwrapped};
use super::stamp::{compare_at_best, is_postgres};
use super::values::{SentSpelling, cast_text, is_respelled};
use crate::postgres::describe::{FoundTable, in_key};
use crate::run::{SourceRun, cannot_follow};

pub(super) const KEY_REMEDY: &str = "give the database's table a primary key, or set Debezium's message.key.columns";

pub(super) struct DeclaredColumn {
    pub name: String,
    pub spelling: SentSpelling,
    pub ty: ColumnType,
    default: Option<String>,
    is_required: bool,
    /// Whether the record at hand leaves out its large value, as it cannot for a column that has just been added.
    pub is_unchanged: bool,
}

/// The record that Debezium sent last before one with new columns. It has no columns if Kafka no longer has it.
#[derive(Default)]
pub(super) struct Forerunner {
    pub columns: Vec<DeclaredColumn>,
    /// If so, Debezium's own list of columns has not changed between the two.
    pub is_of_same_task_run: bool,
    /// If so, nothing would warn of a default that may be wrong.
    pub is_topic_shared: bool,
    /// The places in the table of the columns that changes had until then, in order. It is empty if that is not known.
    pub present: Vec<usize>,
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
        let default = schema.default.and_then(|json| spelling.write_default(json.get(), &mut text).ok());
        let default = default.and_then(|()| String::from_utf8(text).ok()).filter(|text| !stands_for_function(ty, text));
        Self {
            name: schema.field,
            spelling,
            ty,
            default,
            is_required: schema.optional == Some(false),
            is_unchanged: false,
        }
    }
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

/// What is known of each column, with what a release before data version 17 has noted.
pub(super) fn histories(table: &OriginTable) -> Vec<TopicColumn> {
    let mut histories = table.topic.columns.clone();
    histories.resize_with(table.columns.len(), TopicColumn::default);
    for old in &table.topic.backfills {
        let micros = old.added_by_micros.unwrap_or(i64::MAX).max(0) as u64;
        let history = &mut histories[old.column];
        history.added_by =
            Some(ChangeVersion { changed_at_micros: micros, sent_at_micros: micros, ..ChangeVersion::default() });
        history.backfill = Some(old.text.clone());
        history.has_older_rows = true;
    }
    histories
}

/// Notes the columns whose types hold the declared ones.
pub(super) fn note_types(table: &mut OriginTable, declared: &[DeclaredColumn]) {
    table.topic.columns = histories(table);
    table.topic.backfills.clear();
    for (column, history) in table.columns.iter().zip(&mut table.topic.columns) {
        history.follows_type |= declared.iter().any(|it| it.name == column.name && it.ty.widens_to(column.held_as));
    }
}

/// A copy finds out for itself which rows are older than a column, unless it knows their value.
pub(super) fn begin_copy(table: &mut OriginTable) {
    note_types(table, &[]);
    for history in table.topic.columns.iter_mut().filter(|it| !it.has_older_rows || it.backfill.is_none()) {
        *history = TopicColumn {
            follows_type: history.follows_type,
            renamed_from: history.renamed_from,
            ..TopicColumn::default()
        };
    }
    // A release before data version 17 noted no position, and gave a renamed column its default. So the copy must look again.
    for history in table.topic.columns.iter_mut().filter(|it| it.added_by.is_some_and(|first| first.log == 0)) {
        history.added_by = None;
        history.has_older_rows = false;
    }
    // Each is there again from the first record that has it.
    table.topic.columns.iter_mut().for_each(|history| history.is_gone = history.added_by.is_some());
}

/// How a column has come to stand in the place of another.
#[derive(Clone, Copy, PartialEq)]
enum Succession {
    Renamed,
    /// It has a default of its own, which a rename does not give.
    Replaced,
    Unknown,
}

/// The column that has vanished from where this one appears.
fn predecessor(
    table: &OriginTable,
    declared: &[DeclaredColumn],
    at: usize,
    version: &ChangeVersion,
    forerunner: Option<&Forerunner>,
) -> Option<(usize, Succession)> {
    // A release before data version 17 did not note which columns the records had.
    let mut live = Vec::from_iter(table.columns.iter().zip(&table.topic.columns).enumerate());
    let has_returned = |column| forerunner.is_some_and(|it| it.present.binary_search(&column).is_ok());
    live.retain(|&(column, (_, history))| {
        (!history.is_gone || has_returned(column)) && (history.added_by.is_some() || !history.has_older_rows)
    });
    // A column that has been renamed is last in the table, so a record tells the order better.
    if let Some(Forerunner { columns: former, .. }) = forerunner
        && !former.is_empty()
        && former.iter().all(|it| it.name != declared[at].name)
    {
        let places = HashMap::<_, _>::from_iter(former.iter().map(|it| &it.name).zip(0..));
        live.retain(|(_, (column, _))| places.contains_key(&column.name));
        live.sort_by_key(|(_, (column, _))| places[&column.name]);
    }
    let place_of = |sent: &DeclaredColumn| live.iter().position(|(_, (column, _))| column.name == sent.name);
    let after_neighbor = (0..at).rev().find_map(|earlier| Some(place_of(&declared[earlier])? + at - earlier));
    let new = &declared[at];
    let is_alike = |held: ColumnType| new.ty.widens_to(held) || held.widens_to(new.ty);
    // A migration may well convert these as it renames them.
    let is_akin = |held: ColumnType| [is_number, is_instant].iter().any(|is_kind| is_kind(held) && is_kind(new.ty));
    let from_there = live.iter().skip(after_neighbor.unwrap_or(at)).map(|&(old, (column, _))| (old, column));
    let vanished = from_there.take_while(|(_, column)| declared.iter().all(|it| it.name != column.name));
    let (dropped_before, (old, column)) =
        vanished.enumerate().find(|(_, (_, column))| is_alike(column.held_as) || is_akin(column.held_as))?;
    let is_in_its_place = dropped_before == 0 && is_alike(column.held_as);
    // PostgreSQL adds columns only at the end.
    let next = declared.iter().enumerate().skip(at).find_map(|(later, sent)| Some((later, place_of(sent)?)));
    let is_amid_others = next.is_some_and(|(later, place)| place + at == after_neighbor.unwrap_or(at) + later);
    let was_there = is_postgres(version) && (is_amid_others || (new.is_unchanged && live.len() == declared.len()));
    let former = forerunner.and_then(|it| it.columns.iter().find(|former| former.name == column.name));
    let succession = match former {
        Some(_) if was_there && is_in_its_place && forerunner.is_some_and(|it| it.is_of_same_task_run) => {
            Succession::Renamed
        }
        _ if forerunner.is_some_and(|it| it.is_topic_shared) => Succession::Unknown,
        Some(former) if !was_there && new.default.is_some() && new.default != former.default => Succession::Replaced,
        _ => Succession::Unknown,
    };
    Some((old, succession))
}

/// Of the declared columns, the place of the last one that the table's records had already.
fn last_live(table: &OriginTable, declared: &[DeclaredColumn]) -> Option<usize> {
    declared.iter().rposition(|sent| {
        let mut columns = table.columns.iter().zip(&table.topic.columns);
        columns.any(|(column, history)| history.added_by.is_some() && !history.is_gone && column.name == sent.name)
    })
}

/// The table as it must be to take a record with these columns, if it is not so already.
pub(super) fn grown(
    known: &OriginTable,
    declared: &[DeclaredColumn],
    is_shard: bool,
    version: &ChangeVersion,
    forerunner: Option<&Forerunner>,
) -> Result<Option<FoundTable>> {
    let mut table = known.clone();
    let mut backfills = vec![None; known.columns.len()];
    for new in declared.iter().filter(|it| known.columns.iter().all(|column| column.name != it.name)) {
        // A shard's would reach the others' rows.
        backfills.push(new.default.clone().filter(|_| !is_shard));
        add_column(&mut table, &new.name, new.ty, None, None);
    }
    note_types(&mut table, declared);
    table.topic.columns[known.columns.len()..].iter_mut().for_each(|history| history.has_older_rows = true);
    let before = table.clone();
    let last_live = last_live(&before, declared);
    for (at, (column, history)) in table.columns.iter_mut().zip(&mut table.topic.columns).enumerate() {
        let sent_at = declared.iter().position(|it| it.name == column.name);
        let sent = sent_at.map(|at| &declared[at]);
        match (history.added_by, sent) {
            (None, None) => history.has_older_rows = true,
            (None, Some(sent)) => {
                history.added_by = Some(*version);
                let known_backfill = history.backfill.take();
                let replaced = sent_at
                    .filter(|_| history.has_older_rows)
                    .and_then(|at| predecessor(&before, declared, at, version, forerunner));
                let replaced = replaced.or(history.renamed_from.map(|old| (old, Succession::Unknown)));
                history.renamed_from = replaced.map(|(old, _)| old);
                if let Some((_, succession @ (Succession::Renamed | Succession::Unknown))) = replaced {
                    history.needs_fill = succession == Succession::Renamed;
                    history.may_lack_values = !history.needs_fill;
                    backfills[at] = None;
                } else if is_postgres(version) && sent_at < last_live {
                    // It was there before Debezium began to send it, so its default says nothing of older rows.
                    history.renamed_from = None;
                    backfills[at] = None;
                } else {
                    history.backfill = known_backfill.or_else(|| sent.default.clone());
                    history.needs_fill = history.has_older_rows && history.backfill != backfills[at];
                    history.may_lack_values = history.has_older_rows && sent.is_required && history.backfill.is_none();
                }
            }
            (Some(first), Some(_)) if first == *version => history.is_gone = false,
            (Some(first), _) if compare_at_best(version, &first) == Ordering::Greater => {
                history.is_gone |= sent.is_none();
                history.may_lack_values &= sent.is_some_and(|it| it.is_required || history.renamed_from.is_some());
            }
            _ => {}
        }
        let Some(&DeclaredColumn { ty, .. }) = sent else { continue };
        if history.follows_type || !converts(ty, column.held_as) {
            let held = column.held_as;
            column.held_as = holder(held, ty).ok_or_else(|| misfit(known, &column.name, held, ty))?;
            if let Some(backfill) = history.backfill.as_mut().filter(|_| is_respelled(held, column.held_as)) {
                *backfill = cast_text(backfill, held, column.held_as)?;
            }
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

fn is_instant(ty: ColumnType) -> bool {
    matches!(ty, ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz)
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

#[cfg(test)]
mod tests {
    use silt_core::catalog::TopicBackfill;

    use super::*;

    /// As `1cfe6aed` leaves it, if the columns from `first_added` on were added with a default.
    fn released(names: &str, first_added: usize) -> OriginTable {
        let mut table = OriginTable::default();
        names.split(' ').for_each(|name| add_column(&mut table, name, ColumnType::Int, None, None));
        let backfill = |column| TopicBackfill { column, text: "7".into(), added_by_micros: Some(5) };
        table.topic.backfills = (first_added..table.columns.len()).map(backfill).collect();
        table
    }

    fn declared(names: &str) -> Vec<DeclaredColumn> {
        let schema = |name| ConnectSchema::read(&format!(r#"{{"type": "int32", "field": "{name}", "default": 7}}"#));
        names.split_whitespace().map(|name| DeclaredColumn::new(schema(name).unwrap().unwrap())).collect()
    }

    fn after(table: &OriginTable, former: &str, sent: &str) -> OriginTable {
        let forerunner = Forerunner { columns: declared(former), is_of_same_task_run: true, ..Forerunner::default() };
        let version = ChangeVersion { log: 1, changed_at_micros: 9, ..ChangeVersion::default() };
        grown(table, &declared(sent), false, &version, Some(&forerunner)).unwrap().unwrap().table
    }

    #[test]
    fn an_upgrade_takes_no_old_column_for_a_renamed_one() {
        for former in ["id n e", ""] {
            let columns = after(&released("id n c d e", 2), former, "id n e").topic.columns;
            assert!(columns.iter().all(|it| it.renamed_from.is_none() && !it.needs_fill && !it.may_lack_values));
        }
    }

    #[test]
    fn a_rename_in_the_first_record_after_an_upgrade_is_seen() {
        for (former, is_proved) in [("id n z", true), ("", false)] {
            let new = &after(&released("id n z", 3), former, "id m z").topic.columns[3];
            assert_eq!((new.renamed_from, new.needs_fill, new.may_lack_values), (Some(1), is_proved, !is_proved));
        }
    }

    #[test]
    fn a_copy_finds_a_rename_that_the_release_missed() {
        let mut table = released("id n z m", 3);
        begin_copy(&mut table);
        let new = &after(&after(&table, "", "id n z"), "id n z", "id m z").topic.columns[3];
        assert_eq!((new.renamed_from, new.needs_fill, &new.backfill), (Some(1), true, &None));
    }

    #[test]
    fn a_column_is_renamed_twice() {
        let table = after(&after(&released("id a z", 3), "", "id a z"), "id a z", "id b z");
        let new = &after(&table, "id b z", "id c z").topic.columns[4];
        assert_eq!((new.renamed_from, new.needs_fill), (Some(3), true));
    }
}
