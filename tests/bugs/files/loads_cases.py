"""Loads of files, and exports."""

import contextlib
import decimal
import io
import json
import os
import socket
import subprocess
import tempfile
import threading

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from harness import SILT, Cluster, case, outcome
from storage import ALLOW, Bucket


def saved(files):
    folder = tempfile.mkdtemp()
    for name, body in files.items():
        os.makedirs(os.path.dirname(f"{folder}/{name}"), exist_ok=True)
        with open(f"{folder}/{name}", "wb") as file:
            file.write(body if isinstance(body, bytes) else body.encode())
    return folder


def parquet(table):
    pq.write_table(table, body := io.BytesIO())
    return body.getvalue()


def loaded(files, query, definition=None):
    """The result of a query after `silt load` of these files, or None if that refuses them."""
    with Cluster() as cluster:
        c = cluster.connect()
        if definition:
            c.execute(f"CREATE TABLE t {definition}")
        form = next(iter(files)).rsplit(".")[-1]
        line = [SILT, "load", "--dir", cluster.dir, "t", saved(files), "--format", form, *["--create"] * (not definition)]
        return None if subprocess.run(line, capture_output=True, check=False).returncode else outcome(c, query)


class SlowLink:
    """A proxy before a query node, which holds back the client's bytes from the first that have `mark` until `go` is set."""

    def __init__(self, cluster, mark):
        self.mark, self.held, self.go = mark, threading.Event(), threading.Event()
        self.node, self.listener = cluster.nodes("query")[0]["sql"].split(":"), socket.create_server(("127.0.0.1", 0))
        self.url = f"postgresql://silt@127.0.0.1:{self.listener.getsockname()[1]}/silt"
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            ends = self.listener.accept()[0], socket.create_connection(self.node)
            for pair in (ends, ends[::-1]):
                threading.Thread(target=self.forward, args=pair, daemon=True).start()

    def forward(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if self.mark in data:
                    self.held.set()
                    self.go.wait(20)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)


# U-1


def load_across(statement):
    with Cluster() as cluster:
        c, link = cluster.connect(), SlowLink(cluster, b"second")
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, v TEXT); CREATE TABLE other (LIKE t INCLUDING ALL)")
        load = subprocess.Popen([SILT, "load", "--url", link.url, "t", saved({"first.csv": "id,v\n1,a\n", "second.csv": "id,v\n2,second\n"})])
        assert link.held.wait(30)
        outcome(c, statement)
        link.go.set()
        status = load.wait(60)
        [counts] = outcome(c, "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM other)")
        assert sorted(counts) == [0, 0 if status else 2], f"the load of 2 rows exited with {status}, and the two tables have {counts}"


@case
def a_load_is_not_divided_between_two_tables_that_are_swapped():
    load_across("BEGIN; ALTER TABLE t RENAME TO x; ALTER TABLE other RENAME TO t; ALTER TABLE x RENAME TO other; COMMIT")


@case
def a_load_is_not_divided_between_two_tables_that_are_swapped_control():
    load_across("SELECT 1")


# U-2


def check_index(regions):
    """The files are those of `frame.set_index("id").to_parquet(folder, partition_cols=["region"])`, for the ids 101 to 104."""
    note = {"index_columns": [{"kind": "range", "name": "id", "start": 101, "stop": 105, "step": 1}], "columns": []}
    files = {}
    for region in dict.fromkeys(regions):
        names = [f"customer {id}" for id, its in zip(range(101, 105), regions) if its == region]
        files[f"region={region}/0.parquet"] = parquet(pa.table({"name": names}, metadata={"pandas": json.dumps(note)}))
    rows = loaded(files, "SELECT id, name FROM t ORDER BY name", "(id SERIAL PRIMARY KEY, region TEXT, name TEXT)")
    assert rows in (None, [(id, f"customer {id}") for id in range(101, 105)]), rows
    return rows


@case
def a_partitioned_frame_keeps_its_index():
    check_index(["eu", "eu", "us", "us"])


