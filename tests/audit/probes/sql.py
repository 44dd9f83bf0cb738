"""Probes of what statements mean, alone and when they race, on a cluster in which nothing breaks."""

import contextlib
import datetime
import decimal
import itertools
import operator
import random
import re
import shutil
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

import psycopg
from psycopg.types.json import Json, Jsonb

from cluster import create_bucket, until

from .common import answer, expect, fill, probe


@probe()
def statements(cluster):
    follow_script(cluster, "statements.txt")


@probe("--allow-location", "s3://audit/in", "--set", "load.min_bulk_in_block_bytes=1")
def keys_and_loads(cluster):
    create_bucket(cluster.status()["emulator"]["url"], "audit")
    follow_script(cluster, "keys_and_loads.txt")


@probe()
def numbers_and_rules(cluster):
    follow_script(cluster, "numbers_and_rules.txt")


def follow_script(cluster, name):
    a, b, wrong = cluster.connect(0), cluster.connect(1), []
    for line in Path(__file__).with_name(name).read_text().splitlines():
        if line and not line.startswith("#"):
            request, _, wanted = line.removeprefix("b: ").partition(" => ")
            sql, _, data = request.partition(" << ")
            try:
                expect(
                    answer(b if line.startswith("b: ") else a, sql, data.encode().decode("unicode_escape") or None),
                    wanted,
                )
            except AssertionError as error:
                wrong.append(f"{request}\n    {error}")
    assert not wrong, "\n" + "\n".join(wrong)


@probe()
def every_type_in_every_form(cluster):
    db = cluster.connect()
    row = {
        "BOOLEAN": True,
        "SMALLINT": -(2**15),
        "INT": 2**31 - 1,
        "BIGINT": -(2**63),
        "REAL": 1.5,
        "DOUBLE PRECISION": 1e-300,
        "NUMERIC(38, 9)": decimal.Decimal("-12345678901234567890.000000001"),
        "TEXT": 'é\t\\\n"',
        "VARCHAR": "",
        "BYTEA": b"\0\xff\\",
        "UUID": uuid.UUID(int=2**127 + 5),
        "DATE": datetime.date(1, 1, 1),
        "TIMESTAMP": datetime.datetime(9999, 12, 31, 1, 2, 3, 4),
        "TIMESTAMPTZ": datetime.datetime(1969, 1, 1, 0, 0, 0, 1, datetime.UTC),
        "JSON": {"a": [1]},
        "JSONB": {"b": None},
    }
    for table in ("t", "u"):
        db.execute(
            f"CREATE TABLE {table} (k INT PRIMARY KEY, {', '.join(f'c{i} {type}' for i, type in enumerate(row))})"
        )
    values = [*row.values()][:-2] + [Json(row["JSON"]), Jsonb(row["JSONB"])]
    for k, form in enumerate(["%t", "%b"]):
        db.execute(f"INSERT INTO t VALUES ({k}, {', '.join([form] * len(row))})", values)
    db.execute("INSERT INTO t (k) VALUES (2)")
    wanted = [(0, *row.values()), (1, *row.values()), (2, *[None] * len(row))]
    for form in ("text", "csv", "binary"):
        with db.cursor().copy(f"COPY t TO STDOUT (FORMAT {form})") as copy:
            data = b"".join(map(bytes, copy))
        db.execute("TRUNCATE u")
        expect(answer(db, f"COPY u FROM STDIN (FORMAT {form})", data), "COPY 3")
        for binary in (False, True):
            assert db.execute("SELECT * FROM u ORDER BY k", binary=binary).fetchall() == wanted, (form, binary)
            db.execute("CHECKPOINT")
    assert re.search(r"\bu\b.*\bc1\b.*\b2\b", message := answer(db, "COPY u (k, c1) FROM STDIN", "7\t1\n8\tx\n")), (
        message
    )


