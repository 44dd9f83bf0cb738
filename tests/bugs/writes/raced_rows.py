"""What a write makes of rows that others write between its snapshot and its commit."""

from gates import GatedCluster
from harness import Cluster, case, lasting, outcome, sharing_case
from overload import metric
from storage import ALLOW, Bucket
from writes import run, sessions

REPEATABLE = "BEGIN ISOLATION LEVEL REPEATABLE READ"
FORGETFUL = "--set=log.bootstrap.recent_bytes=1024", "--set=log.key_history=0s"
VERSIONED = "CREATE TABLE t (k INT PRIMARY KEY, n INT, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 0, 5), (2, 0, 5)"


def raced(cluster, setup, statement, *others, check="SELECT * FROM t ORDER BY k"):
    """The outcome of a lone statement in the middle of which the others commit, and then that of the check."""
    client, other = sessions(cluster, "", nodes=(0, 1))
    client.execute(setup)
    gate = cluster.gate()
    with gate.holding([(client, statement.replace("GATE", gate.condition))]) as [held]:
        assert run(other, *others)
    return held.result(), outcome(other, check)


@case
def a_lone_repeatable_write_loses_no_update():
    setup = "CREATE TABLE t (k INT PRIMARY KEY, n INT, m INT); INSERT INTO t VALUES (1, 0, 0); SET default_transaction_isolation = 'repeatable read'"
    due = {
        "UPDATE t SET n = s.n + 1 FROM t s WHERE s.k = t.k AND GATE": ("UPDATE 1", [(1, 101, 0)]),
        "INSERT INTO t SELECT k, n + 1 FROM t WHERE GATE ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n, m = 1": ("INSERT 0 1", [(1, 101, 1)]),
        "DELETE FROM t WHERE k IN (SELECT k FROM t WHERE n = 0) AND GATE": ("DELETE 0", [(1, 100, 0)]),
    }
    with GatedCluster(gates=len(due)) as cluster:
        seen = {statement: raced(cluster, setup, statement, "UPDATE t SET n = n + 100") for statement in due}
        assert seen == due, f"beside an addition of 100, they gave {seen}"


@case
def a_row_that_is_inserted_again_is_another_row():
    setup = "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)"
    purge = "DELETE FROM t WHERE k IN (SELECT k FROM t WHERE n = 0) AND GATE"
    staged = "DELETE FROM t WHERE k = 1; INSERT INTO t SELECT i, 9 FROM generate_series(1, 5000) i WHERE i <> 2"
    for options in (), FORGETFUL:
        with GatedCluster(*options, "--set=txn.min_staged_bytes=1000", gates=3) as cluster:
            for others in ("DELETE FROM t WHERE k = 1", "INSERT INTO t VALUES (1, 9)"), (staged,):
                seen = raced(cluster, setup, purge, *others, check="SELECT * FROM t WHERE k < 3")
                assert seen == ("DELETE 1", [(1, 9)]), f"beside {others}, the purge gave {seen}"
            seen = raced(cluster, setup, "UPDATE t SET n = n + 1 WHERE GATE", "INSERT INTO t VALUES (1, 9)")
            assert seen == ("UPDATE 2", [(1, 10), (2, 1)]), f"an upsert only changes its row, and the update gave {seen}"


@case
def a_delete_that_is_ignored_for_its_version_leaves_the_same_row():
    with GatedCluster() as cluster:
        client, other = sessions(cluster, VERSIONED, nodes=(0, 1))
        gate = cluster.gate()
        update, changes = f"UPDATE t SET n = n + 1 WHERE {gate.condition}", "COPY t (k, n, v, _deleted) FROM STDIN"
        with gate.holding([(client, update)]) as [held], other.cursor().copy(changes) as copy:
            copy.write("1\t0\t4\tt\n2\t0\t6\tt\n2\t9\t7\tf\n")
        seen = held.result(), outcome(other, "SELECT * FROM t ORDER BY k")
        assert seen == ("UPDATE 1", [(1, 1, 5), (2, 9, 7)]), f"only the second row was deleted, and the update gave {seen}"


PRICES = "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1), (2, 2)"
SET_PRICES = "INSERT INTO t SELECT i, {} FROM generate_series(1, 2) i WHERE {} ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n WHERE t.n <> EXCLUDED.n"


@case
def a_lone_upsert_decides_again_the_rows_that_it_skipped():
    with GatedCluster(gates=2) as cluster:
        seen = raced(cluster, PRICES, SET_PRICES.format(1, "GATE"), SET_PRICES.format(2, "true"))
        assert seen == ("INSERT 0 2", [(1, 1), (2, 1)]), f"one upsert set every price to 2, and a later one to 1. That gave {seen}"
        insert = "INSERT INTO t SELECT i, 0 FROM generate_series(3, 2, -1) i WHERE GATE ON CONFLICT DO NOTHING"
        seen = raced(cluster, PRICES, insert, "DELETE FROM t WHERE k = 2; INSERT INTO t VALUES (3, 3)")
        assert seen == ("INSERT 0 1", [(1, 1), (2, 0), (3, 3)]), f"DO NOTHING saw half of a transaction: {seen}"


