//! Linux's counters for the block device that holds a cluster's folder. They count every program's writes to it.
//!
//! The counters of each process will not do: a small write is charged for the whole of the large page that it dirties.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

const SECTOR_BYTES: f64 = 512.0;

/// All but the last are so far.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct DeviceSample {
    pub written_bytes: f64,
    pub discarded_bytes: f64,
    pub busy_seconds: f64,
    /// The waits of all requests, added up.
    pub queued_seconds: f64,
    /// What the whole machine has yet to write.
    pub dirty_bytes: f64,
}

impl DeviceSample {
    /// `None` if the folder is on no one device, as when it is in memory.
    pub fn of(folder: &Path) -> Option<DeviceSample> {
        let device = folder.metadata().ok()?.dev();
        let (major, minor) = (device >> 8 & 0xfff, device & 0xff | device >> 12 & 0xfff00);
        let stat = std::fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?;
        let field = |index| stat.split_whitespace().nth(index)?.parse::<f64>().ok();
        let memory = std::fs::read_to_string("/proc/meminfo").ok()?;
        let dirty_kib: f64 = memory.split_once("Dirty:")?.1.split_whitespace().next()?.parse().ok()?;
        Some(DeviceSample {
            written_bytes: field(6)? * SECTOR_BYTES,
            discarded_bytes: field(13).unwrap_or(0.0) * SECTOR_BYTES,
            busy_seconds: field(9)? / 1e3,
            queued_seconds: field(10)? / 1e3,
            dirty_bytes: dirty_kib * 1024.0,
        })
    }
}
