//! Arithmetic on numbers whose coefficients have 128 bits. Each function gives `None` where that will not do.
//!
//! [`Numeric`](super::Numeric) tries these first. A loop over many rows calls them itself, since a pair stays in registers, and a
//! `Result<Numeric>` does not.

use std::cmp::Ordering;

/// A coefficient and a scale.
pub type Small = (i128, u16);

pub(super) const MAX_SCALE: u16 = 16_383;
/// Every power of ten that fits in an `i128`.
pub const POWERS_OF_TEN: [i128; 39] = {
    let mut powers = [1; 39];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = 10 * powers[exponent - 1];
        exponent += 1;
    }
    powers
};

/// A quotient has at least so many significant digits.
const MIN_QUOTIENT_DIGITS: i32 = 16;
const MAX_QUOTIENT_SCALE: i32 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// Halves go away from zero.
    Nearest,
    Truncate,
    Floor,
    Ceiling,
}

impl Rounding {
    /// Whether a quotient that was truncated, and is not exact, moves one step away from zero.
    #[inline]
    pub(super) fn goes_outwards(self, is_negative: bool, lost_half: bool) -> bool {
        match self {
            Self::Nearest => lost_half,
            Self::Truncate => false,
            Self::Floor => is_negative,
            Self::Ceiling => !is_negative,
        }
    }
}

/// Both coefficients at the larger of the two scales.
#[inline(always)]
pub(super) fn align((ours, our_scale): Small, (theirs, their_scale): Small) -> Option<(i128, i128, u16)> {
    Some(match our_scale.cmp(&their_scale) {
        Ordering::Equal => (ours, theirs, our_scale),
        Ordering::Less => (shift_left(ours, (their_scale - our_scale).into())?, theirs, their_scale),
        Ordering::Greater => (ours, shift_left(theirs, (our_scale - their_scale).into())?, our_scale),
    })
}

#[inline(always)]
pub fn add(left: Small, right: Small) -> Option<Small> {
    let (left, right, scale) = align(left, right)?;
    Some((left.checked_add(right)?, scale))
}

#[inline(always)]
pub fn sub(left: Small, (right, right_scale): Small) -> Option<Small> {
    add(left, (right.checked_neg()?, right_scale))
}

#[inline(always)]
pub fn mul((left, left_scale): Small, (right, right_scale): Small) -> Option<Small> {
    Some((multiply(left, right)?, left_scale + right_scale)).filter(|&(_, scale)| scale <= MAX_SCALE)
}

#[inline(always)]
pub fn div(dividend: Small, divisor: Small) -> Option<Small> {
    div_narrow(dividend, divisor).or_else(|| div_wide(dividend, divisor))
}

/// For coefficients of 64 bits that are not zero, such as amounts of money. No branch depends on the size of such numbers, which a processor
/// could not predict.
#[inline(always)]
fn div_narrow((dividend, dividend_scale): Small, (divisor, divisor_scale): Small) -> Option<Small> {
    let narrow = |coefficient: i128| u64::try_from(coefficient.unsigned_abs()).ok().filter(|&size| size != 0);
    let (ours, theirs) = (narrow(dividend)?, narrow(divisor)?);
    // As `first_group`, with the number of digits.
    let first_group = |size: u64, scale: u16| {
        let digits = count_digits(size.into()) as i32;
        let weight = (digits - i32::from(scale) - 1) >> 2;
        let following = i32::from(scale) + 4 * weight;
        let power = |exponent: i32| POWERS_OF_TEN[exponent.max(0) as usize] as u64;
        ((weight, size * power(-following) / power(following)), digits)
    };
    let ((our_group, digits), (their_group, _)) =
        (first_group(ours, dividend_scale), first_group(theirs, divisor_scale));
    let scale = quotient_scale([our_group, their_group], dividend_scale.max(divisor_scale));
    let places = usize::try_from(i32::from(scale) + i32::from(divisor_scale) - i32::from(dividend_scale)).ok()?;
    if digits as usize + places > 38 {
        return None;
    }
    let shifted = u128::from(ours).wrapping_mul(POWERS_OF_TEN[places] as u128);
    let size = ((shifted + u128::from(theirs / 2)) / u128::from(theirs)) as i128;
    let sign = (dividend ^ divisor) >> 127;
    Some(((size ^ sign).wrapping_sub(sign), scale))
}

#[inline(never)]
fn div_wide(dividend: Small, divisor: Small) -> Option<Small> {
    let scale = quotient_scale([first_group(dividend), first_group(divisor)], dividend.1.max(divisor.1));
    divide(dividend, divisor, scale, Rounding::Nearest)
}

#[inline(always)]
pub fn rem(dividend: Small, divisor: Small) -> Option<Small> {
    let (dividend, divisor, scale) = align(dividend, divisor)?;
    Some((dividend.checked_rem(divisor)?, scale))
}

/// With exactly so many places. A negative number of them rounds to tens, hundreds and so on.
#[inline(always)]
pub fn round((coefficient, scale): Small, places: i32, rounding: Rounding) -> Option<Small> {
    let added = places.checked_sub(scale.into()).filter(|_| (-38..=MAX_SCALE.into()).contains(&places))?;
    let rounded = match u32::try_from(added) {
        Ok(added) => shift_left(coefficient, added)?,
        Err(_) => shift_left(divide_small(coefficient, added, 1, rounding)?, -places.min(0) as u32)?,
    };
    Some((rounded, places.max(0) as u16))
}

