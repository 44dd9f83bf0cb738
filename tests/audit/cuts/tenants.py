"""Orders with random keys, a few huge amounts and long texts, which roles read through row-level policies.

One writer sends numbered transactions. Each also sets the rates of a small table, which are the clock, and some change a policy or what it
looks up. Every read has the clock beside its groups, so its answer is known. Filters end on the edges of the model's cells, where many rows are.
"""

import bisect
import contextlib
import hashlib
import random
from collections import defaultdict, namedtuple

import history
import network
from network import Failed, Session, ask

from .hasty import send_whole

KEYS, TENANTS, DAYS = 400_000, 5, 8
LOADS, LOAD_ROWS = 3, 100_000
# One key in so many is looked up.
SOUGHT = 7
STATUSES = ["new", "paid", "sent", "lost in the post"]
# The least amount of each band. Two bytes hold the first two, and few rows are in the others.
BANDS = [-100, 5000, 65_436, 10**9, 10**12]
TABLES = f"""CREATE TABLE orders (id UUID PRIMARY KEY, tenant INT, status TEXT, amount BIGINT, at TIMESTAMP, fee NUMERIC(12, 2), note TEXT)
        WITH (tablets = 2, order_by = 'at');
    CREATE TABLE rates (tenant INT PRIMARY KEY, n BIGINT); INSERT INTO rates SELECT t, 0 FROM generate_series(0, {TENANTS - 1}) t;
    CREATE TABLE entitled (who TEXT PRIMARY KEY, tenant INT); INSERT INTO entitled VALUES ('partner', 0);
    CREATE USER viewer; CREATE USER partner; CREATE USER clerk; GRANT SELECT ON orders, rates, entitled TO viewer, partner, clerk;
    CREATE MATERIALIZED VIEW order_sums AS SELECT tenant, status, count(*) AS found, sum(amount) AS amount FROM orders GROUP BY tenant, status"""
POLICIES = """ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
    CREATE POLICY chosen ON orders FOR SELECT TO viewer USING (tenant = current_setting('app.tenant')::int);
    CREATE POLICY listed ON orders FOR SELECT TO partner USING (tenant IN (SELECT tenant FROM entitled WHERE who = current_user));
    CREATE POLICY named ON orders FOR SELECT TO clerk USING (tenant = 0)"""
ROLES = ["viewer", "partner", "clerk"]
NOTE = "repeat(md5(id::text || amount), ((amount + 100) % 4)::int + 1)"
Cell = namedtuple("Cell", "tenant status band day")
Sums = namedtuple("Sums", "found amount fees least most")
State = namedtuple("State", "cells partner clerk")
# Each has its SQL, and its value for some cells at a clock.
MEASURES = {
    "sum(amount)": lambda sums, n: sum(it.amount for it in sums),
    "sum(coalesce(fee, 0) * 100)::bigint": lambda sums, n: sum(it.fees for it in sums),
    "min(amount)": lambda sums, n: min(it.least for it in sums),
    "max(amount)": lambda sums, n: max(it.most for it in sums),
    "sum(n)": lambda sums, n: n * sum(it.found for it in sums),
    f"count(*) FILTER (WHERE note = {NOTE})": lambda sums, n: sum(it.found for it in sums),
    "count(*) FILTER (WHERE long = twin)": lambda sums, n: sum(it.found for it in sums),
}
# Each side of this join is larger than a query's memory on a node of 1 GiB.
TWINS = "(SELECT *, repeat(note, 12) AS long FROM orders) a JOIN (SELECT id, repeat(note, 12) AS twin FROM orders) b USING (id)"
JOINS = {"sum(n)": "orders JOIN rates USING (tenant)", "count(*) FILTER (WHERE long = twin)": TWINS}
GROUPS = {"'all'": lambda cell: "all", "status": lambda cell: cell.status, "tenant::text": lambda cell: str(cell.tenant)}
SINCE = ["at >= '{}'", "at >= '{}'", "at::date >= '{}'", "date_trunc('day', at) >= '{}'"]
SINCE += ["EXISTS (SELECT FROM entitled e WHERE at >= DATE '{}' + e.tenant / 100)"]


def uuid_of(k):
    digits = hashlib.md5(str(k).encode()).hexdigest()
    return "-".join(digits[a:b] for a, b in [(0, 8), (8, 12), (12, 16), (16, 20), (20, 32)])


def new_row(rng):
    band = rng.choices(range(4), [500, 500, 1, 0.2])[0]
    low, high = BANDS[band], BANDS[band + 1] - 1
    cell = Cell(int(rng.random() ** 2 * TENANTS), rng.choice(STATUSES), band, rng.randrange(DAYS))
    return cell, rng.choice([low, high]) if rng.random() < 0.02 else rng.randint(low, high), rng.choice([None, rng.randrange(10**4)])


