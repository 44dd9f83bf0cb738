//! What a name means in a kept checkpoint, and who may read it there. `silt.as_of`, `CLONE`, `RESTORE TABLE` and views all ask here.
//!
//! **A name means the table that had it then. If none had, it means the table that has it today, as that was then.** Views are today's.
//!
//! ```text
//! then      orders = A    staging = B    items = C
//! today     orders = B                   goods = C
//! means     orders → A    staging → B    items → C    goods → C
//! ```
//!
//! Rights go with the table and not with the name. They follow its [identity](Table::identity), as `rights` says.

mod policies;
mod rights;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use self::policies::PastPolicies;
use crate::access::RoleId;
use crate::catalog::{COPIES_SCHEMA, Catalog, SearchPath, Table, View};
use crate::names::WrittenName;
use crate::{Error, RelationName, Result, TableId};

/// A kept checkpoint, as one role finds it today.
pub struct Past {
    role: RoleId,
    /// The checkpoint's catalog, with the role and with today's schemas.
    pub then: Catalog,
    /// That of the build which wrote it.
    data_version: u16,
    pub now: Arc<Catalog>,
    /// By their identities.
    tables_then: BTreeMap<TableId, Arc<Table>>,
    tables_now: BTreeMap<TableId, Arc<Table>>,
    /// By their ids.
    views_then: BTreeMap<u64, RelationName>,
    /// The tables and views that cannot be read, whatever the privileges say.
    pub refusals: BTreeMap<RelationName, Error>,
}

impl Past {
    pub fn new(role: RoleId, then: &Catalog, data_version: u16, now: Arc<Catalog>) -> Self {
        let by_identity = |catalog: &Catalog| {
            let tables = catalog.tables.values().filter(|table| table.name.schema() != COPIES_SCHEMA);
            tables.map(|table| (table.identity(), table.clone())).collect()
        };
        let mut then = Catalog { access: rights::access_then(role, then, &now), ..then.clone() };
        for (name, namespace) in &now.namespaces.by_name {
            then.namespaces.by_name.entry(name.clone()).or_insert_with(|| namespace.clone());
        }
        Self {
            role,
            tables_then: by_identity(&then),
            tables_now: by_identity(&now),
            views_then: then.views().filter_map(|(name, view)| Some((view.id?, name.clone()))).collect(),
            refusals: BTreeMap::new(),
            then,
            data_version,
            now,
        }
    }

    /// What a statement's name means: a table, by the name that it had then, or a view of today.
    pub fn find(&self, path: &SearchPath, written: &WrittenName) -> Result<Option<RelationName>> {
        let schemas = path.searched(&self.then, self.role, written)?;
        let mut names = schemas.into_iter().map(|schema| RelationName::new(schema, &written.name));
        if let Some(name) = names.find(|it| self.then.table_named(it).is_some() || self.now.view_named(it).is_some()) {
            return Ok(Some(name));
        }
        let today = path.find(&self.now, self.role, written)?;
        Ok(today.and_then(|name| self.table_named(&name)).map(|table| table.name.clone()))
    }

    /// The table that a full name means.
    pub fn table_named(&self, name: &RelationName) -> Option<&Arc<Table>> {
        self.then.table_named(name).or_else(|| self.earlier(self.now.table_named(name)?))
    }

    /// A table of today as it was then, whatever it was called.
    pub fn earlier(&self, table: &Table) -> Option<&Arc<Table>> {
        self.tables_then.get(&table.identity())
    }

    /// A table of then as it is today, whatever it is called.
    pub fn later(&self, table: &Table) -> Option<&Arc<Table>> {
        self.tables_now.get(&table.identity())
    }

    /// A view of today, bound to what its tables' names mean in the past.
    pub fn bound(&self, view: &View) -> View {
        let meant = |used: &RelationName| Some((used.clone(), self.table_named(used)?.name.clone()));
        view.following(&view.depends_on.iter().filter_map(meant).collect())
    }

    /// The name and the definition that a view of today had then.
    pub fn earlier_view<'a>(&'a self, name: &'a RelationName) -> Option<(&'a RelationName, &'a View)> {
        let id = self.now.view_named(name)?.id;
        let name = id.map_or(Some(name), |id| self.views_then.get(&id))?;
        self.then.view_named(name).filter(|view| view.id == id).map(|view| (name, &**view))
    }
}
