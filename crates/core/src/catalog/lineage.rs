//! Which table of the past a table of today is.
//!
//! `UNDROP` and a source's new copy each make a table with a new id, which users take for the one that they had. So a table and each
//! of its columns have an *identity*: the ids that they had first. Rights and dropped columns are followed into [the past](crate::past)
//! by that.
//!
//! ```text
//! CREATE TABLE t    DROP TABLE t    UNDROP TABLE t    CREATE TABLE c CLONE t
//! id 4              departed        id 9              id 10
//! identity 4        identity 4      identity 4        identity 10, of family 4
//! ```
//!
//! An identity has at most one holder: a table, or a dropped table that has not been brought back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Catalog, Departure, Table};
use crate::access::{Acl, RoleId};
use crate::{Column, ColumnId, TableId};

/// It is empty for a table that is the first of its identity.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableLineage {
    pub(super) identity: Option<TableId>,
    /// The identities of the columns that an earlier table had too.
    columns: BTreeMap<ColumnId, (TableId, ColumnId)>,
    /// The [families](Table::family) that it was of before it was restored from another.
    former_families: BTreeSet<TableId>,
    /// The ids that it had before each `UNDROP`, by which columns from before data version 18 may name it as their lender.
    pub(super) dropped_as: BTreeSet<TableId>,
}

impl TableLineage {
    /// That of a table with these columns which takes the place of `old`. A column continues the one that has its name.
    pub fn after(old: &Table, columns: &[Column]) -> Self {
        let continued = |new: &Column| Some((new.id, old.column_identity(old.schema.column_named(&new.name)?)));
        Self {
            identity: Some(old.identity()),
            columns: columns.iter().filter_map(continued).collect(),
            former_families: old.lineage.former_families.clone(),
            dropped_as: BTreeSet::new(),
        }
    }

    pub fn after_undrop(dropped: &Table) -> Self {
        let dropped_as = dropped.lineage.dropped_as.iter().copied().chain([dropped.id]).collect();
        Self { dropped_as, ..Self::after(dropped, &dropped.schema.columns) }
    }
}

impl Table {
    pub fn identity(&self) -> TableId {
        self.lineage.identity.unwrap_or(self.id)
    }

    fn column_identity(&self, column: &Column) -> (TableId, ColumnId) {
        self.lineage.columns.get(&column.id).copied().unwrap_or((self.id, column.id))
    }

    /// Each of its visible columns, with what that is in `other`. Only names connect the columns of two different tables.
    pub fn columns_in<'a>(&'a self, other: &'a Table) -> Vec<(&'a Column, Option<&'a Column>)> {
        let is_same = self.identity() == other.identity();
        let key = |table: &Table, column: &'a Column| {
            (is_same.then(|| table.column_identity(column)), (!is_same).then_some(&column.name))
        };
        let theirs = BTreeMap::from_iter(other.schema.visible_columns().iter().map(|it| (key(other, it), it)));
        self.schema.visible_columns().iter().map(|it| (it, theirs.get(&key(self, it)).copied())).collect()
    }

    /// Whether either may have rows of the other, through `CLONE` or `RESTORE TABLE`.
    pub fn is_related_to(&self, other: &Table) -> bool {
        self.families().any(|family| other.families().any(|theirs| theirs == family))
    }

    fn families(&self) -> impl Iterator<Item = TableId> {
        [self.family(), self.identity()].into_iter().chain(self.lineage.former_families.iter().copied())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LineageEdit {
    /// Makes a new table the one that was last dropped under its name. Its list takes no right from anyone, and so is no revocation.
    Undrop { table: TableId, lineage: Arc<TableLineage>, acl: Arc<Acl> },
    /// Makes a source's copy the mirror that it replaces. The same entry drops that.
    Replace { old: TableId, new: TableId },
    /// Keeps the table related to its family, though it is about to take the rows of another.
    KeepFamily(TableId),
    /// Gives one role's dropped and truncated tables to another.
    Reassign { from: RoleId, to: RoleId },
}

impl Catalog {
    /// What a table of an older catalog is in this one, under any name or id.
    pub fn successor_of(&self, table: &Table) -> Option<&Arc<Table>> {
        self.tables.get(&table.id).or_else(|| self.tables.values().find(|it| it.identity() == table.identity()))
    }

    /// Whether a dropped table, as this data version saved it, may have come back and no longer be the role's. Before version 17
    /// nothing recorded an `UNDROP`, so any later relative may be this very table.
    pub fn may_be_anothers_now(&self, dropped: &Table, data_version: u16, role: RoleId) -> bool {
        let is_anothers = |it: &Table| !self.access.has_rights_of(role, self.access.relation(&it.name).owner);
        data_version < 17
            && self.tables.values().any(|it| it.id > dropped.id && it.is_related_to(dropped) && is_anothers(it))
    }

    pub(super) fn edit_lineage(&mut self, edit: &LineageEdit) {
        match edit {
            LineageEdit::Undrop { table, lineage, acl } => {
                let table = Arc::make_mut(&mut self.tables[table]);
                table.lineage = lineage.clone();
                Arc::make_mut(&mut self.access).relations.insert(table.name.clone(), acl.clone());
                Arc::make_mut(&mut self.history.departed[&Departure::Dropped(table.name.clone())]).is_undropped = true;
            }
            LineageEdit::Replace { old, new } => {
                let old = self.tables[old].clone();
                let new = Arc::make_mut(&mut self.tables[new]);
                new.lineage = Arc::new(TableLineage::after(&old, &new.schema.columns));
                new.family = Some(old.family());
            }
            LineageEdit::KeepFamily(table) => {
                let table = Arc::make_mut(&mut self.tables[table]);
                let family = table.family();
                Arc::make_mut(&mut table.lineage).former_families.insert(family);
            }
            LineageEdit::Reassign { from, to } => {
                for (key, _) in self.history.departed.clone().iter().filter(|(_, it)| it.owner == *from) {
                    Arc::make_mut(&mut self.history.departed[key]).owner = *to;
                }
            }
        }
    }
}
