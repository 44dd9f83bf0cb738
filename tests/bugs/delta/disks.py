"""Disks that fill, fail or were copied, and a store that misbehaves (F)."""

import contextlib
import ctypes
import glob
import http.client
import http.server
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import threading
import time

import boto3
import psycopg
from harness import SILT, Cluster, case, happens, outcome, until

# These only make checkpoints and the collector come sooner.
HURRIED = "fold.checkpoint_interval=2s,fold.gc_interval=1s,history.retention=0s,fold.sweep_interval=3s"


def cluster(*options, folder=None):
    c = Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB", *options)
    if folder:
        os.rmdir(c.dir)
        c.dir = folder
    return c


def named(c, name):
    return next(node for node in c.nodes() if node["name"] == name)


def run(connection, *statements):
    for statement in statements:
        connection.execute(statement)


def sh(*line):
    return subprocess.run([str(word) for word in line], check=True, capture_output=True, text=True).stdout


def comes_up(c, seconds=30):
    """False if the cluster refuses to start, whether its nodes stop or only wait."""
    try:
        c.silt("up", timeout=seconds)
        return True
    except (RuntimeError, subprocess.TimeoutExpired):
        return False


def answer(c, query):
    """The outcome on a new connection, once it is something that a retry would not change."""
    for _ in range(4):
        try:
            found = outcome(c.connect(options="-c statement_timeout=10s"), query)
        except psycopg.OperationalError:
            found = "no connection"
        if found not in ("40001", "57014"):
            break
    return found


def excess(node):
    """Says so if the node has had more resident than its --memory."""
    limit = int(re.search(r"--memory=(\d+)", open(f"/proc/{node['pid']}/cmdline").read())[1])
    peak = 1024 * int(re.search(r"VmHWM:\s+(\d+)", open(f"/proc/{node['pid']}/status").read())[1])
    return peak > limit * 1.05 and f"{node['name']} had {peak >> 20} MiB resident, with a --memory of {limit >> 20} MiB"


@contextlib.contextmanager
def small_disk(path, size):
    os.makedirs(path, exist_ok=True)
    sh("mount", "-t", "tmpfs", "-o", f"size={size}", "small", path)
    try:
        yield path
    finally:
        subprocess.run(["umount", "-l", path])


def fill(disk, leave=0):
    # A running node may take some of the room after it has been measured.
    for tries_left in reversed(range(10)):
        space = os.statvfs(disk)
        try:
            return sh("fallocate", "-l", space.f_bavail * space.f_frsize - leave, f"{disk}/filler")
        except subprocess.CalledProcessError:
            if not tries_left:
                raise
            os.remove(f"{disk}/filler")


