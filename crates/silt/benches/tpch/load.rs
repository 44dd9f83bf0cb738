//! Gives Silt and a folder of Parquet files the same live rows, each by its own means.
//!
//! Silt gets every row, and then `UPDATE`s and `DELETE`s. The files are written once, by DataFusion, with the same
//! changes made on the way. So neither side's answers rest on the other's.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use datafusion::arrow::csv::ReaderBuilder;
use datafusion::config::TableParquetOptions;
use datafusion::dataframe::DataFrameWriteOptions;
use datafusion::datasource::MemTable;
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::{SinkExt, StreamExt, TryStreamExt, stream};

use crate::workload::{SCHEMA, TABLES, text};
use crate::{Options, connect, rows};

const PIECES_AT_ONCE: usize = 6;
const COPY_MESSAGE_BYTES: usize = 1 << 20;

/// A row is updated if its `lot` ends in 0 or 1, and deleted if it ends in 2: three rows in ten, scattered evenly.
struct Change {
    table: &'static str,
    lot: &'static str,
    sets: &'static [(&'static str, &'static str)],
}

const CHANGES: [Change; 6] = [
    Change { table: "part", lot: "p_partkey", sets: &[("p_size", "p_size % 50 + 1")] },
    Change { table: "supplier", lot: "s_suppkey", sets: &[("s_acctbal", "s_acctbal + 10")] },
    Change { table: "partsupp", lot: "ps_partkey + ps_suppkey / 7", sets: &[("ps_availqty", "ps_availqty + 100")] },
    Change { table: "customer", lot: "c_custkey", sets: &[("c_acctbal", "c_acctbal * 2")] },
    Change { table: "orders", lot: "o_orderkey", sets: &[("o_totalprice", "o_totalprice + 5")] },
    Change {
        table: "lineitem",
        lot: "l_orderkey + l_linenumber",
        sets: &[("l_discount", "l_discount + 0.01"), ("l_shipdate", "l_receiptdate")],
    },
];

/// Each is one file, one `COPY`, one `UPDATE` and one `DELETE`.
fn pieces(table: &str, scale: f64) -> i32 {
    let for_each_scale = match table {
        "region" | "nation" | "supplier" => 0.0,
        "lineitem" => 4.0,
        _ => 1.0,
    };
    ((for_each_scale * scale) as i32).max(1)
}

pub async fn load(options: &Options) -> Result<()> {
    let (client, scale) = (connect(&options.url).await?, options.scale);
    rows(&client, SCHEMA).await?;
    for table in TABLES {
        let load = |piece| {
            let path = options.parquet.join(format!("{table}/{piece:03}.parquet"));
            tokio::spawn(load_piece(options.url.clone(), table, scale, piece, path))
        };
        let loads = stream::iter(1..=pieces(table, scale)).map(load).buffer_unordered(PIECES_AT_ONCE);
        loads.map(|joined| joined?).try_collect::<()>().await?;
    }
    rows(&client, "CHECKPOINT").await?;

    for Change { table, lot, sets } in CHANGES {
        let (key, pieces) = (lot.split(' ').next().unwrap_or(lot), i64::from(pieces(table, scale)));
        let step = rows(&client, &format!("SELECT max({key}) FROM {table}")).await?[0][0].parse::<i64>()? / pieces + 1;
        let sets = Vec::from_iter(sets.iter().map(|(column, value)| format!("{column} = {value}"))).join(", ");
        for first in (0..pieces).map(|piece| piece * step) {
            let chosen = format!("WHERE {key} >= {first} AND {key} < {} AND ({lot}) % 10", first + step);
            rows(&client, &format!("UPDATE {table} SET {sets} {chosen} < 2")).await?;
            rows(&client, &format!("DELETE FROM {table} {chosen} = 2")).await?;
        }
    }
    Ok(())
}

async fn load_piece(url: String, table: &'static str, scale: f64, piece: i32, path: PathBuf) -> Result<()> {
    let text = Bytes::from(tokio::task::spawn_blocking(move || text(table, scale, piece, pieces(table, scale))).await?);
    let client = connect(&url).await?;
    let mut copy = std::pin::pin!(client.copy_in(&format!("COPY {table} FROM STDIN (DELIMITER '|')")).await?);
    for message in text.chunks(COPY_MESSAGE_BYTES) {
        copy.send(text.slice_ref(message)).await?;
    }
    copy.finish().await?;
    write_changed(table, &text, &path).await
}

async fn write_changed(table: &str, text: &[u8], path: &Path) -> Result<()> {
    // With one partition the rows stay in the order of their keys, as the generator's own files have them.
    let config = SessionConfig::new().with_target_partitions(1);
    let session = SessionContext::new_with_config(crate::with_exact_literals(config));
    for create in SCHEMA.trim().split_terminator(';') {
        session.sql(create).await?;
    }
    let schema = session.table_provider(table).await?.schema();
    let batches = ReaderBuilder::new(schema.clone()).with_delimiter(b'|').with_batch_size(8192).build(text)?;
    let generated = MemTable::try_new(schema.clone(), vec![batches.collect::<Result<_, _>>()?])?;
    session.register_table("generated", Arc::new(generated))?;

    let sql = CHANGES.iter().find(|change| change.table == table).map(|Change { lot, sets, .. }| {
        let replace = |(column, value): &(&str, &str)| {
            let ty = schema.field_with_name(column).expect("it is in the schema").data_type();
            format!("arrow_cast(CASE WHEN ({lot}) % 10 < 2 THEN {value} ELSE {column} END, '{ty}') AS {column}")
        };
        let replaced = Vec::from_iter(sets.iter().map(replace)).join(", ");
        format!("SELECT * REPLACE ({replaced}) FROM generated WHERE ({lot}) % 10 <> 2")
    });
    // DataFusion reads this faster than its default, Zstandard.
    let mut format = TableParquetOptions::default();
    format.global.compression = Some("snappy".into());
    let live = session.sql(sql.as_deref().unwrap_or("SELECT * FROM generated")).await?;
    live.write_parquet(&path.to_string_lossy(), DataFrameWriteOptions::new(), Some(format)).await?;
    Ok(())
}
