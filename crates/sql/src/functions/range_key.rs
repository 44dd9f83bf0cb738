//! A plain `NUMERIC` as the key of a `RANGE` frame, to which DataFusion adds the frame's offsets as decimals.

use std::sync::Arc;

use datafusion::arrow::array::{AsArray, Decimal128Array};
use datafusion::arrow::datatypes::DataType;
use silt_core::{Error, Numeric, Result};

use super::{Function, LazyUdf, Nulls};
use crate::types::NUMERIC;

/// An everyday quotient has 16 or 20 places.
pub const RANGE_KEY_SCALE: u8 = 20;

/// `range_key(number)` is the decimal that equals it, and fails if there is none.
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
