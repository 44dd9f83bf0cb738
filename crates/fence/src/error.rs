//! Why a store may not be used: for good, or for now. The words are for the operator.

use std::collections::BTreeSet;

use itertools::join;
use silt_core::catalog::{LineMark, Role};
use silt_core::error::SqlState;
use silt_core::{Error, ErrorKind, Lsn, NodeName, ObjectName};

pub(crate) type FenceResult<T> = Result<T, FenceError>;

const SEE: &str = "see \"A log that does not match its bucket\" in docs/deploy.md";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FenceError {
    /// The node must stop.
    #[error(transparent)]
    WrongStore(#[from] Mismatch),
    /// The step fails, and is tried again.
    #[error(transparent)]
    Undecided(#[from] Doubt),
    /// The store or the log has not answered. The step is tried again likewise.
    #[error(transparent)]
    Unanswered(Error),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("it belongs to another cluster than the log does. Check --store and --join")]
    OtherCluster,
    #[error(
        "it does not hold this cluster: its object `cluster` is absent or damaged. Check --store, AWS_ENDPOINT_URL, and that a \
         shared folder is mounted"
    )]
    NoCluster,
    #[error(
        "it is an old copy of this cluster's store: it has mark {head}, and the log has mark {last_mark}. Check --store, or {SEE}"
    )]
    OldCopy { head: u64, last_mark: u64 },
    #[error(
        "it is a copy of this cluster's store: what this node puts there is not seen by {}. Give every node the same --store",
        join(.0, ", ")
    )]
    FreshCopy(BTreeSet<NodeName>),
    #[error(
        "the bucket has mark {number}{}, which this log never made: its last is mark {}, at LSN {}. Either the log has gone back \
         in time, or another copy of the cluster has used the bucket since. Nothing was deleted. Bring back the log's latest \
         disks, or {SEE}",
        .lsn.map_or(String::new(), |lsn| format!(", at LSN {lsn}")), .ours.number, .ours.lsn
    )]
    ForeignMark { number: u64, lsn: Option<Lsn>, ours: LineMark },
    #[error(
        "the bucket has {0}, which this log never reached, so the log has gone back in time. Nothing was deleted. Bring back the \
         log's latest disks, or {SEE}"
    )]
    LaterObject(ObjectName),
    #[error(
        "another copy of this cluster is running on the same bucket. Nothing was written to it. Give this one its own copy of the \
         bucket"
    )]
    LiveRival,
    #[error(
        "`silt restore` has given it to a new cluster, so this one must stay stopped. Nothing was deleted. See docs/recovery.md"
    )]
    Superseded,
    /// It refuses this node, lacks a feature, or was written by a later build.
    #[error("{0}")]
    Unusable(String),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error("the object store has neither `cluster` nor the last manifest; has it lost its disk?")]
    MayBeNew,
    #[error("the object store no longer holds this cluster; has it lost its disk?")]
    Emptied,
    /// A store that has passed once may come back, so a running step only waits for it.
    #[error("cannot use the object store: {0}")]
    Changed(Mismatch),
    #[error("the log's leader has left no mark in this store since this node started")]
    NoLeaderYet,
    #[error("too few nodes have looked for this node's probe")]
    TooFewLooked,
    /// It `is_clear` if a writer, or most nodes, are among those.
    #[error("this node's probe is not seen by {}", join(.by, ", "))]
    ProbeMissed { by: BTreeSet<NodeName>, is_clear: bool },
    #[error("this store may be a copy, and some nodes have not vouched for it: {0}")]
    Unvouched(Error),
    #[error("this store may be an incomplete copy of {address} ({SEE}): {lack}")]
    IncompleteCopy { address: String, lack: Error },
    #[error(
        "what {me} puts in the object store is not seen by {}. Make every node's endpoint lead to the same store",
        join(.by, ", ")
    )]
    Opposed { me: NodeName, by: BTreeSet<NodeName> },
    #[error("no {} node has seen what {me} has put in the object store", .role.as_str())]
    Unwitnessed { me: NodeName, role: Role },
    #[error(
        "the object store of {me} lacks {name}, which that of {by} has. Give every node the same --store and endpoint"
    )]
    FoundElsewhere { me: NodeName, name: ObjectName, by: NodeName },
    #[error("this node's object store lacks {0}, and no other node could look for it")]
    UnconfirmedLoss(ObjectName),
}

/// Of the errors of the store and of the log, only "unsupported" is final: the store has no conditional puts, or holds an object of
/// a later data version.
impl From<Error> for FenceError {
    fn from(error: Error) -> Self {
        match error.kind {
            ErrorKind::Invalid(SqlState::FEATURE_NOT_SUPPORTED) => Mismatch::Unusable(error.message).into(),
            _ => Self::Unanswered(error),
        }
    }
}

impl From<Mismatch> for Error {
    fn from(mismatch: Mismatch) -> Self {
        Self::invalid(SqlState::OUT_OF_SEQUENCE, mismatch)
    }
}

impl From<FenceError> for Error {
    fn from(error: FenceError) -> Self {
        match error {
            FenceError::WrongStore(mismatch) => mismatch.into(),
            FenceError::Undecided(doubt) => Self::retry(doubt),
            FenceError::Unanswered(error) => error,
        }
    }
}
