"""Queries shaped like a dashboard's, on a table of several blocks that keeps changing.

Tiny tables never reach the scan's kernels or the reuse of aggregates. These do, and each is asked again after a write.
"""

from queries import KINDS, Generator, Node, listed
from tables import ADDED, COLUMNS, VALUES, history

COPIES = 200
# What each copy of a row has in these columns, so that their codes come in every width.
VARIED = {
    "id": "id + 10000 * copy", "i": "i + copy % 40", "g": "g + copy * 70001", "n": "n + copy * 0.25", "v": "v || (copy % 9)::text",
    "d": "d + copy", "t": "t + copy * INTERVAL '97 minutes'", "z": "z + copy * INTERVAL '11 minutes'",
}


def tables(seed, scale):
    return {f"a{seed}": 2400 * scale, f"b{seed}": 48, f"c{seed}": 8}


def long_history(random, sizes):
    first, *rest = history(random, sizes)
    facts, names = next(iter(sizes)), [name for name, _, _ in COLUMNS]
    copies = f"{facts}, (SELECT number::int AS copy FROM generate_series(1, {COPIES}) number) copies"
    grow = f"INSERT INTO {facts} ({', '.join(names)}) SELECT {', '.join(VARIED.get(name, name) for name in names)} FROM {copies}"
    return first + [grow], *rest


def change(random, sizes):
    table = random.choices(list(sizes), [8, 1, 1])[0]
    name, _, kind = random.choice(COLUMNS[1:])
    every = random.choice([211, 3001, 50021]) if sizes[table] > 100 else 7
    where = f"WHERE id % {every} = {random.randrange(every)}"
    is_delete = sizes[table] > 100 and random.random() < 0.3
    return f"DELETE FROM {table} {where}" if is_delete else f"UPDATE {table} SET {name} = {random.choice(VALUES[kind])} {where}"


class Tiles(Generator):
    def source(self, _):
        def scope(alias):
            return [(f"{alias}.{name}", kind) for name, _, kind in COLUMNS + [ADDED]]

        joined = self.tables[1:][: self.pick([0, 0, 0, 1, 1, 2])]
        joins = [f" JOIN {table} x{at} ON x{at}.id = x0.{self.pick('kihg')}" for at, table in enumerate(joined, 1)]
        return Node(f"{self.tables[0]} x0", *joins), sum((scope(f"x{at}") for at in range(len(joined) + 1)), []), ["x0.id"]

    def test(self, scope):
        kind = self.pick([kind for kind in KINDS if kind != "span"])
        plain = self.fill("({it} {=|<>|<|<=|>|>=|>=} {value})", it=lambda: self.column(kind, scope), value=lambda: self.value(kind))
        return Node(plain if self.chance(0.6) else self.expr("bool", scope, 1), kind="bool", simpler=["true"])

    def key(self, scope):
        kind = self.pick([kind for kind in KINDS if kind not in ("span", "float")])
        if kind in ("ts", "tz"):
            return self.fill("date_trunc('{hour|day|week|month}', {it})", it=lambda: self.column(kind, scope))
        return self.column(kind, scope)

    def statement(self):
        source, scope, [row] = self.source(0)
        rest = [" FROM ", source, " WHERE ", listed([self.test(scope) for _ in range(self.pick([0, 1, 1, 2, 3]))] or ["true"], " AND ")]
        is_grouped = self.chance(0.85)
        keys = [self.key(scope) for _ in range(self.pick([0, 1, 1, 1, 2]))]
        items = keys + [self.aggregate(self.pick(["int", "big", "big", "big", "num", "num", "text", "ts"]), scope) for _ in range(self.pick([1, 2, 3]))]
        if not is_grouped:
            items = [self.column(self.pick(["int", "big", "num", "text", "date", "ts", "tz"]), scope), row]
        elif keys:
            rest += [" GROUP BY ", listed(range(1, len(keys) + 1))]
        names = [f"c{index}" for index in range(len(items))]
        order = self.order(self.random.sample(names, len(names)) if is_grouped else names)
        limit = self.maybe(0.3 if is_grouped else 1, " ORDER BY ", order, self.fill(" LIMIT {1|7|50|900}"))
        return Node("SELECT ", listed(Node(item, f" AS {name}") for item, name in zip(items, names)), *rest, limit)
