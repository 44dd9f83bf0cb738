//! The columns of a new table, from the files that are to fill it.
//!
//! The first file says which columns there are, and each takes a type that holds its values in all the files. A guess never
//! changes what a value says, and never makes two keys one.

mod parquet;
mod spelling;
mod text;

use silt_core::ColumnType;

pub use self::parquet::guess_parquet;
pub use self::text::{TextFormat, TextGuess};

pub struct GuessedColumn {
    pub name: String,
    pub ty: ColumnType,
    /// Why it is `TEXT`, where a user may have expected otherwise.
    pub note: Option<&'static str>,
}

/// The index of a file's column among those that are known. SQL folds the names that were not quoted.
fn position<'a>(known: impl Iterator<Item = &'a str> + Clone, name: &str) -> Option<usize> {
    let find = |name: &str| known.clone().position(|known| known == name);
    find(name).or_else(|| find(&name.to_ascii_lowercase()))
}
