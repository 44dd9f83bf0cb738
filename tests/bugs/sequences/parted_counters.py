"""Counters that a dump, a restore, a restart or an upgrade could part from their rows.

    SILT=silt-89f9c351 tests/bugs/python tests/bugs/sequences/parted_counters.py     makes the archive again
"""

from pathlib import Path

from counter_rules import STAGING, TABLE, next_key
from harness import Cluster, case, outcome
from operator_cases import SMALL, Restored, run
from random_swaps import COPIED, IDENTITY, SWAPPED, fill
from restores import dump, url_of
from restores import run as run_program
from upgraded_swaps import old_cluster, pack, unpacked

ARCHIVE = Path(__file__).with_name("old-clones.tar.xz")
WIDENED = "ALTER TABLE staging ALTER id TYPE BIGINT"


def dump_and_restore(cluster, db):
    """Returns the errors of psql."""
    script = dump(cluster)
    db.execute("DROP TABLE t, staging")
    return run_program("psql", "-Xq", url_of(cluster), given=script).stderr


def check_merge(db, table="t", staging="staging"):
    """Both tables draw keys, and the staged rows replace none."""
    run(db, fill(table, 100), f"TRUNCATE {staging}", fill(staging, 100))
    [(before,)] = outcome(db, f"SELECT count(*) FROM {table}")
    db.execute(f"INSERT INTO {table} SELECT * FROM {staging}")
    [(after,)] = outcome(db, f"SELECT count(*) FROM {table}")
    assert after == before + 100, f"100 rows of {staging} took {table} from {before} rows to {after}"


@case
def a_dump_keeps_a_counter_that_has_passed_the_limit_of_its_oldest_user():
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, TABLE, STAGING, COPIED, SWAPPED, "DROP TABLE t_old", "ALTER TABLE t ALTER id TYPE BIGINT")
        run(db, "SELECT setval('t_id_seq', 3000000000)", fill("t", 3))
        errors, key = dump_and_restore(cluster, db), next_key(db)
        assert errors == b"" and key > 3_000_000_003, f"psql said {errors}, and the next key was {key}"


@case
def a_copy_and_a_restart_that_it_has_not_seen_do_not_both_commit():
    copies = COPIED, "CREATE TABLE t_new (id INT PRIMARY KEY DEFAULT nextval('t_id_seq'), v TEXT); INSERT INTO t_new SELECT * FROM t"
    with Cluster(*SMALL) as cluster:
        one, other = cluster.connect(), cluster.connect()
        for copy in copies:
            for restart in "TRUNCATE t RESTART IDENTITY", "ALTER SEQUENCE t_id_seq RESTART":
                run(one, TABLE, fill("t", 3), "BEGIN", copy)
                run(other, restart)
                assert (got := outcome(one, "COMMIT")) == "40001", f"{copy} gave {got} across {restart}"
                run(one, "DROP TABLE t")


def key_after_a_restore(*steps):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, TABLE, STAGING, fill("t", 3), *steps)
        cluster.silt("backup", "--to", f"{cluster.dir}/backup")
        later = next_key(db)
        with Restored("--from", f"{cluster.dir}/backup") as restored:
            key = next_key(restored.connect())
            assert isinstance(key, int) and key > later + 1_000_000, f"the restored table gave {key}, and the original {later}"


@case
def a_restore_leaves_values_to_a_table_that_once_had_a_wider_copy():
    key_after_a_restore(WIDENED, "DROP TABLE staging")


@case
def a_restore_leaves_values_to_a_table_that_has_a_wider_copy():
    key_after_a_restore(WIDENED)


@case
def a_dump_keeps_an_identity_column_with_its_copy():
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, TABLE.replace("SERIAL", IDENTITY), STAGING, fill("t", 3))
        assert dump_and_restore(cluster, db) == b""
        check_merge(db)


