mod loads;

use std::sync::Arc;

use bytes::Bytes;
use silt_core::catalog::{
    Bitmap, Catalog, Checkpoint, Edit, File, FoldScope, Job, JobOutput, KeyIndex, Member, MemberState, Role, View,
};
use silt_core::change::{Action, Batch, BatchBuilder, Change};
use silt_core::{
    Column, ColumnDefault, ColumnId, ColumnType, Constraint, ConstraintKind, Epoch, Extent, FileId, HashRange, Lsn,
    Result, Schema, SchemaVersion, Sequence, SequenceId, SequenceKind, TableId, TabletId, UnixMillis, Value,
};

use super::{Limits, StateMachine};
use crate::compression::Compression;
use crate::proposal::{Command, Proposal, ProposalBuilder, ProposalHeader, Reply};
use crate::{
    Alteration, CommitRequest, Ddl, JobPlan, Maintenance, Op, Outcome, ReadSet, ReadSetKind, Record, SourcePosition,
    StagingId, Step,
};

const T: TableId = TableId(1);
const TABLET: TabletId = TabletId(1);

/// A state machine with the table `t`, and a follower that must stay equal to it.
pub(super) struct Script {
    state: StateMachine,
    pub follower: Catalog,
    last: Vec<Step>,
}

impl Script {
    pub fn new() -> Self {
        let state = StateMachine::with_limits(Epoch(1), Limits { recent_bytes: 1024, replies: 4, ..Limits::default() });
        let mut script = Self { follower: Catalog::clone(state.catalog()), state, last: Vec::new() };
        assert_eq!(script.ddl(create("t")), "ok");
        script
    }

    fn follow<R>(&mut self, (result, record): (R, Record)) -> R {
        for step in &record.steps {
            match step {
                Step::Edit(edit) => self.follower.apply(record.lsn, edit),
                Step::Write(batch) => assert_eq!(self.follower.tables[&batch.table].schema.version, batch.schema),
                _ => {}
            }
        }
        assert_eq!(self.follower, **self.state.catalog());
        self.last = record.steps;
        result
    }

    pub fn commit(&mut self, transaction: CommitRequest) -> String {
        let done = self.state.commit(transaction);
        match self.follow(done) {
            Ok(Outcome::Committed(_)) => "ok".into(),
            Ok(Outcome::Resent) => "resent".into(),
            Ok(Outcome::SchemaChanged(_)) => "schema changed".into(),
            Ok(Outcome::CatalogChanged) => "catalog changed".into(),
            Ok(Outcome::Conflict { conflicts, .. }) => match &conflicts[0].conflicting_keys {
                Some(conflicting_keys) => format!("{} conflicting", conflicting_keys.len()),
                None => "all conflicting".into(),
            },
            Err(error) => error.sql_state().as_str().into(),
        }
    }

    pub fn ddl(&mut self, ddl: Ddl) -> String {
        self.commit(CommitRequest::of([ddl.into()]))
    }

    fn write(&mut self, keys: &str) {
        assert_eq!(self.commit(CommitRequest::of([Op::Write(batch(T, 0, keys))])), "ok");
    }

    fn read_set(&mut self, kind: ReadSetKind, since: Lsn, keys: Option<&str>) -> String {
        let read_set = ReadSet { table: T, since, keys: keys.map(|keys| batch(T, 0, keys).hashes), kind };
        self.commit(CommitRequest { read_sets: vec![read_set], ..CommitRequest::default() })
    }

    fn stage(&mut self, id: u64, batch: Batch) -> Op {
        let done = self.state.stage(StagingId(id), batch);
        self.follow(done).unwrap();
        Op::Staged { id: StagingId(id), void: vec![] }
    }

    pub fn propose(&mut self, command: Maintenance) -> Result<Vec<Edit>> {
        let done = self.state.propose(command);
        self.follow(done).map(|accepted| accepted.edits)
    }

    fn begin(&mut self, folds_delta: bool, files: &[FileId]) -> Option<Arc<Job>> {
        self.begin_in(FoldScope::All, folds_delta, files)
    }

