"""Clients that each own a large table and a model of it. They write it in batches by key, and read it by key, from rollups and in the past.

A read counts as answered by a rollup only if `uses` in `silt.rollups` rose across it. No other client reads these tables.
"""

import contextlib
import copy
import time
from collections import Counter
from datetime import datetime, timedelta
from time import monotonic as now

import history

from . import batches

# Silt makes a rollup of its own only for a table of some 400,000 rows.
ROWS = {"declared": 120_000, "automatic": 480_000}
TIMES = [str(datetime.fromisoformat("2027-01-01") + timedelta(minutes=20 * slot)) for slot in range(96)]
PERIOD = 480
UPSERT = "INSERT INTO {} VALUES ($1, $2, $3, $4)"


def first_row(k):
    return k % 5, TIMES[k % 96], k % 32


def texts(values):
    return [None if value is None else str(value) for value in values]


class Till:
    """Holds the rows that have changed, and how many rows there are of each `(g, at, v)`."""

    def __init__(self, name, size, rng):
        self.name, self.size, self.rng, self.changed = name, size, rng, {}
        self.counts = Counter({first_row(k): size // PERIOD for k in range(PERIOD)})

    def copy(self, name=None):
        other = copy.copy(self)
        other.name, other.changed, other.counts = name or self.name, dict(self.changed), +self.counts
        return other

    def get(self, k):
        return self.changed.get(k, first_row(k) if 0 <= k < self.size else None)

    def put(self, k, row):
        for some, sign in [(self.get(k), -1), (row, 1)]:
            if some:
                self.counts[some] += sign
        self.changed[k] = row

    def some_key(self):
        return self.rng.randrange(-10, self.rng.choice([10, 300, self.size]))

    def change(self, how):
        """Makes one change by key. Returns its call, and the tag that is due."""
        rng, k = self.rng, self.some_key()
        old, new = self.get(k), (rng.randrange(7), rng.choice(TIMES), rng.choice([rng.randrange(32), rng.randrange(-99, 999)]))
        found = int(bool(old))
        sql, values, row, tag = {
            "upsert": (UPSERT, new, new, "INSERT 0 1"),
            "partial": (UPSERT + " ON CONFLICT (k) DO UPDATE SET v = EXCLUDED.v", new, (*(old or new)[:2], new[2]), "INSERT 0 1"),
            "if absent": (UPSERT + " ON CONFLICT DO NOTHING", new, old or new, f"INSERT 0 {1 - found}"),
            "add": ("UPDATE {} SET v = v + $2 WHERE k = $1", new[2:], old and (*old[:2], old[2] + new[2]), f"UPDATE {found}"),
            "move": ("UPDATE {} SET g = $2, at = $3 WHERE k = $1", new[:2], old and (*new[:2], old[2]), f"UPDATE {found}"),
            "delete": ("DELETE FROM {} WHERE k = $1", (), None, f"DELETE {found}"),
        }[how]
        self.put(k, row)
        return (sql.format(self.name), (k, *values)), tag

    def batch(self):
        hows = self.rng.choices(["upsert", "partial", "if absent", "add", "move", "delete"], k=self.rng.randint(1, 5))
        return [self.change(how) for how in hows for _ in range(self.rng.choice([1, 3, 40]))]

    def totals(self, key, keeps=lambda row: True):
        """Each group's key, count, sum, least, greatest and distinct count."""
        groups = history.group((row for row, count in self.counts.items() if count and keeps(row)), key)
        for group, rows in sorted(groups.items()):
            count, total = sum(self.counts[row] for row in rows), sum(self.counts[row] * row[2] for row in rows)
            values = {row[2] for row in rows}
            yield texts([group, count, total, min(values), max(values), len(values)])

    def aggregate(self, has_view=False):
        """A call, and the rows that are due."""
        since, g, sums = self.rng.choice(TIMES[:30]), self.rng.randrange(7), f"count(*), sum(v) FROM {self.name}"
        match self.rng.randrange(3 + has_view):
            case 0:
                sql = f"SELECT g, count(*), sum(v), min(v), max(v), count(DISTINCT v) FROM {self.name} GROUP BY 1 ORDER BY 1"
                return (sql, ()), list(self.totals(lambda row: row[0]))
            case 1:
                call = f"SELECT g, {sums} WHERE at >= $1 GROUP BY 1 ORDER BY 1", (since,)
                rows = self.totals(lambda row: row[0], lambda row: row[1] >= since)
            case 2:
                call = f"SELECT at::date, {sums} WHERE g = $1 GROUP BY 1 ORDER BY 1", (g,)
                rows = self.totals(lambda row: row[1][:10], lambda row: row[0] == g)
            case _:
                call, rows = (f"SELECT g, sum(n), sum(v) FROM {self.name}_hourly GROUP BY 1 ORDER BY 1", ()), self.totals(lambda row: row[0])
        return call, [row[:3] for row in rows]

    def look_ups(self):
        keys = [self.some_key() for _ in range(self.rng.choice([1, 20]))]
        calls = [(f"SELECT k, g, at, v FROM {self.name} WHERE k = $1", (k,)) for k in keys]
        return calls, [texts([k, *self.get(k)]) for k in keys if self.get(k)]


class Over(Exception):
    """The run has ended, or a step has failed in a way that no retry mends."""


class Cashier:
    def __init__(self, client, rollup):
        self.client, self.rng, self.rollup = client, client.rng, rollup
        self.till, self.number = Till(f"till_{next(client.workload.ids)}", ROWS[rollup], client.rng), 0
        self.snapshot = self.clone = None

    def attempts(self):
        while not self.client.workload.over.is_set():
            if self.client.workload.log_in(self.client):
                yield self.client.session
        raise Over

    def insist(self, how, send):
        """Repeats a step until it is acknowledged, on any node. `send` is told whether an earlier attempt may have taken effect."""
        may_be_resend = False
        for session in self.attempts():
            with self.client.operation("till", how=how, table=self.till.name, answers=[]) as op:
                send(session, op, may_be_resend)
            if op.outcome == "ok":
                return
            if op.code[:2] in ("0A", "22", "23", "25", "42", "55") and "the store refuses" not in op.message:
                raise Over
            may_be_resend |= op.outcome == "unknown"

    def alone(self, how, sql):
        self.insist(how, lambda session, *_: session.run(sql))

    def commit(self, how, sql="", batch=()):
        self.number += 1

        def send(session, op, may_be_resend):
            session.run(f"BEGIN; SET LOCAL silt.source = '{self.till.name}'; SET LOCAL silt.sequence = {self.number}; {sql}")
            if batch:
                calls, tags = zip(*batch)
                batches.send(session, calls)
                if not may_be_resend:
                    compare(op, "P101", calls, list(tags), session.tags)
            op.at_stake = True
            session.run("COMMIT")

        self.insist(how, send)

    def open(self):
        name, options = self.till.name, f"order_by = '{self.rng.choice(['at', 'at', 'k'])}', tablets = {self.rng.choice([1, 3])}"
        columns = "k INT PRIMARY KEY, g INT NOT NULL, at TIMESTAMP, v BIGINT" + " NOT NULL" * (self.rollup == "automatic")
        self.commit("create", f"CREATE TABLE {name} ({columns}) WITH ({options})")
        row = "k, k % 5, timestamp '2027-01-01' + k % 96 * interval '20 minutes', k % 32"
        self.commit("fill", f"INSERT INTO {name} SELECT {row} FROM generate_series(0, {self.till.size - 1}) k")
        self.alone("fold", "CHECKPOINT")
        if self.rollup == "declared":
            measures = "count(*) AS n, sum(v) AS v, min(v) AS low, max(v) AS high, count(DISTINCT v) AS kinds"
            query = f"SELECT g, date_trunc('hour', at) AS hour, {measures} FROM {name} GROUP BY 1, 2"
            self.commit("view", f"CREATE MATERIALIZED VIEW {name}_hourly AS {query}")

    def spoil(self):
        """A batch with a null `g` in its midst, of which nothing may stay."""
        calls = [call for call, _ in self.till.copy().batch()]
        calls.insert(self.rng.randint(0, len(calls)), (UPSERT.format(self.till.name), (1, None, TIMES[0], 1)))
        session = next(self.attempts())
        with self.client.operation("spoil"):
            batches.send(session, calls)

    def read(self, till, promise=None, as_of=None):
        session, is_present = next(self.attempts()), not promise
        uses = f"SELECT coalesce(sum(uses), 0) FROM silt.rollups WHERE table_name = '{till.name}'"
        with self.client.operation("till", how=f"read for {promise}" if promise else "scan", table=till.name, answers=[]) as op:
            session.run(f"SET silt.distribute = {self.rng.choice(['auto', 'always'])}" + f"; SET silt.as_of = '{as_of}'" * bool(as_of))
            call, due = till.aggregate(has_view=till.name == self.till.name and self.rollup == "declared")
            before = is_present and int(session.run(uses)[0][0])
            compare(op, promise or "P97", call, due, batches.send(session, [call]))
            if is_present and int(session.run(uses)[0][0]) > before:
                op.how = f"{self.rollup} rollup"
            calls, due = till.look_ups()
            compare(op, promise or "P102", calls, due, batches.send(session, calls))
            session.run("RESET silt.as_of")
        if op.code and as_of:
            session.close()

    def take_snapshot(self):
        name = f"{self.till.name}_{next(self.client.workload.ids)}"
        self.alone("snapshot", f"CREATE SNAPSHOT IF NOT EXISTS {name}")
        if self.snapshot:
            self.alone("drop snapshot", f"DROP SNAPSHOT IF EXISTS {self.snapshot[0]}")
        self.snapshot = name, self.till.copy()

    def restore(self):
        if self.snapshot:
            self.commit("restore", f"RESTORE TABLE {self.till.name} AS OF '{self.snapshot[0]}'")
            self.till = self.snapshot[1].copy()

    def make_clone(self):
        name = f"clone_{next(self.client.workload.ids)}"
        as_of, source = self.rng.choice([(None, self.till), (None, self.clone or self.till), self.snapshot or (None, self.till)])
        self.commit("clone", f"CREATE TABLE {name} CLONE {source.name}" + f" AS OF '{as_of}'" * bool(as_of))
        if self.clone:
            self.commit("drop", f"DROP TABLE {self.clone.name}")
        self.clone = source.copy(name)

    def undo(self):
        """The write just before the mistake is in no file or checkpoint."""
        if self.clone and self.client.workload.keeps_history:
            undrop, untruncate = ("DROP TABLE {}", "UNDROP TABLE {}"), ("TRUNCATE {}", "RESTORE TABLE {} BEFORE TRUNCATE")
            mistake, remedy = self.rng.choice([undrop, untruncate])
            self.commit("batch", batch=self.clone.batch())
            self.commit("mistake", mistake.format(self.clone.name))
            self.commit("undo", remedy.format(self.clone.name))
            self.read(self.clone, "P107")

    def vacuum(self):
        self.alone("vacuum", f"VACUUM FULL {self.till.name}")

    def work(self):
        self.open()
        rare, last_rare = [self.take_snapshot, self.make_clone], now()
        while True:
            time.sleep(0.2 * self.rng.random())
            self.spoil() if self.rng.random() < 0.1 else self.commit("batch", batch=self.till.batch())
            if now() > last_rare + 6:
                rare = rare or self.rng.sample([self.take_snapshot, self.restore, self.make_clone, self.undo, self.vacuum], 5)
                rare.pop(0)()
                last_rare = now()
            # Silt makes a rollup only where reads outweigh writes.
            for _ in range(2 if self.rollup == "declared" else 12):
                self.read(self.till)
            if self.snapshot and self.rng.random() < 0.2:
                self.read(self.snapshot[1], "P104", as_of=self.snapshot[0])
            if self.clone and self.rng.random() < 0.2:
                self.commit("batch", batch=self.clone.batch())
                self.read(self.clone, "P105")


def compare(op, promise, request, due, found):
    if found != due:
        op.answers.append((promise, request, due, found))


def mind_till(client, rollup):
    with contextlib.suppress(Over):
        Cashier(client, rollup).work()
    client.workload.over.wait(20)


ACTORS = [(lambda client, rollup=rollup: mind_till(client, rollup), "silt", 0) for rollup in ("declared", "declared", "automatic")]
ASKED_FOR = {("23502", "spoil")}


def describe(ops):
    return dict(Counter(op.how for op in history.ok(ops) if op.kind == "till"))


def check(ops, _session):
    yield from (("P101", f"a batch with a bad row was acknowledged: {op}") for op in history.ok(ops["spoil"]))
    for op in ops["till"]:
        for promise, request, due, found in op.answers:
            yield promise, f"{op.how} of {op.table} at {op.ip} gave {found} and not {due} for {request}"
