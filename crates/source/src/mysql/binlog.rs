//! The events of a binary log. One that is not known here is an error, since it may hold rows.

use bytes::{BufMut, Bytes};
use silt_core::catalog::OriginTable;
use silt_core::{Error, Result, UnixMillis};

use super::connection::{MysqlConnection, MysqlPacket};
use super::gtids::{Gtid, GtidSet};
use super::json;
use super::values::{LoggedType, spelled};
use crate::postgres::pgoutput::{SentRow, SentValue};
use crate::socket::malformed;

pub(super) enum BinlogEvent {
    /// The server has sent all that it has.
    Heartbeat,
    /// Unless it `is_open`, or `BEGIN` follows, the transaction is one statement.
    Begin {
        gtid: Gtid,
        is_open: bool,
        at: UnixMillis,
    },
    Statement {
        schema: Bytes,
        text: String,
    },
    Commit,
    /// Gives a table an id, until the end of its transaction.
    Table {
        id: u64,
        schema: Bytes,
        name: Bytes,
        types: MysqlPacket,
    },
    Rows(LoggedRows),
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

pub(super) struct LoggedRows {
    pub table: u64,
    pub has_old: bool,
    pub has_new: bool,
    /// A session can turn foreign keys off, and then nothing cascades.
    pub obeys_foreign_keys: bool,
    pub rows: MysqlPacket,
}

/// Asks for every transaction that is not in the set. Two readers must not have the same id.
pub(super) async fn request(origin: &mut MysqlConnection, after: &GtidSet, reader_id: u32) -> Result<()> {
    let sql = format!(
        "SET @master_binlog_checksum = 'CRC32', @source_binlog_checksum = 'CRC32', @master_heartbeat_period = 500000000,
        @source_heartbeat_period = 500000000, @mariadb_slave_capability = 4, @slave_gtid_strict_mode = 1, @slave_connect_state = '{}'",
        after.text()
    );
    origin.execute(&sql).await?;
    let mut command = if origin.is_mariadb { vec![0x12, 4, 0, 0, 0, 0, 0] } else { vec![0x1e, 4, 0] };
    command.put_u32_le(reader_id);
    if !origin.is_mariadb {
        let set = after.encoded();
        command.put_u32_le(0);
        command.put_u64_le(4);
        command.put_u32_le(set.len() as u32);
        command.extend(set);
    }
    origin.command(&command).await
}

impl BinlogEvent {
    pub fn read(mut packet: MysqlPacket) -> Result<Self> {
        if packet.number(1)? != 0 {
            return Err(Error::retry("MySQL has ended the stream"));
        }
        let mut body = MysqlPacket(packet.bytes(packet.0.len().saturating_sub(4))?);
        let is_intact = u64::from(crc32fast::hash(&body.0)) == packet.number(4)?;
        let (seconds, code, server) = (body.number(4)?, body.number(1)?, body.number(4)? as u32);
        body.bytes(10)?;
        let at = UnixMillis(1000 * seconds);
        Ok(match code {
            3..=5 | 13..=15 | 28 | 29 | 35 | 160 | 161 | 163 | 164 => Self::Remark,
            27 | 41 => Self::Heartbeat,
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
                body.counted(2)?;
                Self::Statement { schema: body.until_zero()?, text: String::from_utf8_lossy(&body.0).to_lowercase() }
            }
            16 => Self::Commit,
            19 => {
                let (id, _flags) = (body.number(6)?, body.number(2)?);
                let (schema, _, name, _) = (body.counted(1)?, body.bytes(1)?, body.counted(1)?, body.bytes(1)?);
                Self::Table { id, schema, name, types: body }
            }
            23..=25 | 30..=32 => {
                let (table, flags) = (body.number(6)?, body.number(2)?);
                if code >= 30 {
                    let extra_bytes = body.number(2)?.saturating_sub(2);
                    body.bytes(extra_bytes as usize)?;
                }
                Self::Rows(LoggedRows {
                    table,
                    has_old: !matches!(code, 23 | 30),
                    has_new: !matches!(code, 25 | 32),
                    obeys_foreign_keys: flags & 2 == 0,
                    rows: body,
                })
            }
            39 | 166..=171 => Self::UnreadableRows { table: body.number(6)? },
            // That is `XA COMMIT … ONE PHASE`.
            38 if body.number(1)? != 0 => Self::Commit,
            38 => Self::Prepared,
            26 => Self::Unfollowable("an incident"),
            34 | 42 => Self::Unfollowable("a transaction with no plain GTID"),
            40 | 165 => Self::Unfollowable("a compressed event"),
            9 | 17 | 18 => Self::Unfollowable("a statement in place of its rows"),
            _ => return Err(Error::unsupported(format!("MySQL sent an unknown event, of type {code}"))),
        })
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

/// Reads a value that is not null, for a column of the table.
pub(super) fn next_value(rows: &mut MysqlPacket, ty: LoggedType, table: &OriginTable, at: usize) -> Result<SentValue> {
    let column = &table.columns[at];
    let value = ty.read(rows, column.type_oid, column.type_modifier as usize)?;
    Ok(SentValue::Text(if ty.0 == LoggedType::JSON { json::text_of(value)? } else { spelled(table, at, value)? }))
}

/// Each value of a row as the log has it, or `None` for a null.
pub(super) fn next_image(rows: &mut MysqlPacket, types: &[LoggedType]) -> Result<Vec<Option<Bytes>>> {
    let nulls = rows.bytes(types.len().div_ceil(8))?;
    let mut value = |ty: &LoggedType| {
        let mut from_here = rows.0.clone();
        ty.skip(rows).map(|()| from_here.split_to(from_here.len() - rows.0.len()))
    };
    types.iter().enumerate().map(|(at, ty)| (!is_set(&nulls, at)).then(|| value(ty)).transpose()).collect()
}

/// The server may have hidden columns after the table's own. Of an old row, only the key is read.
pub(super) fn next_row(
    rows: &mut MysqlPacket,
    types: &[LoggedType],
    table: &OriginTable,
    is_old: bool,
) -> Result<SentRow> {
    let (nulls, mut row) = (rows.bytes(types.len().div_ceil(8))?, Vec::with_capacity(types.len()));
    for (at, ty) in types.iter().enumerate() {
        match (table.columns.get(at), is_set(&nulls, at)) {
            (Some(_), true) => row.push(SentValue::Null),
            (Some(column), false) if is_old && column.key_place.is_none() => {
                ty.skip(rows)?;
                row.push(SentValue::Null);
            }
            (Some(_), false) => row.push(next_value(rows, *ty, table, at)?),
            (None, true) => {}
            (None, false) => ty.skip(rows)?,
        }
    }
    Ok(row)
}
