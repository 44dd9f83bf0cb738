//! What [`super::text_types`] knows of a value beyond its Arrow type.

use silt_core::ColumnType;
use silt_sql::types::BaseType;

use crate::system::SystemType;

/// A type that Arrow cannot tell from another.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Nominal {
    Varchar {
        max_chars: Option<u32>,
    },
    /// Without a length it is a `BPCHAR`, which is [held in another way](super::padding).
    Char {
        max_chars: Option<u32>,
    },
    /// A `BPCHAR` in the form in which `min` and `max` can compare it. It is a `BPCHAR` again wherever its column is read.
    RankedChar,
    /// A row value that has no `JSONB`, and whose fields of `CHAR(n)` are trimmed until it is printed. `layout` is the number
    /// under which the walk has noted their lengths.
    RowWithChars {
        layout: usize,
    },
    Json,
    Jsonb,
    /// A row value. It has a bit for each field, which is set for those of `JSONB`.
    RowWithJsonb {
        fields: i128,
    },
    /// A `NUMERIC` whose digits were declared, and not computed.
    Numeric {
        precision: u8,
        scale: u8,
    },
    System(SystemType),
}

impl Nominal {
    pub(super) fn of(ty: ColumnType) -> Option<Self> {
        match ty.item() {
            ColumnType::Varchar { max_chars } => Some(Self::Varchar { max_chars }),
            ColumnType::Numeric { precision, scale } => Some(Self::Numeric { precision, scale }),
            ColumnType::BPCHAR => Some(Self::Char { max_chars: None }),
            ColumnType::Char { max_chars } => Some(Self::Char { max_chars: Some(max_chars) }),
            ColumnType::Json => Some(Self::Json),
            ColumnType::Jsonb => Some(Self::Jsonb),
            _ => None,
        }
    }

    /// What a client is told that such a value is, unless that follows from its Arrow type.
    pub fn shown_as(self) -> Option<BaseType> {
        Some(match self {
            Self::Varchar { max_chars } => BaseType::Column(ColumnType::Varchar { max_chars }),
            Self::Char { max_chars: Some(max_chars) } => BaseType::Column(ColumnType::Char { max_chars }),
            Self::Char { max_chars: None } => BaseType::Column(ColumnType::BPCHAR),
            Self::Json => BaseType::Column(ColumnType::Json),
            Self::Jsonb => BaseType::Column(ColumnType::Jsonb),
            Self::System(SystemType::Oid) => BaseType::Oid,
            Self::System(SystemType::Char) => BaseType::Char,
            Self::System(_) | Self::Numeric { .. } | Self::RankedChar => return None,
            Self::RowWithJsonb { .. } | Self::RowWithChars { .. } => return None,
        })
    }

    /// Whether a column or a cast declared exactly the type that a value has come to have.
    pub fn is_declaration_of(self, actual: BaseType) -> bool {
        match self {
            Self::Numeric { precision, scale } => actual == BaseType::Column(ColumnType::Numeric { precision, scale }),
            other => other.system().is_none(),
        }
    }

    /// The type of a row that has fields of these types. Only its first 126 fields count.
    pub(super) fn of_row(fields: &[Option<Self>]) -> Option<Self> {
        let fields =
            (0..126).zip(fields).filter(|(_, ty)| **ty == Some(Self::Jsonb)).map(|(index, _)| 1 << index).sum();
        (fields != 0).then_some(Self::RowWithJsonb { fields })
    }

    /// The type of the field of a row that has this name, such as `f1`.
    pub(super) fn of_field(self, name: &str) -> Option<Self> {
        let Self::RowWithJsonb { fields, .. } = self else { return None };
        let index = name.strip_prefix('f')?.parse::<u32>().ok()?.checked_sub(1)?;
        (fields.checked_shr(index)? & 1 == 1).then_some(Self::Jsonb)
    }

    pub(super) fn system(self) -> Option<SystemType> {
        if let Self::System(ty) = self { Some(ty) } else { None }
    }
}
