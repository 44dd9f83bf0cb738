//! A number as bytes, which are stored and so can never change: its *key*, and then its scale.
//!
//! Equal numbers have the same key, keys sort as their numbers do, and no key begins with another.
//!
//! ```text
//!          head                     groups of 23 digits                    scale
//! 12.50    positive, magnitude 2    12500000000000000000000, the last      2
//!          1 byte                   10 bytes each                          1 byte
//! ```
//!
//! The digits start at the first that is not zero. A group is twice its digits, plus one if another follows, in big-endian
//! order; the last is the last that is not zero. A negative number has the complement of its opposite's key. A magnitude
//! that is too far out for the head follows it in three bytes, and a scale above 254 follows a byte of 255 in two.
//!
//! A number is shown with more places than its scale if it needs them. So a key with a scale of zero, which is the number's
//! *normal form*, is a number too.
//!
//! Nearly every number takes [`SHORT_BYTES`], which is what an Arrow view holds without a buffer. That includes zero,
//! `NaN` and the infinities, which have a head of their own and one group of zeros.

use dashu_int::IBig;
use dashu_int::ops::UnsignedAbs;

use super::{Form, Numeric, POWERS_OF_TEN, Small, count_digits};
use crate::{Error, Result};

pub const SHORT_BYTES: usize = 12;
/// Those of a short number, before its scale.
const KEY_BITS: usize = 8 * (SHORT_BYTES - 1);
const GROUP_DIGITS: u32 = 23;
const GROUP_BYTES: usize = 10;

const ZERO: u8 = 0x80;
const TINY: u8 = 0x81;
/// The head of a number of magnitude 0. Those of other magnitudes lie around it, between [`TINY`] and [`HUGE`].
const MIDDLE: i32 = 0xc0;
const HUGE: u8 = 0xfd;
const INFINITY: u8 = 0xfe;
const NAN: u8 = 0xff;
/// Added to a magnitude of three bytes.
const FAR_BIAS: i32 = 1 << 23;
const LONG_SCALE: u8 = 0xff;

/// The inverses of the powers of five, modulo 2^128. With a shift they divide a multiple of a power of ten by that power.
const INVERSES: [u128; GROUP_DIGITS as usize] = {
    let mut inverses = [1_u128; GROUP_DIGITS as usize];
    let mut exponent = 1;
    while exponent < inverses.len() {
        inverses[exponent] = inverses[exponent - 1].wrapping_mul(0xcccc_cccc_cccc_cccc_cccc_cccc_cccc_cccd);
        exponent += 1;
    }
    inverses
};

/// The key that these bytes start with. Bytes that are not a number's are returned whole.
#[inline]
pub fn key_of(encoded: &[u8]) -> &[u8] {
    if encoded.len() == SHORT_BYTES {
        &encoded[..SHORT_BYTES - 1]
    } else {
        KeyParts::read(encoded).map_or(encoded, |key| key.bytes)
    }
}

/// Appends the normal form, whose bytes are the same for all equal numbers.
pub fn normalize(encoded: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(key_of(encoded));
    out.push(0);
}

/// Takes a key from the start of `input`, and returns its number's normal form.
pub fn take_key(input: &mut &[u8]) -> Result<Vec<u8>> {
    let key = KeyParts::read(input).ok_or_else(malformed)?.bytes;
    *input = &input[key.len()..];
    Ok([key, &[0]].concat())
}

impl Numeric {
    /// Its bytes, if it has at most 23 digits and is not very large or small.
    #[inline]
    pub fn encode_short(&self) -> Option<[u8; SHORT_BYTES]> {
        let packed = match self.0 {
            Form::Small(coefficient, scale) => encode_small((coefficient, scale)),
            Form::Big(..) => None,
            Form::NegativeInfinity | Form::Infinity => pack(INFINITY, 0, self.signum() < 0, 0),
            Form::NaN => pack(NAN, 0, false, 0),
        };
        packed?.to_le_bytes().first_chunk().copied()
    }

