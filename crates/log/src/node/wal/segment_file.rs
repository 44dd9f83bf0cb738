//! One file of the write-ahead log, and its name. [`segments`](super::segments) describes what is in it.

use std::sync::Arc;

use silt_host::disk::DiskFile;

pub(super) const PREFIX: &str = "wal-";

pub(super) struct Segment {
    /// The index of its first entry.
    pub first: u64,
    /// Zero for a file that was new.
    pub mask: u32,
    pub file: Arc<dyn DiskFile>,
}

impl Segment {
    pub fn name(&self) -> String {
        name(self.first, self.mask)
    }
}

pub(super) fn name(first: u64, mask: u32) -> String {
    if mask == 0 { format!("{PREFIX}{first:020}") } else { format!("{PREFIX}{first:020}-{mask:08x}") }
}

pub(super) fn first_and_mask(name: &str) -> Option<(u64, u32)> {
    let numbers = name.strip_prefix(PREFIX)?;
    let (first, mask) = numbers.split_once('-').unwrap_or((numbers, "0"));
    first.parse().ok().zip(u32::from_str_radix(mask, 16).ok())
}
