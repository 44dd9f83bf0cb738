//! How the pages of one column of a block are compressed.
//!
//! Nearly all that a file can lose by compression is in its long texts, and there Zstandard leaves half of what LZ4 does.
//! Packed integers and dictionary codes hardly gain by it, and scans read those most. So they keep LZ4, which is quicker to read.
//!
//! A lost file must be made again byte for byte. So a change to what is written, even by a new release of a library, needs
//! a new data version, and the writer must go on knowing the old ways.

use std::cell::RefCell;

use parquet::basic::Compression;
use serde::{Deserialize, Deserializer, Serialize};
use silt_core::version;
use zstd::bulk::Compressor;

/// The first data version that has Zstandard.
pub(super) const ZSTD_VERSION: u16 = 18;
/// The fastest level that codes literals by their frequency.
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(ZSTD_LEVEL).expect("the level exists").into();
}

/// The first two are stored as `false` and `true` were.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum PageCodec {
    None,
    Lz4,
    Zstd,
}

impl PageCodec {
    pub fn of(compression: Compression) -> Self {
        match compression {
            Compression::UNCOMPRESSED => Self::None,
            Compression::LZ4_RAW => Self::Lz4,
            Compression::ZSTD(_) => Self::Zstd,
            other => unreachable!("nothing is written with {other}"),
        }
    }

    pub fn in_parquet(self) -> Compression {
        match self {
            Self::None => Compression::UNCOMPRESSED,
            Self::Lz4 => Compression::LZ4_RAW,
            Self::Zstd => Compression::ZSTD(Default::default()),
        }
    }

    pub fn compress(self, plain: &[u8]) -> std::io::Result<Vec<u8>> {
        match self {
            Self::None => Ok(plain.to_vec()),
            Self::Lz4 => lz4::block::compress(plain, None, false),
            Self::Zstd => COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(plain)),
        }
    }

    /// Older data says only whether pages are compressed.
    pub fn of_any_version<'de, D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if version::being_read() >= ZSTD_VERSION {
            return Self::deserialize(from);
        }
        Ok(if bool::deserialize(from)? { Self::Lz4 } else { Self::None })
    }
}
