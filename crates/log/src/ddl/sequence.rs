//! Statements about the sequences that no column uses yet.
//!
//! A sequence gives values only as part of a column's definition. But `pg_dump` creates the sequence of a `SERIAL` column
//! in one statement, and makes it the column's default in a later one. Between the two it waits in its schema.

use serde::{Deserialize, Serialize};
use silt_core::access::{Privileges, RoleId, denied};
use silt_core::catalog::{Catalog, Edit, UnusedSequence};
use silt_core::error::SqlState;
use silt_core::{ColumnType, Error, RelationName, Result, Sequence, SequenceId};

use super::naming::{already_exists, check_free};
use crate::access::new_owner;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SequenceDdl {
    Create {
        name: RelationName,
        sequence: Sequence,
        if_not_exists: bool,
    },
    SetOwner {
        name: RelationName,
        id: SequenceId,
        owner: String,
    },
    /// Drops the sequence, or gives it up to the column whose default the same transaction sets.
    Remove {
        name: RelationName,
        id: SequenceId,
    },
}

impl SequenceDdl {
    /// Checks that `actor` may run the statement, and returns the edits that it comes to.
    pub(super) fn edits(&self, catalog: &Catalog, actor: RoleId) -> Result<Vec<Edit>> {
        let (name, unused) = match self {
            Self::Create { name, sequence, if_not_exists } => {
                catalog.access.check_schema(actor, name.schema(), Privileges::CREATE)?;
                let is_taken = catalog.columns_with_sequence(name).next().is_some();
                match if is_taken { Err(already_exists(name)) } else { check_free(catalog, name) } {
                    Err(error) if *if_not_exists && error.sql_state() == SqlState::DUPLICATE_TABLE => {
                        return Ok(vec![]);
                    }
                    checked => checked?,
                }
                if !sequence.suits(ColumnType::BigInt) {
                    return Err(Error::invalid(
                        SqlState::INVALID_PARAMETER,
                        format!("sequence \"{name}\" is not valid"),
                    ));
                }
                (name, Some(UnusedSequence { sequence: *sequence, owner: actor }))
            }
            Self::SetOwner { name, id, owner } => {
                let unused = owned(catalog, actor, name, *id)?;
                (name, Some(UnusedSequence { owner: new_owner(&catalog.access, actor, owner)?, ..unused }))
            }
            Self::Remove { name, id } => owned(catalog, actor, name, *id).map(|_| (name, None))?,
        };
        Ok(vec![Edit::SetUnusedSequence { name: name.clone(), unused }])
    }
}

/// The sequence that a statement found under this name, if it is still there and `actor` owns it.
fn owned(catalog: &Catalog, actor: RoleId, name: &RelationName, id: SequenceId) -> Result<UnusedSequence> {
    let changed = || Error::retry(format!("sequence \"{name}\" was changed meanwhile; nothing was written"));
    let unused = catalog.namespaces.unused_sequence(name).filter(|it| it.sequence.id == id).ok_or_else(changed)?;
    let owns = catalog.access.has_rights_of(actor, unused.owner);
    if owns { Ok(*unused) } else { Err(denied(format!("must be owner of sequence {name}"))) }
}
