"""Upserts and deletes that arrive out of order, in a table with a `version_column`. The highest version wins."""

import time

from history import HighWater, group, ok, possible

KEYS = 300

TABLES = ["CREATE TABLE versioned (k INT PRIMARY KEY, v BIGINT, copy BIGINT) WITH (version_column = 'v', tablets = 2)"]


def write(client):
    def change():
        # Up to a minute late, so that a change often meets a delete that has been folded. Odd versions delete.
        v = int((time.monotonic() + 60 * client.random.random()) * 1e6)
        return int(KEYS * client.random.random() ** 4), v

    for _ in client.rounds(0.02):
        with client.operation("version", changes=[change() for _ in range(3)]) as op:
            client.run("BEGIN")
            client.copy("versioned (k, v, copy, _deleted)", [(k, v, v, v % 2 == 1) for k, v in op.changes])
            client.commit()


def read(client):
    for _ in client.rounds(0.3):
        with client.operation("version read") as op:
            op.rows = client.query("SELECT k, v, copy FROM versioned")


WRITERS = [write] * 2
READERS = [read]


def check(ops):
    changes = group(((op, k, v) for op in possible(ops["version"]) for k, v in op.changes), lambda change: change[1])
    reads = [(op, {k: v for k, v, copy in op.rows if v == copy}) for op in ok(ops["version read"])]
    for op, rows in reads:
        if len(rows) != len(op.rows):
            yield "one version a key", "a key came twice, or a row is torn", op
    for k in range(KEYS):
        acknowledged = [(op.end, v) for op, _, v in changes[k] if op.outcome == "ok"]
        floor = HighWater(acknowledged + [(op.end, rows[k]) for op, rows in reads if k in rows])
        deleted = HighWater((op.start, v) for op, _, v in changes[k] if v % 2)
        upserts = {v: op.start for op, _, v in changes[k] if v % 2 == 0}
        for op, rows in reads:
            if rows.get(k, deleted.before(op.end)) < floor.before(op.start):
                yield "versions", f"key {k} has {rows.get(k, 'no row')}, but had reached {floor.before(op.start)}", op
            elif k in rows and upserts.get(rows[k], op.end) >= op.end:
                yield "never written", f"key {k} has {rows[k]}, which was refused or not yet sent", op
