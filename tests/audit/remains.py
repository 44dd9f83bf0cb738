"""Tries what must be left of rows, in a backup or the history of queries, and what must not, after an erasure.
Each trial has its own cluster. It needs root.

    SILT=target/release/silt python tests/audit/remains.py [TRIAL…]
"""

import contextlib
import os
import random
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

import cuts  # noqa: F401 (It puts tests/bugs on the path.)
from cluster import create_bucket
from harness import SILT, Cluster, happens, outcome, until
from pairs import ROWS, Restored, expect, expect_factor, fill, rewrite, run_trials

RECORDS = "SELECT query FROM silt.query_history WHERE reason = 'ddl' AND command = 'DROP TABLE'"


def succeeds(*line, patience=180):
    with contextlib.suppress(subprocess.TimeoutExpired):
        return subprocess.run([SILT, *map(str, line)], capture_output=True, timeout=patience, check=False).returncode == 0


def a_backup_in_a_failing_bucket_outlasts_interruptions():
    with Cluster("--store", "emulator", "--set=history.retention=0s") as cluster:
        url, place = cluster.status()["emulator"]["url"], "s3://backups/silt"
        os.environ.update(AWS_ACCESS_KEY_ID="silt", AWS_SECRET_ACCESS_KEY="silt", AWS_REGION="us-east-1", AWS_ENDPOINT_URL=url)
        create_bucket(url, "backups")
        fill(db := cluster.connect())
        back_up = "backup", "--dir", cluster.dir, "--to", place, "--keep", 1
        assert succeeds(*back_up)
        for factor in range(2, 6):
            rewrite(db, factor)
            cluster.store_faults(error_rate=0.1, cut_body_rate=0.1, lost_reply_rate=0.3)
            patience = 0.3
            while not succeeds(*back_up, patience=patience):
                assert patience < 180, "no backup ends"
                assert happens(lambda: succeeds("check", "--from", place), 60), "an interrupted backup has harmed the one before"
                patience *= random.uniform(1, 2)
            cluster.store_faults()
        restored = Cluster()
        for patience in 0.3, 0.6, 0.9:
            if succeeds("restore", "--from", place, "--store", f"s3://backups/{patience}", "--no-start", patience=patience) is None:
                store = f"s3://backups/{patience}"
        restored.silt("restore", "--from", place, "--store", store, *restored.options)
        with restored:
            expect_factor(restored.connect(), factor)


def a_damaged_backup_is_refused_or_gives_the_right_rows():
    with Cluster() as cluster, tempfile.TemporaryDirectory() as place:
        fill(db := cluster.connect())
        db.execute("UPDATE t SET v = v WHERE k % 50 = 0")
        cluster.silt("backup", "--to", place)
        for file in [file for file in Path(place).rglob("*") if file.is_file() and file.stat().st_size]:
            sound = file.read_bytes()
            at = random.randrange(len(sound))
            for damaged in sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :], sound[:at], None:
                file.unlink() if damaged is None else file.write_bytes(damaged)
                try:
                    restored = Restored(place)
                except RuntimeError:
                    assert not succeeds("check", "--from", place), f"silt check misses the damage to {file}, at {at}"
                else:
                    print(f"a restore does without {file}")
                    with restored:
                        expect_factor(restored.connect(), 1)
                        restored.silt("check")
            file.write_bytes(sound)


def an_erased_row_leaves_every_disk_through_crashes():
    """The secret is random bytes, which no compression changes. A zone is away while it is erased."""
    with Cluster("--zones", 3, "--set=history.retention=0s,cache.scrub_interval=10s,cache.memory_bytes=16MiB") as cluster:
        secret = os.urandom(20_000)

        def traces():
            for file in Path(cluster.dir).rglob("*"):
                with contextlib.suppress(OSError):
                    if secret[9000:9024] in file.read_bytes():
                        yield str(file.relative_to(cluster.dir))

        fill(db := cluster.connect())
        db.execute("CREATE TABLE people (k INT PRIMARY KEY, face BYTEA)")
        db.execute("INSERT INTO people VALUES (1, %b), (2, %b)", [secret, os.urandom(20_000)])
        db.execute("CHECKPOINT")
        expect(db, "SELECT face FROM people WHERE k = 1", [(secret,)])
        print("before:", before := list(traces()))
        assert {"log-1", "log-2", "log-3", "store"} <= {name.split("/")[0] for name in before}
        cluster.kill(*(node for node in cluster.nodes() if node["name"].endswith("-3")))
        for sql in "DELETE FROM people WHERE k = 1", "VACUUM FULL people":
            until(lambda sql=sql: outcome(db, sql).startswith(sql[:6]), what=sql)
        time.sleep(random.uniform(0, 2))
        cluster.kill(*cluster.nodes())
        cluster.up()
        assert happens(lambda: time.sleep(5) or not any(traces()), 600), f"the row is still in {list(traces())}"
        expect(cluster.connect(), "SELECT (SELECT sum(k) FROM people), count(*) FROM t", [(2, ROWS)])


def each_ddl_has_one_record_after_a_full_log_and_crashes():
    settings = "query_history.retention=7d,log.budget_bytes=8MiB,log.retention_bytes=1MiB,log.segment_bytes=1MiB"
    with ThreadPoolExecutor(32) as pool, Cluster("--store", "emulator", "--calm", "--query-nodes", 3, "--set", settings) as cluster:
        cluster.connect().execute("".join(f"CREATE TABLE t{n} (k INT PRIMARY KEY, v BYTEA);" for n in range(32)))
        cluster.connect().execute("".join(f"CREATE TABLE d{n} (k INT);" for n in range(480)))
        cluster.store_faults(outage=True)

        def fill_log(n):
            with cluster.connect() as db:
                for size in 1 << 15, 1 << 12, 1 << 9:
                    insert = f"INSERT INTO t{n} VALUES (1, '{os.urandom(size).hex()}')"
                    until(lambda insert=insert: outcome(db, insert) == "53000", 200, "the log to fill")

        def drop(n):
            with contextlib.suppress(psycopg.OperationalError), cluster.connect(n % 3) as db:
                for table in range(n, 480, 24):
                    if outcome(db, sql := f"DROP TABLE d{table}") == "DROP TABLE":
                        acknowledged.append(sql)
                    elif db.closed:
                        return

        acknowledged = []
        list(pool.map(fill_log, range(32)))
        clients = pool.map(drop, range(24))
        until(lambda: len(acknowledged) > 60, what="DDL to be acknowledged")
        cluster.kill(cluster.leader())
        until(lambda: len(acknowledged) > 120, what="DDL to go on under another leader")
        print(len(acknowledged), "acknowledged, and", len(outcome(cluster.connect(), RECORDS)), "in the table", flush=True)
        cluster.kill(*cluster.nodes("query"))
        list(clients)
        cluster.store_faults()
        cluster.up()
        for _ in range(3):
            time.sleep(random.uniform(0, 3))
            cluster.kill(cluster.nodes("query")[0], cluster.leader())
            cluster.up()

        def wrong():
            found = Counter(sql for [sql] in cluster.connect().execute(RECORDS))
            return [(sql, found[sql]) for sql in acknowledged if found[sql] != 1]

        assert happens(lambda: not wrong(), 120), f"of {len(acknowledged)}, these have not one record: {wrong()}"


if __name__ == "__main__":
    run_trials(
        a_backup_in_a_failing_bucket_outlasts_interruptions,
        a_damaged_backup_is_refused_or_gives_the_right_rows,
        an_erased_row_leaves_every_disk_through_crashes,
        each_ddl_has_one_record_after_a_full_log_and_crashes,
    )
