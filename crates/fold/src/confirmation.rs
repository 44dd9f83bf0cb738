//! Confirms that new objects are in the cluster's store, before anything is given up for them.
//!
//! A put that has returned shows only that some store took the object. That store may have been without its disk, or the
//! node's endpoint may have come to lead to a copy. So the objects are looked for again, as late as possible, by whoever is
//! about to tell the log and by a [witness] of another role.
//!
//! | before | which | what is looked for | by whom |
//! |---|---|---|---|
//! | a swap | lets the delta forget rows | the job's output | the runner, and the leader or else another log node |
//! | the commit of a bulk load | is acknowledged | its files | the coordinator, and the same |
//! | the end of a checkpoint | truncates the log, and lets retired objects go | all that the last one did not need | the leader, and for the manifest a delta node |
//! | a mark of the [line](crate::line) | leaves other stores behind | the mark before it | the leader, and a delta node |
//!
//! If one is missing, the step fails and is tried again. So while the leader and the delta nodes have different stores, the log
//! keeps everything. Only a mark is made although no witness answers, and it then leaves no store behind.

use std::collections::BTreeSet;
use std::time::Duration;

use silt_core::catalog::{Checkpoint, Role};
use silt_core::object::Publisher;
use silt_core::{Error, ObjectName, Result};
use silt_delta::checkpoint::Manifest;
use silt_log::Maintenance;
use tokio::time::sleep;

use crate::Context;
use crate::line::Line;
use crate::witness::{self, SECOND_LOOK_AFTER, Sighting};

/// Confirms what a job or a bulk load has written.
pub(crate) async fn confirm_output(context: &Context, objects: BTreeSet<&ObjectName>) -> Result<()> {
    let objects = Vec::from_iter(objects.into_iter().cloned());
    if let Some(name) = first_missing(context, &objects).await? {
        return Err(Error::retry(format!("the object store does not have {name}, which was just put there")));
    }
    let objects = &objects;
    let ask = |allowed| async move {
        match witness::ask_leader(context, objects).await? {
            None => witness::ask_all(context, Role::Log, objects, allowed).await,
            found => Ok(found),
        }
    };
    ask_twice(context, "log", ask).await.map(drop)
}

/// Confirms a checkpoint that is to follow `last`. What that one needed too is not looked for: the log could not bring it back,
/// and one damaged table must not keep the log from being truncated.
///
/// Nor must one whose new file is lost. So that holds the log back only until room in it `is_urgent`.
pub(crate) async fn confirm_checkpoint(
    context: &Context,
    checkpoint: &Checkpoint,
    last: Option<&Checkpoint>,
    is_urgent: bool,
) -> Result<()> {
    let manifest = Manifest::read(&context.store, checkpoint).await?;
    let is_own = |name: &ObjectName| name.publisher() == Some(Publisher::Checkpoint { lsn: checkpoint.lsn });
    let mut files = BTreeSet::from_iter(manifest.state.catalog.file_objects());
    if let Some(last) = last {
        for name in context.log.catalog_at(last.lsn).await?.file_objects() {
            files.remove(name);
        }
    }
    let own = BTreeSet::from_iter(manifest.packs().filter(|name| is_own(name)).chain([&checkpoint.manifest]));
    // Its own objects come first, so a file is named only if they are all there.
    match first_missing(context, &Vec::from_iter(own.into_iter().chain(files).cloned())).await? {
        Some(name) if is_urgent && !is_own(&name) => {
            tracing::warn!("the object store does not have {name}, but the log needs room and no longer waits for it");
        }
        Some(name) => {
            return Err(Error::retry(format!(
                "the object store does not have {name}, so the log is not truncated. If this goes on, see \"A damaged object\" in \
                 docs/deploy.md"
            )));
        }
        None => {}
    }
    let ask = |allowed| witness::ask_all(context, Role::Delta, std::slice::from_ref(&checkpoint.manifest), allowed);
    let sighting = ask_twice(context, "delta", ask).await?;
    // A witness that is too slow for each mark still vouches for them here, so that a store from before is an old copy.
    if context.log.latest().catalog.unwitnessed_marks > 0 {
        context.log.propose(Maintenance::WitnessMark(sighting.last_mark)).await?;
    }
    Ok(())
}

/// A step that is tried again has new objects, so it would never get by in a store that is slow to show them, or with
/// witnesses whose links are slow. `ask` is given the time that they have.
async fn ask_twice<F>(context: &Context, role: &str, ask: impl Fn(Duration) -> F) -> Result<Sighting>
where
    F: Future<Output = Result<Option<Sighting>>>,
{
    if let Ok(Some(sighting)) = ask(context.settings.reply_timeout).await {
        return Ok(sighting);
    }
    sleep(SECOND_LOOK_AFTER).await;
    let sighting = ask(context.settings.reply_timeout + context.store.request_timeout()).await?;
    sighting.ok_or_else(|| {
        Error::retry(format!("no {role} node has seen what {} has put in the object store", context.name))
    })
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
