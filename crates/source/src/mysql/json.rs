//! MySQL's binary JSON, as the text that a query would give.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use silt_core::Result;

use super::connection::MysqlPacket;
use super::values::{date_and_time, decimal, time};
use crate::socket::{MAX_MESSAGE_BYTES, malformed};

/// MySQL allows 100.
const MAX_DEPTH: u32 = 128;

pub(super) fn text_of(document: Bytes) -> Result<Bytes> {
    if document.is_empty() {
        return Ok("null".into());
    }
    let (mut body, mut out) = (MysqlPacket(document), String::new());
    write(body.number(1)?, body, MAX_DEPTH, &mut out).map(|()| out.into())
}

fn write(ty: u64, mut body: MysqlPacket, depth_left: u32, out: &mut String) -> Result<()> {
    *out += &match ty {
        _ if depth_left == 0 || out.len() > MAX_MESSAGE_BYTES => return Err(malformed()),
        0..=3 => return write_members(ty < 2, if ty & 1 == 0 { 2 } else { 4 }, &body, depth_left - 1, out),
        4 => (*["null", "true", "false"].get(body.number(1)? as usize).ok_or_else(malformed)?).to_owned(),
        5 => (body.number(2)? as i16).to_string(),
        6 => body.number(2)?.to_string(),
        7 => (body.number(4)? as i32).to_string(),
        8 => body.number(4)?.to_string(),
        9 => (body.number(8)? as i64).to_string(),
        10 => body.number(8)?.to_string(),
        11 => match f64::from_bits(body.number(8)?) {
            large if large.abs() >= 1e15 => format!("{large:e}"),
            double => format!("{double:?}"),
        },
        12 => quoted(&counted(&mut body)?),
        15 => opaque(body.number(1)?, MysqlPacket(counted(&mut body)?))?,
        _ => return Err(malformed()),
    };
    Ok(())
}

/// An object or an array has a count and a size, the places of its keys, and then the type and place of each value.
fn write_members(is_object: bool, width: usize, whole: &MysqlPacket, depth_left: u32, out: &mut String) -> Result<()> {
    let at = |offset: usize| {
        if offset <= whole.0.len() { Ok(MysqlPacket(whole.0.slice(offset..))) } else { Err(malformed()) }
    };
    let count = at(0)?.number(width)? as usize;
    let mut keys = at(2 * width)?;
    let mut values = at(2 * width + if is_object { count * (width + 2) } else { 0 })?;
    out.push(if is_object { '{' } else { '[' });
    for member in 0..count {
        *out += if member > 0 { "," } else { "" };
        if is_object {
            *out += &quoted(&at(keys.number(width)? as usize)?.bytes(keys.number(2)? as usize)?);
            out.push(':');
        }
        let ty = values.number(1)?;
        let is_inline = matches!(ty, 4..=6) || (width == 4 && matches!(ty, 7 | 8));
        let body = if is_inline { MysqlPacket(values.bytes(width)?) } else { at(values.number(width)? as usize)? };
        write(ty, body, depth_left, out)?;
    }
    out.push(if is_object { '}' } else { ']' });
    Ok(())
}

fn counted(body: &mut MysqlPacket) -> Result<Bytes> {
    let mut length = 0;
    for shift in [0, 7, 14, 21, 28] {
        let byte = body.number(1)? as usize;
        length |= (byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    body.bytes(length)
}

fn quoted(text: &[u8]) -> String {
    serde_json::Value::from(String::from_utf8_lossy(text)).to_string()
}

/// A value of one of SQL's types that JSON lacks.
fn opaque(ty: u64, mut body: MysqlPacket) -> Result<String> {
    let text = match ty {
        246 => {
            let digits = body.bytes(2)?;
            return decimal(&mut body, digits[0], digits[1]);
        }
        7 | 10..=12 => {
            let signed = body.number(8)? as i64;
            let (packed, micros) = (signed.unsigned_abs() >> 24, signed.unsigned_abs() % (1 << 24));
            match ty {
                10 => date_and_time(packed, micros)[..10].to_owned(),
                11 => time(signed < 0, packed, micros),
                _ => date_and_time(packed, micros),
            }
        }
        _ => format!(
            "base64:type{ty}:{}",
            Vec::from_iter(body.0.chunks(57).map(|line| BASE64_STANDARD.encode(line))).join("\n")
        ),
    };
    Ok(quoted(text.as_bytes()))
}
