//! Asks the delta for the statistics of tablets, so that replicas which lag hold up no tablet but their own.
//!
//! There is one inquiry for each set of replicas. A round waits for its own inquiries, but not for long. One that is late
//! stays open, its tablets are not asked about again meanwhile, and a later round gets its answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use itertools::Itertools;
use silt_core::catalog::Tablet;
use silt_core::{Lsn, TabletId};
use silt_delta::TabletStats;
use silt_log::Snapshot;
use tokio::time::{Instant, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::Context;

/// A tablet and its figures, both as of `at`.
pub(super) struct Observation {
    pub tablet: Arc<Tablet>,
    pub stats: TabletStats,
    pub at: Lsn,
}

#[derive(Default)]
pub(super) struct Inquiries {
    /// Each gives the tablets that it asked about, and what it learned.
    open: FuturesUnordered<BoxFuture<'static, (Vec<TabletId>, Vec<Observation>)>>,
    unanswered: BTreeSet<TabletId>,
}

impl Inquiries {
    /// Asks about these tablets of the snapshot, and returns all the answers that have come since the last call.
    pub async fn ask(&mut self, context: &Context, snapshot: &Snapshot, tablets: Vec<TabletId>) -> Vec<Observation> {
        let mut by_replicas = BTreeMap::<_, Vec<_>>::new();
        for id in tablets.into_iter().filter(|&id| self.unanswered.insert(id)) {
            let replicas = snapshot.catalog.tablets[&id].replicas.iter().sorted().collect_vec();
            by_replicas.entry(replicas).or_default().push(id);
        }
        let mut awaited = BTreeSet::from_iter(by_replicas.values().map(|tablets| tablets[0]));
        for tablets in by_replicas.into_values() {
            let inquiry =
                AbortOnDropHandle::new(tokio::spawn(inquire(context.clone(), snapshot.clone(), tablets.clone())));
            self.open.push(inquiry.map(|observations| (tablets, observations.unwrap_or_default())).boxed());
        }

        let deadline = Instant::now() + context.settings.reply_timeout;
        let mut all = Vec::new();
        loop {
            let ended = if awaited.is_empty() {
                self.open.next().now_or_never()
            } else {
                timeout_at(deadline, self.open.next()).await.ok()
            };
            let Some((tablets, observations)) = ended.flatten() else { return all };
            awaited.remove(&tablets[0]);
            for id in &tablets {
                self.unanswered.remove(id);
            }
            all.extend(observations);
        }
    }
}

async fn inquire(
    context: Context,
    Snapshot { catalog, lsn, .. }: Snapshot,
    tablets: Vec<TabletId>,
) -> Vec<Observation> {
    let answers = context.delta.stats_of(&catalog, tablets, lsn).await;
    answers
        .into_iter()
        .map(|(id, stats)| Observation { tablet: catalog.tablets[&id].clone(), stats, at: lsn })
        .collect()
}
