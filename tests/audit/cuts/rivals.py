"""Clients whose writes meet a commit in doubt, a refill or a higher version, and a role that leaves its portals suspended."""

import struct
from time import monotonic as now

import history
from network import Failed, message

from .migrations import transact

ROWS, KEYS = 10, 6
TABLES = f"""
    SET search_path = own;
    CREATE TABLE doubts (id BIGINT PRIMARY KEY, is_kept BOOLEAN);
    CREATE TABLE refilled (k INT, n BIGINT);
    CREATE TABLE restocked (k BIGINT PRIMARY KEY, n BIGINT);
    INSERT INTO refilled SELECT k, 0 FROM generate_series(1, {ROWS}) k;
    INSERT INTO restocked SELECT -k, 0 FROM generate_series(1, {ROWS}) k;
    CREATE TABLE contested (k INT PRIMARY KEY, version BIGINT, id BIGINT) WITH (version_column = 'version');
    GRANT SELECT ON wide TO guest"""
RETRACTIONS = [
    "DELETE FROM doubts WHERE id = {}",
    "UPDATE doubts SET is_kept = false WHERE id = {}",
    "MERGE INTO doubts t USING (SELECT {} AS id) s ON t.id = s.id WHEN MATCHED THEN DELETE",
]
REFILLS = [
    ["LOCK refilled", "CREATE TABLE spare AS SELECT * FROM refilled", "TRUNCATE refilled", "INSERT INTO refilled SELECT * FROM spare", "DROP TABLE spare"],
    ["TRUNCATE restocked", f"INSERT INTO restocked SELECT {{}} * {ROWS} + k, 0 FROM generate_series(1, {ROWS}) k"],
]


def retract(client):
    """Takes back an insert that got `40003`, and tries until that is acknowledged."""
    with client.operation("doubt", id=next(client.workload.ids)) as doubt:
        doubt.at_stake = True
        client.session.run(f"INSERT INTO doubts VALUES ({doubt.id}, true)")
    while doubt.code == "40003" and client.session.is_open and not client.workload.over.is_set():
        with client.operation("retract", id=doubt.id, sql=client.rng.choice(RETRACTIONS).format(doubt.id)) as op:
            op.at_stake = True
            client.session.run(op.sql)
            op.tags = client.session.tags
            return


def refill(client):
    """Either table has the same number of rows afterwards, under other keys. Those of `refilled` keep their values."""
    with client.operation("refill") as op:
        transact(client, op, [sql.format(next(client.workload.ids)) for sql in client.rng.choice(REFILLS)])


def touch(client):
    with client.operation("touch", table=client.rng.choice(["refilled", "restocked"])) as op:
        op.at_stake = True
        client.session.run(f"UPDATE {op.table} SET n = n + 1")
        op.tags = client.session.tags


def contest(client):
    """Versions follow the clock, up to 200 ms out of order. A block waits a little before it commits."""
    rng, session, id = client.rng, client.session, next(client.workload.ids)
    row = [rng.randrange(KEYS), int((now() - rng.uniform(0, 0.2)) * 1e6), id]
    with client.operation("contest", row=row, how=rng.choice(["lone", "block"]), sent=now()) as op:
        upsert = f"INSERT INTO contested VALUES {tuple(row)} RETURNING *"
        op.at_stake = op.how == "lone"
        op.rows = session.run(upsert if op.how == "lone" else f"BEGIN; {upsert}")
        op.tag = session.tags[-1]
        if op.how == "block":
            client.workload.over.wait(rng.uniform(0, 0.2))
            op.at_stake, op.sent = True, now()
            session.run("COMMIT")


def execute(portal, rows):
    return message(b"E", portal + struct.pack("!i", rows)) + message(b"S")


def suspend(session, portal, sql):
    return session.exchange(message(b"P", b"\0" + sql.encode() + bytes(3)) + message(b"B", portal + bytes(7)) + execute(portal, 1))


