"""What a `REPEATABLE READ` transaction reads and overwrites, once it has written."""

from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Postgres, case, outcome, sharing_case
from overload import metric
from writes import on_both, run, sessions

REPEATABLE = "BEGIN ISOLATION LEVEL REPEATABLE READ"
ADD_ONE = "INSERT INTO t (k, n) SELECT k, n + 1 FROM t ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n"


def keeps_the_others_update(more_columns):
    def check(server):
        client, other = sessions(server, f"CREATE TABLE t (k INT PRIMARY KEY, n INT{more_columns}); INSERT INTO t VALUES (1, 0); CREATE TABLE log (k INT)")
        assert run(client, REPEATABLE, "INSERT INTO log VALUES (1)")
        other.execute("UPDATE t SET n = n + 100")
        due = 101 if run(client, ADD_ONE, "COMMIT") else 100
        rows = outcome(other, "SELECT n FROM t")
        assert rows == [(due,)], f"the acknowledged additions come to {due}, and the row has {rows}"

    on_both(check)


@sharing_case
def a_repeatable_upsert_of_every_column_loses_no_update():
    keeps_the_others_update("")


@sharing_case
def a_repeatable_upsert_of_some_columns_loses_no_update():
    keeps_the_others_update(", note TEXT")


@case
def racing_repeatable_upserts_lose_no_update():
    def check(server):
        clients = sessions(server, "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)", count=4)
        with ThreadPoolExecutor() as pool:
            due = sum(pool.map(lambda client: sum(run(client, REPEATABLE, ADD_ONE, "COMMIT") for _ in range(50)), clients))
        rows = outcome(clients[0], "SELECT n FROM t")
        assert rows == [(due,)], f"{due} additions were acknowledged, and the row has {rows}"

    on_both(check)


@case
def racing_lone_upserts_lose_no_update_if_reads_are_repeatable_by_default():
    def check(server):
        clients = sessions(server, "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0)", count=4)
        for client in clients:
            client.execute("SET default_transaction_isolation = 'repeatable read'")
        with ThreadPoolExecutor() as pool:
            due = sum(pool.map(lambda client: sum(run(client, ADD_ONE) for _ in range(50)), clients))
        rows = outcome(clients[0], "SELECT n FROM t")
        assert rows == [(due,)], f"{due} additions were acknowledged, and the row has {rows}"

    on_both(check)


@case
def a_repeatable_insert_of_what_it_has_read_loses_no_update():
    with Cluster() as cluster:
        client, other = sessions(cluster, "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)")
        assert run(client, REPEATABLE, "INSERT INTO t SELECT k, n + 1 FROM t WHERE k = 1")
        other.execute("UPDATE t SET n = n + 100 WHERE k = 2")
        assert run(client, "COMMIT"), "a change to another row made it fail"
        assert run(client, REPEATABLE, "INSERT INTO t SELECT k, n + 1 FROM t WHERE k = 1")
        other.execute("UPDATE t SET n = n + 100 WHERE k = 1")
        due = 102 if run(client, "COMMIT") else 101
        rows = outcome(other, "SELECT n FROM t WHERE k = 1")
        assert rows == [(due,)], f"the acknowledged additions come to {due}, and the row has {rows}"


