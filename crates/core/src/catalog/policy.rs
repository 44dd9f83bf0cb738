//! Row-level security: which rows of a table a role may read. The rules are PostgreSQL's.
//!
//! - A table's policies *bind* every role but a superuser, one with `BYPASSRLS`, and its owner. `FORCE` binds the owner too.
//! - A bound role sees the rows that pass any of its permissive policies, and all of its restrictive ones. With no permissive policy,
//!   it sees none.
//! - A bound role can only read the table.
//!
//! A condition is kept as the text of a query, so that the tables of its subqueries are bound and followed as a view's are. The columns
//! of its own table are numbered in that text, and named beside it:
//!
//! ```text
//! USING (team IN (SELECT team FROM members))
//!
//! query     SELECT true WHERE "policy row 0" IN (SELECT team FROM members)
//! columns   [team]
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Catalog, Relation, Table, TableLineage, View};
use crate::access::{Access, RoleId, denied};
use crate::names::WrittenName;
use crate::{RelationName, Result, Schema, TableId};

/// What a condition calls the row that it judges. With a number after it, it is one of that row's columns.
pub const POLICY_ROW: &str = "policy row";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowSecurity {
    pub is_enabled: bool,
    pub is_forced: bool,
    /// By name.
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub policies: OrdMap<String, Arc<Policy>>,
    /// What its subqueries read when its table departed, or was copied. From then on DDL no longer keeps their texts in step.
    pub written_for: BTreeMap<RelationName, RelationShape>,
}

/// As much of a relation as decides what the names in a subquery mean.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RelationShape {
    Table(TableId, Arc<Schema>, Arc<TableLineage>),
    /// The text of its query.
    View(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    pub is_restrictive: bool,
    /// It is for whoever has the rights of one of these. It is never empty.
    pub roles: BTreeSet<RoleId>,
    /// Without one, the policy has no effect.
    pub condition: Option<PolicyCondition>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PolicyCondition {
    pub query: View,
    /// The present names of the table's own columns, by their numbers in the text. If one is lost, no bound role can read the table.
    pub columns: Vec<Option<String>>,
    /// What the names in the text meant. A copy of a dropped table finds its relations again by these. The log fills it in.
    pub meant: BTreeMap<WrittenName, RelationIdentity>,
}

/// What a table or view is known by, whatever it is called.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RelationIdentity {
    Table(TableId),
    /// A view from before data version 11 has no id.
    View(Option<u64>),
}

/// The policies by which one bound role reads one table.
pub type RolePolicies = Vec<Arc<Policy>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PolicyEdit {
    Switch { is_enabled: bool, is_forced: bool },
    Put(String, Arc<Policy>),
    Drop(String),
}

impl PolicyCondition {
    /// What stands for one that can no longer mean what it did. To leave a restrictive policy out would show more.
    #[expect(clippy::disallowed_methods, reason = "the text is a constant")]
    pub fn passing_no_row() -> Self {
        Self {
            query: View::new("SELECT true WHERE false".into(), BTreeMap::new()),
            columns: Vec::new(),
            meant: BTreeMap::new(),
        }
    }
}

impl Policy {
    /// The tables and views that its subqueries read.
    pub fn depends_on(&self) -> &[RelationName] {
        self.condition.as_ref().map_or(&[], |condition| &condition.query.depends_on)
    }

    pub fn uses_column(&self, name: &str) -> bool {
        self.condition.iter().flat_map(|condition| condition.columns.iter().flatten()).any(|used| used == name)
    }

    /// The same policy for a table in which each column has the name that `rename` gives, if any.
    pub fn with_columns(&self, rename: impl Fn(&str) -> Option<String>) -> Self {
        let mut renamed = self.clone();
        for column in renamed.condition.iter_mut().flat_map(|condition| &mut condition.columns) {
            *column = column.as_deref().and_then(&rename);
        }
        renamed
    }

    /// The same policy of `from`, for another table or for the same at another time.
    pub fn moved(&self, from: &Table, to: &Table) -> Self {
        let pairs = from.columns_in(to);
        self.with_columns(|name| Some(pairs.iter().find(|(own, _)| own.name == name)?.1?.name.clone()))
    }
}

impl RowSecurity {
    pub fn binds(&self, access: &Access, role: RoleId, owner: RoleId) -> bool {
        self.is_enabled && !access.bypasses_policies(role) && (self.is_forced || !access.has_rights_of(role, owner))
    }

    /// `None` if the role is not bound, and so sees every row.
    pub fn policies_for(&self, access: &Access, role: RoleId, owner: RoleId) -> Option<RolePolicies> {
        self.binds(access, role, owner).then(|| {
            let held = access.held_roles(role);
            let is_for = |policy: &&Arc<Policy>| {
                policy.condition.is_some() && held.iter().chain([&RoleId::PUBLIC]).any(|it| policy.roles.contains(it))
            };
            self.policies.values().filter(is_for).cloned().collect()
        })
    }

