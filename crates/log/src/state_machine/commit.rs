//! Validating and committing transactions.
//!
//! A commit has two phases. Planning validates the transaction against a draft of the catalog, and changes nothing.
//! Carrying out the plan cannot fail. So a transaction is atomic without any undo. The transactions of one entry are
//! decided in order, and each sees those before it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silt_core::access::{AccessEdit, RoleId, role_and_source_name};
use silt_core::catalog::{Catalog, CounterEdit, Edit, SourceEdit};
use silt_core::change::KeyHashes;
use silt_core::error::SqlState;
use silt_core::{ClusterTaskId, ColumnDefault, Error, Lsn, Result, SchemaVersion, SequenceId, TableId};

use super::StateMachine;
use super::checks::require;
use super::departures::UncountedTruncations;
use super::recent::Search;
use crate::bounds::CommitCost;
use crate::proposal::{BatchHeader, Commit, Decision, StagingPiece};
use crate::{Conflict, CounterValues, Ddl, Op, Outcome, ReadSet, ReadSetKind, SourcePosition, StagingId};

const MAX_SOURCES: usize = 1 << 20;
const MAX_SOURCE_NAME_BYTES: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Staging {
    pub table: TableId,
    schema: SchemaVersion,
    pub pieces: u32,
    /// The bytes for which admission control has reserved room, and which have yet to arrive.
    pub awaited_bytes: u64,
    rows: usize,
    /// The hashes of the staged keys, or `None` once there are too many to be worth keeping.
    hashes: Option<Vec<KeyHashes>>,
}

struct CommitPlan {
    catalog: Arc<Catalog>,
    decisions: Vec<Decision>,
    cost: CommitCost,
}

impl CommitPlan {
    /// The tables that remain, and whose rows it replaces. `before` is the catalog before it.
    fn emptied_tables(&self, before: &Catalog) -> BTreeSet<TableId> {
        let emptied = self.decisions.iter().filter_map(|decision| match decision {
            Decision::Edit(Edit::CommitLoad { load, .. })
                if before.loads.get(load).is_some_and(|it| it.appends_to.is_some()) =>
            {
                None
            }
            Decision::Edit(Edit::TruncateTable { table } | Edit::CommitLoad { table, .. }) => Some(*table),
            _ => None,
        });
        emptied.filter(|table| self.catalog.tables.contains_key(table)).collect()
    }
}

/// Why a transaction is not carried out.
enum Refusal {
    /// The transaction is sound, but it is a resend or has been overtaken by another.
    Outcome(Outcome),
    Error(Error),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Error(error)
    }
}

fn schema_changed(table: TableId) -> Refusal {
    Refusal::Outcome(Outcome::SchemaChanged(table))
}

fn check_not_backlogged(catalog: &Catalog, table: TableId) -> Result<()> {
    if !catalog.backlogged.is_empty()
        && let Some(table) = catalog.tables.get(&table)
        && table.tablets.values().any(|tablet| catalog.backlogged.contains(tablet))
    {
        return Err(Error::over_budget(format!(
            "table {} needs a damaged object, and has all the writes that can wait for it; nothing was written. A query of the \
             table names the object",
            table.name
        )));
    }
    Ok(())
}

impl StateMachine {
    pub(super) fn decide_commits(&mut self, commits: &[Commit], decisions: &mut Vec<Decision>) -> Vec<Result<Outcome>> {
        self.count_sources();
        let mut first_batch = 0;
        let mut outcomes = Vec::with_capacity(commits.len());
        let mut search = self.search(commits.iter().flat_map(|commit| &commit.read_sets));
        let spent_bytes = self.ddl.spent_bytes();
        for commit in commits {
            let plan = self.plan(commit, first_batch, &mut search).and_then(|plan| {
                self.ddl = self.ddl.with(&plan.cost, &self.catalog, &plan.catalog, spent_bytes)?;
                Ok(plan)
            });
            let outcome = match plan {
                Ok(plan) => Ok(self.carry_out(commit, plan, decisions, &mut search)),
                Err(Refusal::Outcome(outcome)) => Ok(outcome),
                Err(Refusal::Error(error)) => Err(error),
            };
            // After a conflict the stagings stay open, so that the retry need not send them again.
            if !matches!(outcome, Ok(Outcome::Conflict { .. })) {
                commit.stagings().for_each(|id| self.abort_staging(id, decisions));
            }
            first_batch += commit.batch_headers().count() as u32;
            outcomes.push(outcome);
        }
        outcomes
    }

