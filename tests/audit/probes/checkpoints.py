"""A probe of what the bucket holds by itself. No command restores from a bucket, so a test of the simulation reads it."""

import contextlib
import functools
import json
import os
import random
import re
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

import faults

from .common import answer, expect, probe

KEYS, COPIES = 5000, 30
HURRIED = "fold_interval=1s min_fold_bytes=20000 small_tablet_bytes=20000 min_dead_bytes=5000 min_bitmap_tombstones=20 split_rows=1000"
HURRIED += " split_changes_per_second=100 max_tablets=8 checkpoint_interval=1s gc_interval=1s sweep_interval=3s"


def transaction(n):
    return f"""BEGIN; SET LOCAL silt.source = 'ledger'; SET LOCAL silt.sequence = {n};
        DELETE FROM a WHERE k % 97 = {n % 97};
        INSERT INTO a SELECT ({n} * 37 + i * 101) % {KEYS}, {n} FROM generate_series(0, 199) i;
        INSERT INTO b VALUES ({n % 20}, 1) ON CONFLICT (k) DO UPDATE SET v = b.v + 1;
        {f"INSERT INTO c VALUES ({n}, {-n})" if n % 50 else "TRUNCATE c"}; COMMIT"""


def rows_after(sequence):
    tables = {"a": {}, "b": {}, "c": {}}
    for n in range(1, sequence + 1):
        tables["a"] = {k: v for k, v in tables["a"].items() if k % 97 != n % 97} | {(n * 37 + i * 101) % KEYS: n for i in range(200)}
        tables["b"][n % 20] = tables["b"].get(n % 20, 0) + 1
        tables["c"] = tables["c"] | {n: -n} if n % 50 else {}
    return sorted((name, k, v) for name, rows in tables.items() for k, v in rows.items())


@functools.cache
def simulation():
    """The program of the simulation's tests. It is built here, unless `SILT_SIMULATION` names it."""
    if named := os.environ.get("SILT_SIMULATION"):
        return named
    line = ["cargo", "test", "--workspace", "--locked", "--test", "simulation", "--no-run", "--message-format", "json"]
    messages = map(json.loads, subprocess.run(line, check=True, stdout=subprocess.PIPE).stdout.splitlines())
    return next(it["executable"] for it in messages if it.get("executable") and it["target"]["name"] == "simulation")


def read_copy(cluster):
    """Copies the bucket as it is at one instant, and returns the sequence and the rows that the copy holds."""
    emulator = cluster.status()["emulator"]
    with tempfile.TemporaryDirectory() as folder:
        with faults.pause(cluster, emulator, None):
            # Calls that it has begun may still finish.
            time.sleep(0.2)
            for file in next(Path(cluster.folder).glob("*/**/silt/")).iterdir():
                stored = file.read_bytes()
                end = -4 - int.from_bytes(stored[-4:], "little")
                if re.match("[0-9a-f]{16}/", name := json.loads(stored[end:-4])["key"]):
                    Path(folder, name.replace("/", " ")).write_bytes(stored[:end])
        line = [simulation(), "print_a_real_bucket", "--ignored", "--nocapture"]
        read = subprocess.run(line, env=os.environ | {"SILT_BUCKET": folder}, capture_output=True, text=True)
    assert read.returncode == 0, read.stderr[-2000:]
    rows = re.findall(r"^row (\w+) \[Int\((-?\d+)\), Int\((-?\d+)\)\]", read.stdout, re.M)
    return int(re.search(r"^sources .*ledger\D*(\d+)", read.stdout, re.M)[1]), sorted((name, int(k), int(v)) for name, k, v in rows)


@probe("--set", ",".join(f"fold.{setting}" for setting in HURRIED.split()) + ",history.retention=0s")
def the_bucket_alone_is_a_consistent_database(cluster):
    """Every copy has the rows of exactly the transactions that it says it has, and no copy has fewer than the one before."""
    simulation()
    db, rng, over, sent, found = cluster.connect(), random.Random(65), threading.Event(), [1], [0]
    db.execute("".join(f"CREATE TABLE {name} (k BIGINT PRIMARY KEY, v BIGINT);" for name in "abc"))
    db.execute(transaction(1))
    db.execute("CHECKPOINT")

    def write():
        while not over.wait(0.05):
            with contextlib.suppress(psycopg.Error), cluster.connect() as writer:
                while not over.wait(0.05):
                    writer.execute(transaction(sent[0] + 1), prepare=False)
                    sent[0] += 1

    def check_copy():
        sequence, rows = read_copy(cluster)
        assert found[-1] <= sequence <= sent[0] + 1, (found, sequence, sent)
        assert rows == rows_after(sequence), f"at {sequence}, these differ: {sorted(set(rows) ^ set(rows_after(sequence)))[:10]}"
        found.append(sequence)

    time.sleep(10)
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write)
        try:
            for copy in range(COPIES):
                if copy == COPIES // 2:
                    expect(answer(db, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM a"), "")
                fault = rng.choice([faults.pause, faults.kill, faults.wipe, faults.store_away])
                with fault(cluster, rng.choice(cluster.nodes("log") + cluster.nodes("delta")), rng):
                    time.sleep(rng.uniform(0, 2))
                    check_copy()
                cluster.settle()
                time.sleep(rng.uniform(0, 2))
        finally:
            over.set()
        writing.result()
    deadline = time.monotonic() + 60
    while found[-1] < sent[0]:
        assert time.monotonic() < deadline, f"the bucket stays at {found[-1]} of {sent[0]}"
        check_copy()
    assert len(set(found)) > COPIES // 3, found
    print(f"        {len(found) - 1} copies held {len(set(found)) - 1} states of {sent[0]} transactions")
