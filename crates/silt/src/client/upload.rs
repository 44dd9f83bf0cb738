//! Sends local files with `COPY … FROM STDIN`, whose option `FILE` has the server read each as it would an object.
//!
//! Text is sent as it is. Parquet is not a stream, so it is decoded here, and its values are sent in their own types.

use std::pin::Pin;

use anyhow::{Context, Result};
use bytes::{BufMut, Bytes};
use futures::SinkExt;
use silt_core::ColumnType;
use silt_files::parquet::{ParquetFile, TypedValues};
use silt_files::text::Gunzip;
use silt_files::{InputFile, Target, TargetColumn};
use silt_sql::types::output::Printer;
use silt_sql::types::{PgType, TimeZone};
use silt_txn::values::rows::DELETED;
use tokio_postgres::{Client, CopyInSink};

use super::connection::{explain, first_column};
use super::reading::{FileFormat, ReadingOptions};
use super::{column_list, max_memory_bytes, quoted};
use crate::progress::ProgressBar;

const MESSAGE_BYTES: u64 = 256 << 10;
/// A signature, then no flags and no extension.
const BINARY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";

pub struct Upload<'a> {
    pub client: &'a Client,
    pub table: &'a str,
    pub listed: &'a [String],
    pub format: FileFormat,
    pub reading: &'a ReadingOptions,
}

/// None of its columns is said to be exact.
pub async fn target_named(client: &Client, table: &str, listed: &[String]) -> Result<Target> {
    let query = client.prepare(&format!("SELECT * FROM {table}")).await.map_err(explain)?;
    let described = |column: &tokio_postgres::Column| TargetColumn {
        name: column.name().to_owned(),
        ty: PgType::from_oid(column.type_().oid()).unwrap_or(PgType::TEXT).stored(),
        is_exact: false,
    };
    Ok(Target {
        table: table.to_owned(),
        columns: query.columns().iter().map(described).collect(),
        pseudo_column: Some(TargetColumn { name: DELETED.into(), ty: ColumnType::Boolean, is_exact: false }),
        listed: listed.to_vec(),
    })
}

impl Upload<'_> {
    /// Returns how many rows the files had. The caller begins and ends the transaction.
    pub async fn send(&self, files: &[InputFile], bar: &mut ProgressBar) -> Result<u64> {
        let target = self.target().await?;
        target.check_paths(files.iter().map(InputFile::name))?;
        let total_bytes = files.iter().map(InputFile::size_bytes).sum();
        let (mut rows, mut done_bytes) = (0, 0);
        for file in files {
            let name = file.name();
            let show = |fraction: f64| {
                bar.show("sending", done_bytes + (fraction * file.size_bytes() as f64) as u64, total_bytes, &name);
            };
            rows += match self.format {
                FileFormat::Parquet => self.send_parquet(file, &target, show).await,
                FileFormat::Csv => self.send_text(file, "FORMAT csv", show).await,
                FileFormat::Json => self.send_text(file, "FORMAT json", show).await,
            }
            .with_context(|| name.clone())?;
            done_bytes += file.size_bytes();
        }
        Ok(rows)
    }

    async fn target(&self) -> Result<Target> {
        let mut target = target_named(self.client, self.table, self.listed).await?;
        if self.format == FileFormat::Parquet && !self.reading.round_keys {
            let exact = self.key_and_version().await?;
            target.columns.iter_mut().for_each(|column| column.is_exact = exact.contains(&column.name));
        }
        Ok(target)
    }

    /// Only this side sees the nanoseconds of Parquet, so it must know where they matter.
    async fn key_and_version(&self) -> Result<Vec<String>> {
        let sql = format!(
            r#"SET LOCAL silt.list_table_options = on;
            SELECT attname FROM pg_catalog.pg_attribute
            JOIN pg_catalog.pg_class c ON c.oid = attrelid
            JOIN pg_catalog.pg_index ON indrelid = attrelid AND indisprimary
            WHERE attrelid = {}::regclass AND (attnum = ANY(indkey) OR 'version_column=' || attname = ANY(reloptions)
                OR 'version_column="' || replace(attname, '"', '""') || '"' = ANY(reloptions))"#,
            quoted(self.table, '\'')
        );
        first_column(self.client, &sql).await
    }

    async fn send_text(&self, file: &InputFile, format: &str, mut show: impl FnMut(f64)) -> Result<u64> {
        let mut sink = self.begin(file, self.listed, format).await?;
        let (mut gunzip, size_bytes) = (Gunzip::for_name(&file.name()), file.size_bytes());
        for start in (0..size_bytes).step_by(MESSAGE_BYTES as usize) {
            let mut bytes = file.read(start..size_bytes.min(start + MESSAGE_BYTES)).await?;
            while !bytes.is_empty() {
                sink.send(gunzip.take(&mut bytes)?).await.map_err(explain)?;
            }
            show(start as f64 / size_bytes as f64);
        }
        sink.send(gunzip.finish()?.into()).await.map_err(explain)?;
        sink.as_mut().finish().await.map_err(explain)
    }

    async fn send_parquet(&self, file: &InputFile, target: &Target, mut show: impl FnMut(f64)) -> Result<u64> {
        let mut parquet = ParquetFile::open(file, target, max_memory_bytes()).await?;
        let (mut open, mut sent_rows) = (None, 0);
        while let Some(mut reader) = parquet.next_group(&TimeZone::utc()).await? {
            while let Some(batch) = reader.next(Ok)? {
                // Every batch has the types of the first.
                let sink = match &mut open {
                    Some(sink) => sink,
                    None => {
                        let types = Vec::from_iter(batch.iter().map(|column| quoted(&column.ty.to_string(), '\'')));
                        let format = format!("FORMAT binary, TYPES ({})", types.join(", "));
                        let sink = open.insert(self.begin(file, &parquet.columns.names, &format).await?);
                        sink.send(Bytes::from_static(BINARY_HEADER)).await.map_err(explain)?;
                        sink
                    }
                };
                sink.send(in_binary(&batch)?).await.map_err(explain)?;
                sent_rows += batch[0].values.len();
                show(sent_rows as f64 / parquet.footer.rows() as f64);
            }
        }
        match open {
            Some(mut sink) => sink.as_mut().finish().await.map_err(explain),
            None => Ok(0),
        }
    }

    async fn begin(&self, file: &InputFile, columns: &[String], format: &str) -> Result<Pin<Box<CopyInSink<Bytes>>>> {
        let (list, path) = (column_list(columns), quoted(&file.name(), '\''));
        let sql = format!(
            "COPY {} {list} FROM STDIN ({format}, FILE {path}, {})",
            self.table,
            self.reading.for_copy(self.format)
        );
        Ok(Box::pin(self.client.copy_in(&sql).await.map_err(explain)?))
    }
}

fn in_binary(batch: &[TypedValues]) -> Result<Bytes> {
    let printers = batch.iter().map(|column| Printer::new(column.ty.into(), &column.values, &TimeZone::utc()));
    let printers = printers.collect::<Result<Vec<_>, _>>()?;
    let mut out = Vec::new();
    for row in 0..batch[0].values.len() {
        out.put_u16(printers.len() as u16);
        printers.iter().for_each(|printer| printer.field(row, true, &mut out));
    }
    Ok(out.into())
}
