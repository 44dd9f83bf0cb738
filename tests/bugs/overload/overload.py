"""Collapse, hangs and crashes under load and rescaling (O)."""

import asyncio
import collections
import contextlib
import json
import os
import random
import re
import resource
import signal
import socket
import struct
import subprocess
import threading
import time
import urllib.request

import psycopg
from harness import SILT, Cluster, TooSlow, case, happens, outcome, until

RETRYABLE = ("53000", "40001")
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def metric(node, name):
    text = urllib.request.urlopen(f"http://{node['http']}/metrics", timeout=10).read().decode()
    return sum(float(line.split()[-1]) for line in text.splitlines() if re.match(name + r"[ {]", line))


def peak_mib(node):
    with open(f"/proc/{node['pid']}/status") as status:
        found = re.search(r"VmHWM:\s+(\d+)", status.read())
    return int(found.group(1)) >> 10 if found else 0


def orders(cluster, millions, options=""):
    """Rows of about 90 bytes, with five statuses."""
    connection = cluster.connect()
    connection.execute(f"CREATE TABLE t (id BIGINT PRIMARY KEY, status TEXT, cents BIGINT, note TEXT) {options}")
    for first in range(1, millions * 1_000_000, 1_000_000):
        connection.execute(
            "INSERT INTO t SELECT i, 's' || i % 5, i % 1000, md5(i::text) || md5((i + 1)::text)"
            f" FROM generate_series({first}, {first + 999_999}) i"
        )
    connection.execute("CHECKPOINT")
    return connection


def open_cursor(cluster, query, node=0):
    """A client that has read one row of a large result, and goes on later. It may be refused."""
    connection = cluster.connect(node)
    for statement in ("SET statement_timeout = '10s'", "BEGIN", f"DECLARE c CURSOR FOR {query}", "FETCH 1 FROM c"):
        outcome(connection, statement)
    return connection


def unless_stuck(cluster, connection, query, seconds=25):
    """The query's outcome. If it is still running after `seconds`, and the query nodes are doing nothing, it is "stuck"."""
    result, nodes = [], cluster.nodes("query")
    thread = threading.Thread(target=lambda: result.append(outcome(connection, query)), daemon=True)
    thread.start()
    thread.join(seconds - 5)
    while thread.is_alive():
        before = sum(metric(node, "process_cpu_seconds_total") for node in nodes)
        thread.join(5)
        if thread.is_alive() and sum(metric(node, "process_cpu_seconds_total") for node in nodes) - before < 0.4:
            connection.cancel()
            thread.join(10)
            return "stuck"
    return result[0]


@contextlib.contextmanager
def within_limits(cluster, *roles):
    """Asserts that these nodes keep to `--memory`. One that passes it by a tenth is killed, as a container would be."""
    limits = [(node, metric(node, "silt_memory_limit_bytes") / 2**20) for node in cluster.nodes() if node["role"] in roles]
    peaks, done = {}, threading.Event()

    def watch():
        while not done.wait(0.05):
            for node, limit in limits:
                with contextlib.suppress(OSError):
                    peaks[node["name"]] = max(peak_mib(node), peaks.get(node["name"], 0))
                    if peaks[node["name"]] > limit * 1.1:
                        cluster.signal(node, signal.SIGKILL)

    thread = threading.Thread(target=watch, daemon=True)
    thread.start()
    try:
        yield
    finally:
        time.sleep(0.2)
        done.set()
        thread.join()
        over = [f"{n['name']} reached {peaks[n['name']]} of {limit:.0f} MiB" for n, limit in limits if peaks[n["name"]] > limit]
        assert not over, ", ".join(over)


