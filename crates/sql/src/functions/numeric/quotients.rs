//! Compares a quotient with a number, without finding all of its digits.
//!
//! A quotient has at least 16 significant digits, and dividing floats gives nearly as many. So floats decide every row but those
//! in which the two nearly agree. Those are divided exactly, as are rows with a zero divisor or a number that is not small.

use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, Int8Array, new_null_array};
use datafusion::arrow::datatypes::DataType;
use itertools::izip;
use silt_core::Result;
use silt_core::numeric::{POWERS_OF_TEN, Small};

use super::{Numbers, of_exact};
use crate::cancel;
use crate::functions::rowwise::any_null;
use crate::functions::{Call, Function, LazyUdf, Nulls};

/// The floats' errors and the quotient's rounding together are far below this fraction of the quotient.
const MARGIN_RATIO: f64 = 1e-12;

/// `quotient_order(dividend, divisor, bound)` is the sign of `dividend / divisor - bound`.
pub static QUOTIENT_ORDER: LazyUdf = LazyUdf::new(|| {
    let returns = |types: &[&DataType]| of_exact::<3>(types).map(|_| DataType::Int8);
    Function::udf("quotient_order", Nulls::IfAnyArgumentIs, returns, quotient_order)
});

fn quotient_order(call: &Call) -> Result<ArrayRef> {
    let Some((operands, arrays)) = call.operands::<3>()? else { return Ok(new_null_array(&DataType::Int8, call.rows)) };
    let nulls = any_null(&arrays);
    let mut orders = by_floats(&operands, call.rows);
    for (row, order) in orders.iter_mut().enumerate() {
        if *order == 0 && nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            cancel::check()?;
            *order = operands[0].get(row)?.div(&operands[1].get(row)?)?.cmp(&operands[2].get(row)?) as i8;
        }
    }
    Ok(Arc::new(Int8Array::new(orders.into(), nulls)))
}

/// Zero for each row that they do not decide.
fn by_floats(operands: &[Numbers; 3], rows: usize) -> Vec<i8> {
    let [dividends, divisors, bounds] = operands.each_ref().map(|numbers| floats_of(numbers, rows));
    let order = |(dividend, divisor, bound): (f64, f64, f64)| {
        let quotient = dividend / divisor;
        // An infinite quotient has an infinite margin, and a NaN passes neither test.
        let (excess, margin) = (quotient - bound, quotient.abs() * MARGIN_RATIO);
        i8::from(excess > margin) - i8::from(excess < -margin)
    };
    izip!(dividends, divisors, bounds).map(order).collect()
}

/// A NaN stands for a number of more than 64 bits or 38 places.
fn floats_of(numbers: &Numbers, rows: usize) -> Vec<f64> {
    let unit = |scale: u16| POWERS_OF_TEN.get(usize::from(scale)).map_or(f64::NAN, |&power| (power as f64).recip());
    let narrow = |coefficient: i128| i64::try_from(coefficient).map_or(f64::NAN, |narrow| narrow as f64);
    let float =
        |number: Option<Small>| number.map_or(f64::NAN, |(coefficient, scale)| narrow(coefficient) * unit(scale));
    match numbers {
        Numbers::Integers(integers) => integers.iter().map(|&integer| integer as f64).collect(),
        Numbers::Decimals(decimals, scale) => {
            let unit = unit(*scale);
            decimals.iter().map(|&decimal| narrow(decimal) * unit).collect()
        }
        Numbers::Plain(_) => (0..rows).map(|row| float(numbers.small(row))).collect(),
        Numbers::Constant(number) => vec![float(number.small()); rows],
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use silt_core::Numeric;
    use silt_core::numeric::Rounding;

    use super::*;

    fn number() -> impl Strategy<Value = Small> {
        ((any::<i64>(), 0..64).prop_map(|(bits, shift)| i128::from(bits >> shift)), prop_oneof![0..5_u16, 0..45_u16])
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        /// Each bound is the quotient itself, cut short and moved by a unit in its last place.
        #[test]
        fn floats_decide_only_what_is_so(dividend in number(), divisor in number(), digits in 1..19, step in -1..2_i128) {
            let quotient = Numeric::from(dividend).div(&divisor.into());
            let near = quotient.clone().unwrap_or_default();
            let near = near.round(digits - near.magnitude().unwrap_or(0), Rounding::Nearest).unwrap();
            let bound = near.add(&Numeric::new(step, near.scale())).unwrap();
            let decimals = |(coefficient, scale): Small| Numbers::Decimals(vec![coefficient].into(), scale);
            let order = by_floats(&[decimals(dividend), decimals(divisor), Numbers::Constant(bound.clone())], 1)[0];
            prop_assert!(order == 0 || quotient.is_ok_and(|quotient| quotient.cmp(&bound) as i8 == order));
        }
    }
}
