//! Sums and averages of plain `NUMERIC`, and variances of any exact numbers.
//!
//! Each is a formula over [`ExactSums`], so it does not depend on the order of the rows, or on how they were divided among
//! workers. A partial state is the sum, which is null if there were no values; then the count, unless the sum is all that is wanted;
//! then, for a variance, the sum of the squares. With `DISTINCT` it is a list of the values.

use std::collections::BTreeMap;
use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, UInt64Array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, UInt64Type};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result as DataFusionResult, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use silt_core::numeric::{POWERS_OF_TEN, Rounding, Small, small};
use silt_core::{Numeric, Result};

use super::Numbers;
use super::division::Quotients;
use super::operands::long_size_bytes;
use super::powers::sqrt_to;
use crate::error::to_datafusion;
use crate::functions::float_sum::kept;
use crate::functions::rowwise::Output;
use crate::types::NUMERIC;

/// What is wanted of the totals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Formula {
    Sum,
    Average,
    Variance { of_sample: bool, takes_root: bool },
}

/// What is added up of each row.
#[derive(Clone, Copy, Debug)]
pub(super) enum Summand {
    /// The first argument.
    Value,
    /// The first argument divided by the second.
    Quotient,
}

impl Formula {
    pub fn state_fields(self, arguments: &StateFieldsArgs) -> Vec<FieldRef> {
        let field = |(name, ty)| Arc::new(Field::new(format_state_name(arguments.name, name), ty, true));
        if arguments.is_distinct {
            return vec![field(("distinct", DataType::new_list(NUMERIC, true)))];
        }
        let all = [("sum", NUMERIC), ("count", DataType::UInt64), ("squares", NUMERIC)];
        all.into_iter().take(self.state_columns()).map(field).collect()
    }

    /// One that can take values back has more to keep.
    pub fn accumulator(self, arguments: &AccumulatorArgs, takes_back: bool) -> Box<dyn Accumulator> {
        let (distinct, frame) = (arguments.is_distinct.then(HashMap::new), takes_back.then(FrameContents::default));
        Box::new(OneTotal { distinct, frame, ..OneTotal::new(self, Summand::Value) })
    }

    pub(super) fn accumulator_of_quotients(self) -> Box<dyn Accumulator> {
        Box::new(OneTotal::new(self, Summand::Quotient))
    }

    pub fn groups_accumulator(self) -> Box<dyn GroupsAccumulator> {
        self.groups_accumulator_of(Summand::Value)
    }

    pub(super) fn groups_accumulator_of(self, summand: Summand) -> Box<dyn GroupsAccumulator> {
        Box::new(GroupTotals { formula: self, summand, groups: Vec::new(), long_bytes: 0 })
    }

    fn state_columns(self) -> usize {
        match self {
            Self::Sum => 1,
            Self::Average => 2,
            Self::Variance { .. } => 3,
        }
    }

    /// As [`Self::add`], unless some number is not small. Then nothing is changed.
    #[inline(always)]
    fn add_small(self, totals: &mut ExactSums, value: Small) -> Option<()> {
        let sum = add_to_sum(totals.sum.small()?, value)?;
        if let Self::Variance { .. } = self {
            totals.squares = small::add(totals.squares.small()?, small::mul(value, value)?)?.into();
        }
        totals.sum = sum.into();
        totals.count += 1;
        Some(())
    }

    fn add(self, totals: &mut ExactSums, value: &Numeric) -> Result<()> {
        totals.count += 1;
        totals.sum = totals.sum.add(value)?;
        if let Self::Variance { .. } = self {
            totals.squares = totals.squares.add(&value.mul(value)?)?;
        }
        Ok(())
    }

    /// The value must be finite. The scales stay as they were.
    fn take_back(self, totals: &mut ExactSums, value: &Numeric) -> Result<()> {
        totals.count -= 1;
        totals.sum = totals.sum.sub(value)?;
        if let Self::Variance { .. } = self {
            totals.squares = totals.squares.sub(&value.mul(value)?)?;
        }
        Ok(())
    }