@probe()
def pipelines_cancellation_and_psql(cluster):
    db = cluster.connect()
    fill(db)
    with contextlib.suppress(psycopg.DataError), db.pipeline():
        db.execute("DELETE FROM t WHERE k = %s", (1,))
        db.execute("INSERT INTO t VALUES (%s)", ("bad",))
    with db.pipeline():
        db.cursor().executemany("INSERT INTO t VALUES (%s)", [(-k,) for k in range(1000)])
    threading.Timer(1, db.cancel).start()
    expect(answer(db, "SELECT count(*) FROM t a, t b, t c WHERE a.k + b.k + c.k < a.k * b.k % 7"), "!57014")
    expect(answer(db, "SELECT count(*) FROM t"), "[(101000,)]")
    for command in [r"\d", r"\d t", r"\dt+", r"\dv", r"\l", r"\dn", r"\du", r"\copy (SELECT 1) TO stdout"]:
        subprocess.run(
            ["psql", f"postgres://silt@{db.info.host}:{db.info.port}/silt", "-Xc", command],
            check=True,
            stdout=subprocess.DEVNULL,
        )


@probe()
def large_statements_race_through_folds_and_splits(cluster):
    """Lone statements never fail because of each other, and their counts add up to what the table holds."""
    rows, db, deadline = 300_000, cluster.connect(), time.monotonic() + 45
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, n BIGINT DEFAULT 0, round BIGINT, x TEXT) WITH (order_by = 'n')")
    db.execute(f"INSERT INTO t (k, x) SELECT k, md5(k::text) FROM generate_series(1, {rows}) k")
    db.execute("INSERT INTO t (k) SELECT -k FROM generate_series(1, 4000000) k")
    claim = "INSERT INTO t (k) SELECT -k FROM generate_series(1, 200000) k ON CONFLICT DO NOTHING"
    work = [  # What a counted row adds to count(*) and to sum(n), and the statement.
        (0, 1, "UPDATE t SET n = n + 1 WHERE k > 0"),
        (0, 1, "UPDATE t SET n = n + 1 WHERE k > 0 AND n % 2 = 0"),
        (0, 1, "UPDATE t SET n = n + 1 WHERE k = {i} * 7919 % 300000 + 1"),
        (0, 1, "UPDATE t SET n = n + 1 WHERE k BETWEEN 1 AND 50"),
        (
            0,
            0,
            f"INSERT INTO t (k, round) SELECT k, {{i}} FROM generate_series(1, {rows}) k ON CONFLICT (k) DO UPDATE SET round = EXCLUDED.round",
        ),
        (-1, 0, "DELETE FROM t WHERE k BETWEEN -200000 AND 0"),
        (-1, 0, "DELETE FROM t WHERE k BETWEEN -200000 AND 0 AND k % 3 = 0"),
        (1, 0, claim),
        (1, 0, claim),
        (0, 0, "CHECKPOINT"),
        (0, 0, "ALTER TABLE t DROP COLUMN IF EXISTS spare; ALTER TABLE t ADD COLUMN spare INT DEFAULT {i}"),
    ]

    def repeat(which):
        db, counts = cluster.connect(which % 2), []
        while time.monotonic() < deadline:
            counts.append(db.execute(work[which][2].format(i=len(counts))).rowcount)
            time.sleep(0 if work[which][:2] != (0, 0) else 2)
        return counts

    with ThreadPoolExecutor(len(work)) as pool:
        counts = list(pool.map(repeat, range(len(work))))
    added = [sum(job[column] * sum(some) for job, some in zip(work, counts)) for column in (0, 1)]
    expect(
        answer(db, "SELECT count(*), sum(n)::bigint, count(x), min(round) FROM t"),
        repr([(rows + 4000000 + added[0], added[1], rows, len(counts[4]) - 1)]),
    )
    print("        statements:", [len(some) for some in counts])
    until(lambda: db.execute("SELECT count(*) FROM silt.tablets").fetchone()[0] > 2)


@probe()
def passwords(cluster):
    db = cluster.connect()
    fill(db, 1)
    db.execute("CREATE ROLE reader LOGIN PASSWORD 'right'")
    with contextlib.suppress(psycopg.OperationalError):
        assert not psycopg.connect(db.info.dsn, user="reader", password="wrong"), "a wrong password was accepted"
    expect(answer(psycopg.connect(db.info.dsn, user="reader", password="right"), "DELETE FROM t"), "!42501")


@probe()
def an_update_follows_a_row_whose_key_changes(cluster):
    """As in PostgreSQL. The row has `tag = 1` at every moment, so each statement counts it."""
    cluster.connect().execute("CREATE TABLE t (k INT PRIMARY KEY, tag INT, n INT); INSERT INTO t VALUES (0, 1, 0)")

    def repeat(node, change):
        db = cluster.connect(node)
        return sum(db.execute(f"UPDATE t SET {change} WHERE tag = 1").rowcount for _ in range(300))

    with ThreadPoolExecutor(2) as pool:
        expect(repr(list(pool.map(repeat, (0, 1), ("k = k + 1", "n = n + 1")))), "[300, 300]")
    expect(answer(cluster.connect(), "SELECT k, n FROM t"), "[(300, 300)]")


