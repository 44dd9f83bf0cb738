"""Numbered transactions over four tables, so that every answer is known exactly.

Transaction n of a feed is a pure function of the two numbers, and touches only that feed's keys. It also sets the
feed's row in `heads` to n. So a query that reads `heads` says which state it claims to see, and a plain map says what
the other tables must hold then. Every attempt leaves a receipt, which tells which of several attempts took effect.
"""

import hashlib
import random
import time
from functools import partial

from history import group, ok, rising

# For each feed: how many keys it has, the most rows in one COPY, and the pause between transactions.
FEEDS = {0: (50, 10, 0), 1: (3_000, 200, 0), 2: (200_000, 2_000, 0.05), 3: (400_000, 200_000, 8)}
PRIME = 1_000_003

TABLES = [
    "CREATE TABLE heads (feed INT PRIMARY KEY, n BIGINT)",
    "CREATE TABLE receipts (feed INT, n BIGINT, attempt INT, PRIMARY KEY (feed, n, attempt))",
    "CREATE TABLE items (feed INT, k BIGINT, a BIGINT, b BIGINT, pad TEXT, PRIMARY KEY (feed, k)) WITH (order_by = 'a')",
    "CREATE TABLE notes (id TEXT PRIMARY KEY, feed INT, n BIGINT) WITH (tablets = 3)",
    "INSERT INTO heads VALUES " + ", ".join(f"({feed}, 0)" for feed in FEEDS),
]

TOTALS = """
    SELECT 'head', feed, n, 0, 0, 0 FROM heads
    UNION ALL SELECT 'receipts', feed, count(*), max(n), 0, 0 FROM receipts GROUP BY feed
    UNION ALL SELECT 'notes', feed, count(*), sum(n), 0, 0 FROM notes GROUP BY feed
    UNION ALL SELECT 'items', feed, count(*), coalesce(sum(a), 0), coalesce(sum(b), 0), {} FROM items GROUP BY feed"""
MIXED = f"sum((k + 1) * (coalesce(a, 7) + 3 * coalesce(b, 5) + coalesce(length(pad), 1)) % {PRIME})"


def steps(feed, n):
    keys, most, _ = FEEDS[feed]
    rng = random.Random(f"{feed} {n}")
    key, value = partial(rng.randrange, keys), partial(rng.randrange, 1_000_000)
    changes = [(key(), value(), value(), rng.random() < 0.25) for _ in range(rng.randint(1, most))]
    steps = [
        ("copy", changes),
        ("replace", key(), value()),
        ("merge", key(), value()),
        ("claim", key(), value()),
        ("update", key()),
        ("delete", key()),
        ("reinsert", key(), value()),
    ]
    return rng.sample(steps, rng.randint(1, 4)) if most < 100_000 else [steps[0], rng.choice(steps[1:])]


def pad(a):
    return hashlib.sha512(b"%d" % a).hexdigest()[: 64 + a % 64]


def send(client, feed, step):
    """Returns the row count, for the steps whose count is promised."""
    insert = "INSERT INTO items (feed, k, b) VALUES (%s, %s, %s)"
    match step:
        case "copy", changes:
            client.copy(
                "items (feed, k, a, b, pad, _deleted)", ((feed, k, a, b, pad(a), gone) for k, a, b, gone in changes)
            )
        case "replace", k, b:
            client.run(insert, (feed, k, b))
        case "merge", k, b:
            client.run(insert + " ON CONFLICT (feed, k) DO UPDATE SET b = EXCLUDED.b", (feed, k, b))
        case "claim", k, b:
            return client.run(insert + " ON CONFLICT DO NOTHING", (feed, k, b))
        case "update", k:
            return client.run(
                f"UPDATE items SET a = a + 1 WHERE feed = {feed} AND k BETWEEN {k} AND {k + 20} AND b % 2 = 0"
            )
        case "delete", k:
            return client.run(f"DELETE FROM items WHERE feed = {feed} AND k BETWEEN {k} AND {k + 20} AND b % 3 = 0")
        case "reinsert", k, b:
            count = client.run("DELETE FROM items WHERE feed = %s AND k = %s", (feed, k))
            client.run(insert + " ON CONFLICT (feed, k) DO UPDATE SET b = EXCLUDED.b", (feed, k, b))
            return count


