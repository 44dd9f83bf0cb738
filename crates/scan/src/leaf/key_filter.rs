//! A runtime filter for a join. It holds the join keys that one table has, so that the scan of the other table can drop
//! rows that cannot match.
//!
//! If the keys lie close together, it is an exact bitmap. Otherwise it is a Bloom filter with one hash function, so a
//! few false positives pass, and the join drops them. It never drops a row that has a match. A key that is a text or a UUID
//! is first hashed to an integer.

use std::fmt;
use std::ops::Bound::Included;

use bytes::Bytes;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::{Class, ColumnId, ColumnType, Datum, Value};
use silt_part::vector::{Code, Codes, Values};
use silt_part::{Vector, with_codes};

use xxhash_rust::xxh3::xxh3_64;

use super::condition::Condition;

/// The bound on a filter's size, since it is sent to every node that scans.
const MAX_BITS: u64 = 1 << 26;
/// Up to this many bits for each key, exactness is worth its size.
const EXACT_BITS_PER_KEY: u64 = 1 << 7;
const HASHED_BITS_PER_KEY: u64 = 1 << 5;
/// A filter sized for this many still fits the processor's cache.
const FEWEST_KEYS: u64 = 1 << 14;
const SCATTER: u64 = 0x9E37_79B9_7F4A_7C15;

#[derive(Serialize, Deserialize)]
pub struct KeyFilter {
    min: i64,
    max: i64,
    /// A key's bit is `(key - min) × factor >> shift`.
    factor: u64,
    shift: u32,
    bits: Bytes,
    keys: u64,
    /// A null has no partner in a join, but it is a group's key like any other.
    has_null: bool,
}

fn hash_of(bytes: &[u8]) -> i64 {
    xxh3_64(bytes).cast_signed()
}

impl KeyFilter {
    /// Whether there can be a filter of keys of this type.
    pub fn takes(ty: &DataType) -> bool {
        use DataType::*;
        ty.is_signed_integer() || matches!(ty, Date32 | Timestamp(..) | Utf8View | FixedSizeBinary(_))
    }

    /// The integers that stand for these keys, of a type that it [takes](Self::takes).
    pub fn integers_of(keys: &ArrayRef) -> Option<Int64Array> {
        Some(match (keys.as_string_view_opt(), keys.as_fixed_size_binary_opt()) {
            (Some(texts), _) => texts.iter().map(|text| Some(hash_of(text?.as_bytes()))).collect(),
            (_, Some(uuids)) => uuids.iter().map(|uuid| uuid.map(hash_of)).collect(),
            _ => cast(keys, &DataType::Int64).ok()?.as_primitive::<Int64Type>().clone(),
        })
    }

    pub fn of(columns: &[Int64Array]) -> Self {
        let keys = || columns.iter().flatten().flatten();
        let has_null = columns.iter().any(|column| column.null_count() > 0);
        let (min, max) = keys().minmax().into_option().unwrap_or((0, 0));
        let count = FEWEST_KEYS.max(columns.iter().map(|column| column.len() as u64).sum());
        let (bits, factor, shift) = if max.abs_diff(min) < MAX_BITS.min(count * EXACT_BITS_PER_KEY) {
            (max.abs_diff(min) + 1, 1, 0)
        } else {
            let bits = MAX_BITS.min((count * HASHED_BITS_PER_KEY).next_power_of_two());
            (bits, SCATTER, u64::BITS - bits.ilog2())
        };
        let mut filter = Self { min, max, factor, shift, bits: Bytes::new(), keys: 0, has_null };
        let mut bytes = vec![0_u8; bits.div_ceil(32) as usize * size_of::<u32>()];
        for key in keys() {
            let bit = filter.bit_of(key.abs_diff(min));
            let byte = &mut bytes[(bit / 8) as usize];
            filter.keys += u64::from(!*byte >> (bit % 8) & 1);
            *byte |= 1 << (bit % 8);
        }
        Self { bits: bytes.into(), ..filter }
    }

    pub fn has_null(&self) -> bool {
        self.has_null
    }

    /// The same filter, except that it passes nulls.
    pub fn with_null(&self) -> Self {
        Self { has_null: true, bits: self.bits.clone(), ..*self }
    }

    /// About how many distinct keys it has.
    pub fn keys(&self) -> u64 {
        self.keys
    }

    /// The range of its keys, as a condition for pruning blocks.
    pub(super) fn bounds(&self, column: ColumnId, ty: ColumnType) -> Condition {
        if ty.class() != Class::Int {
            return Condition::All(Vec::new());
        }
        let within = Condition::Within(column, Included(Value::Int(self.min)), Included(Value::Int(self.max)));
        if self.has_null { Condition::Any(vec![within, Condition::IsNull(column)]) } else { within }
    }

