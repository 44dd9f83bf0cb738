//! Asks the log nodes and the delta nodes whether they see what this node has put in the store.
//!
//! Nothing tells a store from a fresh copy of it, so no node can be outvoted: **one witness that misses an object stops the
//! step, however many find it.** The cluster then waits, and names that node, until its operator mends or stops one side.
//!
//! A witness that cannot look has no say, since one broken link must not stop all folds. But once it has objected, that stands
//! until it agrees or is gone, or else a lost reply or a restart would end the wait. So a copy becomes the cluster's store only if every
//! node that answers has it.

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
use tokio::time::{Instant, timeout_at};

use crate::Context;

/// How long an objection outlasts a node that has gone down.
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

/// The witnesses whose last answer to this node was that they missed an object, and when that came. Clones share them.
#[derive(Clone, Default)]
pub struct Objectors(Arc<Mutex<BTreeMap<NodeName, Instant>>>);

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
    context: &Context,
    role: Role,
    objects: &[ObjectName],
    allowed: Duration,
    grace: Duration,
) -> Result<Testimony> {
    let (catalog, request) = (context.log.latest().catalog, LookFor(objects.to_vec()));
    let mut answers = answers(&context.host, others(&catalog, &context.name), &request, allowed);
    let grace = if check_unopposed(context).is_ok() { grace } else { allowed };
    let mut deadline = Instant::now() + allowed;
    // Another step may be asking too, and what it hears must not undo an objection to this one.
    let (mut found, mut is_complete, mut strangers) = (None, true, BTreeSet::new());
    while let Ok(Some((member, answer))) = timeout_at(deadline, answers.next()).await {
        let Some(sighting) = answer else {
            is_complete = false;
            continue;
        };
        let mut objectors = context.objectors.0.lock();
        if sighting.is_found {
            objectors.remove(&member.name);
            if member.role == role {
                deadline = deadline.min(Instant::now() + grace);
                found = Some(sighting);
            }
        } else if sighting.is_writer || sighting.has_had_a_leader || objectors.contains_key(&member.name) {
            objectors.insert(member.name.clone(), Instant::now());
            strangers.insert(member.name.clone());
        }
    }
    check_none(context, &strangers)?;
    check_unopposed(context)?;
    Ok(Testimony { found, is_complete: is_complete && answers.is_empty() })
}

/// Fails while an objection stands.
pub(crate) fn check_unopposed(context: &Context) -> Result<()> {
    let (catalog, mut objectors) = (context.log.latest().catalog, context.objectors.0.lock());
    let is_here = |name: &NodeName| catalog.members.get(name).is_some_and(|member| member.state != MemberState::Down);
    objectors.retain(|name, at| is_here(name) || at.elapsed() < OBJECTION_LASTS);
    check_none(context, &objectors.keys().cloned().collect())
}

fn check_none(context: &Context, strangers: &BTreeSet<NodeName>) -> Result<()> {
    if strangers.is_empty() {
        return Ok(());
    }
    Err(Error::retry(format!(
        "what {} puts in the object store is not seen by {}. Make every node's endpoint lead to the same store",
        context.name,
        itertools::join(strangers, ", ")
    )))
}
