//! Statements that change roles, owners and privileges, and who may make them.
//!
//! Like other DDL, they are checked against the catalog at their own LSN, so they cannot race with each other.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use silt_core::access::{
    Access, AccessEdit, Acl, FutureObjects, Object, Privileges, RoleId, Secret, SqlRole, Verifier, denied,
};
use silt_core::catalog::{Catalog, Edit, LineageEdit, PolicyEdit, refuse_system_schema};
use silt_core::error::SqlState;
use silt_core::names::no_such_schema;
use silt_core::{Error, ForeignKeys, RelationName, Result};

const MAX_ROLES: usize = 10_000;
const MAX_DEFAULT_LISTS: usize = 10_000;
/// Each new table gets a copy of them.
const MAX_DEFAULT_GRANTEES: usize = 256;
const MAX_NAME_BYTES: usize = 63;

/// The name that stands for every role in a grant. No role can have it.
pub const PUBLIC: &str = "public";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AccessDdl {
    CreateRole {
        name: String,
        options: Vec<RoleOption>,
    },
    AlterRole {
        name: String,
        options: Vec<RoleOption>,
    },
    DropRole {
        name: String,
        if_exists: bool,
    },
    SetMembership {
        group: String,
        member: String,
        is_member: bool,
    },
    /// Grants or revokes. `privileges` is `None` for `ALL`.
    SetPrivileges {
        object: Object,
        privileges: Option<Privileges>,
        grantee: String,
        is_granted: bool,
    },
    SetOwner {
        relation: RelationName,
        owner: String,
        /// Whether the old owner loses its grants too. Only older entries lack this.
        #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
        takes_grants: bool,
    },
    /// Has no effect if the cluster has a key already.
    OfferDecoyKey(Secret),
    SetSchemaOwner {
        schema: String,
        owner: String,
        #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
        takes_grants: bool,
    },
    /// As `SetPrivileges`, for the objects that `creator` makes from now on.
    SetDefaults {
        creator: String,
        objects: FutureObjects,
        privileges: Option<Privileges>,
        grantee: String,
        is_granted: bool,
    },
    /// Ends a statement that takes rights away. It may have been meant for dropped tables too.
    NoteRevocation,
    /// Gives a role's dropped and truncated tables to another. It is a revocation, even if the catalog no longer lists any.
    ReassignDeparted {
        from: String,
        to: String,
    },
    /// Takes a role out of every policy.
    LeavePolicies {
        name: String,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RoleOption {
    Superuser(bool),
    Login(bool),
    CreateRoles(bool),
    Inherit(bool),
    MaxConnections(Option<u32>),
    MaxStatementTimeout(Option<Duration>),
    Password(Option<Verifier>),
    Name(String),
    SearchPath(Option<String>),
    ForeignKeys(Option<ForeignKeys>),
    BypassPolicies(bool),
}

impl AccessDdl {
    pub fn set_owner(relation: RelationName, owner: String) -> Self {
        Self::SetOwner { relation, owner, takes_grants: true }
    }

    pub fn set_schema_owner(schema: String, owner: String) -> Self {
        Self::SetSchemaOwner { schema, owner, takes_grants: true }
    }

    /// Checks that `actor` may run the statement, and returns the edits that it comes to.
    pub(crate) fn edits(&self, catalog: &Catalog, actor: RoleId) -> Result<Vec<Edit>> {
        let mut edits = Vec::from_iter(self.access_edits(catalog, actor)?.into_iter().map(Edit::Access));
        if let Self::ReassignDeparted { from, to } = self {
            edits.extend(reassign_departed(catalog, actor, from, to)?.map(Edit::Lineage));
        }
        if let Self::LeavePolicies { name } = self {
            edits.extend(leave_policies(catalog, actor, catalog.access.id_of(name)?)?);
        }
        Ok(edits)
    }

    fn access_edits(&self, catalog: &Catalog, actor: RoleId) -> Result<Vec<AccessEdit>> {
        let access = &*catalog.access;
        match self {
            Self::CreateRole { name, options } => {
                check_name(access, name)?;
                let role = with_options(access, SqlRole::named(name), options)?;
                check_manages(access, actor, &role)?;
                check_bypass(access, actor, role.bypasses_policies)?;
                if access.roles.len() >= MAX_ROLES {
                    return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "there are too many roles"));
                }
                Ok(vec![AccessEdit::PutRole(access.next_role, Arc::new(role))])
            }
            Self::AlterRole { name, options } => alter_role(access, actor, access.id_of(name)?, options),
            Self::DropRole { name, if_exists: true } if access.find(name).is_none() => Ok(Vec::new()),
            Self::DropRole { name, .. } => drop_role(catalog, actor, access.id_of(name)?),
            Self::SetMembership { group, member, is_member } => {
                set_membership(access, actor, access.id_of(group)?, access.id_of(member)?, *is_member)
            }
            Self::SetPrivileges { object, privileges, grantee, is_granted } => {
                let mut acl = owned_acl(catalog, actor, object)?;
                let privileges = some_of(object.all_privileges(), *privileges, object)?;
                acl.set(grantee_named(access, grantee)?, privileges, *is_granted);
                Ok(vec![AccessEdit::PutAcl(object.clone(), Arc::new(acl))])
            }
            Self::SetDefaults { creator, objects, privileges, grantee, is_granted } => {
                let creator = new_owner(access, actor, creator)?;
                if let Some(schema) = objects.schema().filter(|schema| !catalog.namespaces.contains(schema)) {
                    return Err(no_such_schema(schema));
                }
                let old = access.defaults.get(&(creator, objects.clone()));
                let mut acl = old.map_or(Acl::owned_by(creator), |old| Acl::clone(old));
                let privileges = some_of(objects.all_privileges(), *privileges, objects)?;
                acl.set(grantee_named(access, grantee)?, privileges, *is_granted);
                let is_one_too_many = *is_granted && old.is_none() && access.defaults.len() >= MAX_DEFAULT_LISTS;
                if is_one_too_many || acl.grants.len() > MAX_DEFAULT_GRANTEES {
                    return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "there are too many default privileges"));
                }
                Ok(vec![AccessEdit::PutDefaults(objects.clone(), Arc::new(acl))])
            }
            Self::SetOwner { relation, owner: name, takes_grants } => {
                let object = Object::Relation(relation.clone());
                let acl = owned_acl(catalog, actor, &object)?;
                let owner = new_owner(access, actor, name)?;
                if !access.is_superuser(actor) {
                    access.check_schema(owner, relation.schema(), Privileges::CREATE)?;
                }
                // A relation's first list is taken for its creation, and so would not count as a revocation.
                let is_first = !access.relations.contains_key(relation) && owner != acl.owner;
                let lists = is_first.then(|| acl.clone()).into_iter().chain([with_owner(acl, owner, *takes_grants)]);
                Ok(lists.map(|acl| AccessEdit::PutAcl(object.clone(), Arc::new(acl))).collect())
            }
            Self::SetSchemaOwner { schema, owner, takes_grants } => {
                let object = Object::Namespace(schema.clone());
                let acl = owned_acl(catalog, actor, &object)?;
                let owner = new_owner(access, actor, owner)?;
                access.check_database(actor, Privileges::CREATE)?;
                Ok(vec![AccessEdit::PutAcl(object, Arc::new(with_owner(acl, owner, *takes_grants)))])
            }
            Self::NoteRevocation | Self::ReassignDeparted { .. } | Self::LeavePolicies { .. } => {
                Ok(vec![AccessEdit::NoteRevocation])
            }
            Self::OfferDecoyKey(_) if access.decoy_key.is_some() => Ok(Vec::new()),
            Self::OfferDecoyKey(key) => Ok(vec![AccessEdit::SetDecoyKey(key.clone())]),
        }
    }
}

