"""Writes that a refill of their table overtakes, and a setting that was ignored (O)."""

import threading

from harness import Cluster, case, outcome, sharing_case
from writes import cluster, postgres, sessions

# O-120


@sharing_case
def a_block_does_not_commit_half_before_a_truncate_and_half_after():
    """Each write gives one of these tables if it comes before the refill or after it. The row that it read comes back unchanged."""
    refill = "TRUNCATE t; INSERT INTO t VALUES (1, 0), (2, 0)"
    merge = "MERGE INTO t USING (VALUES (1), (2)) s (id) ON t.id = s.id WHEN MATCHED THEN DELETE"
    for write, other, serial in [
        ("UPDATE t SET n = 1", refill, [[(1, 0), (2, 0)], [(1, 1), (2, 1)]]),
        ("DELETE FROM t", refill, [[(1, 0), (2, 0)], []]),
        (merge, refill, [[(1, 0), (2, 0)], []]),
        ("INSERT INTO t VALUES (1, 1), (2, 1) ON CONFLICT DO NOTHING", "TRUNCATE t", [[], [(1, 1), (2, 1)]]),
    ]:
        writer, filler = sessions(cluster(), "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)")
        writer.execute(f"BEGIN; {write}")
        filler.execute(other)
        committed, rows = outcome(writer, "COMMIT"), outcome(filler, "SELECT * FROM t ORDER BY id")
        assert rows in serial, f"{write} gave {committed}, and left {rows}"


@sharing_case
def a_row_that_was_not_returned_is_not_written_after_a_truncate():
    """The stored version outranks the row, until the table is emptied."""
    table = "CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 9)"
    writer, other = sessions(cluster(), table)
    writer.execute("BEGIN")
    assert outcome(writer, "INSERT INTO t VALUES (1, 3) RETURNING v") == []
    other.execute("TRUNCATE t")
    committed, rows = outcome(writer, "COMMIT"), outcome(other, "SELECT * FROM t")
    assert rows == [], f"no row was returned, but after {committed} the table has {rows}"


# O-121


@sharing_case
def extra_float_digits_is_obeyed_or_refused():
    """Drivers ask for 2 or 3, which must be accepted."""
    texts = "SELECT (0.1::float8 + 0.2::float8)::text, (1 / 3::float8)::float4::text"
    ours, theirs = cluster().connect(), postgres().connect()
    for digits in [3, 2, 1, 0, -15, 4, "'many'", "DEFAULT"]:
        statement = f"SET extra_float_digits = {digits}"
        got, expected = ((outcome(client, statement), outcome(client, texts)) for client in (ours, theirs))
        if digits in (0, -15) and got[0] == "0A000":
            theirs.execute("RESET extra_float_digits")
        else:
            assert got == expected, f"{statement} gave {got}, and not {expected}"


# O-122


@case
def a_slow_lone_write_ends_although_its_table_keeps_being_replaced():
    """The table is replaced several times during each try of the `UPDATE`, which soon has no time left for tries without a lock."""
    create = "CREATE TABLE t (id INT PRIMARY KEY, n BIGINT) WITH (tablets = 1); INSERT INTO t VALUES (0, 0)"
    slow = "UPDATE t SET n = (SELECT count(*) FROM generate_series(1, 1000000) g WHERE md5(g::text) > '1')"
    with Cluster("--query-nodes", 1, "--set=txn.retry_timeout=1s") as own:
        writer, replacer = sessions(own, create)
        is_done = threading.Event()

        def replace():
            while not is_done.wait(0.05):
                outcome(replacer, f"DROP TABLE t; {create}")

        threading.Thread(target=replace).start()
        found = outcome(writer, slow)
        is_done.set()
        assert found == "UPDATE 1", f"the UPDATE gave {found}"
