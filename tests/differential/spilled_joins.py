"""Random joins on nodes whose queries have a few megabytes, so that most of them spill. PostgreSQL is the judge.

    .venv/bin/python tests/differential/spilled_joins.py target/debug/silt --seed 7 --queries 500

The exit status is 1 after a wrong answer, an error or a panic, and if fewer than half of the queries spilled.
"""

import argparse
import itertools
import json
import random
import re
import subprocess
import sys
import urllib.request

from servers import ask, started

ROWS = 60_000
SILT_OPTIONS = ["--query-nodes=2", "--query-memory=1GiB", "--set=engine.memory_bytes=16MiB,engine.threads=3"]
# Two rows in three have the same `hot`. Only `k` and `name` have nulls.
FILL = """INSERT INTO {table} SELECT i, nullif(i * {step} % 70001, i * {step} % 70001 / 9 * 9),
    CASE WHEN i % 3 > 0 THEN 5 ELSE i * {step} % 50021 END, CASE WHEN i % 11 > 0 THEN 'name of the row ' || i * {step} % 80021 END,
    i * {step} % 90001 / 100.0, repeat(md5(i::text), 6 + (i % 5)::int) FROM generate_series({first}, {last}::bigint) i"""
TABLES = {"a": 7919, "b": 104729, "c": 15485863}
KEYS = [("id", "id"), ("k", "k"), ("k", "id"), ("id", "k"), ("hot", "id"), ("id", "hot"), ("name", "name"), ("price", "price")]
FILTERS = ["", "", " AND x.price < y.price", " AND (x.id + y.id) % 3 = 0"]


def load(connection):
    for first, (table, step) in enumerate(TABLES.items()):
        columns = "id BIGINT PRIMARY KEY, k INT, hot BIGINT, name TEXT, price NUMERIC(9, 2), pad TEXT"
        connection.execute(f"CREATE TABLE {table} ({columns})")
        connection.execute(FILL.format(table=table, step=step, first=first * 9000, last=first * 9000 + ROWS))


def totals(*aliases):
    """They change if a row is lost, repeated or paired wrongly, and they make the join carry the long texts."""
    pairing = " * ".join(f"coalesce({alias}.id % 1009, 1013)" for alias in aliases)
    texts = (f"sum(length({alias}.pad) + ascii({alias}.pad)), count({alias}.name)" for alias in aliases)
    return f"SELECT count(*), sum({pairing}), {', '.join(texts)}"


def query(dice):
    first, second, third = (dice.choice(list(TABLES)) for _ in range(3))
    left, right = dice.choice(KEYS)
    condition = f"x.{left} = y.{right}{dice.choice(FILTERS)}"
    # A key that is made of the long text does not fit either.
    if dice.random() < 0.3:
        condition += " AND substr(x.pad, 1, 190) = substr(y.pad, 1, 190)" if left == right else " AND x.id % 2 = y.id % 2"
    kinds = ["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
    joined = f"{first} x {dice.choice(kinds)} {second} y ON {condition}"
    exists = f"{dice.choice(['', 'NOT '])}EXISTS (SELECT FROM {second} y WHERE {condition})"
    listed = dice.choice([right, "hot"] if left == "hot" else [right])
    within = f"x.{left} {dice.choice(['', 'NOT '])}IN (SELECT {listed} FROM {second} y WHERE {dice.choice(['true', 'id < 0', f'{listed} IS NOT NULL'])})"
    test = dice.choice([exists, within]) + dice.choice(["", "", " OR x.id % 7 = 0"])
    return dice.choice(
        [
            f"{totals('x', 'y')} FROM {joined}",
            f"{totals('x', 'y', 'z')} FROM {joined} {dice.choice(kinds)} {third} z ON z.id = y.k",
            *[f"{totals('x')} FROM {first} x WHERE {test}"] * 2,
        ]
    )


def metrics_pages(servers):
    status = subprocess.check_output([servers.binary, "status", "--json", "--dir", f"{servers.folder}/silt"])
    return [f"http://{node['http']}/metrics" for node in json.loads(status)["nodes"] if node["role"] == "query"]


def spills(pages):
    text = "".join(urllib.request.urlopen(page, timeout=60).read().decode() for page in pages)
    return sum(map(int, re.findall(r"^silt_join_spills_total (\d+)", text, re.MULTILINE)))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("silt", help="the binary")
    parser.add_argument("--port", type=int, default=18000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--queries", type=int, default=100)
    options = parser.parse_args()
    dice, faults, spilled = random.Random(options.seed), 0, 0
    with started(options.silt, options.port, SILT_OPTIONS) as servers:
        silt, postgres, pages = servers.silt("120s"), servers.postgres(timeout="120s"), metrics_pages(servers)
        postgres.execute("SET work_mem = '256MB'")
        load(silt)
        load(postgres)
        for table, column in itertools.product(TABLES, ["k", "hot", "name", "price"]):
            postgres.execute(f"CREATE INDEX ON {table} ({column}); ANALYZE {table}")
        for index in range(options.queries):
            sql, before = query(dice), spills(pages)
            settings = f"SET silt.distribute = {dice.choice(['never', 'always', 'shuffle'])}; "
            settings += f"SET silt.join_sides = {dice.choice(['best', 'worst'])};"
            silt.execute(settings)
            found, expected = ask(silt, sql), ask(postgres, sql)
            spilled += spills(pages) > before
            if found.rows is None or found.rows != expected.rows:
                faults += 1
                print(f"{settings} {sql}; -- {index}: {found}, and not {expected}", flush=True)
        panics = servers.panics()
    print(*panics, f"{options.queries} queries, of which {spilled} spilled and {faults} failed", sep="\n")
    sys.exit(bool(panics) or faults > 0 or spilled < options.queries / 2)


if __name__ == "__main__":
    main()
