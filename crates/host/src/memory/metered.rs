//! The global allocator's wrapper, which counts each allocation and lets the governor act before a large one is made.
//!
//! A small block costs one addition to a thread-local count. The code here must not allocate or take a lock that its caller
//! might hold.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};

use tokio::task::coop;

use super::account::MemoryAccount;
use super::governor::Governor;
use super::owners::{self, LARGE_BLOCK_BYTES};
use super::slack;
use super::usage::ALLOCATED_BYTES;

/// A thread adds its small blocks to the totals once they have changed by this much.
const SMALL_BATCH_BYTES: isize = 128 << 10;
/// A failed query's blocks go to the overflow if they are at least this large, and need no more than a page's alignment.
const MIN_OVERFLOW_BYTES: usize = 256 << 10;
const MAX_OVERFLOW_ALIGNMENT: usize = 4 << 10;

thread_local! {
    /// The net bytes of small blocks that this thread has not yet added to the totals.
    static UNCOUNTED_BYTES: Cell<isize> = const { Cell::new(0) };
}

/// Wraps an allocator, to be the process's `#[global_allocator]`.
pub struct Metered<A>(pub A);

// SAFETY: each block comes from the inner allocator or from the overflow, and goes back to where it came from.
unsafe impl<A: GlobalAlloc> GlobalAlloc for Metered<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        allocate(layout, || unsafe { self.0.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        allocate(layout, || unsafe { self.0.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if layout.size() < LARGE_BLOCK_BYTES {
            count_small(-(layout.size() as isize));
        } else if release_large(block, layout.size()) {
            // SAFETY: the block is the caller's, and is freed next.
            unsafe { slack::discard(block, layout.size()) };
        } else {
            return;
        }
        // SAFETY: the block is not in the overflow, so it came from the inner allocator.
        unsafe { self.0.dealloc(block, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if layout.size().max(new_size) < LARGE_BLOCK_BYTES {
            count_small(new_size as isize - layout.size() as isize);
            // SAFETY: a small block always comes from the inner allocator.
            return unsafe { self.0.realloc(block, layout, new_size) };
        }
        // SAFETY: the caller promises that the new size makes a valid layout, and both blocks are live for the copy.
        unsafe {
            let moved = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, layout.size().min(new_size));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

#[inline]
fn allocate(layout: Layout, from_heap: impl FnOnce() -> *mut u8) -> *mut u8 {
    if layout.size() < LARGE_BLOCK_BYTES {
        count_small(layout.size() as isize);
        from_heap()
    } else {
        allocate_large(layout, from_heap)
    }
}

#[inline]
fn count_small(bytes: isize) {
    let uncounted = UNCOUNTED_BYTES.get() + bytes;
    UNCOUNTED_BYTES.set(uncounted);
    if uncounted.abs() > SMALL_BATCH_BYTES {
        add_small_to_totals();
    }
}

#[cold]
fn add_small_to_totals() {
    let bytes = UNCOUNTED_BYTES.replace(0) as i64;
    ALLOCATED_BYTES.fetch_add(bytes, Relaxed);
    MemoryAccount::with_current(|account| {
        account.0.small_bytes.fetch_add(bytes, Relaxed);
        account.note_growth();
    });
    if let Some(governor) = Governor::running().filter(|_| bytes > 0) {
        governor.before_allocating(bytes as u64);
    }
}

#[inline(never)]
fn allocate_large(layout: Layout, from_heap: impl FnOnce() -> *mut u8) -> *mut u8 {
    let bytes = layout.size();
    MemoryAccount::with_current(|account| account.fail_unless_it_fits(bytes as u64));
    let governor = Governor::running();
    if let Some(governor) = governor {
        governor.before_allocating(bytes as u64);
    }
    if MemoryAccount::with_current(MemoryAccount::has_failed) == Some(true) {
        yield_soon();
        let is_suitable = bytes >= MIN_OVERFLOW_BYTES && layout.align() <= MAX_OVERFLOW_ALIGNMENT;
        if let Some(block) = governor.filter(|_| is_suitable).and_then(|governor| governor.overflow(bytes)) {
            return block;
        }
    }
    let block = from_heap();
    if !block.is_null() {
        ALLOCATED_BYTES.fetch_add(bytes as i64, Relaxed);
        MemoryAccount::with_current(|account| owners::charge(block, bytes, account));
    }
    block
}

/// Returns whether the block is on the heap, and so has still to be freed.
#[inline(never)]
fn release_large(block: *mut u8, bytes: usize) -> bool {
    if Governor::running().is_some_and(|governor| governor.free_if_overflow(block)) {
        return false;
    }
    owners::credit(block, bytes);
    ALLOCATED_BYTES.fetch_sub(bytes as i64, Relaxed);
    true
}

/// Uses up the present task's cooperative budget, so that it yields before its next batch and not 128 batches later.
#[cold]
fn yield_soon() {
    let mut context = Context::from_waker(Waker::noop());
    // The loop has a bound because outside a task the budget never runs out.
    for _ in 0..u8::MAX {
        if coop::has_budget_remaining()
            && let Poll::Ready(step) = coop::poll_proceed(&mut context)
        {
            step.made_progress();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;

    use silt_core::error::SqlState;

    use super::*;

    #[tokio::test]
    async fn a_large_block_is_charged_until_anyone_frees_it_and_one_too_many_fails_the_account() {
        const MIB: usize = 1 << 20;
        let allocator = Metered(System);
        let layout = |mib| Layout::array::<u8>(mib * MIB).unwrap();
        let account = MemoryAccount::new(4 * MIB as u64);
        // SAFETY: each block is used with the layout that it has at the time.
        unsafe {
            let block = account.charge(|| allocator.realloc(allocator.alloc(layout(1)), layout(1), 3 * MIB));
            assert_eq!((account.bytes(), account.check()), (3 * MIB as u64, Ok(())));
            MemoryAccount::new(0).charge(|| allocator.dealloc(block, layout(3)));
            assert_eq!(account.bytes(), 0);

            let greedy = async {
                allocator.dealloc(allocator.alloc(layout(5)), layout(5));
                std::future::pending::<silt_core::Result<()>>().await
            };
            assert_eq!(account.run(greedy).await.unwrap_err().sql_state(), SqlState::OUT_OF_MEMORY);
        }
    }
}
