//! Keeps a wave of new query nodes from all checking the store at once.
//!
//! Each check is only a few requests, but those of a hundred nodes can use up a store's rate for seconds, and the look-ups of
//! queries are refused meanwhile. So a query node first asks the log's leader for a *turn*. The leader makes it wait only if both
//! have the same address for their stores, and the leader's own has passed the check. The node then goes to work meanwhile.
//!
//! This delays only the early warning of a wrong store. A node that wants to write gives up its wait, and is checked in full.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_host::Host;
use silt_host::rpc::Request;
use silt_log::LogClient;
use silt_store::Store;
use tokio::time::Instant;

const TURN: Duration = Duration::from_millis(400);
/// This many nodes that start together need not wait.
const FREE_TURNS: u32 = 4;
const ASKING_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct AskTurn {
    pub store_address: String,
}

impl Request for AskTurn {
    const METHOD: &'static str = "fence.ask_turn";
    /// How many milliseconds to wait.
    type Reply = u64;
}

/// When the last turn that was given out ends.
#[derive(Default)]
pub(crate) struct CheckTurns(Mutex<Option<Instant>>);

impl CheckTurns {
    /// Returns how long the asker should wait.
    pub fn take(&self) -> Duration {
        let (mut last_ends, now) = (self.0.lock(), Instant::now());
        let ends = last_ends.map_or(now, |ends| ends.max(now)) + TURN;
        *last_ends = Some(ends);
        (ends - now).saturating_sub(TURN * FREE_TURNS)
    }
}

/// How long this node should wait. With no answer, it does not.
pub(crate) async fn ask(host: &Host, log: &LogClient, store: &Store) -> Duration {
    let catalog = log.latest().catalog;
    let Some(leader) = log.leader().and_then(|name| catalog.members.get(&name)) else { return Duration::ZERO };
    let request = AskTurn { store_address: store.address().into() };
    Duration::from_millis(host.rpc.call(&leader.rpc, &request, ASKING_TIMEOUT).await.unwrap_or(0))
}