    fn begin_in(&mut self, scope: FoldScope, folds_delta: bool, files: &[FileId]) -> Option<Arc<Job>> {
        let plan = JobPlan { tablet: TABLET, folds_delta, scope, files: files.to_vec(), runner: "runner".into() };
        let [Edit::BeginJob(job)] = &self.propose(Maintenance::BeginJobs(vec![plan])).unwrap()[..] else { return None };
        Some(job.clone())
    }

    fn announce(&mut self, job: &Job, ranges: &[HashRange], bitmaps: Vec<(FileId, Bitmap)>) -> bool {
        let files = (0..).zip(ranges).map(|(serial, &hashes)| file(FileId { job: job.id, serial }, hashes)).collect();
        self.propose(Maintenance::AnnounceOutput { job: job.id, output: Arc::new(JobOutput { files, bitmaps }) })
            .is_ok()
    }

    /// Runs a whole job, and returns its first file.
    fn rewrite(&mut self, folds_delta: bool, files: &[FileId]) -> FileId {
        let job = self.begin(folds_delta, files).unwrap();
        assert!(self.announce(&job, &job.split_ranges, vec![]));
        self.propose(Maintenance::Swap { job: job.id }).unwrap();
        FileId { job: job.id, serial: 0 }
    }
}

fn create(name: &str) -> Ddl {
    Ddl::create_table(name, Schema::new(&[("k", ColumnType::Int), ("v", ColumnType::Int)], 1), 1)
}

fn alter(alteration: Alteration) -> Ddl {
    Ddl::AlterTable { name: "t".into(), if_exists: false, alterations: vec![alteration] }
}

fn add(name: &str, if_not_exists: bool) -> Ddl {
    alter(Alteration::AddColumn { column: Column::new(ColumnId::ZERO, name, ColumnType::Text), if_not_exists })
}

/// Each letter is a key.
fn batch(table: TableId, schema: u32, keys: &str) -> Batch {
    let mut builder = BatchBuilder::default();
    keys.bytes().for_each(|key| builder.push(Change { key: &[key], version: None, action: Action::Delete }));
    builder.finish(table, SchemaVersion(schema))
}

fn extent() -> Extent {
    Extent { object: "object".into(), bytes: 0..1 }
}

fn file(id: FileId, hashes: HashRange) -> Arc<File> {
    let (first_key, last_key) = (Bytes::new(), Bytes::new());
    let index = KeyIndex { object: "index".into(), size_bytes: 1, markers: 0, first_key, last_key, digest: None };
    let (footer, columns) = (Some(extent()), Vec::new().into());
    Arc::new(File {
        id,
        hashes,
        rows: 10,
        block_bytes: 0,
        footer,
        footer_checksum: 0,
        index,
        columns,
        bitmap: None,
        sorted_by: Vec::new(),
    })
}

#[test]
fn sequences_count_up_and_a_refusal_uses_none() {
    let mut script = Script::new();
    let mut send = |sequence, previous, schema| {
        let source = Some(SourcePosition { name: "db".into(), sequence, previous });
        let outcome = script.commit(CommitRequest { source, ..CommitRequest::of([Op::Write(batch(T, schema, "a"))]) });
        assert_eq!(script.last.is_empty(), outcome != "ok");
        outcome
    };
    assert_eq!([send(0, None, 0), send(2, None, 0), send(1, None, 7)], ["22023", "55000", "schema changed"]);
    assert_eq!([send(1, None, 0), send(1, None, 7), send(3, None, 0)], ["ok", "resent", "55000"]);
    assert_eq!([send(10, Some(0), 0), send(2, Some(0), 0), send(10, Some(1), 0)], ["55000", "55000", "ok"]);
    assert_eq!([send(5, Some(4), 0), send(11, None, 0)], ["resent", "ok"]);
}

#[test]
fn a_transaction_writes_to_the_table_that_it_creates_or_leaves_no_trace() {
    let mut script = Script::new();
    let new = Ddl::alias(0);
    let failing = [create("u").into(), Op::Write(batch(new, 0, "a")), create("t").into()];
    assert_eq!((script.commit(CommitRequest::of(failing)).as_str(), script.last.len()), ("42P07", 0));

    let staged = script.stage(1, batch(new, 0, "b"));
    assert_eq!(script.commit(CommitRequest::of([create("u").into(), Op::Write(batch(new, 0, "a")), staged])), "ok");
    let committed = Step::CommitStaged { id: StagingId(1), table: TableId(2), void: vec![] };
    assert_eq!(script.last[1..], [Step::Write(batch(TableId(2), 0, "a")), committed]);
    assert_eq!(script.state.snapshot().last_write(TableId(2)), script.state.lsn());
}

