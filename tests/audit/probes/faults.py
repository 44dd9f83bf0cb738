"""Probes of what survives when nodes are stopped, paused, wiped or rescaled, and when the store fails."""

import contextlib
import json
import os
import resource
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import boto3

from cluster import http, until

from .common import answer, expect, fill, probe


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


@probe("--set", "fold.checkpoint_interval=2s,fold.gc_interval=1s,history.retention=0s,fold.sweep_interval=3s")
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
    slow = "SELECT max(md5(n::text)) FROM generate_series(1, 100000000) n"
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
        answer(writer, "SELECT count(*), count(DISTINCT id), sum(n)::bigint, max(moves) - min(moves), min(moves) >= 2 FROM t"),
        repr([(rows, rows, len(waits), 0, True)]),
    )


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


@probe("--set", "fold.lost_after=5s")
def delta_nodes_come_and_go_during_a_load(cluster):
    """Two are added, one is drained, and one is lost for good. Each tablet must end with two live replicas."""
    db, batch, done = cluster.connect(), 100_000, threading.Event()
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, x TEXT) WITH (tablets = 12)")

    def load():
        db, rows = cluster.connect(1), 0
        while not done.wait(0.1):
            got = answer(db, f"INSERT INTO t SELECT k, md5(k::text) FROM generate_series({rows + 1}, {rows + batch}) k")
            expect(got, "!53000|40001|40003" if got.startswith("!") else f"INSERT 0 {batch}")
            rows += 0 if got.startswith("!") else batch
        return rows

    def holders():
        return dict(db.execute("SELECT node, count(*) FROM silt.tablets GROUP BY node").fetchall())

    with ThreadPoolExecutor(1) as pool:
        loading = pool.submit(load)
        try:
            time.sleep(5)
            cluster.silt("scale", "--role", "delta", 4)
            until(lambda: len(holders()) == 4, 120)
            cluster.silt("scale", "--role", "delta", 3)
            cluster.kill(lost := cluster.nodes("delta")[0])
            until(lambda: lost["name"] not in holders(), 120)
        finally:
            done.set()
    rows = loading.result()
    print("        rows loaded:", rows)
    expect(answer(db, "SELECT count(*), sum(k)::bigint FROM t"), repr([(rows, rows * (rows + 1) // 2)]))
    replicas = "SELECT DISTINCT count(DISTINCT node) FROM silt.tablets GROUP BY tablet"
    until(lambda: answer(db, replicas) == "[(2,)]")


@probe()
def a_delta_node_has_more_indexes_than_descriptors(cluster):
    """It may open 400 files, and must find keys in 640 key indexes, from several clients at once."""
    db, tables = cluster.connect(), [f"t{n}" for n in range(20)]
    for node in cluster.nodes("delta"):
        resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (400, 400))
    for table in tables:
        db.execute(f"CREATE TABLE {table} (k INT PRIMARY KEY, n INT) WITH (tablets = 32)")
        db.execute(f"INSERT INTO {table} SELECT k, 0 FROM generate_series(1, 5000) k")
    db.execute("CHECKPOINT")
    assert db.execute("SELECT count(*) FROM silt.files").fetchone()[0] >= 640

    def overwrite(table):
        db = cluster.connect(1)
        db.execute("SET statement_timeout = '60s'")
        db.execute(f"INSERT INTO {table} SELECT k, 1 FROM generate_series(2501, 7500) k")
        return answer(db, f"SELECT count(*), sum(n) FROM {table}")

    with ThreadPoolExecutor(8) as pool:
        for got in pool.map(overwrite, tables):
            expect(got, "[(7500, 5000)]")
    assert [node["state"] for node in cluster.nodes("delta")] == ["up", "up"]
