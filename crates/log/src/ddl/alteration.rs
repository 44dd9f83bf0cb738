//! The changes that can be made to a table's schema, and the rules that every schema must meet.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use silt_core::catalog::Table;
use silt_core::error::SqlState;
use silt_core::{
    Class, Column, ColumnDefault, ColumnId, ColumnType, Constraint, ConstraintKind, Error, RelationName, Result,
    Schema, Sequence, TableId, Ttl, Value,
};

use super::marks::{MarksChange, own_column};
use super::{bad_definition, is_of};

/// A job that sorts a file again copies such a value for each row of a block, and reserves no memory for that.
const MAX_SORTED_BACKFILL_BYTES: usize = 256;

const MAX_COLUMNS: usize = 1600;
const MAX_CHECKS: usize = 1600;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Alteration {
    /// The log gives the column its id. One that is not nullable needs a `backfill`.
    AddColumn {
        column: Column,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
    },
    RenameColumn {
        name: String,
        to: String,
    },
    WidenColumn {
        name: String,
        to: ColumnType,
    },
    SetDefault {
        name: String,
        default: ColumnDefault,
    },
    DropNotNull {
        name: String,
    },
    /// Only older log entries have this, and it is refused if a view uses the table. See [`NamingDdl::Rename`].
    RenameTable {
        to: RelationName,
    },
    /// The sender has found no null in the column with these ids, and has the whole table in its read set.
    SetNotNull {
        name: String,
        table: TableId,
        column: ColumnId,
    },
    /// Empties the table with this id, and makes these columns its key, or gives it a hidden key if there are none. The
    /// sender writes the rows again under their new keys, and has the whole table in its read set.
    SetKey {
        table: TableId,
        columns: Vec<String>,
    },
    AddConstraint(Constraint),
    DropConstraint {
        name: String,
    },
    /// It may not lower them, since the stored values would have to be rounded.
    SetSecondDigits {
        name: String,
        digits: Option<u8>,
    },
    /// Sets [`Schema::migrated_in`].
    MarkMigrated,
    /// Gives a column a type that it need not widen to. It must follow a `SetKey`, which has emptied the table, and the sender
    /// converts the rows and the default. Since data version 13.
    RetypeColumn {
        name: String,
        to: ColumnType,
    },
    /// Sets [`Column::written_default`], which each `SetDefault` clears. Since data version 17.
    SpellDefault {
        name: String,
        sql: String,
    },
    /// Sets [`Column::sequence_name`]. Since data version 17.
    NameSequence {
        name: String,
        to: Option<String>,
    },
    /// Sets [`Schema::added_in`]. Since data version 18.
    MarkAddition,
    /// Sets [`Schema::moved_in`]. Since data version 18.
    MarkRemoval,
    /// Since data version 18.
    Marks(MarksChange),
    /// Sets [`Schema::order_by`], to the key if there are no columns. Since data version 18.
    SetOrder(Vec<ColumnId>),
    /// Since data version 18.
    SetTtl(Option<Ttl>),
}

