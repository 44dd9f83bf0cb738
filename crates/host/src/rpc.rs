//! Typed calls between nodes: one request, one reply, always under a deadline.
//!
//! A crate declares its messages as [`Request`]s, answers them through [`Routes`], and sends them through [`Rpc`].
//! There are no streams: a follower asks for "what comes after this", and the answer waits until there is some.
//!
//! Every request carries its sender's epoch, so a node left over from another life of the cluster is refused.
//!
//! Every request and reply starts with a [`PREAMBLE`] that has the versions of its sender's formats. A node decodes
//! nothing that follows another preamble than its own. It answers such a request with its bare preamble, from which the
//! caller learns that nothing was done, and why. That much of the protocol can never change.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use silt_core::version::{DATA_VERSION, PROTOCOL_VERSION};
use silt_core::{Epoch, Error, Result};

use crate::lone_thread::step_aside_if;
use crate::stall::waiting_for;

const USUAL_MESSAGE_BYTES: usize = 120;
/// Decoding more than this may take milliseconds.
const LONG_MESSAGE_BYTES: usize = 1 << 20;

pub const PREAMBLE: [u8; 8] = {
    let (data, protocol) = (DATA_VERSION.to_le_bytes(), PROTOCOL_VERSION.to_le_bytes());
    [b'S', b'I', b'L', b'T', data[0], data[1], protocol[0], protocol[1]]
};

/// The versions of a build's formats. Messages hold stored types too, so two nodes must agree on both.
#[derive(Clone, Copy, Debug)]
pub struct Versions {
    data: u16,
    protocol: u16,
}

impl Versions {
    pub const OURS: Self = Self { data: DATA_VERSION, protocol: PROTOCOL_VERSION };
    /// The versions of the builds that sent no preamble.
    pub const FIRST: Self = Self { data: 1, protocol: 1 };

    fn of(message: &[u8]) -> Self {
        match *message {
            [b'S', b'I', b'L', b'T', a, b, c, d, ..] => {
                Self { data: u16::from_le_bytes([a, b]), protocol: u16::from_le_bytes([c, d]) }
            }
            _ => Self::FIRST,
        }
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "data version {} and protocol version {}", self.data, self.protocol)
    }
}

/// The error for a peer of another build. It is also logged here, ever more rarely, because most callers retry silently.
pub fn incompatible(peer: &str, theirs: impl fmt::Display) -> Error {
    static REFUSALS: AtomicU64 = AtomicU64::new(0);
    let error = Error::retry(format!(
        "{peer} has {theirs}, but this node has {}. Run the same build of Silt on every node",
        Versions::OURS
    ));
    if (REFUSALS.fetch_add(1, Ordering::Relaxed) + 1).is_power_of_two() {
        tracing::error!("{error}");
    }
    error
}

pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Unique in the cluster, such as `log.follow`.
    const METHOD: &'static str;
    const LANE: Lane = Lane::Quick;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// Each pair of nodes has a connection for each lane, so that a heartbeat never queues behind megabytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    Quick,
    /// Large calls, whose bytes are interleaved.
    Bulk,
    /// The log's entries. They are large too, but also frequent, and may follow one another.
    Entries,
    /// What a warm query exchanges: its tasks with their first pages, and the delta's newest rows. These are frequent, and
    /// seldom more than a megabyte.
    Query,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallError {
    /// The request never left.
    NotSent(String),
    /// No reply came. The request may have taken effect, or may yet.
    Lost(String),
    /// The other node answered with an error.
    Refused(Error),
}

/// This conversion is only for idempotent requests, because it tells the caller to retry one that may have taken effect.
impl From<CallError> for Error {
    fn from(error: CallError) -> Self {
        match error {
            CallError::NotSent(why) | CallError::Lost(why) => Self::retry(why),
            CallError::Refused(error) => error,
        }
    }
}

/// Carries bytes to the [`Routes`] at an address, and brings back their reply.
#[async_trait]
pub trait Network: Send + Sync {
    async fn exchange(&self, address: &str, method: &str, lane: Lane, request: Bytes) -> Result<Bytes, CallError>;
}

#[derive(Clone)]
pub struct Rpc {
    network: Arc<dyn Network>,
    epoch: Arc<OnceLock<Epoch>>,
}

impl Rpc {
    pub fn new(network: Arc<dyn Network>) -> Self {
        Self { network, epoch: Arc::default() }
    }

    /// Binds this process to the first epoch that it learns of.
    pub fn enter_epoch(&self, epoch: Epoch) -> Result<()> {
        same_epoch(*self.epoch.get_or_init(|| epoch), epoch)
    }

