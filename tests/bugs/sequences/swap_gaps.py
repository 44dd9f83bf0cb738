"""Swaps after which a `SERIAL` gives a value twice, or gives none."""

from harness import Cluster, case, outcome
from lost_heirs import COPY, REBUILD, RENAMES, SETVAL
from operator_cases import SMALL, run
from undone_sequences import SWAP, add, check_staging

TABLES = "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)", "CREATE TABLE staging (LIKE t INCLUDING ALL)"
LIKE_T = "CREATE TABLE t_new (LIKE t INCLUDING ALL)"
fill = "INSERT INTO {} (v) SELECT 'row' FROM generate_series(1, {})".format


def nightly(drop, begin):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, TABLES[0], fill("t", 100))
        for night in 1, 2:
            run(db, drop)
            got = outcome(db, f"BEGIN; {begin}; {COPY}; {add('t_new', 'new')}; {RENAMES}; COMMIT")
            assert got == "BEGIN", f"the swap of night {night} gave {got}"
            run(db, fill("t", 5000))


@case
def a_nightly_swap_that_drops_the_last_old_table_can_add_rows():
    """A-941"""
    nightly("SELECT 1", "DROP TABLE IF EXISTS t_old")


@case
def a_nightly_swap_that_drops_the_last_old_table_can_add_rows_control():
    nightly("DROP TABLE IF EXISTS t_old", "SELECT 1")


def reload(drop, begin):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, *TABLES, COPY, RENAMES, fill("staging", 500), drop)
        run(db, f"BEGIN; {begin}; {LIKE_T}; {fill('t_new', 500)}; {RENAMES}; COMMIT", "INSERT INTO t SELECT * FROM staging")
        [(rows,)] = outcome(db, "SELECT count(*) FROM t")
        assert rows == 1000, f"staged keys have replaced {1000 - rows} rows"


@case
def a_nightly_reload_that_drops_the_last_old_table_gives_no_key_twice():
    """A-941"""
    reload("SELECT 1", "DROP TABLE t_old")


@case
def a_nightly_reload_that_drops_the_last_old_table_gives_no_key_twice_control():
    reload("DROP TABLE t_old", "SELECT 1")


@case
def a_staging_table_that_the_swap_restarts_and_fills_replaces_no_row():
    """A-942"""
    check_staging(COPY, f"BEGIN; {RENAMES}; DROP TABLE t_old; TRUNCATE staging RESTART IDENTITY; {add('staging', 'within')}; COMMIT")


@case
def a_staging_table_that_the_swap_restarts_and_fills_replaces_no_row_control():
    check_staging(COPY, f"BEGIN; {RENAMES}; TRUNCATE staging RESTART IDENTITY; {add('staging', 'within')}; DROP TABLE t_old; COMMIT")


@case
def a_staged_key_replaces_no_row_of_a_clone_that_was_swapped_in():
    """A-943"""
    check_staging("CREATE TABLE t_new CLONE t", RENAMES, "DROP TABLE t_old")


@case
def a_staged_key_replaces_no_row_of_a_clone_that_was_swapped_in_control():
    check_staging(COPY, RENAMES, "DROP TABLE t_old")


def stage_while_dropping(is_open):
    with Cluster(*SMALL) as cluster:
        db, other = cluster.connect(), cluster.connect()
        run(db, TABLES[0], add("t", "old"), COPY, RENAMES)
        run(other, "BEGIN", TABLES[1], *([] if is_open else ["COMMIT"]))
        run(db, "DROP TABLE t_old")
        if outcome(other, "COMMIT") == "40001":
            run(other, TABLES[1])
        run(db, fill("t", 500), fill("staging", 500), "INSERT INTO t SELECT * FROM staging")
        [(rows,)] = outcome(db, "SELECT count(*) FROM t")
        assert rows == 1001, f"staged keys have replaced {1001 - rows} rows"


@case
def a_staging_table_that_is_being_made_while_the_old_table_is_dropped_replaces_no_row():
    """A-944"""
    stage_while_dropping(True)


@case
def a_staging_table_that_is_being_made_while_the_old_table_is_dropped_replaces_no_row_control():
    stage_while_dropping(False)


def widen(*steps):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, TABLES[0], REBUILD, "ALTER TABLE t ALTER id TYPE BIGINT", "DROP TABLE t_old", "ALTER SEQUENCE t_id_seq RESTART 2147483000", *steps)
        got = outcome(db, fill("t", 1000))
        assert got == "INSERT 0 1000", f"the live table's insert gave {got}"


@case
def a_rebuilt_table_passes_its_old_limit_after_the_old_one_is_undropped():
    """A-945"""
    widen("UNDROP TABLE t_old")