def resume(client):
    """Reads one row through a portal, and the rest much later. It is judged as any other large result is."""
    with client.operation("stream", how="idle") as op:
        client.workload.spread(client)
        client.session.run("BEGIN")
        rows = suspend(client.session, b"p\0", "SELECT k, n, pad FROM wide")
        client.workload.over.wait(client.rng.uniform(2, 20))
        rows += client.session.exchange(execute(b"p\0", 0))
        client.session.run("COMMIT")
        op.found = [len(rows), len({row[0] for row in rows}), sorted({int(row[1]) for row in rows})]


def hoard(client):
    """Suspends ever smaller portals until none fits, and keeps them. Their statement counts as a write, and needs no privilege."""
    with client.operation("hoard", how="idle", portals=0) as op:
        client.session.run("BEGIN; SAVEPOINT s")
        rows = 200_000
        while rows and op.portals < 60:
            try:
                suspend(client.session, b"p%d\0" % op.portals, f"SELECT {', '.join(['currval(NULL)'] * 8)} FROM generate_series(1, {rows})")
                op.portals += 1
                client.session.run("SAVEPOINT s")
            except Failed as failure:
                if failure.code not in ("53000", "53200", "54000"):
                    raise
                rows //= 2
                client.session.run("ROLLBACK TO s")
        client.workload.over.wait(20)
        client.session.run("ROLLBACK")


ACTORS = [(retract, "silt", 0.2)] * 3 + [(refill, "silt", 0.3)] + [(touch, "silt", 0.3)] * 2 + [(contest, "silt", 0.1)] * 3 + [(resume, "guest", 1)]


def check_contests(ops, session):
    last = {int(k): [int(k), int(version), int(id)] for k, version, id in session.run("SELECT * FROM own.contested")}
    for k, writes in history.group(history.possible(ops), lambda op: op.row[0]).items():
        acknowledged = history.HighWater((op.end, op.row[1]) for op in history.ok(writes))
        sent = history.HighWater((op.start, op.row[1]) for op in writes)
        for op in history.ok(writes):
            if op.rows not in ([], [list(map(str, op.row))]) or op.tag != f"INSERT 0 {len(op.rows)}":
                yield "P39", f"it returned what it did not write: {op}"
            elif op.rows and acknowledged.before(op.sent) > op.row[1]:
                yield "P39", f"a returned row had been outranked before its commit: {op}"
            elif not op.rows and sent.before(op.end) <= op.row[1]:
                yield "P39", f"a row that nothing outranked was not returned: {op}"
        if history.ok(writes) and (last.get(k) not in [op.row for op in writes] or last[k][1] < acknowledged.before(history.NEVER)):
            yield "P33", f"key {k} ends as {last.get(k)}, and version {acknowledged.before(history.NEVER)} was acknowledged"


def check(ops, session):
    kept = {int(id) for [id] in session.run("SELECT id FROM own.doubts WHERE is_kept")}
    yield from (("P1", f"a commit in doubt took effect after {op}") for op in history.ok(ops["retract"]) if op.id in kept)
    yield from (("P1", f"the last read did not find {op}") for op in history.ok(ops["doubt"]) if op.id not in kept)
    yield from (("P24", f"a refill hid rows from {op}") for op in history.ok(ops["touch"]) if op.tags != [f"UPDATE {ROWS}"])
    yield from (("P25", f"a lone statement failed for a refill: {op}") for op in ops["touch"] if op.code and "meanwhile" in op.message)
    touches = [op for op in ops["touch"] if op.table == "refilled"]
    [[rows, low, high]] = session.run("SELECT count(*), min(n), max(n) FROM own.refilled")
    if int(rows) != ROWS or not len(history.ok(touches)) <= int(low) == int(high) <= len(history.possible(touches)):
        yield "P24", f"{len(history.ok(touches))} increments were acknowledged, and {rows} rows have {low} to {high}"
    yield from check_contests(ops["contest"], session)
    if ops["hoard"] and not ops["flood"]:
        starved = (op for kind in ["steady", "doubt", "add"] for op in ops[kind] if op.code and "fill this node's buffers" in op.message)
        yield from (("P57", f"a small write was refused for another role's portals: {op}") for op in starved)
