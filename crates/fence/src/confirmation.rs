//! Confirms that new objects are in the cluster's store, before anything is given up for them.
//!
//! A put that has returned shows only that some store took the object. That store may have been without its disk, or the
//! node's endpoint may have come to lead to a copy. So the objects are looked for again, as late as possible, by whoever is
//! about to tell the log, and by every [witness]. One of another role must find them, and none may miss them.
//!
//! | before | which | what is looked for | who must find it |
//! |---|---|---|---|
//! | a swap | lets the delta forget rows | the job's output | the runner, and a log node |
//! | the commit of a bulk load | is acknowledged | its files | the coordinator, and a log node |
//! | the commit of any other load from a bucket | is acknowledged, though a copy may lack some of its input | one object of its shuffle | the coordinator, and a log node |
//! | the end of an export, or of a load of no rows | is acknowledged | a [probe](crate::probe) | the coordinator, and a log node |
//! | the end of a checkpoint | truncates the log, and lets retired objects go | all that the last one did not need | the leader, and for the manifest a delta node |
//! | a mark of the [line](crate::line) | leaves other stores behind | the mark before it | the leader, and a delta node |
//!
//! Otherwise the step fails and is tried again. So while any two nodes have different stores, the log keeps everything. Only a
//! mark is made although no witness answers. It leaves no store behind unless all of them have.
//!
//! A load may have a hundred thousand objects. They are confirmed in batches, each with its own deadline.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use silt_core::catalog::{Checkpoint, Role};
use silt_core::object::Publisher;
use silt_core::{Error, ObjectName, Result};
use silt_delta::checkpoint::Manifest;
use silt_log::Maintenance;
use tokio::time::{Instant, sleep};

use crate::Fence;
use crate::line::Line;
use crate::witness::{self, SECOND_LOOK_AFTER, Testimony};

/// How much longer a job waits for the other witnesses, once a log node has seen its output. A checkpoint gives them all the
/// time, since only its end makes the log forget.
const JOB_GRACE: Duration = Duration::from_secs(2);

/// A batch doubles while the witnesses are quick with it, and halves when they are slow.
const FIRST_BATCH: usize = 64;
const SMALLEST_BATCH: usize = 16;
const LARGEST_BATCH: usize = 4096;

/// Objects that have been found in the cluster's store. Only this module can make one, and [publishing](crate::publishing) takes one.
#[must_use = "nothing is published without it"]
pub struct Confirmed<T>(T);

impl<T> Deref for Confirmed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// Something that has just been put in the store.
pub trait NewObjects {
    fn names(&self) -> BTreeSet<&ObjectName>;
}

impl NewObjects for ObjectName {
    fn names(&self) -> BTreeSet<&ObjectName> {
        BTreeSet::from([self])
    }
}

impl Fence {
    /// Confirms what a job or a load has written. Call it as late as possible.
    pub async fn confirm<T: NewObjects>(&self, output: T) -> Result<Confirmed<T>> {
        let names = Vec::from_iter(output.names().into_iter().cloned());
        self.confirm_in_batches(Role::Log, &names, JOB_GRACE).await.map(|()| Confirmed(output))
    }

    /// Confirms objects for which the leader speaks, so that the witness must be a delta node.
    pub(crate) async fn confirm_as_leader(&self, names: &[ObjectName]) -> Result<()> {
        self.confirm_in_batches(Role::Delta, names, self.settings.reply_timeout).await
    }

