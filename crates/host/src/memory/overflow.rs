//! A file that serves the large allocations of queries that have been failed, until they notice.
//!
//! One call into Arrow can build gigabytes: it may repeat a long string for each row of a batch, say. It cannot be
//! interrupted, and its allocations cannot be refused. But they can be swapped. These blocks are in a shared mapping of a
//! file, whose pages are dropped from the process every few milliseconds. The kernel keeps their contents, in its page
//! cache or on the disk, so the call ends normally and its query is then dropped.
//!
//! The pages are dropped by a signal from a timer that counts the process's CPU time, and that runs only while there are
//! blocks. The signal interrupts a thread that is running. A thread that slept in between would wake too late on a busy
//! machine, since the blocks can be touched at several gigabytes a second.
//!
//! Allocating and freeing a block run inside the global allocator, so they must not use it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

/// Every block starts and ends on a multiple of this, which is a multiple of any page size.
const GRAIN_BYTES: usize = 64 << 10;
const MAX_BLOCKS: usize = 1 << 15;
/// How much CPU time passes between two swaps. The kernel rounds it up to one tick of its clock.
const SWAP_INTERVAL_MICROS: libc::suseconds_t = 1000;

/// The addresses of the mapping, for the signal's handler.
static MAPPING: OnceLock<Range<usize>> = OnceLock::new();

pub(super) struct Overflow {
    file: File,
    /// The addresses of the mapping. Only the parts that are in blocks have a place in the file.
    mapping: Range<usize>,
    /// The offsets of the live blocks, in order. It never outgrows its first capacity. The lock is the standard library's,
    /// because `parking_lot` allocates when it waits.
    blocks: Mutex<Vec<Range<usize>>>,
    used_bytes: AtomicUsize,
}