    /// Appends its bytes.
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        if let Some(short) = self.encode_short() {
            return out.extend_from_slice(&short);
        }
        self.encode_key(out);
        match u8::try_from(self.scale()) {
            Ok(scale) if scale != LONG_SCALE => out.push(scale),
            _ => out.extend([LONG_SCALE].into_iter().chain(self.scale().to_be_bytes())),
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(SHORT_BYTES);
        self.encode(&mut bytes);
        bytes
    }

    /// Appends its key.
    pub fn encode_key(&self, out: &mut Vec<u8>) {
        if let Some(short) = if self.is_zero() { Self::ZERO.encode_short() } else { self.encode_short() } {
            return out.extend_from_slice(key_of(&short));
        }
        let (start, magnitude) = (out.len(), self.magnitude().unwrap_or_default());
        match near_head(magnitude) {
            Some(head) => out.push(head),
            None => {
                out.push(if magnitude < 0 { TINY } else { HUGE });
                out.extend_from_slice(&(magnitude + FAR_BIAS).to_be_bytes()[1..]);
            }
        }
        match &self.0 {
            Form::Small(coefficient, _) => push_groups(&small_groups(coefficient.unsigned_abs()), out),
            Form::Big(coefficient, _) => push_groups(&big_groups(coefficient), out),
            _ => unreachable!("a number that is not finite is short"),
        }
        if self.signum() < 0 {
            out[start..].iter_mut().for_each(|byte| *byte = !*byte);
        }
    }

    #[inline]
    pub fn decode(encoded: &[u8]) -> Result<Self> {
        match encoded.try_into().ok().and_then(Self::decode_short) {
            Some((coefficient, scale)) => Ok(Self::new(coefficient, scale.into())),
            None => Self::decode_rare(encoded).ok_or_else(malformed),
        }
    }

    /// The coefficient and the scale, if the number is finite, has at most 23 digits, and needs no more places than it says.
    #[inline(always)]
    pub fn decode_short(encoded: &[u8; SHORT_BYTES]) -> Option<(i128, u8)> {
        let (low, high) = encoded.split_at(8);
        let (low, high) = (u64::from_le_bytes(low.try_into().ok()?), u32::from_le_bytes(high.try_into().ok()?));
        decode_small(u128::from(high) << 64 | u128::from(low)).map(|(coefficient, scale)| (coefficient, scale as u8))
    }

    fn decode_rare(encoded: &[u8]) -> Option<Self> {
        let key = KeyParts::read(encoded)?;
        let scale = match encoded[key.bytes.len()..] {
            [scale] => scale.into(),
            [LONG_SCALE, high, low] => u16::from_be_bytes([high, low]),
            _ => return None,
        };
        key.number(scale)
    }
}

/// A number's bytes. A vector of codes has none to lend, so short ones are held by value.
#[derive(Clone, Copy, Debug)]
pub struct NumericBytes<'a>(Held<'a>);

#[derive(Clone, Copy, Debug)]
enum Held<'a> {
    Short([u8; SHORT_BYTES]),
    /// Two groups, which is the most that a decimal of 38 digits needs.
    Medium([u8; SHORT_BYTES + GROUP_BYTES]),
    Long(&'a [u8]),
}

impl PartialEq for NumericBytes<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl<'a> From<&'a [u8]> for NumericBytes<'a> {
    #[inline]
    fn from(bytes: &'a [u8]) -> Self {
        Self(bytes.try_into().map_or(Held::Long(bytes), Held::Short))
    }
}

impl From<[u8; SHORT_BYTES]> for NumericBytes<'_> {
    #[inline]
    fn from(short: [u8; SHORT_BYTES]) -> Self {
        Self(Held::Short(short))
    }
}

impl<'a> NumericBytes<'a> {
    /// `scratch` holds the bytes if they are not short.
    #[inline]
    pub fn of(number: &Numeric, scratch: &'a mut Vec<u8>) -> Self {
        if let Some(short) = number.encode_short() {
            return Self(Held::Short(short));
        }
        scratch.clear();
        number.encode(scratch);
        scratch[..].into()
    }

