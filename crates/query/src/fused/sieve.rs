//! Filters that test one column's codes, and clear the bits of the rows that fail.
//!
//! A comparison of integers with a constant is a range of codes. Any other predicate of one column is put to each
//! value that the block's codes can stand for, if there are few, and rows then only look their answer up:
//!
//! ```text
//! coupon LIKE 'WINTER%'     words  WINTER-1  SUMMER-7  WINTER-4     passing codes  0, 2
//! ```

use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use itertools::Itertools;
use silt_core::{Class, Datum};
use silt_part::vector::{Code, Values};
use silt_part::{Vector, arrow_type, with_codes};

use super::Expr;
use super::formula::{Formula, Input, truths};

/// Up to this many codes are compared with, which is done many rows at a time. More are looked up, a row at a time.
const MOST_COMPARISONS: usize = 4;

pub struct Sieve {
    column: Input,
    range: Option<RangeInclusive<i128>>,
}

impl Sieve {
    pub fn read(conjunct: &Expr, predicate: &Formula) -> Option<Self> {
        let [column @ Input { table: 0, .. }] = predicate.inputs[..] else { return None };
        Some(Self { column, range: range_of(conjunct, column) })
    }

    /// Says whether it could. If not, the mask is as it was.
    pub fn sift(&self, predicate: &Formula, vectors: &[Arc<Vector>], mask: &mut Mask) -> bool {
        let vector = &vectors[self.column.vector];
        let (Some(range), &Values::Ints { min, max, ref offsets }) = (&self.range, vector.values()) else {
            return self.sift_by_values(predicate, vector, mask).is_some();
        };
        let (min, max) = (i128::from(min), i128::from(max));
        let (low, high) = ((*range.start()).max(min) - min, (*range.end()).min(max) - min);
        if low > high {
            mask.words.fill(0);
        } else if high - low < max - min {
            with_codes!(offsets, codes => mask.keep(codes, between(low as u64, high as u64)));
        }
        if let Some(valid) = vector.nulls() {
            mask.words
                .iter_mut()
                .zip(valid.inner().bit_chunks().iter_padded())
                .for_each(|(word, valid)| *word &= valid);
        }
        true
    }

    fn sift_by_values(&self, predicate: &Formula, vector: &Vector, mask: &mut Mask) -> Option<()> {
        let (codes, values) = match vector.values() {
            Values::Dictionary { words, codes } if words.len() * 4 <= mask.count() => {
                (codes, words.iter().map(Datum::Bytes).collect_vec())
            }
            &Values::Ints { min, max, ref offsets }
                if vector.class() == Class::Int && max.abs_diff(min) < mask.count() as u64 / 8 =>
            {
                (offsets, (min..=max).map(Datum::Int).collect_vec())
            }
            _ => return None,
        };
        // A value that no live row has may make the predicate fail. Then the rows themselves are asked.
        let array = Vector::arrow_of(self.column.ty, values.iter().copied().chain([Datum::Null])).ok()?;
        let passes = truths(&predicate.evaluate_on(vec![array], values.len() + 1).ok()?[0]).iter().collect_vec();
        let (&null_passes, passes) = passes.split_last()?;

        let before = vector.nulls().map(|valid| (mask.words.clone(), valid.inner().bit_chunks()));
        let passing = passes.iter().filter(|&&passes| passes).count();
        let rare = passing * 2 <= passes.len();
        match passes.iter().positions(|&passes| passes == rare).take(MOST_COMPARISONS + 1).collect_vec()[..] {
            [] if rare => mask.words.fill(0),
            [] => {}
            ref few if few.len() <= MOST_COMPARISONS => with_codes!(codes, codes => mask.keep(codes, among(few, rare))),
            _ => with_codes!(codes, codes => mask.keep(codes, |code| passes[code.wide() as usize])),
        }
        if let Some((before, valid)) = before {
            for ((word, before), valid) in mask.words.iter_mut().zip(before).zip(valid.iter_padded()) {
                *word = *word & valid | if null_passes { before & !valid } else { 0 };
            }
        }
        Some(())
    }
}

fn between<C: Code>(low: u64, high: u64) -> impl Fn(C) -> bool {
    let (low, width) = (C::narrow(low), C::narrow(high - low));
    // A code below `low` wraps round to past the width.
    move |code| C::narrow(code.wide().wrapping_sub(low.wide())) <= width
}

