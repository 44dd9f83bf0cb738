//! When this node last heard from each other voter. Only timing depends on it, and never safety.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::raft::VoterId;

/// What a process sent may be read this long after it has died.
const LAST_WORDS: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Contacts(Mutex<BTreeMap<VoterId, VoterContact>>);

#[derive(Clone, Copy, Default)]
struct VoterContact {
    heard_at: Option<Instant>,
    refusing_since: Option<Instant>,
}

impl Contacts {
    pub fn hear(&self, voter_id: VoterId) {
        self.0.lock().entry(voter_id).or_default().heard_at = Some(Instant::now());
    }

    /// Notes whether the voter's address refuses connections.
    pub fn note_refusing(&self, voter_id: VoterId, is_refusing: bool) {
        let mut contacts = self.0.lock();
        let since = &mut contacts.entry(voter_id).or_default().refusing_since;
        *since = is_refusing.then(|| since.unwrap_or_else(Instant::now));
    }

    /// It is endless for a voter that this process has never heard.
    pub fn silence(&self, voter_id: VoterId) -> Duration {
        self.of(voter_id).heard_at.map_or(Duration::MAX, |at| at.elapsed())
    }

    /// Whether its address refuses connections, and it has not been heard since. A firewall can look the same.
    pub fn seems_dead(&self, voter_id: VoterId) -> bool {
        let VoterContact { heard_at, refusing_since } = self.of(voter_id);
        refusing_since.is_some_and(|since| heard_at < Some(since + LAST_WORDS))
    }

    fn of(&self, voter_id: VoterId) -> VoterContact {
        self.0.lock().get(&voter_id).copied().unwrap_or_default()
    }
}
