//! Bins of uneven widths, for the rollups that Silt makes by itself.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Int64Array};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Int32Type, Int64Type};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::ColumnarValue;
use silt_core::{Error, Result};

use super::{Function, LazyUdf, Nulls};
use crate::types::convert::plain;

/// `bin_of(number, cuts…)` is how many of the cuts are at most the number's [digits](digits_of). They are constants, and ascend.
pub static BIN_OF: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| has_digits(types.first()?).then_some(DataType::Int32);
    Function::udf("bin_of", Nulls::IfFirstArgumentIs, returns, |call| {
        let cuts = call.arguments.args[1..].iter().map(|cut| match cut {
            ColumnarValue::Scalar(ScalarValue::Int64(cut)) => *cut,
            _ => None,
        });
        let cuts = cuts.collect::<Option<Vec<_>>>().filter(|cuts| cuts.is_sorted());
        let cuts = cuts.ok_or_else(|| Error::internal("the cuts between bins are not constants that ascend"))?;
        let bin = |digits| cuts.partition_point(|&cut| cut <= digits) as i32;
        Ok(Arc::new(digits_of(&call.array(0)?)?.unary::<_, Int32Type>(bin)))
    })
});

pub fn has_digits(ty: &DataType) -> bool {
    matches!(ty, DataType::Int16 | DataType::Int32 | DataType::Int64 | DataType::Decimal128(_, 0..))
}

/// Integers, or decimals without their point. One that needs more than 64 bits becomes the nearest that does not.
pub fn digits_of(numbers: &ArrayRef) -> Result<Int64Array> {
    Ok(match numbers.as_primitive_opt::<Decimal128Type>() {
        Some(decimals) => decimals.unary(|digits| digits.clamp(i64::MIN.into(), i64::MAX.into()) as i64),
        None => plain(numbers, &DataType::Int64)?.as_primitive::<Int64Type>().clone(),
    })
}