fn among<C: Code>(few: &[usize], wanted: bool) -> impl Fn(C) -> bool {
    let few: [C; MOST_COMPARISONS] = std::array::from_fn(|index| C::narrow(few[index % few.len()] as u64));
    move |code| few.iter().fold(false, |found, &one| found | (code == one)) == wanted
}

/// The values that pass, if the conjunct compares the column with a constant of its own type.
fn range_of(conjunct: &Expr, column: Input) -> Option<RangeInclusive<i128>> {
    let comparison = conjunct.downcast_ref::<BinaryExpr>().filter(|binary| binary.left().is::<Column>())?;
    let constant = comparison.right().downcast_ref::<Literal>()?.value();
    let value = match *constant {
        _ if constant.data_type() != arrow_type(column.ty) => return None,
        ScalarValue::Int16(value) => i128::from(value?),
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => i128::from(value?),
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => i128::from(value?),
        ScalarValue::Decimal128(value, ..) => value?,
        _ => return None,
    };
    const FAR: i128 = i128::MAX / 2;
    let value = value.clamp(-FAR, FAR);
    match comparison.op() {
        Operator::Eq => Some(value..=value),
        Operator::Lt => Some(-FAR..=value - 1),
        Operator::LtEq => Some(-FAR..=value),
        Operator::Gt => Some(value + 1..=FAR),
        Operator::GtEq => Some(value..=FAR),
        _ => None,
    }
}

/// A bit for each row of a block, set while the row is wanted.
pub struct Mask {
    words: Vec<u64>,
    /// How many words have been turned into rows.
    taken: usize,
}

impl Mask {
    pub fn new(rows: usize, live: Option<&BooleanBuffer>) -> Self {
        let words = |bits: &BooleanBuffer| bits.bit_chunks().iter_padded().take(rows.div_ceil(64)).collect();
        Self { words: live.map_or_else(|| words(&BooleanBuffer::new_set(rows)), words), taken: 0 }
    }

    fn count(&self) -> usize {
        self.words.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// There may be more codes than rows, if a later snapshot has extended the chunk.
    fn keep<C: Code>(&mut self, codes: &[C], passes: impl Fn(C) -> bool) {
        let (whole, rest) = codes.as_chunks::<64>();
        for (word, codes) in self.words.iter_mut().zip(whole) {
            if *word != 0 {
                *word &= bits(codes, &passes);
            }
        }
        if let Some(word) = self.words.get_mut(whole.len()) {
            *word &= rest.iter().rev().fold(0, |bits, &code| bits << 1 | u64::from(passes(code)));
        }
    }

    /// The next wanted rows, about `most` of them, until there are none.
    pub fn take_rows(&mut self, most: usize) -> Option<Vec<u32>> {
        let (mut rows, mut count) = (vec![0; most + 64], 0);
        while let Some(&word) = self.words.get(self.taken).filter(|_| count < most) {
            if word != 0 {
                // Eight places are written for each byte, and only those of its set bits are kept. So no branch
                // depends on which rows are dead.
                for (first, byte) in (self.taken as u32 * 64..).step_by(8).zip(word.to_le_bytes()) {
                    for (row, bit) in rows[count..count + 8].iter_mut().zip(SET_BITS[usize::from(byte)]) {
                        *row = first + bit;
                    }
                    count += byte.count_ones() as usize;
                }
            }
            self.taken += 1;
        }
        rows.truncate(count);
        (count > 0).then_some(rows)
    }
}

/// For each byte, the numbers of its set bits.
static SET_BITS: [[u32; 8]; 256] = {
    let (mut table, mut index) = ([[0; 8]; 256], 0);
    while index < 256 * 8 {
        let (byte, bit) = (index / 8, index % 8);
        if byte >> bit & 1 == 1 {
            table[byte][(byte & ((1_usize << bit) - 1)).count_ones() as usize] = bit as u32;
        }
        index += 1;
    }
    table
};

/// A byte for each row vectorises, where a bit would not. The product then gathers the low bits of eight bytes.
#[inline(always)]
fn bits<C: Code>(codes: &[C; 64], passes: impl Fn(C) -> bool) -> u64 {
    let (mut bytes, mut bits) = ([0; 64], 0);
    for (byte, &code) in bytes.iter_mut().zip(codes) {
        *byte = passes(code).into();
    }
    for (index, eight) in bytes.as_chunks().0.iter().enumerate() {
        bits |= u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56 << (8 * index);
    }
    bits
}
