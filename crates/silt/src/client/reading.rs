//! The options of `silt load` that say how its files are written. Each becomes the option of `COPY` with the same name.

use anyhow::{Context, Result};
use silt_files::csv::{CsvHeader, CsvOptions};
use silt_files::guess::TextFormat;
use silt_files::text::{Charset, extension};
use silt_sql::types::DateOrder;

use super::quoted;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum FileFormat {
    Parquet,
    Csv,
    Json,
}

impl FileFormat {
    pub fn of_name(name: &str) -> Option<Self> {
        match &*extension(name) {
            "parquet" | "pq" => Some(Self::Parquet),
            "csv" | "tsv" => Some(Self::Csv),
            "json" | "jsonl" | "ndjson" => Some(Self::Json),
            _ => None,
        }
    }
}

#[derive(clap::Args)]
pub struct ReadingOptions {
    /// What separates the fields of CSV [default: whichever of a comma, a semicolon, a tab and a bar fits]
    #[arg(long, value_name = "CHARACTER", value_parser = character)]
    delimiter: Option<u8>,
    /// What may enclose a field of CSV, or '' for nothing
    #[arg(long, value_name = "CHARACTER", default_value = "\"", value_parser = character_or_none)]
    quote: std::option::Option<u8>,
    /// What precedes a quote inside quotes: '\' in Spark's files [default: another quote]
    #[arg(long, value_name = "CHARACTER", value_parser = character)]
    escape: Option<u8>,
    /// The text that stands for null in CSV, such as NA [default: an empty field]
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true, allow_hyphen_values = true)]
    null: String,
    /// The CSV has no header, and its fields are the table's columns in order
    #[arg(long)]
    no_header: bool,
    /// The first line of the CSV is its header, though it looks like a row
    #[arg(long, conflicts_with = "no_header")]
    header: bool,
    /// How many lines of CSV come before the header
    #[arg(long, value_name = "LINES", default_value_t = 0)]
    skip: usize,
    /// That of CSV or JSON with no byte order mark, such as windows-1252
    #[arg(long, value_name = "NAME", default_value = "utf-8")]
    encoding: String,
    /// How a date such as 04.03.2026 is meant: dmy, mdy or ymd [default: an ambiguous date is refused]
    #[arg(long, value_name = "ORDER", value_parser = date_order)]
    pub date_order: Option<DateOrder>,
    /// Round a key or a version to fit its column, though one row may then wrongly replace another
    #[arg(long)]
    pub round_keys: bool,
}

fn character(text: &str) -> Result<u8, &'static str> {
    match *text.as_bytes() {
        [byte] => Ok(byte),
        [b'\\', b't'] => Ok(b'\t'),
        _ => Err("it must be one ASCII character"),
    }
}

fn character_or_none(text: &str) -> Result<Option<u8>, &'static str> {
    (!text.is_empty()).then(|| character(text)).transpose()
}

fn date_order(name: &str) -> Result<DateOrder, &'static str> {
    DateOrder::named(name).ok_or("it must be dmy, mdy or ymd")
}

impl ReadingOptions {
    pub fn charset(&self) -> Result<Charset> {
        Charset::named(&self.encoding).with_context(|| format!("--encoding {} is not known", self.encoding))
    }

    pub fn assumes_header(&self) -> bool {
        !self.header && !self.no_header
    }

    /// `format` is not Parquet.
    pub fn for_guess(&self, format: FileFormat) -> TextFormat {
        let Self { delimiter, quote, escape, skip: skipped_lines, .. } = *self;
        let header = if self.no_header { CsvHeader::Absent } else { CsvHeader::Followed };
        let options = CsvOptions { delimiter, quote, escape, header, skipped_lines };
        if format == FileFormat::Json { TextFormat::Json } else { TextFormat::Csv(options, self.null.clone()) }
    }

    /// All the options of `COPY` but `FORMAT`.
    pub fn for_copy(&self, format: FileFormat) -> String {
        let text = |byte: Option<u8>| quoted(&String::from_iter(byte.map(char::from)), '\'');
        let mut options = vec![format!("DETECT, ROUND_KEYS {}", self.round_keys)];
        options.extend(self.date_order.map(|order| format!("DATE_ORDER {}", order.name())));
        if format != FileFormat::Parquet {
            options.push(format!("ENCODING {}", quoted(&self.encoding, '\'')));
        }
        if format == FileFormat::Csv {
            let (has_header, null) = (!self.no_header, quoted(&self.null, '\''));
            options.push(format!("HEADER {has_header}, SKIP {}, QUOTE {}, NULL {null}", self.skip, text(self.quote)));
            options.extend(self.delimiter.map(|_| format!("DELIMITER {}", text(self.delimiter))));
            options.extend(self.escape.map(|_| format!("ESCAPE {}", text(self.escape))));
        }
        options.join(", ")
    }
}
