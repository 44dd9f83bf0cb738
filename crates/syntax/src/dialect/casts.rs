//! Casts and the names of types, respelled in the syntax tree.

use datafusion::sql::sqlparser::ast::{self, CharacterLength, DataType, ExactNumberInfo, Expr, Value};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Numeric, Result};
use silt_sql::catalog_types::OID_ALIASES;
use silt_sql::types::declared::{MAX_NAME_BYTES, column_type, limit_precision, usual_spelling};

use super::{containers, times};
use crate::numbers::decimal_digits;
use crate::tree::syntax::{
    PADDED_MARK, arguments, call, cast, data_type, last_name, literal, number, string, string_in, take,
};

/// PostgreSQL's limit for the precision that a type may declare.
const MAX_PRECISION: u64 = 1000;

/// A decimal of just the precision and scale that this number has, or else a plain `NUMERIC`.
pub(super) fn numeric(text: &str) -> Result<Expr> {
    let value = Numeric::parse(text.as_bytes())?;
    Ok(match decimal_digits(&value) {
        // DataFusion reads this spelling as a literal of that type, whose value a function's type can depend on.
        Some((_, 1..)) => number(value),
        Some((precision, _)) => {
            cast(string(value.to_string()), DataType::Numeric(ExactNumberInfo::PrecisionAndScale(precision.into(), 0)))
        }
        None => cast(string(text), DataType::Numeric(ExactNumberInfo::None)),
    })
}

/// The precision and scale of a `NUMERIC` that is wider than any decimal.
fn wide_digits(ty: &DataType) -> Option<(u64, i64)> {
    let (DataType::Numeric(digits) | DataType::Decimal(digits) | DataType::Dec(digits)) = ty else { return None };
    match *digits {
        ExactNumberInfo::Precision(precision @ 39..) => Some((precision, 0)),
        ExactNumberInfo::PrecisionAndScale(precision @ 39.., scale) => Some((precision, scale)),
        _ => None,
    }
}

/// Gives a type the one spelling that later passes know. Every type is in `pg_catalog` or `information_schema`,
/// and the parser knows them only by their bare names.
pub fn normalise_type(ty: &mut DataType) -> Result<()> {
    match ty {
        _ if let Some(usual) = usual_spelling(ty) => *ty = usual,
        // The size is no part of an array's type.
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, size)) => {
            *size = None;
            normalise_type(item)?;
            limit_precision(item)?;
        }
        DataType::Custom(name, modifiers)
            if !modifiers.is_empty() && (name.0.len() > 1 || last_name(name) == "bpchar") =>
        {
            let name = last_name(name);
            *ty = data_type(&format!("{}({})", if name == "bpchar" { "char" } else { &name }, modifiers.join(",")))?;
        }
        // Without its quotes, `"char"` would be `char(1)`.
        DataType::Custom(name, _) if name.0.len() > 1 && last_name(name) != "char" => {
            *ty = data_type(&last_name(name))?
        }
        _ => {}
    }
    Ok(())
}

/// The name of the type, or of its elements, if that is `regclass` or one of its like.
pub fn oid_alias(ty: &DataType) -> Option<&'static str> {
    match ty {
        DataType::Regclass => Some("regclass"),
        DataType::Custom(name, _) => OID_ALIASES.into_iter().find(|alias| *alias == last_name(name)),
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => oid_alias(item),
        _ => None,
    }
}

pub(super) fn is_name(ty: &DataType) -> bool {
    match ty {
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => is_name(item),
        _ => matches!(ty, DataType::Custom(name, _) if last_name(name) == "name"),
    }
}

/// The type of this name, or of its elements if it is an array.
pub(super) fn item_type(ty: &DataType) -> Option<ColumnType> {
    match ty {
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => item_type(item),
        _ => column_type(ty).ok(),
    }
}

