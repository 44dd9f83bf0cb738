//! Snapshots that are pinned in the log while faults are injected, and read when they have ended.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silt_core::Error;
use silt_core::catalog::{Catalog, Role};
use silt_fold::Context;
use silt_log::{DurablePin, Snapshot};
use tokio::time::sleep;

use super::oracle::Oracle;
use crate::harness::{eventually, key_of, read_table};

const EVERY: Duration = Duration::from_secs(7);
const MOST: usize = 3;

#[derive(Default)]
pub struct DurablePins(Vec<(Snapshot, DurablePin)>);

impl DurablePins {
    /// It keeps the first, and ends the others in turn.
    pub async fn keep_pinning(&mut self, client: &Context) -> Infallible {
        loop {
            sleep(EVERY).await;
            if let Ok(snapshot) = client.log.snapshot().await
                && let Ok(pin) = client.log.pin(snapshot.lsn).await
            {
                self.0.push((snapshot, pin));
                self.0.drain(1..self.0.len().saturating_sub(MOST - 1).max(1));
            }
        }
    }

    /// Every table of each must be readable, and right. Only a budget that may have been reached excuses a lost one.
    pub async fn check_and_end(&mut self, client: &Context, oracle: &Mutex<Oracle>, is_budget_small: bool) {
        for (Snapshot { lsn, catalog, .. }, _pin) in self.0.drain(..) {
            let if_pinned = async || {
                let latest = client.log.snapshot().await?.catalog;
                let is_pinned = latest.pins.values().any(|pin| pin.at == lsn);
                assert!(is_pinned || is_budget_small, "the pin at {lsn} was given up");
                Ok::<_, Error>(is_pinned.then_some(latest))
            };
            for &table in catalog.tables.keys() {
                let read = async || {
                    let Some(latest) = if_pinned().await? else { return Ok(None) };
                    match read_table(client, &steered(&catalog, &latest), table, lsn).await {
                        // It can be given up in mid-read too.
                        Err(_) if if_pinned().await?.is_none() => Ok(None),
                        found => found.map(Some),
                    }
                };
                let Some(found) = eventually("a pinned snapshot", read).await else { break };
                let mut oracle = oracle.lock();
                oracle.read(table, lsn, &found.into_iter().map(|(_, row)| (key_of(&row), row)).collect());
                oracle.note("pinned reads", ());
            }
        }
    }
}

/// An old catalog, with the replicas that there are now.
pub fn steered(old: &Catalog, latest: &Catalog) -> Catalog {
    let mut catalog = Catalog { members: latest.members.clone(), ..old.clone() };
    for id in old.tablets.keys() {
        let anywhere = || latest.members_with(Role::Delta).map(|it| it.name.clone()).collect();
        Arc::make_mut(&mut catalog.tablets[id]).replicas =
            latest.tablets.get(id).map_or_else(anywhere, |tablet| tablet.replicas.clone());
    }
    catalog
}
