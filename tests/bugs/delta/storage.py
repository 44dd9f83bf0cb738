"""The delta, folds and the store (D).

The cases about memory give each node 1 GiB, and kill a node that passes its `--memory`, as a container would.
"""

import contextlib
import glob
import http.client
import http.server
import io
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time

import boto3
import pyarrow as pa
import pyarrow.parquet as pq

from harness import SILT, Cluster, case, happens, outcome, until

SMALL = ("--delta-memory", "1GiB", "--query-memory", "1GiB")
ALLOW = ("--allow-location", "s3://data")
OFTEN = ("--set", "fold.checkpoint_interval=2s")


class Bucket:
    """An emulator with the bucket `data`, for `COPY` to read and write. Clusters that start later use it."""

    port = 9000

    def __enter__(self):
        self.dir, url = tempfile.mkdtemp(prefix="silt-s3-"), f"http://127.0.0.1:{self.port}"
        line = [SILT, "emulator", "--calm", "--dir", self.dir, "--port", str(self.port)]
        self.process = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        os.environ.update(AWS_ACCESS_KEY_ID="silt", AWS_SECRET_ACCESS_KEY="silt", AWS_ENDPOINT_URL=url)
        until(self.is_listening, what="the emulator")
        self.s3 = boto3.client("s3", endpoint_url=url, region_name="us-east-1")
        self.s3.create_bucket(Bucket="data")
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def is_listening(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def put(self, key, body):
        self.s3.put_object(Bucket="data", Key=key, Body=body)

    def keys(self, prefix):
        return [it["Key"] for it in self.s3.list_objects_v2(Bucket="data", Prefix=prefix).get("Contents", [])]

    def rows(self, prefix):
        bodies = (self.s3.get_object(Bucket="data", Key=key)["Body"].read() for key in self.keys(prefix))
        return sum(pq.read_metadata(io.BytesIO(body)).num_rows for body in bodies)


class SlowPuts:
    """A proxy before the bucket. A PUT that comes while `hold` is set waits until `release` is. Nothing is lost or changed."""

    def __enter__(self):
        self.hold, self.release, self.held = threading.Event(), threading.Event(), []
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def forward(self):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                if self.command == "PUT" and proxy.hold.is_set():
                    proxy.held.append(self.path)
                    proxy.release.wait(15)
                store = http.client.HTTPConnection("127.0.0.1", Bucket.port)
                store.request(self.command, self.path, body, dict(self.headers))
                reply = store.getresponse()
                data = reply.read()
                with contextlib.suppress(OSError):
                    self.send_response(reply.status)
                    for name, value in reply.getheaders():
                        if name.lower() not in ("transfer-encoding", "connection"):
                            self.send_header(name, value)
                    self.end_headers()
                    self.wfile.write(data)

            do_GET = do_PUT = do_HEAD = do_POST = do_DELETE = forward

            def log_message(self, *_):
                pass

        self.server = http.server.ThreadingHTTPServer(("127.0.0.1", 9001), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:9001"
        return self

    def __exit__(self, *_):
        self.release.set()
        self.server.shutdown()
        self.server.server_close()


class Containers:
    """Kills any node of the cluster whose resident size passes its own `--memory`."""

    def __init__(self, cluster):
        self.cluster, self.killed, self.done = cluster, {}, threading.Event()

    def __enter__(self):
        self.thread = threading.Thread(target=self.watch, daemon=True)
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.done.set()
        self.thread.join()

    def watch(self):
        while not self.done.wait(0.02):
            for folder in glob.glob("/proc/[0-9]*"):
                with contextlib.suppress(OSError, StopIteration):
                    flags = dict(word.split("=", 1) for word in open(f"{folder}/cmdline").read().split("\0") if "=" in word)
                    if flags.get("--data-dir", "").startswith(self.cluster.dir):
                        resident = next(int(it.split()[1]) << 10 for it in open(f"{folder}/status") if it.startswith("VmRSS"))
                        if resident > int(flags["--memory"]):
                            self.killed[int(folder[6:])] = flags["--name"]
                            os.kill(int(folder[6:]), signal.SIGKILL)


def parquet(columns, **options):
    out = io.BytesIO()
    pq.write_table(pa.table(columns), out, **options)
    return out.getvalue()


def node_named(cluster, name):
    return next(node for node in cluster.nodes() if node["name"] == name)


def all_up(cluster):
    return all(node["state"] == "up" for node in cluster.nodes())


def start_those_down(cluster):
    for node in cluster.nodes():
        if node["state"] == "down":
            cluster.silt("start", node["name"])


def restart(cluster, node, change=lambda flag: flag, **environment):
    """Runs the node's own command line again, with other flags or variables."""
    line = open(f"/proc/{node['pid']}/cmdline").read().split("\0")[:-1]
    cluster.kill(node)
    with open(f"{node['dir']}/node.log", "a") as log:
        process = subprocess.Popen(list(map(change, line)), env={**os.environ, **environment}, stdout=log, stderr=log)
    threading.Thread(target=process.wait, daemon=True).start()


def let_lead(cluster, name):
    """Pauses other leaders until this log node leads. It gives up if the node does not join, or is never elected."""
    for _ in range(12):
        if not happens(lambda: all_up(cluster) and any(node["leader"] for node in cluster.nodes("log")), 15):
            return
        leader = cluster.leader()
        if leader["name"] == name:
            return
        cluster.signal(leader, signal.SIGSTOP)
        time.sleep(3)
        cluster.signal(leader, signal.SIGCONT)
        time.sleep(1)


def impatient(cluster, seconds=10, i=0):
    connection = cluster.connect(i)
    connection.execute(f"SET statement_timeout = '{seconds}s'")
    return connection


@contextlib.contextmanager
def within_memory(*options, ends_with="SELECT count(*) FROM t", small_log=False):
    """Gives a cluster and a connection. Whatever is then written or refused, no node may pass its limit, and another table
    must still answer. It watches until `ends_with` succeeds."""
    with Cluster(*SMALL, *options) as cluster:
        for node in cluster.nodes("log") if small_log else []:
            restart(cluster, node, lambda flag: f"--memory={1 << 30}" if flag.startswith("--memory=") else flag)
            until(lambda: all_up(cluster), what="a log node")
        with Containers(cluster) as containers:
            connection, probe = impatient(cluster, 60), impatient(cluster, 5)
            connection.execute("CREATE TABLE other (id INT PRIMARY KEY); INSERT INTO other VALUES (1)")
            yield cluster, connection
            has_ended = lambda: outcome(probe, ends_with) not in ("57014", "40001", "53000")
            happens(lambda: containers.killed or has_ended(), 120)
            if happens(lambda: containers.killed, 12):
                time.sleep(3)
                first = dict(containers.killed)
                start_those_down(cluster)
                happens(lambda: len(containers.killed) > len(first), 15)
                time.sleep(2)
                again = [name for pid, name in containers.killed.items() if pid not in first]
                raise AssertionError(f"{sorted(first.values())} passed --memory; after a restart {sorted(again)} did")
            assert outcome(impatient(cluster), "SELECT * FROM other") == [(1,)], "another table does not answer"


def columns(count, type_name, before=""):
    return ", ".join(f"{before}c{number} {type_name}" for number in range(count))


# D-1


@case
def a_write_of_mostly_null_rows_does_not_kill_the_delta_nodes():
    """About 45 MB of rows with 100 null columns becomes 2 GB of open chunks, on both replicas and at every replay."""
    with within_memory() as (_, c):
        c.execute(f"CREATE TABLE t (id INT PRIMARY KEY, {columns(100, 'NUMERIC(12,2)')}) WITH (tablets = 32)")
        outcome(c, "INSERT INTO t (id) SELECT generate_series(1, 1300000)")


@case
def a_write_of_ordinary_rows_to_many_tablets_does_not_kill_the_delta_nodes():
    """Each tablet gets just under a chunk of rows of 1 kB. The chunks stay open, so none can spill."""
    with within_memory() as (_, c):
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, v TEXT) WITH (tablets = 64)")
        outcome(c, "INSERT INTO t SELECT g, g || repeat('x', 1000) FROM generate_series(1, 1900000) g")


@case
def partial_updates_of_large_rows_do_not_kill_the_delta_nodes():
    """One transaction inserts 40 rows of 1 MiB, and then sets a counter in them 150 times. Each tiny change copies its row."""
    with within_memory() as (_, c):
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT, doc BYTEA)")
        c.execute("BEGIN")
        for key in range(40):
            outcome(c, "INSERT INTO t VALUES (%s, 0, %s)", (key, random.randbytes(1 << 20)))
        for n in range(150):
            rows = f"SELECT g, {n} FROM generate_series(0, 39) g"
            outcome(c, f"INSERT INTO t (id, n) {rows} ON CONFLICT (id) DO UPDATE SET n = EXCLUDED.n")
        outcome(c, "COMMIT")


