"""Times, intervals and arrays are rewritten under a few keys. Every value follows from the row's number, through folds and rebuilds."""

from datetime import datetime, time, timedelta

from history import ok, rising

KEYS = 4

TABLES = [
    """CREATE TABLE kinds (k INT PRIMARY KEY, n INT, at TIME, span INTERVAL, stamp TIMESTAMP(3), numbers BIGINT[], words TEXT[])
       WITH (tablets = 2)"""
]


def values(n):
    numbers = [None if i == 2 else (n - i) * 10**12 for i in range(n % 5)]
    words = [None, "", "NULL", 'a "b", {c}\\', "é" * (n % 300)][: n % 6]
    some = [
        time(n % 24, n % 60, n % 59, n * 7919 % 10**6),
        timedelta(days=n % 800 - 400, microseconds=n * 104729),
        datetime(2027, 1, 1) + timedelta(milliseconds=n * 1001),
        numbers,
        words,
    ]
    return [None if n % 7 == i else value for i, value in enumerate(some)]


def write(client):
    for n in client.rounds(0.1):
        with client.operation("kind", n=n):
            client.at_stake = True
            if n % 3:
                client.copy("kinds", [[n % KEYS, n, *values(n)]])
            else:
                client.run("INSERT INTO kinds VALUES (%s, %s, %s, %s, %s, %s, %s)", [n % KEYS, n, *values(n)])


def read(client):
    for _ in client.rounds(0.1):
        with client.operation("kind read") as op:
            op.rows = [[k, n, repr(rest)] for k, n, *rest in client.query("SELECT * FROM kinds")]


WRITERS = [write]
READERS = [read]


def check(ops):
    reads = ok(ops["kind read"])
    for op in reads:
        if any(rest != repr(values(n)) for _, n, rest in op.rows) or len({k for k, _, _ in op.rows}) != len(op.rows):
            yield "values are kept", "a row is not what was written, or came twice", op
    for key in range(KEYS):
        writes = [(op, op.n) for op in ops["kind"] if op.n % KEYS == key]
        yield from rising(f"kind {key}", writes, [(op, {k: n for k, n, _ in op.rows}.get(key, 0)) for op in reads])
