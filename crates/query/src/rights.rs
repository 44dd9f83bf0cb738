//! The check that a role may read what its query reads. Every query passes it, whichever protocol or write it came from,
//! and whether or not its plan was cached.

use std::collections::BTreeSet;
use std::sync::Arc;

use silt_core::access::{Acl, Privileges, RoleId, denied};
use silt_core::catalog::{Catalog, Relation, Table};
use silt_core::past::Past;
use silt_core::{Error, RelationName, Result};
use silt_exec::settings::QuerySettings;
use silt_log::LogClient;

use crate::request::Query;
use crate::source_lag::LagCheck;

/// A table or view that a plan reads.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RelationRead {
    pub name: RelationName,
    /// The view whose owner must have the right, and whose owner's policies apply. `None` if that is the query's role.
    pub through: Option<RelationName>,
    /// Whether the query's own text names it, which takes the use of its schema. A view or a policy is bound to it.
    pub is_named: bool,
}

impl RelationRead {
    /// The role that reads it, when `role` runs the query.
    pub fn reader(&self, role: RoleId, catalog: &Catalog) -> RoleId {
        let lender = self.through.as_ref().filter(|name| !catalog.view_named(name).is_some_and(|view| view.is_invoker));
        lender.map_or(role, |view| catalog.access.relation(view).owner)
    }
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
    /// The setting `row_security = off`, by which a dump makes sure that it has every row.
    wants_every_row: bool,
    lag: LagCheck,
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
        Ok(Self { present, unchecked_read, stored, past, ..Self::today(&query.settings) })
    }

    /// Those for a catalog that is fresh.
    pub fn today(settings: &QuerySettings) -> Self {
        let wants_every_row = settings.variable("row_security") == Some("off");
        Self {
            role: settings.role,
            present: None,
            unchecked_read: None,
            stored: None,
            past: None,
            wants_every_row,
            lag: LagCheck::default(),
        }
    }

    pub fn with_lag_check(self, lag: LagCheck) -> Self {
        Self { lag, ..self }
    }

    /// Whether the role could itself read every row that its query reads through views. If not, `EXPLAIN` must show no values.
    pub fn sees_through_views(&self, reads: &BTreeSet<RelationRead>, catalog: &Catalog) -> bool {
        let directly = |read: &RelationRead| RelationRead { through: None, is_named: true, ..read.clone() };
        self.check(&reads.iter().map(directly).collect(), catalog).is_ok() && !self.is_lent_hidden_rows(reads, catalog)
    }

    /// Whether a view reads, by another role's rights, a table whose policies bind this one.
    pub fn is_lent_hidden_rows(&self, reads: &BTreeSet<RelationRead>, catalog: &Catalog) -> bool {
        let sees_less = |read: &RelationRead| {
            let is_lent = read.reader(self.role, self.past.as_ref().map_or(catalog, |past| &past.now)) != self.role;
            let present = self.present.as_deref().filter(|_| self.past.is_none());
            let is_bound = |table: &Arc<Table>| {
                self.is_bound(&RelationRead { through: None, ..read.clone() }, table, catalog)
                    || present.is_some_and(|now| now.successor_of(table).is_some_and(|it| now.is_bound(self.role, it)))
            };
            is_lent && catalog.table_named(&read.name).is_some_and(is_bound)
        };
        reads.iter().any(sees_less)
    }

    fn is_bound(&self, read: &RelationRead, table: &Table, catalog: &Catalog) -> bool {
        match &self.past {
            Some(past) => past.policies_for(read.reader(self.role, &past.now), table, read.through.is_some()).binds(),
            None => catalog.is_bound(read.reader(self.role, catalog), table),
        }
    }

    /// `catalog` is the one in which the plan's names were resolved.
    pub fn check(&self, reads: &BTreeSet<RelationRead>, catalog: &Catalog) -> Result<()> {
        self.check_privileges(reads, catalog)?;
        for (read, table) in reads.iter().filter_map(|read| Some((read, catalog.table_named(&read.name)?))) {
            self.check_policies(read, table, catalog)?;
            catalog.check_copied(table.id)?;
            if self.past.is_none() {
                self.lag.check(table, self.present.as_deref().unwrap_or(catalog))?;
            }
            self.stored.iter().try_for_each(|stored| stored.check_copied(table.id))?;
        }
        Ok(())
    }

    /// The planner has applied the policies of `catalog`. This refuses a read for which that is not enough.
    fn check_policies(&self, read: &RelationRead, table: &Table, catalog: &Catalog) -> Result<()> {
        let name = &table.name;
        if self.wants_every_row && self.is_bound(read, table, catalog) {
            return Err(denied(format!("query would be affected by row-level security policy for table \"{name}\"")));
        }
        let Some(present) = self.present.as_ref().filter(|_| self.past.is_none()) else { return Ok(()) };
        let changed = || Error::retry(format!("the policies of {name} have changed since the transaction's snapshot"));
        let reader = match read.through.as_ref().map(|view| present_name(view, catalog, present)) {
            Some(None) => read.reader(self.role, catalog),
            through => RelationRead { through: through.flatten(), ..read.clone() }.reader(self.role, present),
        };
        let Some(later) = present.successor_of(table) else {
            // Nothing says what policies a dropped table had at the end, but each that hid more was a revocation.
            let has_revocations = present.access.last_revocation != catalog.access.last_revocation;
            let is_in_doubt =
                table.row_security.is_enabled && has_revocations && !present.access.bypasses_policies(reader);
            let is_replaced = present.table_named(name).is_some_and(|heir| present.is_bound(reader, heir));
            return if is_in_doubt || is_replaced { Err(changed()) } else { Ok(()) };
        };
        match present.policies_for(reader, later) {
            Some(now) if catalog.policies_for(read.reader(self.role, catalog), table).as_ref() != Some(&now) => {
                Err(changed())
            }
            _ => Ok(()),
        }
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
        match followed.and_then(|through| Ok(RelationRead { name: follow(&read.name)?, through, ..*read })) {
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
            None => (self.role, !read.is_named || access.has(self.role, schema, Privileges::USAGE)),
        };
        if !may_name || !access.has(reader, relation, Privileges::SELECT) {
            return Err(denied(format!("permission denied for relation {name}: its privileges have been revoked")));
        }
        // No `REVOKE` can name a table that is gone. One that names its replacement is meant for it too.
        if read.through.is_none() && present.names.contains_key(name) { self.check_read(read, present) } else { Ok(()) }
    }

    fn check_read(&self, read: &RelationRead, catalog: &Catalog) -> Result<()> {
        let (name, access) = (&read.name, &catalog.access);
        match read.is_named {
            true if self.unchecked_read.as_ref() == Some(name) => Ok(()),
            true => access.check_named(self.role, name, Privileges::SELECT),
            false => access.check_relation(read.reader(self.role, catalog), name, Privileges::SELECT),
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
