//! What a node asks of a rollup's holders.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_cells::SliceRequest;
use silt_host::rpc::{Lane, Request};

use crate::feed::TableAt;
use crate::key::RollupKey;

#[derive(Serialize, Deserialize)]
pub(crate) struct AskPresence(pub RollupKey);

/// What one node itself has of a rollup. Of what it has heard from others, it passes on only a division.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Presence {
    Absent,
    Building,
    Held(RollupSize),
    Suspended(String),
    /// It is suspended, and other rollups have most of the node's memory. So another node might hold it.
    Crowded(String),
    /// It has shards. The node may still hold the undivided cells.
    Divided(Option<RollupSize>),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RollupSize {
    pub cells: u64,
    pub bytes: u64,
    pub changes_per_second: u64,
}

impl Request for AskPresence {
    const METHOD: &'static str = "rollup.presence";
    type Reply = Presence;
}

/// Asks for a slice, already summed by the keys that the reader wants.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadSlice {
    pub rollup: RollupKey,
    pub table: TableAt,
    pub request: SliceRequest,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum SliceReply {
    Run {
        run: Bytes,
        cells_visited: u64,
    },
    /// Another holder would do no better.
    OutOfReach,
    NotHeld,
}

impl Request for ReadSlice {
    const METHOD: &'static str = "rollup.slice";
    const LANE: Lane = Lane::Bulk;
    type Reply = SliceReply;
}

/// Asks for a [page](crate::pages) of a rollup, for a node that is to become a holder.
#[derive(Serialize, Deserialize)]
pub(crate) struct CopyRuns {
    pub rollup: RollupKey,
    pub start: CopyStart,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum CopyStart {
    At(TableAt),
    Ticket(u64),
}

impl Request for CopyRuns {
    const METHOD: &'static str = "rollup.copy";
    const LANE: Lane = Lane::Bulk;
    /// The page, and the ticket for the next unless it is the last.
    type Reply = (Vec<Bytes>, Option<u64>);
}
