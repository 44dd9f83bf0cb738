//! Writes the manifest of the tables that were dropped or truncated before the open checkpoint, and are not yet saved.
//!
//! One that no node can rebuild may be [carried](super::carried), as a live one is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use silt_core::catalog::{Catalog, Checkpoint, MemberState};
use silt_core::version::DATA_VERSION;
use silt_core::{Error, ErrorKind, Result, TableId, TabletId};
use silt_log::{CheckpointState, LogClient};
use silt_store::Store;

use super::carried::{CarriedTablets, Carrier};
use super::pack::Pack;
use super::{Manifest, StoredTablet, pack_for, put};
use crate::DeltaClient;

/// What the delta nodes have made of those tables, each of which is known by its stand-in.
pub struct DepartedPacks<'a> {
    delta: &'a DeltaClient,
    store: &'a Store,
    open: &'a CheckpointState,
    stored: BTreeMap<TabletId, StoredTablet>,
    failed: BTreeMap<TabletId, (TableId, Error)>,
}

impl<'a> DepartedPacks<'a> {
    /// The `latest` catalog says which nodes are running.
    pub async fn write(delta: &'a DeltaClient, store: &'a Store, latest: &Catalog, open: &'a CheckpointState) -> Self {
        let all = open.catalog.of_departed(open.catalog.history.unsaved().map(|(departed, _)| departed));
        let running = latest.members.clone().into_iter().filter(|(_, member)| member.state != MemberState::Down);
        let replicas = Catalog { members: running.collect(), ..all.clone() };
        // A tablet that a catalog lacks is asked of every delta node. Those that were not its replicas must replay it.
        let anyone = Catalog { tablets: Default::default(), ..replicas.clone() };
        let pack = Pack { has_departed: true, ..pack_for(open) };
        let (mut stored, mut failed) = (BTreeMap::new(), BTreeMap::new());
        for asked in [replicas, anyone] {
            let lacking = all.tablets.keys().filter(|id| !stored.contains_key(*id));
            let questions = Vec::from_iter(lacking.map(|&id| (id, pack.clone())));
            let answers = delta.replicas.ask(&asked, open.lsn, false, &questions).await;
            failed.clear();
            for ((id, _), answer) in questions.into_iter().zip(answers) {
                match answer {
                    Ok(tablet) => drop(stored.insert(id, tablet)),
                    Err(error) => drop(failed.insert(id, (all.tablets[&id].table, error))),
                }
            }
        }
        Self { delta, store, open, stored, failed }
    }

    /// Why each table that is not whole is not. The error is `Corrupt` only if nothing is wrong but that the store lacks what it needs.
    pub fn failures(&self) -> BTreeMap<TableId, Error> {
        let (damage, others): (Vec<_>, Vec<_>) =
            self.failed.values().cloned().partition(|(_, error)| error.kind == ErrorKind::Corrupt);
        damage.into_iter().chain(others).collect()
    }

    /// Saves the log of these tables' damaged tablets. They are whole once that is [added](Self::add).
    pub async fn carry(&self, log: &LogClient, tables: &BTreeSet<TableId>) -> Result<CarriedTablets> {
        let damaged = self.failed.iter().filter(|(_, (table, _))| tables.contains(table));
        let damaged = damaged.map(|(&id, (_, damage))| (id, damage.clone())).collect();
        Carrier { host: &self.delta.replicas.host, log, store: self.store, open: self.open }.carry(damaged).await
    }

    pub fn add(&mut self, carried: CarriedTablets) {
        self.failed.retain(|id, _| !carried.0.contains_key(id));
        self.stored.extend(carried.0);
    }

    /// Writes the manifest of those that are whole, if any is.
    pub async fn finish(mut self) -> Result<Option<(Checkpoint, Arc<Manifest>)>> {
        let (open, failures) = (self.open, self.failures());
        let whole = open.catalog.history.unsaved().map(|(it, _)| it).filter(|it| !failures.contains_key(&it.stand_in));
        let catalog = Arc::new(open.catalog.of_departed(whole));
        if catalog.tables.is_empty() {
            return Ok(None);
        }
        self.stored.retain(|id, _| catalog.tablets.contains_key(id));
        let state = CheckpointState { catalog, sources: Vec::new(), emptied: Vec::new(), ..*open };
        let manifest = Arc::new(Manifest { state, tablets: self.stored, version: DATA_VERSION });
        Ok(Some((put(self.delta, self.store, manifest.clone(), open.lsn).await?, manifest)))
    }
}
