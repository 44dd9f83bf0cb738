//! The requests that clients send to log nodes. Any node answers [`Watch`], [`DownloadCatalog`] and [`Follow`], and only the
//! leader answers the rest.
//!
//! A `Retry` error means that the request did nothing, and may be sent again, perhaps to another leader.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::catalog::Catalog;
use silt_core::change::KeyHashes;
use silt_core::{ClusterTaskId, Epoch, Lsn, NodeName, Result, TableId, UnixMillis};
use silt_host::rpc::{Lane, Request};

use crate::proposal::{Decision, Proposal, Reply};
use crate::record::RowForm;
use crate::record::{PackedRecords, Record};
use crate::snapshot::{News, PackedDownload};
use crate::state_machine::Tenure;
use crate::{
    CheckpointState, CommitDelay, Conflict, LockId, LockScope, ReadSet, Report, Reports, SourcePosition, StagingId,
};

macro_rules! requests {
    ($($request:ty: $method:literal on $lane:ident -> $reply:ty;)*) => {
        $(impl Request for $request {
            const METHOD: &'static str = $method;
            const LANE: Lane = Lane::$lane;
            type Reply = $reply;
        })*

        #[cfg(test)]
        pub(crate) fn add_requests(record: silt_formats::Record) -> silt_formats::Record {
            record$(.request::<$request>())*
        }
    };
}
pub(crate) use requests;

requests! {
    Witnessed<Watch>: "log.watch" on Quick -> (ClusterView, SeenEntry);
    Witnessed<DownloadCatalog>: "log.download" on Bulk -> (PackedDownload, SeenEntry);
    Witnessed<Follow>: "log.follow" on Entries -> (Option<FeedPage>, SeenEntry);
    Witnessed<GetSnapshot>: "log.read" on Quick -> (News, SeenEntry);
    Witnessed<Propose>: "log.propose" on Entries -> (Proposed, SeenEntry);
    LockTables: "log.hold" on Quick -> Option<GrantedLock>;
    RenewLock: "log.renew" on Quick -> ();
    ReleaseLock: "log.release" on Quick -> ();
    RenewStagings: "log.tend" on Quick -> ();
    // The reply is the end of the log, if the leader has a quorum.
    Report: "log.heartbeat" on Quick -> Option<Lsn>;
    GetReports: "log.reports" on Quick -> Reports;
    GetSources: "log.sources" on Bulk -> Vec<crate::SourceProgress>;
    GetOffsets: "log.offsets" on Bulk -> Vec<(String, u64)>;
    IsResend: "log.is_resend" on Quick -> bool;
    GetCheckpointState: "log.cut" on Bulk -> CheckpointState;
    GetCatalog: "log.catalog" on Bulk -> Arc<Catalog>;
    FindWrittenKeys: "log.written_keys" on Bulk -> Option<KeyHashes>;
}

/// A committed entry. A log that has gone back uses LSNs and terms again, but hardly at the same time of its clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SeenEntry {
    pub lsn: Lsn,
    pub term: u64,
    pub at: UnixMillis,
}

impl SeenEntry {
    /// Every log begins here.
    pub const START: Self = Self { lsn: Lsn::ZERO, term: 0, at: UnixMillis::ZERO };
}

/// A request, with the latest position that any reply has given its sender. That lets a log node notice that the log has
/// gone back.
#[derive(Serialize, Deserialize)]
pub(crate) struct Witnessed<R> {
    pub seen: SeenEntry,
    pub request: R,
}

/// A long poll, which ends early once the node knows of a later leader, or has edits that the sender wants.
#[derive(Serialize, Deserialize)]
pub(crate) struct Watch {
    /// The term of the latest leader that the sender knows of. Without one, the node answers at once.
    pub term: Option<u64>,
    /// If the sender wants the catalog's edits from this node, the LSN that it has reached.
    pub edits_after: Option<Lsn>,
    /// The sender cannot reach the leader of `term`.
    pub is_stranded: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ClusterView {
    pub epoch: Epoch,
    pub leader: Option<Leader>,
    /// The addresses of all the log nodes.
    pub addresses: Vec<String>,
    /// How far this node has applied the log.
    pub applied: Lsn,
    /// It has applied no edit later than this.
    pub last_edit: Lsn,
    /// Present if the sender wanted edits.
    pub news: Option<News>,
}

/// Asks for a node's latest snapshot, however much has changed. Unlike [`GetSnapshot`], it may be stale.
#[derive(Serialize, Deserialize)]
pub(crate) struct DownloadCatalog {
    /// The sender's LSN, if it has a catalog.
    pub known: Option<Lsn>,
    /// The reply reaches at least this far.
    pub wanted: Lsn,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leader {
    pub term: u64,
    pub name: NodeName,
    pub address: String,
}

/// A long poll for committed entries. The reply is `None` if they have been truncated.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Follow {
    pub after: Lsn,
    /// The delta node that asks, if it wants only the changes to its own tablets.
    pub only_for: Option<NodeName>,
}

/// The entries up to `through` that had any effect. The log itself has reached `committed`.
#[derive(Serialize, Deserialize)]
pub(crate) struct FeedPage {
    pub entries: FeedEntries,
    pub through: Lsn,
    pub committed: Lsn,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum FeedEntries {
    Whole(Vec<Decided>),
    /// `omitted_bytes` is the size of the changes that were left out.
    Filtered {
        records: PackedRecords,
        omitted_bytes: u64,
    },
}

impl FeedEntries {
    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::Whole(entries) => entries.iter().map(|entry| entry.proposal.size_bytes()).sum(),
            Self::Filtered { records, .. } => records.size_bytes(),
        }
    }

