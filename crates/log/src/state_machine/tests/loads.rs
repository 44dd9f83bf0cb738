use silt_core::JobId;
use silt_core::access::RoleId;
use silt_core::catalog::BulkLoad;

use super::*;
use crate::LoadCommand;

fn delta_node(script: &mut Script, name: &str) {
    let (rpc, http) = (String::new(), String::new());
    let member = Member {
        name: name.into(),
        role: Role::Delta,
        state: MemberState::Up,
        rpc,
        http,
        sql: None,
        zone: None,
        pool: <_>::default(),
    };
    script.propose(Maintenance::PutMember(member)).unwrap();
}

fn begin(script: &mut Script) -> JobId {
    let bulk = Some(BulkLoad { empty_at: script.state.lsn(), schema: SchemaVersion::ZERO, tablets: 2 });
    let load = script.state.catalog().next.job;
    script.propose(Maintenance::Load(LoadCommand::Begin { table: T, coordinator: "query".into(), bulk })).unwrap();
    load
}

fn announce(script: &mut Script, load: JobId, id: FileId, hashes: HashRange) -> bool {
    script.propose(Maintenance::Load(LoadCommand::Announce { load, files: vec![file(id, hashes)] })).is_ok()
}

/// A load of one file into the second of two tablets, which is ready to commit.
fn prepared() -> (Script, JobId) {
    let mut script = Script::new();
    ["a", "b"].into_iter().for_each(|name| delta_node(&mut script, name));
    let load = begin(&mut script);
    assert!(announce(&mut script, load, FileId { job: load, serial: 0 }, HashRange::ALL.divide(2)[1]));
    script.propose(Maintenance::Load(LoadCommand::Place { load })).unwrap();
    (script, load)
}

fn commit(script: &mut Script, load: JobId) -> String {
    script.commit(CommitRequest::of([Op::Load(load)]))
}

#[test]
fn a_load_replaces_the_tablets_once_and_conflicts_with_every_earlier_read() {
    let (mut script, load) = prepared();
    let before = script.state.lsn();
    assert_eq!([commit(&mut script, load), commit(&mut script, load)], ["ok", "40001"]);
    let catalog = script.state.catalog().clone();
    let shapes = catalog.tablets_of(&catalog.tables[&T]).map(|tablet| (tablet.files.len(), tablet.replicas.len()));
    assert_eq!(Vec::from_iter(shapes), [(0, 2), (1, 2)]);
    assert!(catalog.loads.is_empty() && !catalog.tablets.contains_key(&TABLET));
    for kind in [ReadSetKind::Unchanged, ReadSetKind::HintsFresh] {
        assert_eq!(script.read_set(kind, before, Some("a")), "all conflicting");
    }
}

#[test]
fn a_load_loses_to_any_change_of_its_table() {
    let changes: [fn(&mut Script); 6] = [
        |script| script.write("a"),
        |script| drop(script.ddl(add("x", false))),
        |script| drop(script.ddl(Ddl::Truncate { name: "t".into() })),
        |script| drop(script.ddl(Ddl::DropTable { name: "t".into(), if_exists: false, cascade: false })),
        |script| {
            drop(script.propose(Maintenance::BeginSplit { tablet: TABLET, split_ranges: HashRange::ALL.divide(2) }))
        },
        |script| drop(script.propose(Maintenance::Load(LoadCommand::Abort { load: JobId(1) }))),
    ];
    for change in changes {
        let (mut script, load) = prepared();
        change(&mut script);
        assert_eq!(commit(&mut script, load), "40001");
    }
    let (mut script, load) = prepared();
    assert_eq!(script.commit(CommitRequest::of([Op::Write(batch(T, 0, "a")), Op::Load(load)])), "55000");
    script.rewrite(true, &[]);
    assert_eq!(script.commit(CommitRequest::of([Op::Load(load), Op::Write(batch(T, 0, "a"))])), "ok");
}

#[test]
fn an_append_keeps_the_files_of_its_table_and_lets_no_job_change_them() {
    for is_folded_meanwhile in [false, true] {
        let mut script = Script::new();
        ["a", "b"].into_iter().for_each(|name| delta_node(&mut script, name));
        let old = script.rewrite(true, &[]);
        let bulk = BulkLoad { empty_at: script.state.lsn(), schema: SchemaVersion::ZERO, tablets: 1 };
        let load = script.state.catalog().next.job;
        script
            .propose(Maintenance::Load(LoadCommand::BeginAppend { table: T, coordinator: "q".into(), bulk }))
            .unwrap();
        let new = FileId { job: load, serial: 0 };
        assert!(announce(&mut script, load, new, HashRange::ALL) && script.begin(false, &[old]).is_none());
        script.propose(Maintenance::Load(LoadCommand::Place { load })).unwrap();
        if is_folded_meanwhile {
            script.rewrite(true, &[old]);
            assert_eq!(commit(&mut script, load), "40001");
            continue;
        }
        assert_eq!(commit(&mut script, load), "ok");
        let catalog = script.state.catalog();
        assert_eq!(Vec::from_iter(catalog.files_of(T).map(|file| file.id)), [old, new]);
        assert!(catalog.retired.is_empty() && catalog.tables[&T].emptied_at.is_none());
    }
}

#[test]
fn an_open_load_holds_back_neither_the_horizon_nor_a_checkpoint() {
    let (mut script, load) = prepared();
    script.propose(Maintenance::BeginCheckpoint).unwrap();
    let lsn = script.state.lsn();
    script.propose(Maintenance::FinishCheckpoint(Checkpoint { lsn, manifest: "manifest".into() })).unwrap();
    script.propose(Maintenance::RaiseHorizon { to: lsn }).unwrap();
    assert_eq!(script.state.catalog().horizon, lsn);
    assert_eq!(commit(&mut script, load), "ok");
}

#[test]
fn a_load_commits_only_its_own_files_on_nodes_that_are_still_there() {
    let (mut script, load) = prepared();
    let (id, half) = (|job| FileId { job, serial: 1 }, HashRange::ALL.divide(2)[0]);
    assert!(!announce(&mut script, load, id(load), half), "it has been placed");
    let other = begin(&mut script);
    assert!(!announce(&mut script, other, id(load), half) && !announce(&mut script, other, id(other), HashRange::ALL));
    assert_eq!(commit(&mut script, other), "55000");
    let as_another = Op::ActAs { role: RoleId::CHECKPOINT, needs: Vec::new() };
    assert_eq!(script.commit(CommitRequest::of([as_another, Op::Load(load)])), "42501");

    script.propose(Maintenance::RemoveMember { name: "a".into() }).unwrap();
    assert_eq!(commit(&mut script, load), "ok");
    assert!(script.state.catalog().tablets.values().all(|tablet| tablet.replicas == ["b".into()]));
}
