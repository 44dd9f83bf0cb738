//! Divides a batch of numbers in floats, several rows to an instruction, and gets exactly PostgreSQL's digits.
//!
//! PostgreSQL counts in groups of four digits. With both operands moved by whole groups until each has four, a quotient's digits are
//! always `dividend × 10^16 / divisor`, or `10^20` if the dividend's first group is not the greater. Only its scale depends on the moves:
//!
//! ```text
//! 12.50 / 300.00     12 5000 0000 0000 × 10^20 / 300 0000 0000 0000 = 4166666666666666667, with 20 places
//! ```
//!
//! That has up to 21 digits, so it is a long division in two steps. Floats only guess each step's digits. What is left over is an
//! integer below 2^53, which fused multiplications find exactly, and the last remainder settles the rounding.
//!
//! A row with a longer operand, or with a divisor of zero, is *undecided*, and is left to the arithmetic of integers.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, new_null_array};
use silt_core::numeric::{Small, small};
use silt_core::{Numeric, Result};
use silt_part::numeric::from_small;

use super::operands::Numbers;
use crate::cancel;
use crate::functions::Call;
use crate::functions::rowwise::any_null;

/// An operand must have fewer digits than this, with its places filled up to whole groups.
const OPERAND_BOUND: f64 = 1e15;
/// What the first of four groups counts in.
const FIRST_GROUP_UNIT: f64 = 1e12;
/// What the first step's digits count in.
const HIGH_UNIT: i64 = 10_i64.pow(10);
/// PostgreSQL gives a quotient no more places.
const MAX_SCALE: f64 = 1000.0;
const UNDECIDED: f64 = -1.0;

/// The body of the operator `/`.
pub(super) fn divide(call: &Call) -> Result<ArrayRef> {
    let Some((operands, arrays)) = call.operands::<2>()? else {
        return Ok(new_null_array(call.result_type(), call.rows));
    };
    let quotients = Quotients::of(operands, call.rows);
    match from_small(call.rows, any_null(&arrays), |row| quotients.small(row)) {
        Some(results) => Ok(Arc::new(results)),
        None => call.map_rows(&arrays, |row| quotients.get(row)),
    }
}

/// The quotient of each row. That of a null row means nothing.
pub(super) struct Quotients {
    operands: [Numbers; 2],
    highs: Vec<f64>,
    lows: Vec<f64>,
    scales: Vec<f64>,
}

impl Quotients {
    /// Of dividends and divisors.
    pub fn of(operands: [Numbers; 2], rows: usize) -> Self {
        let [mut dividends, mut divisors] = operands.each_ref().map(|numbers| WholeGroups::of(numbers, rows));
        divide_in_place(&mut dividends, &mut divisors);
        Self { operands, highs: dividends.digits, lows: divisors.digits, scales: dividends.places }
    }

    /// `None` if the quotient needs [`Self::get`].
    #[inline(always)]
    pub fn small(&self, row: usize) -> Option<Small> {
        self.by_floats(row).or_else(|| self.by_integers(row))
    }

    /// Fails if the divisor is zero.
    pub fn get(&self, row: usize) -> Result<Numeric> {
        cancel::check()?;
        self.operands[0].get(row)?.div(&self.operands[1].get(row)?)
    }

    #[inline(always)]
    fn by_floats(&self, row: usize) -> Option<Small> {
        let scale = u16::try_from(integer_of(self.scales[row])).ok()?;
        let high = i128::from(integer_of(self.highs[row])).wrapping_mul(HIGH_UNIT.into());
        Some((high.wrapping_add(integer_of(self.lows[row]).into()), scale))
    }

    #[inline(never)]
    fn by_integers(&self, row: usize) -> Option<Small> {
        small::div(self.operands[0].small(row)?, self.operands[1].small(row)?)
    }
}

/// Of a whole float below 2^51. Adding this puts it in the low bits, which is quicker than a cast that saturates.
#[inline(always)]
fn integer_of(whole: f64) -> i64 {
    const BIAS: f64 = (3_u64 << 51) as f64;
    (whole + BIAS).to_bits().wrapping_sub(BIAS.to_bits()).cast_signed()
}

