//! Many calls on one lasting HTTP/2 stream.
//!
//! A unary gRPC call opens a stream, sends headers each way and starts tasks at both ends, which costs several times what a
//! small call itself does. So a node that calls a peer often keeps one stream open to it, and numbers its calls:
//!
//! ```text
//! caller    7 log.read …     8 log.heartbeat …     9 log.watch …     9 (given up)
//! peer                  7 …                    8 …
//! ```
//!
//! A call means the same as a unary one. Calls run concurrently, and are answered in any order. One that its caller gives up
//! is never sent, or else its handler is dropped. If the stream breaks, every call on it is lost.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::task::{Poll, Waker, ready};
use std::time::Duration;

use axum::body::Body;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use futures::stream::{self, BoxStream, Stream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

use crate::rpc::Routes;

/// The call's number, and the lengths of its method and its payload.
const HEADER_BYTES: usize = 8 + 1 + 4;
/// A longer payload is handed to the connection as it is. Shorter ones are copied together, to share a write.
const MAX_COPIED_BYTES: usize = 8 << 10;
const MESSAGES_AT_A_TIME: usize = 64;
/// Beyond this, memory follows the bytes that have arrived, and not the length that was claimed.
const MAX_RESERVED_BYTES: usize = 8 << 20;
/// A stream is closed once it has been unused for this long, because an open one makes its connection send pings.
const IDLE_TIME: Duration = Duration::from_secs(1);

/// A request has a method. A reply has none, and nor has the notice that a call is given up. A reply is empty only if its
/// handler panicked.
#[derive(Clone, Debug, PartialEq)]
struct Message {
    call: u64,
    method: Bytes,
    payload: Bytes,
}

fn encode(messages: impl Stream<Item = Message> + Send + 'static) -> Body {
    let chunks = messages.ready_chunks(MESSAGES_AT_A_TIME).flat_map(|messages| {
        let (mut chunks, mut gathered) = (Vec::new(), BytesMut::with_capacity(256));
        for Message { call, method, payload } in messages {
            gathered.put_u64_le(call);
            gathered.put_u8(method.len().try_into().expect("a method has a short name"));
            gathered.put_u32_le(payload.len().try_into().expect("no message has gigabytes"));
            gathered.put_slice(&method);
            if payload.len() <= MAX_COPIED_BYTES {
                gathered.put_slice(&payload);
            } else {
                chunks.extend([gathered.split().freeze(), payload]);
            }
        }
        chunks.extend((!gathered.is_empty()).then(|| gathered.freeze()));
        stream::iter(chunks)
    });
    Body::from_stream(chunks.map(Ok::<_, Infallible>))
}

/// The whole messages of a body, until it ends or breaks.
fn decode(body: Body) -> BoxStream<'static, Message> {
    let reader = BodyReader { chunks: body.into_data_stream(), unread: Bytes::new() };
    let messages = stream::unfold(reader, |mut reader| async move {
        let mut header = reader.take(HEADER_BYTES).await?;
        let call = header.get_u64_le();
        let method = reader.take(header.get_u8().into()).await?;
        let payload = reader.take(header.get_u32_le() as usize).await?;
        Some((Message { call, method, payload }, reader))
    });
    messages.fuse().boxed()
}

struct BodyReader {
    chunks: axum::body::BodyDataStream,
    unread: Bytes,
}

impl BodyReader {
    async fn take(&mut self, bytes: usize) -> Option<Bytes> {
        let mut gathered = BytesMut::new();
        while gathered.len() + self.unread.len() < bytes {
            if gathered.is_empty() && !self.unread.is_empty() {
                gathered.reserve(bytes.min(MAX_RESERVED_BYTES));
            }
            gathered.put_slice(&self.unread);
            // The connection can use its buffer again only once nothing refers to it.
            self.unread = Bytes::new();
            self.unread = self.chunks.next().await?.ok()?;
        }
        let rest = self.unread.split_to(bytes - gathered.len());
        if gathered.is_empty() {
            return Some(rest);
        }
        gathered.put_slice(&rest);
        Some(gathered.freeze())
    }
}

/// The replies to a stream of calls. No more are read while replies cannot be sent, and dropping it drops their handlers.
pub(crate) fn answer(routes: Arc<Routes>, calls: Body) -> Body {
    let mut calls = decode(calls);
    let mut handlers = JoinSet::new();
    let mut wanted = HashMap::<u64, AbortHandle>::new();
    encode(stream::poll_fn(move |context| {
        while let Poll::Ready(message) = calls.poll_next_unpin(context) {
            let Some(Message { call, method, payload }) = message else { return Poll::Ready(None) };
            if !method.is_empty() {
                let routes = routes.clone();
                let handler = async move { routes.answer(&String::from_utf8_lossy(&method), payload).await };
                let handler = AssertUnwindSafe(handler).catch_unwind();
                wanted.insert(call, handlers.spawn(handler.map(move |reply| (call, reply.unwrap_or_default()))));
            } else if let Some(handler) = wanted.remove(&call) {
                handler.abort();
            }
        }
        while let Some(handled) = ready!(handlers.poll_join_next(context)) {
            if let Ok((call, payload)) = handled
                && wanted.remove(&call).is_some()
            {
                return Poll::Ready(Some(Message { call, method: Bytes::new(), payload }));
            }
        }
        Poll::Pending
    }))
}

