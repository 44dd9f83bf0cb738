//! The memory that a node's jobs share. A job reserves all that it may need before it reads anything, and jobs wait in
//! order of arrival. A job that holds memory therefore never waits for more.

use silt_core::catalog::{Catalog, Job};
use silt_log::DeltaReport;
use silt_part::BLOCK_ROWS;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::FoldSettings;

/// A file's keys are all sorted in memory, in a list that grows by doubling, and are then written to its index.
const BYTES_PER_KEY: u64 = 110;
/// The encoder of a column has buffers of its own, however few its rows.
const BYTES_PER_COLUMN: u64 = 48 << 10;
/// One file is being filled, and others are being uploaded.
const FILES_IN_MEMORY: u64 = 3;

pub(super) struct JobMemory {
    free_kib: Semaphore,
    total_kib: u32,
}

impl JobMemory {
    pub fn new(total_bytes: u64) -> Self {
        let total_kib = (total_bytes >> 10).clamp(1, u32::MAX.into()) as u32;
        Self { free_kib: Semaphore::new(total_kib as usize), total_kib }
    }

    /// A job that needs more than there is runs alone.
    pub async fn reserve(&self, size_bytes: u64) -> SemaphorePermit<'_> {
        let kib = (size_bytes >> 10).min(self.total_kib.into()) as u32;
        self.free_kib.acquire_many(kib).await.expect("it is never closed")
    }
}

/// About the most that a job holds at once, if it reads `input_bytes` and its files end at `file_bytes`.
pub(super) fn needed_bytes(
    catalog: &Catalog,
    job: &Job,
    input_bytes: u64,
    file_bytes: u64,
    settings: &FoldSettings,
) -> u64 {
    let files = Vec::from_iter(job.files.iter().map(|id| &catalog.tablets[&job.tablet].files[id]));
    let delta_bytes = input_bytes.saturating_sub(files.iter().map(|file| file.size_bytes()).sum());
    let file_rows: u64 = files.iter().map(|file| u64::from(file.rows)).sum();
    let most_keys = settings.max_file_keys.min(file_rows + delta_bytes / DeltaReport::UNSPILLABLE_ROW_BYTES);
    let unsorted = files.iter().filter(|file| !file.is_sorted_for(&job.schema));
    let unsorted_bytes: u64 = unsorted.map(|file| file.block_bytes * u64::from(file.rows.div_ceil(BLOCK_ROWS))).sum();
    // The merge holds a decoded block of each file and reads the next ahead. It holds a slice of what is unsorted whole.
    let slice_bytes = (delta_bytes + unsorted_bytes).min(settings.sort_buffer_bytes);
    let inputs = 2 * files.iter().map(|file| file.block_bytes).sum::<u64>() + slice_bytes;
    let encoders = job.schema.columns.len() as u64 * BYTES_PER_COLUMN;
    inputs + encoders + input_bytes.min(FILES_IN_MEMORY * file_bytes) + most_keys * BYTES_PER_KEY
}

#[cfg(test)]
mod tests {
    use silt_core::{ColumnType, Epoch, JobId, Lsn, Schema, TabletId, UnixMillis};

    use super::*;

    /// A node of 1 GiB has 192 MiB for jobs, and would otherwise run 48 of these at once.
    #[test]
    fn a_job_of_a_wide_table_reserves_memory_however_few_its_rows() {
        let job = Job {
            id: JobId(1),
            tablet: TabletId(1),
            begun: Lsn(1),
            begun_at: UnixMillis::ZERO,
            steady_time: None,
            folds_delta: true,
            scope: Default::default(),
            files: Vec::new(),
            schema: Schema::new(&[("c", ColumnType::Int); 1500], 1).into(),
            split_ranges: Vec::new(),
            runner: "delta".into(),
            output: None,
        };
        assert!(needed_bytes(&Catalog::new(Epoch(1)), &job, 1000, 1 << 20, &FoldSettings::default()) > 48 << 20);
    }
}
