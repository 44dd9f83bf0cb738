"""Blind writes whose table another transaction alters or empties before they commit.

PostgreSQL would make that other wait, so the judge is whether some order of the transactions gives the outcome.
"""

from harness import case, outcome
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


@case
def an_old_default_does_not_replace_a_row_of_the_transaction_that_changed_it():
    ends_with_the_new_default(f"{NEW_DEFAULT}; {INSERT}")


@case
def an_old_default_does_not_replace_a_row_of_a_later_transaction():
    ends_with_the_new_default(NEW_DEFAULT, INSERT)


@case
def a_write_commits_across_a_new_default_alone():
    client, other = sessions(cluster(), WITH_DEFAULT)
    assert run(client, "BEGIN", INSERT) and run(other, NEW_DEFAULT)
    assert run(client, "COMMIT") and outcome(other, "SELECT n FROM t") == [(1,)], "it did not count as having come first"


def is_written_only_if_counted(returning):
    client, other = sessions(cluster(), "CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 5)")
    assert run(client, "BEGIN")
    assert client.execute(f"INSERT INTO t VALUES (1, 3) {returning}").rowcount == 0
    other.execute("TRUNCATE t")
    done = outcome(client, "COMMIT")
    rows = outcome(other, "SELECT * FROM t")
    assert done in ("COMMIT", "40001") and rows == [], f"no row was counted, and {done} left {rows}"


@case
def an_upsert_that_was_not_counted_is_not_written_after_a_truncate():
    is_written_only_if_counted("")


@case
def an_upsert_that_was_not_returned_is_not_written_after_a_truncate():
    is_written_only_if_counted("RETURNING k")
