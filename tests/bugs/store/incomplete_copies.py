"""A copy of the store that lacks anything is not taken for whole, and a store keeps no draft of a dead node."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import network
from answers_and_files import TWINS
from disks import HURRIED, comes_up
from harness import Cluster, case, happens, outcome, until
from operator_cases import SMALL, Restored, restored_in_place, run
from storage import ALLOW, Bucket
from stores import StoreProxy, attempt, running_copy_of_the_store


def has_warned(cluster):
    return any("incomplete copy" in log.read_text() for log in Path(cluster.dir).glob("log-*/node.log"))


def check_move(harm):
    """The cluster's folder is moved, and so its store. `harm` is done to the copy of the table's file."""
    with Cluster(*SMALL) as cluster:
        run(
            cluster.connect(), "CREATE TABLE t (k INT PRIMARY KEY, v INT)", "INSERT INTO t SELECT generate_series(1, 1000), 1", "CHECKPOINT"
        )
        files = [path.relative_to(cluster.dir) for path in Path(cluster.dir).glob("store/*/jobs/*/*.parquet")]
        assert files
        run(cluster.connect(), "CREATE SNAPSHOT s", "CREATE SNAPSHOT later")
        cluster.silt("down")
        cluster.dir = shutil.copytree(cluster.dir, cluster.dir + "-moved", ignore=shutil.ignore_patterns("query-*", "delta-*"))
        harm(Path(cluster.dir, max(files)))
        cluster.silt("up")
        db = cluster.connect()
        run(db, "CREATE TABLE u (k INT PRIMARY KEY)", "INSERT INTO u VALUES (1)", "SET statement_timeout = '10s'")
        until(lambda: has_warned(cluster) or outcome(db, "CHECKPOINT") == "CHECKPOINT")
        assert has_warned(cluster), (
            f"the copy became the store with no warning, and the table gives {outcome(db, 'SELECT sum(k * v) FROM t')}"
        )


@case
def a_copy_that_has_half_of_a_file_is_not_taken_for_whole():
    """A-430. An interrupted `cp` leaves such a file, and `cp -n` then passes over it."""
    check_move(lambda path: os.truncate(path, path.stat().st_size // 2))


@case
def a_copy_that_has_half_of_a_file_is_not_taken_for_whole_control():
    check_move(os.remove)


def restore_after_a_move(*left_out):
    """A cluster that was once restored in place is moved to a copy of its store. Later it loses its disks again."""
    with Cluster(*SMALL) as first:
        run(first.connect(), "CREATE TABLE t (k INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
        save(first, "a")
        store, copy = f"{first.dir}/store", f"{first.dir}/copy"
        with restored_in_place(first) as second:
            second.connect().execute("INSERT INTO t VALUES (2)")
            save(second, "b")
            second.silt("down")
            shutil.copytree(store, copy, ignore=shutil.ignore_patterns(*left_out))
            plan = Path(second.dir, "cluster.json")  # It gives each node its --store.
            plan.write_text(plan.read_text().replace(store, copy))
            if not comes_up(second):
                assert left_out
                return
            db = second.connect()
            run(db, "INSERT INTO t VALUES (3)", "SET statement_timeout = '10s'")
            until(lambda: has_warned(second) or outcome(db, "CHECKPOINT") == "CHECKPOINT")
            if has_warned(second):
                assert left_out
                return
            save(second, "c")
            verdict = second.silt("check").strip()
        try:
            with Restored("--in-place", "--accept-loss", "--store", copy) as third:
                got = outcome(third.connect(), "SELECT k FROM t ORDER BY k")
        except RuntimeError as error:
            got = str(error)
        assert got == [(1,), (2,), (3,)], f"there was no warning, and `silt check` said '{verdict}', but a restore gives {got}"


def save(cluster, snapshot):
    """Returns once the line has had time to name the snapshot's checkpoint."""
    run(cluster.connect(), "CHECKPOINT", f"CREATE SNAPSHOT {snapshot}")
    time.sleep(4)


@case
def a_copy_that_was_interrupted_after_the_line_is_not_taken_for_whole():
    """A-433. `restores/` comes after `line/`."""
    restore_after_a_move("restores", "revoked")


@case
def a_copy_that_was_interrupted_after_the_line_is_not_taken_for_whole_control():
    restore_after_a_move()


