"""Schema changes in order with writes; and the upkeep that keeps folds and `ALTER`s running under the other workloads.

Transaction n makes the next change in `CYCLE`, then writes key n with the value n in every column.
"""

from history import ok, rising

from .feeds import begin

CYCLE = [
    "ALTER TABLE shapes ADD COLUMN x INT",
    None,
    "ALTER TABLE shapes RENAME COLUMN x TO y",
    None,
    "ALTER TABLE shapes ALTER COLUMN y TYPE BIGINT",
    "ALTER TABLE shapes DROP COLUMN y",
    None,
]
COLUMNS = [["k", "x"]] * 2 + [["k", "y"]] * 3 + [["k"]] * 2
TRUNCATE_EVERY = 30

TABLES = ["CREATE TABLE shapes (k BIGINT PRIMARY KEY)"]


def columns(n):
    return COLUMNS[(n - 1) % len(CYCLE)]


def rows(n):
    """Rows older than the present column have nothing in it."""
    added = n - (n - 1) % len(CYCLE)
    keys = range(max(1, n - n % TRUNCATE_EVERY), n + 1)
    return [[k, k if k >= added else None][: len(columns(n))] for k in keys]


def write(client):
    n = 1
    for _ in client.rounds(0.3):
        with client.operation("shape", n=n) as op:
            begin(client, "shapes", n)
            for statement in filter(None, [CYCLE[(n - 1) % len(CYCLE)], n % TRUNCATE_EVERY == 0 and "TRUNCATE shapes"]):
                client.run(statement)
            client.copy("shapes", [[n] * len(columns(n))])
            client.commit()
        n += op.outcome == "ok"


def upkeep(client):
    for _ in client.rounds(2):
        with client.operation("upkeep") as op:
            table = client.random.choice(["items", "cells", "versioned", "notes"])
            op.sql = client.random.choice(
                [
                    "CHECKPOINT",
                    f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS spare TEXT DEFAULT 'x'",
                    f"ALTER TABLE {table} DROP COLUMN IF EXISTS spare",
                ]
            )
            client.commit(op.sql)


def read(client):
    for _ in client.rounds(0.05):
        with client.operation("shape read") as op:
            cursor = client.db.execute("SELECT * FROM shapes ORDER BY k", prepare=False)
            op.columns, op.rows = [column.name for column in cursor.description], cursor.fetchall()


WRITERS = [write, upkeep]
READERS = [read]


def check(ops):
    reads = [(op, op.rows[-1][0] if op.rows else 0) for op in ok(ops["shape read"])]
    yield from rising("the last shape", [(op, op.n) for op in ops["shape"]], reads)
    for op, n in reads:
        if (op.columns, op.rows) != (columns(n), rows(n)):
            yield "schema changes", f"at {n} it should be {columns(n)} {rows(n)}", op
