//! When this node last heard from each other voter. Only timing depends on it, and never safety.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::raft::VoterId;

#[derive(Default)]
pub(super) struct Contacts(Mutex<BTreeMap<VoterId, Instant>>);

impl Contacts {
    pub fn hear(&self, voter_id: VoterId) {
        self.0.lock().insert(voter_id, Instant::now());
    }

    /// It is endless for a voter that this process has never heard.
    pub fn silence(&self, voter_id: VoterId) -> Duration {
        self.0.lock().get(&voter_id).map_or(Duration::MAX, Instant::elapsed)
    }
}
