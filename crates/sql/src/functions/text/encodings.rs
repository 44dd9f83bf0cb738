//! Between `BYTEA` and text: `encode`, `decode`, `convert_to` and `convert_from`.

use std::fmt::Write;

use base64::Engine;
use base64::engine::{GeneralPurpose, GeneralPurposeConfig};
use itertools::Itertools;
use silt_core::{ColumnType, Datum, Error, Result};

use super::invalid_argument;
use crate::types::{TimeZone, input};

const BASE64: GeneralPurpose =
    GeneralPurpose::new(&base64::alphabet::STANDARD, GeneralPurposeConfig::new().with_decode_allow_trailing_bits(true));
/// So many bytes fill a line of 76 characters.
const BASE64_LINE_BYTES: usize = 57;

pub(crate) fn convert_to<'a>(text: &'a str, encoding: &str) -> Result<&'a [u8]> {
    require_utf8(encoding)?;
    Ok(text.as_bytes())
}

pub(crate) fn convert_from(bytes: &[u8], encoding: &str) -> Result<String> {
    require_utf8(encoding)?;
    String::from_utf8(read(ColumnType::Text, bytes)?).map_err(Error::internal)
}

pub fn encode(bytes: &[u8], format: &str) -> Result<String> {
    let mut text = String::new();
    match &*format.to_ascii_lowercase() {
        "hex" => bytes.iter().try_for_each(|byte| write!(text, "{byte:02x}")).map_err(Error::internal)?,
        "base64" => {
            for line in bytes.chunks(BASE64_LINE_BYTES) {
                BASE64.encode_string(line, &mut text);
                text.extend((line.len() == BASE64_LINE_BYTES).then_some('\n'));
            }
        }
        "escape" => {
            for &byte in bytes {
                match byte {
                    0 | 128.. => write!(text, "\\{byte:03o}").map_err(Error::internal)?,
                    b'\\' => text.push_str("\\\\"),
                    _ => text.push(byte.into()),
                }
            }
        }
        other => return Err(unknown_format(other)),
    }
    Ok(text)
}

pub fn decode(text: &str, format: &str) -> Result<Vec<u8>> {
    Ok(match &*format.to_ascii_lowercase() {
        "hex" => read(ColumnType::Bytea, format!("\\x{text}").as_bytes())
            .map_err(|_| invalid_argument("invalid hexadecimal data"))?,
        "base64" => {
            let symbols = text.bytes().filter(|byte| !b" \t\r\n".contains(byte)).collect_vec();
            BASE64.decode(symbols).map_err(|error| invalid_argument(format!("invalid base64 data: {error}")))?
        }
        // The prefix keeps a leading `\x` from being taken for the hex form.
        "escape" => read(ColumnType::Bytea, format!("-{text}").as_bytes())?.split_off(1),
        other => return Err(unknown_format(other)),
    })
}

fn read(ty: ColumnType, text: &[u8]) -> Result<Vec<u8>> {
    match input::text(ty, text, &TimeZone::utc(), &mut Vec::new())? {
        Datum::Bytes(bytes) => Ok(bytes.to_vec()),
        _ => Err(Error::internal(format!("a {ty} is held as bytes"))),
    }
}

fn unknown_format(name: &str) -> Error {
    invalid_argument(format!("unrecognized encoding: \"{name}\""))
}

fn require_utf8(encoding: &str) -> Result<()> {
    match &*encoding.to_ascii_lowercase() {
        "utf8" | "utf-8" | "unicode" => Ok(()),
        _ => Err(Error::unsupported(format!("the encoding \"{encoding}\" is not supported; only UTF8 is"))),
    }
}
