"""A swapped-in table stays with its staging table, and keeps its sequence."""

from pathlib import Path

from harness import Cluster, case, outcome
from lesser import upgraded
from operator_cases import SMALL, run
from undone_sequences import add, check_staging

COPY = "CREATE TABLE t_new (LIKE t INCLUDING ALL); INSERT INTO t_new SELECT * FROM t"
RENAMES = "ALTER TABLE t RENAME TO t_old; ALTER TABLE t_new RENAME TO t"
REBUILD = "ALTER TABLE t RENAME TO t_old; CREATE TABLE t (LIKE t_old INCLUDING ALL); INSERT INTO t SELECT * FROM t_old"
SETVAL = "SELECT setval(pg_get_serial_sequence('t', 'id'), max(id) + 100) FROM t"


@case
def a_swap_that_drops_and_calls_setval_keeps_its_staging_table():
    """A-840"""
    check_staging(COPY, f"BEGIN; {RENAMES}; DROP TABLE t_old; {SETVAL}; COMMIT")


@case
def a_nightly_swap_that_drops_the_last_old_table_keeps_its_staging_table():
    """A-841"""
    check_staging(*[f"BEGIN; DROP TABLE IF EXISTS t_old; {COPY}; {RENAMES}; COMMIT"] * 2)


@case
def a_swap_that_drops_and_empties_staging_keeps_its_staging_table():
    """A-840"""
    check_staging(COPY, f"BEGIN; {RENAMES}; DROP TABLE t_old; TRUNCATE staging RESTART IDENTITY; COMMIT")


@case
def a_staging_table_that_is_undropped_after_two_swaps_joins_the_new_table():
    """A-841"""
    for last in "DROP TABLE t_old", "SET search_path = public":
        check_staging("DROP TABLE staging", COPY, RENAMES, "DROP TABLE t_old", COPY, RENAMES, last, add("t", "alone"), "UNDROP TABLE staging")


def check_scratch_table(*steps):
    """`scratch` is a copy of `staging`, which is never dropped or renamed."""
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)", "CREATE TABLE staging (LIKE t INCLUDING ALL)", COPY, *steps)
        run(db, *(f"INSERT INTO {name} (v) SELECT '{name}' FROM generate_series(1, 500)" for name in ("staging", "scratch")))
        run(db, "INSERT INTO staging SELECT * FROM scratch")
        [(rows,)] = outcome(db, "SELECT count(*) FROM staging")
        assert rows == 1000, f"staged keys have replaced {1000 - rows} rows"


SCRATCH = "CREATE TABLE scratch (LIKE staging INCLUDING ALL)"


@case
def a_copy_of_a_copy_stays_with_it_when_that_gets_an_heir():
    """A-842"""
    check_scratch_table("DROP TABLE t", SCRATCH, "ALTER TABLE t_new RENAME TO t")


@case
def a_copy_of_a_copy_that_the_swap_makes_stays_with_it():
    """A-842"""
    check_scratch_table(f"BEGIN; {RENAMES}; DROP TABLE t_old; {SCRATCH}; COMMIT")


def check_widened(*steps):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)", COPY, "ALTER TABLE t_new ALTER id TYPE BIGINT", RENAMES, "DROP TABLE t_old")
        run(db, "ALTER SEQUENCE t_id_seq RESTART 3000000000", add("t", "before"), *steps)
        got = [outcome(db, step) for step in (add("t", "after"), "SELECT pg_get_serial_sequence('t', 'id')")]
        assert got == ["INSERT 0 1", [("public.t_id_seq",)]], f"the live table's insert and its sequence's name gave {got}"


@case
def undropping_the_table_from_before_a_swap_stops_no_insert():
    """A-843"""
    check_widened("UNDROP TABLE t_old")


@case
def undropping_the_table_from_before_a_rebuild_stops_no_insert():
    """A-843"""
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)", REBUILD, "ALTER TABLE t ALTER id TYPE BIGINT", "DROP TABLE t_old")
        run(db, "ALTER SEQUENCE t_id_seq RESTART 3000000000", "UNDROP TABLE t_old", "ALTER SEQUENCE t_id_seq RESTART 4000000000")
        got = outcome(db, add("t", "after") + " RETURNING id")
        assert got == [(4000000000,)], f"the live table's insert gave {got}"


@case
def an_undropped_table_from_before_a_swap_shares_the_new_ones_sequence():
    """A-843"""
    fill = "INSERT INTO t_old (v) VALUES ('late')", "INSERT INTO t SELECT * FROM t_old WHERE v = 'late'"
    back = "UNDROP TABLE t_old", "ALTER SEQUENCE t_id_seq RESTART 5000"
    check_staging(COPY, RENAMES, "DROP TABLE t_old", add("t", "heir"), *back, *fill, "DROP TABLE t_old", "UNDROP TABLE t_old")


@case
def a_swap_that_drops_both_older_tables_keeps_its_staging_table():
    """A-841"""
    check_staging(COPY, RENAMES, f"BEGIN; DROP TABLE t_old; {COPY}; DROP TABLE t; ALTER TABLE t_new RENAME TO t; COMMIT")


@case
def a_swap_that_drops_and_calls_setval_goes_on_from_that_value():
    """A-840"""
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)", "CREATE TABLE staging (LIKE t INCLUDING ALL)", add("t", "old"))
        run(db, f"BEGIN; {COPY}; {RENAMES}; DROP TABLE t_old; {SETVAL}; {add('t', 'within')}; COMMIT", add("staging", "after"))
        got = outcome(db, "SELECT id FROM t UNION ALL SELECT id FROM staging ORDER BY 1")
        assert got == [(1,), (102,), (103,)], f"the keys are {got}"


@case
def setval_finds_the_sequence_of_a_table_that_its_transaction_made():
    """A-859"""
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "BEGIN", "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)", "INSERT INTO t VALUES (1, 'loaded')", SETVAL, "COMMIT", add("t", "new"))
        got = outcome(db, "SELECT * FROM t ORDER BY id")
        assert got == [(1, "loaded"), (102, "new")], f"the table has {got}"


def check_upgraded(*steps):
    """`1cfe6aed` made `t`, and its copies `staging` and `t_new`."""
    with upgraded(Path(__file__).with_name("old-staging.tar.gz")) as db:
        run(db, *steps, add("t", "direct"), add("staging", "staged"), "INSERT INTO t SELECT * FROM staging")
        got = outcome(db, "SELECT v FROM t ORDER BY v")
        assert got == [("direct",), ("staged",)], f"the table has {got}"


@case
def a_staging_table_of_the_release_stays_with_a_rebuilt_table():
    """A-846"""
    check_upgraded(REBUILD, "DROP TABLE t_old")


@case
def a_staging_table_of_the_release_stays_with_a_copy_of_the_release():
    """A-846"""
    check_upgraded(f"{RENAMES}; DROP TABLE t_old")
