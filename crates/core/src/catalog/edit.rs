//! The only way that a catalog changes.
//!
//! An edit is a decision that the log has already checked and taken, so applying one cannot fail. One that names
//! something absent is a bug, and panics: a catalog that has diverged must not go on answering.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    Annotations, AutoRollupEdit, Catalog, Checkpoint, ClusterTaskEdit, CounterEdit, Departure, Expiry, File, FoldScope,
    HeatMap, HistoryEdit, Job, JobOutput, LineageEdit, Load, Member, Namespace, Pin, PolicyEdit, PoolEdit, PoolName,
    Relation, Retired, Rosters, SourceEdit, Split, Table, Tablet, UnusedSequence, View,
};
use crate::access::AccessEdit;
use crate::{
    ForeignKeys, HashRange, JobId, Lsn, NodeName, ObjectName, RelationName, Schema, SequenceId, TableId, TabletId,
    UnixMillis,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Edit {
    /// Makes an empty tablet for each list of replicas, dividing the hashes evenly.
    CreateTable {
        table: TableId,
        name: RelationName,
        schema: Arc<Schema>,
        replicas: Vec<Vec<NodeName>>,
    },
    AlterTable {
        table: TableId,
        name: RelationName,
        schema: Arc<Schema>,
    },
    /// Replaces each tablet with an empty one, and closes their jobs.
    TruncateTable {
        table: TableId,
    },
    DropTable {
        table: TableId,
    },
    /// Records that an `UPDATE` has changed primary keys of this table.
    NoteRekeying {
        table: TableId,
    },
    PutView {
        name: RelationName,
        view: Arc<View>,
    },
    DropView {
        name: RelationName,
    },

    BeginJob(Arc<Job>),
    AnnounceOutput {
        job: JobId,
        output: Arc<JobOutput>,
    },
    /// Retires the job's inputs, and puts its announced output in their place.
    Swap {
        job: JobId,
    },
    AbortJob {
        job: JobId,
    },

    BeginSplit {
        tablet: TabletId,
        split_ranges: Vec<HashRange>,
    },
    /// Replaces the tablet with one for each split range. No part straddles split ranges any more, and no job is open.
    FinishSplit {
        tablet: TabletId,
    },
    PlaceTablet {
        tablet: TabletId,
        replicas: Vec<NodeName>,
    },

    /// Opens a checkpoint of the whole database as of this entry's LSN. The entry has no other edit.
    BeginCheckpoint,
    FinishCheckpoint(Checkpoint),
    RaiseHorizon {
        to: Lsn,
    },
    /// Drops the record of objects retired up to this LSN, now that they are deleted.
    ForgetRetired {
        through: Lsn,
    },

    Pin {
        at: Lsn,
        holder: NodeName,
    },
    /// Makes durable the pins that are at this checkpoint's LSN.
    SavePin(Checkpoint),
    Unpin(Vec<Lsn>),

    PutMember(Arc<Member>),
    RemoveMember {
        name: NodeName,
    },
    SetFolding(bool),
    SetRosters(Arc<Rosters>),
    AddHeat {
        recorded: HeatMap,
        now: UnixMillis,
    },
    Access(AccessEdit),

    PutNamespace {
        name: String,
        namespace: Namespace,
    },
    /// Nothing is in the namespace any more.
    DropNamespace {
        name: String,
    },
    /// Gives tables and views new names, none of which is taken. The views over them follow.
    Rename(BTreeMap<RelationName, RelationName>),
    Annotate {
        name: RelationName,
        annotations: Arc<Annotations>,
    },
    /// Only before data version 18: raises the count of a sequence's reserved values.
    ReserveValues {
        table: TableId,
        sequence: SequenceId,
        count: u64,
    },

    BeginLoad(Arc<Load>),
    AnnounceLoad {
        load: JobId,
        files: Vec<Arc<File>>,
    },
    PlaceLoad {
        load: JobId,
        replicas: Vec<Vec<NodeName>>,
    },
    /// Replaces the table's tablets with new ones that hold the load's files. Those of a copy may have dead rows.
    ///
    /// This is the only way in which a table gains rows that are not in the log. Whatever follows the log to keep something
    /// derived from a table, such as an aggregate, must build it again from the files.
    CommitLoad {
        load: JobId,
        table: TableId,
    },
    AbortLoad {
        load: JobId,
    },

    SetUnusedSequence {
        name: RelationName,
        unused: Option<UnusedSequence>,
    },
    /// Makes this entry the log's next mark.
    ExtendLine {
        token: u64,
        #[serde(deserialize_with = "crate::version::since::<14, _, _>")]
        unwitnessed_marks: u64,
    },
    SetUnwitnessedMarks(u64),
    SetObjectors(BTreeSet<NodeName>),
    Task(ClusterTaskEdit),
    SetForeignKeys(ForeignKeys),
    Source(SourceEdit),
    /// Gives each of two tables the other's name. Views, privileges, policies and comments stay with the names.
    ExchangeNames(TableId, TableId),
    History(HistoryEdit),
    AutoRollup(AutoRollupEdit),
    Pool {
        name: PoolName,
        edit: PoolEdit,
        now: UnixMillis,
    },
    Lineage(LineageEdit),
    NoteErasure(TableId),
    SetBacklogged(Arc<BTreeSet<TabletId>>),
    /// Records that this entry has replaced all of the table's rows.
    NoteEmptying(TableId),
    Counter(CounterEdit),
    Policy {
        table: TableId,
        edit: PolicyEdit,
    },
    SetExpiry(Expiry),
}

impl Catalog {
    /// Applies one edit of the log entry at `lsn`.
    pub fn apply(&mut self, lsn: Lsn, edit: &Edit) {
        match edit {
            Edit::CreateTable { table, name, schema, replicas } => {
                let id = *table;
                self.next.table = self.next.table.max(id.next());
                self.names.insert(name.clone(), Relation::Table(id));
                self.tables.insert(id, Arc::new(Table::new(id, name.clone(), schema.clone())));
                for (hashes, replicas) in HashRange::ALL.divide(replicas.len() as u32).into_iter().zip(replicas) {
                    self.add_tablet(lsn, id, hashes, replicas.clone());
                }
                self.follow_lenders(id, None);
                self.follow_pointers(lsn, id, None);
            }
            Edit::AlterTable { table: id, name, schema } => {
                let before = self.tables[id].clone();
                let table = Arc::make_mut(&mut self.tables[id]);
                self.names.remove(&table.name);
                self.names.insert(name.clone(), Relation::Table(*id));
                let old_name = std::mem::replace(&mut table.name, name.clone());
                table.row_security.follow_columns(&before.schema, schema);
                table.schema = schema.clone();
                table.reserved =
                    table.reserved.clone().into_iter().filter(|(id, _)| schema.has_old_sequence(*id)).collect();
                self.move_details(&old_name, Some(name));
                self.follow_lenders(*id, Some(&before));
                self.follow_pointers(lsn, *id, Some(&before));
            }
            Edit::TruncateTable { table } => {
                self.note_departure(lsn, *table, Departure::Truncated(*table));
                for old in self.retire_tablets(lsn, *table) {
                    self.add_tablet(lsn, *table, old.hashes, old.replicas.clone());
                }
            }
            Edit::DropTable { table } => {
                let name = self.tables[table].name.clone();
                self.note_departure(lsn, *table, Departure::Dropped(name.clone()));
                self.history.set_departed(lsn, Departure::Truncated(*table), None);
                self.retire_tablets(lsn, *table);
                self.note_dropped_relation(lsn, &name);
                self.names.remove(&name);
                self.move_details(&name, None);
                let before = self.tables.remove(table);
                self.follow_lenders(*table, before.as_deref());
                self.follow_pointers(lsn, *table, before.as_deref());
                self.forget_heat(*table);
                self.auto_rollups.drop_table(*table);
            }
            Edit::NoteRekeying { table } => Arc::make_mut(&mut self.tables[table]).rekeyed_at = lsn,
            Edit::ReserveValues { table, sequence, count } => {
                let before = Arc::make_mut(&mut self.tables[table]).reserved.insert(*sequence, *count);
                assert!(before <= Some(*count), "a sequence's values are never reserved twice");
            }
            Edit::Counter(edit) => self.edit_counter(lsn, edit),
            Edit::Policy { table, edit } => self.edit_policy(*table, edit),
            Edit::PutView { name, view } => {
                self.next.view = self.next.view.max(view.id.map_or(0, |id| id + 1));
                self.names.insert(name.clone(), Relation::View(view.clone()));
            }
            Edit::DropView { name } => {
                self.note_dropped_relation(lsn, name);
                self.names.remove(name);
                self.move_details(name, None);
            }
            Edit::Access(edit) => Arc::make_mut(&mut self.access).apply(lsn, edit),

            Edit::PutNamespace { name, namespace } => {
                self.namespaces.next_id = self.namespaces.next_id.max(namespace.id + 1);
                self.namespaces.by_name.insert(name.clone(), namespace.clone());
            }
            Edit::DropNamespace { name } => {
                assert!(self.names_in(name).next().is_none(), "only an empty namespace is dropped");
                self.note_dropped_schema(lsn, name);
                self.namespaces.by_name.remove(name);
                Arc::make_mut(&mut self.access).forget_schema(name);
            }
            Edit::SetUnusedSequence { name, unused } => {
                let sequences = &mut self.namespaces.by_name[name.schema()].unused_sequences;
                sequences.remove(name.name());
                sequences.extend(unused.map(|unused| (name.name().to_owned(), unused)));
            }
            Edit::Rename(renamed) => {
                // Whoever may not use the new schema loses the relation.
                if renamed.iter().any(|(from, to)| from.schema() != to.schema()) {
                    Arc::make_mut(&mut self.access).last_revocation = Some(lsn);
                }
                self.rename(renamed)
            }
            &Edit::ExchangeNames(one, other) => {
                for (id, from) in [(one, self.tables[&other].clone()), (other, self.tables[&one].clone())] {
                    self.names.insert(from.name.clone(), Relation::Table(id));
                    let table = Arc::make_mut(&mut self.tables[&id]);
                    table.name = from.name.clone();
                    table.row_security = from.row_security.clone();
                }
            }
            Edit::NoteErasure(table) => Arc::make_mut(&mut self.tables[table]).has_erasures = true,
            Edit::NoteEmptying(table) => Arc::make_mut(&mut self.tables[table]).emptied_at = Some(lsn),
            Edit::Lineage(edit) => self.edit_lineage(edit),
            Edit::Annotate { name, annotations } => {
                self.annotations.insert(name.clone(), annotations.clone());
            }

            Edit::BeginJob(job) => {
                self.next.job = job.id.next();
                self.jobs.insert(job.id, job.clone());
            }
            Edit::AnnounceOutput { job, output } => Arc::make_mut(&mut self.jobs[job]).output = Some(output.clone()),
            Edit::Swap { job } => self.swap(lsn, *job),
            Edit::AbortJob { job } => {
                self.jobs.remove(job);
            }

            Edit::BeginLoad(load) => {
                self.next.job = load.id.next();
                self.loads.insert(load.id, load.clone());
            }
            Edit::AnnounceLoad { load, files } => {
                Arc::make_mut(&mut self.loads[load]).files.extend(files.iter().map(|file| (file.id, file.clone())));
            }
            Edit::PlaceLoad { load, replicas } => Arc::make_mut(&mut self.loads[load]).replicas.clone_from(replicas),
            Edit::CommitLoad { load, table } => self.commit_load(lsn, *load, *table),
            Edit::AbortLoad { load } => {
                self.loads.remove(load);
            }

            Edit::BeginSplit { tablet, split_ranges } => {
                self.tablet_mut(*tablet).split =
                    Some(Split { begun: lsn, split_ranges: split_ranges.clone(), is_delta_divided: false });
            }
            Edit::FinishSplit { tablet } => self.finish_split(lsn, *tablet),
            Edit::PlaceTablet { tablet, replicas } => self.tablet_mut(*tablet).replicas.clone_from(replicas),

            Edit::BeginCheckpoint => self.open_checkpoint = Some(lsn),
            Edit::FinishCheckpoint(checkpoint) => {
                self.checkpoint = Some(checkpoint.clone());
                self.open_checkpoint = None;
                self.forget_counters(checkpoint.lsn);
            }
            &Edit::ExtendLine { token, unwitnessed_marks } => {
                self.line = super::LineMark { number: self.line.number + 1, lsn, token };
                self.unwitnessed_marks = unwitnessed_marks;
            }
            &Edit::SetUnwitnessedMarks(count) => self.unwitnessed_marks = count,
            Edit::SetObjectors(names) => self.objectors.clone_from(names),
            Edit::SetBacklogged(tablets) => self.backlogged = tablets.clone(),
            Edit::RaiseHorizon { to } => {
                self.horizon = *to;
                self.forget_dropped();
            }
            Edit::ForgetRetired { through } => {
                while self.retired.front().is_some_and(|retired| retired.at <= *through) {
                    self.retired.pop_front();
                }
            }

            Edit::Pin { at, holder } => {
                self.pins.insert(lsn, Pin { at: *at, holder: holder.clone(), saved: None });
            }
            Edit::SavePin(saved) => {
                for (made, _) in self.pins.clone().iter().filter(|(_, pin)| pin.at == saved.lsn) {
                    self.pins[made].saved.get_or_insert_with(|| saved.clone());
                }
            }
            Edit::Unpin(pins) => {
                for made in pins {
                    self.pins.remove(made);
                }
            }

            Edit::PutMember(member) => {
                self.members.insert(member.name.clone(), member.clone());
            }
            Edit::RemoveMember { name } => {
                self.members.remove(name);
            }
            Edit::Task(edit) => self.tasks.apply(edit),
            Edit::Source(edit) => self.sources.apply(edit),
            Edit::History(edit) => {
                if let HistoryEdit::NoteVacuum(table) = edit {
                    // The bounds of its scans may be values of the erased rows.
                    self.forget_heat(*table);
                }
                self.history.apply(lsn, edit);
            }
            Edit::SetForeignKeys(choice) => self.foreign_keys = *choice,
            Edit::SetExpiry(expiry) => self.expiry = *expiry,
            Edit::SetFolding(on) => self.folding = *on,
            Edit::SetRosters(rosters) => self.rosters = rosters.clone(),
            Edit::AutoRollup(edit) => self.auto_rollups.apply(edit),
            Edit::Pool { name, edit, now } => self.edit_pool(name, edit, *now),
            Edit::AddHeat { recorded, now } => self.heat.add(recorded, *now),
        }
    }

    /// The edits by which dropped tables follow a schema that is about to be dropped, if that is the end of its renaming. The new name
    /// then has the same id.
    pub fn move_departed_from(&self, old: &str) -> Vec<Edit> {
        let schemas = &self.namespaces.by_name;
        let Some((new, _)) = schemas.iter().find(|(name, it)| *name != old && it.id == schemas[old].id) else {
            return Vec::new();
        };
        let mut changes = Vec::new();
        for (key, departed) in &self.history.departed {
            if let Departure::Dropped(name) = key
                && name.schema() == old
                && let new_key = Departure::Dropped(RelationName::new(new, name.name()))
                && !self.history.departed.contains_key(&new_key)
            {
                changes.extend([(key.clone(), None), (new_key, Some(departed.clone()))]);
            }
        }
        changes.into_iter().map(|(key, to)| Edit::History(HistoryEdit::SetDeparted { key, to })).collect()
    }

    fn rename(&mut self, renamed: &BTreeMap<RelationName, RelationName>) {
        for (from, to) in renamed {
            let relation = self.names.remove(from).expect("only what exists is renamed");
            if let Relation::Table(id) = &relation {
                Arc::make_mut(&mut self.tables[id]).name = to.clone();
            }
            assert!(self.names.insert(to.clone(), relation).is_none(), "a new name is free");
            self.move_details(from, Some(to));
        }
        let users = self.views().filter(|(_, view)| view.depends_on.iter().any(|used| renamed.contains_key(used)));
        let follow = |(name, view): (&RelationName, &Arc<View>)| {
            (name.clone(), Relation::View(Arc::new(view.following(renamed))))
        };
        let followers = Vec::from_iter(users.map(follow));
        self.names.extend(followers);
        self.rebind_policies(renamed);
    }

    /// Privileges and annotations are kept by name, so they must follow a relation that is renamed, and go with one that
    /// is dropped.
    fn move_details(&mut self, from: &RelationName, to: Option<&RelationName>) {
        if to != Some(from) && self.access.relations.contains_key(from) {
            let relations = &mut Arc::make_mut(&mut self.access).relations;
            let acl = relations.remove(from);
            relations.extend(to.cloned().zip(acl));
        }
        let annotations = self.annotations.remove(from);
        self.annotations.extend(to.cloned().zip(annotations));
    }

    fn tablet_mut(&mut self, id: TabletId) -> &mut Tablet {
        Arc::make_mut(&mut self.tablets[&id])
    }

    /// Adds an empty tablet. In its table, it replaces any tablet that starts at the same hash.
    fn add_tablet(&mut self, lsn: Lsn, table: TableId, hashes: HashRange, replicas: Vec<NodeName>) -> &mut Tablet {
        let id = self.next.tablet;
        self.next.tablet = id.next();
        Arc::make_mut(&mut self.tables[&table]).tablets.insert(hashes.first, id);
        let tablet = Tablet {
            id,
            table,
            hashes,
            born: lsn,
            parent: None,
            replicas,
            files: Default::default(),
            folded_through: Lsn::ZERO,
            last_step: None,
            split: None,
        };
        self.tablets.insert(id, Arc::new(tablet));
        self.tablet_mut(id)
    }

    fn retire_tablets(&mut self, lsn: Lsn, table: TableId) -> Vec<Arc<Tablet>> {
        let tablets: Vec<_> = self.tablets_of(&self.tables[&table]).cloned().collect();
        for tablet in &tablets {
            self.tablets.remove(&tablet.id);
            for job in self.jobs_of(tablet.id).map(|job| job.id).collect::<Vec<_>>() {
                self.jobs.remove(&job);
            }
            self.retire(lsn, tablet.files.values().flat_map(|file| file.objects()).cloned());
        }
        tablets
    }

    fn retire(&mut self, at: Lsn, objects: impl IntoIterator<Item = ObjectName>) {
        self.retired.extend(objects.into_iter().map(|object| Retired { at, object }));
    }

    fn swap(&mut self, lsn: Lsn, job: JobId) {
        let job = self.jobs.remove(&job).expect("only an open job is swapped");
        let output = job.output.as_ref().expect("output is announced before its swap");
        let tablet = self.tablet_mut(job.tablet);
        let mut retired = Vec::new();
        for input in &job.files {
            retired.extend(tablet.files.remove(input).expect("an open job's inputs exist").objects().cloned());
        }
        tablet.files.extend(output.files.iter().map(|file| (file.id, file.clone())));
        for (file, bitmap) in &output.bitmaps {
            // Meanwhile another job may have rewritten the file, or published a later bitmap.
            if let Some(file) = tablet.files.get_mut(file).filter(|file| file.published_dead() < bitmap.dead) {
                let replaced = Arc::make_mut(file).bitmap.replace(bitmap.clone());
                retired.extend(replaced.map(|old| old.extent.object));
            }
        }
        if job.folds_delta && job.scope == FoldScope::All {
            tablet.folded_through = job.begun;
        } else if job.folds_delta {
            tablet.last_step = Some(job.begun);
            if let Some(split) = &mut tablet.split {
                split.is_delta_divided |= job.scope == FoldScope::BeforeSplit;
            }
        }
        self.retire(lsn, retired);
    }

    fn commit_load(&mut self, lsn: Lsn, load: JobId, table: TableId) {
        let load = self.loads.remove(&load).expect("only an open load commits");
        let hash_ranges = load.hash_ranges();
        assert_eq!(load.replicas.len(), hash_ranges.len(), "a load is placed before it commits");
        let mut kept = Vec::new();
        if load.appends_to.is_some() {
            for id in Vec::from_iter(self.tables[&table].tablets.values().copied()) {
                kept.extend(std::mem::take(&mut self.tablet_mut(id).files).values().cloned());
            }
        }
        self.retire_tablets(lsn, table);
        let loaded = Arc::make_mut(&mut self.tables[&table]);
        loaded.tablets.clear();
        loaded.family = load.copy.as_ref().map(|copy| copy.family).or(loaded.family);
        for (hashes, replicas) in hash_ranges.into_iter().zip(&load.replicas) {
            let tablet = self.add_tablet(lsn, table, hashes, replicas.clone());
            let kept = kept.iter().filter(|file| hashes.covers(file.hashes));
            tablet.files = load.files_in(hashes).chain(kept).map(|file| (file.id, file.clone())).collect();
            // A partial update that found no row before this must not expect to find one in the delta.
            tablet.folded_through = lsn;
        }
    }

    fn finish_split(&mut self, lsn: Lsn, parent: TabletId) {
        let parent = self.tablets.remove(&parent).expect("only a live tablet is split");
        for &range in parent.split_ranges() {
            let child = self.add_tablet(lsn, parent.table, range, parent.replicas.clone());
            child.parent = Some(parent.id);
            child.folded_through = parent.folded_through;
            child.last_step = parent.last_step;
            let files = parent.files.values().filter(|file| range.covers(file.hashes));
            child.files = files.map(|file| (file.id, file.clone())).collect();
        }
    }

    /// Drops what belongs to work in progress, and so to no history: temporary tables, loads, and the output of jobs. The jobs stay
    /// open, because the tablets' images know of them.
    pub fn drop_transient(&mut self) {
        for name in Vec::from_iter(self.names.keys().filter(|name| name.is_temporary()).cloned()) {
            let edit = match self.names[&name] {
                Relation::Table(table) => Edit::DropTable { table },
                Relation::View(_) => Edit::DropView { name },
            };
            self.apply(Lsn::ZERO, &edit);
        }
        for name in Vec::from_iter(self.namespaces.temporary().map(|(name, _)| name.clone())) {
            self.apply(Lsn::ZERO, &Edit::DropNamespace { name });
        }
        self.retired.clear();
        self.loads.clear();
        for id in Vec::from_iter(self.jobs.keys().copied()) {
            Arc::make_mut(&mut self.jobs[&id]).output = None;
        }
    }
}
