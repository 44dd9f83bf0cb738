//! Functions of integers.

use silt_core::Result;

use super::out_of_range;

pub(crate) fn gcd<T: Into<i128> + TryFrom<u128>>(a: T, b: T) -> Result<T> {
    narrow(euclid(a.into().unsigned_abs(), b.into().unsigned_abs()))
}

pub(crate) fn lcm<T: Into<i128> + TryFrom<u128>>(a: T, b: T) -> Result<T> {
    let (a, b) = (a.into().unsigned_abs(), b.into().unsigned_abs());
    narrow((a / euclid(a, b).max(1)).saturating_mul(b))
}

fn euclid(mut a: u128, mut b: u128) -> u128 {
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

fn narrow<T: TryFrom<u128>>(value: u128) -> Result<T> {
    T::try_from(value).map_err(|_| out_of_range("integer"))
}

/// An OID is an unsigned number of 32 bits.
pub fn oid(value: i64) -> Result<i64> {
    u32::try_from(value).map(i64::from).map_err(|_| out_of_range("OID"))
}

/// In a text, it may also be written as the signed number of the same bits.
pub fn written_oid(value: i64) -> Result<i64> {
    i32::try_from(value).map_or_else(|_| oid(value), |signed| Ok(i64::from(signed as u32)))
}
