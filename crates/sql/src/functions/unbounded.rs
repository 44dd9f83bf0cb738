//! PostgreSQL's arithmetic on `NUMERIC`, in which each value has a scale of its own.
//!
//! No type of Arrow's holds such values, so between two steps each is a text, such as `33333333333333333333e-20`. The last step
//! makes a key, which is a text that compares as its number does:
//!
//! ```text
//! wei / 1e18 <= 1      unbounded('key', unbounded('/', wei, 1e18)) <= unbounded('key', 1)
//! ```

use std::sync::Arc;

use dashu_int::IBig;
use dashu_int::ops::{Abs, BitTest};
use datafusion::arrow::array::{ArrayRef, AsArray, Decimal128Array, StringViewArray};
use datafusion::arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::arithmetic::{QUOTIENT_SCALE, division_by_zero, exact_scale, overflow};
use super::{Call, Function, LazyUdf, Nulls};
use crate::cancel;
use crate::types::input::{self, Spelling};

/// A constant with so many digits is taken for a quotient that a client has read, even if it has lost some zeros at its end.
pub const MIN_SHOWN_DIGITS: u32 = 12;
/// A shorter text is read too quickly to be worth asking whether its query has been cancelled.
const LONG_TEXT_BYTES: usize = 100;
/// This bounds the work of a step. It counts the digits on either side of the point, and any float has fewer.
const MAX_DIGITS: i64 = 2_000;
/// PostgreSQL gives a quotient no more places.
const MAX_QUOTIENT_SCALE: i64 = 1_000;
/// A key has its number's magnitude plus this, which makes four digits of it.
const MAGNITUDE_BIAS: i64 = 5_000;

/// `unbounded(step, operands…)`. An operand is an integer, a decimal, a float, or the result of another step.
pub static UNBOUNDED: LazyUdf = LazyUdf::new(|| {
    Function::udf(
        "unbounded",
        Nulls::IfAnyArgumentIs,
        |_| Some(DataType::Utf8View),
        |call| {
            cancel::check()?;
            let step = call.arguments.args[0].to_array(1).map_err(crate::error::from_datafusion)?;
            let step = step.as_string_opt::<i32>().map_or("", |step| step.value(0));
            // A client's text must not be taken for a key.
            let left = numbers(call, 1, step != "cast")?.into_iter();
            let results: Result<StringViewArray> = match call.argument_count() {
                2 => left.map(|value| value.map(|value| value.unary(step)).transpose()).collect(),
                _ => {
                    let pairs = left.zip(numbers(call, 2, true)?).map(|(left, right)| left.zip(right));
                    pairs.map(|pair| pair.map(|(left, right)| left.binary(step, &right)).transpose()).collect()
                }
            };
            Ok(Arc::new(results?))
        },
    )
});

/// `bounded(step, 0::type)` gives the result of a step as a decimal of that type.
pub static BOUNDED: LazyUdf = LazyUdf::new(|| {
    Function::udf("bounded", Nulls::IfFirstArgumentIs, |types| types.get(1).copied().cloned(), to_decimals)
});

fn to_decimals(call: &Call) -> Result<ArrayRef> {
    let DataType::Decimal128(precision, scale) = *call.result_type() else { return Err(overflow()) };
    let texts = call.array_as(0, &DataType::Utf8View)?;
    let read = |text: &str| input::rounded_decimal(text.as_bytes(), precision, scale as u8);
    let decimals: Result<Decimal128Array> = texts.as_string_view().iter().map(|it| it.map(read).transpose()).collect();
    Ok(Arc::new(decimals?.with_data_type(call.result_type().clone())))
}