    fn result(self, ExactSums { count, sum, squares }: &ExactSums) -> Result<Option<Numeric>> {
        let number = |count: u64| Numeric::new(count.into(), 0);
        Ok(Some(match self {
            _ if *count == 0 => return Ok(None),
            Self::Sum => sum.clone(),
            Self::Average => sum.div(&number(*count))?,
            Self::Variance { of_sample: true, .. } if *count == 1 => return Ok(None),
            Self::Variance { .. } if !sum.is_finite() => Numeric::NAN,
            // The squares have been rounded.
            Self::Variance { .. } if sum.scale() > Numeric::MAX_SCALE / 2 => {
                let places = Numeric::MAX_SCALE / 2;
                return Err(silt_core::Error::unsupported(format!(
                    "a variance takes numbers of at most {places} places"
                )));
            }
            Self::Variance { of_sample, takes_root } => {
                let spread = number(*count).mul(squares)?.sub(&sum.mul(sum)?)?;
                if spread.signum() <= 0 {
                    return Ok(Some(Numeric::ZERO));
                }
                let variance = spread.div(&number(*count).mul(&number(count - u64::from(of_sample)))?)?;
                if takes_root { sqrt_to(&variance, variance.scale())? } else { variance }
            }
        }))
    }

    fn results(self, groups: &[ExactSums]) -> DataFusionResult<ArrayRef> {
        Numeric::collect(groups.iter().map(|totals| self.result(totals)), &NUMERIC).map_err(to_datafusion)
    }

    fn states(self, groups: &[ExactSums]) -> DataFusionResult<Vec<ArrayRef>> {
        let numbers = |part: fn(&ExactSums) -> &Numeric| {
            let parts = groups.iter().map(|totals| Ok((totals.count > 0).then(|| part(totals).clone())));
            Numeric::collect(parts, &NUMERIC).map_err(to_datafusion)
        };
        let column = |index| match index {
            0 => numbers(|totals| &totals.sum),
            1 => Ok(Arc::new(UInt64Array::from_iter_values(groups.iter().map(|totals| totals.count))) as ArrayRef),
            _ => numbers(|totals| &totals.squares),
        };
        (0..self.state_columns()).map(column).collect()
    }
}

/// As [`small::add`]. The places of quotients differ from row to row, in no order that a processor could predict. But their sum soon has
/// the most, and then this takes one path for all of them.
#[inline(always)]
fn add_to_sum(sum: Small, value: Small) -> Option<Small> {
    // Ten to the twelfth has 40 bits, so the product fits.
    match usize::from(sum.1.wrapping_sub(value.1)) {
        places @ ..=12 if value.0.unsigned_abs() < 1 << 86 => {
            Some((sum.0.checked_add(value.0.wrapping_mul(POWERS_OF_TEN[places]))?, sum.1))
        }
        _ => small::add(sum, value),
    }
}

#[derive(Clone, Debug, Default)]
struct ExactSums {
    /// A sum only asks whether it is zero, so it does not keep it exact.
    count: u64,
    sum: Numeric,
    squares: Numeric,
}

impl ExactSums {
    /// Adds a row of partial states, whose sum this is.
    fn merge(&mut self, sum: &Numeric, states: &[ArrayRef], row: usize) -> Result<()> {
        self.sum = self.sum.add(sum)?;
        self.count += states.get(1).map_or(1, |counts| counts.as_primitive::<UInt64Type>().value(row));
        if let Some(squares) = states.get(2) {
            self.squares = self.squares.add(&silt_part::numeric::at(squares.as_binary_view(), row)?)?;
        }
        Ok(())
    }

    #[inline]
    fn long_bytes(&self) -> usize {
        long_size_bytes(&self.sum) + long_size_bytes(&self.squares)
    }
}

/// Those of one batch.
enum Summands {
    Values(Numbers),
    Quotients(Box<Quotients>),
}

impl Summands {
    #[inline(always)]
    fn small(&self, row: usize) -> Option<Small> {
        match self {
            Self::Values(values) => values.small(row),
            Self::Quotients(quotients) => quotients.small(row),
        }
    }

    fn get(&self, row: usize) -> Result<Numeric> {
        match self {
            Self::Values(values) => values.get(row),
            Self::Quotients(quotients) => quotients.small(row).map_or_else(|| quotients.get(row), |it| Ok(it.into())),
        }
    }
}