fn with_owner(acl: Acl, owner: RoleId, takes_grants: bool) -> Acl {
    if takes_grants { acl.given_to(owner) } else { Acl { owner, ..acl } }
}

fn reassign_departed(catalog: &Catalog, actor: RoleId, old: &str, new: &str) -> Result<Option<LineageEdit>> {
    let from = catalog.access.id_of(old)?;
    if !catalog.history.departed.values().any(|departed| departed.owner == from) {
        return Ok(None);
    }
    if !catalog.access.has_rights_of(actor, from) {
        return Err(denied(format!("must be owner of the dropped tables of role \"{old}\"")));
    }
    Ok(Some(LineageEdit::Reassign { from, to: new_owner(&catalog.access, actor, new)? }))
}

/// The privileges that a statement names, which are `all` unless it lists them.
fn some_of(all: Privileges, listed: Option<Privileges>, object: impl std::fmt::Display) -> Result<Privileges> {
    match listed.filter(|&listed| !all.contains(listed)) {
        Some(listed) => Err(invalid_grant(format!("invalid privilege type {} for {object}", listed.without(all)))),
        None => Ok(listed.unwrap_or(all)),
    }
}

pub(crate) fn grantee_named(access: &Access, name: &str) -> Result<RoleId> {
    if name == PUBLIC { Ok(RoleId::PUBLIC) } else { access.id_of(name) }
}

