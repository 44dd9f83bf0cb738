"""Batches of rows are added to tables that have no primary key, where a row that is written twice would show twice.

`heap` gets batches of equal rows, which are also updated. `rekeyed` has a primary key added and dropped under its writers.
`rebuilt` is locked, copied by `CREATE TABLE AS`, and replaced by its copy. A writer with a sequence number resends a batch until it is
acknowledged, and sometimes once more. One without never resends.
"""

import time
from functools import partial

from history import group, growing, ok

from .feeds import begin

PARTS = 16
PAUSES_S = {"heap": 0.03, "rekeyed": 0.15, "rebuilt": 0.6}
WRITERS_PER_TABLE = 2

TABLES = [f"CREATE TABLE {table} (batch BIGINT, i INT, attempt INT, touched INT DEFAULT 0)" for table in PAUSES_S]


def size(table, batch):
    return 3000 if table == "heap" and batch % 101 == 0 else 1 + batch % 5


def insert(client, op, sequence):
    rows = [(op.batch, 0 if op.table == "heap" else i, op.attempt) for i in range(size(op.table, op.batch))]
    target = f"{op.table} (batch, i, attempt)"
    if sequence:
        begin(client, f"{op.table}_batches", sequence)
    client.at_stake = not sequence
    op.how = client.random.choice(["values", "select", "copy"])
    if op.how == "copy":
        client.copy(target, rows)
    elif op.how == "values":
        client.run(f"INSERT INTO {target} VALUES {', '.join(map(str, rows))}")
    else:
        i = "0" if op.table == "heap" else "i"
        client.run(f"INSERT INTO {target} SELECT {op.batch}, {i}, {op.attempt} FROM generate_series(0, {len(rows) - 1}) i")
    if sequence:
        client.commit()


def write(table, writer, client):
    n, attempt, is_sequenced = 1, 0, writer == 0
    for _ in client.rounds():
        time.sleep(client.random.expovariate(1 / PAUSES_S[table]))
        attempt += 1
        with client.operation("batch", table=table, batch=n * WRITERS_PER_TABLE + writer, attempt=attempt) as op:
            insert(client, op, is_sequenced and n)
        if op.outcome == "ok" and table == "heap" and client.random.random() < 0.2:
            with client.operation("touch", batch=op.batch) as touch:
                touch.count = client.commit("UPDATE heap SET touched = touched + 1 WHERE batch = %s", (op.batch,))
        if not is_sequenced or (op.outcome == "ok" and client.random.random() < 0.9):
            n, attempt = n + 1, 0


def write_twins(client):
    """Batch 0 comes and goes. It is two rows with one key, unless the table has that key."""
    for _ in client.rounds(0.7):
        for sql in ["INSERT INTO rekeyed VALUES (0, 0, 0), (0, 0, 0)", "DELETE FROM rekeyed WHERE batch = 0"]:
            with client.operation("twins"):
                client.commit(sql)
            time.sleep(client.random.uniform(0, 0.2))


def rekey(client):
    has_key = False
    for _ in client.rounds(0.5):
        if has_key is not False:
            with client.operation("drop key") as op:
                client.commit("ALTER TABLE rekeyed DROP CONSTRAINT IF EXISTS rekeyed_pkey")
            has_key = False if op.outcome == "ok" else None
            continue
        with client.operation("add key", twins=None) as op:
            client.commit("ALTER TABLE rekeyed ADD PRIMARY KEY (batch, i)")
            time.sleep(0.3)
            op.twins = client.query("SELECT batch, i FROM rekeyed GROUP BY batch, i HAVING count(*) > 1")
        has_key = True


def rebuild(client):
    for _ in client.rounds(0.5):
        with client.operation("rebuild"):
            client.run("BEGIN")
            client.run("LOCK TABLE rebuilt")
            client.run("CREATE TABLE rebuilding AS SELECT * FROM rebuilt")
            client.run("DROP TABLE rebuilt")
            client.run("ALTER TABLE rebuilding RENAME TO rebuilt")
            client.commit()


def read(client):
    for n in client.rounds(0.1):
        for table in PAUSES_S:
            part = None if n % 50 == 1 else client.random.randrange(PARTS)
            with client.operation("batch read", table=table, part=part) as op:
                op.rows = client.query(
                    f"""SELECT batch, count(*), min(attempt), max(attempt), count(DISTINCT touched) > 1 FROM {table}
                        WHERE batch > 0 {"" if part is None else f"AND batch % {PARTS} = {part}"} GROUP BY batch"""
                )


WRITERS = [partial(write, table, writer) for table in PAUSES_S for writer in range(WRITERS_PER_TABLE)]
WRITERS += [write_twins, rekey, rebuild]
READERS = [read]


def check(ops):
    writes, reads = (group(some, lambda op: op.table) for some in [ops["batch"], ok(ops["batch read"])])
    for table in PAUSES_S:
        yield from growing(
            table,
            [(op, op.batch, [size(table, op.batch), op.attempt, op.attempt, False]) for op in writes[table]],
            [(op, {batch: contents for batch, *contents in op.rows}) for op in reads[table]],
            lambda batch: batch % PARTS,
        )
    for op in ok(ops["touch"]):
        if op.count != size("heap", op.batch):
            yield "row counts", "an update of equal rows did not count each of them once", op
    for op in ok(ops["add key"]):
        if op.twins:
            yield "one version a key", "a key came twice after it was made the primary key", op