class Store:
    """An emulator behind a proxy. `hook` sees each request, and may give a status, headers and body in its place."""

    hook = None

    def __enter__(self):
        self.dir, store = tempfile.mkdtemp(prefix="silt-s3-"), self
        line = [SILT, "emulator", "--calm", "--dir", self.dir, "--port", "9000"]
        self.process = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until(lambda: socket.socket().connect_ex(("127.0.0.1", 9000)) == 0, what="the emulator")

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def forward(self):
                upstream = http.client.HTTPConnection("127.0.0.1", 9000)
                upstream.request(self.command, self.path, self.body, dict(self.headers))
                reply = upstream.getresponse()
                return reply.status, {name.lower(): value for name, value in reply.getheaders()}, reply.read()

            def serve(self):
                self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
                status, headers, body = store.hook and store.hook(self) or self.forward()
                self.send_response_only(status)
                for name, value in {"content-length": len(body), **headers}.items():
                    if name != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = serve

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 512

            def handle_error(self, *_):
                pass

        self.server = Server(("0.0.0.0", 9001), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        os.environ.update(AWS_ACCESS_KEY_ID="silt", AWS_SECRET_ACCESS_KEY="silt", AWS_ENDPOINT_URL="http://127.0.0.1:9001")
        self.s3 = boto3.client("s3", endpoint_url="http://127.0.0.1:9000", region_name="us-east-1")
        return self

    def __exit__(self, *_):
        self.server.shutdown()
        self.server.server_close()
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def keys(self, prefix):
        return [listed["Key"] for listed in self.s3.list_objects_v2(Bucket="silt", Prefix=prefix).get("Contents", [])]


# F-1


def write_across_a_restart_and_a_reboot(fail_a_sync):
    """The cluster is on ext4 in a sparse image, as in a VM. While the image's own disk is full, the kernel fails syncs."""
    with tempfile.TemporaryDirectory(prefix="silt-") as top, small_disk(f"{top}/host", "300m") as host:
        image, guest = f"{host}/image", f"{top}/guest"
        os.mkdir(guest)
        sh("truncate", "-s", "256M", image)
        sh("mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0,lazy_journal_init=0", image)
        sh("fallocate", "-l", "256M", image)
        sh("mount", "-o", "loop", image, guest)
        try:
            with cluster(folder=f"{guest}/cluster") as c:
                connection = c.connect()
                run(connection, "CREATE TABLE t (id int PRIMARY KEY, s text)", "CHECKPOINT")
                sh("sync", "-f", guest)
                sh("fstrim", guest)
                if fail_a_sync:
                    fill(host)
                ending = outcome(connection, "INSERT INTO t SELECT -g, md5(g::text) FROM generate_series(1, 5000) g")
                if fail_a_sync:
                    os.remove(f"{host}/filler")
                    if ending == "INSERT 0 5000":
                        raise RuntimeError("no sync failed")
                else:
                    c.kill(*c.nodes("log"))
                c.up()
                connection = c.connect()
                run(connection, *(f"INSERT INTO t VALUES ({id}, 'acknowledged')" for id in range(1, 101)))
                c.silt("down")
                sh("umount", guest)
                sh("mount", "-o", "loop", image, guest)
                return comes_up(c) and answer(c, "SELECT count(*) FROM t WHERE id > 0")
        finally:
            subprocess.run(["umount", "-l", guest])


@case
def writes_after_a_failed_sync_and_a_restart_survive_a_reboot():
    """A sync fails and the log nodes stop. Space is freed, and they start again. What they then acknowledge must be on disk."""
    if (control := write_across_a_restart_and_a_reboot(False)) != [(100,)]:
        raise RuntimeError(f"the control found {control}")
    found = write_across_a_restart_and_a_reboot(True)
    assert found == [(100,)], f"of 100 rows that were acknowledged after the restart, a clean reboot left {found}"


# F-2 and F-3


def copy_of(original):
    """A copy of a running cluster's folder, taken at one moment as a snapshot of its disk is."""
    copy, nodes = cluster(), original.nodes()
    original.pause(*nodes)
    sh("cp", "-a", "--sparse=always", f"{original.dir}/.", copy.dir)
    for node in nodes:
        original.signal(node, signal.SIGCONT)
    return copy


@case
def a_copy_with_its_own_ports_and_store_leaves_the_original_alone():
    """The copy's --listen, --join and --store name only its own. Whether or not it starts, the original must keep its rows."""
    with cluster() as original:
        connection = original.connect()
        run(connection, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (0)", "CHECKPOINT")
        copy = copy_of(original)
        run(connection, *(f"INSERT INTO t VALUES ({id})" for id in range(1, 101)))
        plan = json.load(open(f"{copy.dir}/cluster.json"))
        plan["plan"]["port"] = copy.options[1]
        json.dump(plan, open(f"{copy.dir}/cluster.json", "w"))
        try:
            comes_up(copy, 20)
            time.sleep(5)
            states = [node["state"] for node in original.nodes("log")]
            rows = 101 + [outcome(connection, f"INSERT INTO t VALUES ({id})") for id in range(101, 151)].count("INSERT 0 1")
        finally:
            copy.__exit__()
        original.silt("down")
        found = comes_up(original) and answer(original, "SELECT count(*) FROM t")
        assert (states, found) == (["up"] * 3, [(rows,)]), f"the original's log nodes were {states}; of {rows} rows it has {found}"


@contextlib.contextmanager
def on_another_machine():
    """Puts this thread in a new network namespace, which reaches the first at 10.9.0.1, and so cannot reach its loopback."""
    libc, home = ctypes.CDLL(None), os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    if libc.unshare(0x40000000):
        raise OSError("cannot make a network namespace")
    try:
        sh("ip", "link", "add", "far", "type", "veth", "peer", "name", "near", "netns", 1)
        sh("sh", "-c", "ip link set lo up && ip address add 10.9.0.2/24 dev far && ip link set far up")
        sh("nsenter", "-t", 1, "-n", "sh", "-c", "ip address add 10.9.0.1/24 dev near && ip link set near up")
        yield
    finally:
        subprocess.run(["ip", "link", "delete", "far"])
        libc.setns(home, 0)


def restart_after_a_copy(is_started):
    with Store(), cluster("--store", "s3://silt/production", "--set", HURRIED) as original:
        connection = original.connect()
        run(connection, "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 3000)", "CHECKPOINT")
        copy = copy_of(original)
        with on_another_machine():
            os.environ["AWS_ENDPOINT_URL"] = "http://10.9.0.1:9001"
            try:
                if is_started:
                    comes_up(copy)
                time.sleep(12)
            finally:
                os.environ["AWS_ENDPOINT_URL"] = "http://127.0.0.1:9001"
                copy.__exit__()
        original.silt("down")
        return answer(original, "SELECT count(*) FROM t") if comes_up(original, 20) else "nothing, as it does not start"


@case
def a_copy_on_the_same_bucket_deletes_nothing_of_the_originals():
    """A copy of the folders runs on another machine for some seconds, with no client. It may refuse to start."""
    if (control := restart_after_a_copy(False)) != [(3000,)]:
        raise RuntimeError(f"the control found {control}")
    found = restart_after_a_copy(True)
    assert found == [(3000,)], f"after a restart, the original has {found}"


# F-4


@case
def the_disk_of_another_cluster_brings_no_rows_with_it():
    """One log node gets another cluster's disk, whose `identity` is deleted. It may refuse to start, or join as an empty node."""
    with cluster() as ours, cluster() as theirs:
        run(theirs.connect(), "CREATE TABLE theirs (id int PRIMARY KEY)")
        for _ in range(4):  # A cluster that has seen more elections.
            theirs.silt("down")
            theirs.up()
        run(theirs.connect(), *(f"INSERT INTO theirs VALUES ({-id})" for id in range(1, 201)))
        theirs.silt("down")
        run(ours.connect(), "CREATE TABLE ours (id int PRIMARY KEY)", "INSERT INTO ours SELECT generate_series(1, 1000)")
        ours.kill(named(ours, "log-3"))
        shutil.rmtree(f"{ours.dir}/log-3/disk")
        shutil.copytree(f"{theirs.dir}/log-3/disk", f"{ours.dir}/log-3/disk")
        os.remove(f"{ours.dir}/log-3/disk/identity")
        with contextlib.suppress(RuntimeError):
            ours.silt("start", "log-3")
        time.sleep(8)
        ours.silt("down")
        if not comes_up(ours):
            ours.silt("down")
            shutil.rmtree(f"{ours.dir}/log-3/disk")
            comes_up(ours)
        found = answer(ours, "SELECT count(*) FILTER (WHERE id > 0), count(*) FILTER (WHERE id < 0) FROM ours")
        other = answer(ours, "SELECT count(*) FROM theirs")
        assert (found, other) == ([(1000, 0)], "42P01"), f"own and foreign rows in `ours`: {found}; `theirs` gives {other}"


# F-5


def sum_of_a_spilled_sort(c, damage):
    connection = c.connect()
    run(connection, "BEGIN", "DECLARE sorted CURSOR FOR SELECT g FROM generate_series(1, 6000000) g ORDER BY g % 1000003")
    total = connection.execute("FETCH 1 FROM sorted").fetchone()[0]
    files = [path for path in glob.glob(f"{c.dir}/query-1/spill/**", recursive=True, include_hidden=True) if os.path.isfile(path)]
    if not files:
        raise RuntimeError("the sort did not spill")
    if damage:
        with open(path := max(files, key=os.path.getsize), "r+b") as file:
            file.seek(os.path.getsize(path) * 7 // 8 // 8 * 8)
            byte = file.read(1)[0]
            file.seek(-1, os.SEEK_CUR)
            file.write(bytes([byte ^ 1]))
    while isinstance(rows := outcome(connection, "FETCH 200000 FROM sorted"), list) and rows:
        total += sum(row[0] for row in rows)
    connection.close()
    return rows or total


@case
def a_damaged_spill_file_gives_no_wrong_answer():
    """One bit is flipped in a spill file of a sort, while its cursor is open. The query may fail."""
    with cluster("--query-nodes", 1) as c:
        right = 6_000_000 * 6_000_001 // 2
        if (control := sum_of_a_spilled_sort(c, False)) != right:
            raise RuntimeError(f"the control gave {control}")
        found = sum_of_a_spilled_sort(c, True)
        assert isinstance(found, str) or found == right, f"the rows add up to {found}, and not {right}"


# F-6


@case
def a_put_that_was_redirected_to_a_page_is_not_taken_as_stored():
    """A gateway answers one PUT of a Parquet file with `303 See Other`, to a static page. Everything else is passed on."""
    with Store() as store, cluster("--store", "s3://silt/cluster") as c:
        redirected = []

        def redirect_once(request):
            if request.path == "/maintenance.html":
                return 200, {"etag": '"65a1-16"', "content-type": "text/html"}, b"<html>Back soon</html>"
            if request.command == "PUT" and request.path.endswith(".parquet") and not redirected:
                redirected.append(request.path)
                return 303, {"location": "/maintenance.html"}, b""

        store.hook = redirect_once
        run(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t SELECT generate_series(1, 3000)")
        ending = outcome(c.connect(), "CHECKPOINT")
        until(lambda: redirected, what="a fold")
        found = answer(c, "SELECT sum(id) FROM t WHERE id % 2 = 0")
        assert found == [(2251500,)], f"after {ending}, the table gives {found}"


# F-7


@case
def a_late_delete_of_a_failed_export_spares_the_next_export():
    """An export fails, and its first DELETE is slow, so it is sent again. That first one lands after a second export succeeded."""
    options = "--allow-location", "s3://silt/out", "--set", "load.export_object_bytes=1MiB"
    with Store() as store, cluster("--store", "s3://silt/cluster", *options) as c:
        held, release, landed = [], threading.Event(), threading.Event()

        def hold_a_delete(request):
            is_delete = request.command == "DELETE" or request.path.endswith("?delete")
            if is_delete and b"out/" in request.path.encode() + request.body and not held:
                held.append(request)
                release.wait(100)
                reply = request.forward()
                landed.set()
                return reply

        store.hook = hold_a_delete
        connection = c.connect()
        export = "COPY (SELECT g, 1 / (g - {}) AS x FROM generate_series(1, 1000000) g) TO 's3://silt/out'"
        if (first := outcome(connection, export.format(990000))) != "22012" or not held:
            raise RuntimeError(f"the first export gave {first}, and deleted {len(held)} objects")
        second = outcome(connection, export.format(-1))
        before = store.keys("out/")
        release.set()
        landed.wait(10)
        lost = sorted(set(before) - set(store.keys("out/")))
        assert second != "COPY 1000000" or not lost, f"the second export said {second}, and then lost {lost}"


# F-8


# F-9


# F-10


@case
def a_query_ends_although_the_cache_disk_hangs():
    """Reads of one query node's disk cache stop returning. The data is still in the store. The query may also fail."""
    settings = "cache.memory_bytes=8MiB"  # So that a small table reaches the disk.
    with cluster("--query-nodes", 1, "--store", "emulator", "--calm", "--set", settings) as c:
        connection, node, endings = c.connect(), named(c, "query-1"), []
        rows = "SELECT g, md5(g::text) || md5((-g)::text) FROM generate_series(1, 600000) g"
        run(connection, "CREATE TABLE t (id bigint PRIMARY KEY, s text)", f"INSERT INTO t {rows}", "CHECKPOINT")
        query = "SELECT count(*) FROM t WHERE ascii(s) + random() > 0"
        for _ in range(3):
            run(connection, query)
            time.sleep(1)
        files = [f"--trace-path={path}" for path in glob.glob(f"{c.dir}/query-1/cache/*")]
        line = ["strace", "-f", "-o", "/dev/null", "-p", str(node["pid"]), "-e", "inject=pread64:delay_enter=600s", *files]
        tracer = subprocess.Popen(line, stderr=subprocess.DEVNULL)
        try:
            time.sleep(2)
            threading.Thread(target=lambda: endings.append(outcome(connection, query)), daemon=True).start()
            has_ended, state = happens(lambda: endings, 80), named(c, "query-1")["state"]
        finally:
            tracer.kill()
            tracer.wait()
        until(lambda: endings, 30, "the control, in which the disk answers again")
        assert has_ended, f"the query had not ended after 80 s, and its node was {state}; once the disk answered, it gave {endings}"


# F-11


# F-12


@case
def commits_with_no_rows_are_held_to_the_logs_budget():
    """With the store away, the log is at its budget and refuses a row. It must then refuse a stream of DDL too."""
    with cluster("--store", "emulator", "--calm", "--set", "log.budget_bytes=8MiB") as c:
        connection = c.connect()
        run(connection, "CREATE TABLE t (id int PRIMARY KEY)")
        c.store_faults(outage=True)
        for _ in range(1200):
            if outcome(connection, f"COMMENT ON TABLE t IS '{os.urandom(30_000).hex()}'") != "COMMENT":
                break
        size = sum(map(os.path.getsize, glob.glob(f"{c.dir}/log-1/disk/wal-*")))
        row = outcome(connection, "INSERT INTO t VALUES (1)")
        assert size < 32 << 20, f"a row gets {row}, and DDL took the log to {size >> 20} MiB, with a budget of 8"


# F-13


@case
def a_tablet_with_many_markers_of_long_keys_can_fold():
    """66,000 deletes of keys of 17 kB gather while the store is away. Such keys may be refused. It needs about 5 GB of memory."""
    sizes = "--query-nodes", 1, "--delta-nodes", 1, "--query-memory", "2GiB", "--delta-memory", "8GiB"
    with Cluster(*sizes, "--store", "emulator", "--calm") as c:
        connection, endings = c.connect(), []
        run(connection, "CREATE TABLE t (k text PRIMARY KEY, v bigint) WITH (version_column = 'v', tablets = 1)")
        c.store_faults(outage=True)
        with contextlib.suppress(psycopg.errors.ProgramLimitExceeded):
            for first in range(0, 66_000, 2000):
                with connection.cursor().copy("COPY t (k, v, _deleted) FROM STDIN") as copy:
                    copy.write("".join(f"{key:08}{'x' * 17_000}\t1\tt\n" for key in range(first, first + 2000)))
        c.store_faults(outage=False)
        threading.Thread(target=lambda: endings.append(outcome(connection, "CHECKPOINT")), daemon=True).start()

        def failures():
            lines = (line for path in glob.glob(f"{c.dir}/log-*/node.log") for line in open(path))
            return [line.split("error=")[-1] for line in lines if "a job failed" in line and "too large" in line]

        happens(lambda: endings or failures(), 90)
        assert endings == ["CHECKPOINT"], f"CHECKPOINT gave {endings}, and the fold failed with {failures()[:1]}"


# F-14


# F-15


@case
def every_folder_that_silt_up_makes_is_synced_into_its_parent():
    """`--dir` is four new folders deep. By POSIX, a folder whose parent was never synced may be gone after a power cut."""
    with tempfile.TemporaryDirectory(prefix="silt-") as top:
        c = cluster(folder=f"{top}/a/b/c/d")
        tracing = ["strace", "-f", "--seccomp-bpf", "-y", "-o", f"{top}/trace", "-e", "trace=fsync,fdatasync,syncfs"]
        up = subprocess.Popen([*tracing, SILT, "up", "--dir", c.dir, *map(str, c.options)], stdout=subprocess.PIPE)
        up.stdout.readline()
        with c:
            run(c.connect(), "CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)", "CHECKPOINT")
        up.wait(30)
        trace = open(f"{top}/trace").read()
        unsynced = [folder for folder in ("", "/a", "/a/b", "/a/b/c") if f"<{top}{folder}>" not in trace]
        assert not unsynced or "syncfs" in trace, f"never synced: {['TOP' + folder for folder in unsynced]}"
