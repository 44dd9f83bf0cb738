//! `silt sql`: runs statements without `psql`.

use std::io::{BufWriter, Write};
use std::pin::pin;

use anyhow::Result;
use futures::TryStreamExt;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::connection::{ConnectionOptions, explain};

/// A table's columns are as wide as its first rows need, so that a long result need not be held in memory.
const MEASURED_ROWS: usize = 1000;

#[derive(clap::Args)]
pub struct SqlOptions {
    /// One or more statements [default: standard input]
    sql: Option<String>,
    /// Print rows as CSV with a header, and nothing else
    #[arg(long)]
    csv: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

/// A row's values, of which `None` is null.
type TextRow = Vec<Option<String>>;

impl SqlOptions {
    pub async fn run(self) -> Result<()> {
        let sql = self.sql.clone().map_or_else(|| std::io::read_to_string(std::io::stdin()), Ok)?;
        let client = self.connection.connect().await?;
        self.connection.cancellable(&client, self.print_results(&client, &sql)).await
    }

    async fn print_results(&self, client: &Client, sql: &str) -> Result<()> {
        let mut out = BufWriter::new(std::io::stdout());
        let mut messages = pin!(client.simple_query_raw(sql).await.map_err(explain)?);
        let mut table = None::<TextTable>;
        while let Some(message) = messages.try_next().await.map_err(explain)? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    let names = columns.iter().map(|column| Some(column.name().to_owned())).collect();
                    table.insert(TextTable::default()).add(names, self.csv, &mut out)?;
                }
                SimpleQueryMessage::Row(row) => {
                    let values = (0..row.len()).map(|column| row.get(column).map(str::to_owned)).collect();
                    table.get_or_insert_default().add(values, self.csv, &mut out)?;
                }
                SimpleQueryMessage::CommandComplete(_) if self.csv => {}
                SimpleQueryMessage::CommandComplete(count) => {
                    let rows = if count == 1 { "1 row".to_owned() } else { format!("{count} rows") };
                    match table.take() {
                        Some(mut table) => table.print(&mut out).and_then(|()| writeln!(out, "({rows})"))?,
                        None if count == 0 => writeln!(out, "ok")?,
                        None => writeln!(out, "ok, {rows}")?,
                    }
                    out.flush()?;
                }
                _ => {}
            }
        }
        Ok(out.flush()?)
    }
}

/// One result, whose first row is its header.
#[derive(Default)]
struct TextTable {
    unprinted: Vec<TextRow>,
    /// Empty until the header has been printed.
    widths: Vec<usize>,
}

impl TextTable {
    fn add(&mut self, row: TextRow, is_csv: bool, out: &mut impl Write) -> std::io::Result<()> {
        if is_csv {
            // As in `COPY`, null is nothing, and an empty string is quoted.
            let field = |value: Option<String>| match value {
                Some(text) if text.is_empty() || text.contains(['"', ',', '\n', '\r']) => {
                    format!("\"{}\"", text.replace('"', "\"\""))
                }
                value => value.unwrap_or_default(),
            };
            return writeln!(out, "{}", Vec::from_iter(row.into_iter().map(field)).join(","));
        }
        self.unprinted.push(row);
        if self.unprinted.len() > MEASURED_ROWS { self.print(out) } else { Ok(()) }
    }

    fn print(&mut self, out: &mut impl Write) -> std::io::Result<()> {
        let mut has_header = self.widths.is_empty();
        if has_header {
            let width = |column: usize| {
                self.unprinted.iter().filter_map(|row| Some(row[column].as_ref()?.chars().count())).max().unwrap_or(0)
            };
            self.widths = (0..self.unprinted[0].len()).map(width).collect();
        }
        for row in self.unprinted.drain(..) {
            let cells =
                row.iter().zip(&self.widths).map(|(value, width)| format!("{:width$}", value.as_deref().unwrap_or("")));
            writeln!(out, " {}", Vec::from_iter(cells).join(" | ").trim_end())?;
            if std::mem::take(&mut has_header) {
                writeln!(out, "{}", Vec::from_iter(self.widths.iter().map(|width| "-".repeat(width + 2))).join("+"))?;
            }
        }
        Ok(())
    }
}
