//! Splits CSV into records and fields.
//!
//! A quote counts only at the start of a field. Most fields are a plain piece of the input, and are passed on as that. One
//! that has escapes goes to `csv-core`, which makes something of any bytes. So its result is accepted only if writing it
//! again gives those same bytes.

use std::ops::Range;

use csv_core::{ReadFieldResult, Reader, ReaderBuilder};
use serde::{Deserialize, Serialize};
use silt_core::{Error, Result};

use crate::text::{Patience, find_any, matching_bytes};
use crate::{malformed, shown};

/// Many times what a table can have. It bounds the memory that a line of bare delimiters takes.
const MAX_FIELDS: usize = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CsvDialect {
    pub delimiter: u8,
    /// Absent if no field is quoted.
    pub quote: Option<u8>,
    /// What precedes a quote inside quotes. If it is absent that is another quote, so long as it cannot be a backslash.
    pub escape: Option<u8>,
    /// Whether the spaces after a delimiter belong to it.
    pub skips_spaces: bool,
    /// Whether lines end in a carriage return alone. The first line decides for all.
    pub ends_in_return: Option<bool>,
}

pub struct CsvReader {
    pub(super) dialect: CsvDialect,
    /// It is built for the first field that needs it.
    library: Option<Box<Reader>>,
    /// The reader of the same text if a backslash escapes.
    rival: Option<Box<Self>>,
    patience: Patience,
    spans: Vec<Span>,
    unescaped: Vec<u8>,
    has_backslash_before_quote: bool,
}

struct Span {
    bytes: Range<usize>,
    form: Quoting,
}

#[derive(Clone, Copy, PartialEq)]
enum Quoting {
    Bare,
    Quoted,
    /// Its bytes are not in the input, but in the reader.
    Unescaped,
}

#[derive(Clone, Copy)]
pub struct CsvField<'a> {
    pub text: &'a [u8],
    pub is_quoted: bool,
}

impl CsvDialect {
    /// Whether its lines can be found from any place, by [`LineCounts`](super::LineCounts).
    pub fn is_divisible(&self) -> bool {
        self.escape.is_none() || self.escape == self.quote
    }
}

impl CsvReader {
    pub fn new(dialect: CsvDialect) -> Self {
        Self {
            dialect,
            library: None,
            rival: None,
            patience: Patience::default(),
            spans: Vec::new(),
            unescaped: Vec::new(),
            has_backslash_before_quote: false,
        }
    }

    /// Takes one record, if it is whole. Returns how many bytes that was. Its fields are then those of the same `input`.
    #[inline]
    pub fn take(&mut self, input: &[u8], is_last: bool) -> Result<usize> {
        if input.is_empty() || !self.patience.is_worth_trying(input, is_last) {
            return Ok(0);
        }
        let taken = self.split(input, is_last)?;
        self.patience.note(input, taken.is_some());
        if let Some(taken) = taken.filter(|_| self.has_backslash_before_quote) {
            self.refuse_second_reading(&input[..taken])?;
        }
        Ok(taken.unwrap_or(0))
    }

    pub fn width(&self) -> usize {
        self.spans.len()
    }

    #[inline]
    pub fn field<'a>(&'a self, input: &'a [u8], index: usize) -> CsvField<'a> {
        let Span { bytes, form } = &self.spans[index];
        let source = if *form == Quoting::Unescaped { &self.unescaped } else { input };
        CsvField { text: &source[bytes.clone()], is_quoted: *form != Quoting::Bare }
    }

    pub fn fields<'a>(&'a self, input: &'a [u8]) -> impl Iterator<Item = CsvField<'a>> {
        (0..self.width()).map(move |index| self.field(input, index))
    }

    /// Whether the record is nothing but delimiters and spaces.
    #[inline]
    pub fn is_blank(&self, input: &[u8]) -> bool {
        self.fields(input).all(|field| !field.is_quoted && field.text.trim_ascii().is_empty())
    }

