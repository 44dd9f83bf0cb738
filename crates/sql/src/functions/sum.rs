//! `sum` and `avg` that never wrap.
//!
//! Integers and decimals add up in 128 bits, and only the final total must fit the result. So whether a sum overflows does not depend
//! on the order of its rows, or on how they were divided among workers.
//!
//! | | result | partial state |
//! |---|---|---|
//! | `sum(SMALLINT)`, `sum(INT)` | `BIGINT` | the total, as `Decimal128(38, 0)`; null if there were no values |
//! | `sum(BIGINT)` | `NUMERIC(38, 0)` | the same |
//! | `sum(NUMERIC(p, s))` | `NUMERIC(38, s)` | the total, as `Decimal128(38, s)` |
//! | `avg` of any of them | plain `NUMERIC` | the same total, and a `UInt64` count |
//!
//! Plain `NUMERIC`s go to a [`Formula`], floats to [`FloatSums`], and intervals to [`IntervalTotal`].

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Int64Array, ListArray, PrimitiveArray, UInt64Array,
};
use datafusion::arrow::buffer::{NullBuffer, OffsetBuffer};
use datafusion::arrow::datatypes::{
    ArrowPrimitiveType, DataType, Decimal128Type, Field, FieldRef, Int32Type, Int64Type, UInt64Type,
};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::functions_aggregate::{average::avg_udaf, sum::sum_udaf};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, ReversedUDAF, Signature, Volatility,
};
use silt_core::error::SqlState;
use silt_core::{Error, Numeric};

use super::arithmetic::{exact_scale, overflow};
use super::float_sum::{FloatSum, FloatSums, kept};
use super::intervals::IntervalTotal;
use super::numeric::totals::Formula;
use super::rowwise::Output;
use super::sliding::FloatFrame;
use crate::error::to_datafusion;
use crate::types::{BaseType, NUMERIC, PgType};

/// A trillion decimals of up to this many digits cannot overflow a sum.
pub const MOST_AVERAGED_DIGITS: u8 = 26;

pub static EXACT_SUM: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| Exact::udaf(false, sum_udaf()));

pub(super) fn all() -> [Arc<AggregateUDF>; 2] {
    [Arc::clone(&EXACT_SUM), Exact::udaf(true, avg_udaf())]
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Exact {
    averages: bool,
    /// DataFusion's function of the same name, which gives the types for floats.
    inexact: Arc<AggregateUDF>,
    signature: Signature,
}

impl Exact {
    fn udaf(averages: bool, inexact: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
        Arc::new(Self { averages, inexact, signature: Signature::user_defined(Volatility::Immutable) }.into())
    }

    fn totals(&self, arguments: &AccumulatorArgs) -> Option<GroupSums> {
        let scale = exact_scale(arguments.expr_fields[0].data_type())?;
        let result = arguments.return_type().clone();
        Some(GroupSums { averages: self.averages, scale, result, sums: Vec::new(), counts: Vec::new() })
    }

    fn formula(&self, argument: &Field) -> Option<Formula> {
        (*argument.data_type() == NUMERIC).then_some(if self.averages { Formula::Average } else { Formula::Sum })
    }

    fn single(&self, arguments: &AccumulatorArgs, takes_back: bool) -> Option<Box<dyn Accumulator>> {
        if let Some(formula) = self.formula(&arguments.expr_fields[0]) {
            return Some(formula.accumulator(arguments, takes_back));
        }
        if is_interval(arguments.return_type()) {
            return Some(Box::new(IntervalTotal::new(self.averages)));
        }
        let distinct = arguments.is_distinct.then(HashMap::new);
        Some(Box::new(RunningSum { totals: self.totals(arguments)?, sum: 0, count: 0, distinct }))
    }
}

fn is_interval(ty: &DataType) -> bool {
    matches!(ty, DataType::Interval(_) | DataType::Duration(_))
}

impl AggregateUDFImpl for Exact {
    fn name(&self) -> &str {
        self.inexact.name()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        Ok(vec![match types {
            [DataType::Int8 | DataType::Int16 | DataType::Int32] => DataType::Int32,
            [ty] if ty.is_integer() || ty.is_null() => DataType::Int64,
            [ty] if ty.is_floating() => DataType::Float64,
            [ty @ (DataType::Decimal128(..) | NUMERIC)] => ty.clone(),
            [ty] if is_interval(ty) => PgType::from(BaseType::Interval).arrow(),
            _ => return plan_err!("No function matches {}({types:?})", self.name()),
        }])
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(match (exact_scale(&types[0]), self.averages) {
            _ if is_interval(&types[0]) => PgType::from(BaseType::Interval).arrow(),
            _ if types[0] == NUMERIC => NUMERIC,
            (None, _) => self.inexact.return_type(types)?,
            (Some(_), true) => NUMERIC,
            (Some(_), false) if types[0] == DataType::Int32 => DataType::Int64,
            (Some(scale), false) => DataType::Decimal128(38, scale),
        })
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let field = |name, ty| Arc::new(Field::new(format_state_name(arguments.name, name), ty, true));
        if is_interval(arguments.return_type()) {
            return Ok(IntervalTotal::STATE.map(|(name, ty)| field(name, ty)).into());
        }
        if let Some(formula) = self.formula(&arguments.input_fields[0]) {
            return Ok(formula.state_fields(&arguments));
        }
        let Some(scale) = exact_scale(arguments.input_fields[0].data_type()) else {
            return self.inexact.state_fields(arguments);
        };
        let sum = DataType::Decimal128(38, scale);
        Ok(match (arguments.is_distinct, self.averages) {
            (true, _) => vec![field("distinct", DataType::new_list(sum, true))],
            (false, false) => vec![field("sum", sum)],
            (false, true) => vec![field("sum", sum), field("count", DataType::UInt64)],
        })
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self
            .single(&arguments, false)
            .unwrap_or_else(|| Box::new(FloatSum::new(self.averages, arguments.is_distinct))))
    }

    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if *arguments.return_type() == DataType::Float64 && !arguments.is_distinct {
            return Ok(Box::new(FloatFrame { averages: self.averages, values: [].into() }));
        }
        self.single(&arguments, true).map_or_else(|| self.inexact.create_sliding_accumulator(arguments), Ok)
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        !arguments.is_distinct && !is_interval(arguments.return_type())
    }

    fn create_groups_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        if let Some(formula) = self.formula(&arguments.expr_fields[0]) {
            return Ok(formula.groups_accumulator());
        }
        match self.totals(&arguments) {
            Some(totals) => Ok(Box::new(totals)),
            None => Ok(Box::new(FloatSums::new(self.averages))),
        }
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        ReversedUDAF::Identical
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}

