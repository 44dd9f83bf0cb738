//! `sum_of_quotients(a, b)` and `avg_of_quotients(a, b)`, which are `sum(a / b)` and `avg(a / b)` of exact numbers.
//!
//! They add each quotient up as it is found, and so never write one as bytes. Their partial states are those of `sum` and `avg`.

use std::sync::{Arc, LazyLock};

use datafusion::arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, GroupsAccumulator, Signature, Volatility};

use super::totals::{Formula, Summand};
use crate::types::NUMERIC;

pub static SUM_OF_QUOTIENTS: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| udaf("sum_of_quotients", Formula::Sum));
pub static AVG_OF_QUOTIENTS: LazyLock<Arc<AggregateUDF>> = LazyLock::new(|| udaf("avg_of_quotients", Formula::Average));

fn udaf(name: &'static str, formula: Formula) -> Arc<AggregateUDF> {
    Arc::new(QuotientTotal { name, formula, signature: Signature::any(2, Volatility::Immutable) }.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct QuotientTotal {
    name: &'static str,
    formula: Formula,
    signature: Signature,
}

impl AggregateUDFImpl for QuotientTotal {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(NUMERIC)
    }

    fn state_fields(&self, arguments: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        Ok(self.formula.state_fields(&arguments))
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(self.formula.accumulator_of_quotients())
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(self.formula.groups_accumulator_of(Summand::Quotient))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }
}
