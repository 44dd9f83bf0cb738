//! The catalog as a transaction sees it: a snapshot's, with the transaction's own DDL on top.
//!
//! Each statement takes a new snapshot, as under PostgreSQL's `READ COMMITTED`. Even one that only writes must, or it could
//! miss DDL that was acknowledged before it began. The view is *fresh* if its snapshot was taken during the present
//! statement, or may be [shared](crate::pipeline) with it.

use std::sync::Arc;
use std::time::Duration;

use silt_core::Result;
use silt_core::access::RoleId;
use silt_core::catalog::Catalog;
use silt_log::{Ddl, Snapshot};
use tokio::time::Instant;

pub(crate) struct CatalogView {
    snapshot: Snapshot,
    catalog: Arc<Catalog>,
    is_fresh: bool,
    taken: Instant,
}

impl CatalogView {
    pub fn fresh(snapshot: Snapshot, catalog: Arc<Catalog>) -> Self {
        Self { snapshot, catalog, is_fresh: true, taken: Instant::now() }
    }

    pub fn snapshot(&self) -> &Snapshot {
        &self.snapshot
    }

    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    pub fn is_fresh(&self) -> bool {
        self.is_fresh
    }

    pub fn age(&self) -> Duration {
        self.taken.elapsed()
    }

    pub fn reset_age(&mut self) {
        self.taken = Instant::now();
    }

    pub fn begin_statement(&mut self) {
        self.is_fresh = false;
    }

    /// Returns false if `IF [NOT] EXISTS` left nothing to do.
    pub fn apply(&mut self, ddl: &Ddl, role: RoleId) -> Result<bool> {
        ddl.preview(Arc::make_mut(&mut self.catalog), role)
    }
}
