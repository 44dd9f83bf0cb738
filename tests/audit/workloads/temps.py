"""Every connection keeps its own temporary table `scratch`, which hides a permanent table of that name that nobody writes.

A connection must find just its own rows there, or be told that it has lost the table. Nothing may reach the permanent one.
"""

import time

from history import ok

TABLES = ["CREATE TABLE scratch (owner TEXT, n INT)"]
LEFT = "SELECT schema FROM silt.tables WHERE name = 'scratch' AND schema <> 'public'"
# A node is lost after ten seconds of silence, and its tables are dropped soon afterwards.
DROPPED_WITHIN_S = 30


def write(client):
    sessions = {}
    for round in client.rounds(0.1):
        with client.operation("temp") as op:
            db, op.owner, op.n = sessions.pop(op.node, (None, None, None))
            if db is not client.db:
                op.owner, op.n = f"{client.name}.{round}", 0
                client.run("CREATE TEMPORARY TABLE scratch (owner TEXT, n INT)")
            ending = client.random.choice(["COMMIT", "COMMIT", "ROLLBACK"])
            client.run("BEGIN")
            client.run("INSERT INTO scratch VALUES (%s, %s)", (op.owner, op.n + 1))
            client.commit(ending)
            op.n += ending == "COMMIT"
            op.rows = client.query("SELECT owner, count(*), max(n) FROM scratch GROUP BY owner")
            sessions[op.node] = (client.db, op.owner, op.n)
        if op.outcome == "ok" and client.random.random() < 0.05:
            client.connections.pop(op.node).close()


def read(client):
    for _ in client.rounds(0.3):
        with client.operation("temp read") as op:
            op.rows = client.query("SELECT * FROM scratch")
    # The last reader runs once every writer's connection has ended.
    if client.name.startswith("last"):
        with client.operation("temps left") as op:
            while (rows := client.query(LEFT)) and time.monotonic() < op.start + DROPPED_WITHIN_S:
                time.sleep(0.5)
            op.rows = rows


WRITERS = [write] * 2
READERS = [read]


def check(ops):
    for op in ok(ops["temp"]):
        if op.rows != [[op.owner, op.n, op.n]] * bool(op.n):
            yield "temporary tables", "a connection did not find exactly its own rows", op
    for op in ok(ops["temp read"]):
        if op.rows:
            yield "temporary tables", "another connection saw temporary rows, or they reached the permanent table", op
    for op in ok(ops["temps left"]):
        if op.rows:
            yield "temporary tables", "a table outlived its connection", op
