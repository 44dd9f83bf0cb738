//! Asks the log nodes and the delta nodes whether they see what this node has put in the store.
//!
//! Nothing tells a store from a fresh copy of it, so no node can be outvoted: **one witness that misses an object stops the
//! step, however many find it.** The cluster then waits, and names that node, until its operator mends or stops one side.
//!
//! A witness that cannot look has no say, since one broken link must not stop all folds. But once it has objected, that stands
//! until it agrees or is gone, or else a lost reply or a restart would end the wait. So a copy becomes the cluster's store only if every
//! node that answers has it.
//!
//! Whoever hears an objection keeps to it for a minute. The leader's marks meet every disagreement, so only the leader
//! [keeps](keep_objections) one for longer. It does so in the catalog, which binds the other nodes and the next leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{Error, NodeName, ObjectName, Result};
use silt_host::Host;
use silt_host::rpc::Request;
use silt_log::Maintenance;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Fence;

/// How long an objection lasts unless it is repeated or kept. So long does it outlast a node that has gone down.
const OBJECTION_LASTS: Duration = Duration::from_secs(60);
/// A shared folder may be slow to show a new file on other machines, and that must not stop a node, a job or a checkpoint.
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
    /// Whether a leader has had its store: the [line](crate::line) there was put at this address, or has moved since the node
    /// started. A node that was started on a plain copy can show neither, and so holds up nobody.
    pub has_had_a_leader: bool,
    /// The number of that line's head.
    pub last_mark: u64,
}

impl Request for LookFor {
    const METHOD: &'static str = "fold.look_for";
    type Reply = Sighting;
}

/// The witnesses whose last answer to this node was that they missed an object. Clones share them.
#[derive(Clone, Default)]
pub struct Objectors(Arc<Mutex<BTreeMap<NodeName, Objection>>>);

struct Objection {
    began_at: Instant,
    renewed_at: Instant,
    /// Whether it was repeated so much later that a store which is slow to show new objects does not explain it.
    is_firm: bool,
}

impl Objectors {
    fn add(&self, names: &BTreeSet<NodeName>, is_firm: bool) {
        let (mut objectors, now) = (self.0.lock(), Instant::now());
        for name in names {
            let began_at = objectors.get(name).map_or(now, |objection| objection.began_at);
            let was_firm = objectors.get(name).is_some_and(|objection| objection.is_firm);
            let is_firm = is_firm || was_firm || now - began_at >= SECOND_LOOK_AFTER;
            objectors.insert(name.clone(), Objection { began_at, renewed_at: now, is_firm });
        }
    }

    /// Forgets the objections that have lapsed, and names those of the rest that are `wanted`.
    fn current(&self, wanted: impl Fn(&Objection) -> bool) -> BTreeSet<NodeName> {
        let mut objectors = self.0.lock();
        objectors.retain(|_, objection| objection.renewed_at.elapsed() < OBJECTION_LASTS);
        objectors.iter().filter(|(_, objection)| wanted(objection)).map(|(name, _)| name.clone()).collect()
    }

    fn renew(&self, name: &NodeName) {
        self.0.lock().entry(name.clone()).and_modify(|objection| objection.renewed_at = Instant::now());
    }
}

/// What the witnesses have said, when none has missed the objects.
pub(crate) struct Testimony {
    /// The answer of one that has the role which was wanted, and has found them.
    pub found: Option<Sighting>,
    /// Whether every witness that is not down has answered.
    pub is_complete: bool,
}

/// The log nodes and the delta nodes but `me`.
pub(crate) fn others<'a>(catalog: &'a Catalog, me: &'a NodeName) -> impl Iterator<Item = &'a Member> {
    let members = catalog.members_with(Role::Log).chain(catalog.members_with(Role::Delta));
    members.map(|member| &**member).filter(move |member| member.name != *me)
}