def line_of(k, row, rng):
    if row is None:
        return uuid_of(k) + "\t\\N" * 6 + "\tt\n"
    (cell, amount, fee), id = row, uuid_of(k)
    second = rng.choice([0, 86_399]) if rng.random() < 0.02 else rng.randrange(86_400)
    at = f"2027-01-0{cell.day + 1} {second // 3600}:{second // 60 % 60}:{second % 60}.{(second * 7919) % 10**6:06}"
    note = hashlib.md5(f"{id}{amount}".encode()).hexdigest() * ((amount + 100) % 4 + 1)
    return "\t".join(map(str, [id, cell.tenant, cell.status, amount, at, "\\N" if fee is None else fee / 100, note, "f\n"]))


class Model:
    def __init__(self):
        self.rows, self.amounts, self.states = {}, defaultdict(list), [State({}, 0, 0)]
        self.versions = defaultdict(list)

    def commit(self, changes, **rights):
        cells, touched = dict(self.states[-1].cells), defaultdict(lambda: [0, 0])
        for k, new in changes:
            for row, sign in [(self.rows.pop(k, None), -1), (new, 1)]:
                if row:
                    cell, amount, fee = row
                    amounts, gains = self.amounts[cell], touched[cell]
                    bisect.insort(amounts, amount) if sign > 0 else amounts.pop(bisect.bisect_left(amounts, amount))
                    gains[0], gains[1] = gains[0] + sign * amount, gains[1] + sign * (fee or 0)
            if new:
                self.rows[k] = new
            if k % SOUGHT == 0:
                self.versions[k].append((len(self.states), new))
        for cell, (amount, fees) in touched.items():
            old = cells.pop(cell, Sums(0, 0, 0, 0, 0))
            if amounts := self.amounts[cell]:
                cells[cell] = Sums(len(amounts), old.amount + amount, old.fees + fees, amounts[0], amounts[-1])
        self.states.append(self.states[-1]._replace(cells=cells, **rights))

    def answer(self, op):
        state, groups = self.states[op.n], defaultdict(list)
        allowed = {"silt": None, "viewer": op.tenant, "partner": state.partner, "clerk": state.clerk}[op.role]
        if op.keys:
            rows = {k: next((row for n, row in reversed(self.versions[k]) if n <= op.n), None) for k in op.keys}
            return {uuid_of(k) + row[0].status: (1, row[1]) for k, row in rows.items() if row and allowed in (None, row[0].tenant)}
        for cell, sums in state.cells.items():
            if allowed in (None, cell.tenant) and cell.day >= op.day and op.bands[0] <= cell.band < op.bands[1]:
                groups[GROUPS[op.group](cell)].append(sums)
        return {group: (sum(it.found for it in sums), MEASURES[op.measure](sums, op.n)) for group, sums in groups.items()}


