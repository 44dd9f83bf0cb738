//! What a mark of the [line](crate::line) promises that its log will not delete.
//!
//! Garbage is deleted only behind a mark, and at any later time. A snapshot may be dropped after the last checkpoint, whose catalog then
//! lists history that is being deleted. An object's absence cannot tell that from damage, so each mark says which history is left:
//!
//! ```text
//! the log      checkpoint 10 lists s ── DROP SNAPSHOT s ── mark 7 ── the files of s are deleted, however late
//! the bucket   mark 6 spares 10 and s                      mark 7 spares 10
//! ```

use std::collections::{BTreeMap, BTreeSet};

use silt_core::catalog::{Catalog, Checkpoint};
use silt_core::{ObjectName, TableId};
use xxhash_rust::xxh3::xxh3_64;

/// The default is for a log that has made no mark, and so has deleted nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spared {
    /// The last checkpoint to have finished when the mark was first put.
    pub checkpoint: Option<Checkpoint>,
    /// A digest of the name of each manifest that history kept then.
    pub(crate) history: Option<BTreeSet<u64>>,
    /// The manifests of departed tables that were written for that checkpoint, with their stand-ins. Its own catalog is too early to name them.
    pub departed: BTreeMap<ObjectName, BTreeSet<TableId>>,
}

fn digest(manifest: &ObjectName) -> u64 {
    xxh3_64(manifest.as_str().as_bytes())
}

impl Spared {
    /// The catalog must be no older than the mark, or it might keep what is garbage behind that mark.
    pub(crate) fn by(catalog: &Catalog) -> Self {
        let history = catalog.spared_history().map(|kept| digest(&kept.manifest)).collect();
        let (last, mut departed) = (catalog.checkpoint.as_ref().map(|it| it.lsn), BTreeMap::<_, BTreeSet<_>>::new());
        for (stand_in, saved) in catalog.restorable_departed().filter(|(_, saved)| Some(saved.lsn) == last) {
            departed.entry(saved.manifest.clone()).or_default().insert(stand_in);
        }
        Self { checkpoint: catalog.checkpoint.clone(), history: Some(history), departed }
    }

    /// Whether the objects of a manifest are safe from the log, if some earlier catalog kept it. Marks from before data version 18 do
    /// not say.
    pub fn includes(&self, manifest: &ObjectName) -> Option<bool> {
        let is_last = self.checkpoint.as_ref().is_some_and(|last| last.manifest == *manifest);
        Some(is_last || self.history.as_ref()?.contains(&digest(manifest)))
    }
}
