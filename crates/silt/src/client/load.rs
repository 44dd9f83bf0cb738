//! `silt load`: upserts files into a table in one commit, or appends several locations in one commit each.
//!
//! A location in a bucket is loaded by the cluster itself, with `COPY … FROM 's3://…'`, while a second connection watches
//! `silt.loads`. Local files are [sent](super::upload) to it, all in one transaction.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use silt_files::guess::{GuessedColumn, TextGuess, guess_parquet};
use silt_files::text::Charset;
use silt_files::{InputFile, list_local, list_objects};
use silt_store::{BucketLocation, ExternalStore, StoreSettings};
use tokio_postgres::{Client, SimpleQueryMessage};

use super::connection::{ConnectionOptions, explain};
use super::reading::{FileFormat, ReadingOptions};
use super::upload::{Upload, target_named};
use super::{column_list, max_memory_bytes, new_table, quoted, quoted_names};
use crate::progress::ProgressBar;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

const EXAMPLES: &str = "\
Examples:
  silt load --dir ./cluster orders orders.csv --create --key order_id
  silt load --dir ./cluster orders s3://imports/orders/
  silt load --dir ./cluster orders s3://imports/orders/day={01..31}/ --append --resume january";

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
    /// Read only these columns, and ignore the files' others [default: all, and the table must have them]
    #[arg(long, value_name = "COLUMN,…", value_delimiter = ',', conflicts_with = "create")]
    columns: Vec<String>,
    /// Bulk load each of one or more s3:// locations in a commit of its own, even if the table has rows. Their keys must be new
    #[arg(long)]
    append: bool,
    /// Remember under this name which locations have been appended, and pass over those
    #[arg(long, value_name = "NAME", requires = "append")]
    resume: Option<String>,
    #[command(flatten)]
    reading: ReadingOptions,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// A load whose options have been settled.
struct SettledLoad<'a> {
    command: &'a LoadOptions,
    client: &'a Client,
    format: FileFormat,
    charset: Charset,
    /// The source whose first transaction it is, so that it takes effect only once.
    source: Option<String>,
}

enum LoadInput {
    /// There is at least one, and they are in the order in which to load them.
    Files(Vec<InputFile>),
    /// A location that ends in a slash is a folder, and never an object of that name.
    Bucket { location: BucketLocation, is_folder: bool },
}

impl LoadInput {
    fn of(sources: &[String]) -> Result<Self> {
        if let Some(url) = sources.iter().find(|source| source.contains("://")) {
            ensure!(sources.len() == 1, "give either one location in a bucket, or local files");
            return Ok(Self::Bucket { location: url.parse()?, is_folder: url.ends_with('/') });
        }
        let files = list_local(&Vec::from_iter(sources.iter().map(AsRef::as_ref)))?;
        ensure!(!files.is_empty(), "there is no file with anything in it");
        Ok(Self::Files(files))
    }

    /// The name that says what format it is in, if any does.
    fn name(&self) -> String {
        match self {
            Self::Files(files) => files[0].name(),
            Self::Bucket { location, .. } => location.to_string(),
        }
    }

    /// There is at least one. For a bucket, this needs the `AWS_*` variables here too, and not only on the nodes.
    async fn files(&self) -> Result<Vec<InputFile>> {
        match self {
            Self::Files(files) => Ok(files.clone()),
            Self::Bucket { location, is_folder } => {
                let store = ExternalStore::open(location, StoreSettings::default())?;
                let objects = list_objects(&store, location, *is_folder).await;
                let objects = objects.context("cannot list it for --create, with this shell's AWS_* variables")?;
                Ok(objects.into_iter().map(|object| InputFile::Object(store.clone(), object)).collect())
            }
        }
    }
}

