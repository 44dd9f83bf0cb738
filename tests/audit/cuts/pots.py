"""Clients that race batches of updates on a few hot keys, while others sum the table from its rollup, from snapshots and from clones.

Each batch moves amounts among the rows and adds `STEPS` to the sum of `n`, so that sum says how many batches a reader has seen.
"""

import bisect

import history

from . import batches

ROWS, STEPS = 50_000, 6
TABLES = f"""
    CREATE TABLE own.pots (k INT PRIMARY KEY, g INT, v BIGINT, n BIGINT) WITH (tablets = 3);
    INSERT INTO own.pots SELECT k, k % 9, 0, 0 FROM generate_series(1, {ROWS}) k;
    CREATE MATERIALIZED VIEW own.pot_sums AS SELECT g, count(*) AS pots, sum(v) AS v, sum(n) AS n FROM own.pots GROUP BY g"""
SUMS = "SELECT count(*), sum(v), sum(n) FROM {}"


def stir(client):
    rng = client.rng
    amounts = [rng.randrange(1000) for _ in range(STEPS - 1)]
    sql = "UPDATE pots SET v = v + $2, n = n + 1, g = $3 WHERE k = $1"
    calls = [(sql, (rng.randint(1, rng.choice([4, ROWS])), amount, rng.randrange(12))) for amount in [*amounts, -sum(amounts)]]
    with client.operation("stir", how="pipeline") as op:
        request = batches.encode(client.session, calls)
        with client.racing(op, 0.05):
            op.at_stake = True
            client.session.exchange(request)
        op.tags = client.session.tags


def sum_pots(client):
    """Now and then it also scans at the same snapshot."""
    session, sql = client.session, client.rng.choice([SUMS.format("pots"), "SELECT sum(pots), sum(v), sum(n) FROM pot_sums"])
    with client.operation("pots", promise="P98") as op:
        if client.rng.random() < 0.8:
            op.rows = batches.send(session, [(sql, ())])
        else:
            session.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET LOCAL silt.reuse_aggregates = off")
            scanned = session.run(sql)
            client.workload.over.wait(client.rng.choice([0, 0, 3]))
            op.rows = scanned + session.run(f"SET LOCAL silt.reuse_aggregates = on; {sql}; COMMIT")


def freeze_pots(client):
    """A snapshot or a clone that is made under writes is one more read, which gives the same answer twice."""
    session, name = client.session, f"pots_{next(client.workload.ids)}"
    if client.rng.random() < 0.5:
        promise, make, table, drop = "P104", [f"CREATE SNAPSHOT {name}", f"SET silt.as_of = '{name}'"], "pots", f"DROP SNAPSHOT {name}"
    else:
        promise, make, table, drop = "P105", [f"CREATE TABLE {name} CLONE pots"], name, f"DROP TABLE {name}"
    with client.operation("pots", promise=promise) as op:
        op.rows = [row for sql in [*make, SUMS.format(table), SUMS.format(table), "RESET silt.as_of", drop] for row in session.run(sql)]
    if op.code:
        session.close()


ACTORS = [(stir, "silt", 0.1)] * 3 + [(sum_pots, "silt", 0.1)] * 2 + [(freeze_pots, "silt", 5)]


def check(ops, _session):
    yield from (("P101", f"a wrong count: {op}") for op in history.ok(ops["stir"]) if op.tags != ["UPDATE 1"] * STEPS)
    done, sent = sorted(op.end for op in history.ok(ops["stir"])), sorted(op.start for op in history.possible(ops["stir"]))
    reads = history.ok(ops["pots"])
    seen = history.HighWater((op.end, int(op.rows[0][2] or 0) // STEPS) for op in reads)
    for op in reads:
        count, total, steps = (int(value or 0) for value in op.rows[0])
        if (count, total, steps % STEPS) != (ROWS, 0, 0) or any(row != op.rows[0] for row in op.rows):
            yield op.promise, f"the pots do not add up: {op}"
        elif steps // STEPS < (due := max(bisect.bisect(done, op.start), seen.before(op.start))):
            yield op.promise, f"{due} batches were acknowledged or seen before {op}"
        elif steps // STEPS > bisect.bisect(sent, op.end):
            yield "P45", f"only {bisect.bisect(sent, op.end)} batches can have been made before {op}"
