//! `silt load`: upserts files into a table, in one commit.
//!
//! A location in a bucket is loaded by the cluster itself, with `COPY … FROM 's3://…'`, while a second connection watches
//! `silt.loads`. Local files are sent with `COPY … FROM STDIN`, all in one transaction.

use std::convert::Infallible;
use std::io::{Read, Seek};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use bytes::Bytes;
use flate2::read::MultiGzDecoder;
use futures::SinkExt;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::metadata::ParquetMetaDataReader;
use parquet::file::reader::ChunkReader;
use silt_core::ColumnType;
use silt_sql::types::output::Printer;
use silt_sql::types::{PgType, TimeZone};
use silt_store::BucketLocation;
use tokio_postgres::{Client, SimpleQueryMessage, Statement};

use super::connection::{ConnectionOptions, explain};
use super::inference::{self, Guesses, InferredColumns};
use super::input::{FileFormat, InputFile, LoadInput, is_gzip};
use super::parquet_columns;
use super::progress::ProgressBar;

const MESSAGE_BYTES: u64 = 256 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

const EXAMPLES: &str = "\
Examples:
  silt load --dir ./cluster orders orders.csv --create --key order_id
  silt load --dir ./cluster orders s3://imports/orders/";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct LoadOptions {
    /// The table, as SQL names it
    table: String,
    /// Files or folders on this machine, or one s3://bucket/prefix that the cluster's --allow-location covers
    #[arg(required = true)]
    sources: Vec<String>,
    /// [default: by the first file's name; parquet for a prefix]
    #[arg(long)]
    format: Option<FileFormat>,
    /// Make the table from the first file's columns, unless it exists
    #[arg(long)]
    create: bool,
    /// The new table's primary key [default: none, so that every row is kept]
    #[arg(long, value_name = "COLUMN,…", value_delimiter = ',', requires = "create")]
    key: Vec<String>,
    /// How the new table's files are sorted [default: by its key]
    #[arg(long, value_name = "COLUMN,…", value_delimiter = ',', requires = "create")]
    order_by: Vec<String>,
    /// What separates the fields of CSV [default: a comma, or a tab for .tsv]
    #[arg(long, value_name = "CHARACTER")]
    delimiter: Option<char>,
    /// The CSV has no header, and its fields are the table's columns in order
    #[arg(long)]
    no_header: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// A load whose options have been settled.
struct FileLoad<'a> {
    command: &'a LoadOptions,
    client: &'a Client,
    format: FileFormat,
    delimiter: u8,
}

impl LoadOptions {
    pub async fn run(self) -> Result<()> {
        let input = LoadInput::of(&self.sources)?;
        let name = input.name();
        let is_prefix = matches!(input, LoadInput::Bucket { .. });
        let format = self.format.or(FileFormat::of_name(&name)).or(is_prefix.then_some(FileFormat::Parquet));
        let format = format.with_context(|| format!("cannot tell the format of {name}; give --format"))?;
        let delimiter =
            self.delimiter.unwrap_or(if name.trim_end_matches(".gz").ends_with(".tsv") { '\t' } else { ',' });
        let delimiter = u8::try_from(delimiter).ok().filter(u8::is_ascii).context("--delimiter must be ASCII")?;

        let client = self.connection.connect().await?;
        let load = FileLoad { command: &self, client: &client, format, delimiter };
        let creation = if self.create { Some(load.creation(&input).await?) } else { None };
        let began = Instant::now();
        let loading = async {
            match &input {
                LoadInput::Bucket { location, is_folder } => load.load_bucket(location, *is_folder, creation).await,
                LoadInput::Files(files) => load.load_files(files, creation).await,
            }
        };
        let rows = self.connection.cancellable(&client, loading).await?;
        println!("Loaded {rows} rows into {} in {:.1} s.", self.table, began.elapsed().as_secs_f64());
        Ok(())
    }
}

