//! The columns of a new table, from the rows of CSV or JSON and from the paths of files.
//!
//! Each column takes the first of [`CANDIDATES`] that fits all of its values. The input is read whole for this, so that no
//! later value is changed to suit an early guess.

use std::collections::HashMap;

use itertools::Itertools;
use silt_core::{ColumnType, Result};
use silt_sql::types::{DateOrder, TimeZone};

use super::spelling::{DateReading, Manners, type_of_moment, type_of_string, type_of_text};
use super::{GuessedColumn, position};
use crate::csv::{CsvHeader, CsvLayout, CsvOptions, CsvReader, SAMPLE_BYTES, numbered};
use crate::exact::{has_nanoseconds, is_shown_by};
use crate::json::{JsonReader, JsonRow, JsonString};
use crate::text::{Charset, Gunzip, Transcoder, utf8};
use crate::{InputFile, folder, malformed};

const CANDIDATES: [ColumnType; 10] = {
    use ColumnType::*;
    [Boolean, BigInt, Double, AnyNumeric, Uuid, Date, Timestamp, TimestampTz, Text, Jsonb]
};
/// How much of a file is read at a time.
const READ_BYTES: u64 = 4 << 20;
/// Far more than any table takes.
const MAX_ROW_BYTES: usize = 256 << 20;
/// More than any table has. It bounds what a file with new names in every row takes.
const MAX_COLUMNS: usize = 10_000;

pub enum TextFormat {
    /// With the text that stands for null.
    Csv(CsvOptions, String),
    Json,
}

/// The columns, in the order in which the first file has them.
pub struct TextGuess {
    columns: Vec<ColumnGuess>,
    by_name: HashMap<String, usize>,
    /// Later files only narrow the types.
    has_all_columns: bool,
    /// The columns of the new table's primary key.
    key: Vec<String>,
    dates: DateReading,
}

struct ColumnGuess {
    name: String,
    /// The types that fit its values so far. `None` while there have been only nulls.
    types: Option<Vec<ColumnType>>,
    /// Only a key has them.
    manners: Option<Manners>,
    has_only_date_shapes: bool,
    has_nanoseconds: bool,
    is_unnamed: bool,
    /// Whether a header names it, and not only a path.
    is_in_header: bool,
}

/// How far one file has been read.
enum FileProgress {
    Json(JsonReader),
    CsvStart,
    /// With the column of each field.
    CsvRows(Box<CsvReader>, Vec<Option<usize>>),
}

impl TextGuess {
    pub fn new(key: &[String], date_order: Option<DateOrder>) -> Self {
        let mut zone = TimeZone::utc();
        zone.date_order = date_order.unwrap_or_default();
        let dates = DateReading { zone, has_order: date_order.is_some() };
        Self { columns: Vec::new(), by_name: HashMap::new(), has_all_columns: false, key: key.to_vec(), dates }
    }

    pub async fn add_file(&mut self, file: &InputFile, format: &TextFormat, charset: Charset) -> Result<()> {
        let (path, size_bytes) = (file.name(), file.size_bytes());
        let (mut gunzip, mut transcoder, mut text) = (Gunzip::for_name(&path), Transcoder::new(charset), Vec::new());
        let mut progress = (FileProgress::of(format), 0);
        for start in (0..size_bytes).step_by(READ_BYTES as usize) {
            let mut bytes = file.read(start..size_bytes.min(start + READ_BYTES)).await?;
            while !bytes.is_empty() {
                transcoder.push(&gunzip.take(&mut bytes)?, false, &mut text)?;
                let taken = self.add_text(&path, format, &mut progress, &text, false)?;
                text.drain(..taken);
                if text.len() > MAX_ROW_BYTES {
                    let row = progress.1 + 1;
                    return Err(malformed(format!(
                        "row {row} does not end within {MAX_ROW_BYTES} bytes; is a quote left open?"
                    )));
                }
            }
        }
        transcoder.push(&gunzip.finish()?, true, &mut text)?;
        self.add_text(&path, format, &mut progress, &text, true)?;
        if self.columns.is_empty() {
            return Err(malformed("it has no row to take the columns from"));
        }
        // pandas writes its index under no name. Elsewhere, the line that was taken for the header is likely to be a title.
        if let Some(column) = self.columns.iter().skip(1).find(|column| column.is_unnamed && column.types.is_some()) {
            return Err(malformed(format!(
                "its first line has no name for {}; if that line is not the header, give --skip or --no-header",
                column.name
            )));
        }
        self.add_path(&path)
    }

