//! A `NUMERIC` that has a scale of its own. It comes as the result of a [step](crate::functions::unbounded), such as `-125e-4`.

use bytes::BufMut;

/// Binary digits are in base 10,000.
const GROUP_DIGITS: usize = 4;

/// Whether it is negative, its digits with at least one before the point, and its scale.
fn parts(number: &str) -> (bool, String, usize) {
    let (unscaled, scale) = number.split_once("e-").unwrap_or((number, "0"));
    let scale = scale.parse().unwrap_or(0);
    (unscaled.starts_with('-'), format!("{:0>1$}", unscaled.trim_start_matches('-'), scale + 1), scale)
}

pub(super) fn text(number: &str, out: &mut Vec<u8>) {
    let (is_negative, digits, scale) = parts(number);
    let (whole, fraction) = digits.as_bytes().split_at(digits.len() - scale);
    out.extend(is_negative.then_some(b'-'));
    out.put_slice(whole);
    out.extend((scale > 0).then_some(b'.'));
    out.put_slice(fraction);
}

pub(super) fn binary(number: &str, out: &mut Vec<u8>) {
    let (is_negative, mut digits, scale) = parts(number);
    digits.extend(std::iter::repeat_n('0', scale.next_multiple_of(GROUP_DIGITS) - scale));
    let group = |digits: &[u8]| digits.iter().fold(0, |value, digit| value * 10 + u16::from(digit & 0xf));
    let groups = digits.trim_start_matches('0').as_bytes().rchunks(GROUP_DIGITS).map(group);
    super::put_groups(&Vec::from_iter(groups), is_negative, scale as u16, out);
}
