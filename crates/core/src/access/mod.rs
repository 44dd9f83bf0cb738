//! Who may do what: the roles, the owner of each object, and the privileges that have been granted on it.
//!
//! The rules are PostgreSQL's, and they are all here. The engine, the transaction manager and the log ask this module, so
//! a protocol only has to establish which role its client is.
//!
//! - A superuser may do anything. The role `silt` always exists, and is always a superuser.
//! - A role has the rights of `PUBLIC`, and those of the roles that it is a member of, unless it is `NOINHERIT`.
//! - An owner has every privilege on its object, and only an owner may alter it, drop it or grant privileges on it.
//! - The owner of a schema may also drop whatever is in it.
//! - A role that has been dropped has no rights at all. Its id is never given to another.
//! - A table or view with no [`Acl`] belongs to `silt` alone. That is how a catalog from before roles existed is read.

mod defaults;
mod login;
mod password;
mod privileges;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub use self::defaults::FutureObjects;
pub use self::login::Login;
pub use self::password::{Secret, Verifier, before_password};
pub use self::privileges::{Acl, Object, Privileges};
use crate::error::SqlState;
use crate::names::{PUBLIC_SCHEMA, is_temporary_schema};
use crate::{Error, ForeignKeys, Lsn, RelationName, Result};

static ADMIN_ONLY: Acl = Acl::owned_by(RoleId::ADMIN);

/// A role, whatever it is called. It is also the role's OID. The default is no role, which may do nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoleId(pub u32);

impl RoleId {
    /// Stands for every role, as the receiver of a grant.
    pub const PUBLIC: Self = Self(1);
    /// The role `silt`.
    pub const ADMIN: Self = Self(10);
    pub const READ_ALL_DATA: Self = Self(11);
    pub const WRITE_ALL_DATA: Self = Self(12);
    pub const READ_ALL_STATS: Self = Self(13);
    pub const CHECKPOINT: Self = Self(14);
    const FIRST_CREATED: Self = Self(16_384);

    /// Built-in roles cannot be dropped or renamed.
    pub fn is_built_in(self) -> bool {
        self < Self::FIRST_CREATED
    }
}

/// The name of [`RoleId::ADMIN`].
pub const ADMIN_NAME: &str = "silt";

/// A user or a group of users. (A [`Role`](crate::catalog::Role) is the kind of a node.)
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SqlRole {
    pub name: String,
    pub is_superuser: bool,
    pub can_log_in: bool,
    pub can_create_roles: bool,
    /// Whether it has the rights of the roles that it is a member of without `SET ROLE`.
    pub inherits: bool,
    // Off for a new role, as in PostgreSQL. It keeps one role from taking the connections of others; that gain was not
    // measured. Turn it on for a role that is to have less than its usual share, which
    // journal/bugs/x-24-one-client-takes-every-connection.md gives. No journal entry covers this limit itself.
    /// How many sessions it may have on each query node.
    pub max_connections: Option<u32>,
    // Off for a new role. It gains what `postgres.max_statement_timeout` does, for one role; that gain was not
    // measured, and no reason for the default is recorded. Turn it on for a role whose statements must be bounded
    // (docs/security.md). No journal entry covers it.
    /// A limit on its sessions' statements, which they can lower with `statement_timeout` but cannot raise.
    pub max_statement_timeout: Option<Duration>,
    pub password: Option<Verifier>,
    pub member_of: BTreeSet<RoleId>,
    /// The `search_path` that its sessions start with.
    #[serde(deserialize_with = "crate::version::since::<7, _, _>")]
    pub search_path: Option<String>,
    /// The `silt.foreign_keys` that its sessions start with.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub foreign_keys: Option<ForeignKeys>,
    /// The attribute `BYPASSRLS`. Its members do not inherit it.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub bypasses_policies: bool,
}

impl SqlRole {
    /// A role with PostgreSQL's default attributes.
    pub fn named(name: &str) -> Self {
        Self { name: name.to_owned(), inherits: true, ..Self::default() }
    }
}

