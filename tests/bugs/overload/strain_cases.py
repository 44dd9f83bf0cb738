"""Many tables, large transactions and hung disks (T)."""

import re
import threading
import time
from pathlib import Path

from harness import Cluster, case, happens, outcome
from strain_disk import hangable

SMALL = "--query-memory", "1GiB", "--delta-memory", "1GiB", "--store", "emulator", "--calm"


def peak_mib(node):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10


def with_many_tables(cluster):
    """2,000 tables of 62 columns and two rows."""
    db, columns = cluster.connect(), ", ".join(f"c{j} text DEFAULT 'some value'" for j in range(60))
    for first in range(0, 2000, 100):
        db.execute(";".join(f"CREATE TABLE s{i} (id int PRIMARY KEY, v bigint, {columns})" for i in range(first, first + 100)))
    db.execute(";".join(f"INSERT INTO s{i} (id, v) VALUES (1, 1), (2, 2)" for i in range(2000)))
    db.execute("CHECKPOINT")
    return db


def restart_with_views(kind):
    """The views are made over 36 checkpoints, so that their rollups are saved at different ones."""
    with Cluster(*SMALL) as cluster:
        db = with_many_tables(cluster)
        for first in range(0, 360, 10):
            db.execute(";".join(f"CREATE {kind} m{i} AS SELECT c0, sum(v) AS s FROM s{i} GROUP BY 1" for i in range(first, first + 10)))
            time.sleep(0.3)
            db.execute(f"CREATE SNAPSHOT p{first}")  # This only makes a checkpoint come sooner.
        time.sleep(3)
        highest = lambda: max(peak_mib(node) for node in cluster.nodes("query"))
        before = highest()
        assert before < 1024
        cluster.silt("down")
        cluster.silt("up")
        db, endings, end = cluster.connect(), [], time.monotonic() + 12
        while time.monotonic() < end:
            endings.append(outcome(db, "SELECT count(*) FROM s1"))
            time.sleep(0.5)
        peak, failed = highest(), [it for it in endings if it != [(2,)]]
        assert peak <= 1024, f"a query node of 1,024 MiB had {peak} after a restart, and {before} before; failed counts of two rows: {failed}"


@case
def a_restart_with_many_materialized_views_stays_within_memory():
    restart_with_views("MATERIALIZED VIEW")


@case
def a_restart_with_many_materialized_views_stays_within_memory_control():
    restart_with_views("VIEW")


def idle_readers(of_the_past):
    """A role with no privileges opens up to 36 sessions. Each chooses a snapshot of its own, runs no query, and sits idle."""
    with Cluster(*SMALL) as cluster:
        db, sessions, endings = with_many_tables(cluster), [], []
        db.execute("CREATE ROLE analyst LOGIN")
        for number in range(36):
            db.execute(f"UPDATE s0 SET v = {number}")
            db.execute(f"CREATE SNAPSHOT p{number}")
        for number in range(36):
            sessions.append(session := cluster.connect(user="analyst"))
            if of_the_past:
                outcome(session, f"SET silt.as_of = 'p{number}'")
            if peak_mib(cluster.nodes("query")[0]) > 1075:
                break
        is_answered = happens(lambda: endings.append(outcome(db, "SELECT count(*) FROM s1")) or endings[-1] == [(2,)], 10)
        peak = peak_mib(cluster.nodes("query")[0])
        assert is_answered and peak <= 1024, f"a superuser's count of two rows gave {endings}, and the node of 1,024 MiB had {peak}"


@case
def idle_readers_of_the_past_leave_memory_for_others():
    idle_readers(True)


@case
def idle_readers_of_the_past_leave_memory_for_others_control():
    idle_readers(False)


def small_statements_beside_a_hung_disk(rows):
    """Ten inserts, one after another, have all ended before the small statements are sent. One of 12,000 rows must spill."""
    hang = hangable()
    with Cluster(*SMALL) as cluster:
        db, loader, node, endings = cluster.connect(), cluster.connect(options="-c statement_timeout=3s"), cluster.nodes("query")[0], {}
        db.execute("CREATE TABLE t (id int PRIMARY KEY, s text); CREATE TABLE u (id int PRIMARY KEY, v int)")
        db.execute("INSERT INTO u SELECT i, 1 FROM generate_series(1, 100000) i")
        db.execute("CHECKPOINT")
        small = "UPDATE u SET v = v + 1 WHERE id = 1", "SELECT v FROM u WHERE id = 77777", "SELECT sum(id) FROM u"
        with hang(node["dir"] + "/disk"):
            for _ in range(10):
                outcome(loader, f"INSERT INTO t SELECT i, repeat(md5(i::text), 30) FROM generate_series(1, {rows}) i")
            for statement in small:
                send = lambda connection, statement: endings.update({statement: outcome(connection, statement)})
                threading.Thread(target=send, args=[cluster.connect(), statement], daemon=True).start()
            has_ended = happens(lambda: len(endings) == len(small), 50)
            assert has_ended, f"only {len(endings)} of 3 small statements ended in 50 s, and their node was {cluster.nodes('query')[0]['state']}"


@case
def spilling_writes_on_a_hung_disk_stop_no_other_statement():
    small_statements_beside_a_hung_disk(12000)


@case
def spilling_writes_on_a_hung_disk_stop_no_other_statement_control():
    small_statements_beside_a_hung_disk(1200)
