//! What a transaction relied on in the catalog.
//!
//! DDL names things as the user did, and the log carries it out when the transaction commits. By then a name may mean
//! something else, and a table may have other columns than those that the statement was planned for:
//!
//! ```text
//! A: CREATE TABLE IF NOT EXISTS t (…)      relies on: no relation is called t
//! B: CREATE TABLE t (…), and commits
//! A: ALTER TABLE t ADD PRIMARY KEY (id)    would rewrite B's table with A's rows, of which there are none
//! ```
//!
//! So each statement comes with its premises, which are checked at its place in the transaction. If they all hold, the DDL
//! does in the log just what it did in the transaction's own copy of the catalog. Otherwise nothing is committed.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use silt_core::access::{Object, RoleId};
use silt_core::catalog::{Catalog, Relation, Table, View};
use silt_core::{CounterId, Error, KeyHash, Lsn, RelationName, Result, SchemaVersion, TableId};

use super::{Alteration, CounterDdl, Ddl, NamingDdl, PolicyChange, PolicyDdl, SequenceDdl, counter_gone};
use crate::{AccessDdl, PUBLIC};

const DIGESTED_BYTES_PER_VISIT: usize = 128;

/// One fact about the catalog. An id of `None` says that nothing has the name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Premise {
    /// Whether any table, view or unused sequence has this name.
    Name {
        name: RelationName,
        is_taken: bool,
    },
    /// The name means this table. The version is given if its columns mattered too.
    Table {
        name: RelationName,
        id: TableId,
        version: Option<SchemaVersion>,
    },
    /// The name means this view. The digest is given if its definition mattered too.
    View {
        name: RelationName,
        id: Option<u64>,
        digest: Option<u64>,
    },
    /// No views read the table but these, which have these digests. Any other would not have been made to follow an `ALTER`.
    ViewsOver {
        table: RelationName,
        views: BTreeMap<RelationName, u64>,
    },
    Schema {
        name: String,
        id: Option<u64>,
    },
    Role {
        name: String,
        id: Option<RoleId>,
    },
    Owner {
        object: Object,
        owner: RoleId,
    },
    /// The table has not been emptied again. Since data version 17.
    Rows {
        name: RelationName,
        table: TableId,
        emptied_at: Option<Lsn>,
    },
    /// The counter has not been set: it still has this run and this floor. Since data version 18.
    Counter {
        id: CounterId,
        setting: Option<(u64, i128)>,
    },
    /// No other table uses the counter. Since data version 18.
    OnlyUser {
        id: CounterId,
        name: RelationName,
    },
}

impl Premise {
    /// That a name is still taken, or still free.
    pub fn name(catalog: &Catalog, name: &RelationName) -> Self {
        let is_taken = catalog.names.contains_key(name) || catalog.namespaces.unused_sequence(name).is_some();
        Self::Name { name: name.clone(), is_taken }
    }

    /// That a name still means the same table or view, however that has been altered.
    pub fn identity(catalog: &Catalog, name: &RelationName) -> Self {
        match catalog.names.get(name) {
            Some(&Relation::Table(id)) => Self::Table { name: name.clone(), id, version: None },
            Some(Relation::View(view)) => Self::View { name: name.clone(), id: view.id, digest: None },
            None => Self::name(catalog, name),
        }
    }

    /// That a name still means the same table or view, with the same definition.
    pub fn definition(catalog: &Catalog, name: &RelationName) -> Self {
        match catalog.names.get(name) {
            Some(&Relation::Table(id)) => {
                Self::Table { name: name.clone(), id, version: Some(catalog.tables[&id].schema.version) }
            }
            Some(Relation::View(view)) => Self::View { name: name.clone(), id: view.id, digest: Some(digest(view)) },
            None => Self::name(catalog, name),
        }
    }

    /// That the same views read this table or view.
    pub fn views_over(catalog: &Catalog, table: &RelationName) -> Self {
        let views = users(catalog, table).map(|(name, digest)| (name.clone(), digest)).collect();
        Self::ViewsOver { table: table.clone(), views }
    }