    fn bit_of(&self, above_min: u64) -> u64 {
        above_min.wrapping_mul(self.factor) >> self.shift
    }

    /// One if the key that lies this far above the least may be in the filter, and otherwise zero. A key below the least
    /// wraps round to far past the last bit.
    #[inline(always)]
    fn has(&self, bits: &[u8], above_min: u64) -> u64 {
        let bit = self.bit_of(above_min);
        bits.get((bit / 8) as usize).map_or(0, |byte| u64::from(byte >> (bit % 8) & 1))
    }

    /// Whether [`keep_by_gathering`] can test keys between these bounds.
    #[cfg(target_arch = "x86_64")]
    fn can_gather(&self, min: i64, max: i64) -> bool {
        let is_near = |key: i64| key.abs_diff(self.min) < 1 << 30;
        let is_exact = (self.factor, self.shift) == (1, 0) && self.bits.len().is_multiple_of(size_of::<u32>());
        is_exact
            && is_near(min)
            && is_near(max)
            && is_x86_feature_detected!("avx2")
            && is_x86_feature_detected!("popcnt")
    }

    /// Returns those of the `wanted` rows whose keys may be in the filter. The vector may be longer than the mask.
    pub(super) fn keep(&self, vector: &Vector, wanted: &BooleanBuffer) -> BooleanBuffer {
        let bits = &self.bits[..];
        let has_bytes = |bytes: &[u8]| self.has(bits, hash_of(bytes).wrapping_sub(self.min) as u64);
        let kept = match vector.values() {
            #[cfg(target_arch = "x86_64")]
            Values::Ints { min, max, offsets, .. } if self.can_gather(*min, *max) => {
                // SAFETY: the processor has just said that it has those instructions.
                unsafe { keep_by_gathering(offsets, wanted, min.wrapping_sub(self.min) as u32, bits) }
            }
            Values::Ints { min, offsets, .. } => {
                let base = min.wrapping_sub(self.min) as u64;
                keep_codes(offsets, wanted, |offset| self.has(bits, base.wrapping_add(offset)))
            }
            Values::Dictionary { words, codes } if words.len() <= wanted.count_set_bits() => {
                let passes = words.iter().map(|word| has_bytes(word) as u8).collect_vec();
                keep_codes(codes, wanted, |code| passes.get(code as usize).map_or(0, |&passes| passes.into()))
            }
            _ => BooleanBuffer::collect_bool(wanted.len(), |row| {
                wanted.value(row) && !matches!(vector.get(row), Datum::Bytes(bytes) if has_bytes(bytes) == 0)
            }),
        };
        match vector.nulls().map(|valid| valid.inner().slice(0, wanted.len())) {
            Some(valid) if self.has_null => &kept | &(wanted & &!&valid),
            Some(valid) => &kept & &valid,
            None => kept,
        }
    }
}

/// Those of the `wanted` rows for whose codes `has` is one.
#[inline(always)]
fn keep_codes(offsets: &Codes, wanted: &BooleanBuffer, has: impl Fn(u64) -> u64) -> BooleanBuffer {
    let mut words = wanted.bit_chunks().iter_padded().collect_vec();
    with_codes!(offsets, codes => {
        for (word, codes) in words.iter_mut().zip(codes.chunks(64)) {
            *word = match word.count_ones() {
                ..=24 => keep_singly(*word, codes, &has),
                _ => *word & codes.iter().rev().fold(0, |bits, code| bits << 1 | has(code.wide())),
            };
        }
    });
    BooleanBuffer::new(words.into(), 0, wanted.len())
}

/// The same for up to 64 rows, of which only those in `wanted` are looked at.
#[inline(always)]
fn keep_singly<C: Code>(mut wanted: u64, codes: &[C], has: impl Fn(u64) -> u64) -> u64 {
    let mut kept = 0;
    while wanted != 0 {
        kept |= has(codes[wanted.trailing_zeros() as usize].wide()) << wanted.trailing_zeros();
        wanted &= wanted - 1;
    }
    kept
}

