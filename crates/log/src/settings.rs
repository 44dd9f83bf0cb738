//! Every size and interval of the log and its clients.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How often the leader shows itself to the other log nodes.
    pub raft_heartbeat: Duration,
    /// They elect another after between one and two of these without it.
    pub election_timeout: Duration,
    /// How often members report to the leader.
    pub report_interval: Duration,
    /// A member that is silent for this long is down.
    pub down_after: Duration,
    /// How long a client keeps trying while there is no leader.
    pub request_timeout: Duration,
    /// How long a long poll waits for something to say.
    pub poll_wait: Duration,

    /// Transactions are joined into proposals of about this size, and larger ones are staged in pieces of it.
    pub proposal_bytes: usize,
    /// How many proposals of small transactions a client keeps in flight. Fewer make for bigger ones.
    pub proposals_in_flight: usize,
    /// A staging that nothing is added to for this long is aborted.
    pub staging_idle: Duration,
    /// The longest that a hold parks other writers.
    pub max_hold: Duration,

    /// Writers are refused when this much of the log is not yet checkpointed.
    pub log_budget_bytes: u64,
    /// The same, in entries, because each costs a little memory.
    pub log_budget_entries: u64,
    /// The longest that a write is slowed before it is refused.
    pub max_admission_delay: Duration,

    pub segment_bytes: u64,
    /// The newest entries are also kept in memory.
    pub tail_bytes: u64,
    /// How much is kept from before the checkpoint's cut, so that a follower a little behind need not start again.
    pub slack_bytes: u64,
    /// About the most that one reply of the feed, or one message to another log node, carries.
    pub message_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            raft_heartbeat: Duration::from_millis(100),
            election_timeout: Duration::from_millis(900),
            report_interval: Duration::from_millis(200),
            down_after: Duration::from_millis(1500),
            request_timeout: Duration::from_secs(10),
            poll_wait: Duration::from_millis(500),
            proposal_bytes: 2 << 20,
            proposals_in_flight: 2,
            staging_idle: Duration::from_secs(10),
            max_hold: Duration::from_secs(5),
            log_budget_bytes: 8 << 30,
            log_budget_entries: 2_000_000,
            max_admission_delay: Duration::from_secs(2),
            segment_bytes: 64 << 20,
            tail_bytes: 64 << 20,
            slack_bytes: 256 << 20,
            message_bytes: 4 << 20,
        }
    }
}