@case
def do_nothing_does_not_start_over_for_a_row_that_it_left_alone():
    with GatedCluster() as cluster:
        insert = "INSERT INTO t SELECT i, 0 FROM generate_series(1, 3) i WHERE GATE ON CONFLICT DO NOTHING RETURNING k"
        seen = raced(cluster, PRICES, insert, "INSERT INTO t VALUES (1, 7)")
        conflicts = metric(cluster.nodes("query")[0], "silt_txn_conflicts_total")
        assert (seen, conflicts) == (([(3,)], [(1, 7), (2, 2), (3, 0)]), 0), f"it gave {seen} after {conflicts} conflicts"


@sharing_case
def a_block_fails_if_another_writes_a_row_that_its_upsert_skipped():
    for key, due in (1, "40001"), (3, "COMMIT"):
        client, other = sessions(lasting(Cluster), PRICES + ", (3, 3); UPDATE t SET n = 1; CREATE TABLE log (k INT)")
        assert run(client, REPEATABLE, "DELETE FROM log") and run(other, f"UPDATE t SET n = 2 WHERE k = {key}")
        seen = outcome(client, SET_PRICES.format(1, "true")), outcome(client, "COMMIT")
        assert seen == ("INSERT 0 0", due), f"another changed the row {key} after the snapshot, and the upsert gave {seen}"


def reads_no_half(cluster):
    setup = "CREATE TABLE t (k INT PRIMARY KEY, n INT, note TEXT); INSERT INTO t VALUES (1, 100), (2, 100), (3, 100); CREATE TABLE totals (n INT)"
    transfer = "UPDATE t SET n = n + CASE k WHEN 1 THEN -40 ELSE 40 END WHERE k IN (1, 2)"
    reads = [
        "SELECT sum(n) FROM t",
        "INSERT INTO totals SELECT sum(n) FROM t",
        "UPDATE t SET n = n + 1 WHERE k = {} RETURNING n",
        "INSERT INTO t VALUES ({}, 0), (2, 0) ON CONFLICT (k) DO UPDATE SET n = t.n RETURNING n",
    ]
    for others in transfer, "UPDATE t SET k = 9 WHERE k = 1":
        for read in reads:
            for noted in 1, 3:
                client, other = sessions(cluster, setup)
                assert run(client, "BEGIN", f"UPDATE t SET note = 'seen' WHERE k = {noted}")
                assert run(other, others, "INSERT INTO t SELECT i, 0 FROM generate_series(10, 200) i")
                seen = outcome(client, read.format(noted))
                assert (seen == "40001") == (noted == 1), f"it had changed the row {noted}, and after {others}, {read} gave {seen}"
                assert noted == 1 or run(client, "COMMIT"), "nobody else wrote its row, and its commit failed"
                client.close()


@sharing_case
def a_block_reads_nothing_through_a_write_that_another_has_overtaken():
    reads_no_half(lasting(Cluster))


def only_real_writes_conflict(cluster):
    guard = "UPDATE t SET n = n WHERE k = 1"
    mutex = "INSERT INTO t VALUES (7, 0, 1) ON CONFLICT DO NOTHING; DELETE FROM t WHERE k = 7"
    due = [
        ([guard], guard, "40001"),
        ([guard], "UPDATE t SET n = n + 1; UPDATE t SET n = n - 1", "40001"),
        ([guard], "DELETE FROM t WHERE k = 1; INSERT INTO t VALUES (1, 0, 5)", "40001"),
        ([guard], "UPDATE t SET n = n WHERE k = 2", "COMMIT"),
        ([guard], "INSERT INTO t VALUES (1, 9, 4)", "COMMIT"),
        (["INSERT INTO t VALUES (1, 0, 5)", guard], guard, "40001"),
        ([mutex], mutex, "40001"),
    ]
    for begin in "BEGIN", REPEATABLE:
        for own, others, done in due:
            client, other = sessions(cluster, VERSIONED)
            assert run(client, begin, *own) and run(other, others, "INSERT INTO t SELECT i, 0, 0 FROM generate_series(10, 200) i")
            seen = outcome(client, "COMMIT")
            assert seen == done, f"{begin}; {own} got {seen} beside {others}"
    client, other = sessions(cluster, VERSIONED)
    assert run(client, "BEGIN", guard) and run(other, "UPDATE t SET n = n WHERE k = 2") and run(client, "UPDATE t SET n = 1 WHERE k = 2")
    assert run(client, "COMMIT"), "a write that its statement had seen made it fail"


@sharing_case
def a_write_of_the_same_bytes_is_a_conflict_and_an_ignored_one_is_not():
    only_real_writes_conflict(lasting(Cluster))


@case
def a_block_is_judged_the_same_once_the_log_has_forgotten_its_keys():
    with Cluster(*FORGETFUL) as cluster:
        only_real_writes_conflict(cluster)
        reads_no_half(cluster)


