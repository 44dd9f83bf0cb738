//! Asks other nodes whether they see what this one has put in the store.
//!
//! Any one witness of a role will do, since one broken link must not stop all folds.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use silt_core::catalog::{Member, MemberState, Role};
use silt_core::{Error, ObjectName, Result};
use silt_host::rpc::Request;

use crate::Context;

const LEADER_WAIT: Duration = Duration::from_secs(2);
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
    /// Whether the [line](crate::line) in its store has moved since the node started, so that a leader has had that store.
    pub has_seen_a_renewal: bool,
    /// The number of that line's head.
    pub last_mark: u64,
}

impl Request for LookFor {
    const METHOD: &'static str = "fold.look_for";
    type Reply = Sighting;
}

pub(crate) async fn ask_leader(context: &Context, objects: &[ObjectName]) -> Result<Option<Sighting>> {
    let leader = context.log.leader().and_then(|name| context.log.latest().catalog.members.get(&name).cloned());
    ask(context, leader.as_slice(), objects, LEADER_WAIT).await
}

pub(crate) async fn ask_all(
    context: &Context,
    role: Role,
    objects: &[ObjectName],
    allowed: Duration,
) -> Result<Option<Sighting>> {
    let catalog = context.log.latest().catalog;
    let witnesses = Vec::from_iter(catalog.members_with(role).filter(|it| it.state != MemberState::Down).cloned());
    ask(context, &witnesses, objects, allowed).await
}

/// Returns the answer of the first witness that finds the objects. If none does, it fails if one that is known to have had
/// the cluster's store misses any.
async fn ask(
    context: &Context,
    witnesses: &[Arc<Member>],
    objects: &[ObjectName],
    allowed: Duration,
) -> Result<Option<Sighting>> {
    let request = &LookFor(objects.to_vec());
    let mut answers = FuturesUnordered::new();
    for member in witnesses {
        answers.push(async move { (&member.name, context.host.rpc.call(&member.rpc, request, allowed).await) });
    }
    let mut strangers = Vec::new();
    while let Some((name, answer)) = answers.next().await {
        match answer {
            Ok(sighting) if sighting.is_found => return Ok(Some(sighting)),
            Ok(Sighting { is_writer: true, .. } | Sighting { has_seen_a_renewal: true, .. }) => strangers.push(name),
            _ => {}
        }
    }
    if strangers.is_empty() {
        return Ok(None);
    }
    Err(Error::retry(format!(
        "what {} puts in the object store is not seen by {}. Make every node's endpoint lead to the same store",
        context.name,
        itertools::join(strangers, ", ")
    )))
}
