//! How much memory the process is using, by the kernel's count and by the allocator's. Nothing here allocates.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use nix::libc;

/// The bytes of all live allocations, except for a little that each thread has yet to add.
pub(super) static ALLOCATED_BYTES: AtomicI64 = AtomicI64::new(0);

pub(super) fn allocated_bytes() -> u64 {
    ALLOCATED_BYTES.load(Relaxed).max(0) as u64
}

/// Turns transparent huge pages on or off for what the process touches from now on. They make scans faster, but a block of
/// one byte can then keep two megabytes resident.
pub(super) fn allow_huge_pages(is_allowed: bool) {
    #[cfg(target_os = "linux")]
    nix::sys::prctl::set_thp_disable(!is_allowed).ok();
}

pub(super) struct UsageGauge {
    /// Absent except on Linux. Then only allocations are counted.
    statm: Option<File>,
    pub page_bytes: u64,
}

impl UsageGauge {
    pub fn open() -> Self {
        // SAFETY: it takes no pointer.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
        Self { statm: File::open("/proc/self/statm").ok(), page_bytes }
    }

    /// The resident size, or what it will be once all that has been allocated is written to, if that is more.
    pub fn bytes(&self) -> u64 {
        let (resident_pages, file_pages) = self.pages().unwrap_or_default();
        (resident_pages * self.page_bytes).max(file_pages * self.page_bytes + allocated_bytes())
    }

    /// What it would be if every thread gave back the freed memory that it keeps.
    pub fn live_bytes(&self) -> u64 {
        self.pages().unwrap_or_default().1 * self.page_bytes + allocated_bytes()
    }

    /// How many pages are resident, and how many of those belong to files such as the binary.
    fn pages(&self) -> Option<(u64, u64)> {
        let mut text = [0; 128];
        let length = self.statm.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut fields = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1);
        Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
    }
}
