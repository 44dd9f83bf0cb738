"""Probes of what is kept in the store: how many objects, what a cancelled export leaves, and a load whose input changes."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import boto3

from cluster import create_bucket, http, until

from .common import answer, expect, fill, probe


def store_of(cluster):
    create_bucket(url := cluster.status()["emulator"]["url"], "audit")
    return boto3.client("s3", "us-east-1", endpoint_url=url, aws_access_key_id="silt", aws_secret_access_key="silt")


def stats(cluster):
    return json.loads(http(cluster.status()["emulator"]["url"] + "/_emulator/stats"))


@probe("--set", "fold.checkpoint_interval=2s")
def small_tables_share_objects_and_new_query_nodes_move_nothing(cluster):
    """The promise is about the cluster's own checkpoints. The statement `CHECKPOINT` must give each table a file."""
    db = cluster.connect()
    db.execute("".join(f"CREATE TABLE t{n} (k INT PRIMARY KEY); INSERT INTO t{n} VALUES (1), (2);" for n in range(300)))
    written = stats(cluster)["bytes_written"]
    until(lambda: stats(cluster)["bytes_written"] > written + 10_000)
    time.sleep(10)
    assert stats(cluster)["objects"] < 60, stats(cluster)
    db.execute("CHECKPOINT")
    placement = answer(db, "SELECT * FROM (SELECT table_name, tablet, node FROM silt.tablets) t ORDER BY 1, 2, 3")
    files = answer(db, "SELECT object FROM silt.files ORDER BY 1")
    cluster.silt("scale", 5)
    expect(answer(cluster.connect(4), "SELECT count(*) FROM t299"), "[(2,)]")
    expect(answer(db, "SELECT * FROM (SELECT table_name, tablet, node FROM silt.tablets) t ORDER BY 1, 2, 3"), placement)
    expect(answer(db, "SELECT object FROM silt.files ORDER BY 1"), files)
    expect(answer(db, "CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM t1 GROUP BY k"), "!0A000")


@probe("--allow-location", "s3://audit", "--set", "load.export_object_bytes=1MiB")
def an_export_is_whole_or_leaves_nothing(cluster):
    s3, db, outcomes = store_of(cluster), cluster.connect(), {}
    fill(db)
    began = time.monotonic()
    db.execute("COPY t TO 's3://audit/first/'")
    took_ms = (time.monotonic() - began) * 1000
    for n in range(1, 31):
        db.execute(f"SET statement_timeout = {int(took_ms * n / 20) + 1}")
        outcomes[n] = answer(db, f"COPY t TO 's3://audit/{n}/'")
    db.execute("SET statement_timeout = 0")
    for n, outcome in outcomes.items():
        if outcome.startswith("!"):
            expect(outcome, "!57014")
            until(lambda: not s3.list_objects_v2(Bucket="audit", Prefix=f"{n}/")["KeyCount"])
        else:
            db.execute(f"CREATE TABLE back{n} (k BIGINT, x TEXT)")
            expect(answer(db, f"COPY back{n} FROM 's3://audit/{n}/' (FORMAT parquet)"), "COPY 100000")


@probe("--allow-location", "s3://audit", "--set", "load.task_input_bytes=100kB")
def a_load_reads_one_version_of_an_object(cluster):
    s3, db, outcomes = store_of(cluster), cluster.connect(), []
    versions = ["".join(f"{k},{version}\n" for k in range(200_000)).encode() for version in (1, 2)]
    for n in range(12):
        s3.put_object(Bucket="audit", Key=f"{n}/a.csv", Body=versions[0])
        db.execute(f"CREATE TABLE t{n} (k INT PRIMARY KEY, version INT)")
        with ThreadPoolExecutor() as pool:
            load = pool.submit(answer, db, f"COPY t{n} FROM 's3://audit/{n}/' (FORMAT csv)")
            time.sleep(n * 0.05)
            s3.put_object(Bucket="audit", Key=f"{n}/a.csv", Body=versions[1])
        outcomes.append(failed := load.result().startswith("!"))
        expect(load.result(), "!55000" if failed else "COPY 200000")
        expect(answer(db, f"SELECT count(*), count(DISTINCT version) FROM t{n}"), "[(0, 0)]" if failed else "[(200000, 1)]")
    assert any(outcomes), "no object changed during its load"