/// The quotient with so many places.
#[inline(always)]
pub(super) fn divide(dividend: Small, divisor: Small, scale: u16, rounding: Rounding) -> Option<Small> {
    let places = i32::from(scale) + i32::from(divisor.1) - i32::from(dividend.1);
    Some((divide_small(dividend.0, places, divisor.0, rounding)?, scale))
}

/// PostgreSQL counts in groups of four digits, and guesses from the [first group](first_group) of each operand where the quotient
/// will start.
#[inline(always)]
pub(super) fn quotient_scale([(weight, group), (divisor_weight, divisor_group)]: [(i32, u64); 2], least: u16) -> u16 {
    let scale = MIN_QUOTIENT_DIGITS - 4 * (weight - divisor_weight - i32::from(group <= divisor_group));
    scale.max(least.into()).min(MAX_QUOTIENT_SCALE) as u16
}

/// The first digit in base 10,000 that is not zero, after the power of 10,000 that it stands for.
#[inline(always)]
pub(super) fn first_group((coefficient, scale): Small) -> (i32, u64) {
    if coefficient == 0 {
        return (0, 0);
    }
    let size = coefficient.unsigned_abs();
    let weight = (count_digits(size) as i32 - i32::from(scale) - 1).div_euclid(4);
    let following = i32::from(scale) + 4 * weight;
    let power = POWERS_OF_TEN[following.unsigned_abs() as usize] as u128;
    (weight, if following <= 0 { size * power } else { divide_with_rest(size, power).0 } as u64)
}

/// `coefficient * 10^places`, if that fits.
#[inline(always)]
pub(super) fn shift_left(coefficient: i128, places: u32) -> Option<i128> {
    multiply(coefficient, *POWERS_OF_TEN.get(places as usize)?)
}

/// A product of two 64-bit factors is one instruction, and needs no check.
#[inline(always)]
fn multiply(left: i128, right: i128) -> Option<i128> {
    match (i64::try_from(left), i64::try_from(right)) {
        (Ok(left), Ok(right)) => Some(i128::from(left) * i128::from(right)),
        _ => left.checked_mul(right),
    }
}

/// Zero has none. Unlike `ilog10`, this does not divide.
#[inline(always)]
pub(super) fn count_digits(number: u128) -> u32 {
    // 1233 / 4096 is just below log10(2).
    let at_least = ((u128::BITS - number.leading_zeros()) * 1233) >> 12;
    at_least + u32::from(number >= POWERS_OF_TEN[at_least as usize] as u128)
}

/// Dividing 128 bits is a call to a library, which most operands can do without.
#[inline(always)]
pub(super) fn divide_with_rest(dividend: u128, divisor: u128) -> (u128, u128) {
    let quotient = match (u64::try_from(dividend), u64::try_from(divisor)) {
        (Ok(dividend), Ok(divisor)) => (dividend / divisor).into(),
        _ => dividend / divisor,
    };
    (quotient, dividend - quotient * divisor)
}

/// `dividend * 10^places / divisor`, if it fits. It is a long division that takes as many places at a time as it can, so
/// only the result has to fit, and not the product.
#[inline(always)]
fn divide_small(dividend: i128, places: i32, divisor: i128, rounding: Rounding) -> Option<i128> {
    let is_negative = (dividend < 0) != (divisor < 0);
    let divisor = shift_left(divisor, -places.min(0) as u32).filter(|&divisor| divisor != 0)?.unsigned_abs();
    let (mut quotient, mut rest, mut places) = (0_i128, dividend.unsigned_abs(), places.max(0) as u32);
    loop {
        let step = places.min(38_u32.saturating_sub(count_digits(rest)));
        if step == 0 && places > 0 {
            return None;
        }
        let digits;
        (digits, rest) = divide_with_rest(rest * POWERS_OF_TEN[step as usize] as u128, divisor);
        quotient = shift_left(quotient, step)?.checked_add_unsigned(digits)?;
        places -= step;
        if places == 0 {
            break;
        }
    }
    let step = rest != 0 && rounding.goes_outwards(is_negative, rest >= divisor - rest);
    quotient.checked_add(step.into()).map(|quotient| if is_negative { -quotient } else { quotient })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn number() -> impl Strategy<Value = Small> {
        let round = (0..20_usize, -1..2_i128).prop_map(|(exponent, more)| POWERS_OF_TEN[exponent] + more);
        let any_size = (any::<u64>(), 0..64, any::<bool>())
            .prop_map(|(bits, shift, is_negative)| i128::from(bits >> shift) * if is_negative { -1 } else { 1 });
        (prop_oneof![round, any_size, -20..20_i128], prop_oneof![9 => 0..8_u16, 1 => 0..1200_u16])
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn narrow_numbers_have_the_quotients_of_wide_ones(dividend in number(), divisor in number()) {
            prop_assert_eq!(div(dividend, divisor), div_wide(dividend, divisor));
        }
    }
}
