//! Statements that change what exists, and the edits that they come to.
//!
//! They name things as the user did, and are checked against the catalog at their own LSN. So are the rights of the
//! role that runs them, and their [`Premise`]s, which make two that race behave as if one had run first, or refuse the second.

mod adoption;
mod alteration;
mod counter;
mod dependents;
mod marks;
mod naming;
mod policy;
mod premise;
mod sequence;
mod source;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::access::{AccessEdit, Acl, Object, Privileges, RoleId};
use silt_core::catalog::{Catalog, Edit, MemberState, Relation, Role, Table, View, refuse_system_schema};
use silt_core::error::SqlState;
use silt_core::names::no_such_relation;
use silt_core::{Class, ColumnType, Error, Lsn, NodeName, RelationName, Result, Schema, TableId, Value};

pub(crate) use self::adoption::commit_load;
pub use self::adoption::{Adoption, AdoptionKind, open_load};
pub use self::alteration::Alteration;
use self::alteration::{alter_column, check_schema};
pub use self::counter::{CounterDdl, counter_gone};
pub use self::dependents::views_over;
use self::dependents::{check_unused, drop_with_views};
pub use self::marks::{FillValue, MarksChange, answered_by, own_column};
pub use self::naming::NamingDdl;
use self::naming::check_free;
pub(crate) use self::naming::drop_schema;
pub use self::policy::{PolicyChange, PolicyDdl};
pub use self::premise::Premise;
pub use self::sequence::SequenceDdl;
pub use self::source::{SourceAlteration, SourceDdl, SourceEvent};
use crate::AccessDdl;
use crate::bounds::check_edit;

pub(crate) const MAX_TABLETS: u32 = 1024;
pub(crate) const REPLICAS: usize = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ddl {
    CreateTable {
        name: RelationName,
        schema: Schema,
        /// How many to start with. One by default.
        tablets: Option<u32>,
        if_not_exists: bool,
        /// What later batches of the same transaction call the table, since only the log can give it its id. See
        /// [`Ddl::alias`].
        alias: TableId,
        /// Whether it is a clone or a dropped table, whose names and defaults may be from before their limits.
        #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
        is_from_the_past: bool,
    },
    /// Unless it only renames the table, it raises the schema version by one, even if nothing else changes.
    AlterTable {
        name: RelationName,
        if_exists: bool,
        alterations: Vec<Alteration>,
    },
    Truncate {
        name: RelationName,
    },
    DropTable {
        name: RelationName,
        if_exists: bool,
        cascade: bool,
    },
    CreateView {
        name: RelationName,
        view: View,
        or_replace: bool,
    },
    DropView {
        name: RelationName,
        if_exists: bool,
        cascade: bool,
    },
    Access(AccessDdl),
    /// Changes a view's text to follow an `AlterTable` of the same transaction, which must have been checked instead: the
    /// view may belong to another role. It fails if `owner` is no longer the view's owner.
    RewriteView {
        name: RelationName,
        view: View,
        owner: RoleId,
    },
    Naming(NamingDdl),
    Sequence(SequenceDdl),
    Source(SourceDdl),
    Adopt(Adoption),
    Counter(CounterDdl),
    Policy(PolicyDdl),
}

impl Ddl {
    /// The existing table that it changes.
    pub fn target(&self) -> Option<&RelationName> {
        match self {
            Self::AlterTable { name, .. } | Self::Truncate { name } | Self::DropTable { name, .. } => Some(name),
            Self::Adopt(Adoption { name, .. }) | Self::Policy(PolicyDdl { table: name, .. }) => Some(name),
            Self::Naming(NamingDdl::Rename { name, .. } | NamingDdl::Comment { name, .. }) => Some(name),
            _ => None,
        }
    }

    pub(crate) fn is_from_the_past(&self) -> bool {
        matches!(self, Self::CreateTable { is_from_the_past: true, .. })
    }

    /// Whether it removes every row of the table that it names.
    pub fn empties_table(&self) -> bool {
        let sets_key = |alteration: &Alteration| matches!(alteration, Alteration::SetKey { .. });
        match self {
            Self::AlterTable { alterations, .. } => alterations.iter().any(sets_key),
            _ => matches!(self, Self::Truncate { .. }),
        }
    }

    /// Whether it only changes the order of a table's files, which leaves the rows and the columns to the table's source.
    pub(crate) fn only_reorders(&self) -> bool {
        matches!(self, Self::AlterTable { alterations, .. } if matches!(alterations[..], [Alteration::SetOrder(_)]))
    }