    /// Ends a file, by taking the values in its path.
    pub(super) fn add_path(&mut self, path: &str) -> Result<()> {
        for (name, value) in folder::values_in(path)? {
            let is_same = |column: &ColumnGuess| column.name.eq_ignore_ascii_case(&name);
            let column = match self.columns.iter().position(is_same) {
                None => self.column(&name)?,
                known => known,
            };
            if let Some(value) = value.filter(|value| !value.is_empty()) {
                self.narrow(column, type_of_text(&value, &self.dates), &value);
            }
        }
        self.has_all_columns = true;
        Ok(())
    }

    /// Fails if the header of CSV could be a row, which would then be lost. Years, and pandas' `0,1,2`, are names.
    pub fn check_header(&self) -> Result<()> {
        use ColumnType::*;
        let typed = self.columns.iter().filter(|column| column.is_in_header);
        let typed =
            Vec::from_iter(typed.filter_map(|it| Some((&*it.name, it.types.as_ref()?[0]))).filter(|it| it.1 != Text));
        let is_value = |&(name, ty): &(&str, ColumnType)| match type_of_text(name, &self.dates) {
            BigInt | Double => !matches!(ty, Boolean | Uuid | Date | Timestamp | TimestampTz),
            Date => matches!(ty, Date | Timestamp),
            own => own == ty,
        };
        let follow =
            |(a, b): (Option<i32>, Option<i32>)| a.is_some() && b.is_some() && a.and_then(|a| a.checked_add(1)) == b;
        let counts = typed.len() > 1 && typed.iter().map(|(name, _)| name.parse().ok()).tuple_windows().all(follow);
        match typed.first() {
            Some((name, _)) if typed.iter().all(is_value) && !counts => Err(malformed(format!(
                "its first line is ambiguous, since {name} is more like a value than a name; give --no-header or --header"
            ))),
            _ => Ok(()),
        }
    }

    pub fn finish(self) -> Vec<GuessedColumn> {
        let columns = self.columns.into_iter().filter(|column| !column.is_unnamed || column.types.is_some());
        columns.map(ColumnGuess::finish).collect()
    }

    /// Takes the whole rows at the front of `text`, and returns how many bytes they had.
    fn add_text(
        &mut self,
        path: &str,
        format: &TextFormat,
        (progress, rows): &mut (FileProgress, u64),
        text: &[u8],
        is_last: bool,
    ) -> Result<usize> {
        let mut rest = text;
        if let (FileProgress::CsvStart, TextFormat::Csv(options, _)) = (&progress, format) {
            if text.len() <= SAMPLE_BYTES && !is_last {
                return Ok(0);
            }
            let layout = CsvLayout::of(path, text, is_last, options, None)?;
            *progress =
                FileProgress::CsvRows(Box::new(CsvReader::new(layout.dialect)), self.add_header(&layout, options)?);
            rest = &rest[layout.rows_start..];
        }
        loop {
            let added = match (&mut *progress, format) {
                (FileProgress::CsvRows(reader, columns), TextFormat::Csv(_, null)) => {
                    self.add_record(reader, columns, null, (rest, is_last)).map(|taken| (taken, taken > 0))
                }
                (FileProgress::Json(reader), _) => reader
                    .take(rest, is_last)
                    .and_then(|(taken, row)| Ok((taken, row.map(|row| self.add_object(row)).transpose()?.is_some()))),
                _ => unreachable!("the progress is of the format, and CSV has begun"),
            };
            match added.map_err(|error| error.context(format_args!("row {}", *rows + 1)))? {
                (0, _) => return Ok(text.len() - rest.len()),
                (taken, is_row) => {
                    rest = &rest[taken..];
                    *rows += u64::from(is_row);
                }
            }
        }
    }

    fn add_header(&mut self, layout: &CsvLayout, options: &CsvOptions) -> Result<Vec<Option<usize>>> {
        let names = match options.header {
            CsvHeader::Absent => (0..layout.width(options)).map(numbered).collect(),
            _ => layout.names(),
        };
        if let Some(name) = names.iter().duplicates().next() {
            return Err(malformed(format!("its header names the column \"{name}\" twice")));
        }
        let columns = names.iter().map(|name| self.column(name)).collect::<Result<Vec<_>>>()?;
        columns.iter().flatten().for_each(|&column| self.columns[column].is_in_header = true);
        for column in layout.unnamed().into_iter().filter_map(|field| columns[field]) {
            self.columns[column].is_unnamed = true;
        }
        Ok(columns)
    }