@case
def a_sorted_query_in_stages_ends():
    """Sorted partitions share one stream. It stops being read once 64 MB of partitions that the merge does not yet want
    have arrived, so the one that it does want never comes. The control is the same query on one node."""
    numbered = "SELECT status, note, row_number() OVER (PARTITION BY status ORDER BY id) AS r FROM t"
    queries = [
        f"SELECT sum(length(note)), max(n) FROM (SELECT note, row_number() OVER (ORDER BY status, r) AS n FROM ({numbered}) x) y",
        "SELECT sum(length(note)), max(n) FROM (SELECT note, row_number() OVER (ORDER BY id) AS n"
        " FROM (SELECT id, note FROM t UNION ALL SELECT id + 5000000, note FROM t) x) y",
    ]
    with Cluster("--query-memory", "4GiB", "--set", "engine.threads=8") as cluster:
        connection = orders(cluster, 5)
        connection.execute("SET silt.distribute = never")
        right = [[(320_000_000, 5_000_000)], [(640_000_000, 10_000_000)]]
        until(lambda: connection.execute(queries[0]).fetchall() == right[0], 0, "the control")
        connection.execute("RESET silt.distribute")
        got = [unless_stuck(cluster, connection, query) for query in queries]
        assert all(one in (other, "53200") for one, other in zip(got, right)), f"the queries gave {got}"


@case
def open_cursors_do_not_stop_other_queries_in_stages():
    """Four unread streams use up the HTTP/2 window of the one connection that carries all stages between two nodes."""
    join = "SELECT count(*), max(a.cents + b.cents) FROM t a JOIN t b ON a.id = b.id + 1"
    with Cluster("--query-memory", "4GiB") as cluster:
        right = orders(cluster, 5).execute(join).fetchall()
        cursors = [open_cursor(cluster, "SELECT id, note FROM t UNION ALL SELECT id, note FROM t") for _ in range(6)]
        time.sleep(8)
        got = [unless_stuck(cluster, cluster.connect(node), join, 15) for node in (0, 1)]
        for cursor in cursors:
            cursor.close()
        until(lambda: outcome(cluster.connect(), join) == right, what="the control, once the cursors are closed")
        assert got == [right, right], f"beside six idle cursors, a join on each of the two nodes gave {got}"


@case
def a_query_that_is_crowded_out_of_memory_may_be_retried():
    """A query that fits by itself, and holds 5 MiB when others have filled the budget, must not be told to change."""
    join = "SELECT count(*), max(a.cents + b.cents) FROM t a JOIN t b ON a.id = b.id + 1"
    with Cluster() as cluster:
        connection = orders(cluster, 5)
        right = connection.execute(join).fetchall()
        connection.execute("SET statement_timeout = '20s'")
        cursors = [open_cursor(cluster, "SELECT a.id, b.note FROM t a JOIN t b ON a.id = b.id + 1") for _ in range(2)]
        time.sleep(3)
        try:
            assert connection.execute(join).fetchall() == right, "the answer is wrong"
        except psycopg.Error as error:
            assert error.sqlstate in RETRYABLE, f"{error.sqlstate}: {error}"
        del cursors


@case
def idle_cursors_do_not_make_a_node_refuse_everything():
    """Some tens of unread results hold a node between its reclaim mark and its fail mark, where nothing is ever freed."""
    with Cluster("--query-memory", "1GiB") as cluster:
        connection, cursors = orders(cluster, 4), []
        while len(cursors) < 150 and outcome(connection, "SELECT 1") == [(1,)]:
            cursors.append(open_cursor(cluster, f"SELECT id, upper(note) FROM t WHERE cents <> {len(cursors)}"))
        assert happens(lambda: outcome(connection, "SELECT 1") == [(1,)], 40), (
            f"beside {len(cursors)} idle cursors, SELECT 1 has been refused for 40 s: {outcome(connection, 'SELECT 1')}"
        )


@case
def a_scan_of_wide_unfolded_rows_keeps_delta_nodes_within_their_memory():
    """Text in a chunk is taken to be 16 bytes a value, so one call asks for the whole delta of 600 MB."""
    with Cluster("--query-nodes", 1, "--delta-memory", "1GiB") as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE w (id BIGINT PRIMARY KEY, doc TEXT)")
        connection.execute("ALTER SYSTEM SET folding = off")
        for first in range(1, 60_000, 5000):
            rows = f"generate_series({first}, {first + 4999}) i"
            connection.execute(f"INSERT INTO w SELECT i, md5(i::text) || repeat('x', 9968) FROM {rows}")
        connection.execute("SET statement_timeout = '60s'")
        with within_limits(cluster, "delta", "query"):
            got = outcome(connection, "SELECT sum(length(doc)) FROM w")
        assert got == [(600_000_000,)], got


