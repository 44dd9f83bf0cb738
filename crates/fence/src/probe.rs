//! Finds out whether this node's store is the one that the others have.
//!
//! No read can tell a store from a fresh copy of it, or from a mirror. So a node puts a *probe* under a random name, and asks
//! the log nodes and the delta nodes to look for it. A *writer* is a node that has been through that already.
//!
//! | who answers | then |
//! |---|---|
//! | a writer finds the probe | The store is shared. |
//! | writers only miss it | It is not, but either side may have the copy, since an endpoint can move under a writer. The node waits. |
//! | only nodes that have not written | The cluster has just started. If they disagree, it takes most of all those nodes to decide, absent ones included. |
//!
//! A node stops only if most of all those nodes miss its probe, and nothing shows that a leader has had its store.
//!
//! Those that are outvoted or absent may have the original, of which this store is a copy that came too early for some objects.
//! So the store must also hold every object that the log refers to, unless most nodes have it, a delta node is among them, and
//! none disagrees. It is then taken for a damaged store, in which one lost object must not stop the folds of every table.
//! That is not so if its last mark was put at another address. Then it must be whole, however many have it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Role};
use silt_core::object::Publisher;
use silt_core::{Epoch, Error, Lsn, NodeName, ObjectName, Result};
use silt_delta::checkpoint::Manifest;
use silt_host::Host;
use silt_host::rpc::Request;
use silt_store::Store;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Fence;
use crate::confirmation::confirm_output;
use crate::line::{Line, is_mismatch, mismatch};
use crate::witness::{self, LookFor, SECOND_LOOK_AFTER, Sighting};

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
/// `has_had_a_leader` is what it would say of that store [as a witness](Sighting::has_had_a_leader).
pub async fn check_shared(
    host: &Host,
    me: &NodeName,
    store: &Store,
    line: &Line,
    catalog: &Catalog,
    has_had_a_leader: bool,
) -> Result<()> {
    let name = put(host, store, catalog.epoch).await?;
    let request = LookFor(vec![name.clone()]);
    let ask = || poll(host, me, &request, catalog, has_had_a_leader, store.request_timeout());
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

/// Fails with a retryable error if some witness has another store than this running node, or if the node cannot write to its own.
pub async fn check_still_shared(fence: &Fence) -> Result<()> {
    let Fence { host, log, store, settings, .. } = fence;
    let putting = timeout(store.request_timeout(), put(host, store, log.latest().catalog.epoch));
    let probe = [putting.await.map_err(|_| Error::retry("this node cannot write to the object store"))??];
    let testimony = witness::ask(fence, Role::Log, &probe, settings.reply_timeout, settings.reply_timeout).await;
    timeout(settings.reply_timeout, store.delete(&probe)).await.ok();
    testimony.map(drop)
}

/// Confirms a probe as if it were a job's output. It stands for objects of other buckets, which no witness looks for.
pub async fn confirm_endpoint(fence: &Fence) -> Result<()> {
    let Fence { host, log, store, settings, .. } = fence;
    let mut is_first_try = true;
    loop {
        let probe = put(host, store, log.latest().catalog.epoch).await?;
        let outcome = confirm_output(fence, BTreeSet::from([&probe])).await;
        // The collector does not spare a probe that is in use.
        let is_collected = outcome.is_err() && is_first_try && store.get_if_present(&probe).await?.is_none();
        if !is_collected {
            timeout(settings.reply_timeout, store.delete(&[probe])).await.ok();
            return outcome;
        }
        is_first_try = false;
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
    // A listing would also have to pass every object that was ever deleted, if the bucket keeps versions.
    let missing = store.first_missing(&Vec::from_iter(needed)).await?;
    missing.map_or(Ok(()), |name| Err(Error::corrupt(format!("{name} is missing"))))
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
    has_had_a_leader: bool,
    allowed: Duration,
) -> Result<ProbeAgreement> {
    let voters = 1 + witness::others(catalog, me).count();
    let mut answers = witness::answers(host, witness::others(catalog, me), request, allowed);
    let deadline = Instant::now() + PATIENCE;
    // This node is among those that find the probe, and cannot decide alone.
    let (mut sharers, mut strangers, mut is_missed_by_a_writer) = (vec![me], Vec::new(), false);
    let are_most = |names: &[&NodeName]| 2 * names.len() > voters;
    let prevail = |sharers: &[&NodeName], strangers: &[&NodeName]| {
        sharers.len() > 1 && (strangers.is_empty() || are_most(sharers))
    };
    loop {
        let next = if is_missed_by_a_writer || prevail(&sharers, &strangers) || are_most(&strangers) {
            timeout_at(deadline, answers.next()).await.ok().flatten()
        } else {
            answers.next().await
        };
        match next {
            Some((_, Some(Sighting { is_found: true, is_writer: true, .. }))) => return Ok(ProbeAgreement::Writer),
            Some((member, Some(Sighting { is_found: true, .. }))) => sharers.push(&member.name),
            Some((member, Some(Sighting { is_writer, .. }))) => {
                strangers.push(&member.name);
                is_missed_by_a_writer |= is_writer;
            }
            Some((_, None)) => {}
            None => break,
        }
    }
    if !is_missed_by_a_writer && prevail(&sharers, &strangers) {
        // Nothing can be folded without a delta node, so waiting for one costs nothing.
        let has_delta = catalog.members_with(Role::Delta).any(|member| sharers.contains(&&member.name));
        let is_enough = strangers.is_empty() && are_most(&sharers) && has_delta;
        return Ok(if is_enough { ProbeAgreement::MostNodes } else { ProbeAgreement::SomeNodes });
    }
    if strangers.is_empty() {
        return Err(Error::retry("too few nodes have looked for this node's probe"));
    }
    let names = itertools::join(&strangers, ", ");
    if !has_had_a_leader && are_most(&strangers) {
        return Err(mismatch(format!(
            "it is a copy of this cluster's store: what this node puts there is not seen by {names}. Give every node the same --store"
        )));
    }
    Err(undecided(format!("this node's probe is not seen by {names}")).await)
}
