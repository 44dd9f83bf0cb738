//! PostgreSQL's mathematical functions. Each is a plain function of one row's values, which `lists/numbers.rs` names.
//!
//! DataFusion's own compute in floats whatever their arguments are, and answer `NaN` or `Infinity` where PostgreSQL
//! raises an error.

pub(super) mod floats;
pub(super) mod integers;
pub(super) mod template;

use silt_core::error::SqlState;
use silt_core::{Error, Result};

pub(super) fn check_logarithm(value: f64) -> Result<()> {
    let what = if value == 0.0 { "zero" } else { "a negative number" };
    if value <= 0.0 {
        return Err(Error::invalid(SqlState::INVALID_LOGARITHM, format!("cannot take logarithm of {what}")));
    }
    Ok(())
}

pub(super) fn check_square_root(value: f64) -> Result<()> {
    if value < 0.0 {
        return Err(Error::invalid(SqlState::INVALID_POWER, "cannot take square root of a negative number"));
    }
    Ok(())
}

pub(super) fn check_power(base: f64, exponent: f64, is_whole_exponent: bool) -> Result<()> {
    let problem = if base == 0.0 && exponent < 0.0 {
        "zero raised to a negative power is undefined"
    } else if base < 0.0 && !is_whole_exponent {
        "a negative number raised to a non-integer power yields a complex result"
    } else {
        return Ok(());
    };
    Err(Error::invalid(SqlState::INVALID_POWER, problem))
}

/// `width_bucket`: which of `count` equal buckets from `first` to `last` holds a value, counting from 1. Those outside
/// are in bucket 0 or `count + 1`. For one inside, `whole_buckets` says how many lie before it.
pub(super) fn bucket<T: PartialOrd>(
    value: T,
    first: T,
    last: T,
    count: i32,
    whole_buckets: impl Fn() -> Result<i32>,
) -> Result<i32> {
    if count <= 0 || first == last {
        let message = "the count must be greater than zero, and the bounds must differ";
        return Err(Error::invalid(SqlState::INVALID_BUCKET, message));
    }
    let (is_before, is_past) =
        if first < last { (value < first, value >= last) } else { (value > first, value <= last) };
    if is_before {
        return Ok(0);
    }
    let before = if is_past { count } else { whole_buckets()?.min(count - 1) };
    before.checked_add(1).ok_or_else(|| out_of_range("integer"))
}

pub(super) fn out_of_range(what: &str) -> Error {
    Error::invalid(SqlState::OUT_OF_RANGE, format!("{what} out of range"))
}
