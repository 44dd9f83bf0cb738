"""Who may move a counter, and which way."""

from harness import case, outcome
from operator_cases import run
from random_swaps import COPIED, IDENTITY, SWAPPED, fill
from writes import cluster, sessions

TABLE = "CREATE TABLE t (id SERIAL PRIMARY KEY, v TEXT)"
STAGING = "CREATE TABLE staging (LIKE t INCLUDING ALL)"


def next_key(db, table="t"):
    got = outcome(db, f"INSERT INTO {table} (v) VALUES ('next') RETURNING id")
    return got if isinstance(got, str) else got[0][0]


@case
def only_the_only_user_moves_a_counter_back():
    [db] = sessions(cluster(), f"CREATE TABLE t (id {IDENTITY} PRIMARY KEY, v TEXT); {fill('t', 100)}; {COPIED}; {SWAPPED}", count=1)
    attempts = "TRUNCATE t_old RESTART IDENTITY", "SELECT setval('t_old_id_seq', 5)", "ALTER SEQUENCE t_old_id_seq RESTART", "ALTER TABLE t ALTER id RESTART WITH 7"
    got = [outcome(db, attempt) for attempt in attempts], next_key(db)
    assert got == (["TRUNCATE TABLE", [(5,)], "2BP01", "2BP01"], 101), f"while it was shared, these gave {got}"
    run(db, "ALTER TABLE t_old ALTER id RESTART WITH 500")
    assert (got := next_key(db)) == 500, f"a restart that goes forward gave {got}"
    run(db, "DROP TABLE t_old", "TRUNCATE t RESTART IDENTITY")
    assert (got := next_key(db)) == 1, f"its only user's restart gave {got}"
    run(db, "UNDROP TABLE t_old")
    assert (got := next_key(db)) > 500, f"after the old table came back it gave {got}"


@case
def a_restart_and_a_new_user_do_not_both_commit():
    restart, copy = "TRUNCATE t RESTART IDENTITY", f"{STAGING}; {fill('staging', 5)}"
    for first, second in (restart, copy), (copy, restart):
        one, other = sessions(cluster(), f"{TABLE}; {fill('t', 1)}", nodes=(0, 1))
        run(one, "BEGIN", first)
        run(other, second)
        assert (got := outcome(one, "COMMIT")) == "40001", f"{first} gave {got} across {second}"


@case
def rows_that_come_back_across_a_restart_move_the_counter_on():
    for before, back in ("SELECT 1", "CREATE TABLE c CLONE t"), ("CREATE TABLE c CLONE t; DROP TABLE c", "UNDROP TABLE c"):
        one, other = sessions(cluster(), f"{TABLE}; {fill('t', 100)}", nodes=(0, 1))
        run(one, *before.split("; "), "BEGIN", back)
        run(other, "ALTER SEQUENCE t_id_seq RESTART")
        got = outcome(one, "COMMIT"), next_key(other, "c")
        assert got == ("COMMIT", 101), f"{back} and the next insert gave {got}"


@case
def keys_that_a_setval_has_passed_are_not_committed():
    one, other = sessions(cluster(), f"{TABLE}; {STAGING}", nodes=(0, 1))
    run(one, "BEGIN", fill("staging", 5))
    run(other, "INSERT INTO t SELECT n, 'loaded' FROM generate_series(1, 20) n", "SELECT setval('t_id_seq', 20)")
    got = outcome(one, "COMMIT"), next_key(one, "staging")
    assert got == ("40001", 21), f"the open insert, and the next, gave {got}"


@case
def each_column_stops_at_its_own_limit():
    [db] = sessions(cluster(), f"{TABLE}; {STAGING}; ALTER TABLE t ALTER id TYPE BIGINT", count=1)
    run(db, "SELECT setval('t_id_seq', 2147483646)")
    got = [next_key(db, table) for table in ("staging", "staging", "t")]
    assert got == [2147483647, "2200H", 2147483648], f"the tables took {got}"


@case
def owned_by_chooses_the_name_that_the_catalogs_show():
    [db] = sessions(cluster(), f"{TABLE}; {STAGING}; {COPIED}; {SWAPPED}; DROP TABLE t_old; {fill('t', 3)}", count=1)
    listed = "SELECT sequencename::text FROM pg_sequences WHERE schemaname = current_schema"
    got = [outcome(db, step) for step in (listed, "SELECT last_value FROM t_id_seq", "ALTER SEQUENCE t_id_seq OWNED BY t.id", listed)]
    assert got == [[("staging_id_seq",)], [(3,)], "ALTER SEQUENCE", [("t_id_seq",)]], f"these gave {got}"


@case
def a_reader_cannot_use_up_a_counter():
    owner = cluster().connect()
    run(owner, f"{TABLE}; {fill('t', 10)}", "CREATE USER ann; GRANT SELECT ON t TO ann; GRANT CREATE ON SCHEMA public TO ann")
    ann = cluster().connect(user="ann")
    run(ann, STAGING, "CREATE TABLE c CLONE t")
    run(owner, COPIED, SWAPPED, "DROP TABLE t_old")
    got = [next_key(ann, "c"), *(outcome(ann, f"SELECT setval('{name}_id_seq', 2000000000)") for name in ("c", "staging")), next_key(ann, "staging")]
    assert got == [11, [(2000000000,)], "42501", "42501"], f"her clone and her copy gave {got}"
    run(owner, "GRANT SELECT, INSERT ON t TO ann")
    run(ann, "CREATE TABLE d CLONE t")
    got = next_key(owner), next_key(ann, "d"), next_key(owner), outcome(ann, "SELECT setval('d_id_seq', 2000000000)")
    assert got == (11, 12, 13, "42501"), f"the clone of a role that may insert gave {got}"


@case
def a_counter_lasts_while_only_a_snapshot_points_to_it():
    """A later drop of the same name displaces the departed table."""
    [db] = sessions(cluster(), TABLE, count=1)
    run(db, "CREATE SNAPSHOT early", fill("t", 100), "DROP TABLE t", "CREATE TABLE t (k INT)", "DROP TABLE t", "CHECKPOINT", "CHECKPOINT")
    run(db, "CREATE TABLE c CLONE t AS OF 'early'")
    assert (got := next_key(db, "c")) > 100, f"the clone gave {got} again"


@case
def the_temporary_copy_of_an_identity_column_shares_its_counter():
    [db] = sessions(cluster(), "CREATE TABLE t (id BIGINT GENERATED ALWAYS AS IDENTITY (START WITH 10), v TEXT)", count=1)
    run(db, fill("t", 3), "CREATE TEMPORARY TABLE own (LIKE t INCLUDING IDENTITY)")
    got = outcome(db, "SELECT nextval('own_id_seq')"), next_key(db, "own"), next_key(db), outcome(db, "INSERT INTO own VALUES (1)")
    assert got == ([(13,)], 14, 15, "428C9"), f"the copy and its original gave {got}"
