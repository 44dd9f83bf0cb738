//! The state that a restored cluster starts from, as a restore leaves it in the bucket for the founders.
//!
//! `cluster` is put once, so each restore has a number. The origin under that number fixes the new epoch, and whichever blank
//! log nodes come first put the cluster's record beside it. Neither is ever deleted, so neither may hold anything of a
//! row. The catalog, which has the bounds of files, lies beside the first manifest instead, and is collected with that.

use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::Catalog;
use silt_core::envelope::Format;
use silt_core::{ObjectName, Result};
use silt_store::{PutOutcome, Store};

use crate::CheckpointState;

pub(super) const ORIGIN: Format = Format { name: "the origin of a restored cluster", magic: *b"SORG" };

/// How many restores there have been in this store.
pub async fn count_restores(store: &Store) -> Result<u32> {
    let mut restores = 0;
    while store.first_missing(&[ObjectName::origin(restores + 1)]).await?.is_none() {
        restores += 1;
    }
    Ok(restores)
}

/// Its catalog has only the epoch, the ancestors and the checkpoint.
pub async fn read_origin(store: &Store, restores: u32) -> Result<CheckpointState> {
    let name = ObjectName::origin(restores);
    ORIGIN.decode(&store.get(&name).await?).map_err(|error| error.context(&name))
}

/// The whole state. It is gone once the cluster has finished a checkpoint of its own, and keeps the first no longer.
pub(super) async fn read_first_state(store: &Store, origin: &CheckpointState) -> Result<Option<CheckpointState>> {
    let name = name_of_state(origin);
    store
        .get_if_present(&name)
        .await?
        .map(|bytes| ORIGIN.decode(&bytes).map_err(|error| error.context(&name)))
        .transpose()
}

fn name_of_state(origin: &CheckpointState) -> ObjectName {
    origin.catalog.checkpoint.as_ref().expect("an origin is made from a checkpoint").manifest.first_state()
}

/// Returns false if another restore has taken its number. The catalog's checkpoint must be at the state's own LSN.
pub async fn put_origin(store: &Store, state: &CheckpointState) -> Result<bool> {
    store.put(&name_of_state(state), ORIGIN.encode(state).into()).await?;
    let Catalog { epoch, ancestors, checkpoint, .. } = Catalog::clone(&state.catalog);
    let catalog = Arc::new(Catalog { ancestors, checkpoint, ..Catalog::new(epoch) });
    let restores = catalog.restores();
    let ours =
        Bytes::from(ORIGIN.encode(&CheckpointState { catalog, sources: Vec::new(), emptied: Vec::new(), ..*state }));
    let earlier = count_restores(store).await?;
    let winner = match store.put_if_absent(&ObjectName::origin(restores), ours.clone()).await? {
        PutOutcome::Won => ours.clone(),
        PutOutcome::Lost(theirs) => theirs,
    };
    // A store that is filled from a backup lacks the ancestors' origins. Origins are counted upwards, so the lowest decides.
    for number in (earlier + 1..restores).rev() {
        store.put_if_absent(&ObjectName::origin(number), winner.clone()).await?;
    }
    Ok(winner == ours || earlier + 1 < restores)
}
