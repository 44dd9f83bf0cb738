//! Numbers the groups of an aggregate whose one key is an integer with values that lie too far apart for an array.
//!
//! A table of a million groups misses the processor's cache for nearly every row. So each entry holds its key, which makes
//! that one miss, and entries are asked for some rows before they are needed, so that the misses overlap.

use std::hash::BuildHasher;

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::compute::cast;
use datafusion::arrow::datatypes::{DataType, Int64Type, Schema};
use datafusion::common::Result;
use hashbrown::DefaultHashBuilder;
use itertools::Itertools;
use silt_part::prefetch_at;

use super::term::array_of;

const ROWS_AHEAD: usize = 16;

/// Open addressing, with linear probing. The number of entries is a power of two, and at most two thirds are in use.
pub struct IntegerNumbers {
    entries: Vec<IntegerEntry>,
    /// The number of the null's group, in the same form as an entry's.
    null_number: u32,
    pub groups: usize,
    ty: DataType,
    hasher: DefaultHashBuilder,
}

#[derive(Clone, Copy, Default)]
struct IntegerEntry {
    key: i64,
    /// One more than its group, or zero if the entry is free.
    number: u32,
}

impl IntegerNumbers {
    /// Returns `None` unless there is one key, and it is an integer.
    pub fn new(keys: &Schema) -> Option<Self> {
        let [key] = &keys.fields()[..] else { return None };
        let ty = Some(key.data_type().clone()).filter(DataType::is_signed_integer)?;
        Some(Self { entries: Vec::new(), null_number: 0, groups: 0, ty, hasher: DefaultHashBuilder::default() })
    }

    /// Each row's group. Groups are numbered in the order that their keys first come.
    pub fn number(&mut self, keys: &ArrayRef) -> Result<Vec<usize>> {
        let keys = cast(keys, &DataType::Int64)?;
        let keys = keys.as_primitive::<Int64Type>();
        self.make_room(keys.len());
        let homes = keys.values().iter().map(|&key| self.home_of(key)).collect_vec();
        let group_of = |(row, &key): (usize, &i64)| {
            prefetch_at(&self.entries, homes.get(row + ROWS_AHEAD).copied().unwrap_or(0));
            let number = match keys.is_null(row) {
                true => &mut self.null_number,
                false => &mut entry_for(&mut self.entries, key, homes[row]).number,
            };
            if *number == 0 {
                self.groups += 1;
                *number = self.groups as u32;
            }
            *number as usize - 1
        };
        Ok(keys.values().iter().enumerate().map(group_of).collect())
    }

    fn home_of(&self, key: i64) -> usize {
        self.hasher.hash_one(key) as usize & (self.entries.len() - 1)
    }

    fn make_room(&mut self, more_groups: usize) {
        let needed = (self.groups + more_groups) * 3 / 2 + 1;
        if needed <= self.entries.len() {
            return;
        }
        let old = std::mem::replace(&mut self.entries, vec![IntegerEntry::default(); needed.next_power_of_two()]);
        for entry in old.into_iter().filter(|entry| entry.number != 0) {
            let home = self.home_of(entry.key);
            *entry_for(&mut self.entries, entry.key, home) = entry;
        }
    }

    /// The key of each group.
    pub fn into_keys(self) -> Result<ArrayRef> {
        // The free entries all go to place zero, which is then dropped.
        let mut keys = vec![0; self.groups + 1];
        self.entries.iter().for_each(|entry| keys[entry.number as usize] = entry.key);
        keys.remove(0);
        let valid =
            (self.null_number != 0).then(|| (1..=self.groups as u32).map(|it| it != self.null_number).collect());
        array_of(&self.ty, keys, valid)
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.entries[..])
    }
}

/// The entry that has this key, or else a free one that has been given it.
#[inline]
fn entry_for(entries: &mut [IntegerEntry], key: i64, home: usize) -> &mut IntegerEntry {
    let mut place = home;
    while entries[place].number != 0 && entries[place].key != key {
        place = (place + 1) & (entries.len() - 1);
    }
    entries[place].key = key;
    &mut entries[place]
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::Int32Array;
    use datafusion::arrow::datatypes::Field;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn equal_keys_get_equal_numbers_in_the_order_that_they_come(
            rows in prop::collection::vec(prop::option::of(-40..40_i32), 1..300),
        ) {
            let mut numbers = IntegerNumbers::new(&Schema::new(vec![Field::new("", DataType::Int32, true)])).unwrap();
            let array_of = |rows: &[Option<i32>]| Arc::new(Int32Array::from(rows.to_vec())) as ArrayRef;
            let groups = rows.chunks(7).flat_map(|rows| numbers.number(&array_of(rows)).unwrap()).collect_vec();
            let distinct = rows.iter().copied().unique().collect_vec();
            prop_assert_eq!(groups.into_iter().map(|group| distinct[group]).collect_vec(), rows);
            prop_assert_eq!(&numbers.into_keys().unwrap(), &array_of(&distinct));
        }
    }
}
