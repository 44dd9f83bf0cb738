//! The functions that Silt adds to DataFusion's, or puts in their place.
//!
//! [`lists`] says which of them, and of DataFusion's, SQL can reach.
//!
//! None has state, so a worker finds each by its name alone. The time zone comes from the task's configuration.

pub mod aggregates;
pub mod arithmetic;
pub mod array_order;
pub mod arrays;
pub mod bins;
pub mod bitmaps;
pub mod bpchar;
pub mod casts;
pub mod decimal_keys;
pub mod extremes;
mod float_sum;
pub mod intervals;
pub mod json;
pub mod lazy;
pub mod limits;
pub mod lists;
pub mod measured;
mod numbers;
pub mod numeric;
pub mod overloads;
pub mod records;
mod regex;
mod rowwise;
pub mod running;
pub mod signature;
pub mod sliding;
pub mod sum;
mod text;
pub mod time;

use std::cell::OnceCell;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, new_null_array};
use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::common::{Result as DataFusionResult, ScalarValue, internal_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TypeSignature,
    Volatility,
};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use self::signature::Type;
pub use self::text::format::{KEYWORDS, quote_identifier};
pub use self::text::padded;
use crate::error::{from_datafusion, to_datafusion};
use crate::types::TimeZone;

/// A scalar function made of two closures.
pub struct Function {
    name: &'static str,
    signature: Signature,
    nulls: Nulls,
    returns: Box<ResultTypeFn>,
    body: Box<KernelFn>,
}

/// The type of the result, or `None` if the function does not take such arguments.
type ResultTypeFn = dyn Fn(&[&DataType]) -> Option<DataType> + Send + Sync;
type KernelFn = dyn Fn(&Call) -> Result<ArrayRef> + Send + Sync;

/// When a result can be null.
#[derive(Clone, Copy)]
pub enum Nulls {
    IfAnyArgumentIs,
    IfFirstArgumentIs,
    IfAllArgumentsAre,
    Whenever,
}

impl Function {
    pub fn udf(
        name: &'static str,
        nulls: Nulls,
        returns: impl Fn(&[&DataType]) -> Option<DataType> + Send + Sync + 'static,
        body: impl Fn(&Call) -> Result<ArrayRef> + Send + Sync + 'static,
    ) -> Arc<ScalarUDF> {
        Self::of(Volatility::Immutable, name, nulls, Box::new(returns), Box::new(body))
    }

    /// One whose results may differ in another query, so that they must not be kept.
    pub fn stable(
        name: &'static str,
        nulls: Nulls,
        returns: impl Fn(&[&DataType]) -> Option<DataType> + Send + Sync + 'static,
        body: impl Fn(&Call) -> Result<ArrayRef> + Send + Sync + 'static,
    ) -> Arc<ScalarUDF> {
        Self::of(Volatility::Stable, name, nulls, Box::new(returns), Box::new(body))
    }

    /// One that has an effect, so that it must run when the query does, and not while it is planned.
    pub fn volatile(
        name: &'static str,
        nulls: Nulls,
        returns: impl Fn(&[&DataType]) -> Option<DataType> + Send + Sync + 'static,
        body: impl Fn(&Call) -> Result<ArrayRef> + Send + Sync + 'static,
    ) -> Arc<ScalarUDF> {
        Self::of(Volatility::Volatile, name, nulls, Box::new(returns), Box::new(body))
    }

    fn of(
        volatility: Volatility,
        name: &'static str,
        nulls: Nulls,
        returns: Box<ResultTypeFn>,
        body: Box<KernelFn>,
    ) -> Arc<ScalarUDF> {
        let signature = Signature::one_of(vec![TypeSignature::VariadicAny, TypeSignature::Nullary], volatility);
        Arc::new(Self { name, signature, nulls, returns, body }.into())
    }
}

/// The arguments for one batch.
pub struct Call {
    arguments: ScalarFunctionArgs,
    /// One, if all the arguments are constants.
    rows: usize,
    /// The arguments that have been asked for, each with a value for every row.
    arrays: Vec<OnceCell<ArrayRef>>,
}

impl Call {
    fn new(arguments: ScalarFunctionArgs, rows: usize) -> Self {
        Self { arrays: vec![OnceCell::new(); arguments.args.len()], arguments, rows }
    }

    fn without_last_argument(&self) -> Self {
        let mut arguments = self.arguments.clone();
        arguments.args.pop();
        arguments.arg_fields.pop();
        Self::new(arguments, self.rows)
    }

