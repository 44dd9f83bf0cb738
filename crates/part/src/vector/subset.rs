//! Some of a vector's rows, in the same codes. The bounds and the dictionary stay as they are, so nothing is decoded or hashed.

use std::ops::Range;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeType;

use super::{Code, Codes, Numerics, Values, Vector};
use crate::{prefetch, with_codes};

/// A loop fetches ahead of itself, but nothing else would ask for this much of the start of a range.
const FIRST_BYTES: usize = 2 << 10;

/// Which rows of a block to take, and in what order.
#[derive(Clone, Copy)]
pub enum Subset<'a> {
    Rows(&'a [u16]),
    /// The codes of a single range are shared, and not copied.
    Ranges(&'a [Range<usize>]),
}

/// Where a sorted vector of integers passes each multiple of some step.
#[derive(Debug)]
pub struct StepOffsets {
    /// The first row of each step that has any, and then the number of rows.
    starts: Vec<u32>,
    /// The offset of each of those first rows.
    offsets: Vec<u64>,
}

impl Subset<'_> {
    fn of<T: ArrowNativeType>(self, values: &ScalarBuffer<T>) -> ScalarBuffer<T> {
        let all: &[T] = values;
        match self {
            Self::Rows(rows) => Vec::from_iter(rows.iter().map(|&row| all[usize::from(row)])).into(),
            Self::Ranges([only]) => {
                prefetch(&all[only.start..][..only.len().min(FIRST_BYTES / size_of::<T>())]);
                values.slice(only.start, only.len())
            }
            Self::Ranges(ranges) => Vec::from_iter(ranges.iter().map(|range| &all[range.clone()])).concat().into(),
        }
    }

    fn of_codes(self, codes: &Codes) -> Codes {
        match codes {
            Codes::U8(codes) => Codes::U8(self.of(codes)),
            Codes::U16(codes) => Codes::U16(self.of(codes)),
            Codes::U32(codes) => Codes::U32(self.of(codes)),
            Codes::U64(codes) => Codes::U64(self.of(codes)),
        }
    }

    fn of_nulls(self, nulls: &NullBuffer) -> NullBuffer {
        NullBuffer::new(match self {
            Self::Rows(rows) => BooleanBuffer::collect_bool(rows.len(), |place| nulls.is_valid(rows[place].into())),
            Self::Ranges(ranges) => {
                let mut valid = BooleanBufferBuilder::new(ranges.iter().map(Range::len).sum());
                ranges.iter().for_each(|range| valid.append_buffer(&nulls.inner().slice(range.start, range.len())));
                valid.finish()
            }
        })
    }
}

impl Vector {
    /// The memory that a [subset](Self::subset) of all its rows would add. It is `None` if it can have none, because its rows
    /// differ in size.
    pub fn subset_bytes(&self) -> Option<usize> {
        let values = match &self.values {
            Values::Ints { offsets: codes, .. } | Values::Dictionary { codes, .. } => codes.as_bytes().len(),
            Values::Floats(floats) => floats.inner().len(),
            Values::Decimals(decimals) => decimals.inner().len(),
            Values::Numerics(Numerics { offsets, shown, exceptions: None, .. }) => {
                offsets.as_bytes().len() + shown.as_ref().map_or(0, |shown| shown.len())
            }
            Values::Numerics(_) | Values::Strings(_) | Values::EncodedNumerics(_) => return None,
        };
        Some(size_of::<Self>() + values + self.nulls.as_ref().map_or(0, |nulls| nulls.len().div_ceil(8)))
    }

    pub fn subset(&self, rows: Subset<'_>) -> Option<Self> {
        let values = match &self.values {
            &Values::Ints { min, max, ref offsets } => Values::Ints { min, max, offsets: rows.of_codes(offsets) },
            Values::Dictionary { words, codes } => {
                Values::Dictionary { words: words.clone(), codes: rows.of_codes(codes) }
            }
            Values::Floats(floats) => Values::Floats(rows.of(floats)),
            Values::Decimals(decimals) => Values::Decimals(rows.of(decimals)),
            &Values::Numerics(Numerics { min, max, ref offsets, scale, ref shown, exceptions: None }) => {
                let (offsets, shown) = (rows.of_codes(offsets), shown.as_ref().map(|shown| rows.of(shown)));
                Values::Numerics(Numerics { min, max, offsets, scale, shown, exceptions: None })
            }
            Values::Numerics(_) | Values::Strings(_) | Values::EncodedNumerics(_) => return None,
        };
        Some(Self::new(self.class, self.nulls.as_ref().map(|nulls| rows.of_nulls(nulls)), values))
    }

