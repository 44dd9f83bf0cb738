"""Input that takes a query node past its memory (X)."""

import contextlib
import resource
import socket
import ssl
import struct
import subprocess
import tempfile
import threading
import time

import psycopg
from harness import SILT, TooSlow, case, happens, outcome
from security import Guarded, cpu_seconds, message, resident_mib, send, within

#


def nested(form, depth, innermost):
    for _ in range(depth):
        innermost = form.replace("@", innermost)
    return innermost


def assert_is_harmless(statement, seconds=40):
    with Guarded() as cluster:
        ann = cluster.ann()
        ann.execute("SET statement_timeout = '2s'")
        send(ann, statement)
        ann.close()
        happens(lambda: cluster.over or within(3, lambda: cluster.busy_cores() < 0.3) is not False, seconds)
        cluster.assert_unharmed(1)
        assert cluster.busy_cores() < 0.5, f"it is still running, {seconds} s after its timeout"


@case
def nested_coalesce_stays_within_memory():
    """500 bytes of SQL make the planner double an expression 40 times."""
    assert_is_harmless(f"SELECT {nested('coalesce(@, 1)', 40, 'nullif(a, 2)')} FROM generate_series(1, 3) a")


@case
def nested_between_stays_within_memory():
    """The same with BETWEEN, whose subject is written out twice."""
    assert_is_harmless(f"SELECT {nested('((@) BETWEEN true AND true)', 40, 'a > 1')} FROM generate_series(1, 3) a")


@case
def a_filter_over_nested_projections_stays_within_memory():
    """The same when a filter is pushed through projections that each use their column twice."""
    inner = nested("SELECT a + a AS a FROM (@) t", 40, "SELECT a FROM generate_series(1, 3) a")
    assert_is_harmless(f"SELECT * FROM ({inner}) t WHERE a > 0")


@case
def a_merge_of_many_clauses_stays_within_memory():
    """Each clause's value repeats the conditions of all the clauses, in a syntax tree that nothing counts."""
    with Guarded() as cluster:
        clauses = " ".join(f"WHEN MATCHED AND x = {i} THEN UPDATE SET word = x::text" for i in range(3000))
        send(cluster.admin, f"MERGE INTO secrets USING (SELECT 1 AS x) s ON true {clauses}")
        cluster.assert_unharmed(1)


#

LONG_LIST = "1 IN (" + "1," * 7_000_000 + "1)"


@case
def a_wide_row_of_a_result_stays_within_memory():
    """A row is copied whole into the reply buffer, which no budget counts: 2 kB of SQL take 3 GB."""
    assert_is_harmless(f"SELECT {', '.join(['x'] * 1000)} FROM (SELECT repeat('a', 3000000 + a) AS x FROM generate_series(1, 1) a) t")


@case
def a_long_copy_to_stays_within_memory():
    """COPY (…) TO is parsed with no room reserved. The same query alone is refused."""
    with Guarded() as cluster:
        ann = cluster.ann()
        assert send(ann, f"SELECT {LONG_LIST}") == b"54000"
        send(ann, f"COPY (SELECT {LONG_LIST}) TO STDOUT")
        cluster.assert_unharmed(1)


@case
def a_long_query_after_a_write_stays_within_memory():
    """So is a query in a transaction that has written."""
    with Guarded() as cluster:
        send(cluster.admin, f"BEGIN; INSERT INTO secrets VALUES (2, ''); SELECT {LONG_LIST}")
        cluster.assert_unharmed(1)


@case
def a_quote_in_a_comment_does_not_hide_a_long_statement():
    """The estimate of a syntax tree takes everything after /* ' */ for one string."""
    assert_is_harmless(f"SELECT /* it's long */ {LONG_LIST}", 90)


@case
def a_parameter_that_is_used_often_stays_within_memory():
    """An INSERT copies a parameter of 15 MB for each of 256 rows before it counts any."""
    with Guarded() as cluster:
        statement = "INSERT INTO secrets VALUES " + ", ".join(f"({i}, $1)" for i in range(256))
        within(60, lambda: cluster.admin.pgconn.exec_params(statement.encode(), [b"a" * 15_000_000]))
        cluster.assert_unharmed(1)


