//! What exists at one LSN: schemas, tables, their tablets and files, open jobs, views, roles and nodes.
//!
//! The log decides each [`Edit`] once, and everyone else replays it, so all copies of the catalog at an LSN are
//! equal. The collections are persistent: a clone is free, and a query keeps its own for as long as it runs.
//!
//! Chunks and tombstones are not here. They follow from the writes, and only delta nodes know them.

mod auto_rollup;
mod change_version;
mod cluster_task;
mod counters;
mod departed;
mod dropped;
mod edit;
mod expiry;
mod file;
mod file_columns;
mod heat;
mod history;
mod holds;
mod joining;
mod lineage;
mod load;
mod member;
mod namespace;
mod old_sequences;
mod policy;
mod pool;
mod relation;
mod roster;
mod rules;
mod search_path;
mod shard;
mod source;
mod tablet;
mod topic;
mod topic_questions;
mod topic_senders;

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

pub use self::auto_rollup::{AutoRollup, AutoRollupEdit, AutoRollups, RollupLease};
pub use self::change_version::ChangeVersion;
pub use self::cluster_task::{ClusterTask, ClusterTaskEdit, ClusterTasks, TaskClaim};
pub use self::counters::{Counter, CounterEdit, Counters, split_listed_name};
pub use self::departed::{ColumnNumbering, DepartedRows, DepartedTable, Departure, UnsavedTable};
pub use self::dropped::DroppedObjects;
pub use self::edit::Edit;
pub use self::expiry::Expiry;
pub use self::file::{Bitmap, File, KeyIndex};
pub use self::file_columns::{ColumnStats, FileColumns};
pub use self::heat::{Heat, HeatMap, SCAN_HEAT, SortKeyRange, TableHeat};
pub use self::history::{HistoryEdit, KeptCheckpoint, KeptHistory, LogTime, SnapshotName};
pub use self::lineage::{LineageEdit, TableLineage};
pub use self::load::{BulkLoad, Load, TableCopy};
pub use self::member::{Member, MemberState, PoolName, Role};
pub use self::namespace::{Namespace, Namespaces, UnusedSequence};
pub use self::policy::{
    POLICY_ROW, Policy, PolicyCondition, PolicyEdit, RelationIdentity, RelationShape, RolePolicies, RowSecurity,
    only_readable,
};
pub use self::pool::{Pool, PoolEdit, PoolState};
pub use self::relation::{Annotations, OnCommit, View};
pub use self::roster::{Duty, NextRoster, ReplicaGroup, Roster, Rosters};
pub use self::rules::Rules;
pub use self::search_path::{COPIES_SCHEMA, SearchPath, TemporarySchema, refuse_system_schema};
pub use self::shard::{RewriteStage, ShardRewrite};
pub use self::source::{
    DatabaseSource, DatabaseSources, MirrorState, MirroredTable, OriginColumn, OriginKeyVersion, OriginPartition,
    OriginTable, PartialCopy, PartialTable, SourceEdit, SourceKind, SourceOptions, SourceServer, SourceSlot,
    SourceState,
};
pub use self::tablet::{FoldScope, Job, JobOutput, Split, Tablet};
pub use self::topic::{OriginTopic, SkippedRecords, TopicBackfill, TopicColumn};
pub use self::topic_questions::{GivenAnswer, QuestionKind, TopicAnswer, TopicQuestion};
pub use self::topic_senders::{
    ColumnEvent, ColumnLife, ColumnPresence, ColumnRenewal, SenderMark, SenderProgress, SentColumn, SnapshotReading,
    TopicPlace, TopicSender, TopicSenders, UnmarkedRows,
};
use crate::access::Access;
use crate::names::{KEPT_NAME_BYTES, cut};
use crate::{
    Column, ConstraintKind, Epoch, ForeignKeys, JobId, KeyHash, Lsn, NodeName, ObjectName, RelationName, Schema,
    SequenceId, TableId, TabletId,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub epoch: Epoch,
    pub rules: Rules,
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub tables: OrdMap<TableId, Arc<Table>>,
    /// A table and a view cannot have the same name.
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub names: OrdMap<RelationName, Relation>,
    #[serde(deserialize_with = "crate::version::since::<7, _, _>")]
    pub namespaces: Namespaces,
    #[serde(deserialize_with = "crate::envelope::bounded_map_since::<7, _, _, _>")]
    pub annotations: OrdMap<RelationName, Arc<Annotations>>,
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub tablets: OrdMap<TabletId, Arc<Tablet>>,
    /// The open jobs.
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub jobs: OrdMap<JobId, Arc<Job>>,
    /// The open loads.
    #[serde(deserialize_with = "crate::envelope::bounded_map_since::<9, _, _, _>")]
    pub loads: OrdMap<JobId, Arc<Load>>,
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub members: OrdMap<NodeName, Arc<Member>>,
    /// Those of the default pool. Any pool's are read through [`Self::pool`].
    #[serde(deserialize_with = "crate::version::since::<3, _, _>")]
    pub rosters: Arc<Rosters>,
    #[serde(deserialize_with = "crate::envelope::bounded_map_since::<16, _, _, _>")]
    pub other_pools: OrdMap<PoolName, PoolState>,
    #[serde(deserialize_with = "crate::version::since::<5, _, _>")]
    pub access: Arc<Access>,
    #[serde(deserialize_with = "crate::version::since::<13, _, _>")]
    pub dropped: DroppedObjects,
    /// The oldest LSN that any snapshot can still be read at. Only a pinned snapshot may be older.
    pub horizon: Lsn,
    /// The pinned snapshots, keyed by the LSN of the entry that made each pin.
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub pins: OrdMap<Lsn, Pin>,
    /// The last finished checkpoint. Recovery starts from it.
    pub checkpoint: Option<Checkpoint>,
    /// The LSN of the checkpoint that is being written, if any. Beginning a newer checkpoint abandons it.
    pub open_checkpoint: Option<Lsn>,
    /// The log's last mark, by which the bucket tells it from its copies and from its own past.
    #[serde(deserialize_with = "crate::version::since::<12, _, _>")]
    pub line: LineMark,
    /// How many of the last marks were made with no witness of the one before. They may all have gone to a copy of the store.
    #[serde(deserialize_with = "crate::version::since::<14, _, _>")]
    pub unwitnessed_marks: u64,
    /// The nodes that have not seen what a leader put in the store, and that leader. Nothing is given up for a new object unless
    /// all of them see it.
    #[serde(deserialize_with = "crate::version::since::<15, _, _>")]
    pub objectors: BTreeSet<NodeName>,
    /// Damaged tablets for which checkpoints have saved as much of the log as a delta node could replay. Their tables take no writes.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub backlogged: Arc<BTreeSet<TabletId>>,
    /// Objects that the catalog stopped referring to, oldest first. Older snapshots and recovery may still need them.
    pub retired: Vector<Retired>,
    /// Whether the scheduler may start folds.
    pub folding: bool,
    pub next: NextIds,
    /// That of the default pool.
    #[serde(deserialize_with = "crate::version::since::<4, _, _>")]
    pub heat: HeatMap,
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub tasks: ClusterTasks,
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub counters: Counters,
    /// Only before data version 18: the tables with a column that names a lender.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub borrowers: Arc<BTreeSet<TableId>>,
    /// For the sessions and roles that have not chosen.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub foreign_keys: ForeignKeys,
    /// The clusters that had this store before, each restored from the last. Their objects are now this one's, to keep or delete.
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub ancestors: Vec<Epoch>,
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub sources: DatabaseSources,
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub history: KeptHistory,
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub auto_rollups: AutoRollups,
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub expiry: Expiry,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relation {
    Table(TableId),
    View(Arc<View>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Table {
    pub id: TableId,
    pub name: RelationName,
    pub schema: Arc<Schema>,
    /// The tablets, keyed by the first hash of their ranges. Together the ranges cover every hash.
    #[serde(deserialize_with = "crate::envelope::bounded_map")]
    pub tablets: OrdMap<KeyHash, TabletId>,
    /// The LSN at which an `UPDATE` last changed primary keys. A key may name different rows before and after it.
    pub rekeyed_at: Lsn,
    /// Only before data version 18: how many values of each of its sequences have been reserved.
    #[serde(deserialize_with = "crate::envelope::bounded_map_since::<8, _, _, _>")]
    pub reserved: OrdMap<SequenceId, u64>,
    /// Read it through [`Self::family`].
    #[serde(deserialize_with = "crate::version::since::<16, _, _>")]
    pub family: Option<TableId>,
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub lineage: Arc<TableLineage>,
    /// Whether `VACUUM FULL` has ever begun on it. Its heat then has [no value](HeatMap::forget_erasable_bounds) that a row may have had.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub has_erasures: bool,
    /// The LSN at which a truncation, a restore or a bulk load last replaced all its rows. Entries from before data version 17 do not
    /// set it, so it does not matter from which snapshot a node was upgraded.
    #[serde(deserialize_with = "crate::version::since::<17, _, _>")]
    pub emptied_at: Option<Lsn>,
    #[serde(deserialize_with = "crate::version::since::<18, _, _>")]
    pub row_security: Arc<RowSecurity>,
}

impl Table {
    /// A table that has no tablets yet.
    pub fn new(id: TableId, name: RelationName, schema: Arc<Schema>) -> Self {
        Self {
            id,
            name,
            schema,
            tablets: OrdMap::new(),
            rekeyed_at: Lsn::ZERO,
            reserved: OrdMap::new(),
            family: None,
            lineage: Arc::default(),
            has_erasures: false,
            emptied_at: None,
            row_security: Arc::default(),
        }
    }

    /// The first of the tables that it was cloned or brought back from, or else itself. A row that is erased from one table of a
    /// family may still be in the others.
    pub fn family(&self) -> TableId {
        self.family.unwrap_or(self.id)
    }

    /// The name of its primary key's constraint, if it has a primary key.
    pub fn key_name(&self) -> Option<String> {
        let given = self.schema.constraints.iter().find(|it| it.kind == ConstraintKind::PrimaryKey);
        // In a dump that PostgreSQL reads, it would be cut to just the table's name.
        let own = self.name.name();
        let stem = if own.len() == KEPT_NAME_BYTES { cut(own, KEPT_NAME_BYTES - "_pkey".len()) } else { own };
        let name = || given.map_or_else(|| format!("{stem}_pkey"), |it| it.name.clone());
        (!self.schema.has_hidden_key()).then(name)
    }

    /// The name by which SQL knows a column's sequence.
    pub fn sequence_name(&self, column: &Column) -> RelationName {
        let name = column.sequence_name.clone().unwrap_or_else(|| self.usual_sequence_name(column));
        RelationName::new(self.name.schema(), name)
    }

    pub fn usual_sequence_name(&self, column: &Column) -> String {
        format!("{}_{}_seq", self.name.name(), column.name)
    }

    pub fn tablet_of(&self, hash: KeyHash) -> TabletId {
        *self.tablets.get_prev(&hash).expect("tablets cover every hash").1
    }
}

/// A copy of the whole database as of `lsn`, in the object store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub lsn: Lsn,
    pub manifest: ObjectName,
}

/// A point in the history of one log. The token is random, so two logs have the same mark only if they agree up to `lsn`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineMark {
    /// Marks are numbered from 1.
    pub number: u64,
    pub lsn: Lsn,
    pub token: u64,
}

impl Default for LineMark {
    fn default() -> Self {
        Self { number: 0, lsn: Lsn::ZERO, token: 0 }
    }
}

/// A snapshot that has been promised to a client, whatever becomes of the nodes that could answer for it.
///
/// Neither the horizon nor the last checkpoint may advance past a pin until the pin has been saved as a checkpoint of its
/// own. From then on the pin is durable: it can be read from the object store alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub at: Lsn,
    pub holder: NodeName,
    pub saved: Option<Checkpoint>,
}

