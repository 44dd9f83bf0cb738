//! Giving a table the rows of one from the past, which is how `CLONE`, `RESTORE TABLE` and `UNDROP` all end.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::access::{AccessEdit, Acl, Object, RoleId, denied};
use silt_core::catalog::{Annotations, Catalog, Edit, Load, Role};
use silt_core::error::SqlState;
use silt_core::{Error, JobId, NodeName, RelationName, Result, TableId};

/// Replaces all of a table's rows with the files of a [copy](silt_core::catalog::TableCopy).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Adoption {
    pub name: RelationName,
    pub load: JobId,
    /// What a dropped table gets back with its rows.
    pub acl: Option<Acl>,
    pub annotations: Option<Arc<Annotations>>,
}

impl Adoption {
    /// Once nothing keeps them, the shared files may be deleted at any time. The catalog is that before the commit, since the collector
    /// sees none in the middle of one.
    pub(crate) fn check_kept(&self, catalog: &Catalog) -> Result<()> {
        if !open_load(catalog, self.load)?.copy.as_ref().is_some_and(|copy| catalog.history.keeps(&copy.manifest)) {
            let message = "the snapshot expired or was dropped meanwhile; nothing was written";
            return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message));
        }
        Ok(())
    }

    pub(super) fn edits(&self, catalog: &Catalog, role: RoleId) -> Result<Vec<Edit>> {
        let Self { name, acl, annotations, .. } = self.clone();
        let (access, load) = (&catalog.access, open_load(catalog, self.load)?);
        let mut edits = commit_load(catalog, load, super::table(catalog, &name)?.id)?;
        edits.extend(annotations.map(|annotations| Edit::Annotate { name: name.clone(), annotations }));
        if let Some(mut acl) = acl {
            if !access.has_rights_of(role, acl.owner) {
                return Err(denied(format!("must be owner of relation {name}")));
            }
            acl.owner = if access.roles.contains_key(&acl.owner) { acl.owner } else { role };
            acl.grants.retain(|grantee, _| *grantee == RoleId::PUBLIC || access.roles.contains_key(grantee));
            edits.push(Edit::Access(AccessEdit::PutAcl(Object::Relation(name), Arc::new(acl))));
        }
        Ok(edits)
    }
}

/// The load, unless it has been aborted.
pub fn open_load(catalog: &Catalog, id: JobId) -> Result<&Arc<Load>> {
    catalog.loads.get(&id).ok_or_else(|| Error::retry(format!("load {id} was aborted; nothing was written")))
}

/// The edits that make a load's files all that a table has.
pub(crate) fn commit_load(catalog: &Catalog, load: &Load, table: TableId) -> Result<Vec<Edit>> {
    if load.replicas.is_empty() {
        return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, "the load has not been placed"));
    }
    // A delta node may have left the cluster since the load was placed.
    let is_delta = |name: &NodeName| catalog.members.get(name).is_some_and(|member| member.role == Role::Delta);
    let mut replicas = load.replicas.clone();
    replicas.iter_mut().for_each(|replicas| replicas.retain(is_delta));
    if replicas.iter().any(Vec::is_empty) {
        return Err(Error::retry("the delta nodes that were to hold the load have left; nothing was written"));
    }
    let replacement = (replicas != load.replicas).then_some(Edit::PlaceLoad { load: load.id, replicas });
    Ok(replacement.into_iter().chain([Edit::CommitLoad { load: load.id, table }]).collect())
}