@case
def a_bare_dump_keeps_shared_identity_columns_together_in_another_cluster():
    """The copies are of both kinds, of two widths and in two schemas. The second dump is of the restored cluster."""
    bare = "--no-comments", "--no-acl", "--no-owner"
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, TABLE.replace("SERIAL", "INT GENERATED ALWAYS AS IDENTITY"), STAGING, "CREATE SCHEMA other")
        run(db, "CREATE TABLE other.wide CLONE t", "ALTER TABLE other.wide ALTER id TYPE BIGINT", fill("t", 3))
        run(db, "CREATE TABLE a_serial (id INT PRIMARY KEY DEFAULT nextval('t_id_seq'), v TEXT)")
        script = run_program("pg_dump", *bare, url_of(cluster)).stdout
    for _ in range(2):
        with Cluster(*SMALL) as cluster:
            assert (errors := run_program("psql", "-Xq", url_of(cluster), given=script).stderr) == b"", f"psql said {errors}"
            script = run_program("pg_dump", *bare, url_of(cluster)).stdout
            db = cluster.connect()
            keys = [next_key(db, table) for table in ("t", "staging", "other.wide", "a_serial")]
            assert len(set(keys)) == 4 and min(keys) > 3, f"the tables gave {keys}"
            assert outcome(db, "INSERT INTO staging VALUES (1, 'x')") == "428C9"
            assert outcome(db, "SELECT pg_get_serial_sequence('staging', 'id')") == [("public.staging_id_seq",)]
            db.execute("SELECT setval('other.wide_id_seq', 3000000000)")
            assert next_key(db, "other.wide") == 3_000_000_001


@case
def a_column_that_is_declared_anew_stays_with_its_copies():
    identity = "ALTER id ADD GENERATED BY DEFAULT AS IDENTITY"
    serial = "CREATE SEQUENCE t_id_seq; ALTER TABLE t ALTER id SET DEFAULT nextval('t_id_seq')"
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        for steps in [f"ALTER id DROP DEFAULT, {identity}"], ["ALTER id DROP DEFAULT", identity], [f"ALTER id SET DEFAULT 0; {serial}"]:
            run(db, TABLE, STAGING, fill("t", 3), *(f"ALTER TABLE t {step}" for step in steps))
            check_merge(db)
            assert dump_and_restore(cluster, db) == b""
            check_merge(db)
            run(db, "DROP TABLE t, staging")
        run(db, TABLE, STAGING, fill("t", 3), "ALTER TABLE t ALTER id DROP DEFAULT")
        for options in "INCREMENT BY -1", "MAXVALUE 100":
            assert (got := outcome(db, f"ALTER TABLE t {identity} ({options})")) == "2BP01", f"{options} gave {got}"
        run(db, "DROP TABLE staging", "TRUNCATE t", f"ALTER TABLE t {identity} (INCREMENT BY -1)")
        assert next_key(db) == -1


@case
def copies_follow_a_column_that_was_declared_anew_while_none_of_them_used_its_counter():
    identity = "ALTER id ADD GENERATED BY DEFAULT AS IDENTITY (START WITH 4)"
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        for leaving, returning in (
            (["ALTER TABLE staging ALTER id DROP DEFAULT"], f"ALTER TABLE staging {identity}"),
            (["DROP TABLE staging", "CHECKPOINT"], "UNDROP TABLE staging"),
        ):
            run(db, TABLE, STAGING, fill("t", 3), *leaving, "ALTER TABLE t ALTER id DROP DEFAULT", f"ALTER TABLE t {identity}")
            assert next_key(db) == 4
            db.execute(returning)
            check_merge(db)
            db.execute("DROP TABLE t, staging")


@case
def the_listed_name_of_a_shared_counter_gives_no_right_to_it():
    with Cluster(*SMALL) as cluster:
        owner = cluster.connect()
        run(owner, TABLE.replace("SERIAL", IDENTITY), STAGING, "CREATE USER ann; GRANT CREATE ON SCHEMA public TO ann")
        ann = cluster.connect(user="ann")
        [(name,)] = outcome(ann, "SELECT relname FROM pg_class WHERE relname LIKE 't_id_seq%'")
        declare = f"ALTER TABLE own ALTER id ADD GENERATED BY DEFAULT AS IDENTITY (SEQUENCE NAME own_{name} START WITH"
        run(ann, "CREATE TABLE own (id INT PRIMARY KEY, v TEXT)")
        assert outcome(ann, f"{declare} 2000000000)") == "42501"
        run(ann, f"{declare} 1)")
        assert next_key(ann, "own") == "42501" and outcome(ann, "SELECT setval('own_t_id_seq', 2000000000)") == "42501"
        assert next_key(owner) == 1


