//! One measure of a block, and the totals of all the measures while they are being added up.
//!
//! Totals have 64 bits if the bounds of their inputs rule out an overflow. Otherwise they have 128, and each addition is checked.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Int64Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use silt_core::error::SqlState;
use silt_core::{Error, Result};
use silt_part::vector::{Code, Codes};
use silt_part::{prefetch_at, with_codes};

use crate::loops::{at_ascending, coded, ends_of, folded, gathered, mapped, those_passing, update_each};

pub(crate) const SUM_TYPE: DataType = DataType::Decimal128(38, 0);
/// More totals than this miss the processor's cache, so they are fetched some cells ahead.
const CACHED_TOTALS: usize = 1 << 16;
const PREFETCHED_CELLS: usize = 32;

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
    fn narrow(sums: &[i64]) -> Self {
        let (min, max) = ends_of(sums);
        Self::Narrow { min, max, offsets: coded(sums, max.abs_diff(min), move |sum| sum.wrapping_sub(min) as u64) }
    }

    fn narrowest(sums: ScalarBuffer<i128>) -> Self {
        let is_narrow = folded(&sums, true, |all, sum| all & i64::try_from(sum).is_ok());
        if is_narrow { Self::narrow(&mapped(&sums, |sum| sum as i64)) } else { Self::Wide(sums) }
    }

    pub fn from_arrow(array: &ArrayRef) -> Result<Self> {
        match array.data_type() {
            _ if array.null_count() > 0 => Err(Error::internal("a rollup's measure is null")),
            DataType::Int64 => Ok(Self::narrow(array.as_primitive::<Int64Type>().values())),
            DataType::Decimal128(..) => Ok(Self::narrowest(array.as_primitive::<Decimal128Type>().values().clone())),
            other => Err(Error::internal(format!("a rollup's measure has the type {other}"))),
        }
    }

    pub fn negated(&self) -> Result<Self> {
        if let Self::Narrow { min, max, offsets } = self
            && *min > i64::MIN
        {
            let span = max.abs_diff(*min);
            let offsets = with_codes!(offsets, all => coded(all, span, move |it| span.wrapping_sub(it.wide())));
            return Ok(Self::Narrow { min: -max, max: -min, offsets });
        }
        let negated = self.widened().iter().map(|sum| sum.checked_neg()).collect::<Option<Vec<_>>>();
        Ok(Self::Wide(negated.ok_or_else(overflow)?.into()))
    }

    pub fn widened(&self) -> ScalarBuffer<i128> {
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
            return Err(Error::corrupt("a rollup has taken back a row that it never had"));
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

/// A total of each measure in each of some *slots*.
pub(crate) struct SlotTotals {
    slots: usize,
    measures: Vec<MeasureTotals>,
}

enum MeasureTotals {
    Narrow(Vec<i64>),
    Wide(Vec<i128>),
}

impl SlotTotals {
    /// No total of a measure will be further from zero than its bound, unless that is `u64::MAX`.
    pub fn new(slots: usize, bounds: &[u64]) -> Self {
        let totals = |&bound: &u64| match i64::try_from(bound) {
            Ok(_) => MeasureTotals::Narrow(vec![0; slots]),
            Err(_) => MeasureTotals::Wide(vec![0; slots]),
        };
        Self { slots, measures: bounds.iter().map(totals).collect() }
    }

    /// Adds the sums of cell `i` to `slots[i]`. If there is only one slot, `slots` is not read.
    pub fn add(&mut self, slots: &[u32], measures: &[CellSums]) -> Result<()> {
        for pair in self.measures.iter_mut().zip(measures) {
            match pair {
                (MeasureTotals::Narrow(totals), CellSums::Narrow { min, offsets, .. }) => {
                    with_codes!(offsets, offsets => add_narrow(totals, slots, *min, offsets));
                }
                (MeasureTotals::Narrow(_), CellSums::Wide(_)) => unreachable!("wide sums have no bound"),
                (MeasureTotals::Wide(totals), sums) => {
                    for (cell, &sum) in sums.widened().iter().enumerate() {
                        let total = &mut totals[if self.slots == 1 { 0 } else { slots[cell] as usize }];
                        *total = total.checked_add(sum).ok_or_else(overflow)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// The slots in which some total is not zero.
    pub fn filled(&self) -> Vec<u32> {
        let mut is_filled = vec![false; self.slots];
        for totals in &self.measures {
            match totals {
                MeasureTotals::Narrow(all) => update_each(&mut is_filled, all, |any, total| *any |= total != 0),
                MeasureTotals::Wide(all) => update_each(&mut is_filled, all, |any, total| *any |= total != 0),
            }
        }
        match folded(&is_filled, 0, |count: u32, is_filled| count.wrapping_add(is_filled.into())) {
            all if all as usize == self.slots => (0..all).collect(),
            count => those_passing(count as usize + 1, (0..self.slots as u32).zip(is_filled)),
        }
    }

    /// The slots must ascend.
    pub fn at(&self, slots: &[u32]) -> Vec<CellSums> {
        let sums = |totals: &MeasureTotals| match totals {
            MeasureTotals::Narrow(all) => CellSums::narrow(&at_ascending(all, slots)),
            MeasureTotals::Wide(all) => CellSums::narrowest(gathered(all, slots).into()),
        };
        self.measures.iter().map(sums).collect()
    }
}

fn add_narrow<C: Code>(totals: &mut [i64], slots: &[u32], min: i64, offsets: &[C]) {
    let sum = move |offset: C| min.wrapping_add_unsigned(offset.wide());
    if let [only] = totals {
        *only = folded(offsets, *only, |total, offset| total.wrapping_add(sum(offset)));
        return;
    }
    let later = slots.get(PREFETCHED_CELLS..offsets.len()).filter(|_| totals.len() > CACHED_TOTALS).unwrap_or_default();
    for ((&slot, &offset), &later) in slots.iter().zip(offsets).zip(later) {
        prefetch_at(totals, later as usize);
        totals[slot as usize] = totals[slot as usize].wrapping_add(sum(offset));
    }
    for (&slot, &offset) in slots[later.len()..].iter().zip(&offsets[later.len()..]) {
        totals[slot as usize] = totals[slot as usize].wrapping_add(sum(offset));
    }
}
