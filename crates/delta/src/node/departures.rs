//! Finds the last rows of a dropped or truncated table for a checkpoint, when this node does not hold them.
//!
//! Departed tablets are not moved, so their replicas may all have been retired or lost. Any node can then [replay](super::replay)
//! them. That runs here, and not in the request that wants it, so that a checkpoint which times out does not waste it.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::{Error, Lsn, Result, TabletId};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use super::replay::Replay;
use super::{DeltaState, LogFeed, Mailbox};
use crate::settings::UPKEEP_INTERVAL;

type Recovered = Result<BTreeMap<TabletId, Result<Arc<Mailbox>>>>;

#[derive(Default)]
pub struct Departures {
    /// Each is kept until it has been saved. It has no mailbox while it is being replayed.
    held: Mutex<BTreeMap<TabletId, Option<Arc<Mailbox>>>>,
    requests: Mutex<Vec<(Vec<TabletId>, oneshot::Sender<Recovered>)>>,
    wanted: Notify,
}

impl Departures {
    /// Those of the tablets that have departed and are not yet saved, each in its last state.
    pub async fn recover(&self, tablets: Vec<TabletId>) -> Recovered {
        if tablets.is_empty() {
            return Ok(BTreeMap::new());
        }
        let (reply, recovered) = oneshot::channel();
        self.requests.lock().push((tablets, reply));
        self.wanted.notify_one();
        recovered.await.map_err(Error::retry)?
    }

    pub fn has(&self, tablet: TabletId) -> bool {
        self.held.lock().contains_key(&tablet)
    }
}

pub async fn run(node: &Arc<DeltaState>, log: &impl LogFeed) -> Infallible {
    let Departures { held, requests, wanted } = &node.departures;
    loop {
        if held.lock().is_empty() {
            wanted.notified().await;
        } else {
            timeout(UPKEEP_INTERVAL, wanted.notified()).await.ok();
        }
        let waiting = std::mem::take(&mut *requests.lock());
        for (tablets, reply) in waiting {
            if !reply.is_closed() {
                reply.send(recover(node, log, &tablets).await).ok();
            }
        }
        let catalog = log.catalog();
        let unsaved = catalog.history.unsaved_tablets();
        held.lock().retain(|id, mailbox| mailbox.is_some() && unsaved.contains_key(id));
    }
}

async fn recover(node: &Arc<DeltaState>, log: &impl LogFeed, tablets: &[TabletId]) -> Recovered {
    // An older catalog may name a checkpoint whose objects are rightly gone, which would pass for damage.
    log.end().await?;
    let (catalog, held) = (log.catalog(), &node.departures.held);
    let unsaved = catalog.history.unsaved_tablets();
    let (mut found, mut lacking, mut end) = (BTreeMap::new(), Vec::new(), Lsn::ZERO);
    for &(departed_at, tablet) in tablets.iter().filter_map(|id| unsaved.get(id)) {
        match held.lock().entry(tablet.id).or_default() {
            Some(mailbox) if !mailbox.has_failed() => drop(found.insert(tablet.id, Ok(mailbox.clone()))),
            _ => {
                lacking.push(tablet.clone());
                end = end.max(departed_at);
            }
        }
    }
    if !lacking.is_empty() {
        tracing::info!(tablets = lacking.len(), "replaying the log for the last rows of dropped or truncated tables");
        let replay = Replay::start(node, log, &lacking, catalog.checkpoint.as_ref(), end).await?;
        found.extend(replay.finish(log).await?);
        held.lock().extend(found.iter().map(|(id, mailbox)| (*id, mailbox.clone().ok())));
    }
    Ok(found)
}
