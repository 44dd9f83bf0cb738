//! Cooperative scheduling for streams. A stream that is always ready never gives up its thread, so its query could not
//! be cancelled and other queries would starve.

use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use tokio::time::Instant;

/// How long a stream may run between yields. A block can take a twentieth of this, and yielding after each would cost a
/// system call and often the contents of the processor's caches.
pub const TIME_SLICE: Duration = Duration::from_millis(1);

/// Passes `items` on, and yields to other tasks before the next item once [`TIME_SLICE`] has passed.
pub fn yield_periodically<S: Stream + Unpin>(items: S) -> impl Stream<Item = S::Item> {
    let yielding = stream::unfold((items, TimeSlice::start()), async |(mut items, mut time_slice)| {
        time_slice.yield_if_over().await;
        Some((items.next().await?, (items, time_slice)))
    });
    yielding.fuse()
}

/// The same for a loop.
pub struct TimeSlice(Instant);

impl TimeSlice {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub async fn yield_if_over(&mut self) {
        if self.0.elapsed() > TIME_SLICE {
            tokio::task::yield_now().await;
            *self = Self::start();
        }
    }
}
