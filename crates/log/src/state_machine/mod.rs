//! The log's state machine, which decides what each proposal does.
//!
//! It is a pure function of the entries: every log node runs one over the same entries, and so reaches the same
//! decisions. It does no work for each row. The client is acknowledged on its decision alone, so it must accept only
//! what the delta nodes are certain to be able to apply.
//!
//! - [`commit`] validates transactions and keeps their stagings.
//! - [`recent`] remembers which keys were written lately, to validate read sets against.
//! - [`last_ddl`] validates the transactions that took no snapshot.
//! - [`maintenance`] checks the commands for jobs, splits, checkpoints and members.
//! - [`history`] checks the commands for snapshots and departed tables.
//! - [`load`] checks the steps of a load.
//! - [`cluster_tasks`] checks the steps of a task that runs on one query node.
//! - [`sources`] bounds the sources that each role may have.
//! - [`replies`] makes every proposal idempotent.

#[cfg(test)]
mod bounds_tests;
mod checks;
mod cluster_tasks;
mod commit;
mod departures;
mod history;
mod last_ddl;
mod load;
mod maintenance;
#[cfg(test)]
mod naming_tests;
mod recent;
mod replies;
mod scripted;
mod sources;
mod steady_clock;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, LogTime, Rules};
use silt_core::change::KeyHashes;
use silt_core::{Epoch, Lsn, NodeName, TableId, UnixMillis};

pub(crate) use self::commit::Staging;
use self::last_ddl::LastDdl;
pub use self::load::check_unchanged;
use self::recent::RecentWrites;
use self::replies::Replies;
pub(crate) use self::sources::OFFSET_PREFIX;
use self::sources::SourceShares;
use self::steady_clock::SteadyClock;
pub(crate) use self::steady_clock::Tenure;
use crate::bounds::DdlAccount;
use crate::maintenance::{HistoryCommand, Maintenance};
use crate::proposal::{Command, Decision, ProposalHeader, Reply};
use crate::{DeltaUse, Snapshot, StagingId};

/// Replies and written keys are remembered for between one and two of these, room permitting.
const MEMORY_MS: u64 = 5 * 60 * 1000;

/// The catalog, and whatever else is needed to accept or refuse the next entry. It is cheap to clone.
#[derive(Clone, Serialize, Deserialize)]
pub struct StateMachine {
    lsn: Lsn,
    now: UnixMillis,
    /// It starts at the first entry that has a [`Tenure`].
    #[serde(deserialize_with = "silt_core::version::since::<12, _, _>")]
    steady: Option<SteadyClock>,
    catalog: Arc<Catalog>,
    /// Each source's last committed sequence.
    #[serde(deserialize_with = "silt_core::envelope::bounded_map")]
    sources: OrdMap<String, u64>,
    #[serde(skip)]
    source_shares: SourceShares,
    stagings: BTreeMap<StagingId, Staging>,
    recent: RecentWrites,
    replies: Replies,
    /// The replies and written keys up to this LSN are forgotten at this time, so that an idle state machine stays
    /// small.
    expiry: (Lsn, UnixMillis),
    #[serde(deserialize_with = "silt_core::version::since::<12, _, _>")]
    pub(crate) ddl: DdlAccount,
    /// The figures that were last saved for each delta node.
    #[serde(deserialize_with = "silt_core::version::since::<12, _, _>")]
    pub(crate) delta_uses: BTreeMap<NodeName, DeltaUse>,
    /// When the latest checkpoint began.
    #[serde(deserialize_with = "silt_core::version::since::<16, _, _>")]
    checkpoint_began: Option<LogTime>,
    #[serde(deserialize_with = "silt_core::version::since::<16, _, _>")]
    last_ddl: LastDdl,
    /// Whether any commit has [said so](crate::proposal::Commit::has_more_upkeep).
    #[serde(deserialize_with = "silt_core::version::since::<18, _, _>")]
    has_more_upkeep: bool,
    /// The tables that have not been written since they were truncated, and when that was. A dropped one stays while its truncation is kept.
    #[serde(deserialize_with = "silt_core::envelope::bounded_map_since::<17, _, _, _>")]
    emptied: OrdMap<TableId, Lsn>,
}

silt_core::settings! {
    /// How much the state machine remembers. Outcomes depend on these limits, so all log nodes must have the same.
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
    /// The log's clock at that entry. A pin's manifest has none.
    #[serde(deserialize_with = "silt_core::version::since::<16, _, _>")]
    pub at: Option<UnixMillis>,
    /// The same moment by the clock that markers age by.
    #[serde(deserialize_with = "silt_core::version::since::<16, _, _>")]
    pub steady_time: Option<UnixMillis>,
    /// The tables that have not been written since they were truncated.
    #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
    pub emptied: Vec<TableId>,
}

