//! The life of a [source](DatabaseSource): what a superuser says of it, and what its task reports.
//!
//! Whatever a superuser says raises the task's generation, and so ends its present run. A run can therefore name the source's
//! tables by their places in its list.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::access::{RoleId, denied};
use silt_core::catalog::{
    COPIES_SCHEMA, Catalog, ClusterTask, ClusterTaskEdit, DatabaseSource, Edit, LineageEdit, MirrorState,
    MirroredTable, OriginTable, PartialCopy, RewriteStage, ShardRewrite, SkippedRecords, SourceEdit, SourceKind,
    SourceOptions, SourceServer, SourceSlot, SourceState, TopicAnswer,
};
use silt_core::error::SqlState;
use silt_core::{ClusterTaskId, Error, Lsn, RelationName, Result, Schema, TableId, UnixMillis};

use super::alteration::check_schema;
use super::marks::{self, FillValue};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SourceDdl {
    /// The same transaction goes on to add its tables.
    Create {
        name: String,
        server: SourceServer,
        options: SourceOptions,
        publication: String,
    },
    /// With `force`, nothing is removed from the origin, and a source that is still being dropped is forgotten too, once its
    /// rewrites are done.
    Drop {
        name: String,
        if_exists: bool,
        force: bool,
    },
    Alter(String, SourceAlteration),
    /// From the source's own task.
    Note(ClusterTaskId, SourceEvent),
    /// The task of a dropped source has cleaned up.
    Forget(ClusterTaskId),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SourceAlteration {
    Pause,
    Resume,
    /// Each with its mirror, which exists.
    AddTables(Vec<(Arc<OriginTable>, RelationName)>),
    DropTable(RelationName),
    Recopy(RelationName),
    Connect(SourceServer),
    AwaitTopic {
        topic: String,
        is_awaited: bool,
    },
    Skip(RelationName, SkippedRecords),
    /// For the rows of its own shard. With `has_departed`, also for those of shards that have left the table.
    Fill {
        table: RelationName,
        column: String,
        with: FillValue,
        has_departed: bool,
    },
    FillAsTold(bool),
    /// Resumes it from the record at which this table has stopped.
    Answer(RelationName, TopicAnswer),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SourceEvent {
    Report {
        state: SourceState,
        error: Option<String>,
        current_at: Option<UnixMillis>,
    },
    SlotAbandoned,
    /// These tables need a copy that starts from nothing.
    Stale(Vec<usize>),
    /// These tables have been changed in PostgreSQL, and their mirrors have followed.
    Described(Vec<(usize, Arc<OriginTable>)>),
    /// Makes a hidden table, with a schema and so many tablets, for each of these. Those of an earlier copy are dropped, unless it goes on.
    CopyBegun(Vec<(usize, Arc<Schema>, u32)>),
    /// Every table is now followed. Hidden tables take the places of their mirrors.
    Copied {
        slot: SourceSlot,
        rows: u64,
        /// Whether each takes its mirror's [identity](silt_core::catalog::Table::identity) too. Only older entries lack this.
        #[serde(deserialize_with = "silt_core::version::since::<17, _, _>")]
        keeps_identity: bool,
    },
    /// Only older log entries have this. A shard was about to commit its first copy of these tables in pieces.
    ShardHidden(Vec<usize>),
    Timeline(String),
    /// These tables are about to take in their topics from the beginning.
    CatchUpBegun(Vec<usize>),
    /// These are now all of the source's rewrites.
    Rewrites(Vec<ShardRewrite>),
    /// The source is to remove what `ShardHidden` has hidden in its tables, whoever wrote that.
    PartsAdopted,
    /// The slot and the publication may be another cluster's. The source pauses, and has another name for its own.
    Disowned {
        publication: String,
        why: String,
    },
    CopyAdvanced(PartialCopy),
    /// The same, as another try begins. It shuts out the pieces of earlier ones that are still on their way.
    CopyResumed(PartialCopy),
}

impl SourceDdl {
    pub const TASK_KIND: &str = "source";

    pub fn authorize(catalog: &Catalog, role: RoleId) -> Result<()> {
        if catalog.access.is_superuser(role) { Ok(()) } else { Err(denied("only a superuser may manage sources")) }
    }

    pub fn check_free(catalog: &Catalog, name: &str) -> Result<()> {
        match Self::named(catalog, name, false).next() {
            Some(_) => Err(Error::invalid(SqlState::DUPLICATE_OBJECT, format!("source \"{name}\" already exists"))),
            None => Ok(()),
        }
    }

    pub fn named<'a>(
        catalog: &'a Catalog,
        name: &'a str,
        even_dropping: bool,
    ) -> impl Iterator<Item = &'a DatabaseSource> {
        let sources = catalog.sources.by_task.values().map(|source| &**source);
        sources.filter(move |source| source.name == name && (even_dropping || source.state != SourceState::Dropping))
    }

    /// The latest of that name.
    pub fn find<'a>(catalog: &'a Catalog, name: &'a str, even_dropping: bool) -> Result<&'a DatabaseSource> {
        Self::named(catalog, name, even_dropping).last().ok_or_else(|| Self::no_such_source(name))
    }

    fn no_such_source(name: &str) -> Error {
        Error::invalid(SqlState::UNDEFINED_OBJECT, format!("source \"{name}\" does not exist"))
    }

    pub(super) fn edits(&self, catalog: &Catalog) -> Result<Vec<Edit>> {
        let mut edits = self.own_edits(catalog)?;
        edits.extend(marks::removals(catalog, &edits));
        Ok(edits)
    }

    fn own_edits(&self, catalog: &Catalog) -> Result<Vec<Edit>> {
        let draft_of = |task| {
            let source =
                catalog.sources.by_task.get(task).ok_or_else(|| Error::retry("the source has been dropped"))?;
            Ok::<_, Error>(SourceDraft { catalog, source: DatabaseSource::clone(source), edits: Vec::new() })
        };
        Ok(match self {
            Self::Create { name, server, options, publication } => {
                Self::check_free(catalog, name)?;
                let source = DatabaseSource {
                    task: catalog.tasks.next_id,
                    name: name.clone(),
                    server: server.clone(),
                    options: options.clone(),
                    publication: publication.clone(),
                    epoch: catalog.epoch,
                    slot: None,
                    abandoned_slots: 0,
                    tables: Vec::new(),
                    state: SourceState::Running,
                    error: None,
                    rows_copied: 0,
                    current_at: None,
                    awaited_topics: Vec::new(),
                    rewrites: Vec::new(),
                    is_forced_out: false,
                    partial_copy: None,
                };
                SourceDraft { catalog, source, edits: vec![Edit::Task(catalog.tasks.create(Self::TASK_KIND)?)] }.put()
            }
            Self::Drop { name, if_exists, force } => {
                let mut edits = Vec::new();
                for source in Self::named(catalog, name, *force) {
                    let mut draft = draft_of(&source.task)?;
                    draft.source.partial_copy = None;
                    draft.end_run();
                    std::mem::take(&mut draft.source.tables).iter().for_each(|table| draft.leave(table.mirror));
                    draft.source.state = SourceState::Dropping;
                    let is_done = draft.source.rewrites.is_empty();
                    draft.source.is_forced_out = *force && !is_done;
                    edits.extend(draft.put());
                    edits.extend((*force && is_done).then_some(Edit::Source(SourceEdit::Remove(source.task))));
                }
                if edits.is_empty() && !if_exists {
                    return Err(Self::no_such_source(name));
                }
                edits
            }
            Self::Alter(name, alteration) => {
                let source = Self::find(catalog, name, matches!(alteration, SourceAlteration::Connect(_)))?;
                draft_of(&source.task)?.alter(alteration)?
            }
            Self::Note(task, event) => draft_of(task)?.note(event)?,
            Self::Forget(task) => vec![Edit::Source(SourceEdit::Remove(draft_of(task)?.source.task))],
        })
    }
}

