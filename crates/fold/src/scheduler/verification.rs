//! Shares out the [reading of new objects](VerifyObjects) among the delta nodes, since a log node has neither the memory nor the link.
//!
//! Each node takes one batch at a time. A batch that is slow is given to another as well, so one bad node holds up no checkpoint.

use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use futures::future::select_ok;
use itertools::Itertools;
use parking_lot::Mutex;
use silt_core::catalog::{MemberState, Role};
use silt_core::{Error, ObjectName, Result};
use tokio::time::{Instant, sleep};

use super::escalating_timeout;
use crate::Context;
use crate::runner::VerifyObjects;
use crate::soundness::Expectations;

struct Verification {
    batches: Vec<VerifyObjects>,
    /// The batches that have no answer yet, and when each is next to be given out.
    unanswered: Mutex<BTreeMap<usize, Instant>>,
    damaged: Mutex<BTreeSet<ObjectName>>,
}

/// Those of the objects that the store has damaged. Earlier `failures` lengthen its timeouts.
pub(super) async fn damaged(context: &Context, objects: Expectations, failures: u32) -> Result<BTreeSet<ObjectName>> {
    if objects.is_empty() {
        return Ok(BTreeSet::new());
    }
    let batches = VerifyObjects::batches(objects);
    let unanswered = Mutex::new((0..batches.len()).map(|index| (index, Instant::now())).collect());
    let verification = Verification { batches, unanswered, damaged: Mutex::default() };
    let catalog = context.log.latest().catalog;
    let runners = catalog.members_with(Role::Delta).filter(|it| it.state != MemberState::Down);
    let readers = runners.map(|runner| verification.employ(context, &runner.rpc, failures).boxed()).collect_vec();
    if readers.is_empty() {
        return Err(Error::retry("no delta node is running"));
    }
    select_ok(readers).await.map(drop).map_err(|error| error.context("reading new objects back"))?;
    Ok(verification.damaged.into_inner())
}

impl Verification {
    /// Gives batches to one node until all are answered, or it fails.
    async fn employ(&self, context: &Context, address: &str, failures: u32) -> Result<()> {
        let Context { host, settings, .. } = context;
        loop {
            let next = self.unanswered.lock().iter().map(|(&index, &due)| (due, index)).min();
            let Some((due, index)) = next else { return Ok(()) };
            if due > Instant::now() {
                sleep(settings.scheduler_interval / 4).await;
                continue;
            }
            let give_out_at = |time| {
                self.unanswered.lock().entry(index).and_modify(|due| *due = time);
            };
            give_out_at(Instant::now() + settings.reply_timeout / 2);
            let allowed = escalating_timeout(settings.job_timeout, failures);
            match host.rpc.call(address, &self.batches[index], allowed).await {
                Ok(damaged) => {
                    self.damaged.lock().extend(damaged);
                    self.unanswered.lock().remove(&index);
                }
                Err(error) => {
                    give_out_at(Instant::now());
                    return Err(error.into());
                }
            }
        }
    }
}
