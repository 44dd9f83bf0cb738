//! Keeps a stream that is always ready from holding its thread.

use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use tokio::time::Instant;

/// A block may take a twentieth of this. A yield costs a system call, and often the processor's caches too.
const TURN: Duration = Duration::from_millis(1);

/// The same items. It yields to other tasks before one of them, if it has not for a while.
pub fn yield_periodically<S: Stream + Unpin>(items: S) -> impl Stream<Item = S::Item> {
    let yield_periodically = stream::unfold((items, Instant::now()), async |(mut items, mut yielded)| {
        if yielded.elapsed() > TURN {
            tokio::task::yield_now().await;
            yielded = Instant::now();
        }
        Some((items.next().await?, (items, yielded)))
    });
    yield_periodically.fuse()
}
