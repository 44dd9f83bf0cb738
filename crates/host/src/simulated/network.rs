//! A network that delays, reorders and loses messages, and can be cut in either direction.
//!
//! A cut swallows messages in silence, as a real one does, so only the caller's deadline reveals it. An address that
//! nothing serves refuses the connection. A request that has left still arrives after its caller has given up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::Random;
use crate::rpc::{CallError, Lane, Network, Routes};

/// Clones share one network.
#[derive(Clone)]
pub struct MemoryNetwork(Arc<Mutex<NetworkState>>);

struct NetworkState {
    random: Random,
    servers: BTreeMap<String, (Arc<Routes>, Handle, CancellationToken)>,
    cuts: BTreeSet<(String, String)>,
    isolated: BTreeSet<String>,
    max_delay: Duration,
    extra_delays: BTreeMap<String, Duration>,
    limited_links: BTreeMap<String, Arc<LimitedLink>>,
    loss: f64,
    pair_delays: BTreeMap<(String, String), Duration>,
    replied_bytes: BTreeMap<String, u64>,
    max_request_bytes: BTreeMap<String, usize>,
}

/// The way in to one machine, which carries one reply at a time.
struct LimitedLink {
    bytes_per_second: u64,
    in_use: tokio::sync::Mutex<()>,
}

/// Dropping it closes the address, and breaks the calls that it was answering.
#[must_use]
pub struct Serving {
    network: MemoryNetwork,
    address: String,
    stopped: CancellationToken,
}

impl MemoryNetwork {
    pub fn new(random: Random) -> Self {
        let (servers, cuts, isolated, max_delay, extra_delays, limited_links) = Default::default();
        Self(Arc::new(Mutex::new(NetworkState {
            random,
            servers,
            cuts,
            isolated,
            max_delay,
            extra_delays,
            limited_links,
            loss: 0.0,
            pair_delays: BTreeMap::new(),
            replied_bytes: BTreeMap::new(),
            max_request_bytes: BTreeMap::new(),
        })))
    }

    /// The network as seen from `address`.
    pub fn endpoint(&self, address: &str) -> Arc<dyn Network> {
        Arc::new(Endpoint { network: self.clone(), address: address.to_owned() })
    }

    /// Requests are answered on the runtime that calls this.
    pub fn serve(&self, address: &str, routes: Routes) -> Serving {
        let stopped = CancellationToken::new();
        let server = (Arc::new(routes), Handle::current(), stopped.clone());
        let previous = self.0.lock().servers.insert(address.to_owned(), server);
        assert!(previous.is_none(), "{address} is in use");
        Serving { network: self.clone(), address: address.to_owned(), stopped }
    }

    /// Loses all that `from` sends to `to`, requests and replies alike.
    pub fn cut_one_way(&self, from: &str, to: &str) {
        self.0.lock().cuts.insert((from.to_owned(), to.to_owned()));
    }

    pub fn cut(&self, a: &str, b: &str) {
        self.cut_one_way(a, b);
        self.cut_one_way(b, a);
    }

    /// Cuts it off from every other address.
    pub fn isolate(&self, address: &str) {
        self.0.lock().isolated.insert(address.to_owned());
    }

    /// Loses the larger requests that `from` sends, as a link with the wrong MTU does.
    pub fn cut_large_requests(&self, from: &str, max_bytes: usize) {
        self.0.lock().max_request_bytes.insert(from.to_owned(), max_bytes);
    }

    /// Ends every cut. Delay and loss stay.
    pub fn heal(&self) {
        let mut state = self.0.lock();
        state.cuts.clear();
        state.isolated.clear();
        state.max_request_bytes.clear();
    }

    /// Each message takes a random time up to this. Tokio's timers count whole milliseconds.
    pub fn set_max_delay(&self, max_delay: Duration) {
        self.0.lock().max_delay = max_delay;
    }

    /// Each message to `address` takes this much longer.
    pub fn set_extra_delay(&self, address: &str, delay: Duration) {
        self.0.lock().extra_delays.insert(address.to_owned(), delay);
    }

    /// Each message from `from` to `to` takes this much longer.
    pub fn set_delay_between(&self, from: &str, to: &str, delay: Duration) {
        self.0.lock().pair_delays.insert((from.to_owned(), to.to_owned()), delay);
    }