class Tenants:
    def __init__(self, ip, seed):
        ask(ip, f"SET search_path = own; {TABLES}")
        self.model, self.unsent, self.has_policies, rng = Model(), None, False, random.Random(seed)
        for first in range(0, LOADS * LOAD_ROWS, LOAD_ROWS):
            with contextlib.closing(Session(ip)) as session:
                session.run("SET search_path = own")
                send_whole(session, *self.transaction(*self.copy([(k, new_row(rng)) for k in range(first, first + LOAD_ROWS)], rng)))

    def actors(self, ips):
        return [(actor, ips, "silt", pause_s) for actor, pause_s in [(self.write, 0.1), (self.keep, 2), *[(self.read, 0.1)] * 2]]

    def bind(self, ips):
        """Returns the clients that policies bind."""
        ask(ips[0], f"SET search_path = own; {POLICIES}")
        self.has_policies = True
        return [(self.read, ips, role, 0.2) for role in ROLES]

    def copy(self, changes, rng):
        return changes, ["COPY orders (id, tenant, status, amount, at, fee, note, _deleted) FROM STDIN", "".join(line_of(*it, rng) for it in changes).encode()]

    def transaction(self, changes, parts, **rights):
        self.model.commit(changes, **rights)
        n = len(self.model.states) - 1
        rates = ", ".join(f"({tenant}, {n})" for tenant in range(TENANTS))
        return ["BEGIN", "SET LOCAL silt.source = 'tenants'", f"SET LOCAL silt.sequence = {n}", *parts, f"INSERT INTO rates VALUES {rates}", "COMMIT"]

    def plan(self, rng):
        rows, status, tenant, skew = self.model.rows, rng.choice(STATUSES), rng.randrange(TENANTS), rng.choice([1, 1, 6])
        restated = lambda k: (k, (rows[k][0]._replace(status=status), *rows[k][1:]))
        keys = lambda count: [int(rng.random() ** skew * KEYS) for _ in range(count)]
        how = rng.choices(["copy", "update", "conflict", "entitle", "policy"], [14, 1, 2, 1, self.has_policies])[0]
        if how == "entitle":
            return self.transaction([], [f"UPDATE entitled SET tenant = {tenant}"], partner=tenant)
        if how == "policy":
            return self.transaction([], [f"ALTER POLICY named ON orders USING (tenant = {tenant})"], clerk=tenant)
        if how == "update":
            low = rng.choice([rng.randrange(60_000), BANDS[2] - 10])
            changes = [restated(k) for k, row in rows.items() if low <= row[1] <= low + 20]
            return self.transaction(changes, [f"UPDATE orders SET status = '{status}' WHERE amount BETWEEN {low} AND {low + 20}"])
        if how == "conflict" and (live := [k for k in dict.fromkeys(keys(200)) if k in rows]):
            values = ", ".join(f"('{uuid_of(k)}', '{status}')" for k in live)
            sql = f"INSERT INTO orders (id, status) VALUES {values} ON CONFLICT (id) DO UPDATE SET status = EXCLUDED.status"
            return self.transaction(list(map(restated, live)), [sql])
        size = rng.choices([3, 47, 48, 700, 5000, 150_000], [20, 10, 10, 40, 10, 0.4])[0]
        return self.transaction(*self.copy([(k, new_row(rng) if rng.random() < 0.85 else None) for k in keys(size)], rng))

    def write(self, client):
        self.unsent = self.unsent or self.plan(client.rng)
        with client.operation("tenant write", n=len(self.model.states) - 1) as op:
            op.at_stake = True
            send_whole(client.session, *self.unsent)
            self.unsent = None

    def look(self, client, op):
        """Half of the queries are from a few that come again and again, as a dashboard's do. Some look rows up instead."""
        rng = random.Random(client.rng.randrange(6)) if client.rng.random() < 0.5 else client.rng
        op.role, op.tenant, op.group = client.user, client.rng.randrange(TENANTS), rng.choice(list(GROUPS))
        # The build that an upgrade starts from cannot spill a join, so it is not asked for the large one.
        weights = [12, 2, 1, 2, 3, 0.5, 0.4 * (network.SILT == network.LATEST)]
        op.measure, op.day = rng.choices(list(MEASURES), weights)[0], rng.choice([0, rng.randrange(DAYS)])
        op.bands = rng.choice([(0, 4), sorted(rng.sample(range(5), 2))])
        filters = [rng.choice(SINCE).format(f"2027-01-0{op.day + 1}")] * bool(op.day)
        filters += [f"amount >= {BANDS[op.bands[0]]} AND amount < {BANDS[op.bands[1]]}"] * (op.bands != (0, 4))
        tables = JOINS.get(op.measure, "orders")
        op.sql = f"SELECT {op.group}, count(*), {op.measure} FROM {tables} WHERE {' AND '.join(filters) or 'true'}"
        op.sql += " GROUP BY 1" * (op.group != "'all'")
        op.keys = [SOUGHT * client.rng.randrange(KEYS // SOUGHT) for _ in range(client.rng.choice([0, 0, 0, 1, 12]))]
        if op.keys:
            ids = ", ".join(f"'{uuid_of(k)}'" for k in op.keys)
            op.sql = f"SELECT id::text || status, (note = {NOTE})::int, amount FROM orders WHERE id IN ({ids})"
        op.sql += " UNION ALL SELECT 'clock', min(n), max(n) FROM rates"
        op.options = f"SET silt.distribute = {client.rng.choice(['auto', 'auto', 'always', 'never'])}; SET app.tenant = {op.tenant};"
        op.options += f"SET silt.reuse_aggregates = '{client.rng.choice(['off', 'on', 'on', 'always'])}'"
        client.session.run(op.options)
        rows = rng.choice([client.session.run, client.session.pipeline])(op.sql)
        op.groups = {group: (int(found), int(value or 0)) for group, found, value in rows if found != "0" or group == "clock"}
        op.n, op.latest = op.groups.pop("clock")

    def read(self, client):
        with client.operation("tenant read") as op:
            self.look(client, op)

    def keep(self, client):
        """Reads one snapshot again, behind what the node has cached since."""
        with client.operation("tenant read") as first:
            client.session.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
            self.look(client, first)
        for _ in range(0 if first.code else 8):
            client.workload.over.wait(client.rng.choice([0.2, 1, 4]))
            with client.operation("tenant again", first=first.n) as op:
                self.look(client, op)
            if op.code:
                return
        with contextlib.suppress(Failed):
            client.session.run("COMMIT")


def check(model, ops):
    for op in history.ok(ops["tenant read"] + ops["tenant again"]):
        if op.n != op.latest or op.n != getattr(op, "first", op.n):
            yield "P13" if op.kind == "tenant read" else "P17", f"the rates are not of one snapshot: {op}"
        elif op.groups != (due := model.answer(op)):
            yield "P16" if op.role == "silt" else "R1", f"the orders should be {due}: {op}"
    writes, reads = ([(op, op.n) for op in some] for some in (ops["tenant write"], history.ok(ops["tenant read"])))
    loaded = history.Op(start=0, end=0, outcome="ok"), LOADS
    for _, what, op in history.rising("the rates' clock", [loaded, *writes], reads):
        yield "P11", f"{what}: {op}"
