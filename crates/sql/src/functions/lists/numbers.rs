//! Booleans, integers, decimals and floats.

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::functions::math;
use silt_core::numeric::Rounding;

use super::List;
use crate::functions::numbers::{floats, integers};
use crate::functions::numeric::exact::{self, LIKE_ARGUMENT, ROUNDED};
use crate::functions::numeric::powers;
use crate::functions::signature::Type::{self, *};
use crate::functions::{arithmetic, numeric};

pub(super) fn list(list: &mut List) {
    list.type_names(&["bool", "boolean", "smallint", "int2", "int", "integer", "int4", "bigint", "int8"]);
    list.type_names(&["numeric", "decimal", "real", "float4", "float", "float8", "double precision"]);
    list.casts(Type::NUMBERS, Type::NUMBERS);
    list.casts(Type::NUMBERS, &[Text]);
    list.casts(&[Text], Type::NUMBERS);
    list.casts(&[Bool], &[Int4, Text]);
    list.casts(&[Int4, Text], &[Bool]);
    for (name, to) in [("int2", Int2), ("int4", Int4), ("int8", Int8), ("float4", Float4), ("float8", Float8)] {
        list.postgres(name).inline(&[Any], to, |mut arguments| arguments.remove(0));
    }

    arithmetic(list);
    bits(list);
    rounding(list);
    powers(list);
    trigonometry(list);

    list.postgres("pi random");
    list.postgres("width_bucket")
        .kernel(&[Float8, Float8, Float8, Int4], Int4, |call| call.map4(floats::width_bucket))
        .kernel(&[Numeric, Numeric, Numeric, Int4], Int4, |call| call.map_numbers(exact::width_bucket));
    list.postgres("float4send").kernel(&[Float4], Bytea, |call| call.map1(|x: f32| Ok(x.to_be_bytes().to_vec())));
    list.postgres("float8send").kernel(&[Float8], Bytea, |call| call.map1(|x: f64| Ok(x.to_be_bytes().to_vec())));
    list.extension("isnan", "Whether a number is `NaN`.")
        .kernel(&[Float8], Bool, |call| call.map1(|x: f64| Ok(x.is_nan())))
        .kernel(&[Numeric], Bool, |call| call.map_numbers(|[x]| Ok(x.is_nan())));
    list.internal("as_oid")
        .kernel(&[Int4], Int8, |call| call.map1(|x: i32| Ok(i64::from(x as u32))))
        .kernel(&[Int8], Int8, |call| call.map1(integers::oid))
        .kernel(&[Text], Int8, |call| {
            let numbers = call.array_as(0, &DataType::Int64)?;
            let numbers = numbers.as_primitive::<Int64Type>();
            call.map_rows(&[call.borrowed_array(0)?], |row| integers::written_oid(numbers.value(row)))
        });
    list.refused("iszero rand signum nanvl");
}

fn arithmetic(list: &mut List) {
    const EXACT: &[Type] = &[Int2, Int4, Int8, Numeric];
    list.operator("= <> < <= > >=").native(Type::NUMBERS, Type::NUMBERS).native(&[Bool], &[Bool]);
    list.operator("+ - * /").native(Type::NUMBERS, Type::NUMBERS);
    list.operator("%").native(EXACT, EXACT);
    list.operator("-").native_prefix(Type::NUMBERS);
    list.internal(
        "checked_add checked_sub finite_sub checked_mul numeric_rem float_nullif one_nan
         checked_float_add checked_float_sub checked_float_mul checked_float_div checked_float_rem",
    )
    .scalars(arithmetic::all());
    list.internal(
        "numeric_add numeric_sub numeric_mul numeric_div numeric_mod numeric_neg numeric_key numeric_fit
         quotient_order",
    )
    .scalars(numeric::all());

    let abs = list.postgres("abs").kernel(&[Numeric], LIKE_ARGUMENT, |call| {
        call.map_small_numbers(|[(x, scale)]| Some((x.checked_abs()?, scale)), |[x]| Ok(x.abs()))
    });
    for ty in [Int2, Int4, Int8, Float4, Float8] {
        abs.delegate(&[ty], ty, math::abs());
    }
    list.operator_for("@", "abs");
    list.postgres("mod").planned();
    list.postgres("div").kernel(&[Numeric, Numeric], Numeric, |call| call.map_numbers(|[a, b]| a.div_trunc(&b)));
    list.postgres("sign").kernel(&[Float8], Float8, |call| call.map1(floats::sign)).kernel(
        &[Numeric],
        ROUNDED,
        |call| call.map_numbers(exact::sign),
    );
    list.postgres("gcd")
        .kernel(&[Int4, Int4], Int4, |call| call.map2(integers::gcd::<i32>))
        .kernel(&[Int8, Int8], Int8, |call| call.map2(integers::gcd::<i64>))
        .kernel(&[Numeric, Numeric], Numeric, |call| call.map_numbers(exact::gcd));
    list.postgres("lcm")
        .kernel(&[Int4, Int4], Int4, |call| call.map2(integers::lcm::<i32>))
        .kernel(&[Int8, Int8], Int8, |call| call.map2(integers::lcm::<i64>))
        .kernel(&[Numeric, Numeric], Numeric, |call| call.map_numbers(exact::lcm));
    list.postgres("factorial").kernel(&[Int8], Numeric, |call| call.map1(exact::factorial));
}

