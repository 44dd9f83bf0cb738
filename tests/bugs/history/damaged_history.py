"""Damage costs no other table its past, and the damaged table has its own again once the object is back."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import threading
from pathlib import Path

import pyarrow.parquet as pq

import disks
from damaged_new_objects import flip_a_bit
from damaged_tables import QUICK_COLLECTION, check_like_twin, checkpoint, cluster_with, create_both, damage, to_both, upsert
from harness import SILT, Cluster, case, happens, outcome, until
from operator_cases import SMALL, Restored, restored_in_place, run
from unsaved_rows import KEYS, TABLE, message_of, objects, restart_delta_nodes


def tool(*line, before=(), seconds=200):
    """Its exit code, and what it said."""
    try:
        done = subprocess.run([*before, SILT, *map(str, line)], capture_output=True, text=True, timeout=seconds, check=False)
        return done.returncode, (done.stdout + done.stderr).strip()
    except subprocess.TimeoutExpired:
        return None, f"nothing in {seconds} s"


def table(db, name, rows):
    run(db, f"CREATE TABLE {name} (k INT PRIMARY KEY)", f"INSERT INTO {name} SELECT generate_series(1, {rows})")


def file_with(cluster, rows):
    [path] = [Path(path) for path in objects(cluster, "*.parquet") if pq.read_metadata(path).num_rows == rows]
    return path


@contextlib.contextmanager
def away(*paths):
    with tempfile.TemporaryDirectory() as folder:
        for number, path in enumerate(paths):
            os.rename(path, f"{folder}/{number}")
        yield
        for number, path in enumerate(paths):
            os.makedirs(Path(path).parent, exist_ok=True)
            os.rename(f"{folder}/{number}", path)


# OP-2


@case
def a_restore_in_place_keeps_the_past_beside_a_table_that_lacks_a_file():
    with Cluster(*SMALL) as cluster, contextlib.ExitStack() as stack:
        db = cluster.connect()
        table(db, "orders", 1000), table(db, "scratch", 77)
        run(db, "CHECKPOINT", "CREATE SNAPSHOT year_end", "DELETE FROM orders WHERE k > 10", "DROP TABLE orders, scratch", "CREATE SNAPSHOT later")
        with away(file_with(cluster, 77)):
            db = stack.enter_context(restored_in_place(cluster)).connect()
            said = [outcome(db, it) for it in ("CREATE TABLE old CLONE orders AS OF 'year_end'", "UNDROP TABLE orders", "UNDROP TABLE scratch")]
            got = [outcome(db, f"SELECT count(*) FROM {name}") for name in ("old", "orders")]
            assert (got, said[2]) == ([[(1000,)], [(10,)]], "XX001"), f"another table lacked a file, and the past gives {said} and {got}"
        got = outcome(db, "UNDROP TABLE scratch"), outcome(db, "SELECT count(*) FROM scratch")
        assert got[1] == [(77,)], f"its file is back, and the damaged table gives {got}"


@case
def a_restore_in_place_keeps_a_table_that_was_just_dropped_while_its_manifest_is_away():
    """AU-1"""
    with cluster_with() as (cluster, db), contextlib.ExitStack() as stack:
        table(db, "t", 77)
        run(db, "CHECKPOINT", "DROP TABLE t", "CREATE SNAPSHOT s")
        own = Path(cluster.dir, "store", outcome(db, "SELECT manifest FROM silt.snapshots WHERE name = 's'")[0][0])
        with away(*set(own.parent.glob("*.manifest")) - {own}):
            db = stack.enter_context(restored_in_place(cluster)).connect()
        got = message_of(db, "UNDROP TABLE t"), outcome(db, "SELECT count(*) FROM t")
        assert got[1] == [(77,)], f"the manifest is back, but UNDROP gives: {got[0]}"


@case
def a_restore_in_place_has_a_dropped_table_that_was_dropped_again_since_its_checkpoint():
    """AU-7. The old cluster makes a mark after the second drop."""
    with cluster_with("fold.gc_interval=200ms") as (cluster, db):
        table(db, "t", 77)
        run(db, "DROP TABLE t", "CREATE SNAPSHOT s", "UNDROP TABLE t")
        db.execute("DROP TABLE t")

        def last_mark():
            return max(int(path.name.partition("-")[0]) for path in Path(cluster.dir).glob("store/line/*/*"))

        before = last_mark()
        until(lambda: db.execute("CREATE TABLE other (k INT); DROP TABLE other") and last_mark() > before + 1, what="two marks")
        with restored_in_place(cluster) as new:
            got = message_of(new.connect(), "UNDROP TABLE t"), outcome(new.connect(), "SELECT count(*) FROM t")
            assert got[1] == [(77,)], f"the restored cluster has no such table, and UNDROP gives: {got[0]}"


# OP-3


@case
def a_restore_in_place_revives_no_snapshot_that_the_old_cluster_is_deleting():
    """The delete is held up until the restore has ended. With no retention, the snapshot need not first grow old."""
    settings = f"{QUICK_COLLECTION},fold.checkpoint_interval=1h,query_history.retention=0s"
    with disks.Store() as store, Cluster(*SMALL, "--store=s3://silt/own", "--set", settings) as old:
        db, is_held, may_go = old.connect(), threading.Event(), threading.Event()
        table(db, "t", 1000)
        run(db, "CHECKPOINT", "CREATE SNAPSHOT s", "TRUNCATE t", "CREATE SNAPSHOT later")
        [(manifest,)] = outcome(db, "SELECT manifest FROM silt.snapshots WHERE name = 's'")

        def hold(request):
            if request.command == "POST" and manifest.encode() in request.body:
                is_held.set()
                may_go.wait(300)

        store.hook = hold
        db.execute("DROP SNAPSHOT s")
        until(is_held.is_set, what="the delete")
        old.kill(*old.nodes())
        with Restored("--in-place", "--accept-loss", "--store=s3://silt/own") as new:
            said = outcome(new.connect(), "RESTORE TABLE t AS OF 's'")
            may_go.set()
            assert said == "22023", f"a snapshot that was being deleted gave {said}"


@case
def a_restore_in_place_revives_no_snapshot_that_a_cluster_of_version_17_is_deleting():
    """AU-5. The archive has such a cluster's bucket just after `DROP SNAPSHOT s`, and the names that it then deleted."""
    with tempfile.TemporaryDirectory() as folder:
        shutil.unpack_archive(Path(__file__).with_name("old-deleting.tar.gz"), folder)
        with Restored("--in-place", "--accept-loss", "--store", f"{folder}/store") as new:
            db = new.connect()
            if outcome(db, "RESTORE TABLE t AS OF 's'") == "22023":
                return
            for name in Path(folder, "being-deleted.txt").read_text().split():
                Path(folder, "store", name).unlink(missing_ok=True)
            code, said = tool("check", "--dir", new.dir)
            assert code == 0, f"the old cluster's deletes have landed, and `silt check` says: {said}"


