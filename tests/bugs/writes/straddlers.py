"""Transactions that are open across others' DDL, and parameters with several places: J-9 to J-11, A-682, A-686, A-787, A-788, A-903 and L-196."""

import contextlib
import itertools

import psycopg

from harness import outcome
from known import agree, both, servers, sql_case
from restores import CUSTOMERS, check_restores

TABLES = "CREATE TABLE t (k INT PRIMARY KEY, a INT); CREATE TABLE archive (k INT, a INT); INSERT INTO t VALUES (1, 1), (2, 2)"
MOVE = "b ALTER TABLE t ADD b INT", "b UPDATE t SET b = a", "b ALTER TABLE t DROP a"


def play(*steps):
    sessions = {name: servers()[0].connect(node) for node, name in enumerate("ab")}
    sessions["a"].execute("DROP TABLE IF EXISTS t, archive;" + TABLES)
    return [outcome(sessions[step[0]], step[2:]) for step in steps]


@sql_case
def an_open_insert_loses_no_value_to_a_column_that_is_copied_and_dropped():
    for at in range(3):
        steps = [*MOVE[:at], "a INSERT INTO t VALUES (4, 4)", *MOVE[at:]]
        *_, ending, rows = play("a BEGIN", "a INSERT INTO t VALUES (3, 3)", *steps, "a COMMIT", "b TABLE t ORDER BY 1")
        assert (ending, rows) == ("40001", [(1, 1), (2, 2)]), f"after {steps} the commit gave {ending}, and left {rows}"


@sql_case
def an_open_insert_outlives_ddl_that_can_have_copied_nothing():
    add, update, drop = MOVE
    write = "b DELETE FROM t WHERE k = 1"
    for steps in [add, update], [write, drop], [drop, add], [write, "b ALTER TABLE t ADD b INT, DROP a"], [add, update, "b ALTER TABLE t DROP b"]:
        got = play("a BEGIN", "a INSERT INTO t VALUES (3, 3)", *steps, "a COMMIT", "b SELECT k FROM t WHERE k = 3")
        assert got[-2:] == ["COMMIT", [(3,)]], f"{steps} gave {got}"


@sql_case
def a_copy_outlives_the_drop_of_a_column_that_it_leaves_empty():
    copier, other = (servers()[0].connect(node) for node in range(2))
    other.execute("CREATE TABLE t (k INT PRIMARY KEY, a INT, unused INT); INSERT INTO t VALUES (1, 1, 1)")
    with contextlib.suppress(psycopg.errors.SerializationFailure), copier.cursor().copy("COPY t (k, a) FROM STDIN") as copy:
        copy.write("".join(f"{k}\t{k}\n" for k in range(10, 20_000)))
        for statement in "ALTER TABLE t ADD b INT", "INSERT INTO t VALUES (2, 2)", "ALTER TABLE t DROP unused":
            other.execute(statement)
    assert (got := outcome(other, "SELECT count(*), count(b) FROM t WHERE a = k")) == [(19_992, 0)], f"the COPY left {got}"


@sql_case
def no_write_outlives_the_move_of_a_column():
    add, *rest = MOVE
    writes = "INSERT INTO t VALUES (2, NULL)", "INSERT INTO t VALUES (3, NULL)", "INSERT INTO t (k) VALUES (3)", "UPDATE t SET a = NULL WHERE k = 2"
    writes += ("INSERT INTO t VALUES (2, NULL) ON CONFLICT (k) DO UPDATE SET a = excluded.a", "DELETE FROM t WHERE k = 2")
    for write, default, at in itertools.product(writes, ("", " DEFAULT 7"), range(3)):
        steps = [add + default, *rest]
        steps.insert(at, "a TABLE t")
        *earlier, ending, rows = play("a BEGIN", "a " + write, *steps, "a COMMIT", "b SELECT k FROM t WHERE b IS NULL")
        # The query fails in its place if the move has by then written the row that it changed.
        if ending == "ROLLBACK" and at == 2 and "(3" not in write:
            ending = earlier[2 + at]
        assert (ending, rows) == ("40001", []), f"{write} and {steps} gave {ending}, with nulls in {rows}"


@sql_case
def an_open_insert_loses_no_value_if_the_copy_of_its_column_finds_no_row():
    *_, ending, rows = play("b DELETE FROM t", "a BEGIN", "a INSERT INTO t VALUES (3, 3)", *MOVE, "a COMMIT", "b TABLE t")
    assert (ending, rows) == ("40001", []), f"the commit gave {ending}, and left {rows}"


@sql_case
def a_first_copy_loses_no_value_to_a_column_that_is_copied_and_dropped():
    copier, other = (servers()[0].connect(node) for node in range(2))
    other.execute("CREATE TABLE t (k INT PRIMARY KEY, a INT)")
    with contextlib.suppress(psycopg.errors.SerializationFailure), copier.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("1\t1\n")
        for step in MOVE:
            other.execute(step[2:])
    assert (rows := outcome(other, "TABLE t")) == [], f"the COPY left {rows}"


@sql_case
def rows_that_came_after_a_truncate_are_not_deleted_as_copied():
    copy, refill = "a INSERT INTO archive TABLE t", ("b TRUNCATE t", "b INSERT INTO t VALUES (7, 7)")
    got = play("a BEGIN", copy, *refill, "a DELETE FROM t", "a COMMIT", "b TABLE t")
    assert got[-2:] == ["40001", [(7, 7)]], f"it gave {got}"