impl Overflow {
    /// The file has no name, and takes no space until it is used. A process can have only one.
    pub fn create(folder: &Path, size_bytes: u64) -> io::Result<Self> {
        let path = folder.join("overflow");
        let file = File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
        std::fs::remove_file(&path)?;
        let size_bytes = (size_bytes as usize).max(GRAIN_BYTES);
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the kernel chooses the addresses, and the mapping is never removed.
        let start =
            unsafe { libc::mmap(std::ptr::null_mut(), size_bytes, access, libc::MAP_SHARED, file.as_raw_fd(), 0) };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        // Otherwise the kernel caches the file in huge pages. One read then maps 2 MiB, and a thread that skips through a block
        // maps hundreds of megabytes between two swaps.
        // SAFETY: it only gives advice about the new mapping.
        unsafe { libc::madvise(start, size_bytes, libc::MADV_RANDOM) };
        let start = start.expose_provenance();
        let mapping = start..start + size_bytes;
        MAPPING.set(mapping.clone()).map_err(|_| io::Error::other("the process has an overflow already"))?;
        let action = SigAction::new(SigHandler::Handler(swap_out), SaFlags::SA_RESTART, SigSet::empty());
        // SAFETY: the handler reads a value that never changes again, and makes one system call.
        unsafe { sigaction(Signal::SIGPROF, &action) }?;
        Ok(Self { file, mapping, blocks: Mutex::new(Vec::with_capacity(MAX_BLOCKS)), used_bytes: 0.into() })
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    /// Returns a block of zeroes that is aligned to a page, or `None` if the file or its disk is full.
    pub fn allocate(&self, bytes: usize) -> Option<*mut u8> {
        let bytes = bytes.next_multiple_of(GRAIN_BYTES);
        let mut blocks = self.blocks();
        let mut start = 0;
        let mut index = 0;
        while let Some(next) = blocks.get(index).filter(|next| next.start - start < bytes) {
            start = next.end;
            index += 1;
        }
        if start + bytes > self.mapping.len() || blocks.len() == MAX_BLOCKS {
            return None;
        }
        crate::disk::check_headroom(&self.file, bytes as u64).ok()?;
        // Space is taken now, because a write to the mapping that finds the disk full would end the process.
        if !self.set_backed(start..start + bytes, true) {
            self.set_backed(start..start + bytes, false);
            return None;
        }
        blocks.insert(index, start..start + bytes);
        self.used_bytes.fetch_add(bytes, Relaxed);
        if blocks.len() == 1 {
            set_swap_timer(SWAP_INTERVAL_MICROS);
        }
        Some(std::ptr::with_exposed_provenance_mut(self.mapping.start + start))
    }

    pub fn contains(&self, block: *mut u8) -> bool {
        self.mapping.contains(&block.addr())
    }

    pub fn free(&self, block: *mut u8) {
        let find =
            |blocks: &[Range<usize>]| blocks.partition_point(|live| live.start < block.addr() - self.mapping.start);
        let offsets = {
            let blocks = self.blocks();
            blocks[find(&blocks)].clone()
        };
        self.used_bytes.fetch_sub(offsets.len(), Relaxed);
        // This can be slow, so it is done without the lock. If it fails, the space is not zeroes and is never used again.
        if self.set_backed(offsets, false) {
            let mut blocks = self.blocks();
            let index = find(&blocks);
            blocks.remove(index);
            if blocks.is_empty() {
                set_swap_timer(0);
            }
        }
    }

    fn blocks(&self) -> MutexGuard<'_, Vec<Range<usize>>> {
        self.blocks.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Gives a range of the file its space on the disk, or takes that away again. Returns whether it did.
    #[cfg(target_os = "linux")]
    fn set_backed(&self, offsets: Range<usize>, is_backed: bool) -> bool {
        let mode = if is_backed { 0 } else { libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE };
        // SAFETY: it takes no pointer.
        unsafe { libc::fallocate(self.file.as_raw_fd(), mode, offsets.start as i64, offsets.len() as i64) == 0 }
    }

    #[cfg(not(target_os = "linux"))]
    fn set_backed(&self, _: Range<usize>, _: bool) -> bool {
        false
    }
}

/// Takes the blocks' pages out of the resident size.
extern "C" fn swap_out(_signal: libc::c_int) {
    if let Some(mapping) = MAPPING.get() {
        let start = std::ptr::with_exposed_provenance_mut(mapping.start);
        // SAFETY: the range is a shared mapping, whose contents this leaves as they are.
        unsafe { libc::madvise(start, mapping.len(), libc::MADV_DONTNEED) };
    }
}

/// An interval of zero stops the timer.
fn set_swap_timer(interval_micros: libc::suseconds_t) {
    let interval = libc::timeval { tv_sec: 0, tv_usec: interval_micros };
    let timer = libc::itimerval { it_interval: interval, it_value: interval };
    // SAFETY: the first pointer is valid for the call, and the second may be null.
    unsafe { setitimer(libc::ITIMER_PROF, &timer, std::ptr::null_mut()) };
}

unsafe extern "C" {
    fn setitimer(which: libc::c_int, new: *const libc::itimerval, old: *mut libc::itimerval) -> libc::c_int;
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    const LARGE_BYTES: usize = 32 << 20;

    fn resident_bytes(block: *mut u8, bytes: usize) -> usize {
        // SAFETY: it takes no pointer.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
        let mut entries = vec![0; bytes / page_bytes * 8];
        let pagemap = File::open("/proc/self/pagemap").unwrap();
        pagemap.read_exact_at(&mut entries, (block.addr() / page_bytes * 8) as u64).unwrap();
        entries.as_chunks().0.iter().filter(|entry| u64::from_ne_bytes(**entry) >> 63 == 1).count() * page_bytes
    }

    #[test]
    fn a_block_keeps_its_contents_when_swapped_out_comes_back_in_small_pieces_and_is_zeroes_when_used_again() {
        let overflow = Overflow::create(&std::env::temp_dir(), (LARGE_BYTES + 3 * GRAIN_BYTES) as u64).unwrap();
        let large = overflow.allocate(LARGE_BYTES).unwrap();
        set_swap_timer(0);
        // SAFETY: the block is live.
        unsafe {
            large.write_bytes(1, LARGE_BYTES);
            swap_out(0);
            (0..LARGE_BYTES).step_by(2 << 20).for_each(|offset| assert_eq!(large.add(offset).read_volatile(), 1));
        }
        assert!(resident_bytes(large, LARGE_BYTES) < LARGE_BYTES / 8);

        let first = overflow.allocate(GRAIN_BYTES + 1).unwrap();
        let second = overflow.allocate(1).unwrap();
        assert!(overflow.contains(second) && overflow.allocate(1).is_none());
        // SAFETY: each block is live when it is used.
        unsafe {
            first.write(7);
            second.write(9);
            swap_out(0);
            assert_eq!(first.read(), 7);
            overflow.free(first);
            assert_eq!(overflow.allocate(2 * GRAIN_BYTES), Some(first));
            assert_eq!((first.read(), second.read()), (0, 9));
        }
    }
}