@case
def a_partitioned_frame_keeps_its_index_control():
    assert check_index(["eu"] * 4)


# U-3


def check_two_keys(files, key_type):
    rows = loaded(files, "SELECT k::text, n FROM t", f"(k {key_type} PRIMARY KEY, n INT)")
    assert rows is None or len(rows) == 2, f"two keys were loaded as {rows}"
    return rows


@case
def a_key_of_times_drops_no_date():
    check_two_keys({"a.csv": "k,n\n2026-01-01 10:00:00,1\n2026-01-02 10:00:00,2\n"}, "TIME")


@case
def a_key_of_times_drops_no_offset():
    check_two_keys({"a.csv": "k,n\n10:00:00+01,1\n10:00:00+02,2\n"}, "TIME")


@case
def a_key_of_dates_drops_no_offset():
    check_two_keys({"a.csv": "k,n\n2026-01-01 00:00:00+01:00,1\n2026-01-01 00:00:00+09:00,2\n"}, "DATE")


@case
def a_key_with_no_colons_drops_no_nanoseconds():
    check_two_keys({"a.csv": "k,n\n20260101T100000.0000001,1\n20260101T100000.0000002,2\n"}, "TIMESTAMP")


@case
def a_key_of_integers_rounds_no_wide_decimal():
    keys = pa.array([decimal.Decimal("1.2"), decimal.Decimal("1.4")], pa.decimal256(76, 38))
    check_two_keys({"a.parquet": parquet(pa.table({"k": keys, "n": [1, 2]}))}, "BIGINT")


def check_lost_hour(form):
    """New York has no 02:30 on that day."""
    times = ["2026-03-08 02:30:00", "2026-03-08 03:30:00"]
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        bucket.put("a", "\n".join(times) if form == "csv" else parquet(pa.table({"k": pa.array(times).cast(pa.timestamp("us"))})))
        c = cluster.connect()
        c.execute("SET timezone = 'America/New_York'; CREATE TABLE t (k TIMESTAMPTZ PRIMARY KEY)")
        result, rows = outcome(c, f"COPY t FROM 's3://data/a' (FORMAT {form})"), outcome(c, "SELECT k::text FROM t")
        assert len(rows) != 1, f"{result} left {rows}"


@case
def a_key_is_not_moved_out_of_an_hour_that_was_skipped():
    check_lost_hour("csv")


@case
def a_key_drops_nothing_control():
    check_lost_hour("parquet")
    assert check_two_keys({"a.csv": "k,n\n10:00:00,1\n11:00:00,2\n"}, "TIME")
    assert not check_two_keys({"a.csv": "k,n\n2026-01-01 10:00:00+01,1\n2026-01-01 10:00:00+02,2\n"}, "TIMESTAMP")


# U-4


def check_guess(*values):
    body = "id,v\n" + "".join(f"{id},{value}\n" for id, value in enumerate(values))
    rows = loaded({"a.csv": body}, "SELECT v::text FROM t ORDER BY id")
    assert rows is None or all(value.startswith(got) for value, (got,) in zip(values, rows)), f"{values} became {rows}"
    return rows


@case
def a_guessed_timestamp_stays_in_its_year():
    """To cut it to microseconds, as is done for Parquet, is accepted."""
    check_guess("2026-12-31 23:59:59.999999999", "9999-12-31 23:59:59.9999999")


@case
def a_guessed_timestamp_stays_in_its_year_control():
    assert check_guess("2026-12-31 23:59:59.999999", "9999-12-31 23:59:59.999999")


# U-5


def check_replaced(is_replaced):
    with Cluster() as cluster:
        c, link = cluster.connect(), SlowLink(cluster, b",2026-01-01,")
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, day DATE, note TEXT)")
        days = {"a.csv": "2026-01-01", "next.csv": "2026-01-02"}
        folder = saved({name: "id,day,note\n" + "".join(f"{id},{day},{'x' * 200}\n" for id in range(200_000)) for name, day in days.items()})
        load = subprocess.Popen([SILT, "load", "--url", link.url, "t", f"{folder}/a.csv"])
        assert link.held.wait(30)
        if is_replaced:
            os.replace(f"{folder}/next.csv", f"{folder}/a.csv")
        link.go.set()
        status = load.wait(90)
        rows = outcome(c, "SELECT day::text, count(*) FROM t GROUP BY 1 ORDER BY 1")
        assert [count for _, count in rows] == ([] if status else [200_000]), f"the load exited with {status}, and gave {rows}"