/// A source as it is to be, and the other edits that go with that.
struct SourceDraft<'a> {
    catalog: &'a Catalog,
    source: DatabaseSource,
    edits: Vec<Edit>,
}

impl SourceDraft<'_> {
    /// The source comes first, so that the tables which it lets go of may be dropped.
    fn put(mut self) -> Vec<Edit> {
        self.edits.insert(0, Edit::Source(SourceEdit::Put(Arc::new(self.source))));
        self.edits
    }

    /// A new generation shuts out the present run. The next one finds what is left to do.
    fn end_run(&mut self) {
        self.drop_copies();
        self.source.rewrites.retain(ShardRewrite::is_in_pieces);
        self.source.error = None;
        self.edits.extend(self.catalog.tasks.by_id.get(&self.source.task).map(|task| {
            let next = ClusterTask { generation: task.generation + 1, ..ClusterTask::clone(task) };
            Edit::Task(ClusterTaskEdit::Put(Arc::new(next)))
        }));
    }

    /// A table that no source feeds hides nothing.
    fn leave(&mut self, table: TableId) {
        let sources = &self.catalog.sources;
        if sources.feeders(table).count() == 1 && !sources.hidden_shards(table).is_empty() {
            self.edits.push(next_version(self.catalog, table, table));
        }
    }

    /// Those that a later try can go on with are kept.
    fn drop_copies(&mut self) {
        let kept = BTreeSet::from_iter(self.source.partial_copy.iter().flat_map(|it| &it.tables).map(|it| it.target));
        let copies = self.source.tables.iter_mut().filter_map(|table| table.copy.take_if(|it| !kept.contains(it)));
        self.edits.extend(copies.map(|table| Edit::DropTable { table }));
    }

    fn table_at(&mut self, place: usize) -> Result<&mut MirroredTable> {
        self.source.tables.get_mut(place).ok_or_else(|| Error::retry("the source has been altered"))
    }

    fn place_of(&self, mirror: &RelationName) -> Result<usize> {
        let id = super::table(self.catalog, mirror)?.id;
        let place = self.source.tables.iter().position(|table| table.mirror == id);
        place.ok_or_else(|| Error::retry("the source has been altered"))
    }

    fn alter(mut self, alteration: &SourceAlteration) -> Result<Vec<Edit>> {
        let is_answered = self.take_answer(alteration)?;
        if self.source.state == SourceState::Failed {
            self.source.state = SourceState::Running;
        }
        match alteration {
            SourceAlteration::Pause => self.source.partial_copy = None,
            SourceAlteration::DropTable(mirror) | SourceAlteration::Recopy(mirror) => {
                self.source.forget_partial_table(self.place_of(mirror)?)
            }
            _ => {}
        }
        self.end_run();
        match alteration {
            SourceAlteration::Pause => self.source.state = SourceState::Paused,
            SourceAlteration::Resume | SourceAlteration::Answer(..) => {
                let source = &mut self.source;
                source.state = SourceState::Running;
                if source.epoch != self.catalog.epoch {
                    source.epoch = self.catalog.epoch;
                    source.publication = format!("silt_{:016x}_{}", source.epoch.0, source.task.0);
                    // Kafka keeps nothing for a reader, so two clusters can go on from the same offsets.
                    if source.kind() != SourceKind::Kafka {
                        source.abandon_slot();
                    }
                }
            }
            SourceAlteration::AddTables(tables) => {
                let mut mirrors = BTreeSet::from_iter(self.source.tables.iter().map(|table| table.mirror));
                for (origin, name) in tables {
                    let mirror = super::table(self.catalog, name)?.id;
                    if !mirrors.insert(mirror) {
                        return Err(super::naming::already_exists(name));
                    }
                    self.edits.extend(marks::adoption(self.catalog, mirror, self.source.shard())?);
                    if self.source.kind() == SourceKind::Kafka {
                        self.check_adoption(mirror, origin)?;
                        self.source.awaited_topics.retain(|topic| *topic != origin.topic.name);
                    }
                    let state = MirrorState::Uncopied;
                    self.source.tables.push(MirroredTable { origin: origin.clone(), mirror, state, copy: None });
                }
            }
            SourceAlteration::DropTable(mirror) => {
                let left = self.source.tables.remove(self.place_of(mirror)?);
                self.leave(left.mirror);
                self.source.options.is_all_tables = false;
            }
            SourceAlteration::Recopy(mirror) => self.table_at(self.place_of(mirror)?)?.make_stale(),
            SourceAlteration::Connect(server) => {
                if server.identity != self.source.server.identity {
                    self.source.abandon_slot();
                    self.source.tables.iter_mut().for_each(|table| Arc::make_mut(&mut table.origin).oid = 0);
                }
                self.source.server = server.clone();
            }
            SourceAlteration::AwaitTopic { topic, is_awaited } => {
                self.source.awaited_topics.retain(|other| other != topic);
                self.source.awaited_topics.extend(is_awaited.then(|| topic.clone()));
            }
            SourceAlteration::Skip(mirror, records) => {
                Arc::make_mut(&mut self.table_at(self.place_of(mirror)?)?.origin).topic.skipped.push(*records)
            }
            SourceAlteration::Fill { .. } if is_answered => {}
            SourceAlteration::Fill { table, column, with, has_departed } => {
                let table = &self.catalog.tables[&self.source.tables[self.place_of(table)?].mirror];
                let (own, sources) = (self.source.shard(), &self.catalog.sources);
                let is_chosen = |shard: Option<&str>| {
                    let is_keeper = sources.keeper_of(table.id, shard).is_some_and(|it| it.task == self.source.task);
                    shard == own || (*has_departed && is_keeper)
                };
                let mut schema = Schema::clone(&table.schema);
                marks::fill(&table.name, &mut schema, column, with, is_chosen)?;
                self.edits.push(marks::edit(table, schema));
            }
            SourceAlteration::FillAsTold(is_on) => {
                self.source.options.fills_as_told = *is_on;
                for table in self.source.tables.iter().filter(|_| *is_on) {
                    self.edits.extend(marks::fill_as_told(&self.catalog.tables[&table.mirror], self.source.shard())?);
                }
            }
        }
        if self.source.state == SourceState::Running {
            // It finds each again, unless this has settled it.
            let asking = self.source.tables.iter_mut().filter(|table| table.origin.topic.question.is_some());
            asking.for_each(|table| Arc::make_mut(&mut table.origin).topic.question = None);
        }
        Ok(self.put())
    }

    /// Gives a table's open question the answer that a statement names. Returns whether there was one.
    fn take_answer(&mut self, alteration: &SourceAlteration) -> Result<bool> {
        use SourceAlteration::*;
        let name = &self.source.name;
        let mirror = match alteration {
            Resume if self.source.state == SourceState::Failed && self.source.question().is_some() => {
                let stop = self.source.error.as_deref().unwrap_or_default();
                let message = format!(
                    "source \"{name}\" has stopped at a record with two meanings, so the statement must name the answer: {stop}"
                );
                return Err(Error::invalid(SqlState::OUT_OF_SEQUENCE, message));
            }
            Answer(mirror, _) | Recopy(mirror) | Skip(mirror, _) | Fill { table: mirror, .. } => mirror,
            _ => return Ok(false),
        };
        let place = self.place_of(mirror)?;
        let origin = &mut self.source.tables[place].origin;
        let Some(answers) = origin.topic.question.as_ref().map(|question| question.answers()) else {
            let message = format!("source \"{name}\" has no question about {mirror}");
            let refusal = Error::invalid(SqlState::OUT_OF_SEQUENCE, message);
            return if matches!(alteration, Answer(..)) { Err(refusal) } else { Ok(false) };
        };
        let topic = &mut Arc::make_mut(origin).topic;
        match alteration {
            Answer(_, answer) if *answer == TopicAnswer::Recopy || !answers.contains(answer) => {
                let words = self.source.answers().unwrap_or_default();
                let message = format!("that does not answer the question about {mirror}, which takes {words}");
                return Err(Error::invalid(SqlState::INVALID_PARAMETER, message));
            }
            Answer(_, answer) => topic.answer(*answer),
            Recopy(_) => topic.answer(TopicAnswer::Recopy),
            Fill { column, with: FillValue::Given(fill), .. } => return Ok(topic.answer_by_fill(column, fill.clone())),
            Fill { .. } => return Ok(false),
            _ => topic.question = None,
        }
        Ok(true)
    }

    /// A topic may feed a table that was there before, which another may have altered or begun to feed just now.
    fn check_adoption(&self, mirror: TableId, origin: &OriginTable) -> Result<()> {
        let shard_column = &self.source.options.shard_column;
        let is_fellow_shard =
            |other: &DatabaseSource| shard_column.is_some() && other.options.shard_column == *shard_column;
        if !self.catalog.sources.feeding(mirror).is_none_or(is_fellow_shard) {
            return self.catalog.check_not_fed(mirror, None);
        }
        let mirror = &self.catalog.tables[&mirror];
        if mirror.schema.ttl.is_some() {
            return Err(Error::unsupported(format!("{} has a ttl, so it cannot be a mirror", mirror.name)));
        }
        let names = mirror.schema.columns.iter().map(|column| &column.name);
        if shard_column.is_none() && !names.eq(origin.columns.iter().map(|column| &column.name)) {
            return Err(Error::retry(format!("{} was altered meanwhile", mirror.name)));
        }
        Ok(())
    }

    fn note(mut self, event: &SourceEvent) -> Result<Vec<Edit>> {
        match event {
            SourceEvent::Report { state, error, current_at } => {
                self.source.state = *state;
                self.source.error.clone_from(error);
                self.source.current_at = *current_at;
                if *state != SourceState::Running {
                    // A shard's unfinished copy burdens a table that others feed.
                    if *state != SourceState::Failed || self.source.options.shard_column.is_some() {
                        self.source.partial_copy = None;
                    }
                    self.drop_copies();
                }
            }
            SourceEvent::Timeline(timeline) => {
                self.source.slot.iter_mut().for_each(|slot| slot.timeline.clone_from(timeline))
            }
            SourceEvent::Disowned { publication, why } => {
                self.source.publication.clone_from(publication);
                self.source.abandon_slot();
                self.drop_copies();
                if self.source.state != SourceState::Dropping {
                    self.source.state = SourceState::Paused;
                    self.source.error = Some(why.clone());
                }
            }
            SourceEvent::SlotAbandoned => self.source.abandon_slot(),
            SourceEvent::Stale(places) => {
                places.iter().try_for_each(|&place| self.table_at(place).map(MirroredTable::make_stale))?;
                places.iter().for_each(|&place| self.source.forget_partial_table(place));
            }
            SourceEvent::CatchUpBegun(places) => {
                for &place in places {
                    self.table_at(place)?.state = MirrorState::CatchingUp;
                }
            }
            SourceEvent::Described(tables) => {
                for (place, origin) in tables {
                    self.table_at(*place)?.origin = origin.clone();
                    self.check_shared_columns(*place)?;
                }
            }
            SourceEvent::ShardHidden(places) => {
                for &place in places {
                    let table = self.table_at(place)?.mirror;
                    if !self.catalog.sources.hidden_shards(table).contains(&self.source.name) {
                        self.edits.push(Edit::Source(SourceEdit::HideShard(table, self.source.name.clone())));
                    }
                    self.edits.push(next_version(self.catalog, table, table));
                }
            }
            SourceEvent::Rewrites(rewrites) => return self.set_rewrites(rewrites),
            SourceEvent::PartsAdopted => {
                for &MirroredTable { mirror: table, .. } in &self.source.tables {
                    let part = |shard| ShardRewrite { table, shard, stage: RewriteStage::Hidden, columns: Vec::new() };
                    self.source.rewrites.extend(self.catalog.sources.hidden_shards(table).iter().cloned().map(part));
                }
            }
            SourceEvent::CopyBegun(tables) => self.begin_copy(tables)?,
            SourceEvent::CopyAdvanced(partial) => self.set_partial_copy(partial)?,
            SourceEvent::CopyResumed(partial) => {
                self.set_partial_copy(partial)?;
                self.edits.extend(partial.tables.iter().map(|it| next_version(self.catalog, it.target, it.target)));
            }
            SourceEvent::Copied { slot, rows, keeps_identity } => {
                self.source.partial_copy = None;
                self.source.slot = Some(slot.clone());
                self.source.rows_copied = self.source.rows_copied.saturating_add(*rows);
                self.source.error = None;
                self.source.current_at = None;
                self.finish_copy(*keeps_identity);
            }
        }
        Ok(self.put())
    }

    fn set_partial_copy(&mut self, partial: &PartialCopy) -> Result<()> {
        let unshown = self.source.rewrites.iter().filter(|it| it.is_in_pieces() && !it.shows_alias());
        let hidden = self.source.tables.iter().filter_map(|table| table.copy);
        let mut targets = BTreeSet::from_iter(unshown.map(|it| it.table).chain(hidden));
        if !partial.tables.iter().all(|it| targets.remove(&it.target)) {
            return Err(Error::retry("the source has been altered"));
        }
        self.source.partial_copy = Some(partial.clone());
        Ok(())
    }

    fn set_rewrites(mut self, rewrites: &[ShardRewrite]) -> Result<Vec<Edit>> {
        let before = std::mem::replace(&mut self.source.rewrites, rewrites.to_vec());
        let new = Vec::from_iter(rewrites.iter().filter(|it| !before.contains(it)));
        let sources = &self.catalog.sources;
        for rewrite in &new {
            if !sources.feeders(rewrite.table).any(|feeder| feeder.task == self.source.task) {
                return Err(Error::retry("the source has been altered"));
            }
            self.check_columns(rewrite.table, rewrite.columns.iter())?;
        }
        let changed = before.iter().filter(|it| !rewrites.contains(it)).chain(new);
        let tables = BTreeSet::from_iter(changed.filter(|it| it.is_in_pieces()).map(|it| it.table));
        // These come first, since the source may be about to let go of their tables.
        let versions = Vec::from_iter(tables.into_iter().map(|table| next_version(self.catalog, table, table)));
        Ok([versions, self.put()].concat())
    }

    /// One shard may drop a column that none has, just as another begins to use it.
    fn check_shared_columns(&self, place: usize) -> Result<()> {
        if self.source.options.shard_column.is_none() {
            return Ok(());
        }
        let (sources, mirror) = (&self.catalog.sources, self.source.tables[place].mirror);
        let theirs = sources.feeders(mirror).filter(|other| other.task != self.source.task).flat_map(|it| &it.tables);
        let theirs = theirs.filter(|table| table.mirror == mirror && table.state != MirrorState::Uncopied);
        let followed = theirs.chain([&self.source.tables[place]]).flat_map(|table| &table.origin.columns);
        let copied = sources.rewrites(mirror).flat_map(|rewrite| &rewrite.columns);
        self.check_columns(mirror, followed.map(|column| &column.name).chain(copied))
    }

    fn check_columns<'a>(&self, table: TableId, mut used: impl Iterator<Item = &'a String>) -> Result<()> {
        let mirror = &self.catalog.tables[&table];
        let names = BTreeSet::from_iter(mirror.schema.columns.iter().map(|column| &column.name));
        if used.any(|name| !names.contains(name)) {
            return Err(Error::retry(format!("another source has altered {} meanwhile", mirror.name)));
        }
        Ok(())
    }

    fn begin_copy(&mut self, tables: &[(usize, Arc<Schema>, u32)]) -> Result<()> {
        self.drop_copies();
        let mut catalog = self.catalog.clone();
        for (place, schema, tablets) in tables {
            let table = catalog.next.table;
            let name = RelationName::new(COPIES_SCHEMA, format!("copy_{}", table.0));
            check_schema(&name, schema)?;
            self.table_at(*place)?.copy = Some(table);
            let replicas = super::place(&catalog, *tablets)?;
            let create = Edit::CreateTable { table, name, schema: schema.clone(), replicas };
            catalog.apply(Lsn::ZERO, &create);
            self.edits.push(create);
        }
        Ok(())
    }

    fn finish_copy(&mut self, keeps_identity: bool) {
        self.source.rewrites.retain_mut(|rewrite| {
            if rewrite.shard != self.source.name || rewrite.shows_alias() {
                return true;
            }
            self.edits.extend(rewrite.is_in_pieces().then(|| next_version(self.catalog, rewrite.table, rewrite.table)));
            let has_old_rows = rewrite.stage == RewriteStage::Beside;
            rewrite.stage = RewriteStage::Replacing;
            has_old_rows
        });
        for table in &mut self.source.tables {
            table.state = MirrorState::Following;
            // A piece of the copy whose commit was in doubt may still be on its way. The next version refuses it.
            if let Some(copy) = table.copy.take() {
                let old = std::mem::replace(&mut table.mirror, copy);
                self.edits.extend(keeps_identity.then_some(Edit::Lineage(LineageEdit::Replace { old, new: copy })));
                self.edits.extend([
                    Edit::ExchangeNames(old, copy),
                    Edit::DropTable { table: old },
                    next_version(self.catalog, copy, old),
                ]);
            } else if self.catalog.sources.hidden_shards(table.mirror).contains(&self.source.name) {
                self.edits.push(next_version(self.catalog, table.mirror, table.mirror));
            }
        }
    }
}

/// Raises the version of a table's schema. By then it has the name that `namesake` has now.
fn next_version(catalog: &Catalog, table: TableId, namesake: TableId) -> Edit {
    let mut schema = Schema::clone(&catalog.tables[&table].schema);
    schema.version = schema.version.next();
    Edit::AlterTable { table, name: catalog.tables[&namesake].name.clone(), schema: Arc::new(schema) }
}
