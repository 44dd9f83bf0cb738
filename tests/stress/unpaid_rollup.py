"""Silt makes a rollup of a quiet table, and then a stream of updates begins. It needs three cores.

    unread   Nobody reads the rollup again. It must be dropped.
    seldom   It is read every five seconds, which saves less than its upkeep. It must be dropped.
    busy     It is read without a pause. It must be kept.

The advisor looks five times as often as usual, so the rollup can go after 24 s. The CPU is that of all nodes.
A build that cannot take the stream needs a lower --rate, and a --gain-ratio that is higher by as much.
"""

import argparse
import contextlib
import itertools
import json
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

ROWS, BATCH_ROWS = 2_000_000, 2000
FILL = "INSERT INTO orders SELECT i, i % 16, (i * 7 + {}) % 9973 FROM generate_series({}::bigint, {}) i"
TILE = "SELECT game, sum(cents) FROM orders GROUP BY 1 ORDER BY 1"
READ_PAUSES = {"unread": None, "seldom": 5.0, "busy": 0.0}
PERIOD_SECONDS, PERIODS = 15, 4


class Shop:
    def __init__(self, status: str, rate: int) -> None:
        nodes = json.loads(status)["nodes"]
        self.pids, self.rate = [node["pid"] for node in nodes], rate
        urls = [f"postgresql://silt@{node['sql']}/silt" for node in nodes if node["role"] == "query"]
        self.writer, self.reader = (psycopg.connect(url, autocommit=True) for url in urls)

    def cpu_seconds(self) -> float:
        return sum(time.clock_gettime(~pid << 3 | 2) for pid in self.pids)

    def rollups(self) -> set[str]:
        return {name for (name,) in self.writer.execute("SELECT name FROM silt.rollups WHERE state = 'ready'")}

    def stream(self) -> float:
        """Updates rows for one period, the newest most often. Returns the microseconds of CPU for each."""
        began, cpu_before = time.monotonic(), self.cpu_seconds()
        for rows in itertools.count(BATCH_ROWS, BATCH_ROWS):
            low = int((ROWS - BATCH_ROWS) * (1 - random.random() ** 3))
            self.writer.execute(FILL.format(random.randrange(9973), low, low + BATCH_ROWS - 1).encode())
            time.sleep(max(0, began + rows / self.rate - time.monotonic()))
            if time.monotonic() > began + PERIOD_SECONDS:
                break
        return 1e6 * (self.cpu_seconds() - cpu_before) / rows

    def read(self, pause: float, end: float) -> None:
        while time.monotonic() < end:
            self.reader.execute(TILE)
            time.sleep(pause)

    def run(self, name: str) -> bool:
        self.writer.execute("CHECKPOINT")
        while not (made := self.rollups()):
            self.reader.execute(TILE)
            time.sleep(0.3)
        with ThreadPoolExecutor() as pool:
            pause, end = READ_PAUSES[name], time.monotonic() + PERIODS * PERIOD_SECONDS
            reading = None if pause is None else pool.submit(self.read, pause, end)
            for period in range(1, PERIODS + 1):
                cost = self.stream()
                print(f"{name}, until {period * PERIOD_SECONDS} s: {cost:.1f} µs an update, then rollups {sorted(self.rollups())}", flush=True)
            if reading:
                reading.result()
        is_kept, answer = made <= self.rollups(), self.reader.execute(TILE).fetchall()
        with self.reader.transaction():
            self.reader.execute("SET LOCAL silt.reuse_aggregates = off")
            assert answer == self.reader.execute(TILE).fetchall()
        return is_kept == (name == "busy")


def main(args: argparse.Namespace, folder: str) -> str | None:
    def silt(verb: str, *words: str) -> str:
        return subprocess.run([args.silt, verb, "--dir", folder, *words], check=True, capture_output=True, text=True).stdout

    try:
        settings = f"engine.threads=1,history.retention=0s,engine.auto_rollup_interval=1s,engine.min_rollup_gain_ratio={args.gain_ratio}"
        silt("up", "--port", args.port, "--query-memory", "2GiB", "--delta-memory", "2GiB", "--set", settings)
        shop = Shop(silt("status", "--json"), args.rate)
        shop.writer.execute("CREATE TABLE orders (id bigint PRIMARY KEY, game int, cents bigint) WITH (tablets = 4)")
        for low in range(0, ROWS, 250_000):
            shop.writer.execute(FILL.format(0, low, low + 249_999).encode())
        shop.writer.execute("CHECKPOINT")
        for _ in range(2):
            print(f"with no rollup: {shop.stream():.1f} µs an update", flush=True)
        failed = [run for run in args.runs if not shop.run(run)]
        return f"FAIL: {', '.join(failed)}" if failed else None
    finally:
        with contextlib.suppress(subprocess.CalledProcessError):
            silt("down", "--now")


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("silt")
parser.add_argument("runs", nargs="+", choices=READ_PAUSES)
parser.add_argument("--port", default="15400")
parser.add_argument("--rate", type=int, default=150_000, help="updates a second")
parser.add_argument("--gain-ratio", default="1")
with tempfile.TemporaryDirectory(prefix="silt-") as scratch:
    sys.exit(main(parser.parse_args(), scratch))
