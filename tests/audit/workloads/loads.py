"""Every few seconds a new table is loaded once from the bucket, while a racer may be upserting some of the same keys.

The input is two exports. The first is of the table `waiters`, all of whose rows have one value in any snapshot. The second has every
third key again, and must win. Race j writes the value -j under the key `j * STRIDE`, which the load also has, and under the key -j.
"""

import time

from history import group, growing, ok

from .waiters import ROWS

SECONDS_PER_TABLE = 8
STRIDE = 101
LATER = 10**9

TABLES = []
SUMMARY = f"""SELECT count(*) - count(DISTINCT k), count(*) FILTER (WHERE k > 0), count(*) FILTER (WHERE v >= 0),
                     count(*) FILTER (WHERE v >= 0 AND (v = {LATER}) <> (k % 3 = 0)),
                     count(DISTINCT v) FILTER (WHERE v >= 0 AND v < {LATER}), array_agg(k) FILTER (WHERE v < 0) FROM {{}}"""


def present_table():
    return int(time.monotonic() / SECONDS_PER_TABLE)


def load(client):
    table = None
    for _ in client.rounds(0.1):
        if table == present_table():
            continue
        table = present_table()
        folder = f"{client.options.location}/{client.options.seed}/{table}"
        with client.operation("export") as op:
            client.run(f"CREATE TABLE loaded_{table} (k INT PRIMARY KEY, v INT) WITH (tablets = {1 + table % 3})")
            client.run(f"COPY (SELECT k, round AS v FROM waiters) TO '{folder}/1/'")
            client.run(f"COPY (SELECT k, {LATER} AS v FROM generate_series(3, {ROWS}, 3) k) TO '{folder}/2/'")
        if op.outcome == "ok":
            with client.operation("load", table=table):
                client.commit(f"COPY loaded_{table} FROM '{folder}/' (FORMAT parquet)")


def race(client):
    """It begins at a random moment of each table's time: before the load, during it or after it."""
    table = None
    for _ in client.rounds(0.3):
        if table != present_table():
            table, j = present_table(), 0
            time.sleep(client.random.uniform(0, SECONDS_PER_TABLE - 2))
        j += 1
        with client.operation("race", table=table, j=j):
            client.commit(f"INSERT INTO loaded_{table} VALUES ({j * STRIDE}, {-j}), ({-j}, {-j})")


def read(client):
    for n in client.rounds(0.1):
        tables = [present_table() - client.random.choice([0, 0, 0, 1, 5])]
        if n == 1:
            with client.operation("load list"):
                tables = [int(name[7:]) for [name] in client.query("SELECT name FROM silt.tables WHERE name ~ '^loaded_'")]
        for table in tables:
            with client.operation("load read", table=table, part=None) as op:
                [op.summary] = client.query(SUMMARY.format(f"loaded_{table}"))


WRITERS = [load, race]
READERS = [read]


def check(ops):
    loads, races = (group(ops[kind], lambda op: op.table) for kind in ["load", "race"])
    for table, reads in group(ops["load read"], lambda op: op.table).items():
        writes = [(op, "the load", None) for op in loads[table]] + [(op, op.j, None) for op in races[table]]
        # A table that does not exist has nothing in it.
        seen = [(op, {}) for op in reads if op.code == "42P01"]
        for op in ok(reads):
            twice, keys, loaded, misplaced, snapshots, raced = op.summary
            raced = set(raced or [])
            seen.append((op, dict.fromkeys([-k for k in raced if k < 0] + ["the load"] * bool(loaded))))
            if twice or misplaced:
                yield "one version a key", "a key came twice, or its last row did not win", op
            if loaded and (keys != ROWS or snapshots != 1):
                yield "one commit", "a part of a load is missing, or an export was not of one snapshot", op
            for race in races[table]:
                has_won = race.j * STRIDE in raced
                is_after = not loaded or any(load.end < race.start for load in ok(loads[table]))
                is_before = loaded and race.outcome == "ok" and all(race.end < load.start for load in loads[table])
                if (-race.j in raced and is_after and not has_won) or (is_before and has_won):
                    yield "real time", f"race {race.j} and the load took effect in the wrong order", op
        yield from growing(f"loaded_{table}", writes, seen)
