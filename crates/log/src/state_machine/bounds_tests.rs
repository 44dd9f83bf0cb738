//! What a commit may cost, and that entries from before there were bounds are decided as they were.

use silt_core::access::{RoleId, stored_source_name};
use silt_core::catalog::{Checkpoint, View};
use silt_core::change::{Action, BatchBuilder, Change};
use silt_core::{ColumnDefault, ColumnType, Epoch, KeyHash, Lsn, Schema, SchemaVersion, TableId, Value};

use super::StateMachine;
use crate::proposal::{Command, Commit, ProposalBuilder, ProposalHeader, Reply};
use crate::{
    AccessDdl, Alteration, CommitRequest, Ddl, JobPlan, Maintenance, Op, Outcome, ReadSet, ReadSetKind, SourcePosition,
};

const MIB: usize = 1 << 20;

fn decide(state: &mut StateMachine, commits: Vec<Commit>) -> Vec<silt_core::Result<Outcome>> {
    let header = ProposalHeader { id: state.lsn().0.into(), after: state.lsn(), command: Command::Commit(commits) };
    let (Reply::Commit(outcomes), _) = state.decide(header) else { panic!("commits have outcomes") };
    outcomes
}

fn commit_of(ddl: impl IntoIterator<Item = Ddl>) -> Commit {
    ProposalBuilder::default().commit(&CommitRequest::of(ddl.into_iter().map(Op::from)))
}

fn verdicts(state: &mut StateMachine, commits: Vec<Commit>) -> Vec<String> {
    let verdict =
        |outcome: silt_core::Result<_>| outcome.map_or_else(|it| it.sql_state().as_str().into(), |_| "ok".into());
    decide(state, commits).into_iter().map(verdict).collect()
}

fn run(state: &mut StateMachine, ddl: impl IntoIterator<Item = Ddl>) -> String {
    verdicts(state, vec![commit_of(ddl)]).remove(0)
}

fn replay(state: &mut StateMachine, ddl: impl IntoIterator<Item = Ddl>) -> String {
    verdicts(state, vec![Commit { is_bounded: false, ..commit_of(ddl) }]).remove(0)
}

fn text(size_bytes: usize) -> ColumnDefault {
    ColumnDefault::Constant(Value::Bytes(vec![b'x'; size_bytes].into()))
}

fn create(name: &str, default_bytes: usize, tablets: u32) -> Ddl {
    let mut schema = Schema::new(&[("k", ColumnType::Int), ("v", ColumnType::Text)], 1);
    schema.columns[1].default = text(default_bytes);
    Ddl::create_table(name, schema, tablets)
}

fn alter(alteration: Alteration) -> Ddl {
    Ddl::AlterTable { name: "t".into(), if_exists: false, alterations: vec![alteration] }
}

fn alters(count: usize) -> Vec<Ddl> {
    vec![alter(Alteration::DropNotNull { name: "v".into() }); count]
}

fn view(name: &str, size_bytes: usize) -> Ddl {
    Ddl::CreateView { name: name.into(), view: View::new(" ".repeat(size_bytes), [].into()), or_replace: true }
}

fn checkpoint(state: &mut StateMachine) {
    let lsn = state.propose(Maintenance::BeginCheckpoint).0.unwrap().lsn;
    state.propose(Maintenance::FinishCheckpoint(Checkpoint { lsn, manifest: "m".into() })).0.unwrap();
}

#[test]
fn short_statements_are_charged_for_the_edits_that_they_come_to() {
    let state = &mut StateMachine::new(Epoch(1));
    let truncates = |count| vec![Ddl::Truncate { name: "t".into() }; count];
    assert_eq!(run(state, [create("t", MIB / 2, 1024)]), "ok");
    assert_eq!([run(state, alters(20)), run(state, alters(100))], ["ok", "54000"]);
    assert_eq!([run(state, truncates(10)), run(state, truncates(40))], ["ok", "54000"]);
    assert_eq!([replay(state, alters(100)), replay(state, truncates(40))], ["ok", "ok"]);
}

#[test]
fn what_is_over_a_bound_already_can_be_changed_but_cannot_grow() {
    let state = &mut StateMachine::new(Epoch(1));
    let long = "n".repeat(300);
    for too_large in [create("t", 40 * MIB, 1), create(&long, 0, 1), view("v", 3 * MIB)] {
        assert_eq!([run(state, [too_large.clone()]), replay(state, [too_large])], ["54000", "ok"]);
    }
    let set_default = |size_bytes| [alter(Alteration::SetDefault { name: "v".into(), default: text(size_bytes) })];
    let rename = alter(Alteration::RenameColumn { name: "k".into(), to: "key".into() });
    assert_eq!(
        [run(state, [rename]), run(state, set_default(41 * MIB)), run(state, set_default(1))],
        ["ok", "54000", "ok"]
    );
    let drop = Ddl::DropTable { name: long.as_str().into(), if_exists: false, cascade: false };
    assert_eq!(run(state, [view("v", 3 * MIB + 1), drop]), "ok");
}

