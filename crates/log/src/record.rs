//! What consumers of the log, such as delta nodes, see of it: only what was accepted, in order. They apply it, and
//! never have to decide anything.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::Edit;
use silt_core::change::Batch;
use silt_core::envelope::Format;
use silt_core::row_columns::ColumnBatch;
use silt_core::{Lsn, Result, TableId, UnixMillis};

use crate::StagingId;
use crate::compression::{Compression, decompress, plain_size};

pub(crate) const FILTERED_PAGE: Format = Format { name: "a filtered page of the feed", magic: *b"SFED" };

/// One entry. A snapshot at `lsn` sees all of its steps.
///
/// A record that begins a job, a split or a checkpoint, or that swaps files, has no writes. A transaction's DDL and its
/// writes do share one record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub lsn: Lsn,
    /// The leader's clock. It never goes back.
    pub at: UnixMillis,
    pub steps: Vec<Step>,
    /// False for a commit from before data version 12. It must be applied as it was then, whatever that costs.
    pub is_bounded: bool,
}

impl Record {
    /// The size of its changes, which is nearly all of its size.
    pub fn change_bytes(&self) -> u64 {
        let size_bytes = |step: &Step| match step {
            Step::Write(batch) | Step::Stage { batch, .. } => batch.size_bytes() as u64,
            Step::WriteColumns(batch) => batch.size_bytes as u64,
            _ => 0,
        };
        self.steps.iter().map(size_bytes).sum()
    }
}

/// Records that are compressed together, to be sent.
#[derive(Serialize, Deserialize)]
pub(crate) struct PackedRecords(Bytes);

impl PackedRecords {
    pub fn pack(records: &[Record]) -> Self {
        Self(Compression::Zstd.compress(&FILTERED_PAGE.encode(&records)))
    }

    pub fn size_bytes(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn unpack(&self) -> Result<Vec<Record>> {
        FILTERED_PAGE.decode(&decompress(&self.0, plain_size(&self.0)?)?)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Edit(Edit),
    /// Its table exists, at exactly its schema version, in the catalog as the steps before it left it.
    Write(Batch),
    /// Keep this batch until its staging ends, which happens before the next checkpoint begins. Its table may not exist
    /// yet.
    Stage {
        id: StagingId,
        batch: Batch,
    },
    /// Write the staging's batches now, in order, to `table` (whichever they name), skipping the `void` keys.
    CommitStaged {
        id: StagingId,
        table: TableId,
        void: Vec<Bytes>,
    },
    AbortStaged {
        id: StagingId,
    },
    /// A write whose rows are still in the columns that they came in. Only a reader that asks for [`RowForm::AsSent`] gets any.
    WriteColumns(ColumnBatch),
}

/// How a reader of the log wants the rows of writes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RowForm {
    Rows,
    AsSent,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Feed {
    /// Every record up to `through`, leaving out those with no steps. `committed` is how far the log itself has got.
    Records { records: Vec<Record>, through: Lsn, committed: Lsn },
    /// The entries that were asked for have been truncated. The consumer must start again from the last checkpoint.
    Truncated,
}

/// A page of the feed that may lack the writes which its reader does not need.
pub struct FilteredFeed {
    pub feed: Feed,
    /// The size of those writes. The reader has got past them too, so they count towards its speed.
    pub omitted_bytes: u64,
}

impl From<Feed> for FilteredFeed {
    fn from(feed: Feed) -> Self {
        Self { feed, omitted_bytes: 0 }
    }
}
