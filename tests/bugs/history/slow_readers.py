"""A statement or a transaction keeps its snapshot through short faults, and beside others who fill the delta."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from disks import cluster
from harness import case, outcome


@case
def a_snapshot_outlasts_a_short_pause_of_its_node():
    """MV-8. The 5.5 minutes are 20 s here. The transaction is older than that, and its node is away for a quarter as long."""
    with cluster("--set", "fold.max_pin_age_under_pressure=20s") as c:
        db, reader = c.connect(0), c.connect(1)

        def write_for(seconds):
            for _ in range(seconds):
                outcome(db, "UPDATE t SET v = v + 1")
                time.sleep(1)

        db.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 0); CREATE TABLE other (k INT)")
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM other")
        write_for(22)
        c.pause(node := c.nodes("query")[1])
        write_for(5)
        c.signal(node, signal.SIGCONT)
        write_for(8)
        rows = outcome(reader, "SELECT v FROM t")
        assert rows == [(0,)], f"every node is back, and the reader gets {rows}"


@case
def a_slow_lone_upsert_outlasts_others_who_fill_the_delta():
    """CO-7. It takes about fifteen seconds, and another table has 87% of the delta's budget."""
    with cluster("--delta-budget", "100MiB") as c:
        db = c.connect()
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0); CREATE TABLE big (k INT PRIMARY KEY, pad TEXT)")
        db.execute("ALTER SYSTEM SET folding = off")
        db.execute("INSERT INTO big SELECT g, repeat(md5(g::TEXT), 30) FROM generate_series(1, 90000) g")
        slow, began = "(SELECT count(*) FROM generate_series(1, {}) g WHERE md5(g::TEXT) < 'f')".format, time.monotonic()
        db.execute("SELECT " + slow(2_000_000))
        rows = int(2_000_000 * 15 / (time.monotonic() - began))
        upsert = f"INSERT INTO t SELECT 1, {slow(rows)} ON CONFLICT (k) DO UPDATE SET n = t.n + 1"
        running = ThreadPoolExecutor().submit(outcome, c.connect(1), upsert)
        while not running.done():
            outcome(db, "INSERT INTO t VALUES (2, 0)")
            time.sleep(0.1)
        assert running.result() in ("INSERT 0 1", "53000"), f"the lone upsert got {running.result()}"
