"""A table so large that each query node keeps the dead rows of only its own blocks. It is rewritten, and read at new and old snapshots.

One writer sends numbered transactions, and each sets a clock, which is the row of key -1. Every read has the clock beside its sums, so its answer is known.
"""

import contextlib
import time

import history
from network import Failed, ask

from .hasty import send_whole

SLAB, SLABS = 20_000, 150
TABLES = """CREATE TABLE strata (k BIGINT PRIMARY KEY, slab INT, n BIGINT, pad TEXT) WITH (tablets = 2, order_by = 'slab');
    INSERT INTO strata VALUES (-1, -1, 0);
    CREATE MATERIALIZED VIEW strata_sums AS
        SELECT slab, count(*) AS found, sum(k) AS keys, sum(n) AS n, sum(k * n) AS mixed FROM strata GROUP BY slab"""
CLOCK = " UNION ALL SELECT -1, n, 0, 0, 0 FROM {} WHERE k = -1"
SUMS = "SELECT slab, count(*), sum(k), sum(n), sum(k * n) FROM {} WHERE slab >= {} AND slab < {} GROUP BY slab"
VIEW = "SELECT * FROM {}_sums WHERE slab >= {} AND slab < {}"


class Strata:
    def __init__(self, ip):
        ask(ip, f"SET search_path = own; {TABLES}")
        for first in range(0, SLAB * SLABS, 500_000):
            ask(ip, f"INSERT INTO own.strata SELECT k, k / {SLAB}, 0, md5(k::text) FROM generate_series({first}, {first + 499_999}) k")
        self.rows = [0] * (SLAB * SLABS)
        self.states = [[(SLAB, sum(range(slab * SLAB, (slab + 1) * SLAB)), 0, 0) for slab in range(SLABS)]]
        self.unsent, self.snapshots, self.clones = None, [], []

    def actors(self, ips):
        actors = [(self.write, 0.15), (self.settle, 5), (self.mark, 10), (self.recall, 0.7), (self.keep, 1), (self.keep, 15)]
        return [(actor, ips, pause_s) for actor, pause_s in [*actors, *[(self.read, 0.25)] * 3]]

    def plan(self, rng):
        """Returns the next transaction, whose effect the model then has."""
        n, state = len(self.states), list(self.states[-1])
        if rng.random() < 0.2:
            slab, rest, value = rng.randrange(SLABS), rng.randrange(23), rng.choice([n, None])
            changes = [(k, value) for k in range(slab * SLAB, (slab + 1) * SLAB) if k % 23 == rest and self.rows[k] is not None]
            parts = [f"{f'UPDATE strata SET n = {n}' if value else 'DELETE FROM strata'} WHERE slab = {slab} AND k % 23 = {rest}"]
        else:
            skew = rng.choice([1, 1, 4])
            changes = [(int(rng.random() ** skew * len(self.rows)), rng.choice([n, n, None])) for _ in range(rng.choice([3, 500, 4000]))]
            data = "".join(f"{k}\t{k // SLAB}\t{n}\t{rng.getrandbits(128):x}\t{value is None}\n" for k, value in changes)
            parts = ["COPY strata (k, slab, n, pad, _deleted) FROM STDIN", data.encode()]
        for k, new in changes:
            (found, keys, total, mixed), old = state[k // SLAB], self.rows[k]
            more, gain = (new is not None) - (old is not None), (new or 0) - (old or 0)
            state[k // SLAB], self.rows[k] = (found + more, keys + more * k, total + gain, mixed + gain * k), new
        self.states.append(state)
        begin = ["BEGIN", "SET LOCAL silt.source = 'strata'", f"SET LOCAL silt.sequence = {n}"]
        return [*begin, *parts, f"INSERT INTO strata VALUES (-1, -1, {n})", "COMMIT"]

    def write(self, client):
        self.unsent = self.unsent or self.plan(client.rng)
        with client.operation("strata write", n=len(self.states) - 1) as op:
            op.at_stake = True
            send_whole(client.session, *self.unsent)
            self.unsent = None

    def settle(self, client):
        with client.operation("strata fold"):
            client.session.run("CHECKPOINT")

    def look(self, client, op, table="strata"):
        """One node reads little by itself, since it keeps the dead rows of whatever it has read."""
        rng = client.rng
        op.spread, op.reuse = rng.choice(["auto", "always", "always", "never"]), rng.choice(["off", "off", "on", "always"])
        op.first = rng.randrange(SLABS)
        op.last = min(SLABS, op.first + rng.choice([1, 3, 12]))
        if op.spread != "never" and rng.random() < 0.3:
            op.first, op.last = 0, SLABS
        op.is_view = table == "strata" and rng.random() < 0.15
        sql = ((VIEW if op.is_view else SUMS) + CLOCK).format(table, op.first, op.last, table)
        client.session.run(f"SET silt.distribute = {op.spread}; SET silt.reuse_aggregates = '{op.reuse}'")
        found = {int(slab): tuple(map(int, sums)) for slab, *sums in client.session.run(sql)}
        op.n = found.pop(-1)[0]
        due = {slab: self.states[op.n][slab] for slab in range(op.first, op.last)}
        op.wrong = [(slab, found.get(slab), due.get(slab)) for slab in found | due if found.get(slab) != due.get(slab)][:3]

    def read(self, client):
        with client.operation("strata read") as op:
            self.look(client, op)

    def keep(self, client):
        """Reads one snapshot again and again, while newer bitmaps are published."""
        with client.operation("strata read") as first:
            client.session.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
            self.look(client, first)
        if first.code:
            return
        until = time.monotonic() + client.rng.choice([5, 20, 90])
        while time.monotonic() < until and not client.workload.over.wait(client.rng.choice([0.5, 2, 9])):
            with client.operation("strata again", between=(first.n, first.n)) as op:
                self.look(client, op)
            if op.code:
                return
        with contextlib.suppress(Failed):
            client.session.run("COMMIT")

    def mark(self, client):
        """Makes a snapshot or a clone, which has a transaction from between its start and its end."""
        name, least = f"strata_{next(client.workload.ids)}", len(self.states) - 2
        is_clone = client.rng.random() < 0.3
        with client.operation("strata mark") as op:
            op.at_stake = True
            client.session.run(f"CREATE TABLE {name} CLONE strata" if is_clone else f"CREATE SNAPSHOT {name}")
            (self.clones if is_clone else self.snapshots).append((name, least, len(self.states) - 1))

    def recall(self, client):
        if marks := self.snapshots + self.clones:
            name, *between = mark = client.rng.choice(marks)
            with client.operation("strata past", name=name, between=between) as op:
                client.session.run("RESET silt.as_of")
                if mark in self.snapshots:
                    client.session.run(f"SET silt.as_of = '{name}'")
                self.look(client, op, "strata" if mark in self.snapshots else name)

    def check(self, ops):
        for kind, promise in [("strata read", "P14"), ("strata again", "P17"), ("strata past", "P104")]:
            for op in history.ok(ops[kind]):
                if op.wrong or kind != "strata read" and not op.between[0] <= op.n <= op.between[1]:
                    yield promise, f"a read of the large table is wrong: {op}"
        for name, some in history.group(history.ok(ops["strata past"]), lambda op: op.name).items():
            if len(clocks := {op.n for op in some}) > 1:
                yield "P104", f"{name} has been read at {clocks}"
        writes, reads = ([(op, op.n) for op in some] for some in (ops["strata write"], history.ok(ops["strata read"])))
        for _, what, op in history.rising("the clock", writes, reads):
            yield "P11", f"{what}: {op}"
