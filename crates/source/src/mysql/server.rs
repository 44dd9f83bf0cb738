//! Which server a connection has reached, and whether its settings let its log have every change.

use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use silt_core::{Error, Result};

use super::connection::MysqlConnection;
use super::gtids::GtidSet;
use crate::address::OriginAddress;
use crate::socket::{malformed, number};

/// A server that lacks one of these settings has no use for it.
const SETTINGS: [(&str, &str); 8] = [
    ("log_bin", "ON"),
    ("binlog_format", "ROW"),
    ("binlog_row_image", "FULL"),
    ("binlog_checksum", "CRC32"),
    ("gtid_mode", "ON"),
    ("binlog_row_value_options", ""),
    ("binlog_transaction_compression", "OFF"),
    ("log_bin_compress", "OFF"),
];

/// It is stored, so it must never change.
pub(super) fn fingerprint(bytes: impl AsRef<[u8]>) -> u64 {
    u64::from_le_bytes(*digest(&SHA256, bytes.as_ref()).as_ref().first_chunk().expect("it has 32 bytes")) | 1
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct ServerState {
    /// The fingerprint of MySQL's UUID. MariaDB has none, so its id, host, port and folder stand in.
    pub installation: u64,
    /// It changes at a restart, and at any `RESET`. Until then, the log only grows.
    pub life: u64,
    /// Whether its tables and its log agree after a power cut.
    pub is_durable: bool,
    pub logs_replicated: bool,
    /// Whether it is a MariaDB that has ever taken in another's transaction.
    pub has_replicated: bool,
}

impl ServerState {
    pub async fn read(origin: &mut MysqlConnection) -> Result<Self> {
        // Within one statement, the time and the uptime are of the same instant.
        let sql = "SHOW GLOBAL STATUS WHERE variable_name IN ('Com_reset', 'Uptime') AND (@now := unix_timestamp())";
        let (resets, uptime) = loop {
            let [[_, resets], [_, uptime]] = origin.query(sql).await?.try_into().map_err(|_| malformed())?;
            // Until then, it could start again within the same second.
            if uptime != "0" {
                break (resets, uptime);
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        };
        let own = match origin.is_mariadb {
            true => "concat_ws(' ', @@server_id, @@hostname, @@port, @@datadir), @@gtid_slave_pos <> ''",
            false => "@@server_uuid, false",
        };
        let sql = format!(
            "SELECT {own}, @now, @@sync_binlog = 1 AND @@innodb_flush_log_at_trx_commit IN (1, 3), @@log_slave_updates"
        );
        let [installation, has_replicated, now, is_durable, logs_replicated] = origin.query_one(&sql).await?;
        let started = number::<i128>(&now)? - number::<i128>(&uptime)?;
        Ok(Self {
            life: fingerprint(format!("{installation} {started} {resets}")),
            installation: fingerprint(installation),
            is_durable: is_durable == "1",
            logs_replicated: logs_replicated == "1",
            has_replicated: has_replicated == "1",
        })
    }

    /// What was proved of this server holds for a connection only if that finds the same.
    pub async fn check(&self, origin: &mut MysqlConnection) -> Result<()> {
        match Self::read(origin).await? == *self {
            true => Ok(()),
            false => Err(Error::retry("the server or its settings have changed")),
        }
    }

    pub async fn connect(&self, address: &OriginAddress) -> Result<MysqlConnection> {
        let mut origin = MysqlConnection::open(address).await?;
        self.check(&mut origin).await.map(|()| origin)
    }
}

pub(super) async fn identity(origin: &mut MysqlConnection) -> Result<String> {
    let [id] = origin.query_one(if origin.is_mariadb { "SELECT @@server_id" } else { "SELECT @@server_uuid" }).await?;
    Ok(format!("server {id}"))
}

pub(super) async fn executed_text(origin: &mut MysqlConnection) -> Result<String> {
    let sql = if origin.is_mariadb { "SELECT @@gtid_binlog_pos" } else { "SELECT @@global.gtid_executed" };
    origin.query_one(sql).await.map(|[set]| set)
}

pub(super) async fn executed(origin: &mut MysqlConnection) -> Result<GtidSet> {
    GtidSet::parse(&executed_text(origin).await?)
}

/// The log's present file, its length, and the databases that it is limited to and that it ignores. There is none if it is off.
async fn log_status(origin: &mut MysqlConnection) -> Result<Option<[String; 4]>> {
    match origin.query("SHOW MASTER STATUS").await {
        Err(_) if !origin.is_mariadb => origin.query("SHOW BINARY LOG STATUS").await,
        status => status,
    }
    .map(|mut rows| rows.pop())
}

/// A file and an offset.
pub(super) async fn log_end(origin: &mut MysqlConnection) -> Result<(String, u64)> {
    let [name, length, ..] = log_status(origin).await?.ok_or_else(malformed)?;
    Ok((name, number(&length)?))
}

/// What keeps the server's log from having every change, with its remedy.
pub(super) struct Lack {
    pub text: String,
    pub omitted: Omitted,
}

/// What the log leaves out with no trace.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Omitted {
    Nothing,
    Ddl,
    Rows,
}

pub(super) async fn lacks(origin: &mut MysqlConnection, schemas: &[String]) -> Result<Vec<Lack>> {
    let mut lacks = Vec::new();
    let mut add = |omitted, text: &str| lacks.push(Lack { text: format!("the server's log {text}"), omitted });
    let names = SETTINGS.map(|(name, _)| name).join("', '");
    let found: Vec<[String; 2]> =
        origin.query(&format!("SHOW GLOBAL VARIABLES WHERE variable_name IN ('{names}')")).await?;
    for (name, needed) in SETTINGS {
        if found.iter().any(|[it, value]| it == name && value != needed) {
            let omitted = if matches!(name, "log_bin" | "gtid_mode") { Omitted::Rows } else { Omitted::Nothing };
            add(omitted, &format!("cannot be followed: set {name} = '{needed}'"));
        }
    }
    let server = ServerState::read(origin).await?;
    if !server.logs_replicated && (server.has_replicated || !origin.is_mariadb) {
        add(Omitted::Rows, "may lack what it replicates: set log_slave_updates = ON");
    }
    if origin.query_one("SELECT @@lower_case_table_names").await? == ["2"] {
        let text = "may spell names otherwise than its catalog: lower_case_table_names = 2 is not supported";
        add(Omitted::Nothing, text);
    }
    if let Some([_, _, only, ignored]) = log_status(origin).await?
        && !(only.is_empty() && ignored.is_empty())
    {
        let lists = |list: &str, schema: &str| list.split(',').any(|listed| listed == schema);
        let remedy = "remove binlog_do_db and binlog_ignore_db";
        match schemas.iter().find(|schema| lists(&ignored, schema) || !(only.is_empty() || lists(&only, schema))) {
            Some(schema) => add(Omitted::Rows, &format!("leaves out {schema}: {remedy}")),
            // A statement is filtered by its session's database, and not by its table's.
            None => add(Omitted::Ddl, &format!("leaves out the DDL of sessions in some databases: {remedy}")),
        }
    }
    Ok(lacks)
}