    /// That the values which a counter gives now will not have become void.
    pub fn counter(catalog: &Catalog, id: CounterId) -> Self {
        Self::Counter { id, setting: catalog.counters.by_id.get(&id).map(|it| (it.run, it.floor)) }
    }

    fn schema(catalog: &Catalog, name: &str) -> Self {
        Self::Schema { name: name.to_owned(), id: catalog.namespaces.by_name.get(name).map(|it| it.id) }
    }

    fn role(catalog: &Catalog, name: &str) -> Self {
        Self::Role { name: name.to_owned(), id: catalog.access.find(name).map(|(id, _)| id) }
    }

    /// That an object still has the same owner.
    pub fn owner(catalog: &Catalog, object: Object) -> Self {
        Self::Owner { owner: catalog.access.acl(&object).owner, object }
    }

    /// Fails with `40001` if it no longer holds.
    pub fn check(&self, catalog: &Catalog) -> Result<()> {
        let holds = match self {
            Self::Name { name, .. } => *self == Self::name(catalog, name),
            Self::Table { name, version: None, .. } | Self::View { name, digest: None, .. } => {
                *self == Self::identity(catalog, name)
            }
            Self::Table { name, .. } | Self::View { name, .. } => *self == Self::definition(catalog, name),
            Self::ViewsOver { table, views } => {
                users(catalog, table).all(|(name, digest)| views.get(name) == Some(&digest))
            }
            Self::Schema { name, .. } => *self == Self::schema(catalog, name),
            Self::Role { name, id: Some(id) } => catalog.access.name_of(*id) == Some(name),
            Self::Role { name, id: None } => catalog.access.find(name).is_none(),
            Self::Owner { object, owner } => catalog.access.acl(object).owner == *owner,
            &Self::Rows { table, emptied_at, .. } => !catalog.was_emptied(table, emptied_at),
            Self::Counter { id, .. } => *self == Self::counter(catalog, *id),
            Self::OnlyUser { id, name } => catalog.other_user_of_counter(*id, name).is_none(),
        };
        if holds {
            return Ok(());
        }
        let subject = match self {
            Self::Name { name, .. } | Self::Table { name, .. } | Self::View { name, .. } | Self::Rows { name, .. } => {
                format!("relation \"{name}\"")
            }
            Self::Counter { .. } => return Err(counter_gone()),
            Self::OnlyUser { name, .. } => format!("a table that shares a sequence of \"{name}\""),
            Self::ViewsOver { table, .. } => format!("a view over \"{table}\""),
            Self::Schema { name, .. } => format!("schema \"{name}\""),
            Self::Role { name, .. } => format!("role \"{name}\""),
            Self::Owner { object, .. } => format!("the owner of {object}"),
        };
        Err(Error::retry(format!("another transaction created, changed or dropped {subject}; nothing was written")))
    }

    /// What checking it costs, in visits to entries of the catalog. A short premise can take a search, and long digests.
    pub(crate) fn visits(&self, catalog: &Catalog) -> usize {
        let digest = |name| catalog.view_named(name).map_or(0, |view| view.query.len() / DIGESTED_BYTES_PER_VISIT);
        match self {
            Self::View { name, digest: Some(_), .. } => digest(name),
            Self::ViewsOver { views, .. } => catalog.names.len() / 4 + views.keys().map(digest).sum::<usize>(),
            Self::Role { id: None, .. } => catalog.access.roles.len() / 4,
            _ => 0,
        }
    }

    /// Whether it has an id that `committed` had not given out, and so is about something that the transaction created.
    /// Nobody else can have changed that, and the log may give it another id.
    pub fn is_about_own(&self, committed: &Catalog) -> bool {
        match *self {
            Self::Table { id, .. } => Ddl::is_alias(id),
            Self::View { id: Some(id), .. } => id >= committed.next.view,
            Self::Schema { id: Some(id), .. } => id >= committed.namespaces.next_id,
            Self::Role { id: Some(id), .. } | Self::Owner { owner: id, .. } => id >= committed.access.next_role,
            _ => false,
        }
    }
}

