//! Intervals in groups and in totals.
//!
//! Two intervals are equal if they are as long as each other, though Arrow compares their three fields. A total, on the other
//! hand, keeps the fields apart: two shifts of 20 hours are 40 hours, and not a day and 16 hours.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, ListArray, StructArray};
use datafusion::arrow::datatypes::{
    DataType, Decimal128Type, Field, FieldRef, Int64Type, IntervalMonthDayNanoType, UInt64Type,
};
use datafusion::common::{Result as DataFusionResult, ScalarValue};
use datafusion::logical_expr::Accumulator;
use silt_core::Result;

use super::{Function, LazyUdf, Nulls};
use crate::error::to_datafusion;
use crate::types::calendar::overflow;
use crate::types::convert::plain;
use crate::types::interval::Interval;
use crate::types::{BaseType, PgType};

/// It holds the microseconds of any interval.
const LENGTH: DataType = DataType::Decimal128(38, 0);

/// `interval_key(value)` has the length of each interval in place of it, also inside arrays and rows.
pub static INTERVAL_KEY: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| types.first().map(|ty| key_type(ty));
    Function::udf("interval_key", Nulls::IfFirstArgumentIs, returns, |call| keys(&call.array(0)?))
});

/// Whether values of this type must be compared by their [keys](INTERVAL_KEY).
pub fn has_interval(ty: &DataType) -> bool {
    key_type(ty) != *ty
}

fn key_type(ty: &DataType) -> DataType {
    match ty {
        DataType::Interval(_) => LENGTH,
        DataType::List(item) => DataType::List(key_field(item)),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(key_field).collect()),
        other => other.clone(),
    }
}

fn key_field(field: &FieldRef) -> FieldRef {
    Arc::new(Field::clone(field).with_data_type(key_type(field.data_type())))
}

pub(super) fn keys(values: &ArrayRef) -> Result<ArrayRef> {
    let nulls = values.nulls().cloned();
    Ok(match key_type(values.data_type()) {
        ty if ty == *values.data_type() => Arc::clone(values),
        DataType::List(item) => {
            let arrays = values.as_list::<i32>();
            Arc::new(ListArray::new(item, arrays.offsets().clone(), keys(arrays.values())?, nulls))
        }
        DataType::Struct(fields) => {
            let columns = values.as_struct().columns().iter().map(keys).collect::<Result<_>>()?;
            Arc::new(StructArray::new(fields, columns, nulls))
        }
        _ => {
            let intervals = plain(values, &PgType::from(BaseType::Interval).arrow())?;
            let intervals = intervals.as_primitive::<IntervalMonthDayNanoType>();
            let lengths = intervals.unary::<_, Decimal128Type>(|interval| Interval::from(interval).length_micros());
            Arc::new(lengths.with_data_type(LENGTH))
        }
    })
}

/// The `sum` or the `avg` of intervals.
#[derive(Debug)]
pub(super) struct IntervalTotal {
    averages: bool,
    /// Months, days and microseconds.
    fields: [i64; 3],
    count: u64,
}

impl IntervalTotal {
    /// The names and types of its state.
    pub const STATE: [(&str, DataType); 4] = [
        ("months", DataType::Int64),
        ("days", DataType::Int64),
        ("micros", DataType::Int64),
        ("count", DataType::UInt64),
    ];

    pub fn new(averages: bool) -> Self {
        Self { averages, fields: [0; 3], count: 0 }
    }

    fn add(&mut self, field: usize, amount: i64) -> DataFusionResult<()> {
        let total = self.fields[field].checked_add(amount);
        self.fields[field] = total.ok_or_else(|| to_datafusion(overflow("the interval")))?;
        Ok(())
    }

    /// Adds values if `sign` is 1, and takes them back if it is -1.
    fn change(&mut self, values: &ArrayRef, sign: i64) -> DataFusionResult<()> {
        for interval in values.as_primitive::<IntervalMonthDayNanoType>().iter().flatten() {
            let Interval { months, days, micros } = interval.into();
            (0..).zip([months, days, micros]).try_for_each(|(field, amount)| self.add(field, sign * amount))?;
            self.count = self.count.saturating_add_signed(sign);
        }
        Ok(())
    }
}

impl Accumulator for IntervalTotal {
    fn update_batch(&mut self, values: &[ArrayRef]) -> DataFusionResult<()> {
        self.change(&values[0], 1)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> DataFusionResult<()> {
        self.change(&values[0], -1)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> DataFusionResult<()> {
        for (field, amounts) in states[..3].iter().enumerate() {
            amounts.as_primitive::<Int64Type>().iter().flatten().try_for_each(|amount| self.add(field, amount))?;
        }
        self.count += states[3].as_primitive::<UInt64Type>().iter().flatten().sum::<u64>();
        Ok(())
    }

    fn state(&mut self) -> DataFusionResult<Vec<ScalarValue>> {
        Ok(self.fields.into_iter().map(ScalarValue::from).chain([self.count.into()]).collect())
    }

    fn evaluate(&mut self) -> DataFusionResult<ScalarValue> {
        let [months, days, micros] = self.fields;
        let total = match (self.count, self.averages) {
            (0, _) => return Ok(ScalarValue::IntervalMonthDayNano(None)),
            (count, true) => Interval { months, days, micros }.scaled(|field| field / count as f64),
            (_, false) => Interval::new(months, days, micros),
        };
        Ok(ScalarValue::IntervalMonthDayNano(Some(total.map_err(to_datafusion)?.into())))
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}