impl StateMachine {
    pub fn new(epoch: Epoch) -> Self {
        Self::with_limits(epoch, Limits::default())
    }

    pub fn with_limits(epoch: Epoch, limits: Limits) -> Self {
        Self {
            lsn: Lsn::ZERO,
            now: UnixMillis::ZERO,
            steady: None,
            catalog: Arc::new(Catalog { rules: limits.rules, ..Catalog::new(epoch) }),
            sources: OrdMap::new(),
            source_shares: SourceShares::default(),
            stagings: BTreeMap::new(),
            emptied: OrdMap::new(),
            recent: RecentWrites::new(limits.recent_bytes),
            replies: Replies::new(limits.replies),
            expiry: (Lsn::ZERO, UnixMillis::ZERO),
            ddl: DdlAccount::default(),
            delta_uses: BTreeMap::new(),
            checkpoint_began: None,
            last_ddl: LastDdl::default(),
            has_more_upkeep: false,
        }
    }

    /// The state with which a restored cluster begins.
    pub(crate) fn restored(origin: CheckpointState, limits: Limits) -> Self {
        let CheckpointState { lsn, catalog, sources, at, steady_time, emptied } = origin;
        let mut state = Self::with_limits(catalog.epoch, limits);
        catalog.tables.keys().for_each(|&table| state.recent.note_every_key(lsn, table));
        state.emptied = emptied.into_iter().map(|table| (table, lsn)).collect();
        let (now, steady) = (at.unwrap_or(UnixMillis::ZERO), steady_time.map(SteadyClock::starting_at));
        Self { lsn, now, steady, catalog, sources: sources.into_iter().collect(), ..state }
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

    /// The state to save in a checkpoint. The last entry must be the one that began the checkpoint.
    pub fn checkpoint_state(&self) -> CheckpointState {
        let (at, steady_time) = (Some(self.now), self.steady.map(|clock| clock.now()));
        CheckpointState {
            lsn: self.lsn,
            catalog: self.catalog.clone(),
            sources: self.sources(),
            at,
            steady_time,
            emptied: self.emptied.keys().copied().collect(),
        }
    }

    pub(crate) fn sequences(&self) -> &OrdMap<String, u64> {
        &self.sources
    }

    /// Advances the clock to the time that the leader stamped on the next entry. The clock never goes back.
    pub fn set_clock(&mut self, now: UnixMillis) {
        self.now = self.now.max(now);
        let (stale, due) = self.expiry;
        if self.now >= due {
            self.recent.forget_through(stale);
            self.replies.forget_through(stale);
            self.expiry = (self.lsn, UnixMillis(self.now.0.saturating_add(MEMORY_MS)));
        }
    }

    /// Call it before [`Self::set_clock`]. The steady clock then starts from the time of the last older entry, which is at or
    /// after that of every marker so far.
    pub(crate) fn set_steady_clock(&mut self, stamp: Option<Tenure>) {
        if let Some(stamp) = stamp {
            self.steady.get_or_insert(SteadyClock::starting_at(self.now)).advance(stamp);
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

    /// The keys that the last entry wrote. `None` stands for every key of its table.
    pub(crate) fn last_written_keys(&self) -> impl Iterator<Item = (TableId, Option<&KeyHashes>)> {
        self.recent.written_at(self.lsn)
    }

    /// Passes over an entry that Raft made for itself.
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
        self.last_ddl.start_if_asked(self.lsn, header.command.commits());
        self.has_more_upkeep |= header.command.commits().iter().any(|commit| commit.has_more_upkeep);
        if matches!(header.command, Command::Maintain(Maintenance::History(HistoryCommand::NoteVacuum(_)))) {
            self.replies.forget_bounds();
        }
        if matches!(header.command, Command::Maintain(Maintenance::BeginCheckpoint)) {
            self.prune_emptied();
        }
        let reply = match header.command {
            Command::Commit(commits) => Reply::Commit(self.decide_commits(&commits, &mut decisions)),
            Command::Stage(piece) => Reply::Stage(self.decide_piece(piece, &mut decisions)),
            Command::Maintain(command) => Reply::Maintain(self.decide_maintenance(command, &mut decisions)),
        };
        self.last_ddl.note(self.lsn, &decisions, self.has_more_upkeep);
        self.replies.remember(header.id, self.lsn, &reply);
        (reply, decisions)
    }
}
