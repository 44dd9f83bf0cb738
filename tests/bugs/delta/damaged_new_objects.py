"""A store that damages an object while the log can still make it again, or has rows that need it."""

import tarfile
import threading
import time
from pathlib import Path

import disks
from harness import Cluster, case, outcome, until
from operator_cases import SMALL, run
from unsaved_rows import KEYS, RARE_CHECKPOINTS, TABLE, lose_what_jobs_wrote, message_of, objects, restart_delta_nodes

MANY_FILES = "fold.small_tablet_bytes=0,fold.min_file_bytes=1MiB"


def flipped(body):
    middle = len(body) // 2
    return body[:middle] + bytes([body[middle] ^ 1]) + body[middle + 1 :]


def flip_a_bit(path):
    Path(path).write_bytes(flipped(Path(path).read_bytes()))


def check_mended(cluster):
    taken = outcome(cluster.connect(options="-c statement_timeout=200s"), "CREATE SNAPSHOT later")
    got = taken, disks.answer(cluster, KEYS)
    assert got == ("CREATE SNAPSHOT", [(1,), (2,)]), f"a snapshot and the table give {got}"


@case
def files_indexes_and_bitmaps_with_a_flipped_bit_are_made_again():
    lose_what_jobs_wrote(MANY_FILES, harm=flip_a_bit)


@case
def damaged_files_are_made_again_after_a_restart():
    lose_what_jobs_wrote("fold.small_tablet_bytes=16MiB", restarts=True, harm=flip_a_bit)


@case
def a_small_damaged_file_is_made_again_after_a_restart():
    with Cluster(*SMALL, "--set", RARE_CHECKPOINTS) as cluster:
        run(cluster.connect(), TABLE, "INSERT INTO t VALUES (1), (2)", "CHECKPOINT")
        restart_delta_nodes(cluster, lambda: [flip_a_bit(path) for path in objects(cluster)])
        check_mended(cluster)


@case
def a_dropped_tables_damaged_file_is_made_again():
    lose_what_jobs_wrote(MANY_FILES, "*.parquet", mistake=["DROP TABLE t"], undo=["UNDROP TABLE t"], harm=flip_a_bit)


def damage_the_next_pack(store):
    """Gives a lock, which is taken once that has happened."""
    first = threading.Lock()

    def damage(request):
        if request.command == "PUT" and request.path.endswith(".pack") and first.acquire(blocking=False):
            store.s3.put_object(Bucket="silt", Key=request.path.removeprefix("/silt/"), Body=flipped(request.body))
            return 200, {"etag": '"0"'}, b""

    store.hook = damage
    return first


def damage_the_first_pack(mistake=(), undo=()):
    with disks.Store() as store, Cluster(*SMALL, "--store=s3://silt/own", "--set", RARE_CHECKPOINTS) as cluster:
        db = cluster.connect()
        run(db, TABLE, "ALTER SYSTEM SET folding = off", "CREATE SNAPSHOT first")
        first = damage_the_next_pack(store)
        run(db, "INSERT INTO t VALUES (1), (2)", *mistake, "CREATE SNAPSHOT second")
        assert first.locked()
        restart_delta_nodes(cluster)
        got = [message_of(cluster.connect(), it) for it in undo], disks.answer(cluster, KEYS)
        assert got[1] == [(1,), (2,)], f"the table gives {got}"


@case
def a_checkpoint_whose_pack_is_damaged_is_taken_again():
    damage_the_first_pack()


@case
def a_dropped_table_whose_pack_is_damaged_is_saved_again():
    damage_the_first_pack(["DROP TABLE t"], ["UNDROP TABLE t"])


@case
def a_transactions_snapshot_whose_pack_is_damaged_is_saved_again():
    """H-44. The table's rows are folded after the transaction has begun, so the checkpoint's only pack is for that."""
    with disks.Store() as store, Cluster(*SMALL, "--store=s3://silt/own", "--set", f"{RARE_CHECKPOINTS},fold.horizon_lag=3s") as cluster:
        db, reader = cluster.connect(), cluster.connect()
        run(db, TABLE, "CREATE TABLE other (k INT)", "CREATE SNAPSHOT first", "INSERT INTO t VALUES (1), (2)")
        run(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT * FROM other")
        run(db, "DELETE FROM t WHERE k = 1", "CHECKPOINT")
        first = damage_the_next_pack(store)
        time.sleep(10)
        db.execute("CREATE SNAPSHOT second")
        assert first.locked()
        restart_delta_nodes(cluster)
        got = outcome(reader, KEYS)
        assert got == [(1,), (2,)], f"the transaction reads {got}"


@case
def a_file_that_the_release_wrote_is_made_again():
    """`1cfe6aed` folded the keys 1 and 2 after its last checkpoint."""
    cluster = Cluster("--query-memory", "1GiB", "--delta-memory", "1GiB")
    cluster.options[:2] = "--port", 18000
    with tarfile.open(Path(__file__).with_name("old-fresh-fold.tar.gz")) as archive:
        archive.extractall(cluster.dir)
    for path in objects(cluster):
        flip_a_bit(path)
    with cluster:
        check_mended(cluster)


def snapshot_beside_a_damaged_table(is_written):
    """Gives the outcome of the snapshot, after checking that the table has every row once its index is back."""
    with Cluster(*SMALL, "--set", RARE_CHECKPOINTS) as cluster:
        db = cluster.connect()
        run(db, TABLE, "INSERT INTO t VALUES (1), (9)", "CHECKPOINT", "ALTER SYSTEM SET folding = off")
        run(db, "INSERT INTO t VALUES (2)", "DELETE FROM t WHERE k = 9", "CREATE SNAPSHOT s", *["INSERT INTO t VALUES (3)"] * is_written)
        [index] = objects(cluster, "*.index")
        restart_delta_nodes(cluster, lambda: flip_a_bit(index))
        until(lambda: disks.answer(cluster, KEYS) == "XX001", what="the damage to show")
        taken = outcome(cluster.connect(options="-c statement_timeout=90s"), "CREATE SNAPSHOT later")
        restart_delta_nodes(cluster, lambda: flip_a_bit(index))
        got = disks.answer(cluster, KEYS)
        assert got == [(1,), (2,)] + [(3,)] * is_written, f"the table gives {got}"
        return taken


@case
def a_damaged_table_that_is_not_written_holds_no_checkpoint_back():
    taken = snapshot_beside_a_damaged_table(is_written=False)
    assert taken == "CREATE SNAPSHOT", f"a snapshot gave {taken}"


@case
def a_checkpoint_saves_the_last_writes_of_a_damaged_table():
    taken = snapshot_beside_a_damaged_table(is_written=True)
    assert taken == "CREATE SNAPSHOT", f"a snapshot gave {taken}"
