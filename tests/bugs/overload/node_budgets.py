"""Nodes stay within their memory and their disks, and losing one just after a shrink stops nobody."""

import contextlib
import itertools
import shutil
import subprocess
import urllib.request
from pathlib import Path

import disks
from harness import Cluster, case, happens, outcome, until
from shrinking import SMALL, background
from strain_cases import peak_mib, with_many_tables


def gauge(node, name):
    with urllib.request.urlopen(f"http://{node['http']}/metrics", timeout=30) as reply:
        return sum(float(line.split()[-1]) for line in reply.read().decode().splitlines() if line.split(" ")[0].split("{")[0] == name)


def check_loss_after_a_shrink(nodes, *settings):
    """The store is away from the moment that the shrink ends, so the answer shows where the blocks are, and nothing is timed."""
    settings = ",".join(["rosters.second_copy_ratio=0", "fold.max_tablets=2", *settings])
    with Cluster(*SMALL, "--store", "emulator", "--calm", "--query-nodes", 2, "--set", settings) as cluster:
        db, first = cluster.connect(), cluster.nodes("query")[0]
        db.execute("CREATE TABLE t (id bigint PRIMARY KEY, kind int, amount bigint, unread float8) WITH (tablets = 2)")
        for low in range(0, 2_400_000, 400_000):
            db.execute(f"INSERT INTO t SELECT n, n % 5, n * 7919 % 1000003, sqrt(n) FROM generate_series({low}::bigint, {low + 399_999}) n")
        disks.run(db, "CHECKPOINT", "DELETE FROM t WHERE id % 1000 = 7", "CHECKPOINT", "ALTER SYSTEM SET folding = off")
        disks.run(db, "SET silt.reuse_aggregates = off")
        report = "SELECT kind, sum(amount) FROM t WHERE id % 3 > 0 GROUP BY kind ORDER BY kind"
        expected = db.execute(report).fetchall()
        until(lambda: outcome(db, report) == expected and gauge(first, "silt_cache_working_set_bytes") > 1e6, 120, "the heat")
        cluster.silt("scale", nodes)
        # The nodes that stay lose what they had from before the fleet grew, as they would by folds.
        for node in cluster.nodes("query")[:2]:
            cluster.kill(node)
            shutil.rmtree(node["dir"])
            cluster.silt("start", node["name"])
            until(lambda: all(it["state"] == "up" for it in cluster.nodes("query")), what="the restart")
        db = cluster.connect(options="-c statement_timeout=30s -c silt.reuse_aggregates=off")
        cluster.silt("scale", 2)
        cluster.store_faults(outage=True)
        cluster.kill(cluster.nodes("query")[1])
        got = outcome(db, report)
        assert got == expected, f"with one of two nodes lost just after a shrink from {nodes}, the report needed the store, and gave {got}"


@case
def a_node_that_dies_just_after_a_shrink_has_left_second_copies():
    """C-19"""
    check_loss_after_a_shrink(5)


@case
def a_node_that_dies_just_after_a_whole_group_has_left_has_left_second_copies():
    """C-19. The nodes that stay have no new share to load."""
    check_loss_after_a_shrink(4, "rosters.group_nodes=2")


@case
def open_cursors_on_many_snapshots_of_dropped_tables_stay_within_memory():
    """T-1. These catalogs have nothing in common with the present one, and each is being read."""
    with Cluster(*SMALL) as cluster:
        db, sessions, endings = with_many_tables(cluster), [], []
        for number in range(8):
            disks.run(db, f"UPDATE s0 SET v = {number}", f"CREATE SNAPSHOT p{number}")
        db.execute("DROP TABLE " + ", ".join(f"s{i}" for i in range(1, 2000)))
        for number in range(8):
            sessions.append(session := cluster.connect())
            cursor = "DECLARE c CURSOR FOR SELECT v, n FROM s0, generate_series(1, 100000000) n; FETCH 1 FROM c"
            endings.append(outcome(session, f"SET silt.as_of = 'p{number}'"))
            if endings[-1] == "SET":
                session.execute(f"BEGIN; {cursor}")
        peak = peak_mib(cluster.nodes("query")[0])
        assert peak <= 1024 and endings[0] == "SET" and set(endings) == {"SET", "53000"}, f"the node had {peak} MiB, and gave {endings}"
        for session in sessions:
            session.execute("ROLLBACK")
        for number in (7, 3, 5):
            db.execute(f"SET silt.as_of = 'p{number}'")
            assert outcome(db, "SELECT max(v) FROM s0") == [(number,)], "a snapshot was read wrongly once there was room"


@case
def a_steep_shrink_of_delta_nodes_waits_for_folds_and_ends():
    """A-277. No tablet is large enough to be folded for its own sake, and together they have more keys than a node may."""
    with Cluster(*SMALL, "--delta-nodes", 10, "--query-nodes", 1, "--set", "delta.unspillable_bytes=32MiB") as cluster:
        db, staying, ratios = cluster.connect(), cluster.nodes("delta")[:2], [0]
        for i in range(20):
            db.execute(f"CREATE TABLE t{i} (k TEXT PRIMARY KEY) WITH (tablets = 5)")
            db.execute(f"INSERT INTO t{i} SELECT lpad(n::text, 48, '0') FROM generate_series(1, 60000) n")
        command = background("scale", "--dir", cluster.dir, "--role", "delta", 2)

        def has_ended():
            ratios.extend(gauge(node, "silt_delta_budget_ratio") for node in staying)
            return command.poll() is not None

        assert happens(has_ended, 240) and command.poll() == 0, f"the scale gave {command.poll()}"
        assert max(ratios) <= 1, f"a node had {max(ratios):.1f} times its budget of keys"
        assert all(outcome(db, f"SELECT count(*) FROM t{i}") == [(60000,)] for i in range(20)), "a table lacks rows"


