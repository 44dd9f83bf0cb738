//! Filters that test one column's codes, and clear the bits of the rows that fail.
//!
//! A comparison of integers or numbers with a constant is a range of codes, and so are two in a row. Any other predicate of one column is put to
//! each value that the block's codes can stand for, if there are few, and rows then only look their answer up:
//!
//! ```text
//! coupon LIKE 'WINTER%'     words  WINTER-1  SUMMER-7  WINTER-4     passing codes  0, 2
//! ```

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_expr::{ScalarFunctionExpr, split_conjunction};
use hashbrown::HashMap;
use itertools::Itertools;
use parking_lot::RwLock;
use silt_core::numeric::Rounding;
use silt_core::{Class, Datum, Numeric};
use silt_part::vector::{Code, Codes, Sketch, SketchedRange, Strings, Values};
use silt_part::{Vector, arrow_type, with_codes};
use silt_sql::functions::numeric::NUMERIC_KEY;

use super::Expr;
use super::formula::{FrameFormula, StoredColumn, integers, truths};
use super::mask::SelectionMask;
use super::plain_term::number_of;
use super::simd::{CodeTest, MAX_COMPARISONS};
use super::term::integer_of;

const MAX_KNOWN_BYTES: usize = 64 << 10;
/// What a known word costs beside its own bytes.
const KNOWN_WORD_BYTES: usize = 32;
/// A filter that passes one value in this many is likely to leave whole stretches of rows that later ones can skip.
const NARROW_RANGE_RATIO: i128 = 1024;
/// Beyond any integer in a vector.
const FAR: i128 = i128::MAX / 2;

/// A predicate on one column of the scanned table.
pub struct CodeFilter {
    column: StoredColumn,
    /// What it consists of, if that is only comparisons.
    comparisons: Option<Vec<(Operator, Constant)>>,
    known: RwLock<Option<KnownWords>>,
}

/// The predicate's answers for the words of earlier blocks. Most blocks of a column have the same few.
#[derive(Default)]
struct KnownWords {
    passes: HashMap<Box<[u8]>, bool>,
    null_passes: bool,
    size_bytes: usize,
}

enum Constant {
    /// As the column's vectors hold it.
    Integer(i128),
    /// A plain `NUMERIC`, whose place among the codes depends on each block's scale.
    Number(Numeric),
}

impl CodeFilter {
    pub fn read(conjunct: &Expr, predicate: &FrameFormula) -> Option<Self> {
        let [column @ StoredColumn { table: 0, .. }] = predicate.inputs[..] else { return None };
        let comparisons = split_conjunction(conjunct).into_iter().map(|part| comparison_of(part, column));
        Some(Self { column, comparisons: comparisons.collect(), known: RwLock::default() })
    }

    /// The bytes that it may read for each row. Cheap filters go first, since later ones can skip the rows that they
    /// drop. One that will drop nearly all of them counts as free, as does one that the vector's bounds decide.
    pub fn cost(&self, vectors: &[Arc<Vector>]) -> usize {
        let vector = &vectors[self.column.vector];
        let is_narrow = |range: RangeInclusive<i128>| {
            let (min, max, _) = integers(vector);
            range.end() - range.start() < i128::from(max.abs_diff(min)) / NARROW_RANGE_RATIO
        };
        let is_decided = |range: &RangeInclusive<i128>| {
            let (min, max, _) = integers(vector);
            let (min, max) = (i128::from(min), i128::from(max));
            range.contains(&min) && range.contains(&max) || *range.end() < min || max < *range.start()
        };
        match self.range_in(vector) {
            Some(range) if is_decided(&range) || vector.is_sorted() || is_narrow(range.clone()) => 0,
            Some(_) if vector.sketch().is_some() => size_of::<u16>(),
            _ => vector.size_bytes() / vector.len(),
        }
    }

