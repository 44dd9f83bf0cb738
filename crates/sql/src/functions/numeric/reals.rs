//! Binary floats of any precision, in which a result that no decimal holds exactly is computed before it is rounded.

use dashu_float::FBig;
use dashu_float::round::mode::HalfAway;
use dashu_int::IBig;
use silt_core::error::SqlState;
use silt_core::numeric::Rounding;
use silt_core::{Error, Numeric, Result};

pub(super) type Real = FBig<HalfAway>;

/// A result is first rounded to this many more places, so that one which lies exactly halfway is seen to.
const GUARD_PLACES: i32 = 20;
/// These absorb the errors of the steps. An exponent, which has up to ten digits, multiplies them.
const SPARE_DIGITS: i32 = 14;
/// No series is summed to more digits, since that cannot be cancelled. Any `exp` needs fewer.
const MAX_SERIES_DIGITS: i32 = 4_000;

/// How exactly to compute.
#[derive(Clone, Copy)]
pub(super) struct Precision {
    digits: i32,
}

impl Precision {
    /// Enough for a result that has about `magnitude` digits before its point, and is rounded to `places`.
    pub fn for_result(magnitude: i32, places: i32) -> Self {
        Self { digits: (magnitude + places).max(0) + GUARD_PLACES + SPARE_DIGITS }
    }

    /// The number must be finite.
    pub fn real(self, number: &Numeric) -> Real {
        let (coefficient, scale) = number.big().expect("the number is finite");
        let bits = (f64::from(self.digits) * std::f64::consts::LOG2_10) as usize;
        let rounded = |integer: IBig| Real::from(integer).with_precision(bits).value();
        rounded(coefficient) / rounded(ten_to(scale))
    }

    /// The logarithm of a positive number, with all these digits however small it is.
    pub fn ln(self, number: &Numeric) -> Result<Real> {
        if self.digits > MAX_SERIES_DIGITS {
            let message = format!("a logarithm cannot be computed to more than {MAX_SERIES_DIGITS} digits");
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
        }
        let above_one = number.sub(&Numeric::new(1, 0))?;
        Ok(match above_one.magnitude() {
            None => self.real(&above_one),
            Some(..0) => self.real(&above_one).ln_1p(),
            Some(_) => self.real(number).ln(),
        })
    }
}

pub(super) fn rounded(real: &Real, places: i32) -> Result<Numeric> {
    let guarded = places + GUARD_PLACES;
    let coefficient = (real * Real::from(ten_to(guarded as u16))).to_int().value();
    Numeric::from_big(coefficient, guarded.into())?.round(places, Rounding::Nearest)
}

pub(super) fn ten_to(exponent: u16) -> IBig {
    IBig::from(10).pow(exponent.into())
}
