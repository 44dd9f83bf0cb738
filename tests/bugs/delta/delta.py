"""The memory and disks of delta nodes (F). Each node has 1 GiB."""

import concurrent.futures
import contextlib
import os
import signal
import subprocess
import time

import network
import psycopg
from harness import SILT, Cluster, TooSlow, case, happens, outcome, until
from overload import RETRYABLE, metric, peak_mib

SMALL = ("--delta-memory", "1GiB")


def patiently(connection, statement, seconds=120):
    """The outcome of a statement that is sent again for as long as it is told to be."""
    deadline = time.monotonic() + seconds
    while (got := outcome(connection, statement)) in RETRYABLE and time.monotonic() < deadline:
        time.sleep(0.5)
    return got


def assert_within_memory(cluster, when):
    peaks = {node["name"]: node["pid"] and peak_mib(node) for node in cluster.nodes("delta")}
    print(when, peaks)
    assert all(peak and peak <= 1024 for peak in peaks.values()), f"{when}, delta nodes of 1 GiB had had these MiB: {peaks}"


@case
def a_delta_node_that_is_killed_while_it_retires_is_not_taken_for_retired():
    """A-50. The node cannot finish retiring, since one of the two that stay is paused."""
    with Cluster("--query-nodes", 1, "--delta-nodes", 3, *SMALL) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 6)")
        _, staying, leaving = cluster.nodes("delta")
        cluster.signal(staying, signal.SIGSTOP)
        until(lambda: outcome(connection, "SELECT state FROM silt.nodes WHERE name = 'delta-2'") == [("down",)], what="the pause")
        scaling = subprocess.Popen([SILT, "scale", "--dir", cluster.dir, "--role=delta", "2"])
        until(lambda: cluster.nodes("delta")[2]["state"] == "draining", what="the retirement")
        cluster.signal(leaving, signal.SIGKILL)
        assert scaling.wait(60) != 0, "`silt scale` succeeded, though delta-3 still has its tablets"
        cluster.signal(staying, signal.SIGCONT)
        cluster.silt("scale", "--role=delta", 2)
        holders = outcome(cluster.connect(), "SELECT DISTINCT node FROM silt.tablets ORDER BY 1")
        assert holders == [("delta-1",), ("delta-2",)], f"after the second `silt scale`, the tablets are on {holders}"


@case
def the_autoscaler_removes_no_node_while_one_that_runs_is_silent():
    """A-51. A paused node stands for one that is too busy to answer. The bound is lowered by hand, since `silt up` would resume it."""
    with Cluster("--query-nodes", 3, "--autoscale=3..3", "--set=autoscale.scale_down_after=1s") as cluster:
        silent = cluster.nodes("query")[1]
        cluster.signal(silent, signal.SIGSTOP)
        with open(f"{cluster.dir}/cluster.json") as old, open(f"{cluster.dir}/new.json", "w") as new:
            new.write(old.read().replace('"min": 3', '"min": 2'))
        os.rename(new.name, old.name)

        def has_shrunk():
            return sum(bool(node["pid"]) for node in cluster.nodes("query")) < 3 or cluster.nodes("query")[-1]["state"] == "draining"

        assert not happens(has_shrunk, 12), "it removed a node, knowing nothing of the queue on query-2"
        cluster.signal(silent, signal.SIGCONT)
        assert happens(has_shrunk, 60), "it removed no node once all had answered"


@case
def wide_tables_of_many_tablets_fold_within_the_memory():
    """F-37. Three tables of 1,500 columns and 1,024 tablets have a few rows in each tablet."""
    with Cluster("--query-nodes", 1, *SMALL) as cluster:
        connection = cluster.connect()
        columns = ", ".join(f"c{number} INT" for number in range(1500))
        for table in "abc":
            connection.execute(f"CREATE TABLE {table} (k INT PRIMARY KEY, {columns}) WITH (tablets = 1024)")
            patiently(connection, f"INSERT INTO {table} (k) SELECT generate_series(1, 4000)", 30)
        nodes = cluster.nodes("delta")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            folding = pool.submit(outcome, connection, "CHECKPOINT")
            happens(lambda: folding.done() or max(map(peak_mib, nodes)) > 1024, 120)
            connection.cancel()
        assert_within_memory(cluster, "in the CHECKPOINT")