    /// Clears the bits of the rows that fail. Returns false, and leaves the mask unchanged, if this block's codes
    /// cannot decide the predicate.
    pub fn apply(&self, predicate: &FrameFormula, vectors: &[Arc<Vector>], mask: &mut SelectionMask) -> bool {
        let vector = &vectors[self.column.vector];
        let Some(range) = self.range_in(vector) else {
            return self.apply_by_values(predicate, vector, mask).is_some();
        };
        keep_within(vector, &range, mask);
        if let Some(valid) = vector.nulls() {
            mask.keep_valid(valid);
        }
        true
    }

    /// The one integer that passes, if [there is a range](Self::range_in) and it has no other.
    pub fn only_value_in(&self, vector: &Vector) -> Option<i64> {
        self.range_in(vector).filter(|range| range.start() == range.end())?.into_inner().0.try_into().ok()
    }

    /// The integers that pass, if this vector holds its values as integers and the predicate only compares them.
    fn range_in(&self, vector: &Vector) -> Option<RangeInclusive<i128>> {
        self.comparisons.as_ref()?.iter().try_fold(-FAR..=FAR, |all, comparison| {
            let own = Self::range_of(comparison, vector)?;
            Some(*all.start().max(own.start())..=*all.end().min(own.end()))
        })
    }

    fn range_of((op, constant): &(Operator, Constant), vector: &Vector) -> Option<RangeInclusive<i128>> {
        let [floor, ceiling] = match (constant, vector.values()) {
            (&Constant::Integer(value), Values::Ints { .. }) => [value; 2],
            (Constant::Number(number), Values::Numerics(numerics)) if numerics.exceptions.is_none() => {
                let rounded = |rounding| Some(number.round(numerics.scale.into(), rounding).ok()?.small()?.0);
                [rounded(Rounding::Floor)?, rounded(Rounding::Ceiling)?]
            }
            _ => return None,
        }
        .map(|value| value.clamp(-FAR, FAR));
        match op {
            Operator::Eq => Some(ceiling..=floor),
            Operator::Lt => Some(-FAR..=ceiling - 1),
            Operator::LtEq => Some(-FAR..=floor),
            Operator::Gt => Some(floor + 1..=FAR),
            Operator::GtEq => Some(ceiling..=FAR),
            _ => None,
        }
    }

    /// Whether each of the values passes, and last whether a null does. The predicate may raise an error on a value that no
    /// live row has. In that case it returns `None`, and the predicate must be evaluated on the rows.
    fn answers(&self, predicate: &FrameFormula, values: Vec<Datum<'_>>) -> Option<Vec<bool>> {
        let array = Vector::arrow_of(self.column.ty, values.iter().copied().chain([Datum::Null])).ok()?;
        Some(truths(&predicate.evaluate_on(vec![array], values.len() + 1).ok()?[0]).iter().collect())
    }

    /// As [`Self::answers`], but the predicate is evaluated only if some word is new.
    fn answers_for_words(&self, predicate: &FrameFormula, words: &Strings) -> Option<Vec<bool>> {
        let recall = |known: &KnownWords| {
            words.iter().map(|word| known.passes.get(word).copied()).chain([Some(known.null_passes)]).collect()
        };
        if let Some(passes) = self.known.read().as_ref().and_then(recall) {
            return Some(passes);
        }
        let passes = self.answers(predicate, words.iter().map(Datum::Bytes).collect())?;
        let mut known = self.known.write();
        let known = known.get_or_insert_default();
        known.null_passes = passes[words.len()];
        for (word, &passes) in words.iter().zip(&passes) {
            let size_bytes = known.size_bytes + word.len() + KNOWN_WORD_BYTES;
            if size_bytes <= MAX_KNOWN_BYTES && !known.passes.contains_key(word) {
                known.passes.insert(word.into(), passes);
                known.size_bytes = size_bytes;
            }
        }
        Some(passes)
    }

