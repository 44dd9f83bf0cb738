//! `COPY`'s text and CSV formats, by PostgreSQL's rules. A CSV file has [others](super::csv_file).
//!
//! In both, a field is usually a plain piece of its line and is passed on as that. Only one with a backslash (text) or
//! a quote (CSV) is spelled out in a buffer first.

use std::sync::Arc;

use memchr::{memchr, memchr2, memchr3};
use silt_core::Result;
use silt_files::text::{find_any, spells_null};

use super::options::{CopyFormat, CopyHeader, CopyOptions, Forced};
use super::plain_line;
use super::row::CopyRow;

pub(super) struct DelimitedDecoder {
    options: Arc<CopyOptions>,
    forced: Vec<Forced>,
    header: CopyHeader,
    /// Whether there has been a line with only `\.`.
    has_ended: bool,
    /// Whether it is an error for data to follow that line. A client may send anything there, as to PostgreSQL.
    is_file: bool,
    /// Whether lines end in a carriage return alone. As in PostgreSQL, the first line decides for all.
    pub ends_in_return: Option<bool>,
    /// How far the search for the line's end has got, so that a long line in small messages is searched only once.
    searched: usize,
    in_quotes: bool,
    spelled: Vec<u8>,
    /// Where each field of a [plain line](plain_line) ends. It is empty if every line must be read a field at a time.
    pub field_ends: Vec<usize>,
}

impl DelimitedDecoder {
    pub fn new(options: &Arc<CopyOptions>, row: &CopyRow, is_file: bool) -> Result<Self> {
        let forced = options.forced((0..row.columns.len()).map(|field| row.name_of(field).to_owned()))?;
        let (options, header) = (options.clone(), options.header);
        Ok(Self {
            field_ends: vec![0; if forced.is_empty() { row.columns.len() } else { 0 }],
            options,
            forced,
            header,
            has_ended: false,
            is_file,
            ends_in_return: None,
            searched: 0,
            in_quotes: false,
            spelled: Vec::new(),
        })
    }

    /// Takes one line, if it is whole. Returns how many bytes that was.
    pub fn take(&mut self, input: &[u8], is_last: bool, row: &mut CopyRow) -> Result<usize> {
        if self.has_ended && self.is_file && !input.trim_ascii().is_empty() {
            return Err(row.malformed(None, "there is data after the end marker \\."));
        } else if self.has_ended || input.is_empty() {
            return Ok(input.len());
        }
        if let Some(taken) = self.take_plain(input, row)? {
            return Ok(taken);
        }
        let end = if self.options.format == CopyFormat::Csv {
            self.end_of_csv_line(input)
        } else {
            self.end_of_text_line(input)
        };
        let (line, taken) = match end {
            // A line feed may follow in the next message.
            Some(end) if input[end..] == *b"\r" && !is_last => return Ok(0),
            Some(end) => {
                let is_pair = input[end..].starts_with(b"\r\n");
                let is_return = input[end] == b'\r' && !is_pair;
                if *self.ends_in_return.get_or_insert(is_return) != is_return {
                    let found = if is_return { "a carriage return" } else { "a line feed" };
                    let why = format!("it has {found} that is not quoted or escaped, and that does not end its lines");
                    return Err(row.malformed(None, &why));
                }
                (&input[..end], end + 1 + usize::from(is_pair))
            }
            None if is_last => (input, input.len()),
            None => return Ok(0),
        };
        self.searched = 0;
        match std::mem::replace(&mut self.header, CopyHeader::Absent) {
            _ if line == b"\\." => self.has_ended = true,
            CopyHeader::Absent if line.is_empty() && row.columns.is_empty() => row.end(0)?,
            CopyHeader::Absent => {
                let fields = self.split(line, row, |row, field, value| row.set(field, value, false))?;
                row.end(fields)?;
            }
            CopyHeader::Present => {}
            CopyHeader::Match => {
                let wrong = |row: &CopyRow| row.malformed(None, "the header does not name the columns that are copied");
                let check = |row: &mut CopyRow, field: usize, name: Option<&[u8]>| {
                    let matches = field < row.columns.len() && name == Some(row.name_of(field).as_bytes());
                    if matches { Ok(()) } else { Err(wrong(row)) }
                };
                // Spreadsheets begin a file with a byte order mark.
                let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
                if self.split(line, row, check)? < row.columns.len() {
                    return Err(wrong(row));
                }
            }
        }
        Ok(taken)
    }

    /// Takes a whole line of data that has no quote, and no escape but those of its nulls. Any other is left as it is.
    #[inline]
    fn take_plain(&mut self, input: &[u8], row: &mut CopyRow) -> Result<Option<usize>> {
        let is_data = self.header == CopyHeader::Absent;
        if !is_data || self.searched > 0 || self.ends_in_return == Some(true) || self.field_ends.is_empty() {
            return Ok(None);
        }
        let Some(line) = plain_line::split(input, &self.options, &mut self.field_ends) else { return Ok(None) };
        self.ends_in_return = Some(false);
        for (field, place) in plain_line::fields(&self.field_ends).enumerate() {
            match &input[place.clone()] {
                text if spells_null(text, &self.options.null) => row.set(field, None, false)?,
                text => row.set_in_line(field, &input[place.start..], text.len(), line.is_ascii)?,
            }
        }
        row.end(self.field_ends.len())?;
        Ok(Some(line.size_bytes))
    }

