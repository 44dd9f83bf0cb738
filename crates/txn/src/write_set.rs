//! A transaction's write set: its DDL and its changes so far, in order.
//!
//! While statements run, steps are only appended. So a savepoint is a length, and rolling back is truncating. Only the
//! commit edits earlier steps, when it repairs a conflict.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use silt_core::access::RoleId;
use silt_core::catalog::{Catalog, Table};
use silt_core::change::Batch;
use silt_core::error::SqlState;
use silt_core::{Column, Error, Lsn, Result, SchemaVersion, TableId};
use silt_fence::{Confirmed, LoadFiles};
use silt_host::Host;
use silt_log::{Adoption, AdoptionKind, Ddl, Incoming, OpenLoad, Premise, ReadSet, Snapshot};

use crate::buffer::Buffer;
use crate::convert;
use crate::displaced::Displaced;
use crate::resources::Resources;
use crate::table_write::{ColumnCoverage, ConflictRepair, KeySelection, TableWrite};
use crate::written_names::{NameUse, WrittenNames};

/// How far back a new premise is looked for.
const RECENT_PREMISES: usize = 32;

pub struct WriteSet {
    steps: Vec<WriteStep>,
    /// How many of the steps are DDL.
    ddl_steps: usize,
    /// What its statements relied on in the catalog, in order, each with the number of DDL steps that came before it.
    premises: Vec<(usize, Premise)>,
    /// Tables that it has locked or that it has searched, and that nobody else may write before it commits.
    table_reads: Vec<ReadSet>,
    displaced: Vec<Displaced>,
    pub(crate) names: WrittenNames,
    /// For each schema that it has written under, the last time at which it saw that one committed.
    schemas_seen: BTreeMap<(TableId, SchemaVersion), SchemaSeen>,
    /// The tables in which it has rows that another's `ALTER` has made stale. Nobody may have written their keys since then.
    pub(crate) stale: BTreeMap<TableId, SchemaSeen>,
    /// Bulk loads that are ready to commit. They come before every step.
    loads: Vec<OpenLoad>,
    adoptions: Vec<HeldAdoption>,
    /// A savepoint follows this many steps, so later writes must not be appended to any of them.
    saved_steps: usize,
    buffer: Buffer,
    incoming: Incoming,
}

/// A table that adopts a copy in the last of so many steps, and what keeps that copy ready until the commit.
struct HeldAdoption {
    table: TableId,
    steps: usize,
    _guards: Box<dyn Send + Sync>,
}

#[derive(Clone)]
pub(crate) struct SchemaSeen {
    pub since: Lsn,
    /// It names a checkpoint from before then, from which the log can be searched.
    pub catalog: Arc<Catalog>,
}

impl SchemaSeen {
    fn at(snapshot: &Snapshot) -> Self {
        Self { since: snapshot.lsn, catalog: snapshot.catalog.clone() }
    }
}

pub enum WriteStep {
    /// With the table that it truncates or restores, if it does.
    Ddl(Ddl, Option<TableId>),
    Write(TableWrite),
}

fn truncated_by(ddl: &Ddl, catalog: &Catalog) -> Option<TableId> {
    let name = match ddl {
        Ddl::Truncate { name } | Ddl::AlterTable { name, .. } if ddl.empties_table() => name,
        Ddl::Adopt(Adoption { name, kind: AdoptionKind::Restore, .. }) => name,
        _ => return None,
    };
    catalog.table_named(name).map(|table| table.id)
}

/// A point that a transaction can be rolled back to. The default is its start.
#[derive(Clone, Copy, Default)]
pub struct Savepoint {
    steps: usize,
    ddl_steps: usize,
    premises: usize,
    table_reads: usize,
    displaced: usize,
    names: usize,
    loads: usize,
}

impl WriteSet {
    pub fn new(resources: &Resources) -> Self {
        Self {
            steps: Vec::new(),
            ddl_steps: 0,
            premises: Vec::new(),
            table_reads: Vec::new(),
            displaced: Vec::new(),
            names: WrittenNames::default(),
            schemas_seen: BTreeMap::new(),
            stale: BTreeMap::new(),
            loads: Vec::new(),
            adoptions: Vec::new(),
            saved_steps: 0,
            buffer: Buffer::new(&resources.budgets, &resources.settings),
            incoming: resources.engine.log().incoming(),
        }
    }

