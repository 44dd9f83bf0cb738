"""Nodes keep to their `--memory`, whatever is within the listed limits. A refusal is right too."""

import contextlib
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from disks import cluster, run, small_disk
from harness import Cluster, case, happens, outcome, until
from ordinary_reports import facts
from overload import metric, peak_mib, within_limits

later = ThreadPoolExecutor().submit


@contextlib.contextmanager
def watching(c, role):
    """As `within_limits`. It gives a function that says whether a node has passed its limit, so that the case can end early."""
    limits = [(node, metric(node, "silt_memory_limit_bytes") / 2**20) for node in c.nodes(role)]

    def has_passed():
        try:
            return not all(0 < peak_mib(node) <= limit for node, limit in limits)
        except OSError:
            return True

    with within_limits(c, role):
        yield has_passed


def await_either(has_passed, db, statement, seconds=90):
    running = later(outcome, db, statement)
    happens(lambda: has_passed() or running.done(), seconds)


# Log nodes


@case
def a_raced_update_of_long_keys_fits_the_log_nodes():
    """WR-6. Another deletes 90 MB of the keys while the update runs. A log node may have only 1 GiB, and such races can be larger."""
    with Cluster("--query-nodes", 1) as c:
        db, other = c.connect(), c.connect()
        db.execute("CREATE TABLE pages (url TEXT PRIMARY KEY, i INT, n INT)")
        run(db, "INSERT INTO pages SELECT md5(i::text) || repeat('x', 968), i, 0 FROM generate_series(1, 100000) i", "CHECKPOINT")
        other.execute("BEGIN; DELETE FROM pages WHERE i <= 90000")
        update = later(outcome, db, "UPDATE pages SET n = length(md5(repeat(url, 40)))")
        time.sleep(1)
        other.execute("COMMIT")
        ending, peak = update.result(150), max(map(peak_mib, c.nodes("log")))
        assert peak <= 512, f"a log node took {peak} MiB for {ending}"


@case
def refused_commits_keep_log_nodes_within_their_memory():
    """LM-2. 600 clients keep sending a transaction that skips a number, from a source with a name of 1,000 bytes."""
    with cluster() as c, watching(c, "log") as has_passed:
        addresses = [node["sql"] for node in c.nodes("query")]
        c.connect().execute("CREATE TABLE t (id int PRIMARY KEY)")
        text = f"BEGIN; SET LOCAL silt.source = '{'s' * 1000}'; SET LOCAL silt.sequence = 5; INSERT INTO t VALUES (1); COMMIT"
        message = b"Q" + struct.pack("!I", len(text) + 5) + text.encode() + b"\0"
        sessions = [psycopg.connect(f"postgresql://silt@{addresses[i % 2]}/silt", autocommit=True) for i in range(600)]
        sockets = [socket.fromfd(session.fileno(), socket.AF_INET, socket.SOCK_STREAM) for session in sessions]
        deadline = time.monotonic() + 100
        while not has_passed() and time.monotonic() < deadline:
            for it in sockets:
                it.settimeout(60)
                it.sendall(message)
            for it in sockets:
                reply = b""
                while not reply.endswith(b"Z\0\0\0\5I"):
                    reply += it.recv(1 << 16) or b"Z\0\0\0\5I"
        await_either(has_passed, c.connect(), "CREATE SNAPSHOT now", 30)


def define(role, tables, *statements):
    with cluster("--query-nodes", 1) as c, watching(c, role) as has_passed:
        db = c.connect(options="-c statement_timeout=60s")
        for statement in (it.format(number) for number in range(tables) for it in statements):
            happens(lambda it=statement: has_passed() or outcome(db, it) != "53000", 20)
        await_either(has_passed, db, "CREATE SNAPSHOT now")
        happens(has_passed, 5)


@case
def a_million_columns_keep_log_nodes_within_their_memory():
    """LM-8. It shows where log nodes have under about 1.4 GiB, as with `silt up` on a machine of up to 128 GiB."""
    define("log", 760, "CREATE TABLE t{} (" + ", ".join(f"c{i} bigint" for i in range(1599)) + ")")


# Delta nodes


