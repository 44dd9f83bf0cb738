//! Finds out whether this node's store is the one that the others have.
//!
//! No read can tell a store from a fresh copy of it, or from a mirror. So a node puts a *probe* under a random name, and asks
//! the log nodes and the delta nodes to look for it. A *writer* is a node that has been through that already.
//!
//! | who answers | then |
//! |---|---|
//! | a writer finds the probe | The store is shared, since all writers have one store. |
//! | a writer does not | It is not. |
//! | only nodes that have not written | The cluster has just started. If they disagree, it takes most of all those nodes to decide, absent ones included. |
//!
//! Those that are outvoted or absent may have the original, of which this store is a copy that came too early for some objects.
//! So the store must also hold every object that the log refers to, unless most nodes have it, a delta node is among them, and
//! none disagrees. It is then taken for a damaged store, in which one lost object must not stop the folds of every table.
//! That is not so if its last mark was put at another address. Then it must be whole, however many have it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, MemberState, Role};
use silt_core::object::Publisher;
use silt_core::{Epoch, Error, Lsn, NodeName, ObjectName, Result};
use silt_delta::checkpoint::Manifest;
use silt_host::Host;
use silt_host::rpc::Request;
use silt_store::Store;
use tokio::time::{Instant, sleep, timeout_at};

use crate::line::{Line, is_mismatch, mismatch};
use crate::witness::{LookFor, SECOND_LOOK_AFTER, Sighting};

/// How long a node that may be a writer is waited for, before the others decide without it.
const PATIENCE: Duration = Duration::from_secs(5);

/// Asks a log node to show that it can write to the store.
#[derive(Serialize, Deserialize)]
pub struct PutProbe;

impl Request for PutProbe {
    const METHOD: &'static str = "fold.put_probe";
    type Reply = ();
}

/// Puts a probe, and deletes it again.
pub async fn try_putting(host: &Host, store: &Store, epoch: Epoch) -> Result<()> {
    let name = put(host, store, epoch).await?;
    store.delete(&[name]).await.ok();
    Ok(())
}

async fn put(host: &Host, store: &Store, epoch: Epoch) -> Result<ObjectName> {
    // No checkpoint has this LSN, so the collector deletes a probe that is left behind.
    let name = ObjectName::new(epoch, Publisher::Checkpoint { lsn: Lsn::ZERO }, host.random.next_u64(), 0, "probe");
    store.put(&name, "probe".into()).await?;
    Ok(name)
}

/// Succeeds if the nodes of `catalog` have the same store as this one, which is called `me` and has found `line` there.
pub async fn check_shared(host: &Host, me: &NodeName, store: &Store, line: &Line, catalog: &Catalog) -> Result<()> {
    let name = put(host, store, catalog.epoch).await?;
    let request = LookFor(vec![name.clone()]);
    let ask = || poll(host, me, &request, catalog, store.request_timeout());
    let mut verdict = ask().await;
    if verdict.as_ref().is_err_and(is_mismatch) {
        sleep(SECOND_LOOK_AFTER).await;
        verdict = ask().await;
    }
    if verdict.is_err() && store.get_if_present(&name).await?.is_none() {
        verdict = Err(Error::retry("the probe was collected before the other nodes had looked for it"));
    }
    store.delete(&[name]).await.ok();
    let why = match (verdict?, line.former_address(store)) {
        (ProbeAgreement::Writer, _) | (ProbeAgreement::MostNodes, None) => return Ok(()),
        (ProbeAgreement::SomeNodes, None) => {
            "this store may be a copy, and some nodes have not vouched for it".to_owned()
        }
        (_, Some(address)) => format!(
            "this store may be an incomplete copy of {address} (see \"A log that does not match its bucket\" in docs/deploy.md)"
        ),
    };
    match check_whole(store, catalog).await {
        Ok(()) => Ok(()),
        Err(error) => Err(undecided(format!("{why}: {error}")).await),
    }
}

enum ProbeAgreement {
    Writer,
    /// The probe was found by most nodes, a delta node among them, while none missed it.
    MostNodes,
    SomeNodes,
}