@case
def a_delete_after_adding_a_large_default_does_not_kill_the_delta_nodes():
    """The delete leaves a chunk mostly dead, so apply copies its live rows, each with the new column's 4 MiB."""
    with within_memory() as (_, c):
        c.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 60000)")
        outcome(c, f"ALTER TABLE t ADD big TEXT DEFAULT '{'x' * (4 << 20)}'")
        outcome(c, "DELETE FROM t WHERE id % 4 <> 0")


# D-2


@case
def long_keys_do_not_kill_the_log_nodes():
    """The catalog holds the whole first and last key of each file. Here there are 64 rows, with keys of 4 MiB."""
    with within_memory(ends_with="CHECKPOINT", small_log=True) as (_, c):
        c.execute("CREATE TABLE t (id TEXT PRIMARY KEY) WITH (tablets = 32)")
        for key in range(64):
            outcome(c, "INSERT INTO t VALUES (%s)", (f"{key}{'x' * (4 << 20)}",))


@case
def a_large_default_does_not_kill_the_log_nodes():
    """Every job carries its table's schema, so one entry that begins 96 folds is sent as more than 1 GiB."""
    with within_memory(ends_with="CHECKPOINT", small_log=True) as (_, c):
        c.execute("CREATE TABLE t (id INT PRIMARY KEY) WITH (tablets = 96); INSERT INTO t SELECT generate_series(1, 2000)")
        outcome(c, f"ALTER TABLE t ADD big TEXT DEFAULT '{'x' * (6 << 20)}'")


