//! Keeps the allocator's **slack**, the memory that is resident but holds nothing, from pushing the cache out.
//!
//! The allocator returns only whole pages of its own, which have up to 4 MiB. Cached values and the short-lived buffers of queries
//! have the same sizes and share those pages, so few ever become empty. Evicting then frees nothing, and the cache shrinks to its floor.
//!
//! So while there is much slack and little room, the process is *thrifty*: each large block goes back to the kernel as it is freed.
//! Whoever gets that block next pays a fault for every page of it, which is why this is not always done.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use nix::libc;
use silt_core::settings::MIB;

/// Slack that is already there goes only when its blocks are used again. So thrift begins this far ahead of a growing cache.
const LEAD_BYTES: u64 = 256 * MIB;
/// Less slack than this fraction of the limit is not worth the faults.
const MIN_SLACK_FRACTION: u64 = 16;

/// The size of the kernel's pages while the process is thrifty, and otherwise zero.
static THRIFTY_PAGE_BYTES: AtomicUsize = AtomicUsize::new(0);

pub(super) struct Room {
    pub limit_bytes: u64,
    pub slack_bytes: u64,
    /// How far the usage is below the mark up to which the cache may grow.
    pub free_bytes: u64,
    /// How far the cache is below its full size.
    pub unfilled_bytes: u64,
}

impl Room {
    pub fn calls_for_thrift(&self) -> bool {
        self.slack_bytes > self.limit_bytes / MIN_SLACK_FRACTION
            && self.free_bytes <= self.unfilled_bytes.min(LEAD_BYTES)
    }
}

pub(super) fn set_thrifty(is_thrifty: bool, page_bytes: u64) {
    THRIFTY_PAGE_BYTES.store(if is_thrifty { page_bytes as usize } else { 0 }, Relaxed);
}

pub(super) fn is_thrifty() -> bool {
    THRIFTY_PAGE_BYTES.load(Relaxed) > 0
}

/// If the process is thrifty, gives the kernel the pages that lie wholly within a block.
///
/// # Safety
///
/// The caller owns the block, and is about to free it.
pub(super) unsafe fn discard(block: *mut u8, bytes: usize) {
    let page_bytes = THRIFTY_PAGE_BYTES.load(Relaxed);
    if page_bytes == 0 {
        return;
    }
    // The allocator is about to write a link at the block's start, so that page stays.
    let start = (block.addr() + 1).next_multiple_of(page_bytes);
    let end = (block.addr() + bytes) / page_bytes * page_bytes;
    if start < end {
        // SAFETY: the range is within the block, whose contents nobody will read. If the call fails, the pages only stay.
        unsafe { libc::madvise(block.with_addr(start).cast(), end - start, libc::MADV_DONTNEED) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_thrifty_only_while_slack_is_about_to_be_in_the_way() {
        let is_thrifty = |slack, free, unfilled| {
            let [slack_bytes, free_bytes, unfilled_bytes] = [slack, free, unfilled].map(|mib: u64| mib * MIB);
            Room { limit_bytes: 8192 * MIB, slack_bytes, free_bytes, unfilled_bytes }.calls_for_thrift()
        };
        assert!(is_thrifty(2000, 200, 1000) && is_thrifty(2000, 0, 0));
        assert!(!is_thrifty(2000, 1000, 4000) && !is_thrifty(2000, 100, 0) && !is_thrifty(300, 0, 1000));
    }
}
