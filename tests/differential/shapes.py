"""Holds random queries of the shapes that mislead a planner to PostgreSQL's answers, under each value of `silt.distribute`.

    tests/differential/shapes.py target/debug/silt                                    the seeds of `make test`
    tests/differential/shapes.py target/debug/silt --seeds 100 200 --queries 1000

`stacks.py` and `names.py` make the queries. A seed decides them, and so a failure is repeated by giving its seed again. The exit
status is 1 after a wrong answer, a panic, or an error that is not allowed.
"""

import argparse
import collections
import concurrent.futures
import functools
import random
import re
import sys

import names
from compare import answer, difference, shrink
from servers import started
from stacks import LARGE, Stacks

MODES = ["auto", "never", "always", "shuffle"]
# A query may be refused, or time out on a busy machine. One whose names collide may also be told that it is not valid.
ALLOWED_ERRORS = {Stacks: ("0A000", "57014"), names.Names: ("0A000", "57014", "42")}
SMALL = {
    "a": "(1, 3, NULL), (2, 1, 2), (3, 1, 5), (4, NULL, 1), (5, 2, 2), (7, 1, 2), (8, 2, 0)",
    "b": "(0, 0, 1), (1, 2, 4), (2, NULL, 1), (4, 1, 1), (6, 2, NULL)",
}
# A node divides a query among its threads only if it reads more than half a million rows. These two views read more than a million,
# and return a few batches of them, or a dozen. PostgreSQL is given just those rows, which saves most of its time.
MANY = "SELECT n::int, nullif(n % 7, 4)::int, nullif(n * 31 % 1009, 7)::int FROM generate_series(1, 1100000) n"
VIEWS = {
    LARGE: "SELECT c0 / 61 AS c0, c1, c2 FROM many WHERE c0 % 61 = 0",
    "sparse": "SELECT c0 / 90001 AS c0, c1, c2 % 3 AS c2 FROM many WHERE c0 % 90001 = 0",
}


def load(servers):
    silt, postgres = servers.silt("10min"), servers.postgres(timeout="10min")
    for connection in silt, postgres:
        connection.execute(names.ROWS)
        for table in *SMALL, "empty", "many":
            connection.execute(f"CREATE TABLE {table} (c0 INT PRIMARY KEY, c1 INT, c2 INT)")
        connection.execute(f"INSERT INTO many {MANY}; INSERT INTO a VALUES {SMALL['a']}")
    silt.execute("CHECKPOINT")
    for connection, kind in (silt, "VIEW"), (postgres, "TABLE"):
        connection.execute(f"INSERT INTO b VALUES {SMALL['b']}")
        for name, query in VIEWS.items():
            connection.execute(f"CREATE {kind} {name} AS {query}")
    postgres.execute("ANALYZE")


def generator(dice, large_share):
    roll, tables = dice.random(), [*SMALL] * 6 + ["empty"]
    if roll < large_share:
        return Stacks(dice, tables + dice.choice([[LARGE], ["sparse"] * 12]))
    return (names.Names if roll > 0.75 else Stacks)(dice, tables)


def verdict(postgres, silt, query, allowed_errors):
    """The kind of outcome, and what is wrong with Silt's answer, if anything."""
    if isinstance(expected := answer(postgres, query), str):
        return "PostgreSQL failed", None
    actual = answer(silt, query)
    if not isinstance(actual, str):
        return ("differed", found) if (found := difference(query, expected, actual)) else ("agreed", None)
    kind = re.sub(r"x?\d+", "#", actual[6:70].split("\n")[0]) + f" ({actual[:5]})"
    return kind, None if actual.startswith(allowed_errors) else actual[:300]


def run(servers, options, seed):
    silt, postgres = servers.silt("20s"), servers.postgres(timeout="2s")
    dice, counts = random.Random(seed), collections.Counter()
    for index in range(options.queries):
        maker, mode = generator(dice, options.large_share), dice.choice(MODES)
        query = maker.statement()
        ask = functools.partial(verdict, postgres, silt, query, ALLOWED_ERRORS[type(maker)])
        silt.execute(f"SET silt.distribute = {mode}; SET silt.join_sides = {'worst' if index % 5 == 0 else 'best'}")
        kind, found = ask()
        counts[kind] += 1
        if found:
            counts["faults"] += 1
            shrink(query, lambda: ask()[0] == kind)
            print(f"{query}; -- {seed}/{index} {mode}: {ask()[1] or found!r}", flush=True)
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("silt", help="the binary")
    parser.add_argument("--port", type=int, default=18000)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 4], metavar=("FROM", "TO"))
    parser.add_argument("--queries", type=int, default=200, help="for each seed")
    parser.add_argument("--large-share", type=float, default=0.1, help="of the queries, that read a million rows")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    with started(options.silt, options.port) as servers:
        load(servers)
        with concurrent.futures.ProcessPoolExecutor(options.jobs) as pool:
            counts = sum(pool.map(functools.partial(run, servers, options), range(*options.seeds)), collections.Counter())
        panics = sorted(set(servers.panics()))
    print(*panics, *(f"{count:7} {what}" for what, count in counts.most_common()), sep="\n")
    sys.exit(bool(panics) or counts["faults"] > 0 or counts["agreed"] < counts.total() / 2)


if __name__ == "__main__":
    main()