@case
def delta_nodes_that_restart_on_disks_too_small_for_a_table_recover_once_it_is_dropped():
    """C-22"""
    with disks.cluster() as cluster, contextlib.ExitStack() as mounts:
        db = cluster.connect()
        disks.run(db, "CREATE TABLE small (id int PRIMARY KEY)", "CREATE TABLE t (id text PRIMARY KEY)", "INSERT INTO small VALUES (1)")
        disks.run(db, "INSERT INTO t SELECT md5(random()::text) || md5(random()::text) FROM generate_series(1, 300000)", "CHECKPOINT")
        nodes = cluster.nodes("delta")
        cluster.kill(*nodes)
        for node in nodes:
            mounts.enter_context(disks.small_disk(f"{node['dir']}/disk", "8m"))
            background("start", "--dir", cluster.dir, node["name"])
        until(lambda: all("cannot fetch an index" in Path(node["dir"], "node.log").read_text() for node in nodes), what="full disks")
        disks.run(db, "SET statement_timeout = '20s'", "DROP TABLE t")
        is_up = happens(lambda: all(node["state"] == "up" for node in cluster.nodes("delta")), 90)
        assert is_up, f"after the drop, the delta nodes are {[node['state'] for node in cluster.nodes('delta')]}"
        db.execute("INSERT INTO small VALUES (2)")
        assert outcome(db, "SELECT count(*) FROM small") == [(2,)], "the other table cannot be read"
        assert happens(lambda: outcome(db, "CHECKPOINT") == "CHECKPOINT", 90), "no checkpoint finishes"


@case
def a_scan_does_without_a_cache_disk_that_takes_seconds_for_each_read():
    """C-27. Waiting for each of its reads would take minutes."""
    # Warming would queue so many reads that one took five seconds, and the disk would count as hung.
    settings = "cache.memory_bytes=1MiB,cache.disk_bytes=256MiB,engine.warming.top_up_interval=1h"
    with Cluster(*SMALL, "--query-nodes", 1, "--set", settings) as cluster:
        db, [node] = cluster.connect(options="-c silt.reuse_aggregates=off"), cluster.nodes("query")
        for i in range(40):
            db.execute(f"CREATE TABLE t{i} (id int PRIMARY KEY, v float8) WITH (tablets = 1)")
            db.execute(f"INSERT INTO t{i} SELECT n, sqrt(n) FROM generate_series(1, 20000) n")
        db.execute("CHECKPOINT")
        scan = lambda i: outcome(db, f"SELECT count(*) FROM t{i} WHERE v * v > id - 1")
        until(lambda: [scan(i) for i in range(40)] and gauge(node, "silt_cache_disk_read_bytes_total") > 10e6, what="the disk's use")
        files = [f"--trace-path={path}" for path in Path(node["dir"], "cache").iterdir()]
        line = ["strace", "-f", "-o", "/dev/null", "-p", str(node["pid"]), "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=2s"]
        with subprocess.Popen([*line, *files], stderr=subprocess.PIPE) as tracer:
            try:
                tracer.stderr.readline()
                answers = []
                happens(lambda: answers.append(scan(len(answers))) or len(answers) == 40, 70)
            finally:
                tracer.kill()
        assert answers == [[(20000,)]] * 40, f"{len(answers)} of 40 small scans ended in 70 s, and the last gave {answers[-1]}"


@case
def a_reader_of_a_small_table_does_not_wait_for_a_rollup_that_nobody_asked_for():
    """C-28. To subtract the deleted rows, the rollup needs the store, which is away. A scan needs only the new row."""
    settings = "engine.auto_rollup_interval=100ms,cache.memory_bytes=64KiB,cache.disk_bytes=0,cache.copy_bytes=0"
    with Cluster(*SMALL, "--store", "emulator", "--calm", "--query-nodes", 1, "--set", settings) as cluster:
        db, since = cluster.connect(), "SELECT kind, date_trunc('day', at), sum(v) FROM t WHERE at >= '{}' GROUP BY 1, 2 ORDER BY 1, 2"
        db.execute("CREATE TABLE t (id int PRIMARY KEY, at timestamptz, kind int, v bigint) WITH (order_by = 'at', tablets = 1)")
        db.execute("INSERT INTO t SELECT n, to_timestamp(n), n % 4, n * 7919 % 1000003 FROM generate_series(1::bigint, 600000) n")
        disks.run(db, "CHECKPOINT", "ALTER SYSTEM SET folding = off")
        tiles = (since.format(f"1970-01-01 03:07:00.{number:06}+00") for number in itertools.count())
        until(lambda: outcome(db, next(tiles)) and outcome(db, "SELECT 1 FROM silt.rollups WHERE uses > 0") == [(1,)], 120, "a rollup")
        disks.run(db, "BEGIN", "DELETE FROM t WHERE id % 100 = 0", "INSERT INTO t VALUES (0, '1970-03-02', 1, 5)")
        cluster.store_faults(outage=True)
        db.execute("COMMIT")
        report = since.format("1970-02-01 00:00+00")
        # The delta has applied the commit once this has its answer.
        expected = cluster.connect(options="-c silt.reuse_aggregates=off").execute(report).fetchall()
        db.execute("SET statement_timeout = '9s'")
        got = outcome(db, report)
        assert got == expected, f"a sum that needs no file gave {got}"
