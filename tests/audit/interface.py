"""Tries each line of the interface once. Every probe gets a cluster of its own."""

import argparse
import contextlib
import datetime
import decimal
import itertools
import json
import operator
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path

import boto3
import psycopg
from psycopg.types.json import Json, Jsonb

from cluster import Cluster, http, until

PROBES = []


def probe(*options):
    return lambda function: PROBES.append((function, options))


def answer(db, sql, data=None):
    """Rows, a command tag, or `!` and the error."""
    try:
        cursor = db.cursor()
        if data is None:
            cursor.execute(sql, prepare=False)
        else:
            with cursor.copy(sql) as copy:
                copy.write(data)
        return repr(cursor.fetchall()) if cursor.description and data is None else cursor.statusmessage
    except psycopg.Error as error:
        return f"!{error.sqlstate} {error}"


def expect(got, wanted):
    matches = re.match(f"!({wanted[1:]})", got) if wanted.startswith("!") else got == wanted
    assert matches if wanted else not got.startswith("!"), f"wanted {wanted or 'success'}, got {got}"


def fill(db, rows=100_000):
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, x TEXT)")
    db.execute(f"INSERT INTO t SELECT k, md5(k::text) FROM generate_series(1, {rows}) k")


@probe()
def statements(cluster):
    a, b, wrong = cluster.connect(0), cluster.connect(1), []
    for line in Path(__file__).with_name("statements.txt").read_text().splitlines():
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
def commands(cluster):
    fill(cluster.connect())
    for count in (4, 1):
        cluster.silt("scale", count)
        assert [node["state"] for node in cluster.nodes("query")] == ["up"] * count
        expect(answer(cluster.connect(count - 1), "SELECT count(*) FROM t"), "[(100000,)]")
    for node in cluster.nodes():
        assert {"name", "role", "pid", "state", "leader", "dir", "rpc", "http", "sql"} <= set(node)
        assert "silt_" in "".join(http(f"http://{node['http']}/{path}") for path in ("healthz", "readyz", "metrics"))
    stats = json.loads(http(cluster.status()["emulator"]["url"] + "/_emulator/stats"))
    assert {
        "gets",
        "puts",
        "deletes",
        "lists",
        "throttled",
        "bytes_read",
        "bytes_written",
        "objects",
        "bytes_stored",
    } <= set(stats)

    db, logs = cluster.connect(), cluster.nodes("log")
    cluster.kill(*logs)
    cluster.silt("start", logs[0]["name"])
    expect(answer(db, "SELECT count(*) FROM t"), "!40001")
    expect(answer(db, "DELETE FROM t"), "!40001")
    cluster.silt("down")
    cluster.silt("up")
    db = cluster.connect()
    db.execute("BEGIN; DELETE FROM t WHERE k = 1")
    os.kill(cluster.nodes("query")[0]["pid"], signal.SIGTERM)
    time.sleep(1)
    expect(answer(db, "COMMIT"), "COMMIT")
    until(lambda: cluster.nodes("query")[0]["state"] == "down")
    cluster.silt("up")
    expect(answer(cluster.connect(), "SELECT count(*) FROM t"), "[(99999,)]")


@probe("--delta-budget", "32MB")
def the_budget(cluster):
    db = cluster.connect()
    fill(db, 1)
    db.execute("CREATE TABLE quiet (k INT PRIMARY KEY)")
    more = "INSERT INTO t SELECT k, md5(k::text) || md5((-k)::text) FROM generate_series({0}0001, {0}0000 + 10000) k".format
    cluster.store_faults(outage=True)
    n = 1
    while not (got := answer(db, more(n))).startswith("!"):
        n += 1
        assert n < 300, "many times the budget was accepted"
    expect(got, "!53000")
    expect(answer(db, "SELECT count(*) FROM t"), f"[({(n - 1) * 10000 + 1},)]")
    expect(answer(db, "INSERT INTO quiet VALUES (1)"), "INSERT 0 1")
    cluster.store_faults()
    until(lambda: not answer(db, more(n)).startswith("!53000"), 120)
    expect(answer(db, "INSERT INTO t SELECT -k, md5(k::text) FROM generate_series(1, 3000000) k"), "!54000")
    expect(answer(db, "SELECT count(*) FROM t"), f"[({n * 10000 + 1},)]")


@probe()
def nothing_waits_for_the_store_for_ever(cluster):
    db = cluster.connect()
    fill(db)
    db.execute("CHECKPOINT")
    cluster.store_faults(outage=True)
    expect(answer(db, "INSERT INTO t VALUES (0)"), "INSERT 0 1")
    timer = threading.Timer(400, db.cancel)
    timer.start()
    got = answer(db, "CHECKPOINT")
    timer.cancel()
    expect(got, "!40001|53000")