@case
def long_keys_keep_delta_nodes_within_their_memory():
    """Admission counts 40 bytes for a key of a kilobyte. Refusing the transaction would be right too."""
    with Cluster("--query-nodes", 1, "--query-memory", "4GiB", "--delta-memory", "1GiB") as cluster:
        connection = cluster.connect()
        connection.execute("CREATE TABLE w (k TEXT PRIMARY KEY, v INT)")
        with within_limits(cluster, "delta"):
            done = outcome(connection, "INSERT INTO w SELECT md5(i::text) || repeat('x', 1000), 1 FROM generate_series(1, 1200000) i")
            connection.execute("SET statement_timeout = '70s'")
            count = outcome(connection, "SELECT count(*) FROM w")
        assert (done, count) in [("INSERT 0 1200000", [(1_200_000,)]), ("54000", [(0,)]), ("53000", [(0,)])], (done, count)


@case
def prepared_statements_keep_a_node_within_its_memory():
    """Each connection may keep 128 MiB of statements, and `Parse` is answered even when the node is full."""

    def message(tag, body):
        return tag + struct.pack("!I", len(body) + 4) + body

    def exchange(client, request):
        client.sendall(request)
        reply = b""
        while reply[-6:-1] != b"Z\0\0\0\5":
            if not (more := client.recv(65536)):
                raise ConnectionError
            reply += more
        return reply

    with Cluster("--query-nodes", 1, "--query-memory", "1GiB") as cluster:
        host, port = cluster.nodes("query")[0]["sql"].split(":")
        with within_limits(cluster, "query"), contextlib.ExitStack() as clients, contextlib.suppress(OSError):
            for _ in range(12):
                client = clients.enter_context(socket.create_connection((host, port), timeout=60))
                exchange(client, message(b"", struct.pack("!I", 196608) + b"user\0silt\0database\0silt\0\0"))
                for number in range(12):
                    parse = message(b"P", b"s%d\0SELECT '%s'\0\0\0" % (number, b"x" * 10_000_000))
                    if not exchange(client, parse + message(b"S", b"")).startswith(b"1"):
                        break


@case
def wide_result_rows_keep_a_node_within_its_memory():
    """A row is printed whole into its connection's buffer, which no budget or account counts. These clients do not read."""
    query = b"SELECT " + b", ".join([b"doc"] * 10) + b" FROM w\0"
    greeting = struct.pack("!I", 196608) + b"user\0silt\0database\0silt\0\0"
    with Cluster("--query-nodes", 1, "--query-memory", "1GiB") as cluster:
        cluster.connect().execute("CREATE TABLE w (id INT PRIMARY KEY, doc TEXT); INSERT INTO w SELECT 1, repeat('x', 10000000)")
        host, port = cluster.nodes("query")[0]["sql"].split(":")
        with within_limits(cluster, "query"), contextlib.ExitStack() as clients, contextlib.suppress(OSError):
            sockets = [clients.enter_context(socket.create_connection((host, port))) for _ in range(20)]
            for client in sockets:
                client.sendall(struct.pack("!I", len(greeting) + 4) + greeting + b"Q" + struct.pack("!I", len(query) + 4) + query)
            time.sleep(20)


