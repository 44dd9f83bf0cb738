//! When the leader sends each append to one follower.
//!
//! An append need not wait for the reply to the one before it, or an entry would wait for up to two round trips and two syncs:
//!
//! ```text
//! sent       1──▶   2──▶   3──▶
//! answered              ◀──1   ◀──2   ◀──3
//! ```
//!
//! Calls may overtake one another, so the follower holds such an append back until it has the entries before it. That is only for
//! speed: Raft is safe in any order. Replies are passed on in the order of their requests.
//!
//! openraft also follows every commit with an empty append that announces it. Under load that is needless, because the next
//! entries announce it too. So it is sent only if none come.

use std::time::Duration;

use futures::stream::{self, FuturesOrdered, Stream, StreamExt};
use openraft::raft::AppendEntriesRequest;
use tokio::time::{Instant, sleep_until};

use super::raft::Types;
use super::wal;

const ANNOUNCE_AFTER: Duration = Duration::from_millis(10);
const MAX_IN_FLIGHT: usize = 4;
/// No append follows this many unanswered bytes, since on a slow link it would time out behind them.
const WINDOW_BYTES: u64 = 2 << 20;

type AppendRequest = AppendEntriesRequest<Types>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum AppendOrder {
    /// Every earlier append has been answered.
    Alone,
    Pipelined,
}

struct AppendWindow<S, F: Future> {
    requests: stream::Fuse<S>,
    in_flight: FuturesOrdered<F>,
    /// The size of each of those.
    sizes_bytes: Vec<u64>,
    has_sent: bool,
    announcement: Option<AppendRequest>,
    announce_at: Instant,
}

/// Sends the requests by `send`, and yields its replies.
pub(super) fn pipelined<F: Future>(
    requests: impl Stream<Item = AppendRequest> + Unpin,
    send: impl Fn(AppendRequest, AppendOrder) -> F,
) -> impl Stream<Item = F::Output> {
    let pipeline = AppendWindow {
        requests: requests.fuse(),
        in_flight: FuturesOrdered::new(),
        sizes_bytes: Vec::new(),
        has_sent: false,
        announcement: None,
        announce_at: Instant::now(),
    };
    stream::unfold((pipeline, send), |(mut pipeline, send)| async move {
        let reply = pipeline.next_reply(&send).await?;
        Some((reply, (pipeline, send)))
    })
}

impl<S: Stream<Item = AppendRequest> + Unpin, F: Future> AppendWindow<S, F> {
    async fn next_reply(&mut self, send: &impl Fn(AppendRequest, AppendOrder) -> F) -> Option<F::Output> {
        loop {
            let has_room = self.in_flight.len() < MAX_IN_FLIGHT && self.sizes_bytes.iter().sum::<u64>() < WINDOW_BYTES;
            let may_announce = self.in_flight.is_empty() && self.announcement.is_some();
            let request = tokio::select! {
                biased;
                Some(reply) = self.in_flight.next() => {
                    self.sizes_bytes.remove(0);
                    return Some(reply);
                }
                request = self.requests.next(), if has_room && !self.requests.is_done() => self.unless_announcement(request),
                () = sleep_until(self.announce_at), if may_announce => self.announcement.take(),
                else => return None,
            };
            if let Some(request) = request {
                let order = if self.in_flight.is_empty() { AppendOrder::Alone } else { AppendOrder::Pipelined };
                self.sizes_bytes.push(request.entries.iter().map(wal::size_bytes).sum());
                self.in_flight.push_back(send(request, order));
                self.has_sent = true;
            }
        }
    }

    /// What is to be sent now, given the next request or the end of them.
    fn unless_announcement(&mut self, request: Option<AppendRequest>) -> Option<AppendRequest> {
        let earlier = self.announcement.take();
        // The first may be a probe or a heartbeat, which must go as it is.
        if !self.has_sent || request.as_ref().is_none_or(|request| !request.entries.is_empty()) {
            return request.or(earlier);
        }
        if earlier.is_none() {
            self.announce_at = Instant::now() + ANNOUNCE_AFTER;
        }
        self.announcement = request;
        None
    }
}