@case
def a_raced_update_is_no_larger_than_it_was():
    setup = "CREATE TABLE t (k INT PRIMARY KEY, a INT, b INT, pad TEXT); INSERT INTO t SELECT i, 0, 0, repeat('x', 100) FROM generate_series(1, 15000) i"
    with GatedCluster("--set=txn.max_transaction_bytes=3MB") as cluster:
        others = "UPDATE t SET b = b + 1 WHERE k <= 12000"
        seen = raced(cluster, setup, "UPDATE t SET a = a + 1 WHERE GATE", others, check="SELECT sum(a), sum(b) FROM t")
        assert seen == ("UPDATE 15000", [(15000, 12000)]), f"an UPDATE that fits gave {seen} because of another writer"


@sharing_case
def a_block_does_not_empty_another_table_than_it_archived():
    tables = "CREATE TABLE t (k INT PRIMARY KEY); CREATE TABLE u (LIKE t INCLUDING ALL); CREATE TABLE archive (k INT)"
    for begin in "BEGIN", REPEATABLE:
        client, other = sessions(lasting(Cluster), f"{tables}; INSERT INTO t VALUES (1); INSERT INTO u VALUES (2)")
        assert run(client, begin, "INSERT INTO archive SELECT k FROM t")
        other.execute("ALTER TABLE t RENAME TO z; ALTER TABLE u RENAME TO t; ALTER TABLE z RENAME TO u")
        run(client, "DELETE FROM t", "COMMIT")
        kept = outcome(other, "SELECT k FROM t UNION ALL SELECT k FROM u UNION ALL SELECT k FROM archive ORDER BY 1")
        assert kept == [(1,), (2,)], f"the rows 1 and 2 became {kept}"


@case
def a_write_of_the_same_bytes_is_a_conflict_after_its_entry_is_gone():
    with Cluster(*FORGETFUL, "--set=log.retention_bytes=1") as cluster:
        client, other = sessions(cluster, "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)")
        assert run(client, REPEATABLE, "UPDATE t SET n = n") and run(other, "UPDATE t SET n = n")
        for _ in range(3):
            assert run(other, "INSERT INTO t SELECT i, 0 FROM generate_series(10, 20000) i", "CREATE SNAPSHOT s", "DROP SNAPSHOT s")
        done = outcome(client, "COMMIT")
        assert done == "40001", f"both updated the row, and the second got {done}"


@case
def a_block_searches_no_entry_twice_for_its_statements():
    with Cluster(*FORGETFUL) as cluster:
        client, other = sessions(cluster, "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t SELECT generate_series(1, 50), 0")
        assert run(client, "BEGIN", "UPDATE t SET n = 1") and run(other, "INSERT INTO t SELECT generate_series(100, 300), 0")
        assert run(client, *(f"UPDATE t SET n = n + 1 WHERE k = {key}" for key in range(1, 51)), "COMMIT")
        searches = sum(metric(node, "silt_txn_log_searches_total") for node in cluster.nodes("query"))
        assert searches < 5, f"50 updates by key searched the log {searches:.0f} times"


GUARDED = "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)"


@case
def an_appending_load_hides_no_write_of_the_same_bytes():
    with Bucket() as bucket, Cluster(*ALLOW, "--set=fold.checkpoint_interval=2s") as cluster:
        bucket.put("in/a", b"100,0\n")
        client, other = sessions(cluster, GUARDED)
        assert run(client, "CHECKPOINT", "BEGIN", "UPDATE t SET n = n")
        assert run(other, "UPDATE t SET n = n", "COPY t FROM 's3://data/in' (FORMAT csv, APPEND)")
        done = outcome(client, "COMMIT")
        assert done == "40001", f"both updated the row, and the second got {done}"


@case
def a_late_read_does_not_forgive_a_write_that_the_log_still_remembers():
    """Only the state machine remembers it, and only a commit asks that."""
    with Cluster("--set=log.key_history=0s", "--set=log.retention_bytes=1") as cluster:
        client, other = sessions(cluster, GUARDED + "; CREATE TABLE u (k INT PRIMARY KEY)")
        assert run(client, "BEGIN", "UPDATE t SET n = n") and run(other, "UPDATE t SET n = n")
        for _ in range(3):
            assert run(other, "INSERT INTO u SELECT generate_series(1, 20000)", "CREATE SNAPSHOT s", "DROP SNAPSHOT s")
        done = outcome(client, "SELECT * FROM t"), outcome(client, "COMMIT")
        assert "40001" in done, f"both updated the row, and the second got {done}"


@case
def a_block_searches_no_entry_twice_after_an_appending_load():
    with Bucket() as bucket, Cluster(*ALLOW, "--set=fold.checkpoint_interval=2s") as cluster:
        bucket.put("in/a", b"100,0\n")
        client, other = sessions(cluster, GUARDED)
        assert run(client, "CHECKPOINT", "BEGIN", "UPDATE t SET n = 1") and run(other, "COPY t FROM 's3://data/in' (FORMAT csv, APPEND)")
        assert run(client, *["UPDATE t SET n = n + 1 WHERE k = 1"] * 20, "COMMIT")
        searches = sum(metric(node, "silt_txn_log_searches_total") for node in cluster.nodes("query"))
        assert searches < 5, f"20 updates by key searched the log {searches:.0f} times"
