//! Integer and decimal arithmetic, straight from codes.
//!
//! It checks nothing for each row. A block's smallest and largest values bound every step of the arithmetic, and if
//! any step might overflow, the block is left to DataFusion, which computes it more widely or fails as it should:
//!
//! ```text
//! price * (1 - discount)     price 900.00 ..= 104,950.00, discount 0.00 ..= 0.10     at most 104,950.0000: safe
//! ```

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int64Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Decimal128Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Column, Literal};
use silt_part::vector::{Numerics, Values};
use silt_part::{Vector, with_codes};

use super::Expr;
use super::formula::{Frame, FrameFormula, StoredColumn, code_at, integers};

/// A decimal is its digits, without the point. What a term gives for a row with a null input means nothing.
#[derive(Clone)]
pub enum Term {
    Column(StoredColumn),
    Constant(i64),
    Arithmetic(Box<Term>, Arithmetic, Box<Term>),
    /// The same value, in a type that holds no greater magnitude than this.
    Within(Box<Term>, i64),
}

#[derive(Clone, Copy)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
}

/// `factor × column + offset`.
#[derive(Clone, Copy)]
pub struct Linear {
    pub column: Option<StoredColumn>,
    pub factor: i64,
    pub offset: i64,
}

impl Term {
    /// `expr` is one of the formula's expressions, or a subexpression of one.
    pub fn read(expr: &Expr, formula: &FrameFormula) -> Option<Self> {
        if let Some(column) = expr.downcast_ref::<Column>() {
            return Some(Self::Column(formula.inputs[column.index()]));
        } else if let Some(literal) = expr.downcast_ref::<Literal>() {
            return Some(Self::Constant(integer_of(literal.value())?.try_into().ok()?));
        }
        let digits = |expr: &Expr| digits_of(&formula.type_of(expr)?);
        let (scale, limit) = digits(expr)?;
        let rescaled = |operand: &Expr| Self::read(operand, formula)?.shifted(scale.checked_sub(digits(operand)?.0)?);
        let term = match (expr.downcast_ref::<CastExpr>(), arithmetic_of(expr)) {
            (Some(cast), _) => rescaled(cast.expr())?,
            (_, Some((left, Arithmetic::Multiply, right))) if digits(left)?.0 + digits(right)?.0 == scale => {
                Self::read(left, formula)?.with(Arithmetic::Multiply, Self::read(right, formula)?)
            }
            (_, Some((_, Arithmetic::Multiply, _)) | None) => return None,
            (_, Some((left, arithmetic, right))) => rescaled(left)?.with(arithmetic, rescaled(right)?),
        };
        Some(Self::Within(Box::new(term), limit))
    }

    /// The same value with so many more places.
    pub fn shifted(self, places: u32) -> Option<Self> {
        Some(match (self, 10_i64.checked_pow(places)?) {
            (term, 1) => term,
            (Self::Constant(constant), factor) => Self::Constant(constant.checked_mul(factor)?),
            (term, factor) => term.with(Arithmetic::Multiply, Self::Constant(factor)),
        })
    }

    pub fn with(self, arithmetic: Arithmetic, right: Self) -> Self {
        Self::Arithmetic(Box::new(self), arithmetic, Box::new(right))
    }

    /// The term as `factor × column + offset`, if it is that. The two numbers are right only modulo 2⁶⁴.
    pub fn as_linear(&self) -> Option<Linear> {
        let (left, arithmetic, right) = match self {
            &Self::Column(column) => return Some(Linear { column: Some(column), factor: 1, offset: 0 }),
            &Self::Constant(offset) => return Some(Linear { column: None, factor: 0, offset }),
            Self::Within(term, _) => return term.as_linear(),
            Self::Arithmetic(left, arithmetic, right) => (left.as_linear()?, arithmetic, right.as_linear()?),
        };
        let column = left.column.xor(right.column);
        if column.is_none() && left.column.is_some() {
            return None;
        }
        let (factor, offset) = match arithmetic {
            Arithmetic::Add => (left.factor.wrapping_add(right.factor), left.offset.wrapping_add(right.offset)),
            Arithmetic::Subtract => (left.factor.wrapping_sub(right.factor), left.offset.wrapping_sub(right.offset)),
            // One of the factors is zero.
            Arithmetic::Multiply => (
                left.factor.wrapping_mul(right.offset).wrapping_add(right.factor.wrapping_mul(left.offset)),
                left.offset.wrapping_mul(right.offset),
            ),
        };
        Some(Linear { column, factor, offset })
    }