    /// An empty table of handlers for this node.
    pub fn routes(&self) -> Routes {
        Routes { handlers: BTreeMap::new(), epoch: self.epoch.clone() }
    }

    pub async fn call<R: Request>(&self, address: &str, request: &R, timeout: Duration) -> Result<R::Reply, CallError> {
        let exchange =
            self.network.exchange(address, R::METHOD, R::LANE, encode(&(self.epoch.get(), request), R::LANE));
        let exchange = waiting_for(|| format!("{} from the node at {address}", R::METHOD), exchange);
        let Ok(reply) = tokio::time::timeout(timeout, exchange).await else {
            return Err(CallError::Lost(format!("{address} did not answer {} within {timeout:?}", R::METHOD)));
        };
        let reply = reply?;
        if !reply.starts_with(&PREAMBLE) {
            return Err(CallError::Refused(incompatible(address, Versions::of(&reply))));
        }
        let reply = step_aside_if(reply.len() > LONG_MESSAGE_BYTES, || decode(&reply));
        let reply: Result<R::Reply> = reply.map_err(|error| CallError::Lost(error.message))?;
        reply.map_err(CallError::Refused)
    }
}

type Handler = Box<dyn Fn(Bytes) -> BoxFuture<'static, Bytes> + Send + Sync>;

/// The requests that a node answers.
pub struct Routes {
    handlers: BTreeMap<&'static str, Handler>,
    epoch: Arc<OnceLock<Epoch>>,
}

impl Routes {
    /// Answers `R` with `handle(state, request)`. The future is dropped if the caller gives up.
    pub fn on<S, R, F>(&mut self, state: &S, handle: fn(S, R) -> F)
    where
        S: Clone + Send + Sync + 'static,
        R: Request,
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        let state = state.clone();
        let epoch = self.epoch.clone();
        let calls = metrics::counter!("silt_rpc_calls_total", "method" => R::METHOD);
        let request_bytes = metrics::counter!("silt_rpc_request_bytes_total", "method" => R::METHOD);
        let reply_bytes = metrics::counter!("silt_rpc_reply_bytes_total", "method" => R::METHOD);
        let handler = move |bytes: Bytes| {
            calls.increment(1);
            request_bytes.increment(bytes.len() as u64);
            let reply_bytes = reply_bytes.clone();
            let request = step_aside_if(bytes.len() > LONG_MESSAGE_BYTES, || decode::<(Option<Epoch>, R)>(&bytes));
            let handling = request.and_then(|(theirs, request)| {
                if let (Some(&ours), Some(theirs)) = (epoch.get(), theirs) {
                    same_epoch(ours, theirs)?;
                }
                Ok(handle(state.clone(), request))
            });
            async move {
                let reply = match handling {
                    Ok(handling) => handling.await,
                    Err(error) => Err(error),
                };
                let reply = step_aside_if(R::LANE == Lane::Bulk, || encode(&reply, R::LANE));
                reply_bytes.increment(reply.len() as u64);
                reply
            }
            .boxed()
        };
        let previous = self.handlers.insert(R::METHOD, Box::new(handler));
        assert!(previous.is_none(), "{} has two handlers", R::METHOD);
    }

    pub async fn answer(&self, method: &str, request: Bytes) -> Bytes {
        if !request.starts_with(&PREAMBLE) {
            incompatible(&format!("a node that calls {method}"), Versions::of(&request));
            return Bytes::from_static(&PREAMBLE);
        }
        match self.handlers.get(method) {
            Some(handler) => handler(request).await,
            None => encode(&Err::<(), _>(Error::retry(format!("this node does not answer {method}"))), Lane::Quick),
        }
    }
}

fn same_epoch(ours: Epoch, theirs: Epoch) -> Result<()> {
    if ours == theirs { Ok(()) } else { Err(Error::retry(format!("epoch {theirs} met a node of epoch {ours}"))) }
}

fn encode(message: &impl Serialize, lane: Lane) -> Bytes {
    // Entries are a few long runs of bytes, so measuring them is far cheaper than copying them as the buffer grows.
    let size_bytes = if lane == Lane::Entries { postcard::experimental::serialized_size(message).ok() } else { None };
    let mut encoded = Vec::with_capacity(PREAMBLE.len() + size_bytes.unwrap_or(USUAL_MESSAGE_BYTES));
    encoded.extend(PREAMBLE);
    postcard::to_io(message, encoded).expect("writing to memory cannot fail").into()
}

/// The caller has checked the preamble.
fn decode<T: DeserializeOwned>(message: &[u8]) -> Result<T> {
    postcard::from_bytes(&message[PREAMBLE.len()..]).map_err(|error| Error::corrupt(error).context("a message"))
}
