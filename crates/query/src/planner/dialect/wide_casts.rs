//! Casts to a `NUMERIC` of over 38 digits, such as `numeric(65,30)`.
//!
//! Silt's functions know no such decimal, so the cast is [narrowed](silt_sql::types::declared::limit_precision), which leaves little
//! room before the point. It can stay as DataFusion's decimal of 256 bits where it is sure to meet no function and no float.

use datafusion::sql::sqlparser::ast::{BinaryOperator, DataType, ExactNumberInfo, Expr, Value};
use silt_core::ColumnType;
use silt_sql::types::declared::column_type;

use crate::planner::tree::syntax::literal;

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

fn wide_type(operand: &mut Expr) -> Option<(&mut DataType, ExactNumberInfo)> {
    match operand {
        Expr::Nested(inner) => wide_type(inner),
        Expr::Cast { data_type, .. } => {
            let (DataType::Numeric(digits) | DataType::Decimal(digits)) = *data_type else { return None };
            matches!(digits, ExactNumberInfo::PrecisionAndScale(39..=76, 17..=38)).then_some((data_type, digits))
        }
        _ => None,
    }
}

/// Gives a cast that has been spared its own type back.
pub(super) fn restore(ty: &mut DataType) {
    if let DataType::BigNumeric(digits) = *ty {
        *ty = DataType::Numeric(digits);
    }
}