    /// Gives back the buffer space of the steps, which must all have been rolled back.
    pub fn renew_buffer(&mut self, resources: &Resources) {
        assert!(self.is_empty(), "no step outlives its buffer");
        *self = Self { premises: std::mem::take(&mut self.premises), ..Self::new(resources) };
    }

    /// The number of steps.
    pub fn len(&self) -> usize {
        self.steps.len()
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.loads.is_empty()
    }

    pub fn loads(&self) -> &[OpenLoad] {
        &self.loads
    }

    /// Whether a bulk load of this table could come before every step, and mean the same as it would after them.
    pub fn may_bulk_load(&self, table: TableId) -> bool {
        self.steps.iter().all(|step| matches!(step, WriteStep::Write(write) if write.table.id != table))
    }

    pub fn push_load(&mut self, table: &Arc<Table>, load: OpenLoad, files: Confirmed<LoadFiles>) {
        assert_eq!(files.load, load.load.id, "those are another load's files");
        assert!(self.may_bulk_load(load.load.table), "a bulk load is the first thing that happens to its table");
        self.names.note(table, NameUse::Write);
        self.loads.push(load);
    }

    /// Call it after the step by which the table adopts these files.
    pub fn hold_for_adoption(&mut self, table: TableId, _files: Confirmed<LoadFiles>, guards: Box<dyn Send + Sync>) {
        self.adoptions.push(HeldAdoption { table, steps: self.steps.len(), _guards: guards });
    }

    /// Fails if a statement that uses this table would miss the transaction's earlier writes. The rows of a bulk load or a copy are in no
    /// snapshot until it commits.
    pub(crate) fn check_usable(&self, table: &Table, usage: NameUse) -> Result<()> {
        self.names.check(table, usage)?;
        if self.adoptions.iter().any(|adoption| adoption.table == table.id) {
            let message =
                format!("{} cannot be used in the transaction that clones or restores it; commit first", table.name);
            return Err(Error::unsupported(message));
        }
        if self.loads.iter().any(|open| open.load.table == table.id) {
            let message = format!("{} cannot be used in the transaction that bulk loads it; commit first", table.name);
            return Err(Error::unsupported(message));
        }
        Ok(())
    }

    pub fn steps(&self) -> &[WriteStep] {
        &self.steps
    }

    pub fn steps_mut(&mut self) -> &mut [WriteStep] {
        &mut self.steps
    }

    pub fn table_writes_mut(&mut self) -> impl Iterator<Item = &mut TableWrite> {
        self.steps.iter_mut().filter_map(|step| if let WriteStep::Write(write) = step { Some(write) } else { None })
    }

    pub fn table_write_at(&mut self, step: usize) -> &mut TableWrite {
        match &mut self.steps[step] {
            WriteStep::Write(write) => write,
            WriteStep::Ddl(..) => panic!("step {step} is DDL"),
        }
    }

    pub fn table_reads(&self) -> &[ReadSet] {
        &self.table_reads
    }

    pub fn add_table_read(&mut self, read: ReadSet) {
        self.table_reads.push(read);
    }

    /// Call this before a statement writes to the table.
    pub fn note_schema(&mut self, table: &Table, snapshot: &Snapshot) {
        if snapshot.catalog.tables.get(&table.id).is_some_and(|it| it.schema.version == table.schema.version) {
            self.schemas_seen.insert((table.id, table.schema.version), SchemaSeen::at(snapshot));
        }
    }

    pub fn displaced(&self) -> &[Displaced] {
        &self.displaced
    }

    pub fn truncated_tables(&self) -> impl Iterator<Item = TableId> {
        self.steps.iter().filter_map(|step| if let WriteStep::Ddl(_, truncated) = step { *truncated } else { None })
    }

    pub fn has_ddl(&self) -> bool {
        self.ddl_steps > 0
    }

    pub fn add_premise(&mut self, premise: Premise) {
        let premise = (self.ddl_steps, premise);
        // A repeat is harmless, and searching them all would make a statement that skips many names quadratic.
        if !self.premises.iter().rev().take(RECENT_PREMISES).any(|known| *known == premise) {
            self.premises.push(premise);
        }
    }

    /// Adds a fact about the committed catalog. Only the commit may, since a savepoint would not undo it.
    pub fn add_premise_before_ddl(&mut self, premise: Premise) {
        self.premises.insert(self.premises_after(0).count(), (0, premise));
    }

    /// What must hold once so many DDL steps have been carried out.
    pub fn premises_after(&self, ddl_steps: usize) -> impl Iterator<Item = &Premise> {
        let from_first = &self.premises[self.premises.partition_point(|(before, _)| *before < ddl_steps)..];
        from_first.iter().take_while(move |(before, _)| *before == ddl_steps).map(|(_, premise)| premise)
    }