async fn check_whole(store: &Store, catalog: &Catalog) -> Result<()> {
    let mut needed = BTreeSet::from_iter(catalog.file_objects().cloned());
    if let Some(checkpoint) = &catalog.checkpoint {
        // The output of its open jobs does not count, since they may have been aborted and collected.
        let manifest = Manifest::read(store, checkpoint).await?;
        needed.extend(manifest.state.catalog.file_objects().chain(manifest.packs()).cloned());
    }
    for listed in store.list(&ObjectName::epoch_prefix(catalog.epoch)).await? {
        needed.remove(&listed.name);
    }
    needed.first().map_or(Ok(()), |name| Err(Error::corrupt(format!("{name} is missing"))))
}

/// Only an operator, or a node that is away, can settle it. So the next try can wait.
async fn undecided(why: String) -> Error {
    tracing::warn!("{why}. Start every log node and delta node, and give all the same --store");
    sleep(PATIENCE).await;
    Error::retry(why)
}

async fn poll(
    host: &Host,
    me: &NodeName,
    request: &LookFor,
    catalog: &Catalog,
    allowed: Duration,
) -> Result<ProbeAgreement> {
    let witnesses = || catalog.members_with(Role::Log).chain(catalog.members_with(Role::Delta));
    let voters = 1 + witnesses().filter(|member| member.name != *me).count();
    let mut answers: FuturesUnordered<_> = witnesses()
        .filter(|member| member.name != *me && member.state != MemberState::Down)
        .map(|member| async move { (&member.name, host.rpc.call(&member.rpc, request, allowed).await) })
        .collect();
    let deadline = Instant::now() + PATIENCE;
    let (mut sharers, mut strangers) = (vec![me], Vec::new());
    loop {
        let next = match count(catalog, &sharers, &strangers, voters) {
            Some(_) => timeout_at(deadline, answers.next()).await.ok().flatten(),
            None => answers.next().await,
        };
        match next {
            Some((_, Ok(Sighting { is_found: true, is_writer: true, .. }))) => return Ok(ProbeAgreement::Writer),
            Some((name, Ok(Sighting { is_found: false, is_writer: true, .. }))) => return Err(not_shared(&[name])),
            Some((name, Ok(Sighting { is_found: true, .. }))) => sharers.push(name),
            Some((name, Ok(Sighting { is_found: false, .. }))) => strangers.push(name),
            Some((name, Err(error))) => tracing::debug!(%name, ?error, "a node could not look for the probe"),
            None => break,
        }
    }
    if let Some(verdict) = count(catalog, &sharers, &strangers, voters) {
        return verdict;
    }
    if !strangers.is_empty() {
        return Err(undecided(format!("this node's probe is not seen by {}", itertools::join(strangers, ", "))).await);
    }
    Err(Error::retry("too few nodes have looked for this node's probe"))
}

/// The verdict of nodes that are not writers, if they have one. This node is among the `sharers`, and cannot decide alone.
fn count(
    catalog: &Catalog,
    sharers: &[&NodeName],
    strangers: &[&NodeName],
    voters: usize,
) -> Option<Result<ProbeAgreement>> {
    let are_most = 2 * sharers.len() > voters;
    if sharers.len() > 1 && (strangers.is_empty() || are_most) {
        // Nothing can be folded without a delta node, so waiting for one costs nothing.
        let has_delta = catalog.members_with(Role::Delta).any(|member| sharers.contains(&&member.name));
        let is_enough = strangers.is_empty() && are_most && has_delta;
        return Some(Ok(if is_enough { ProbeAgreement::MostNodes } else { ProbeAgreement::SomeNodes }));
    }
    (2 * strangers.len() > voters).then(|| Err(not_shared(strangers)))
}

fn not_shared(strangers: &[&NodeName]) -> Error {
    mismatch(format!(
        "it is a copy of this cluster's store: what this node puts there is not seen by {}. Give every node the same --store",
        itertools::join(strangers, ", ")
    ))
}
