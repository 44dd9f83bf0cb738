//! One measure of a block, and the totals of all the measures while they are being added up.
//!
//! Totals have 64 bits if the bounds of their inputs rule out an overflow. Otherwise they have 128, and each addition is checked.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Int64Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use itertools::Itertools;
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_part::vector::{Code, Codes};
use silt_part::with_codes;

pub(crate) const SUM_TYPE: DataType = DataType::Decimal128(38, 0);

#[derive(Clone, Debug)]
pub(crate) enum CellSums {
    /// The sum of cell `i` is `min + offsets[i]`, which is at most `max`.
    Narrow {
        min: i64,
        max: i64,
        offsets: Codes,
    },
    Wide(ScalarBuffer<i128>),
}

fn overflow() -> Error {
    Error::invalid(SqlState::OUT_OF_RANGE, "a sum does not fit in 128 bits")
}

impl CellSums {
    fn narrow(sums: impl Iterator<Item = i64> + Clone) -> Self {
        let (min, max) = sums.clone().fold((i64::MAX, i64::MIN), |(min, max), sum| (min.min(sum), max.max(sum)));
        let offsets = Codes::narrowest(max.abs_diff(min), sums.map(|sum| sum.wrapping_sub(min) as u64));
        Self::Narrow { min, max, offsets }
    }

    fn narrowest(sums: ScalarBuffer<i128>) -> Self {
        let is_narrow = sums.iter().all(|&sum| i64::try_from(sum).is_ok());
        if is_narrow { Self::narrow(sums.iter().map(|&sum| sum as i64)) } else { Self::Wide(sums) }
    }

    pub fn from_arrow(array: &ArrayRef) -> Result<Self> {
        match array.data_type() {
            _ if array.null_count() > 0 => Err(Error::internal("a rollup's measure is null")),
            DataType::Int64 => Ok(Self::narrow(array.as_primitive::<Int64Type>().values().iter().copied())),
            DataType::Decimal128(..) => Ok(Self::narrowest(array.as_primitive::<Decimal128Type>().values().clone())),
            other => Err(Error::internal(format!("a rollup's measure has the type {other}"))),
        }
    }

    pub fn negated(&self) -> Result<Self> {
        if let Self::Narrow { min, max, offsets } = self
            && *min > i64::MIN
        {
            let span = max.abs_diff(*min);
            let offsets =
                with_codes!(offsets, all => Codes::narrowest(span, all.iter().map(|it| span.wrapping_sub(it.wide()))));
            return Ok(Self::Narrow { min: -max, max: -min, offsets });
        }
        let negated = self.widened().iter().map(|sum| sum.checked_neg()).collect::<Option<Vec<_>>>();
        Ok(Self::Wide(negated.ok_or_else(overflow)?.into()))
    }

    fn widened(&self) -> ScalarBuffer<i128> {
        match self {
            Self::Narrow { min, offsets, .. } => {
                with_codes!(offsets, all => all.iter().map(|it| i128::from(min.wrapping_add_unsigned(it.wide()))).collect())
            }
            Self::Wide(sums) => sums.clone(),
        }
    }

    pub fn to_decimals(&self) -> ArrayRef {
        Arc::new(Decimal128Array::new(self.widened(), None).with_data_type(SUM_TYPE))
    }

    /// Fails unless they are all above zero, as the counts of a table's rows are.
    pub fn to_counts(&self) -> Result<ArrayRef> {
        let Self::Narrow { min: min @ 1.., offsets, .. } = self else {
            return Err(Error::internal("a rollup has taken back a row that it never had"));
        };
        let counts = with_codes!(offsets, all => all.iter().map(|it| min.wrapping_add_unsigned(it.wide())).collect());
        Ok(Arc::new(Int64Array::new(counts, None)))
    }

    /// No total of some of these sums is further from zero than this.
    pub fn bound(&self) -> u64 {
        match self {
            Self::Narrow { min, max, offsets } => {
                min.unsigned_abs().max(max.unsigned_abs()).saturating_mul(offsets.len() as u64)
            }
            Self::Wide(_) => u64::MAX,
        }
    }
}

