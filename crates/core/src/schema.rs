//! The shape of a table.
//!
//! A part keeps the shape that it was written in. To read it under a later schema, match columns by id, take
//! [`Column::backfill`] for those that it lacks, and [widen](ColumnType::widen) the rest.
//!
//! Every table has a key. One that was declared without a primary key has a *hidden key*: one more column, which is always
//! the last. The columns that users see are therefore a prefix of the schema, and have the same indexes in both.
//! A mirror from Kafka has [other hidden columns](crate::marks) in that place.

pub mod marks;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use self::marks::RowMarks;
use crate::numeric::NumericBytes;
use crate::{
    Check, Class, ColumnId, ColumnType, Constraint, ConstraintKind, CounterPointer, Datum, SchemaVersion, Sequence,
    SequenceId, Value,
};

/// The name of a hidden key's column. No other column may be given it.
pub const HIDDEN_KEY: &str = "_silt_row";

/// What a write that leaves a column out puts in it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColumnDefault {
    Constant(Value),
    /// SQL such as `now()`, which the transaction manager evaluates.
    Expression(String),
    /// Only before data version 18. It is [joined](crate::catalog::Catalog::join_sequences) into a counter before anything reads it.
    OldSequence(Sequence),
    Counter(CounterPointer),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Column {
    pub id: ColumnId,
    pub name: String,
    pub ty: ColumnType,
    pub nullable: bool,
    pub default: ColumnDefault,
    /// The value in rows that were written before this column was added.
    pub backfill: Value,
    /// The `p` of `TIMESTAMP(p)`, `TIME(p)` or `INTERVAL(p)`: the decimal places to which seconds are rounded when written.
    #[serde(deserialize_with = "crate::version::since::<8, _, _>")]
    pub second_digits: Option<u8>,
    /// The scale that a plain `NUMERIC` had just before it became one. Every older value shows it, whatever it was written as.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub former_scale: u8,
    /// The SQL of a constant default that another type would read otherwise. `0` is `0.00` only while the column has two places.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub written_default: Option<String>,
    /// The name of its sequence, unless that is named after the column. It may be given before the column has that default, and outlast it.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub sequence_name: Option<String>,
    /// The counter that it pointed to until its default was last changed. Read it through `Catalog::former_counter`.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub former_counter: Option<crate::CounterId>,
}

impl Column {
    /// A nullable column with no default.
    pub fn new(id: ColumnId, name: impl Into<String>, ty: ColumnType) -> Self {
        let default = ColumnDefault::Constant(Value::Null);
        Self {
            id,
            name: name.into(),
            ty,
            nullable: true,
            default,
            backfill: Value::Null,
            second_digits: None,
            former_scale: 0,
            written_default: None,
            sequence_name: None,
            former_counter: None,
        }
    }

    /// Converts a value that was written as a type which [widens to](ColumnType::widens_to) the column's.
    pub fn widen<'a>(&self, written_as: ColumnType, datum: Datum<'a>) -> Datum<'a> {
        let rescaled = |unscaled: i128, scale: u8| unscaled * 10_i128.pow(u32::from(scale - written_as.scale()));
        let plain = |unscaled| {
            Datum::Numeric(NumericBytes::of_decimal(rescaled(unscaled, self.former_scale), self.former_scale))
        };
        match (datum, self.ty.class()) {
            (Datum::Int(int), Class::Float) => Datum::Float(int as f64),
            (Datum::Int(int), Class::Decimal) => Datum::Decimal(rescaled(int.into(), self.ty.scale())),
            (Datum::Int(int), Class::Numeric) => plain(int.into()),
            (Datum::Decimal(unscaled), Class::Numeric) => plain(unscaled),
            (Datum::Decimal(unscaled), _) => Datum::Decimal(rescaled(unscaled, self.ty.scale())),
            _ => datum,
        }
    }

    /// Gives it a type that its own [widens to](ColumnType::widens_to), and brings its default and its backfill along.
    pub fn widen_to(&mut self, wider: ColumnType) {
        let from = std::mem::replace(&mut self.ty, wider);
        if wider == ColumnType::AnyNumeric && from != wider {
            self.former_scale = from.scale();
        }
        self.backfill = self.widen(from, self.backfill.as_datum()).to_value();
        if let ColumnDefault::Constant(value) = &self.default {
            self.default = ColumnDefault::Constant(self.widen(from, value.as_datum()).to_value());
        }
        if let ColumnDefault::OldSequence(sequence) = &mut self.default {
            sequence.widen(from, wider);
        }
    }

    pub fn counter(&self) -> Option<&CounterPointer> {
        if let ColumnDefault::Counter(pointer) = &self.default { Some(pointer) } else { None }
    }

    pub fn old_sequence(&self) -> Option<&Sequence> {
        if let ColumnDefault::OldSequence(sequence) = &self.default { Some(sequence) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    pub version: SchemaVersion,
    pub columns: Vec<Column>,
    /// The id that the next added column gets.
    pub next_column: ColumnId,
    /// The primary key, or the hidden one. It changes only while the table is empty.
    pub key: Vec<ColumnId>,
    /// How files are sorted. Without the `order_by` option, it is the key.
    pub order_by: Vec<ColumnId>,
    /// A column of class [`Class::Int`](crate::Class::Int), never null. A change with a lower value than its key's last is ignored.
    pub version_column: Option<ColumnId>,
    /// A primary key is among them only if it was given a name.
    #[serde(deserialize_with = "crate::version::since::<8, _, _>")]
    pub constraints: Vec<Constraint>,
    /// The version at which a transaction last reshaped the table and also read or removed its rows. Changes that were made
    /// for an earlier version have missed that, so they must not be converted to this one.
    #[serde(deserialize_with = "crate::version::since::<12, _, _>")]
    pub migrated_in: Option<SchemaVersion>,
    /// The version that SQL's last `ADD COLUMN` made.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub added_in: Option<SchemaVersion>,
    /// What `added_in` was before SQL's last `DROP COLUMN`. An `UPDATE` between the two may have moved the dropped column's values
    /// to the added one. It would have missed the changes that were made for an earlier version and were still uncommitted.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub moved_in: Option<SchemaVersion>,
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub marks: Option<Arc<RowMarks>>,
    /// Whether `order_by` has ever been set anew. If not, it is also the order of the files that do not say theirs.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub is_reordered: bool,
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub ttl: Option<Ttl>,
}

/// Rows are deleted once a date or a timestamp of theirs is this old.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ttl {
    pub column: ColumnId,
    /// The text of an interval.
    pub age: String,
}

