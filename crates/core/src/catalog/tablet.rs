//! Tablets, and the jobs that rewrite their parts.

use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Bitmap, File};
use crate::envelope::encoded_bytes;
use crate::{FileId, HashRange, JobId, Lsn, NodeName, ObjectName, Schema, TableId, TabletId, UnixMillis};

/// A range of the hashes of one table's keys: the unit of write ownership.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tablet {
    pub id: TabletId,
    pub table: TableId,
    pub hashes: HashRange,
    pub born: Lsn,
    /// The tablet that it was split from. Without one, it was born with an empty delta.
    pub parent: Option<TabletId>,
    /// The delta nodes that should hold it. One that was just added may not have caught up.
    pub replicas: Vec<NodeName>,
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub files: OrdMap<FileId, Arc<File>>,
    /// The LSN at which its last finished fold of [all](FoldScope::All) its chunks began. Every live row written up to
    /// that LSN is in a file.
    pub folded_through: Lsn,
    /// The LSN at which its last finished fold of only some of its chunks began.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub last_step: Option<Lsn>,
    pub split: Option<Split>,
}

impl Tablet {
    /// What its files' key indexes take on the disk of each replica.
    pub fn index_bytes(&self) -> u64 {
        self.files.values().map(|file| file.index.size_bytes).sum()
    }

    /// The LSN at which its last finished fold began. Every live row written after that is in a chunk.
    pub fn last_fold(&self) -> Lsn {
        self.folded_through.max(self.last_step.unwrap_or(Lsn::ZERO))
    }

    /// Whether it is being split, and no chunk from before the split is left.
    pub fn is_delta_divided(&self) -> bool {
        self.split.as_ref().is_some_and(|split| split.is_delta_divided || split.begun < self.folded_through)
    }

    /// The hash ranges that no new part may straddle: those of the split in progress, or else the tablet's own range.
    pub fn split_ranges(&self) -> &[HashRange] {
        self.split.as_ref().map_or(std::slice::from_ref(&self.hashes), |split| &split.split_ranges)
    }
}

/// A split in progress. It moves no rows itself: it can finish once ordinary folds and compactions have rewritten every
/// part from before `begun`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    pub begun: Lsn,
    /// The ranges of the tablets to come, in order.
    pub split_ranges: Vec<HashRange>,
    /// Whether a fold of the chunks from [before it](FoldScope::BeforeSplit) has finished.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub is_delta_divided: bool,
}

/// Which of a tablet's chunks a fold takes. They are always the oldest. A fold of less than all is called a *step*.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum FoldScope {
    #[default]
    All,
    /// The fewest that have this many rows, live or dead.
    Oldest { rows: u64 },
    /// Those from before the split in progress.
    BeforeSplit,
}

/// An open fold or compaction. It rewrites the rows of its inputs that are live at `begun`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    pub tablet: TabletId,
    pub begun: Lsn,
    pub begun_at: UnixMillis,
    /// The same moment by the log's steady clock, which counts only time that has really passed. Markers age by it.
    #[serde(deserialize_with = "crate::version::since::<12, _, _>")]
    pub steady_time: Option<UnixMillis>,
    /// Whether the inputs include the chunks in `scope`. A tablet has at most one such job open.
    pub folds_delta: bool,
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub scope: FoldScope,
    /// No file is the input of two open jobs.
    pub files: Vec<FileId>,
    /// The table's schema and the tablet's [split ranges](Tablet::split_ranges) at `begun`, which shape the output.
    pub schema: Arc<Schema>,
    pub split_ranges: Vec<HashRange>,
    /// The node that was asked to run it.
    pub runner: NodeName,
    /// What it has uploaded, announced ahead of the swap so that replicas and readers can fetch it first.
    pub output: Option<Arc<JobOutput>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobOutput {
    pub files: Vec<Arc<File>>,
    /// Newer delete bitmaps for files that are not inputs.
    pub bitmaps: Vec<(FileId, Bitmap)>,
}

impl JobOutput {
    pub fn objects(&self) -> impl Iterator<Item = &ObjectName> {
        let bitmaps = self.bitmaps.iter().map(|(_, bitmap)| &bitmap.extent.object);
        self.files.iter().flat_map(|file| file.objects()).chain(bitmaps)
    }
}

impl Job {
    /// The size of its schema if that is large, and otherwise zero. Every stored or sent copy of the job has its own.
    pub fn large_schema_bytes(&self) -> u64 {
        Self::bytes_if_large(&self.schema)
    }

    pub fn bytes_if_large(schema: &Schema) -> u64 {
        const LARGE_BYTES: u64 = 8 << 10;
        Some(encoded_bytes(schema)).filter(|&bytes| bytes >= LARGE_BYTES).unwrap_or(0)
    }

    /// How much longer than usual the swap of these files may wait for readers to load them. A fold relieves the delta, and
    /// gets nothing. A compaction may replace most of the rows that queries read, and nothing waits for it.
    pub fn extra_warming_time(&self, output: &[Arc<File>]) -> Duration {
        const SLOWEST_BYTES_PER_SECOND: u64 = 4 << 20;
        let size_bytes: u64 = if self.folds_delta { 0 } else { output.iter().map(|file| file.size_bytes()).sum() };
        Duration::from_secs(size_bytes / SLOWEST_BYTES_PER_SECOND)
    }
}
