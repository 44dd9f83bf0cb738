"""Clients that each keep one table, and a model of it in Python, through random transactions of writes, DDL and savepoints.

Every transaction is numbered, and is sent until it is acknowledged. So the model is exact whatever fails, and each count and each
read has just one right answer: inside the transaction, after it on any node, and in a snapshot that is several transactions old.
"""

import contextlib
import copy
import hashlib
import itertools

import history
from network import Failed, Session

KEYS = 3000
WIDER = {
    "SMALLINT": ["INT", "REAL", "NUMERIC(12,2)"],
    "INT": ["BIGINT", "DOUBLE PRECISION", "NUMERIC(12,2)"],
    "BIGINT": ["NUMERIC(30,4)"],
    "REAL": ["DOUBLE PRECISION"],
    "NUMERIC(12,2)": ["NUMERIC(30,4)"],
    "VARCHAR(5)": ["TEXT"],
}


def literal(value):
    return "NULL" if value is None else f"'{value}'"


def numbers(rows):
    return [[None if value is None else int(float(value)) for value in row] for row in rows]


def digest(rows):
    return [len(rows), hashlib.md5(repr(rows).encode()).hexdigest(), rows[:3]]


class Book:
    """The model. A method that changes it yields the statements that do the same, each with its count and its data for `COPY`.

    Either `k` or its text `s` is the key. `v` is the version, if `is_versioned`. A row is never changed in place, so copies share rows.
    """

    promise, parse = None, staticmethod(numbers)

    def __init__(self, name, rng):
        self.name, self.rng, self.key, self.names = name, rng, "k", (f"c{i}" for i in itertools.count(3))
        self.is_versioned, self.rows, self.graves, self.time = rng.random() < 0.4, {}, {}, 0
        self.types, self.defaults = {"c0": "SMALLINT", "c1": "INT", "c2": "VARCHAR(5)"}, {"c0": None, "c1": 7, "c2": None}

    def copy(self):
        other = copy.copy(self)
        other.rows, other.graves, other.types, other.defaults = map(dict, [self.rows, self.graves, self.types, self.defaults])
        return other

    def create(self):
        options = f"order_by = '{self.rng.choice(['k', 'c0', 'c1, c2'])}', tablets = {self.rng.choice([1, 1, 3])}" + ", version_column = 'v'" * self.is_versioned
        yield f"CREATE TABLE {self.name} (k BIGINT PRIMARY KEY, s TEXT, v INT, c0 SMALLINT, c1 INT DEFAULT 7, c2 VARCHAR(5)) WITH ({options})", None, ""

    def some_columns(self):
        return self.rng.sample(list(self.types), self.rng.randint(1, len(self.types)))

    def some_keys(self):
        first = self.rng.randrange(self.rng.choice([30, KEYS]))
        return range(first, first + self.rng.choice([1, 1, 5, 40, 40, 600]))

    def proposal(self):
        """Some rows, and the list of their columns. Versions mostly rise."""
        rng, columns = self.rng, self.some_columns()
        self.time += 1
        value = lambda: None if rng.random() < 0.1 else rng.randrange(1000)
        rows = [{"k": k, "s": k, "v": max(0, self.time + rng.randint(-30, 3))} | {column: value() for column in columns} for k in self.some_keys()]
        return rows, ["k", "s", "v", *columns]

    def insert(self, rows, columns):
        values = ", ".join(f"({', '.join(literal(row[column]) for column in columns)})" for row in rows)
        return f"INSERT INTO {self.name} ({', '.join(columns)}) VALUES {values}"

    def put(self, row, deletes=False):
        """Returns whether the change takes effect."""
        k = row["k"]
        if self.is_versioned and row["v"] < (self.rows[k]["v"] if k in self.rows else self.graves.get(k, 0)):
            return False
        if deletes:
            self.rows.pop(k, None)
            self.graves[k] = row["v"]
        else:
            self.rows[k] = self.defaults | row
        return True

    def condition(self):
        """Its text, and the rows that it chooses."""
        keys, column, bound = self.some_keys(), self.rng.choice(list(self.types)), self.rng.randrange(1000)
        number = column + "::int" * (self.types[column] in ("VARCHAR(5)", "TEXT"))
        sql, test = self.rng.choice([
            (f"{self.key} = '{keys[0]}'", lambda row: row["k"] == keys[0]),
            (f"k BETWEEN {keys[0]} AND {keys[-1]}", lambda row: row["k"] in keys),
            (f"{number} BETWEEN {bound} AND {bound + 60}", lambda row: row[column] is not None and bound <= row[column] <= bound + 60),
            (f"{column} IS NULL AND k % 4 = {bound % 4}", lambda row: row[column] is None and row["k"] % 4 == bound % 4),
        ])
        return sql, [row for row in self.rows.values() if test(row)]

    # Writes.

    def counted(self, sql, have_won):
        """An upsert counts the changes that it sent, or with `RETURNING` those that won."""
        return (sql + " RETURNING k", sum(have_won), "") if self.rng.random() < 0.5 else (sql, len(have_won), "")

    def upsert(self):
        rows, columns = self.proposal()
        yield self.counted(self.insert(rows, columns), list(map(self.put, rows)))

    def feed(self):
        rows, columns = self.proposal()
        changes = [(row | {"k": (k := self.rng.choice(rows)["k"]), "s": k}, self.rng.random() < 0.3) for row in rows]
        data = "".join("\t".join("\\N" if row[column] is None else str(row[column]) for column in columns) + f"\t{deletes}\n" for row, deletes in changes)
        yield f"COPY {self.name} ({', '.join(columns)}, _deleted) FROM STDIN", len([self.put(*change) for change in changes]), data

    def partial_update(self):
        rows, columns = self.proposal()
        named = ["v", *self.rng.sample(columns[3:], self.rng.randint(1, len(columns) - 3))]
        have_won = [self.put(self.rows[row["k"]] | {column: row[column] for column in named} if row["k"] in self.rows else row) for row in rows]
        yield self.counted(f"{self.insert(rows, columns)} ON CONFLICT ({self.key}) DO UPDATE SET {', '.join(f'{it} = EXCLUDED.{it}' for it in named)}", have_won)

    def insert_new(self):
        rows, columns = self.proposal()
        yield self.insert(rows, columns) + " ON CONFLICT DO NOTHING", sum(row["k"] not in self.rows and self.put(row) for row in rows), ""

    def update(self):
        (condition, rows), target, source = self.condition(), *self.rng.choices(list(self.types), k=2)
        count = sum(self.put(row | {target: ((row[source] or 0) + row["k"]) % 1000}) for row in rows)
        yield f"UPDATE {self.name} SET {target} = (coalesce({source}::int, 0) + k) % 1000 WHERE {condition}", count, ""

    def delete(self):
        condition, rows = self.condition()
        yield f"DELETE FROM {self.name} WHERE {condition}", sum(self.put(row, deletes=True) for row in rows), ""

    def merge(self):
        keys, column, count = self.some_keys(), self.rng.choice(list(self.types)), 0
        for k in keys:
            old = self.rows.get(k)
            count += self.put(old | {column: k % 1000} if old else {"k": k, "s": k, "v": self.time}, deletes=bool(old) and k % 3 == 0)
        clauses = f"WHEN MATCHED AND n % 3 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET {column} = n % 1000"
        clauses += f" WHEN NOT MATCHED THEN INSERT (k, s, v) VALUES (n, n, {self.time})"
        yield f"MERGE INTO {self.name} USING (SELECT n FROM generate_series({keys[0]}, {keys[-1]}) n) g ON k = n {clauses}", count, ""

    def mirror_keys(self):
        keys = self.some_keys()
        if not self.is_versioned:
            rows, total = [self.rows.pop(k) for k in keys if k in self.rows], keys[0] + keys[-1]
            count = sum(self.put(row | {"k": total - row["k"], "s": total - row["k"]}) for row in rows)
            yield f"UPDATE {self.name} SET k = {total} - k, s = {total} - k WHERE k BETWEEN {keys[0]} AND {keys[-1]}", count, ""

    # DDL.

    def alter(self, action):
        return f"ALTER TABLE {self.name} {action}", None, ""

    def add_or_drop(self):
        if self.rng.randint(2, 6) > len(self.types):
            column, value = self.rng.choice([it for it in ["c0", "c1", next(self.names)] if it not in self.types]), self.rng.choice([None, self.rng.randrange(1000)])
            self.types[column], self.defaults[column] = self.rng.choice(list(WIDER)), value
            self.rows = {k: row | {column: value} for k, row in self.rows.items()}
            yield self.alter(f"ADD {column} {self.types[column]} DEFAULT {literal(value)}")
        elif len(self.types) > 1:
            column = self.rng.choice(list(self.types))
            del self.types[column], self.defaults[column]
            yield self.alter(f"DROP {column}")

    def widen(self):
        column = self.rng.choice(list(self.types))
        self.types[column] = self.rng.choice(WIDER.get(self.types[column], [self.types[column]]))
        yield self.alter(f"ALTER {column} TYPE {self.types[column]}")

    def set_default(self):
        column = self.rng.choice(list(self.types))
        self.defaults[column] = self.rng.choice([None, self.rng.randrange(1000)])
        yield self.alter(f"ALTER {column} SET DEFAULT {literal(self.defaults[column])}")

    def trade_names(self):
        if len(self.types) > 1:
            a, b = self.rng.sample(list(self.types), 2)
            trade = lambda values: values | {a: values[b], b: values[a]}
            self.types, self.defaults, self.rows = trade(self.types), trade(self.defaults), {k: trade(row) for k, row in self.rows.items()}
            yield from (self.alter(f"RENAME {old} TO {new}") for old, new in [(a, "spare"), (b, a), ("spare", b)])

    def change_key(self):
        if not self.is_versioned:
            self.key = "s" if self.key == "k" else "k"
            yield from map(self.alter, [f"DROP CONSTRAINT {self.name}_pkey", f"ADD PRIMARY KEY ({self.key})"])

    def truncate(self):
        self.rows, self.graves = {}, {}
        yield f"TRUNCATE {self.name}", None, ""

    def rolled_back(self):
        other, name = self.copy(), next(self.names)
        yield f"SAVEPOINT {name}", None, ""
        yield from other.steps()
        yield f"ROLLBACK TO {name}", None, ""

    # Reads, whose place for a count has their rows.

    def query(self):
        (condition, rows), columns = self.condition(), ["k", "s", "v", *self.types]
        if self.rng.random() < 0.6:
            condition, rows = self.rng.choice([(condition, rows), ("true", self.rows.values())])
            return f"SELECT {', '.join(columns)} FROM {self.name} WHERE {condition} ORDER BY k", sorted([row[it] for it in columns] for row in rows), ""
        # Its text seldom changes, so that its partial aggregates are reused.
        groups, column = history.group(self.rows.values(), lambda row: row["k"] % 3), min(self.types)
        due = [[n, len(rows), sum(row[column] or 0 for row in rows), max(row["v"] for row in rows)] for n, rows in sorted(groups.items())]
        return f"SELECT k % 3, count(*), coalesce(sum({column}::int), 0), max(v) FROM {self.name} GROUP BY 1 ORDER BY 1", due, ""

    def read_own_writes(self):
        if not self.is_versioned:
            yield self.query()

    WEIGHTS = {upsert: 8, feed: 6, partial_update: 10, insert_new: 3, update: 6, delete: 3, merge: 3, mirror_keys: 2, read_own_writes: 4}
    WEIGHTS |= {add_or_drop: 3, widen: 2, set_default: 1, trade_names: 1, change_key: 0.5, truncate: 0.2, rolled_back: 2}

    def steps(self):
        for method in self.rng.choices(list(self.WEIGHTS), list(self.WEIGHTS.values()), k=self.rng.choice([1, 1, 2, 4, 8])):
            yield from method(self)


