//! CSV as programs and people write it, which is not quite what PostgreSQL's `COPY … FROM STDIN` reads.
//!
//! | in the file | PostgreSQL | here |
//! |---|---|---|
//! | `pipe 5" long` | opens quotes, and joins rows | the text as it stands |
//! | `"say \"hi\""`, `"best" one` | drops the quotes | an error that names the option |
//! | a blank line | an error | nothing, unless the file has just one column |
//! | `a;b` | one field | two, if that is what fits |
//!
//! [`CsvLayout`] settles the dialect and the header from a file's start. A [`CsvReader`] then takes its records, and
//! [`LineCounts`] find where a large file can be divided.

mod layout;
mod lines;
mod records;
#[cfg(test)]
mod tests;

pub(crate) use self::layout::numbered;
pub use self::layout::{CsvHeader, CsvLayout, CsvOptions, SAMPLE_BYTES};
pub use self::lines::{LineCounts, row_starts};
pub use self::records::{CsvDialect, CsvField, CsvReader};