@case
def unfinished_rows_of_copies_stay_within_memory():
    """Each COPY may keep 80 MiB of an unfinished row, and nothing adds the connections up."""
    with Guarded() as cluster, contextlib.ExitStack() as open_sockets:
        clients = [open_sockets.enter_context(cluster.socket("silt")) for _ in range(24)]
        for client in clients:
            client.sendall(message(b"Q", b"COPY secrets FROM STDIN (FORMAT binary)\0"))
            client.recv(4096)
        data = message(b"d", b"PGCOPY\n\xff\r\n\0" + bytes(8) + struct.pack("!hiii", 2, 4, 1, 79_000_000) + b"a" * 66_000_000)
        for client in clients:
            threading.Thread(target=within, args=(60, lambda client=client: client.sendall(data)), daemon=True).start()
        cluster.assert_unharmed(40)


@case
def a_projection_larger_than_the_overflow_stays_within_memory():
    """One batch of 30 long strings is built to its end, on the heap once the overflow is full. The setting spares the disk."""
    with Guarded("--set", "engine.spill_bytes=1GiB") as cluster:
        columns = ", ".join(f"length(x || g || {i})" for i in range(30))
        send(cluster.ann(), f"SELECT {columns} FROM (SELECT repeat('a', 200000) AS x) a, generate_series(1, 8192) g")
        cluster.assert_unharmed(10)


@case
def one_call_larger_than_the_overflow_stays_within_memory():
    """O-136. The join repeats an array of 200 kB for each row of one batch. The setting stands for a disk with little room."""
    with Guarded("--set", "engine.spill_bytes=64MiB") as cluster:
        array = "(SELECT array_agg(i ORDER BY i) AS a FROM generate_series(1, 25000::bigint) i) one"
        send(cluster.ann(), f"SELECT max(a[j]) FROM {array}, generate_series(1, 8000) j")
        cluster.assert_unharmed(10)


@case
def a_constant_array_for_each_row_stays_within_memory_although_the_overflow_is_small():
    """O-136. The same with no join: `CASE` repeats the value of a subquery."""
    with Guarded("--set", "engine.spill_bytes=64MiB") as cluster:
        array = "(SELECT array_agg(i) FROM generate_series(1, 25000::bigint) i)"
        send(cluster.ann(), f"SELECT max(cardinality(CASE WHEN j > 1 THEN {array} END)) FROM generate_series(1, 8000) j")
        cluster.assert_unharmed(10)


@case
def a_large_value_beside_each_of_many_rows_is_answered():
    """O-136. Each would be copied 8,000 times by one call."""
    array = "(SELECT array_agg(i ORDER BY i) AS a FROM generate_series(1, 25000::bigint) i)"
    text = "(SELECT repeat(word, 30000) AS t FROM secrets)"
    with Guarded("--set", "engine.spill_bytes=64MiB", query_nodes=2) as cluster:
        cluster.admin.execute("CREATE TABLE n (j INT PRIMARY KEY) WITH (tablets = 1); INSERT INTO n SELECT generate_series(1, 8000)")
        for mode in ("never", "shuffle"):
            cluster.admin.execute(f"SET silt.distribute = {mode}")
            for query, answer in {
                f"SELECT sum(a[j]) FROM {array} one, n": 32004000,
                f"SELECT count(*) FROM {array} one JOIN n ON a[j] < j + 1": 8000,
                f"SELECT sum(({array})[j]) FROM n": 32004000,
                f"SELECT count(CASE WHEN j > 1 THEN {array} END) FROM n": 7999,
                f"SELECT sum(({array})[j + c - 8000]) FROM (SELECT j, count(*) OVER () AS c FROM n) w": 32004000,
                f"WITH w AS (SELECT j, random() FROM n) SELECT sum(({array})[j]) FROM (SELECT j FROM w UNION ALL SELECT j FROM w) u": 64008000,
                f"SELECT max(length(j || {text})) FROM n": 210004,
            }.items():
                found = outcome(cluster.admin, query)
                assert found == [(answer,)], f"{query} gave {found} with {mode}"
        cluster.assert_unharmed(0)


