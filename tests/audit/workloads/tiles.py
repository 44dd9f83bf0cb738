"""The same few aggregates, again and again with other literals, over a large table that keeps changing.

That is what makes a node reuse plans and partial aggregates. Transaction n is a pure function of n, as in `feeds`.
Some swap the names of two columns, or empty the table or drop it, so that anything remembered by name goes wrong.
"""

import random
import re
from collections import defaultdict
from functools import partial

from history import group, ok, rising

from .feeds import begin

ROWS, DAYS, SIDE, RELOAD_EVERY, SWAP_EVERY = 400_000, 8, 6, 250, 60
FACTS = "CREATE TABLE facts (k BIGINT PRIMARY KEY, day INT, a INT, b INT, amount BIGINT) WITH (order_by = 'day')"
TABLES = [
    FACTS,
    "CREATE TABLE zones (b INT PRIMARY KEY, zone INT)",
    "CREATE TABLE tile_head (one INT PRIMARY KEY, n BIGINT)",
    "INSERT INTO tile_head VALUES (1, 0)",
    f"INSERT INTO zones SELECT b, 0 FROM generate_series(0, {SIDE - 1}) b",
]

# The group, the rest of the query, and the same in Python: a cell's group, or None if it is filtered out.
SHAPES = [
    ("a", "", lambda day, a, b, zones, x: a),
    ("b", "WHERE day >= {x}", lambda day, a, b, zones, x: b if day >= x else None),
    ("day", "WHERE a = {x}", lambda day, a, b, zones, x: day if a == x else None),
    ("a", "WHERE b <> {x} AND day < {x} + 3", lambda day, a, b, zones, x: a if b != x and day < x + 3 else None),
    ("zone", "JOIN zones USING (b) WHERE a <= {x}", lambda day, a, b, zones, x: zones[b] if a <= x else None),
]
SETTINGS = {
    "silt.reuse_aggregates": ["on", "always", "always"],
    "silt.distribute": ["auto", "never", "always", "shuffle"],
    "plan_cache_mode": ["auto", "force_generic_plan"],
}


