//! Booleans, integers, decimals and floats.

use std::sync::Arc;

use super::List;
use crate::functions::arithmetic;
use crate::functions::corrected::XOR;
use crate::functions::signature::Type::{self, *};

pub(super) fn list(list: &mut List) {
    list.type_names(&["bool", "boolean", "smallint", "int2", "int", "integer", "int4", "bigint", "int8"]);
    list.type_names(&["numeric", "decimal", "real", "float4", "float", "float8", "double precision"]);
    list.casts(Type::NUMBERS, Type::NUMBERS);
    list.casts(Type::NUMBERS, &[Text]);
    list.casts(&[Text], Type::NUMBERS);
    list.casts(&[Bool], &[Int4, Text]);
    list.casts(&[Int4, Text], &[Bool]);

    list.operator("= <> < <= > >=").native(Type::NUMBERS, Type::NUMBERS).native(&[Bool], &[Bool]);
    list.operator("+ - * / % ^").native(Type::NUMBERS, Type::NUMBERS);
    list.operator("-").native_prefix(Type::NUMBERS);
    list.operator("& | # << >>").native(Type::INTEGERS, Type::INTEGERS);

    list.postgres("abs ceil floor round trunc gcd lcm factorial power pow sqrt cbrt exp ln log log10 pi random");
    list.postgres("sin cos tan cot asin acos atan atan2 sinh cosh tanh asinh acosh atanh degrees radians to_hex");
    list.postgres("mod sign").planned();
    list.extension("log2", "The logarithm to base 2.");
    list.extension("isnan", "Whether a float is `NaN`.");
    list.internal("signum nanvl");
    list.internal("checked_add checked_sub checked_mul numeric_div numeric_mul float_div one_nan round_to_even")
        .scalars(arithmetic::all());
    list.internal("integer_xor").scalars([Arc::clone(&XOR)]);
    list.refused("iszero rand");
}
