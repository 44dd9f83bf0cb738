//! Statements that change a table's row-level security. Only its owner may make them.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::access::{AccessEdit, Object, RoleId};
use silt_core::catalog::{Catalog, Edit, Policy, PolicyCondition, PolicyEdit, RowSecurity, Table, View};
use silt_core::error::SqlState;
use silt_core::names::no_such_relation;
use silt_core::{Error, RelationName, Result};

use super::bad_definition;
use crate::access::grantee_named;

/// Each query of a bound role looks through all of its table's.
const MAX_POLICIES: usize = 10_000;
const MAX_NAME_BYTES: usize = 255;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PolicyDdl {
    pub table: RelationName,
    pub change: PolicyChange,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PolicyChange {
    Enable(bool),
    Force(bool),
    Create {
        name: String,
        is_restrictive: bool,
        roles: Vec<String>,
        condition: Option<PolicyCondition>,
    },
    /// What is not given stays as it is.
    Alter {
        name: String,
        roles: Option<Vec<String>>,
        condition: Option<PolicyCondition>,
    },
    Rename {
        name: String,
        to: String,
    },
    Drop {
        name: String,
        if_exists: bool,
    },
    /// Changes a condition's text to follow DDL of the same transaction on a relation that it reads. That must have been checked
    /// instead, since the policy may be another role's.
    Rewrite {
        name: String,
        query: View,
    },
    /// The same, for a policy that goes with a column which it uses.
    DropWithColumn {
        name: String,
    },
    /// Gives a new clone, or a table that is brought back, the policies of its original.
    Inherit(Arc<RowSecurity>),
}

impl PolicyDdl {
    pub(super) fn authorize(&self, catalog: &Catalog, role: RoleId) -> Result<()> {
        let is_absent = |name| catalog.table_named(&self.table).is_some_and(|it| policy_named(it, name).is_err());
        match &self.change {
            PolicyChange::Rewrite { .. } | PolicyChange::DropWithColumn { .. } => Ok(()),
            // As in PostgreSQL, that there is nothing to drop comes first.
            PolicyChange::Drop { name, .. } if is_absent(name) => Ok(()),
            _ => catalog.access.check_owner(role, &Object::Relation(self.table.clone())),
        }
    }

    pub(super) fn edits(&self, catalog: &Catalog) -> Result<Vec<Edit>> {
        let table = super::table(catalog, &self.table)?;
        let RowSecurity { is_enabled, is_forced, .. } = *table.row_security;
        let put = |name: &String, policy| PolicyEdit::Put(name.clone(), Arc::new(policy));
        let checked = |condition: &Option<_>| condition.as_ref().map(|it| checked(catalog, table, it)).transpose();
        let edits = match &self.change {
            &PolicyChange::Enable(is_enabled) => vec![PolicyEdit::Switch { is_enabled, is_forced }],
            &PolicyChange::Force(is_forced) => vec![PolicyEdit::Switch { is_enabled, is_forced }],
            &PolicyChange::Create { ref name, is_restrictive, ref roles, ref condition } => {
                check_new_name(table, name)?;
                if table.row_security.policies.len() >= MAX_POLICIES {
                    let message = format!("a table can have at most {MAX_POLICIES} policies");
                    return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
                }
                let roles = role_ids(catalog, roles)?;
                vec![put(name, Policy { is_restrictive, roles, condition: checked(condition)? })]
            }
            PolicyChange::Alter { name, roles, condition } => {
                let old = policy_named(table, name)?.clone();
                let roles = roles.as_ref().map_or(Ok(old.roles), |roles| role_ids(catalog, roles))?;
                vec![put(name, Policy { roles, condition: checked(condition)?.or(old.condition), ..old })]
            }
            PolicyChange::Rename { name, to } => {
                check_new_name(table, to)?;
                vec![put(to, policy_named(table, name)?.clone()), PolicyEdit::Drop(name.clone())]
            }
            PolicyChange::Drop { name, if_exists: true } if policy_named(table, name).is_err() => return Ok(Vec::new()),
            PolicyChange::Drop { name, .. } | PolicyChange::DropWithColumn { name } => {
                policy_named(table, name).map(|_| vec![PolicyEdit::Drop(name.clone())])?
            }
            PolicyChange::Rewrite { name, query } => {
                let mut policy = policy_named(table, name)?.clone();
                policy.condition.iter_mut().for_each(|condition| condition.query = query.clone());
                vec![put(name, policy)]
            }
            PolicyChange::Inherit(security) => inherited(catalog, security),
        };
        // The past has no other way to learn that a table hid rows before it was dropped.
        let may_hide_more = match self.change {
            PolicyChange::Enable(is_enabled) => is_enabled,
            PolicyChange::Inherit(_) | PolicyChange::Rewrite { .. } | PolicyChange::Rename { .. } => false,
            PolicyChange::Create { is_restrictive, .. } => is_enabled && is_restrictive,
            _ => is_enabled,
        };
        let edits = edits.into_iter().map(|edit| Edit::Policy { table: table.id, edit });
        Ok(edits.chain(may_hide_more.then_some(Edit::Access(AccessEdit::NoteRevocation))).collect())
    }
}

/// A policy whose subquery has lost its table passes no row.
fn inherited(catalog: &Catalog, security: &RowSecurity) -> Vec<PolicyEdit> {
    let no_row = PolicyCondition::passing_no_row;
    let put = |(name, old): (&String, &Arc<Policy>)| {
        let exists = |role: &RoleId| *role == RoleId::PUBLIC || catalog.access.roles.contains_key(role);
        let roles: BTreeSet<_> = old.roles.iter().copied().filter(exists).collect();
        let condition = old.condition.as_ref().map(|condition| catalog.bound_again(condition).unwrap_or_else(no_row));
        (!roles.is_empty()).then(|| PolicyEdit::Put(name.clone(), Arc::new(Policy { roles, condition, ..**old })))
    };
    let switch = PolicyEdit::Switch { is_enabled: security.is_enabled, is_forced: security.is_forced };
    security.policies.iter().filter_map(put).chain([switch]).collect()
}

fn checked(catalog: &Catalog, table: &Table, condition: &PolicyCondition) -> Result<PolicyCondition> {
    if !table.name.is_temporary() && condition.query.depends_on.iter().any(RelationName::is_temporary) {
        return Err(bad_definition(format!(
            "\"{}\" is permanent, so its policy cannot read what is temporary",
            table.name
        )));
    }
    let identify = |(written, used)| Ok((written, catalog.identity_of(&used).ok_or_else(|| no_such_relation(&used))?));
    let meant = condition.query.bindings().into_iter().map(identify).collect::<Result<_>>()?;
    Ok(PolicyCondition { meant, ..condition.clone() })
}

/// As in PostgreSQL, `PUBLIC` takes the place of the others.
fn role_ids(catalog: &Catalog, names: &[String]) -> Result<BTreeSet<RoleId>> {
    let roles = names.iter().map(|name| grantee_named(&catalog.access, name)).collect::<Result<BTreeSet<_>>>()?;
    Ok(if roles.is_empty() || roles.contains(&RoleId::PUBLIC) { [RoleId::PUBLIC].into() } else { roles })
}

fn policy_named<'a>(table: &'a Table, name: &str) -> Result<&'a Policy> {
    let message = || format!("policy \"{name}\" for table \"{}\" does not exist", table.name);
    let found = table.row_security.policies.get(name);
    found.map(|policy| &**policy).ok_or_else(|| Error::invalid(SqlState::UNDEFINED_OBJECT, message()))
}

fn check_new_name(table: &Table, name: &str) -> Result<()> {
    if name.len() > MAX_NAME_BYTES {
        let message = format!("a policy's name can have at most {MAX_NAME_BYTES} bytes");
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
    }
    if table.row_security.policies.contains_key(name) {
        let message = format!("policy \"{name}\" for table \"{}\" already exists", table.name);
        return Err(Error::invalid(SqlState::DUPLICATE_OBJECT, message));
    }
    Ok(())
}
