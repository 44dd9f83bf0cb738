use ColumnType::*;
use proptest::prelude::*;
use silt_core::Value;

use super::*;

const CENTS: ColumnType = Numeric { precision: 6, scale: 2 };
const SHORT: ColumnType = Varchar { max_chars: Some(2) };
const TYPES: [ColumnType; 16] = [
    Boolean,
    SmallInt,
    Int,
    BigInt,
    Real,
    Double,
    CENTS,
    Text,
    SHORT,
    Bytea,
    Uuid,
    Date,
    Timestamp,
    TimestampTz,
    Json,
    Jsonb,
];

fn read(ty: ColumnType, input: &str) -> Result<Value> {
    text(ty, input.as_bytes(), &TimeZone::parse("Europe/Berlin").unwrap(), &mut Vec::new()).map(Datum::to_value)
}

fn bytes(bytes: impl AsRef<[u8]>) -> Value {
    Datum::Bytes(bytes.as_ref()).to_value()
}

#[test]
fn text_is_read_as_postgres_reads_it() {
    let at = |iso: &str| Value::Int(chrono::DateTime::parse_from_rfc3339(iso).unwrap().timestamp_micros());
    let cases = [
        (Boolean, " Ye ", Value::Int(1)),
        (Boolean, "of", Value::Int(0)),
        (SmallInt, " -32768 ", Value::Int(-32768)),
        (BigInt, "-9223372036854775808", Value::Int(i64::MIN)),
        (BigInt, "+00000000000000000000007", Value::Int(7)),
        (Real, "0.1", Value::Float(0.1_f32.into())),
        (Double, "-Infinity", Value::Float(f64::NEG_INFINITY)),
        (Double, "0e10", Value::Float(0.0)),
        (CENTS, "-1.005", Value::Decimal(-101)),
        (CENTS, ".5e1", Value::Decimal(500)),
        (CENTS, "5e-3", Value::Decimal(1)),
        (CENTS, "9e-4", Value::Decimal(0)),
        (CENTS, "0e999999", Value::Decimal(0)),
        (SHORT, "éé  ", bytes("éé")),
        (Bytea, "\\x00 fF", bytes([0, 255])),
        (Bytea, "a\\\\\\377", bytes(b"a\\\xff")),
        (Uuid, "{0101-0101-01010101-0101-010101010101}", bytes([1; 16])),
        (Date, "1969-12-31", Value::Int(-1)),
        (Date, "19700102", Value::Int(1)),
        (Date, "Jan 3, 1970", Value::Int(2)),
        (Date, "1/4/1970 10:00", Value::Int(3)),
        (Date, "4714-11-24 BC", Value::Int(-2_440_588)),
        (Timestamp, "2024-02-29T23:59:59.9999996+05", at("2024-03-01T00:00:00Z")),
        (Timestamp, "2024-02-29 12:05 AM", at("2024-02-29T00:05:00Z")),
        (Timestamp, "2024-02-29 24:00:00", at("2024-03-01T00:00:00Z")),
        (TimestampTz, "2024-07-01", at("2024-07-01T00:00:00+02:00")),
        (TimestampTz, "2024-07-01 01:02:03.4-0530", at("2024-07-01T01:02:03.4-05:30")),
        (TimestampTz, "2024-07-01 01:02:03 America/New_York", at("2024-07-01T01:02:03-04:00")),
        (TimestampTz, "2024-07-01 01:02 UTC", at("2024-07-01T01:02:00Z")),
        (TimestampTz, "epoch", Value::Int(0)),
        (Json, " {\"a\":1 } ", bytes(" {\"a\":1 } ")),
        (Jsonb, r#"{"bb":1e2,"c":[ "\u0041\n" ],"bb":1.50}"#, bytes(r#"{"c": ["A\n"], "bb": 1.50}"#)),
        (Jsonb, "[1e2,-0,0.0,-12.5e-3,18446744073709551617]", bytes("[100, 0, 0.0, -0.0125, 18446744073709551617]")),
    ];
    for (ty, input, expected) in cases {
        assert_eq!(read(ty, input), Ok(expected), "{input} as {ty}");
    }
}

#[test]
fn bad_text_gets_the_code_that_postgres_gives() {
    let cases = [
        (Boolean, "o", "22P02"),
        (Boolean, "", "22P02"),
        (Int, "12.5", "22P02"),
        (Int, "-", "22P02"),
        (Int, "2147483648", "22003"),
        (BigInt, "9223372036854775808", "22003"),
        (BigInt, "18446744073709551617", "22003"),
        (Real, "1e39", "22003"),
        (Double, "1e-400", "22003"),
        (CENTS, "9999.995", "22003"),
        (CENTS, ".", "22P02"),
        (Text, "a\0", "22021"),
        (SHORT, "abc", "22001"),
        (Bytea, "\\x0", "22P02"),
        (Uuid, "0101", "22P02"),
        (Date, "2023-02-29", "22008"),
        (Date, "0000-01-01", "22008"),
        (Timestamp, "2023-01-01 25:00", "22008"),
        (Timestamp, "2023-01-01 10:00 Mars/Olympus", "22023"),
        (Json, "{a}", "22P02"),
        (Jsonb, r#""\ud800""#, "22P02"),
        (Jsonb, &("[".repeat(5000) + &"]".repeat(5000)), "54000"),
    ];
    for (ty, input, code) in cases {
        assert_eq!(read(ty, input).unwrap_err().sql_state().as_str(), code, "{input} as {ty}");
    }
}

#[test]
fn binary_numerics_keep_their_scale() {
    let read = |words: &[u16]| {
        let bytes = Vec::from_iter(words.iter().flat_map(|word| word.to_be_bytes()));
        let Value::Numeric(encoded) = binary(AnyNumeric, &bytes, &mut Vec::new())?.to_value() else { panic!() };
        silt_core::Numeric::decode(&encoded).map(|number| number.to_string())
    };
    assert_eq!(read(&[3, 1, 0x4000, 2, 1, 2345, 5000]).unwrap(), "-12345.50");
    assert_eq!(read(&[1, 2, 0, 1, 7]).unwrap(), "700000000.0");
    assert_eq!(read(&[1, 0xfffe, 0, 8, 12]).unwrap(), "0.00000012");
    assert_eq!(read(&[0, 0, 0, 3]).unwrap(), "0.000");
    assert_eq!(read(&[0, 0, 0xc000, 0]).unwrap(), "NaN");
    assert!(read(&[2, 0, 0, 0, 1]).is_err());
}

#[test]
fn binary_times_count_from_2000() {
    assert_eq!(binary(Date, &[0; 4], &mut Vec::new()).unwrap().to_value(), read(Date, "2000-01-01").unwrap());
    assert_eq!(binary(Timestamp, &[0; 8], &mut Vec::new()).unwrap().to_value(), read(Timestamp, "2000-01-01").unwrap());
    assert!(binary(Timestamp, &(i64::MAX - 1).to_be_bytes(), &mut Vec::new()).is_err());
    assert_eq!(binary(Timestamp, &i64::MAX.to_be_bytes(), &mut Vec::new()), Ok(Datum::Int(i64::MAX)));
}

proptest! {
    #[test]
    fn no_bytes_cause_a_panic(
        input in prop_oneof![
            prop::collection::vec(any::<u8>(), 0..20),
            "[-+0-9.eE ]{0,50}".prop_map(String::into_bytes),
            "[0-9]{4,7}-[0-9]{1,2}-[0-9]{1,2}[ T][0-9:.]{0,22}[-+:0-9ZAPM ]{0,9}( BC)?".prop_map(String::into_bytes),
            any::<[u16; 3]>().prop_map(|[a, b, c]| [1, a, 0, b, c % 10_000].map(u16::to_be_bytes).concat()),
        ]
    ) {
        let zone = TimeZone::parse("Europe/Berlin").unwrap();
        for ty in TYPES {
            let _ = text(ty, &input, &zone, &mut Vec::new());
            let _ = binary(ty, &input, &mut Vec::new());
        }

    }

    #[test]
    fn printed_values_come_back(int: i64, micros in -62_135_596_800_000_000_i64..253_402_300_799_000_000) {
        prop_assert_eq!(read(BigInt, &int.to_string()), Ok(Value::Int(int)));
        let printed = chrono::DateTime::from_timestamp_micros(micros).unwrap().to_rfc3339();
        prop_assert_eq!(read(TimestampTz, &printed), Ok(Value::Int(micros)));
    }
}

#[test]
fn fuzz_value() {
    use silt_core::ColumnType::*;
    let numeric = Numeric { precision: 38, scale: 9 };
    let types = [Boolean, BigInt, Real, numeric, Varchar { max_chars: Some(3) }, Bytea, Uuid, Date, TimestampTz, Jsonb];
    let types = [&types[..], &[Time, Interval, Int.array(), Interval.array(), Text.array(), AnyNumeric]].concat();
    let examples: [&[u8]; 8] = [
        br#"{"1 day 2:03", NULL, 4}"#,
        b"\0\0\0\x01\0\0\0\x01\0\0\0\x17\0\0\0\x02\0\0\0\x01\0\0\0\x04\0\0\0\x07\xff\xff\xff\xff",
        b" -12.50e+3 ",
        b"2024-02-29 23:59:60.1234567+05:30 BC",
        b"\\x00ff",
        b"{A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11}",
        br#"{"b": [1e9, "\ud83d\ude00"], "a": null}"#,
        b"\0\x02\0\0\x40\0\0\x04\0\x0c\x13\x88",
    ];
    silt_fuzz::fuzz(&examples.map(Vec::from), |input| {
        for &ty in &types {
            super::text(ty, input, &crate::TimeZone::utc(), &mut Vec::new()).ok();
            super::binary(ty, input, &mut Vec::new()).ok();
        }
    });
}
