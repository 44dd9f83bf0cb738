"""Probes of how long work stops when one thing is lost. They measure time, so they need a machine with idle cores."""

import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from client import connect
from cluster import http, until

from .common import answer, expect, fill, probe
from .limits import patiently
from .objects import node_behind_proxy


@contextlib.contextmanager
def steady_work(db):
    """Writes and reads beside the block. The list has the moments at which both had worked."""
    over, moments = threading.Event(), [time.monotonic()]

    def work():
        for n in itertools.count():
            if answer(db, f"UPDATE t SET x = '{n}' WHERE k = 1") == "UPDATE 1" and answer(db, "SELECT count(*) FROM t") == "[(100000,)]":
                moments.append(time.monotonic())
            if over.wait(0.02):
                return moments.append(time.monotonic())

    (thread := threading.Thread(target=work, daemon=True)).start()
    try:
        yield moments
    finally:
        over.set()
        thread.join()


def longest_gap(moments):
    return round(max(b - a for a, b in itertools.pairwise(moments)), 1)


def cpu_seconds(node):
    fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@probe("--query-nodes", 3)
def losing_one_node_stops_work_for_under_three_seconds(cluster):
    db, gaps = cluster.connect(), {}
    fill(db)
    db.execute("SET silt.distribute = always")
    for number, who in itertools.product([signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ["leader", "log", "delta-1", "delta-2", "query-2"]):
        node = next(it for it in cluster.nodes() if who in (it["name"], "leader" if it["leader"] else it["role"]))
        with steady_work(db) as moments:
            time.sleep(1)
            os.kill(node["pid"], number)
            time.sleep(8)
        gaps[f"{number.name} {who}"] = longest_gap(moments)
        if number == signal.SIGSTOP:
            os.kill(node["pid"], signal.SIGCONT)
        elif number == signal.SIGTERM:
            until(lambda: next(it for it in cluster.nodes() if it["name"] == node["name"])["state"] == "down", 120)
        cluster.silt("up")
        cluster.settle()
        time.sleep(2)
    print(f"        {gaps}")
    assert max(gaps.values()) < 3


@probe()
def nodes_restart_and_work_goes_on_while_the_store_is_away(cluster):
    db = cluster.connect()
    fill(db)
    cluster.store_faults(outage=True)
    logs = [node["name"] for node in cluster.nodes("log")]
    for names in [[name] for name in logs] + [logs, ["query-2"]]:
        cluster.kill(*(node for node in cluster.nodes() if node["name"] in names))
        for name in names:
            cluster.silt("start", name)
        cluster.settle()
        expect(patiently(db, "UPDATE t SET x = '' WHERE k = 1"), "UPDATE 1")
        expect(patiently(db, "SELECT count(*) FROM t"), "[(100000,)]")
    until(lambda: any(node.get("store_problem") for node in cluster.nodes("query")))
    cluster.store_faults()
    expect(patiently(db, "CHECKPOINT"), "CHECKPOINT")


@probe()
def the_tasks_of_a_dead_coordinator_stop(cluster):
    db, (coordinator, worker) = cluster.connect(), cluster.nodes("query")
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY) WITH (tablets = 8); INSERT INTO t SELECT generate_series(1, 100000)")
    db.execute("SET silt.distribute = always")
    with ThreadPoolExecutor() as pool:
        before = cpu_seconds(worker)
        pool.submit(answer, db, "SELECT count(*) FROM t a, t b WHERE md5(a.k::text || b.k) = ''")
        try:
            until(lambda: cpu_seconds(worker) > before + 2, 30)
        finally:
            cluster.kill(coordinator)
    time.sleep(5)
    before = cpu_seconds(worker)
    time.sleep(2)
    assert cpu_seconds(worker) < before + 0.5


