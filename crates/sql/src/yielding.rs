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
    let yielding = stream::unfold((items, Instant::now()), async |(mut items, mut yielded)| {
        if yielded.elapsed() > TIME_SLICE {
            tokio::task::yield_now().await;
            yielded = Instant::now();
        }
        Some((items.next().await?, (items, yielded)))
    });
    yielding.fuse()
}
