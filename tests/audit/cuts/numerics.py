"""Clients that write plain `NUMERIC`s of every scale and size, and compare each value, sum and average with a model, as text."""

import copy
import decimal
from decimal import Decimal

import history

from . import books

EXACT = decimal.Context(prec=10_000, rounding=decimal.ROUND_HALF_UP, traps=[])
PURSES = 8
TABLES = f"""
    SET search_path = own;
    CREATE TABLE purses (k INT PRIMARY KEY, x NUMERIC) WITH (tablets = 2, order_by = 'x');
    INSERT INTO purses SELECT k, 0 FROM generate_series(1, {PURSES}) k"""
# An older build makes this one, in a run that begins on it.
OLDER_TABLE = "CREATE TABLE own.heirloom (k INT PRIMARY KEY, x NUMERIC CHECK (x > 0)); INSERT INTO own.heirloom VALUES (1, 1.5)"


def some_number(rng):
    digits, scale = rng.choice([1, 3, 3, 9, 18, 19, 20, 38, 39, 70]), rng.choice([0, 0, 1, 2, 2, 4, 16, 17, 40])
    return EXACT.scaleb(Decimal(rng.randint(-(10**digits), 10**digits)), -scale)


def text(value):
    return None if value is None else format(value.copy_abs() if value.is_zero() else value, "f")


def total(values):
    result = Decimal(0)
    for value in values:
        result = EXACT.add(result, value)
    return result if values else None


def leading(value):
    """The place and the value of its first digit in base 10,000, by which PostgreSQL chooses a quotient's scale."""
    place = value.adjusted() // 4 if value else 0
    return place, int(EXACT.scaleb(value.copy_abs(), -4 * place))


def average(values):
    if not values or not (dividend := total(values)).is_finite():
        return total(values)
    (place, digit), (count_place, count_digit) = leading(dividend), leading(Decimal(len(values)))
    scale = max(16 - 4 * (place - count_place - (digit <= count_digit)), -dividend.as_tuple().exponent, 0)
    return EXACT.quantize(EXACT.divide(dividend, len(values)), Decimal(f"1e-{scale}"))


def order(value):
    return (1, 0) if value.is_nan() else (0, value)