    fn end_of_text_line(&mut self, input: &[u8]) -> Option<usize> {
        while let Some(found) = memchr2(b'\n', b'\r', &input[self.searched..]) {
            self.searched += found;
            if input[..self.searched].iter().rev().take_while(|&&byte| byte == b'\\').count() % 2 == 0 {
                return Some(self.searched);
            }
            self.searched += 1;
        }
        self.searched = input.len();
        None
    }

    fn end_of_csv_line(&mut self, input: &[u8]) -> Option<usize> {
        let CopyOptions { quote, escape, .. } = *self.options;
        let find =
            |rest, in_quotes| if in_quotes { memchr2(quote, escape, rest) } else { memchr3(b'\n', b'\r', quote, rest) };
        while let Some(found) = find(&input[self.searched..], self.in_quotes) {
            let at = self.searched + found;
            self.searched = at;
            match input[at] {
                byte if byte == quote => self.in_quotes = !self.in_quotes,
                _ if !self.in_quotes => return Some(at),
                // What it escapes may be in the next message.
                _ => self.searched += usize::from([quote, escape].contains(input.get(at + 1)?)),
            }
            self.searched += 1;
        }
        self.searched = input.len();
        None
    }

    /// Returns how many fields there were.
    #[inline]
    fn split(
        &mut self,
        mut line: &[u8],
        row: &mut CopyRow,
        mut each: impl FnMut(&mut CopyRow, usize, Option<&[u8]>) -> Result<()>,
    ) -> Result<usize> {
        let CopyOptions { format, delimiter, quote, escape, ref null, .. } = *self.options;
        let special = if format == CopyFormat::Csv { quote } else { b'\\' };
        for field in 0.. {
            let mut len = find_any(line, [delimiter, special]);
            let is_plain = line.get(len) != Some(&special);
            if !is_plain {
                self.spelled.clear();
                len = match format {
                    CopyFormat::Csv => unquote(line, delimiter, quote, escape, &mut self.spelled)
                        .ok_or_else(|| row.malformed(None, "a quoted field never ends"))?,
                    _ => unescape(line, delimiter, &mut self.spelled),
                };
            }
            let (raw, rest) = line.split_at(len);
            let value = if is_plain { raw } else { &self.spelled };
            let is_null = match self.forced.get(field) {
                Some(forced) => forced.is_null(!is_plain, spells_null(value, null), spells_null(raw, null)),
                None => spells_null(raw, null),
            };
            each(row, field, (!is_null).then_some(value))?;
            let [_delimiter, rest @ ..] = rest else { return Ok(field + 1) };
            line = rest;
        }
        unreachable!("a line ends")
    }
}

/// Spells out a line's first field, and returns its length in the line.
fn unescape(line: &[u8], delimiter: u8, out: &mut Vec<u8>) -> usize {
    let mut rest = line;
    loop {
        let plain;
        (plain, rest) = rest.split_at(find_any(rest, [delimiter, b'\\']));
        out.extend_from_slice(plain);
        let byte;
        (byte, rest) = match *rest {
            [b'\\', b'0'..=b'7', ..] => digits(&rest[1..], 8, 3),
            [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => digits(&rest[2..], 16, 2),
            [b'\\', letter, ref rest @ ..] => {
                (memchr(letter, b"bfnrtv").map_or(letter, |index| b"\x08\x0c\n\r\t\x0b"[index]), rest)
            }
            [b'\\'] => return line.len(),
            _ => return line.len() - rest.len(),
        };
        out.push(byte);
    }
}

fn digits(text: &[u8], radix: u32, most: usize) -> (u8, &[u8]) {
    let digits = text.iter().take(most).map_while(|&digit| char::from(digit).to_digit(radix));
    let (value, count) = digits.fold((0, 0), |(value, count), digit| (value * radix + digit, count + 1));
    (value as u8, &text[count..])
}

/// As [`unescape`], for CSV. Quotes may open and close anywhere in a field.
fn unquote(line: &[u8], delimiter: u8, quote: u8, escape: u8, out: &mut Vec<u8>) -> Option<usize> {
    let mut rest = line;
    let mut in_quotes = false;
    loop {
        let plain;
        (plain, rest) = rest.split_at(find_any(rest, [quote, if in_quotes { escape } else { delimiter }]));
        out.extend_from_slice(plain);
        match *rest {
            [first, second, ..] if in_quotes && first == escape && (second == quote || second == escape) => {
                out.push(second);
                rest = &rest[1..];
            }
            [byte, ..] if byte == quote => in_quotes = !in_quotes,
            [byte, ..] if in_quotes => out.push(byte),
            _ => return (!in_quotes).then_some(line.len() - rest.len()),
        }
        rest = &rest[1..];
    }
}