#[test]
fn a_write_encoded_for_another_schema_is_refused() {
    let mut script = Script::new();
    let staged = script.stage(1, batch(T, 0, "a"));
    assert_eq!(script.ddl(add("x", false)), "ok");
    assert_eq!(script.commit(CommitRequest::of([staged])), "schema changed");
    assert_eq!(script.last, [Step::AbortStaged { id: StagingId(1) }]);
    // This writer, having seen no `x`, expects its own to make version 1.
    assert_eq!(
        script.commit(CommitRequest::of([add("x", true).into(), Op::Write(batch(T, 1, "a"))])),
        "schema changed"
    );
    assert_eq!(script.commit(CommitRequest::of([add("y", true).into(), Op::Write(batch(T, 2, "a"))])), "ok");
}

#[test]
fn columns_change_only_in_ways_that_old_rows_can_follow() {
    let mut script = Script::new();
    let widen = |name: &str, to| alter(Alteration::WidenColumn { name: name.into(), to });
    let drop = |name: &str| alter(Alteration::DropColumn { name: name.into(), if_exists: false });
    let default = |value| alter(Alteration::SetDefault { name: "v".into(), default: ColumnDefault::Constant(value) });
    let cents = ColumnType::Numeric { precision: 12, scale: 2 };
    for (ddl, expected) in [
        (widen("k", cents), "0A000"),
        (widen("k", ColumnType::BigInt), "ok"),
        (widen("v", ColumnType::SmallInt), "0A000"),
        (widen("v", ColumnType::Numeric { precision: 2, scale: 9 }), "0A000"),
        (default(Value::Float(1.0)), "42P16"),
        (default(Value::Int(7)), "ok"),
        (widen("v", cents), "ok"),
        (drop("k"), "0A000"),
        (drop("nothing"), "42703"),
        (add("v", false), "42701"),
        (alter(Alteration::RenameColumn { name: "v".into(), to: "k".into() }), "42701"),
        (alter(Alteration::DropNotNull { name: "k".into() }), "42P16"),
    ] {
        assert_eq!(script.ddl(ddl.clone()), expected, "{ddl:?}");
    }
    assert_eq!(script.follower.tables[&T].schema.columns[1].default, ColumnDefault::Constant(Value::Decimal(700)));
    assert_eq!([script.ddl(drop("v")), script.ddl(add("v", false))], ["ok", "ok"]);
    assert_eq!(script.follower.tables[&T].schema.columns[1].id, ColumnId(3));
}

#[test]
fn nothing_is_taken_from_under_a_view() {
    let mut script = Script::new();
    let view = |name: &str, on: &str| Ddl::CreateView {
        name: name.into(),
        view: View {
            query: String::new(),
            depends_on: vec![on.into()],
            bound_names: Default::default(),
            id: None,
            is_barrier: false,
            is_invoker: false,
            is_materialized: false,
        },
        or_replace: true,
    };
    let drop = |name: &str, cascade| Ddl::DropTable { name: name.into(), if_exists: false, cascade };
    for (ddl, expected) in [
        (view("a", "nothing"), "42P01"),
        (view("a", "t"), "ok"),
        (view("b", "a"), "ok"),
        (view("a", "b"), "42P16"),
        (view("t", "a"), "42P07"),
        (alter(Alteration::RenameTable { to: "u".into() }), "2BP01"),
        (drop("a", false), "42809"),
        (drop("t", false), "2BP01"),
        (drop("t", true), "ok"),
    ] {
        assert_eq!(script.ddl(ddl.clone()), expected, "{ddl:?}");
    }
    assert!(script.follower.names.is_empty());
}

