//! DataFusion's functions that allocate as much as an argument tells them to, each behind a check of that size.
//!
//! The check reads the arguments' values. As an expression it would need a copy of them, and so double with each level of nesting.

use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, AsArray, Float64Array};
use datafusion::arrow::compute::cast;
use datafusion::arrow::compute::kernels::length::length;
use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::functions::string::repeat;
use datafusion::functions_nested::range::range_udf;
use datafusion::functions_nested::repeat::array_repeat_udf;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use itertools::Itertools;

use super::limits::check_size;
use crate::error::to_datafusion;

const ITEM_BYTES: f64 = 16.0;

/// Each of DataFusion's, and the one to call in its place.
static PAIRS: LazyLock<[[Arc<ScalarUDF>; 2]; 3]> = LazyLock::new(|| {
    let pair =
        |name, inner: Arc<ScalarUDF>, bytes| [Arc::clone(&inner), Arc::new(MeasuredCall { name, inner, bytes }.into())];
    [
        pair("measured_repeat", repeat(), repeated_text_bytes as SizeFn),
        pair("measured_array_repeat", array_repeat_udf(), array_bytes),
        pair("measured_range", range_udf(), range_bytes),
    ]
});

/// The function to call instead of this one, if it needs a check.
pub fn in_place_of(function: &ScalarUDF) -> Option<Arc<ScalarUDF>> {
    PAIRS.iter().find(|[inner, _]| inner.name() == function.name()).map(|[_, measured]| Arc::clone(measured))
}

pub(super) fn all() -> Vec<Arc<ScalarUDF>> {
    PAIRS.iter().map(|[_, measured]| Arc::clone(measured)).collect()
}

/// How many bytes the results for these arguments have together.
type SizeFn = fn(&[ColumnarValue]) -> Result<f64>;

fn repeated_text_bytes(arguments: &[ColumnarValue]) -> Result<f64> {
    let lengths = match &arguments[0] {
        ColumnarValue::Array(texts) => ColumnarValue::Array(length(texts)?),
        ColumnarValue::Scalar(text) => {
            ColumnarValue::Scalar(text.try_as_str().flatten().map(|it| it.len() as u64).into())
        }
    };
    sum_of_rows(&[lengths, arguments[1].clone()], |row| Some(row(0)? * row(1)?))
}

fn array_bytes(arguments: &[ColumnarValue]) -> Result<f64> {
    sum_of_rows(&arguments[1..2], |row| Some(row(0)? * ITEM_BYTES))
}

fn range_bytes(arguments: &[ColumnarValue]) -> Result<f64> {
    if !arguments.iter().all(|argument| argument.data_type().is_integer()) {
        return Ok(0.0);
    }
    sum_of_rows(arguments, |row| {
        let items = match arguments.len() {
            1 => row(0)?,
            2 => (row(1)? - row(0)?).abs(),
            _ => ((row(1)? - row(0)?) / row(2)?).abs(),
        };
        Some(items * ITEM_BYTES)
    })
}

/// `size` is given each row, as a way to get its numbers by position. Constants alone make one row.
fn sum_of_rows(numbers: &[ColumnarValue], size: impl Fn(&dyn Fn(usize) -> Option<f64>) -> Option<f64>) -> Result<f64> {
    let as_floats = |array| cast(array, &DataType::Float64).map(|floats| floats.as_primitive().clone());
    let arrays = ColumnarValue::values_to_arrays(numbers)?;
    let columns: Vec<Float64Array> = arrays.iter().map(|array| as_floats(array)).try_collect()?;
    let size_of = |row| size(&|index| columns[index].is_valid(row).then(|| columns[index].value(row)));
    Ok((0..columns[0].len()).filter_map(size_of).map(|bytes| bytes.max(0.0)).sum())
}

#[derive(Debug)]
struct MeasuredCall {
    name: &'static str,
    inner: Arc<ScalarUDF>,
    bytes: SizeFn,
}

impl ScalarUDFImpl for MeasuredCall {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        self.inner.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        self.inner.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.inner.return_type(types)
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        silt_host::memory::stop_point();
        self.inner.return_field_from_args(arguments)
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> Result<ColumnarValue> {
        crate::cancel::check().map_err(to_datafusion)?;
        let fits = check_size((self.bytes)(&arguments.args)? as usize);
        let is_constant = arguments.args.iter().all(|argument| matches!(argument, ColumnarValue::Scalar(_)));
        crate::scratch::note_results(if is_constant { 1 } else { arguments.number_rows }, None);
        fits.map_err(to_datafusion)?;
        self.inner.invoke_with_args(arguments)
    }
}

impl PartialEq for MeasuredCall {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for MeasuredCall {}

impl Hash for MeasuredCall {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}
