"""Scaling down cuts no transaction short, and overloads no node."""

import subprocess
import time
from pathlib import Path

from harness import SILT, Cluster, at_the_end, case, happens, outcome, until

SMALL = ("--query-memory", "1GiB", "--delta-memory", "1GiB")


def named(cluster, name):
    return next(node for node in cluster.nodes() if node["name"] == name)


def background(*line):
    process = subprocess.Popen([SILT, *map(str, line)], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    at_the_end.callback(process.kill)
    return process


def check_drain_finishes(seconds):
    with Cluster(*SMALL) as cluster:
        db = cluster.connect(1)
        db.execute("CREATE TABLE t (k INT PRIMARY KEY)")
        db.execute("BEGIN")
        db.execute("INSERT INTO t VALUES (-1)")
        background("scale", "--dir", cluster.dir, 1)
        until(lambda: named(cluster, "query-2")["state"] == "draining")
        for k in range(seconds):
            got = outcome(db, f"INSERT INTO t VALUES ({k})")
            assert got == "INSERT 0 1", f"a busy transaction got {got} after {k} s of the two minutes"
            time.sleep(1)
        assert outcome(db, "COMMIT") == "COMMIT", "the commit failed"


@case
def a_node_that_is_scaled_away_finishes_a_transaction_of_forty_seconds():
    """A-275"""
    check_drain_finishes(40)


@case
def a_node_that_is_scaled_away_finishes_a_transaction_control():
    check_drain_finishes(3)


def check_memory_after_shrinking_to(nodes):
    with Cluster(*SMALL, "--delta-nodes", 10, "--query-nodes", 1) as cluster:
        db = cluster.connect()
        db.execute("ALTER SYSTEM SET folding = off")
        for i in range(20):
            db.execute(f"CREATE TABLE t{i} (k TEXT PRIMARY KEY) WITH (tablets = 5)")
        for i in range(120):
            db.execute(f"INSERT INTO t{i % 20} SELECT lpad(n::text, 48, '0') FROM generate_series({i * 100_000}, {i * 100_000 + 99_999}) n")
        peak = lambda node: int(Path(f"/proc/{node['pid']}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024
        staying = cluster.nodes("delta")[:2]
        before = [peak(node) for node in staying]
        assert max(before) < 1024
        command = background("scale", "--dir", cluster.dir, "--role", "delta", nodes)
        happens(lambda: command.poll() is not None, 90)
        after = [peak(node) for node in staying]
        assert max(after) <= 1024, f"the peaks of delta nodes of 1,024 MiB went from {before} to {after} MiB, and the scale gave {command.poll()}"


@case
def delta_nodes_that_take_on_tablets_stay_within_their_memory():
    """A-277. It needs about 7 GB."""
    check_memory_after_shrinking_to(2)


@case
def delta_nodes_that_take_on_tablets_control():
    check_memory_after_shrinking_to(9)