/// Numbers with zeros after their last places, so that those make whole groups.
struct WholeGroups {
    /// Without the point. It is not exact from [`OPERAND_BOUND`] on, and is infinite for a number that is not small.
    digits: Vec<f64>,
    places: Vec<f64>,
}

impl WholeGroups {
    fn of(numbers: &Numbers, rows: usize) -> Self {
        let places = |scale: u16| f64::from(scale.next_multiple_of(4));
        let digits = |coefficient: i128, scale: u16| {
            let narrow = i64::try_from(coefficient).map_or(f64::INFINITY, |narrow| narrow as f64);
            narrow * [1.0, 1000.0, 100.0, 10.0][usize::from(scale % 4)]
        };
        let both = |number: Option<Small>| number.map_or((f64::INFINITY, 0.0), |it| (digits(it.0, it.1), places(it.1)));
        let (digits, places) = match numbers {
            Numbers::Integers(integers) => (integers.iter().map(|&it| it as f64).collect(), vec![0.0; rows]),
            &Numbers::Decimals(ref decimals, scale) => {
                (decimals.iter().map(|&it| digits(it, scale)).collect(), vec![places(scale); rows])
            }
            Numbers::Plain(_) => (0..rows).map(|row| both(numbers.small(row))).unzip(),
            Numbers::Constant(number) => std::iter::repeat_n(both(number.small()), rows).unzip(),
        };
        Self { digits, places }
    }
}

/// Leaves each quotient's high digits and its scale in `dividends`, and its low digits in `divisors`.
fn divide_in_place(dividends: &mut WholeGroups, divisors: &mut WholeGroups) {
    #[inline(always)]
    fn each_row(highs: &mut [f64], scales: &mut [f64], lows: &mut [f64], divisor_places: &[f64]) {
        for (((high, scale), low), &places) in highs.iter_mut().zip(scales).zip(lows).zip(divisor_places) {
            (*high, *low, *scale) = divide_one(*high, *scale, *low, places);
        }
    }

    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") {
        #[target_feature(enable = "avx2,fma")]
        fn with_avx2(highs: &mut [f64], scales: &mut [f64], lows: &mut [f64], divisor_places: &[f64]) {
            each_row(highs, scales, lows, divisor_places);
        }
        // SAFETY: the processor has just said that it has those.
        return unsafe {
            with_avx2(&mut dividends.digits, &mut dividends.places, &mut divisors.digits, &divisors.places)
        };
    }
    each_row(&mut dividends.digits, &mut dividends.places, &mut divisors.digits, &divisors.places);
}

/// Returns the high digits, the low ones and the scale. It must not branch, or the loop would take one row at a time.
#[inline(always)]
fn divide_one(dividend: f64, dividend_places: f64, divisor: f64, divisor_places: f64) -> (f64, f64, f64) {
    let (ours, our_exponent) = in_four_groups(dividend, dividend_places);
    let (theirs, their_exponent) = in_four_groups(divisor, divisor_places);
    let is_not_greater = ours < ((theirs / FIRST_GROUP_UNIT).floor() + 1.0) * FIRST_GROUP_UNIT;
    let (first_factor, digits) = if is_not_greater { (1e10, 20.0) } else { (1e6, 16.0) };
    let scale = digits - our_exponent + their_exponent;

    let reciprocal = theirs.recip();
    let (high, rest) = divide_product(ours, first_factor, theirs, reciprocal);
    let (low, rest) = divide_product(rest, HIGH_UNIT as f64, theirs, reciprocal);
    // A half goes away from zero.
    let step = |is_taken: bool| if is_taken { 1.0 } else { 0.0 };
    let low = low + step(rest + rest >= theirs) - step(rest + rest < -theirs);

    let are_short = (dividend.abs() < OPERAND_BOUND) & (divisor.abs() < OPERAND_BOUND);
    // PostgreSQL would otherwise give it another scale.
    let has_usual_scale = (scale >= dividend_places) & (scale >= divisor_places) & (scale <= MAX_SCALE);
    let is_decided = are_short & has_usual_scale & (divisor != 0.0);
    let sign = 1.0_f64.copysign(dividend * divisor);
    (sign * high, sign * low, if is_decided { scale } else { UNDECIDED })
}