class Model:
    """One feed's rows after its first `n` transactions, and the row counts of the last."""

    def __init__(self, feed):
        self.feed, self.n, self.rows, self.sums, self.counts = feed, 0, {}, [0, 0, 0], []

    def put(self, k, row):
        for sign, (a, b, length) in [(sign, row) for sign, row in [(-1, self.rows.pop(k, None)), (1, row)] if row]:
            self.sums[0] += sign * (a or 0)
            self.sums[1] += sign * b
            self.sums[2] += sign * ((k + 1) * ((7 if a is None else a) + 3 * b + length) % PRIME)
        if row:
            self.rows[k] = row

    def near(self, first):
        return [(k, self.rows[k]) for k in range(first, first + 21) if k in self.rows]

    def apply(self, step):
        match step:
            case "copy", changes:
                for k, a, b, gone in changes:
                    self.put(k, None if gone else (a, b, 64 + a % 64))
            case "merge", k, b if k in self.rows:
                self.put(k, (self.rows[k][0], b, self.rows[k][2]))
            case "claim", k, _ if k in self.rows:
                return 0
            case kind, k, b:
                count = {"claim": 1, "reinsert": int(k in self.rows)}.get(kind)
                self.put(k, (None, b, 1))
                return count
            case "update", first:
                return len(
                    [
                        self.put(k, (None if a is None else a + 1, b, length))
                        for k, (a, b, length) in self.near(first)
                        if b % 2 == 0
                    ]
                )
            case "delete", first:
                return len([self.put(k, None) for k, (_, b, _) in self.near(first) if b % 3 == 0])

    def advance(self):
        self.n += 1
        self.counts = [self.apply(step) for step in steps(self.feed, self.n)]

    def answer(self, read):
        feed, n = self.feed, self.n
        rows = [["head", feed, n, 0, 0, 0]]
        if read.key is not None:
            return rows + [
                ["row", feed, k, a, b, 0] for k, (a, b, _) in self.near(read.key) if k <= read.key + read.span
            ]
        notes = range(max(1, n - 99), n + 1)
        rows += [["receipts", feed, n, n, 0, 0], ["notes", feed, len(notes), sum(notes), 0, 0]] if n else []
        items = ["items", feed, len(self.rows), *self.sums[:2], self.sums[2] if read.mixed else 0]
        return rows + ([items] if self.rows else [])


def begin(client, feed, n):
    client.run("BEGIN")
    client.run(f"SET LOCAL silt.source = 'feed{feed}'")
    client.run(f"SET LOCAL silt.sequence = {n}")


def write(feed, client):
    n, attempt = 1, 0
    for _ in client.rounds():
        attempt += 1
        with client.operation("feed", feed=feed, n=n, attempt=attempt) as op:
            begin(client, feed, n)
            client.run("INSERT INTO heads VALUES (%s, %s)", (feed, n))
            op.counts = [send(client, feed, step) for step in steps(feed, n)]
            client.copy(
                "notes (id, feed, n, _deleted)",
                [(f"{feed}/{n}", feed, n, False), (f"{feed}/{n - 100}", None, None, True)],
            )
            client.run("INSERT INTO receipts VALUES (%s, %s, %s)", (feed, n, attempt))
            client.commit()
        if op.outcome == "ok":
            if client.random.random() < 0.05:
                mischief(client, feed, n)
            n, attempt = n + 1, 0
            time.sleep(FEEDS[feed][2])


def mischief(client, feed, last):
    """A resend with other contents, a skipped sequence or a rollback. None may have any effect."""
    kind, n = client.random.choice(
        [("resend", client.random.randint(max(1, last - 3), last)), ("skip", 2 * last + 10**9), ("rollback", last + 1)]
    )
    with client.operation(kind, feed=feed, n=n):
        begin(client, feed, n)
        client.run(f"INSERT INTO receipts VALUES ({feed}, {n}, -1)")
        client.commit("ROLLBACK" if kind == "rollback" else "COMMIT")


