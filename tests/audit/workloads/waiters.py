"""Readers share loads of freshly folded files, and some of them give up half way. The others must still be answered.

One writer raises `round` in every row at once, so each answer is known, and it never falls.
"""

from history import ok, rising

ROWS = 20_000

TABLES = [
    "CREATE TABLE waiters (k INT PRIMARY KEY, round INT, digest TEXT) WITH (tablets = 4)",
    f"INSERT INTO waiters SELECT k, 0, md5(k::text) FROM generate_series(1, {ROWS}) k",
]
QUERY = "SELECT count(DISTINCT digest), count(*), min(round), max(round) FROM waiters"


def write(client):
    for n in client.rounds(2):
        with client.operation("raise", round=n):
            client.commit("UPDATE waiters SET round = %(n)s WHERE round < %(n)s", {"n": n})


def read(client):
    for _ in client.rounds(0.1):
        with client.operation("patient read") as op:
            op.rows = client.query(QUERY)


def read_impatiently(client):
    for _ in client.rounds(0.03):
        with client.operation("hasty read") as op:
            client.run(f"SET statement_timeout = {client.random.randint(1, 80)}")
            op.rows = client.query(QUERY)


WRITERS = [write]
READERS = [read, read_impatiently, read_impatiently]


def check(ops):
    reads = []
    for op in ok(ops["patient read"] + ops["hasty read"]):
        [[digests, rows, lowest, highest]] = op.rows
        if digests != ROWS or rows != ROWS or lowest != highest:
            yield "one snapshot", "rows came or went, or only some of them were updated", op
        else:
            reads.append((op, highest))
    yield from rising("the round", [(op, op.round) for op in ops["raise"]], reads)
