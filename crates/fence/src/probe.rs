//! Finds out whether this node's store is the one that the others have.
//!
//! No read can tell a store from a fresh copy of it, or from a mirror. So a node puts a *probe* under a random name, and asks
//! the witnesses to look for it. The [rules](crate::rules) count their votes.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_core::catalog::{Catalog, Role};
use silt_core::object::Publisher;
use silt_core::{Epoch, Error, Lsn, NodeName, ObjectName, Result};
use silt_host::Host;
use silt_host::rpc::Request;
use silt_store::Store;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Fence;
use crate::error::{Doubt, FenceError, FenceResult};
use crate::line::Line;
use crate::rules::{Grounds, Sightings, judge};
use crate::wholeness::{UNKNOWN_ORIGINAL, check_whole, must_be_whole};
use crate::witness::{self, Hearing, LookFor, SECOND_LOOK_AFTER};

/// How long a node that may be a writer is waited for, before the others decide without it.
const PATIENCE: Duration = Duration::from_secs(5);

/// Asks a log node to show that it can write to the store.
#[derive(Serialize, Deserialize)]
pub struct PutProbe;

impl Request for PutProbe {
    const METHOD: &'static str = "fence.put_probe";
    type Reply = ();
}

/// Puts a probe, and deletes it again.
pub(crate) async fn try_putting(host: &Host, store: &Store, epoch: Epoch) -> Result<()> {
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

/// A node that has yet to write, and what it has found in its store.
pub(crate) struct Newcomer<'a> {
    pub host: &'a Host,
    pub name: &'a NodeName,
    pub store: &'a Store,
    pub catalog: &'a Catalog,
    pub line: &'a Line,
    /// What it would say of that store [as a witness](crate::rules::Sighting::has_had_a_leader).
    pub has_had_a_leader: bool,
}

impl Newcomer<'_> {
    /// Succeeds if the other nodes have the same store as this one.
    pub async fn check_shared(&self) -> FenceResult<()> {
        let Self { host, store, catalog, .. } = *self;
        let original = self.original().await?;
        let has_moved = original.is_some();
        let name = put(host, store, catalog.epoch).await?;
        let request = LookFor(vec![name.clone()]);
        let mut verdict = self.poll(&request, has_moved).await;
        if let Err(FenceError::WrongStore(_)) = verdict {
            sleep(SECOND_LOOK_AFTER).await;
            verdict = self.poll(&request, has_moved).await;
        }
        if verdict.is_err() && store.get_if_present(&name).await?.is_none() {
            verdict = Err(Error::retry("the probe was collected before the other nodes had looked for it").into());
        }
        store.delete(&[name]).await.ok();
        if verdict? == Grounds::IfWhole
            && let Err(lack) = check_whole(store, catalog, has_moved).await
        {
            let doubt = match original {
                Some(address) => Doubt::IncompleteCopy { address, lack },
                None => Doubt::Unvouched(lack),
            };
            return Err(tell_the_operator(doubt).await);
        }
        Ok(())
    }

    /// What this store may be a copy of. A copy in order of name comes to the line last, so one that was cut short has none.
    async fn original(&self) -> Result<Option<String>> {
        let Self { store, catalog, line, .. } = *self;
        if line.is_empty() {
            return Ok(must_be_whole(store, catalog).await?.then(|| UNKNOWN_ORIGINAL.into()));
        }
        Ok(match line.last_address(store).await? {
            Some(address) => Some(address).filter(|it| !it.is_empty() && it != store.address()),
            None => (!line.is_empty()).then(|| UNKNOWN_ORIGINAL.into()),
        })
    }

    async fn poll(&self, request: &LookFor, has_moved: bool) -> FenceResult<Grounds> {
        let Self { host, name, store, catalog, has_had_a_leader, .. } = *self;
        let mut hearing = Hearing::open(host, name, catalog, request, store.request_timeout());
        let deadline = Instant::now() + PATIENCE;
        // A delta node counts as one once it is in the catalog.
        let role = catalog.members.get(name).map_or(Role::Query, |me| me.role);
        loop {
            let verdict = judge(Sightings::Probe { role, witnesses: &hearing.witnesses, has_had_a_leader, has_moved });
            let has_heard_more = match verdict {
                Ok(Grounds::Settled) => false,
                Err(FenceError::Undecided(Doubt::TooFewLooked | Doubt::ProbeMissed { is_clear: false, .. })) => {
                    hearing.next().await.is_some()
                }
                _ => matches!(timeout_at(deadline, hearing.next()).await, Ok(Some(_))),
            };
            match verdict {
                _ if has_heard_more => {}
                Err(FenceError::Undecided(doubt @ Doubt::ProbeMissed { .. })) => {
                    return Err(tell_the_operator(doubt).await);
                }
                verdict => return verdict,
            }
        }
    }
}

impl Fence {
    /// Shows that this node can write to its store.
    pub async fn try_putting(&self) -> Result<()> {
        try_putting(&self.host, &self.store, self.log.latest().catalog.epoch).await
    }

    /// Fails with a retryable error if some witness has another store than this running node, or if the node cannot write to its
    /// own.
    pub async fn check_still_shared(&self) -> Result<()> {
        let (Self { host, log, store, .. }, allowed) = (self, self.settings.reply_timeout);
        let putting = timeout(store.request_timeout(), put(host, store, log.latest().catalog.epoch));
        let probe = [putting.await.map_err(|_| Error::retry("this node cannot write to the object store"))??];
        let outcome = witness::ask_for_objections(self, Role::Log, &probe, allowed, allowed).await;
        timeout(allowed, store.delete(&probe)).await.ok();
        Ok(outcome.map(drop)?)
    }

    /// Confirms a probe as if it were a job's output. It stands for objects of other buckets, which no witness looks for.
    pub async fn confirm_endpoint(&self) -> Result<()> {
        let Self { host, log, store, settings, .. } = self;
        let mut is_first_try = true;
        loop {
            let probe = put(host, store, log.latest().catalog.epoch).await?;
            let outcome = self.confirm(probe.clone()).await;
            // The collector does not spare a probe that is in use.
            let is_collected = outcome.is_err() && is_first_try && store.get_if_present(&probe).await?.is_none();
            if !is_collected {
                timeout(settings.reply_timeout, store.delete(&[probe])).await.ok();
                return outcome.map(drop);
            }
            is_first_try = false;
        }
    }
}

/// Only an operator, or a node that is away, can settle it. So the next try can wait.
async fn tell_the_operator(doubt: Doubt) -> FenceError {
    tracing::warn!("{doubt}. Start every log node and delta node, and give all the same --store");
    sleep(PATIENCE).await;
    doubt.into()
}
