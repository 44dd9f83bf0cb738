"""Small budgets, an absent store and churn of DDL. Each case checks answers, exits, panics and peak memory."""

import collections
import os
import random
import re
import sys
import threading
import time
from pathlib import Path

from harness import Cluster, case, happens, outcome

SMALL = "--query-memory", "1GiB", "--delta-memory", "1GiB"
RETRYABLE = {"40001", "40003", "53000", "57P01"}


def assert_unharmed(cluster):
    logs = [path for path in Path(cluster.dir).rglob("*.log") if path.is_file()]
    panics = [line for path in logs for line in path.read_text(errors="replace").splitlines() if "panicked" in line]
    assert not panics, f"a node panicked: {panics[0]}"
    peaks = {}
    for node in cluster.nodes():
        assert node["pid"], f"{node['name']} has exited"
        peaks[node["name"]] = int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10
    print(len(logs), "logs; peaks in MiB:", peaks, file=sys.stderr)
    assert all(peak <= 1024 for name, peak in peaks.items() if not name.startswith("log")), f"peaks in MiB: {peaks}"
    assert logs


def repeat(cluster, seconds, *makers):
    """Runs each maker's statements on a connection of its own, and counts their endings. A query must return true."""
    endings, end = collections.Counter(), time.monotonic() + seconds

    def work(connection, make):
        while time.monotonic() < end and not connection.closed:
            statement = make()
            got = outcome(connection, statement)
            if isinstance(got, list):
                got = "ok" if got == [(True,)] else "wrong"
            elif not re.fullmatch(r"\w\w[\dP]\d\d|broken connection", got):
                got = "ok"
            endings[statement.split()[0], got] += 1

    threads = [threading.Thread(target=work, args=[cluster.connect(i % 2), make], daemon=True) for i, make in enumerate(makers)]
    for thread in threads:
        thread.start()
    has_ended = happens(lambda: not any(thread.is_alive() for thread in threads), seconds + 30)
    print(dict(endings), file=sys.stderr)
    assert_unharmed(cluster)
    assert has_ended, "a statement was still running 30 s after the load"
    return {ending for _, ending in endings}


def view_of_long_texts(kind):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id int PRIMARY KEY, g int, s text)")
        db.execute(f"CREATE {kind} v AS SELECT g, count(*) AS n, max(s) AS m FROM t GROUP BY g")
        def write():
            first = random.randrange(200) * 100
            return f"INSERT INTO t SELECT i, i % 5, repeat(md5(random()::text || i), 1000) FROM generate_series({first}, {first + 99}) i"
        endings = repeat(cluster, 35, write, write, lambda: "SELECT coalesce(sum(n), 0) % 100 = 0 FROM v")
        assert endings <= {"ok", "53200", *RETRYABLE}, f"statements ended with {endings}"


@case
def a_rollup_of_long_texts_stays_within_memory():
    view_of_long_texts("MATERIALIZED VIEW")


@case
def a_rollup_of_long_texts_stays_within_memory_control():
    view_of_long_texts("VIEW")


@case
def writes_resume_after_a_full_delta_beside_a_rollup_and_a_clone():
    with Cluster(*SMALL, "--store", "emulator", "--calm", "--delta-budget", "32MB") as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id int PRIMARY KEY, g int, s text)")
        db.execute("CREATE MATERIALIZED VIEW v AS SELECT g, count(*) AS n FROM t GROUP BY g")
        def write():
            first = random.randrange(500) * 2000
            return f"INSERT INTO t SELECT i, i % 50, repeat(md5(i::text), 4) FROM generate_series({first}, {first + 1999}) i"
        makers = write, write, lambda: f"DELETE FROM t WHERE id / 2000 = {random.randrange(500)}"
        read = lambda: "SELECT (SELECT coalesce(sum(n), 0) FROM v) = count(s) AND count(s) % 2000 = 0 FROM t"
        endings = repeat(cluster, 8, *makers, read)
        db.execute("CREATE TABLE u CLONE t")
        os.kill(cluster.status()["emulator"]["pid"], 19)
        endings |= repeat(cluster, 12, write, write)
        os.kill(cluster.status()["emulator"]["pid"], 18)
        assert happens(lambda: outcome(db, write()) == "INSERT 0 2000", 40), "writes did not resume in 40 s"
        endings |= repeat(cluster, 8, *makers, read)
        assert endings <= {"ok", *RETRYABLE}, f"statements ended with {endings}"


@case
def churn_of_tables_and_their_past_harms_no_node():
    with Cluster(*SMALL, "--delta-budget", "64MB", "--set", "fold.checkpoint_interval=2s") as cluster:
        table = lambda: f"t{random.randrange(4)}"
        forms = [
            "CREATE TABLE @ (id int PRIMARY KEY, g int, n int)", "DROP TABLE @ CASCADE", "UNDROP TABLE @", "TRUNCATE @",
            "RESTORE TABLE @ BEFORE TRUNCATE", "CREATE TABLE @ CLONE #", "VACUUM FULL @", "ALTER TABLE @ ADD x text DEFAULT 'x'",
            "ALTER TABLE @ DROP x", "CREATE MATERIALIZED VIEW v@ AS SELECT g, sum(n) AS n FROM @ GROUP BY g", "DROP MATERIALIZED VIEW v@",
        ]
        ddl = lambda: random.choice(forms).replace("@", table()).replace("#", table())
        def write():
            first = random.randrange(50) * 1000
            return f"INSERT INTO {table()} (id, g, n) SELECT i, i % 7, (i % 2 * 2 - 1) * {random.randrange(99)} FROM generate_series({first}, {first + 999}) i"
        read = lambda: f"SELECT coalesce(sum(n), 0) = 0 FROM {random.choice(['', 'v'])}{table()}"
        endings = repeat(cluster, 35, ddl, ddl, ddl, ddl, write, write, read, read)
        assert not endings & {"wrong", "XX000", "XX001", "broken connection"}, f"statements ended with {endings}"
        assert outcome(cluster.connect(), "CHECKPOINT") == "CHECKPOINT", "no checkpoint finished afterwards"
