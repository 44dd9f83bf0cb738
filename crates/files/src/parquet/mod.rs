//! Parquet files, which may be hostile. The library panics on some, so every call into it is contained.
//!
//! A file is read in four steps, each of which bounds the memory of the next:
//!
//! 1. Its [`ParquetFooter`] is checked and parsed.
//! 2. That is divided into runs of [`RowGroups`].
//! 3. The bytes of one run become [`CheckedGroups`], which know from their pages what decoding will take.
//! 4. A [`ParquetReader`] gives their rows, a batch at a time.

mod footer;
mod groups;
mod pages;
mod range_index;
mod reader;
mod thrift;
mod times;
mod values;

use silt_core::error::contain_panics;
use silt_core::{ErrorKind, Result};

pub use self::footer::{ParquetFooter, RowGroups};
pub use self::groups::{CheckedGroups, DECODING_MEMORY_BYTES};
pub use self::reader::{ParquetFile, ParquetReader};
pub use self::times::with_exported_infinity;
pub use self::values::TypedValues;
pub(crate) use self::values::meant_type;

/// Runs the library on bytes from outside. Whatever goes wrong is the fault of those bytes.
fn decoding<T>(decode: impl FnOnce() -> Result<T>) -> Result<T> {
    contain_panics("it", decode).map_err(|error| match error.kind {
        ErrorKind::Invalid(_) => error,
        _ => crate::malformed(format!("cannot read it as Parquet: {error}")),
    })
}