@case
def files_with_the_bounds_of_many_texts_fold_within_the_memory():
    """F-37. The same, but each column has the longest text that is kept as a bound, so all of a file's bounds take 200 kB."""
    with Cluster("--query-nodes", 1, *SMALL) as cluster:
        connection, nodes = cluster.connect(), cluster.nodes("delta")
        columns = ", ".join(f"c{number} TEXT DEFAULT '{'x' * 64}'" for number in range(1500))

        def is_over():
            return max(map(peak_mib, nodes)) > 1024

        for table in "abc":
            connection.execute(f"CREATE TABLE {table} (k INT PRIMARY KEY, {columns}) WITH (tablets = 1024)")
            inserted = patiently(connection, f"INSERT INTO {table} (k) SELECT generate_series(1, 1500)", 30)
            with concurrent.futures.ThreadPoolExecutor() as pool:
                folding = pool.submit(outcome, connection, "CHECKPOINT")
                has_ended = happens(lambda: folding.done() or is_over(), 120)
                connection.cancel()
            assert_within_memory(cluster, f"in the CHECKPOINT of {table}")
            if inserted in RETRYABLE or not has_ended or folding.result() in RETRYABLE:
                raise TooSlow("the files were not written in time")


@case
def many_files_keep_every_node_within_its_memory():
    """F-37. Each row gets a file of its own, whose bounds are just within their budget. Rows are refused before a node passes 1 GiB."""
    with network.Cluster(queries=1, settings=["fold.max_block_bytes=1", "fold.checkpoint_interval=2s"]) as cluster:
        connection = psycopg.connect(f"postgresql://silt@{cluster.of('query')[0].ip}/silt", autocommit=True)
        columns = ", ".join(f"c{number} TEXT DEFAULT '{'x' * 64}'" for number in range(29))

        def peaks():
            return {node.name: peak_mib({"pid": node.process.pid}) for node in cluster.nodes}

        def is_over():
            return max(peaks().values()) > network.MEMORY_MIB

        def insert(table):
            """Whether the rows were accepted, or refused for the list of files."""
            for _ in range(120):
                try:
                    tag = connection.execute(f"INSERT INTO t{table} (k) SELECT generate_series(1, 2500)").statusmessage
                    assert tag == "INSERT 0 2500", f"the insert gave {tag}"
                    return True
                except psycopg.Error as error:
                    assert error.sqlstate in RETRYABLE, f"the insert gave {error}"
                    if "too many files" in str(error):
                        return False
                    time.sleep(1)
            raise TooSlow("the insert kept being refused")

        def write_files():
            accepted = 0
            for table in range(24):
                patiently(connection, f"CREATE TABLE IF NOT EXISTS t{table} (k INT PRIMARY KEY, {columns}) WITH (tablets = 4)")
                accepted += insert(table)
                if (got := patiently(connection, "CHECKPOINT")) in RETRYABLE:
                    raise TooSlow(f"CHECKPOINT kept getting {got}")
                assert got == "CHECKPOINT"
                print(2500 * accepted, "files:", peaks())
            assert accepted >= 6, f"only {2500 * accepted} files were allowed"
            assert patiently(connection, "SELECT count(*) FROM t0") == [(2500,)], "a table is unreadable"

        writing = concurrent.futures.ThreadPoolExecutor().submit(write_files)
        if not happens(lambda: writing.done() or is_over(), 180):
            raise TooSlow("the files were not written in time")
        assert not is_over(), f"nodes of 1 GiB had these MiB: {peaks()}"
        writing.result()