/// The views that name this table, and the tables whose policies use it, with their digests.
fn users<'a>(catalog: &'a Catalog, table: &'a RelationName) -> impl Iterator<Item = (&'a RelationName, u64)> {
    let views = catalog.views().filter(|(_, view)| view.depends_on.contains(table));
    let guarded = catalog.tables.values().filter_map(|user| Some((&user.name, policies_digest(user, table)?)));
    views.map(|(name, view)| (name, digest(view))).chain(guarded)
}

/// Stands for those conditions of the `user`'s policies that use a relation, if there are any. It must never change either.
fn policies_digest(user: &Table, used: &RelationName) -> Option<u64> {
    let mut hashes = Vec::new();
    for (name, policy) in &user.row_security.policies {
        if let Some(condition) = &policy.condition
            && (user.name == *used || policy.depends_on().contains(used))
        {
            let texts = condition.columns.iter().flatten().chain([name]).map(|text| KeyHash::of(text.as_bytes()).0);
            hashes.extend(texts.chain([digest(&condition.query)]).flat_map(u64::to_le_bytes));
        }
    }
    (!hashes.is_empty()).then(|| KeyHash::of(&hashes).0)
}

/// Stands for a view's text and for what the names in it mean. Entries of the log have these, so it must never change.
fn digest(view: &View) -> u64 {
    let bindings = view.bindings();
    let names = bindings.iter().flat_map(|(written, meant)| {
        [written.schema.as_deref().unwrap_or_default(), &written.name, meant.schema(), meant.name()]
    });
    let texts = names.chain([&*view.query]).chain(view.is_barrier.then_some("security_barrier"));
    let texts = texts.chain(view.is_materialized.then_some("materialized"));
    let texts = texts.chain(view.is_invoker.then_some("security_invoker"));
    let hashes = texts.flat_map(|text| KeyHash::of(text.as_bytes()).0.to_le_bytes());
    KeyHash::of(&Vec::from_iter(hashes)).0
}

