//! Loads: statements that read objects on many nodes, and write objects of their own as they go.
//!
//! A load takes its id from the same sequence as jobs do, and its objects are named and collected as a job's are. Unlike a
//! job it reads nothing of the database, so it holds back neither the horizon nor a checkpoint, however long it runs.

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{Catalog, File};
use crate::{FileId, HashRange, JobId, Lsn, NodeName, ObjectName, SchemaVersion, TableId, UnixMillis};

/// An open load. Its objects are kept until it commits or is aborted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Load {
    pub id: JobId,
    /// The table that it fills, or that it copies. That one may be gone.
    pub table: TableId,
    pub begun_at: UnixMillis,
    /// The query node that runs the statement.
    pub coordinator: NodeName,
    /// Absent for a copy, and if its rows are to go through the log. Such a load is only ever aborted, once its rows have been read back.
    pub bulk: Option<BulkLoad>,
    /// The base files that it has announced.
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub files: OrdMap<FileId, Arc<File>>,
    /// The replicas of each of its tablets. They are chosen when all its files have been announced, and are empty until then.
    pub replicas: Vec<Vec<NodeName>>,
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub copy: Option<TableCopy>,
    /// For a bulk load that appends, the hash ranges of the table's tablets. The new tablets take over their files too.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub appends_to: Option<Vec<HashRange>>,
}

/// The terms of a load that shares the base files of a table in a kept manifest, under new ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableCopy {
    pub manifest: ObjectName,
    /// Those of that table's tablets.
    pub hash_ranges: Vec<HashRange>,
    /// The [family](super::Table::family) that the table which adopts it will be of.
    pub family: TableId,
    /// The table whose files it is to replace, if that exists already.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub replaces: Option<TableId>,
    /// How many copies its transaction holds already. One from before data version 18 does not say, and counts as a load.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub follows: Option<u32>,
}

/// The terms of a load that bypasses the log. Its commit replaces the table's tablets with new ones that hold its files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkLoad {
    /// The snapshot at which the table was found to have no rows and no markers. For an append, to have all of them in its files.
    pub empty_at: Lsn,
    pub schema: SchemaVersion,
    /// How many tablets the table will have. They divide the hashes evenly, unless the load appends.
    pub tablets: u32,
}

impl Catalog {
    /// Whether a load is appending to the table, whose files must then stay as they are.
    pub fn is_being_appended_to(&self, table: TableId) -> bool {
        self.loads.values().any(|load| load.table == table && load.appends_to.is_some())
    }

    /// Those of all its tablets, or none if it does not exist.
    pub fn files_of(&self, table: TableId) -> impl Iterator<Item = &Arc<File>> {
        self.tables.get(&table).into_iter().flat_map(|table| self.tablets_of(table)).flat_map(|it| it.files.values())
    }
}

impl Load {
    /// The hash range of each of its tablets. A load that goes through the log has one range for all its rows.
    pub fn hash_ranges(&self) -> Vec<HashRange> {
        match (&self.copy, &self.appends_to) {
            (Some(TableCopy { hash_ranges, .. }), _) | (_, Some(hash_ranges)) => hash_ranges.clone(),
            (None, None) => HashRange::ALL.divide(self.bulk.map_or(1, |bulk| bulk.tablets)),
        }
    }

    pub fn files_in(&self, hashes: HashRange) -> impl Iterator<Item = &Arc<File>> {
        self.files.values().filter(move |file| hashes.covers(file.hashes))
    }

    /// The files of the tablets that are to be placed on this node.
    pub fn files_for(&self, node: &NodeName) -> Vec<&Arc<File>> {
        let placed = self.hash_ranges().into_iter().zip(&self.replicas).filter(|(_, replicas)| replicas.contains(node));
        placed.flat_map(|(hashes, _)| self.files_in(hashes)).collect()
    }
}
