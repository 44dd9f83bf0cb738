//! A snapshot of MySQL's tables, and the ranges in which it is read.
//!
//! MySQL cannot say which transactions a snapshot has, nor share one among connections. So the tables' writers are held up for as long
//! as it takes to begin one on each connection and read the GTIDs. The wait for that lock is given up after two seconds.

use silt_core::catalog::{MirrorState, OriginColumn, OriginTable};
use silt_core::{ColumnType, Error, Result};

use super::connection::MysqlConnection;
use super::describe::{describe, identifier, is_of};
use super::gtids::GtidSet;
use super::server::{ServerState, executed};
use super::values::{kind, spelled};
use crate::changes::MirrorRows;
use crate::copy_rows::{EstimatedSize, MAX_CONNECTIONS, RangeReader, RowCopy, TableToCopy};
use crate::run::{SourceRun, cannot_follow};

const RANGE_BYTES: u64 = 32 << 20;

fn name_of(table: &OriginTable) -> String {
    format!("{}.{}", identifier(&table.schema), identifier(&table.name))
}

pub(super) async fn snapshot(
    run: &SourceRun,
    origin: &mut MysqlConnection,
    server: ServerState,
) -> Result<(GtidSet, RowCopy<MysqlConnection>)> {
    let mut copy = RowCopy::default();
    for (place, name) in run.names().into_iter().enumerate() {
        if run.source.tables[place].state != MirrorState::Following {
            let found = describe(origin, name).await?;
            if !found.obstacles.is_empty() {
                return Err(cannot_follow(found.obstacles.join("; ")));
            }
            divide(origin, &found.table, &mut copy).await?;
            copy.tables.push(TableToCopy { place, found });
        }
    }
    let bytes: u64 = copy.sizes.iter().map(|size| size.bytes).sum();
    for _ in 0..bytes.div_ceil(RANGE_BYTES).clamp(1, MAX_CONNECTIONS) {
        let mut reader = server.connect(&run.address()?).await?;
        reader.execute("SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ").await?;
        copy.connections.push(reader);
    }
    let names = Vec::from_iter(copy.tables.iter().map(|table| name_of(&table.found.table)));
    if !names.is_empty() {
        // With these, InnoDB locks the tables too, and so waits for a prepared XA transaction that has lost its session.
        origin.execute("SET autocommit = 0, innodb_table_locks = 1, innodb_lock_wait_timeout = 1").await?;
        origin.execute(&format!("LOCK TABLES {} READ", names.join(" READ, "))).await?;
        for reader in &mut copy.connections {
            reader.execute("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ ONLY").await?;
            // From here on, DDL waits for the copy.
            reader
                .execute(&format!("SELECT 1 FROM {} WHERE false", names.join(" WHERE false UNION ALL SELECT 1 FROM ")))
                .await?;
        }
    }
    let gtids = executed(origin).await?;
    origin.execute("UNLOCK TABLES").await?;
    origin.execute("SET autocommit = 1").await?;
    for TableToCopy { found, .. } in &copy.tables {
        if describe(origin, [found.table.schema.clone(), found.table.name.clone()]).await? != *found {
            return Err(Error::retry(format!("table \"{}\" was changed as its copy began", found.table.name)));
        }
    }
    Ok((gtids, copy))
}

/// A table whose key begins with an integer is divided evenly by that. The first and last ranges have no outer bound.
async fn divide(origin: &mut MysqlConnection, table: &OriginTable, copy: &mut RowCopy<MysqlConnection>) -> Result<()> {
    let sizes = origin
        .query_one(&format!("SELECT table_rows, data_length FROM information_schema.tables WHERE {}", is_of(table)))
        .await?;
    let [rows, bytes] = sizes.map(|size| size.parse().unwrap_or(0));
    let key = table.columns.iter().find(|column| column.key_place == Some(0)).expect("a usable table has a key");
    let key = identifier(&key.name);
    let ends = origin.query_one(&format!("SELECT min({key}), max({key}) FROM {}", name_of(table))).await?;
    let mut from = "true".to_owned();
    let is_integer =
        |it: &OriginColumn| it.key_place == Some(0) && it.type_oid <= kind::UNSIGNED && it.held_as != ColumnType::Text;
    if let ([Ok(least), Ok(greatest)], true) =
        (ends.map(|end: String| end.parse::<i64>().map(i128::from)), table.columns.iter().any(is_integer))
    {
        let count = i128::from(bytes / RANGE_BYTES + 1);
        for bound in (1..count).map(|range| least + (greatest - least) * range / count) {
            copy.ranges.push_back((copy.tables.len(), format!("{from} AND {key} < {bound}")));
            from = format!("{key} >= {bound}");
        }
    }
    copy.ranges.push_back((copy.tables.len(), from));
    copy.sizes.push(EstimatedSize { rows, bytes });
    Ok(())
}

impl RangeReader for MysqlConnection {
    /// A condition.
    type Range = String;

    async fn prepare(&mut self, table: &OriginTable, range: &String) -> Result<String> {
        let columns = table.columns.iter().map(|column| match (column.type_oid, identifier(&column.name)) {
            // A float is shown with only six digits.
            (kind::FLOAT, name) => format!("{name} * 1e0"),
            (kind::BITS | kind::ENUM | kind::SET, name) => format!("CAST({name} AS UNSIGNED)"),
            (kind::UUID | kind::INET, name) => format!("CAST({name} AS BINARY)"),
            (_, name) => name,
        });
        Ok(format!("SELECT {} FROM {} WHERE {range}", Vec::from_iter(columns).join(", "), name_of(table)))
    }

    async fn ask(&mut self, sql: &str) -> Result<()> {
        self.start(sql).await.map(drop)
    }

    async fn read_row(&mut self, table: &OriginTable, rows: &mut MirrorRows) -> Result<bool> {
        let Some(mut row) = self.next_row().await? else { return Ok(false) };
        for column in 0..rows.width() {
            rows.set(column, row.value()?.map(|text| spelled(table, column, text)).transpose()?.as_deref())?;
        }
        Ok(true)
    }

    async fn finish(mut self) -> Result<()> {
        self.command(&[1]).await
    }
}
