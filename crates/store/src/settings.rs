//! The object client's sizes and intervals.

use std::time::Duration;

use silt_core::error::SqlState;
use silt_core::settings::MIB;
use silt_core::{Error, Result};

/// How many requests of one long read or one multipart upload are in flight at once.
pub(crate) const MAX_REQUESTS_PER_CALL: usize = 16;

/// S3's limit, for all parts but the last.
const MIN_PART_BYTES: usize = 5 << 20;

silt_core::settings! {
    pub struct StoreSettings {
        /// How many requests one process may have in flight. When the store throttles, the limit falls for a while.
        pub max_requests: usize = 256,
        /// How many of those requests may be for background work, such as folds and checkpoints.
        pub max_background_requests: usize = 64,
        /// A longer read is split into parallel requests, because one connection has limited bandwidth.
        pub max_read_bytes: u64 = 4 * MIB,
        /// A larger object is sent to S3 as a multipart upload, in parts of this size. S3 needs at least 5 MiB.
        pub upload_part_bytes: usize = 8 << 20,
        /// One attempt is abandoned after this long, plus the time that its bytes take at `min_bytes_per_second`.
        pub attempt_timeout: Duration = Duration::from_secs(5),
        /// A request fails after this long, plus the same allowance for its bytes. Queueing and retries count.
        pub request_timeout: Duration = Duration::from_secs(20),
        /// The slowest transfer that the two timeouts allow for.
        pub min_bytes_per_second: u64 = MIB,
        /// How many of each hundred requests may be sent a second time because the first attempt is slow.
        pub max_hedge_percent: u32 = 10,
    }
}

impl StoreSettings {
    /// Refuses values with which every large upload would fail.
    pub fn check(&self) -> Result<()> {
        if self.upload_part_bytes < MIN_PART_BYTES {
            return Err(Error::invalid(SqlState::INVALID_PARAMETER, "store.upload_part_bytes must be at least 5MiB"));
        }
        Ok(())
    }
}
