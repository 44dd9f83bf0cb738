//! Tables as they were just before `DROP TABLE` or `TRUNCATE`, which are said to have *departed*.
//!
//! Neither statement waits for the store. The replicas keep the rows that the table had in the delta, and the next checkpoint saves
//! all the tables that have departed since the last in one manifest of their own.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Annotations, COPIES_SCHEMA, Catalog, Checkpoint, Counter, Relation, Table, Tablet};
use crate::access::{Acl, RoleId};
use crate::names::SYSTEM_SCHEMAS;
use crate::{ColumnId, CounterId, Lsn, RelationName, SequenceId, TableId, UnixMillis};

/// Only the last of each is kept, so a tool that drops the same names in every run adds nothing to the catalog.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Departure {
    Dropped(RelationName),
    Truncated(TableId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DepartedTable {
    pub at: Lsn,
    pub table: TableId,
    /// Its id in the manifest that saves it. Its own would not do, since a table can be truncated again meanwhile.
    pub stand_in: TableId,
    /// Read it through [`Self::identity`].
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub identity: Option<TableId>,
    /// Whether `UNDROP` has given its identity to a table. Its rows are then that table's to grant, and no longer the `owner`'s.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub is_undropped: bool,
    /// It follows `REASSIGN OWNED`, as the owner in its manifest does not.
    pub owner: RoleId,
    /// As they were then. Its manifest lacks them, and the catalog keeps them for as long as it keeps this.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub counters: BTreeMap<CounterId, Counter>,
    /// Only before data version 18: of its columns that name a lender. It moves on if that lender loses its sequence.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub borrowed: BTreeMap<ColumnId, ColumnNumbering>,
    pub rows: DepartedRows,
    /// What the store lacked when a checkpoint tried to save its rows. If it is saved all the same, that is as steps of the log.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub damage: Option<String>,
    /// The steady time of the first checkpoint after it, once that has finished.
    pub passed: Option<UnixMillis>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DepartedRows {
    Unsaved(Arc<UnsavedTable>),
    Saved(Checkpoint),
    /// A checkpoint finished without them, and no reason was recorded.
    Lost,
    /// With the reason, for whoever asks for them.
    GivenUp(String),
}

/// How far the values of a column had come, before data version 18.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnNumbering {
    /// The sequence that gave them, which may be its lender's.
    pub sequence: SequenceId,
    /// The first value that no node had reserved.
    pub next: i128,
    pub(super) lender: Option<(TableId, ColumnId)>,
}

/// All that the catalog had of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnsavedTable {
    pub table: Arc<Table>,
    pub tablets: Vec<Arc<Tablet>>,
    acl: Acl,
    annotations: Option<Arc<Annotations>>,
}

impl DepartedTable {
    /// The [identity](Table::identity) that the table had.
    pub fn identity(&self) -> TableId {
        self.identity.unwrap_or(self.table)
    }

    pub fn saved(&self) -> Option<&Checkpoint> {
        if let DepartedRows::Saved(saved) = &self.rows { Some(saved) } else { None }
    }

    /// Whether no manifest has its last rows, although they are not lost. An operator may give such a table up.
    pub fn lacks_saved_rows(&self) -> bool {
        self.unsaved().is_some() || (self.saved().is_some() && self.damage.is_some())
    }

    pub fn unsaved(&self) -> Option<&UnsavedTable> {
        if let DepartedRows::Unsaved(unsaved) = &self.rows { Some(unsaved) } else { None }
    }
}

impl Catalog {
    /// Whether a drop or a truncation of this table can be undone.
    pub fn has_history(&self, table: &Table) -> bool {
        self.history.retention_ms > 0
            && !table.name.is_temporary()
            && !SYSTEM_SCHEMAS.contains(&table.name.schema())
            && table.name.schema() != COPIES_SCHEMA
    }

    /// Whether the table's rows would be kept, if the entry at `lsn` dropped or truncated it. Those that no snapshot has seen are not.
    pub fn would_keep(&self, lsn: Lsn, table: &Table) -> bool {
        self.has_history(table) && self.tablets_of(table).any(|tablet| tablet.born < lsn)
    }

