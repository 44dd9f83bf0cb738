//! The allocator, how it is asked for blocks, and how long it keeps what was freed.
//!
//! A node's memory comes and goes with every fold and every large query. Pages that went back to the kernel in between
//! must be faulted in and zeroed again, which cost more than the fold itself, just when the cores were scarcest. So freed
//! memory is kept for a while, unless the node is near its limit.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_long;

use libmimalloc_sys::{mi_collect, mi_malloc, mi_option_get, mi_option_set, mi_option_t, mi_zalloc};
use mimalloc::MiMalloc;

/// Unit tests have the allocator of `silt-fuzz` instead.
#[cfg(not(test))]
#[global_allocator]
static ALLOCATOR: silt_host::memory::Metered<Unpadded> = silt_host::memory::Metered(Unpadded);

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const USUAL_DELAY_MS: c_long = 1_000;
/// Longer than the time between two folds of a busy tablet.
const DELAY_MS: c_long = 30_000;

/// Every block of at least this size has this alignment.
const USUAL_ALIGNMENT: usize = 16;
/// From this size on, the classes of sizes are multiples of the next constant, and their blocks are aligned to it.
const MIN_PAGED_BYTES: usize = 16 << 10;
const PAGED_ALIGNMENT: usize = 4 << 10;

/// mimalloc, asked so that it adds no padding.
///
/// Given an alignment, it adds that much to the size, even if the block would have been aligned anyway. A column of a
/// full block of rows has exactly the size of one of its classes, so it would take the next, which is a quarter larger.
struct Unpadded;

impl Unpadded {
    fn is_aligned_anyway(layout: Layout) -> bool {
        layout.align() <= USUAL_ALIGNMENT.min(layout.size())
    }

    /// This is the only alignment for which it does not pad a large block.
    fn paged(layout: Layout) -> Layout {
        if layout.size() < MIN_PAGED_BYTES { layout } else { layout.align_to(PAGED_ALIGNMENT).unwrap_or(layout) }
    }
}

// SAFETY: every block comes from mimalloc with at least the size and alignment of its layout, and it frees any block by its address alone.
unsafe impl GlobalAlloc for Unpadded {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            if Self::is_aligned_anyway(layout) {
                mi_malloc(layout.size()).cast()
            } else {
                MiMalloc.alloc(Self::paged(layout))
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            if Self::is_aligned_anyway(layout) {
                mi_zalloc(layout.size()).cast()
            } else {
                MiMalloc.alloc_zeroed(Self::paged(layout))
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are passed on.
        unsafe { MiMalloc.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe { MiMalloc.realloc(block, layout, new_size) }
    }
}

/// Call it before any thread is started. `MIMALLOC_PURGE_DELAY` overrides it.
pub fn keep_freed_memory() {
    // SAFETY: these only read and write a table of numbers, which no other thread is using yet.
    unsafe {
        if mi_option_get(PURGE_DELAY) == USUAL_DELAY_MS {
            mi_option_set(PURGE_DELAY, DELAY_MS);
        }
    }
}

/// Returns free memory to the kernel, except for the pages that other threads are keeping for their next blocks.
pub fn purge() {
    // SAFETY: any thread may call it at any time.
    unsafe { mi_collect(true) }
}

#[cfg(test)]
mod tests {
    use libmimalloc_sys::mi_usable_size;

    use super::*;

    /// Allocates a few blocks of this layout, checks them, and returns the most room that any was given.
    fn room_for(layout: Layout) -> usize {
        // SAFETY: the layout has a size, and each block is read only within it, and freed once.
        unsafe {
            let blocks = [Unpadded.alloc(layout), Unpadded.alloc(layout), Unpadded.alloc_zeroed(layout)];
            assert!(blocks.iter().all(|block| !block.is_null() && block.addr() % layout.align() == 0), "{layout:?}");
            assert!(std::slice::from_raw_parts(blocks[2], layout.size()).iter().all(|&byte| byte == 0));
            let room = blocks.map(|block| mi_usable_size(block.cast()));
            assert!(room.iter().all(|&bytes| bytes >= layout.size()), "{layout:?}");
            for block in blocks {
                block.write_bytes(1, layout.size());
                Unpadded.dealloc(block, layout);
            }
            room.into_iter().max().unwrap()
        }
    }

    #[test]
    fn blocks_of_every_class_have_their_alignment() {
        let classes = (9..19).flat_map(|power| (4..8).map(move |quarters| quarters << (power - 2)));
        for size in (1..=512).chain(classes.flat_map(|size: usize| [size - 1, size, size + 1])) {
            for power in 0..=13 {
                room_for(Layout::from_size_align(size, 1 << power).unwrap());
            }
        }
    }

    #[test]
    fn a_column_of_a_full_block_takes_no_more_than_its_size() {
        for width in [1, 2, 4, 8] {
            for alignment in [width, 64, 128] {
                let size = width << 16;
                assert_eq!(room_for(Layout::from_size_align(size, alignment).unwrap()), size);
            }
        }
    }

    /// With its largest pages, mimalloc would give it a class of 112 KiB.
    #[test]
    fn a_large_block_shares_its_page_with_no_other() {
        assert_eq!(room_for(Layout::from_size_align(100 << 10, 8).unwrap()), 100 << 10);
    }

    #[test]
    fn the_option_still_has_that_number() {
        // SAFETY: it only reads.
        assert_eq!(unsafe { mi_option_get(PURGE_DELAY) }, USUAL_DELAY_MS);
    }
}