@case
def a_rebuilt_table_passes_its_old_limit_after_the_old_one_is_undropped_control():
    widen()


def load_with_keys(*steps):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, *TABLES, *steps, "INSERT INTO t SELECT n, 'loaded' FROM generate_series(1, 900) n", SETVAL)
        run(db, fill("staging", 500), "INSERT INTO t SELECT * FROM staging")
        [(rows,)] = outcome(db, "SELECT count(*) FROM t")
        assert rows == 1400, f"staged keys have replaced {1400 - rows} rows"


SWAP_BACK = "ALTER TABLE t RENAME TO t_bad; ALTER TABLE t_old RENAME TO t"


@case
def setval_works_on_a_table_that_was_undropped_and_swapped_back():
    """A-940"""
    load_with_keys(COPY, RENAMES, "DROP TABLE t_old", "UNDROP TABLE t_old", SWAP_BACK)


@case
def setval_works_on_a_table_that_was_undropped_and_swapped_back_control():
    load_with_keys(COPY, RENAMES, SWAP_BACK)


def undrop_after_recreating(last):
    """The new `t` has nothing to do with the old one, or with its copy."""
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, "CREATE TABLE t (id BIGSERIAL PRIMARY KEY, v TEXT)", "ALTER SEQUENCE t_id_seq RESTART 3000000000", TABLES[1], "DROP TABLE staging, t")
        run(db, "CREATE TABLE users (id SERIAL PRIMARY KEY, v TEXT)", "CREATE TABLE t (LIKE users INCLUDING ALL)", last)
        got = outcome(db, add("users", "after") + " RETURNING id")
        assert got == [(1,)], f"an insert into another table gave {got}"


@case
def undropping_a_copy_leaves_the_sequence_of_an_unrelated_table_alone():
    """A-946"""
    undrop_after_recreating("UNDROP TABLE staging")


@case
def undropping_a_copy_leaves_the_sequence_of_an_unrelated_table_alone_control():
    undrop_after_recreating("SELECT 1")


def load_the_next_table(before, within):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        run(db, TABLES[0], COPY, RENAMES, LIKE_T, "INSERT INTO t_new SELECT n, 'loaded' FROM generate_series(1, 900) n", before)
        run(db, "BEGIN", within)
        [(value,)] = outcome(db, "SELECT setval(pg_get_serial_sequence('t_new', 'id'), 900)")
        if value is None:
            run(db, "SELECT setval(pg_get_serial_sequence('t', 'id'), 900)")
        run(db, "COMMIT", RENAMES)
        got = outcome(db, add("t", "after") + " RETURNING id")
        assert got == [(901,)], f"after a setval that gave {value}, the insert gave {got}"


@case
def a_setval_of_a_copy_outlasts_the_commit_that_drops_its_lender():
    """A-949"""
    load_the_next_table("SELECT 1", "DROP TABLE t_old")


@case
def a_setval_of_a_copy_outlasts_the_commit_that_drops_its_lender_control():
    load_the_next_table("DROP TABLE t_old", "SELECT 1")


@case
def a_staging_table_that_is_filled_after_the_swaps_setval_replaces_no_row():
    """A-950"""
    setval = "SELECT setval(pg_get_serial_sequence('t', 'id'), max(id)) FROM t"
    check_staging(COPY, f"BEGIN; {RENAMES}; DROP TABLE t_old; {setval}; {add('staging', 'within')}; COMMIT")


@case
def a_staging_table_that_is_filled_after_the_swaps_setval_replaces_no_row_control():
    setval = "SELECT setval(pg_get_serial_sequence('t', 'id'), max(id)) FROM t"
    check_staging(COPY, f"BEGIN; {RENAMES}; DROP TABLE t_old; {setval}; COMMIT", add("staging", "after"))


RESTAGE = """BEGIN; CREATE TABLE staging_new (LIKE {} INCLUDING ALL); INSERT INTO staging_new SELECT * FROM staging;
    DROP TABLE staging; ALTER TABLE staging_new RENAME TO staging; COMMIT""".format


@case
def a_rebuilt_staging_table_stays_with_a_swapped_table():
    """A-920"""
    check_staging(RESTAGE("staging"), SWAP, "DROP TABLE t_old")


@case
def a_rebuilt_staging_table_stays_with_a_swapped_table_control():
    check_staging(RESTAGE("t"), SWAP, "DROP TABLE t_old")


@case
def a_staging_table_that_is_rebuilt_after_a_swap_stays_with_its_table():
    """A-920"""
    check_staging(SWAP, RESTAGE("staging"), "DROP TABLE t_old")


@case
def a_staging_table_that_is_rebuilt_after_a_swap_stays_with_its_table_control():
    check_staging(SWAP, RESTAGE("t"), "DROP TABLE t_old")
