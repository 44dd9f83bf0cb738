//! What followers see of the log: only what was accepted, in order. They never decide anything.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use silt_core::catalog::Edit;
use silt_core::change::Batch;
use silt_core::{Lsn, TableId, UnixMillis};

use crate::StagingId;

/// One entry. A snapshot at `lsn` sees all of its steps.
///
/// A record that begins a job, swaps, splits or cuts has no writes. One transaction's DDL and writes do share one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub lsn: Lsn,
    /// The leader's clock. It never goes back.
    pub at: UnixMillis,
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    Edit(Edit),
    /// Its table exists, at exactly its schema version, in the catalog as the steps before it left it.
    Write(Batch),
    /// Keep this batch until its staging ends, which is before the next cut. Its table may not exist yet.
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
}

#[derive(Clone, Debug, PartialEq)]
pub enum Feed {
    /// Every record up to `through`, leaving out those with no steps. `committed` is how far the log itself has got.
    Records { records: Vec<Record>, through: Lsn, committed: Lsn },
    /// What was asked for has left the log. Start again from the catalog's checkpoint.
    Truncated,
}
