//! A kept checkpoint as one role may see it today.
//!
//! The past must not be a way round what has been done since to hide something. So a role needs its right both then and now, which
//! the engine checks as it does for any old snapshot. This module adds what only a long past needs:
//!
//! - A column that has been dropped is seen only by the table's owner.
//! - A table that has been dropped has no privileges left to check.
//! - A view has today's definition, since the old one may have shown more.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use silt_core::access::{Acl, Privileges, RoleId, SqlRole, denied};
use silt_core::catalog::{Catalog, Checkpoint, Relation, Table, View};
use silt_core::error::SqlState;
use silt_core::{Column, Error, ObjectName, RelationName, Result};
use silt_delta::checkpoint::Manifest;
use silt_host::Cores;
use silt_store::Store;

/// The catalogs that a node's sessions are reading, so that they share them.
#[derive(Default)]
pub struct PastCatalogs(Mutex<BTreeMap<ObjectName, Weak<Catalog>>>);

impl PastCatalogs {
    pub async fn read(&self, store: &Store, cores: &Cores, checkpoint: &Checkpoint) -> Result<Arc<Catalog>> {
        if let Some(catalog) = self.0.lock().get(&checkpoint.manifest).and_then(Weak::upgrade) {
            return Ok(catalog);
        }
        let catalog = Manifest::read_as_history(store, cores, checkpoint).await?.state.catalog;
        let mut catalogs = self.0.lock();
        catalogs.retain(|_, catalog| catalog.strong_count() > 0);
        let shared = catalogs.entry(checkpoint.manifest.clone()).or_insert_with(|| Arc::downgrade(&catalog));
        Ok(shared.upgrade().unwrap_or(catalog))
    }
}

pub struct PastView {
    pub catalog: Catalog,
    /// The tables and views that the role may not read, whatever their privileges were.
    pub refusals: BTreeMap<RelationName, Error>,
}

impl PastView {
    pub fn new(role: RoleId, then: &Catalog, now: &Catalog) -> Self {
        let Catalog { members, rosters, other_pools, history, .. } = now.clone();
        let mut view = Self {
            catalog: Catalog { members, rosters, other_pools, history, ..with_role(role, then, now) },
            refusals: BTreeMap::new(),
        };
        for table in then.tables.values() {
            match visible_part(role, then, table, now) {
                Ok(part) if Arc::ptr_eq(&part, table) => {}
                Ok(part) => drop(view.catalog.tables.insert(table.id, part)),
                Err(refusal) => drop(view.refusals.insert(table.name.clone(), refusal)),
            }
        }
        for (name, namespace) in &now.namespaces.by_name {
            view.catalog.namespaces.by_name.entry(name.clone()).or_insert_with(|| namespace.clone());
        }
        view.replace_views(then, now);
        view
    }

    fn replace_views(&mut self, then: &Catalog, now: &Catalog) {
        let acls_then =
            BTreeMap::from_iter(then.views().filter_map(|(name, it)| Some((it.id?, then.access.relation(name)))));
        for (name, _) in then.views() {
            self.catalog.names.remove(name);
        }
        for (name, view) in now.views().filter(|(name, _)| then.table_named(*name).is_none()) {
            let renamed = view.depends_on.iter().filter_map(|used| {
                let table = then.tables.get(&now.table_named(used)?.id)?;
                Some((used.clone(), table.name.clone()))
            });
            // A rollup has only the present.
            let bound = View { is_materialized: false, ..view.following(&renamed.collect()) };
            self.catalog.names.insert(name.clone(), Relation::View(Arc::new(bound)));
            let acl = match view.id {
                Some(id) => acls_then.get(&id).copied(),
                None => then.view_named(name).map(|_| then.access.relation(name)),
            };
            let acl = acl.cloned().unwrap_or_else(|| Acl::owned_by(now.access.relation(name).owner));
            Arc::make_mut(&mut self.catalog.access).relations.insert(name.clone(), Arc::new(acl));
            if let Some(used) = view.depends_on.iter().find(|used| !meant_the_same(used, then, now)) {
                let message =
                    format!("view \"{name}\" has today's definition, which does not fit \"{used}\" as it was then");
                self.refusals.insert(name.clone(), Error::invalid(SqlState::OUT_OF_SEQUENCE, message));
            }
        }
    }
}

/// Whether each name that a view of today can use for this relation and its columns meant the same then, or nothing.
fn meant_the_same(name: &RelationName, then: &Catalog, now: &Catalog) -> bool {
    let Some(table) = now.table_named(name) else { return then.table_named(name).is_none() };
    let Some(old) = then.tables.get(&table.id) else { return true };
    table.schema.columns.iter().all(|column| old.schema.column_named(&column.name).is_none_or(|it| it.id == column.id))
}

/// The catalog of then, in which a later role has what `PUBLIC` had, and whoever is a superuser now is one.
pub fn with_role(role: RoleId, then: &Catalog, now: &Catalog) -> Catalog {
    let mut catalog = then.clone();
    if let Some(present) =
        now.access.roles.get(&role).filter(|it| it.is_superuser || !then.access.roles.contains_key(&role))
    {
        let added = SqlRole { member_of: Default::default(), ..SqlRole::clone(present) };
        Arc::make_mut(&mut catalog.access).roles.insert(role, Arc::new(added));
    }
    catalog
}

/// A table of then, with only the columns that the role may see. The caller checks its privileges then, and now if it still exists.
pub fn visible_part(role: RoleId, then: &Catalog, table: &Arc<Table>, now: &Catalog) -> Result<Arc<Table>> {
    let name = &table.name;
    let present = now.tables.get(&table.id);
    let has_lost_nothing = now.access.last_revocation == then.access.last_revocation;
    let owner = match present {
        Some(present) if present.schema.version == table.schema.version => return Ok(table.clone()),
        _ if now.access.is_superuser(role) => return Ok(table.clone()),
        Some(present) => Some(now.access.relation(&present.name).owner),
        None if has_lost_nothing => Some(then.access.relation(name).owner),
        None => now.history.departed.values().find(|departed| departed.table == table.id).map(|it| it.owner),
    };
    if owner.is_some_and(|owner| now.access.has_rights_of(role, owner)) {
        return Ok(table.clone());
    }
    // Many tools replace a table by dropping it and making another. That one then speaks for it, unless a stranger made it.
    let successor_owner = now.access.relation(name).owner;
    let is_rightful = now.access.has_rights_of(successor_owner, then.access.relation(name).owner);
    let may_read_successor =
        is_rightful && has_lost_nothing && now.access.check_named(role, name, Privileges::SELECT).is_ok();
    let Some(heir) = present.or(now.table_named(name).filter(|_| may_read_successor)) else {
        return Err(denied(format!(
            "permission denied for relation {name}: it has been dropped, and only its owner may read it"
        )));
    };
    let is_gone = |column: &&Column| match present {
        Some(_) => heir.schema.column(column.id).is_none(),
        None => heir.schema.column_named(&column.name).is_none(),
    };
    let mut part = Table::clone(table);
    for column in table.schema.visible_columns().iter().filter(is_gone) {
        if !Arc::make_mut(&mut part.schema).remove_column(column.id) {
            return Err(denied(format!(
                "permission denied for relation {name}: a column of its key has been dropped since"
            )));
        }
    }
    Ok(Arc::new(part))
}