#[test]
fn new_tablets_go_to_the_two_least_loaded_delta_nodes_that_are_running() {
    let mut script = Script::new();
    for (name, state) in ["a", "b", "c"].map(|it| (it, MemberState::Up)).into_iter().chain([("d", MemberState::Down)]) {
        let (rpc, http) = Default::default();
        script
            .propose(Maintenance::PutMember(Member {
                name: name.into(),
                role: Role::Delta,
                state,
                rpc,
                http,
                sql: None,
                zone: None,
                pool: <_>::default(),
            }))
            .unwrap();
    }
    script.ddl(Ddl::create_table("u", Schema::new(&[("k", ColumnType::Int)], 1), 3));
    let replicas = script.follower.tablets.values().flat_map(|tablet| &tablet.replicas);
    assert_eq!(replicas.map(|name| name.as_str()).collect::<String>(), "abcabc");
    assert!(script.propose(Maintenance::RemoveMember { name: "a".into() }).is_err());
    assert!(script.propose(Maintenance::RemoveMember { name: "d".into() }).is_ok());
    assert!(script.propose(Maintenance::PlaceTablet { tablet: TABLET, replicas: vec!["d".into()] }).is_err());
}

#[test]
fn a_read_set_fails_for_its_own_keys_and_never_for_a_fold() {
    let mut script = Script::new();
    script.write("ab");
    let since = script.state.lsn();
    script.rewrite(true, &[]);
    assert_eq!(script.read_set(ReadSetKind::Unchanged, since, None), "ok");
    script.write("bc");
    let staged = script.stage(1, batch(T, 0, "d"));
    assert_eq!(script.read_set(ReadSetKind::Unchanged, since, Some("ad")), "ok");
    script.commit(CommitRequest::of([staged]));
    let verdicts =
        [Some("a"), Some("ab"), Some("ad"), None].map(|keys| script.read_set(ReadSetKind::Unchanged, since, keys));
    assert_eq!(verdicts, ["ok", "1 conflicting", "1 conflicting", "3 conflicting"]);
}

#[test]
fn every_key_conflicts_when_the_state_machine_cannot_tell() {
    let causes: [fn(&mut Script); 4] = [
        |script| {
            script.write("z");
            [10, 20].into_iter().for_each(|minutes| script.state.set_clock(UnixMillis(minutes * 60_000)));
        },
        |script| (0..20).for_each(|_| script.write("z")),
        |script| drop(script.ddl(Ddl::Truncate { name: "t".into() })),
        |script| {
            let staged = script.stage(1, batch(T, 0, &"z".repeat(100)));
            script.commit(CommitRequest::of([staged]));
        },
    ];
    for cause in causes {
        let mut script = Script::new();
        let before = script.state.lsn();
        cause(&mut script);
        assert_eq!(script.read_set(ReadSetKind::Unchanged, before, Some("a")), "all conflicting");
        assert_eq!(script.read_set(ReadSetKind::Unchanged, script.state.lsn(), Some("a")), "ok");
    }
}

#[test]
fn a_hint_goes_stale_only_when_a_newer_version_has_been_folded() {
    let mut script = Script::new();
    let since = script.state.lsn();
    script.write("a");
    let job = script.begin(true, &[]).unwrap();
    assert_eq!(script.read_set(ReadSetKind::HintsFresh, since, Some("a")), "ok");
    script.announce(&job, &[], vec![]);
    script.propose(Maintenance::Swap { job: job.id }).unwrap();
    assert_eq!(
        [Some("a"), Some("b")].map(|keys| script.read_set(ReadSetKind::HintsFresh, since, keys)),
        ["1 conflicting", "ok"]
    );
}

#[test]
fn transactions_in_one_entry_see_those_before_them() {
    let mut state = Script::new().state;
    let (since, mut builder) = (state.lsn(), ProposalBuilder::default());
    let commits = ["a", "ab", "c"].map(|keys| {
        let read_set = ReadSet { table: T, since, keys: Some(batch(T, 0, keys).hashes), kind: ReadSetKind::Unchanged };
        builder
            .commit(&CommitRequest { read_sets: vec![read_set], ..CommitRequest::of([Op::Write(batch(T, 0, keys))]) })
    });
    let header = ProposalHeader { id: 99, after: since, command: Command::Commit(commits.into()) };
    let proposal = Proposal::new(&header, builder.body(Compression::Zstd));
    let (Reply::Commit(outcomes), decisions) = state.decide(header) else { panic!() };
    assert!(matches!(outcomes[1], Ok(Outcome::Conflict { checked, .. }) if checked == since));
    let record = proposal.record(state.lsn(), state.now(), &decisions, crate::record::RowForm::Rows).unwrap();
    assert_eq!(record.steps, ["a", "c"].map(|keys| Step::Write(batch(T, 0, keys))));
}

