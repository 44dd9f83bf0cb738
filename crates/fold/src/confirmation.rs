//! Confirms that new objects are in the cluster's store, before anything is given up for them.
//!
//! A put that has returned shows only that some store took the object. That store may have been without its disk, or the
//! node's endpoint may have come to lead to a copy. So the objects are looked for again, as late as possible, by whoever is
//! about to tell the log and by a [witness] of another role.
//!
//! | before | which | what is looked for | by whom |
//! |---|---|---|---|
//! | a swap | lets the delta forget rows | the job's output | the runner, and the leader |
//! | the commit of a bulk load | is acknowledged | its files | the coordinator, and the leader |
//! | the end of a checkpoint | truncates the log, and lets retired objects go | all that the last one did not need | the leader, and for the manifest a delta node |
//! | a mark of the [line](crate::line) | leaves other stores behind | the mark before it | the leader, and a delta node |
//!
//! If one is missing, the step fails and is tried again. So while the leader and the delta nodes have different stores, the log
//! keeps everything.

use std::collections::BTreeSet;

use silt_core::catalog::Checkpoint;
use silt_core::object::Publisher;
use silt_core::{Error, ObjectName, Result};
use silt_delta::checkpoint::Manifest;
use tokio::time::sleep;

use crate::Context;
use crate::line::Line;
use crate::witness::{self, SECOND_LOOK_AFTER};

/// Confirms what a job or a bulk load has written.
pub(crate) async fn confirm_output(context: &Context, objects: BTreeSet<&ObjectName>) -> Result<()> {
    let objects = Vec::from_iter(objects.into_iter().cloned());
    if let Some(name) = first_missing(context, &objects).await? {
        return Err(Error::retry(format!("the object store does not have {name}, which was just put there")));
    }
    ask_twice(|| witness::ask_leader(context, &objects)).await
}

/// Confirms a checkpoint that is to follow `last`. What that one needed too is not looked for: the log could not bring it back,
/// and one damaged table must not keep the log from being truncated.
pub(crate) async fn confirm_checkpoint(
    context: &Context,
    checkpoint: &Checkpoint,
    last: Option<&Checkpoint>,
) -> Result<()> {
    let manifest = Manifest::read(&context.store, checkpoint).await?;
    let is_new_pack = |name: &&ObjectName| name.publisher() == Some(Publisher::Checkpoint { lsn: checkpoint.lsn });
    let mut objects = BTreeSet::from_iter(manifest.packs().filter(is_new_pack).cloned());
    objects.extend(manifest.state.catalog.file_objects().cloned());
    if let Some(last) = last {
        for name in context.log.catalog_at(last.lsn).await?.file_objects() {
            objects.remove(name);
        }
    }
    objects.insert(checkpoint.manifest.clone());
    if let Some(name) = first_missing(context, &Vec::from_iter(objects)).await? {
        return Err(Error::retry(format!(
            "the object store does not have {name}, so the log is not truncated. If this goes on, see \"A damaged object\" in \
             docs/deploy.md"
        )));
    }
    ask_twice(|| witness::ask_delta_nodes(context, &checkpoint.manifest)).await
}

/// A step that is tried again has new objects, so it would never get by in a store that is slow to show them.
async fn ask_twice<F: Future<Output = Result<()>>>(ask: impl Fn() -> F) -> Result<()> {
    if ask().await.is_ok() {
        return Ok(());
    }
    sleep(SECOND_LOOK_AFTER).await;
    ask().await
}

/// Looks in this node's own store. An old copy, or a store that is still without its disk, has the objects if they were put
/// there. So those are ruled out first. Another node may only just have put them, so it too looks twice.
async fn first_missing(context: &Context, objects: &[ObjectName]) -> Result<Option<ObjectName>> {
    Line::check_present(context).await?;
    if context.store.first_missing(objects).await?.is_none() {
        return Ok(None);
    }
    sleep(SECOND_LOOK_AFTER).await;
    context.store.first_missing(objects).await
}
