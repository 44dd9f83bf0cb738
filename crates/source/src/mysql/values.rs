//! MySQL's values. The log's are first spelled as a copy's query gives them, and [`spelled`] then takes both the rest of the way.

use std::fmt::Write;
use std::net::{Ipv4Addr, Ipv6Addr};

use bytes::Bytes;
use chrono::DateTime;
use silt_core::catalog::{OriginColumn, OriginTable};
use silt_core::{ColumnType, Result};
use silt_sql::types::output;

use super::connection::MysqlPacket;
use crate::socket::{malformed, number};

/// What a column's type in the log does not tell. One of these is its `type_oid`.
pub(super) mod kind {
    pub const PLAIN: u32 = 0;
    pub const UNSIGNED: u32 = 1;
    pub const FLOAT: u32 = 2;
    pub const BITS: u32 = 3;
    pub const DATE: u32 = 4;
    pub const LATIN1: u32 = 5;
    /// The column's modifier is the length to which it is padded.
    pub const BYTES: u32 = 6;
    pub const ENUM: u32 = 7;
    pub const SET: u32 = 8;
    /// These two come as bytes, and are padded likewise.
    pub const UUID: u32 = 9;
    pub const INET: u32 = 10;
    /// A query shows two of its digits, and the log all four.
    pub const SHORT_YEAR: u32 = 11;
    /// A query shows a question mark for any other byte.
    pub const ASCII: u32 = 12;
}

/// The text that Silt reads.
pub(super) fn spelled(table: &OriginTable, column: usize, text: Bytes) -> Result<Bytes> {
    let labels = || table.labels[column].split('\0');
    let code = || number::<u64>(&String::from_utf8_lossy(&text));
    Ok(match table.columns[column].type_oid {
        kind::DATE if text.starts_with(b"0000-00-00") && text.iter().all(|byte| b"0-:. ".contains(byte)) => {
            "-infinity".into()
        }
        kind::SHORT_YEAR => (code()? % 100).to_string().into(),
        kind::ASCII if !text.is_ascii() => text.iter().map(|&byte| if byte.is_ascii() { byte } else { b'?' }).collect(),
        kind::INET => address(&text)?.into(),
        kind @ (kind::BYTES | kind::UUID) => {
            let mut digits = Vec::from(if kind == kind::BYTES { "\\x" } else { "" });
            output::hex(&text, &mut digits);
            digits.into()
        }
        kind::ENUM => [""].into_iter().chain(labels()).nth(code()? as usize).ok_or_else(malformed)?.to_owned().into(),
        kind::SET => {
            let bits = code()?;
            let members = labels().zip(0..64).filter(|(_, bit)| bits >> bit & 1 == 1).map(|(label, _)| label);
            Vec::from_iter(members.skip_while(|label| label.is_empty())).join(",").into()
        }
        _ => text,
    })
}

/// As MariaDB spells it. Unlike Rust, it shortens even a single zero, and shows an address in `::/96` with dots.
fn address(bytes: &[u8]) -> Result<String> {
    if let Ok(short) = <[u8; 4]>::try_from(bytes) {
        return Ok(Ipv4Addr::from(short).to_string());
    }
    let long = Ipv6Addr::from(<[u8; 16]>::try_from(bytes).map_err(|_| malformed())?);
    let groups = long.segments();
    let hex = |groups: &[u16]| Vec::from_iter(groups.iter().map(|group| format!("{group:x}"))).join(":");
    let zeros_at = |&at: &usize| groups[at..].iter().take_while(|&&group| group == 0).count();
    let gap = (0..groups.len()).rev().max_by_key(zeros_at).filter(|at| zeros_at(at) > 0);
    Ok(match (long.to_ipv4(), gap) {
        (Some(short), _) if groups[5] != 0 => format!("::ffff:{short}"),
        (Some(short), _) if groups[6] != 0 => format!("::{short}"),
        (_, Some(at)) => format!("{}::{}", hex(&groups[..at]), hex(&groups[at + zeros_at(&at)..])),
        (_, None) => hex(&groups),
    })
}

