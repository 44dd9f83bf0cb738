"""Rows that are written too old for their table's `ttl`, and of which half are then made young, in a race with expiry and with new sort keys."""

import time

import history

TABLES = """CREATE TABLE leases (batch INT, k INT, due TIMESTAMPTZ, PRIMARY KEY (batch, k))
        WITH (tablets = 2, order_by = 'due', ttl = '1 hour', ttl_column = 'due');
    CREATE MATERIALIZED VIEW lease_counts AS SELECT batch, due, count(*) AS found FROM leases GROUP BY batch, due"""
SETTINGS = ["txn.expiry_interval=200ms"]
OLD, YOUNG = "TIMESTAMPTZ '2001-01-01Z'", "TIMESTAMPTZ '2201-01-01Z'"
READS = [f"SELECT batch, count(*) FROM leases WHERE due = {YOUNG} GROUP BY batch", f"SELECT batch, found FROM lease_counts WHERE due = {YOUNG}"]
OVERDUE = f"SELECT batch FROM own.leases WHERE due = {OLD} UNION SELECT batch FROM own.lease_counts WHERE due = {OLD}"


def renew(client):
    """An upsert makes all of its rows young, and an `UPDATE` those that it finds."""
    rng, batch = client.rng, next(client.workload.ids)
    rows = lambda due, step: f"INSERT INTO leases SELECT {batch}, k, {due} FROM generate_series(1, {size}, {step}) k"
    size = rng.choice([2, 2, 400, 400, 400, 400, 20_000])
    with client.operation("lend") as op:
        op.at_stake = True
        client.session.run(rows(OLD, 1))
    if op.code:
        return
    time.sleep(rng.random() * 0.25)
    with client.operation("renew", batch=batch) as op:
        op.at_stake = True
        if rng.random() < 0.5:
            client.session.run(rows(YOUNG, 2))
            op.rows = size // 2
        else:
            op.rows = len(client.session.run(f"UPDATE leases SET due = {YOUNG} WHERE batch = {batch} AND k % 2 = 1 RETURNING k"))


def read(client):
    with client.operation("leases") as op:
        op.found = {int(batch): int(rows) for batch, rows in client.session.run(client.rng.choice(READS))}


def sort_anew(client):
    with client.operation("sort anew") as op:
        op.at_stake = True
        client.session.run(f"ALTER TABLE leases SET (order_by = '{client.rng.choice(['due', 'k', 'batch, due', 'k, batch'])}')")


ACTORS = [(renew, 0.1)] * 2 + [(read, 0.5), (sort_anew, 6)]


def check(ops):
    sent = {op.batch for op in history.possible(ops["renew"])}
    for read in history.ok(ops["leases"]):
        said = f"in a read of {read.ip} at {read.start:.1f}"
        yield from (("P45", f"batch {batch} is young, though its renewal was refused, {said}") for batch in read.found.keys() - sent)
        for op in history.ok(ops["renew"]):
            found = read.found.get(op.batch, 0)
            if found != op.rows and (found or op.end < read.start):
                yield "P1", f"batch {op.batch} has {found} young rows, and not {op.rows}, {said}"