@probe()
def a_delete_follows_a_row_whose_key_changes(cluster):
    """Two consumers empty a queue whose keys keep changing. Each item is deleted once, and returned once if asked."""
    db, items = cluster.connect(), 400
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, id INT)")
    db.execute(f"INSERT INTO t SELECT k, k FROM generate_series(0, {items - 1}) k")

    def consume(node):
        db = cluster.connect(node)
        sql = "DELETE FROM t WHERE id = {}" + " RETURNING id" * node
        return [db.execute(sql.format(id)).rowcount for id in range(items) if id % 3 != node]

    with ThreadPoolExecutor(2) as pool:
        consumers = [pool.submit(consume, node) for node in (0, 1)]
        while wait(consumers, 0.005).not_done:
            db.execute(f"UPDATE t SET k = k + {items}")
    deleted = sum(sum(consumer.result()) for consumer in consumers)
    expect(answer(db, f"SELECT {deleted}, count(*) FROM t"), f"[({items}, 0)]")


@probe()
def a_key_is_taken_once(cluster):
    """Two statements race to move a row onto the same free key, or to claim it. Only one may be told that it did."""
    a, b, rounds = cluster.connect(0), cluster.connect(1), 600
    a.execute("CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 4)")
    a.execute(f"INSERT INTO t SELECT -k FROM generate_series(1, {2 * rounds}) k")
    with ThreadPoolExecutor(2) as pool:
        for k in range(1, rounds + 1):
            move = f"UPDATE t SET k = {k} WHERE k = -{k + rounds}"
            rival = [move, f"BEGIN; {move}; COMMIT", f"INSERT INTO t VALUES ({k}) ON CONFLICT DO NOTHING"][k % 3]
            before = a.execute("SELECT count(*) FROM t").fetchone()[0]
            got = list(pool.map(answer, (a, b), (f"UPDATE t SET k = {k} WHERE k = -{k}", rival)))
            b.execute("ROLLBACK")
            expect(answer(a, "SELECT count(*) FROM t"), f"[({before + got.count('INSERT 0 1')},)]")
            assert got[0] == "UPDATE 1" or got[0].startswith("!23505"), got


