"""A slow `UPDATE` of every row races quick ones of single rows. With a small ring, only the leader's memory of keys shows the conflict."""

import history

ROWS, HOT = 3000, 4
TABLES = f"""CREATE TABLE swept (k INT PRIMARY KEY, v INT, sweeps INT) WITH (tablets = 3);
    INSERT INTO swept SELECT k, 0, 0 FROM generate_series(0, {ROWS - 1}) k"""


def sweep(client):
    with client.operation("sweep") as op:
        sql = "UPDATE swept SET sweeps = sweeps + 1, v = v + 0"
        if client.rng.random() < 0.5:
            client.session.run(f"BEGIN; {sql}")
            client.workload.over.wait(client.rng.uniform(0, 3))
            sql = "COMMIT"
        op.at_stake = True
        client.session.run(sql)


def touch(client):
    with client.operation("touch", k=client.rng.randrange(HOT), v=next(client.workload.ids)) as op:
        op.at_stake = True
        client.session.run(f"UPDATE swept SET v = greatest(v, {op.v}) WHERE k = {op.k}")


def read(client):
    with client.operation("swept read") as op:
        rows = client.session.run(f"SELECT least(k, {HOT}), max(v), min(sweeps), max(sweeps) FROM swept GROUP BY 1 ORDER BY 1")
        op.values, op.sweeps = [int(row[1]) for row in rows], {int(count) for row in rows for count in row[2:]}


def check(ops):
    reads = history.ok(ops["swept read"])
    for op in reads:
        least = sum(it.end < op.start for it in history.ok(ops["sweep"]))
        most = sum(it.start < op.end for it in history.possible(ops["sweep"]))
        if len(op.sweeps) != 1 or not least <= min(op.sweeps) <= most:
            yield "P24", f"every row should have {least} to {most} sweeps: {op}"
    for k in range(HOT):
        writes = [(op, op.v) for op in ops["touch"] if op.k == k]
        yield from (("P24", f"{what}: {op}") for _, what, op in history.rising(f"row {k}", writes, [(op, op.values[k]) for op in reads]))