impl LoadOptions {
    pub async fn run(self) -> Result<()> {
        let inputs = if self.append {
            ensure!(
                self.sources.iter().all(|source| source.contains("://")),
                "--append takes only locations in a bucket"
            );
            self.sources.chunks(1).map(LoadInput::of).collect::<Result<Vec<_>>>()?
        } else {
            vec![LoadInput::of(&self.sources)?]
        };
        for (number, (input, source)) in inputs.iter().zip(&self.sources).enumerate() {
            if self.append {
                println!("{source}");
            }
            self.load(input, (self.create && number == 0).then_some(&inputs[..])).await?;
        }
        Ok(())
    }

    fn format_of(&self, input: &LoadInput) -> Result<FileFormat> {
        let (name, is_prefix) = (input.name(), matches!(input, LoadInput::Bucket { .. }));
        let format = self.format.or(FileFormat::of_name(&name)).or(is_prefix.then_some(FileFormat::Parquet));
        format.with_context(|| format!("cannot tell the format of {name}; give --format"))
    }

    /// If it is to make the table, that must hold the values of all of `made_for`.
    async fn load(&self, input: &LoadInput, made_for: Option<&[LoadInput]>) -> Result<()> {
        let (name, format, charset) = (input.name(), self.format_of(input)?, self.reading.charset()?);

        let client = self.connection.connect().await?;
        let source = self.resume.as_ref().map(|resume| format!("{resume} {name}"));
        if let Some(source) = &source {
            let known = "SELECT 1 FROM silt.sources WHERE name = $1 AND role = current_user";
            if !client.query(known, &[source]).await.map_err(explain)?.is_empty() {
                println!("It has been loaded already.");
                return Ok(());
            }
        }
        let load = SettledLoad { command: self, client: &client, format, charset, source };
        let creation = match made_for {
            Some(inputs) => Some(load.creation(inputs).await?),
            None => None,
        };
        let began = Instant::now();
        let loading = async {
            match input {
                LoadInput::Bucket { location, is_folder } => load.load_bucket(location, *is_folder, creation).await,
                LoadInput::Files(files) => load.load_files(files, creation).await,
            }
        };
        let rows = self.connection.cancellable(&client, loading).await?;
        println!("Loaded {rows} rows into {} in {:.1} s.", self.table, began.elapsed().as_secs_f64());
        Ok(())
    }
}