/// A total for each group.
struct GroupSums {
    averages: bool,
    scale: i8,
    result: DataType,
    sums: Vec<i128>,
    /// Exact for an average. A sum only asks whether it is zero.
    counts: Vec<u64>,
}

impl GroupSums {
    fn add<T>(&mut self, values: &PrimitiveArray<T>, groups: &[usize], kept: Option<NullBuffer>) -> Result<()>
    where
        T: ArrowPrimitiveType<Native: Into<i128>>,
    {
        let mut overflowed = false;
        let mut add = |group: usize, value: T::Native| {
            let (sum, wrapped) = self.sums[group].overflowing_add(value.into());
            self.sums[group] = sum;
            self.counts[group] += 1;
            overflowed |= wrapped;
        };
        match kept {
            None => groups.iter().zip(values.values()).for_each(|(&group, &value)| add(group, value)),
            Some(kept) => kept.valid_indices().for_each(|row| add(groups[row], values.value(row))),
        }
        if overflowed { Err(to_datafusion(overflow())) } else { Ok(()) }
    }

    fn grow(&mut self, groups: usize) {
        self.sums.resize(groups, 0);
        self.counts.resize(groups, 0);
    }

    fn state_of(&self, sums: Vec<i128>, counts: Vec<u64>) -> Vec<ArrayRef> {
        let sums = Decimal128Array::new(sums.into(), Some(counts.iter().map(|&count| count > 0).collect()));
        let sums: ArrayRef = Arc::new(sums.with_data_type(DataType::Decimal128(38, self.scale)));
        if self.averages { vec![sums, Arc::new(UInt64Array::from(counts))] } else { vec![sums] }
    }

    fn result_of(&self, sums: &[i128], counts: &[u64]) -> Result<ArrayRef> {
        let totals = sums.iter().zip(counts).map(|(&sum, &count)| (count > 0).then_some((sum, count)));
        if self.averages {
            let average =
                |(sum, count): (i128, u64)| Numeric::new(sum, self.scale as u16).div(&i128::from(count).into());
            return Numeric::collect(totals.map(|total| total.map(average).transpose()), &NUMERIC)
                .map_err(to_datafusion);
        } else if self.result == DataType::Int64 {
            let too_big =
                |_| to_datafusion(Error::invalid(SqlState::OUT_OF_RANGE, "the sum is out of range for BIGINT"));
            let sums = totals.map(|total| total.map(|(sum, _)| i64::try_from(sum).map_err(too_big)).transpose());
            return Ok(Arc::new(sums.collect::<Result<Int64Array>>()?));
        }
        let finish =
            |(sum, _): (i128, u64)| if sum.unsigned_abs() < 10_u128.pow(38) { Ok(sum) } else { Err(overflow()) };
        let results = totals.map(|total| total.map(finish).transpose().map_err(to_datafusion));
        Ok(Arc::new(results.collect::<Result<Decimal128Array>>()?.with_data_type(self.result.clone())))
    }
}

fn for_each_value(values: &ArrayRef, mut visit: impl FnMut(Option<i128>)) {
    match values.data_type() {
        DataType::Int32 => values.as_primitive::<Int32Type>().iter().for_each(|value| visit(value.map(i128::from))),
        DataType::Int64 => values.as_primitive::<Int64Type>().iter().for_each(|value| visit(value.map(i128::from))),
        _ => values.as_primitive::<Decimal128Type>().iter().for_each(visit),
    }
}

