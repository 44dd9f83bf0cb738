//! The types that a column can have, and which of them can be widened to which.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Class;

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
    Time,
    Interval,
    /// It has one dimension, whose lower bound is 1.
    Array(ItemType),
    /// Its values are kept without trailing spaces, which do not count. Since data version 12.
    Char {
        max_chars: u32,
    },
    /// Plain `NUMERIC`, in which each value has a scale of its own. Since data version 16.
    AnyNumeric,
}

macro_rules! item_types {
    ($($name:ident $({ $($field:ident: $ty:ty),* })?),*) => {
        /// The type of an array's items: any column type but an array. With a box instead, no type could be copied.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        pub enum ItemType {
            $($name $({ $($field: $ty),* })?),*
        }

        impl From<ItemType> for ColumnType {
            fn from(item: ItemType) -> Self {
                match item {
                    $(ItemType::$name $({ $($field),* })? => Self::$name $({ $($field),* })?),*
                }
            }
        }

        impl ColumnType {
            /// The type of arrays of this type. As in PostgreSQL, that of an array is itself.
            pub fn array(self) -> Self {
                match self {
                    $(Self::$name $({ $($field),* })? => Self::Array(ItemType::$name $({ $($field),* })?),)*
                    Self::Array(_) => self,
                }
            }
        }
    };
}

item_types! {
    Boolean, SmallInt, Int, BigInt, Real, Double, Numeric { precision: u8, scale: u8 }, Text,
    Varchar { max_chars: Option<u32> }, Bytea, Uuid, Date, Timestamp, TimestampTz, Json, Jsonb, Time, Interval,
    Char { max_chars: u32 }, AnyNumeric
}

impl ColumnType {
    /// A `CHAR` of any length. Since its type cannot say what the padding of a value is, it is stored with it, except in a key.
    pub const BPCHAR: Self = Self::Char { max_chars: u32::MAX };

    pub fn class(self) -> Class {
        use ColumnType::*;
        match self {
            Boolean | SmallInt | Int | BigInt | Date | Timestamp | TimestampTz | Time => Class::Int,
            Real | Double => Class::Float,
            Numeric { .. } => Class::Decimal,
            AnyNumeric => Class::Numeric,
            Text | Varchar { .. } | Char { .. } | Bytea | Uuid | Json | Jsonb | Interval | Array(_) => Class::Bytes,
        }
    }

    /// The type of an array's items. Any other type is returned as it is.
    pub fn item(self) -> Self {
        if let Self::Array(item) = self { item.into() } else { self }
    }

    /// Whether values are equal, and sort, as their stored forms do. Only such a type can be in a key or a sort key.
    pub fn compares_as_stored(self) -> bool {
        !matches!(self, Self::Interval | Self::Array(_))
    }

    /// Whether every value of this type is exactly a value of `wider`.
    pub fn widens_to(self, wider: Self) -> bool {
        use ColumnType::*;
        match (self, wider) {
            (Self::BPCHAR, _) | (_, Self::BPCHAR) => self == wider,
            (SmallInt, Int | BigInt | Real | Double) | (Int, BigInt | Double) | (Real, Double) => true,
            (Varchar { .. } | Char { .. } | Text, Text | Varchar { max_chars: None }) => true,
            (Varchar { max_chars: Some(from) }, Varchar { max_chars: Some(to) }) => from <= to,
            (Char { max_chars: from }, Char { max_chars: to } | Varchar { max_chars: Some(to) }) => from <= to,
            (Array(_), Array(_)) => self.item().widens_to(wider.item()) && self.item().is_held_like(wider.item()),
            (_, Numeric { precision, scale }) => {
                self.digits().is_some_and(|(whole, fraction)| whole <= precision - scale && fraction <= scale)
            }
            (_, AnyNumeric) if self.digits().is_some() => true,
            _ => self == wider,
        }
    }

    /// Whether the two types hold equal values in the same bits. Only such a widening may touch a key.
    pub fn is_held_like(self, other: Self) -> bool {
        self.class() == other.class() && self.scale() == other.scale()
    }

    pub(crate) fn scale(self) -> u8 {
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
            &Self::BPCHAR => "BPCHAR",
            Self::Char { max_chars } => return write!(f, "CHAR({max_chars})"),
            Self::Varchar { max_chars: None } => "VARCHAR",
            Self::AnyNumeric => "NUMERIC",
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
            Self::Time => "TIME",
            Self::Interval => "INTERVAL",
            Self::Array(_) => return write!(f, "{}[]", self.item()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Column, ColumnId, Datum, Numeric, Value};

    #[test]
    fn widening_keeps_the_number() {
        let cents = ColumnType::Numeric { precision: 12, scale: 2 };
        assert!(ColumnType::Int.widens_to(cents));
        assert!(!ColumnType::BigInt.widens_to(cents));
        assert!(!ColumnType::BigInt.widens_to(ColumnType::Double));
        assert!(!cents.widens_to(ColumnType::Numeric { precision: 12, scale: 3 }));
        let mut column = Column::new(ColumnId(1), "amount", cents);
        assert_eq!(column.widen(ColumnType::Int, Datum::Int(-7)), Datum::Decimal(-700));
        column.widen_to(ColumnType::AnyNumeric);
        let widened = |datum| column.widen(ColumnType::Int, datum).to_value();
        assert_eq!(widened(Datum::Int(-7)), Value::from(&Numeric::new(-700, 2)));
        let longest = column.widen(cents, Datum::Decimal(10_i128.pow(38) - 1)).to_value();
        assert_eq!(longest, Value::from(&Numeric::new(10_i128.pow(38) - 1, 2)));
        assert!(ColumnType::Int.is_held_like(ColumnType::BigInt) && !ColumnType::Int.is_held_like(cents));
    }
}
