#!/usr/bin/env python3
"""Asks the same dashboards of several query nodes at the same moments, and prints the CPU that they cost each.

    silt bench --connect HOST:PORT --skip-load --seed SEED --dashboards 0 &
    tools/bench/side_by_side.py old=SQL_PORT:HTTP_PORT:PID new=SQL_PORT:HTTP_PORT:PID

Each has a pool of its own, and may be another build. So they see one table under one stream, on one busy machine.
The PIDs of a pool's other nodes may follow its first. Give them all engine.demote_after=0s.
A node runs one tile at a time, whose figure is the CPU of its threads for large queries. If it cannot keep up so,
ask only some with --tiles. With --together it runs many at once, and the figures of tiles and dashboards are their waits.
"""

import argparse
import datetime
import pathlib
import queue
import random
import re
import statistics
import time
import urllib.request
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor

import psycopg

WINDOW_HOURS = {"hour": 1, "day": 24, "week": 7 * 24}
FILTER_KINDS = ["none", "game", "countries", "amount"]
ANALYSTS = 50
CONNECTIONS = 16
DASHBOARDS = pathlib.Path(__file__).parent / "src/workload/dashboards.sql"

# When it is due, its kind of filter, and the name and query of each tile.
Dashboard = tuple[float, str, list[tuple[str, str]]]


class Node:
    def __init__(self, described: str, connections: int) -> None:
        self.name, _, rest = described.partition("=")
        sql_port, self.http_port, *self.pids = map(int, rest.split(":"))
        self.idle: queue.Queue[psycopg.Connection] = queue.Queue()
        for _ in range(connections):
            self.connection = psycopg.connect(f"postgresql://silt@127.0.0.1:{sql_port}/silt", autocommit=True)
            self.idle.put(self.connection)
        threads = [thread for pid in self.pids for thread in pathlib.Path(f"/proc/{pid}/task").iterdir()]
        self.scan_threads = [thread for thread in threads if (thread / "comm").read_text() == "large-query\n"]
        self.tile_ms: dict[tuple[str, str], list[float]] = defaultdict(list)
        self.dashboard_ms: list[float] = []

    def cpu_ms(self) -> float:
        # This is how Linux numbers the clock that counts a process's CPU time.
        return 1000 * sum(time.clock_gettime((~pid << 3) | 2) for pid in self.pids)

    def scan_ms(self) -> float:
        """The CPU of the threads that run large queries."""
        return sum(int((thread / "schedstat").read_text().split()[0]) for thread in self.scan_threads) / 1e6

    def counters(self) -> dict[str, float]:
        text = urllib.request.urlopen(f"http://127.0.0.1:{self.http_port}/metrics").read().decode()
        found = re.findall(r"^(silt_(?:reuse|rollup)_\S+(?:total|bytes)\S*) (\S+)$", text, re.MULTILINE)
        return {"cpu_ms": self.cpu_ms(), "scan_ms": self.scan_ms()} | {name: float(value) for name, value in found}

    def run(self, query: str, due: float | None) -> float:
        """Returns the time since it was due, or without that the CPU that it took."""
        connection, start = self.idle.get(), self.scan_ms()
        connection.execute(query, prepare=False).fetchall()
        self.idle.put(connection)
        return 1000 * (time.monotonic() - due) if due else self.scan_ms() - start

    def ask(self, dashboards: list[Dashboard], began: float, warm_up: float) -> dict[str, float]:
        """Returns how much its counters grew after the warm-up."""
        before: dict[str, float] = {}
        measured: list[tuple[str, dict[str, Future[float]]]] = []
        is_together = self.idle.qsize() > 1
        with ThreadPoolExecutor(self.idle.qsize()) as threads:
            for due, kind, tiles in dashboards:
                time.sleep(max(0, began + due - time.monotonic()))
                if not before and due >= warm_up:
                    before, measured = self.counters(), []
                since = began + due if is_together else None
                measured.append((kind, {name: threads.submit(self.run, query, since) for name, query in tiles}))
        for kind, outcomes in measured:
            figures = {name: outcome.result() for name, outcome in outcomes.items()}
            for name, ms in figures.items():
                self.tile_ms[name, kind].append(ms)
            self.dashboard_ms.append(max(figures.values(), default=0) if is_together else sum(figures.values()))
        return {name: now - (0 if "memory" in name else before.get(name, 0)) for name, now in self.counters().items()}