    fn add_record(
        &mut self,
        reader: &mut CsvReader,
        columns: &mut Vec<Option<usize>>,
        null: &str,
        (input, is_last): (&[u8], bool),
    ) -> Result<usize> {
        let taken = reader.take(input, is_last)?;
        // The first row of a file with no header may be longer than the sample.
        if taken > 0 && columns.is_empty() && !reader.is_blank(input) {
            *columns = (0..reader.width()).map(|field| self.column(&numbered(field))).collect::<Result<_>>()?;
        }
        if taken > 0 && reader.is_row(input, columns.len())? {
            for (&column, field) in columns.iter().zip(reader.fields(input)) {
                // An empty field fits any type: it is null in all but text.
                if !field.text.is_empty() && (field.is_quoted || field.text != null.as_bytes()) {
                    let text = utf8(field.text)?;
                    self.narrow(column, type_of_text(text, &self.dates), text);
                }
            }
        }
        Ok(taken)
    }

    fn add_object(&mut self, row: JsonRow<'_>) -> Result<()> {
        for (name, value) in row.0 {
            let (column, json) = (self.column(&name.0)?, value.get());
            match json.as_bytes()[0] {
                b'n' => {}
                b'{' | b'[' => self.narrow(column, ColumnType::Jsonb, json),
                b'"' => {
                    let JsonString(text) = serde_json::from_str(json).map_err(malformed)?;
                    self.narrow(column, type_of_string(&text, &self.dates), &text);
                }
                _ => self.narrow(column, type_of_text(json, &self.dates), json),
            }
        }
        Ok(())
    }

    fn column(&mut self, name: &str) -> Result<Option<usize>> {
        if let Some(&known) = self.by_name.get(name) {
            return Ok(Some(known));
        } else if self.has_all_columns {
            return Ok(position(self.columns.iter().map(|column| &*column.name), name));
        } else if self.columns.len() == MAX_COLUMNS {
            return Err(malformed(format!("it has more than {MAX_COLUMNS} columns")));
        }
        self.by_name.insert(name.to_owned(), self.columns.len());
        self.columns.push(ColumnGuess {
            name: name.to_owned(),
            types: None,
            manners: self.key.iter().any(|key| key == name).then(Manners::default),
            has_only_date_shapes: true,
            has_nanoseconds: false,
            is_unnamed: false,
            is_in_header: false,
        });
        Ok(Some(self.columns.len() - 1))
    }

    /// `own` is the type that the value would have by itself.
    fn narrow(&mut self, column: Option<usize>, own: ColumnType, text: &str) {
        use ColumnType::*;
        let Some(column) = column.map(|column| &mut self.columns[column]) else { return };
        if let Some(manners) = &mut column.manners {
            manners.add(own, text);
        }
        // A timestamp is rounded to microseconds, which may take it into the next year.
        column.has_nanoseconds |= matches!(own, Timestamp | TimestampTz) && has_nanoseconds(text.as_bytes());
        column.has_only_date_shapes =
            column.has_only_date_shapes && own == Text && type_of_moment(text, true).is_some();
        let is_number = matches!(own, BigInt | Double);
        column.types.get_or_insert_with(|| CANDIDATES.to_vec()).retain(|&ty| match ty {
            Double => is_number && fits_double(text),
            AnyNumeric => is_number && fits_plain_numeric(text),
            Timestamp => matches!(own, Date | Timestamp),
            Text => own != Jsonb,
            Jsonb => true,
            _ => own == ty,
        });
    }
}

impl FileProgress {
    fn of(format: &TextFormat) -> Self {
        match format {
            TextFormat::Csv(..) => Self::CsvStart,
            TextFormat::Json => Self::Json(JsonReader::default()),
        }
    }
}

