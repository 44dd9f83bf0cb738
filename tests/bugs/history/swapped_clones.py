"""A clone of a table that another session keeps replacing atomically (A-508). At every commit, `live` has exactly 100 rows."""

import collections
import threading

from harness import Cluster, case, outcome

FILL = "INSERT INTO staging SELECT * FROM generate_series(1, 100)"
SWAP = "ALTER TABLE live RENAME TO z; ALTER TABLE staging RENAME TO live; ALTER TABLE z RENAME TO staging"
REPLACE = "DROP TABLE live; ALTER TABLE staging RENAME TO live; CREATE TABLE staging (id INT PRIMARY KEY)"


def copies(refresh, copy):
    with Cluster() as cluster:
        a, b, stop, seen = cluster.connect(0), cluster.connect(1), threading.Event(), collections.Counter()
        a.execute(f"CREATE TABLE live (id INT PRIMARY KEY); CREATE TABLE staging (id INT PRIMARY KEY); {FILL}; {SWAP}")

        def keep_refreshing():
            while not stop.wait(0.2):
                b.execute(refresh, prepare=False)

        (other := threading.Thread(target=keep_refreshing)).start()
        for i in range(40):
            result = outcome(a, f"CREATE TABLE c{i} {copy}")
            seen[result if len(result) == 5 else outcome(a, f"SELECT count(*) FROM c{i}")[0][0]] += 1
        assert other.is_alive()
        stop.set()
        other.join()
        assert set(seen) == {100}, f"the copies of a table that always has 100 rows gave {dict(seen)}"


@case
def a_clone_has_rows_that_its_table_had():
    copies(f"{FILL}; {SWAP}; TRUNCATE staging", "CLONE live")


@case
def a_clone_finds_a_table_that_always_exists():
    copies(f"{FILL}; {REPLACE}", "CLONE live")


@case
def a_clone_has_rows_that_its_table_had_control():
    copies(f"{FILL}; {SWAP}; TRUNCATE staging", "AS SELECT * FROM live")
    copies(f"TRUNCATE live; {FILL.replace('staging', 'live')}", "CLONE live")


def clone_two_tables(between):
    with Cluster() as cluster:
        a, b = cluster.connect(0), cluster.connect(1)
        a.execute("CREATE TABLE x (k INT PRIMARY KEY); CREATE TABLE y (k INT PRIMARY KEY)")
        a.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE x2 CLONE x")
        b.execute(between)
        ending = outcome(a, "CREATE TABLE y2 CLONE y; COMMIT")
        return ending if ending == "40001" else outcome(b, "SELECT (SELECT count(*) FROM x2), (SELECT count(*) FROM y2)")


@case
def repeatable_clones_show_no_half_of_a_transaction():
    """J-7"""
    got = clone_two_tables("INSERT INTO x VALUES (1); INSERT INTO y VALUES (1)")
    assert got in ("40001", [(0, 0)]), f"the clones have {got} rows"


@case
def repeatable_clones_show_no_half_of_a_transaction_control():
    got = clone_two_tables("INSERT INTO x VALUES (1)")
    assert got == [(0, 0)], f"it gave {got}"
