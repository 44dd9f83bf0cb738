//! Keys as bytes, and their hashes.
//!
//! Two keys are equal exactly when their bytes are, and the bytes sort as the keys do. So a file's index can be
//! ruled out by its key range, and nothing below the transaction manager needs to know a key's types.

use serde::{Deserialize, Serialize};

use crate::{Class, Datum, Result, Value, numeric, varint};

/// Appends the key made of these values, none of which may be null.
pub fn encode<'a>(values: impl ExactSizeIterator<Item = Datum<'a>>, out: &mut Vec<u8>) {
    let count = values.len();
    for (index, value) in values.enumerate() {
        match value {
            Datum::Null => panic!("the transaction manager refuses null keys"),
            Datum::Int(int) => out.extend_from_slice(&(int ^ i64::MIN).to_be_bytes()),
            Datum::Float(float) => out.extend_from_slice(&ordered_bits(float).to_be_bytes()),
            Datum::Decimal(decimal) => out.extend_from_slice(&(decimal ^ i128::MIN).to_be_bytes()),
            Datum::Numeric(encoded) => out.extend_from_slice(numeric::key_of(encoded.as_bytes())),
            Datum::Bytes(bytes) if index + 1 == count => out.extend_from_slice(bytes),
            // Something follows, so mark the end: ("a", "bc") must differ from ("ab", "c").
            Datum::Bytes(bytes) => {
                for &byte in bytes {
                    out.push(byte);
                    if byte == 0 {
                        out.push(0xff);
                    }
                }
                out.extend_from_slice(&[0, 0]);
            }
        }
    }
}

/// The values of a key whose columns are of these classes. A plain `NUMERIC` has lost its scale.
pub fn decode(classes: &[Class], mut key: &[u8]) -> Result<Vec<Value>> {
    let value = |(index, class): (usize, &Class)| {
        Ok(match class {
            Class::Int => Value::Int(i64::from_be_bytes(varint::take_array(&mut key)?) ^ i64::MIN),
            Class::Decimal => Value::Decimal(i128::from_be_bytes(varint::take_array(&mut key)?) ^ i128::MIN),
            Class::Numeric => Value::Numeric(numeric::take_key(&mut key)?.into()),
            Class::Float => {
                let bits = u64::from_be_bytes(varint::take_array(&mut key)?);
                Value::Float(f64::from_bits(if bits >> 63 == 1 { bits ^ 1 << 63 } else { !bits }))
            }
            Class::Bytes if index + 1 == classes.len() => Datum::Bytes(key).to_value(),
            Class::Bytes => {
                let mut bytes = Vec::new();
                loop {
                    let [byte] = varint::take_array(&mut key)?;
                    if byte == 0 && varint::take_array(&mut key)? == [0] {
                        break Value::Bytes(bytes.into());
                    }
                    bytes.push(byte);
                }
            }
        })
    };
    classes.iter().enumerate().map(value).collect()
}

/// As in PostgreSQL, the two zeros are one key, and so are all NaNs.
fn ordered_bits(float: f64) -> u64 {
    let bits = if float.is_nan() { f64::NAN.abs() } else { float + 0.0 }.to_bits();
    if bits >> 63 == 0 { bits | 1 << 63 } else { !bits }
}

/// The hash that decides which tablet owns a key. Hashes are stored, so the hash function can never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyHash(pub u64);

impl KeyHash {
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(key))
    }
}

/// The hashes from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HashRange {
    pub first: KeyHash,
    pub last: KeyHash,
}

impl HashRange {
    pub const ALL: Self = Self { first: KeyHash(0), last: KeyHash(u64::MAX) };

    #[inline]
    pub fn contains(self, hash: KeyHash) -> bool {
        (self.first <= hash) & (hash <= self.last)
    }

    pub fn covers(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    /// Divides the range into `count` nearly equal ones, in order.
    pub fn divide(self, count: u32) -> Vec<Self> {
        let width = u128::from(self.last.0 - self.first.0) + 1;
        let start = |index: u32| u128::from(self.first.0) + width * u128::from(index) / u128::from(count);
        let range = |index| Self { first: KeyHash(start(index) as u64), last: KeyHash((start(index + 1) - 1) as u64) };
        (0..count).map(range).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn key(values: &[Datum<'_>]) -> Vec<u8> {
        let mut out = Vec::new();
        encode(values.iter().copied(), &mut out);
        out
    }

    fn composite() -> impl Strategy<Value = (Vec<u8>, i64, Vec<u8>)> {
        let text = || prop::collection::vec(prop::sample::select(vec![0_u8, 1, 0xff]), 0..3);
        (text(), -2_i64..2, text())
    }

    proptest! {
        #[test]
        fn bytes_sort_as_keys_do(a in composite(), b in composite()) {
            let bytes = |k: &(Vec<u8>, i64, Vec<u8>)| key(&[Datum::Bytes(&k.0), Datum::Int(k.1), Datum::Bytes(&k.2)]);
            prop_assert_eq!(bytes(&a).cmp(&bytes(&b)), a.cmp(&b));
        }

        #[test]
        fn a_key_comes_back((a, int, b) in composite(), float in -1e9..1e9, decimal: i128) {
            use Datum::*;
            let values = [Bytes(&a), Int(int), Float(float), Decimal(decimal), Bytes(&b)];
            let classes = [Class::Bytes, Class::Int, Class::Float, Class::Decimal, Class::Bytes];
            prop_assert_eq!(decode(&classes, &key(&values)).unwrap(), values.map(Datum::to_value));
        }

        #[test]
        fn a_divided_range_has_no_gap_or_overlap(count in 1_u32..100) {
            let ranges = HashRange::ALL.divide(count);
            prop_assert_eq!((ranges[0].first, ranges[count as usize - 1].last), (KeyHash(0), KeyHash(u64::MAX)));
            prop_assert!(ranges.windows(2).all(|pair| pair[0].last.0 + 1 == pair[1].first.0));
        }
    }

    #[test]
    fn equal_floats_are_one_key() {
        assert_eq!(key(&[Datum::Float(-0.0)]), key(&[Datum::Float(0.0)]));
        assert_eq!(key(&[Datum::Float(-f64::NAN)]), key(&[Datum::Float(f64::NAN)]));
        assert!(key(&[Datum::Float(-2.0)]) < key(&[Datum::Float(-1.0)]));
    }
}