/// A number's size as 13 to 16 digits, and the power of ten that their first group stands for. For zero both are zero.
/// They are exact although they may pass 2^53, since they then end in zeros.
#[inline(always)]
fn in_four_groups(digits: f64, places: f64) -> (f64, f64) {
    let (size, exponent) = (digits.abs(), 12.0 - places);
    let (size, exponent) = if size < 1e8 { (size * 1e8, exponent - 8.0) } else { (size, exponent) };
    let (size, exponent) = if size < 1e12 { (size * 1e4, exponent - 4.0) } else { (size, exponent) };
    (size, if digits == 0.0 { 0.0 } else { exponent })
}

/// An integer near `left × right / divisor`, and the exact remainder. That is at most a little over half of the divisor, on either
/// side of zero, because the quotient has only 11 digits and its guess has 15.
#[inline(always)]
fn divide_product(left: f64, right: f64, divisor: f64, reciprocal: f64) -> (f64, f64) {
    let product = left * right;
    let (lost, quotient) = (left.mul_add(right, -product), (product * reciprocal).round_ties_even());
    (quotient, quotient.mul_add(-divisor, product) + lost)
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};
    use silt_core::numeric::POWERS_OF_TEN;

    use super::*;

    /// Compares each pair's quotient with that of integers, and returns how many the floats decided.
    fn compare(pairs: &[(i128, i128)], scales: [u16; 2]) -> usize {
        let (dividends, divisors): (Vec<_>, Vec<_>) = pairs.iter().copied().unzip();
        let operands = [Numbers::Decimals(dividends.into(), scales[0]), Numbers::Decimals(divisors.into(), scales[1])];
        let quotients = Quotients::of(operands, pairs.len());
        for (row, &(dividend, divisor)) in pairs.iter().enumerate() {
            let operands = ((dividend, scales[0]), (divisor, scales[1]));
            assert_eq!(quotients.small(row), small::div(operands.0, operands.1), "{operands:?}");
        }
        (0..pairs.len()).filter(|&row| quotients.by_floats(row).is_some()).count()
    }

    /// The same numbers in every run.
    fn draws() -> impl FnMut(i128) -> i128 {
        let mut state = 62_u64;
        move |below| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
            (i128::from(state >> 4) * below) >> 60
        }
    }

    #[test]
    fn floats_give_the_digits_of_integers_at_the_edges_of_groups() {
        let near_powers = iproduct!(&POWERS_OF_TEN[..20], [1, 2, -3], -1..2).map(|(power, by, more)| power * by + more);
        let edges = near_powers.chain([(1 << 53) + 1, i64::MIN.into(), i128::MAX]).collect_vec();
        let pairs = iproduct!(edges.clone(), edges).collect_vec();
        for scales in [[0, 0], [2, 2], [1, 3], [4, 0], [0, 9], [17, 18], [990, 0], [0, 990]] {
            assert!(compare(&pairs, scales) > 0 || scales[1] == 990, "{scales:?}");
        }
    }

    #[test]
    fn floats_give_the_digits_of_integers_for_numbers_of_any_size() {
        let mut draw = draws();
        for scales in iproduct!(0..6_u16, 0..6_u16) {
            let mut number = || {
                let bound = POWERS_OF_TEN[1 + draw(15) as usize];
                draw(2 * bound) - bound
            };
            let pairs = Vec::from_iter((0..3000).map(|_| (number(), number())));
            assert!(compare(&pairs, scales.into()) > 1500, "{scales:?}");
        }
    }

    /// A divisor with many factors of two makes exact halves. Its neighbors make quotients that miss a half by very little.
    #[test]
    fn a_half_goes_away_from_zero() {
        let mut draw = draws();
        let mut pairs = Vec::new();
        for (twos, fives, _) in iproduct!(10..40, 0..5, 0..40) {
            let (dividend, divisor) = (draw(1 << (twos + 8)) | 1, 5_i128.pow(fives) << twos);
            pairs.extend([(dividend, divisor), (-dividend, divisor), (dividend, divisor + 1), (dividend, 1 - divisor)]);
        }
        assert_eq!(compare(&pairs, [0, 0]), pairs.len());
    }
}
