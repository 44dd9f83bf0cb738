//! Lets a checkpoint pass the tablets that no replica can rebuild.
//!
//! The new manifest *carries* such a tablet: it repeats the last one's entry, damaged object and all, and adds whatever the log has
//! had for the tablet since. So the log can be truncated, and the tablet has every write once the object is put back.
//!
//! ```text
//! manifest 10    header and spans at 10
//! manifest 20    header and spans at 10, steps 11 to 20      no replica has the tablet
//! manifest 30    header and spans at 10, steps 11 to 30
//! manifest 40    header and spans at 40                      the object is back
//! ```
//!
//! A tablet whose table has been dropped or truncated is carried once, in the manifest of departed tables.
//!
//! The log is read twice. Only its end shows which stagings commit to these tables, and which tablets are their ancestors.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use silt_core::catalog::{Catalog, Edit, File};
use silt_core::envelope::encoded_bytes;
use silt_core::object::Publisher;
use silt_core::{Error, ErrorKind, Extent, Lsn, ObjectName, Result, TableId, TabletId};
use silt_host::Host;
use silt_log::{CheckpointState, Feed, LogClient, Record, StagingId, Step};
use silt_store::Store;

use super::pack::{self, SpanContents};
use super::saved_log::{SavedLog, TabletStart};
use super::spans::PackSpan;
use super::{Manifest, StoredTablet};
use crate::tablet::image::{Items, Stream};
use crate::tablet::steps::{SavedStep, TabletStep};

/// A log node writes these packs, and has little memory.
const PACK_BYTES: u64 = 8 << 20;
/// A smaller span of steps is written again with the next, so that a tablet does not gain a span at each checkpoint.
const MIN_SPAN_BYTES: u64 = 1 << 20;
const TABLES_AT_ONCE: usize = 32;

#[derive(Default)]
pub struct CarriedTablets(pub(super) BTreeMap<TabletId, StoredTablet>);

impl CarriedTablets {
    pub fn ids(&self) -> BTreeSet<TabletId> {
        self.0.keys().copied().collect()
    }

    /// The size of all their saved steps.
    pub fn log_bytes(&self) -> u64 {
        let spans = self.0.values().filter_map(|stored| stored.log.as_ref()).flat_map(|log| &log.spans);
        spans.unique_by(|span| &span.extent.object).map(|span| span.pack_bytes).sum()
    }

    /// The files that jobs have given them after this LSN.
    pub fn files_after(&self, lsn: Lsn) -> impl Iterator<Item = (TableId, &Arc<File>)> {
        self.0.values().filter_map(|stored| stored.log.as_ref()).flat_map(move |log| {
            log.swapped_in.iter().filter(move |(at, _)| *at > lsn).map(|(_, file)| (log.start.entry.table, file))
        })
    }
}

pub(super) struct Carrier<'a> {
    pub host: &'a Host,
    pub log: &'a LogClient,
    pub store: &'a Store,
    pub open: &'a CheckpointState,
}

/// What the first reading of the log finds for the damaged tables.
#[derive(Default)]
struct LogSurvey {
    tables: BTreeSet<TableId>,
    /// Of the tablets of the last checkpoint, and those that were born since other than by a split.
    starts: BTreeMap<TabletId, TabletStart>,
    parents: BTreeMap<TabletId, TabletId>,
    committed: BTreeMap<StagingId, TableId>,
}

impl LogSurvey {
    /// The tablet, and then those that it was split from since the last checkpoint.
    fn ancestry(&self, tablet: TabletId) -> impl Iterator<Item = TabletId> {
        std::iter::successors(Some(tablet), |child| self.parents.get(child).copied())
    }

    fn root(&self, tablet: TabletId) -> TabletId {
        self.ancestry(tablet).last().unwrap_or(tablet)
    }
}

/// What the second reading gathers for one table.
#[derive(Default)]
struct TableLog {
    written: Vec<PackSpan>,
    unwritten: Vec<SavedStep>,
    /// The last checkpoint's span that the first new one is to take in.
    absorbed: Option<PackSpan>,
    touched: BTreeMap<TabletId, Vec<(Lsn, Arc<File>)>>,
}