@case
def an_array_that_is_only_unnested_leaves_the_batches_long():
    """A-642. Work is measured in processor time, against the same join with no large constant."""
    with Guarded() as cluster:

        def work(keys):
            before = cpu_seconds(cluster.pid)
            found = outcome(cluster.admin, f"SELECT count(*) FROM generate_series(1, 2000000) g JOIN {keys} k ON g = k")
            assert found == [(100_000,)], f"it gave {found}"
            return cpu_seconds(cluster.pid) - before

        plain = work("generate_series(1, 100000)")
        unnested = work(f"unnest('{{{','.join(map(str, range(1, 100_001)))}}}'::bigint[])")
        assert unnested < 3 * plain + 2, f"it took {unnested} s, against {plain}"


def assert_join_is_harmless(result, large, rows):
    with Guarded("--set", "engine.spill_bytes=64MiB") as cluster:
        cluster.admin.execute("SET statement_timeout = '15s'")
        send(cluster.admin, f"SELECT max({result}) FROM generate_series(1, {rows}) j JOIN ({large}) one ON k = j / 10000")
        cluster.assert_unharmed(3)


@case
def a_hash_join_that_repeats_a_large_value_stays_within_memory():
    """O-136."""
    assert_join_is_harmless("a[j]", "SELECT array_agg(i) AS a, count(*) % 2 AS k FROM generate_series(1, 2500000::bigint) i", 8000)
    assert_join_is_harmless(
        "substr(t, j, 1)", "SELECT string_agg(md5(i::text), '') AS t, count(*) % 2 AS k FROM generate_series(1, 6000) i", 8000
    )
    texts = "SELECT string_agg(md5(i::text), '') AS t, count(*) % 2 AS k FROM generate_series(1, 1200000) i GROUP BY i % 200"
    assert_join_is_harmless("substr(t, j, 1)", texts, 3000000)


@case
def a_large_value_on_the_longer_side_of_a_hash_join_stays_within_memory():
    """O-136. One of many rows has a large array, and it matches every row of the shorter side."""
    large = "SELECT array_agg(i) AS a, count(*) % 2 AS k FROM generate_series(1, 2500000::bigint) i"
    assert_join_is_harmless("a[j]", f"{large} UNION ALL SELECT NULL, g FROM generate_series(1, 100000) g", 100)


@case
def a_flood_of_strangers_does_not_cut_a_slow_login_short():
    """T-10. They all come from one other address, between the client's connection and its first message."""
    with Guarded("--set", "postgres.max_connections=20") as cluster, contextlib.ExitStack() as open_sockets:
        host, port = cluster.nodes("query")[0]["sql"].split(":")
        connect = lambda source: open_sockets.enter_context(socket.create_connection((host, int(port)), 30, (source, 0)))
        ours, strangers = connect("127.0.0.1"), [connect("127.0.0.2") for _ in range(100)]
        while strangers[0].recv(4096):
            pass
        greeting = b"\0\3\0\0user\0ann\0\0"
        answer = b""
        with contextlib.suppress(ConnectionError):
            ours.sendall(struct.pack("!I", len(greeting) + 4) + greeting)
            answer = ours.recv(1)
        assert answer == b"R", "the client's connection was closed"


@case
def names_of_savepoints_stay_within_memory():
    """One connection may keep 10,000 names of any length."""
    with Guarded() as cluster:
        ann = cluster.ann()
        ann.execute("BEGIN")
        any(send(ann, "SAVEPOINT " + "a" * 8_000_000) or cluster.over for _ in range(200))
        cluster.assert_unharmed(1)


