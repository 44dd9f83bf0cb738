//! A limit on the bytes in flight over one direction of a node's link, which follows the speed of that link.
//!
//! A rebuild has gigabytes to fetch. If it asks a slow link for all of them at once, each request gets so small a part of
//! the link that it times out, and the link stays full of bytes that are thrown away. Everything else that the node
//! sends and receives, its heartbeats included, queues behind them.
//!
//! So the window holds about a second of transfers. It grows by the size of each transfer that was quick while the window
//! was nearly full, and shrinks by the size of each that was slow. The wait for room does not count towards any deadline.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

const SLOW_TRANSFER: Duration = Duration::from_secs(1);
const CONGESTION_REMEMBERED: Duration = Duration::from_secs(10);
/// A transfer that is larger than this is charged only this much, so that it always fits.
const MIN_WINDOW_KIB: usize = 8 << 10;
const MAX_WINDOW_KIB: usize = 512 << 10;

pub(crate) struct TransferWindow {
    free_kib: Semaphore,
    size_kib: Mutex<usize>,
    last_slow: Mutex<Option<Instant>>,
}

/// Room for one transfer, which ends when this is dropped.
pub(crate) struct WindowRoom<'a> {
    window: &'a TransferWindow,
    room: SemaphorePermit<'a>,
    began: Instant,
}

impl TransferWindow {
    pub const MIN_BYTES: u64 = (MIN_WINDOW_KIB as u64) << 10;

    pub fn new() -> Self {
        Self {
            free_kib: Semaphore::new(MIN_WINDOW_KIB),
            size_kib: Mutex::new(MIN_WINDOW_KIB),
            last_slow: Mutex::new(None),
        }
    }

    /// Whether transfers are slow even with the window at its smallest. A hedge would then only take from the link.
    pub fn is_congested(&self) -> bool {
        let is_smallest = *self.size_kib.lock() == MIN_WINDOW_KIB;
        is_smallest && self.last_slow.lock().is_some_and(|at| at.elapsed() < CONGESTION_REMEMBERED)
    }

    pub async fn enter(&self, size_bytes: u64) -> WindowRoom<'_> {
        let kib = size_bytes.div_ceil(1 << 10).min(MIN_WINDOW_KIB as u64) as u32;
        let room = self.free_kib.acquire_many(kib).await.expect("it is never closed");
        WindowRoom { window: self, room, began: Instant::now() }
    }
}

impl Drop for WindowRoom<'_> {
    fn drop(&mut self) {
        let TransferWindow { free_kib, size_kib, last_slow } = self.window;
        let mut size_kib = size_kib.lock();
        if self.began.elapsed() >= SLOW_TRANSFER {
            let lost_kib = self.room.num_permits().min(*size_kib - MIN_WINDOW_KIB);
            self.room.split(lost_kib).expect("it holds at least that much").forget();
            *size_kib -= lost_kib;
            *last_slow.lock() = Some(Instant::now());
        } else if free_kib.available_permits() < *size_kib / 2 {
            let gained_kib = self.room.num_permits().min(MAX_WINDOW_KIB - *size_kib);
            free_kib.add_permits(gained_kib);
            *size_kib += gained_kib;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Asks for 500 transfers of 4 MiB at once, from a store that answers after 100 ms. Returns how long the slowest
    /// spent in flight, and how long they all took.
    async fn transfer_all(window: &TransferWindow, link_mib_per_second: u32) -> (Duration, Duration) {
        let (link, began) = (tokio::sync::Mutex::new(()), Instant::now());
        let transfer = async |_| {
            let transfer = window.enter(4 << 20).await;
            sleep(Duration::from_millis(100)).await;
            let _link = link.lock().await;
            sleep(Duration::from_secs(4) / link_mib_per_second).await;
            transfer.began.elapsed()
        };
        (join_all((0..500).map(transfer)).await.into_iter().max().unwrap(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_of_any_speed_stays_busy_and_its_queue_stays_short() {
        for mib_per_second in [4, 20, 500] {
            let (slowest, total) = transfer_all(&TransferWindow::new(), mib_per_second).await;
            assert!(slowest < 3 * SLOW_TRANSFER, "{slowest:?} at {mib_per_second} MiB/s");
            assert!(total < Duration::from_secs(2400) / mib_per_second, "{total:?} at {mib_per_second} MiB/s");
        }
    }
}