    /// That of a value of a `NUMERIC(p,s)`.
    pub fn of_decimal(unscaled: i128, scale: u8) -> Self {
        let number = Numeric::new(unscaled, scale.into());
        Self(number.encode_short().map(Held::Short).unwrap_or_else(|| {
            let bytes = number.to_bytes();
            let medium = || Held::Medium(bytes[..].try_into().expect("a decimal has at most two groups"));
            bytes[..].try_into().map_or_else(|_| medium(), Held::Short)
        }))
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Held::Short(short) => short,
            Held::Medium(medium) => medium,
            Held::Long(long) => long,
        }
    }

    /// The most that its text can take, which is known without decoding it.
    pub fn text_bytes(&self) -> usize {
        let Some(key) = KeyParts::read(self.as_bytes()) else { return 0 };
        let scale = match self.as_bytes()[key.bytes.len()..] {
            [LONG_SCALE, high, low] => u16::from_be_bytes([high, low]),
            [scale, ..] => scale.into(),
            [] => 0,
        };
        let places = scale.max(key.needed_places().unwrap_or(0));
        match key.bytes[0] ^ key.mask {
            ZERO | INFINITY | NAN => "-Infinity".len() + usize::from(scale),
            _ => "-0.".len() + key.magnitude.max(0) as usize + usize::from(places),
        }
    }

    #[inline]
    pub fn decode(self) -> Result<Numeric> {
        Numeric::decode(self.as_bytes())
    }
}

/// The parts of a key.
struct KeyParts<'a> {
    bytes: &'a [u8],
    /// All ones for a negative number, whose bytes are complemented.
    mask: u8,
    magnitude: i32,
    groups: &'a [[u8; GROUP_BYTES]],
}

impl<'a> KeyParts<'a> {
    fn read(input: &'a [u8]) -> Option<Self> {
        let (&head, rest) = input.split_first()?;
        let mask = if head < ZERO { 0xff } else { 0 };
        let (magnitude, rest) = match (head ^ mask, rest) {
            (TINY | HUGE, [high, middle, low, rest @ ..]) => {
                (i32::from_be_bytes([0, high ^ mask, middle ^ mask, low ^ mask]) - FAR_BIAS, rest)
            }
            (head, _) => (i32::from(head) - MIDDLE, rest),
        };
        let groups = rest.as_chunks::<GROUP_BYTES>().0;
        let count = 1 + groups.iter().position(|group| (group[GROUP_BYTES - 1] ^ mask) & 1 == 0)?;
        let bytes = &input[..input.len() - rest.len() + count * GROUP_BYTES];
        Some(Self { bytes, mask, magnitude, groups: &groups[..count] })
    }

    fn group(&self, index: usize) -> u128 {
        let bytes = self.groups.get(index).into_iter().flatten();
        bytes.fold(0, |group, byte| group << 8 | u128::from(byte ^ self.mask)) >> 1
    }

    fn number(&self, scale: u16) -> Option<Numeric> {
        let sign = if self.mask == 0 { 1 } else { -1 };
        match self.bytes[0] ^ self.mask {
            _ if scale > Numeric::MAX_SCALE || self.magnitude > Numeric::MAX_MAGNITUDE => return None,
            ZERO => return Some(Numeric::new(0, scale)),
            INFINITY => return Some(if sign < 0 { Numeric::NEG_INFINITY } else { Numeric::INFINITY }),
            NAN => return Some(Numeric::NAN),
            _ => {}
        }
        let scale = scale.max(self.needed_places()?);
        let digits = u32::try_from(self.magnitude + i32::from(scale)).ok()?;
        let size = match digits.checked_sub(GROUP_DIGITS) {
            None => self.group(0) / power(GROUP_DIGITS - digits),
            Some(more @ ..=15) => {
                self.group(0).checked_mul(power(more))?.checked_add(self.group(1) / power(GROUP_DIGITS - more))?
            }
            Some(_) => return Numeric::from_big(self.big_size(digits)? * sign, scale.into()).ok(),
        };
        Some(Numeric::new(i128::try_from(size).ok()? * sign, scale))
    }

    fn needed_places(&self) -> Option<u16> {
        let last = self.group(self.groups.len() - 1);
        let zeros =
            (1..GROUP_DIGITS).rev().find(|&zeros| last.trailing_zeros() >= zeros && last.is_multiple_of(power(zeros)));
        let digits = i32::try_from(self.groups.len() * GROUP_DIGITS as usize).ok()? - zeros.unwrap_or(0) as i32;
        u16::try_from((digits - self.magnitude).max(0)).ok().filter(|&places| places <= Numeric::MAX_SCALE)
    }

