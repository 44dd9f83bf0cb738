//! Asks other nodes whether they see what this one has put in the store.
//!
//! A witness that cannot say holds nothing up for long, since one broken link must not stop all folds.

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
}

impl Request for LookFor {
    const METHOD: &'static str = "fold.look_for";
    type Reply = Sighting;
}

pub(crate) async fn ask_leader(context: &Context, objects: &[ObjectName]) -> Result<()> {
    let leader = context.log.leader().and_then(|name| context.log.latest().catalog.members.get(&name).cloned());
    ask(context, leader.as_slice(), &LookFor(objects.to_vec()), LEADER_WAIT).await
}

pub(crate) async fn ask_delta_nodes(context: &Context, object: &ObjectName) -> Result<()> {
    let catalog = context.log.latest().catalog;
    let witnesses =
        Vec::from_iter(catalog.members_with(Role::Delta).filter(|it| it.state != MemberState::Down).cloned());
    // The lease is not renewed meanwhile, and a copy of the cluster takes over after four intervals.
    let allowed = context.settings.reply_timeout.min(2 * context.settings.lease_interval);
    ask(context, &witnesses, &LookFor(vec![object.clone()]), allowed).await
}

/// Fails if no witness finds the objects, and one that is known to have had the cluster's store misses any.
async fn ask(context: &Context, witnesses: &[Arc<Member>], request: &LookFor, allowed: Duration) -> Result<()> {
    let mut answers = FuturesUnordered::new();
    for member in witnesses {
        answers.push(async move { (&member.name, context.host.rpc.call(&member.rpc, request, allowed).await) });
    }
    let mut strangers = Vec::new();
    while let Some((name, answer)) = answers.next().await {
        match answer {
            Ok(Sighting { is_found: true, .. }) => return Ok(()),
            Ok(Sighting { is_writer: true, .. } | Sighting { has_seen_a_renewal: true, .. }) => strangers.push(name),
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