impl Summand {
    /// Calls `visit` with the number and the summand of each row that is not null and passes the filter.
    fn for_each_value(
        self,
        arguments: &[ArrayRef],
        filter: Option<&BooleanArray>,
        mut visit: impl FnMut(usize, Numeric) -> Result<()>,
    ) -> DataFusionResult<()> {
        self.for_each_row(arguments, filter, |row, summands| visit(row, summands.get(row)?))
    }

    #[inline(always)]
    fn for_each_row(
        self,
        arguments: &[ArrayRef],
        filter: Option<&BooleanArray>,
        mut visit: impl FnMut(usize, &Summands) -> Result<()>,
    ) -> DataFusionResult<()> {
        let numbers = |index: usize| Numbers::of(&arguments[index]).map_err(to_datafusion);
        let (rows, kept) = (arguments[0].len(), kept(&arguments[0], filter));
        let (summands, kept) = match self {
            Self::Value => (Summands::Values(numbers(0)?), kept),
            Self::Quotient => (
                Summands::Quotients(Box::new(Quotients::of([numbers(0)?, numbers(1)?], rows))),
                NullBuffer::union(kept.as_ref(), arguments[1].nulls()),
            ),
        };
        for row in 0..rows {
            if kept.as_ref().is_none_or(|kept| kept.is_valid(row)) {
                visit(row, &summands).map_err(to_datafusion)?;
            }
        }
        Ok(())
    }
}

struct GroupTotals {
    formula: Formula,
    summand: Summand,
    groups: Vec<ExactSums>,
    /// What the groups' big integers take.
    long_bytes: usize,
}

impl GroupTotals {
    fn change(&mut self, group: usize, change: impl FnOnce(&mut ExactSums) -> Result<()>) -> Result<()> {
        let totals = &mut self.groups[group];
        let before = totals.long_bytes();
        change(totals)?;
        self.long_bytes = self.long_bytes + totals.long_bytes() - before;
        Ok(())
    }

    fn take(&mut self, emit: EmitTo) -> Vec<ExactSums> {
        let taken = emit.take_needed(&mut self.groups);
        self.long_bytes -= taken.iter().map(ExactSums::long_bytes).sum::<usize>();
        taken
    }
}

impl GroupsAccumulator for GroupTotals {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> DataFusionResult<()> {
        self.groups.resize(group_count, ExactSums::default());
        let formula = self.formula;
        self.summand.for_each_row(values, filter, |row, numbers| {
            match numbers.small(row).and_then(|value| formula.add_small(&mut self.groups[groups[row]], value)) {
                Some(()) => Ok(()),
                None => self.change(groups[row], |totals| formula.add(totals, &numbers.get(row)?)),
            }
        })
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> DataFusionResult<()> {
        self.groups.resize(group_count, ExactSums::default());
        let merge = |row: usize, sum| self.change(groups[row], |totals| totals.merge(&sum, states, row));
        Summand::Value.for_each_value(states, None, merge)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> DataFusionResult<Vec<ArrayRef>> {
        let mut rows = vec![ExactSums::default(); values[0].len()];
        self.summand.for_each_value(values, filter, |row, value| self.formula.add(&mut rows[row], &value))?;
        self.formula.states(&rows)
    }

    fn state(&mut self, emit: EmitTo) -> DataFusionResult<Vec<ArrayRef>> {
        self.formula.states(&self.take(emit))
    }

    fn evaluate(&mut self, emit: EmitTo) -> DataFusionResult<ArrayRef> {
        self.formula.results(&self.take(emit))
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<ExactSums>() + self.long_bytes
    }
}

/// One total: of a whole input, a window's frame, or a group's distinct values.
#[derive(Debug)]
struct OneTotal {
    formula: Formula,
    summand: Summand,
    totals: ExactSums,
    /// How often each value is present. Of equal ones, the first is the one that counts.
    distinct: Option<HashMap<Numeric, u64>>,
    frame: Option<FrameContents>,
    /// What the big integers among the distinct values take.
    long_bytes: usize,
}

/// What subtracting cannot undo.
#[derive(Debug, Default)]
struct FrameContents {
    /// How many of the values have each scale. The greatest is that of their sum.
    scales: BTreeMap<u16, u64>,
    /// The values that are not finite, which are left out of the totals.
    others: BTreeMap<Numeric, u64>,
}

fn remove_one<K: Ord>(counts: &mut BTreeMap<K, u64>, key: &K) {
    match counts.get_mut(key) {
        Some(count @ 2..) => *count -= 1,
        _ => _ = counts.remove(key),
    }
}

impl OneTotal {
    fn new(formula: Formula, summand: Summand) -> Self {
        Self { formula, summand, totals: ExactSums::default(), distinct: None, frame: None, long_bytes: 0 }
    }

