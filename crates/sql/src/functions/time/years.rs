//! `extract(year FROM t) = 2024` is a range of `t`. Told so, the optimiser compares `t` itself, and a scan can prune.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::interval_arithmetic::Interval as Range;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::types::TimeZone;
use crate::types::calendar::{DAY_MICROS, astronomical_year, days_of};
use crate::types::unit::Unit;

/// Takes a function of a field's name and a time, and returns one that also knows the range of each year.
pub(crate) fn with_year_ranges(extract: Arc<ScalarUDF>) -> Arc<ScalarUDF> {
    Arc::new(WithYearRanges(extract).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct WithYearRanges(Arc<ScalarUDF>);

impl ScalarUDFImpl for WithYearRanges {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.0.return_field_from_args(arguments)
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.0.invoke_with_args(arguments)
    }

    fn preimage(&self, arguments: &[Expr], year: &Expr, context: &SimplifyContext) -> Result<PreimageResult> {
        Ok(range_of(arguments, year, context).unwrap_or(PreimageResult::None))
    }
}

fn range_of(arguments: &[Expr], year: &Expr, context: &SimplifyContext) -> Option<PreimageResult> {
    let [Expr::Literal(field, _), time] = arguments else { return None };
    let year = match *year.as_literal()? {
        ScalarValue::Decimal128(year, _, 0) => i32::try_from(year?).ok()?,
        ScalarValue::Float64(Some(year)) if f64::from(year as i32) == year => year as i32,
        _ => return None,
    };
    if Unit::named(&field.try_as_str()??.to_ascii_lowercase())? != Unit::Year || year == 0 {
        return None;
    }
    let ty = context.get_data_type(time).ok()?;
    let zone = TimeZone::of_session(context.config_options()).ok()?;
    let first_of = |year| {
        let days = days_of(year, 1, 1)?;
        Some(match &ty {
            DataType::Date32 => ScalarValue::Date32(Some(days as i32)),
            DataType::Timestamp(_, None) => ScalarValue::TimestampMicrosecond(Some(days * DAY_MICROS), None),
            // Clocks that are put back at New Year would make a year more than one range.
            DataType::Timestamp(_, label) if zone.is_fixed() => {
                ScalarValue::TimestampMicrosecond(Some(zone.from_local(days * DAY_MICROS)), label.clone())
            }
            _ => return None,
        })
    };
    let year = astronomical_year(year.into());
    let range = Range::try_new(first_of(year)?, first_of(year + 1)?).ok()?;
    Some(PreimageResult::Range { expr: time.clone(), interval: Box::new(range) })
}