/// Records that one reference to `object` ended at `at`. Several bitmaps can share an object, so others may remain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retired {
    pub at: Lsn,
    pub object: ObjectName,
}

/// The lowest ids that have never been used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextIds {
    pub table: TableId,
    pub tablet: TabletId,
    pub job: JobId,
    #[serde(deserialize_with = "crate::version::since::<11, _, _>")]
    pub view: u64,
}

impl Catalog {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            rules: Rules::default(),
            tables: OrdMap::new(),
            names: OrdMap::new(),
            namespaces: Namespaces::default(),
            annotations: OrdMap::new(),
            tablets: OrdMap::new(),
            jobs: OrdMap::new(),
            loads: OrdMap::new(),
            members: OrdMap::new(),
            rosters: Arc::default(),
            other_pools: OrdMap::new(),
            access: Arc::default(),
            dropped: DroppedObjects::default(),
            horizon: Lsn::ZERO,
            pins: OrdMap::new(),
            checkpoint: None,
            open_checkpoint: None,
            line: LineMark::default(),
            unwitnessed_marks: 0,
            objectors: BTreeSet::new(),
            backlogged: Arc::default(),
            retired: Vector::new(),
            folding: true,
            foreign_keys: ForeignKeys::default(),
            expiry: Expiry::default(),
            counters: Counters::default(),
            borrowers: Arc::default(),
            ancestors: Vec::new(),
            heat: HeatMap::default(),
            auto_rollups: AutoRollups::default(),
            tasks: ClusterTasks::default(),
            sources: DatabaseSources::default(),
            history: KeptHistory::default(),
            next: NextIds { table: TableId(1), tablet: TabletId(1), job: JobId(1), view: 0 },
        }
    }

    /// How many restores have led to this cluster, which is the number of its [record](ObjectName::cluster_after).
    pub fn restores(&self) -> u32 {
        self.ancestors.len() as u32
    }

    pub fn table_named(&self, name: impl Into<RelationName>) -> Option<&Arc<Table>> {
        match self.names.get(&name.into())? {
            Relation::Table(id) => self.tables.get(id),
            Relation::View(_) => None,
        }
    }

    pub fn view_named(&self, name: &RelationName) -> Option<&Arc<View>> {
        if let Relation::View(view) = self.names.get(name)? { Some(view) } else { None }
    }

    pub fn views(&self) -> impl Iterator<Item = (&RelationName, &Arc<View>)> {
        self.names.iter().filter_map(|(name, it)| if let Relation::View(view) = it { Some((name, view)) } else { None })
    }

    /// The tables and views in one schema.
    pub fn names_in<'a>(&'a self, schema: &'a str) -> impl Iterator<Item = &'a RelationName> {
        let from_first = self.names.range(RelationName::new(schema, "")..);
        from_first.map(|(name, _)| name).take_while(move |name| name.schema() == schema)
    }

    /// Whether a table has been dropped or emptied since it had this [`Table::emptied_at`].
    pub fn was_emptied(&self, table: TableId, last: Option<Lsn>) -> bool {
        self.tables.get(&table).is_none_or(|table| table.emptied_at > last)
    }

    /// The table's tablets, in the order of their hash ranges.
    pub fn tablets_of<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = &'a Arc<Tablet>> {
        table.tablets.values().map(|id| &self.tablets[id])
    }

    pub fn jobs_of(&self, tablet: TabletId) -> impl Iterator<Item = &Arc<Job>> {
        self.jobs.values().filter(move |job| job.tablet == tablet)
    }

    pub fn oldest_unsaved_pin(&self) -> Option<Lsn> {
        self.pins.values().filter(|pin| pin.saved.is_none()).map(|pin| pin.at).min()
    }

    /// Every checkpoint that may still be read: those of durable pins, and the last finished one.
    pub fn checkpoints(&self) -> impl Iterator<Item = &Checkpoint> {
        self.pins.values().filter_map(|pin| pin.saved.as_ref()).chain(&self.checkpoint)
    }

    /// A node's state as users see it. A query node that has loaded its share is still starting until it is given work.
    pub fn shown_state(&self, member: &Member) -> MemberState {
        let is_waiting = member.role == Role::Query && !self.pool(&member.pool).rosters.serves(&member.name);
        let is_waiting = is_waiting || self.twin_of(member).is_some();
        if member.state == MemberState::Up && is_waiting { MemberState::Starting } else { member.state }
    }

    /// The process at another address that has this member's name. The member stands by until that one falls silent.
    pub fn twin_of(&self, member: &Member) -> Option<&Member> {
        self.members.get(&member.name).map(|known| &**known).filter(|known| known.rpc != member.rpc)
    }

    /// The objects of every tablet's files. One that holds several bitmaps comes once for each.
    pub fn file_objects(&self) -> impl Iterator<Item = &ObjectName> {
        self.tablets.values().flat_map(|tablet| tablet.files.values()).flat_map(|file| file.objects())
    }

    pub fn members_with(&self, role: Role) -> impl Iterator<Item = &Arc<Member>> {
        self.members.values().filter(move |member| member.role == role)
    }

    /// Whether this is a node of the cluster that this one was restored from, whose name no node has taken.
    pub fn is_inherited(&self, node: &NodeName) -> bool {
        !self.ancestors.is_empty() && self.members.get(node).is_some_and(|member| member.rpc == Member::NOWHERE)
    }

    pub fn zone_of(&self, node: &NodeName) -> Option<&str> {
        self.members.get(node)?.zone.as_deref()
    }

    pub fn are_in_one_zone(&self, one: &NodeName, other: &NodeName) -> bool {
        self.zone_of(one).is_some_and(|zone| self.zone_of(other) == Some(zone))
    }
}
