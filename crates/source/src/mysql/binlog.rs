//! The events of a binary log. One that is not known here is an error, since it may hold rows.

use bytes::{BufMut, Bytes};
use silt_core::catalog::OriginTable;
use silt_core::{Error, Result, UnixMillis};

use super::connection::{MysqlConnection, MysqlPacket};
use super::gtids::{Gtid, GtidSet};
use super::json;
use super::statement::{SqlMode, StatementKind};
use super::values::{LoggedType, spelled};
use crate::changes::SentChange;
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::run::SourceRun;
use crate::socket::malformed;

pub(super) enum BinlogEvent {
    /// The name of the file that the next events are from.
    NextFile(Bytes),
    FileBegun {
        seconds: u64,
    },
    /// A file lacks this if the server crashed while writing it.
    FileClosed,
    /// Unless it `is_open`, or `BEGIN` follows, the transaction is one statement.
    Begin {
        gtid: Gtid,
        is_open: bool,
        at: UnixMillis,
    },
    Statement {
        schema: Bytes,
        /// In lower case.
        text: String,
        kind: StatementKind,
    },
    Commit,
    /// Gives a table an id, until the end of its transaction.
    Table {
        id: u64,
        schema: Bytes,
        name: Bytes,
        types: MysqlPacket,
    },
    Rows {
        table: u64,
        has_old: bool,
        has_new: bool,
        rows: MysqlPacket,
    },
    /// Rows of this table that cannot be read.
    UnreadableRows {
        table: u64,
    },
    /// The first half of an XA transaction has ended, and may yet be rolled back.
    Prepared,
    /// Any table may have changed.
    Unfollowable(&'static str),
    Remark,
}

#[derive(Clone, Copy)]
pub(super) struct EventHeader {
    pub seconds: u64,
    /// In its file.
    pub end_offset: u64,
}

/// What to read of a log. Only the first waits for more at its end.
#[derive(Clone, Copy)]
pub(super) enum LogStart<'a> {
    /// Every transaction that is not in the set.
    After(&'a GtidSet),
    /// The same, though the set may end with a number that MariaDB skipped, or gave to another server.
    Near(&'a GtidSet),
    /// All from this offset on.
    File(&'a str, u64),
}

pub(super) async fn request(run: &SourceRun, origin: &mut MysqlConnection, start: LogStart<'_>) -> Result<()> {
    // Two readers must not have the same id.
    let reader_id = run.node.manager.resources().host.random.next_u64() as u32 | 1 << 31;
    let follows = matches!(start, LogStart::After(_));
    let mut sql = "SET @master_binlog_checksum = 'CRC32', @source_binlog_checksum = 'CRC32', @master_heartbeat_period = 500000000,
        @source_heartbeat_period = 500000000, @mariadb_slave_capability = 4".to_owned();
    let from_file = |name: &str, offset: u64| {
        let mut command = vec![0x12];
        command.put_u32_le(offset as u32);
        command.put_u16_le((!follows).into());
        command.put_u32_le(reader_id);
        command.extend(name.bytes());
        command
    };
    let command = match start {
        LogStart::File(name, offset) => from_file(name, offset),
        LogStart::After(set) | LogStart::Near(set) if origin.is_mariadb => {
            sql += &format!(", @slave_gtid_strict_mode = {follows}, @slave_connect_state = '{}'", set.text());
            from_file("", 4)
        }
        LogStart::After(set) | LogStart::Near(set) => {
            let set = set.encoded();
            let mut command = vec![0x1e, 4 | u8::from(!follows), 0];
            command.put_u32_le(reader_id);
            command.put_u32_le(0);
            command.put_u64_le(4);
            command.put_u32_le(set.len() as u32);
            command.extend(set);
            command
        }
    };
    origin.execute(&sql).await?;
    origin.cuts_long_messages = true;
    origin.command(&command).await
}

/// A statement's settings begin with four bytes of flags and then this, each after a byte that names it.
fn sql_mode(settings: &[u8]) -> Option<SqlMode> {
    match settings {
        [0, _, _, _, _, 1, rest @ ..] | [1, rest @ ..] => Some(SqlMode(u64::from_le_bytes(*rest.first_chunk()?))),
        _ => None,
    }
}

impl BinlogEvent {
    pub fn read(mut packet: MysqlPacket, is_cut_short: bool) -> Result<(Self, EventHeader)> {
        if packet.number(1)? != 0 {
            return Err(Error::retry("MySQL has ended the stream"));
        }
        let mut body = MysqlPacket(packet.bytes(packet.0.len().saturating_sub(4))?);
        let is_intact = u64::from(crc32fast::hash(&body.0)) == packet.number(4)?;
        let (seconds, code, server) = (body.number(4)?, body.number(1)?, body.number(4)? as u32);
        let (_length, end_offset, _flags) = (body.number(4)?, body.number(4)?, body.number(2)?);
        let at = UnixMillis(1000 * seconds);
        let event = match code {
            // The server makes this one up, and gives it no time.
            4 if seconds == 0 => Self::NextFile(body.bytes(8).map(|_| body.0)?),
            3 | 4 => Self::FileClosed,
            15 => Self::FileBegun { seconds },
            5 | 13 | 14 | 27..=29 | 35 | 41 | 160 | 161 | 163 | 164 => Self::Remark,
            23..=25 | 30..=32 if is_cut_short => Self::UnreadableRows { table: body.number(6)? },
            _ if is_cut_short => Self::Unfollowable("an event of over 128 MiB"),
            _ if !is_intact => Self::Unfollowable("an event whose checksum is wrong or absent"),
            33 => {
                let (_flags, high, low) = (body.number(1)?, body.big_endian(8)?, body.big_endian(8)?);
                let gtid =
                    Gtid { origin: u128::from(high) << 64 | u128::from(low), server: None, last: body.number(8)? };
                Self::Begin { gtid, is_open: false, at }
            }
            162 => {
                let gtid = Gtid { last: body.number(8)?, origin: body.number(4)?.into(), server: Some(server) };
                Self::Begin { gtid, is_open: body.number(1)? & 1 == 0, at }
            }
            2 => {
                body.bytes(11)?;
                let mode = sql_mode(&body.counted(2)?);
                let schema = body.until_zero()?;
                let text = String::from_utf8_lossy(&body.0).to_lowercase();
                Self::Statement { schema, kind: StatementKind::of(&text, mode), text }
            }
            16 => Self::Commit,
            19 => {
                let (id, _flags) = (body.number(6)?, body.number(2)?);
                let (schema, _, name, _) = (body.counted(1)?, body.bytes(1)?, body.counted(1)?, body.bytes(1)?);
                Self::Table { id, schema, name, types: body }
            }
            23..=25 | 30..=32 => {
                let (table, _flags) = (body.number(6)?, body.number(2)?);
                if code >= 30 {
                    let extra_bytes = body.number(2)?.saturating_sub(2);
                    body.bytes(extra_bytes as usize)?;
                }
                Self::Rows { table, has_old: !matches!(code, 23 | 30), has_new: !matches!(code, 25 | 32), rows: body }
            }
            39 | 166..=171 => Self::UnreadableRows { table: body.number(6)? },
            38 => Self::Prepared,
            26 => Self::Unfollowable("an incident"),
            34 | 42 => Self::Unfollowable("a transaction with no plain GTID"),
            40 | 165 => Self::Unfollowable("a compressed event"),
            9 | 17 | 18 => Self::Unfollowable("a statement in place of its rows"),
            _ => return Err(Error::unsupported(format!("MySQL sent an unknown event, of type {code}"))),
        };
        Ok((event, EventHeader { seconds, end_offset }))
    }
}

pub(super) fn column_types(mut body: MysqlPacket) -> Result<Vec<LoggedType>> {
    let codes = body.value()?.ok_or_else(malformed)?;
    let mut qualifiers = MysqlPacket(body.value()?.ok_or_else(malformed)?);
    let typed = |&code: &u8| {
        Ok(LoggedType(code, (qualifiers.number(LoggedType::qualifying_bytes(code))? as u16).to_le_bytes()))
    };
    codes.iter().map(typed).collect()
}

fn is_set(bits: &[u8], at: usize) -> bool {
    bits[at / 8] >> (at % 8) & 1 == 1
}

/// Reads what comes before the rows, of which each has so many images, and returns whether those have every column.
pub(super) fn has_whole_rows(rows: &mut MysqlPacket, images: usize) -> Result<bool> {
    let count = rows.length()?;
    (0..images).try_fold(true, |all, _| {
        rows.bytes(count.div_ceil(8)).map(|bits| all && (0..count).all(|at| is_set(&bits, at)))
    })
}

/// The server may have hidden columns after the table's own.
pub(super) fn types_suit(types: &[LoggedType], table: &OriginTable) -> bool {
    types.len() >= table.columns.len() && types.iter().zip(&table.columns).all(|(ty, column)| ty.suits(column))
}

/// Which values of a change's old row are read. The others are left null.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OldValues {
    Key,
    All,
}

/// `old` is given if the change has an old row.
pub(super) fn next_change(
    rows: &mut MysqlPacket,
    types: &[LoggedType],
    table: &OriginTable,
    old: Option<OldValues>,
    has_new: bool,
) -> Result<SentChange> {
    let old = old.map(|values| next_row(rows, types, table, values == OldValues::Key)).transpose()?;
    let new = has_new.then(|| next_row(rows, types, table, false)).transpose()?;
    Ok(SentChange::new(old, new))
}

fn next_row(
    rows: &mut MysqlPacket,
    types: &[LoggedType],
    table: &OriginTable,
    reads_only_key: bool,
) -> Result<SentRow> {
    let (nulls, mut row) = (rows.bytes(types.len().div_ceil(8))?, Vec::with_capacity(types.len()));
    for (at, ty) in types.iter().enumerate() {
        match (table.columns.get(at), is_set(&nulls, at)) {
            (Some(_), true) => row.push(SentValue::Null),
            (Some(column), false) if reads_only_key && column.key_place.is_none() => {
                ty.skip(rows)?;
                row.push(SentValue::Null);
            }
            (Some(column), false) => {
                let value = ty.read(rows, column.type_oid, column.type_modifier as usize)?;
                row.push(SentValue::Text(if ty.0 == LoggedType::JSON {
                    json::text_of(value)?
                } else {
                    spelled(table, at, value)?
                }));
            }
            (None, true) => {}
            (None, false) => ty.skip(rows)?,
        }
    }
    Ok(row)
}