class Ledger:
    """A model for `books.keep_book`. A key is spelled with ever other trailing zeros. `y` begins as a `NUMERIC(12,2)`, and is widened."""

    promise, parse, is_versioned = "P82", staticmethod(list), False

    def __init__(self, name, rng):
        self.name, self.rng, self.rows, self.is_wide = name, rng, {}, False

    def copy(self):
        other = copy.copy(self)
        other.rows = dict(self.rows)
        return other

    def create(self):
        options = f"order_by = '{self.rng.choice('kxy')}', tablets = {self.rng.choice([1, 3])}"
        yield f"CREATE TABLE {self.name} (k NUMERIC PRIMARY KEY, g INT, x NUMERIC, y NUMERIC(12,2), b BIGINT) WITH ({options})", None, ""

    def some_keys(self):
        first = self.rng.randrange(-300, 300)
        numbers = range(first, first + self.rng.choice([1, 5, 40, 200]))
        return [Decimal(f"{n / 4:.{self.rng.choice([2, 2, 3, 45])}f}") if n % 4 else Decimal(n // 4) for n in numbers]

    def some_row(self, k):
        """Only the last group has values that are not finite, so that the others' sums say something."""
        rng, g = self.rng, self.rng.randrange(4)
        x = Decimal(rng.choice(["NaN", "Infinity", "-Infinity"])) if g == 3 and rng.random() < 0.02 else some_number(rng)
        y = some_number(rng) if self.is_wide else Decimal(rng.randrange(10**6)).scaleb(-2)
        return {"k": k, "g": Decimal(g), "x": None if rng.random() < 0.05 else x, "y": y, "b": Decimal(rng.randrange(2**62, 2**63))}

    def insert(self, rows):
        values = ", ".join(f"({', '.join(books.literal(text(value)) for value in row.values())})" for row in rows)
        return f"INSERT INTO {self.name} VALUES {values}"

    def upsert(self):
        rows = list(map(self.some_row, self.some_keys()))
        self.rows |= {row["k"]: row for row in rows}
        yield self.insert(rows), len(rows), ""

    def feed(self):
        lines = []
        for k in self.some_keys():
            row, deletes = self.some_row(k), self.rng.random() < 0.3
            self.rows.pop(k, None) if deletes else self.rows.update({k: row})
            lines.append("\t".join(text(value) or "\\N" for value in row.values()) + f"\t{deletes}\n")
        yield f"COPY {self.name} (k, g, x, y, b, _deleted) FROM STDIN", len(lines), "".join(lines)

    def partial_update(self):
        rows = list(map(self.some_row, self.some_keys()))
        self.rows |= {row["k"]: self.rows.get(row["k"], row) | {"g": row["g"], "x": row["x"]} for row in rows}
        yield self.insert(rows) + " ON CONFLICT (k) DO UPDATE SET g = EXCLUDED.g, x = EXCLUDED.x", len(rows), ""

    def update(self):
        keys, amount = self.some_keys(), some_number(self.rng)
        rows = [self.rows[k] for k in keys if k in self.rows]
        self.rows |= {row["k"]: row | {"x": EXACT.add(row["x"], amount)} for row in rows if row["x"] is not None}
        yield f"UPDATE {self.name} SET x = x + {text(amount)} WHERE k BETWEEN {text(keys[0])} AND {text(keys[-1])}", len(rows), ""

    def delete(self):
        k = self.some_keys()[0]
        yield f"DELETE FROM {self.name} WHERE k = {text(k)}", int(bool(self.rows.pop(k, None))), ""

    def widen(self):
        self.is_wide = True
        yield f"ALTER TABLE {self.name} ALTER y TYPE NUMERIC", None, ""

    def query(self):
        if self.rng.random() < 0.5:
            column, (low, high) = self.rng.choice("kxy"), sorted(some_number(self.rng) for _ in range(2))
            rows = [row for _, row in sorted(self.rows.items()) if row[column] is not None]
            due = [list(map(text, row.values())) for row in rows if order(low) <= order(row[column]) <= order(high)]
            return f"SELECT * FROM {self.name} WHERE {column} BETWEEN {text(low)} AND {text(high)} ORDER BY k", due, ""
        due = []
        for g, rows in sorted(history.group(self.rows.values(), lambda row: row["g"]).items()):
            x, y, b = ([row[column] for row in rows if row[column] is not None] for column in "xyb")
            highest = EXACT.normalize(max(x, key=order)) if x else None
            due.append(list(map(text, [g, total(x), average(x), total(y), average(y), total(b), highest, Decimal(len(set(y)))])))
        aggregates = "sum(x), avg(x), sum(y), avg(y), sum(b), trim_scale(max(x)), count(DISTINCT y)"
        return f"SELECT g, {aggregates} FROM {self.name} GROUP BY g ORDER BY g", due, ""

    def read_own_writes(self):
        yield self.query()

    def steps(self):
        weights = {self.upsert: 8, self.feed: 6, self.partial_update: 6, self.update: 6, self.delete: 3}
        weights |= {self.read_own_writes: 3, self.widen: 0.3}
        for method in self.rng.choices(list(weights), list(weights.values()), k=self.rng.choice([1, 1, 2, 4])):
            yield from method()


def reckon(client):
    books.keep_book(client, Ledger)


def pay(client):
    """Moves an amount between two purses, as others do at the same time."""
    payer, payee = client.rng.sample(range(1, PURSES + 1), 2)
    with client.operation("pay", amount=text(some_number(client.rng))) as op:
        op.at_stake = True
        client.session.run(f"UPDATE purses SET x = x + {op.amount} * CASE k WHEN {payer} THEN -1 ELSE 1 END WHERE k IN ({payer}, {payee})")
        op.tags = client.session.tags


def count_purses(client):
    """Sums them in the table, or after an export and a load."""
    session, id = client.session, next(client.workload.ids)
    with client.operation("purses") as op:
        client.workload.spread(client)
        table = "purses"
        if client.rng.random() < 0.2:
            table, place = f"purses_{id}", f"'s3://audit/own/purses/{id}/' (FORMAT parquet)"
            for sql in [f"COPY purses TO {place}", f"CREATE TABLE {table} (LIKE purses)", f"COPY {table} FROM {place}"]:
                session.run(sql)
        op.rows = session.run(f"SELECT count(*), trim_scale(sum(x)) FROM {table}")


ACTORS = [(reckon, "silt", 0.1)] * 2 + [(pay, "silt", 0.2)] * 2 + [(count_purses, "silt", 0.5)]


def check_older_table(session):
    """Its column keeps 16 places until it is widened, and its check is still not enforced."""
    session.run("INSERT INTO own.heirloom VALUES (2, -2.5)")
    session.run("ALTER TABLE own.heirloom ALTER x TYPE NUMERIC")
    session.run("INSERT INTO own.heirloom VALUES (3, 3.5)")
    if (rows := session.run("SELECT x FROM own.heirloom ORDER BY k")) != [["1.5" + "0" * 15], ["-2.5" + "0" * 15], ["3.5"]]:
        yield "P84", f"a table from before the upgrade has {rows}"


def check(ops, _session):
    yield from (("P24", f"a wrong count: {op}") for op in history.ok(ops["pay"]) if op.tags != ["UPDATE 2"])
    yield from (("P82", f"the purses do not add up: {op}") for op in history.ok(ops["purses"]) if op.rows != [[str(PURSES), "0"]])
