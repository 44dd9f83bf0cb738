//! The allocator, and how long it keeps what was freed.
//!
//! A node's memory comes and goes with every fold and every large query. Pages that went back to the kernel in between
//! must be faulted in and zeroed again, which on a virtual machine can stop a thread for tens of milliseconds. So a thread takes
//! pages that others have freed before any new ones, and those go back only once they have lain unused, or the node is near its limit.
//! See journal/the-allocator.md.

use std::ffi::{CStr, c_char};
use std::ptr::null_mut;

/// Unit tests have the allocator of `silt-fuzz` instead.
#[cfg(not(test))]
#[global_allocator]
static ALLOCATOR: silt_host::memory::Metered<tikv_jemallocator::Jemalloc> =
    silt_host::memory::Metered(tikv_jemallocator::Jemalloc);

/// Threads share freed pages only within an arena. The decay is longer than the time between two compactions of a busy tablet.
const OPTIONS: &CStr = if cfg!(target_os = "linux") {
    c"narenas:4,dirty_decay_ms:60000,oversize_threshold:0,tcache_max:65536,background_thread:true,max_background_threads:1,thp:always"
} else {
    c"narenas:4,dirty_decay_ms:60000,oversize_threshold:0,tcache_max:65536"
};

/// jemalloc reads this as it starts, and then the variable `_RJEM_MALLOC_CONF`.
#[unsafe(export_name = "_rjem_malloc_conf")]
// SAFETY: a C string has at least one byte.
static MALLOC_CONF: &c_char = unsafe { &*OPTIONS.as_ptr() };

/// Returns free memory to the kernel, except for the blocks that other threads are keeping for their next allocations.
pub fn purge() {
    // The number stands for all arenas.
    for command in [c"thread.tcache.flush", c"arena.4096.purge"] {
        // SAFETY: any thread may give these commands at any time, and they neither read nor write a value.
        unsafe { tikv_jemalloc_sys::mallctl(command.as_ptr(), null_mut(), null_mut(), null_mut(), 0) };
    }
}