    pub fn savepoint(&mut self) -> Savepoint {
        self.saved_steps = self.steps.len();
        Savepoint {
            steps: self.steps.len(),
            ddl_steps: self.ddl_steps,
            premises: self.premises.len(),
            table_reads: self.table_reads.len(),
            displaced: self.displaced.len(),
            names: self.names.savepoint(),
            loads: self.loads.len(),
        }
    }

    pub fn roll_back_to(&mut self, savepoint: Savepoint) {
        self.steps.truncate(savepoint.steps);
        self.ddl_steps = savepoint.ddl_steps;
        self.premises.truncate(savepoint.premises);
        self.table_reads.truncate(savepoint.table_reads);
        self.displaced.truncate(savepoint.displaced);
        self.names.roll_back_to(savepoint.names);
        self.loads.truncate(savepoint.loads);
        self.adoptions.retain(|adoption| adoption.steps <= savepoint.steps);
        self.saved_steps = self.steps.len();
    }

    /// The id by which later steps will know a table that the next DDL creates, until the log gives it a real one.
    pub fn next_alias(&self) -> TableId {
        Ddl::alias(self.ddl_steps as u32)
    }

    /// `catalog` is as the DDL leaves it.
    pub fn push_ddl(&mut self, ddl: Ddl, catalog: &Catalog, displaced: Vec<Displaced>) {
        self.displaced.extend(displaced);
        let truncated = truncated_by(&ddl, catalog);
        self.steps.push(WriteStep::Ddl(ddl, truncated));
        self.ddl_steps += 1;
    }

    /// Order matters only within a table, so a write is appended to that table's last write if the two are alike.
    pub fn push(&mut self, write: TableWrite) {
        self.names.note(&write.table, if write.batches.is_empty() { NameUse::Read } else { NameUse::Write });
        let since_ddl = self.steps[self.saved_steps..].iter_mut().rev().map_while(|step| match step {
            WriteStep::Write(write) => Some(write),
            WriteStep::Ddl(..) => None,
        });
        match since_ddl.into_iter().find(|last| last.table.id == write.table.id) {
            _ if write.batches_read().next().is_none() => {}
            Some(last) if last.can_absorb(&write) => last.absorb(write),
            _ => self.steps.push(WriteStep::Write(write)),
        }
    }

    /// Puts the changes that repair a step straight after it.
    pub fn insert_after(&mut self, step: usize, write: TableWrite) {
        self.steps.insert(step + 1, WriteStep::Write(write));
    }

    pub fn remove_writes_to(&mut self, table: TableId) {
        self.steps.retain(|step| !matches!(step, WriteStep::Write(write) if write.table.id == table));
        self.saved_steps = self.steps.len();
    }

    pub fn remove_void_steps(&mut self) {
        self.steps.retain(|step| !matches!(step, WriteStep::Write(write) if write.is_void()));
    }

    /// Adds a batch to a write that is still being built, and charges it to this transaction's buffer.
    pub async fn keep(&mut self, host: &Host, write: &mut TableWrite, batch: Batch) -> Result<()> {
        if !batch.is_empty() {
            self.incoming.add(write.table.id, batch.hashes.len() as u64);
            write.batches.push(self.buffer.keep(host, batch).await?);
        }
        Ok(())
    }

    /// The same for keys that it has [skipped](TableWrite::skipped).
    pub async fn keep_skipped(&mut self, host: &Host, write: &mut TableWrite, batch: Batch) -> Result<()> {
        if !batch.is_empty() {
            write.skipped.push(self.buffer.keep(host, batch).await?);
        }
        Ok(())
    }

    /// Call this before changes are computed again. The transaction is no larger for that, although the buffer keeps both copies.
    pub(crate) fn discount(&mut self, replaced: &TableWrite) {
        self.buffer.discount(replaced.size_bytes());
    }

