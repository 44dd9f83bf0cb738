"""Objects that are lost or deleted while only a rebuild, an old transaction or the past needs them."""

import glob
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import disks
from harness import Cluster, case, outcome, until
from operator_cases import SMALL, run
from unsaved_rows import KEYS, RARE_CHECKPOINTS, TABLE, message_of, objects, restart_delta_nodes


def patient(cluster):
    return cluster.connect(options="-c statement_timeout=200s")


#


def lose_a_folds_objects(cluster):
    """Two folds follow the last checkpoint. The store loses what one of them wrote, and the delta nodes lose their disks."""
    db = cluster.connect()
    run(db, TABLE, "CREATE SNAPSHOT first", "INSERT INTO t VALUES (1)", "CHECKPOINT")
    lost = objects(cluster)
    run(db, "INSERT INTO t VALUES (2)", "CHECKPOINT", "INSERT INTO t VALUES (3)")
    assert lost
    restart_delta_nodes(cluster, lambda: [os.remove(path) for path in lost])


@case
def a_lost_file_that_a_later_fold_has_replaced_is_made_again():
    with Cluster(*SMALL, "--set", RARE_CHECKPOINTS) as cluster:
        lose_a_folds_objects(cluster)
        got = outcome(patient(cluster), "CREATE SNAPSHOT later"), disks.answer(cluster, KEYS)
        assert got == ("CREATE SNAPSHOT", [(1,), (2,), (3,)]), f"the next checkpoint and the table give {got}"


@case
def a_dropped_table_is_not_given_up_for_a_file_that_the_log_can_make():
    with Cluster(*SMALL, "--set", RARE_CHECKPOINTS) as cluster:
        lose_a_folds_objects(cluster)
        db = patient(cluster)
        db.execute("DROP TABLE t")
        said = message_of(db, "UNDROP TABLE t")
        assert outcome(db, KEYS) == [(1,), (2,), (3,)], f"UNDROP gave: {said}"


#


@case
def dropping_a_damaged_table_frees_checkpoints_beside_an_open_snapshot():
    with Cluster(*SMALL, "--set", RARE_CHECKPOINTS) as cluster:
        run(cluster.connect(), TABLE, "CREATE TABLE other (k INT PRIMARY KEY)", "INSERT INTO t VALUES (1)", "CHECKPOINT", "CREATE SNAPSHOT first")
        restart_delta_nodes(cluster, lambda: [os.remove(path) for path in objects(cluster)])
        db, report = patient(cluster), cluster.connect()
        run(report, "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", "SELECT * FROM other")
        time.sleep(2)  # Nothing shows when its snapshot has been pinned.
        db.execute("DROP TABLE t")
        outcome(db, "DROP UNSAVED TABLES")
        got = outcome(db, "CREATE TABLE copy CLONE other")
        assert got == "CREATE TABLE", f"with the damaged table dropped, a clone of another gives {got}"


#


def read_the_past_without(pattern, statements):
    with Cluster(*SMALL, "--set", f"{RARE_CHECKPOINTS},fold.horizon_lag=100ms,fold.scheduler_interval=50ms,log.report_interval=50ms") as cluster:
        db = cluster.connect()
        run(db, TABLE, "INSERT INTO t VALUES (1)", "CHECKPOINT", "INSERT INTO t VALUES (2)", "CREATE SNAPSHOT old")
        lost = glob.glob(f"{cluster.dir}/store/**/{pattern}", recursive=True)
        assert lost
        run(db, "CHECKPOINT", "CREATE SNAPSHOT new")
        cluster.kill(*cluster.nodes("query"))
        shutil.rmtree(f"{cluster.dir}/query-1")
        restart_delta_nodes(cluster, lambda: [os.remove(path) for path in lost])
        db = cluster.connect()
        run(db, *statements[:-1])
        got = [outcome(db, statements[-1]) for _ in range(3)]
        assert got[-1] == "XX001", f"a snapshot that has lost an object gives {got}: {message_of(db, statements[-1])}"


@case
def a_snapshot_that_lacks_a_pack_does_not_ask_for_a_retry():
    read_the_past_without("*.pack", ["SET silt.as_of = 'old'", KEYS])


@case
def a_snapshot_that_lacks_a_file_does_not_ask_for_a_retry():
    read_the_past_without("*.parquet", ["SET silt.as_of = 'old'", KEYS])


#


@case
def a_clone_whose_snapshot_ends_reports_no_damage():
    settings = f"{RARE_CHECKPOINTS},history.retention=0s,fold.gc_interval=200ms"
    with disks.Store() as store, Cluster(*SMALL, "--store=s3://silt/own", "--set", settings) as cluster, ThreadPoolExecutor() as pool:
        db, is_held, may_go = cluster.connect(), threading.Event(), threading.Event()
        run(db, TABLE, "INSERT INTO t VALUES (1)", "CHECKPOINT", "INSERT INTO t VALUES (2)", "CREATE SNAPSHOT old")
        [file] = [key for key in store.keys("own/") if key.endswith(".parquet")]
        run(db, "CHECKPOINT", "CREATE SNAPSHOT new")

        def hold(request):
            if request.command == "PUT" and request.path.endswith(".parquet"):
                is_held.set()
                may_go.wait(60)

        store.hook = hold
        clone = pool.submit(outcome, cluster.connect(), "CREATE TABLE copy CLONE t AS OF 'old'")
        until(is_held.is_set, what="the clone")
        db.execute("DROP SNAPSHOT old")
        until(lambda: file not in store.keys("own/"), what="the collector")
        may_go.set()
        assert clone.result() in ("CREATE TABLE", "22023", "40001"), f"with nothing damaged, the clone gave {clone.result()}"
