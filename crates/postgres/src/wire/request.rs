//! What a client sends. Every read is checked, and no count is trusted beyond the bytes that follow it.

use bytes::{Buf, Bytes};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

const CANCEL: u32 = 80_877_102;

pub(crate) enum Greeting {
    Cancel { connection: i32, secret: i32 },
    Start { minor_version: u16, options: Vec<(String, String)> },
}

/// The first message of a login: the mechanism that the client has chosen, and that mechanism's first message.
pub(crate) struct SaslStart {
    pub mechanism: String,
    pub message: Bytes,
}

impl SaslStart {
    pub fn decode(body: Bytes) -> Result<Self> {
        let mut body = MessageBody(body);
        Ok(Self { mechanism: body.string()?, message: body.value()?.unwrap_or_default() })
    }
}

pub(crate) enum ClientMessage {
    Query(String),
    Parse {
        name: String,
        sql: String,
        type_oids: Vec<u32>,
    },
    Bind(Bind),
    Describe(NamedObject),
    /// No limit if `max_rows` is zero.
    Execute {
        portal: String,
        max_rows: u64,
    },
    Close(NamedObject),
    Flush,
    Sync,
    CopyData(Bytes),
    CopyDone,
    CopyFail(String),
    FunctionCall,
    Terminate,
    /// It makes no sense, or there was no room for it. Its length was sound, so the messages after it can still be read.
    Malformed {
        error: Error,
        is_extended: bool,
    },
}

pub(crate) struct Bind {
    pub portal: String,
    pub statement: String,
    pub parameter_formats: Formats,
    pub parameters: Vec<Option<Bytes>>,
    pub result_formats: Formats,
}

pub(crate) enum NamedObject {
    Statement(String),
    Portal(String),
}

/// Whether each value is binary. None means that all are text, and one stands for all.
#[derive(Clone, Default)]
pub(crate) struct Formats(Vec<bool>);

impl Formats {
    pub fn is_binary(&self, index: usize) -> bool {
        self.0.get(index).or(self.0.first()) == Some(&true)
    }

    pub fn check(&self, values: usize) -> Result<()> {
        match self.0.len() {
            formats if formats <= 1 || formats == values => Ok(()),
            formats => Err(violation(format_args!("{formats} formats were given for {values} values"))),
        }
    }
}

impl Greeting {
    pub(super) fn decode(body: Bytes) -> Result<Self> {
        let mut body = MessageBody(body);
        Ok(match body.u32()? {
            CANCEL => Self::Cancel { connection: body.u32()? as i32, secret: body.u32()? as i32 },
            version if version >> 16 == 3 => {
                let mut options = Vec::new();
                while let Some(name) = Some(body.string()?).filter(|name| !name.is_empty()) {
                    options.push((name, body.string()?));
                }
                Self::Start { minor_version: version as u16, options }
            }
            version => return Err(Error::unsupported(format!("protocol version {} is not supported", version >> 16))),
        })
    }
}

impl ClientMessage {
    pub(super) const TAGS: &[u8] = b"QPBDECHSdcfFX";

    pub(super) fn decode(tag: u8, body: Bytes) -> Self {
        let mut body = MessageBody(body);
        let decoded = Self::read(tag, &mut body).and_then(|request| match body.0.len() {
            0 => Ok(request),
            _ => Err(violation("a message is longer than its fields")),
        });
        decoded.unwrap_or_else(|error| Self::refused(tag, error))
    }

    pub(super) fn refused(tag: u8, error: Error) -> Self {
        Self::Malformed { error, is_extended: b"PBDECH".contains(&tag) }
    }

    fn read(tag: u8, body: &mut MessageBody) -> Result<Self> {
        Ok(match tag {
            b'Q' => Self::Query(body.string()?),
            b'P' => Self::Parse { name: body.string()?, sql: body.string()?, type_oids: body.list(MessageBody::u32)? },
            b'B' => Self::Bind(Bind {
                portal: body.string()?,
                statement: body.string()?,
                parameter_formats: body.formats()?,
                parameters: body.list(MessageBody::value)?,
                result_formats: body.formats()?,
            }),
            b'D' => Self::Describe(body.target()?),
            b'E' => Self::Execute { portal: body.string()?, max_rows: (body.u32()? as i32).max(0) as u64 },
            b'C' => Self::Close(body.target()?),
            b'H' => Self::Flush,
            b'S' => Self::Sync,
            b'd' => Self::CopyData(std::mem::take(&mut body.0)),
            b'c' => Self::CopyDone,
            b'f' => Self::CopyFail(body.string()?),
            b'X' => Self::Terminate,
            _ => {
                body.0.clear();
                Self::FunctionCall
            }
        })
    }
}

struct MessageBody(Bytes);

impl MessageBody {
    fn u16(&mut self) -> Result<u16> {
        self.0.try_get_u16().map_err(|_| short())
    }

    fn u32(&mut self) -> Result<u32> {
        self.0.try_get_u32().map_err(|_| short())
    }

    fn string(&mut self) -> Result<String> {
        let end = memchr::memchr(0, &self.0).ok_or_else(short)?;
        let text = String::from_utf8(self.0[..end].to_vec());
        self.0.advance(end + 1);
        text.map_err(|_| Error::invalid(SqlState::INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\""))
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..self.u16()?).map(|_| item(self)).collect()
    }

    fn formats(&mut self) -> Result<Formats> {
        let format = |body: &mut Self| match body.u16()? {
            code @ (0 | 1) => Ok(code == 1),
            code => Err(violation(format_args!("{code} is not a format"))),
        };
        self.list(format).map(Formats)
    }

    fn value(&mut self) -> Result<Option<Bytes>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length if length as usize <= self.0.len() => Ok(Some(self.0.split_to(length as usize))),
            _ => Err(short()),
        }
    }

    fn target(&mut self) -> Result<NamedObject> {
        match self.0.try_get_u8() {
            Ok(b'S') => self.string().map(NamedObject::Statement),
            Ok(b'P') => self.string().map(NamedObject::Portal),
            _ => Err(violation("a message names neither a statement nor a portal")),
        }
    }
}

pub(crate) fn violation(message: impl ToString) -> Error {
    Error::invalid(SqlState::PROTOCOL_VIOLATION, message)
}

fn short() -> Error {
    violation("a message is shorter than its fields")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_wire_message() {
        let examples: [&[u8]; 6] = [
            b"?\0\x03\0\0user\0silt\0\0",
            b"QSELECT 1\0",
            b"Pname\0SELECT $1\0\0\x01\0\0\0\x17",
            b"Bportal\0name\0\0\x01\0\x01\0\x02\0\0\0\x011\xff\xff\xff\xff\0\x01\0\0",
            b"DSname\0",
            b"Eportal\0\0\0\0\x05",
        ];
        silt_fuzz::fuzz(&examples.map(Vec::from), |input| match input.split_first() {
            Some((tag, body)) if ClientMessage::TAGS.contains(tag) => {
                drop(ClientMessage::decode(*tag, body.to_vec().into()))
            }
            Some((_, body)) => drop(Greeting::decode(body.to_vec().into())),
            None => {}
        });
    }
}