impl Carrier<'_> {
    pub async fn carry(&self, damaged: BTreeMap<TabletId, Error>) -> Result<CarriedTablets> {
        let catalog = &self.open.catalog;
        let Some(error) = damaged.values().next() else { return Ok(CarriedTablets::default()) };
        tracing::warn!(tablets = damaged.len(), %error, "a checkpoint saves the log of tablets that cannot be rebuilt");
        let mut last = match &catalog.checkpoint {
            Some(last) => Manifest::read(self.store, last).await?.tablets,
            None => BTreeMap::new(),
        };
        let first = self.log.catalog_at(self.last_lsn()).await?;
        let departed = catalog.history.unsaved_tablets();
        let table_of = |id: &TabletId| catalog.tablets.get(id).unwrap_or_else(|| departed[id].1).table;
        let by_table = damaged.keys().copied().into_group_map_by(table_of);
        let survey = self.survey(&first, by_table.keys().copied().collect()).await?;
        let mut logs = BTreeMap::new();
        for (table, tablets) in by_table {
            let ends = tablets.iter().filter_map(|&id| last.get(&survey.root(id))?.log.as_ref()?.spans.last());
            let absorbed = ends.dedup().exactly_one().ok().filter(|it| it.extent.size_bytes() < MIN_SPAN_BYTES);
            logs.insert(table, TableLog { absorbed: absorbed.cloned(), ..TableLog::default() });
        }
        let followed = damaged.keys().flat_map(|&id| survey.ancestry(id)).collect();
        self.save_steps(&first, &survey, &followed, &mut logs).await?;

        let mut carried = BTreeMap::new();
        for (id, damage) in damaged {
            let (root, new) = (survey.root(id), &logs[&table_of(&id)]);
            self.repack(last.entry(root).or_default()).await?;
            let mut stored = last[&root].clone();
            let touched = survey.ancestry(id).filter_map(|id| new.touched.get(&id)).collect_vec();
            if !touched.is_empty() {
                let start = survey.starts[&root].clone();
                let empty = SavedLog { start, spans: Vec::new(), swapped_in: Vec::new(), damage: damage.message };
                stored.log.get_or_insert(Box::new(empty)).swapped_in.extend(touched.into_iter().flatten().cloned());
            }
            if let Some(log) = stored.log.as_mut().filter(|_| !new.written.is_empty()) {
                log.spans.pop_if(|span| Some(&*span) == new.absorbed.as_ref());
                log.spans.extend_from_slice(&new.written);
            }
            carried.insert(id, stored);
        }
        Ok(CarriedTablets(carried))
    }

    fn last_lsn(&self) -> Lsn {
        self.open.catalog.checkpoint.as_ref().map_or(Lsn::ZERO, |last| last.lsn)
    }

    /// The next records up to the open checkpoint, or nothing once it is reached.
    async fn read_on(&self, read_through: &mut Lsn) -> Result<Option<Vec<Record>>> {
        if *read_through >= self.open.lsn {
            return Ok(None);
        }
        let Feed::Records { mut records, through, .. } = self.log.follow(*read_through).await? else {
            return Err(Error::retry("a later checkpoint has finished"));
        };
        *read_through = through.max(*read_through);
        records.retain(|record| record.lsn <= self.open.lsn);
        Ok(Some(records))
    }

    async fn survey(&self, first: &Catalog, tables: BTreeSet<TableId>) -> Result<LogSurvey> {
        let (mut survey, mut catalog, mut read_through) = (LogSurvey::default(), first.clone(), self.last_lsn());
        let old = first.tablets.values().filter(|it| tables.contains(&it.table));
        survey.starts.extend(old.map(|it| (it.id, TabletStart::new(first, read_through, it))));
        while let Some(records) = self.read_on(&mut read_through).await? {
            for (lsn, step) in records.iter().flat_map(|record| record.steps.iter().map(|step| (record.lsn, step))) {
                let first_new = catalog.next.tablet;
                match step {
                    Step::Edit(edit) => catalog.apply(lsn, edit),
                    Step::CommitStaged { id, table, .. } if tables.contains(table) => {
                        survey.committed.insert(*id, *table);
                    }
                    _ => continue,
                }
                for (&id, born) in catalog.tablets.range(first_new..).filter(|(_, it)| tables.contains(&it.table)) {
                    match born.parent {
                        Some(parent) => drop(survey.parents.insert(id, parent)),
                        None => drop(survey.starts.insert(id, TabletStart::new(&catalog, lsn, born))),
                    }
                }
            }
        }
        Ok(LogSurvey { tables, ..survey })
    }

    async fn save_steps(
        &self,
        first: &Catalog,
        survey: &LogSurvey,
        followed: &BTreeSet<TabletId>,
        logs: &mut BTreeMap<TableId, TableLog>,
    ) -> Result<()> {
        let (mut catalog, mut read_through, mut unwritten_bytes) = (first.clone(), self.last_lsn(), 0);
        while let Some(records) = self.read_on(&mut read_through).await? {
            for Record { lsn, at, steps, is_bounded } in records {
                for (table, mut tablets, step) in
                    steps.into_iter().filter_map(|it| route(&mut catalog, survey, lsn, it))
                {
                    let Some(log) = logs.get_mut(&table) else { continue };
                    tablets.retain(|id| followed.contains(id));
                    for &tablet in &tablets {
                        let swapped_in = log.touched.entry(tablet).or_default();
                        if let TabletStep::Swap(job) = &step {
                            swapped_in.extend(job.output.iter().flat_map(|it| &it.files).map(|it| (lsn, it.clone())));
                        }
                    }
                    if !tablets.is_empty() || matches!(step, TabletStep::Stage { .. } | TabletStep::CommitStaged { .. })
                    {
                        let saved = SavedStep { lsn, at, is_bounded, tablets, step };
                        unwritten_bytes += encoded_bytes(&saved);
                        log.unwritten.push(saved);
                    }
                }
            }
            if unwritten_bytes >= PACK_BYTES || read_through >= self.open.lsn {
                let writes = logs.iter_mut().map(|(&table, log)| self.write_steps(table, log).boxed()).collect_vec();
                stream::iter(writes).buffer_unordered(TABLES_AT_ONCE).try_collect::<()>().await?;
                unwritten_bytes = 0;
            }
        }
        Ok(())
    }

    async fn write_steps(&self, table: TableId, log: &mut TableLog) -> Result<()> {
        let (stream, mut steps) = (Stream::Steps(table), std::mem::take(&mut log.unwritten));
        let Some(end) = steps.last().map(|step| step.lsn.next()) else { return Ok(()) };
        if let Some(old) = log.absorbed.as_ref().filter(|_| log.written.is_empty()) {
            match self.store.get_extent(&old.extent).await.and_then(|bytes| pack::decode_steps(&bytes, stream, old)) {
                Err(damage) if damage.kind == ErrorKind::Corrupt => log.absorbed = None,
                earlier => drop(steps.splice(..0, earlier?)),
            }
        }
        let items = steps[0].lsn.0..end.0;
        let bytes = pack::FORMAT.encode::<SpanContents>(&(stream, items.clone(), Items::Steps(steps)));
        let pack_bytes = bytes.len() as u64;
        let extent = Extent { object: self.put_pack(bytes).await?, bytes: 0..pack_bytes };
        log.written.push(PackSpan { items, extent, pack_bytes });
        Ok(())
    }

    /// Copies the tablet's spans out of the packs that may hold another table's erased row.
    async fn repack(&self, stored: &mut StoredTablet) -> Result<()> {
        let vacuumed_at = self.open.catalog.history.vacuumed_at;
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for ((stream, _), spans) in stored.header.streams.iter().zip(&mut stored.spans) {
            for span in spans {
                if matches!(span.extent.object.publisher(), Some(Publisher::Checkpoint { lsn }) if lsn < vacuumed_at) {
                    batch_bytes += span.extent.size_bytes();
                    batch.push((*stream, span));
                }
                if batch_bytes >= PACK_BYTES {
                    self.move_spans(std::mem::take(&mut batch)).await?;
                    batch_bytes = 0;
                }
            }
        }
        self.move_spans(batch).await
    }

    /// One that is itself damaged stays where it is, so that its pack can be put back.
    async fn move_spans(&self, spans: Vec<(Stream, &mut PackSpan)>) -> Result<()> {
        let (mut pack, mut moved) = (Vec::new(), Vec::new());
        for (stream, span) in spans {
            let read = self.store.get_extent(&span.extent).await;
            match read.and_then(|bytes| pack::decode(&bytes, stream, span).map(|_| bytes)) {
                Err(damage) if damage.kind == ErrorKind::Corrupt => {}
                bytes => {
                    let start = pack.len() as u64;
                    pack.extend_from_slice(&bytes?);
                    moved.push((span, start..pack.len() as u64));
                }
            }
        }
        if moved.is_empty() {
            return Ok(());
        }
        let pack_bytes = pack.len() as u64;
        let object = self.put_pack(pack).await?;
        for (span, bytes) in moved {
            span.extent = Extent { object: object.clone(), bytes };
            span.pack_bytes = pack_bytes;
        }
        Ok(())
    }

    async fn put_pack(&self, bytes: Vec<u8>) -> Result<ObjectName> {
        let publisher = Publisher::Checkpoint { lsn: self.open.lsn };
        let name = ObjectName::new(self.open.catalog.epoch, publisher, self.host.random.next_u64(), 0, "pack");
        self.store.put(&name, bytes.into()).await.map(|()| name)
    }
}

