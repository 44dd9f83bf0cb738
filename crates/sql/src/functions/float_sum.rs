//! `sum` and `avg` of floats, which fail if finite values add up to an infinity.
//!
//! Their partial states are those of DataFusion's functions: the count, if it is an average, and then the total. That of
//! distinct values is a list of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array, ListArray, UInt64Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::compute;
use datafusion::arrow::datatypes::{Float64Type, UInt64Type};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use silt_core::Error;
use silt_core::error::SqlState;

use crate::error::to_datafusion;

#[inline]
pub(super) fn checked_add(sum: f64, value: f64) -> Result<f64> {
    let total = sum + value;
    if total.is_infinite() && sum.is_finite() && value.is_finite() {
        return Err(overflow());
    }
    Ok(total)
}

/// What a total starts from. As in PostgreSQL, the sum of `-0` is `-0`, and its average is `0`.
pub(super) fn empty_total(averages: bool) -> f64 {
    if averages { 0.0 } else { -0.0 }
}

#[cold]
pub(super) fn overflow() -> DataFusionError {
    to_datafusion(Error::invalid(SqlState::OUT_OF_RANGE, "value out of range: overflow"))
}

/// The rows that are not null and pass the filter, or `None` for all.
pub(super) fn kept(values: &ArrayRef, filter: Option<&BooleanArray>) -> Option<NullBuffer> {
    NullBuffer::union(values.nulls(), passed(filter).as_ref()).filter(|kept| kept.null_count() > 0)
}

/// The rows that pass the filter, if there is one.
pub(super) fn passed(filter: Option<&BooleanArray>) -> Option<NullBuffer> {
    filter.and_then(|filter| NullBuffer::union(Some(&filter.values().clone().into()), filter.nulls()))
}

/// A total for each group.
#[derive(Debug)]
pub(super) struct FloatSums {
    averages: bool,
    sums: Vec<f64>,
    /// Exact for an average. A sum only asks whether it is zero.
    counts: Vec<u64>,
}

impl FloatSums {
    pub fn new(averages: bool) -> Self {
        Self { averages, sums: Vec::new(), counts: Vec::new() }
    }

    fn grow(&mut self, groups: usize) {
        self.sums.resize(groups, empty_total(self.averages));
        self.counts.resize(groups, 0);
    }

    #[inline]
    fn add(&mut self, group: usize, value: f64, count: u64) -> Result<()> {
        self.sums[group] = checked_add(self.sums[group], value)?;
        self.counts[group] += count;
        Ok(())
    }

    fn state_of(&self, sums: Vec<f64>, counts: Vec<u64>) -> Vec<ArrayRef> {
        let sums = Float64Array::new(sums.into(), Some(counts.iter().map(|&count| count > 0).collect()));
        let counts = UInt64Array::new(counts.into(), sums.nulls().cloned());
        if self.averages { vec![Arc::new(counts), Arc::new(sums)] } else { vec![Arc::new(sums)] }
    }

    fn result_of(&self, sum: f64, count: u64) -> Option<f64> {
        (count > 0).then(|| if self.averages { sum / count as f64 } else { sum })
    }
}

impl GroupsAccumulator for FloatSums {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.grow(group_count);
        let floats = values[0].as_primitive::<Float64Type>().values();
        match kept(&values[0], filter) {
            None => groups.iter().zip(floats).try_for_each(|(&group, &value)| self.add(group, value, 1)),
            Some(kept) => kept.valid_indices().try_for_each(|row| self.add(groups[row], floats[row], 1)),
        }
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        let [counts, sums] = states else { return self.update_batch(states, groups, None, group_count) };
        self.grow(group_count);
        let totals = sums.as_primitive::<Float64Type>().iter().zip(counts.as_primitive::<UInt64Type>());
        groups
            .iter()
            .zip(totals)
            .try_for_each(|(&group, (sum, count))| self.add(group, sum.unwrap_or(-0.0), count.unwrap_or(0)))
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let sums = values[0].as_primitive::<Float64Type>().values().to_vec();
        let counts = kept(&values[0], filter).map_or(vec![1; sums.len()], |kept| kept.iter().map(u64::from).collect());
        Ok(self.state_of(sums, counts))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let (sums, counts) = (emit.take_needed(&mut self.sums), emit.take_needed(&mut self.counts));
        Ok(self.state_of(sums, counts))
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let (sums, counts) = (emit.take_needed(&mut self.sums), emit.take_needed(&mut self.counts));
        Ok(Arc::new(Float64Array::from_iter(
            sums.into_iter().zip(counts).map(|(sum, count)| self.result_of(sum, count)),
        )))
    }

    fn size(&self) -> usize {
        self.sums.capacity() * size_of::<f64>() + self.counts.capacity() * size_of::<u64>()
    }
}

/// One total: of a whole input, a frame that only grows, or a group's distinct values.
#[derive(Debug)]
pub(super) struct FloatSum {
    /// It has one group.
    total: FloatSums,
    /// The bits of the values that have been added.
    distinct: Option<BTreeSet<u64>>,
}

impl FloatSum {
    pub fn new(averages: bool, is_distinct: bool) -> Self {
        let mut total = FloatSums::new(averages);
        total.grow(1);
        Self { total, distinct: is_distinct.then(BTreeSet::new) }
    }
}

impl Accumulator for FloatSum {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let floats = values[0].as_primitive::<Float64Type>();
        // Arrow's sum hides an overflow, and the sign of a zero.
        if self.distinct.is_none()
            && let Some(sum) = compute::sum(floats).filter(|sum| sum.is_finite() && *sum != 0.0)
        {
            return self.total.add(0, sum, (floats.len() - floats.null_count()) as u64);
        }
        // An average counts both zeros as one value. To a sum that makes no difference.
        let zero = empty_total(self.total.averages);
        let is_new = |value: &f64| self.distinct.as_mut().is_none_or(|seen| seen.insert((value + zero).to_bits()));
        floats.iter().flatten().filter(is_new).try_for_each(|value| self.total.add(0, value, 1))
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        if self.distinct.is_some() {
            return states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]));
        }
        self.total.merge_batch(states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let Some(distinct) = &self.distinct else {
            let state = self.total.state_of(self.total.sums.clone(), self.total.counts.clone());
            return state.iter().map(|field| ScalarValue::try_from_array(field, 0)).collect();
        };
        let values = distinct.iter().map(|&bits| Some(f64::from_bits(bits)));
        Ok(vec![ScalarValue::List(Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>([Some(values)])))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.total.result_of(self.total.sums[0], self.total.counts[0]).into())
    }

    fn size(&self) -> usize {
        // A node of the tree may be half empty.
        size_of::<Self>()
            + self.total.size()
            + self.distinct.as_ref().map_or(0, |seen| 2 * seen.len() * size_of::<u64>())
    }
}