    /// The replies that `address` receives on the bulk lane share this bandwidth.
    pub fn set_bandwidth(&self, address: &str, bytes_per_second: u64) {
        let link = LimitedLink { bytes_per_second, in_use: <_>::default() };
        self.0.lock().limited_links.insert(address.to_owned(), Arc::new(link));
    }

    /// Takes as long as this many bytes need to reach `to`, behind those that are already on their way.
    async fn transmit(&self, to: &str, size_bytes: usize) {
        let Some(link) = self.0.lock().limited_links.get(to).cloned() else { return };
        let _in_use = link.in_use.lock().await;
        tokio::time::sleep(Duration::from_secs_f64(size_bytes as f64 / link.bytes_per_second as f64)).await;
    }

    /// This fraction of requests, and of replies, is lost with a broken connection.
    pub fn set_loss(&self, loss: f64) {
        self.0.lock().loss = loss;
    }

    /// The size of all the replies that `address` has sent since this was last called for it.
    pub fn take_replied_bytes(&self, address: &str) -> u64 {
        self.0.lock().replied_bytes.remove(address).unwrap_or(0)
    }

    /// Carries one message. `None` is silence.
    async fn carry(&self, from: &str, to: &str) -> Option<Result<(), CallError>> {
        let (delay, lost) = {
            let state = self.0.lock();
            let fraction = || state.random.next_u64() as f64 / u64::MAX as f64;
            let extra = [state.extra_delays.get(to), state.pair_delays.get(&(from.to_owned(), to.to_owned()))];
            (state.max_delay.mul_f64(fraction()) + extra.into_iter().flatten().sum(), fraction() < state.loss)
        };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let state = self.0.lock();
        let isolated = from != to && (state.isolated.contains(from) || state.isolated.contains(to));
        let cut = isolated || state.cuts.contains(&(from.to_owned(), to.to_owned()));
        (!cut).then(|| if lost { Err(CallError::Lost(format!("a message to {to} was lost"))) } else { Ok(()) })
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        self.stopped.cancel();
        // Dropped outside the lock, because handlers may own anything.
        let server = self.network.0.lock().servers.remove(&self.address);
        drop(server);
    }
}

struct Endpoint {
    network: MemoryNetwork,
    address: String,
}

#[async_trait]
impl Network for Endpoint {
    async fn exchange(&self, address: &str, method: &str, lane: Lane, request: Bytes) -> Result<Bytes, CallError> {
        let (network, from) = (self.network.clone(), self.address.clone());
        let (to, method) = (address.to_owned(), method.to_owned());
        // A connection is to one process: what was sent to it never reaches its successor.
        let server = network.0.lock().servers.get(&to).cloned();
        let Some((routes, runtime, stopped)) = server else {
            return Err(CallError::NotSent(format!("{to} refused the connection")));
        };
        if network.0.lock().max_request_bytes.get(&from).is_some_and(|&max_bytes| request.len() > max_bytes) {
            return std::future::pending().await;
        }
        let (mut caller, reply) = oneshot::channel();
        let carrying = runtime.spawn(async move {
            let answer = match network.carry(&from, &to).await? {
                Err(lost) => Err(lost),
                Ok(()) => tokio::select! {
                    biased;
                    () = stopped.cancelled() => Err(CallError::Lost(format!("{to} closed the connection"))),
                    answer = routes.answer(&method, request) => Ok(answer),
                    () = caller.closed() => return None,
                },
            };
            drop(routes);
            *network.0.lock().replied_bytes.entry(to.clone()).or_default() +=
                answer.as_ref().map_or(0, Bytes::len) as u64;
            if let (Lane::Bulk | Lane::Entries | Lane::Query, Ok(reply)) = (lane, &answer) {
                tokio::select! {
                    biased;
                    () = network.transmit(&from, reply.len()) => {}
                    () = caller.closed() => return None,
                }
            }
            let arrived = network.carry(&to, &from).await?;
            caller.send(arrived.and(answer)).ok()
        });
        if let Ok(reply) = reply.await {
            return reply;
        }
        // The task ends with the server's process, if it has one. Its machine then resets the connection.
        let was_killed = carrying.await.is_err();
        if was_killed && self.network.carry(address, &self.address).await.is_some() {
            return Err(CallError::Lost(format!("{address} reset the connection")));
        }
        std::future::pending().await
    }
}
