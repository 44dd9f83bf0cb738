//! Values as PostgreSQL clients know them: their types, and their text and binary forms.
//!
//! A query's values have [`PgType`]s, each of which is [stored](PgType::stored) as some [`ColumnType`]. Each has one Arrow
//! type that stands for it, and any other Arrow type is cast to the nearest of those.

pub(crate) mod calendar;
pub mod convert;
pub mod declared;
pub mod input;
pub mod interval;
mod numeric_casts;
pub mod output;
mod parameter;
mod seconds;
pub mod unit;
mod zone;

use std::fmt;

use datafusion::arrow::datatypes::DataType;
use silt_core::ColumnType;
pub use silt_part::numeric;

pub use self::convert::convert;
pub use self::parameter::Parameter;
pub use self::seconds::round_seconds;
pub use self::zone::{DateOrder, TimeZone};

/// The Arrow type of a plain `NUMERIC`, which nothing else has.
pub const NUMERIC: DataType = DataType::BinaryView;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PgType {
    pub base: BaseType,
    /// An array of `base`.
    pub is_array: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BaseType {
    /// Never a time, an interval, or an array, which [`PgType::from`] spells in the other ways.
    Column(ColumnType),
    Interval,
    Time,
    Oid,
    /// The one-byte `"char"` of PostgreSQL's catalogs. Only a result has it.
    Char,
}

/// What `pg_type` says of a type.
struct PgTypeRow {
    base: BaseType,
    oid: u32,
    array_oid: u32,
    /// Negative if it varies.
    size_bytes: i16,
    name: &'static str,
    sql_name: &'static str,
}

static ENTRIES: [PgTypeRow; 21] = {
    use BaseType::{Char, Column, Interval, Oid, Time};
    use ColumnType::*;
    const fn entry(
        base: BaseType,
        oids: [u32; 2],
        size_bytes: i16,
        name: &'static str,
        sql: &'static str,
    ) -> PgTypeRow {
        PgTypeRow { base, oid: oids[0], array_oid: oids[1], size_bytes, name, sql_name: sql }
    }
    [
        entry(Column(Boolean), [16, 1000], 1, "bool", "boolean"),
        entry(Column(SmallInt), [21, 1005], 2, "int2", "smallint"),
        entry(Column(Int), [23, 1007], 4, "int4", "integer"),
        entry(Column(BigInt), [20, 1016], 8, "int8", "bigint"),
        entry(Column(Real), [700, 1021], 4, "float4", "real"),
        entry(Column(Double), [701, 1022], 8, "float8", "double precision"),
        entry(Column(AnyNumeric), [1700, 1231], -1, "numeric", "numeric"),
        entry(Column(Text), [25, 1009], -1, "text", "text"),
        entry(Column(Varchar { max_chars: None }), [1043, 1015], -1, "varchar", "character varying"),
        entry(Column(ColumnType::BPCHAR), [1042, 1014], -1, "bpchar", "character"),
        entry(Column(Bytea), [17, 1001], -1, "bytea", "bytea"),
        entry(Column(Uuid), [2950, 2951], 16, "uuid", "uuid"),
        entry(Column(Date), [1082, 1182], 4, "date", "date"),
        entry(Column(Timestamp), [1114, 1115], 8, "timestamp", "timestamp without time zone"),
        entry(Column(TimestampTz), [1184, 1185], 8, "timestamptz", "timestamp with time zone"),
        entry(Column(Json), [114, 199], -1, "json", "json"),
        entry(Column(Jsonb), [3802, 3807], -1, "jsonb", "jsonb"),
        entry(Interval, [1186, 1187], 16, "interval", "interval"),
        entry(Time, [1083, 1183], 8, "time", "time without time zone"),
        entry(Oid, [26, 1028], 4, "oid", "oid"),
        entry(Char, [18, 1002], 1, "char", "\"char\""),
    ]
};

impl From<BaseType> for PgType {
    fn from(base: BaseType) -> Self {
        Self { base, is_array: false }
    }
}

impl From<ColumnType> for PgType {
    fn from(ty: ColumnType) -> Self {
        let base = match ty.item() {
            ColumnType::Time => BaseType::Time,
            ColumnType::Interval => BaseType::Interval,
            // A value on its way into a column must not be padded. See `of_column`.
            ColumnType::BPCHAR => BaseType::Column(ColumnType::Varchar { max_chars: None }),
            ColumnType::Char { max_chars } => BaseType::Column(ColumnType::Varchar { max_chars: Some(max_chars) }),
            item => BaseType::Column(item),
        };
        Self { base, is_array: matches!(ty, ColumnType::Array(_)) }
    }
}

impl PgType {
    pub const TEXT: Self = Self { base: BaseType::Column(ColumnType::Text), is_array: false };

    /// What clients are told that a column of this type is.
    pub fn of_column(ty: ColumnType) -> Self {
        match ty.item() {
            item @ ColumnType::Char { .. } => Self { base: BaseType::Column(item), ..ty.into() },
            _ => ty.into(),
        }
    }

    /// Every type but the arrays.
    pub fn bases() -> impl Iterator<Item = Self> {
        ENTRIES.iter().map(|entry| entry.base.into())
    }

    pub fn from_oid(oid: u32) -> Option<Self> {
        // "char" and name, and their arrays, are text by other names.
        let oid = match oid {
            18 | 19 => 25,
            1002 | 1003 => 1009,
            _ => oid,
        };
        let entry = ENTRIES.iter().find(|entry| entry.oid == oid || entry.array_oid == oid)?;
        Some(Self { base: entry.base, is_array: entry.array_oid == oid })
    }

    /// Whether both are numbers or both are times, and a driver may lose a part of this type's value by sending it as the other:
    /// its fraction, its last digits, its time of day or its zone.
    pub fn keeps_more_than(self, other: Self) -> bool {
        use ColumnType::*;
        let (BaseType::Column(own), BaseType::Column(other)) = (self.base, other.base) else { return false };
        matches!(
            (own, other),
            (Real | Double | Numeric { .. } | AnyNumeric, SmallInt | Int | BigInt)
                | (Double | Numeric { .. } | AnyNumeric, Real)
                | (Timestamp | TimestampTz, Date)
                | (TimestampTz, Timestamp)
        )
    }

    /// The type that values of this Arrow type are shown as.
    pub fn of(arrow: &DataType) -> Self {
        use DataType::*;
        let column = match arrow {
            Boolean => ColumnType::Boolean,
            Int8 | UInt8 | Int16 => ColumnType::SmallInt,
            UInt16 | Int32 => ColumnType::Int,
            // DataFusion counts and ranks in unsigned integers.
            UInt32 | Int64 | UInt64 => ColumnType::BigInt,
            Float16 | Float32 => ColumnType::Real,
            Float64 => ColumnType::Double,
            Decimal32(precision, scale)
            | Decimal64(precision, scale)
            | Decimal128(precision, scale)
            | Decimal256(precision, scale) => {
                let precision = if *scale < 0 { 38 } else { (*precision).min(38) };
                ColumnType::Numeric { precision, scale: (*scale).clamp(0, 38) as u8 }
            }
            FixedSizeBinary(16) => ColumnType::Uuid,
            BinaryView => ColumnType::AnyNumeric,
            Binary | LargeBinary | FixedSizeBinary(_) => ColumnType::Bytea,
            Date32 | Date64 => ColumnType::Date,
            Timestamp(_, None) => ColumnType::Timestamp,
            Timestamp(_, Some(_)) => ColumnType::TimestampTz,
            Time32(_) | Time64(_) => return BaseType::Time.into(),
            Interval(_) | Duration(_) => return BaseType::Interval.into(),
            Dictionary(_, values) => return Self::of(values),
            List(item) | LargeList(item) | FixedSizeList(item, _) if !matches!(item.data_type(), Struct(_)) => {
                return Self { is_array: true, ..Self::of(item.data_type()) };
            }
            List(item) if matches!(item.data_type(), Struct(_)) => return Self { is_array: true, ..Self::TEXT },
            _ => ColumnType::Text,
        };
        column.into()
    }

    pub fn arrow(self) -> DataType {
        silt_part::arrow_type(self.stored())
    }

    /// The type of a column that holds such values.
    pub fn stored(self) -> ColumnType {
        let base = match self.base {
            BaseType::Column(ty) => ty,
            BaseType::Interval => ColumnType::Interval,
            BaseType::Time => ColumnType::Time,
            BaseType::Oid => ColumnType::BigInt,
            BaseType::Char => ColumnType::Text,
        };
        if self.is_array { base.array() } else { base }
    }

    /// The same for the plain types alone: not for times, intervals, OIDs or arrays.
    pub fn as_column(self) -> Option<ColumnType> {
        match self {
            Self { base: BaseType::Column(ty), is_array: false } => Some(ty),
            _ => None,
        }
    }

    pub fn oid(self) -> u32 {
        if self.is_array { self.entry().array_oid } else { self.entry().oid }
    }

    /// Negative if it varies.
    pub fn size_bytes(self) -> i16 {
        if self.is_array { -1 } else { self.entry().size_bytes }
    }

    /// The short name of its base, such as `int4`.
    pub fn name(self) -> &'static str {
        self.entry().name
    }

    /// The standard's name for its base, such as `integer`.
    pub fn sql_name(self) -> &'static str {
        self.entry().sql_name
    }

    /// PostgreSQL's packing of what follows the name in `NUMERIC(12,2)` or `VARCHAR(20)`.
    pub fn modifier(self) -> i32 {
        match self.base {
            BaseType::Column(ColumnType::Numeric { precision, scale }) => {
                (i32::from(precision) << 16 | i32::from(scale)) + 4
            }
            BaseType::Column(ColumnType::BPCHAR) => -1,
            BaseType::Column(ColumnType::Varchar { max_chars: Some(max_chars) } | ColumnType::Char { max_chars }) => {
                (max_chars as i32).wrapping_add(4)
            }
            _ => -1,
        }
    }

    fn entry(self) -> &'static PgTypeRow {
        let base = match self.base {
            BaseType::Column(ColumnType::Numeric { .. }) => BaseType::Column(ColumnType::AnyNumeric),
            BaseType::Column(ColumnType::Varchar { .. }) => BaseType::Column(ColumnType::Varchar { max_chars: None }),
            BaseType::Column(ColumnType::Char { .. }) => BaseType::Column(ColumnType::BPCHAR),
            base => base,
        };
        ENTRIES.iter().find(|entry| entry.base == base).expect("every type has an entry")
    }
}

impl fmt::Display for PgType {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.sql_name(), if self.is_array { "[]" } else { "" })
    }
}