fn numbers(call: &Call, index: usize, admits_keys: bool) -> Result<Vec<Option<Number>>> {
    let ty = call.arguments.arg_fields[index].data_type();
    if let Some(scale) = exact_scale(ty) {
        // A plain `NUMERIC` does not record the places that a value was written with.
        let number = |mut unscaled: i128| {
            let mut places = i64::from(scale);
            while scale == QUOTIENT_SCALE && places > 0 && unscaled % 10 == 0 {
                (unscaled, places) = (unscaled / 10, places - 1);
            }
            Number { unscaled: unscaled.into(), scale: places }
        };
        let decimals = call.array_as(index, &DataType::Decimal128(38, scale))?;
        return Ok(decimals.as_primitive::<Decimal128Type>().iter().map(|it| it.map(number)).collect());
    }
    if ty.is_floating() {
        let places = if *ty == DataType::Float64 { f64::DIGITS } else { f32::DIGITS } as usize - 1;
        let number = |float: f64| match format!("{float:.places$e}").split_once('e') {
            Some((digits, exponent)) => Number::read(&format!("{}e{exponent}", digits.trim_end_matches('0'))),
            None => Err(overflow()),
        };
        let floats = call.array_as(index, &DataType::Float64)?;
        return floats.as_primitive::<Float64Type>().iter().map(|it| it.map(number).transpose()).collect();
    }
    let number = |text: &str| {
        if text.len() >= LONG_TEXT_BYTES {
            cancel::check()?;
        }
        Number::of_key(text).filter(|_| admits_keys).map_or_else(|| Number::read(text), Ok)
    };
    call.array_as(index, &DataType::Utf8View)?.as_string_view().iter().map(|it| it.map(number).transpose()).collect()
}

/// `unscaled / 10^scale`. The scale is never negative.
struct Number {
    unscaled: IBig,
    scale: i64,
}

impl Number {
    fn new(unscaled: IBig, scale: i64) -> Self {
        if scale < 0 { Self { unscaled: unscaled * ten_to(-scale), scale: 0 } } else { Self { unscaled, scale } }
    }

    fn read(text: &str) -> Result<Self> {
        let spelling = Spelling::of_number(text.as_bytes())?;
        let digits = spelling.whole.iter().chain(spelling.fraction);
        let count = (spelling.whole.len() + spelling.fraction.len()) as i64;
        if spelling.scale().abs().max(count - spelling.scale()) > MAX_DIGITS {
            return Err(too_long());
        }
        let magnitude = digits.fold(IBig::ZERO, |value, digit| value * 10_u8 + (digit - b'0'));
        Ok(Self::new(if spelling.negative { -magnitude } else { magnitude }, spelling.scale()))
    }

    fn text(&self) -> Result<String> {
        // A digit takes less than four bits.
        if self.scale > MAX_DIGITS || self.unscaled.bit_len() as i64 > 4 * (MAX_DIGITS + self.scale) {
            return Err(too_long());
        }
        Ok(format!("{}e-{}", self.unscaled, self.scale))
    }

    /// With so many places, rounded half away from zero.
    fn at(&self, scale: i64) -> Self {
        if scale >= self.scale {
            return Self::new(&self.unscaled * ten_to(scale - self.scale), scale);
        }
        let halves = &self.unscaled * 2_u8 / ten_to(self.scale - scale);
        Self::new((halves.signum() + halves) / 2_u8, scale)
    }

    /// Its digits from the first that is not zero, and how many of them stand before the point.
    fn digits(&self) -> (String, i64) {
        let digits = (&self.unscaled).abs().to_string();
        let magnitude = digits.len() as i64 - self.scale;
        (digits, magnitude)
    }

    /// A letter for the sign, the magnitude, and the digits. A negative number has their complements, and then what sorts after any digit.
    fn key(&self) -> String {
        let (digits, magnitude) = self.digits();
        let key = format!("{}{}", magnitude + MAGNITUDE_BIAS, digits.trim_end_matches('0'));
        match self.unscaled.cmp(&IBig::ZERO) {
            std::cmp::Ordering::Less => format!("n{}~", complement(&key)),
            std::cmp::Ordering::Equal => "o".to_owned(),
            std::cmp::Ordering::Greater => format!("p{key}"),
        }
    }

