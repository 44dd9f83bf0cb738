//! Asks the log nodes and the delta nodes whether they see what this node has put in the store.
//!
//! The [rules](crate::rules) weigh their answers. While one objects, the cluster waits, and names that node, until its operator mends
//! or stops one side.
//!
//! Whoever hears an objection keeps to it for a minute. The leader's marks meet every disagreement, so only the leader
//! [keeps](Fence::keep_objections) one for longer. It does so in the catalog, which binds the other nodes and the next leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Member, MemberState, Role};
use silt_core::{Error, NodeName, ObjectName};
use silt_host::Host;
use silt_host::rpc::Request;
use silt_log::Maintenance;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::error::{Doubt, FenceError, FenceResult};
use crate::rules::{Grounds, Sighting, Sightings, Witness, judge};
use crate::{Fence, FenceMemory};

/// How long an objection lasts unless it is repeated or kept. So long does it outlast a node that has gone down.
const OBJECTION_LASTS: Duration = Duration::from_secs(60);
/// A shared folder may be slow to show a new file on other machines, and that must not stop a node, a job or a checkpoint.
pub(crate) const SECOND_LOOK_AFTER: Duration = Duration::from_secs(3);

/// Asks a node to look for objects in its own store. It fails if that store is away, or is an old copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct LookFor(pub Vec<ObjectName>);

impl Request for LookFor {
    const METHOD: &'static str = "fence.look_for";
    type Reply = Sighting;
}

/// The witnesses whose last answer to this node was that they missed an object. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Objectors(Arc<Mutex<BTreeMap<NodeName, Objection>>>);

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

/// The log nodes and the delta nodes but `me`.
fn others<'a>(catalog: &'a Catalog, me: &'a NodeName) -> impl Iterator<Item = &'a Member> {
    let members = catalog.members_with(Role::Log).chain(catalog.members_with(Role::Delta));
    members.map(|member| &**member).filter(move |member| member.name != *me)
}

/// One question to all the witnesses, and their answers so far.
pub(crate) struct Hearing<'a> {
    pub witnesses: Vec<Witness>,
    awaited: FuturesUnordered<BoxFuture<'a, (usize, Option<Sighting>)>>,
}

impl<'a> Hearing<'a> {
    /// Those that are down are not asked.
    pub fn open(
        host: &'a Host,
        me: &'a NodeName,
        catalog: &'a Catalog,
        request: &'a LookFor,
        allowed: Duration,
    ) -> Self {
        let mut hearing = Self { witnesses: Vec::new(), awaited: FuturesUnordered::new() };
        for (index, Member { name, role, state, rpc, .. }) in others(catalog, me).enumerate() {
            let is_down = *state == MemberState::Down;
            hearing.witnesses.push(Witness {
                name: name.clone(),
                role: *role,
                is_down,
                had_objected: false,
                sighting: None,
            });
            let answer = async move {
                let answer = host.rpc.call(rpc, request, allowed).await;
                if let Err(error) = &answer {
                    tracing::debug!(%name, ?error, "a witness could not look");
                }
                (index, answer.ok())
            };
            if !is_down {
                hearing.awaited.push(answer.boxed());
            }
        }
        hearing
    }

    /// The next witness to answer or to fail, unless all have.
    pub async fn next(&mut self) -> Option<&Witness> {
        let (index, sighting) = self.awaited.next().await?;
        self.witnesses[index].sighting = sighting;
        Some(&self.witnesses[index])
    }
}

/// What the witnesses have said, when they have let new objects pass.
pub(crate) struct Testimony {
    pub grounds: Grounds,
    /// The latest mark that one of the wanted role has seen beside the objects.
    pub last_mark: u64,
}

/// Has the witnesses look for new objects. They have `allowed` to answer, but only `grace` once one of this `role` has found the
/// objects, unless an objection stands.
pub(crate) async fn ask(
    fence: &Fence,
    role: Role,
    objects: &[ObjectName],
    allowed: Duration,
    grace: Duration,
) -> FenceResult<Testimony> {
    let (catalog, request) = (fence.log.latest().catalog, LookFor(objects.to_vec()));
    let (objectors, opposed) = (&fence.memory.objectors, standing(fence));
    let mut hearing = Hearing::open(&fence.host, &fence.name, &catalog, &request, allowed);
    for witness in &mut hearing.witnesses {
        witness.had_objected = opposed.contains(&witness.name);
    }
    let grace = if opposed.is_empty() { grace } else { allowed };
    let (mut deadline, mut last_mark) = (Instant::now() + allowed, 0);
    while let Ok(Some(witness)) = timeout_at(deadline, hearing.next()).await {
        if let Some(sighting) = witness.sighting.filter(|sighting| sighting.is_found) {
            objectors.0.lock().remove(&witness.name);
            if witness.role == role {
                deadline = deadline.min(Instant::now() + grace);
                last_mark = last_mark.max(sighting.last_mark);
            }
        }
    }
    let witnesses = &hearing.witnesses;
    let objecting = BTreeSet::from_iter(witnesses.iter().filter(|it| it.objects()).map(|it| it.name.clone()));
    if !objecting.is_empty() {
        // An object that has been deleted since, as while this node was paused, says nothing about anybody's store.
        if let Ok(Ok(Some(name))) = timeout(allowed, fence.store.first_missing(objects)).await {
            return Err(Error::retry(format!("the object store no longer has {name}")).into());
        }
        objectors.add(&objecting, false);
    }
    let grounds = judge(Sightings::NewObjects { me: &fence.name, role, witnesses, standing: &standing(fence) })?;
    Ok(Testimony { grounds, last_mark })
}

/// The same, for a step that goes on without a witness as long as none objects. There are then no grounds.
pub(crate) async fn ask_for_objections(
    fence: &Fence,
    role: Role,
    objects: &[ObjectName],
    allowed: Duration,
    grace: Duration,
) -> FenceResult<Option<Grounds>> {
    match ask(fence, role, objects, allowed, grace).await {
        Err(FenceError::Undecided(Doubt::Unwitnessed { .. })) => Ok(None),
        outcome => outcome.map(|testimony| Some(testimony.grounds)),
    }
}

impl Fence {
    /// A leader takes over the objections in the catalog, and keeps those and its own firm ones there until their nodes agree or are gone.
    pub async fn keep_objections(&self) {
        let Self { log, memory: FenceMemory { objectors, .. }, settings, .. } = self;
        let mut inherited = loop {
            if !standing(self).is_empty()
                && let Ok(snapshot) = log.snapshot().await
            {
                break snapshot.catalog.objectors.clone();
            }
            sleep(settings.scheduler_interval).await;
        };
        inherited.remove(&self.name);
        objectors.add(&inherited, true);
        loop {
            let catalog = log.latest().catalog;
            let mut names = objectors.current(|objection| objection.is_firm);
            for member in others(&catalog, &self.name) {
                if names.contains(&member.name) && member.state != MemberState::Down {
                    objectors.renew(&member.name);
                }
            }
            // The leader may be the one that has the original, so its own word must outlast its term too.
            if !names.is_empty() {
                names.insert(self.name.clone());
            }
            if names != catalog.objectors {
                log.propose_as_leader(&self.name, Maintenance::SetObjectors(names)).await.ok();
            }
            sleep(settings.scheduler_interval).await;
        }
    }
}

/// The other nodes whose objections bind this one.
fn standing(fence: &Fence) -> BTreeSet<NodeName> {
    let mut names = &fence.memory.objectors.current(|_| true) | &fence.log.latest().catalog.objectors;
    names.remove(&fence.name);
    names
}
