//! What readers and jobs ask of a delta node, and what it answers.
//!
//! A snapshot of a part is two counts: its first `rows` rows, less its first `dead` tombstones. Both only grow, so
//! whatever a reader has fetched stays true, and it need only ever ask for what comes after.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use silt_core::catalog::ColumnStats;
use silt_core::{
    ChunkId, ColumnId, ColumnType, Extent, FileId, HashRange, JobId, Lsn, PartId, Position, Result, SchemaVersion,
    TabletId, UnixMillis, Value,
};
use silt_host::rpc::{Lane, Request};

/// What the delta holds of one tablet at one LSN.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TabletView {
    pub tablet: TabletId,
    /// Those alive, oldest first. None is empty.
    pub chunks: Vec<ChunkView>,
    /// How many tombstones a file has, the published ones included. In order of id.
    pub file_dead: Vec<(FileId, u32)>,
}

impl TabletView {
    /// The number of dead rows of one of the tablet's files, as the catalog had it at the same LSN.
    pub fn dead_in(&self, file: &silt_core::catalog::File) -> u32 {
        let found = self.file_dead.binary_search_by_key(&file.id, |&(id, _)| id);
        found.map_or(file.published_dead(), |index| self.file_dead[index].1)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChunkView {
    pub id: ChunkId,
    /// Every key in it hashes into this range.
    pub hashes: HashRange,
    /// The columns that it was written with.
    pub columns: Arc<[(ColumnId, ColumnType)]>,
    pub rows: u32,
    pub dead: u32,
    /// About how much memory its widest column takes, later rows included. Replicas may differ in it.
    pub widest_bytes: u64,
    /// Whether `rows` is all that it will ever have.
    pub sealed: bool,
    /// For those of its columns whose bounds were asked for. They may cover later rows too, so `nulls` is an upper
    /// bound unless it is sealed.
    pub stats: Vec<ColumnStats>,
}

/// A key that was deleted, in a table with a `version_column`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub key: Bytes,
    pub version: i64,
    pub deleted_at: UnixMillis,
}

/// The tablet as it was when a job began.
#[derive(Clone, Debug, PartialEq)]
pub struct JobInput {
    /// It has chunks only if the job folds the delta. They are all sealed, and have no `stats`.
    pub view: TabletView,
    /// The delta's markers, if the job folds it. A key may have several, and a live row as well.
    pub markers: Vec<Marker>,
}

/// One thing to fetch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Want {
    /// The chunk must have these columns.
    Rows { chunk: ChunkId, columns: Vec<ColumnId>, rows: Range<u32> },
    /// By their number in the order of death. A file's published tombstones count too.
    Tombstones { part: PartId, dead: Range<u32> },
    /// The page directory of one block of a file, from its key index.
    PageDirectory { file: FileId, block: u32 },
}

impl Want {
    /// How many values it asks for.
    pub fn values(&self) -> u64 {
        match self {
            Self::Rows { columns, rows, .. } => columns.len() as u64 * rows.len() as u64,
            Self::Tombstones { dead, .. } => dead.len() as u64,
            Self::PageDirectory { .. } => 1,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fetched {
    /// An encoded `Vector` for each column, in the type that the chunk was written with.
    Rows(Vec<Bytes>),
    Tombstones(Vec<Position>),
    /// The first of those tombstones have left the delta. Load the file's published bitmap, and ask for the rest.
    Gone,
    /// An encoded `PageDirectory`, or `None` if the file is too old to have any.
    PageDirectory(Option<Bytes>),
}

impl Fetched {
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Rows(vectors) => vectors.iter().map(Bytes::len).sum(),
            Self::Tombstones(positions) => size_of_val(&positions[..]),
            Self::Gone => 0,
            Self::PageDirectory(directory) => directory.as_ref().map_or(0, Bytes::len),
        }
    }
}

/// When a row was born or died, and which of the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChangeStamp(u64);

impl ChangeStamp {
    pub fn birth(lsn: Lsn) -> Self {
        Self(lsn.0 << 1 | 1)
    }

