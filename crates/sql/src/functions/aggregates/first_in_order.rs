//! `first_in_order(value ORDER BY keys)`, which `arg_max` and `arg_min` are respelled as.
//!
//! DataFusion's `first_value` goes over all its groups for each batch, and keeps a scalar for each key. Here keys and values are rows of
//! bytes, of any type, which are only appended. A partial state is the value, its keys, and whether the group has had a row.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BooleanArray, new_null_array};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, EmitTo, GroupsAccumulator, Signature, Volatility,
};
use itertools::Itertools;

/// The rows that have been beaten are dropped once they outnumber the groups by this many.
const MAX_SPARE_ROWS: usize = 1 << 10;
/// The place of a row of nulls, which stands for no row.
const NO_ROW: usize = 0;

pub fn function() -> Arc<AggregateUDF> {
    Arc::new(FirstInOrder(Signature::any(1, Volatility::Immutable)).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct FirstInOrder(Signature);

impl AggregateUDFImpl for FirstInOrder {
    fn name(&self) -> &str {
        "first_in_order"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let keys = arguments.ordering_fields.iter().map(|key| key.data_type());
        let types = [arguments.return_type()].into_iter().chain(keys).chain([&DataType::Boolean]);
        Ok(types
            .enumerate()
            .map(|(index, ty)| Field::new(format!("{}[{index}]", arguments.name), ty.clone(), true).into())
            .collect())
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Beneficial
    }

    /// It gains nothing from sorted rows, but that is the only way to be given the keys without a sort.
    fn with_beneficial_ordering(self: Arc<Self>, _: bool) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        Ok(Some(self))
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(FirstOfAll(Firsts::new(&arguments)?)))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Firsts::new(&arguments)?))
    }
}

/// A row's bytes are its keys and then its value. So of rows whose keys tie, the lowest value is chosen, however they were divided.
#[derive(Debug)]
struct Firsts {
    converter: RowConverter,
    rows: Rows,
    /// For each group, the place of its first row so far.
    places: Vec<usize>,
}

impl Firsts {
    fn new(arguments: &AccumulatorArgs) -> Result<Self> {
        let keys = arguments.order_bys.iter().map(|key| Ok((key.expr.data_type(arguments.schema)?, key.options)));
        let columns =
            keys.chain([Ok((arguments.return_type().clone(), <_>::default()))]).collect::<Result<Vec<_>>>()?;
        let nulls = columns.iter().map(|(ty, _)| new_null_array(ty, 1)).collect_vec();
        let converter =
            RowConverter::new(columns.into_iter().map(|(ty, order)| SortField::new_with_options(ty, order)).collect())?;
        Ok(Self { rows: converter.convert_columns(&nulls)?, converter, places: Vec::new() })
    }

    fn keep_only_firsts(&mut self) {
        let mut kept = self.converter.empty_rows(self.places.len() + 1, 0);
        kept.push(self.rows.row(NO_ROW));
        for place in self.places.iter_mut().filter(|place| **place != NO_ROW) {
            kept.push(self.rows.row(*place));
            *place = kept.num_rows() - 1;
        }
        self.rows = kept;
    }

    /// The state of the groups whose rows are at these places.
    fn state_at(&self, places: &[usize]) -> Result<Vec<ArrayRef>> {
        let mut columns = self.converter.convert_rows(places.iter().map(|&place| self.rows.row(place)))?;
        columns.rotate_right(1);
        columns.push(Arc::new(BooleanArray::from_iter(places.iter().map(|&place| place != NO_ROW))));
        Ok(columns)
    }
}

impl GroupsAccumulator for Firsts {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.places.resize(group_count, NO_ROW);
        let offered = self.converter.convert_columns(&[&values[1..], &values[..1]].concat())?;
        for (index, (row, &group)) in offered.iter().zip(groups).enumerate() {
            let place = &mut self.places[group];
            if filter.is_none_or(|passes| passes.is_valid(index) && passes.value(index))
                && (*place == NO_ROW || row < self.rows.row(*place))
            {
                *place = self.rows.num_rows();
                self.rows.push(row);
            }
        }
        if self.rows.num_rows() > 2 * group_count + MAX_SPARE_ROWS {
            self.keep_only_firsts();
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], group_count: usize) -> Result<()> {
        let (has_row, values) = states.split_last().expect("a state has columns");
        self.update_batch(values, groups, Some(has_row.as_boolean()), group_count)
    }

    fn convert_to_state(&self, values: &[ArrayRef], filter: Option<&BooleanArray>) -> Result<Vec<ArrayRef>> {
        let has_row = filter.cloned().unwrap_or_else(|| vec![true; values[0].len()].into());
        Ok(values.iter().cloned().chain([Arc::new(has_row) as _]).collect())
    }

    fn state(&mut self, emit: EmitTo) -> Result<Vec<ArrayRef>> {
        let places = emit.take_needed(&mut self.places);
        let state = self.state_at(&places);
        if self.places.is_empty() {
            self.keep_only_firsts();
        }
        state
    }

    fn evaluate(&mut self, emit: EmitTo) -> Result<ArrayRef> {
        Ok(self.state(emit)?.swap_remove(0))
    }

    fn size(&self) -> usize {
        self.rows.size() + self.places.capacity() * size_of::<usize>()
    }
}

#[derive(Debug)]
struct FirstOfAll(Firsts);

impl Accumulator for FirstOfAll {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(values, &vec![0; values[0].len()], None, 1)
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let state = self.0.state_at(&[self.0.places.first().copied().unwrap_or(NO_ROW)])?;
        state.iter().map(|column| ScalarValue::try_from_array(column, 0)).collect()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(self.state()?.swap_remove(0))
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}