/// A view runs with its owner's rights, so if anything could be given to anyone, that would be a way to borrow them.
pub(crate) fn new_owner(access: &Access, actor: RoleId, name: &str) -> Result<RoleId> {
    let owner = access.id_of(name)?;
    if access.may_become(actor, owner) { Ok(owner) } else { Err(denied(format!("must be member of role \"{name}\""))) }
}

/// A copy of the list of an object that exists and that `actor` owns.
fn owned_acl(catalog: &Catalog, actor: RoleId, object: &Object) -> Result<Acl> {
    if matches!(object, Object::Relation(name) if !catalog.names.contains_key(name)) {
        return Err(Error::invalid(SqlState::UNDEFINED_TABLE, format!("{object} does not exist")));
    }
    if let Object::Relation(name) = object
        && name.is_query_history()
    {
        refuse_system_schema(name.schema())?;
    }
    if let Object::Namespace(name) = object {
        refuse_system_schema(name)?;
        catalog
            .namespaces
            .by_name
            .get(name)
            .filter(|it| it.session_node.is_none())
            .ok_or_else(|| no_such_schema(name))?;
    }
    catalog.access.check_owner(actor, object)?;
    Ok(catalog.access.acl(object).clone())
}

/// A superuser manages every role. A role with `CREATEROLE` manages those that are not superusers.
fn check_manages(access: &Access, actor: RoleId, role: &SqlRole) -> Result<()> {
    let actor = access.acting(actor)?;
    if actor.is_superuser || (actor.can_create_roles && !role.is_superuser) {
        return Ok(());
    }
    let needed = if role.is_superuser { "SUPERUSER" } else { "CREATEROLE" };
    Err(denied(format!("permission denied for role \"{}\": this needs {needed}", role.name)))
}

fn check_bypass(access: &Access, actor: RoleId, is_changed: bool) -> Result<()> {
    if is_changed && !access.is_superuser(actor) {
        return Err(denied("permission denied to change BYPASSRLS: this needs SUPERUSER"));
    }
    Ok(())
}

fn check_name(access: &Access, name: &str) -> Result<()> {
    if access.find(name).is_some() {
        return Err(Error::invalid(SqlState::DUPLICATE_OBJECT, format!("role \"{name}\" already exists")));
    }
    if ["", "none", PUBLIC].contains(&name) || name.starts_with("pg_") {
        return Err(reserved(name));
    }
    if name.len() > MAX_NAME_BYTES {
        let message = format!("a role's name can have at most {MAX_NAME_BYTES} bytes");
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
    }
    Ok(())
}

fn with_options(access: &Access, mut role: SqlRole, options: &[RoleOption]) -> Result<SqlRole> {
    for option in options {
        match option.clone() {
            RoleOption::Superuser(on) => role.is_superuser = on,
            RoleOption::Login(on) => role.can_log_in = on,
            RoleOption::CreateRoles(on) => role.can_create_roles = on,
            RoleOption::Inherit(on) => role.inherits = on,
            RoleOption::BypassPolicies(on) => role.bypasses_policies = on,
            RoleOption::MaxConnections(limit) => role.max_connections = limit,
            RoleOption::MaxStatementTimeout(limit) => role.max_statement_timeout = limit,
            RoleOption::Password(verifier) => role.password = verifier,
            RoleOption::SearchPath(path) => role.search_path = path,
            RoleOption::ForeignKeys(choice) => role.foreign_keys = choice,
            RoleOption::Name(name) => {
                check_name(access, &name)?;
                role.name = name;
            }
        }
    }
    Ok(role)
}

fn alter_role(access: &Access, actor: RoleId, id: RoleId, options: &[RoleOption]) -> Result<Vec<AccessEdit>> {
    let old = &*access.roles[&id];
    let new = with_options(access, old.clone(), options)?;
    let is_own_choice = |option: &RoleOption| {
        matches!(option, RoleOption::Password(_) | RoleOption::SearchPath(_) | RoleOption::ForeignKeys(_))
    };
    if id != actor || !options.iter().all(is_own_choice) {
        check_manages(access, actor, old)?;
        check_manages(access, actor, &new)?;
    }
    check_bypass(access, actor, new.bypasses_policies != old.bypasses_policies)?;
    if new.max_statement_timeout != old.max_statement_timeout && !access.is_superuser(actor) {
        return Err(denied("permission denied to set silt.max_statement_timeout: this needs SUPERUSER"));
    }
    if id.is_built_in() && (id != RoleId::ADMIN || new.name != old.name) {
        return Err(reserved(&old.name));
    }
    // There must always be a way to administer the cluster.
    if id == RoleId::ADMIN && !(new.is_superuser && new.can_log_in) {
        return Err(denied(format!("role \"{}\" must keep SUPERUSER and LOGIN", old.name)));
    }
    Ok(vec![AccessEdit::PutRole(id, Arc::new(new))])
}

