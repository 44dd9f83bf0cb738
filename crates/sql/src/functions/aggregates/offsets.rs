//! `lag`, `lead` and `nth_value`: the window functions that take a value from another row.
//!
//! DataFusion's versions want constants for the offset and the default, cast the default to the type of the value
//! (so that 0.5 becomes 0), read a null offset as 0, and let `nth_value` count from 0 or from the end. These settle the
//! types first. They then use DataFusion's streaming evaluators for the constants that those get right, and otherwise
//! work on the whole partition. `windows.slt` has a test of each difference.

use std::ops::Range;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, new_null_array};
use datafusion::arrow::compute::interleave;
use datafusion::arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::functions_window::lead_lag::{lag_udwf, lead_udwf};
use datafusion::functions_window::nth_value::nth_value_udwf;
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::type_coercion::binary::type_union_coercion;
use datafusion::logical_expr::{LimitEffect, PartitionEvaluator, Signature, Volatility, WindowUDF, WindowUDFImpl};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::Literal;
use silt_core::Error;
use silt_core::error::SqlState;

use crate::error::to_datafusion;

pub fn all() -> impl Iterator<Item = Arc<WindowUDF>> {
    [(OffsetKind::Lag, lag_udwf()), (OffsetKind::Lead, lead_udwf()), (OffsetKind::Nth, nth_value_udwf())]
        .into_iter()
        .map(|(kind, streaming)| {
            Arc::new(Offset { kind, streaming, signature: Signature::user_defined(Volatility::Immutable) }.into())
        })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum OffsetKind {
    Lag,
    Lead,
    Nth,
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Offset {
    kind: OffsetKind,
    /// DataFusion's function of the same name.
    streaming: Arc<WindowUDF>,
    signature: Signature,
}

impl Offset {
    fn can_stream(&self, arguments: &[Arc<dyn PhysicalExpr>]) -> bool {
        let offset_is_plain = arguments.get(1).is_none_or(|offset| {
            matches!(offset.downcast_ref::<Literal>().map(Literal::value), Some(ScalarValue::Int64(Some(1..))))
        });
        offset_is_plain && arguments.get(2).is_none_or(|default| default.is::<Literal>())
    }
}

/// The type that a value and its default share. `Utf8` is the type of a quoted literal, which adopts the other's.
fn common_type(value: &DataType, default: &DataType) -> Option<DataType> {
    match (value, default) {
        (DataType::Null, other) | (other, DataType::Utf8) => Some(other.clone()),
        (float, exact) | (exact, float) if float.is_floating() && exact.is_decimal() => Some(float.clone()),
        (DataType::Date32, time @ DataType::Timestamp(..)) | (time @ DataType::Timestamp(..), DataType::Date32) => {
            Some(time.clone())
        }
        (DataType::List(a), DataType::List(b)) if a.data_type() != b.data_type() => {
            Some(DataType::new_list(common_type(a.data_type(), b.data_type())?, true))
        }
        _ => type_union_coercion(value, default),
    }
}

impl WindowUDFImpl for Offset {
    fn name(&self) -> &str {
        self.streaming.name()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let is_offset = |ty: &DataType| ty.is_integer() || matches!(ty, DataType::Null | DataType::Utf8);
        match (self.kind, types) {
            (OffsetKind::Lag | OffsetKind::Lead, [value]) => Ok(vec![value.clone()]),
            (_, [value, offset]) if is_offset(offset) => Ok(vec![value.clone(), DataType::Int64]),
            (OffsetKind::Lag | OffsetKind::Lead, [value, offset, default])
                if is_offset(offset)
                    && let Some(common) = common_type(value, default) =>
            {
                Ok(vec![common.clone(), DataType::Int64, common])
            }
            _ => plan_err!("No function matches {}({types:?})", self.name()),
        }
    }

    fn field(&self, arguments: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Arc::new(Field::new(arguments.name(), arguments.input_fields()[0].data_type().clone(), true)))
    }

    fn partition_evaluator(&self, arguments: PartitionEvaluatorArgs) -> Result<Box<dyn PartitionEvaluator>> {
        if self.can_stream(arguments.input_exprs()) {
            return self.streaming.partition_evaluator_factory(arguments);
        }
        if arguments.ignore_nulls() {
            return Err(to_datafusion(Error::unsupported("IGNORE NULLS needs a constant offset and default")));
        }
        Ok(match self.kind {
            OffsetKind::Lag => Box::new(Shift { direction: -1 }),
            OffsetKind::Lead => Box::new(Shift { direction: 1 }),
            OffsetKind::Nth => Box::new(NthInFrame { row: 0 }),
        })
    }

    fn limit_effect(&self, arguments: &[Arc<dyn PhysicalExpr>]) -> LimitEffect {
        match self.kind {
            _ if !self.can_stream(arguments) => LimitEffect::Unknown,
            // This means the same as no effect, but DataFusion makes it unknown for `IGNORE NULLS`, as it does that of `lead`.
            OffsetKind::Lag => LimitEffect::Relative(0),
            _ => self.streaming.inner().limit_effect(arguments),
        }
    }
}

/// `lag` or `lead` with an offset, and perhaps a default, for each row.
#[derive(Debug)]
struct Shift {
    direction: i64,
}

impl PartitionEvaluator for Shift {
    fn evaluate_all(&mut self, arguments: &[ArrayRef], rows: usize) -> Result<ArrayRef> {
        const VALUES: usize = 0;
        const DEFAULTS: usize = 1;
        const NULLS: usize = 2;
        let nulls = new_null_array(arguments[0].data_type(), rows);
        let sources: [&dyn Array; 3] = [&arguments[0], arguments.get(2).unwrap_or(&nulls), &nulls];
        let pick = |(row, offset): (usize, Option<i64>)| {
            let Some(offset) = offset else { return (NULLS, row) };
            let other = usize::try_from((row as i64).saturating_add(offset.saturating_mul(self.direction)));
            other.ok().filter(|&other| other < rows).map_or((DEFAULTS, row), |other| (VALUES, other))
        };
        let picks = Vec::from_iter(arguments[1].as_primitive::<Int64Type>().iter().enumerate().map(pick));
        Ok(interleave(&sources, &picks)?)
    }
}

/// `nth_value` with a position for each row. It is asked once for each row of a partition, in order.
#[derive(Debug)]
struct NthInFrame {
    row: usize,
}

impl PartitionEvaluator for NthInFrame {
    fn uses_window_frame(&self) -> bool {
        true
    }

    fn evaluate(&mut self, arguments: &[ArrayRef], frame: &Range<usize>) -> Result<ScalarValue> {
        let (values, positions) = (&arguments[0], arguments[1].as_primitive::<Int64Type>());
        let position = positions.is_valid(self.row).then(|| positions.value(self.row));
        self.row += 1;
        if position.is_some_and(|position| position < 1) {
            let message = "argument of nth_value must be greater than zero";
            return Err(to_datafusion(Error::invalid(SqlState::INVALID_NTH_VALUE, message)));
        }
        match position.and_then(|position| frame.clone().nth(position as usize - 1)) {
            Some(row) => ScalarValue::try_from_array(values, row),
            None => ScalarValue::try_new_null(values.data_type()),
        }
    }
}