/// The part of the catalog that holds roles and privileges.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Access {
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub roles: OrdMap<RoleId, Arc<SqlRole>>,
    /// The tables and views, by name.
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub relations: OrdMap<RelationName, Arc<Acl>>,
    /// It is apart from the others because it was once the only schema.
    public_schema: Arc<Acl>,
    #[serde(deserialize_with = "crate::envelope::bounded_map_since::<7, _, _, _>")]
    other_schemas: OrdMap<String, Arc<Acl>>,
    pub database: Arc<Acl>,
    pub next_role: RoleId,
    /// The key from which a login makes up a salt for a role that does not exist. It is set with the first password.
    pub decoy_key: Option<Secret>,
    /// When a right was last taken from anyone. If the catalog no longer has the last privileges on a dropped table, only
    /// this can tell an older snapshot that it may still read that table.
    #[serde(deserialize_with = "crate::version::since::<12, _, _>")]
    pub last_revocation: Option<Lsn>,
    /// What each role's new objects are granted. No list here is empty.
    #[serde(deserialize_with = "crate::envelope::bounded_map_since::<16, _, _, _>")]
    pub defaults: OrdMap<(RoleId, FutureObjects), Arc<Acl>>,
}

/// A change to [`Access`] that the log has already checked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AccessEdit {
    PutRole(RoleId, Arc<SqlRole>),
    DropRole(RoleId),
    PutAcl(Object, Arc<Acl>),
    SetDecoyKey(Secret),
    /// The list's owner is the role whose objects these will be.
    PutDefaults(FutureObjects, Arc<Acl>),
    /// Counts as a revocation. A statement may mean to take a right on a dropped table, which no other edit can reach.
    NoteRevocation,
}

impl Default for Access {
    fn default() -> Self {
        let admin =
            SqlRole { is_superuser: true, can_log_in: true, can_create_roles: true, ..SqlRole::named(ADMIN_NAME) };
        let roles = [
            (RoleId::ADMIN, admin),
            (RoleId::READ_ALL_DATA, SqlRole::named("pg_read_all_data")),
            (RoleId::WRITE_ALL_DATA, SqlRole::named("pg_write_all_data")),
            (RoleId::READ_ALL_STATS, SqlRole::named("pg_read_all_stats")),
            (RoleId::CHECKPOINT, SqlRole::named("pg_checkpoint")),
        ];
        let open_to_all =
            |privileges| Arc::new(Acl { owner: RoleId::ADMIN, grants: BTreeMap::from([(RoleId::PUBLIC, privileges)]) });
        Self {
            roles: roles.into_iter().map(|(id, role)| (id, Arc::new(role))).collect(),
            relations: OrdMap::new(),
            public_schema: open_to_all(Privileges::USAGE),
            other_schemas: OrdMap::new(),
            database: open_to_all(Privileges::CONNECT),
            next_role: RoleId::FIRST_CREATED,
            decoy_key: None,
            last_revocation: None,
            defaults: OrdMap::new(),
        }
    }
}

/// The error `42501`.
pub fn denied(message: impl ToString) -> Error {
    Error::invalid(SqlState::NOT_ALLOWED, message)
}

impl Access {
    pub fn apply(&mut self, lsn: Lsn, edit: &AccessEdit) {
        if self.is_revocation(edit) {
            self.last_revocation = Some(lsn);
        }
        match edit {
            AccessEdit::PutRole(id, role) => {
                self.next_role = self.next_role.max(RoleId(id.0 + 1));
                self.roles.insert(*id, role.clone());
            }
            AccessEdit::DropRole(id) => drop(self.roles.remove(id)),
            AccessEdit::PutAcl(Object::Relation(name), acl) => drop(self.relations.insert(name.clone(), acl.clone())),
            AccessEdit::PutAcl(Object::Namespace(name), acl) if name != PUBLIC_SCHEMA => {
                self.other_schemas.insert(name.clone(), acl.clone());
            }
            AccessEdit::PutAcl(Object::PublicSchema | Object::Namespace(_), acl) => self.public_schema = acl.clone(),
            AccessEdit::PutAcl(Object::Database, acl) => self.database = acl.clone(),
            AccessEdit::NoteRevocation => {}
            AccessEdit::SetDecoyKey(key) => self.decoy_key = Some(key.clone()),
            AccessEdit::PutDefaults(objects, acl) if acl.grants.is_empty() => {
                self.defaults.remove(&(acl.owner, objects.clone()));
            }
            AccessEdit::PutDefaults(objects, acl) => {
                drop(self.defaults.insert((acl.owner, objects.clone()), acl.clone()))
            }
        }
    }

    /// Whether a right was taken from anyone by the entry at `lsn`, by a later one, or by the transaction whose own catalog this is.
    pub fn has_revoked_since(&self, lsn: Lsn) -> bool {
        // A transaction's edits have no LSN until it commits.
        self.last_revocation.is_some_and(|at| at >= lsn || at == Lsn::ZERO)
    }