@case
def rows_are_refused_while_the_list_of_files_is_full():
    """F-37. Each row gets a file of its own."""
    with Cluster("--query-nodes", 1, "--set", "fold.max_block_bytes=1,log.file_list_bytes=100kB") as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE many (k INT PRIMARY KEY); CREATE TABLE other (k INT PRIMARY KEY)")
        connection.execute("INSERT INTO many SELECT generate_series(1, 500)")
        assert patiently(connection, "CHECKPOINT") == "CHECKPOINT"
        insert = lambda rows: outcome(
            connection, f"INSERT INTO other SELECT generate_series(1, {rows}) ON CONFLICT (k) DO UPDATE SET k = excluded.k"
        )
        assert happens(lambda: insert(1) == "53000", 20), "a row is still accepted"
        assert insert(400_000) == "53000", "a large write is still accepted"
        assert patiently(connection, "SELECT count(*) FROM many") == [(500,)], "the table is unreadable"
        assert patiently(connection, "TRUNCATE many") == "TRUNCATE TABLE", "the remedy is refused"
        assert happens(lambda: insert(2) == "INSERT 0 2", 20), "rows are still refused"


@case
def a_clone_whose_files_do_not_fit_the_list_is_refused():
    """A-643."""
    with Cluster("--query-nodes", 1, "--set", "fold.max_block_bytes=1,log.file_list_bytes=100kB") as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE many (k INT PRIMARY KEY); INSERT INTO many SELECT generate_series(1, 250)")
        assert patiently(connection, "CHECKPOINT") == "CHECKPOINT"
        happens(lambda: False, 1.5)  # The leader's count of the list may be a second old.
        assert (got := outcome(connection, "CREATE TABLE twin CLONE many")) == "53000", f"the clone gave {got}"
        assert patiently(connection, "INSERT INTO many VALUES (0)") == "INSERT 0 1", "a row is refused"


@contextlib.contextmanager
def many_files(count, budget):
    """One table takes about 70% of the list."""
    with Cluster("--query-nodes", 1, "--set", f"fold.max_block_bytes=1,log.file_list_bytes={budget}") as cluster:
        connection = cluster.connect()
        connection.execute(f"CREATE TABLE many (k INT PRIMARY KEY); INSERT INTO many SELECT generate_series(1, {count})")
        assert patiently(connection, "CHECKPOINT") == "CHECKPOINT"
        happens(lambda: False, 1.5)  # The leader's count of the list may be a second old.
        yield connection


@case
def a_clone_that_is_announced_in_pieces_is_counted_whole():
    """A-701"""
    with many_files(1000, "400kB") as connection:
        assert (got := outcome(connection, "CREATE TABLE twin CLONE many")) == "53000", f"the clone gave {got}"
        assert patiently(connection, "INSERT INTO many VALUES (0)") == "INSERT 0 1", "a row is refused"


@case
def a_restore_that_leaves_the_list_as_long_is_accepted():
    """A-702"""
    with many_files(250, "100kB") as connection:
        connection.execute("CREATE SNAPSHOT s")
        connection.execute("DELETE FROM many WHERE k = 1")
        got = [outcome(connection, step) for step in ("RESTORE TABLE many AS OF 's'", "SELECT count(*) FROM many")]
        assert got == ["RESTORE TABLE", [(250,)]], f"the restore and the count gave {got}"


@case
def files_without_the_bounds_of_some_columns_are_pruned_soundly():
    """F-37. The files have no room for the bounds of most of these columns, and none of those was added later."""
    with Cluster("--query-nodes", 1) as cluster:
        connection, numbers = cluster.connect(), range(100)
        columns = ", ".join(f"c{number} TEXT DEFAULT '{'x' * 64}'" for number in numbers)
        connection.execute(f"CREATE TABLE t (k INT PRIMARY KEY, {columns}) WITH (tablets = 1)")
        connection.execute("INSERT INTO t (k, c60) VALUES (1, 'y'), (2, NULL); ALTER TABLE t DROP COLUMN c99")
        until(lambda: outcome(connection, "CHECKPOINT") == "CHECKPOINT")
        connection.execute("ALTER TABLE t ADD COLUMN late INT DEFAULT 7")
        expected = {"c0 > 'x'": 2, "c50 > 'x'": 2, "c98 > 'x'": 2, "c50 IS NULL": 0, "c60 = 'y'": 1, "c60 IS NULL": 1, "late = 7": 2}
        found = {test: outcome(connection, f"SELECT count(*) FROM t WHERE {test}")[0][0] for test in expected}
        assert found == expected, f"it found {found}"


