"""Clients that race a `CHECK`, a role that may only add rows, a reload, a `LOCK`, a shared sequence and a view that hides rows."""

from collections import Counter
from time import monotonic as now

import history

from .migrations import transact

SLOTS_PER_S, SLOTS, STAGED_ROWS, SHOWN_ROWS = 3, 6000, 5, 500
TABLES = f"""
    SET search_path = own;
    CREATE TABLE spans (k INT PRIMARY KEY, low INT, high INT, CHECK (low <= high)) WITH (tablets = 2);
    INSERT INTO spans SELECT k * 2, 0, 100 FROM generate_series(0, {SLOTS // 2}) k;
    CREATE TABLE gated (id BIGINT PRIMARY KEY, v INT);
    CREATE TABLE claims (k INT PRIMARY KEY, id BIGINT);
    CREATE TABLE ranked_claims (k INT PRIMARY KEY, id BIGINT) WITH (version_column = 'id');
    GRANT INSERT ON claims, ranked_claims TO guest;
    CREATE TABLE stock (id BIGINT PRIMARY KEY);
    CREATE TABLE numbered (k BIGSERIAL PRIMARY KEY, id BIGINT);
    CREATE TABLE notes (k INT PRIMARY KEY, is_public BOOLEAN, note TEXT) WITH (tablets = 2);
    INSERT INTO notes SELECT k, k % 2 = 0, CASE k % 2 WHEN 0 THEN '1' ELSE 'hidden' END FROM generate_series(1, {2 * SHOWN_ROWS}) k;
    CREATE VIEW shown WITH (security_barrier) AS SELECT k, note FROM notes WHERE k IN (SELECT k FROM notes WHERE is_public);
    GRANT SELECT ON shown TO guest"""
ASKED_FOR = {("23514", "narrow"), ("23514", "pass"), ("23514", "gate"), ("23505", "claim")}
BLOCKS = {"gate", "reload", "lock", "stage"}
RELOADS = ["TRUNCATE stock", "DROP TABLE stock; CREATE TABLE stock (id BIGINT PRIMARY KEY)"]
RELOADS += ["ALTER TABLE stock RENAME TO sold; CREATE TABLE stock (id BIGINT PRIMARY KEY); DROP TABLE sold"]
PRYING = [
    "SELECT count(*) FROM shown WHERE note::int > 0",
    "SELECT count(*) FROM shown JOIN generate_series(1, 3) n ON note::int = n",
    "SELECT count(*) FROM (SELECT note::int AS n FROM shown UNION ALL SELECT 0) s WHERE n > 0",
    "SELECT count(*) FROM (SELECT k, note FROM shown GROUP BY k, note) s WHERE 1 / (1 - k % 2) > 0",
]


def slot(client):
    return int((now() - client.workload.cluster.zero) * SLOTS_PER_S)


def write(client, op, sql, data=""):
    """Sends it alone, or in a block that waits a little before it commits."""
    op.sql, op.how = sql, client.rng.choice(["lone", "block"])
    op.at_stake = op.how == "lone"
    client.session.run(sql if op.at_stake else f"BEGIN; {sql}", copy_data=data.encode())
    if op.how == "block":
        client.workload.over.wait(client.rng.uniform(0, 0.3))
        op.at_stake = True
        client.session.run("COMMIT")


def narrow(client):
    """A span begins as 0 to 100. Its `low` may become 60, or its `high` 40, but not both. Those with odd keys are not there at first."""
    k, (column, value, row) = slot(client), client.rng.choice([("low", 60, "60, 100"), ("high", 40, "0, 40")])
    upsert = f"INSERT INTO spans VALUES ({k}, {row}) ON CONFLICT (k) DO UPDATE SET {column} = EXCLUDED.{column}"
    update = f"UPDATE spans SET {column} = {value} WHERE k = {k}"
    merge = f"MERGE INTO spans USING (SELECT {k} AS n) s ON k = n WHEN MATCHED THEN UPDATE SET {column} = {value}"
    with client.operation("narrow", k=k, column=column) as op:
        write(client, op, upsert if k % 2 else client.rng.choice([upsert, update, merge]))


