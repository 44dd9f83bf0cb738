//! `ntile`. DataFusion's takes only a constant that is not null, and returns an unsigned integer.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, Int32Array};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{PartitionEvaluator, Volatility, WindowUDF, create_udwf};
use silt_core::Error;
use silt_core::error::SqlState;

use crate::error::to_datafusion;

pub fn ntile() -> Arc<WindowUDF> {
    let evaluator = Arc::new(|| Ok(Box::new(Buckets) as Box<dyn PartitionEvaluator>));
    Arc::new(create_udwf("ntile", DataType::Int64, Arc::new(DataType::Int32), Volatility::Immutable, evaluator))
}

#[derive(Debug)]
struct Buckets;

impl PartitionEvaluator for Buckets {
    /// The first number of buckets that is not null holds for the rest of the partition. If the rows do not divide
    /// evenly, the first buckets get one row more.
    fn evaluate_all(&mut self, arguments: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        let mut counts = arguments[0].as_primitive::<Int64Type>().iter().enumerate();
        let Some((first_row, count)) = counts.find_map(|(row, count)| Some((row, count?))) else {
            return Ok(Arc::new(Int32Array::new_null(rows)));
        };
        let Ok(count @ 1..) = usize::try_from(count) else {
            let message = "argument of ntile must be greater than zero";
            return Err(to_datafusion(Error::invalid(SqlState::INVALID_NTILE, message)));
        };
        let size = |bucket: usize| rows / count + usize::from(bucket <= rows % count);
        let buckets = (1..=count).flat_map(|bucket| std::iter::repeat_n(Some(bucket as i32), size(bucket)));
        Ok(Arc::new(std::iter::repeat_n(None, first_row).chain(buckets).take(rows).collect::<Int32Array>()))
    }
}