# D-3


def with_a_typo(flag):
    return f"{flag}-typo" if flag.startswith("--store=") else flag


@case
def a_log_node_with_the_wrong_store_loses_no_row():
    """It leads for a while and puts a manifest in its own store. Then it is replaced, and the delta nodes restart."""
    with Cluster(*OFTEN) as cluster:
        c = impatient(cluster, 20)
        c.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        time.sleep(4)
        restart(cluster, node_named(cluster, "log-1"), with_a_typo)
        let_lead(cluster, "log-1")
        until(lambda: outcome(c, "INSERT INTO t VALUES (2)") == "INSERT 0 1", what="a write")
        time.sleep(7)
        cluster.kill(node_named(cluster, "log-1"))
        shutil.rmtree(f"{cluster.dir}/store-typo", ignore_errors=True)
        start_those_down(cluster)
        until(lambda: all_up(cluster), what="the repaired log node")
        cluster.kill(*cluster.nodes("delta"))
        start_those_down(cluster)
        has_started = happens(lambda: all_up(cluster), 15)
        rows = outcome(impatient(cluster), "SELECT * FROM t ORDER BY id")
        assert rows == [(1,), (2,)], f"the query gives {rows}; did the delta nodes start? {has_started}"


@case
def a_delta_node_with_the_wrong_store_loses_no_row():
    """In a new cluster it folds into its own store, and the swap goes ahead although the other replica finds no such file."""
    with Cluster() as cluster:
        restart(cluster, node_named(cluster, "delta-1"), with_a_typo)
        happens(lambda: all_up(cluster), 10)
        time.sleep(4)  # Without this wait, the case was not always BROKEN.
        c = impatient(cluster, 20)
        c.execute("CREATE TABLE t (id INT PRIMARY KEY) WITH (tablets = 4); INSERT INTO t SELECT generate_series(1, 100)")
        outcome(c, "CHECKPOINT")
        total = outcome(c, "SELECT sum(id) FROM t")
        assert total == [(5050,)], f"the query gives {total}"


# D-6


