//! What a writer asks of the log, and what it is told.
//!
//! A transaction is accepted whole at one LSN, or leaves no trace. The state machine checks three things, in this
//! order:
//!
//! 1. its source's sequence number, first so that a resend is acknowledged whatever has changed since;
//! 2. its read sets, against the keys that have been written since they were read;
//! 3. each operation, against the catalog as the earlier operations left it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::access::{Login, Privileges, RoleId};
use silt_core::catalog::TaskClaim;
use silt_core::change::{Batch, KeyHashes};
use silt_core::envelope::encoded_bytes;
use silt_core::{ClusterTaskId, CounterId, Error, JobId, Lsn, SequenceId, TableId};

use crate::{CommitDelay, Ddl, Premise};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommitRequest {
    pub ops: Vec<Op>,
    pub source: Option<SourcePosition>,
    pub read_sets: Vec<ReadSet>,
    /// The table lock that the transaction has taken, if any. The commit is let past that lock, and releases it.
    pub lock: Option<LockId>,
    pub commit_delay: CommitDelay,
    pub growth: Growth,
}

/// How much more a transaction's rows will take in the delta than in the log, as far as its writer knows. Admission control
/// counts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    pub bytes: u64,
    /// The part of that which cannot spill.
    pub unspillable_bytes: u64,
}

impl Growth {
    /// Most writes only add to chunks that are open, so a writer leaves out this much of the chunks that it might begin.
    pub const UNCOUNTED_CHUNK_BYTES: u64 = 8 << 20;
}

impl CommitRequest {
    /// The size of the writes that it carries. Those that are staged do not count.
    pub(crate) fn size_bytes(&self) -> usize {
        self.ops.iter().map(|op| if let Op::Write(batch) = op { batch.size_bytes() } else { 0 }).sum()
    }

    pub(crate) fn ddl_bytes(&self) -> usize {
        let of_catalog = self.ops.iter().filter(|op| matches!(op, Op::Ddl(_) | Op::Expect(_)));
        of_catalog.map(encoded_bytes).sum::<u64>() as usize
    }

    pub fn of(ops: impl IntoIterator<Item = Op>) -> Self {
        Self { ops: ops.into_iter().collect(), ..Self::default() }
    }
}

/// One operation of a transaction. `B` is how a batch is represented: only the log itself uses anything but the
/// default.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op<B = Batch> {
    Ddl(Box<Ddl>),
    Write(B),
    /// Writes the batches that were [staged](crate::Stager), except for their changes to the `void` keys.
    Staged {
        id: StagingId,
        void: Vec<Bytes>,
    },
    /// Declares that the transaction's writes to this table change the primary keys of rows.
    Rekey(TableId),
    /// Says that the transaction belongs to this role, which must still have the privileges that its writes needed. It
    /// comes first. A transaction without it belongs to `silt`.
    ActAs {
        role: RoleId,
        needs: Vec<(TableId, Privileges)>,
    },
    /// What [`Self::UsedCounter`] was before data version 18.
    UsedValues {
        table: TableId,
        sequence: SequenceId,
        count: u64,
    },
    /// Commits a bulk load. It comes before the transaction's writes, and only a superuser may send it.
    Load(JobId),
    /// Says that the transaction's session has this login, which must still be allowed to act as `role`. It comes before
    /// any change, and is left out if the login [is simply](Login::is_simply) that role.
    CheckLogin {
        login: Login,
        role: RoleId,
    },
    /// Refuses the transaction unless these hold in the catalog as the earlier operations left it.
    Expect(Vec<Premise>),
    /// Refuses the transaction unless this is the latest run of its task. That is checked even before its sequence number.
    CheckClaim(TaskClaim),
    /// Sets numbers that a source's task keeps under names of its own, such as its offsets in Kafka. Zero removes one.
    SetOffsets(ClusterTaskId, Vec<(String, u64)>),
    /// Refuses the transaction if there has been any DDL after this LSN. Its writer took no snapshot, and used the catalog of
    /// that LSN. It comes before all else.
    AssumeCatalog(Lsn),
    /// Reserves what the transaction has used of a run that it began itself. It comes after the DDL, and does nothing if the run
    /// is over again.
    UsedCounter(CounterValues),
}

/// The next `count` values of one run of a counter that do not lie before `floor`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CounterValues {
    pub id: CounterId,
    pub run: u64,
    pub floor: i128,
    pub count: u64,
}

impl From<Ddl> for Op {
    fn from(ddl: Ddl) -> Self {
        Self::Ddl(Box::new(ddl))
    }
}

/// A transaction's position in the stream of a named source. The log commits each position once, in order, so a
/// source's writes are idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourcePosition {
    pub name: String,
    pub sequence: u64,
    /// The sequence number before this one, for a stream whose numbers have gaps. It is 0 for the first transaction.
    pub previous: Option<u64>,
}

/// How far one source has got.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceProgress {
    pub name: String,
    /// The last that has committed.
    pub sequence: u64,
    /// The bucket alone has its writes up to this one, or further. It is 0 at first.
    pub checkpointed_sequence: u64,
}

/// The keys of one table that a transaction read at the snapshot `since`. The commit is refused if they have been
/// written since, which makes the read and the write atomic. A fold never invalidates a read set whose kind is
/// `Unchanged`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadSet {
    pub table: TableId,
    pub since: Lsn,
    /// `None` stands for every key of the table.
    pub keys: Option<KeyHashes>,
    pub kind: ReadSetKind,
}

/// What must be true of a read set's keys at commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadSetKind {
    /// None of the keys has been written since.
    Unchanged,
    /// Either none of the keys has been written since, or all later writes are still in the delta. A partial update
    /// needs no more than that, because it is merged with the delta's version of the row if there is one.
    HintsFresh,
}

/// A read set that failed validation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    /// Its index among the transaction's read sets.
    pub read_set: usize,
    pub table: TableId,
    /// Those of its keys that may have been written since. `None` if the log cannot tell which, so that all must be
    /// treated as conflicting.
    pub conflicting_keys: Option<KeyHashes>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Committed(Lsn),
    /// The source has already committed this sequence number, so the caller should acknowledge the transaction.
    Resent,
    /// Nothing was written, and the transaction's stagings are still open, so it can be retried. Apart from the
    /// conflicting keys, every read set was valid as of `checked`.
    Conflict {
        checked: Lsn,
        conflicts: Vec<Conflict>,
    },
    /// This table was altered or dropped. Nothing was written and the stagings are gone, so the caller must start again
    /// from a new snapshot.
    SchemaChanged(TableId),
    /// A [`Premise`] or an [`Op::AssumeCatalog`] no longer holds. Nothing was written, and the stagings are gone.
    CatalogChanged,
}

/// Names a staging: batches of one table and schema version that are in the log, but not yet committed. It is drawn at
/// random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StagingId(pub u64);

/// Names a [`TableLock`](crate::TableLock) that the leader has granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LockId(pub u64);

/// The error of a write that was queued for too long, although the log is healthy.
pub fn too_busy() -> Error {
    Error::retry("other writers have kept the log or the table busy for too long; nothing was written")
}

/// What a lock on some read sets keeps other writers from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockScope {
    /// The keys that they name. One that names none covers its whole table.
    Keys,
    Tables,
}
