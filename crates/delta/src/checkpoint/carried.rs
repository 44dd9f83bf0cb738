//! Lets a checkpoint pass a tablet that no replica can rebuild, if nothing has happened to it since the last.
//!
//! The last manifest then has its whole state, and the log has nothing of it. So the new manifest repeats that entry, damaged object
//! and all, and the tablet can still be rebuilt once the object is put back.

use std::collections::{BTreeMap, BTreeSet};

use silt_core::catalog::Catalog;
use silt_core::{Error, ErrorKind, Result, TabletId};
use silt_store::Store;

use super::{Manifest, StoredTablet};

#[derive(Default)]
pub struct CarriedTablets(BTreeMap<TabletId, StoredTablet>);

impl CarriedTablets {
    /// `open` is the catalog of the open checkpoint, and `untouched` must hold up to its LSN.
    pub async fn read(store: &Store, open: &Catalog, untouched: &BTreeSet<TabletId>) -> Result<Self> {
        let Some(last) = &open.checkpoint else { return Ok(Self::default()) };
        let mut tablets = Manifest::read(store, last).await?.tablets;
        // Its packs may hold another table's erased row.
        let may_keep_packs = open.history.vacuumed_at <= last.lsn;
        tablets.retain(|id, stored| untouched.contains(id) && (may_keep_packs || stored.spans.is_empty()));
        Ok(Self(tablets))
    }

    pub(super) fn instead_of(&self, tablet: TabletId, error: Error) -> Result<StoredTablet> {
        self.0.get(&tablet).filter(|_| error.kind == ErrorKind::Corrupt).cloned().ok_or(error)
    }
}
