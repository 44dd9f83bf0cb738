"""Bulk loads that append batches whose keys interleave, while another client adds batches through the log, and writes old ones again.

Writing a batch again changes nothing, unless a key is not found. Then it has two rows.
"""

from botocore.exceptions import BotoCoreError, ClientError

import history

ROWS, MOST_BATCHES = 20_000, 10**6
TABLES = """CREATE TABLE appended (k BIGINT PRIMARY KEY, batch INT, i INT) WITH (tablets = 3, order_by = 'i');
    CREATE MATERIALIZED VIEW appended_sums AS SELECT batch, count(*) AS found, sum(i) AS total FROM appended GROUP BY batch"""
READS = ["SELECT batch, count(*), sum(i) FROM appended GROUP BY batch", "SELECT * FROM appended_sums"]
WHOLE = [ROWS, sum(range(ROWS))]
ASKED_FOR = {("23505", "clash")}


def acknowledged(client):
    return [op.batch for op in client.workload.ops if op.kind in ("append", "add") and op.end and not op.code]


def append(client):
    """One in four also has a key of an earlier batch, and must be refused."""
    batch, earlier = next(client.workload.ids), acknowledged(client)
    rows = [(batch, i) for i in range(ROWS)]
    if clashes := bool(earlier) and client.rng.random() < 0.25:
        rows.append((client.rng.choice(earlier), client.rng.randrange(ROWS)))
    try:
        for part in range(2):
            body = "".join(f"{i * MOST_BATCHES + of},{batch},{i}\n" for of, i in rows[part::2])
            client.workload.cluster.s3.put_object(Bucket="audit", Key=f"appended/{batch}/{part}", Body=body.encode())
    except (BotoCoreError, ClientError):
        return
    with client.operation("clash" if clashes else "append", batch=batch) as op:
        op.at_stake = True
        client.session.run(f"COPY appended FROM 's3://audit/appended/{batch}/' (FORMAT csv, APPEND)")


def write(client):
    earlier = acknowledged(client)
    is_new = not earlier or client.rng.random() < 0.3
    batch = next(client.workload.ids) if is_new else client.rng.choice(earlier)
    with client.operation("add" if is_new else "add again", batch=batch) as op:
        op.at_stake, step = True, 1 if is_new else client.rng.choice([1, 97])
        client.session.run(f"INSERT INTO appended SELECT i::bigint * {MOST_BATCHES} + {batch}, {batch}, i FROM generate_series(0, {ROWS - 1}, {step}) i")


def read(client):
    with client.operation("appended", part=None) as op:
        client.session.run(f"SET silt.reuse_aggregates = '{client.rng.choice(['off', 'on', 'always'])}'")
        op.items = {int(batch): list(map(int, sums)) for batch, *sums in client.session.run(client.rng.choice(READS))}


ACTORS = [(append, 1), (write, 25), (read, 0.4)]


def check(ops):
    yield from (("P35", f"an append has replaced a key: {op}") for op in history.ok(ops["clash"]))
    writes, reads = [(op, op.batch, WHOLE) for op in ops["append"] + ops["add"]], [(op, op.items) for op in history.ok(ops["appended"])]
    for kind, what, op in history.growing("the appended table", writes, reads):
        yield {"lost or stale": "P1", "never written": "P45"}.get(kind, "P14"), f"{what}: {op}"
