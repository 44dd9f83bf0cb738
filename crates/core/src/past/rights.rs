//! The past must not be a way round what has been done since to hide something. So each read needs its right both then and today.
//!
//! | what is read | its right today is that of |
//! |---|---|
//! | A table that still exists, under any name or id | That table. Only its owner sees the columns that it has lost. |
//! | A dropped table | Its last owner, who must still be able to use the schema. |
//! | A dropped table whose owner has made another of its name | That one too, until any privilege is revoked. |
//!
//! A view has today's definition, since the old one may have shown more. Today's owner answers for that definition, and so needs both
//! rights to what it reads. The owner of then lends its rights only to the very definition that it had.

use std::sync::Arc;

use super::Past;
use crate::access::{Access, Acl, Privileges, RoleId, SqlRole, denied};
use crate::catalog::{Catalog, Departure, Table};
use crate::{RelationName, Result};

/// A role that must have a right.
#[derive(Clone, Copy)]
struct Reader {
    role: RoleId,
    /// A view is bound to its tables, and so goes on reading them without `USAGE` on their schemas.
    needs_usage: bool,
}

impl Reader {
    fn naming(role: RoleId) -> Self {
        Self { role, needs_usage: true }
    }

    fn check(self, access: &Access, name: &RelationName) -> Result<()> {
        self.check_usage(access, name)?;
        access.check_relation(self.role, name, Privileges::SELECT)
    }

    fn check_usage(self, access: &Access, name: &RelationName) -> Result<()> {
        if self.needs_usage { access.check_schema(self.role, name.schema(), Privileges::USAGE) } else { Ok(()) }
    }
}

/// The rights of then, in which a later role has what `PUBLIC` had, and whoever is a superuser now is one.
pub(super) fn access_then(role: RoleId, then: &Catalog, now: &Catalog) -> Arc<Access> {
    let mut access = then.access.clone();
    if let Some(present) = now.access.roles.get(&role).filter(|it| it.is_superuser || !access.roles.contains_key(&role))
    {
        let member_of = access.roles.get(&role).map(|old| old.member_of.clone()).unwrap_or_default();
        let added = SqlRole { member_of, ..SqlRole::clone(present) };
        Arc::make_mut(&mut access).roles.insert(role, Arc::new(added));
    }
    access
}

impl Past {
    /// Checks a read of what [`Self::find`] gave, or of what the view `through` is [bound](Self::bound) to.
    pub fn check_read(&self, name: &RelationName, through: Option<&RelationName>) -> Result<()> {
        match through {
            Some(view) => self.check_through(name, view)?,
            None => self.check_both(name, Reader::naming(self.role), Reader::naming(self.role))?,
        }
        self.refusals.get(name).map_or(Ok(()), |refusal| Err(refusal.clone()))
    }

    fn check_through(&self, name: &RelationName, view: &RelationName) -> Result<()> {
        let owner = Reader { role: self.now.access.relation(view).owner, needs_usage: false };
        let lender = self.owner_of_same_definition(view).map(|role| Reader { role, needs_usage: false });
        self.check_both(name, lender.unwrap_or(Reader::naming(owner.role)), owner)?;
        let Some((table, namesake)) = self.then.table_named(name).zip(self.now.table_named(name)) else {
            return Ok(());
        };
        let reads_namesake = self.now.view_named(view).is_some_and(|view| view.depends_on.contains(name));
        if reads_namesake && table.identity() != namesake.identity() {
            owner.check(&self.now.access, name)?;
            // Nobody has chosen to show this table through a definition that was written for another.
            if lender.is_none() {
                self.check_read(name, None)?;
            }
        }
        Ok(())
    }

    /// Who owned a view then, if it had the same text and read the same relations.
    pub(super) fn owner_of_same_definition(&self, name: &RelationName) -> Option<RoleId> {
        let (earlier_name, earlier) = self.earlier_view(name)?;
        let view = self.now.view_named(name)?;
        let meant = |used: &RelationName| match self.table_named(used) {
            Some(table) => Some(table.name.clone()),
            None => self.earlier_view(used).map(|(name, _)| name.clone()),
        };
        let bindings = earlier.bindings();
        let is_bound_alike =
            || view.bindings().iter().all(|(written, used)| bindings.get(written) == meant(used).as_ref());
        (view.query == earlier.query && is_bound_alike()).then(|| self.then.access.relation(earlier_name).owner)
    }