    /// Whether the record is a row of a file of `width` columns. A blank line is not, and any other width is an error.
    #[inline]
    pub fn is_row(&self, input: &[u8], width: usize) -> Result<bool> {
        if self.width() == width || self.is_blank(input) {
            return Ok(self.width() == width);
        }
        let plural = if self.width() == 1 { "" } else { "s" };
        Err(malformed(format!(
            "it has {} field{plural} where {width} should be, with {:?} between fields; \
             see --delimiter, --quote, --escape and --skip",
            self.width(),
            char::from(self.dialect.delimiter)
        )))
    }

    #[inline]
    fn split(&mut self, input: &[u8], is_last: bool) -> Result<Option<usize>> {
        let CsvDialect { delimiter, quote, skips_spaces, .. } = self.dialect;
        self.spans.clear();
        self.unescaped.clear();
        self.has_backslash_before_quote = false;
        let mut start = if skips_spaces { 0 } else { self.split_before_quotes(input) };
        loop {
            let spaces = input[start..].iter().take_while(|&&byte| byte == b' ' && delimiter != b' ').count();
            let end = match quote.filter(|quote| input.get(start + spaces) == Some(quote)) {
                Some(quote) => match self.quoted(input, start + spaces, quote, is_last)? {
                    Some(end) => end,
                    None => return Ok(None),
                },
                None => {
                    start += if skips_spaces { spaces } else { 0 };
                    let end = start + find_any(&input[start..], [delimiter, b'\n', b'\r']);
                    self.spans.push(Span { bytes: start..end, form: Quoting::Bare });
                    end
                }
            };
            match input[end..] {
                _ if self.spans.len() > MAX_FIELDS => {
                    return Err(malformed(format!("it has more than {MAX_FIELDS} fields")));
                }
                [next, ..] if next == delimiter => start = end + 1,
                // A line feed may follow in the next piece.
                [] | [b'\r'] if !is_last => return Ok(None),
                [] => return Ok(Some(end)),
                _ => return self.line_break(&input[end..]).map(|bytes| Some(end + bytes)),
            }
        }
    }

    /// Takes the fields that end before the first quote or line break, and returns where the next begins. Unlike a search from
    /// each field's start, no step of this waits for the last.
    #[inline]
    fn split_before_quotes(&mut self, input: &[u8]) -> usize {
        let CsvDialect { delimiter, quote, .. } = self.dialect;
        let plain = &input[..memchr::memchr3(b'\n', b'\r', quote.unwrap_or(b'\n'), input).unwrap_or(input.len())];
        let mut start = 0;
        for (word, at) in plain.as_chunks::<8>().0.iter().zip((0..).step_by(8)) {
            let mut found = matching_bytes(u64::from_le_bytes(*word), delimiter);
            while found != 0 && self.spans.len() <= MAX_FIELDS {
                let end = at + found.trailing_zeros() as usize / 8;
                self.spans.push(Span { bytes: start..end, form: Quoting::Bare });
                start = end + 1;
                found &= found - 1;
            }
        }
        start
    }

    /// The length of the line break that begins `rest`.
    #[inline]
    fn line_break(&mut self, rest: &[u8]) -> Result<usize> {
        let is_pair = rest.starts_with(b"\r\n");
        let is_return = rest[0] == b'\r' && !is_pair;
        if *self.dialect.ends_in_return.get_or_insert(is_return) != is_return {
            let found = if is_return { "a carriage return" } else { "a line feed" };
            return Err(malformed(format!("it has {found} that is not quoted, and that does not end its lines")));
        }
        Ok(1 + usize::from(is_pair))
    }

