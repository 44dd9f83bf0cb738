//! Other databases that the cluster mirrors, each by a [cluster task](super::ClusterTask).
//!
//! A source's position is not here. It is committed with the rows, as the sequence of [`DatabaseSource::position_name`].
//! So are the offsets in Kafka's partitions.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::topic::OriginTopic;
use super::{Catalog, RewriteStage, ShardRewrite, TopicAnswer, TopicQuestion};
use crate::error::SqlState;
use crate::{ClusterTaskId, Epoch, Error, Result, TableId, UnixMillis};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatabaseSource {
    pub task: ClusterTaskId,
    pub name: String,
    pub server: SourceServer,
    pub options: SourceOptions,
    /// The publication's name, which begins the name of each slot too.
    pub publication: String,
    /// The cluster that owns the publication and the slot. Any other is a copy of it, and must leave them alone.
    pub epoch: Epoch,
    /// Absent until a copy of all the tables is in.
    pub slot: Option<SourceSlot>,
    /// How many slots it has given up. Positions start afresh with each, since a new server's may be lower.
    pub abandoned_slots: u32,
    /// There are none once the source is dropped.
    pub tables: Vec<MirroredTable>,
    pub state: SourceState,
    /// Why it has failed, or what holds it up for now.
    pub error: Option<String>,
    /// By the copies that have finished.
    pub rows_copied: u64,
    /// If it is held up or has stopped, the time up to which it has the origin's commits.
    pub current_at: Option<UnixMillis>,
    /// Topics whose tables are to be made once a record tells their columns.
    pub awaited_topics: Vec<String>,
    /// It counts as feeding their tables until they are done, even if it has been dropped.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub rewrites: Vec<ShardRewrite>,
    /// Whether it was dropped with `FORCE`, and is kept only for its rewrites.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub is_forced_out: bool,
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub partial_copy: Option<PartialCopy>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceKind {
    Postgres,
    Mysql,
    Kafka,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceServer {
    /// It has no password.
    pub url: String,
    /// Encrypted with a key that is in neither the log nor the store.
    pub sealed_password: Option<Vec<u8>>,
    /// The system id and the database that the URL led to when it was given.
    pub identity: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceOptions {
    /// Where its tables are made.
    pub schema: String,
    /// The column that has the source's name, in tables that it shares with other sources.
    pub shard_column: Option<String>,
    pub is_all_tables: bool,
    pub allows_unlimited_wal: bool,
    /// Whether records with no schema have their decimals in base 64, and not in digits, if the user has said.
    pub has_binary_decimals: Option<bool>,
    /// The operator's word that a new column's older rows always have the default that Debezium tells.
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub fills_as_told: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceSlot {
    pub name: String,
    /// A position means something only on one of PostgreSQL's timelines, or with the GTIDs of MySQL that it counts from.
    pub timeline: String,
}

/// How far a source's copy from PostgreSQL or MySQL has got, so that a later try can go on with it.
///
/// Its rows may be of several snapshots. What holds is this, for every key that the server's log has not changed since `position`:
/// if the copy has a row for it, that row is right, and it has one if the server has one in the ranges that have been read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartialCopy {
    /// With these two, the server's log can be read from there on.
    pub slot: SourceSlot,
    pub position: u64,
    /// It shows that a server still has the history of every snapshot that was read: a stamp in PostgreSQL, and a life in MySQL.
    pub history: u64,
    pub tables: Vec<PartialTable>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PartialTable {
    /// The hidden table, or that of a shard's rewrite.
    pub target: TableId,
    /// The digest of the table's description, which all the snapshots share.
    pub description: u64,
    /// Every range that ends by this has been read.
    pub read_to: u64,
    /// A condition in the server's SQL. Every row that does not meet it has been read too.
    pub rest: Option<String>,
    /// About how many rows have been read.
    pub rows: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MirroredTable {
    pub origin: Arc<OriginTable>,
    pub mirror: TableId,
    pub state: MirrorState,
    /// The hidden table that a copy is filling, and which is to take the mirror's place.
    pub copy: Option<TableId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorState {
    Uncopied,
    Following,
    /// It has the rows of the source's position, but can be brought further only by a new copy.
    Stale,
    /// It can be read, and is taking in the records that its topic already had.
    CatchingUp,
}

/// A table of PostgreSQL, with all by which DDL can be told afterwards.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OriginTable {
    pub schema: String,
    pub name: String,
    /// Zero in MySQL, and if the source has since been given another server.
    pub oid: u32,
    pub columns: Vec<OriginColumn>,
    /// The file that holds its rows, or zero if it is partitioned.
    pub file: u32,
    /// It changes whenever a column is given a type.
    pub column_versions: String,
    /// How many columns it has ever had.
    pub last_column: i16,
    /// The ids and labels of the enums in its columns. In MySQL, the labels of each column.
    pub labels: Vec<String>,
    /// At every depth.
    pub partitions: Vec<OriginPartition>,
    /// It changes when the publication is altered, and when the table leaves it, even to come back. Empty if it is not published.
    pub publication_version: String,
    /// Its name is empty unless the source is Kafka.
    pub topic: OriginTopic,
    /// Only PostgreSQL's tables have one.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub key_version: Option<OriginKeyVersion>,
    /// If it is partitioned, this changes whenever its server has recovered from a crash.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub recovery: String,
}

/// It tells a key from a later one of the same columns.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OriginKeyVersion {
    /// That of the primary key's constraint, or else of the index.
    pub oid: u32,
    /// That of the index, or zero if it is partitioned.
    pub file: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OriginColumn {
    pub number: i16,
    pub name: String,
    pub type_oid: u32,
    pub type_modifier: i32,
    /// The type that holds its values in Silt.
    pub held_as: crate::ColumnType,
    /// Its place in the key, if it has one.
    pub key_place: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OriginPartition {
    pub oid: u32,
    pub file: u32,
    /// The transaction that made it a partition.
    pub attached_by: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceState {
    Running,
    Failed,
    /// Its name and its tables are free, but its task has yet to remove the slot.
    Dropping,
    Paused,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DatabaseSources {
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub by_task: OrdMap<ClusterTaskId, Arc<DatabaseSource>>,
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    by_table: OrdMap<TableId, FedTable>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct FedTable {
    feeders: Vec<ClusterTaskId>,
    /// Whether any copy has come in, even that of a source which has since been dropped.
    is_copied: bool,
    /// The unfinished first copies from before data version 17, until a source adopts them as its rewrites.
    hidden_shards: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SourceEdit {
    Put(Arc<DatabaseSource>),
    Remove(ClusterTaskId),
    /// Only older log entries lead to this.
    HideShard(TableId, String),
}

impl SourceKind {
    pub fn of_url(url: &str) -> Self {
        [Self::Mysql, Self::Kafka].into_iter().find(|kind| url.starts_with(kind.name())).unwrap_or(Self::Postgres)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Postgres => "postgres",
            Self::Mysql => "mysql",
            Self::Kafka => "kafka",
        }
    }
}

impl DatabaseSource {
    /// No client can give a name that begins so.
    pub const POSITION_PREFIX: &str = "\0task ";

    /// A task's id is never used again, so a new source never has its changes taken for resends.
    pub fn position_name(&self) -> String {
        format!("{}{} {}", Self::POSITION_PREFIX, self.task.0, self.abandoned_slots)
    }

    pub fn kind(&self) -> SourceKind {
        SourceKind::of_url(&self.server.url)
    }

    pub fn needs_copy(&self) -> bool {
        self.slot.is_none() || self.tables.iter().any(|table| table.state != MirrorState::Following)
    }

    pub fn shown_state(&self) -> &'static str {
        match self.state {
            SourceState::Running if self.needs_copy() || !self.rewrites.is_empty() => "copying",
            SourceState::Running => "following",
            SourceState::Failed => "failed",
            SourceState::Dropping => "dropping",
            SourceState::Paused => "paused",
        }
    }

    /// Its node has `reported` how many rows the present copy has. That report outlives the copy for a moment.
    pub fn shown_rows_copied(&self, reported: u64) -> u64 {
        self.rows_copied + if self.needs_copy() { reported } else { 0 }
    }

    /// Its own, or else that of its first copy.
    pub fn slot_in_use(&self) -> Option<&SourceSlot> {
        self.slot.as_ref().or(self.partial_copy.as_ref().map(|copy| &copy.slot))
    }

    /// What an earlier try has read of the table at this place.
    pub fn partial_table(&self, place: usize) -> Option<&PartialTable> {
        self.partial_table_in(self.tables[place].target())
    }

    pub fn partial_table_in(&self, target: TableId) -> Option<&PartialTable> {
        self.partial_copy.as_ref()?.tables.iter().find(|table| table.target == target)
    }

    /// The next copy of the table at this place starts over.
    pub fn forget_partial_table(&mut self, place: usize) {
        let target = self.tables[place].target();
        self.partial_copy.iter_mut().for_each(|copy| copy.tables.retain(|table| table.target != target));
        self.partial_copy.take_if(|copy| copy.tables.is_empty());
    }

    /// Every table must then be copied again.
    pub fn abandon_slot(&mut self) {
        self.abandoned_slots += u32::from(self.slot.take().is_some());
        self.partial_copy = None;
        self.tables.iter_mut().for_each(MirroredTable::make_stale);
    }

    /// The value of the shard column in the rows that it now writes to this table, if it is a shard.
    pub fn shard_value(&self, table: TableId) -> Option<String> {
        self.options.shard_column.as_ref()?;
        let has_alias = |it: &&ShardRewrite| matches!(it.stage, RewriteStage::Beside | RewriteStage::Replacing);
        Some(self.rewrite_of(table).filter(has_alias).map_or_else(|| self.name.clone(), ShardRewrite::alias))
    }

    /// Its name, if it shares its tables with other shards.
    pub fn shard(&self) -> Option<&str> {
        self.options.shard_column.as_ref().map(|_| &*self.name)
    }

    /// The one at which it has stopped.
    pub fn question(&self) -> Option<&TopicQuestion> {
        self.tables.iter().find_map(|table| table.origin.topic.question.as_ref())
    }

    /// The words that `RESUME TABLE … WITH` takes now.
    pub fn answers(&self) -> Option<String> {
        let named = self.question()?.answers().iter().filter(|answer| **answer != TopicAnswer::Recopy);
        Some(Vec::from_iter(named.map(|answer| answer.word())).join(", "))
    }

    pub fn follows(&self, table: TableId) -> bool {
        self.tables.iter().any(|it| it.mirror == table || it.copy == Some(table))
    }

    /// That of its own shard.
    pub fn rewrite_of(&self, table: TableId) -> Option<&ShardRewrite> {
        self.rewrites.iter().find(|it| it.table == table && it.shard == self.name)
    }

    pub fn fed_tables(&self) -> impl Iterator<Item = TableId> {
        let followed = self.tables.iter().flat_map(|table| [table.mirror].into_iter().chain(table.copy));
        BTreeSet::from_iter(followed.chain(self.rewrites.iter().map(|it| it.table))).into_iter()
    }
}

impl MirroredTable {
    /// The table that its rows go to.
    pub fn target(&self) -> TableId {
        self.copy.unwrap_or(self.mirror)
    }

    pub fn make_stale(&mut self) {
        if self.state != MirrorState::Uncopied {
            self.state = MirrorState::Stale;
        }
    }
}

impl DatabaseSources {
    pub fn feeders(&self, table: TableId) -> impl Iterator<Item = &DatabaseSource> {
        self.by_table.get(&table).into_iter().flat_map(|fed| &fed.feeders).map(|task| &*self.by_task[task])
    }

    pub fn feeding(&self, table: TableId) -> Option<&DatabaseSource> {
        self.feeders(table).next()
    }

    /// The source that fills and releases a shard's held columns: its own, or if that has left, the first from Kafka.
    pub fn keeper_of(&self, table: TableId, shard: Option<&str>) -> Option<&DatabaseSource> {
        let able = || self.feeders(table).filter(|it| it.kind() == SourceKind::Kafka && it.follows(table));
        able().find(|it| it.shard() == shard).or_else(|| able().min_by_key(|it| it.task))
    }

    /// The shards of which the table has a part of a first copy, for which no source has a rewrite.
    pub fn hidden_shards(&self, table: TableId) -> &[String] {
        self.by_table.get(&table).map_or(&[], |fed| &fed.hidden_shards)
    }

    /// Whether any of its tables has such a shard.
    pub fn has_unowned_parts(&self, source: &DatabaseSource) -> bool {
        source.tables.iter().any(|table| !self.hidden_shards(table.mirror).is_empty())
    }

    pub fn rewrites(&self, table: TableId) -> impl Iterator<Item = &ShardRewrite> {
        self.feeders(table).flat_map(|source| &source.rewrites).filter(move |it| it.table == table)
    }

    /// Whether another source is at work on the rows that have this one's name.
    pub fn is_rewritten_by_another(&self, source: &DatabaseSource, table: TableId) -> bool {
        let others = self.feeders(table).filter(|other| other.task != source.task);
        others.flat_map(|other| &other.rewrites).any(|it| it.table == table && it.shard == source.name)
    }

    /// The values of the shard column in the rows that queries must leave out.
    pub fn hidden_values(&self, table: TableId) -> impl Iterator<Item = String> {
        self.hidden_shards(table).iter().cloned().chain(self.rewrites(table).filter_map(ShardRewrite::hidden_value))
    }

    /// Gives the slots of a cluster that can never run again to its successor.
    pub fn inherit(&mut self, lost: Epoch, successor: Epoch) {
        for source in self.by_task.clone().values().filter(|source| source.epoch == lost) {
            Arc::make_mut(&mut self.by_task[&source.task]).epoch = successor;
        }
    }

    pub(super) fn apply(&mut self, edit: &SourceEdit) {
        let (task, new) = match edit {
            SourceEdit::Put(source) => (source.task, Some(source)),
            SourceEdit::Remove(task) => (*task, None),
            SourceEdit::HideShard(table, name) => return self.by_table[table].hidden_shards.push(name.clone()),
        };
        let old_tables = Vec::from_iter(self.by_task.remove(&task).iter().flat_map(|old| old.fed_tables()));
        for table in &old_tables {
            self.by_table[table].feeders.retain(|&feeder| feeder != task);
        }
        if let Some(source) = new {
            source.fed_tables().for_each(|table| self.by_table.entry(table).or_default().feeders.push(task));
            for table in source.tables.iter().filter(|table| table.state != MirrorState::Uncopied) {
                let fed = &mut self.by_table[&table.mirror];
                fed.is_copied = true;
                fed.hidden_shards.retain(|hidden| *hidden != source.name);
            }
            for rewrite in &source.rewrites {
                self.by_table[&rewrite.table].hidden_shards.retain(|hidden| *hidden != rewrite.shard);
            }
            self.by_task.insert(task, source.clone());
        }
        for table in &old_tables {
            if self.by_table[table].feeders.is_empty() {
                self.by_table.remove(table);
            }
        }
    }
}

impl Catalog {
    /// Those of a source's mirrors that nothing may read, whichever shard holds them, as `silt.sources` lists them.
    pub fn held_columns_of(&self, source: &DatabaseSource) -> Option<String> {
        let mut names = Vec::new();
        for table in &source.tables {
            let mut held = Vec::from_iter(self.tables[&table.mirror].schema.held_columns());
            held.sort_by_key(|column| column.id);
            names.extend(held.iter().map(|column| format!("{}.{}", table.origin.name, column.name)));
        }
        (!names.is_empty()).then(|| names.join(", "))
    }

    /// Refuses a change to a source's table, unless `writer` is the task of one of its sources.
    pub fn check_not_fed(&self, table: TableId, writer: Option<ClusterTaskId>) -> Result<()> {
        match self.sources.by_table.get(&table) {
            Some(fed) if writer.is_none_or(|writer| !fed.feeders.contains(&writer)) => {
                let why = match self.sources.feeders(table).flat_map(|it| &it.tables).any(|it| it.mirror == table) {
                    true => "which alone may change it until DROP SOURCE",
                    false => "which lets go of it once it has cleared up after a copy: try again soon",
                };
                Err(self.refusal(table, why))
            }
            _ => Ok(()),
        }
    }

    /// Refuses a change that would be lost when a new copy takes the mirror's place.
    pub fn check_not_being_replaced(&self, table: TableId) -> Result<()> {
        let mut mirrored = self.sources.feeders(table).flat_map(|source| &source.tables);
        match mirrored.any(|it| it.mirror == table && it.copy.is_some()) {
            true => Err(self.refusal(table, "which is copying it: try again when that is done")),
            false => Ok(()),
        }
    }

    /// Refuses a read of a source's table before its first copy is in.
    pub fn check_copied(&self, table: TableId) -> Result<()> {
        match self.sources.by_table.get(&table) {
            Some(fed) if !fed.is_copied => Err(self.refusal(table, "whose first copy is not in: see silt.sources")),
            _ => Ok(()),
        }
    }

    /// The same for whoever would take its files, and so could leave out no rows.
    pub fn check_whole(&self, table: TableId) -> Result<()> {
        let in_pieces = self.sources.rewrites(table).filter(|it| it.is_in_pieces()).map(|it| &it.shard);
        match in_pieces.chain(self.sources.hidden_shards(table)).next() {
            None => self.check_copied(table),
            Some(shard) => Err(self.refusal(table, &format!("and the copy of its shard \"{shard}\" is not finished"))),
        }
    }

    fn refusal(&self, table: TableId, why: &str) -> Error {
        let source = self.sources.feeding(table).map_or("", |source| &source.name);
        let table = self.tables.get(&table).map(|table| table.name.to_string()).unwrap_or_default();
        Error::invalid(SqlState::OUT_OF_SEQUENCE, format!("table \"{table}\" is fed by source \"{source}\", {why}"))
    }
}