def steps(n):
    rng = random.Random(f"tiles {n}")
    if n % RELOAD_EVERY == 1:
        return [("load", n, ["TRUNCATE facts"] if n // RELOAD_EVERY % 2 else ["DROP TABLE facts", FACTS])]
    key, side = partial(rng.randrange, ROWS), partial(rng.randrange, SIDE)
    amount = partial(rng.choice, [None, rng.randrange(10**6), rng.randrange(-(10**7), 10**7)])
    changes = [(key(), rng.randrange(DAYS), side(), side(), amount(), rng.random() < 0.3) for _ in range(100)]
    steps = [("copy", changes), ("raise", key()), ("behead", key()), ("zone", side(), side()), ("regret", key())]
    return rng.sample(steps, 3) + [("swap",)] * (n % SWAP_EVERY == 0)


def send(client, step):
    """Returns the rows of `RETURNING`."""
    match step:
        case "load", n, emptying:
            for statement in emptying:
                client.run(statement)
            client.run(f"""INSERT INTO facts (k, day, a, b, amount)
                           SELECT k, k / {ROWS // DAYS}, k % {SIDE}, k / 7 % {SIDE}, (k + {n}) * 7919 % 1000003
                           FROM generate_series(0, {ROWS - 1}::bigint) k""")
        case "copy", changes:
            client.copy("facts (k, day, a, b, amount, _deleted)", changes)
        case "raise", k:
            sql = f"UPDATE facts SET amount = amount + 1 WHERE k BETWEEN {k} AND {k + 9} RETURNING k, amount"
            return sorted(client.query(sql))
        case "behead", k:
            sql = f"DELETE FROM facts WHERE k BETWEEN {k} AND {k + 3000} AND amount > 998000 RETURNING k, amount"
            return sorted(client.query(sql))
        case "zone", b, zone:
            client.run(f"UPDATE zones SET zone = {zone} WHERE b = {b}")
        case "regret", k:
            client.run("SAVEPOINT s")
            client.run(f"UPDATE facts SET amount = 0 WHERE k BETWEEN {k} AND {k + 99}")
            client.copy("facts (k, _deleted)", [(k + 100, True)])
            client.run("DELETE FROM zones")
            client.run("ROLLBACK TO s")
        case ("swap",):
            for old, new in ["ac", "ba", "cb"]:
                client.run(f"ALTER TABLE facts RENAME COLUMN {old} TO {new}")


class Model:
    def __init__(self):
        self.n, self.zones, self.returned = 0, [0] * SIDE, []
        self.fill([])

    def fill(self, rows):
        self.cell_of, self.cells, self.totals = {}, defaultdict(dict), {}
        for k, cell, amount in rows:
            self.put(k, cell, amount)

    def put(self, k, cell, amount=None):
        if old := self.cell_of.pop(k, None):
            del self.cells[old][k]
            self.totals.pop(old, None)
        if cell:
            self.cell_of[k], self.cells[cell][k] = cell, amount
            self.totals.pop(cell, None)

    def between(self, first, last):
        return [(k, self.cells[self.cell_of[k]][k]) for k in range(first, last + 1) if k in self.cell_of]

    def apply(self, step):
        match step:
            case "load", n, _:
                self.fill(
                    (k, (k // (ROWS // DAYS), k % SIDE, k // 7 % SIDE), (k + n) * 7919 % 1000003) for k in range(ROWS)
                )
            case "copy", changes:
                for k, day, a, b, amount, gone in changes:
                    self.put(k, None if gone else (day, a, b), amount)
            case "raise", first:
                rows = [[k, None if amount is None else amount + 1] for k, amount in self.between(first, first + 9)]
                for k, amount in rows:
                    self.put(k, self.cell_of[k], amount)
                return rows
            case "behead", first:
                rows = [[k, amount] for k, amount in self.between(first, first + 3000) if (amount or 0) > 998000]
                for k, _ in rows:
                    self.put(k, None)
                return rows
            case "zone", b, zone:
                self.zones[b] = zone
            case ("swap",):
                cells = self.cells.items()
                self.fill([(k, (day, b, a), amount) for (day, a, b), rows in cells for k, amount in rows.items()])

    def advance(self):
        self.n += 1
        self.returned = [self.apply(step) for step in steps(self.n)]

    def answer(self, read):
        groups = defaultdict(list)
        for cell, rows in self.cells.items():
            if rows and (name := SHAPES[read.shape][2](*cell, self.zones, read.x)) is not None:
                if cell not in self.totals:
                    amounts = [amount for amount in rows.values() if amount is not None]
                    self.totals[cell] = len(rows), len(amounts), sum(amounts), max(amounts, default=-(10**9))
                groups[name].append(self.totals[cell])
        return [
            [name, sum(rows), sum(amounts), sum(sums), max(highest) if read.extreme else 0]
            for name, totals in sorted(groups.items())
            for rows, amounts, sums, highest in [zip(*totals)]
        ]


def write(client):
    n, attempt = 1, 0
    for _ in client.rounds(0.1):
        attempt += 1
        with client.operation("tile", n=n, attempt=attempt) as op:
            begin(client, "tiles", n)
            client.run(f"INSERT INTO tile_head VALUES (1, {n})")
            op.returned = [send(client, step) for step in steps(n)]
            client.commit()
        if op.outcome == "ok":
            n, attempt = n + 1, 0


def ask(client, op):
    rng = client.random
    op.shape, op.x, op.extreme = rng.randrange(len(SHAPES)), rng.randrange(SIDE), rng.random() < 0.3
    op.settings = {name: rng.choice(values) for name, values in SETTINGS.items()}
    client.run("; ".join(f"SET {name} = '{value}'" for name, value in op.settings.items()))
    name, rest, _ = SHAPES[op.shape]
    measures = f"count(*), count(amount), sum(amount), {'max(amount)' if op.extreme else 0} AS highest"
    return f"SELECT {name}, {measures} FROM facts {rest.format(x=op.x)} GROUP BY {name}"


def read(client):
    for _ in client.rounds(0.02):
        with client.operation("tile read") as op:
            head, *op.rows = sorted(client.query(f"{ask(client, op)} UNION ALL SELECT -1, n, 0, 0, 0 FROM tile_head"))
            op.n = head[1]


def read_late(client):
    """From a snapshot that grows old, so that a node's summaries are often newer than the query."""
    for _ in client.rounds():
        with client.operation("tile snapshot") as first:
            client.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
            [[first.n]] = client.query("SELECT n FROM tile_head")
        op = first
        for _ in range(client.random.randrange(40)):
            if op.outcome == "ok":
                with client.operation("late tile read", first.node, n=first.n) as op:
                    op.rows = sorted(client.query(ask(client, op)))
        if op.outcome == "ok":
            client.connections.pop(first.node).close()


def explain(client):
    """Shows that the reads above do meet reuse."""
    for _ in client.rounds(1):
        with client.operation("tile plan") as op:
            plan = str(client.query("EXPLAIN ANALYZE " + ask(client, op)))
            op.reused = bool(re.search("summaries_reused=[1-9]", plan))


WRITERS = [write]
READERS = [read, read, read_late, explain]


def check(ops):
    fresh = ok(ops["tile read"] + ops["tile snapshot"])
    yield from rising("the tiles' head", [(op, op.n) for op in ops["tile"]], [(op, op.n) for op in fresh])
    reads = group(ok(ops["tile read"] + ops["late tile read"]), lambda op: op.n)
    # A later attempt may be a resend, which returns rows that it does not write.
    model, writes = Model(), {op.n: op for op in ok(ops["tile"]) if op.attempt == 1}
    for n in range(max((op.n for op in ops["tile"]), default=0) + 1):
        for op in reads[n]:
            if op.rows != model.answer(op):
                yield "reuse", f"at {n} it should be {model.answer(op)}", op
        if n in writes and writes[n].returned != model.returned:
            yield "returning", f"it should be {model.returned}", writes[n]
        model.advance()
