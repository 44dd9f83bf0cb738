//! What a writer asks of the log, and what it is told.
//!
//! A transaction is accepted whole at one LSN, or leaves no trace. It is checked in this order: its source's sequence
//! (so a resend is acknowledged whatever has changed since), its guards, then each op against the catalog as the ops
//! before it left it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::change::{Batch, KeyHashes};
use silt_core::{Error, Lsn, TableId};

use crate::{CommitDelay, Ddl};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Transaction {
    pub ops: Vec<Op>,
    pub source: Option<SourcePosition>,
    pub read_sets: Vec<ReadSet>,
    /// Lets it past this hold, and ends the hold.
    pub lock: Option<LockId>,
    pub commit_delay: CommitDelay,
}

impl Transaction {
    pub fn of(ops: impl IntoIterator<Item = Op>) -> Self {
        Self { ops: ops.into_iter().collect(), ..Self::default() }
    }
}

/// `B` is how a batch is held. Only the log itself uses anything but the default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op<B = Batch> {
    Ddl(Box<Ddl>),
    Write(B),
    /// Writes the batches that were [staged](crate::Stager), but for their changes to the `void` keys.
    Staged {
        id: StagingId,
        void: Vec<Bytes>,
    },
    /// Its writes to this table give rows new keys.
    Rekey(TableId),
}

impl From<Ddl> for Op {
    fn from(ddl: Ddl) -> Self {
        Self::Ddl(Box::new(ddl))
    }
}

/// A transaction's place in its source's stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourcePosition {
    pub name: String,
    pub sequence: u64,
    /// For a stream with gaps: the sequence before this one, 0 at first.
    pub previous: Option<u64>,
}

/// A condition that makes a read at `since`, followed by a write, atomic. Folds never break one that is `Unchanged`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSet {
    pub table: TableId,
    pub since: Lsn,
    /// `None` is every key of the table.
    pub keys: Option<KeyHashes>,
    pub kind: ReadSetKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadSetKind {
    /// None of the keys has been written since.
    Unchanged,
    /// Either that, or whatever has been written since is still in the delta, where a merge will find it.
    HintsFresh,
}

/// A guard that failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    /// Its index among the guards.
    pub read_set: usize,
    pub table: TableId,
    /// Those of its keys that may have been written since. `None` if the log cannot tell which: suspect them all.
    pub conflicting_keys: Option<KeyHashes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Lsn),
    /// Its source has already committed this sequence. Acknowledge it.
    Resent,
    /// Nothing was written, and its stagings are still open. Every guarded key but the suspects was as the guards
    /// require up to, and not including, the entry after `checked`.
    Conflict {
        checked: Lsn,
        conflicts: Vec<Conflict>,
    },
    /// Nothing was written, and its stagings are gone: this table was altered or dropped. Take a new snapshot.
    SchemaChanged(TableId),
}

/// Batches of one table and schema version that are in the log, but not yet committed. Drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StagingId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockId(pub u64);

/// The error of a write that waited too long for its turn, though the log is well.
pub fn too_busy() -> Error {
    Error::retry("other writers have kept the log or the table busy for too long; nothing was written")
}