@probe()
def a_snapshot_outlasts_a_pause_and_a_restart(cluster):
    db, other = cluster.connect(0), cluster.connect(1)
    fill(other)
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1 FROM t LIMIT 1")
    cluster.kill(*[node for node in cluster.nodes("log") if node["leader"]])
    cluster.silt("up")
    os.kill(pid := cluster.nodes("query")[0]["pid"], signal.SIGSTOP)
    for _ in range(8):
        other.execute("UPDATE t SET x = NULL")
        other.execute("CHECKPOINT")
        time.sleep(1)
    os.kill(pid, signal.SIGCONT)
    expect(answer(db, "SELECT count(x) FROM t"), "[(100000,)]")


def open_snapshot(cluster):
    """Returns a connection whose snapshot has rows both in files and in the delta, and a check of it."""
    db, other = cluster.connect(0), cluster.connect(1)
    fill(other)
    other.execute("CHECKPOINT")
    other.execute("DELETE FROM t WHERE k <= 10; UPDATE t SET x = 'new' WHERE k <= 1000")
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1 FROM t LIMIT 1")
    query = "SELECT count(x), count(*) FILTER (WHERE x = 'new') FROM t"
    return other, lambda: expect(answer(db, query), "[(99990, 990)]")


def rewrite(db, times, pause_s=0):
    for _ in range(times):
        db.execute("UPDATE t SET x = NULL")
        db.execute("CHECKPOINT")
        time.sleep(pause_s)


def restart_deltas(cluster, wipe):
    cluster.kill(*cluster.nodes("delta"))
    for node in cluster.nodes("delta") if wipe else []:
        shutil.rmtree(node["dir"])
    cluster.silt("up")


@probe("--set", "fold.checkpoint_interval=2s")
def a_snapshot_outlasts_both_delta_nodes(cluster):
    other, check = open_snapshot(cluster)
    for wipe in (False, True):
        rewrite(other, 8)
        time.sleep(12)
        restart_deltas(cluster, wipe)
        check()


@probe("--set", "fold.checkpoint_interval=2s,fold.gc_interval=1s,fold.sweep_interval=3s")
def a_snapshot_outlasts_five_minutes_of_everything(cluster):
    """Its node is paused throughout, and has read next to nothing, so it has nothing cached."""
    (other, check), deadline = open_snapshot(cluster), time.monotonic() + 300
    os.kill(pid := cluster.nodes("query")[0]["pid"], signal.SIGSTOP)
    try:
        for role in ("delta", "log", "delta"):
            rewrite(other, 8, 3)
            cluster.kill(*(nodes := cluster.nodes(role)))
            for node in nodes:
                if role == "delta":
                    shutil.rmtree(node["dir"])
                cluster.silt("start", node["name"])
            until(lambda: answer(other, "UPDATE t SET x = NULL").startswith("UPDATE"))
        other.execute("TRUNCATE t; INSERT INTO t VALUES (1)")
        while time.monotonic() < deadline:
            rewrite(other, 1, 1)
    finally:
        os.kill(pid, signal.SIGCONT)
    check()


@probe("--set", "fold.checkpoint_interval=2s")
def a_snapshot_is_paused_in_its_first_query(cluster):
    """That query may fail. If it is answered, the snapshot must last."""
    db, other, pid = cluster.connect(0), cluster.connect(1), cluster.nodes("query")[0]["pid"]
    fill(other)
    db.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    slow = "SELECT max(md5(n::text)) FROM generate_series(1, 10000000) n"
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(answer, db, slow)
        time.sleep(0.2)
        os.kill(pid, signal.SIGSTOP)
        try:
            assert not first.done(), "the first query is too quick"
            rewrite(other, 8, 2)
        finally:
            os.kill(pid, signal.SIGCONT)
    if not first.result().startswith("!40001"):
        expect(first.result(), "")
        restart_deltas(cluster, wipe=False)
        expect(answer(db, "SELECT count(x) FROM t"), "[(100000,)]")


@probe()
def writers_go_on_when_a_holder_dies(cluster):
    """An update of every key keeps losing, so it makes the others wait. Then its node is paused or killed."""
    rows, writer, waits = 1_000_000, cluster.connect(1), []
    writer.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, id BIGINT, n BIGINT, moves BIGINT)")
    writer.execute(f"INSERT INTO t SELECT k, k, 0, 0 FROM generate_series(1, {rows}) k")
    move, outcomes = f"UPDATE t SET k = k + {rows}, moves = moves + 1", []
    with ThreadPoolExecutor(2) as pool:
        for fault in (None, signal.SIGSTOP, signal.SIGKILL):
            moving, node, struck = pool.submit(answer, cluster.connect(0), move), cluster.nodes("query")[0], False
            while not moving.done() and not struck:
                start = time.monotonic()
                write = pool.submit(answer, writer, "UPDATE t SET n = n + 1 WHERE id = 1")
                if struck := fault and not wait([write], 0.4).done:
                    os.kill(node["pid"], fault)
                expect(write.result(), "UPDATE 1")
                waits.append((struck, time.monotonic() - start))
            assert struck or not fault, "no writer was made to wait"
            if fault == signal.SIGSTOP:
                os.kill(node["pid"], signal.SIGCONT)
            outcomes.append(moving.result())
    print("        waits for a lost holder:", [f"{seconds:.1f} s" for struck, seconds in waits if struck])
    assert outcomes[:2] == [f"UPDATE {rows}"] * 2, outcomes
    expect(
        answer(writer, "SELECT count(*), count(DISTINCT id), sum(n), max(moves) - min(moves), min(moves) >= 2 FROM t"),
        repr([(rows, rows, len(waits), 0, True)]),
    )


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