    pub fn unpack(&self, form: RowForm) -> Result<Vec<Record>> {
        match self {
            Self::Whole(entries) => entries.iter().map(|entry| entry.record(form)).collect(),
            Self::Filtered { records, .. } => records.unpack(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Decided {
    pub lsn: Lsn,
    pub at: UnixMillis,
    pub proposal: Proposal,
    pub decisions: Arc<[Decision]>,
}

impl Decided {
    pub fn record(&self, form: RowForm) -> Result<Record> {
        self.proposal.record(self.lsn, self.at, &self.decisions, form)
    }
}

/// A linearizable read of what has changed since `known`.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetSnapshot {
    pub known: Lsn,
    pub purpose: SnapshotPurpose,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SnapshotPurpose {
    Read,
    /// It waits for the commits that have been reported as in doubt.
    Write,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Propose {
    pub proposal: Proposal,
    pub options: AdmissionOptions,
    /// Whether an earlier copy may be in the log, or on its way there. Only the state machine can tell, so admission
    /// control must let this copy through.
    pub in_doubt: bool,
    /// A commit or a command of maintenance is logged only in this term, and before this time. Without a deadline, it only learns the time.
    pub deadline: Option<Tenure>,
}

/// What the leader needs to know to admit a proposal.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AdmissionOptions {
    /// Whether the proposal is a group commit. If one of its transactions has to wait, the others must not wait with
    /// it.
    pub grouped: bool,
    pub lock: Option<LockId>,
    pub commit_delay: CommitDelay,
    /// For a piece of a staging, the position of its transaction in its source.
    pub source: Option<SourcePosition>,
    /// For a piece of a staging, what its whole transaction adds to the part of the delta that cannot spill, if that is known.
    pub unspillable_bytes: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Proposed {
    Decided(Reply),
    /// A group commit was not logged, because writes to these tables must wait.
    Blocked(Vec<TableId>),
    /// The proposal was not logged, but the leader is healthy, so the sender should try again.
    Later,
    /// This copy was not logged, because of its deadline. The leader tells its time.
    Late(Tenure),
    /// A group commit was not logged. This says of each of its transactions whether it must wait for a lock.
    Locked(Vec<bool>),
    /// A staging was not begun, because its transaction is a resend. Its commit will be acknowledged without it.
    Resent,
}

/// Locks the keys or the tables of these read sets. The reply is `None` if others are still ahead in the lock queue.
#[derive(Serialize, Deserialize)]
pub(crate) struct LockTables {
    pub read_sets: Vec<ReadSet>,
    pub scope: LockScope,
    pub duration_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GrantedLock {
    pub id: LockId,
    pub checked: Lsn,
    pub conflicts: Vec<Conflict>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RenewLock(pub LockId);

#[derive(Serialize, Deserialize)]
pub(crate) struct ReleaseLock(pub LockId);

#[derive(Serialize, Deserialize)]
pub(crate) struct RenewStagings {
    pub keep: Vec<StagingId>,
    pub abort: Vec<StagingId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetReports;

#[derive(Serialize, Deserialize)]
pub(crate) struct GetSources;

#[derive(Serialize, Deserialize)]
pub(crate) struct GetOffsets(pub ClusterTaskId);

#[derive(Serialize, Deserialize)]
pub(crate) struct IsResend(pub SourcePosition);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetCheckpointState(pub Lsn);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetCatalog(pub Lsn);

/// Asks which of these keys were written between two LSNs. The reply is `None` if the node cannot tell.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindWrittenKeys {
    pub table: TableId,
    pub keys: KeyHashes,
    pub after: Lsn,
    pub through: Lsn,
}
