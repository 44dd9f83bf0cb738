//! The state that a restored cluster starts from, as a restore leaves it in the bucket for the founders.
//!
//! `cluster` is put once, so each restore has a number. The origin under that number fixes the new epoch, and whichever blank
//! log nodes come first put the cluster's record beside it. Neither is ever deleted.

use bytes::Bytes;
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

pub async fn read_origin(store: &Store, restores: u32) -> Result<CheckpointState> {
    let name = ObjectName::origin(restores);
    ORIGIN.decode(&store.get(&name).await?).map_err(|error| error.context(&name))
}

/// Returns false if another restore has taken its number. The catalog's checkpoint must be at the state's own LSN.
pub async fn put_origin(store: &Store, origin: &CheckpointState) -> Result<bool> {
    let ours = Bytes::from(ORIGIN.encode(origin));
    Ok(match store.put_if_absent(&ObjectName::origin(origin.catalog.restores()), ours.clone()).await? {
        PutOutcome::Won => true,
        PutOutcome::Lost(theirs) => theirs == ours,
    })
}
