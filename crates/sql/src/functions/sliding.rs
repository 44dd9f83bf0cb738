//! Aggregates over a moving frame, where taking back what leaves the frame is not enough.
//!
//! Subtracting a float cannot undo a NaN, an infinity, or the digits that a large value rounded away, so each frame is added up
//! afresh, as in PostgreSQL. And DataFusion's `bit_xor` gives 0 once only nulls are left.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Float64Type};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::functions_aggregate::bit_and_or_xor::bit_xor_udaf;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature};

use super::float_sum::{checked_add, empty_total};
use crate::cancel;
use crate::error::to_datafusion;

/// A frame of fewer rows is too quick to be worth asking whether its query has been cancelled.
const LONG_FRAME_ROWS: usize = 256;

/// Call it before going through a frame. One call into a window does that for each row of a partition.
pub(super) fn check_if_long(frame_rows: usize) -> Result<()> {
    if frame_rows < LONG_FRAME_ROWS { Ok(()) } else { cancel::check().map_err(to_datafusion) }
}

#[derive(Debug)]
pub(super) struct FloatFrame {
    pub averages: bool,
    pub values: VecDeque<f64>,
}

impl Accumulator for FloatFrame {
    fn update_batch(&mut self, entering: &[ArrayRef]) -> Result<()> {
        self.values.extend(entering[0].as_primitive::<Float64Type>().iter().flatten());
        Ok(())
    }

    fn retract_batch(&mut self, leaving: &[ArrayRef]) -> Result<()> {
        self.values.drain(..(leaving[0].len() - leaving[0].null_count()).min(self.values.len()));
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        check_if_long(self.values.len())?;
        let divisor = if self.averages { self.values.len() as f64 } else { 1.0 };
        let sum = self.values.iter().copied().try_fold(empty_total(self.averages), checked_add)?;
        Ok((!self.values.is_empty()).then_some(sum / divisor).into())
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.values.capacity() * size_of::<f64>()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a frame is never divided")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame is never divided")
    }
}

pub static MOVING_BIT_XOR: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| Arc::new(MovingXor(bit_xor_udaf()).into()));

#[derive(Debug, PartialEq, Eq, Hash)]
struct MovingXor(Arc<AggregateUDF>);

impl AggregateUDFImpl for MovingXor {
    fn name(&self) -> &str {
        "moving_bit_xor"
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let null = ScalarValue::try_from(arguments.return_type())?;
        Ok(Box::new(XorFrame { bits: self.0.accumulator(arguments)?, null, count: 0 }))
    }
}

#[derive(Debug)]
struct XorFrame {
    bits: Box<dyn Accumulator>,
    null: ScalarValue,
    /// How many of the frame's values are not null.
    count: usize,
}

impl Accumulator for XorFrame {
    fn update_batch(&mut self, entering: &[ArrayRef]) -> Result<()> {
        self.count += entering[0].len() - entering[0].logical_null_count();
        self.bits.update_batch(entering)
    }

    fn retract_batch(&mut self, leaving: &[ArrayRef]) -> Result<()> {
        self.count -= leaving[0].len() - leaving[0].logical_null_count();
        self.bits.retract_batch(leaving)
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        if self.count == 0 { Ok(self.null.clone()) } else { self.bits.evaluate() }
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.bits.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.bits.state()
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a frame is never divided")
    }
}
