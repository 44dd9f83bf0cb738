//! Finds where the rows of a large file begin, from ranges of it that are read apart.
//!
//! A line break may be inside quotes, and only what comes before it can tell. So the line breaks of each range are counted
//! once for every state in which the range could begin. [`row_starts`] then goes through the counts in order, and knows at
//! each range which state is true.
//!
//! ```text
//! 1,"a⏎ │ b"⏎2,c⏎3, │ d⏎        The first range ends inside quotes, so the second begins there.
//!           ▲          ▲        A section starts after the first true line break of each range.
//! ```

use serde::{Deserialize, Serialize};

use super::records::CsvDialect;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum CsvPlace {
    FieldStart,
    /// In a field that is not quoted, where a quote means nothing.
    Bare,
    InQuotes,
    /// Just after a quote that either closes its field, or is the first of a pair.
    AfterQuote,
}

/// The line breaks of one range, for each [`CsvPlace`] in which it could begin.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LineCounts([LineBreaks; 4]);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct LineBreaks {
    count: u64,
    /// The offset in the file just after the first.
    after_first: Option<u64>,
    end: CsvPlace,
}

impl Default for LineCounts {
    fn default() -> Self {
        use CsvPlace::*;
        Self([FieldStart, Bare, InQuotes, AfterQuote].map(|end| LineBreaks { count: 0, after_first: None, end }))
    }
}

impl LineCounts {
    /// Counts more text, which is at `offset` in its file. JSON has no dialect, because its strings hold no line break.
    pub fn add(&mut self, text: &[u8], offset: u64, dialect: Option<CsvDialect>) {
        use CsvPlace::*;
        let (delimiter, quote) = dialect.map_or((b'\n', None), |dialect| (dialect.delimiter, dialect.quote));
        let mut start = 0;
        for at in memchr::memchr2_iter(b'\n', quote.unwrap_or(b'\n'), text).chain([text.len()]) {
            // Between two quotes or line feeds, only the last byte that is not a space matters.
            let between = &text[start.min(at)..at];
            let last = between.iter().rfind(|&&byte| byte != b' ' || delimiter == b' ');
            let after = last.map(|&last| if last == delimiter || last == b'\r' { FieldStart } else { Bare });
            for breaks in &mut self.0 {
                let place = match breaks.end {
                    InQuotes => InQuotes,
                    AfterQuote if !between.is_empty() => after.unwrap_or(Bare),
                    place => after.unwrap_or(place),
                };
                breaks.end = match (text.get(at), place) {
                    (None, _) | (Some(b'\n'), InQuotes) => place,
                    (Some(b'\n'), _) => {
                        breaks.count += 1;
                        breaks.after_first.get_or_insert(offset + at as u64 + 1);
                        FieldStart
                    }
                    (_, FieldStart | AfterQuote) => InQuotes,
                    (_, InQuotes) => AfterQuote,
                    (_, Bare) => Bare,
                };
            }
            start = at + 1;
        }
    }
}

/// The offset of the first row that begins in each range but the first, and how many lines come before it. The first range
/// must begin at a row.
pub fn row_starts(counts: impl IntoIterator<Item = LineCounts>) -> Vec<(u64, u64)> {
    let (mut place, mut lines, mut starts) = (CsvPlace::FieldStart, 0, Vec::new());
    for (range, counts) in counts.into_iter().enumerate() {
        let breaks = counts.0[place as usize];
        starts.extend(breaks.after_first.filter(|_| range > 0).map(|start| (start, lines + 1)));
        place = breaks.end;
        lines += breaks.count;
    }
    starts
}
