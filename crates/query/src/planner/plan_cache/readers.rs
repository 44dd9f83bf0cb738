//! Sorts roles into classes that have the same policies, so that those of different classes do not replace each other's plans.
//!
//! No answer depends on it. A plan is checked against its reader's policies each time that it is used.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use parking_lot::RwLock;
use silt_core::access::RoleId;
use silt_core::catalog::Catalog;

use super::kept_plans::FixedHasher;

/// The default is that of a role which no policy binds.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct ReaderClass(u64);

/// The roles that a policy names or that own its table, and the catalog in which they were found.
#[derive(Default)]
pub(crate) struct ReaderClasses(RwLock<Option<(Arc<Catalog>, BTreeSet<RoleId>)>>);

impl ReaderClasses {
    pub fn of(&self, role: RoleId, catalog: &Arc<Catalog>) -> ReaderClass {
        if catalog.access.bypasses_policies(role) {
            return ReaderClass::default();
        }
        if let Some((seen, telling)) = &*self.0.read()
            && seen.tables.ptr_eq(&catalog.tables)
            && Arc::ptr_eq(&seen.access, &catalog.access)
        {
            return class_of(role, catalog, telling);
        }
        let mut telling = BTreeSet::new();
        for table in catalog.tables.values().filter(|table| table.row_security.is_enabled) {
            telling.insert(catalog.access.relation(&table.name).owner);
            telling.extend(table.row_security.policies.values().flat_map(|policy| &policy.roles));
        }
        let class = class_of(role, catalog, &telling);
        *self.0.write() = Some((Arc::clone(catalog), telling));
        class
    }
}

fn class_of(role: RoleId, catalog: &Catalog, telling: &BTreeSet<RoleId>) -> ReaderClass {
    if telling.is_empty() {
        return ReaderClass::default();
    }
    let held = catalog.access.held_roles(role).into_iter().filter(|held| telling.contains(held));
    ReaderClass(FixedHasher::new().hash_one(BTreeSet::from_iter(held)))
}