@probe("--query-nodes", 1, "--set", "cache.memory_bytes=24MiB,cache.disk_bytes=64MiB")
def the_cache_and_the_threads_are_bounded(cluster):
    db, [node] = cluster.connect(), cluster.nodes("query")
    for n in range(8):
        db.execute(f"CREATE TABLE t{n} AS SELECT k, md5((k + {n})::text) || md5((-k)::text) AS x FROM generate_series(1, 1000000) k")
    db.execute("CHECKPOINT")
    for n in range(8):
        expect(answer(db, f"SELECT sum(length(x)) FROM t{n} WHERE x <> 'a'"), "[(64000000,)]")
        used_mib = int(subprocess.check_output(["du", "-sm", node["dir"]]).split()[0])
        assert used_mib < 64 + 16, used_mib
    threads = len(os.listdir(f"/proc/{node['pid']}/task"))
    with ThreadPoolExecutor(500) as pool:
        sessions = list(pool.map(lambda _: connect(node["sql"]), range(500)))
        for got in pool.map(lambda it: patiently(it, "SELECT count(*) FROM t0 WHERE k < 10"), sessions):
            expect(got, "[(9,)]")
    assert len(os.listdir(f"/proc/{node['pid']}/task")) < threads + 100


def counter(node, name):
    return sum(map(float, re.findall(rf"^silt_{name}_total\S* (\S+)", http(f"http://{node['http']}/metrics"), re.M)))


def hot_table(cluster):
    """Returns a function that scans it on all the nodes that serve."""
    db = cluster.connect()
    fill(db, 2_000_000)
    db.execute("CHECKPOINT")
    db.execute("SET silt.distribute = always; SET silt.reuse_aggregates = off")

    def scan():
        expect(answer(db, "SELECT count(*) FROM t WHERE x LIKE '%_'"), "[(2000000,)]")
        return True

    for _ in range(20):
        scan()
        time.sleep(0.3)
    return scan


@probe("--set", "engine.warming.peer_lanes=0,rosters.second_copy_ratio=0")
def a_joiner_is_warm_a_late_worker_is_hedged_and_a_leaver_leaves(cluster):
    scan = hot_table(cluster)
    cluster.silt("scale", 3)
    coordinator, _, joiner = cluster.nodes("query")
    read = []

    def has_had_work():
        read.append(counter(joiner, "scan_store_bytes"))
        return scan() and counter(joiner, "query_tasks") > 0

    until(has_had_work, 150)
    # Warming counts as reading the store too, so none may be read from its first task on.
    assert scan() and counter(joiner, "scan_blocks_warmed") > 0 and counter(joiner, "scan_store_bytes") == read[-1], read

    hedges = counter(coordinator, "query_hedges")
    os.kill(joiner["pid"], signal.SIGSTOP)
    try:
        scan()
    finally:
        os.kill(joiner["pid"], signal.SIGCONT)
    assert counter(coordinator, "query_hedges") > hedges

    # Even with the store away, a leaver has two minutes to exit.
    time.sleep(5)
    cluster.store_faults(outage=True)
    os.kill(cluster.nodes("query")[1]["pid"], signal.SIGTERM)
    start = time.monotonic()
    until(lambda: cluster.nodes("query")[1]["state"] == "down", 120)
    print(f"        the leaver exited after {time.monotonic() - start:.0f} s")
    cluster.store_faults()


@contextlib.contextmanager
def joiner_that_cannot_load(cluster, scan):
    """The store refuses it every file. It is yielded, with its proxy, once it has asked for one."""
    with node_behind_proxy(cluster, lambda path: ".parquet" in path, 503) as (proxy, port):
        until(lambda: scan() and any(map(proxy.diverts, proxy.paths)))
        yield {"http": f"127.0.0.1:{port + 2}"}, proxy


@probe()
def a_joiner_that_cannot_load_is_given_work_after_120_s(cluster):
    with joiner_that_cannot_load(cluster, scan := hot_table(cluster)) as (joiner, proxy):
        start = time.monotonic()
        until(lambda: scan() and counter(joiner, "query_tasks") > 0, 125)
        print(f"        it had work after {(waited_s := time.monotonic() - start):.0f} s")
        assert waited_s > 115
        proxy.diverts = lambda path: False
        until(lambda: scan() and json.loads(http(f"http://{joiner['http']}/status"))["state"] == "up", 10)


@probe()
def a_leaver_whose_share_nobody_loads_serves_for_90_s(cluster):
    with joiner_that_cannot_load(cluster, scan := hot_table(cluster)):
        os.kill(cluster.nodes("query")[1]["pid"], signal.SIGTERM)
        start = time.monotonic()
        until(lambda: scan() and cluster.nodes("query")[1]["state"] == "down", 95)
        print(f"        it exited after {(waited_s := time.monotonic() - start):.0f} s")
        assert waited_s > 85, "the deadline was not reached"
