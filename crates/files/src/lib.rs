//! Reads files as their writers meant them, or refuses them with the cause.
//!
//! The guess of `silt load --create`, a load of local files and a load from a bucket all read with this crate, so they cannot
//! disagree about a file. It knows a table only as a [`Target`], and writes nothing.
//!
//! ```text
//! folder ─▶ which files ─┬─▶ gzip ─▶ charset ─▶ CSV or JSON ─┬─▶ names matched with columns ─▶ the caller's rows
//!                        └─▶ footer ─▶ pages checked ─▶ Arrow ┘
//! ```
//!
//! | module | what it holds |
//! |---|---|
//! | `listing`, [`folder`], [`exports`] | Which files of a folder are data, whether they are all there, and the values in their paths. |
//! | `input`, `target` | A file on a disk or in a bucket, and the table that it goes into. |
//! | [`text`], [`csv`], [`json`] | From bytes to text, and from text to fields. |
//! | [`parquet`] | From bytes that may be hostile to Arrow's arrays. |
//! | [`exact`], [`dates`] | Values that would change on their way into a column, or that can be read in two ways. |
//! | [`guess`] | The columns of a new table. |
//!
//! A refusal names the option of `silt load` that settles it. `COPY` has an option of the same name.

pub mod csv;
pub mod dates;
pub mod exact;
pub mod exports;
pub mod folder;
pub mod guess;
mod input;
pub mod json;
mod listing;
pub mod parquet;
mod target;
pub mod text;

use silt_core::Error;
use silt_core::error::SqlState;

pub use self::input::InputFile;
pub use self::listing::{list_local, list_objects};
pub use self::target::{MatchedColumns, Target, TargetColumn};

#[cold]
fn malformed(why: impl ToString) -> Error {
    Error::invalid(SqlState::BAD_COPY_FORMAT, why)
}

/// The start of a value, fit for a message.
fn shown(text: &[u8]) -> String {
    const SHOWN_BYTES: usize = 64;
    let start = String::from_utf8_lossy(&text[..text.len().min(SHOWN_BYTES)]).replace(char::is_control, " ");
    format!("{start}{}", if text.len() > SHOWN_BYTES { "…" } else { "" })
}