@case
def a_fold_of_arrays_does_not_kill_the_delta_nodes():
    """An item that takes one byte in the delta takes some forty while it is encoded. Each runner that tries the fold dies."""
    with within_memory(ends_with="CHECKPOINT") as (_, c):
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, a SMALLINT[])")
        c.execute("ALTER SYSTEM SET folding = off")
        for first in range(0, 80000, 10000):
            outcome(c, f"INSERT INTO t SELECT generate_series({first}, {first + 9999}), '{{{','.join(['NULL'] * 1000)}}}'::smallint[]")
        c.execute("ALTER SYSTEM SET folding = on")


@case
def a_fold_after_adding_many_columns_does_not_kill_the_delta_nodes():
    """The job makes a whole vector of each new column for each input block, and has reserved nothing for them."""
    with within_memory(ends_with="CHECKPOINT") as (_, c):
        c.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 300000)")
        outcome(c, f"ALTER TABLE t {columns(1500, 'DOUBLE PRECISION', 'ADD ')}")


# D-7


@case
def one_damaged_index_does_not_stop_the_other_tables():
    """One bit of one table's key index is flipped in the store, and the delta nodes start on new disks. That table is dropped."""
    with Cluster(*OFTEN) as cluster:
        c = impatient(cluster)
        c.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        c.execute("CHECKPOINT")
        c.execute("CREATE TABLE other (id INT PRIMARY KEY); INSERT INTO other VALUES (1)")
        time.sleep(6)
        [path] = glob.glob(f"{cluster.dir}/store/*/jobs/*/*.index")
        index = bytearray(open(path, "rb").read())
        index[20] ^= 1
        open(path, "wb").write(index)
        cluster.kill(*cluster.nodes("delta"))
        for node in cluster.nodes("delta"):
            shutil.rmtree(f"{node['dir']}/disk")
        start_those_down(cluster)
        outcome(c, "DROP TABLE t")
        has_started = happens(lambda: all_up(cluster), 20)
        rows = outcome(impatient(cluster), "SELECT * FROM other")
        assert rows == [(1,)], f"the undamaged table gives {rows}; did the delta nodes start? {has_started}"


@case
def a_lost_manifest_is_replaced_by_the_next_checkpoint():
    """Both replicas still hold everything, but each later checkpoint fails on reading the last one. A restart then loses all."""
    with Cluster(*OFTEN) as cluster:
        c = impatient(cluster)
        c.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)")
        time.sleep(6)
        for path in glob.glob(f"{cluster.dir}/store/*/checkpoints/*/*.manifest"):
            os.remove(path)
        c.execute("INSERT INTO t VALUES (2)")
        is_replaced = happens(lambda: glob.glob(f"{cluster.dir}/store/*/checkpoints/*/*.manifest"), 30)
        assert is_replaced, "no checkpoint was written in 30 s, with one due every 2 s"


@case
def queries_name_a_manifest_that_is_lost_while_the_delta_nodes_are_down():
    """F-86. They work again once it is put back."""
    with Cluster("--query-nodes", 1, *OFTEN) as cluster:
        c, manifests = impatient(cluster), lambda: glob.glob(f"{cluster.dir}/store/*/checkpoints/*/*.manifest")
        c.execute("CREATE TABLE t AS SELECT 1 AS id")
        # A checkpoint begins only once the last has ended.
        seen = set()

        def has_checkpoint():
            outcome(c, "UPDATE t SET id = 1")
            seen.update(map(os.path.dirname, manifests()))
            return len(seen) > 1

        until(has_checkpoint, 120)
        # The log nodes stop too, or a checkpoint that is under way could still end with a new manifest.
        cluster.kill(*(stopped := cluster.nodes("log") + cluster.nodes("delta")))
        lost = {path: path.replace(f"{cluster.dir}/store/", "").replace("/", "-") for path in manifests()}
        for path, name in lost.items():
            os.rename(path, f"{cluster.dir}/{name}")
        for node in stopped:
            subprocess.Popen([SILT, "start", "--dir", cluster.dir, node["name"]])
        has_failed = lambda node: "rebuilding every" in open(f"{node['dir']}/node.log").read()
        until(lambda: all(map(has_failed, cluster.nodes("delta"))) and any(node["leader"] for node in cluster.nodes("log")))
        assert happens(lambda: outcome(c, "SELECT id FROM t") == "XX001", 20), "no query failed with XX001"
        for path, name in lost.items():
            os.rename(f"{cluster.dir}/{name}", path)
        assert happens(lambda: outcome(c, "SELECT id FROM t") == [(1,)], 90), "the manifest was put back in vain"


