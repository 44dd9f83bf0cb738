//! Giving a table the rows of one from the past, which is how `CLONE`, `RESTORE TABLE` and `UNDROP` all end.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::access::{AccessEdit, Acl, Object, RoleId, denied};
use silt_core::catalog::{Annotations, Catalog, Departure, Edit, LineageEdit, Load, Role, TableLineage};
use silt_core::error::SqlState;
use silt_core::{Error, JobId, Lsn, NodeName, RelationName, Result, TableId};

/// Replaces all of a table's rows with the files of a [copy](silt_core::catalog::TableCopy).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Adoption {
    pub name: RelationName,
    pub load: JobId,
    /// What a dropped table gets back with its rows.
    pub acl: Option<Acl>,
    pub annotations: Option<Arc<Annotations>>,
    #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
    pub kind: AdoptionKind,
    /// When the rights to a table that is gone were judged. They cannot be checked again, so any later revocation fails the commit.
    #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
    pub judged_at: Option<Lsn>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum AdoptionKind {
    /// Every adoption of data version 16 is decided as this.
    #[default]
    Clone,
    Restore,
    /// The table becomes the one that was dropped under its name at this LSN.
    Undrop {
        dropped_at: Lsn,
        lineage: Arc<TableLineage>,
    },
}

impl Adoption {
    pub fn new(name: RelationName, load: JobId) -> Self {
        Self { name, load, acl: None, annotations: None, kind: AdoptionKind::Clone, judged_at: None }
    }

    /// The catalog is that before the commit, since the statement has seen its own transaction's revocations.
    pub(crate) fn check_unrevoked(&self, catalog: &Catalog) -> Result<()> {
        if self.judged_at.is_some() && catalog.access.last_revocation > self.judged_at {
            return Err(Error::retry("privileges were revoked meanwhile; nothing was written"));
        }
        Ok(())
    }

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
        let table = super::table(catalog, &name)?;
        let mut edits = commit_load(catalog, load, table.id)?;
        if self.kind == AdoptionKind::Restore {
            edits.insert(0, Edit::Lineage(LineageEdit::KeepFamily(table.id)));
        }
        edits.extend(annotations.map(|annotations| Edit::Annotate { name: name.clone(), annotations }));
        if let Some(mut acl) = acl {
            if !access.has_rights_of(role, acl.owner) {
                return Err(denied(format!("must be owner of relation {name}")));
            }
            acl.owner = if access.roles.contains_key(&acl.owner) { acl.owner } else { role };
            acl.grants.retain(|grantee, _| *grantee == RoleId::PUBLIC || access.roles.contains_key(grantee));
            let acl = Arc::new(acl);
            edits.push(match self.kind.clone() {
                AdoptionKind::Undrop { dropped_at, lineage } => {
                    let departed = catalog.history.departed.get(&Departure::Dropped(name.clone()));
                    if departed.is_none_or(|it| it.at != dropped_at || it.is_undropped) {
                        let message = format!("the dropped table {name} expired or was undropped meanwhile");
                        return Err(Error::retry(message + "; nothing was written"));
                    }
                    Edit::Lineage(LineageEdit::Undrop { table: table.id, lineage, acl })
                }
                AdoptionKind::Clone | AdoptionKind::Restore => {
                    Edit::Access(AccessEdit::PutAcl(Object::Relation(name), acl))
                }
            });
        }
        if let AdoptionKind::Undrop { lineage, .. } = &self.kind {
            edits.extend(catalog.share_again(table, lineage));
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
