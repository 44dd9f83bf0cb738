//! What the database must hold at every LSN, and the checks of all that clients are told.
//!
//! Only the order of transactions comes from the log. Each one writes a *receipt* with its number, and the oracle
//! overhears the delta nodes' feed. On seeing a receipt it applies what the client *meant* to write, to plain maps.
//!
//! ```text
//! client ── intend(#7: k=1) ──────────────────────▶ oracle ◀── "at LSN 40 I read k=1" ── client
//!    └── commit(k=1, receipt 7) ─▶ log ─▶ delta ────┘ receipt 7 is at LSN 38
//! ```
//!
//! No checkpoint finishes until delta nodes have read the log up to its LSN, so nothing goes unheard. Everything runs
//! on one thread, so the order of calls here is the order of real time.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use silt_core::catalog::{Catalog, Edit};
use silt_core::change::{Action, Batch};
use silt_core::{Datum, ErrorKind, JobId, Lsn, Result, TableId, row};
use silt_log::{Feed, Outcome, Record, Snapshot, SourcePosition, Step};

use super::Counts;
use crate::harness::{Model, Row, Rows, Write, is_passing};

/// The first table. A row's key is a writer, and its next column is the number of that writer's last transaction.
pub const RECEIPTS: TableId = TableId(1);

/// What one transaction is to do.
#[derive(Default)]
pub struct Intent {
    pub source: Option<SourcePosition>,
    /// Its read set. It must all still be so when it commits.
    pub premises: Vec<Premise>,
    /// By the table's name.
    pub writes: Vec<(String, Vec<Write>)>,
    /// For SQL statements, whose result depends on the rows that they find. They must act as if they ran at the commit.
    pub effects: Vec<(&'static str, Effect)>,
    /// Whether it adopts a snapshot's files. It is refused if that has expired, which its client checks.
    pub copies_a_snapshot: bool,
}

pub type Effect = Box<dyn Fn(&mut Model) + Send>;

pub enum Premise {
    Row(TableId, i64, Option<Row>),
    Table(TableId, Rows),
}

/// What has been acknowledged or read, by anyone. A snapshot that is asked for afterwards must have it all.
#[derive(Clone)]
pub struct Known {
    pub lsn: Lsn,
    sequences: BTreeMap<String, u64>,
    /// Transactions that a transaction manager has acknowledged, and whose LSNs have yet to be heard of.
    unplaced: BTreeSet<usize>,
}

#[derive(Clone)]
struct State {
    catalog: Arc<Catalog>,
    tables: BTreeMap<TableId, Arc<Model>>,
    sequences: BTreeMap<String, u64>,
}

struct Attempt {
    intent: Intent,
    landed: Option<Lsn>,
    is_refused: bool,
}

type Check = Box<dyn FnOnce(&Oracle, &State) + Send>;

pub struct Oracle {
    pub counts: Counts,
    pub known: Known,
    /// How many statements each SQL client has seen through without an error.
    pub finished: BTreeMap<String, u64>,
    /// For each load that copies a table, that table and the LSN as of which.
    pub originals: BTreeMap<JobId, (TableId, Lsn)>,
    attempts: Vec<Attempt>,
    /// Every record up to `heard`, and the state after each. There are no states until [`Self::begin`].
    records: BTreeMap<Lsn, Record>,
    states: BTreeMap<Lsn, State>,
    heard: Lsn,
    /// Checks of LSNs that have yet to be heard of.
    waiting: Vec<(Lsn, Check)>,
    /// Of all that has happened, in order.
    digest: DefaultHasher,
}

impl Oracle {
    pub fn new() -> Self {
        let (counts, sequences, attempts, records, states, waiting, digest, finished, originals) = Default::default();
        let known = Known { lsn: Lsn::ZERO, sequences, unplaced: BTreeSet::new() };
        Self { counts, known, finished, originals, attempts, records, states, heard: Lsn::ZERO, waiting, digest }
    }

