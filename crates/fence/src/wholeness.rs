//! Whether a store that may be a copy has all that the log refers to, and each object to its end.

use std::collections::BTreeMap;

use itertools::Itertools;
use silt_core::catalog::{Catalog, File};
use silt_core::{Extent, ObjectName, Result};
use silt_delta::checkpoint::Manifest;
use silt_store::Store;

/// An operator puts this object in the place of the line, to go on with a store that is not whole. It sorts after every mark, so
/// a copy that was cut short before those lacks it too.
pub(crate) const CONSENT: &str = "line/incomplete";
pub(crate) const UNKNOWN_ORIGINAL: &str = "the cluster's store";

/// Whether a store that has no line must be whole. The first mark may have yet to be put.
pub(crate) async fn must_be_whole(store: &Store, catalog: &Catalog) -> Result<bool> {
    Ok(catalog.line.number > 1 && store.first_missing(&[CONSENT.into()]).await?.is_some())
}

/// How long each object must be at least. A copy that is interrupted may leave one short.
#[derive(Default)]
struct NeededLengths(BTreeMap<ObjectName, u64>);

impl NeededLengths {
    fn add(&mut self, name: &ObjectName, length: u64) {
        let needed = self.0.entry(name.clone()).or_insert(1);
        *needed = length.max(*needed);
    }

    fn add_extents<'a>(&mut self, extents: impl IntoIterator<Item = &'a Extent>) {
        extents.into_iter().for_each(|extent| self.add(&extent.object, extent.bytes.end));
    }

    fn add_files(&mut self, catalog: &Catalog) {
        catalog.tablets.values().flat_map(|tablet| tablet.files.values()).for_each(|file| self.add_file(file));
    }

    fn add_file(&mut self, file: &File) {
        self.add(&file.index.object, file.index.size_bytes);
        self.add_extents(file.footer.iter().chain(file.bitmap.iter().map(|bitmap| &bitmap.extent)));
    }
}

/// A store that `has_moved` must have the past too, and what a restore starts from, since its operator is about to discard the
/// original.
pub(crate) async fn check_whole(store: &Store, catalog: &Catalog, has_moved: bool) -> Result<()> {
    let mut needed = NeededLengths::default();
    needed.add_files(catalog);
    needed.add_files(&catalog.of_departed(catalog.history.departed.values().map(|it| &**it).filter(|_| has_moved)));
    let kept = catalog.history.manifests().filter(|_| has_moved);
    for checkpoint in catalog.checkpoint.iter().chain(kept).unique_by(|it| &it.manifest).collect_vec() {
        // The output of its open jobs does not count, since they may have been aborted and collected.
        let manifest = Manifest::read(store, checkpoint).await?;
        needed.add_files(&manifest.state.catalog);
        manifest.files_to_replay().for_each(|file| needed.add_file(file));
        needed.add_extents(manifest.pack_extents());
    }
    if has_moved && catalog.restores() > 0 {
        needed.add(&ObjectName::origin(catalog.restores()), 1);
        needed.add(&ObjectName::cluster_after(catalog.restores()), 1);
    }
    // A listing would also have to pass every object that was ever deleted, if the bucket keeps versions.
    let last_bytes = needed.0.into_iter().map(|(object, length)| Extent { object, bytes: length - 1..length });
    store.get_extents(&last_bytes.collect_vec()).await.map(drop)
}