def pass_gate(client):
    rng, id = client.rng, next(client.workload.ids)
    with client.operation("pass", id=id, v=rng.choice([-1, 1, 1])) as op:
        statements = [f"INSERT INTO gated VALUES ({id}, {op.v})", "COPY gated FROM STDIN"]
        statements += [f"INSERT INTO gated VALUES ({id}, {op.v}) ON CONFLICT (id) DO UPDATE SET v = EXCLUDED.v"]
        write(client, op, rng.choice(statements), f"{id}\t{op.v}\n")


def gate(client):
    """Adds a check among writes that break it. One query then counts the rows that break it, if the catalog calls it valid."""
    add, purge = "ALTER TABLE gated ADD CONSTRAINT gate CHECK (v > 0)", "DELETE FROM gated WHERE v < 0"
    ways = [[purge, add], [f"{purge}; {add}"], [f"{add} NOT VALID", purge, "ALTER TABLE gated VALIDATE CONSTRAINT gate"]]
    with client.operation("gate", way=client.rng.choice(ways)) as op:
        client.session.run("ALTER TABLE gated DROP CONSTRAINT IF EXISTS gate")
        client.workload.over.wait(0.3)
        for sql in op.way:
            client.session.run(sql)
        client.workload.over.wait(0.4)
        [[op.breaches]] = client.session.run(
            "SELECT count(*) FROM gated, pg_constraint WHERE v::text LIKE '-%' AND conname = 'gate' AND convalidated"
        )


def claim(client):
    """The guest may only add rows. The owner, who may replace them, writes some of the same keys."""
    rng, k, id = client.rng, slot(client), next(client.workload.ids)
    table = "claims" if k % 2 or client.user != "guest" else "ranked_claims"
    with client.operation("claim", k=k, id=id, table=table, may_replace=client.user != "guest") as op:
        statements = [f"INSERT INTO {table} VALUES ({k}, {id})", f"INSERT INTO {table} SELECT {k}, {id}", f"COPY {table} FROM STDIN"]
        write(client, op, rng.choice(statements), f"{k}\t{id}\n")


def restock(client):
    with client.operation("restock", id=next(client.workload.ids)) as op:
        op.at_stake = True
        client.session.run(f"INSERT INTO stock VALUES ({op.id})")


def reload_or_lock(client):
    """Only this client empties the table. So once it has, every later write must be there until it does so again."""
    rng, session = client.rng, client.session
    with client.operation(rng.choice(["reload", "reload", "lock"]), id=next(client.workload.ids)) as op:
        op.sql = rng.choice(RELOADS) if op.kind == "reload" else "LOCK stock"
        session.run(f"BEGIN; {op.sql}")
        op.begun = now()
        first = session.run(f"INSERT INTO stock VALUES ({op.id})" if op.kind == "reload" else "SELECT count(*) FROM stock")
        client.workload.over.wait(rng.uniform(0, 0.3))
        op.counts = [first, session.run("SELECT count(*) FROM stock")] if op.kind == "lock" else [None, None]
        op.at_stake, op.sent = True, now()
        session.run("COMMIT")
    if op.outcome == "ok" and op.kind == "reload":
        client.workload.over.wait(0.3)
        with client.operation("stock", reload=op.id, begun=op.begun, sql=op.sql) as read:
            read.ids = [int(id) for [id] in session.run("SELECT id FROM stock")]


def stage(client):
    """Adds rows directly, or through a copy of the table whose keys come from the same sequence."""
    id = next(client.workload.ids)
    fill = f"INSERT INTO {{}} (id) SELECT {id} FROM generate_series(1, {STAGED_ROWS})"
    staged = [f"CREATE TABLE staged_{id} (LIKE numbered INCLUDING DEFAULTS)", fill.format(f"staged_{id}")]
    staged += [f"INSERT INTO numbered SELECT * FROM staged_{id}", f"DROP TABLE staged_{id}"]
    with client.operation("stage", id=id) as op:
        transact(client, op, client.rng.choice([staged, [fill.format("numbered")]]))


def annotate(client):
    """Keeps some of the hidden rows in the delta."""
    with client.operation("annotate"):
        client.session.run(f"INSERT INTO notes VALUES ({2 * client.rng.randrange(SHOWN_ROWS) + 1}, false, 'hidden')")


def pry(client):
    """Each condition fails for a hidden row."""
    with client.operation("pry", sql=client.rng.choice(PRYING)) as op:
        client.session.run(f"SET silt.distribute = {client.rng.choice(['never', 'always', 'shuffle'])}")
        op.rows = client.session.run(op.sql)