    fn big_size(&self, digits: u32) -> Option<IBig> {
        let groups = (0..digits.div_ceil(GROUP_DIGITS)).map(|index| format!("{:023}", self.group(index as usize)));
        String::from_iter(groups)[..digits as usize].parse().ok()
    }
}

/// As [`Numeric::encode_short`], with the bytes in a little-endian integer. That stays in registers, where an array would be written
/// in pieces and read whole, which stalls the processor.
#[inline(always)]
pub fn encode_small((coefficient, scale): Small) -> Option<u128> {
    let digits = count_digits(coefficient.unsigned_abs());
    let group = coefficient.unsigned_abs() * power(GROUP_DIGITS.checked_sub(digits)?);
    let head = if coefficient == 0 { ZERO } else { near_head(digits as i32 - i32::from(scale))? };
    pack(head, group, coefficient < 0, scale)
}

#[inline(always)]
fn pack(head: u8, group: u128, is_negative: bool, scale: u16) -> Option<u128> {
    let scale = u8::try_from(scale).ok().filter(|&scale| scale != LONG_SCALE)?;
    let key = u128::from(head) << 120 | group << 41;
    let key = if is_negative { !key } else { key };
    Some((key.swap_bytes() & ((1 << KEY_BITS) - 1)) | u128::from(scale) << KEY_BITS)
}

/// The reverse of [`encode_small`], if the number is finite.
#[inline(always)]
pub fn decode_small(packed: u128) -> Option<Small> {
    let (is_negative, scale) = ((packed as u8) < ZERO, u16::from((packed >> KEY_BITS) as u8));
    let key = if is_negative { !packed } else { packed }.swap_bytes();
    let (head, group) = ((key >> 120) as u8, key << 8 >> 49);
    let digits = i32::from(head) - MIDDLE + i32::from(scale);
    if !(TINY + 1..HUGE).contains(&head) || !(1..=GROUP_DIGITS as i32).contains(&digits) {
        return (head == ZERO).then_some((0, scale));
    }
    let padding = GROUP_DIGITS - digits as u32;
    let size = (group >> padding).wrapping_mul(INVERSES[padding as usize]);
    // A group that is no multiple of the power gives a very large product.
    let is_exact = size < power(digits as u32) && group.trailing_zeros() >= padding;
    is_exact.then(|| (if is_negative { -(size as i128) } else { size as i128 }, scale))
}

#[inline]
fn near_head(magnitude: i32) -> Option<u8> {
    u8::try_from(MIDDLE + magnitude).ok().filter(|head| (TINY + 1..HUGE).contains(head))
}

#[inline]
fn power(exponent: u32) -> u128 {
    POWERS_OF_TEN[exponent as usize] as u128
}

fn small_groups(size: u128) -> [u128; 2] {
    let digits = count_digits(size);
    match digits.checked_sub(GROUP_DIGITS) {
        None => [size * power(GROUP_DIGITS - digits), 0],
        Some(more) => [size / power(more), size % power(more) * power(GROUP_DIGITS - more)],
    }
}

fn big_groups(coefficient: &IBig) -> Vec<u128> {
    let group = |digits: &[u8]| {
        let size = digits.iter().fold(0, |size, digit| size * 10 + u128::from(digit - b'0'));
        size * power(GROUP_DIGITS - digits.len() as u32)
    };
    coefficient.unsigned_abs().to_string().as_bytes().chunks(GROUP_DIGITS as usize).map(group).collect()
}

fn push_groups(groups: &[u128], out: &mut Vec<u8>) {
    let last = groups.iter().rposition(|&group| group != 0).unwrap_or(0);
    for (index, group) in groups[..=last].iter().enumerate() {
        out.extend_from_slice(&(group << 1 | u128::from(index < last)).to_be_bytes()[16 - GROUP_BYTES..]);
    }
}

#[cold]
fn malformed() -> Error {
    Error::corrupt("the bytes of a NUMERIC are malformed")
}
