//! Changes that were written under one schema, read under a later one. Columns are matched by id.
//!
//! A partial update says which columns it sets with a bitmap, `named`, that has one bit for each column of its schema.

use silt_core::catalog::Table;
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::{Column, ColumnDefault, ColumnType, Datum, Error, Result, Schema, Value, row};

/// A column's value in a row of an older schema, by the rule that stored parts are read by.
pub fn value_in<'a>(column: &'a Column, older: &Schema, value_at: impl FnOnce(usize) -> Datum<'a>) -> Datum<'a> {
    match older.index_of(column.id) {
        Some(index) => column.widen(older.columns[index].ty, value_at(index)),
        None => column.backfill.as_datum(),
    }
}

pub fn is_named(named: &[u8], index: usize) -> bool {
    named[index / 8] & (1 << (index % 8)) != 0
}

pub fn named_bits(schema: &Schema, mut is_named: impl FnMut(usize, &Column) -> bool) -> Vec<u8> {
    let mut named = vec![0; schema.columns.len().div_ceil(8)];
    for (index, column) in schema.columns.iter().enumerate() {
        named[index / 8] |= u8::from(is_named(index, column)) << (index % 8);
    }
    named
}

/// Whether a statement that wrote a row to the table as it was would have written the same to the table as it becomes.
pub fn takes_same_writes(before: &Table, after: &Table) -> bool {
    let is_kept = |old: &Column| after.schema.column(old.id).is_some_and(|new| new.name == old.name);
    before.name == after.name && before.schema.columns.iter().all(is_kept) && gives_same_values(before, after)
}

/// The same, whatever has been renamed or dropped.
pub fn gives_same_values(before: &Table, after: &Table) -> bool {
    let is_alike = |new: &Column| match before.schema.column(new.id) {
        Some(old) => {
            let rounds_alike = old.ty == new.ty || (old.ty.is_held_like(new.ty) && old.ty != ColumnType::Real);
            old.second_digits == new.second_digits
                && rounds_alike
                // A column that has become a `CHAR(n)` would have trimmed the value, or refused it.
                && old.ty.widens_to(new.ty)
                && old.default == new.default
        }
        None => match &new.default {
            ColumnDefault::Constant(value) => *value == new.backfill,
            _ => new.backfill != Value::Null,
        },
    };
    after.schema.columns.iter().all(is_alike)
}

/// Fails if a batch, once converted, has a null in a column that has become `NOT NULL` since it was written.
pub fn check_nulls(batch: &Batch, written_in: &Schema, table: &Table) -> Result<()> {
    let is_stricter = |(_, column): &(usize, &Column)| {
        !column.nullable && written_in.column(column.id).is_none_or(|old| old.nullable)
    };
    let stricter = Vec::from_iter(table.schema.columns.iter().enumerate().filter(is_stricter));
    if stricter.is_empty() {
        return Ok(());
    }
    let mut values = Vec::new();
    for change in batch.iter() {
        let (Action::Upsert { row } | Action::Merge { row, .. }) = change?.1.action else { continue };
        row::decode(&table.schema, row, &mut values)?;
        // Not 23502, because a partial update may well succeed when it is sent again.
        if let Some((_, column)) = stricter.iter().find(|(index, _)| values[*index].is_null()) {
            let name = format!("{}.{}", table.name, column.name);
            return Err(Error::retry(format!("{name} was made NOT NULL meanwhile; nothing was written")));
        }
    }
    Ok(())
}

/// Fails if others may have added a column, filled it from one that the changes have, and dropped that. They would have missed
/// the uncommitted rows, and their `UPDATE` may have mapped any value to any other, so only the order of the `ALTER`s counts.
///
/// `first` is the schema that the transaction first wrote the table in. The changes may have been converted since.
pub fn check_not_moved(first: &Schema, written_in: &Schema, table: &Table) -> Result<()> {
    let now = &table.schema;
    if now.moved_in > Some(first.version)
        && now.columns.iter().any(|column| first.column(column.id).is_none())
        && let Some(dropped) = written_in.columns.iter().find(|column| now.column(column.id).is_none())
    {
        let name = format!("{}.{}", table.name, dropped.name);
        return Err(Error::retry(format!("{name} may have been copied and dropped meanwhile; nothing was written")));
    }
    Ok(())
}

/// Upserts, as partial updates that set every column of their schema. They have no hints yet.
pub fn as_partial_updates(batch: &Batch, schema: &Schema) -> Result<Batch> {
    let named = named_bits(schema, |_, _| true);
    let mut merges = BatchBuilder::default();
    for change in batch.iter() {
        let (_, change) = change?;
        let Action::Upsert { row } = change.action else { return Err(Error::internal("only an upsert names columns")) };
        merges.push(Change { action: Action::Merge { row, named: &named, hint: None }, ..change });
    }
    Ok(merges.finish(batch.table, batch.schema))
}

/// The same changes under a later schema, as if they had been written just before the `ALTER`.
pub fn convert(batch: &Batch, from: &Schema, to: &Schema) -> Result<Batch> {
    let convert_row = |bytes| -> Result<Vec<u8>> {
        let mut values = Vec::new();
        let mut converted = Vec::new();
        row::decode(from, bytes, &mut values)?;
        row::encode(to.columns.iter().map(|column| value_in(column, from, |index| values[index])), &mut converted);
        Ok(converted)
    };
    let mut converted = BatchBuilder::default();
    for change in batch.iter() {
        let (_, change) = change?;
        match change.action {
            Action::Delete => converted.push(change),
            Action::Upsert { row } => {
                converted.push(Change { action: Action::Upsert { row: &convert_row(row)? }, ..change })
            }
            Action::Merge { row, named, hint } => {
                let named = named_bits(to, |_, column| from.index_of(column.id).is_some_and(|at| is_named(named, at)));
                let row = convert_row(row)?;
                let hint = hint.map(convert_row).transpose()?;
                converted.push(Change {
                    action: Action::Merge { row: &row, named: &named, hint: hint.as_deref() },
                    ..change
                });
            }
        }
    }
    Ok(converted.finish(batch.table, to.version))
}
