//! Every size and interval of the log and its clients.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Limits;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// How often the leader shows itself to the other log nodes.
    pub raft_heartbeat_ms: u64,
    /// They elect another after a little under two of these without it.
    pub election_timeout_ms: u64,
    /// A leader gives way when its disk is this far behind those of a majority.
    pub stalled_disk_ms: u64,
    /// How often members report to the leader.
    pub report_interval_ms: u64,
    /// A member that is silent for this long is down.
    pub down_after_ms: u64,
    /// How long a client keeps trying while there is no leader.
    pub request_timeout_ms: u64,
    /// How long a long poll waits for something to say.
    pub poll_wait_ms: u64,

    /// How long patient requests may wait for others to share their round.
    pub beat_ms: u64,
    /// Transactions are joined into proposals of about this size, and larger ones are staged in pieces of it.
    pub proposal_bytes: usize,
    /// A staging whose gateway is silent for this long is aborted.
    pub staging_idle_ms: u64,
    /// The longest that a hold parks other writers without word from its holder.
    pub max_hold_ms: u64,

    /// Writers are refused when this much of the log is not yet checkpointed.
    pub log_budget_bytes: u64,
    /// The same, in entries, because each costs a little memory.
    pub log_budget_entries: u64,
    /// The longest that a write is slowed before it is refused.
    pub max_admission_delay_ms: u64,
    /// Heavy writes are throttled for a delta node that loses ground by this share of its own budget, or of the log's.
    pub throttle_lag_share: f64,
    /// A delta node that is behind, and receives less than this, is not waited for.
    pub slowest_replica_bytes_per_second: u64,
    /// How long its speed is measured for.
    pub replica_window_ms: u64,

    pub segment_bytes: u64,
    /// The newest entries are also kept in memory.
    pub tail_bytes: u64,
    /// How much is kept from before the checkpoint's cut, so that a follower a little behind need not start again.
    pub slack_bytes: u64,
    /// About the most that one reply of the feed, or one message to another log node, carries.
    pub message_bytes: u64,

    /// Fixed when the cluster is bootstrapped.
    pub ledger: Limits,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            raft_heartbeat_ms: 100,
            election_timeout_ms: 800,
            stalled_disk_ms: 1000,
            report_interval_ms: 200,
            down_after_ms: 1500,
            request_timeout_ms: 10_000,
            poll_wait_ms: 500,
            beat_ms: 4,
            proposal_bytes: 2 << 20,
            staging_idle_ms: 5_000,
            max_hold_ms: 2_000,
            log_budget_bytes: 8 << 30,
            log_budget_entries: 2_000_000,
            max_admission_delay_ms: 1_000,
            throttle_lag_share: 0.125,
            slowest_replica_bytes_per_second: 8 << 20,
            replica_window_ms: 10_000,
            segment_bytes: 32 << 20,
            tail_bytes: 64 << 20,
            slack_bytes: 128 << 20,
            message_bytes: 4 << 20,
            ledger: Limits::default(),
        }
    }
}

pub(crate) fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}