    fn add(&mut self, value: Numeric) -> Result<()> {
        if let Some(distinct) = &mut self.distinct {
            let copies = distinct.entry(value.clone()).or_default();
            *copies += 1;
            if *copies > 1 {
                return Ok(());
            }
            self.long_bytes += long_size_bytes(&value);
        }
        match &mut self.frame {
            Some(frame) if !value.is_finite() => {
                *frame.others.entry(value).or_default() += 1;
                return Ok(());
            }
            Some(frame) => *frame.scales.entry(value.scale()).or_default() += 1,
            None => {}
        }
        self.formula.add(&mut self.totals, &value)
    }

    fn take_back(&mut self, mut value: Numeric) -> Result<()> {
        if let Some(Entry::Occupied(mut copies)) = self.distinct.as_mut().map(|it| it.entry(value.clone())) {
            *copies.get_mut() -= 1;
            if *copies.get() > 0 {
                return Ok(());
            }
            value = copies.remove_entry().0;
            self.long_bytes -= long_size_bytes(&value);
        }
        let frame = self.frame.as_mut().expect("only a frame takes values back");
        if !value.is_finite() {
            remove_one(&mut frame.others, &value);
            return Ok(());
        }
        remove_one(&mut frame.scales, &value.scale());
        self.formula.take_back(&mut self.totals, &value)?;
        let scale = frame.scales.last_key_value().map_or(0, |(&scale, _)| i32::from(scale));
        if scale < self.totals.sum.scale().into() {
            self.totals.sum = self.totals.sum.round(scale, Rounding::Truncate)?;
            self.totals.squares = self.totals.squares.round(2 * scale, Rounding::Truncate)?;
        }
        Ok(())
    }
}

impl Accumulator for OneTotal {
    fn update_batch(&mut self, values: &[ArrayRef]) -> DataFusionResult<()> {
        let takes_all = self.distinct.is_none() && self.frame.is_none();
        self.summand.for_each_row(values, None, |row, numbers| {
            let small = numbers.small(row).filter(|_| takes_all);
            match small.and_then(|value| self.formula.add_small(&mut self.totals, value)) {
                Some(()) => Ok(()),
                None => self.add(numbers.get(row)?),
            }
        })
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> DataFusionResult<()> {
        self.summand.for_each_value(values, None, |_, value| self.take_back(value))
    }

    fn supports_retract_batch(&self) -> bool {
        self.frame.is_some()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> DataFusionResult<()> {
        if self.distinct.is_some() {
            return states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.update_batch(&[values]));
        }
        Summand::Value.for_each_value(states, None, |row, sum| self.totals.merge(&sum, states, row))
    }

    fn state(&mut self) -> DataFusionResult<Vec<ScalarValue>> {
        let Some(distinct) = &self.distinct else {
            let states = self.formula.states(std::slice::from_ref(&self.totals))?;
            return states.iter().map(|state| ScalarValue::try_from_array(state, 0)).collect();
        };
        let values = Numeric::collect(distinct.keys().map(|it| Ok(Some(it.clone()))), &NUMERIC);
        Ok(vec![SingleRowListArrayBuilder::new(values.map_err(to_datafusion)?).build_list_scalar()])
    }

    fn evaluate(&mut self) -> DataFusionResult<ScalarValue> {
        let mut totals = self.totals.clone();
        for (value, copies) in self.frame.iter().flat_map(|frame| &frame.others) {
            totals.sum = totals.sum.add(value).map_err(to_datafusion)?;
            totals.count += copies;
        }
        Ok(ScalarValue::BinaryView(self.formula.result(&totals).map_err(to_datafusion)?.map(|it| it.to_bytes())))
    }

    fn size(&self) -> usize {
        let distinct_bytes = self.distinct.as_ref().map_or(0, |it| it.capacity() * size_of::<(Numeric, u64)>());
        size_of::<Self>() + self.totals.long_bytes() + distinct_bytes + self.long_bytes
    }
}
