"""Splits, repeatable clones and locks, inch marks, a dropped namesake and a range of strings: A-680 to A-686, and A-703."""

import subprocess
from pathlib import Path

from harness import SILT, Cluster, case, outcome, until

SMALL = "--query-memory", "1GiB", "--delta-memory", "1GiB"
REPEATABLE = "BEGIN ISOLATION LEVEL REPEATABLE READ"
SETUP = """CREATE TABLE t (k INT PRIMARY KEY, n INT); CREATE TABLE u (k INT PRIMARY KEY, n INT); CREATE TABLE staged AS SELECT 9 k;
    INSERT INTO t VALUES (1, 1), (2, 2); INSERT INTO u VALUES (2, 2)"""


def play(*steps):
    with Cluster(*SMALL) as cluster:
        sessions = {"a": cluster.connect(0), "b": cluster.connect(1)}
        sessions["a"].execute(SETUP)
        return [outcome(sessions[step[0]], step[2:]) for step in steps]


def clone_after(other):
    got = play(f"a {REPEATABLE}", "a CREATE TABLE c1 CLONE t", f"b {other}", "a CREATE TABLE c2 CLONE u")[-1]
    assert got in ("CREATE TABLE", "40001"), f"u exists at every commit, and this transaction has not changed it, but its clone gets {got}"


@case
def a_repeatable_clone_finds_a_swapped_table():
    clone_after("DROP TABLE u; ALTER TABLE staged RENAME TO u")


@case
def a_repeatable_clone_is_not_blamed_for_anothers_alter():
    clone_after("ALTER TABLE u ADD x INT")


@case
def a_repeatable_clone_is_not_blamed_for_anothers_alter_control():
    clone_after("DROP TABLE staged")


def lock_and_swap(begin):
    swap, back = "b ALTER TABLE t RENAME TO o; ALTER TABLE staged RENAME TO t", "b DROP TABLE t; ALTER TABLE o RENAME TO t"
    got = play(f"a {begin}", "a LOCK t", swap, "a TABLE t", back, "a COMMIT")
    assert "40001" in got or got[3] != [(9,)], f"under its lock it read another table, and committed: {got}"


@case
def a_repeatable_lock_notices_a_swap_that_is_undone():
    lock_and_swap(REPEATABLE)


@case
def a_repeatable_lock_notices_a_swap_that_is_undone_control():
    lock_and_swap("BEGIN")


def load_sizes(mark):
    with Cluster(*SMALL) as cluster:
        file = Path(cluster.dir, "prints.tsv")
        rows = [(f"5{mark}", f"7{mark}, matte"), ("A4", "A4, glossy")]
        file.write_text("width\theight, finish\n" + "".join(f"{a}\t{b}\n" for a, b in rows))
        line = [SILT, "load", "--dir", cluster.dir, "t", file, "--create"]
        done = subprocess.run(line, check=False, capture_output=True, text=True, timeout=60)
        got = outcome(cluster.connect(), "SELECT * FROM t ORDER BY 1")
        assert "--delimiter" in done.stderr or got == rows, f"it exited with {done.returncode}, and has {got}"


@case
def two_inch_marks_do_not_divide_a_tsv_at_its_commas():
    load_sizes('"')


@case
def two_inch_marks_do_not_divide_a_tsv_at_its_commas_control():
    load_sizes("in")


def namesake(reader):
    with Cluster(*SMALL) as cluster:
        admin = cluster.connect()
        admin.execute("CREATE USER bob; CREATE TABLE t (secret TEXT PRIMARY KEY, who TEXT); INSERT INTO t VALUES ('old', 'bob')")
        admin.execute(f"CREATE VIEW v WITH (security_barrier) AS SELECT secret FROM t WHERE {reader}; GRANT SELECT ON v TO PUBLIC")
        for statement in "CREATE SNAPSHOT s", "DELETE FROM t", "DROP USER bob", "CREATE USER bob":
            admin.execute(statement)
        bob = cluster.connect(user="bob")
        bob.execute("SET silt.as_of = 's'")
        got = outcome(bob, "TABLE v")
        assert got in ([], "42501"), f"the new bob reads {got}"


