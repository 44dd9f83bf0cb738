//! Casts to a `NUMERIC` of over 38 digits, such as `numeric(65,30)`.
//!
//! Silt's functions know no such decimal, so the cast is [narrowed](silt_sql::types::declared::limit_precision), which leaves little
//! room before the point. It can stay as DataFusion's decimal of 256 bits where it is sure to meet no function and no float.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, ExactNumberInfo, Expr, GroupByExpr, Select, SelectItem, Value,
};
use silt_core::ColumnType;
use silt_sql::types::declared::column_type;

use crate::planner::tree::syntax::{literal, name_of};

/// Gives a type that is not narrowed to the wide casts that are compared only with plain numbers and each other, or cast to an exact number.
pub(super) fn spare(expr: &mut Expr) {
    use BinaryOperator::*;
    use ColumnType::{BigInt, Int, Numeric};
    let operands: Vec<&mut Expr> = match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right } => vec![left, right],
        Expr::Between { expr, low, high, .. } => vec![expr, low, high],
        Expr::InList { expr, list, .. } => std::iter::once(&mut **expr).chain(list).collect(),
        Expr::Cast { expr, data_type, .. } if matches!(column_type(data_type), Ok(Numeric { .. } | Int | BigInt)) => {
            vec![expr]
        }
        _ => return,
    };
    // A quoted number would be rounded to the cast's scale, and one with an exponent may be a float.
    let is_plain = |it: &Expr| matches!(literal(it), Some(Value::Number(digits, _)) if !digits.contains(['e', 'E']));
    let casts: Option<Vec<_>> = operands.into_iter().filter(|it| !is_plain(it)).map(wide_type).collect();
    for (ty, digits) in casts.into_iter().flatten() {
        *ty = DataType::BigNumeric(digits);
    }
}

/// Whether a `SELECT` groups by a wide cast, which a key may also name by its item's number or alias.
pub(super) fn is_key_of(select: &Select) -> bool {
    let GroupByExpr::Expressions(keys, _) = &select.group_by else { return false };
    let is_named_by = |key: &Expr, place: usize, item: &SelectItem| match (key, item) {
        (Expr::Identifier(name), SelectItem::ExprWithAlias { expr, alias }) => {
            name_of(name) == name_of(alias) && is_wide(expr)
        }
        (Expr::Value(_), SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) => {
            is_wide(expr) && key.to_string().parse() == Ok(place + 1)
        }
        _ => false,
    };
    let is_key = |key: &Expr| {
        is_wide(key) || select.projection.iter().enumerate().any(|(place, item)| is_named_by(key, place, item))
    };
    keys.iter().any(|key| match key {
        Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) => sets.iter().flatten().any(is_key),
        other => is_key(other),
    })
}

fn is_wide(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(inner) => is_wide(inner),
        _ => matches!(expr, Expr::Cast { data_type, .. } if wide_digits(data_type).is_some()),
    }
}

fn wide_digits(ty: &DataType) -> Option<ExactNumberInfo> {
    let (DataType::Numeric(digits) | DataType::Decimal(digits)) = *ty else { return None };
    matches!(digits, ExactNumberInfo::PrecisionAndScale(39..=76, 17..=38)).then_some(digits)
}

fn wide_type(operand: &mut Expr) -> Option<(&mut DataType, ExactNumberInfo)> {
    match operand {
        Expr::Nested(inner) => wide_type(inner),
        Expr::Cast { data_type, .. } => wide_digits(data_type).map(|digits| (data_type, digits)),
        _ => None,
    }
}

/// Gives a cast that has been spared its own type back.
pub(super) fn restore(ty: &mut DataType) {
    if let DataType::BigNumeric(digits) = *ty {
        *ty = DataType::Numeric(digits);
    }
}
