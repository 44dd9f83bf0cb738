"""Keeps two snapshots open while their tables are rewritten and the other nodes fail (P18). The promise is for an hour."""

import argparse
import contextlib
import random
import tempfile
import time
from collections import Counter

import faults
from cluster import Cluster, until
from probes.common import answer, expect

ROWS = 100_000
QUERY = "SELECT count(*), count(*) FILTER (WHERE x = 'new'), count(*) FILTER (WHERE x = md5(k::text)) FROM {}"
FAULTS = [faults.pause, faults.kill, faults.wipe, faults.corrupt, faults.roll_back, faults.store_away]


def open_snapshot(cluster, node, table):
    """Its rows are both in files and in the delta. It has read none of them, so its node has nothing cached."""
    with cluster.connect(2) as other:
        other.execute(f"CREATE TABLE {table} (k BIGINT PRIMARY KEY, x TEXT)")
        other.execute(f"INSERT INTO {table} SELECT k, md5(k::text) FROM generate_series(1, {ROWS}) k")
        other.execute("CHECKPOINT")
        other.execute(f"DELETE FROM {table} WHERE k <= 10; UPDATE {table} SET x = 'new' WHERE k <= 1000")
    db = cluster.connect(node)
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM anchor")
    return lambda: expect(answer(db, QUERY.format(table)), f"[({ROWS - 10}, 990, {ROWS - 1000})]")


def write(cluster, sql):
    def succeeds():
        with cluster.connect(2) as db:
            return not answer(db, sql).startswith("!")

    until(succeeds)


def run(cluster, rng, seconds):
    write(cluster, "CREATE TABLE anchor (k INT PRIMARY KEY)")
    check_often, check_once = open_snapshot(cluster, 0, "often"), open_snapshot(cluster, 1, "once")
    start, dealt = time.monotonic(), Counter()
    while time.monotonic() < start + seconds:
        for table in ("often", "once"):
            refill = f"TRUNCATE {table}; INSERT INTO {table} SELECT k, 'refilled' FROM generate_series(1, 20000) k"
            write(cluster, refill if rng.random() < 0.1 else f"UPDATE {table} SET x = '{rng.random()}'")
        write(cluster, "CHECKPOINT")
        one = rng.choice(cluster.nodes("log") + cluster.nodes("delta") + cluster.nodes("query")[2:])
        whole_roles = [(faults.wipe, cluster.nodes("delta")), (faults.kill, cluster.nodes("log"))]
        fault, nodes = rng.choice([(rng.choice(FAULTS), [one])] * 6 + whole_roles)
        with contextlib.ExitStack() as stack:
            for node in nodes:
                stack.enter_context(fault(cluster, node, rng))
            time.sleep(rng.uniform(0.5, 8))
        cluster.settle()
        dealt[fault.__name__] += 1
        time.sleep(20)
        check_often()
        print(f"{time.monotonic() - start:.0f} s: it outlasted {fault.__name__} of {[node['name'] for node in nodes]}", flush=True)
    check_once()
    print(f"both snapshots were right after {time.monotonic() - start:.0f} s and {dealt.total()} faults: {dict(dealt)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seconds", type=float, default=3480, help="the last round may end a minute later")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--port", default=15432, help="the first of a thousand free ports")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(options.binary, folder)
        try:
            settings = "fold.gc_interval=1s,history.retention=0s,fold.sweep_interval=10s"
            cluster.silt("up", "--port", options.port, "--store", "emulator", "--query-nodes", 3, "--cache-size", "256MB", "--set", settings)
            run(cluster, random.Random(options.seed), options.seconds)
        finally:
            cluster.silt("down")


if __name__ == "__main__":
    main()