    /// The least and the greatest that it can be in this block, if it can be computed there.
    pub fn bounds(&self, vectors: &[Arc<Vector>]) -> Option<(i64, i64)> {
        match self {
            Self::Column(input) => match *vectors[input.vector].values() {
                Values::Ints { min, max, .. } | Values::Numerics(Numerics { min, max, .. }) => Some((min, max)),
                _ => None,
            },
            &Self::Constant(constant) => Some((constant, constant)),
            Self::Within(term, limit) => term.bounds(vectors).filter(|(min, max)| -limit <= *min && max <= limit),
            Self::Arithmetic(left, arithmetic, right) => {
                let ((a, b), (c, d)) = (left.bounds(vectors)?, right.bounds(vectors)?);
                let checked = match arithmetic {
                    Arithmetic::Add => i64::checked_add,
                    Arithmetic::Subtract => i64::checked_sub,
                    Arithmetic::Multiply => i64::checked_mul,
                };
                let corners = [checked(a, c)?, checked(a, d)?, checked(b, c)?, checked(b, d)?];
                corners.into_iter().min().zip(corners.into_iter().max())
            }
        }
    }

    /// Calls `visit` with each of `items` and the value of the frame's row in the same place. It must have bounds.
    #[inline(always)]
    pub fn zip<T>(&self, frame: &Frame, items: impl Iterator<Item = T>, mut visit: impl FnMut(T, i64)) {
        let mut term = self;
        while let Self::Within(inner, _) = term {
            term = inner;
        }
        match *term {
            Self::Column(input) => {
                let (vector, rows) = frame.column(input);
                let (min, _, offsets) = integers(vector);
                with_codes!(offsets, offsets => for (item, &row) in items.zip(rows) {
                    visit(item, min.wrapping_add_unsigned(code_at(offsets, row)));
                });
            }
            Self::Constant(constant) => items.for_each(|item| visit(item, constant)),
            _ => items.zip(&term.values(frame)).for_each(|(item, &value)| visit(item, value)),
        }
    }

    pub fn values(&self, frame: &Frame) -> Vec<i64> {
        match self {
            Self::Column(input) => {
                let (vector, rows) = frame.column(*input);
                let (min, _, offsets) = integers(vector);
                with_codes!(offsets, offsets => {
                    rows.iter().map(|&row| min.wrapping_add_unsigned(code_at(offsets, row))).collect()
                })
            }
            &Self::Constant(constant) => vec![constant; frame.len()],
            Self::Within(term, _) => term.values(frame),
            Self::Arithmetic(left, arithmetic, right) => {
                let mut values = left.values(frame);
                match arithmetic {
                    Arithmetic::Add => right.zip(frame, values.iter_mut(), |left, right| *left += right),
                    Arithmetic::Subtract => right.zip(frame, values.iter_mut(), |left, right| *left -= right),
                    Arithmetic::Multiply => right.zip(frame, values.iter_mut(), |left, right| *left *= right),
                }
                values
            }
        }
    }
}

fn arithmetic_of(expr: &Expr) -> Option<(&Expr, Arithmetic, &Expr)> {
    if let Some(binary) = expr.downcast_ref::<BinaryExpr>() {
        let arithmetic = match binary.op() {
            Operator::Plus => Arithmetic::Add,
            Operator::Minus => Arithmetic::Subtract,
            Operator::Multiply => Arithmetic::Multiply,
            _ => return None,
        };
        return Some((binary.left(), arithmetic, binary.right()));
    }
    let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
    match (call.name(), call.args()) {
        ("checked_add", [left, right]) => Some((left, Arithmetic::Add, right)),
        ("checked_sub", [left, right]) => Some((left, Arithmetic::Subtract, right)),
        ("checked_mul", [left, right]) => Some((left, Arithmetic::Multiply, right)),
        _ => None,
    }
}

/// How many places a type of numbers has after the point, and the greatest magnitude that both it and a term hold.
pub fn digits_of(ty: &DataType) -> Option<(u32, i64)> {
    match *ty {
        DataType::Int16 => Some((0, i16::MAX.into())),
        DataType::Int32 => Some((0, i32::MAX.into())),
        DataType::Int64 => Some((0, i64::MAX)),
        DataType::Decimal128(precision, scale) => {
            Some((scale.try_into().ok()?, 10_i64.checked_pow(precision.into()).map_or(i64::MAX, |power| power - 1)))
        }
        _ => None,
    }
}

/// A constant as a vector would hold it.
pub fn integer_of(constant: &ScalarValue) -> Option<i128> {
    match *constant {
        ScalarValue::Int16(value) => value.map(i128::from),
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => value.map(i128::from),
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => value.map(i128::from),
        ScalarValue::Time64Nanosecond(value) => value.map(i128::from),
        ScalarValue::Decimal128(value, ..) => value,
        _ => None,
    }
}

/// Values that are held as integers, as an array of their own type.
pub fn array_of(ty: &DataType, values: Vec<i64>, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
    let values = Int64Array::new(values.into(), nulls.filter(|nulls| nulls.null_count() > 0));
    match ty {
        DataType::Decimal128(..) => {
            Ok(Arc::new(values.unary::<_, Decimal128Type>(i128::from).with_data_type(ty.clone())))
        }
        _ => Ok(cast(&values, ty)?),
    }
}
