use std::hash::BuildHasher;

use proptest::prelude::*;

use super::*;

fn number(text: &str) -> Numeric {
    Numeric::parse(text.as_bytes()).unwrap()
}

fn shown(result: Result<impl ToString>) -> String {
    result.map_or_else(|error| error.sql_state().as_str().to_owned(), |value| value.to_string())
}

/// Lengths and exponents lie on either side of each limit of the 128 bits and of the encoding.
fn numbers() -> impl Strategy<Value = Numeric> {
    let spelled = prop_oneof![
        4 => "-?[0-9]{1,4}(\\.[0-9]{0,3}0{0,2})?",
        4 => "-?[0-9]{0,25}[0-9]\\.[0-9]{0,25}",
        2 => "-?[019]{1,50}\\.0{0,30}(e-?[0-9]{1,2})?",
        1 => "-?[0-9]{1,99}e-?[0-9]{1,3}",
        1 => "NaN|-?Infinity|0|0\\.00|0e-300|-?170141183460469231731687303715884105(727|728|729)(e-[0-9])?",
    ];
    spelled.prop_map(|text| number(&text))
}

/// The same number, held so that every operation takes the path of big integers.
fn as_big(number: &Numeric) -> Numeric {
    match number.small() {
        Some((coefficient, scale)) if coefficient.unsigned_abs() >= 10_000 => {
            Numeric(Form::Big(Box::new(coefficient.into()), scale))
        }
        _ => number.clone(),
    }
}

#[test]
fn results_have_the_digits_that_postgresql_gives() {
    let cases = [
        "1.50 + 2.255 = 3.755",
        "1.50 - 1.5 = 0.00",
        "1.50 * -2.0 = -3.000",
        "1 / 3 = 0.33333333333333333333",
        "10 / 4 = 2.5000000000000000",
        "2 / -3 = -0.66666666666666666667",
        "15000 / 11000 = 1.36363636363636363636",
        "15 / 11 = 1.3636363636363636",
        "0 / 7 = 0.00000000000000000000",
        "1 / 1e18 = 0.000000000000000001000000000000000000",
        "1e30 / 7 = 142857142857142857142857142857",
        "1e38 * 1e3 = 100000000000000000000000000000000000000000",
        "-7.5 % 2 = -1.5",
        "1 / 0 = 22012",
        "1 % 0.0 = 22012",
        "NaN / 0 = NaN",
        "inf / 0 = 22012",
        "inf / -2 = -Infinity",
        "2.5 / inf = 0",
        "inf / inf = NaN",
        "inf - inf = NaN",
        "-inf + 1 = -Infinity",
        "inf * 0 = NaN",
        "-inf * -inf = Infinity",
        "2.5 % inf = 2.5",
        "inf % 2 = NaN",
        "1e131071 * 10 = 22003",
    ];
    for case in cases {
        let [left, operator, right, _, expected] = case.split(' ').collect::<Vec<_>>()[..] else { panic!() };
        let operation = match operator {
            "+" => Numeric::add,
            "-" => Numeric::sub,
            "*" => Numeric::mul,
            "/" => Numeric::div,
            _ => Numeric::rem,
        };
        assert_eq!(shown(operation(&number(left), &number(right))), expected, "{case}");
    }
}

#[test]
fn text_is_read_as_postgresql_reads_it() {
    let parsed = |text: &str| shown(Numeric::parse(text.as_bytes()));
    let texts = [" +1.50 ", ".5", "5.", "-0.00", "1.5e3", "1.50E-2", "0e999999", "nan", "-INF"];
    assert_eq!(texts.map(parsed), ["1.50", "0.5", "5", "0.00", "1500", "0.0150", "0", "NaN", "-Infinity"]);
    assert_eq!(["", ".", "1e", "1 2", "-nan", "1.2.3"].map(parsed), ["22P02"; 6]);
    assert_eq!(["1e131072", "1e-16384", "1e99999999999", &"9".repeat(10_000_000)].map(parsed), ["22003"; 4]);
    let longest = format!("-{}.{}", "9".repeat(131_072), "1".repeat(16_383));
    assert_eq!(shown(Numeric::decode(&number(&longest).to_bytes())), longest);
}

