//! Arithmetic whose result is a plain `NUMERIC`, as a [`Term`] for each block.
//!
//! A block of money holds integers at one scale, so its sums add codes as those of a decimal do. But the next block may have
//! another scale, and a value may show fewer places than its block has. A sum shows the most that any of its values does.
//!
//! ```text
//! 1.5  2.25  3      codes 150 225 300 at scale 2, showing 1, 2 and 0 places      1.5 + 3 = 450 at scale 2, shown as 4.5
//! ```

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::buffer::NullBuffer;
use datafusion::common::ScalarValue;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use silt_core::Numeric;
use silt_core::numeric::POWERS_OF_TEN;
use silt_part::Vector;
use silt_part::numeric::NumericBuilder;
use silt_part::vector::Values;
use silt_sql::types::NUMERIC;

use super::Expr;
use super::formula::{Frame, FrameFormula, StoredColumn};
use super::occupancy::RowBuckets;
use super::term::{Arithmetic, Term, digits_of};

/// At a greater scale, not even a unit fits in 64 bits.
const MAX_SCALE: u8 = 18;

pub enum PlainTerm {
    /// An integer or a decimal, with its scale.
    Fixed(Term, u8),
    Column(StoredColumn),
    Arithmetic(Box<Self>, Arithmetic, Box<Self>),
}

impl PlainTerm {
    /// `expr` is one of the formula's expressions, or a subexpression of one.
    pub fn read(expr: &Expr, formula: &FrameFormula) -> Option<Self> {
        let ty = formula.type_of(expr)?;
        if ty != NUMERIC {
            return Some(Self::Fixed(Term::read(expr, formula)?, digits_of(&ty)?.0.try_into().ok()?));
        } else if let Some(column) = expr.downcast_ref::<Column>() {
            return Some(Self::Column(formula.inputs[column.index()]));
        } else if let Some(literal) = expr.downcast_ref::<Literal>() {
            let (coefficient, scale) = number_of(literal.value())?.small()?;
            return Some(Self::Fixed(Term::Constant(coefficient.try_into().ok()?), scale.try_into().ok()?));
        }
        let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
        let operand = |expr| Self::read(expr, formula).map(Box::new);
        let (left, arithmetic, right) = match (call.name(), call.args()) {
            ("pg_cast" | "numeric", [value, ..]) => return Self::read(value, formula),
            ("numeric_neg", [value]) => (Self::Fixed(Term::Constant(0), 0).into(), Arithmetic::Subtract, value),
            ("numeric_add", [left, right]) => (operand(left)?, Arithmetic::Add, right),
            ("numeric_sub", [left, right]) => (operand(left)?, Arithmetic::Subtract, right),
            ("numeric_mul", [left, right]) => (operand(left)?, Arithmetic::Multiply, right),
            _ => return None,
        };
        Some(Self::Arithmetic(left, arithmetic, operand(right)?))
    }

    /// What computes it in this block, and at what scale. `None` unless every value in the block's columns has a code.
    pub fn in_block(&self, vectors: &[Arc<Vector>]) -> Option<(Term, u8)> {
        let (term, scale) = match self {
            Self::Fixed(term, scale) => (term.clone(), *scale),
            &Self::Column(column) => match vectors[column.vector].values() {
                Values::Numerics(numerics) if numerics.exceptions.is_none() => (Term::Column(column), numerics.scale),
                _ => return None,
            },
            Self::Arithmetic(left, arithmetic, right) => {
                let ((left, left_scale), (right, right_scale)) = (left.in_block(vectors)?, right.in_block(vectors)?);
                let scale = arithmetic.scale(left_scale, right_scale);
                let term = match arithmetic {
                    Arithmetic::Multiply => left.with(*arithmetic, right),
                    _ => {
                        let rescaled = |term: Term, own: u8| term.shifted((scale - own).into());
                        rescaled(left, left_scale)?.with(*arithmetic, rescaled(right, right_scale)?)
                    }
                };
                (term, scale)
            }
        };
        (scale <= MAX_SCALE).then_some((term, scale))
    }

    /// Whether it is a column, all of whose values in this block show the places that the block has.
    pub fn shows_its_scale(&self, vectors: &[Arc<Vector>]) -> bool {
        let Self::Column(column) = self else { return false };
        matches!(vectors[column.vector].values(), Values::Numerics(numerics) if numerics.shown.is_none())
    }

