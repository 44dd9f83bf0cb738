//! Collects each group's numbers or times for `array_agg`, and finds a percentile's values among them without sorting.
//!
//! DataFusion keeps its input, lists the place of each value, and gathers the values one by one in both steps of the aggregate. Here
//! each group has a vector, so a value takes only its own bytes, and partial states are merged by copying them whole.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewArray, BooleanArray, ListArray, NullBufferBuilder, PrimitiveArray,
};
use datafusion::arrow::buffer::OffsetBuffer;
use datafusion::arrow::datatypes::{
    ArrowNativeTypeOp, ArrowPrimitiveType, DataType, Date32Type, Decimal128Type, DurationMicrosecondType, Field,
    Float32Type, Float64Type, Int16Type, Int32Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
    IntervalUnit, TimeUnit, TimestampMicrosecondType,
};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use silt_core::Error;
use silt_core::error::SqlState;

use crate::error::to_datafusion;
use crate::functions::float_sum::passed;
use crate::types::NUMERIC;
use crate::types::interval::Interval;

/// Calls a generic function for the Arrow type of numbers or times of this type. It gives `None` for any other.
macro_rules! for_number_type {
    ($ty:expr, $function:ident($($argument:expr),*)) => {
        match $ty {
            DataType::Int16 => Some($function::<Int16Type>($($argument),*)),
            DataType::Int32 => Some($function::<Int32Type>($($argument),*)),
            DataType::Int64 => Some($function::<Int64Type>($($argument),*)),
            DataType::Float32 => Some($function::<Float32Type>($($argument),*)),
            DataType::Float64 => Some($function::<Float64Type>($($argument),*)),
            DataType::Decimal128(..) => Some($function::<Decimal128Type>($($argument),*)),
            DataType::Date32 => Some($function::<Date32Type>($($argument),*)),
            DataType::Timestamp(TimeUnit::Microsecond, _) => Some($function::<TimestampMicrosecondType>($($argument),*)),
            DataType::Duration(TimeUnit::Microsecond) => Some($function::<DurationMicrosecondType>($($argument),*)),
            _ => None,
        }
    };
}

/// `None` if values of this type are left to DataFusion.
pub fn accumulator(ty: &DataType) -> Option<Box<dyn GroupsAccumulator>> {
    fn of<T: ArrowPrimitiveType>(ty: &DataType) -> Box<dyn GroupsAccumulator> {
        Box::new(ValueLists::<T> { ty: ty.clone(), groups: Vec::new(), values_bytes: 0 })
    }
    for_number_type!(ty, of(ty))
}

/// A list's number, and a rank among its values that are not null, counted from 0.
pub(super) type RankInList = Option<(usize, usize)>;
/// Finds the values that have these ranks, in linear time. The ranks of one list should be neighbours.
pub(super) type RankSelector = fn(&ListArray, &[RankInList]) -> ArrayRef;

/// `None` if lists of this type must be sorted instead.
pub(super) fn selector(ty: &DataType) -> Option<RankSelector> {
    fn of<T: ArrowPrimitiveType>() -> RankSelector {
        |lists, wanted| {
            let all = lists.values().as_primitive::<T>();
            let found = select(lists, wanted, |at| all.values()[at], |a, b| a.compare(*b));
            Arc::new(PrimitiveArray::<T>::from_iter(found).with_data_type(all.data_type().clone()))
        }
    }
    match *ty {
        NUMERIC => Some(|lists, wanted| {
            let all = lists.values().as_binary_view();
            // The bytes sort as the numbers do, and the first eight decide most comparisons.
            let key = |at| (all.value(at).first_chunk().map_or(0, |&first| u64::from_be_bytes(first)), at);
            let compare =
                |a: &(u64, usize), b: &(u64, usize)| a.0.cmp(&b.0).then_with(|| all.value(a.1).cmp(all.value(b.1)));
            let found = select(lists, wanted, key, compare);
            Arc::new(BinaryViewArray::from_iter(found.into_iter().map(|found| Some(all.value(found?.1)))))
        }),
        DataType::Interval(IntervalUnit::MonthDayNano) => Some(|lists, wanted| {
            let all = lists.values().as_primitive::<IntervalMonthDayNanoType>();
            let length = |&interval: &IntervalMonthDayNano| Interval::from(interval).length_micros();
            let found = select(lists, wanted, |at| all.value(at), |a, b| length(a).cmp(&length(b)));
            Arc::new(PrimitiveArray::<IntervalMonthDayNanoType>::from_iter(found))
        }),
        _ => for_number_type!(ty, of()),
    }
}

/// `value` reads a value by its place among those of all the lists.
fn select<V: Copy>(
    lists: &ListArray,
    wanted: &[RankInList],
    value: impl Fn(usize) -> V,
    compare: impl Fn(&V, &V) -> Ordering + Copy,
) -> Vec<Option<V>> {
    let (mut values, mut ranks, mut found) = (Vec::new(), Vec::new(), Vec::with_capacity(wanted.len()));
    for of_one_list in wanted.chunk_by(|a, b| a.map(|it| it.0) == b.map(|it| it.0)) {
        if let Some((list, _)) = of_one_list[0] {
            let places = places_of(lists, list);
            values.clear();
            match lists.values().nulls() {
                Some(nulls) => values.extend(places.filter(|&at| nulls.is_valid(at)).map(&value)),
                None => values.extend(places.map(&value)),
            }
            ranks.clear();
            ranks.extend(of_one_list.iter().flatten().map(|&(_, rank)| rank));
            ranks.sort_unstable();
            ranks.dedup();
            put_in_place(&mut values, 0, &ranks, compare);
        }
        found.extend(of_one_list.iter().map(|wanted| wanted.map(|(_, rank)| values[rank])));
    }
    found
}

