//! The compression of proposals' bodies, and of the catalog that a starting node downloads.
//!
//! Every byte of a body crosses the network once for each log node and each delta node. So between machines it is worth
//! Zstandard's entropy coding, which also shrinks digits and identifiers that never repeat. Over loopback, bytes cost
//! less than the CPU time to save them, and LZ4 is the better choice. The sender chooses, and a reader takes either.

use std::cell::RefCell;

use bytes::Bytes;
use silt_core::{Error, Result};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::zstd_sys::ZSTD_EndDirective::{ZSTD_e_end, ZSTD_e_flush};
use zstd::zstd_safe::{InBuffer, MAGICNUMBER, OutBuffer, compress_bound, get_frame_content_size};

/// The fastest level that codes literals by their frequency.
const LEVEL: i32 = 1;
/// A shorter block would not repay the time to make its codes.
const MIN_BLOCK_BYTES: usize = 2048;
/// Neither format can shrink anything more than this, so damaged input cannot ask for unbounded memory.
const MAX_ZSTD_RATIO: usize = 32 << 10;
const MAX_LZ4_RATIO: usize = 256;

thread_local! {
    // Most bodies are so small that setting these up would cost as much as using them.
    static COMPRESSOR: RefCell<Compressor<'static>> = Compressor::new(LEVEL).expect("the level exists").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Copy)]
pub(crate) enum Compression {
    Lz4,
    Zstd,
}

impl Compression {
    pub fn compress(self, plain: &[u8]) -> Bytes {
        match self {
            Self::Lz4 => lz4_flex::compress(plain).into(),
            Self::Zstd => COMPRESSOR.with_borrow_mut(|it| it.compress(plain)).expect("memory cannot fail").into(),
        }
    }
}

/// Appends one Zstandard frame of `plain`, whose parts have these `ends`. Each that is long enough gets entropy codes of its own.
pub(crate) fn compress_blocks(plain: &[u8], ends: &[usize], out: &mut Vec<u8>) {
    let mut parts = Vec::new();
    let mut part_start = 0;
    for &end in ends {
        if end - part_start >= MIN_BLOCK_BYTES && end < plain.len() {
            parts.push(&plain[std::mem::replace(&mut part_start, end)..end]);
        }
    }
    parts.push(&plain[part_start..]);
    out.reserve(parts.iter().map(|part| compress_bound(part.len())).sum());
    let start = out.len();
    let mut out = OutBuffer::around_pos(out, start);
    COMPRESSOR.with_borrow_mut(|compressor| {
        let context = compressor.context_mut();
        context.set_pledged_src_size(Some(plain.len() as u64)).expect("the last frame has ended");
        for (index, part) in parts.iter().enumerate() {
            let ending = if index + 1 == parts.len() { ZSTD_e_end } else { ZSTD_e_flush };
            let mut input = InBuffer::around(part);
            let unwritten_bytes = context.compress_stream2(&mut out, &mut input, ending).expect("memory cannot fail");
            assert!(input.pos() == part.len() && (ending != ZSTD_e_end || unwritten_bytes == 0), "there was room");
        }
    });
}

/// The size that a Zstandard frame says it will have when it is decompressed.
pub(crate) fn plain_size(compressed: &[u8]) -> Result<usize> {
    let size_bytes = get_frame_content_size(compressed).ok().flatten();
    size_bytes.map(|it| it as usize).ok_or_else(|| Error::corrupt("compressed data does not begin with its size"))
}

/// Fails unless the result has exactly `size_bytes`.
///
/// The formats need no tag. No LZ4 block begins with Zstandard's magic number, because it would then refer to bytes
/// before its own start.
pub(crate) fn decompress(compressed: &[u8], size_bytes: usize) -> Result<Bytes> {
    let is_zstd = compressed.starts_with(&MAGICNUMBER.to_le_bytes());
    let max_ratio = if is_zstd { MAX_ZSTD_RATIO } else { MAX_LZ4_RATIO };
    let plain = if size_bytes == 0 || size_bytes > compressed.len() * max_ratio {
        Vec::new()
    } else if is_zstd {
        DECOMPRESSOR.with_borrow_mut(|it| it.decompress(compressed, size_bytes)).map_err(Error::corrupt)?
    } else {
        lz4_flex::decompress(compressed, size_bytes).map_err(Error::corrupt)?
    };
    if plain.len() != size_bytes {
        return Err(Error::corrupt(format!("compressed data does not have the {size_bytes} bytes that it should")));
    }
    Ok(plain.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_formats_are_read_but_only_at_their_true_size() {
        let zstd_inside = Compression::Zstd.compress(&[7; 1000]).to_vec();
        for plain in [b"a".to_vec(), vec![0; 4 << 20], zstd_inside] {
            assert_eq!(plain_size(&Compression::Zstd.compress(&plain)), Ok(plain.len()));
            for compressed in [Compression::Zstd, Compression::Lz4].map(|it| it.compress(&plain)) {
                assert_eq!(decompress(&compressed, plain.len()).unwrap(), plain);
                assert!(decompress(&compressed, plain.len() + 1).is_err());
                assert!(decompress(&compressed, usize::MAX).is_err());
            }
        }
    }
}