#[test]
fn a_copy_of_a_proposal_does_nothing_however_late_it_comes() {
    let mut script = Script::new();
    let commit = ProposalBuilder::default().commit(&CommitRequest::of([Op::Write(batch(T, 0, "a"))]));
    let header = ProposalHeader { id: 99, after: script.state.lsn(), command: Command::Commit(vec![commit]) };
    let (first, _) = script.state.decide(header.clone());
    for later in 0..8 {
        let (reply, decisions) = script.state.decide(header.clone());
        assert_eq!((reply, decisions.len()), (if later < 4 { first.clone() } else { Reply::Expired }, 0));
        script.write("b");
    }
}

#[test]
fn no_part_is_rewritten_by_two_jobs_and_a_closed_job_publishes_nothing() {
    let mut script = Script::new();
    let (file, other) = (script.rewrite(true, &[]), script.rewrite(true, &[]));
    assert!(script.begin(false, &[file, file]).is_none());
    let job = script.begin(true, &[file]).unwrap();
    assert!(script.begin(true, &[]).is_none() && script.begin(false, &[file]).is_none());
    assert!(script.propose(Maintenance::Swap { job: job.id }).is_err());

    let bitmap = |file, as_of| vec![(file, Bitmap { extent: extent(), as_of, dead: 1 })];
    assert!(!script.announce(&job, &[], bitmap(other, job.begun.next())));
    assert!(!script.announce(&job, &[], bitmap(file, job.begun)));
    assert!(script.announce(&job, &[], bitmap(other, job.begun)));
    assert!(!script.announce(&job, &[], vec![]));

    let raised = script.propose(Maintenance::RaiseHorizon { to: Lsn(1000) }).unwrap();
    assert_eq!(raised, [Edit::RaiseHorizon { to: job.begun }]);
    assert_eq!(script.propose(Maintenance::RaiseHorizon { to: Lsn(1) }).unwrap(), []);

    script.ddl(Ddl::Truncate { name: "t".into() });
    assert!(script.propose(Maintenance::Swap { job: job.id }).is_err());
}

#[test]
fn a_split_finishes_only_when_no_part_straddles_its_cells() {
    let mut script = Script::new();
    let (old, split_ranges) = (script.rewrite(true, &[]), HashRange::ALL.divide(3));
    let finish = |script: &mut Script| script.propose(Maintenance::FinishSplit { tablet: TABLET }).is_ok();
    assert!(
        script
            .propose(Maintenance::BeginSplit { tablet: TABLET, split_ranges: vec![split_ranges[0], split_ranges[2]] })
            .is_err()
    );
    script.propose(Maintenance::BeginSplit { tablet: TABLET, split_ranges }).unwrap();

    let mut unfolded = Script { state: script.state.clone(), follower: script.follower.clone(), last: vec![] };
    unfolded.rewrite(false, &[old]);
    assert!(!finish(&mut unfolded), "chunks from before the split remain");

    script.rewrite(true, &[]);
    assert!(!finish(&mut script), "a file from before the split remains");
    script.rewrite(false, &[old]);
    let job = script.begin(true, &[]).unwrap();
    assert!(!script.announce(&job, &[HashRange::ALL], vec![]));
    assert!(!finish(&mut script), "a job is open");
    script.propose(Maintenance::AbortJob { job: job.id }).unwrap();
    assert!(finish(&mut script));
}

#[test]
fn a_step_outdates_hints_and_lets_a_split_finish_only_if_it_took_all_that_was_before() {
    let mut script = Script::new();
    let step = |script: &mut Script, scope| {
        let job = script.begin_in(scope, true, &[]).unwrap();
        assert!(script.announce(&job, &[], vec![]));
        script.propose(Maintenance::Swap { job: job.id }).unwrap();
        script.propose(Maintenance::FinishSplit { tablet: TABLET }).is_ok()
    };
    assert!(script.begin_in(FoldScope::BeforeSplit, true, &[]).is_none());
    let since = script.state.lsn();
    script.write("a");
    script.propose(Maintenance::BeginSplit { tablet: TABLET, split_ranges: HashRange::ALL.divide(2) }).unwrap();
    for (scope, ends_split) in [(FoldScope::Oldest { rows: 1 }, false), (FoldScope::BeforeSplit, true)] {
        assert_eq!(step(&mut script, scope), ends_split);
        assert_eq!(script.read_set(ReadSetKind::HintsFresh, since, Some("a")), "1 conflicting");
        assert!(script.state.catalog().tablets.values().all(|tablet| tablet.folded_through == Lsn::ZERO));
    }
}

