//! Counts the memory of the aggregates that keep all of their input: `array_agg` and `string_agg`.
//!
//! DataFusion's own count is too low in three ways, which this wrapper makes up for:
//!
//! - `array_agg` counts the views of its strings, and not the buffers that they keep alive.
//! - Neither counts the copy that it makes of its state to return it.
//! - Spilled groups are merged a batch of groups at a time, however large each is. Spilling a large group therefore
//!   frees nothing in the end, so such a group stays counted, and the query fails if there are too many of them.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray};
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, ReversedUDAF, Signature,
};
use silt_sql::functions::aggregates::value_lists;
use silt_sql::scratch;

pub(super) const NAMES: [&str; 2] = ["array_agg", "string_agg"];
/// The state, and the result that is made from it.
const COPIES: usize = 2;
/// A batch of groups that are each no larger than this takes a few megabytes.
const LARGE_GROUP_BYTES: usize = 2 << 10;

/// The same aggregate, with a true count of its memory.
pub(super) fn counted(function: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    Arc::new(Collecting(function).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Collecting(Arc<AggregateUDF>);

impl AggregateUDFImpl for Collecting {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn return_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.0.return_field(arguments)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.order_sensitivity()
    }

    fn with_beneficial_ordering(self: Arc<Self>, is_ordered: bool) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        let function = AggregateUDF::clone(&self.0).with_beneficial_ordering(is_ordered)?;
        Ok(function.map(|function| Arc::new(Self(Arc::new(function))) as _))
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        match self.0.reverse_udf() {
            ReversedUDAF::Reversed(function) => ReversedUDAF::Reversed(counted(function)),
            other => other,
        }
    }

    fn supports_null_handling_clause(&self) -> bool {
        self.0.supports_null_handling_clause()
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let keeps_views = keeps_views(&arguments);
        Ok(Box::new(CountedState::new(self.0.accumulator(arguments)?, keeps_views)))
    }

    /// A moving frame belongs to a window, which counts its own input and results.
    fn create_sliding_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.create_sliding_accumulator(arguments)
    }

    fn groups_accumulator_supported(&self, arguments: AccumulatorArgs) -> bool {
        self.0.groups_accumulator_supported(arguments)
    }

    fn create_groups_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        let keeps_views = keeps_views(&arguments);
        let is_plain = keeps_views && !arguments.ignore_nulls;
        let of_numbers = value_lists::accumulator(arguments.expr_fields[0].data_type()).filter(|_| is_plain);
        let accumulator = of_numbers.map_or_else(|| self.0.create_groups_accumulator(arguments), Ok)?;
        Ok(Box::new(CountedState::new(accumulator, keeps_views)))
    }
}

/// Only a plain `array_agg` keeps its input as it is. The others copy each value, and count the copy.
fn keeps_views(arguments: &AccumulatorArgs) -> bool {
    arguments.return_field.data_type().is_nested() && !arguments.is_distinct && arguments.order_bys.is_empty()
}

/// An accumulator of either kind.
#[derive(Debug)]
struct CountedState<A> {
    accumulator: A,
    keeps_views: bool,
    /// The bytes of the strings behind the views that it keeps.
    string_bytes: usize,
}

impl<A> CountedState<A> {
    fn new(accumulator: A, keeps_views: bool) -> Self {
        Self { accumulator, keeps_views, string_bytes: 0 }
    }

    fn count_input(&mut self, values: &[ArrayRef]) {
        if self.keeps_views {
            self.string_bytes += string_bytes(&values[0]);
        }
    }

    /// The strings themselves are shared with the result, not copied.
    fn true_size(&self, reported_bytes: usize) -> usize {
        reported_bytes * COPIES + self.string_bytes
    }
}

/// The bytes that an array's string views point to.
fn string_bytes(array: &ArrayRef) -> usize {
    match array.data_type() {
        DataType::Utf8View => array.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => array.as_binary_view().total_buffer_bytes_used(),
        DataType::Struct(_) => array.as_struct().columns().iter().map(string_bytes).sum(),
        DataType::List(_) => {
            let lists = array.as_list::<i32>();
            let (start, end) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
            string_bytes(&lists.values().slice(start, end - start))
        }
        _ => 0,
    }
}

/// Called when states leave an accumulator, to be spilled or merged.
fn keep_if_large(bytes: usize, groups: usize) -> Result<()> {
    if bytes > groups.max(1) * LARGE_GROUP_BYTES { scratch::keep(bytes) } else { Ok(()) }
}

impl Accumulator for CountedState<Box<dyn Accumulator>> {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.count_input(values);
        self.accumulator.update_batch(values)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.count_input(states);
        self.accumulator.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        keep_if_large(self.accumulator.size() + self.string_bytes, 1)?;
        self.accumulator.state()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.accumulator.evaluate()
    }

    fn size(&self) -> usize {
        self.true_size(self.accumulator.size())
    }
}

impl CountedState<Box<dyn GroupsAccumulator>> {
    /// Stops counting the strings of the groups that have been emitted as `values`.
    fn uncount_emitted(&mut self, emitted: EmitTo, values: &ArrayRef) {
        self.string_bytes = match emitted {
            EmitTo::All => 0,
            EmitTo::First(_) => self.string_bytes.saturating_sub(string_bytes(values)),
        };
    }
}

impl GroupsAccumulator for CountedState<Box<dyn GroupsAccumulator>> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.count_input(values);
        self.accumulator.update_batch(values, groups, filter, group_count)
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        self.count_input(states);
        self.accumulator.merge_batch(states, groups, group_count)
    }

    fn state(&mut self, emit_to: EmitTo) -> Result<Vec<ArrayRef>> {
        let states = self.accumulator.state(emit_to)?;
        self.uncount_emitted(emit_to, &states[0]);
        keep_if_large(states[0].to_data().get_slice_memory_size()? + string_bytes(&states[0]), states[0].len())?;
        Ok(states)
    }

    fn evaluate(&mut self, emit_to: EmitTo) -> Result<ArrayRef> {
        let results = self.accumulator.evaluate(emit_to)?;
        self.uncount_emitted(emit_to, &results);
        Ok(results)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        self.accumulator.convert_to_state(values, filter)
    }

    fn size(&self) -> usize {
        self.true_size(self.accumulator.size())
    }
}