impl Schema {
    /// A first schema with these columns, numbered from 1, whose first `key_columns` are the key.
    pub fn new(columns: &[(&str, ColumnType)], key_columns: usize) -> Self {
        let column = |(index, &(name, ty)): (usize, &(&str, ColumnType))| Column {
            nullable: index >= key_columns,
            ..Column::new(ColumnId(index as u32 + 1), name, ty)
        };
        let columns: Vec<_> = columns.iter().enumerate().map(column).collect();
        let key: Vec<_> = columns[..key_columns].iter().map(|column| column.id).collect();
        let next_column = ColumnId(columns.len() as u32 + 1);
        Self {
            version: SchemaVersion::ZERO,
            columns,
            next_column,
            order_by: key.clone(),
            key,
            version_column: None,
            constraints: Vec::new(),
            migrated_in: None,
            added_in: None,
            moved_in: None,
            marks: None,
            is_reordered: false,
            ttl: None,
        }
    }

    /// The `CHECK` constraints that are enforced, with their names.
    pub fn checks(&self) -> impl Iterator<Item = (&str, &Check)> {
        self.constraints.iter().filter_map(|constraint| match &constraint.kind {
            ConstraintKind::Check(check) => Some((&*constraint.name, check)),
            _ => None,
        })
    }

    pub fn has_checks(&self) -> bool {
        self.checks().next().is_some()
    }

    pub fn has_old_sequence(&self, id: SequenceId) -> bool {
        self.columns.iter().filter_map(Column::old_sequence).any(|sequence| sequence.id == id)
    }

    /// Gives a schema that has no key a hidden one. Its files are then sorted by that, which is the order of insertion.
    pub fn add_hidden_key(&mut self) {
        assert!(self.key.is_empty(), "a table has one key");
        let id = self.next_column;
        self.next_column = id.next();
        self.columns.push(Column { nullable: false, ..Column::new(id, HIDDEN_KEY, ColumnType::Uuid) });
        self.key = vec![id];
        if self.order_by.is_empty() {
            self.order_by = vec![id];
        }
    }

    /// Removes a column with the checks that use it. Returns false, and does nothing, for a key or version column.
    #[must_use]
    pub fn remove_column(&mut self, id: ColumnId) -> bool {
        if self.key.contains(&id) || self.version_column == Some(id) {
            return false;
        }
        self.forget_gaps(id);
        self.columns.retain(|column| column.id != id);
        let uses_it = |check: &Check| check.columns().any(|used| used == id);
        self.constraints.retain(|it| !matches!(&it.kind, ConstraintKind::Check(check) if uses_it(check)));
        self.order_by.retain(|&sorted| sorted != id);
        if self.order_by.is_empty() {
            self.order_by.clone_from(&self.key);
        }
        true
    }

    pub fn has_hidden_key(&self) -> bool {
        self.columns.last().is_some_and(|last| last.name == HIDDEN_KEY && self.key == [last.id])
    }

    /// All the columns but a hidden key, a mark and those that are unshown.
    pub fn visible_columns(&self) -> &[Column] {
        let hidden = self.marks.as_ref().map_or_else(|| self.has_hidden_key().into(), |marks| marks.hidden_columns());
        &self.columns[..self.columns.len() - hidden]
    }

    pub fn index_of(&self, id: ColumnId) -> Option<usize> {
        self.columns.iter().position(|column| column.id == id)
    }

    pub fn column(&self, id: ColumnId) -> Option<&Column> {
        self.columns.iter().find(|column| column.id == id)
    }

    pub fn column_named(&self, name: &str) -> Option<&Column> {
        self.columns.iter().find(|column| column.name == name)
    }
}