    pub(crate) fn is_resend(&self, source: &SourcePosition) -> bool {
        (1..=self.last_sequence(source)).contains(&source.sequence)
    }

    fn last_sequence(&self, source: &SourcePosition) -> u64 {
        self.sources.get(&source.name).copied().unwrap_or(0)
    }

    fn check_sequence(&self, source: &SourcePosition) -> Result<()> {
        let SourcePosition { name, sequence, previous } = source;
        let last = self.last_sequence(source);
        if *sequence == 0 {
            return Err(Error::invalid(SqlState::INVALID_PARAMETER, "sequences count up from 1"));
        }
        if name.len() > MAX_SOURCE_NAME_BYTES || (last == 0 && self.sources.len() >= MAX_SOURCES) {
            return Err(Error::invalid(SqlState::LIMIT_EXCEEDED, "too many sources, or too long a name for one"));
        }
        let (_, name) = role_and_source_name(name);
        match previous.unwrap_or(sequence - 1) {
            previous if previous == last => Ok(()),
            previous => Err(Error::invalid(
                SqlState::OUT_OF_SEQUENCE,
                format!("source \"{name}\": sequence {sequence} follows {previous}, but the last committed is {last}"),
            )),
        }
    }

    /// Validates the read sets, and returns a conflict for each that fails.
    pub(crate) fn conflicts(&self, read_sets: &[ReadSet]) -> Vec<Conflict> {
        self.conflicts_in(read_sets, &mut self.search(read_sets.iter()))
    }

    /// Tells which read sets need to be compared with the recent writes. Hints are fresh until a fold passes them.
    fn needs_comparing(&self) -> impl FnMut(&ReadSet) -> bool {
        let mut last_folds = BTreeMap::new();
        move |read_set| match self.catalog.tables.get(&read_set.table) {
            Some(table) if read_set.kind == ReadSetKind::HintsFresh => {
                let last_fold = || self.catalog.tablets_of(table).map(|tablet| tablet.last_fold()).max();
                *last_folds.entry(table.id).or_insert_with(last_fold) > Some(read_set.since)
            }
            _ => true,
        }
    }