# D-8


@case
def a_delete_is_remembered_although_one_log_clock_is_wrong():
    """A log node whose clock is nine days ahead leads during one fold. A delete that is seconds old is then forgotten."""
    with Cluster() as cluster:
        c = impatient(cluster, 30)
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 10)")
        c.execute("DELETE FROM t")
        c.execute("CHECKPOINT")
        c.execute("INSERT INTO t VALUES (1, 5)")
        if outcome(c, "SELECT * FROM t") != []:
            raise RuntimeError("the control failed")
        library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
        restart(cluster, node_named(cluster, "log-1"), LD_PRELOAD=library, FAKETIME="+9d", FAKETIME_DONT_FAKE_MONOTONIC="1")
        let_lead(cluster, "log-1")
        until(lambda: outcome(c, "INSERT INTO t VALUES (2, 1)") == "INSERT 0 1", what="a write")
        c.execute("CHECKPOINT")
        c.execute("INSERT INTO t VALUES (1, 5)")
        rows = outcome(c, "SELECT * FROM t ORDER BY id")
        assert rows == [(2, 1)], f"the deleted key is back at an older version: {rows}"


# D-11


@case
def reading_old_snapshots_does_not_kill_the_delta_nodes():
    """Each saved pin that is read gets its own copy of the tablet, and those are bounded by the budget of 8 GiB alone."""
    with within_memory(*OFTEN) as (cluster, c):
        c.execute("ALTER SYSTEM SET folding = off")
        c.execute("CREATE TABLE t (id BIGINT PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 2500000)")
        readers = [impatient(cluster, 15) for _ in range(16)]
        for number, reader in enumerate(readers):
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT * FROM other")
            c.execute(f"INSERT INTO t VALUES ({-number})")
        time.sleep(6)
        c.execute("CHECKPOINT")
        time.sleep(8)
        for node in cluster.nodes("delta"):
            cluster.kill(node)
            start_those_down(cluster)
            until(lambda: all_up(cluster), what="a delta node")
        for reader in readers:
            if isinstance(outcome(reader, "SELECT count(*) FROM t"), str):
                break


# D-12


@case
def a_jsonb_key_has_one_live_row():
    """The two values are equal, and Silt's own `=` says so."""
    with Cluster() as cluster:
        c = cluster.connect()
        if outcome(c, "CREATE TABLE t (k JSONB PRIMARY KEY, v TEXT)") != "0A000":
            c.execute("""INSERT INTO t VALUES ('{"n": 1.5}', 'old')""")
            c.execute("""INSERT INTO t VALUES ('{"n": 1.50}', 'new')""")
            rows = outcome(c, """SELECT v FROM t WHERE k = '{"n": 1.5}'""")
            assert rows == [("new",)], f"one key has the rows {rows}"


# D-15


@case
def the_index_of_another_file_is_not_trusted():
    """On the delta nodes' disks, one index file gets the bytes of another that is as long. Every checksum still holds."""
    with Cluster(*OFTEN) as cluster:
        c = impatient(cluster)
        for table, rows in (("a", "(11, 'x'), (12, 'y')"), ("b", "(12, 'x'), (13, 'y')")):
            c.execute(f"CREATE TABLE {table} (id INT PRIMARY KEY, v TEXT); INSERT INTO {table} VALUES {rows}")
            c.execute("CHECKPOINT")
        time.sleep(6)
        cluster.kill(*cluster.nodes("delta"))
        for node in cluster.nodes("delta"):
            of_a, of_b = sorted(glob.glob(f"{node['dir']}/disk/index-*"))
            if os.path.getsize(of_a) != os.path.getsize(of_b):
                raise RuntimeError("the indexes differ in size")
            shutil.copy(of_b, of_a)
        start_those_down(cluster)
        until(lambda: all_up(cluster), what="the delta nodes")
        c.execute("INSERT INTO a VALUES (12, 'new')")
        rows = outcome(c, "SELECT * FROM a ORDER BY id, v")
        assert rows == [(11, "x"), (12, "new")], rows


