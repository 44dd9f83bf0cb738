//! Joins a quotient with the arithmetic that would enlarge the error of its rounding, into one [`NUMERIC_FORMULA`].

use datafusion::arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, binary_expr, cast, lit};
use silt_sql::functions::arithmetic::{NUMERIC_DIV, NUMERIC_MUL, exact_scale};
use silt_sql::functions::casts::{PG_CAST, TO_NUMERIC};
use silt_sql::functions::formula::{NUMERIC_FORMULA, OPERAND};

use super::targets::quoted;

/// The formula for a product, a quotient or a cast to more digits, if one of its operands has been rounded.
pub(super) fn of(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    let steps = match expr {
        Expr::Cast(cast) if is_rounded(&cast.expr) => match (cast.expr.get_type(schema)?, cast.field.data_type()) {
            (DataType::Decimal128(..), DataType::Float64) => &*cast.expr,
            (DataType::Decimal128(_, from), DataType::Decimal128(_, to)) if *to > from => &*cast.expr,
            _ => return Ok(None),
        },
        _ if matches!(operation(expr), Some(('*' | '/', operands)) if operands.into_iter().any(is_rounded)) => expr,
        _ => return Ok(None),
    };
    if !matches!(steps.get_type(schema)?, DataType::Decimal128(..)) {
        return Ok(None);
    }
    let mut formula = PostfixSteps::default();
    formula.add(steps, schema)?;
    let ty = lit(ScalarValue::new_zero(&expr.get_type(schema)?)?);
    Ok(Some(NUMERIC_FORMULA.call([vec![lit(formula.steps.join(" ")), ty], formula.operands].concat())))
}

/// `a / b > 0` as `(a / b)::float8 > 0`, so that a tiny quotient is not taken for zero.
pub(super) fn compare_with_zero(expr: &Expr, schema: &DFSchema) -> Result<Option<Expr>> {
    use Operator::*;
    let Expr::BinaryExpr(it) = expr else { return Ok(None) };
    let (value, op) = match it.op.swap() {
        _ if !matches!(it.op, Eq | NotEq | Lt | LtEq | Gt | GtEq) => return Ok(None),
        _ if is_zero(&it.right) => (&it.left, it.op),
        Some(swapped) if is_zero(&it.left) => (&it.right, swapped),
        _ => return Ok(None),
    };
    if !is_rounded(value) {
        return Ok(None);
    }
    let float = of(&cast(Expr::clone(value), DataType::Float64), schema)?;
    Ok(float.map(|float| binary_expr(float, op, lit(0.0))))
}

fn is_zero(expr: &Expr) -> bool {
    match expr {
        Expr::Cast(cast) => is_zero(&cast.expr),
        Expr::ScalarFunction(call) if call.func == *TO_NUMERIC || call.func == *PG_CAST => is_zero(&call.args[0]),
        Expr::Literal(value, _) => {
            value.data_type().is_numeric() && ScalarValue::new_zero(&value.data_type()).is_ok_and(|zero| zero == *value)
        }
        _ => false,
    }
}

fn operation(expr: &Expr) -> Option<(char, [&Expr; 2])> {
    match expr {
        Expr::BinaryExpr(binary) => match binary.op {
            Operator::Plus => Some('+'),
            Operator::Minus => Some('-'),
            Operator::Multiply => Some('*'),
            _ => None,
        }
        .map(|operator| (operator, [&*binary.left, &*binary.right])),
        Expr::ScalarFunction(call) if call.func == *NUMERIC_DIV => Some(('/', [&call.args[0], &call.args[1]])),
        Expr::ScalarFunction(call) if call.func == *NUMERIC_MUL => Some(('*', [&call.args[0], &call.args[1]])),
        _ => None,
    }
}

/// Whether it is a quotient or a rounded product, or is computed from one by arithmetic alone.
pub(super) fn is_rounded(expr: &Expr) -> bool {
    match expr {
        Expr::ScalarFunction(call) if call.func == *TO_NUMERIC => is_rounded(&call.args[0]),
        Expr::ScalarFunction(call) if call.func == *NUMERIC_FORMULA => {
            call.args[1].as_literal().is_some_and(|zero| zero.data_type().is_decimal())
        }
        Expr::ScalarFunction(_) => operation(expr).is_some(),
        Expr::Negative(operand) => is_rounded(operand),
        _ => operation(expr).is_some_and(|(_, operands)| operands.into_iter().any(is_rounded)),
    }
}

#[derive(Default)]
struct PostfixSteps {
    steps: Vec<String>,
    operands: Vec<Expr>,
}

impl PostfixSteps {
    fn add(&mut self, expr: &Expr, schema: &DFSchema) -> Result<()> {
        let scale = || Ok::<_, datafusion::common::DataFusionError>(exact_scale(&expr.get_type(schema)?).unwrap_or(0));
        match expr {
            _ if !is_rounded(expr) => self.add_operand(expr),
            _ if let Some((operator, operands)) = operation(expr) => {
                operands.into_iter().try_for_each(|operand| self.add(operand, schema))?;
                self.steps.push(format!("{operator}{}", scale()?));
            }
            Expr::Negative(operand) => {
                self.add_operand(&lit(0));
                self.add(operand, schema)?;
                self.steps.push(format!("-{}", scale()?));
            }
            Expr::ScalarFunction(call) if call.func == *TO_NUMERIC => self.add(&call.args[0], schema)?,
            // The formula of a cast ends in a step of another scale, and must be rounded as the cast says.
            Expr::ScalarFunction(call)
                if let Some(steps) = quoted(&call.args[0])
                    && steps.rsplit(['+', '-', '*', '/']).next() == Some(&scale()?.to_string()) =>
            {
                self.steps.push(steps.to_owned());
                self.operands.extend_from_slice(&call.args[2..]);
            }
            _ => self.add_operand(expr),
        }
        Ok(())
    }

    fn add_operand(&mut self, operand: &Expr) {
        self.steps.push(OPERAND.to_owned());
        self.operands.push(operand.clone());
    }
}
