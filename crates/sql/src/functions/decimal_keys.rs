//! Decimals that stand for plain `NUMERIC`s, where those meet decimals.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, Decimal128Array};
use datafusion::arrow::datatypes::DataType;
use silt_core::numeric::{POWERS_OF_TEN, Rounding};
use silt_core::{Error, Numeric, Result};

use super::{Function, LazyUdf, Nulls};
use crate::types::NUMERIC;

/// An everyday quotient has 16 or 20 places.
pub const RANGE_KEY_SCALE: u8 = 20;

/// `range_key(number)` is the decimal that equals it, and fails if there is none. DataFusion adds the offsets of a `RANGE` frame to it.
pub static RANGE_KEY: LazyUdf = LazyUdf::new(|| {
    let returns =
        |types: &[&DataType]| (types == [&NUMERIC]).then_some(DataType::Decimal128(38, RANGE_KEY_SCALE as i8));
    Function::udf("range_key", Nulls::IfFirstArgumentIs, returns, |call| {
        let numbers = call.array(0)?;
        let keys =
            numbers.as_binary_view().iter().map(|bytes| bytes.map(|it| exactly(&Numeric::decode(it)?)).transpose());
        Ok(Arc::new(keys.collect::<Result<Decimal128Array>>()?.with_data_type(call.result_type().clone())))
    })
});

fn exactly(number: &Numeric) -> Result<i128> {
    let is_exact = |key: &i128| Numeric::new(*key, RANGE_KEY_SCALE.into()) == *number;
    number.to_decimal(38, RANGE_KEY_SCALE).ok().filter(is_exact).ok_or_else(|| {
        Error::unsupported("RANGE with an offset needs keys of at most 18 digits before the point and 20 after it")
            .with_hint("Cast the key to NUMERIC(p,s) or to float8.")
    })
}

/// `threshold(number, example)` has the example's type. With any decimal of one place fewer, it compares as the number does.
pub static THRESHOLD: LazyUdf = LazyUdf::new(|| {
    let returns =
        |types: &[&DataType]| matches!(*types, [&NUMERIC, &DataType::Decimal128(38, 1..)]).then(|| types[1].clone());
    Function::udf("threshold", Nulls::IfFirstArgumentIs, returns, |call| {
        let &DataType::Decimal128(_, scale) = call.result_type() else { unreachable!("its type was checked") };
        let numbers = call.array(0)?;
        let halfway = |bytes: &[u8]| halfway(&Numeric::decode(bytes)?, scale as u8 - 1);
        let thresholds = numbers.as_binary_view().iter().map(|bytes| bytes.map(halfway).transpose());
        Ok(Arc::new(thresholds.collect::<Result<Decimal128Array>>()?.with_data_type(call.result_type().clone())))
    })
});

/// The number cut off at `scale`, with one more digit, which is 5 if anything was cut.
fn halfway(number: &Numeric, scale: u8) -> Result<i128> {
    let (cut, sign) = (number.round(scale.into(), Rounding::Truncate)?, i128::from(number.signum()));
    Ok(match cut.to_decimal(37, scale) {
        Ok(digits) => digits * 10 + if cut == *number { 0 } else { 5 * sign },
        Err(_) => sign * (POWERS_OF_TEN[38] - 1),
    })
}
