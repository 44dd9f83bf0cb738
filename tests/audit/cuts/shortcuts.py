"""Asks the orders of `tenants` a question twice in one snapshot: as a dashboard would, and with every shortcut turned off."""

import contextlib

import history
from network import Failed

PLAINLY = "reuse_aggregates rewrites key_filters fuse prune_blocks top_groups keep_layouts"
KEYS = ["tenant", "status", "date_trunc('hour', at)", "at::date", "amount / 7", "fee", "tenant, status"]
TOTALS = ["count(*)", "sum(amount)", "sum(fee)", "count(DISTINCT amount)", "max(at)", "count(fee)"]
ORDERS = ["at DESC", "amount", "fee DESC", "fee NULLS FIRST, note"]


def question(rng):
    """Its rows are the same whichever way ties fall, though their order may not be."""
    key, total, order, count = rng.choice(KEYS), rng.choice(TOTALS), rng.choice(ORDERS), rng.choice([1, 3, 20])
    since = f"at >= TIMESTAMP '2027-01-01' + interval '{rng.randrange(8 * 86400)} s'"
    rows = f"orders WHERE {rng.choice(['true', since, since, f'{since} AND tenant = {rng.randrange(5)}', 'amount > 65000'])}"
    rank = f"{rng.choice(['rank', 'dense_rank'])}() OVER (PARTITION BY {rng.choice(KEYS[:4])} ORDER BY {order})"
    opens = "TIMESTAMP '2027-01-02' + (n % 9 + rates.tenant) * interval '11 hours'"
    return rng.choice([
        f"SELECT {key}, {total} FROM {rows} GROUP BY {key} ORDER BY {total} DESC, {key} LIMIT {count}",
        f"SELECT {key}, {total} FROM {rows} GROUP BY {key} ORDER BY {key} {rng.choice(['', 'DESC'])} LIMIT {count}",
        f"SELECT count(*), sum(place), sum(amount) FROM (SELECT amount, {rank} AS place FROM {rows}) ranked WHERE place <= {count}",
        f"SELECT id, note FROM {rows} ORDER BY {order}, id LIMIT {count}",
        f"SELECT min(at), max(at) FROM {rows}",
        f"SELECT n, {total} FROM rates JOIN orders ON at >= {opens} AND at < {opens} + interval '1 hour' GROUP BY 1",
        f"SELECT tenant + n, {total} FROM rates JOIN (SELECT * FROM {rows}) some_orders USING (tenant) GROUP BY 1",
    ])


def compare(client):
    sql, distribute = question(client.rng), client.rng.choice(["auto", "auto", "always"])
    with client.operation("both ways", sql=sql, role=client.user, distribute=distribute) as op:
        client.session.run(f"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL app.tenant = {client.rng.randrange(5)}")
        client.session.run(f"SET LOCAL silt.distribute = {distribute}")
        op.quickly = sorted(client.rng.choice([client.session.run, client.session.pipeline])(sql), key=str)
        client.session.run("".join(f"SET LOCAL silt.{name} = off;" for name in PLAINLY.split()) + "SET LOCAL silt.distribute = never")
        op.plainly = sorted(client.session.run(sql), key=str)
    if not op.code:
        with contextlib.suppress(Failed):
            client.session.run("COMMIT")


def check(ops):
    for op in history.ok(ops["both ways"]):
        if op.quickly != op.plainly:
            yield "P16" if op.role == "silt" else "R1", f"a shortcut has changed an answer: {op}"
