"""Lone `UPDATE`s that race to change the keys of the same few rows. Each also counts its rows up by one."""

from bisect import bisect_left

from history import HighWater, ok, possible

TOKENS = 6

TABLES = [
    "CREATE TABLE tokens (k BIGINT PRIMARY KEY, token INT, n BIGINT) WITH (tablets = 3)",
    f"INSERT INTO tokens SELECT t, t, 0 FROM generate_series(0, {TOKENS - 1}) t",
]


def move(client):
    rng = client.random
    for _ in client.rounds(0.03):
        first = rng.randrange(TOKENS)
        tokens = list(range(first, min(TOKENS, first + rng.choice([1, 3]))))
        # A key stays equal to its token modulo TOKENS, so no two collide.
        change = rng.choice(["", f", k = k + {TOKENS}", f", k = token + {TOKENS * rng.randrange(3)}"])
        sql = f"UPDATE tokens SET n = n + 1{change} WHERE token BETWEEN {first} AND {tokens[-1]}"
        with client.operation("move", tokens=tokens, sql=sql, rows=None) as op:
            if rng.random() < 0.5:
                op.count = client.commit(sql)
            else:
                client.at_stake = True
                op.rows = client.query(sql + " RETURNING token, n")
                op.count = len(op.rows)


def read(client):
    for _ in client.rounds(0.05):
        with client.operation("token read") as op:
            op.rows = client.query("SELECT token, n FROM tokens")


WRITERS = [move] * 3
READERS = [read]


def check(ops):
    for op in ok(ops["move"]):
        if op.count != len(op.tokens):
            yield "rows are checked again", "an update missed a row that met its predicate all along", op
    for op in ok(ops["token read"]):
        if sorted(token for token, _ in op.rows) != list(range(TOKENS)):
            yield "one version a key", "a token came twice, or is missing", op
    for token in range(TOKENS):
        moves = [op for op in possible(ops["move"]) if token in op.tokens]
        sent = sorted(op.start for op in moves)
        # One that missed a row is reported above, and need not be again at every later read.
        done = sorted(op.end for op in ok(moves) if op.count == len(op.tokens))
        seen = [(op, n) for op in ok(ops["token read"] + moves) for of, n in op.rows or [] if of == token]
        floor, returned = HighWater((op.end, n) for op, n in seen), set()
        for op, n in seen:
            own = op.kind == "move"
            if n - own < max(bisect_left(done, op.start), floor.before(op.start)):
                yield "lost or stale", f"token {token} is only at {n}", op
            elif n > bisect_left(sent, op.end):
                yield "never written", f"token {token} is at {n}, which is more than was sent", op
            elif own and n in returned:
                yield "lost update", f"two updates took token {token} to {n}", op
            if own:
                returned.add(n)