#[test]
fn rounding_goes_the_way_that_is_asked() {
    use Rounding::*;
    let rounded = |text, places| [Nearest, Truncate, Floor, Ceiling].map(|way| shown(number(text).round(places, way)));
    assert_eq!(rounded("-2.5", 0), ["-3", "-2", "-3", "-2"]);
    assert_eq!(rounded("1249.9", -2), ["1200", "1200", "1200", "1300"]);
    assert_eq!(rounded("1e-60", 1), ["0.0", "0.0", "0.0", "0.1"]);
    assert_eq!(rounded("1.5", 3), ["1.500"; 4]);
    assert_eq!(shown(number("5").round(i32::MIN, Nearest)), "0");
    assert_eq!(["1.500", "100", "0.00"].map(|text| number(text).trim_scale().to_string()), ["1.5", "100", "0"]);
}

#[test]
fn conversions_round_or_refuse() {
    let floats = [0.1 + 0.2, 1e22, -0.0, f64::NEG_INFINITY, f64::NAN].map(|float| Numeric::from_f64(float).to_string());
    assert_eq!(floats, ["0.3", "10000000000000000000000", "0", "-Infinity", "NaN"]);
    assert_eq!(Numeric::from_f32(1.234_567_8).to_string(), "1.23457");
    let doubles = ["0.30000000000000004", "1.1", "1e400", "1e-400", "inf"].map(|text| shown(number(text).to_f64()));
    assert_eq!(doubles, ["0.30000000000000004", "1.1", "22003", "22003", "inf"]);
    assert_eq!(["-2.5", "1e19", "NaN"].map(|text| shown(number(text).to_i64())), ["-3", "22003", "0A000"]);
    assert_eq!(["9.994", "9.995", "inf"].map(|text| shown(number(text).to_decimal(3, 2))), ["999", "22003", "22003"]);
}

#[test]
fn the_stored_bytes_never_change() {
    let hex = |text| String::from_iter(number(text).to_bytes().iter().map(|byte| format!("{byte:02x}")));
    assert_eq!(["12.50", "-1"].map(hex), ["c2054b40b1f852bda0000002", "3efbc3cc3e6c8a9b7fffff00"]);
    assert_eq!(["0.0", "NaN"].map(hex), ["800000000000000000000001", "ff0000000000000000000000"]);
    assert_eq!(hex("1e-300"), "817ffed5043c33c1937564800000ff012c");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn small_and_big_coefficients_give_the_same_results(left in numbers(), right in numbers(), places in -45..45) {
        for operation in [Numeric::add, Numeric::sub, Numeric::mul, Numeric::div, Numeric::div_trunc, Numeric::rem] {
            prop_assert_eq!(shown(operation(&left, &right)), shown(operation(&as_big(&left), &as_big(&right))));
        }
        for way in [Rounding::Nearest, Rounding::Truncate, Rounding::Floor, Rounding::Ceiling] {
            prop_assert_eq!(shown(left.round(places, way)), shown(as_big(&left).round(places, way)));
        }
        prop_assert_eq!(left.to_bytes(), as_big(&left).to_bytes());
        prop_assert_eq!(left.trim_scale().to_string(), as_big(&left).trim_scale().to_string());
    }

    #[test]
    fn a_number_comes_back_from_its_text_its_bytes_and_its_key(value in numbers()) {
        let (text, bytes) = (value.to_string(), value.to_bytes());
        prop_assert_eq!(&number(&text).to_string(), &text);
        prop_assert!((text.len()..text.len() + 9).contains(&NumericBytes::from(&bytes[..]).text_bytes()));
        prop_assert_eq!(shown(Numeric::decode(&bytes)), text);
        let mut rest = &bytes[..];
        prop_assert_eq!(shown(Numeric::decode(&take_key(&mut rest).unwrap())), value.trim_scale().to_string());
        prop_assert_eq!(rest, &bytes[key_of(&bytes).len()..]);
    }

    #[test]
    fn keys_sort_as_numbers_do_whatever_their_scales(left in numbers(), right in numbers(), zeros in 0..300) {
        prop_assert_eq!(key_of(&left.to_bytes()).cmp(key_of(&right.to_bytes())), left.cmp(&right));
        let padded = left.round(i32::from(left.scale()) + zeros, Rounding::Nearest).unwrap();
        prop_assert!(key_of(&padded.to_bytes()) == key_of(&left.to_bytes()) && padded == left);
        let hasher = std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::default();
        prop_assert_eq!(hasher.hash_one(&padded), hasher.hash_one(&left));
    }

    #[test]
    fn damaged_bytes_cause_no_panic(value in numbers(), place: prop::sample::Index, byte: u8, cut in 0_usize..3) {
        let mut bytes = value.to_bytes();
        *place.get_mut(&mut bytes) = byte;
        bytes.truncate(bytes.len() - cut);
        prop_assert!(bytes.starts_with(key_of(&bytes)));
        Numeric::decode(&bytes).ok();
        take_key(&mut &bytes[..]).ok();
    }
}
