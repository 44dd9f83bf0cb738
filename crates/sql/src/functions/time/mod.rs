//! The functions and operators of dates, times and intervals.
//!
//! All of them are Silt's own. DataFusion's count in nanoseconds, which end in the year 2262, have a year 0, and take
//! the time zone from a value's type where PostgreSQL takes it from the session. Each function here is a set of
//! [kernels](super::rowwise::typed) over the plain Rust types of [`values`], and `lists/times.rs` gives it its name in SQL.

pub mod bounds;
pub(crate) mod clock;
pub(crate) mod constructors;
pub mod fields;
pub mod operators;
pub mod series;
pub mod templates;
pub(crate) mod truncation;
mod values;
pub mod years;
