//! Other databases that the cluster mirrors, each by a [cluster task](super::ClusterTask).
//!
//! A source's position is not here. It is committed with the rows, as the sequence of [`DatabaseSource::position_name`].

use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::Catalog;
use crate::error::SqlState;
use crate::{ClusterTaskId, Epoch, Error, Result, TableId};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatabaseSource {
    pub task: ClusterTaskId,
    pub name: String,
    pub origin: Arc<SourceOrigin>,
    /// The table that mirrors each of the origin's. There are none once the source is dropped.
    pub tables: Vec<TableId>,
    /// Absent until the first copy is in.
    pub copy: Option<FirstCopy>,
    pub state: SourceState,
    /// Why it has failed, or what holds it up for now.
    pub error: Option<String>,
}

/// What `CREATE SOURCE` found in PostgreSQL. It never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceOrigin {
    pub url: SecretUrl,
    /// The server's system id and timeline. A position means something only in one history.
    pub history: String,
    /// The publication's name, which begins the name of each slot too.
    pub publication: String,
    /// A cluster of another epoch is a restored copy, and the slot is not its own.
    pub epoch: Epoch,
    pub is_all_tables: bool,
    pub allows_unlimited_wal: bool,
    pub tables: Vec<OriginTable>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OriginTable {
    pub oid: u32,
    pub schema: String,
    pub name: String,
    pub columns: Vec<OriginColumn>,
    /// The file that holds its rows, and the transactions that last defined its columns.
    pub file: String,
    pub column_versions: String,
    /// The ids and labels of the enums in its columns.
    pub labels: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OriginColumn {
    pub number: i16,
    pub name: String,
    pub type_oid: u32,
    pub type_modifier: i32,
    /// Its place in the key, if it has one.
    pub key_place: Option<u16>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstCopy {
    /// The slot whose snapshot was copied.
    pub slot: String,
    /// It changes if anyone alters the publication.
    pub publication_version: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceState {
    Running,
    Failed,
    /// Its name and its tables are free, but its task has yet to remove the slot.
    Dropping,
}

/// It may hold a password, so it cannot be printed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SecretUrl(pub String);

impl std::fmt::Debug for SecretUrl {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("SecretUrl")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DatabaseSources {
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub by_task: OrdMap<ClusterTaskId, Arc<DatabaseSource>>,
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    by_table: OrdMap<TableId, ClusterTaskId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SourceEdit {
    Put(Arc<DatabaseSource>),
    Remove(ClusterTaskId),
}

impl DatabaseSource {
    /// No client can give a name that begins so.
    pub const POSITION_PREFIX: &str = "\0task ";

    /// A task's id is never used again, so a new source never has its changes taken for resends.
    pub fn position_name(&self) -> String {
        format!("{}{}", Self::POSITION_PREFIX, self.task.0)
    }

    pub fn shown_state(&self) -> &'static str {
        match self.state {
            SourceState::Running if self.copy.is_none() => "copying",
            SourceState::Running => "following",
            SourceState::Failed => "failed",
            SourceState::Dropping => "dropping",
        }
    }
}

impl DatabaseSources {
    pub fn feeding(&self, table: TableId) -> Option<&DatabaseSource> {
        self.by_table.get(&table).map(|task| &*self.by_task[task])
    }

    pub(super) fn apply(&mut self, edit: &SourceEdit) {
        let (task, new) = match edit {
            SourceEdit::Put(source) => (source.task, Some(source)),
            SourceEdit::Remove(task) => (*task, None),
        };
        for table in self.by_task.remove(&task).iter().flat_map(|old| &old.tables) {
            self.by_table.remove(table);
        }
        if let Some(source) = new {
            self.by_table.extend(source.tables.iter().map(|&table| (table, task)));
            self.by_task.insert(task, source.clone());
        }
    }
}

impl Catalog {
    /// Refuses a change to a source's table, unless `writer` is that source's task.
    pub fn check_not_fed(&self, table: TableId, writer: Option<ClusterTaskId>) -> Result<()> {
        match self.sources.feeding(table).filter(|source| Some(source.task) != writer) {
            Some(source) => Err(self.refusal(table, source, "which alone may change it until DROP SOURCE")),
            None => Ok(()),
        }
    }

    /// Refuses a read of a source's table before its first copy is in.
    pub fn check_copied(&self, table: TableId) -> Result<()> {
        match self.sources.feeding(table).filter(|source| source.copy.is_none()) {
            Some(source) => Err(self.refusal(table, source, "whose first copy is not in: see silt.sources")),
            None => Ok(()),
        }
    }

    fn refusal(&self, table: TableId, source: &DatabaseSource, why: &str) -> Error {
        let table = self.tables.get(&table).map(|table| table.name.to_string()).unwrap_or_default();
        Error::invalid(
            SqlState::OUT_OF_SEQUENCE,
            format!("table \"{table}\" is fed by source \"{}\", {why}", source.name),
        )
    }
}