impl GroupsAccumulator for GroupSums {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.grow(group_count);
        let kept = kept(&values[0], filter);
        match values[0].data_type() {
            DataType::Int32 => self.add(values[0].as_primitive::<Int32Type>(), groups, kept),
            DataType::Int64 => self.add(values[0].as_primitive::<Int64Type>(), groups, kept),
            _ => self.add(values[0].as_primitive::<Decimal128Type>(), groups, kept),
        }
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.update_batch(states, groups, None, group_count)?;
        if let Some(counts) = states.get(1) {
            // Each state was just counted as one value.
            for (&group, count) in groups.iter().zip(counts.as_primitive::<UInt64Type>()) {
                self.counts[group] += count.unwrap_or(0).saturating_sub(1);
            }
        }
        Ok(())
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let mut sums = Vec::with_capacity(values[0].len());
        for_each_value(&values[0], |value| sums.push(value.unwrap_or(0)));
        let counts = kept(&values[0], filter).map_or(vec![1; sums.len()], |kept| kept.iter().map(u64::from).collect());
        Ok(self.state_of(sums, counts))
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let (sums, counts) = (emit.take_needed(&mut self.sums), emit.take_needed(&mut self.counts));
        Ok(self.state_of(sums, counts))
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let (sums, counts) = (emit.take_needed(&mut self.sums), emit.take_needed(&mut self.counts));
        self.result_of(&sums, &counts)
    }

    fn size(&self) -> usize {
        self.sums.capacity() * size_of::<i128>() + self.counts.capacity() * size_of::<u64>()
    }
}

/// One total: of a whole input, a window's frame, or a group's distinct values.
struct RunningSum {
    /// Holds no groups. It knows the types.
    totals: GroupSums,
    sum: i128,
    count: u64,
    /// How often each value is present.
    distinct: Option<HashMap<i128, i64>>,
}

/// The sum and the count of integers, none of which is null.
fn whole_total<T: ArrowPrimitiveType<Native: Into<i128>>>(integers: &ArrayRef) -> (Option<i128>, i64) {
    (Some(integers.as_primitive::<T>().values().iter().map(|&value| value.into()).sum()), integers.len() as i64)
}

impl RunningSum {
    /// Adds values if `sign` is 1, and takes them back if it is -1.
    fn change(&mut self, values: &ArrayRef, sign: i64) -> Result<()> {
        let (mut sum, mut count) = (Some(0_i128), 0_i64);
        match (values.data_type(), &mut self.distinct) {
            (DataType::Int32, None) if values.null_count() == 0 => (sum, count) = whole_total::<Int32Type>(values),
            (DataType::Int64, None) if values.null_count() == 0 => (sum, count) = whole_total::<Int64Type>(values),
            (_, distinct) => for_each_value(values, |value| {
                let Some(value) = value else { return };
                if let Some(distinct) = distinct {
                    let copies = distinct.entry(value).or_default();
                    *copies += sign;
                    if *copies != sign.max(0) {
                        return;
                    }
                }
                (sum, count) = (sum.and_then(|sum| sum.checked_add(value)), count + 1);
            }),
        }
        let total = sum.and_then(|sum| self.sum.checked_add(sum.checked_mul(sign.into())?));
        self.sum = total.ok_or_else(|| to_datafusion(overflow()))?;
        self.count = self.count.saturating_add_signed(sign * count);
        Ok(())
    }
}

impl Accumulator for RunningSum {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.change(&values[0], 1)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.change(&values[0], -1)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        if self.distinct.is_some() {
            return states[0].as_list::<i32>().iter().flatten().try_for_each(|values| self.change(&values, 1));
        }
        self.change(&states[0], 1)?;
        if let Some(counts) = states.get(1) {
            // Each state was just counted as one value.
            let counts = counts.as_primitive::<UInt64Type>().iter().flatten();
            self.count += counts.map(|count| count.saturating_sub(1)).sum::<u64>();
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let Some(distinct) = &self.distinct else {
            let state = self.totals.state_of(vec![self.sum], vec![self.count]);
            return state.iter().map(|field| ScalarValue::try_from_array(field, 0)).collect();
        };
        let ty = DataType::Decimal128(38, self.totals.scale);
        let values = Decimal128Array::from_iter_values(distinct.keys().copied()).with_data_type(ty.clone());
        let (item, offsets) = (Field::new_list_field(ty, true), OffsetBuffer::from_lengths([values.len()]));
        Ok(vec![ScalarValue::List(Arc::new(ListArray::new(item.into(), offsets, Arc::new(values), None)))])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        ScalarValue::try_from_array(&self.totals.result_of(&[self.sum], &[self.count])?, 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.distinct.as_ref().map_or(0, |values| values.capacity() * size_of::<(i128, i64)>())
    }
}

impl std::fmt::Debug for RunningSum {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} in {} values", self.sum, self.count)
    }
}