def draw_dashboards(node: Node, seconds: float, rate: float, speed: float, pattern: str) -> list[Dashboard]:
    text = DASHBOARDS.read_text()
    templates: dict[str, str] = dict(re.findall(r"-- tile (\w+)\n(.*?);", text, re.DOTALL))
    lines = re.findall(r"-- dashboard \w+:(.*)", text)
    boards = [[name for name in line.split() if re.search(pattern, name)] for line in lines]
    columns = "game_id, country, platform, amount_cents, player_id, order_id"
    rows = node.connection.execute(f"SELECT {columns} FROM orders WHERE tag % 2000 = 0 LIMIT 5000").fetchall()
    [(start,)] = node.connection.execute("SELECT max(created_at) FROM orders").fetchall()

    def draw_filter() -> tuple[str, str]:
        a, b, c = random.sample(rows, 3)
        amount = f"platform = '{a[2]}' AND amount_cents >= {b[3]}"
        filters = ["TRUE", f"game_id = {a[0]}", f"country IN ('{a[1]}', '{b[1]}', '{c[1]}')", amount]
        return random.choice(list(zip(FILTER_KINDS, filters)))

    def query_of(name: str, now: datetime.datetime, condition: str) -> str:
        tile, _, window = name.partition("/")
        if hours := WINDOW_HOURS.get(window):
            condition = f"created_at >= TIMESTAMP '{now - datetime.timedelta(hours=hours)}' AND {condition}"
        *_, player, order = random.choice(rows)
        a_day_ago = f"TIMESTAMP '{now - datetime.timedelta(days=1)}'"
        return templates[tile].format(window=condition, a_day_ago=a_day_ago, any_player=player, any_order=order, any_small_table="t0003")

    filters, dashboards, due = [draw_filter() for _ in range(ANALYSTS)], [], 0.0
    while (due := due + random.expovariate(rate)) < seconds:
        analyst = random.randrange(ANALYSTS)
        if random.random() < 0.5:
            filters[analyst] = draw_filter()
        (kind, condition), now = filters[analyst], start + datetime.timedelta(seconds=due * speed)
        dashboards.append((due, kind, [(name, query_of(name, now, condition)) for name in random.choice(boards)]))
    return dashboards


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("nodes", nargs="+")
    parser.add_argument("--warm-up", type=float, default=60)
    parser.add_argument("--measure", type=float, default=60)
    parser.add_argument("--dashboards", type=float, default=5, help="how many come each second")
    parser.add_argument("--speed", type=float, default=1000, help="how much faster business time runs")
    parser.add_argument("--tiles", default="", help="a pattern that the tiles' names must match")
    parser.add_argument("--together", action="store_true")
    options = parser.parse_args()
    nodes = [Node(described, CONNECTIONS if options.together else 1) for described in options.nodes]
    seconds = options.warm_up + options.measure
    dashboards = draw_dashboards(nodes[0], seconds, options.dashboards, options.speed, options.tiles)
    began = time.monotonic()
    with ThreadPoolExecutor(len(nodes)) as threads:
        grown = list(threads.map(lambda node: node.ask(dashboards, began, options.warm_up), nodes))

    print(f"Late by {time.monotonic() - began - dashboards[-1][0]:.1f} s. In ms:", *(node.name for node in nodes))
    print("| tile | " + " | ".join(FILTER_KINDS) + " |")
    for name in sorted({name for name, _ in nodes[0].tile_ms}):
        medians = [[statistics.median(node.tile_ms[name, kind] or [0]) for node in nodes] for kind in FILTER_KINDS]
        print(f"| `{name}` | " + " | ".join(", ".join(f"{ms:.1f}" for ms in cell) for cell in medians) + " |")
    for node, counters in zip(nodes, grown):
        costs, cuts = node.dashboard_ms, statistics.quantiles(node.dashboard_ms, n=100)
        print(f"{node.name}: a dashboard's mean {statistics.mean(costs):.0f}, p50 {cuts[49]:.0f}, p90 {cuts[89]:.0f},", end=" ")
        print(f"p99 {cuts[98]:.0f}; all of the node's CPU for each, {counters.pop('cpu_ms') / len(costs):.0f},", end=" ")
        print(f"of which large queries {counters.pop('scan_ms') / len(costs):.0f}")
        print(*(f"  {name} {value:.0f}" for name, value in sorted(counters.items()) if value), sep="\n")


if __name__ == "__main__":
    main()
