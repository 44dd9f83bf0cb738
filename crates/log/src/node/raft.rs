//! How Silt sets up openraft: its types, and the settings that the recovery rule needs.

use std::collections::BTreeSet;
use std::fmt;

use openraft::impls::leader_id_std::LeaderId;
use openraft::type_config::alias::{CommittedLeaderIdOf, EntryOf, LogIdOf, SnapshotMetaOf, VoteOf, WriteResponderOf};
use openraft::{EmptyNode, Membership, SnapshotPolicy, StoredMembership};
use serde::{Deserialize, Serialize};
use silt_core::{Error, Result, UnixMillis};

use super::runtime::Runtime;
use crate::LogSettings;
use crate::proposal::{Proposal, Reply};
use crate::state_machine::Tenure;

openraft::declare_raft_types!(
    pub(super) Types:
        D = Stamped,
        R = Option<Reply>,
        NodeId = VoterId,
        Node = EmptyNode,
        LeaderId = LeaderId<u64, VoterId>,
        AsyncRuntime = Runtime,
);

/// A voter's index in the cluster's record. To Raft the voters never change, because a replacement node takes over an
/// existing id.
pub(super) type VoterId = usize;

pub(super) type RaftEntry = EntryOf<Types>;
pub(super) type LogId = LogIdOf<Types>;
pub(super) type Vote = VoteOf<Types>;
/// A proposal that is about to be appended, and the channel for its reply.
pub(super) type Append = (Stamped, Option<WriteResponderOf<Types>>);

/// A proposal, with the leader's clocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Stamped {
    pub at: UnixMillis,
    #[serde(deserialize_with = "silt_core::version::since::<12, _, _>")]
    pub tenure: Option<Tenure>,
    pub proposal: Proposal,
}

impl fmt::Display for Stamped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes", self.proposal.size_bytes())
    }
}

pub(super) fn log_id(term: u64, index: u64) -> LogId {
    LogId::new(CommittedLeaderIdOf::<Types>::new(term), index)
}

/// Every node begins with a snapshot here, of an empty state machine and all the voters. So there is nothing to
/// initialise.
pub(super) fn genesis() -> LogId {
    log_id(0, 0)
}

pub(super) fn snapshot_meta(last: LogId, voters: usize) -> SnapshotMetaOf<Types> {
    let membership = Membership::new_with_defaults(vec![(0..voters).collect::<BTreeSet<_>>()], []);
    let last_membership = StoredMembership::new(Some(genesis()), membership);
    SnapshotMetaOf::<Types> { last_log_id: Some(last), last_membership }
}

pub(super) fn config(settings: &LogSettings) -> Result<openraft::Config> {
    let election_timeout_ms = settings.election_timeout.as_millis() as u64;
    let config = openraft::Config {
        heartbeat_interval: settings.raft_heartbeat_interval.as_millis() as u64,
        // A follower waits out the maximum, as the leader's lease, and then a time drawn between the two.
        election_timeout_min: election_timeout_ms / 2,
        election_timeout_max: election_timeout_ms,
        enable_pre_vote: Some(true),
        // A leader that can send but not hear must fall silent, or no other would be elected.
        quorum_loss_probe_interval: Some(2 * election_timeout_ms),
        // These three are the recovery rule's. Elections are turned on at the floor.
        enable_elect: false,
        // It would let a leader that restarts take its place again sooner; that gain was not measured. It is off
        // because its disk may have gone back, so turn it on only if the recovery rule is changed and checked for it.
        // journal/log-recovery.md has the rule, but does not name this option.
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        // Checkpoints alone decide when to snapshot and what to purge.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 4096,
        backoff: Some("10ms 20ms ...200ms".into()),
        ..openraft::Config::default()
    };
    config.validate().map_err(|error| Error::internal(error).context("the log's settings"))
}