    /// The places that every row of a block shows, if they are sure to be the same. The block must have
    /// [a term](Self::in_block), of its own columns.
    pub fn shown_by_all(&self, vectors: &Arc<[Arc<Vector>]>) -> Option<u8> {
        match self.shown(&Frame { vectors: vectors.clone(), rows: vec![Vec::new()] }) {
            ShownPlaces::All(places) => Some(places),
            ShownPlaces::Each(_) => None,
        }
    }

    /// The places that the frame's rows show. Its block must have [a term](Self::in_block).
    fn shown(&self, frame: &Frame) -> ShownPlaces {
        use ShownPlaces::{All, Each};
        match self {
            &Self::Fixed(_, scale) => All(scale),
            &Self::Column(column) => {
                let (vector, rows) = frame.column(column);
                let Values::Numerics(numerics) = vector.values() else { unreachable!("the block has a term") };
                let of_rows = |shown: &[u8]| Each(rows.iter().map(|&row| shown[row as usize]).collect());
                numerics.shown.as_deref().map_or(All(numerics.scale), of_rows)
            }
            Self::Arithmetic(left, arithmetic, right) => match (left.shown(frame), right.shown(frame)) {
                (All(left), All(right)) => All(arithmetic.scale(left, right)),
                (All(one), Each(others)) | (Each(others), All(one)) => {
                    Each(others.into_iter().map(|other| arithmetic.scale(one, other)).collect())
                }
                (Each(left), Each(right)) => {
                    Each(left.into_iter().zip(right).map(|(left, right)| arithmetic.scale(left, right)).collect())
                }
            },
        }
    }
}

impl Arithmetic {
    fn scale(self, left: u8, right: u8) -> u8 {
        if let Self::Multiply = self { left + right } else { left.max(right) }
    }
}

enum ShownPlaces {
    All(u8),
    Each(Vec<u8>),
}

/// A constant that is a plain `NUMERIC`.
pub fn number_of(constant: &ScalarValue) -> Option<Numeric> {
    let ScalarValue::BinaryView(Some(encoded)) = constant else { return None };
    Numeric::decode(encoded).ok()
}

/// What makes numbers of an accumulator's totals.
pub struct Scales {
    /// That of every total.
    pub held: u8,
    /// For each bucket, the most places that one of its values shows.
    shown: Vec<u8>,
}

impl Scales {
    pub fn new(buckets: usize) -> Self {
        Self { held: 0, shown: vec![0; buckets] }
    }

    pub fn note_places(&mut self, bucket: usize, places: u8) {
        // This seldom holds, so the rows of a bucket do not wait for each other.
        if self.shown[bucket] < places {
            self.shown[bucket] = places;
        }
    }

    /// Notes the places of the rows that are being added.
    pub fn note(&mut self, term: &PlainTerm, frame: &Frame, buckets: &RowBuckets) {
        let mut raise = |bucket: u32, places: u8| self.note_places(bucket as usize, places);
        match (buckets, term.shown(frame)) {
            _ if frame.len() == 0 => {}
            (&RowBuckets::All(bucket), ShownPlaces::All(places)) => raise(bucket, places),
            (&RowBuckets::All(bucket), ShownPlaces::Each(places)) => raise(bucket, places.into_iter().fold(0, u8::max)),
            (RowBuckets::Each(buckets), ShownPlaces::All(places)) => buckets.iter().for_each(|&it| raise(it, places)),
            (RowBuckets::Each(buckets), ShownPlaces::Each(places)) => {
                buckets.iter().zip(places).for_each(|(&bucket, places)| raise(bucket, places));
            }
        }
    }

    /// The totals of the groups that have `lanes` buckets from each of `firsts`, as an array of numbers.
    pub fn numbers(&self, totals: &[i64], firsts: &[u32], lanes: usize, nulls: Option<NullBuffer>) -> ArrayRef {
        let mut numbers = NumericBuilder::with_capacity(totals.len());
        for (group, (&total, &first)) in totals.iter().zip(firsts).enumerate() {
            let places = self.shown[first as usize..][..lanes].iter().copied().fold(0, u8::max);
            let coefficient = total / POWERS_OF_TEN[usize::from(self.held - places)] as i64;
            let is_valid = nulls.as_ref().is_none_or(|nulls| nulls.is_valid(group));
            numbers.push(is_valid.then_some(&Numeric::new(coefficient.into(), places.into())));
        }
        Arc::new(numbers.finish())
    }

    pub fn size_bytes(&self) -> usize {
        self.shown.len()
    }
}
