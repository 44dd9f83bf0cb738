"""Blind writes whose table another transaction alters or empties before they commit.

PostgreSQL would make that other wait, so the judge is whether some order of the transactions gives the outcome.
"""

import psycopg
from harness import Cluster, case, outcome, sharing_case
from writes import cluster, run, sessions

WITH_DEFAULT = "CREATE TABLE t (k INT PRIMARY KEY, n INT DEFAULT 1)"
NEW_DEFAULT = "ALTER TABLE t ALTER n SET DEFAULT 2"
INSERT = "INSERT INTO t (k) VALUES (1)"


def ends_with_the_new_default(*others_transactions):
    client, other = sessions(cluster(), WITH_DEFAULT)
    assert run(client, "BEGIN", INSERT) and run(other, *others_transactions)
    done = outcome(client, "COMMIT")
    rows = outcome(other, "SELECT n FROM t")
    assert done in ("COMMIT", "40001") and rows == [(2,)], f"every order ends with the new default, and {done} left {rows}"


@sharing_case
def an_old_default_does_not_replace_a_row_of_the_transaction_that_changed_it():
    ends_with_the_new_default(f"{NEW_DEFAULT}; {INSERT}")


@sharing_case
def an_old_default_does_not_replace_a_row_of_a_later_transaction():
    ends_with_the_new_default(NEW_DEFAULT, INSERT)


@sharing_case
def a_write_commits_across_a_new_default_alone():
    client, other = sessions(cluster(), WITH_DEFAULT)
    assert run(client, "BEGIN", INSERT) and run(other, NEW_DEFAULT)
    assert run(client, "COMMIT") and outcome(other, "SELECT n FROM t") == [(1,)], "it did not count as having come first"


def across_a_truncate(returning):
    """The count of an upsert that is outranked when it runs, its commit after another's `TRUNCATE`, and the rows."""
    client, other = sessions(cluster(), "CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 5)")
    assert run(client, "BEGIN")
    count = client.execute(f"INSERT INTO t VALUES (1, 3) {returning}").rowcount
    other.execute("TRUNCATE t")
    return count, outcome(client, "COMMIT"), outcome(other, "SELECT * FROM t")


@sharing_case
def an_upsert_that_is_written_after_a_truncate_was_counted():
    got = across_a_truncate("")
    assert got == (1, "COMMIT", [(1, 3)]), f"the count, the commit and the rows were {got}"


@sharing_case
def an_upsert_that_was_not_returned_is_not_written_after_a_truncate():
    got = across_a_truncate("RETURNING k")
    assert got in ((0, "COMMIT", []), (0, "40001", [])), f"the count, the commit and the rows were {got}"


@sharing_case
def a_lone_copy_that_takes_no_default_commits_across_a_new_one():
    client, other = sessions(cluster(), WITH_DEFAULT)
    try:
        with client.cursor().copy("COPY t (k, n) FROM STDIN") as copy:
            copy.write_row((7, 7))
            other.execute(f"{NEW_DEFAULT}; {INSERT}")
    except psycopg.errors.SerializationFailure:
        raise AssertionError("it shared no key and took no default, and got 40001") from None
    assert outcome(other, "SELECT * FROM t ORDER BY k") == [(1, 2), (7, 7)]


def ends_as_the_altered_table_takes_it(alteration, column, due):
    insert = "INSERT INTO t (k, price) VALUES (1, 1.25)"
    client, other = sessions(cluster(), "CREATE TABLE t (k INT PRIMARY KEY, price NUMERIC(5, 1))")
    assert run(client, "BEGIN", insert) and run(other, f"ALTER TABLE t {alteration}; {insert}")
    done = outcome(client, "COMMIT")
    rows = outcome(other, f"SELECT {column}::text FROM t")
    assert done in ("COMMIT", "40001") and rows == [(due,)], f"every order ends with {due}, and {done} left {rows}"


@sharing_case
def a_row_without_a_new_column_does_not_replace_one_with_its_default():
    ends_as_the_altered_table_takes_it("ADD n INT; ALTER TABLE t ALTER n SET DEFAULT 2", "n", "2")


@sharing_case
def a_rounded_row_does_not_replace_one_with_more_digits():
    ends_as_the_altered_table_takes_it("ALTER price TYPE NUMERIC(6, 2)", "price", "1.25")


@case
def a_large_write_across_a_new_default_fails_only_for_its_own_keys():
    """It has too many keys for a read set, and the log has forgotten which were written."""
    with Cluster("--set", "log.bootstrap.recent_bytes=64KiB", "--set", "txn.max_read_set_keys=100") as own:
        for first, due in (1001, ("COMMIT", [(1, 1000), (2, 9000)])), (1000, ("40001", [(2, 9000)])):
            client, other = sessions(own, WITH_DEFAULT)
            insert = "INSERT INTO t (k) SELECT generate_series({}, {})"
            assert run(client, "BEGIN", insert.format(1, 1000)) and run(other, NEW_DEFAULT, insert.format(first, first + 8999))
            got = outcome(client, "COMMIT"), outcome(other, "SELECT n, count(*) FROM t GROUP BY n ORDER BY n")
            assert got == due, f"beside keys from {first}, the commit and the rows were {got}"


@sharing_case
def a_savepoint_does_not_forget_that_a_row_has_an_old_default():
    client, other = sessions(cluster(), WITH_DEFAULT)
    assert run(client, "BEGIN", INSERT, "SAVEPOINT s") and run(other, NEW_DEFAULT, INSERT)
    assert run(client, "INSERT INTO t VALUES (5, 5)", "ROLLBACK TO s")
    got = outcome(client, "COMMIT"), outcome(other, "SELECT n FROM t")
    assert got == ("40001", [(2,)]), f"the commit and the rows were {got}"
