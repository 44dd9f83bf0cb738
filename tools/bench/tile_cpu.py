#!/usr/bin/env python3
"""Prints the CPU that each tile of the benchmark costs all the query nodes together, at several sizes of fleet.

    silt bench --load-only --orders 100000000 --dir cluster
    silt up --dir cluster
    tools/bench/tile_cpu.py --dir cluster --fleets 4,5,24,44

Tiles run one at a time, warm, with reuse off, and each node coordinates in turn. There is no stream, but the joined tables
are written to before each query. What the nodes spend when idle, and on those writes, is measured and subtracted.
"""

import argparse
import datetime
import itertools
import json
import pathlib
import random
import re
import subprocess
import time

import psycopg

WINDOWS = {"hour": 1, "day": 24, "week": 7 * 24}
CHANGED_PLAYERS = 200


def read_tiles(path):
    """Each distinct tile of the dashboards, as its name and the template of its query."""
    text = path.read_text()
    templates = dict(re.findall(r"-- tile (\w+)\n(.*?);", text, re.S))
    names = {name for line in re.findall(r"-- dashboard \w+:(.*)", text) for name in line.split()}
    return {name: templates[name.split("/")[0]] for name in sorted(names)}


def query_of(name, template, now):
    hours = WINDOWS.get(name.partition("/")[2])
    now -= datetime.timedelta(microseconds=random.randrange(1_000_000))
    return template.format(
        window=f"created_at >= TIMESTAMP '{now - datetime.timedelta(hours=hours)}'" if hours else "TRUE",
        a_day_ago=f"TIMESTAMP '{now - datetime.timedelta(days=1)}'",
        any_player=random.randrange(1_000_000),
        any_order=random.randrange(1000),
        any_small_table="t0003",
    )


class Fleet:
    def __init__(self, silt, folder, size):
        subprocess.run([silt, "scale", "--dir", folder, str(size)], check=True, capture_output=True)
        status = json.loads(subprocess.check_output([silt, "status", "--dir", folder, "--json"]))
        nodes = [node for node in status["nodes"] if node["role"] == "query" and node["pid"]]
        assert len(nodes) == size, nodes
        self.pids = [node["pid"] for node in nodes]
        self.connections = [self.connect(node["sql"]) for node in nodes]
        self.turns = itertools.cycle(self.connections)

    @staticmethod
    def connect(address):
        connection = psycopg.connect(f"postgresql://silt@{address}/silt", autocommit=True, prepare_threshold=None)
        connection.execute("SET silt.reuse_aggregates = off")
        return connection

    def cpu_seconds(self):
        # This is how Linux numbers the clock that counts a process's CPU time.
        return sum(time.clock_gettime((~pid << 3) | 2) for pid in self.pids)

    def run(self, query):
        return next(self.turns).execute(query).fetchall()

    def change_players(self):
        first = random.randrange(1_000_000 - CHANGED_PLAYERS)
        keys = ", ".join(map(str, range(first, first + CHANGED_PLAYERS)))
        self.connections[0].execute(f"UPDATE players SET tag = tag + 1 WHERE player_id IN ({keys})")

    def idle_cores(self):
        started, before = time.monotonic(), self.cpu_seconds()
        time.sleep(2)
        return (self.cpu_seconds() - before) / (time.monotonic() - started)

    def cost_ms(self, query, idle_cores):
        if "JOIN players" in query:
            self.change_players()
        started, before = time.monotonic(), self.cpu_seconds()
        self.run(query)
        return 1000 * (self.cpu_seconds() - before - idle_cores * (time.monotonic() - started))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", required=True)
    parser.add_argument("--silt", default="silt")
    parser.add_argument("--fleets", default="4,5,24,44")
    parser.add_argument("--tiles", default="", help="a pattern that the tiles' names must match")
    parser.add_argument("--repeats", type=int, default=9)
    parser.add_argument("--set", default="", help="a statement to run first on each connection")
    parser.add_argument("--dashboards", default=pathlib.Path(__file__).parent / "src/workload/dashboards.sql")
    options = parser.parse_args()
    tiles = read_tiles(pathlib.Path(options.dashboards))
    tiles = {name: template for name, template in tiles.items() if re.search(options.tiles, name)}

    costs = {name: [] for name in tiles}
    for size in map(int, options.fleets.split(",")):
        fleet = Fleet(options.silt, options.dir, size)
        for connection in fleet.connections if options.set else []:
            connection.execute(options.set)
        [(now,)] = fleet.run("SELECT max(created_at) FROM orders")
        for name, template in tiles.items():
            fleet.run(query_of(name, template, now))
        idle_cores = fleet.idle_cores()
        for name, template in tiles.items():
            # A few nodes coordinate, so that each has seen the query often enough to have cached its plan.
            fleet.turns = itertools.cycle(random.sample(fleet.connections, 2))
            for _ in range(6):
                fleet.run(query_of(name, template, now))
            samples = sorted(fleet.cost_ms(query_of(name, template, now), idle_cores) for _ in range(options.repeats))
            costs[name].append(samples[len(samples) // 2])

    print("| tile | " + " | ".join(options.fleets.split(",")) + " |")
    for name, row in costs.items():
        print(f"| `{name}` | " + " | ".join(f"{cost:.1f}" for cost in row) + " |")
    print("| all | " + " | ".join(f"{sum(column):.0f}" for column in zip(*costs.values())) + " |")


if __name__ == "__main__":
    main()