    /// The snapshot's tables must be empty.
    pub fn begin(&mut self, Snapshot { lsn, catalog, .. }: Snapshot) {
        let tables = catalog.tables.values().map(|table| (table.id, Model::new(table.schema.clone()).into())).collect();
        self.states.insert(lsn, State { catalog, tables, sequences: BTreeMap::new() });
        self.records.split_off(&Lsn(lsn.0 + 1)).into_values().for_each(|record| self.apply(record));
        self.heard = self.heard.max(lsn);
    }

    pub fn overhear(&mut self, after: Lsn, feed: &Feed) {
        let Feed::Records { records, through, .. } = feed else { return };
        (after, through).hash(&mut self.digest);
        // One reader may get by column what another gets as rows.
        let mut records = records.clone();
        for step in records.iter_mut().flat_map(|record| &mut record.steps) {
            if let Step::WriteColumns(batch) = step {
                *step = Step::Write(batch.clone().into());
            }
        }
        let (old, new) = records.split_at(records.partition_point(|record| record.lsn <= self.heard));
        if let Some((&begun, _)) = self.states.first_key_value() {
            assert!(after <= self.heard, "the log was truncated up to {after}, which no delta node had read");
            let heard = self.records.range(Lsn(after.max(begun).0 + 1)..).take_while(|(lsn, _)| *lsn <= through);
            let is_same = heard.map(|(_, record)| record).eq(old.iter().filter(|record| record.lsn > begun));
            assert!(is_same, "the log has changed between {after} and {through}");
        }
        new.iter().for_each(|record| self.apply(record.clone()));
        self.heard = self.heard.max(*through);
        std::mem::take(&mut self.waiting).into_iter().for_each(|(lsn, check)| self.check_at(lsn, check));
    }

    /// The number for its receipt.
    pub fn next_number(&self) -> usize {
        self.attempts.len()
    }

    pub fn intend(&mut self, intent: Intent) {
        self.attempts.push(Attempt { intent, landed: None, is_refused: false });
    }

    pub fn told(&mut self, number: usize, outcome: &Result<Outcome>) {
        let attempt = &mut self.attempts[number];
        let what = match outcome {
            Ok(Outcome::Committed(_)) => "committed",
            Ok(Outcome::Resent) => "resent",
            Ok(Outcome::Conflict { .. }) => "conflict",
            Ok(Outcome::SchemaChanged(_) | Outcome::CatalogChanged) => "schema changed",
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => "unknown",
            Err(error) if error.kind == ErrorKind::OverBudget => "over budget",
            Err(error) if is_passing(error) => "refused",
            Err(error) if attempt.intent.copies_a_snapshot && error.message.contains("the snapshot expired") => {
                "copies of expired snapshots"
            }
            Err(error) => panic!("transaction {number} failed: {error}"),
        };
        attempt.is_refused = !matches!(what, "committed" | "unknown");
        assert!(!attempt.is_refused || attempt.landed.is_none(), "transaction {number} landed, but got {outcome:?}");
        if let (Some(source), "committed" | "resent") = (&attempt.intent.source, what) {
            let sequence = self.known.sequences.entry(source.name.clone()).or_default();
            *sequence = source.sequence.max(*sequence);
        }
        if let Ok(Outcome::Committed(lsn)) = *outcome {
            self.known.lsn = self.known.lsn.max(lsn);
            let check = move |oracle: &Self, _: &State| {
                assert_eq!(oracle.attempts[number].landed, Some(lsn), "acknowledged transaction {number} was lost");
            };
            self.check_at(lsn, Box::new(check));
        }
        self.note(what, number);
    }

    /// A transaction manager has reported success. For a source, that may mean that an earlier transaction had the same
    /// sequence.
    pub fn acknowledged(&mut self, number: usize) {
        match &self.attempts[number] {
            Attempt { intent: Intent { source: Some(source), .. }, .. } => {
                self.known.sequences.insert(source.name.clone(), source.sequence);
            }
            Attempt { landed: Some(lsn), .. } => self.known.lsn = self.known.lsn.max(*lsn),
            _ => drop(self.known.unplaced.insert(number)),
        }
        self.note("SQL commits", number);
    }