    /// Brings the steps in line with the DDL that others have committed by this snapshot. Returns the snapshot's catalog
    /// with the transaction's own DDL on top. It fails if a premise no longer holds, as the commit would.
    pub async fn rebase(&mut self, resources: &Resources, snapshot: &Snapshot, role: RoleId) -> Result<Arc<Catalog>> {
        let mut catalog = snapshot.catalog.clone();
        let mut ddl_steps = 0;
        let mut emptied = BTreeSet::new();
        self.premises_after(ddl_steps).try_for_each(|premise| premise.check(&catalog))?;
        for index in 0..self.steps.len() {
            let write = match &mut self.steps[index] {
                WriteStep::Write(write) => write,
                WriteStep::Ddl(ddl, truncated) => {
                    *truncated = truncated_by(ddl, &catalog);
                    emptied.extend(*truncated);
                    ddl.preview(Arc::make_mut(&mut catalog), role)?;
                    ddl_steps += 1;
                    self.premises_after(ddl_steps).try_for_each(|premise| premise.check(&catalog))?;
                    continue;
                }
            };
            let name = &write.table.name;
            let Some(table) = catalog.tables.get(&write.table.id) else {
                let message = format!("{name} was dropped meanwhile; nothing was written");
                // Only a fault takes a temporary table from its session, so the client has made no mistake.
                return Err(if catalog.names.contains_key(name) || name.is_temporary() {
                    Error::retry(message)
                } else {
                    Error::invalid(SqlState::UNDEFINED_TABLE, message)
                });
            };
            if table.schema.version == write.table.schema.version {
                continue;
            }
            // With an ALTER of its own as well, a column id that it predicted may have gone to another column.
            let committed = snapshot.catalog.tables.get(&table.id).filter(|committed| committed.schema == table.schema);
            // A converted write counts as made before the other's ALTER, but its own transaction's DDL comes after that.
            let follows_ddl = |committed: &Arc<Table>| committed.name != table.name || emptied.contains(&table.id);
            if committed.is_none_or(|it| follows_ddl(it) && !convert::takes_same_writes(&write.table, table)) {
                return Err(Error::retry(format!("{name} was altered meanwhile; nothing was written")));
            }
            if table.schema.migrated_in > Some(write.table.schema.version) {
                return Err(Error::retry(format!("the rows of {name} were migrated meanwhile; nothing was written")));
            }
            let has_lost_counter = |old: &Column| {
                old.counter().is_some() && table.schema.column(old.id).is_none_or(|new| new.default != old.default)
            };
            if write.table.schema.columns.iter().any(has_lost_counter) || table.schema.key != write.table.schema.key {
                return Err(Error::retry(format!(
                    "the key or a sequence of {name} was changed meanwhile; nothing was written"
                )));
            }
            let first_seen = self.schemas_seen.iter().find(|((id, _), _)| *id == table.id);
            let first_seen = first_seen.and_then(|(_, seen)| seen.catalog.tables.get(&table.id));
            convert::check_not_moved(&first_seen.unwrap_or(&write.table).schema, &write.table.schema, table)?;
            // A shard's values are the same whenever another shard widens their column, and nobody else writes its keys.
            let may_be_overtaken = !table.schema.has_hidden_key() && catalog.sources.feeding(table.id).is_none();
            if may_be_overtaken && !convert::gives_same_values(&write.table, table) {
                let altered = || Error::retry(format!("{name} was altered meanwhile; nothing was written"));
                let seen = self.schemas_seen.get(&(table.id, write.table.schema.version)).ok_or_else(altered)?;
                self.stale.entry(table.id).or_insert_with(|| seen.clone());
            }
            self.schemas_seen.insert((table.id, table.schema.version), SchemaSeen::at(snapshot));
            let mut converted = TableWrite::new(table, write.basis.clone());
            converted.rekeys = write.rekeys;
            converted.skipped.clone_from(&write.skipped);
            converted.is_unchecked = table.schema.has_checks();
            let has_gained = table.schema.columns.iter().any(|column| write.table.schema.column(column.id).is_none());
            let becomes_partial = write.coverage == ColumnCoverage::NamedColumns && has_gained;
            converted.coverage = if becomes_partial { ColumnCoverage::LacksHints } else { write.coverage };
            if let Some(basis) = converted.basis.as_mut().filter(|basis| basis.repair.is_bound_to_schema()) {
                basis.repair = ConflictRepair::StartOver;
            }
            for buffered in &write.batches {
                let mut batch = write.load(buffered, &KeySelection::All, &resources.host.cores).await?;
                if becomes_partial {
                    batch = convert::as_partial_updates(&batch, &write.table.schema)?;
                }
                let batch = convert::convert(&batch, &write.table.schema, &table.schema)?;
                convert::check_nulls(&batch, &write.table.schema, table)?;
                converted.batches.push(self.buffer.keep(&resources.host, batch).await?);
            }
            *write = converted;
        }
        self.names.check_written(&catalog)?;
        Ok(catalog)
    }
}