    fn check_both(&self, name: &RelationName, then: Reader, now: Reader) -> Result<()> {
        let access = access_then(then.role, &self.then, &self.now);
        if let Some(table) = self.then.table_named(name) {
            then.check(&access, name)?;
            return match self.later(table) {
                Some(later) => now.check(&self.now.access, &later.name),
                None => self.check_dropped(table, now),
            };
        }
        now.check(&self.now.access, name)?;
        // A new definition lends only its owner's rights, so whoever had those gains nothing by it.
        let ungranted = Acl::owned_by(self.now.access.relation(name).owner);
        if access.has(then.role, &ungranted, Privileges::SELECT) && self.owner_of_same_definition(name).is_none() {
            return Ok(());
        }
        let later = || denied(format!("permission denied for relation {name}: it was created after the snapshot"));
        then.check(&access, self.earlier_view(name).ok_or_else(later)?.0)
    }

    fn check_dropped(&self, table: &Table, reader: Reader) -> Result<()> {
        let (name, access) = (&table.name, &self.now.access);
        if access.is_superuser(reader.role) {
            return Ok(());
        }
        if let Some((last_name, _)) = self.last_holder(table).filter(|&(_, it)| access.has_rights_of(reader.role, it)) {
            return if self.has_revocations() { reader.check_usage(access, last_name) } else { Ok(()) };
        }
        // Many tools replace a table by dropping it and making another. That one then speaks for it, unless a stranger made it.
        let is_rightful = access.has_rights_of(access.relation(name).owner, self.then.access.relation(name).owner);
        if self.now.table_named(name).is_some() && is_rightful && !self.has_revocations() {
            return reader.check(access, name);
        }
        Err(denied(format!(
            "permission denied for relation {name}: it has been dropped, and only its owner may read it"
        )))
    }

    fn has_revocations(&self) -> bool {
        self.now.access.last_revocation != self.then.access.last_revocation
    }

    /// The name and the owner that a table of then has today, or had last, if those are known.
    fn last_holder<'a>(&'a self, table: &'a Table) -> Option<(&'a RelationName, RoleId)> {
        if let Some(later) = self.later(table) {
            return Some((&later.name, self.now.access.relation(&later.name).owner));
        }
        if !self.has_revocations() {
            return Some((&table.name, self.then.access.relation(&table.name).owner));
        }
        let (name, owner) = self.now.history.departed.iter().find_map(|(departure, it)| match departure {
            Departure::Dropped(name) if it.identity() == table.identity() && !it.is_undropped => Some((name, it.owner)),
            _ => None,
        })?;
        (!self.now.may_be_anothers_now(table, self.data_version, owner)).then_some((name, owner))
    }

    /// Whether the role owns a table of then today, or owned it last.
    pub fn owns(&self, table: &Table) -> bool {
        let access = &self.now.access;
        access.is_superuser(self.role)
            || self.last_holder(table).is_some_and(|(_, owner)| access.has_rights_of(self.role, owner))
    }

    /// A table of then, with only the columns that the role may see if it may read it at all.
    pub fn visible_part(&self, table: &Arc<Table>) -> Result<Arc<Table>> {
        let heir = self.later(table).or(self.now.table_named(&table.name));
        let is_unaltered = |heir: &Table| heir.id == table.id && heir.schema.version == table.schema.version;
        let Some(heir) = heir.filter(|heir| !is_unaltered(heir) && !self.owns(table)) else { return Ok(table.clone()) };
        let mut part = table.clone();
        let dropped = table.columns_in(heir).into_iter().filter(|(_, later)| later.is_none()).map(|(it, _)| it);
        for column in dropped.chain(table.schema.unshown_columns()) {
            if !Arc::make_mut(&mut Arc::make_mut(&mut part).schema).remove_column(column.id) {
                let name = &table.name;
                return Err(denied(format!(
                    "permission denied for relation {name}: a column of its key has been dropped since"
                )));
            }
        }
        Ok(part)
    }
}
