//! Schemas, renames and temporary tables, as the state machine decides them.

use silt_core::access::RoleId;
use silt_core::catalog::View;
use silt_core::names::WrittenName;
use silt_core::{ColumnType, RelationName, Schema, TableId};

use super::tests::Script;
use crate::{CommitRequest, Ddl, Maintenance, NamingDdl, Op, Premise};

fn name(text: &str) -> RelationName {
    text.split_once('.').map_or(text.into(), |(schema, name)| RelationName::new(schema, name))
}

fn schema(name: &str) -> Ddl {
    Ddl::Naming(NamingDdl::CreateSchema { name: name.into(), owner: RoleId::ADMIN, if_not_exists: false })
}

fn table(text: &str) -> Ddl {
    let schema = Schema::new(&[("k", ColumnType::Int)], 1);
    Ddl::CreateTable {
        name: name(text),
        schema,
        tablets: None,
        if_not_exists: false,
        alias: Ddl::alias(0),
        is_from_the_past: false,
    }
}

fn view(text: &str, over: &str) -> Ddl {
    let view = View::new(String::new(), [((&name(over)).into(), name(over))].into());
    Ddl::CreateView { name: name(text), view, or_replace: false }
}

fn rename(from: &str, to: &str) -> Ddl {
    Ddl::Naming(NamingDdl::Rename { name: name(from), to: name(to) })
}

fn drop_schema(name: &str, cascade: bool) -> Ddl {
    Ddl::Naming(NamingDdl::DropSchema { name: name.into(), if_exists: false, cascade })
}

fn run(script: &mut Script, steps: impl IntoIterator<Item = (Ddl, &'static str)>) {
    for (ddl, expected) in steps {
        assert_eq!(script.ddl(ddl.clone()), expected, "{ddl:?}");
    }
}

#[test]
fn nothing_is_ever_in_a_schema_that_does_not_exist() {
    let mut script = Script::new();
    let rename_schema = |to: &str| Ddl::Naming(NamingDdl::RenameSchema { name: "a".into(), to: to.into() });
    let steps = [
        (table("a.t"), "3F000"),
        (rename("t", "a.t"), "3F000"),
        (schema("a"), "ok"),
        (schema("a"), "42P06"),
        (schema("silt"), "42P06"),
        (schema("pg_temp_1"), "42939"),
        (schema("a\0b"), "42939"),
        (rename("t", "a.t"), "ok"),
        (view("v", "a.t"), "ok"),
        (rename_schema("public"), "42P06"),
        (rename_schema("b"), "ok"),
        (table("a.t"), "3F000"),
        (drop_schema("b", false), "2BP01"),
        (drop_schema("b", true), "ok"),
    ];
    run(&mut script, steps);
    assert!(script.follower.names.is_empty() && script.follower.tablets.is_empty());
}

#[test]
fn a_view_from_before_schemas_follows_its_table() {
    let mut script = Script::new();
    let old = View {
        query: String::new(),
        depends_on: vec!["t".into()],
        bound_names: Default::default(),
        id: None,
        is_barrier: false,
        is_invoker: false,
        is_materialized: false,
    };
    let create = Ddl::CreateView { name: "v".into(), view: old, or_replace: false };
    run(&mut script, [(create, "ok"), (rename("t", "u"), "ok"), (table("t"), "ok")]);
    let view = script.follower.view_named(&"v".into()).unwrap();
    assert_eq!((&view.depends_on[..], view.id), (&["u".into()][..], None));
    assert_eq!(view.bindings()[&WrittenName { schema: None, name: "t".into() }], "u".into());
}

#[test]
fn a_view_keeps_its_id_and_no_other_gets_it() {
    let mut script = Script::new();
    let Ddl::CreateView { view: same, .. } = view("w", "u") else { unreachable!() };
    let replace = Ddl::CreateView { name: name("w"), view: same, or_replace: true };
    let drop = Ddl::DropView { name: name("gone"), if_exists: false, cascade: false };
    let steps = [view("v", "t"), view("gone", "t"), drop, rename("t", "u"), rename("v", "w"), replace, view("v", "u")];
    run(&mut script, steps.map(|ddl| (ddl, "ok")));
    assert_eq!(["w", "v"].map(|text| script.follower.view_named(&name(text)).unwrap().id), [Some(0), Some(2)]);
}

#[test]
fn a_swap_that_lost_a_race_leaves_no_trace() {
    let mut script = Script::new();
    let swap = |old: &str| {
        let expect = Ddl::Naming(NamingDdl::ExpectTable { name: "t".into(), table: TableId(1) });
        CommitRequest::of([table("new"), expect, rename("t", old), rename("new", "t")].map(Into::into))
    };
    assert_eq!(script.commit(swap("first")), "ok");
    let before = script.follower.clone();
    assert_eq!(script.commit(swap("second")), "40001");
    assert_eq!(script.follower, before);
}

#[test]
fn only_a_commit_with_premises_is_refused_when_its_ddl_would_do_nothing() {
    let mut script = Script::new();
    let Ddl::CreateTable { name, schema, tablets, alias, .. } = table("u") else { unreachable!() };
    let create = Ddl::CreateTable { name, schema, tablets, alias, if_not_exists: true, is_from_the_past: false };
    let premises = Op::Expect(create.premises(&script.follower));
    let commit = || CommitRequest::of([premises.clone(), create.clone().into()]);
    assert_eq!([script.commit(commit()), script.commit(commit())], ["ok", "catalog changed"]);
    // This is what entries were like before there were premises.
    assert_eq!(script.ddl(create), "ok");
}

/// The log's entries have digests, and are decided again by later builds.
#[test]
fn the_digest_of_a_view_never_changes() {
    let mut script = Script::new();
    run(&mut script, [(view("v", "t"), "ok")]);
    let expected = Premise::View { name: name("v"), id: Some(0), digest: Some(1_138_950_911_570_747_862) };
    assert_eq!(Premise::definition(&script.follower, &name("v")), expected);
}

#[test]
fn only_temporary_schemas_are_swept_and_nothing_permanent_depends_on_them() {
    let mut script = Script::new();
    let create = Ddl::Naming(NamingDdl::CreateTemporarySchema { name: "pg_temp_1".into(), node: "query-1".into() });
    let steps = [
        (create, "ok"),
        (table("pg_temp_1.t"), "ok"),
        (view("pg_temp_1.v", "t"), "ok"),
        (view("v", "pg_temp_1.t"), "42P16"),
        (rename("pg_temp_1.t", "u"), "0A000"),
    ];
    run(&mut script, steps);
    let names = ["public", "pg_temp_1", "pg_temp_1", "pg_temp_2"].map(str::to_owned);
    script.propose(Maintenance::DropTemporarySchemas(names.into())).unwrap();
    assert_eq!(Vec::from_iter(script.follower.names.keys()), [&"t".into()]);
    assert_eq!(script.follower.namespaces.temporary().count(), 0);
}