def erase_after_a_load(is_killed):
    """`strace` only makes the store's disk slow for the query node, so that the kill meets a put."""
    with Bucket() as bucket, Cluster(*SMALL, *ALLOW, "--set", HURRIED) as cluster:
        db, [node] = cluster.connect(), cluster.nodes("query")

        def drafts():
            with contextlib.suppress(FileNotFoundError):
                return [path.name for path in Path(cluster.dir).glob("store/draft*") if b"secret" in path.read_bytes()]

        run(
            db,
            "CREATE TABLE t (k INT PRIMARY KEY, v TEXT) WITH (tablets = 8)",
            "INSERT INTO t SELECT generate_series(1, 100)",
            "CHECKPOINT",
        )
        bucket.put("a.csv", "0,secret\n")
        slow = ["strace", "-qq", "-f", "-o", os.devnull, "-p", str(node["pid"]), "-e", "trace=linkat", "-e", "inject=linkat:delay_enter=1s"]
        with subprocess.Popen(slow) as tracer:
            time.sleep(2)
            db.pgconn.send_query(b"COPY t FROM 's3://data/a.csv' (FORMAT csv)")
            until(drafts, what="a put")
            if is_killed:
                cluster.kill(node)
            tracer.terminate()
        cluster.up()
        db = cluster.connect()
        run(db, "INSERT INTO t VALUES (0, 'secret')", "DELETE FROM t WHERE k = 0", "VACUUM FULL")
        assert happens(lambda: drafts() == [], 25), f"the erased row is still in the store, in {drafts()}"


@case
def the_draft_of_a_killed_query_node_is_removed():
    """A-438"""
    erase_after_a_load(True)


@case
def the_draft_of_a_killed_query_node_is_removed_control():
    erase_after_a_load(False)


def move_without_marks(has_consented):
    """The copy lacks a file and the marks, as one may that is not made in order of name."""
    with Cluster(*SMALL) as cluster:
        store = Path(cluster.dir, "store")
        run(cluster.connect(), TWINS, "CHECKPOINT")
        if has_consented:
            cluster.silt("down")
            shutil.rmtree(store / "line")
            (store / "line").mkdir()
            (store / "line/incomplete").touch()
            cluster.silt("up")
        cluster.connect().execute("INSERT INTO t VALUES (1, 'a')")
        save(cluster, "s")
        cluster.silt("down")
        lacking = {*store.glob("line/*/*"), *store.glob("*/jobs/*/*.parquet"), Path(cluster.dir, "query-1")}
        skipped = lambda folder, names: [name for name in names if Path(folder, name) in lacking]
        cluster.dir = shutil.copytree(cluster.dir, cluster.dir + "-moved", ignore=skipped)
        cluster.silt("up")
        db = cluster.connect()
        run(db, "INSERT INTO u VALUES (1, 'a')", "SET statement_timeout = '10s'")
        until(lambda: has_warned(cluster) or outcome(db, "CHECKPOINT") == "CHECKPOINT")
        assert has_warned(cluster), f"the copy became the store with no warning, and the table gives {outcome(db, 'TABLE t')}"


@case
def an_old_consent_does_not_cover_a_later_copy():
    """A-439"""
    move_without_marks(True)


@case
def an_old_consent_does_not_cover_a_later_copy_control():
    move_without_marks(False)


def load_beside_a_worker(is_on_a_copy):
    """The copy has the input. There are enough objects and tablets for each query node to be given some."""
    with network.Cluster(queries=2) as cluster:
        proxy = StoreProxy(cluster, cluster.of("query")[1])
        until(lambda: attempt(cluster, "CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY) WITH (tablets = 8)") == [])
        until(lambda: cluster.of("query")[1].is_up() and attempt(cluster, "SELECT count(*) FROM silt.nodes WHERE state <> 'up'") == [["0"]])
        for id in range(100):
            cluster.s3.put_object(Bucket="audit", Key=f"rows/{id}.csv", Body=f"{id}\n")
        load = "COPY t FROM 's3://audit/rows' (FORMAT csv)"
        until(lambda: attempt(cluster, load) == [])
        copy = running_copy_of_the_store(cluster)
        if is_on_a_copy:
            proxy.target = copy.ip
        got = [attempt(cluster, it) for it in (f"BEGIN; {load}; COMMIT", load)]
        assert "XX001" not in got, f"a load in a transaction, and one alone, gave {got}"


@case
def a_load_can_be_retried_if_a_worker_has_shuffled_into_a_copy():
    """A-440"""
    load_beside_a_worker(True)


@case
def a_load_can_be_retried_if_a_worker_has_shuffled_into_a_copy_control():
    load_beside_a_worker(False)
