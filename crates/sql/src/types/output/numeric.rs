//! The binary form of a `NUMERIC`: a count, a weight, a sign and a scale, and then digits in base 10,000.

use bytes::BufMut;
use silt_core::Numeric;

const GROUP_DIGITS: usize = 4;

pub(super) fn binary(number: &Numeric, out: &mut Vec<u8>) {
    let scale = usize::from(number.scale());
    let mut digits = Vec::with_capacity(48);
    if number.is_finite() {
        number.write(&mut digits);
        digits.retain(u8::is_ascii_digit);
        // The groups are aligned on the decimal point.
        digits.resize(digits.len() + scale.next_multiple_of(GROUP_DIGITS) - scale, b'0');
    }
    let digits = &digits[digits.iter().take_while(|&&digit| digit == b'0').count()..];
    let group = |digits: &[u8]| digits.iter().fold(0, |value, digit| value * 10 + u16::from(digit - b'0'));
    let groups = digits.rchunks(GROUP_DIGITS).map(group);
    let weight = groups.len() as i32 - scale.div_ceil(GROUP_DIGITS) as i32 - 1;
    let count = groups.len() - groups.clone().take_while(|&group| group == 0).count();
    out.put_u16(count as u16);
    out.put_i16(if count == 0 { 0 } else { weight as i16 });
    out.put_u16(match (number.is_finite(), number.signum() < 0) {
        _ if number.is_nan() => 0xc000,
        (true, false) => 0,
        (true, true) => 0x4000,
        (false, false) => 0xd000,
        (false, true) => 0xf000,
    });
    out.put_u16(number.scale());
    groups.rev().take(count).for_each(|group| out.put_u16(group));
}