@probe("--set", "fold.min_dead_bytes=5000")
def files_hold_what_was_written(cluster):
    """Each type in each distribution that a file might encode or prune differently, read from a cold cache."""
    rng, rows, day = random.Random(3), 150_000, datetime.timedelta(1)
    types = {  # A value for each number from -2**63 to 2**63 - 1.
        "BOOLEAN": lambda n: n % 2 == 0,
        "SMALLINT": lambda n: (n + 2**15) % 2**16 - 2**15,
        "INT": lambda n: (n + 2**31) % 2**32 - 2**31,
        "BIGINT": lambda n: n,
        "DOUBLE PRECISION": lambda n: n / 7,
        "NUMERIC(9, 2)": lambda n: decimal.Decimal(f"{n % 10**9 - 5 * 10**8}e-2"),
        "NUMERIC(38, 4)": lambda n: decimal.Decimal(f"{n * abs(n)}e-4"),
        "TEXT": lambda n: "é" * (n % 40) + str(n)[: n % 23],
        "BYTEA": lambda n: b"\xff" * (n % 70) + b"\0" * (n % 3),
        "UUID": lambda n: uuid.UUID(int=n**3 % 2**128),
        "DATE": lambda n: datetime.date(1, 1, 1) + n % 3_000_000 * day,
        "TIMESTAMP": lambda n: datetime.datetime(1, 1, 1) + datetime.timedelta(microseconds=n % (3 * 10**17)),
    }
    anything = partial(rng.randrange, -(2**63), 2**63)
    distributions = [
        lambda k: anything(),
        lambda k: k // 1000 - 70,
        lambda k: rng.choice([None, -(2**63), 2**63 - 1, 0]),
        lambda k: 5 if k < 70_000 else None if k < 140_000 else anything(),
    ]
    db, columns = cluster.connect(), list(itertools.product(types, distributions))
    db.execute(f"CREATE TABLE t (k INT PRIMARY KEY, {', '.join(f'c{i} {c[0]}' for i, c in enumerate(columns))})")
    table = {}
    for keys in (range(rows), rng.sample(range(rows), rows // 2)):
        with db.cursor().copy("COPY t FROM STDIN") as copy:
            for k in keys:
                table[k] = (k, *[None if (n := draw(k)) is None else types[type](n) for type, draw in columns])
                copy.write_row(table[k])
        db.execute("CHECKPOINT")
    cluster.silt("down")
    shutil.rmtree(cluster.nodes("query")[0]["dir"])
    cluster.silt("up")
    db = cluster.connect()
    for i, (type, _) in enumerate(columns):
        values = [row[i + 1] for row in table.values() if row[i + 1] is not None]
        for value in (min(values), max(values), rng.choice(values)):
            for sign, test in [("=", operator.eq), ("<", operator.lt), (">=", operator.ge)]:
                got = db.execute(f"SELECT count(*) FROM t WHERE c{i} {sign} %s", (value,)).fetchone()[0]
                assert got == sum(test(other, value) for other in values), (type, i, sign, value, got)
    assert db.execute("SELECT * FROM t ORDER BY k", binary=True).fetchall() == list(table.values()), "rows differ"


@probe()
def plans_follow_the_schema(cluster):
    """One node changes what a name means while the other keeps asking the same query, with other literals."""
    db, other = cluster.connect(0), cluster.connect(1)
    create = """CREATE TABLE {0} (k INT PRIMARY KEY, {1});
                INSERT INTO {0} (k, a, b) SELECT k, {2} FROM generate_series(1, 9) k""".format
    changes = [  # And then what `a` holds, for key k.
        (create("t", "a INT, b INT", "k, -k"), lambda k: k),
        ("ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a", lambda k: -k),
        ("ALTER TABLE t ALTER a TYPE BIGINT; UPDATE t SET a = k + 5000000000", lambda k: k + 5000000000),
        ("ALTER TABLE t DROP a; ALTER TABLE t ADD a INT DEFAULT 7", lambda k: 7),
        ("TRUNCATE t; INSERT INTO t (k, a) SELECT k, 2 * k FROM generate_series(1, 9) k", lambda k: 2 * k),
        ("DROP TABLE t; " + create("t", "b INT, a INT", "3 * k, 0"), lambda k: 3 * k),
        (create("u", "a INT, b INT", "4 * k, 0") + "; DROP TABLE t; ALTER TABLE u RENAME TO t", lambda k: 4 * k),
        ("ALTER TABLE t RENAME TO u; CREATE VIEW t AS SELECT k, a + 1 AS a FROM u", lambda k: 4 * k + 1),
        ("DROP VIEW t; CREATE VIEW t AS SELECT k, a + 2 AS a FROM u", lambda k: 4 * k + 2),
    ]
    for change, a in changes:
        other.execute(change)
        for mode, spread in itertools.product(["auto", "force_generic_plan"], ["never", "always"]):
            db.execute(f"SET plan_cache_mode = {mode}; SET silt.distribute = {spread}")
            for x in [*range(1, 10), 2.5, -1, 2**31, 2**63]:
                keys = [k for k in range(1, 10) if k >= x]
                wanted = [(len(keys), max(map(a, keys), default=None))]
                expect(answer(db, f"SELECT count(*), max(a) FROM t WHERE k >= {x}"), repr(wanted))
                expect(answer(db, f"SELECT a FROM t WHERE k = {x}"), repr([(a(x),)] if x in keys else []))
    other.execute("DROP VIEW t")
    expect(answer(db, "SELECT a FROM t WHERE k = 1"), "!42P01")


@probe("--set", "fold.fold_interval=100ms", "--set", "fold.min_fold_bytes=1000")
def a_checkpoint_returns_while_writes_go_on(cluster):
    db, writer, done = cluster.connect(0), cluster.connect(1), threading.Event()
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, x TEXT) WITH (tablets = 32)")

    def write():
        while not done.wait(0.1):
            writer.execute("INSERT INTO t SELECT k, md5(k::text) FROM generate_series(1, 5000) k")

    threading.Thread(target=write).start()
    time.sleep(3)
    db.execute("SET statement_timeout = '90s'")
    got = answer(db, "CHECKPOINT")
    done.set()
    expect(got, "CHECKPOINT")


@probe()
def a_function_has_one_meaning_everywhere(cluster):
    """Its answer is the same on constants, on the delta and on files, and whichever node computes it."""
    db, types = cluster.connect(), {"i": "INT", "d": "NUMERIC(12, 3)", "s": "TEXT", "t": "TIMESTAMP", "j": "JSONB"}
    rows = [
        ("7", "2.5", "'Straße, a_b%'", "'2024-02-29 23:59:59.5'", """'{"a": [1, {"b": null}]}'"""),
        ("-3", "-1234.567", "''", "'1969-12-31 00:00:01'", "'[]'"),
        ("0", "0", "'  é,É,x '", "'2021-01-03 12:00:00'", """'{"a": "x", "c": 1.5}'"""),
        ("NULL",) * len(types),
    ]
    expressions = Path(__file__).with_name("expressions.txt").read_text().splitlines()
    db.execute(f"CREATE TABLE t (k INT PRIMARY KEY, {', '.join(map(' '.join, types.items()))}) WITH (tablets = 4)")
    for k, row in enumerate(rows):
        db.execute(f"INSERT INTO t VALUES ({k}, {', '.join(row)})")
    constants = [{name: f"({value})::{types[name]}" for name, value in zip(types, row)} for row in rows]
    wanted = {
        expression: [db.execute(f"SELECT {expression.format(**row)}").fetchone() for row in constants]
        for expression in expressions
    }
    wrong = []
    for place in ("the delta", "files"):
        for spread, expression in itertools.product(["never", "always"], expressions):
            db.execute(f"SET silt.distribute = {spread}")
            got = answer(db, f"SELECT {expression.format(**{name: name for name in types})} FROM t ORDER BY k")
            if got != repr(wanted[expression]):
                wrong.append(f"{expression} on {place}, spread {spread}: {got}, but {wanted[expression]} on constants")
        db.execute("CHECKPOINT")
    assert not wrong, "\n" + "\n".join(wrong)


@probe("--set", "engine.memory_bytes=200000000")
def a_query_is_right_or_out_of_memory(cluster):
    """Greedy queries run side by side, and some time out. Afterwards all of the memory must be free again."""
    rows, db = 3_000_000, cluster.connect()
    hasty_ms, patient_ms = 200, 120_000  # A query that uses up the longer time has hung.
    fill(db, rows)
    db.execute("CHECKPOINT")
    greedy = [  # Each one's answer is the number of rows.
        "SELECT count(*) FROM t a JOIN t b USING (x)",
        "SELECT count(DISTINCT x) FROM t",
        "SELECT length(string_agg(x, '')) / 32 FROM t",
        "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY x) n FROM t) numbered",
        "SELECT count(*) FROM (SELECT x, array_agg(k) ks FROM t GROUP BY x) groups WHERE cardinality(ks) = 1",
    ]

    def ask(case):
        sql, spread, timeout_ms = case
        db = cluster.connect()
        db.execute(f"SET silt.distribute = {spread}; SET statement_timeout = {timeout_ms}")
        return answer(db, sql), "!53200|57014" if timeout_ms == hasty_ms else "!53200"

    cases = list(itertools.product(greedy, ["never", "always"], [patient_ms, hasty_ms] * 2))
    with ThreadPoolExecutor(4) as pool:
        outcomes = list(pool.map(ask, cases))
    # A query that others crowded out may be told to retry. Alone, it has no such excuse.
    outcomes = [ask(case) if outcome[0].startswith("!53000") else outcome for case, outcome in zip(cases, outcomes)]
    for got, errors in outcomes:
        expect(got, errors if got.startswith("!") else f"[({rows},)]")
    assert any(got.startswith("!53200") for got, _ in outcomes), "no query was greedy enough"
    # The error says what its own query holds and what all queries do. It is alone now, so any difference has leaked.
    got, _ = ask((greedy[2], "never", patient_ms))
    own_mib, all_mib = map(int, re.search(r"the query holds (\d+) .* all queries (\d+)", got).groups())
    assert all_mib - own_mib < 5, got
    # A query that needs a fair amount of memory must work again, both on one node and on all of them.
    modest = "SELECT count(*) FROM t a JOIN t b USING (x) WHERE a.k <= 100000 AND b.k <= 100000"
    for spread in ("never", "always"):
        expect(ask((modest, spread, patient_ms))[0], "[(100000,)]")
