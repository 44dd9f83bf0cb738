//! Who may use which location. The node's credentials reach further than any role should, so only superusers may use them,
//! and only where the operator has allowed it.

use silt_core::Result;
use silt_core::access::{RoleId, denied};
use silt_core::catalog::Catalog;
use silt_fold::load::TableLoader;
use silt_store::{BucketLocation, ExternalStore};
use silt_txn::resources::Resources;

pub(super) fn check_role(catalog: &Catalog, role: RoleId) -> Result<()> {
    if catalog.access.is_superuser(role) {
        return Ok(());
    }
    Err(denied("permission denied for COPY with object storage: this needs SUPERUSER"))
}

/// Whether a location would be in a copy too, if the node's endpoint came to lead to a copy of the cluster's store.
pub(super) fn shares_the_clusters_endpoint(resources: &Resources) -> bool {
    resources.objects.get().is_some_and(|objects| objects.stores.share_the_clusters_endpoint())
}

/// The node's loader, and the bucket of a location that this node allows.
pub(super) fn open<'a>(
    resources: &'a Resources,
    location: &BucketLocation,
) -> Result<(&'a TableLoader, ExternalStore)> {
    let objects = resources.objects.get().ok_or_else(|| denied("permission denied: this node allows no location"))?;
    Ok((&objects.loader, objects.stores.open(location)?))
}