# KN-2


def depart_while_damaged(mistake, undo):
    """It is folded and split after the last checkpoint that has it whole, and one checkpoint carries it before it departs."""
    with cluster_with("fold.split_rows=10000", "delta.unspillable_bytes=512MiB", "fold.gc_interval=200ms,fold.sweep_interval=1s,fold.horizon_lag=1s") as (cluster, db):
        indexes = create_both(cluster, db)
        to_both(db, upsert(4, "1000, 150000"), "DELETE FROM $t WHERE k % 11 = 0", "CHECKPOINT")
        until(lambda: len({row[1] for row in outcome(db, "SELECT * FROM silt.tablets") if row[0] == "t"}) > 2, 120, "a split")
        damage(cluster, db, indexes)
        to_both(db, upsert(5, "1, 3000, 3"), "ALTER TABLE $t ADD extra INT")
        checkpoint(db)
        to_both(db, upsert(6, "1, 70000, 50"), mistake)
        checkpoint(db)
        said = message_of(db, undo.replace("$t", "t"))
        assert any(Path(path).name in said for path in indexes), f"while it is damaged, {undo} gives: {said}"
        checkpoint(db)
        restart_delta_nodes(cluster, lambda: [flip_a_bit(path) for path in indexes])
        to_both(db, undo)
        check_like_twin(db)
        # A deleted key is still known by its version.
        to_both(db, upsert(1, "1, 3000"))
        check_like_twin(db)