    /// A transaction manager has reported that nothing was written.
    pub fn refused(&mut self, number: usize) {
        let attempt = &mut self.attempts[number];
        assert_eq!(
            attempt.landed, None,
            "transaction {number} landed, but its transaction manager said that it had not"
        );
        attempt.is_refused = true;
        self.note("SQL refusals", number);
    }

    /// A cache may answer for an LSN that no delta node has read yet, so the check may have to wait.
    pub fn read_by_sql(&mut self, table: TableId, at: Lsn, check: impl FnOnce(&Model, Lsn) + Send + 'static) {
        self.check_at(at, Box::new(move |_, state| check(&state.tables[&table], at)));
        self.note("SQL reads", (table, at));
    }

    /// `before` is what was known when it was asked for.
    pub fn took(&mut self, snapshot: &Snapshot, before: Known) {
        let (lsn, snapshot) = (snapshot.lsn, snapshot.clone());
        assert!(lsn >= before.lsn, "a stale snapshot: it is at {lsn}, but {} was known", before.lsn);
        self.known.lsn = self.known.lsn.max(lsn);
        let check = move |oracle: &Self, state: &State| {
            for &number in &before.unplaced {
                let has_landed = oracle.attempts[number].landed.is_some_and(|landed| landed <= lsn);
                assert!(has_landed, "a snapshot at {lsn} lacks acknowledged transaction {number}");
            }
            assert!(snapshot.catalog == state.catalog, "a snapshot at {lsn} has the wrong catalog");
            for (source, sequence) in &before.sequences {
                assert!(state.sequences.get(source) >= Some(sequence), "a snapshot at {lsn} lacks {source}'s last");
            }
        };
        self.check_at(lsn, Box::new(check));
        self.note("snapshots", lsn);
    }

    pub fn read(&mut self, table: TableId, at: Lsn, rows: &Rows) {
        assert!(at <= self.heard, "a delta node answered for {at}, which none has read");
        self.state_at(at).tables[&table].assert_has(rows, at);
        self.note("reads", (table, at));
    }

    /// The source's last acknowledged sequence.
    pub fn sequence_of(&self, source: &str) -> u64 {
        self.known.sequences.get(source).copied().unwrap_or(0)
    }

    pub fn model(&self, table: TableId, at: Lsn) -> Option<Model> {
        (at <= self.heard).then(|| Model::clone(&self.state_at(at).tables[&table]))
    }

    pub fn note(&mut self, what: &'static str, detail: impl Hash) {
        (what, detail).hash(&mut self.digest);
        *self.counts.entry(what).or_default() += 1;
    }

    /// The counts, with a digest of the whole run.
    pub fn end(&mut self) -> Counts {
        assert!(self.waiting.is_empty(), "LSN {} was acknowledged or read, and then lost", self.known.lsn);
        self.counts.insert("digest", self.digest.finish() >> 24);
        self.counts.clone()
    }

    fn state_at(&self, lsn: Lsn) -> &State {
        self.states.range(..=lsn).next_back().expect("clients start after the oracle").1
    }

    fn check_at(&mut self, lsn: Lsn, check: Check) {
        if lsn <= self.heard { check(self, self.state_at(lsn)) } else { self.waiting.push((lsn, check)) }
    }

    fn apply(&mut self, record: Record) {
        if let Some(mut state) = self.states.values().next_back().cloned() {
            let previous = self.records.values().next_back();
            assert!(previous.is_none_or(|previous| previous.at <= record.at), "time went back at {}", record.lsn);
            for step in &record.steps {
                match step {
                    Step::Edit(edit) => self.edit(&mut state, record.lsn, edit),
                    Step::Write(batch) if batch.table == RECEIPTS => self.land(&mut state, record.lsn, batch),
                    Step::CommitStaged { .. } => self.note("stagings", record.lsn),
                    _ => {}
                }
            }
            self.states.insert(record.lsn, state);
        }
        self.records.insert(record.lsn, record);
    }