@case
def prepared_statements_stay_within_memory():
    """Each connection may keep 128 MiB of them, and nothing adds the connections up."""
    with Guarded() as cluster, contextlib.suppress(psycopg.OperationalError):
        text = b"SELECT '" + b"a" * 8_000_000 + b"'"
        connections = [cluster.ann() for _ in range(14)]
        for connection in connections:
            for number in range(15):
                if not cluster.over:
                    within(60, lambda: connection.pgconn.prepare(b"s%d" % number, text))
        cluster.assert_unharmed(1)


#


@case
def unfinished_handshakes_stay_within_memory():
    """X-51. Each stranger on the RPC port sends most of a `ClientHello` of 64 KiB."""
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, 20_000), hard))
    certs = tempfile.mkdtemp()
    subprocess.run([SILT, "certs", "--dir", certs], check=True, capture_output=True)
    hello = (b"\x01\x00\xff\xf0").ljust(16_000, b"\0"), *[bytes(16_000)] * 3
    hello = b"".join(b"\x16\x03\x01" + struct.pack("!h", len(record)) + record for record in hello)
    with Guarded("--certs", f"{certs}/node") as cluster, contextlib.ExitStack() as open_sockets:
        host, port = cluster.nodes("query")[0]["rpc"].split(":")
        before, deadline = resident_mib(cluster.pid), time.monotonic() + 60
        for _ in range(min(hard - 200, 10_000)):
            if cluster.over or time.monotonic() > deadline:
                break
            with contextlib.suppress(OSError):
                open_sockets.enter_context(socket.create_connection((host, int(port)), timeout=2)).sendall(hello)
        cluster.assert_unharmed(1)
        grown = resident_mib(cluster.pid, "VmHWM") - before
        assert grown < 200, f"strangers took {grown} MiB"


@case
def a_flood_of_strangers_does_not_cut_a_nodes_handshake_short():
    """L-75. They all come from one other address, between the node's connection and its `ClientHello`."""
    certs = tempfile.mkdtemp()
    subprocess.run([SILT, "certs", "--dir", certs], check=True, capture_output=True)
    node = ssl.create_default_context(cafile=f"{certs}/node/ca.crt")
    node.verify_flags = ssl.VERIFY_DEFAULT
    node.load_cert_chain(f"{certs}/node/node.crt", f"{certs}/node/node.key")
    with Guarded("--certs", f"{certs}/node") as cluster, contextlib.ExitStack() as open_sockets:
        host, port = cluster.nodes("query")[0]["rpc"].split(":")
        connect = lambda source: open_sockets.enter_context(socket.create_connection((host, int(port)), 30, (source, 0)))
        began, ours, strangers = time.monotonic(), connect("127.0.0.1"), []
        while len(strangers) < 600:
            strangers.append(connect("127.0.0.2"))
            time.sleep(0.001)
        assert strangers[0].recv(1) == b""
        try:
            is_admitted = node.wrap_socket(ours, server_hostname="node.silt.internal").recv(1) != b""
        except OSError:
            is_admitted = False
        if not is_admitted and time.monotonic() > began + 4.5:
            raise TooSlow("the flood took as long as a handshake may")
        assert is_admitted, "the node's connection was closed"


@case
def unfinished_http_requests_stay_within_memory():
    """The HTTP port, which needs no login, keeps any number of unfinished requests of 400 kB, for ever."""
    hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(hard, 20_000), hard))
    with Guarded() as cluster, contextlib.ExitStack() as open_sockets:
        host, port = cluster.nodes("query")[0]["http"].split(":")
        deadline = time.monotonic() + 80
        for _ in range(4000):
            if cluster.over or time.monotonic() > deadline:
                break
            with contextlib.suppress(OSError):
                client = open_sockets.enter_context(socket.create_connection((host, int(port)), timeout=1))
                client.sendall(b"GET /healthz HTTP/1.1\r\nX: " + b"a" * 400_000)
        cluster.assert_unharmed(10)
