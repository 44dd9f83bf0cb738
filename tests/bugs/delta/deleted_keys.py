"""A table with a version_column knows which keys were deleted at a writer's snapshot, whatever has become of its tablets since."""

import contextlib

from disks import cluster, run
from harness import case, outcome, until

COLUMNS = "(k INT PRIMARY KEY, ver INT NOT NULL, s TEXT NOT NULL, n INT) WITH (version_column = 'ver')"


def make_with_a_deleted_key(db, table):
    run(db, f"CREATE TABLE {table} {COLUMNS}", f"INSERT INTO {table} VALUES (1, 10, 'a')", f"DELETE FROM {table}")


@contextlib.contextmanager
def writer_from_before_a_split():
    with cluster("--query-nodes", 1, "--set", "fold.split_rows=2000") as c:
        db, writer = c.connect(), c.connect()
        make_with_a_deleted_key(db, "t")
        db.execute("CREATE TABLE other AS SELECT 0 AS n")
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE other SET n = 1")
        db.execute("INSERT INTO t SELECT g, 10, 'a' FROM generate_series(1000, 7000) g")
        until(lambda: len(outcome(db, "SELECT DISTINCT tablet FROM silt.tablets WHERE table_name = 't'")) > 1, what="the split")
        yield db, writer


@case
def a_late_row_brings_no_deleted_key_back_across_a_split():
    with writer_from_before_a_split() as (db, writer):
        statements = ("INSERT INTO t VALUES (1, 5, 'late') RETURNING k", "UPDATE t SET ver = ver + 100 WHERE k = 1", "COMMIT")
        answers = [outcome(writer, sql) for sql in statements] + [outcome(db, "SELECT * FROM t WHERE k = 1")]
        assert answers == [[], "UPDATE 0", "COMMIT", []], answers


@case
def a_late_row_lets_no_null_into_a_column_across_a_split():
    with writer_from_before_a_split() as (db, writer):
        writer.execute("INSERT INTO t VALUES (1, 5, 'late')")
        partial = "INSERT INTO t (k, ver, n) VALUES (1, 20, 1) ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n"
        answers = [outcome(writer, partial), outcome(writer, "COMMIT"), outcome(db, "SELECT * FROM t WHERE k < 1000")]
        assert "23502" in answers[:2] and answers[2] == [], answers


def return_a_late_row_across(prepare, replace):
    with cluster("--query-nodes", 1) as c:
        db, writer = c.connect(), c.connect()
        run(db, f"CREATE TABLE t {COLUMNS}", *prepare, "INSERT INTO t VALUES (1, 10, 'a')", "DELETE FROM t")
        writer.execute("BEGIN")
        returned = outcome(writer, "INSERT INTO t VALUES (1, 5, 'late'), (2, 5, 'new') RETURNING k")
        db.execute(replace)
        end, stored = outcome(writer, "COMMIT"), outcome(db, "SELECT k FROM t ORDER BY k")
        assert returned == [(2,)] and (end, stored) in [("COMMIT", returned), ("40001", [])], (returned, end, stored)


@case
def returning_has_every_row_that_a_truncate_lets_in():
    return_a_late_row_across([], "TRUNCATE t")


@case
def returning_has_every_row_that_a_restore_lets_in():
    return_a_late_row_across(["CREATE SNAPSHOT empty"], "RESTORE TABLE t AS OF 'empty'")
