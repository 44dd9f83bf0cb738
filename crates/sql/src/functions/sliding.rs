//! Sums of floats over a moving frame. Subtracting what leaves the frame cannot undo a NaN, an infinity, or the digits
//! that a large value rounded away, so each frame is added up afresh, as in PostgreSQL.

use std::collections::VecDeque;

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::datatypes::Float64Type;
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::Accumulator;

use super::float_sum::checked_add;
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
        let sum = self.values.iter().copied().try_fold(-0.0, checked_add)?;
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