/// Takes the catalog past a step, and says what the step is to which tablets. A delta node's dispatcher must decide alike.
fn route(
    catalog: &mut Catalog,
    survey: &LogSurvey,
    lsn: Lsn,
    step: Step,
) -> Option<(TableId, Vec<TabletId>, TabletStep)> {
    let to_all = |catalog: &Catalog, table, step| {
        Some((table, catalog.tables[&table].tablets.values().copied().collect(), step))
    };
    let to_one = |catalog: &Catalog, tablet, step| Some((catalog.tablets[&tablet].table, vec![tablet], step));
    let edit = match step {
        Step::Write(batch) if survey.tables.contains(&batch.table) => {
            let table = &catalog.tables[&batch.table];
            let tablets = BTreeSet::from_iter(batch.hashes.iter().map(|hash| table.tablet_of(hash)));
            return Some((table.id, Vec::from_iter(tablets), TabletStep::Write(batch)));
        }
        Step::Stage { id, batch } => {
            return Some((*survey.committed.get(&id)?, Vec::new(), TabletStep::Stage { id, batch }));
        }
        Step::CommitStaged { id, table, void } => return to_all(catalog, table, TabletStep::CommitStaged { id, void }),
        Step::WriteColumns(batch) => return route(catalog, survey, lsn, Step::Write(batch.into())),
        Step::Write(_) | Step::AbortStaged { .. } => return None,
        Step::Edit(edit) => edit,
    };
    let before = &catalog.clone();
    catalog.apply(lsn, &edit);
    match edit {
        Edit::AlterTable { table, schema, .. } => to_all(catalog, table, TabletStep::Alter(schema)),
        Edit::BeginJob(job) => to_one(before, job.tablet, TabletStep::BeginJob(job)),
        Edit::AbortJob { job } => to_one(before, before.jobs[&job].tablet, TabletStep::AbortJob(job)),
        Edit::Swap { job } => to_one(before, before.jobs[&job].tablet, TabletStep::Swap(before.jobs[&job].clone())),
        Edit::BeginSplit { tablet, split_ranges } => to_one(before, tablet, TabletStep::BeginSplit(split_ranges)),
        Edit::FinishSplit { tablet } => {
            let children = catalog.tablets.range(before.next.tablet..).map(|(&id, it)| (id, it.hashes)).collect();
            to_one(before, tablet, TabletStep::FinishSplit { children })
        }
        _ => None,
    }
}