impl SettledLoad<'_> {
    async fn columns_for(&self, inputs: &[LoadInput]) -> Result<Vec<GuessedColumn>> {
        let (mut files, mut formats) = (Vec::new(), Vec::new());
        for input in inputs {
            files.extend(input.files().await?);
            formats.resize(files.len(), self.command.format_of(input)?);
        }
        let LoadOptions { key, reading, .. } = self.command;
        if formats.contains(&FileFormat::Parquet) {
            ensure!(
                formats.iter().all(|&format| format == FileFormat::Parquet),
                "--create cannot choose types for Parquet and text together; make the table first"
            );
            return Ok(guess_parquet(&files, (key, !reading.round_keys), reading.date_order, max_memory_bytes()).await?);
        }
        let mut guess = TextGuess::new(key, reading.date_order);
        for (file, format) in files.iter().zip(formats) {
            guess.add_file(file, &reading.for_guess(format), self.charset).await.map_err(|error| file.locate(error))?;
        }
        if self.format == FileFormat::Csv && reading.assumes_header() {
            guess.check_header().map_err(|error| files[0].locate(error))?;
        }
        Ok(guess.finish())
    }

    /// The statement that makes the table. It is printed, so that the user can see what was guessed.
    async fn creation(&self, inputs: &[LoadInput]) -> Result<String> {
        let LoadOptions { table, key, order_by, .. } = self.command;
        let columns = self.columns_for(inputs).await?;
        let mut items =
            Vec::from_iter(columns.iter().map(|column| format!("{} {}", quoted(&column.name, '"'), column.ty)));
        items.extend((!key.is_empty()).then(|| format!("PRIMARY KEY {}", column_list(key))));
        let mut sql = format!("CREATE TABLE IF NOT EXISTS {table} (\n    {}\n)", items.join(",\n    "));
        if !order_by.is_empty() {
            sql += &format!(" WITH (order_by = {})", quoted(&quoted_names(order_by), '\''));
        }
        println!("{sql};");
        for GuessedColumn { name, ty, note } in &columns {
            if let Some(note) = note {
                eprintln!("note: {name} is {ty}, since {note}");
            }
        }
        Ok(sql)
    }

    async fn execute(&self, sql: &str) -> Result<u64> {
        self.client.execute(sql, &[]).await.map_err(explain)
    }

    async fn execute_once(&self, sql: &str) -> Result<u64> {
        let Some(source) = &self.source else { return self.execute(sql).await };
        let begin = format!("BEGIN; SET LOCAL silt.source = {}; SET LOCAL silt.sequence = 1", quoted(source, '\''));
        self.client.batch_execute(&begin).await.map_err(explain)?;
        let rows = self.execute(sql).await;
        let ended = self.execute(if rows.is_ok() { "COMMIT" } else { "ROLLBACK" }).await;
        rows.and_then(|rows| ended.map(|_| rows))
    }

    /// The table is made in a commit of its own, because only a table that exists can be bulk loaded.
    async fn load_bucket(&self, location: &BucketLocation, is_folder: bool, creation: Option<String>) -> Result<u64> {
        let LoadOptions { table, key, .. } = self.command;
        let is_new = match creation {
            Some(sql) => new_table::create(self.client, table, key, &sql).await?,
            None => false,
        };
        let rows = self.copy_from_bucket(location, is_folder).await;
        if is_new
            && rows.is_err()
            && let Err(error) = new_table::drop_if_empty(self.client, table).await
        {
            eprintln!("note: the new table {table} could not be dropped again: {error}");
        }
        rows
    }

    /// The cluster sees one location at a time, so it cannot tell that they differ in a partition which the table lacks.
    async fn check_partitions(&self) -> Result<()> {
        let LoadOptions { table, columns, sources, .. } = self.command;
        if sources.len() > 1 {
            let as_path =
                |url: &String| if FileFormat::of_name(url).is_some() { url.clone() } else { format!("{url}/") };
            target_named(self.client, table, columns).await?.check_paths(sources.iter().map(as_path))?;
        }
        Ok(())
    }

    async fn copy_from_bucket(&self, location: &BucketLocation, is_folder: bool) -> Result<u64> {
        self.check_partitions().await?;
        let slash = if is_folder && !location.path().is_empty() { "/" } else { "" };
        let url = quoted(&format!("{location}{slash}"), '\'');
        let LoadOptions { table, columns, reading, .. } = self.command;
        let format = self.format.to_possible_value().expect("no format is hidden");
        let (list, options) = (column_list(columns), reading.for_copy(self.format));
        let append = if self.command.append { "APPEND, " } else { "" };
        let sql = format!("COPY {table} {list} FROM {url} ({append}FORMAT {}, {options})", format.get_name());
        let watcher = self.command.connection.connect().await?;
        let earlier = watcher.query_one("SELECT coalesce(max(load), 0) FROM silt.loads", &[]).await.map_err(explain)?;
        tokio::select! {
            rows = self.execute_once(&sql) => rows,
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

    async fn load_files(&self, files: &[InputFile], creation: Option<String>) -> Result<u64> {
        self.execute("BEGIN").await?;
        let LoadOptions { table, key, columns, reading, .. } = self.command;
        if let Some(sql) = creation {
            new_table::create(self.client, table, key, &sql).await?;
        }
        let mut bar = ProgressBar::new();
        let rows = Upload { client: self.client, table, listed: columns, format: self.format, reading }
            .send(files, &mut bar)
            .await?;
        bar.show("committing", 1, 1, "");
        self.execute("COMMIT").await?;
        Ok(rows)
    }
}