def keeps_its_snapshot(*statements):
    def check(server):
        client, other = sessions(server, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        assert run(client, "BEGIN ISOLATION LEVEL REPEATABLE READ", *statements)
        other.execute("INSERT INTO t VALUES (2)")
        rows = outcome(client, "SELECT k FROM t")
        assert rows == [(1,)], f"after {statements}, the transaction read {rows}"

    on_both(check)


@case
def a_repeatable_read_keeps_its_snapshot_after_a_write_of_no_rows():
    keeps_its_snapshot("DELETE FROM t WHERE k = 2")


@case
def a_repeatable_read_keeps_its_snapshot_after_a_write_that_is_rolled_back():
    keeps_its_snapshot("SAVEPOINT s", "DELETE FROM t RETURNING k", "ROLLBACK TO s")


@case
def partial_updates_cannot_add_up_to_a_row_that_is_too_long_at_any_level():
    """The same measure tells the log how much memory the merged rows will take in the delta."""
    with Cluster() as cluster:
        client = cluster.connect()
        client.execute("CREATE TABLE t (k INT PRIMARY KEY, a TEXT, b TEXT, c TEXT)")
        for begin, returning in ("BEGIN", ""), (REPEATABLE, ""), ("BEGIN", "RETURNING k"):
            client.execute(begin)
            for column in "abc":
                update = f"ON CONFLICT (k) DO UPDATE SET {column} = EXCLUDED.{column} {returning}"
                client.execute(f"INSERT INTO t (k, {column}) VALUES (1, repeat('x', 7000000)) {update}")
            done = outcome(client, "COMMIT")
            assert done == "54000", f"a row of 21 MB got {done} after {begin} {returning}"


@case
def a_late_version_is_no_conflict_while_its_row_is_the_same():
    with Cluster() as cluster:
        client, other = sessions(cluster, "CREATE TABLE t (k INT PRIMARY KEY, n INT, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 0, 5)")
        upsert = "INSERT INTO t VALUES (1, 7, {}) ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n"
        for version, others, due in (3, "(1, 0, 5)", "COMMIT"), (3, "(1, 0, 6)", "40001"), (7, "(1, 0, 8)", "40001"):
            assert run(client, REPEATABLE, upsert.format(version))
            other.execute(f"INSERT INTO t VALUES {others}")
            done = outcome(client, "COMMIT")
            assert done == due, f"the version {version} got {done} beside {others}"


@case
def a_lock_does_not_choose_the_snapshot():
    def check(server):
        client, other = sessions(server, "CREATE TABLE t (k INT PRIMARY KEY); CREATE TABLE source (k INT PRIMARY KEY)")
        assert run(client, REPEATABLE, "LOCK t")
        other.execute("INSERT INTO source VALUES (1)")
        assert run(client, "INSERT INTO t SELECT k FROM source")
        other.execute("INSERT INTO source VALUES (2)")
        assert run(client, "LOCK t", "INSERT INTO t SELECT k + 10 FROM source", "COMMIT")
        rows = outcome(other, "SELECT k FROM t ORDER BY k")
        assert rows == [(1,), (11,)], f"the snapshot of its first write had only the row 1, and it copied {rows}"

    on_both(check)


@case
def a_lock_holds_from_before_the_snapshot():
    with Cluster() as cluster:
        client, other = sessions(cluster, "CREATE TABLE t (k INT PRIMARY KEY)")
        assert run(client, REPEATABLE, "LOCK t")
        other.execute("INSERT INTO t VALUES (1)")
        assert run(client, "INSERT INTO t VALUES (2)")
        done = outcome(client, "COMMIT")
        assert done == "40001", f"its lock was broken, and it got {done}"


@case
def a_repeatable_read_keeps_its_snapshot_after_a_copy_of_no_rows():
    def check(server):
        client, other = sessions(server, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        assert run(client, REPEATABLE)
        with client.cursor().copy("COPY t FROM STDIN"):
            pass
        other.execute("INSERT INTO t VALUES (2)")
        rows = outcome(client, "SELECT k FROM t")
        assert rows == [(1,)], f"after its COPY, the transaction read {rows}"

    on_both(check)


@case
def a_repeatable_read_keeps_its_snapshot_after_analyze():
    def check(server):
        client, other = sessions(server, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        assert run(client, REPEATABLE, "ANALYZE t")
        other.execute("INSERT INTO t VALUES (2)")
        rows = outcome(client, "SELECT k FROM t")
        assert rows == [(1,)], f"after ANALYZE, the transaction read {rows}"
        assert run(client, "COMMIT", f"{REPEATABLE} READ ONLY", "ANALYZE t") and run(other, "INSERT INTO t VALUES (3)")
        rows = outcome(client, "SELECT count(*) FROM t")
        assert rows == [(2,)], f"after ANALYZE, the read-only transaction counted {rows}"
        assert run(client, "COMMIT", REPEATABLE, "ANALYZE t") and run(other, "INSERT INTO t VALUES (4)")
        done = outcome(client, "INSERT INTO t SELECT k + 10 FROM t")
        assert done == "INSERT 0 3", f"after ANALYZE, a write gave {done}"

    on_both(check)


@case
def a_repeatable_read_keeps_its_snapshot_after_a_command_that_did_nothing():
    def check(server):
        client, other = sessions(server, "CREATE TABLE t (k INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        assert run(client, REPEATABLE, "CREATE SCHEMA IF NOT EXISTS public")
        other.execute("INSERT INTO t VALUES (2)")
        rows = outcome(client, "SELECT k FROM t")
        assert rows == [(1,)], f"after its command, the transaction read {rows}"

    on_both(check)


@sharing_case
def a_level_that_is_set_after_a_lock_holds():
    def check(server):
        for first, level, due in ("BEGIN", "REPEATABLE READ", [(1,)]), (REPEATABLE, "READ COMMITTED", [(1,), (2,)]):
            client, other = sessions(server, "CREATE TABLE t (k INT PRIMARY KEY); CREATE TABLE source (k INT PRIMARY KEY)")
            assert run(client, first, "LOCK t", f"SET TRANSACTION ISOLATION LEVEL {level}"), f"{level} was refused"
            other.execute("INSERT INTO source VALUES (1)")
            assert run(client, "INSERT INTO t SELECT k FROM source")
            other.execute("INSERT INTO source VALUES (2)")
            assert run(client, "INSERT INTO t SELECT k FROM source WHERE k > 1", "COMMIT")
            rows = outcome(other, "SELECT k FROM t ORDER BY k")
            assert rows == due, f"under {level} it copied {rows}"
        assert run(client, "BEGIN", "INSERT INTO t VALUES (3)", "LOCK t")
        done = outcome(client, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        assert done == "25001", f"it had written, and got {done}"

    on_both(check)


@sharing_case
def the_isolation_level_may_be_set_after_a_lock():
    def check(server):
        client, _ = sessions(server, "CREATE TABLE t (k INT PRIMARY KEY)")
        assert run(client, "BEGIN", "LOCK t")
        done = outcome(client, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        assert done == "SET", f"no query had run, and it got {done}"

    on_both(check)


@sharing_case
def a_repeatable_insert_does_not_yield_to_a_deleted_row():
    def check(server):
        for action in "DO NOTHING", "DO UPDATE SET n = 2 WHERE t.n > 0":
            for removal in "DELETE FROM t", "UPDATE t SET k = 2", "TRUNCATE t":
                client, other = sessions(server, "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0); CREATE TABLE log (k INT)")
                assert run(client, REPEATABLE, "INSERT INTO log VALUES (1)")
                other.execute(removal)
                done = outcome(client, f"INSERT INTO t VALUES (1, 1) ON CONFLICT (k) {action}")
                assert done in ("INSERT 0 1", "40001"), f"the key was free after {removal}, and {action} got {done}"
                client.close()

    on_both(check)


@sharing_case
def a_repeatable_insert_yields_to_a_row_that_is_still_there():
    def check(server):
        client, other = sessions(server, "CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)")
        assert run(client, REPEATABLE, "INSERT INTO t VALUES (4, 0)", "DELETE FROM t WHERE k = 3")
        other.execute("DELETE FROM t WHERE k = 2")
        done = outcome(client, "INSERT INTO t VALUES (1, 1), (3, 1), (4, 1), (5, 1), (5, 2) ON CONFLICT DO NOTHING")
        assert done == "INSERT 0 2" and run(client, "COMMIT"), f"it got {done}"
        rows = outcome(other, "SELECT * FROM t ORDER BY k")
        assert rows == [(1, 0), (3, 1), (4, 0), (5, 1)], f"the table has {rows}"

    on_both(check)


@case
def a_change_that_an_old_delete_outranks_is_no_conflict():
    """The log forgets which keys were written, so the commit reads its keys again."""
    with Cluster("--set", "log.bootstrap.recent_bytes=64KiB") as cluster:
        client, other = sessions(cluster, "CREATE TABLE t (k INT PRIMARY KEY, n INT, v INT) WITH (version_column = 'v')")
        upsert = "INSERT INTO t VALUES ({}, 7, 3) ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n {}"
        for key, (returning, is_old) in enumerate([("", True), ("RETURNING k", True), ("", False), ("RETURNING k", False)]):
            delete = f"INSERT INTO t VALUES ({key}, 0, 5)", f"DELETE FROM t WHERE k = {key}"
            assert not is_old or run(other, *delete)
            assert run(client, REPEATABLE, upsert.format(key, returning))
            assert is_old or run(other, *delete)
            other.execute("INSERT INTO t SELECT k, 0, 1 FROM generate_series(100, 9000) AS k")
            seen = outcome(client, "COMMIT"), outcome(other, "SELECT k FROM t WHERE k < 100")
            assert seen == ("COMMIT" if is_old else "40001", []), f"{upsert.format(key, returning)} gave {seen}"


@case
def repeatable_upserts_of_whole_rows_do_not_add_up():
    with Cluster() as cluster:
        client = cluster.connect()
        client.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT, a TEXT, b TEXT, c TEXT) WITH (version_column = 'v')")
        client.execute(REPEATABLE)
        update = "ON CONFLICT (k) DO UPDATE SET a = EXCLUDED.a, b = EXCLUDED.b, c = EXCLUDED.c"
        for column in "abc":
            client.execute(f"INSERT INTO t (k, v, {column}) VALUES (1, 1, repeat('x', 7000000)) {update}")
        seen = outcome(client, "COMMIT"), outcome(client, "SELECT length(a), length(b), length(c) FROM t")
        assert seen == ("COMMIT", [(None, None, 7000000)]), f"three versions of a row of 7 MB gave {seen}"


@case
def a_commit_does_not_search_the_log_again_for_each_statement():
    """Each search reads all that was logged since the snapshot, and the table's other writers may have to wait for it."""
    with Cluster("--set", "log.bootstrap.recent_bytes=64KiB") as cluster:
        client, other = sessions(cluster, "CREATE TABLE t (k INT PRIMARY KEY, n INT, v INT) WITH (version_column = 'v')")
        assert run(other, "INSERT INTO t SELECT k, 0, 5 FROM generate_series(0, 49) AS k", "DELETE FROM t")
        upsert = "INSERT INTO t VALUES ({}, 7, 3) ON CONFLICT (k) DO UPDATE SET n = EXCLUDED.n"
        assert run(client, REPEATABLE, *map(upsert.format, range(50)))
        other.execute("INSERT INTO t SELECT k, 0, 1 FROM generate_series(100, 9000) AS k")
        done = outcome(client, "COMMIT")
        assert done == "COMMIT", f"nobody else wrote its keys, and it got {done}"
        searches = sum(metric(node, "silt_txn_log_searches_total") for node in cluster.nodes("query"))
        assert searches < 10, f"the commit of 50 statements searched the log {searches:.0f} times"


@case
def a_value_that_a_later_version_has_replaced_does_not_count_towards_its_row():
    with Cluster() as cluster:
        client = cluster.connect()
        client.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT, a TEXT, b TEXT) WITH (version_column = 'v')")
        upsert = "INSERT INTO t (k, v, {0}) VALUES (1, {1}, repeat('x', {2})) ON CONFLICT (k) DO UPDATE SET {0} = EXCLUDED.{0}"
        assert run(client, "BEGIN", upsert.format("a", 1, 9000000), upsert.format("a", 2, 0), upsert.format("b", 3, 9000000))
        seen = outcome(client, "COMMIT"), outcome(client, "SELECT length(a), length(b) FROM t")
        assert seen == ("COMMIT", [(0, 9000000)]), f"a row that never had more than 9 MB gave {seen}"


@case
def a_repeatable_read_finds_a_newer_table_empty():
    for kind in Postgres, Cluster:
        with kind() as server:
            client, other, found = server.connect(), server.connect(), {}
            for i, first in enumerate(["CREATE SCHEMA IF NOT EXISTS public", "SELECT 1"]):
                client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
                client.execute(first)
                other.execute(f"CREATE TABLE t{i} (k INT PRIMARY KEY)")
                found[first] = outcome(client, f"SELECT k FROM t{i}")
                client.execute("ROLLBACK")
            assert list(found.values()) == [[], []], f"{kind.__name__} gave {found}"
