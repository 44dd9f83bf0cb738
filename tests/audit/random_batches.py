"""Sends the same random pipelines of prepared statements to Silt and to PostgreSQL, and compares each result and the table. It needs root.

    SILT=target/release/silt python tests/audit/random_batches.py --seed 7

A pipeline changes a few keys many times, has `Sync`s, savepoints and settings in its midst, and often fails half-way.
"""

import argparse
import random
from collections import Counter

from psycopg import pq

import cuts  # noqa: F401 (It puts tests/bugs on the path.)
from harness import Cluster, Postgres
from netfaults import isolate

# Some of each are spellings of one key, and the last two are never stored.
KEYS = {
    "INT": ["1", "01", "2", "3", "4", " 4", "5", None, "3000000000"],
    "NUMERIC(4,1)": ["1", "1.0", "1.04", "1.5", "1.50", "2", "1.96", None, "1000"],
    "VARCHAR(2)": ["a", "a ", "ab", "ab  ", "", "é", "B", None, "abc"],
    "TIMESTAMPTZ": ["2027-01-01", "2027-01-01 00:00+00", "2027-01-01 05:00+00", "infinity", "-infinity", "2027-01-02", None, "x"],
}
INSERT = "INSERT INTO {t} (k, v) VALUES ($1, $2) ON CONFLICT "
CHANGES = [
    INSERT + "(k) DO UPDATE SET v = EXCLUDED.v, w = EXCLUDED.w, s = EXCLUDED.s",
    INSERT + "(k) DO UPDATE SET v = EXCLUDED.v",
    INSERT + "(k) DO UPDATE SET v = {t}.v + EXCLUDED.v",
    INSERT + "(k) DO UPDATE SET w = EXCLUDED.v WHERE {t}.v < EXCLUDED.v",
    INSERT + "DO NOTHING",
    INSERT + "DO NOTHING RETURNING k, w",
    "UPDATE {t} SET v = $2 WHERE k = $1",
    "UPDATE {t} SET w = $2 WHERE $1 = k",
    "UPDATE {t} SET s = $2, w = DEFAULT WHERE k = $1",
    "UPDATE {t} SET v = v + $2 WHERE k = $1",
    "UPDATE {t} SET v = w, w = v WHERE k = $1",
    "UPDATE {t} SET v = $2 WHERE k = $1 AND v < $2",
    "UPDATE {t} SET w = $2 WHERE k = $1 RETURNING *",
    "UPDATE {t} SET v = $2, k = $3 WHERE k = $1",
    "UPDATE {t} SET s = $2 WHERE k >= $1",
    "UPDATE {t} SET s = $2 WHERE k IN ($1, $3)",
    "UPDATE {t} SET v = $2 WHERE k = $1 AND k = $3",
    "DELETE FROM {t} WHERE k = $1",
    "DELETE FROM {t} WHERE k = $1 AND v > $2",
    "DELETE FROM {t} WHERE k = $1 RETURNING v",
    "SELECT * FROM {t} WHERE k = $1",
]
OTHERS = ["SET TimeZone = 'America/New_York'", "SET TimeZone = 'UTC'", "SELECT count(*), sum(v) FROM {t}", "TRUNCATE {t}"]
SYNC = None, ()


def some_calls(rng, keys):
    for _ in range(rng.randint(1, 6)):
        sql, syncs_each = rng.choice(CHANGES + OTHERS), rng.random() < 0.15
        for _ in range(rng.choice([1, 2, 9]) if "$" in sql else 1):
            first, value, second = rng.choice(keys[:-2]), str(rng.randrange(100)), rng.choice(keys[:-2])
            # Of two bad values, either may be reported.
            if rng.random() < 0.01:
                first = rng.choice(keys[-2:])
            elif rng.random() < 0.01:
                second = rng.choice(keys[-2:])
            elif rng.random() < 0.02:
                value = rng.choice([None, "x", "990"])
            yield sql, [value for i, value in enumerate([first, value, second]) if f"${i + 1}" in sql]
            if syncs_each:
                yield SYNC


def some_pipeline(rng, keys):
    calls = list(some_calls(rng, keys))
    if rng.random() < 0.3:
        undone = [("SAVEPOINT s", ()), *some_calls(rng, keys), SYNC, ("ROLLBACK TO s", ())]
        calls = [("BEGIN", ()), *calls, *undone, *some_calls(rng, keys), SYNC, (rng.choice(["COMMIT", "COMMIT", "ROLLBACK"]), ())]
    return [*calls, SYNC, ("SELECT * FROM {t} ORDER BY k", ()), SYNC]


def results(connection, table, calls):
    db, names = connection.pgconn, vars(connection).setdefault("names", {})
    for sql in {sql for sql, _ in calls if sql and (table, sql) not in names}:
        names[table, sql] = f"s{len(names)}".encode()
        db.prepare(names[table, sql], sql.format(t=table).encode())
    db.enter_pipeline_mode()
    for sql, values in calls:
        db.send_query_prepared(names[table, sql], [None if v is None else v.encode() for v in values]) if sql else db.pipeline_sync()
    for sql, _ in calls:
        result = db.get_result()
        rows = [[result.get_value(i, j) for j in range(result.nfields)] for i in range(result.ntuples)]
        yield result.error_field(pq.DiagnosticField.SQLSTATE), result.command_status, rows
        if sql:
            db.get_result()
        while not sql and not (result and result.status == pq.ExecStatus.PIPELINE_SYNC):
            result = db.get_result()
    db.exit_pipeline_mode()


def differs(rng, table, silt, postgres, counts):
    kind = rng.choice(list(KEYS))
    for connection in (silt, postgres):
        connection.execute("SET TimeZone = 'UTC'")
        connection.execute(f"CREATE TABLE {table} (k {kind} PRIMARY KEY, v INT NOT NULL, w SMALLINT DEFAULT 7, s VARCHAR(3))")
    if rng.random() < 0.5:
        # No proposed row breaks it, since PostgreSQL tests those and Silt does not.
        for connection in (silt, postgres):
            connection.execute(f"ALTER TABLE {table} ADD CHECK (w = 7 OR v + w < 160)")
    for _ in range(40):
        calls = some_pipeline(rng, KEYS[kind])
        found, due = (list(results(connection, table, calls)) for connection in (silt, postgres))
        counts.update(pipelines=1, statements=sum(bool(sql) for sql, _ in calls), errors=sum(bool(code) for code, *_ in due))
        if found != due:
            at = next(i for i in range(len(due)) if found[i] != due[i])
            print(f"{table}, keyed by {kind}: {found[at]} and not {due[at]} at the last of", *calls[: at + 1][-4:], sep="\n    ")
            return True
        if rng.random() < 0.03:
            silt.execute("CHECKPOINT")
    return False


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--tables", type=int, default=30, help="each gets 40 pipelines")
    options, counts = parser.parse_args(), Counter()
    isolate()
    with Cluster() as cluster, Postgres() as server:
        silt, postgres = cluster.connect(prepare_threshold=None), server.connect(prepare_threshold=None)
        # With a generic plan, which it may choose at any run, it refuses a value that does not fit only if a row is to get it.
        postgres.execute("SET plan_cache_mode = force_custom_plan")
        wrong = sum(differs(random.Random(f"{options.seed} {i}"), f"t{i}", silt, postgres, counts) for i in range(options.tables))
    print(f"seed {options.seed}: {dict(counts)}; {wrong} tables differ")
    raise SystemExit(bool(wrong))


if __name__ == "__main__":
    main()
