"""Clients whose DDL races with each other's and with writes, whose roles are revoked, and whose late changes meet old deletes."""

import bisect
import itertools
import json
from time import monotonic as now

import history

TABLES = """
    SET search_path = own;
    CREATE TABLE rebuilt (id BIGINT PRIMARY KEY, v BIGINT);
    INSERT INTO rebuilt VALUES (0, 0);
    CREATE TABLE prices (id BIGINT PRIMARY KEY, price BIGINT);
    CREATE TABLE receipts (id BIGINT PRIMARY KEY);
    CREATE TABLE nullable (k INT PRIMARY KEY, v INT);
    CREATE TABLE graves (k INT PRIMARY KEY, version BIGINT) WITH (version_column = 'version');
    INSERT INTO graves SELECT k, 1000000 FROM generate_series(1, 50) k;
    DELETE FROM graves;
    CREATE TABLE vault (k INT PRIMARY KEY, n INT);
    INSERT INTO vault VALUES (1, 0);
    CREATE ROLE keepers; GRANT USAGE ON SCHEMA own TO keepers; GRANT SELECT ON vault TO keepers"""
ASKED_FOR = {("23502", "null"), ("23502", "tighten"), ("42501", "pose"), ("28000", "pose")}
BLOCKS = {"migrate", "rename", "price", "found", "null", "tighten", "enrol"}
MIGRATIONS = [
    ["ALTER TABLE rebuilt ADD w BIGINT", "UPDATE rebuilt SET w = v", "ALTER TABLE rebuilt DROP v", "ALTER TABLE rebuilt RENAME w TO v"],
    ["ALTER TABLE rebuilt RENAME TO old", "CREATE TABLE rebuilt (id BIGINT PRIMARY KEY, v BIGINT)", "INSERT INTO rebuilt SELECT id, v FROM old", "DROP TABLE old"],
    ["LOCK rebuilt", "CREATE TABLE new (v BIGINT, id BIGINT PRIMARY KEY)", "INSERT INTO new SELECT v, id FROM rebuilt", "DROP TABLE rebuilt", "ALTER TABLE new RENAME TO rebuilt"],
]
REWRITES = [
    ["ALTER TABLE rebuilt ADD s SERIAL", "ALTER TABLE rebuilt DROP s"],
    ["ALTER TABLE rebuilt DROP CONSTRAINT rebuilt_pkey", "ALTER TABLE rebuilt ADD PRIMARY KEY (id)"],
    ["ALTER TABLE rebuilt ADD c TEXT DEFAULT 'c'", "ALTER TABLE rebuilt ALTER c TYPE CHAR(3)", "ALTER TABLE rebuilt DROP c"],
]
TALLIES = [
    "UPDATE rebuilt SET v = v + 1 WHERE id = 0",
    "INSERT INTO rebuilt (id, v) VALUES (0, 1) ON CONFLICT (id) DO UPDATE SET v = rebuilt.v + 1",
    "MERGE INTO rebuilt t USING (SELECT 0 AS id) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = v + 1",
]
renames, enrolments = itertools.count(1), [1]


def transact(client, op, statements):
    """Sends them as a block, a string or a pipeline, with a timeout or a cancel near the commit."""
    session, op.how = client.session, client.rng.choice(["block", "string", "pipeline"])
    if op.how == "block":
        for sql in ["BEGIN", *statements]:
            session.run(sql)
    with client.racing(op, 0.1):
        op.at_stake = True
        if op.how == "pipeline":
            session.pipeline(*statements)
        else:
            session.run("COMMIT" if op.how == "block" else "; ".join(statements))


def migrate(client):
    """Each migration leaves the rows as they were, so none may be lost or changed."""
    with client.operation("migrate") as op:
        transact(client, op, client.rng.choice(MIGRATIONS))


def rewrite(client):
    """The same, by statements for which Silt itself writes the whole table again."""
    with client.operation("migrate") as op:
        transact(client, op, client.rng.choice(REWRITES))


def review(client):
    """Reads the table twice in one snapshot, which may outlast a rewrite."""
    with client.operation("review") as op:
        op.first = client.session.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM rebuilt ORDER BY id")
        client.workload.over.wait(client.rng.uniform(0, 3))
        op.second = client.session.run("SELECT * FROM rebuilt ORDER BY id; COMMIT")


