//! `min` and `max` of floats. With groups, DataFusion's own keep whichever came first beside a NaN, and start from the
//! largest finite number, which an infinity then never replaces.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::AsArray;
use datafusion::arrow::compute::{binary, cast};
use datafusion::arrow::datatypes::{
    ArrowNativeTypeOp, ArrowPrimitiveType, DataType, Float32Type, Float64Type, Int32Type,
};
use datafusion::common::Result;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, Signature, Volatility};
use datafusion_functions_aggregate_common::aggregate::groups_accumulator::prim_op::PrimitiveGroupsAccumulator;

use super::{Function, LazyUdf, Nulls};
use crate::error::from_arrow;

pub static FLOAT_MIN: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| Extreme::udaf(false));
pub static FLOAT_MAX: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| Extreme::udaf(true));

/// `sign_bit(float)` is 1 or 0. The least of a group says whether all its values have that bit.
pub static SIGN_BIT: LazyUdf = LazyUdf::new(|| {
    let returns = |_: &[&DataType]| Some(DataType::Int32);
    Function::udf("sign_bit", Nulls::IfFirstArgumentIs, returns, |call| {
        let floats = call.array_as(0, &DataType::Float64)?;
        Ok(Arc::new(floats.as_primitive::<Float64Type>().unary::<_, Int32Type>(|it| it.is_sign_negative().into())))
    })
});

/// `signed_key(key, bit)` is the key of a group, or -0 if that is zero and the bit is set.
pub static SIGNED_KEY: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| types.first().copied().cloned();
    Function::udf("signed_key", Nulls::IfFirstArgumentIs, returns, |call| {
        let (keys, bits) = (call.array_as(0, &DataType::Float64)?, call.array_as(1, &DataType::Int32)?);
        let signed = |key: f64, bit: i32| if key == 0.0 && bit == 1 { -0.0 } else { key };
        binary::<_, _, _, Float64Type>(keys.as_primitive::<Float64Type>(), bits.as_primitive::<Int32Type>(), signed)
            .and_then(|keys| cast(&keys, call.result_type()))
            .map_err(|error| from_arrow(&error))
    })
});

#[derive(Debug, PartialEq, Eq, Hash)]
struct Extreme {
    is_max: bool,
    signature: Signature,
}

impl Extreme {
    fn udaf(is_max: bool) -> Arc<AggregateUDF> {
        let signature = Signature::uniform(1, vec![DataType::Float32, DataType::Float64], Volatility::Immutable);
        Arc::new(Self { is_max, signature }.into())
    }

    fn groups<T: ArrowPrimitiveType + Send>(&self) -> Box<dyn GroupsAccumulator> {
        let is_max = self.is_max;
        let keep = move |best: &mut T::Native, value: T::Native| {
            if value.is_gt(*best) == is_max {
                *best = value;
            }
        };
        let worst = if is_max { T::Native::MIN_TOTAL_ORDER } else { T::Native::MAX_TOTAL_ORDER };
        Box::new(PrimitiveGroupsAccumulator::<T, _>::new(&T::DATA_TYPE, keep).with_starting_value(worst))
    }
}

impl AggregateUDFImpl for Extreme {
    fn name(&self) -> &str {
        if self.is_max { "float_max" } else { "float_min" }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        if self.is_max { max_udaf() } else { min_udaf() }.accumulator(arguments)
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(match arguments.return_type() {
            DataType::Float32 => self.groups::<Float32Type>(),
            _ => self.groups::<Float64Type>(),
        })
    }
}