/// Casts to types that Arrow cannot tell from others become calls.
pub(super) fn respell_cast(expr: &mut Expr, ty: &mut DataType) -> Result<Option<Expr>> {
    normalise_type(ty)?;
    let alias = oid_alias(ty);
    Ok(match ty {
        // The number of dimensions is no part of an array's type.
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(element, _))
            if matches!(**element, DataType::Array(_)) =>
        {
            *ty = (**element).clone();
            respell_cast(expr, ty)?
        }
        _ if item_type(ty) == Some(ColumnType::BPCHAR) => {
            if literal(expr).is_none() && !matches!(expr, Expr::Array(array) if array.elem.is_empty()) {
                *expr = call("named_cast", [take(expr), string(PADDED_MARK)]);
            }
            None
        }
        _ if is_name(ty) && string_in(expr).is_none_or(|text| text.len() > MAX_NAME_BYTES) => {
            Some(call("cut_name", [cast(take(expr), ty.clone())]))
        }
        DataType::Array(_) if let Some(alias) = alias => {
            let is_typed = literal(expr).is_none()
                && !matches!(expr, Expr::Array(array) if array.elem.iter().all(|it| literal(it).is_some()));
            let names = if string_in(expr).is_some() { cast(take(expr), data_type("text[]")?) } else { take(expr) };
            let are_names = (is_typed && alias == "regclass").then(|| Expr::value(Value::Boolean(true)));
            Some(call(alias, [names].into_iter().chain(are_names)))
        }
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _))
            if let Ok(ColumnType::Varchar { max_chars: Some(max_chars) } | ColumnType::Char { max_chars }) =
                column_type(item) =>
        {
            let is_padded = Expr::value(Value::Boolean(matches!(column_type(item), Ok(ColumnType::Char { .. }))));
            Some(call("cut_elements", [cast(take(expr), data_type("text[]")?), number(max_chars), is_padded]))
        }
        DataType::Array(_) if let Some(json @ (ColumnType::Json | ColumnType::Jsonb)) = item_type(ty) => {
            let name = if json == ColumnType::Json { "json" } else { "jsonb" };
            Some(call(name, [cast(take(expr), data_type("text[]")?)]))
        }
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) if matches!(&**item, DataType::Custom(name, _) if last_name(name) == "char") =>
        {
            containers::cut_to_bytes(expr)?;
            None
        }
        DataType::Array(ast::ArrayElemTypeDef::SquareBracket(item, _)) => times::respell_array_cast(expr, item)?,
        _ if alias == Some("regclass") && literal(expr).is_none() => {
            Some(call("regclass", [take(expr), Expr::value(Value::Boolean(true))]))
        }
        _ if let Some(alias) = alias => Some(call(alias, [take(expr)])),
        DataType::Custom(name, _) if last_name(name) == "oid" => Some(call("as_oid", [take(expr)])),
        DataType::Custom(name, _) if last_name(name) == "char" && string_in(expr).is_none_or(|text| text.len() > 1) => {
            Some(cast(call("one_byte", [take(expr)]), ty.clone()))
        }
        _ if column_type(ty).is_ok_and(|ty| ty == ColumnType::Int) && is_one_byte(expr) => {
            Some(call("byte_code", [take(expr)]))
        }
        DataType::Timestamp(..) | DataType::Time(..) | DataType::Interval { .. } => times::respell_cast(expr, ty)?,
        DataType::JSON => Some(call("json", [take(expr)])),
        DataType::JSONB => Some(call("jsonb", [take(expr)])),
        _ if let Some((precision, scale)) = wide_digits(ty) => {
            if precision > MAX_PRECISION {
                let message = format!("NUMERIC precision {precision} must be between 1 and {MAX_PRECISION}");
                return Err(Error::invalid(SqlState::INVALID_PARAMETER, message));
            }
            let digits = [number(precision), number(scale)].map(|it| cast(it, DataType::Int(None)));
            Some(call("numeric_fit", [call("numeric", [take(expr)])].into_iter().chain(digits)))
        }
        DataType::Numeric(ExactNumberInfo::None)
        | DataType::Decimal(ExactNumberInfo::None)
        | DataType::Dec(ExactNumberInfo::None) => {
            Some(string_in(expr).map(numeric).transpose()?.unwrap_or_else(|| call("numeric", [take(expr)])))
        }
        DataType::Varchar(Some(CharacterLength::IntegerLength { length, .. }))
        | DataType::CharacterVarying(Some(CharacterLength::IntegerLength { length, .. })) => {
            Some(call("left", [cast(take(expr), DataType::Text), number(length)]))
        }
        DataType::Char(_) | DataType::Character(_) if let ColumnType::Char { max_chars } = column_type(ty)? => {
            Some(call("rtrim", [call("left", [cast(take(expr), DataType::Text), number(max_chars)])]))
        }
        _ => None,
    })
}

/// Whether this is what a cast to `"char"` has been respelled as.
fn is_one_byte(expr: &mut Expr) -> bool {
    match expr {
        Expr::Nested(inner) => is_one_byte(inner),
        Expr::Function(call) if last_name(&call.name) == "named_cast" => {
            arguments(call).next().is_some_and(is_one_byte)
        }
        Expr::Cast { data_type: DataType::Custom(name, _), .. } => last_name(name) == "char",
        _ => false,
    }
}

/// The cast inside the call that `'{a,b}'::varchar[]` has been respelled as. Drivers send arrays of strings in this form.
pub(super) fn uncast_varchars(array: &Expr) -> Option<&Expr> {
    let Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. }) = array else {
        return None;
    };
    let ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(inner)) = list.args.first()? else { return None };
    let Expr::Cast { expr, data_type, .. } = inner else { return None };
    let is_varchar = item_type(data_type) == Some(ColumnType::Varchar { max_chars: None });
    (last_name(name) == "named_cast" && is_varchar && string_in(expr).is_some()).then_some(inner)
}
