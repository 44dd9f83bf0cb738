//! The log's state machine: it decides what each proposal does. It is pure, and does no work for each row.
//!
//! Every log node runs one over the same entries, and so decides alike. Whatever it accepts, everything downstream must
//! be able to carry out: the client is acknowledged here.
//!
//! - [`commit`]: transactions and their stagings
//! - [`recent`]: which keys were written lately, for guards
//! - [`maintenance`]: jobs, splits, checkpoints and members
//! - [`replies`]: what makes a proposal safe to resend

mod commit;
mod maintenance;
mod recent;
mod replies;
mod scripted;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Rules};
use silt_core::{Epoch, Lsn, TableId, UnixMillis};

pub(crate) use self::commit::Staging;
use self::recent::RecentWrites;
use self::replies::Replies;
use crate::proposal::{Command, Decision, ProposalHeader, Reply};
use crate::{Snapshot, StagingId};

/// Replies and written keys are remembered for between one and two of these, room permitting.
const MEMORY_MS: u64 = 5 * 60 * 1000;

/// Cheap to clone.
#[derive(Clone, Serialize, Deserialize)]
pub struct StateMachine {
    lsn: Lsn,
    now: UnixMillis,
    catalog: Arc<Catalog>,
    /// Each source's last committed sequence.
    #[serde(deserialize_with = "silt_core::envelope::bounded_map")]
    sources: OrdMap<String, u64>,
    stagings: BTreeMap<StagingId, Staging>,
    recent: RecentWrites,
    replies: Replies,
    /// What came up to this entry is forgotten at that time, so that a quiet ledger is small.
    expiry: (Lsn, UnixMillis),
}

silt_core::settings! {
    /// How much the ledger remembers. Outcomes depend on these, so all log nodes must have the same.
    #[derive(Copy, PartialEq, Eq, Serialize, Deserialize)]
    #[serde(default, deny_unknown_fields)]
    pub struct Limits {
        /// Memory for the hashes of recently written keys, against which the read sets of commits are checked.
        pub recent_bytes: usize = 32 << 20,
        /// How many outcomes of commits are remembered, so that a commit that is sent again takes effect only once.
        pub replies: usize = 1 << 16,
        /// The state machine only passes these on, in the catalog.
        pub rules: Rules = Rules::default(),
    }
}

/// What a checkpoint's manifest needs of the log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CheckpointState {
    pub lsn: Lsn,
    pub catalog: Arc<Catalog>,
    pub sources: Vec<(String, u64)>,
}

impl StateMachine {
    pub fn new(epoch: Epoch) -> Self {
        Self::with_limits(epoch, Limits::default())
    }

    pub fn with_limits(epoch: Epoch, limits: Limits) -> Self {
        Self {
            lsn: Lsn::ZERO,
            now: UnixMillis::ZERO,
            catalog: Arc::new(Catalog { rules: limits.rules, ..Catalog::new(epoch) }),
            sources: OrdMap::new(),
            stagings: BTreeMap::new(),
            recent: RecentWrites::new(limits.recent_bytes),
            replies: Replies::new(limits.replies),
            expiry: (Lsn::ZERO, UnixMillis::ZERO),
        }
    }

    /// The last entry that it has decided.
    pub fn lsn(&self) -> Lsn {
        self.lsn
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    pub fn snapshot(&self) -> Snapshot {
        Snapshot::new(self.lsn, self.catalog.clone(), self.written_since(Lsn::ZERO))
    }

    pub fn sources(&self) -> Vec<(String, u64)> {
        self.sources.iter().map(|(name, sequence)| (name.clone(), *sequence)).collect()
    }

    /// Call it when the last entry was a cut.
    pub fn checkpoint_state(&self) -> CheckpointState {
        CheckpointState { lsn: self.lsn, catalog: self.catalog.clone(), sources: self.sources() }
    }

    /// Its time never goes back.
    pub fn set_clock(&mut self, now: UnixMillis) {
        self.now = self.now.max(now);
        let (stale, due) = self.expiry;
        if self.now >= due {
            self.recent.forget_through(stale);
            self.replies.forget_through(stale);
            self.expiry = (self.lsn, UnixMillis(self.now.0.saturating_add(MEMORY_MS)));
        }
    }

    pub(crate) fn now(&self) -> UnixMillis {
        self.now
    }

    pub(crate) fn stagings(&self) -> &BTreeMap<StagingId, Staging> {
        &self.stagings
    }

    /// The tables written after `since`, each with its last write.
    pub(crate) fn written_since(&self, since: Lsn) -> Vec<(TableId, Lsn)> {
        self.recent.last_writes().filter(|&(_, last)| last > since).collect()
    }

    /// The next entry is Raft's own.
    pub(crate) fn skip(&mut self) {
        self.lsn = self.lsn.next();
    }

    /// Decides the next entry.
    pub(crate) fn decide(&mut self, header: ProposalHeader) -> (Reply, Vec<Decision>) {
        self.lsn = self.lsn.next();
        let mut decisions = Vec::new();
        if let Some(reply) = self.replies.recall(&header) {
            return (reply, decisions);
        }
        let reply = match header.command {
            Command::Commit(commits) => Reply::Commit(self.decide_commits(&commits, &mut decisions)),
            Command::Stage(piece) => Reply::Stage(self.decide_piece(piece, &mut decisions)),
            Command::Maintain(command) => Reply::Maintain(self.decide_maintenance(command, &mut decisions)),
        };
        self.replies.remember(header.id, self.lsn, &reply);
        (reply, decisions)
    }
}