    /// Returns `None` unless it is of sorted integers with no nulls, which span fewer than `most` steps.
    pub fn steps(&self, step: i64, most: u64) -> Option<StepOffsets> {
        let &Values::Ints { min, max, offsets: ref codes } = &self.values else { return None };
        if self.nulls.is_some() || max.div_euclid(step).abs_diff(min.div_euclid(step)) >= most || !self.is_sorted() {
            return None;
        }
        let step_of = |offset: u64| min.wrapping_add_unsigned(offset).div_euclid(step);
        let (mut starts, mut offsets, mut start) = (vec![0], Vec::new(), 0);
        while start < codes.len() {
            offsets.push(codes.get(start));
            let own = step_of(codes.get(start));
            start += with_codes!(codes, codes => codes[start..].partition_point(|code| step_of(code.wide()) == own));
            starts.push(start as u32);
        }
        Some(StepOffsets { starts, offsets })
    }

    /// These rows, each with the least value that the vector has in the same step. It reads none of the vector's codes, and is
    /// quick if the rows mostly ascend. The steps must be its own.
    pub fn stepped(&self, steps: &StepOffsets, rows: &[u16]) -> Self {
        let &Values::Ints { min, max, .. } = &self.values else { unreachable!("only integers have steps") };
        let (mut within, mut offset) = (0..0, 0);
        let offsets = rows.iter().map(|&row| {
            let row = u32::from(row);
            if !within.contains(&row) {
                let step = steps.starts.partition_point(|&start| start <= row) - 1;
                (within, offset) = (steps.starts[step]..steps.starts[step + 1], steps.offsets[step]);
            }
            offset
        });
        Self::new(self.class, None, Values::Ints { min, max, offsets: Codes::narrowest(max.abs_diff(min), offsets) })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use silt_core::{Class, Datum};

    use super::*;

    type ToDatum = fn(i64) -> Datum<'static>;

    proptest! {
        #[test]
        fn a_subset_has_the_values_of_its_rows(
            values in prop::collection::vec(prop::option::of(-3..70_000_i64), 100),
            ranges in prop::collection::vec((0..50_usize, 0..50_usize), 0..4),
        ) {
            let ranges = Vec::from_iter(ranges.into_iter().map(|(start, rows)| start..start + rows));
            let rows = Vec::from_iter(ranges.iter().cloned().flatten().map(|row| row as u16));
            let forms: [(Class, ToDatum); 4] = [
                (Class::Int, Datum::Int),
                (Class::Float, |value| Datum::Float(value as f64)),
                (Class::Decimal, |value| Datum::Decimal(i128::from(value) << 80)),
                (Class::Bytes, |value| Datum::Bytes(&b"words"[..value as usize % 5])),
            ];
            for (class, datum) in forms {
                let vector = Vector::from_datums(class, values.iter().map(|value| value.map_or(Datum::Null, datum)));
                let expected = Vector::from_datums(class, rows.iter().map(|&row| vector.get(row.into())));
                for subset in [Subset::Rows(&rows), Subset::Ranges(&ranges)] {
                    prop_assert_eq!(vector.subset(subset), vector.subset_bytes().map(|_| expected.clone()));
                }
            }
        }

        #[test]
        fn a_stepped_row_stays_in_its_step(
            mut values in prop::collection::vec(-90..90_i64, 100), rows in prop::collection::vec(0..100_u16, 0..60),
            step in 1..40_i64,
        ) {
            values.sort_unstable();
            let vector = Vector::from_datums(Class::Int, values.iter().copied().map(Datum::Int));
            let least_beside = |value: i64| values.iter().find(|it| it.div_euclid(step) == value.div_euclid(step));
            let expected = rows.iter().map(|&row| Datum::Int(*least_beside(values[usize::from(row)]).unwrap()));
            let steps = vector.steps(step, 200).unwrap();
            prop_assert_eq!(vector.stepped(&steps, &rows), Vector::from_datums(Class::Int, expected));
        }
    }
}
