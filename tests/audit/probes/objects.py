"""Probes of what is kept in the store: how many objects, what a cancelled export leaves, and a load whose input changes."""

import contextlib
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import boto3

from client import connect
from cluster import create_bucket, http, until

from .common import added_query_node, answer, expect, fill, probe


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
    expect(answer(db, "CREATE MATERIALIZED VIEW v AS SELECT k, random() FROM t1 GROUP BY k"), "!0A000")
    db.execute("CREATE MATERIALIZED VIEW v AS SELECT k, count(*) FROM t1 GROUP BY k")
    db.execute("DELETE FROM t1 WHERE k = 1")
    expect(answer(db, "SELECT * FROM v"), "[(2, 1)]")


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


class Redirector(BaseHTTPRequestHandler):
    """Stands before the store, and answers each request that its server `diverts` with its `status`, and a redirect to `/elsewhere`."""

    def log_message(self, *_):
        pass

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.paths.append(self.path)
        if self.server.diverts(self.path):
            status, headers, data = self.server.status, [("Location", f"http://{self.headers['Host']}/elsewhere"), ("Content-Length", "0")], b""
        else:
            with contextlib.closing(HTTPConnection(self.server.store)) as store:
                store.request(self.command, self.path, body, self.headers)
                reply = store.getresponse()
                status, headers, data = reply.status, reply.getheaders(), reply.read()
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(data)

    do_HEAD = do_PUT = do_POST = do_DELETE = do_GET


@contextlib.contextmanager
def node_behind_proxy(cluster, diverts, status=None):
    """Yields the proxy and the node's SQL port."""
    with ThreadingHTTPServer(("127.0.0.1", 0), Redirector) as proxy:
        proxy.store, proxy.paths = cluster.status()["emulator"]["url"].removeprefix("http://"), []
        proxy.diverts, proxy.status = diverts, status
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        options = ["--allow-location", "s3://audit", "--set", "engine.warming.peer_lanes=0"]
        with added_query_node(cluster, *options, AWS_ENDPOINT_URL=f"http://127.0.0.1:{proxy.server_port}") as (_, port):
            yield proxy, port
        proxy.shutdown()


@probe()
def no_redirect_is_followed(cluster):
    with node_behind_proxy(cluster, lambda path: path.startswith("/audit")) as (proxy, port):
        until(lambda: not socket.socket().connect_ex(("127.0.0.1", port)))
        db = connect(f"127.0.0.1:{port}")
        db.execute("CREATE TABLE t AS SELECT 1 AS k")
        for proxy.status in (301, 302, 307, 308):
            for way in ("FROM", "TO"):
                expect(answer(db, f"COPY t {way} 's3://audit/a/' (FORMAT parquet)"), "!58030")
    assert any(path.startswith("/audit") for path in proxy.paths) and not any("elsewhere" in path for path in proxy.paths)


@probe()
def a_node_whose_key_or_bucket_is_refused_stops_and_says_why(cluster):
    for options, environment, reason in [
        ([], {"AWS_ACCESS_KEY_ID": "stranger"}, "AWS_ACCESS_KEY_ID"),
        ([], {"AWS_SECRET_ACCESS_KEY": "swordfish"}, "AWS_SECRET_ACCESS_KEY"),
        (["--store", "s3://missing"], {}, "bucket"),
    ]:
        with added_query_node(cluster, *options, **environment) as (process, _):
            said = process.communicate(timeout=30)[1]
            assert process.returncode and reason in said.splitlines()[-1] and "swordfish" not in said, said