impl FileLoad<'_> {
    /// The columns of a new table. Text is read whole, so that no later value is changed to suit an early guess.
    async fn columns_for(&self, input: &LoadInput) -> Result<InferredColumns> {
        let files = input.files().await?;
        if self.format == FileFormat::Parquet {
            return parquet_columns::infer(&files, &self.command.key).await;
        }
        let (format, delimiter, has_header) = (self.format, self.delimiter, !self.command.no_header);
        let mut guesses = Guesses::with_key(self.command.key.clone());
        let guess = move || {
            for file in files {
                match format {
                    FileFormat::Json => guesses.add_json(file.text()?),
                    _ => guesses.add_csv(file.text()?, true, delimiter, has_header),
                }
                .with_context(|| file.name())?;
            }
            Ok(guesses.finish())
        };
        tokio::task::spawn_blocking(guess).await?
    }

    /// The statement that makes the table. It is printed, so that the user can see what was guessed.
    async fn creation(&self, input: &LoadInput) -> Result<String> {
        let LoadOptions { table, key, order_by, .. } = self.command;
        let columns = self.columns_for(input).await?;
        let mut items = Vec::from_iter(columns.iter().map(|(name, ty)| format!("{} {ty}", quoted(name, '"'))));
        items.extend((!key.is_empty()).then(|| format!("PRIMARY KEY ({})", column_list(key))));
        let mut sql = format!("CREATE TABLE IF NOT EXISTS {table} (\n    {}\n)", items.join(",\n    "));
        if !order_by.is_empty() {
            sql += &format!(" WITH (order_by = {})", quoted(&column_list(order_by), '\''));
        }
        println!("{sql};");
        Ok(sql)
    }

    /// The options of `COPY`. `header` is what to do with the header of CSV, if it has one.
    fn options(&self, header: &str) -> String {
        match self.format {
            FileFormat::Parquet => "FORMAT parquet".to_owned(),
            FileFormat::Json => "FORMAT json".to_owned(),
            FileFormat::Csv => {
                let header = if self.command.no_header { "false" } else { header };
                let delimiter = quoted(&char::from(self.delimiter).to_string(), '\'');
                format!("FORMAT csv, HEADER {header}, DELIMITER {delimiter}")
            }
        }
    }

    async fn execute(&self, sql: &str) -> Result<u64> {
        self.client.execute(sql, &[]).await.map_err(explain)
    }

    /// The table is made in a commit of its own, because only a table that exists can be bulk loaded.
    async fn load_bucket(&self, location: &BucketLocation, is_folder: bool, creation: Option<String>) -> Result<u64> {
        if let Some(sql) = creation {
            self.execute(&sql).await?;
        }
        let slash = if is_folder && !location.path().is_empty() { "/" } else { "" };
        let url = quoted(&format!("{location}{slash}"), '\'');
        let sql = format!("COPY {} FROM {url} ({})", self.command.table, self.options("match"));
        let watcher = self.command.connection.connect().await?;
        let earlier = watcher.query_one("SELECT coalesce(max(load), 0) FROM silt.loads", &[]).await.map_err(explain)?;
        tokio::select! {
            rows = self.execute(&sql) => rows,
            never = self.watch(&watcher, earlier.get(0)) => match never {},
        }
    }

    /// Shows the progress of the first load after `earlier`, which is ours unless another began at the same moment.
    async fn watch(&self, watcher: &Client, earlier: i64) -> Infallible {
        let sql = format!(
            "SELECT phase, tasks_done, tasks, rows_read FROM silt.loads WHERE load > {earlier} AND phase IS NOT NULL \
             ORDER BY load LIMIT 1"
        );
        let mut bar = ProgressBar::new();
        loop {
            for message in watcher.simple_query(&sql).await.unwrap_or_default() {
                if let SimpleQueryMessage::Row(row) = message {
                    let number = |column| row.get(column).and_then(|text: &str| text.parse().ok()).unwrap_or(0);
                    bar.show(row.get(0).unwrap_or(""), number(1), number(2), &format!("{} rows", number(3)));
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn load_files(&self, files: &[PathBuf], creation: Option<String>) -> Result<u64> {
        self.execute("BEGIN").await?;
        if let Some(sql) = creation {
            self.execute(&sql).await?;
        }
        let table = self.client.prepare(&format!("SELECT * FROM {}", self.command.table)).await.map_err(explain)?;
        let sizes = files.iter().map(|path| Ok(path.metadata()?.len())).collect::<Result<Vec<_>>>()?;
        let (mut bar, total_bytes) = (ProgressBar::new(), sizes.iter().sum());
        let (mut rows, mut done_bytes) = (0, 0);
        for (path, size_bytes) in files.iter().zip(sizes) {
            let name = path.display().to_string();
            let show = |fraction: f64| {
                bar.show("sending", done_bytes + (fraction * size_bytes as f64) as u64, total_bytes, &name);
            };
            rows += match self.format {
                FileFormat::Parquet => self.send_parquet(path, &table, show).await,
                _ => self.send_text(path, &table, show).await,
            }
            .with_context(|| name.clone())?;
            done_bytes += size_bytes;
        }
        bar.show("committing", 1, 1, "");
        self.execute("COMMIT").await?;
        Ok(rows)
    }

    /// The server reads CSV and JSON itself. The header of CSV says which columns it has.
    async fn send_text(&self, path: &Path, table: &Statement, mut show: impl FnMut(f64)) -> Result<u64> {
        let mut list = String::new();
        if self.format == FileFormat::Csv && !self.command.no_header {
            let (sample, is_whole) = InputFile::Local(path.to_owned()).sample().await?;
            let mut guesses = Guesses::default();
            guesses.add_csv(&sample[..], is_whole, self.delimiter, true)?;
            let header = guesses.finish();
            list = format!("({})", column_list(&Vec::from_iter(header.iter().map(|(name, _)| name_in(table, name)))));
        }
        let file = &std::fs::File::open(path)?;
        let size_bytes = file.metadata()?.len();
        let mut text: Box<dyn Read> = match is_gzip(&path.to_string_lossy()) {
            true => Box::new(MultiGzDecoder::new(file)),
            false => Box::new(file),
        };
        let mut end_markers = (self.format == FileFormat::Csv).then(EndMarkers::default);
        let messages = std::iter::from_fn(|| {
            let mut message = Vec::new();
            let read = text.by_ref().take(MESSAGE_BYTES).read_to_end(&mut message);
            show({ file }.stream_position().unwrap_or(0) as f64 / size_bytes as f64);
            if let Some(end_markers) = &mut end_markers {
                message = end_markers.disarm(&message);
            }
            read.map(|count| (count > 0).then_some(message)).map_err(Into::into).transpose()
        });
        self.copy_in(&list, &self.options("true"), messages).await
    }

    /// Parquet is not a stream, so it is decoded here and sent as CSV.
    async fn send_parquet(&self, path: &Path, table: &Statement, mut show: impl FnMut(f64)) -> Result<u64> {
        let file = std::fs::File::open(path)?;
        let footer = silt_statements::exact_footer(ParquetMetaDataReader::new().parse_and_finish(&file)?)?;
        silt_statements::check_page_checksums(footer.metadata().row_groups(), |range| {
            file.get_bytes(range.start, (range.end - range.start) as usize).map_err(silt_core::Error::corrupt)
        })?;
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(file, footer);
        let names = Vec::from_iter(builder.schema().fields().iter().map(|field| name_in(table, field.name())));
        let column_type = |name: &String| {
            let column = table.columns().iter().find(|column| column.name() == name);
            column.and_then(|column| PgType::from_oid(column.type_().oid())).unwrap_or(PgType::TEXT).stored()
        };
        let types = Vec::from_iter(names.iter().map(column_type));
        let (total_rows, mut sent_rows) = (builder.metadata().file_metadata().num_rows(), 0);
        let messages = builder.build()?.map(|batch| {
            let batch = batch?;
            sent_rows += batch.num_rows();
            show(sent_rows as f64 / total_rows as f64);
            as_csv(&batch, &types)
        });
        self.copy_in(&format!("({})", column_list(&names)), "FORMAT csv", messages).await
    }

    async fn copy_in(&self, list: &str, options: &str, messages: impl Iterator<Item = Result<Vec<u8>>>) -> Result<u64> {
        let sql = format!("COPY {} {list} FROM STDIN ({options})", self.command.table);
        let mut sink = pin!(self.client.copy_in::<_, Bytes>(&sql).await.map_err(explain)?);
        for message in messages {
            sink.send(message?.into()).await.map_err(explain)?;
        }
        sink.finish().await.map_err(explain)
    }
}

/// Finds the lines of CSV that begin with `\.`, which alone on a line would end a `COPY … FROM STDIN`.
#[derive(Default)]
struct EndMarkers {
    is_in_quotes: bool,
    line: LineSoFar,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum LineSoFar {
    #[default]
    Empty,
    Backslash,
    Other,
}

impl EndMarkers {
    /// Puts an empty pair of quotes before the dot, which leaves the value as it is.
    fn disarm(&mut self, text: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(text.len());
        for &byte in text {
            if self.line == LineSoFar::Backslash && byte == b'.' {
                out.extend(b"\"\"");
            }
            out.push(byte);
            self.is_in_quotes ^= byte == b'"';
            self.line = match byte {
                b'\n' | b'\r' if !self.is_in_quotes => LineSoFar::Empty,
                b'\\' if self.line == LineSoFar::Empty => LineSoFar::Backslash,
                _ => LineSoFar::Other,
            };
        }
        out
    }
}

/// Every value is quoted, so that only a null is empty.
fn as_csv(batch: &RecordBatch, types: &[ColumnType]) -> Result<Vec<u8>> {
    let printer = |(column, &to): (usize, &ColumnType)| {
        let values = silt_statements::parquet_values(batch.schema_ref().field(column), batch.column(column), to)?;
        Printer::new(inference::type_of(values.data_type()), &values, &TimeZone::utc())
    };
    let printers = types.iter().enumerate().map(printer).collect::<Result<Vec<_>, _>>()?;
    let (mut out, mut text) = (Vec::new(), Vec::new());
    for row in 0..batch.num_rows() {
        for (column, printer) in printers.iter().enumerate() {
            out.extend((column > 0).then_some(b','));
            if !printer.is_null(row) {
                text.clear();
                printer.text(row, &mut text);
                out.push(b'"');
                out.extend(text.iter().flat_map(|&byte| std::iter::repeat_n(byte, 1 + usize::from(byte == b'"'))));
                out.push(b'"');
            }
        }
        out.push(b'\n');
    }
    Ok(out)
}

/// A file's name for a column, as the table has it. SQL folds the names that were not quoted.
fn name_in(table: &Statement, name: &str) -> String {
    let has = |name: &str| table.columns().iter().any(|column| column.name() == name);
    let folded = name.to_ascii_lowercase();
    if !has(name) && has(&folded) { folded } else { name.to_owned() }
}

fn column_list(names: &[String]) -> String {
    Vec::from_iter(names.iter().map(|name| quoted(name, '"'))).join(", ")
}

fn quoted(text: &str, quote: char) -> String {
    format!("{quote}{}{quote}", text.replace(quote, &format!("{quote}{quote}")))
}