/// The answers of those that are not down, as they come. A witness that could not look gives none.
pub(crate) fn answers<'a>(
    host: &'a Host,
    witnesses: impl Iterator<Item = &'a Member>,
    request: &'a LookFor,
    allowed: Duration,
) -> FuturesUnordered<impl Future<Output = (&'a Member, Option<Sighting>)>> {
    let ask = move |member: &'a Member| async move {
        let answer = host.rpc.call(&member.rpc, request, allowed).await;
        if let Err(error) = &answer {
            tracing::debug!(name = %member.name, ?error, "a witness could not look");
        }
        (member, answer.ok())
    };
    witnesses.filter(|member| member.state != MemberState::Down).map(ask).collect()
}

/// Fails if any witness that may have the cluster's store misses an object. They have `allowed` to answer, but only `grace`
/// once one of this `role` has found the objects, unless an objection stands.
pub(crate) async fn ask(
    fence: &Fence,
    role: Role,
    objects: &[ObjectName],
    allowed: Duration,
    grace: Duration,
) -> Result<Testimony> {
    let (catalog, request) = (fence.log.latest().catalog, LookFor(objects.to_vec()));
    let mut answers = answers(&fence.host, others(&catalog, &fence.name), &request, allowed);
    let opposed = standing(fence);
    let grace = if opposed.is_empty() { grace } else { allowed };
    let mut deadline = Instant::now() + allowed;
    // Another step may be asking too, so what each witness says to this one outweighs what it says to that.
    let (mut found, mut is_complete, mut sharers, mut strangers) = (None, true, BTreeSet::new(), BTreeSet::new());
    while let Ok(Some((member, answer))) = timeout_at(deadline, answers.next()).await {
        let Some(sighting) = answer else {
            is_complete = false;
            continue;
        };
        if sighting.is_found {
            fence.objectors.0.lock().remove(&member.name);
            sharers.insert(member.name.clone());
            if member.role == role {
                deadline = deadline.min(Instant::now() + grace);
                found = Some(sighting);
            }
        } else if sighting.is_writer || sighting.has_had_a_leader || opposed.contains(&member.name) {
            strangers.insert(member.name.clone());
        }
    }
    if !strangers.is_empty() {
        // An object that has been deleted since, as while this node was paused, says nothing about anybody's store.
        if let Ok(Ok(Some(name))) = timeout(allowed, fence.store.first_missing(objects)).await {
            return Err(Error::retry(format!("the object store no longer has {name}")));
        }
        fence.objectors.add(&strangers, false);
    }
    let objectors = &strangers | &(&standing(fence) - &sharers);
    if !objectors.is_empty() {
        return Err(Error::retry(format!(
            "what {} puts in the object store is not seen by {}. Make every node's endpoint lead to the same store",
            fence.name,
            itertools::join(objectors, ", ")
        )));
    }
    Ok(Testimony { found, is_complete: is_complete && answers.is_empty() })
}

/// A leader takes over the objections in the catalog, and keeps those and its own firm ones there until their nodes agree or are gone.
pub async fn keep_objections(fence: &Fence) {
    let Fence { log, objectors, settings, .. } = fence;
    let mut inherited = loop {
        if !standing(fence).is_empty()
            && let Ok(snapshot) = log.snapshot().await
        {
            break snapshot.catalog.objectors.clone();
        }
        sleep(settings.scheduler_interval).await;
    };
    inherited.remove(&fence.name);
    objectors.add(&inherited, true);
    loop {
        let catalog = log.latest().catalog;
        let mut names = objectors.current(|objection| objection.is_firm);
        for member in others(&catalog, &fence.name) {
            if names.contains(&member.name) && member.state != MemberState::Down {
                objectors.renew(&member.name);
            }
        }
        // The leader may be the one that has the original, so its own word must outlast its term too.
        if !names.is_empty() {
            names.insert(fence.name.clone());
        }
        if names != catalog.objectors {
            log.propose_as_leader(&fence.name, Maintenance::SetObjectors(names)).await.ok();
        }
        sleep(settings.scheduler_interval).await;
    }
}

/// The other nodes whose objections bind this one.
fn standing(fence: &Fence) -> BTreeSet<NodeName> {
    let mut names = &fence.objectors.current(|_| true) | &fence.log.latest().catalog.objectors;
    names.remove(&fence.name);
    names
}