#[test]
fn no_staging_spans_a_checkpoint_and_only_the_open_checkpoint_is_finished() {
    let mut script = Script::new();
    let staged = script.stage(1, batch(T, 0, "a"));
    assert!(script.propose(Maintenance::BeginCheckpoint).unwrap_err().is_retry());
    script.propose(Maintenance::AbortStaging(StagingId(1))).unwrap();
    assert_eq!(script.commit(CommitRequest::of([staged])), "40001");

    let [abandoned, open] =
        [(); 2].map(|()| script.propose(Maintenance::BeginCheckpoint).map(|_| script.state.lsn()).unwrap());
    let mut finish = |checkpoint_lsn| {
        script.propose(Maintenance::FinishCheckpoint(Checkpoint { lsn: checkpoint_lsn, manifest: "m".into() })).is_ok()
    };
    assert_eq!([finish(abandoned), finish(open), finish(open)], [false, true, false]);
}

/// Makes `v` a `SERIAL`, or gives it a new sequence, as an entry from before data version 18 did.
fn number_by(id: u64) -> Ddl {
    let kind = SequenceKind::Serial;
    let sequence = Sequence {
        id: SequenceId(id),
        kind,
        first: 1,
        start: 1,
        increment: 1,
        min: 1,
        max: 1000,
        lender: None,
        original: None,
    };
    alter(Alteration::SetDefault { name: "v".into(), default: ColumnDefault::OldSequence(sequence) })
}

#[test]
fn ranges_of_a_sequence_never_overlap() {
    let mut script = Script::new();
    let reserve = |script: &mut Script, id, count| match script
        .propose(Maintenance::ReserveValues { table: T, sequence: SequenceId(id), count })
        .as_deref()
    {
        Ok([Edit::ReserveValues { count, .. }]) => Some(*count),
        _ => None,
    };
    assert_eq!(reserve(&mut script, 1, 10), None);
    let used = |id| Op::UsedValues { table: T, sequence: SequenceId(id), count: 3 };
    assert_eq!(script.commit(CommitRequest::of([number_by(1).into(), used(1), used(2)])), "ok");
    assert_eq!(reserve(&mut script, 1, 10), Some(13));
    assert_eq!(script.ddl(add("x", false)), "ok");
    assert_eq!(script.ddl(Ddl::Truncate { name: "t".into() }), "ok");
    assert_eq!(reserve(&mut script, 1, 10), Some(23));

    assert_eq!(script.ddl(number_by(2)), "ok");
    assert_eq!((reserve(&mut script, 1, 10), reserve(&mut script, 2, 10)), (None, Some(10)));
    assert_eq!(script.follower.tables[&T].reserved.len(), 1);
}

