//! Runs one job, from the log entry that began it to the entry that swaps its output in.
//!
//! A job reads its inputs at the snapshot `begun`, and ignores all later writes. The delta tombstones the copies of the
//! rows that die meanwhile, when it applies the swap. A job that fails, or whose caller goes away, simply stops, and
//! garbage collection deletes what it uploaded.

mod bitmaps;
mod handover;
mod input;
mod memory;
mod remaking;
mod settling;
mod verification;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, File, Job, JobOutput};
use silt_core::{Error, JobId, Result};
use silt_delta::{DeltaNode, Marker};
use silt_fence::JobFiles;
use silt_host::rpc::{Request, Routes};
use silt_log::Maintenance;

use self::input::JobReader;
use self::memory::JobMemory;
pub(crate) use self::remaking::{RemakeObjects, missing};
pub(crate) use self::settling::SettleTablet;
pub(crate) use self::verification::VerifyObjects;
use crate::Context;
use crate::rewrite::{OutputShape, Rewrite};

/// Answered once the job is swapped in.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunJob {
    pub job: JobId,
    /// About how much it will read.
    pub input_bytes: u64,
    /// The size at which files end.
    pub file_bytes: u64,
    /// Publish every tombstone.
    pub is_thorough: bool,
}

impl Request for RunJob {
    const METHOD: &'static str = "fold.run_job";
    type Reply = ();
}

/// Whether the node is running this job now.
#[derive(Serialize, Deserialize)]
pub(crate) struct HasJob(pub JobId);

impl Request for HasJob {
    const METHOD: &'static str = "fold.has_job";
    type Reply = bool;
}

/// The jobs that a node is running. Each is here for as long as its token is held.
#[derive(Clone, Default)]
struct Jobs(Arc<Mutex<BTreeMap<JobId, Weak<()>>>>);

impl Jobs {
    fn enter(&self, job: JobId) -> Arc<()> {
        let token = Arc::new(());
        let mut jobs = self.0.lock();
        jobs.retain(|_, token| token.strong_count() > 0);
        jobs.insert(job, Arc::downgrade(&token));
        token
    }

    async fn has(self, HasJob(job): HasJob) -> Result<bool> {
        Ok(self.0.lock().get(&job).is_some_and(|token| token.strong_count() > 0))
    }
}

/// Makes this node a runner.
pub fn serve_jobs(context: &Context, node: DeltaNode, routes: &mut Routes) {
    let jobs = Jobs::default();
    routes.on(&jobs, Jobs::has);
    routes.on(&Context { store: context.store.background(), ..context.clone() }, verification::verify);
    let memory = Arc::new(JobMemory::new(node.job_memory_bytes()));
    let context = Context {
        store: context.store.background().windowed(),
        settings: Arc::new(context.settings.within(node.job_memory_bytes())),
        local: Some(node),
        ..context.clone()
    };
    routes.on(&(context.clone(), memory.clone()), remaking::remake);
    routes.on(&(context.clone(), memory.clone()), settling::settle);
    routes.on(&(context, jobs, memory), run);
}

async fn run((context, jobs, memory): (Context, Jobs, Arc<JobMemory>), request: RunJob) -> Result<()> {
    let _token = jobs.enter(request.job);
    let log = &context.log;
    let catalog = log.snapshot().await?.catalog;
    let job = catalog.jobs.get(&request.job).ok_or_else(|| Error::retry(format!("job {} is closed", request.job)))?;
    let output = {
        let needed_bytes =
            memory::needed_bytes(&catalog, job, request.input_bytes, request.file_bytes, &context.settings);
        let _memory = memory.reserve(needed_bytes).await;
        Arc::new(write_output(&context, &catalog, job, request).await?)
    };
    log.propose(Maintenance::AnnounceOutput { job: job.id, output: output.clone() }).await?;

    handover::wait(&context, job, &output).await?;
    let fence = context.fence();
    fence.swap(fence.confirm(JobFiles { job: job.id, output: output.clone() }).await?).await?;

    let kind = if job.folds_delta { "fold" } else { "compaction" };
    let rows = output.files.iter().map(|file| u64::from(file.rows)).sum();
    let written_bytes = output.files.iter().map(|file| file.size_bytes() + file.index.size_bytes).sum();
    metrics::counter!("silt_fold_rows_written_total", "kind" => kind).increment(rows);
    metrics::counter!("silt_fold_bytes_written_total", "kind" => kind).increment(written_bytes);
    Ok(())
}

/// Reads the job's inputs and uploads what is to replace them. `catalog` is any in which the job is open.
pub async fn write_output(context: &Context, catalog: &Catalog, job: &Arc<Job>, request: RunJob) -> Result<JobOutput> {
    let (inputs, delta_markers) = JobReader::open(context, catalog, job).await?;
    let files = write_files(rewrite_for(context, catalog, job, request.file_bytes), &inputs, delta_markers);
    let (files, bitmaps) = futures::try_join!(files, bitmaps::publish(&inputs, catalog, request.is_thorough))?;

    let rows_in = inputs.live_rows();
    let rows_out: u64 = files.iter().map(|file| u64::from(file.rows)).sum();
    if rows_in != rows_out {
        return Err(Error::internal(format!("job {} read {rows_in} live rows, and wrote {rows_out}", job.id)));
    }
    Ok(JobOutput { files, bitmaps })
}

fn rewrite_for(context: &Context, catalog: &Catalog, job: &Job, file_bytes: u64) -> Rewrite {
    let Context { host, store, settings, .. } = context;
    Rewrite::new(OutputShape::from(job), catalog.epoch, file_bytes, host, store.clone(), settings.clone())
}

async fn write_files(mut rewrite: Rewrite, inputs: &JobReader, delta_markers: Vec<Marker>) -> Result<Vec<Arc<File>>> {
    let (runs, blocks) = inputs.runs_and_blocks().await?;
    rewrite.merge_with_blocks(runs, blocks).await?;
    rewrite.add_markers(delta_markers).await?;
    for file in inputs.files() {
        rewrite.add_markers(inputs.markers_of(file).await?).await?;
    }
    rewrite.finish().await
}