    fn of_key(key: &str) -> Option<Self> {
        let (sign, key) = match key.split_at_checked(1)? {
            ("n", rest) => (-1, complement(rest.strip_suffix('~')?)),
            ("o", "") => return Some(Self::new(IBig::ZERO, 0)),
            ("p", rest) => (1, rest.to_owned()),
            _ => return None,
        };
        let (magnitude, digits) = key.split_at_checked(4)?;
        let magnitude = magnitude.parse::<i64>().ok()? - MAGNITUDE_BIAS;
        Some(Self::new(digits.parse::<IBig>().ok()? * sign, digits.len() as i64 - magnitude))
    }

    fn unary(self, step: &str) -> Result<String> {
        let whole = |outwards: i8| {
            let unit = ten_to(self.scale);
            let goes_outwards = (&self.unscaled % &unit).signum() == IBig::from(outwards);
            Self::new(&self.unscaled / unit + if goes_outwards { outwards } else { 0 }, 0)
        };
        match step {
            "key" => Ok(self.key()),
            "cast" | "text" => self.text(),
            "-" => Self::new(-self.unscaled, self.scale).text(),
            "abs" => Self::new(self.unscaled.abs(), self.scale).text(),
            "sign" => Self::new(self.unscaled.signum(), 0).text(),
            "trunc" => whole(0).text(),
            "floor" => whole(-1).text(),
            "ceil" | "ceiling" => whole(1).text(),
            _ => Err(unknown(step)),
        }
    }

    fn binary(&self, step: &str, other: &Self) -> Result<String> {
        let scale = self.scale.max(other.scale);
        let widened = |number: &Self| &number.unscaled * ten_to(scale - number.scale);
        let count = || i16::try_from(&other.unscaled).map(i64::from).map_err(|_| unknown(step));
        match step {
            "round" => self.at(count()?),
            // The number may have only so many digits before its point.
            "limit" if self.digits().1 > count()? && !self.unscaled.is_zero() => {
                return Err(Error::invalid(SqlState::OUT_OF_RANGE, "numeric field overflow"));
            }
            "limit" => return self.text(),
            "+" => Self::new(widened(self) + widened(other), scale),
            "-" => Self::new(widened(self) - widened(other), scale),
            "*" => Self::new(&self.unscaled * &other.unscaled, self.scale + other.scale),
            "/" | "%" if other.unscaled.is_zero() => return Err(division_by_zero()),
            "%" => Self::new(widened(self) % widened(other), scale),
            "/" => {
                let places = self.places_of_quotient(other).max(scale).min(MAX_QUOTIENT_SCALE);
                let halves = widened(self) * ten_to(places) * 2_u8 / widened(other);
                Self::new((halves.signum() + halves) / 2_u8, places)
            }
            _ => return Err(unknown(step)),
        }
        .text()
    }

    /// PostgreSQL counts in groups of four digits, and guesses from the first of each operand where the quotient will start.
    fn places_of_quotient(&self, divisor: &Self) -> i64 {
        let first_group = |number: &Self| {
            let (digits, magnitude) = number.digits();
            let group = digits.bytes().chain(std::iter::repeat(b'0')).take((magnitude - 1).rem_euclid(4) as usize + 1);
            let group = group.fold(0, |value, digit| value * 10 + u16::from(digit - b'0'));
            (if group == 0 { 0 } else { (magnitude - 1).div_euclid(4) }, group)
        };
        let ((weight, group), (divisor_weight, divisor_group)) = (first_group(self), first_group(divisor));
        i64::from(QUOTIENT_SCALE) - 4 * (weight - divisor_weight - i64::from(group <= divisor_group))
    }
}

fn ten_to(exponent: i64) -> IBig {
    IBig::from(10).pow(exponent as usize)
}

fn complement(digits: &str) -> String {
    digits.bytes().map(|digit| char::from((b'0' + b'9').wrapping_sub(digit))).collect()
}

fn too_long() -> Error {
    Error::invalid(SqlState::OUT_OF_RANGE, format!("numeric value out of range: it needs over {MAX_DIGITS} digits"))
}

fn unknown(step: &str) -> Error {
    Error::internal(format!("\"{step}\" is no step of arithmetic"))
}