@case
def a_damaged_bitmap_that_a_fold_has_replaced_does_not_fail_a_restart():
    """A-38. The last manifest is from before the fold, so the restore reads the old bitmap."""
    options = "fold.small_tablet_bytes=0,fold.scheduler_interval=50ms,fold.horizon_lag=100ms"
    with Cluster("--query-nodes", 1, f"--set={options},fold.checkpoint_interval=200ms") as cluster:

        def objects(kind):
            return sorted(glob.glob(f"{cluster.dir}/store/**/*.{kind}", recursive=True))

        connection = cluster.connect()
        connection.execute("CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (tablets = 1)")
        connection.execute("ALTER SYSTEM SET folding = off")
        for write in "INSERT INTO t SELECT n, n FROM generate_series(1, 1000) n", "DELETE FROM t WHERE k <= 100":
            connection.execute(write)
            connection.execute("CHECKPOINT")
        connection.execute("UPDATE t SET v = v + 1 WHERE k > 900")
        for round in range(3):
            last = objects("manifest")[-1:]
            connection.execute(f"CREATE TABLE news_{round} (k INT PRIMARY KEY)")
            until(lambda: objects("manifest")[-1:] > last, what="a checkpoint")
        [old] = objects("bitmaps")

        cluster.silt("down")
        cluster.silt("up", f"--set={options},fold.checkpoint_interval=3600s")
        cluster.connect().execute("CHECKPOINT")
        cluster.silt("down")
        os.truncate(old, 1)
        cluster.silt("up")
        found = outcome(cluster.connect(), "SELECT count(*) FROM t")
        assert found == [(900,)], f"the table gave {found}"


@case
def a_small_file_that_was_cached_while_it_was_damaged_is_read_once_it_is_put_back():
    """A-52. The damage is in one column, and a query of another caches the whole file."""
    with Cluster("--query-nodes", 1) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE t (k INT PRIMARY KEY, noise TEXT) WITH (tablets = 1)")
        connection.execute("INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 1000) n")
        connection.execute("CHECKPOINT")
        connection.execute("CREATE SNAPSHOT s")  # Or the log would make the file again.
        cluster.kill(*cluster.nodes("query"))
        [path] = glob.glob(f"{cluster.dir}/store/**/*.parquet", recursive=True)

        def flip():
            with open(path, "r+b") as file:
                contents = bytearray(file.read())
                contents[len(contents) // 2] ^= 4
                file.seek(0)
                file.write(contents)

        flip()
        cluster.up()
        connection, noise = cluster.connect(), "SELECT count(DISTINCT noise) FROM t"
        assert outcome(connection, noise) == "XX001"
        assert outcome(connection, "SELECT sum(k) FROM t") == [(500_500,)]
        flip()
        found = outcome(connection, noise)
        assert found == [(1000,)], f"with the file put back, the query gave {found}"


@case
def a_lost_file_that_a_table_still_has_is_not_taken_for_garbage():
    """A-53. The horizon passes the query's snapshot while the store holds it up."""
    hasty = "--set=fold.scheduler_interval=50ms,fold.horizon_lag=100ms,fold.max_pin_age=100ms"
    with Cluster("--query-nodes", 1, "--store=emulator", hasty) as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE t (k INT PRIMARY KEY) WITH (tablets = 1); CREATE TABLE news (k INT)")
        connection.execute("INSERT INTO t SELECT generate_series(1, 1000)")
        connection.execute("CHECKPOINT")
        cluster.kill(*cluster.nodes("query"))
        url = cluster.status()["emulator"]["url"]
        s3 = boto3.client("s3", endpoint_url=url, region_name="us-east-1", aws_access_key_id="silt", aws_secret_access_key="silt")
        [key] = [it["Key"] for it in s3.list_objects_v2(Bucket="silt")["Contents"] if it["Key"].endswith(".parquet")]
        s3.delete_object(Bucket="silt", Key=key)
        cluster.up()
        connection, writer, found = cluster.connect(), cluster.connect(), []
        cluster.store_faults(outage=True)
        query = threading.Thread(target=lambda: found.append(connection.pgconn.exec_(b"SELECT sum(k) FROM t").error_message.decode()))
        query.start()
        for _ in range(10):
            outcome(writer, "INSERT INTO news VALUES (1)")
            time.sleep(0.2)
        cluster.store_faults()
        query.join()
        assert "the snapshot at" not in found[0], f"the query gave {found}"
        # On a busy machine it may have failed for the outage itself.
        assert "is not in the object store" in found[0]