/// As [`keep_codes`], but eight rows at a time. A row is kept if `bits` has the bit `base + code`, which wraps in 32 bits.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,popcnt")]
fn keep_by_gathering(offsets: &Codes, wanted: &BooleanBuffer, base: u32, bits: &[u8]) -> BooleanBuffer {
    let has = |code: u64| {
        let bit = base.wrapping_add(code as u32);
        bits.get(bit as usize / 8).map_or(0, |byte| u64::from(byte >> (bit % 8) & 1))
    };
    let mut words = wanted.bit_chunks().iter_padded().collect_vec();
    with_codes!(offsets, codes => {
        for (word, codes) in words.iter_mut().zip(codes.chunks(64)) {
            *word = match codes.as_array() {
                Some(codes) if word.count_ones() > 6 => *word & gather_bits(codes, base, bits),
                _ => keep_singly(*word, codes, has),
            };
        }
    });
    BooleanBuffer::new(words.into(), 0, wanted.len())
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
#[inline]
fn gather_bits<C: Code>(codes: &[C; 64], base: u32, bits: &[u8]) -> u64 {
    use std::arch::x86_64::*;
    let word_count = _mm256_set1_epi32(i32::try_from(bits.len() / size_of::<u32>()).unwrap_or(i32::MAX));
    let mut found = [0; 8];
    for (found, eight) in found.iter_mut().zip(codes.as_chunks::<8>().0) {
        let mut wide = [0; 8];
        for (wide, code) in wide.iter_mut().zip(eight) {
            *wide = code.wide() as u32;
        }
        // SAFETY: it has eight integers of 32 bits, and need not be aligned.
        let wide = unsafe { _mm256_loadu_si256(wide.as_ptr().cast()) };
        let places = _mm256_add_epi32(wide, _mm256_set1_epi32(base.cast_signed()));
        let indexes = _mm256_srli_epi32::<5>(places);
        let is_within = _mm256_cmpgt_epi32(word_count, indexes);
        let zeros = _mm256_setzero_si256();
        // SAFETY: no index is negative, and only those of whole words of `bits` are read.
        let words = unsafe { _mm256_mask_i32gather_epi32::<4>(zeros, bits.as_ptr().cast(), indexes, is_within) };
        let in_sign_bits = _mm256_sllv_epi32(words, _mm256_andnot_si256(places, _mm256_set1_epi32(31)));
        *found = _mm256_movemask_ps(_mm256_castsi256_ps(in_sign_bits)) as u8;
    }
    u64::from_le_bytes(found)
}

impl fmt::Debug for KeyFilter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} keys", self.keys())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn key() -> impl Strategy<Value = Option<i64>> {
        let key = prop_oneof![20 => -40..40_i64, 1 => Just(i64::MIN), 1 => Just(i64::MAX), 1 => any::<i64>()];
        prop::option::weighted(0.9, key)
    }

    #[test]
    fn close_keys_are_exact_whatever_the_width_and_the_range_of_a_blocks_codes() {
        let keys = (1000..1100).filter(|key| key % 3 > 0).collect_vec();
        let filter = KeyFilter::of(&[keys.clone().into()]);
        // The last few would seem to be in the filter if only their low 32 bits were looked at.
        for far_key in [1001, 990, 1200, -9000, 70_000, -(1 << 29), 1 << 29, 1000 + (1 << 32), 1000 - (1 << 32)] {
            let rows = (0..300).map(|row| if row % 50 == 7 { far_key } else { 995 + row % 140 }).collect_vec();
            let vector = Vector::from_datums(Class::Int, rows.iter().copied().map(Datum::Int));
            for step in [1, 2, 20] {
                let kept = filter.keep(&vector, &BooleanBuffer::collect_bool(300, |row| row % step == 0));
                let expected = BooleanBuffer::collect_bool(300, |row| row % step == 0 && keys.contains(&rows[row]));
                assert_eq!(kept, expected, "{far_key}, {step}");
            }
        }
    }

    proptest! {
        #[test]
        fn no_partner_is_dropped_and_close_keys_are_exact(
            keys in prop::collection::vec(key(), 0..12),
            rows in prop::collection::vec((key(), 0..10), 1..200),
            density in 1..11,
            later_rows in 0..70_usize,
        ) {
            let datums = rows.iter().map(|(key, _)| key.map_or(Datum::Null, Datum::Int));
            let vector = Vector::from_datums(Class::Int, datums.chain(std::iter::repeat_n(Datum::Int(0), later_rows)));
            let wanted = BooleanBuffer::from_iter(rows.iter().map(|(_, draw)| *draw < density));
            let kept = KeyFilter::of(&[keys.clone().into()]).keep(&vector, &wanted);
            let is_exact = keys.iter().flatten().all(|key| (-40..40).contains(key));
            for (row, (key, _)) in rows.iter().enumerate() {
                let is_partner = wanted.value(row) && keys.contains(key);
                let may_stay = is_partner || !is_exact && wanted.value(row) && key.is_some();
                prop_assert!(kept.value(row) == is_partner || kept.value(row) && may_stay);
            }
        }
    }
}
