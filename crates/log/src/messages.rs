//! What clients ask of log nodes. Any node answers [`Watch`] and [`Follow`], and only the leader the rest.
//!
//! A `Retry` error means that the request did nothing, and may be sent again, perhaps to another leader.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::catalog::Catalog;
use silt_core::{Epoch, Lsn, NodeName, TableId, UnixMillis};
use silt_host::rpc::{Lane, Request};

use crate::proposal::{Decision, Proposal, Reply};
use crate::snapshot::News;
use crate::{Conflict, Guard, HoldId, LedgerAtCut, Pace, Report, Reports, Source, StagingId};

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
    Watch: "log.watch" on Quick -> View;
    Follow: "log.follow" on Bulk -> Option<Stretch>;
    Read: "log.read" on Quick -> News;
    Propose: "log.propose" on Bulk -> Proposed;
    TakeHold: "log.hold" on Quick -> Option<Granted>;
    RenewHold: "log.renew" on Quick -> ();
    ReleaseHold: "log.release" on Quick -> ();
    TendStagings: "log.tend" on Quick -> ();
    Report: "log.heartbeat" on Quick -> ();
    GetReports: "log.reports" on Quick -> Reports;
    GetSources: "log.sources" on Bulk -> Vec<(String, u64)>;
    IsResend: "log.is_resend" on Quick -> bool;
    GetCut: "log.cut" on Bulk -> LedgerAtCut;
    GetCatalog: "log.catalog" on Bulk -> Arc<Catalog>;
}

/// A long poll, which ends early once the node knows a later leader or catalog.
#[derive(Serialize, Deserialize)]
pub(crate) struct Watch {
    pub term: u64,
    pub known: Option<Lsn>,
    /// The sender cannot reach the leader of `term`.
    pub is_stranded: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct View {
    pub epoch: Epoch,
    pub leader: Option<Leader>,
    /// Of all the log nodes.
    pub addresses: Vec<String>,
    pub news: News,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Leader {
    pub term: u64,
    pub name: NodeName,
    pub address: String,
}

/// A long poll for entries. The reply is `None` if they have left the log.
#[derive(Serialize, Deserialize)]
pub(crate) struct Follow {
    pub after: Lsn,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub entries: Vec<Decided>,
    pub through: Lsn,
    pub committed: Lsn,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Decided {
    pub lsn: Lsn,
    pub at: UnixMillis,
    pub proposal: Proposal,
    pub decisions: Arc<[Decision]>,
}

/// A linearizable read of what has changed since `known`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Read {
    pub known: Lsn,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Propose {
    pub proposal: Proposal,
    pub passage: Passage,
    /// An earlier copy may be in the log, or on its way there. Only the ledger can tell, so this one must reach it.
    pub in_doubt: bool,
}

/// How a proposal is to get past admission.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Passage {
    /// It holds the transactions of several writers, so one that has to wait must not hold up the others.
    pub joined: bool,
    pub hold: Option<HoldId>,
    pub pace: Pace,
    /// For a piece: its transaction's source.
    pub source: Option<Source>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Proposed {
    Decided(Reply),
    /// A joined proposal was not logged, because writes to these tables must wait.
    Blocked(Vec<TableId>),
    /// It was not logged, but the leader is well and its turn will come.
    Later,
}

/// The reply is `None` if others are still ahead.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakeHold {
    pub guards: Vec<Guard>,
    pub duration_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Granted {
    pub id: HoldId,
    pub checked: Lsn,
    pub conflicts: Vec<Conflict>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RenewHold(pub HoldId);

#[derive(Serialize, Deserialize)]
pub(crate) struct ReleaseHold(pub HoldId);

#[derive(Serialize, Deserialize)]
pub(crate) struct TendStagings {
    pub keep: Vec<StagingId>,
    pub abort: Vec<StagingId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GetReports;

#[derive(Serialize, Deserialize)]
pub(crate) struct GetSources;

#[derive(Serialize, Deserialize)]
pub(crate) struct IsResend(pub Source);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetCut(pub Lsn);

#[derive(Serialize, Deserialize)]
pub(crate) struct GetCatalog(pub Lsn);