def add(client):
    with client.operation("add", id=next(client.workload.ids)) as op:
        op.at_stake = True
        client.session.run(f"INSERT INTO rebuilt (id, v) VALUES ({op.id}, {-op.id})")


def tally(client):
    """A lone statement adds one to a row of the table that is being migrated."""
    with client.operation("tally", sql=client.rng.choice(TALLIES)) as op:
        op.at_stake = True
        client.session.run(op.sql)
        op.tags = client.session.tags


def survey(client):
    with client.operation("survey", part=None) as op:
        op.rows = {int(id): v for id, v in client.session.run("SELECT id, v FROM rebuilt WHERE id > 0")}


def rename(client):
    """The name `price` passes to a new column. The old one is numbered after this rename."""
    with client.operation("rename", n=next(renames)) as op:
        op.at_stake = True
        client.session.run(f"ALTER TABLE prices RENAME price TO until_{op.n}; ALTER TABLE prices ADD price BIGINT")


def price(client):
    """The block has already written, so its node may be tempted to keep that statement's catalog."""
    with client.operation("price", id=next(client.workload.ids)) as op:
        client.session.run(f"BEGIN; INSERT INTO receipts VALUES ({op.id})")
        client.workload.over.wait(client.rng.random() * 0.3)
        op.sent = now()
        client.session.run(f"INSERT INTO prices (id, price) VALUES ({op.id}, {op.id})")
        op.at_stake = True
        client.session.run("COMMIT")


def found(client):
    """Several clients make one table at once, each with its own order of columns, and write to it."""
    with client.operation("found", id=next(client.workload.ids), table=f"founded_{int(now()) // 8}") as op:
        columns = client.rng.sample(["id BIGINT PRIMARY KEY", "v BIGINT", "w TEXT"], 3)
        create = f"CREATE TABLE IF NOT EXISTS {op.table} ({', '.join(columns)})"
        transact(client, op, [create, f"INSERT INTO {op.table} (id, v, w) VALUES ({op.id}, {-op.id}, 'w')"])


def null(client):
    with client.operation("null") as op:
        transact(client, op, [f"INSERT INTO nullable VALUES (1, {client.rng.choice(['NULL', '1', '1'])})"])


def tighten(client):
    """While the column is `NOT NULL` it has no null. Only this client changes that, so it knows when."""
    with client.operation("tighten", nulls=None) as op:
        client.session.run("ALTER TABLE nullable ALTER v DROP NOT NULL")
        client.workload.over.wait(0.3)
        client.session.run("ALTER TABLE nullable ALTER v SET NOT NULL")
        client.workload.over.wait(0.2)
        [[op.nulls]] = client.session.run(
            "SELECT count(*) FROM (SELECT row_to_json(t)::text AS j FROM nullable t) rows, pg_attribute"
            " WHERE j LIKE '%null%' AND attrelid = 'nullable'::regclass AND attname = 'v' AND attnotnull"
        )


def haunt(client):
    """Sends a change that is older than its key's delete."""
    with client.operation("haunt") as op:
        client.session.run(f"INSERT INTO graves VALUES ({client.rng.randint(1, 50)}, {next(client.workload.ids)})")
        op.rows = client.session.run("SELECT * FROM graves")


def enrol(client):
    """The guest is one of the keepers only while the number in the vault is odd."""
    with client.operation("enrol", n=enrolments[0]) as op:
        change = "GRANT keepers TO guest" if op.n % 2 else "REVOKE keepers FROM guest"
        op.at_stake = True
        client.session.run(f"BEGIN; SET LOCAL silt.source = 'vault'; SET LOCAL silt.sequence = {op.n}; {change}; INSERT INTO vault VALUES (1, {op.n}); COMMIT")
        enrolments[0] += 1


def pose(client):
    """Goes on reading as the role that it has set, for as long as it is let."""
    with client.operation("pose", seen=[]) as op:
        client.session.run("SET ROLE keepers")
        while len(op.seen) < 30 and not client.workload.over.wait(0.03):
            op.seen.append((now(), int(client.session.run("SELECT n FROM own.vault")[0][0])))


