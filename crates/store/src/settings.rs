//! The object client's sizes and intervals.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The most requests in flight from one process. Throttling lowers it for a while.
    pub max_requests: usize,
    /// How many of those may be background work.
    pub max_background_requests: usize,
    /// A longer read is split, because one connection carries only so much.
    pub read_piece_bytes: u64,
    /// A longer put goes to S3 in parts, which may not be under 5 MiB.
    pub upload_part_bytes: usize,
    /// How many pieces or parts of one call are in flight.
    pub pieces_at_once: usize,
    /// Extents this close together are read as one: the gap costs less than another request.
    pub coalesce_gap_bytes: u64,
    /// An attempt is given up after this long, plus the time that its bytes take at `slowest_bytes_per_second`.
    pub attempt_timeout_ms: u64,
    pub slowest_bytes_per_second: u64,
    /// A request fails after this long, plus the same allowance. Queueing and retries count.
    pub request_timeout_ms: u64,
    /// The most hedges, for each hundred requests.
    pub hedge_percent: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_requests: 256,
            max_background_requests: 64,
            read_piece_bytes: 4 << 20,
            upload_part_bytes: 8 << 20,
            pieces_at_once: 16,
            coalesce_gap_bytes: 256 << 10,
            attempt_timeout_ms: 5_000,
            slowest_bytes_per_second: 1 << 20,
            request_timeout_ms: 20_000,
            hedge_percent: 10,
        }
    }
}
