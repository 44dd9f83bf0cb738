"""A query node of one core is offered more than it can do. It needs an optimised build and three cores.

    overload.py SILT RUN... [--port N]

    builds   Scans come at three times its capacity, alone and then while three views are built. No accepted scan may take over 8 s,
             or twice as long as before if that is more.
    mix      Short scans, reads of a view and look-ups come at five times its capacity. Its answers must be worth 90% of those that
             the same CPU time gives without overload, and it must answer some of each kind.

Queries arrive at random, and are not sent again.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import time

import psycopg

CORES, now = sorted(os.sched_getaffinity(0)), time.monotonic
ROWS = 4_000_000
FILL = "INSERT INTO orders SELECT i, i % 16, i * 7 % 9973 FROM generate_series({}::bigint, {}) i"


def scan(rows=ROWS):
    return f"SELECT game, count(*), sum((cents + {random.randrange(10**6)}) % 97) FROM orders WHERE id < {rows} GROUP BY game"


MIX = {
    "scan": lambda: scan(ROWS // 3),
    "view": lambda: f"SELECT total FROM by_game WHERE game = {random.randrange(16)}",
    "look-up": lambda: f"SELECT cents FROM orders WHERE id = {random.randrange(ROWS)}",
}


def pin(pid, cores):
    subprocess.run(["taskset", "-apc", ",".join(map(str, cores)), str(pid)], capture_output=True, check=False)


class Node:
    def __init__(self, status):
        self.pid, self.url, self.idle = status["pid"], f"postgresql://silt@{status['sql']}/silt", []

    def cpu_seconds(self):
        return time.clock_gettime(~self.pid << 3 | 2)

    async def ask(self, sql):
        """Returns whether it was answered, and how long that or the refusal took."""
        db = self.idle.pop() if self.idle else await psycopg.AsyncConnection.connect(self.url, autocommit=True, prepare_threshold=None)
        began, is_answered = now(), True
        try:
            await db.execute(sql)
        except psycopg.errors.InsufficientResources:
            is_answered = False
        self.idle.append(db)
        return is_answered, now() - began

    async def measure(self, make, count):
        """The seconds, and the seconds of CPU, that each of these queries takes while four run at a time."""
        async def client():
            for _ in range(count // 4):
                await self.ask(make())

        began, cpu_before = now(), self.cpu_seconds()
        await asyncio.gather(*(client() for _ in range(4)))
        return (now() - began) / count, (self.cpu_seconds() - cpu_before) / count

    async def offer(self, name, make, rate, seconds):
        """Returns the waits of those that were answered."""
        due, end, queries = now(), now() + seconds, []
        while (due := due + random.expovariate(rate)) < end:
            await asyncio.sleep(due - now())
            queries.append(asyncio.create_task(self.ask(make())))
        outcomes = await asyncio.gather(*queries)
        answered, refused = ([took for is_answered, took in outcomes if is_answered == wanted] for wanted in (True, False))
        for what, waits in ("answered", answered), ("refused", refused):
            print(f"  {name}: {len(waits)} {what}, in a median of {statistics.median(waits or [0]):.3f} s and at worst {max(waits, default=0):.2f} s")
        return answered


async def write(node):
    while True:
        await node.ask(FILL.format(low := random.randrange(ROWS * 5 // 6, ROWS - 300), low + 299))
        await asyncio.sleep(0.1)


async def builds(node):
    rate = 3 / (await node.measure(scan, 40))[0]
    usual = max(await node.offer("alone", scan, rate, 10))
    sums = ", ".join(f"sum((cents + {i}) % 97) AS s{i}" for i in range(60))
    for key in "game", "game % 5", "game % 3":
        await node.ask(f"CREATE MATERIALIZED VIEW v{key[-1]} AS SELECT {key} AS k, {sums} FROM orders GROUP BY 1")
    worst = max(await node.offer("beside builds", scan, rate, 20))
    await node.ask("DROP MATERIALIZED VIEW ve, v5, v3")
    return worst <= max(8, 2 * usual)


async def mix(node):
    await node.ask("CREATE MATERIALIZED VIEW by_game AS SELECT game, sum(cents) AS total FROM orders GROUP BY game")
    shares, costs = {"scan": 0.3, "view": 0.5, "look-up": 0.2}, {}
    for _ in range(2):
        costs = {kind: await node.measure(make, 120) for kind, make in MIX.items()}
    rate = 5 / sum(shares[kind] * costs[kind][0] for kind in MIX)
    print(f"  {rate:.0f} queries a second. Their CPU, in ms:", {kind: round(1000 * cost[1], 2) for kind, cost in costs.items()})
    cpu_before = node.cpu_seconds()
    answered = await asyncio.gather(*(node.offer(kind, make, rate * shares[kind], 20) for kind, make in MIX.items()))
    worth = sum(len(waits) * costs[kind][1] for kind, waits in zip(MIX, answered)) / (node.cpu_seconds() - cpu_before)
    print(f"  The answers were worth {worth:.0%} of the CPU time.")
    return worth >= 0.9 and all(answered)


async def main(args, folder):
    def silt(verb, *words):
        return subprocess.run([args.silt, verb, "--dir", folder, *words], check=True, capture_output=True, text=True).stdout

    try:
        settings = "engine.threads=1,history.retention=0s,engine.auto_rollup_ratio=0"
        silt("up", "--port", args.port, "--query-nodes", "1", "--query-memory", "2GiB", "--delta-memory", "2GiB", "--set", settings)
        nodes = json.loads(silt("status", "--json"))["nodes"]
        node = Node(next(it for it in nodes if it["role"] == "query"))
        await node.ask("CREATE TABLE orders (id bigint PRIMARY KEY, game int, cents bigint) WITH (tablets = 4)")
        for low in range(0, ROWS, 500_000):
            while not (await node.ask(FILL.format(low, low + 499_999)))[0]:
                await asyncio.sleep(0.5)
        await node.ask("CHECKPOINT")
        for it in nodes:
            pin(it["pid"], CORES[:1] if it["role"] == "query" else CORES[1:])
        os.sched_setaffinity(0, CORES[1:])
        writer, failed = asyncio.create_task(write(node)), []
        for run in args.runs:
            print(run)
            failed += [] if await {"builds": builds, "mix": mix}[run](node) else [run]
        writer.cancel()
        return f"FAIL: {', '.join(failed)}" if failed else None
    finally:
        with contextlib.suppress(subprocess.CalledProcessError):
            silt("down", "--now")


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("silt")
parser.add_argument("runs", nargs="+", choices=["builds", "mix"])
parser.add_argument("--port", default="15400")
with tempfile.TemporaryDirectory(prefix="silt-") as scratch:
    sys.exit(asyncio.run(main(parser.parse_args(), scratch)))