    /// The alias for the `nth` table that a transaction creates. No real table has it.
    pub const fn alias(nth: u32) -> TableId {
        TableId((1 << 31) + nth)
    }

    pub fn is_alias(table: TableId) -> bool {
        table >= Self::alias(0)
    }

    pub fn policy(table: &RelationName, change: PolicyChange) -> Self {
        Self::Policy(PolicyDdl { table: table.clone(), change })
    }

    /// A plain `CREATE TABLE`.
    pub fn create_table(name: &str, schema: Schema, tablets: u32) -> Self {
        let name = name.into();
        let tablets = Some(tablets);
        Self::CreateTable {
            name,
            schema,
            tablets,
            if_not_exists: false,
            alias: Self::alias(0),
            is_from_the_past: false,
        }
    }

    /// Does to a transaction's private copy of the catalog what the log would, so that later statements can see it. A
    /// new table goes by its alias. Returns false if `IF [NOT] EXISTS` left nothing to do.
    pub fn preview(&self, catalog: &mut Catalog, role: RoleId) -> Result<bool> {
        let id = if let Self::CreateTable { alias, .. } = self { *alias } else { catalog.next.table };
        let edits = self.edits(catalog, id, role)?;
        edits.iter().try_for_each(|edit| check_edit(catalog, self.is_from_the_past(), edit))?;
        for edit in &edits {
            let moves =
                if let Edit::DropNamespace { name } = edit { catalog.move_departed_from(name) } else { Vec::new() };
            [edit].into_iter().chain(&moves).for_each(|edit| catalog.apply(Lsn::ZERO, edit));
        }
        Ok(!edits.is_empty())
    }

    /// Checks that `role` may run the statement, and returns its edits. `id` is for the new table, if there is one.
    pub(crate) fn edits(&self, catalog: &Catalog, id: TableId, role: RoleId) -> Result<Vec<Edit>> {
        self.authorize(catalog, role)?;
        let mut edits = self.authorized_edits(catalog, id, role)?;
        edits.iter().try_for_each(|edit| counter::check_pointers(catalog, edit))?;
        if let Self::CreateTable { name, .. } | Self::CreateView { name, .. } = self
            && !catalog.names.contains_key(name)
            && let object = Object::Relation(name.clone())
            && let acl = catalog.access.first_acl(role, &object)
            && acl != Acl::owned_by(RoleId::ADMIN)
        {
            edits.push(Edit::Access(AccessEdit::PutAcl(object, Arc::new(acl))));
        }
        Ok(edits)
    }

    /// Checks that `role` may run a statement about a table or view. One that names something absent passes.
    pub fn authorize(&self, catalog: &Catalog, role: RoleId) -> Result<()> {
        let access = &catalog.access;
        let exists = |name: &RelationName| catalog.names.contains_key(name);
        let check_owner = |name: &RelationName| access.check_owner(role, &Object::Relation(name.clone()));
        if let Some(name) = self.target().filter(|name| name.is_query_history() && exists(name))
            && !matches!(self, Self::Truncate { .. })
            && !self.upgrades_query_history()
        {
            refuse_system_schema(name.schema())?;
        }
        match self {
            Self::CreateView { name, or_replace: true, .. } if exists(name) => check_owner(name),
            Self::CreateTable { name, .. } | Self::CreateView { name, .. } => {
                access.check_schema(role, name.schema(), Privileges::CREATE)
            }
            Self::Truncate { name } if exists(name) => {
                access.check_named(role, name, Privileges::TRUNCATE)?;
                catalog.table_named(name).map_or(Ok(()), |table| catalog.check_unbound(role, table))
            }
            Self::AlterTable { name, alterations, .. } if exists(name) => {
                check_owner(name)?;
                let renames = alterations.iter().any(|it| matches!(it, Alteration::RenameTable { .. }));
                if renames { access.check_schema(role, name.schema(), Privileges::CREATE) } else { Ok(()) }
            }
            Self::DropTable { name, .. } | Self::DropView { name, .. } if exists(name) => {
                // A schema of `silt` is left out, so that an entry from before schemas had owners is decided as it was then.
                let owner = access.schema(name.schema()).owner;
                if owner != RoleId::ADMIN && access.has_rights_of(role, owner) { Ok(()) } else { check_owner(name) }
            }
            Self::AlterTable { .. } | Self::Truncate { .. } | Self::DropTable { .. } | Self::DropView { .. } => Ok(()),
            Self::RewriteView { name, owner, .. } if exists(name) && access.relation(name).owner == *owner => Ok(()),
            Self::RewriteView { name, .. } => {
                Err(Error::retry(format!("view \"{name}\" was changed meanwhile; nothing was written")))
            }
            Self::Adopt(Adoption { name, .. }) | Self::Counter(CounterDdl::Restart { user: name, .. }) => {
                check_owner(name)
            }
            Self::Source(_) => SourceDdl::authorize(catalog, role),
            Self::Policy(ddl) => ddl.authorize(catalog, role),
            Self::Access(_) | Self::Naming(_) | Self::Sequence(_) | Self::Counter(_) => access.acting(role).map(drop),
        }
    }

