//! `AND`, `OR` and `coalesce` that compute an operand only for the rows that those before it have not settled.
//!
//! DataFusion computes both sides of an `OR` for a whole batch, so `b = 0 OR a / b > 3` would divide by zero. A `CASE` would
//! guard the division, but needs a second copy of an operand. Here each operand after the first is a lambda without parameters:
//!
//! ```text
//! lazy_or(b = 0, () -> a / b > 3)
//! ```

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, AsArray, BooleanArray, NullArray, UInt32Array};
use datafusion::arrow::compute::kernels::zip::zip;
use datafusion::arrow::compute::{FilterBuilder, and_kleene, cast, is_null, or_kleene, take};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::expr::{HigherOrderFunction, Lambda};
use datafusion::logical_expr::{
    ColumnarValue, Expr, HigherOrderFunctionArgs, HigherOrderReturnFieldArgs, HigherOrderSignature, HigherOrderUDF,
    HigherOrderUDFImpl, LambdaArgument, LambdaParametersProgress, ValueOrLambda, Volatility,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum LazyOperator {
    And,
    Or,
    Coalesce,
}

impl LazyOperator {
    pub const ALL: [Self; 3] = [Self::And, Self::Or, Self::Coalesce];

    pub fn function(self) -> Arc<HigherOrderUDF> {
        let signature = HigherOrderSignature::variadic_any(Volatility::Immutable);
        Arc::new(HigherOrderUDF::new_from_impl(LazyFunction { operator: self, signature }))
    }

    /// The operands must have one type.
    pub fn call(self, operands: impl IntoIterator<Item = Expr>) -> Expr {
        let mut operands = operands.into_iter();
        let first = operands.next();
        let later = operands.map(|operand| Expr::Lambda(Lambda::new(Vec::new(), operand)));
        Expr::HigherOrderFunction(HigherOrderFunction::new(self.function(), first.into_iter().chain(later).collect()))
    }

    /// The rows whose result the next operand can still change.
    fn unsettled(self, so_far: &ArrayRef) -> Result<BooleanArray> {
        let nulls = is_null(so_far)?;
        Ok(match self {
            Self::And => BooleanArray::from(nulls.values() | so_far.as_boolean().values()),
            Self::Or => BooleanArray::from(nulls.values() | &!so_far.as_boolean().values()),
            Self::Coalesce => nulls,
        })
    }

    fn combine(self, so_far: &ArrayRef, next: &ArrayRef, unsettled: &BooleanArray) -> Result<ArrayRef> {
        Ok(match self {
            Self::And => Arc::new(and_kleene(so_far.as_boolean(), next.as_boolean())?),
            Self::Or => Arc::new(or_kleene(so_far.as_boolean(), next.as_boolean())?),
            Self::Coalesce => zip(unsettled, next, so_far)?,
        })
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct LazyFunction {
    operator: LazyOperator,
    signature: HigherOrderSignature,
}

impl HigherOrderUDFImpl for LazyFunction {
    fn name(&self) -> &str {
        match self.operator {
            LazyOperator::And => "lazy_and",
            LazyOperator::Or => "lazy_or",
            LazyOperator::Coalesce => "lazy_coalesce",
        }
    }

    fn signature(&self) -> &HigherOrderSignature {
        &self.signature
    }

    fn lambda_parameters(
        &self,
        _: usize,
        operands: &[ValueOrLambda<FieldRef, Option<FieldRef>>],
    ) -> Result<LambdaParametersProgress> {
        Ok(LambdaParametersProgress::Complete(vec![Vec::new(); operands.len().saturating_sub(1)]))
    }

    fn return_field_from_args(&self, arguments: HigherOrderReturnFieldArgs) -> Result<FieldRef> {
        silt_host::memory::stop_point();
        let fields = || arguments.arg_fields.iter().map(|(ValueOrLambda::Value(it) | ValueOrLambda::Lambda(it))| it);
        let (ty, nullable) = match self.operator {
            LazyOperator::And | LazyOperator::Or => (&DataType::Boolean, fields().any(|field| field.is_nullable())),
            LazyOperator::Coalesce => (
                fields().map(|field| field.data_type()).find(|ty| !ty.is_null()).unwrap_or(&DataType::Null),
                fields().all(|field| field.is_nullable()),
            ),
        };
        Ok(Arc::new(Field::new(self.name(), ty.clone(), nullable)))
    }

    fn clear_null_values(&self) -> bool {
        false
    }

    fn short_circuits(&self) -> bool {
        true
    }

    fn invoke_with_args(&self, arguments: HigherOrderFunctionArgs) -> Result<ColumnarValue> {
        let [ValueOrLambda::Value(first), later @ ..] = &arguments.args[..] else {
            return internal_err!("the first operand of {} is a lambda", self.name());
        };
        let ty = arguments.return_type();
        let mut so_far = cast(&first.to_array(arguments.number_rows)?, ty)?;
        for operand in later {
            let ValueOrLambda::Lambda(operand) = operand else {
                return internal_err!("a later operand of {} is no lambda", self.name());
            };
            let unsettled = self.operator.unsettled(&so_far)?;
            if !unsettled.has_true() {
                break;
            }
            so_far = self.operator.combine(&so_far, &cast(&only_for(&unsettled, operand)?, ty)?, &unsettled)?;
        }
        Ok(so_far.into())
    }
}

/// The operand's values in the wanted rows, and nulls in the others.
fn only_for(wanted: &BooleanArray, operand: &LambdaArgument) -> Result<ArrayRef> {
    let filter = FilterBuilder::new(wanted).build();
    // An operand that reads no column takes its number of rows from this.
    let rows = || Ok(Arc::new(NullArray::new(filter.count())) as ArrayRef);
    let values = operand.evaluate(&[&rows], |columns| columns.iter().map(|it| Ok(filter.filter(it)?)).collect())?;
    let values = values.into_array(filter.count())?;
    if values.len() == wanted.len() {
        return Ok(values);
    }
    let mut positions = 0..;
    let positions = UInt32Array::from_iter(wanted.values().iter().map(|it| if it { positions.next() } else { None }));
    Ok(take(&values, &positions, None)?)
}
