//! A share of a rollup's cells, by the hash of their keys.
//!
//! A rollup that is too large is divided into four **shards**, and so may each of those be. Each takes two more bits of the hash:
//!
//! ```text
//! 0 ─┬─ 1
//!    ├─ 2 ── 9, 10, 11, 12
//!    ├─ 3
//!    └─ 4
//! ```
//!
//! A row has the same keys when it dies as when it was born. So each shard is a rollup in its own right, and at any snapshot it is the
//! sum of its four. Nodes therefore need not agree on how far a rollup has been divided.

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int64Type};
use datafusion::common::Result;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const DIGIT_BITS: u32 = 2;
const CHILDREN: u16 = 1 << DIGIT_BITS;
/// That allows 256 shards.
const MAX_DEPTH: usize = 4;
/// Saved shards depend on the hash, so changing it needs a new data version.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const MAX_INLINE_BYTES: u32 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RollupShard(pub u16);

impl RollupShard {
    pub const WHOLE: Self = Self(0);

    /// The shard that it is part of, and its place among that one's children.
    pub fn parent(self) -> Option<(Self, usize)> {
        let number = self.0.checked_sub(1)?;
        Some((Self(number / CHILDREN), usize::from(number % CHILDREN)))
    }

    fn ancestors(self) -> impl Iterator<Item = (Self, usize)> {
        std::iter::successors(self.parent(), |(parent, _)| parent.parent())
    }

    pub fn is_part_of(self, other: Self) -> bool {
        self.ancestors().any(|(ancestor, _)| ancestor == other)
    }

    /// There are none if it cannot be divided further.
    pub fn children(self) -> impl Iterator<Item = Self> {
        let count = if self.ancestors().count() < MAX_DEPTH { CHILDREN } else { 0 };
        (1..=count).map(move |place| Self(self.0 * CHILDREN + place))
    }

    /// Which of so many rows with these keys are in it.
    pub fn picks(self, keys: &[ArrayRef], rows: usize) -> Result<BooleanArray> {
        let mut hashes = vec![0; rows];
        keys.iter().try_for_each(|key| mix_in(&mut hashes, key))?;
        // Its digits are the highest bits of the hash.
        let add_digit = |(mask, digits): (u64, u64), (_, digit): (Self, usize)| {
            (!(!mask >> DIGIT_BITS), digits >> DIGIT_BITS | (digit as u64) << (u64::BITS - DIGIT_BITS))
        };
        let (mask, digits) = self.ancestors().fold((0, 0), add_digit);
        Ok(BooleanBuffer::collect_bool(rows, |row| hashes[row] & mask == digits).into())
    }
}

/// A value's hash is the same on any processor, and however its array is laid out.
fn mix_in(hashes: &mut [u64], key: &ArrayRef) -> Result<()> {
    match key.data_type() {
        DataType::Null => {}
        DataType::Decimal128(..) => {
            let values = key.as_primitive::<Decimal128Type>();
            mix(hashes, values, |row| folded(values.value(row) as u128));
        }
        DataType::Float32 | DataType::Float64 => {
            let values = cast(key, &DataType::Float64)?;
            let values = values.as_primitive::<Float64Type>();
            mix(hashes, values, |row| values.value(row).to_bits());
        }
        ty if ty.is_primitive() || *ty == DataType::Boolean => {
            let values = cast(key, &DataType::Int64)?;
            let values = values.as_primitive::<Int64Type>();
            mix(hashes, values, |row| values.value(row) as u64);
        }
        _ => {
            let words = cast(key, &DataType::BinaryView)?;
            let words = words.as_binary_view();
            // A short word lies in its view, after its length.
            mix(hashes, words, |row| match words.views()[row] {
                view if view as u32 <= MAX_INLINE_BYTES => {
                    folded(view & u128::MAX >> (8 * (MAX_INLINE_BYTES - view as u32)))
                }
                _ => xxh3_64(words.value(row)),
            });
        }
    }
    Ok(())
}

fn mix(hashes: &mut [u64], values: &dyn Array, value_at: impl Fn(usize) -> u64) {
    let nulls = values.nulls();
    for (row, hash) in hashes.iter_mut().enumerate() {
        let value = if nulls.is_some_and(|nulls| nulls.is_null(row)) { 0 } else { value_at(row) };
        let product = (*hash ^ value).wrapping_mul(MULTIPLIER);
        *hash = (product ^ product >> 32).wrapping_mul(MULTIPLIER);
    }
}

fn folded(value: u128) -> u64 {
    (value as u64).wrapping_mul(MULTIPLIER) ^ (value >> 64) as u64
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::{Int64Array, StringArray, StringViewArray};
    use datafusion::arrow::buffer::NullBuffer;
    use itertools::Itertools;

    use super::*;

    const ROWS: usize = 4096;

    fn picked(shard: RollupShard, keys: &[ArrayRef]) -> Vec<usize> {
        shard.picks(keys, keys[0].len()).unwrap().values().set_indices().collect()
    }

    #[test]
    fn children_share_out_exactly_their_parents_rows_and_about_evenly() {
        let keys: [ArrayRef; 2] = [
            Arc::new(Int64Array::from_iter_values((0..ROWS as i64).map(|row| (row / 64) << 40))),
            Arc::new(StringArray::from_iter_values((0..ROWS).map(|row| "w".repeat(row % 64)))),
        ];
        assert_eq!(picked(RollupShard::WHOLE, &keys).len(), ROWS);
        for parent in (0..85).map(RollupShard) {
            let shares = parent.children().map(|child| picked(child, &keys)).collect_vec();
            assert_eq!(shares.iter().flatten().copied().sorted().collect_vec(), picked(parent, &keys));
            assert!(parent.children().all(|child| child.is_part_of(parent) && !parent.is_part_of(child)));
        }
        assert!((5..21).all(|shard| (200..320).contains(&picked(RollupShard(shard), &keys).len())));
        assert_eq!([85, u16::MAX].map(|shard| RollupShard(shard).children().count()), [0, 0]);
    }

    #[test]
    fn a_key_has_one_shard_whatever_its_array() {
        let words = (0..40).map(|length| (length != 7).then(|| "x".repeat(length))).collect_vec();
        let nulls = |under: i64| Int64Array::new(vec![under; 40].into(), Some(NullBuffer::new_null(40)));
        let plain: [ArrayRef; 2] = [Arc::new(StringArray::from(words.clone())), Arc::new(nulls(1))];
        let views: [ArrayRef; 2] = [Arc::new(StringViewArray::from(words)), Arc::new(nulls(2))];
        assert!(RollupShard::WHOLE.children().all(|shard| picked(shard, &plain) == picked(shard, &views)));
    }
}
