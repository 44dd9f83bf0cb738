//! The binary form of a `NUMERIC`: a count, a weight, a sign and a scale, and then digits in base 10,000.

use bytes::BufMut;
use silt_core::Numeric;

const GROUP_DIGITS: usize = 4;

pub(super) fn binary(number: &Numeric, out: &mut Vec<u8>) {
    let scale = usize::from(number.scale());
    // The decimal digits are first written where the result will be, which saves an allocation.
    let start = out.len();
    if number.is_finite() {
        number.write(out);
        if scale > 0 {
            out.remove(out.len() - scale - 1);
        }
        // The groups are aligned on the decimal point.
        out.resize(out.len() + scale.next_multiple_of(GROUP_DIGITS) - scale, b'0');
    }
    let end = out.len();
    let first = start + out[start..].iter().take_while(|digit| matches!(digit, b'-' | b'0')).count();
    let groups = (end - first).div_ceil(GROUP_DIGITS);
    let weight = groups as i32 - scale.div_ceil(GROUP_DIGITS) as i32 - 1;
    let count = groups - out[first..].iter().rev().take_while(|&&digit| digit == b'0').count() / GROUP_DIGITS;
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
    for later_groups in (groups - count..groups).rev() {
        let group_end = end - later_groups * GROUP_DIGITS;
        let digits = &out[group_end.saturating_sub(GROUP_DIGITS).max(first)..group_end];
        let group = digits.iter().fold(0, |value, digit| value * 10 + u16::from(digit - b'0'));
        out.put_u16(group);
    }
    out.drain(start..end);
}
