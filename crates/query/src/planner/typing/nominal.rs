//! What [`super::text_types`] knows of a value beyond its Arrow type.

use silt_core::ColumnType;
use silt_sql::types::BaseType;

use crate::system::SystemType;

/// `None` if the Arrow type says everything.
pub(crate) type TextType = Option<Nominal>;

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
    /// A `BPCHAR` in the form in which `min`, `max` and a recursive `UNION` can compare it. It is a `BPCHAR` again wherever its column is read.
    RankedChar,
    /// A row value that has no `JSONB`, and whose fields of `CHAR(n)` are trimmed until it is printed. `layout` is the number
    /// under which the walk has noted their lengths, and which fields are `JSON`.
    RowWithChars {
        layout: usize,
    },
    Json,
    Jsonb,
    /// A row value, with [a bit for each field](super::jsonb_rows) that is `JSONB`.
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

    pub(super) fn system(self) -> Option<SystemType> {
        if let Self::System(ty) = self { Some(ty) } else { None }
    }
}
