//! The catalog as a transaction sees it: a snapshot's, with the transaction's own DDL on top.
//!
//! Statements that only write share the transaction's first snapshot, since the log checks schemas at the commit. Each
//! statement that reads takes a new one, as under PostgreSQL's `READ COMMITTED`. The view is *fresh* if its snapshot
//! was taken during the present statement.

use std::sync::Arc;

use silt_core::Result;
use silt_core::access::RoleId;
use silt_core::catalog::Catalog;
use silt_log::{Ddl, Snapshot};

pub(crate) struct CatalogView {
    snapshot: Snapshot,
    catalog: Arc<Catalog>,
    is_fresh: bool,
}

impl CatalogView {
    pub fn fresh(snapshot: Snapshot, catalog: Arc<Catalog>) -> Self {
        Self { snapshot, catalog, is_fresh: true }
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

    pub fn has_older_names_than(&self, other: &Snapshot) -> bool {
        self.snapshot.lsn < other.lsn && !self.snapshot.catalog.names.ptr_eq(&other.catalog.names)
    }

    pub fn begin_statement(&mut self) {
        self.is_fresh = false;
    }

    /// Returns false if `IF [NOT] EXISTS` left nothing to do.
    pub fn apply(&mut self, ddl: &Ddl, role: RoleId) -> Result<bool> {
        ddl.preview(Arc::make_mut(&mut self.catalog), role)
    }
}