@case
def the_most_tablets_keep_delta_nodes_within_their_memory():
    """LM-7. There are 122,880 tablets, with about three rows each, and no file."""
    create = "CREATE TABLE t{} (id bigint PRIMARY KEY, v bigint) WITH (tablets = 1024)"
    define("delta", 120, create, "INSERT INTO t{} SELECT g FROM generate_series(1, 3000) g")


@case
def a_large_commit_on_disks_that_fill_keeps_delta_nodes_within_their_memory():
    """LM-9. The write has 1.4 GB. The disks had room when the nodes started."""
    c = cluster("--query-nodes", 1)
    disks = [f"{c.dir}/delta-{number}/disk" for number in (1, 2)]
    with small_disk(disks[0], "6g"), small_disk(disks[1], "6g"), c, watching(c, "delta") as has_passed:
        db = c.connect()
        db.execute("CREATE TABLE t (id int PRIMARY KEY, s text)")
        for disk in disks:
            subprocess.run(["mount", "-o", "remount,size=100m", disk], check=True)
        await_either(has_passed, db, "INSERT INTO t SELECT g, repeat(md5(g::text), 320) FROM generate_series(1, 140000) g")
        happens(has_passed, 10)


@case
def compacting_the_markers_of_long_keys_keeps_delta_nodes_within_their_memory():
    """LM-12. The table has only 150,000 deleted keys, of 8 kB each."""
    with cluster("--query-nodes", 1, "--set", "history.retention=0s") as c, watching(c, "delta") as has_passed:
        db = c.connect(options="-c statement_timeout=60s")
        db.execute("CREATE TABLE t (id text PRIMARY KEY, v bigint) WITH (version_column = 'v')")

        def delete(low):
            with contextlib.suppress(psycopg.errors.InsufficientResources):
                with db.cursor().copy("COPY t (id, v, _deleted) FROM STDIN") as copy:
                    for number in range(low, low + 5000):
                        copy.write(b"x" * 8000 + b"%d\t5\tt\n" % number)
                return True

        for low in range(0, 150_000, 5000):
            until(lambda low=low: has_passed() or delete(low))
        for _ in range(5):
            if not has_passed():
                await_either(has_passed, db, "VACUUM FULL t", 60)


@case
def partial_updates_that_race_keep_to_the_size_of_a_row():
    """CO-3. Two open transactions each fill another column of one row."""
    with cluster("--query-nodes", 1) as c:
        db, writers = c.connect(), [c.connect(), c.connect()]
        db.execute("CREATE TABLE t (k INT PRIMARY KEY, c0 TEXT, c1 TEXT); INSERT INTO t VALUES (1, '', '')")
        for i, writer in enumerate(writers):
            writer.execute("BEGIN")
            writer.execute(f"INSERT INTO t (k, c{i}) VALUES (1, repeat('x', 10000000)) ON CONFLICT (k) DO UPDATE SET c{i} = EXCLUDED.c{i}")
        for writer in writers:
            outcome(writer, "COMMIT")
        [(size,)] = outcome(db, "SELECT length(c0) + length(c1) FROM t")
        assert size <= 16 << 20, f"a row has {size} bytes, and txn.max_row_bytes is 16 MiB"


# Query nodes


@case
def a_write_across_a_new_column_with_a_long_default_stays_within_memory():
    """LM-6"""
    with cluster() as c, watching(c, "query") as has_passed:
        db, other = c.connect(0), c.connect(1)
        run(db, "CREATE TABLE t (id int PRIMARY KEY)", "BEGIN", "INSERT INTO t SELECT g FROM generate_series(1, 20000) g")
        outcome(other, f"ALTER TABLE t ADD COLUMN note text DEFAULT '{'x' * 200_000}'")
        await_either(has_passed, db, "COMMIT")


@case
def a_worker_that_sends_a_joined_long_text_stays_within_memory():
    """OS-1. The table is large enough to be divided among the nodes."""
    with cluster() as c:
        db = facts(c, 2_500_000)
        db.execute("CREATE TABLE kinds AS SELECT g, repeat('y', 100000) || g AS terms FROM generate_series(0, 4) g")
        with watching(c, "query") as has_passed:
            await_either(has_passed, db, "BEGIN; DECLARE c CURSOR FOR SELECT k, terms FROM facts JOIN kinds USING (g); FETCH 10 FROM c")
            happens(has_passed, 10)
