"""Many clients append to the same few rows. A row's text is then the order in which its updates took effect."""

import time

from history import NEVER, HighWater, group, ok, possible

TABLES = ["CREATE TABLE lists (k BIGINT PRIMARY KEY, items TEXT)"]

APPENDS = {
    "update": "UPDATE lists SET items = items || %(item)s WHERE k = %(k)s",
    "scan": "UPDATE lists SET items = items || %(item)s WHERE k + 0 = %(k)s",
    "upsert": "INSERT INTO lists VALUES (%(k)s, %(item)s) ON CONFLICT (k) DO UPDATE SET items = lists.items || EXCLUDED.items",
    "claim": "INSERT INTO lists VALUES (%(k)s, %(item)s) ON CONFLICT DO NOTHING",
}


def hot_key(client):
    return int(time.monotonic() * 2) - client.random.randrange(2)


def append(client):
    for n in client.rounds(0.005):
        how = client.random.choice(list(APPENDS))
        with client.operation("append", k=hot_key(client), item=f"{client.name}.{n}", how=how, count=None) as op:
            op.count = client.commit(APPENDS[how], {"k": op.k, "item": op.item + " "})


def read(client):
    for _ in client.rounds(0.005):
        with client.operation("list read", k=hot_key(client)) as op:
            op.rows = client.query("SELECT k, items FROM lists WHERE k = %s", (op.k,))


def read_all(client):
    for _ in client.rounds(20):
        with client.operation("list read", k=None) as op:
            op.rows = client.query("SELECT k, items FROM lists")


WRITERS = [append] * 3
READERS = [read, read_all]


def check(ops):
    appends, reads = group(ops["append"], lambda op: op.k), {}
    for op in ok(ops["list read"]):
        rows = dict(op.rows)
        if len(rows) != len(op.rows):
            yield "one version a key", "a key came twice", op
        for k in {*appends, *rows} if op.k is None else [op.k]:
            reads.setdefault(k, []).append((op, rows.get(k, "").split()))
    for k in reads:
        yield from check_list(k, appends[k], reads[k])


def check_list(k, appends, reads):
    last_read, order = max(reads, key=lambda read: len(read[1]))
    sent = {op.item: op for op in possible(appends) if op.count != 0}
    if len(set(order)) != len(order) or not set(order) <= set(sent):
        yield (
            "nothing written",
            f"list {k} has an item twice, or one that was refused or counted as 0: {order}",
            last_read,
        )
        return
    place = {item: i + 1 for i, item in enumerate(order)}
    # An acknowledged append that nobody saw comes after all that were seen.
    done = [(op.end, place.get(op.item, len(order) + 1)) for op in ok(sent.values())]
    length = HighWater(done + [(op.end, len(items)) for op, items in reads])
    for op, items in reads:
        if items != order[: len(items)]:
            yield "lost update", f"list {k} was {items}, and also {order}", op
        elif len(items) < length.before(op.start):
            yield "lost or stale", f"list {k} has {len(items)} items, but had {length.before(op.start)}", op
        elif any(sent[item].start > op.end for item in items):
            yield "never written", f"list {k} has an item that was not yet sent", op
    for item, at in place.items():
        if at <= length.before(sent[item].start):
            yield "real time", f"list {k} has {item} before an item that was there before it was sent", sent[item]
        if sent[item].how not in (("upsert", "claim") if at == 1 else ("upsert", "update", "scan")):
            yield "row counts", f"{item} cannot be item {at} of list {k}", sent[item]
    created = min((op.start for op in sent.values()), default=NEVER)
    for op in ok(appends):
        could_miss = created < op.end if op.how == "claim" else op.how != "upsert" and length.before(op.start) == 0
        if op.count != 1 and not (op.count == 0 and could_miss):
            yield "row counts", f"list {k}: a count of {op.count}", op
