//! One aggregate of one group, in a form from which rows can be taken back.
//!
//! Counts and sums are subtracted. What cannot be, such as a maximum, counts how many rows have each value. Results are made
//! by the aggregate's own accumulator, so their types, digits and overflows are those of a scan.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, Int64Array, UInt64Array, new_empty_array};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Field, Int32Type, Int64Type, Schema};
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::{Result, ScalarValue, exec_datafusion_err, internal_datafusion_err};
use datafusion::logical_expr::EmitTo;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::expressions::Column;
use imbl::OrdMap;
use itertools::{Either, Itertools};
use silt_core::Numeric;
use silt_core::numeric::Small;
use silt_sql::error::to_datafusion;
use silt_sql::types::NUMERIC;

use crate::changes::RowEvent;

/// About what an entry of a map takes beside its key, when the map's nodes are half full.
pub(crate) const ENTRY_BYTES: i64 = 96;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum MeasureKind {
    Count,
    /// A sum or an average.
    Total,
    CountDistinct,
    /// The least and the greatest value decide it.
    Ends,
    /// It depends on which values there are, and not on how often each occurs.
    Values,
}

impl MeasureKind {
    /// Returns the reason if this call, whose argument has this type, cannot be kept.
    pub fn of(call: &AggregateFunction, ty: &DataType) -> Result<Self, String> {
        let (name, params) = (call.func.name(), &call.params);
        if params.args.len() != 1 || !params.order_by.is_empty() {
            return Err(
                "an aggregate has several arguments, or must sort its values, as max() of intervals does".to_owned()
            );
        }
        let is_exact = matches!(*ty, DataType::Int32 | DataType::Int64 | DataType::Decimal128(..) | NUMERIC);
        match (name, params.distinct) {
            ("count", false) => Ok(Self::Count),
            ("count", true) if is_plain(ty) => Ok(Self::CountDistinct),
            ("sum" | "avg", false) if is_exact => Ok(Self::Total),
            ("sum" | "avg", false) if ty.is_floating() => {
                Err(format!("{name}() of floats cannot be subtracted exactly, so cast them to NUMERIC"))
            }
            // The planner uses `first_value` for one of the equal keys of a group, such as padded strings.
            ("min" | "max" | "bool_and" | "bool_or" | "any_value" | "first_value", _) if is_plain(ty) => Ok(Self::Ends),
            ("float_min" | "float_max", _) => Ok(Self::Values),
            ("count" | "sum" | "avg" | "min" | "max", distinct) => {
                Err(format!("{name}({}…) of this type is not supported", if distinct { "DISTINCT " } else { "" }))
            }
            _ => Err(format!("{name}() is not a count, a sum, an average, a minimum or a maximum")),
        }
    }
}

/// Whether values of this type are compared by a plan just as their encoded rows are.
pub(crate) fn is_plain(ty: &DataType) -> bool {
    !ty.is_floating() && !ty.is_nested() && !matches!(ty, DataType::Interval(_))
}

/// What one group has of one measure.
#[derive(Clone, Default)]
pub(crate) struct Tally {
    /// The values that are not null.
    count: u64,
    /// A sum is kept for each scale, so that it never shows the scale of a row that has died.
    totals: Vec<ScaleTotal>,
    values: OrdMap<Box<[u8]>, u64>,
}

#[derive(Clone)]
struct ScaleTotal {
    scale: u16,
    count: u64,
    sum: i128,
}

pub(crate) fn counted(count: u64, change: RowEvent, rows: usize) -> Result<u64> {
    match change {
        RowEvent::Born => Ok(count + rows as u64),
        RowEvent::Died => count.checked_sub(rows as u64).ok_or_else(|| internal_datafusion_err!("a row died twice")),
    }
}

