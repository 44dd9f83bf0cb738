//! Which of its two forms a `NUMERIC` has in a plan.
//!
//! A `Decimal128` is one whose scale is the same in every row, and that is sure to fit 38 digits. Any other is a [plain](NUMERIC)
//! one, with a scale for each value. Both have PostgreSQL's digits, so the choice changes only how fast a query is.

use datafusion::arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, ScalarUDF};
use itertools::Itertools;
use silt_core::{Numeric, Result};
use silt_sql::functions::LazyUdf;
pub use silt_sql::functions::numeric::is_exact;
use silt_sql::functions::numeric::{NUMERIC_ADD, NUMERIC_DIV, NUMERIC_MOD, NUMERIC_MUL, NUMERIC_SUB};
use silt_sql::types::NUMERIC;

/// The most digits that the values of an integer or a decimal have, on each side of the point.
#[derive(Clone, Copy)]
pub struct MaxDigits {
    whole: u8,
    scale: u8,
}

impl MaxDigits {
    pub fn of(ty: &DataType) -> Option<Self> {
        let (precision, scale) = match *ty {
            DataType::Decimal128(precision, scale) => (precision, u8::try_from(scale).ok()?),
            DataType::Int16 => (5, 0),
            DataType::Int32 => (10, 0),
            _ if ty.is_integer() => (19, 0),
            _ => return None,
        };
        Some(Self { whole: precision - scale, scale })
    }

    /// A written integer has only its own digits, whatever its type is.
    pub fn of_operand(operand: &Expr, ty: &DataType) -> Option<Self> {
        match written_integer(operand).filter(|_| ty.is_integer()) {
            Some(value) => Some(Self { whole: count_digits(value.into()), scale: 0 }),
            None => Self::of(ty),
        }
    }

    /// DataFusion's type of a sum gains a digit with each term, though only each tenfold of terms can add one.
    fn of_sum(operand: &Expr, ty: &DataType, schema: &DFSchema) -> Option<Self> {
        let (own, mut first, mut terms) = (Self::of_operand(operand, ty)?, operand, Vec::new());
        while let Expr::BinaryExpr(sum) = first
            && matches!(sum.op, Operator::Plus | Operator::Minus)
        {
            terms.push(&*sum.right);
            first = &sum.left;
        }
        if terms.is_empty() || !ty.is_decimal() {
            return Some(own);
        }
        let digits = |term: &Expr| Self::of_operand(term, &term.get_type(schema).ok()?);
        let widest = terms.iter().copied().chain([first]).try_fold(0, |most, term| Some(digits(term)?.whole.max(most)));
        Some(
            widest.map_or(own, |whole| Self { whole: own.whole.min(whole + count_digits(terms.len() as i128)), ..own }),
        )
    }

    fn fit(self) -> bool {
        self.whole + self.scale <= DECIMAL128_MAX_PRECISION
    }

    /// The decimal type that also has a value between any two of these, and one beyond each end.
    pub fn with_halves(self) -> Option<DataType> {
        let finer = Self { scale: self.scale + 1, ..self };
        finer.fit().then_some(DataType::Decimal128(DECIMAL128_MAX_PRECISION, finer.scale as i8))
    }

    /// Those of a type that holds the values of both.
    fn with(self, other: Self) -> Self {
        Self { whole: self.whole.max(other.whole), scale: self.scale.max(other.scale) }
    }
}

pub fn written_integer(operand: &Expr) -> Option<i64> {
    match operand {
        Expr::Cast(cast) if cast.field.data_type().is_integer() => written_integer(&cast.expr),
        Expr::Literal(ScalarValue::Int64(value), _) => *value,
        _ => None,
    }
}

fn count_digits(coefficient: i128) -> u8 {
    coefficient.unsigned_abs().checked_ilog10().unwrap_or(0) as u8 + 1
}

/// Whether it is a `NUMERIC`, in either form.
pub fn is_numeric(ty: &DataType) -> bool {
    *ty == NUMERIC || ty.is_decimal()
}

pub fn is_number(ty: &DataType) -> bool {
    is_exact(ty) || ty.is_floating()
}

/// The type of an array's items, however many dimensions it has. Any other type is returned as it is.
pub fn innermost(ty: &DataType) -> &DataType {
    if let DataType::List(item) = ty { innermost(item.data_type()) } else { ty }
}

/// The type that has `item` in place of the [`innermost`].
pub fn with_innermost(ty: &DataType, item: DataType) -> DataType {
    match ty {
        DataType::List(own) => DataType::new_list(with_innermost(own.data_type(), item), true),
        _ => item,
    }
}

/// The precision and scale of the narrowest decimal that holds a number with all its places, if any does.
pub(crate) fn decimal_digits(number: &Numeric) -> Option<(u8, u8)> {
    let (coefficient, scale) = number.small()?;
    let scale = u8::try_from(scale).ok()?;
    let precision = count_digits(coefficient).max(scale);
    (precision <= DECIMAL128_MAX_PRECISION).then_some((precision, scale))
}

