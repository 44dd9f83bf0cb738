"""All tables share the horizon and the checkpoint. One table's work, or one role's, does not hold them up for the others."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness import Cluster, case, happens, outcome, until
from operator_cases import SMALL
from overload import metric

later = ThreadPoolExecutor().submit


def checkpoint(db):
    until(lambda: outcome(db, "CHECKPOINT") == "CHECKPOINT", 120, "the fold")


@case
def a_long_compaction_does_not_stop_writes_to_another_table():
    """DS-3. A small table is rewritten at about 3 MB a second, and never needs a fold. The store is slow, and no checkpoint is due."""
    settings = "fold.checkpoint_interval=1h,fold.max_tablets=1"
    with Cluster(*SMALL, "--store", "emulator", "--delta-budget", "64MB", "--set", settings) as cluster:
        cluster.store_faults(latency_factor=0.1)
        db = cluster.connect()
        db.execute("CREATE TABLE big (k INT PRIMARY KEY, v TEXT); CREATE TABLE hot (k INT PRIMARY KEY, v TEXT)")
        for first in range(0, 2_000_000, 100_000):
            insert = f"INSERT INTO big SELECT i, md5(i::text) FROM generate_series({first}, {first + 99_999}) i"
            until(lambda insert=insert: outcome(db, insert) == "INSERT 0 100000")
        checkpoint(db)
        db.execute("DELETE FROM big WHERE k % 1000 = 0")
        checkpoint(db)
        cluster.store_faults(latency_factor=20)
        later(outcome, cluster.connect(), "VACUUM FULL big")
        for write in range(300):
            got = outcome(db, f"INSERT INTO hot SELECT i, repeat(md5((i + {write * 1000})::text), 10) FROM generate_series(1, 1000) i")
            assert got == "INSERT 0 1000", f"write {write + 1} to a table of 1,000 rows got {got}"
            time.sleep(0.1)


@case
def a_large_transaction_does_not_hold_up_other_tables():
    """DS-4. Small pieces make 100 MB take as long to stage as some gigabytes do. The other writer sends 2 MB at a time."""
    with Cluster(*SMALL, "--set", "log.proposal_bytes=1kB,fold.checkpoint_interval=5s") as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE big (k INT PRIMARY KEY, v TEXT); CREATE TABLE small (k INT PRIMARY KEY, v TEXT)")
        large = later(outcome, cluster.connect(), "INSERT INTO big SELECT i, repeat('x', 1000) FROM generate_series(1, 100000) i")
        until(lambda: metric(cluster.nodes("delta")[0], "silt_delta_staged_bytes") > 0, what="the staging")
        for _ in range(15):
            small = later(outcome, db, "INSERT INTO small SELECT i, repeat('x', 100000) FROM generate_series(1, 20) i")
            assert happens(lambda it=small: it.done() or large.done(), 15), "a write of 2 MB waits for another table's large transaction"
            time.sleep(1)


@case
def open_snapshots_do_not_stop_checkpoints():
    """DS-6. 200 sessions of one ordinary role each read a row in a transaction, and stay in it."""
    with Cluster(*SMALL, "--store", "emulator") as cluster:
        db, address = cluster.connect(), cluster.nodes("query")[0]["sql"]
        db.execute("CREATE TABLE t (k INT PRIMARY KEY); CREATE ROLE analyst LOGIN; GRANT SELECT ON t TO analyst")
        db.execute("CREATE SNAPSHOT first")
        sessions = [psycopg.connect(f"postgresql://analyst@{address}/silt", autocommit=True) for _ in range(200)]
        for number, session in enumerate(sessions):
            db.execute(f"INSERT INTO t VALUES ({number})")
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM t")
        db.execute("SET statement_timeout = '20s'")
        got = outcome(db, "CREATE SNAPSHOT second")
        saved = metric(cluster.leader(), "silt_pins_saved_total")
        assert got == "CREATE SNAPSHOT", f"no checkpoint has finished in 20 s, and {saved:.0f} pins have been saved: {got}"
