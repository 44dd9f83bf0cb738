"""`silt check` passes nothing that it has not read, and does not take for damage what has rightly been deleted."""

import os
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import disks
from damaged_history import away, file_with, table, tool
from damaged_new_objects import flip_a_bit
from damaged_tables import QUICK_COLLECTION, checkpoint, cluster_with, create_both, damage, to_both, upsert
from harness import Cluster, MissedTrigger, case, until
from operator_cases import SMALL, run
from unsaved_rows import RARE_CHECKPOINTS


def check_names(cluster, path, what):
    code, said = tool("check", "--dir", cluster.dir)
    assert code == 1 and Path(path).name in said, f"{what}, and `silt check` exits with {code}: {said}"


# OP-4


@case
def a_check_names_the_damage_that_holds_checkpoints_up():
    with disks.Store() as store, Cluster(*SMALL, "--allow-location=s3://silt", "--set", RARE_CHECKPOINTS) as cluster:
        store.s3.put_object(Bucket="silt", Key="in/rows.csv", Body="1\n2\n")
        run(cluster.connect(), "CREATE TABLE t (k INT PRIMARY KEY)", "CREATE SNAPSHOT s", "COPY t FROM 's3://silt/in/' (FORMAT csv)")
        os.remove(lost := file_with(cluster, 2))
        check_names(cluster, lost, "a bulk load has lost its file")


# OP-5


@case
def a_check_reads_all_that_can_be_brought_back():
    """No snapshot has the files of the dropped and truncated tables."""
    with cluster_with("fold.small_tablet_bytes=0") as (cluster, db):
        table(db, "brief", 11), table(db, "automatic", 12)
        run(db, "CHECKPOINT", "CREATE SNAPSHOT s FOR 1 HOUR", "DELETE FROM brief", "VACUUM FULL brief", "DELETE FROM automatic", "VACUUM FULL automatic")
        table(db, "dropped", 13), table(db, "truncated", 14)
        run(db, "CHECKPOINT", "DROP TABLE dropped", "CREATE SNAPSHOT later")
        table(db, "just_truncated", 15)
        run(db, "CHECKPOINT", "TRUNCATE truncated", "TRUNCATE just_truncated", "CREATE SNAPSHOT last")
        for rows in range(11, 16):
            with away(path := file_with(cluster, rows)):
                check_names(cluster, path, f"the past lacks the file with {rows} rows")
        cluster.silt("check")


@case
def a_check_reads_the_part_of_a_file_that_only_a_snapshot_needs():
    with cluster_with() as (cluster, db):
        run(db, "CREATE TABLE t (k INT PRIMARY KEY, v BYTEA)")
        db.execute("INSERT INTO t VALUES (1, %b)", [value := os.urandom(4000)])
        run(db, "CHECKPOINT", "CREATE SNAPSHOT s", "ALTER TABLE t DROP COLUMN v")
        path = file_with(cluster, 1)
        assert value in path.read_bytes()
        path.write_bytes(path.read_bytes().replace(value, bytes(len(value))))
        check_names(cluster, path, "a dropped column is damaged")


@case
def a_check_reads_the_part_of_a_pack_that_only_a_snapshot_needs():
    """The present still needs most of that pack."""
    with cluster_with() as (cluster, db):
        run(db, *(f"CREATE TABLE {name} (k INT PRIMARY KEY, v BYTEA)" for name in ("t", "other")))
        db.execute("INSERT INTO t VALUES (1, %b)", [value := os.urandom(100)])
        db.execute("INSERT INTO other VALUES (1, %b)", [os.urandom(10_000)])
        run(db, "CREATE SNAPSHOT s", "TRUNCATE t")
        packs = [path for path in Path(cluster.dir).glob("store/**/*.pack") if value in path.read_bytes()]
        for path in packs:
            path.write_bytes(path.read_bytes().replace(value, bytes(len(value))))
        check_names(cluster, *packs, "rows that are gone since are damaged")


@case
def a_check_names_damage_to_the_object_called_cluster():
    """AU-6"""
    with Cluster(*SMALL) as cluster:
        flip_a_bit(Path(cluster.dir, "store", "cluster"))
        code, said = tool("check", "--dir", cluster.dir)
        assert code == 1 and "cluster is absent or damaged" in said, f"no restore in place would work, and `silt check` says: {said}"


@case
def a_check_of_a_backup_says_which_rows_it_has_not_read():
    """AU-3. An earlier backup has the damaged object whole."""
    with cluster_with() as (cluster, db), tempfile.TemporaryDirectory() as place:
        index = min(create_both(cluster, db))
        cluster.silt("backup", "--to", place)
        damage(cluster, db, [index])
        to_both(db, upsert(4, "1, 3000, 3"))
        cluster.silt("backup", "--to", place)
        code, said = tool("check", "--from", place)
        assert code == 0 and "t were not read" in said, f"the backup has a tablet as steps of the log, and the check says: {said}"


class Gate:
    """Holds up the requests that it is for, until it is opened."""

    def __init__(self, is_for):
        self.is_for, self.is_met, self.is_open = is_for, threading.Event(), threading.Event()

    def __call__(self, request):
        if self.is_for(request):
            self.is_met.set()
            self.is_open.wait(200)


def check_passes_beside(store, key, delete, *line, other_gate=lambda _: None):
    """The check reads this object only once `delete` has led to its deletion."""
    gate = Gate(lambda request: request.command == "GET" and request.path.endswith(key))
    store.hook = lambda request: gate(request) or other_gate(request)
    with ThreadPoolExecutor() as pool:
        check = pool.submit(tool, "check", *line)
        until(gate.is_met.is_set, what="the check")
        delete()
        until(lambda: not store.keys(key), what="the deletion")
        gate.is_open.set()
        code, said = check.result()
    if "store is away" in said:
        raise MissedTrigger("the read was held up for too long")
    assert code == 0, f"nothing is damaged, but `silt check` says: {said}"
    return said


@case
def a_check_does_not_take_a_snapshot_that_ends_for_damage():
    with disks.Store() as store, Cluster(*SMALL, "--store=s3://silt/own", "--set", f"{RARE_CHECKPOINTS},{QUICK_COLLECTION}") as cluster:
        table(db := cluster.connect(), "t", 5)
        run(db, "CHECKPOINT", "CREATE SNAPSHOT s", "DROP TABLE t")
        checkpoint(db)
        [file] = [key for key in store.keys("own/") if key.endswith(".parquet")]
        check_passes_beside(store, file, lambda: db.execute("DROP SNAPSHOT s"), "--dir", cluster.dir)


# OP-10


@case
def a_check_does_not_take_a_backups_dropped_snapshot_for_damage():
    with disks.Store() as store, Cluster(*SMALL, "--set", RARE_CHECKPOINTS) as cluster, ThreadPoolExecutor() as pool:
        table(db := cluster.connect(), "t", 5)
        db.execute("CHECKPOINT")
        cluster.silt("backup", "--to", "s3://silt/backup")
        [file] = [key for key in store.keys("backup/") if key.endswith(".parquet")]
        db.execute("DROP TABLE t")
        store.hook = deletes = Gate(lambda request: request.command == "POST")
        backup = pool.submit(tool, "backup", "--dir", cluster.dir, "--to", "s3://silt/backup", "--keep", 1)
        until(deletes.is_met.is_set, 120, "the backup")
        said = check_passes_beside(store, file, deletes.is_open.set, "--from", "s3://silt/backup", other_gate=deletes)
        assert backup.result()[0] == 0 and "Snapshot 2 " in said and "Snapshot 1 " not in said, f"the check says: {said}"