    pub fn death(lsn: Lsn) -> Self {
        Self(lsn.0 << 1)
    }

    #[inline]
    pub fn lsn(self) -> Lsn {
        Lsn(self.0 >> 1)
    }

    #[inline]
    pub fn is_birth(self) -> bool {
        self.0 & 1 == 1
    }
}

/// The rows of one tablet that were born and that died between two LSNs, in no particular order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TabletChanges {
    /// One for each row whose values follow.
    pub stamps: Vec<ChangeStamp>,
    /// An encoded `Vector` for each column, in the type that was asked for. There are none if there are no stamps.
    pub columns: Vec<Bytes>,
    /// The other deaths, whose values the asker must read for itself.
    pub elsewhere: Vec<PartDeaths>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartDeaths {
    pub part: DeadRowsPart,
    pub deaths: Vec<(Position, Lsn)>,
}

/// Enough to read a part that may have come and gone between the asker's snapshots.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DeadRowsPart {
    File { id: FileId, rows: u32, footer: Extent, checksum: u32 },
    Chunk(ChunkView),
}

/// Where a row is.
pub type Location = (PartId, Position);

/// A key's row at an LSN that its tablet may have yet to apply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PeekedRow {
    /// One for each column of the schema that was asked for.
    Values(Vec<Value>),
    /// The directory is that of its block, as [`Want::PageDirectory`] would give it.
    InFile { file: FileId, position: Position, page_directory: Option<Bytes> },
}

impl PeekedRow {
    pub(crate) fn size_bytes(&self) -> usize {
        match self {
            Self::Values(values) => values_bytes(values),
            Self::InFile { page_directory, .. } => page_directory.as_ref().map_or(0, Bytes::len),
        }
    }
}

/// The memory that a row takes.
pub(crate) fn values_bytes(values: &[Value]) -> usize {
    values.iter().map(|value| size_of::<Value>() + value.as_datum().length_bytes()).sum()
}

/// Figures for planning. The counts are exact at the LSN that was asked for. The sizes and the time are a replica's latest, so no
/// result may depend on them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TabletStats {
    /// Live and dead.
    pub chunk_rows: u64,
    pub chunk_dead: u64,
    /// As in [`TabletView`].
    pub file_dead: Vec<(FileId, u32)>,
    pub markers: u64,
    /// The rows, live and dead, of the chunks that are older than the split in progress.
    pub rows_before_split: u64,
    /// Chunks, their keys, markers and unpublished tombstones: what folding everything brings to zero.
    pub delta_bytes: u64,
    /// The part of `delta_bytes` that is the chunks' columns.
    pub chunk_bytes: u64,
    /// Kept only for snapshots older than the last rewrite. Raising the horizon frees it.
    pub retained_bytes: u64,
    /// No write that is still unfolded is older than this. `None` if `delta_bytes` is zero.
    pub unfolded_since: Option<UnixMillis>,
}

/// A question for one tablet. Those for the tablets of one node travel together, in an [`Ask`].
pub(crate) trait TabletRequest: Serialize + DeserializeOwned + Clone + Send + Sync + 'static {
    const METHOD: &'static str;
    const LANE: Lane;
    /// Whether the request may take minutes. It is then never repeated, which would double the work, and its caller
    /// must set the timeout.
    const IS_LONG_RUNNING: bool = false;
    /// Whether a scan asks it. All that is asked at one snapshot then goes first to the same replica.
    const IS_FOR_SCANS: bool = false;
    type Answer: Serialize + DeserializeOwned + Send + 'static;
}

/// Each question is answered once its tablet has applied `at`, or is refused on its own.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ask<Q> {
    pub at: Lsn,
    /// Set once every replica has refused. The node may then replay the log to rehydrate a pin that is not yet saved.
    pub may_replay: bool,
    pub questions: Vec<(TabletId, Q)>,
}

impl<Q: TabletRequest> Request for Ask<Q> {
    const METHOD: &'static str = Q::METHOD;
    const LANE: Lane = Q::LANE;
    type Reply = Vec<Result<Q::Answer>>;
}

