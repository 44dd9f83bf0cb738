//! `approx_percentile_cont`, with a bound on its number of centroids. DataFusion allocates as many as it is asked for, and an
//! allocation that fails ends the process.

use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_aggregate::approx_percentile_cont::ApproxPercentileCont;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, Signature};
use silt_core::Error;
use silt_core::error::SqlState;

use crate::error::to_datafusion;

const MAX_CENTROIDS: u64 = 10_000;

pub(crate) fn approx_percentile_cont() -> Arc<AggregateUDF> {
    Arc::new(BoundedDigest(ApproxPercentileCont::new()).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct BoundedDigest(ApproxPercentileCont);

impl AggregateUDFImpl for BoundedDigest {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.0.return_type(types)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(arguments)
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }

    /// DataFusion itself refuses a number that is not a positive constant.
    fn accumulator(&self, arguments: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        let nothing = RecordBatch::new_empty(Arc::new(Schema::empty()));
        if let Some(Ok(ColumnarValue::Scalar(centroids))) = arguments.exprs.get(2).map(|it| it.evaluate(&nothing))
            && let Ok(ScalarValue::UInt64(Some(centroids))) = centroids.cast_to(&DataType::UInt64)
            && centroids > MAX_CENTROIDS
        {
            let message = format!("approx_percentile_cont can have at most {MAX_CENTROIDS} centroids");
            return Err(to_datafusion(Error::invalid(SqlState::LIMIT_EXCEEDED, message)));
        }
        self.0.accumulator(arguments)
    }
}
