//! The format of a pack, and the request that asks a replica to write some.
//!
//! A pack is a sequence of spans, each in its own checksummed envelope. Only the manifest knows where they are.

use std::ops::Range;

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

/// Reads the span that the manifest names, and refuses any other.
pub(crate) fn decode(bytes: &[u8], stream: Stream, span: &PackSpan) -> Result<Items> {
    match FORMAT.decode::<SpanContents>(bytes).map_err(|error| error.context(&span.extent.object))? {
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
