//! What the start of a CSV file says: its delimiter, its header, and where its rows begin.
//!
//! Unless the delimiter is given, each of the usual ones is tried on the first records. Those are kept that fit the table,
//! then those that divide the first line, that give all records one width, whose header names columns, and that leave no stray quote.
//! To have two left is an error. The verdict depends only on the first [`SAMPLE_BYTES`] of text, so it is the same however the file arrives.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::error::SqlState;
use silt_core::{Error, Result};

use super::records::{CsvDialect, CsvReader};
use crate::text::{Charset, Gunzip, Transcoder, extension};
use crate::{MatchedColumns, Target, malformed, shown};

pub const SAMPLE_BYTES: usize = 256 << 10;
const SAMPLE_RECORDS: usize = 100;
const DELIMITERS: [u8; 4] = *b",;\t|";

/// What the user has said of a file.
#[derive(Clone, Debug)]
pub struct CsvOptions {
    pub delimiter: Option<u8>,
    pub quote: Option<u8>,
    pub escape: Option<u8>,
    pub header: CsvHeader,
    /// How many lines come before the header, or before the rows.
    pub skipped_lines: usize,
}

impl Default for CsvOptions {
    fn default() -> Self {
        let header = CsvHeader::Absent;
        Self { delimiter: None, quote: Some(b'"'), escape: None, header, skipped_lines: 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CsvHeader {
    Absent,
    /// The fields are matched by position.
    Ignored,
    /// It must name the table's columns in order.
    Checked,
    /// The fields are matched by its names.
    Followed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CsvLayout {
    pub dialect: CsvDialect,
    /// How much of the text comes before the first row.
    pub rows_start: usize,
    /// Those of the header, without the spaces around them.
    header: Vec<String>,
    /// That of the first row, or zero if the sample has none.
    width: usize,
}

/// One way to read the sample.
struct LayoutTrial {
    layout: CsvLayout,
    is_even: bool,
    stray_quotes: StrayQuotes,
}

/// The quotes within fields that are not quoted.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum StrayQuotes {
    None,
    Paired,
    Unpaired,
}

impl CsvLayout {
    /// So much of a file has a whole sample of text, even after a byte order mark or in UTF-16.
    pub const STORED_SAMPLE_BYTES: u64 = 2 * SAMPLE_BYTES as u64 + 8;

    /// As [`Self::of`], from the first bytes of the file as it is stored.
    pub fn of_stored(
        path: &str,
        (mut start, is_whole): (bytes::Bytes, bool),
        (options, charset): (&CsvOptions, Charset),
        target: &Target,
    ) -> Result<Self> {
        let (mut gunzip, mut transcoder, mut text) = (Gunzip::for_name(path), Transcoder::new(charset), Vec::new());
        while !start.is_empty() && text.len() <= SAMPLE_BYTES {
            transcoder.push(&gunzip.take(&mut start)?, false, &mut text)?;
        }
        let is_whole = is_whole && start.is_empty() && text.len() <= SAMPLE_BYTES;
        if is_whole {
            transcoder.push(&gunzip.finish()?, true, &mut text)?;
        }
        Self::of(path, &text, is_whole, options, Some(target))
    }

    /// `text` is the start of the file: more than [`SAMPLE_BYTES`], unless it `is_whole`.
    pub fn of(path: &str, text: &[u8], is_whole: bool, options: &CsvOptions, target: Option<&Target>) -> Result<Self> {
        let (sample, is_whole) = (&text[..text.len().min(SAMPLE_BYTES)], is_whole && text.len() <= SAMPLE_BYTES);
        let (start, stated) = preamble(sample, is_whole, options)?;
        let usual = if matches!(&*extension(path), "tsv" | "tab") { b'\t' } else { b',' };
        let given = options.delimiter.or(stated);
        let first = given.unwrap_or(usual);
        let try_with = |delimiter| LayoutTrial::of(sample, start, is_whole, delimiter, options);
        let is_other = |&other: &u8| given.is_none() && other != first && Some(other) != options.quote;
        let others = DELIMITERS.into_iter().filter(is_other).filter_map(|other| try_with(other).ok());
        let mut trials = Vec::from_iter(others.filter(|trial| trial.layout.width(options) > 1));
        match try_with(first) {
            Ok(trial) => trials.insert(0, trial),
            Err(error) if trials.is_empty() => return Err(error),
            Err(_) => {}
        }
        let fits = |trial: &LayoutTrial| target.is_some_and(|target| trial.layout.fits(path, options, target));
        let names_columns = |trial: &LayoutTrial| {
            target.is_some_and(|target| trial.layout.header.iter().all(|name| target.wanted(name, |_| false).is_some()))
        };
        // Fields may have quotes of their own. So those choose only a delimiter that explains them all, and none if the usual one
        // leaves whole pairs.
        let may_be_text =
            trials.iter().any(|it| it.layout.dialect.delimiter == first && it.stray_quotes == StrayQuotes::Paired);
        let respects_quotes = |it: &LayoutTrial| may_be_text || it.stray_quotes == StrayQuotes::None;
        let tests: [&dyn Fn(&LayoutTrial) -> bool; 5] =
            [&fits, &|it| it.layout.width(options) > 1, &|it| it.is_even, &names_columns, &respects_quotes];
        for test in tests {
            if trials.len() > 1 && trials.iter().any(test) {
                trials.retain(test);
            }
        }
        if trials.len() > 1 {
            let found =
                trials.iter().map(|trial| format!("{:?}", char::from(trial.layout.dialect.delimiter))).join(" or ");
            return Err(malformed(format!(
                "it is ambiguous, since {found} may be between its fields; give --delimiter"
            )));
        }
        Ok(trials.swap_remove(0).layout)
    }

    /// How many fields a row should have, or zero if the sample does not say.
    pub fn width(&self, options: &CsvOptions) -> usize {
        if matches!(options.header, CsvHeader::Absent | CsvHeader::Ignored) { self.width } else { self.header.len() }
    }

    /// The header's names. A field that has none is named for its position.
    pub fn names(&self) -> Vec<String> {
        let name = |(index, name): (usize, &String)| if name.is_empty() { numbered(index) } else { name.clone() };
        self.header.iter().enumerate().map(name).collect()
    }

    /// The fields that the header has no name for, as after a delimiter at the end of each line.
    pub fn unnamed(&self) -> Vec<usize> {
        self.header.iter().positions(String::is_empty).collect()
    }

    /// Which of the table's columns the fields go into.
    pub fn columns(&self, path: &str, options: &CsvOptions, target: &Target) -> Result<MatchedColumns> {
        if options.header == CsvHeader::Followed && !self.header.is_empty() {
            let names = self.names();
            return target.match_names(path, &names, &self.unnamed()).map_err(|error| {
                if names.iter().any(|name| target.wanted(name, |_| false).is_some()) {
                    return error;
                }
                let message = format!(
                    "{} has no column \"{}\", nor any other that the first line names; if that is not the header, give --skip or --no-header",
                    target.table,
                    shown(names[0].as_bytes())
                );
                Error::invalid(SqlState::UNDEFINED_COLUMN, message)
            });
        }
        let columns = target.match_positions(path, self.width(options))?;
        let expected = &columns.names[..columns.read.len()];
        let folded = |names: &[String]| Vec::from_iter(names.iter().map(|name| name.to_ascii_lowercase()));
        let (found, wanted) = (folded(&self.header), folded(expected));
        if options.header == CsvHeader::Checked && !self.header.is_empty() && self.header != expected {
            return Err(malformed("the header does not name the columns that are copied"));
        } else if found != wanted && found.iter().sorted().eq(wanted.iter().sorted()) {
            return Err(malformed(
                "the header has the columns in another order; list them in that order, or give DETECT",
            ));
        }
        Ok(columns)
    }

    fn fits(&self, path: &str, options: &CsvOptions, target: &Target) -> bool {
        let is_wide_enough =
            |it: MatchedColumns| options.header == CsvHeader::Followed || it.read.len() == self.width(options);
        self.columns(path, options, target).is_ok_and(is_wide_enough)
    }
}

/// The name of a column that has none.
pub(crate) fn numbered(index: usize) -> String {
    format!("column{}", index + 1)
}

/// Where the table begins, and the delimiter of a line such as `sep=;`, which Excel reads.
fn preamble(sample: &[u8], is_whole: bool, options: &CsvOptions) -> Result<(usize, Option<u8>)> {
    let mut rest = sample;
    let skip_line = |rest: &mut &[u8]| {
        let end = memchr::memchr2(b'\n', b'\r', rest)?;
        *rest = &rest[end + 1 + usize::from(rest[end..].starts_with(b"\r\n"))..];
        Some(())
    };
    if (0..options.skipped_lines).try_for_each(|_| skip_line(&mut rest)).is_none() {
        let place = if is_whole { String::new() } else { format!(" in its first {SAMPLE_BYTES} bytes") };
        return Err(malformed(format!("it has fewer lines{place} than are to be skipped")));
    }
    let stated = match *rest {
        [b's', b'e', b'p', b'=', delimiter, b'\n' | b'\r', ..] if DELIMITERS.contains(&delimiter) => {
            skip_line(&mut rest).map(|()| delimiter)
        }
        _ => None,
    };
    // A header that is ignored may be any line, even an empty one.
    while options.header == CsvHeader::Followed && matches!(rest, [b'\n' | b'\r', ..]) {
        rest = &rest[1..];
    }
    Ok((sample.len() - rest.len(), stated))
}

impl LayoutTrial {
    fn of(sample: &[u8], mut at: usize, is_whole: bool, delimiter: u8, options: &CsvOptions) -> Result<Self> {
        let CsvOptions { quote, escape, .. } = *options;
        let mut reader =
            CsvReader::new(CsvDialect { delimiter, quote, escape, skips_spaces: false, ends_in_return: None });
        let mut header = Vec::new();
        if options.header != CsvHeader::Absent && at < sample.len() {
            let line = &sample[at..];
            let taken = reader.take(line, is_whole).map_err(|error| error.context("the header"))?;
            if taken == 0 {
                return Err(malformed(format!("its header does not end within {SAMPLE_BYTES} bytes")));
            } else if options.header != CsvHeader::Ignored {
                crate::text::utf8(&line[..taken])?;
            }
            header.extend(reader.fields(line).map(|field| String::from_utf8_lossy(field.text).trim().to_owned()));
            let is_spaced = line[..taken].windows(2).all(|pair| pair[0] != delimiter || pair[1] == b' ');
            reader.dialect.skips_spaces = options.header == CsvHeader::Followed && header.len() > 1 && is_spaced;
            at += taken;
        }
        let mut layout = CsvLayout { dialect: reader.dialect, rows_start: at, header, width: 0 };
        let mut stray_quotes = StrayQuotes::None;
        for _ in 0..SAMPLE_RECORDS {
            let rest = &sample[at..];
            match reader.take(rest, is_whole) {
                Ok(0) => break,
                Ok(taken) => at += taken,
                Err(_) => return Ok(Self { layout, is_even: false, stray_quotes }),
            }
            for field in reader.fields(rest).filter(|it| !it.is_quoted) {
                stray_quotes = stray_quotes.max(match field.text.iter().filter(|&&byte| Some(byte) == quote).count() {
                    0 => StrayQuotes::None,
                    count if count % 2 == 0 => StrayQuotes::Paired,
                    _ => StrayQuotes::Unpaired,
                });
            }
            if layout.width == 0 && !reader.is_blank(rest) {
                layout.width = reader.width();
                layout.dialect = reader.dialect;
            }
            if reader.is_row(rest, layout.width(options)).is_err() {
                return Ok(Self { layout, is_even: false, stray_quotes });
            }
        }
        Ok(Self { layout, is_even: true, stray_quotes })
    }
}