/// Moves the values of these ranks to where a sort would put them. The least of `values` has the rank `first`.
fn put_in_place<V>(values: &mut [V], first: usize, ranks: &[usize], compare: impl Fn(&V, &V) -> Ordering + Copy) {
    let (lower_ranks, [rank, higher_ranks @ ..]) = ranks.split_at(ranks.len().saturating_sub(1) / 2) else { return };
    let (lower, _, higher) = values.select_nth_unstable_by(rank - first, compare);
    put_in_place(lower, first, lower_ranks, compare);
    put_in_place(higher, rank + 1, higher_ranks, compare);
}

fn places_of(lists: &ListArray, list: usize) -> Range<usize> {
    lists.value_offsets()[list] as usize..lists.value_offsets()[list + 1] as usize
}

struct ValueLists<T: ArrowPrimitiveType> {
    ty: DataType,
    groups: Vec<ValueList<T::Native>>,
    values_bytes: usize,
}

#[derive(Default)]
struct ValueList<N> {
    values: Vec<N>,
    /// The places of those that are null.
    nulls: Vec<usize>,
}

impl<N> ValueList<N> {
    fn size_bytes(&self) -> usize {
        self.values.capacity() * size_of::<N>() + self.nulls.capacity() * size_of::<usize>()
    }
}

impl<T: ArrowPrimitiveType> ValueLists<T> {
    fn append(&mut self, group: usize, values: &PrimitiveArray<T>, rows: Range<usize>) {
        let list = &mut self.groups[group];
        let bytes_before = list.size_bytes();
        if let Some(nulls) = values.nulls() {
            let places = rows.clone().zip(list.values.len()..);
            list.nulls.extend(places.filter(|&(row, _)| nulls.is_null(row)).map(|(_, place)| place));
        }
        if list.values.capacity() - list.values.len() < rows.len() {
            // Doubling would leave too much of the query's memory unused.
            list.values.reserve_exact(rows.len().max(list.values.len() / 2 + 2));
        }
        list.values.extend_from_slice(&values.values()[rows]);
        self.values_bytes += list.size_bytes() - bytes_before;
    }

    #[inline]
    fn push(&mut self, group: usize, values: &PrimitiveArray<T>, row: usize) {
        match &mut self.groups[group].values {
            list if list.len() < list.capacity() && values.is_valid(row) => list.push(values.value(row)),
            _ => self.append(group, values, row..row + 1),
        }
    }

    fn item(&self) -> Arc<Field> {
        Field::new_list_field(self.ty.clone(), true).into()
    }
}

impl<T: ArrowPrimitiveType> GroupsAccumulator for ValueLists<T> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.groups.resize_with(group_count, ValueList::default);
        let values = values[0].as_primitive::<T>();
        match passed(filter) {
            Some(passed) => passed.valid_indices().for_each(|row| self.push(groups[row], values, row)),
            None => groups.iter().enumerate().for_each(|(row, &group)| self.push(group, values, row)),
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.groups.resize_with(group_count, ValueList::default);
        let lists = states[0].as_list::<i32>();
        let values = lists.values().as_primitive::<T>();
        for (row, &group) in groups.iter().enumerate().filter(|&(row, _)| lists.is_valid(row)) {
            self.append(group, values, places_of(lists, row));
        }
        Ok(())
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let offsets = OffsetBuffer::from_repeated_length(1, values[0].len());
        Ok(vec![Arc::new(ListArray::try_new(self.item(), offsets, values[0].clone(), passed(filter))?)])
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(vec![self.evaluate(emit)?])
    }

    /// A group of no rows gives null.
    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        let lists = emit.take_needed(&mut self.groups);
        let count: usize = lists.iter().map(|list| list.values.len()).sum();
        if i32::try_from(count).is_err() {
            return Err(to_datafusion(Error::invalid(SqlState::LIMIT_EXCEEDED, "an aggregate has too many values")));
        }
        let offsets = OffsetBuffer::from_lengths(lists.iter().map(|list| list.values.len()));
        let has_rows = lists.iter().map(|list| !list.values.is_empty()).collect();
        let (mut values, mut nulls) = (Vec::with_capacity(count), NullBufferBuilder::new_with_len(count));
        for list in lists {
            self.values_bytes -= list.size_bytes();
            list.nulls.iter().for_each(|place| nulls.set_bit(values.len() + place, false));
            values.extend(list.values);
        }
        let values = PrimitiveArray::<T>::new(values.into(), nulls.finish()).with_data_type(self.ty.clone());
        Ok(Arc::new(ListArray::try_new(self.item(), offsets, Arc::new(values), Some(has_rows))?))
    }

    fn size(&self) -> usize {
        self.groups.capacity() * size_of::<ValueList<T::Native>>() + self.values_bytes
    }
}