impl Ddl {
    /// What it relies on, if it is planned against this catalog. Privileges are left out, since the log checks those anew.
    pub fn premises(&self, catalog: &Catalog) -> Vec<Premise> {
        let identity = |name| Premise::identity(catalog, name);
        let definition = |name| Premise::definition(catalog, name);
        let schema = |name| Premise::schema(catalog, name);
        let role = |name| Premise::role(catalog, name);
        let owner = |object| Premise::owner(catalog, object);
        let place = |name: &RelationName| vec![Premise::name(catalog, name), Premise::schema(catalog, name.schema())];
        let with_used = |first: Vec<Premise>, view: &View| {
            first.into_iter().chain(view.depends_on.iter().map(|used| Premise::definition(catalog, used))).collect()
        };
        match self {
            Self::CreateTable { name, .. } | Self::Sequence(SequenceDdl::Create { name, .. }) => place(name),
            Self::AlterTable { name, alterations, .. } => {
                let new_names = alterations.iter().flat_map(|alteration| match alteration {
                    Alteration::RenameTable { to } => place(to),
                    _ => Vec::new(),
                });
                new_names.chain([definition(name), Premise::views_over(catalog, name)]).collect()
            }
            Self::Truncate { name } | Self::DropTable { name, .. } | Self::DropView { name, .. } => {
                vec![identity(name)]
            }
            Self::CreateView { name, view, .. } => with_used(vec![definition(name), schema(name.schema())], view),
            Self::RewriteView { name, view, .. } => {
                with_used(vec![definition(name), owner(Object::Relation(name.clone()))], view)
            }
            Self::Naming(ddl) => match ddl {
                NamingDdl::CreateSchema { name, .. }
                | NamingDdl::DropSchema { name, .. }
                | NamingDdl::CommentOnSchema { name, .. } => vec![schema(name)],
                NamingDdl::RenameSchema { name, to } => vec![schema(name), schema(to)],
                NamingDdl::Rename { name, to } => [vec![identity(name)], place(to)].concat(),
                NamingDdl::Comment { name, column: Some(_), .. } => vec![definition(name)],
                NamingDdl::Comment { name, .. } | NamingDdl::SetOnCommit { name, .. } => vec![identity(name)],
                // Only its own session can name a temporary schema.
                NamingDdl::CreateTemporarySchema { .. } | NamingDdl::ExpectTable { .. } => Vec::new(),
            },
            Self::Access(ddl) => match ddl {
                AccessDdl::CreateRole { name, .. }
                | AccessDdl::LeavePolicies { name }
                | AccessDdl::AlterRole { name, .. }
                | AccessDdl::DropRole { name, .. } => vec![role(name)],
                AccessDdl::SetMembership { group, member, .. } => vec![role(group), role(member)],
                AccessDdl::SetPrivileges { object, grantee, .. } => {
                    let object = match object {
                        Object::Relation(name) => Some(identity(name)),
                        Object::Namespace(name) => Some(schema(name)),
                        Object::PublicSchema | Object::Database => None,
                    };
                    object.into_iter().chain((grantee != PUBLIC).then(|| role(grantee))).collect()
                }
                // `REASSIGN OWNED` chooses what to give away by its present owner.
                AccessDdl::SetOwner { relation, owner: new, .. } => {
                    vec![identity(relation), role(new), owner(Object::Relation(relation.clone()))]
                }
                AccessDdl::SetSchemaOwner { schema: name, owner: new, .. } => {
                    vec![schema(name), role(new), owner(Object::Namespace(name.clone()))]
                }
                AccessDdl::SetDefaults { creator, objects, grantee, .. } => {
                    let grantee = (grantee != PUBLIC).then(|| role(grantee));
                    objects
                        .schema()
                        .map(|name| schema(name))
                        .into_iter()
                        .chain(grantee)
                        .chain([role(creator)])
                        .collect()
                }
                AccessDdl::ReassignDeparted { from, to } => vec![role(from), role(to)],
                AccessDdl::OfferDecoyKey(_) | AccessDdl::NoteRevocation => Vec::new(),
            },
            Self::Sequence(SequenceDdl::SetOwner { name, owner, .. }) => vec![identity(name), role(owner)],
            Self::Sequence(SequenceDdl::Remove { name, .. }) => vec![identity(name)],
            Self::Policy(PolicyDdl { table, change: PolicyChange::Inherit(security) }) => {
                let used = BTreeSet::from_iter(security.policies.values().flat_map(|policy| policy.depends_on()));
                [identity(table)].into_iter().chain(used.into_iter().map(definition)).collect()
            }
            Self::Policy(PolicyDdl { table, change }) => {
                let (roles, condition) = match change {
                    PolicyChange::Create { roles, condition, .. } => (Some(roles), condition.as_ref()),
                    PolicyChange::Alter { roles, condition, .. } => (roles.as_ref(), condition.as_ref()),
                    _ => (None, None),
                };
                let roles = roles.into_iter().flatten().filter(|name| *name != PUBLIC).map(|name| role(name));
                let columns = condition.map(|condition| with_used(vec![definition(table)], &condition.query));
                columns.unwrap_or_else(|| vec![identity(table)]).into_iter().chain(roles).collect()
            }
            Self::Adopt(adoption) => vec![definition(&adoption.name)],
            Self::Counter(CounterDdl::Restart { id, user, .. }) => {
                let alone = Premise::OnlyUser { id: *id, name: user.clone() };
                vec![definition(user), Premise::counter(catalog, *id), alone]
            }
            Self::Counter(CounterDdl::SetOwner { table, .. }) => vec![identity(table)],
            Self::Source(_)
            | Self::Counter(CounterDdl::Ensure { .. } | CounterDdl::Advance { .. } | CounterDdl::Extend { .. }) => {
                Vec::new()
            }
        }
    }
}