/// A column's type in the log, and the bytes that qualify it.
#[derive(Clone, Copy)]
pub(super) struct LoggedType(pub u8, pub [u8; 2]);

impl LoggedType {
    pub const JSON: u8 = 245;

    pub fn qualifying_bytes(code: u8) -> usize {
        match code {
            4 | 5 | 17..=19 | 242 | Self::JSON | 249..=252 | 255 => 1,
            15 | 16 | 246..=248 | 253 | 254 => 2,
            _ => 0,
        }
    }

    /// Whether a column that was described so can have this type.
    pub fn suits(self, column: &OriginColumn) -> bool {
        use ColumnType::*;
        let Self(code, [first, second]) = self;
        let is_string = matches!(code, 15 | 249..=253 | 255) || (code == 254 && !matches!(first, 247 | 248));
        match (column.type_oid, column.held_as) {
            (kind::BITS, _) => code == 16,
            (kind::ENUM, _) => [code, first] == [254, 247],
            (kind::SET, _) => [code, first] == [254, 248],
            (kind::UNSIGNED, SmallInt) => matches!(code, 1 | 13),
            (kind::UNSIGNED, Int) => matches!(code, 2 | 9),
            (kind::UNSIGNED, BigInt) => code == 3,
            (kind::UNSIGNED, _) | (_, BigInt) => code == 8,
            (_, SmallInt) => matches!(code, 1 | 2 | 13),
            (_, Int) => matches!(code, 3 | 9),
            (_, Numeric { precision, scale }) => [code, first, second] == [246, precision, scale],
            (_, AnyNumeric) => code == 246,
            (_, Real) => code == 4,
            (_, Double) => code == 5,
            (_, Date) => code == 10,
            (_, TimestampTz) => code == 17,
            (_, Timestamp) => code == 18,
            (_, Interval) => code == 19,
            (_, Jsonb) => code == Self::JSON,
            _ => is_string,
        }
    }

    /// JSON is left in its binary form.
    pub fn read(self, row: &mut MysqlPacket, kind: u32, padded_bytes: usize) -> Result<Bytes> {
        let Self(code, [first, second]) = self;
        let text = match code {
            1 | 2 | 9 | 3 | 8 => {
                let width = match code {
                    9 => 3,
                    3 => 4,
                    width => usize::from(width),
                };
                let (value, spare_bits) = (row.number(width)?, 64 - 8 * width);
                if kind == kind::UNSIGNED {
                    value.to_string()
                } else {
                    ((value << spare_bits) as i64 >> spare_bits).to_string()
                }
            }
            4 => format!("{:e}", f32::from_bits(row.number(4)? as u32)),
            5 => format!("{:e}", f64::from_bits(row.number(8)?)),
            246 => decimal(row, first, second)?,
            16 => row.big_endian(usize::from(second) + usize::from(first > 0))?.to_string(),
            13 => Some(row.number(1)?).filter(|&year| year > 0).map_or(0, |year| 1900 + year).to_string(),
            10 => row.number(3).map(|date| format!("{:04}-{:02}-{:02}", date >> 9, date >> 5 & 15, date & 31))?,
            17 => match (row.big_endian(4)?, fraction(row, first)?) {
                (0, 0) => "0000-00-00".to_owned(),
                (seconds, micros) => format!(
                    "{}.{micros:06}",
                    DateTime::from_timestamp(seconds as i64, 0).ok_or_else(malformed)?.naive_utc()
                ),
            },
            18 => date_and_time(row.big_endian(5)? & !(1 << 39), fraction(row, first)?),
            19 => {
                let fraction_bits = 8 * u32::from(first.min(6).div_ceil(2));
                let signed = row.big_endian(3 + fraction_bits as usize / 8)? as i64 - (1 << (23 + fraction_bits));
                let size = signed.unsigned_abs();
                time(
                    signed < 0,
                    size >> fraction_bits,
                    size % (1 << fraction_bits) * 100_u64.pow(3 - fraction_bits / 8),
                )
            }
            254 if matches!(first, 247 | 248) => row.number(second.into())?.to_string(),
            _ => return self.read_bytes(row, kind, padded_bytes),
        };
        Ok(text.into())
    }