impl Tally {
    /// Returns how many bytes it has grown by.
    pub fn apply(&mut self, change: RowEvent, input: &MeasureInput, rows: &[usize]) -> Result<i64> {
        let mut grown = 0;
        for &row in rows.iter().filter(|&&row| input.is_counted[row]) {
            self.count = counted(self.count, change, 1)?;
            match &input.values {
                MeasureValues::None => {}
                MeasureValues::Numbers(numbers) => self.apply_number(change, numbers[row])?,
                MeasureValues::Encoded(values) => grown += self.apply_value(change, values.row(row).data())?,
            }
        }
        Ok(grown)
    }

    fn apply_number(&mut self, change: RowEvent, (value, scale): Small) -> Result<()> {
        let at = self.totals.iter().position(|total| total.scale == scale).unwrap_or_else(|| {
            self.totals.reserve_exact(1);
            self.totals.push(ScaleTotal { scale, count: 0, sum: 0 });
            self.totals.len() - 1
        });
        let total = &mut self.totals[at];
        total.count = counted(total.count, change, 1)?;
        let sum = if change == RowEvent::Born { total.sum.checked_add(value) } else { total.sum.checked_sub(value) };
        total.sum = sum.ok_or_else(|| exec_datafusion_err!("a sum does not fit in 128 bits"))?;
        if total.count == 0 {
            self.totals.swap_remove(at);
        }
        Ok(())
    }

    fn apply_value(&mut self, change: RowEvent, value: &[u8]) -> Result<i64> {
        let bytes = value.len() as i64 + ENTRY_BYTES;
        let Some(count) = self.values.get_mut(value) else {
            self.values.insert(value.into(), counted(0, change, 1)?);
            return Ok(bytes);
        };
        *count = counted(*count, change, 1)?;
        Ok(if *count == 0 && self.values.remove(value).is_some() { -bytes } else { 0 })
    }
}

/// A measure's argument in one batch.
pub(crate) struct MeasureInput {
    /// Whether each row has a value, and passes the call's `FILTER`.
    is_counted: Vec<bool>,
    values: MeasureValues,
}

enum MeasureValues {
    None,
    Numbers(Vec<Small>),
    Encoded(Rows),
}

pub(crate) struct RollupMeasure {
    kind: MeasureKind,
    ty: DataType,
    function: AggregateFunctionExpr,
    /// It encodes the values that are counted.
    converter: Option<RowConverter>,
}

impl RollupMeasure {
    pub fn new(kind: MeasureKind, call: &AggregateFunction, ty: DataType) -> Result<Self> {
        let schema = Arc::new(Schema::new(vec![Field::new("value", ty.clone(), true)]));
        let function = AggregateExprBuilder::new(Arc::clone(&call.func), vec![Arc::new(Column::new("value", 0))]);
        let function = function.schema(schema).alias(call.func.name()).build()?;
        let has_values = !matches!(kind, MeasureKind::Count | MeasureKind::Total);
        let converter = has_values.then(|| RowConverter::new(vec![SortField::new(ty.clone())])).transpose()?;
        Ok(Self { kind, ty, function, converter })
    }

    /// About what each group takes for it, before the values that it counts. A map has at least one node.
    pub fn bytes_per_group(&self) -> i64 {
        let own = if self.converter.is_some() { 8 * ENTRY_BYTES as usize } else { size_of::<ScaleTotal>() };
        (size_of::<Tally>() + own) as i64
    }

    pub fn input(&self, argument: &ArrayRef, filter: &ArrayRef) -> Result<MeasureInput> {
        let nulls = argument.logical_nulls();
        let passes = filter.as_boolean_opt().ok_or_else(|| internal_datafusion_err!("a FILTER is not a boolean"))?;
        let has_value = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        let is_counted = passes.iter().enumerate().map(|(row, it)| it == Some(true) && has_value(row)).collect_vec();
        let values = match &self.converter {
            Some(converter) => MeasureValues::Encoded(converter.convert_columns(std::slice::from_ref(argument))?),
            None if self.kind == MeasureKind::Total => MeasureValues::Numbers(numbers(argument, &is_counted)?),
            None => MeasureValues::None,
        };
        Ok(MeasureInput { is_counted, values })
    }