def count_promise(book, sql):
    counts_what_it_sent = sql.startswith(("INSERT", "COPY")) and not sql.endswith(("DO NOTHING", "RETURNING k"))
    return "P87" if book.is_versioned and counts_what_it_sent else "P24"


def perform(client, session, step, promise):
    """Runs one statement, and keeps its answer beside the model's. With no promise, it is part of a resend, and has no answer to give."""
    sql, due, data = step
    rows = session.run(sql, copy_data=data.encode())
    if promise and isinstance(due, list):
        client.op.answers.append([client.book.promise or promise, sql, digest(due), digest(client.book.parse(rows))])
    elif promise and due is not None:
        client.op.answers.append([count_promise(client.book, sql), sql[:60] + " … " + sql[-150:], due, int(session.tags[0].split()[-1])])


def keep_book(client, model=Book):
    rng, session = client.rng, client.session
    if not hasattr(client, "book"):
        client.book = model(f"book_{next(client.workload.ids)}", rng)
        client.steps, client.number, client.may_be_resend, client.snapshot = list(client.book.create()), 1, False, None
    book = client.book
    with client.operation("book", table=book.name, number=client.number, answers=[]) as client.op:
        session.run(f"BEGIN; SET LOCAL silt.source = '{book.name}'; SET LOCAL silt.sequence = {client.number}")
        for step in client.steps:
            if not (client.may_be_resend and isinstance(step[1], list)):
                perform(client, session, step, None if client.may_be_resend else "P28")
        with client.racing(client.op, 0.3):
            client.op.at_stake = True
            session.run("COMMIT")
    if client.op.outcome != "ok":
        client.may_be_resend |= client.op.outcome == "unknown"
        return
    if rng.random() < 0.05:
        client.may_be_resend = True
        return
    read_book(client)
    client.steps, client.number, client.may_be_resend = list(book.steps()), client.number + 1, False