    pub fn with_each(&self, change: impl Fn(&Policy) -> Policy) -> Self {
        let policies = self.policies.iter().map(|(name, policy)| (name.clone(), Arc::new(change(policy)))).collect();
        Self { policies, written_for: self.written_for.clone(), ..*self }
    }

    /// Follows an `ALTER TABLE`.
    pub(super) fn follow_columns(self: &mut Arc<Self>, old: &Schema, new: &Schema) {
        let present_name = |name: &str| Some(new.column(old.column_named(name)?.id)?.name.clone());
        if !self.policies.is_empty() {
            *self = Arc::new(self.with_each(|policy| policy.with_columns(present_name)));
        }
    }
}

impl Catalog {
    pub fn is_bound(&self, role: RoleId, table: &Table) -> bool {
        let security = &table.row_security;
        security.is_enabled && security.binds(&self.access, role, self.access.relation(&table.name).owner)
    }

    /// `None` if the role sees every row.
    pub fn policies_for(&self, role: RoleId, table: &Table) -> Option<RolePolicies> {
        let security = Some(&table.row_security).filter(|security| security.is_enabled)?;
        security.policies_for(&self.access, role, self.access.relation(&table.name).owner)
    }

    /// Refuses a bound role whatever writes or copies the table, or has to see all of it.
    pub fn check_unbound(&self, role: RoleId, table: &Table) -> Result<()> {
        if self.is_bound(role, table) { Err(only_readable(&table.name)) } else { Ok(()) }
    }

    /// Every policy, with its table and its name.
    pub fn policies(&self) -> impl Iterator<Item = (&Arc<Table>, &String, &Arc<Policy>)> {
        self.tables
            .values()
            .flat_map(|table| table.row_security.policies.iter().map(move |(name, it)| (table, name, it)))
    }

    pub fn identity_of(&self, name: &RelationName) -> Option<RelationIdentity> {
        Some(match self.names.get(name)? {
            Relation::Table(id) => RelationIdentity::Table(self.tables[id].identity()),
            Relation::View(view) => RelationIdentity::View(view.id),
        })
    }

    pub fn shape_of(&self, name: &RelationName) -> Option<RelationShape> {
        Some(match self.names.get(name)? {
            Relation::Table(id) => {
                let table = &self.tables[id];
                RelationShape::Table(*id, table.schema.clone(), table.lineage.clone())
            }
            Relation::View(view) => RelationShape::View(view.query.clone()),
        })
    }

    /// Policies of this catalog, for a table that is to leave it.
    pub fn detached(&self, security: &RowSecurity) -> RowSecurity {
        let used = security.policies.values().flat_map(|policy| policy.depends_on());
        let written_for = used.filter_map(|name| Some((name.clone(), self.shape_of(name)?))).collect();
        RowSecurity { written_for, ..security.clone() }
    }

    /// The condition with its names bound to what they meant, if all of that still exists.
    pub fn bound_again(&self, condition: &PolicyCondition) -> Option<PolicyCondition> {
        let present_name = |(written, last): (WrittenName, RelationName)| {
            let meant = condition.meant.get(&written).copied();
            let is_meant = |name: &&RelationName| self.identity_of(name) == meant;
            let others = self.names.keys().filter(|_| meant != Some(RelationIdentity::View(None)));
            Some((written.clone(), [&last].into_iter().chain(others).find(is_meant)?.clone()))
        };
        let bound_names = condition.query.bindings().into_iter().map(present_name).collect::<Option<_>>()?;
        Some(PolicyCondition { query: condition.query.with_bindings(bound_names), ..condition.clone() })
    }

    pub(super) fn edit_policy(&mut self, table: TableId, edit: &PolicyEdit) {
        let security = Arc::make_mut(&mut Arc::make_mut(&mut self.tables[&table]).row_security);
        match edit {
            &PolicyEdit::Switch { is_enabled, is_forced } => {
                security.is_enabled = is_enabled;
                security.is_forced = is_forced;
            }
            PolicyEdit::Put(name, policy) => drop(security.policies.insert(name.clone(), policy.clone())),
            PolicyEdit::Drop(name) => drop(security.policies.remove(name)),
        }
    }

    /// Makes the subqueries of policies follow relations that have been given new names.
    pub(super) fn rebind_policies(&mut self, renamed: &BTreeMap<RelationName, RelationName>) {
        let users = self.policies().filter(|(.., it)| it.depends_on().iter().any(|used| renamed.contains_key(used)));
        for (table, name, mut policy) in Vec::from_iter(users.map(|(of, name, it)| (of.id, name.clone(), it.clone()))) {
            if let Some(condition) = &mut Arc::make_mut(&mut policy).condition {
                condition.query = condition.query.following(renamed);
            }
            self.edit_policy(table, &PolicyEdit::Put(name, policy));
        }
    }
}

pub fn only_readable(table: &RelationName) -> crate::Error {
    denied(format!(
        "permission denied for relation {table}: a role that its row-level security binds can only query it"
    ))
    .with_hint("Use a role with BYPASSRLS, or the table's owner if the table has no FORCE ROW LEVEL SECURITY.")
}
