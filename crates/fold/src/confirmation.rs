//! Confirms that new objects are in the cluster's store, before anything is given up for them.
//!
//! A put that has returned shows only that some store took the object. That store may have been without its disk, or the
//! node's endpoint may have come to lead to a copy. So the objects are looked for again, as late as possible, by whoever is
//! about to tell the log and by a node of another role.
//!
//! | before | which | what is looked for | by whom |
//! |---|---|---|---|
//! | a swap | lets the delta forget rows | the job's output | the runner, and the leader |
//! | the commit of a bulk load | is acknowledged | its files | the coordinator, and the leader |
//! | the end of a checkpoint | truncates the log, and lets retired objects go | all that the last one did not need | the leader, and for the manifest a delta node |
//! | a mark of the [line](crate::line) | leaves other stores behind | the mark before it | the leader, and a delta node |
//!
//! If one is missing, the step fails and is tried again. So while the leader and the delta nodes have different stores, the log
//! keeps everything. A witness that cannot say holds nothing up for long, since one broken link must not stop all folds.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Checkpoint, Member, MemberState, Role};
use silt_core::object::Publisher;
use silt_core::{Error, ObjectName, Result};
use silt_delta::checkpoint::Manifest;
use silt_host::rpc::Request;
use tokio::time::sleep;

use crate::Context;

const LEADER_WAIT: Duration = Duration::from_secs(2);
/// A shared folder may be slow to show a new file on other machines, and that must not stop a node or fail a job.
pub(crate) const SECOND_LOOK_AFTER: Duration = Duration::from_secs(3);

/// Asks a node to look for objects in its own store. It fails if that store is away, or is an old copy.
#[derive(Serialize, Deserialize)]
pub struct LookFor(pub Vec<ObjectName>);

#[derive(Serialize, Deserialize)]
pub struct Sighting {
    /// Whether all of them are there.
    pub is_found: bool,
    /// Whether the node's own [probe](crate::probe) has been found.
    pub is_writer: bool,
}

impl Request for LookFor {
    const METHOD: &'static str = "fold.look_for";
    type Reply = Sighting;
}

/// Confirms what a job or a bulk load has written.
pub(crate) async fn confirm_output(context: &Context, objects: BTreeSet<&ObjectName>) -> Result<()> {
    let (objects, catalog) = (Vec::from_iter(objects.into_iter().cloned()), context.log.latest().catalog);
    if let Some(name) = first_missing(context, &objects).await? {
        return Err(Error::retry(format!("the object store does not have {name}, which was just put there")));
    }
    let leader = context.log.leader().and_then(|name| catalog.members.get(&name));
    let request = LookFor(objects);
    let ask = || ask_witnesses(context, Vec::from_iter(leader.map(|it| &**it)), &request, LEADER_WAIT);
    if ask().await.is_err() {
        sleep(SECOND_LOOK_AFTER).await;
        ask().await?;
    }
    Ok(())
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
    confirm_with_delta_nodes(context, &context.log.latest().catalog, &checkpoint.manifest).await
}

/// Confirms an object that the leader has put.
pub(crate) async fn confirm_with_delta_nodes(context: &Context, catalog: &Catalog, name: &ObjectName) -> Result<()> {
    let witnesses = catalog.members_with(Role::Delta).filter(|member| member.state != MemberState::Down);
    // The lease is not renewed meanwhile, and a copy of the cluster takes over after four intervals.
    let allowed = context.settings.reply_timeout.min(2 * context.settings.lease_interval);
    ask_witnesses(context, Vec::from_iter(witnesses.map(|it| &**it)), &LookFor(vec![name.clone()]), allowed).await
}

/// Fails as if the store were away, unless it still holds the cluster. One that restarts without its disk is empty for a while.
pub(crate) async fn check_present(Context { log, store, .. }: &Context) -> Result<()> {
    let epoch = log.latest().catalog.epoch;
    if silt_log::epoch_of(store).await? == Some(epoch) || !store.list(&ObjectName::line_prefix(epoch)).await?.is_empty()
    {
        return Ok(());
    }
    Err(Error::retry("the object store no longer holds this cluster; has it lost its disk?"))
}

/// Looks in this node's own store. One that is still without its disk has the objects, so that is ruled out first.
async fn first_missing(context: &Context, objects: &[ObjectName]) -> Result<Option<ObjectName>> {
    check_present(context).await?;
    context.store.first_missing(objects).await
}

/// Fails if no witness finds the objects, and one that has written to the cluster's store misses any.
async fn ask_witnesses(context: &Context, witnesses: Vec<&Member>, request: &LookFor, allowed: Duration) -> Result<()> {
    let mut answers = FuturesUnordered::new();
    for member in witnesses {
        answers.push(async move { (&member.name, context.host.rpc.call(&member.rpc, request, allowed).await) });
    }
    let mut strangers = Vec::new();
    while let Some((name, answer)) = answers.next().await {
        match answer {
            Ok(Sighting { is_found: true, .. }) => return Ok(()),
            Ok(Sighting { is_writer: true, .. }) => strangers.push(name),
            _ => {}
        }
    }
    if strangers.is_empty() {
        return Ok(());
    }
    Err(Error::retry(format!(
        "what {} puts in the object store is not seen by {}. Make every node's endpoint lead to the same store",
        context.name,
        itertools::join(strangers, ", ")
    )))
}