@case
def files_with_a_few_huge_arrays_among_nulls_are_rewritten_within_the_memory():
    """F-38. The second checkpoint reads back the files that the first has written."""
    with Cluster("--query-nodes", 1, "--query-memory", "4GiB", *SMALL) as cluster:
        connection = cluster.connect()
        connection.execute("ALTER SYSTEM SET folding = off")
        for table in "abc":
            connection.execute(f"CREATE TABLE {table} (k INT PRIMARY KEY, items TEXT[]) WITH (tablets = 1)")
            connection.execute(f"INSERT INTO {table} (k) SELECT generate_series(100, 60099)")
            connection.execute(f"INSERT INTO {table} VALUES (0, string_to_array(repeat('x', 1000000), NULL, 'x'))")
            connection.execute(f"INSERT INTO {table} SELECT n, items FROM {table}, generate_series(1, 21) n WHERE k = 0")
        for key in (-1, -2):
            for table in "abc":
                connection.execute(f"INSERT INTO {table} (k) VALUES ({key})")
            assert patiently(connection, "CHECKPOINT") == "CHECKPOINT"
        assert_within_memory(cluster, "after the rewrite")
        found = (
            outcome(connection, "SELECT count(*), count(items) FROM a"),
            outcome(connection, "SELECT cardinality(items) FROM a WHERE k = 7"),
        )
        assert found == ([(60_024, 22)], [(1_000_000,)]), f"the table has {found}"


@case
def many_query_nodes_that_read_the_delta_at_once_keep_delta_nodes_within_their_memory():
    """F-39. Each of eight cold query nodes scans 600 MB of unfolded rows by itself. They are paused now and then, so replies gather."""
    with Cluster("--query-nodes", 8, "--query-memory", "8GiB", *SMALL) as cluster:
        connection = cluster.connect()
        connection.execute("ALTER SYSTEM SET folding = off")
        connection.execute("CREATE TABLE t (k INT PRIMARY KEY, pad TEXT) WITH (tablets = 8)")
        for first in range(0, 600_000, 20_000):
            patiently(connection, f"INSERT INTO t SELECT k, repeat(md5(k::text), 32) FROM generate_series({first}, {first + 19_999}) k")
        assert_within_memory(cluster, "before the scans")
        readers = [cluster.connect(number) for number in range(8)]
        for reader in readers:
            reader.execute("SET silt.distribute = never")
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            nodes = cluster.nodes("query")
            sums = pool.map(lambda reader: patiently(reader, "SELECT sum(octet_length(pad)) FROM t"), readers)
            for _ in range(3):
                time.sleep(0.15)
                for node in nodes:
                    cluster.signal(node, signal.SIGSTOP)
                time.sleep(3)
                for node in nodes:
                    cluster.signal(node, signal.SIGCONT)
            sums = list(sums)
        assert_within_memory(cluster, "after the scans")
        assert sums == [[(600_000 * 1024,)]] * 8, f"the scans gave {sums}"


