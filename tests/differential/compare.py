"""Sends random queries to Silt and to PostgreSQL, and prints each that they answer differently, made as small as it can be.

    tests/differential/compare.py --silt 127.0.0.1:5432 --postgres 127.0.0.1:5433 --seeds 0 10

A seed decides the tables, the time zone and the queries. Seed 7 replaces the tables a7, b7 and c7 in both databases.
Failing is allowed, so Silt's errors are only counted.
"""

import argparse
import collections
import functools
import math
import multiprocessing
import random
import re
import sys
from decimal import Decimal

import psycopg

import tiles
from queries import Generator
from tables import history, tables

INTEGERS, FRACTIONS, REAL, INTERVAL = {20, 21, 23}, {700, 701, 1700}, 700, 1186
MAX_ROWS, TIMEOUT = 20_000, "2s"
# How often a tile is asked, with a write after each.
ASKINGS = 4
ZONES = ["UTC", "UTC", "America/New_York", "Asia/Kolkata"]


def connect(address):
    host, port = address.split(":")
    connection = psycopg.connect(host=host, port=port, user="silt", dbname="silt", autocommit=True)
    connection.execute(f"SET statement_timeout = '{TIMEOUT}'")
    return connection


def answer(connection, query):
    """The rows, or an error's text."""
    result = connection.pgconn.exec_(str(query).encode())
    if result.status != psycopg.pq.ExecStatus.TUPLES_OK:
        assert not connection.closed, f"the connection broke during {query}"
        return f"{result.error_field(ord('C')).decode()} {result.error_field(ord('M')).decode()}"
    if result.ntuples > MAX_ROWS:
        return "54000 too many rows to compare"

    def cell(row, column):
        text = result.get_value(row, column)
        if text is None or text == b"NaN" or result.ftype(column) not in INTEGERS | FRACTIONS:
            return (0, "NULL") if text is None else (1, text.decode())
        return (2, Decimal(text.decode()), 0 if result.ftype(column) in INTEGERS else 1e-6 if result.ftype(column) == REAL else 1e-12)

    return [[cell(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]


def same_cell(a, b):
    tolerance = a[0] == b[0] == 2 and max(a[2], b[2])
    return a[:2] == b[:2] or bool(tolerance) and math.isclose(a[1], b[1], rel_tol=tolerance, abs_tol=1e-5)


def difference(query, expected, actual):
    """The first rows that differ. Order counts if the query ends by sorting on its columns."""
    if isinstance(expected, str) or isinstance(actual, str):
        return None
    if not re.search(r"ORDER BY c\d[^()]*$", str(query)):
        rounded = lambda row: [(cell[0], float(f"{cell[1]:.6g}") if cell[0] == 2 else cell[1]) for cell in row]
        expected, actual = (sorted(rows, key=lambda row: (rounded(row), row)) for rows in (expected, actual))
    for a, b in zip(expected + [[]], actual + [[]]):
        if len(a) != len(b) or not all(map(same_cell, a, b)):
            return " but Silt ".join(f"({', '.join(str(cell[1]) for cell in row)}) of {len(rows)}" for row, rows in [(a, expected), (b, actual)])
    return None


def shrink(query, differs):
    has_shrunk = True
    while has_shrunk:
        has_shrunk = False
        for node in query.walk():
            before, text = node.parts, str(node)
            below = [other for other in node.walk() if node.kind and other.kind == node.kind]
            for simpler in sorted([*node.simpler, *below], key=lambda other: len(str(other))):
                if len(str(simpler)) < len(text):
                    node.parts = (simpler,)
                    if differs():
                        has_shrunk = True
                        break
                    node.parts = before


def load(options):
    """A CHECKPOINT folds every table, so the seeds take each step together."""
    silt, postgres = connect(options.silt), connect(options.postgres)
    for connection in silt, postgres:
        connection.execute("SET statement_timeout = '10min'")
    silt.execute("ALTER SYSTEM SET folding = off")
    steps, sizes = (tiles.long_history, tiles.tables) if options.tiles else (history, tables)
    for step in zip(*(steps(random.Random(seed), sizes(seed, options.scale)) for seed in range(*options.seeds))):
        silt.execute("CHECKPOINT")
        for statement in sum(step, []):
            silt.execute(statement)
            postgres.execute(statement.split(" WITH ")[0])


def asked(options, seed, dice, connections):
    """Each query, and how it is to be spread."""
    for _ in range(options.queries):
        if not options.tiles:
            yield Generator(dice, tables(seed, options.scale)).statement(), dice.choice(["never", "always", "shuffle"])
            continue
        sizes = tiles.tables(seed, options.scale)
        query, distribute = tiles.Tiles(dice, sizes).statement(), dice.choice(["never", "never", "always"])
        for _ in range(ASKINGS):
            yield query, distribute
            write = tiles.change(dice, sizes)
            for connection in connections:
                connection.execute(f"SET LOCAL statement_timeout = '1min'; {write}")
            if dice.random() < 0.005:
                connections[0].execute("SET statement_timeout = '10min'")
                connections[0].execute("CHECKPOINT")
                connections[0].execute(f"SET statement_timeout = '{TIMEOUT}'")


def run(options, seed):
    silt, postgres, counts = connect(options.silt), connect(options.postgres), collections.Counter()
    dice = random.Random(seed)
    zone = dice.choice(ZONES)
    for connection in silt, postgres:
        connection.execute(f"SET TimeZone = '{zone}'")
    for index, (query, distribute) in enumerate(asked(options, seed, dice, [silt, postgres])):
        expected = answer(postgres, query)
        if isinstance(expected, str):
            counts["PostgreSQL failed"] += 1
            continue
        silt.execute(f"SET silt.distribute = {distribute}")
        silt.execute(f"SET silt.hedge = {'always' if index % 3 == 0 else 'auto'}")
        silt.execute(f"SET silt.reuse_aggregates = {'always' if index // ASKINGS % 2 else 'on'}")
        silt.execute(f"SET plan_cache_mode = force_{'generic' if index % 2 else 'custom'}_plan")
        actual = answer(silt, query)
        if isinstance(actual, str):
            counts["Silt failed"] += 1
            counts["  " + re.sub(r"x?\d+", "#", actual[6:90].split("\n")[0]) + f" ({actual[:5]})"] += 1
            if options.errors and re.search(options.errors, actual):
                shrink(query, lambda: not isinstance(answer(postgres, query), str) and answer(silt, query)[:30] == actual[:30])
                print(f"{query}; -- {seed}/{index} {zone} {distribute}: {actual[:200]!r}", flush=True)
            continue
        counts["compared"] += 1
        if found := difference(query, expected, actual):
            counts["differed"] += 1
            differs = lambda: not isinstance(rows := answer(postgres, query), str) and difference(query, rows, answer(silt, query))
            # One that came from a cache may not happen again.
            if differs():
                shrink(query, differs)
            print(f"{query}; -- {seed}/{index} {zone} {distribute}: {differs() or found}", flush=True)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--silt", required=True)
    parser.add_argument("--postgres", required=True)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 10], metavar=("FROM", "TO"))
    parser.add_argument("--queries", type=int, default=1000, help="for each seed")
    parser.add_argument("--scale", type=int, default=1, help="times more rows")
    parser.add_argument("--tiles", action="store_true", help="a dashboard's queries, on 240,000 rows that change")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--errors", metavar="REGEX", help="also print the queries that fail like this")
    options = parser.parse_args()
    load(options)
    with multiprocessing.Pool(options.jobs) as pool:
        counts = sum(pool.map(functools.partial(run, options), range(*options.seeds), 1), collections.Counter())
    for what, count in counts.most_common():
        print(f"{count:7} {what}")
    sys.exit(counts["differed"] > 0 or counts["compared"] == 0)


if __name__ == "__main__":
    main()