    fn search<'a>(&self, read_sets: impl Iterator<Item = &'a ReadSet>) -> Search {
        let mut needs_comparing = self.needs_comparing();
        self.recent.search(read_sets.filter(|read_set| needs_comparing(read_set)))
    }

    fn conflicts_in(&self, read_sets: &[ReadSet], search: &mut Search) -> Vec<Conflict> {
        let mut needs_comparing = self.needs_comparing();
        let check = |(index, read_set): (usize, &ReadSet)| {
            if !self.catalog.tables.contains_key(&read_set.table) || !needs_comparing(read_set) {
                return None;
            }
            let conflicting_keys = self.recent.conflicting_keys(read_set, search);
            let failed = !conflicting_keys.as_ref().is_some_and(KeyHashes::is_empty);
            failed.then_some(Conflict { read_set: index, table: read_set.table, conflicting_keys })
        };
        read_sets.iter().enumerate().filter_map(check).collect()
    }

    /// Validates a transaction whose first batch has the number `batch` in its entry.
    fn plan(&self, commit: &Commit, mut batch: u32, search: &mut Search) -> Result<CommitPlan, Refusal> {
        commit.check_claims(&self.catalog)?;
        if let Some(source) = &commit.source {
            if self.is_resend(source) {
                return Err(Refusal::Outcome(Outcome::Resent));
            }
            self.check_sequence(source)?;
            if commit.is_bounded && self.last_sequence(source) == 0 {
                self.source_shares.check_room(&source.name)?;
            }
        }
        let mut tables_read =
            commit.read_sets.iter().map(|read_set| read_set.table).filter(|&table| !Ddl::is_alias(table));
        if let Some(dropped) = tables_read.find(|table| !self.catalog.tables.contains_key(table)) {
            return Err(schema_changed(dropped));
        }
        let conflicts = self.conflicts_in(&commit.read_sets, search);
        if !conflicts.is_empty() {
            // The later transactions of this same entry have not been checked against, so only the previous LSN is
            // safe.
            return Err(Refusal::Outcome(Outcome::Conflict { checked: Lsn(self.lsn.0 - 1), conflicts }));
        }

        let mut plan = CommitPlan { catalog: self.catalog.clone(), decisions: Vec::new(), cost: CommitCost::default() };
        let mut uncounted = UncountedTruncations::default();
        let mut aliases: Vec<(TableId, TableId)> = Vec::new();
        let mut actor = RoleId::ADMIN;
        let task =
            commit.ops.iter().find_map(|op| if let Op::CheckClaim(claim) = op { Some(claim.task) } else { None });
        for op in &commit.ops {
            let id_of =
                |named: TableId| aliases.iter().rfind(|(alias, _)| *alias == named).map_or(named, |(_, id)| *id);
            let resolve = |named: TableId, schema| {
                let id = id_of(named);
                let current = plan.catalog.tables.get(&id).is_some_and(|table| table.schema.version == schema);
                plan.catalog.check_not_fed(id, task)?;
                check_not_backlogged(&plan.catalog, id)?;
                if current { Ok(id) } else { Err(schema_changed(named)) }
            };
            match op {
                Op::ActAs { role, needs } => {
                    actor = *role;
                    plan.catalog.access.acting(actor)?;
                    // A write to a table that has been dropped is refused below.
                    for (table, needed) in needs.iter().filter_map(|(id, it)| Some((plan.catalog.tables.get(id)?, it)))
                    {
                        plan.catalog.access.check_named(actor, &table.name, *needed)?;
                        // An owner may lift its own policies for a part of its transaction.
                        let owner = plan.catalog.access.relation(&table.name).owner;
                        let changes_policies =
                            |op: &Op<_>| matches!(op, Op::Ddl(ddl) if matches!(**ddl, Ddl::Policy(_)));
                        if let Err(bound) = plan.catalog.check_unbound(actor, table)
                            && !(plan.catalog.access.has_rights_of(actor, owner)
                                && commit.ops.iter().any(changes_policies))
                        {
                            return Err(bound.into());
                        }
                    }
                }
                &Op::CheckLogin { login, role } => self.catalog.access.check_login(login, role)?,
                Op::SetOffsets(task, offsets) => self.check_room_for_offsets(*task, offsets)?,
                Op::AssumeCatalog(lsn) if self.last_ddl.may_be_after(*lsn) => {
                    return Err(Refusal::Outcome(Outcome::CatalogChanged));
                }
                Op::CheckClaim(_) | Op::AssumeCatalog(_) => {}
                Op::Ddl(ddl) => {
                    if let Ddl::Adopt(adoption) = &**ddl {
                        adoption.check_kept(&self.catalog)?;
                        adoption.check_unrevoked(&self.catalog)?;
                    }
                    let mut edits = ddl.edits(&plan.catalog, plan.catalog.next.table, actor)?;
                    edits.iter_mut().for_each(|edit| resolve_lenders(edit, id_of));
                    if commit.is_bounded {
                        plan.cost.add(&plan.catalog, ddl.is_from_the_past(), &edits)?;
                    }
                    for edit in edits {
                        // A statement about a source may change its tables' gaps, and ends its run as it does so.
                        let has_marks = matches!(&edit, Edit::AlterTable { schema, .. } if schema.marks.is_some());
                        if !(has_marks && matches!(**ddl, Ddl::Source(_)) || ddl.only_reorders()) {
                            check_not_fed(&plan.catalog, &edit, task)?;
                        }
                        if let (Ddl::CreateTable { alias, .. }, Edit::CreateTable { table, .. }) = (&**ddl, &edit) {
                            aliases.push((*alias, *table));
                        }
                        if commit.keeps_departures
                            && let Edit::TruncateTable { table } = edit
                        {
                            uncounted.note(&plan.catalog, table, self.is_uncounted(ddl, table));
                        }
                        let corrections = commit.keeps_departures.then(|| self.departure_edits(&plan.catalog, &edit));
                        for edit in [edit].into_iter().chain(corrections.into_iter().flatten()) {
                            Arc::make_mut(&mut plan.catalog).apply(self.lsn, &edit);
                            plan.decisions.push(Decision::Edit(edit));
                        }
                    }
                }
                Op::Expect(premises) => {
                    for premise in premises {
                        plan.cost.add_visits(premise.visits(&plan.catalog))?;
                        premise.check(&plan.catalog).map_err(|_| Refusal::Outcome(Outcome::CatalogChanged))?;
                    }
                }
                Op::Write(batch_header) => {
                    plan.decisions.push(match resolve(batch_header.table, batch_header.schema)? {
                        table if table == batch_header.table => Decision::Write(batch..batch + 1),
                        table => Decision::WriteTo { batch, table },
                    });
                    batch += 1;
                }
                // Nobody else has read a table that this transaction creates.
                Op::Rekey(table) if Ddl::is_alias(*table) => {}
                &Op::Rekey(table) => {
                    if !plan.catalog.tables.contains_key(&table) {
                        return Err(schema_changed(table));
                    }
                    let edit = Edit::NoteRekeying { table };
                    Arc::make_mut(&mut plan.catalog).apply(self.lsn, &edit);
                    plan.decisions.push(Decision::Edit(edit));
                }
                &Op::UsedValues { table, sequence, count } => {
                    if let Some(edit) = old_reservation(&plan.catalog, id_of(table), sequence, count) {
                        Arc::make_mut(&mut plan.catalog).apply(self.lsn, &edit);
                        plan.decisions.push(Decision::Edit(edit));
                    }
                }
                &Op::UsedCounter(values) => {
                    if let Some(edit) = reservation(&plan.catalog, values) {
                        Arc::make_mut(&mut plan.catalog).apply(self.lsn, &edit);
                        plan.decisions.push(Decision::Edit(edit));
                    }
                }
                Op::Load(load) => {
                    // The recent writes do not yet have this transaction's own, so a load would not notice them.
                    let is_first = plan.decisions.iter().all(|it| matches!(it, Decision::Edit(_)));
                    require(is_first, "a load comes before its transaction's writes")?;
                    for edit in self.load_commit(&plan.catalog, *load, actor)? {
                        check_not_fed(&plan.catalog, &edit, task)?;
                        Arc::make_mut(&mut plan.catalog).apply(self.lsn, &edit);
                        plan.decisions.push(Decision::Edit(edit));
                    }
                }
                Op::Staged { id, void } => {
                    let once = commit.stagings().filter(|other| other == id).count() == 1;
                    let staging = self.stagings.get(id).filter(|_| once).ok_or_else(staging_gone)?;
                    let table = resolve(staging.table, staging.schema)?;
                    plan.decisions.push(Decision::CommitStaged { id: *id, table, void: void.clone() });
                }
            }
        }
        let mut closing = uncounted.corrections(&plan.catalog);
        if commit.keeps_departures && commit.ops.iter().any(|op| matches!(op, Op::Ddl(_) | Op::Load(_))) {
            closing.extend(plan.catalog.appoint_heirs(&self.catalog));
            closing.extend(plan.emptied_tables(&self.catalog).into_iter().map(Edit::NoteEmptying));
        }
        for edit in closing {
            Arc::make_mut(&mut plan.catalog).apply(self.lsn, &edit);
            plan.decisions.push(Decision::Edit(edit));
        }
        Ok(plan)
    }

    fn carry_out(
        &mut self,
        commit: &Commit,
        plan: CommitPlan,
        decisions: &mut Vec<Decision>,
        search: &mut Search,
    ) -> Outcome {
        let lsn = self.lsn;
        let before = std::mem::replace(&mut self.catalog, plan.catalog);
        if let Some(source) = &commit.source {
            self.advance_source(source);
        }
        for op in &commit.ops {
            if let Op::SetOffsets(task, offsets) = op {
                self.set_offsets(*task, offsets);
            }
        }
        let mut batch_headers = commit.batch_headers();
        for decision in plan.decisions {
            self.track_emptied(&before, &decision, commit.keeps_departures);
            match &decision {
                Decision::Write(_) | Decision::WriteTo { .. } => {
                    let batch_header = batch_headers.next().expect("each write was planned from one outline");
                    let table = if let Decision::WriteTo { table, .. } = decision { table } else { batch_header.table };
                    self.emptied.remove(&table);
                    search.note(lsn, table, &batch_header.hashes);
                    self.recent.note_keys(lsn, table, batch_header.hashes.clone());
                }
                Decision::CommitStaged { id, table, .. } => match self.stagings.remove(id).and_then(|it| it.hashes) {
                    Some(hashes) => {
                        for hashes in hashes {
                            search.note(lsn, *table, &hashes);
                            self.recent.note_keys(lsn, *table, hashes);
                        }
                    }
                    None => self.recent.note_every_key(lsn, *table),
                },
                Decision::Edit(Edit::TruncateTable { table } | Edit::CommitLoad { table, .. }) => {
                    self.recent.note_every_key(lsn, *table)
                }
                Decision::Edit(Edit::DropTable { table }) => self.recent.drop_table(*table),
                Decision::Edit(Edit::Source(SourceEdit::Remove(task))) => self.drop_offsets_of(*task),
                Decision::Edit(Edit::Access(AccessEdit::DropRole(role))) if commit.is_bounded => {
                    self.drop_sources_of(*role)
                }
                _ => {}
            }
            // Decisions stay in memory until the log is truncated, so consecutive writes are merged into one. Most
            // entries end up with a single decision.
            match (decisions.last_mut(), decision) {
                (Some(Decision::Write(last)), Decision::Write(next)) if last.end == next.start => last.end = next.end,
                (_, decision) => decisions.push(decision),
            }
        }
        assert!(batch_headers.next().is_none(), "every batch of a committed transaction is written");
        Outcome::Committed(lsn)
    }

    pub(super) fn decide_piece(&mut self, piece: StagingPiece, decisions: &mut Vec<Decision>) -> Result<()> {
        let first = piece.batches.first().ok_or_else(|| Error::internal("a staged piece is empty"))?;
        let (table, schema) =
            self.stagings.get(&piece.staging).map_or((first.table, first.schema), |open| (open.table, open.schema));
        if piece.batches.iter().any(|batch| (batch.table, batch.schema) != (table, schema)) {
            return Err(Error::internal("a staging mixes tables or schema versions"));
        }
        if piece.number != self.stagings.get(&piece.staging).map_or(0, |open| open.pieces) {
            return Err(staging_gone());
        }
        let awaited_bytes = if piece.first == piece.staging { piece.total_bytes } else { 0 };
        let empty = Staging { table, schema, pieces: 0, awaited_bytes, rows: 0, hashes: Some(Vec::new()) };
        let staging = self.stagings.entry(piece.staging).or_insert(empty);
        let size_bytes = piece.batches.iter().map(BatchHeader::size_bytes).sum();
        staging.pieces += 1;
        staging.rows += piece.batches.iter().map(|batch| batch.hashes.len()).sum::<usize>();
        match &mut staging.hashes {
            Some(hashes) if staging.rows <= self.recent.max_keys() => {
                hashes.extend(piece.batches.into_iter().map(|batch| batch.hashes));
            }
            hashes => *hashes = None,
        }
        if let Some(first) = self.stagings.get_mut(&piece.first) {
            first.awaited_bytes = first.awaited_bytes.saturating_sub(size_bytes);
        }
        decisions.push(Decision::Stage(piece.staging));
        Ok(())
    }

    pub(super) fn abort_staging(&mut self, id: StagingId, decisions: &mut Vec<Decision>) {
        if self.stagings.remove(&id).is_some() {
            decisions.push(Decision::AbortStaged(id));
        }
    }
}

