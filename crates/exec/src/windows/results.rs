//! Counts the results of window aggregates that return arrays or text.
//!
//! `array_agg(x) OVER (ORDER BY x)` returns a longer array for each row, so its results grow with the square of its
//! input, and DataFusion makes all the results of a window partition in one call. The only place to stop it is the
//! accumulator, so that is wrapped. It is also the only place to cancel a `median`, which goes through its whole frame for each row.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, FieldRef, SchemaRef};
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, AggregateUDFImpl, Signature};
use datafusion::physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion::physical_expr::window::{PlainAggregateWindowExpr, SlidingAggregateWindowExpr, WindowExpr};
use silt_sql::error::to_datafusion;

/// A result exists as a scalar, in its window partition's array, and in the batch.
const COPIES: usize = 3;

/// The same call, but one that adds each of its results to `memory`, if their size can vary, and that can be cancelled.
pub(super) fn counted(
    call: &Arc<dyn WindowExpr>,
    input: &SchemaRef,
    memory: &Arc<MemoryReservation>,
) -> Result<Arc<dyn WindowExpr>> {
    let result = call.field()?;
    let has_fixed_size = result.data_type().is_primitive() || *result.data_type() == DataType::Boolean;
    if has_fixed_size && !is_median(call) {
        return Ok(call.clone());
    }
    let counted = |aggregate: &AggregateFunctionExpr| {
        let function = CountedAggregate { aggregate: aggregate.clone(), memory: memory.clone() };
        let builder = AggregateExprBuilder::new(Arc::new(function.into()), aggregate.expressions());
        builder.schema(input.clone()).alias(aggregate.name()).build().map(Arc::new)
    };
    let (keys, order, frame) = (call.partition_by(), call.order_by(), call.get_window_frame().clone());
    // The planner has moved a call's FILTER into its argument, because it would not reach a worker either.
    let filter = None;
    Ok(if let Some(plain) = call.as_any().downcast_ref::<PlainAggregateWindowExpr>() {
        Arc::new(PlainAggregateWindowExpr::new(counted(plain.get_aggregate_expr())?, keys, order, frame, filter))
    } else if let Some(sliding) = call.as_any().downcast_ref::<SlidingAggregateWindowExpr>() {
        Arc::new(SlidingAggregateWindowExpr::new(counted(sliding.get_aggregate_expr())?, keys, order, frame, filter))
    } else {
        call.clone()
    })
}

fn is_median(call: &Arc<dyn WindowExpr>) -> bool {
    super::kernels::aggregate_of(&**call).is_some_and(|aggregate| aggregate.fun().name() == "median")
}

#[derive(Debug)]
struct CountedAggregate {
    aggregate: AggregateFunctionExpr,
    memory: Arc<MemoryReservation>,
}

impl CountedAggregate {
    fn wrap(&self, accumulator: Box<dyn Accumulator>) -> Box<dyn Accumulator> {
        Box::new(CountedAccumulator { accumulator, memory: self.memory.clone(), new_rows: 0 })
    }
}

impl AggregateUDFImpl for CountedAggregate {
    fn name(&self) -> &str {
        self.aggregate.fun().name()
    }

    fn signature(&self) -> &Signature {
        self.aggregate.fun().signature()
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.aggregate.field().data_type().clone())
    }

    fn return_field(&self, _: &[FieldRef]) -> Result<FieldRef> {
        Ok(self.aggregate.field())
    }

    fn is_nullable(&self) -> bool {
        self.aggregate.is_nullable()
    }

    fn default_value(&self, ty: &DataType) -> Result<ScalarValue> {
        self.aggregate.default_value(ty)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.wrap(self.aggregate.create_accumulator()?))
    }

    fn create_sliding_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.wrap(self.aggregate.create_sliding_accumulator()?))
    }
}

impl PartialEq for CountedAggregate {
    fn eq(&self, other: &Self) -> bool {
        self.aggregate == other.aggregate
    }
}

impl Eq for CountedAggregate {}

impl Hash for CountedAggregate {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.aggregate.name().hash(state);
    }
}

#[derive(Debug)]
struct CountedAccumulator {
    accumulator: Box<dyn Accumulator>,
    memory: Arc<MemoryReservation>,
    /// How many rows have entered the frame since the last result.
    new_rows: usize,
}

impl Accumulator for CountedAccumulator {
    fn update_batch(&mut self, entering: &[ArrayRef]) -> Result<()> {
        self.new_rows += entering[0].len();
        self.accumulator.update_batch(entering)
    }

    /// A frame that is the whole partition is evaluated once, and the result is then repeated for each of its rows.
    fn evaluate(&mut self) -> Result<ScalarValue> {
        silt_sql::cancel::check().map_err(to_datafusion)?;
        let result = self.accumulator.evaluate()?;
        let rows = std::mem::take(&mut self.new_rows).max(1);
        let bytes = result.size().saturating_sub(size_of::<ScalarValue>());
        self.memory.try_grow(bytes * rows * COPIES)?;
        Ok(result)
    }

    fn retract_batch(&mut self, leaving: &[ArrayRef]) -> Result<()> {
        self.accumulator.retract_batch(leaving)
    }

    fn supports_retract_batch(&self) -> bool {
        self.accumulator.supports_retract_batch()
    }

    fn size(&self) -> usize {
        self.accumulator.size()
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.accumulator.state()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.accumulator.merge_batch(states)
    }
}