macro_rules! question {
    ($question:ty, $method:literal, $lane:ident, $answer:ty $(, $flag:ident)?) => {
        impl TabletRequest for $question {
            const METHOD: &'static str = $method;
            const LANE: Lane = Lane::$lane;
            $(const $flag: bool = true;)?
            type Answer = $answer;
        }
    };
}

/// Whether the tablet has got to `at`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HasApplied;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Describe {
    pub bounded: Vec<ColumnId>,
}

/// A [`Want`] that is expected to be small. It is not answered, and must be fetched in the usual way, if it proves large.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetTail(pub Want);

/// As much of a [`Want`] as the tablet has so far. It is not answered if that is nothing, or much.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetGrowth(pub Want);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Locate {
    pub keys: Vec<Bytes>,
}

/// Unlike any other question, it is answered once the node has read the log up to `at`, however much of that is applied.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Peek {
    /// The table's at `at`.
    pub schema: SchemaVersion,
    pub keys: Vec<Bytes>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DeletedVersions {
    pub keys: Vec<Bytes>,
}

/// Answered with the view, and the numbers of the markers.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetJobInput(pub JobId);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetMarkers(pub Range<u64>);

/// Which of these rows of a file are dead, whether or not a published bitmap has them.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetDeadRows(pub FileId, pub Range<u32>);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stats;

/// The changes after `after` and up to `at`. The answer is `None` if they are more than `max_rows`, or very large.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GetChanges {
    pub after: Lsn,
    pub columns: Arc<[(ColumnId, ColumnType)]>,
    pub max_rows: u32,
}

question!(GetChanges, "delta.changes", Bulk, Option<TabletChanges>);
question!(HasApplied, "delta.reached", Quick, ());
question!(Describe, "delta.describe", Quick, TabletView, IS_FOR_SCANS);
question!(Want, "delta.fetch", Bulk, Fetched);
question!(GetTail, "delta.tails", Query, Option<Fetched>, IS_FOR_SCANS);
question!(GetGrowth, "delta.growth", Query, Option<Fetched>, IS_FOR_SCANS);
question!(Locate, "delta.locate", Quick, Vec<Option<Location>>);
question!(Peek, "delta.peek", Query, Vec<Option<PeekedRow>>);
question!(DeletedVersions, "delta.deleted_versions", Quick, Vec<Option<i64>>);
question!(GetJobInput, "delta.job_input", Quick, (TabletView, Range<u64>));
question!(GetMarkers, "delta.markers", Bulk, Vec<Marker>);
question!(GetDeadRows, "delta.dead_rows", Bulk, Vec<Position>);
question!(Stats, "delta.stats", Quick, TabletStats);

/// Answered once the node has the key indexes of a job's output on its disk, and has got ready for the swap.
#[derive(Serialize, Deserialize)]
pub(crate) struct AwaitIndexes {
    pub tablet: TabletId,
    pub job: JobId,
    pub files: Vec<Arc<silt_core::catalog::File>>,
    /// Whether their indexes are larger than those that they replace.
    pub is_growth: bool,
}

impl Request for AwaitIndexes {
    const METHOD: &'static str = "delta.await_indexes";
    type Reply = ();
}

/// Answered once the node has read the log up to `placed_at`, where a bulk load was placed on it, and has these key indexes
/// on its disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct AwaitLoad {
    pub placed_at: Lsn,
    pub indexes: Vec<silt_core::catalog::KeyIndex>,
}

impl Request for AwaitLoad {
    const METHOD: &'static str = "delta.await_load";
    const LANE: Lane = Lane::Bulk;
    type Reply = ();
}

/// Asks whether the node is waiting for any key index that its disk does not take.
#[derive(Serialize, Deserialize)]
pub(crate) struct IsDiskRefusing;

impl Request for IsDiskRefusing {
    const METHOD: &'static str = "delta.is_disk_refusing";
    type Reply = bool;
}