@case
def idle_cursors_do_not_keep_the_permits_of_a_busy_node():
    """A query that waits for its client gives up its permit only while the cores are idle. Another node's long query keeps
    them busy, so two idle cursors for each core keep every large query waiting, for as long as that lasts."""
    query = "SELECT sum(cents) FROM t"
    endless = "SELECT max(md5((a.id * b.id)::text)) FROM t a JOIN (SELECT id, cents FROM t WHERE id < 900000) b USING (cents)"
    with Cluster("--set", "engine.threads=1") as cluster:
        connection, hog = orders(cluster, 3), cluster.connect(1)
        connection.execute("SET silt.reuse_aggregates = off; SET statement_timeout = '20s'")
        thread = threading.Thread(target=outcome, args=[hog, endless], daemon=True)
        thread.start()
        time.sleep(3)
        right = connection.execute(query).fetchall()
        cursors = [open_cursor(cluster, "SELECT id, cents FROM t") for _ in range(2)]
        time.sleep(2)
        got, is_still_busy = outcome(connection, query), thread.is_alive()
        hog.cancel()
        until(lambda: is_still_busy, 0, "the long query to have lasted")
        assert got == right, f"beside {len(cursors)} idle cursors, a query of 10 ms gave {got} after 20 s"


@case
def a_failed_task_gives_back_its_permits_to_fetch():
    """A worker's task runs out of memory while its coordinator is waiting for the client. Its reads are then never polled
    again, but nothing drops them either, so they keep their permits. The control is a cursor that does not fail."""
    scan = "SELECT max(note) FROM t"

    def cursor(length, first):
        long = f"md5(note || (SELECT repeat('x', {length}) FROM t LIMIT 1)) = 'a'"
        condition = f"CASE WHEN id < 700000 THEN true WHEN id BETWEEN {first} AND {first + 40_000} THEN {long} ELSE false END"
        opened = open_cursor(cluster, f"SELECT id, note FROM t WHERE {condition}", node=1)
        time.sleep(4)
        return opened

    options = ["--query-memory", "1GiB", "--store", "emulator", "--cache-size", "30MB", "--set", "engine.threads=5"]
    with Cluster("--query-nodes", 1, *options) as cluster:
        orders(cluster, 6, "WITH (tablets = 2)")
        # The coordinator has more memory, so that only the worker's part of the query fails.
        cluster.silt("up", "--query-nodes", 2, "--query-memory", "6GiB")
        worker, connection = cluster.nodes("query")[0], cluster.connect(1)
        connection.execute("SET silt.reuse_aggregates = off")
        cursors = [cursor(1, 4_500_000)]
        got = right = connection.execute(scan).fetchall()
        cluster.store_faults(latency_factor=3)
        for first in range(4_450_000, 2_000_000, -350_000):
            failed, tasks = metric(worker, "silt_memory_queries_failed_total"), metric(worker, "silt_query_task_partitions")
            cursors.append(cursor(60_000, first))
            if metric(worker, "silt_memory_queries_failed_total") == failed or metric(worker, "silt_query_task_partitions") == tasks:
                cursors.pop().close()
            elif (got := unless_stuck(cluster, connection, scan, 15)) != right:
                break
        cluster.store_faults()
        for opened in cursors:
            opened.close()
        until(lambda: outcome(connection, scan) == right, what="the scan, once the cursors are closed")
        assert got == right, f"beside an idle cursor whose task has failed, a cold scan gave {got}"