    /// As [`Self::answers`], for each value that a code can stand for. The vector must be of words or of plain integers, and those few.
    pub fn passing_codes(&self, predicate: &FrameFormula, vector: &Vector) -> Option<Vec<bool>> {
        match (vector.values(), self.range_in(vector)) {
            (Values::Dictionary { words, .. }, _) => self.answers_for_words(predicate, words),
            (&Values::Ints { min, max, .. }, Some(range)) => {
                Some((min..=max).map(|value| range.contains(&i128::from(value))).chain([false]).collect())
            }
            (&Values::Ints { min, max, .. }, None) => self.answers(predicate, (min..=max).map(Datum::Int).collect()),
            _ => None,
        }
    }

    fn apply_by_values(&self, predicate: &FrameFormula, vector: &Vector, mask: &mut SelectionMask) -> Option<()> {
        let codes = match vector.values() {
            Values::Dictionary { words, codes } if words.len() * 4 <= mask.count() => codes,
            &Values::Ints { min, max, ref offsets }
                if vector.class() == Class::Int && max.abs_diff(min) < mask.count() as u64 / 8 =>
            {
                offsets
            }
            _ => return None,
        };
        let passes = self.passing_codes(predicate, vector)?;
        let (&null_passes, passes) = passes.split_last()?;

        let before = vector.nulls().filter(|_| null_passes).map(|valid| (mask.clone(), valid));
        if let Some(valid) = vector.nulls() {
            mask.keep_valid(valid);
        }
        let passing = passes.iter().filter(|&&passes| passes).count();
        let rare = passing * 2 <= passes.len();
        match passes.iter().positions(|&passes| passes == rare).take(MAX_COMPARISONS + 1).collect_vec()[..] {
            [] if rare => mask.keep_rows(0..0),
            [] => {}
            ref few if few.len() <= MAX_COMPARISONS => {
                with_codes!(codes, codes => mask.keep(codes, CodeTest::among(few, rare)))
            }
            _ => with_codes!(codes, codes => mask.keep_each(codes, |code| passes[code.wide() as usize])),
        }
        if let Some((before, valid)) = before {
            mask.restore_nulls(&before, valid);
        }
        Some(())
    }
}

/// The parts of a conjunction. The two ends of a range stay together, so that one pass tests both.
pub fn conjuncts_of(predicate: &Expr) -> Vec<Expr> {
    let bounded = |conjunct: &Expr| {
        use Operator::{Gt, GtEq, Lt, LtEq};
        let comparison = conjunct.downcast_ref::<BinaryExpr>()?;
        let is_bound = matches!(comparison.op(), Lt | LtEq | Gt | GtEq) && comparison.right().is::<Literal>();
        comparison.left().downcast_ref::<Column>().filter(|_| is_bound).map(Column::index)
    };
    let joined = |first: Expr, second: Expr| match bounded(&first) {
        Some(column) if bounded(&second) == Some(column) => {
            Ok(Arc::new(BinaryExpr::new(first, Operator::And, second)) as _)
        }
        _ => Err((first, second)),
    };
    split_conjunction(predicate).into_iter().cloned().coalesce(joined).collect()
}

/// Keeps the rows of an integer vector whose values are in `range`. A null row is judged by whatever code it has, so
/// the caller must deal with nulls.
pub fn keep_within(vector: &Vector, range: &RangeInclusive<i128>, mask: &mut SelectionMask) {
    let (min, max, offsets) = integers(vector);
    let (min, max) = (i128::from(min), i128::from(max));
    let (low, high) = ((*range.start()).max(min) - min, (*range.end()).min(max) - min);
    if low > high {
        mask.keep_rows(0..0);
    } else if high - low < max - min {
        let (low, high) = (low as u64, high as u64);
        if let Some(sketch) = vector.sketch().filter(|_| !vector.is_sorted()) {
            return keep_by_sketch(sketch, offsets, low, high, mask);
        }
        with_codes!(offsets, codes => match vector.is_sorted() {
            true => mask.keep_rows(
                codes.partition_point(|code| code.wide() < low)..codes.partition_point(|code| code.wide() <= high),
            ),
            false => mask.keep(codes, CodeTest::between(low, high)),
        });
    }
}

