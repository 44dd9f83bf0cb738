//! Every size and interval of the log and its clients.

use std::time::Duration;

use silt_core::settings::{GIB, MIB};

use crate::Limits;

/// How long a long poll waits for something to report.
pub(crate) const POLL_WAIT: Duration = Duration::from_millis(500);
/// A staged transaction whose query node has been silent for this long is aborted.
pub(crate) const STAGING_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

silt_core::settings! {
    pub struct LogSettings {
        /// How often the leader sends a heartbeat to the other log nodes.
        pub raft_heartbeat_interval: Duration = Duration::from_millis(100),
        /// The log nodes replace a leader that has been silent for a little over this long, and a dead one at once.
        pub election_timeout: Duration = Duration::from_millis(800),
        /// A leader steps down when its disk is this far behind the disks of a majority. It also does if, for three times as
        /// long, it is steadily a twentieth as far behind and four times as slow.
        pub max_disk_lag: Duration = Duration::from_secs(1),
        /// Once a log node has been away for this long, the others can restart without it, one at a time.
        pub pledge_after: Duration = Duration::from_secs(20),
        /// How often every node reports its state to the leader.
        pub report_interval: Duration = Duration::from_millis(200),
        /// A node that has not reported for this long is marked as down.
        pub down_after: Duration = Duration::from_millis(1500),
        /// How long a request to the log is retried while there is no leader.
        pub request_timeout: Duration = Duration::from_secs(10),

        // More raise the rate that the leader can take, if its one thread is always busy, as it may be with TLS at hundreds of
        // megabytes a second. They cost more CPU at any lower rate: journal/one-round-for-a-beat.md.
        /// How many threads of a log node carry its messages and decide its entries. Others write to its disk.
        pub threads: usize = 1,
        /// How long a commit may wait for others to share its entry of the log (group commit). A
        /// connection that sends statements back to back does not wait.
        pub commit_delay: Duration = Duration::from_millis(4),
        /// Small transactions are grouped into Raft proposals of about this size, and larger ones are staged in batches
        /// of this size.
        pub proposal_bytes: usize = 2 << 20,
        /// How long a table lock blocks other writers if its holder does not renew it.
        pub lock_lease: Duration = Duration::from_secs(2),
        /// For how long log nodes remember which keys were written. A write that read its rows longer ago than this, on a busy
        /// cluster, must read them or the log again before it commits.
        pub key_history: Duration = Duration::from_secs(30),
        /// The most memory that this may take. Each change takes 8 bytes.
        pub key_history_bytes: u64 = 512 * MIB,

        /// Writers are refused when this much of the log is not yet covered by a checkpoint.
        pub budget_bytes: u64 = 8 * GIB,
        /// Writers are also refused when this many entries are not yet covered, because each costs a little memory.
        pub budget_entries: u64 = 2_000_000,
        /// Writes and loads get `53000` while the catalog's list of files is larger than this. A file takes from 300 bytes to 5 kB
        /// of it, and the leader needs about eight times as much memory.
        pub file_list_bytes: u64 = 2 * GIB,
        /// Memory for the proposals that the leader has queued or in flight. Beyond it, their senders must try again.
        pub intake_bytes: u64 = 512 * MIB,
        /// How long admission control may delay a write before it refuses it.
        pub max_admission_delay: Duration = Duration::from_secs(1),
        /// Writes to a tablet wait while all its replicas have more than this to apply, which its readers must wait for too.
        pub max_apply_lag: Duration = Duration::from_millis(100),
        /// A lagging delta node that receives less than this is taken to be broken, and writers are not slowed for it. If
        /// the log overtakes such a node, it puts off its rebuild until the load is lighter or its link is faster.
        pub min_replica_bytes_per_second: u64 = MIB,

        /// The size of one file of the write-ahead log.
        pub segment_bytes: u64 = 32 * MIB,
        /// How much of the newest part of the log is also kept in memory.
        pub tail_bytes: u64 = 64 * MIB,
        /// How much of the log is kept from before the last checkpoint, so that a node that is a little behind need not
        /// start again from the checkpoint.
        pub retention_bytes: u64 = 128 * MIB,
        /// About how much of the log is sent in one message, to a delta node or to another log node.
        pub message_bytes: u64 = 4 * MIB,
        /// Delta nodes read the log from the leader, which has it soonest, while they need no more than this between
        /// them. Above it they read from the other log nodes.
        pub leader_feed_bytes_per_second: u64 = 96 * MIB,
        /// With at least this many delta nodes, each is sent only the rows of its own tablets. That spares the network, and
        /// costs the log nodes some CPU.
        pub min_filtered_feed_nodes: usize = 4,

        // Off by default. It gains a log that starts again after it has lost writes, or two of its disks; that gain was
        // not measured. It is off because acknowledged writes may be gone, and only the operator can accept that. Turn
        // it on only when the log refuses to start and names the LSN, and no better disks can be had (docs/deploy.md).
        // See journal/bugs/l-4-log-goes-back.md.
        /// Lets a log that has lost writes go on from this LSN, which its refusal to start has named. Zero is no consent.
        pub accept_loss_after_lsn: u64 = 0,

        /// These are read only when the cluster is created, and never change afterwards.
        pub bootstrap: Limits = Limits::default(),
    }
}