@case
def checkpoints_pass_a_damaged_table_that_is_dropped():
    depart_while_damaged("DROP TABLE $t", "UNDROP TABLE $t")


@case
def checkpoints_pass_a_damaged_table_that_is_truncated():
    depart_while_damaged("TRUNCATE $t", "RESTORE TABLE $t BEFORE TRUNCATE")


@case
def a_damaged_table_that_is_dropped_outlasts_a_restore_in_place():
    with cluster_with() as (cluster, db), contextlib.ExitStack() as stack:
        run(db, TABLE, "INSERT INTO t VALUES (1)", "CHECKPOINT", "CREATE SNAPSHOT s", "INSERT INTO t VALUES (2)")
        with away(*objects(cluster)):
            restart_delta_nodes(cluster)
            db.execute("DROP TABLE t")
            checkpoint(db)
            db = stack.enter_context(restored_in_place(cluster)).connect()
        got = outcome(db, "UNDROP TABLE t"), outcome(db, KEYS)
        assert got[1] == [(1,), (2,)], f"with the objects back, it gives {got}"


@case
def a_damaged_table_that_is_dropped_expires():
    with cluster_with("history.retention=5s,fold.gc_interval=200ms,fold.sweep_interval=1s,fold.horizon_lag=1s") as (cluster, db):
        run(db, TABLE, "INSERT INTO t VALUES (1)", "CHECKPOINT")
        checkpoint(db)
        files = objects(cluster)
        db.execute("INSERT INTO t VALUES (2)")
        restart_delta_nodes(cluster, lambda: [flip_a_bit(path) for path in files])
        db.execute("DROP TABLE t")
        checkpoint(db)
        assert happens(lambda: not any(map(os.path.exists, files)), 90), "its files outlast history.retention"


# AU-8


@contextlib.contextmanager
def dropped_after_many_writes():
    """While it is damaged, the table takes more keys than a delta node may hold. Its object is then put back."""
    with cluster_with("delta.unspillable_bytes=16MiB") as (cluster, db):
        run(db, "CREATE TABLE t (k INT PRIMARY KEY, v INT) WITH (version_column = 'v')", "INSERT INTO t VALUES (0, 1), (-1, 1)")
        run(db, "DELETE FROM t WHERE k = -1", "CHECKPOINT")
        checkpoint(db)
        damage(cluster, db, indexes := objects(cluster, "*.index"))
        run(db, *(f"INSERT INTO t SELECT generate_series({n * 50_000 + 1}, {n * 50_000 + 50_000}), 1" for n in range(30)), "DROP TABLE t")
        checkpoint(db)
        for path in indexes:
            flip_a_bit(path)
        yield cluster, db


@case
def a_saved_log_that_is_too_large_for_a_delta_node_waits_for_a_larger_one():
    with dropped_after_many_writes() as (cluster, db):
        refused = outcome(db, "UNDROP TABLE t")
        assert refused == "53200", f"with more keys than a delta node may hold, UNDROP gives {refused}"
        cluster.silt("down")
        cluster.options[-1] = cluster.options[-1].replace("=16MiB", "=256MiB")
        cluster.up()
        got = outcome(cluster.connect(), "UNDROP TABLE t"), outcome(cluster.connect(), "SELECT count(*) FROM t")
        assert got[1] == [(1_500_001,)], f"with larger nodes it gives {got}"
