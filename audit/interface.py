"""Tries each line of the interface once. Every probe gets a cluster of its own."""

import argparse
import contextlib
import datetime
import decimal
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor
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


@probe("--set", "fold.fold_interval_ms=100", "--set", "fold.fair_fold_bytes=1000")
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