impl ColumnGuess {
    fn finish(self) -> GuessedColumn {
        use ColumnType::{Jsonb, Text};
        let (ty, note) = match self.types.map(|types| types[0]) {
            None => (Text, None),
            Some(Text) if self.has_only_date_shapes && self.manners.is_none() => (
                Text,
                Some(
                    "its dates are not in ISO 8601, and may be ambiguous; to have them as dates, give --date-order dmy, mdy or ymd",
                ),
            ),
            Some(ty @ (Text | Jsonb)) => (ty, None),
            Some(_) if self.has_nanoseconds => (
                Text,
                Some("its times have nanoseconds, which a timestamp would round; to accept that, make the table first"),
            ),
            Some(_) if self.manners.is_some_and(|manners| manners.are_mixed) => {
                (Text, Some("its values are spelled in several ways, so two keys could become one in another type"))
            }
            Some(ty) => (ty, None),
        };
        GuessedColumn { name: self.name, ty, note }
    }
}

fn fits_double(number: &str) -> bool {
    let is_short = number.len() <= f64::DIGITS as usize && !number.contains(['e', 'E']);
    is_short || number.parse::<f64>().is_ok_and(|float| is_shown_by(number.as_bytes(), float))
}

fn fits_plain_numeric(number: &str) -> bool {
    !number.contains(['e', 'E']) && silt_core::Numeric::parse(number.as_bytes()).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The columns of a text, whose key is `k`.
    fn guessed(text: &str, date_order: Option<DateOrder>) -> String {
        let options = CsvOptions { header: CsvHeader::Followed, ..CsvOptions::default() };
        let format = if text.starts_with('[') { TextFormat::Json } else { TextFormat::Csv(options, String::new()) };
        let mut guess = TextGuess::new(&["k".into()], date_order);
        guess.add_text("a", &format, &mut (FileProgress::of(&format), 0), text.as_bytes(), true).unwrap();
        guess.finish().iter().map(|column| format!("{} {}", column.name, column.ty)).join(", ")
    }

    #[test]
    fn a_guess_never_changes_what_a_value_says() {
        let csv = "id,zip,price,at,long,none,leap,zero\n\
                   1,007,2,2027-01-04T10:00:00+02:00,12345678901234567890,,2016-12-31 23:59:60,0000-01-01\n\
                   2,8,2.5,2027-01-04 10:00:00.5Z,1,,,\n";
        assert_eq!(
            guessed(csv, None),
            "id BIGINT, zip TEXT, price DOUBLE PRECISION, at TIMESTAMPTZ, long TEXT, none TEXT, leap TEXT, zero TEXT"
        );
    }

    #[test]
    fn json_members_keep_their_order_and_may_come_late() {
        let json = r#"[{"z": 1, "a": null, "s": "1"}, {"a": "2027-01-04", "o": {"x": true}}]"#;
        assert_eq!(guessed(json, None), "z BIGINT, a DATE, s TEXT, o JSONB");
    }

    #[test]
    fn a_date_in_another_order_is_one_only_if_that_order_is_given() {
        let csv = "d,t\n04.03.2026,4/3/2026 10:00\n25.11.2026,\n";
        assert_eq!(guessed(csv, None), "d TEXT, t TEXT");
        assert_eq!(guessed(csv, Some(DateOrder::DayFirst)), "d DATE, t TIMESTAMP");
    }

    #[test]
    fn a_key_is_text_if_two_of_its_texts_could_be_one_value() {
        let uuid = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
        let cases = [
            (["1.1", "1.10"], "TEXT"),
            (["1", "1.0"], "TEXT"),
            (["0", "-0"], "TEXT"),
            (["1e5", "10e4"], "TEXT"),
            (["true", "TRUE"], "TEXT"),
            ([uuid, &uuid.to_uppercase()], "TEXT"),
            (["2026-03-04", "2026-3-4"], "TEXT"),
            (["2026-03-04", "2026-03-04 00:00:00"], "TEXT"),
            (["2026-03-04 10:00:00+02", "2026-03-04 08:00:00+00"], "TEXT"),
            (["-1", "10"], "BIGINT"),
            (["3.0", "12.25"], "DOUBLE PRECISION"),
            (["1.10", "1.25"], "DOUBLE PRECISION"),
            ([uuid, uuid], "UUID"),
            (["2026-03-04T10:00:00Z", "2026-03-04T10:00:00.500000Z"], "TIMESTAMPTZ"),
        ];
        for (keys, ty) in cases {
            assert_eq!(guessed(&format!("k\n{}\n", keys.join("\n")), None), format!("k {ty}"), "{keys:?}");
        }
    }
}