#[test]
fn edits_wait_for_a_checkpoint_once_they_fill_their_budget_but_drops_do_not() {
    let state = &mut StateMachine::new(Epoch(1));
    assert_eq!(run(state, [create("t", MIB, 1), view("v", 1)]), "ok");
    assert_eq!(verdicts(state, vec![commit_of(alters(20)); 3]), ["ok", "ok", "53000"]);
    assert_eq!([(); 4].map(|()| run(state, alters(20))), ["ok", "ok", "ok", "53000"]);
    assert_eq!(run(state, [Ddl::DropView { name: "v".into(), if_exists: false, cascade: false }]), "ok");
    checkpoint(state);
    assert_eq!(run(state, alters(20)), "ok");
}

#[test]
fn short_premises_are_charged_for_the_views_that_they_digest() {
    let state = &mut StateMachine::new(Epoch(1));
    assert_eq!(run(state, [view("v", MIB)]), "ok");
    let premise = crate::Premise::definition(state.catalog(), &"v".into());
    let commit =
        |count| ProposalBuilder::default().commit(&CommitRequest::of([Op::Expect(vec![premise.clone(); count])]));
    assert_eq!(verdicts(state, vec![commit(100), commit(10_000)]), ["ok", "54000"]);
}

#[test]
fn the_catalog_has_a_size() {
    let state = &mut StateMachine::new(Epoch(1));
    let made = (0..80).take_while(|number| run(state, [view(&format!("v{number}"), MIB)]) == "ok").count();
    assert_eq!(
        (made, &*run(state, [view("more", MIB)]), &*run(state, [view("v0", 1), view("more", MIB)])),
        (63, "54000", "ok")
    );
}

#[test]
fn a_snapshot_does_not_hold_a_schema_for_each_job_that_has_ended() {
    let state = &mut StateMachine::new(Epoch(1));
    assert_eq!(run(state, [create("t", MIB / 2, 64)]), "ok");
    let plan = |&tablet| JobPlan {
        tablet,
        folds_delta: true,
        scope: Default::default(),
        files: Vec::new(),
        runner: "runner".into(),
    };
    let begun = state.propose(Maintenance::BeginJobs(state.catalog().tablets.keys().map(plan).collect())).0.unwrap();
    begun.jobs().for_each(|job| drop(state.propose(Maintenance::AbortJob { job: job.id })));
    assert!(silt_core::envelope::encoded_bytes(state) < MIB as u64);
}

/// Searching the ring for each read set would take minutes, and listing its keys for each would take 10 GB.
#[test]
fn many_read_sets_share_one_search_and_a_bounded_reply() {
    let (state, table) = (&mut StateMachine::new(Epoch(1)), TableId(1));
    assert_eq!(run(state, [create("t", 0, 1)]), "ok");
    let delete = |keys: std::ops::Range<u32>| {
        let mut builder = BatchBuilder::default();
        keys.for_each(|key| builder.push(Change { key: &key.to_be_bytes(), version: None, action: Action::Delete }));
        ProposalBuilder::default().commit(&CommitRequest::of([Op::Write(builder.finish(table, SchemaVersion::ZERO))]))
    };
    decide(state, vec![delete(0..1_000_000)]);
    let reading = |keys: Vec<Option<u32>>| {
        let keys = keys.into_iter().map(|key| key.map(|key| [KeyHash::of(&key.to_be_bytes())].into_iter().collect()));
        let read_sets = keys.map(|keys| ReadSet { table, since: Lsn(1), keys, kind: ReadSetKind::Unchanged });
        Commit { read_sets: read_sets.collect(), ..commit_of([]) }
    };
    let listed = |outcome: silt_core::Result<Outcome>| match outcome.unwrap() {
        Outcome::Conflict { conflicts, .. } => {
            (conflicts.len(), conflicts.iter().flat_map(|it| &it.conflicting_keys).map(|keys| keys.len()).sum())
        }
        _ => (0, 0),
    };
    let others = || reading((1_000_000..1_010_000).map(Some).collect());
    let entry = vec![others(), delete(1_000_000..1_000_002), others(), reading(vec![None; 1000])];
    assert_eq!(
        Vec::from_iter(decide(state, entry).into_iter().map(listed)),
        [(0, 0), (0, 0), (2, 2), (1000, 4_000_008)]
    );
}

#[test]
fn a_role_has_a_share_of_the_sources_until_it_is_dropped() {
    let state = &mut StateMachine::new(Epoch(1));
    assert_eq!(run(state, [Ddl::Access(AccessDdl::CreateRole { name: "ann".into(), options: Vec::new() })]), "ok");
    let ann = state.catalog().access.id_of("ann").unwrap();
    let feed = |state: &mut StateMachine, role, number: u32, sequence, is_bounded| {
        let name = stored_source_name(role, format!("{number:1000}"));
        let source = Some(SourcePosition { name, sequence, previous: None });
        verdicts(state, vec![Commit { source, is_bounded, ..commit_of([]) }]).remove(0)
    };
    let made = (0..10_000).take_while(|&number| feed(state, ann, number, 1, true) == "ok").count();
    assert!((7000..8000).contains(&made), "{made}");

    *state = postcard::from_bytes(&postcard::to_stdvec(state).unwrap()).unwrap();
    assert_eq!([feed(state, ann, 9000, 1, true), feed(state, ann, 9000, 1, false)], ["54000", "ok"]);
    assert_eq!([feed(state, ann, 0, 2, true), feed(state, RoleId::ADMIN, 0, 1, true)], ["ok", "ok"]);
    assert_eq!(run(state, [Ddl::Access(AccessDdl::DropRole { name: "ann".into(), if_exists: false })]), "ok");
    assert_eq!(state.sources().len(), 1);
}