/// `is_meant` says whether an id that the sender gave names the table that is being altered.
pub(super) fn alter_column(
    altered: &Table,
    is_meant: impl Fn(TableId) -> bool,
    schema: &mut Schema,
    alteration: &Alteration,
) -> Result<()> {
    let table = &altered.name;
    let find = |schema: &Schema, name: &str| {
        own_column(table, schema, name).map(|column| schema.index_of(column.id).expect("it is the schema's own"))
    };
    match alteration {
        Alteration::AddColumn { column, if_not_exists: true } if find(schema, &column.name).is_ok() => {}
        Alteration::DropColumn { name, if_exists: true } if find(schema, name).is_err() => {}
        Alteration::AddColumn { column, .. } => {
            if !column.nullable && column.backfill == Value::Null {
                let message = format!("{table}.{}: a new NOT NULL column needs a default", column.name);
                return Err(Error::invalid(SqlState::NOT_NULL_VIOLATION, message));
            }
            let end = schema.visible_columns().len();
            schema.columns.insert(end, Column { id: schema.next_column, ..column.clone() });
            schema.next_column = schema.next_column.next();
        }
        Alteration::DropColumn { name, .. } => {
            if !schema.remove_column(schema.columns[find(schema, name)?].id) {
                return Err(Error::unsupported(format!("{table}.{name}: a key or version column cannot be dropped")));
            }
        }
        Alteration::RenameColumn { name, to } => {
            let index = find(schema, name)?;
            schema.columns[index].name.clone_from(to);
        }
        Alteration::WidenColumn { name, to } => {
            let index = find(schema, name)?;
            let column = &mut schema.columns[index];
            let to = *to;
            let from = column.ty;
            let compared = schema.key.contains(&column.id) || schema.version_column == Some(column.id);
            if !is_sound(to) || !from.widens_to(to) || (compared && !from.is_held_like(to)) {
                return Err(Error::unsupported(format!("{table}.{name} cannot be widened from {from} to {to}")));
            }
            column.widen_to(to);
        }
        Alteration::RetypeColumn { name, to } => {
            let index = find(schema, name)?;
            let column = &mut schema.columns[index];
            // The table has been emptied, so no row reads the backfill.
            if [column.ty.item(), to.item()].contains(&ColumnType::AnyNumeric) {
                column.backfill = Value::Null;
            }
            column.ty = *to;
        }
        Alteration::SetDefault { name, default } => {
            let index = find(schema, name)?;
            let column = &mut schema.columns[index];
            column.former_counter = column.counter().map(|pointer| pointer.id).or(column.former_counter);
            column.default = default.clone();
            column.written_default = None;
        }
        Alteration::SpellDefault { name, sql } => {
            let index = find(schema, name)?;
            schema.columns[index].written_default = Some(sql.clone());
        }
        Alteration::NameSequence { name, to } => {
            let index = find(schema, name)?;
            schema.columns[index].sequence_name.clone_from(to);
        }
        Alteration::DropNotNull { name } => {
            let index = find(schema, name)?;
            schema.columns[index].nullable = true;
        }
        Alteration::SetNotNull { name, table: searched, column } => {
            let index = find(schema, name)?;
            if schema.columns[index].id != *column || !is_meant(*searched) {
                return Err(Error::retry(format!("{table} was altered meanwhile; nothing was written")));
            }
            schema.columns[index].nullable = false;
        }
        Alteration::SetKey { table: rewritten, columns } => {
            if !is_meant(*rewritten) {
                return Err(Error::retry(format!("{table} was altered meanwhile; nothing was written")));
            }
            let key = columns.iter().map(|name| Ok(schema.columns[find(schema, name)?].id)).collect::<Result<_>>()?;
            set_key(schema, key)?;
        }
        Alteration::AddConstraint(constraint) => {
            // The old one may have gone with its column, which nothing here would know.
            schema.constraints.retain(|old| old != constraint || old.kind.is_enforced());
            schema.constraints.push(constraint.clone());
        }
        Alteration::DropConstraint { name } => schema.constraints.retain(|constraint| constraint.name != *name),
        Alteration::SetSecondDigits { name, digits } => {
            let index = find(schema, name)?;
            if digits.unwrap_or(6) < schema.columns[index].second_digits.unwrap_or(6) {
                return Err(Error::unsupported(format!("{table}.{name} cannot be given fewer places of a second")));
            }
            schema.columns[index].second_digits = *digits;
        }
        Alteration::MarkMigrated => schema.migrated_in = Some(schema.version),
        Alteration::MarkAddition => schema.added_in = Some(schema.version),
        Alteration::MarkRemoval => schema.moved_in = altered.schema.added_in,
        Alteration::Marks(change) => change.apply(table, schema)?,
        Alteration::SetOrder(columns) => {
            let order_by = if columns.is_empty() { &schema.key } else { columns }.clone();
            let backfills =
                order_by.iter().filter_map(|&id| schema.column(id)).map(|column| column.backfill.as_datum());
            if backfills.map(|value| value.length_bytes()).sum::<usize>() > MAX_SORTED_BACKFILL_BYTES {
                let message = format!(
                    "{table}: the defaults that the columns of order_by were added with may have at most {MAX_SORTED_BACKFILL_BYTES} bytes"
                );
                return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
            }
            schema.is_reordered |= order_by != schema.order_by;
            schema.order_by = order_by;
        }
        Alteration::SetTtl(ttl) => schema.ttl.clone_from(ttl),
        Alteration::RenameTable { .. } => {}
    }
    Ok(())
}

