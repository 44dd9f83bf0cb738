//! The messages of a replication stream, in version 1 of `pgoutput`. That sends only whole, committed transactions.

use bytes::Bytes;
use silt_core::{Error, Result, UnixMillis};

use super::connection::OriginMessage;
use crate::socket::malformed;

const YEAR_2000_MILLIS: u64 = 946_684_800_000;

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum SentValue {
    Null,
    /// A large value that an update has left as it was.
    Unchanged,
    /// Debezium writes a null for an unchanged array of some types. Only a stored value that is large leaves any doubt.
    NullOrUnchanged,
    Text(Bytes),
}

impl SentValue {
    pub fn text_bytes(&self) -> usize {
        if let Self::Text(text) = self { text.len() } else { 0 }
    }

    pub fn needs_old_row(&self) -> bool {
        matches!(self, Self::Unchanged | Self::NullOrUnchanged)
    }
}

pub(crate) type SentRow = Vec<SentValue>;

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct SentShape {
    /// The name, type and modifier of each.
    pub columns: Vec<(String, u32, i32)>,
    /// The indexes of the columns by which a row is named, unless it is named by all its values.
    pub key: Option<Vec<usize>>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum StreamEvent {
    /// Every transaction that committed before `position` has been sent.
    Keepalive {
        position: u64,
        wants_reply: bool,
    },
    Begin {
        /// Where the record of its commit begins.
        position: u64,
        transaction: u32,
        /// Of its id and the microsecond of its commit. It is never zero.
        digest: u64,
    },
    Commit {
        /// Where that record ends.
        position: u64,
        at: UnixMillis,
    },
    /// Describes the rows that follow.
    Relation {
        oid: u32,
        shape: SentShape,
    },
    /// An insert has only `new`, and a delete only `old`. An update may lack `old` if its key is the same.
    Row {
        oid: u32,
        old: Option<SentRow>,
        new: Option<SentRow>,
        is_insert: bool,
    },
    Truncate(Vec<u32>),
    /// The name of a type, or of the server where a transaction began.
    Remark,
}

impl StreamEvent {
    pub fn read(mut body: OriginMessage) -> Result<Self> {
        match body.u8()? {
            b'k' => {
                let (position, _time) = (body.u64()?, body.u64()?);
                return Ok(Self::Keepalive { position, wants_reply: body.u8()? != 0 });
            }
            b'w' => drop(body.bytes(24)?),
            _ => return Err(malformed()),
        }
        Ok(match body.u8()? {
            b'B' => {
                let (position, micros, transaction) = (body.u64()?, body.u64()?, body.u32()?);
                Self::Begin { position, transaction, digest: (micros ^ u64::from(transaction) << 32).max(1) }
            }
            b'C' => {
                let (_flags, _start) = (body.u8()?, body.u64()?);
                Self::Commit { position: body.u64()?, at: UnixMillis(body.u64()? / 1000 + YEAR_2000_MILLIS) }
            }
            b'R' => {
                let (oid, _schema, _name, identity) = (body.u32()?, body.text()?, body.text()?, body.u8()?);
                let (mut columns, mut key) = (Vec::new(), Vec::new());
                for index in 0..usize::from(body.u16()?) {
                    key.extend((body.u8()? & 1 == 1).then_some(index));
                    columns.push((body.text()?, body.u32()?, body.u32()? as i32));
                }
                Self::Relation { oid, shape: SentShape { columns, key: (identity != b'f').then_some(key) } }
            }
            kind @ (b'I' | b'U' | b'D') => {
                let (oid, mut old, mut new) = (body.u32()?, None, None);
                while !body.0.is_empty() {
                    match body.u8()? {
                        b'K' | b'O' => old = Some(row(&mut body)?),
                        b'N' => new = Some(row(&mut body)?),
                        _ => return Err(malformed()),
                    }
                }
                Self::Row { oid, old, new, is_insert: kind == b'I' }
            }
            b'T' => {
                let (count, _options) = (body.u32()?, body.u8()?);
                Self::Truncate((0..count).map(|_| body.u32()).collect::<Result<_>>()?)
            }
            b'Y' | b'O' => Self::Remark,
            other => return Err(Error::unsupported(format!("PostgreSQL sent an unknown event, {:?}", other as char))),
        })
    }
}

fn row(body: &mut OriginMessage) -> Result<SentRow> {
    let count = body.u16()?;
    let value = |_| match body.u8()? {
        b'n' => Ok(SentValue::Null),
        b'u' => Ok(SentValue::Unchanged),
        b't' => body.value()?.map(SentValue::Text).ok_or_else(malformed),
        _ => Err(malformed()),
    };
    (0..count).map(value).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(change: &[u8]) -> Result<StreamEvent> {
        StreamEvent::read(OriginMessage([&b"w"[..], &[0; 24], change].concat().into()))
    }

    #[test]
    fn a_row_that_is_cut_short_and_an_unknown_event_are_errors() {
        let insert = b"I\0\0\0\x07N\0\x03t\0\0\0\x02hiun";
        let new = Some(vec![SentValue::Text("hi".into()), SentValue::Unchanged, SentValue::Null]);
        assert_eq!(read(insert), Ok(StreamEvent::Row { oid: 7, old: None, new, is_insert: true }));
        assert!((6..insert.len()).all(|length| read(&insert[..length]).is_err()));
        assert!(read(b"S\0\0\0\x07\x01").is_err());
    }
}