fn drop_role(catalog: &Catalog, actor: RoleId, id: RoleId) -> Result<Vec<AccessEdit>> {
    let access = &*catalog.access;
    let role = &access.roles[&id];
    check_manages(access, actor, role)?;
    if id == actor {
        return Err(Error::invalid(SqlState::OBJECT_IN_USE, "current user cannot be dropped"));
    }
    let in_the_way = |why: String| {
        Error::invalid(SqlState::DEPENDENT_OBJECTS, format!("role \"{}\" cannot be dropped because {why}", role.name))
    };
    if id.is_built_in() {
        return Err(in_the_way("it is built in".to_owned()));
    }
    for object in access.objects() {
        let acl = access.acl(&object);
        if acl.owner == id {
            return Err(in_the_way(format!("it owns {object}; see REASSIGN OWNED")));
        }
        if acl.grants.contains_key(&id) {
            return Err(in_the_way(format!("it has privileges on {object}; see DROP OWNED")));
        }
    }
    if let Some(((_, objects), _)) =
        access.defaults.iter().find(|(_, it)| it.owner == id || it.grants.contains_key(&id))
    {
        return Err(in_the_way(format!("it is in the default privileges on {objects}; see DROP OWNED")));
    }
    if let Some((table, name, _)) = catalog.policies().find(|(.., policy)| policy.roles.contains(&id)) {
        return Err(in_the_way(format!("policy \"{name}\" on table \"{}\" is for it; see DROP OWNED", table.name)));
    }
    let members = access.roles.iter().filter(|(_, member)| member.member_of.contains(&id));
    let departures = members.map(|(member, _)| membership_edit(access, id, *member, false));
    Ok(departures.chain([AccessEdit::DropRole(id)]).collect())
}

/// Takes a role out of every policy, as `DROP OWNED` does. A policy that was for it alone goes.
fn leave_policies(catalog: &Catalog, actor: RoleId, role: RoleId) -> Result<Vec<Edit>> {
    let mut edits = Vec::new();
    for (table, name, policy) in catalog.policies().filter(|(.., policy)| policy.roles.contains(&role)) {
        catalog.access.check_owner(actor, &Object::Relation(table.name.clone()))?;
        let mut policy = policy.clone();
        Arc::make_mut(&mut policy).roles.remove(&role);
        let name = name.clone();
        let edit = if policy.roles.is_empty() { PolicyEdit::Drop(name) } else { PolicyEdit::Put(name, policy) };
        edits.push(Edit::Policy { table: table.id, edit });
    }
    Ok(edits)
}

fn set_membership(
    access: &Access,
    actor: RoleId,
    group: RoleId,
    member: RoleId,
    is_member: bool,
) -> Result<Vec<AccessEdit>> {
    // A member can become any role above the group, so each of those must be the actor's to give.
    for (_, above) in access.roles.iter().filter(|(above, _)| access.is_member(group, **above)) {
        check_manages(access, actor, above)?;
    }
    if is_member && access.is_member(group, member) {
        let [group, member] = [group, member].map(|id| &access.roles[&id].name);
        return Err(invalid_grant(format!("role \"{group}\" is a member of role \"{member}\"")));
    }
    Ok(vec![membership_edit(access, group, member, is_member)])
}

fn membership_edit(access: &Access, group: RoleId, member: RoleId, is_member: bool) -> AccessEdit {
    let mut role = SqlRole::clone(&access.roles[&member]);
    if is_member {
        role.member_of.insert(group);
    } else {
        role.member_of.remove(&group);
    }
    AccessEdit::PutRole(member, Arc::new(role))
}

fn reserved(name: &str) -> Error {
    Error::invalid(SqlState::RESERVED_NAME, format!("role name \"{name}\" is reserved"))
}

fn invalid_grant(message: String) -> Error {
    Error::invalid(SqlState::INVALID_GRANT, message)
}