fn bits(list: &mut List) {
    // A shift is by the count modulo the width. PostgreSQL shifts a `SMALLINT` as an `INT`, and keeps the low half.
    macro_rules! operators {
        ($ty:ident: $native:ty, shifted as $wide:ty) => {
            list.operator("&").kernel(&[$ty, $ty], $ty, |call| call.map2(|a: $native, b: $native| Ok(a & b)));
            list.operator("|").kernel(&[$ty, $ty], $ty, |call| call.map2(|a: $native, b: $native| Ok(a | b)));
            list.operator("#").kernel(&[$ty, $ty], $ty, |call| call.map2(|a: $native, b: $native| Ok(a ^ b)));
            list.operator("~").kernel(&[$ty], $ty, |call| call.map1(|a: $native| Ok(!a)));
            list.operator("<<").kernel(&[$ty, Int4], $ty, |call| {
                call.map2(|a: $native, by: i32| Ok(<$wide>::from(a).wrapping_shl(by as u32) as $native))
            });
            list.operator(">>").kernel(&[$ty, Int4], $ty, |call| {
                call.map2(|a: $native, by: i32| Ok(<$wide>::from(a).wrapping_shr(by as u32) as $native))
            });
        };
    }
    operators!(Int2: i16, shifted as i32);
    operators!(Int4: i32, shifted as i32);
    operators!(Int8: i64, shifted as i64);
    list.postgres("to_hex").kernel(&[Int4], Text, |call| call.map1(|x: i32| Ok(format!("{x:x}")))).kernel(
        &[Int8],
        Text,
        |call| call.map1(|x: i64| Ok(format!("{x:x}"))),
    );
}

fn rounding(list: &mut List) {
    let mut add = |names, rounding, of_float: fn(f64) -> f64| {
        let entry = list.postgres(names).kernel(&[Float8], Float8, move |call| call.map1(|x| Ok(of_float(x)))).kernel(
            &[Numeric],
            ROUNDED,
            move |call| exact::round(call, rounding),
        );
        if matches!(rounding, Rounding::Nearest | Rounding::Truncate) {
            entry.kernel(&[Numeric, Int4], ROUNDED, move |call| exact::round(call, rounding));
        }
    };
    add("round", Rounding::Nearest, f64::round_ties_even);
    add("trunc", Rounding::Truncate, f64::trunc);
    add("floor", Rounding::Floor, f64::floor);
    add("ceil ceiling", Rounding::Ceiling, f64::ceil);
    list.postgres("scale").kernel(&[Numeric], Int4, |call| call.map_numbers(|[x]| Ok(exact::scale(&x))));
    list.postgres("min_scale")
        .kernel(&[Numeric], Int4, |call| call.map_numbers(|[x]| Ok(exact::scale(&x.trim_scale()))));
    list.postgres("trim_scale").kernel(&[Numeric], Numeric, |call| call.map_numbers(|[x]| Ok(x.trim_scale())));
}

fn powers(list: &mut List) {
    list.postgres("power pow").kernel(&[Float8, Float8], Float8, |call| call.map2(floats::power)).kernel(
        &[Numeric, Numeric],
        Numeric,
        |call| call.map_numbers(powers::power),
    );
    macro_rules! function {
        ($name:literal, $of_both:ident) => {
            list.postgres($name).kernel(&[Float8], Float8, |call| call.map1(floats::$of_both)).kernel(
                &[Numeric],
                Numeric,
                |call| call.map_numbers(powers::$of_both),
            )
        };
    }
    function!("sqrt", sqrt);
    function!("exp", exp);
    function!("ln", ln);
    function!("log10", log10);
    function!("log", log10).kernel(&[Numeric, Numeric], Numeric, |call| call.map_numbers(powers::log));
    list.postgres("cbrt").kernel(&[Float8], Float8, |call| call.map1(|x: f64| Ok(x.cbrt())));
    list.extension("log2", "The logarithm to base 2, as a float.").delegate(&[Float8], Float8, math::log2());

    list.operator_for("^", "power");
    list.operator_for("||/", "cbrt");
    list.operator("|/").kernel(&[Float8], Float8, |call| call.map1(floats::sqrt));
}

fn trigonometry(list: &mut List) {
    let mut add = |name, function: fn(f64) -> f64| {
        list.postgres(name).kernel(&[Float8], Float8, move |call| call.map1(|x| floats::within_domain(function, x)));
    };
    add("sin", f64::sin);
    add("cos", f64::cos);
    add("tan", f64::tan);
    add("cot", |x| x.tan().recip());
    add("asin", f64::asin);
    add("acos", f64::acos);
    add("atan", f64::atan);
    add("sinh", f64::sinh);
    add("cosh", f64::cosh);
    add("tanh", f64::tanh);
    // The standard library's own formulas for these overflow early.
    add("asinh", libm::asinh);
    add("acosh", |x| if x < 1.0 { f64::NAN } else { libm::acosh(x) });
    add("atanh", libm::atanh);
    list.postgres("atan2")
        .kernel(&[Float8, Float8], Float8, |call| call.map2(|y: f64, x| Ok(floats::one_nan(y.atan2(x)))));
    list.postgres("degrees").kernel(&[Float8], Float8, |call| call.map1(floats::degrees));
    list.postgres("radians").kernel(&[Float8], Float8, |call| call.map1(floats::radians));
}
