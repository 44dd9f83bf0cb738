//! Numbers that must never be mistaken for each other.
//!
//! No id is reused within an [`Epoch`], so anything stored or cached under one can be trusted for ever.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            pub const ZERO: Self = Self(0);

            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id! {
    /// A position in the log. A snapshot is one LSN, for all tables and the catalog.
    Lsn(u64)
}
id! {
    /// One life of a cluster, drawn at random when it is bootstrapped. A restore starts another.
    Epoch(u64)
}
id! {
    /// A table, whatever it is called.
    TableId(u32)
}
id! {
    /// A column within its table, and its field id in Parquet. One that is dropped and added again gets a new id.
    ColumnId(u32)
}
id! {
    /// A counter. It is drawn at random, so that a transaction can use one that it has yet to commit.
    CounterId(u64)
}
id! {
    /// A [`Sequence`](crate::Sequence). It is drawn at random too.
    SequenceId(u64)
}
id! {
    /// A task that runs on one query node at a time.
    ClusterTaskId(u64)
}
id! {
    /// Counts a table's `ALTER`s.
    SchemaVersion(u32)
}
id! {
    /// A tablet, unique across tables.
    TabletId(u32)
}
id! {
    /// A fold, a compaction or a load.
    JobId(u64)
}
id! {
    /// A row's number within its part.
    Position(u32)
}
id! {
    /// Wall-clock time. It schedules work and fills reports; no answer depends on it.
    UnixMillis(u64)
}

/// A chunk of the delta. Replicas number their chunks alike, because they apply the same log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId {
    /// The tablet that it was born in. A split may since have handed it on.
    pub tablet: TabletId,
    pub serial: u64,
}

/// A file of the base: one output of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub job: JobId,
    pub serial: u32,
}

/// Rows that never change, addressed by [`Position`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PartId {
    Chunk(ChunkId),
    File(FileId),
}

impl fmt::Display for ChunkId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "c{}.{}", self.tablet, self.serial)
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "f{}.{}", self.job, self.serial)
    }
}

impl fmt::Display for PartId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Chunk(chunk) => chunk.fmt(f),
            Self::File(file) => file.fmt(f),
        }
    }
}

/// A node, such as `delta-2`. The name outlives the process and the disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeName(Arc<str>);

impl NodeName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for NodeName {
    fn from(name: &str) -> Self {
        Self(name.into())
    }
}

impl fmt::Display for NodeName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
