//! A runtime filter for a join. It holds the join keys that one table has, so that the scan of the other table can drop
//! rows that cannot match.
//!
//! If the keys lie close together, it is an exact bitmap. Otherwise it is a Bloom filter with one hash function, so a
//! few false positives pass, and the join drops them. It never drops a row that has a match. A key that is a text or a UUID
//! is first hashed to an integer.

use std::fmt;
use std::ops::Bound::Included;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use itertools::{Either, Itertools};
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
/// The span of the keys is cut into this many pieces, and the widest of the gaps between them are left out of its ranges.
const PIECES: u64 = 1 << 10;
const MAX_RANGES: usize = 32;
/// A longer text would make the ranges too large to send.
const MAX_BOUND_BYTES: usize = 256;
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
    /// A few ranges that cover its keys, in order. Only the coordinator knows them.
    #[serde(skip)]
    ranges: Arc<[(i64, i64)]>,
    /// The same for texts or UUIDs, if they are known.
    #[serde(skip)]
    byte_ranges: Option<Arc<[ByteRange]>>,
}

/// The least and the greatest of some texts or UUIDs.
pub type ByteRange = (Bytes, Bytes);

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
        let mut filter = Self {
            min,
            max,
            factor,
            shift,
            bits: Bytes::new(),
            keys: 0,
            has_null,
            ranges: Arc::default(),
            byte_ranges: None,
        };
        let piece_shift = (max.abs_diff(min) / PIECES).checked_ilog2().map_or(0, |bits| bits + 1);
        let mut pieces = vec![(i64::MAX, i64::MIN); PIECES as usize];
        let mut bytes = vec![0_u8; bits.div_ceil(8) as usize];
        for key in keys() {
            let bit = filter.bit_of(key.abs_diff(min));
            let byte = &mut bytes[(bit / 8) as usize];
            filter.keys += u64::from(!*byte >> (bit % 8) & 1);
            *byte |= 1 << (bit % 8);
            let (low, high) = &mut pieces[(key.abs_diff(min) >> piece_shift) as usize];
            (*low, *high) = (key.min(*low), key.max(*high));
        }
        pieces.retain(|(low, high)| low <= high);
        Self { bits: bytes.into(), ranges: merged(pieces, |high, low| low.abs_diff(*high)).into(), ..filter }
    }

    /// Ranges that cover these keys, if they are short texts or UUIDs: one for each, or else one for all.
    pub fn byte_ranges_of(keys: &ArrayRef, is_one_each: bool) -> Option<Vec<ByteRange>> {
        let keys = match (keys.as_string_view_opt(), keys.as_fixed_size_binary_opt()) {
            (Some(texts), _) => Either::Left(texts.iter().flatten().map(str::as_bytes)),
            (_, uuids) => Either::Right(uuids?.iter().flatten()),
        };
        let copy = |key: &[u8]| (key.len() <= MAX_BOUND_BYTES).then(|| Bytes::copy_from_slice(key));
        match is_one_each {
            true => keys.map(|key| copy(key).map(|key| (key.clone(), key))).collect(),
            false => keys.minmax().into_option().into_iter().map(|(low, high)| copy(low).zip(copy(high))).collect(),
        }
    }

    /// The same filter, which also prunes by such ranges. They must cover all of its keys.
    #[must_use]
    pub fn within(self, mut ranges: Vec<ByteRange>) -> Self {
        ranges.sort_unstable();
        ranges.dedup_by(|next, last| {
            let overlaps = next.0 <= last.1;
            if overlaps && next.1 > last.1 {
                last.1 = next.1.clone();
            }
            overlaps
        });
        // The sooner two keys differ, the wider is the gap between them.
        let gap = |high: &Bytes, low: &Bytes| {
            let common = high.iter().zip(low).take_while(|(a, b)| a == b).count();
            let [high, low] = [high, low]
                .map(|key| (common..common + 6).fold(0, |all, at| all << 8 | u64::from(*key.get(at).unwrap_or(&0))));
            ((MAX_BOUND_BYTES + 1 - common) as u64) << 48 | (low - high)
        };
        Self { byte_ranges: Some(merged(ranges, gap).into()), ..self }
    }

    pub fn has_null(&self) -> bool {
        self.has_null
    }

    /// The same filter, except that it passes nulls.
    pub fn with_null(&self) -> Self {
        Self {
            has_null: true,
            bits: self.bits.clone(),
            ranges: self.ranges.clone(),
            byte_ranges: self.byte_ranges.clone(),
            ..*self
        }
    }

    /// About how many distinct keys it has.
    pub fn keys(&self) -> u64 {
        self.keys
    }

    /// How many integers its ranges cover.
    pub fn covered(&self) -> u64 {
        self.ranges.iter().map(|&(low, high)| high.abs_diff(low).saturating_add(1)).fold(0, u64::saturating_add)
    }

    /// The ranges of its keys, as a condition for pruning parts and blocks.
    pub(super) fn bounds(&self, column: ColumnId, ty: ColumnType) -> Condition {
        let ranges = match (ty.class(), &self.byte_ranges) {
            (Class::Int, _) => self.ranges.iter().map(|&(low, high)| [low, high].map(Value::Int)).collect_vec(),
            (Class::Bytes, Some(ranges)) => {
                ranges.iter().cloned().map(|(low, high)| [low, high].map(Value::Bytes)).collect()
            }
            _ => return Condition::All(Vec::new()),
        };
        let within = |[low, high]: [Value; 2]| Condition::Within(column, Included(low), Included(high));
        Condition::Any(
            ranges.into_iter().map(within).chain(self.has_null.then_some(Condition::IsNull(column))).collect(),
        )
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

    /// Returns those of the `wanted` rows whose keys may be in the filter. The vector may be longer than the mask.
    pub(super) fn keep(&self, vector: &Vector, wanted: &BooleanBuffer) -> BooleanBuffer {
        let bits = &self.bits[..];
        let has_bytes = |bytes: &[u8]| self.has(bits, hash_of(bytes).wrapping_sub(self.min) as u64);
        let kept = match vector.values() {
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

/// Closes all but the widest gaps between these ranges, so that one stray key does not keep a scan from pruning.
fn merged<T>(ranges: Vec<(T, T)>, gap: impl Fn(&T, &T) -> u64) -> Vec<(T, T)> {
    let gaps = ranges.iter().tuple_windows().map(|(a, b)| gap(&a.1, &b.0));
    let widest_closed = gaps.k_largest(MAX_RANGES).nth(MAX_RANGES - 1).unwrap_or(0);
    let close = |a: (T, T), b: (T, T)| if gap(&a.1, &b.0) <= widest_closed { Ok((a.0, b.1)) } else { Err((a, b)) };
    ranges.into_iter().coalesce(close).collect()
}

/// Those of the `wanted` rows for whose codes `has` is one.
#[inline(always)]
fn keep_codes(offsets: &Codes, wanted: &BooleanBuffer, has: impl Fn(u64) -> u64) -> BooleanBuffer {
    let mut words = wanted.bit_chunks().iter_padded().collect_vec();
    with_codes!(offsets, codes => {
        for (word, codes) in words.iter_mut().zip(codes.chunks(64)) {
            if word.count_ones() > 24 {
                *word &= codes.iter().rev().fold(0, |bits, code| bits << 1 | has(code.wide()));
                continue;
            }
            let mut left = std::mem::take(word);
            while left != 0 {
                *word |= has(codes[left.trailing_zeros() as usize].wide()) << left.trailing_zeros();
                left &= left - 1;
            }
        }
    });
    BooleanBuffer::new(words.into(), 0, wanted.len())
}

impl fmt::Debug for KeyFilter {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} keys", self.keys())
    }
}

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::StringViewArray;
    use proptest::prelude::*;

    use super::*;

    fn key() -> impl Strategy<Value = Option<i64>> {
        let key = prop_oneof![20 => -40..40_i64, 1 => Just(i64::MIN), 1 => Just(i64::MAX), 1 => any::<i64>()];
        prop::option::weighted(0.9, key)
    }

    proptest! {
        #[test]
        fn a_few_ranges_cover_every_key(keys in prop::collection::vec(key(), 0..300)) {
            let ranges = KeyFilter::of(&[keys.clone().into()]).ranges;
            prop_assert!(ranges.len() <= MAX_RANGES);
            prop_assert!(keys.iter().flatten().all(|key| ranges.iter().any(|(low, high)| (low..=high).contains(&key))));
        }

        #[test]
        fn a_few_ranges_cover_every_text(
            batches in prop::collection::vec((prop::collection::vec(prop::option::of("[a-cé]{0,9}"), 0..40), any::<bool>()), 0..9),
        ) {
            let ranges = batches.iter().flat_map(|(texts, is_one_each)| {
                let texts: ArrayRef = Arc::new(texts.iter().cloned().collect::<StringViewArray>());
                KeyFilter::byte_ranges_of(&texts, *is_one_each).unwrap()
            });
            let ranges = KeyFilter::of(&[]).within(ranges.collect()).byte_ranges.unwrap();
            let mut texts = batches.iter().flat_map(|(texts, _)| texts).flatten().map(String::as_bytes);
            prop_assert!(ranges.len() <= MAX_RANGES);
            prop_assert!(texts.all(|text| ranges.iter().any(|(low, high)| &low[..] <= text && text <= &high[..])));
        }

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