    /// Moves past a value. Those that cost most to spell are not spelled.
    pub fn skip(self, row: &mut MysqlPacket) -> Result<()> {
        let packed = |digits: u8| digits / 9 * 4 + (digits % 9).div_ceil(2);
        let width = match self {
            Self(3 | 4, _) => 4,
            Self(5 | 8, _) => 8,
            Self(17, [digits, _]) => 4 + digits.min(6).div_ceil(2),
            Self(18, [digits, _]) => 5 + digits.min(6).div_ceil(2),
            Self(246, [precision, scale]) if scale <= precision => packed(precision - scale) + packed(scale),
            _ => return self.read(row, kind::PLAIN, 0).map(drop),
        };
        row.bytes(width.into()).map(drop)
    }

    fn read_bytes(self, row: &mut MysqlPacket, kind: u32, padded_bytes: usize) -> Result<Bytes> {
        let bytes = row.counted(match self {
            Self(15 | 253, [_, high]) => 1 + usize::from(high > 0),
            // The high bits of its length are inverted in those of its type.
            Self(254, [ty, _]) => 1 + usize::from(ty & 0x30 != 0x30),
            Self(242 | Self::JSON | 249..=252 | 255, [width, _]) => width.into(),
            _ => return Err(malformed()),
        })?;
        Ok(match kind {
            kind::LATIN1 => encoding_rs::WINDOWS_1252.decode_without_bom_handling(&bytes).0.into_owned().into(),
            _ if bytes.len() < padded_bytes => {
                bytes.iter().copied().chain(std::iter::repeat(0)).take(padded_bytes).collect()
            }
            _ => bytes,
        })
    }
}

/// In microseconds.
fn fraction(row: &mut MysqlPacket, digits: u8) -> Result<u64> {
    let width = digits.min(6).div_ceil(2);
    Ok(row.big_endian(width.into())? * 100_u64.pow(3 - u32::from(width)))
}

pub(super) fn date_and_time(packed: u64, micros: u64) -> String {
    let months = packed >> 22;
    format!(
        "{:04}-{:02}-{:02} {}",
        months / 13,
        months % 13,
        packed >> 17 & 31,
        time(false, packed % (1 << 17), micros)
    )
}

pub(super) fn time(is_negative: bool, packed: u64, micros: u64) -> String {
    format!(
        "{}{:02}:{:02}:{:02}.{micros:06}",
        if is_negative { "-" } else { "" },
        packed >> 12,
        packed >> 6 & 63,
        packed & 63
    )
}

/// Digits are in groups of nine, outwards from the point. The first bit is inverted, and in a negative number so is every bit.
pub(super) fn decimal(row: &mut MysqlPacket, precision: u8, scale: u8) -> Result<String> {
    let groups = |digits: u8| {
        std::iter::repeat_n(9, usize::from(digits / 9)).chain([usize::from(digits % 9)]).filter(|&it| it > 0)
    };
    let is_negative = row.0.first().ok_or_else(malformed)? & 0x80 == 0;
    let (mut text, mut sign_bit) = (String::from(if is_negative { "-" } else { "" }), 1);
    for digits in groups(precision.checked_sub(scale).ok_or_else(malformed)?).rev().chain(groups(scale)) {
        let width = digits.div_ceil(2).min(4);
        let inverted = if is_negative { (1 << (8 * width)) - 1 } else { 0 };
        let group = row.big_endian(width)? ^ inverted ^ std::mem::take(&mut sign_bit) << (8 * width - 1);
        write!(text, "{group:0digits$}").expect("a string takes any text");
    }
    if scale > 0 {
        text.insert(text.len() - usize::from(scale), '.');
    }
    let digits = text.trim_start_matches(['-', '0']);
    let zero = if digits.starts_with(|first: char| first.is_ascii_digit()) { "" } else { "0" };
    Ok(format!("{}{zero}{digits}", if is_negative { "-" } else { "" }))
}
