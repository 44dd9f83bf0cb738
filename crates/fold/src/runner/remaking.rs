//! Writes again the objects of a job that the store has lost or damaged before any checkpoint has passed its swap.
//!
//! A [replay](silt_delta::Replay) gives the job's inputs, and the same inputs give the same bytes. Those are put under the old name
//! only if they have the checksums that the catalog has. So neither the log nor any cache needs to be told.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{File, JobOutput, Tablet};
use silt_core::version::DATA_VERSION;
use silt_core::{Error, ErrorKind, ObjectName, PartId, Result};
use silt_delta::ReplayedJob;
use silt_host::rpc::Request;
use silt_part::DeleteBitmap;
use silt_store::Store;

use super::input::JobReader;
use super::memory::{self, JobMemory};
use super::verification::{VerifyObjects, verify};
use super::{rewrite_for, write_files};
use crate::{Context, soundness};

/// A rewrite can give the bytes of every data version since this one.
const OLDEST_REMADE_VERSION: u16 = 16;

const LOOKS_AT_ONCE: usize = 32;

/// Answered once the store has all that jobs have written for these tablets since the last checkpoint. The reply names those objects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemakeObjects {
    pub tablets: Vec<Arc<Tablet>>,
}

impl Request for RemakeObjects {
    const METHOD: &'static str = "fold.remake_objects";
    type Reply = BTreeSet<ObjectName>;
}

/// Jobs are taken in order, since one may have read the lost output of another.
pub(super) async fn remake(
    (context, memory): (Context, Arc<JobMemory>),
    RemakeObjects { tablets }: RemakeObjects,
) -> Result<BTreeSet<ObjectName>> {
    let node = context.local.as_ref().expect("a runner is a delta node");
    let (mut replay, mut written) = (node.replay(&context.log, &tablets).await?, BTreeSet::new());
    while let Some(replayed) = replay.next_swap(&context.log).await? {
        let output = replayed.job.output.clone().expect("output is announced before its swap");
        let mut lost = missing(&context.store, output.objects().cloned().collect()).await?;
        let files = &replayed.catalog.tablets[&replayed.job.tablet].files;
        let mut expected = soundness::of_files(&output.files);
        expected.extend(soundness::of_bitmaps(output.bitmaps.iter().filter(|(id, _)| files.contains_key(id)).cloned()));
        for batch in VerifyObjects::batches(expected) {
            lost.extend(verify(context.clone(), batch).await?);
        }
        if !lost.is_empty() {
            remake_job(&context, &memory, replayed, &output, &lost).await?;
            tracing::warn!(
                "the object store had lost or damaged {}, which the log has made again",
                lost.iter().join(", ")
            );
        }
        written.extend(output.objects().cloned());
    }
    Ok(written)
}

pub(crate) async fn missing(store: &Store, names: BTreeSet<ObjectName>) -> Result<BTreeSet<ObjectName>> {
    let looks = names.iter().map(|name| store.first_missing(std::slice::from_ref(name))).collect_vec();
    let found: Vec<_> = stream::iter(looks).buffered(LOOKS_AT_ONCE).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

async fn remake_job(
    context: &Context,
    memory: &JobMemory,
    replayed: ReplayedJob,
    output: &JobOutput,
    lost: &BTreeSet<ObjectName>,
) -> Result<()> {
    let ReplayedJob { job, catalog, .. } = replayed.clone();
    let sizes = || output.files.iter().map(|file| file.size_bytes());
    let file_bytes = sizes().max().unwrap_or(0);
    let input_bytes = sizes().sum::<u64>().max(context.settings.sort_buffer_bytes);
    let _memory =
        memory.reserve(memory::needed_bytes(&catalog, &job, input_bytes, file_bytes, &context.settings)).await;
    let (inputs, markers) = JobReader::open_again(context, replayed).await?;
    if output.files.iter().flat_map(|file| File::objects(file)).any(|name| lost.contains(name)) {
        let write = |version| {
            let rewrite = rewrite_for(context, &catalog, &job, file_bytes);
            write_files(rewrite.repeating(output.files.clone(), lost.clone(), version), &inputs, markers.clone())
        };
        // The job may be from just before an upgrade, which may have skipped a release.
        for version in (OLDEST_REMADE_VERSION..=DATA_VERSION).rev() {
            match write(version).await {
                Ok(_) => break,
                Err(error) if error.kind == ErrorKind::Corrupt && version > OLDEST_REMADE_VERSION => {}
                Err(error) => return Err(error),
            }
        }
    }
    for name in lost {
        let mut object = Vec::new();
        for (id, bitmap) in output.bitmaps.iter().filter(|(_, bitmap)| bitmap.extent.object == *name).collect_vec() {
            // Nothing refers to the bitmap of a file that another job had rewritten by the time of the swap.
            let Some(file) = catalog.tablets[&job.tablet].files.get(id) else {
                object.resize(bitmap.extent.bytes.end as usize, 0);
                continue;
            };
            let dead = inputs.dead_in_file(file).await?;
            let count = dead.len();
            DeleteBitmap { part: PartId::File(*id), as_of: bitmap.as_of, dead }.encode(&mut object);
            if count != u64::from(bitmap.dead) || object.len() as u64 != bitmap.extent.bytes.end {
                return Err(Error::corrupt(format!("{name} does not come out as it was")));
            }
        }
        if !object.is_empty() {
            context.store.put_again(name, object.into()).await?;
        }
    }
    Ok(())
}
