"""Probes of large loads that meet faults, of nodes that are asked for too much, and of a session whose node is taken for lost."""

import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from cluster import create_bucket, until

from .common import answer, expect, probe

# Tasks this small make a key's rows meet only when duplicates are sought.
SMALL_TASKS = "load.task_input_bytes=1MiB,load.memory_bytes=32MiB,load.export_object_bytes=2MiB,fold.gc_interval=1s,history.retention=0s"


def peak_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) >> 10


def patiently(db, sql):
    """The first answer that is not a retryable refusal."""
    give_up_at = time.monotonic() + 120
    while (got := answer(db, sql)).startswith(("!40001", "!53000")) and time.monotonic() < give_up_at:
        time.sleep(0.2)
    return got


@probe("--allow-location", "s3://audit", "--query-nodes", 3, "--set", SMALL_TASKS)
def a_bulk_load_is_whole_or_absent_whichever_node_is_lost(cluster):
    create_bucket(cluster.status()["emulator"]["url"], "audit")
    db, rng, rows = cluster.connect(2), random.Random(0), 600_000
    for folder, step in [(1, 1), (2, 3)]:
        keys = f"generate_series({step}, {rows}, {step}) k"
        db.execute(f"COPY (SELECT k, {folder} AS v, md5(k::text) AS x FROM {keys}) TO 's3://audit/in/{folder}/'")
    # Without a key both rows stay, and a task that was run twice would show.
    wholes = {"PRIMARY KEY": (rows, rows, rows + rows // 3), "": (rows + rows // 3, rows, rows + 2 * (rows // 3))}
    took_s, outcomes = None, Counter()
    for n, victims in enumerate([None] + 2 * ["query-1", "query-2", "leader", "delta-1", "delta"] + ["query-2"]):
        key = rng.choice(list(wholes))
        expect(patiently(db, f"CREATE TABLE t{n} (k INT {key}, v INT, x TEXT)"), "")
        began = time.monotonic()
        with ThreadPoolExecutor() as pool:
            load = pool.submit(answer, cluster.connect(0), f"COPY t{n} FROM 's3://audit/in/' (FORMAT parquet)")
            if victims:
                nodes = [it for it in cluster.nodes() if victims in (it["name"], it["role"], it["leader"] and "leader")]
                wait([load], rng.uniform(0.2, 1) * took_s)
                cluster.kill(*nodes)
                for node in nodes:
                    shutil.rmtree(node["dir"])
                    cluster.silt("start", node["name"])
            outcome = load.result(120)
        took_s = took_s or time.monotonic() - began
        cluster.settle()
        found = patiently(db, f"SELECT count(*), count(DISTINCT k), sum(v) FROM t{n} WHERE x = md5(k::text)")
        whole, absent = repr([wholes[key]]), "[(0, 0, None)]"
        allowed = {"COPY": [whole], "!40001": [absent], "!40003": [whole, absent], "!None": [whole, absent]}
        assert found in allowed.get(outcome.split()[0], []), f"{victims} was lost: {outcome}, and then {found}"
        outcomes[outcome.split()[0]] += 1
        if key and found == whole:
            expect(patiently(db, f"INSERT INTO t{n} SELECT k, 9, '' FROM generate_series(1, {rows}, 1000) k"), "")
            expect(patiently(db, f"SELECT count(*) FROM t{n}"), repr([(rows,)]))
    until(lambda: answer(db, "SELECT count(*) FROM silt.loads") == "[(0,)]")
    print(f"        {dict(outcomes)}")


@probe()
def a_temporary_table_goes_with_its_node(cluster):
    db, other, node = cluster.connect(0), cluster.connect(1), cluster.nodes("query")[0]
    db.execute("CREATE TABLE t (a INT); CREATE TEMPORARY TABLE t (a INT)")
    schema = db.execute("SELECT schema FROM silt.tables WHERE schema <> 'public'").fetchone()[0]
    for sql in [f"SELECT * FROM {schema}.t", f"INSERT INTO {schema}.t VALUES (1)"]:
        expect(answer(other, sql), "!42|0A|3F")
    for n in range(10):
        db.execute("INSERT INTO t VALUES (%s)", [n], prepare=True)
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        until(lambda: answer(other, "SELECT count(*) FROM silt.tables") == "[(1,)]")
    finally:
        os.kill(node["pid"], signal.SIGCONT)
    for _ in range(20):
        expect(answer(db, "INSERT INTO t VALUES (1)"), "!55000|40001")
        expect(answer(db, "SELECT * FROM t"), "!55000|40001")
        time.sleep(0.1)
    expect(patiently(db, "DISCARD TEMP"), "")
    expect(patiently(db, "SELECT count(*) FROM t"), "[(0,)]")


@probe("--query-nodes", 1, "--set", "engine.threads=2,engine.small_query_rows=1000,engine.max_queue_wait=10ms")
def an_overloaded_node_refuses_cleanly_and_recovers(cluster):
    db = cluster.connect()
    db.execute("CREATE TABLE t AS SELECT k FROM generate_series(1, 400000) k; CREATE TABLE counts (n BIGINT)")
    count = "SELECT count(DISTINCT md5(k::text)) FROM t"
    deadline = time.monotonic() + 20

    def hog(sql):
        own, answers = cluster.connect(), Counter()
        own.execute("SET silt.reuse_aggregates = off")
        while time.monotonic() < deadline:
            answers[re.sub(r"^(!\w+).*", r"\1", answer(own, sql))] += 1
            time.sleep(0.02)
        return answers

    with ThreadPoolExecutor(40) as pool:
        answers = sum(pool.map(hog, [count, f"INSERT INTO counts {count}"] * 20), Counter())
    assert set(answers) == {"[(400000,)]", "INSERT 0 1", "!53000"}, answers
    expect(patiently(db, "SELECT count(*), min(n), max(n) FROM counts"), repr([(answers["INSERT 0 1"], 400000, 400000)]))
    expect(patiently(db, count), "[(400000,)]")


@probe("--delta-memory", "1GiB")
def a_delta_node_keeps_to_its_memory_and_to_its_rows_through_a_rebuild(cluster):
    db, rows = cluster.connect(), 0
    db.execute("CREATE TABLE t (k BIGINT)")
    db.execute("ALTER SYSTEM SET folding = off")
    while (got := answer(db, f"INSERT INTO t SELECT generate_series({rows + 1}, {rows + 250_000})")) == "INSERT 0 250000":
        rows += 250_000
        assert rows < 30_000_000, "nothing was refused"
    expect(got, "!53000")
    peaks = [peak_mib(node) for node in cluster.nodes("delta")]
    cluster.kill(*(deltas := cluster.nodes("delta")))
    for node in deltas:
        shutil.rmtree(node["dir"])
        cluster.silt("start", node["name"])
    cluster.settle()
    total = repr([(rows, rows * (rows + 1) // 2)])
    for sql in ["ALTER SYSTEM SET folding = on", "CHECKPOINT"]:
        expect(patiently(db, "SELECT count(*), sum(k)::bigint FROM t"), total)
        expect(patiently(db, sql), "")
    expect(patiently(db, "SELECT count(*), sum(k)::bigint FROM t"), total)
    expect(patiently(db, "INSERT INTO t VALUES (0)"), "")
    peaks += [peak_mib(node) for node in cluster.nodes("delta") + cluster.nodes("log")]
    print(f"        {rows} rows; peaks of {peaks} MiB")
    assert max(peaks) <= 1024, peaks


@probe("--set", "log.budget_bytes=64MiB,log.segment_bytes=4MiB,log.retention_bytes=4MiB,fold.checkpoint_interval=2s")
def the_logs_budget_holds_and_its_disk_is_freed(cluster):
    db, rows = cluster.connect(), 0
    db.execute("CREATE TABLE t (k BIGINT PRIMARY KEY, x TEXT)")
    more = lambda count: f"INSERT INTO t SELECT k, md5(k::text) || md5((-k)::text) FROM generate_series({rows + 1}, {rows + count}) k"
    used_mib = lambda: max(int(subprocess.run(["du", "-sm", node["dir"]], capture_output=True).stdout.split()[0]) for node in cluster.nodes("log"))
    cluster.store_faults(outage=True)
    for _ in range(2):
        while not (got := answer(db, more(20_000))).startswith("!"):
            rows += 20_000
            assert rows < 5e6, "many times the budget was accepted"
        expect(got, "!53000")
        assert "log" in got and 32 < used_mib() < 64 + 16, (got, used_mib())
        expect(patiently(db, "SELECT count(*) FROM t"), f"[({rows},)]")
        # The next leader must hold writers to the same budget.
        cluster.kill(leader := next(node for node in cluster.nodes("log") if node["leader"]))
        cluster.silt("start", leader["name"])
        cluster.settle()
    cluster.store_faults()
    expect(patiently(db, more(20_000)), "INSERT 0 20000")
    rows += 20_000
    until(lambda: used_mib() < 24, 180)  # Its spare files are kept for a minute or more.
    expect(answer(db, more(4_000_000)), "!54000")
    expect(answer(db, "SELECT count(*) FROM t"), f"[({rows},)]")
