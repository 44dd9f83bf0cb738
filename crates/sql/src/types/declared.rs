//! The column type that a type's name in SQL stands for.
//!
//! [`column_type`] is the table of names. Column definitions and the planner both use it, and each adds only the few names
//! for which it accepts the nearest type.

use datafusion::sql::sqlparser::ast::{
    ArrayElemTypeDef, CharacterLength, DataType, ExactNumberInfo, IntervalFields, TimezoneInfo,
};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};

/// PostgreSQL's own limit.
pub const MAX_VARCHAR: u64 = 10 << 20;
/// The most that a value of the type `name` holds.
pub const MAX_NAME_BYTES: usize = 63;

/// The type that a cast to this name gives.
pub fn column_type(ty: &DataType) -> Result<ColumnType> {
    use DataType::*;
    let numeric = |precision: u64, scale: i64| match (precision, scale) {
        (1..=38, 0..) if scale as u64 <= precision => {
            Ok(ColumnType::Numeric { precision: precision as u8, scale: scale as u8 })
        }
        _ => Err(Error::unsupported(format!("{ty}: the precision must be from 1 to 38, and the scale from 0 to that"))),
    };
    Ok(match ty {
        Bool | Boolean => ColumnType::Boolean,
        SmallInt(None) | Int2(None) => ColumnType::SmallInt,
        Int(None) | Integer(None) | Int4(None) => ColumnType::Int,
        BigInt(None) | Int8(None) => ColumnType::BigInt,
        Real | Float4 | Float(ExactNumberInfo::Precision(1..=24)) => ColumnType::Real,
        DoublePrecision | Float8 | Double(ExactNumberInfo::None) => ColumnType::Double,
        Float(ExactNumberInfo::None | ExactNumberInfo::Precision(25..=53)) => ColumnType::Double,
        Numeric(digits) | Decimal(digits) | Dec(digits) => match *digits {
            ExactNumberInfo::None => ColumnType::AnyNumeric,
            ExactNumberInfo::Precision(precision) => numeric(precision, 0)?,
            ExactNumberInfo::PrecisionAndScale(precision, scale) => numeric(precision, scale)?,
        },
        Text => ColumnType::Text,
        Varchar(length) | CharacterVarying(length) | CharVarying(length) => match *length {
            None => ColumnType::Varchar { max_chars: None },
            Some(CharacterLength::IntegerLength { length: length @ 1..=MAX_VARCHAR, unit: None }) => {
                ColumnType::Varchar { max_chars: Some(length as u32) }
            }
            Some(_) => return Err(Error::invalid(SqlState::INVALID_PARAMETER, format!("{ty} has a bad length"))),
        },
        Char(length) | Character(length) => match column_type(&Varchar(*length))? {
            ColumnType::Varchar { max_chars: Some(max_chars) } => ColumnType::Char { max_chars },
            _ => ColumnType::Char { max_chars: 1 },
        },
        Custom(name, modifiers)
            if modifiers.is_empty() && name.to_string().trim_matches('"').eq_ignore_ascii_case("bpchar") =>
        {
            ColumnType::BPCHAR
        }
        Bytea => ColumnType::Bytea,
        Uuid => ColumnType::Uuid,
        Date => ColumnType::Date,
        Timestamp(None | Some(6), TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => ColumnType::Timestamp,
        Timestamp(None | Some(6), _) => ColumnType::TimestampTz,
        JSON => ColumnType::Json,
        JSONB => ColumnType::Jsonb,
        _ => return Err(Error::unsupported(format!("the type {ty} is not supported"))),
    })
}

/// A cast to a wider `NUMERIC` than Silt has is one to the widest with that scale, which fails for a value that it cannot hold.
pub fn limit_precision(ty: &mut DataType) -> Result<()> {
    if let DataType::Numeric(digits) | DataType::Decimal(digits) = ty
        && let ExactNumberInfo::Precision(precision @ 39..) | ExactNumberInfo::PrecisionAndScale(precision @ 39.., _) =
            digits
    {
        *precision = 38;
        column_type(ty)?;
    }
    Ok(())
}

/// The spelling that the parser knows, for a name in quotes or an array's name in the catalog, such as `"int4"` or `_int4`.
pub fn usual_spelling(ty: &DataType) -> Option<DataType> {
    use DataType::*;
    let Custom(path, modifiers) = ty else { return None };
    let name = path.0.last()?.as_ident().filter(|_| modifiers.is_empty())?;
    let item = name.value.strip_prefix('_');
    let usual = match item.or(name.quote_style.map(|_| &*name.value))? {
        "bool" => Boolean,
        "int2" => SmallInt(None),
        "int4" => Int(None),
        "int8" => BigInt(None),
        "float4" => Real,
        "float8" => DoublePrecision,
        "numeric" => Numeric(ExactNumberInfo::None),
        "text" => Text,
        "varchar" => Varchar(None),
        "bytea" => Bytea,
        "uuid" => Uuid,
        "date" => Date,
        "time" => Time(None, TimezoneInfo::None),
        "timestamp" => Timestamp(None, TimezoneInfo::None),
        "timestamptz" => Timestamp(None, TimezoneInfo::Tz),
        "interval" => Interval { fields: None, precision: None },
        "json" => JSON,
        "jsonb" => JSONB,
        _ => return None,
    };
    Some(if item.is_some() { Array(ArrayElemTypeDef::SquareBracket(usual.into(), None)) } else { usual })
}

/// The type of a column that is declared with this name.
pub fn declared_type(ty: &DataType) -> Result<ColumnType> {
    use DataType::*;
    match ty {
        _ if let Some(usual) = usual_spelling(ty) => declared_type(&usual),
        Timestamp(Some(_), zone) => column_type(&Timestamp(None, *zone)),
        Time(_, TimezoneInfo::None | TimezoneInfo::WithoutTimeZone) => Ok(ColumnType::Time),
        Interval { fields: None | Some(IntervalFields::DayToSecond), .. } => Ok(ColumnType::Interval),
        Array(ArrayElemTypeDef::SquareBracket(item, _)) if second_digits(item).is_none_or(|digits| digits == 6) => {
            Ok(declared_type(item)?.array())
        }
        Custom(name, modifiers) if modifiers.is_empty() => match name.to_string().to_ascii_lowercase().as_str() {
            "name" => Ok(ColumnType::Text),
            _ => column_type(ty),
        },
        _ => column_type(ty),
    }
}

/// The decimal places of a second that a column of this type keeps, if its name says. As in PostgreSQL, it is at most 6.
pub fn second_digits(ty: &DataType) -> Option<u8> {
    match *ty {
        DataType::Timestamp(digits, _) | DataType::Time(digits, _) | DataType::Interval { precision: digits, .. } => {
            digits.map(|digits| digits.min(6) as u8)
        }
        _ => None,
    }
}

/// The type in which the planner holds the result of a cast. By then it has checked the name against its list, and has
/// turned any rounding or truncation into a function call. `None` leaves the name to DataFusion.
pub fn planned_type(ty: &DataType) -> Option<ColumnType> {
    use DataType::*;
    column_type(ty).ok().or(match ty {
        Timestamp(_, TimezoneInfo::Tz | TimezoneInfo::WithTimeZone) => Some(ColumnType::TimestampTz),
        Timestamp(..) => Some(ColumnType::Timestamp),
        Float(ExactNumberInfo::Precision(0)) => Some(ColumnType::Real),
        Float(_) => Some(ColumnType::Double),
        Character(_) | CharacterVarying(_) => Some(ColumnType::Text),
        _ => None,
    })
}

/// The nearest type to one of those that PostgreSQL's system catalogs use, whose names the parser does not know.
pub fn catalog_type(name: &str) -> Option<ColumnType> {
    match name {
        "name" | "bpchar" | "char" | "aclitem" | "sql_identifier" | "character_data" | "yes_or_no" => {
            Some(ColumnType::Text)
        }
        "oid" => Some(ColumnType::BigInt),
        "cardinal_number" => Some(ColumnType::Int),
        _ => None,
    }
}
