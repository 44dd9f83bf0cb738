//! The allocator, and how long it keeps what was freed.
//!
//! A node's memory comes and goes with every fold and every large query. Pages that went back to the kernel in between
//! must be faulted in and zeroed again, which cost more than the fold itself, just when the cores were scarcest. So freed
//! memory is kept for a while, unless the node is near its limit.

use std::ffi::c_long;

use libmimalloc_sys::{mi_collect, mi_option_get, mi_option_set, mi_option_t};

/// Unit tests have the allocator of `silt-fuzz` instead.
#[cfg(not(test))]
#[global_allocator]
static ALLOCATOR: silt_host::memory::Metered<mimalloc::MiMalloc> = silt_host::memory::Metered(mimalloc::MiMalloc);

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const USUAL_DELAY_MS: c_long = 1_000;
/// Longer than the time between two folds of a busy tablet.
const DELAY_MS: c_long = 30_000;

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
    use super::*;

    #[test]
    fn the_option_still_has_that_number() {
        // SAFETY: it only reads.
        assert_eq!(unsafe { mi_option_get(PURGE_DELAY) }, USUAL_DELAY_MS);
    }
}