@case
def one_old_snapshot_beside_a_full_delta_keeps_delta_nodes_within_their_memory():
    """F-40. A snapshot has a delta that is nearly full of keys. Its table, which all the nodes shared, is dropped, and another fills the delta
    again before the snapshot is read."""
    with Cluster("--query-nodes", 1, "--delta-nodes", 8, *SMALL, "--set", "fold.checkpoint_interval=2s") as cluster:
        writer, reader = cluster.connect(), cluster.connect()
        writer.execute("ALTER SYSTEM SET folding = off")
        writer.execute("CREATE TABLE other AS SELECT 1 AS k")

        def fill(table):
            writer.execute(f"CREATE TABLE {table} (k BIGINT PRIMARY KEY) WITH (tablets = 32)")
            rows = 0
            while max(metric(node, "silt_delta_unspillable_bytes") for node in cluster.nodes("delta")) < 200 << 20:
                keys = f"SELECT generate_series({rows}, {rows + 499_999})"
                assert patiently(writer, f"INSERT INTO {table} {keys}") == "INSERT 0 500000"
                rows += 500_000
            return rows

        rows = fill("t")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM other")
        writer.execute("DROP TABLE t")
        until(lambda: max(metric(node, "silt_delta_unspillable_bytes") for node in cluster.nodes("delta")) < 20 << 20)
        fill("u")
        assert_within_memory(cluster, "before")
        for _ in cluster.nodes("delta"):
            found = [outcome(reader, f"SELECT count(*) FROM t {where}") for where in ("", "WHERE k = 7", "WHERE k = -7")]
            assert found == [[(rows,)], [(1,)], [(0,)]], f"of {rows} rows, the snapshot gave {found}"
        assert_within_memory(cluster, "after the snapshot was read")


@case
def wide_chunks_that_are_begun_while_the_delta_nodes_pause_stay_within_their_memory():
    """O-33. Each ALTER ends the open chunks of 48 tablets of 1,500 columns, and nothing is folded. The writer may be refused."""
    with Cluster("--query-nodes", 1, *SMALL, "--set", "fold.checkpoint_interval=5s") as cluster:
        connection, nodes, rows = cluster.connect(), cluster.nodes("delta"), 0
        columns = ", ".join(f"c{number} INT" for number in range(1500))
        connection.execute("ALTER SYSTEM SET folding = off")
        connection.execute(f"CREATE TABLE t (k INT PRIMARY KEY, {columns}) WITH (tablets = 48)")
        for node in nodes:
            cluster.signal(node, signal.SIGSTOP)
        for n in range(99):
            connection.execute(f"ALTER TABLE t ADD d{n} INT")
            if outcome(connection, f"INSERT INTO t (k) SELECT {rows} + generate_series(1, 200)") == "53000":
                break
            rows += 200
        for node in nodes:
            cluster.signal(node, signal.SIGCONT)
        assert rows >= 2000 and patiently(connection, "SELECT count(*) FROM t") == [(rows,)]
        happens(lambda: max(map(peak_mib, nodes)) > 1024, 15)
        assert_within_memory(cluster, f"after {rows // 200} commits")


@case
def a_query_node_that_pauses_in_cold_scans_holds_up_no_other():
    """F-55. One is paused while it fetches 600 MB of unfolded rows. The other goes on writing and reading a small table."""
    with Cluster("--query-nodes", 2, "--query-memory", "16GiB", *SMALL) as cluster:
        other, tables = cluster.connect(1), [f"t{number}" for number in range(15)]
        other.execute("ALTER SYSTEM SET folding = off")
        other.execute("CREATE TABLE small (k INT PRIMARY KEY)")
        for table in tables:
            other.execute(f"CREATE TABLE {table} (k INT PRIMARY KEY, pad TEXT) WITH (tablets = 2)")
            patiently(other, f"INSERT INTO {table} SELECT k, repeat(md5(k::text), 32) FROM generate_series(1, 40000) k")
        scanners = [cluster.connect(0) for _ in tables]
        for connection in (other, *scanners):
            connection.execute("SET silt.distribute = never")
        paused, deltas, longest = cluster.nodes("query")[0], cluster.nodes("delta"), 0
        sent_bytes = lambda: sum(metric(node, "silt_delta_sent_bytes_total") for node in deltas)
        with concurrent.futures.ThreadPoolExecutor(len(tables)) as pool:
            before = sent_bytes()
            sums = pool.map(lambda scanner, table: patiently(scanner, f"SELECT sum(octet_length(pad)) FROM {table}"), scanners, tables)
            until(lambda: sent_bytes() > before + 10_000_000)
            cluster.signal(paused, signal.SIGSTOP)
            end, rows = time.monotonic() + 5, 0
            while (began := time.monotonic()) < end:
                rows += 1
                assert patiently(other, f"INSERT INTO small VALUES ({rows})") == "INSERT 0 1"
                assert patiently(other, "SELECT count(DISTINCT k) FROM small") == [(rows,)]
                longest = max(longest, time.monotonic() - began)
            cluster.signal(paused, signal.SIGCONT)
            sums = list(sums)
        assert longest < 6, f"a query of the other node took {longest:.0f} s"
        assert sums == [[(40_000 * 1024,)]] * len(tables), f"the scans gave {sums}"


