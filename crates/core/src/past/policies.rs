//! In the past, a row must pass the policies of both then and today.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::Past;
use super::rights::access_then;
use crate::access::{RoleId, denied};
use crate::catalog::{RolePolicies, Table};
use crate::{RelationName, Result};

/// The policies by which a role reads a table of the past. All have the names of columns that it had then.
pub struct PastPolicies {
    pub then: Option<RolePolicies>,
    /// Those of each table of today that speaks for it, and binds the role.
    pub today: Vec<RolePolicies>,
}

impl PastPolicies {
    pub fn binds(&self) -> bool {
        self.then.is_some() || !self.today.is_empty()
    }
}

impl Past {
    /// Views are today's, and a table lacks the columns that have been dropped. So these policies of then hide what they did only if
    /// each relation under them is as it was.
    pub fn check_relations_under(&self, policies: &RolePolicies, table: &RelationName) -> Result<()> {
        let mut pending = Vec::from_iter(policies.iter().flat_map(|policy| policy.depends_on()));
        let mut seen = BTreeSet::new();
        while let Some(name) = pending.pop() {
            if let Some(used) = self.then.table_named(name)
                && self.visible_part(used)?.schema.visible_columns().len() < used.schema.visible_columns().len()
            {
                return Err(denied(format!(
                    "permission denied for relation {table}: its policy read {name}, which has lost a column since"
                )));
            }
            let Some(then) = self.then.view_named(name).filter(|_| seen.insert(name)) else { continue };
            let is_unchanged =
                self.now.view_named(name).is_some_and(|now| (now.id, now.is_invoker) == (then.id, then.is_invoker))
                    && self.owner_of_same_definition(name) == Some(self.now.access.relation(name).owner);
            if !is_unchanged {
                return Err(denied(format!(
                    "permission denied for relation {table}: its policy read the view {name}, which has changed since"
                )));
            }
            pending.extend(&then.depends_on);
        }
        Ok(())
    }

    /// A view of today was written for the table that has the name today, so under one, that table's policies count too.
    pub fn policies_for(&self, reader: RoleId, table: &Table, is_under_view: bool) -> PastPolicies {
        let access = access_then(reader, &self.then, &self.now);
        let then = table.row_security.policies_for(&access, reader, access.relation(&table.name).owner);
        let later = self.later(table);
        let namesake = self.now.table_named(&table.name).filter(|namesake| match later {
            Some(later) => is_under_view && later.id != namesake.id,
            None => is_under_view || !self.owns(table),
        });
        let of_today = |today: &Arc<Table>| {
            let policies = self.now.policies_for(reader, today)?;
            Some(policies.iter().map(|policy| Arc::new(policy.moved(today, table))).collect())
        };
        PastPolicies { then, today: later.into_iter().chain(namesake).filter_map(of_today).collect() }
    }
}