@case
def pg_has_role_gives_no_rows_of_a_dropped_namesake():
    namesake("pg_has_role(who, 'member')")


@case
def enabled_roles_gives_no_rows_of_a_dropped_namesake():
    namesake("who IN (SELECT role_name FROM information_schema.enabled_roles)")


@case
def enabled_roles_gives_no_rows_of_a_dropped_namesake_control():
    namesake("who = current_user")


def between(condition):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE w (k INT PRIMARY KEY, v VARCHAR(5), c CHAR(3)); INSERT INTO w VALUES (1, 'a', 'a'), (2, 'a ', 'a ')")
        got = outcome(db, f"SELECT k FROM w WHERE {condition}", ["a"])
        assert got == [(1,)], f"PostgreSQL gives [(1,)], and Silt {got}"


@case
def a_parameter_before_between_keeps_the_spaces_of_a_varchar():
    between("%s BETWEEN v AND c")


@case
def a_parameter_before_between_keeps_the_spaces_of_a_varchar_control():
    between("%s BETWEEN v AND v")


def beside_splits(split_rows):
    with Cluster(*SMALL, "--set", f"fold.split_rows={split_rows}") as cluster:
        inserts, updates, b = cluster.connect(0), cluster.connect(0), cluster.connect(1)
        b.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1), (2, 2)")
        tablets = lambda: {row[1] for row in b.execute("SELECT * FROM silt.tablets") if row[0] == "t"}
        for statement in "BEGIN", "INSERT INTO t VALUES (3, 3)", "SELECT n FROM t WHERE k = 3":
            inserts.execute(statement)
        updates.execute("BEGIN; UPDATE t SET n = 5 WHERE k = 1")
        b.execute("INSERT INTO t VALUES (99, 99)")
        updates.execute("DELETE FROM t WHERE k = 2")
        for rows in 300, 30000:
            before = tablets()
            b.execute(f"INSERT INTO t SELECT g, g FROM generate_series(100, {rows}) g")
            b.execute("CHECKPOINT")
            if split_rows < rows:
                until(lambda before=before: b.execute("CHECKPOINT") and not tablets() & before, 120)
        got = [outcome(db, "COMMIT") for db in (inserts, updates)]
        assert got == ["COMMIT"] * 2, f"nobody touched their rows or ran DDL, but after two rounds of splits the commits gave {got}"


@case
def splits_abort_no_transaction():
    beside_splits(100)


@case
def splits_abort_no_transaction_control():
    beside_splits(4000000)


def read_by_sessions_name(reader, *changes):
    with Cluster(*SMALL) as cluster:
        admin = cluster.connect()
        admin.execute("CREATE USER ann; CREATE USER bob; CREATE TABLE t (secret TEXT PRIMARY KEY, who TEXT); INSERT INTO t VALUES ('old', 'bob')")
        own = "SELECT usename FROM pg_stat_activity WHERE pid = pg_backend_pid()"
        admin.execute(f"CREATE VIEW v WITH (security_barrier) AS SELECT secret FROM t WHERE who = ({own}); GRANT SELECT ON v TO PUBLIC")
        for statement in "CREATE SNAPSHOT s", "DELETE FROM t", *changes:
            admin.execute(statement)
        client = cluster.connect(user=reader)
        client.execute("SET silt.as_of = 's'")
        return outcome(client, "TABLE v")


@case
def pg_stat_activity_gives_no_rows_of_a_dropped_namesake():
    for heir in "CREATE USER bob", "ALTER USER ann RENAME TO bob":
        got = read_by_sessions_name("bob", "DROP USER bob", heir)
        assert got in ([], "42501"), f"after {heir}, the new bob reads {got}"


@case
def pg_stat_activity_gives_no_rows_of_a_dropped_namesake_control():
    got = read_by_sessions_name("bob", "DROP USER ann")
    assert got == [("old",)], f"bob reads {got} of his own rows"