@probe()
def a_commit_in_doubt_is_not_called_refused(cluster):
    """The leader has the commit, but its followers are paused while it is cancelled, times out, or just waits."""
    fill(cluster.connect(), 1)
    for k, timeout, cancel_s in [(2, 0, 0.5), (3, 500, 99), (4, 0, 99)]:
        db = cluster.connect()
        db.execute(f"SET statement_timeout = {timeout}")
        db.execute(f"BEGIN; INSERT INTO t VALUES ({k})")
        followers = [node["pid"] for node in cluster.nodes("log") if not node["leader"]]
        for pid in followers:
            os.kill(pid, signal.SIGSTOP)
        (timer := threading.Timer(cancel_s, db.cancel)).start()
        got = answer(db, "COMMIT")
        timer.cancel()
        for pid in followers:
            os.kill(pid, signal.SIGCONT)
        expect(got, "!40003")
        until(lambda: answer(cluster.connect(), "INSERT INTO t VALUES (1)") == "INSERT 0 1")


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
def damaged_objects(cluster):
    db, query = cluster.connect(), "SELECT count(DISTINCT x), sum(k) FROM t"
    fill(db)
    db.execute("CHECKPOINT")
    right = answer(db, query)
    s3 = boto3.client(
        "s3", endpoint_url=cluster.status()["emulator"]["url"], aws_access_key_id="silt", aws_secret_access_key="silt"
    )
    files = [found for found in s3.list_objects_v2(Bucket="silt")["Contents"] if found["Key"].endswith(".parquet")]
    file = {"Bucket": "silt", "Key": max(files, key=lambda found: found["Size"])["Key"]}
    good = s3.get_object(**file)["Body"].read()
    for bad in [good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :] for at in (len(good) // 20, len(good) // 2)] + [
        good[: len(good) // 2],
        None,
    ]:
        s3.put_object(**file, Body=bad) if bad else s3.delete_object(**file)
        cluster.silt("down")
        shutil.rmtree(cluster.nodes("query")[0]["dir"])
        cluster.silt("up")
        got = answer(cluster.connect(), query)
        assert got.startswith("!") or bad and got == right, got


@probe()
def an_old_disk_while_the_only_other_copy_is_away(cluster):
    db = cluster.connect()
    fill(db, 1)
    behind, rolled_back, away = sorted(cluster.nodes("log"), key=lambda node: node["leader"])
    old = shutil.copytree(rolled_back["dir"], Path(cluster.folder, "old"))
    cluster.kill(behind)
    db.execute("INSERT INTO t VALUES (2)")
    cluster.kill(rolled_back, away)
    shutil.rmtree(rolled_back["dir"])
    old.rename(rolled_back["dir"])
    for node in (behind, rolled_back):
        cluster.silt("start", node["name"])
    expect(answer(db, "SELECT count(*) FROM t"), "!40001")
    cluster.silt("up")
    cluster.settle()
    expect(answer(db, "SELECT count(*) FROM t"), "[(2,)]")


@probe()
def three_empty_log_disks(cluster):
    fill(cluster.connect(), 1)
    cluster.silt("down")
    for node in cluster.nodes("log"):
        shutil.rmtree(node["dir"])
    with contextlib.suppress(subprocess.CalledProcessError):
        cluster.silt("up")
        raise AssertionError("the cluster started")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("probes", nargs="*", help="their names [default: all]")
    parser.add_argument("--port", default=15432, help="the first of a thousand free ports")
    options, failed = parser.parse_args(), False
    for function, more in PROBES:
        if function.__name__ in (options.probes or [function.__name__]):
            with tempfile.TemporaryDirectory() as folder:
                cluster, start = Cluster(options.binary, folder), time.monotonic()
                try:
                    cluster.silt("up", "--port", options.port, "--store", "emulator", "--cache-size", "256MB", *more)
                    function(cluster)
                    print(f"ok      {function.__name__} ({time.monotonic() - start:.0f} s)", flush=True)
                except Exception:
                    failed = True
                    print(f"FAILED  {function.__name__}\n{traceback.format_exc(limit=2)}", flush=True)
                finally:
                    cluster.silt("down")
    raise SystemExit(failed)


if __name__ == "__main__":
    main()