/// A total of each measure in each of some *slots*. Those of one slot lie together, so that a large array misses the cache once.
pub(crate) struct SlotTotals {
    measures: usize,
    totals: TotalsOfWidth,
}

enum TotalsOfWidth {
    Narrow(Vec<i64>),
    Wide(Vec<i128>),
}

impl SlotTotals {
    /// No total will be further from zero than `bound`, unless that is `u64::MAX`.
    pub fn new(slots: usize, measures: usize, bound: u64) -> Self {
        let totals = match i64::try_from(bound) {
            Ok(_) => TotalsOfWidth::Narrow(vec![0; slots * measures]),
            Err(_) => TotalsOfWidth::Wide(vec![0; slots * measures]),
        };
        Self { measures, totals }
    }

    /// Adds the sums of cell `i` to `slots[i]`.
    pub fn add(&mut self, slots: &[u32], measures: &[CellSums]) -> Result<()> {
        for (measure, sums) in measures.iter().enumerate() {
            let stride = self.measures;
            let places = slots.iter().map(|&slot| (slot as usize).wrapping_mul(stride).wrapping_add(measure));
            match (&mut self.totals, sums) {
                (TotalsOfWidth::Narrow(totals), &CellSums::Narrow { min, ref offsets, .. }) => {
                    let totals = &mut totals[..];
                    with_codes!(offsets, offsets => {
                        let sums = offsets.iter().map(|offset| min.wrapping_add_unsigned(offset.wide()));
                        if totals.len() == stride {
                            totals[measure] += sums.fold(0, i64::wrapping_add);
                        } else {
                            places.zip(sums).for_each(|(place, sum)| totals[place] = totals[place].wrapping_add(sum));
                        }
                    });
                }
                (TotalsOfWidth::Narrow(_), CellSums::Wide(_)) => unreachable!("wide sums have no bound"),
                (TotalsOfWidth::Wide(totals), sums) => {
                    for (place, &sum) in places.zip(&sums.widened()) {
                        totals[place] = totals[place].checked_add(sum).ok_or_else(overflow)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// The slots in which some total is not zero.
    pub fn filled(&self) -> Vec<u32> {
        fn filled<T: Copy + Default + PartialEq>(totals: &[T], measures: usize) -> Vec<u32> {
            let slots = totals.chunks_exact(measures).zip(0..);
            let is_filled = |totals: &[T]| totals.iter().fold(false, |any, &total| any | (total != T::default()));
            those_passing(totals.len() / measures, slots.map(|(totals, slot)| (slot, is_filled(totals))))
        }
        match &self.totals {
            TotalsOfWidth::Narrow(totals) => filled(totals, self.measures),
            TotalsOfWidth::Wide(totals) => filled(totals, self.measures),
        }
    }

    pub fn at(&self, slots: &[u32]) -> Vec<CellSums> {
        let sums = |measure: usize| {
            let places = slots.iter().map(|&slot| slot as usize * self.measures + measure);
            match &self.totals {
                TotalsOfWidth::Narrow(all) => CellSums::narrow(places.map(|at| all[at]).collect_vec().iter().copied()),
                TotalsOfWidth::Wide(all) => CellSums::narrowest(places.map(|at| all[at]).collect()),
            }
        };
        (0..self.measures).map(sums).collect()
    }
}

/// The numbers that pass, of at most `most` candidates. No branch depends on which those are.
#[inline]
pub(crate) fn those_passing(most: usize, candidates: impl Iterator<Item = (u32, bool)>) -> Vec<u32> {
    let mut passing = vec![0; most];
    let places = &mut passing[..];
    let count = candidates.fold(0, |count: usize, (number, passes)| {
        places[count] = number;
        count.wrapping_add(passes.into())
    });
    passing.truncate(count);
    passing
}
