//! The shape of a table.
//!
//! A part keeps the shape that it was written in. To read it under a later schema, match columns by id, take
//! [`Column::backfill`] for those that it lacks, and [widen](ColumnType::widen) the rest.
//!
//! Every table has a key. One that was declared without a primary key has a *hidden key*: one more column, which is always
//! the last. The columns that users see are therefore a prefix of the schema, and have the same indexes in both.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Class, ColumnId, Datum, SchemaVersion, Value};

/// The name of a hidden key's column. No other column may be given it.
pub const HIDDEN_KEY: &str = "_silt_row";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ColumnType {
    Boolean,
    SmallInt,
    Int,
    BigInt,
    Real,
    Double,
    /// At most 38 digits.
    Numeric {
        precision: u8,
        scale: u8,
    },
    Text,
    Varchar {
        max_chars: Option<u32>,
    },
    Bytea,
    Uuid,
    Date,
    Timestamp,
    TimestampTz,
    Json,
    Jsonb,
}

impl ColumnType {
    pub fn class(self) -> Class {
        use ColumnType::*;
        match self {
            Boolean | SmallInt | Int | BigInt | Date | Timestamp | TimestampTz => Class::Int,
            Real | Double => Class::Float,
            Numeric { .. } => Class::Decimal,
            Text | Varchar { .. } | Bytea | Uuid | Json | Jsonb => Class::Bytes,
        }
    }

    /// Whether every value of this type is exactly a value of `wider`.
    pub fn widens_to(self, wider: Self) -> bool {
        use ColumnType::*;
        match (self, wider) {
            (SmallInt, Int | BigInt | Real | Double) | (Int, BigInt | Double) | (Real, Double) => true,
            (Varchar { .. } | Text, Text | Varchar { max_chars: None }) => true,
            (Varchar { max_chars: Some(from) }, Varchar { max_chars: Some(to) }) => from <= to,
            (_, Numeric { precision, scale }) => {
                self.digits().is_some_and(|(whole, fraction)| whole <= precision - scale && fraction <= scale)
            }
            _ => self == wider,
        }
    }

    /// Whether the two types hold equal values in the same bits. Only such a widening may touch a key.
    pub fn is_held_like(self, other: Self) -> bool {
        self.class() == other.class() && self.scale() == other.scale()
    }

    /// Converts a value of this type to one that it [widens to](Self::widens_to).
    pub fn widen(self, datum: Datum<'_>, wider: Self) -> Datum<'_> {
        let factor = || 10_i128.pow(u32::from(wider.scale() - self.scale()));
        match (datum, wider.class()) {
            (Datum::Int(int), Class::Float) => Datum::Float(int as f64),
            (Datum::Int(int), Class::Decimal) => Datum::Decimal(i128::from(int) * factor()),
            (Datum::Decimal(decimal), _) => Datum::Decimal(decimal * factor()),
            _ => datum,
        }
    }

    fn scale(self) -> u8 {
        self.digits().map_or(0, |(_, fraction)| fraction)
    }

    /// The decimal digits of an exact number, before and after the point.
    fn digits(self) -> Option<(u8, u8)> {
        match self {
            Self::SmallInt => Some((5, 0)),
            Self::Int => Some((10, 0)),
            Self::BigInt => Some((19, 0)),
            Self::Numeric { precision, scale } => Some((precision - scale, scale)),
            _ => None,
        }
    }
}

impl fmt::Display for ColumnType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Numeric { precision, scale } => return write!(f, "NUMERIC({precision},{scale})"),
            Self::Varchar { max_chars: Some(max_chars) } => return write!(f, "VARCHAR({max_chars})"),
            Self::Varchar { max_chars: None } => "VARCHAR",
            Self::Boolean => "BOOLEAN",
            Self::SmallInt => "SMALLINT",
            Self::Int => "INT",
            Self::BigInt => "BIGINT",
            Self::Real => "REAL",
            Self::Double => "DOUBLE PRECISION",
            Self::Text => "TEXT",
            Self::Bytea => "BYTEA",
            Self::Uuid => "UUID",
            Self::Date => "DATE",
            Self::Timestamp => "TIMESTAMP",
            Self::TimestampTz => "TIMESTAMPTZ",
            Self::Json => "JSON",
            Self::Jsonb => "JSONB",
        })
    }
}

/// What a write that leaves a column out puts in it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColumnDefault {
    Constant(Value),
    /// SQL such as `now()`, which the transaction manager evaluates.
    Expression(String),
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
}

impl Column {
    /// A nullable column with no default.
    pub fn new(id: ColumnId, name: impl Into<String>, ty: ColumnType) -> Self {
        let default = ColumnDefault::Constant(Value::Null);
        Self { id, name: name.into(), ty, nullable: true, default, backfill: Value::Null }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    pub version: SchemaVersion,
    pub columns: Vec<Column>,
    /// The id that the next added column gets.
    pub next_column: ColumnId,
    /// The primary key. It never changes.
    pub key: Vec<ColumnId>,
    /// How files are sorted. Without the `order_by` option, it is the key.
    pub order_by: Vec<ColumnId>,
    /// A column of class [`Class::Int`], never null. A change with a lower value than its key's last is ignored.
    pub version_column: Option<ColumnId>,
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
        Self { version: SchemaVersion::ZERO, columns, next_column, order_by: key.clone(), key, version_column: None }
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

    pub fn has_hidden_key(&self) -> bool {
        self.columns.last().is_some_and(|last| last.name == HIDDEN_KEY && self.key == [last.id])
    }

    /// All the columns but a hidden key.
    pub fn visible_columns(&self) -> &[Column] {
        &self.columns[..self.columns.len() - usize::from(self.has_hidden_key())]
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn widening_keeps_the_number() {
        let cents = ColumnType::Numeric { precision: 12, scale: 2 };
        assert!(ColumnType::Int.widens_to(cents));
        assert!(!ColumnType::BigInt.widens_to(cents));
        assert!(!ColumnType::BigInt.widens_to(ColumnType::Double));
        assert!(!cents.widens_to(ColumnType::Numeric { precision: 12, scale: 3 }));
        assert_eq!(ColumnType::Int.widen(Datum::Int(-7), cents), Datum::Decimal(-700));
        assert!(ColumnType::Int.is_held_like(ColumnType::BigInt) && !ColumnType::Int.is_held_like(cents));
    }
}
