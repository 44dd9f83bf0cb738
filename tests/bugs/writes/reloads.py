"""Writes to a table that another transaction is reloading, or has locked. PostgreSQL would make them wait."""

from harness import case, outcome, sharing_case
from writes import cluster, run, sessions

TABLES = "CREATE TABLE live (id INT PRIMARY KEY); CREATE TABLE fresh (id INT PRIMARY KEY); INSERT INTO live VALUES (1)"
SWAP = "ALTER TABLE live RENAME TO stale; ALTER TABLE fresh RENAME TO live"
RELOADS = [
    "TRUNCATE live; INSERT INTO live VALUES (2)",
    "TRUNCATE live",
    f"{SWAP}; DROP TABLE stale",
    SWAP,
    "DROP TABLE live; CREATE TABLE live (id INT PRIMARY KEY)",
    "ALTER SCHEMA {schema} RENAME TO old_{schema}; CREATE SCHEMA {schema}; CREATE TABLE live (id INT PRIMARY KEY)",
]


def across(statements, write):
    """The commit of a block across another's write, and the rows that `live` then has."""
    client, other = sessions(cluster(), TABLES, nodes=(0, 1))
    schema = outcome(client, "SELECT current_schema()")[0][0]
    assert run(client, "BEGIN", statements.format(schema=schema)) and run(other, write)
    return outcome(client, "COMMIT"), outcome(other, "SELECT id FROM live ORDER BY id")


@sharing_case
def a_write_during_a_reload_is_kept():
    for reload in RELOADS:
        got = across(reload, "INSERT INTO live VALUES (7)")
        assert got == ("40001", [(1,), (7,)]), f"{reload} gave {got}"


@sharing_case
def a_reload_commits_if_no_write_is_lost():
    for reload in RELOADS:
        done, _ = across(reload, "INSERT INTO fresh VALUES (7)")
        assert done == "COMMIT", f"{reload} got {done} beside a write to another table"
    for statements, rows in [
        ("DROP TABLE live", "42P01"),
        ("ALTER TABLE live RENAME TO other; ALTER TABLE other RENAME TO live", [(1,), (7,)]),
        ("INSERT INTO fresh VALUES (1); SAVEPOINT s; TRUNCATE live; ROLLBACK TO s", [(1,), (7,)]),
    ]:
        got = across(statements, "INSERT INTO live VALUES (7)")
        assert got == ("COMMIT", rows), f"{statements} gave {got}"
    client, other = sessions(cluster(), TABLES)
    assert run(client, "BEGIN", "INSERT INTO fresh VALUES (1)") and run(other, "INSERT INTO live VALUES (7)")
    assert run(client, "TRUNCATE live", "COMMIT"), "a write from before the TRUNCATE made it fail"


@case
def a_locked_table_does_not_change_under_its_reader():
    for write, due in [
        ("INSERT INTO live VALUES (5)", "40001"),
        ("TRUNCATE live", "40001"),
        (SWAP, "40001"),
        ("INSERT INTO fresh VALUES (5)", "COMMIT"),
        ("CHECKPOINT", "COMMIT"),
    ]:
        done, _ = across("LOCK TABLE live IN SHARE MODE; SELECT sum(id) FROM live", write)
        assert done == due, f"the reader got {done} after {write}"
    done, _ = across("LOCK TABLE live IN ACCESS SHARE MODE; SELECT sum(id) FROM live", "INSERT INTO live VALUES (5)")
    assert done == "COMMIT", f"a lock that keeps no writer out got {done}"