ACTORS = [(narrow, "silt", 0.1)] * 3 + [(pass_gate, "silt", 0.2)] * 2 + [(gate, "silt", 0.1)]
ACTORS += [(claim, "guest", 0.1)] * 3 + [(claim, "silt", 0.6), (restock, "silt", 0.3), (reload_or_lock, "silt", 0.1)]
ACTORS += [(stage, "silt", 0.3)] * 2 + [(annotate, "silt", 1), (pry, "guest", 0.5)]


def check_spans(ops, spans):
    for k, writes in history.group(ops, lambda op: op.k).items():
        narrowed = {column for column, value in zip(["low", "high"], spans.get(k, [])) if value in ("60", "40")}
        if len(narrowed) > 1:
            yield "P85", f"span {k} breaks its check after {writes}"
        elif not {op.column for op in history.ok(writes)} <= narrowed <= {op.column for op in history.possible(writes)}:
            yield "P85", f"span {k} ends as {spans.get(k)} after {writes}"
        for op in writes:
            if op.code == "23514" and not any(it.column != op.column and it.start < op.end for it in history.possible(writes)):
                yield "P85", f"a row that keeps its check was refused: {op}"


def check_gate(ops, rows):
    yield from (("P86", f"a valid check has rows that break it: {op}") for op in history.ok(ops["gate"]) if op.breaches != "0")
    for op in ops["pass"]:
        if op.v > 0 and (op.code == "23514" or op.outcome == "ok" and op.id not in rows):
            yield "P86", f"a row that keeps the check was refused or lost: {op}"
        elif op.outcome == "refused" and op.id in rows:
            yield "P45", f"a refused write left a row: {op}"


def check_claims(ops, holders):
    for key, writes in history.group(ops, lambda op: (op.table, op.k)).items():
        acknowledged, possible = history.ok(writes), history.possible(writes)
        added, replacing = [op for op in acknowledged if not op.may_replace], [op for op in possible if op.may_replace]
        allowed = replacing + ([] if history.ok(replacing) else added or possible)
        if len(added) > 1 or any(it.end < op.start for op in added for it in acknowledged):
            yield "P88", f"a role that may only add rows has written a key that existed: {acknowledged}"
        elif holders.get(key) not in [op.id for op in allowed] + [None] * (not acknowledged):
            yield "P88", f"{key} ends as {holders.get(key)} after {writes}"
        for op in writes:
            if op.code == "23505" and (op.may_replace or not any(it.start < op.end for it in possible)):
                yield "P88", f"a key that was free was refused: {op}"


def check_reloads(ops):
    writes = history.ok(ops["restock"])
    for op in history.ok(ops["reload"] + ops["lock"]):
        if op.counts[0] != op.counts[1] or any(op.begun < it.start and it.end < op.sent for it in writes):
            yield "P89" if op.kind == "reload" else "P90", f"it has committed, although another wrote the table meanwhile: {op}"
    for op in history.ok(ops["stock"]):
        due = [op.reload] + [it.id for it in writes if op.begun < it.start and it.end < op.start]
        if lost := set(due) - set(op.ids):
            yield "P89", f"a reload has lost the writes {lost}: {op}"


def check(ops, session):
    yield from check_spans(ops["narrow"], {int(k): span for k, *span in session.run("SELECT * FROM own.spans")})
    yield from check_gate(ops, {int(id) for [id] in session.run("SELECT id FROM own.gated")})
    tables = ["claims", "ranked_claims"]
    holders = {(table, int(k)): int(id) for table in tables for k, id in session.run(f"SELECT * FROM own.{table}")}
    yield from check_claims(ops["claim"], holders)
    yield from check_reloads(ops)
    staged = Counter(int(id) for [id] in session.run("SELECT id FROM own.numbered"))
    for op in ops["stage"]:
        if staged[op.id] not in {"ok": [STAGED_ROWS], "refused": [0], "unknown": [0, STAGED_ROWS]}[op.outcome]:
            yield "P91", f"{staged[op.id]} rows are left of {op}"
    for op in ops["pry"]:
        if (op.code or "").startswith("22") or op.outcome == "ok" and op.rows != [[str(SHOWN_ROWS)]]:
            yield "P92", f"a hidden row was read: {op}"