/// The type of a quoted literal that is read as a `NUMERIC`.
pub fn type_of_text(text: &str) -> Result<DataType> {
    let decimal = decimal_digits(&Numeric::parse(text.as_bytes())?);
    Ok(decimal.map_or(NUMERIC, |(precision, scale)| DataType::Decimal128(precision, scale as i8)))
}

/// Whether one decimal type holds the values of all these, so that they can be compared in it.
pub fn share_a_decimal(numbers: impl IntoIterator<Item = MaxDigits>) -> bool {
    numbers.into_iter().reduce(MaxDigits::with).is_none_or(MaxDigits::fit)
}

/// The type in which two values are compared, if one of them is a plain `NUMERIC` or an array of them.
pub fn compared_with_plain(a: &DataType, b: &DataType) -> Option<DataType> {
    let plain = [a, b].into_iter().find(|ty| *innermost(ty) == NUMERIC)?;
    let has_floats = [a, b].into_iter().any(|ty| innermost(ty).is_floating());
    Some(with_innermost(plain, if has_floats { DataType::Float64 } else { NUMERIC }))
}

/// Whether a value that is chosen among these has the same scale, whichever it is.
pub fn share_a_scale(types: &[DataType]) -> bool {
    types.iter().filter_map(MaxDigits::of).map(|digits| digits.scale).all_equal()
}

/// Whether `nullif` of these keeps the scale of the first, if both are cast to one decimal type.
pub fn keeps_first_scale(first: MaxDigits, second: MaxDigits) -> bool {
    first.scale >= second.scale && first.with(second).fit()
}

/// The function for an operator, if its result is a plain `NUMERIC`.
pub fn plain_operator(op: Operator, operands: [(&Expr, &DataType); 2], schema: &DFSchema) -> Option<&'static LazyUdf> {
    let types = operands.map(|(_, ty)| ty);
    if !types.into_iter().any(is_numeric) || !types.into_iter().all(|ty| is_exact(ty) || ty.is_null()) {
        return None;
    }
    let [left, right] = operands.map(|(operand, ty)| MaxDigits::of_sum(operand, ty, schema));
    // DataFusion gives a null the type of the other operand.
    let (left, right) = (left.or(right), right.or(left));
    let outgrows = |result: fn(MaxDigits, MaxDigits) -> MaxDigits| {
        types.contains(&&NUMERIC) || left.zip(right).is_some_and(|(left, right)| !result(left, right).fit())
    };
    let sum = |a: MaxDigits, b: MaxDigits| MaxDigits { whole: a.whole.max(b.whole) + 1, ..a.with(b) };
    let product = |a: MaxDigits, b: MaxDigits| MaxDigits { whole: a.whole + b.whole, scale: a.scale + b.scale };
    match op {
        Operator::Plus if outgrows(sum) => Some(&NUMERIC_ADD),
        Operator::Minus if outgrows(sum) => Some(&NUMERIC_SUB),
        Operator::Multiply if outgrows(product) => Some(&NUMERIC_MUL),
        Operator::Modulo if outgrows(MaxDigits::with) => Some(&NUMERIC_MOD),
        Operator::Divide => Some(&NUMERIC_DIV),
        _ => None,
    }
}

/// The call of an operator's function. DataFusion takes cubic time over a chain of calls, so a long sum is made a shallow tree,
/// which has the same value. A short one stays as it was written, since a part of it may be a key of `GROUP BY`.
pub fn operate(function: &LazyUdf, left: Expr, right: Expr) -> Expr {
    const MAX_CHAIN: usize = 8;
    fn is_sum(function: &ScalarUDF) -> bool {
        *function == **NUMERIC_ADD || *function == **NUMERIC_SUB
    }
    fn height(sum: &Expr) -> usize {
        match sum {
            Expr::ScalarFunction(call) if is_sum(&call.func) => 1 + call.args.iter().map(height).max().unwrap_or(0),
            _ => 0,
        }
    }
    // A parameter takes its type from the operand beside it.
    let is_parameter = |term: &Expr| matches!(term, Expr::Placeholder(_));
    match left {
        Expr::ScalarFunction(mut sum)
            if is_sum(function)
                && is_sum(&sum.func)
                && let [earlier, last] = &sum.args[..]
                && height(earlier) >= MAX_CHAIN.max(height(last) + 1)
                && !is_parameter(last)
                && !is_parameter(&right) =>
        {
            let inner = if sum.func == **function { &NUMERIC_ADD } else { &NUMERIC_SUB };
            sum.args[1] = operate(inner, std::mem::take(&mut sum.args[1]), right);
            Expr::ScalarFunction(sum)
        }
        left => function.call(vec![left, right]),
    }
}

/// The operands of a call that stands for an operator.
pub fn operands_of(expr: &Expr) -> Option<&[Expr]> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let operators = [&NUMERIC_ADD, &NUMERIC_SUB, &NUMERIC_MUL, &NUMERIC_DIV, &NUMERIC_MOD];
    operators.into_iter().any(|operator| call.func == **operator).then_some(&call.args)
}