@sql_case
def a_repeatable_lock_is_checked_by_each_query():
    begin = "a BEGIN ISOLATION LEVEL REPEATABLE READ", "a LOCK t", "a SAVEPOINT s"
    got = play(*begin, "b ALTER TABLE t DROP a, ADD a INT", "a TABLE t", "a ROLLBACK TO s", "a TABLE t", "a ROLLBACK")
    assert got[-4:-1] == ["40001", "ROLLBACK", "40001"], f"under its lock it read another column: {got}"
    got = play(*begin, "b ALTER TABLE archive DROP a", "a TABLE t ORDER BY 1", "a COMMIT")
    assert got[-2:] == [[(1, 1), (2, 2)], "COMMIT"], f"nobody touched its table, but it gave {got}"


def compare(rows, conditions, values):
    """Wherever PostgreSQL takes the value, Silt finds the same rows."""
    silt, postgres = both(rows)
    found = []
    for condition, value in itertools.product(conditions, values):
        query = f"SELECT k FROM t WHERE {condition} ORDER BY k".replace("$1", "%(value)s")
        got, right = (outcome(db, query, {"value": value}) for db in (silt, postgres))
        if got != right and right != "22P02":
            found.append(f"{condition} with {value!r} gave {got}, and PostgreSQL {right}")
    assert not found, f"{len(found)} differ: " + "; ".join(found[:5])


def ranges(columns):
    forms = "$1 BETWEEN {} AND {}", "$1 NOT BETWEEN {} AND {}", "$1 BETWEEN SYMMETRIC {} AND {}", "{} <= $1 AND {} >= $1"
    return [form.format(*ends) for form in forms for ends in itertools.permutations(columns, 2)]


@sql_case
def a_number_that_is_compared_twice_has_one_type():
    rows = """CREATE TABLE t (k INT PRIMARY KEY, r REAL, d FLOAT8, n NUMERIC, i INT); INSERT INTO t VALUES (1, 1e-5, 1e-5, 1e-5, 0),
        (2, 0.1, 0.1, 0.1, 1), (3, 1, 1e-5, 1e-5, 0), (4, 16777217, 16777217, 16777217, 16777217), (5, 1e-5, 0, 0, 0)"""
    grouped = "k IN (SELECT min(k) FROM t GROUP BY k, $1 BETWEEN r AND d HAVING $1 BETWEEN r AND d)"
    compare(rows, [*ranges("rdni"), "r = $1 AND d + $1 > 0 AND d = $1", grouped], ["1e-05", "0.1", "16777217"])


@sql_case
def a_string_before_between_has_one_type():
    rows = """CREATE TABLE t (k INT PRIMARY KEY, v VARCHAR(5), c CHAR(3), s TEXT);
        INSERT INTO t VALUES (1, 'a', 'a', 'a'), (2, 'a ', 'a ', 'a '), (3, 'a ', 'a', 'a'), (4, 'a', 'a', 'a '), (5, 'b', 'A', 'a')"""
    compare(rows, ranges("vcs"), ["a", "a "])


@sql_case
def if_not_exists_skips_the_name_of_a_sequence():
    create = "CREATE TABLE IF NOT EXISTS s_k_seq"
    statements = f"{create} (a INT)", f"{create} AS SELECT 1", "CREATE MATERIALIZED VIEW IF NOT EXISTS s_k_seq AS SELECT count(*) FROM s"
    agree(*both("CREATE TABLE s (k SERIAL PRIMARY KEY)"), *statements, "CREATE TABLE s_k_seq (a INT)", "INSERT INTO s DEFAULT VALUES RETURNING k")


@sql_case
def a_view_that_needs_a_key_is_restored_whatever_its_items():
    items = "c.name::name", "CAST(c.name AS name)", "'o'::regclass", "'int4'::regtype", "pg_typeof(credit)", 'c.name COLLATE "C"', "current_user"
    views = [f"SELECT c.name, {item} AS x, sum(n) AS n FROM c JOIN o ON o.c = c.id GROUP BY c.id" for item in items]
    views += [
        "SELECT c.*, max(o.n)::text::name AS x FROM c, o GROUP BY 1",
        "SELECT a.name, b.n::text::name AS x FROM c AS a, o AS b GROUP BY a.id, b.id",
        "SELECT name, credit::text::name AS x FROM c GROUP BY id, ROLLUP (name)",
        "SELECT c.name, x FROM c, v0 GROUP BY c.id, x",
    ]
    created = "".join(f"CREATE VIEW v{at} AS {view};" for at, view in enumerate(views))
    altered = "ALTER TABLE o RENAME TO orders; ALTER TABLE c RENAME credit TO debit"
    check_restores(CUSTOMERS + created + altered, *(f"SELECT name, x::text FROM v{at} ORDER BY 1" for at in range(len(views))))


@sql_case
def a_view_that_needs_a_key_for_a_json_is_restored_with_a_name():
    table = "CREATE TABLE c (id INT PRIMARY KEY, name TEXT, j JSON); INSERT INTO c VALUES (1, 'Ann', '1');"
    check_restores(table + "CREATE VIEW v AS SELECT name::name, j FROM c GROUP BY id", "SELECT name::text, j::text FROM v")