    fn is_revocation(&self, edit: &AccessEdit) -> bool {
        match edit {
            AccessEdit::PutRole(id, new) => self.roles.get(id).is_some_and(|old| {
                old.is_superuser && !new.is_superuser
                    || old.inherits && !new.inherits
                    || old.bypasses_policies && !new.bypasses_policies
                    || !old.member_of.is_subset(&new.member_of)
            }),
            AccessEdit::DropRole(_) | AccessEdit::NoteRevocation => true,
            AccessEdit::PutAcl(object, new) => {
                let old = self.acl(object);
                // An object that is being created has no list yet, and so seems to be `silt`'s.
                let loses_owner = old.owner != new.owner && !std::ptr::eq(old, &ADMIN_ONLY);
                loses_owner
                    || old.grants.iter().any(|(role, had)| !new.grants.get(role).is_some_and(|has| has.contains(*had)))
            }
            AccessEdit::SetDecoyKey(_) | AccessEdit::PutDefaults(..) => false,
        }
    }

    pub(crate) fn forget_schema(&mut self, name: &str) {
        if name == PUBLIC_SCHEMA {
            self.public_schema = Arc::new(ADMIN_ONLY.clone());
        }
        self.other_schemas.remove(name);
        for creator in self.creators_in(name) {
            self.defaults.remove(&(creator, FutureObjects::RelationsIn(name.to_owned())));
        }
    }

    pub fn find(&self, name: &str) -> Option<(RoleId, &Arc<SqlRole>)> {
        self.roles.iter().find(|(_, role)| role.name == name).map(|(id, role)| (*id, role))
    }