/// Only a source's own task may change the rows or the columns of its tables.
fn check_not_fed(catalog: &Catalog, edit: &Edit, task: Option<ClusterTaskId>) -> Result<()> {
    match edit {
        Edit::AlterTable { table, .. }
        | Edit::TruncateTable { table }
        | Edit::DropTable { table }
        | Edit::CommitLoad { table, .. } => catalog.check_not_fed(*table, task),
        _ => Ok(()),
    }
}

/// Before data version 18, a column could share the sequence of a table that its transaction knew only by an alias.
fn resolve_lenders(edit: &mut Edit, id_of: impl Fn(TableId) -> TableId) {
    let (Edit::CreateTable { schema, .. } | Edit::AlterTable { schema, .. }) = edit else { return };
    for column in &mut Arc::make_mut(schema).columns {
        if let ColumnDefault::OldSequence(sequence) = &mut column.default {
            sequence.lender = sequence.lender.map(|(table, column)| (id_of(table), column));
        }
    }
}

/// The edit that reserves the values, unless their run is over.
pub(super) fn reservation(catalog: &Catalog, CounterValues { id, run, floor, count }: CounterValues) -> Option<Edit> {
    let counter = catalog.counters.by_id.get(&id).filter(|counter| counter.run == run)?;
    Some(Edit::Counter(CounterEdit::Reserve { id, first: counter.further(counter.next, floor), count }))
}

/// The same for a sequence from before data version 18.
pub(super) fn old_reservation(catalog: &Catalog, table: TableId, sequence: SequenceId, more: u64) -> Option<Edit> {
    let owner = catalog.tables.get(&table).filter(|table| table.schema.has_old_sequence(sequence))?;
    let count = owner.reserved.get(&sequence).unwrap_or(&0).checked_add(more)?;
    Some(Edit::ReserveValues { table, sequence, count })
}

fn staging_gone() -> Error {
    Error::retry("the transaction's rows waited too long in the log, and were dropped")
}
