//! Finds the last rows of a dropped or truncated table for a checkpoint, when this node does not hold them.
//!
//! Departed tablets are not moved, so their replicas may all have been retired or lost. Any node can then [replay](super::replay)
//! them. That runs here, and not in the request that wants it, so that a checkpoint which times out does not waste it.
//!
//! A replay needs the tablet's key indexes, and saving it does not. So a few are replayed at a time, and a table of any size gets through.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use silt_core::catalog::Tablet;
use silt_core::{Error, Lsn, Result, TabletId};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use super::replay::Replay;
use super::{DeltaState, LogFeed, Mailbox};
use crate::settings::UPKEEP_INTERVAL;

/// A replay also needs the indexes of the files that jobs have replaced since the last checkpoint.
const ROOM_PER_INDEX_BYTE: u64 = 3;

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
    let mut most_tablets = usize::MAX;
    loop {
        if held.lock().is_empty() {
            wanted.notified().await;
        } else {
            timeout(UPKEEP_INTERVAL, wanted.notified()).await.ok();
        }
        let waiting = std::mem::take(&mut *requests.lock());
        for (tablets, reply) in waiting {
            if !reply.is_closed() {
                reply.send(recover(node, log, &tablets, &mut most_tablets).await).ok();
            }
        }
        let catalog = log.catalog();
        let unsaved = catalog.history.unsaved_tablets();
        held.lock().retain(|id, mailbox| mailbox.is_some() && unsaved.contains_key(id));
        if unsaved.is_empty() {
            most_tablets = usize::MAX;
        }
    }
}

/// It lowers `most_tablets` if the disk refuses the key indexes of so many at once.
async fn recover(
    node: &Arc<DeltaState>,
    log: &impl LogFeed,
    tablets: &[TabletId],
    most_tablets: &mut usize,
) -> Recovered {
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
    while !lacking.is_empty() {
        let disk = node.host.disk.clone();
        let free_bytes = node.host.cores.foreground(move || disk.free_bytes()).await;
        let batch = take_batch(&mut lacking, *most_tablets, free_bytes.unwrap_or(u64::MAX) / ROOM_PER_INDEX_BYTE);
        tracing::info!(tablets = batch.len(), "replaying the log for the last rows of dropped or truncated tables");
        let refusals = node.indexes.refusals();
        let replayed = Replay::start(node, log, &batch, catalog.checkpoint.as_ref(), end).await?.finish(log).await?;
        if node.indexes.refusals() > refusals {
            *most_tablets = batch.len().div_ceil(2);
        }
        let (shared, mailboxes) = (node.clone(), Vec::from_iter(replayed.values().flatten().cloned()));
        let make_room = move || {
            mailboxes.iter().for_each(|mailbox| mailbox.forget_indexes());
            shared.indexes.note_change();
        };
        node.host.cores.foreground(make_room).await;
        held.lock().extend(replayed.iter().map(|(id, mailbox)| (*id, mailbox.clone().ok())));
        found.extend(replayed);
    }
    Ok(found)
}

/// As many as have this many bytes of key indexes, but at least one.
fn take_batch(tablets: &mut Vec<Arc<Tablet>>, most_tablets: usize, most_bytes: u64) -> Vec<Arc<Tablet>> {
    let (mut batch, mut size_bytes) = (Vec::new(), 0);
    while batch.len() < most_tablets
        && let Some(tablet) = tablets.pop_if(|next| batch.is_empty() || size_bytes + next.index_bytes() <= most_bytes)
    {
        size_bytes += tablet.index_bytes();
        batch.push(tablet);
    }
    batch
}