    /// The same as [`Self::find`], with PostgreSQL's error.
    pub fn id_of(&self, name: &str) -> Result<RoleId> {
        let missing = || Error::invalid(SqlState::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist"));
        self.find(name).map(|(id, _)| id).ok_or_else(missing)
    }

    pub fn name_of(&self, role: RoleId) -> Option<&str> {
        self.roles.get(&role).map(|role| &*role.name)
    }

    /// The role that a statement runs as, which may have been dropped since its session began.
    pub fn acting(&self, role: RoleId) -> Result<&SqlRole> {
        self.roles.get(&role).map(|role| &**role).ok_or_else(|| denied("permission denied: this role has been dropped"))
    }

    pub fn acl(&self, object: &Object) -> &Acl {
        match object {
            Object::Relation(name) => self.relation(name),
            Object::PublicSchema => &self.public_schema,
            Object::Namespace(name) => self.schema(name),
            Object::Database => &self.database,
        }
    }

    pub fn relation(&self, name: &RelationName) -> &Acl {
        self.relations.get(name).map_or(&ADMIN_ONLY, |acl| acl)
    }

    pub fn schema(&self, name: &str) -> &Acl {
        if name == PUBLIC_SCHEMA {
            &self.public_schema
        } else {
            self.other_schemas.get(name).map_or(&ADMIN_ONLY, |acl| acl)
        }
    }

    /// Every object that a role other than `silt` may own or have privileges on.
    pub fn objects(&self) -> impl Iterator<Item = Object> {
        let schemas = self.other_schemas.keys().cloned().chain([PUBLIC_SCHEMA.to_owned()]).map(Object::Namespace);
        self.relations.keys().cloned().map(Object::Relation).chain(schemas).chain([Object::Database])
    }

    pub fn is_superuser(&self, role: RoleId) -> bool {
        self.roles.get(&role).is_some_and(|role| role.is_superuser)
    }

    pub fn bypasses_policies(&self, role: RoleId) -> bool {
        self.roles.get(&role).is_some_and(|role| role.is_superuser || role.bypasses_policies)
    }

    /// The role itself, and those whose rights it inherits.
    pub fn held_roles(&self, role: RoleId) -> Vec<RoleId> {
        self.reachable(role, |role| role.inherits)
    }

    /// The role itself, and those that it is a member of through a chain of roles that all pass `is_followed`.
    fn reachable(&self, role: RoleId, is_followed: impl Fn(&SqlRole) -> bool) -> Vec<RoleId> {
        let mut found = Vec::from_iter(self.roles.contains_key(&role).then_some(role));
        let mut explored = 0;
        while let Some(id) = found.get(explored) {
            explored += 1;
            for group in self.roles.get(id).filter(|role| is_followed(role)).iter().flat_map(|role| &role.member_of) {
                if !found.contains(group) {
                    found.push(*group);
                }
            }
        }
        found
    }

    /// Whether `role` is `group`, or has been granted it directly or through other roles.
    pub fn is_member(&self, role: RoleId, group: RoleId) -> bool {
        self.reachable(role, |_| true).contains(&group)
    }

    /// Whether `role` may `SET ROLE` to `other`.
    pub fn may_become(&self, role: RoleId, other: RoleId) -> bool {
        self.is_superuser(role) || self.is_member(role, other)
    }

    /// Whether `role` has the rights of `other` without `SET ROLE`.
    pub fn has_rights_of(&self, role: RoleId, other: RoleId) -> bool {
        self.is_superuser(role) || self.held_roles(role).contains(&other)
    }

    /// Whether the role has all of these privileges on the object that `acl` belongs to.
    pub fn has(&self, role: RoleId, acl: &Acl, wanted: Privileges) -> bool {
        if self.is_superuser(role) {
            return true;
        }
        let granted = |role| acl.grants.get(&role).copied().unwrap_or_default();
        let held = self.held_roles(role).into_iter().map(|role| {
            let implied = match role {
                _ if role == acl.owner => wanted,
                RoleId::READ_ALL_DATA => Privileges::SELECT | Privileges::USAGE,
                RoleId::WRITE_ALL_DATA => Privileges::WRITE | Privileges::USAGE,
                _ => Privileges::NONE,
            };
            implied | granted(role) | granted(RoleId::PUBLIC)
        });
        held.fold(Privileges::NONE, |all, some| all | some).contains(wanted)
    }

    /// A temporary schema has no privileges of its own. Only its session can name it, and creating anything in it takes
    /// `TEMPORARY` on the database.
    pub fn has_on_schema(&self, role: RoleId, schema: &str, wanted: Privileges) -> bool {
        if is_temporary_schema(schema) {
            return !wanted.contains(Privileges::CREATE) || self.has(role, &self.database, Privileges::TEMPORARY);
        }
        self.has(role, self.schema(schema), wanted)
    }

    pub fn check_relation(&self, role: RoleId, name: &RelationName, wanted: Privileges) -> Result<()> {
        // Other roles read their own rows of it, which takes no privilege. Not even `pg_write_all_data` may change it.
        if name.is_query_history() && !self.is_superuser(role) {
            return Err(denied(format!("permission denied for relation {name}: this needs SUPERUSER")));
        }
        self.require(self.has(role, self.relation(name), wanted), role, format_args!("relation {name}"), wanted)
    }

    pub fn check_schema(&self, role: RoleId, schema: &str, wanted: Privileges) -> Result<()> {
        if is_temporary_schema(schema) && wanted.contains(Privileges::CREATE) {
            return self.check_database(role, Privileges::TEMPORARY);
        }
        self.require(self.has_on_schema(role, schema, wanted), role, format_args!("schema {schema}"), wanted)
    }

    pub fn check_database(&self, role: RoleId, wanted: Privileges) -> Result<()> {
        self.require(self.has(role, &self.database, wanted), role, Object::Database, wanted)
    }

    fn require(&self, is_held: bool, role: RoleId, object: impl std::fmt::Display, wanted: Privileges) -> Result<()> {
        if is_held {
            return Ok(());
        }
        self.acting(role)?;
        Err(denied(format!("permission denied for {object}: this needs {wanted}")))
    }

    /// Checks a table or view that a statement itself names, which also takes `USAGE` of its schema.
    pub fn check_named(&self, role: RoleId, name: &RelationName, wanted: Privileges) -> Result<()> {
        self.check_schema(role, name.schema(), Privileges::USAGE)?;
        self.check_relation(role, name, wanted)
    }

    pub fn check_owner(&self, role: RoleId, object: &Object) -> Result<()> {
        let owns = self.has_rights_of(role, self.acl(object).owner);
        if owns { Ok(()) } else { Err(denied(format!("must be owner of {object}"))) }
    }
}

/// The name under which the log keeps a role's source. Each role has its own sources, so that none can use up another's
/// sequence numbers. Those of `silt` have their plain names, as they did before there were roles.
pub fn stored_source_name(role: RoleId, name: String) -> String {
    if role == RoleId::ADMIN { name } else { format!("{name}\0{}", role.0) }
}

/// The reverse of [`stored_source_name`].
pub fn role_and_source_name(stored: &str) -> (RoleId, &str) {
    let qualified = stored.rsplit_once('\0').and_then(|(name, role)| Some((RoleId(role.parse().ok()?), name)));
    qualified.unwrap_or((RoleId::ADMIN, stored))
}
