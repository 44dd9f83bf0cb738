//! Asks the key index for the keys of concurrent look-ups in one call.
//!
//! Queries that shared a snapshot resume together, and a call costs far more than a key does. So the first of them opens a
//! batch, and yields before it sends that. A look-up that is alone waits for nothing more.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use silt_core::catalog::{Catalog, Table};
use silt_core::{KeyHash, Lsn, NodeName, Result, TableId};
use silt_delta::{DeltaClient, Location};
use silt_host::{Flight, WeakFlight};

const MAX_BATCH_KEYS: usize = 256;

/// A batch goes to one set of replicas, so that those which are away delay no key of any others.
type BatchName = (TableId, Lsn, Vec<NodeName>);
type Locations = Arc<[Option<Location>]>;

#[derive(Default)]
pub(super) struct KeyBatches(Mutex<HashMap<BatchName, KeyBatch>>);

struct KeyBatch {
    /// It is `None` once they have been sent.
    keys: Arc<Mutex<Option<Vec<Bytes>>>>,
    locations: WeakFlight<Locations>,
}

impl KeyBatch {
    /// Adds a key if the batch is still open, and returns its index.
    fn add(&self, key: &Bytes) -> Option<usize> {
        let mut keys = self.keys.lock();
        let keys = keys.as_mut().filter(|keys| keys.len() < MAX_BATCH_KEYS)?;
        keys.push(key.clone());
        Some(keys.len() - 1)
    }
}

impl KeyBatches {
    /// As [`DeltaClient::locate`], for one key.
    pub async fn locate(
        &self,
        delta: &DeltaClient,
        catalog: &Arc<Catalog>,
        table: &Table,
        key: &Bytes,
        at: Lsn,
    ) -> Result<Option<Location>> {
        let (locations, index) = self.join(delta, catalog, table, key, at);
        match locations.wait().await?.get(index) {
            Some(&location) => Ok(location),
            None => Ok(Box::pin(delta.locate(catalog, table.id, std::slice::from_ref(key), at)).await?[0]),
        }
    }

    /// A batch of several keys that fails has no locations, since the fault may lie with only one of them.
    fn join(
        &self,
        delta: &DeltaClient,
        catalog: &Arc<Catalog>,
        table: &Table,
        key: &Bytes,
        at: Lsn,
    ) -> (Flight<Locations>, usize) {
        let tablet = catalog.tablets.get(&table.tablet_of(KeyHash::of(key)));
        let mut replicas = Vec::from_iter(tablet.into_iter().flat_map(|tablet| tablet.replicas.iter().cloned()));
        replicas.sort();
        let name = (table.id, at, replicas);
        let mut batches = self.0.lock();
        if let Some(batch) = batches.get(&name)
            && let Some(index) = batch.add(key)
            && let Some(locations) = batch.locations.upgrade()
        {
            return (locations, index);
        }
        // A batch's call holds its keys until it has taken them, or is cancelled.
        batches.retain(|_, batch| Arc::strong_count(&batch.keys) > 1);
        let keys = Arc::new(Mutex::new(Some(vec![key.clone()])));
        let (delta, catalog, table, unsent) = (delta.clone(), catalog.clone(), table.id, keys.clone());
        let locations = Flight::new(async move {
            // The first only moves the flight to a task of its own. The second lets the tasks that are ready go before it.
            tokio::task::yield_now().await;
            tokio::task::yield_now().await;
            let keys = unsent.lock().take().expect("a batch is sent once");
            drop(unsent);
            match delta.locate(&catalog, table, &keys, at).await {
                Err(_) if keys.len() > 1 => Ok(Locations::default()),
                outcome => outcome.map(Locations::from),
            }
        });
        batches.insert(name, KeyBatch { keys, locations: locations.downgrade() });
        (locations, 0)
    }
}