def totals(client, op):
    op.key, op.mixed = None, client.random.random() < 0.5
    op.feeds, op.rows = list(FEEDS), client.query(TOTALS.format(MIXED if op.mixed else 0))


def read_totals(client):
    for _ in client.rounds(0.03):
        with client.operation("feed read") as op:
            client.run(f"SET silt.distribute = {client.random.choice(['auto', 'always'])}")
            totals(client, op)


def read_rows(client):
    for _ in client.rounds():
        feed = client.random.choice(list(FEEDS))
        key, span = client.random.randrange(FEEDS[feed][0]), client.random.choice([0, 20])
        where = f"k BETWEEN {key} AND {key + span}" if span else f"k = {key}"
        with client.operation("feed read", feeds=[feed], key=key, span=span) as op:
            op.rows = client.query(f"""SELECT 'head', feed, n, 0, 0, 0 FROM heads WHERE feed = {feed}
                                       UNION ALL SELECT 'row', feed, k, a, b, 0 FROM items WHERE feed = {feed} AND {where}""")


def read_repeatably(client):
    for _ in client.rounds():
        with client.operation("feed read") as first:
            client.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
            totals(client, first)
        op = first
        while op.outcome == "ok" and op.end < min(first.start + client.options.snapshot_seconds, client.deadline):
            time.sleep(2)
            with client.operation("read again", first.node, first=vars(first)) as op:
                op.mixed, op.rows = first.mixed, client.query(TOTALS.format(MIXED if first.mixed else 0))
        if op.outcome == "ok":
            client.connections.pop(first.node).close()


def read_receipts(client):
    for _ in client.rounds(10):
        with client.operation("receipts") as op:
            client.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
            op.retried = client.query("SELECT feed, n, attempt FROM receipts WHERE attempt <> 1")
            op.heads = client.query("SELECT feed, n FROM heads")
            client.run("COMMIT")
            op.sources = client.query("SELECT name, sequence FROM silt.sources")


WRITERS = [partial(write, feed) for feed in FEEDS]
READERS = [read_totals, read_totals, read_rows, read_repeatably, read_receipts]


def check(ops):
    for feed in FEEDS:
        yield from check_feed(feed, ops)
    for op in ok(ops["read again"]):
        if sorted(op.rows) != sorted(op.first["rows"]):
            yield "repeatable read", f"another answer after {op.start - op.first['start']:.0f} s", op
    for op in ok(ops["skip"]):
        yield "sequences", "a sequence that skips ahead was acknowledged", op


def check_feed(feed, ops):
    writes, reads = [op for op in ops["feed"] if op.feed == feed], []
    for op in ok(ops["feed read"]):
        heads = [row[2] for row in op.rows if row[:2] == ["head", feed]]
        if len(heads) == 1:
            reads.append((op, heads[0]))
        elif feed in op.feeds:
            yield "one version a key", f"feed {feed} has the heads {heads}", op
    sent = [(op, op.n) for op in writes]
    yield from rising(f"feed {feed}", sent, reads)
    yield from rising(
        f"source {feed}", sent, [(op, dict(op.sources).get(f"feed{feed}", 0)) for op in ok(ops["receipts"])]
    )

    attempts, winners = {(op.n, op.attempt): op for op in writes}, {}
    for read in ok(ops["receipts"])[-1:]:
        retried = {n: attempt for of, n, attempt in read.retried if of == feed}
        for n in range(1, dict(read.heads).get(feed, 0) + 1):
            winners[n] = attempts.get((n, retried.get(n, 1)))
            if not winners[n] or winners[n].outcome == "refused":
                yield "nothing written", f"a refused attempt at {n} of feed {feed} took effect", winners.pop(n) or read

    model, reads_at = Model(feed), group(reads, lambda read: read[1])
    for n in range(max((op.n for op in writes), default=0) + 1):
        for op, _ in reads_at[n]:
            if sorted(row for row in op.rows if row[1] == feed) != sorted(model.answer(op)):
                yield "one snapshot", f"feed {feed} at {n} should be {model.answer(op)}", op
        if n in winners and winners[n].counts != model.counts:
            yield "row counts", f"they should be {model.counts}", winners[n]
        model.advance()