/// Keeps the rows whose offsets are in `low..=high`, and reads those only where the sketch leaves a doubt.
fn keep_by_sketch(sketch: &Sketch, offsets: &Codes, low: u64, high: u64, mask: &mut SelectionMask) {
    let SketchedRange { inside, edges } = sketch.range(low, high);
    let edges = Vec::from_iter(edges.into_iter().flatten().map(usize::from));
    let doubtful = (!edges.is_empty()).then(|| mask.clone());
    match inside.is_empty() {
        true => mask.keep_rows(0..0),
        false => mask.keep(sketch.codes(), CodeTest::between(*inside.start() as u64, *inside.end() as u64)),
    }
    if let Some(mut doubtful) = doubtful {
        doubtful.keep(sketch.codes(), CodeTest::among(&edges, true));
        with_codes!(offsets, codes => doubtful.keep_each(codes, |code| (low..=high).contains(&code.wide())));
        mask.include(&doubtful);
    }
}

/// The operator and the constant, if the conjunct compares the column with one of its own type.
fn comparison_of(conjunct: &Expr, column: StoredColumn) -> Option<(Operator, Constant)> {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq};
    let comparison =
        conjunct.downcast_ref::<BinaryExpr>().filter(|it| matches!(it.op(), Eq | Lt | LtEq | Gt | GtEq))?;
    let constant = comparison.right().downcast_ref::<Literal>()?.value();
    let key = comparison.left().downcast_ref::<ScalarFunctionExpr>().filter(|call| *call.fun() == **NUMERIC_KEY);
    let (compared, value) = match key {
        Some(key) => (&key.args()[0], Constant::Number(number_of(constant)?)),
        None => (comparison.left(), Constant::Integer(integer_of(constant)?)),
    };
    (compared.is::<Column>() && constant.data_type() == arrow_type(column.ty)).then_some((*comparison.op(), value))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use silt_part::BLOCK_ROWS;

    use super::*;

    #[test]
    fn a_range_keeps_the_same_rows_with_a_sketch_as_without() {
        let random = &mut StdRng::seed_from_u64(0);
        for _ in 0..12 {
            let least = *[i64::MIN, -7, 1 << 60].choose(random).unwrap();
            let (usual, far) =
                *[(65_537, 70_000), (40, 1 << 50), (1 << 36, 1 << 36), (1 << 33, 1 << 62)].choose(random).unwrap();
            let mut values = Vec::from_iter((0..BLOCK_ROWS).map(|_| least + random.random_range(0..usual)));
            values.iter_mut().step_by(999).for_each(|value| *value = least + random.random_range(0..far));
            let plain = Vector::from_datums(Class::Int, values.iter().copied().map(Datum::Int));
            let sketched = plain.clone().with_any_sketch();
            assert!(sketched.sketch().is_some());
            for _ in 0..100 {
                let mut end = || {
                    let near =
                        [*values.choose(random).unwrap(), values[999 * random.random_range(0..60)], least + 65_535];
                    i128::from(*near.choose(random).unwrap()) + random.random_range(-1..=1)
                };
                let range = [end()..=end(), end()..=FAR, -FAR..=end()].choose(random).unwrap().clone();
                let rows = values.len() - random.random_range(0..100);
                let kept = |vector: &Vector| {
                    let mut mask = SelectionMask::new(rows, None);
                    mask.keep_rows(70..rows);
                    keep_within(vector, &range, &mut mask);
                    (mask.count(), mask.into_buffer(rows))
                };
                assert!(kept(&sketched) == kept(&plain), "{range:?} from {least}");
            }
        }
    }
}
