//! How a part is represented: as vectors in memory, and as a Parquet file, a key index and a delete bitmap in the store.
//!
//! A part is divided into *blocks* of [`BLOCK_ROWS`] rows; only its last may be shorter. A chunk is one block, and a
//! file's blocks are its Parquet row groups. One column of one block is a [`Vector`], which is what delta nodes
//! keep, what crosses the network, and what query nodes cache and scan.

mod bitmap;
mod file;
#[cfg(test)]
mod formats;
#[cfg(test)]
mod fuzz;
pub mod index;
pub mod numeric;
mod prefetch;
pub mod vector;
mod widest;

pub use bitmap::DeleteBitmap;
pub use file::{
    BlockEncoder, ColumnPages, EncodedBlock, FileLayout, FileWriter, PageDirectory, PageLocation, WrittenFile,
};
pub use prefetch::{prefetch, prefetch_ahead, prefetch_at};
pub use vector::{Bounds, Vector, VectorBuilder, arrow_type};
pub use widest::widest;

/// A row's place in its block fits 16 bits, and so does a dictionary code.
pub const BLOCK_ROWS: u32 = 1 << 16;

/// The most text or bytes that one column of one block may hold. Whoever fills a block ends it before this.
pub const MAX_VECTOR_BYTES: usize = i32::MAX as usize;