class Analysts:
    """Tiles that arrive at random, whatever the answers. As in `silt bench`, a refused tile is sent again after a pause
    that doubles up to 160 ms. A tile is given up after 30 s. Every answer is checked."""

    ROWS, PATIENCE, LONGEST_PAUSE = 4_000_000, 30, 0.16

    def __init__(self, cluster):
        self.ports = [int(node["sql"].split(":")[1]) for node in cluster.nodes("query")]
        self.idle = {port: [] for port in self.ports}
        self.answered, self.errors, self.wrong, self.waiting = [], collections.Counter(), [], 0

    @staticmethod
    def load(connection):
        connection.execute("CREATE TABLE games (game INT PRIMARY KEY, genre TEXT)")
        connection.execute("INSERT INTO games SELECT i, 'g' || i % 4 FROM generate_series(0, 999) i")
        connection.execute("CREATE TABLE orders (id BIGINT PRIMARY KEY, game INT, cents BIGINT, note TEXT) WITH (tablets = 8)")
        for first in range(1, Analysts.ROWS, 1_000_000):
            assert rewrite(connection, first, first + 999_999) == "INSERT 0 1000000"
        connection.execute("CHECKPOINT")
        # Every file now gets a delete bitmap.
        rewrite(connection, 1, Analysts.ROWS, 100)
        connection.execute("CHECKPOINT")

    async def ask(self, port, sql):
        """The first column of each row, or a SQLSTATE."""
        if self.idle[port]:
            reader, writer = self.idle[port].pop()
        else:
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            body = struct.pack("!I", 196608) + b"user\0silt\0database\0silt\0options\0-c silt.reuse_aggregates=off\0\0"
            writer.write(struct.pack("!I", len(body) + 4) + body)
            await self.replies(reader)
        try:
            writer.write(b"Q" + struct.pack("!I", len(sql) + 5) + sql.encode() + b"\0")
            got = await self.replies(reader)
        except BaseException:
            writer.close()
            raise
        self.idle[port].append((reader, writer))
        return got

    @staticmethod
    async def replies(reader):
        rows, error = [], None
        while True:
            tag, length = struct.unpack("!cI", await reader.readexactly(5))
            body = await reader.readexactly(length - 4)
            if tag == b"Z":
                return error or rows
            if tag == b"D":
                rows.append(body[6 : 6 + struct.unpack("!I", body[2:6])[0]])
            if tag == b"E":
                error = re.search(rb"\0C(.{5})\0", body).group(1).decode()

    async def tile(self):
        first, due = random.randrange(self.ROWS // 4), time.monotonic()
        sql = (
            "SELECT count(*), genre, sum(cents), max(cents * cents % 1009) FROM orders JOIN games USING (game)"
            f" WHERE id > {first} GROUP BY genre ORDER BY genre"
        )
        self.waiting += 1
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self.PATIENCE):
                for attempt in range(1000):
                    try:
                        got = await self.ask(random.choice(self.ports), sql)
                    except (OSError, asyncio.IncompleteReadError):
                        got = "broken connection"
                    if isinstance(got, list):
                        self.answered.append((time.monotonic(), time.monotonic() - due))
                        if sum(map(int, got)) != self.ROWS - first:
                            self.wrong.append((sql, got))
                        break
                    self.errors[got] += 1
                    await asyncio.sleep(min(0.005 * 2**attempt, self.LONGEST_PAUSE))
        self.waiting -= 1

    async def capacity(self, seconds):
        """Answers a second, when four tiles at a time each follow the last."""

        async def one(end):
            while time.monotonic() < end:
                await self.tile()

        before, began = len(self.answered), time.monotonic()
        await asyncio.gather(*(one(began + seconds) for _ in range(4)))
        return (len(self.answered) - before) / (time.monotonic() - began)

    async def arrive(self, rate):
        tiles, due = set(), time.monotonic()
        try:
            while True:
                due += random.expovariate(rate)
                await asyncio.sleep(due - time.monotonic())
                tiles.add(task := asyncio.create_task(self.tile()))
                task.add_done_callback(tiles.discard)
        finally:
            for task in list(tiles):
                task.cancel()

    async def period(self, seconds):
        """How many tiles were answered a second, and how many of those within 3 s."""
        before = len(self.answered)
        await asyncio.sleep(seconds)
        waits = [wait for _, wait in self.answered[before:]]
        return len(waits) / seconds, sum(wait < 3 for wait in waits) / seconds


CORES = sorted(os.sched_getaffinity(0))


def pin(cluster):
    """Gives each query node a core to itself, and the other nodes, the store and this process the rest."""
    queries = [node["pid"] for node in cluster.nodes("query")]
    rest = ",".join(map(str, CORES[len(queries) :]))
    for pid in [os.getpid(), cluster.status()["emulator"]["pid"], *(node["pid"] for node in cluster.nodes())]:
        where = str(CORES[queries.index(pid)]) if pid in queries else rest
        # It fails if one of the threads ends meanwhile.
        until(lambda: not subprocess.run(["taskset", "-a", "-p", "-c", where, str(pid)], capture_output=True).returncode, 10)