    /// Takes the field whose first quote is at `start`, and returns where it ends.
    #[inline]
    fn quoted(&mut self, input: &[u8], start: usize, quote: u8, is_last: bool) -> Result<Option<usize>> {
        let CsvDialect { delimiter, escape, .. } = self.dialect;
        let close = start + 1 + find_any(&input[start + 1..], [quote, escape.unwrap_or(b'\\')]);
        if let [last, next, ..] = input[close..]
            && last == quote
            && [delimiter, b'\n', b'\r'].contains(&next)
        {
            self.spans.push(Span { bytes: start + 1..close, form: Quoting::Quoted });
            return Ok(Some(close + 1));
        }
        let first = self.unescaped.len();
        let len = self.unescape(&input[start..], quote);
        if start + len == input.len() && !is_last {
            return Ok(None);
        }
        let written = &input[start..start + len];
        let padding = written.iter().rev().take_while(|&&byte| byte == b' ').count();
        let written = &written[..len - padding];
        self.unescaped.truncate(self.unescaped.len().saturating_sub(padding).max(first));
        let has_backslash = escape.is_none() && memchr::memmem::find(written, &[b'\\', quote]).is_some();
        self.has_backslash_before_quote |= has_backslash;
        if !self.is_written_as(first, written, quote) {
            // An escape before an ordinary character stands for itself, but the library drops it.
            let doubled = with_lone_escapes_doubled(written, quote, escape.unwrap_or(quote));
            self.unescaped.truncate(first);
            self.unescape(&doubled, quote);
            if !self.is_written_as(first, &doubled, quote) {
                return Err(badly_quoted(written, has_backslash));
            }
        }
        self.spans.push(Span { bytes: first..self.unescaped.len(), form: Quoting::Unescaped });
        Ok(Some(start + len))
    }

    /// Appends what the library makes of the field that begins `input`, and returns the length of that field.
    fn unescape(&mut self, input: &[u8], quote: u8) -> usize {
        let CsvDialect { delimiter, escape, .. } = self.dialect;
        let library = self.library.get_or_insert_with(|| {
            let escape = escape.filter(|&escape| escape != quote);
            let mut builder = ReaderBuilder::new();
            Box::new(builder.delimiter(delimiter).quote(quote).escape(escape).double_quote(escape.is_none()).build())
        });
        library.reset();
        let (mut read, mut piece) = (0, [0; 256]);
        while read < input.len() {
            let (result, taken, written) = library.read_field(&input[read..], &mut piece);
            self.unescaped.extend_from_slice(&piece[..written]);
            read += taken;
            if matches!(result, ReadFieldResult::Field { .. }) {
                return read - 1;
            }
        }
        read
    }

    /// Whether the value that has been unescaped from `first` on is written as these bytes.
    fn is_written_as(&self, first: usize, written: &[u8], quote: u8) -> bool {
        let escape = self.dialect.escape.unwrap_or(quote);
        let mut rest = written[1..].iter().copied();
        let is_next =
            |&byte: &u8| (byte != quote && byte != escape || rest.next() == Some(escape)) && rest.next() == Some(byte);
        self.unescaped[first..].iter().all(is_next) && rest.eq([quote])
    }

    /// Spark escapes with a backslash, and most others take one as it stands. Few records make sense both ways.
    #[cold]
    fn refuse_second_reading(&mut self, record: &[u8]) -> Result<()> {
        let dialect = CsvDialect { escape: Some(b'\\'), ..self.dialect };
        let rival = self.rival.get_or_insert_with(|| Box::new(Self::new(dialect)));
        if rival.split(record, true).is_ok() && rival.width() == self.spans.len() {
            return Err(malformed(format!(
                "{} is ambiguous, since it has a backslash before a quote; give --escape '\\' if backslashes escape, \
                 as in Spark's files, or --escape '\"' if they stand for themselves",
                shown(record.trim_ascii_end())
            )));
        }
        Ok(())
    }
}

fn with_lone_escapes_doubled(mut written: &[u8], quote: u8, escape: u8) -> Vec<u8> {
    let mut doubled = Vec::with_capacity(written.len());
    while let Some(&byte) = written.split_off_first() {
        doubled.push(byte);
        if byte == escape && escape != quote {
            let is_followed = written.first().is_some_and(|next| [quote, escape].contains(next));
            doubled.push(if is_followed { *written.split_off_first().expect("it was seen") } else { escape });
        }
    }
    doubled
}

#[cold]
fn badly_quoted(written: &[u8], has_backslash: bool) -> Error {
    let advice = match has_backslash {
        true => "if a backslash escapes its quotes, as in Spark's files, give --escape '\\'",
        false => "if its quotes stand for themselves, give --quote ''",
    };
    malformed(format!(
        "the field {} begins with a quote, but does not end at the quote that closes it; {advice}",
        shown(written)
    ))
}
