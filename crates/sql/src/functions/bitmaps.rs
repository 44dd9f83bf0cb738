//! A set of integers as the 64-bit words of a bitmap: `x` is the bit `bitmap_bit(x)` of the word `bitmap_word(x)`.

use std::sync::Arc;

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::logical_expr::ScalarUDF;

use super::{Function, LazyUdf, Nulls};

pub const WORD_BITS: i64 = 64;

pub static BITMAP_WORD: LazyUdf = LazyUdf::new(|| of_integer("bitmap_word", |value| value.div_euclid(WORD_BITS)));
pub static BITMAP_BIT: LazyUdf = LazyUdf::new(|| of_integer("bitmap_bit", bit_of));
pub static BITMAP_COUNT: LazyUdf = LazyUdf::new(|| of_integer("bitmap_count", |word| word.count_ones().into()));

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    [&BITMAP_WORD, &BITMAP_BIT, &BITMAP_COUNT].map(|function| Arc::clone(function)).into()
}

#[inline]
pub fn bit_of(value: i64) -> i64 {
    1 << value.rem_euclid(WORD_BITS)
}

fn of_integer(name: &'static str, function: impl Fn(i64) -> i64 + Send + Sync + 'static) -> Arc<ScalarUDF> {
    let returns = |types: &[&DataType]| matches!(types, [ty] if ty.is_signed_integer()).then_some(DataType::Int64);
    Function::udf(name, Nulls::IfAnyArgumentIs, returns, move |call| {
        Ok(Arc::new(call.array_as(0, &DataType::Int64)?.as_primitive::<Int64Type>().unary::<_, Int64Type>(&function)))
    })
}