ACTORS = [(migrate, "silt", 0.5)] * 2 + [(add, "silt", 0.3)] * 2 + [(survey, "silt", 1), (rename, "silt", 1.5)]
ACTORS += [(price, "silt", 0.05)] * 2 + [(found, "silt", 0.1)] * 3 + [(null, "silt", 0.05), (tighten, "silt", 0.1)]
ACTORS += [(tally, "silt", 0.3)] * 2 + [(haunt, "silt", 0.5), (enrol, "silt", 0.4), (pose, "guest", 0.1)]
REWRITERS = [(rewrite, "silt", 0.5), (review, "silt", 0.3)]


def check_rows(name, writes, reads, contents):
    for _, what, _ in history.growing(name, [(op, op.id, contents(op.id)) for op in writes], [(op, op.rows) for op in reads]):
        yield "P36", what


def last_read(session, sql):
    start, rows = now(), {int(id): value for id, value in session.run(sql)}
    return history.Op(start=start, end=now(), rows=rows, part=None)


def check_prices(ops, session):
    """A value is in a column that was called `price` at some moment between its statement's start and its commit's end."""
    rows = {row["id"]: row for row in (json.loads(text) for [text] in session.run("SELECT row_to_json(p) FROM own.prices p"))}
    by_number = {op.n: op for op in ops["rename"]}
    # A rename in doubt may take effect after later ones, so the columns' own order says which came first.
    made = [by_number[int(name[6:])] for name in next(iter(rows.values()), {}) if name.startswith("until_")]
    columns = [f"until_{op.n}" for op in made] + ["price"]
    for op in ops["price"]:
        holders = [i for i, name in enumerate(columns) if rows.get(op.id, {}).get(name) is not None]
        if len(holders) not in {"ok": [1], "refused": [0], "unknown": [0, 1]}[op.outcome]:
            yield "P36", f"{len(holders)} columns hold the value of {op}"
        elif holders and any(it.outcome == "ok" and it.end < op.sent for it in made[holders[0] :]):
            yield "P37", f"{columns[holders[0]]} had been renamed before {op}"
        elif holders and op.outcome == "ok" and any(it.start > op.end for it in made[: holders[0]]):
            yield "P36", f"{columns[holders[0]]} was added after {op}"


def check(ops, session):
    reads = history.ok(ops["survey"]) + [last_read(session, "SELECT id, v FROM own.rebuilt WHERE id > 0")]
    yield from check_rows("rebuilt", ops["add"], reads, lambda id: str(-id))
    yield from (("P17", f"a snapshot has changed: {op}") for op in history.ok(ops["review"]) if op.first != op.second)
    [[total]] = session.run("SELECT v FROM own.rebuilt WHERE id = 0")
    if not len(history.ok(ops["tally"])) <= int(total) <= len(history.possible(ops["tally"])):
        yield "P24", f"{len(history.ok(ops['tally']))} increments were acknowledged, and {total} were made"
    yield from (("P24", f"a wrong count: {op}") for op in history.ok(ops["tally"]) if not op.tags[0].endswith(" 1"))
    yield from (("P25", f"a lone statement failed for a migration: {op}") for op in ops["tally"] if op.code and "meanwhile" in op.message)
    tables = {name for [name] in session.run("SELECT tablename FROM pg_tables WHERE schemaname = 'own'")}
    for table, writes in history.group(ops["found"], lambda op: op.table).items():
        sql = f"SELECT id, v || w FROM own.{table}" if table in tables else "SELECT 0, 0 WHERE false"
        yield from check_rows(table, writes, [last_read(session, sql)], lambda id: f"{-id}w")
    if left := tables & {"old", "new"}:
        yield "P27", f"a migration left {left}"
    yield from check_prices(ops, session)
    yield from (("P35", f"a column that is NOT NULL has a null: {op}") for op in history.ok(ops["tighten"]) if op.nulls != "0")
    yield from (("P33", f"a deleted row is back: {op}") for op in history.ok(ops["haunt"]) if op.rows)
    enrolled = sorted(op.end for op in history.ok(ops["enrol"]))
    for op in ops["pose"]:
        if any(n % 2 == 0 or n < bisect.bisect(enrolled, start) for start, n in op.seen):
            yield "P74", f"a read as a role that was revoked: {op}"
