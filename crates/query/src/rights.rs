//! The check that a role may read what its query reads. Every query passes it, whichever protocol or write it came from,
//! and whether or not its plan was cached.

use std::collections::BTreeSet;
use std::sync::Arc;

use silt_core::access::{Access, Privileges, RoleId};
use silt_core::catalog::Catalog;
use silt_core::{RelationName, Result};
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
    /// The privileges as they are now, if the query reads an older snapshot. A `REVOKE` must take effect at once even then.
    /// Those of the old snapshot are checked too, because a name may have meant another table in it.
    present: Option<Arc<Access>>,
    unchecked_read: Option<RelationName>,
}

impl Rights {
    /// Checks the login of a query that has a scope. That of any other is checked when it takes its snapshot.
    pub async fn of(query: &Query, log: &LogClient) -> Result<Self> {
        let role = query.settings.role;
        let is_irrevocable = role == RoleId::ADMIN && query.settings.login.is_none_or(|login| login.is_simply(role));
        let may_be_outdated = !is_irrevocable && query.scope.as_ref().is_some_and(|scope| !scope.is_fresh);
        let present = if may_be_outdated { Some(log.snapshot().await?.catalog.access.clone()) } else { None };
        if let Some(scope) = &query.scope {
            query.settings.check_login(present.as_ref().unwrap_or(&scope.snapshot.catalog().access))?;
        }
        let unchecked_read = query.scope.as_ref().and_then(|scope| scope.unchecked_read.clone());
        Ok(Self { role, present, unchecked_read })
    }

    /// `catalog` is the one in which the plan's names were resolved.
    pub fn check(&self, reads: &BTreeSet<RelationRead>, catalog: &Catalog) -> Result<()> {
        for access in self.present.iter().chain([&catalog.access]) {
            for RelationRead { name, through } in reads {
                match through {
                    None if self.unchecked_read.as_ref() == Some(name) => {}
                    None => access.check_named(self.role, name, Privileges::SELECT)?,
                    Some(view) => access.check_relation(access.relation(view).owner, name, Privileges::SELECT)?,
                }
            }
        }
        Ok(())
    }
}
