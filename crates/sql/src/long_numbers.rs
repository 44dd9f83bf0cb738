//! Constant expressions with a number that is too long for a `NUMERIC`, but whose own value is not.
//!
//! `round(3.14159…, 5)` with 50 digits, `1e40 + 1 - 1e40` and `1e-400 > 0` are computed exactly before they are planned.
//! So are `1e-30 * 3` and `1e-30 * 3 = 3e-30`, whose numbers would otherwise be [floats](is_extreme_float).

use dashu_float::DBig;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, UnaryOperator, Value,
};

use crate::types::input::Decimal;

/// These bound the work: the operators and literals of an expression, and the digits of each of its values, as PostgreSQL does.
const MAX_NODES: usize = 16;
const MAX_DIGITS: usize = 131_072 + 16_383;

/// This many digits tell any two floats apart.
const MAX_FLOAT_DIGITS: usize = 17;

pub enum FoldedConstant {
    Truth(bool),
    /// Its digits, which fit a `NUMERIC`.
    Number(String),
    /// The digits of a product that has the type of a float. They are so few that the nearest float shows them all.
    Float(String),
}

/// Whether a number is written as a float is, such as `1e300`, and is too large or too small to compute with as a `NUMERIC`.
pub fn is_extreme_float(digits: &str) -> bool {
    let Some((mantissa, _)) = digits.split_once(['e', 'E']) else { return false };
    mantissa.replace('.', "").trim_matches('0').len() <= MAX_FLOAT_DIGITS
        && digits.parse::<f64>().is_ok_and(|value| value != 0.0 && !(1e-20..1e38).contains(&value))
}

/// The value of an operator or a call, if it is such an expression.
pub fn fold(expr: &Expr) -> Option<FoldedConstant> {
    use BinaryOperator::*;
    let (mut nodes, mut numbers) = (0, Vec::new());
    is_constant(expr, &mut nodes, &mut numbers).then_some(())?;
    let has_long_number = numbers.iter().any(|digits| Decimal::from_exact_text(digits.as_bytes()).is_err());
    let has_float = numbers.iter().any(|digits| is_extreme_float(digits));
    if !has_long_number && !has_float {
        return None;
    }
    match expr {
        Expr::BinaryOp { left, op: op @ (Eq | NotEq | Lt | LtEq | Gt | GtEq), right } => {
            let order = value(left)?.cmp(&value(right)?);
            Some(FoldedConstant::Truth(match op {
                Eq => order.is_eq(),
                NotEq => order.is_ne(),
                Lt => order.is_lt(),
                LtEq => order.is_le(),
                Gt => order.is_gt(),
                _ => order.is_ge(),
            }))
        }
        Expr::BinaryOp { .. } | Expr::Function(_) => {
            let (digits, exponent) = value(expr)?.into_repr().into_parts();
            let digits = i128::try_from(digits).ok()?;
            let number = format!("{digits}e{exponent}");
            if has_long_number && Decimal::from_exact_text(number.as_bytes()).is_ok() {
                return Some(FoldedConstant::Number(number));
            }
            let is_float = has_float && matches!(expr, Expr::BinaryOp { op: Multiply, .. });
            let is_exact = digits.unsigned_abs() < 10_u128.pow(f64::DIGITS) && number.parse().is_ok_and(f64::is_normal);
            (is_float && is_exact).then_some(FoldedConstant::Float(number))
        }
        _ => None,
    }
}

/// The name and the arguments of a plain call.
fn call(expr: &Expr) -> Option<(String, Vec<&Expr>)> {
    let Expr::Function(function) = expr else { return None };
    let FunctionArguments::List(list) = &function.args else { return None };
    let is_plain = function.over.is_none() && function.filter.is_none() && function.within_group.is_empty();
    (is_plain && list.duplicate_treatment.is_none() && list.clauses.is_empty()).then_some(())?;
    let arguments = list.args.iter().map(|argument| match argument {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    });
    Some((function.name.to_string().to_ascii_lowercase(), arguments.collect::<Option<_>>()?))
}

fn is_constant(expr: &Expr, nodes: &mut usize, numbers: &mut Vec<String>) -> bool {
    *nodes += 1;
    let operands = match expr {
        _ if *nodes > MAX_NODES => return false,
        Expr::Value(literal) if let Value::Number(digits, _) = &literal.value => {
            numbers.push(digits.replace('_', ""));
            vec![]
        }
        Expr::Nested(operand) | Expr::UnaryOp { expr: operand, .. } => vec![&**operand],
        Expr::BinaryOp { left, right, .. } => vec![&**left, right],
        _ if let Some((_, arguments)) = call(expr) => arguments,
        _ => return false,
    };
    operands.into_iter().all(|operand| is_constant(operand, nodes, numbers))
}

fn value(expr: &Expr) -> Option<DBig> {
    let number = match expr {
        Expr::Value(literal) if let Value::Number(digits, _) = &literal.value => {
            let (mantissa, exponent) = digits.split_once(['e', 'E']).unwrap_or((digits, "0"));
            let (mantissa, exponent) =
                (Some(mantissa).filter(|it| it.len() <= MAX_DIGITS)?, exponent.parse::<i32>().ok()?);
            mantissa.parse::<DBig>().ok()? << exponent as isize
        }
        Expr::Nested(operand) => value(operand)?,
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => -value(expr)?,
        Expr::BinaryOp { left, op: BinaryOperator::Plus, right } => value(left)? + value(right)?,
        Expr::BinaryOp { left, op: BinaryOperator::Minus, right } => value(left)? - value(right)?,
        Expr::BinaryOp { left, op: BinaryOperator::Multiply, right } => value(left)? * value(right)?,
        _ => {
            let (name, arguments) = call(expr)?;
            let places = match arguments[..] {
                [_] => 0,
                [_, places] => {
                    places.to_string().parse::<i32>().ok()?.clamp(-(MAX_DIGITS as i32), MAX_DIGITS as i32) as isize
                }
                _ => return None,
            };
            match &*name {
                "round" => (value(arguments[0])? << places).round() >> places,
                "trunc" => (value(arguments[0])? << places).trunc() >> places,
                _ => return None,
            }
        }
    };
    // A precision of zero is unlimited, so that nothing is rounded.
    let is_bounded = number.digits() + number.repr().exponent().unsigned_abs() <= MAX_DIGITS;
    is_bounded.then(|| DBig::from_repr(number.into_repr(), dashu_float::Context::new(0)))
}