@case
def a_dump_keeps_tables_that_use_each_others_sequences():
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (id SERIAL PRIMARY KEY, b SERIAL, v TEXT)", STAGING, "ALTER SEQUENCE staging_b_seq OWNED BY staging.b")
        assert (errors := dump_and_restore(cluster, db)) == b"", f"psql said {errors}"
        check_merge(db)


@case
def a_reader_cannot_use_up_the_counter_of_a_dropped_table():
    with Cluster(*SMALL) as cluster:
        owner = cluster.connect()
        run(owner, TABLE, "CREATE USER ann; GRANT SELECT ON t TO ann; GRANT CREATE ON SCHEMA public TO ann")
        ann = cluster.connect(user="ann")
        run(ann, STAGING)
        run(owner, "DROP TABLE t")
        outcome(ann, "SELECT setval('staging_id_seq', 2147483647)")
        run(owner, "UNDROP TABLE t")
        assert isinstance(got := next_key(owner), int), f"the undropped table gave {got}"


def make_archive():
    with old_cluster() as cluster:
        db = cluster.connect()
        run(db, TABLE, "CREATE TABLE cloned CLONE t")
        run(db, f"CREATE TABLE i (id {IDENTITY} PRIMARY KEY, v TEXT)", "CREATE TABLE copied (LIKE i INCLUDING ALL)")
        run(db, "CREATE TABLE half (id INT PRIMARY KEY, v TEXT)", "CREATE SEQUENCE half_id_seq", "ALTER SEQUENCE half_id_seq OWNED BY half.id")
        run(db, "CREATE TABLE half_copy (id INT DEFAULT nextval('half_id_seq'), v TEXT)")
        lone = "saved", "displaced", "unsaved"
        run(db, *(TABLE.replace(" t ", f" {name} ") for name in lone), "CREATE SNAPSHOT early", *(fill(name, 100) for name in lone))
        run(db, "DROP TABLE saved, displaced", "CREATE TABLE displaced (k INT)", "DROP TABLE displaced", "CHECKPOINT", "DROP TABLE unsaved")
        pack(cluster, ARCHIVE)


@case
def a_clone_goes_on_after_a_table_that_was_dropped_before_the_upgrade():
    with unpacked(ARCHIVE) as cluster:
        db = cluster.connect()
        for name in "unsaved", "saved":
            db.execute(f"CREATE TABLE {name}_clone CLONE {name} AS OF 'early'")
            assert (got := next_key(db, f"{name}_clone")) > 100, f"the clone of {name} gave {got} again"
            db.execute(f"UNDROP TABLE {name}")
            check_merge(db, name, f"{name}_clone")


@case
def a_clone_goes_on_after_a_table_that_was_gone_for_good_before_the_upgrade():
    with unpacked(ARCHIVE) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE c CLONE displaced AS OF 'early'")
        assert (got := next_key(db, "c")) > 100, f"the clone gave {got} again"


@case
def an_upgrade_joins_a_clone_with_its_original():
    with unpacked(ARCHIVE) as cluster:
        check_merge(cluster.connect(), "t", "cloned")


@case
def an_upgrade_joins_an_identity_column_with_its_copy():
    with unpacked(ARCHIVE) as cluster:
        check_merge(cluster.connect(), "i", "copied")


@case
def an_upgrade_in_the_middle_of_a_dumps_restore_parts_no_copy():
    with unpacked(ARCHIVE) as cluster:
        db = cluster.connect()
        db.execute("ALTER TABLE half ALTER id SET DEFAULT nextval('half_id_seq')")
        check_merge(db, "half", "half_copy")


@case
def copies_that_are_made_again_after_an_upgrade_replace_no_rows_control():
    with unpacked(ARCHIVE) as cluster:
        db = cluster.connect()
        for table, copy in ("t", "cloned"), ("i", "copied"):
            run(db, f"DROP TABLE {copy}", f"CREATE TABLE {copy} (LIKE {table} INCLUDING ALL)")
            check_merge(db, table, copy)


if __name__ == "__main__":
    make_archive()