    fn edit(&mut self, State { catalog, tables, .. }: &mut State, lsn: Lsn, edit: &Edit) {
        if let Edit::CommitLoad { load, table } = edit
            && let Some((original, at)) = self.originals.get(load)
        {
            let mut copy = Model::clone(&self.state_at(*at).tables[original]);
            copy.alter(catalog.tables[table].schema.clone());
            tables.insert(*table, copy.into());
        } else if let Edit::CommitLoad { load, table } = edit {
            let then = self.state_at(catalog.loads[load].bulk.unwrap().empty_at);
            let shape = |catalog: &Catalog| {
                let table = &catalog.tables[table];
                (table.schema.clone(), Vec::from_iter(catalog.tablets_of(table).map(|it| (it.id, it.split.clone()))))
            };
            let is_append = catalog.loads[load].appends_to.is_some();
            assert!(is_append || then.tables[table].rows.is_empty(), "load {load} took a table with rows for empty");
            assert!(Arc::ptr_eq(&then.tables[table], &tables[table]), "load {load} committed after a write, at {lsn}");
            assert!(shape(&then.catalog) == shape(catalog), "load {load} committed after a split or DDL, at {lsn}");
        }
        Arc::make_mut(catalog).apply(lsn, edit);
        match edit {
            Edit::CreateTable { table, .. } | Edit::TruncateTable { table } => {
                tables.insert(*table, Model::new(catalog.tables[table].schema.clone()).into());
            }
            Edit::AlterTable { table, schema, .. } => {
                Arc::make_mut(tables.get_mut(table).unwrap()).alter(schema.clone());
                self.note("alterations", lsn);
            }
            Edit::DropTable { table } => drop(tables.remove(table)),
            Edit::Swap { .. } => self.note("swaps", lsn),
            Edit::CommitLoad { .. } => self.note("bulk loads", lsn),
            Edit::AbortLoad { .. } => self.note("loads aborted", lsn),
            Edit::FinishSplit { .. } => self.note("splits", lsn),
            Edit::PlaceTablet { .. } => self.note("moves", lsn),
            Edit::FinishCheckpoint(checkpoint) => self.note("checkpoints", &checkpoint.manifest),
            Edit::ForgetRetired { .. } => self.note("collections", lsn),
            _ => {}
        }
    }

    fn land(&mut self, state: &mut State, lsn: Lsn, receipt: &Batch) {
        let number = number_on(receipt, state);
        let Attempt { intent, landed, is_refused } = &mut self.attempts[number];
        assert!(!*is_refused, "transaction {number} was refused, but landed at {lsn}");
        assert_eq!(landed.replace(lsn), None, "transaction {number} landed again at {lsn}");
        if let Some(SourcePosition { name, sequence, .. }) = &intent.source {
            let last = state.sequences.insert(name.clone(), *sequence).unwrap_or(0);
            assert_eq!(*sequence, last + 1, "{name} is out of sequence at {lsn}");
        }
        for premise in &intent.premises {
            let holds = match premise {
                Premise::Row(table, key, row) => state.tables[table].rows.get(key) == row.as_ref(),
                Premise::Table(table, rows) => state.tables[table].rows == *rows,
            };
            assert!(holds, "transaction {number} lost an update at {lsn}");
        }
        for (name, writes) in &intent.writes {
            let table = Arc::make_mut(state.tables.get_mut(&state.catalog.table_named(&**name).unwrap().id).unwrap());
            writes.iter().for_each(|write| table.write(write));
        }
        for (name, effect) in &intent.effects {
            effect(Arc::make_mut(state.tables.get_mut(&state.catalog.table_named(*name).unwrap().id).unwrap()));
        }
        if self.known.unplaced.remove(&number) {
            self.known.lsn = self.known.lsn.max(lsn);
        }
    }
}

fn number_on(receipt: &Batch, state: &State) -> usize {
    let (Action::Upsert { row }, mut values) = (receipt.change_at(0).unwrap().action, Vec::new()) else {
        panic!("a receipt is an upsert")
    };
    row::decode(&state.tables[&RECEIPTS].schema, row, &mut values).unwrap();
    let Datum::Int(number) = values[1] else { panic!("a receipt has a number") };
    number as usize
}