@case
def a_file_that_is_replaced_is_not_mixed_with_its_successor():
    check_replaced(True)


@case
def a_file_that_is_replaced_is_not_mixed_with_its_successor_control():
    check_replaced(False)


# U-6


def check_second_try(is_in_bucket):
    """The first try fails on a stray file. The second leaves that out, and gives the key."""
    files = {"in/1.csv": "id,v\n1,old\n1,new\n", "in/2.csv": "id,v,w\n2,a,x\n"}
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        for name, body in files.items():
            bucket.put(name, body)
        place, load = "s3://data" if is_in_bucket else saved(files), [SILT, "load", "--dir", cluster.dir, "--create", "--format", "csv", "t"]
        assert subprocess.run([*load, f"{place}/in/"], check=False).returncode
        if not subprocess.run([*load, f"{place}/in/1.csv", "--key", "id"], check=False).returncode:
            rows = outcome(cluster.connect(), "SELECT * FROM t")
            assert rows == [(1, "new")], f"with --key id, the table has {rows}"


@case
def a_load_that_fails_leaves_no_table_to_spoil_the_next():
    check_second_try(True)


@case
def a_load_that_fails_leaves_no_table_to_spoil_the_next_control():
    check_second_try(False)


# U-7 and U-8


def check_same(name, body, definition, query):
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        c, results = cluster.connect(), []
        bucket.put(name, body)
        for source in (f"{saved({name: body})}/{name}", f"s3://data/{name}"):
            c.execute(f"DROP TABLE IF EXISTS t; CREATE TABLE t {definition}")
            done = subprocess.run([SILT, "load", "--dir", cluster.dir, "t", source], capture_output=True, text=True, check=False)
            results.append(outcome(c, query))
        assert results[0] == results[1], f"a disk gives {results[0]}, and a bucket {done.stderr or results[1]}"


def check_utf_16(rows):
    body = "".join(json.dumps({"id": id, "v": "x" * 200}) + "\r\n" for id in range(rows)).encode("utf-16")
    check_same("a.jsonl", body, "(id INT PRIMARY KEY, v TEXT)", "SELECT count(*) FROM t")


@case
def large_json_in_utf_16_is_loaded_from_a_bucket():
    check_utf_16(80_000)


@case
def large_json_in_utf_16_is_loaded_from_a_bucket_control():
    check_utf_16(70_000)


def check_from_duckdb(value):
    path = f"{saved({})}/a.parquet"
    duckdb.sql(f"COPY (SELECT DATE '{value}' AS d, TIMESTAMP '{value}' AS ts) TO '{path}'")
    with open(path, "rb") as file:
        check_same("a.parquet", file.read(), "(d DATE, ts TIMESTAMP)", "SELECT d::text, ts::text FROM t")


def check_to_duckdb(value):
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        if outcome(cluster.connect(), f"COPY (SELECT DATE '{value}' AS d) TO 's3://data/out/'") == "COPY 1":
            folder = saved({"a.parquet": bucket.s3.get_object(Bucket="data", Key=bucket.keys("out/part")[0])["Body"].read()})
            rows = duckdb.sql(f"SELECT d::text FROM '{folder}/a.parquet'").fetchall()
            assert rows == [(value,)], f"DuckDB reads {value} as {rows}"


@case
def minus_infinity_of_duckdb_is_loaded_in_one_way():
    check_from_duckdb("-infinity")


@case
def minus_infinity_is_exported_as_duckdb_reads_it():
    check_to_duckdb("-infinity")


@case
def minus_infinity_control():
    check_from_duckdb("infinity")
    check_to_duckdb("infinity")