    /// Whether it only adds the columns that `silt.query_history` has gained since data version 17.
    fn upgrades_query_history(&self) -> bool {
        let is_gained = |alteration: &Alteration| {
            matches!(alteration, Alteration::AddColumn { column, if_not_exists: true }
                if ["cpu_ms", "bytes_read", "peak_bytes", "fingerprint"].contains(&&*column.name))
        };
        matches!(self, Self::AlterTable { alterations, .. } if !alterations.is_empty() && alterations.iter().all(is_gained))
    }

    fn authorized_edits(&self, catalog: &Catalog, id: TableId, role: RoleId) -> Result<Vec<Edit>> {
        let exists = |name: &RelationName| catalog.names.contains_key(name);
        match self {
            Self::CreateTable { name, if_not_exists: true, .. } if exists(name) => Ok(vec![]),
            Self::AlterTable { name, if_exists: true, .. }
            | Self::DropTable { name, if_exists: true, .. }
            | Self::DropView { name, if_exists: true, .. }
                if !exists(name) =>
            {
                Ok(vec![])
            }
            Self::CreateTable { name, schema, tablets, .. } => {
                if exists(name) || !name.is_query_history() {
                    check_free(catalog, name)?;
                }
                check_schema(name, schema)?;
                let replicas = place(catalog, tablets.unwrap_or(1))?;
                Ok(vec![Edit::CreateTable {
                    table: id,
                    name: name.clone(),
                    schema: Arc::new(schema.clone()),
                    replicas,
                }])
            }
            Self::AlterTable { name, alterations, .. } => {
                let table = table(catalog, name)?;
                if self.only_reorders() {
                    catalog.check_not_being_replaced(table.id)?;
                }
                // It comes first, so that no tablet ever holds rows under two keys.
                let truncate = self.empties_table().then_some(Edit::TruncateTable { table: table.id });
                Ok(truncate.into_iter().chain([alter(catalog, table, alterations)?]).collect())
            }
            Self::Truncate { name } => Ok(vec![Edit::TruncateTable { table: table(catalog, name)?.id }]),
            Self::DropTable { name, cascade, .. } => {
                table(catalog, name)?;
                drop_relation(catalog, name, *cascade)
            }
            Self::CreateView { name, view, or_replace } => {
                if !(*or_replace && matches!(catalog.names.get(name), Some(Relation::View(_)))) {
                    check_free(catalog, name)?;
                }
                if let Some(missing) = view.depends_on.iter().find(|name| !exists(name)) {
                    return Err(no_such_relation(missing));
                }
                if !name.is_temporary() && view.depends_on.iter().any(RelationName::is_temporary) {
                    return Err(bad_definition(format!(
                        "view \"{name}\" is permanent, and cannot read what is temporary"
                    )));
                }
                let above = views_over(catalog, [name]);
                if view.depends_on.iter().any(|used| used == name || above.contains(used)) {
                    return Err(bad_definition(format!("view \"{name}\" would depend on itself")));
                }
                let id = catalog.view_named(name).map_or(view.id.and(Some(catalog.next.view)), |replaced| replaced.id);
                Ok(vec![Edit::PutView { name: name.clone(), view: Arc::new(View { id, ..view.clone() }) }])
            }
            Self::DropView { name, cascade, .. } => {
                match catalog.names.get(name).ok_or_else(|| no_such_relation(name))? {
                    Relation::View(_) => drop_relation(catalog, name, *cascade),
                    Relation::Table(_) => Err(wrong_kind(name, "view")),
                }
            }
            Self::RewriteView { name, view, .. } => {
                let replacement = Self::CreateView { name: name.clone(), view: view.clone(), or_replace: true };
                replacement.authorized_edits(catalog, id, role)
            }
            Self::Access(ddl) => ddl.edits(catalog, role),
            Self::Naming(ddl) => ddl.edits(catalog, role),
            Self::Sequence(ddl) => ddl.edits(catalog, role),
            Self::Counter(ddl) => ddl.edits(catalog),
            Self::Policy(ddl) => ddl.edits(catalog),
            Self::Adopt(adoption) => adoption.edits(catalog, role),
            Self::Source(ddl) => ddl.edits(catalog),
        }
    }
}