    /// It fails for lack of time only if the witnesses cannot get through the smallest batch. With no names, they still look at the line.
    fn confirm_in_batches<'a>(
        &'a self,
        role: Role,
        names: &'a [ObjectName],
        grace: Duration,
    ) -> BoxFuture<'a, Result<()>> {
        let confirming = async move {
            let (mut rest, mut size) = (names, FIRST_BATCH);
            loop {
                let (batch, later) = rest.split_at(size.min(rest.len()));
                if let Some(name) = first_missing(self, batch).await? {
                    return Err(just_put(&name));
                }
                let began = Instant::now();
                match ask_twice(self, role, batch, grace).await {
                    Ok(_) if later.is_empty() => return Ok(()),
                    Ok(_) => {
                        silt_host::stall::note_progress();
                        let is_quick = began.elapsed() < self.settings.reply_timeout / 2;
                        size = if is_quick { size * 2 } else { size / 2 }.clamp(SMALLEST_BATCH, LARGEST_BATCH);
                        rest = later;
                    }
                    Err(_) if batch.len() > SMALLEST_BATCH => size = SMALLEST_BATCH,
                    Err(error) => return Err(error),
                }
            }
        };
        confirming.boxed()
    }

    /// Confirms a checkpoint that is to follow `last`. What that one needed too is not looked for: the log could not bring it back,
    /// and one damaged table must not keep the log from being truncated.
    ///
    /// Nor are the `excused` files, which are lost and whose rows the log never had.
    pub async fn confirm_checkpoint(
        &self,
        checkpoint: Checkpoint,
        last: Option<&Checkpoint>,
        excused: &BTreeSet<ObjectName>,
    ) -> Result<Confirmed<Checkpoint>> {
        let manifest = Manifest::read(&self.store, &checkpoint).await?;
        let is_own = |name: &ObjectName| name.publisher() == Some(Publisher::Checkpoint { lsn: checkpoint.lsn });
        let files = manifest.state.catalog.tablets.values().flat_map(|tablet| tablet.files.values());
        let mut files =
            BTreeSet::from_iter(files.flat_map(|file| file.own_objects()).filter(|it| !excused.contains(it)));
        if let Some(last) = last {
            for name in self.log.catalog_at(last.lsn).await?.file_objects() {
                files.remove(name);
            }
        }
        let own = BTreeSet::from_iter(manifest.packs().filter(|name| is_own(name)).chain([&checkpoint.manifest]));
        let (shown, patience) = (std::slice::from_ref(&checkpoint.manifest), self.settings.reply_timeout);
        // Its own objects come first, so a file is named only if they are all there.
        if let Some(name) = first_missing(self, &Vec::from_iter(own.into_iter().chain(files).cloned())).await? {
            // If that is because some node has another store, it is named instead.
            witness::ask_for_objections(self, Role::Delta, shown, patience, patience).await?;
            return Err(Error::retry(format!(
                "the object store does not have {name}, so the log is not truncated. If this goes on, see \"A damaged object\" in \
                 docs/deploy.md"
            )));
        }
        let testimony = ask_twice(self, Role::Delta, shown, patience).await?;
        // A witness that is too slow for each mark still vouches for them here, so that a store from before is an old copy.
        if self.log.latest().catalog.unwitnessed_marks > 0 {
            self.log.propose(Maintenance::WitnessMark(testimony.last_mark)).await?;
        }
        Ok(Confirmed(checkpoint))
    }
}

fn just_put(name: &ObjectName) -> Error {
    Error::retry(format!("the object store does not have {name}, which was just put there"))
}

/// A step that is tried again has new objects, so it would never get by in a store that is slow to show them, or with
/// witnesses whose links are slow.
async fn ask_twice(fence: &Fence, role: Role, objects: &[ObjectName], grace: Duration) -> Result<Testimony> {
    let ask = |allowed| witness::ask(fence, role, objects, allowed, grace);
    if let Ok(testimony) = ask(fence.settings.reply_timeout).await {
        return Ok(testimony);
    }
    sleep(SECOND_LOOK_AFTER).await;
    Ok(ask(fence.settings.reply_timeout + fence.store.request_timeout()).await?)
}

/// Looks in this node's own store. An old copy, or a store that is still without its disk, has the objects if they were put
/// there. So those are ruled out first. Another node may only just have put them, so it too looks twice.
async fn first_missing(fence: &Fence, objects: &[ObjectName]) -> Result<Option<ObjectName>> {
    Line::check_present(fence).await?;
    if fence.store.first_missing(objects).await?.is_none() {
        return Ok(None);
    }
    sleep(SECOND_LOOK_AFTER).await;
    fence.store.first_missing(objects).await
}