/// The caller's end. It takes calls only while [`Self::receive`] runs.
#[derive(Default)]
pub(crate) struct CallStream(Mutex<CallerState>);

#[derive(Default)]
struct CallerState {
    phase: Phase,
    last_call: u64,
    unsent: VecDeque<Message>,
    sender: Option<Waker>,
    unanswered: HashMap<u64, oneshot::Sender<Bytes>>,
}

#[derive(Default, PartialEq)]
enum Phase {
    #[default]
    Opening,
    Open,
    Closed,
}

/// A call that is given up when this is dropped.
pub(crate) struct StreamedCall {
    stream: Arc<CallStream>,
    call: u64,
    reply: oneshot::Receiver<Bytes>,
}

impl CallerState {
    fn send(&mut self, message: Message) {
        self.unsent.push_back(message);
        self.sender.take().into_iter().for_each(Waker::wake);
    }

    fn close(&mut self) {
        self.sender.take().into_iter().for_each(Waker::wake);
        *self = Self { phase: Phase::Closed, ..Self::default() };
    }
}

impl CallStream {
    /// The body of the request that opens the stream.
    pub fn calls(self: Arc<Self>) -> Body {
        encode(stream::poll_fn(move |context| {
            let mut state = self.0.lock();
            let next = state.unsent.pop_front();
            if next.is_none() && state.phase != Phase::Closed {
                state.sender = Some(context.waker().clone());
                return Poll::Pending;
            }
            Poll::Ready(next)
        }))
    }

    /// Hands out the replies until the stream breaks or is idle. It must then be closed.
    pub async fn receive(&self, replies: Body) {
        let mut replies = decode(replies);
        let mut checks = interval_at(Instant::now() + IDLE_TIME, IDLE_TIME);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut last_call_checked = 0;
        self.0.lock().phase = Phase::Open;
        loop {
            tokio::select! {
                biased;
                reply = replies.next() => {
                    let Some(Message { call, payload, .. }) = reply else { return };
                    let caller = self.0.lock().unanswered.remove(&call);
                    if let Some(caller) = caller {
                        caller.send(payload).ok();
                    }
                }
                _ = checks.tick() => {
                    let mut state = self.0.lock();
                    if state.unanswered.is_empty() && state.last_call == last_call_checked {
                        // This is under the same lock, so that no call can slip in and be lost.
                        return state.close();
                    }
                    last_call_checked = state.last_call;
                }
            }
        }
    }

    pub fn close(&self) {
        self.0.lock().close();
    }

    pub fn is_closed(&self) -> bool {
        self.0.lock().phase == Phase::Closed
    }

    /// Returns `None`, and sends nothing, unless the stream is open.
    pub fn call(self: &Arc<Self>, method: &str, request: &Bytes) -> Option<StreamedCall> {
        let mut state = Some(self.0.lock()).filter(|state| state.phase == Phase::Open)?;
        state.last_call += 1;
        let call = state.last_call;
        let (caller, reply) = oneshot::channel();
        state.unanswered.insert(call, caller);
        state.send(Message { call, method: Bytes::copy_from_slice(method.as_bytes()), payload: request.clone() });
        Some(StreamedCall { stream: self.clone(), call, reply })
    }
}

impl StreamedCall {
    /// Returns `None` if the call is lost.
    pub async fn reply(mut self) -> Option<Bytes> {
        (&mut self.reply).await.ok().filter(|reply| !reply.is_empty())
    }
}

impl Drop for StreamedCall {
    fn drop(&mut self) {
        let mut state = self.stream.0.lock();
        if state.unanswered.remove(&self.call).is_none() {
            return;
        }
        match state.unsent.iter().position(|message| message.call == self.call) {
            Some(place) => drop(state.unsent.remove(place)),
            None => state.send(Message { call: self.call, method: Bytes::new(), payload: Bytes::new() }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_whole_messages_are_read_however_their_bytes_are_divided() {
        let message = |bytes: usize| Message {
            call: bytes as u64,
            method: "a.b".repeat(bytes % 2).into(),
            payload: (0..bytes).map(|byte| byte as u8).collect(),
        };
        let messages = [0, 1, MAX_COPIED_BYTES + 1, 300, MAX_COPIED_BYTES].map(message);
        let encoded = axum::body::to_bytes(encode(stream::iter(messages.clone())), usize::MAX).await.unwrap();
        for chunk_bytes in [1, 7, HEADER_BYTES, 5000, usize::MAX] {
            for missing in [0, 1] {
                let chunks = encoded[..encoded.len() - missing].chunks(chunk_bytes).map(Bytes::copy_from_slice);
                let body = Body::from_stream(stream::iter(Vec::from_iter(chunks.map(Ok::<_, Infallible>))));
                assert_eq!(decode(body).collect::<Vec<_>>().await, messages[..messages.len() - missing]);
            }
        }
    }

    #[test]
    fn calls_that_a_stalled_stream_has_not_sent_leave_nothing_behind() {
        let stream = Arc::new(CallStream(Mutex::new(CallerState { phase: Phase::Open, ..CallerState::default() })));
        drop(stream.call("a.b", &Bytes::from("request")).unwrap());
        let state = stream.0.lock();
        assert!(state.unsent.is_empty() && state.unanswered.is_empty());
    }
}