#[test]
fn a_joined_sequence_goes_on_as_a_counter_until_nothing_points_to_it() {
    let mut script = Script::new();
    assert_eq!(script.ddl(number_by(1)), "ok");
    script.propose(Maintenance::ReserveValues { table: T, sequence: SequenceId(1), count: 10 }).unwrap();
    let mut join = || script.propose(Maintenance::JoinSequences).unwrap().len();
    assert_eq!([join(), join()], [1, 0]);
    assert!(script.propose(Maintenance::ReserveValues { table: T, sequence: SequenceId(1), count: 1 }).is_err());

    let (&id, counter) = script.follower.counters.by_id.iter().next().unwrap();
    let run = counter.run;
    let mut reserve = |run, floor| {
        let edits =
            script.propose(Maintenance::ReserveCounter(crate::CounterValues { id, run, floor, count: 5 })).ok()?;
        let [Edit::Counter(silt_core::catalog::CounterEdit::Reserve { first, .. })] = edits[..] else { return None };
        Some(first)
    };
    let firsts = [reserve(run, 1), reserve(run, 1), reserve(run, 100), reserve(run + 1, 1), reserve(run, 1)];
    assert_eq!(firsts, [Some(11), Some(16), Some(100), None, Some(105)]);

    let counters_after_a_checkpoint = |script: &mut Script| {
        script.propose(Maintenance::BeginCheckpoint).unwrap();
        let lsn = script.state.lsn();
        let publisher = silt_core::object::Publisher::Checkpoint { lsn };
        let manifest = silt_core::ObjectName::new(script.follower.epoch, publisher, 0, 0, "manifest");
        script.propose(Maintenance::FinishCheckpoint(silt_core::catalog::Checkpoint { lsn, manifest })).unwrap();
        script.follower.counters.by_id.len()
    };
    script.propose(Maintenance::History(crate::HistoryCommand::Review { retention_ms: 0 })).unwrap();
    assert_eq!(counters_after_a_checkpoint(&mut script), 1);
    assert_eq!(script.ddl(Ddl::DropTable { name: "t".into(), if_exists: false, cascade: false }), "ok");
    counters_after_a_checkpoint(&mut script);
    assert_eq!(counters_after_a_checkpoint(&mut script), 0);
}

#[test]
fn an_unused_sequence_is_given_up_only_once() {
    let mut script = Script::new();
    let create = |name: &str, id| {
        let kind = silt_core::SequenceKind::Serial;
        let sequence = silt_core::Sequence {
            id: SequenceId(id),
            kind,
            first: 1,
            start: 1,
            increment: 1,
            min: 1,
            max: 9,
            lender: None,
            original: None,
        };
        Ddl::Sequence(crate::SequenceDdl::Create { name: name.into(), sequence, if_not_exists: false })
    };
    let remove = |id| Ddl::Sequence(crate::SequenceDdl::Remove { name: "s".into(), id: SequenceId(id) });
    assert_eq!([create("t", 1), create("s", 1), create("s", 2)].map(|ddl| script.ddl(ddl)), ["42P07", "ok", "42P07"]);
    assert!(script.follower.namespaces.unused_sequence(&"s".into()).is_some());
    assert_eq!(
        [remove(1), remove(1), create("s", 2), remove(1)].map(|ddl| script.ddl(ddl)),
        ["ok", "40001", "ok", "40001"]
    );
}

#[test]
fn a_new_key_empties_the_table_that_was_read_and_no_other() {
    let mut script = Script::new();
    let set_key = |table, columns: &[&str]| {
        alter(Alteration::SetKey { table, columns: columns.iter().map(|&name| name.into()).collect() })
    };
    assert_eq!(script.ddl(set_key(TableId(9), &["v"])), "40001");
    let before = script.state.lsn();
    assert_eq!(script.ddl(set_key(T, &[])), "ok");
    assert!(matches!(
        script.last[..],
        [
            Step::Edit(Edit::TruncateTable { .. }),
            Step::Edit(Edit::AlterTable { .. }),
            Step::Edit(Edit::NoteEmptying(T))
        ]
    ));
    assert_eq!(script.read_set(ReadSetKind::Unchanged, before, Some("a")), "all conflicting");
    assert_eq!(script.commit(CommitRequest::of([Op::Write(batch(T, 0, "a"))])), "schema changed");

    assert_eq!(script.ddl(add("x", false)), "ok");
    assert!(script.follower.tables[&T].schema.has_hidden_key());
    let unique = Constraint { name: "u".into(), kind: ConstraintKind::Unique };
    assert_eq!(script.ddl(alter(Alteration::AddConstraint(unique))), "42P16");
    assert_eq!(script.ddl(set_key(T, &["x"])), "ok");
    let schema = &script.follower.tables[&T].schema;
    assert_eq!((schema.columns.len(), &schema.order_by, schema.columns[2].nullable), (3, &schema.key, false));
}

/// An image of data version 16 accepts the note, so a node that has replayed the same entries from nothing must too.
#[test]
fn a_log_that_is_replayed_from_its_start_has_yet_to_note_the_upgrade() {
    let mut script = Script::new();
    let mut note = || script.propose(Maintenance::History(crate::HistoryCommand::NoteUpgrade)).is_ok();
    assert_eq!([note(), note()], [true, false]);
}