    /// The saved tables that a restore from the last checkpoint could have, by their stand-ins. The log may be all that has the one which
    /// has since taken such a table's place.
    pub fn restorable_departed(&self) -> impl Iterator<Item = (TableId, &Checkpoint)> {
        let last = self.checkpoint.as_ref().map_or(Lsn::ZERO, |last| last.lsn);
        let displaced = self.history.displaced.iter().filter(move |(_, (at, _))| *at > last);
        let saved = self.history.departed.values().filter_map(|it| Some((it.stand_in, it.saved()?)));
        saved.chain(displaced.map(|(&stand_in, (_, saved))| (stand_in, saved)))
    }

    /// Every manifest of the past whose objects must be spared. One may come several times.
    pub fn spared_history(&self) -> impl Iterator<Item = &Checkpoint> {
        let snapshots = self.history.checkpoints.values().map(|kept| &kept.checkpoint);
        snapshots.chain(self.restorable_departed().map(|(_, saved)| saved))
    }

    /// The name by which it would be brought back. A table that was truncated may have been dropped since.
    pub fn name_of_departed<'a>(&'a self, departure: &'a Departure) -> Option<&'a RelationName> {
        let dropped_as = |id| {
            self.history.departed.iter().find_map(|(key, departed)| match key {
                Departure::Dropped(name) if departed.table == id => Some(name),
                _ => None,
            })
        };
        match *departure {
            Departure::Dropped(ref name) => Some(name),
            Departure::Truncated(id) => self.tables.get(&id).map(|table| &table.name).or_else(|| dropped_as(id)),
        }
    }

    /// Call it before the table's tablets are removed.
    pub(super) fn note_departure(&mut self, at: Lsn, id: TableId, departure: Departure) {
        if self.would_keep(at, &self.tables[&id]) {
            let departed = Arc::new(self.departing(at, id));
            self.history.set_departed(at, departure, Some(departed));
        }
    }

    /// What is to be kept of a table that the entry at `at` is about to drop or truncate.
    pub fn departing(&self, at: Lsn, id: TableId) -> DepartedTable {
        let mut table = self.tables[&id].clone();
        if !table.row_security.policies.is_empty() {
            Arc::make_mut(&mut table).row_security = Arc::new(self.detached(&self.tables[&id].row_security));
        }
        let tablets = Vec::from_iter(self.tablets_of(&table).cloned());
        // A tablet departs only once.
        let stand_in = TableId(tablets[0].id.0);
        let acl = self.access.relation(&table.name).clone();
        let annotations = self.annotations.get(&table.name).cloned();
        let owner = acl.owner;
        let identity = table.lineage.identity;
        let (counters, borrowed) = (self.counters_of(&table), self.borrowed_by(&table));
        let rows = DepartedRows::Unsaved(Arc::new(UnsavedTable { table, tablets, acl, annotations }));
        DepartedTable {
            at,
            table: id,
            stand_in,
            identity,
            is_undropped: false,
            owner,
            counters,
            borrowed,
            rows,
            damage: None,
            passed: None,
        }
    }

    /// A catalog that has only the unsaved among these tables, each with its stand-in for an id and for a name.
    pub fn of_departed<'a>(&self, departed: impl IntoIterator<Item = &'a DepartedTable>) -> Self {
        let mut catalog = Self { rules: self.rules, ..Self::new(self.epoch) };
        for (id, unsaved) in departed.into_iter().filter_map(|it| Some((it.stand_in, it.unsaved()?))) {
            let name = RelationName::new(unsaved.table.name.schema(), id.to_string());
            let family = Some(unsaved.table.family());
            catalog
                .tables
                .insert(id, Arc::new(Table { id, name: name.clone(), family, ..Table::clone(&unsaved.table) }));
            for tablet in &unsaved.tablets {
                catalog.tablets.insert(tablet.id, Arc::new(Tablet { table: id, ..Tablet::clone(tablet) }));
            }
            catalog.annotations.extend(unsaved.annotations.clone().map(|annotations| (name.clone(), annotations)));
            Arc::make_mut(&mut catalog.access).relations.insert(name.clone(), Arc::new(unsaved.acl.clone()));
            catalog.names.insert(name, Relation::Table(id));
        }
        catalog
    }
}
