"""Three query nodes of one core each, with memory for one copy of the working set. It needs an optimised build and five free cores.

    SILT=target/release/silt small_fleet.py RUN... [--no-disk] [--seed N]

    restart   At 70% of capacity, with the store held to 20 reads a second, a node is killed and started 3 s later.
    replace   The same, but it has lost its disk.
    surge     The fleet is offered twice its capacity for 30 s.
    pools     A second pool, on two more cores, is saturated.

Queries arrive at random and are not retried, while rows are rewritten with the values that they had. One is *in time* if its right
answer comes within 3 s. A *local* query reads a table that every node caches whole, so it needs no other node's blocks.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import time
import urllib.request

import psycopg

sys.path[:0] = map(str, pathlib.Path(__file__).parents[1].glob("bugs/*/"))
from harness import SILT, Cluster

ROWS, LOCAL_ROWS, IN_TIME = 12_000_000, 1_200_000, 3
SCANS = [
    f"SELECT g, sum({x}), sum({y}), count(*) FROM t WHERE {x} % 3 > 0 GROUP BY g ORDER BY g LIMIT 1"
    for x, y in ["ab", "cd", "bc", "da"]
]
LOCAL = ["SELECT count(*) FROM u WHERE g % 7 = 3"]
CORES = sorted(os.sched_getaffinity(0))
now = time.monotonic


@dataclasses.dataclass
class Request:
    sent: float
    wait: float = float("inf")
    outcome: str = "unanswered"

    def is_in_time(self):
        return self.outcome == "right" and self.wait < IN_TIME


def rewrite(low, high):
    values = ", ".join(f"i * {factor} % 99999999977" for factor in [26544357611, 40503123457, 71234567891, 15485863123])
    return f"INSERT INTO t SELECT i, i % 50, {values} FROM generate_series({low}::bigint, {high}) i"


def pin(node, core):
    subprocess.run(["taskset", "-apc", str(core), str(node["pid"])], capture_output=True, check=False)


def is_ready(node):
    try:
        urllib.request.urlopen(f"http://{node['http']}/readyz", timeout=3).close()
    except OSError:
        return False
    return True


def percent_in_time(requests):
    return round(100 * sum(map(Request.is_in_time, requests)) / len(requests))


class Clients:
    """Those of one pool."""

    def __init__(self, nodes, answers):
        self.idle = {node["sql"]: [] for node in nodes}
        self.answers = answers

    async def execute(self, address, sql):
        idle = self.idle.get(address, [])
        if idle:
            link = idle.pop(0)
        else:
            url = f"postgresql://silt@{address}/silt"
            link = await psycopg.AsyncConnection.connect(url, autocommit=True, prepare_threshold=None)
            await link.execute("SET silt.reuse_aggregates = off")
        try:
            cursor = await link.execute(sql)
            return await cursor.fetchall() if cursor.description else None
        finally:
            idle.extend([] if link.broken else [link])

    async def ask(self, queries, record):
        sql, request = random.choice(queries), Request(now())
        record.append(request)
        try:
            rows = await self.execute(random.choice(list(self.idle)), sql)
            assert self.answers.setdefault(sql, rows) == rows, f"{sql} gave {rows}"
            request.outcome = "right"
        except psycopg.Error as error:
            request.outcome = error.sqlstate or "broken"
        request.wait = now() - request.sent

    async def offer(self, rate, seconds, queries=SCANS):
        record, tasks, due, end = [], [], now(), now() + seconds
        while (due := due + random.expovariate(rate)) < end:
            await asyncio.sleep(due - now())
            tasks.append(asyncio.create_task(self.ask(queries, record)))
        done, _ = await asyncio.wait(tasks, timeout=10)
        for task in done:
            task.result()
        return record

    async def saturate(self, at_once, seconds):
        """Returns the answers a second."""
        record, began = [], now()

        async def client():
            while now() < began + seconds:
                await self.ask(SCANS, record)

        await asyncio.gather(*(client() for _ in range(at_once)))
        return sum(request.outcome == "right" for request in record) / (now() - began)


async def lose_a_node(cluster, clients, capacity, loses_disk):
    victim, times = cluster.nodes("query")[2], {}

    async def lose():
        await asyncio.sleep(5)
        del clients.idle[victim["sql"]]
        cluster.signal(victim, signal.SIGKILL)
        times["killed"] = now()
        await asyncio.sleep(3)
        if loses_disk:
            shutil.rmtree(victim["dir"])
        await asyncio.to_thread(
            subprocess.run, ["taskset", "-c", str(CORES[2]), SILT, "start", "--dir", cluster.dir, victim["name"]]
        )
        while not await asyncio.to_thread(is_ready, victim):
            await asyncio.sleep(0.3)
        times["ready"] = now()
        clients.idle[victim["sql"]] = []

    cluster.store_faults(reads_per_second=20)
    losing = asyncio.create_task(lose())
    scans, local = await asyncio.gather(clients.offer(0.7 * capacity, 60), clients.offer(3, 60, LOCAL))
    ready = f"after {times['ready'] - times['killed']:.0f} s" if losing.done() else "only after the load"
    cluster.store_faults()
    await losing
    last_late = max((it.sent - times["killed"] for it in scans if not it.is_in_time()), default=0)
    return (
        f"{percent_in_time(scans)}% of scans and {percent_in_time(local)}% of local queries were in time; "
        f"the last that was not came {last_late:.0f} s after the kill; the node was ready {ready}"
    )


async def surge(_cluster, clients, capacity):
    await clients.offer(0.7 * capacity, 3)
    record = await clients.offer(2 * capacity, 30)
    waits = {kind: [it.wait for it in record if it.outcome == kind] or [0] for kind in ["right", "53000"]}
    return (
        f"{sum(map(Request.is_in_time, record)) / 30 / capacity:.0%} of capacity was in time; the slowest answer took "
        f"{max(waits['right']):.1f} s, and the slowest of {len(waits['53000'])} refusals {max(waits['53000']):.2f} s"
    )


async def pools(cluster, clients, capacity):
    await asyncio.to_thread(cluster.silt, "scale", "--pool", "etl", 2)
    nodes = [node for node in cluster.nodes("query") if node["pool"] == "etl"]
    for node, core in zip(nodes, CORES[-2:], strict=True):
        pin(node, core)
    hogs, waits = Clients(nodes, clients.answers), {0: [], 8: []}
    await hogs.saturate(2, 10)
    for at_once in [0, 8] * 6:
        record, _ = await asyncio.gather(clients.offer(0.3 * capacity, 15), hogs.saturate(at_once, 15))
        waits[at_once] += [request.wait for request in record]
    usual, beside = ([round(1000 * sorted(it)[len(it) * rank // 100]) for rank in (50, 99)] for it in waits.values())
    return f"p50 and p99 were {usual} ms, and {beside} ms beside the saturated pool"


RUNS = {
    "restart": lambda *arguments: lose_a_node(*arguments, loses_disk=False),
    "replace": lambda *arguments: lose_a_node(*arguments, loses_disk=True),
    "surge": surge,
    "pools": pools,
}


async def drive(cluster, runs):
    nodes = cluster.nodes("query")
    clients, first = Clients(nodes, {}), nodes[0]["sql"]

    async def load(index, node):
        for low in range(index * 500_000, ROWS, 1_500_000):
            await clients.execute(node["sql"], rewrite(low, low + 499_999))

    async def keep_rewriting():
        while True:
            low = random.randrange(ROWS - 500)
            with contextlib.suppress(psycopg.errors.InsufficientResources):
                await clients.execute(first, rewrite(low, low + 499))
            await asyncio.sleep(0.25)

    columns = "k BIGINT PRIMARY KEY, g INT"
    await clients.execute(first, f"CREATE TABLE t ({columns}, a BIGINT, b BIGINT, c BIGINT, d BIGINT) WITH (tablets = 4)")
    await clients.execute(first, f"CREATE TABLE u ({columns})")
    await clients.execute(first, f"INSERT INTO u SELECT i, i % 50 FROM generate_series(1, {LOCAL_ROWS}) i")
    await asyncio.gather(*(load(index, node) for index, node in enumerate(nodes)))
    for sql in ["CHECKPOINT", *(SCANS + LOCAL) * 2]:
        await clients.execute(first, sql)
    for node, core in zip(nodes, CORES, strict=False):
        pin(node, core)
    rewriting = asyncio.create_task(keep_rewriting())
    await clients.offer(3, 30)
    for run in runs:
        capacity = await clients.saturate(6, 10)
        print(f"{run}: at a capacity of {capacity:.1f} a second, {await RUNS[run](cluster, clients, capacity)}", flush=True)
        if rewriting.done():
            rewriting.result()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("runs", nargs="+", choices=list(RUNS))
    parser.add_argument("--no-disk", action="store_true", help="give the query nodes no disk cache")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    arguments = parser.parse_args()
    print("seed", arguments.seed)
    random.seed(arguments.seed)
    settings = f"engine.threads=1,cache.disk_bytes={0 if arguments.no_disk else '400MB'}"
    options = ["--query-nodes", 3, "--query-memory", "1500MiB", "--store", "emulator", "--cache-size", "170MB"]
    os.sched_setaffinity(0, CORES[3 : -2 if "pools" in arguments.runs else None])
    with Cluster(*options, "--set", settings) as cluster:
        asyncio.run(drive(cluster, arguments.runs))


if __name__ == "__main__":
    main()