    /// Like [`Self::array`], for values that borrow from the array.
    pub(crate) fn borrowed_array(&self, index: usize) -> Result<&ArrayRef> {
        if let Some(array) = self.arrays[index].get() {
            return Ok(array);
        }
        let array = self.array(index)?;
        Ok(self.arrays[index].get_or_init(|| array))
    }

    /// An argument, with a value for each row.
    pub fn array(&self, index: usize) -> Result<ArrayRef> {
        self.arguments.args[index].to_array(self.rows).map_err(from_datafusion)
    }

    /// An argument, cast to this type.
    pub fn array_as(&self, index: usize, ty: &DataType) -> Result<ArrayRef> {
        crate::types::convert::cast(&self.array(index)?, ty, &self.zone()?)
    }

    /// The same call with the types of `parameters` given to its untyped nulls, or `None` if it has none. To learn what
    /// a join's condition makes of nulls, the optimiser runs it on columns that have no type at all.
    fn with_typed_nulls(&self, parameters: &[Type]) -> Result<Option<Self>> {
        if !self.arguments.args.iter().any(|argument| argument.data_type().is_null()) {
            return Ok(None);
        }
        let mut arguments = self.arguments.clone();
        let parameters = signature::spread(parameters, arguments.args.len()).unwrap_or_default();
        for (argument, parameter) in arguments.args.iter_mut().zip(parameters) {
            match parameter.concrete() {
                _ if !argument.data_type().is_null() => {}
                Some(ty) => *argument = new_null_array(&ty.arrow(), self.rows).into(),
                None if parameter == Type::Array => return Err(Error::unsupported("this null array has no type")),
                None => {}
            }
        }
        Ok(Some(Self { arguments, rows: self.rows, arrays: vec![OnceCell::new(); self.arrays.len()] }))
    }

    pub fn argument_count(&self) -> usize {
        self.arguments.args.len()
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn result_type(&self) -> &DataType {
        self.arguments.return_field.data_type()
    }

    fn zone(&self) -> Result<TimeZone> {
        TimeZone::of_session(&self.arguments.config_options)
    }
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> DataFusionResult<DataType> {
        internal_err!("return_field_from_args is used instead")
    }

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> DataFusionResult<FieldRef> {
        // DataFusion can take exponential time to find the type of a nested expression, and asks here all along.
        silt_host::memory::stop_point();
        let fields = arguments.arg_fields;
        let types: Vec<_> = fields.iter().map(|field| field.data_type()).collect();
        let Some(ty) = (self.returns)(&types) else {
            let types: Vec<_> = types.iter().map(|ty| crate::types::PgType::of(ty).to_string()).collect();
            let message = format!("function {}({}) does not exist", self.name, types.join(", "));
            return Err(to_datafusion(Error::invalid(SqlState::UNDEFINED_FUNCTION, message)));
        };
        let nullable = match self.nulls {
            Nulls::IfAnyArgumentIs => fields.iter().any(|field| field.is_nullable()),
            Nulls::IfFirstArgumentIs => fields.first().is_none_or(|field| field.is_nullable()),
            Nulls::IfAllArgumentsAre => fields.iter().all(|field| field.is_nullable()),
            Nulls::Whenever => true,
        };
        Ok(Arc::new(Field::new(self.name, ty, nullable)))
    }

    fn invoke_with_args(&self, arguments: ScalarFunctionArgs) -> DataFusionResult<ColumnarValue> {
        // One batch may go through thousands of calls, each of which takes a while if its values are huge.
        crate::cancel::check().map_err(to_datafusion)?;
        let differs_by_row = arguments.args.is_empty() && self.signature.volatility == Volatility::Volatile;
        let is_constant =
            !differs_by_row && arguments.args.iter().all(|argument| matches!(argument, ColumnarValue::Scalar(_)));
        let rows = if is_constant { 1 } else { arguments.number_rows };
        let result = (self.body)(&Call::new(arguments, rows));
        crate::scratch::note_results(rows, result.as_ref().ok());
        let result = result.map_err(to_datafusion)?;
        Ok(if is_constant { ScalarValue::try_from_array(&result, 0)?.into() } else { result.into() })
    }
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl fmt::Debug for Function {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name)
    }
}

fn literal_text(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Cast(cast) if cast.field.data_type().is_string() => literal_text(&cast.expr),
        _ => expr.as_literal()?.try_as_str()?,
    }
}

/// A function that the planner calls directly, built once.
pub type LazyUdf = std::sync::LazyLock<Arc<ScalarUDF>>;

/// The error for a call of `pg_cancel_backend` or `pg_terminate_backend` that its session cannot make.
pub fn misplaced_signal() -> Error {
    Error::unsupported("pg_cancel_backend and pg_terminate_backend must be whole items of a client's outermost SELECT")
        .with_hint("Write SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE …")
}
