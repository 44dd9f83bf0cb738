//! A timer for waits of a millisecond or two.
//!
//! Tokio rounds a deadline up to a millisecond, and then rounds its sleep again, so its timers are up to two milliseconds late. On
//! Linux this uses the kernel's own timer. Elsewhere, in a simulation, or if the kernel refuses, it is one of Tokio's.

use tokio::time::{Instant, sleep_until};

use self::system::KernelTimer;

pub struct Alarm {
    /// The kernel's timer is made at the first use, so that it belongs to the runtime that waits for it.
    wants_kernel: bool,
    kernel: Option<KernelTimer>,
    /// When the kernel's timer rings next.
    set_for: Option<Instant>,
}

impl Alarm {
    pub(crate) fn new(is_real: bool) -> Self {
        Self { wants_kernel: is_real, kernel: None, set_for: None }
    }

    /// Dropping this and asking for the same deadline again costs nothing.
    pub async fn ring_at(&mut self, deadline: Instant) {
        if std::mem::take(&mut self.wants_kernel) {
            self.kernel = KernelTimer::new();
        }
        if let Some(timer) = &self.kernel
            && (self.set_for == Some(deadline) || timer.set(deadline.saturating_duration_since(Instant::now())))
        {
            self.set_for = Some(deadline);
            let has_rung = timer.rung().await;
            self.set_for = None;
            if has_rung {
                return;
            }
        }
        sleep_until(deadline).await;
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::io::Read;
    use std::os::fd::{AsRawFd, FromRawFd};
    use std::time::Duration;

    use nix::libc;
    use nix::sys::time::TimeSpec;
    use tokio::io::Interest;
    use tokio::io::unix::AsyncFd;

    pub struct KernelTimer(AsyncFd<File>);

    impl KernelTimer {
        pub fn new() -> Option<Self> {
            // SAFETY: It takes no pointer.
            let made = unsafe { libc::timerfd_create(libc::CLOCK_MONOTONIC, libc::TFD_NONBLOCK | libc::TFD_CLOEXEC) };
            // SAFETY: The descriptor is open, and nothing else owns it.
            let file = (made >= 0).then(|| unsafe { File::from_raw_fd(made) })?;
            // SAFETY: A file keeps its one descriptor open until it is dropped.
            unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }.ok().map(Self)
        }

        /// It also forgets any earlier ring.
        pub fn set(&self, wait: Duration) -> bool {
            // A wait of zero would turn it off.
            let [it_interval, it_value] = [Duration::ZERO, wait.max(Duration::from_nanos(1))].map(TimeSpec::from);
            let times = libc::itimerspec { it_interval: *it_interval.as_ref(), it_value: *it_value.as_ref() };
            // SAFETY: The descriptor is open, `times` outlives the call, and the old times are not asked for.
            unsafe { libc::timerfd_settime(self.0.as_raw_fd(), 0, &raw const times, std::ptr::null_mut()) == 0 }
        }

        pub async fn rung(&self) -> bool {
            self.0.async_io(Interest::READABLE, |mut file| file.read(&mut [0; 8])).await.is_ok()
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub enum KernelTimer {}

    impl KernelTimer {
        pub fn new() -> Option<Self> {
            None
        }

        pub fn set(&self, _: std::time::Duration) -> bool {
            match *self {}
        }

        pub async fn rung(&self) -> bool {
            match *self {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn it_never_rings_early_whatever_it_was_set_for_before() {
        let mut alarm = Alarm::new(true);
        for (abandoned_us, wait_us) in [(0, 3000), (3_600_000_000, 0), (1, 300), (100, 5000)] {
            alarm.ring_at(Instant::now() + Duration::from_micros(abandoned_us)).now_or_never();
            tokio::time::sleep(Duration::from_millis(1)).await;
            let deadline = Instant::now() + Duration::from_micros(wait_us);
            for _ in 0..2 {
                alarm.ring_at(deadline).await;
                assert!(Instant::now() >= deadline);
            }
        }
    }
}
