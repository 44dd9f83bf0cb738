//! The format of a pack, and the request that asks a replica to write some.
//!
//! A pack is a sequence of spans, each in its own checksummed envelope. Only the manifest knows where they are.
//! A large span's envelope may be compressed, inside a second one.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::Checkpoint;
use silt_core::envelope::Format;
use silt_core::{Error, Lsn, Result};
use silt_host::rpc::Lane;

use super::StoredTablet;
use super::spans::PackSpan;
use crate::messages::TabletRequest;
use crate::tablet::image::{Items, Stream};
use crate::tablet::steps::SavedStep;

pub(crate) const FORMAT: Format = Format { name: "a span of a pack", magic: *b"SPAK" };
/// It holds a whole envelope of [`FORMAT`], as one frame of Zstandard.
pub(crate) const COMPRESSED: Format = Format { name: "a compressed span of a pack", magic: *b"SPAZ" };

/// Smaller spans are those of quiet tables, which are many and take little room.
const MIN_COMPRESSED_BYTES: usize = 256 << 10;
/// The fastest level that codes literals by their frequency.
const ZSTD_LEVEL: i32 = 1;

/// What one envelope of a pack holds: which items of which stream, and those items.
pub(crate) type SpanContents = (Stream, Range<u64>, Items);

/// Asked at a checkpoint LSN, or at a pin before it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pack {
    pub open_checkpoint: Lsn,
    /// Their spans need not be written again.
    pub others: Vec<Checkpoint>,
    /// But the packs of checkpoints before this LSN may hold erased rows, so no span stays in them.
    pub repack_before: Lsn,
    /// Whether the tablet's table was dropped or truncated, so that any node must answer for it.
    pub has_departed: bool,
}

impl TabletRequest for Pack {
    const METHOD: &'static str = "delta.pack";
    const LANE: Lane = Lane::Bulk;
    const IS_LONG_RUNNING: bool = true;
    type Answer = StoredTablet;
}

pub(crate) fn encode(contents: &SpanContents) -> Result<Vec<u8>> {
    let plain = FORMAT.encode(contents);
    if plain.len() < MIN_COMPRESSED_BYTES {
        return Ok(plain);
    }
    let frame = Bytes::from(zstd::bulk::compress(&plain, ZSTD_LEVEL).map_err(Error::internal)?);
    Ok(if frame.len() <= plain.len() - plain.len() / 8 { COMPRESSED.encode(&frame) } else { plain })
}

fn contents_of(bytes: &[u8]) -> Result<SpanContents> {
    if !bytes.starts_with(&COMPRESSED.magic) {
        return FORMAT.decode(bytes);
    }
    FORMAT.decode(&zstd::decode_all(&COMPRESSED.decode::<Bytes>(bytes)?[..]).map_err(Error::corrupt)?)
}

/// Reads the span that the manifest names, and refuses any other.
pub(crate) fn decode(bytes: &[u8], stream: Stream, span: &PackSpan) -> Result<Items> {
    match contents_of(bytes).map_err(|error| error.context(&span.extent.object))? {
        (found, range, items) if found == stream && range == span.items => Ok(items),
        _ => Err(Error::corrupt(format!("{} does not hold {stream:?} where it should", span.extent.object))),
    }
}

pub(crate) fn decode_steps(bytes: &[u8], stream: Stream, span: &PackSpan) -> Result<Vec<SavedStep>> {
    match decode(bytes, stream, span)? {
        Items::Steps(steps) => Ok(steps),
        _ => Err(Error::corrupt(format!("{} holds no steps of the log", span.extent.object))),
    }
}

#[cfg(test)]
mod tests {
    use silt_core::{ChunkId, Extent, TabletId};

    use super::*;

    #[test]
    fn a_large_span_shrinks_and_damage_to_it_is_noticed() {
        let stream = Stream::Rows(ChunkId { tablet: TabletId(1), serial: 0 });
        let span = PackSpan { items: 0..2, extent: Extent { object: "pack".into(), bytes: 0..9 }, pack_bytes: 9 };
        let column = Bytes::from_iter((0..100_000).flat_map(|row: u32| format!("row {row}").into_bytes()));
        let bytes = encode(&(stream, 0..2, Items::Rows(vec![column.clone()]))).unwrap();
        assert!(bytes.len() < column.len() / 2);
        assert!(matches!(decode(&bytes, stream, &span), Ok(Items::Rows(columns)) if columns == [column]));
        for place in [0, 3, 5, 9, bytes.len() / 2, bytes.len() - 1] {
            let mut damaged = bytes.clone();
            damaged[place] ^= b'Z' ^ b'K';
            assert!(decode(&damaged, stream, &span).is_err() && decode(&bytes[..place], stream, &span).is_err());
        }
    }
}