@case
def two_query_nodes_that_pause_in_cold_scans_hold_up_no_other():
    """O-135. As in F-55, but the setting makes a caller's share so small that less data will do."""
    with Cluster("--query-nodes", 3, "--query-memory", "16GiB", "--set", "delta.job_memory_bytes=16MiB") as cluster:
        other, paused, deltas = cluster.connect(2), cluster.nodes("query")[:2], cluster.nodes("delta")
        other.execute("ALTER SYSTEM SET folding = off")
        other.execute("SET silt.distribute = never")
        other.execute("CREATE TABLE small (k INT PRIMARY KEY)")
        for table in (tables := [f"t{number}" for number in range(8)]):
            other.execute(f"CREATE TABLE {table} (k INT PRIMARY KEY, pad TEXT) WITH (tablets = 2)")
            patiently(other, f"INSERT INTO {table} SELECT k, repeat(md5(k::text), 32) FROM generate_series(1, 30000) k")
        scans = [(cluster.connect(number), table) for table in tables for number in (0, 1)]
        sent_bytes = lambda: sum(metric(node, "silt_delta_sent_bytes_total") for node in deltas)
        before = sent_bytes()
        for scanner, table in scans:
            scanner.pgconn.send_query(f"SET silt.distribute = never; SELECT sum(octet_length(pad)) FROM {table}".encode())
        until(lambda: sent_bytes() > before + 10_000_000)
        for node in paused:
            cluster.signal(node, signal.SIGSTOP)
        time.sleep(1)  # The replies that they have asked for are built meanwhile.
        began = time.monotonic()
        for rows in range(1, 5):
            other.execute(f"INSERT INTO small VALUES ({rows})")
            assert patiently(other, "SELECT count(DISTINCT k) FROM small") == [(rows,)]
        seconds = time.monotonic() - began
        assert seconds < 3, f"four small queries of the third node took {seconds:.0f} s"


@case
def a_table_that_grew_a_column_at_a_time_is_not_charged_for_chunks_that_it_never_begins():
    """F-57. The delta nodes are paused, so that only the log's estimate counts. The rows take about 40 MB."""
    with Cluster("--query-nodes", 1, *SMALL) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 16)")
        for number in range(600):
            connection.execute(f"ALTER TABLE t ADD c{number} INT")
        for node in cluster.nodes("delta"):
            cluster.signal(node, signal.SIGSTOP)
        for number in range(50):
            got = outcome(connection, f"INSERT INTO t (k) SELECT {number * 160} + generate_series(1, 160)")
            assert got == "INSERT 0 160", f"after {number * 160} rows, a write gave {got}"


@case
def a_long_migration_is_not_charged_for_chunks_that_it_never_begins():
    """F-74. As in F-57, but all the columns are added by one transaction."""
    with Cluster("--query-nodes", 1, *SMALL) as cluster:
        connection, columns = cluster.connect(), "".join(f"ALTER TABLE t ADD c{number} INT;" for number in range(600))
        connection.execute(f"CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 16); {columns}")
        for node in cluster.nodes("delta"):
            cluster.signal(node, signal.SIGSTOP)
        writes = (outcome(connection, f"INSERT INTO t (k) SELECT {first} + generate_series(1, 160)") for first in range(0, 8000, 160))
        refusal = next((got for got in writes if got != "INSERT 0 160"), None)
        assert not refusal, f"a write gave {refusal}"
