//! The overloads of a function, each written as a closure over one row.
//!
//! ```text
//! Kernels::default()
//!     .of2(|_, Date(days), more: i32| Date::new(days + i64::from(more)))
//!     .of2(|zone, instant: Instant, interval: Interval| instant.plus(interval, zone))
//! ```
//!
//! The closure's types are the overload's signature, and its first parameter is the session's time zone. Unlike in
//! [`Call::map1`] and its like, a constant argument is read once for the batch, which matters when it is a unit, a
//! zone or a template that must be parsed. If any argument is null, so is the result.

use datafusion::arrow::array::{ArrayRef, new_null_array};
use datafusion::arrow::buffer::NullBuffer;
use datafusion::logical_expr::ColumnarValue;
use silt_core::Result;

use super::any_null;
use crate::error::from_datafusion;
use crate::functions::overloads::Returns;
use crate::functions::signature::Type;
use crate::functions::{Call, KernelFn};
use crate::types::TimeZone;

/// The default value fills the rows that are null, and is never computed with.
pub trait SqlTyped: Default + 'static {
    const TYPE: Type;
}

pub trait TypedInput: SqlTyped + Clone {
    /// The rows in `nulls` will not be computed, so nothing in them is an error.
    fn read(array: &ArrayRef, nulls: Option<&NullBuffer>) -> Result<Vec<Self>>;
}

pub trait TypedOutput: SqlTyped {
    fn returns() -> Returns {
        Self::TYPE.into()
    }

    fn write(values: Vec<Self>, nulls: Option<NullBuffer>) -> Result<ArrayRef>;
}

#[derive(Default)]
pub struct Kernels(pub Vec<TypedKernel>);

pub struct TypedKernel {
    pub parameters: Vec<Type>,
    pub returns: Returns,
    pub body: Box<KernelFn>,
}

macro_rules! with_arity {
    ($method:ident: $($index:tt $ty:ident)+) => {
        pub fn $method<$($ty: TypedInput,)+ R: TypedOutput>(
            mut self,
            row: impl Fn(&TimeZone, $($ty),+) -> Result<R> + Send + Sync + 'static,
        ) -> Self {
            let body = move |call: &Call| {
                let nulls = null_rows(call);
                if nulls.as_ref().is_some_and(|nulls| nulls.null_count() == call.rows) {
                    return Ok(new_null_array(call.result_type(), call.rows));
                }
                let zone = call.zone()?;
                let columns = ($(ArgumentColumn::<$ty>::read(&call.arguments.args[$index], nulls.as_ref())?,)+);
                map_rows(call.rows, nulls, |at| row(&zone, $(columns.$index.get(at)),+))
            };
            self.0.push(TypedKernel { parameters: vec![$($ty::TYPE),+], returns: R::returns(), body: Box::new(body) });
            self
        }
    };
}

impl Kernels {
    with_arity!(of1: 0 A);
    with_arity!(of2: 0 A 1 B);
    with_arity!(of3: 0 A 1 B 2 C);
    with_arity!(of6: 0 A 1 B 2 C 3 D 4 E 5 F);
    with_arity!(of7: 0 A 1 B 2 C 3 D 4 E 5 F 6 G);
}

/// The rows in which some argument is null. Constants are not expanded to arrays for this.
fn null_rows(call: &Call) -> Option<NullBuffer> {
    let mut arrays = Vec::new();
    for argument in &call.arguments.args {
        match argument {
            ColumnarValue::Scalar(value) if value.is_null() => return Some(NullBuffer::new_null(call.rows)),
            ColumnarValue::Scalar(_) => {}
            ColumnarValue::Array(array) => arrays.push(array),
        }
    }
    any_null(&arrays)
}

#[inline]
fn map_rows<R: TypedOutput>(
    rows: usize,
    nulls: Option<NullBuffer>,
    row: impl Fn(usize) -> Result<R>,
) -> Result<ArrayRef> {
    let mut results = Vec::with_capacity(rows);
    for at in 0..rows {
        let is_null = nulls.as_ref().is_some_and(|nulls| nulls.is_null(at));
        results.push(if is_null { R::default() } else { row(at)? });
    }
    R::write(results, nulls)
}

struct ArgumentColumn<T> {
    values: Vec<T>,
    /// Zero for a constant, which has one value for all rows.
    row_mask: usize,
}

impl<T: TypedInput> ArgumentColumn<T> {
    fn read(argument: &ColumnarValue, nulls: Option<&NullBuffer>) -> Result<Self> {
        Ok(match argument {
            ColumnarValue::Array(array) => Self { values: T::read(array, nulls)?, row_mask: usize::MAX },
            ColumnarValue::Scalar(value) => {
                Self { values: T::read(&value.to_array().map_err(from_datafusion)?, None)?, row_mask: 0 }
            }
        })
    }

    #[inline]
    fn get(&self, row: usize) -> T {
        self.values[row & self.row_mask].clone()
    }
}