def read_book(client):
    """Reads the table on any node. That session may stay in its snapshot, and is then asked again later."""
    rng = client.rng
    with client.operation("book", table=client.book.name, number=client.number, answers=[]) as client.op:
        if client.snapshot and rng.random() < 0.2:
            (session, book), client.snapshot = client.snapshot, None
            with contextlib.closing(session):
                perform(client, session, book.query(), "P17")
        with contextlib.ExitStack() as stack:
            session = stack.enter_context(contextlib.closing(Session(rng.choice(client.ips))))
            session.run(f"SET search_path = own; SET silt.distribute = {rng.choice(['auto', 'always'])}; SET silt.reuse_aggregates = always")
            stays = not client.snapshot and rng.random() < 0.05
            session.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY" * stays)
            for _ in range(2):
                perform(client, session, client.book.query(), "P14")
            if stays:
                stack.pop_all()
                client.snapshot = session, client.book.copy()


ACTORS = [(keep_book, "silt", 0.05)] * 3


def check(ops, upgraded):
    """An older build counted only the changes that won."""
    for op in ops["book"]:
        for promise, sql, due, found in op.answers:
            if found != due and (promise != "P87" or op.start > upgraded):
                yield promise, f"at transaction {op.number} of {op.table}, {op.ip} gave {found} and not {due} for {sql}"