def core_seconds(cluster):
    """For each query node, the time that it has had of its core, and the time that the core has been idle."""
    idle = {words[0]: int(words[4]) / os.sysconf("SC_CLK_TCK") for words in map(str.split, open("/proc/stat")) if "cpu" in words[0]}
    return [(metric(node, "process_cpu_seconds_total"), idle[f"cpu{core}"]) for node, core in zip(cluster.nodes("query"), CORES)]


def core_shares(cluster, before, seconds):
    return [tuple(round((b - a) / seconds, 2) for a, b in zip(then, now)) for then, now in zip(before, core_seconds(cluster))]


def store_reads(cluster):
    return json.load(urllib.request.urlopen(cluster.status()["emulator"]["url"] + "/_emulator/stats", timeout=10))["gets"]


def rewrite(connection, first, last, step=1):
    """Replaces rows by equal ones, which makes tombstones and changes no answer."""
    row = "i, i % 1000, i * 7919 % 100003, md5(i::text) || md5((i + 1)::text)"
    return outcome(connection, f"INSERT INTO orders SELECT {row} FROM generate_series({first}, {last}::bigint, {step}) i")


@case
def a_fleet_recovers_from_a_short_fault_at_three_fifths_of_its_capacity():
    """The caches hold a little less than the table in memory, and the rest on disk. One node is killed and started again,
    and another is paused. Queries that have queued then read every delete bitmap from the store, which keeps the queue long.
    It needs five cores or more, and three of them to itself."""

    async def run(cluster):
        analysts = Analysts(cluster)
        await analysts.capacity(5)
        before = core_seconds(cluster)
        rate = await analysts.capacity(8) * 0.6
        at_capacity = core_shares(cluster, before, 8)
        arrivals = asyncio.create_task(analysts.arrive(rate))
        await analysts.period(15)
        if analysts.waiting > rate:
            raise TooSlow(f"with no fault, {analysts.waiting} tiles are waiting at {rate:.0f} a second")

        def faults():
            paused, killed = cluster.nodes("query")[1:]
            cluster.kill(killed)
            cluster.silt("start", killed["name"])
            pin(cluster)
            cluster.signal(paused, signal.SIGSTOP)
            time.sleep(8)
            cluster.signal(paused, signal.SIGCONT)

        await asyncio.to_thread(faults)
        for _ in range(6):
            reads, before = store_reads(cluster), core_seconds(cluster)
            answered, prompt = await analysts.period(10)
            reads = (store_reads(cluster) - reads) / 10
            if analysts.waiting < rate:
                break
        waiting = analysts.waiting
        at_the_end = core_shares(cluster, before, 10)
        arrivals.cancel()
        assert not analysts.wrong, analysts.wrong[:3]
        assert waiting < rate, (
            f"60 s after the faults, {rate:.0f} tiles arrive a second, {answered:.0f} are answered, {prompt:.0f} of them within 3 s,"
            f" and {waiting} are waiting. The store is read {reads:.0f} times a second. Errors: {dict(analysts.errors)}."
            f" The own and idle shares of the query nodes' cores were {at_capacity} at capacity, and are {at_the_end}."
            f" They are {[node['state'] for node in cluster.nodes('query')]}."
        )

    def write(connection):
        while not done.wait(0.5):
            rewrite(connection, random.randrange(1, 20_000), Analysts.ROWS, 20_000)

    caches = "cache.memory_bytes=14MB,cache.disk_bytes=200MB"
    done = threading.Event()
    with Cluster("--query-nodes", 3, "--store", "emulator", "--set", f"engine.threads=1,{caches}") as cluster:
        Analysts.load(cluster.connect())
        cluster.store_faults(reads_per_second=100)
        pin(cluster)
        threading.Thread(target=write, args=[cluster.connect()], daemon=True).start()
        try:
            asyncio.run(run(cluster))
        finally:
            done.set()