fn table<'a>(catalog: &'a Catalog, name: &RelationName) -> Result<&'a Table> {
    match catalog.names.get(name).ok_or_else(|| no_such_relation(name))? {
        Relation::Table(id) => Ok(&catalog.tables[id]),
        Relation::View(_) => Err(wrong_kind(name, "table")),
    }
}

fn drop_relation(catalog: &Catalog, name: &RelationName, cascade: bool) -> Result<Vec<Edit>> {
    if !cascade {
        check_unused(catalog, name, "drop")?;
    }
    Ok(drop_with_views(catalog, &[name].into()))
}

/// Gives each new tablet to the delta nodes that have the fewest, preferring those that are running, and then
/// different zones.
pub(crate) fn place(catalog: &Catalog, tablets: u32) -> Result<Vec<Vec<NodeName>>> {
    if !(1..=MAX_TABLETS).contains(&tablets) {
        return Err(Error::invalid(SqlState::INVALID_PARAMETER, format!("tablets must be from 1 to {MAX_TABLETS}")));
    }
    let held_by = |name| catalog.tablets.values().filter(|tablet| tablet.replicas.contains(name)).count();
    let away = |state| matches!(state, MemberState::Draining | MemberState::Down);
    let nodes = catalog.members_with(Role::Delta).map(|node| (away(node.state), held_by(&node.name), &node.name));
    let mut nodes: Vec<_> = nodes.collect();
    let place_one = |_| {
        nodes.sort();
        if let Some(((.., first), others)) = nodes.split_first_mut() {
            others.sort_by_key(|(is_away, _, name)| (*is_away, catalog.are_in_one_zone(first, name)));
        }
        let chosen = nodes.iter_mut().take(REPLICAS).map(|(_, held, name)| {
            *held += 1;
            (*name).clone()
        });
        chosen.collect()
    };
    Ok((0..tablets).map(place_one).collect())
}

fn alter(catalog: &Catalog, table: &Table, alterations: &[Alteration]) -> Result<Edit> {
    let mut name = table.name.clone();
    let mut schema = Schema::clone(&table.schema);
    let is_ordinary = catalog.sources.feeding(table.id).is_none();
    let ends_a_hold =
        |it: &Alteration| matches!(it, Alteration::Marks(_) | Alteration::DropColumn { .. } | Alteration::MarkRemoval);
    if is_ordinary && !alterations.iter().all(ends_a_hold) {
        table.check_none_held()?;
    }
    for alteration in alterations {
        if let Alteration::RenameTable { to } = alteration {
            check_free(catalog, to)?;
            check_unused(catalog, &table.name, "rename")?;
            name.clone_from(to);
        } else {
            // Raised even for a no-op, so that a writer who predicted another result of it cannot match by chance.
            schema.version = table.schema.version.next();
            alter_column(table, |id| id == table.id || Ddl::is_alias(id), &mut schema, alteration)?;
        }
    }
    if is_ordinary {
        schema.remove_idle_marks();
    }
    check_schema(&name, &schema)?;
    Ok(Edit::AlterTable { table: table.id, name, schema: Arc::new(schema) })
}

pub fn wrong_kind(name: &RelationName, kind: &str) -> Error {
    Error::invalid(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" is not a {kind}"))
}

fn is_of(value: &Value, ty: ColumnType) -> bool {
    match (value, ty) {
        (Value::Null, _) => true,
        (Value::Int(int), ColumnType::SmallInt) => i16::try_from(*int).is_ok(),
        (Value::Int(int), ColumnType::Int) => i32::try_from(*int).is_ok(),
        (Value::Int(_), _) => ty.class() == Class::Int,
        (Value::Float(_), _) => ty.class() == Class::Float,
        (Value::Bytes(_), _) => ty.class() == Class::Bytes,
        (Value::Decimal(decimal), ColumnType::Numeric { precision, .. }) => {
            decimal.unsigned_abs() < 10_u128.pow(precision.into())
        }
        (Value::Decimal(_), _) => false,
        (Value::Numeric(bytes), _) => ty.class() == Class::Numeric && silt_core::Numeric::decode(bytes).is_ok(),
    }
}

fn bad_definition(message: String) -> Error {
    Error::invalid(SqlState::INVALID_TABLE_DEFINITION, message)
}
