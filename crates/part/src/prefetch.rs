//! Asking for memory before it is needed.
//!
//! A look-up in a big structure is a chain of cache misses. Taking a whole batch one link further at a time, and asking
//! for each next link meanwhile, lets the processor wait for many misses at once.

const LINE_BYTES: usize = 64;

/// Asks for every cache line of `value`. It changes nothing, and does not wait.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let skew = start.addr() % LINE_BYTES;
    for line in 0..(skew + size_of_val(value)).div_ceil(LINE_BYTES) {
        prefetch_line(start.wrapping_sub(skew).wrapping_add(line * LINE_BYTES));
    }
}

/// For a loop that is walking through `slice`, and is at `index`: asks for what it will reach in a little while.
///
/// The processor does that by itself only for a walk with no gaps, and stops at the end of each page.
#[inline(always)]
pub fn prefetch_ahead<T>(slice: &[T], index: usize) {
    const AHEAD_BYTES: usize = 2048;
    prefetch_line(slice.as_ptr().wrapping_add(index).cast::<u8>().wrapping_add(AHEAD_BYTES));
}

/// Asks for one element, which will soon be needed.
#[inline(always)]
pub fn prefetch_at<T>(slice: &[T], index: usize) {
    prefetch_line(slice.as_ptr().wrapping_add(index).cast());
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn prefetch_line(line: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 has this instruction, and it cannot fault at any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(line.cast()) }
}

#[cfg(target_arch = "aarch64")]
#[inline(always)]
fn prefetch_line(line: *const u8) {
    // SAFETY: it is only a hint, and cannot fault at any address.
    unsafe { std::arch::asm!("prfm pldl1keep, [{}]", in(reg) line, options(nostack, readonly, preserves_flags)) }
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn prefetch_line(_: *const u8) {}