fn set_key(schema: &mut Schema, key: Vec<ColumnId>) -> Result<()> {
    if schema.version_column.is_some() {
        return Err(Error::unsupported(
            "a table with a version_column cannot be rewritten, as it would forget its deletes",
        ));
    }
    if key != schema.key {
        if let Some(unique) = schema.constraints.iter().find(|it| it.kind == ConstraintKind::Unique) {
            let message = format!("cannot drop the primary key, because constraint \"{}\" depends on it", unique.name);
            return Err(Error::invalid(SqlState::DEPENDENT_OBJECTS, message));
        }
        schema.constraints.retain(|constraint| constraint.kind != ConstraintKind::PrimaryKey);
    }
    if schema.order_by == schema.key {
        schema.order_by.clone_from(&key);
    }
    schema.remove_marks();
    schema.columns.truncate(schema.visible_columns().len());
    schema.columns.iter_mut().for_each(|column| column.nullable &= !key.contains(&column.id));
    schema.key = key;
    if schema.key.is_empty() {
        schema.add_hidden_key();
    }
    Ok(())
}

/// Everything that the layers below take for granted about a schema.
pub(super) fn check_schema(table: &RelationName, schema: &Schema) -> Result<()> {
    if !schema.has_room_for_marks() {
        return Err(bad_definition(format!("{table} has too few columns for its marks")));
    }
    if schema.visible_columns().len() + schema.unshown_columns().len() > MAX_COLUMNS {
        let message = format!("{table}: a table can have at most {MAX_COLUMNS} columns");
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
    }
    let mut names = BTreeSet::new();
    let mut ids = BTreeSet::new();
    for column in &schema.columns {
        let name = &column.name;
        if !names.insert(name) {
            let message = format!("column \"{name}\" of relation \"{table}\" already exists");
            return Err(Error::invalid(SqlState::DUPLICATE_COLUMN, message));
        }
        let default = if let ColumnDefault::Constant(value) = &column.default { value } else { &Value::Null };
        let fits = is_sound(column.ty) && is_of(default, column.ty) && is_of(&column.backfill, column.ty);
        if !fits || !ids.insert(column.id) || column.id >= schema.next_column {
            return Err(bad_definition(format!("{table}.{name} has a bad type, default or id")));
        }
        if column.old_sequence().is_some_and(|sequence| !sequence.suits(column.ty))
            || column.counter().is_some() && Sequence::limits_of(column.ty).is_none()
        {
            return Err(bad_definition(format!("{table}.{name}: its sequence does not suit its type")));
        }
        if !column.ty.compares_as_stored() && schema.key.iter().chain(&schema.order_by).any(|&id| id == column.id) {
            return Err(Error::unsupported(format!(
                "{table}.{name}: an interval or an array cannot be in a key or in order_by"
            )));
        }
        if column.nullable && (schema.key.contains(&column.id) || schema.version_column == Some(column.id)) {
            return Err(bad_definition(format!("{table}.{name}: a key or version column cannot be nullable")));
        }
    }
    let mut constraint_names = BTreeSet::new();
    if let Some(Constraint { name, .. }) = schema.constraints.iter().find(|it| !constraint_names.insert(&it.name)) {
        let message = format!("constraint \"{name}\" for relation \"{table}\" already exists");
        return Err(Error::invalid(SqlState::DUPLICATE_OBJECT, message));
    }
    if schema.has_hidden_key() && schema.constraints.iter().any(|it| it.kind.needs_key()) {
        return Err(bad_definition(format!("{table} has no primary key, so nothing in it can be unique")));
    }
    if schema.checks().count() > MAX_CHECKS {
        let message = format!("{table}: a table can have at most {MAX_CHECKS} CHECK constraints");
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
    }
    if !schema.checks().flat_map(|(_, check)| check.columns()).all(|id| ids.contains(&id)) {
        return Err(bad_definition(format!("{table}: a CHECK names a column that the table lacks")));
    }
    if schema.key.is_empty() || !schema.key.iter().chain(&schema.order_by).all(|id| ids.contains(id)) {
        return Err(bad_definition(format!("{table} needs a primary key and an order made of its own columns")));
    }
    let is_time =
        |column: &Column| matches!(column.ty, ColumnType::Date | ColumnType::Timestamp | ColumnType::TimestampTz);
    if schema.ttl.as_ref().is_some_and(|ttl| !schema.column(ttl.column).is_some_and(is_time)) {
        return Err(bad_definition(format!("{table} has a ttl, so it needs its ttl_column, as a date or a timestamp")));
    }
    if schema.version_column.is_some_and(|id| schema.column(id).is_none_or(|column| column.ty.class() != Class::Int)) {
        return Err(bad_definition(format!("{table}: the version column must be an integer, a date or a timestamp")));
    }
    Ok(())
}

fn is_sound(ty: ColumnType) -> bool {
    !matches!(ty.item(), ColumnType::Numeric { precision, scale } if !(1..=38).contains(&precision) || scale > precision)
}