    /// The aggregate's value for each of these groups.
    pub fn results(&self, tallies: &[&Tally]) -> Result<ArrayRef> {
        let counts =
            |count: fn(&Tally) -> i64| Arc::new(Int64Array::from_iter_values(tallies.iter().map(|it| count(it))));
        match self.kind {
            _ if tallies.is_empty() => Ok(new_empty_array(self.function.field().data_type())),
            MeasureKind::Count => Ok(counts(|tally| tally.count as i64)),
            MeasureKind::CountDistinct => Ok(counts(|tally| tally.values.len() as i64)),
            MeasureKind::Total => self.totals(tallies),
            MeasureKind::Ends | MeasureKind::Values => {
                ScalarValue::iter_to_array(tallies.iter().map(|it| self.of_values(it)).collect::<Result<Vec<_>>>()?)
            }
        }
    }

    /// Each group's total for each scale is given to the accumulator as a partial state.
    fn totals(&self, tallies: &[&Tally]) -> Result<ArrayRef> {
        let parts = tallies.iter().enumerate().flat_map(|(group, it)| it.totals.iter().map(move |it| (group, it)));
        let (groups, totals): (Vec<usize>, Vec<&ScaleTotal>) = parts.unzip();
        let fields = self.function.state_fields()?;
        let sums: ArrayRef = if self.ty == NUMERIC {
            let sums = totals.iter().map(|total| Ok(Some(Numeric::from((total.sum, total.scale)))));
            Arc::new(silt_part::numeric::collect(sums).map_err(to_datafusion)?)
        } else {
            let sums = Decimal128Array::from_iter_values(totals.iter().map(|total| total.sum));
            Arc::new(sums.with_data_type(fields[0].data_type().clone()))
        };
        let states = [sums, Arc::new(UInt64Array::from_iter_values(totals.iter().map(|total| total.count)))];
        let mut accumulator = self.function.create_groups_accumulator()?;
        accumulator.merge_batch(&states[..fields.len()], &groups, tallies.len())?;
        accumulator.evaluate(EmitTo::All)
    }

    fn of_values(&self, Tally { values, .. }: &Tally) -> Result<ScalarValue> {
        let converter = self.converter.as_ref().expect("a measure that counts values can encode them");
        let values = match self.kind {
            MeasureKind::Ends => Either::Left(values.get_min().into_iter().chain(values.get_max()).map(|it| &it.0)),
            _ => Either::Right(values.keys()),
        };
        let parser = converter.parser();
        let mut accumulator = self.function.create_accumulator()?;
        accumulator.update_batch(&converter.convert_rows(values.map(|value| parser.parse(value)))?)?;
        accumulator.evaluate()
    }
}

/// A row that is not counted may be given any number.
fn numbers(values: &ArrayRef, is_counted: &[bool]) -> Result<Vec<Small>> {
    let plain = |(row, &is_counted): (usize, &bool)| {
        let number = if is_counted { silt_part::numeric::small_at(values.as_binary_view(), row) } else { Some((0, 0)) };
        number.ok_or_else(|| exec_datafusion_err!("a NUMERIC is not finite, or does not fit in 128 bits"))
    };
    Ok(match values.data_type() {
        DataType::Int32 => values.as_primitive::<Int32Type>().values().iter().map(|&it| (it.into(), 0)).collect(),
        DataType::Int64 => values.as_primitive::<Int64Type>().values().iter().map(|&it| (it.into(), 0)).collect(),
        DataType::Decimal128(..) => {
            values.as_primitive::<Decimal128Type>().values().iter().map(|&it| (it, 0)).collect()
        }
        _ => is_counted.iter().enumerate().map(plain).try_collect()?,
    })
}
