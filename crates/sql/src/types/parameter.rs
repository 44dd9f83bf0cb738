//! The values of `$1`, `$2` and so on.
//!
//! A query gets each as a literal, so that it is planned, pruned and folded exactly as if the client had written the
//! value out. A binary parameter is first spelled as text, which loses nothing.

use std::borrow::Cow;

use bytes::{Buf, Bytes, TryGetError};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, Result};
use silt_part::VectorBuilder;

use super::output::Printer;
use super::{BaseType, PgType, TimeZone, input};

/// A `$n`, as the client sent it.
#[derive(Clone, Debug)]
pub struct Parameter {
    /// Declared by the client, or inferred. Without a type it is like a quoted literal, and takes that of its place.
    pub ty: Option<PgType>,
    /// Whether the client declared a type that Silt lacks, such as `inet`. It is then read as if it had declared none.
    pub is_foreign: bool,
    /// Whether the client declared it as a `regclass`, which is read by a cast.
    pub is_regclass: bool,
    /// Whether the client itself declared it as `text`, or its first place is known to make it one.
    pub is_declared_text: bool,
    pub binary: bool,
    /// `None` is null.
    pub bytes: Option<Bytes>,
}

impl Parameter {
    pub const REGCLASS_OID: u32 = 2205;

    /// A parameter whose value is not known yet, for describing a statement.
    pub fn unbound(ty: Option<PgType>) -> Self {
        Self { ty, is_foreign: false, is_regclass: false, is_declared_text: false, binary: false, bytes: None }
    }

    /// Whether it ends in spaces that count even beside a `CHAR(n)`, where those of a quoted literal do not.
    pub fn has_significant_spaces(&self) -> bool {
        self.is_declared_text && self.bytes.as_ref().is_some_and(|text| text.ends_with(b" "))
    }

    /// Whether the client has left its type to the server, and has not been told one.
    pub fn is_untyped(&self) -> bool {
        self.ty.is_none() && !self.is_foreign && !self.is_regclass
    }

    /// Whether its places must say which type it has.
    pub fn is_open(&self) -> bool {
        !self.is_declared_text && self.ty.is_none_or(|ty| ty == PgType::TEXT)
    }

    /// Whether it ends in spaces, and its places must say whether those count.
    pub fn has_open_spaces(&self) -> bool {
        self.is_open() && self.bytes.as_ref().is_some_and(|text| text.ends_with(b" "))
    }

    pub fn text(&self, zone: &TimeZone) -> Result<Option<Cow<'_, str>>> {
        let Some(bytes) = &self.bytes else { return Ok(None) };
        match self.ty.filter(|_| self.binary) {
            Some(ty) if ty.is_array => spell_array(ty.base, bytes, zone).map(|text| Some(text.into())),
            Some(ty) => spell(ty.base, bytes, zone).map(|text| Some(text.into())),
            None => match std::str::from_utf8(bytes) {
                Ok(text) if !text.contains('\0') => Ok(Some(text.into())),
                _ => Err(Error::invalid(SqlState::INVALID_ENCODING, "a parameter is not UTF-8, or has a zero byte")),
            },
        }
    }
}

fn spell(base: BaseType, mut bytes: &[u8], zone: &TimeZone) -> Result<String> {
    let mut scratch = Vec::new();
    let (ty, datum) = match (base, bytes.len()) {
        (BaseType::Column(ColumnType::Numeric { .. }), _) => {
            return spell(BaseType::Column(ColumnType::AnyNumeric), bytes, zone);
        }
        (BaseType::Column(ty), _) => (ty, input::binary(ty, bytes, &mut scratch)?),
        (BaseType::Oid, 4) => return Ok(bytes.get_u32().to_string()),
        (BaseType::Time, 8) => {
            let (micros, second) = (bytes.get_u64(), 1_000_000);
            let (minutes, micros) = (micros / (60 * second), micros % (60 * second));
            return Ok(format!(
                "{:02}:{:02}:{:02}.{:06}",
                minutes / 60,
                minutes % 60,
                micros / second,
                micros % second
            ));
        }
        (BaseType::Interval, 16) => {
            let (micros, days, months) = (bytes.get_i64(), bytes.get_i32(), bytes.get_i32());
            return Ok(format!("{months} months {days} days {micros} microseconds"));
        }
        _ => return Err(malformed()),
    };
    let mut value = VectorBuilder::new(ty.class());
    value.push(datum);
    let mut text = Vec::new();
    Printer::new(ty.into(), &value.finish().to_arrow(ty)?, zone)?.text(0, &mut text);
    String::from_utf8(text).map_err(|_| malformed())
}

/// A count of dimensions, a flag, the items' type, each dimension's length and lower bound, then the items.
fn spell_array(base: BaseType, mut bytes: &[u8], zone: &TimeZone) -> Result<String> {
    let short = |_: TryGetError| malformed();
    let header_bytes = match bytes.try_get_i32().map_err(short)? {
        0 => 8,
        // The lower bound follows the flag, the type and the length.
        1 if bytes.get(12..16).is_some_and(|bound| bound != 1_i32.to_be_bytes()) => {
            return Err(Error::unsupported("an array with a lower bound other than 1 is not supported"));
        }
        1 => 16,
        _ => return Err(Error::unsupported("arrays of several dimensions are not supported")),
    };
    bytes = bytes.get(header_bytes..).ok_or_else(malformed)?;
    let mut items = Vec::new();
    while !bytes.is_empty() {
        items.push(match usize::try_from(bytes.try_get_i32().map_err(short)?) {
            Ok(length) => {
                let item = spell(base, bytes.split_off(..length).ok_or_else(malformed)?, zone)?;
                format!("\"{}\"", item.replace('\\', "\\\\").replace('"', "\\\""))
            }
            Err(_) => "NULL".to_owned(),
        });
    }
    Ok(format!("{{{}}}", items.join(",")))
}

fn malformed() -> Error {
    Error::invalid(SqlState::INVALID_BINARY, "a binary parameter is malformed")
}
