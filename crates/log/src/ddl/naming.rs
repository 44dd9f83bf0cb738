//! Statements about schemas, and about what tables and views are called and how they are described. None touches a row.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::access::{AccessEdit, Acl, FutureObjects, Object, Privileges, RoleId, denied};
use silt_core::catalog::{Annotations, Catalog, Edit, Namespace, OnCommit, Relation, refuse_system_schema};
use silt_core::error::SqlState;
use silt_core::names::{SYSTEM_SCHEMAS, is_temporary_schema, no_such_relation, no_such_schema};
use silt_core::{ColumnId, Error, NodeName, RelationName, Result, TableId};

use super::dependents::drop_with_views;

const MAX_SCHEMAS: usize = 100_000;
const MAX_SCHEMA_NAME_BYTES: usize = 255;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NamingDdl {
    CreateSchema {
        name: String,
        owner: RoleId,
        if_not_exists: bool,
    },
    /// Makes the schema for the temporary tables of a session on this node, unless it exists.
    CreateTemporarySchema {
        name: String,
        node: NodeName,
    },
    DropSchema {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    RenameSchema {
        name: String,
        to: String,
    },
    CommentOnSchema {
        name: String,
        comment: Option<String>,
    },
    /// Gives a table or view another name, another schema or both. The views over it follow it.
    Rename {
        name: RelationName,
        to: RelationName,
    },
    /// Sets or removes the comment of a table or view, or of one of its columns.
    Comment {
        name: RelationName,
        column: Option<ColumnId>,
        comment: Option<String>,
    },
    SetOnCommit {
        name: RelationName,
        action: OnCommit,
    },
    /// Only older log entries have this. It fails the transaction if the name has come to mean anything but this table. See
    /// [`Premise`](super::Premise).
    ExpectTable {
        name: RelationName,
        table: TableId,
    },
}

impl NamingDdl {
    /// Checks that `actor` may run the statement, and returns the edits that it comes to.
    pub(super) fn edits(&self, catalog: &Catalog, actor: RoleId) -> Result<Vec<Edit>> {
        let access = &catalog.access;
        match self {
            Self::CreateSchema { name, owner, if_not_exists } => {
                access.check_database(actor, Privileges::CREATE)?;
                if !access.may_become(actor, *owner) {
                    return Err(denied(format!("must be member of role \"{}\"", access.acting(*owner)?.name)));
                }
                access.acting(*owner)?;
                if *if_not_exists && (catalog.namespaces.contains(name) || SYSTEM_SCHEMAS.contains(&&**name)) {
                    return Ok(Vec::new());
                }
                check_schema_name(catalog, name)?;
                let acl = access.first_acl(*owner, &Object::Namespace(name.clone()));
                Ok(vec![new_namespace(catalog, name, None)?, put_acl(name, acl)])
            }
            Self::CreateTemporarySchema { name, .. } if !is_temporary_schema(name) => Err(reserved(name)),
            Self::CreateTemporarySchema { name, .. } if catalog.namespaces.contains(name) => Ok(Vec::new()),
            Self::CreateTemporarySchema { name, node } => Ok(vec![new_namespace(catalog, name, Some(node.clone()))?]),
            Self::DropSchema { name, if_exists, cascade } => {
                refuse_system_schema(name)?;
                if *if_exists && !catalog.namespaces.contains(name) {
                    return Ok(Vec::new());
                }
                let namespace = owned_namespace(catalog, actor, name)?;
                let sequences = namespace.unused_sequences.keys().map(String::as_str);
                let mut contents = catalog.names_in(name).map(RelationName::name).chain(sequences);
                if let Some(inside) = contents.next().filter(|_| !cascade) {
                    let message = format!("cannot drop schema \"{name}\" because \"{inside}\" is in it");
                    return Err(Error::invalid(SqlState::DEPENDENT_OBJECTS, message));
                }
                Ok(drop_schema(catalog, name))
            }
            Self::RenameSchema { name, to } => {
                let namespace = owned_namespace(catalog, actor, name)?;
                access.check_database(actor, Privileges::CREATE)?;
                check_schema_name(catalog, to)?;
                let moved = catalog.names_in(name).map(|old| (old.clone(), RelationName::new(to, old.name())));
                let defaults = access.creators_in(name).into_iter().map(|creator| {
                    let acl = access.defaults[&(creator, FutureObjects::RelationsIn(name.clone()))].clone();
                    Edit::Access(AccessEdit::PutDefaults(FutureObjects::RelationsIn(to.clone()), acl))
                });
                let edits = [
                    Edit::PutNamespace { name: to.clone(), namespace },
                    put_acl(to, access.schema(name).clone()),
                    Edit::Rename(moved.collect()),
                    Edit::DropNamespace { name: name.clone() },
                ];
                Ok(edits.into_iter().chain(defaults).collect())
            }
            Self::CommentOnSchema { name, comment } => {
                let namespace = Namespace { comment: comment.clone(), ..owned_namespace(catalog, actor, name)? };
                Ok(vec![Edit::PutNamespace { name: name.clone(), namespace }])
            }
            Self::Rename { name, to } => {
                check_owns(catalog, actor, name)?;
                if name.schema() != to.schema() && (name.is_temporary() || to.is_temporary()) {
                    return Err(Error::unsupported("nothing can be moved into or out of a temporary schema"));
                }
                check_free(catalog, to)?;
                access.check_schema(actor, to.schema(), Privileges::CREATE)?;
                Ok(vec![Edit::Rename(BTreeMap::from([(name.clone(), to.clone())]))])
            }
            Self::Comment { name, column, comment } => {
                annotate(catalog, actor, name, |annotations| match (column, comment.clone()) {
                    (None, comment) => annotations.comment = comment,
                    (Some(column), Some(comment)) => drop(annotations.column_comments.insert(*column, comment)),
                    (Some(column), None) => drop(annotations.column_comments.remove(column)),
                })
            }
            Self::SetOnCommit { name, .. } if !name.is_temporary() => {
                Err(Error::invalid(SqlState::INVALID_TABLE_DEFINITION, "ON COMMIT is only for temporary tables"))
            }
            Self::SetOnCommit { name, action } => annotate(catalog, actor, name, |it| it.on_commit = *action),
            Self::ExpectTable { name, table } => match catalog.names.get(name) {
                Some(other) if *other != Relation::Table(*table) => {
                    Err(Error::retry(format!("{name} was replaced meanwhile; nothing was written")))
                }
                _ => Ok(Vec::new()),
            },
        }
    }
}

/// Drops a schema, everything in it, and the views elsewhere that depend on those.
pub(crate) fn drop_schema(catalog: &Catalog, name: &str) -> Vec<Edit> {
    let mut edits = drop_with_views(catalog, &catalog.names_in(name).collect());
    edits.push(Edit::DropNamespace { name: name.to_owned() });
    edits
}

/// Checks that a new table, view or sequence could have this name.
pub(super) fn check_free(catalog: &Catalog, name: &RelationName) -> Result<()> {
    if catalog.names.contains_key(name) || catalog.namespaces.unused_sequence(name).is_some() {
        return Err(already_exists(name));
    }
    if catalog.namespaces.contains(name.schema()) { Ok(()) } else { Err(no_such_schema(name.schema())) }
}

pub(super) fn already_exists(name: &RelationName) -> Error {
    Error::invalid(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
}

fn check_owns(catalog: &Catalog, actor: RoleId, name: &RelationName) -> Result<()> {
    catalog.names.get(name).ok_or_else(|| no_such_relation(name))?;
    catalog.access.check_owner(actor, &Object::Relation(name.clone()))
}

fn annotate(
    catalog: &Catalog,
    actor: RoleId,
    name: &RelationName,
    change: impl FnOnce(&mut Annotations),
) -> Result<Vec<Edit>> {
    check_owns(catalog, actor, name)?;
    let mut annotations = catalog.annotations.get(name).cloned().unwrap_or_default();
    change(Arc::make_mut(&mut annotations));
    Ok(vec![Edit::Annotate { name: name.clone(), annotations }])
}

/// A copy of a namespace that exists and that `actor` owns.
fn owned_namespace(catalog: &Catalog, actor: RoleId, name: &str) -> Result<Namespace> {
    refuse_system_schema(name)?;
    let namespace = catalog.namespaces.by_name.get(name).ok_or_else(|| no_such_schema(name))?;
    catalog.access.check_owner(actor, &Object::Namespace(name.to_owned()))?;
    Ok(namespace.clone())
}

fn new_namespace(catalog: &Catalog, name: &str, session_node: Option<NodeName>) -> Result<Edit> {
    if catalog.namespaces.by_name.len() >= MAX_SCHEMAS {
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "there are too many schemas"));
    }
    let namespace = Namespace { id: catalog.namespaces.next_id, session_node, ..Namespace::default() };
    Ok(Edit::PutNamespace { name: name.to_owned(), namespace })
}

fn put_acl(schema: &str, acl: Acl) -> Edit {
    Edit::Access(AccessEdit::PutAcl(Object::Namespace(schema.to_owned()), Arc::new(acl)))
}

fn check_schema_name(catalog: &Catalog, name: &str) -> Result<()> {
    if name.is_empty() || name.starts_with("pg_") || name.contains('\0') {
        return Err(reserved(name));
    }
    if catalog.namespaces.contains(name) || SYSTEM_SCHEMAS.contains(&name) {
        return Err(Error::invalid(SqlState::DUPLICATE_SCHEMA, format!("schema \"{name}\" already exists")));
    }
    if name.len() > MAX_SCHEMA_NAME_BYTES {
        let message = format!("a schema's name can have at most {MAX_SCHEMA_NAME_BYTES} bytes");
        return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, message));
    }
    Ok(())
}

fn reserved(name: &str) -> Error {
    Error::invalid(SqlState::RESERVED_NAME, format!("schema name {name:?} is reserved"))
}
