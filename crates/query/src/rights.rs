//! The check that a role may read what its query reads. Every query passes it, whichever protocol or write it came from,
//! and whether or not its plan was cached.

use std::collections::BTreeSet;
use std::sync::Arc;

use silt_core::access::{Acl, Privileges, RoleId, denied};
use silt_core::catalog::{Catalog, Relation};
use silt_core::past::Past;
use silt_core::{Error, RelationName, Result};
use silt_log::LogClient;

use crate::request::Query;

/// A table or view that a plan reads.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RelationRead {
    pub name: RelationName,
    /// The view whose text names it, and whose owner must therefore have the right. `None` if the query itself does.
    pub through: Option<RelationName>,
}

/// The rights that one query runs with.
pub(crate) struct Rights {
    role: RoleId,
    /// The catalog as it is now, if the query reads an older snapshot. A `REVOKE` must take effect at once even then.
    present: Option<Arc<Catalog>>,
    unchecked_read: Option<RelationName>,
    /// The catalog of the snapshot whose rows a transaction's query reads.
    stored: Option<Arc<Catalog>>,
    past: Option<Arc<Past>>,
}

impl Rights {
    /// Checks the login of a query that has a scope. That of any other is checked when it takes its snapshot.
    pub async fn of(query: &mut Query, log: &LogClient) -> Result<Self> {
        let role = query.settings.role;
        let is_irrevocable = role == RoleId::ADMIN && query.settings.login.is_none_or(|login| login.is_simply(role));
        let may_be_outdated = !is_irrevocable && query.scope.as_ref().is_some_and(|scope| !scope.is_fresh);
        let present = if may_be_outdated { Some(log.snapshot().await?.catalog) } else { None };
        if let Some(scope) = &mut query.scope {
            scope.present.clone_from(&present);
            query.settings.check_login(&present.as_deref().unwrap_or(scope.snapshot.catalog()).access)?;
        }
        let unchecked_read = query.scope.as_ref().and_then(|scope| scope.unchecked_read.clone());
        let stored = query.scope.as_ref().map(|scope| scope.snapshot.catalog().clone());
        let past = query.scope.as_ref().and_then(|scope| scope.past.clone());
        Ok(Self { role, present, unchecked_read, stored, past })
    }

    /// Whether the role could itself read whatever its query reads through views. If not, `EXPLAIN` must show no values.
    pub fn sees_through_views(&self, reads: &BTreeSet<RelationRead>, catalog: &Catalog) -> bool {
        let directly = |read: &RelationRead| RelationRead { through: None, ..read.clone() };
        self.check(&reads.iter().map(directly).collect(), catalog).is_ok()
    }

    /// `catalog` is the one in which the plan's names were resolved.
    pub fn check(&self, reads: &BTreeSet<RelationRead>, catalog: &Catalog) -> Result<()> {
        self.check_privileges(reads, catalog)?;
        for table in reads.iter().filter_map(|read| catalog.table_named(&read.name)) {
            catalog.check_copied(table.id)?;
            self.stored.iter().try_for_each(|stored| stored.check_copied(table.id))?;
        }
        Ok(())
    }

    /// The same for a query that is not to run yet, so that a source's table need not have its rows.
    pub fn check_privileges(&self, reads: &BTreeSet<RelationRead>, catalog: &Catalog) -> Result<()> {
        if let Some(past) = &self.past {
            return reads.iter().try_for_each(|read| past.check_read(&read.name, read.through.as_ref()));
        }
        for read in reads {
            self.check_read(read, catalog)?;
            if let Some(present) = self.present.as_ref().filter(|present| !present.access.is_superuser(self.role)) {
                self.check_still_allowed(read, catalog, present)?;
            }
        }
        Ok(())
    }

    fn check_still_allowed(&self, read: &RelationRead, older: &Catalog, present: &Catalog) -> Result<()> {
        let follow = |name| present_name(name, older, present).ok_or(name);
        let followed = read.through.as_ref().map(follow).transpose();
        match followed.and_then(|through| Ok(RelationRead { name: follow(&read.name)?, through })) {
            Ok(read) => self.check_read(&read, present),
            Err(_) if present.access.last_revocation == older.access.last_revocation => Ok(()),
            Err(_) if present.access.has_rights_of(self.role, RoleId::READ_ALL_DATA) => Ok(()),
            Err(_) => self.check_dropped(read, older, present),
        }
    }

    /// Checks a read of a relation that has been dropped, or through a view that has.
    fn check_dropped(&self, read: &RelationRead, older: &Catalog, present: &Catalog) -> Result<()> {
        let (name, access) = (&read.name, &present.access);
        let privileges = |name| last_privileges(name, older, present);
        let (relation, schema) = privileges(name)?;
        let (reader, may_name) = match &read.through {
            Some(view) => (privileges(view)?.0.owner, true),
            None => (self.role, access.has(self.role, schema, Privileges::USAGE)),
        };
        if !may_name || !access.has(reader, relation, Privileges::SELECT) {
            return Err(denied(format!("permission denied for relation {name}: its privileges have been revoked")));
        }
        // No `REVOKE` can name a table that is gone. One that names its replacement is meant for it too.
        if read.through.is_none() && present.names.contains_key(name) { self.check_read(read, present) } else { Ok(()) }
    }

    fn check_read(&self, RelationRead { name, through }: &RelationRead, catalog: &Catalog) -> Result<()> {
        let access = &catalog.access;
        match through {
            None if self.unchecked_read.as_ref() == Some(name) => Ok(()),
            None => access.check_named(self.role, name, Privileges::SELECT),
            Some(view) => access.check_relation(access.relation(view).owner, name, Privileges::SELECT),
        }
    }
}

/// What a table or view of an older catalog is called now, if it still exists. Privileges are kept by name, and those of a namesake say nothing
/// about it.
fn present_name(name: &RelationName, older: &Catalog, present: &Catalog) -> Option<RelationName> {
    let found = match older.names.get(name) {
        Some(Relation::Table(id)) => present.successor_of(&older.tables[id]).map(|table| &table.name),
        Some(Relation::View(old)) if present.view_named(name).is_some_and(|view| view.id == old.id) => Some(name),
        Some(Relation::View(old)) => {
            present.views().find(|(_, view)| view.id.is_some() && view.id == old.id).map(|(name, _)| name)
        }
        None => Some(name),
    };
    found.cloned()
}

/// The present privileges on a relation of an older catalog and on its schema, or the last that they had.
fn last_privileges<'a>(name: &RelationName, older: &Catalog, present: &'a Catalog) -> Result<(&'a Acl, &'a Acl)> {
    let found = match present_name(name, older, present) {
        Some(name) => Some((present.access.relation(&name), present.access.schema(name.schema()))),
        None => present.last_privileges(name, older),
    };
    found
        .ok_or_else(|| Error::retry(format!("{name} has been dropped since the snapshot, and its privileges are lost")))
}