@case
def queries_at_an_older_snapshot_do_not_each_read_every_bitmap():
    """The cause of the collapse above, without a load. Once a node has cached a file's newer tombstones, each query at an
    older snapshot reads that file's bitmap from the store, and nothing shares or keeps what it read."""
    with Cluster("--query-nodes", 1, "--store", "emulator") as cluster:
        writer, old = cluster.connect(), cluster.connect()
        Analysts.load(writer)
        old.execute("SET silt.reuse_aggregates = off; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM games")
        rewrite(writer, 2, Analysts.ROWS, 100)
        writer.execute("CHECKPOINT")
        query = "SELECT count(*), sum(cents) FROM orders"
        right = writer.execute(query).fetchall()
        assert old.execute(query).fetchall() == right, "the answer is wrong"
        before = store_reads(cluster)
        for _ in range(20):
            assert old.execute(query).fetchall() == right, "the answer is wrong"
        reads = store_reads(cluster) - before
        assert reads < 60, f"20 repetitions of one query at one snapshot, on a warm node, read the store {reads} times"


@case
def scaling_again_after_an_interrupted_scale_gives_those_nodes():
    """An interrupted `silt scale` has told its leavers to go, but has not recorded the new number."""
    with Cluster("--query-nodes", 4, "--query-memory", "1GiB") as cluster:
        leaver = cluster.connect(3)
        leaver.execute("BEGIN")
        shrinking = subprocess.Popen([SILT, "scale", "--dir", cluster.dir, "2"])
        until(lambda: cluster.nodes("query")[3]["state"] == "draining", what="the drain")
        shrinking.kill()
        shrinking.wait()
        leaver.close()
        time.sleep(5)
        try:
            said = cluster.silt("scale", 4).strip()
        except RuntimeError:
            return
        states = [node["state"] for node in cluster.nodes("query")]
        assert states == ["up"] * 4, f"`silt scale 4` said '{said}', but they are {states}"


@case
def a_query_ends_although_its_spill_hangs():
    """Writes to a query node's disk stop returning. The query may fail."""
    with Cluster("--query-nodes", 1, "--set", "engine.memory_bytes=32MiB,engine.stall_timeout=5s") as cluster:
        connection, endings = cluster.connect(), []
        query = "SELECT g FROM generate_series(1, 3000000) g ORDER BY g % 1000003 OFFSET 2999999"
        connection.execute(query)
        line = ["strace", "-f", "-o", "/dev/null", "-p", str(cluster.nodes("query")[0]["pid"]), "-e", "trace=pwrite64"]
        tracer = subprocess.Popen([*line, "-e", "inject=pwrite64:delay_enter=600s"], stderr=subprocess.DEVNULL)
        try:
            time.sleep(2)
            threading.Thread(target=lambda: endings.append(outcome(connection, query)), daemon=True).start()
            has_ended = happens(lambda: endings, 30)
        finally:
            tracer.kill()
            tracer.wait()
        until(lambda: endings, 120, "the control, in which the disk answers again")
        assert has_ended, f"the query had not ended after 30 s, with a stall timeout of 5 s; later it gave {endings}"


@case
def many_small_commits_that_each_begin_wide_chunks_keep_delta_nodes_within_their_memory():
    """Each ALTER ends the open chunks of 48 tablets of 1,500 columns, and nothing is folded. The writer may be refused."""
    with Cluster("--query-nodes", 1, "--delta-memory", "1GiB", "--set", "fold.checkpoint_interval=5s") as cluster:
        connection, nodes, deadline = cluster.connect(), cluster.nodes("delta"), time.monotonic() + 30
        columns = ", ".join(f"c{number} INT" for number in range(1500))
        connection.execute("ALTER SYSTEM SET folding = off")
        connection.execute(f"CREATE TABLE t (k INT PRIMARY KEY, {columns}) WITH (tablets = 48)")
        for n in range(99):
            outcome(connection, f"ALTER TABLE t ADD d{n} INT; INSERT INTO t (k) SELECT {n} * 200 + generate_series(1, 200)")
            peak = max(map(peak_mib, nodes))
            assert peak <= 1024, f"after {n + 1} commits, a delta node of 1 GiB had had {peak} MiB"
            if time.monotonic() > deadline:
                break
