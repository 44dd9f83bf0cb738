//! A block's rows in the order of one column's codes, by a counting sort. Rows with the same code keep their order, and null rows
//! come last.

use std::borrow::Cow;
use std::ops::Range;

use itertools::Itertools;
use silt_core::Class;
use silt_part::Vector;
use silt_part::vector::{Codes, Values};

/// The place of null among the codes.
const NULL: usize = 1 << u8::BITS;

pub struct RowOrder {
    pub rows: Vec<u16>,
    /// Where in `rows` each code starts, then where null does, and then the end.
    starts: [u32; NULL + 2],
}

/// The vector's codes, if it can be the key of an arrangement.
pub fn key_codes(vector: &Vector) -> Option<&[u8]> {
    match vector.values() {
        &Values::Ints { min, max, offsets: Codes::U8(ref codes) }
            if vector.class() == Class::Int && max.abs_diff(min) < NULL as u64 =>
        {
            Some(codes)
        }
        Values::Dictionary { words, codes: Codes::U8(codes) } if words.len() <= NULL => Some(codes),
        _ => None,
    }
}

impl RowOrder {
    pub fn size_bytes(rows: usize) -> usize {
        size_of::<Self>() + rows * size_of::<u16>()
    }

    /// The vector must have [`key_codes`], and no more rows than a block.
    pub fn new(key: &Vector) -> Self {
        let codes = key_codes(key).expect("it is a key").iter().map(|&code| usize::from(code));
        match key.nulls() {
            None => Self::by(codes),
            Some(nulls) => Self::by(codes.enumerate().map(|(row, code)| if nulls.is_valid(row) { code } else { NULL })),
        }
    }

    fn by(codes: impl ExactSizeIterator<Item = usize> + Clone) -> Self {
        let (mut starts, mut rows) = ([0; NULL + 2], vec![0; codes.len()]);
        codes.clone().for_each(|code| starts[code + 1] += 1);
        for code in 0..=NULL {
            starts[code + 1] += starts[code];
        }
        let mut next = starts;
        for (row, code) in codes.enumerate() {
            rows[next[code] as usize] = row as u16;
            next[code] += 1;
        }
        Self { rows, starts }
    }

    /// The places of the rows that pass, given whether each code does, and last whether a null does. No range is empty.
    pub fn ranges(&self, passes: &[bool]) -> Vec<Range<usize>> {
        let (&null_passes, passes) = passes.split_last().expect("there is an answer for null");
        let codes = passes.iter().positions(|&passes| passes).chain(null_passes.then_some(NULL));
        let ranges = codes.map(|code| self.starts[code] as usize..self.starts[code + 1] as usize);
        let joined = |a: Range<usize>, b: Range<usize>| if a.end == b.start { Ok(a.start..b.end) } else { Err((a, b)) };
        ranges.filter(|range| !range.is_empty()).coalesce(joined).collect()
    }

    pub fn rows_in(&self, ranges: &[Range<usize>]) -> Cow<'_, [u16]> {
        match ranges {
            [only] => Cow::Borrowed(&self.rows[only.clone()]),
            _ => Cow::Owned(ranges.iter().map(|range| &self.rows[range.clone()]).collect_vec().concat()),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use silt_core::Datum;

    use super::*;

    proptest! {
        #[test]
        fn the_ranges_have_exactly_the_rows_that_pass(
            values in prop::collection::vec(prop::option::of(prop::sample::select(&[0, 1, 2, 7, 255][..])), 0..200),
            passes in prop::collection::vec(any::<bool>(), NULL + 1),
        ) {
            let values = [vec![Some(0), Some(255)], values].concat();
            let key = Vector::from_datums(Class::Int, values.iter().map(|value| value.map_or(Datum::Null, Datum::Int)));
            let code = |row: &u16| values[usize::from(*row)].map_or(NULL, |value| value as usize);
            let expected = (0..values.len() as u16).filter(|row| passes[code(row)]).sorted_by_key(code).collect_vec();
            let order = RowOrder::new(&key);
            prop_assert_eq!(order.rows_in(&order.ranges(&passes)).into_owned(), expected);
        }
    }
}
