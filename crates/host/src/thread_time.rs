//! The CPU time of one thread. Unlike the time that has passed, it does not grow while other programs have the cores.

use std::time::Duration;

use nix::libc;

/// How long the calling thread has run so far.
pub fn thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`. If it fails, that stays zero.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
